//! Filters a compute node's round trips to storage, so that only a lasting slowdown evacuates it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tercet_log::{LEASE_RENEWAL_INTERVAL, NodeId, QUORUM_SIZE};

use crate::Topology;

pub const ROUND_TRIP_SAMPLE_INTERVAL: Duration = LEASE_RENEWAL_INTERVAL;
/// A slowdown that only the node itself measures must last for this many samples.
const WINDOW_SAMPLE_COUNT: usize = 16;
/// The same for one that the other zones measure too. One late answer can appear in two samples.
const RECENT_SAMPLE_COUNT: usize = 3;
/// A minimum that changes by more than this is reported at once.
const URGENT_CHANGE: Duration = Duration::from_millis(5);
/// The recent minima follow a noisy network closely, so they must also change by this factor.
const URGENT_FACTOR: u32 = 3;

/// The last samples, newest first. Scheduling delays and lost packets raise some of them; only a
/// slow link or a standing queue raises their minimum. A missing sample counts as zero.
#[derive(Clone, Debug, Default)]
pub struct RoundTripWindow(VecDeque<Vec<(String, Duration)>>);

impl RoundTripWindow {
    /// Call it every [`ROUND_TRIP_SAMPLE_INTERVAL`]. Returns whether a report is due at once.
    pub fn add_sample(&mut self, zone_round_trips: Vec<(String, Duration)>) -> bool {
        let (old_minimum, old_round_trips) = (self.get_minimum(), self.get_recent_minima());
        self.0.push_front(zone_round_trips);
        self.0.resize(WINDOW_SAMPLE_COUNT, Vec::new());
        self.get_minimum().abs_diff(old_minimum) > URGENT_CHANGE
            || has_urgent_change(&old_round_trips, &self.get_recent_minima())
    }

    /// For each zone of the last sample, the minimum of the recent ones.
    pub fn get_recent_minima(&self) -> Vec<(String, Duration)> {
        let find_minimum = |(zone, _): &(String, Duration)| {
            let samples = self.0.iter().take(RECENT_SAMPLE_COUNT);
            let minimum = samples.map(|sample| find_round_trip(sample, zone)).min().flatten();
            (zone.clone(), minimum.unwrap_or_default())
        };
        self.0.front().into_iter().flatten().map(find_minimum).collect()
    }

    /// The least quorum round trip of the whole window.
    pub fn get_minimum(&self) -> Duration {
        let round_trips = self.0.iter().map(|sample| find_quorum_round_trip(sample));
        round_trips.min().flatten().unwrap_or_default()
    }

    /// By how much the quorum round trip has at least exceeded that to the nearest zone. A queue on
    /// the node's own link delays both alike, so its load does not raise this.
    pub fn get_cross_zone_delay(&self) -> Duration {
        let delays = self.0.iter().map(|sample| {
            Some(find_quorum_round_trip(sample)? - sample.iter().map(|&(_, time)| time).min()?)
        });
        delays.min().flatten().unwrap_or_default()
    }
}

pub(crate) fn find_round_trip(
    zone_round_trips: &[(String, Duration)],
    zone: &str,
) -> Option<Duration> {
    zone_round_trips.iter().find(|(name, _)| name == zone).map(|&(_, time)| time)
}

/// Whether the round trip to some zone has changed enough to start or end an evacuation.
pub(crate) fn has_urgent_change(old: &[(String, Duration)], new: &[(String, Duration)]) -> bool {
    new.iter().any(|(zone, new_time)| {
        find_round_trip(old, zone).is_some_and(|old_time| {
            let (low, high) = (old_time.min(*new_time), old_time.max(*new_time));
            high - low > URGENT_CHANGE && high > low.saturating_mul(URGENT_FACTOR)
        })
    })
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

    fn create_sample(milliseconds: [u64; 3]) -> Vec<(String, Duration)> {
        let zones = ["a", "b", "c"].map(str::to_owned).into_iter();
        zones.zip(milliseconds.map(Duration::from_millis)).collect()
    }

    fn create_window(milliseconds: [u64; 3]) -> RoundTripWindow {
        RoundTripWindow(vec![create_sample(milliseconds); WINDOW_SAMPLE_COUNT].into())
    }

    #[test]
    fn requests_report_when_recent_and_when_all_samples_are_slow_and_at_first_fast_one() {
        let mut window = create_window([1, 1, 1]);
        let urgent_counts =
            (1..=2 * WINDOW_SAMPLE_COUNT).filter(|_| window.add_sample(create_sample([1, 40, 40])));
        assert_eq!(Vec::from_iter(urgent_counts), [RECENT_SAMPLE_COUNT, WINDOW_SAMPLE_COUNT]);
        assert_eq!(window.get_minimum().as_millis(), 40);
        assert!(window.add_sample(create_sample([1, 2, 2])));
        assert_eq!(window.get_minimum().as_millis(), 2);
    }

    #[test]
    fn requests_report_when_one_zone_is_slow_but_not_for_jitter() {
        for (milliseconds, expected) in [(40, true), (11, false)] {
            let (mut window, sample) = (create_window([4, 4, 4]), [4, 4, milliseconds]);
            let requests =
                [(); RECENT_SAMPLE_COUNT].map(|()| window.add_sample(create_sample(sample)));
            assert_eq!(requests, [false, false, expected]);
            assert_eq!(window.get_recent_minima(), create_sample(sample));
        }
    }

    #[test]
    fn cross_zone_delay_excludes_queueing_on_own_link() {
        let measure_delay = |sample| create_window(sample).get_cross_zone_delay().as_millis();
        assert_eq!([[30, 31, 31], [70, 30, 75], [41, 1, 45]].map(measure_delay), [1, 40, 40]);
    }
}
