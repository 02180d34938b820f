//! Waits until the other compute nodes have adopted a change of the function libraries or users.
//!
//! The caller sends a topology version, and the peer answers whether it has reached that. If it has
//! not, as when it is cut off from the controllers, the caller sends the metadata itself. For a peer
//! that does not answer, the caller stores a request at the controllers, which the peer deletes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tercet_cluster::Topology;
use tercet_commands::{CommandError, CommandResult};
use tercet_log::NodeId;
use tercet_net::{Connection, Service};
use tokio::time::{sleep, timeout};

use super::{Node, has_slots};
use crate::metadata::{MetadataEntries, UPDATE_TIMEOUT, collect_entries};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a peer waits for the controllers to supply the change.
const TOPOLOGY_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a peer may take to answer before it is asked through the controllers too.
const STORED_REQUEST_DELAY: Duration = Duration::from_secs(1);
/// Followed by the peer's ID. Backups omit keys below `cluster/`.
const REQUEST_KEY_PREFIX: &str = "cluster/barrier/";

impl Node {
    /// Returns once each other node has this node's libraries and users, or is down and has lost its
    /// slots. It then gets slots only through a later topology, which has them.
    pub async fn wait_for_peer_functions(&self) -> CommandResult {
        let topology = self.controller.get_topology();
        let peers = topology.compute_nodes.iter().filter(|(id, _)| **id != self.ownership.node_id);
        let waits = peers.map(async |(&id, peer)| {
            let request = async {
                while self.send_functions(&peer.bus_address, &topology).await.is_err() {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let wait = async {
                tokio::select! {
                    biased;
                    () = self.wait_until_down(id) => {}
                    () = request => {}
                    () = self.confirm_through_controllers(id) => {}
                }
            };
            timeout(UPDATE_TIMEOUT, wait).await.map_err(|_| {
                let message = format!("The change is stored, but node {id} has not confirmed it");
                CommandError::UnknownOutcome(message.into())
            })
        });
        try_join_all(waits).await.map(drop)
    }

    async fn wait_until_down(&self, id: NodeId) {
        let mut topologies = self.controller.watch_topology();
        let is_deposed = |topology: &Arc<Topology>| {
            topology.compute_nodes.get(&id).is_none_or(|node| node.is_down)
                && !has_slots(topology, id)
        };
        _ = topologies.wait_for(is_deposed).await;
    }

    async fn confirm_through_controllers(&self, id: NodeId) {
        sleep(STORED_REQUEST_DELAY).await;
        let key = format_request_key(id);
        loop {
            // A new revision keeps the answer to an earlier request from deleting this one.
            let revision =
                self.controller.get_topology().metadata.get(&key).map(|entry| entry.revision);
            if self
                .controller
                .swap_metadata(key.clone(), revision, Some(Bytes::new()))
                .await
                .is_ok()
            {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        let mut topologies = self.controller.watch_topology();
        _ = topologies.wait_for(|topology| !topology.metadata.contains_key(&key)).await;
    }

    /// Deletes the stored requests to this node, and those to nodes that have been removed.
    pub async fn answer_stored_requests(&self) {
        let own_key = format_request_key(self.ownership.node_id);
        let mut topologies = self.controller.watch_topology();
        topologies.mark_changed();
        while topologies.changed().await.is_ok() {
            let topology = topologies.borrow_and_update().clone();
            let requests =
                topology.metadata.iter().filter(|(key, _)| key.starts_with(REQUEST_KEY_PREFIX));
            for (key, entry) in requests {
                if (*key == own_key && self.refresh_metadata().is_ok())
                    || topology.compute_nodes.keys().all(|&id| format_request_key(id) != *key)
                {
                    _ = self
                        .controller
                        .swap_metadata(key.clone(), Some(entry.revision), None)
                        .await;
                }
            }
        }
    }

    async fn send_functions(&self, address: &str, topology: &Topology) -> io::Result<()> {
        let mut connection = self.network.connect(address, Service::FunctionBarrier).await?;
        connection.send(&topology.version).await?;
        if !connection.receive::<bool>().await? {
            connection.send::<MetadataEntries>(&collect_entries(topology)).await?;
        }
        connection.receive().await
    }

    pub async fn serve_function_barrier(&self, mut connection: Connection) {
        let answer = async {
            let version: u64 = connection.receive().await.ok()?;
            let mut topologies = self.controller.watch_topology();
            let wait = topologies.wait_for(|topology| topology.version >= version);
            let has_version = timeout(TOPOLOGY_TIMEOUT, wait).await.is_ok();
            connection.send(&has_version).await.ok()?;
            if !has_version {
                self.metadata.set_early_entries(version, connection.receive().await.ok()?);
            }
            self.refresh_metadata().ok()?;
            connection.send(&()).await.ok()
        };
        _ = timeout(UPDATE_TIMEOUT, answer).await;
    }
}

fn format_request_key(id: NodeId) -> String {
    format!("{REQUEST_KEY_PREFIX}{id}")
}
