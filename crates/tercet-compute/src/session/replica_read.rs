//! Answers the reads of a connection to a follower's port from the followed tables.
//!
//! A read stays in the input until its table is at a recent read index, and then executes at once.
//! [`ReplicaReads`] decides what becomes of one that cannot.

use std::task::Waker;

use tercet_commands::{
    CommandFlags, CommandSpec, Handler, MAX_INLINE_COST, ServerCommand, resolve_command,
};
use tercet_log::{Slot, Time};
use tercet_pipeline::{
    Host, REPLICA_FETCH_TIMEOUT, RETRY_INTERVAL, ReplicaObstacle, ReplicaReads, ReplicaStep,
    SlotScope, WaitReason,
};
use tercet_residency::Follower;
use tercet_resp::{ReplyWriter, RequestParser};
use tercet_scripting::{Invocation, ScriptFlags};

use super::SessionState;
use super::dispatch::{Batch, Dispatch};
use super::refusals::is_exec;
use super::replies::ReplyQueue;
use crate::clients::Origin;
use crate::execution::{ReplicaExecution, ReplicaView, find_missing_keys};
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;
use crate::residency::ReplicaFetchStatus;
use crate::statistics::Total;

/// Bounds the time that one turn looks ahead in a pipeline.
const MAX_SCANNED_BYTES: usize = 64 << 10;
/// Of one read, and of the rest of its pipeline.
const MAX_FETCH_COUNT: usize = 128;

/// The state of a connection to a follower's port.
pub(crate) struct ReplicaSession {
    port: u16,
    pub(super) reads: ReplicaReads,
    pub script: Option<ReplicaScript>,
}

/// A script that is running on a followed table.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaScript {
    slot: Slot,
    view: ReplicaView,
    /// Set if it has been stopped, and has no reply.
    pub obstacle: Option<ReplicaObstacle>,
}

impl ReplicaSession {
    pub fn from_role(role: EndpointRole) -> Option<Box<Self>> {
        let EndpointRole::Follower(port) = role else { return None };
        Some(Box::new(Self { port, reads: ReplicaReads::default(), script: None }))
    }
}

/// Whether the command has a meaning only for the slots of one primary.
pub(super) fn covers_primary(spec: &CommandSpec) -> bool {
    use ServerCommand::*;
    matches!(
        spec.handler,
        Handler::Server(
            DbSize
                | Keys
                | RandomKey
                | Scan
                | FlushAll
                | FlushDb
                | ClusterCountKeysInSlot
                | ClusterGetKeysInSlot
        )
    )
}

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

impl SessionState {
    #[inline]
    fn get_replica(&mut self) -> &mut ReplicaSession {
        self.replica.as_mut().expect("the connection is to a follower's port")
    }

    /// Whether the connection's reads of `slot` are replica reads. Otherwise they are redirected.
    #[inline]
    fn reads_replica(&mut self, slot: Slot) -> bool {
        let (node, Some(replica)) = (self.node, &self.replica) else { return false };
        if node.slots.is_served(slot) || !node.ownership.follower_ports.is_listed(replica.port) {
            return false;
        }
        let connection = self.borrow_pipeline().1.get_connection_state();
        !connection.has_watches && !connection.has_command_settings
    }

    /// Whether a command for `slot` can join a transaction that a followed table answers.
    pub(super) fn may_queue_replica_read(&mut self, spec: &CommandSpec, slot: Slot) -> bool {
        spec.flags.contains(CommandFlags::READONLY)
            && self.reads_replica(slot)
            && self.node.ownership.residency.find_follower(slot).is_some()
    }

    fn is_read_only_script(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        let invocation = match spec.handler {
            Handler::Server(
                ServerCommand::EvalRo | ServerCommand::EvalShaRo | ServerCommand::FcallRo,
            ) => return true,
            Handler::Server(ServerCommand::Eval) => Invocation::Eval,
            Handler::Server(ServerCommand::EvalSha) => Invocation::EvalSha,
            Handler::Server(ServerCommand::Fcall) => Invocation::FunctionCall,
            _ => return false,
        };
        let flags =
            invocation.find_flags(arguments[1], &self.node.scripts.cache, &self.metadata.libraries);
        flags.is_some_and(|flags| flags.contains(ScriptFlags::NO_WRITES))
    }

    /// The slot of a request that only reads.
    #[inline]
    fn find_read_slot(
        &self,
        spec: &CommandSpec,
        slot: Option<Slot>,
        arguments: &[&[u8]],
    ) -> Option<Slot> {
        let Some(transaction) = &self.transaction else {
            let is_read = match spec.handler {
                Handler::Data(_) => spec.flags.contains(CommandFlags::READONLY),
                _ => slot.is_some() && self.is_read_only_script(spec, arguments),
            };
            return slot.filter(|_| is_read);
        };
        let is_read = |command: &OwnedCommand| {
            command.slot.is_some() && command.spec.flags.contains(CommandFlags::READONLY)
        };
        (is_exec(spec)
            && !transaction.has_error
            && transaction.size_bytes <= MAX_INLINE_COST as u64
            && transaction.commands.iter().all(is_read))
        .then(|| transaction.find_slot().ok()?)
        .flatten()
        .filter(|&slot| !self.pipeline.is_refused(SlotScope::One(slot)))
    }

    #[inline]
    fn start_replica_execution<'a>(
        &'a self,
        follower: &'a Follower,
        index_time: Time,
    ) -> Result<ReplicaExecution<'a>, ReplicaObstacle> {
        let execution =
            ReplicaExecution::start(self.worker, &self.metadata.settings, follower, index_time)?;
        // A read index shows that the node has the owner's users, but the request's check preceded it.
        let is_checked = self.metadata.generation == self.node.metadata.get_generation();
        is_checked.then_some(execution).ok_or(ReplicaObstacle::NeedsOwner)
    }

    /// Requests the read indexes of `later_input`, so that a pipeline needs one round trip.
    #[inline]
    fn request_later_indexes(&mut self, later_input: &[u8]) {
        let (node, reads) = (self.node, &mut self.get_replica().reads);
        let Some((range, time)) = reads.find_unindexed_input() else { return };
        let mut previous_slot = None;
        let length = visit_reads(node, &later_input[range.clone()], |slot, _, _| {
            if previous_slot.replace(slot) != Some(slot) {
                _ = node.read_indexes.request_index(slot, time, Waker::noop());
            }
            true
        });
        reads.record_indexed_input(range.start + length);
    }

    /// The same for the keys that followed tables lack.
    fn start_later_fetches(&mut self, later_input: &[u8]) {
        let (node, reads) = (self.node, &mut self.get_replica().reads);
        let (residency, start, mut count) =
            (&node.ownership.residency, reads.find_unfetched_input(), 0);
        let length = visit_reads(node, &later_input[start..], |slot, spec, arguments| {
            if let Some(follower) = residency.find_follower(slot) {
                let keys =
                    find_missing_keys(&follower, spec.get_keys(arguments).take(MAX_FETCH_COUNT));
                keys.iter().for_each(|key| residency.start_replica_fetch(slot, &follower, key));
                count += keys.len();
            }
            count < MAX_FETCH_COUNT
        });
        reads.record_fetched_input(start + length);
    }

    /// Registers the connection's waker with the fetches of the request's keys. `may_start` starts them.
    fn poll_replica_fetches(
        &self,
        (slot, follower): (Slot, &std::sync::Arc<Follower>),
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
                if may_start {
                    residency.start_replica_fetch(slot, follower, key);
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

    /// Executes a command of the running [`ReplicaScript`]. If that fails, the script must stop.
    pub fn try_execute_replica_call(
        &mut self,
        (spec, arguments): (&CommandSpec, &[&[u8]]),
        reply: &mut ReplyWriter,
    ) -> bool {
        let ReplicaScript { slot, view, .. } =
            self.get_replica().script.expect("a script is running");
        let (residency, offset, start) =
            (&self.node.ownership.residency, reply.get_offset(), quanta::Instant::now());
        let is_supported = !matches!(spec.handler, Handler::Server(_))
            && spec.get_slot(arguments).is_ok_and(|other| other.is_none_or(|other| other == slot));
        let follower = residency.find_follower(slot).filter(|_| is_supported);
        let result = follower.as_ref().ok_or(ReplicaObstacle::NeedsOwner).and_then(|follower| {
            let has_valkey_json_replies = self.client.get_profile().expects_valkey_json;
            ReplicaExecution::resume(self.worker, &self.metadata.settings, follower, view)?
                .execute_command((spec, arguments), reply, has_valkey_json_replies, &mut {
                    MAX_INLINE_COST
                })
        });
        let Err(mut obstacle) = result else {
            let (encoded, duration) = (&reply.buffer[offset..], start.elapsed());
            self.record_call(None, (spec, arguments), encoded, duration, Origin::Script);
            return true;
        };
        // The script's next call finds the key that it has not declared.
        if let (ReplicaObstacle::MissingKey, Some(follower)) = (obstacle, &follower) {
            self.poll_replica_fetches((slot, follower), (spec, arguments), true);
            obstacle = ReplicaObstacle::NeedsOwner;
        }
        self.get_replica().script = Some(ReplicaScript { slot, view, obstacle: Some(obstacle) });
        false
    }

    #[inline]
    pub fn find_replica_script(&self) -> Option<ReplicaScript> {
        self.replica.as_ref()?.script
    }

    /// Call at the end of each operation. Returns whether its request must be dispatched again.
    #[inline]
    pub(super) fn finish_replica_script(&mut self) -> bool {
        let Some(script) = self.replica.as_mut().and_then(|replica| replica.script.take()) else {
            return false;
        };
        match script.obstacle {
            Some(obstacle) => _ = self.get_replica().reads.decide_step(obstacle, read_time()),
            None => self.worker.statistics.add(Total::ReplicaReads, 1),
        }
        script.obstacle.is_some()
    }
}

impl Batch {
    /// Call for each valid request of a connection to a follower's port. Returns `None` if the request is
    /// handled as on any other port.
    pub(super) fn try_dispatch_on_replica(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        (spec, slot): (&'static CommandSpec, Option<Slot>),
        arguments: &[&[u8]],
        later_input: &[u8],
    ) -> Option<Dispatch> {
        let (node, received_length) = (state.node, self.received_length?);
        let Some(slot) = state.find_read_slot(spec, slot, arguments) else {
            let is_forwarded = covers_primary(spec)
                && state.transaction.is_none()
                && node.find_primary(state.client.endpoints.role) != node.ownership.node_id;
            return is_forwarded.then(|| match replies.has_pending_commits() {
                true => Dispatch::Wait(WaitReason::EarlierRequests),
                false => Dispatch::ReplicaFallback(spec),
            });
        };
        if !state.reads_replica(slot) {
            return None;
        }
        self.retained_slot = None;
        let follower = node.ownership.residency.find_follower(slot)?;
        // An earlier reply could become a refusal, which must cover this request.
        if replies.has_pending_commits() {
            return Some(Dispatch::Wait(WaitReason::EarlierRequests));
        }
        let (end_offset, now) = (received_length - later_input.len() as u64, self.now.monotonic);
        let reads = &mut state.get_replica().reads;
        reads.start_request(end_offset, (received_length, self.arrival.monotonic), now);
        let (arrival, index_time) = (reads.get_arrival(), reads.get_index_time());
        let is_script = !matches!(spec.handler, Handler::Data(_)) && state.transaction.is_none();
        let needs_owner =
            state.get_replica().reads.needs_owner() || !self.can_execute_inline(state, false);
        let result = match needs_owner {
            true => Err(ReplicaObstacle::NeedsOwner),
            // No read index can have been requested since this turn's input arrived.
            false if index_time == now => Err(ReplicaObstacle::NoIndex),
            false if is_script => {
                self.start_script(state, (slot, &follower), index_time, (spec, arguments))
            }
            false => self.execute_reads(state, replies, &follower, index_time, (spec, arguments)),
        };
        let obstacle = match result {
            Ok(dispatch) => {
                self.replica_arrival = Some(arrival);
                return Some(dispatch);
            }
            Err(obstacle) => obstacle,
        };
        let mut step = state.get_replica().reads.decide_step(obstacle, now);
        if matches!(step, ReplicaStep::StartFetch | ReplicaStep::Wait(WaitReason::Fetch)) {
            let may_start = step == ReplicaStep::StartFetch;
            step = match state.poll_replica_fetches((slot, &follower), (spec, arguments), may_start)
            {
                ReplicaFetchStatus::Running => ReplicaStep::Wait(WaitReason::Fetch),
                ReplicaFetchStatus::Idle => state.get_replica().reads.handle_fetch_end(read_time()),
                ReplicaFetchStatus::Failed => ReplicaStep::Forward,
            };
            drop(follower);
            if may_start {
                state.client.wake_after(REPLICA_FETCH_TIMEOUT);
                state.start_later_fetches(later_input);
            }
        } else {
            drop(follower);
        }
        match step {
            ReplicaStep::RequestIndex(time)
                if node.read_indexes.request_index(slot, time, &state.client.waker).is_ok() =>
            {
                state.request_later_indexes(later_input);
                return Some(Dispatch::Wait(WaitReason::ReadIndex));
            }
            ReplicaStep::Wait(reason) => {
                if reason == WaitReason::SlotLock {
                    state.client.wake_after(RETRY_INTERVAL);
                }
                state.request_later_indexes(later_input);
                return Some(Dispatch::Wait(reason));
            }
            _ => {}
        }
        self.replica_arrival = Some(arrival);
        // A blocked command would occupy a tunnel.
        (!spec.flags.contains(CommandFlags::BLOCKING)).then_some(Dispatch::ReplicaFallback(spec))
    }

    /// Executes a command, or for EXEC the queued ones.
    #[inline]
    fn execute_reads(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        follower: &Follower,
        index_time: Time,
        call: (&CommandSpec, &[&[u8]]),
    ) -> Result<Dispatch, ReplicaObstacle> {
        let mut execution = state.start_replica_execution(follower, index_time)?;
        let (offset, mut budget) = (replies.get_offset(), self.max_cost);
        let (mut reply, has_valkey_json_replies) =
            (replies.get_writer(state.protocol), state.client.get_profile().expects_valkey_json);
        let mut element_offsets = Vec::new();
        let result = match &state.transaction {
            None => {
                execution.execute_command(call, &mut reply, has_valkey_json_replies, &mut budget)
            }
            Some(transaction) if transaction.conditions.is_some() => {
                Err(ReplicaObstacle::NeedsOwner)
            }
            Some(transaction) => {
                reply.write_array_header(transaction.commands.len());
                transaction.commands.iter().try_for_each(|command| {
                    let (spec, arguments) = (command.spec, command.get_arguments());
                    // The owner reports a permission that has been revoked since the command was queued.
                    if !matches!(spec.handler, Handler::Data(_))
                        || state.user.check_command(spec, &arguments).is_err()
                    {
                        return Err(ReplicaObstacle::NeedsOwner);
                    }
                    element_offsets.push(reply.get_offset());
                    execution.execute_command(
                        (spec, &arguments),
                        &mut reply,
                        has_valkey_json_replies,
                        &mut budget,
                    )
                })
            }
        };
        drop(execution);
        result.inspect_err(|_| reply.buffer.truncate(offset))?;
        let duration = self.end_command();
        if state.transaction.is_some() {
            let commands =
                state.take_transaction().into_iter().flat_map(|transaction| transaction.commands);
            let ends = element_offsets.iter().copied().skip(1).chain([reply.get_offset()]);
            for (command, (&start, end)) in commands.zip(element_offsets.iter().zip(ends)) {
                let (call, encoded) =
                    ((command.spec, &command.get_arguments()[..]), &reply.buffer[start..end]);
                state.record_call(
                    None,
                    call,
                    encoded,
                    duration / element_offsets.len() as u32,
                    Origin::Transaction,
                );
            }
        }
        state.record_call(None, call, &reply.buffer[offset..], duration, Origin::Client);
        state.worker.statistics.add(Total::ReplicaReads, 1);
        replies.finish_reply(offset, None, state.finish_command());
        Ok(Dispatch::Completed)
    }

    fn start_script(
        &mut self,
        state: &mut SessionState,
        (slot, follower): (Slot, &Follower),
        index_time: Time,
        (spec, arguments): (&'static CommandSpec, &[&[u8]]),
    ) -> Result<Dispatch, ReplicaObstacle> {
        let command = OwnedCommand::new(spec, Some(slot), arguments);
        // It must be possible to dispatch it again.
        if command.get_size_bytes() > MAX_INLINE_COST {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        let execution = state.start_replica_execution(follower, index_time)?;
        execution.check_keys(spec, arguments)?;
        let view = execution.view;
        drop(execution);
        state.get_replica().script = Some(ReplicaScript { slot, view, obstacle: None });
        Ok(Dispatch::Operation(command))
    }
}
