//! The state of one connection's requests, and what each request's admission and outcome change in it.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_log::{Slot, Time};

use crate::ClientProfile;
use crate::order::{ExecutedWrites, MAX_SEGMENT_GAP, Refusals};
use crate::overtaking::OvertakingState;
use crate::refusal::make_unretried_error;
use crate::replay::Replay;
use crate::retry_window::{LATE_WRITE_HOLD_DURATION, RetryWindow, SCATTER_REPORT_TIMEOUT};
use crate::route::{HANDOFF_HOLD_DURATION, HandoffHolds, RouteState};
use crate::{Callers, Host, OwnerBehaviour, PARK_TIMEOUT, Policy, RefusedRequest, SlotScope};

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
    /// Set if the requests come through a tunnel.
    pub(crate) forwarded_behaviour: Option<OwnerBehaviour>,
    /// See [`RequestHistory`](crate::RequestHistory).
    pub(crate) follows_watch: bool,
    /// The same.
    pub(crate) may_be_overtaken: bool,
    /// The time of the latest input.
    pub(crate) arrival: Time,
    /// That time when a write was last refused.
    refused_write_arrival: Time,
    handoff_holds: HandoffHolds,
    pub(crate) replay: Replay,
    pub(crate) overtaking: OvertakingState,
    /// Until then, the current request waits for an earlier one that may take another way.
    hold_end: Option<Time>,
    /// Set if the current request is dispatched again after a hold.
    previous_hold_end: Option<Time>,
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
            forwarded_behaviour: None,
            follows_watch: false,
            may_be_overtaken: false,
            arrival: connection_time,
            refused_write_arrival: Time(0),
            handoff_holds: HandoffHolds::default(),
            replay: Replay::default(),
            overtaking: OvertakingState::default(),
            hold_end: None,
            previous_hold_end: None,
            has_unknown_outcome: false,
        }
    }

    /// Call for each read of input. `is_idle` says that every earlier request has had its reply.
    /// The input has been in the socket for `queue_delay`.
    #[inline]
    pub fn handle_input(&mut self, is_idle: bool, queue_delay: Duration, now: Time) {
        self.arrival = now;
        self.route.backlog.record_read(queue_delay, now);
        if is_idle {
            self.executed_writes.record_round_trip();
        }
    }

    /// Call if the socket is empty, and every complete request has been dispatched.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.route.backlog.handle_input_drained();
    }

    /// Call before a request is validated. `is_pipelined` says that it is no part of a transaction, and has
    /// come together with another.
    #[inline]
    pub fn start_request(&mut self, is_pipelined: bool) {
        self.overtaking.is_pipelined = is_pipelined;
        self.refusals.is_last_request_retried_here = false;
        (self.previous_hold_end, self.follows_watch) = (self.hold_end.take(), false);
    }

    /// Fails if the refusal of an earlier request covers this one. The caller may hold a slot's lock.
    #[inline]
    pub fn admit_request(
        &mut self,
        host: &impl Host,
        spec: &CommandSpec,
        slot: Option<Slot>,
    ) -> CommandResult {
        self.may_be_overtaken = host.get_profile().leaves_silent_node && !spec.is_pure_read();
        if let Some(slot) = slot {
            self.executed_writes.record_request(slot);
            self.follows_watch =
                host.is_watched(slot) && self.may_precede_transaction(host, spec, slot);
            if host.get_profile().failover_retry.uses_random_nodes
                && spec.is_pure_read()
                && let Some(takeover_time) = host.get_takeover_time(slot)
            {
                self.retry_window.get_mut().record_read(takeover_time, self.arrival);
            }
            if let Some(rule) = host.get_profile().replay_rule {
                self.replay.admit_request(host, rule, spec, self.arrival)?;
            }
        }
        if matches!(spec.handler, Handler::Server(ServerCommand::Watch)) {
            self.executed_writes.record_watch();
        }
        if self.refusals.is_active() { self.apply_refusals(host, spec, slot) } else { Ok(()) }
    }

    /// Whether a request for a watched `slot` may be a read on which a transaction will depend.
    #[cold]
    fn may_precede_transaction(&self, host: &impl Host, spec: &CommandSpec, slot: Slot) -> bool {
        // A client can leave a WATCH open for good. It has its redirect once that is old, or behind a WATCH.
        let absence = host.find_departure_time(slot).map(|time| self.arrival.duration_since(time));
        host.get_profile().routes_watch_separately
            && Policy::WatchedSlots.covers_command(spec)
            && Policy::WatchedSlots.apply_absence(absence.unwrap_or_default()).is_some()
            && !host.get_connection_state().is_in_transaction
            && !self.is_refused(SlotScope::One(slot))
    }

    #[cold]
    fn apply_refusals(
        &mut self,
        host: &impl Host,
        spec: &CommandSpec,
        slot: Option<Slot>,
    ) -> CommandResult {
        if let Some(slot) = slot.filter(|&slot| !defers_refusal(host, spec, slot)) {
            self.refusals.check_slot(slot).map_err(|cause| match cause {
                // A library that only looks like this one follows the redirect, but may fail on TRYAGAIN.
                Refusal::EarlierRequest
                    if host.get_profile().repeats_other_slots_after_redirect() =>
                {
                    host.find_redirect(slot).unwrap_or_else(|| host.make_self_redirect(slot))
                }
                cause => cause,
            })?;
        }
        // The request may be another caller's, whose writes a retry could repeat or reorder.
        let is_message = matches!(spec.handler, Handler::Server(ServerCommand::Publish));
        let is_same_caller = match host.get_profile().callers {
            Callers::One => true,
            // A wrong guess refuses no write.
            Callers::PresumablyOne => is_message,
            // A retryable error could make the library repeat another caller's pipeline.
            Callers::Several
                if is_message
                    && self.refusals.has_refused_write()
                    && self.arrival == self.refused_write_arrival
                    && !host.get_connection_state().is_in_transaction =>
            {
                return Err(make_unretried_error("the write just before this message was refused"));
            }
            Callers::Several => false,
        };
        if !is_same_caller {
            self.refusals.remove_refused_write();
        }
        Ok(())
    }

    /// Call for each write, also if it is queued or an earlier MOVED covers it. Returns whether to dispatch it again after
    /// [`RETRY_INTERVAL`](crate::RETRY_INTERVAL), so that its report reaches the owner before it does.
    #[inline]
    pub fn must_await_report(&mut self, host: &impl Host, slot: Slot, now: Time) -> bool {
        if self.is_scattered_write(host, slot, now) && !host.poll_scatter_report(slot, now) {
            self.continue_hold(SCATTER_REPORT_TIMEOUT, now);
        }
        self.hold_end.is_some()
    }

    fn continue_hold(&mut self, timeout: Duration, now: Time) {
        self.hold_end =
            Some(self.previous_hold_end.unwrap_or(now + timeout)).filter(|&time| now < time);
    }

    /// Call next, outside a transaction and for the EXEC of one. Returns whether to
    /// dispatch the write again after [`RETRY_INTERVAL`](crate::RETRY_INTERVAL). `is_alone` says that only reads
    /// follow it in the input.
    pub fn must_hold_write(
        &mut self,
        host: &impl Host,
        slot: Slot,
        is_alone: impl FnOnce() -> bool,
        arrival: Time,
        now: Time,
    ) -> bool {
        let is_late = self.is_late_write(host, slot, arrival) && is_alone();
        let may_overtake = |holds: &mut HandoffHolds| {
            host.get_profile().overtakes_forwarded_writes
                && host.find_handoff(slot).is_some_and(|handoff| {
                    host.is_served(slot) && holds.try_start_hold(handoff, now)
                })
        };
        self.hold_end = match self.previous_hold_end {
            Some(time) if now < time && host.is_served(slot) => Some(time),
            Some(_) if is_late => {
                let takeover_time = host.get_takeover_time(slot).unwrap_or_default();
                self.retry_window.get_mut().admit_late_write(takeover_time, arrival);
                None
            }
            None if is_late => Some(now + LATE_WRITE_HOLD_DURATION),
            None if may_overtake(&mut self.handoff_holds) => Some(now + HANDOFF_HOLD_DURATION),
            _ => None,
        };
        self.hold_end.is_some()
    }

    /// Call before [`Self::admit_request`]. Returns whether to dispatch the request again after
    /// [`RETRY_INTERVAL`](crate::RETRY_INTERVAL), because its MOVED would make the library repeat a write that
    /// has yet to arrive. If `precedes_other_write`, it is treated as if that write had executed.
    pub fn must_hold_redirect(
        &mut self,
        host: &impl Host,
        slot: Slot,
        precedes_other_write: impl FnOnce() -> bool,
        arrival: Time,
        now: Time,
    ) -> bool {
        let may_be_redirected = host.get_profile().needs_held_redirects()
            && (!host.is_served(slot) || self.is_refused(SlotScope::One(slot)))
            && !host.get_connection_state().is_in_transaction
            && !self.would_repeat_write(host, true);
        if may_be_redirected && precedes_other_write() {
            self.executed_writes.record_later_write();
        } else if may_be_redirected && now < arrival + MAX_SEGMENT_GAP {
            self.continue_hold(PARK_TIMEOUT, now);
        }
        self.hold_end.is_some()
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
        if profile.repeats_later_requests(cause)
            && !self.would_repeat_write(host, cause.is_redirect())
        {
            self.refusals.record_refusal(SlotScope::All, cause);
        }
        // More of the pipeline may arrive after the refusal ends, so forwarding is suspended too.
        if let (Some(_), &Refusal::Moved { slot, .. }) = (scope, cause) {
            self.route.record_redirect(slot, now);
            self.refusals.must_withhold_redirect |= profile.reorders_on_first_redirect;
        }
    }

    /// Call after [`Self::refuse`] if storage had no capacity for a fetch. A cold node has thousands of
    /// those per second, and errors that awaited the gap would hold all connections of a pool.
    pub fn handle_refused_fetch(
        &mut self,
        profile: &ClientProfile,
        slot: Slot,
        is_dispatched_again: bool,
    ) {
        if !profile.retries_at_once {
            self.refusals.release_error(slot, is_dispatched_again);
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
                    self.refused_write_arrival = self.arrival;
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
            // No hold has shown what follows this request.
            if host.get_profile().needs_held_redirects() {
                self.executed_writes.record_later_write();
            }
            // Requests that took different ways to the owner could overtake each other.
            let redirect = self.refusals.find_redirect(slot).filter(|_| cause.is_redirect());
            let request = RefusedRequest { may_write, ..Default::default() };
            return self.choose_reply(host, redirect.as_ref().unwrap_or(cause), request, now);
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
