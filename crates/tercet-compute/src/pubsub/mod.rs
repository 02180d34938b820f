//! Pub/Sub: this node's subscriptions, and the bus that carries PUBLISH to the other nodes.

mod bus;
mod feeds;
mod move_policy;
mod outbox;
mod patterns;
mod queue;
mod routes;
mod user_check;

#[cfg(test)]
pub(crate) use {bus::BusMessage, feeds::ShardMessage};

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ahash::HashMap;
use parking_lot::RwLock;
use smallvec::SmallVec;
use tercet_log::{Epoch, NodeId, SLOT_COUNT, Slot, SlotRange};
use tercet_pipeline::MovePolicy;
use tercet_resp::{ReplyWriter, hash_slot};
use tokio::sync::{Notify, watch};

pub(crate) use self::bus::{Bus, PublishScope};
pub(crate) use self::feeds::{FeedRequest, receive_feed};
use self::move_policy::find_move_policy;
pub(crate) use self::move_policy::may_subscribe_anywhere;
pub(crate) use self::outbox::{Message, Outbox, Publication};
use self::patterns::PatternIndex;
use self::user_check::UserCheck;
pub(crate) use self::user_check::UserSource;
use crate::clients::Client;
use crate::long_names::{filter_patterns, is_long_name};
use crate::replica_endpoint::EndpointRole;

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
}

/// Most names and subscriber lists are inline, so a lookup has two cache misses instead of four.
type Name = SmallVec<[u8; 32]>;
/// Sorted by client ID.
type Subscribers = SmallVec<[Arc<Client>; 1]>;
/// The result of [`Subscriptions::find_slow_matches`]. With `None`, delivery matches every pattern.
type SlowMatches = Option<Vec<Vec<u8>>>;

#[derive(Default)]
struct Registry {
    /// Indexed by [`ChannelKind`].
    channels: [HashMap<Name, Subscribers>; 3],
    /// Losing a slot touches no other slot's channels.
    shard_channels: BTreeSet<(Slot, Name)>,
    patterns: PatternIndex,
}

impl Registry {
    fn get_subscribers(&self, kind: ChannelKind, channel: &[u8]) -> &[Arc<Client>] {
        self.channels[kind as usize].get(channel).map_or(&[], |subscribers| subscribers)
    }

    fn find_patterns<'a>(
        &'a self,
        channel: &'a [u8],
        slow_matches: &'a SlowMatches,
    ) -> impl Iterator<Item = &'a [u8]> {
        let slow_patterns = slow_matches.iter().flatten().map(Vec::as_slice);
        self.patterns.find_matches(channel, slow_matches.is_none()).chain(slow_patterns)
    }
}

struct SlotEpochs(Box<[AtomicU32]>);

impl Default for SlotEpochs {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// Messages are delivered under the read lock, so none follows an unsubscription.
    registry: RwLock<Registry>,
    /// The last epoch in which this node served each slot.
    served_epochs: SlotEpochs,
    /// The highest epoch of a delivered shard message.
    delivered_epochs: SlotEpochs,
    /// Notified when a shard channel may have subscribers although its slot is not served here.
    pub has_foreign_channel: Notify,
    pub user_check: UserCheck,
    /// Counts the subscriptions to such channels.
    pub last_subscription_number: AtomicU64,
    /// By node, the last of those numbers that its feed covers.
    pub feed_confirmations: watch::Sender<BTreeMap<NodeId, u64>>,
}

impl Subscriptions {
    pub fn subscribe(&self, kind: ChannelKind, channel: &[u8], client: &Arc<Client>) {
        let registry = &mut *self.registry.write();
        if !client.subscriptions.lock()[kind as usize].insert(channel.to_vec()) {
            return;
        }
        client.subscription_bytes.fetch_add(estimate_subscription_bytes(channel), Relaxed);
        let subscribers = registry.channels[kind as usize].entry(channel.into()).or_default();
        subscribers.insert(find_index(subscribers, client), client.clone());
        match (kind, subscribers.len()) {
            (ChannelKind::Pattern, 1) => registry.patterns.insert(channel),
            (ChannelKind::Shard, 1) => {
                registry.shard_channels.insert((hash_slot(channel), channel.into()));
            }
            _ => {}
        }
    }

    pub fn unsubscribe(&self, kind: ChannelKind, channel: &[u8], client: &Client) {
        let registry = &mut *self.registry.write();
        if !remove_from_client(client, kind, channel) {
            return;
        }
        let channels = &mut registry.channels[kind as usize];
        let subscribers = channels.get_mut(channel).expect("the client is subscribed");
        subscribers.remove(find_index(subscribers, client));
        if !subscribers.is_empty() {
            return;
        }
        channels.remove(channel);
        match kind {
            ChannelKind::Global => {}
            ChannelKind::Pattern => registry.patterns.remove(channel),
            ChannelKind::Shard => {
                registry.shard_channels.remove(&(hash_slot(channel), channel.into()));
            }
        }
    }

    /// Applies each [`MovePolicy`] to the shard channels of a slot that is not served here.
    pub fn remove_slot(&self, slot: Slot, is_draining: bool) {
        let Registry { channels, shard_channels, .. } = &mut *self.registry.write();
        let channels = &mut channels[ChannelKind::Shard as usize];
        let range = (slot, Name::new())..(slot + 1, Name::new());
        let emptied_channels = shard_channels.extract_if(range, |(_, channel)| {
            let subscribers = channels.get_mut(channel).expect("the channel has subscribers");
            subscribers.retain(|client| !try_end_subscription(client, channel, is_draining));
            subscribers.is_empty() && channels.remove(channel).is_some()
        });
        emptied_channels.for_each(drop);
    }

    /// The slots of `range` that have shard channels, in ascending order.
    pub fn list_subscribed_slots(&self, range: SlotRange) -> Vec<Slot> {
        let find_slot = |first: Slot| {
            let slot = self.registry.read().shard_channels.range((first, Name::new())..).next()?.0;
            (slot <= range.last).then_some(slot)
        };
        std::iter::successors(find_slot(range.first), |slot| find_slot(slot + 1)).collect()
    }

    /// If some patterns are slow for `channel`, finds those that match on another thread.
    pub async fn find_slow_matches(&self, channel: &[u8]) -> SlowMatches {
        if !is_long_name(channel) {
            return None;
        }
        let patterns = self.registry.read().patterns.copy_slow_candidates(channel);
        if patterns.is_empty() {
            return None;
        }
        Some(Box::pin(filter_patterns(patterns, channel.to_vec())).await)
    }

    /// Delivers to this node's channel and pattern subscribers, and returns their number.
    pub fn deliver(&self, channel: &[u8], payload: &[u8]) -> usize {
        self.deliver_with_matches(channel, payload, None)
    }

    fn deliver_with_matches(&self, channel: &[u8], payload: &[u8], matches: SlowMatches) -> usize {
        let registry = self.registry.read();
        let subscribers = registry.get_subscribers(ChannelKind::Global, channel);
        let mut receiver_count = push_to_all(subscribers, &[b"message", channel, payload]);
        for pattern in registry.find_patterns(channel, &matches) {
            let subscribers = registry.get_subscribers(ChannelKind::Pattern, pattern);
            receiver_count += push_to_all(subscribers, &[b"pmessage", pattern, channel, payload]);
        }
        receiver_count
    }

    /// Call before `slot` is served.
    pub fn set_served_epoch(&self, slot: Slot, epoch: Epoch) {
        self.served_epochs.0[usize::from(slot)].store(epoch.0, Relaxed);
    }

    fn get_served_epoch(&self, slot: Slot) -> Epoch {
        Epoch(self.served_epochs.0[usize::from(slot)].load(Relaxed))
    }

    /// Drops a message that a slow feed brings after one from a later owner of `slot`.
    pub fn deliver_to_shard(
        &self,
        (slot, epoch): (Slot, Epoch),
        channel: &[u8],
        payload: &[u8],
    ) -> usize {
        let registry = self.registry.read();
        let subscribers = registry.get_subscribers(ChannelKind::Shard, channel);
        let last_epoch = &self.delivered_epochs.0[usize::from(slot)];
        if subscribers.is_empty()
            || (epoch.0 != 0 && last_epoch.fetch_max(epoch.0, Relaxed) > epoch.0)
        {
            return 0;
        }
        push_to_all(subscribers, &[b"smessage", channel, payload])
    }

    pub fn count_subscribers(&self, kind: ChannelKind, channel: &[u8]) -> usize {
        self.registry.read().get_subscribers(kind, channel).len()
    }

    /// What [`Self::deliver`] would return.
    pub async fn count_receivers(&self, channel: &[u8]) -> usize {
        let matches = self.find_slow_matches(channel).await;
        let registry = self.registry.read();
        let count_subscribers = |kind, name| registry.get_subscribers(kind, name).len();
        let patterns = registry.find_patterns(channel, &matches);
        count_subscribers(ChannelKind::Global, channel)
            + patterns.map(|name| count_subscribers(ChannelKind::Pattern, name)).sum::<usize>()
    }

    pub fn count_channels(&self, kind: ChannelKind) -> usize {
        self.registry.read().channels[kind as usize].len()
    }

    /// Cluster clients add up the answers of both ports, so each reports only its own subscribers.
    pub fn count_endpoint_subscribers(
        &self,
        kind: ChannelKind,
        channel: &[u8],
        role: EndpointRole,
    ) -> usize {
        let registry = self.registry.read();
        registry
            .get_subscribers(kind, channel)
            .iter()
            .filter(|client| client.endpoints.role == role)
            .count()
    }

    /// Calls `visit` for each channel that has a subscriber on the port with `role`.
    pub fn visit_channels(
        &self,
        kind: ChannelKind,
        role: EndpointRole,
        mut visit: impl FnMut(&Name),
    ) {
        for (channel, subscribers) in &self.registry.read().channels[kind as usize] {
            if subscribers.iter().any(|client| client.endpoints.role == role) {
                visit(channel);
            }
        }
    }
}

/// Returns whether it has ended the subscription to `channel`, whose slot has moved.
fn try_end_subscription(client: &Client, channel: &[u8], is_draining: bool) -> bool {
    let (kind, policy) = (ChannelKind::Shard, find_move_policy(client));
    if policy == MovePolicy::Keep || (policy == MovePolicy::KeepUntilDrain && !is_draining) {
        return false;
    }
    remove_from_client(client, kind, channel);
    if policy == MovePolicy::CloseConnection {
        client.request_close();
    } else {
        let count = kind.count_subscriptions(client);
        client.push_message(|push| {
            kind.write_confirmation(push, "unsubscribe", Some(channel), count)
        });
    }
    true
}

/// The index that `client` has or would have.
fn find_index(subscribers: &Subscribers, client: &Client) -> usize {
    subscribers.partition_point(|other| other.id < client.id)
}

fn remove_from_client(client: &Client, kind: ChannelKind, channel: &[u8]) -> bool {
    let was_subscribed = client.subscriptions.lock()[kind as usize].remove(channel);
    if was_subscribed {
        client.subscription_bytes.fetch_sub(estimate_subscription_bytes(channel), Relaxed);
    }
    was_subscribed
}

/// The client and the registry each hold the name, and an entry for it.
fn estimate_subscription_bytes(channel: &[u8]) -> usize {
    2 * (channel.len() + 64)
}

fn push_to_all(subscribers: &[Arc<Client>], elements: &[&[u8]]) -> usize {
    for client in subscribers {
        client.push_message(|push| {
            push.write_push_header(elements.len());
            elements.iter().for_each(|element| push.write_bulk(element));
        });
    }
    subscribers.len()
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use clap::{Args, Command, FromArgMatches};

    use super::*;
    use crate::client_memory::ClientMemory;
    use crate::clients::{Clients, Endpoints};
    use crate::config::ComputeConfig;
    use crate::replica_endpoint::EndpointRole;

    #[test]
    fn message_of_an_earlier_owner_is_dropped_after_one_of_a_later_owner() {
        let flags = "compute --zone a --listen 127.0.0.1:1 --controllers 127.0.0.1:2".split(' ');
        let matches = ComputeConfig::augment_args(Command::new("compute")).get_matches_from(flags);
        let mut config = ComputeConfig::from_arg_matches(&matches).unwrap();
        crate::memory_plan::apply_memory_plan(&mut config).unwrap();
        let memory = Box::leak(Box::new(ClientMemory::new(&config)));
        let (remote, role) = (([127, 0, 0, 1], 1).into(), EndpointRole::Primary);
        let endpoints = Endpoints { remote, local: remote, file_descriptor: -1, role };
        let client = Clients::default().register(&config, memory, endpoints, Waker::noop().clone());
        let subscriptions = Subscriptions::default();
        subscriptions.subscribe(ChannelKind::Shard, b"c", &client);
        let deliver =
            |epoch| subscriptions.deliver_to_shard((hash_slot(b"c"), Epoch(epoch)), b"c", b"");
        // An older release sends epoch 0.
        assert_eq!([1, 1, 2, 1, 0, 2].map(deliver), [1, 1, 1, 0, 1, 1]);
    }
}
