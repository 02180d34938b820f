//! Run files: immutable containers of sections.
//!
//! Layout: each section's data blocks, all index blocks, the directory block, zero padding, and a
//! footer at the end of the last page. The index blocks are together so that one cached page
//! serves lookups in many small slots.

mod block;
mod cursor;
mod file;
mod index;
mod writer;

use std::ops::Deref;
use std::sync::Arc;

pub use cursor::{Cursor, CursorPool};
pub use file::{ReadBuffer, Run, ScanLimiter};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tercet_log::{Lsn, Slot};
pub use writer::RunWriter;

use crate::fs::FileSystem;
use crate::selection::IndexKey;

/// The level of a checkpoint. A flush writes level 0, and a merge the next level of its inputs.
pub const CHECKPOINT_LEVEL: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockHandle {
    pub offset: u64,
    /// Includes the block header.
    pub length: u32,
}

/// Consecutive data blocks that share an index block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Partition {
    pub last_key: IndexKey,
    pub index_block: BlockHandle,
}

/// What a section represents: the reduced effects of one slot's records in an LSN range.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SectionContents {
    pub data_offset: u64,
    pub data_length: u64,
    pub uncompressed_bytes: u64,
    pub key_count: u64,
    pub replacement_count: u64,
    pub partitions: SmallVec<[Partition; 1]>,
    /// The hash and uncompressed size of each key that spans many blocks, in ascending order.
    pub large_keys: Vec<(u64, u64)>,
}

impl SectionContents {
    pub fn data_end(&self) -> u64 {
        self.data_offset + self.data_length
    }

    pub fn get_disk_bytes(&self) -> u64 {
        const DIRECTORY_ENTRY_BYTES: u64 = 48;
        let index_lengths = self.partitions.iter().map(|partition| partition.index_block.length);
        self.data_length + index_lengths.map(u64::from).sum::<u64>() + DIRECTORY_ENTRY_BYTES
    }

    #[inline]
    pub fn find_large_key_bytes(&self, key_hash: u64) -> Option<u64> {
        let index = self.large_keys.binary_search_by_key(&key_hash, |&(hash, _)| hash).ok()?;
        Some(self.large_keys[index].1)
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
}

impl<F: FileSystem> Section<F> {
    pub fn new(run: &Arc<Run<F>>, index: usize) -> Self {
        Self { run: run.clone(), index }
    }

    #[inline]
    pub fn contents(&self) -> &SectionContents {
        &self.run.directory[self.index].1
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.run.id, self.index) == (other.run.id, other.index)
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
        Self::new(&self.run, self.index)
    }
}

impl<F: FileSystem> Deref for Section<F> {
    type Target = SectionHeader;

    fn deref(&self) -> &SectionHeader {
        &self.run.directory[self.index].0
    }
}
