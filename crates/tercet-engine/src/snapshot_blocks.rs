//! The form in which a snapshot travels: the data blocks of its section, with 0 as their run ID and offset.
//!
//! The sender compresses them, so a rebuild sends only what it stores, and its sources share that work.

use bytes::Bytes;
use tercet_data::effect::decode_effects;
use tercet_log::Slot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::run::block::{self, Compressor, HEADER_LENGTH};

/// Of the uncompressed contents of a snapshot's blocks, in their order.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockChecksum(pub u64);

impl BlockChecksum {
    pub fn add_block(&mut self, contents: &[u8]) {
        self.0 = xxh3_64_with_seed(contents, self.0);
    }
}

/// Encodes the output of one scan for [`crate::SnapshotBuilder::add_blocks`].
pub struct BlockEncoder {
    slot: Slot,
    block_bytes: usize,
    compressor: Compressor,
    checksum: BlockChecksum,
}

impl<F: FileSystem> Engine<F> {
    pub fn create_block_encoder(&self, slot: Slot) -> BlockEncoder {
        let (compressor, checksum) = Default::default();
        BlockEncoder { slot, block_bytes: self.shared.config.block_bytes, compressor, checksum }
    }
}

impl BlockEncoder {
    pub fn encode_effects(&mut self, effects: &[u8]) -> Result<Bytes> {
        let (mut blocks, mut block_range) = (Vec::new(), 0..0);
        for effect in decode_effects(effects) {
            let effect = effect.map_err(|error| EngineError::invalid_effects(self.slot, error))?;
            if block_range.len() + effect.encoded.len() > self.block_bytes {
                self.encode_block(&effects[block_range.clone()], &mut blocks);
                block_range.start = block_range.end;
            }
            block_range.end += effect.encoded.len();
        }
        self.encode_block(&effects[block_range], &mut blocks);
        Ok(blocks.into())
    }

    fn encode_block(&mut self, contents: &[u8], blocks: &mut Vec<u8>) {
        if contents.is_empty() {
            return;
        }
        self.checksum.add_block(contents);
        let (stored, offset) = (self.compressor.compress(contents), blocks.len());
        blocks.resize(offset + HEADER_LENGTH + stored.len(), 0);
        block::encode_block(stored, contents.len(), 0, 0, &mut blocks[offset..]);
    }

    /// The argument of [`crate::SnapshotBuilder::verify_checksum`].
    pub fn get_checksum(&self) -> u64 {
        self.checksum.0
    }
}

/// Removes the first of `blocks`, and returns its stored bytes and its contents, unless it is invalid.
pub(crate) fn split_block<'a: 'b, 'b>(
    blocks: &mut &'a [u8],
    buffer: &'b mut Vec<u8>,
) -> Option<(&'a [u8], &'b [u8])> {
    let block = blocks.split_off(..block::get_block_length(blocks.get(..HEADER_LENGTH)?))?;
    let contents =
        block::is_block_valid(block, 0, 0).then(|| block::get_contents(block, buffer))?;
    Some((&block[HEADER_LENGTH..], contents?))
}
