//! The memory limit, and eviction of cold values to stay under it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_data::SlotTable;
use tercet_log::{SLOT_COUNT, Slot};

use super::defragmenter::Defragmenter;
use super::{LARGE_KEY_BYTES, ResidencyManager};
use crate::slots::Slots;

/// The rest is for fragmentation, for large keys while they are built, and for socket buffers.
const DEFAULT_LIMIT_PERCENT: u64 = 70;
/// Above this share of the limit, background loading keeps keys without their values.
const LOADING_LIMIT_PERCENT: u64 = 90;
/// Above this share, eviction has not kept up and commands that add data are refused.
const REFUSAL_LIMIT_PERCENT: u64 = 120;
const EVICTION_TARGET_PERCENT: u64 = 98;
/// Usage is sampled often enough for growth at this rate.
const MAX_GROWTH_BYTES_PER_MS: u64 = 4 << 20;
/// Bounds the time under a slot's lock.
const MAX_KEYS_PER_VISIT: usize = 256;

pub(crate) struct MemoryBudget {
    /// From `--max-memory` or the machine's size.
    max_limit_bytes: u64,
    limit_bytes: AtomicU64,
    table_bytes: AtomicU64,
    reserved_bytes: Arc<AtomicU64>,
}

impl MemoryBudget {
    /// Without `limit_bytes`, the limit follows from the cgroup's or the machine's memory.
    pub fn new(limit_bytes: Option<u64>) -> anyhow::Result<Self> {
        let limit_bytes = match limit_bytes {
            Some(limit_bytes) => limit_bytes,
            None => read_available_memory()? / 100 * DEFAULT_LIMIT_PERCENT,
        };
        Ok(Self {
            max_limit_bytes: limit_bytes,
            limit_bytes: limit_bytes.into(),
            table_bytes: AtomicU64::new(0),
            reserved_bytes: Arc::default(),
        })
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed)
    }

    /// Applies the `maxmemory` parameter, which can only lower the node's own limit. Returns
    /// whether that has exhausted the budget.
    pub fn set_cluster_limit(&self, limit_bytes: u64, slots: &Slots) -> bool {
        let limit_bytes = limit_bytes.min(self.max_limit_bytes);
        if self.limit_bytes.swap(limit_bytes, Relaxed) <= limit_bytes {
            return false;
        }
        self.sample_usage(slots);
        self.is_exhausted()
    }

    pub fn used_bytes(&self) -> u64 {
        self.table_bytes.load(Relaxed) + self.reserved_bytes.load(Relaxed)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.used_bytes() > self.get_share(LOADING_LIMIT_PERCENT)
    }

    pub fn is_exhausted(&self) -> bool {
        self.used_bytes() >= self.get_share(REFUSAL_LIMIT_PERCENT)
    }

    fn get_share(&self, percent: u64) -> u64 {
        (self.limit_bytes() / 100).saturating_mul(percent)
    }

    /// The allocator's figures would not do: eviction frees blocks for reuse, but rarely a page.
    fn sample_usage(&self, slots: &Slots) -> u64 {
        let [_, _, table_bytes] = slots.sum_table_sizes();
        self.table_bytes.store(table_bytes, Relaxed);
        self.used_bytes()
    }

    pub(super) fn create_reservation(&self) -> Reservation {
        Reservation { bytes: 0, total_bytes: self.reserved_bytes.clone() }
    }
}

/// Counts a table that is not served yet against the limit, until it is dropped.
pub(super) struct Reservation {
    bytes: u64,
    total_bytes: Arc<AtomicU64>,
}

impl Reservation {
    pub fn resize(&mut self, bytes: u64) {
        self.total_bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

fn read_available_memory() -> anyhow::Result<u64> {
    let pid = sysinfo::Pid::from_u32(std::process::id());
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[pid]), false);
    let cgroup = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
    Ok(cgroup.map_or(system.total_memory(), |limits| limits.total_memory))
}

impl ResidencyManager {
    /// Runs on a thread of its own.
    pub(super) fn run_eviction(self: Arc<Self>) {
        let mut next_slot = 0;
        // CLOCK frees nothing on its first pass over a table, and a round covers 1/16 of a pass.
        let mut empty_round_count = 0;
        let mut defragmenter = Defragmenter::default();
        loop {
            let used_bytes = self.memory.sample_usage(&self.slots);
            if used_bytes > self.memory.limit_bytes() {
                // Reloading a large key makes its commands fail, so those are evicted last.
                let max_value_bytes =
                    if empty_round_count < 32 { LARGE_KEY_BYTES as usize } else { usize::MAX };
                let excess_bytes = used_bytes - self.memory.get_share(EVICTION_TARGET_PERCENT);
                let evicted_bytes = self.evict_round(&mut next_slot, excess_bytes, max_value_bytes);
                self.metrics.evicted_bytes.inc_by(evicted_bytes);
                empty_round_count =
                    if evicted_bytes < excess_bytes / 256 { empty_round_count + 1 } else { 0 };
            }
            if defragmenter.run_step(&self.slots, used_bytes, self.memory.limit_bytes()) {
                continue;
            }
            let headroom_ms =
                self.memory.get_share(LOADING_LIMIT_PERCENT).saturating_sub(used_bytes)
                    / MAX_GROWTH_BYTES_PER_MS;
            std::thread::sleep(Duration::from_millis(
                headroom_ms.max(empty_round_count.min(100)).clamp(10, 1000),
            ));
        }
    }

    /// Visits 1/16 of each slot's keys, until `excess_bytes` are freed. Returns the bytes freed.
    fn evict_round(&self, next_slot: &mut Slot, excess_bytes: u64, max_value_bytes: usize) -> u64 {
        let mut evicted_bytes = 0;
        for _ in 0..SLOT_COUNT {
            let slot = *next_slot;
            *next_slot = (slot + 1) % SLOT_COUNT as Slot;
            let key_count = self.slots.get_statistics(slot).key_count.get() as usize;
            let mut remaining_count = key_count.div_ceil(16);
            while remaining_count > 0 {
                let visit_count = remaining_count.min(MAX_KEYS_PER_VISIT);
                remaining_count -= visit_count;
                let evict =
                    |table: &mut SlotTable| table.evict_cold_keys(visit_count, max_value_bytes);
                evicted_bytes += self.slots.blocking_with_table(slot, evict).unwrap_or(0) as u64;
                if evicted_bytes >= excess_bytes {
                    return evicted_bytes;
                }
            }
        }
        evicted_bytes
    }
}
