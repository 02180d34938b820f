//! Pub/Sub messages that wait for a commit (I1): keyspace events, and PUBLISH in a transaction or
//! script. Those of one slot are published in log order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;

use ahash::HashMap;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tercet_commands::EventSink;
use tercet_log::Slot;
use tokio::sync::SetOnce;

use super::{Bus, PublishScope};
use crate::clients::Client;
use crate::commit_dependency::{CommitDependency, Confirmation};
use crate::replication::SlotLog;

pub(crate) struct Message {
    scope: PublishScope,
    /// The channel, then the payload.
    bytes: Vec<u8>,
    channel_length: usize,
    /// `None` for a keyspace event.
    publication: Option<Arc<Publication>>,
}

/// The messages of one transaction or script. Its client publishes no others while this exists.
pub(crate) struct Publication {
    client: Arc<Client>,
    /// Whether the client's earlier writes have committed, once that is known.
    is_permitted: SetOnce<bool>,
    /// The tasks that start with these messages. They usually need no wait after the decision, and
    /// running them then lets the client's pipeline continue in the same turn.
    tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
}

impl Publication {
    pub fn new(client: Arc<Client>) -> Self {
        client.set_publishing(true);
        Self { client, is_permitted: SetOnce::new(), tasks: Mutex::default() }
    }

    pub fn decide(&self, is_permitted: bool) {
        self.is_permitted.set(is_permitted).expect("a publication is decided once");
        for mut task in std::mem::take(&mut *self.tasks.lock()) {
            if task.as_mut().now_or_never().is_none() {
                tokio::spawn(task);
            }
        }
    }

    /// Permits the messages if all `writes` commit.
    pub fn decide_after(self: Arc<Self>, writes: Vec<CommitDependency>) {
        if writes.is_empty() {
            return self.decide(true);
        }
        tokio::spawn(async move {
            let commits = try_join_all(writes.iter().map(CommitDependency::wait_for_commit));
            self.decide(commits.await.is_ok());
        });
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        self.client.set_publishing(false);
    }
}

impl Message {
    pub fn new(
        scope: PublishScope,
        channel: &[u8],
        payload: &[u8],
        publication: Option<Arc<Publication>>,
    ) -> Self {
        let bytes = [channel, payload].concat();
        Self { scope, bytes, channel_length: channel.len(), publication }
    }

    pub fn is_from_client(&self) -> bool {
        self.publication.is_some()
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Moves the events of `sink` to `messages`.
    pub fn convert_events(sink: &mut EventSink, messages: &mut Vec<Self>) {
        for event in sink.events.drain(..) {
            event.visit_messages(sink.setting, |channel, payload| {
                messages.push(Self::new(PublishScope::Node, channel, payload, None));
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
        let publication = messages.iter().find_map(|message| message.publication.clone());
        let Some(log) = log else {
            return start_task(publication, publish_messages(bus, None, messages));
        };
        let dependency = CommitDependency {
            log: log.clone(),
            lsn: log.last_lsn(),
            is_write: false,
            confirmation,
        };
        let mut queues = self.queues.lock();
        match queues.entry(log.slot()) {
            Entry::Occupied(queue) => queue.into_mut().push_back((dependency, messages)),
            Entry::Vacant(entry) => {
                entry.insert([(dependency, messages)].into());
                start_task(publication, drain_queue(self, bus, log.slot()));
            }
        }
    }
}

/// `publication` is undecided, because its transaction or script has not ended.
fn start_task(
    publication: Option<Arc<Publication>>,
    task: impl Future<Output = ()> + Send + 'static,
) {
    match publication {
        Some(publication) => publication.tasks.lock().push(task.boxed()),
        None => drop(tokio::spawn(task)),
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
            publish_messages(bus, Some(dependency.log), messages).await;
        }
    }
}

async fn publish_messages(bus: &Bus, log: Option<Arc<SlotLog>>, messages: Vec<Message>) {
    for Message { scope, bytes, channel_length, publication } in &messages {
        if let Some(publication) = publication
            && !*publication.is_permitted.wait().await
        {
            continue;
        }
        let (channel, payload) = bytes.split_at(*channel_length);
        let mut delivery = pin!(bus.match_and_publish(*scope, channel, payload));
        if delivery.as_mut().now_or_never().is_none() {
            // The queue has no limit, so the slot must add no events during a slow pattern match.
            let _suspension = log.as_ref().map(|log| log.suspend_commands());
            delivery.await;
        }
    }
}
