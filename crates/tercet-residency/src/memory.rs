//! The memory that followed tables may take.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The hot keys of one share of the slots take at most this percentage of the limit, so that a node can
/// hold those of its own share and those of one that it follows.
const MAX_HOT_SET_PERCENT: u64 = 45;
/// Followed keys take at most this percentage, apart from the hot keys that a failure or a move needs.
const MAX_FOLLOWED_PERCENT: u64 = 50;
/// The hot keys of the slots whose successor the node is take at most this percentage.
const MAX_SUCCESSOR_PERCENT: u64 = 75;
/// Above this percentage, tables of handoffs are dropped. Loading alone stays below it.
const HANDOFF_LIMIT_PERCENT: u64 = 95;
/// The large keys of successors may use this fraction of the limit, however full the node is.
const SUCCESSOR_BUDGET_DIVISOR: u64 = 10;
/// The demanded keys that are built at once may take this fraction of the limit, in addition to it.
const DEMAND_BUDGET_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryStatus {
    pub limit_bytes: u64,
    /// The size of all tables.
    pub used_bytes: u64,
    /// The size of all followed tables, which eviction does not touch.
    pub followed_bytes: u64,
    /// The size of the hot keys that the scheduler has selected for followed tables.
    pub selected_bytes: u64,
    /// How far the usage is above the level at which loading stops keeping values.
    pub excess_bytes: u64,
    /// Writes are about to be refused, because no more owned keys can be evicted.
    pub is_eviction_futile: bool,
}

impl MemoryStatus {
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.excess_bytes > 0
    }

    /// Whether a key of `key_bytes` can be loaded in the background, in addition to keys of
    /// `loading_bytes` that are being built.
    pub(crate) fn can_load_key(
        &self,
        key_bytes: u64,
        loading_bytes: u64,
        is_followed: bool,
    ) -> bool {
        let is_free = !self.is_nearly_full()
            && self.used_bytes + loading_bytes + key_bytes <= self.limit_bytes;
        // Eviction makes room for a followed key, but must leave some for the owned slots.
        is_free
            || is_followed
                && self.followed_bytes + loading_bytes <= self.get_followed_limit()
                && key_bytes <= self.limit_bytes / 2
    }

    /// Whether a small key can be added to a followed table.
    pub fn can_follow_key(&self) -> bool {
        self.followed_bytes < self.get_replica_budget()
    }

    pub(crate) fn get_demand_budget(&self) -> u64 {
        self.limit_bytes / DEMAND_BUDGET_DIVISOR
    }

    pub(crate) fn get_max_hot_set_bytes(&self, share_count: f64) -> u64 {
        ((self.limit_bytes / 100 * MAX_HOT_SET_PERCENT) as f64 * share_count) as u64
    }

    /// What remains for followed keys beside `owned_bytes` of keys that the node uses or is about to use.
    pub(crate) fn get_remaining_bytes(&self, owned_bytes: u64) -> u64 {
        self.get_shared_limit().saturating_sub(add_eviction_margin(owned_bytes))
    }

    pub(crate) fn get_successor_budget(&self) -> u64 {
        self.get_shared_limit() / 100 * MAX_SUCCESSOR_PERCENT
    }

    /// Keys that are followed only for reads must leave all followed tables within this size.
    pub(crate) fn get_replica_budget(&self) -> u64 {
        self.get_shared_limit() / 100 * MAX_FOLLOWED_PERCENT
    }

    fn get_followed_limit(&self) -> u64 {
        let planned_bytes = add_eviction_margin(self.selected_bytes) + self.get_large_key_budget();
        self.get_replica_budget().max(planned_bytes.min(self.get_shared_limit()))
    }

    /// Whether `scanned_bytes` more would stay in memory, once followed tables have their keys.
    pub(crate) fn has_room_for(&self, scanned_bytes: u64) -> bool {
        let missing_bytes = self.selected_bytes.saturating_sub(self.followed_bytes);
        !self.is_nearly_full()
            && self.used_bytes + missing_bytes + scanned_bytes <= self.limit_bytes
    }

    /// How much the tables that hold more than their hot keys must shrink. They give way to the
    /// loading of owned slots, and otherwise only to the limit.
    pub(crate) fn get_retained_excess(&self) -> u64 {
        match self.used_bytes > self.followed_bytes {
            true => self.excess_bytes,
            false => self.excess_bytes.min(self.used_bytes.saturating_sub(self.limit_bytes)),
        }
    }

    /// How much the followed tables must shrink, after writes have made them outgrow their budget.
    pub(crate) fn get_followed_excess(&self) -> u64 {
        let is_full = self.used_bytes > self.limit_bytes / 100 * HANDOFF_LIMIT_PERCENT;
        let excess_bytes = self.followed_bytes.saturating_sub(self.get_followed_limit());
        if is_full { excess_bytes.min(self.excess_bytes) } else { 0 }
    }

    /// The limit from which followed tables get their shares.
    fn get_shared_limit(&self) -> u64 {
        if self.is_eviction_futile { 0 } else { self.limit_bytes }
    }

    pub(crate) fn get_large_key_budget(&self) -> u64 {
        self.get_shared_limit() / SUCCESSOR_BUDGET_DIVISOR
    }
}

/// Eviction is not exact, so keys need more room than their size.
fn add_eviction_margin(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 8)
}

/// One table's or key's part of a shared total, until it is dropped.
pub(crate) struct Reservation {
    bytes: AtomicU64,
    total_bytes: Arc<AtomicU64>,
}

impl Reservation {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self { bytes: AtomicU64::new(0), total_bytes }
    }

    /// Returns another, empty part of the same total.
    pub fn create_sibling(&self) -> Self {
        Self::new(self.total_bytes.clone())
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Returns the size of the other parts.
    pub fn resize(&self, bytes: u64) -> u64 {
        let old_bytes = self.bytes.swap(bytes, Relaxed);
        self.total_bytes.fetch_add(bytes.wrapping_sub(old_bytes), Relaxed).saturating_sub(old_bytes)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
