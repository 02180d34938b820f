//! Gives each preferred node one successor in each other zone.
//!
//! A change makes a node load large keys, so failures are ignored, and a successor is replaced only
//! if it has no slots of its own or too many predecessors.

use std::collections::{BTreeMap, BTreeSet};

use tercet_log::NodeId;

use super::Round;
use crate::{LeaderCommand, Topology};

#[derive(Default)]
pub struct SuccessorPlanner {
    checked_version: u64,
}

impl SuccessorPlanner {
    pub fn plan_commands(&mut self, round: &mut Round) {
        let topology = round.topology;
        if std::mem::replace(&mut self.checked_version, topology.version) == topology.version {
            return;
        }
        let mut successors = BTreeMap::<NodeId, Vec<NodeId>>::new();
        let zones = list_nodes_by_zone(topology);
        for (zone, nodes) in &zones {
            for (_, candidates) in zones.iter().filter(|(other_zone, _)| *other_zone != zone) {
                for (node, successor) in match_nodes(topology, nodes, candidates) {
                    successors.entry(node).or_default().push(successor);
                }
            }
        }
        for (&node, entry) in &topology.compute_nodes {
            let successors = successors.remove(&node).unwrap_or_default();
            if successors != entry.successors {
                round.push_command(LeaderCommand::SetSuccessors { node, successors });
            }
        }
    }
}

/// The preferred nodes, in the order of their first slots.
fn list_nodes_by_zone(topology: &Topology) -> BTreeMap<&str, Vec<NodeId>> {
    let (mut zones, mut listed_nodes) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for (_, placement) in topology.slots.ranges() {
        let node = placement.preferred_node;
        if listed_nodes.insert(node) {
            zones.entry(topology.compute_nodes[&node].zone.as_str()).or_default().push(node);
        }
    }
    zones
}

/// Gives each of `nodes` one of `candidates`. New pairs are matched in slot order, because
/// neighbours share replicas and so need no further connections.
fn match_nodes(
    topology: &Topology,
    nodes: &[NodeId],
    candidates: &[NodeId],
) -> Vec<(NodeId, NodeId)> {
    let max_count = nodes.len().div_ceil(candidates.len());
    let mut predecessor_counts: BTreeMap<_, _> = candidates.iter().map(|&id| (id, 0)).collect();
    let (mut pairs, mut unmatched_nodes) = (Vec::new(), Vec::new());
    for &node in nodes {
        let mut current = topology.compute_nodes[&node].successors.iter().copied();
        match current.find(|id| predecessor_counts.get(id).is_some_and(|&count| count < max_count))
        {
            Some(successor) => {
                predecessor_counts.entry(successor).and_modify(|count| *count += 1);
                pairs.push((node, successor));
            }
            None => unmatched_nodes.push(node),
        }
    }
    // The candidates with the fewest predecessors are used first.
    let mut indexes: Vec<_> = (0..max_count)
        .flat_map(|count| {
            let counts = &predecessor_counts;
            (0..candidates.len()).filter(move |&index| counts[&candidates[index]] <= count)
        })
        .take(unmatched_nodes.len())
        .collect();
    indexes.sort_unstable();
    pairs.extend(
        unmatched_nodes.into_iter().zip(indexes.into_iter().map(|index| candidates[index])),
    );
    pairs
}
