//! Drives the connection's [`PipelineEnd`](tercet_pipeline::PipelineEnd).

use tercet_log::Time;
use tercet_pipeline::BufferState;
use tercet_resp::Protocol;

use super::{BatchEnd, Session};
use crate::replication::read_time;

impl Session {
    /// Whether the next turn must read the socket even without a readiness event, which the reactor
    /// may not have collected yet: a refusal must cover that input.
    #[inline]
    pub fn must_check_input(&self) -> bool {
        self.operation.is_some()
            || self.pipeline_end.is_awaited()
            || self.awaited_fetch.as_ref().is_some_and(|fetch| fetch.has_failed())
    }

    /// Call after each read. `drain_time` is its start, if it was such a check and emptied the socket.
    #[inline]
    pub fn record_read(&mut self, drain_time: Option<Time>) {
        self.pipeline_end.record_read(drain_time);
    }

    #[inline]
    pub fn is_pipeline_end_awaited(&self) -> bool {
        self.pipeline_end.is_awaited()
            || self.client.has_move_reports()
            || self.state.as_ref().is_some_and(|state| state.pipeline.awaits_pipeline_end())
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
        let (now, has_input) = (read_time(), !self.input.is_empty());
        let buffers = BufferState {
            arrival: self.arrival.monotonic,
            has_input,
            has_partial_request: has_input && self.batch_end == BatchEnd::InputExhausted,
            has_input_ended: self.has_input_ended(),
            sent_bytes: self.sent_bytes,
            unsent_bytes: self.replies.get_unsent_length() as u64,
            is_output_complete: self.replies.is_output_complete(),
            is_output_full: self.replies.is_buffer_full(),
            is_reply_queue_full: self.replies.is_full(),
        };
        let pipeline = self.state.as_mut().map(|state| state.borrow_pipeline());
        let actions = self.pipeline_end.finish_turn(pipeline, buffers, now);
        self.replies.withheld_output = actions.withheld_output;
        if actions.must_close {
            self.client.request_close();
        }
        if let Some(delay) = actions.wakeup_delay {
            self.client.wake_after(delay);
        }
        if let Some(state) = self.state.as_mut().filter(|_| actions.has_pipeline_ended)
            && let Some(report) = self.client.take_move_report(now)
            && state.pipeline.try_record_report(&report.slots, now)
            && state.protocol == Protocol::Resp3
        {
            self.replies.append_reply(report.push.clone(), None, false);
        }
    }

    /// Whether the client may still be writing a pipeline, which it would repeat after a reset.
    pub fn must_avoid_reset(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.pipeline.must_avoid_reset())
    }
}
