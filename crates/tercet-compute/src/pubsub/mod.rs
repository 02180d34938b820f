//! Pub/Sub: this node's subscriptions, and the bus that carries PUBLISH to the other nodes.

mod bus;
mod routes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ahash::HashMap;
use parking_lot::RwLock;
use tercet_commands::matches_glob;
use tercet_log::Slot;
use tercet_resp::{ReplyWriter, hash_slot};

pub(crate) use self::bus::Bus;
use crate::clients::{Client, ClientId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChannelKind {
    Global,
    Pattern,
    Shard,
}

impl ChannelKind {
    pub const ALL: [Self; 3] = [Self::Global, Self::Pattern, Self::Shard];

    /// Writes the confirmation of `action`, which is `subscribe` or `unsubscribe`.
    pub fn write_confirmation(
        self,
        reply: &mut ReplyWriter,
        action: &str,
        channel: Option<&[u8]>,
        subscription_count: usize,
    ) {
        reply.write_push_header(3);
        reply.write_bulk([["", "p", "s"][self as usize], action].concat());
        reply.write_optional_bulk(channel);
        reply.write_count(subscription_count);
    }

    /// The count that a confirmation reports.
    pub fn count_subscriptions(self, client: &Client) -> usize {
        let [global, pattern, shard] = &*client.subscriptions.lock();
        if self == Self::Shard { shard.len() } else { global.len() + pattern.len() }
    }

    /// Shard channels are grouped by slot, so that losing a slot touches no others.
    fn get_group(self, channel: &[u8]) -> (Self, Slot) {
        (self, if self == Self::Shard { hash_slot(channel) } else { 0 })
    }
}

type Subscribers = BTreeMap<ClientId, Arc<Client>>;
type Channels = HashMap<Vec<u8>, Subscribers>;

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// Messages are delivered under the read lock, so none follows an unsubscription.
    groups: RwLock<BTreeMap<(ChannelKind, Slot), Channels>>,
}

impl Subscriptions {
    pub fn subscribe(&self, kind: ChannelKind, channel: &[u8], client: &Arc<Client>) {
        let mut groups = self.groups.write();
        if client.subscriptions.lock()[kind as usize].insert(channel.to_vec()) {
            client.subscription_count.fetch_add(1, Relaxed);
            let channels = groups.entry(kind.get_group(channel)).or_default();
            channels.entry(channel.to_vec()).or_default().insert(client.id, client.clone());
        }
    }

    pub fn unsubscribe(&self, kind: ChannelKind, channel: &[u8], client: &Client) {
        let mut groups = self.groups.write();
        if !remove_from_client(client, kind, channel) {
            return;
        }
        let channels = groups.get_mut(&kind.get_group(channel)).expect("the client is subscribed");
        let subscribers = channels.get_mut(channel).expect("the client is subscribed");
        subscribers.remove(&client.id);
        if subscribers.is_empty() {
            channels.remove(channel);
        }
    }

    /// Unsubscribes the clients of the slot's shard channels and tells them.
    pub fn remove_slot(&self, slot: Slot) {
        let kind = ChannelKind::Shard;
        let mut groups = self.groups.write();
        for (channel, subscribers) in groups.remove(&(kind, slot)).into_iter().flatten() {
            for client in subscribers.values() {
                remove_from_client(client, kind, &channel);
                let count = kind.count_subscriptions(client);
                client.push_message(|push| {
                    kind.write_confirmation(push, "unsubscribe", Some(&channel), count);
                });
            }
        }
    }

    /// Delivers to this node's channel and pattern subscribers, and returns their number.
    pub fn deliver(&self, channel: &[u8], payload: &[u8]) -> usize {
        let groups = self.groups.read();
        let subscribers = groups.get(&(ChannelKind::Global, 0)).and_then(|all| all.get(channel));
        let mut receiver_count =
            subscribers.map_or(0, |all| push_to_all(all, &[b"message", channel, payload]));
        for (pattern, subscribers) in groups.get(&(ChannelKind::Pattern, 0)).into_iter().flatten() {
            if matches_glob(pattern, channel) {
                receiver_count +=
                    push_to_all(subscribers, &[b"pmessage", pattern, channel, payload]);
            }
        }
        receiver_count
    }

    pub fn deliver_to_shard(&self, channel: &[u8], payload: &[u8]) -> usize {
        let groups = self.groups.read();
        let channels = groups.get(&ChannelKind::Shard.get_group(channel));
        let subscribers = channels.and_then(|channels| channels.get(channel));
        subscribers.map_or(0, |all| push_to_all(all, &[b"smessage", channel, payload]))
    }

    pub fn count_subscribers(&self, kind: ChannelKind, channel: &[u8]) -> usize {
        let groups = self.groups.read();
        let channels = groups.get(&kind.get_group(channel));
        channels.and_then(|channels| channels.get(channel)).map_or(0, Subscribers::len)
    }

    /// What [`Self::deliver`] would return.
    pub fn count_receivers(&self, channel: &[u8]) -> usize {
        let direct_count = self.count_subscribers(ChannelKind::Global, channel);
        let groups = self.groups.read();
        let patterns = groups.get(&(ChannelKind::Pattern, 0)).into_iter().flatten();
        let matches = patterns.filter(|(pattern, _)| matches_glob(pattern, channel));
        direct_count + matches.map(|(_, subscribers)| subscribers.len()).sum::<usize>()
    }

    pub fn count_channels(&self, kind: ChannelKind) -> usize {
        self.groups.read().range((kind, 0)..=(kind, Slot::MAX)).map(|group| group.1.len()).sum()
    }

    pub fn find_channels(&self, kind: ChannelKind, pattern: Option<&[u8]>) -> Vec<Vec<u8>> {
        let groups = self.groups.read();
        let channels = groups.range((kind, 0)..=(kind, Slot::MAX)).flat_map(|group| group.1.keys());
        let is_match = |channel: &&Vec<u8>| pattern.is_none_or(|glob| matches_glob(glob, channel));
        channels.filter(is_match).cloned().collect()
    }
}

fn remove_from_client(client: &Client, kind: ChannelKind, channel: &[u8]) -> bool {
    let was_subscribed = client.subscriptions.lock()[kind as usize].remove(channel);
    client.subscription_count.fetch_sub(was_subscribed.into(), Relaxed);
    was_subscribed
}

fn push_to_all(subscribers: &Subscribers, elements: &[&[u8]]) -> usize {
    for client in subscribers.values() {
        client.push_message(|push| {
            push.write_push_header(elements.len());
            elements.iter().for_each(|element| push.write_bulk(element));
        });
    }
    subscribers.len()
}
