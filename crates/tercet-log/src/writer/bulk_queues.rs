//! Large records, which travel in fragments so that they delay no other slot.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::outbox::{Entry, FRAGMENT_LENGTH};
use super::replica_set::MAX_SLOT_CHARGE_BYTES;
use crate::Slot;
use crate::message::{Fragment, FragmentReceipt};

/// Other slots' records can wait behind this many bytes in the socket and on the replica.
const MAX_BYTES_IN_FLIGHT: usize = 1 << 20;

/// One slot's large record, and the entries that must follow it.
#[derive(Clone, Debug)]
struct BulkQueue {
    record: Bytes,
    sent_length: usize,
    /// The number of main queue entries that precede `record`. It must not overtake them.
    barrier: usize,
    /// Orders the records by age.
    sequence: u64,
    later_entries: VecDeque<Entry>,
}

impl BulkQueue {
    fn get_remaining_length(&self) -> usize {
        self.record.len() - self.sent_length
    }
}

/// A slot has a queue until the replica has confirmed the last fragment of its record.
#[derive(Clone, Debug, Default)]
pub(super) struct BulkQueues {
    by_slot: BTreeMap<Slot, BulkQueue>,
    bytes_in_flight: usize,
    is_shortest_next: bool,
    last_sequence: u64,
}

impl BulkQueues {
    pub fn is_empty(&self) -> bool {
        self.by_slot.is_empty()
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.by_slot.contains_key(&slot)
    }

    pub fn start_record(&mut self, slot: Slot, record: Bytes, barrier: usize) {
        self.last_sequence += 1;
        let (sequence, later_entries) = (self.last_sequence, VecDeque::new());
        self.by_slot
            .insert(slot, BulkQueue { record, sent_length: 0, barrier, sequence, later_entries });
    }

    /// Returns `entry` if the slot has no queue.
    pub fn defer_entry(&mut self, slot: Slot, entry: Entry) -> Option<Entry> {
        let Some(queue) = self.by_slot.get_mut(&slot) else { return Some(entry) };
        queue.later_entries.push_back(entry);
        None
    }

    /// Drops what is unsent. Returns whether the replica must be told to drop a partial record.
    pub fn cancel_slot(&mut self, slot: Slot) -> bool {
        let Some(queue) = self.by_slot.get_mut(&slot) else { return false };
        queue.later_entries.clear();
        queue.get_remaining_length() > 0
            && self.by_slot.remove(&slot).is_some_and(|queue| queue.sent_length > 0)
    }

    /// Alternates between the oldest record and the shortest, so that neither kind starves.
    pub fn pop_fragment(&mut self, main_sent_count: usize) -> Option<Fragment> {
        if self.bytes_in_flight >= MAX_BYTES_IN_FLIGHT {
            return None;
        }
        let is_shortest_next = self.is_shortest_next;
        let (&slot, queue) = (self.by_slot.iter_mut())
            .filter(|(_, queue)| {
                queue.barrier <= main_sent_count && queue.get_remaining_length() > 0
            })
            .min_by_key(|(_, queue)| {
                (is_shortest_next.then(|| queue.get_remaining_length()), queue.sequence)
            })?;
        self.is_shortest_next = !is_shortest_next;
        let offset = queue.sent_length;
        queue.sent_length += queue.get_remaining_length().min(FRAGMENT_LENGTH);
        self.bytes_in_flight += queue.sent_length - offset;
        let bytes = queue.record.slice(offset..queue.sent_length);
        Some(Fragment { slot, record_length: queue.record.len(), offset, bytes })
    }

    /// Returns the entries that may now be sent, or `None` if `receipt` confirms unsent bytes.
    pub fn handle_receipt(&mut self, receipt: FragmentReceipt) -> Option<VecDeque<Entry>> {
        self.bytes_in_flight = self.bytes_in_flight.checked_sub(receipt.length)?;
        if !receipt.is_last {
            return Some(VecDeque::new());
        }
        let queue = self.by_slot.remove(&receipt.slot)?;
        (queue.get_remaining_length() == 0).then_some(queue.later_entries)
    }

    /// The queued bytes, with each record limited so that one cannot make a replica count as lagging.
    pub fn count_lag_bytes(&self) -> usize {
        let lengths = self.by_slot.values().flat_map(|queue| {
            queue.later_entries.iter().map(Entry::record_length).chain([queue.record.len()])
        });
        lengths.map(|length| length.min(MAX_SLOT_CHARGE_BYTES)).sum()
    }
}
