//! Decides which compute nodes are evacuated because they are slow, and when they recover.
//!
//! An evacuation raises the load of the other nodes, and load lengthens round trips too. Each rule
//! here keeps that feedback from spreading (journal/handoff-evacuation.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, Time};

use super::Round;
use super::interim_successors::REPORT_DELAY;
use super::latency_statistics::{LatencyStatistics, NodeSample};
use super::timers::ConditionTimers;
use crate::{ComputeReport, LeaderCommand};

/// Applies to a slowdown that the other zones do not confirm, and that has then lasted 0.8 s. If they
/// are slow too, their reports arrive within this delay. It is short, because a new leader restarts it.
const DETECTION_DELAY: Duration = Duration::from_millis(250);
/// Applies instead to a single node if its slowdown may be a spike or caused by its load.
const EXTENDED_DETECTION_DELAY: Duration = Duration::from_secs(10);
/// For this long after a slowdown that ended by itself, the next one is expected to do so too.
const SPIKE_RETENTION: Duration = Duration::from_secs(60);
/// How long a degraded node must be fast before it recovers. It doubles with each recurrence.
const RECOVERY_DELAY: Duration = Duration::from_secs(10);
/// How long the targets are overloaded before an evacuation is reverted.
const OVERLOAD_DELAY: Duration = Duration::from_secs(3);
/// How long a node then keeps its slots, however slow it is. It doubles with each recurrence.
const EXEMPTION_DURATION: Duration = Duration::from_secs(60);
const MAX_BACKOFF_FACTOR: u32 = 32;
const HISTORY_RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
struct History {
    backoff_factor: u32,
    /// The node is not evacuated again before this time.
    exemption_end_time: Time,
    /// Its successors lacked their hot keys, so the exemption also ends once they have them.
    awaits_successors: bool,
}

impl History {
    fn new(backoff_factor: u32, now: Time) -> Self {
        Self { backoff_factor, exemption_end_time: now, awaits_successors: false }
    }
}

#[derive(Default)]
pub struct DegradationDetector {
    slow_nodes: ConditionTimers<NodeId>,
    fast_nodes: ConditionTimers<NodeId>,
    /// Degraded nodes whose targets are overloaded.
    overloading_nodes: ConditionTimers<NodeId>,
    /// Exempt nodes whose successors hold their hot keys.
    covered_nodes: ConditionTimers<NodeId>,
    histories: BTreeMap<NodeId, History>,
    last_spike_time: Option<Time>,
    evacuating_nodes: BTreeSet<NodeId>,
}

impl DegradationDetector {
    /// Whether `node` is degraded and still slow.
    pub fn is_evacuating(&self, node: NodeId) -> bool {
        self.evacuating_nodes.contains(&node)
    }

    /// Whether the evacuation of `node` was recently reverted, because it overloaded the targets.
    pub fn is_exempt(&self, node: NodeId, now: Time) -> bool {
        self.histories.get(&node).is_some_and(|history| now < history.exemption_end_time)
    }

    pub fn plan_commands(&mut self, round: &mut Round) {
        let (latencies, now) = (LatencyStatistics::new(round), round.now);
        let nodes = &round.topology.compute_nodes;
        self.evacuating_nodes.retain(|id| nodes.get(id).is_some_and(|node| node.is_degraded));

        self.end_exemptions(round);

        let mut new_nodes = Vec::new();
        for (&zone, samples) in &latencies.zones {
            self.plan_recoveries(round, &latencies, samples);
            let selected_nodes = self.select_slow_nodes(now, &latencies, zone, samples);
            // Each selection assumes that it is the only one.
            if selected_nodes.len() > new_nodes.len() {
                new_nodes = selected_nodes;
            }
        }
        for node in new_nodes {
            let backoff_factor = (self.histories.get(&node))
                .map_or(1, |history| (2 * history.backoff_factor).min(MAX_BACKOFF_FACTOR));
            self.histories.insert(node, History::new(backoff_factor, now));
            self.evacuating_nodes.insert(node);
            round.push_command(LeaderCommand::SetDegraded { node, is_degraded: true });
        }
        self.slow_nodes.finish_round(now);
        self.fast_nodes.finish_round(now);
        self.overloading_nodes.finish_round(now);
        self.histories.retain(|_, history| now < history.exemption_end_time + HISTORY_RETENTION);
        self.last_spike_time.take_if(|time| now >= *time + SPIKE_RETENTION);
    }

    fn end_exemptions(&mut self, round: &Round) {
        let now = round.now;
        for (&node, history) in &mut self.histories {
            let is_warm = |report: Option<&ComputeReport>| {
                report.is_some_and(|report| !report.is_cold && report.awaited_hot_key_count == 0)
            };
            if history.awaits_successors
                && iter_successor_reports(round, node).all(is_warm)
                && self.covered_nodes.observe_key(node, now) >= REPORT_DELAY
            {
                *history = History::new(history.backoff_factor, now);
            }
        }
        self.covered_nodes.finish_round(now);
    }

    fn plan_recoveries(
        &mut self,
        round: &mut Round,
        latencies: &LatencyStatistics,
        zone: &[NodeSample],
    ) {
        let now = round.now;
        let are_targets_overloaded = latencies.are_targets_overloaded(zone);
        for sample in zone.iter().filter(|sample| sample.node.is_degraded) {
            let node = sample.id;
            if latencies.is_slow(sample) {
                self.evacuating_nodes.insert(node);
            } else if !sample.is_slower_than(latencies.threshold / 2) {
                self.evacuating_nodes.remove(&node);
            }
            let history = (self.histories.entry(node)).or_insert(History::new(1, now));
            let is_reverted = are_targets_overloaded
                && self.overloading_nodes.observe_key(node, now) >= OVERLOAD_DELAY;
            if is_reverted {
                history.exemption_end_time = now + EXEMPTION_DURATION * history.backoff_factor;
                // After a second failure, their keys probably do not fit in memory.
                history.awaits_successors = history.backoff_factor == 1
                    && iter_successor_reports(round, node).flatten().any(|report| report.is_cold);
            }
            let has_recovered = !sample.is_slower_than(latencies.threshold / 4 * 3)
                && self.fast_nodes.observe_key(node, now)
                    >= RECOVERY_DELAY * history.backoff_factor;
            if is_reverted || has_recovered {
                round.push_command(LeaderCommand::SetDegraded { node, is_degraded: false });
            }
        }
    }

    /// Returns the nodes of `zone` that become degraded: all of them, one, or none.
    fn select_slow_nodes(
        &mut self,
        now: Time,
        latencies: &LatencyStatistics,
        zone: &str,
        samples: &[NodeSample],
    ) -> Vec<NodeId> {
        let is_candidate = |sample: &&NodeSample| {
            sample.is_renewing && !sample.node.is_degraded && !self.is_exempt(sample.id, now)
        };
        let candidates = Vec::from_iter(samples.iter().filter(is_candidate));
        let mut slowdowns = Vec::new();
        for &sample in &candidates {
            if latencies.is_slow(sample) {
                slowdowns.push((sample, self.slow_nodes.observe_key(sample.id, now)));
            } else if self.slow_nodes.contains_key(&sample.id) {
                self.last_spike_time = Some(now);
            }
        }
        slowdowns.retain(|&(sample, duration)| sample.is_zone_slow || duration >= DETECTION_DELAY);

        let slow_path_count =
            slowdowns.iter().filter(|(sample, _)| latencies.has_slow_path(sample)).count();
        let evacuating_count =
            samples.iter().filter(|sample| self.is_evacuating(sample.id)).count();
        if slow_path_count > 0
            && latencies.is_zone_majority(slow_path_count + evacuating_count, zone)
            && latencies.can_evacuate_zone(zone)
        {
            return candidates.iter().map(|sample| sample.id).collect();
        }
        // The zone's agreement says nothing about one node.
        slowdowns.retain(|&(_, duration)| duration >= DETECTION_DELAY);
        if slowdowns.is_empty() || !latencies.can_evacuate_node() {
            return Vec::new();
        }
        let selected = slowdowns.into_iter().find(|&(sample, duration)| {
            let is_clear = self.last_spike_time.is_none()
                && !latencies.is_busiest(sample)
                && !latencies.has_extra_slots(sample);
            !latencies.is_busy(sample)
                && (is_clear || duration >= EXTENDED_DETECTION_DELAY)
                && !latencies.has_slow_slots(sample)
                && !latencies.has_pending_claim(sample)
        });
        Vec::from_iter(selected.map(|(sample, _)| sample.id))
    }
}

fn iter_successor_reports<'a>(
    round: &Round<'a>,
    node: NodeId,
) -> impl Iterator<Item = Option<&'a ComputeReport>> + use<'a> {
    let Round { topology, liveness, .. } = *round;
    let successors =
        topology.compute_nodes.get(&node).into_iter().flat_map(|node| &node.successors);
    (successors.filter(|id| topology.compute_nodes.contains_key(id)))
        .map(|&id| liveness.get_compute_health(id).report)
}
