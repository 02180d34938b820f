//! Measures for how much of the time a request that arrived at a compute node would have been late.
//!
//! Counting the late requests themselves would miss most: while a node does not run, its clients have no
//! free connection, and the requests that they send afterwards seem to be served at once.

use std::time::Duration;

use tercet_log::Time;

/// A request is late if its node makes it wait for longer than this.
pub const LATE_DELAY: Duration = Duration::from_millis(20);

/// The length of the union of the periods in which an arrival would have been late.
pub struct LateTimeMeter {
    start_time: Time,
    late_duration: Duration,
    /// The last period. It can grow backwards until `earlier_end_time`.
    period: (Time, Time),
    earlier_end_time: Time,
}

impl LateTimeMeter {
    pub fn new(now: Time) -> Self {
        let (late_duration, period) = (Duration::ZERO, (now, now));
        Self { start_time: now, late_duration, period, earlier_end_time: now }
    }

    /// Records that something has waited from `start_time` until `now`, and so would have any later arrival.
    pub fn record_wait(&mut self, start_time: Time, now: Time) {
        if now <= start_time + LATE_DELAY {
            return;
        }
        if start_time > self.period.1 {
            (self.earlier_end_time, self.period) = (self.period.1, (start_time, start_time));
        }
        let (old_start, old_end) = self.period;
        let start = start_time.clamp(self.earlier_end_time, old_start);
        let end = old_end.max(Time(now.0 - LATE_DELAY.as_nanos() as u64));
        self.late_duration += old_start.duration_since(start) + end.duration_since(old_end);
        self.period = (start, end);
    }

    /// The late percentage of the time since the last call.
    pub fn take_percent(&mut self, now: Time) -> u8 {
        let elapsed = now.duration_since(std::mem::replace(&mut self.start_time, now));
        compute_time_percent(std::mem::take(&mut self.late_duration), elapsed)
    }
}

/// At most 100.
pub fn compute_time_percent(part: Duration, whole: Duration) -> u8 {
    (100 * part.as_nanos() / whole.as_nanos().max(1)).min(100) as u8
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_time(milliseconds: u64) -> Time {
        Time(milliseconds * 1_000_000)
    }

    #[test]
    fn waits_for_one_stall_count_once_in_any_order() {
        for seed in 0..100 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (mut meter, mut late_milliseconds) = (LateTimeMeter::new(Time(0)), BTreeSet::new());
            for end_ms in (100..=1000).step_by(100) {
                for _ in 0..random.random_range(0..5) {
                    let start_ms = end_ms - random.random_range(0..100);
                    meter.record_wait(create_time(start_ms), create_time(end_ms));
                    late_milliseconds.extend(start_ms..end_ms - LATE_DELAY.as_millis() as u64);
                }
            }
            let actual = usize::from(meter.take_percent(create_time(1000)));
            assert_eq!(actual, late_milliseconds.len() / 10, "seed {seed}");
            assert_eq!(meter.take_percent(create_time(2000)), 0);
        }
    }

    #[test]
    fn standing_queue_is_late_only_if_it_exceeds_the_late_delay() {
        for (delay_ms, expected) in [(20, 0), (21, 100), (400, 100)] {
            let mut meter = LateTimeMeter::new(Time(0));
            for now_ms in 1001..=1500 {
                meter.record_wait(create_time(now_ms - delay_ms), create_time(now_ms));
                if now_ms == 1100 {
                    meter.take_percent(create_time(now_ms));
                }
            }
            assert_eq!(meter.take_percent(create_time(1500)), expected, "{delay_ms} ms");
        }
    }
}
