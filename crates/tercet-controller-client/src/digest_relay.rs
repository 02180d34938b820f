//! Connects two replicas that reach this process, but not each other.
//!
//! A storage node refuses a stream unless a peer confirms it. The relay only carries that exchange,
//! so the node compares the same digests as on a direct connection.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tercet_log::NodeId;
use tercet_log::message::{ReadError, ReadItem, ReadRequest, ReadResponse};
use tercet_net::{Connection, Network, Service};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::ControllerClient;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay accepts no request after this time, so that a node returns to its direct link.
const RELAY_LIFETIME: Duration = Duration::from_secs(60);

/// By the storage node and its peer.
type OfferTasks = BTreeMap<(NodeId, NodeId), JoinHandle<io::Result<()>>>;

/// Cheap to clone.
#[derive(Clone)]
pub struct DigestRelay {
    network: Network,
    controller: ControllerClient,
    tasks: Arc<Mutex<OfferTasks>>,
}

impl DigestRelay {
    pub fn new(network: Network, controller: ControllerClient) -> Self {
        Self { network, controller, tasks: Arc::default() }
    }

    /// Offers `node` connections to its peers if `item` may mean that none of them has answered.
    /// The caller repeats its read.
    pub fn handle_item(&self, node: NodeId, item: &ReadItem) {
        let &ReadItem::Failed { slot, error: ReadError::Unreadable } = item else { return };
        let topology = self.controller.get_topology();
        let get_address = |id| Some(topology.storage_nodes.get(&id)?.address.clone());
        let replicas =
            topology.slots.get(slot).into_iter().flat_map(|placement| placement.replicas);
        let mut tasks = self.tasks.lock().expect("a panic aborts");
        tasks.retain(|_, task| !task.is_finished());
        for peer in replicas.filter(|&peer| peer != node) {
            let Some(addresses) = get_address(node).zip(get_address(peer)) else { continue };
            let spawn_task = || tokio::spawn(offer_relays(self.network.clone(), peer, addresses));
            tasks.entry((node, peer)).or_insert_with(spawn_task);
        }
    }
}

/// Keeps one unused relay at the node, until one expires or fails.
async fn offer_relays(
    network: Network,
    peer_id: NodeId,
    (node_address, peer_address): (String, String),
) -> io::Result<()> {
    loop {
        let peer =
            timeout(CONNECT_TIMEOUT, network.connect(&peer_address, Service::Read)).await??;
        let connect = network.connect(&node_address, Service::DigestRelay);
        let mut node = timeout(CONNECT_TIMEOUT, connect).await??;
        node.send(&peer_id).await?;
        let deadline = Instant::now() + RELAY_LIFETIME;
        let request = timeout_at(deadline, node.receive()).await??;
        tokio::spawn(relay_requests(node, peer, request, deadline));
    }
}

/// A node takes a refusal and a silent second peer to mean that it has the last copy, and sends that
/// unconfirmed. That peer may only lack a relay so far, so a refusal ends the relay instead.
fn is_refusal(item: &ReadItem) -> bool {
    matches!(item, ReadItem::Failed { error, .. } if *error != ReadError::TooOld)
}

async fn relay_requests(
    mut node: Connection,
    mut peer: Connection,
    mut request: ReadRequest,
    deadline: Instant,
) -> io::Result<()> {
    loop {
        peer.send(&request).await?;
        loop {
            let mut response: ReadResponse = tokio::select! {
                response = peer.receive() => response?,
                // The node sends nothing during a request, and cancels it by closing the connection.
                result = node.receiver.fill_buffer() => return result,
            };
            if let Some(index) = response.items.iter().position(is_refusal) {
                response.items.truncate(index);
                return node.send(&ReadResponse { is_last: false, ..response }).await;
            }
            node.send(&response).await?;
            if response.is_last {
                break;
            }
        }
        request = timeout_at(deadline, node.receive()).await??;
    }
}
