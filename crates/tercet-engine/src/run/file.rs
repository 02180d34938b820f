//! An open run file, and verified reads of its blocks.
//!
//! Footer layout, little-endian: directory offset (8 bytes), directory length (4), format version
//! (4), CRC-32C of these fields (4), magic (4).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tercet_data::effect::{Effect, decode_effects};
use tercet_log::Slot;

use super::block::{self, HEADER_LENGTH};
use super::format_1::{self, PartitionFilters};
use super::index_block::IndexBlock;
use super::{BlockHandle, CacheAccess, Section, SectionContents, SectionHeader};
use crate::error::{EngineError, IoContext, Result};
use crate::format::{
    FORMAT_VERSION, FileKind, check_version, compute_checksum, deserialize, read_u32, read_u64,
};
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::pacer::Pacer;
use crate::statistics::{Counters, SharedU64};

const MAGIC: [u8; 4] = *b"TCTR";
pub const FOOTER_LENGTH: usize = 24;
pub const MIN_READAHEAD_BYTES: usize = 32 << 10;
pub const MAX_RETAINED_BYTES: usize = 4 << 20;
const DEFAULT_MAX_READAHEAD_BYTES: usize = 128 << 10;

pub type Directory = Vec<(SectionHeader, SectionContents)>;

pub fn encode_footer(directory: BlockHandle) -> [u8; FOOTER_LENGTH] {
    let mut footer = [0; FOOTER_LENGTH];
    footer[..8].copy_from_slice(&directory.offset.to_le_bytes());
    footer[8..12].copy_from_slice(&directory.length.to_le_bytes());
    footer[12..16].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    let checksum = compute_checksum(&footer[..16]);
    footer[16..20].copy_from_slice(&checksum.to_le_bytes());
    footer[20..].copy_from_slice(&MAGIC);
    footer
}

/// The bytes of one run that were last read directly. Readahead doubles while reads are sequential.
pub struct ReadBuffer {
    bytes: AlignedBuffer,
    range: Range<u64>,
    pub min_readahead_bytes: usize,
    pub max_readahead_bytes: usize,
    /// Readahead stops at this offset.
    pub readahead_end: u64,
    /// The bytes from this offset on stay in the buffer, while they fit in `MAX_RETAINED_BYTES`.
    pub retained_start: u64,
    pub pacer: Pacer,
}

impl Default for ReadBuffer {
    fn default() -> Self {
        Self {
            bytes: AlignedBuffer::default(),
            range: 0..0,
            min_readahead_bytes: MIN_READAHEAD_BYTES,
            max_readahead_bytes: DEFAULT_MAX_READAHEAD_BYTES,
            readahead_end: u64::MAX,
            retained_start: u64::MAX,
            pacer: Pacer::default(),
        }
    }
}

impl ReadBuffer {
    pub fn capacity(&self) -> usize {
        self.bytes.len()
    }

    pub fn contains_offset(&self, offset: u64) -> bool {
        self.range.contains(&offset)
    }

    /// Prepares the buffer for use with another run.
    pub fn invalidate(&mut self) {
        self.range = 0..0;
    }
}

pub struct Run<F: FileSystem> {
    pub id: u64,
    pub name: String,
    pub file_length: u64,
    pub directory: Directory,
    /// The fences and filters of all sections. Empty if it was unreadable.
    pub(super) index: IndexBlock,
    /// By section index. Empty unless the run has format 1.
    pub(super) format_1_filters: Vec<PartitionFilters>,
    /// The disk bytes of all sections.
    section_bytes: u64,
    /// The disk bytes of the sections that slots refer to.
    pub live_bytes: SharedU64,
    /// The run is a snapshot that may still be installed.
    pub is_staged: AtomicBool,
    /// The run has an old format, or its metadata on disk is corrupt, so compaction must copy the
    /// live sections.
    pub needs_rewrite: AtomicBool,
    /// This process wrote the run, and found each key of its inputs in its filters.
    pub has_all_keys: AtomicBool,
    pub file: F::File,
    pub counters: Arc<Counters>,
}

impl<F: FileSystem> Run<F> {
    pub fn open(fs: &F, id: u64, counters: Arc<Counters>) -> Result<Arc<Self>> {
        Self::open_file(fs, FileKind::Run, id, counters)
    }

    pub(crate) fn open_file(
        fs: &F,
        kind: FileKind,
        id: u64,
        counters: Arc<Counters>,
    ) -> Result<Arc<Self>> {
        let name = kind.format_name(id);
        let file = fs.open(&name).context("open", &name)?;
        let mut run = Self {
            id,
            file_length: file.get_length().context("stat", &name)?,
            name,
            directory: Vec::new(),
            index: IndexBlock::default(),
            format_1_filters: Vec::new(),
            section_bytes: 0,
            live_bytes: SharedU64::default(),
            is_staged: AtomicBool::new(false),
            needs_rewrite: AtomicBool::new(false),
            has_all_keys: AtomicBool::new(false),
            file,
            counters,
        };
        run.load_metadata()?;
        run.directory.shrink_to_fit();
        run.directory.iter_mut().for_each(|(_, contents)| contents.set_checksums());
        run.section_bytes =
            run.directory.iter().map(|(_, contents)| contents.get_disk_bytes()).sum();
        Ok(Arc::new(run))
    }

    pub fn get_dead_bytes(&self) -> u64 {
        self.section_bytes - self.live_bytes.get()
    }

    pub fn get_sections(self: &Arc<Self>) -> impl Iterator<Item = Section<F>> {
        (0..self.directory.len()).map(|index| Section::new(self, index))
    }

    /// The end of the blocks of the slots up to `last_slot`, if the sections are in slot order.
    pub(super) fn find_data_end(&self, last_slot: Slot) -> u64 {
        let count = self.directory.partition_point(|(header, _)| header.slot <= last_slot);
        self.directory[..count].last().map_or(0, |(_, contents)| contents.data_end())
    }

    /// The memory that the directory and the index take.
    pub fn get_memory_bytes(&self) -> u64 {
        (self.index.get_memory_bytes() + size_of_val(&self.directory[..])) as u64
    }

    /// A run whose index was unreadable is searched without one.
    pub(super) fn has_index(&self, expected: &[u8]) -> bool {
        self.index.bytes.is_empty() || *self.index.bytes == *expected
    }

    #[inline]
    pub(super) fn get_index_bytes(&self, range: &Range<u32>) -> &[u8] {
        self.index.bytes.get(range.start as usize..range.end as usize).unwrap_or_default()
    }

    /// Returns whether `part` of the index is intact. If not, compaction rewrites the run.
    #[inline]
    pub(super) fn verify_index_bytes(&self, part: &[u8]) -> bool {
        let is_intact = self.index.is_intact(part);
        if !is_intact && !self.needs_rewrite.swap(true, Ordering::Relaxed) {
            tracing::error!(
                name = self.name,
                "a run's index was damaged in memory; rewriting the run"
            );
        }
        is_intact
    }

    fn load_metadata(&mut self) -> Result<()> {
        let (version, encoded) = self.read_directory_block()?;
        if version == 1 {
            let (directory, index, filters) = format_1::convert_directory(self, &encoded)?;
            (self.directory, self.index, self.format_1_filters) =
                (directory, IndexBlock::new(index.into()), filters);
        } else {
            let index_block;
            (index_block, self.directory) = deserialize(&self.name, &encoded)?;
            match self.read_contents(index_block) {
                Ok(index) => self.index = IndexBlock::new(index),
                Err(error) => {
                    tracing::error!(%error, "cannot read a run's index; rewriting the run");
                    *self.needs_rewrite.get_mut() = true;
                }
            }
        }
        *self.needs_rewrite.get_mut() |= version < FORMAT_VERSION;
        let is_valid = |(header, contents): &(SectionHeader, SectionContents)| {
            usize::from(header.slot) < tercet_log::SLOT_COUNT
                && header.base_lsn <= header.last_lsn
                && contents.data_offset.saturating_add(contents.data_length) <= self.file_length
        };
        if !self.directory.iter().all(is_valid) {
            return Err(self.create_error(0, "invalid directory"));
        }
        Ok(())
    }

    /// Checks that a restart could read the directory and the index.
    pub fn verify_metadata(&self) -> Result<()> {
        let (version, encoded) = self.read_directory_block()?;
        if version > 1 {
            self.read_contents(deserialize(&self.name, &encoded)?)?;
        }
        Ok(())
    }

    fn read_contents(&self, handle: BlockHandle) -> Result<Box<[u8]>> {
        let (extent, mut buffer) = (handle.get_extent(), ReadBuffer::default());
        Ok(self.read_block(extent.start, extent.end, &mut buffer)?[HEADER_LENGTH..].into())
    }

    /// Returns the format version and the encoded directory.
    fn read_directory_block(&self) -> Result<(u32, Box<[u8]>)> {
        if self.file_length == 0 || !self.file_length.is_multiple_of(PAGE_SIZE as u64) {
            return Err(self.create_error(self.file_length, "file is truncated"));
        }
        let mut buffer = ReadBuffer::default();
        let footer_offset = self.file_length - FOOTER_LENGTH as u64;
        let footer = self.read_direct(footer_offset, FOOTER_LENGTH, &mut buffer)?;
        if footer[20..] != MAGIC || read_u32(footer, 16) != compute_checksum(&footer[..16]) {
            return Err(self.create_error(footer_offset, "invalid footer"));
        }
        let version = read_u32(footer, 12);
        check_version(&self.name, version)?;
        let handle = BlockHandle { offset: read_u64(footer, 0), length: read_u32(footer, 8) };
        Ok((version, self.read_contents(handle)?))
    }

    /// Returns the verified block at `offset`, which must not extend past `end`.
    pub fn read_block<'a>(
        &self,
        offset: u64,
        end: u64,
        buffer: &'a mut ReadBuffer,
    ) -> Result<&'a [u8]> {
        let length = block::get_block_length(self.read_direct(offset, HEADER_LENGTH, buffer)?);
        if offset + length as u64 > end {
            return Err(self.create_error(offset, "invalid block length"));
        }
        self.verify_block(self.read_direct(offset, length, buffer)?, offset)
    }

    /// Verifies and decodes `blocks`, which were read from `offset`. Returns `None` if they are
    /// invalid.
    pub fn visit_effects(
        &self,
        mut blocks: &[u8],
        mut offset: u64,
        scratch: &mut Vec<u8>,
        cache: Option<&CacheAccess>,
        mut visit: impl FnMut(Effect<'_>),
    ) -> Option<()> {
        while !blocks.is_empty() {
            let block =
                blocks.split_off(..block::get_block_length(blocks.get(..HEADER_LENGTH)?))?;
            let contents = block::get_contents(self.verify_block(block, offset).ok()?, scratch)?;
            decode_effects(contents).try_for_each(|effect| effect.map(&mut visit)).ok()?;
            cache.inspect(|cache| cache.add_block((self.id, offset), block));
            offset += block.len() as u64;
        }
        Some(())
    }

    fn verify_block<'a>(&self, block: &'a [u8], offset: u64) -> Result<&'a [u8]> {
        if !block::is_block_valid(block, self.id, offset) {
            return Err(self.create_error(offset, "block checksum mismatch"));
        }
        Ok(block)
    }

    /// Returns the end offset.
    fn check_range(&self, offset: u64, length: usize) -> Result<u64> {
        let end = offset.saturating_add(length as u64);
        if end > self.file_length {
            return Err(self.create_error(offset, "block extends past the end of the file"));
        }
        Ok(end)
    }

    fn read_direct<'a>(
        &self,
        offset: u64,
        length: usize,
        buffer: &'a mut ReadBuffer,
    ) -> Result<&'a [u8]> {
        let end = self.check_range(offset, length)?;
        if offset < buffer.range.start || end > buffer.range.end {
            self.fill_buffer(offset..end, buffer)?;
        }
        Ok(&buffer.bytes[(offset - buffer.range.start) as usize..][..length])
    }

    /// Reads at least `required`, except for the pages of it that `buffer` already holds.
    fn fill_buffer(&self, required: Range<u64>, buffer: &mut ReadBuffer) -> Result<()> {
        let previous = std::mem::take(&mut buffer.range);
        let retained_start = buffer.retained_start;
        let is_retained = previous.contains(&retained_start)
            && (retained_start..=previous.end).contains(&required.start)
            && required.end - retained_start <= MAX_RETAINED_BYTES as u64;
        let start = if is_retained { retained_start } else { required.start };
        let start = start - start % PAGE_SIZE as u64;
        let is_sequential = (previous.start..=previous.end).contains(&start);
        let previous = if is_sequential { previous } else { start..start };
        let retained = (start - previous.start) as usize..(previous.end - previous.start) as usize;
        let readahead =
            (2 * retained.end).max(buffer.min_readahead_bytes).min(buffer.max_readahead_bytes);
        let end = required.end.max((previous.end + readahead as u64).min(buffer.readahead_end));
        let end = end.next_multiple_of(PAGE_SIZE as u64).min(self.file_length);
        let length = (end - start) as usize;
        if buffer.bytes.len() < length {
            // The margin holds the retained part of later blocks.
            let margin = retained.len().clamp(MIN_READAHEAD_BYTES, MAX_RETAINED_BYTES / 4);
            let mut bytes = AlignedBuffer::new(length + margin);
            bytes[..retained.len()].copy_from_slice(&buffer.bytes[retained.clone()]);
            buffer.bytes = bytes;
        } else if retained.start > 0 {
            buffer.bytes.copy_within(retained.clone(), 0);
        }
        let target = &mut buffer.bytes[retained.len()..length];
        buffer.pacer.pace_work(target.len())?;
        self.file.read_direct(previous.end, target).context("read", &self.name)?;
        self.counters.run_read_bytes.add(target.len() as u64);
        buffer.range = start..end;
        Ok(())
    }

    pub fn create_error(&self, offset: u64, reason: &'static str) -> EngineError {
        EngineError::corrupt(&self.name, offset, reason)
    }
}
