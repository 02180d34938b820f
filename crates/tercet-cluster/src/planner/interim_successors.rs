//! Records the successors that a balancing replaces, and releases them once the new ones are warm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, SlotRange, Time};

use super::Round;
use super::status::is_displaced;
use crate::interim_successors::{INTERIM_SUCCESSORS_KEY, InterimSuccessor};
use crate::{Command, LeaderCommand};

/// By this time after the last move, a node's reports count the keys of its new slots.
pub const REPORT_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct InterimSuccessorPlanner {
    /// Since when no slot waits for a move.
    settled_time: Option<Time>,
    /// The nodes that have lacked no keys at some time since then. Keys become hot all the time, so
    /// that need never hold for all nodes at once.
    warm_nodes: BTreeSet<NodeId>,
}

impl InterimSuccessorPlanner {
    /// Call it after the round's balancing, so that both are committed together.
    pub fn plan_commands(&mut self, round: &mut Round) {
        let topology = round.topology;
        if !topology.has_hot_key_lists() {
            return;
        }
        let changed_nodes = find_changed_nodes(round);
        if !changed_nodes.is_empty() {
            *self = Self::default();
            let value = postcard::to_stdvec(&list_successors(round, &changed_nodes));
            let value = value.expect("encoding to a vector is infallible");
            round.set_metadata(INTERIM_SUCCESSORS_KEY.to_owned(), Some(value.into()));
        } else if topology.metadata.contains_key(INTERIM_SUCCESSORS_KEY) && self.check_warmth(round)
        {
            round.set_metadata(INTERIM_SUCCESSORS_KEY.to_owned(), None);
        }
    }

    fn check_warmth(&mut self, round: &Round) -> bool {
        let Round { now, topology, liveness, .. } = *round;
        if topology
            .slots
            .ranges()
            .iter()
            .any(|(_, placement)| is_displaced(topology, round.slot_limits, placement))
        {
            *self = Self::default();
            return false;
        }
        if now < *self.settled_time.get_or_insert(now) + REPORT_DELAY {
            return false;
        }
        let warm_reports = liveness.iter_compute_reports().filter(|(_, report)| {
            report.awaited_hot_key_count == 0 && report.cold_large_key_count == 0
        });
        self.warm_nodes.extend(warm_reports.map(|(node, _)| node));
        (topology.compute_nodes.iter())
            .all(|(id, node)| !node.is_active() || self.warm_nodes.contains(id))
    }
}

/// The nodes whose shares the round changes, which also moves the boundary between their groups.
fn find_changed_nodes(round: &Round) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::new();
    for command in &round.commands {
        if let &Command::Leader(LeaderCommand::SetPreferredNode { range, node }) = command {
            let placements = round.topology.slots.iter_range(range);
            nodes.extend(placements.map(|(_, placement)| placement.preferred_node).chain([node]));
        }
    }
    nodes
}

/// The interim successors, and the successors of the other slots of `changed_nodes`.
fn list_successors(round: &Round, changed_nodes: &BTreeSet<NodeId>) -> Vec<InterimSuccessor> {
    let topology = round.topology;
    let added_ranges = topology.iter_successors().flat_map(|(range, successor)| {
        (topology.slots.iter_range(range))
            .filter(|(_, placement)| changed_nodes.contains(&placement.preferred_node))
            .map(move |(range, _)| (range, successor))
    });
    let mut successors = BTreeMap::new();
    for (range, node) in added_ranges.chain(topology.list_interim_successors()) {
        let process = (node, topology.compute_nodes[&node].incarnation);
        successors.extend(range.iter().map(|slot| (slot, process)));
    }
    SlotRange::coalesce(successors)
}
