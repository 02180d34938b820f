//! Checks one key group with porcupine-rs.
//!
//! Porcupine needs a deterministic model, so each choice that the server may make becomes an
//! extra event whose position in the order expresses that choice.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::time::Duration;

use porcupine_rs::Model;
use smallvec::SmallVec;

use super::search::find_order;
use crate::history::{Operation, Outcome, Timestamp};
use crate::model::{Command, GroupState};

#[derive(Clone, Copy)]
pub(super) struct SearchConfig {
    pub timeout: Duration,
    /// How early or late a key may expire.
    pub clock_tolerance: Duration,
    /// Whether one connection's operations must take effect in the order sent.
    pub requires_pipeline_order: bool,
}

/// An operation's position in its connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    connection_index: usize,
    /// The sequence of the connection's previous successful operation in this group, or 0.
    previous_sequence: u32,
}

#[derive(Clone, Debug)]
pub(super) enum Event<'a> {
    Execute {
        operation: &'a Operation,
        operation_index: usize,
        position: Option<Position>,
    },
    /// If ordered before the `Execute` of an undetermined operation, that operation has no effect.
    Cancel {
        operation: &'a Operation,
        operation_index: usize,
    },
    ExpireSession {
        value: i64,
    },
}

impl Event<'_> {
    /// Whether the event changes no data in any state in which it is legal.
    pub fn is_read_only(&self) -> bool {
        let Self::Execute {
            operation: Operation { commands, outcome: Outcome::Success(replies), .. },
            ..
        } = self
        else {
            return false;
        };
        commands.iter().zip(replies).all(|(command, reply)| command.is_read_only(reply))
    }

    /// Whether pipeline order applies between the two events.
    pub fn shares_connection(&self, other: &Self) -> bool {
        let get_connection_index = |event: &Self| match event {
            Self::Execute { position, .. } => position.map(|position| position.connection_index),
            _ => None,
        };
        get_connection_index(self).is_some_and(|index| get_connection_index(other) == Some(index))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SearchState {
    pub group: GroupState,
    /// The highest sequence that has taken effect on each connection.
    last_sequences: SmallVec<[u32; 16]>,
    /// The undetermined operations of which exactly one event has been ordered. Sorted.
    decided_indexes: SmallVec<[usize; 2]>,
}

impl SearchState {
    /// Returns whether this is the first of the two events of an undetermined operation.
    fn decide_operation(&mut self, operation_index: usize) -> bool {
        let position = self.decided_indexes.binary_search(&operation_index);
        match position {
            Ok(position) => drop(self.decided_indexes.remove(position)),
            Err(position) => self.decided_indexes.insert(position, operation_index),
        }
        position.is_err()
    }

    /// Returns whether the previous operation has taken effect, and no later one. The first
    /// condition follows from the second, but testing it early prunes an exponential search.
    fn advance_connection(&mut self, position: Position, sequence: u32) -> bool {
        let Position { connection_index, previous_sequence } = position;
        self.last_sequences.resize(self.last_sequences.len().max(connection_index + 1), 0);
        let last_sequence = &mut self.last_sequences[connection_index];
        let is_in_order = (previous_sequence..sequence).contains(last_sequence);
        if is_in_order {
            *last_sequence = sequence;
        }
        is_in_order
    }

    /// Returns whether `event` is the second event of an undetermined operation.
    pub fn is_decided(&self, event: &Event) -> bool {
        matches!(event, Event::Execute { operation_index, .. } | Event::Cancel { operation_index, .. } if self.decided_indexes.contains(operation_index))
    }

    /// Returns whether `event` is a successful operation whose replies agree with the data.
    pub fn matches_replies(&self, event: &Event) -> bool {
        matches!(event, Event::Execute { operation, .. } if execute_operation(&mut self.group.clone(), operation))
    }

    /// Returns the state after `event`, if it is legal.
    pub fn try_event(&self, event: &Event) -> Option<Self> {
        let mut state = self.clone();
        state.apply_event(event).then_some(state)
    }

    /// Returns whether `event` is legal.
    fn apply_event(&mut self, event: &Event) -> bool {
        match *event {
            Event::Cancel { operation_index, .. } => drop(self.decide_operation(operation_index)),
            Event::ExpireSession { value } => self.group.expire_session(value),
            Event::Execute { operation, operation_index, position } => {
                if operation.outcome == Outcome::Undetermined
                    && !self.decide_operation(operation_index)
                {
                    return true;
                }
                let is_in_order = position
                    .is_none_or(|position| self.advance_connection(position, operation.sequence));
                let has_expected_replies =
                    is_in_order && execute_operation(&mut self.group, operation);
                return has_expected_replies || !operation.is_success();
            }
        }
        true
    }
}

/// Applies `operation`, and returns whether it succeeded with the expected replies.
fn execute_operation(group: &mut GroupState, operation: &Operation) -> bool {
    let expected = operation.commands.iter().map(|&command| group.apply(command)).collect();
    operation.outcome == Outcome::Success(expected)
}

#[derive(Clone)]
pub(super) struct GroupModel<'a>(PhantomData<&'a ()>);

impl<'a> Model for GroupModel<'a> {
    type State = SearchState;
    type Op = Event<'a>;
    type Metadata = ();

    fn init() -> SearchState {
        SearchState::default()
    }

    fn step(state: &SearchState, event: &Event) -> (bool, SearchState) {
        let mut state = state.clone();
        (state.apply_event(event), state)
    }
}

pub(super) type TimedEvent<'a> = porcupine_rs::Operation<GroupModel<'a>>;

pub(super) enum GroupResult<'a> {
    Linearizable,
    /// Holds the earliest reply that no order explains.
    Illegal(&'a Operation),
    TimedOut,
}

/// Checks `operations`, which belong to one group and are sorted by call time.
pub(super) fn check_group<'a>(
    operations: &[&'a Operation],
    config: SearchConfig,
) -> GroupResult<'a> {
    if let Some(read) = find_read_after_expiry(operations, config) {
        return GroupResult::Illegal(read);
    }
    let mut events = build_events(operations, config);
    let order = match find_order(&events, config.timeout) {
        Ok(order) => order,
        Err(result) => return result,
    };
    narrow_intervals(&mut events, &order);
    assert!(
        porcupine_rs::check_operations(&events),
        "porcupine rejects the order {order:?} of {operations:?}"
    );
    GroupResult::Linearizable
}

/// Shrinks each event's interval to a point inside it, in the sequence `order`. A narrower history
/// has no new linearizations, so a wrong `order` cannot make an illegal history pass.
fn narrow_intervals(events: &mut [TimedEvent], order: &[usize]) {
    let scale = events.len() as Timestamp;
    for event in events.iter_mut() {
        event.call_time *= scale;
        event.return_time = event.return_time.saturating_mul(scale).saturating_add(scale - 1);
    }
    let mut time = Timestamp::MIN;
    for &index in order {
        let event = &mut events[index];
        time = (time + 1).clamp(event.call_time, event.return_time);
        (event.call_time, event.return_time) = (time, time);
    }
}

/// Returns the events of `operations`, sorted by call time.
fn build_events<'a>(operations: &[&'a Operation], config: SearchConfig) -> Vec<TimedEvent<'a>> {
    let mut next_positions = HashMap::new();
    let mut events = Vec::new();
    let mut add_event = |call_time, return_time, op| {
        events.push(TimedEvent { client_id: None, call_time, return_time, op, metadata: None });
    };
    for (operation_index, &operation) in operations.iter().enumerate() {
        let call_time = operation.call_time;
        let return_time = match operation.outcome {
            Outcome::Success(_) => operation.return_time,
            // If a refused write takes effect, some later reply has no explanation.
            Outcome::Refused(_) => continue,
            _ if !operation.is_write() => continue,
            Outcome::Undetermined => {
                add_event(
                    call_time,
                    operation.return_time,
                    Event::Cancel { operation, operation_index },
                );
                operation.return_time
            }
            // Ordering the write after the final read is equivalent to never executing it.
            Outcome::Unanswered | Outcome::Invalid(_) => Timestamp::MAX,
        };
        let first_position =
            Position { connection_index: next_positions.len(), previous_sequence: 0 };
        let next_position = next_positions.entry(operation.connection_id).or_insert(first_position);
        let position = config.requires_pipeline_order.then_some(*next_position);
        if operation.is_success() {
            next_position.previous_sequence = operation.sequence;
        }
        add_event(call_time, return_time, Event::Execute { operation, operation_index, position });
        for (value, ttl) in list_session_writes(operation) {
            let earliest_time =
                call_time + ttl.saturating_sub(config.clock_tolerance).as_micros() as Timestamp;
            // A read sent before the deadline may be ordered after it, behind a slow write, so the
            // latest time is enforced by `find_read_after_expiry` instead.
            add_event(earliest_time, Timestamp::MAX, Event::ExpireSession { value });
        }
    }
    events.sort_by_key(|event| event.call_time);
    events
}

fn list_session_writes(operation: &Operation) -> impl Iterator<Item = (i64, Duration)> {
    operation.commands.iter().filter_map(|command| match *command {
        Command::SetSession { value, ttl_ms } => {
            Some((value, Duration::from_millis(ttl_ms.into())))
        }
        _ => None,
    })
}

/// Returns a read that was sent after a session's deadline and still saw it.
fn find_read_after_expiry<'a>(
    operations: &[&'a Operation],
    config: SearchConfig,
) -> Option<&'a Operation> {
    operations.iter().find_map(|write| {
        list_session_writes(write).filter(|_| write.outcome != Outcome::Unanswered).find_map(
            |(value, ttl)| {
                let deadline =
                    write.return_time + (ttl + config.clock_tolerance).as_micros() as Timestamp;
                operations
                    .iter()
                    .copied()
                    .find(|read| read.call_time > deadline && has_read_session(read, value))
            },
        )
    })
}

/// `GetSession` is the only command whose reply depends on the session.
fn has_read_session(operation: &Operation, value: i64) -> bool {
    let Outcome::Success(replies) = &operation.outcome else { return false };
    operation
        .commands
        .iter()
        .zip(replies)
        .any(|(command, reply)| *command == Command::GetSession && reply[..] == [Some(value)])
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::history::{GroupId, Method};

    fn generate_command(rng: &mut SmallRng) -> Command {
        use Command::*;
        let value = rng.random_range(1..1 << 30);
        let commands = [
            GetRegister,
            SetRegister(value),
            SetRegisterIfAbsent(value),
            TakeRegister,
            SetDeadline(value),
            GetSession,
            SetSession { value, ttl_ms: 1 },
            PushList(value),
            PopList,
            SetField(0, value),
            DeleteField(0),
        ];
        commands[rng.random_range(0..commands.len())]
    }

    /// Returns the history of a server that occasionally drops or reorders an operation.
    fn generate_history(rng: &mut SmallRng) -> Vec<Operation> {
        let mut state = GroupState::default();
        let generate_operation = |index: Timestamp| {
            let commands: crate::history::Commands =
                (0..rng.random_range(1..=2)).map(|_| generate_command(rng)).collect();
            let mut next_state = state.clone();
            let success = Outcome::Success(
                commands.iter().map(|&command| next_state.apply(command)).collect(),
            );
            let (outcome, effect_probability) = match rng.random_range(0..8) {
                0 => (Outcome::Unanswered, 0.5),
                1 => (Outcome::Undetermined, 0.5),
                _ => (success, 0.9),
            };
            if rng.random_bool(effect_probability) {
                state = next_state;
            }
            if let [Some(value)] = state.apply(Command::GetSession)[..]
                && rng.random_bool(0.3)
            {
                state.expire_session(value);
            }
            let call_time = 1000 + 300 * index - rng.random_range(0..900);
            Operation {
                group: GroupId { slot: 0, generation: 0 },
                method: Method::Multi,
                commands,
                node_index: 0,
                connection_id: rng.random_range(0..4),
                sequence: (call_time * 16 + index) as u32,
                call_time,
                return_time: 1000 + 300 * index + rng.random_range(0..900),
                outcome,
            }
        };
        let mut operations: Vec<_> = (0..12).map(generate_operation).collect();
        operations.sort_by_key(|operation| operation.sequence);
        operations
    }

    #[test]
    fn search_agrees_with_unaided_porcupine() {
        let mut legal_count = 0;
        for seed in 0..5000 {
            let operations = generate_history(&mut SmallRng::seed_from_u64(seed));
            let config = SearchConfig {
                timeout: Duration::MAX,
                clock_tolerance: Duration::ZERO,
                requires_pipeline_order: seed % 4 != 0,
            };
            let events = build_events(&operations.iter().collect::<Vec<_>>(), config);
            let is_legal = porcupine_rs::check_operations(&events);
            assert_eq!(find_order(&events, config.timeout).is_ok(), is_legal, "seed {seed}");
            legal_count += u32::from(is_legal);
        }
        assert!((1000..4000).contains(&legal_count), "legal_count {legal_count} is unbalanced");
    }
}
