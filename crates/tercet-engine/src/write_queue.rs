//! Logged writes that are not yet applied to their slots.
//!
//! The append thread sleeps during each WAL write, after which every page that it touches costs a
//! cache and a TLB miss. It therefore only copies its writes to one *incoming* queue. A reader or
//! the flush thread distributes that queue to one queue per group of slots, and applies a group's
//! queue at once (`journal/storage-cpu.md`).

use parking_lot::{Mutex, MutexGuard};
use tercet_log::durable::LogWrite;
use tercet_log::{Lsn, RecordKind, SLOT_COUNT, Slot};
use tercet_prefetch::prefetch_bytes;

use crate::format::read_u64;

pub const GROUP_SIZE: usize = 64;
pub const GROUP_COUNT: usize = SLOT_COUNT / GROUP_SIZE;

const PAGE_BYTES: usize = 32 << 10;
/// A larger record is shared with the message that carried it.
const MAX_COPIED_RECORD_BYTES: usize = 4 << 10;
/// A batch of this many writes touches each page several times, so it skips the incoming queue.
const MIN_DISTRIBUTED_WRITE_COUNT: usize = 1024;
/// Kind (1 byte), slot (2), body length (2).
const ENTRY_HEADER_LENGTH: usize = 5;
const RECORD_KIND: u8 = 0;
const COMMIT_KIND: u8 = 1;
const OTHER_KIND: u8 = 2;
const WRITE_PREFETCH_DISTANCE: usize = 512;
const READ_PREFETCH_DISTANCE: usize = 2 << 10;

#[derive(Clone, Copy)]
pub enum QueuedWrite<'a> {
    /// An encoded record that is not an `EpochStart`.
    Record(&'a [u8]),
    Commit(Lsn),
    Other(&'a LogWrite),
}

impl<'a> From<&'a LogWrite> for QueuedWrite<'a> {
    #[inline]
    fn from(write: &'a LogWrite) -> Self {
        match write {
            LogWrite::Append(record)
                if record.header().kind != RecordKind::EpochStart
                    && record.as_bytes().len() <= MAX_COPIED_RECORD_BYTES =>
            {
                Self::Record(record.as_bytes())
            }
            LogWrite::Commit { lsn, .. } => Self::Commit(*lsn),
            _ => Self::Other(write),
        }
    }
}

/// Writes in log order.
#[derive(Default)]
pub struct WriteQueue {
    open_page: Vec<u8>,
    pub record_bytes: usize,
    /// Exceeds the sequence number of each queued write that is not deferrable, and of no write
    /// that is queued later.
    pub next_sequence: u64,
    full_pages: Vec<Vec<u8>>,
    /// The write of each entry of `OTHER_KIND`.
    other_writes: Vec<LogWrite>,
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.open_page.is_empty()
    }

    #[inline]
    fn push_write(&mut self, slot: Slot, write: QueuedWrite, next_sequence: u64, pool: &PagePool) {
        let (record_length, is_deferrable) = match write {
            QueuedWrite::Record(record) => {
                self.push_entry(RECORD_KIND, slot, record, pool);
                (record.len(), false)
            }
            QueuedWrite::Commit(lsn) => {
                self.push_entry(COMMIT_KIND, slot, &lsn.to_le_bytes(), pool);
                (0, true)
            }
            QueuedWrite::Other(write) => {
                self.push_entry(OTHER_KIND, slot, &[], pool);
                self.other_writes.push(write.clone());
                (get_record_length(write), is_deferrable(write))
            }
        };
        self.record_bytes += record_length;
        if !is_deferrable {
            self.next_sequence = next_sequence;
        }
    }

    #[inline(always)]
    fn push_entry(&mut self, kind: u8, slot: Slot, body: &[u8], pool: &PagePool) {
        let page = &mut self.open_page;
        if page.len() + ENTRY_HEADER_LENGTH + body.len() > page.capacity() {
            let full_page = std::mem::replace(page, pool.take_page());
            self.full_pages.extend((!full_page.is_empty()).then_some(full_page));
        }
        prefetch_bytes(page.as_ptr_range().end.wrapping_add(WRITE_PREFETCH_DISTANCE), body.len());
        page.push(kind);
        page.extend_from_slice(&(u32::from(slot) | (body.len() as u32) << 16).to_le_bytes());
        page.extend_from_slice(body);
    }

    #[inline]
    pub fn visit_writes<'a>(&'a self, mut visit: impl FnMut(Slot, QueuedWrite<'a>)) {
        let mut other_writes = self.other_writes.iter();
        for page in self.full_pages.iter().chain([&self.open_page]) {
            let mut entries = &page[..];
            while let Some((&[kind, slot_low, slot_high, length @ ..], rest)) =
                entries.split_first_chunk::<ENTRY_HEADER_LENGTH>()
            {
                let body;
                (body, entries) = rest.split_at(u16::from_le_bytes(length).into());
                prefetch_bytes(body.as_ptr().wrapping_add(READ_PREFETCH_DISTANCE), body.len());
                let write = match kind {
                    RECORD_KIND => QueuedWrite::Record(body),
                    COMMIT_KIND => QueuedWrite::Commit(read_u64(body, 0)),
                    _ => QueuedWrite::Other(other_writes.next().expect("the entry has a write")),
                };
                visit(Slot::from_le_bytes([slot_low, slot_high]), write);
            }
        }
    }
}

/// Free pages. The allocator would return them to the kernel, and each reuse would cost page faults.
struct PagePool {
    pages: Mutex<Vec<Vec<u8>>>,
    max_page_count: usize,
}

impl PagePool {
    fn take_page(&self) -> Vec<u8> {
        let page = self.pages.lock().pop();
        page.unwrap_or_else(|| Vec::with_capacity(PAGE_BYTES))
    }
}

type GroupQueues<'a> = MutexGuard<'a, Box<[WriteQueue]>>;

/// Lock order: `by_group`, `incoming`, `pool`. The log writer never waits for `by_group`.
pub struct WriteQueues {
    by_group: Mutex<Box<[WriteQueue]>>,
    incoming: Mutex<WriteQueue>,
    pool: PagePool,
}

impl WriteQueues {
    pub fn new(max_free_bytes: usize) -> Self {
        let max_page_count = max_free_bytes.div_ceil(PAGE_BYTES);
        Self {
            by_group: Mutex::new((0..GROUP_COUNT).map(|_| WriteQueue::default()).collect()),
            incoming: Mutex::default(),
            pool: PagePool { pages: Mutex::default(), max_page_count },
        }
    }

    pub fn push_writes(&self, writes: &[LogWrite], first_sequence: u64) {
        let numbered_writes = (first_sequence + 1..).zip(writes);
        if writes.len() >= MIN_DISTRIBUTED_WRITE_COUNT
            && let Some(queues) = self.by_group.try_lock()
        {
            let mut queues = self.distribute_writes(queues);
            for (next_sequence, write) in numbered_writes {
                let queue = &mut queues[usize::from(write.slot()) / GROUP_SIZE];
                queue.push_write(write.slot(), write.into(), next_sequence, &self.pool);
            }
            return;
        }
        let mut incoming = self.incoming.lock();
        for (next_sequence, write) in numbered_writes {
            incoming.push_write(write.slot(), write.into(), next_sequence, &self.pool);
        }
    }

    /// Moves the incoming writes to `queues`.
    fn distribute_writes<'a>(&self, mut queues: GroupQueues<'a>) -> GroupQueues<'a> {
        let incoming = std::mem::take(&mut *self.incoming.lock());
        incoming.visit_writes(|slot, write| {
            let queue = &mut queues[usize::from(slot) / GROUP_SIZE];
            queue.push_write(slot, write, incoming.next_sequence, &self.pool);
        });
        self.recycle_pages(incoming);
        queues
    }

    /// Removes all writes of one group.
    pub fn take_queue(&self, group_index: usize) -> WriteQueue {
        std::mem::take(&mut self.distribute_writes(self.by_group.lock())[group_index])
    }

    /// The indexes of the groups whose `record_bytes` exceeds `max_record_bytes`.
    pub fn find_long_queues(&self, max_record_bytes: usize) -> Vec<usize> {
        let queues = self.distribute_writes(self.by_group.lock());
        (0..GROUP_COUNT).filter(|&index| queues[index].record_bytes > max_record_bytes).collect()
    }

    pub fn release_free_pages(&self) {
        let pages = std::mem::take(&mut *self.pool.pages.lock());
        drop(pages);
    }

    pub fn recycle_pages(&self, mut queue: WriteQueue) {
        if !queue.is_empty() {
            queue.full_pages.push(std::mem::take(&mut queue.open_page));
            queue.full_pages.iter_mut().for_each(Vec::clear);
            let mut free_pages = self.pool.pages.lock();
            let count = queue.full_pages.len().min(self.pool.max_page_count - free_pages.len());
            free_pages.extend(queue.full_pages.drain(..count));
        }
    }
}

/// Whether `write` is idempotent and harmless to lose in a crash.
#[inline]
pub fn is_deferrable(write: &LogWrite) -> bool {
    matches!(write, LogWrite::Commit { .. } | LogWrite::PruneHistory { .. })
}

#[inline]
pub fn get_record_length(write: &LogWrite) -> usize {
    if let LogWrite::Append(record) = write { record.as_bytes().len() } else { 0 }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tercet_log::{Epoch, Record, RecordHeader};

    use super::*;

    fn generate_write(random: &mut ChaCha8Rng) -> LogWrite {
        let (slot, lsn) = (random.random_range(0..3 * GROUP_SIZE as Slot), random.random());
        let (kind, length) = match random.random_range(0..10) {
            0..3 => return LogWrite::Commit { slot, lsn },
            3 => return LogWrite::Truncate { slot, last_lsn: lsn },
            4 => (RecordKind::EpochStart, 0),
            5 => (RecordKind::Effects, MAX_COPIED_RECORD_BYTES - random.random_range(0..64)),
            _ => (RecordKind::Effects, random.random_range(0..600)),
        };
        let header = RecordHeader { slot, epoch: Epoch(1), lsn, kind, timestamp_ms: 0 };
        LogWrite::Append(Record::new(header, &vec![random.random(); length]))
    }

    #[test]
    fn each_group_yields_its_writes_in_order_from_recycled_pages() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let queues = WriteQueues::new(4 * PAGE_BYTES);
        let mut expected: [Vec<LogWrite>; 3] = Default::default();
        for _ in 0..200 {
            let write_count = random.random_range(0..2 * MIN_DISTRIBUTED_WRITE_COUNT);
            let writes: Vec<_> = (0..write_count).map(|_| generate_write(&mut random)).collect();
            queues.push_writes(&writes, 0);
            for write in writes {
                expected[usize::from(write.slot()) / GROUP_SIZE].push(write);
            }

            if random.random() {
                continue;
            }
            let group_index = random.random_range(0..expected.len());
            let queue = queues.take_queue(group_index);
            let mut actual = Vec::new();
            queue.visit_writes(|slot, write| {
                actual.push(match write {
                    QueuedWrite::Record(record) => LogWrite::Append(
                        Record::decode(&mut Bytes::copy_from_slice(record)).unwrap(),
                    ),
                    QueuedWrite::Commit(lsn) => LogWrite::Commit { slot, lsn },
                    QueuedWrite::Other(write) => write.clone(),
                });
                assert_eq!(actual.last().map(LogWrite::slot), Some(slot));
            });
            assert_eq!(queue.record_bytes, actual.iter().map(get_record_length).sum::<usize>());
            assert_eq!(actual, std::mem::take(&mut expected[group_index]));
            queues.recycle_pages(queue);
            assert!(queues.pool.pages.lock().len() <= 4);
        }
    }
}
