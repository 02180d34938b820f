//! Eviction by a script or transaction, whose lock keeps the evictor from the keys that it fetches.

use std::time::Duration;

use tercet_data::SlotTable;
use tokio::time::{Instant, sleep};

use super::MemoryBudget;

/// Eviction runs whenever this much more has been fetched, or after each fetch if the evictor lags.
const STEP_BYTES: usize = 1 << 20;
const KEYS_PER_VISIT: usize = 1024;
/// Bounds the time of one step.
const MAX_VISITS_PER_STEP: usize = 32;
/// So much can always be fetched, however low the limit is.
const MIN_ALLOWED_BYTES: usize = 64 << 20;
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// What one execution has fetched under its slot's lock.
#[derive(Default)]
pub(crate) struct FetchedMemory {
    /// Since the last step.
    new_bytes: usize,
    /// Fetched while the node was above its limit, and not made up for by eviction.
    excess_bytes: usize,
}

impl FetchedMemory {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.new_bytes += byte_count;
    }

    /// Evicts as much of `table` as was fetched above the limit. Returns false if the budget is
    /// exhausted by keys that cannot be evicted, because the execution has changed them.
    pub fn try_release(
        &mut self,
        memory: &MemoryBudget,
        table: &mut SlotTable,
        now_ms: u64,
        is_pinned: impl Fn(&[u8]) -> bool,
    ) -> bool {
        // Executions that each fetch less than a step can keep their slot locked between them.
        if self.new_bytes < if memory.is_well_above_limit() { 1 } else { STEP_BYTES } {
            return true;
        }
        let new_bytes = std::mem::take(&mut self.new_bytes);
        let is_above_limit = memory.used_bytes() > memory.limit_bytes();
        self.excess_bytes = if is_above_limit { self.excess_bytes + new_bytes } else { 0 };
        // The first pass over a table only clears the reference bits.
        let visit_count = 2 * table.count_eviction_candidates().div_ceil(KEYS_PER_VISIT);
        for _ in 0..visit_count.min(MAX_VISITS_PER_STEP) {
            if self.excess_bytes == 0 {
                break;
            }
            let evicted_bytes =
                table.evict_unpinned_keys(KEYS_PER_VISIT, now_ms, false, &is_pinned);
            self.excess_bytes = self.excess_bytes.saturating_sub(evicted_bytes);
        }
        Self::is_permitted(self.excess_bytes, memory)
    }

    /// Returns false if eviction of other slots does not make room for a command's `byte_count`.
    pub async fn wait_for_eviction(byte_count: usize, memory: &MemoryBudget) -> bool {
        let deadline = Instant::now() + EVICTION_TIMEOUT;
        while !Self::is_permitted(byte_count, memory) {
            if memory.is_eviction_futile() || Instant::now() >= deadline {
                return false;
            }
            sleep(RETRY_INTERVAL).await;
        }
        true
    }

    /// Whether an execution may hold `byte_count` that cannot be evicted.
    fn is_permitted(byte_count: usize, memory: &MemoryBudget) -> bool {
        byte_count < MIN_ALLOWED_BYTES || !memory.is_exhausted()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use tercet_data::{End, KeyHasher};

    use super::*;

    #[test]
    fn executions_that_each_fetch_little_evict_if_the_evictor_lags() {
        for (used_bytes, expected) in [(1_010_000, false), (1_100_000, true)] {
            let memory = MemoryBudget::new(1_000_000, u64::MAX, u64::MAX);
            memory.followed_bytes.store(used_bytes, Relaxed);
            let mut table = SlotTable::new(KeyHasher::new(1));
            table.enable_versions();
            for index in 0..1000_u32 {
                let mut effects = Vec::new();
                let mut transaction = table.begin(0, &mut effects);
                transaction.write_list(&index.to_be_bytes()).unwrap().push(End::Back, &[0; 500]);
            }
            table.seal_record(1);
            table.advance_commit(1);
            let old_bytes = table.memory_bytes();
            for _ in 0..10 {
                let mut fetched_memory = FetchedMemory::default();
                fetched_memory.add_bytes(500);
                assert!(fetched_memory.try_release(&memory, &mut table, 0, |_| false));
            }
            assert_eq!(table.memory_bytes() < old_bytes / 2, expected, "{used_bytes} bytes used");
        }
    }
}
