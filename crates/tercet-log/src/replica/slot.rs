//! One slot's state on one replica.

use std::mem::offset_of;

use super::copy_choice::SlotCatchUp;
use super::held_records::HeldRecords;
use super::lease::SlotLeases;
use super::witness::WitnessSession;
use super::{ConnectionId, DiskWrite, ReplicaRole};
use crate::durable::{LogState, LogWrite, Obligation};
use crate::message::{RejectionReason, Trust};
use crate::{
    Epoch, EpochHistory, Incarnation, LogPosition, Lsn, NodeId, Record, RecordKind, Slot, Time,
};

/// The part of a [`SlotReplica`] that a streamed record, its acknowledgement and its commit use.
const APPEND_STATE_BYTES: usize = offset_of!(SlotReplica, stream) + offset_of!(Stream, history);

/// The field order here and in [`Stream`] determines [`APPEND_STATE_BYTES`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C, align(64))]
pub(super) struct SlotReplica {
    /// Includes the queued and in-flight writes.
    pub log: LogState,
    /// The engine's log equals `log` up to here.
    pub durable_lsn: Lsn,
    /// The value of `durable_lsn` after the batch in flight.
    pub in_flight_lsn: Lsn,
    pub slot: Slot,
    /// While set, the log does not grow, so that the snapshot covers all of it.
    pub is_receiving_snapshot: bool,
    /// Whether the slot is in [`WriteQueue::changed_slots`].
    pub is_changed: bool,
    /// `None` if the slot is not hosted, and before the first topology.
    pub role: Option<ReplicaRole>,
    pub trust: Trust,
    pub stream: Option<Stream>,
    pub peers: Vec<NodeId>,
    pub leases: SlotLeases,
    pub catch_up: SlotCatchUp,
    /// May be fulfilled already.
    pub obligation: Option<Box<Obligation>>,
}

/// The attachment of the promised epoch's owner. While it exists, the replica's log is a prefix
/// of the owner's.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub(super) struct Stream {
    /// Consecutive streamed records that cannot be appended yet. Holds the niche of an `Option`.
    pub held_records: HeldRecords,
    pub connection: ConnectionId,
    /// The last entry of `history`.
    pub start: LogPosition,
    /// The LSN of the next record on the connection.
    pub next_lsn: Lsn,
    /// Covers the epoch's start, and all that the owner had committed when it attached.
    pub min_acknowledged_lsn: Lsn,
    /// Whether the owner attached before its `EpochStart` committed, so a takeover is waiting.
    pub is_claim: bool,
    /// Whether the attachment's fence and truncation still wait for a batch.
    pub is_fence_queued: bool,
    /// The owner's commit LSN, which can be past the end of the replica's log.
    pub commit_lsn: Lsn,
    pub history: EpochHistory,
    pub attach_time: Time,
    pub witness_session: Option<Box<WitnessSession>>,
}

impl Stream {
    /// Whether `record` is in the owner's log. Its position decides this (I4).
    pub fn contains(&self, record: &Record) -> bool {
        match self.start.lsn < record.header().lsn {
            true => {
                record.header().epoch == self.start.epoch
                    && record.header().kind != RecordKind::EpochStart
            }
            false => self.history.contains(record),
        }
    }

    pub fn can_acknowledge(&self, durable_lsn: Lsn) -> bool {
        !self.is_fence_queued && durable_lsn >= self.min_acknowledged_lsn
    }

    pub fn get_first_held_lsn(&self) -> Lsn {
        self.next_lsn - self.held_records.record_count()
    }

    /// Extends the gap over the held records that a peer is known to have, and returns their size.
    pub fn discard_committed_records(&mut self) -> usize {
        self.held_records.retain_last((self.next_lsn - 1).saturating_sub(self.commit_lsn))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct WriteQueue {
    pub writes: Vec<DiskWrite>,
    /// The slots whose durable LSN or acknowledgement depends on the next batch.
    pub changed_slots: Vec<Slot>,
}

impl SlotReplica {
    pub fn new(slot: Slot, log: LogState) -> Self {
        Self {
            slot,
            durable_lsn: log.last_lsn,
            in_flight_lsn: log.last_lsn,
            log,
            is_receiving_snapshot: false,
            is_changed: false,
            role: None,
            peers: Vec::new(),
            trust: Trust::Verified,
            stream: None,
            leases: SlotLeases::default(),
            catch_up: SlotCatchUp::default(),
            obligation: None,
        }
    }

    pub fn is_member(&self) -> bool {
        self.role == Some(ReplicaRole::Member)
    }

    /// A former learner can hold records of a later epoch than its promise.
    pub fn get_highest_epoch(&self) -> Epoch {
        self.log.promised_epoch.max(self.log.history.last_epoch())
    }

    /// The fence (I3).
    pub fn check_epoch(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
    ) -> Result<(), RejectionReason> {
        let promised_epoch = self.get_highest_epoch();
        // The revoked promise of a former member names no rival of the sender.
        let is_taken = epoch == self.log.promised_epoch
            && incarnation != self.log.promised_incarnation
            && self.is_member();
        if epoch < promised_epoch || is_taken {
            return Err(RejectionReason::StaleEpoch { promised_epoch });
        }
        Ok(())
    }

    pub fn queue_write(&mut self, write: LogWrite, queue: &mut WriteQueue) {
        self.log.apply(&write);
        queue.writes.push(DiskWrite::Log(write));
    }

    /// Replaces the process of the promise by `marker`, which records why the node is no member.
    /// A later membership starts with a higher epoch, whose promise overwrites it.
    pub fn revoke_promise(&mut self, marker: Incarnation, queue: &mut WriteQueue) {
        if ![marker, Incarnation::NONE].contains(&self.log.promised_incarnation) {
            let (slot, epoch) = (self.slot, self.log.promised_epoch);
            self.queue_write(LogWrite::Fence { slot, epoch, incarnation: marker }, queue);
        }
    }

    /// Whether the node was a member, and has left the replica set since its last promise.
    pub fn is_promise_revoked(&self) -> bool {
        self.log.promised_epoch > Epoch::default()
            && [Incarnation::NONE, Incarnation::DEPARTED].contains(&self.log.promised_incarnation)
    }

    /// Whether a former member's log is a copy that a switch up to `assigned_epoch` can have followed.
    /// This shows the learner role after a restart, because a cancellation deletes the copy.
    pub fn has_learner_copy(&self, assigned_epoch: Epoch) -> bool {
        self.is_promise_revoked()
            && self.log.promised_incarnation != Incarnation::DEPARTED
            && self.log.last_lsn > 0
            && self.log.history.last_epoch() <= assigned_epoch
    }

    /// Records that a learner has reached a member's `commit_lsn`. A switch can follow the report
    /// of that even after the copy is cancelled, so `DEPARTED` must be off the disk before it.
    pub fn complete_initial_copy(&mut self, commit_lsn: Lsn, queue: &mut WriteQueue) {
        let ready_lsn = *self.catch_up.ready_lsn.get_or_insert(commit_lsn.max(1));
        if self.log.promised_incarnation == Incarnation::DEPARTED {
            self.revoke_promise(Incarnation::NONE, queue);
            // Readiness waits for the next batch, even if the records are durable already.
            self.limit_durable_lsn(ready_lsn - 1);
            self.mark_changed(queue);
        }
    }

    /// Whether a learner's initial copy and the removal of `DEPARTED` are durable.
    pub fn is_learner_ready(&self) -> bool {
        !self.is_member() && self.catch_up.ready_lsn.is_some_and(|lsn| self.durable_lsn >= lsn)
    }

    pub fn mark_changed(&mut self, queue: &mut WriteQueue) {
        if !self.is_changed {
            self.is_changed = true;
            queue.changed_slots.push(self.slot);
        }
    }

    pub fn append_record(&mut self, record: Record, queue: &mut WriteQueue) {
        self.queue_write(LogWrite::Append(record), queue);
        self.mark_changed(queue);
    }

    /// Returns the number of records removed.
    pub fn truncate_log(&mut self, last_lsn: Lsn, queue: &mut WriteQueue) -> u64 {
        let removed_count = self.log.last_lsn - last_lsn;
        if removed_count > 0 {
            self.queue_write(LogWrite::Truncate { slot: self.slot, last_lsn }, queue);
            self.limit_durable_lsn(last_lsn);
        }
        removed_count
    }

    pub fn limit_durable_lsn(&mut self, max_lsn: Lsn) {
        self.durable_lsn = self.durable_lsn.min(max_lsn);
        self.in_flight_lsn = self.in_flight_lsn.min(max_lsn);
    }

    /// The caller knows that the log is a prefix of one that is committed up to `commit_lsn`.
    pub fn advance_commit(&mut self, commit_lsn: Lsn, queue: &mut WriteQueue) {
        let lsn = commit_lsn.min(self.log.last_lsn);
        if lsn > self.log.commit_lsn {
            self.queue_write(LogWrite::Commit { slot: self.slot, lsn }, queue);
        }
    }

    /// The number of records that the log lacks before the first one that the stream provides, or
    /// without a stream, up to the end of its obligation.
    pub fn count_missing_records(&self) -> u64 {
        let last_missing_lsn = match &self.stream {
            Some(stream) => stream.get_first_held_lsn() - 1,
            None => self.get_obligation().map_or(0, |obligation| obligation.last_lsn),
        };
        last_missing_lsn.saturating_sub(self.log.last_lsn)
    }

    /// The history of which the log is a prefix, and which identifies the missing records.
    pub fn get_target_history(&self) -> Option<&EpochHistory> {
        let stream_history = self.stream.as_ref().map(|stream| &stream.history);
        stream_history.or_else(|| Some(&self.get_obligation()?.history))
    }

    /// Appends the held records if they now follow the log, and returns the bytes no longer held.
    pub fn release_held_records(&mut self, queue: &mut WriteQueue) -> usize {
        let can_release = !self.is_receiving_snapshot && self.count_missing_records() == 0;
        let Some(stream) = &mut self.stream else { return 0 };
        let commit_lsn = stream.commit_lsn;
        let mut released_bytes = 0;
        if can_release {
            released_bytes = stream.held_records.byte_count();
            for record in std::mem::take(&mut stream.held_records).into_records() {
                if record.header().lsn > self.log.last_lsn {
                    self.append_record(record, queue);
                }
            }
        }
        self.end_needless_session();
        self.advance_commit(commit_lsn, queue);
        released_bytes
    }
}

/// The slots that the node has ever hosted. They are contiguous, so that a pass over thousands is
/// a sequential read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SlotMap {
    states: Vec<SlotReplica>,
    /// By slot, the index in `states`, or `u16::MAX`.
    indexes: Vec<u16>,
}

impl SlotMap {
    pub fn get(&self, slot: Slot) -> Option<&SlotReplica> {
        self.states.get(usize::from(*self.indexes.get(usize::from(slot))?))
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut SlotReplica> {
        self.states.get_mut(usize::from(*self.indexes.get(usize::from(slot))?))
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        if let Some(state) = self.get(slot) {
            tercet_prefetch::prefetch_bytes(std::ptr::from_ref(state).cast(), APPEND_STATE_BYTES);
        }
    }

    pub fn get_member(&mut self, slot: Slot) -> Option<&mut SlotReplica> {
        self.get_mut(slot).filter(|state| state.is_member())
    }

    /// Adds slots that are not present.
    pub fn insert_slots(&mut self, mut states: Vec<SlotReplica>) {
        let Some(max_slot) = states.iter().map(|state| state.slot).max() else { return };
        self.indexes.resize(self.indexes.len().max(usize::from(max_slot) + 1), u16::MAX);
        self.states.append(&mut states);
        self.states.sort_by_key(|state| state.slot);
        for (index, state) in (0..).zip(&self.states) {
            self.indexes[usize::from(state.slot)] = index;
        }
    }

    /// Stops hosting the slot, and keeps only its promise.
    pub fn reset(&mut self, slot: Slot) {
        let state = self.get_mut(slot).expect("the slot exists");
        let LogState { promised_epoch, promised_incarnation, .. } = state.log;
        let log = LogState { promised_epoch, promised_incarnation, ..LogState::default() };
        *state = SlotReplica { is_changed: state.is_changed, ..SlotReplica::new(slot, log) };
    }

    /// In slot order.
    pub fn iter(&self) -> impl Iterator<Item = &SlotReplica> {
        self.states.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut SlotReplica> {
        self.states.iter_mut()
    }
}
