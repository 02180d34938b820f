//! One storage node's view of the compute nodes' health, derived from their lease renewals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::ConnectionId;
use crate::message::Hello;
use crate::{Incarnation, NodeId, Time};

/// Lets compute nodes reconnect after this process has started or resumed.
const ABSTENTION_DURATION: Duration = Duration::from_secs(1);
/// A longer interval between two polls means that this process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(500);
const CLOSED_RETENTION: Duration = Duration::from_secs(10);
const MAX_TRACKED_GRANTS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct HealthView {
    pub healthy: Vec<(NodeId, Incarnation)>,
    /// The processes whose lease connections are all closed.
    pub closed: Vec<(NodeId, Incarnation)>,
    /// This node just started or resumed, so absence from `healthy` means nothing.
    pub is_abstaining: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ComputeProcess {
    connections: BTreeSet<ConnectionId>,
    /// The ID and send time of each grant that is not echoed yet.
    grants: VecDeque<(u64, Time)>,
    healthy_deadline: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FailureDetector {
    health_timeout: Duration,
    processes: BTreeMap<(NodeId, Incarnation), ComputeProcess>,
    last_poll_time: Time,
    abstention_deadline: Time,
}

impl FailureDetector {
    /// A process is healthy for `health_timeout` after the last grant that it has echoed.
    pub fn new(health_timeout: Duration, now: Time) -> Self {
        Self {
            health_timeout,
            processes: BTreeMap::new(),
            last_poll_time: now,
            abstention_deadline: now + ABSTENTION_DURATION,
        }
    }

    pub fn handle_connect(&mut self, hello: &Hello, connection: ConnectionId, now: Time) {
        // Only a new process is presumed healthy: reconnecting shows no progress of event loops.
        let process = ComputeProcess {
            connections: BTreeSet::new(),
            grants: VecDeque::new(),
            healthy_deadline: now + self.health_timeout,
        };
        let entry = self.processes.entry((hello.compute_node, hello.incarnation));
        entry.or_insert(process).connections.insert(connection);
    }

    /// Records a renewal that is answered at `now`.
    pub fn handle_renewal(
        &mut self,
        hello: &Hello,
        request_id: u64,
        last_grant_id: u64,
        now: Time,
    ) {
        let health_timeout = self.health_timeout;
        let Some(process) = self.find_process(hello) else { return };
        while let Some((_, send_time)) = process.grants.pop_front_if(|(id, _)| *id <= last_grant_id)
        {
            process.healthy_deadline = process.healthy_deadline.max(send_time + health_timeout);
        }
        if process.grants.len() == MAX_TRACKED_GRANTS {
            process.grants.pop_front();
        }
        process.grants.push_back((request_id, now));
    }

    pub fn handle_disconnect(&mut self, hello: &Hello, connection: ConnectionId) {
        if let Some(process) = self.find_process(hello) {
            process.connections.remove(&connection);
        }
    }

    fn find_process(&mut self, hello: &Hello) -> Option<&mut ComputeProcess> {
        self.processes.get_mut(&(hello.compute_node, hello.incarnation))
    }

    /// When a process next leaves the healthy set, unless it renews.
    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        self.processes
            .values()
            .map(|process| process.healthy_deadline)
            .filter(|&time| time > now)
            .min()
    }

    /// The driver calls this at least every 250 ms, and after a connection opens or closes.
    pub fn poll_view(&mut self, now: Time) -> HealthView {
        if now.duration_since(self.last_poll_time) > PAUSE_THRESHOLD {
            self.abstention_deadline = now + ABSTENTION_DURATION;
        }
        self.last_poll_time = now;
        self.processes.retain(|_, process| {
            !process.connections.is_empty() || now < process.healthy_deadline + CLOSED_RETENTION
        });
        let is_abstaining = now < self.abstention_deadline;
        let mut view = HealthView { is_abstaining, ..Default::default() };
        for (&identity, process) in &self.processes {
            if process.connections.is_empty() {
                view.closed.push(identity);
            } else if now < process.healthy_deadline {
                view.healthy.push(identity);
            }
        }
        view
    }
}
