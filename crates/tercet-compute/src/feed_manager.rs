//! Keeps a feed from each node that owns, or is about to own, a slot with subscribers on this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_log::{NodeId, Slot};
use tercet_resp::hash_slot;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::pubsub::{FeedRequest, receive_feed};

/// Bounds the time spent on a stream of subscriptions.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(5);
/// Nothing reports the end of a subscription, so feeds are checked this often.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// An owner that has failed publishes nothing, and one of an older release confirms nothing.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn maintain_feeds(node: &'static Node) {
    let (mut topologies, subscriptions) =
        (node.controller.watch_topology(), &node.slots.subscriptions);
    let mut feeds = BTreeMap::new();
    loop {
        let topology = topologies.borrow_and_update().clone();
        let subscription_number = subscriptions.last_subscription_number.load(Acquire);
        let mut old_feeds = std::mem::take(&mut feeds);
        for (id, slots) in select_feeds(node, &topology) {
            let Some(peer) = topology.compute_nodes.get(&id) else { continue };
            let (sender, task) = old_feeds.remove(&peer.incarnation).unwrap_or_else(|| {
                let (sender, receiver) = watch::channel(FeedRequest::default());
                let (network, address) = (node.network.clone(), (id, peer.bus_address.clone()));
                (
                    sender,
                    tokio::spawn(receive_feed(network, address, subscriptions.clone(), receiver)),
                )
            });
            let request = FeedRequest { slots, subscription_number };
            if *sender.borrow() != request {
                sender.send_replace(request);
            }
            feeds.insert(peer.incarnation, (sender, task));
        }
        old_feeds.into_values().for_each(|(_, task)| task.abort());
        sleep(MIN_UPDATE_INTERVAL).await;
        tokio::select! {
            Ok(()) = topologies.changed() => {}
            () = subscriptions.has_foreign_channel.notified() => {}
            () = sleep(MAX_UPDATE_INTERVAL), if !feeds.is_empty() => {}
        }
    }
}

/// Call after a subscription to `channels`. Waits until their owners send their messages here.
pub(crate) async fn await_feeds(node: &Node, channels: &[&[u8]]) {
    let (topology, subscriptions) = (node.controller.get_topology(), &node.slots.subscriptions);
    let slots = channels.iter().map(|channel| hash_slot(channel));
    let foreign_slots = slots.filter(|&slot| !node.slots.is_served(slot));
    let mut owners =
        BTreeSet::from_iter(foreign_slots.filter_map(|slot| node.find_owner(&topology, slot)));
    owners.remove(&node.ownership.node_id);
    if owners.is_empty() {
        return;
    }
    let number = subscriptions.last_subscription_number.fetch_add(1, Release) + 1;
    subscriptions.has_foreign_channel.notify_one();
    let mut confirmations = subscriptions.feed_confirmations.subscribe();
    let confirmation =
        confirmations.wait_for(|numbers| owners.iter().all(|id| numbers.get(id) >= Some(&number)));
    _ = timeout(CONFIRMATION_TIMEOUT, confirmation).await;
}

/// Also ends the subscriptions of slots that have left. That waits for a map which names the new
/// owner, because a client that reloads an unchanged one does not subscribe again.
fn select_feeds(node: &Node, topology: &Topology) -> BTreeMap<NodeId, BTreeSet<Slot>> {
    let (own_id, subscriptions) = (node.ownership.node_id, &node.slots.subscriptions);
    let is_draining = topology.compute_nodes.get(&own_id).is_some_and(|entry| entry.is_draining);
    let mut feeds = BTreeMap::<_, BTreeSet<_>>::new();
    for (range, placement) in topology.slots.ranges() {
        // A feed from the target starts before the handoff, so that no message is lost.
        let candidates = [
            placement.advertised_owner.map(|owner| owner.node),
            Some(placement.assigned_owner.node),
            placement.handoff.map(|handoff| handoff.target),
        ];
        let sources = Vec::from_iter(candidates.into_iter().flatten().filter(|&id| id != own_id));
        if sources.is_empty() {
            continue;
        }
        for slot in subscriptions.list_subscribed_slots(*range) {
            if !node.slots.is_served(slot) && node.find_redirect(slot).is_some() {
                subscriptions.remove_slot(slot, is_draining);
            }
            sources.iter().for_each(|&id| _ = feeds.entry(id).or_default().insert(slot));
        }
    }
    feeds
}
