//! The successors that slots had before a balancing.
//!
//! Balancing gives slots other successors, which need minutes to load their hot keys. Until they have,
//! the former ones keep following, and get the slots in a takeover.

use std::collections::BTreeSet;

use tercet_log::{Incarnation, NodeId, Slot, SlotRange};
use tercet_wire::decode_message;

use crate::Topology;

/// Its value is a list of [`InterimSuccessor`].
pub(crate) const INTERIM_SUCCESSORS_KEY: &str = "cluster/interim-successors";

pub(crate) type InterimSuccessor = (SlotRange, (NodeId, Incarnation));

impl Topology {
    /// In ascending order. It omits the processes that have ended or cannot get slots.
    pub fn list_interim_successors(&self) -> Vec<(SlotRange, NodeId)> {
        let value = self.metadata.get(INTERIM_SUCCESSORS_KEY).map(|entry| &entry.value);
        let entries = value.and_then(|value| decode_message::<Vec<InterimSuccessor>>(value).ok());
        let is_usable = |(_, (id, incarnation)): &InterimSuccessor| {
            let node = self.compute_nodes.get(id);
            node.is_some_and(|node| node.is_active() && node.incarnation == *incarnation)
        };
        entries
            .into_iter()
            .flatten()
            .filter(is_usable)
            .map(|(range, (id, _))| (range, id))
            .collect()
    }

    /// In ascending order, the slots that `node` keeps warm as their successor or interim successor.
    /// Slots that wait to move to `node` need only the latter, since their handoff loads them anyway.
    pub fn list_takeover_ranges(&self, node: NodeId) -> Vec<SlotRange> {
        let ranges = self.iter_successors().filter(|&(_, successor)| successor == node);
        let ranges = ranges.map(|(range, _)| range);
        let interim_successors = self.list_interim_successors();
        if interim_successors.is_empty() {
            return ranges.collect();
        }
        let is_needed = |&slot: &Slot| {
            let placement = self.slots.get(slot).expect("the slot has a successor");
            placement.preferred_node != node
                || find_interim_successor(&interim_successors, slot)
                    .is_none_or(|other| other == placement.assigned_owner.node)
        };
        let mut slots =
            BTreeSet::from_iter(ranges.flat_map(|range| range.iter()).filter(is_needed));
        slots.extend(self.list_interim_ranges(node).flat_map(|range| range.iter()));
        let ranges = SlotRange::coalesce(slots.into_iter().map(|slot| (slot, ())));
        ranges.into_iter().map(|(range, ())| range).collect()
    }

    /// The ranges of [`Self::list_interim_successors`] that `node` follows.
    pub(crate) fn list_interim_ranges(&self, node: NodeId) -> impl Iterator<Item = SlotRange> {
        let entries = self.list_interim_successors().into_iter();
        entries.filter(move |&(_, successor)| successor == node).map(|(range, _)| range)
    }
}

/// `entries` is a result of [`Topology::list_interim_successors`].
pub(crate) fn find_interim_successor(
    entries: &[(SlotRange, NodeId)],
    slot: Slot,
) -> Option<NodeId> {
    let &(range, node) = entries.get(entries.partition_point(|(range, _)| range.last < slot))?;
    range.contains(slot).then_some(node)
}
