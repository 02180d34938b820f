//! The chunks of a container, in blocks, so that a change renumbers only one block and the list of
//! blocks. With one level, replaying n removals would take n² steps.

use std::ops::Range;

use crate::container::{Chunk, fit_capacity};

/// Blocks are rebuilt with between half of this many chunks and all of them.
const TARGET_BLOCK_LENGTH: usize = 256;
const MIN_BLOCK_LENGTH: usize = TARGET_BLOCK_LENGTH / 4;
/// Exclusive. The distance from the target makes rebuilds rare, because they move all later blocks.
const MAX_BLOCK_LENGTH: usize = 2 * TARGET_BLOCK_LENGTH;

/// The block of a chunk and its offset there. Unlike a position, it outlasts changes of other blocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChunkAddress(u32);

#[derive(Clone, Default)]
struct Block {
    chunks: Vec<Chunk>,
    /// For each chunk, the number of the block's items up to its end.
    end_indexes: Vec<u32>,
}

impl Block {
    fn heap_bytes(&self) -> usize {
        self.chunks.capacity() * size_of::<Chunk>() + self.end_indexes.capacity() * size_of::<u32>()
    }

    #[inline]
    fn get_start_index(&self, offset: usize) -> u32 {
        self.end_indexes[..offset].last().copied().unwrap_or(0)
    }

    fn get_counts(&self) -> Counts {
        let chunk_count = self.chunks.len();
        Counts { chunk_count: chunk_count as u32, item_count: self.get_start_index(chunk_count) }
    }

    fn replace_chunks(&mut self, offsets: Range<usize>, chunks: Vec<Chunk>) {
        let (start, length) = (offsets.start, self.chunks.len() - offsets.len() + chunks.len());
        fit_capacity(&mut self.chunks, length);
        self.chunks.splice(offsets, chunks);
        self.end_indexes.truncate(start);
        fit_capacity(&mut self.end_indexes, length);
        let mut end_index = self.get_start_index(start);
        self.end_indexes.extend(self.chunks[start..].iter().map(|chunk| {
            end_index += chunk.item_count;
            end_index
        }));
    }
}

#[derive(Clone, Copy, Default)]
struct Counts {
    chunk_count: u32,
    item_count: u32,
}

/// A position is the index of a chunk in the whole list.
#[derive(Clone)]
pub(crate) struct ChunkList {
    /// There is at least one, and only a single one can have fewer than [`MIN_BLOCK_LENGTH`] chunks.
    blocks: Vec<Block>,
    /// For each block, the counts up to its end.
    end_counts: Vec<Counts>,
    block_heap_bytes: usize,
}

impl ChunkList {
    pub fn new() -> Self {
        let (blocks, end_counts) = (vec![Block::default()], vec![Counts::default()]);
        Self { blocks, end_counts, block_heap_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.get_start_counts(self.blocks.len()).chunk_count as usize
    }

    pub fn get_item_count(&self) -> usize {
        self.get_start_counts(self.blocks.len()).item_count as usize
    }

    pub fn heap_bytes(&self) -> usize {
        self.block_heap_bytes
            + self.blocks.capacity() * size_of::<Block>()
            + self.end_counts.capacity() * size_of::<Counts>()
    }

    #[inline]
    fn get_start_counts(&self, block_index: usize) -> Counts {
        self.end_counts[..block_index].last().copied().unwrap_or_default()
    }

    /// Returns the first block whose end counts are not `is_before`, or else the last.
    #[inline]
    fn find_block(&self, is_before: impl Fn(&Counts) -> bool) -> (usize, Counts) {
        let block_index = self.end_counts[..self.blocks.len() - 1].partition_point(is_before);
        (block_index, self.get_start_counts(block_index))
    }

    /// Returns the block index and the offset of `position`.
    #[inline]
    fn locate_chunk(&self, position: usize) -> (usize, usize) {
        let (block_index, start) = self.find_block(|end| end.chunk_count as usize <= position);
        (block_index, position - start.chunk_count as usize)
    }

    #[inline]
    pub fn resolve_address(&self, ChunkAddress(address): ChunkAddress) -> usize {
        let start = self.get_start_counts(address as usize / MAX_BLOCK_LENGTH);
        start.chunk_count as usize + address as usize % MAX_BLOCK_LENGTH
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<&Chunk> {
        let (block_index, offset) = self.locate_chunk(position);
        self.blocks[block_index].chunks.get(offset)
    }

    /// Only [`Self::add_items`] may change the chunk's item count.
    #[inline]
    pub fn get_mut(&mut self, position: usize) -> &mut Chunk {
        let (block_index, offset) = self.locate_chunk(position);
        &mut self.blocks[block_index].chunks[offset]
    }

    /// The number of items before the chunk at `position`.
    #[inline]
    pub fn get_start_index(&self, position: usize) -> usize {
        let (block_index, offset) = self.locate_chunk(position);
        let start = self.get_start_counts(block_index);
        (start.item_count + self.blocks[block_index].get_start_index(offset)) as usize
    }

    /// Returns the position of the chunk with item `index`, and the item's index within it.
    #[inline]
    pub fn find_chunk(&self, index: usize) -> (usize, usize) {
        let (block_index, start) = self.find_block(|end| end.item_count as usize <= index);
        let (block, index) = (&self.blocks[block_index], index - start.item_count as usize);
        let offset = block.end_indexes.partition_point(|&end| end as usize <= index);
        (start.chunk_count as usize + offset, index - block.get_start_index(offset) as usize)
    }

    pub fn iter_from(&self, position: usize) -> ChunkIterator<'_> {
        let (block_index, offset) = self.locate_chunk(position);
        let chunks = &self.blocks[block_index].chunks[offset..];
        ChunkIterator { chunks, blocks: &self.blocks[block_index + 1..] }
    }

    pub fn add_items(&mut self, position: usize, growth: i32) {
        let (block_index, offset) = self.locate_chunk(position);
        let Block { chunks, end_indexes } = &mut self.blocks[block_index];
        let add_growth = |count: &mut u32| *count = count.wrapping_add_signed(growth);
        add_growth(&mut chunks[offset].item_count);
        end_indexes[offset..].iter_mut().for_each(add_growth);
        self.end_counts[block_index..].iter_mut().for_each(|end| add_growth(&mut end.item_count));
    }

    /// Calls `record_address` for each chunk that is new or may have another address.
    pub fn replace_chunks(
        &mut self,
        positions: Range<usize>,
        chunks: Vec<Chunk>,
        mut record_address: impl FnMut(&Chunk, ChunkAddress),
    ) {
        let (mut first_index, mut first_offset) = self.locate_chunk(positions.start);
        let (mut end_index, end_offset) = (first_index + 1, first_offset + positions.len());
        let min_length = if self.blocks.len() == 1 { 0 } else { MIN_BLOCK_LENGTH };
        let block = &mut self.blocks[first_index];
        let kept_count =
            block.chunks.len().checked_sub(end_offset).map(|count| first_offset + count);
        if kept_count
            .is_some_and(|count| (min_length..MAX_BLOCK_LENGTH).contains(&(count + chunks.len())))
        {
            let old_counts = block.get_counts();
            self.block_heap_bytes -= block.heap_bytes();
            block.replace_chunks(first_offset..end_offset, chunks);
            self.block_heap_bytes += block.heap_bytes();
            let new_counts = block.get_counts();
            for end in &mut self.end_counts[first_index..] {
                end.chunk_count = end.chunk_count - old_counts.chunk_count + new_counts.chunk_count;
                end.item_count = end.item_count - old_counts.item_count + new_counts.item_count;
            }
        } else {
            (first_index, first_offset) = (self.rebuild_blocks(positions, chunks), 0);
            end_index = self.blocks.len();
        }
        for (block_index, block) in self.blocks[..end_index].iter().enumerate().skip(first_index) {
            for (offset, chunk) in block.chunks.iter().enumerate().skip(first_offset) {
                record_address(
                    chunk,
                    ChunkAddress((block_index * MAX_BLOCK_LENGTH + offset) as u32),
                );
            }
        }
    }

    /// Replaces the blocks of `positions` and their neighbours. Returns the index of the first.
    #[cold]
    fn rebuild_blocks(&mut self, positions: Range<usize>, new_chunks: Vec<Chunk>) -> usize {
        let first_index = self.locate_chunk(positions.start).0.saturating_sub(1);
        let indexes = first_index..self.blocks.len().min(self.locate_chunk(positions.end).0 + 2);
        let mut end = self.get_start_counts(first_index);
        let first_position = end.chunk_count as usize;
        let mut old_chunks = Vec::new();
        for block in &mut self.blocks[indexes.clone()] {
            self.block_heap_bytes -= block.heap_bytes();
            old_chunks.append(&mut block.chunks);
        }
        let suffix = old_chunks.split_off(positions.end - first_position);
        old_chunks.truncate(positions.start - first_position);
        let mut remaining_count = old_chunks.len() + new_chunks.len() + suffix.len();
        let mut chunks = old_chunks.into_iter().chain(new_chunks).chain(suffix);
        let block_count = remaining_count.div_ceil(TARGET_BLOCK_LENGTH).max(1);
        let blocks = (1..=block_count).rev().map(|remaining_block_count| {
            let (mut block, length) = (Block::default(), remaining_count / remaining_block_count);
            block.replace_chunks(0..0, chunks.by_ref().take(length).collect());
            remaining_count -= length;
            self.block_heap_bytes += block.heap_bytes();
            block
        });
        self.blocks.splice(indexes, blocks);
        self.blocks.shrink_to_fit();
        self.end_counts.truncate(first_index);
        self.end_counts.extend(self.blocks[first_index..].iter().map(|block| {
            end.chunk_count += block.get_counts().chunk_count;
            end.item_count += block.get_counts().item_count;
            end
        }));
        self.end_counts.shrink_to_fit();
        first_index
    }
}

#[derive(Default)]
pub(crate) struct ChunkIterator<'a> {
    /// The rest of the current block.
    chunks: &'a [Chunk],
    blocks: &'a [Block],
}

impl<'a> Iterator for ChunkIterator<'a> {
    type Item = &'a Chunk;

    #[inline]
    fn next(&mut self) -> Option<&'a Chunk> {
        if self.chunks.is_empty() {
            self.chunks = &self.blocks.split_off_first()?.chunks;
        }
        self.chunks.split_off_first()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::container::Content;

    fn create_chunk(id: u32) -> Chunk {
        Chunk { content: Content::Items(Vec::new()), item_count: 1 + id % 3, id }
    }

    #[test]
    fn list_follows_a_flat_model() {
        let (mut random, mut list) = (ChaCha8Rng::seed_from_u64(1), ChunkList::new());
        let (mut model, mut addresses, mut ids) = (Vec::<Chunk>::new(), HashMap::new(), 0..);
        for _ in 0..1500 {
            let max_count = [2, 2, 100, 2000][random.random_range(0..4)];
            let start = random.random_range(0..=model.len());
            let positions = start..model.len().min(start + random.random_range(0..=max_count));
            let new_count = random.random_range(0..=max_count * 2 / 3);
            let chunks = Vec::from_iter(ids.by_ref().take(new_count).map(create_chunk));
            model.splice(positions.clone(), chunks.clone());
            list.replace_chunks(positions, chunks, |chunk, address| {
                addresses.insert(chunk.id, address);
            });
            if let Some(chunk) = model.get_mut(start) {
                chunk.item_count += 2;
                list.add_items(start, 2);
            }
            let mut index = 0;
            for (position, chunk) in model.iter().enumerate() {
                assert_eq!(list.get(position).map(|actual| actual.id), Some(chunk.id));
                assert_eq!(list.resolve_address(addresses[&chunk.id]), position);
                assert_eq!(list.get_start_index(position), index);
                index += chunk.item_count as usize;
                assert_eq!(list.find_chunk(index - 1), (position, chunk.item_count as usize - 1));
            }
            assert_eq!((list.len(), list.get_item_count()), (model.len(), index));
            assert_eq!(list.find_chunk(index), (model.len(), 0));
            let get_id = |chunk: &Chunk| chunk.id;
            assert!(list.iter_from(start).map(get_id).eq(model[start..].iter().map(get_id)));
            assert_eq!(
                list.block_heap_bytes,
                list.blocks.iter().map(Block::heap_bytes).sum::<usize>()
            );
        }
    }

    #[test]
    fn removal_or_insertion_moves_few_chunks_of_a_long_list() {
        const CHUNK_COUNT: usize = 40_000;
        let (mut random, mut list) = (ChaCha8Rng::seed_from_u64(1), ChunkList::new());
        let mut move_count = 0;
        for _ in 0..CHUNK_COUNT {
            list.replace_chunks(0..0, vec![create_chunk(0)], |_, _| move_count += 1);
        }
        while list.len() > 0 {
            let position = random.random_range(0..list.len());
            list.replace_chunks(position..position + 1, Vec::new(), |_, _| move_count += 1);
        }
        assert!(move_count < 2 * CHUNK_COUNT * 500, "{move_count} chunks were moved");
    }
}
