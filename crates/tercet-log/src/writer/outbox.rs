//! What the writer has yet to send on one append connection.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;

use super::bulk_queues::BulkQueues;
use super::delivery::Delivery;
use super::lag_limit::LagLimit;
use crate::message::{
    Attachment, FragmentReceipt, HandoffNotice, SlotProgress, WitnessRequest, WriterMessage,
};
use crate::{Epoch, Incarnation, RecordBatch, Slot, SlotRange, Time};

/// The size of a fragment, and the size at which a batch ends.
pub const FRAGMENT_LENGTH: usize = 128 << 10;

#[derive(Clone, Debug)]
pub(super) enum Entry {
    Fence(Slot, Epoch),
    Attach(Box<Attachment>),
    /// One record, or several of at most [`FRAGMENT_LENGTH`] bytes in all.
    Records(RecordBatch),
    Commit(SlotProgress),
    PruneHistory(Slot, Epoch),
    Relay(Incarnation, HandoffNotice),
    CancelFragments(Slot),
    Witness(WitnessRequest),
    ReleaseWitness(SlotProgress),
}

impl Entry {
    /// The slot whose stream the entry belongs to: the first one, if there are several.
    fn get_stream_slot(&self) -> Option<Slot> {
        match self {
            Self::PruneHistory(slot, _) => Some(*slot),
            Self::Attach(attachment) => Some(attachment.slot),
            Self::Records(records) => Some(records.peek_records().next()?.0.slot),
            Self::Commit(progress) | Self::ReleaseWitness(progress) => Some(progress.slot),
            Self::Witness(request) => Some(request.slot),
            Self::Fence(..) | Self::Relay(..) | Self::CancelFragments(_) => None,
        }
    }

    pub fn record_length(&self) -> usize {
        if let Self::Records(records) = self { records.0.len() } else { 0 }
    }
}

/// Keeps each slot's stream in order. A large record and its slot's later entries wait in a queue
/// of their own, whose fragments alternate with the messages of the main queue.
#[derive(Clone, Debug, Default)]
pub(super) struct Outbox {
    main_queue: VecDeque<Entry>,
    main_sent_count: usize,
    main_record_bytes: usize,
    bulk_queues: BulkQueues,
    is_bulk_next: bool,
    /// The last tick that found a large record after one that found none.
    bulk_start_time: Option<Time>,
    pub delivery: Delivery,
    lag_limit: LagLimit,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.main_queue.is_empty() && self.bulk_queues.is_empty()
    }

    pub fn has_records(&self) -> bool {
        self.main_record_bytes > 0 || !self.bulk_queues.is_empty()
    }

    pub fn has_fragments(&self, slot: Slot) -> bool {
        self.bulk_queues.contains(slot)
    }

    pub fn count_lag_bytes(&self) -> usize {
        self.main_record_bytes + self.bulk_queues.count_lag_bytes()
    }

    /// Whether bulk loads wait for this replica. Large records count only once they are committed.
    #[inline]
    pub fn delays_bulk_loads(&self, uncommitted_bytes: usize, now: Time) -> bool {
        let count_lag_bytes = || {
            self.main_record_bytes
                + self.bulk_queues.count_lag_bytes().saturating_sub(uncommitted_bytes)
        };
        self.lag_limit.must_wait(count_lag_bytes, now.duration_since(self.delivery.progress_time))
    }

    pub fn sample_delivery(&mut self, is_witness: bool, now: Time) {
        self.lag_limit.start_tick(self.count_lag_bytes(), is_witness);
        self.delivery.add_sample(now);
        self.bulk_start_time =
            (!self.bulk_queues.is_empty()).then(|| self.bulk_start_time.unwrap_or(now));
    }

    /// For how long a silent replica has kept a large record in memory. TCP does not detect this,
    /// because the fragments in flight fit its buffers.
    pub fn get_bulk_silence(&self, now: Time) -> Duration {
        now.duration_since(self.bulk_start_time.unwrap_or(now).max(self.delivery.progress_time))
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) {
        self.lag_limit.add_bytes(entry.record_length());
        match entry {
            _ if self.bulk_queues.is_empty() && entry.record_length() <= FRAGMENT_LENGTH => {
                self.push_main_entry(entry);
            }
            Entry::Records(records)
                if records.peek_records().any(|(record, _)| self.has_fragments(record.slot)) =>
            {
                for (_, range) in records.peek_records() {
                    self.push_slot_entry(Entry::Records(RecordBatch(records.0.slice(range))));
                }
            }
            _ => self.push_slot_entry(entry),
        }
    }

    #[inline]
    fn push_main_entry(&mut self, entry: Entry) {
        self.main_record_bytes += entry.record_length();
        self.delivery.enqueued_bytes += entry.record_length() as u64;
        self.main_queue.push_back(entry);
    }

    /// If `entry` has several records, none of their slots has a bulk queue.
    fn push_slot_entry(&mut self, entry: Entry) {
        let Some(slot) = entry.get_stream_slot() else { return self.push_main_entry(entry) };
        match self.bulk_queues.defer_entry(slot, entry) {
            Some(Entry::Records(record)) if record.0.len() > FRAGMENT_LENGTH => {
                let barrier = self.main_sent_count + self.main_queue.len();
                self.bulk_queues.start_record(slot, record.0, barrier);
            }
            Some(entry) => self.push_main_entry(entry),
            None => {}
        }
    }

    /// Stops sending the large records of a stream that has ended.
    pub fn cancel_fragments(&mut self, slot: Slot) {
        if self.bulk_queues.cancel_slot(slot) {
            self.push_main_entry(Entry::CancelFragments(slot));
        }
    }

    /// Returns whether `receipt` is valid.
    pub fn handle_receipt(&mut self, receipt: FragmentReceipt) -> bool {
        let Some(entries) = self.bulk_queues.handle_receipt(receipt) else { return false };
        entries.into_iter().for_each(|entry| self.push_slot_entry(entry));
        true
    }

    pub fn pop_message(&mut self) -> Option<WriterMessage> {
        if (std::mem::take(&mut self.is_bulk_next) || self.main_queue.is_empty())
            && let Some(fragment) = self.bulk_queues.pop_fragment(self.main_sent_count)
        {
            return Some(WriterMessage::Fragment(fragment));
        }
        let queue = &self.main_queue;
        let (message, entry_count) = match queue.front()? {
            Entry::Records(_) | Entry::Commit(_) => build_append(queue),
            &Entry::Relay(recipient, notice) => (WriterMessage::Relay { recipient, notice }, 1),
            &Entry::CancelFragments(slot) => (WriterMessage::CancelFragments(slot), 1),
            Entry::Attach(_) => merge_prefix(queue, WriterMessage::Attach, |entry| match entry {
                Entry::Attach(attachment) => Some(Attachment::clone(attachment)),
                _ => None,
            }),
            Entry::Witness(_) => merge_prefix(queue, WriterMessage::Witness, |entry| match entry {
                Entry::Witness(request) => Some(*request),
                _ => None,
            }),
            Entry::ReleaseWitness(_) => {
                merge_prefix(queue, WriterMessage::ReleaseWitness, |entry| match entry {
                    Entry::ReleaseWitness(progress) => Some(*progress),
                    _ => None,
                })
            }
            Entry::Fence(..) => merge_prefix(
                queue,
                |slots| WriterMessage::Fence(SlotRange::coalesce(slots)),
                |entry| match *entry {
                    Entry::Fence(slot, epoch) => Some((slot, epoch)),
                    _ => None,
                },
            ),
            Entry::PruneHistory(..) => merge_prefix(
                queue,
                |slots| WriterMessage::PruneHistory(SlotRange::coalesce(slots)),
                |entry| match *entry {
                    Entry::PruneHistory(slot, epoch) => Some((slot, epoch)),
                    _ => None,
                },
            ),
        };
        self.is_bulk_next = true;
        self.main_sent_count += entry_count;
        for entry in self.main_queue.drain(..entry_count) {
            self.main_record_bytes -= entry.record_length();
        }
        Some(message)
    }
}

/// Builds one message of the leading entries that `select_item` accepts, and counts them.
fn merge_prefix<T>(
    queue: &VecDeque<Entry>,
    build_message: impl FnOnce(Vec<T>) -> WriterMessage,
    select_item: impl Fn(&Entry) -> Option<T>,
) -> (WriterMessage, usize) {
    let items: Vec<T> = queue.iter().map_while(select_item).collect();
    let entry_count = items.len();
    (build_message(items), entry_count)
}

fn build_append(queue: &VecDeque<Entry>) -> (WriterMessage, usize) {
    let (mut parts, mut commits, mut length) = (SmallVec::<[_; 4]>::new(), Vec::new(), 0);
    for entry in queue {
        match entry {
            Entry::Records(records) if length + records.0.len() <= FRAGMENT_LENGTH => {
                length += records.0.len();
                parts.push(&records.0);
            }
            Entry::Commit(progress) => commits.push(*progress),
            _ => break,
        }
    }
    let entry_count = parts.len() + commits.len();
    let records = if let [part] = parts[..] {
        part.clone()
    } else {
        let mut records = Vec::with_capacity(length);
        parts.iter().for_each(|part| records.extend_from_slice(part));
        records.into()
    };
    (WriterMessage::Append { records: RecordBatch(records), commits }, entry_count)
}
