//! Decides whether this replica may answer a read, and up to which LSN.

use super::Replica;
use super::slot::{SlotMap, SlotReplica};
use crate::message::{LogProbe, ReadError, ReadTarget, RejectionReason, Trust};
use crate::{LogPosition, Lsn, NodeId, Slot, Time};

impl Replica {
    /// While a slot is disputed, the driver reads its contents only to compare them.
    pub fn set_disputed(&mut self, slot: Slot, is_disputed: bool) {
        if let Some(state) = self.slots.get_mut(slot) {
            state.catch_up.is_disputed = is_disputed;
        }
    }

    pub fn is_disputed(&self, slot: Slot) -> bool {
        self.slots.get(slot).is_some_and(|state| state.catch_up.is_disputed)
    }

    /// Admits a `Fetch` or `Scan`. Returns an LSN, at least `target.min_lsn`, up to which the
    /// engine's records are committed.
    pub fn admit_read(&mut self, target: &ReadTarget) -> Result<Lsn, ReadError> {
        let state = find_readable_slot(&mut self.slots, target.slot)?;
        if let Some(epoch) = target.owner_epoch {
            let promised_epoch = state.get_highest_epoch();
            if epoch < promised_epoch {
                self.counters.rejected_reads += 1;
                return Err(RejectionReason::StaleEpoch { promised_epoch }.into());
            }
            // Without the epoch's start, the log's tail may diverge from the owner's.
            if state.log.history.last_epoch() == epoch {
                state.advance_commit(target.min_lsn, &mut self.queue);
            }
        }
        let commit_lsn = state.log.commit_lsn.min(state.durable_lsn);
        if commit_lsn < target.min_lsn {
            return Err(ReadError::Behind { commit_lsn });
        }
        Ok(commit_lsn)
    }

    /// Whether `target` is ahead of the committed log, which follows an owner without a gap.
    pub fn is_commit_expected(&self, target: &ReadTarget) -> bool {
        self.slots.get(target.slot).is_some_and(|state| {
            state.stream.is_some()
                && state.count_missing_records() == 0
                && state.log.commit_lsn.min(state.durable_lsn) < target.min_lsn
        })
    }

    /// Admits a `ReadDigests` at `position`, which is committed.
    pub fn admit_position(&mut self, slot: Slot, position: LogPosition) -> Result<(), ReadError> {
        let state = find_readable_slot(&mut self.slots, slot)?;
        let commit_lsn = state.log.commit_lsn.min(state.durable_lsn);
        let has_record = position.lsn <= state.durable_lsn
            && state.log.history.find_epoch(position.lsn) == Some(position.epoch);
        if position.lsn <= commit_lsn || has_record {
            Ok(())
        } else {
            Err(ReadError::Behind { commit_lsn })
        }
    }

    /// The end of the slot's committed log, at which this replica can start a comparison.
    pub fn find_comparison_position(&mut self, slot: Slot) -> Option<LogPosition> {
        let lsn = self.admit_read(&ReadTarget { slot, owner_epoch: None, min_lsn: 0 }).ok()?;
        let epoch = self.slots.get(slot)?.log.history.find_epoch(lsn).unwrap_or_default();
        Some(LogPosition { epoch, lsn })
    }

    /// Returns whether a comparison that `peer` has started at `position` can confirm the slot here.
    pub fn accept_comparison(&mut self, slot: Slot, position: LogPosition, peer: NodeId) -> bool {
        let is_accepted =
            self.get_peers(slot).contains(&peer) && self.admit_position(slot, position).is_ok();
        if let Some(state) = self.slots.get_mut(slot) {
            state.catch_up.is_compared_by_peer |= is_accepted;
        }
        is_accepted
    }

    /// Forgets the comparisons that peers have started.
    pub fn start_comparison_round(&mut self) {
        self.slots.iter_mut().for_each(|state| state.catch_up.is_compared_by_peer = false);
    }

    pub fn is_compared_by_peer(&self, slot: Slot) -> bool {
        self.slots.get(slot).is_some_and(|state| state.catch_up.is_compared_by_peer)
    }

    /// The slot's other members.
    pub fn get_peers(&self, slot: Slot) -> &[NodeId] {
        self.slots.get(slot).map_or(&[], |state| &state.peers)
    }

    pub fn has_down_peer(&self, slot: Slot) -> bool {
        self.get_peers(slot).iter().any(|&peer| self.is_down(peer))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.down_nodes.contains(&node)
    }

    /// Answers `ProbeLogs` for one slot.
    pub fn probe_log(&self, slot: Slot, now: Time) -> Result<LogProbe, ReadError> {
        let state = self.slots.get(slot).filter(|state| state.is_member());
        let state = state.ok_or(RejectionReason::Unavailable)?;
        Ok(LogProbe {
            slot,
            trust: self.get_voting_trust(state, now),
            history: state.log.history.clone(),
            last_lsn: state.log.last_lsn,
            commit_lsn: state.log.commit_lsn.min(state.durable_lsn),
            witnessed_position: state.get_obligation().map(|obligation| LogPosition {
                epoch: obligation.history.last_epoch(),
                lsn: obligation.last_lsn,
            }),
        })
    }

    /// Whether the witness log may have the slot's record at `lsn`.
    pub fn has_witnessed(&self, slot: Slot, lsn: Lsn) -> bool {
        let obligation = self.slots.get(slot).and_then(SlotReplica::get_obligation);
        obligation
            .is_some_and(|obligation| (obligation.first_lsn..=obligation.last_lsn).contains(&lsn))
    }

    /// Admits a `ReadLog`. Returns the LSN up to which the engine's records are committed.
    pub fn admit_log_read(&mut self, slot: Slot, first_lsn: Lsn) -> Result<Lsn, ReadError> {
        // A backup reads from past the end to find all that a quorum has acknowledged.
        let state = find_readable_slot(&mut self.slots, slot)?;
        if state.get_obligation().is_some() && first_lsn > state.log.last_lsn {
            return Err(RejectionReason::Unavailable.into());
        }
        self.admit_read(&ReadTarget { slot, owner_epoch: None, min_lsn: 0 })
    }
}

fn find_readable_slot(slots: &mut SlotMap, slot: Slot) -> Result<&mut SlotReplica, ReadError> {
    let state = slots.get_member(slot).filter(|state| state.trust != Trust::Stale);
    state.ok_or(RejectionReason::Unavailable.into())
}
