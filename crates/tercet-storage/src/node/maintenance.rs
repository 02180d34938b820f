//! Periodic checks that may wait for the disk.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tercet_engine::Result;
use tercet_engine::fs::FileSystem;
use tercet_log::Time;
use tercet_log::replica::DiskSpace;

use super::StorageNode;
use super::recovery::{Identity, remove_quarantined_files};

/// Folds deletes of a quiet node, so that their space is reclaimed.
const FLUSH_INTERVAL: Duration = Duration::from_secs(60);
const FULL_DISK_FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// The WAL kept for a down or lagging peer, and for how long after it has recovered. Records are
/// much cheaper to copy than snapshots.
const PEER_RETAINED_WAL_BYTES: u64 = 2 << 30;
const PEER_RETENTION_DURATION: Duration = Duration::from_secs(30);
/// The disk counts as full once the witness log exceeds the surplus divided by this. The log is
/// removed only after the slots' own logs have received its records, and the gaps before them.
const WITNESS_LOG_DIVISOR: u64 = 2;

pub(super) struct MaintenanceState {
    identity: Identity,
    last_flush_time: Time,
    last_flush_count: u64,
    retention_deadline: Time,
}

impl MaintenanceState {
    pub fn new(identity: Identity, now: Time) -> Self {
        Self { identity, last_flush_time: now, last_flush_count: 0, retention_deadline: now }
    }
}

impl<F: FileSystem> StorageNode<F> {
    /// Checks disk space, schedules repairs and persists changed verdicts. The driver calls it
    /// once per report interval.
    pub fn run_maintenance(&self, now: Time) -> Result<()> {
        self.unarchived_wal.lock().check_timeout(now);
        self.reader_wal.lock().check_timeouts(now);
        self.engine.release_hot_copy_space()?;
        let disk_space = self.measure_disk_space()?;
        let corrupt_slots = self.engine.get_corrupt_slots();
        let mut replica = self.lock_replica();
        for slot in corrupt_slots {
            replica.handle_corrupt_slot(slot);
        }
        let status = replica.get_status();
        drop(replica);
        // The mark does not cover the file that lists the stale slots, which a rollback can revert.
        let is_verified = status.unverified_slot_count == 0 && status.stale_slot_count == 0;
        self.status.lock().replica = status;

        let mut state = self.maintenance.lock();
        self.reclaim_space(&mut state, disk_space != DiskSpace::Available, now);
        self.update_identity(&mut state.identity, is_verified)?;
        if is_verified {
            self.marks.confirm_disk();
            self.lock_replica().confirm_disk();
        }
        Ok(())
    }

    pub(super) fn save_boot_history(&self) -> Result<()> {
        self.update_identity(&mut self.maintenance.lock().identity, false)
    }

    /// The boot history is read under the lock of `identity`, so that no older one replaces it.
    fn update_identity(&self, identity: &mut Identity, is_verified: bool) -> Result<()> {
        let mut changed = identity.clone();
        changed.boots = self.lock_replica().get_boot_history();
        changed.may_replace_absent_node &= !is_verified;
        if *identity != changed {
            changed.save(&self.fs)?;
            let previous = std::mem::replace(identity, changed);
            if previous.boots != identity.boots && !identity.boots.has_stale_slots() {
                tracing::info!("every slot is rebuilt");
                if let Err(error) = remove_quarantined_files(&self.fs) {
                    tracing::warn!(%error, "cannot remove the quarantined files");
                }
            }
        }
        Ok(())
    }

    /// Retains the WAL for a while, because a peer will need its records.
    pub fn handle_lagging_peer(&self) {
        self.has_lagging_peer.store(true, Ordering::Relaxed);
    }

    /// Whether a peer has lately been down or lagging, as of the last maintenance.
    pub fn has_degraded_peer(&self, now: Time) -> bool {
        now < self.maintenance.lock().retention_deadline
    }

    fn reclaim_space(&self, state: &mut MaintenanceState, is_full: bool, now: Time) {
        if self.has_lagging_peer.swap(false, Ordering::Relaxed)
            || self.has_down_peer.load(Ordering::Relaxed)
        {
            state.retention_deadline = now + PEER_RETENTION_DURATION;
        }
        let retains_wal = now < state.retention_deadline && !is_full;
        let max_bytes = PEER_RETAINED_WAL_BYTES.min(self.status.lock().disk_total_bytes / 8);
        self.engine.set_min_retained_wal_bytes(if retains_wal { max_bytes } else { 0 });

        let flush_count = self.engine.get_statistics().flush_count;
        let interval = if is_full { FULL_DISK_FLUSH_INTERVAL } else { FLUSH_INTERVAL };
        // A stalled node is not idle, and a checkpoint would compete with its catch-up.
        if flush_count != state.last_flush_count || self.batch_timer.is_stalled(now) && !is_full {
            (state.last_flush_count, state.last_flush_time) = (flush_count, now);
        } else if now >= state.last_flush_time + interval {
            state.last_flush_time = now;
            self.engine.request_flush();
        }
    }

    /// Also informs the replica, and through it the owners.
    pub(super) fn measure_disk_space(&self) -> Result<DiskSpace> {
        let space = self.engine.measure_free_space()?;
        // Deletes and takeovers need the rest of the reserve more than a backup does.
        // The reports of several backups are counted together, so only its name protects the slowest.
        let named_position = self.reader_wal.lock().find_backup_start().unwrap_or(u64::MAX);
        let unarchived_position = self.unarchived_wal.lock().get_start_position();
        let unarchived_position = unarchived_position.map(|position| position.min(named_position));
        self.engine.set_unarchived_position(unarchived_position.filter(|_| !space.is_exhausted));
        self.engine.retain_for_readers(self.reader_wal.lock().find_start(), space);
        let is_full = self.engine.is_disk_full()?;
        let statistics = self.engine.get_statistics();
        let mut status = self.status.lock();
        status.disk_used_bytes = statistics.wal_bytes + statistics.run_bytes;
        status.disk_total_bytes = status.disk_used_bytes.saturating_add(space.available_bytes);
        status.disk_capacity_bytes = status.disk_used_bytes.saturating_add(space.surplus_bytes);
        drop(status);
        let disk_space = match is_full {
            true if space.is_exhausted => DiskSpace::Exhausted,
            true => DiskSpace::Low,
            false if statistics.witness_log_bytes > space.surplus_bytes / WITNESS_LOG_DIVISOR => {
                DiskSpace::Low
            }
            false => DiskSpace::Available,
        };
        let mut replica = self.lock_replica();
        replica.handle_disk_space(disk_space);
        replica.set_spare_bytes(space.spare_bytes);
        Ok(disk_space)
    }
}

#[cfg(test)]
mod tests {
    use tercet_cluster::status::BackupStatus;
    use tercet_cluster::{ClusterId, MetadataEntry, Topology};
    use tercet_engine::EngineConfig;
    use tercet_log::durable::LogWrite;
    use tercet_log::{Epoch, Incarnation, NodeId};
    use tercet_simdisk::SimulatedDisk;

    use super::*;
    use crate::node::{NodeOptions, RecoveredDisk};

    #[test]
    fn full_disk_keeps_unarchived_wal_until_a_timeout_or_exhaustion() {
        let status = BackupStatus { is_continuous: true, ..BackupStatus::default() };
        let entry = MetadataEntry { revision: 1, value: status.encode().into() };
        let mut topology = Topology::default();
        topology.metadata.insert(BackupStatus::METADATA_KEY.to_owned(), entry.into());
        let reserved_bytes = 64 << 20;
        for (free_percent, elapsed_seconds, is_kept) in
            [(90, 80, true), (90, 100, false), (40, 0, false)]
        {
            let max_disk_usage_bytes = reserved_bytes * free_percent / 100;
            let engine = EngineConfig {
                reserved_bytes,
                max_disk_usage_bytes,
                max_unflushed_wal_bytes: 1 << 20,
                ..EngineConfig::minimal()
            };
            let (disk, wal_bytes) = (SimulatedDisk::new(0), 3 * engine.segment_bytes);
            let options = NodeOptions { engine, ..NodeOptions::default() };
            let mut recovered = RecoveredDisk::open(disk.mount(), options, 0).unwrap();
            recovered.start_boot(ClusterId(1), None).unwrap();
            for epoch in
                (1..).map(Epoch).take_while(|_| recovered.engine.get_wal_position() < wal_bytes)
            {
                let fence = LogWrite::Fence { slot: 0, epoch, incarnation: Incarnation(1) };
                recovered.writer.write(&[fence]).unwrap();
            }
            let (node, _) = StorageNode::start(recovered, NodeId(1), &topology, Time(0));
            node.run_maintenance(Time(0) + Duration::from_secs(elapsed_seconds)).unwrap();
            node.engine.request_flush();
            while node.engine.run_flush_step(&mut |_| {}).unwrap() {}
            while node.engine.run_wal_step().unwrap() {}
            let has_segment = disk.mount().open("wal-000000000000").is_ok();
            assert_eq!(has_segment, is_kept, "{free_percent}% free after {elapsed_seconds} s");
        }
    }

    /// `TercetDiskAlmostFull` fires at 80% of the capacity.
    #[test]
    fn capacity_is_the_size_at_which_the_disk_counts_as_full() {
        let start_node = |max_disk_usage_bytes| {
            let engine = EngineConfig { max_disk_usage_bytes, ..EngineConfig::default() };
            let options = NodeOptions { engine, ..NodeOptions::default() };
            let mut disk = RecoveredDisk::open(SimulatedDisk::new(0).mount(), options, 0).unwrap();
            disk.start_boot(ClusterId(1), None).unwrap();
            StorageNode::start(disk, NodeId(1), &Topology::default(), Time(0)).0
        };
        let status = start_node(1 << 30).get_status();
        let limit_bytes = (1 << 30) - (status.disk_capacity_bytes - status.disk_used_bytes);
        assert!(!start_node(limit_bytes).lock_replica().is_disk_full());
        assert!(start_node(limit_bytes - 1).lock_replica().is_disk_full());
    }

    #[test]
    fn timer_requests_no_flush_during_a_stall() {
        for is_stalled in [false, true] {
            let fs = SimulatedDisk::new(0).mount();
            let mut disk = RecoveredDisk::open(fs, NodeOptions::default(), 0).unwrap();
            disk.start_boot(ClusterId(1), None).unwrap();
            let (node, mut writer) =
                StorageNode::start(disk, NodeId(1), &Topology::default(), Time(0));
            if is_stalled {
                writer.take_batch(&node);
            }
            node.run_maintenance(Time(1)).unwrap();
            node.run_maintenance(Time(1) + FLUSH_INTERVAL).unwrap();
            assert_eq!(node.engine.needs_flush_step(), !is_stalled);
        }
    }
}
