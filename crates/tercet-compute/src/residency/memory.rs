//! The memory limit, and eviction of cold values to stay under it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tercet_data::SlotTable;
use tercet_log::{SLOT_COUNT, Slot};
use tercet_residency::MemoryStatus;

use super::ResidencyManager;
use super::allocator::purge_unused_pages;
use super::defragmenter::Defragmenter;
use super::working_memory::WorkingMemory;
use crate::slot_store::SlotStore;

/// Above this share of the limit, background loading keeps keys without their values.
const LOADING_LIMIT_PERCENT: u64 = 90;
/// Above this share, eviction has not kept up. Writes wait.
const REFUSAL_LIMIT_PERCENT: u64 = 120;
/// Above this share, expiry reads no evicted keys while eviction makes progress.
const BACKLOG_LIMIT_PERCENT: u64 = 105;
/// Large keys that are being built can take this share in addition to the limit.
const UNCOUNTED_LOADING_PERCENT: u64 = 20;
const EVICTION_TARGET_PERCENT: u64 = 98;
/// The size of a fingerprint.
const EVICTED_KEY_BYTES: u64 = 8;
/// Usage is sampled often enough for growth at this rate.
const MAX_GROWTH_BYTES_PER_MS: u64 = 4 << 20;
/// Bounds the time under a slot's lock.
const MAX_KEYS_PER_VISIT: usize = 256;
/// A round visits this fraction of each slot, so that all slots age alike.
const ROUNDS_PER_PASS: u64 = 16;
/// Two passes evict every key that is not in constant use, since the first clears reference bits.
/// Only if the budget is still exhausted after them are keys evicted regardless of their use.
const UNFORCED_ROUND_COUNT: u64 = 2 * ROUNDS_PER_PASS;
/// Writes wait while the budget is exhausted, so what a whole forced pass leaves cannot be evicted.
const FUTILE_ROUND_COUNT: u64 = UNFORCED_ROUND_COUNT + ROUNDS_PER_PASS;
/// Unused pages are purged while the process exceeds this share of the limit plus the overhead.
const PURGE_LIMIT_PERCENT: u64 = 110;
const PURGE_OVERHEAD_BYTES: u64 = 100_000_000;
const PURGE_INTERVAL: Duration = Duration::from_millis(100);
/// Above this share of `--total-memory`, the pages that are freed in that interval could exhaust it.
const URGENT_PURGE_PERCENT: u64 = 60;
const URGENT_PURGE_INTERVAL: Duration = Duration::from_millis(10);
/// Loads of large keys wait if they would take the process above this share of `--total-memory`.
const MAX_LOADED_PERCENT: u64 = 85;
/// No load or reservation may take the process above this share of `--total-memory`.
const MAX_RESIDENT_PERCENT: u64 = 90;
/// The memory that building a key takes, in percent of its size in storage.
const BUILT_KEY_PERCENT: u64 = 150;

pub(crate) struct MemoryBudget {
    /// `--total-memory`.
    total_bytes: u64,
    /// `--max-memory`.
    max_limit_bytes: u64,
    limit_bytes: AtomicU64,
    /// The usage at which writes wait. After the limit is lowered, it follows the usage down.
    refusal_bytes: AtomicU64,
    table_bytes: AtomicU64,
    /// The tables of slots that other nodes own.
    pub(super) followed_bytes: Arc<AtomicU64>,
    /// The hot keys that those tables should hold.
    pub(super) selected_bytes: Arc<AtomicU64>,
    /// The estimated size of the large keys that are being built.
    pub(super) loading_bytes: Arc<AtomicU64>,
    pub(super) working: WorkingMemory,
    is_eviction_futile: AtomicBool,
    is_eviction_active: AtomicBool,
}

impl MemoryBudget {
    pub fn new(limit_bytes: u64, total_bytes: u64, capacity_bytes: u64) -> Self {
        Self {
            total_bytes,
            max_limit_bytes: limit_bytes,
            limit_bytes: limit_bytes.into(),
            refusal_bytes: calculate_share(limit_bytes, REFUSAL_LIMIT_PERCENT).into(),
            table_bytes: AtomicU64::new(0),
            followed_bytes: Arc::default(),
            selected_bytes: Arc::default(),
            loading_bytes: Arc::default(),
            working: WorkingMemory::new(capacity_bytes),
            is_eviction_futile: AtomicBool::new(false),
            is_eviction_active: AtomicBool::new(false),
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed)
    }

    /// Applies the `maxmemory` parameter, which can only lower the node's own limit. Returns
    /// whether that has exhausted the budget with a limit that eviction cannot reach.
    pub fn set_cluster_limit(&self, limit_bytes: u64, slots: &(dyn SlotStore + 'static)) -> bool {
        let limit_bytes = limit_bytes.min(self.max_limit_bytes);
        if self.limit_bytes.swap(limit_bytes, Relaxed) == limit_bytes {
            return false;
        }
        self.sample_usage(slots);
        let key_count: u64 =
            (0..SLOT_COUNT as Slot).map(|slot| slots.get_usage(slot).key_count).sum();
        let min_refusal_bytes = self.get_share(REFUSAL_LIMIT_PERCENT);
        let is_unreachable = key_count * EVICTED_KEY_BYTES >= min_refusal_bytes;
        if is_unreachable {
            self.refusal_bytes.store(min_refusal_bytes, Relaxed);
        }
        is_unreachable && self.is_exhausted()
    }

    pub fn used_bytes(&self) -> u64 {
        self.table_bytes.load(Relaxed) + self.followed_bytes.load(Relaxed)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.used_bytes() > self.get_share(LOADING_LIMIT_PERCENT)
    }

    pub fn is_exhausted(&self) -> bool {
        let write_limit = self.working.get_write_limit().max(self.limit_bytes());
        self.used_bytes() >= self.refusal_bytes.load(Relaxed).min(write_limit)
    }

    /// Whether the usage is well above the limit, and eviction is still reducing it.
    pub fn is_eviction_behind(&self) -> bool {
        self.is_eviction_active.load(Relaxed) && self.is_well_above_limit()
    }

    pub(super) fn is_well_above_limit(&self) -> bool {
        self.used_bytes() > self.get_share(BACKLOG_LIMIT_PERCENT)
    }

    /// Whether the budget is still exhausted after eviction has visited every key.
    pub fn is_eviction_futile(&self) -> bool {
        self.is_eviction_futile.load(Relaxed)
    }

    /// Runs on a thread of its own, since a purge of gigabytes would delay eviction.
    pub(super) fn limit_unused_pages(&self) {
        loop {
            let resident_bytes = read_resident_bytes();
            let is_purged = resident_bytes.saturating_sub(PURGE_OVERHEAD_BYTES)
                > self.get_share(PURGE_LIMIT_PERCENT);
            if is_purged {
                purge_unused_pages();
            }
            self.working.set_free_bytes(self.measure_free_bytes());
            let is_urgent = is_purged
                && resident_bytes > calculate_share(self.total_bytes, URGENT_PURGE_PERCENT);
            std::thread::sleep(if is_urgent { URGENT_PURGE_INTERVAL } else { PURGE_INTERVAL });
        }
    }

    /// The tables' size would not do: an evicted key takes memory until it is deallocated and purged.
    pub(super) fn has_memory_for_loads(&self) -> bool {
        read_resident_bytes()
            + self.working.get_reserved_bytes()
            + calculate_share(self.loading_bytes.load(Relaxed), BUILT_KEY_PERCENT)
            <= calculate_share(self.total_bytes, MAX_LOADED_PERCENT)
    }

    pub(super) fn measure_free_bytes(&self) -> u64 {
        calculate_share(self.total_bytes, MAX_RESIDENT_PERCENT)
            .saturating_sub(read_resident_bytes())
    }

    /// Eviction makes room for this much of the large keys before they are installed.
    fn get_loading_excess(&self) -> u64 {
        self.loading_bytes.load(Relaxed).saturating_sub(self.get_share(UNCOUNTED_LOADING_PERCENT))
    }

    fn get_share(&self, percent: u64) -> u64 {
        calculate_share(self.limit_bytes(), percent)
    }

    /// The allocator's figures would not do: eviction frees blocks for reuse, but rarely a page.
    pub fn sample_usage(&self, slots: &(dyn SlotStore + 'static)) -> u64 {
        let table_bytes = slots.sum_table_bytes();
        self.table_bytes.store(table_bytes, Relaxed);
        let used_bytes = self.used_bytes();
        // Writes keep their headroom while eviction approaches a lowered limit.
        self.refusal_bytes.update(Relaxed, Relaxed, |refusal_bytes| {
            (refusal_bytes.min(calculate_share(used_bytes, REFUSAL_LIMIT_PERCENT)))
                .max(self.get_share(REFUSAL_LIMIT_PERCENT))
        });
        used_bytes
    }

    /// A table that has just become a followed one must not count twice, so this takes a new sample.
    pub fn get_status(&self, slots: &(dyn SlotStore + 'static)) -> MemoryStatus {
        let used_bytes = self.sample_usage(slots);
        MemoryStatus {
            limit_bytes: self.limit_bytes(),
            used_bytes,
            followed_bytes: self.followed_bytes.load(Relaxed),
            selected_bytes: self.selected_bytes.load(Relaxed),
            excess_bytes: used_bytes.saturating_sub(self.get_share(LOADING_LIMIT_PERCENT)),
            is_eviction_futile: self.is_eviction_futile(),
        }
    }
}

pub(super) fn calculate_share(bytes: u64, percent: u64) -> u64 {
    (bytes / 100).saturating_mul(percent)
}

pub(crate) fn read_resident_bytes() -> u64 {
    let memory = procfs::process::Process::myself().and_then(|process| process.statm());
    memory.map_or(0, |memory| memory.resident * procfs::page_size())
}

impl ResidencyManager {
    /// Runs on a thread of its own. `arenas` are those of the event loops.
    pub(super) fn run_eviction(self: Arc<Self>, arenas: &[u32]) {
        let mut position = 0;
        let mut defragmenter = Defragmenter::default();
        // Rounds in a row that have left the budget exhausted, and that have freed nothing.
        let (mut exhausted_round_count, mut empty_round_count) = (0, 0);
        loop {
            let used_bytes = self.memory.sample_usage(&*self.slots);
            let needed_bytes = used_bytes
                + self.memory.get_loading_excess()
                + self.memory.working.get_displaced_bytes(self.memory.limit_bytes());
            let is_exhausted = needed_bytes >= self.memory.get_share(REFUSAL_LIMIT_PERCENT);
            exhausted_round_count = if is_exhausted { exhausted_round_count + 1 } else { 0 };
            let is_futile =
                exhausted_round_count > FUTILE_ROUND_COUNT && self.memory.is_exhausted();
            self.memory.is_eviction_futile.store(is_futile, Relaxed);
            let mut is_behind = false;
            if needed_bytes > self.memory.limit_bytes() {
                let excess_bytes = needed_bytes - self.memory.get_share(EVICTION_TARGET_PERCENT);
                let is_forced = exhausted_round_count > UNFORCED_ROUND_COUNT;
                let evicted_bytes = self.evict_round(&mut position, excess_bytes, is_forced);
                self.metrics.evicted_bytes.inc_by(evicted_bytes);
                empty_round_count = if evicted_bytes == 0 { empty_round_count + 1 } else { 0 };
                is_behind = evicted_bytes < excess_bytes
                    && !is_futile
                    && (is_exhausted || empty_round_count <= UNFORCED_ROUND_COUNT);
            }
            self.memory
                .is_eviction_active
                .store(!is_futile && empty_round_count <= UNFORCED_ROUND_COUNT, Relaxed);
            if defragmenter.run_step(&*self.slots, arenas, used_bytes, self.memory.limit_bytes()) {
                continue;
            }
            let headroom_ms =
                self.memory.get_share(LOADING_LIMIT_PERCENT).saturating_sub(used_bytes)
                    / MAX_GROWTH_BYTES_PER_MS;
            let delay_ms = headroom_ms.max(empty_round_count.min(100)).clamp(10, 1000);
            std::thread::sleep(Duration::from_millis(if is_behind { 1 } else { delay_ms }));
        }
    }

    /// Visits a share of each slot's keys, until `excess_bytes` are freed. Returns the bytes freed.
    /// `position` counts the slots of all rounds so far.
    fn evict_round(&self, position: &mut u64, excess_bytes: u64, is_forced: bool) -> u64 {
        let mut evicted_bytes = 0;
        for _ in 0..SLOT_COUNT {
            let slot = (*position % SLOT_COUNT as u64) as Slot;
            // The shares of a pass add up to exactly the slot's keys, however few they are.
            let rounding = (*position / SLOT_COUNT as u64 + u64::from(slot)) % ROUNDS_PER_PASS;
            *position += 1;
            if self.slots.get_usage(slot).memory_bytes == 0 {
                continue;
            }
            let (mut remaining_count, now_ms) = (None, self.read_expiry_time_ms(slot));
            while remaining_count != Some(0) {
                let evict = |table: &mut SlotTable| {
                    let share =
                        (table.count_eviction_candidates() as u64 + rounding) / ROUNDS_PER_PASS;
                    let remaining_count = remaining_count.get_or_insert(share as usize);
                    let visit_count = MAX_KEYS_PER_VISIT.min(*remaining_count);
                    *remaining_count -= visit_count;
                    (visit_count > 0).then(|| table.evict_cold_keys(visit_count, now_ms, is_forced))
                };
                let Some(Some(bytes)) = self.slots.blocking_with_table(slot, evict) else { break };
                evicted_bytes += bytes as u64;
                if evicted_bytes >= excess_bytes {
                    return evicted_bytes;
                }
            }
        }
        evicted_bytes
    }
}
