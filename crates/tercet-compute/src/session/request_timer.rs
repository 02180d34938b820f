//! Measures the time from a request's arrival in the socket until its reply may be sent, by phase.
//!
//! A connection has one timer, which covers the requests of one read. Requests that arrive while it
//! runs are counted with the same durations, so the cost is per turn and not per request.

use std::time::Duration;

use tercet_log::Time;
use tercet_pipeline::WaitReason;

use super::{BatchEnd, Session, SessionState};
use crate::clients::BlockState;
use crate::replication::read_time;
use crate::statistics::{PhaseDurations, RequestPhase};

/// How far the timed requests are.
#[derive(Clone, Copy)]
enum Progress {
    /// `later_length` is the length of the input that follows them.
    Executing { later_length: usize },
    /// `last_sequence_number` is that of their last pending reply.
    Executed { last_sequence_number: Option<u64> },
}

pub(super) struct RequestTimer {
    progress: Progress,
    /// The phase since `phase_start`. `None` during an operation, which names each wait at its end.
    phase: Option<RequestPhase>,
    phase_start: Time,
    durations: PhaseDurations,
}

impl RequestTimer {
    #[inline]
    fn start(arrival: Time, queue_delay: Duration) -> Self {
        let mut durations = PhaseDurations::default();
        durations[RequestPhase::Queue as usize] = queue_delay.as_nanos() as u64;
        let (progress, phase) = (Progress::Executing { later_length: 0 }, RequestPhase::Execution);
        Self { progress, phase: Some(phase), phase_start: arrival, durations }
    }

    #[inline]
    fn finish_phase(&mut self, phase: RequestPhase) {
        let start_time = std::mem::replace(&mut self.phase_start, read_time());
        self.durations[phase as usize] += self.phase_start.0.saturating_sub(start_time.0);
    }
}

fn classify_wait(reason: WaitReason) -> RequestPhase {
    match reason {
        WaitReason::Lease | WaitReason::Quorum | WaitReason::ReadIndex | WaitReason::Metadata => {
            RequestPhase::Confirmation
        }
        WaitReason::EarlierRequests | WaitReason::Congestion => RequestPhase::Commit,
        WaitReason::Fetch => RequestPhase::Fetch,
        _ => RequestPhase::Queue,
    }
}

impl SessionState {
    /// Assigns the running operation's time since its last wait to `reason`.
    pub fn record_wait(&self, reason: WaitReason) {
        self.client.activity.finished_wait.store(Some(classify_wait(reason)));
    }
}

impl Session {
    /// Call after each [`Self::advance`], with the length of the input that it got.
    #[inline]
    pub fn update_request_timer(&mut self, received_length: usize) {
        let finished_wait = self.client.activity.finished_wait.load();
        if finished_wait.is_some() {
            self.client.activity.finished_wait.store(None);
        }
        let input_length = self.get_input_length();
        let timer = match &mut self.request_timer {
            Some(timer) => {
                if let Progress::Executing { later_length } = &mut timer.progress {
                    *later_length += received_length;
                }
                timer
            }
            absent if received_length > 0 => {
                absent.insert(RequestTimer::start(self.arrival.monotonic, self.queue_delay))
            }
            // A wait that the client has caused is over.
            absent if self.replies.reply_count > 0 => {
                absent.insert(RequestTimer::start(read_time(), Duration::ZERO))
            }
            None => return,
        };
        let is_suspended = self.operation.is_some();
        let has_ended = !is_suspended || finished_wait.is_some();
        match timer.phase {
            Some(phase) => timer.finish_phase(phase),
            None if has_ended => {
                timer.finish_phase(finished_wait.unwrap_or(RequestPhase::Execution))
            }
            None => {}
        }
        if let Progress::Executing { later_length } = timer.progress
            && !is_suspended
            && (self.batch_end == BatchEnd::InputExhausted || input_length <= later_length)
        {
            let last_sequence_number = self.replies.get_last_pending_number();
            timer.progress = Progress::Executed { last_sequence_number };
        }
        timer.phase = match timer.progress {
            Progress::Executed { last_sequence_number } => {
                let phase = last_sequence_number.and_then(|last| self.replies.find_phase(last));
                if phase.is_none() {
                    return self.stop_request_timer();
                }
                phase
            }
            // The client has asked for this wait, or does not read its replies.
            _ if self.client.block_state.load() == BlockState::Blocked
                || self.replies.is_buffer_full() =>
            {
                return self.stop_request_timer();
            }
            _ if is_suspended => None,
            _ => Some(match self.batch_end {
                BatchEnd::Waiting(reason) => classify_wait(reason),
                _ if self.replies.is_full() => RequestPhase::Commit,
                _ => RequestPhase::Execution,
            }),
        };
    }

    #[inline]
    fn stop_request_timer(&mut self) {
        if let Some(timer) = self.request_timer.take() {
            let request_count = std::mem::take(&mut self.replies.reply_count);
            self.worker.statistics.requests.record(&timer.durations, request_count);
        }
    }
}
