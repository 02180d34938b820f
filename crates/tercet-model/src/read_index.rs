//! Reads at a follower, which asks the owner for a read index and gets the records from a replica.
//!
//! The other models show that a claimant adopts every record that two replicas hold, and that no
//! owner is confirmed once a later one serves. This one assumes both. Each record is one write.

use stateright::{Model, Property};

use crate::{Epoch, Guard};

const MAX_FIRST_LENGTH: u8 = 2;
const FOLLOWER_READ_COUNT: u8 = 2;

/// A prefix of the log of the owner of `epoch`, which is the epoch of its last record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Position {
    epoch: Epoch,
    length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    length: u8,
    /// Two replicas hold this many records. Their acknowledgements may be in flight.
    stored_length: u8,
    /// The owner answers reads with this version.
    committed_length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Probe {
    Sent,
    /// The owner has read its position, and waits for a confirmation.
    Received(Position),
    Answered(Position),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    /// `visible_length` at its arrival.
    min_length: u8,
    is_probed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    owners: [Owner; 2],
    /// Set once the second owner has fenced the first. Its `EpochStart` follows this many records.
    adopted_length: Option<u8>,
    /// The first owner's lease has ended, and the second serves.
    has_takeover: bool,
    /// The log from which the follower has pulled, at any earlier time and up to its uncommitted end.
    replica_log: Position,
    table: Position,
    probe: Option<Probe>,
    read: Option<Read>,
    answered_count: u8,
    /// The latest write that any reply has acknowledged or shown.
    visible_length: u8,
    /// The most records of the first owner that any reply has shown.
    visible_first_length: u8,
    has_stale_read: bool,
}

impl State {
    fn get_position(&self, epoch: Epoch, length: u8) -> Position {
        let has_start = self.adopted_length.is_some_and(|adopted| length > adopted);
        Position { epoch: if has_start { epoch } else { 0 }, length }
    }

    fn count_first_records(&self, position: Position) -> u8 {
        self.adopted_length.filter(|_| position.epoch == 1).unwrap_or(position.length)
    }

    fn is_prefix(&self, prefix: Position, log: Position) -> bool {
        prefix.length <= log.length && self.get_position(log.epoch, prefix.length) == prefix
    }

    fn is_confirmed(&self, epoch: Epoch) -> bool {
        self.has_takeover == (epoch == 1)
    }

    fn record_reply(&mut self, position: Position, min_length: u8) {
        self.has_stale_read |= position.length < min_length;
        // An `EpochStart` record changes no key.
        let first_length = self.count_first_records(position);
        let is_start = position.epoch == 1 && position.length == first_length + 1;
        self.visible_length = self.visible_length.max(position.length - u8::from(is_start));
        self.visible_first_length = self.visible_first_length.max(first_length);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    WriteRecord(Epoch),
    StoreRecord(Epoch),
    CommitRecord(Epoch),
    /// A read, or the acknowledgement of a write.
    ReplyAtOwner(Epoch),
    AdoptLog {
        length: u8,
    },
    StartServing,
    /// The follower's replica gets a prefix of an owner's log.
    CopyLog {
        epoch: Epoch,
        length: u8,
    },
    /// The replica's stream delivers a record that an owner has committed.
    StreamRecord(Epoch),
    PullRecord,
    ReceiveRead,
    SendProbe,
    ReceiveProbe(Epoch),
    ConfirmProbe,
    AnswerRead,
}

pub struct ReadIndexModel {
    pub removed_guard: Option<Guard>,
}

impl ReadIndexModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn receive_probe(&self, state: &State, epoch: Epoch) -> Option<Position> {
        let owner = state.owners[usize::from(epoch)];
        let has_start = owner.committed_length > state.adopted_length.unwrap_or(u8::MAX);
        let is_recovered = match self.has_guard(Guard::ProbeServingOwner) {
            true => state.has_takeover,
            false => has_start,
        };
        let length = match self.has_guard(Guard::ReportCommitPosition) {
            true => owner.committed_length,
            false => owner.stored_length,
        };
        (state.probe? == Probe::Sent && (epoch == 0 || is_recovered))
            .then(|| state.get_position(epoch, length))
    }

    fn answer_read(&self, state: &mut State) -> Option<()> {
        let (read, Probe::Answered(index)) = (state.read.take()?, state.probe?) else {
            return None;
        };
        let violations = [
            (Guard::ProbeAfterArrival, !read.is_probed),
            (Guard::ReachReadIndex, state.table.length < index.length),
            (Guard::StopAtReadIndex, state.table.length > index.length),
        ];
        if violations.iter().any(|&(guard, is_violated)| is_violated && self.has_guard(guard)) {
            return None;
        }
        state.record_reply(state.table, read.min_length);
        state.answered_count += 1;
        Some(())
    }
}

impl Model for ReadIndexModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for epoch in 0..=Epoch::from(state.adopted_length.is_some()) {
            let actions_of_owner =
                [WriteRecord, StoreRecord, CommitRecord, ReplyAtOwner, StreamRecord, ReceiveProbe];
            actions.extend(actions_of_owner.map(|create_action| create_action(epoch)));
            let lengths = 0..=state.owners[usize::from(epoch)].length;
            actions.extend(lengths.map(|length| CopyLog { epoch, length }));
        }
        if state.adopted_length.is_none() {
            let Owner { stored_length, length, .. } = state.owners[0];
            actions.extend((stored_length..=length).map(|length| AdoptLog { length }));
        }
        actions.extend([
            StartServing,
            PullRecord,
            ReceiveRead,
            SendProbe,
            ConfirmProbe,
            AnswerRead,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::WriteRecord(epoch) => {
                let max_length = match epoch {
                    0 => MAX_FIRST_LENGTH,
                    _ => state.adopted_length.filter(|_| state.has_takeover)? + 2,
                };
                let owner = &mut next.owners[usize::from(epoch)];
                owner.length = max_length.min(owner.length + 1);
            }
            Action::StoreRecord(epoch) => {
                let owner = &mut next.owners[usize::from(epoch)];
                (epoch == 1 || state.adopted_length.is_none()).then_some(())?;
                let min_length = state.adopted_length.unwrap_or(0);
                owner.stored_length = owner.length.min(owner.stored_length.max(min_length) + 1);
            }
            Action::CommitRecord(epoch) => {
                let owner = &mut next.owners[usize::from(epoch)];
                owner.committed_length = owner.stored_length;
            }
            Action::ReplyAtOwner(epoch) => {
                state.is_confirmed(epoch).then_some(())?;
                let length = state.owners[usize::from(epoch)].committed_length;
                next.record_reply(state.get_position(epoch, length), state.visible_length);
            }
            Action::AdoptLog { length } => {
                (next.adopted_length, next.owners[1].length) = (Some(length), length + 1);
            }
            Action::StartServing => next.has_takeover |= state.owners[1].committed_length > 0,
            Action::CopyLog { epoch, length } => {
                next.replica_log = state.get_position(epoch, length);
            }
            Action::StreamRecord(epoch) => {
                let length = state.owners[usize::from(epoch)].committed_length;
                next.table = state.get_position(epoch, state.table.length + 1);
                let is_committed = state.is_prefix(next.table, state.get_position(epoch, length));
                (is_committed && state.is_prefix(state.table, next.table)).then_some(())?;
            }
            Action::PullRecord => {
                let Probe::Answered(index) = state.probe? else { return None };
                (state.table.length < index.length.min(state.replica_log.length)).then_some(())?;
                next.table = state.get_position(state.replica_log.epoch, state.table.length + 1);
                (next.table.epoch == index.epoch || !self.has_guard(Guard::PullFromIndexEpoch))
                    .then_some(())?;
            }
            Action::ReceiveRead => {
                (state.read.is_none() && state.answered_count < FOLLOWER_READ_COUNT)
                    .then_some(())?;
                next.read = Some(Read { min_length: state.visible_length, is_probed: false });
            }
            Action::SendProbe => {
                next.probe = Some(Probe::Sent);
                next.read = state.read.map(|read| Read { is_probed: true, ..read });
            }
            Action::ReceiveProbe(epoch) => {
                next.probe = Some(Probe::Received(self.receive_probe(state, epoch)?));
            }
            Action::ConfirmProbe => {
                let Probe::Received(index) = state.probe? else { return None };
                let is_deposed = index.epoch == 0 && state.has_takeover;
                (!is_deposed || !self.has_guard(Guard::ConfirmProbes)).then_some(())?;
                next.probe = Some(Probe::Answered(index));
            }
            Action::AnswerRead => self.answer_read(&mut next)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a read sees all that earlier replies showed", |_, state: &State| {
                !state.has_stale_read
            }),
            Property::always("the follower has only committed records", |_, state: &State| {
                let first_length = state.count_first_records(state.table);
                let kept_length = state.adopted_length.unwrap_or(state.owners[0].stored_length);
                first_length.max(state.visible_first_length) <= kept_length
            }),
            Property::sometimes("the follower shows both owners' writes", |_, state: &State| {
                state.answered_count == FOLLOWER_READ_COUNT
                    && state.table == Position { epoch: 1, length: MAX_FIRST_LENGTH + 2 }
            }),
        ]
    }
}
