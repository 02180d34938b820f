//! Groups of slots that change owner together, and their successors.
//!
//! The slots of each preferred node form two groups of equal size. A group's candidates are the
//! preferred node and then its successors, in opposite orders for the two groups. Failures change
//! neither, so the loss of a node or zone adds half a share to each node that it affects.

use std::collections::{BTreeMap, BTreeSet};

use tercet_log::{NodeId, Slot, SlotRange};

use crate::{ComputeNode, Placement, Topology, push_range};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Group {
    pub preferred_node: NodeId,
    is_second: bool,
}

/// From this version on, owners publish lists of their hot keys, and other nodes load those keys.
const HOT_KEYS_VERSION: tercet_wire::ClusterVersion = tercet_wire::ClusterVersion(6);

impl Topology {
    pub fn has_hot_key_lists(&self) -> bool {
        self.get_cluster_version() >= HOT_KEYS_VERSION
    }

    /// The nodes that have a share of the slots.
    pub(crate) fn collect_preferred_nodes(&self) -> BTreeSet<NodeId> {
        self.slots.ranges().iter().map(|(_, placement)| placement.preferred_node).collect()
    }

    /// In ascending order, the node that keeps each range's large keys resident, and gets the range
    /// if its assigned owner fails. That is the preferred node while it is running and not the
    /// owner, and otherwise a node in another zone than the owner's. Ranges without one are omitted.
    pub fn iter_successors(&self) -> impl Iterator<Item = (SlotRange, NodeId)> + use<> {
        let mut successors = Vec::new();
        for (range, placement, group) in self.list_group_ranges() {
            let owner = placement.assigned_owner.node;
            let successor = self.iter_candidates(group).find(|&(id, node)| {
                if id == group.preferred_node {
                    id != owner && !node.is_down && !node.is_draining
                } else {
                    node.is_active() && node.zone != self.compute_nodes[&owner].zone
                }
            });
            if let Some((id, _)) = successor {
                push_range(&mut successors, range, id);
            }
        }
        successors.into_iter()
    }

    /// In ascending order, the slots whose successor or interim successor `node` is while all nodes work.
    pub fn list_regular_ranges(&self, node: NodeId) -> Vec<SlotRange> {
        let is_regular =
            |group| self.iter_candidates(group).nth(1).is_some_and(|(id, _)| id == node);
        let groups = self.list_group_ranges().into_iter().filter(|&(.., group)| is_regular(group));
        let mut ranges = Vec::from_iter(groups.map(|(range, ..)| range));
        ranges.extend(self.list_interim_ranges(node));
        ranges.sort_unstable_by_key(|range| range.first);
        ranges.dedup_by(|next, range| {
            let overlaps = next.first <= range.last;
            range.last = if overlaps { range.last.max(next.last) } else { range.last };
            overlaps
        });
        ranges
    }

    /// The ranges of the slot map, split where two groups meet.
    pub(crate) fn list_group_ranges(&self) -> Vec<(SlotRange, &Placement, Group)> {
        let mut first_group_sizes = BTreeMap::<NodeId, usize>::new();
        for (range, placement) in self.slots.ranges() {
            *first_group_sizes.entry(placement.preferred_node).or_default() += range.slot_count();
        }
        first_group_sizes.values_mut().for_each(|slot_count| *slot_count /= 2);

        let mut ranges = Vec::new();
        for (range, placement) in self.slots.ranges() {
            let preferred_node = placement.preferred_node;
            let remaining_count = first_group_sizes.entry(preferred_node).or_default();
            let slot_count = range.slot_count().min(*remaining_count);
            *remaining_count -= slot_count;
            let boundary = range.first + slot_count as Slot;
            for (first, end, is_second) in
                [(range.first, boundary, false), (boundary, range.last + 1, true)]
            {
                if first < end {
                    let group = Group { preferred_node, is_second };
                    ranges.push((SlotRange::new(first, end - 1), placement, group));
                }
            }
        }
        ranges
    }

    /// The nodes that should own `group`, best first.
    pub(crate) fn iter_candidates(
        &self,
        group: Group,
    ) -> impl Iterator<Item = (NodeId, &ComputeNode)> {
        let successors = &self.compute_nodes[&group.preferred_node].successors;
        let successors =
            successors.iter().cycle().skip(group.is_second.into()).take(successors.len());
        ([group.preferred_node].into_iter().chain(successors.copied()))
            .filter_map(|id| Some((id, &**self.compute_nodes.get(&id)?)))
    }
}
