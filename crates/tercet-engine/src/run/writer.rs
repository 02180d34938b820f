use std::sync::Arc;

use tercet_data::effect::{Effect, EffectClass};

use super::block::{Compressor, HEADER_LENGTH, encode_block};
use super::file::{Directory, FOOTER_LENGTH, encode_footer};
use super::index::IndexBuilder;
use super::{BlockHandle, Partition, Run, SectionContents, SectionHeader};
use crate::engine::Shared;
use crate::error::{IoContext, Result};
use crate::format::{FileKind, serialize};
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::selection::IndexKey;

const BLOCKS_PER_PARTITION: usize = 32;
const BLOCKS_PER_LARGE_KEY: usize = 16;

/// Builds one run file. Dropping an unfinished writer removes the file.
///
/// `add_effect` only buffers; the caller alternates it with `write_pending`.
pub struct RunWriter<F: FileSystem> {
    shared: Arc<Shared<F>>,
    id: u64,
    name: String,
    file: F::File,
    is_finished: bool,
    /// Encoded bytes that follow the `written_length` bytes of the file.
    pending: PendingBytes,
    written_length: u64,
    write_length: usize,
    compressor: Compressor,
    directory: Directory,
    /// The index block of each partition of `directory` and `section`, in order.
    index_blocks: Vec<Vec<u8>>,
    section: SectionContents,
    index: IndexBuilder,
    block: Vec<u8>,
    last_effect_offset: usize,
    key: CurrentKey,
}

/// A growable buffer that direct writes can use without a copy.
#[derive(Default)]
struct PendingBytes {
    buffer: AlignedBuffer,
    length: usize,
}

impl PendingBytes {
    /// Returns `byte_count` new bytes at the end, for the caller to overwrite.
    fn add_bytes(&mut self, byte_count: usize) -> &mut [u8] {
        let start = self.length;
        self.length += byte_count;
        if self.length > self.buffer.len() {
            let mut buffer = AlignedBuffer::new(self.length.max(2 * start));
            buffer[..start].copy_from_slice(&self.buffer[..start]);
            self.buffer = buffer;
        }
        &mut self.buffer[start..self.length]
    }
}

#[derive(Default)]
struct CurrentKey {
    hash: u64,
    bytes: Vec<u8>,
    /// 0 before a section's first key.
    effect_bytes: u64,
    /// The previous key has the same hash.
    is_collision: bool,
}

impl<F: FileSystem> RunWriter<F> {
    pub fn create(shared: &Arc<Shared<F>>) -> Result<Self> {
        let id = shared.allocate_id();
        let name = FileKind::Run.format_name(id);
        Ok(Self {
            shared: shared.clone(),
            id,
            file: shared.fs.create(&name).context("create", &name)?,
            name,
            is_finished: false,
            pending: PendingBytes::default(),
            written_length: 0,
            write_length: shared.get_transfer_bytes(),
            compressor: Compressor::default(),
            directory: Vec::new(),
            index_blocks: Vec::new(),
            section: SectionContents::default(),
            index: IndexBuilder::default(),
            block: Vec::new(),
            last_effect_offset: 0,
            key: CurrentKey::default(),
        })
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn section_count(&self) -> usize {
        self.directory.len()
    }

    pub fn is_section_empty(&self) -> bool {
        self.section.key_count == 0
    }

    pub fn end_offset(&self) -> u64 {
        self.written_length + self.pending.length as u64
    }

    /// Adds the current section's next effect in storage order.
    #[inline]
    pub fn add_effect(&mut self, effect: Effect<'_>) {
        if self.block.len() + effect.encoded.len() > self.shared.config.block_bytes {
            self.finish_block();
        }
        let has_same_hash = self.key.effect_bytes > 0 && self.key.hash == effect.key_hash;
        if !has_same_hash || self.key.bytes != effect.key {
            self.finish_key();
            self.key.hash = effect.key_hash;
            effect.key.clone_into(&mut self.key.bytes);
            self.key.is_collision = has_same_hash;
            self.section.key_count += 1;
            self.section.replacement_count += u64::from(effect.class() == EffectClass::Replacement);
        }
        self.key.effect_bytes += effect.encoded.len() as u64;
        self.index.add_key_hash(effect.key_hash);
        self.last_effect_offset = self.block.len();
        self.block.extend_from_slice(effect.encoded);
    }

    fn finish_key(&mut self) {
        let effect_bytes = std::mem::take(&mut self.key.effect_bytes);
        self.section.uncompressed_bytes += effect_bytes;
        if effect_bytes >= (self.shared.config.block_bytes * BLOCKS_PER_LARGE_KEY) as u64 {
            self.section.large_keys.push((self.key.hash, effect_bytes));
        }
    }

    fn finish_block(&mut self) {
        if self.block.is_empty() {
            return;
        }
        let last_effect = Effect::decode(&self.block[self.last_effect_offset..]);
        let mut last_key =
            IndexKey::from_effect(&last_effect.expect("the block holds whole effects"));
        if self.key.is_collision {
            // Keeps the index sorted. Seeks within this key degrade to a linear search.
            last_key.member_hash = u64::MAX;
        }
        let offset = self.end_offset();
        let stored = self.compressor.compress(&self.block);
        let output = self.pending.add_bytes(HEADER_LENGTH + stored.len());
        encode_block(stored, self.block.len(), self.id, offset, output);
        self.block.clear();
        self.index.entries.push((last_key, self.create_handle(offset)));
        if self.index.entries.len() == BLOCKS_PER_PARTITION {
            self.finish_partition();
        }
    }

    fn create_handle(&self, offset: u64) -> BlockHandle {
        BlockHandle { offset, length: (self.end_offset() - offset) as u32 }
    }

    fn finish_partition(&mut self) {
        if let Some(&(last_key, _)) = self.index.entries.last() {
            self.section
                .partitions
                .push(Partition { last_key, index_block: BlockHandle::default() });
            self.index_blocks.push(self.index.finish());
        }
    }

    pub fn finish_section(&mut self, header: SectionHeader) {
        let contents = self.take_section();
        self.directory.push((header, contents));
    }

    /// Leaves the current section's blocks unreferenced.
    pub fn abandon_section(&mut self) {
        let partition_count = self.take_section().partitions.len();
        self.index_blocks.truncate(self.index_blocks.len() - partition_count);
    }

    fn take_section(&mut self) -> SectionContents {
        self.finish_block();
        self.finish_key();
        self.finish_partition();
        let data_offset = self.end_offset();
        self.section.data_length = data_offset - self.section.data_offset;
        std::mem::replace(&mut self.section, SectionContents { data_offset, ..Default::default() })
    }

    /// Writes the buffered blocks, once they fill a write.
    #[inline]
    pub fn write_pending(&mut self, pace: &mut dyn FnMut(usize)) -> Result<()> {
        if self.pending.length < self.write_length {
            return Ok(());
        }
        self.write_prefix(self.pending.length - self.pending.length % self.write_length, pace)
    }

    fn write_prefix(&mut self, length: usize, pace: &mut dyn FnMut(usize)) -> Result<()> {
        let mut offset = self.written_length;
        for bytes in self.pending.buffer[..length].chunks(self.write_length) {
            pace(bytes.len());
            self.file.write_direct(offset, bytes).context("write", &self.name)?;
            offset += bytes.len() as u64;
        }
        self.pending.buffer.copy_within(length..self.pending.length, 0);
        self.pending.length -= length;
        self.written_length = offset;
        self.write_length = self.shared.get_transfer_bytes();
        self.shared.counters.run_written_bytes.add(length as u64);
        Ok(())
    }

    fn add_uncompressed_block(&mut self, contents: &[u8]) -> BlockHandle {
        let offset = self.end_offset();
        let output = self.pending.add_bytes(HEADER_LENGTH + contents.len());
        encode_block(contents, contents.len(), self.id, offset, output);
        self.create_handle(offset)
    }

    /// Makes the file and its name durable, and opens it for reading.
    pub fn finish(mut self, pace: &mut dyn FnMut(usize)) -> Result<Arc<Run<F>>> {
        let mut directory = std::mem::take(&mut self.directory);
        let partitions = directory.iter_mut().flat_map(|(_, contents)| &mut contents.partitions);
        for (partition, contents) in partitions.zip(std::mem::take(&mut self.index_blocks)) {
            partition.index_block = self.add_uncompressed_block(&contents);
            self.write_pending(pace)?;
        }
        let footer = encode_footer(self.add_uncompressed_block(&serialize(&directory)));
        let length = (self.pending.length + FOOTER_LENGTH).next_multiple_of(PAGE_SIZE);
        self.pending.add_bytes(length - FOOTER_LENGTH - self.pending.length).fill(0);
        self.pending.add_bytes(FOOTER_LENGTH).copy_from_slice(&footer);
        self.write_prefix(length, pace)?;
        self.file.sync().sync_context(&self.name)?;
        self.shared.fs.sync_directory().sync_context(&self.name)?;
        let run = Run::open(&*self.shared.fs, self.id, self.shared.counters.clone())?;
        self.is_finished = true;
        Ok(run)
    }
}

impl<F: FileSystem> Drop for RunWriter<F> {
    fn drop(&mut self) {
        if !self.is_finished {
            self.shared.remove_obsolete_file(&self.name);
        }
    }
}
