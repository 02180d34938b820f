//! Histograms of durations, with one writer each.

use super::Counter;

const BUCKET_COUNT: usize = 29;

#[derive(Default)]
#[repr(C)]
pub(crate) struct DurationHistogram {
    pub sum_ns: Counter,
    /// Bucket `n` counts durations below 2^n microseconds.
    buckets: [Counter; BUCKET_COUNT],
}

impl DurationHistogram {
    #[inline]
    pub fn record(&self, duration_ns: u64, count: u64) {
        self.sum_ns.add(duration_ns.wrapping_mul(count));
        let bucket = (u64::BITS - (duration_ns / 1000).leading_zeros()) as usize;
        self.buckets[bucket.min(BUCKET_COUNT - 1)].add(count);
    }

    pub fn is_empty(&self) -> bool {
        self.sum_ns.get() == 0 && self.buckets[0].get() == 0
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.iter().map(Counter::get).sum()
    }

    /// For each non-empty bucket, its upper bound in microseconds and the count below that.
    pub fn collect_cumulative_buckets(&self) -> Vec<(u64, u64)> {
        let counts = self.buckets.iter().map(Counter::get).enumerate();
        let accumulate = |sum: &mut u64, (index, count): (usize, u64)| {
            *sum += count;
            Some((1 << index, *sum))
        };
        counts.filter(|&(_, count)| count > 0).scan(0, accumulate).collect()
    }

    /// The upper bound in seconds and the count of buckets that end at 2^n microseconds, for each
    /// of the ascending `powers`, and of one for all longer durations.
    pub fn merge_buckets(&self, powers: impl Iterator<Item = usize>) -> Vec<(f64, u64)> {
        let bounds = powers.map(|power| (2_f64.powi(power as i32) / 1e6, power + 1));
        let merge = |start: &mut usize, (bound, end)| {
            let counters = &self.buckets[std::mem::replace(start, end)..end];
            Some((bound, counters.iter().map(Counter::get).sum()))
        };
        bounds.chain([(f64::MAX, BUCKET_COUNT)]).scan(0, merge).collect()
    }

    pub(super) fn iter_counters(&self) -> impl Iterator<Item = &Counter> {
        std::iter::once(&self.sum_ns).chain(&self.buckets)
    }
}

/// What a request waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestPhase {
    /// Its connection's turn, its slot, or memory.
    Queue,
    Execution,
    Fetch,
    /// A lease, or the renewal that confirms a read.
    Confirmation,
    Commit,
}

impl RequestPhase {
    /// Indexed by the phase.
    pub const NAMES: [&str; 5] = ["queue", "execution", "fetch", "confirmation", "commit"];
}

/// Nanoseconds, indexed by [`RequestPhase`].
pub(crate) type PhaseDurations = [u64; RequestPhase::NAMES.len()];

#[derive(Default)]
pub(crate) struct RequestDurations {
    pub totals: DurationHistogram,
    /// Indexed by [`RequestPhase`]. Each counts only the requests that had that phase.
    pub phases: [DurationHistogram; RequestPhase::NAMES.len()],
}

impl RequestDurations {
    #[inline]
    pub fn record(&self, durations: &PhaseDurations, request_count: u64) {
        self.totals.record(durations.iter().sum(), request_count);
        for (histogram, &duration_ns) in self.phases.iter().zip(durations) {
            if duration_ns > 0 {
                histogram.record(duration_ns, request_count);
            }
        }
    }

    pub(super) fn iter_counters(&self) -> impl Iterator<Item = &Counter> {
        self.phases.iter().chain([&self.totals]).flat_map(DurationHistogram::iter_counters)
    }
}
