//! The protocol state of one client connection, without socket I/O.
//!
//! A data command whose slot is ready executes [`inline`], straight from the read buffer to
//! the reply buffer, with no allocation. If it lacks a key, it stays in the input until the fetch
//! ends. Every other command becomes an [`operation`]: a future that owns the session state until it
//! completes. Later commands wait for either (I8), while earlier replies and push messages still go
//! out. No command waits for the commit of an earlier one; only its reply does.

mod blocking;
mod delegation;
mod disconnection;
mod dispatch;
mod empty_replies;
mod forward;
mod forwarded_pipeline;
mod forwarded_scripts;
mod host;
mod inline;
mod lost_state;
mod memory_account;
mod operation;
mod overtaken_writes;
mod parking;
mod pipeline_end;
mod publishing;
mod refusals;
mod repeated_writes;
mod replica_read;
mod replies;
mod request_timer;
mod reroute;
mod retry_window;
mod self_redirect;
mod shedding;
mod state;
mod transfer;

use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use quanta::Instant;
use tercet_commands::{Handler, MAX_INLINE_COST};
use tercet_log::Time;
use tercet_pipeline::{PipelineEnd, RETRY_INTERVAL, WaitReason};
use tercet_resp::{Limits, Protocol, ProtocolError, ReplyWriter, RequestParser};

use self::delegation::MAX_INLINE_ARGUMENT_COUNT;
use self::dispatch::{Batch, Dispatch};
use self::memory_account::MemoryAccount;
use self::operation::{Completion, Operation};
pub(crate) use self::refusals::find_command_scope;
pub(crate) use self::repeated_writes::run_request_rounds;
use self::replies::ReplyQueue;
use self::request_timer::RequestTimer;
use self::reroute::Reroute;
pub(crate) use self::state::{Credentials, ReplyMode, SessionState};
pub(crate) use self::transfer::DetachedSession;
use crate::client_memory::UNCHARGED_BYTES;
use crate::clients::{BlockState, Client, Endpoints};
use crate::owned_command::{OwnedCommand, SharedInput};
use crate::replication::{ClockReading, read_clocks, read_time};
use crate::residency::KeyFetch;
use crate::statistics::Total;
use crate::worker::{Worker, get_time_slice};

/// While a command waits, input is read up to this size, so that its refusal covers that input.
const READ_AHEAD_BYTES: usize = 1 << 20;

/// Why the last batch stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BatchEnd {
    InputExhausted,
    /// The time slice, the reply queue or an operation interrupted the batch.
    Interrupted,
    /// The next command stays in the input, and is dispatched again after this wait.
    Waiting(WaitReason),
}

/// A driver calls [`Self::advance`] after each read and each wake-up, then sends
/// [`Self::get_output`], until [`Self::is_finished`], and finally awaits [`Self::close`].
///
/// The type parameters let [`transfer`] require that the other fields are `Send`.
pub(crate) struct Session<
    W: Deref<Target = Worker> = &'static Worker,
    O = Operation,
    F = Rc<KeyFetch>,
> {
    worker: W,
    client: Arc<Client>,
    /// `None` while `operation` owns it.
    state: Option<Box<SessionState<W>>>,
    operation: Option<O>,
    /// `operation` is a [`delegation`]. Push messages wait, since they must not overtake its reply.
    is_delegating: bool,
    /// An operation has just ended. Its slot's waiters on this thread get a turn before the next
    /// request, which could lock the slot again.
    is_yielding: bool,
    /// This session executes one request of another, and has no `input`.
    is_delegate: bool,
    rerouted_command: Option<Box<OwnedCommand>>,
    awaited_fetch: Option<F>,
    replies: ReplyQueue<W>,
    memory_account: Arc<MemoryAccount>,
    received_length: u64,
    sent_bytes: u64,
    /// When output was last sent, or the connection was accepted.
    output_time: Time,
    parser: RequestParser,
    /// Input that was not executed in the turn that read it.
    input: Vec<u8>,
    input_offset: usize,
    /// The length of the next requests that the prefetcher has seen.
    scanned_length: usize,
    /// The length of the next requests whose fetches have been started.
    fetched_length: usize,
    /// A clock reading taken after all of `input` arrived.
    arrival: ClockReading,
    /// For how long the last input had been in the socket at `arrival`.
    pub queue_delay: Duration,
    request_timer: Option<RequestTimer>,
    /// The length of the input that has arrived after the state's `earlier_arrival`.
    later_input_length: usize,
    batch_end: BatchEnd,
    /// The next request arrived before the reply to an earlier one was sent.
    is_inside_pipeline: bool,
    pipeline_end: PipelineEnd,
    /// Since when the next request has been waiting for this node.
    wait_start: Option<Time>,
    /// The time of the last wake-up that [`Self::schedule_read_ahead`] has scheduled.
    read_ahead_time: Time,
    has_read_all_input: bool,
    is_hangup_reported: bool,
}

impl Session {
    /// `waker` must schedule a call of [`Self::advance`]. A tunnel has no `accept_time`, and no user yet.
    pub fn new(
        worker: &'static Worker,
        endpoints: Endpoints,
        accept_time: Option<ClockReading>,
        waker: Waker,
    ) -> Self {
        let node = worker.node;
        let client = node.clients.register(&node.config, &node.client_memory, endpoints, waker);
        worker.statistics.add(Total::AcceptedConnections, 1);
        let mut state = Box::new(SessionState::new(worker, client));
        if let Some(time) = accept_time {
            state.reset_user(time);
        }
        state.expect_retries();
        Self::from_state(state)
    }

    fn from_state(state: Box<SessionState>) -> Self {
        let worker = state.worker;
        Self {
            worker,
            client: state.client.clone(),
            parser: RequestParser::new(get_request_limits(&state)),
            arrival: state.arrival,
            queue_delay: Duration::ZERO,
            request_timer: None,
            later_input_length: usize::MAX,
            memory_account: state.memory_account.clone(),
            state: Some(state),
            operation: None,
            is_delegating: false,
            is_yielding: false,
            is_delegate: false,
            rerouted_command: None,
            awaited_fetch: None,
            replies: ReplyQueue::new(worker),
            received_length: 0,
            sent_bytes: 0,
            output_time: read_time(),
            input: Vec::new(),
            input_offset: 0,
            scanned_length: 0,
            fetched_length: 0,
            batch_end: BatchEnd::InputExhausted,
            is_inside_pipeline: false,
            pipeline_end: PipelineEnd::default(),
            wait_start: None,
            read_ahead_time: Time(0),
            has_read_all_input: false,
            is_hangup_reported: false,
        }
    }

    #[inline]
    fn record_arrival(&mut self, received: &[u8]) -> ClockReading {
        self.arrival = read_clocks();
        if let Some(state) = &mut self.state {
            let is_idle = self.input.is_empty() && self.replies.is_empty();
            state.pipeline.handle_input(is_idle, self.queue_delay, self.arrival.monotonic);
        }
        self.received_length += received.len() as u64;
        self.later_input_length = self.later_input_length.saturating_add(received.len());
        self.client.activity.last_input_ns.set(self.arrival.monotonic.0);
        self.worker.statistics.add(Total::Reads, 1);
        self.worker.statistics.add(Total::InputBytes, received.len());
        self.client.activity.input_bytes.add(received.len() as u64);
        self.client.activity.transferred_bytes.add(received.len() as u64);
        self.arrival
    }

    /// Call at the end of a turn if the socket is empty.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        if let (Some(state), BatchEnd::InputExhausted) = (&mut self.state, self.batch_end) {
            state.pipeline.handle_input_drained();
        }
    }

    /// Takes the bytes just `received`, if any, and executes commands for one time slice.
    pub fn advance(&mut self, received: &[u8]) {
        let now = (!received.is_empty()).then(|| self.record_arrival(received));
        self.replies.start_batch();
        let earlier_length = self.replies.get_unsent_length();
        let was_suspended = self.operation.is_some();
        self.poll_operation();
        // After a reset, the send that ends this turn closes the connection.
        self.is_yielding = was_suspended
            && self.operation.is_none()
            && received.is_empty()
            && !self.input.is_empty()
            && !self.client.is_reset.load(Relaxed);
        self.restore_rerouted_request();
        if self.is_yielding {
            self.client.waker.wake_by_ref();
        } else if self.input.is_empty() {
            let consumed_length = self.execute_batch(received, None, now);
            self.input.extend_from_slice(&received[consumed_length..]);
        } else {
            self.execute_buffered_input(received, now);
        }
        self.report_executed_retry();
        self.withhold_reported_redirects(earlier_length);
        if let Some(state) = &mut self.state {
            self.client.activity.has_watches.store(state.watches.is_some(), Relaxed);
        }
        if self.can_take_messages() {
            self.replies.append_buffer(self.client.take_messages());
        }
        self.replies.release_replies(&self.client);
        self.apply_late_refusals();
        self.client.activity.input_bytes.set(self.get_input_length() as u64);
        self.client.activity.output_bytes.set(self.replies.get_unsent_length() as u64);
    }

    fn execute_buffered_input(&mut self, received: &[u8], now: Option<ClockReading>) {
        let mut input = std::mem::take(&mut self.input);
        let required_length = self.input_offset + self.parser.get_required_length();
        if required_length.max(input.len() + received.len()) > MAX_INLINE_COST.max(input.capacity())
        {
            // Growing by steps would copy a large request. Untouched pages take no memory.
            let length = required_length.max(self.input_offset + self.parser.estimate_length());
            input.reserve((length + READ_AHEAD_BYTES).saturating_sub(input.len()));
        }
        input.extend_from_slice(received);
        if input.len() <= MAX_INLINE_COST {
            self.input_offset += self.execute_batch(&input[self.input_offset..], None, now);
        } else {
            let mut shared = Arc::new(SharedInput {
                bytes: input,
                deallocator: &self.worker.node.slots.deallocator,
            });
            self.input_offset +=
                self.execute_batch(&shared.bytes[self.input_offset..], Some(&shared), now);
            let Some(unshared) = Arc::get_mut(&mut shared) else {
                self.input = shared.bytes[std::mem::take(&mut self.input_offset)..].to_vec();
                return;
            };
            input = std::mem::take(&mut unshared.bytes);
        }
        if self.input_offset * 2 < input.len() {
            self.input = input;
        } else {
            self.input = input[std::mem::take(&mut self.input_offset)..].to_vec();
            self.worker.recycle_buffer(input);
        }
    }

    /// Returns the length of the requests that it consumed.
    #[inline]
    fn execute_batch(
        &mut self,
        input: &[u8],
        shared_input: Option<&Arc<SharedInput>>,
        now: Option<ClockReading>,
    ) -> usize {
        if input.is_empty() {
            self.wait_start = self.wait_start.filter(|_| self.operation.is_some());
            return 0;
        }
        self.discard_abandoned_requests();
        let has_fetched = self.awaited_fetch.is_some();
        if has_fetched && self.poll_fetch().is_pending() {
            return 0;
        }
        if self.client.redirect_deadline.load() != Time(0)
            && let Some(consumed_length) = self.try_redirect_to_self(input)
        {
            return consumed_length;
        }
        let start = Instant::now();
        let now = now.unwrap_or_else(read_clocks);
        let max_cost =
            if self.replies.is_memory_constrained() { UNCHARGED_BYTES } else { MAX_INLINE_COST };
        let mut batch = Batch {
            now,
            arrival: self.arrival,
            command_start: start,
            retained_slot: None,
            input: shared_input.cloned(),
            max_cost,
            has_fetched,
            received_length: (!self.is_delegate).then_some(self.received_length),
            replica_arrival: None,
        };
        let (mut offset, mut request_count, mut parse_error) = (0, 0, None);
        let was_idle = !self.is_inside_pipeline && self.replies.is_empty();
        self.batch_end = loop {
            if offset == input.len() {
                break BatchEnd::InputExhausted;
            }
            let Some(state) = &mut self.state else { break BatchEnd::Interrupted };
            if self.client.is_close_requested()
                || self.replies.is_full()
                || self.replies.is_batch_full()
                || batch.command_start - start >= get_time_slice()
                || (!state.is_authenticated && is_unauthenticated_output_full(&self.replies))
            {
                break BatchEnd::Interrupted;
            }
            if self.scanned_length == 0 && state.is_authenticated && state.replica.is_none() {
                batch.retained_slot = None;
                let mut prefetcher = self.worker.prefetcher.borrow_mut();
                self.scanned_length = prefetcher.scan_requests(&state.node.slots, &input[offset..]);
                prefetcher.finish_lookups(&state.node.slots);
                batch.command_start = Instant::now();
            }
            let request = match self.parser.parse(&input[offset..]) {
                Ok(Some(request)) => request,
                Ok(None) => break BatchEnd::InputExhausted,
                Err(error) => {
                    parse_error = Some(error);
                    break BatchEnd::Interrupted;
                }
            };
            if !batch.has_fetched && state.must_await_retry(&input[offset..]) {
                self.client.wake_after(RETRY_INTERVAL);
                break BatchEnd::Waiting(WaitReason::Retry);
            }
            let mut length = request.length;
            let dispatch = batch.dispatch(
                state,
                &mut self.replies,
                &request.arguments,
                &input[offset + length..],
            );
            drop(request);
            match dispatch {
                Dispatch::Completed => {}
                Dispatch::Wait(reason) => {
                    if matches!(reason, WaitReason::Owner | WaitReason::Retry) {
                        self.client.wake_after(RETRY_INTERVAL);
                    }
                    break BatchEnd::Waiting(reason);
                }
                Dispatch::FetchPending(fetch) => {
                    (state.arrival, state.start_time) = (self.arrival, read_time());
                    batch.retained_slot = None;
                    self.prefetch_pipeline(fetch.slot, &input[offset..], length);
                    let is_pending = fetch.poll_response(&self.client.waker).is_pending();
                    debug_assert!(is_pending, "another task handles responses");
                    self.awaited_fetch = Some(fetch);
                    break BatchEnd::Waiting(WaitReason::Fetch);
                }
                Dispatch::Moved(spec) => {
                    state.reroute = Reroute::Forbidden;
                    let is_first = offset == 0 && !self.is_inside_pipeline;
                    length = self.forward_requests(spec, &input[offset..], length, is_first);
                    batch.command_start = Instant::now();
                }
                Dispatch::ReplicaFallback(spec) => {
                    length = self.forward_replica_reads(spec, &input[offset..], length);
                    batch.command_start = Instant::now();
                }
                Dispatch::Operation(command) => {
                    batch.retained_slot = None;
                    let mut state = self.state.take().expect("no operation is running");
                    self.pipeline_end.withhold_redirect(
                        &state.pipeline,
                        self.arrival.monotonic,
                        now.monotonic,
                    );
                    (state.arrival, state.start_time) = (self.arrival, now.monotonic);
                    if input.len() - offset - length < self.later_input_length {
                        (state.earlier_arrival, self.later_input_length) = (self.arrival, 0);
                    }
                    // A request that was read ahead has waited for its own connection until then.
                    state.send_time = state.send_time.max(self.output_time);
                    state.pipeline_position = state.find_pipeline_position(
                        command.spec,
                        was_idle.then_some(request_count),
                        &input[offset + length..],
                    );
                    state.operation_scope = state.find_scope(command.spec, command.slot);
                    let is_read = command.spec.is_pure_read()
                        && matches!(command.spec.handler, Handler::Data(_));
                    self.replies.order.start_operation(state.operation_scope, is_read);
                    self.memory_account
                        .set_operation_bytes(command.get_size_bytes() + state.get_retained_bytes());
                    let may_reroute = state.reroute != Reroute::Requested
                        && !self.is_delegate
                        && state.may_reroute(&command, now.monotonic);
                    state.reroute = if may_reroute { Reroute::Allowed } else { Reroute::Forbidden };
                    let slot = command.slot;
                    self.operation = Some(operation::start(state, command, now));
                    self.poll_operation();
                    if self.rerouted_command.take().is_some() {
                        continue;
                    }
                    if let Some(slot) = slot.filter(|_| self.operation.is_some()) {
                        self.prefetch_pipeline(slot, &input[offset..], length);
                    }
                    batch.command_start = Instant::now();
                }
            }
            (offset, request_count) = (offset + length, request_count + 1);
            batch.has_fetched = false;
            self.scanned_length = self.scanned_length.saturating_sub(length);
            self.fetched_length = self.fetched_length.saturating_sub(length);
        };
        if let Some(error) = parse_error {
            batch.retained_slot = None;
            offset += self.handle_parse_error(error, &input[offset..], shared_input);
        }
        if let Some(arrival) = batch.replica_arrival {
            let latency = now.monotonic.duration_since(arrival) + self.queue_delay;
            self.worker.node.ownership.follower_ports.record_read_latency(latency);
        }
        self.update_wait_start(offset > 0, now.monotonic);
        self.is_inside_pipeline = offset < input.len()
            && (self.is_inside_pipeline || self.operation.is_some() || !self.replies.is_empty());
        offset
    }

    /// Returns the length that it consumed.
    #[cold]
    fn handle_parse_error(
        &mut self,
        error: ProtocolError,
        input: &[u8],
        shared_input: Option<&Arc<SharedInput>>,
    ) -> usize {
        let result = match error {
            ProtocolError::NotCollected => self.delegate_request(input, shared_input),
            error => Err(error),
        };
        result.unwrap_or_else(|error| {
            self.replies.get_writer(Protocol::Resp2).write_error(format!("ERR {error}"));
            self.worker.statistics.record_error(b"-ERR");
            self.client.request_close();
            0
        })
    }

    /// A failure refuses the slot or closes the connection, which the next dispatch finds.
    fn poll_fetch(&mut self) -> Poll<()> {
        if let (Some(fetch), Some(state)) = (&self.awaited_fetch, &mut self.state) {
            let result = ready!(fetch.poll_response(&self.client.waker));
            // If the slot has left, the dispatch forwards or redirects the request.
            let has_left = result.is_err() && state.node.find_redirect(fetch.slot).is_some();
            let is_deferred = has_left || (result.is_err() && state.must_repeat_fetch());
            _ = state.conclude_fetch(fetch.slot, if is_deferred { Ok(()) } else { result }, true);
        }
        (self.awaited_fetch, self.batch_end) = (None, BatchEnd::Interrupted);
        Poll::Ready(())
    }

    #[inline]
    fn poll_operation(&mut self) {
        if let Some(operation) = &mut self.operation
            && let Poll::Ready(completion) =
                operation.as_mut().poll(&mut Context::from_waker(&self.client.waker))
        {
            self.finish_operation(completion);
        }
    }

    fn finish_operation(&mut self, completion: Completion) {
        let Completion { mut state, mut reply, mut dependency, is_push, rerouted_command } =
            completion;
        self.operation = None;
        state.release_publication(&mut self.replies);
        if state.arrival.monotonic > self.arrival.monotonic {
            self.arrival = state.arrival;
        }
        if self.is_delegating {
            return self.finish_delegation(state, reply);
        }
        if rerouted_command.is_some() {
            self.rerouted_command = rerouted_command;
            self.replies.order.finish_operation(None, false);
            self.worker.recycle_buffer(reply);
            self.memory_account.set_operation_bytes(0);
            self.state = Some(state);
            return self.apply_late_refusals();
        }
        if std::mem::take(&mut state.must_flush_messages) {
            self.replies.append_buffer(self.client.take_messages());
        }
        let scope = state.operation_scope.filter(|&scope| !state.pipeline.is_refused(scope));
        if let Some(error) = self.replies.order.finish_operation(scope, dependency.is_some()) {
            dependency = None;
            reply.clear();
            state.write_rejection(None, &error, &mut ReplyWriter::new(&mut reply, state.protocol));
        }
        let is_suppressed = state.finish_command() && !is_push;
        self.replies.append_reply(reply, dependency, is_suppressed);
        self.memory_account.set_operation_bytes(0);
        self.parser.set_limits(get_request_limits(&state));
        self.state = Some(state);
        self.apply_late_refusals();
    }

    /// Whether the connection must close without sending its remaining output.
    #[inline]
    pub fn is_killed(&self) -> bool {
        self.client.is_killed()
    }

    /// Whether there is memory for more input. Otherwise the session is woken when there is.
    #[inline]
    pub fn poll_input_space(&self) -> bool {
        self.input.len() + self.get_retained_bytes() <= UNCHARGED_BYTES
            || self.memory_account.poll_input_space()
    }

    #[inline]
    fn get_retained_bytes(&self) -> usize {
        self.state.as_ref().map_or(0, |state| state.get_retained_bytes())
    }

    /// Call at the end of each turn, when the output that the socket accepts has been sent.
    #[inline]
    pub fn update_memory_account(&self) {
        let bytes = self.input.len() + self.get_retained_bytes() + self.replies.get_held_length();
        self.memory_account.update(bytes, || {
            let waits_for_node = self.operation.is_some()
                || self.awaited_fetch.is_some()
                || self.replies.has_pending_commits();
            !waits_for_node || !self.get_output().is_empty() || self.client.is_blocked()
        });
    }

    #[inline]
    pub fn accepts_input(&self) -> bool {
        let input_limit = match &self.state {
            _ if self.has_input_ended() => return false,
            _ if self.batch_end == BatchEnd::InputExhausted && self.operation.is_none() => {
                return true;
            }
            Some(state) if !state.is_authenticated => 0,
            // Many clients send a whole pipeline before they read any reply. A waiting client's
            // disconnection arrives only after all of its input.
            _ if self.replies.is_buffer_full()
                || self.has_waited_long()
                || self.client.block_state.load() == BlockState::Blocked =>
            {
                self.worker.node.config.max_request_buffer.as_u64() as usize
            }
            Some(_)
                if !matches!(
                    self.batch_end,
                    BatchEnd::Waiting(
                        WaitReason::Fetch
                            | WaitReason::ReadIndex
                            | WaitReason::SelfRedirect(_)
                            | WaitReason::Retry
                    )
                ) =>
            {
                0
            }
            _ => READ_AHEAD_BYTES,
        };
        self.get_input_length() < input_limit
    }

    /// Whether [`Self::advance`] has more to do even without input or a wake-up.
    #[inline]
    pub fn is_runnable(&self) -> bool {
        if self.can_take_messages() || self.replies.is_deferred_reply_next() {
            return true;
        }
        let has_command = match self.batch_end {
            BatchEnd::Waiting(WaitReason::EarlierRequests) => !self.has_unfinished_requests(),
            BatchEnd::InputExhausted | BatchEnd::Waiting(_) => false,
            BatchEnd::Interrupted => true,
        };
        has_command
            && !self.is_yielding
            && !self.replies.is_full()
            && !self.client.is_close_requested()
            && self.state.as_ref().is_some_and(|state| {
                state.is_authenticated || !is_unauthenticated_output_full(&self.replies)
            })
    }

    #[inline]
    pub fn get_output(&self) -> &[u8] {
        self.replies.get_output()
    }

    /// Records that one system call sent `length` bytes of the output.
    #[inline]
    pub fn consume_output(&mut self, length: usize) {
        self.worker.statistics.add(Total::Writes, 1);
        self.worker.statistics.add(Total::OutputBytes, length);
        self.sent_bytes += length as u64;
        self.output_time = read_time();
        self.client.activity.transferred_bytes.add(length as u64);
        self.replies.consume_output(length);
        self.client.activity.output_bytes.set(self.replies.get_unsent_length() as u64);
    }

    /// Whether ready replies wait for the rest of their batch. The driver limits that delay.
    #[inline]
    pub fn is_coalescing(&self) -> bool {
        self.replies.is_coalescing()
    }

    pub fn stop_coalescing(&mut self) {
        self.replies.stop_coalescing();
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        if !self.has_input_ended() {
            return false;
        }
        let has_commands =
            self.batch_end != BatchEnd::InputExhausted && !self.client.is_close_requested();
        !has_commands && self.operation.is_none() && self.replies.is_empty()
    }

    /// Operations are never cancelled, since a script may be half executed; they notice the closed
    /// connection wherever they can stop.
    pub async fn close(&mut self) {
        self.abandon_undelivered_writes();
        self.client.kill();
        let mut state = match self.operation.take() {
            Some(operation) => operation.await.state,
            None => self.state.take().expect("no operation is running"),
        };
        state.release_publication(&mut self.replies);
        state.end_self_redirects();
        state.abandon_empty_replies();
        state.release_registrations().await;
        self.worker.node.clients.unregister(self.client.id);
        self.worker.recycle_buffer(std::mem::take(&mut self.input));
        self.worker.recycle_buffer(self.client.take_messages());
    }

    #[inline]
    fn can_take_messages(&self) -> bool {
        self.client.has_messages()
            && !self.is_delegating
            && !self.replies.is_buffer_full()
            && !self.client.is_close_requested()
    }

    #[inline]
    fn get_input_length(&self) -> usize {
        self.input.len() - self.input_offset
    }
}

fn is_unauthenticated_output_full(replies: &ReplyQueue) -> bool {
    replies.get_unsent_length() > 16 << 10
}

fn get_request_limits(state: &SessionState) -> Limits {
    let limits = if state.is_authenticated { Limits::DEFAULT } else { Limits::UNAUTHENTICATED };
    // The EXEC of a transaction with such a command is delegated too.
    let has_many_arguments = (state.transaction.as_ref())
        .is_some_and(|transaction| transaction.max_argument_count > MAX_INLINE_ARGUMENT_COUNT);
    Limits {
        max_request_bytes: state.node.config.max_request_buffer.as_u64() as usize,
        max_collected_count: if has_many_arguments { 0 } else { MAX_INLINE_ARGUMENT_COUNT },
        ..limits
    }
}
