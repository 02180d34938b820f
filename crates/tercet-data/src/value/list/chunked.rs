//! The large list: a deque of packed lists.

use std::collections::VecDeque;
use std::ops::Range;

use super::packed::{self, PackedList};
use super::{End, remove_packed_matches};
use crate::value::MAX_PACKED_BYTES;
use crate::value::size::MaxBlockSize;
use tercet_buffer::relocate_buffer;

struct Chunk {
    /// The index of the chunk's first element, plus an offset common to all chunks. An operation
    /// at either end changes only one chunk, and lookup by index is a binary search.
    start: isize,
    bytes: Vec<u8>,
}

/// Preserves the capacity, which `ChunkedList::chunk_bytes` counts.
impl Clone for Chunk {
    fn clone(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.bytes.capacity());
        bytes.extend_from_slice(&self.bytes);
        Self { start: self.start, bytes }
    }
}

impl Chunk {
    fn as_list(&self) -> PackedList<'_> {
        PackedList::new(&self.bytes)
    }
}

/// No chunk is empty between operations.
#[derive(Default, Clone)]
pub(crate) struct ChunkedList {
    chunks: VecDeque<Chunk>,
    element_count: usize,
    chunk_bytes: usize,
    pub(crate) max_block_size: MaxBlockSize,
}

impl ChunkedList {
    pub fn len(&self) -> usize {
        self.element_count
    }

    /// Returns `None` if `index` is past the end.
    pub fn relocate_chunk(&mut self, index: usize) -> Option<()> {
        self.chunks.get_mut(index).map(|chunk| relocate_buffer(&mut chunk.bytes))
    }

    pub fn heap_bytes(&self) -> usize {
        self.chunk_bytes + self.chunks.capacity() * size_of::<Chunk>()
    }

    /// The chunk index and the index within that chunk of `index`, which may equal the length.
    fn locate(&self, index: usize) -> (usize, usize) {
        let target = self.chunks[0].start + index as isize;
        let last = self.chunks.len() - 1;
        let chunk_index = if target >= self.chunks[last].start {
            last
        } else if target < self.chunks[1].start {
            0
        } else {
            self.chunks.partition_point(|chunk| chunk.start <= target) - 1
        };
        (chunk_index, (target - self.chunks[chunk_index].start) as usize)
    }

    /// The chunk that contains `index`, and the index of its first element.
    pub fn find_chunk(&self, index: usize) -> (PackedList<'_>, usize) {
        let (chunk_index, offset) = self.locate(index);
        (self.chunks[chunk_index].as_list(), index - offset)
    }

    fn splice_bytes(&mut self, chunk_index: usize, range: Range<usize>, element: Option<&[u8]>) {
        let bytes = &mut self.chunks[chunk_index].bytes;
        self.chunk_bytes -= bytes.capacity();
        packed::splice(bytes, range, element);
        self.chunk_bytes += bytes.capacity();
        self.max_block_size.record_block(bytes.len());
    }

    /// Replaces `range` of one chunk with `element`, and renumbers the shorter side of the list.
    fn splice(&mut self, chunk_index: usize, range: Range<usize>, element: Option<&[u8]>) {
        let change = isize::from(element.is_some()) - range.len() as isize;
        self.element_count = self.element_count.strict_add_signed(change);
        if chunk_index < self.chunks.len() / 2 {
            self.chunks.range_mut(..=chunk_index).for_each(|chunk| chunk.start -= change);
        } else {
            self.chunks.range_mut(chunk_index + 1..).for_each(|chunk| chunk.start += change);
        }
        let chunk = &self.chunks[chunk_index];
        if element.is_none() && range.len() == chunk.as_list().len() {
            self.chunk_bytes -= chunk.bytes.capacity();
            self.chunks.remove(chunk_index);
            if self.chunks.len() < self.chunks.capacity() / 4 {
                self.chunks.shrink_to(self.chunks.len() * 2);
            }
        } else {
            self.splice_bytes(chunk_index, range, element);
        }
    }

    fn insert_chunk(&mut self, chunk_index: usize, start: isize, bytes: Vec<u8>) {
        self.chunk_bytes += bytes.capacity();
        self.max_block_size.record_block(bytes.len());
        self.chunks.insert(chunk_index, Chunk { start, bytes });
    }

    fn split_chunk(&mut self, chunk_index: usize, offset: usize) {
        let chunk = &mut self.chunks[chunk_index];
        let (start, length) = (chunk.start + offset as isize, chunk.as_list().len());
        let mut suffix = chunk.bytes.clone();
        packed::splice(&mut suffix, 0..offset, None);
        self.splice_bytes(chunk_index, offset..length, None);
        self.insert_chunk(chunk_index + 1, start, suffix);
    }

    pub fn insert(&mut self, index: usize, element: &[u8]) {
        let (chunk_index, offset) = self.reserve_position(index, element);
        self.splice(chunk_index, offset..offset, Some(element));
    }

    /// Like `locate`, but splits or adds chunks so that the returned chunk can hold `element`.
    fn reserve_position(&mut self, index: usize, element: &[u8]) -> (usize, usize) {
        if self.chunks.is_empty() {
            self.insert_chunk(0, 0, vec![0]);
            return (0, 0);
        }
        let (chunk_index, offset) = self.locate(index);
        let list = self.chunks[chunk_index].as_list();
        if list.has_capacity_for(element) {
            return (chunk_index, offset);
        }
        if (1..list.len()).contains(&offset) {
            self.split_chunk(chunk_index, offset);
        }
        let boundary = chunk_index + usize::from(offset > 0);
        if let Some(previous) = boundary.checked_sub(1).map(|index| self.chunks[index].as_list())
            && previous.has_capacity_for(element)
        {
            return (boundary - 1, previous.len());
        }
        self.insert_chunk(boundary, self.chunks[0].start + index as isize, vec![0]);
        (boundary, 0)
    }

    /// Replaces the element at `index` if its chunk can hold the result.
    pub fn try_replace(&mut self, index: usize, element: &[u8]) -> bool {
        let (chunk_index, offset) = self.locate(index);
        let chunk = &self.chunks[chunk_index];
        let fits = chunk.bytes.len() - chunk.as_list().get(offset).len() + element.len()
            <= MAX_PACKED_BYTES;
        if fits {
            self.splice_bytes(chunk_index, offset..offset + 1, Some(element));
        }
        fits
    }

    pub fn remove_range(&mut self, range: Range<usize>) {
        let mut remaining_count = range.len();
        // Starting from the nearer end of the list keeps each chunk removal O(1).
        let is_suffix = range.end == self.element_count;
        while remaining_count > 0 {
            let index = if is_suffix { self.element_count - 1 } else { range.start };
            let (chunk_index, offset) = self.locate(index);
            let length = self.chunks[chunk_index].as_list().len();
            let removed = if is_suffix {
                length.saturating_sub(remaining_count)..length
            } else {
                offset..length.min(offset + remaining_count)
            };
            remaining_count -= removed.len();
            self.splice(chunk_index, removed, None);
        }
    }

    /// `indexes` are in descending order, so each removal leaves the remaining ones valid.
    pub fn remove_indexes(&mut self, indexes: impl Iterator<Item = usize>) {
        for index in indexes {
            let (chunk_index, offset) = self.locate(index);
            self.splice_bytes(chunk_index, offset..offset + 1, None);
        }
        self.element_count = 0;
        self.chunks.retain_mut(|chunk| {
            let length = chunk.as_list().len();
            chunk.start = self.element_count as isize;
            self.element_count += length;
            self.chunk_bytes -= if length == 0 { chunk.bytes.capacity() } else { 0 };
            length > 0
        });
    }

    pub fn remove_matches(&mut self, element: &[u8], max_count: usize, from: End) -> usize {
        // Chunks are taken off the `from` end and then put back, so the cost is proportional to
        // the number of chunks searched.
        let mut searched = Vec::new();
        let mut removed_count = 0;
        while removed_count < max_count {
            let chunk = match from {
                End::Front => self.chunks.pop_front(),
                End::Back => self.chunks.pop_back(),
            };
            let Some(mut chunk) = chunk else { break };
            self.chunk_bytes -= chunk.bytes.capacity();
            removed_count +=
                remove_packed_matches(&mut chunk.bytes, element, max_count - removed_count, from);
            if chunk.as_list().len() > 0 {
                searched.push(chunk.bytes);
            }
        }
        for bytes in searched.into_iter().rev() {
            let length = PackedList::new(&bytes).len() as isize;
            let (chunk_index, start) = match from {
                End::Front => (0, self.chunks.front().map(|next| next.start - length)),
                End::Back => (
                    self.chunks.len(),
                    self.chunks.back().map(|last| last.start + last.as_list().len() as isize),
                ),
            };
            self.insert_chunk(chunk_index, start.unwrap_or(0), bytes);
        }
        self.element_count -= removed_count;
        removed_count
    }
}
