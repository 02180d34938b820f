//! A command that may wait, or that uses the connection or the node.

use std::pin::Pin;

use tercet_commands::{CommandFlags, CommandResult, Handler, Refusal, ServerCommand};
use tercet_pipeline::{Outcome, WaitReason};
use tercet_resp::ReplyWriter;

use super::SessionState;
use super::blocking::{BlockedCommand, Wakeup};
use super::forwarded_scripts::has_source;
use super::reroute::Reroute;
use crate::clients::Origin;
use crate::commands::ServerContext;
use crate::commit_dependency::CommitDependency;
use crate::execution::Execution;
use crate::feed_manager::await_feeds;
use crate::owned_command::OwnedCommand;
use crate::replication::{ClockReading, read_clocks, read_time};
use crate::slots::Access;

pub(super) type Operation = Pin<Box<dyn Future<Output = Completion>>>;

pub(crate) struct Completion {
    pub state: Box<SessionState>,
    pub reply: Vec<u8>,
    pub dependency: Option<CommitDependency>,
    /// The reply confirms a change of subscriptions, so CLIENT REPLY does not suppress it.
    pub is_push: bool,
    /// A command that has no reply, and must be [dispatched again](super::reroute).
    pub rerouted_command: Option<Box<OwnedCommand>>,
}

impl Completion {
    /// For a `reply` that may be sent at once.
    pub fn from_reply(state: Box<SessionState>, reply: Vec<u8>) -> Self {
        Self { state, reply, dependency: None, is_push: false, rerouted_command: None }
    }
}

pub(super) fn start(
    mut state: Box<SessionState>,
    mut command: OwnedCommand,
    now: ClockReading,
) -> Operation {
    Box::pin(async move {
        let spec = command.spec;
        let request = (state.operation_scope, state.is_write_request(spec));
        let mut reply = state.worker.take_buffer();
        let result = run_command(&mut state, &mut command, now, &mut reply).await;
        state.finish_tracked_reads();
        if let (Some(reservation), Ok(Some(dependency))) = (state.working_memory.take(), &result) {
            let dependency = dependency.clone();
            tokio::spawn(async move {
                _ = dependency.wait_for_commit().await;
                drop(reservation);
            });
        }
        if state.finish_replica_script() {
            state.reroute = Reroute::Requested;
        }
        if state.reroute == Reroute::Requested {
            state.operation_outcome = None;
            let rerouted_command = Some(Box::new(command));
            return Completion { rerouted_command, ..Completion::from_reply(state, reply) };
        }
        let dependency = result.unwrap_or_else(|error| {
            reply.clear();
            state.record_operation_error(&error);
            state.report_redirect(&error, spec, &command.get_arguments());
            if matches!(spec.handler, Handler::Server(ServerCommand::Multi))
                && state.transaction.is_none()
            {
                state.handle_refused_multi(&error);
            }
            if spec.flags.contains(CommandFlags::BLOCKING) {
                state.pipeline.record_blocking_error(&error);
            }
            let writer = &mut ReplyWriter::new(&mut reply, state.protocol);
            state.write_rejection(Some(spec), &error, writer);
            None
        });
        state.record_operation_reply(&command, &reply);
        if matches!(spec.handler, Handler::Server(ServerCommand::Scan)) {
            state.pipeline.record_scan(read_time());
        }
        if let Some(dependency) = dependency.as_ref().filter(|dependency| dependency.is_write) {
            state.pipeline.record_write(dependency.log.slot());
        }
        let outcome = state.operation_outcome.take().map_or(Outcome::Completed, |outcome| *outcome);
        state.report_outcome(request, &outcome);
        state.client.add_outcome(&outcome, &mut reply, 0);
        let is_push = spec.flags.contains(CommandFlags::PUBSUB | CommandFlags::NOSCRIPT)
            && !reply.starts_with(b"-");
        Completion { state, reply, dependency, is_push, rerouted_command: None }
    })
}

async fn run_command(
    state: &mut SessionState,
    command: &mut OwnedCommand,
    now: ClockReading,
    reply: &mut Vec<u8>,
) -> CommandResult<Option<CommitDependency>> {
    use ServerCommand::{Exec, Ssubscribe, Sunsubscribe};
    let spec = command.spec;
    let access = Access::from_command(spec);
    let checked_generation = state.metadata.generation;
    state.check_empty_reply(command)?;
    if state.node.pause.is_active(now.monotonic, true) {
        Box::pin(state.wait_until_unpaused(command)).await?;
        state.refresh_metadata();
        // The client may have repeated so old a request elsewhere.
        state.reroute = Reroute::Forbidden;
    }
    if command.slot.is_none() && !matches!(spec.handler, Handler::Server(Exec)) {
        state.admit_keyless_commands([spec]).await?;
    }
    let slot = command.slot.filter(|_| {
        !matches!(spec.handler, Handler::Server(Sunsubscribe))
            && state.find_replica_script().is_none()
    });
    let mut previous_block = None;
    let mut restart_count = 0;
    loop {
        let mut execution = state.create_execution(now, state.may_read_committed(spec));
        execution.input = command.get_shared_input();
        execution.is_retry = previous_block.is_some();
        let mut context = ServerContext {
            node: state.node,
            reply: ReplyWriter::new(reply, state.protocol),
            session: state,
            execution: &mut execution,
            origin: Origin::Client,
        };
        let arguments = command.get_arguments();
        if let Some(slot) = slot {
            let result = context.attach_slot(slot, access, &[std::slice::from_ref(command)]).await;
            result.inspect_err(|error| _ = context.session.try_reroute(error))?;
        } else if matches!(spec.handler, Handler::Server(Exec)) {
            let has_watches = context.session.watches.is_some();
            context.execute_exec(spec, &arguments).await?;
            let mut dependency = finish_execution(state, &mut execution, reply).await?;
            // After a retryable error, some clients would repeat the transaction without its WATCH.
            if let Some(dependency) =
                dependency.take_if(|dependency| has_watches && !dependency.is_write)
                && dependency.wait_for_commit().await.is_err()
            {
                reply.clear();
                ReplyWriter::new(reply, state.protocol).write_null_array();
            }
            return Ok(dependency);
        }
        context.session.recheck_permissions(checked_generation, spec, &arguments)?;
        let block_request = context.execute_command(spec, &arguments).await;
        if matches!(spec.handler, Handler::Server(Ssubscribe)) && slot.is_none() {
            // No message may precede the confirmation.
            state.client.set_messages_deferred(true);
            Box::pin(await_feeds(state.node, &arguments[1..])).await;
        }
        drop(arguments);
        if let Some(slot) = slot
            && execution.is_rolled_back()
            && execution.side_effects.irreversible_command.is_none()
            && state.operation_outcome.as_deref()
                == Some(&Outcome::Refused(Refusal::NoOwner { slot }))
        {
            execution.finish()?;
            if Box::pin(state.try_reroute_after_handoff(slot)).await {
                return Ok(None);
            }
        }
        if let Some(keys) = execution.keys_for_restart.take() {
            execution.finish()?;
            reply.clear();
            Box::pin(ServerContext::prepare_restart(state, *keys, &mut restart_count)).await?;
            continue;
        }
        if let Some(bytes) = state.awaited_reply_bytes.take() {
            execution.finish()?;
            reply.clear();
            Box::pin(state.wait_for_reply_memory(bytes)).await?;
            continue;
        }
        let Some((request, duration)) = block_request else {
            if has_source(spec) {
                state.last_eval_time = state.start_time;
            }
            // A shard channel needs the slot's lease, but none of its data.
            let uses_data = !spec.flags.contains(CommandFlags::PUBSUB);
            return Ok(finish_execution(state, &mut execution, reply).await?.filter(|_| uses_data));
        };

        state.reroute = Reroute::Forbidden;
        let blocked = BlockedCommand::register(
            state,
            &mut execution,
            command.clone(),
            *request,
            previous_block,
        );
        let dependency = execution.finish()?;
        drop(execution);
        state.worker.recycle_buffer(std::mem::take(reply));
        state.finish_tracked_reads();
        // The wait may never end, and a retry reserves its memory again.
        state.working_memory = None;
        let request_bytes = command.get_size_bytes() + state.get_retained_bytes();
        state.memory_account.set_operation_bytes(request_bytes);
        match blocked.wait(state, dependency, reply).await? {
            Wakeup::Replied(dependency) => {
                state.record_call(
                    None,
                    (spec, &blocked.get_command().get_arguments()),
                    reply,
                    duration,
                    Origin::Client,
                );
                return Ok(dependency);
            }
            Wakeup::Retry => *command = blocked.get_command().clone(),
        }
        if access != Access::Read {
            state.client.undelivered_writes.lock().remove_last_write();
        }
        state.finish_wait(WaitReason::Data)?;
        previous_block = Some(blocked);
        state.arrival = read_clocks();
    }
}

async fn finish_execution(
    state: &mut SessionState,
    execution: &mut Execution,
    reply: &mut Vec<u8>,
) -> CommandResult<Option<CommitDependency>> {
    let slot = execution.get_slot();
    // A record that has no memory to wait in is logged at once, and may make other writes wait.
    let (account, limit_bytes) = (&state.memory_account, state.node.client_memory.limit_bytes);
    let result = match execution.get_large_record_length() {
        Some(length) if account.try_reserve_more(length, limit_bytes) => {
            Box::pin(execution.finish_large_record()).await
        }
        _ => execution.finish_without_stalling().await,
    };
    if let Some(charge) = execution.script_charge.take() {
        // The script has been executed, so after a timeout the connection is closed instead.
        _ = Box::pin(state.wait_for_reply_memory(reply.len())).await;
        drop(charge);
    }
    if execution.side_effects.is_empty() {
        return result;
    }
    let (node, reply) = (state.node, ReplyWriter::new(reply, state.protocol));
    let mut context =
        ServerContext { node, session: state, execution, reply, origin: Origin::Client };
    Box::pin(context.complete_side_effects(slot, result)).await
}
