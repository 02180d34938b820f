//! Read leases across takeovers, restarts, releases and a replica change.
//!
//! Each timer holds its remaining ticks, and all clocks run at the same rate.

use stateright::{Model, Property};

use crate::controller::{Controller, ControllerAction};
use crate::{Epoch, Guard, MAX_EPOCH_COUNT, Parameters, QUORUM_SIZE, REPLICA_COUNT, ReplicaIndex};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    promised_epoch: Epoch,
    lease_ticks: [u8; MAX_EPOCH_COUNT],
    /// For the leases that the replica may have granted before it restarted.
    unknown_lease_ticks: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Claiming,
    Serving,
    Released,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    phase: Phase,
    promises: [bool; REPLICA_COUNT],
    barrier_ticks: u8,
    lease_ticks: [u8; REPLICA_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    epoch: Epoch,
    replica: ReplicaIndex,
    lease_ticks: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    controller: Controller,
    owners: [Owner; MAX_EPOCH_COUNT],
    replicas: [Replica; REPLICA_COUNT],
    /// The one reply that is in flight. The others arrive at once, which gives the longest leases.
    delayed_grant: Option<Grant>,
    has_restarted: bool,
}

impl State {
    fn has_served(&self, epoch: Epoch) -> bool {
        self.owners[epoch as usize].phase != Phase::Claiming
    }

    /// Whether the owner has had the promises that its `EpochStart` needs.
    fn may_have_started(&self, epoch: Epoch) -> bool {
        let promises = self.owners[epoch as usize].promises.iter();
        self.has_served(epoch)
            || promises.filter(|&&has_promised| has_promised).count() >= QUORUM_SIZE
    }

    fn advance_time(&mut self) {
        let owner_timers = self
            .owners
            .iter_mut()
            .flat_map(|owner| owner.lease_ticks.iter_mut().chain([&mut owner.barrier_ticks]));
        let replica_timers = self.replicas.iter_mut().flat_map(|replica| {
            replica.lease_ticks.iter_mut().chain([&mut replica.unknown_lease_ticks])
        });
        let grant_timer = self.delayed_grant.as_mut().map(|grant| &mut grant.lease_ticks);
        for ticks in owner_timers.chain(replica_timers).chain(grant_timer) {
            *ticks = ticks.saturating_sub(1);
        }
    }

    fn deliver_grant(&mut self, grant: Grant) {
        let owner = &mut self.owners[grant.epoch as usize];
        if owner.phase == Phase::Serving {
            let ticks = &mut owner.lease_ticks[grant.replica as usize];
            *ticks = grant.lease_ticks.max(*ticks);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Controller(ControllerAction),
    AdvanceTime,
    Fence(Epoch, ReplicaIndex),
    StartServing(Epoch),
    /// The claimant has a `Released` notice for `released_epoch`.
    IgnoreBarrier {
        epoch: Epoch,
        released_epoch: Epoch,
    },
    GrantLease {
        epoch: Epoch,
        replica: ReplicaIndex,
        is_delayed: bool,
    },
    DeliverDelayedGrant,
    StopServing(Epoch),
    ReleaseLease(Epoch, ReplicaIndex),
    Restart(ReplicaIndex),
}

pub struct LeaseModel {
    pub parameters: Parameters,
    /// The duration of a lease.
    pub lease_ticks: u8,
}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let controller_actions =
            state.controller.list_actions(&self.parameters, |epoch| state.has_served(epoch));
        actions.extend(controller_actions.into_iter().map(Action::Controller));
        actions.extend([Action::AdvanceTime, Action::DeliverDelayedGrant]);
        for epoch in 0..=state.controller.last_epoch {
            let voters = state.controller.get_voters(&self.parameters, epoch).iter();
            match state.owners[epoch as usize].phase {
                Phase::Claiming => {
                    actions.extend(voters.map(|&replica| Action::Fence(epoch, replica)));
                    actions.push(Action::StartServing(epoch));
                    actions.extend(
                        (0..epoch)
                            .map(|released_epoch| Action::IgnoreBarrier { epoch, released_epoch }),
                    );
                }
                // No claim follows the last epoch, so its leases cannot matter.
                _ if epoch + 1 == self.parameters.epoch_count => {}
                Phase::Serving => {
                    for &replica in voters {
                        actions.extend([false, true].map(|is_delayed| Action::GrantLease {
                            epoch,
                            replica,
                            is_delayed,
                        }));
                    }
                    actions.push(Action::StopServing(epoch));
                }
                Phase::Released => {
                    actions.extend(voters.map(|&replica| Action::ReleaseLease(epoch, replica)))
                }
            }
        }
        if self.parameters.has_restart && !state.has_restarted {
            actions.extend(state.controller.get_members().iter().copied().map(Action::Restart));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let has_guard = |guard| self.parameters.has_guard(guard);
        let mut next = *state;
        match action {
            Action::Controller(action) => next.controller.apply_action(action),
            Action::AdvanceTime => next.advance_time(),
            Action::Fence(epoch, index) => {
                let (owner, replica) =
                    (&mut next.owners[epoch as usize], &mut next.replicas[index as usize]);
                if epoch < replica.promised_epoch {
                    return None;
                }
                let first_epoch =
                    if has_guard(Guard::RetainEarlierLeases) { 0 } else { replica.promised_epoch };
                let leases =
                    replica.lease_ticks[first_epoch as usize..epoch as usize].iter().copied();
                owner.barrier_ticks =
                    leases.fold(owner.barrier_ticks.max(replica.unknown_lease_ticks), u8::max);
                owner.promises[index as usize] = true;
                replica.promised_epoch = epoch;
            }
            Action::StartServing(epoch) => {
                let owner = &mut next.owners[epoch as usize];
                if !state.may_have_started(epoch)
                    || (owner.barrier_ticks > 0 && has_guard(Guard::WaitForLeaseBarrier))
                {
                    return None;
                }
                *owner = Owner { phase: Phase::Serving, ..Owner::default() };
            }
            Action::IgnoreBarrier { epoch, released_epoch } => {
                // Stands for "the adopted log ends in a later epoch". The log model shows that it
                // does if that epoch's `EpochStart` has committed, which serving requires.
                let has_later_start =
                    (released_epoch + 1..epoch).any(|later| state.may_have_started(later));
                if !state.may_have_started(epoch)
                    || state.owners[released_epoch as usize].phase != Phase::Released
                    || (has_later_start && has_guard(Guard::CompareReleasedEpoch))
                {
                    return None;
                }
                next.owners[epoch as usize].barrier_ticks = 0;
            }
            Action::GrantLease { epoch, replica, is_delayed } => {
                let grantor = &mut next.replicas[replica as usize];
                if epoch < grantor.promised_epoch && has_guard(Guard::RejectStaleEpoch) {
                    return None;
                }
                // The owner attaches a replica, which fences it, before it can get a grant.
                grantor.promised_epoch = grantor.promised_epoch.max(epoch);
                let lease_ticks = self.lease_ticks + u8::from(!has_guard(Guard::FixLeaseDuration));
                grantor.lease_ticks[epoch as usize] = lease_ticks;
                let grant = Grant { epoch, replica, lease_ticks };
                if is_delayed {
                    next.delayed_grant = Some(grant)
                } else {
                    next.deliver_grant(grant)
                }
            }
            Action::DeliverDelayedGrant => {
                let mut grant = next.delayed_grant.take()?;
                if !has_guard(Guard::CountLeaseFromRequest) {
                    grant.lease_ticks = self.lease_ticks;
                }
                next.deliver_grant(grant);
            }
            Action::StopServing(epoch) => {
                next.owners[epoch as usize] = Owner { phase: Phase::Released, ..Owner::default() };
            }
            Action::ReleaseLease(epoch, replica) => {
                let first_epoch = if has_guard(Guard::ReleaseOneEpoch) { epoch } else { 0 };
                let last_epoch = if has_guard(Guard::ReleaseOneEpoch) {
                    epoch
                } else {
                    state.controller.last_epoch
                };
                next.replicas[replica as usize].lease_ticks
                    [first_epoch as usize..=last_epoch as usize]
                    .fill(0);
            }
            Action::Restart(replica) => {
                let replica = &mut next.replicas[replica as usize];
                replica.lease_ticks.fill(0);
                if has_guard(Guard::AssumeLeaseAfterRestart) {
                    replica.unknown_lease_ticks = self.lease_ticks;
                }
                next.has_restarted = true;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no owner can read once a later one has served",
                |model: &Self, state: &State| {
                    let last_epoch = state.controller.last_epoch;
                    (0..=last_epoch).all(|epoch| {
                        let voters = state.controller.get_voters(&model.parameters, epoch).iter();
                        let lease_count = voters
                            .filter(|&&voter| {
                                state.owners[epoch as usize].lease_ticks[voter as usize] > 0
                            })
                            .count();
                        lease_count < QUORUM_SIZE
                            || !(epoch + 1..=last_epoch).any(|later| state.has_served(later))
                    })
                },
            ),
            Property::sometimes(
                "the last owner serves after every fault",
                |model: &Self, state: &State| {
                    (0..model.parameters.epoch_count).all(|epoch| state.has_served(epoch))
                        && state.has_restarted == model.parameters.has_restart
                        && state.controller.is_change_complete
                            == model.parameters.has_replica_change
                },
            ),
        ]
    }
}
