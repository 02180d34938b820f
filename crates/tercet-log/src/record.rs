//! The log record, in the one encoding that the wire and the WAL share.
//!
//! Layout, little-endian: CRC-32C of all that follows (4 bytes), payload length (4), LSN (8),
//! timestamp (8), epoch (4), slot (2), kind (1), format version (1), payload.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::message::SlotProgress;
use crate::{Epoch, LogPosition, Lsn, SLOT_COUNT, Slot};

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordKind {
    /// The first record of an epoch. It has no payload.
    EpochStart = 0,
    /// The effects of one command, transaction or script.
    Effects = 1,
    /// Effects that only remove data, which a replica accepts even when its disk is nearly full.
    Removal = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordHeader {
    pub slot: Slot,
    pub epoch: Epoch,
    pub lsn: Lsn,
    pub kind: RecordKind,
    /// The owner's wall clock. Only point-in-time restore uses it.
    pub timestamp_ms: u64,
}

impl RecordHeader {
    /// The owner could not tell which of two zones' clocks was right.
    pub const DISPUTED_TIMESTAMP_MS: u64 = 0;
}

/// An encoded record whose checksum is valid. Clones share the bytes, and keep the whole buffer
/// that the record was decoded from alive.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    header: RecordHeader,
    encoded: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("record needs {expected_length} bytes, but {actual_length} remain")]
    Truncated { expected_length: usize, actual_length: usize },
    #[error("record checksum {actual:#010x} does not match the stored {expected:#010x}")]
    ChecksumMismatch { expected: u32, actual: u32 },
    #[error("record has unsupported {field} {value}")]
    InvalidField { field: &'static str, value: u16 },
}

impl Record {
    pub const HEADER_LENGTH: usize = 32;
    /// Leaves room for the other contents of a message within one network frame.
    pub const MAX_PAYLOAD_LENGTH: usize = 1 << 30;

    /// Appends the encoding of a record to `output`.
    #[inline]
    pub fn encode(header: RecordHeader, payload: &[u8], output: &mut Vec<u8>) {
        assert!(payload.len() <= Self::MAX_PAYLOAD_LENGTH);
        let mut fixed = [0; Self::HEADER_LENGTH];
        let mut fields = &mut fixed[4..];
        fields.put_u32_le(payload.len() as u32);
        fields.put_u64_le(header.lsn);
        fields.put_u64_le(header.timestamp_ms);
        fields.put_u32_le(header.epoch.0);
        fields.put_u16_le(header.slot);
        fields.put_slice(&[header.kind as u8, FORMAT_VERSION]);
        let start = output.len();
        output.extend_from_slice(&fixed);
        output.extend_from_slice(payload);
        let checksum = crc_fast::crc32_iscsi(&output[start + 4..]);
        output[start..][..4].copy_from_slice(&checksum.to_le_bytes());
    }

    pub fn new(header: RecordHeader, payload: &[u8]) -> Self {
        let mut encoded = Vec::with_capacity(Self::HEADER_LENGTH + payload.len());
        Self::encode(header, payload, &mut encoded);
        Self { header, encoded: encoded.into() }
    }

    /// Verifies the record at the start of `input`, and returns its header and encoded length.
    #[inline]
    pub fn parse(input: &[u8]) -> Result<(RecordHeader, usize), RecordError> {
        let truncated = |expected_length| RecordError::Truncated {
            expected_length,
            actual_length: input.len(),
        };
        let invalid = |field, value| Err(RecordError::InvalidField { field, value });
        let fixed = input.get(..Self::HEADER_LENGTH).ok_or(truncated(Self::HEADER_LENGTH))?;
        let length = read_length(fixed);
        let expected = Self::read_checksum(fixed);
        let actual = crc_fast::crc32_iscsi(input.get(4..length).ok_or(truncated(length))?);
        if actual != expected {
            return Err(RecordError::ChecksumMismatch { expected, actual });
        }
        if fixed[31] != FORMAT_VERSION {
            return invalid("format version", fixed[31].into());
        }
        let kind = match fixed[30] {
            0 => RecordKind::EpochStart,
            1 => RecordKind::Effects,
            2 => RecordKind::Removal,
            other => return invalid("kind", other.into()),
        };
        let SlotProgress { slot, epoch, lsn } = read_position(fixed);
        if usize::from(slot) >= SLOT_COUNT {
            return invalid("slot", slot);
        }
        let timestamp_ms = u64::from_le_bytes(read_array(fixed, 16));
        Ok((RecordHeader { slot, epoch, lsn, kind, timestamp_ms }, length))
    }

    /// The stored checksum of the record at the start of `encoded`.
    #[inline]
    pub(crate) fn read_checksum(encoded: &[u8]) -> u32 {
        u32::from_le_bytes(read_array(encoded, 0))
    }

    /// Removes one record from the start of `input`, without copying.
    #[inline]
    pub fn decode(input: &mut Bytes) -> Result<Self, RecordError> {
        let (header, length) = Self::parse(input)?;
        Ok(Self { header, encoded: input.split_to(length) })
    }

    #[inline]
    pub fn header(&self) -> &RecordHeader {
        &self.header
    }

    pub fn position(&self) -> LogPosition {
        LogPosition { epoch: self.header.epoch, lsn: self.header.lsn }
    }

    pub fn payload(&self) -> &[u8] {
        &self.encoded[Self::HEADER_LENGTH..]
    }

    #[inline]
    pub fn as_bytes(&self) -> &Bytes {
        &self.encoded
    }
}

#[inline]
fn read_length(fixed: &[u8]) -> usize {
    Record::HEADER_LENGTH + u32::from_le_bytes(read_array(fixed, 4)) as usize
}

#[inline]
fn read_position(fixed: &[u8]) -> SlotProgress {
    SlotProgress {
        slot: u16::from_le_bytes(read_array(fixed, 28)),
        epoch: Epoch(u32::from_le_bytes(read_array(fixed, 24))),
        lsn: u64::from_le_bytes(read_array(fixed, 8)),
    }
}

#[inline]
fn read_array<const LENGTH: usize>(input: &[u8], offset: usize) -> [u8; LENGTH] {
    *input[offset..].first_chunk().expect("offset is within the header")
}

/// Concatenated records, not yet verified. Each slot's records are in LSN order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordBatch(
    #[serde(deserialize_with = "tercet_wire::deserialize_shared_bytes")] pub Bytes,
);

impl From<Record> for RecordBatch {
    fn from(record: Record) -> Self {
        Self(record.encoded)
    }
}

impl RecordBatch {
    pub fn from_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut encoded = Vec::new();
        for record in records {
            encoded.extend_from_slice(record.as_bytes());
        }
        Self(encoded.into())
    }

    /// Yields the position and byte range of each record, unverified.
    #[inline]
    pub fn peek_records(&self) -> impl Iterator<Item = (SlotProgress, Range<usize>)> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = end;
            let fixed = self.0.get(start..start + Record::HEADER_LENGTH)?;
            end += read_length(fixed);
            Some((read_position(fixed), start..end))
        })
    }

    /// Verifies and yields each record. An error is the last item.
    pub fn decode(self) -> impl Iterator<Item = Result<Record, RecordError>> {
        let mut input = self.0;
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| Record::decode(&mut input).inspect_err(|_| input.clear()))
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn generate_records() -> Vec<Record> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let generate_record = |_| {
            let header = RecordHeader {
                slot: random.random_range(0..SLOT_COUNT as Slot),
                epoch: Epoch(random.random()),
                lsn: random.random(),
                kind: RecordKind::Effects,
                timestamp_ms: random.random(),
            };
            let payload: Vec<u8> =
                (0..random.random_range(0..90)).map(|_| random.random()).collect();
            Record::new(header, &payload)
        };
        (0..50).map(generate_record).collect()
    }

    #[test]
    fn batch_round_trips() {
        let expected = generate_records();
        let actual: Result<Vec<_>, _> = RecordBatch::from_records(&expected).decode().collect();
        assert_eq!(actual, Ok(expected));
    }

    #[test]
    fn rejects_every_bit_flip_and_truncation() {
        for record in generate_records() {
            let encoded = record.as_bytes();
            for bit_index in 0..encoded.len() * 8 {
                let mut corrupt = encoded.to_vec();
                corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(Record::parse(&corrupt).is_err(), "bit_index {bit_index}");
                assert!(Record::parse(&encoded[..bit_index / 8]).is_err());
            }
        }
    }
}
