//! Validates each request, and executes it at once if nothing needs waiting for.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quanta::Instant;
use tercet_commands::{
    CommandError, CommandFlags, CommandResult, CommandSpec, Handler, Refusal, ServerCommand,
    find_command, resolve_command,
};
use tercet_log::{Slot, Time};
use tercet_pipeline::{Fingerprint, Outcome, Route, WaitReason};
use tercet_resp::Protocol;

use super::host::is_leaving;
use super::replies::ReplyQueue;
use super::{SessionState, find_command_scope};
use crate::clients::Origin;
use crate::commands::{make_abort_error, queue_command};
use crate::map_reload::check_map_request;
use crate::owned_command::{OwnedCommand, SharedInput};
use crate::pubsub::may_subscribe_anywhere;
use crate::replica_endpoint::EndpointRole;
use crate::replication::ClockReading;
use crate::residency::KeyFetch;
use crate::slots::LockedSlot;

pub(super) enum Dispatch {
    Completed,
    /// Dispatch the request again after this wait.
    Wait(WaitReason),
    /// Dispatch the request again once this has a response.
    FetchPending(Rc<KeyFetch>),
    /// The request's slot has moved, and it may be forwarded.
    Moved(&'static CommandSpec),
    /// The request came to a follower's port, and the owner must answer it.
    ReplicaFallback(&'static CommandSpec),
    Operation(OwnedCommand),
}

/// The clock readings that the commands of one batch share.
pub(super) struct Batch {
    pub now: ClockReading,
    pub arrival: ClockReading,
    /// The cycle counter at the end of the previous command, so that timing costs one reading.
    pub command_start: Instant,
    /// The previous command's slot. If two event loops alternated on a hot slot, each command would
    /// fetch its cache lines from the other core. Must be cleared before any other slot is locked.
    pub retained_slot: Option<LockedSlot>,
    /// Holds the requests, if they are large.
    pub input: Option<Arc<SharedInput>>,
    /// A command that costs more, or whose reply is longer, becomes an operation.
    pub max_cost: usize,
    /// The next request has waited for a fetch. If it still lacks a key, it becomes an operation.
    pub has_fetched: bool,
    /// The length of all input that the connection has received, unless the request is delegated.
    pub received_length: Option<u64>,
    /// The arrival of the last replica read that the batch has answered or given up.
    pub replica_arrival: Option<Time>,
}

impl Batch {
    #[inline]
    pub fn dispatch(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        arguments: &[&[u8]],
        later_input: &[u8],
    ) -> Dispatch {
        if arguments.is_empty() {
            return Dispatch::Completed;
        }
        state.refresh_metadata();
        state.has_pending_commits = replies.has_uncommitted_replies();
        let has_neighbor = !later_input.is_empty() || !replies.is_empty();
        state.pipeline.start_request(has_neighbor && state.transaction.is_none());
        let (spec, error) = match resolve_command(arguments) {
            Ok(spec) => match self.dispatch_command(state, replies, spec, arguments, later_input) {
                Ok(dispatch) => return dispatch,
                Err(mut error) => {
                    state.report_redirect(&error, spec, arguments);
                    if let Ok(Some(slot)) = spec.get_slot(arguments)
                        && state.transaction.is_none()
                        && state.is_write_request(spec)
                    {
                        error = state.check_earlier_attempt(error, slot, |hasher| {
                            hasher.add_command(spec, arguments)
                        });
                    }
                    (Some(spec), error)
                }
            },
            Err(error @ CommandError::WrongArity(name)) => (find_command(name.as_bytes()), error),
            Err(error) => (None, error),
        };
        reject_request(state, replies, spec, arguments[0], error);
        self.command_start = Instant::now();
        Dispatch::Completed
    }

    #[inline]
    fn dispatch_command(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        later_input: &[u8],
    ) -> CommandResult<Dispatch> {
        use ServerCommand::*;
        if (Fingerprint::depends_on(spec) || state.client.activity.last_command.get() == 0)
            && state.pipeline.get_hop_count() == 0
        {
            let previous = state.client.find_last_command();
            state.client.update_identity(|identity| {
                identity.fingerprint = identity.fingerprint.add_command(previous, spec, arguments);
            });
        }
        state.client.activity.last_command.set(spec.index as u64 + 1);
        if let Some(connection) = &mut state.redirected {
            connection.admit_request()?;
        }
        if state.client.get_profile().needs_held_redirects()
            && state.must_hold_redirect(spec, arguments, later_input, self.arrival.monotonic)
        {
            return Ok(Dispatch::Wait(WaitReason::Retry));
        }
        let slot = self.validate_command(state, spec, arguments);
        if let Err(CommandError::Refused(Refusal::Moved { slot, .. })) = slot {
            if state.must_await_report(spec, slot) {
                return Ok(Dispatch::Wait(WaitReason::Retry));
            } else if replies.is_empty() {
                state.break_redirect_loop(slot)?;
            }
        }
        let slot = slot?;
        if let Some(slot) = slot.filter(|_| state.client.endpoints.role != EndpointRole::Primary) {
            state.check_replica_write(spec, slot)?;
        }
        if state.must_hold_write(spec, slot, later_input, self.arrival.monotonic) {
            return Ok(Dispatch::Wait(WaitReason::Retry));
        }
        if state.client.get_profile().repeats_multi_alone
            && replies.is_empty()
            && state
                .poll_torn_transaction(spec, slot, later_input, self.arrival.monotonic)?
                .is_pending()
        {
            return Ok(Dispatch::Wait(WaitReason::Retry));
        }
        replies.order.start_request(state.pipeline.get_history(state.client.get_profile()));
        if state.replica.is_some()
            && let Some(dispatch) =
                self.try_dispatch_on_replica(state, replies, (spec, slot), arguments, later_input)
        {
            return Ok(dispatch);
        }
        match (spec.handler, slot) {
            (Handler::Server(Multi), _)
                if state.transaction.is_none() && self.can_execute_inline(state, false) =>
            {
                state.begin_transaction();
                let offset = replies.get_offset();
                replies.get_writer(state.protocol).write_ok();
                state.record_call(None, (spec, arguments), &[], self.end_command(), Origin::Client);
                replies.finish_reply(offset, None, state.finish_command());
                return Ok(Dispatch::Completed);
            }
            (Handler::Server(ClusterSlots), _) if state.transaction.is_none() => {
                check_map_request(state.node, &state.client)?
            }
            (Handler::Server(Watch), Some(slot)) if state.transaction.is_none() => {
                state.check_watch_connection(slot, arguments)?
            }
            (Handler::Server(Exec), _) if state.must_await_earlier_requests(spec) => {
                return Ok(Dispatch::Wait(WaitReason::EarlierRequests));
            }
            (Handler::Server(Exec | Discard | Multi | Watch | Quit | Reset), _) => {}
            // Clients follow a MOVED for a queued command, but many fail on one for EXEC.
            (_, Some(slot))
                if state.transaction.is_some() && state.must_await_handoff(slot, self.arrival) =>
            {
                return Ok(Dispatch::Wait(WaitReason::Owner));
            }
            _ if state.transaction.is_some() => {
                queue_command(
                    state,
                    OwnedCommand::from_input(spec, slot, arguments, self.input.as_ref()),
                )?;
                let offset = replies.get_offset();
                replies.get_writer(state.protocol).write_raw(b"+QUEUED\r\n");
                replies.finish_reply(offset, None, state.finish_command());
                self.command_start = Instant::now();
                return Ok(Dispatch::Completed);
            }
            (Handler::Data(_), Some(slot)) => {
                if let Some(dispatch) = self.try_execute(state, replies, spec, slot, arguments) {
                    return Ok(dispatch);
                }
            }
            // A subscriber must be able to read what the publisher wrote before publishing.
            _ if state.must_await_earlier_requests(spec) => {
                return Ok(Dispatch::Wait(WaitReason::EarlierRequests));
            }
            (Handler::Server(Publish | Spublish), _) => {
                state.pipeline.admit_message()?;
                if self.try_publish(state, replies, spec, slot, arguments) {
                    return Ok(Dispatch::Completed);
                }
            }
            _ => {}
        }
        self.retained_slot = None;
        match state.find_route(spec, slot, self.arrival) {
            Route::Local => slot.map_or(Ok(()), |slot| state.break_redirect_loop(slot))?,
            Route::HandoffPending => return Ok(Dispatch::Wait(WaitReason::Owner)),
            Route::Tunnel if replies.has_pending_commits() => {
                return Ok(Dispatch::Wait(WaitReason::EarlierRequests));
            }
            Route::Tunnel => return Ok(Dispatch::Moved(spec)),
        }
        Ok(Dispatch::Operation(OwnedCommand::from_input(
            spec,
            slot,
            arguments,
            self.input.as_ref(),
        )))
    }

    /// Returns the command's slot.
    #[inline]
    fn validate_command(
        &self,
        state: &mut SessionState,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult<Option<Slot>> {
        if !spec.flags.contains(CommandFlags::NO_AUTH) {
            if !state.is_authenticated {
                return Err(CommandError::Coded("NOAUTH Authentication required.".into()));
            }
            state.check_permissions(spec, arguments, Origin::Client)?;
        }
        let slot = match spec.handler {
            Handler::Server(ServerCommand::Ssubscribe)
                if may_subscribe_anywhere(&state.client, is_leaving(state.node))
                    || state.resubscribes_in_outage(spec, arguments) =>
            {
                None
            }
            // Its keys are routed with those of the queued commands.
            Handler::Server(ServerCommand::Exec) => {
                if let Some(transaction) = &mut state.transaction {
                    transaction.set_conditions(arguments, self.input.as_ref());
                }
                None
            }
            _ => spec.get_slot(arguments).or_else(|_| state.admit_cross_slot_command(spec))?,
        };
        let (pipeline, host) = state.borrow_pipeline();
        pipeline.admit_request(&host, spec, slot)?;
        if state.client.are_requests_abandoned.load(Relaxed) {
            state.check_abandoned_request(spec, slot)?;
        }
        if let Err(error) = check_node_state(state, spec, slot) {
            let queued_scope = state.transaction.as_ref().and_then(|transaction| transaction.scope);
            if let Some(scope) = find_command_scope(spec, slot).or(queued_scope) {
                state.refuse_scope(Some(scope), &error);
            }
            return Err(error);
        }
        Ok(slot)
    }
}

#[inline]
fn check_node_state(state: &SessionState, spec: &CommandSpec, slot: Option<Slot>) -> CommandResult {
    if spec.flags.contains(CommandFlags::DENYOOM)
        && let Err(error) = state.check_memory()
    {
        return Err(slot.and_then(|slot| state.node.find_redirect(slot)).unwrap_or(error));
    }
    if state.protocol == Protocol::Resp2 && state.client.is_subscribed() {
        check_subscriber_command(spec)?;
    }
    if spec.flags.contains(CommandFlags::ALLOW_BUSY) { Ok(()) } else { state.check_node_busy() }
}

fn check_subscriber_command(spec: &CommandSpec) -> CommandResult {
    use ServerCommand::*;
    match spec.handler {
        Handler::Server(
            Subscribe | Psubscribe | Ssubscribe | Unsubscribe | Punsubscribe | Sunsubscribe | Ping
            | Quit | Reset,
        ) => Ok(()),
        _ => Err(format!(
            "Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are \
             allowed in this context",
            spec.name
        )
        .into()),
    }
}

impl SessionState {
    /// Whether an SSUBSCRIBE is accepted without the lease of its slot. A takeover treats it like an earlier one.
    fn resubscribes_in_outage(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        let is_in_outage = |slot| {
            self.node.slots.is_served(slot) && self.node.ownership.recoveries.is_in_outage(slot)
        };
        self.client.get_profile().resubscribes_once
            && spec.get_slot(arguments).ok().flatten().is_some_and(is_in_outage)
    }

    /// Keeps the commands behind a refused MULTI from executing singly (P4).
    #[cold]
    pub(super) fn handle_refused_multi(&mut self, error: &CommandError) {
        // A library would repeat its pipeline after a close, and be refused again each time.
        let is_also_refused_by_redis = matches!(error, CommandError::WrongArity(_))
            || matches!(error, CommandError::Coded(text) if text.starts_with("NOPERM"));
        let refuses_all_writes = !self.is_authenticated
            || (self.protocol == Protocol::Resp2 && self.client.is_subscribed());
        if self.pipeline.get_hop_count() > 0 {
            // The client has had OK from the forwarding node, which also sends the EXEC.
            self.begin_transaction();
            self.transaction.as_mut().expect("a transaction has begun").has_error = true;
        } else if self.transaction.is_none() && !refuses_all_writes && !is_also_refused_by_redis {
            // A pooled connection may never get the EXEC that would end an aborted transaction.
            self.client.request_close();
        }
    }
}

#[cold]
pub(super) fn reject_request(
    state: &mut SessionState,
    replies: &mut ReplyQueue,
    spec: Option<&CommandSpec>,
    name: &[u8],
    mut error: CommandError,
) {
    // A web page can make a browser send commands in the body of an HTTP request.
    if name.eq_ignore_ascii_case(b"post") || name.eq_ignore_ascii_case(b"host:") {
        return state.client.request_close();
    }
    if spec.is_some_and(|spec| state.is_write_request(spec)) {
        state.report_outcome((None, true), &Outcome::from_error(&error));
    }
    let is_command = |command| {
        spec.is_some_and(|spec| matches!(spec.handler, Handler::Server(other) if other == command))
    };
    if is_command(ServerCommand::Multi) {
        state.handle_refused_multi(&error);
    }
    if is_command(ServerCommand::Exec) {
        error = make_abort_error(&error);
        state.take_transaction();
        if let Some(watches) = state.watches.take() {
            tokio::spawn(watches.unregister(&state.node.slots));
        }
    } else if let Some(transaction) = &mut state.transaction {
        transaction.has_error = true;
    }
    let offset = replies.get_offset();
    state.write_rejection(spec, &error, &mut replies.get_writer(state.protocol));
    replies.finish_reply(offset, None, state.finish_command());
}
