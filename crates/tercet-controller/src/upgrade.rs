//! Decides whether the cluster version can be raised.
//!
//! Each connection's handshake states the highest version that the peer supports. A node without a
//! connection can return with any binary, so it counts as outdated.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;

use parking_lot::Mutex;
use tercet_cluster::status::{OutdatedProcess, UpgradeStatus};
use tercet_cluster::{ClientCommand, ClusterStatus, Command, Topology};
use tercet_net::Peer;
use tercet_wire::ClusterVersion;

use crate::raft::RaftNode;

/// The processes that are connected to this controller.
#[derive(Default)]
pub struct PeerVersions {
    /// By the peer's socket: its advertised address, which is empty for an admin command, and its
    /// highest version.
    connections: Mutex<HashMap<SocketAddr, (String, ClusterVersion)>>,
}

impl PeerVersions {
    /// Lists `peer` until the result is dropped.
    pub fn track_connection(&self, advertised_address: String, peer: Peer) -> impl Drop {
        self.connections.lock().insert(peer.socket_address, (advertised_address, peer.max_version));
        scopeguard::guard((), move |()| _ = self.connections.lock().remove(&peer.socket_address))
    }

    /// Every member, and every node that is not drained or replaced, must support a version, and so must the
    /// admin commands that are running. `target` defaults to the highest that a node supports.
    pub fn get_upgrade_status(
        &self,
        status: &ClusterStatus,
        target: Option<ClusterVersion>,
    ) -> Option<UpgradeStatus> {
        let connections = self.connections.lock();
        let mut nodes = BTreeMap::from([(&status.leader_address, ClusterVersion::MAX)]);
        let mut commands = Vec::new();
        for (socket_address, &(ref address, version)) in &*connections {
            if address.is_empty() {
                commands.push((socket_address.ip(), version));
            } else {
                nodes.entry(address).and_modify(|min| *min = version.min(*min)).or_insert(version);
            }
        }
        let target_version = target.or(nodes.values().copied().max())?;
        if target_version <= status.cluster_version {
            return None;
        }

        let controllers = status.controllers.iter().map(|n| ("controller", &n.address, n.state));
        let storage = status.storage_nodes.iter().map(|n| ("storage node", &n.address, n.state));
        let compute = status.compute_nodes.iter().map(|n| ("compute node", &n.address, n.state));
        let node_versions = (controllers.chain(storage).chain(compute))
            .filter(|(_, address, state)| !state.is_retired() || nodes.contains_key(address))
            .map(|(role, address, _)| (format!("{role} {address}"), nodes.get(address).copied()));
        let command_versions = (commands.into_iter())
            .map(|(ip, version)| (format!("backup or admin command on {ip}"), Some(version)));
        let outdated_processes = (node_versions.chain(command_versions))
            .filter(|(_, max_version)| *max_version < Some(target_version))
            .map(|(name, max_version)| OutdatedProcess { name, max_version })
            .collect();
        Some(UpgradeStatus { target_version, outdated_processes })
    }
}

/// Completes the planner's status.
pub fn add_versions(node: &RaftNode, mut status: ClusterStatus) -> ClusterStatus {
    status.cluster_version = node.history.borrow().topology.get_cluster_version();
    status.upgrade = node.peer_versions.get_upgrade_status(&status, None);
    status
}

/// A new cluster starts at the highest version, since it has no earlier release to return to. Data of
/// a version that this build cannot write gets the lowest one that it can.
pub fn plan_initial_version(topology: &Topology) -> Option<Command> {
    let version = if topology.slots.is_empty() { ClusterVersion::MAX } else { ClusterVersion::MIN };
    (topology.get_cluster_version() < ClusterVersion::MIN)
        .then_some(Command::Client(ClientCommand::RaiseClusterVersion(version)))
}
