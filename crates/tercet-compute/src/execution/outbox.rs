//! Pub/Sub messages that wait for a commit (I1): keyspace events, and PUBLISH in a transaction or
//! script. Those of one slot are published in log order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use ahash::HashMap;
use parking_lot::Mutex;
use tercet_commands::EventSink;
use tercet_log::Slot;

use super::CommitDependency;
use crate::node::Node;
use crate::replication::SlotLog;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PublishScope {
    Node,
    Cluster,
    Shard,
}

impl PublishScope {
    /// Returns the number of receivers on this node.
    pub fn publish(self, node: &Node, channel: &[u8], payload: &[u8]) -> usize {
        match self {
            Self::Shard => return node.slots.subscriptions.deliver_to_shard(channel, payload),
            Self::Cluster => node.bus.broadcast(channel, payload),
            Self::Node => {}
        }
        node.slots.subscriptions.deliver(channel, payload)
    }
}

pub(crate) struct Message {
    scope: PublishScope,
    /// The channel, then the payload.
    bytes: Vec<u8>,
    channel_length: usize,
}

impl Message {
    pub fn new(scope: PublishScope, channel: &[u8], payload: &[u8]) -> Self {
        Self { scope, bytes: [channel, payload].concat(), channel_length: channel.len() }
    }

    /// Moves the events of `sink` to `messages`.
    pub(super) fn convert_events(sink: &mut EventSink, messages: &mut Vec<Self>) {
        for event in sink.events.drain(..) {
            event.visit_messages(sink.setting, |channel, payload| {
                messages.push(Self::new(PublishScope::Node, channel, payload));
            });
        }
    }
}

type Queue = VecDeque<(CommitDependency, Vec<Message>)>;

/// A slot has a queue exactly while a task is publishing its messages.
#[derive(Default)]
pub(crate) struct Outbox {
    queues: Mutex<HashMap<Slot, Queue>>,
}

impl Outbox {
    /// Call under the lock of the slot of `log`.
    pub(super) fn publish_after_commit(
        node: &'static Node,
        log: Option<&Arc<SlotLog>>,
        messages: Vec<Message>,
    ) {
        let Some(log) = log else { return publish_messages(node, &messages) };
        let dependency =
            CommitDependency { log: log.clone(), lsn: log.last_lsn(), is_write: false };
        let mut queues = node.outbox.queues.lock();
        match queues.entry(log.slot()) {
            Entry::Occupied(queue) => queue.into_mut().push_back((dependency, messages)),
            Entry::Vacant(_) if dependency.lsn <= log.commit_lsn() => {
                drop(queues);
                publish_messages(node, &messages);
            }
            Entry::Vacant(entry) => {
                entry.insert([(dependency, messages)].into());
                tokio::spawn(drain_queue(node, log.slot()));
            }
        }
    }
}

async fn drain_queue(node: &'static Node, slot: Slot) {
    let pop_entry = || {
        let mut queues = node.outbox.queues.lock();
        let entry = queues.get_mut(&slot)?.pop_front();
        if entry.is_none() {
            queues.remove(&slot);
        }
        entry
    };
    while let Some((dependency, messages)) = pop_entry() {
        if dependency.wait_for_commit().await.is_ok() {
            publish_messages(node, &messages);
        }
    }
}

fn publish_messages(node: &Node, messages: &[Message]) {
    for Message { scope, bytes, channel_length } in messages {
        let (channel, payload) = bytes.split_at(*channel_length);
        scope.publish(node, channel, payload);
    }
}
