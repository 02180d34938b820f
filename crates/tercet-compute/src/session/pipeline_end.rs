//! Finds the end of a client's pipeline, which RESP does not mark.
//!
//! An empty socket proves nothing, since the next segment may be in flight. So a pipeline ends only
//! after [`MAX_SEGMENT_GAP`] without input. A busy connection has no such gap, but its callers cannot
//! continue while their replies are withheld. A *barrier* withholds them until the gap occurs.
//!
//! Four things wait for that end: the end of a refusal, the change from forwarding to redirecting,
//! a push that makes the client send the rest of its pipeline to another node, and fred's first MOVED.
//! On that, fred drops a node without slots, and repeats its unanswered commands before the others.

use std::time::Duration;

use tercet_log::Time;
use tercet_resp::Protocol;

use super::parking::PARK_TIMEOUT;
use super::replies::WithheldOutput;
use super::{BatchEnd, Session, SessionState};
use crate::replication::read_time;

/// Covers a delayed acknowledgement, or a round trip to a slow zone, of 40 ms.
pub(super) const MAX_SEGMENT_GAP: Duration = Duration::from_millis(50);
const BARRIER_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_BARRIER_DURATION: Duration = Duration::from_secs(5);
/// A redirect or a push waits this long for a full gap.
const PIPELINE_TIMEOUT: Duration = Duration::from_millis(750);

/// A refused pipeline that is still arriving then loses its connection, so that the refusal ends.
const MAX_REFUSED_PIPELINE_DURATION: Duration = Duration::from_secs(8);

struct Barrier {
    start: Time,
    /// The required gap shrinks from this time on. A read that ends inside a request, as those of a
    /// long pipeline do, postpones it.
    shrink_start: Time,
    /// The arrival of the latest request that has prolonged the barrier.
    last_arrival: Time,
    /// Replies are released then, even if the input has not been dispatched yet.
    release_time: Time,
}

impl Barrier {
    /// Callers that never wait for replies leave no gap, so the required one shrinks to zero.
    fn get_required_gap(&self, now: Time) -> Duration {
        let remaining = PARK_TIMEOUT.saturating_sub(now.duration_since(self.shrink_start));
        MAX_SEGMENT_GAP.min(remaining)
    }

    /// A backlog that outlasted the previous attempt needs a longer one, once its replies are sent.
    fn withhold_again(&mut self, now: Time) {
        if now >= self.release_time + MAX_SEGMENT_GAP {
            self.release_time = now + now.duration_since(self.start).min(MAX_BARRIER_DURATION);
        }
    }
}

#[derive(Default)]
pub(super) struct PipelineEnd {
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
    fn prolong_barrier(&mut self, arrival: Time, now: Time) -> &mut Barrier {
        let barrier = Barrier {
            start: now,
            shrink_start: now,
            last_arrival: arrival,
            release_time: now + PARK_TIMEOUT,
        };
        let barrier = self.barrier.get_or_insert(barrier);
        barrier.last_arrival = arrival;
        barrier
    }

    /// Starts a barrier if `state` has a redirect to withhold. Call before an operation takes it.
    #[inline]
    pub fn withhold_redirect(&mut self, state: &SessionState, arrival: Time) {
        if state.refusals.must_withhold_redirect && self.barrier.is_none() {
            self.prolong_barrier(arrival, read_time());
            self.is_awaited = true;
        }
    }
}

impl SessionState {
    #[inline]
    fn awaits_pipeline_end(&self) -> bool {
        self.refusals.is_active()
            || self.forwarding.is_pipeline_forwarded
            || self.executed_writes.is_active()
    }
}

impl Session {
    /// Whether the next turn must read the socket even without a readiness event, which the reactor
    /// may not have collected yet: a refusal must cover that input.
    #[inline]
    pub fn must_check_input(&self) -> bool {
        self.operation.is_some()
            || self.pipeline_end.is_awaited
            || self.awaited_fetch.as_ref().is_some_and(|fetch| fetch.has_failed())
    }

    /// Call after each read. `drain_time` is its start, if it was such a check and emptied the socket.
    #[inline]
    pub fn record_read(&mut self, drain_time: Option<Time>) {
        let end = &mut self.pipeline_end;
        (end.is_drained, end.drain_time) =
            (drain_time.is_some(), drain_time.unwrap_or(end.drain_time));
    }

    #[inline]
    pub fn is_pipeline_end_awaited(&self) -> bool {
        self.pipeline_end.is_awaited
            || self.client.has_move_reports()
            || self.state.as_ref().is_some_and(|state| state.awaits_pipeline_end())
    }

    /// Call between [`Self::advance`] and the send. Without these calls, a refusal never ends.
    #[inline]
    pub fn update_pipeline_end(&mut self) {
        if self.is_pipeline_end_awaited() {
            self.await_pipeline_end();
        }
    }

    #[cold]
    fn await_pipeline_end(&mut self) {
        let (now, arrival) = (read_time(), self.arrival.monotonic);
        let has_input_ended = self.has_input_ended();
        let end = &mut self.pipeline_end;
        let gap = end.drain_time.duration_since(arrival);
        let mut is_last_byte_withheld = false;
        if let Some(state) = &mut self.state {
            let is_requested = state.forwarding.is_redirect_due
                || self.client.has_move_reports()
                || state.must_end_written_pipeline();
            end.request_time = is_requested.then(|| end.request_time.unwrap_or(now));
            end.withhold_redirect(state, arrival);
            if state.take_outdated_refusal() {
                let barrier = end.prolong_barrier(arrival, now);
                barrier.withhold_again(now);
                if barrier.shrink_start > barrier.start + MAX_REFUSED_PIPELINE_DURATION {
                    self.client.request_close();
                }
            } else if let Some(request_time) = end.request_time {
                let barrier = end.prolong_barrier(arrival, now);
                let full_gap_time = now.min(request_time + PIPELINE_TIMEOUT);
                barrier.shrink_start = barrier.shrink_start.max(full_gap_time);
            }
            if let Some(barrier) = &mut end.barrier
                && self.batch_end == BatchEnd::InputExhausted
                && !self.input.is_empty()
            {
                barrier.shrink_start = barrier.shrink_start.max(arrival);
                if state.refusals.must_withhold_redirect {
                    barrier.release_time = barrier.release_time.max(arrival + PARK_TIMEOUT);
                }
            }
            if self.input.is_empty() && !self.replies.is_buffer_full() {
                state.forwarding.blocking_slots.clear();
                let has_ended = match &end.barrier {
                    Some(barrier) => {
                        end.is_drained
                            && end.drain_time.duration_since(barrier.last_arrival)
                                >= barrier.get_required_gap(now)
                    }
                    // A refusal lasts at least until its error is sent.
                    None => {
                        gap >= MAX_SEGMENT_GAP
                            && (!state.refusals.is_active() || self.replies.is_output_complete())
                    }
                };
                if has_ended {
                    (state.refusals, end.barrier, end.request_time) = Default::default();
                    state.forwarding.handle_pipeline_end();
                    state.end_written_pipeline(arrival, now);
                    if let Some(report) = self.client.take_move_report(now)
                        && state.forwarding.sent_reports.try_record_report(&report.slots, now)
                        && state.protocol == Protocol::Resp3
                    {
                        self.replies.append_reply(report.push.clone(), None, false);
                    }
                } else {
                    let unsent_bytes = self.replies.get_unsent_length() as u64;
                    state.refusals.expire_errors(self.sent_bytes, unsent_bytes, end.drain_time);
                    // This delays no caller but the last, whose next pipeline then follows a gap.
                    is_last_byte_withheld = gap < MAX_SEGMENT_GAP
                        && (is_requested || state.refusals.is_last_request_retried_here);
                }
            }
            end.is_awaited = state.awaits_pipeline_end()
                || end.barrier.is_some()
                || self.client.has_move_reports();
        }
        self.replies.withheld_output = match &end.barrier {
            _ if has_input_ended || self.replies.is_full() => WithheldOutput::Nothing,
            Some(barrier) if now < barrier.release_time => WithheldOutput::Everything,
            _ if is_last_byte_withheld => WithheldOutput::LastByte,
            _ => WithheldOutput::Nothing,
        };
        let delay = match self.replies.withheld_output {
            WithheldOutput::Nothing if !end.is_awaited || self.state.is_none() => return,
            WithheldOutput::Nothing if gap < MAX_SEGMENT_GAP => MAX_SEGMENT_GAP - gap,
            WithheldOutput::Nothing => MAX_SEGMENT_GAP,
            _ => BARRIER_CHECK_INTERVAL,
        };
        if now >= end.wakeup_time || now + delay + BARRIER_CHECK_INTERVAL < end.wakeup_time {
            end.wakeup_time = now + delay;
            self.client.wake_after(delay);
        }
    }
}
