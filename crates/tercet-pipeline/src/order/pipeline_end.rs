//! Finds the end of a client's pipeline, which RESP does not mark.
//!
//! An empty socket proves nothing, since the next segment may be in flight. So a pipeline ends only
//! after [`MAX_SEGMENT_GAP`] without input. A busy connection has no such gap, but its callers cannot
//! continue while their replies are withheld. A *barrier* withholds them until the gap occurs.
//!
//! Four things wait for that end: the end of a refusal, the change from forwarding to redirecting,
//! a push that makes the client send the rest of its pipeline to another node, and the first MOVED of
//! a library that would reorder its unanswered requests on it.

use std::time::Duration;

use tercet_commands::Refusal;
use tercet_log::{Slot, Time};

use super::{Refusals, SlotScope};
use crate::{Callers, Host, PARK_TIMEOUT, PipelineState, SlotObstacle};

/// Covers a delayed acknowledgement, or a round trip to a slow zone, of 40 ms.
pub const MAX_SEGMENT_GAP: Duration = Duration::from_millis(50);
const BARRIER_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_BARRIER_DURATION: Duration = Duration::from_secs(5);
/// A redirect or a push waits this long for a full gap.
const PIPELINE_TIMEOUT: Duration = Duration::from_millis(750);
/// A refused pipeline that is still arriving then loses its connection, so that the refusal ends.
const MAX_REFUSED_PIPELINE_DURATION: Duration = Duration::from_secs(8);

/// The part of the ready output that waits for the end of the pipeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WithheldOutput {
    #[default]
    Nothing,
    LastByte,
    Everything,
}

/// A connection's buffers after it has dispatched what it can.
#[derive(Clone, Copy, Debug)]
pub struct BufferState {
    /// When the latest input was read.
    pub arrival: Time,
    pub has_input: bool,
    /// The input ends inside its first request.
    pub has_partial_request: bool,
    pub has_input_ended: bool,
    /// Counts from the start of the connection.
    pub sent_bytes: u64,
    pub unsent_bytes: u64,
    /// The next send is expected to complete every reply, if none is withheld.
    pub is_output_complete: bool,
    /// The client must read before it is sent more.
    pub is_output_full: bool,
    /// Further requests wait for earlier replies to be sent.
    pub is_reply_queue_full: bool,
}

/// What the connection must do before it sends.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnActions {
    pub withheld_output: WithheldOutput,
    /// The pipeline has ended, so a report of moves may be sent.
    pub has_pipeline_ended: bool,
    pub must_close: bool,
    /// Start another turn after this long, besides those that were requested before.
    pub wakeup_delay: Option<Duration>,
}

struct Barrier {
    start: Time,
    /// The required gap shrinks from this time on. Input that ends inside a request, as that of a
    /// long pipeline does, postpones it.
    shrink_start: Time,
    /// The arrival of the latest request that has prolonged the barrier.
    last_arrival: Time,
    /// Replies are released then, even if the input has not been dispatched yet.
    release_time: Time,
    withholds_redirect: bool,
    /// The latest operation is a tunnel, whose wait has a timeout of its own.
    awaits_tunnel: bool,
    /// The connection has one caller, which awaits its replies.
    needs_full_gap: bool,
    /// The previous turn's input ended inside a request.
    had_partial_request: bool,
}

impl Barrier {
    /// Callers that never wait for replies leave no gap, so the required one shrinks to zero.
    fn get_required_gap(&self, now: Time) -> Duration {
        let remaining = PARK_TIMEOUT.saturating_sub(now.duration_since(self.shrink_start));
        if self.needs_full_gap { MAX_SEGMENT_GAP } else { MAX_SEGMENT_GAP.min(remaining) }
    }

    /// Call while requests remain, which may need the withheld redirect too.
    fn await_later_redirects(&mut self, buffers: BufferState, now: Time) {
        let deadline = match buffers.has_partial_request {
            true => buffers.arrival + MAX_BARRIER_DURATION,
            false if self.awaits_tunnel => self.start + MAX_BARRIER_DURATION,
            // The request that waits may be a blocking command.
            false => self.start + PIPELINE_TIMEOUT,
        };
        if self.withholds_redirect {
            self.release_time = self.release_time.max(now.min(deadline) + PARK_TIMEOUT);
        }
    }

    /// A backlog that outlasted the previous attempt needs a longer one, once its replies are sent.
    fn withhold_again(&mut self, now: Time) {
        if now >= self.release_time + MAX_SEGMENT_GAP {
            self.release_time = now + now.duration_since(self.start).min(MAX_BARRIER_DURATION);
        }
    }
}

/// Unlike [`PipelineState`], it belongs to the connection's buffers, which advance while a request waits.
#[derive(Default)]
pub struct PipelineEnd {
    /// Something waits for the end, so each turn reads the socket.
    is_awaited: bool,
    /// Everything that arrived before this time has been read.
    drain_time: Time,
    /// The latest read has emptied the socket.
    is_drained: bool,
    /// Since when a redirect or a push has been waiting.
    request_time: Option<Time>,
    barrier: Option<Barrier>,
    wakeup_time: Time,
}

impl PipelineEnd {
    /// Whether each turn must read the socket, even without a readiness event, and call
    /// [`Self::finish_turn`].
    #[inline]
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Call after each read. `drain_time` is its start, if it was forced and emptied the socket.
    #[inline]
    pub fn record_read(&mut self, drain_time: Option<Time>) {
        (self.is_drained, self.drain_time) =
            (drain_time.is_some(), drain_time.unwrap_or(self.drain_time));
    }

    /// Starts a barrier if `state` has a redirect to withhold. Call before an operation takes `state`.
    #[inline]
    pub fn withhold_redirect(&mut self, state: &PipelineState, arrival: Time, now: Time) {
        if state.refusals.must_withhold_redirect {
            let arrival = self.barrier.as_ref().map_or(arrival, |barrier| barrier.last_arrival);
            let barrier = self.prolong_barrier(arrival, now);
            (barrier.withholds_redirect, barrier.awaits_tunnel) = (true, false);
            self.is_awaited = true;
        }
    }

    /// Replaces [`Self::withhold_redirect`] if the operation forwards requests.
    pub fn withhold_redirect_for_tunnel(
        &mut self,
        state: &PipelineState,
        arrival: Time,
        now: Time,
    ) {
        self.withhold_redirect(state, arrival, now);
        self.barrier.iter_mut().for_each(|barrier| barrier.awaits_tunnel = true);
    }

    fn prolong_barrier(&mut self, arrival: Time, now: Time) -> &mut Barrier {
        let release_time = now + PARK_TIMEOUT;
        let barrier = Barrier {
            start: now,
            shrink_start: now,
            last_arrival: arrival,
            release_time,
            withholds_redirect: false,
            awaits_tunnel: false,
            needs_full_gap: false,
            had_partial_request: false,
        };
        let barrier = self.barrier.get_or_insert(barrier);
        barrier.last_arrival = arrival;
        barrier
    }

    /// Call before each send while this, [`PipelineState::awaits_pipeline_end`] or a report of moves
    /// awaits the end. Otherwise a refusal never ends. `pipeline` is `None` while an operation has it.
    pub fn finish_turn(
        &mut self,
        pipeline: Option<(&mut PipelineState, impl Host)>,
        buffers: BufferState,
        now: Time,
    ) -> TurnActions {
        let (is_operation_running, mut actions) = (pipeline.is_none(), TurnActions::default());
        let gap = self.drain_time.duration_since(buffers.arrival);
        if let Some((state, host)) = pipeline {
            actions.must_close = self.update_barrier(state, &host, buffers, now);
            if buffers.has_partial_request && gap >= MAX_SEGMENT_GAP {
                state.route.postpone_retries(now);
            }
            if !buffers.has_input && !buffers.is_output_full {
                state.route.handle_input_dispatched();
                if self.has_pipeline_ended(state, buffers, now) {
                    (self.barrier, self.request_time, actions.has_pipeline_ended) =
                        (None, None, true);
                    actions.must_close |= state.handle_pipeline_end(&host, buffers.arrival, now);
                } else {
                    let refusals = &mut state.refusals;
                    refusals.expire_refusals(
                        buffers.sent_bytes,
                        buffers.unsent_bytes,
                        self.drain_time,
                    );
                    // This delays no caller but the last, whose next pipeline then follows a gap.
                    if gap < MAX_SEGMENT_GAP
                        && (self.request_time.is_some() || refusals.is_last_request_retried_here)
                    {
                        actions.withheld_output = WithheldOutput::LastByte;
                    }
                }
            }
            self.is_awaited =
                state.awaits_pipeline_end() || self.barrier.is_some() || host.has_move_reports();
        }
        if let Some(barrier) =
            self.barrier.as_mut().filter(|_| buffers.has_input || is_operation_running)
        {
            barrier.await_later_redirects(buffers, now);
        }
        if buffers.has_input_ended || buffers.is_reply_queue_full {
            actions.withheld_output = WithheldOutput::Nothing;
        } else if self.barrier.as_ref().is_some_and(|barrier| now < barrier.release_time) {
            actions.withheld_output = WithheldOutput::Everything;
        }
        let delay = match actions.withheld_output {
            WithheldOutput::Nothing if !self.is_awaited || is_operation_running => return actions,
            WithheldOutput::Nothing if gap < MAX_SEGMENT_GAP => MAX_SEGMENT_GAP - gap,
            WithheldOutput::Nothing => MAX_SEGMENT_GAP,
            _ => BARRIER_CHECK_INTERVAL,
        };
        if now >= self.wakeup_time || now + delay + BARRIER_CHECK_INTERVAL < self.wakeup_time {
            (self.wakeup_time, actions.wakeup_delay) = (now + delay, Some(delay));
        }
        actions
    }

    /// Returns whether a refused pipeline has lasted so long that its connection must close.
    fn update_barrier(
        &mut self,
        state: &mut PipelineState,
        host: &impl Host,
        BufferState { arrival, has_partial_request, .. }: BufferState,
        now: Time,
    ) -> bool {
        let is_requested = state.needs_pipeline_end(host) || host.has_move_reports();
        self.request_time = is_requested.then(|| self.request_time.unwrap_or(now));
        self.withhold_redirect(state, arrival, now);
        let mut must_close = false;
        if state.take_outdated_refusal(host, now) {
            let barrier = self.prolong_barrier(arrival, now);
            barrier.withhold_again(now);
            must_close = barrier.shrink_start > barrier.start + MAX_REFUSED_PIPELINE_DURATION;
        } else if let Some(request_time) = self.request_time {
            let barrier = self.prolong_barrier(arrival, now);
            let full_gap_time = now.min(request_time + PIPELINE_TIMEOUT);
            barrier.shrink_start = barrier.shrink_start.max(full_gap_time);
        }
        if let Some(barrier) = &mut self.barrier {
            if has_partial_request {
                barrier.shrink_start = barrier.shrink_start.max(now);
            }
            // One caller's requests for other slots are a part of the same pipeline, and so is the rest of
            // a request.
            let callers = host.get_profile().callers;
            if std::mem::replace(&mut barrier.had_partial_request, has_partial_request)
                || callers != Callers::Several
            {
                (barrier.last_arrival, barrier.needs_full_gap) = (arrival, callers == Callers::One);
            }
        }
        must_close
    }

    fn has_pipeline_ended(&self, state: &PipelineState, buffers: BufferState, now: Time) -> bool {
        match &self.barrier {
            Some(barrier) => {
                self.is_drained
                    && self.drain_time.duration_since(barrier.last_arrival)
                        >= barrier.get_required_gap(now)
            }
            // A refusal lasts at least until its error is sent.
            None => {
                self.drain_time.duration_since(buffers.arrival) >= MAX_SEGMENT_GAP
                    && (!state.refusals.is_active() || buffers.is_output_complete)
            }
        }
    }
}

impl PipelineState {
    #[inline]
    pub fn awaits_pipeline_end(&self) -> bool {
        self.refusals.is_active()
            || self.route.is_pipeline_forwarded
            || self.executed_writes.is_active()
    }

    /// Whether the pipeline must be made to end, by a barrier.
    fn needs_pipeline_end(&self, host: &impl Host) -> bool {
        self.route.is_redirect_due
            || self.executed_writes.needs_pipeline_end(host.get_profile(), host.is_stopping())
    }

    /// Returns whether to close the connection, whose last request came at `arrival`.
    fn handle_pipeline_end(&mut self, host: &impl Host, arrival: Time, now: Time) -> bool {
        self.refusals = Refusals::default();
        self.route.handle_pipeline_end();
        let (profile, may_close) =
            (host.get_profile(), host.get_connection_state().is_replaceable());
        self.executed_writes.handle_pipeline_end(profile, host.is_stopping(), may_close)
            || self.executed_writes.handle_gap(profile, may_close, arrival, now)
    }

    /// Whether a request has been refused only because an earlier one was. It would get another reply
    /// now, so its pipeline must be ended.
    fn take_outdated_refusal(&mut self, host: &impl Host, now: Time) -> bool {
        let causes = self.refusals.take_repeated_causes();
        std::mem::take(&mut self.refusals.has_refused_message)
            || (self.refusals.must_withhold_redirect && !causes.is_empty())
            || causes.into_iter().any(|(scope, cause)| match scope {
                SlotScope::One(slot) => !self.is_cause_current(host, slot, &cause, now),
                SlotScope::All => true,
            })
    }

    fn is_cause_current(&self, host: &impl Host, slot: Slot, cause: &Refusal, now: Time) -> bool {
        use SlotObstacle::*;
        if !host.is_served(slot)
            && let Some(redirect) = host.find_redirect(slot)
        {
            return redirect == *cause && self.find_slot_policy(host, slot, now).is_none();
        }
        match (cause, host.find_obstacle(slot)) {
            (Refusal::Moved { .. }, _) => false,
            _ if host.is_map_stale() => false,
            (Refusal::Busy(_), obstacle) => matches!(obstacle, Some(Locked { .. })),
            (_, obstacle) => {
                matches!(obstacle, Some(NoLease | Unserved { .. } | NoQuorum | Stalled))
            }
        }
    }
}
