//! The state of a cluster as the controller leader sees it. `tercet status --json` prints it.
//!
//! Fields with a default are absent from the JSON of earlier releases, which the tools also read.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, NodeId, Slot};
use tercet_wire::{ClusterVersion, decode_message};

use crate::{
    CertificateKind, CertificateStatus, KeyLoad, Quarantine, ReadReplica, ReaderPosition,
    ReplicaSet, SlotLoad, Topology,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster_id: String,
    pub topology_version: u64,
    pub leader_address: String,
    /// `healthy`, `degraded`, `partly unavailable` or `unavailable`.
    pub condition: String,
    /// Every slot is claimed by an owner that renews its leases with a quorum.
    pub is_serving: bool,
    /// `is_serving`, and no handoff or replica change is in progress or due.
    pub is_stable: bool,
    #[serde(default)]
    pub are_moves_frozen: bool,
    /// Large keys that successors have yet to load. A takeover would leave them unavailable meanwhile.
    #[serde(default)]
    pub cold_large_key_count: u64,
    /// What is wrong, most severe first.
    pub problems: Vec<String>,
    /// What the cluster is doing by itself.
    pub activities: Vec<String>,
    pub slot_counts: SlotCounts,
    #[serde(with = "tercet_wire::delimited")]
    pub controllers: Vec<ControllerStatus>,
    #[serde(with = "tercet_wire::delimited")]
    pub compute_nodes: Vec<ComputeStatus>,
    #[serde(with = "tercet_wire::delimited")]
    pub storage_nodes: Vec<StorageStatus>,
    #[serde(with = "tercet_wire::delimited")]
    pub ranges: Vec<RangeStatus>,
    /// The slots with the most operations per second, in descending order.
    pub hot_slots: Vec<SlotLoad>,
    /// In descending order of operations per second.
    #[serde(default)]
    pub hot_keys: Vec<KeyLoad>,
    /// In descending order of memory.
    #[serde(default)]
    pub large_keys: Vec<KeyLoad>,
    #[serde(default)]
    pub backup: Option<BackupStatus>,
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    /// Set while a node supports a version above `cluster_version`.
    #[serde(default)]
    pub upgrade: Option<UpgradeStatus>,
    /// The named positions in the log, including expired ones that no reader has removed yet.
    #[serde(default)]
    pub readers: BTreeMap<String, ReaderPosition>,
    /// Hot keys that new successors and the targets of handoffs have yet to load. After a takeover
    /// they would be fetched on demand.
    #[serde(default)]
    pub awaited_hot_key_count: u64,
    /// The controllers have `--read-replicas`.
    #[serde(default)]
    pub has_read_replicas: bool,
    /// Hot keys that do not fit in the memory of their successors.
    #[serde(default)]
    pub excess_hot_key_count: u64,
    /// A sentence that says why a standby or a demoted cluster refuses clients' writes.
    #[serde(default)]
    pub write_refusal: Option<String>,
    /// A storage node that starts waits for `tercet recover-replicas`.
    #[serde(default)]
    pub is_recovering_replicas: bool,
    /// Slots should be copied to another storage node, which lacks room or reaches no peer.
    #[serde(default)]
    pub is_copy_blocked: bool,
    /// The slots in which a command has lately crashed a compute node.
    #[serde(default)]
    pub quarantines: BTreeMap<Slot, Quarantine>,
}

impl ClusterStatus {
    /// The start of the activity that names the readers for which a replica's move waits.
    pub const AWAITED_READERS_LABEL: &str = "Log readers that need a replica that is to move";

    /// The name and the `advance_time_ms` of each reader whose position has not expired.
    pub fn iter_readers(&self, now_ms: u64) -> impl Iterator<Item = (&String, u64)> {
        let readers =
            self.readers.iter().filter(move |(_, position)| !position.has_expired(now_ms));
        readers.map(|(name, position)| (name, position.advance_time_ms))
    }

    /// With read replicas, the successor and the primary of each that clients are not told of.
    pub fn list_missing_read_replicas(&self) -> Vec<(&ComputeStatus, &ComputeStatus)> {
        let nodes = BTreeMap::from_iter(self.compute_nodes.iter().map(|node| (node.id, node)));
        let mut pairs = Vec::new();
        for &primary in nodes.values().filter(|node| self.has_read_replicas && node.slot_count > 0)
        {
            for &node in primary.successors.iter().filter_map(|id| nodes.get(id)) {
                if !node.read_replicas.iter().any(|replica| replica.primary == primary.id) {
                    pairs.push((node, primary));
                }
            }
        }
        pairs
    }

    /// Each certificate of a node that is in use, with the node's address.
    pub fn iter_certificates(&self) -> impl Iterator<Item = (&String, &CertificateStatus)> {
        let controllers = self.controllers.iter().map(|node| (&node.address, &node.certificates));
        let storage = self.storage_nodes.iter().map(|node| (&node.address, &node.certificates));
        let compute = self.compute_nodes.iter().map(|node| (&node.address, &node.certificates));
        (controllers.chain(storage).chain(compute))
            .flat_map(|(address, list)| list.iter().map(move |certificate| (address, certificate)))
    }

    /// The earliest expiry among the nodes' certificates of `kind`.
    pub fn find_expiry_time_ms(&self, kind: CertificateKind) -> Option<u64> {
        let certificates = self.iter_certificates().filter(|(_, other)| other.kind == kind);
        certificates.map(|(_, certificate)| certificate.expiry_time_ms).min()
    }

    /// Whether the restart of any one node would leave every slot served from memory, and interrupt no move.
    pub fn is_restart_safe(&self) -> bool {
        self.is_stable
            && !self.is_recovering_replicas
            && self.cold_large_key_count + self.awaited_hot_key_count == 0
            && self.slot_counts.under_replicated == 0
            && self.controllers.iter().all(ControllerStatus::is_current)
            && self
                .compute_nodes
                .iter()
                .all(|node| node.state.is_retired() || !node.is_disconnected)
            && self.storage_nodes.iter().all(|node| node.state.is_retired() || node.is_usable())
    }
}

/// Names the command that trusts `disks`, each of which is an address and a boot ID.
pub fn format_trust_advice<'a>(
    missing_node: &str,
    disks: impl Iterator<Item = (&'a str, u64)>,
) -> Option<String> {
    let names = String::from_iter(disks.map(|(address, id)| format!(" {address}/{id:016x}")));
    (!names.is_empty()).then(|| {
        format!(
            "If {missing_node} cannot be started, and none of these disks was restored from a copy, \
             run `tercet trust-disks{names}`."
        )
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    pub target_version: ClusterVersion,
    /// The processes that prevent `tercet finalize-upgrade`.
    pub outdated_processes: Vec<OutdatedProcess>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutdatedProcess {
    /// The role and the address.
    pub name: String,
    /// `None` if the process is not connected to the controller leader.
    pub max_version: Option<ClusterVersion>,
}

impl fmt::Display for UpgradeStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = self.target_version;
        if self.outdated_processes.is_empty() {
            let advice = "`tercet finalize-upgrade` enables it, and ends the option to roll back";
            return write!(formatter, "All nodes support version {version}: {advice}.");
        }
        write!(formatter, "Version {version} needs the newer release on:")?;
        for OutdatedProcess { name, max_version } in &self.outdated_processes {
            match max_version {
                Some(version) => write!(formatter, "\n  {name}, which supports version {version}")?,
                None => write!(formatter, "\n  {name}, which is not connected")?,
            }
        }
        Ok(())
    }
}

/// The last report of `tercet backup`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The backup has every write that was acknowledged before this Unix time.
    pub restorable_time_ms: u64,
    pub is_continuous: bool,
    pub stored_bytes: u64,
    /// How often log records expired before they were archived.
    pub gap_count: u64,
}

impl BackupStatus {
    pub const METADATA_KEY: &str = "backup/status";

    pub fn read(topology: &Topology) -> Option<Self> {
        decode_message(&topology.metadata.get(Self::METADATA_KEY)?.value).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding to a vector is infallible")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCounts {
    pub serving: usize,
    pub claiming: usize,
    pub without_owner: usize,
    pub without_quorum: usize,
    /// Slots with fewer than three reachable replicas.
    pub under_replicated: usize,
    pub in_handoff: usize,
    /// Slots that wait for a handoff to their preferred node, which is up.
    #[serde(default)]
    pub displaced: usize,
    pub in_replica_change: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Degraded,
    Draining,
    /// Draining and without slots: the node can be stopped.
    Drained,
    Down,
    /// A compute node that is down, and whose share of the slots other nodes have for good. Since
    /// [`REPLACED_STATE_VERSION`].
    Replaced,
}

pub const REPLACED_STATE_VERSION: ClusterVersion = ClusterVersion(6);

impl NodeState {
    pub const ALL: [Self; 6] =
        [Self::Up, Self::Degraded, Self::Draining, Self::Drained, Self::Down, Self::Replaced];

    /// Whether the cluster no longer needs the node.
    pub fn is_retired(self) -> bool {
        matches!(self, Self::Drained | Self::Replaced)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Degraded => "degraded",
            Self::Draining => "draining",
            Self::Drained => "drained",
            Self::Down => "down",
            Self::Replaced => "replaced",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerStatus {
    pub address: String,
    /// Empty if the leader has never reached the controller.
    pub zone: String,
    pub state: NodeState,
    /// Raft log entries that the controller lacks.
    pub lag_entry_count: u64,
    #[serde(default)]
    pub certificates: Vec<CertificateStatus>,
}

impl ControllerStatus {
    /// In log entries. More than a few append requests hold.
    const MAX_LAG: u64 = 100;

    pub fn is_current(&self) -> bool {
        self.state == NodeState::Up && self.lag_entry_count <= Self::MAX_LAG
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ComputeStatus {
    pub id: NodeId,
    pub address: String,
    pub zone: String,
    pub state: NodeState,
    /// Slots for which clients are directed to the node.
    pub slot_count: usize,
    pub partly_resident_slot_count: u32,
    pub operations_per_second: u64,
    pub used_memory_bytes: u64,
    pub max_memory_bytes: u64,
    #[serde(default)]
    pub is_out_of_memory: bool,
    pub quorum_round_trip_ms: Option<f64>,
    pub commit_latency_ms: Option<f64>,
    pub commit_latency_p99_ms: Option<f64>,
    pub is_clock_skewed: bool,
    /// The nodes that get the slots whose preferred node this is.
    #[serde(default)]
    pub successors: Vec<NodeId>,
    #[serde(default)]
    pub certificates: Vec<CertificateStatus>,
    /// The ports on which the node is listed as a replica of other nodes.
    #[serde(default)]
    pub read_replicas: Vec<ReadReplica>,
    /// It renews its leases, but has no session with the leader. So it can neither take slots nor hand them off.
    #[serde(default)]
    pub is_disconnected: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StorageStatus {
    pub id: NodeId,
    pub address: String,
    pub zone: String,
    pub state: NodeState,
    /// Slots of which the node is a replica.
    pub slot_count: usize,
    pub stale_slot_count: u32,
    pub lagging_slot_count: u32,
    pub digest_mismatch_count: u64,
    pub disk_used_bytes: u64,
    pub disk_total_bytes: u64,
    pub is_disk_full: bool,
    #[serde(default)]
    pub has_blocked_io: bool,
    #[serde(default)]
    pub is_disk_unconfirmed: bool,
    /// See [`crate::StorageReport::boot_id`].
    #[serde(default)]
    pub boot_id: Option<u64>,
    #[serde(default)]
    pub certificates: Vec<CertificateStatus>,
    /// The lowest of the compute nodes' medians, so that no slow compute node raises it.
    #[serde(default)]
    pub round_trip_ms: Option<f64>,
    #[serde(default)]
    pub wal_write_ms: Option<f64>,
}

impl StorageStatus {
    /// Whether the node could take part in every commit and read while a peer is absent.
    fn is_usable(&self) -> bool {
        self.stale_slot_count == 0
            && self.lagging_slot_count == 0
            && self.digest_mismatch_count == 0
            && !self.is_disk_full
            && !self.has_blocked_io
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RangeState {
    Serving,
    Claiming,
    WithoutOwner,
    WithoutQuorum,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeStatus {
    pub first_slot: Slot,
    pub last_slot: Slot,
    pub state: RangeState,
    /// The assigned owner.
    pub owner: NodeId,
    pub epoch: Epoch,
    pub handoff_target: Option<NodeId>,
    pub replicas: ReplicaSet,
    pub reachable_replica_count: usize,
    pub learner: Option<NodeId>,
}
