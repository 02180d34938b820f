//! The successors that slots had before a balancing.
//!
//! Balancing gives slots other successors, which need minutes to load their hot keys. Until they have,
//! the former ones keep following, and get the slots in a takeover.

use tercet_log::{Incarnation, NodeId, SlotRange};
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

    /// The ranges of [`Self::list_interim_successors`] that `node` follows.
    pub(crate) fn list_interim_ranges(&self, node: NodeId) -> impl Iterator<Item = SlotRange> {
        let entries = self.list_interim_successors().into_iter();
        entries.filter(move |&(_, successor)| successor == node).map(|(range, _)| range)
    }
}
