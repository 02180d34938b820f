//! Passes records from the threads that execute commands to the writer, in batches.
//!
//! Each thread has a shard of its own, so an append touches no cache line that another event loop
//! writes. The records are encoded and checksummed when they are taken.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tercet_log::{Record, RecordHeader, Time};
use tercet_prefetch::{CACHE_LINE_BYTES, prefetch_bytes_for_write};

/// A larger payload is encoded at once, in an allocation of its own, to save a copy.
const MAX_COPIED_PAYLOAD_BYTES: usize = 8 << 10;
const MAX_RETAINED_PAYLOAD_BYTES: usize = 1 << 20;
/// A record keeps its whole arena allocated.
const ARENA_CAPACITY: usize = 32 << 10;

/// A larger batch would save nothing more, and would leave the cache.
const DUE_BATCH_BYTES: usize = 256 << 10;
/// Bounds the records that the writer's limit on uncommitted bytes does not count yet.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// The state of the calling thread's batch after an append.
pub(super) enum BatchState {
    Started,
    Growing,
    Due,
    Full,
}

#[derive(Default)]
struct Shard {
    /// Each header, with the length of its part of `payloads`.
    headers: Vec<(RecordHeader, usize)>,
    payloads: Vec<u8>,
    large_records: Vec<Record>,
    record_bytes: usize,
    start_time: Time,
}

pub(super) struct Staging {
    shards: Box<[CachePadded<Mutex<Shard>>]>,
}

/// The consumer's buffers.
#[derive(Default)]
pub(super) struct StagedBatch {
    /// In the order of slot and LSN.
    pub records: Vec<Record>,
    spare_shards: Vec<Shard>,
    arena: BytesMut,
}

impl Staging {
    pub fn new(shard_count: usize) -> Self {
        Self { shards: (0..shard_count).map(|_| CachePadded::default()).collect() }
    }

    #[inline]
    pub fn push_record(&self, header: RecordHeader, payload: &[u8], now: Time) -> BatchState {
        let is_large = payload.len() > MAX_COPIED_PAYLOAD_BYTES;
        let large_record = is_large.then(|| Record::new(header, payload));
        let mut shard = self.lock_own_shard();
        if let Some(record) = large_record {
            shard.large_records.push(record);
        } else {
            shard.headers.push((header, payload.len()));
            shard.payloads.extend_from_slice(payload);
            // The next record's unlock would wait for its stores to these lines.
            prefetch_bytes_for_write(shard.headers.as_ptr_range().end.cast(), CACHE_LINE_BYTES);
            prefetch_bytes_for_write(shard.payloads.as_ptr_range().end, 6 * CACHE_LINE_BYTES);
        }
        let old_bytes = shard.record_bytes;
        shard.record_bytes += Record::HEADER_LENGTH + payload.len();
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

    pub fn inspect_own_batch(&self) -> Option<(usize, Time)> {
        let shard = self.lock_own_shard();
        let record_count = shard.headers.len() + shard.large_records.len();
        (record_count > 0).then_some((record_count, shard.start_time))
    }

    /// If threads share a shard, the one that starts a batch sees to it that it is sent.
    #[inline]
    fn lock_own_shard(&self) -> MutexGuard<'_, Shard> {
        static NEXT_THREAD_INDEX: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static THREAD_INDEX: usize = NEXT_THREAD_INDEX.fetch_add(1, Relaxed);
        }
        self.shards[THREAD_INDEX.with(|index| index % self.shards.len())].lock()
    }

    /// Moves all records to `batch`.
    pub fn take_records(&self, batch: &mut StagedBatch) {
        let StagedBatch { records, spare_shards, arena } = batch;
        spare_shards.resize_with(self.shards.len(), Shard::default);
        // A slot's consecutive records can be in different shards. Holding all locks at once keeps
        // a record from being taken without its predecessor.
        let shards: SmallVec<[_; 16]> = self.shards.iter().map(|shard| shard.lock()).collect();
        for (mut shard, spare_shard) in shards.into_iter().zip(&mut *spare_shards) {
            std::mem::swap(&mut *shard, spare_shard);
        }
        for shard in spare_shards {
            let mut payloads = &shard.payloads[..];
            for (header, length) in shard.headers.drain(..) {
                let payload = payloads.split_off(..length).expect("each header has a payload");
                if arena.capacity() < Record::HEADER_LENGTH + length {
                    *arena = BytesMut::with_capacity(ARENA_CAPACITY);
                }
                records.push(Record::encode(header, payload, arena));
            }
            records.append(&mut shard.large_records);
            shard.payloads.clear();
            shard.payloads.shrink_to(MAX_RETAINED_PAYLOAD_BYTES);
            shard.record_bytes = 0;
        }
        records.sort_unstable_by_key(|record| (record.header().slot, record.header().lsn));
    }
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
                staging.take_records(&mut batch);
                for record in batch.records.drain(..) {
                    assert_eq!(record.header().lsn, expected_lsn);
                    assert_eq!(record.payload(), build_payload(expected_lsn));
                    expected_lsn += 1;
                }
            }
        });
    }
}
