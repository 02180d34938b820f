//! A node's side of one connection. It makes the calls that the compute node's session makes, in their
//! order, and decides nothing itself.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tercet_commands::{CommandError, Refusal};
use tercet_log::{Slot, SlotRange, Time};
use tercet_pipeline::{
    BufferState, ClientProfile, ConnectionState, FailurePass, Forwarding, Host, Outcome,
    PARK_TIMEOUT, PendingReplies, PendingRequest, PipelineEnd, PipelineState, RefusedRequest,
    ReportedSlots, Route, SlotObstacle, SlotRecovery, SlotScope, SlotWait, WithheldOutput,
    make_retry_window_error,
};

use crate::cluster::{Cluster, Commit, CommitError, NodeIndex, make_redirect};
use crate::request::{Command, Output, Reply, Request};
use crate::{Safeguard, Scenario};

const BUSY_THRESHOLD: Duration = Duration::from_millis(100);
/// Each reply counts as this much output, so that its last byte can be withheld.
const REPLY_BYTES: u64 = 2;

/// The kinds of events that the sessions have met.
pub type Coverage = BTreeSet<&'static str>;

struct Node<'a> {
    cluster: &'a Cluster,
    index: NodeIndex,
    profile: &'a ClientProfile,
    reported_slot: &'a Cell<Option<Slot>>,
}

impl Host for Node<'_> {
    fn get_profile(&self) -> &ClientProfile {
        self.profile
    }

    fn get_connection_state(&self) -> ConnectionState {
        ConnectionState::default()
    }

    fn is_watched(&self, _: Slot) -> bool {
        false
    }

    fn permits_asking(&self) -> bool {
        true
    }

    fn has_move_reports(&self) -> bool {
        self.reported_slot.get().is_some()
    }

    fn queue_move_report(&self, slot: Slot) {
        self.reported_slot.set(Some(slot));
    }

    fn is_served(&self, slot: Slot) -> bool {
        self.cluster.is_served(self.index, slot)
    }

    fn find_obstacle(&self, slot: Slot) -> Option<SlotObstacle> {
        self.cluster.find_obstacle(self.index, slot)
    }

    fn find_departure_time(&self, slot: Slot) -> Option<Time> {
        let SlotObstacle::Unserved { since } = self.find_obstacle(slot)? else { return None };
        since
    }

    fn was_owned(&self, slot: Slot) -> bool {
        self.find_departure_time(slot) != Some(Time(0))
    }

    fn find_release_time(&self, slot: Slot, _: Time) -> Option<Time> {
        (!self.is_served(slot) && self.cluster.is_change_planned(self.index, slot))
            .then_some(Time(0))
    }

    fn find_redirect(&self, slot: Slot) -> Option<Refusal> {
        self.cluster.find_known_owner(self.index, slot).map(|owner| make_redirect(slot, owner))
    }

    fn find_fallback_redirect(&self, _: Slot) -> Option<Refusal> {
        None
    }

    fn is_target_down(&self, error: &Refusal) -> bool {
        matches!(*error, Refusal::Moved { port, .. } if self.cluster.is_down(port.into()))
    }

    fn get_recovery(&self, slot: Slot, _: Time) -> SlotRecovery {
        SlotRecovery {
            takeover_time: self.cluster.slots[usize::from(slot)].recovery_time,
            outage_end: None,
        }
    }

    fn record_outage(&self, _: Slot) {}

    fn get_topology_version(&self) -> u64 {
        self.cluster.topology_version
    }

    fn is_map_stale(&self) -> bool {
        false
    }

    fn is_leaving(&self) -> bool {
        false
    }

    fn is_stopping(&self) -> bool {
        false
    }

    fn are_requests_recent(&self, _: Time) -> bool {
        true
    }

    fn get_last_loss_time(&self) -> Time {
        self.cluster.loss_times[self.index]
    }
}

/// Borrows only the fields of `$session` that a [`Node`] needs.
macro_rules! make_host {
    ($session:ident, $cluster:ident) => {
        Node {
            cluster: $cluster,
            index: $session.node,
            profile: &$session.scenario.profile,
            reported_slot: &$session.reported_slot,
        }
    };
}

enum Operation {
    Wait {
        request: Request,
        wait: SlotWait,
        start_time: Time,
        may_reroute: bool,
    },
    /// The owner executes the requests in a session of its own.
    Forward {
        tunnel: Box<Session>,
        unanswered_count: usize,
    },
}

struct QueuedOutput {
    output: Output,
    pending: Option<(PendingRequest, Commit)>,
}

pub struct Session {
    scenario: Scenario,
    node: NodeIndex,
    pipeline: PipelineState,
    pipeline_end: PipelineEnd,
    pending_replies: PendingReplies,
    input: VecDeque<Request>,
    arrival: Time,
    is_inside_pipeline: bool,
    is_rerouted: bool,
    operation: Option<Operation>,
    outputs: VecDeque<QueuedOutput>,
    sent_count: u64,
    reported_slot: Cell<Option<Slot>>,
    wakeup_times: BTreeSet<Time>,
    is_closing: bool,
}

fn find_scope(request: Request) -> (Option<SlotScope>, bool) {
    (request.find_key_slot().map(SlotScope::One), request.is_write())
}

impl Session {
    pub fn new(scenario: Scenario, node: NodeIndex, now: Time) -> Self {
        Self {
            scenario,
            node,
            pipeline: PipelineState::new(now),
            pipeline_end: PipelineEnd::default(),
            pending_replies: PendingReplies::default(),
            input: VecDeque::new(),
            arrival: now,
            is_inside_pipeline: false,
            is_rerouted: false,
            operation: None,
            outputs: VecDeque::new(),
            sent_count: 0,
            reported_slot: Cell::new(None),
            wakeup_times: BTreeSet::new(),
            is_closing: false,
        }
    }

    fn applies(&self, safeguard: Safeguard) -> bool {
        self.scenario.removed_safeguard != Some(safeguard)
    }

    fn has_pending_replies(&self) -> bool {
        self.outputs.iter().any(|output| output.pending.is_some())
    }

    /// Without input or a wait of its own, a turn needs a wake-up that the state machine has requested.
    pub fn run_turn(
        &mut self,
        cluster: &mut Cluster,
        coverage: &mut Coverage,
        received: &[Request],
    ) -> Vec<Output> {
        let now = cluster.now;
        if cluster.is_down(self.node) {
            return vec![Output::Close];
        }
        let is_woken = self.wakeup_times.remove(&now) && self.applies(Safeguard::Wakeups);
        let is_waiting =
            !self.input.is_empty() || self.operation.is_some() || self.has_pending_replies();
        if received.is_empty() && !is_woken && !is_waiting {
            return Vec::new();
        }
        let is_read_forced = self.operation.is_some() || self.pipeline_end.is_awaited();
        self.pipeline_end.record_read(is_read_forced.then_some(now));
        if !received.is_empty() {
            self.arrival = now;
            if self.operation.is_none() {
                self.pipeline.handle_input(self.input.is_empty() && self.outputs.is_empty(), now);
            }
            self.input.extend(received);
        }
        self.poll_operation(cluster, coverage);
        self.execute_batch(cluster, coverage);
        self.release_replies(cluster, coverage);
        self.apply_failed_replies(cluster);
        let withheld_output = self.finish_turn(cluster);
        if self.input.is_empty() && self.operation.is_none() {
            self.pipeline.handle_input_drained();
        }
        self.take_outputs(withheld_output)
    }

    fn execute_batch(&mut self, cluster: &mut Cluster, coverage: &mut Coverage) {
        let mut is_first = !self.is_inside_pipeline;
        while self.operation.is_none()
            && !self.is_closing
            && let Some(request) = self.input.pop_front()
        {
            if !self.dispatch_request(cluster, coverage, request, is_first) {
                self.input.push_front(request);
                break;
            }
            is_first = false;
            self.poll_operation(cluster, coverage);
        }
        self.is_inside_pipeline = !self.input.is_empty()
            && (self.is_inside_pipeline || self.operation.is_some() || !self.outputs.is_empty());
    }

    /// Returns false if `request` must be dispatched again later.
    fn dispatch_request(
        &mut self,
        cluster: &mut Cluster,
        coverage: &mut Coverage,
        request: Request,
        is_first: bool,
    ) -> bool {
        let (host, now, spec, slot) =
            (make_host!(self, cluster), cluster.now, request.get_spec(), request.slot);
        self.pipeline.start_request();
        if let Err(cause) = self.pipeline.admit_request(&host, spec, request.find_key_slot())
            && self.applies(Safeguard::RefusalOfLaterRequests)
        {
            self.reject_request(cluster, request, &cause);
            return true;
        }
        if self.applies(Safeguard::CommittedWrites) {
            self.pending_replies.start_request(self.pipeline.get_preceding_write(host.profile));
        }
        if request.command == Command::Publish {
            return self.publish_message(cluster, request);
        }
        if host.find_obstacle(slot).is_none() && !is_evicted(cluster, request) {
            self.execute_request(cluster, request);
            return true;
        }
        let route = match host.is_served(slot) {
            true => Route::Local,
            false => self.pipeline.find_route(&host, spec, slot, self.arrival, now),
        };
        match route {
            Route::HandoffPending => return false,
            Route::Tunnel if self.has_pending_replies() => return false,
            Route::Tunnel => self.forward_requests(cluster, coverage, request, is_first),
            Route::Local => {
                self.pipeline_end.withhold_redirect(&self.pipeline, self.arrival, now);
                self.pending_replies.start_operation(find_scope(request).0, !request.is_write());
                let may_reroute =
                    !std::mem::take(&mut self.is_rerouted) && self.pipeline.may_reroute(slot, now);
                let wait = SlotWait::default();
                self.operation =
                    Some(Operation::Wait { request, wait, start_time: now, may_reroute });
            }
        }
        true
    }

    fn publish_message(&mut self, cluster: &mut Cluster, request: Request) -> bool {
        let has_pending_writes = self.outputs.iter().any(|queued| {
            queued.pending.is_some()
                && matches!(queued.output, Output::Reply(other, _) if other.is_write())
        });
        if has_pending_writes {
            return false;
        }
        match self.pipeline.admit_message() {
            Err(cause) if self.applies(Safeguard::MessageOrder) => {
                self.reject_request(cluster, request, &cause)
            }
            _ => {
                cluster.publish_message(request);
                self.pending_replies.record_side_effect();
                self.push_output(Output::Reply(request, Reply::Success(None)));
            }
        }
        true
    }

    fn execute_request(&mut self, cluster: &mut Cluster, request: Request) {
        let (host, now) = (make_host!(self, cluster), cluster.now);
        if request.is_write()
            && self.pipeline.is_in_retry_window(&host, request.slot, self.arrival, now)
        {
            return self.reject_request(cluster, request, &make_retry_window_error(request.slot));
        }
        let (value, commit) = cluster.execute_request(request);
        if request.is_write() && self.applies(Safeguard::ExecutedWrites) {
            self.pipeline.record_write(request.slot);
        }
        if (request.is_write() || commit.is_none()) && self.applies(Safeguard::LaterExecutions) {
            self.pending_replies.record_execution(SlotScope::One(request.slot));
        }
        let pending = commit.map(|commit| {
            (self.pending_replies.add_reply(request.slot, request.is_write()), commit)
        });
        self.outputs.push_back(QueuedOutput {
            output: Output::Reply(request, Reply::Success(value)),
            pending,
        });
    }

    /// For a `cause` that has already refused the later requests, if it must.
    fn reject_request(&mut self, cluster: &Cluster, request: Request, cause: &CommandError) {
        let (host, now) = (make_host!(self, cluster), cluster.now);
        self.pipeline.handle_outcome(
            &host,
            (None, request.is_write()),
            &Outcome::from_error(cause),
            now,
        );
        let refused =
            RefusedRequest { may_write: request.is_write(), is_transaction: false, is_last: true };
        let choose_reply = |cause| self.pipeline.choose_reply(&host, cause, refused, now);
        match cause.get_refusal().map_or(Some(cause.clone()), choose_reply) {
            Some(error) => self.push_output(Output::Reply(request, Reply::Error(error))),
            None => self.is_closing = true,
        }
    }

    fn push_output(&mut self, output: Output) {
        self.outputs.push_back(QueuedOutput { output, pending: None });
    }

    fn poll_operation(&mut self, cluster: &mut Cluster, coverage: &mut Coverage) {
        match self.operation.take() {
            None => return,
            Some(Operation::Wait { request, mut wait, start_time, may_reroute }) => {
                match self.poll_wait(cluster, coverage, request, &mut wait, start_time) {
                    None => {
                        self.operation =
                            Some(Operation::Wait { request, wait, start_time, may_reroute })
                    }
                    Some(result) => self.finish_wait(cluster, request, result, may_reroute),
                }
            }
            Some(Operation::Forward { tunnel, unanswered_count }) => {
                self.poll_tunnel(cluster, coverage, tunnel, &[], unanswered_count);
            }
        }
        self.apply_failed_replies(cluster);
    }

    /// Returns `None` while `request` must wait.
    fn poll_wait(
        &mut self,
        cluster: &Cluster,
        coverage: &mut Coverage,
        request: Request,
        wait: &mut SlotWait,
        start_time: Time,
    ) -> Option<Result<(), Refusal>> {
        let (host, now, slot) = (make_host!(self, cluster), cluster.now, request.slot);
        let (event, cause) = match host.find_obstacle(slot) {
            Some(SlotObstacle::Locked { .. }) if now >= start_time + BUSY_THRESHOLD => {
                ("script", Refusal::Busy("A script is running".into()))
            }
            Some(obstacle) => {
                match self.pipeline.decide_wait(&host, wait, slot, obstacle, now).err()? {
                    cause @ Refusal::Moved { .. } => ("redirect", cause),
                    cause if host.is_served(slot) => ("outage", cause),
                    cause => ("no owner", cause),
                }
            }
            None if !is_evicted(cluster, request) => return Some(Ok(())),
            None if now < start_time + PARK_TIMEOUT => return None,
            None if self.pipeline.must_repeat_fetch(
                host.profile,
                start_time,
                self.scenario.takeover_time,
                now,
            ) =>
            {
                self.pipeline.handle_failed_fetch(start_time, now);
                return None;
            }
            None => ("failed fetch", Refusal::NotResident),
        };
        coverage.insert(event);
        Some(Err(cause))
    }

    fn finish_wait(
        &mut self,
        cluster: &mut Cluster,
        request: Request,
        result: Result<(), Refusal>,
        may_reroute: bool,
    ) {
        let (host, now, scope) = (make_host!(self, cluster), cluster.now, find_scope(request));
        let Err(cause) = result else {
            // The real session has executed the request by now, and can only replace a read's reply.
            return match self.pending_replies.finish_operation(scope.0, !request.is_write()) {
                Some(cause) if !request.is_write() => self.reject_request(cluster, request, &cause),
                _ => self.execute_request(cluster, request),
            };
        };
        self.pending_replies.finish_operation(None, false);
        if may_reroute
            && matches!(cause, Refusal::Moved { .. })
            && self.pipeline.try_reroute(&host, request.slot, now)
        {
            self.input.push_front(request);
            (self.is_rerouted, self.is_inside_pipeline) = (true, true);
        } else {
            self.pipeline.handle_outcome(&host, scope, &Outcome::Refused(cause.clone()), now);
            self.reject_request(cluster, request, &cause.into());
        }
    }

    /// Forwards the leading requests that have the same owner.
    fn forward_requests(
        &mut self,
        cluster: &mut Cluster,
        coverage: &mut Coverage,
        request: Request,
        is_first: bool,
    ) {
        let (host, now, slot) = (make_host!(self, cluster), cluster.now, request.slot);
        let owner = cluster.find_known_owner(self.node, slot).unwrap();
        self.is_rerouted = false;
        let later_slots = self.input.iter().map(|request| request.find_key_slot());
        match self.pipeline.decide_forwarding(
            &host,
            (request.get_spec(), slot),
            is_first,
            later_slots,
            now,
        ) {
            Forwarding::Forward if !cluster.is_down(owner) => {}
            Forwarding::Forward | Forwarding::Redirect => {
                let cause = self.redirect_slot(cluster, slot);
                return self.reject_request(cluster, request, &cause.into());
            }
            Forwarding::RedirectToSelf => {
                let redirect = make_redirect(slot, self.node);
                self.pipeline.record_self_redirect(&host, slot, &redirect, now);
                return self.reject_request(cluster, request, &redirect.into());
            }
        }
        let may_join = self.pipeline.make_forwarding_filter(&host, now);
        let later_requests = std::iter::from_fn(|| {
            self.input.pop_front_if(|later| {
                cluster.find_known_owner(self.node, later.slot) == Some(owner)
                    && may_join(later.get_spec(), later.slot, later.is_write())
            })
        });
        let requests = Vec::from_iter([request].into_iter().chain(later_requests));
        drop(may_join);
        self.pipeline.record_forwarding(&host, slot, false, now);
        coverage.insert("forwarding");
        let profile = *tercet_pipeline::ClientIdentity::default().find_profile();
        let mut tunnel = Box::new(Self::new(Scenario { profile, ..self.scenario }, owner, now));
        let retry_window = self.pipeline.get_failover_retry(host.profile).get_duration();
        tunnel.pipeline.serve_tunnel(self.pipeline.get_hop_count() + 1, retry_window);
        self.poll_tunnel(cluster, coverage, tunnel, &requests, requests.len());
    }

    fn redirect_slot(&mut self, cluster: &Cluster, slot: Slot) -> Refusal {
        let host = make_host!(self, cluster);
        let cause = host.find_redirect(slot).unwrap_or(Refusal::NoOwner { slot });
        self.pipeline.suspend_forwarding(slot, cluster.now);
        self.pipeline.refuse(&host, Some(SlotScope::One(slot)), &cause, cluster.now);
        cause
    }

    fn poll_tunnel(
        &mut self,
        cluster: &mut Cluster,
        coverage: &mut Coverage,
        mut tunnel: Box<Self>,
        requests: &[Request],
        mut unanswered_count: usize,
    ) {
        for output in tunnel.run_turn(cluster, coverage, requests) {
            let Output::Reply(request, reply) = output else {
                self.is_closing = true;
                return;
            };
            let outcome = match &reply {
                Reply::Error(error) => Outcome::from_error(error),
                _ => Outcome::Completed,
            };
            if reply.find_redirect().is_some() {
                self.redirect_slot(cluster, request.slot);
            }
            let host = make_host!(self, cluster);
            let error = self.pipeline.handle_forwarded_outcome(
                &host,
                (request.slot, request.is_write()),
                &outcome,
                cluster.now,
            );
            self.push_output(Output::Reply(request, error.map_or(reply, Reply::Error)));
            unanswered_count -= 1;
        }
        self.operation =
            (unanswered_count > 0).then_some(Operation::Forward { tunnel, unanswered_count });
    }

    fn release_replies(&mut self, cluster: &Cluster, coverage: &mut Coverage) {
        while let Some(queued) = self.outputs.iter_mut().find(|queued| queued.pending.is_some()) {
            let (request, commit) = queued.pending.clone().unwrap();
            match *commit.borrow() {
                None => return,
                Some(Ok(())) => {
                    self.pending_replies.remove_reply(request);
                    queued.pending = None;
                }
                Some(Err(_)) => self.replace_failed_replies(cluster, coverage),
            }
        }
    }

    fn replace_failed_replies(&mut self, cluster: &Cluster, coverage: &mut Coverage) {
        let (host, mut pass) = (make_host!(self, cluster), FailurePass::default());
        for queued in &mut self.outputs {
            let (Output::Reply(request, reply), Some((pending, commit))) =
                (&mut queued.output, &queued.pending)
            else {
                continue;
            };
            let slot = request.slot;
            let failure = commit.borrow().and_then(Result::err).map(|error| {
                let (event, error) = match (request.is_write(), error) {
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
                coverage.insert(event);
                error
            });
            if let Some(error) = self.pending_replies.replace_reply(
                &mut pass,
                host.profile,
                *pending,
                failure,
                |_| false,
            ) {
                (*reply, queued.pending) = (Reply::Error(error), None);
            }
        }
    }

    fn apply_failed_replies(&mut self, cluster: &Cluster) {
        if self.operation.is_none() && self.pending_replies.has_failures() {
            let mut ignored_pipeline = PipelineState::new(cluster.now);
            let is_applied = self.applies(Safeguard::LateRefusals);
            let pipeline = if is_applied { &mut self.pipeline } else { &mut ignored_pipeline };
            pipeline.handle_failed_replies(
                &make_host!(self, cluster),
                &mut self.pending_replies,
                cluster.now,
            );
        }
    }

    /// A tunnel's refusals never end.
    fn finish_turn(&mut self, cluster: &Cluster) -> WithheldOutput {
        let (host, now) = (make_host!(self, cluster), cluster.now);
        let is_awaited = self.pipeline_end.is_awaited()
            || host.has_move_reports()
            || (self.operation.is_none() && self.pipeline.awaits_pipeline_end());
        if !is_awaited || self.pipeline.get_hop_count() > 0 {
            return WithheldOutput::Nothing;
        }
        let buffers = BufferState {
            arrival: if self.applies(Safeguard::SegmentGap) { self.arrival } else { Time(0) },
            has_input: !self.input.is_empty(),
            has_partial_request: false,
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
        if let Some(slot) = actions.has_pipeline_ended.then(|| self.reported_slot.take()).flatten()
        {
            let slots =
                ReportedSlots { ranges: vec![SlotRange::new(slot, slot)], creation_time: now };
            if self.pipeline.try_record_report(&slots, now) {
                self.push_output(Output::MoveReport(slot, cluster.get_owner(slot)));
            }
        }
        actions.withheld_output
    }

    fn take_outputs(&mut self, withheld_output: WithheldOutput) -> Vec<Output> {
        let ready_count = self.outputs.iter().take_while(|queued| queued.pending.is_none()).count();
        let count = match withheld_output {
            _ if self.is_closing => ready_count,
            WithheldOutput::Nothing => ready_count,
            WithheldOutput::LastByte => ready_count.min(self.outputs.len().saturating_sub(1)),
            WithheldOutput::Everything => 0,
        };
        self.sent_count += count as u64;
        let mut outputs = Vec::from_iter(self.outputs.drain(..count).map(|queued| queued.output));
        if self.is_closing && self.outputs.is_empty() && self.operation.is_none() {
            outputs.push(Output::Close);
        }
        outputs
    }
}

fn is_evicted(cluster: &Cluster, request: Request) -> bool {
    request.command == Command::LargeRead && cluster.is_evicted(request.slot)
}
