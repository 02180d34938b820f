//! Decides which requests go through a [tunnel](crate::forwarding), and to which node.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use ahash::{HashMap, HashSet};
use tercet_commands::{
    CommandError, CommandFlags, CommandSpec, Handler, MAX_INLINE_COST, ServerCommand, find_command,
    resolve_command,
};
use tercet_log::{NodeId, Slot, Time};
use tercet_pipeline::{PipelineRetry, Policy, SentReports};
use tercet_resp::{Protocol, RequestParser, encode_request};

use super::forwarded_pipeline::ForwardedPipeline;
use super::forwarded_scripts::{copy_source, has_digest, has_source};
use super::parking::is_leaving;
use super::{BatchEnd, ReplyMode, Session, SessionState, SlotScope};
use crate::acl::User;
use crate::clients::Client;
use crate::execution::make_unserved_error;
use crate::forwarding::{MAX_HOP_COUNT, Request};
use crate::map_reload::make_missed_report;
use crate::replication::{ClockReading, read_time};
use crate::slots::{Access, AdmissionError};

/// Bounds the time that parsing ahead takes.
const MAX_COMMAND_COUNT: usize = 1024;
/// A client has repeated a redirected command within this time.
const RETRY_DURATION: Duration = Duration::from_secs(1);
const REDIRECT_INTERVAL: Duration = Duration::from_secs(1);
/// A tool has inspected the keys of a SCAN reply within this time.
const INSPECTION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Forwarding {
    /// The number of tunnels that the session's commands have passed.
    pub hop_count: u8,
    /// [`Request::retry_window_ms`], if the session serves a tunnel.
    pub retry_window_ms: u32,
    /// Until its time, a command for one of these slots could overtake the retry of an earlier one.
    retry_deadlines: HashMap<Slot, Time>,
    /// The slots of redirected blocking commands, until the input behind those has been dispatched.
    /// Later requests get MOVED, because node-redis fails each pipeline that gets ASK.
    pub blocking_slots: HashSet<Slot>,
    /// Until then, [`Policy::ListedKeys`] applies to a client without a library name.
    inspection_deadline: Time,
    /// When the connection was last given a reason to reload its map, or began to need one.
    last_redirect_time: Time,
    last_forwarding_time: Time,
    /// The topology version at the last redirect inside a pipeline. ioredis 5 does not reload its map
    /// on one, so another would only fail more commands.
    overdue_redirect_version: Option<u64>,
    pub last_eval_time: Time,
    /// A tunnel has failed, so some requests that were consumed have no reply.
    pub has_lost_replies: bool,
    /// A request of the current pipeline was forwarded, so a MOVED would leave it applied in part.
    pub is_pipeline_forwarded: bool,
    /// Only `is_pipeline_forwarded` has prevented a redirect.
    pub is_redirect_due: bool,
    pub sent_reports: SentReports,
}

impl Forwarding {
    pub fn record_redirect(&mut self, slot: Slot) {
        let now = read_time();
        if now > self.last_redirect_time + RETRY_DURATION {
            self.retry_deadlines = HashMap::default();
        }
        // A deadline that its own redirects renewed would never pass. The refusal covers a pipeline
        // that spans it.
        if !self.is_retry_pending(slot) {
            self.retry_deadlines.insert(slot, now + RETRY_DURATION);
        }
        self.last_redirect_time = now;
    }

    /// Call if `error` is the reply to a blocking command.
    pub fn record_blocking_error(&mut self, error: &CommandError) {
        if let CommandError::Moved { slot, .. } = *error {
            self.blocking_slots.insert(slot);
        }
    }

    pub fn record_scan(&mut self) {
        self.inspection_deadline = read_time() + INSPECTION_DURATION;
    }

    pub fn handle_pipeline_end(&mut self) {
        (self.is_pipeline_forwarded, self.is_redirect_due) = (false, false);
    }

    /// Whether requests have been forwarded all through [`REDIRECT_INTERVAL`], and none redirected.
    fn is_redirect_overdue(&mut self, now: Time) -> bool {
        if now > std::mem::replace(&mut self.last_forwarding_time, now) + REDIRECT_INTERVAL {
            self.last_redirect_time = now;
        }
        now > self.last_redirect_time + REDIRECT_INTERVAL
    }

    /// Reverts [`Self::record_redirect`] for a MOVED that is not sent.
    pub fn cancel_redirect(&mut self, slot: Slot) {
        self.retry_deadlines.remove(&slot);
    }

    pub fn is_retry_pending(&self, slot: Slot) -> bool {
        self.retry_deadlines.get(&slot).is_some_and(|&deadline| read_time() <= deadline)
    }
}

/// What becomes of a request for which [`SessionState::find_route`] returned [`Route::Tunnel`].
enum Decision {
    /// With the length of the requests that the pipeline includes.
    Forward(ForwardedPipeline, usize),
    Redirect(CommandError),
}

pub(super) enum Route {
    /// Execute the request here, or redirect it.
    Local,
    HandoffPending,
    /// The slot's owner can execute the request, if the policy agrees.
    Tunnel,
}

/// The specification, slot and length of each leading request of `input` that has a slot.
pub(super) fn iter_requests(
    mut input: &[u8],
) -> impl Iterator<Item = (&'static CommandSpec, Slot, usize)> {
    let mut parser = RequestParser::default();
    std::iter::from_fn(move || {
        let request = parser.parse(input).ok()??;
        let spec =
            request.arguments.first().and_then(|_| resolve_command(&request.arguments).ok())?;
        let (slot, length) = (spec.get_slot(&request.arguments).ok()??, request.length);
        drop(request);
        input = &input[length..];
        Some((spec, slot, length))
    })
}

/// Whether `input` consists of complete requests, each with a slot that `is_accepted`.
pub(super) fn has_only_slots(input: &[u8], is_accepted: impl Fn(Slot) -> bool) -> bool {
    let accepted_requests = iter_requests(input).take_while(|request| is_accepted(request.1));
    accepted_requests.map(|request| request.2).sum::<usize>() == input.len()
}

impl SessionState {
    /// Whether the command has one reply, and neither needs nor changes the session's state.
    fn is_forwardable(&self, spec: &CommandSpec) -> bool {
        use ServerCommand::*;
        match spec.handler {
            Handler::Data(_) => !spec.flags.contains(CommandFlags::BLOCKING),
            Handler::Server(Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo | Spublish) => {
                self.refusals.find_message_error().is_none()
            }
            _ => false,
        }
    }

    /// [`Self::is_forwardable`] for a queued command. PUBLISH reaches every node from the owner too.
    fn is_forwardable_in_transaction(&self, spec: &CommandSpec, slot: Option<Slot>) -> bool {
        match spec.handler {
            Handler::Server(ServerCommand::Publish) => self.refusals.find_message_error().is_none(),
            _ => slot.is_some() && self.is_forwardable(spec),
        }
    }

    fn find_client_policy(&self) -> Option<Policy> {
        if self.watches.is_some() {
            return Some(Policy::WatchedSlots);
        }
        let profile = self.client.get_profile();
        if profile.may_inspect_listed_keys
            && read_time() <= self.forwarding.inspection_deadline
            && !self.would_repeat_write(true)
        {
            return Some(Policy::ListedKeys);
        }
        profile.forwarding
    }

    /// On MOVED, node-redis reloads its map and fails the commands in flight to a drained node. ASK
    /// makes it keep the connection until SMIGRATED, on which it awaits their replies.
    pub(super) fn needs_ask_redirect(&self, slot: Slot) -> bool {
        // Without that permission, it would discard the reply of the executed command.
        let is_permitted = |spec| self.user.check_command(spec, &[b"asking"]).is_ok();
        self.forwarding.blocking_slots.contains(&slot)
            && self.client.get_profile().fails_requests_on_map_reload
            && is_leaving(self.node)
            && self.find_policy() == Some(Policy::UntilNotified)
            && self.awaits_report(slot)
            && find_command(b"asking").is_some_and(is_permitted)
    }

    /// Returns `None` if no request may be forwarded now.
    pub(super) fn find_policy(&self) -> Option<Policy> {
        let policy = match self.forwarding.hop_count {
            0 => self.find_client_policy()?,
            1..MAX_HOP_COUNT => Policy::Everything,
            _ => return None,
        };
        let is_current = self.node.continuity.are_requests_recent(read_time())
            && !self.backlog.may_predate_loss(self.node.slots.last_loss_time.load());
        let is_stateless = self.tracking.is_none()
            && self.reply_mode == ReplyMode::On
            && !self.is_no_touch
            && !self.refusals.has_failed_write();
        // An old read changes nothing.
        ((is_current || policy == Policy::WatchedSlots) && is_stateless).then_some(policy)
    }

    /// The policy for a slot that is not served here.
    pub(super) fn find_slot_policy(&self, slot: Slot) -> Option<Policy> {
        let policy = self.find_policy().filter(|_| !self.forwarding.is_retry_pending(slot))?;
        let is_covered = match (policy, &self.watches) {
            (Policy::ListedKeys, _) => self.node.slot_history.was_owned_since(slot, 0),
            (_, Some(watches)) => watches.contains_slot(slot),
            (Policy::UntilNotified, _) => {
                self.forwarding.is_pipeline_forwarded || self.awaits_report(slot)
            }
            (Policy::AfterWrite, _) => self.needs_write_forwarding(slot),
            _ => true,
        };
        let may_write = !matches!(policy, Policy::ListedKeys | Policy::WatchedSlots);
        if !is_covered || (may_write && self.is_in_retry_window(slot, read_time())) {
            return None;
        }
        policy.apply_absence(read_time().duration_since(self.get_departure_time(slot)))
    }

    fn needs_write_forwarding(&self, slot: Slot) -> bool {
        self.executed_writes.needs_forwarding(self.client.get_profile(), slot)
    }

    /// When this node last served `slot`, or `Time(0)` if it never has.
    fn get_departure_time(&self, slot: Slot) -> Time {
        match self.node.slots.try_admit_without_lease(slot, Access::Read, Waker::noop()) {
            Err(AdmissionError::NotServed { since: Some(since) }) => since,
            _ => read_time(),
        }
    }

    /// Whether SMIGRATED can still teach the client the owner of `slot`.
    fn awaits_report(&self, slot: Slot) -> bool {
        let departure_time = self.get_departure_time(slot);
        departure_time != Time(0)
            && !self.forwarding.sent_reports.is_report_ignored(slot, departure_time, read_time())
    }

    /// Call for a request that gets no MOVED. Queues SMIGRATED if the connection has missed it.
    fn request_report(&mut self, slot: Slot) {
        if self.client.get_profile().forwarding != Some(Policy::UntilNotified) {
            return;
        }
        let departure_time = self.get_departure_time(slot);
        if self.forwarding.sent_reports.record_request(slot, departure_time, read_time())
            && departure_time != Time(0)
            && !self.client.has_move_reports()
            && let Some(report) = make_missed_report(self.node, slot)
        {
            self.client.queue_move_report(report);
        }
    }

    /// Whether the commands of a transaction are queued although `slot` has moved.
    pub fn may_forward_transaction(&self, slot: Slot) -> bool {
        match self.find_slot_policy(slot) {
            Some(
                Policy::Transactions
                | Policy::Everything
                | Policy::UntilNotified
                | Policy::AfterWrite,
            ) => true,
            Some(Policy::MultiSlotPipelines) => self.forwarding.is_pipeline_forwarded,
            _ => false,
        }
    }

    /// The slot of the open transaction, if a tunnel can carry it.
    fn find_transaction_slot(&self) -> Option<Slot> {
        let transaction = self.transaction.as_ref()?;
        let slot = transaction.find_slot().ok()??;
        let is_forwardable = !transaction.has_error
            && transaction.size_bytes <= MAX_INLINE_COST as u64
            && !self.node.slots.is_served(slot)
            && !self.refusals.contains(SlotScope::One(slot))
            && (transaction.commands.iter())
                .all(|command| self.is_forwardable_in_transaction(command.spec, command.slot));
        (is_forwardable && self.may_forward_transaction(slot)).then_some(slot)
    }

    /// Call for a valid request that is neither executed inline nor queued. The caller must not
    /// hold a slot lock.
    pub(super) fn find_route(
        &mut self,
        spec: &CommandSpec,
        slot: Option<Slot>,
        arrival: ClockReading,
    ) -> Route {
        let is_exec = matches!(spec.handler, Handler::Server(ServerCommand::Exec));
        self.end_refusal_for_forwarding(spec, slot);
        let slot = if is_exec { self.find_transaction_slot() } else { slot };
        let Some(slot) = slot.filter(|&slot| !self.node.slots.is_served(slot)) else {
            return Route::Local;
        };
        if self.find_slot_policy(slot).is_none_or(|policy| !policy.covers_command(spec)) {
            return Route::Local;
        }
        self.request_report(slot);
        if !is_exec && !self.is_forwardable(spec) {
            self.forwarding.record_redirect(slot);
            Route::Local
        } else if self.must_await_handoff(slot, arrival) {
            Route::HandoffPending
        } else if self.node.find_redirect(slot).is_some() {
            Route::Tunnel
        } else {
            Route::Local
        }
    }

    /// After a refused write, a script is redirected, since its owner would publish its messages.
    /// That is another refused write, so on a busy connection only a barrier resumes forwarding.
    fn end_refusal_for_forwarding(&mut self, spec: &CommandSpec, slot: Option<Slot>) {
        if self.refusals.find_message_error().is_some()
            && !matches!(spec.handler, Handler::Data(_))
            && let Some(SlotScope::One(slot)) = self.find_scope(spec, slot)
            && !self.node.slots.is_served(slot)
            && self.find_slot_policy(slot).is_some()
        {
            self.refusals.has_refused_message = true;
        }
    }

    /// `input` starts with the request, whose length is `request_length`. `is_first` says that no
    /// earlier request of its pipeline is known.
    fn decide_forwarding(
        &mut self,
        input: &[u8],
        request_length: usize,
        is_first: bool,
    ) -> Decision {
        if self.transaction.is_some() {
            return self.take_transaction_pipeline(request_length, &input[request_length..]);
        }
        let (spec, slot, _) = iter_requests(input).next().expect("the request has a slot");
        if self.would_split_pipeline(slot, &input[request_length..]) {
            return Decision::Redirect(self.redirect_slot(slot));
        }
        let (input, now) = (&input[..input.len().min(MAX_INLINE_COST)], read_time());
        let is_forwarded = request_length <= input.len()
            && match self.find_slot_policy(slot) {
                Some(Policy::MultiSlotPipelines) => {
                    let is_retried = is_first && has_only_slots(input, |other| other == slot);
                    let version = Some(self.node.controller.get_topology().version);
                    let forwarding = &mut self.forwarding;
                    let is_due = is_retried
                        || (forwarding.is_redirect_overdue(now)
                            && forwarding.overdue_redirect_version != version);
                    if is_due && !is_retried && !forwarding.is_pipeline_forwarded {
                        forwarding.overdue_redirect_version = version;
                    }
                    forwarding.is_redirect_due |= is_due && forwarding.is_pipeline_forwarded;
                    !is_due || forwarding.is_pipeline_forwarded
                }
                Some(Policy::Pipelines) => !is_first || request_length < input.len(),
                Some(Policy::AllWithSelfRedirects) => {
                    let (request, later_input) = input.split_at(request_length);
                    if is_first
                        && spec.is_pure_read()
                        && now > self.forwarding.last_redirect_time + REDIRECT_INTERVAL
                        && has_only_slots(later_input, |other| other != slot)
                        && let Some(redirect) = self.try_make_self_redirect(slot, request, now)
                    {
                        self.forwarding.last_redirect_time = now;
                        return Decision::Redirect(redirect);
                    }
                    true
                }
                policy => policy.is_some(),
            };
        let decision = if is_forwarded { self.collect_pipeline(input) } else { None };
        decision.unwrap_or_else(|| Decision::Redirect(self.redirect_slot(slot)))
    }

    /// Whether one of the next requests for `slot` will be redirected, and the client needs the same
    /// for the current one.
    fn would_split_pipeline(&self, slot: Slot, mut later_input: &[u8]) -> bool {
        if self.client.get_profile().pipeline_retry != PipelineRetry::WholeIfErrorsAreEqual {
            return false;
        }
        let (mut parser, mut transaction_bytes) = (RequestParser::default(), None);
        for _ in 0..MAX_COMMAND_COUNT {
            let window = &later_input[..later_input.len().min(MAX_INLINE_COST)];
            let Ok(Some(request)) = parser.parse(window) else { break };
            later_input = &later_input[request.length..];
            transaction_bytes = transaction_bytes.map(|bytes| bytes + request.length);
            let arguments = &request.arguments[..];
            let Some(spec) = arguments.first().and_then(|_| resolve_command(arguments).ok()) else {
                continue;
            };
            match (spec.handler, spec.get_slot(arguments).ok().flatten()) {
                (Handler::Server(ServerCommand::Multi), _) => transaction_bytes = Some(0),
                (Handler::Server(ServerCommand::Exec), _) => transaction_bytes = None,
                (_, Some(other)) if other != slot => return false,
                (_, None) if transaction_bytes.is_none() => {}
                (_, own_slot)
                    if !self.is_forwardable_in_transaction(spec, own_slot)
                        || transaction_bytes > Some(MAX_INLINE_COST) =>
                {
                    return true;
                }
                _ => {}
            }
        }
        !later_input.is_empty() && parser.get_required_length() > MAX_INLINE_COST
    }

    /// Refuses the rest of the pipeline's commands for `slot`, and stops forwarding them.
    pub(super) fn redirect_slot(&mut self, slot: Slot) -> CommandError {
        self.forwarding.record_redirect(slot);
        let redirect = self.node.find_redirect(slot).or_else(|| self.find_return_redirect(slot));
        self.refuse_slot(slot, redirect.unwrap_or_else(|| make_unserved_error(slot)))
    }

    /// Commands for this node's own slots go through a tunnel too if a forwarded one follows, so
    /// that a mixed pipeline takes one round trip.
    fn collect_pipeline(&self, input: &[u8]) -> Option<Decision> {
        let (topology, own_id) = (self.node.controller.get_topology(), self.node.ownership.node_id);
        // All commands for one slot must take one tunnel, even if the slot moves meanwhile.
        let mut owners = HashMap::default();
        // `Transactions` has just been `Everything` for this slot.
        let policy = self.find_policy().filter(|&policy| policy != Policy::Transactions);
        let (mut requests, mut has_new_script) = (Vec::<(NodeId, _, _, _)>::new(), false);
        for (spec, slot, length) in iter_requests(input).take(MAX_COMMAND_COUNT) {
            // A subscriber must be able to read what the publisher wrote before publishing.
            let is_late_publish = spec.flags.contains(CommandFlags::PUBSUB) && !requests.is_empty();
            // The script is cached here only once it has been executed.
            if has_new_script && has_digest(spec) {
                break;
            }
            has_new_script |= has_source(spec);
            let find_owner = || self.node.find_owner(&topology, slot);
            // A script may publish too, and only one owner can order that.
            let is_data_command = matches!(spec.handler, Handler::Data(_));
            match *owners.entry(slot).or_insert_with(find_owner) {
                Some(owner)
                    if self.is_forwardable(spec)
                        && policy.is_none_or(|policy| policy.covers_command(spec))
                        && (is_data_command
                            || requests.iter().all(|request| request.0 == owner))
                        && (policy != Some(Policy::AfterWrite)
                            || self.needs_write_forwarding(slot))
                        && !is_late_publish
                        && !(self.is_write_request(spec)
                            && self.is_in_retry_window(slot, read_time()))
                        && !self.refusals.contains(SlotScope::One(slot))
                        && !self.forwarding.is_retry_pending(slot) =>
                {
                    requests.push((owner, spec, slot, length))
                }
                _ => break,
            }
        }
        requests.truncate(1 + requests.iter().rposition(|request| request.0 != own_id)?);
        let (mut pipeline, mut offset) = (ForwardedPipeline::new(topology), 0);
        let mut size_bytes = 0;
        for (owner, spec, slot, length) in requests {
            let request = &input[offset..][..length];
            let expansion = has_digest(spec).then(|| self.expand_digest(request)).flatten();
            let encoded = expansion.as_deref().unwrap_or(request);
            size_bytes += encoded.len();
            if size_bytes > MAX_INLINE_COST && offset > 0 {
                break;
            }
            let script = has_source(spec).then(|| copy_source(request)).flatten();
            let is_write = self.is_write_request(spec);
            pipeline.add_command(owner, slot, is_write, 1, script).extend_from_slice(encoded);
            offset += length;
        }
        Some(Decision::Forward(pipeline, offset))
    }

    fn take_transaction_pipeline(&mut self, request_length: usize, later_input: &[u8]) -> Decision {
        let transaction = self.take_transaction().expect("MULTI is open");
        let slot = transaction.find_slot().ok().flatten().expect("`find_route` has checked it");
        let (commands, is_write) = (transaction.commands, transaction.access != Access::Read);
        let topology = self.node.controller.get_topology();
        let owner = self.node.find_owner(&topology, slot);
        let Some(owner) = owner.filter(|_| !self.would_split_pipeline(slot, later_input)) else {
            return Decision::Redirect(self.redirect_slot(slot));
        };
        self.forwarding.is_redirect_due |=
            self.find_slot_policy(slot) == Some(Policy::MultiSlotPipelines);
        let mut pipeline = ForwardedPipeline::new(topology);
        let encoded = pipeline.add_command(owner, slot, is_write, commands.len() + 2, None);
        encode_request(encoded, &["MULTI"]);
        commands.iter().for_each(|command| encode_request(encoded, &command.get_arguments()));
        match transaction.conditions {
            Some(conditions) => encode_request(encoded, &conditions.get_arguments()),
            None => encode_request(encoded, &["EXEC"]),
        }
        Decision::Forward(pipeline, request_length)
    }
}

impl Session {
    /// Forwards or redirects the first request of `input`, whose length is `request_length`.
    /// Returns the length of the requests that it consumed.
    #[cold]
    pub(super) fn forward_requests(
        &mut self,
        spec: &CommandSpec,
        input: &[u8],
        request_length: usize,
        is_first: bool,
    ) -> usize {
        let mut state = self.state.take().expect("no operation is running");
        let is_write = state.is_write_request(spec);
        match state.decide_forwarding(input, request_length, is_first) {
            Decision::Forward(pipeline, length) => {
                state.forwarding.is_pipeline_forwarded = true;
                let profile = state.client.get_profile();
                state.forwarding.is_redirect_due |= profile.forwarding
                    == Some(Policy::UntilNotified)
                    && !state.awaits_report(pipeline.get_first_slot());
                state.executed_writes.record_forwarding(profile, read_time());
                (state.arrival, state.operation_scope) = (self.arrival, None);
                self.memory_account.set_operation_bytes(length);
                self.operation = Some(pipeline.start(state));
                self.poll_operation();
                length
            }
            Decision::Redirect(error) => {
                if is_write {
                    state.refusals.record_write_error(&error);
                }
                let writer = &mut self.replies.get_writer(state.protocol);
                state.write_rejection(Some(spec), &error, writer);
                self.state = Some(state);
                request_length
            }
        }
    }

    /// Makes a new session act for the client that another node has authenticated.
    pub fn adopt_client(&mut self, request: &Request) {
        let state = self.state.as_mut().expect("no operation is running");
        // A deleted user has no permissions.
        let user = state
            .metadata
            .users
            .find_remote_user(&request.user_name, request.user_creation_id)
            .cloned();
        state.set_user(user.unwrap_or_else(|| User::new(&request.user_name).into()), true);
        state.set_protocol(if request.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 });
        state.forwarding.hop_count = request.hop_count;
        state.forwarding.retry_window_ms = request.retry_window_ms;
        self.parser.set_limits(super::get_request_limits(state));
    }

    pub fn get_client(&self) -> Arc<Client> {
        self.client.clone()
    }

    /// Whether every request has been executed, and its reply taken.
    pub fn is_idle(&self) -> bool {
        self.batch_end == BatchEnd::InputExhausted
            && self.operation.is_none()
            && self.replies.is_empty()
    }
}
