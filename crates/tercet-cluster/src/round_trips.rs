//! Filters a compute node's round trips to storage, so that only a lasting slowdown evacuates it.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{NodeId, QUORUM_SIZE};

use crate::Topology;

pub const ROUND_TRIP_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const WINDOW_SAMPLE_COUNT: usize = 8;
/// A minimum that changes by more than this is reported at once.
const URGENT_CHANGE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    quorum_round_trip: Duration,
    cross_zone_delay: Duration,
}

/// The last samples, newest first. Scheduling delays and lost packets raise some of them; only a
/// slow link or a standing queue raises their minimum. A missing sample counts as zero.
#[derive(Clone, Debug, Default)]
pub struct RoundTripWindow([Sample; WINDOW_SAMPLE_COUNT]);

impl RoundTripWindow {
    /// Call it every [`ROUND_TRIP_SAMPLE_INTERVAL`]. Returns whether a report is due at once.
    pub fn add_sample(&mut self, zone_round_trips: &[(String, Duration)]) -> bool {
        let old_minimum = self.get_minimum();
        let quorum_round_trip = find_quorum_round_trip(zone_round_trips).unwrap_or_default();
        let nearest = zone_round_trips.iter().map(|&(_, time)| time).min().unwrap_or_default();
        let cross_zone_delay = quorum_round_trip.saturating_sub(nearest);
        self.0.rotate_right(1);
        self.0[0] = Sample { quorum_round_trip, cross_zone_delay };
        self.get_minimum().abs_diff(old_minimum) > URGENT_CHANGE
    }

    pub fn get_minimum(&self) -> Duration {
        self.0.iter().map(|sample| sample.quorum_round_trip).min().unwrap_or_default()
    }

    /// By how much the quorum round trip has at least exceeded that to the nearest zone. A queue on
    /// the node's own link delays both alike, so its load does not raise this.
    pub fn get_cross_zone_delay(&self) -> Duration {
        self.0.iter().map(|sample| sample.cross_zone_delay).min().unwrap_or_default()
    }
}

impl Topology {
    /// The median of `round_trips`, which are to storage nodes, for each zone.
    pub fn compute_zone_round_trips(
        &self,
        round_trips: impl IntoIterator<Item = (NodeId, Duration)>,
    ) -> Vec<(String, Duration)> {
        let mut by_zone = BTreeMap::<&str, Vec<Duration>>::new();
        for (node, round_trip) in round_trips {
            if let Some(node) = self.storage_nodes.get(&node) {
                by_zone.entry(&node.zone).or_default().push(round_trip);
            }
        }
        let medians =
            by_zone.into_iter().map(|(zone, values)| Some((zone.to_owned(), find_median(values)?)));
        medians.flatten().collect()
    }
}

pub fn find_median<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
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
            let sample = [milliseconds, milliseconds, 900]
                .map(|ms| (String::new(), Duration::from_millis(ms)));
            (window.add_sample(&sample), window.get_minimum().as_millis())
        };
        (1..WINDOW_SAMPLE_COUNT).for_each(|_| assert_eq!(add_sample(40), (false, 0)));
        assert_eq!([40, 41, 2].map(add_sample), [(true, 40), (false, 40), (true, 2)]);
    }

    #[test]
    fn cross_zone_delay_excludes_queueing_on_own_link() {
        let measure_delay = |milliseconds: [u64; 3]| {
            let sample = milliseconds.map(|ms| (String::new(), Duration::from_millis(ms)));
            let mut window = RoundTripWindow::default();
            (0..WINDOW_SAMPLE_COUNT).for_each(|_| _ = window.add_sample(&sample));
            window.get_cross_zone_delay().as_millis()
        };
        assert_eq!([[30, 31, 31], [70, 30, 75], [41, 1, 45]].map(measure_delay), [1, 40, 40]);
    }
}
