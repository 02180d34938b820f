//! Compares the compute nodes' current reports, to tell a slow network path from overload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, QUORUM_SIZE};
use tercet_wire::ClusterVersion;

use super::Round;
use super::liveness::Liveness;
use crate::round_trips::{find_quorum_round_trip, find_round_trip};
use crate::{ComputeNode, ComputeReport, Topology, find_median};

/// From this version on, every node reports `min_zone_round_trips`.
const ZONE_AGREEMENT_VERSION: ClusterVersion = ClusterVersion(6);
/// A node is slow at this multiple of the fastest zone's quorum round trip.
const SLOWDOWN_FACTOR: u32 = 4;
/// A lower request rate does not explain a slowdown.
const MIN_BUSY_OPERATION_RATE: u64 = 10_000;
/// If more than one in this many nodes is slow, the cause is not in single nodes.
const NODES_PER_SLOW_NODE: usize = 20;

pub struct NodeSample<'a> {
    pub id: NodeId,
    pub node: &'a ComputeNode,
    pub report: &'a ComputeReport,
    pub is_renewing: bool,
    /// The other zones measure the node's zone as slow, which takes the place of a long measurement.
    pub is_zone_slow: bool,
    last_round_trip: Duration,
    operation_rate: u64,
}

impl NodeSample<'_> {
    /// Whether every recent round trip to a storage quorum exceeded `round_trip`.
    pub fn is_slower_than(&self, round_trip: Duration) -> bool {
        self.report.min_quorum_round_trip > round_trip
            || (self.is_zone_slow
                && find_quorum_round_trip(&self.report.min_zone_round_trips) > Some(round_trip))
    }
}

pub struct LatencyStatistics<'a> {
    pub zones: BTreeMap<&'a str, Vec<NodeSample<'a>>>,
    /// The quorum round trip above which a node is slow. It is relative, so nothing moves when all
    /// zones are slow.
    pub threshold: Duration,
    min_threshold: Duration,
    /// The nodes that are above half of `threshold`.
    delayed_nodes: BTreeSet<NodeId>,
    /// The nodes that have a share of the slots or can get one. Others stay in the topology for minutes.
    needed_nodes: Vec<&'a ComputeNode>,
    topology: &'a Topology,
    liveness: &'a Liveness<'a>,
    /// Of the active nodes that are not slow.
    median_operation_rate: u64,
    max_operation_rate: u64,
}

impl<'a> LatencyStatistics<'a> {
    pub fn new(round: &Round<'a>) -> Self {
        let Round { topology, liveness, config, .. } = *round;
        let mut zones = BTreeMap::<&str, Vec<_>>::new();
        for (id, report) in liveness.iter_compute_reports() {
            let Some(last_round_trip) = report.get_quorum_round_trip() else { continue };
            let node = &*topology.compute_nodes[&id];
            let rates = report.slots.iter().map(|load| u64::from(load.operations_per_second));
            zones.entry(&node.zone).or_default().push(NodeSample {
                id,
                node,
                report,
                is_renewing: liveness.get_compute_health(id).is_renewing(),
                is_zone_slow: false,
                last_round_trip,
                operation_rate: rates.sum(),
            });
        }
        let medians = zones.values().filter_map(|samples| {
            let samples = samples.iter().filter(|sample| !sample.node.is_degraded);
            find_median(samples.map(|sample| sample.last_round_trip))
        });
        let min_threshold = config.degraded_round_trip;
        let threshold =
            medians.min().unwrap_or_default().saturating_mul(SLOWDOWN_FACTOR).max(min_threshold);
        if topology.get_cluster_version() >= ZONE_AGREEMENT_VERSION {
            mark_slow_zones(&mut zones, threshold);
        }
        let rates = (zones.values().flatten())
            .filter(|sample| sample.node.is_active() && !sample.is_slower_than(threshold))
            .map(|sample| sample.operation_rate);
        let delayed_samples =
            zones.values().flatten().filter(|sample| sample.is_slower_than(threshold / 2));
        let preferred_nodes = topology.collect_preferred_nodes();
        let needed_nodes = (topology.compute_nodes.iter()).filter(|(id, node)| {
            !node.is_down && !node.is_draining || preferred_nodes.contains(id)
        });
        Self {
            needed_nodes: needed_nodes.map(|(_, node)| &**node).collect(),
            delayed_nodes: delayed_samples.map(|sample| sample.id).collect(),
            median_operation_rate: find_median(rates.clone()).unwrap_or(0),
            max_operation_rate: rates.max().unwrap_or(0),
            zones,
            threshold,
            min_threshold,
            topology,
            liveness,
        }
    }

    fn iter_samples(&self) -> impl Iterator<Item = &NodeSample<'a>> + Clone {
        self.zones.values().flatten()
    }

    pub fn is_slow(&self, sample: &NodeSample) -> bool {
        sample.is_slower_than(self.threshold)
    }

    /// Whether the node's own traffic may be what slows it. That would follow its slots.
    pub fn is_busy(&self, sample: &NodeSample) -> bool {
        let limit = MIN_BUSY_OPERATION_RATE.max(self.median_operation_rate * 3 / 2);
        sample.operation_rate > limit
    }

    /// Whether no other node shows that this request rate is possible without a slowdown.
    pub fn is_busiest(&self, sample: &NodeSample) -> bool {
        sample.operation_rate > MIN_BUSY_OPERATION_RATE.max(self.max_operation_rate)
    }

    /// Whether the node is assigned slots of an absent node, or preloads any. Its report may not show that load.
    /// For slots of a degraded node, see [`Self::has_slow_slots`].
    pub fn has_extra_slots(&self, sample: &NodeSample) -> bool {
        self.topology.slots.ranges().iter().any(|(_, placement)| {
            let source = placement.preferred_node;
            placement.handoff.is_some_and(|handoff| handoff.target == sample.id)
                || placement.assigned_owner.node == sample.id
                    && source != sample.id
                    && !self.topology.compute_nodes[&source].is_degraded
        })
    }

    /// Whether something other than its own load explains why the node is slow.
    pub fn has_slow_path(&self, sample: &NodeSample) -> bool {
        sample.is_zone_slow
            || sample.report.cross_zone_delay > self.threshold
            || !self.is_busy(sample)
    }

    /// Whether the cause is likely to be in the node's slots or their replicas: it has them from a
    /// degraded node that is fast without them, or most other users of one of its storage nodes are slow too.
    pub fn has_slow_slots(&self, sample: &NodeSample) -> bool {
        let placements = self.topology.slots.ranges().iter().map(|(_, placement)| placement);
        let mut sources = placements
            .filter(|placement| placement.assigned_owner.node == sample.id)
            .map(|placement| placement.preferred_node);
        let grantors = self.topology.get_lease_grantors(sample.id);
        let mut reports = grantors.iter().filter_map(|&id| self.liveness.get_storage_report(id));
        sources.any(|source| {
            self.topology.compute_nodes[&source].is_degraded
                && !self.delayed_nodes.contains(&source)
        }) || reports.any(|report| {
            let users = report.healthy.iter().map(|&(id, _)| id).filter(|&id| id != sample.id);
            2 * users.clone().filter(|id| self.delayed_nodes.contains(id)).count() > users.count()
        })
    }

    /// Unless the other zones agree, nodes that are down count too, or a busy survivor would stand for its zone.
    pub fn is_zone_majority(&self, count: usize, zone: &str) -> bool {
        let is_zone_slow = self.zones[zone].iter().any(|sample| sample.is_zone_slow);
        let nodes = self.needed_nodes.iter().filter(|node| node.zone == zone);
        2 * count > nodes.filter(|node| !(is_zone_slow && node.is_down)).count()
    }

    /// Whether the nodes outside `zone` have capacity for its slots.
    pub fn can_evacuate_zone(&self, zone: &str) -> bool {
        let targets = self
            .iter_samples()
            .filter(|sample| sample.node.zone != zone && sample.node.is_active());
        let nodes = self.needed_nodes.iter().filter(|node| !node.is_draining);
        2 * targets.clone().count() >= nodes.count() && !are_overloaded(targets, self.threshold)
    }

    /// Whether the node or one of its successors is claiming slots, which adds to its load for a moment.
    pub fn has_pending_claim(&self, sample: &NodeSample) -> bool {
        self.topology.slots.ranges().iter().any(|(_, placement)| {
            let owner = placement.assigned_owner.node;
            !placement.is_claimed()
                && (owner == sample.id || sample.node.successors.contains(&owner))
        })
    }

    /// Whether few nodes are slow, no other evacuation is in progress, and the nodes have capacity.
    pub fn can_evacuate_node(&self) -> bool {
        let (samples, nodes) = (self.iter_samples(), &self.topology.compute_nodes);
        let slow_samples =
            samples.clone().filter(|sample| sample.node.is_degraded || self.is_slow(sample));
        slow_samples.count() <= samples.clone().count().div_ceil(NODES_PER_SLOW_NODE)
            && !are_overloaded(samples, Duration::MAX)
            && !self.topology.slots.ranges().iter().any(|(_, placement)| {
                placement.handoff.is_some()
                    && placement
                        .advertised_owner
                        .is_some_and(|owner| nodes[&owner.node].is_degraded)
            })
    }

    /// Whether the slots of the degraded nodes in `zone` are served worse than they would be there.
    pub fn are_targets_overloaded(&self, zone: &[NodeSample]) -> bool {
        let sources = zone.iter().filter(|sample| sample.node.is_degraded);
        let Some(round_trip) = find_median(sources.clone().map(|sample| sample.last_round_trip))
        else {
            return false;
        };
        let sources = BTreeSet::from_iter(sources.map(|sample| sample.id));
        let targets: BTreeSet<_> = (self.topology.slots.ranges().iter())
            .filter(|(_, placement)| sources.contains(&placement.preferred_node))
            .map(|(_, placement)| placement.get_next_owner())
            .filter(|node| !sources.contains(node))
            .collect();
        let targets = self.iter_samples().filter(|sample| targets.contains(&sample.id));
        are_overloaded(targets, round_trip.max(self.min_threshold))
    }
}

/// A zone is slow if, in two other zones, most nodes are fast but measure its storage nodes as slow.
/// No pause or lost packet at one process gives that result together with slow nodes in the zone.
fn mark_slow_zones(zones: &mut BTreeMap<&str, Vec<NodeSample>>, threshold: Duration) {
    for zone in Vec::from_iter(zones.keys().copied()) {
        let is_witness = |sample: &&NodeSample| {
            sample.last_round_trip <= threshold
                && find_round_trip(&sample.report.min_zone_round_trips, zone) > Some(threshold)
        };
        let agreeing_zones = zones.iter().filter(|&(&other, samples)| {
            other != zone && 2 * samples.iter().filter(is_witness).count() > samples.len()
        });
        let is_zone_slow = agreeing_zones.count() >= QUORUM_SIZE;
        let samples = zones.get_mut(zone).into_iter().flatten();
        samples.for_each(|sample| sample.is_zone_slow = is_zone_slow);
    }
}

/// Whether a third of the nodes are saturated or above `max_round_trip`. Fewer may just own hot slots.
fn are_overloaded<'a>(
    samples: impl Iterator<Item = &'a NodeSample<'a>> + Clone,
    max_round_trip: Duration,
) -> bool {
    let overloaded_count = (samples.clone())
        .filter(|sample| sample.report.is_saturated || sample.is_slower_than(max_round_trip))
        .count();
    overloaded_count > 0 && 3 * overloaded_count >= samples.count()
}
