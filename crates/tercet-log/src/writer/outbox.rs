//! What the writer has yet to send on one append connection.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use crate::message::{Attachment, HandoffNotice, SlotProgress, WriterMessage};
use crate::{Epoch, Incarnation, RecordBatch, Slot, SlotRange};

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
}

impl Entry {
    /// The first one, if there are several.
    fn slot(&self) -> Slot {
        match self {
            Self::Fence(slot, _) | Self::PruneHistory(slot, _) => *slot,
            Self::Attach(attachment) => attachment.slot,
            Self::Records(records) => records.peek_records().next().expect("a record").0.slot,
            Self::Commit(progress) => progress.slot,
            Self::Relay(_, notice) => notice.slots.first,
        }
    }

    fn record_length(&self) -> usize {
        if let Self::Records(records) = self { records.0.len() } else { 0 }
    }

    fn needs_fragments(&self) -> bool {
        self.record_length() > FRAGMENT_LENGTH
    }
}

/// Keeps each slot's entries in order. A large record and its slot's later entries wait in a queue
/// of their own, which alternates with the main one, so that they do not delay other slots.
#[derive(Clone, Debug, Default)]
pub(super) struct Outbox {
    main_queue: VecDeque<Entry>,
    bulk_queue: VecDeque<Entry>,
    bulk_entry_counts: BTreeMap<Slot, usize>,
    /// For each large record, the value of `main_sent_count` at which all entries before it have
    /// been sent. It must not overtake them.
    bulk_barriers: VecDeque<usize>,
    main_sent_count: usize,
    /// How much of the record at the front of `bulk_queue` has been sent.
    fragment_offset: usize,
    is_bulk_next: bool,
    pub record_bytes: usize,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.main_queue.is_empty() && self.bulk_queue.is_empty()
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) {
        self.record_bytes += entry.record_length();
        match entry {
            _ if self.bulk_queue.is_empty() && !entry.needs_fragments() => {
                self.main_queue.push_back(entry);
            }
            Entry::Records(records) => {
                for (_, range) in records.peek_records() {
                    self.push_slot_entry(Entry::Records(RecordBatch(records.0.slice(range))));
                }
            }
            _ => self.push_slot_entry(entry),
        }
    }

    /// `entry` has at most one record.
    fn push_slot_entry(&mut self, entry: Entry) {
        if entry.needs_fragments() {
            self.bulk_barriers.push_back(self.main_sent_count + self.main_queue.len());
        }
        if entry.needs_fragments() || self.bulk_entry_counts.contains_key(&entry.slot()) {
            *self.bulk_entry_counts.entry(entry.slot()).or_default() += 1;
            self.bulk_queue.push_back(entry);
        } else {
            self.main_queue.push_back(entry);
        }
    }

    pub fn pop_message(&mut self) -> Option<WriterMessage> {
        let is_bulk_ready = self.bulk_queue.front().is_some_and(|entry| {
            !entry.needs_fragments() || self.bulk_barriers[0] <= self.main_sent_count
        });
        let is_bulk = is_bulk_ready && (self.is_bulk_next || self.main_queue.is_empty());
        self.is_bulk_next = !is_bulk;
        let queue = if is_bulk { &self.bulk_queue } else { &self.main_queue };
        let (message, entry_count) = match queue.front()? {
            entry @ Entry::Records(record) if entry.needs_fragments() => {
                let mut bytes = record.0.slice(self.fragment_offset..);
                let is_last = bytes.len() <= FRAGMENT_LENGTH;
                bytes.truncate(FRAGMENT_LENGTH);
                self.fragment_offset = if is_last { 0 } else { self.fragment_offset + bytes.len() };
                (WriterMessage::Fragment { bytes, is_last }, usize::from(is_last))
            }
            Entry::Records(_) | Entry::Commit(_) => build_append(queue),
            &Entry::Relay(recipient, notice) => (WriterMessage::Relay { recipient, notice }, 1),
            Entry::Attach(_) => merge_prefix(queue, WriterMessage::Attach, |entry| match entry {
                Entry::Attach(attachment) => Some(Attachment::clone(attachment)),
                _ => None,
            }),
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
        self.remove_entries(is_bulk, entry_count);
        Some(message)
    }

    fn remove_entries(&mut self, is_bulk: bool, entry_count: usize) {
        self.main_sent_count += if is_bulk { 0 } else { entry_count };
        let queue = if is_bulk { &mut self.bulk_queue } else { &mut self.main_queue };
        for entry in queue.drain(..entry_count) {
            self.record_bytes -= entry.record_length();
            if entry.needs_fragments() {
                self.bulk_barriers.pop_front();
            }
            if is_bulk && let Some(count @ 2..) = self.bulk_entry_counts.remove(&entry.slot()) {
                self.bulk_entry_counts.insert(entry.slot(), count - 1);
            }
        }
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
