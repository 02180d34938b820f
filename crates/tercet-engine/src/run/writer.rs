use std::sync::Arc;
use std::sync::atomic::Ordering;

use tercet_data::effect::{Effect, MAX_REUSED_BUFFER_BYTES};

use super::block::{Compressor, HEADER_LENGTH, encode_block};
use super::file::{Directory, FOOTER_LENGTH, encode_footer};
use super::section_builder::SectionBuilder;
use super::verifier::RunVerifier;
use super::{BlockHandle, Run, SectionHeader};
use crate::engine::Shared;
use crate::error::{EngineError, IoContext, Result};
use crate::format::{FileKind, serialize};
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};

/// Builds one run file. Dropping an unfinished writer removes the file.
///
/// `add_effect` only buffers; the caller alternates it with `write_pending`. It also passes each
/// section's effects to `expect_effect`, or else `finish` fails.
pub struct RunWriter<F: FileSystem> {
    shared: Arc<Shared<F>>,
    kind: FileKind,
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
    /// The fences and filters of the sections in `directory`.
    index: Vec<u8>,
    section: SectionBuilder,
    block: Vec<u8>,
    /// The length that `block` will have, and what to store for it, if that is known.
    compressed_block: (usize, Vec<u8>),
    verifier: RunVerifier,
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

impl<F: FileSystem> RunWriter<F> {
    pub fn create(shared: &Arc<Shared<F>>) -> Result<Self> {
        Self::create_file(shared, FileKind::Run, shared.allocate_id())
    }

    pub(crate) fn create_file(shared: &Arc<Shared<F>>, kind: FileKind, id: u64) -> Result<Self> {
        let name = kind.format_name(id);
        Ok(Self {
            shared: shared.clone(),
            kind,
            id,
            file: shared.fs.create(&name).context("create", &name)?,
            name,
            is_finished: false,
            pending: PendingBytes::default(),
            written_length: 0,
            write_length: shared.get_transfer_bytes(),
            compressor: Compressor::default(),
            directory: Vec::new(),
            index: Vec::new(),
            section: SectionBuilder::new(shared.config.block_bytes),
            block: Vec::new(),
            compressed_block: Default::default(),
            verifier: RunVerifier::new(shared.config.block_bytes),
        })
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn section_count(&self) -> usize {
        self.directory.len()
    }

    /// Whether no effect or key was added or expected.
    pub fn is_section_empty(&self) -> bool {
        self.section.is_empty()
            && self.verifier.has_expected_effects()
            && !self.verifier.has_input_keys()
    }

    pub fn end_offset(&self) -> u64 {
        self.written_length + self.pending.length as u64
    }

    /// Starts a section, in place of any unfinished one, whose blocks stay unreferenced.
    /// `is_complete` states that its `base_lsn` will be 0.
    pub fn start_section(&mut self, is_complete: bool) {
        self.block.clear();
        self.compressed_block.0 = 0;
        self.section.reset(self.end_offset(), is_complete);
        self.verifier.start_section(self.end_offset(), is_complete);
    }

    /// Makes the current section's directory entry describe these keys, however small their effects.
    pub fn track_keys(&mut self, key_hashes: impl Iterator<Item = u64> + Clone) {
        self.section.track_keys(key_hashes.clone());
        self.verifier.section.track_keys(key_hashes);
    }

    /// Adds the current section's next effect in storage order.
    #[inline]
    pub fn add_effect(&mut self, effect: Effect<'_>) {
        if self.block.len() + effect.encoded.len() > self.shared.config.block_bytes {
            self.finish_block(Some(effect.key_hash));
        }
        self.section.add_effect(effect);
        self.block.extend_from_slice(effect.encoded);
    }

    /// Starts a block with the next `length` bytes of effects, which compress to `stored`.
    pub fn start_compressed_block(&mut self, first_key_hash: u64, length: usize, stored: &[u8]) {
        self.finish_block(Some(first_key_hash));
        self.compressed_block.0 = length;
        stored.clone_into(&mut self.compressed_block.1);
    }

    /// Adds the current section's next effect as a second computation gives it.
    #[inline]
    pub fn expect_effect(&mut self, effect: Effect<'_>) {
        self.verifier.expect_effect(effect);
    }

    /// Names a key of the current section's inputs.
    #[inline]
    pub fn expect_key(&mut self, key_hash: u64) {
        self.verifier.expect_key(key_hash);
    }

    /// States that an input may have lost keys.
    pub fn mark_missing_keys(&mut self) {
        self.verifier.has_all_keys = false;
    }

    fn finish_block(&mut self, next_key_hash: Option<u64>) {
        if self.block.is_empty() {
            return;
        }
        let offset = self.end_offset();
        let stored = match std::mem::take(&mut self.compressed_block.0) == self.block.len() {
            true => &self.compressed_block.1,
            false => self.compressor.compress(&self.block),
        };
        let output = self.pending.add_bytes(HEADER_LENGTH + stored.len());
        encode_block(stored, self.block.len(), self.id, offset, output);
        self.section.add_block(&self.block, offset + output.len() as u64, next_key_hash);
        if self.block.len() > MAX_REUSED_BUFFER_BYTES {
            (self.block, self.compressed_block) = Default::default();
            self.compressor.release_buffer();
        }
        self.block.clear();
        self.verifier.add_block(output, self.id, offset, next_key_hash);
    }

    /// Returns the size of the section's blocks.
    pub fn finish_section(&mut self, header: SectionHeader) -> u64 {
        self.finish_block(None);
        let contents = self.section.finish(&mut self.index);
        let data_length = contents.data_length;
        self.directory.push((header, contents));
        self.verifier.finish_section(header);
        data_length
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
        if length > MAX_REUSED_BUFFER_BYTES {
            let PendingBytes { buffer, length } = std::mem::take(&mut self.pending);
            self.pending.add_bytes(length).copy_from_slice(&buffer[..length]);
        }
        self.written_length = offset;
        self.write_length = self.shared.get_transfer_bytes();
        self.shared.counters.run_written_bytes.add(length as u64);
        Ok(())
    }

    fn add_uncompressed_block(&mut self, contents: &[u8]) -> BlockHandle {
        let offset = self.end_offset();
        let output = self.pending.add_bytes(HEADER_LENGTH + contents.len());
        encode_block(contents, contents.len(), self.id, offset, output);
        BlockHandle { offset, length: (self.end_offset() - offset) as u32 }
    }

    /// Makes the file and its name durable, and opens it for reading.
    pub fn finish(mut self, pace: &mut dyn FnMut(usize)) -> Result<Arc<Run<F>>> {
        let index = std::mem::take(&mut self.index);
        let index_block = self.add_uncompressed_block(&index);
        let directory = serialize(&(index_block, &self.directory));
        let footer = encode_footer(self.add_uncompressed_block(&directory));
        let length = (self.pending.length + FOOTER_LENGTH).next_multiple_of(PAGE_SIZE);
        self.pending.add_bytes(length - FOOTER_LENGTH - self.pending.length).fill(0);
        self.pending.add_bytes(FOOTER_LENGTH).copy_from_slice(&footer);
        self.write_prefix(length, pace)?;
        self.file.sync().sync_context(&self.name)?;
        self.shared.fs.sync_directory().sync_context(&self.name)?;
        let run =
            Run::open_file(&*self.shared.fs, self.kind, self.id, self.shared.counters.clone())?;
        if !self.verifier.accepts_run(&run) {
            return Err(EngineError::FailedVerification { file_name: self.name.clone() });
        }
        run.has_all_keys.store(self.verifier.has_all_keys, Ordering::Relaxed);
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

#[cfg(test)]
mod tests {
    use tercet_data::effect::EffectEncoder;
    use tercet_log::{HashRange, Lsn};

    use super::*;
    use crate::confirmation::find_confirmed_lsn;
    use crate::fs::LocalFileSystem;
    use crate::run::{Section, SectionContents};
    use crate::slot::SlotData;
    use crate::{Engine, EngineConfig};

    type Fault = fn(&mut RunWriter<LocalFileSystem>);

    /// Writes a section of one string. `faults` strike before and after it is finished.
    fn write_run(expected_value: &[u8], faults: [Fault; 2]) -> Result<Arc<Run<LocalFileSystem>>> {
        let directory = tempfile::tempdir().unwrap();
        let fs = LocalFileSystem::new(&directory).unwrap();
        let (engine, _) = Engine::open(fs, EngineConfig::minimal(), 1).unwrap();
        let mut writer = RunWriter::create(&engine.shared)?;
        let [added, expected] = [b"value", expected_value].map(|value| {
            let mut effect = Vec::new();
            EffectEncoder::new(&mut effect, 1, b"key").put_string(value, None);
            effect
        });
        writer.start_section(false);
        writer.add_effect(Effect::decode(&added).unwrap());
        writer.expect_effect(Effect::decode(&expected).unwrap());
        faults[0](&mut writer);
        writer.finish_section(SectionHeader { base_lsn: 1, last_lsn: 2, ..Default::default() });
        faults[1](&mut writer);
        writer.finish(&mut |_| {})
    }

    #[test]
    fn key_that_both_computations_have_lost_is_unconfirmed() {
        let none: Fault = |_| {};
        let cases: [(Fault, _); 2] =
            [(|writer| writer.expect_key(1), 0), (|writer| writer.expect_key(1 << 60), Lsn::MAX)];
        for (fault, expected_lsn) in cases {
            let run = write_run(b"value", [fault, none]).unwrap();
            let sections = Vec::from_iter(run.get_sections());
            let key_range = HashRange { first: 1 << 60, last: 1 << 60 };
            assert_eq!(find_confirmed_lsn(&sections, key_range), expected_lsn);
        }
    }

    #[test]
    fn directory_entry_that_was_damaged_in_memory_is_unconfirmed() {
        let faults: [fn(&mut SectionContents); 5] = [
            |_| {},
            |contents| contents.fences.end ^= 8,
            |contents| contents.replacement_count ^= 1,
            |contents| contents.large_keys[0].key_effects.as_mut().unwrap()[0] ^= 1,
            |contents| contents.large_keys[0].first_block ^= 1,
        ];
        for (index, fault) in faults.into_iter().enumerate() {
            let track_key: Fault = |writer| writer.track_keys([1].into_iter());
            let mut run = write_run(b"value", [track_key, |_| {}]).unwrap();
            fault(&mut Arc::get_mut(&mut run).unwrap().directory[0].1);
            let mut sections = Vec::from_iter(run.get_sections());
            sections[0].confirmed_lsn = 0;
            let lsn = find_confirmed_lsn(&sections, HashRange { first: 1, last: 1 });
            assert_eq!(lsn == 0, index == 0, "case {index}");
        }
    }

    #[test]
    fn section_list_that_was_damaged_in_memory_is_detected() {
        let run = write_run(b"value", [|_| {}, |_| {}]).unwrap();
        let faults: [fn(&mut Vec<Section<LocalFileSystem>>); 4] = [
            |sections| sections.clear(),
            |sections| sections[0].index ^= 1,
            |sections| sections[0].filter.start ^= 32,
            |sections| sections[0].confirmed_lsn ^= 1,
        ];
        for (index, fault) in faults.into_iter().enumerate() {
            let mut data = SlotData::new();
            (0..2).for_each(|_| data.insert_section(Section::new(&run, 0)));
            data.confirm_sections(0, |_| true);
            assert!(data.has_intact_sections());
            fault(data.get_sections_mut());
            data.confirm_sections(0, |_| true);
            assert!(!data.has_intact_sections(), "case {index}");
        }
    }

    #[test]
    fn fault_that_precedes_a_checksum_fails_the_run() {
        let none: Fault = |_| {};
        write_run(b"value", [none, none]).unwrap();
        let results = [
            write_run(b"other", [none, none]),
            write_run(b"value", [|writer| *writer.block.last_mut().unwrap() ^= 1, none]),
            write_run(b"value", [none, |writer| *writer.index.last_mut().unwrap() ^= 1]),
            write_run(b"value", [none, |writer| writer.directory[0].0.slot ^= 1]),
        ];
        for (index, result) in results.iter().enumerate() {
            assert!(matches!(result, Err(EngineError::FailedVerification { .. })), "case {index}");
        }
    }
}
