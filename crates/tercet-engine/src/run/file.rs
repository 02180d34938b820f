//! An open run file, and verified reads of its blocks.
//!
//! Footer layout, little-endian: directory offset (8 bytes), directory length (4), format version
//! (4), CRC-32C of these fields (4), magic (4).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use super::block::{self, HEADER_LENGTH};
use super::{BlockHandle, Section, SectionContents, SectionHeader};
use crate::error::{EngineError, IoContext, Result};
use crate::format::{
    FORMAT_VERSION, FileKind, check_version, compute_checksum, deserialize, read_u32, read_u64,
};
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::statistics::{Counters, SharedU64};

const MAGIC: [u8; 4] = *b"TCTR";
pub const FOOTER_LENGTH: usize = 24;
const MIN_READAHEAD_BYTES: usize = 32 << 10;
/// The limit for reads without a [`ScanLimiter`].
const MAX_READAHEAD_BYTES: usize = 128 << 10;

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

/// Lets all scans of an engine have one read in flight. A WAL write or a fetch waits behind the
/// bytes in the disk's queue, so these set its latency (`journal/takeover-loading.md`).
pub struct ScanLimiter {
    lock: Mutex<()>,
    max_readahead_bytes: usize,
}

impl ScanLimiter {
    pub fn new(max_readahead_bytes: usize) -> Arc<Self> {
        Arc::new(Self { lock: Mutex::new(()), max_readahead_bytes })
    }
}

/// The bytes of one run that were last read directly. Readahead doubles while reads are sequential.
#[derive(Default)]
pub struct ReadBuffer {
    bytes: AlignedBuffer,
    range: Range<u64>,
    pub limiter: Option<Arc<ScanLimiter>>,
}

impl ReadBuffer {
    pub fn capacity(&self) -> usize {
        self.bytes.len()
    }

    pub fn max_readahead_bytes(&self) -> usize {
        self.limiter.as_ref().map_or(MAX_READAHEAD_BYTES, |limiter| limiter.max_readahead_bytes)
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
    /// The disk bytes of all sections.
    section_bytes: u64,
    /// The disk bytes of the sections that slots refer to.
    pub live_bytes: SharedU64,
    /// The run is a snapshot that may still be installed.
    pub is_staged: AtomicBool,
    /// The directory on disk is corrupt, so compaction must copy the live sections.
    pub needs_rewrite: AtomicBool,
    file: F::File,
    counters: Arc<Counters>,
}

impl<F: FileSystem> Run<F> {
    pub fn open(fs: &F, id: u64, counters: Arc<Counters>) -> Result<Arc<Self>> {
        let name = FileKind::Run.format_name(id);
        let file = fs.open(&name).context("open", &name)?;
        let mut run = Self {
            id,
            file_length: file.get_length().context("stat", &name)?,
            name,
            directory: Vec::new(),
            section_bytes: 0,
            live_bytes: SharedU64::default(),
            is_staged: AtomicBool::new(false),
            needs_rewrite: AtomicBool::new(false),
            file,
            counters,
        };
        run.directory = run.read_directory()?;
        run.directory.shrink_to_fit();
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

    pub fn read_directory(&self) -> Result<Directory> {
        if self.file_length == 0 || !self.file_length.is_multiple_of(PAGE_SIZE as u64) {
            return Err(self.create_error(self.file_length, "file is truncated"));
        }
        let mut buffer = ReadBuffer::default();
        let footer_offset = self.file_length - FOOTER_LENGTH as u64;
        let footer = self.read_direct(footer_offset, FOOTER_LENGTH, &mut buffer)?;
        if footer[20..] != MAGIC || read_u32(footer, 16) != compute_checksum(&footer[..16]) {
            return Err(self.create_error(footer_offset, "invalid footer"));
        }
        check_version(&self.name, read_u32(footer, 12))?;
        let offset = read_u64(footer, 0);
        let end = offset.saturating_add(read_u32(footer, 8).into());
        let block = self.read_block(offset, end, &mut buffer)?;
        let directory: Directory = deserialize(&self.name, &block[HEADER_LENGTH..])?;
        let is_valid = |(header, contents): &(SectionHeader, SectionContents)| {
            usize::from(header.slot) < tercet_log::SLOT_COUNT
                && header.base_lsn <= header.last_lsn
                && contents.data_offset.saturating_add(contents.data_length) <= offset
        };
        if !directory.iter().all(is_valid) {
            return Err(self.create_error(offset, "invalid directory"));
        }
        Ok(directory)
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

    /// Returns a verified block, read through the page cache.
    pub fn read_cached_block<'a>(
        &self,
        handle: BlockHandle,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8]> {
        let end = handle.offset.saturating_add(handle.length.into());
        self.read_cached(handle.offset..end, buffer)?;
        self.verify_block(buffer, handle.offset)
    }

    /// Reads unverified bytes through the page cache.
    pub fn read_cached(&self, range: Range<u64>, buffer: &mut Vec<u8>) -> Result<()> {
        let length = range.end - range.start;
        self.check_range(range.start, length as usize)?;
        buffer.resize(length as usize, 0);
        self.file.read_cached(range.start, buffer).context("read", &self.name)?;
        self.counters.run_read_bytes.add(length);
        Ok(())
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
        let start = required.start - required.start % PAGE_SIZE as u64;
        let is_sequential = (previous.start..=previous.end).contains(&start);
        let previous = if is_sequential { previous } else { start..start };
        let retained = (start - previous.start) as usize..(previous.end - previous.start) as usize;
        let readahead =
            (2 * retained.end).max(MIN_READAHEAD_BYTES).min(buffer.max_readahead_bytes());
        let end = required.end.max(previous.end + readahead as u64);
        let end = end.next_multiple_of(PAGE_SIZE as u64).min(self.file_length);
        let length = (end - start) as usize;
        if buffer.bytes.len() < length {
            // The margin holds the retained part of later blocks.
            let mut bytes = AlignedBuffer::new(length + MIN_READAHEAD_BYTES);
            bytes[..retained.len()].copy_from_slice(&buffer.bytes[retained.clone()]);
            buffer.bytes = bytes;
        } else {
            buffer.bytes.copy_within(retained.clone(), 0);
        }
        let target = &mut buffer.bytes[retained.len()..length];
        let _guard = buffer.limiter.as_ref().map(|limiter| limiter.lock.lock());
        self.file.read_direct(previous.end, target).context("read", &self.name)?;
        self.counters.run_read_bytes.add(target.len() as u64);
        buffer.range = start..end;
        Ok(())
    }

    pub fn create_error(&self, offset: u64, reason: &'static str) -> EngineError {
        EngineError::corrupt(&self.name, offset, reason)
    }
}
