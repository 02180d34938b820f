//! While a node hears from no controller, it asks its peers where to direct clients.
//!
//! Their topology serves only redirects and the slot map, so it never decides ownership.

use std::io::{self, ErrorKind::ConnectionRefused};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tercet_cluster::{ComputeNode, Topology};
use tercet_net::{Connection, Service};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::node::Node;

const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

impl Node {
    /// The topology by which clients are directed. It may have no metadata.
    pub fn get_routing_topology(&self) -> Arc<Topology> {
        let own = self.controller.get_topology();
        let other = self.continuity.peer_map.topology.read();
        if other.version > own.version { other.clone() } else { own }
    }
}

pub(crate) async fn follow_peer_maps(node: &'static Node) {
    loop {
        sleep(QUERY_INTERVAL).await;
        if !node.continuity.peer_map.is_needed.load(Relaxed) {
            node.continuity.peer_map.stopped_addresses.lock().clear();
            continue;
        }
        let topology = node.get_routing_topology();
        let peers = (topology.compute_nodes.iter())
            .filter(|&(&id, _)| id != node.ownership.node_id)
            .map(|(_, peer)| &**peer);
        let mut peers = Vec::from_iter(peers);
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|&peer| &peer.zone);
        let zones = peers.chunk_by(|left, right| left.zone == right.zone);
        join_all(zones.map(|peers| query_first_running_peer(node, peers))).await;
    }
}

async fn query_first_running_peer(node: &Node, peers: &[&ComputeNode]) {
    let is_refusal = |error: io::Error| error.kind() == ConnectionRefused;
    for peer in peers {
        // A firewall may refuse only the internal ports.
        let probe = async {
            query_peer(node, peer).await.is_err_and(is_refusal)
                && TcpStream::connect(&peer.address).await.is_err_and(is_refusal)
        };
        let Ok(is_stopped) = timeout(QUERY_TIMEOUT, probe).await else { return };
        let mut stopped_addresses = node.continuity.peer_map.stopped_addresses.lock();
        if !is_stopped {
            stopped_addresses.remove(&peer.address);
            return;
        }
        stopped_addresses.insert(peer.address.clone());
    }
}

async fn query_peer(node: &Node, peer: &ComputeNode) -> io::Result<()> {
    let mut connection = node.network.connect(&peer.bus_address, Service::TopologyQuery).await?;
    connection.send(&node.get_routing_topology().version).await?;
    let answer: Option<Topology> = connection.receive().await?;
    let mut newest = node.continuity.peer_map.topology.write();
    if let Some(topology) = answer.filter(|topology| topology.version > newest.version) {
        *newest = Arc::new(topology);
    }
    Ok(())
}

/// Sends this node's topology, if it is newer than the caller's.
pub(crate) async fn serve_topology_query(node: &Node, mut connection: Connection) {
    let answer = async {
        let known_version: u64 = connection.receive().await?;
        let topology = node.get_routing_topology();
        let copy_topology = || Topology { metadata: Default::default(), ..(*topology).clone() };
        connection.send(&(topology.version > known_version).then(copy_topology)).await
    };
    _ = timeout(QUERY_TIMEOUT, answer).await;
}
