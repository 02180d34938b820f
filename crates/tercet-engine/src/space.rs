//! How the free space is divided.
//!
//! Unflushed records count as used, because a flush writes them again. Of the rest, an eighth of
//! the reserve is for the WAL and the metadata alone. Compaction always has room to copy the largest
//! slot or file, since that is how deleted data is freed. Hot copies count as free, because they are
//! removed long before their space is needed.

use std::sync::atomic::Ordering;

use crate::engine::{Engine, Shared};
use crate::error::{IoContext, Result};
use crate::fs::FileSystem;

/// The share of the reserve that only fences, removals and their flushes may use.
const FLOOR_DIVISOR: u64 = 8;
/// The share of the space that the data leaves which readers may hold in segments, and again in record files.
const READER_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct FreeSpace {
    /// What the file system has free, limited by `max_disk_usage_bytes`.
    pub available_bytes: u64,
    /// The part of `available_bytes` that records, snapshots and compaction can use.
    pub spare_bytes: u64,
    /// The same without the limit of `max_disk_usage_bytes`.
    pub(crate) physical_spare_bytes: u64,
    /// What can be written before `is_full` holds.
    pub surplus_bytes: u64,
    /// Only the reserve and the room for compaction are left.
    pub is_full: bool,
    /// Half of the reserve is used too.
    pub is_exhausted: bool,
}

impl<F: FileSystem> Shared<F> {
    pub(crate) fn get_wal_bytes(&self) -> u64 {
        self.wal.get_segment_range().count() as u64 * self.wal.segment_bytes
            + self.record_files.count_bytes()
            + self.counters.witness_log_bytes.get()
    }
}

impl<F: FileSystem> Engine<F> {
    pub fn measure_free_space(&self) -> Result<FreeSpace> {
        let Shared { fs, config, counters, .. } = &*self.shared;
        let step_output_bytes = counters.step_output_bytes.get();
        let physical_bytes = fs.get_available_bytes().context("stat", "the data directory")?;
        let physical_bytes = physical_bytes.saturating_add(counters.hot_copy_bytes.get());
        let used_bytes = self.shared.get_wal_bytes()
            + counters.run_bytes.get()
            + counters.incoming_snapshot_bytes.get();
        let allowed_bytes = config.max_disk_usage_bytes.saturating_sub(used_bytes);
        let available_bytes = physical_bytes.min(allowed_bytes);
        let unflushed_bytes = self.get_memtable_bytes()
            + counters.incoming_file_bytes.get()
            + counters.uncommitted_file_bytes.get();
        let find_spare_bytes = |byte_count: u64| {
            byte_count.saturating_sub(unflushed_bytes + config.reserved_bytes / FLOOR_DIVISOR)
        };

        let step_bytes = config.compaction_step_bytes.min(counters.run_bytes.get());
        let compaction_bytes = step_bytes.max(counters.largest_input_bytes.get());
        let reserve_bytes = (physical_bytes.saturating_add(step_output_bytes).min(allowed_bytes))
            .saturating_sub(unflushed_bytes + compaction_bytes);
        Ok(FreeSpace {
            available_bytes,
            spare_bytes: find_spare_bytes(available_bytes),
            physical_spare_bytes: find_spare_bytes(physical_bytes),
            surplus_bytes: reserve_bytes.saturating_sub(config.reserved_bytes),
            is_full: reserve_bytes < config.reserved_bytes,
            is_exhausted: reserve_bytes < config.reserved_bytes / 2,
        })
    }

    /// Whether the disk is full, and compaction is about to free a part of it.
    pub fn is_reclaiming_space(&self) -> bool {
        let Shared { is_disk_full, has_sparse_files, .. } = &*self.shared;
        is_disk_full.load(Ordering::Relaxed) && has_sparse_files.load(Ordering::Relaxed)
    }

    /// Retains the WAL from `position` on for readers, within `max_retained_wal_bytes`. They get at most
    /// half of the space that the data leaves in `space`, so the caller must repeat this as the data grows.
    pub fn retain_for_readers(&self, position: Option<u64>, space: FreeSpace) {
        let shared = &self.shared;
        let unused_bytes = space.surplus_bytes.saturating_add(shared.get_wal_bytes());
        let max_bytes = (unused_bytes / READER_DIVISOR).min(shared.config.max_retained_wal_bytes);
        shared.max_reader_bytes.set(if space.is_full { 0 } else { max_bytes });
        shared.reader_position.set(position.unwrap_or(u64::MAX));
    }

    /// Checks whether only the reserved space is left, in which case the caller must accept only
    /// fences and removals. Until a later call returns `false`, the engine retains only the
    /// unarchived WAL, and checkpoints every slot that changes.
    pub fn is_disk_full(&self) -> Result<bool> {
        let is_full = self.measure_free_space()?.is_full;
        if self.shared.is_disk_full.swap(is_full, Ordering::Relaxed) != is_full {
            self.shared.request_planning();
        }
        Ok(is_full)
    }
}
