//! A second client port, which the cluster lists as this node's replica.
//!
//! Some clients can be set to read only from replicas, and fail if a shard has none. The endpoint
//! executes commands as the primary one does, so its reads are linearizable.

use std::time::Duration;

use tercet_cluster::ClientCommand;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};

/// The replication offset of every endpoint. Lettuce does not read from a replica at offset 0.
pub(crate) const REPLICATION_OFFSET: i64 = 1;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum EndpointRole {
    Primary,
    /// `--replica-listen`.
    Replica,
    /// This one of the node's [follower ports](crate::follower_ports).
    Follower(u16),
}

impl EndpointRole {
    /// The name in HELLO and CLUSTER SHARDS.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Primary => "master",
            Self::Replica | Self::Follower(_) => "replica",
        }
    }

    /// Distinguishes the IDs of one node's endpoints.
    pub fn get_number(self) -> u32 {
        match self {
            Self::Primary => 0,
            Self::Replica => 1,
            Self::Follower(port) => 1 << u16::BITS | u32::from(port),
        }
    }
}

/// Keeps `port` in this node's entry of the topology, which a new registration can recreate.
pub(crate) async fn advertise_port(
    controller: &ControllerClient,
    id: NodeId,
    incarnation: Incarnation,
    port: Option<u16>,
) {
    let mut topologies = controller.watch_topology();
    while (topologies.wait_for(|topology| {
        let entry = topology.compute_nodes.get(&id);
        entry.is_some_and(|entry| entry.incarnation == incarnation && entry.replica_port != port)
    }))
    .await
    .is_ok()
    {
        let command = ClientCommand::SetReplicaPort { node: id, incarnation, port };
        if let Err(error) = controller.execute_command(command).await {
            tracing::warn!(%error, "cannot advertise --replica-listen");
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
