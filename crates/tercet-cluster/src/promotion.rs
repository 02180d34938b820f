//! The decisions of a failover to a standby. They do no I/O, and `tercet-model` checks them in every order.
//!
//! `tercet demote` and `tercet promote` each reach one cluster, and the exporters relay between the two.
//! Each change of a role is a compare-and-swap.
//!
//! 1. `promote` stores a new [`PromotionId`] in the standby's role.
//! 2. An exporter hands the demoted source over to that promotion. The source then cannot be promoted.
//! 3. Each exporter delivers the source's last writes, and confirms the ID in its marker.
//! 4. `promote` fences the exporters, and promotes the standby if its role still has the ID.
//!
//! The source is released only after the ID has left the standby's role without step 4. So that role
//! decides between a promotion and its cancellation, and no timeout does.
//!
//! An exporter demotes the source of a promoted standby only if that is one of its
//! [`CurrentStandbys`](crate::CurrentStandbys). `promote` empties that list before it changes its cluster's role.

use std::num::NonZeroU64;

use crate::StandbyState::{Demoted, Demoting, Following, HandedOver, Promoted, Promoting};
use crate::{ClusterId, Handover, HandoverPhase, PromotionId, StandbyRole, StandbyState};

/// Returns the role in which `demote` waits for the last writes. It never ends a handover.
pub fn plan_demotion(role: Option<StandbyRole>, new_id: NonZeroU64) -> StandbyRole {
    role.filter(|role| matches!(role.state, HandedOver(_)))
        .unwrap_or(StandbyRole { id: new_id, state: Demoting })
}

/// The next step of `promote` on a demoted cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallOffStep {
    Promote,
    /// Stores this state, which asks the exporters to cancel the standby's promotion.
    Reclaim(StandbyState),
    /// This standby may have been promoted.
    Wait(ClusterId),
    /// This standby has been promoted.
    RefuseReplaced(ClusterId),
    /// The cluster is no longer demoted.
    RefuseRole,
}

pub fn plan_call_off(state: StandbyState, abandons_standby: bool) -> CallOffStep {
    match state {
        HandedOver(handover) if !abandons_standby => match handover.phase {
            HandoverPhase::Granted => {
                let phase = HandoverPhase::Reclaimed;
                CallOffStep::Reclaim(HandedOver(Handover { phase, ..handover }))
            }
            HandoverPhase::Reclaimed => CallOffStep::Wait(handover.standby),
            HandoverPhase::Completed => CallOffStep::RefuseReplaced(handover.standby),
        },
        _ if state.is_demoted() => CallOffStep::Promote,
        _ => CallOffStep::RefuseRole,
    }
}

/// Whether exporters and other promotions must leave alone a marker of `role_id` that `promotion_id` has fenced.
/// `role` must have been read after the marker. A promotion without an ID is unplanned, and is never cancelled.
pub fn is_fence_active(
    promotion_id: Option<PromotionId>,
    role_id: NonZeroU64,
    role: Option<StandbyRole>,
) -> bool {
    role.filter(|role| role.id == role_id).is_some_and(|role| {
        promotion_id.is_none_or(|id| matches!(role.state, Promoting(_, current) if current == id))
    })
}

/// Whether an exporter may replace a target's role: to make it a standby, or to cancel its promotion.
/// A target without a role must also have no keys.
pub fn can_exporter_swap(old: Option<StandbyRole>, new: StandbyRole) -> bool {
    match (old, new.state) {
        (None, Following(_)) => true,
        (Some(old @ StandbyRole { state: Promoting(source, _), .. }), _) => {
            new == old.with_state(Following(source))
        }
        (Some(old), Following(_)) => old.state.is_demoted() && old.id != new.id,
        _ => false,
    }
}

/// An exporter's next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayStep {
    Wait,
    SetSourceRole(StandbyRole),
    SetStandbyRole(StandbyRole),
    /// Adds the standby to the source's current ones.
    ListStandby,
    /// Both clusters accept writes, and the source may have the later promotion.
    RefuseDemotion,
    /// The source is handed over to this promotion, so the next complete time covers all of its writes.
    Confirm(PromotionId),
}

/// The two clusters of an export.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub source: ClusterId,
    pub standby: ClusterId,
    /// Of the role in which the standby follows the source.
    pub standby_role_id: NonZeroU64,
}

impl Link {
    /// The arguments must have been read in their order. A handover in `source` is then never newer than
    /// `standby`. `fence` is the promotion that has fenced this exporter. `is_listed` is from the topology of
    /// `source`, and says whether the standby is a current one.
    pub fn plan_relay(
        self,
        fence: Option<PromotionId>,
        source: Option<StandbyRole>,
        is_listed: bool,
        standby: StandbyRole,
    ) -> RelayStep {
        let promotion_id = match standby.state {
            Promoted(Some(former)) if former == self.source => {
                return self.plan_completion(source, is_listed, standby);
            }
            _ if standby.id != self.standby_role_id => return RelayStep::Wait,
            Promoting(_, id) => Some(id),
            _ if !is_listed => return RelayStep::ListStandby,
            _ => None,
        };
        let cancel = RelayStep::SetStandbyRole(standby.with_state(Following(self.source)));
        match (source.map(|role| (role, role.state)), promotion_id) {
            (Some((role, Demoted)), Some(id)) => RelayStep::SetSourceRole(
                role.with_state(self.create_handover(id, HandoverPhase::Granted)),
            ),
            (Some((role, HandedOver(handover))), _) if handover.standby_role_id == standby.id => {
                match handover.phase {
                    _ if promotion_id != Some(handover.promotion_id) => {
                        RelayStep::SetSourceRole(role.with_state(Demoted))
                    }
                    HandoverPhase::Granted => RelayStep::Confirm(handover.promotion_id),
                    _ => cancel,
                }
            }
            // `--abandon-standby` has ended the handover, and an interrupted promotion stops the export.
            _ if fence.is_some() && fence == promotion_id => cancel,
            _ => RelayStep::Wait,
        }
    }

    /// The standby accepts writes, so the source must refuse them, also after an unplanned promotion.
    fn plan_completion(
        self,
        source: Option<StandbyRole>,
        is_listed: bool,
        standby: StandbyRole,
    ) -> RelayStep {
        let state = self.create_handover(standby.id, HandoverPhase::Completed);
        match source {
            Some(role) if role.state == state || role.state.get_source().is_some() => {
                RelayStep::Wait
            }
            Some(StandbyRole { state: HandedOver(other), .. }) if other.standby != self.standby => {
                RelayStep::Wait
            }
            Some(role @ StandbyRole { state: HandedOver(_), .. }) => {
                RelayStep::SetSourceRole(role.with_state(state))
            }
            Some(role) if role.state.is_demoted() => match is_listed {
                true => RelayStep::SetSourceRole(role.with_state(state)),
                false => RelayStep::Wait,
            },
            _ if !is_listed => RelayStep::RefuseDemotion,
            // The ID of the standby's role is as unique as a new one.
            _ => RelayStep::SetSourceRole(StandbyRole { id: standby.id, state }),
        }
    }

    fn create_handover(self, promotion_id: PromotionId, phase: HandoverPhase) -> StandbyState {
        let Self { standby, standby_role_id, .. } = self;
        HandedOver(Handover { standby, standby_role_id, promotion_id, phase })
    }
}
