//! Forwards PUBLISH to the other compute nodes, at most once and in order.
//!
//! A node connects to a peer on its first message, so a cluster without PUBLISH has no bus traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tercet_cluster::Topology;
use tercet_log::Incarnation;
use tercet_net::{Listener, Service};
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::node::Node;

const MAX_QUEUE_BYTES: usize = 64 << 20;
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct BusMessage {
    channel: Bytes,
    payload: Bytes,
}

#[derive(Default)]
struct Queue {
    messages: Vec<Arc<BusMessage>>,
    size_bytes: usize,
}

#[derive(Default)]
struct Peer {
    queue: Mutex<Queue>,
    has_messages: Notify,
}

#[derive(Default)]
pub(crate) struct Bus {
    peers: RwLock<BTreeMap<Incarnation, (Arc<Peer>, AbortHandle)>>,
    /// Messages not sent to a peer because it lagged or was unreachable.
    pub dropped_message_count: AtomicU64,
}

impl Bus {
    pub fn broadcast(&self, channel: &[u8], payload: &[u8]) {
        let peers = self.peers.read();
        if peers.is_empty() {
            return;
        }
        let message = Arc::new(BusMessage {
            channel: Bytes::copy_from_slice(channel),
            payload: Bytes::copy_from_slice(payload),
        });
        for (peer, _) in peers.values() {
            let mut queue = peer.queue.lock();
            if queue.size_bytes > MAX_QUEUE_BYTES {
                self.dropped_message_count.fetch_add(1, Relaxed);
                continue;
            }
            queue.size_bytes += size_of::<BusMessage>() + channel.len() + payload.len();
            queue.messages.push(message.clone());
            if queue.messages.len() == 1 {
                peer.has_messages.notify_one();
            }
        }
    }

    /// Keeps one sender task, on the current runtime, for each other node that is up.
    pub fn update_peers(&self, node: &'static Node, topology: &Topology) {
        let addresses: BTreeMap<_, _> = (topology.compute_nodes.iter())
            .filter(|(id, peer)| **id != node.ownership.node_id && !peer.is_down)
            .map(|(_, peer)| (peer.incarnation, &peer.bus_address))
            .collect();
        let mut peers = self.peers.write();
        let removed = peers.extract_if(.., |incarnation, _| !addresses.contains_key(incarnation));
        removed.for_each(|(_, (_, task))| task.abort());
        for (incarnation, address) in addresses {
            peers.entry(incarnation).or_insert_with(|| {
                let peer = Arc::new(Peer::default());
                let task = tokio::spawn(run_sender(node, peer.clone(), address.clone()));
                (peer, task.abort_handle())
            });
        }
    }

    pub async fn run_receiver(node: &'static Node, mut listener: Listener) {
        loop {
            let (preamble, mut connection) = listener.accept().await;
            if preamble.service != Service::Bus {
                continue;
            }
            tokio::spawn(async move {
                while let Ok(BusMessage { channel, payload }) = connection.receive().await {
                    node.slots.subscriptions.deliver(&channel, &payload);
                }
            });
        }
    }
}

async fn run_sender(node: &'static Node, peer: Arc<Peer>, address: String) {
    loop {
        peer.has_messages.notified().await;
        if let Err(error) = send_messages(node, &peer, &address).await {
            tracing::debug!(address, %error, "the Pub/Sub connection failed");
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn send_messages(node: &Node, peer: &Peer, address: &str) -> std::io::Result<()> {
    let take_messages = || std::mem::take(&mut *peer.queue.lock()).messages;
    let mut connection = node.network.connect(address, Service::Bus).await.inspect_err(|_| {
        node.bus.dropped_message_count.fetch_add(take_messages().len() as u64, Relaxed);
    })?;
    loop {
        take_messages().iter().try_for_each(|message| connection.sender.enqueue(message))?;
        connection.sender.flush().await?;
        tokio::select! {
            () = peer.has_messages.notified() => {}
            // The peer sends nothing, so this detects a closed connection before it loses a message.
            result = connection.receiver.receive::<()>() => return result,
        }
    }
}
