use std::sync::atomic::{AtomicU64, Ordering};

/// Current sizes, and totals since the engine was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineStatistics {
    pub memtable_bytes: u64,
    pub wal_bytes: u64,
    /// A part of `wal_bytes`.
    pub witness_log_bytes: u64,
    pub run_bytes: u64,
    pub hot_copy_bytes: u64,
    pub block_cache_bytes: u64,
    /// The memory of the runs' directories and indexes.
    pub index_bytes: u64,
    pub run_file_count: u64,
    pub appended_bytes_total: u64,
    pub wal_written_bytes_total: u64,
    pub run_written_bytes_total: u64,
    pub run_read_bytes_total: u64,
    pub hot_copy_read_count: u64,
    pub flush_count: u64,
    pub merge_count: u64,
    pub checkpoint_count: u64,
}

/// An atomic integer whose updates publish the writes that precede them.
#[derive(Default)]
pub(crate) struct SharedU64(AtomicU64);

impl SharedU64 {
    pub fn new(value: u64) -> Self {
        Self(AtomicU64::new(value))
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Acquire)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Release);
    }

    /// Returns the previous value.
    pub fn add(&self, amount: u64) -> u64 {
        self.0.fetch_add(amount, Ordering::AcqRel)
    }

    pub fn subtract(&self, amount: u64) {
        self.0.fetch_sub(amount, Ordering::AcqRel);
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub appended_bytes: SharedU64,
    /// The value of `appended_bytes` at the start of the last completed flush.
    pub flushed_bytes: SharedU64,
    pub wal_written_bytes: SharedU64,
    /// An exponential moving average of the size of WAL batches.
    pub mean_batch_bytes: SharedU64,
    pub run_bytes: SharedU64,
    pub hot_copy_bytes: SharedU64,
    /// `run_bytes` without the estimated garbage.
    pub live_bytes: SharedU64,
    pub index_bytes: SharedU64,
    pub run_file_count: SharedU64,
    pub run_written_bytes: SharedU64,
    pub run_read_bytes: SharedU64,
    /// The size of the largest slot, or of the live sections of one file if that is more.
    pub largest_input_bytes: SharedU64,
    /// What the running compaction step has written.
    pub step_output_bytes: SharedU64,
    /// What the unfinished snapshots have written.
    pub incoming_snapshot_bytes: SharedU64,
    /// The space that record files need beyond their allocation, until the WAL names them.
    pub incoming_file_bytes: SharedU64,
    /// The record files that `appended_bytes` does not include yet.
    pub uncommitted_file_bytes: SharedU64,
    pub witness_log_bytes: SharedU64,
    pub hot_copy_read_count: SharedU64,
    pub flush_count: SharedU64,
    /// Includes the requested flushes that had nothing to write.
    pub flush_attempt_count: SharedU64,
    pub merge_count: SharedU64,
    pub checkpoint_count: SharedU64,
}
