//! Checks one key group with porcupine-rs.
//!
//! Porcupine needs a deterministic model, so each choice that the server may make becomes an
//! extra event whose position in the order expresses that choice.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};
use smallvec::SmallVec;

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
struct Position {
    connection_index: usize,
    /// The sequence of the connection's previous successful operation in this group, or 0.
    previous_sequence: u32,
}

#[derive(Clone, Debug)]
enum Event<'a> {
    Execute {
        operation: &'a Operation,
        operation_index: usize,
        position: Option<Position>,
    },
    /// If ordered before the `Execute` of an undetermined operation, that operation has no effect.
    Cancel {
        operation_index: usize,
    },
    ExpireSession {
        value: i64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SearchState {
    group: GroupState,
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

    /// Returns whether `event` is legal.
    fn apply_event(&mut self, event: &Event) -> bool {
        match *event {
            Event::Cancel { operation_index } => drop(self.decide_operation(operation_index)),
            Event::ExpireSession { value } => self.group.expire_session(value),
            Event::Execute { operation, operation_index, position } => {
                if operation.outcome == Outcome::Undetermined
                    && !self.decide_operation(operation_index)
                {
                    return true;
                }
                let is_in_order = position
                    .is_none_or(|position| self.advance_connection(position, operation.sequence));
                let mut expected_replies =
                    operation.commands.iter().map(|&command| self.group.apply(command));
                if let Outcome::Success(replies) = &operation.outcome {
                    return is_in_order
                        && replies
                            .iter()
                            .all(|reply| expected_replies.next().as_ref() == Some(reply));
                }
                if is_in_order {
                    expected_replies.for_each(drop);
                }
            }
        }
        true
    }
}

#[derive(Clone)]
struct GroupModel<'a>(PhantomData<&'a ()>);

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

/// Checks `operations`, which belong to one group and are sorted by call time.
pub(super) fn check_group(operations: &[&Operation], config: SearchConfig) -> CheckResult {
    let tolerance = config.clock_tolerance.as_micros() as Timestamp;
    let mut next_positions = HashMap::new();
    let mut events = Vec::new();
    let mut add_event = |call_time, return_time, op| {
        events.push(porcupine_rs::Operation::<GroupModel> {
            client_id: None,
            call_time,
            return_time,
            op,
            metadata: None,
        });
    };
    for (operation_index, &operation) in operations.iter().enumerate() {
        let call_time = operation.call_time;
        let return_time = match operation.outcome {
            Outcome::Success(_) => operation.return_time,
            // If a refused write takes effect, some later reply has no explanation.
            Outcome::Refused(_) => continue,
            _ if !operation.is_write() => continue,
            Outcome::Undetermined => {
                add_event(call_time, operation.return_time, Event::Cancel { operation_index });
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
        for command in &operation.commands {
            if let Command::SetSession { value, ttl_ms } = *command {
                let ttl = Timestamp::from(ttl_ms) * 1000;
                let deadline = return_time.saturating_add(ttl + tolerance);
                if operations
                    .iter()
                    .any(|read| read.call_time > deadline && has_read_session(read, value))
                {
                    return CheckResult::Illegal;
                }
                // A read sent before the deadline may be ordered after it, behind a slow write.
                add_event(
                    call_time + (ttl - tolerance).max(0),
                    Timestamp::MAX,
                    Event::ExpireSession { value },
                );
            }
        }
    }
    check_operations_timeout(&events, config.timeout)
}

fn has_read_session(operation: &Operation, value: i64) -> bool {
    let Outcome::Success(replies) = &operation.outcome else { return false };
    operation
        .commands
        .iter()
        .zip(replies)
        .any(|(command, reply)| *command == Command::GetSession && reply[..] == [Some(value)])
}

/// Returns the operation whose reply first made the illegal history `operations` illegal.
pub(super) fn find_first_illegal<'a>(
    operations: &[&'a Operation],
    config: SearchConfig,
) -> Option<&'a Operation> {
    let mut by_return_time = operations.to_vec();
    by_return_time.sort_by_key(|operation| operation.return_time);
    let index = by_return_time.partition_point(|last| {
        let called = operations.iter().filter(|operation| operation.call_time <= last.return_time);
        let mut prefix: Vec<Operation> = called.map(|&operation| operation.clone()).collect();
        for operation in prefix
            .iter_mut()
            .filter(|operation| operation.is_success() && operation.return_time > last.return_time)
        {
            operation.outcome = Outcome::Unanswered;
        }
        check_group(&prefix.iter().collect::<Vec<_>>(), config) != CheckResult::Illegal
    });
    by_return_time.get(index).copied()
}
