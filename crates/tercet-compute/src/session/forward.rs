//! Collects the requests that go through a [tunnel](crate::forwarding), and finds their owners.

use std::sync::Arc;

use ahash::HashMap;
use tercet_cluster::Topology;
use tercet_commands::{
    CommandError, CommandFlags, CommandSpec, Handler, MAX_INLINE_COST, ServerCommand,
    resolve_command,
};
use tercet_log::{NodeId, Slot, Time};
use tercet_pipeline::{Forwarding, Outcome, PipelineRetry, Route, SlotScope};
use tercet_resp::{Protocol, RequestParser, encode_request};

use super::forwarded_pipeline::{Command, ForwardedPipeline};
use super::forwarded_scripts::{copy_source, has_digest, has_source};
use super::refusals::is_exec;
use super::reroute::Reroute;
use super::{BatchEnd, Credentials, Session, SessionState};
use crate::acl::User;
use crate::clients::Client;
use crate::execution::make_unserved_error;
use crate::forwarding::Request;
use crate::replication::{ClockReading, read_time};
use crate::slots::Access;
use crate::statistics::Total;

/// Bounds the time that parsing ahead takes.
const MAX_COMMAND_COUNT: usize = 1024;

/// What becomes of a request for which [`SessionState::find_route`] returned [`Route::Tunnel`].
enum Decision {
    /// With the length of the requests that the pipeline includes.
    Forward(ForwardedPipeline, usize),
    Redirect(CommandError),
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

/// `input` must start with a whole request.
fn with_arguments<T>(input: &[u8], use_arguments: impl FnOnce(&[&[u8]]) -> T) -> T {
    let mut parser = RequestParser::default();
    let request = parser.parse(input).ok().flatten().expect("the request has been parsed before");
    use_arguments(&request.arguments)
}

/// The slot of each of those requests, and then `None` if other input follows.
pub(super) fn iter_slots(input: &[u8]) -> impl Iterator<Item = Option<Slot>> {
    let (mut requests, mut remaining_length) = (iter_requests(input), input.len());
    std::iter::from_fn(move || {
        let request = (remaining_length > 0).then(|| requests.next())?;
        remaining_length = request.map_or(0, |request| remaining_length - request.2);
        Some(request.map(|request| request.1))
    })
}

impl SessionState {
    /// The slot of the open transaction, if it has moved and a tunnel can carry the transaction.
    fn find_transaction_slot(&self) -> Option<Slot> {
        let transaction = self.transaction.as_ref()?;
        let slot = transaction.find_slot().ok()??;
        let is_forwardable = !transaction.has_error
            && transaction.size_bytes <= MAX_INLINE_COST as u64
            && !self.node.slots.is_served(slot)
            && (transaction.commands.iter()).all(|command| {
                self.pipeline.is_forwardable_in_transaction(command.spec, command.slot)
            });
        is_forwardable.then_some(slot)
    }

    /// Call for a valid request that is neither executed inline nor queued. The caller must not
    /// hold a slot lock.
    pub(super) fn find_route(
        &mut self,
        spec: &CommandSpec,
        slot: Option<Slot>,
        arrival: ClockReading,
    ) -> Route {
        let slots = &self.node.slots;
        if !matches!(spec.handler, Handler::Data(_))
            && let Some(SlotScope::One(slot)) = self.find_scope(spec, slot)
            && !slots.is_served(slot)
        {
            let (pipeline, host) = self.borrow_pipeline();
            pipeline.end_refusal_for_forwarding(&host, slot, read_time());
        }
        let slot = if is_exec(spec) { self.find_transaction_slot() } else { slot };
        let Some(slot) = slot.filter(|&slot| !slots.is_served(slot)) else { return Route::Local };
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.find_route(&host, spec, slot, arrival.monotonic, read_time())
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
        let decision = self.decide_command_forwarding(input, request_length, is_first);
        if let Decision::Redirect(error) = &decision {
            let spec = iter_requests(input).next().expect("the request has a slot").0;
            with_arguments(input, |arguments| self.report_redirect(error, spec, arguments));
        }
        decision
    }

    fn decide_command_forwarding(
        &mut self,
        input: &[u8],
        request_length: usize,
        is_first: bool,
    ) -> Decision {
        let (spec, slot, _) = iter_requests(input).next().expect("the request has a slot");
        if request_length > MAX_INLINE_COST
            || self.would_split_pipeline(slot, &input[request_length..])
        {
            return Decision::Redirect(self.redirect_slot(slot));
        }
        let (input, now) = (&input[..input.len().min(MAX_INLINE_COST)], read_time());
        let (request, later_input) = input.split_at(request_length);
        let (pipeline, host) = self.borrow_pipeline();
        let forwarding =
            pipeline.decide_forwarding(&host, (spec, slot), is_first, iter_slots(later_input), now);
        if forwarding == Forwarding::RedirectToSelf
            && let Some(redirect) = self.try_make_self_redirect(slot, request, now)
        {
            let (pipeline, host) = self.borrow_pipeline();
            pipeline.record_self_redirect(&host, slot, &redirect, now);
            return Decision::Redirect(redirect.into());
        }
        let decision = (forwarding != Forwarding::Redirect).then(|| self.collect_pipeline(input));
        decision.flatten().unwrap_or_else(|| Decision::Redirect(self.redirect_slot(slot)))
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
                    if !self.pipeline.is_forwardable_in_transaction(spec, own_slot)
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
        self.pipeline.suspend_forwarding(slot, read_time());
        let redirect = self.node.find_redirect(slot).or_else(|| self.find_return_redirect(slot));
        self.refuse_slot(slot, redirect.unwrap_or_else(|| make_unserved_error(slot)))
    }

    /// Commands for this node's own slots go through a tunnel too if a forwarded one follows, so
    /// that a mixed pipeline takes one round trip.
    fn collect_pipeline(&mut self, input: &[u8]) -> Option<Decision> {
        let node = self.node;
        let (topology, own_id) = (node.controller.get_topology(), node.ownership.node_id);
        // All commands for one slot must take one tunnel, even if the slot moves meanwhile.
        let mut owners = HashMap::default();
        let (pipeline, host) = self.borrow_pipeline();
        let may_forward = pipeline.make_forwarding_filter(&host, read_time());
        let (mut requests, mut has_new_script) = (Vec::<(NodeId, _, _, _)>::new(), false);
        for (spec, slot, length) in iter_requests(input).take(MAX_COMMAND_COUNT) {
            // A subscriber must be able to read what the publisher wrote before publishing.
            let is_late_publish = spec.flags.contains(CommandFlags::PUBSUB) && !requests.is_empty();
            // The script is cached here only once it has been executed.
            if has_new_script && has_digest(spec) {
                break;
            }
            has_new_script |= has_source(spec);
            let find_owner = || node.find_owner(&topology, slot);
            // A script may publish too, and only one owner can order that.
            let is_data_command = matches!(spec.handler, Handler::Data(_));
            match *owners.entry(slot).or_insert_with(find_owner) {
                Some(owner)
                    if may_forward(spec, slot, Access::from_command(spec) != Access::Read)
                        && (is_data_command
                            || requests.iter().all(|request| request.0 == owner))
                        && !is_late_publish =>
                {
                    requests.push((owner, spec, slot, length))
                }
                _ => break,
            }
        }
        drop(may_forward);
        requests.truncate(1 + requests.iter().rposition(|request| request.0 != own_id)?);
        Some(self.build_pipeline(topology, requests, input))
    }

    /// `requests` has the owner, specification, slot and length of the leading requests of `input`.
    fn build_pipeline(
        &self,
        topology: Arc<Topology>,
        requests: Vec<(NodeId, &CommandSpec, Slot, usize)>,
        input: &[u8],
    ) -> Decision {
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
            let find_digest =
                |arguments: &[&[u8]]| self.find_reported_digest(slot, spec, arguments);
            let digests = is_write.then(|| with_arguments(request, find_digest)).flatten();
            let command = Command {
                owner,
                slot,
                is_write,
                reply_count: 1,
                script,
                digests: Vec::from_iter(digests),
            };
            pipeline.add_command(command).extend_from_slice(encoded);
            offset += length;
        }
        Decision::Forward(pipeline, offset)
    }

    /// For a request to a follower's port. The reads behind it go with it, since they would need new
    /// read indexes. No library minds, because a read may be repeated.
    fn collect_replica_reads(
        &mut self,
        spec: &'static CommandSpec,
        input: &[u8],
        length: usize,
    ) -> Decision {
        if self.transaction.is_some() {
            return self.take_transaction_pipeline(length, &[]);
        }
        let (node, topology) = (self.node, self.node.controller.get_topology());
        let Some((_, first_slot, _)) = iter_requests(input).next() else {
            let primary = node.find_primary(self.client.endpoints.role);
            if !topology.compute_nodes.contains_key(&primary) {
                return Decision::Redirect(
                    "the primary of this replica has left the cluster".into(),
                );
            }
            // The slot only gives a failure its cause. A SCAN can go on after all slots have left.
            let ranges = topology.get_advertised_ranges();
            let slot =
                ranges.iter().find(|range| range.1 == primary).map_or(0, |range| range.0.first);
            return self.build_pipeline(topology, vec![(primary, spec, slot, length)], input);
        };
        let reads =
            iter_requests(&input[..input.len().min(MAX_INLINE_COST)]).take(MAX_COMMAND_COUNT);
        let reads = reads.enumerate().map_while(|(index, (spec, slot, length))| {
            let is_read = spec.is_pure_read()
                && matches!(spec.handler, Handler::Data(_))
                && !spec.flags.contains(CommandFlags::BLOCKING)
                && !self.pipeline.is_refused(SlotScope::One(slot))
                && node.ownership.residency.find_follower(slot).is_some();
            let owner =
                node.find_owner(&topology, slot).filter(|&id| id != node.ownership.node_id)?;
            (index == 0 || is_read).then_some((owner, spec, slot, length))
        });
        match Vec::from_iter(reads) {
            reads if reads.is_empty() => Decision::Redirect(self.redirect_slot(first_slot)),
            reads => self.build_pipeline(topology, reads, input),
        }
    }

    fn take_transaction_pipeline(&mut self, request_length: usize, later_input: &[u8]) -> Decision {
        let transaction = self.take_transaction().expect("MULTI is open");
        let slot = transaction.find_slot().ok().flatten().expect("`find_route` has checked it");
        let (commands, is_write) = (transaction.commands, transaction.access != Access::Read);
        let topology = self.node.controller.get_topology();
        let owner = self.node.find_owner(&topology, slot);
        let Some(owner) = owner.filter(|_| !self.would_split_pipeline(slot, later_input)) else {
            let error = self.redirect_slot(slot);
            self.report_redirected_commands(&error, &commands);
            return Decision::Redirect(error);
        };
        let mut pipeline = ForwardedPipeline::new(topology);
        let (reply_count, digests) =
            (commands.len() + 2, self.list_reported_digests(slot, &commands));
        let encoded = pipeline.add_command(Command {
            owner,
            slot,
            is_write,
            reply_count,
            script: None,
            digests,
        });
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
        let state = self.state.as_mut().expect("no operation is running");
        let is_write = state.is_write_request(spec);
        let decision = state.decide_forwarding(input, request_length, is_first);
        if let Decision::Forward(pipeline, _) = &decision {
            let (pipeline_state, host) = state.borrow_pipeline();
            pipeline_state.record_forwarding(
                &host,
                pipeline.get_first_slot(),
                is_exec(spec),
                read_time(),
            );
        }
        self.apply_decision(decision, (spec, is_write), request_length)
    }

    /// [`Self::forward_requests`] for a request that a follower cannot answer.
    #[cold]
    pub(super) fn forward_replica_reads(
        &mut self,
        spec: &'static CommandSpec,
        input: &[u8],
        request_length: usize,
    ) -> usize {
        let state = self.state.as_mut().expect("no operation is running");
        state.reroute = Reroute::Forbidden;
        let decision = state.collect_replica_reads(spec, input, request_length);
        if let Decision::Forward(pipeline, _) = &decision {
            self.worker.statistics.add(Total::ForwardedReplicaReads, pipeline.count_commands());
        }
        self.apply_decision(decision, (spec, false), request_length)
    }

    fn apply_decision(
        &mut self,
        decision: Decision,
        (spec, is_write): (&CommandSpec, bool),
        request_length: usize,
    ) -> usize {
        let mut state = self.state.take().expect("no operation is running");
        match decision {
            Decision::Forward(pipeline, length) => {
                self.pipeline_end.withhold_redirect_for_tunnel(
                    &state.pipeline,
                    self.arrival.monotonic,
                    read_time(),
                );
                (state.arrival, state.operation_scope) = (self.arrival, None);
                self.memory_account.set_operation_bytes(length);
                self.operation = Some(pipeline.start(state));
                self.poll_operation();
                length
            }
            Decision::Redirect(error) => {
                state.report_outcome((None, is_write), &Outcome::from_error(&error));
                let writer = &mut self.replies.get_writer(state.protocol);
                state.write_rejection(Some(spec), &error, writer);
                self.state = Some(state);
                request_length
            }
        }
    }

    /// Makes a new session act for the client that another node has authenticated, and has sent `request`
    /// for at `send_time`.
    pub fn adopt_client(&mut self, request: &Request, send_time: Time) {
        let state = self.state.as_mut().expect("no operation is running");
        // A deleted user has no permissions.
        let user = state
            .metadata
            .users
            .find_remote_user(&request.user_name, request.user_creation_id)
            .cloned();
        state.set_user(
            user.unwrap_or_else(|| User::new(&request.user_name).into()),
            Credentials::Forwarded,
        );
        state.set_protocol(if request.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 });
        state.sender_expects_valkey_json = request.expects_valkey_json;
        state.senders = request.list_senders();
        state.client.outcome_format.store(Some(request.get_outcome_format()));
        state.pipeline.serve_tunnel(request.hop_count, request.get_behaviour());
        state.pipeline.set_forwarding_age(request.age, send_time);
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
