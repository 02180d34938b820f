//! One slot's unflushed records, in log order.
//!
//! An append is one copy and maintains no index: most records are flushed without ever being
//! read. Sorting is left to the reader or the flush.

mod chunk;
mod estimate;
mod sort;

use std::sync::Arc;

use bytes::Bytes;
pub use chunk::split_records;
use chunk::{Chunk, read_record_length};
pub use sort::SortedEffects;
use tercet_log::Lsn;
use tercet_prefetch::PrefetchQueue;

/// A fetch searches every chunk, so their size grows with the memtable, within these limits.
const MIN_CHUNK_BYTES: usize = 256 << 10;
const MAX_CHUNK_BYTES: usize = 16 << 20;
const MEMTABLE_TO_CHUNK_RATIO: usize = 16;
/// A reader copies and searches a smaller open chunk linearly, and seals and indexes a larger one.
const MAX_SEARCHED_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub struct Memtable {
    sealed: Vec<Arc<Chunk>>,
    open: Vec<u8>,
    max_open_bytes: usize,
    /// The offset in `open` after the record with this LSN, where the last copy started.
    cursor: Option<(Lsn, usize)>,
    /// The LSN before the first record.
    base_lsn: Lsn,
    last_lsn: Lsn,
}

impl Memtable {
    pub fn new(base_lsn: Lsn) -> Self {
        Self {
            sealed: Vec::new(),
            open: Vec::new(),
            max_open_bytes: MIN_CHUNK_BYTES,
            cursor: None,
            base_lsn,
            last_lsn: base_lsn,
        }
    }

    /// `records` are the encoded records after `base_lsn`, up to `last_lsn`.
    pub fn from_records(base_lsn: Lsn, last_lsn: Lsn, records: Bytes) -> Self {
        let chunk =
            (!records.is_empty()).then(|| Arc::new(Chunk::new(base_lsn, last_lsn, records)));
        Self { sealed: Vec::from_iter(chunk), last_lsn, ..Self::new(base_lsn) }
    }

    pub fn base_lsn(&self) -> Lsn {
        self.base_lsn
    }

    /// `capacity_hint` is the expected size of this and the following records.
    #[inline]
    pub fn append(&mut self, record: &[u8], capacity_hint: usize) {
        if self.open.len() + record.len() > self.max_open_bytes {
            self.seal();
            let sealed_bytes: usize = self.sealed.iter().map(|chunk| chunk.byte_count()).sum();
            self.max_open_bytes =
                (sealed_bytes / MEMTABLE_TO_CHUNK_RATIO).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        }
        if self.open.is_empty() {
            self.open.reserve(capacity_hint.min(MIN_CHUNK_BYTES).max(record.len()));
        }
        self.open.extend_from_slice(record);
        self.last_lsn += 1;
    }

    /// Like `append`, but without a copy.
    pub fn append_shared(&mut self, record: Bytes) {
        self.seal();
        self.sealed.push(Arc::new(Chunk::new(self.last_lsn, self.last_lsn + 1, record)));
        self.last_lsn += 1;
    }

    /// Makes all records immutable, so that a snapshot copies none.
    pub fn seal(&mut self) {
        self.cursor = None;
        if !self.open.is_empty() {
            let records = std::mem::take(&mut self.open);
            self.sealed.push(Arc::new(Chunk::new(
                self.get_open_base_lsn(),
                self.last_lsn,
                records,
            )));
        }
    }

    fn get_open_base_lsn(&self) -> Lsn {
        self.sealed.last().map_or(self.base_lsn, |chunk| chunk.last_lsn)
    }

    /// Removes the records after `last_lsn`.
    pub fn truncate(&mut self, last_lsn: Lsn) {
        self.seal();
        self.sealed.retain(|chunk| chunk.base_lsn < last_lsn);
        if let Some(chunk) = self.sealed.pop_if(|chunk| chunk.last_lsn > last_lsn) {
            self.open = chunk.get_records(0, last_lsn).to_vec();
        }
        self.last_lsn = last_lsn;
    }

    /// Removes the records up to `flushed_lsn`, and returns the chunks that it no longer needs.
    pub fn trim(&mut self, flushed_lsn: Lsn) -> MemtableSnapshot {
        if self.get_open_base_lsn() < flushed_lsn {
            self.seal();
        }
        let chunks = self.sealed.extract_if(.., |chunk| chunk.last_lsn <= flushed_lsn).collect();
        if let Some(chunk) = self.sealed.first_mut().filter(|chunk| chunk.base_lsn < flushed_lsn) {
            let records = chunk.get_records(flushed_lsn, Lsn::MAX).to_vec();
            *chunk = Arc::new(Chunk::new(flushed_lsn, chunk.last_lsn, records));
        }
        self.base_lsn = flushed_lsn;
        MemtableSnapshot { chunks }
    }

    /// Queues what [`Self::create_snapshot`] copies.
    #[inline]
    pub fn queue_open_chunk(&self, queue: &mut PrefetchQueue) {
        if (1..=MAX_SEARCHED_BYTES).contains(&self.open.len()) {
            queue.push_value(&self.open[..]);
        }
    }

    /// Appends the records after `base_lsn` up to `last_lsn` to `output`, if all are here and have at
    /// most `max_bytes`. Unlike a snapshot it seals nothing, so it can be called for each new record.
    pub fn copy_records(
        &mut self,
        (base_lsn, last_lsn): (Lsn, Lsn),
        max_bytes: usize,
        output: &mut Vec<u8>,
    ) {
        if base_lsn < self.base_lsn || last_lsn > self.last_lsn || base_lsn >= last_lsn {
            return;
        }
        let open_start = (self.get_open_base_lsn(), 0);
        let advance_to = |(first_lsn, offset): (Lsn, usize), lsn: Lsn| {
            let skip_record = |offset, _| offset + read_record_length(&self.open[offset..]);
            (lsn.max(first_lsn), (first_lsn..lsn).fold(offset, skip_record))
        };
        let cursor = self.cursor.filter(|cursor| cursor.0 <= base_lsn);
        let start = advance_to(cursor.unwrap_or(open_start), base_lsn);
        let open_records = &self.open[start.1..advance_to(start, last_lsn).1];
        self.cursor = Some(start);
        let first_index = self.sealed.partition_point(|chunk| chunk.last_lsn <= base_lsn);
        let chunks = self.sealed[first_index..].iter();
        let slices = chunks.map(|chunk| chunk.get_records(base_lsn, last_lsn));
        let start_length = output.len();
        for records in slices.chain([open_records]) {
            if output.len() - start_length + records.len() > max_bytes {
                return output.truncate(start_length);
            }
            output.extend_from_slice(records);
        }
    }

    pub fn create_snapshot(&mut self) -> MemtableSnapshot {
        if self.open.len() > MAX_SEARCHED_BYTES {
            self.seal();
        }
        let mut copy = self.clone();
        copy.seal();
        MemtableSnapshot { chunks: copy.sealed }
    }
}

pub struct MemtableSnapshot {
    chunks: Vec<Arc<Chunk>>,
}

impl MemtableSnapshot {
    /// Indexes the chunks that the memtable shares. A read of an invalid chunk reports its error.
    pub fn build_indexes(&self) {
        let shared_chunks = self.chunks.iter().filter(|chunk| Arc::strong_count(chunk) > 1);
        shared_chunks.for_each(|chunk| _ = chunk.get_index());
    }

    /// The size of the records up to `last_lsn`.
    pub fn count_bytes(&self, last_lsn: Lsn) -> u64 {
        self.get_records(0, last_lsn).map(|records| records.len() as u64).sum()
    }

    /// Like [`Self::get_records`], for a reader that keeps them. Some may be empty.
    pub fn share_records(&self, base_lsn: Lsn, last_lsn: Lsn) -> impl Iterator<Item = Bytes> {
        self.chunks.iter().map(move |chunk| chunk.share_records(base_lsn, last_lsn))
    }

    /// The encoded records after `base_lsn` up to `last_lsn`, in slices of whole records.
    pub fn get_records(&self, base_lsn: Lsn, last_lsn: Lsn) -> impl Iterator<Item = &[u8]> {
        let slices = self.chunks.iter().map(move |chunk| chunk.get_records(base_lsn, last_lsn));
        slices.filter(|records| !records.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tercet_log::{Epoch, Record, RecordHeader, RecordKind};

    use super::*;

    #[test]
    fn copies_whole_ranges_of_records_between_all_other_changes() {
        let (mut random, mut copied_count) = (ChaCha8Rng::seed_from_u64(1), 0);
        let (mut memtable, mut records) = (Memtable::new(0), Vec::<Bytes>::new());
        for _ in 0..20_000 {
            let (base_lsn, last_lsn) = (memtable.base_lsn(), records.len() as Lsn);
            let lsn = random.random_range(base_lsn..=last_lsn);
            match random.random_range(0..100) {
                0 => memtable.seal(),
                1 => _ = memtable.trim(lsn),
                2 => {
                    memtable.truncate(lsn);
                    records.truncate(lsn as usize);
                }
                3..50 => {
                    let (epoch, lsn, kind) = (Epoch(1), last_lsn + 1, RecordKind::Effects);
                    let header = RecordHeader { slot: 0, epoch, lsn, kind, timestamp_ms: 0 };
                    let record = Record::new(header, &vec![0; random.random_range(0..50)]);
                    memtable.append(record.as_bytes(), 0);
                    records.push(record.as_bytes().clone());
                }
                _ => {
                    let (first, last) = (lsn.saturating_sub(1), lsn + random.random_range(0..9));
                    let mut actual = vec![7];
                    memtable.copy_records((first, last), 400, &mut actual);
                    let expected = (records.get(first as usize..last as usize).map(<[_]>::concat))
                        .filter(|bytes| first >= base_lsn && bytes.len() <= 400);
                    copied_count += usize::from(expected.is_some());
                    assert_eq!(actual[1..], expected.unwrap_or_default());
                }
            }
        }
        assert!(copied_count > 5000, "only {copied_count} ranges were copied");
    }
}
