//! Inputs and outputs of the replicated state machine.
//!
//! Every command is idempotent, because a client repeats it after a change of leader. A command
//! that names an epoch skips the slots whose assigned epoch differs.
//!
//! The Raft log stores commands by variant index. Append new variants, and never change what an
//! existing one does.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{DiskMark, Epoch, Incarnation, NodeId, SlotRange};
use tercet_wire::ClusterVersion;

use crate::status::UpgradeStatus;
use crate::{ClusterId, ReplicaSet};

/// The limit on the keys and values of the key-value map together. Every node holds a copy.
pub const MAX_METADATA_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeRegistration {
    pub zone: String,
    pub address: String,
    pub bus_address: String,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageRegistration {
    pub zone: String,
    pub address: String,
    pub disk_uuid: u128,
    /// The cluster that the disk belongs to, or `None` if it has never registered.
    pub cluster_id: Option<ClusterId>,
    pub mark: DiskMark,
    /// Random for each run of the process. A repeated registration gets the same `previous_mark`.
    pub incarnation: Incarnation,
}

/// A change that a node or an administrator requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientCommand {
    /// Slots still assigned to an earlier incarnation at the address get a new epoch for this one.
    RegisterCompute {
        registration: ComputeRegistration,
        /// Set by a running process that was removed from the topology while it was unreachable.
        previous_node: Option<NodeId>,
    },
    RegisterStorage(StorageRegistration),
    /// The assigned owner has committed `EpochStart` and serves.
    Serving(Vec<(SlotRange, Epoch)>),
    /// The owner of these epochs needs a new one to reload the slots.
    RequestEpoch(Vec<(SlotRange, Epoch)>),
    /// The handoff target has preloaded `ranges`.
    HandoffReady {
        target: NodeId,
        incarnation: Incarnation,
        ranges: Vec<SlotRange>,
    },
    /// The advertised owner has stopped serving these epochs, its own, and released their leases.
    Released(Vec<(SlotRange, Epoch)>),
    /// With `incarnation`, it has no effect on another run of the compute node.
    SetDraining {
        node: NodeId,
        incarnation: Option<Incarnation>,
        is_draining: bool,
    },
    /// Compare-and-swap on the key-value map. `None` stands for an absent key.
    SwapMetadata {
        key: String,
        expected_revision: Option<u64>,
        revision: u64,
        value: Option<Bytes>,
    },
    SetMovesFrozen(bool),
    /// Has no effect on another run of the compute node.
    SetReplicaPort {
        node: NodeId,
        incarnation: Incarnation,
        port: Option<u16>,
    },
    /// Has no effect on another run of the compute node.
    SetSlotHistory {
        node: NodeId,
        incarnation: Incarnation,
        history: StoredSlotHistory,
    },
    /// Has no effect on a higher version.
    RaiseClusterVersion(ClusterVersion),
    /// Ends the recovery whose [`crate::REPLICA_RECOVERY_KEY`] has `revision`. Each slot gets its
    /// replica set and an epoch above `last_epoch`.
    RecoverReplicas {
        revision: u64,
        last_epoch: Epoch,
        ranges: Vec<(SlotRange, ReplicaSet)>,
    },
}

/// When a compute node last owned each slot, kept for its next process. It is no part of the
/// topology, because a zone loss changes it on most nodes at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSlotHistory {
    /// A delayed command with a lower version has no effect.
    pub topology_version: u64,
    /// In the compute node's encoding.
    pub value: Option<Bytes>,
}

/// A change that the controller leader decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderCommand {
    /// Has an effect only once.
    CreateCluster {
        cluster_id: ClusterId,
        hash_seed: u64,
    },
    SetControllerAddresses(Vec<String>),
    /// The first replica set and owner of every slot. Has an effect only once.
    Bootstrap(Vec<(SlotRange, (ReplicaSet, NodeId))>),
    SetDown {
        node: NodeId,
        is_down: bool,
    },
    SetDegraded {
        node: NodeId,
        is_degraded: bool,
    },
    /// Has no effect unless the node is down and is no slot's owner, replica or learner.
    RemoveNode(NodeId),
    RecordMarks(Vec<(NodeId, DiskMark)>),
    /// Gives `range` to `node` in a new epoch, without the cooperation of the owner of `epoch`.
    Assign {
        range: SlotRange,
        epoch: Epoch,
        node: NodeId,
    },
    SetPreferredNode {
        range: SlotRange,
        node: NodeId,
    },
    /// Only in logs of format 1. It starts a handoff without a `preload_timeout`.
    StartFormat1Handoff {
        range: SlotRange,
        epoch: Epoch,
        target: NodeId,
        preload_mode: u32,
    },
    /// Has an effect only while the target preloads. The owner gets a new epoch, so that a target
    /// that skips topology versions can tell a later handoff from this one.
    CancelHandoff {
        range: SlotRange,
        epoch: Epoch,
    },
    StartReplicaChange {
        range: SlotRange,
        removed: NodeId,
        learner: NodeId,
    },
    /// Starts the epoch that completes the change to `learner`.
    SwitchReplica {
        range: SlotRange,
        epoch: Epoch,
        learner: NodeId,
    },
    CancelReplicaChange {
        range: SlotRange,
        learner: NodeId,
    },
    StartHandoff {
        range: SlotRange,
        epoch: Epoch,
        target: NodeId,
        preload_timeout: Option<Duration>,
    },
    SetSuccessors {
        node: NodeId,
        successors: Vec<NodeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Client(ClientCommand),
    Leader(LeaderCommand),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandOutput {
    Applied,
    Registered {
        node: NodeId,
        /// The highest mark recorded before this registration. `None` for a new disk, and for a
        /// compute node.
        previous_mark: Option<DiskMark>,
    },
}

/// A refused request. The state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControllerError {
    #[error("the disk belongs to cluster {disk_cluster_id}, but this is cluster {cluster_id}")]
    WrongCluster { disk_cluster_id: ClusterId, cluster_id: ClusterId },
    #[error("the disk is registered in zone {registered_zone} and cannot move to zone {zone}")]
    ZoneChanged { zone: String, registered_zone: String },
    #[error("zone {zone} is not one of the three storage zones {}", zones.join(", "))]
    UnknownZone { zone: String, zones: Vec<String> },
    #[error("another running node has the address {0}: give each node its own --advertise")]
    AddressInUse(String),
    #[error("the storage node at {0} is running with a copy of this --data-dir")]
    DiskInUse(String),
    #[error("node {0} is not registered")]
    UnknownNode(NodeId),
    #[error("storage node {node} cannot be drained: zone {zone} has no other usable storage node")]
    LastStorageNode { node: NodeId, zone: String },
    /// The caller reads the key again and repeats its update.
    #[error("the key was changed concurrently")]
    RevisionMismatch,
    #[error("cluster metadata of {size} bytes exceeds the limit of {MAX_METADATA_BYTES} bytes")]
    MetadataTooLarge { size: usize },
    #[error("cannot change the controller membership: {0}")]
    Membership(String),
    #[error("the cluster version is unchanged. {0}")]
    OutdatedProcesses(UpgradeStatus),
}

pub type CommandResult = Result<CommandOutput, ControllerError>;
