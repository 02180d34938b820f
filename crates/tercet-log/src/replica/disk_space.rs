//! What a replica accepts as its disk fills.
//!
//! An owner cannot withdraw a record, so only owners may refuse a write, and replicas tell them
//! when. An exhausted replica drops what its peers commit without it, and still takes what they do
//! not. It catches up by snapshots that are smaller than its own copies.

use std::collections::BTreeSet;
use std::time::Duration;

use super::catch_up::ActiveCopy;
use super::copy_choice::{CopyKind, choose_copy_kind, list_sources};
use super::slot::{SlotReplica, Stream};
use super::{ConnectionId, Replica};
use crate::message::{MAX_UNCHECKED_RECORD_LENGTH, ReplicaMessage};
use crate::{Record, RecordKind, Slot, Time};

/// A record is stored twice until its flush.
const SPARE_BYTES_PER_RECORD_BYTE: u64 = 2;
/// Flow control keeps an owner's uncommitted records below this, so a higher limit is not announced.
const MAX_RECORD_LIMIT: u64 = 16 * Record::MAX_PAYLOAD_LENGTH as u64;
/// An exhausted replica copies for a claim that has not committed for this long.
const CLAIM_DELAY: Duration = Duration::from_millis(250);
/// The pause after snapshots of which many were not smaller.
const SHRINK_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DiskSpace {
    #[default]
    Available,
    /// Owners are told to stop adding data. Records are still accepted, because a refusal would
    /// leave a gap that also blocks removals.
    Low,
    /// Only fences, epoch starts, small removals and records that commits wait for are accepted.
    Exhausted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct SpaceState {
    pub level: DiskSpace,
    /// The last measurement, less what has been accepted since.
    spare_bytes: u64,
    /// What was accepted for commits since the disk became exhausted. It may equal `spare_bytes`,
    /// which leaves half of the space for compaction.
    tail_bytes: u64,
    /// What the owners were last told.
    record_limit: Option<u64>,
    /// Where and when an exhausted replica next asks for snapshots.
    shrink_cursor: Slot,
    shrink_time: Time,
}

impl Default for SpaceState {
    fn default() -> Self {
        let (level, tail_bytes, record_limit, shrink_cursor, shrink_time) = Default::default();
        Self { level, spare_bytes: u64::MAX, tail_bytes, record_limit, shrink_cursor, shrink_time }
    }
}

impl Stream {
    /// An owner sends its uncommitted records before its commit LSN. Commits wait for those if it
    /// attaches again because they were dropped, and they are few.
    pub fn is_sending_tail(&self) -> bool {
        self.commit_lsn == 0
    }

    /// A claimant's tail ends with the start of its epoch.
    fn has_in_tail(&self, record: &Record) -> bool {
        self.is_sending_tail() && (!self.is_claim || record.header().lsn <= self.start.lsn)
    }
}

fn needs_spare_space(record: &Record) -> bool {
    record.header().kind == RecordKind::Effects
        || record.as_bytes().len() > MAX_UNCHECKED_RECORD_LENGTH
}

impl SpaceState {
    /// Returns whether `record` may be written for the slot of `stream`, and counts its space.
    pub fn admit_record(&mut self, record: &Record, stream: Option<&Stream>) -> bool {
        self.reserve_space(record, || stream.is_some_and(|stream| stream.has_in_tail(record)))
    }

    /// Like [`Self::admit_record`], for a streamed record of an active witness session. The slots'
    /// own logs need the rest of a full disk, so data enters its witness log only on request.
    pub fn admit_witnessed_record(&mut self, record: &Record) -> bool {
        (self.level == DiskSpace::Available || !needs_spare_space(record))
            && self.reserve_space(record, || false)
    }

    /// `is_needed` tells whether a commit waits for `record`.
    pub fn reserve_space(&mut self, record: &Record, is_needed: impl FnOnce() -> bool) -> bool {
        let length = record.as_bytes().len();
        if needs_spare_space(record) {
            let is_exhausted = self.level == DiskSpace::Exhausted;
            if self.spare_bytes <= self.tail_bytes || (is_exhausted && !is_needed()) {
                return false;
            }
            self.tail_bytes += if is_exhausted { length as u64 } else { 0 };
        }
        self.spare_bytes = self.spare_bytes.saturating_sub(2 * length as u64);
        true
    }

    /// `None` if the slot may not copy what its log lacks, however large that is.
    pub fn find_copy_time(&self, state: &SlotReplica) -> Option<Time> {
        if self.level != DiskSpace::Exhausted {
            return Some(Time(0));
        }
        let stream = state.stream.as_ref().filter(|stream| stream.is_sending_tail());
        stream.map(|stream| stream.attach_time + CLAIM_DELAY)
    }

    /// Follows a request for smaller snapshots. `next_slot` is the first that it left unanswered.
    pub fn handle_shrink_end(&mut self, is_productive: bool, next_slot: Option<Slot>, now: Time) {
        self.shrink_time = if is_productive { now } else { now + SHRINK_RETRY_DELAY };
        self.shrink_cursor = next_slot.unwrap_or(self.shrink_cursor);
    }
}

impl Replica {
    pub fn handle_disk_space(&mut self, disk_space: DiskSpace) {
        let was_full = self.is_disk_full();
        if disk_space != DiskSpace::Exhausted {
            self.space.tail_bytes = 0;
        }
        self.space.level = disk_space;
        if self.is_disk_full() != was_full {
            self.broadcast_message(&ReplicaMessage::DiskFull(!was_full));
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.space.level != DiskSpace::Available
    }

    /// `byte_count` is what the disk can still take for records other than small removals.
    pub fn set_spare_bytes(&mut self, byte_count: u64) {
        self.space.spare_bytes = byte_count;
        self.announce_record_limit();
    }

    /// Tells the owners their equal shares of the spare space. One more share is left for small
    /// records, and for an owner that has yet to connect.
    pub(super) fn announce_record_limit(&mut self) {
        let share_count = self.connections.len().max(1) as u64 + 1;
        let limit = self.space.spare_bytes / SPARE_BYTES_PER_RECORD_BYTE / share_count;
        let limit = (limit < MAX_RECORD_LIMIT).then_some(limit);
        if std::mem::replace(&mut self.space.record_limit, limit) != limit {
            self.broadcast_message(&ReplicaMessage::RecordLimit(limit));
        }
    }

    fn broadcast_message(&mut self, message: &ReplicaMessage) {
        self.messages.extend(self.connections.keys().map(|&id| (id, message.clone())));
    }

    /// The state can have changed since the driver's greeting.
    pub(super) fn report_disk_space(&mut self, id: ConnectionId) {
        self.messages.push_back((id, ReplicaMessage::DiskFull(self.is_disk_full())));
        if let limit @ Some(_) = self.space.record_limit {
            self.messages.push_back((id, ReplicaMessage::RecordLimit(limit)));
        }
    }

    /// Selects the next lagging slots whose data may have shrunk on a peer. The removals that would
    /// free their space here wait behind their gaps.
    pub(super) fn plan_shrinking_copy(&mut self, now: Time) -> Option<ActiveCopy> {
        let catch_up = &mut self.catch_up;
        if self.space.level != DiskSpace::Exhausted || catch_up.has_copy(CopyKind::SmallerSnapshot)
        {
            return None;
        }
        if now < self.space.shrink_time {
            catch_up.lower_deadline(self.space.shrink_time);
            return None;
        }
        let list_candidates = |cursor: Slot| {
            let slots = catch_up.pending_slots.range(cursor..);
            slots.filter_map(|&slot| self.slots.get(slot)).filter(|state| {
                state.is_member()
                    && !state.catch_up.has_bulk_request
                    && self.space.find_copy_time(state).is_none()
                    && choose_copy_kind(state, &self.limits).is_some()
            })
        };
        let kind = CopyKind::SmallerSnapshot;
        let first = list_candidates(self.space.shrink_cursor).chain(list_candidates(0)).next()?;
        let peer = *list_sources(first, kind, self.node, &self.down_nodes).first()?;
        let slots: BTreeSet<Slot> = list_candidates(first.slot)
            .filter(|state| state.peers.contains(&peer))
            .map(|state| state.slot)
            .take(self.limits.max_snapshot_slot_count)
            .collect();
        for &slot in &slots {
            let state = self.slots.get_mut(slot).expect("a pending slot is hosted");
            (state.catch_up.has_bulk_request, state.is_receiving_snapshot) = (true, true);
            self.space.shrink_cursor = slot + 1;
        }
        Some(ActiveCopy::new(peer, kind, slots))
    }
}
