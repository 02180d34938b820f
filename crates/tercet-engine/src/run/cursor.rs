//! Forward iteration over sorted effects, in a section or in memory.

use std::collections::VecDeque;

use tercet_data::effect::{Effect, Opcode};
use tercet_log::{HashRange, Slot};

use super::block::{HEADER_LENGTH, decode_block, is_block_valid};
use super::file::{MAX_RETAINED_BYTES, MIN_READAHEAD_BYTES};
use super::key_plan::KeyPlan;
use super::{CacheAccess, LargeKey, ReadBuffer, Section};
use crate::config::EngineConfig;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::pacer::Pacer;
use crate::selection::{IndexKey, Selection};

/// A level can have this many files, each with sections of the same slots.
const MAX_POOLED_BUFFER_COUNT: usize = 64;
const MAX_POOLED_BLOCK_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Buffers {
    direct: ReadBuffer,
    /// The uncompressed current block.
    block: Vec<u8>,
    /// Where the run's sections of the planned slots end.
    planned_end: Option<u64>,
}

/// The slots that a reader will scan in ascending order.
#[derive(Clone, Copy)]
pub struct SlotPlan {
    pub last_slot: Slot,
    /// They are most of the slots between the first and the last.
    pub is_dense: bool,
}

/// Keeps each run's readahead between cursors, so that scanning consecutive small slots reads
/// each file sequentially.
#[derive(Default)]
pub struct CursorPool {
    /// Run IDs and their buffers, least recently used first.
    buffers: VecDeque<(u64, Buffers)>,
    /// The most bytes that one read adds to the required ones.
    pub max_readahead_bytes: usize,
    /// The reader goes through whole sections, and opens each selection twice.
    pub is_rereading: bool,
    /// Without it, the readahead of a whole section is bounded only by its file.
    pub plan: Option<SlotPlan>,
    key_plan: KeyPlan,
    pub pacer: Pacer,
}

impl CursorPool {
    /// Announces the sections in which each hash range will be opened, in ascending order for each slot.
    pub fn plan_key_reads<'a, F: FileSystem>(
        &mut self,
        reads: impl Iterator<Item = (HashRange, &'a [Section<F>])>,
        config: &EngineConfig,
    ) {
        // Such a reader alternates between many files, so operations are scarcer than for a scan.
        self.max_readahead_bytes = 2 * config.scan_read_bytes;
        let extents = reads.flat_map(|(range, sections)| {
            sections.iter().map(move |section| (section.run.id, section.find_extent(range)))
        });
        self.key_plan = KeyPlan::new(extents.filter(|(_, extent)| !extent.is_empty()).collect());
    }

    /// Opens a cursor at the first effect of `selection` or later. For a single key, the cursor is
    /// exhausted if the section does not have the key.
    pub fn open<F: FileSystem>(
        &mut self,
        section: Section<F>,
        selection: Selection<'_>,
    ) -> Result<Cursor<F>> {
        self.open_cached(section, selection, None)
    }

    pub fn open_cached<F: FileSystem>(
        &mut self,
        section: Section<F>,
        selection: Selection<'_>,
        cache: Option<&CacheAccess>,
    ) -> Result<Cursor<F>> {
        // A run with several sections of one slot has a buffer for each.
        let indexes =
            (0..self.buffers.len()).filter(|&index| self.buffers[index].0 == section.run.id);
        let offset = section.contents().data_offset;
        let index =
            indexes.min_by_key(|&index| !self.buffers[index].1.direct.contains_offset(offset));
        let mut buffers = match index {
            Some(index) => self.buffers.remove(index).unwrap_or_default().1,
            None if self.buffers.len() >= MAX_POOLED_BUFFER_COUNT => {
                let (_, mut buffers) = self.buffers.pop_front().unwrap_or_default();
                buffers.direct.invalidate();
                buffers.planned_end = None;
                buffers
            }
            None => Buffers::default(),
        };
        let extent = match selection {
            Selection::Key { key_hash, .. } if !section.may_contain_key(key_hash) => 0..0,
            Selection::Range(range) if !section.may_contain_range(range) => 0..0,
            _ => section.find_extent(selection.key_range()),
        };
        buffers.direct.pacer.clone_from(&self.pacer);
        buffers.direct.min_readahead_bytes =
            if selection.member_range() == HashRange::ALL { MIN_READAHEAD_BYTES } else { 0 };
        buffers.direct.max_readahead_bytes = self.max_readahead_bytes;
        buffers.direct.readahead_end =
            if selection == Selection::ALL || self.is_rereading { u64::MAX } else { extent.end };
        if let Some(plan) = self.plan.filter(|_| selection == Selection::ALL) {
            let find_end = || section.run.find_data_end(plan.last_slot);
            buffers.direct.readahead_end =
                extent.end.max(*buffers.planned_end.get_or_insert_with(find_end));
            if plan.is_dense {
                buffers.direct.min_readahead_bytes = self.max_readahead_bytes;
            }
        }
        if let Some(end) = self.key_plan.find_end(section.run.id, extent.start) {
            buffers.direct.readahead_end = extent.end.max(end);
            buffers.direct.min_readahead_bytes = self.max_readahead_bytes;
        }
        buffers.direct.retained_start = if self.is_rereading { extent.start } else { u64::MAX };
        let mut cursor = Cursor {
            is_complete: section.base_lsn == 0,
            block_offset: 0,
            next_block_offset: extent.start,
            end_offset: extent.end,
            section: Some(section),
            buffers,
            cache: cache.filter(|cache| cache.covers_extent(&extent)).cloned(),
            head: None,
            omitted_keys: Vec::new(),
            is_reduced: true,
        };
        cursor.seek_start(selection)?;
        Ok(cursor)
    }

    pub fn release<F: FileSystem>(&mut self, cursor: Cursor<F>) {
        let Cursor { section: Some(section), buffers, .. } = cursor else { return };
        // Buffers that grew for one large value are not kept.
        let capacity = buffers.block.capacity().max(buffers.direct.capacity());
        let retained_bytes = if self.is_rereading { 2 * MAX_RETAINED_BYTES } else { 0 };
        if capacity <= self.max_readahead_bytes + MAX_POOLED_BLOCK_BYTES + retained_bytes {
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
    block_offset: u64,
    next_block_offset: u64,
    /// No later block has an effect of the selection.
    end_offset: u64,
    buffers: Buffers,
    cache: Option<CacheAccess>,
    head: Option<Head>,
    /// For effects in memory: the hash and size of each key that only a placeholder stands for.
    pub omitted_keys: Vec<(u64, u64)>,
    /// False if a string's replacement can be followed by deltas.
    pub is_reduced: bool,
}

impl<F: FileSystem> Cursor<F> {
    /// Iterates over reduced effects in memory.
    pub fn from_effects(effects: Vec<u8>, is_complete: bool) -> Result<Self> {
        let buffers = Buffers { block: effects, ..Buffers::default() };
        let mut cursor = Self {
            is_complete,
            section: None,
            block_offset: 0,
            next_block_offset: 0,
            end_offset: 0,
            buffers,
            cache: None,
            head: None,
            omitted_keys: Vec::new(),
            is_reduced: true,
        };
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

    /// Returns the stored form of the current effect, if it has a compressed block to itself.
    pub fn get_compressed_effect(&mut self) -> Result<Option<&[u8]>> {
        let (offset, end, length) =
            (self.block_offset, self.next_block_offset, self.buffers.block.len());
        let is_whole_block = self.head.is_some_and(|head| head.encoded == (0, length));
        let is_compressed = end - offset < length as u64;
        let Some(section) = self.section.as_ref().filter(|_| is_whole_block && is_compressed)
        else {
            return Ok(None);
        };
        Ok(Some(&section.run.read_block(offset, end, &mut self.buffers.direct)?[HEADER_LENGTH..]))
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
    pub fn get_large_key_bytes(&self, key_hash: u64, key: &[u8]) -> u64 {
        match self.omitted_keys.binary_search_by_key(&key_hash, |&(hash, _)| hash) {
            Ok(index) => self.omitted_keys[index].1,
            Err(_) => self.find_large_key(key_hash, key).map_or(0, |key| key.byte_count),
        }
    }

    #[inline]
    fn find_large_key(&self, key_hash: u64, key: &[u8]) -> Option<&LargeKey> {
        self.section.as_ref()?.contents().find_large_key(key_hash, key)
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
        let member_range = HashRange { first: member_hash, last: member_hash };
        if is_before_target(self)
            && let Some(section) = &self.section
            && let Some(large_key) = self.find_large_key(key_hash, key)
            && let Some(blocks) = large_key.find_member_blocks(member_range)
            && let offset = section.get_extent(blocks).start
            && offset >= self.next_block_offset
        {
            self.next_block_offset = offset;
            self.load_next_block()?;
        }
        while is_before_target(self) {
            self.advance()?;
        }
        Ok(())
    }

    fn seek_start(&mut self, selection: Selection<'_>) -> Result<()> {
        let (key_hash, key) = match selection {
            Selection::Range(range) => (range.first, None),
            Selection::Key { key_hash, key, .. } => (key_hash, Some(key)),
        };
        self.load_next_block()?;
        let target = (key_hash, key.unwrap_or_default());
        while self.head.is_some() && (self.effect().key_hash, self.effect().key) < target {
            self.advance()?;
        }
        if key.is_some_and(|key| self.get_head_of_key(key_hash, key).is_none()) {
            self.head = None;
        }
        Ok(())
    }

    fn load_next_block(&mut self) -> Result<()> {
        self.head = None;
        let offset = self.next_block_offset;
        let Some(section) = self.section.as_ref().filter(|_| offset < self.end_offset) else {
            return Ok(());
        };
        let (run, cache) = (&section.run, self.cache.as_ref());
        let cached_block = (cache.and_then(|cache| cache.find_block((run.id, offset))))
            .filter(|block| is_block_valid(block, run.id, offset));
        let block = match &cached_block {
            Some(block) => block,
            None => {
                let block = run.read_block(offset, self.end_offset, &mut self.buffers.direct)?;
                cache.inspect(|cache| cache.add_block((run.id, offset), block));
                block
            }
        };
        if !decode_block(block, &mut self.buffers.block) || self.buffers.block.is_empty() {
            return Err(section.run.create_error(offset, "invalid block contents"));
        }
        (self.block_offset, self.next_block_offset) = (offset, offset + block.len() as u64);
        self.decode_head(0)
    }

    #[inline]
    fn decode_head(&mut self, offset: usize) -> Result<()> {
        let block = &self.buffers.block;
        if offset == block.len() {
            return self.load_next_block();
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
