//! The receiving side of a catch-up request.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{Result, SnapshotBuilder};
use tercet_log::message::{ReadError, ReadItem};
use tercet_log::replica::{CopyId, SnapshotEnd};
use tercet_log::{Record, Slot, Time};

use super::StorageNode;
use super::fragments::Destination;
use super::response_writer::measure_item;

/// A request is ended and installed at this many compaction steps, because its slots hold streamed
/// records. On a full disk, it is ended at this share of a step.
const MAX_SNAPSHOT_STEP_COUNT: u64 = 2;
const FULL_DISK_STEP_DIVISOR: u64 = 8;

/// Passes a peer's records to the replica, and writes its snapshots to one file.
pub struct CopyReceiver<F: FileSystem> {
    id: CopyId,
    builder: Option<SnapshotBuilder<F>>,
    /// Of the first item, which follows the wait in the peer's queue.
    start_time: Option<Time>,
    received_bytes: usize,
    complete_snapshot_bytes: usize,
    last_complete_slot: Option<Slot>,
    /// The complete snapshots that are not installed, because they would free no space.
    rejected_slots: BTreeSet<Slot>,
    accepted_count: usize,
}

impl<F: FileSystem> CopyReceiver<F> {
    pub fn new(id: CopyId) -> Self {
        Self {
            id,
            builder: None,
            start_time: None,
            received_bytes: 0,
            complete_snapshot_bytes: 0,
            last_complete_slot: None,
            rejected_slots: BTreeSet::new(),
            accepted_count: 0,
        }
    }

    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    /// Whether the driver must end the request, because of the size of its snapshots.
    pub fn has_reached_limit(&self, node: &StorageNode<F>) -> Result<bool> {
        if self.builder.is_none() {
            return Ok(false);
        }
        let space = node.engine.measure_free_space()?;
        if space.spare_bytes == 0 {
            // A slot that does not fit gets a request of its own, or it would end each one.
            _ = self.last_complete_slot.is_none() && self.handle_slow_peer(node);
            return Ok(true);
        }
        let step_bytes = node.options.engine.compaction_step_bytes;
        let max_bytes = match space.is_full {
            true => step_bytes / FULL_DISK_STEP_DIVISOR,
            false => step_bytes * MAX_SNAPSHOT_STEP_COUNT,
        };
        Ok(self.complete_snapshot_bytes as u64 >= max_bytes)
    }

    /// An error discards the snapshots received so far; the driver then calls [`Self::finish`].
    pub fn handle_items(
        &mut self,
        node: &StorageNode<F>,
        items: Vec<ReadItem>,
        now: Time,
    ) -> Result<()> {
        let result = items.into_iter().try_for_each(|item| self.handle_item(node, item, now));
        result.inspect_err(|_| self.builder = None)
    }

    fn handle_item(&mut self, node: &StorageNode<F>, item: ReadItem, now: Time) -> Result<()> {
        self.start_time.get_or_insert(now);
        self.received_bytes += measure_item(&item);
        match item {
            ReadItem::Effects { slot, effects } => {
                self.get_builder(node)?.add_effects(slot, &effects)
            }
            ReadItem::Blocks { slot, blocks } => self.get_builder(node)?.add_blocks(slot, &blocks),
            ReadItem::SnapshotChecksum { slot, checksum, is_compared } => {
                self.get_builder(node)?.verify_checksum(slot, checksum, is_compared)
            }
            ReadItem::SnapshotEnd { slot, lsn, history } => {
                self.complete_snapshot_bytes = self.received_bytes;
                self.last_complete_slot = Some(slot);
                let is_smaller = self.get_builder(node)?.finish_slot(slot, lsn, history)?;
                let mut replica = node.lock_replica();
                if is_smaller || !replica.is_copy_for_space(self.id) {
                    self.accepted_count += 1;
                } else {
                    self.rejected_slots.insert(slot);
                    let failure = ReadItem::Failed { slot, error: ReadError::Unreadable };
                    replica.handle_copy_item(self.id, failure, now);
                }
                Ok(())
            }
            ReadItem::Records(batch) => {
                self.handle_records(node, Vec::from_iter(batch.decode().map_while(Result::ok)))
            }
            item => {
                if let (ReadItem::Failed { .. }, Some(builder)) = (&item, &mut self.builder) {
                    builder.abandon_slot();
                }
                node.lock_replica().handle_copy_item(self.id, item, now);
                Ok(())
            }
        }
    }

    fn handle_records(&self, node: &StorageNode<F>, records: Vec<Record>) -> Result<()> {
        let (mut files, mut stored_records) = (Vec::new(), Vec::with_capacity(records.len()));
        for record in records {
            match node.write_record_file(&record)? {
                Destination::Wal => {}
                Destination::File(file) => files.push(file),
                Destination::Nowhere => continue,
            }
            stored_records.push(record);
        }
        node.offer_records(files, |replica| replica.handle_copy_records(self.id, &stored_records));
        Ok(())
    }

    /// Serves a request that the replica addressed to its own node. `pace` gets each batch's size.
    pub fn read_witness_log(
        &self,
        node: &StorageNode<F>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<()> {
        let mut result = Ok(());
        let read_result = node.engine.read_witness_log(&mut |records| {
            let byte_count = records.iter().map(|record| record.as_bytes().len()).sum();
            result = self.handle_records(node, records);
            pace(byte_count);
            let is_active = result.is_ok() && node.lock_replica().is_copy_active(self.id);
            if is_active { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        // The log is removed when the last obligation ends, also during this read.
        if read_result.is_err() && node.lock_replica().get_status().witness_slot_count > 0 {
            return read_result;
        }
        result
    }

    /// Reports that the peer works but sends nothing. Returns whether the request must end.
    pub fn handle_slow_peer(&self, node: &StorageNode<F>) -> bool {
        node.lock_replica().handle_slow_snapshot(self.id, self.last_complete_slot)
    }

    fn get_builder(&mut self, node: &StorageNode<F>) -> Result<&mut SnapshotBuilder<F>> {
        let builder =
            self.builder.take().map_or_else(|| node.engine.create_snapshot_builder(), Ok)?;
        Ok(self.builder.insert(builder))
    }

    /// Ends the request, however far it got. The next batch installs the complete snapshots.
    pub fn finish(self, node: &StorageNode<F>, now: Time) -> Result<()> {
        let mut snapshots = Vec::new();
        let builder = self.builder.filter(|_| self.accepted_count > 0);
        let result = builder.map_or(Ok(()), |mut builder| {
            builder.abandon_slot();
            let staged = builder.finish()?;
            let ends = staged.slots().iter().filter(|end| !self.rejected_slots.contains(&end.slot));
            snapshots.extend(ends.map(|end| SnapshotEnd {
                slot: end.slot,
                lsn: end.lsn,
                history: end.history.clone(),
            }));
            let byte_count = self.complete_snapshot_bytes as u64;
            let duration = now.duration_since(self.start_time.unwrap_or(now));
            node.lock_replica().record_snapshot_bytes(staged.slots().len(), byte_count, duration);
            node.staged_snapshots.lock().insert(self.id, staged);
            Ok(())
        });
        node.lock_replica().handle_copy_end(self.id, snapshots, now);
        result
    }
}
