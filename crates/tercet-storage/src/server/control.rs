//! `StorageControl` connections between the replicas of a slot.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tercet_log::{LogPosition, NodeId, Slot};
use tercet_net::{Connection, Service};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Server, scrub};

const PEER_POLL_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Variants are encoded by index: add new ones at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum ControlRequest {
    /// No supported release sends this. It keeps the indexes of the other variants.
    ComputeDigest(Slot),
    /// Answered, once the append thread is running, by whether any slot lacks records.
    CheckLag,
    /// Answered by an `Option<SlotDigest>`. A node other than the named one closes the connection.
    ComputeCompleteDigest(Slot, NodeId),
    /// The sender has found a difference, which the recipient must check too. It has no answer.
    VerifySlot(Slot),
    /// Both nodes then send a `Vec<Option<u64>>` with each slot's sum of digests. It needs cluster
    /// version 7. A node other than `recipient` closes the connection.
    ExchangeSums { sender: NodeId, recipient: NodeId, positions: Vec<(Slot, LogPosition)> },
}

impl Server {
    /// Opens a connection if there is none, and returns it for the answer.
    pub(super) async fn send_control_request(
        &self,
        peer: NodeId,
        connection: Option<Connection>,
        request: &ControlRequest,
    ) -> io::Result<Connection> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.connect_to_peer(peer, Service::StorageControl).await?,
        };
        connection.send(request).await?;
        Ok(connection)
    }
}

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    mut connection: Connection,
) -> anyhow::Result<()> {
    loop {
        match connection.receive().await? {
            ControlRequest::ComputeCompleteDigest(_, node)
            | ControlRequest::ExchangeSums { recipient: node, .. }
                if node != server.node.id() =>
            {
                anyhow::bail!("the digest was requested of storage node {node}");
            }
            ControlRequest::ComputeDigest(_) => {
                anyhow::bail!("ComputeDigest is no longer supported")
            }
            ControlRequest::ComputeCompleteDigest(slot, _) => {
                let server = server.clone();
                let task = spawn_blocking(move || scrub::compute_digest(&server, slot));
                connection.send(&task.await?).await?;
            }
            ControlRequest::VerifySlot(slot) => _ = server.suspect_slots.lock().insert(slot),
            ControlRequest::ExchangeSums { sender, positions, .. } => {
                scrub::answer_exchange(server, sender, positions, &mut connection).await?;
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
        let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
        let peers: BTreeSet<NodeId> = placements
            .filter(|placement| placement.is_hosted_by(id))
            .flat_map(|placement| placement.replicas)
            .filter(|peer| topology.storage_nodes[peer].zone != server.config.node.zone)
            .collect();
        connections.retain(|peer, _| peers.contains(peer));
        server.peer_links.lock().retain(|peer, _| peers.contains(peer));
        let mut is_isolated = !peers.is_empty();
        for peer in peers {
            let result = check_lag(&server, peer, connections.remove(&peer));
            let start_time = Instant::now();
            let result = timeout(PEER_TIMEOUT, result).await;
            server.peer_links.lock().entry(peer).or_default().latency = start_time.elapsed();
            is_isolated &= !matches!(result, Ok(Ok(_)));
            match result {
                Ok(Ok((connection, false))) => _ = connections.insert(peer, connection),
                _ => server.node.handle_lagging_peer(),
            }
        }
        server.contacts.lock().is_isolated = is_isolated;
    }
}

pub(super) async fn check_lag(
    server: &Server,
    peer: NodeId,
    connection: Option<Connection>,
) -> io::Result<(Connection, bool)> {
    let request = ControlRequest::CheckLag;
    let mut connection = server.send_control_request(peer, connection, &request).await?;
    let is_lagging = connection.receive().await?;
    Ok((connection, is_lagging))
}
