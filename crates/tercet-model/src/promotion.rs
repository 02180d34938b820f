//! A planned failover to a standby. Unlike the other models, it runs the product's decisions.
//!
//! A compare-and-swap succeeds only if nothing has changed since its read, so a command's read and swap are one step.
//! A signal or a lost link is a process that takes no steps. Exporters overlap, so that each is also the restart of
//! the other, whose requests can arrive at any later time. The slots have one marker.
//!
//! A promoted standby can be lost. The source is then promoted again, by `--abandon-standby` or after the way back.

use std::num::NonZeroU64;

use stateright::{Model, Property};
use tercet_cluster::StandbyState::{Demoted, Demoting, Following, HandedOver, Promoted, Promoting};
use tercet_cluster::promotion::{
    CallOffStep, Link, RelayStep, can_exporter_swap, is_fence_active, plan_call_off, plan_demotion,
};
use tercet_cluster::{ClusterId, PromotionId, StandbyRole};

use crate::Guard;

const LINK: Link =
    Link { source: ClusterId(1), standby: ClusterId(2), standby_role_id: NonZeroU64::MAX };
const PROMOTION_COUNT: usize = 2;
const MAX_WRITE_COUNT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    /// The first of [`State::exporters`].
    Exporter,
    Fence(PromotionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Marker {
    owner: Owner,
    /// `None` during a copy.
    write_count: Option<u8>,
    confirmation: Option<PromotionId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Exporter {
    /// The source's role as it has read it, and whether that is unchanged.
    source_read: Option<(Option<StandbyRole>, bool)>,
    /// Whether the source listed the standby in that read.
    is_listed: bool,
    /// Only without [`Guard::ReadSourceFirst`].
    early_standby_role: Option<StandbyRole>,
    /// What it has decided, while the swap can succeed.
    next_source_role: Option<StandbyRole>,
    handover: Option<PromotionId>,
    /// The source's writes at a probe, and the handover that preceded it.
    probe: Option<(u8, Option<PromotionId>)>,
    /// It has found no active fence in the current marker.
    may_claim: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unstarted,
    Waiting,
    Confirmed,
    Fenced,
    /// None of its requests is still on its way.
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    source: Option<StandbyRole>,
    standby: StandbyRole,
    /// The standby is one of the source's current ones.
    is_listed: bool,
    /// The source has been promoted after the standby.
    is_standby_outdated: bool,
    /// A node has yet to learn that the source is being demoted.
    has_stale_node: bool,
    write_count: u8,
    marker: Marker,
    exporters: [Exporter; 2],
    promotions: [Phase; PROMOTION_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write,
    BeginDemotion,
    FinishDemotion,
    CallOff,
    AbandonStandby,
    ReturnToSource,
    AdvancePromotion(usize),
    CancelPromotion(usize),
    KillPromotion(usize),
    ReadSource(usize),
    ReadStandby(usize),
    SwapSource(usize),
    Probe(usize),
    Deliver(usize),
    BeginCopy(usize),
    CheckFence(usize),
    Claim(usize),
}

pub struct PromotionModel {
    pub removed_guard: Option<Guard>,
}

fn get_promotion_id(index: usize) -> PromotionId {
    NonZeroU64::MIN.saturating_add(index as u64)
}

impl State {
    fn does_source_accept_writes(&self) -> bool {
        self.has_stale_node || self.source.is_none_or(|role| !role.refuses_writes())
    }

    fn has_active_fence(&self) -> bool {
        matches!(self.marker.owner, Owner::Fence(id) if is_fence_active(Some(id), LINK.standby_role_id, Some(self.standby)))
    }

    fn set_source(&mut self, role: StandbyRole) {
        self.source = Some(role);
        for exporter in &mut self.exporters {
            // Only a confirmation can still follow from an outdated role.
            let is_handover = |role: &StandbyRole| matches!(role.state, HandedOver(_));
            let old_role = exporter.source_read.and_then(|(role, _)| role.filter(is_handover));
            exporter.source_read = old_role.map(|role| (Some(role), false));
            exporter.is_listed &= old_role.is_some();
            exporter.next_source_role = None;
        }
    }

    fn set_marker(&mut self, marker: Marker) {
        self.marker = marker;
        for exporter in &mut self.exporters {
            exporter.may_claim = false;
            if marker.owner != Owner::Exporter {
                (exporter.handover, exporter.probe) = (None, None);
            }
        }
    }

    fn promote_source(&mut self, former_source: Option<ClusterId>) {
        (self.is_listed, self.is_standby_outdated) = (false, !self.standby.refuses_writes());
        self.set_source(StandbyRole { id: NonZeroU64::MIN, state: Promoted(former_source) });
    }

    fn call_off(&mut self, abandons_standby: bool) -> Option<()> {
        let role = self.source?;
        match plan_call_off(role.state, abandons_standby) {
            CallOffStep::Promote => self.promote_source(None),
            CallOffStep::Reclaim(state) => self.set_source(role.with_state(state)),
            _ => return None,
        }
        Some(())
    }
}

impl PromotionModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn advance_promotion(&self, state: &mut State, index: usize) -> Option<()> {
        let id = get_promotion_id(index);
        let is_complete = state.marker.write_count.is_some();
        state.standby.state.get_source()?;
        state.promotions[index] = match state.promotions[index] {
            Phase::Unstarted if index == 0 || state.promotions[index - 1] != Phase::Unstarted => {
                state.standby.state = Promoting(LINK.source, id);
                Phase::Waiting
            }
            Phase::Waiting => {
                let confirmed_id = state.marker.confirmation.filter(|_| is_complete)?;
                (confirmed_id == id || !self.has_guard(Guard::ComparePromotionId))
                    .then_some(Phase::Confirmed)?
            }
            Phase::Confirmed
                if state.has_active_fence() && self.has_guard(Guard::RetainActiveFence) =>
            {
                Phase::Ended
            }
            Phase::Confirmed => {
                state.set_marker(Marker {
                    owner: Owner::Fence(id),
                    confirmation: Some(id),
                    ..state.marker
                });
                if is_complete { Phase::Fenced } else { Phase::Ended }
            }
            Phase::Fenced => {
                if state.standby.state == Promoting(LINK.source, id)
                    || !self.has_guard(Guard::SwapPromotedRole)
                {
                    state.standby = StandbyRole { id, state: Promoted(Some(LINK.source)) };
                }
                Phase::Ended
            }
            _ => return None,
        };
        Some(())
    }

    fn read_standby(&self, state: &mut State, index: usize) -> Option<()> {
        let exporter = &mut state.exporters[index];
        let Some((source, is_unchanged)) = exporter.source_read.take() else {
            exporter.early_standby_role = Some(state.standby);
            return (!self.has_guard(Guard::ReadSourceFirst)).then_some(());
        };
        let standby = exporter.early_standby_role.take().unwrap_or(state.standby);
        let fence = if let Owner::Fence(id) = state.marker.owner { Some(id) } else { None };
        let is_listed =
            std::mem::take(&mut exporter.is_listed) || !self.has_guard(Guard::ListCurrentStandbys);
        match LINK.plan_relay(fence, source, is_listed, standby) {
            RelayStep::Wait | RelayStep::RefuseDemotion => {}
            // A later swap has the same effect, unless a promotion of the source makes it fail.
            RelayStep::ListStandby => state.is_listed |= is_unchanged,
            RelayStep::SetSourceRole(role) => {
                exporter.next_source_role = is_unchanged.then_some(role)
            }
            // It is delivered later, as `CancelPromotion`.
            RelayStep::SetStandbyRole(role) => assert!(can_exporter_swap(Some(standby), role)),
            RelayStep::Confirm(id) => {
                exporter.handover =
                    (index == 0 && state.marker.owner == Owner::Exporter).then_some(id)
            }
        }
        Some(())
    }
}

impl Model for PromotionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            source: None,
            standby: StandbyRole { id: LINK.standby_role_id, state: Following(LINK.source) },
            is_listed: true,
            is_standby_outdated: false,
            has_stale_node: false,
            write_count: 0,
            marker: Marker { owner: Owner::Exporter, write_count: Some(0), confirmation: None },
            exporters: Default::default(),
            promotions: Default::default(),
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Write,
            BeginDemotion,
            FinishDemotion,
            CallOff,
            AbandonStandby,
            ReturnToSource,
        ]);
        for create_action in [AdvancePromotion, CancelPromotion, KillPromotion] {
            actions.extend((0..PROMOTION_COUNT).map(create_action));
        }
        for create_action in
            [ReadSource, ReadStandby, SwapSource, Probe, Deliver, BeginCopy, CheckFence, Claim]
        {
            actions.extend([0, 1].map(create_action));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let is_owner = |index| {
            index == 0 && state.marker.owner == Owner::Exporter && state.standby.refuses_writes()
        };
        let is_running = |phase: &Phase| !matches!(phase, Phase::Unstarted | Phase::Ended);
        match action {
            Action::Write
                if state.does_source_accept_writes() && state.write_count < MAX_WRITE_COUNT =>
            {
                next.write_count += 1;
            }
            Action::BeginDemotion if !state.is_standby_outdated => {
                next.has_stale_node = state.does_source_accept_writes();
                let role = state.source.filter(|_| self.has_guard(Guard::RetainHandover));
                next.set_source(plan_demotion(role, NonZeroU64::MIN));
            }
            Action::FinishDemotion => {
                next.set_source(
                    state.source.filter(|role| role.state == Demoting)?.with_state(Demoted),
                );
                next.has_stale_node = false;
            }
            Action::CallOff => next.call_off(!self.has_guard(Guard::AwaitCancellation))?,
            // The operator has checked that no promotion runs.
            Action::AbandonStandby if !state.promotions.iter().any(is_running) => {
                next.call_off(true)?
            }
            // The way back, and an unplanned promotion of the source.
            Action::ReturnToSource if !state.standby.refuses_writes() => {
                next.promote_source(Some(LINK.standby))
            }
            Action::AdvancePromotion(index) => self.advance_promotion(&mut next, index)?,
            // By its timeout or by an exporter, which is safe for any reason.
            Action::CancelPromotion(index)
                if state.standby.state == Promoting(LINK.source, get_promotion_id(index)) =>
            {
                next.standby.state = Following(LINK.source)
            }
            Action::KillPromotion(index) if is_running(&state.promotions[index]) => {
                next.promotions[index] = Phase::Ended
            }
            Action::ReadSource(index) if state.exporters[index].next_source_role.is_none() => {
                next.exporters[index].source_read = Some((state.source, true));
                next.exporters[index].is_listed = state.is_listed;
            }
            Action::ReadStandby(index) => self.read_standby(&mut next, index)?,
            Action::SwapSource(index) => next.set_source(state.exporters[index].next_source_role?),
            Action::Probe(index) if is_owner(index) => {
                next.exporters[index].probe =
                    Some((state.write_count, state.exporters[index].handover))
            }
            Action::Deliver(index) if is_owner(index) => {
                let exporter = &mut next.exporters[index];
                let (write_count, handover) = exporter.probe.take()?;
                let confirmation = if self.has_guard(Guard::ProbeAfterHandover) {
                    handover
                } else {
                    exporter.handover
                };
                let write_count = state.marker.write_count.max(Some(write_count));
                next.set_marker(Marker { write_count, confirmation, ..state.marker });
            }
            Action::BeginCopy(index) if is_owner(index) => {
                next.exporters[index].probe = None;
                next.set_marker(Marker { write_count: None, ..state.marker });
            }
            Action::CheckFence(index) if !is_owner(index) => {
                next.exporters[index].may_claim =
                    !state.has_active_fence() || !self.has_guard(Guard::RespectFence)
            }
            Action::Claim(index)
                if state.exporters[index].may_claim && state.standby.refuses_writes() =>
            {
                // The exporters are interchangeable.
                next.exporters.swap(0, index);
                for exporter in &mut next.exporters {
                    (exporter.handover, exporter.probe) = (None, None);
                }
                next.set_marker(Marker {
                    owner: Owner::Exporter,
                    confirmation: None,
                    ..state.marker
                });
            }
            _ => return None,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only one cluster accepts writes", |_, state: &State| {
                state.standby.refuses_writes()
                    || state.is_standby_outdated
                    || !state.does_source_accept_writes()
            }),
            Property::always("an outdated standby replaces no source", |_, state: &State| {
                !state.is_standby_outdated || state.does_source_accept_writes()
            }),
            Property::always("a promoted standby has every write", |_, state: &State| {
                state.standby.refuses_writes()
                    || state.is_standby_outdated
                    || state.marker.write_count == Some(state.write_count)
            }),
            Property::sometimes("a promotion is called off after its fence", |_, state: &State| {
                state.does_source_accept_writes()
                    && matches!(state.marker.owner, Owner::Fence(_))
                    && state.promotions[0] == Phase::Fenced
            }),
            Property::sometimes("the second promotion succeeds", |_, state: &State| {
                state.standby.id == get_promotion_id(1)
            }),
        ]
    }
}
