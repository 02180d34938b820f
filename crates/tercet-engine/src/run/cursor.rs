//! Forward iteration over sorted effects, in a section or in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use tercet_data::effect::{Effect, Opcode};

use super::block::{HEADER_LENGTH, decode_block};
use super::index::IndexBlock;
use super::{BlockHandle, ReadBuffer, ScanLimiter, Section};
use crate::error::Result;
use crate::fs::FileSystem;
use crate::selection::{IndexKey, Selection};

const MAX_POOLED_BUFFER_COUNT: usize = 32;
const MAX_POOLED_BLOCK_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Buffers {
    direct: ReadBuffer,
    cached: Vec<u8>,
    /// The uncompressed current block.
    block: Vec<u8>,
}

/// Keeps each run's readahead between cursors, so that scanning consecutive small slots reads
/// each file sequentially.
#[derive(Default)]
pub struct CursorPool {
    /// Run IDs and their buffers, least recently used first.
    buffers: VecDeque<(u64, Buffers)>,
    pub limiter: Option<Arc<ScanLimiter>>,
}

impl CursorPool {
    /// Opens a cursor at the first effect of `selection` or later. For a single key, the cursor is
    /// exhausted if the section does not have the key.
    pub fn open<F: FileSystem>(
        &mut self,
        section: Section<F>,
        selection: Selection<'_>,
    ) -> Result<Cursor<F>> {
        let mut buffers = match self.buffers.iter().position(|&(id, _)| id == section.run.id) {
            Some(index) => self.buffers.remove(index).unwrap_or_default().1,
            None if self.buffers.len() >= MAX_POOLED_BUFFER_COUNT => {
                let (_, mut buffers) = self.buffers.pop_front().unwrap_or_default();
                buffers.direct.invalidate();
                buffers
            }
            None => Buffers::default(),
        };
        buffers.direct.limiter.clone_from(&self.limiter);
        let mut cursor = Cursor {
            is_complete: section.base_lsn == 0,
            next_block_offset: section.contents().data_offset,
            section: Some(section),
            buffers,
            head: None,
        };
        cursor.seek_start(selection)?;
        Ok(cursor)
    }

    pub fn release<F: FileSystem>(&mut self, cursor: Cursor<F>) {
        let Cursor { section: Some(section), buffers, .. } = cursor else { return };
        // Buffers that grew for one large value are not kept.
        let capacity = buffers.block.capacity().max(buffers.direct.capacity());
        if capacity <= buffers.direct.max_readahead_bytes() + MAX_POOLED_BLOCK_BYTES {
            self.buffers.push_back((section.run.id, buffers));
        }
    }
}

/// A decoded effect, as offsets into the block that the cursor owns.
#[derive(Clone, Copy)]
pub struct Head {
    pub index_key: IndexKey,
    pub opcode: Opcode,
    encoded: (usize, usize),
    key: (usize, usize),
    member: Option<(usize, usize)>,
    body_start: usize,
}

impl Head {
    #[inline]
    pub fn is_member_update(&self) -> bool {
        self.member.is_some()
    }
}

pub struct Cursor<F: FileSystem> {
    /// Whether the effects were reduced with nothing older, and so hold no deletes.
    pub is_complete: bool,
    section: Option<Section<F>>,
    next_block_offset: u64,
    buffers: Buffers,
    head: Option<Head>,
}

impl<F: FileSystem> Cursor<F> {
    /// Iterates over reduced effects in memory.
    pub fn from_effects(effects: Vec<u8>, is_complete: bool) -> Result<Self> {
        let buffers = Buffers { block: effects, ..Buffers::default() };
        let mut cursor =
            Self { is_complete, section: None, next_block_offset: 0, buffers, head: None };
        cursor.decode_head(0)?;
        Ok(cursor)
    }

    /// `None` once the cursor is exhausted.
    #[inline]
    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    #[inline(always)]
    pub fn effect(&self) -> Effect<'_> {
        let head = self.head.as_ref().expect("the cursor is not exhausted");
        let slice = |(start, end)| &self.buffers.block[start..end];
        Effect {
            opcode: head.opcode,
            key_hash: head.index_key.key_hash,
            key: slice(head.key),
            member: head.member.map(slice),
            body: slice((head.body_start, head.encoded.1)),
            encoded: slice(head.encoded),
        }
    }

    /// The current effect's head, if the effect belongs to `key`.
    #[inline]
    pub fn get_head_of_key(&self, key_hash: u64, key: &[u8]) -> Option<&Head> {
        self.head().filter(|head| {
            head.index_key.key_hash == key_hash
                && self.buffers.block[head.key.0..head.key.1] == *key
        })
    }

    #[inline]
    pub fn find_large_key_bytes(&self, key_hash: u64) -> Option<u64> {
        self.section.as_ref()?.contents().find_large_key_bytes(key_hash)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.decode_head(self.head.as_ref().expect("the cursor is not exhausted").encoded.1)
    }

    /// Skips the remaining effects of `key`.
    #[inline]
    pub fn skip_key(&mut self, key_hash: u64, key: &[u8]) -> Result<()> {
        if self.get_head_of_key(key_hash, key).is_none() {
            return Ok(());
        }
        self.skip_members(key_hash, key, u64::MAX)?;
        while self.get_head_of_key(key_hash, key).is_some() {
            self.advance()?;
        }
        Ok(())
    }

    /// Skips the effects of `key` that precede `member_hash`.
    pub fn skip_members(&mut self, key_hash: u64, key: &[u8], member_hash: u64) -> Result<()> {
        let target = IndexKey::new(key_hash, member_hash);
        let is_before_target = |cursor: &Self| {
            cursor.get_head_of_key(key_hash, key).is_some_and(|head| head.index_key < target)
        };
        if self.find_large_key_bytes(key_hash).is_some() && is_before_target(self) {
            match self.find_block(target, false)? {
                Some(block) if block.offset < self.next_block_offset => {}
                Some(block) => self.load_block(Some(block))?,
                None => self.head = None,
            }
        }
        while is_before_target(self) {
            self.advance()?;
        }
        Ok(())
    }

    fn seek_start(&mut self, selection: Selection<'_>) -> Result<()> {
        let (key_hash, key) = match selection {
            Selection::Range(range) if range.first == 0 => return self.load_block(None),
            Selection::Range(range) => (range.first, None),
            Selection::Key { key_hash, key, .. } => (key_hash, Some(key)),
        };
        let Some(block) = self.find_block(IndexKey::new(key_hash, 0), key.is_some())? else {
            return Ok(());
        };
        self.load_block(Some(block))?;
        let target = (key_hash, key.unwrap_or_default());
        while self.head.is_some() && (self.effect().key_hash, self.effect().key) < target {
            self.advance()?;
        }
        if key.is_some_and(|key| self.get_head_of_key(key_hash, key).is_none()) {
            self.head = None;
        }
        Ok(())
    }

    /// Finds the first block that ends at `target` or later.
    fn find_block(&mut self, target: IndexKey, uses_filter: bool) -> Result<Option<BlockHandle>> {
        let section = self.section.as_ref().expect("only sections have an index");
        let partitions = &section.contents().partitions;
        let partition_index = partitions.partition_point(|partition| partition.last_key < target);
        let Some(partition) = partitions.get(partition_index) else { return Ok(None) };
        let handle = partition.index_block;
        let block = section.run.read_cached_block(handle, &mut self.buffers.cached)?;
        let create_error = || section.run.create_error(handle.offset, "invalid index block");
        let index = IndexBlock::parse(&block[HEADER_LENGTH..]).ok_or_else(create_error)?;
        if uses_filter && !index.may_contain(target.key_hash) {
            return Ok(None);
        }
        index.find_block(target).map(Some).ok_or_else(create_error)
    }

    /// Moves to the start of `seek_target`, or else of the next block. Seeks use the page cache,
    /// and sequential reads bypass it.
    fn load_block(&mut self, seek_target: Option<BlockHandle>) -> Result<()> {
        self.head = None;
        let Some(section) = &self.section else { return Ok(()) };
        let offset = seek_target.map_or(self.next_block_offset, |handle| handle.offset);
        let data_end = section.contents().data_end();
        let block = match seek_target {
            Some(handle) => section.run.read_cached_block(handle, &mut self.buffers.cached)?,
            None if offset >= data_end => return Ok(()),
            None => section.run.read_block(offset, data_end, &mut self.buffers.direct)?,
        };
        if !decode_block(block, &mut self.buffers.block) || self.buffers.block.is_empty() {
            return Err(section.run.create_error(offset, "invalid block contents"));
        }
        self.next_block_offset = offset + block.len() as u64;
        self.decode_head(0)
    }

    #[inline]
    fn decode_head(&mut self, offset: usize) -> Result<()> {
        let block = &self.buffers.block;
        if offset == block.len() {
            return self.load_block(None);
        }
        let Ok(effect) = Effect::decode(&block[offset..]) else {
            let section = self.section.as_ref().expect("the reducer emits valid effects");
            return Err(section.run.create_error(self.next_block_offset, "invalid effect"));
        };
        let locate = |field: &[u8]| {
            let start = field.as_ptr().addr() - block.as_ptr().addr();
            (start, start + field.len())
        };
        self.head = Some(Head {
            index_key: IndexKey::from_effect(&effect),
            opcode: effect.opcode,
            encoded: locate(effect.encoded),
            key: locate(effect.key),
            member: effect.member.map(locate),
            body_start: locate(effect.body).0,
        });
        Ok(())
    }
}
