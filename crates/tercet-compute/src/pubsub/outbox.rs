//! Pub/Sub messages that wait for a commit (I1): keyspace events, and PUBLISH in a transaction or
//! script. Those of one slot are published in log order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use ahash::HashMap;
use parking_lot::Mutex;
use tercet_commands::EventSink;
use tercet_log::Slot;

use super::{Bus, PublishScope};
use crate::commit_dependency::{CommitDependency, Confirmation};
use crate::replication::SlotLog;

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

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Moves the events of `sink` to `messages`.
    pub fn convert_events(sink: &mut EventSink, messages: &mut Vec<Self>) {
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
    pub fn publish_after_commit(
        &'static self,
        bus: &'static Bus,
        log: Option<&Arc<SlotLog>>,
        confirmation: Option<Confirmation>,
        messages: Vec<Message>,
    ) {
        let Some(log) = log else { return publish_messages(bus, &messages) };
        let dependency = CommitDependency {
            log: log.clone(),
            lsn: log.last_lsn(),
            is_write: false,
            confirmation,
        };
        let mut queues = self.queues.lock();
        match queues.entry(log.slot()) {
            Entry::Occupied(queue) => queue.into_mut().push_back((dependency, messages)),
            Entry::Vacant(_) if dependency.lsn <= log.commit_lsn() && confirmation.is_none() => {
                drop(queues);
                publish_messages(bus, &messages);
            }
            Entry::Vacant(entry) => {
                entry.insert([(dependency, messages)].into());
                tokio::spawn(drain_queue(self, bus, log.slot()));
            }
        }
    }
}

async fn drain_queue(outbox: &Outbox, bus: &Bus, slot: Slot) {
    let pop_entry = || {
        let mut queues = outbox.queues.lock();
        let entry = queues.get_mut(&slot)?.pop_front();
        if entry.is_none() {
            queues.remove(&slot);
        }
        entry
    };
    while let Some((dependency, messages)) = pop_entry() {
        if dependency.wait_for_commit().await.is_ok() {
            publish_messages(bus, &messages);
        }
    }
}

fn publish_messages(bus: &Bus, messages: &[Message]) {
    for Message { scope, bytes, channel_length } in messages {
        let (channel, payload) = bytes.split_at(*channel_length);
        bus.publish(*scope, channel, payload);
    }
}
