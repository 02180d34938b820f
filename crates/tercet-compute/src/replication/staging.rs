//! Passes records from the threads that execute commands to the writer, in batches.
//!
//! Each thread has a shard of its own, so an append touches no cache line that another event loop
//! writes. That thread also encodes the record, while its payload is in the cache.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_log::message::RequestDigest;
use tercet_log::writer::FRAGMENT_LENGTH;
use tercet_log::{Lsn, Record, RecordBatch, RecordHeader, Slot, Time};
use tercet_prefetch::{CACHE_LINE_BYTES, Lookahead, prefetch_bytes_for_write, prefetch_value};

/// A larger record has an allocation of its own, to save a copy.
const MAX_COPIED_PAYLOAD_BYTES: usize = 8 << 10;
const MAX_RETAINED_BYTES: usize = 1 << 20;

/// A larger batch would save nothing more, and would leave the cache.
const DUE_BATCH_BYTES: usize = 256 << 10;
/// Bounds the records that the writer's flow control does not count yet.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// The state of the calling thread's batch after an append.
pub(super) enum BatchState {
    Started,
    Growing,
    Due,
    Full,
}

/// Where a record is in its [`Shard`].
#[derive(Clone, Copy)]
enum Location {
    Small { start: u32, length: u16 },
    Large { index: u32 },
}

#[derive(Clone, Copy)]
struct StagedRecord {
    slot: Slot,
    lsn: Lsn,
    shard_index: u16,
    location: Location,
}

impl StagedRecord {
    #[inline]
    fn get_small_record<'a>(&self, shards: &'a [Shard]) -> Option<&'a [u8]> {
        let Location::Small { start, length } = self.location else { return None };
        let shard = &shards[usize::from(self.shard_index)];
        Some(&shard.small_records[start as usize..][..length.into()])
    }
}

#[derive(Default)]
struct Shard {
    records: Vec<StagedRecord>,
    small_records: Vec<u8>,
    large_records: Vec<Record>,
    requests: Vec<RequestDigest>,
    record_bytes: usize,
    start_time: Time,
}

pub(super) struct Staging {
    shards: Box<[CachePadded<Mutex<Shard>>]>,
}

/// The consumer's buffers.
#[derive(Default)]
pub(super) struct StagedBatch {
    records: Vec<StagedRecord>,
    requests: Vec<RequestDigest>,
    spare_shards: Vec<Shard>,
}

impl Staging {
    pub fn new(shard_count: usize) -> Self {
        Self { shards: (0..shard_count).map(|_| CachePadded::default()).collect() }
    }

    #[inline]
    pub fn push_record(&self, header: RecordHeader, payload: &[u8], now: Time) -> BatchState {
        let is_large = payload.len() > MAX_COPIED_PAYLOAD_BYTES;
        let large_record = is_large.then(|| Record::new(header, payload));
        let (shard_index, length) = (self.get_own_index(), Record::HEADER_LENGTH + payload.len());
        let shard = &mut *self.shards[shard_index].lock();
        let location = if let Some(record) = large_record {
            shard.large_records.push(record);
            Location::Large { index: shard.large_records.len() as u32 - 1 }
        } else {
            let start = shard.small_records.len() as u32;
            Record::encode(header, payload, &mut shard.small_records);
            Location::Small { start, length: length as u16 }
        };
        let (slot, lsn, shard_index) = (header.slot, header.lsn, shard_index as u16);
        shard.records.push(StagedRecord { slot, lsn, shard_index, location });
        // The next record's unlock would wait for its stores to these lines.
        prefetch_bytes_for_write(shard.records.as_ptr_range().end.cast(), CACHE_LINE_BYTES);
        let end = shard.small_records.as_ptr_range().end;
        prefetch_bytes_for_write(end, 8 * CACHE_LINE_BYTES);
        let old_bytes = shard.record_bytes;
        shard.record_bytes += length;
        if old_bytes == 0 {
            shard.start_time = now;
        }
        match (old_bytes, shard.record_bytes) {
            (_, MAX_BATCH_BYTES..) => BatchState::Full,
            (..DUE_BATCH_BYTES, DUE_BATCH_BYTES..) => BatchState::Due,
            (0, _) => BatchState::Started,
            _ => BatchState::Growing,
        }
    }

    /// It starts no batch, and so leaves with the next record or round.
    #[inline]
    pub fn push_request(&self, request: RequestDigest) {
        self.shards[self.get_own_index()].lock().requests.push(request);
    }

    pub fn inspect_own_batch(&self) -> Option<(usize, Time)> {
        let shard = self.shards[self.get_own_index()].lock();
        (!shard.records.is_empty()).then_some((shard.records.len(), shard.start_time))
    }

    /// If threads share a shard, the one that starts a batch sees to it that it is sent.
    #[inline]
    fn get_own_index(&self) -> usize {
        static NEXT_THREAD_INDEX: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static THREAD_INDEX: usize = NEXT_THREAD_INDEX.fetch_add(1, Relaxed);
        }
        THREAD_INDEX.with(|index| index % self.shards.len())
    }

    /// Passes all records to `append`, in the order of slot and LSN. Returns the requests, by slot.
    pub fn take_records<'a>(
        &self,
        batch: &'a mut StagedBatch,
        mut append: impl FnMut(RecordBatch),
    ) -> &'a [RequestDigest] {
        let StagedBatch { records, requests, spare_shards } = batch;
        requests.clear();
        spare_shards.resize_with(self.shards.len(), Shard::default);
        // A slot's consecutive records can be in different shards. Holding all locks at once keeps
        // a record from being taken without its predecessor.
        let shards: SmallVec<[_; 16]> = self.shards.iter().map(|shard| shard.lock()).collect();
        for (mut shard, spare_shard) in shards.into_iter().zip(&mut *spare_shards) {
            std::mem::swap(&mut *shard, spare_shard);
        }
        spare_shards.iter_mut().for_each(|shard| records.append(&mut shard.records));
        records
            .sort_unstable_by_key(|record| u128::from(record.slot) << 64 | u128::from(record.lsn));
        let mut remaining_records = &records[..];
        while !remaining_records.is_empty() {
            append(gather_records(&mut remaining_records, spare_shards));
        }
        records.clear();
        for shard in spare_shards {
            shard.large_records.clear();
            shard.small_records.clear();
            shard.small_records.shrink_to(MAX_RETAINED_BYTES);
            shard.record_bytes = 0;
            requests.append(&mut shard.requests);
        }
        requests.sort_unstable_by_key(|request| request.slot);
        requests
    }
}

/// Removes one large record from the start of `records`, or the small ones that fit one message.
fn gather_records(records: &mut &[StagedRecord], shards: &[Shard]) -> RecordBatch {
    if let StagedRecord { shard_index, location: Location::Large { index }, .. } = records[0] {
        *records = &records[1..];
        return shards[usize::from(shard_index)].large_records[index as usize].clone().into();
    }
    let small_records = records.iter().map_while(|record| record.get_small_record(shards));
    let (mut count, mut length) = (0, 0);
    for record in small_records.clone() {
        if length + record.len() > FRAGMENT_LENGTH {
            break;
        }
        (count, length) = (count + 1, length + record.len());
    }
    let mut encoded = Vec::with_capacity(length);
    let mut lookahead = Lookahead::new(small_records.clone());
    for record in small_records.take(count) {
        lookahead.prefetch_next(prefetch_value);
        encoded.extend_from_slice(record);
    }
    *records = &records[count..];
    RecordBatch(encoded.into())
}

#[cfg(test)]
mod tests {
    use tercet_log::{Epoch, Lsn, RecordKind};

    use super::*;

    #[test]
    fn records_of_one_slot_from_several_threads_are_taken_without_gaps() {
        const THREAD_COUNT: Lsn = 4;
        const RECORDS_PER_THREAD: Lsn = 20_000;
        let build_payload = |lsn: Lsn| {
            let is_large = lsn.is_multiple_of(1000);
            vec![lsn as u8; if is_large { MAX_COPIED_PAYLOAD_BYTES + 1 } else { lsn as usize % 50 }]
        };
        let staging = Staging::new(3);
        let last_lsn = Mutex::new(0);
        let push_next_record = || {
            let mut lsn = last_lsn.lock();
            *lsn += 1;
            let (epoch, kind) = (Epoch(1), RecordKind::Effects);
            let header = RecordHeader { slot: 7, epoch, lsn: *lsn, kind, timestamp_ms: 0 };
            staging.push_record(header, &build_payload(*lsn), Time(0));
        };
        std::thread::scope(|scope| {
            for _ in 0..THREAD_COUNT {
                scope.spawn(|| (0..RECORDS_PER_THREAD).for_each(|_| push_next_record()));
            }
            let mut batch = StagedBatch::default();
            let mut expected_lsn = 1;
            while expected_lsn <= THREAD_COUNT * RECORDS_PER_THREAD {
                let mut records = Vec::new();
                staging.take_records(&mut batch, |batch| records.extend(batch.decode()));
                for record in records.into_iter().map(Result::unwrap) {
                    assert_eq!(record.header().lsn, expected_lsn);
                    assert_eq!(record.payload(), build_payload(expected_lsn));
                    expected_lsn += 1;
                }
            }
        });
    }
}
