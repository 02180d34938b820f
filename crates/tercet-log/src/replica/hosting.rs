//! Which slots the node hosts, and how far it trusts its disk for each (I9).
//!
//! A restarted node cannot tell its disk from a recent copy of it. So each of its slots is
//! `Unverified` until it has caught up with an owner, and a claimant that counts an unverified
//! promise needs all three. A slot is `Stale` if a witness or a checksum proves the loss, or if the
//! node has left it and is a member again, unless it was a learner and the topology shows that return.

use super::slot::SlotReplica;
use super::{BootHistory, DiskWrite, ProtocolError, Replica};
use crate::durable::LogState;
use crate::message::{Hello, RejectionReason, Trust};
use crate::{Epoch, Incarnation, LEASE_DURATION, NodeId, Slot, SlotRange, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaRole {
    Member,
    /// Copies committed records in preparation for a replica change, and answers no request.
    Learner,
}

/// A range that the topology gives to this node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Hosting {
    pub range: SlotRange,
    pub role: ReplicaRole,
    /// The members other than this node.
    pub peers: Vec<NodeId>,
    /// The latest epoch that the controller has assigned, and to whom.
    pub epoch: Epoch,
    pub incarnation: Incarnation,
}

/// Whether the controllers have made the node a learner of `slot` since the last promise in `log`.
/// See [`Replica::set_learner_epochs`].
pub fn has_recorded_return(
    learner_epochs: &[(SlotRange, Epoch)],
    slot: Slot,
    log: &LogState,
) -> bool {
    let index = learner_epochs.partition_point(|(range, _)| range.last < slot);
    let entry = learner_epochs.get(index);
    entry.is_some_and(|&(range, epoch)| range.contains(slot) && epoch >= log.promised_epoch)
}

/// Hostings without their owners, as maximal ranges.
pub(super) type Layout = Vec<(SlotRange, ReplicaRole, Vec<NodeId>)>;

fn merge_layout(hostings: &[Hosting]) -> Layout {
    let runs = hostings.chunk_by(|left, right| {
        left.range.last + 1 == right.range.first
            && (left.role, &left.peers) == (right.role, &right.peers)
    });
    let merge_run = |run: &[Hosting]| {
        let range = SlotRange::new(run[0].range.first, run[run.len() - 1].range.last);
        (range, run[0].role, run[0].peers.clone())
    };
    runs.map(merge_run).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub member_slot_count: u32,
    pub learner_slot_count: u32,
    pub unverified_slot_count: u32,
    /// Those of the unverified slots that vote, because a mark proves the disk current.
    pub proven_slot_count: u32,
    pub stale_slot_count: u32,
    /// Attached slots that lack records.
    pub lagging_slot_count: u32,
    /// Slots with records that this replica has acknowledged as a witness, and that its log lacks.
    pub witness_slot_count: u32,
    pub corrupt_slot_count: u32,
    /// Those of the corrupt slots that are only disputed, so that no copy is pending.
    pub disputed_slot_count: u32,
    pub held_bytes: usize,
    /// Learner slots that have reached a member's commit LSN on disk.
    pub ready_learner_slots: Vec<SlotRange>,
}

impl Replica {
    /// Hosts exactly `hostings`, which are in slot order. `down_nodes` are the storage nodes that
    /// the controller has recorded as down.
    ///
    /// The first topology must come from a linearizable read made after the process started,
    /// because it restores any promises that the disk has lost. Later ones must not be older.
    pub fn handle_topology(&mut self, hostings: &[Hosting], down_nodes: Vec<NodeId>, now: Time) {
        // Most topologies change only owners, and appends wait while every slot is visited.
        let layout = merge_layout(hostings);
        let is_unchanged = layout == self.layout && down_nodes == self.down_nodes;
        if self.has_topology && is_unchanged && !self.has_postponed_removal {
            return;
        }
        self.layout = layout;
        let is_hosted = |slot: Slot| {
            let index = hostings.partition_point(|hosting| hosting.range.last < slot);
            hostings.get(index).is_some_and(|hosting| hosting.range.contains(slot))
        };
        let mut removed_slots = Vec::new();
        self.has_postponed_removal = false;
        for state in self.slots.iter_mut().filter(|state| !is_hosted(state.slot)) {
            let index = self.unclaimed_ranges.partition_point(|range| range.last < state.slot);
            let is_unclaimed =
                self.unclaimed_ranges.get(index).is_some_and(|range| range.contains(state.slot));
            if state.role.is_some() || (state.log.last_lsn > 0 && !is_unclaimed) {
                removed_slots.push(state.slot);
            } else if state.log.last_lsn > 0 {
                self.has_postponed_removal = true;
                continue;
            }
            state.revoke_promise(Incarnation::DEPARTED, &mut self.queue);
        }
        let mut failed_nodes = down_nodes.clone();
        failed_nodes.retain(|node| !self.down_nodes.contains(node));
        self.down_nodes = down_nodes;
        self.cancel_copies(&removed_slots, &failed_nodes, now);
        for &slot in &removed_slots {
            self.detach_slot(slot, RejectionReason::Unavailable);
            self.slots.reset(slot);
            self.lease_groups.invalidate_renewals();
        }
        if !removed_slots.is_empty() {
            self.queue.writes.push(DiskWrite::DropSlots(removed_slots));
        }
        let new_slots = (hostings.iter().flat_map(|hosting| hosting.range.iter()))
            .filter(|&slot| self.slots.get(slot).is_none())
            .map(|slot| SlotReplica::new(slot, LogState::default()))
            .collect();
        self.slots.insert_slots(new_slots);
        for hosting in hostings {
            for slot in hosting.range.iter() {
                self.host_slot(slot, hosting, now);
            }
        }
        self.review_obligations();
        if self.has_unsaved_verdict {
            self.boots.stale_slots = self.find_ranges(|state| state.trust == Trust::Stale);
        }
        self.has_topology = true;
    }

    fn host_slot(&mut self, slot: Slot, hosting: &Hosting, now: Time) {
        let state = self.slots.get_mut(slot).expect("the slot was inserted");
        state.peers.clone_from(&hosting.peers);
        let previous_role = state.role.replace(hosting.role);
        if previous_role == Some(hosting.role) {
            return;
        }
        self.lease_groups.invalidate_renewals();
        // A node that joins a replica set owes it nothing: a replica change completes only when
        // both retained members hold every committed record.
        state.trust = Trust::Verified;
        match hosting.role {
            ReplicaRole::Member => {
                let was_learner = previous_role.is_some()
                    || (!self.has_topology && state.has_learner_copy(hosting.epoch));
                let is_return_recorded =
                    has_recorded_return(&self.learner_epochs, slot, &state.log);
                let is_return_assumed = !is_return_recorded && !self.has_all_learner_epochs;
                // A mark proves the copy, but not a switch. So claims ask each peer that is not down.
                self.has_matching_mark &= !(is_return_assumed && was_learner && !self.has_topology);
                if !self.has_topology && self.boots.is_stale(slot) {
                    state.trust = Trust::Stale;
                } else if state.is_promise_revoked()
                    && !(was_learner && (is_return_recorded || is_return_assumed))
                    && (self.has_topology || !self.accepts_data_loss)
                {
                    // The controllers may have lost the node's departure.
                    (state.trust, self.has_unsaved_verdict) = (Trust::Stale, true);
                } else if !self.has_topology && !self.boots.is_first_boot() {
                    state.trust = Trust::Unverified;
                }
                state.leases.assume_outstanding_lease(now);
                self.raise_promise(slot, hosting.epoch, hosting.incarnation);
            }
            ReplicaRole::Learner => {
                // An earlier membership can have left a divergent tail.
                state.truncate_log(state.log.commit_lsn, &mut self.queue);
                state.revoke_promise(Incarnation::DEPARTED, &mut self.queue);
                (state.catch_up.ready_lsn, state.obligation) = (None, None);
                state.catch_up.has_initial_copy = false;
                self.catch_up.schedule_slot(state);
                self.detach_slot(slot, RejectionReason::Unavailable);
            }
        }
    }

    /// Checks the first message of a lease or append connection, and the mark that it witnesses.
    pub fn handle_hello(&mut self, hello: &Hello) -> Result<(), ProtocolError> {
        if hello.storage_node != self.node {
            return Err(ProtocolError::WrongNode {
                expected: hello.storage_node,
                actual: self.node,
            });
        }
        self.check_mark(hello.witnessed_mark)?;
        if self.boots.is_behind(hello.witnessed_mark) {
            tracing::error!(
                witness = %hello.compute_node,
                witnessed_mark = ?hello.witnessed_mark,
                "the disk was rolled back; rebuilding from peers"
            );
            self.boots.record_data_loss();
            self.lease_groups.invalidate_renewals();
            for state in self.slots.iter_mut().filter(|state| state.trust == Trust::Unverified) {
                state.trust = Trust::Stale;
            }
        }
        Ok(())
    }

    /// Empties the log of a slot that stays hosted, and is not attached.
    pub(super) fn discard_log(&mut self, slot: Slot, now: Time) {
        self.cancel_copies(&[slot], &[], now);
        let state = self.slots.get_mut(slot).expect("the slot is hosted");
        (state.log.history, state.log.last_lsn, state.log.commit_lsn) = Default::default();
        (state.obligation, state.catch_up) = Default::default();
        state.limit_durable_lsn(0);
        state.mark_changed(&mut self.queue);
        self.queue.writes.push(DiskWrite::DropSlots(vec![slot]));
    }

    /// Reports that an operator accepts the loss of what this disk lacks. Call before the first topology.
    pub fn accept_data_loss(&mut self) {
        self.accepts_data_loss = true;
    }

    /// Whether [`Self::get_boot_history`] must be durable before the queued writes, whose promises
    /// replace the evidence for its verdict.
    pub fn take_unsaved_verdict(&mut self) -> bool {
        std::mem::take(&mut self.has_unsaved_verdict)
    }

    /// Reports a mark outside the disk which proves that it has all that earlier boots acknowledged.
    pub fn record_matching_mark(&mut self) {
        self.has_matching_mark = true;
    }

    /// Reports that the disk counts as current, which may rest on an operator's statement.
    pub fn confirm_disk(&mut self) {
        self.is_disk_current = true;
    }

    /// `ranges`, in slot order, have no owner that has completed its claim. What the node found of them on
    /// its disk is kept until they have one, because the controllers may have lost its move to this node.
    pub fn set_unclaimed_ranges(&mut self, ranges: Vec<SlotRange>) {
        self.unclaimed_ranges = ranges;
    }

    /// `ranges`, in slot order, have the epoch in which the controllers last made this node their learner.
    /// Without `is_complete`, a leader may have omitted some.
    pub fn set_learner_epochs(&mut self, ranges: Vec<(SlotRange, Epoch)>, is_complete: bool) {
        (self.learner_epochs, self.has_all_learner_epochs) = (ranges, is_complete);
    }

    /// `nodes` are those whose disks have been replaced by empty ones.
    pub fn set_lost_nodes(&mut self, nodes: Vec<NodeId>) {
        self.lost_nodes = nodes;
    }

    /// A plain restart must not make claims need all three replicas. So a disk with a matching mark
    /// votes, after the compute nodes have had time to present theirs. One that only counts as
    /// current does so with a peer down. Any other waits for the peer, which may hold the only copy
    /// of a record. A lost peer holds nothing, so it is like one whose promise is `Stale`.
    pub(super) fn get_voting_trust(&self, state: &SlotReplica, now: Time) -> Trust {
        let absent_nodes = if self.is_disk_current { &self.down_nodes } else { &self.lost_nodes };
        let is_exempt = state.trust == Trust::Unverified
            && now >= self.start_time + LEASE_DURATION
            && (self.has_matching_mark
                || state.peers.iter().any(|peer| absent_nodes.contains(peer)));
        if is_exempt { Trust::Verified } else { state.trust }
    }

    /// The value to persist, so that the verdict on each slot survives a restart.
    pub fn get_boot_history(&self) -> BootHistory {
        let mut boots = self.boots.clone();
        if self.has_topology && !boots.stale_slots.is_empty() {
            boots.stale_slots = self.find_ranges(|state| state.trust == Trust::Stale);
        }
        boots
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let mut status = ReplicaStatus { held_bytes: self.held_bytes, ..Default::default() };
        for state in self.slots.iter() {
            status.member_slot_count += u32::from(state.is_member());
            status.learner_slot_count += u32::from(state.role == Some(ReplicaRole::Learner));
            status.unverified_slot_count += u32::from(state.trust == Trust::Unverified);
            status.stale_slot_count += u32::from(state.trust == Trust::Stale);
            status.lagging_slot_count += u32::from(state.count_missing_records() > 0);
            status.witness_slot_count += u32::from(state.get_obligation().is_some());
            status.corrupt_slot_count +=
                u32::from(state.catch_up.is_corrupt || state.catch_up.is_disputed);
            status.disputed_slot_count +=
                u32::from(!state.catch_up.is_corrupt && state.catch_up.is_disputed);
        }
        if self.has_matching_mark {
            status.proven_slot_count = status.unverified_slot_count;
        }
        if status.learner_slot_count > 0 {
            status.ready_learner_slots = self.find_ranges(SlotReplica::is_learner_ready);
        }
        status
    }

    fn find_ranges(&self, predicate: impl Fn(&SlotReplica) -> bool) -> Vec<SlotRange> {
        let slots = self.slots.iter().filter(|state| predicate(state));
        let ranges = SlotRange::coalesce(slots.map(|state| (state.slot, ())));
        ranges.into_iter().map(|(range, ())| range).collect()
    }
}
