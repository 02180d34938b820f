//! Which epochs the node claims and gives up.

use tercet_cluster::{HandoffPhase, Placement};
use tercet_log::message::NoticeKind;
use tercet_log::{Epoch, Slot};

use super::{ClaimStep, Lifecycle, Phase};

impl Lifecycle {
    pub(super) fn is_assigned(&self, placement: &Placement) -> bool {
        let assigned = placement.assigned_owner;
        (assigned.node, assigned.incarnation) == (self.node, self.incarnation)
    }

    pub(super) fn record_release(&mut self, slot: Slot, epoch: Epoch) {
        if self.slots.get(slot).is_some_and(|state| state.released_epoch < Some(epoch)) {
            self.get_changed_state(slot).released_epoch = Some(epoch);
        }
    }

    /// Tells the other owner of the slot's handoff, if it has one.
    pub(super) fn queue_notice(&mut self, slot: Slot, epoch: Epoch, kind: NoticeKind) {
        if let Some(placement) = self.placements.get(slot)
            && let (Some(_), Some(source)) = (placement.handoff, placement.advertised_owner)
        {
            let owner =
                if kind == NoticeKind::Released { placement.assigned_owner } else { source };
            let recipient = owner.incarnation;
            self.pending.notices.push((slot, (epoch, kind, placement.replicas, recipient)));
        }
    }

    pub(super) fn reconcile_epoch(&mut self, slot: Slot, placement: &Placement) {
        let is_assigned = self.is_assigned(placement);
        let state = self.slots.get_mut(slot).expect("a changed slot has a state");
        let assigned = placement.assigned_owner;
        // In a replica switch, `placement.replicas` are not the voters.
        if std::mem::take(&mut state.needs_reserved_epoch)
            && is_assigned
            && placement.replica_change.is_none_or(|change| !change.is_switching)
            && (state.epoch.0.checked_sub(assigned.epoch.0))
                .is_some_and(|used_count| used_count < self.reserved_epoch_count)
        {
            state.phase = Phase::Claiming { step: ClaimStep::Recovering, is_ready: false };
            (state.epoch, state.learner) = (Epoch(state.epoch.0 + 1), None);
            self.pending.claims.push((slot, (state.epoch, placement.replicas, None, None)));
        }
        if assigned.epoch <= state.epoch {
            match state.learner {
                Some(learner) if placement.replicas.contains(&learner) => {
                    state.learner = None;
                    self.pending.has_promotion = true;
                }
                Some(learner) if placement.get_learner() != Some(learner) => {
                    self.pending.epoch_requests.insert((slot, state.epoch));
                }
                _ => {}
            }
            return;
        }
        match state.phase {
            Phase::Serving | Phase::Claiming { step: ClaimStep::Starting, .. } => {
                state.phase = Phase::Draining;
                self.pending.drains.push((slot, state.epoch));
            }
            Phase::Claiming { .. } => {
                state.phase = Phase::Released;
                self.pending.releases.insert((slot, state.epoch));
            }
            Phase::Idle | Phase::Draining | Phase::Released => {}
        }

        let handoff_phase = placement.handoff.map(|handoff| handoff.phase);
        let advertised_epoch = placement.advertised_owner.map(|owner| owner.epoch);
        let is_released = handoff_phase == Some(HandoffPhase::Released)
            || advertised_epoch == state.released_epoch;
        let released_epoch = advertised_epoch.filter(|_| is_released);
        if !is_assigned && state.phase == Phase::Released && placement.is_claimed() {
            self.end_ownership(slot);
        } else if is_assigned
            && state.phase != Phase::Draining
            && (handoff_phase != Some(HandoffPhase::Releasing) || released_epoch.is_some())
        {
            let change = placement.replica_change.filter(|change| change.is_switching);
            let replicas = placement.replicas.map(|node| match change {
                Some(change) if change.removed == node => change.learner,
                _ => node,
            });
            state.learner = change.map(|change| change.learner);
            state.phase = Phase::Claiming { step: ClaimStep::Recovering, is_ready: false };
            state.epoch = assigned.epoch;
            let claim = (state.epoch, replicas, state.learner, released_epoch);
            self.pending.claims.push((slot, claim));
        }
    }
}
