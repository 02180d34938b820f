//! The confirmation of one read, while pauses stop the clocks of its owner and the local replica.
//!
//! The remote replicas are one node, which both the owner and its successor need for a quorum. The
//! clock comparison has a tolerance of 0 ticks.

use stateright::{Model, Property};

use crate::Guard;

pub const LEASE_TICKS: u8 = 2;
pub const MAX_TICKS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Clock {
    pub time: u8,
    pub is_stopped: bool,
    /// Each clock stops at most once.
    pub stopped_ticks: u8,
}

impl Clock {
    pub fn toggle(&mut self) {
        self.is_stopped = !self.is_stopped && self.stopped_ticks == 0;
    }

    pub fn advance(&mut self) {
        *(if self.is_stopped { &mut self.stopped_ticks } else { &mut self.time }) += 1;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Request {
    pub send_time: u8,
    /// Orders it within one tick, as nanoseconds do.
    pub follows_read: bool,
    /// The replica's clock, once it has answered.
    pub replica_time: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sample {
    pub send_time: u8,
    pub receive_time: u8,
    pub replica_time: u8,
}

pub fn has_agreement(baseline: Sample, sample: Sample, removed_guard: Option<Guard>) -> bool {
    let elapsed = sample.replica_time - baseline.replica_time;
    let min_elapsed = sample.send_time - baseline.receive_time;
    let max_elapsed = sample.receive_time - baseline.send_time;
    let is_consistent = (min_elapsed..=max_elapsed).contains(&elapsed);
    elapsed < LEASE_TICKS
        && (removed_guard == Some(Guard::CompareClocks)
            || is_consistent
                && (min_elapsed == max_elapsed || removed_guard == Some(Guard::BoundAnswerDelay)))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    owner_clock: Clock,
    replica_clock: Clock,
    /// How long the remote replicas still honour the lease.
    lease_ticks: u8,
    has_successor: bool,
    /// With the last sample at that moment.
    remote_request: Option<(Request, Option<Sample>)>,
    local_request: Option<Request>,
    last_sample: Option<Sample>,
    /// The send time of the last renewal that a quorum granted, and its baseline.
    renewal: Option<(u8, Option<Sample>)>,
    /// Whether the read is stale, once it has executed.
    is_read_stale: Option<bool>,
    is_answered: bool,
    is_answered_locally: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceTime,
    ToggleOwnerClock,
    ToggleReplicaClock,
    /// Includes its fence. An earlier one would only prevent grants.
    StartSuccessor,
    ExecuteRead,
    SendRemoteRenewal,
    GrantRemoteRenewal,
    ReceiveRemoteGrant,
    SendLocalRenewal,
    GrantLocalRenewal,
    ReceiveLocalGrant,
}

pub struct ConfirmationModel {
    /// The owner and the local replica run on one machine, so their clocks stop together.
    pub has_one_host: bool,
    pub removed_guard: Option<Guard>,
}

impl ConfirmationModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn can_confirm(&self, request: Request) -> bool {
        request.follows_read || !self.has_guard(Guard::RenewAfterArrival)
    }

    fn has_agreement(&self, baseline: Sample, sample: Sample) -> bool {
        has_agreement(baseline, sample, self.removed_guard)
            && (!self.has_one_host || !self.has_guard(Guard::CompareHosts))
    }
}

impl Model for ConfirmationModel {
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
        actions.extend([AdvanceTime, ToggleOwnerClock, StartSuccessor, GrantRemoteRenewal]);
        actions.extend((!self.has_one_host).then_some(ToggleReplicaClock));
        actions.extend((!state.replica_clock.is_stopped).then_some(GrantLocalRenewal));
        if !state.owner_clock.is_stopped {
            actions.extend([
                ExecuteRead,
                SendRemoteRenewal,
                ReceiveRemoteGrant,
                SendLocalRenewal,
                ReceiveLocalGrant,
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, now) = (*state, state.owner_clock.time);
        let has_read = state.is_read_stale.is_some();
        let new_request = Request { send_time: now, follows_read: has_read, replica_time: None };
        match action {
            Action::AdvanceTime if now + state.owner_clock.stopped_ticks < MAX_TICKS => {
                next.owner_clock.advance();
                next.replica_clock.advance();
                next.lease_ticks = state.lease_ticks.saturating_sub(1);
            }
            Action::AdvanceTime => {}
            Action::ToggleOwnerClock => {
                next.owner_clock.toggle();
                next.replica_clock =
                    if self.has_one_host { next.owner_clock } else { next.replica_clock };
            }
            Action::ToggleReplicaClock => next.replica_clock.toggle(),
            Action::StartSuccessor => next.has_successor = state.lease_ticks == 0,
            Action::ExecuteRead => {
                state.renewal.filter(|&(time, _)| !has_read && now < time + LEASE_TICKS)?;
                next.is_read_stale = Some(state.has_successor);
                next.is_answered = !self.has_guard(Guard::ConfirmReads);
            }
            Action::SendRemoteRenewal => {
                next.remote_request = Some((new_request, state.last_sample))
            }
            Action::GrantRemoteRenewal => {
                next.remote_request.as_mut().filter(|_| !state.has_successor)?.0.replica_time =
                    Some(0);
                next.lease_ticks = LEASE_TICKS;
            }
            Action::ReceiveRemoteGrant => {
                let (request, sample) =
                    next.remote_request.take_if(|entry| entry.0.replica_time.is_some())?;
                let baseline = if self.has_guard(Guard::ReadBaselineBeforeRenewal) {
                    sample
                } else {
                    state.last_sample
                };
                next.renewal = Some((request.send_time, baseline));
                next.is_answered = has_read && self.can_confirm(request);
            }
            Action::SendLocalRenewal => next.local_request = Some(new_request),
            Action::GrantLocalRenewal => {
                next.local_request.as_mut()?.replica_time = Some(state.replica_clock.time);
            }
            Action::ReceiveLocalGrant => {
                let request = next.local_request.take()?;
                let sample = Sample {
                    send_time: request.send_time,
                    receive_time: now,
                    replica_time: request.replica_time?,
                };
                let baseline = state.renewal.and_then(|(_, baseline)| baseline);
                next.last_sample = Some(sample);
                next.is_answered = has_read
                    && self.can_confirm(request)
                    && baseline.is_some_and(|baseline| self.has_agreement(baseline, sample));
                next.is_answered_locally = next.is_answered;
            }
        }
        if next.is_answered {
            // Merges the final states that differ only in the owner's memory.
            (next.remote_request, next.local_request, next.last_sample, next.renewal) =
                Default::default();
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a stale read needs two hosts whose clocks stop for the same duration",
                |model: &Self, state: &State| {
                    let is_assumed_impossible = !model.has_one_host
                        && state.is_answered_locally
                        && state.owner_clock.stopped_ticks > 0
                        && state.owner_clock.stopped_ticks == state.replica_clock.stopped_ticks;
                    !state.is_answered
                        || state.is_read_stale == Some(false)
                        || is_assumed_impossible
                },
            ),
            Property::sometimes(
                "a read is answered after a pause",
                |model: &Self, state: &State| {
                    state.is_answered
                        && state.is_answered_locally != model.has_one_host
                        && state.owner_clock.stopped_ticks > 0
                },
            ),
        ]
    }
}
