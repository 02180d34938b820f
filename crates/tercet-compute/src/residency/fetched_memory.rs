//! Eviction by a script or transaction, whose lock keeps the evictor from the keys that it fetches.

use std::time::Duration;

use tercet_data::SlotTable;
use tokio::time::{Instant, sleep};

use super::MemoryBudget;

/// Eviction runs whenever this much more has been fetched.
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
        if self.new_bytes < STEP_BYTES {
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
