//! Compares what a caller was told with the stored lists. Each write appends a unique ID to a list.

use std::collections::HashMap;
use std::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// An acknowledged write is not stored.
    Lost,
    /// An acknowledged write is stored ahead of one that its caller had sent earlier.
    Reordered,
    /// A write is stored twice.
    Repeated,
    /// A transaction is stored although its guard had changed.
    Unguarded,
    /// A transaction is stored although its caller was told that its guard had changed.
    AppliedAfterAbort,
    /// Only a part of a transaction is stored.
    Torn,
    /// A reply contradicts the stored data.
    WrongReply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// With the length of the list that the reply stated.
    Acknowledged(usize),
    Aborted,
    /// After a retry by its library, no error shows that a write was not executed.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub enum Constraint {
    None,
    /// The ID that the caller read from the guard, which holds the list's last element.
    Guard(u64),
    /// The ID of the preceding write of its transaction.
    Transaction(u64),
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub id: u64,
    pub outcome: Outcome,
    pub constraint: Constraint,
    pub reply_time: Instant,
}

/// `writes` are those of one caller to the list `stored_ids`, in the order of its calls.
pub fn find_violations(writes: &[Write], stored_ids: &[u64]) -> Vec<(Violation, Write)> {
    let mut indexes_by_id = HashMap::<u64, Vec<usize>>::new();
    (stored_ids.iter().zip(0..))
        .for_each(|(&id, index)| indexes_by_id.entry(id).or_default().push(index));
    let get_indexes = |id| indexes_by_id.get(&id).map_or(&[][..], Vec::as_slice);
    let (mut violations, mut previous_index) = (Vec::new(), None);
    for write in writes {
        let indexes = get_indexes(write.id);
        let mut check = |violation, is_violated| {
            violations.extend(bool::then_some(is_violated, (violation, *write)));
        };
        check(Violation::Repeated, indexes.len() > 1);
        match write.outcome {
            Outcome::Acknowledged(_) if indexes.is_empty() => check(Violation::Lost, true),
            Outcome::Acknowledged(length) => {
                check(Violation::WrongReply, !indexes.contains(&length.wrapping_sub(1)));
                check(Violation::Reordered, previous_index > Some(indexes[0]));
                previous_index = Some(indexes[0]);
            }
            Outcome::Aborted => check(Violation::AppliedAfterAbort, !indexes.is_empty()),
            Outcome::Unknown => {}
        }
        let follows_id = |id, index: &usize| stored_ids[..*index].last() == Some(&id);
        match write.constraint {
            Constraint::None => {}
            // A second copy is already reported.
            Constraint::Guard(id) => check(
                Violation::Unguarded,
                indexes.first().is_some_and(|index| !follows_id(id, index)),
            ),
            Constraint::Transaction(id) => check(
                Violation::Torn,
                indexes.len() != get_indexes(id).len()
                    || !indexes.iter().all(|index| follows_id(id, index)),
            ),
        }
    }
    violations
}

#[test]
fn each_violation_is_found() {
    use Outcome::*;
    let make_write =
        |id, outcome, constraint| Write { id, outcome, constraint, reply_time: Instant::now() };
    let writes = [
        make_write(1, Acknowledged(1), Constraint::None),
        make_write(2, Acknowledged(2), Constraint::Guard(1)),
        make_write(3, Aborted, Constraint::Guard(2)),
        make_write(4, Unknown, Constraint::None),
        make_write(5, Unknown, Constraint::Transaction(4)),
    ];
    let cases: [(&[u64], &[Violation]); 9] = [
        (&[1, 2], &[]),
        (&[1, 2, 4, 5], &[]),
        (&[1], &[Violation::Lost]),
        (&[1, 2, 2], &[Violation::Repeated]),
        (&[1, 2, 3], &[Violation::AppliedAfterAbort]),
        (&[1, 2, 4], &[Violation::Torn]),
        (&[1, 2, 4, 9, 5], &[Violation::Torn]),
        (&[1, 9, 2], &[Violation::Unguarded, Violation::WrongReply]),
        (&[2, 1], &[Violation::Reordered, Violation::Unguarded, Violation::WrongReply]),
    ];
    for (stored_ids, expected) in cases {
        let violations = find_violations(&writes, stored_ids);
        let kinds = std::collections::BTreeSet::from_iter(violations.iter().map(|(kind, _)| *kind));
        assert_eq!(Vec::from_iter(kinds), expected, "{stored_ids:?}");
    }
}
