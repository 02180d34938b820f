//! The wall clocks of storage nodes, which outvote one zone's wrong time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{ClockReading, MAX_CLOCK_SKEW_MS};
use crate::{LEASE_DURATION, NodeId, REPLICA_COUNT, Time, find_quorum_value};

/// Bounds of a wall clock less this node's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockOffset {
    /// For expiry, which must never be early.
    pub min_ms: i64,
    /// For new deadlines, which must never be short.
    pub max_ms: i64,
}

impl ClockOffset {
    /// Of a clock that showed `wall_clock_ms` between `send_time` and `now`.
    pub fn new(wall_clock_ms: u64, send_time: Time, now: Time) -> Self {
        let [min_ms, max_ms] =
            [now, send_time].map(|monotonic| ClockReading { monotonic, wall_clock_ms }.offset_ms());
        Self { min_ms, max_ms }
    }

    /// Whether `other` is ahead by more than expiry tolerates.
    pub fn is_behind(self, other: Self) -> bool {
        other.min_ms - self.max_ms > MAX_CLOCK_SKEW_MS
    }

    pub fn is_disputed(self) -> bool {
        self.get_width_ms() > MAX_CLOCK_SKEW_MS
    }

    fn get_width_ms(self) -> i64 {
        self.max_ms - self.min_ms
    }

    /// Bounds the median of the clocks of three zones. An unknown one may have any time, so the
    /// result needs two, and then spans both.
    fn find_median(offsets: [Option<Self>; REPLICA_COUNT]) -> Option<Self> {
        Some(Self {
            min_ms: find_quorum_value(offsets.map(|offset| Some(offset?.min_ms)))?,
            max_ms: -find_quorum_value(offsets.map(|offset| Some(-offset?.max_ms)))?,
        })
    }

    /// The timestamp of a record, which a restore compares with the storage nodes' time. In doubt
    /// it is the earlier bound: a backup's increments limit that error, but not the opposite one.
    pub fn compute_timestamp_ms(self, now: ClockReading) -> u64 {
        if self.is_disputed() {
            return now.resolve_wall_clock_ms(self.min_ms);
        }
        self.clamp_wall_clock_ms(now)
    }

    /// The time within the bounds that is closest to this node's wall clock.
    pub fn clamp_wall_clock_ms(self, now: ClockReading) -> u64 {
        // Each offset is rounded by up to 1 ms.
        let offset_ms = now.offset_ms().min(self.max_ms + 1).max(self.min_ms - 1);
        now.wall_clock_ms.saturating_add_signed(offset_ms - now.offset_ms())
    }
}

/// The clocks of the controllers, with one vote per zone, and when each was read.
#[derive(Clone, Debug, Default)]
pub struct ControllerClocks(BTreeMap<String, (ClockOffset, Time)>);

impl ControllerClocks {
    pub fn record_clock(&mut self, zone: String, offset: ClockOffset, now: Time) {
        self.0.insert(zone, (offset, now));
    }

    pub fn remove_old_clocks(&mut self, max_age: Duration, now: Time) {
        self.0.retain(|_, (_, time)| now.duration_since(*time) <= max_age);
    }

    pub fn find_median_offset(&self) -> Option<ClockOffset> {
        let mut offsets = self.0.values().map(|&(offset, _)| offset);
        ClockOffset::find_median(std::array::from_fn(|_| offsets.next()))
    }
}

#[derive(Clone, Debug, Default)]
pub struct StorageClocks {
    offsets: BTreeMap<NodeId, ClockOffset>,
    pub controllers: ControllerClocks,
    revision: u64,
}

impl StorageClocks {
    /// Increases with each reading of a storage node's clock.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Whether `offset` agrees with the known one of `node`, within their rounding.
    pub fn is_consistent(&self, node: NodeId, offset: ClockOffset) -> bool {
        let overlaps =
            |old: &ClockOffset| old.min_ms <= offset.max_ms + 2 && offset.min_ms <= old.max_ms + 2;
        self.offsets.get(&node).is_some_and(|old| overlaps(old) && !old.is_disputed())
    }

    /// Records that `node` read `wall_clock_ms` between `send_time` and `now`. Returns whether its
    /// clock has jumped ahead.
    pub fn record_clock(
        &mut self,
        node: NodeId,
        wall_clock_ms: u64,
        send_time: Time,
        now: Time,
    ) -> bool {
        let new = ClockOffset::new(wall_clock_ms, send_time, now);
        let old = self.offsets.entry(node).or_insert(new);
        self.revision += 1;
        let has_jumped = old.is_behind(new);
        // A slow round trip replaces a more precise offset only if it contradicts that.
        let is_slow = now.duration_since(send_time) >= LEASE_DURATION;
        let is_consistent = old.min_ms <= new.max_ms && new.min_ms <= old.max_ms;
        if !(is_slow && is_consistent && old.get_width_ms() < new.get_width_ms()) {
            *old = new;
        }
        has_jumped
    }

    /// Whether two storage nodes' clocks may differ by more than expiry tolerates.
    pub fn has_disagreement(&self) -> bool {
        let min_ms = self.offsets.values().map(|offset| offset.min_ms).min().unwrap_or(0);
        self.offsets.values().any(|offset| offset.max_ms - min_ms > MAX_CLOCK_SKEW_MS)
    }

    /// Whether the clock of `node` is behind most others. `None` until it and another are known.
    pub fn is_clock_slow(&self, node: NodeId) -> Option<bool> {
        let offset = self.offsets.get(&node)?;
        let faster_count = self.offsets.values().filter(|&&other| offset.is_behind(other)).count();
        (self.offsets.len() > 1).then_some(2 * faster_count >= self.offsets.len())
    }

    /// Bounds the median of the clocks of `replicas`. With one wrong zone, the controllers' median
    /// bounds the correct time too, so it narrows the result.
    pub fn find_median_offset(&self, replicas: [NodeId; REPLICA_COUNT]) -> Option<ClockOffset> {
        let median =
            ClockOffset::find_median(replicas.map(|node| self.offsets.get(&node).copied()))?;
        let other = self.controllers.find_median_offset().unwrap_or(median);
        let [min_ms, max_ms] = [other.min_ms, other.max_ms]
            .map(|offset_ms| offset_ms.min(median.max_ms).max(median.min_ms));
        Some(ClockOffset { min_ms, max_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
    const NOW: ClockReading = ClockReading { monotonic: Time(5_000_000_000), wall_clock_ms: 5000 };

    fn record_clocks(wall_clocks_ms: &[u64]) -> StorageClocks {
        let mut clocks = StorageClocks::default();
        for (node, &wall_clock_ms) in NODES.into_iter().zip(wall_clocks_ms) {
            clocks.record_clock(node, wall_clock_ms, NOW.monotonic, NOW.monotonic);
        }
        clocks
    }

    #[test]
    fn one_wrong_wall_clock_is_outvoted() {
        let offset = record_clocks(&[4990, 5010, 3_600_000]).find_median_offset(NODES).unwrap();
        assert_eq!(offset.get_width_ms(), 0);
        assert_eq!(NOW.resolve_wall_clock_ms(offset.min_ms), 5000);
        let after_jump = ClockReading { wall_clock_ms: 9_000_000, ..NOW };
        assert_eq!(after_jump.resolve_wall_clock_ms(offset.min_ms), 5010);
    }

    #[test]
    fn clock_is_slow_if_most_others_are_ahead() {
        let cases: [&[u64]; 4] = [&[5000], &[5000, 9000], &[5000, 9000, 5000], &[5000, 9000, 9000]];
        let actual = cases.map(|clocks| record_clocks(clocks).is_clock_slow(NODES[0]));
        assert_eq!(actual, [None, Some(true), Some(false), Some(true)]);
    }

    #[test]
    fn replica_without_an_answer_has_no_vote() {
        assert_eq!(record_clocks(&[9000]).find_median_offset(NODES), None);
        let expected = ClockOffset { min_ms: 0, max_ms: 4000 };
        assert_eq!(record_clocks(&[9000, 5000]).find_median_offset(NODES), Some(expected));
    }

    #[test]
    fn controllers_of_two_zones_decide_between_two_replicas() {
        let mut clocks = record_clocks(&[9000, 5000]);
        let mut add_controller = |zone: &str, wall_clock_ms| {
            let offset = ClockOffset::new(wall_clock_ms, NOW.monotonic, NOW.monotonic);
            clocks.controllers.record_clock(zone.to_owned(), offset, NOW.monotonic);
            let median = clocks.find_median_offset(NODES).unwrap();
            (median.min_ms, median.max_ms, median.compute_timestamp_ms(NOW))
        };
        for (zone, wall_clock_ms) in [("a", 9000), ("a", 9000), ("b", 5000)] {
            assert_eq!(add_controller(zone, wall_clock_ms), (0, 4000, 5000));
        }
        assert_eq!(add_controller("c", 20_000), (4000, 4000, 8999));
    }

    #[test]
    fn slow_answer_counts_unless_a_more_precise_one_agrees() {
        let mut clocks = record_clocks(&[5000]);
        for node in &NODES[..2] {
            clocks.record_clock(*node, 4500, Time(4_000_000_000), NOW.monotonic);
        }
        assert_eq!(clocks.offsets[&NODES[0]], ClockOffset { min_ms: 0, max_ms: 0 });
        assert_eq!(clocks.offsets[&NODES[1]], ClockOffset { min_ms: -500, max_ms: 500 });
        clocks.record_clock(NODES[0], 1000, Time(4_000_000_000), NOW.monotonic);
        assert_eq!(clocks.offsets[&NODES[0]], ClockOffset { min_ms: -4000, max_ms: -3000 });
    }
}
