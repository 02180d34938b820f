//! Chooses the nodes that get the slots of a failed, draining or slow owner.
//!
//! Each group moves whole: to its first available candidate, or else to the least loaded node. After a
//! balancing, the slots' interim successors come first.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use tercet_log::{NodeId, SlotRange};

use super::Round;
use super::status::is_displaced;
use crate::groups::Group;
use crate::interim_successors::find_interim_successor;
use crate::{ComputeNode, Placement, push_range};

/// In shares. It applies only from a node's second group of other nodes: even a hot group is better
/// off where its large keys are resident.
const MAX_LOAD: f64 = 1.9;
/// In shares. A group's successor has its hot keys, and may exceed [`MAX_LOAD`] up to this, if its
/// request rate then stays below [`MAX_WARM_RATE_PER_THREAD`] or no other node has much less load.
const MAX_WARM_LOAD: f64 = 2.2;
/// About half of what an event loop can serve.
const MAX_WARM_RATE_PER_THREAD: f64 = 30_000.0;
/// In shares. A smaller difference in load does not justify a recipient without the large keys.
const MIN_LOAD_DIFFERENCE: f64 = 0.25;

/// The least suitable nodes that may get slots if no active node is available. Each variant
/// includes those before it.
#[derive(Clone, Copy)]
pub enum Fallback {
    None,
    Degraded,
    Draining,
}

/// The weight of each node's slots once the pending handoffs have completed.
pub struct Loads {
    weights: BTreeMap<NodeId, f64>,
    /// The groups that each node has in place of their preferred nodes.
    temporary_groups: BTreeMap<NodeId, BTreeSet<Group>>,
    /// The mean weight of a preferred node's own slots.
    share: f64,
}

impl Loads {
    pub fn new(round: &Round) -> Self {
        let ranges = round.topology.list_group_ranges();
        let preferred_nodes: BTreeSet<_> =
            ranges.iter().map(|(.., group)| group.preferred_node).collect();
        let share = round.weights.get_weight(SlotRange::ALL) / preferred_nodes.len() as f64;
        let mut loads = Self { weights: BTreeMap::new(), temporary_groups: BTreeMap::new(), share };
        for (range, placement, group) in ranges {
            let (node, weight) = (placement.get_next_owner(), round.weights.get_weight(range));
            // A late node's slots must not cost their owner's other predecessors a warm takeover.
            match round.slot_limits.contains_key(&group.preferred_node) {
                true => loads.add_node_weight(node, weight),
                false => loads.add_weight(node, group, weight),
            }
        }
        loads
    }

    pub fn get_share_weight(&self) -> f64 {
        self.share
    }

    pub fn add_node_weight(&mut self, node: NodeId, weight: f64) {
        *self.weights.entry(node).or_default() += weight;
    }

    fn add_weight(&mut self, node: NodeId, group: Group, weight: f64) {
        self.add_node_weight(node, weight);
        if node != group.preferred_node {
            self.temporary_groups.entry(node).or_default().insert(group);
        }
    }

    /// In shares.
    pub fn get_load(&self, node: NodeId) -> f64 {
        self.weights.get(&node).map_or(0.0, |weight| weight / self.share)
    }

    pub fn is_overloaded(&self, node: NodeId) -> bool {
        self.temporary_groups.get(&node).is_some_and(|groups| groups.len() > 1)
            && self.get_load(node) > MAX_LOAD
    }

    /// Whether `node` has too much load once it has `weight` more of `group`.
    fn would_overload(&self, node: NodeId, group: Group, weight: f64) -> bool {
        let mut groups = self.temporary_groups.get(&node).into_iter().flatten();
        groups.any(|&other| other != group) && self.get_load(node) + weight / self.share > MAX_LOAD
    }
}

/// The slots of one group that leave one node.
#[derive(Default)]
struct Transfer {
    ranges: Vec<SlotRange>,
    weight: f64,
    placements: Vec<Placement>,
}

/// Assigns `ranges`, each tagged with the node that it leaves. The result omits those that no node
/// can take.
pub fn select_recipients(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    fallback: Fallback,
) -> Vec<(SlotRange, NodeId)> {
    if ranges.is_empty() {
        return Vec::new();
    }
    let sources: BTreeSet<_> = ranges.iter().map(|&(_, node)| node).collect();
    let mut eligible_nodes = BTreeMap::new();
    let (mut loads, mut assignments) = (Loads::new(round), Vec::new());
    let mut interim_sources = BTreeMap::new();
    // A group that has lost its successor must not take the capacity of another group's.
    let mut transfers = Vec::from_iter(collect_transfers(round, ranges));
    transfers.sort_by_cached_key(|&((group, ..), _)| {
        find_successor(round, group).is_none_or(|node| sources.contains(&node))
    });
    for ((group, source, interim_node), transfer) in transfers {
        // An interim successor follows the slots of many nodes, and has the capacity for one more.
        let interim_node =
            interim_node.filter(|&node| *interim_sources.entry(node).or_insert(source) == source);
        // Sources that are not available share one list, since it excludes them anyway.
        let source =
            Some(source).filter(|&id| round.liveness.get_compute_health(id).is_available());
        let nodes = (eligible_nodes.entry(source))
            .or_insert_with(|| list_eligible_nodes(round, source, fallback));
        let is_retry = transfer.placements.iter().any(|placement| !placement.is_claimed());
        let get_rank = |node| {
            let (liveness, placements) = (round.liveness, || transfer.placements.iter());
            let process = (node, round.topology.compute_nodes[&node].incarnation);
            [
                placements().all(|placement| liveness.can_commit(node, placement)),
                placements().any(|placement| liveness.can_commit(node, placement)),
                !placements().any(|placement| round.has_failed_recently(node, placement)),
                !round.stalled_processes.is_delayed(&process, round.now),
                !is_retry
                    || placements().all(|placement| liveness.reaches_all_replicas(node, placement)),
                !sources.contains(&node),
            ]
        };
        let select_with_rank = |rank| {
            let has_rank = |node| get_rank(node) == rank;
            (interim_node.filter(|&node| nodes.contains(&node) && has_rank(node))).or_else(|| {
                select_recipient(round, &loads, nodes, (group, transfer.weight), has_rank)
            })
        };
        let recipient = select_with_rank([true; _])
            .or_else(|| select_with_rank(nodes.iter().map(|&node| get_rank(node)).max()?));
        let Some(recipient) = recipient else { continue };
        loads.add_weight(recipient, group, transfer.weight);
        assignments.extend(transfer.ranges.into_iter().map(|range| (range, recipient)));
    }
    // Consecutive assignments to one node share an epoch, so that adjacent ranges merge.
    assignments.sort_unstable_by_key(|&(range, node)| (node, range.first));
    let mut merged_assignments = Vec::new();
    assignments
        .into_iter()
        .for_each(|(range, node)| push_range(&mut merged_assignments, range, node));
    merged_assignments
}

/// The available nodes of the best kind that has any, other than `source`.
fn list_eligible_nodes(
    round: &Round,
    source: Option<NodeId>,
    fallback: Fallback,
) -> BTreeSet<NodeId> {
    let filters: [fn(&ComputeNode) -> bool; 3] =
        [ComputeNode::is_active, |node| !node.is_down && !node.is_draining, |_| true];
    let list_nodes = |filter: &fn(&ComputeNode) -> bool| -> BTreeSet<_> {
        (round.topology.compute_nodes.iter())
            .filter(|&(id, node)| filter(node) && Some(*id) != source)
            .map(|(&id, _)| id)
            .filter(|&id| round.liveness.get_compute_health(id).is_available())
            .collect()
    };
    let mut lists = filters[..=fallback as usize].iter().map(list_nodes);
    lists.find(|nodes| !nodes.is_empty()).unwrap_or_default()
}

/// By group, source and interim successor.
fn collect_transfers(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
) -> BTreeMap<(Group, NodeId, Option<NodeId>), Transfer> {
    let topology = round.topology;
    let (group_ranges, interim_ranges) =
        (topology.list_group_ranges(), topology.list_interim_successors());
    let mut transfers = BTreeMap::<_, Transfer>::new();
    for &(range, source) in ranges {
        let start = group_ranges.partition_point(|(part, ..)| part.last < range.first);
        for &(part, placement, group) in
            group_ranges[start..].iter().take_while(|(part, ..)| part.first <= range.last)
        {
            // A drain warms its target first, so slots can go straight to where they will stay.
            let is_final_move = is_displaced(topology, round.slot_limits, placement)
                && topology.compute_nodes[&source].is_draining
                && round.liveness.get_compute_health(source).is_available();
            let find_interim_node = |slot| {
                find_interim_successor(&interim_ranges, slot)
                    .filter(|&node| node != source && !is_final_move)
            };
            let slots = part.first.max(range.first)..=part.last.min(range.last);
            for (part, node) in
                SlotRange::coalesce(slots.map(|slot| (slot, find_interim_node(slot))))
            {
                let transfer = transfers.entry((group, source, node)).or_default();
                transfer.ranges.push(part);
                transfer.weight += round.weights.get_weight(part);
                transfer.placements.push(*placement);
            }
        }
    }
    transfers
}

/// The node that has the hot keys of `group` while all nodes work, if it is available.
fn find_successor(round: &Round, group: Group) -> Option<NodeId> {
    let (id, node) = round.topology.iter_candidates(group).nth(1)?;
    (node.is_active() && round.liveness.get_compute_health(id).is_available()).then_some(id)
}

/// Whether `node` has the CPU time for `load` shares, judging by the request rate of its own.
fn can_serve_load(round: &Round, node: NodeId, load: f64) -> bool {
    let Some(report) = round.liveness.get_compute_health(node).report else { return false };
    let own_slots = report.slots.iter().filter(|usage| {
        round.topology.slots.get(usage.slot).is_some_and(|next| next.preferred_node == node)
    });
    let rate: f64 = own_slots.map(|usage| f64::from(usage.operations_per_second)).sum();
    let max_rate = MAX_WARM_RATE_PER_THREAD * f64::from(report.thread_count);
    // An idle node has no hot keys that would justify the imbalance.
    !report.is_saturated && rate > 0.0 && rate * load <= max_rate
}

fn select_recipient(
    round: &Round,
    loads: &Loads,
    nodes: &BTreeSet<NodeId>,
    (group, weight): (Group, f64),
    filter: impl Fn(NodeId) -> bool,
) -> Option<NodeId> {
    let least_loaded_node = LazyCell::new(|| {
        let nodes = nodes.iter().copied().filter(|&node| filter(node));
        let is_limited = |node| round.slot_limits.contains_key(&node);
        nodes.min_by(|&left, &right| {
            (is_limited(left).cmp(&is_limited(right)))
                .then(loads.get_load(left).total_cmp(&loads.get_load(right)))
        })
    });
    let has_capacity = |node| {
        let load = loads.get_load(node);
        let new_load = load + weight / loads.share;
        let is_warmth_preferred = || {
            least_loaded_node
                .is_some_and(|other| load < loads.get_load(other) + MIN_LOAD_DIFFERENCE)
                || round.topology.has_hot_key_lists() && can_serve_load(round, node, new_load)
        };
        node == group.preferred_node
            || !loads.would_overload(node, group, weight)
            || (find_successor(round, group) == Some(node)
                && new_load <= MAX_WARM_LOAD
                && is_warmth_preferred())
    };
    (round.topology.iter_candidates(group).map(|(node, _)| node))
        .find(|&node| nodes.contains(&node) && filter(node) && has_capacity(node))
        .or_else(|| *least_loaded_node)
}
