//! Run files: immutable containers of sections.
//!
//! Layout: each section's data blocks, the index block, the directory block, zero padding, and a
//! footer at the end of the last page. All but the data blocks stay in memory.

pub mod block;
mod block_cache;
mod cursor;
mod file;
mod filter;
mod format_1;
mod index;
mod index_block;
mod key_plan;
mod section_builder;
mod verifier;
mod writer;

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use block_cache::{BlockCache, CacheAccess};
pub use cursor::{Cursor, CursorPool, SlotPlan};
pub use file::{MAX_RETAINED_BYTES, ReadBuffer, Run};
pub use filter::{FilterEntry, KeyContent};
use index::Fences;
pub use index::LargeKey;
pub use section_builder::get_min_large_key_bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{HashRange, Lsn, Slot};
use tercet_prefetch::PrefetchQueue;
pub use writer::RunWriter;
use xxhash_rust::xxh3::xxh3_64;

use crate::fs::FileSystem;

/// The level of a checkpoint. A flush writes level 0, and a merge the next level of its inputs.
pub const CHECKPOINT_LEVEL: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockHandle {
    pub offset: u64,
    /// Includes the block header.
    pub length: u32,
}

impl BlockHandle {
    fn get_extent(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

fn convert_range(range: Range<usize>) -> Range<u32> {
    range.start as u32..u32::try_from(range.end).expect("a run's index is shorter than 4 GiB")
}

/// What a section represents: the reduced effects of one slot's records in an LSN range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SectionHeader {
    pub slot: Slot,
    pub generation: u64,
    pub level: u8,
    /// The LSN before the range. 0 means that the section is complete and holds no deletes.
    pub base_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The size of the records in the range. 0 for a checkpoint.
    pub log_bytes: u64,
    /// The size of the older sections' large keys that this section replaces.
    pub superseded_large_key_bytes: u64,
}

/// Where a section's blocks are, and statistics of their effects.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SectionContents {
    pub data_offset: u64,
    pub data_length: u64,
    pub uncompressed_bytes: u64,
    pub key_count: u64,
    pub replacement_count: u64,
    /// Offsets in the run's index.
    pub fences: Range<u32>,
    /// Offsets in the run's index. A complete section of small keys has no filter: it would spare a read
    /// only for absent keys, and take most of the memory.
    pub filter: Range<u32>,
    /// In ascending order of hash.
    pub large_keys: Box<[LargeKey]>,
    /// Detects damage in memory. It covers the number of large keys, which have checksums of their own.
    #[serde(skip)]
    pub checksum: u64,
}

fn compute_word_checksum<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn pack_range(range: &Range<u32>) -> u64 {
    u64::from(range.start) << 32 | u64::from(range.end)
}

impl SectionContents {
    fn compute_checksum(&self) -> u64 {
        compute_word_checksum([
            self.data_offset,
            self.data_length,
            self.key_count,
            self.replacement_count,
            pack_range(&self.fences),
            pack_range(&self.filter),
            self.large_keys.len() as u64,
        ])
    }

    fn set_checksums(&mut self) {
        self.checksum = self.compute_checksum();
        self.large_keys.iter_mut().for_each(|key| key.checksum = key.compute_checksum());
    }

    /// Whether the parts that a read of `key_range` uses are undamaged in memory.
    pub fn is_intact(&self, key_range: HashRange) -> bool {
        let start = self.large_keys.partition_point(|key| key.hash < key_range.first);
        self.checksum == self.compute_checksum()
            && (self.large_keys[start..].iter())
                .take_while(|key| key.hash <= key_range.last)
                .all(|key| key.checksum == key.compute_checksum())
    }

    pub fn data_end(&self) -> u64 {
        self.data_offset + self.data_length
    }

    pub fn get_disk_bytes(&self) -> u64 {
        const DIRECTORY_ENTRY_BYTES: u64 = 48;
        self.data_length + (self.fences.len() + self.filter.len()) as u64 + DIRECTORY_ENTRY_BYTES
    }

    #[inline]
    pub fn find_large_keys(&self, key_hash: u64) -> impl Iterator<Item = &LargeKey> {
        let start = self.large_keys.partition_point(|large_key| large_key.hash < key_hash);
        self.large_keys[start..].iter().take_while(move |large_key| large_key.hash == key_hash)
    }

    /// The entry of `key`, or one with its hash and an unknown name.
    #[inline]
    pub fn find_large_key(&self, key_hash: u64, key: &[u8]) -> Option<&LargeKey> {
        self.find_large_keys(key_hash)
            .find(|large_key| large_key.name.as_deref().is_none_or(|name| name == key))
    }

    /// Scales an uncompressed size by the section's compression ratio.
    pub fn estimate_compressed_bytes(&self, uncompressed_bytes: u64) -> u64 {
        let product = u128::from(uncompressed_bytes) * u128::from(self.data_length);
        (product / u128::from(self.uncompressed_bytes.max(1))) as u64
    }
}

/// A reference to one section, which keeps its file readable.
pub struct Section<F: FileSystem> {
    pub run: Arc<Run<F>>,
    index: usize,
    /// A copy of `contents().filter`, which spares a fetch one cache miss per section.
    filter: Range<u32>,
    /// The LSN of the first state with this section that a peer has confirmed, or `Lsn::MAX`.
    pub confirmed_lsn: Lsn,
    /// The filter is known to have every key of the section's inputs.
    pub has_all_keys: bool,
}

impl<F: FileSystem> Section<F> {
    pub fn new(run: &Arc<Run<F>>, index: usize) -> Self {
        let filter = run.directory[index].1.filter.clone();
        let has_all_keys = run.has_all_keys.load(Ordering::Relaxed);
        Self { run: run.clone(), index, filter, confirmed_lsn: Lsn::MAX, has_all_keys }
    }

    pub fn get_id(&self) -> (u64, usize) {
        (self.run.id, self.index)
    }

    pub fn is_compared(&self) -> bool {
        self.confirmed_lsn != Lsn::MAX
    }

    /// Of this reference, without following it.
    #[inline]
    pub fn compute_checksum(&self) -> u64 {
        compute_word_checksum([
            Arc::as_ptr(&self.run).addr() as u64,
            self.index as u64,
            pack_range(&self.filter),
            self.confirmed_lsn,
            self.has_all_keys.into(),
        ])
    }

    #[inline]
    pub fn contents(&self) -> &SectionContents {
        &self.run.directory[self.index].1
    }

    /// Whether the section may have `entry` of the key with `key_hash`.
    #[inline]
    pub fn may_contain(&self, key_hash: u64, entry: FilterEntry) -> bool {
        match self.run.format_1_filters.get(self.index) {
            Some(filters) => filters.may_contain(key_hash),
            None => {
                let filter = self.run.get_index_bytes(&self.filter);
                let is_damaged = |block: &[u8; _]| !self.run.verify_index_bytes(block);
                entry.may_be_in(filter) || entry.find_block(filter).is_some_and(is_damaged)
            }
        }
    }

    #[inline]
    pub fn queue_filter(&self, entry: FilterEntry, queue: &mut PrefetchQueue) {
        if let Some(block) = entry.find_block(self.run.get_index_bytes(&self.filter)) {
            queue.push_value(block);
            queue.push_value(self.run.index.get_checksums(block));
        }
    }

    /// Queues the fences around the position that a uniform distribution gives `key_hash`.
    #[inline]
    pub fn queue_fence(&self, key_hash: u64, queue: &mut PrefetchQueue) {
        const RADIUS: usize = 16;
        let fences = self.get_fences().0;
        let index = (((key_hash >> 32) * fences.len() as u64) >> 32) as usize;
        queue.push_value(&fences[index.saturating_sub(RADIUS)..fences.len().min(index + RADIUS)]);
    }

    pub fn may_contain_key(&self, key_hash: u64) -> bool {
        [KeyContent::Replacement, KeyContent::Update]
            .into_iter()
            .any(|content| self.may_contain(key_hash, FilterEntry::for_key(key_hash, content)))
    }

    /// Uses the filter if all of `key_range` has one hash prefix.
    pub fn may_contain_range(&self, key_range: HashRange) -> bool {
        filter::get_hash_prefix(key_range.first) != filter::get_hash_prefix(key_range.last)
            || !self.run.format_1_filters.is_empty()
            || self.may_contain_key(key_range.first)
    }

    /// The file offsets of the blocks that can hold a key of `key_range`.
    pub fn find_extent(&self, key_range: HashRange) -> Range<u64> {
        self.get_extent(self.get_fences().find_blocks(key_range))
    }

    /// The file offsets of `blocks`, or of all blocks if the run's index was unreadable or is damaged.
    pub fn get_extent(&self, blocks: Range<usize>) -> Range<u64> {
        let (contents, fences) = (self.contents(), self.get_fences());
        // The fences on both sides of each end prove that a binary search was right, whatever it met.
        let is_end_intact = |index: usize| {
            let neighbors = index.saturating_sub(2)..index.saturating_add(1).min(fences.0.len());
            self.run.verify_index_bytes(fences.0.get(neighbors).unwrap_or_default().as_flattened())
        };
        let extent = match !fences.0.is_empty()
            && is_end_intact(blocks.start)
            && is_end_intact(blocks.end)
        {
            true => fences.get_extent(blocks),
            false => 0..contents.data_length,
        };
        contents.data_offset + extent.start..contents.data_offset + extent.end
    }

    fn get_fences(&self) -> Fences<'_> {
        Fences(self.run.get_index_bytes(&self.contents().fences).as_chunks().0)
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.get_id() == other.get_id()
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.base_lsn <= other.base_lsn && other.last_lsn <= self.last_lsn
    }

    pub fn mark_live(&self) {
        self.run.live_bytes.add(self.contents().get_disk_bytes());
    }

    pub fn mark_dead(&self) {
        self.run.live_bytes.subtract(self.contents().get_disk_bytes());
    }
}

impl<F: FileSystem> Clone for Section<F> {
    fn clone(&self) -> Self {
        Self { run: self.run.clone(), filter: self.filter.clone(), ..*self }
    }
}

impl<F: FileSystem> Deref for Section<F> {
    type Target = SectionHeader;

    fn deref(&self) -> &SectionHeader {
        &self.run.directory[self.index].0
    }
}
