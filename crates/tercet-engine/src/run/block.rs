//! Block layout, little-endian: checksum (4 bytes), stored length (4), uncompressed length (4),
//! stored bytes. The bytes are LZ4-compressed if the two lengths differ.

use crate::format::{compute_checksum, read_u32};

pub const HEADER_LENGTH: usize = 12;
/// The limit of the LZ4 block format.
pub const MAX_COMPRESSION_RATIO: usize = 255;
const MAX_SKIPPED_BLOCK_COUNT: u32 = 32;

/// The checksum covers the block's address, which detects misdirected and lost writes.
fn compute_block_checksum(block: &[u8], run_id: u64, offset: u64) -> u32 {
    compute_checksum(&block[4..]) ^ (run_id as u32).wrapping_mul(0x9e37_79b1) ^ offset as u32
}

/// Fills `block`, which will be at `offset` of the run, with a header and `stored`.
pub fn encode_block(
    stored: &[u8],
    uncompressed_length: usize,
    run_id: u64,
    offset: u64,
    block: &mut [u8],
) {
    for (index, length) in [(4, stored.len()), (8, uncompressed_length)] {
        let length = u32::try_from(length).expect("a block is shorter than 4 GiB");
        block[index..index + 4].copy_from_slice(&length.to_le_bytes());
    }
    block[HEADER_LENGTH..].copy_from_slice(stored);
    let checksum = compute_block_checksum(block, run_id, offset);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// The length of the whole block, not yet verified.
pub fn get_block_length(header: &[u8]) -> usize {
    HEADER_LENGTH + read_u32(header, 4) as usize
}

pub fn is_block_valid(block: &[u8], run_id: u64, offset: u64) -> bool {
    block.len() >= HEADER_LENGTH
        && read_u32(block, 0) == compute_block_checksum(block, run_id, offset)
}

/// Returns the contents of a valid block, which are in `buffer` exactly if they were compressed.
pub fn get_contents<'a>(block: &'a [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let (stored, length) = (&block[HEADER_LENGTH..], read_u32(block, 8) as usize);
    if stored.len() == length {
        buffer.clear();
        return Some(stored);
    }
    if length > stored.len() * MAX_COMPRESSION_RATIO {
        return None;
    }
    buffer.resize(length, 0);
    (lz4_flex::block::decompress_into(stored, buffer).ok()? == length).then_some(buffer)
}

/// Replaces `output` with the contents of a valid block. Returns whether it could be decompressed.
pub fn decode_block(block: &[u8], output: &mut Vec<u8>) -> bool {
    let is_valid = get_contents(block, output).is_some();
    if output.is_empty() {
        output.extend_from_slice(&block[HEADER_LENGTH..]);
    }
    is_valid
}

/// Whether a sample of `contents` is all zeros. A short SETBIT or SETRANGE record can become
/// megabytes of those, for which no disk space is set aside.
fn has_padding(contents: &[u8]) -> bool {
    const SAMPLE_COUNT: usize = 8;
    let mut parts = contents.chunks(contents.len().div_ceil(SAMPLE_COUNT).max(1));
    parts.any(|part| part.ends_with(&[0; 16]))
}

/// Compresses blocks, and backs off exponentially while they are incompressible.
#[derive(Default)]
pub struct Compressor {
    buffer: Vec<u8>,
    backoff_block_count: u32,
    remaining_skip_count: u32,
}

impl Compressor {
    pub fn release_buffer(&mut self) {
        self.buffer = Vec::new();
    }

    /// Returns `contents` itself unless compression saves at least an eighth.
    pub fn compress<'a>(&'a mut self, contents: &'a [u8]) -> &'a [u8] {
        if self.remaining_skip_count > 0 && !has_padding(contents) {
            self.remaining_skip_count -= 1;
            return contents;
        }
        let capacity = lz4_flex::block::get_maximum_output_size(contents.len());
        if self.buffer.len() < capacity {
            // Unlike `resize`, this touches no page that the output does not reach.
            self.buffer = vec![0; capacity];
        }
        let length = lz4_flex::block::compress_into(contents, &mut self.buffer)
            .expect("the buffer has the maximum output size");
        if length < contents.len() - contents.len() / 8 {
            self.backoff_block_count = 0;
            return &self.buffer[..length];
        }
        self.remaining_skip_count = self.backoff_block_count;
        self.backoff_block_count = (self.backoff_block_count * 2).clamp(1, MAX_SKIPPED_BLOCK_COUNT);
        contents
    }
}
