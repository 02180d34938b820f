//! The wall clocks of storage nodes, which outvote one zone's wrong time.

use std::collections::BTreeMap;

use super::ClockReading;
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
    fn get_width_ms(self) -> i64 {
        self.max_ms - self.min_ms
    }
}

#[derive(Clone, Debug, Default)]
pub struct StorageClocks(BTreeMap<NodeId, ClockOffset>);

impl StorageClocks {
    /// Records that `node` read `wall_clock_ms` between `send_time` and `now`.
    pub fn record_clock(&mut self, node: NodeId, wall_clock_ms: u64, send_time: Time, now: Time) {
        let [min_ms, max_ms] =
            [now, send_time].map(|monotonic| ClockReading { monotonic, wall_clock_ms }.offset_ms());
        let new = ClockOffset { min_ms, max_ms };
        let old = self.0.entry(node).or_insert(new);
        // A slow round trip replaces a more precise offset only if it contradicts that.
        let is_slow = now.duration_since(send_time) >= LEASE_DURATION;
        let is_consistent = old.min_ms <= new.max_ms && new.min_ms <= old.max_ms;
        if !(is_slow && is_consistent && old.get_width_ms() < new.get_width_ms()) {
            *old = new;
        }
    }

    /// Bounds the median of the clocks of `replicas`. One that has never answered may have any
    /// time, so the result needs two answers, and then spans both.
    pub fn find_median_offset(&self, replicas: [NodeId; REPLICA_COUNT]) -> Option<ClockOffset> {
        let offsets = replicas.map(|node| self.0.get(&node));
        Some(ClockOffset {
            min_ms: find_quorum_value(offsets.map(|offset| Some(offset?.min_ms)))?,
            max_ms: -find_quorum_value(offsets.map(|offset| Some(-offset?.max_ms)))?,
        })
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
    fn replica_without_an_answer_has_no_vote() {
        assert_eq!(record_clocks(&[9000]).find_median_offset(NODES), None);
        let expected = ClockOffset { min_ms: 0, max_ms: 4000 };
        assert_eq!(record_clocks(&[9000, 5000]).find_median_offset(NODES), Some(expected));
    }

    #[test]
    fn slow_answer_counts_unless_a_more_precise_one_agrees() {
        let mut clocks = record_clocks(&[5000]);
        for node in &NODES[..2] {
            clocks.record_clock(*node, 4500, Time(4_000_000_000), NOW.monotonic);
        }
        assert_eq!(clocks.0[&NODES[0]], ClockOffset { min_ms: 0, max_ms: 0 });
        assert_eq!(clocks.0[&NODES[1]], ClockOffset { min_ms: -500, max_ms: 500 });
        clocks.record_clock(NODES[0], 1000, Time(4_000_000_000), NOW.monotonic);
        assert_eq!(clocks.0[&NODES[0]], ClockOffset { min_ms: -4000, max_ms: -3000 });
    }
}
