//! Compares an owner's monotonic clock with that of its replica in the same zone (I6).
//!
//! A lease is wrong only if the owner's clock has stopped since the renewal. Another host's clock
//! shows that, unless it has stopped for as long (`journal/zone-reads.md`).

use std::collections::VecDeque;
use std::time::Duration;

use super::USABLE_LEASE_DURATION;
use crate::Time;

/// Two clocks agree if the times that have passed on them differ by at most this.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(2);
/// Of the samples in an interval of this length, only the most precise one is kept.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(4);
/// Covers a lease.
const MAX_SAMPLE_COUNT: usize = 64;

/// The replica read `replica_time` between the owner's `send_time` and `receive_time`.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockSample {
    pub send_time: Time,
    pub receive_time: Time,
    pub replica_time: Time,
    pub boot_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Comparison {
    /// The clocks agree, and less than a lease has passed on the replica's.
    Agreement,
    /// The round trips were too long to show either result, or a lease has passed.
    Inconclusive,
    /// A clock has stopped or jumped, or the replica has restarted.
    Mismatch,
}

impl ClockSample {
    pub fn compare_with_earlier(self, earlier: Self) -> Comparison {
        let elapsed = self.replica_time.duration_since(earlier.replica_time);
        let min_elapsed = self.send_time.duration_since(earlier.receive_time);
        let max_elapsed = self.receive_time.duration_since(earlier.send_time);
        if self.boot_count != earlier.boot_count
            || elapsed > max_elapsed + CLOCK_TOLERANCE
            || min_elapsed > elapsed + CLOCK_TOLERANCE
        {
            Comparison::Mismatch
        } else if elapsed.abs_diff(min_elapsed).max(elapsed.abs_diff(max_elapsed)) > CLOCK_TOLERANCE
            || elapsed >= USABLE_LEASE_DURATION
        {
            Comparison::Inconclusive
        } else {
            Comparison::Agreement
        }
    }

    fn get_round_trip(self) -> Duration {
        self.receive_time.duration_since(self.send_time)
    }

    fn get_interval_index(self) -> u64 {
        self.receive_time.0 / SAMPLE_INTERVAL.as_nanos() as u64
    }
}

/// The recent samples of one replica.
#[derive(Clone, Debug, Default)]
pub(super) struct ClockSamples {
    /// Oldest first.
    baselines: VecDeque<ClockSample>,
    last_sample: Option<ClockSample>,
}

impl ClockSamples {
    pub fn record_sample(&mut self, sample: ClockSample) {
        // The grants of two connections overtake each other.
        self.last_sample =
            self.last_sample.filter(|last| last.send_time > sample.send_time).or(Some(sample));
        match self.baselines.back_mut() {
            Some(last) if last.get_interval_index() == sample.get_interval_index() => {
                *last = std::cmp::min_by_key(*last, sample, |sample| sample.get_round_trip());
            }
            _ => self.baselines.push_back(sample),
        }
        if self.baselines.len() > MAX_SAMPLE_COUNT {
            self.baselines.pop_front();
        }
    }

    /// The one whose request was sent last.
    pub fn get_last_sample(&self) -> Option<ClockSample> {
        self.last_sample
    }

    /// The sample from which a renewal's lease is measured on the replica's clock. One that arrived
    /// after `renewal_time` would hide a pause between the renewal's sends to the replicas.
    pub fn find_baseline(&self, renewal_time: Time) -> Option<ClockSample> {
        self.baselines.iter().rfind(|sample| sample.receive_time < renewal_time).copied()
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }
}
