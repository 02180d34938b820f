//! Bounds the garbage when writes are faster than compaction.

use crate::engine::Engine;
use crate::fs::FileSystem;
use crate::statistics::{Counters, SharedU64};

/// Thresholds of the garbage, relative to its budget.
const LAGGING_PERCENT: u64 = 105;
const THROTTLING_PERCENT: u64 = 400;
/// The bytes that a step must read for each byte appended. At `THROTTLING_PERCENT` and the default
/// budget a checkpoint frees 64% of its input. A merge may free nothing.
const CHECKPOINT_READ_RATIO: u64 = 2;
const MERGE_READ_RATIO: u64 = 8;
/// A step admits the memtable size divided by this before it has read anything.
const INITIAL_CREDIT_DIVISOR: u64 = 16;

#[derive(Default)]
pub struct Backlog {
    /// The garbage relative to its budget, when the last step was planned.
    percent: SharedU64,
    /// 0 unless a step that throttles appends is running.
    read_ratio: SharedU64,
    /// The input of the step's tasks so far. Scans and readahead read more than that.
    input_bytes: SharedU64,
    initial_read_bytes: SharedU64,
    initial_appended_bytes: SharedU64,
}

/// Ends the throttling with its step, so that appends never wait for a compaction that fails.
pub struct StepGuard<'a>(&'a Backlog);

impl StepGuard<'_> {
    pub fn start_task(&self, input_bytes: u64) {
        self.0.input_bytes.add(input_bytes);
    }
}

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        self.0.read_ratio.set(0);
    }
}

impl Backlog {
    pub fn clear(&self) {
        self.percent.set(0);
    }

    pub fn start_step(
        &self,
        percent: u64,
        is_checkpoint: bool,
        counters: &Counters,
    ) -> StepGuard<'_> {
        // The driver gives a step priority only if the previous one already lagged.
        let was_lagging = self.percent.get() >= LAGGING_PERCENT;
        self.percent.set(percent);
        if was_lagging && percent >= THROTTLING_PERCENT {
            self.input_bytes.set(0);
            self.initial_read_bytes.set(counters.run_read_bytes.get());
            self.initial_appended_bytes.set(counters.appended_bytes.get());
            self.read_ratio.set(if is_checkpoint {
                CHECKPOINT_READ_RATIO
            } else {
                MERGE_READ_RATIO
            });
        }
        StepGuard(self)
    }
}

impl<F: FileSystem> Engine<F> {
    /// Whether compaction needs a larger share of the disk to keep the garbage within its budget.
    pub fn is_compaction_lagging(&self) -> bool {
        self.shared.backlog.percent.get() >= LAGGING_PERCENT
    }

    /// Whether appends must pause until the running compaction step has progressed.
    pub fn is_append_throttled(&self) -> bool {
        let (backlog, counters) = (&self.shared.backlog, &self.shared.counters);
        let read_ratio = backlog.read_ratio.get();
        let count_since =
            |total: &SharedU64, initial: &SharedU64| total.get().saturating_sub(initial.get());
        read_ratio > 0
            && count_since(&counters.appended_bytes, &backlog.initial_appended_bytes)
                > count_since(&counters.run_read_bytes, &backlog.initial_read_bytes)
                    .min(backlog.input_bytes.get())
                    / read_ratio
                    + self.shared.config.memtable_bytes / INITIAL_CREDIT_DIVISOR
    }
}
