//! Streams and their consumer groups.
//!
//! A [`Stream`] changes only through a [`StreamDelta`], which is also what the log stores. A delta
//! holds final values (IDs, counts and times), so applying it needs no clock and no command logic.

mod chunk;
mod deduplication;
mod delta;
mod group;
mod id;

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use self::chunk::Chunk;
pub use self::chunk::{MAX_CHUNK_ENTRY_COUNT, StreamEntry, encode_items};
pub use self::deduplication::{Deduplication, DeduplicationLimits, MessageCounts, Producer};
pub use self::delta::{MAX_DELTA_ID_COUNT, MAX_NAME_BYTES, StreamDelta};
pub use self::group::{
    Consumer, ConsumerActivity, ConsumerGroup, Delivery, GroupPosition, PendingEntry,
};
pub use self::id::StreamId;
use crate::value::size::MaxBlockSize;

/// The counters that outlive a stream's entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StreamMetadata {
    pub last_id: StreamId,
    pub max_deleted_id: StreamId,
    pub added_count: u64,
}

/// Entries in ID order, and consumer groups. A stream without entries still exists.
#[derive(Clone, Debug, Default)]
pub struct Stream {
    /// The first and the last are not empty.
    chunks: VecDeque<Chunk>,
    empty_chunk_count: usize,
    length: usize,
    metadata: StreamMetadata,
    groups: BTreeMap<Box<[u8]>, ConsumerGroup>,
    deduplication: Option<Box<Deduplication>>,
    heap_bytes: usize,
    pub(crate) max_block_size: MaxBlockSize,
}

impl Stream {
    /// Returns `None` if `index` is past the end.
    pub(crate) fn relocate_chunk(&mut self, index: usize) -> Option<()> {
        self.chunks.get_mut(index).map(Chunk::relocate_bytes)
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns an estimate of the allocated bytes in O(1).
    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
            + self.chunks.capacity() * size_of::<Chunk>()
            + self.get_deduplication().map_or(0, Deduplication::get_heap_bytes)
    }

    pub fn get_metadata(&self) -> StreamMetadata {
        self.metadata
    }

    pub fn get_groups(&self) -> &BTreeMap<Box<[u8]>, ConsumerGroup> {
        &self.groups
    }

    /// `None` unless a command or a payload has set its limits or recorded a message.
    pub fn get_deduplication(&self) -> Option<&Deduplication> {
        self.deduplication.as_deref()
    }

    pub fn remove_deduplication(&mut self) {
        self.deduplication = None;
    }

    /// Returns the ID of the first entry, or [`StreamId::MIN`] if there is none.
    pub fn get_first_id(&self) -> StreamId {
        self.chunks
            .front()
            .and_then(|chunk| chunk.iter().next())
            .map_or(StreamId::MIN, |entry| entry.id)
    }

    /// Returns the ID of the last entry that has not been deleted.
    pub fn get_last_entry_id(&self) -> Option<StreamId> {
        self.chunks.back().map(|chunk| chunk.last_id)
    }

    pub fn get_entry(&self, id: StreamId) -> Option<StreamEntry<'_>> {
        self.iter_from(id).next().filter(|entry| entry.id == id)
    }

    /// Iterates over the entries with an ID of at least `start`, in ascending order.
    pub fn iter_from(&self, start: StreamId) -> impl Iterator<Item = StreamEntry<'_>> {
        let chunks = self.chunks.range(self.find_chunk_index(start)..);
        chunks.flat_map(Chunk::iter).skip_while(move |entry| entry.id < start)
    }

    /// Iterates over the entries with an ID of at most `end`, in descending order.
    pub fn iter_back_from(&self, end: StreamId) -> impl Iterator<Item = StreamEntry<'_>> {
        let chunks = self.chunks.range(..self.chunks.len().min(self.find_chunk_index(end) + 1));
        chunks.rev().flat_map(move |chunk| {
            let mut entries = Vec::with_capacity(chunk.length);
            entries.extend(chunk.iter().take_while(|entry| entry.id <= end));
            entries.into_iter().rev()
        })
    }

    /// Returns an upper bound of the number of entries after `id`, without visiting them.
    pub fn estimate_count_after(&self, id: StreamId) -> usize {
        let chunk_count =
            self.chunks.len() - self.chunks.partition_point(|chunk| chunk.last_id <= id);
        (chunk_count * MAX_CHUNK_ENTRY_COUNT).min(self.length)
    }

    /// Like [`Self::estimate_count_after`], for the entries before `id`.
    pub fn estimate_count_before(&self, id: StreamId) -> usize {
        ((self.find_chunk_index(id) + 1) * MAX_CHUNK_ENTRY_COUNT).min(self.length)
    }

    /// Returns the entry count and last ID of each chunk: the units of approximate trimming.
    pub fn iter_chunk_bounds(&self) -> impl Iterator<Item = (usize, StreamId)> {
        self.iter_chunks().map(|chunk| (chunk.length, chunk.last_appended_id))
    }

    fn iter_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().filter(|chunk| chunk.length > 0)
    }

    /// The length of [`Self::iter_chunk_bounds`].
    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len() - self.empty_chunk_count
    }

    /// Returns how many entries were added up to `id`, if that is known without counting.
    pub fn estimate_read_count(&self, id: StreamId) -> Option<u64> {
        let (metadata, first_id) = (self.get_metadata(), self.get_first_id());
        if metadata.added_count == 0
            || id == metadata.last_id
            || (self.is_empty() && id < metadata.last_id)
        {
            return Some(metadata.added_count);
        }
        if id > metadata.last_id || self.has_deletion_from(StreamId::MIN) {
            return None;
        }
        let trimmed_count = metadata.added_count.saturating_sub(self.len() as u64);
        match id.cmp(&first_id) {
            Ordering::Less => Some(trimmed_count),
            Ordering::Equal => Some(trimmed_count + 1),
            Ordering::Greater => None,
        }
    }

    /// Returns whether XDEL left a gap at or after `start` that has not been trimmed away.
    pub fn has_deletion_from(&self, start: StreamId) -> bool {
        let deleted_id = self.get_metadata().max_deleted_id;
        !self.is_empty()
            && deleted_id != StreamId::MIN
            && deleted_id >= start
            && deleted_id >= self.get_first_id()
    }

    /// Returns the index of the first chunk that has an ID of at least `id`.
    fn find_chunk_index(&self, id: StreamId) -> usize {
        self.chunks.partition_point(|chunk| chunk.last_id < id)
    }
}
