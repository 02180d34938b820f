//! Answers the reads of a connection to a follower's port from the followed tables.
//!
//! A read stays in the input until its table is at a recent read index, and then executes at once.
//! [`ReplicaReads`] decides what becomes of one that cannot.

mod prefetch;
mod script;

use tercet_commands::{
    CommandFlags, CommandResult, CommandSpec, Handler, MAX_INLINE_COST, ServerCommand,
};
use tercet_log::{Slot, Time};
use tercet_pipeline::{
    Host, REPLICA_FETCH_TIMEOUT, ReplicaObstacle, ReplicaReads, ReplicaStep, SlotScope, WaitReason,
};
use tercet_residency::Follower;

use self::prefetch::start_likely_fetches;
use self::script::ReplicaScript;
use super::SessionState;
use super::dispatch::{Batch, Dispatch};
use super::refusals::is_exec;
use super::replies::ReplyQueue;
use crate::clients::Origin;
use crate::execution::ReplicaExecution;
use crate::owned_command::OwnedCommand;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;
use crate::residency::ReplicaFetchStatus;
use crate::statistics::Total;

/// The state of a connection to a follower's port.
pub(crate) struct ReplicaSession {
    port: u16,
    pub(super) reads: ReplicaReads,
    script: Option<ReplicaScript>,
}

impl ReplicaSession {
    pub fn from_role(role: EndpointRole) -> Option<Box<Self>> {
        let EndpointRole::Follower(port) = role else { return None };
        Some(Box::new(Self { port, reads: ReplicaReads::default(), script: None }))
    }
}

/// Whether the command has a meaning only for the slots of one primary.
fn covers_primary(spec: &CommandSpec) -> bool {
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

/// XREAD is the only read that can block.
fn may_block(spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
    spec.flags.contains(CommandFlags::BLOCKING)
        && (arguments.iter().take_while(|argument| !argument.eq_ignore_ascii_case(b"streams")))
            .any(|argument| argument.eq_ignore_ascii_case(b"block"))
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

    fn has_other_primary(&self) -> bool {
        self.node.find_primary(self.client.endpoints.role) != self.node.ownership.node_id
    }

    /// Fails for a command that would use this node's slots in place of those of the port's primary.
    #[inline]
    pub fn check_primary(&self, spec: &CommandSpec) -> CommandResult {
        if self.replica.is_some() && covers_primary(spec) && self.has_other_primary() {
            let name = spec.name;
            return Err(format!(
                "a read replica cannot execute '{name}' in a transaction or script"
            )
            .into());
        }
        Ok(())
    }

    #[inline]
    fn report_to_monitors(&self, (spec, arguments): (&CommandSpec, &[&[u8]]), origin: Origin) {
        if self.node.monitors.is_active() {
            self.node.monitors.report_command(&self.client, origin, spec, arguments);
        }
    }

    /// Whether a command for `slot` can join a transaction that a followed table answers.
    pub(super) fn may_queue_replica_read(&mut self, spec: &CommandSpec, slot: Slot) -> bool {
        spec.flags.contains(CommandFlags::READONLY)
            && self.reads_replica(slot)
            && self.node.ownership.residency.find_follower(slot).is_some()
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
            let is_forwarded = slot.is_none()
                && state.transaction.is_none()
                && (covers_primary(spec) || state.is_read_only_script(spec, arguments))
                && state.has_other_primary();
            return is_forwarded.then(|| match replies.has_pending_commits() {
                true => Dispatch::Wait(WaitReason::EarlierRequests),
                false => Dispatch::ReplicaFallback(spec),
            });
        };
        if !state.reads_replica(slot) || node.pause.is_active(self.now.monotonic, false) {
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
        // No read index can have been requested since this turn's input arrived.
        let is_new = index_time == now;
        let result = match state.get_replica().reads.needs_owner() {
            true => Err(ReplicaObstacle::NeedsOwner),
            false if is_new => Err(ReplicaObstacle::NoIndex),
            false if is_script => {
                state.start_replica_script((slot, &follower), index_time, (spec, arguments))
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
        if matches!(step, ReplicaStep::StartFetch | ReplicaStep::AwaitFetch) {
            let may_start = step == ReplicaStep::StartFetch;
            step = match state.poll_replica_fetches((slot, &follower), (spec, arguments), may_start)
            {
                ReplicaFetchStatus::Running => ReplicaStep::AwaitFetch,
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
                if is_new {
                    start_likely_fetches(node, slot, (spec, arguments));
                }
                state.request_later_indexes(later_input);
                return Some(Dispatch::Wait(WaitReason::ReadIndex));
            }
            ReplicaStep::AwaitFetch => {
                state.request_later_indexes(later_input);
                return Some(Dispatch::Wait(WaitReason::Fetch));
            }
            _ => {}
        }
        self.replica_arrival = Some(arrival);
        // A blocked command would occupy a tunnel.
        (!may_block(spec, arguments)).then_some(Dispatch::ReplicaFallback(spec))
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
            (replies.get_writer(state.protocol), state.expects_valkey_json());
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
                state.report_to_monitors(call, Origin::Transaction);
                state.record_call(
                    None,
                    call,
                    encoded,
                    duration / element_offsets.len() as u32,
                    Origin::Transaction,
                );
            }
        }
        state.report_to_monitors(call, Origin::Client);
        state.record_call(None, call, &reply.buffer[offset..], duration, Origin::Client);
        state.worker.statistics.add(Total::ReplicaReads, 1);
        replies.finish_reply(offset, None, state.finish_command());
        Ok(Dispatch::Completed)
    }
}
