//! The snapshot of format 1. Only the types that have changed since are repeated here.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use tercet_log::{Incarnation, NodeId, SlotRange};

use super::{ClusterState, Registry};
use crate::{
    ClusterId, ComputeNode, Handoff, HandoffPhase, MetadataEntry, Owner, Placement, ReplicaChange,
    ReplicaSet, StorageNode, Topology,
};

#[derive(Deserialize)]
pub struct Format1State {
    version: u64,
    cluster_id: ClusterId,
    hash_seed: u64,
    controller_addresses: Vec<String>,
    compute_nodes: BTreeMap<NodeId, Format1ComputeNode>,
    storage_nodes: BTreeMap<NodeId, Arc<StorageNode>>,
    slots: Vec<(SlotRange, Format1Placement)>,
    metadata: BTreeMap<String, Arc<MetadataEntry>>,
    registry: Registry,
}

#[derive(Deserialize)]
struct Format1ComputeNode {
    zone: String,
    address: String,
    bus_address: String,
    incarnation: Incarnation,
    is_down: bool,
    is_draining: bool,
    is_degraded: bool,
}

#[derive(Deserialize)]
struct Format1Placement {
    replicas: ReplicaSet,
    replica_change: Option<ReplicaChange>,
    assigned_owner: Owner,
    advertised_owner: Option<Owner>,
    /// The target, the index of the preload mode, and the phase.
    handoff: Option<(NodeId, u32, HandoffPhase)>,
    preferred_node: NodeId,
}

impl TryFrom<Format1State> for ClusterState {
    type Error = String;

    fn try_from(state: Format1State) -> Result<Self, String> {
        let mut ranges = Vec::new();
        for (range, placement) in state.slots {
            // Ranges that differed only in their preload mode merge.
            crate::push_range(&mut ranges, range, Placement::from(placement));
        }
        let compute_nodes = state.compute_nodes.into_iter();
        let topology = Topology {
            version: state.version,
            cluster_id: state.cluster_id,
            hash_seed: state.hash_seed,
            controller_addresses: state.controller_addresses,
            compute_nodes: compute_nodes.map(|(id, node)| (id, Arc::new(node.into()))).collect(),
            storage_nodes: state.storage_nodes,
            slots: Arc::new(ranges.try_into()?),
            metadata: state.metadata,
            are_moves_frozen: false,
        };
        Ok(Self { topology: Arc::new(topology), registry: state.registry, ..Self::default() })
    }
}

impl From<Format1ComputeNode> for ComputeNode {
    fn from(node: Format1ComputeNode) -> Self {
        Self {
            zone: node.zone,
            address: node.address,
            bus_address: node.bus_address,
            incarnation: node.incarnation,
            is_down: node.is_down,
            is_draining: node.is_draining,
            is_degraded: node.is_degraded,
            successors: Vec::new(),
            replica_port: None,
        }
    }
}

impl From<Format1Placement> for Placement {
    fn from(placement: Format1Placement) -> Self {
        let convert_handoff = |(target, _, phase)| Handoff { target, preload_timeout: None, phase };
        Self {
            replicas: placement.replicas,
            replica_change: placement.replica_change,
            assigned_owner: placement.assigned_owner,
            advertised_owner: placement.advertised_owner,
            handoff: placement.handoff.map(convert_handoff),
            preferred_node: placement.preferred_node,
        }
    }
}
