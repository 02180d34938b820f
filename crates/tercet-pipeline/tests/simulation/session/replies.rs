//! Holds replies until their commits end, and until the end of the pipeline.

use tercet_commands::CommandError;
use tercet_log::{SlotRange, Time};
use tercet_pipeline::{
    BufferState, FailurePass, Host, PendingRequest, PipelineState, Refusal, ReportedSlots,
    WithheldOutput,
};

use super::Session;
use crate::cluster::{Cluster, Commit, CommitError};
use crate::request::{Output, Reply, Request};
use crate::scenario::Safeguard;

/// Each reply counts as this much output, so that its last byte can be withheld.
const REPLY_BYTES: u64 = 2;

pub struct QueuedOutput {
    output: Output,
    pending: Option<(PendingRequest, Commit)>,
}

pub fn has_written(request: Request, reply: &Reply) -> bool {
    request.is_write() && matches!(reply, Reply::Success(_))
}

impl Session {
    pub(super) fn has_pending_replies(&self) -> bool {
        self.outputs.iter().any(|output| output.pending.is_some())
    }

    pub(super) fn has_pending_writes(&self) -> bool {
        self.outputs.iter().any(|queued| {
            queued.pending.is_some()
                && matches!(queued.output, Output::Reply(other, _) if other.is_write())
        })
    }

    pub(super) fn push_output(&mut self, output: Output) {
        self.outputs.push_back(QueuedOutput { output, pending: None });
    }

    pub(super) fn push_reply(&mut self, request: Request, reply: Reply, commit: Option<Commit>) {
        let pending = commit.map(|commit| {
            (self.pending_replies.add_reply(request.slot, has_written(request, &reply)), commit)
        });
        self.outputs.push_back(QueuedOutput { output: Output::Reply(request, reply), pending });
    }

    pub(super) fn release_replies(&mut self, cluster: &Cluster) {
        while let Some(queued) = self.outputs.iter_mut().find(|queued| queued.pending.is_some()) {
            let (request, commit) = queued.pending.clone().unwrap();
            match commit.get() {
                None => return,
                Some(Ok(())) => {
                    self.pending_replies.remove_reply(request);
                    queued.pending = None;
                }
                Some(Err(_)) => self.replace_failed_replies(cluster),
            }
        }
    }

    fn replace_failed_replies(&mut self, cluster: &Cluster) {
        let (host, mut pass) = (self.connection.make_host(cluster), FailurePass::default());
        for queued in &mut self.outputs {
            let (Output::Reply(request, reply), Some((pending, commit))) =
                (&mut queued.output, &queued.pending)
            else {
                continue;
            };
            let slot = request.slot;
            let failure = commit.get().and_then(Result::err).map(|error| {
                let (event, error) = match (has_written(*request, reply), error) {
                    (true, _) => {
                        ("failed commit", CommandError::UnknownOutcome("No commit".into()))
                    }
                    (false, CommitError::TimedOut) => {
                        ("unconfirmed read", Refusal::NoQuorum { slot }.into())
                    }
                    (false, CommitError::Fenced) => (
                        "fenced read",
                        host.find_redirect(slot).unwrap_or(Refusal::NoOwner { slot }).into(),
                    ),
                };
                cluster.record_event(event);
                error
            });
            if let Some(error) = self.pending_replies.replace_reply(
                &mut pass,
                host.get_profile(),
                *pending,
                failure,
                |cause| host.is_target_down(cause),
            ) {
                (*reply, queued.pending) = (Reply::Error(error), None);
            }
        }
    }

    pub(super) fn apply_failed_replies(&mut self, cluster: &mut Cluster) {
        if self.operation.is_none() && self.pending_replies.has_failures() {
            if self.pending_replies.has_repeated_failure(&self.connection.profile) {
                cluster.add_doubts(self.undelivered_writes.take_doubts(false, false, cluster.now));
            }
            let mut ignored_pipeline = PipelineState::new(cluster.now);
            let is_applied = self.applies(Safeguard::LateRefusals);
            let pipeline = if is_applied { &mut self.pipeline } else { &mut ignored_pipeline };
            let host = self.connection.make_host(cluster);
            pipeline.handle_failed_replies(&host, &mut self.pending_replies, cluster.now);
        }
    }

    /// A tunnel's refusals never end.
    pub(super) fn finish_turn(&mut self, cluster: &Cluster) -> WithheldOutput {
        let (host, now) = (self.connection.make_host(cluster), cluster.now);
        let is_awaited = self.pipeline_end.is_awaited()
            || host.has_move_reports()
            || (self.operation.is_none() && self.pipeline.awaits_pipeline_end());
        if !is_awaited || self.pipeline.get_hop_count() > 0 {
            return WithheldOutput::Nothing;
        }
        let has_fragment = self.has_fragment && self.applies(Safeguard::PartialRequests);
        let buffers = BufferState {
            arrival: if self.applies(Safeguard::SegmentGap) { self.arrival } else { Time(0) },
            has_input: !self.input.is_empty() || has_fragment,
            has_partial_request: self.input.is_empty() && has_fragment,
            has_input_ended: self.is_closing,
            sent_bytes: self.sent_count * REPLY_BYTES,
            unsent_bytes: self.outputs.len() as u64 * REPLY_BYTES,
            is_output_complete: !self.has_pending_replies(),
            is_output_full: false,
            is_reply_queue_full: false,
        };
        let pipeline = self.operation.is_none().then_some((&mut self.pipeline, host));
        let actions = self.pipeline_end.finish_turn(pipeline, buffers, now);
        self.is_closing |= actions.must_close;
        self.wakeup_times.extend(actions.wakeup_delay.map(|delay| now + delay));
        let reported_slot = &self.connection.reported_slot;
        if let Some(slot) = actions.has_pipeline_ended.then(|| reported_slot.take()).flatten() {
            let slots =
                ReportedSlots { ranges: vec![SlotRange::new(slot, slot)], creation_time: now };
            if self.pipeline.try_record_report(&slots, now) {
                self.push_output(Output::MoveReport(slot, cluster.get_owner(slot)));
            }
        }
        actions.withheld_output
    }

    pub(super) fn take_outputs(
        &mut self,
        cluster: &Cluster,
        withheld: WithheldOutput,
    ) -> Vec<Output> {
        let ready_count = self.outputs.iter().take_while(|queued| queued.pending.is_none()).count();
        let count = match withheld {
            _ if self.is_closing => ready_count,
            WithheldOutput::LastByte if self.applies(Safeguard::LastByte) => {
                ready_count.min(self.outputs.len().saturating_sub(1))
            }
            WithheldOutput::Everything if self.applies(Safeguard::Barrier) => 0,
            _ => ready_count,
        };
        self.sent_count += count as u64;
        let mut outputs = Vec::from_iter(self.outputs.drain(..count).map(|queued| queued.output));
        let is_redirect = |output: &Output| matches!(output, Output::Reply(_, reply) if reply.find_redirect().is_some());
        if outputs.iter().any(is_redirect) {
            cluster.record_redirect(self.connection.node);
        }
        if self.is_closing && self.outputs.is_empty() && self.operation.is_none() {
            outputs.push(Output::Close);
        }
        outputs
    }
}
