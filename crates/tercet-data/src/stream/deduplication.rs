//! The message IDs by which `XADD IDMP` recognizes a repeated request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::StreamId;

/// Estimates of the tree nodes, without the names.
const PRODUCER_OVERHEAD_BYTES: usize = 900;
const MESSAGE_OVERHEAD_BYTES: usize = 140;

type Name = Arc<[u8]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DeduplicationLimits {
    /// Counted from the time in the entry's ID.
    pub duration_seconds: u64,
    /// For each producer.
    pub max_message_count: u64,
}

impl DeduplicationLimits {
    pub const DURATION_SECONDS: RangeInclusive<u64> = 1..=86_400;
    pub const MESSAGE_COUNTS: RangeInclusive<u64> = 1..=10_000;
}

/// Logged deltas rely on these values, so they cannot change.
impl Default for DeduplicationLimits {
    fn default() -> Self {
        Self { duration_seconds: 100, max_message_count: 100 }
    }
}

/// Totals since the stream was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct MessageCounts {
    pub recorded_count: u64,
    pub duplicate_count: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Producer {
    entry_ids: BTreeMap<Name, StreamId>,
    messages: BTreeSet<(StreamId, Name)>,
    message_bytes: usize,
}

impl Producer {
    /// Returns each message ID with the ID of its entry, oldest first.
    pub fn iter_messages(&self) -> impl ExactSizeIterator<Item = (&[u8], StreamId)> {
        self.messages.iter().map(|(id, message)| (&**message, *id))
    }

    fn insert_message(&mut self, message: Name, id: StreamId) {
        match self.entry_ids.insert(message.clone(), id) {
            Some(old_id) => _ = self.messages.remove(&(old_id, message.clone())),
            None => self.message_bytes += message.len() + MESSAGE_OVERHEAD_BYTES,
        }
        self.messages.insert((id, message));
    }

    fn remove_oldest_message(&mut self) {
        if let Some((_, message)) = self.messages.pop_first() {
            self.entry_ids.remove(&message);
            self.message_bytes -= message.len() + MESSAGE_OVERHEAD_BYTES;
        }
    }
}

/// It can hold expired messages, because only a delta removes them.
#[derive(Clone, Debug, Default)]
pub struct Deduplication {
    limits: DeduplicationLimits,
    pub counts: MessageCounts,
    /// No producer is empty.
    producers: BTreeMap<Name, Producer>,
    /// The ID of each producer's oldest entry.
    oldest_ids: BTreeSet<(StreamId, Name)>,
    heap_bytes: usize,
}

impl Deduplication {
    pub fn get_limits(&self) -> DeduplicationLimits {
        self.limits
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of::<Self>() + self.heap_bytes
    }

    pub fn get_producers(&self) -> &BTreeMap<Name, Producer> {
        &self.producers
    }

    /// Returns the time from which an entry's message still counts at `now_ms`.
    pub fn get_window_start_ms(&self, now_ms: u64) -> u64 {
        (now_ms + 1).saturating_sub(self.limits.duration_seconds * 1000)
    }

    pub fn find_entry_id(&self, producer: &[u8], message: &[u8], now_ms: u64) -> Option<StreamId> {
        let id = *self.producers.get(producer)?.entry_ids.get(message)?;
        (id.milliseconds >= self.get_window_start_ms(now_ms)).then_some(id)
    }

    pub fn has_message_before(&self, time_ms: u64) -> bool {
        self.oldest_ids.first().is_some_and(|(id, _)| id.milliseconds < time_ms)
    }

    /// Also removes all messages. Returns `None` if a limit is out of its range.
    pub(super) fn set_limits(&mut self, limits: DeduplicationLimits) -> Option<()> {
        let is_valid = DeduplicationLimits::DURATION_SECONDS.contains(&limits.duration_seconds)
            && DeduplicationLimits::MESSAGE_COUNTS.contains(&limits.max_message_count);
        is_valid.then(|| *self = Self { limits, counts: self.counts, ..Self::default() })
    }

    pub(super) fn record_message(&mut self, producer: &[u8], message: &[u8], id: StreamId) {
        let max_count = self.limits.max_message_count as usize;
        self.counts.recorded_count = self.counts.recorded_count.wrapping_add(1);
        self.update_producer(producer, |producer| {
            producer.insert_message(message.into(), id);
            if producer.messages.len() > max_count {
                producer.remove_oldest_message();
            }
        });
    }

    pub(super) fn remove_messages(&mut self, before_ms: u64, max_count: usize) {
        for _ in 0..max_count {
            match self.oldest_ids.first().cloned() {
                Some((id, name)) if id.milliseconds < before_ms => {
                    self.update_producer(&name, Producer::remove_oldest_message)
                }
                _ => return,
            }
        }
    }

    /// Runs `update` on a producer, and maintains `oldest_ids` and `heap_bytes`.
    fn update_producer(&mut self, name: &[u8], update: impl FnOnce(&mut Producer)) {
        let (name, mut producer) =
            self.producers.remove_entry(name).unwrap_or_else(|| (name.into(), Producer::default()));
        let overhead_bytes = name.len() + PRODUCER_OVERHEAD_BYTES;
        if let Some((id, _)) = producer.messages.first() {
            self.oldest_ids.remove(&(*id, name.clone()));
            self.heap_bytes -= overhead_bytes + producer.message_bytes;
        }
        update(&mut producer);
        if let Some((id, _)) = producer.messages.first() {
            self.oldest_ids.insert((*id, name.clone()));
            self.heap_bytes += overhead_bytes + producer.message_bytes;
            self.producers.insert(name, producer);
        }
    }
}
