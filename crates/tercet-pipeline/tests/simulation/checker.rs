//! Compares what the callers saw with what the cluster executed.

use std::collections::{BTreeMap, BTreeSet};

use crate::client::Entry;
use crate::cluster::Cluster;
use crate::library::RetryRule;
use crate::request::{Command, Reply, Request, View};
use crate::scenario::Scenario;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    Repeated(Request),
    /// It took effect after a later write of its caller, or a read or message did before an earlier one.
    Reordered(Request),
    /// It succeeded without taking effect, or the reverse.
    WrongOutcome(Request),
    /// A transaction has executed without its WATCH, or its write without the transaction.
    Unguarded(Request),
    /// It failed in a scenario that allows no error.
    Failed(Request),
    /// The refusal of an earlier call has covered it, in a scenario that does not allow that.
    StaleRefusal(Request),
    /// An application's retry loop would take its transient error for a permanent one.
    UndocumentedError(Request),
    /// Some request has no reply long after the last fault.
    Unanswered,
    /// Pipelines still fail long after the last fault.
    NoRecovery,
}

/// `calls` must be in the order in which they were started.
pub fn check_history(
    scenario: Scenario,
    cluster: &Cluster,
    calls: &[Vec<Entry>],
) -> Result<(), Violation> {
    if let Some(&request) = cluster.unguarded_transactions.first() {
        return Err(Violation::Unguarded(request));
    }
    let library = scenario.library;
    let (mut executed_ids, mut last_writes) = (BTreeSet::new(), BTreeMap::new());
    let writes = cluster.slots.iter().flat_map(|slot| &slot.log);
    for &request in writes.clone().chain(cluster.messages.iter().map(|message| &message.0)) {
        if !executed_ids.insert(request.id) {
            return Err(Violation::Repeated(request));
        }
    }
    for &write in writes {
        if write.command == Command::TornWrite {
            return Err(Violation::Unguarded(write));
        }
        if last_writes.insert((write.caller, write.slot), write.id) > Some(write.id) {
            return Err(Violation::Reordered(write));
        }
    }
    last_writes.clear();
    for (entry, entries) in
        calls.iter().flat_map(|call| call.iter().map(move |entry| (entry, call)))
    {
        let Entry { request, reply, had_stale_refusal, .. } = entry;
        // A call that is repeated after a closed connection can see, or follow, its own first attempt.
        let was_unanswered = entries.iter().any(|entry| entry.was_unanswered);
        // A retry window orders only writes.
        let is_scattered = library.rule == RetryRule::EachOnRandomNode
            && (scenario.is_idle || entries.iter().any(|entry| entry.send_count > 1));
        let (request, reply) = (*request, reply.as_ref().unwrap());
        let last_write = last_writes.get(&(request.caller, request.slot)).copied();
        let is_in_order = match (request.command, reply) {
            (
                Command::Read | Command::LargeRead,
                &Reply::Success(View { last_write: value, log_length }),
            ) => {
                let is_not_newer = |other: &Entry| match other.reply {
                    Some(Reply::Success(view)) if other.request.slot == request.slot => {
                        other.request.id > request.id || view.log_length <= log_length
                    }
                    _ => true,
                };
                let is_current = value < Some(request.id) && entries.iter().all(is_not_newer);
                is_scattered || (value >= last_write && (was_unanswered || is_current))
            }
            (Command::Publish, Reply::Success(_)) => {
                let message = cluster.messages.iter().find(|message| message.0 == request).unwrap();
                last_write.is_none_or(|id| message.1.contains(&id))
            }
            _ => true,
        };
        if !is_in_order {
            return Err(Violation::Reordered(request));
        }
        if matches!(reply, Reply::Error(error) if !library.is_documented(&error.to_string())) {
            return Err(Violation::UndocumentedError(request));
        }
        let is_successful = reply.is_success();
        if !is_successful && *reply != Reply::Null && !scenario.allows_errors {
            return Err(Violation::Failed(request));
        }
        if *had_stale_refusal && !scenario.allows_stale_refusals {
            return Err(Violation::StaleRefusal(request));
        }
        let is_known = is_successful || !(was_unanswered || reply.has_unknown_outcome());
        let has_written = matches!(reply, Reply::Success(_));
        let is_known = is_known && (has_written || !was_unanswered);
        if request.is_write() && is_known && has_written != executed_ids.contains(&request.id) {
            return Err(Violation::WrongOutcome(request));
        }
        if request.is_write() && has_written {
            last_writes.insert((request.caller, request.slot), request.id);
        }
    }
    Ok(())
}
