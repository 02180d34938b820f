//! Requests the read indexes and missing keys of a replica read, and of the rest of its pipeline.

use std::sync::Arc;
use std::task::Waker;

use tercet_commands::{CommandFlags, CommandSpec, resolve_command};
use tercet_log::Slot;
use tercet_residency::Follower;
use tercet_resp::RequestParser;

use crate::execution::find_missing_keys;
use crate::node::Node;
use crate::residency::ReplicaFetchStatus;
use crate::session::SessionState;

/// Bounds the time that one turn looks ahead in a pipeline.
const MAX_SCANNED_BYTES: usize = 64 << 10;
/// Of one read, and of the rest of its pipeline.
const MAX_FETCH_COUNT: usize = 128;

/// Calls `visit` for the leading requests of `input` that read a slot which `node` does not serve,
/// while it returns true. Returns the length that it has parsed.
fn visit_reads(
    node: &Node,
    input: &[u8],
    mut visit: impl FnMut(Slot, &CommandSpec, &[&[u8]]) -> bool,
) -> usize {
    let (mut parser, mut length) = (RequestParser::default(), 0);
    let input = &input[..input.len().min(MAX_SCANNED_BYTES)];
    while let Ok(Some(request)) = parser.parse(&input[length..]) {
        length += request.length;
        let arguments = &request.arguments[..];
        if arguments.len() > 1
            && let Ok(spec) = resolve_command(arguments)
            && spec.flags.contains(CommandFlags::READONLY)
            && let Ok(Some(slot)) = spec.get_slot(arguments)
            && !node.slots.is_served(slot)
            && !visit(slot, spec, arguments)
        {
            break;
        }
    }
    length
}

/// Returns the number of the command's keys that the table lacks.
fn start_fetches(
    node: &Node,
    (slot, follower): (Slot, &Arc<Follower>),
    (spec, arguments): (&CommandSpec, &[&[u8]]),
) -> usize {
    let keys = find_missing_keys(follower, spec.get_keys(arguments).take(MAX_FETCH_COUNT));
    keys.iter()
        .for_each(|key| _ = node.ownership.residency.start_replica_fetch(slot, follower, key));
    keys.len()
}

/// Lets a miss overlap the wait for its read index. That takes the table's lock once more, so it is done
/// only for a slot that has had misses lately.
#[inline]
pub(super) fn start_likely_fetches(node: &Node, slot: Slot, call: (&CommandSpec, &[&[u8]])) {
    if let Some(follower) = node.ownership.residency.find_follower(slot)
        && follower.has_fetched_keys()
    {
        start_fetches(node, (slot, &follower), call);
    }
}

impl SessionState {
    /// Requests the read indexes of `later_input`, so that a pipeline needs one round trip.
    #[inline]
    pub(super) fn request_later_indexes(&mut self, later_input: &[u8]) {
        let (node, reads) = (self.node, &mut self.get_replica().reads);
        let Some((range, time)) = reads.find_unindexed_input() else { return };
        let mut previous_slot = None;
        let length = visit_reads(node, &later_input[range.clone()], |slot, spec, arguments| {
            start_likely_fetches(node, slot, (spec, arguments));
            if previous_slot.replace(slot) != Some(slot) {
                _ = node.read_indexes.request_index(slot, time, Waker::noop());
            }
            true
        });
        reads.record_indexed_input(range.start + length);
    }

    /// The same for the keys that followed tables lack.
    pub(super) fn start_later_fetches(&mut self, later_input: &[u8]) {
        let (node, reads) = (self.node, &mut self.get_replica().reads);
        let (start, mut count) = (reads.find_unfetched_input(), 0);
        let length = visit_reads(node, &later_input[start..], |slot, spec, arguments| {
            if let Some(follower) = node.ownership.residency.find_follower(slot) {
                count += start_fetches(node, (slot, &follower), (spec, arguments));
            }
            count < MAX_FETCH_COUNT
        });
        reads.record_fetched_input(start + length);
    }

    /// Registers the connection's waker with the fetches of the request's keys. `may_start` starts them.
    pub(super) fn poll_replica_fetches(
        &self,
        (slot, follower): (Slot, &Arc<Follower>),
        (spec, arguments): (&CommandSpec, &[&[u8]]),
        may_start: bool,
    ) -> ReplicaFetchStatus {
        let (residency, mut status) = (&self.node.ownership.residency, ReplicaFetchStatus::Idle);
        let mut remaining_count = MAX_FETCH_COUNT;
        let mut poll_keys = |spec: &CommandSpec, arguments: &[&[u8]]| {
            for key in find_missing_keys(follower, spec.get_keys(arguments)) {
                let Some(count) = remaining_count.checked_sub(1) else {
                    return status = ReplicaFetchStatus::Failed;
                };
                remaining_count = count;
                if may_start && !residency.start_replica_fetch(slot, follower, key) {
                    return status = ReplicaFetchStatus::Failed;
                }
                status = status.min(residency.poll_replica_fetch(key, &self.client.waker));
            }
        };
        match &self.transaction {
            Some(transaction) => (transaction.commands.iter())
                .for_each(|command| poll_keys(command.spec, &command.get_arguments())),
            None => poll_keys(spec, arguments),
        }
        status
    }
}
