//! Compares what the callers saw with what the cluster executed.

use std::collections::{BTreeMap, BTreeSet};

use crate::client::Entry;
use crate::cluster::Cluster;
use crate::library::Library;
use crate::request::{Command, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    Repeated(Request),
    /// It took effect after a later write of its caller, or a read or message did before an earlier one.
    Reordered(Request),
    /// It succeeded without taking effect, or the reverse.
    WrongOutcome(Request),
    /// An application's retry loop would take its transient error for a permanent one.
    UndocumentedError(Request),
    /// Some request has no reply long after the last fault.
    Unanswered,
    /// Pipelines still fail long after the last fault.
    NoRecovery,
}

/// A read that a crash left without a reply can see later writes when it is repeated, so `has_crashes`
/// allows that.
pub fn check_history(
    cluster: &Cluster,
    pipelines: &[Vec<Entry>],
    has_crashes: bool,
    library: Library,
) -> Result<(), Violation> {
    let (mut executed_ids, mut last_writes) = (BTreeSet::new(), BTreeMap::new());
    let writes = cluster.slots.iter().flat_map(|slot| &slot.log);
    for &request in writes.clone().chain(cluster.messages.iter().map(|message| &message.0)) {
        if !executed_ids.insert(request.id) {
            return Err(Violation::Repeated(request));
        }
    }
    for &write in writes {
        if last_writes.insert((write.caller, write.slot), write.id) > Some(write.id) {
            return Err(Violation::Reordered(write));
        }
    }
    // Each caller's pipelines are in the order of its requests.
    last_writes.clear();
    for Entry { request, reply, was_unanswered, .. } in pipelines.iter().flatten() {
        let (request, reply) = (*request, reply.as_ref().unwrap());
        let last_write = last_writes.get(&(request.caller, request.slot)).copied();
        let is_in_order = match (request.command, reply) {
            (Command::Read | Command::LargeRead, &Reply::Success(value)) => {
                value >= last_write && (has_crashes || value < Some(request.id))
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
        let is_successful = matches!(reply, Reply::Success(_));
        let is_known = is_successful || !(*was_unanswered || reply.has_unknown_outcome());
        if request.is_write() && is_known && is_successful != executed_ids.contains(&request.id) {
            return Err(Violation::WrongOutcome(request));
        }
        if request.is_write() && is_successful {
            last_writes.insert((request.caller, request.slot), request.id);
        }
    }
    Ok(())
}
