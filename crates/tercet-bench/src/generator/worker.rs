//! The event loop of one generator thread.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use tercet_resp::{Value, encode_request};
use tercet_testkit::{ClientStream, SlotOwner};

use super::connection::{Connection, Input, ReplyGroup, State};
use super::recorder::{Interval, Recorder};
use super::router::{Request, Router};
use super::shard::Shard;
use super::{CONTROL_TIMEOUT, LoadConfig, Shared, WaitAof};
use crate::poller::{Poller, Readiness};
use crate::statistics::WRONG_ANSWER;
use crate::workload::{Replies, Round, Routing, Workload};

const TICK_INTERVAL: Duration = Duration::from_millis(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Limits how long reconnecting can delay the send schedule.
const MAX_CONNECTS_PER_TICK: usize = 2;
const TOPOLOGY_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// How long an operation waits for others to fill its pipeline.
const MAX_PIPELINE_WAIT: Duration = Duration::from_millis(20);
const WAITAOF_REQUEST: [&str; 4] = ["WAITAOF", "1", "1", "0"];

/// Returns whether an error with `code` guarantees that the command was not executed.
pub fn is_refusal(code: &str) -> bool {
    matches!(code, "MOVED" | "ASK" | "TRYAGAIN" | "CLUSTERDOWN" | "LOADING")
}

/// Parses `MOVED slot address`.
pub fn parse_redirect(message: &str) -> Option<SlotOwner> {
    let (slot, address) = message.strip_prefix("MOVED ")?.split_once(' ')?;
    let slot = slot.parse().ok()?;
    Some(SlotOwner { slots: slot..=slot, address: address.to_owned() })
}

pub(super) struct Worker<'a, W: Workload> {
    shared: &'a Shared<'a>,
    config: &'a LoadConfig,
    workload: &'a W,
    rng: SmallRng,
    poller: Poller,
    ready: Vec<Readiness>,
    scratch: Vec<u8>,
    router: Router<'a, W::Operation>,
    recorder: Recorder<'a>,
    connections: Vec<Connection<W::Operation>>,
    connections_per_node: usize,
    /// The connection at which the next tick starts, so that every node gets reconnect attempts.
    connect_cursor: usize,
    /// The last command is only for replicas.
    handshake: Vec<Vec<String>>,
    /// The `send_time` and index of the connections whose output is held, earliest first.
    held_connections: VecDeque<(Instant, usize)>,
    /// Operations that were generated and have no outcome yet.
    outstanding_count: usize,
    is_draining: bool,
    was_redirected: bool,
    next_tick_time: Instant,
    next_refresh_time: Instant,
}

impl<'a, W: Workload> Worker<'a, W> {
    pub fn new(
        shared: &'a Shared<'a>,
        workload: &'a W,
        thread_index: usize,
        sender: Sender<(u64, Interval)>,
    ) -> anyhow::Result<Self> {
        let (config, endpoint) = (shared.run.config, shared.run.endpoint);
        let zone = config.client_zones.iter().cycle().nth(thread_index).map(String::as_str);
        let mut router =
            Router::new(endpoint, shared.run.slots.clone(), zone, config.replica_reads);
        router.update_slot_map(&shared.slot_map)?;
        let mut handshake = Vec::new();
        handshake
            .extend(endpoint.password.iter().map(|password| vec!["AUTH".into(), password.clone()]));
        handshake.extend(
            workload
                .get_scripts()
                .into_iter()
                .map(|source| vec!["SCRIPT".into(), "LOAD".into(), source]),
        );
        if W::IS_BULK_LOAD {
            handshake
                .push(["CLIENT", "SETINFO", "LIB-NAME", "tercet-loader"].map(String::from).into());
        }
        handshake.extend([vec!["PING".into()], vec!["READONLY".into()]]);
        Ok(Self {
            shared,
            config,
            workload,
            rng: rand::make_rng(),
            poller: Poller::new(!config.no_busy_poll)?,
            ready: Vec::new(),
            scratch: vec![0; 64 << 10],
            recorder: Recorder::new(shared, sender),
            connections: Vec::new(),
            connections_per_node: config
                .connections
                .get()
                .div_ceil(config.get_thread_count() * router.nodes.len()),
            connect_cursor: 0,
            router,
            handshake,
            held_connections: VecDeque::new(),
            outstanding_count: 0,
            is_draining: false,
            was_redirected: false,
            next_tick_time: Instant::now(),
            next_refresh_time: Instant::now(),
        })
    }

    pub fn run(mut self) {
        self.open_initial_connections();
        self.shared.connected.wait();
        let start_time = *self.shared.run.start_time.get_or_init(|| self.config.get_start_time());
        std::thread::sleep(
            start_time.saturating_duration_since(Instant::now() + self.config.warmup),
        );
        self.recorder.start_time = start_time;
        let end_time = start_time + self.config.get_rounded_duration();
        let thread_count = self.config.get_thread_count() as f64;
        // The second term lets every connection be busy while each node has a partial pipeline queued.
        let depth = self.config.pipeline.get();
        let closed_loop_count =
            self.connections.len() * depth + self.router.nodes.len() * (depth - 1);
        let mut arrival_time = Instant::now();

        while !self.is_draining || self.outstanding_count > 0 {
            let now = Instant::now();
            self.recorder.advance_time(now);
            if now >= self.next_tick_time {
                self.handle_tick(now, MAX_CONNECTS_PER_TICK);
            }
            let mut wake_time = self.next_tick_time;
            if self.config.rate == 0 {
                self.is_draining |= now >= end_time;
                while !self.is_draining && self.outstanding_count < closed_loop_count {
                    self.generate_request(now);
                }
            } else if !self.is_draining {
                while arrival_time <= now.min(end_time) {
                    self.recorder.record_lag(now - arrival_time);
                    self.generate_request(arrival_time);
                    let rate =
                        self.config.get_rate(arrival_time.saturating_duration_since(start_time));
                    let interval_seconds = thread_count / rate * self.rng.sample::<f64, _>(Exp1);
                    arrival_time += Duration::from_secs_f64(interval_seconds);
                }
                self.is_draining |= now >= end_time;
                wake_time = wake_time.min(arrival_time);
            }
            (0..self.router.nodes.len())
                .for_each(|node_index| self.dispatch_requests(node_index, now));
            let send_time = self.send_held_output(now);
            self.poll_connections(send_time.map_or(wake_time, |time| time.min(wake_time)));
        }
        self.recorder.finish();
    }

    fn open_initial_connections(&mut self) {
        self.handle_tick(Instant::now(), usize::MAX);
        let deadline = Instant::now() + CONTROL_TIMEOUT;
        while Instant::now() < deadline
            && self.connections.iter().any(|connection| connection.state == State::Handshaking)
        {
            self.poll_connections(deadline);
        }
    }

    fn generate_request(&mut self, intended_time: Instant) {
        let Some((operation, routing)) = self.workload.generate(&mut self.rng) else {
            self.is_draining = true;
            return;
        };
        self.outstanding_count += 1;
        self.router.enqueue(Request {
            operation: Some(operation),
            routing,
            intended_time,
            retry_count: 0,
            was_refused: false,
        });
    }

    /// Handles timeouts, reconnects, backoff and topology refreshes.
    fn handle_tick(&mut self, now: Instant, mut connect_budget: usize) {
        self.next_tick_time = now + TICK_INTERVAL;
        let connection_count = self.router.nodes.len() * self.connections_per_node;
        for index in self.connections.len()..connection_count {
            self.connections.push(Connection::new(index / self.connections_per_node, now));
        }
        for index in (self.connect_cursor..connection_count).chain(0..self.connect_cursor) {
            let connection = &self.connections[index];
            // A new node's requests must not wait until the pools of other new nodes are full.
            let is_first = index % self.connections_per_node == 0;
            match connection.state {
                _ if connection.deadline > now => {}
                State::Disconnected if is_first || connect_budget > 0 => {
                    if !is_first {
                        connect_budget -= 1;
                        self.connect_cursor = index + 1;
                    }
                    if self.open_connection(index).is_err() {
                        self.close_connection(index, "disconnected");
                    }
                }
                State::Disconnected | State::Idle => {}
                _ => self.close_connection(index, "timeout"),
            }
        }
        self.router.release_delayed(now);
        for request in self.router.remove_expired(now, self.config.get_timeout()) {
            self.fail_request(request, "timeout");
        }
        if now >= self.next_refresh_time
            && (self.was_redirected || self.router.has_request_before(now - 2 * MAX_PIPELINE_WAIT))
        {
            self.request_topology(now);
        }
    }

    fn open_connection(&mut self, index: usize) -> io::Result<()> {
        let command_count = self.count_handshake_commands(index);
        let connection = &mut self.connections[index];
        let node = &self.router.nodes[connection.node_index];
        let mut stream = TcpStream::connect(node.socket_address)?;
        stream.set_nodelay(true)?;
        if node.is_remote {
            let traffic = &self.shared.run.zone_traffic;
            connection.counted_socket = Some(traffic.add_socket(&stream, "Clients")?);
        }
        self.poller.register(&mut stream, index)?;
        connection.stream = Some(ClientStream::new(stream, self.shared.run.endpoint.tls.as_ref()));
        self.handshake[..command_count]
            .iter()
            .for_each(|arguments| encode_request(&mut connection.output, arguments));
        self.start_exchange(index, State::Handshaking, Instant::now() + CONTROL_TIMEOUT);
        Ok(())
    }

    fn count_handshake_commands(&self, index: usize) -> usize {
        let node = &self.router.nodes[self.connections[index].node_index];
        self.handshake.len() - usize::from(!node.is_replica)
    }

    /// The whole round trip precedes the request, so that an acknowledgement is seen at once and
    /// the check for stale reads stays strict.
    fn hold_remote_output(&mut self, index: usize, now: Instant) {
        let (connection, round_trip) =
            (&mut self.connections[index], self.config.client_round_trip);
        if !round_trip.is_zero() && self.router.nodes[connection.node_index].is_remote {
            self.held_connections
                .push_back((*connection.send_time.insert(now + round_trip), index));
        }
    }

    /// Returns when more is due.
    fn send_held_output(&mut self, now: Instant) -> Option<Instant> {
        while let Some((time, index)) = self.held_connections.pop_front_if(|held| held.0 <= now) {
            let connection = &mut self.connections[index];
            if connection.send_time.take_if(|send_time| *send_time == time).is_some()
                && connection.flush().is_err()
            {
                self.close_connection(index, "disconnected");
            }
        }
        self.held_connections.front().map(|held| held.0)
    }

    /// Fails the connection's requests. Their outcome is unknown, so none is sent again.
    fn close_connection(&mut self, index: usize, cause: &str) {
        let node_index = self.connections[index].node_index;
        let replacement = Connection::new(node_index, Instant::now() + RECONNECT_DELAY);
        let connection = std::mem::replace(&mut self.connections[index], replacement);
        let node = &mut self.router.nodes[node_index];
        node.idle_connections.retain(|&idle_index| idle_index != index);
        node.retrying_connection_count -= usize::from(connection.is_carrying_retries);
        let in_flight = connection.in_flight.into_iter().map(|(request, _)| request);
        for request in in_flight.chain(connection.unsynced).chain(connection.continuation) {
            self.fail_request(request, cause);
        }
    }

    fn request_topology(&mut self, now: Instant) {
        let node_count = self.router.nodes.len();
        let offset = self.rng.random_range(0..node_count);
        let take_idle = |index: usize| {
            self.router.nodes[(offset + index) % node_count].idle_connections.pop_front()
        };
        if let Some(index) = (0..node_count).find_map(take_idle) {
            self.was_redirected = false;
            self.next_refresh_time = now + TOPOLOGY_REFRESH_INTERVAL;
            encode_request(&mut self.connections[index].output, &["CLUSTER", "SLOTS"]);
            self.start_exchange(index, State::ReadingTopology, now + self.config.get_timeout());
        }
    }

    fn start_exchange(&mut self, index: usize, state: State, deadline: Instant) {
        let connection = &mut self.connections[index];
        (connection.state, connection.deadline) = (state, deadline);
        if connection.flush().is_err() {
            self.close_connection(index, "disconnected");
        }
    }

    fn dispatch_requests(&mut self, node_index: usize, now: Instant) {
        loop {
            let node = &mut self.router.nodes[node_index];
            let Some(&index) = node.idle_connections.front() else { return };
            let is_retry = !node.retry_queue.is_empty()
                && node.retrying_connection_count * 100
                    < self.connections_per_node * self.config.retry_percent.get();
            let is_due = |request: &Request<_>| {
                self.is_draining || request.intended_time + MAX_PIPELINE_WAIT <= now
            };
            if !is_retry
                && node.queue.len() < self.config.pipeline.get()
                && !node.queue.front().is_some_and(is_due)
            {
                return;
            }
            node.idle_connections.pop_front();
            node.retrying_connection_count += usize::from(is_retry);
            self.connections[index].is_carrying_retries = is_retry;
            self.encode_pipeline(index);
            self.hold_remote_output(index, now);
            self.start_exchange(index, State::Executing, now + self.config.get_timeout());
        }
    }

    fn encode_pipeline(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let node = &mut self.router.nodes[connection.node_index];
        let queue =
            if connection.is_carrying_retries { &mut node.retry_queue } else { &mut node.queue };
        let mut has_write = false;
        while connection.in_flight.len() < self.config.pipeline.get() {
            let Some(request) = connection.continuation.take().or_else(|| queue.pop_front()) else {
                break;
            };
            let Routing { slot, is_write, round } = request.routing;
            let reply_count = match &request.operation {
                Some(operation) => self.workload.encode(operation, round, &mut connection.output),
                None => {
                    self.workload.encode_probe(slot, &mut connection.output);
                    1
                }
            };
            connection.in_flight.push_back((request, reply_count));
            // Another operation's EXEC would cancel this one's WATCH.
            if round == Round::First {
                break;
            }
            has_write |= is_write;
        }
        connection.needs_sync = has_write && self.config.waitaof.is_some();
        if has_write && self.config.waitaof == Some(WaitAof::Pipelined) {
            encode_request(&mut connection.output, &WAITAOF_REQUEST);
        }
    }

    fn poll_connections(&mut self, deadline: Instant) {
        let mut ready = std::mem::take(&mut self.ready);
        self.poller.wait(deadline, &mut ready);
        for Readiness { token: index, is_closed } in ready.drain(..) {
            // Replies that precede an end of file are valid.
            let read_result = self.connections[index].fill_input(&mut self.scratch, is_closed);
            let mut input = std::mem::take(&mut self.connections[index].input);
            let result = self.handle_input(index, &mut input, Instant::now());
            input.clear_if_consumed();
            self.connections[index].input = input;
            if let Err(error) = &result {
                self.recorder.record_error_sample(|| error.to_string());
            }
            if result.and(read_result).and_then(|()| self.connections[index].flush()).is_err() {
                self.close_connection(index, "disconnected");
            }
        }
        self.ready = ready;
    }

    fn handle_input(&mut self, index: usize, input: &mut Input, now: Instant) -> io::Result<()> {
        loop {
            let reply_count = match self.connections[index].state {
                State::Handshaking => self.count_handshake_commands(index),
                State::Executing => self.connections[index].in_flight[0].1,
                _ => 1,
            };
            let connection = &mut self.connections[index];
            let Some(group) = input.take_replies(reply_count)? else { return Ok(()) };
            let bytes = &input.bytes[group.bytes.clone()];
            match connection.state {
                State::Executing => {
                    let (request, _) =
                        connection.in_flight.pop_front().expect("a request is in flight");
                    self.handle_replies(index, request, &input.bytes, group, now);
                }
                State::ReadingTopology => self.handle_topology(bytes),
                State::Handshaking if group.first_error.is_none() => {}
                State::Syncing if check_waitaof_reply(bytes).is_some() => {
                    for request in connection.unsynced.drain(..) {
                        self.outstanding_count -= 1;
                        self.recorder.record_success(&request, now);
                    }
                }
                state => {
                    let reply = format_excerpt(bytes);
                    return Err(io::Error::other(format!(
                        "unexpected reply in state {state:?}: {reply}"
                    )));
                }
            }
            if self.connections[index].in_flight.is_empty() {
                self.finish_exchange(index, now);
            }
        }
    }

    fn finish_exchange(&mut self, index: usize, now: Instant) {
        let connection = &mut self.connections[index];
        if std::mem::take(&mut connection.needs_sync) {
            connection.state = State::Syncing;
            if self.config.waitaof == Some(WaitAof::Separate) {
                encode_request(&mut connection.output, &WAITAOF_REQUEST);
            }
        } else if connection.continuation.is_some() {
            (connection.state, connection.deadline) =
                (State::Executing, now + self.config.get_timeout());
            self.encode_pipeline(index);
            self.hold_remote_output(index, now);
        } else {
            connection.state = State::Idle;
            let node = &mut self.router.nodes[connection.node_index];
            node.retrying_connection_count -=
                usize::from(std::mem::take(&mut connection.is_carrying_retries));
            node.idle_connections.push_back(index);
        }
    }

    fn handle_topology(&mut self, reply: &[u8]) {
        let Ok(Some((reply, _))) = Value::parse(reply) else { return };
        let slot_map = Shard::parse_all(&reply).unwrap_or_default();
        if let Err(error) = self.router.update_slot_map(&slot_map) {
            self.recorder.record_error_sample(|| error.to_string());
        }
    }

    fn handle_replies(
        &mut self,
        index: usize,
        mut request: Request<W::Operation>,
        input: &[u8],
        group: ReplyGroup,
        now: Instant,
    ) {
        let routing = request.routing;
        let send_time = self.connections[index].deadline - self.config.get_timeout();
        self.recorder.record_round_trip(routing, now - send_time);
        if let Some(range) = group.first_error {
            let may_have_written =
                routing.is_write && routing.round != Round::First && !group.is_last_reply_error;
            return self.handle_error(
                request,
                &String::from_utf8_lossy(&input[range]),
                may_have_written,
                now,
            );
        }
        let Some(operation) = &mut request.operation else {
            return self.recorder.record_probe_success(routing.slot, request.intended_time, now);
        };
        let bytes = &input[group.bytes];
        let connection = &mut self.connections[index];
        if self.workload.check(operation, routing.round, &mut Replies::new(bytes)).is_none() {
            self.recorder.record_error_sample(|| {
                format!("wrong answer to {operation:?}: {}", format_excerpt(bytes))
            });
            self.fail_request(request, WRONG_ANSWER);
        } else if routing.round == Round::First {
            request.routing.round = Round::Second;
            connection.continuation = Some(request);
        } else if routing.is_write && connection.needs_sync {
            connection.unsynced.push(request);
        } else {
            if !routing.is_write && !self.config.client_zones.is_empty() {
                let route = self.router.nodes[connection.node_index].get_read_route();
                self.recorder.record_read_route(route, now - request.intended_time);
            }
            self.outstanding_count -= 1;
            self.recorder.record_success(&request, now);
        }
    }

    fn handle_error(
        &mut self,
        mut request: Request<W::Operation>,
        message: &str,
        may_have_written: bool,
        now: Instant,
    ) {
        let code = message.split(' ').next().unwrap_or_default();
        if may_have_written || !is_refusal(code) {
            self.recorder.record_error_sample(|| {
                format!("{:?} failed: {}", request.operation, format_excerpt(message.as_bytes()))
            });
            return self.fail_request(request, code);
        }
        if let Some(owner) = parse_redirect(message) {
            self.was_redirected = true;
            if let Err(error) = self.router.set_owner(owner) {
                self.recorder.record_error_sample(|| error.to_string());
            }
        }
        if request.operation.is_some() {
            self.recorder.record_retry(request.routing.slot, code);
        }
        request.was_refused |= matches!(code, "TRYAGAIN" | "CLUSTERDOWN");
        if request.routing.round == Round::Second {
            request.routing.round = Round::First;
        }
        self.router.schedule_retry(request, now);
    }

    /// Records the failure, and makes sure that a probe is outstanding for the request's slot.
    fn fail_request(&mut self, mut request: Request<W::Operation>, cause: &str) {
        if request.operation.take().is_some() {
            self.outstanding_count -= 1;
            if !self.recorder.record_failure(request.routing, request.intended_time, cause)
 // In a surge every slot has failures, and its probes would take the place of the load.
 || self.config.surge.is_some()
            {
                return;
            }
            request.routing = Routing::new(request.routing.slot, false);
        }
        self.router.schedule_retry(request, Instant::now());
    }
}

/// Succeeds if the primary and at least one replica have synced.
fn check_waitaof_reply(reply: &[u8]) -> Option<()> {
    let mut replies = Replies::new(reply);
    replies.expect_array(2)?;
    (replies.read_integer()? == 1 && replies.read_integer()? >= 1).then_some(())
}

fn format_excerpt(bytes: &[u8]) -> String {
    bytes[..bytes.len().min(120)].escape_ascii().to_string()
}
