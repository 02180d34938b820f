//! A compute node's decisions about which slots to claim, preload and give up.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::writer::{Claim, OutgoingNotice};
use tercet_log::{Epoch, Incarnation, NodeId, Slot, SlotRange};

use crate::{ClientCommand, HandoffPhase, Placement, ReplicaSet, SlotMap};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The node holds nothing of `epoch`.
    #[default]
    Idle,
    Claiming,
    Serving,
    /// New commands are held while the last records commit.
    Draining,
    /// The lease is released. Commands stay held until some node serves the slot in a new epoch.
    Released,
}

#[derive(Clone, Copy, Debug, Default)]
struct SlotState {
    phase: Phase,
    /// The last epoch claimed. It is never claimed again (I4).
    epoch: Epoch,
    learner: Option<NodeId>,
    /// The owner's epoch when the current preload started.
    preload_epoch: Option<Epoch>,
    /// The last epoch that its owner is known to have served and released.
    released_epoch: Option<Epoch>,
}

/// What the driver must do, in the order of the fields.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnershipActions {
    /// End these epochs and release their leases at once.
    pub releases: Vec<(SlotRange, Epoch)>,
    /// Drop the data of these slots.
    pub discards: Vec<Slot>,
    /// Hold new commands, wait for commits, release, then call [`Ownership::handle_drained`].
    pub drains: Vec<(SlotRange, Epoch)>,
    pub cancelled_preloads: Vec<Slot>,
    /// Load these slots, then submit `HandoffReady`.
    pub preloads: Vec<(SlotRange, (ReplicaSet, Option<Duration>))>,
    /// Claim these slots, and call [`Ownership::handle_serving`] for each once it serves.
    pub claims: Vec<Claim>,
    /// If a replica change has completed: all slots in which every replica now votes.
    pub promotions: Vec<(SlotRange, Epoch)>,
    pub notices: Vec<OutgoingNotice>,
    pub commands: Vec<ClientCommand>,
}

/// A claim's epoch, replicas, learner and released epoch.
type ClaimParameters = (Epoch, ReplicaSet, Option<NodeId>, Option<Epoch>);
/// A notice's epoch, kind, relaying replicas and recipient.
type NoticeParameters = (Epoch, NoticeKind, ReplicaSet, Incarnation);

#[derive(Clone, Debug, Default)]
struct PendingActions {
    releases: BTreeSet<(Slot, Epoch)>,
    discards: Vec<Slot>,
    drains: Vec<(Slot, Epoch)>,
    cancelled_preloads: Vec<Slot>,
    preloads: Vec<(Slot, (ReplicaSet, Option<Duration>))>,
    claims: Vec<(Slot, ClaimParameters)>,
    has_promotion: bool,
    notices: Vec<(Slot, NoticeParameters)>,
    serving_reports: BTreeSet<(Slot, Epoch)>,
    release_reports: BTreeSet<(Slot, Epoch)>,
    epoch_requests: BTreeSet<(Slot, Epoch)>,
}

/// After a batch of `handle_*` calls, the driver calls [`Self::take_actions`].
#[derive(Clone, Debug)]
pub struct Ownership {
    node: NodeId,
    incarnation: Incarnation,
    placements: Arc<SlotMap>,
    slots: BTreeMap<Slot, SlotState>,
    changed_slots: BTreeSet<Slot>,
    pending: PendingActions,
}

impl Ownership {
    pub fn new(node: NodeId, incarnation: Incarnation) -> Self {
        let (placements, slots, changed_slots, pending) = Default::default();
        Self { node, incarnation, placements, slots, changed_slots, pending }
    }

    pub fn handle_placements(&mut self, placements: Arc<SlotMap>) {
        self.handle_placements_of(placements, SlotRange::iter);
    }

    /// Considers only the slots that `select_slots` yields, so that a simulator can run a sample.
    pub fn handle_placements_of<I: Iterator<Item = Slot>>(
        &mut self,
        placements: Arc<SlotMap>,
        select_slots: impl Fn(SlotRange) -> I,
    ) {
        for (range, placement) in placements.find_changes(&self.placements) {
            if [placement.assigned_owner.node, placement.get_next_owner()].contains(&self.node) {
                self.changed_slots.extend(select_slots(range));
            } else {
                self.changed_slots.extend(self.slots.range(range.iter()).map(|(&slot, _)| slot));
            }
        }
        self.placements = placements;
    }

    pub fn is_claiming(&self, slot: Slot, epoch: Epoch) -> bool {
        self.find_phase(slot, epoch) == Phase::Claiming
    }

    pub fn handle_serving(&mut self, slot: Slot, epoch: Epoch) {
        if self.is_claiming(slot, epoch) {
            self.set_phase(slot, Phase::Serving);
            self.pending.serving_reports.insert((slot, epoch));
            self.queue_notice(slot, epoch, NoticeKind::Serving);
        }
    }

    pub fn handle_drained(&mut self, slot: Slot, epoch: Epoch) {
        if self.find_phase(slot, epoch) == Phase::Draining {
            self.set_phase(slot, Phase::Released);
            self.pending.release_reports.insert((slot, epoch));
            self.record_release(slot, epoch);
            self.queue_notice(slot, epoch, NoticeKind::Released);
        }
    }

    /// Handles a [`NoticeKind::Released`] notice. It can precede the topology that assigns `slots`
    /// to this node.
    pub fn handle_released(&mut self, slots: SlotRange, epoch: Epoch) {
        for slot in slots.iter() {
            self.record_release(slot, epoch);
        }
    }

    /// Handles a [`NoticeKind::Serving`] notice. Discarding `slots` invalidates client-side caches
    /// and ends subscriptions, which must not wait for a controller while the target accepts writes.
    pub fn handle_target_serving(&mut self, slots: SlotRange, epoch: Epoch) {
        for (&slot, state) in self.slots.range_mut(slots.iter()) {
            if state.phase == Phase::Released && state.epoch < epoch {
                state.phase = Phase::Idle;
                self.pending.discards.push(slot);
            }
        }
    }

    /// Storage rejected `epoch`, or the node can no longer trust its copy of the slot.
    pub fn handle_fenced(&mut self, slot: Slot, epoch: Epoch) {
        if matches!(self.find_phase(slot, epoch), Phase::Claiming | Phase::Serving) {
            self.set_phase(slot, Phase::Idle);
            self.pending.releases.insert((slot, epoch));
            self.pending.discards.push(slot);
            // The controller ignores this if it has assigned a later epoch.
            self.pending.epoch_requests.insert((slot, epoch));
        }
    }

    pub fn take_actions(&mut self) -> OwnershipActions {
        for slot in mem::take(&mut self.changed_slots) {
            if let Some(&placement) = self.placements.get(slot) {
                self.reconcile_epoch(slot, &placement);
                self.reconcile_preload(slot, &placement);
            }
        }
        let pending = mem::take(&mut self.pending);
        let build_claim = |(slots, (epoch, replicas, learner, released_epoch))| Claim {
            slots,
            epoch,
            replicas,
            learner,
            released_epoch,
        };
        let build_notice = |(slots, (epoch, kind, replicas, recipient))| OutgoingNotice {
            replicas,
            recipient,
            notice: HandoffNotice { slots, epoch, kind },
        };
        let build_command = |slots: BTreeSet<_>, variant: fn(_) -> ClientCommand| {
            (!slots.is_empty()).then(|| variant(SlotRange::coalesce(slots)))
        };
        let commands = [
            build_command(pending.serving_reports, ClientCommand::Serving),
            build_command(pending.release_reports, ClientCommand::Released),
            build_command(pending.epoch_requests, ClientCommand::RequestEpoch),
        ];
        let promotions = (self.slots.iter().take_while(|_| pending.has_promotion))
            .filter(|(_, state)| state.phase != Phase::Idle && state.learner.is_none())
            .map(|(&slot, state)| (slot, state.epoch));
        OwnershipActions {
            releases: SlotRange::coalesce(pending.releases),
            discards: pending.discards,
            drains: SlotRange::coalesce(pending.drains),
            cancelled_preloads: pending.cancelled_preloads,
            preloads: SlotRange::coalesce(pending.preloads),
            claims: SlotRange::coalesce(pending.claims).into_iter().map(build_claim).collect(),
            promotions: SlotRange::coalesce(promotions),
            notices: SlotRange::coalesce(pending.notices).into_iter().map(build_notice).collect(),
            commands: commands.into_iter().flatten().collect(),
        }
    }

    fn find_phase(&self, slot: Slot, epoch: Epoch) -> Phase {
        let state = self.slots.get(&slot).filter(|state| state.epoch == epoch);
        state.map_or(Phase::Idle, |state| state.phase)
    }

    fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.slots.entry(slot).or_default().phase = phase;
        self.changed_slots.insert(slot);
    }

    fn record_release(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(state) = self.slots.get_mut(&slot)
            && state.released_epoch < Some(epoch)
        {
            state.released_epoch = Some(epoch);
            self.changed_slots.insert(slot);
        }
    }

    /// Tells the other owner of the slot's handoff, if it has one.
    fn queue_notice(&mut self, slot: Slot, epoch: Epoch, kind: NoticeKind) {
        if let Some(placement) = self.placements.get(slot)
            && let (Some(_), Some(source)) = (placement.handoff, placement.advertised_owner)
        {
            let recipient = match kind {
                NoticeKind::Released => placement.assigned_owner.incarnation,
                NoticeKind::Serving => source.incarnation,
            };
            self.pending.notices.push((slot, (epoch, kind, placement.replicas, recipient)));
        }
    }

    fn reconcile_epoch(&mut self, slot: Slot, placement: &Placement) {
        let state = self.slots.entry(slot).or_default();
        let assigned = placement.assigned_owner;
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
            Phase::Serving => {
                state.phase = Phase::Draining;
                self.pending.drains.push((slot, state.epoch));
            }
            Phase::Claiming => {
                state.phase = Phase::Released;
                self.pending.releases.insert((slot, state.epoch));
            }
            Phase::Idle | Phase::Draining | Phase::Released => {}
        }

        let is_assigned = (assigned.node, assigned.incarnation) == (self.node, self.incarnation);
        let handoff_phase = placement.handoff.map(|handoff| handoff.phase);
        let advertised_epoch = placement.advertised_owner.map(|owner| owner.epoch);
        let is_released = handoff_phase == Some(HandoffPhase::Released)
            || advertised_epoch == state.released_epoch;
        let released_epoch = advertised_epoch.filter(|_| is_released);
        if !is_assigned && state.phase == Phase::Released && placement.is_claimed() {
            state.phase = Phase::Idle;
            self.pending.discards.push(slot);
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
            (state.phase, state.epoch) = (Phase::Claiming, assigned.epoch);
            self.pending
                .claims
                .push((slot, (state.epoch, replicas, state.learner, released_epoch)));
        }
    }

    fn reconcile_preload(&mut self, slot: Slot, placement: &Placement) {
        let state = self.slots.entry(slot).or_default();
        let epoch = placement.assigned_owner.epoch;
        match placement.handoff.filter(|handoff| handoff.target == self.node) {
            // The claim has taken the preloaded data over.
            _ if state.phase == Phase::Claiming => state.preload_epoch = None,
            Some(handoff) => {
                if handoff.phase == HandoffPhase::Preloading
                    && state.preload_epoch.replace(epoch) != Some(epoch)
                {
                    self.pending
                        .preloads
                        .push((slot, (placement.replicas, handoff.preload_timeout)));
                }
            }
            None => {
                self.pending.cancelled_preloads.extend(state.preload_epoch.take().map(|_| slot))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Handoff, Owner, ReplicaChange};

    const LOCAL: NodeId = NodeId(10);
    const OTHER: NodeId = NodeId(11);
    const SLOT: SlotRange = SlotRange::new(0, 0);

    fn make_placement(assigned: (NodeId, u32), advertised: (NodeId, u32)) -> Placement {
        let make_owner =
            |(node, epoch)| Owner { node, incarnation: Incarnation(1), epoch: Epoch(epoch) };
        Placement {
            replicas: [1, 2, 3].map(NodeId),
            replica_change: None,
            assigned_owner: make_owner(assigned),
            advertised_owner: Some(make_owner(advertised)),
            handoff: None,
            preferred_node: LOCAL,
        }
    }

    fn apply_placement(ownership: &mut Ownership, placement: Placement) -> OwnershipActions {
        let placements = Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap());
        ownership.handle_placements_of(placements, |_| SLOT.iter());
        ownership.take_actions()
    }

    fn start_serving() -> Ownership {
        let mut ownership = Ownership::new(LOCAL, Incarnation(1));
        apply_placement(&mut ownership, make_placement((LOCAL, 2), (OTHER, 1)));
        ownership.handle_serving(0, Epoch(2));
        let expected = [ClientCommand::Serving(vec![(SLOT, Epoch(2))])];
        assert_eq!(ownership.take_actions().commands, expected);
        ownership
    }

    #[test]
    fn old_owner_redirects_only_after_new_owner_serves() {
        let mut ownership = start_serving();
        let actions = apply_placement(&mut ownership, make_placement((OTHER, 3), (LOCAL, 2)));
        assert_eq!(actions.drains, [(SLOT, Epoch(2))]);
        ownership.handle_drained(0, Epoch(2));
        assert!(ownership.take_actions().discards.is_empty());
        let actions = apply_placement(&mut ownership, make_placement((OTHER, 3), (OTHER, 3)));
        assert_eq!(actions.discards, [0]);
    }

    #[test]
    fn serving_notice_discards_released_slot_without_controller() {
        let mut ownership = start_serving();
        apply_placement(&mut ownership, make_placement((OTHER, 3), (LOCAL, 2)));
        ownership.handle_drained(0, Epoch(2));
        // A stale notice, the current one, and its duplicate.
        for (epoch, expected) in [(1, &[][..]), (3, &[0]), (3, &[])] {
            ownership.handle_target_serving(SLOT, Epoch(epoch));
            assert_eq!(ownership.take_actions().discards, expected);
        }
    }

    #[test]
    fn target_claims_only_after_release() {
        let mut ownership = Ownership::new(LOCAL, Incarnation(1));
        let steps = [
            ((OTHER, 1), HandoffPhase::Preloading, (1, 0)),
            ((LOCAL, 2), HandoffPhase::Releasing, (0, 0)),
            ((LOCAL, 2), HandoffPhase::Released, (0, 1)),
        ];
        for (assigned, phase, expected) in steps {
            let handoff = Some(Handoff { target: LOCAL, preload_timeout: None, phase });
            let placement = Placement { handoff, ..make_placement(assigned, (OTHER, 1)) };
            let actions = apply_placement(&mut ownership, placement);
            assert_eq!((actions.preloads.len(), actions.claims.len()), expected, "{phase:?}");
            assert!(actions.claims.iter().all(|claim| claim.released_epoch == Some(Epoch(1))));
        }
    }

    #[test]
    fn notices_complete_handoff_without_controller() {
        let make_handoff = |assigned, phase| Placement {
            handoff: Some(Handoff { target: OTHER, preload_timeout: None, phase }),
            ..make_placement(assigned, (LOCAL, 2))
        };
        let take_notices = |ownership: &mut Ownership| {
            let notices = ownership.take_actions().notices.into_iter();
            Vec::from_iter(notices.map(|outgoing| (outgoing.notice.kind, outgoing.notice.epoch)))
        };
        let releasing = make_handoff((OTHER, 3), HandoffPhase::Releasing);
        let (mut source, mut target) = (start_serving(), Ownership::new(OTHER, Incarnation(1)));
        apply_placement(&mut target, make_handoff((LOCAL, 2), HandoffPhase::Preloading));
        assert_eq!(apply_placement(&mut source, releasing).notices, []);
        source.handle_drained(0, Epoch(2));
        assert_eq!(take_notices(&mut source), [(NoticeKind::Released, Epoch(2))]);

        target.handle_released(SLOT, Epoch(1));
        assert_eq!(apply_placement(&mut target.clone(), releasing).claims, []);
        target.handle_released(SLOT, Epoch(2));
        assert_eq!(target.take_actions().claims, []);
        assert_eq!(
            apply_placement(&mut target, releasing).claims[0].released_epoch,
            Some(Epoch(2))
        );
        target.handle_serving(0, Epoch(3));
        assert_eq!(take_notices(&mut target), [(NoticeKind::Serving, Epoch(3))]);
    }

    #[test]
    fn fenced_epoch_is_not_claimed_again() {
        let mut ownership = start_serving();
        ownership.handle_fenced(0, Epoch(2));
        let actions = apply_placement(&mut ownership, make_placement((LOCAL, 2), (LOCAL, 2)));
        assert_eq!((actions.discards, actions.claims), (vec![0], vec![]));
        assert_eq!(actions.commands, [ClientCommand::RequestEpoch(vec![(SLOT, Epoch(2))])]);
    }

    #[test]
    fn learner_is_promoted_when_controller_records_new_set() {
        let mut ownership = start_serving();
        let change = ReplicaChange { removed: NodeId(3), learner: NodeId(4), is_switching: true };
        let switching =
            Placement { replica_change: Some(change), ..make_placement((LOCAL, 3), (LOCAL, 2)) };
        assert_eq!(apply_placement(&mut ownership, switching).claims, []);
        ownership.handle_drained(0, Epoch(2));
        let replicas = [1, 2, 4].map(NodeId);
        let expected = Claim {
            slots: SLOT,
            epoch: Epoch(3),
            replicas,
            learner: Some(NodeId(4)),
            released_epoch: Some(Epoch(2)),
        };
        let actions = ownership.take_actions();
        assert_eq!((actions.claims, actions.promotions), (vec![expected], vec![]));

        let complete = Placement { replicas, ..make_placement((LOCAL, 3), (LOCAL, 3)) };
        assert_eq!(apply_placement(&mut ownership, complete).promotions, [(SLOT, Epoch(3))]);
    }
}
