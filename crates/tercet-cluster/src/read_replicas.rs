//! Which compute nodes follow other nodes' slots, and which of them clients may read from.
//!
//! The listing only directs clients. No reply of a read replica depends on it for its correctness.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet_log::{Incarnation, NodeId, SlotRange};
use tercet_wire::{ClusterVersion, decode_message};

use crate::{CLUSTER_KEY_PREFIX, Placement, Topology};

/// From this version on, compute nodes can be read replicas.
pub const READ_REPLICAS_VERSION: ClusterVersion = ClusterVersion(6);
/// This key of the replicated map exists while the leader has `--read-replicas`.
pub(crate) const READ_REPLICAS_KEY: &str = "cluster/read-replicas";
/// A node whose fastest replica reads take longer than this is slow.
pub const MAX_REPLICA_READ_LATENCY: Duration = Duration::from_millis(30);

/// A port on which a compute node answers reads for the slots of `primary`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadReplica {
    pub primary: NodeId,
    pub port: u16,
}

/// The read replicas of one process, as the replicated map stores them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReplicaListing {
    pub incarnation: Incarnation,
    pub replicas: Vec<ReadReplica>,
}

impl ReadReplicaListing {
    pub(crate) fn format_key_prefix() -> String {
        format!("{CLUSTER_KEY_PREFIX}read-replica/")
    }

    pub(crate) fn format_key(node: NodeId) -> String {
        format!("{}{}", Self::format_key_prefix(), node.0)
    }
}

impl Topology {
    pub fn has_read_replicas(&self) -> bool {
        self.metadata.contains_key(READ_REPLICAS_KEY)
    }

    /// The ports of `node` that clients are told of. A failure or an evacuation unlists them in the
    /// topology that moves the node's own slots, so a client that reloads its map learns of both.
    pub fn list_read_replicas(&self, node: NodeId) -> Vec<ReadReplica> {
        let listing = (self.metadata.get(&ReadReplicaListing::format_key(node)))
            .and_then(|entry| decode_message::<ReadReplicaListing>(&entry.value).ok());
        match (listing, self.compute_nodes.get(&node)) {
            (Some(listing), Some(entry))
                if entry.is_active() && entry.incarnation == listing.incarnation =>
            {
                listing.replicas
            }
            _ => Vec::new(),
        }
    }

    /// The nodes of which `node` should be a read replica: those whose successor it is.
    pub fn list_followed_primaries(&self, node: NodeId) -> BTreeSet<NodeId> {
        let is_running = |id| self.compute_nodes.get(&id).is_some_and(|entry| !entry.is_down);
        if !self.has_read_replicas() || !is_running(node) {
            return BTreeSet::new();
        }
        let nodes = self.compute_nodes.iter();
        nodes.filter(|(_, entry)| entry.successors.contains(&node)).map(|(&id, _)| id).collect()
    }

    /// The slots that the read replicas of `primaries` follow. Those include the slots that a primary
    /// is going to get, so that a move or a return leaves none of them cold.
    pub fn list_primary_ranges(&self, primaries: &BTreeSet<NodeId>) -> Vec<SlotRange> {
        let is_followed = |placement: &Placement| {
            let advertised_node = placement.advertised_owner.map(|owner| owner.node);
            let nodes = [placement.preferred_node, placement.get_next_owner()];
            nodes.into_iter().chain(advertised_node).any(|node| primaries.contains(&node))
        };
        let ranges = self.slots.project(|placement| is_followed(placement).then_some(()));
        ranges.into_iter().map(|(range, ())| range).collect()
    }

    /// The slots whose logs `node` follows unless it owns them, as their successor or as a read
    /// replica. The ranges can overlap.
    pub fn list_followed_ranges(&self, node: NodeId) -> Vec<SlotRange> {
        let mut ranges = self.list_primary_ranges(&self.list_followed_primaries(node));
        ranges.extend(self.list_takeover_ranges(node));
        ranges
    }
}
