//! Applies the connection's [`tercet_pipeline::RetryWindow`].

use std::time::Duration;

use tercet_commands::{CommandResult, Handler, ServerCommand};
use tercet_log::{Slot, Time};
use tercet_pipeline::{FailoverRetry, make_retry_window_error};

use super::SessionState;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;

impl SessionState {
    #[inline]
    pub(super) fn get_failover_retry(&self) -> FailoverRetry {
        match self.forwarding.retry_window_ms {
            0 => self.client.get_profile().failover_retry,
            // The forwarding node has the client's connection, and applies the rest.
            milliseconds => FailoverRetry::Within(Duration::from_millis(milliseconds.into())),
        }
    }

    /// Whether a write for `slot` may be a retry, and so must be neither executed nor forwarded.
    #[inline]
    pub(super) fn is_in_retry_window(&self, slot: Slot, arrival: Time) -> bool {
        let retry = self.get_failover_retry();
        retry != FailoverRetry::Unguarded && {
            let (mut window, now) = (self.retry_window.get(), read_time());
            let recovery = self.node.ownership.recoveries.get_recovery(slot, now);
            let is_refused = window.refuses_write(retry, recovery, arrival, now);
            self.retry_window.set(window);
            is_refused
        }
    }

    /// Call under the lock of `slot` for the `commands` of a write, which include its WATCH commands.
    pub(super) fn check_retry_window(
        &self,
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
        {
            return Err(make_retry_window_error(slot));
        }
        Ok(())
    }

    /// Call when a request is refused because `slot` is unavailable.
    pub(super) fn record_outage(&self, slot: Slot) {
        let (ownership, topology) = (&self.node.ownership, self.node.controller.get_topology());
        let owner = topology.slots.get(slot).map(|placement| placement.assigned_owner);
        if self.get_failover_retry() != FailoverRetry::Unguarded
            && owner.is_some_and(|owner| owner.incarnation == ownership.incarnation)
        {
            ownership.recoveries.begin_outage(slot);
        }
    }
}
