//! Detects compute nodes that are much farther from a storage quorum than the others.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{NodeId, Time};

use super::Round;
use super::timers::ConditionTimers;
use crate::LeaderCommand;

/// A node is slow at this multiple of the fastest zone's quorum round trip.
const SLOWDOWN_FACTOR: u32 = 4;
/// A node reports a slowdown only once it has lasted 0.8 s. If all zones are slow, the other nodes'
/// reports arrive within this delay. It is short, because a new leader restarts it.
const DETECTION_DELAY: Duration = Duration::from_millis(250);
/// How long a degraded node must be fast before it recovers. It doubles with each recurrence.
const RECOVERY_DELAY: Duration = Duration::from_secs(10);
const MAX_RECOVERY_DELAY_EXPONENT: u32 = 5;
const HISTORY_RETENTION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct DegradationDetector {
    slow_nodes: ConditionTimers<NodeId>,
    fast_nodes: ConditionTimers<NodeId>,
    /// How often each node has become degraded again, and when it last did.
    recurrences: BTreeMap<NodeId, (u32, Time)>,
}

impl DegradationDetector {
    pub fn plan_commands(&mut self, round: &mut Round) {
        let Round { now, topology, liveness, config, .. } = *round;
        let mut round_trips_by_zone: BTreeMap<&str, Vec<Duration>> = BTreeMap::new();
        for (node, report) in liveness.iter_compute_reports() {
            if let Some(round_trip) = report.get_quorum_round_trip() {
                let zone = &topology.compute_nodes[&node].zone;
                round_trips_by_zone.entry(zone).or_default().push(round_trip);
            }
        }
        let medians = round_trips_by_zone.values_mut().map(|round_trips| {
            let index = (round_trips.len() - 1) / 2;
            *round_trips.select_nth_unstable(index).1
        });
        // The threshold is relative, so nothing moves when all zones are slow.
        let threshold = medians
            .min()
            .unwrap_or_default()
            .saturating_mul(SLOWDOWN_FACTOR)
            .max(config.degraded_round_trip);
        // The other nodes are sized to absorb one zone.
        let max_degraded_count = round_trips_by_zone.values().map(Vec::len).max().unwrap_or(1);
        let mut degraded_count = topology
            .compute_nodes
            .values()
            .filter(|node| node.is_degraded && !node.is_down)
            .count();

        for (node, report) in liveness.iter_compute_reports() {
            if topology.compute_nodes[&node].is_degraded {
                let recurrence_count = self.recurrences.get(&node).map_or(0, |&(count, _)| count);
                let delay =
                    RECOVERY_DELAY * (1 << recurrence_count.min(MAX_RECOVERY_DELAY_EXPONENT));
                let is_fast = report.get_quorum_round_trip() <= Some(threshold / 4 * 3);
                if is_fast && self.fast_nodes.observe_key(node, now) >= delay {
                    round.push_command(LeaderCommand::SetDegraded { node, is_degraded: false });
                }
            } else if report.min_quorum_round_trip > threshold
                && liveness.get_compute_health(node).is_renewing()
                && self.slow_nodes.observe_key(node, now) >= DETECTION_DELAY
                && degraded_count < max_degraded_count
            {
                degraded_count += 1;
                let recurrence_count =
                    self.recurrences.get(&node).map_or(0, |(count, _)| count + 1);
                self.recurrences.insert(node, (recurrence_count, now));
                round.push_command(LeaderCommand::SetDegraded { node, is_degraded: true });
            }
        }
        self.slow_nodes.finish_round(now);
        self.fast_nodes.finish_round(now);
        self.recurrences.retain(|_, (_, time)| now < *time + HISTORY_RETENTION);
    }
}
