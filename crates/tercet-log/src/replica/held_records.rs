//! Streamed records that wait for a gap to be closed.

use crate::{Record, RecordBatch};

const MAX_IDLE_CAPACITY: usize = 2 << 10;

/// Consecutive records in one buffer. After a stall a replica holds hundreds of thousands, and an
/// allocation for each costs more than appending it (`journal/latency-disk-faults.md`).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct HeldRecords {
    encoded: Vec<u8>,
    record_count: u64,
}

impl HeldRecords {
    pub fn record_count(&self) -> u64 {
        self.record_count
    }

    pub fn byte_count(&self) -> usize {
        self.encoded.len()
    }

    pub fn push_record(&mut self, record: &Record) {
        self.encoded.extend_from_slice(record.as_bytes());
        self.record_count += 1;
    }

    /// Removes all but the last `max_count` records, and returns the bytes removed.
    pub fn retain_last(&mut self, max_count: u64) -> usize {
        let mut offset = 0;
        if max_count == 0 {
            (offset, self.record_count) = (self.encoded.len(), 0);
        }
        while self.record_count > max_count {
            offset += Record::parse(&self.encoded[offset..]).expect("a held record is valid").1;
            self.record_count -= 1;
        }
        self.encoded.drain(..offset);
        self.encoded.shrink_to(MAX_IDLE_CAPACITY.max(2 * self.encoded.len()));
        offset
    }

    pub fn into_records(self) -> impl Iterator<Item = Record> {
        RecordBatch(self.encoded.into())
            .decode()
            .map(|record| record.expect("a held record is valid"))
    }
}
