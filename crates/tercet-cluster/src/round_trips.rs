//! Filters a compute node's round trips to storage, so that only a lasting slowdown evacuates it.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::{LEASE_RENEWAL_INTERVAL, QUORUM_SIZE};

pub const ROUND_TRIP_SAMPLE_INTERVAL: Duration = LEASE_RENEWAL_INTERVAL;
const WINDOW_SAMPLE_COUNT: usize = 8;
/// A minimum that changes by more than this is reported at once.
const URGENT_CHANGE: Duration = Duration::from_millis(5);

/// The last samples of the quorum round trip. Scheduling delays and lost packets raise some of
/// them; only a slow link raises their minimum.
#[derive(Clone, Debug, Default)]
pub struct RoundTripWindow(VecDeque<Option<Duration>>);

impl RoundTripWindow {
    /// Call it every [`ROUND_TRIP_SAMPLE_INTERVAL`]. Returns whether a report is due at once.
    pub fn add_sample(&mut self, zone_round_trips: &[(String, Duration)]) -> bool {
        let old_minimum = self.get_minimum();
        self.0.push_front(find_quorum_round_trip(zone_round_trips));
        self.0.resize(WINDOW_SAMPLE_COUNT, None);
        self.get_minimum().abs_diff(old_minimum) > URGENT_CHANGE
    }

    /// Zero if any sample is missing.
    pub fn get_minimum(&self) -> Duration {
        self.0.iter().copied().min().flatten().unwrap_or_default()
    }
}

/// The round trip to the second nearest zone, which is a lower bound of the commit latency.
pub(crate) fn find_quorum_round_trip(zone_round_trips: &[(String, Duration)]) -> Option<Duration> {
    let mut round_trips: Vec<_> = zone_round_trips.iter().map(|&(_, time)| time).collect();
    round_trips.sort_unstable();
    round_trips.get(QUORUM_SIZE - 1).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_report_when_all_samples_are_slow_and_at_first_fast_one() {
        let mut window = RoundTripWindow::default();
        let mut add_sample = |milliseconds| {
            let sample =
                [0, milliseconds, 900].map(|ms| (String::new(), Duration::from_millis(ms)));
            (window.add_sample(&sample), window.get_minimum().as_millis())
        };
        (1..WINDOW_SAMPLE_COUNT).for_each(|_| assert_eq!(add_sample(40), (false, 0)));
        assert_eq!([40, 41, 2].map(add_sample), [(true, 40), (false, 40), (true, 2)]);
    }
}
