//! The state of one connection's requests, and what each request's admission and outcome change in it.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_log::{Slot, Time};

use crate::order::{ExecutedWrites, Refusals};
use crate::retry_window::RetryWindow;
use crate::route::RouteState;
use crate::{Callers, Host, RefusedRequest, SlotScope};

/// How a request ended, as far as later requests depend on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has a reply after which no client repeats it. A commit may still be pending.
    Completed,
    /// It was not executed, and a client may send it again.
    Refused(Refusal),
    /// It may take effect, or not.
    Unknown,
}

impl Outcome {
    pub fn from_error(error: &CommandError) -> Self {
        match error {
            CommandError::UnknownOutcome(_) => Self::Unknown,
            _ => error.get_refusal().cloned().map_or(Self::Completed, Self::Refused),
        }
    }
}

/// A driver calls [`Self::admit_request`] for each request, and does nothing more for a read that then
/// executes at once. Otherwise it asks [`Self::find_route`] and [`Self::decide_wait`], and reports to
/// [`Self::handle_outcome`]. [`Self::choose_reply`] gives the reply to a refused request.
pub struct PipelineState {
    pub(crate) refusals: Refusals,
    pub(crate) executed_writes: ExecutedWrites,
    pub(crate) route: RouteState,
    pub(crate) retry_window: Cell<RetryWindow>,
    /// Zero unless the requests come through a tunnel.
    pub(crate) forwarded_retry_window: Duration,
    /// A write got UNKNOWNOUTCOME since the last WAIT.
    has_unknown_outcome: bool,
}

impl PipelineState {
    pub fn new(connection_time: Time) -> Self {
        Self {
            refusals: Refusals::default(),
            executed_writes: ExecutedWrites::default(),
            route: RouteState::new(connection_time),
            retry_window: Cell::new(RetryWindow::new(connection_time)),
            forwarded_retry_window: Duration::ZERO,
            has_unknown_outcome: false,
        }
    }

    /// Call for each read of input. `is_idle` says that every earlier request has had its reply.
    #[inline]
    pub fn handle_input(&mut self, is_idle: bool, now: Time) {
        self.route.backlog.record_read(now);
        if is_idle {
            self.executed_writes.record_round_trip();
        }
    }

    /// Call if the socket is empty, and every complete request has been dispatched.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.route.backlog.handle_input_drained();
    }

    /// Call before a request is validated.
    #[inline]
    pub fn start_request(&mut self) {
        self.refusals.is_last_request_retried_here = false;
    }

    /// Fails if the refusal of an earlier request covers this one. The caller may hold a slot's lock.
    #[inline]
    pub fn admit_request(
        &mut self,
        host: &impl Host,
        spec: &CommandSpec,
        slot: Option<Slot>,
    ) -> CommandResult {
        slot.inspect(|&slot| self.executed_writes.record_request(slot));
        if matches!(spec.handler, Handler::Server(ServerCommand::Watch)) {
            self.executed_writes.record_watch();
        }
        if self.refusals.is_active() { self.apply_refusals(host, spec, slot) } else { Ok(()) }
    }

    #[cold]
    fn apply_refusals(
        &mut self,
        host: &impl Host,
        spec: &CommandSpec,
        slot: Option<Slot>,
    ) -> CommandResult {
        if let Some(slot) = slot.filter(|&slot| !defers_refusal(host, spec, slot)) {
            self.refusals.check_slot(slot)?;
        }
        // The request may be another caller's, whose writes a retry could repeat or reorder.
        let is_same_caller = match host.get_profile().callers {
            Callers::One => true,
            // A wrong guess refuses no write.
            Callers::PresumablyOne => {
                matches!(spec.handler, Handler::Server(ServerCommand::Publish))
            }
            Callers::Several => false,
        };
        if !is_same_caller {
            self.refusals.remove_refused_write();
        }
        Ok(())
    }

    /// Call before the current request uses `slot`, which it may not have declared.
    #[inline]
    pub fn admit_slot(&mut self, slot: Slot) -> CommandResult {
        Ok(self.refusals.check_slot(slot)?)
    }

    /// Call before a message is published. It must not announce a write that was refused or lost.
    #[inline]
    pub fn admit_message(&mut self) -> CommandResult {
        self.refusals.check_message()
    }

    /// Call before a message of a transaction or script. One that follows a refused write refuses the
    /// whole, since the client would not repeat a dropped one.
    pub fn admit_enclosed_message(&mut self) -> CommandResult {
        if self.refusals.has_failed_write() { Ok(()) } else { self.refusals.check_message() }
    }

    #[inline]
    pub fn is_refused(&self, scope: SlotScope) -> bool {
        self.refusals.contains(scope)
    }

    /// Refuses the rest of the pipeline's requests in `scope`, and whatever else the library would
    /// repeat. The caller may hold a slot's lock.
    #[cold]
    pub fn refuse(
        &mut self,
        host: &impl Host,
        scope: Option<SlotScope>,
        cause: &Refusal,
        now: Time,
    ) {
        let profile = host.get_profile();
        scope.inspect(|&scope| self.refusals.record_refusal(scope, cause));
        if profile.repeats_later_requests(cause) {
            self.refusals.record_refusal(SlotScope::All, cause);
        }
        // More of the pipeline may arrive after the refusal ends, so forwarding is suspended too.
        if let (Some(_), &Refusal::Moved { slot, .. }) = (scope, cause) {
            self.route.record_redirect(slot, now);
            self.refusals.must_withhold_redirect |= profile.reorders_on_first_redirect;
        }
    }

    /// Call when a request in `scope` has ended. `may_write` depends on its command, not its result.
    /// The caller may hold a slot's lock.
    #[inline]
    pub fn handle_outcome(
        &mut self,
        host: &impl Host,
        (scope, may_write): (Option<SlotScope>, bool),
        outcome: &Outcome,
        now: Time,
    ) {
        match outcome {
            Outcome::Completed => {}
            Outcome::Refused(cause) => {
                self.refuse(host, scope, cause, now);
                if may_write {
                    self.refusals.record_refused_write(cause);
                }
            }
            Outcome::Unknown => self.record_unknown_outcome(),
        }
        // A refused transaction with WATCH has a null for its reply.
        if let Some(scope) = scope.filter(|_| may_write) {
            self.refusals.record_write_reply(scope);
        }
    }

    /// Call for each forwarded request, in their order, with the outcome on its owner. Returns the error
    /// that must replace the owner's reply.
    pub fn handle_forwarded_outcome(
        &mut self,
        host: &impl Host,
        (slot, may_write): (Slot, bool),
        outcome: &Outcome,
        now: Time,
    ) -> Option<CommandError> {
        self.executed_writes.record_request(slot);
        self.handle_outcome(host, (Some(SlotScope::One(slot)), may_write), outcome, now);
        if let Outcome::Refused(cause) = outcome {
            let request = RefusedRequest { may_write, ..Default::default() };
            return self.choose_reply(host, cause, request, now);
        }
        if may_write {
            self.record_write(slot);
        }
        None
    }

    /// Call when a request has written to `slot`.
    #[inline]
    pub fn record_write(&mut self, slot: Slot) {
        self.executed_writes.record_write(slot);
    }

    pub(crate) fn record_unknown_outcome(&mut self) {
        self.has_unknown_outcome = true;
        self.refusals.record_failed_write();
    }

    /// Whether a write has got UNKNOWNOUTCOME since the last call.
    pub fn take_unknown_outcome(&mut self) -> bool {
        std::mem::take(&mut self.has_unknown_outcome)
    }
}

/// Whether a command for `slot` is queued although the slot refuses requests. With WATCH, EXEC then
/// replies null, since a client that repeats a refused transaction does not repeat its WATCH. Without,
/// EXEC gets the refusal if the library would repeat only the refused commands.
pub fn defers_refusal(host: &impl Host, spec: &CommandSpec, slot: Slot) -> bool {
    let connection = host.get_connection_state();
    connection.is_in_transaction
        && !matches!(spec.handler, Handler::Server(ServerCommand::Watch))
        && match connection.has_watches {
            true => host.is_watched(slot),
            false => host.get_profile().repeats_queued_commands_singly,
        }
}
