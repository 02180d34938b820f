//! Fencing, tail recovery, disk rollback and replica change.

use std::fmt;

use stateright::{Model, Property};

use crate::controller::{Controller, ControllerAction};
use crate::{Epoch, Guard, MAX_EPOCH_COUNT, Parameters, QUORUM_SIZE, REPLICA_COUNT, ReplicaIndex};

const MAX_LOG_LENGTH: usize = 7;

/// The epoch of each record. With its index, that identifies the record.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Log {
    epochs: [Epoch; MAX_LOG_LENGTH],
    length: u8,
}

impl Log {
    fn as_slice(&self) -> &[Epoch] {
        &self.epochs[..self.length as usize]
    }

    fn get_last_epoch(&self) -> Option<Epoch> {
        self.as_slice().last().copied()
    }

    fn push(&mut self, epoch: Epoch) {
        self.epochs[self.length as usize] = epoch;
        self.length += 1;
    }

    fn truncate(&mut self, length: u8) {
        self.epochs[length as usize..].fill(0);
        self.length = length;
    }

    fn count_common_records(&self, other: &Self) -> u8 {
        let pairs = self.as_slice().iter().zip(other.as_slice());
        pairs.take_while(|(left, right)| left == right).count() as u8
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_slice().fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    promised_epoch: Epoch,
    log: Log,
    /// The last epoch whose history the replica received.
    attached_epoch: Option<Epoch>,
    is_unverified: bool,
    /// The log length at which an unverified, attached replica has caught up.
    verification_length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Fencing {
        best_log: Log,
        best_position: (Option<Epoch>, u8),
        /// The `is_unverified` of each replica that has promised.
        promises: [Option<bool>; REPLICA_COUNT],
    },
    Writing(Writer),
}

impl Default for Owner {
    fn default() -> Self {
        Self::Fencing {
            best_log: Log::default(),
            best_position: (None, 0),
            promises: [None; REPLICA_COUNT],
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    log: Log,
    /// The length of the log up to and including `EpochStart`.
    start_length: u8,
    committed_length: u8,
    acknowledged_lengths: [u8; REPLICA_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    controller: Controller,
    owners: [Owner; MAX_EPOCH_COUNT],
    replicas: [Replica; REPLICA_COUNT],
    write_count: u8,
    has_restarted: bool,
}

impl State {
    fn get_writer(&self, epoch: Epoch) -> Option<&Writer> {
        match &self.owners[epoch as usize] {
            Owner::Writing(writer) => Some(writer),
            Owner::Fencing { .. } => None,
        }
    }

    fn is_serving(&self, epoch: Epoch) -> bool {
        self.get_writer(epoch).is_some_and(|writer| writer.committed_length >= writer.start_length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Controller(ControllerAction),
    Fence {
        epoch: Epoch,
        replica: ReplicaIndex,
        is_reply_lost: bool,
    },
    AdoptLog(Epoch),
    WriteRecord(Epoch),
    Attach(Epoch, ReplicaIndex),
    /// The replica gets its next record, from the owner or from a peer.
    AppendRecord(Epoch, ReplicaIndex),
    RollBack {
        replica: ReplicaIndex,
        length: u8,
    },
}

pub struct LogModel(pub Parameters);

impl LogModel {
    fn accept_epoch(&self, replica: &mut Replica, epoch: Epoch) -> Option<()> {
        let is_accepted =
            epoch >= replica.promised_epoch || !self.0.has_guard(Guard::RejectStaleEpoch);
        replica.promised_epoch = replica.promised_epoch.max(epoch);
        is_accepted.then_some(())
    }

    fn get_position(&self, replica: &Replica) -> (Option<Epoch>, u8) {
        let epoch = match self.0.removed_guard {
            Some(Guard::CompareEpochs) => None,
            Some(Guard::CompareRecords) => replica.attached_epoch,
            _ => replica.log.get_last_epoch(),
        };
        (epoch, replica.log.length)
    }

    /// Applies `update` to a replica that accepts `epoch`, then delivers its acknowledgement.
    /// Committing as early as possible is the worst case for safety.
    fn update_replica(
        &self,
        state: &mut State,
        epoch: Epoch,
        index: ReplicaIndex,
        update: impl FnOnce(&mut Writer, &mut Replica) -> Option<()>,
    ) -> Option<()> {
        let Owner::Writing(writer) = &mut state.owners[epoch as usize] else { return None };
        let replica = &mut state.replicas[index as usize];
        self.accept_epoch(replica, epoch)?;
        update(writer, replica)?;
        let lacks_start =
            replica.log.length < writer.start_length && self.0.has_guard(Guard::RequireEpochStart);
        if lacks_start || replica.log.length < replica.verification_length {
            return Some(());
        }
        (replica.is_unverified, replica.verification_length) = (false, 0);
        writer.acknowledged_lengths[index as usize] = replica.log.length.min(writer.log.length);
        let mut lengths = [0; REPLICA_COUNT];
        for &voter in state.controller.get_voters(&self.0, epoch) {
            lengths[voter as usize] = writer.acknowledged_lengths[voter as usize];
        }
        lengths.sort_unstable();
        writer.committed_length = writer.committed_length.max(lengths[REPLICA_COUNT - QUORUM_SIZE]);
        Some(())
    }
}

impl Model for LogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let controller_actions =
            state.controller.list_actions(&self.0, |epoch| state.is_serving(epoch));
        actions.extend(controller_actions.into_iter().map(Action::Controller));
        for epoch in 0..=state.controller.last_epoch {
            actions.extend([Action::AdoptLog(epoch), Action::WriteRecord(epoch)]);
            for &replica in state.controller.get_voters(&self.0, epoch) {
                actions.extend(match state.get_writer(epoch) {
                    None => [false, true].map(|is_reply_lost| Action::Fence {
                        epoch,
                        replica,
                        is_reply_lost,
                    }),
                    Some(_) => {
                        [Action::Attach(epoch, replica), Action::AppendRecord(epoch, replica)]
                    }
                });
            }
        }
        if self.0.has_restart && !state.has_restarted {
            for &replica in state.controller.get_members() {
                let lengths = 0..=state.replicas[replica as usize].log.length;
                actions.extend(lengths.map(|length| Action::RollBack { replica, length }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Controller(action) => next.controller.apply_action(action),
            Action::Fence { epoch, replica: index, is_reply_lost } => {
                let replica = &mut next.replicas[index as usize];
                self.accept_epoch(replica, epoch)?;
                if let Owner::Fencing { best_log, best_position, promises } =
                    &mut next.owners[epoch as usize]
                    && !is_reply_lost
                {
                    promises[index as usize] = Some(replica.is_unverified);
                    if self.get_position(replica) > *best_position {
                        (*best_log, *best_position) = (replica.log, self.get_position(replica));
                    }
                }
            }
            Action::AdoptLog(epoch) => {
                let owner = &mut next.owners[epoch as usize];
                let Owner::Fencing { best_log: mut log, promises, .. } = *owner else {
                    return None;
                };
                let verified_count =
                    promises.iter().filter(|&&promise| promise == Some(false)).count();
                if verified_count < QUORUM_SIZE && promises.iter().flatten().count() <= QUORUM_SIZE
                {
                    return None;
                }
                log.push(epoch);
                *owner =
                    Owner::Writing(Writer { log, start_length: log.length, ..Writer::default() });
            }
            Action::WriteRecord(epoch) => match &mut next.owners[epoch as usize] {
                Owner::Writing(writer)
                    if state.is_serving(epoch) && state.write_count < self.0.write_count =>
                {
                    writer.log.push(epoch);
                    next.write_count += 1;
                }
                _ => return None,
            },
            Action::Attach(epoch, index) => {
                self.update_replica(&mut next, epoch, index, |writer, replica| {
                    replica.attached_epoch = Some(epoch);
                    if self.0.has_guard(Guard::TruncateDivergentTail) {
                        replica.log.truncate(replica.log.count_common_records(&writer.log));
                    }
                    if self.0.has_guard(Guard::ResetAcknowledgements) {
                        writer.acknowledged_lengths[index as usize] = 0;
                    }
                    if replica.is_unverified {
                        replica.verification_length =
                            writer.start_length.max(writer.committed_length);
                    }
                    Some(())
                })?
            }
            Action::AppendRecord(epoch, index) => {
                self.update_replica(&mut next, epoch, index, |writer, replica| {
                    replica.log.push(*writer.log.as_slice().get(replica.log.length as usize)?);
                    (replica.attached_epoch == Some(epoch)).then_some(())
                })?
            }
            Action::RollBack { replica, length } => {
                let replica = &mut next.replicas[replica as usize];
                replica.log.truncate(length);
                *replica = Replica { log: replica.log, ..Replica::default() };
                replica.is_unverified = self.0.has_guard(Guard::VerifyRestartedReplica);
                if self.0.has_guard(Guard::RestorePromise) {
                    replica.promised_epoch = state.controller.last_epoch;
                }
                next.has_restarted = true;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // This is P1, and P3 for a commit that happens after the later claim.
            Property::always("later owners hold every committed record", |_, state: &State| {
                let list_writers = |first| {
                    (first..=state.controller.last_epoch)
                        .filter_map(|epoch| Some((epoch, state.get_writer(epoch)?)))
                };
                list_writers(0).all(|(epoch, earlier)| {
                    list_writers(epoch + 1).all(|(_, later)| {
                        earlier.log.count_common_records(&later.log) >= earlier.committed_length
                    })
                })
            }),
            Property::always("no log mixes two histories", |_, state: &State| {
                state.replicas.iter().all(|Replica { log, .. }| {
                    let writer = log.get_last_epoch().and_then(|epoch| state.get_writer(epoch));
                    writer.is_none_or(|writer| log.count_common_records(&writer.log) == log.length)
                })
            }),
            Property::sometimes(
                "the last owner serves after every fault",
                |model: &Self, state: &State| {
                    state.is_serving(model.0.epoch_count - 1)
                        && state.write_count == model.0.write_count
                        && state.has_restarted == model.0.has_restart
                        && state.controller.is_change_complete == model.0.has_replica_change
                },
            ),
        ]
    }
}
