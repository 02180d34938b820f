//! `StorageControl` connections between the replicas of a slot.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet_log::{NodeId, Slot};
use tercet_net::{Connection, Service};
use tokio::time::{sleep, timeout};

use super::{Server, scrub};

const PEER_POLL_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Variants are encoded by index: add new ones at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum ControlRequest {
    /// Answered by an `Option<SlotDigest>`.
    ComputeDigest(Slot),
    /// Answered, once the append thread is running, by whether any slot lacks records.
    CheckLag,
}

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    mut connection: Connection,
) -> anyhow::Result<()> {
    loop {
        match connection.receive().await? {
            ControlRequest::ComputeDigest(slot) => {
                let server = server.clone();
                let task =
                    tokio::task::spawn_blocking(move || scrub::compute_digest(&server, slot));
                connection.send(&task.await?).await?;
            }
            ControlRequest::CheckLag => {
                server.append.wait_for_batch().await;
                connection.send(&(server.node.get_status().replica.lagging_slot_count > 0)).await?;
            }
        }
    }
}

/// Retains the WAL for a peer that lags or whose disk is stalled. The topology shows only
/// a long stall.
pub(super) async fn watch_peers(server: Arc<Server>) {
    let mut connections = BTreeMap::new();
    loop {
        sleep(PEER_POLL_INTERVAL).await;
        let (topology, id) = (server.controller.get_topology(), server.node.id());
        let replica_sets = topology.slots.ranges().iter().map(|(_, placement)| placement.replicas);
        let peers: BTreeSet<NodeId> = replica_sets
            .filter(|set| set.contains(&id))
            .flatten()
            .filter(|&peer| peer != id)
            .collect();
        connections.retain(|peer, _| peers.contains(peer));
        for peer in peers {
            match timeout(PEER_TIMEOUT, check_lag(&server, peer, connections.remove(&peer))).await {
                Ok(Ok((connection, false))) => _ = connections.insert(peer, connection),
                _ => server.node.handle_lagging_peer(),
            }
        }
    }
}

pub(super) async fn check_lag(
    server: &Server,
    peer: NodeId,
    connection: Option<Connection>,
) -> io::Result<(Connection, bool)> {
    let mut connection = match connection {
        Some(connection) => connection,
        None => server.connect_to_peer(peer, Service::StorageControl).await?,
    };
    connection.send(&ControlRequest::CheckLag).await?;
    let is_lagging = connection.receive().await?;
    Ok((connection, is_lagging))
}
