//! A replica's hold of the records of an owner whose clock has stopped once.

use stateright::{Model, Property};

use crate::Guard;

/// A silence of this length starts a hold, and a record whose time is this far behind is misdated.
const TOLERANCE_TICKS: u8 = 2;
const MAX_TICKS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    /// For how long the owner's clock has stopped since the replica read its own.
    lag_ticks: u8,
    follows_silence: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// How far the owner's time is behind.
    lag_ticks: u8,
    has_stopped: bool,
    has_unreported_jump: bool,
    has_later_grant: bool,
    grant: Option<Grant>,
    /// The largest lag of the records that the replica has not read.
    unread_lag_ticks: Option<u8>,
    silence_ticks: u8,
    is_holding: bool,
    stored_lag_ticks: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceTime,
    StopClock(u8),
    Renew,
    ReceiveGrant,
    SendRecord,
    StoreRecords,
}

pub struct HoldModel {
    pub removed_guard: Option<Guard>,
}

impl Model for HoldModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AdvanceTime, Renew, ReceiveGrant, SendRecord, StoreRecords]);
        actions.extend((1..=MAX_TICKS).filter(|_| !state.has_stopped).map(StopClock));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let has_guard = |guard| self.removed_guard != Some(guard);
        let mut next = *state;
        match action {
            Action::AdvanceTime => next.silence_ticks = MAX_TICKS.min(state.silence_ticks + 1),
            Action::StopClock(ticks) => {
                (next.has_stopped, next.lag_ticks) = (true, ticks);
                next.silence_ticks = MAX_TICKS.min(state.silence_ticks + ticks);
                next.grant = state.grant.map(|grant| Grant { lag_ticks: ticks, ..grant });
            }
            Action::Renew => {
                if std::mem::take(&mut next.has_unreported_jump) && state.is_holding {
                    // The connection closes, and the owner withdraws the records before the next.
                    (next.unread_lag_ticks, next.is_holding) = (None, false);
                }
                next.is_holding &= !state.has_later_grant;
                next.grant = Some(Grant { lag_ticks: 0, follows_silence: true });
                next.silence_ticks = 0;
            }
            Action::ReceiveGrant => {
                let grant = next.grant.take()?;
                next.has_unreported_jump |= state.lag_ticks >= grant.lag_ticks + TOLERANCE_TICKS
                    && has_guard(Guard::ReportClockJump);
                next.lag_ticks = grant.lag_ticks;
                next.has_later_grant |= grant.follows_silence || !has_guard(Guard::EchoLaterGrant);
            }
            Action::SendRecord => {
                next.unread_lag_ticks = state.unread_lag_ticks.max(Some(state.lag_ticks))
            }
            Action::StoreRecords if state.is_holding => {}
            Action::StoreRecords => {
                next.stored_lag_ticks = state.stored_lag_ticks.max(next.unread_lag_ticks.take());
            }
        }
        if next.silence_ticks >= TOLERANCE_TICKS && next.silence_ticks > state.silence_ticks {
            (next.is_holding, next.has_later_grant) = (has_guard(Guard::HoldSilentOwner), false);
            next.grant = next.grant.map(|grant| Grant { follows_silence: false, ..grant });
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no misdated record is stored", |_, state: &State| {
                state.stored_lag_ticks < Some(TOLERANCE_TICKS)
            }),
            Property::sometimes("a record is stored after a short stop", |_, state: &State| {
                state.stored_lag_ticks > Some(0)
            }),
        ]
    }
}
