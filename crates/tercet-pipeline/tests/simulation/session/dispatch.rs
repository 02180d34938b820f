//! Executes, delays or refuses each request.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::{Slot, Time};
use tercet_pipeline::{
    Host, Outcome, PARK_TIMEOUT, Refusal, RefusedRequest, Route, SlotObstacle, SlotScope, SlotWait,
    compute_host_watch_digest, defers_refusal, make_retry_window_error,
};

use super::replies::has_written;
use super::{CLIENT_ADDRESS, Operation, Session};
use crate::cluster::{Cluster, Commit, SlotState, SlotVersion};
use crate::request::{Command, Output, Reply, Request, View, find_spec};
use crate::scenario::Safeguard;

const BUSY_THRESHOLD: Duration = Duration::from_millis(100);

/// A request that executes as an operation.
pub struct Wait {
    request: Request,
    slot_wait: SlotWait,
    arrival: Time,
    start_time: Time,
    may_reroute: bool,
    /// Those that an EXEC has ended.
    watches: BTreeMap<Slot, SlotVersion>,
}

fn is_evicted(cluster: &Cluster, request: Request) -> bool {
    request.command == Command::LargeRead && cluster.is_evicted(request.slot)
}

impl Session {
    /// Returns false if `request` must be dispatched again later.
    pub(super) fn dispatch_request(
        &mut self,
        cluster: &mut Cluster,
        request: Request,
        is_first: bool,
    ) -> bool {
        use Command::*;
        let (now, spec, slot) = (cluster.now, request.get_spec(), request.slot);
        let has_neighbor = self.has_input() || !self.outputs.is_empty();
        self.pipeline.start_request(has_neighbor && !request.is_transaction());
        self.connection.is_in_transaction = request.is_transaction();
        if request.is_transaction() {
            match self.queue_write(cluster, slot) {
                Ok(true) => {}
                Ok(false) => return false,
                Err(error) => {
                    self.reject_request(cluster, request, &error, Reply::Aborted);
                    self.connection.watches.clear();
                    return true;
                }
            }
        }
        let host = self.connection.make_host(cluster);
        let precedes_other_write = || {
            self.has_fragment
                || self.input.iter().any(|later| later.is_write() && later.slot != slot)
        };
        if self.applies(Safeguard::HeldRedirects)
            && self.pipeline.must_hold_redirect(
                &host,
                slot,
                precedes_other_write,
                self.arrival,
                now,
            )
        {
            return false;
        }
        if request.is_write()
            && self.applies(Safeguard::ScatterReports)
            && self.pipeline.must_await_report(&host, slot, now)
        {
            return false;
        }
        if let Err(error) = self.pipeline.admit_request(&host, spec, request.find_key_slot())
            && self.applies(Safeguard::RefusalOfLaterRequests)
        {
            self.reject_request(cluster, request, &error, Reply::Error);
            return true;
        }
        let is_alone = || !self.has_fragment && self.input.iter().all(|later| !later.is_write());
        if request.is_write()
            && self.connection.profile.may_hold_writes()
            && self.pipeline.must_hold_write(&host, slot, is_alone, self.arrival, now)
        {
            cluster.record_event("held write");
            return false;
        }
        if self.applies(Safeguard::CommittedWrites) {
            self.pending_replies.start_request(self.pipeline.get_history(host.get_profile()));
        }
        match request.command {
            Publish => return self.publish_message(cluster, request),
            Unwatch => {
                self.connection.watches.clear();
                self.push_output(Output::Reply(request, Reply::Success(View::default())));
                return true;
            }
            Read | LargeRead | Write | BlockingWrite | TornWrite
                if host.find_obstacle(slot).is_none()
                    && !is_evicted(cluster, request)
                    && !(request.is_write()
                        && (self.is_in_doubt(cluster, request)
                            || self.is_overtaken(cluster, request)
                            || self.pipeline.is_in_retry_window(
                                &host,
                                slot,
                                self.arrival,
                                now,
                            ))) =>
            {
                let (reply, commit) = self.execute_request(cluster, request);
                if (has_written(request, &reply) || commit.is_none())
                    && self.applies(Safeguard::LaterExecutions)
                {
                    self.pending_replies.record_execution(SlotScope::One(slot));
                }
                self.push_reply(request, reply, commit);
                return true;
            }
            Script | Transaction | WatchedTransaction | Watch if !host.is_served(slot) => {
                self.pipeline.end_refusal_for_forwarding(&host, slot, now)
            }
            _ => {}
        }
        let route = match host.is_served(slot) {
            true => Route::Local,
            false => self.pipeline.find_route(&host, spec, slot, self.arrival, now),
        };
        match route {
            Route::HandoffPending => return false,
            Route::Tunnel if self.has_pending_replies() => return false,
            Route::Tunnel => self.forward_requests(cluster, request, is_first),
            Route::Local => self.start_operation(request, now),
        }
        true
    }

    /// Returns whether the write of a transaction is queued, and false if it must wait.
    fn queue_write(&mut self, cluster: &Cluster, slot: Slot) -> CommandResult<bool> {
        let (host, spec, now) =
            (self.connection.make_host(cluster), find_spec("incr"), cluster.now);
        if self.pipeline.must_await_report(&host, slot, now) {
            return Ok(false);
        }
        self.pipeline.admit_request(&host, spec, Some(slot))?;
        if host.is_served(slot) {
            return Ok(true);
        }
        if self.pipeline.must_await_handoff(&host, slot, self.arrival, now) {
            return Ok(false);
        }
        let may_queue = self.pipeline.may_forward_transaction(&host, slot, now)
            || defers_refusal(&host, spec, slot);
        let Some(redirect) = host.find_redirect(slot).filter(|_| !may_queue) else {
            return Ok(true);
        };
        self.pipeline.refuse(&host, Some(SlotScope::One(slot)), &redirect, now);
        Err(redirect.into())
    }

    fn publish_message(&mut self, cluster: &mut Cluster, request: Request) -> bool {
        if self.has_pending_writes() {
            return false;
        }
        match self.pipeline.admit_message() {
            Err(error) if self.applies(Safeguard::MessageOrder) => {
                self.reject_request(cluster, request, &error, Reply::Error)
            }
            _ => {
                cluster.publish_message(request);
                self.pending_replies.record_side_effect();
                self.push_output(Output::Reply(request, Reply::Success(View::default())));
            }
        }
        true
    }

    fn execute_request(
        &mut self,
        cluster: &mut Cluster,
        request: Request,
    ) -> (Reply, Option<Commit>) {
        if request.is_write() && self.pipeline.may_repeat_writes(&self.connection.profile) {
            cluster.report_request(request.compute_digest());
            self.undelivered_writes.record_write(request.compute_digest(), cluster.now);
        }
        self.record_write_order(cluster, request);
        let (reply, commit) = cluster.execute_request(request);
        if has_written(request, &reply) && self.applies(Safeguard::ExecutedWrites) {
            self.pipeline.record_write(request.slot);
        }
        (reply, commit)
    }

    /// For an `error` that has already refused the later requests, if it must.
    pub(super) fn reject_request(
        &mut self,
        cluster: &Cluster,
        request: Request,
        error: &CommandError,
        make_reply: fn(CommandError) -> Reply,
    ) {
        let (host, now) = (self.connection.make_host(cluster), cluster.now);
        let (may_write, is_transaction) = (request.is_write(), request.is_transaction());
        let hides_attempt = self.pipeline.may_hide_earlier_attempt(host.get_profile(), error)
            && cluster.get_owner(request.slot) == self.connection.node
            && self.is_in_doubt(cluster, request);
        let unknown_outcome =
            hides_attempt.then(|| self.pipeline.refuse_repeated_write(request.slot));
        let error = unknown_outcome.as_ref().unwrap_or(error);
        self.pipeline.handle_outcome(&host, (None, may_write), &Outcome::from_error(error), now);
        self.report_redirect(cluster, request, error);
        let host = self.connection.make_host(cluster);
        let refused = RefusedRequest { may_write, is_transaction, is_last: !is_transaction };
        let choose_reply = |cause| self.pipeline.choose_reply(&host, cause, refused, now);
        match error.get_refusal().map_or(Some(error.clone()), choose_reply) {
            Some(error) => self.push_output(Output::Reply(request, make_reply(error))),
            None => self.is_closing = true,
        }
    }

    fn start_operation(&mut self, request: Request, now: Time) {
        self.pipeline_end.withhold_redirect(&self.pipeline, self.arrival, now);
        let is_read = matches!(request.command, Command::Read | Command::LargeRead);
        self.pending_replies.start_operation(Some(SlotScope::One(request.slot)), is_read);
        let watches = match request.is_transaction() {
            true => std::mem::take(&mut self.connection.watches),
            false => BTreeMap::new(),
        };
        if !watches.is_empty() {
            self.watch_history.record_watched_transaction(now);
        }
        let may_reroute = !std::mem::take(&mut self.is_rerouted)
            && watches.is_empty()
            && self.pipeline.may_reroute(request.slot, now);
        let (slot_wait, arrival) = (SlotWait::default(), self.arrival);
        let wait = Wait { request, slot_wait, arrival, start_time: now, may_reroute, watches };
        self.operation = Some(Operation::Wait(wait));
    }

    /// Returns `wait` while it continues.
    pub(super) fn poll_wait(&mut self, cluster: &mut Cluster, mut wait: Wait) -> Option<Wait> {
        let Some(admission) = self.poll_admission(cluster, &mut wait) else { return Some(wait) };
        let result = admission.and_then(|()| self.execute_operation(cluster, &wait));
        let (host, now, request) = (self.connection.make_host(cluster), cluster.now, wait.request);
        let scope = SlotScope::One(request.slot);
        let result =
            result.or_else(|error| match error.is_retryable() && !wait.watches.is_empty() {
                true if self.applies(Safeguard::NullForWatch) => Ok((Reply::Null, None)),
                _ => Err(error),
            });
        if let Err(CommandError::Refused(Refusal::Moved { .. })) = result
            && wait.may_reroute
            && self.pipeline.try_reroute(&host, request.slot, now)
        {
            self.pending_replies.finish_operation(None, false);
            self.input.push_front(request);
            (self.is_rerouted, self.is_inside_pipeline) = (true, true);
            return None;
        }
        let outcome = result.as_ref().map_or_else(Outcome::from_error, |_| Outcome::Completed);
        self.pipeline.handle_outcome(&host, (Some(scope), request.is_write()), &outcome, now);
        let executed_scope = Some(scope).filter(|&scope| !self.pipeline.is_refused(scope));
        let is_pending = matches!(result, Ok((_, Some(_))));
        match self.pending_replies.finish_operation(executed_scope, is_pending).map_or(result, Err)
        {
            Ok((reply, commit)) => self.push_reply(request, reply, commit),
            Err(error) => self.reject_request(cluster, request, &error, Reply::Error),
        }
        None
    }

    /// Returns `None` while the request must wait.
    fn poll_admission(&mut self, cluster: &Cluster, wait: &mut Wait) -> Option<CommandResult> {
        let (host, now, slot) =
            (self.connection.make_host(cluster), cluster.now, wait.request.slot);
        let start_time = wait.start_time;
        if wait.request.is_transaction()
            && let Err(error) = self.pipeline.admit_slot(slot)
        {
            return Some(Err(error));
        }
        let takeover_time = cluster.has_recent_takeover.then_some(start_time);
        let (event, cause) = match host.find_obstacle(slot) {
            Some(SlotObstacle::Locked { .. }) if now >= start_time + BUSY_THRESHOLD => {
                ("script", Refusal::Busy("A script is running".into()))
            }
            Some(obstacle) => {
                match self
                    .pipeline
                    .decide_wait(&host, &mut wait.slot_wait, slot, obstacle, now)
                    .err()?
                {
                    cause @ Refusal::Moved { .. } => ("redirect", cause),
                    cause if host.is_served(slot) => ("outage", cause),
                    cause => ("no owner", cause),
                }
            }
            None if !is_evicted(cluster, wait.request) => return Some(Ok(())),
            None if now < start_time + PARK_TIMEOUT => return None,
            None if self.pipeline.must_repeat_fetch(
                host.get_profile(),
                start_time,
                takeover_time,
                now,
            ) =>
            {
                self.pipeline.handle_failed_fetch(start_time, now);
                return None;
            }
            None => ("failed fetch", Refusal::NotResident),
        };
        cluster.record_event(event);
        self.pipeline.refuse(&host, Some(SlotScope::One(slot)), &cause, now);
        Some(Err(cause.into()))
    }

    fn is_in_doubt(&self, cluster: &Cluster, request: Request) -> bool {
        let doubts = &cluster.get_slot(request.slot).doubts;
        request.is_write()
            && self.pipeline.may_repeat_writes(&self.connection.profile)
            && doubts.refuses_write(
                request.compute_digest(),
                request.is_transaction(),
                self.arrival,
            )
    }

    fn execute_operation(
        &mut self,
        cluster: &mut Cluster,
        Wait { request, arrival, watches, .. }: &Wait,
    ) -> CommandResult<(Reply, Option<Commit>)> {
        let (host, node, slot) =
            (self.connection.make_host(cluster), self.connection.node, request.slot);
        let is_in_window = request.is_write()
            && self.pipeline.is_in_retry_window(&host, slot, *arrival, cluster.now)
            && !watches.contains_key(&slot);
        if self.is_in_doubt(cluster, *request) {
            cluster.record_event("write in doubt");
            cluster.report_request(request.compute_digest());
            cluster.slots[usize::from(slot)]
                .doubts
                .record_refusal(request.compute_digest(), cluster.now);
            return Err(self.pipeline.refuse_repeated_write(slot));
        }
        if is_in_window {
            cluster.record_event("retry window");
            return Err(make_retry_window_error(slot));
        }
        if request.is_write() && self.is_overtaken(cluster, *request) {
            return Err(self.refuse_overtaken_write(cluster, *request));
        }
        if request.command == Command::Watch {
            self.connection.watches.entry(slot).or_insert(cluster.get_version(node, slot));
            return Ok((Reply::Success(View::default()), None));
        }
        if watches.iter().any(|(&slot, &version)| version != cluster.get_version(node, slot)) {
            return Ok((Reply::Null, None));
        }
        if request.is_transaction() && watches.is_empty() {
            let SlotState { service_start, ref doubts, .. } = *cluster.get_slot(slot);
            let digest = compute_host_watch_digest(slot, CLIENT_ADDRESS);
            let has_watched_key = doubts.contains(digest, *arrival)
                && self.refused_watches.record_key(digest, service_start);
            self.watch_history.admit_unwatched_transaction(
                host.get_profile(),
                service_start,
                has_watched_key,
            )?;
        }
        if request.command == Command::WatchedTransaction && !watches.contains_key(&slot) {
            cluster.unguarded_transactions.push(*request);
        }
        Ok(self.execute_request(cluster, *request))
    }
}
