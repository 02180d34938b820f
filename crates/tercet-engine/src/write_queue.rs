//! Logged writes that are not yet applied to their slots.
//!
//! Applying one write costs two cache and TLB misses: the slot and the end of its memtable. The log
//! writer therefore only copies it to the queue of the slot's group. A reader or a flush applies
//! the whole queue at once, while the group's slots stay in the cache.

use tercet_log::durable::LogWrite;
use tercet_log::{Lsn, RecordKind, SLOT_COUNT, Slot};
use tercet_prefetch::prefetch_bytes;

use crate::format::read_u64;

pub const GROUP_SIZE: usize = 64;
pub const GROUP_COUNT: usize = SLOT_COUNT / GROUP_SIZE;

const PAGE_BYTES: usize = 32 << 10;
/// A larger record is shared with the message that carried it.
const MAX_COPIED_RECORD_BYTES: usize = 4 << 10;
/// Kind (1 byte), index of the slot in its group (1), body length (2).
const ENTRY_HEADER_LENGTH: usize = 4;
const RECORD_KIND: u8 = 0;
const COMMIT_KIND: u8 = 1;
const OTHER_KIND: u8 = 2;
const PREFETCH_COUNT: usize = 32;
const MAX_PREFETCHED_BYTES: usize = 512;
const READ_PREFETCH_DISTANCE: usize = 2 << 10;

pub enum QueuedWrite<'a> {
    /// An encoded record that is not an `EpochStart`.
    Record(&'a [u8]),
    Commit(Lsn),
    Other(&'a LogWrite),
}

/// The writes of one group, in log order.
#[derive(Default)]
pub struct WriteQueue {
    open_page: Vec<u8>,
    pub record_bytes: usize,
    /// Follows the sequence number of the last write that is not deferrable, or is 0.
    pub next_sequence: u64,
    full_pages: Vec<Vec<u8>>,
    /// The write of each entry of `OTHER_KIND`.
    other_writes: Vec<LogWrite>,
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.open_page.is_empty()
    }

    /// Visits each write with the index of its slot in the group.
    #[inline]
    pub fn visit_writes(&self, mut visit: impl FnMut(usize, QueuedWrite<'_>)) {
        let mut other_writes = self.other_writes.iter();
        for page in self.full_pages.iter().chain([&self.open_page]) {
            let mut entries = &page[..];
            while let Some((&[kind, index, length @ ..], rest)) =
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
                visit(index.into(), write);
            }
        }
    }
}

/// The queues of all groups.
pub struct WriteQueues {
    queues: Box<[WriteQueue]>,
    /// The allocator would return these to the kernel, and each reuse would cost page faults.
    free_pages: Vec<Vec<u8>>,
    max_free_page_count: usize,
}

impl WriteQueues {
    pub fn new(max_free_bytes: usize) -> Self {
        Self {
            queues: (0..GROUP_COUNT).map(|_| WriteQueue::default()).collect(),
            free_pages: Vec::new(),
            max_free_page_count: max_free_bytes.div_ceil(PAGE_BYTES),
        }
    }

    /// Returns the highest `record_bytes` among the queues of `writes`.
    pub fn push_writes(&mut self, writes: &[LogWrite], first_sequence: u64) -> usize {
        let mut max_record_bytes = 0;
        for (index, write) in writes.iter().enumerate() {
            if index % PREFETCH_COUNT == 0 {
                writes[index..]
                    .iter()
                    .take(PREFETCH_COUNT)
                    .for_each(|next| self.prefetch_end(next));
            }
            let queue = match write {
                LogWrite::Append(record)
                    if record.header().kind != RecordKind::EpochStart
                        && record.as_bytes().len() <= MAX_COPIED_RECORD_BYTES =>
                {
                    self.push_entry(RECORD_KIND, record.header().slot, record.as_bytes())
                }
                LogWrite::Commit { slot, lsn } => {
                    self.push_entry(COMMIT_KIND, *slot, &lsn.to_le_bytes())
                }
                _ => {
                    let queue = self.push_entry(OTHER_KIND, write.slot(), &[]);
                    queue.other_writes.push(write.clone());
                    queue
                }
            };
            if !is_deferrable(write) {
                queue.next_sequence = first_sequence + index as u64 + 1;
                queue.record_bytes += get_record_length(write);
                max_record_bytes = max_record_bytes.max(queue.record_bytes);
            }
        }
        max_record_bytes
    }

    #[inline]
    fn prefetch_end(&self, write: &LogWrite) {
        let page = &self.queues[usize::from(write.slot()) / GROUP_SIZE].open_page;
        prefetch_bytes(page.as_ptr_range().end, get_record_length(write).min(MAX_PREFETCHED_BYTES));
    }

    #[inline]
    fn push_entry(&mut self, kind: u8, slot: Slot, body: &[u8]) -> &mut WriteQueue {
        let queue = &mut self.queues[usize::from(slot) / GROUP_SIZE];
        if queue.open_page.len() + ENTRY_HEADER_LENGTH + body.len() > queue.open_page.capacity() {
            let page = self.free_pages.pop().unwrap_or_else(|| Vec::with_capacity(PAGE_BYTES));
            let full_page = std::mem::replace(&mut queue.open_page, page);
            queue.full_pages.extend((!full_page.is_empty()).then_some(full_page));
        }
        let index = (usize::from(slot) % GROUP_SIZE) as u8;
        let [length_low, length_high] = (body.len() as u16).to_le_bytes();
        queue.open_page.extend_from_slice(&[kind, index, length_low, length_high]);
        queue.open_page.extend_from_slice(body);
        queue
    }

    pub fn take_queue(&mut self, group_index: usize) -> WriteQueue {
        std::mem::take(&mut self.queues[group_index])
    }

    /// The indexes of the groups whose `record_bytes` exceeds `max_record_bytes`.
    pub fn find_long_queues(&self, max_record_bytes: usize) -> Vec<usize> {
        (0..GROUP_COUNT)
            .filter(|&index| self.queues[index].record_bytes > max_record_bytes)
            .collect()
    }

    /// Takes the pages that the free list has room for. The caller drops the rest of `queue`.
    pub fn recycle_pages(&mut self, queue: &mut WriteQueue) {
        let pages = &mut queue.full_pages;
        pages.extend((!queue.open_page.is_empty()).then(|| std::mem::take(&mut queue.open_page)));
        while self.free_pages.len() < self.max_free_page_count
            && let Some(mut page) = pages.pop()
        {
            page.clear();
            self.free_pages.push(page);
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
        let mut queues = WriteQueues::new(4 * PAGE_BYTES);
        let mut expected: [Vec<LogWrite>; 3] = Default::default();
        for _ in 0..200 {
            let write_count = random.random_range(0..400);
            let writes: Vec<_> = (0..write_count).map(|_| generate_write(&mut random)).collect();
            queues.push_writes(&writes, 0);
            for write in writes {
                expected[usize::from(write.slot()) / GROUP_SIZE].push(write);
            }

            let group_index = random.random_range(0..expected.len());
            let mut queue = queues.take_queue(group_index);
            let mut actual = Vec::new();
            queue.visit_writes(|index, write| {
                let slot = (group_index * GROUP_SIZE + index) as Slot;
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
            queues.recycle_pages(&mut queue);
            assert!(queues.free_pages.len() <= 4);
        }
    }
}
