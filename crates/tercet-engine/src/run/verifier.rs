//! Checks a run before it replaces its inputs, because its checksums cannot show a fault that
//! preceded them (`journal/one-read-misses.md`).
//!
//! The writer's caller computes each section's effects a second time. The verifier compares them with
//! what it decodes from the checksummed blocks, and builds a second index from those.
//!
//! Both computations can go wrong in the same way, so a second replica confirms the section's keys
//! until it has been compared. A key that both have lost would escape that. The caller therefore also
//! lists the keys of its inputs, without reducing them.

use tercet_data::effect::{Effect, MAX_REUSED_BUFFER_BYTES, decode_effects};
use xxhash_rust::xxh3::Xxh3Default;

use super::block::{get_contents, is_block_valid};
use super::file::Directory;
use super::filter::{FilterEntry, KeyContent};
use super::section_builder::SectionBuilder;
use super::{Run, SectionHeader};
use crate::fs::FileSystem;

pub struct RunVerifier {
    pub section: SectionBuilder,
    /// Of the current section's effects.
    expected_hash: Xxh3Default,
    written_hash: Xxh3Default,
    index: Vec<u8>,
    directory: Directory,
    scratch: Vec<u8>,
    has_difference: bool,
    is_complete: bool,
    /// Of the current section. A complete one omits deleted keys, so it keeps only the first.
    input_key_hashes: Vec<u64>,
    /// Of all sections so far.
    pub has_all_keys: bool,
}

impl RunVerifier {
    pub fn new(block_bytes: usize) -> Self {
        Self {
            section: SectionBuilder::new(block_bytes),
            expected_hash: Xxh3Default::new(),
            written_hash: Xxh3Default::new(),
            index: Vec::new(),
            directory: Vec::new(),
            scratch: Vec::new(),
            has_difference: false,
            is_complete: false,
            input_key_hashes: Vec::new(),
            has_all_keys: true,
        }
    }

    pub fn start_section(&mut self, data_offset: u64, is_complete: bool) {
        self.section.reset(data_offset, is_complete);
        self.expected_hash.reset();
        self.written_hash.reset();
        self.is_complete = is_complete;
        self.input_key_hashes.clear();
    }

    #[inline]
    pub fn expect_key(&mut self, key_hash: u64) {
        if self.input_key_hashes.last().is_none_or(|&last| last != key_hash && !self.is_complete) {
            self.input_key_hashes.push(key_hash);
        }
    }

    pub fn has_input_keys(&self) -> bool {
        !self.input_key_hashes.is_empty()
    }

    #[inline]
    pub fn expect_effect(&mut self, effect: Effect<'_>) {
        self.expected_hash.update(effect.encoded);
    }

    /// `block` is encoded, and will be at `offset` of the run.
    pub fn add_block(
        &mut self,
        block: &[u8],
        run_id: u64,
        offset: u64,
        next_key_hash: Option<u64>,
    ) {
        let mut decode_block = || {
            let contents = get_contents(block, &mut self.scratch)?;
            for effect in decode_effects(contents) {
                self.section.add_effect(effect.ok()?);
            }
            self.section.add_block(contents, offset + block.len() as u64, next_key_hash);
            self.written_hash.update(contents);
            Some(())
        };
        self.has_difference |= !is_block_valid(block, run_id, offset) || decode_block().is_none();
        if self.scratch.len() > MAX_REUSED_BUFFER_BYTES {
            self.scratch = Vec::new();
        }
    }

    pub fn has_expected_effects(&self) -> bool {
        self.expected_hash.digest() == self.written_hash.digest()
    }

    pub fn finish_section(&mut self, header: SectionHeader) {
        self.has_difference |= !self.has_expected_effects();
        let mut contents = self.section.finish(&mut self.index);
        let filter = &self.index[contents.filter.start as usize..contents.filter.end as usize];
        self.has_all_keys &= self.is_complete
            || self.input_key_hashes.iter().all(|&key_hash| {
                [KeyContent::Replacement, KeyContent::Update]
                    .into_iter()
                    .any(|content| FilterEntry::for_key(key_hash, content).may_be_in(filter))
            });
        contents.set_checksums();
        self.directory.push((header, contents));
    }

    /// Whether all sections were as expected, and `run`, which was opened from the disk, indexes them.
    pub fn accepts_run<F: FileSystem>(&self, run: &Run<F>) -> bool {
        !self.has_difference && run.directory == self.directory && run.has_index(&self.index)
    }
}
