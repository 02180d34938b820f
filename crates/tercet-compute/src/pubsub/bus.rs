//! Forwards PUBLISH to the other compute nodes, at most once and in order.
//!
//! A node connects to a peer on its first message, so a cluster without PUBLISH has no bus traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_cluster::Topology;
use tercet_log::{Incarnation, NodeId};
use tercet_net::{Connection, Network, Service};
use tokio::task::AbortHandle;

use super::Subscriptions;
use super::feeds::Feeds;
use super::queue::Queue;
use super::routes::{Route, find_direct_route, select_routes};
use tercet_resp::hash_slot;

pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) struct BusMessage {
    publisher: (NodeId, Incarnation),
    /// Increases with each message of the publisher.
    sequence: u64,
    channel: Bytes,
    payload: Bytes,
}

/// Each message comes with whether the peer must relay it.
type Peer = Queue<(Arc<BusMessage>, bool)>;

#[derive(Default)]
struct Outgoing {
    last_sequence: u64,
    peers: BTreeMap<Incarnation, (Route, Arc<Peer>, AbortHandle)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PublishScope {
    Node,
    Cluster,
    Shard,
}

pub(crate) struct Bus {
    network: Network,
    identity: (NodeId, Incarnation),
    subscriptions: Arc<Subscriptions>,
    outgoing: Mutex<Outgoing>,
    pub feeds: Feeds,
    /// The incarnation and sequence of each publisher's last message.
    received: Mutex<BTreeMap<NodeId, (Incarnation, u64)>>,
    /// Messages not sent to a peer because it lagged or was unreachable.
    pub dropped_message_count: AtomicU64,
}

impl Bus {
    pub fn new(
        network: Network,
        identity: (NodeId, Incarnation),
        subscriptions: Arc<Subscriptions>,
    ) -> Self {
        Self {
            network,
            identity,
            subscriptions,
            outgoing: Mutex::default(),
            feeds: Feeds::default(),
            received: Mutex::default(),
            dropped_message_count: AtomicU64::new(0),
        }
    }

    /// [`Self::publish`], except that another thread matches a long `channel`.
    pub async fn match_and_publish(
        &self,
        scope: PublishScope,
        channel: &[u8],
        payload: &[u8],
    ) -> usize {
        if scope == PublishScope::Shard {
            return self.publish(scope, channel, payload);
        }
        let matches = self.subscriptions.find_slow_matches(channel).await;
        if scope == PublishScope::Cluster {
            self.broadcast(channel, payload);
        }
        self.subscriptions.deliver_with_matches(channel, payload, matches)
    }

    /// Returns the number of receivers on this node.
    pub fn publish(&self, scope: PublishScope, channel: &[u8], payload: &[u8]) -> usize {
        match scope {
            PublishScope::Shard => {
                let slot = hash_slot(channel);
                let origin = (slot, self.subscriptions.get_served_epoch(slot));
                let users_revision = self.subscriptions.user_check.get_revision();
                if let dropped_count @ 1.. =
                    self.feeds.enqueue_message(origin, channel, payload, users_revision)
                {
                    self.dropped_message_count.fetch_add(dropped_count as u64, Relaxed);
                }
                return self.subscriptions.deliver_to_shard(origin, channel, payload);
            }
            PublishScope::Cluster => self.broadcast(channel, payload),
            PublishScope::Node => {}
        }
        self.subscriptions.deliver(channel, payload)
    }

    fn broadcast(&self, channel: &[u8], payload: &[u8]) {
        let outgoing = &mut *self.outgoing.lock();
        if outgoing.peers.is_empty() {
            return;
        }
        outgoing.last_sequence += 1;
        let message = Arc::new(BusMessage {
            publisher: self.identity,
            sequence: outgoing.last_sequence,
            channel: Bytes::copy_from_slice(channel),
            payload: Bytes::copy_from_slice(payload),
        });
        self.enqueue_message(outgoing, &message, |_| true);
    }

    fn enqueue_message(
        &self,
        outgoing: &Outgoing,
        message: &Arc<BusMessage>,
        is_selected: fn(Route) -> bool,
    ) {
        let message_bytes = size_of::<BusMessage>() + message.channel.len() + message.payload.len();
        for (route, peer, _) in outgoing.peers.values().filter(|entry| is_selected(entry.0)) {
            if !peer.try_push((message.clone(), *route == Route::Relay), message_bytes) {
                self.dropped_message_count.fetch_add(1, Relaxed);
            }
        }
    }

    /// Keeps one sender task, on the current runtime, for each route.
    pub fn update_peers(&'static self, topology: &Topology) {
        let (own_id, nodes) = (self.identity.0, &topology.compute_nodes);
        let up_peers = nodes.iter().filter(|(id, peer)| **id != own_id && !peer.is_down);
        let up_peers = Vec::from_iter(up_peers.map(|(&id, _)| id));
        let mut routes = select_routes(own_id, &up_peers);
        // A node that cannot reach storage is down, but may still have subscribers. It never relays.
        let down_peers = nodes.iter().filter(|(id, peer)| **id != own_id && peer.is_down);
        routes.extend(
            down_peers
                .filter_map(|(&id, _)| Some((id, find_direct_route(own_id, id, up_peers.len())?))),
        );
        let mut outgoing = self.outgoing.lock();
        let mut old_peers = std::mem::take(&mut outgoing.peers);
        for (id, route) in routes {
            let incarnation = nodes[&id].incarnation;
            let (_, peer, task) = old_peers.remove(&incarnation).unwrap_or_else(|| {
                let peer = Arc::new(Peer::default());
                let task =
                    tokio::spawn(run_sender(self, peer.clone(), nodes[&id].bus_address.clone()));
                (route, peer, task.abort_handle())
            });
            outgoing.peers.insert(incarnation, (route, peer, task));
        }
        old_peers.into_values().for_each(|(_, _, task)| task.abort());
    }

    async fn handle_message(&self, message: &Arc<BusMessage>, must_relay: bool) {
        let matches = self.subscriptions.find_slow_matches(&message.channel).await;
        let (publisher, incarnation) = message.publisher;
        let mut received = self.received.lock();
        let last = received.entry(publisher).or_default();
        // When a relay is replaced, a message can arrive after a later one.
        if last.0 == incarnation && last.1 >= message.sequence {
            self.dropped_message_count.fetch_add(1, Relaxed);
            return;
        }
        *last = (incarnation, message.sequence);
        self.subscriptions.deliver_with_matches(&message.channel, &message.payload, matches);
        if must_relay {
            self.enqueue_message(&self.outgoing.lock(), message, |route| {
                route == Route::GroupMember
            });
        }
    }

    pub async fn run_receiver(&self, mut connection: Connection) {
        let (user_check, mut confirmed_revision) = (&self.subscriptions.user_check, 0);
        while let Ok((message, must_relay, users_revision)) = connection.receive().await {
            if user_check.admit_message(users_revision, &mut confirmed_revision).await {
                self.handle_message(&message, must_relay).await;
            } else {
                self.dropped_message_count.fetch_add(1, Relaxed);
            }
        }
    }
}

async fn run_sender(bus: &Bus, peer: Arc<Peer>, address: String) {
    loop {
        peer.has_messages.notified().await;
        if let Err(error) = send_messages(bus, &peer, &address).await {
            tracing::debug!(address, %error, "the Pub/Sub connection failed");
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn send_messages(bus: &Bus, peer: &Peer, address: &str) -> std::io::Result<()> {
    let mut connection = bus.network.connect(address, Service::Bus).await.inspect_err(|_| {
        bus.dropped_message_count.fetch_add(peer.take_messages().len() as u64, Relaxed);
    })?;
    loop {
        for (message, must_relay) in peer.take_messages() {
            let users_revision = bus.subscriptions.user_check.get_revision();
            connection.sender.enqueue(&(message, must_relay, users_revision))?;
        }
        connection.sender.flush().await?;
        tokio::select! {
            () = peer.has_messages.notified() => {}
            // The peer sends nothing, so this detects a closed connection before it loses a message.
            result = connection.receiver.receive::<()>() => return result,
        }
    }
}
