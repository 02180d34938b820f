//! A node's side of one connection. It makes the calls that the compute node's session makes, in their
//! order, and decides nothing itself.

mod dispatch;
mod forward;
mod host;
mod overtaking;
mod replies;
mod shedding;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_log::Time;
use tercet_pipeline::{
    PendingReplies, PipelineEnd, PipelineState, RefusedWatches, UndeliveredWrites, WatchHistory,
    compute_host_watch_digest,
};

use self::dispatch::Wait;
use self::forward::Tunnel;
use self::host::Connection;
use self::replies::QueuedOutput;
use crate::cluster::{Cluster, NodeIndex};
use crate::request::{Input, Output, Request};
use crate::scenario::{Safeguard, Scenario};

const CLIENT_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);

enum Operation {
    Wait(Wait),
    Forward(Tunnel),
}

pub struct Session {
    scenario: Scenario,
    connection: Connection,
    pipeline: PipelineState,
    pipeline_end: PipelineEnd,
    pending_replies: PendingReplies,
    watch_history: WatchHistory,
    refused_watches: RefusedWatches,
    undelivered_writes: UndeliveredWrites,
    /// For a tunnel, the nodes that have forwarded its requests.
    senders: Vec<NodeIndex>,
    connection_id: u64,
    input: VecDeque<Request>,
    /// The input ends inside a request.
    has_fragment: bool,
    arrival: Time,
    is_inside_pipeline: bool,
    is_rerouted: bool,
    operation: Option<Operation>,
    outputs: VecDeque<QueuedOutput>,
    sent_count: u64,
    wakeup_times: BTreeSet<Time>,
    is_closing: bool,
    /// That of the next turn's input.
    pub queue_delay: Duration,
    output_time: Time,
}

impl Session {
    pub fn new(scenario: Scenario, node: NodeIndex, now: Time) -> Self {
        let connection = Connection {
            node,
            profile: scenario.profile,
            is_in_transaction: false,
            watches: BTreeMap::new(),
            reported_slot: Cell::new(None),
        };
        Self {
            scenario,
            connection,
            pipeline: PipelineState::new(now),
            pipeline_end: PipelineEnd::default(),
            pending_replies: PendingReplies::default(),
            watch_history: WatchHistory::default(),
            refused_watches: RefusedWatches::default(),
            undelivered_writes: UndeliveredWrites::default(),
            senders: Vec::new(),
            connection_id: NEXT_CONNECTION_ID.fetch_add(1, Relaxed),
            input: VecDeque::new(),
            has_fragment: false,
            arrival: now,
            is_inside_pipeline: false,
            is_rerouted: false,
            operation: None,
            outputs: VecDeque::new(),
            sent_count: 0,
            wakeup_times: BTreeSet::new(),
            is_closing: false,
            queue_delay: Duration::ZERO,
            output_time: now,
        }
    }

    fn applies(&self, safeguard: Safeguard) -> bool {
        self.scenario.removed_safeguard != Some(safeguard)
    }

    fn has_input(&self) -> bool {
        !self.input.is_empty() || self.has_fragment
    }

    /// Without input or a wait of its own, a turn needs a wake-up that the state machine has requested.
    pub fn run_turn(&mut self, cluster: &mut Cluster, received: &[Input]) -> Vec<Output> {
        let now = cluster.now;
        if cluster.is_down(self.connection.node) {
            return vec![Output::Close];
        }
        if self.connection.profile.routes_watch_separately && self.applies(Safeguard::MovedWatches)
        {
            for &slot in self.connection.watches.keys() {
                if cluster.is_served(self.connection.node, slot) {
                    cluster.report_request(compute_host_watch_digest(slot, CLIENT_ADDRESS));
                }
            }
        }
        let due_times = self.wakeup_times.extract_if(..=now, |_| true);
        let is_woken = due_times.count() > 0 && self.applies(Safeguard::Wakeups);
        let is_waiting =
            !self.input.is_empty() || self.operation.is_some() || self.has_pending_replies();
        if received.is_empty() && !is_woken && !is_waiting {
            return Vec::new();
        }
        let is_read_forced = self.operation.is_some() || self.pipeline_end.is_awaited();
        self.pipeline_end.record_read(is_read_forced.then_some(now));
        let is_shed = self.try_shed_input(cluster, received);
        if !received.is_empty() {
            self.arrival = now;
            if self.operation.is_none() {
                self.pipeline.handle_input(
                    !self.has_input() && self.outputs.is_empty(),
                    self.queue_delay,
                    now,
                );
            }
        }
        for input in received {
            self.has_fragment = matches!(input, Input::Fragment);
            if let Input::Request(request) = *input {
                self.input.push_back(request);
            }
        }
        self.poll_operation(cluster);
        self.execute_batch(cluster);
        if is_shed && !self.has_input() && self.operation.is_none() {
            self.pipeline.finish_shedding(received.len());
        }
        self.release_replies(cluster);
        self.apply_failed_replies(cluster);
        let withheld_output = self.finish_turn(cluster);
        if self.input.is_empty() && self.operation.is_none() {
            self.pipeline.handle_input_drained();
        }
        let outputs = self.take_outputs(cluster, withheld_output);
        self.output_time = if outputs.is_empty() { self.output_time } else { now };
        if self.pipeline.get_hop_count() == 0 {
            self.update_undelivered_writes(cluster, &outputs);
        }
        self.undelivered_writes
            .list_renewals(now)
            .for_each(|request| cluster.report_request(request));
        outputs
    }

    fn update_undelivered_writes(&mut self, cluster: &mut Cluster, outputs: &[Output]) {
        let unanswered_count = self.outputs.len() + usize::from(self.operation.is_some());
        let is_idle = unanswered_count == 0 && !self.has_input();
        let pending_count = (!outputs.is_empty()).then_some(unanswered_count);
        self.undelivered_writes.finish_turn(
            &self.connection.profile,
            is_idle,
            pending_count,
            cluster.now,
        );
        if outputs.iter().any(|output| matches!(output, Output::Close)) {
            cluster.add_doubts(self.undelivered_writes.take_doubts(false, false, cluster.now));
        }
    }

    fn execute_batch(&mut self, cluster: &mut Cluster) {
        let mut is_first = !self.is_inside_pipeline;
        while self.operation.is_none()
            && !self.is_closing
            && let Some(request) = self.input.pop_front()
        {
            let is_dispatched = self.dispatch_request(cluster, request, is_first);
            self.connection.is_in_transaction = false;
            if !is_dispatched {
                self.input.push_front(request);
                break;
            }
            is_first = false;
            self.poll_operation(cluster);
        }
        self.is_inside_pipeline = self.has_input()
            && (self.is_inside_pipeline || self.operation.is_some() || !self.outputs.is_empty());
    }

    fn poll_operation(&mut self, cluster: &mut Cluster) {
        self.operation = match self.operation.take() {
            None => return,
            Some(Operation::Wait(wait)) => self.poll_wait(cluster, wait).map(Operation::Wait),
            Some(Operation::Forward(tunnel)) => {
                self.poll_tunnel(cluster, tunnel).map(Operation::Forward)
            }
        };
        self.apply_failed_replies(cluster);
    }
}
