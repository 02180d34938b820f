//! A client whose callers each send one pipeline after another, and its connections.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tercet_log::Time;

use crate::Scenario;
use crate::cluster::{Cluster, NODE_COUNT, NodeIndex, SLOT_COUNT};
use crate::library::{RetryRule, Span};
use crate::request::{Command, Output, Reply, Request, RequestId};
use crate::session::{Coverage, Session};

const LATENCY: Duration = Duration::from_millis(1);
const CALLER_COUNT: usize = 2;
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
    /// Some attempt had no reply, so a later error does not prove that it took no effect.
    pub was_unanswered: bool,
}

#[derive(Default)]
struct Caller {
    entries: Vec<Entry>,
    attempt_count: usize,
    retries: Vec<usize>,
    /// It sends `retries`, or a new pipeline, at this time.
    send_time: Time,
}

struct Connection {
    session: Session,
    /// With the times of their arrival.
    requests: VecDeque<(Time, Request)>,
    outputs: VecDeque<(Time, Output)>,
    unanswered_requests: VecDeque<Request>,
}

pub struct Client {
    scenario: Scenario,
    callers: [Caller; CALLER_COUNT],
    /// One for each node, and unless they are shared, for each caller.
    connections: [Option<Connection>; NODE_COUNT * CALLER_COUNT],
    owners: Vec<NodeIndex>,
    next_id: RequestId,
    /// Requests that are sent to a random node at these times.
    scattered_retries: VecDeque<(Time, Request)>,
    /// The pipelines as the application has seen them.
    pub finished_pipelines: Vec<Vec<Entry>>,
    pub trace: Option<Vec<String>>,
}

impl Client {
    pub fn new(scenario: Scenario, cluster: &Cluster) -> Self {
        Self {
            scenario,
            callers: Default::default(),
            connections: Default::default(),
            owners: (0..SLOT_COUNT).map(|slot| cluster.get_owner(slot)).collect(),
            next_id: 0,
            scattered_retries: VecDeque::new(),
            finished_pipelines: Vec::new(),
            trace: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.callers.iter().all(|caller| caller.entries.is_empty())
    }

    pub fn advance(&mut self, cluster: &mut Cluster, coverage: &mut Coverage, may_start: bool) {
        let now = cluster.now;
        for index in 0..self.connections.len() {
            let Some(connection) = &mut self.connections[index] else { continue };
            let has_arrived = |entry: &mut (Time, Request)| entry.0 <= now;
            let received = std::iter::from_fn(|| connection.requests.pop_front_if(has_arrived));
            let received = Vec::from_iter(received.map(|entry| entry.1));
            let outputs = connection.session.run_turn(cluster, coverage, &received);
            connection.outputs.extend(outputs.into_iter().map(|output| (now + LATENCY, output)));
            while let Some(connection) = &mut self.connections[index]
                && let Some((_, output)) = connection.outputs.pop_front_if(|entry| entry.0 <= now)
            {
                self.handle_output(cluster, index, output);
            }
        }
        while let Some((_, request)) = self.scattered_retries.pop_front_if(|entry| entry.0 <= now) {
            // A map that is loaded after the takeover lacks the failed node.
            let nodes =
                (0..NODE_COUNT).filter(|&node| !(cluster.is_down(node) && cluster.is_healthy()));
            let node = *Vec::from_iter(nodes).choose(&mut cluster.generator).unwrap();
            self.send_request(now, node, request, Duration::ZERO);
        }
        for index in 0..CALLER_COUNT {
            let caller = &mut self.callers[index];
            if now < caller.send_time {
                continue;
            }
            if caller.entries.is_empty() && may_start {
                self.start_pipeline(cluster, index);
            }
            let retries = std::mem::take(&mut self.callers[index].retries);
            self.send_requests(cluster, index, &retries);
        }
    }

    fn record_event(&mut self, now: Time, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{} {}", now.0 / 1_000_000, describe()));
        }
    }

    fn start_pipeline(&mut self, cluster: &mut Cluster, caller: usize) {
        use Command::*;
        let generator = &mut cluster.generator;
        let first_slot = generator.random_range(0..SLOT_COUNT);
        let span =
            if generator.random_bool(0.3) { Span::OneSlot } else { self.scenario.library.span };
        let slots = Vec::from_iter((0..SLOT_COUNT).filter(|&slot| match span {
            Span::OneSlot => slot == first_slot,
            Span::OneNode => self.owners[usize::from(slot)] == self.owners[usize::from(first_slot)],
            Span::AllNodes => true,
        }));
        let commands = [(Read, 8), (LargeRead, 3), (Write, 12), (BlockingWrite, 1)];
        let mut commands = Vec::from_iter(
            (0..generator.random_range(1..=6))
                .map(|_| commands.choose_weighted(generator, |entry| entry.1).unwrap().0),
        );
        if span == Span::OneSlot && self.scenario.publishes && generator.random_bool(0.5) {
            commands.push(Publish);
        }
        let entries = commands.into_iter().map(|command| {
            self.next_id += 1;
            let slot = *slots.choose(generator).unwrap();
            let request = Request { id: self.next_id, caller, command, slot };
            Entry {
                request,
                reply: None,
                node: 0,
                attempt_number: 0,
                send_count: 0,
                was_unanswered: false,
            }
        });
        let entries = Vec::from_iter(entries);
        let retries = (0..entries.len()).collect();
        self.callers[caller] = Caller { entries, retries, ..Caller::default() };
    }

    /// Splits the requests into two segments at random, between which no other caller writes.
    fn send_requests(&mut self, cluster: &mut Cluster, caller: usize, indexes: &[usize]) {
        if indexes.is_empty() {
            return;
        }
        let split_index = cluster.generator.random_range(1..=2 * indexes.len());
        let gap = cluster.draw_time(self.scenario.max_gap_ms).duration_since(cluster.now);
        self.callers[caller].attempt_count += 1;
        let first_slot = self.callers[caller].entries[indexes[0]].request.slot;
        let redirect = self.callers[caller]
            .entries
            .iter()
            .find_map(|entry| entry.reply.as_ref()?.find_redirect());
        for (position, &index) in indexes.iter().enumerate() {
            let Caller { entries, attempt_count, .. } = &mut self.callers[caller];
            let entry = &mut entries[index];
            let own_redirect = entry.reply.take().and_then(|reply| reply.find_redirect());
            entry.node = match (self.scenario.library.span, own_redirect, redirect) {
                (Span::AllNodes, Some((_, node)), _) => node,
                (Span::AllNodes, None, _) => self.owners[usize::from(entry.request.slot)],
                (_, _, Some((_, node))) => node,
                _ => self.owners[usize::from(first_slot)],
            };
            (entry.attempt_number, entry.send_count) = (*attempt_count, entry.send_count + 1);
            let (node, request) = (entry.node, entry.request);
            let delay = if position == split_index { gap } else { Duration::ZERO };
            self.send_request(cluster.now, node, request, delay);
        }
    }

    fn send_request(&mut self, now: Time, node: NodeIndex, request: Request, gap: Duration) {
        let pool_index = if self.scenario.library.is_multiplexed { 0 } else { request.caller };
        let connection =
            self.connections[pool_index * NODE_COUNT + node].get_or_insert_with(|| Connection {
                session: Session::new(self.scenario, node, now),
                requests: VecDeque::new(),
                outputs: VecDeque::new(),
                unanswered_requests: VecDeque::new(),
            });
        let previous_arrival = connection.requests.back().map_or(now, |entry| entry.0);
        let arrival = previous_arrival.max(now + LATENCY + gap);
        connection.requests.push_back((arrival, request));
        connection.unanswered_requests.push_back(request);
        let delay = arrival.duration_since(now);
        self.record_event(now, || format!("to node {node} in {delay:?}: {request:?}"));
    }

    fn handle_output(&mut self, cluster: &mut Cluster, index: usize, output: Output) {
        self.record_event(cluster.now, || format!("from node {}: {output:?}", index % NODE_COUNT));
        match output {
            Output::Reply(request, reply) => {
                let connection = self.connections[index].as_mut().unwrap();
                assert_eq!(connection.unanswered_requests.pop_front(), Some(request));
                self.handle_reply(cluster, request, reply);
            }
            Output::MoveReport(slot, node) => self.owners[usize::from(slot)] = node,
            Output::Close => {
                self.reload_map(cluster);
                for request in self.connections[index].take().unwrap().unanswered_requests {
                    self.handle_reply(cluster, request, Reply::Closed);
                }
            }
        }
    }

    fn reload_map(&mut self, cluster: &Cluster) {
        self.owners = (0..SLOT_COUNT).map(|slot| cluster.get_owner(slot)).collect();
    }

    fn handle_reply(&mut self, cluster: &mut Cluster, request: Request, reply: Reply) {
        let (rule, redirect) = (self.scenario.library.rule, reply.find_redirect());
        redirect.inspect(|&(slot, node)| self.owners[usize::from(slot)] = node);
        let caller = &mut self.callers[request.caller];
        let entry = caller.entries.iter_mut().find(|entry| entry.request == request).unwrap();
        entry.was_unanswered |= reply == Reply::Closed;
        let is_scattered =
            rule == RetryRule::EachOnRandomNode && entry.send_count < MAX_SCATTERED_SEND_COUNT;
        let follows_redirect =
            is_scattered || (rule == RetryRule::EachRedirectAtOnce && entry.send_count == 1);
        if let Some((_, node)) = redirect.filter(|_| follows_redirect) {
            entry.send_count += 1;
            return self.send_request(cluster.now, node, request, Duration::ZERO);
        }
        if is_scattered && (reply == Reply::Closed || reply.has_code(&["TRYAGAIN", "CLUSTERDOWN"]))
        {
            entry.send_count += 1;
            return self.scattered_retries.push_back((cluster.now + SCATTER_DELAY, request));
        }
        entry.reply = Some(reply);
        if caller.entries.iter().any(|entry| entry.reply.is_none()) {
            return;
        }
        caller.retries = rule.select_retries(&caller.entries);
        if caller.retries.iter().any(|&index| caller.entries[index].send_count >= MAX_SEND_COUNT) {
            caller.retries.clear();
        }
        if caller.retries.is_empty() {
            self.finished_pipelines.push(std::mem::take(&mut caller.entries));
        }
        let max_milliseconds = if cluster.generator.random_bool(0.6) { 0 } else { 120 };
        caller.send_time = cluster.draw_time(max_milliseconds);
    }
}
