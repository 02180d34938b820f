//! Changes to a stream, encoded with postcard. The encoding is durable: add variants at the end only.

use std::borrow::Cow;

use super::{
    Chunk, ConsumerActivity, ConsumerGroup, DeduplicationLimits, Delivery, GroupPosition,
    MessageCounts, Stream, StreamId, StreamMetadata,
};

/// The most IDs to put in one delta, which keeps its effect small.
pub const MAX_DELTA_ID_COUNT: usize = 1024;
/// The longest name of a group or consumer. The delta of each pending entry repeats both names.
pub const MAX_NAME_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum StreamDelta<'a> {
    /// Adds an entry and advances the metadata. `items` comes from [`super::encode_items`].
    Append {
        id: StreamId,
        #[serde(with = "serde_bytes")]
        items: &'a [u8],
    },
    /// Adds a chunk of a snapshot, leaving the metadata unchanged.
    AppendChunk {
        base_milliseconds: u64,
        appended_count: usize,
        last_appended_id: StreamId,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Removes an existing entry and raises `max_deleted_id`.
    Delete(StreamId),
    /// Removes this many of the oldest entries.
    Trim(usize),
    SetMetadata(StreamMetadata),
    /// Creates the group if necessary.
    SetGroup {
        group: &'a [u8],
        position: GroupPosition,
    },
    DeleteGroup {
        group: &'a [u8],
    },
    /// Creates the consumer if necessary.
    SetConsumer {
        group: &'a [u8],
        consumer: &'a [u8],
        activity: ConsumerActivity,
    },
    /// Removes the consumer and its pending entries.
    DeleteConsumer {
        group: &'a [u8],
        consumer: &'a [u8],
    },
    /// Makes `ids` pending for an existing consumer, taking them from any other.
    Deliver {
        group: &'a [u8],
        consumer: &'a [u8],
        ids: Cow<'a, [StreamId]>,
        delivery: Delivery,
    },
    /// Removes distinct pending entries.
    Acknowledge {
        group: &'a [u8],
        ids: Cow<'a, [StreamId]>,
    },
    /// Also removes all messages. This and the later variants need cluster version 6.
    SetDeduplicationLimits(DeduplicationLimits),
    /// Maps a producer's message ID to an entry, which need not exist, and counts it. Beyond the
    /// producer's limit, removes the message with the lowest entry ID.
    RecordMessage {
        #[serde(with = "serde_bytes")]
        producer: &'a [u8],
        #[serde(with = "serde_bytes")]
        message: &'a [u8],
        id: StreamId,
    },
    /// Removes the messages with the lowest entry IDs among those before a time.
    RemoveMessages {
        before_ms: u64,
        max_count: usize,
    },
    SetMessageCounts(MessageCounts),
}

impl StreamDelta<'_> {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(128)).expect("a delta is serializable")
    }
}

impl Stream {
    /// Applies an encoded delta. Returns `None` if it is malformed or does not fit this stream.
    pub fn apply_delta(&mut self, body: &[u8]) -> Option<()> {
        self.apply(&postcard::from_bytes(body).ok()?)
    }

    /// Applies `delta`. Returns `None` if it does not fit this stream.
    pub fn apply(&mut self, delta: &StreamDelta) -> Option<()> {
        use StreamDelta::*;

        match *delta {
            Append { id, items } => self.append_entry(id, items)?,
            AppendChunk { base_milliseconds, appended_count, last_appended_id, bytes } => {
                self.push_chunk(Chunk::from_bytes(
                    base_milliseconds,
                    appended_count,
                    last_appended_id,
                    bytes,
                )?);
            }
            Delete(id) => {
                self.update_chunk(self.find_chunk_index(id), |chunk| {
                    let index = chunk.iter().position(|entry| entry.id == id)?;
                    chunk.remove_entries(index, 1)
                })?;
                self.metadata.max_deleted_id = id.max(self.metadata.max_deleted_id);
            }
            Trim(count) => {
                let new_length = self.length.checked_sub(count)?;
                while let excess_count @ 1.. = self.length - new_length {
                    self.update_chunk(0, |chunk| {
                        chunk.remove_entries(0, excess_count.min(chunk.length))
                    })?;
                }
            }
            SetMetadata(metadata) => {
                self.metadata = Some(metadata)
                    .filter(|_| Some(metadata.last_id) >= self.get_last_entry_id())?;
            }
            SetGroup { group: name, .. } | SetConsumer { consumer: name, .. }
                if name.len() > MAX_NAME_BYTES =>
            {
                return None;
            }
            SetGroup { group, position } => {
                if !self.groups.contains_key(group) {
                    self.heap_bytes +=
                        group.len() + self.groups.entry(group.into()).or_default().get_heap_bytes();
                }
                self.groups.get_mut(group)?.position = position;
            }
            DeleteGroup { group } => {
                self.heap_bytes -= group.len() + self.groups.remove(group)?.get_heap_bytes()
            }
            SetConsumer { group, consumer, activity } => {
                self.update_group(group, |group| group.set_consumer(consumer, activity))?
            }
            DeleteConsumer { group, consumer } => {
                self.update_group(group, |group| group.delete_consumer(consumer))?
            }
            Deliver { group, consumer, ref ids, delivery } => {
                self.update_group(group, |group| group.deliver_entries(consumer, ids, delivery))?
            }
            Acknowledge { group, ref ids } => {
                self.update_group(group, |group| group.acknowledge_entries(ids))?
            }
            SetDeduplicationLimits(limits) => {
                self.deduplication.get_or_insert_default().set_limits(limits)?
            }
            RecordMessage { producer, message, id } => {
                self.deduplication.get_or_insert_default().record_message(producer, message, id)
            }
            RemoveMessages { before_ms, max_count } => {
                self.deduplication.as_mut()?.remove_messages(before_ms, max_count)
            }
            SetMessageCounts(counts) => self.deduplication.get_or_insert_default().counts = counts,
        }
        Some(())
    }

    /// Calls `emit` with at least one encoded delta. Applied in order, the deltas rebuild this stream.
    pub fn encode_as_deltas(&self, mut emit: impl FnMut(&[u8])) {
        let mut emit_delta = |delta: StreamDelta| emit(&delta.encode());
        // The metadata comes first so that every prefix of the deltas gives a valid stream.
        emit_delta(StreamDelta::SetMetadata(self.metadata));
        for &Chunk { base_milliseconds, appended_count, last_appended_id, ref bytes, .. } in
            self.iter_chunks()
        {
            emit_delta(StreamDelta::AppendChunk {
                base_milliseconds,
                appended_count,
                last_appended_id,
                bytes,
            });
        }
        // Each delta repeats the names, so a snapshot could be far larger than the log that it replaces.
        self.encode_clients(MAX_DELTA_ID_COUNT, emit);
    }

    /// The deltas that rebuild the consumer groups and the producers, with one for each pending entry.
    /// Digests depend on them.
    pub fn encode_clients_as_deltas(&self, emit: impl FnMut(&[u8])) {
        self.encode_clients(1, emit);
    }

    fn encode_clients(&self, max_id_count: usize, mut emit: impl FnMut(&[u8])) {
        let mut emit_delta = |delta: StreamDelta| emit(&delta.encode());
        for (group, state) in &self.groups {
            emit_delta(StreamDelta::SetGroup { group, position: state.position });
            for (consumer, state) in &state.consumers {
                emit_delta(StreamDelta::SetConsumer { group, consumer, activity: state.activity });
            }
            let (mut entries, mut ids) = (state.pending_entries.iter().peekable(), Vec::new());
            while let Some((&id, entry)) = entries.next() {
                let equal_entries =
                    std::iter::from_fn(|| entries.next_if(|(_, next)| *next == entry));
                ids.clear();
                ids.push(id);
                ids.extend(equal_entries.take(max_id_count - 1).map(|(id, _)| id));
                emit_delta(StreamDelta::Deliver {
                    group,
                    consumer: &entry.consumer_name,
                    ids: ids[..].into(),
                    delivery: entry.delivery,
                });
            }
        }
        let Some(state) = self.get_deduplication() else { return };
        emit_delta(StreamDelta::SetDeduplicationLimits(state.get_limits()));
        for (producer, messages) in state.get_producers() {
            for (message, id) in messages.iter_messages() {
                emit_delta(StreamDelta::RecordMessage { producer, message, id });
            }
        }
        emit_delta(StreamDelta::SetMessageCounts(state.counts));
    }

    /// Returns how many bytes of names the effects of [`Self::encode_as_deltas`] have at most, for a
    /// key of `key_bytes`.
    pub fn count_repeated_bytes(&self, key_bytes: usize) -> usize {
        let mut total_bytes = self.chunks.len() * key_bytes;
        for (group, state) in &self.groups {
            let name_bytes = key_bytes + group.len();
            total_bytes += name_bytes;
            for (consumer, state) in &state.consumers {
                total_bytes += (1 + state.pending_ids.len()) * (name_bytes + consumer.len());
            }
        }
        let producers =
            self.get_deduplication().into_iter().flat_map(|state| state.get_producers());
        producers.fold(total_bytes, |total_bytes, (name, producer)| {
            total_bytes + producer.iter_messages().len() * (key_bytes + name.len())
        })
    }

    fn append_entry(&mut self, id: StreamId, items: &[u8]) -> Option<()> {
        if id <= self.metadata.last_id {
            return None;
        }
        if self.chunks.back().is_some_and(|chunk| chunk.has_capacity_for(items)) {
            self.update_last_chunk(|chunk| chunk.append_entry(id, items));
        } else {
            self.update_last_chunk(|chunk| chunk.bytes.shrink_to_fit());
            self.push_chunk(Chunk::new(id, items));
        }
        self.metadata.last_id = id;
        self.metadata.added_count = self.metadata.added_count.wrapping_add(1);
        Some(())
    }

    fn push_chunk(&mut self, chunk: Chunk) {
        self.length += chunk.length;
        self.heap_bytes += chunk.bytes.capacity();
        self.max_block_size.record_block(chunk.bytes.len());
        self.chunks.push_back(chunk);
    }

    fn update_last_chunk(&mut self, update: impl FnOnce(&mut Chunk)) {
        self.update_chunk(self.chunks.len().saturating_sub(1), |chunk| {
            update(chunk);
            Some(())
        });
    }

    /// Runs `update` on a chunk, maintains the totals, and removes the chunk if it is now empty.
    fn update_chunk(
        &mut self,
        index: usize,
        update: impl FnOnce(&mut Chunk) -> Option<()>,
    ) -> Option<()> {
        let chunk = self.chunks.get_mut(index)?;
        let (old_length, old_capacity) = (chunk.length, chunk.bytes.capacity());
        update(chunk)?;
        self.length = self.length - old_length + chunk.length;
        self.heap_bytes -= old_capacity;
        if chunk.length == 0 {
            chunk.bytes = Vec::new();
            self.empty_chunk_count += 1;
            self.remove_empty_chunks();
        } else {
            self.heap_bytes += chunk.bytes.capacity();
        }
        Some(())
    }

    /// A removal from the middle moves many chunks, so those are collected. Lookups skip them meanwhile.
    fn remove_empty_chunks(&mut self) {
        let is_empty = |chunk: &mut Chunk| chunk.length == 0;
        while self
            .chunks
            .pop_front_if(is_empty)
            .or_else(|| self.chunks.pop_back_if(is_empty))
            .is_some()
        {
            self.empty_chunk_count -= 1;
        }
        if self.empty_chunk_count > self.chunks.len().isqrt() {
            self.chunks.retain(|chunk| chunk.length > 0);
            self.empty_chunk_count = 0;
        }
    }

    fn update_group(
        &mut self,
        name: &[u8],
        update: impl FnOnce(&mut ConsumerGroup) -> Option<()>,
    ) -> Option<()> {
        let group = self.groups.get_mut(name)?;
        self.heap_bytes -= group.get_heap_bytes();
        let result = update(group);
        self.heap_bytes += group.get_heap_bytes();
        result
    }
}
