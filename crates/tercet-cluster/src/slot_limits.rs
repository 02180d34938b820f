//! The limits on the slots of compute processes whose requests have been late.
//!
//! Such a process stays the preferred node of its share, and so follows the slots that it has handed off.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tercet_log::{Incarnation, NodeId};
use tercet_wire::{ClusterVersion, decode_message};

use crate::Topology;

/// From this version on, compute nodes report their late time, and every controller obeys the limits.
pub(crate) const SLOT_LIMITS_VERSION: ClusterVersion = ClusterVersion(7);
/// Its value is a list of [`SlotLimit`].
pub(crate) const SLOT_LIMITS_KEY: &str = "cluster/slot-limits";

/// No return gives the process more than `slot_count` slots. A takeover or a drain can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotLimit {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub slot_count: usize,
}

/// The [`SlotLimit::slot_count`] of each node that has one.
pub(crate) type SlotLimits = BTreeMap<NodeId, usize>;

impl Topology {
    /// Omits the processes that have been replaced.
    pub fn read_slot_limits(&self) -> BTreeMap<NodeId, usize> {
        let value = self.metadata.get(SLOT_LIMITS_KEY).map(|entry| &entry.value);
        let limits = value.and_then(|value| decode_message::<Vec<SlotLimit>>(value).ok());
        let is_current = |limit: &SlotLimit| {
            let node = self.compute_nodes.get(&limit.node);
            node.is_some_and(|node| node.incarnation == limit.incarnation)
        };
        let limits = limits.into_iter().flatten().filter(is_current);
        limits.map(|limit| (limit.node, limit.slot_count)).collect()
    }
}
