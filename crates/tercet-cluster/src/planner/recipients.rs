//! Chooses the nodes that get the slots of a failed, draining or slow owner.

use std::collections::{BTreeMap, BTreeSet};

use tercet_log::{NodeId, SLOT_COUNT, SlotRange};

use super::Round;
use super::distribution::{MAX_RECIPIENTS_PER_SOURCE, Tolerance, scatter_ranges};
use super::liveness::ZoneSet;
use crate::{ComputeNode, ReplicaSet, push_range};

/// The nodes that are connected to a range's replicas may exceed the mean load by this many average
/// slots. A further recipient would get fewer, which does not justify its connections.
const MAX_EXCESS_SLOT_COUNT: f64 = 32.0;

/// The least suitable nodes that may get slots if no active node is available. Each variant
/// includes those before it.
#[derive(Clone, Copy)]
pub enum Fallback {
    None,
    Degraded,
    Draining,
}

/// Assigns `ranges`, each tagged with the node that it leaves. The result is empty if no node can
/// take them.
pub fn select_recipients(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    fallback: Fallback,
) -> Vec<(SlotRange, NodeId)> {
    if ranges.is_empty() {
        return Vec::new();
    }
    let filters: [fn(&ComputeNode) -> bool; 3] =
        [ComputeNode::is_active, |node| !node.is_down && !node.is_draining, |_| true];
    (filters[..=fallback as usize].iter())
        .map(|&filter| scatter_over_compute_nodes(round, ranges, filter))
        .find(|assignments| !assignments.is_empty())
        .unwrap_or_default()
}

/// Scatters `ranges` over the available nodes that match `filter` and are not their sources.
/// If any of them can commit to all of `ranges`, only those are used.
fn scatter_over_compute_nodes(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    filter: fn(&ComputeNode) -> bool,
) -> Vec<(SlotRange, NodeId)> {
    let weights = round.weights;
    let sources: BTreeSet<_> = ranges.iter().map(|&(_, node)| node).collect();
    let mut loads = BTreeMap::new();
    for (&id, node) in &round.topology.compute_nodes {
        if filter(node)
            && !sources.contains(&id)
            && round.liveness.get_compute_health(id).is_available()
        {
            loads.insert(id, 0.0);
        }
    }
    let writable_zones = (ranges.iter())
        .flat_map(|&(range, _)| round.topology.slots.iter_range(range))
        .map(|(_, placement)| round.liveness.find_writable_zones(placement))
        .reduce(ZoneSet::intersect)
        .unwrap_or_default();
    let can_commit =
        |&id: &NodeId| round.liveness.get_compute_health(id).can_commit(writable_zones);
    if loads.keys().any(can_commit) {
        loads.retain(|id, _| can_commit(id));
    }
    for (range, placement) in round.topology.slots.ranges() {
        if let Some(load) = loads.get_mut(&placement.get_next_owner()) {
            *load += weights.get_weight(*range);
        }
    }
    scatter_by_replica_set(round, ranges, loads)
}

/// Prefers recipients that need no new connection (journal/controller-scale.md).
fn scatter_by_replica_set(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    mut loads: BTreeMap<NodeId, f64>,
) -> Vec<(SlotRange, NodeId)> {
    let weights = round.weights;
    let compute_mean_load = |ranges: &[(SlotRange, NodeId)], loads: &BTreeMap<NodeId, f64>| {
        let added_load: f64 = ranges.iter().map(|&(range, _)| weights.get_weight(range)).sum();
        (added_load + loads.values().sum::<f64>()) / loads.len() as f64
    };
    let mean_load = compute_mean_load(ranges, &loads);
    let mean_slot_weight = weights.get_weight(SlotRange::ALL) / SLOT_COUNT as f64;
    // Beyond the tolerance, balancing would move the slots again.
    let max_deviation = mean_load * Tolerance::Automatic.get_fraction();
    let max_load = mean_load + max_deviation.min(MAX_EXCESS_SLOT_COUNT * mean_slot_weight);
    let mut groups = BTreeMap::<ReplicaSet, Vec<_>>::new();
    for &(range, source) in ranges {
        for (part, placement) in round.topology.slots.iter_range(range) {
            push_range(groups.entry(placement.replicas).or_default(), part, source);
        }
    }
    // A node that is about to get its own slots back only appears to be lightly loaded.
    for (range, placement) in round.topology.slots.ranges() {
        if placement.preferred_node != placement.get_next_owner() {
            loads
                .entry(placement.preferred_node)
                .and_modify(|load| *load += weights.get_weight(*range));
        }
    }
    let get_local_loads = |replicas, loads: &BTreeMap<NodeId, f64>| -> BTreeMap<_, _> {
        let nodes = round.liveness.find_connected_nodes(replicas).into_iter();
        nodes.filter_map(|node| Some((node, *loads.get(&node)?))).collect()
    };
    let mut expected_loads = loads.clone();
    for (&replicas, group) in &groups {
        let local_loads = get_local_loads(replicas, &expected_loads);
        let local_mean = compute_mean_load(group, &local_loads);
        expected_loads.extend(local_loads.iter().map(|(&node, load)| (node, load.max(local_mean))));
    }
    let mut other_nodes = Vec::from_iter(loads.keys().copied());
    other_nodes.sort_by(|left, right| expected_loads[left].total_cmp(&expected_loads[right]));
    let mut other_nodes = other_nodes.into_iter().cycle();
    let mut assignments = Vec::new();
    for (replicas, group) in groups {
        let mut local_loads = get_local_loads(replicas, &loads);
        let max_count =
            loads.len().min(local_loads.len() + group.len() * MAX_RECIPIENTS_PER_SOURCE);
        // Each further recipient adds lease renewals to the replicas, which may be overloaded.
        while local_loads.len() < max_count && compute_mean_load(&group, &local_loads) > max_load {
            let node = other_nodes.next().expect("`loads` is not empty");
            local_loads.entry(node).or_insert(loads[&node].max(expected_loads[&node]));
        }
        for (range, node) in scatter_ranges(&group, local_loads, weights) {
            loads.entry(node).and_modify(|load| *load += weights.get_weight(range));
            assignments.push((range, node));
        }
    }
    assignments
}
