//! Finds the compute nodes that cannot serve an even share in time (journal/starved-nodes.md).
//!
//! Machines that should be equal are not, and operations differ in cost. A node's *slowness* is the factor
//! on the weights of its slots, so balancing gives a slow node fewer of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, Time};

use super::liveness::Liveness;
use crate::{ComputeReport, Topology, find_median};

/// Per update in which a node is late.
const SCORE_GROWTH: f64 = 1.03;
/// Per update. A node that is late for over a sixtieth of the time thus gets a higher score.
const SCORE_DECAY: f64 = 0.9995;
/// The score after about ten late updates. A shorter burst has no effect.
const TOLERATED_SCORE: f64 = 1.35;
/// A slow node keeps a quarter of an even share of the weight, so that it can show when it has recovered.
const MAX_SLOWNESS: f64 = 4.0;
/// A node is late if its delay is this multiple of the median node's, and at least [`MIN_LATE_DELAY`].
const LATE_DELAY_FACTOR: u32 = 4;
const MIN_LATE_DELAY: Duration = Duration::from_millis(5);
/// A slowness counts as growing for this long after it has grown.
const GROWTH_RETENTION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SlownessTracker {
    /// Only those above 1.
    scores: BTreeMap<NodeId, f64>,
    growth_end_time: Time,
}

impl SlownessTracker {
    pub fn get_slowness(&self, node: NodeId) -> f64 {
        self.scores.get(&node).map_or(1.0, |score| (score / TOLERATED_SCORE).max(1.0))
    }

    /// Whether a node that has been late for some time still is.
    pub fn is_growing(&self, now: Time) -> bool {
        now < self.growth_end_time
    }

    /// Call once per second. Returns the nodes that are late now.
    pub fn update_scores(
        &mut self,
        now: Time,
        topology: &Topology,
        liveness: &Liveness,
    ) -> BTreeSet<NodeId> {
        let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
        let owners = BTreeSet::from_iter(placements.map(|placement| placement.assigned_owner.node));
        let late_nodes = find_late_nodes(topology, liveness, &owners);
        for &node in &late_nodes {
            let score = self.scores.entry(node).or_insert(1.0);
            *score = (*score * SCORE_GROWTH).min(MAX_SLOWNESS * TOLERATED_SCORE);
            if *score > TOLERATED_SCORE {
                self.growth_end_time = now + GROWTH_RETENTION;
            }
        }
        // Noise that all machines have in turn must not raise all scores to their limit.
        let mut scores =
            Vec::from_iter(owners.iter().map(|node| self.scores.get(node).copied().unwrap_or(1.0)));
        scores.sort_by(f64::total_cmp);
        let median_score = scores.get(scores.len() / 2).copied().unwrap_or(1.0);
        self.scores.retain(|_, score| {
            *score *= SCORE_DECAY / median_score;
            *score > 1.0
        });
        late_nodes
    }
}

/// A starved machine delays requests in their sockets, or the packets to and from all zones. That
/// says nothing if it is common, or if the node has other nodes' slots or is loading its own.
fn find_late_nodes(
    topology: &Topology,
    liveness: &Liveness,
    owners: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let compute_delay = |report: &ComputeReport| {
        let round_trips = report.zone_round_trips.iter().map(|&(_, round_trip)| round_trip);
        report.mean_queue_delay + round_trips.min().unwrap_or_default()
    };
    let mut reports = BTreeMap::from_iter(liveness.iter_compute_reports());
    reports.retain(|node, _| owners.contains(node) && topology.compute_nodes[node].is_active());
    let median = find_median(reports.values().map(|report| compute_delay(report)));
    let threshold = MIN_LATE_DELAY.max(median.unwrap_or_default() * LATE_DELAY_FACTOR);
    reports.retain(|_, report| report.is_saturated || compute_delay(report) > threshold);
    if 3 * reports.len() >= owners.len() {
        return BTreeSet::new();
    }
    for (_, placement) in topology.slots.ranges() {
        if placement.assigned_owner.node != placement.preferred_node {
            reports.remove(&placement.assigned_owner.node);
        }
    }
    reports.retain(|_, report| report.partly_resident_slot_count == 0);
    reports.into_keys().collect()
}
