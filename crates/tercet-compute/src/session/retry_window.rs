//! Refuses the writes that may be a library's retries after a slot's failure, and holds the requests
//! that could be overtaken, or overtake an earlier one.

use tercet_commands::{CommandResult, CommandSpec, Handler, ServerCommand};
use tercet_log::{Slot, Time};
use tercet_pipeline::{FailoverRetry, SlotScope, make_retry_window_error, marks_repeatable_script};

use super::SessionState;
use super::forward::iter_requests;
use super::refusals::is_exec;
use crate::owned_command::OwnedCommand;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;
use crate::slots::Access;

/// Whether a retry of `commands` is harmless, and better than an error.
pub(super) fn are_repeatable_scripts(commands: &[&[OwnedCommand]]) -> bool {
    let is_repeatable = |command: &OwnedCommand| {
        matches!(
            command.spec.handler,
            Handler::Server(ServerCommand::Eval | ServerCommand::EvalSha)
        ) && command.spec.get_keys(&command.get_arguments()).any(marks_repeatable_script)
    };
    let mut commands = commands.iter().copied().flatten().peekable();
    commands.peek().is_some() && commands.all(is_repeatable)
}

impl SessionState {
    #[inline]
    pub(super) fn get_failover_retry(&self) -> FailoverRetry {
        self.pipeline.get_failover_retry(self.client.get_profile())
    }

    /// Whether a write for `slot` may be a retry, and so must be neither executed nor forwarded.
    #[inline]
    pub(super) fn is_in_retry_window(&mut self, slot: Slot, arrival: Time) -> bool {
        if self.client.get_profile().repeats_multi_alone {
            return self.may_be_torn_write(slot, arrival);
        }
        self.get_failover_retry().is_guarded() && {
            let (pipeline, host) = self.borrow_pipeline();
            pipeline.is_in_retry_window(&host, slot, arrival, read_time())
        }
    }

    #[inline]
    fn may_be_torn_write(&self, slot: Slot, arrival: Time) -> bool {
        let recoveries = &self.node.ownership.recoveries;
        let get_recovery = || recoveries.get_recovery(slot, read_time());
        recoveries.notices.lone_multi.load().refuses_write(get_recovery, arrival)
            && !self.client.find_last_command().is_some_and(is_exec)
    }

    /// Whether the current request is a write that must be dispatched later.
    #[inline]
    pub(super) fn must_hold_write(
        &mut self,
        spec: &CommandSpec,
        slot: Option<Slot>,
        later_input: &[u8],
        arrival: Time,
    ) -> bool {
        if !self.client.get_profile().may_hold_writes() || !self.is_write_request(spec) {
            return false;
        }
        let Some(SlotScope::One(slot)) = self.find_scope(spec, slot) else { return false };
        let (is_queued, now) = (self.transaction.is_some() && !is_exec(spec), read_time());
        // A write on a replica's port has gone to a random node. With read replicas a node has so many
        // ports that each may get just one of the writes that were sent together.
        let is_scattered = self.client.endpoints.role != EndpointRole::Primary
            && self.node.controller.get_topology().has_read_replicas();
        let is_alone = || {
            let reads = iter_requests(later_input)
                .take_while(|request| Access::from_command(request.0) == Access::Read);
            !is_scattered && reads.map(|request| request.2).sum::<usize>() == later_input.len()
        };
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.must_await_report(&host, slot, now)
            || (!is_queued && pipeline.must_hold_write(&host, slot, is_alone, arrival, now))
    }

    /// The same for a request that an earlier MOVED for `slot` covers.
    #[cold]
    pub(super) fn must_await_report(&mut self, spec: &CommandSpec, slot: Slot) -> bool {
        self.is_write_request(spec) && {
            let (pipeline, host) = self.borrow_pipeline();
            pipeline.must_await_report(&host, slot, read_time())
        }
    }

    /// Whether the current request must be dispatched later, because it may get MOVED.
    #[cold]
    pub(super) fn must_hold_redirect(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        later_input: &[u8],
        arrival: Time,
    ) -> bool {
        let Ok(Some(slot)) = spec.get_slot(arguments) else { return false };
        let precedes_other_write = || {
            let harmless_requests = iter_requests(later_input).take_while(|request| {
                request.1 == slot || Access::from_command(request.0) == Access::Read
            });
            harmless_requests.map(|request| request.2).sum::<usize>() < later_input.len()
        };
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.must_hold_redirect(&host, slot, precedes_other_write, arrival, read_time())
    }

    /// Call under the lock of `slot` for the `commands` of a write, which include its WATCH commands.
    pub(super) fn check_retry_window(
        &mut self,
        slot: Slot,
        arrival: Time,
        commands: &[&[OwnedCommand]],
    ) -> CommandResult {
        // The first attempt of a transaction ends its watch, so a watched one is no retry.
        let is_watch = |command: &OwnedCommand| {
            command.slot == Some(slot)
                && matches!(command.spec.handler, Handler::Server(ServerCommand::Watch))
        };
        if self.is_in_retry_window(slot, arrival)
            && !commands.iter().copied().flatten().any(is_watch)
            && !are_repeatable_scripts(commands)
        {
            return Err(make_retry_window_error(slot));
        }
        Ok(())
    }
}
