//! The memory that followed tables may take.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Successors may use this fraction of the limit, however full the node is.
const SUCCESSOR_BUDGET_DIVISOR: u64 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryStatus {
    pub limit_bytes: u64,
    /// The size of all followed tables, which eviction does not touch.
    pub followed_bytes: u64,
    /// How far the usage is above the level at which loading stops keeping values.
    pub excess_bytes: u64,
}

impl MemoryStatus {
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.excess_bytes > 0
    }

    pub(crate) fn get_successor_budget(&self) -> u64 {
        self.limit_bytes / SUCCESSOR_BUDGET_DIVISOR
    }
}

/// One table's part of a shared total, until it is dropped.
pub(crate) struct Reservation {
    bytes: AtomicU64,
    total_bytes: Arc<AtomicU64>,
}

impl Reservation {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self { bytes: AtomicU64::new(0), total_bytes }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn resize(&self, bytes: u64) {
        self.total_bytes.fetch_add(bytes.wrapping_sub(self.bytes.swap(bytes, Relaxed)), Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
