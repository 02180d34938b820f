//! A follower's read that relies on the owner's lease, while pauses stop the clocks of the follower and
//! of its local replica.
//!
//! The owner's clock plays no part, so it may stop at any time. A renewal is granted as soon as it is
//! sent, which ends its lease earliest. The clock comparison has a tolerance of 0 ticks.

use stateright::{Model, Property};

use crate::Guard;
use crate::confirmation::{Clock, LEASE_TICKS, MAX_TICKS, Request, Sample, has_agreement};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    follower_clock: Clock,
    replica_clock: Clock,
    lease_ticks: u8,
    has_successor: bool,
    local_request: Option<Request>,
    /// With whether its request followed the read.
    last_sample: Option<(Sample, bool)>,
    /// The last sample from before the last probe.
    probe_baseline: Option<Sample>,
    /// The same for the last probe from before the last renewal.
    lease_baseline: Option<Sample>,
    /// Whether the read is stale, once it has arrived.
    is_read_stale: Option<bool>,
    is_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceTime,
    ToggleFollowerClock,
    ToggleReplicaClock,
    StartSuccessor,
    SendProbe,
    RenewLease,
    ReceiveRead,
    SendLocalRenewal,
    GrantLocalRenewal,
    ReceiveLocalGrant,
    AnswerRead,
}

pub struct LeaseTransferModel {
    pub removed_guard: Option<Guard>,
}

impl Model for LeaseTransferModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.is_answered {
            return;
        }
        actions.extend([AdvanceTime, ToggleFollowerClock, ToggleReplicaClock]);
        actions.extend([StartSuccessor, RenewLease]);
        actions.extend((!state.replica_clock.is_stopped).then_some(GrantLocalRenewal));
        if !state.follower_clock.is_stopped {
            actions.extend([SendProbe, ReceiveRead, SendLocalRenewal, ReceiveLocalGrant]);
            actions.push(AnswerRead);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, now) = (*state, state.follower_clock.time);
        let has_guard = |guard| self.removed_guard != Some(guard);
        match action {
            Action::AdvanceTime => {
                (now + state.follower_clock.stopped_ticks < MAX_TICKS).then_some(())?;
                next.follower_clock.advance();
                next.replica_clock.advance();
                next.lease_ticks = state.lease_ticks.saturating_sub(1);
            }
            Action::ToggleFollowerClock => next.follower_clock.toggle(),
            Action::ToggleReplicaClock => next.replica_clock.toggle(),
            Action::StartSuccessor => next.has_successor |= state.lease_ticks == 0,
            Action::SendProbe => next.probe_baseline = state.last_sample.map(|last| last.0),
            Action::RenewLease => {
                (!state.has_successor).then_some(())?;
                (next.lease_ticks, next.lease_baseline) = (LEASE_TICKS, state.probe_baseline);
            }
            Action::ReceiveRead => _ = next.is_read_stale.get_or_insert(state.has_successor),
            Action::SendLocalRenewal => {
                let follows_read = state.is_read_stale.is_some();
                next.local_request =
                    Some(Request { send_time: now, follows_read, replica_time: None });
            }
            Action::GrantLocalRenewal => {
                next.local_request.as_mut()?.replica_time = Some(state.replica_clock.time);
            }
            Action::ReceiveLocalGrant => {
                let Request { send_time, follows_read, replica_time } =
                    next.local_request.take()?;
                let sample = Sample { send_time, receive_time: now, replica_time: replica_time? };
                next.last_sample = Some((sample, follows_read));
            }
            Action::AnswerRead => {
                let (sample, follows_read) = state.last_sample?;
                let baseline = match has_guard(Guard::CountLeaseFromEarlierProbe) {
                    true => state.lease_baseline?,
                    false => state.lease_baseline.and(state.probe_baseline)?,
                };
                let is_confirmed = (follows_read || !has_guard(Guard::RenewAfterArrival))
                    && baseline.receive_time <= sample.send_time
                    && has_agreement(baseline, sample, self.removed_guard);
                next.is_answered = is_confirmed && state.is_read_stale.is_some();
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a stale read needs two hosts whose clocks stop for the same duration",
                |_, state: &State| {
                    let stopped_ticks = state.follower_clock.stopped_ticks;
                    !state.is_answered
                        || state.is_read_stale == Some(false)
                        || (stopped_ticks > 0 && stopped_ticks == state.replica_clock.stopped_ticks)
                },
            ),
            Property::sometimes("a read is answered after a pause", |_, state: &State| {
                state.is_answered && state.follower_clock.stopped_ticks > 0
            }),
        ]
    }
}
