//! A shorter encoding of [`WriterMessage::Append`], for the links between zones, where bytes cost money.
//!
//! A record's header has 32 bytes, which is a fifth of a typical record. Here its fields are
//! variable-length integers, and one checksum covers the message.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{SlotProgress, WriterMessage};
use crate::replica::ProtocolError;
use crate::writer::FRAGMENT_LENGTH;
use crate::{Record, RecordBatch, RecordHeader, RecordKind};

/// With longer records on average, packing would save under 2% of the bytes.
const MAX_MEAN_RECORD_LENGTH: usize = 1 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackedRecords {
    headers: Vec<PackedHeader>,
    payloads: Bytes,
    /// The wrapping sum of the records' checksums, so that those still protect them end to end.
    checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackedHeader {
    position: SlotProgress,
    kind: RecordKind,
    /// From the timestamp of the previous record, or from 0.
    timestamp_difference_ms: i64,
    payload_length: usize,
}

impl PackedRecords {
    /// Returns `None` if packing is not worth its copy, or a record is invalid.
    fn pack_records(records: &RecordBatch) -> Option<Self> {
        let count = records.peek_records().count();
        if count == 0 || records.0.len() > count * MAX_MEAN_RECORD_LENGTH {
            return None;
        }
        let (mut headers, mut payloads) =
            (Vec::with_capacity(count), Vec::with_capacity(records.0.len()));
        let (mut input, mut checksum, mut last_timestamp_ms) = (&records.0[..], 0u32, 0);
        while !input.is_empty() {
            let (RecordHeader { slot, epoch, lsn, kind, timestamp_ms }, length) =
                Record::parse(input).ok()?;
            let record = input.split_off(..length)?;
            headers.push(PackedHeader {
                position: SlotProgress { slot, epoch, lsn },
                kind,
                timestamp_difference_ms: timestamp_ms.wrapping_sub(last_timestamp_ms).cast_signed(),
                payload_length: length - Record::HEADER_LENGTH,
            });
            payloads.extend_from_slice(&record[Record::HEADER_LENGTH..]);
            checksum = checksum.wrapping_add(Record::read_checksum(record));
            last_timestamp_ms = timestamp_ms;
        }
        Some(Self { headers, payloads: payloads.into(), checksum })
    }

    fn unpack_records(&self) -> Option<RecordBatch> {
        let length = self.headers.len() * Record::HEADER_LENGTH + self.payloads.len();
        let mut records = (length <= FRAGMENT_LENGTH).then(|| Vec::with_capacity(length))?;
        let (mut payloads, mut checksum, mut timestamp_ms) = (&self.payloads[..], 0u32, 0u64);
        for header in &self.headers {
            let (SlotProgress { slot, epoch, lsn }, kind) = (header.position, header.kind);
            timestamp_ms = timestamp_ms.wrapping_add_signed(header.timestamp_difference_ms);
            let (payload, start) = (payloads.split_off(..header.payload_length)?, records.len());
            Record::encode(
                RecordHeader { slot, epoch, lsn, kind, timestamp_ms },
                payload,
                &mut records,
            );
            checksum = checksum.wrapping_add(Record::read_checksum(&records[start..]));
        }
        (payloads.is_empty() && checksum == self.checksum).then(|| RecordBatch(records.into()))
    }
}

impl WriterMessage {
    /// Turns an `Append` of short records into a `PackedAppend`.
    pub fn pack_records(self) -> Self {
        let Self::Append { records, commits } = self else { return self };
        match PackedRecords::pack_records(&records) {
            Some(records) => Self::PackedAppend { records, commits },
            None => Self::Append { records, commits },
        }
    }

    /// Reverses [`Self::pack_records`]. A storage node calls it for each message that it receives.
    pub fn unpack_records(self) -> Result<Self, ProtocolError> {
        let Self::PackedAppend { records, commits } = self else { return Ok(self) };
        let records = records.unpack_records().ok_or(ProtocolError::InvalidPackedRecords)?;
        Ok(Self::Append { records, commits })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Epoch, SLOT_COUNT, Slot};

    fn generate_message(random: &mut ChaCha8Rng) -> WriterMessage {
        let records = Vec::from_iter((0..random.random_range(1..20)).map(|_| {
            let header = RecordHeader {
                slot: random.random_range(0..SLOT_COUNT as Slot),
                epoch: Epoch(random.random()),
                lsn: random.random(),
                kind: [RecordKind::EpochStart, RecordKind::Effects, RecordKind::Removal]
                    [random.random_range(0..3)],
                timestamp_ms: [0, u64::MAX, random.random()][random.random_range(0..3)],
            };
            let payload = Vec::from_iter((0..random.random_range(0..300)).map(|_| random.random()));
            Record::new(header, &payload)
        }));
        let commits = vec![SlotProgress { slot: 1, epoch: Epoch(2), lsn: 3 }];
        WriterMessage::Append { records: RecordBatch::from_records(&records), commits }
    }

    fn build_append(payload_length: usize, count: usize) -> WriterMessage {
        let (epoch, kind) = (Epoch(1), RecordKind::Effects);
        let header = RecordHeader { slot: 0, epoch, lsn: 1, kind, timestamp_ms: 0 };
        let records = vec![Record::new(header, &vec![0; payload_length]); count];
        WriterMessage::Append { records: RecordBatch::from_records(&records), commits: Vec::new() }
    }

    #[test]
    fn records_are_restored_exactly() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..1000 {
            let expected = generate_message(&mut random);
            let packed = expected.clone().pack_records();
            assert!(matches!(packed, WriterMessage::PackedAppend { .. }));
            assert_eq!(packed.unpack_records(), Ok(expected));
        }
    }

    #[test]
    fn damage_to_any_field_is_detected() {
        let edits: [fn(&mut PackedRecords); 8] = [
            |records| records.headers[0].position.lsn ^= 1,
            |records| records.headers[0].position.slot ^= 1,
            |records| records.headers[0].timestamp_difference_ms ^= 1,
            |records| records.headers[0].payload_length = usize::MAX,
            |records| _ = records.headers.pop(),
            |records| records.payloads = records.payloads.iter().map(|byte| byte ^ 1).collect(),
            |records| records.payloads = [&records.payloads[..], &[0]].concat().into(),
            |records| records.checksum ^= 1,
        ];
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for edit_records in edits.repeat(20) {
            let mut message = generate_message(&mut random).pack_records();
            let WriterMessage::PackedAppend { records, .. } = &mut message else { panic!() };
            edit_records(records);
            assert_eq!(message.unpack_records(), Err(ProtocolError::InvalidPackedRecords));
        }
    }

    #[test]
    fn long_records_and_bare_commits_stay_unpacked() {
        for expected in [build_append(MAX_MEAN_RECORD_LENGTH, 1), build_append(0, 0)] {
            assert_eq!(expected.clone().pack_records(), expected);
        }
    }

    #[test]
    fn no_message_expands_beyond_the_length_of_a_batch() {
        let max_count = FRAGMENT_LENGTH / Record::HEADER_LENGTH;
        let is_accepted = |count| build_append(0, count).pack_records().unpack_records().is_ok();
        assert_eq!([max_count, max_count + 1].map(is_accepted), [true, false]);
    }
}
