//! Detects a fixed number of clients that each wait for a commit before they write again.
//!
//! Once all of them wait, no further record can join a batch, so [`super::pacing`] would only lower
//! their throughput. Their uncommitted records stay at a peak for much of the time, which those of
//! independent clients reach only for moments.

use std::time::Duration;

use super::TICK_INTERVAL;
use crate::Time;

const MIN_PEAK_DURATION: Duration = TICK_INTERVAL.checked_div(3).unwrap();

#[derive(Clone, Debug, Default)]
pub(super) struct Concurrency {
    /// The number of uncommitted records since `update_time`.
    count: usize,
    update_time: Time,
    /// The highest `count` of this tick, and for how long it has applied in all.
    peak_count: usize,
    peak_duration: Duration,
    /// The number of clients, if the last tick has shown one.
    limit: Option<usize>,
}

impl Concurrency {
    #[inline]
    pub fn record_count(&mut self, count: usize, now: Time) {
        if count > self.peak_count {
            (self.peak_count, self.peak_duration) = (count, Duration::ZERO);
        } else if self.count == self.peak_count {
            self.peak_duration += now.duration_since(self.update_time);
        }
        (self.count, self.update_time) = (count, now);
    }

    pub fn start_tick(&mut self) {
        self.limit = (self.peak_duration >= MIN_PEAK_DURATION).then_some(self.peak_count);
        (self.peak_count, self.peak_duration) = (self.count, Duration::ZERO);
    }

    pub fn are_all_clients_waiting(&self) -> bool {
        self.limit == Some(self.count)
    }
}
