//! Frame layout, little-endian: magic (4 bytes), CRC-32C of the rest of the header and the payload
//! (4), position (8), salt (8), payload length (4), format version (2), first and last flags (1
//! each), payload, zero padding to a page boundary.
//!
//! The position invalidates the old frames of a recycled segment. The salt keeps a client's value
//! from being mistaken for a frame.

use crate::format::{compute_checksum, read_u32, read_u64};
use crate::fs::PAGE_SIZE;

const MAGIC: [u8; 4] = *b"TCTW";
/// The last format version that changed the layout of frames.
const VERSION: [u8; 2] = 1u16.to_le_bytes();
pub const HEADER_LENGTH: usize = 32;

#[derive(Clone, Copy)]
pub struct Frame {
    /// Whether the frame starts its batch.
    pub is_first: bool,
    /// Whether the frame ends its batch.
    pub is_last: bool,
    pub payload_length: usize,
}

impl Frame {
    pub fn padded_length(&self) -> usize {
        (HEADER_LENGTH + self.payload_length).next_multiple_of(PAGE_SIZE)
    }

    /// Adds the header and the padding to the payload, which is at `HEADER_LENGTH` of `buffer`.
    pub fn encode<'b>(&self, position: u64, salt: u64, buffer: &'b mut [u8]) -> &'b [u8] {
        let end = HEADER_LENGTH + self.payload_length;
        let buffer = &mut buffer[..self.padded_length()];
        buffer[..4].copy_from_slice(&MAGIC);
        buffer[8..16].copy_from_slice(&position.to_le_bytes());
        buffer[16..24].copy_from_slice(&salt.to_le_bytes());
        buffer[24..28].copy_from_slice(&(self.payload_length as u32).to_le_bytes());
        buffer[28..30].copy_from_slice(&VERSION);
        buffer[30] = self.is_first.into();
        buffer[31] = self.is_last.into();
        buffer[end..].fill(0);
        let checksum = compute_checksum(&buffer[8..end]);
        buffer[4..8].copy_from_slice(&checksum.to_le_bytes());
        buffer
    }

    /// Returns the unverified payload length of the frame that starts with `header`.
    pub fn peek_payload_length(header: &[u8]) -> usize {
        read_u32(header, 24) as usize
    }

    /// Returns the first frame of `input` and its payload, if it is intact and belongs at `position`.
    pub fn decode(input: &[u8], position: u64, salt: u64) -> Option<(Self, &[u8])> {
        let header = input.get(..HEADER_LENGTH)?;
        if header[..4] != MAGIC
            || read_u64(header, 8) != position
            || read_u64(header, 16) != salt
            || header[28..30] != VERSION
        {
            return None;
        }
        let payload_length = Self::peek_payload_length(header);
        let bytes = input.get(..HEADER_LENGTH + payload_length)?;
        let frame = Self { is_first: header[30] != 0, is_last: header[31] != 0, payload_length };
        (compute_checksum(&bytes[8..]) == read_u32(header, 4))
            .then_some((frame, &bytes[HEADER_LENGTH..]))
    }
}
