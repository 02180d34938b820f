//! Moves the replica's writes to the engine.

use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tercet_engine::fs::FileSystem;
use tercet_engine::{EngineError, LogWriter, Result};
use tercet_log::durable::{LogWrite, WitnessWrite};
use tercet_log::replica::DiskWrite;
use tercet_log::{DiskMark, Time};

use super::{StorageNode, VolatileMark};

const STALL_THRESHOLD: Duration = Duration::from_secs(3);

/// When a report first saw the batch in flight, or 0 between batches.
#[derive(Default)]
pub(super) struct BatchTimer(AtomicU64);

impl BatchTimer {
    fn start(&self) {
        self.0.store(u64::MAX, Ordering::Relaxed);
    }

    fn stop(&self) {
        self.0.store(0, Ordering::Relaxed);
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        let start_time = Time(self.0.fetch_min(now.0, Ordering::Relaxed));
        start_time > Time(0) && now.duration_since(start_time) >= STALL_THRESHOLD
    }
}

pub enum BatchOutcome {
    Durable {
        wal_position: u64,
    },
    /// The WAL cannot grow now. The driver calls [`BatchWriter::write_batch`] again later, and
    /// meanwhile the node serves reads and leases.
    Blocked(EngineError),
}

/// The state of the one thread that writes the WAL.
pub struct BatchWriter<F: FileSystem> {
    writer: LogWriter<F>,
    boot_count: u64,
    /// Whether the node's boot history must be saved before the writes.
    has_unsaved_verdict: bool,
    /// Precede `remaining_writes`.
    log_writes: Vec<LogWrite>,
    remaining_writes: VecDeque<DiskWrite>,
    /// Follow `remaining_writes`.
    witness_writes: Vec<WitnessWrite>,
}

impl<F: FileSystem> BatchWriter<F> {
    pub(super) fn new(writer: LogWriter<F>, boot_count: u64) -> Self {
        let (log_writes, remaining_writes, witness_writes) = Default::default();
        Self {
            writer,
            boot_count,
            has_unsaved_verdict: false,
            log_writes,
            remaining_writes,
            witness_writes,
        }
    }

    /// Starts a batch, and returns whether it needs a sync.
    pub fn take_batch(&mut self, node: &StorageNode<F>) -> bool {
        node.batch_timer.start();
        let mut batch = mem::take(&mut self.remaining_writes).into();
        let mut replica = node.lock_replica();
        replica.take_writes(&mut batch);
        self.has_unsaved_verdict |= replica.take_unsaved_verdict();
        node.record_files.lock().drain(..).for_each(|file| self.writer.add_record_file(file));
        drop(replica);
        self.remaining_writes = batch.into();
        self.remaining_writes.iter().any(|write| {
            !matches!(
                write,
                DiskWrite::Log(LogWrite::Commit { .. } | LogWrite::PruneHistory { .. })
            )
        })
    }

    fn record_mark(&self, node: &StorageNode<F>, witness_position: u64) {
        let disk =
            DiskMark { boot_count: self.boot_count, wal_position: self.writer.wal_position() };
        node.marks.record_mark(VolatileMark { disk, witness_position });
    }

    /// After an error the process must stop.
    pub fn write_batch(&mut self, node: &StorageNode<F>) -> Result<BatchOutcome> {
        if self.has_unsaved_verdict {
            match node.save_boot_history() {
                Err(error) if !error.is_fatal() => return Ok(BatchOutcome::Blocked(error)),
                result => result?,
            }
            self.has_unsaved_verdict = false;
        }
        loop {
            let is_batched =
                |write: &mut _| matches!(write, DiskWrite::Log(_) | DiskWrite::Witness(_));
            while let Some(write) = self.remaining_writes.pop_front_if(is_batched) {
                match write {
                    DiskWrite::Log(write) => self.log_writes.push(write),
                    DiskWrite::Witness(write) => self.witness_writes.push(write),
                    _ => unreachable!("no other kind is batched"),
                }
            }
            match self.writer.write(&self.log_writes) {
                Err(error) if !error.is_fatal() => return Ok(BatchOutcome::Blocked(error)),
                result => result?,
            }
            self.log_writes.clear();
            let result = match self.remaining_writes.front() {
                Some(DiskWrite::InstallSnapshots { copy, snapshots }) => {
                    let staged = node.staged_snapshots.lock().remove(copy);
                    let staged = staged.expect("the snapshot was staged");
                    let slots: Vec<_> = snapshots.iter().map(|snapshot| snapshot.slot).collect();
                    let result = self.writer.install_snapshot(&staged, &slots);
                    result.inspect_err(|_| _ = node.staged_snapshots.lock().insert(*copy, staged))
                }
                Some(DiskWrite::DropSlots(slots)) => self.writer.remove_slots(slots),
                _ => {
                    if self.witness_writes.contains(&WitnessWrite::Clear) {
                        // A crash after the removal must not look like a loss.
                        self.record_mark(node, 0);
                    }
                    match self.writer.get_witness_log().write(&self.witness_writes) {
                        Err(error) if !error.is_fatal() => return Ok(BatchOutcome::Blocked(error)),
                        result => result?,
                    }
                    self.witness_writes.clear();
                    self.writer.remove_unused_record_files();
                    let witness_position = self.writer.get_witness_log().get_position();
                    self.record_mark(node, witness_position);
                    node.batch_timer.stop();
                    return Ok(BatchOutcome::Durable { wal_position: self.writer.wal_position() });
                }
            };
            match result {
                Err(error) if !error.is_fatal() => return Ok(BatchOutcome::Blocked(error)),
                result => result?,
            }
            self.remaining_writes.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_cluster::{ClusterId, Topology};
    use tercet_engine::EngineConfig;
    use tercet_log::NodeId;
    use tercet_simdisk::SimulatedDisk;

    use super::*;
    use crate::node::{NodeOptions, RecoveredDisk};

    #[test]
    fn removal_of_slots_waits_for_space_in_the_wal() {
        let disk = SimulatedDisk::new(0);
        let options = NodeOptions { engine: EngineConfig::minimal(), ..NodeOptions::default() };
        let mut recovered = RecoveredDisk::open(disk.mount(), options, 0).unwrap();
        recovered.start_boot(ClusterId(1), None).unwrap();
        let (node, mut writer) =
            StorageNode::start(recovered, NodeId(1), &Topology::default(), Time(0));
        disk.set_capacity(disk.get_used_bytes());
        writer.remaining_writes.extend(vec![DiskWrite::DropSlots(vec![0]); 100]);
        assert!(matches!(writer.write_batch(&node), Ok(BatchOutcome::Blocked(_))));
        disk.set_capacity(u64::MAX);
        assert!(matches!(writer.write_batch(&node), Ok(BatchOutcome::Durable { .. })));
    }
}
