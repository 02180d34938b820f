//! Asks the event loop's [`LoadShedder`](tercet_pipeline::LoadShedder) whether a request executes.

use std::time::Duration;

use tercet_cluster::LATE_DELAY;
use tercet_commands::{
    CommandError, CommandResult, CommandSpec, Handler, Refusal, resolve_command,
};
use tercet_log::Time;
use tercet_pipeline::{Admission, QueuedInput, SlotScope};
use tercet_resp::RequestParser;

use super::parking::abandon_requests;
use super::refusals::is_exec;
use super::{Session, SessionState};
use crate::event_loops::record_socket_wait;
use crate::replication::read_time;
use crate::statistics::Total;
use crate::worker::LongTimeSlice;

/// A longer pipeline is a bulk load, whose client wants every reply.
const MAX_SHED_BYTES: usize = 128 << 10;

/// Whether `input` must execute. It may end inside a request, so that the rest of its pipeline can be
/// of any length, or have a CLIENT REPLY, which would suppress the refusals of the commands behind it.
fn is_exempt_from_shedding(mut input: &[u8]) -> bool {
    let mut parser = RequestParser::default();
    while let Ok(Some(request)) = parser.parse(input) {
        if let [name, subcommand, ..] = request.arguments[..]
            && name.eq_ignore_ascii_case(b"client")
            && subcommand.eq_ignore_ascii_case(b"reply")
        {
            return true;
        }
        input = &input[request.length..];
    }
    !input.is_empty()
}

/// What shedding does with an operation that waits for its slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PipelinePosition {
    /// Nothing of its pipeline has executed, so all of that can be refused.
    Start,
    /// Its pipeline has begun to execute, which was wasted unless the rest is in time too.
    Continuation,
    Exempt,
}

impl Session {
    /// Call for each read of a client's socket. `is_drained` says that no input follows it.
    #[inline]
    pub fn admit_input(&mut self, queue_delay: Duration, is_drained: bool) -> Admission {
        self.queue_delay = queue_delay;
        let is_idle = self.input.is_empty() && self.is_idle();
        let input = QueuedInput {
            queue_delay,
            output_time: self.output_time,
            is_whole_backlog: is_drained && is_idle,
            is_closed: self.client.has_hung_up(),
        };
        let mut shedder = self.worker.load_shedder.borrow_mut();
        if let Some(state) = self.state.as_mut().filter(|_| is_idle) {
            state.send_time = shedder.estimate_send_time(input);
            state.pipeline_send_time = state.send_time;
        }
        if queue_delay > LATE_DELAY && input.is_whole_backlog {
            let now = read_time();
            let receive_time = Time(now.0.saturating_sub(queue_delay.as_nanos() as u64));
            record_socket_wait(receive_time.max(self.output_time), now);
        }
        shedder.admit_input(input)
    }

    /// [`Self::advance`] with the result of [`Self::admit_input`].
    #[inline]
    pub fn advance_or_shed(&mut self, received: &[u8], admission: Admission) {
        if self.client.has_hung_up() {
            self.report_abandonment();
        }
        match admission {
            Admission::Execute => self.advance(received),
            Admission::Refuse if self.try_refuse_input(received) => {}
            Admission::Discard => {
                self.worker.statistics.add(Total::ShedPipelines, 1);
                abandon_requests(self.worker.node, &self.client);
                self.advance(received);
            }
            Admission::Complete | Admission::Refuse => {
                // A connection that is never shed must not get more of the loop than the others.
                let _guard = self.may_shed().then(LongTimeSlice::start);
                self.advance(received);
            }
        }
    }

    /// Whether the input in the socket could be refused.
    pub fn may_shed(&mut self) -> bool {
        let is_idle = self.input.is_empty() && self.is_idle();
        self.state.as_mut().filter(|state| is_idle && state.is_authenticated).is_some_and(|state| {
            let (pipeline, host) = state.borrow_pipeline();
            pipeline.may_shed(&host)
        })
    }

    /// Call if the client has closed a connection whose input is waiting for its turn. That turn may
    /// come much later, and would overestimate the client's timeout. The input arrived after `ready_time`.
    pub fn report_abandoned_input(&mut self, ready_time: Time) {
        if !std::mem::replace(&mut self.is_hangup_reported, true) {
            let send_time = self.output_time.max(ready_time);
            self.worker.load_shedder.borrow_mut().record_abandonment(send_time);
        }
    }

    /// Call after a turn that has sent replies to input of an earlier turn.
    #[cold]
    pub fn report_service_time(&self) {
        if self.input.is_empty() && self.is_idle() {
            let service_time = self.output_time.duration_since(self.arrival.monotonic);
            self.worker.load_shedder.borrow_mut().record_service_time(service_time);
        }
    }

    #[cold]
    fn report_abandonment(&mut self) {
        let is_executing = !self.input.is_empty()
            || self.operation.is_some()
            || self.replies.has_pending_commits();
        if !std::mem::replace(&mut self.is_hangup_reported, true)
            && is_executing
            && !self.client.is_blocked()
        {
            let delay_ns = self.queue_delay.as_nanos() as u64;
            let send_time =
                Time(self.arrival.monotonic.0.saturating_sub(delay_ns)).max(self.output_time);
            self.worker.load_shedder.borrow_mut().record_abandonment(send_time);
        }
    }

    fn try_refuse_input(&mut self, received: &[u8]) -> bool {
        let state = self.state.as_mut().expect("the session is idle");
        if !state.is_authenticated || is_exempt_from_shedding(received) {
            return false;
        }
        let (pipeline, host) = state.borrow_pipeline();
        let Some(error) = pipeline.try_start_shedding(&host) else { return false };
        self.worker.statistics.add(Total::ShedPipelines, 1);
        let length = self.refuse_keyed_commands(received, &error);
        self.advance(&received[length..]);
        if let Some(state) = self.state.as_mut().filter(|_| self.input.is_empty()) {
            state.pipeline.finish_shedding(received.len());
        }
        true
    }

    /// Answers the leading commands that have keys with `error`, and returns their length. Their dispatch
    /// would give the same reply, at several times the cost.
    fn refuse_keyed_commands(&mut self, input: &[u8], error: &CommandError) -> usize {
        let (reply, statistics) = (format!("-{error}\r\n"), self.worker.statistics);
        let protocol = self.state.as_ref().expect("the session is idle").protocol;
        let (mut parser, mut length, mut count) = (RequestParser::default(), 0, 0);
        while let Ok(Some(request)) = parser.parse(&input[length..])
            && !request.arguments.is_empty()
            && let Ok(spec) = resolve_command(&request.arguments)
            && matches!(spec.handler, Handler::Data(_))
            && spec.get_keys(&request.arguments).next().is_some()
        {
            let offset = self.replies.get_offset();
            self.replies.get_writer(protocol).write_raw(reply.as_bytes());
            self.replies.finish_reply(offset, None, false);
            statistics.commands[spec.index].rejection_count.add(1);
            (length, count) = (length + request.length, count + 1);
        }
        if count > 0 {
            statistics.record_errors(reply.as_bytes(), count);
            self.record_arrival(&input[..length]);
        }
        length
    }
}

impl SessionState {
    /// `earlier_count` requests of the same input precede the operation, or `None` if the input has not
    /// found the connection idle.
    #[inline]
    pub(super) fn find_pipeline_position(
        &self,
        spec: &CommandSpec,
        earlier_count: Option<usize>,
        later_input: &[u8],
    ) -> PipelinePosition {
        let transaction = self.transaction.as_ref().filter(|_| is_exec(spec));
        if earlier_count != Some(transaction.map_or(0, |queued| queued.commands.len() + 1)) {
            return PipelinePosition::Continuation;
        }
        // Only a loop that sheds spends time on parsing ahead.
        let is_sheddable = || {
            self.worker.load_shedder.borrow().get_client_timeout().is_some()
                && later_input.len() <= MAX_SHED_BYTES
                && !is_exempt_from_shedding(later_input)
        };
        match self.watches.is_none() && (later_input.is_empty() || is_sheddable()) {
            true => PipelinePosition::Start,
            false => PipelinePosition::Exempt,
        }
    }

    /// Whether the operation precedes the other waiters for its slot's lock.
    #[inline]
    pub(super) fn must_complete_pipeline(&mut self) -> bool {
        let client_timeout = self.worker.load_shedder.borrow().get_client_timeout();
        self.pipeline_position == PipelinePosition::Continuation
            && client_timeout.is_some_and(|timeout| read_time() < self.pipeline_send_time + timeout)
            && {
                let (pipeline, host) = self.borrow_pipeline();
                pipeline.may_shed(&host)
            }
    }

    /// Call each time that the operation waits for the uncommitted writes of others, or for an overloaded slot.
    pub(super) fn check_congested_wait(&mut self) -> CommandResult {
        let waiting_time = read_time().duration_since(self.send_time);
        let mut shedder = self.worker.load_shedder.borrow_mut();
        let (position, statistics) = (self.pipeline_position, self.worker.statistics);
        let (pipeline, host) = self.borrow_pipeline();
        if !(position == PipelinePosition::Start
            && pipeline.may_shed(&host)
            && shedder.must_refuse_write(waiting_time))
        {
            return Ok(());
        }
        statistics.add(Total::ShedPipelines, 1);
        let error = Refusal::Overloaded.into();
        self.refuse_scope(Some(SlotScope::All), &error);
        Err(error)
    }

    /// Call after each such wait.
    pub(super) fn report_congested_wait(&self) {
        if self.client.has_hung_up() {
            let waiting_time = read_time().duration_since(self.send_time);
            self.worker.load_shedder.borrow_mut().record_client_timeout(waiting_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_that_ends_inside_a_request_is_not_shed() {
        let request = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$5\r\nvalue\r\n";
        let pipeline = request.repeat(3);
        for length in 1..=pipeline.len() {
            let expected = length % request.len() != 0;
            assert_eq!(is_exempt_from_shedding(&pipeline[..length]), expected, "{length} bytes");
        }
    }

    #[test]
    fn input_that_fills_the_receive_window_with_whole_requests_is_not_shed() {
        // The first 64 KiB of a longer pipeline.
        let input = b"*2\r\n$3\r\nGET\r\n$12\r\ntwelve-bytes\r\n".repeat(2048);
        assert_eq!(input.len(), 64 << 10);
        let outcome = is_exempt_from_shedding(&input).then_some(());
        tercet_testkit::expect_known_failure(outcome.ok_or("the pipeline can be refused".into()));
    }
}
