//! A client library, with its callers and connections.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tercet_log::Time;

use crate::cluster::{Cluster, NODE_COUNT, NodeIndex, SLOT_COUNT};
use crate::library::{LETTUCE_6, Notification, RetryRule, Span};
use crate::request::{Input, Output, Reply, Request, RequestId};
use crate::scenario::{Safeguard, Scenario};
use crate::session::Session;
use crate::workload::Callers;

const LATENCY: Duration = Duration::from_millis(1);
const NOTIFICATION_DELAY: Duration = Duration::from_millis(20);
/// ioredis closes the connection to a silent node this long after it has left the map.
const DISCONNECT_DELAY: Duration = Duration::from_secs(2);
const MAX_SEND_COUNT: usize = 5;
const MAX_SCATTERED_SEND_COUNT: usize = 16;
const SCATTER_DELAY: Duration = Duration::from_millis(100);

/// A request of a pipeline, and its latest attempt.
#[derive(Debug)]
pub struct Entry {
    pub request: Request,
    pub reply: Option<Reply>,
    pub node: NodeIndex,
    /// The same for the requests that were sent together.
    pub attempt_number: usize,
    pub send_count: usize,
    pub send_time: Time,
    /// Some attempt had no reply, so a later error does not prove that it took no effect.
    pub was_unanswered: bool,
    /// It was refused although no fault had been active since it was sent.
    pub had_stale_refusal: bool,
}

/// A command or pipeline, until the application has its result.
struct Call {
    entries: Vec<Entry>,
    attempt_count: usize,
    /// The indexes of the entries that are sent at `send_time`.
    retries: Vec<usize>,
    send_time: Time,
    /// Set if it must use this node's connection.
    node: Option<NodeIndex>,
}

struct Connection {
    session: Session,
    /// With the times of their arrival.
    inputs: VecDeque<(Time, Input)>,
    outputs: VecDeque<(Time, Output)>,
    unanswered_requests: VecDeque<Request>,
    close_time: Option<Time>,
    is_used: bool,
    /// No request is written before this time.
    handshake_end: Time,
    /// When a busy event loop gets to the input that has arrived.
    read_time: Option<Time>,
}

impl Connection {
    fn new(scenario: Scenario, node: NodeIndex, now: Time) -> Self {
        let (inputs, outputs, unanswered_requests) = Default::default();
        let session = Session::new(scenario, node, now);
        let (close_time, read_time, is_used, handshake_end) = Default::default();
        Self {
            session,
            inputs,
            outputs,
            unanswered_requests,
            close_time,
            is_used,
            handshake_end,
            read_time,
        }
    }
}

fn draw_handshake_end(scenario: Scenario, cluster: &mut Cluster) -> Option<Time> {
    (scenario.max_handshake_ms > 0).then(|| cluster.draw_time(scenario.max_handshake_ms))
}

/// A caller, which is 0 if they share their connections, and a node.
type ConnectionKey = (usize, NodeIndex);

pub struct Client {
    scenario: Scenario,
    callers: Callers,
    /// By the ID of their first request.
    calls: BTreeMap<RequestId, Call>,
    connections: BTreeMap<ConnectionKey, Connection>,
    owners: Vec<NodeIndex>,
    known_version: u64,
    /// When the pending request for the map reaches its node.
    map_request_time: Option<Time>,
    /// It is still in the map, but has closed an idle connection.
    dropped_node: Option<NodeIndex>,
    /// Requests that are sent to a random node at these times.
    scattered_retries: VecDeque<(Time, Request)>,
    /// Requests that are sent when these nodes have returned.
    replays: VecDeque<(NodeIndex, Request)>,
    /// The calls as the application has seen them.
    pub finished_calls: Vec<Vec<Entry>>,
}

impl Client {
    pub fn new(scenario: Scenario, cluster: &Cluster) -> Self {
        let make_connection = |node| ((0, node), Connection::new(scenario, node, cluster.now));
        Self {
            scenario,
            callers: Callers::new(scenario, cluster.now),
            calls: BTreeMap::new(),
            connections: (0..NODE_COUNT)
                .filter(|_| scenario.is_idle)
                .map(make_connection)
                .collect(),
            owners: (0..SLOT_COUNT).map(|slot| cluster.get_owner(slot)).collect(),
            known_version: 0,
            map_request_time: None,
            dropped_node: None,
            scattered_retries: VecDeque::new(),
            replays: VecDeque::new(),
            finished_calls: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn advance(&mut self, cluster: &mut Cluster, may_start: bool) {
        let now = cluster.now;
        self.follow_notification(cluster);
        self.poll_map_request(cluster);
        for key in Vec::from_iter(self.connections.keys().copied()) {
            self.advance_connection(cluster, key);
        }
        if self.scenario.connects_lazily && self.dropped_node.is_some() && self.calls.is_empty() {
            self.connections.retain(|_, connection| connection.is_used);
        }
        while let Some((node, request)) =
            self.replays.pop_front_if(|entry| !cluster.is_down(entry.0))
        {
            self.send_request(cluster, node, request, Duration::ZERO, false);
        }
        while let Some((_, request)) = self.scattered_retries.pop_front_if(|entry| entry.0 <= now) {
            // A map that is loaded after the takeover lacks the failed node.
            let nodes = (0..NODE_COUNT)
                .filter(|&node| !(cluster.has_failed(node) && cluster.are_slots_healthy()));
            let node = *Vec::from_iter(nodes).choose(&mut cluster.generator).unwrap();
            self.send_request(cluster, node, request, Duration::ZERO, false);
        }
        while may_start
            && let Some((requests, node)) = self.callers.start_call(cluster, &self.owners)
        {
            let make_entry = |request| Entry {
                request,
                reply: None,
                node: 0,
                attempt_number: 0,
                send_count: 0,
                send_time: now,
                was_unanswered: false,
                had_stale_refusal: false,
            };
            let (id, retries) = (requests[0].id, (0..requests.len()).collect());
            let entries = requests.into_iter().map(make_entry).collect();
            self.calls
                .insert(id, Call { entries, attempt_count: 0, retries, send_time: now, node });
        }
        let due_calls =
            self.calls.iter().filter(|(_, call)| !call.retries.is_empty() && now >= call.send_time);
        for id in Vec::from_iter(due_calls.map(|entry| *entry.0)) {
            self.send_retries(cluster, id);
        }
    }

    fn follow_notification(&mut self, cluster: &Cluster) {
        let notified_version = match self.scenario.library.notification {
            Notification::None => 0,
            Notification::Takeovers => cluster.takeover_version,
            Notification::AllMoves => cluster.topology_version,
        };
        if notified_version > self.known_version
            && cluster.now >= cluster.topology_time + NOTIFICATION_DELAY
        {
            self.reload_map(cluster);
            for (&(_, node), connection) in &mut self.connections {
                if cluster.is_paused(node)
                    && self.scenario.library.rule == RetryRule::EachOnRandomNode
                {
                    connection.close_time.get_or_insert(cluster.now + DISCONNECT_DELAY);
                }
            }
        }
    }

    fn poll_map_request(&mut self, cluster: &mut Cluster) {
        let (now, scenario) = (cluster.now, self.scenario);
        let is_answered = |&mut arrival: &mut Time| {
            now >= arrival
                && (cluster.listed_owners.find_delay(&scenario.profile, arrival, now).is_none()
                    || scenario.removed_safeguard == Some(Safeguard::MapHold))
        };
        if self.map_request_time.take_if(is_answered).is_none() {
            return;
        }
        self.reload_map(cluster);
        let dropped_connections = self.connections.extract_if(.., |(_, node), connection| {
            !self.owners.contains(node)
                && (now < connection.handshake_end || connection.unanswered_requests.is_empty())
        });
        for (_, connection) in Vec::from_iter(dropped_connections) {
            for request in connection.unanswered_requests {
                self.handle_reply(cluster, request, Reply::Closed);
            }
        }
    }

    fn advance_connection(&mut self, cluster: &mut Cluster, key: ConnectionKey) {
        let (now, node, connection) = (cluster.now, key.1, self.connections.get_mut(&key).unwrap());
        if cluster.is_overloaded
            && connection.session.is_idle()
            && connection.inputs.front().is_some_and(|entry| entry.0 <= now)
        {
            connection.read_time.get_or_insert_with(|| cluster.draw_time(150));
        }
        connection.read_time.take_if(|&mut time| time <= now);
        if cluster.is_paused(node) {
            let timeout_time = self.scenario.client_timeout.map(|timeout| now + timeout);
            connection.close_time = connection.close_time.or(timeout_time);
        } else if connection.read_time.is_none() {
            let received =
                std::iter::from_fn(|| connection.inputs.pop_front_if(|entry| entry.0 <= now));
            let (arrivals, received): (Vec<_>, Vec<_>) = received.unzip();
            connection.session.queue_delay = now.duration_since(*arrivals.last().unwrap_or(&now));
            let outputs = connection.session.run_turn(cluster, &received);
            connection.outputs.extend(outputs.into_iter().map(|output| (now + LATENCY, output)));
            connection.close_time = None;
        }
        let outputs =
            std::iter::from_fn(|| connection.outputs.pop_front_if(|entry| entry.0 <= now));
        let (mut replies, mut is_closed) =
            (Vec::new(), connection.close_time.is_some_and(|time| now >= time));
        for (_, output) in outputs {
            cluster.add_trace(|| format!("from node {node}: {output:?}"));
            match output {
                Output::Reply(request, reply) => {
                    assert_eq!(connection.unanswered_requests.pop_front(), Some(request));
                    replies.push((request, reply));
                }
                Output::MoveReport(slot, node) => self.owners[usize::from(slot)] = node,
                Output::Close => is_closed = true,
            }
        }
        if self.scenario.library.rule == RetryRule::UnansweredBeforeRedirected
            && replies.iter().any(|entry| entry.1.find_redirect().is_some())
            && (0..SLOT_COUNT).all(|slot| cluster.get_owner(slot) != node)
        {
            for request in self.connections.remove(&key).unwrap().unanswered_requests {
                self.send_request(
                    cluster,
                    cluster.get_owner(request.slot),
                    request,
                    Duration::ZERO,
                    false,
                );
            }
        }
        for (request, reply) in replies {
            self.handle_reply(cluster, request, reply);
        }
        if let Some(connection) = is_closed.then(|| self.connections.remove(&key)).flatten() {
            match self.scenario.is_idle {
                true => self.dropped_node = Some(node),
                false => self.reload_map(cluster),
            }
            self.callers.handle_close(key);
            let has_crashed = cluster.connection_losses[node].is_some() && cluster.is_down(node);
            for request in connection.unanswered_requests {
                match self.scenario.library.replays_requests && has_crashed {
                    true => self.keep_for_replay(node, request),
                    false => self.handle_reply(cluster, request, Reply::Closed),
                }
            }
        }
    }

    fn keep_for_replay(&mut self, node: NodeIndex, request: Request) {
        let (&id, call) = self.calls.range_mut(..=request.id).next_back().unwrap();
        call.entries[request.id - id].was_unanswered = true;
        self.replays.push_back((node, request));
    }

    /// Splits the requests into up to three segments at random, between which no other caller writes.
    fn send_retries(&mut self, cluster: &mut Cluster, id: RequestId) {
        let call = self.calls.get_mut(&id).unwrap();
        let indexes = std::mem::take(&mut call.retries);
        call.attempt_count += 1;
        let first_slot = call.entries[indexes[0]].request.slot;
        let redirect = call.entries.iter().find_map(|entry| entry.reply.as_ref()?.find_redirect());
        let library = self.scenario.library;
        let attempts = Vec::from_iter(indexes.into_iter().map(|index| {
            let entry = &mut call.entries[index];
            let reply = entry.reply.take();
            let own_redirect = reply.as_ref().and_then(Reply::find_redirect);
            entry.node = call.node.unwrap_or(match (library.span, own_redirect, redirect) {
                (Span::AllNodes, Some((_, node)), _) => node,
                (Span::AllNodes, None, _) => self.owners[usize::from(entry.request.slot)],
                (_, _, Some((_, node))) => node,
                _ => self.owners[usize::from(first_slot)],
            });
            (entry.attempt_number, entry.send_count) = (call.attempt_count, entry.send_count + 1);
            entry.send_time = cluster.now;
            (entry.node, library.make_retry(entry.request, reply.as_ref()))
        }));
        // One gap between two requests, and one inside a request.
        let mut unused_gaps = [true; 2];
        for (index, (node, request)) in attempts.into_iter().enumerate() {
            let is_fragmented = cluster.generator.random_bool(0.2);
            let is_split = index > 0
                && cluster.generator.random_bool(0.25)
                && std::mem::take(&mut unused_gaps[usize::from(is_fragmented)]);
            let is_fragmented = is_split && is_fragmented;
            let max_gap_ms =
                self.scenario.max_gap_ms * if is_fragmented { 5 } else { is_split.into() };
            let gap = cluster.draw_time(max_gap_ms).duration_since(cluster.now);
            let node = self.find_connected_node(cluster, node);
            self.send_request(cluster, node, request, gap, is_fragmented);
        }
    }

    /// A library that retries on random nodes also picks one in place of a node that has closed.
    fn find_connected_node(&self, cluster: &mut Cluster, node: NodeIndex) -> NodeIndex {
        match self.dropped_node {
            Some(dropped_node) if dropped_node == node => {
                (node + cluster.generator.random_range(1..NODE_COUNT)) % NODE_COUNT
            }
            _ => node,
        }
    }

    /// `gap` precedes the request, or if `is_fragmented`, its last bytes.
    fn send_request(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        request: Request,
        gap: Duration,
        is_fragmented: bool,
    ) {
        let (now, key) = (cluster.now, (self.scenario.library.find_pool(request.caller), node));
        let connect = || Connection {
            handshake_end: draw_handshake_end(self.scenario, cluster).unwrap_or(now),
            ..Connection::new(self.scenario, node, now)
        };
        let connection = self.connections.entry(key).or_insert_with(connect);
        connection.is_used = true;
        let previous_arrival =
            connection.inputs.back().map_or(connection.handshake_end, |entry| entry.0);
        if is_fragmented {
            cluster.record_event("partial request");
            connection.inputs.push_back((previous_arrival.max(now + LATENCY), Input::Fragment));
        }
        let arrival = previous_arrival.max(now + LATENCY) + gap;
        connection.inputs.push_back((arrival, Input::Request(request)));
        connection.unanswered_requests.push_back(request);
        let delay = arrival.duration_since(now);
        cluster.add_trace(|| format!("to node {node} in {delay:?}, {is_fragmented}: {request:?}"));
    }

    fn may_update_map(&self, cluster: &Cluster) -> bool {
        !self.scenario.keeps_stale_map || (0..NODE_COUNT).all(|node| !cluster.is_down(node))
    }

    fn reload_map(&mut self, cluster: &Cluster) {
        if !self.may_update_map(cluster) {
            return;
        }
        self.owners = (0..SLOT_COUNT).map(|slot| cluster.get_owner(slot)).collect();
        (self.known_version, self.dropped_node) = (cluster.topology_version, None);
    }

    fn handle_reply(&mut self, cluster: &mut Cluster, request: Request, reply: Reply) {
        let (library, redirect) = (self.scenario.library, reply.find_redirect());
        if let Some((slot, node)) = redirect.filter(|_| self.may_update_map(cluster)) {
            self.owners[usize::from(slot)] = node;
        }
        if redirect.is_some() && self.dropped_node.is_some() {
            self.reload_map(cluster);
        }
        if redirect.is_some() && self.map_request_time.is_none() {
            self.map_request_time = draw_handshake_end(self.scenario, cluster);
        }
        // Lettuce's adaptive refresh has a rate limit.
        let is_self_redirect = redirect.is_some_and(|(slot, node)| cluster.get_owner(slot) != node);
        if is_self_redirect
            && library.label == LETTUCE_6.label
            && cluster.generator.random_bool(0.5)
        {
            self.reload_map(cluster);
        }
        let (&id, call) = self.calls.range_mut(..=request.id).next_back().unwrap();
        let entry = &mut call.entries[request.id - id];
        entry.was_unanswered |= reply == Reply::Closed;
        entry.had_stale_refusal |= reply.has_code(&["TRYAGAIN", "CLUSTERDOWN", "BUSY"])
            && entry.send_time > cluster.fault_time;
        let may_retry = call.node.is_none();
        let is_scattered = library.rule == RetryRule::EachOnRandomNode
            && entry.send_count < MAX_SCATTERED_SEND_COUNT;
        let follows_redirect = is_scattered || library.follows_redirect_at_once(entry.send_count);
        let retry = library.make_retry(request, Some(&reply));
        if let Some((_, node)) = redirect.filter(|_| may_retry && follows_redirect) {
            (entry.send_count, entry.node) = (entry.send_count + 1, node);
            return self.send_request(cluster, node, retry, Duration::ZERO, false);
        }
        if is_scattered
            && may_retry
            && (reply == Reply::Closed || reply.has_code(&["TRYAGAIN", "CLUSTERDOWN"]))
        {
            entry.send_count += 1;
            return self.scattered_retries.push_back((cluster.now + SCATTER_DELAY, retry));
        }
        entry.reply = Some(reply);
        if call.entries.iter().any(|entry| entry.reply.is_none()) {
            return;
        }
        call.retries = library.rule.select_retries(&call.entries);
        let max_milliseconds =
            if cluster.generator.random_bool(0.6) { 0 } else { self.scenario.max_delay_ms };
        call.send_time = cluster.draw_time(max_milliseconds);
        if call.retries.is_empty()
            || !may_retry
            || call.retries.iter().any(|&index| call.entries[index].send_count >= MAX_SEND_COUNT)
        {
            let call = self.calls.remove(&id).unwrap();
            self.callers.finish_call(&call.entries, call.send_time);
            self.finished_calls.push(call.entries);
        }
    }
}
