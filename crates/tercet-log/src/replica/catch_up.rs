//! Copying from peers: closing gaps, following as a learner, and repairing corrupt slots.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_prefetch::Lookahead;

use super::copy_batches::{CopyBatches, SnapshotSlotCount};
use super::copy_choice::{CopyKind, choose_copy_kind, list_sources};
use super::slot::{SlotReplica, Stream};
use super::{DiskWrite, Replica};
use crate::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadTarget, RejectionReason,
};
use crate::{EpochHistory, HashRange, Lsn, NodeId, Record, RecordKind, Slot, Time};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// After this many failures, the sources that were ruled out are tried again.
const RETRY_ALL_FAILURE_COUNT: u32 = 5;
const LEARNER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the 100 ms after which an idle owner sends its commit LSNs.
const URGENCY_CHECK_INTERVAL: Duration = Duration::from_millis(150);

/// The `request_id` of a read request that the replica sends to a peer.
pub type CopyId = u64;

/// The position of a completely received snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotEnd {
    pub slot: Slot,
    pub lsn: Lsn,
    pub history: EpochHistory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ActiveCopy {
    peer: NodeId,
    kind: CopyKind,
    /// The slots that the peer has not finished answering.
    slots: BTreeSet<Slot>,
    requested_count: usize,
}

impl ActiveCopy {
    pub fn new(peer: NodeId, kind: CopyKind, slots: BTreeSet<Slot>) -> Self {
        Self { peer, kind, requested_count: slots.len(), slots }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CatchUp {
    /// A superset of the slots that need data.
    pub pending_slots: BTreeSet<Slot>,
    /// Slots whose witness session needs adopted records that are not requested yet.
    adopting_slots: BTreeSet<Slot>,
    copies: BTreeMap<CopyId, ActiveCopy>,
    last_copy_id: CopyId,
    deadline: Option<Time>,
    is_urgent: bool,
    next_urgency_check: Time,
    /// The last record of each pending slot that was uncommitted at the previous check.
    uncommitted_records: Vec<(Slot, Lsn)>,
    /// What may be copied beyond the driver's rate limit, because writes have extended the gaps.
    credit_bytes: usize,
    snapshot_slot_count: SnapshotSlotCount,
    /// Every peer answers `ReadSnapshots`.
    has_snapshot_blocks: bool,
}

impl CatchUp {
    pub fn schedule_slot(&mut self, state: &mut SlotReplica) {
        state.catch_up.failure_count = 0;
        state.catch_up.retry_time = Time(0);
        self.pending_slots.insert(state.slot);
        self.lower_deadline(Time(0));
    }

    pub fn schedule_adopted_records(&mut self, slot: Slot) {
        self.adopting_slots.insert(slot);
        self.lower_deadline(Time(0));
    }

    /// Discards the stream's committed records, and returns their size.
    pub fn extend_gap(&mut self, stream: &mut Stream) -> usize {
        let byte_count = stream.discard_committed_records();
        self.record_gap_growth(byte_count);
        byte_count
    }

    /// A gap also grows unseen while its slot is detached, so the credit is twice `byte_count`.
    pub fn record_gap_growth(&mut self, byte_count: usize) {
        self.credit_bytes += 2 * byte_count;
    }

    pub fn has_copy(&self, kind: CopyKind) -> bool {
        self.copies.values().any(|copy| copy.kind == kind)
    }

    pub fn lower_deadline(&mut self, time: Time) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }
}

impl Replica {
    /// When [`Self::poll_copy_requests`] has work next.
    pub fn get_copy_deadline(&self) -> Option<Time> {
        self.catch_up.deadline
    }

    /// Returns the requests to send, each to its `storage_node`. The driver passes the answers to
    /// [`Self::handle_copy_item`], and ends every request with [`Self::handle_copy_end`].
    pub fn poll_copy_requests(&mut self, now: Time) -> Vec<ReadRequest> {
        if self.catch_up.deadline.take_if(|deadline| *deadline <= now).is_none() {
            return Vec::new();
        }
        let mut batches = CopyBatches::new(
            self.catch_up.copies.values().map(|copy| (copy.peer, copy.kind)),
            self.catch_up.snapshot_slot_count.0.min(self.limits.max_snapshot_slot_count),
            self.is_disk_full(),
        );
        let mut pending_slots = std::mem::take(&mut self.catch_up.pending_slots);
        pending_slots.retain(|&slot| {
            let Some(state) = self.slots.get_mut(slot) else { return false };
            let Some(kind) = choose_copy_kind(state, &self.limits) else { return false };
            let is_hedged = kind == CopyKind::ShortGap;
            let copy_time = self.space.find_copy_time(state).unwrap_or(now + MAX_RETRY_DELAY);
            let copy_time = copy_time.max(state.catch_up.retry_time);
            if copy_time > now {
                self.catch_up.lower_deadline(copy_time);
                return true;
            }
            if (state.catch_up.has_bulk_request && !is_hedged) || state.is_receiving_snapshot {
                return true;
            }
            let peers = list_sources(state, kind, self.node, &self.down_nodes);
            if is_hedged {
                peers.iter().for_each(|&peer| _ = batches.add_slot(slot, kind, &[peer]));
            } else if batches.add_slot(slot, kind, &peers) {
                state.catch_up.has_bulk_request = true;
                state.is_receiving_snapshot = kind.is_snapshot();
            }
            true
        });
        if pending_slots.is_empty() {
            self.catch_up.credit_bytes = 0;
        }
        self.catch_up.pending_slots = pending_slots;
        self.catch_up.adopting_slots.retain(|&slot| {
            let session = self.slots.get(slot).and_then(SlotReplica::get_witness_session);
            session.is_some_and(|session| {
                !batches.add_slot(slot, CopyKind::AdoptedRecords, &[session.partner])
            })
        });
        let copies = batches.into_copies().chain(self.plan_shrinking_copy(now));
        copies.map(|copy| self.start_copy(copy, now)).collect()
    }

    fn start_copy(&mut self, copy: ActiveCopy, now: Time) -> ReadRequest {
        let states =
            copy.slots.iter().map(|&slot| self.slots.get(slot).expect("a pending slot is hosted"));
        let operation = if copy.kind.is_snapshot() {
            // Unless it repairs the slot, a snapshot from an equally lagging peer is no progress.
            let make_target = |state: &SlotReplica| ReadTarget {
                slot: state.slot,
                owner_epoch: None,
                min_lsn: state.log.last_lsn + u64::from(!state.catch_up.is_corrupt),
            };
            let targets = states.map(make_target).collect();
            if self.catch_up.has_snapshot_blocks {
                ReadOperation::ReadSnapshots { targets }
            } else {
                ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None }
            }
        } else {
            let find_start = |state: &SlotReplica| match copy.kind {
                CopyKind::AdoptedRecords => state.find_missing_adopted_lsn().unwrap_or(Lsn::MAX),
                _ => state.log.last_lsn + 1,
            };
            let starts = states.map(|state| (state.slot, find_start(state))).collect();
            // A claim adopts records of a witness log only while a partner is down.
            let may_be_witnessed = copy.kind == CopyKind::LongGap
                || (copy.kind == CopyKind::ShortGap
                    && copy.slots.iter().any(|&slot| self.has_down_peer(slot)));
            if may_be_witnessed {
                ReadOperation::ReadLogAndWitnessLog { starts }
            } else {
                ReadOperation::ReadLog { starts, committed_only: copy.kind == CopyKind::Committed }
            }
        };
        self.catch_up.last_copy_id += 1;
        let (request_id, storage_node) = (self.catch_up.last_copy_id, copy.peer);
        self.catch_up.copies.insert(request_id, copy);
        let class = match self.poll_copy_urgency(request_id, now) {
            true if self.is_copy_for_claim(request_id) => ReadClass::Demand,
            true => ReadClass::Recovery,
            false => ReadClass::Planned,
        };
        ReadRequest { request_id, storage_node, class, operation }
    }

    /// In ascending order, the members that lack more than the last records of a claim, with their
    /// commit LSNs.
    pub fn list_lagging_slots(&self) -> Vec<(Slot, Lsn)> {
        let states = self.catch_up.pending_slots.iter().filter_map(|&slot| self.slots.get(slot));
        let is_lagging = |state: &&SlotReplica| {
            state.count_missing_records() > 0
                && choose_copy_kind(state, &self.limits) != Some(CopyKind::ShortGap)
        };
        states.filter(is_lagging).map(|state| (state.slot, state.log.commit_lsn)).collect()
    }

    /// States whether the cluster version allows `ReadSnapshots`.
    pub fn set_snapshot_blocks(&mut self, is_supported: bool) {
        self.catch_up.has_snapshot_blocks = is_supported;
    }

    /// Reports the size of the complete snapshots of one request, and the time since its first response.
    /// They size the next requests.
    pub fn record_snapshot_bytes(
        &mut self,
        slot_count: usize,
        byte_count: u64,
        duration: Duration,
    ) {
        self.catch_up.snapshot_slot_count.record_answer(slot_count, byte_count, duration);
    }

    /// Returns how many of `byte_count` copied bytes are exempt from the driver's rate limit, so that
    /// gaps shrink at any write rate.
    pub fn take_copy_credit(&mut self, byte_count: usize) -> usize {
        let exempt_bytes = byte_count.min(self.catch_up.credit_bytes);
        self.catch_up.credit_bytes -= exempt_bytes;
        exempt_bytes
    }

    /// Whether the request is only for writes after a learner's initial copy. A learner has no stream,
    /// and so gets no credit for them.
    pub fn is_copy_for_new_writes(&self, id: CopyId) -> bool {
        self.catch_up.copies.get(&id).is_some_and(|copy| {
            let mut states = copy.slots.iter().filter_map(|&slot| self.slots.get(slot));
            states.all(|state| !state.is_member() && state.catch_up.has_initial_copy)
        })
    }

    /// False once the replica has cancelled the request; the driver may then stop reading.
    pub fn is_copy_active(&self, id: CopyId) -> bool {
        self.catch_up.copies.contains_key(&id)
    }

    /// Whether the driver must report a snapshot that is not smaller than the slot as `Failed`.
    pub fn is_copy_for_space(&self, id: CopyId) -> bool {
        self.catch_up.copies.get(&id).is_some_and(|copy| copy.kind == CopyKind::SmallerSnapshot)
    }

    fn is_copy_for_claim(&self, id: CopyId) -> bool {
        let kind = self.catch_up.copies.get(&id).map(|copy| copy.kind);
        matches!(kind, Some(CopyKind::ShortGap | CopyKind::AdoptedRecords))
    }

    /// Reports that the peer works on the slot after `last_complete_slot` but sends nothing. Returns
    /// whether the driver must end the request, so that its other slots can proceed.
    pub fn handle_slow_snapshot(&mut self, id: CopyId, last_complete_slot: Option<Slot>) -> bool {
        let copy = self.catch_up.copies.get(&id).filter(|copy| copy.kind == CopyKind::Snapshot);
        let slot =
            copy.and_then(|copy| copy.slots.iter().find(|&&slot| Some(slot) > last_complete_slot));
        let Some(state) = slot.and_then(|&slot| self.slots.get_mut(slot)) else { return false };
        state.catch_up.has_slow_snapshot = true;
        true
    }

    /// Closes one slot's gap by a snapshot, so that its commits do not wait for the gaps of all slots.
    pub(super) fn request_own_snapshot(&mut self, slot: Slot, now: Time) {
        let copies = self.catch_up.copies.iter().filter(|(_, copy)| {
            matches!(copy.kind, CopyKind::LongGap | CopyKind::Committed)
                && copy.slots.contains(&slot)
        });
        for id in Vec::from_iter(copies.map(|(&id, _)| id)) {
            self.finish_slot_copy(id, slot, Some(Duration::ZERO), now);
        }
        let state = self.slots.get_mut(slot).expect("an attached slot is hosted");
        state.catch_up.too_old_lsn = Some(state.log.last_lsn);
        state.catch_up.has_slow_snapshot = true;
    }

    /// Whether commits may be waiting for the request, whose rate the driver then does not limit.
    pub fn poll_copy_urgency(&mut self, id: CopyId, now: Time) -> bool {
        if now >= self.catch_up.next_urgency_check {
            self.catch_up.next_urgency_check = now + URGENCY_CHECK_INTERVAL;
            self.update_urgency();
        }
        let Some(copy) = self.catch_up.copies.get(&id) else { return false };
        let mut states = copy.slots.iter().filter_map(|&slot| self.slots.get(slot));
        self.is_copy_for_claim(id)
            || (self.catch_up.is_urgent && states.any(SlotReplica::is_member))
    }

    /// A record that stays uncommitted shows that the peers form no quorum, seconds before the
    /// controller records one as down, and also if it cannot.
    fn update_urgency(&mut self) {
        let CatchUp { pending_slots, uncommitted_records, is_urgent, .. } = &mut self.catch_up;
        *is_urgent = uncommitted_records.drain(..).any(|(slot, lsn)| {
            let stream = self.slots.get(slot).and_then(|state| state.stream.as_ref());
            stream.is_some_and(|stream| stream.commit_lsn < lsn)
        });
        for state in pending_slots.iter().filter_map(|&slot| self.slots.get(slot)) {
            // Claims may wait for an obligation. Commits do not wait for an active witness.
            *is_urgent |= match state.get_witness_session() {
                Some(session) if session.is_active => false,
                _ if state.stream.is_none() && state.get_obligation().is_some() => true,
                _ => {
                    state.is_member()
                        && self.down_nodes.iter().any(|node| state.peers.contains(node))
                }
            };
            if let Some(stream) = &state.stream
                && stream.commit_lsn + 1 < stream.next_lsn
            {
                uncommitted_records.push((state.slot, stream.next_lsn - 1));
            }
        }
    }

    /// Handles the contents of a `Records` item, which the driver verifies without the replica.
    pub fn handle_copy_records(&mut self, id: CopyId, records: &[Record]) {
        let Some(copy) = self.catch_up.copies.get(&id) else { return };
        let kind = copy.kind;
        let groups: Vec<&[Record]> = records
            .chunk_by(|a, b| a.header().slot == b.header().slot)
            .filter(|group| copy.slots.contains(&group[0].header().slot))
            .collect();
        let mut lookahead = Lookahead::new(groups.iter());
        for group in &groups {
            lookahead.prefetch_next(|group| self.slots.prefetch_slot(group[0].header().slot));
            let slot = group[0].header().slot;
            let was_witnessed = self.is_next_record_witnessed(slot);
            if kind != CopyKind::AdoptedRecords {
                self.append_copied_records(group, kind == CopyKind::Committed);
            } else if self.add_adopted_records(group) {
                self.skip_witnessed_records(id, slot);
            }
            // The peer may be copying the rest from this node. After a failure the witness log is read.
            if matches!(kind, CopyKind::LongGap | CopyKind::Committed)
                && !was_witnessed
                && self.is_next_record_witnessed(slot)
            {
                self.finish_slot_copy(id, slot, None, Time(0));
            }
        }
    }

    /// Stops waiting for adopted records of `slot` that the witness log has.
    fn skip_witnessed_records(&mut self, id: CopyId, slot: Slot) {
        if let Some(copy) = self.catch_up.copies.get_mut(&id)
            && copy.slots.remove(&slot)
            && copy.slots.is_empty()
        {
            self.catch_up.copies.remove(&id);
        }
        match self.slots.get(slot).and_then(SlotReplica::find_missing_adopted_lsn) {
            Some(_) => self.catch_up.schedule_adopted_records(slot),
            None => self.activate_session(slot),
        }
    }

    fn is_next_record_witnessed(&self, slot: Slot) -> bool {
        self.get_log(slot).is_some_and(|log| self.has_witnessed(slot, log.last_lsn + 1))
    }

    /// Handles `LogEnd` and `Failed`. The driver gives snapshot items to the engine.
    pub fn handle_copy_item(&mut self, id: CopyId, item: ReadItem, now: Time) {
        let Some(copy) = self.catch_up.copies.get(&id) else { return };
        match item {
            ReadItem::LogEnd { slot, commit_lsn } if copy.slots.contains(&slot) => {
                let state = self.slots.get_mut(slot).expect("a requested slot is hosted");
                let is_following = !state.is_member() && state.log.last_lsn >= commit_lsn;
                if is_following {
                    state.complete_initial_copy(commit_lsn, &mut self.queue);
                }
                state.catch_up.has_initial_copy |= is_following;
                if copy.kind == CopyKind::Committed {
                    state.catch_up.last_committed_lsn = Some(state.log.last_lsn);
                }
                let delay = is_following.then_some(LEARNER_POLL_INTERVAL);
                self.finish_slot_copy(id, slot, delay, now);
            }
            ReadItem::Failed { slot, error } if copy.slots.contains(&slot) => {
                let (peer, kind) = (copy.peer, copy.kind);
                self.finish_slot_copy(id, slot, None, now);
                let state = self.slots.get_mut(slot).expect("a requested slot is hosted");
                if error == ReadError::TooOld && kind != CopyKind::AdoptedRecords {
                    state.catch_up.too_old_lsn = Some(state.log.last_lsn);
                    state.catch_up.too_old_peer = Some(peer);
                    // The peer works, so it takes its share of the snapshots.
                    state.catch_up.last_failed_peer = None;
                }
            }
            _ => {}
        }
    }

    /// Appends those of one slot's `records` that continue its log.
    fn append_copied_records(&mut self, records: &[Record], is_committed: bool) {
        let state = self.slots.get_mut(records[0].header().slot).expect("the slot is hosted");
        // Otherwise the log may end in a divergent record, which nothing must follow (I4).
        let is_prefix = state.get_target_history().is_some() || !state.is_member();
        if !is_prefix || state.is_receiving_snapshot {
            return;
        }
        let previous_lsn = state.log.last_lsn;
        for record in records {
            let header = record.header();
            let is_identified = match state.get_target_history() {
                Some(history) if history.find_epoch(header.lsn).is_some() => {
                    history.contains(record)
                }
                Some(_) => is_committed,
                // An obligation may have been fulfilled by the previous record.
                None => is_committed && !state.is_member(),
            };
            let is_successor = header.lsn == state.log.last_lsn + 1
                && match header.kind {
                    RecordKind::EpochStart => header.epoch > state.log.history.last_epoch(),
                    _ => header.epoch == state.log.history.last_epoch(),
                };
            if is_identified
                && is_successor
                && self.space.admit_record(record, state.stream.as_ref())
            {
                state.append_record(record.clone(), &mut self.queue);
            }
        }
        if state.log.last_lsn > previous_lsn {
            self.counters.copied_records += state.log.last_lsn - previous_lsn;
            state.catch_up.failure_count = 0;
            if is_committed {
                state.advance_commit(state.log.last_lsn, &mut self.queue);
            }
            self.held_bytes -= state.release_held_records(&mut self.queue);
        }
    }

    /// Ends a request, whether it completed, failed or timed out. `snapshots` are those that the
    /// engine has received whole. If there are any, one [`DiskWrite::InstallSnapshots`] follows.
    pub fn handle_copy_end(&mut self, id: CopyId, mut snapshots: Vec<SnapshotEnd>, now: Time) {
        if self.is_copy_for_space(id) {
            let copy = &self.catch_up.copies[&id];
            let answered_count = copy.requested_count - copy.slots.len() + snapshots.len();
            let is_installed = |slot: &&Slot| snapshots.iter().any(|end| end.slot == **slot);
            // A first slot that does not fit must not keep the others from their turn.
            let mut unanswered = copy.slots.iter().skip_while(is_installed).copied();
            let next_slot = unanswered.nth(usize::from(answered_count == 0));
            self.space.handle_shrink_end(4 * snapshots.len() > 3 * answered_count, next_slot, now);
        }
        if !snapshots.is_empty() {
            snapshots.retain(|snapshot| self.accept_snapshot(id, snapshot));
            let slots: Vec<Slot> = snapshots.iter().map(|snapshot| snapshot.slot).collect();
            self.queue.writes.push(DiskWrite::InstallSnapshots { copy: id, snapshots });
            for slot in slots {
                self.finish_slot_copy(id, slot, Some(Duration::ZERO), now);
            }
        } else if let Some(copy) = self.catch_up.copies.get(&id)
            && !copy.slots.is_empty()
        {
            self.avoid_peer(copy.peer);
        }
        while let Some(&slot) = self.catch_up.copies.get(&id).and_then(|copy| copy.slots.first()) {
            self.finish_slot_copy(id, slot, None, now);
        }
        self.catch_up.copies.remove(&id);
        self.catch_up.lower_deadline(now);
    }

    /// Sends the slots that wait for a retry at `peer`, which did not answer, to their other peer.
    /// Otherwise each batch of them would wait for a timeout of its own.
    fn avoid_peer(&mut self, peer: NodeId) {
        for &slot in &self.catch_up.pending_slots {
            if let Some(state) = self.slots.get_mut(slot)
                && state.peers.contains(&peer)
                && let Some(failed_peer) = &mut state.catch_up.last_failed_peer
            {
                *failed_peer = peer;
            }
        }
    }

    /// Applies `snapshot` to the slot's state, unless that could remove an acknowledged record.
    fn accept_snapshot(&mut self, id: CopyId, snapshot: &SnapshotEnd) -> bool {
        let SnapshotEnd { slot, lsn, ref history } = *snapshot;
        if !self.catch_up.copies.get(&id).is_some_and(|copy| copy.slots.contains(&slot)) {
            return false;
        }
        let state = self.slots.get_mut(slot).expect("a requested slot is hosted");
        if lsn < state.log.last_lsn {
            return false;
        }
        state.limit_durable_lsn(state.log.commit_lsn);
        state.log.history = history.clone();
        (state.log.last_lsn, state.log.commit_lsn) = (lsn, lsn);
        state.mark_changed(&mut self.queue);
        (state.catch_up.has_slow_snapshot, state.catch_up.is_disputed) = (false, false);
        state.catch_up.has_initial_copy = true;
        self.counters.installed_snapshots += 1;
        self.counters.repaired_slots += u64::from(std::mem::take(&mut state.catch_up.is_corrupt));

        let expected_epoch = state.stream.as_ref().and_then(|s| s.history.find_epoch(lsn));
        if expected_epoch.is_some_and(|epoch| epoch != history.last_epoch()) {
            // A later owner committed the snapshot, so it is no prefix of the attached log.
            self.detach_slot(slot, RejectionReason::Unavailable);
        }
        true
    }

    /// Removes `slot` from the request. If it still needs data, it is requested again after
    /// `delay`, or with `None` from another peer after a backoff.
    fn finish_slot_copy(&mut self, id: CopyId, slot: Slot, delay: Option<Duration>, now: Time) {
        let copy = self.catch_up.copies.get_mut(&id).expect("the request is active");
        if !copy.slots.remove(&slot) {
            return;
        }
        if copy.kind == CopyKind::AdoptedRecords {
            return self.activate_session(slot);
        }
        let state = self.slots.get_mut(slot).expect("a requested slot is hosted");
        let catch_up = &mut state.catch_up;
        let backoff = MIN_RETRY_DELAY.saturating_mul(1 << catch_up.failure_count.min(16));
        catch_up.retry_time = now + delay.unwrap_or(backoff.min(MAX_RETRY_DELAY));
        catch_up.failure_count = if delay.is_some() { 0 } else { catch_up.failure_count + 1 };
        self.catch_up.deadline = Some(now);
        catch_up.has_bulk_request &= copy.kind == CopyKind::ShortGap;
        if copy.kind == CopyKind::WitnessLog {
            catch_up.unwitnessed_lsn = Some(state.log.last_lsn);
        } else if catch_up.failure_count.is_multiple_of(RETRY_ALL_FAILURE_COUNT) {
            catch_up.unwitnessed_lsn = None;
        }
        if !matches!(copy.kind, CopyKind::ShortGap | CopyKind::WitnessLog) {
            catch_up.last_failed_peer = delay.is_none().then_some(copy.peer);
        }
        if copy.kind.is_snapshot() {
            state.is_receiving_snapshot = false;
            // Once every peer has failed to send a snapshot, the other one may still have the records.
            if catch_up.failure_count.is_multiple_of(RETRY_ALL_FAILURE_COUNT) {
                catch_up.too_old_lsn = None;
                if let Some(peer) = catch_up.too_old_peer.take().filter(|_| delay.is_none()) {
                    catch_up.last_failed_peer = Some(peer);
                }
            }
            self.held_bytes -= state.release_held_records(&mut self.queue);
        }
    }

    /// Cancels the requests that name one of `removed_slots` or wait for one of `failed_nodes`.
    pub(super) fn cancel_copies(
        &mut self,
        removed_slots: &[Slot],
        failed_nodes: &[NodeId],
        now: Time,
    ) {
        let is_obsolete = |copy: &ActiveCopy| {
            failed_nodes.contains(&copy.peer)
                || removed_slots.iter().any(|slot| copy.slots.contains(slot))
        };
        let obsolete = self.catch_up.copies.iter().filter(|(_, copy)| is_obsolete(copy));
        for id in obsolete.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.handle_copy_end(id, Vec::new(), now);
        }
    }

    /// Schedules the replacement of a slot whose folded data the engine cannot read. Its promise
    /// and log tail are intact, so it still votes and acknowledges.
    pub fn handle_corrupt_slot(&mut self, slot: Slot) {
        if let Some(state) = self.slots.get_mut(slot)
            && !state.catch_up.is_corrupt
        {
            state.catch_up.is_corrupt = true;
            self.catch_up.schedule_slot(state);
        }
    }
}
