//! The cluster state that every node receives.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Incarnation, NodeId, REPLICA_COUNT, SLOT_COUNT, Slot, SlotRange};
use tercet_wire::ClusterVersion;

use crate::{ControllerError, Owner, SlotMap};

/// Chosen at random when a cluster is created. 0 means "not created yet".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A compute node keeps its ID across restarts at the same `address`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeNode {
    pub zone: String,
    /// Where Redis clients connect.
    pub address: String,
    /// Where other compute nodes connect for Pub/Sub.
    pub bus_address: String,
    pub incarnation: Incarnation,
    pub is_down: bool,
    /// The node hands off its slots and gets no new ones. A restart clears this.
    pub is_draining: bool,
    /// The node commits slowly, so its slots are evacuated until it recovers.
    pub is_degraded: bool,
    /// One node of each other zone, for the slots whose preferred node this is. A node that has been
    /// removed can remain for a moment. See [`Topology::iter_successors`].
    pub successors: Vec<NodeId>,
    /// A second port on the host of `address`, which clients see as a replica.
    pub replica_port: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageNode {
    pub zone: String,
    pub address: String,
    /// The node sends no reports, its disk is stalled, or no compute node reaches it.
    pub is_down: bool,
    /// The node's replicas move to other nodes of its zone.
    pub is_draining: bool,
    /// Another disk has registered at `address`. Implies `is_down`.
    pub is_superseded: bool,
}

impl ComputeNode {
    /// Whether the node should have a share of the slots.
    pub fn is_active(&self) -> bool {
        !self.is_down && !self.is_draining && !self.is_degraded
    }
}

impl StorageNode {
    /// Whether the node should have a share of its zone's replicas.
    pub fn is_active(&self) -> bool {
        !self.is_down && !self.is_draining
    }
}

const RESERVED_EPOCH_COUNT: u32 = 15;

/// Keys of the replicated map with this prefix describe the cluster itself, and are not backed up.
pub const CLUSTER_KEY_PREFIX: &str = "cluster/";
/// The key of the replicated map whose value is the cluster version, in one byte.
pub const CLUSTER_VERSION_KEY: &str = "cluster/version";

/// The key whose revision is the boot count of a storage node that has restarted.
pub(crate) fn format_boot_count_key(node: NodeId) -> String {
    format!("{CLUSTER_KEY_PREFIX}boot-count/{}", node.0)
}

/// A value of the replicated key-value map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataEntry {
    /// Identifies the write that stored `value`. Revisions are not ordered.
    pub revision: u64,
    pub value: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Increases by one with each change. 0 means that nothing has been received yet.
    pub version: u64,
    pub cluster_id: ClusterId,
    /// The seed of the key hash. It is secret, because it allows computing collisions.
    pub hash_seed: u64,
    pub controller_addresses: Vec<String>,
    pub compute_nodes: BTreeMap<NodeId, Arc<ComputeNode>>,
    pub storage_nodes: BTreeMap<NodeId, Arc<StorageNode>>,
    /// Every node that a placement names is in `compute_nodes` or `storage_nodes`.
    pub slots: Arc<SlotMap>,
    pub metadata: BTreeMap<String, Arc<MetadataEntry>>,
    /// Slots move only because of a failure or a drain.
    pub are_moves_frozen: bool,
}

impl Topology {
    pub fn get_cluster_version(&self) -> ClusterVersion {
        let entry = self.metadata.get(CLUSTER_VERSION_KEY);
        entry
            .and_then(|entry| entry.value.first())
            .map_or(ClusterVersion::FIRST, |&byte| ClusterVersion(byte))
    }

    /// How many epochs each later assignment skips. No other process gets that many epochs after a
    /// slot's assigned one, so its owner may claim them without a controller.
    pub fn get_reserved_epoch_count(&self) -> u32 {
        // A controller can replay commands of an earlier version.
        if self.get_cluster_version() >= ClusterVersion(5) { RESERVED_EPOCH_COUNT } else { 0 }
    }

    /// A process of the storage node with a lower boot count has been replaced, possibly by one on a
    /// copy of its disk, and may lack what that has acknowledged (I9).
    pub fn get_min_boot_count(&self, node: NodeId) -> u64 {
        self.metadata.get(&format_boot_count_key(node)).map_or(0, |entry| entry.revision)
    }

    /// The node that MOVED names for `slot`.
    pub fn get_advertised_node(&self, slot: Slot) -> Option<(NodeId, &ComputeNode)> {
        let node = self.slots.get(slot)?.advertised_owner?.node;
        Some((node, self.compute_nodes.get(&node)?))
    }

    /// The ranges that CLUSTER SLOTS lists.
    pub fn get_advertised_ranges(&self) -> Vec<(SlotRange, NodeId)> {
        self.slots.project(|placement| Some(placement.advertised_owner?.node))
    }

    /// The storage nodes with which `compute_node` must renew leases to count as healthy: the
    /// replicas of the slots that it owns or may own next, or one replica set if it has none.
    pub fn get_lease_grantors(&self, compute_node: NodeId) -> BTreeSet<NodeId> {
        let predecessors: Vec<_> = (self.compute_nodes.iter())
            .filter(|&(&id, node)| id == compute_node || node.successors.contains(&compute_node))
            .map(|(&id, _)| id)
            .collect();
        let mut grantors = BTreeSet::new();
        for (_, placement) in self.slots.ranges() {
            if placement.assigned_owner.node == compute_node
                || placement.get_next_owner() == compute_node
                || predecessors.contains(&placement.preferred_node)
                || placement.advertised_owner.is_some_and(|owner| owner.node == compute_node)
            {
                grantors.extend(placement.replicas);
            }
        }
        let interim_ranges = self.list_interim_ranges(compute_node);
        let placements = interim_ranges.flat_map(|range| self.slots.iter_range(range));
        grantors.extend(placements.flat_map(|(_, placement)| placement.replicas));
        if grantors.is_empty() {
            // The multiplier is SLOT_COUNT divided by the golden ratio, which spreads node IDs.
            let slot = (compute_node.0 as usize * 10_125 % SLOT_COUNT) as Slot;
            grantors.extend(self.slots.get(slot).iter().flat_map(|placement| placement.replicas));
        }
        grantors
    }

    /// The zone of each index of a replica set. Bootstrap fixes them.
    pub fn get_storage_zones(&self) -> Option<[&str; REPLICA_COUNT]> {
        Some(self.slots.get(0)?.replicas.map(|node| self.storage_nodes[&node].zone.as_str()))
    }

    /// Once the storage zones are fixed, every node must be in one of them.
    pub(crate) fn check_zone(&self, zone: &str) -> Result<(), ControllerError> {
        match self.get_storage_zones() {
            Some(zones) if !zones.contains(&zone) => Err(ControllerError::UnknownZone {
                zone: zone.to_owned(),
                zones: zones.map(str::to_owned).into(),
            }),
            _ => Ok(()),
        }
    }

    /// Whether `owner` is the current incarnation of a node that is not recorded as down.
    pub fn is_owner_up(&self, owner: Owner) -> bool {
        let node = self.compute_nodes.get(&owner.node);
        node.is_some_and(|node| node.incarnation == owner.incarnation && !node.is_down)
    }

    /// Whether every slot is claimed by an owner that is up. This lags behind failures.
    pub fn is_fully_claimed(&self) -> bool {
        !self.slots.is_empty()
            && self.slots.ranges().iter().all(|(_, placement)| {
                placement.is_claimed() && self.is_owner_up(placement.assigned_owner)
            })
    }
}
