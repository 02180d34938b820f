//! Chooses each slot's preferred node. The handoffs that follow are those of a return.
//!
//! A node that is down or draining keeps its share, so that its groups stay whole and return to it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, SLOT_COUNT, SlotRange, Time};
use tercet_wire::decode_message;

use super::Round;
use super::distribution::{Tolerance, balance_ranges, scatter_ranges};
use super::membership::REMOVAL_DELAY;
use super::timers::ConditionTimers;
use crate::{ClientCommand, Command, LeaderCommand, Topology};

const BALANCE_INTERVAL: Duration = Duration::from_secs(5);
/// How long load must be imbalanced before slots move, so that a burst moves none.
const IMBALANCE_DELAY: Duration = Duration::from_secs(60);
/// While nodes keep joining, balancing after each would scatter small ranges, and with them
/// connections.
const JOIN_DEBOUNCE_DELAY: Duration = Duration::from_millis(2500);
/// Its value lists the nodes whose shares must be balanced once one of them is active: they have got an
/// absent node's slots for good, or have missed a balancing. A new leader could not tell them otherwise.
const UNBALANCED_NODES_KEY: &str = "cluster/unbalanced-nodes";

#[derive(Default)]
pub struct BalancePlanner {
    absent_nodes: ConditionTimers<NodeId>,
    /// Active nodes to which the last balancing could give no slot.
    spare_nodes: BTreeSet<NodeId>,
    /// The active nodes, while [`Self::has_membership_changed`] holds.
    pending_nodes: ConditionTimers<BTreeSet<NodeId>>,
    is_strict_balance_requested: bool,
    next_balance_time: Time,
    /// Since when the load has been outside the tolerance, among the settled nodes.
    imbalance_time: Option<Time>,
    /// Nodes that are still receiving their first share of the slots.
    joining_nodes: BTreeSet<NodeId>,
    requested_removals: BTreeSet<NodeId>,
    /// Draining nodes that an operator has removed, and so will keep running until they are drained.
    removed_nodes: BTreeSet<NodeId>,
}

impl BalancePlanner {
    pub fn is_balance_pending(&self, topology: &Topology) -> bool {
        !topology.are_moves_frozen
            && (self.is_strict_balance_requested || self.has_membership_changed(topology))
    }

    /// The topology shows which nodes are new, so a new leader takes no returning node for one.
    fn has_membership_changed(&self, topology: &Topology) -> bool {
        let active_nodes = find_active_nodes(topology);
        !(&active_nodes - &topology.collect_preferred_nodes()).is_subset(&self.spare_nodes)
            || !active_nodes.is_disjoint(&read_unbalanced_nodes(topology))
    }

    pub fn is_joining(&self, node: NodeId) -> bool {
        self.joining_nodes.contains(&node)
    }

    pub fn request_removal(&mut self, nodes: Vec<NodeId>) {
        self.requested_removals.extend(nodes);
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.removed_nodes.contains(&node)
    }

    /// Returns whether any preferred node changes.
    pub fn plan_commands(&mut self, round: &mut Round) -> bool {
        let Round { topology, tolerance, .. } = *round;
        self.is_strict_balance_requested |= tolerance == Tolerance::Strict;
        let preferred_nodes = topology.collect_preferred_nodes();
        let (incomplete_nodes, interim_owners): (BTreeSet<_>, BTreeSet<_>) =
            (topology.slots.ranges().iter())
                .map(|(_, placement)| (placement.preferred_node, placement.assigned_owner.node))
                .filter(|(preferred_node, owner)| preferred_node != owner)
                // An uneven share may be what has made a node late.
                .filter(|(preferred_node, _)| !round.slot_limits.contains_key(preferred_node))
                .unzip();
        self.joining_nodes.retain(|node| incomplete_nodes.contains(node));
        self.spare_nodes.retain(|id| {
            !preferred_nodes.contains(id)
                && topology.compute_nodes.get(id).is_some_and(|node| node.is_active())
        });

        let command_count = round.commands.len();
        self.remove_nodes(round);
        if round.commands.len() == command_count {
            self.reassign_absent_shares(round, &preferred_nodes);
        }
        if round.commands.len() == command_count && !topology.are_moves_frozen {
            self.balance_nodes(round, &preferred_nodes, &(&incomplete_nodes | &interim_owners));
        }
        self.absent_nodes.finish_round(round.now);
        self.pending_nodes.finish_round(round.now);
        let is_change = |command: &Command| {
            !matches!(command, Command::Client(ClientCommand::SwapMetadata { .. }))
        };
        round.commands[command_count..].iter().any(is_change)
    }

    /// One commit drains the nodes and reassigns their shares, so that each slot moves only once.
    fn remove_nodes(&mut self, round: &mut Round) {
        let Round { topology, weights, .. } = *round;
        (self.removed_nodes)
            .retain(|id| topology.compute_nodes.get(id).is_some_and(|node| node.is_draining));
        let nodes = std::mem::take(&mut self.requested_removals);
        if nodes.is_empty() {
            return;
        }
        for &node in &nodes {
            let command = ClientCommand::SetDraining { node, incarnation: None, is_draining: true };
            round.commands.push(Command::Client(command));
        }
        let mut ranges = topology.slots.project(|placement| Some(placement.preferred_node));
        // In slot order, so that the remaining nodes get the slots around their own.
        let remaining_nodes = &find_active_nodes(topology) - &nodes;
        let mut shares = BTreeMap::from_iter(remaining_nodes.into_iter().map(|id| (id, (0, 0.0))));
        for &(range, node) in &ranges {
            shares.entry(node).and_modify(|(first_slot, load)| {
                *first_slot = if *load == 0.0 { range.first } else { *first_slot };
                *load += weights.get_weight(range);
            });
        }
        let mut candidates = Vec::from_iter(shares.iter().map(|(&node, &(_, load))| (node, load)));
        candidates.sort_by_key(|(node, _)| shares[node].0);
        ranges.retain(|(_, node)| nodes.contains(node));
        for (range, node) in scatter_ranges(&ranges, candidates, weights) {
            round.push_command(LeaderCommand::SetPreferredNode { range, node });
        }
        self.removed_nodes.extend(nodes);
    }

    /// A node without slots replaces an absent one, as when that has restarted at another address.
    /// A share that stays absent goes to its current owners.
    fn reassign_absent_shares(&mut self, round: &mut Round, preferred_nodes: &BTreeSet<NodeId>) {
        let Round { now, topology, .. } = *round;
        let nodes = &topology.compute_nodes;
        let mut absent_nodes = Vec::from_iter(preferred_nodes.iter().copied());
        absent_nodes.retain(|id| nodes[id].is_down || nodes[id].is_draining);
        if absent_nodes.is_empty() {
            return;
        }
        let mut replacements = BTreeMap::new();
        let mut spare_nodes = &find_active_nodes(topology) - preferred_nodes;
        for is_same_zone in [true, false] {
            absent_nodes.retain(|&id| {
                let is_match =
                    |spare: &NodeId| !is_same_zone || nodes[spare].zone == nodes[&id].zone;
                let spare = spare_nodes.extract_if(.., is_match).next();
                replacements.extend(spare.map(|spare| (id, spare)));
                spare.is_none()
            });
        }
        let is_requested = self.is_strict_balance_requested;
        absent_nodes
            .retain(|&id| self.absent_nodes.observe_key(id, now) >= REMOVAL_DELAY || is_requested);

        let changes = topology.slots.project(|placement| {
            let owner = placement.get_next_owner();
            let is_expired = absent_nodes.binary_search(&placement.preferred_node).is_ok();
            let replacement = replacements.get(&placement.preferred_node).copied();
            replacement.or((is_expired && nodes[&owner].is_active()).then_some(owner))
        });
        let mut unbalanced_nodes = read_unbalanced_nodes(topology);
        for (id, spare) in replacements {
            if unbalanced_nodes.remove(&id) {
                unbalanced_nodes.insert(spare);
            }
        }
        for (range, node) in changes {
            unbalanced_nodes.extend(preferred_nodes.get(&node));
            round.push_command(LeaderCommand::SetPreferredNode { range, node });
        }
        store_unbalanced_nodes(round, &unbalanced_nodes);
    }

    /// Load alone moves no slots from or to `unsettled_nodes`, which own more or less than their share.
    fn balance_nodes(
        &mut self,
        round: &mut Round,
        preferred_nodes: &BTreeSet<NodeId>,
        unsettled_nodes: &BTreeSet<NodeId>,
    ) {
        let Round { now, topology, weights, .. } = *round;
        let active_nodes = find_active_nodes(topology);
        let has_changed = self.has_membership_changed(topology);
        let is_requested = self.is_strict_balance_requested
            || (has_changed
                && self.pending_nodes.observe_key(active_nodes.clone(), now)
                    >= JOIN_DEBOUNCE_DELAY);
        if !is_requested && (has_changed || now < self.next_balance_time) {
            return;
        }
        self.next_balance_time = now + BALANCE_INTERVAL;
        let is_strict = std::mem::take(&mut self.is_strict_balance_requested);
        let tolerance = if is_strict { Tolerance::Strict } else { Tolerance::Automatic };
        let ranges = topology.slots.project(|placement| Some(placement.preferred_node));
        let nodes = active_nodes.iter().filter(|id| is_requested || !unsettled_nodes.contains(id));
        let mut transfers = balance_ranges(&ranges, nodes.copied(), weights, tolerance);
        // A saturated node completes few operations, and a loading one holds few keys. Both can seem light.
        transfers.retain(|&(_, node)| {
            let report = round.liveness.get_compute_health(node).report;
            is_requested
                || report.is_none_or(|report| {
                    !report.is_saturated
                        && report.partly_resident_slot_count == 0
                        && !round.slot_limits.contains_key(&node)
                })
        });
        let imbalance_time = self.imbalance_time.take().unwrap_or(now);
        let has_lasted = now >= imbalance_time + IMBALANCE_DELAY;
        if !transfers.is_empty() && !is_requested && !has_lasted {
            self.imbalance_time = Some(imbalance_time);
            return;
        }
        if is_requested {
            self.spare_nodes = &active_nodes - preferred_nodes;
            store_unbalanced_nodes(round, &(preferred_nodes - &active_nodes));
        }
        for (range, node) in alternate_zones(topology, transfers, preferred_nodes) {
            self.joining_nodes.extend(Some(node).filter(|node| !preferred_nodes.contains(node)));
            round.push_command(LeaderCommand::SetPreferredNode { range, node });
        }
    }
}

/// Exchanges the ranges of the nodes that get their first ones, so that their zones alternate in slot
/// order. Each replica set then has owners in every zone, which share its reads and replace each other.
fn alternate_zones(
    topology: &Topology,
    mut transfers: Vec<(SlotRange, NodeId)>,
    preferred_nodes: &BTreeSet<NodeId>,
) -> Vec<(SlotRange, NodeId)> {
    let mut first_slots = BTreeMap::new();
    for &(range, node) in transfers.iter().filter(|(_, node)| !preferred_nodes.contains(node)) {
        first_slots.entry(node).or_insert(range.first);
    }
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for &node in first_slots.keys() {
        zones.entry(&topology.compute_nodes[&node].zone).or_default().push(node);
    }
    let mut alternating_nodes = Vec::from_iter(zones.values().flat_map(|nodes| {
        (0..).zip(nodes).map(|(index, &node)| ((2 * index + 1) * SLOT_COUNT / nodes.len(), node))
    }));
    alternating_nodes.sort_by_key(|&(position, _)| position);
    let mut nodes = Vec::from_iter(first_slots.keys().copied());
    nodes.sort_by_key(|node| first_slots[node]);
    let replacements = BTreeMap::from_iter(
        nodes.into_iter().zip(alternating_nodes.into_iter().map(|(_, node)| node)),
    );
    for (_, node) in &mut transfers {
        *node = replacements.get(node).copied().unwrap_or(*node);
    }
    transfers
}

fn find_active_nodes(topology: &Topology) -> BTreeSet<NodeId> {
    topology.compute_nodes.iter().filter(|(_, node)| node.is_active()).map(|(&id, _)| id).collect()
}

fn read_unbalanced_nodes(topology: &Topology) -> BTreeSet<NodeId> {
    let entry = topology.metadata.get(UNBALANCED_NODES_KEY);
    entry.and_then(|entry| decode_message(&entry.value).ok()).unwrap_or_default()
}

fn store_unbalanced_nodes(round: &mut Round, nodes: &BTreeSet<NodeId>) {
    let value = postcard::to_stdvec(nodes).expect("encoding to a vector is infallible");
    round.set_metadata(UNBALANCED_NODES_KEY.to_owned(), (!nodes.is_empty()).then(|| value.into()));
}
