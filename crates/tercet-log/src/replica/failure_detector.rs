//! One storage node's view of the compute nodes' health, derived from their lease renewals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::ConnectionId;
use crate::message::Hello;
use crate::silence::{MAX_SILENCE_TIMEOUT, SilenceTimer};
use crate::{Incarnation, LEASE_DURATION, NodeId, Time};

/// Lets compute nodes reconnect after this process has started or resumed.
const ABSTENTION_DURATION: Duration = Duration::from_secs(1);
const CLOSED_RETENTION: Duration = Duration::from_secs(10);
const MAX_TRACKED_GRANTS: usize = 256;

/// Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct HealthView {
    pub healthy: Vec<(NodeId, Incarnation)>,
    /// The healthy processes whose last renewals are missing.
    pub overdue: Vec<(NodeId, Incarnation)>,
    /// The connected processes that have been silent for longer than their timeout.
    pub expired: Vec<(NodeId, Incarnation)>,
    /// The processes whose lease connections all closed before they expired. A connection that
    /// closes later may have timed out in a partition.
    pub closed: Vec<(NodeId, Incarnation)>,
    /// This node just started or resumed, so absence from `healthy` means nothing.
    pub is_abstaining: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ComputeProcess {
    connections: BTreeSet<ConnectionId>,
    /// The ID and send time of each grant that is not echoed yet.
    grants: VecDeque<(u64, Time)>,
    timer: SilenceTimer,
    /// It has not renewed since it reconnected after its deadline. It may not have needed this
    /// replica meanwhile, so that time is neither an expiry nor jitter.
    is_reconnecting: bool,
    is_reported_overdue: bool,
    is_reported_expired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FailureDetector {
    processes: BTreeMap<(NodeId, Incarnation), ComputeProcess>,
    poll_time: Time,
    has_unreported_return: bool,
    abstention_deadline: Time,
}

impl FailureDetector {
    pub fn new(now: Time) -> Self {
        Self {
            processes: BTreeMap::new(),
            poll_time: now + LEASE_DURATION,
            has_unreported_return: false,
            abstention_deadline: now + ABSTENTION_DURATION,
        }
    }

    pub fn handle_connect(&mut self, hello: &Hello, connection: ConnectionId, now: Time) {
        // Only a new process is presumed healthy: reconnecting shows no progress of event loops.
        let process = ComputeProcess {
            connections: BTreeSet::new(),
            grants: VecDeque::new(),
            timer: SilenceTimer::new(now),
            is_reconnecting: false,
            is_reported_overdue: false,
            is_reported_expired: false,
        };
        let entry = self.processes.entry((hello.compute_node, hello.incarnation));
        let process = entry.or_insert(process);
        process.is_reconnecting |=
            process.connections.is_empty() && now >= process.timer.get_deadline();
        process.connections.insert(connection);
    }

    /// Records a renewal that is answered at `now`. It counts only if it echoes a new and recent
    /// grant, which shows that the link works in both directions.
    pub fn handle_renewal(
        &mut self,
        hello: &Hello,
        request_id: u64,
        last_grant_id: u64,
        now: Time,
    ) {
        let key = (hello.compute_node, hello.incarnation);
        let Some(process) = self.processes.get_mut(&key) else { return };
        let echoed_count = process.grants.partition_point(|&(id, _)| id <= last_grant_id);
        let echoed_grant = process.grants.drain(..echoed_count).next_back();
        if echoed_grant.is_some_and(|(_, send_time)| now < send_time + MAX_SILENCE_TIMEOUT) {
            if std::mem::take(&mut process.is_reconnecting) {
                process.timer.restart(now);
            }
            process.timer.record_signal(now);
            self.has_unreported_return |= process.is_reported_overdue;
        }
        if process.grants.len() == MAX_TRACKED_GRANTS {
            process.grants.pop_front();
        }
        process.grants.push_back((request_id, now));
    }

    pub fn handle_disconnect(&mut self, hello: &Hello, connection: ConnectionId) {
        if let Some(process) = self.processes.get_mut(&(hello.compute_node, hello.incarnation)) {
            process.connections.remove(&connection);
        }
    }

    /// Whether a process that the last view listed as overdue or expired has renewed.
    pub fn has_unreported_return(&self) -> bool {
        self.has_unreported_return
    }

    /// When the next [`Self::poll_view`] is due. A later call counts as a stall of this process.
    pub fn get_poll_time(&self) -> Time {
        self.poll_time
    }

    /// The driver also calls this after a connection opens or closes, and after a return.
    pub fn poll_view(&mut self, now: Time) -> HealthView {
        if now > self.poll_time + MAX_SILENCE_TIMEOUT {
            self.abstention_deadline = now + ABSTENTION_DURATION;
        }
        self.processes.retain(|_, process| {
            !process.connections.is_empty() || now < process.timer.get_deadline() + CLOSED_RETENTION
        });
        let is_abstaining = now < self.abstention_deadline;
        let mut view = HealthView { is_abstaining, ..Default::default() };
        let mut next_poll_time = now + LEASE_DURATION;
        for (&identity, process) in &mut self.processes {
            if process.connections.is_empty() {
                view.closed.extend((!process.is_reported_expired).then_some(identity));
                continue;
            }
            if !process.is_reported_expired {
                process.timer.discount_stall(self.poll_time, now);
            }
            let poll_time = process.timer.get_poll_time(now);
            process.is_reported_overdue = process.timer.is_overdue(now);
            process.is_reported_expired = poll_time.is_none();
            if let Some(poll_time) = poll_time {
                view.healthy.push(identity);
                view.overdue.extend(process.is_reported_overdue.then_some(identity));
                next_poll_time = next_poll_time.min(poll_time);
            } else if !is_abstaining && !process.is_reconnecting {
                view.expired.push(identity);
            }
        }
        (self.poll_time, self.has_unreported_return) = (next_poll_time, false);
        view
    }
}
