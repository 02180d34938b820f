//! Slots with their logs and owners, and the faults that interrupt them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tercet_commands::Refusal;
use tercet_log::message::{REQUEST_ROUND_DURATION, RETAINED_ROUND_COUNT, RequestDigest};
use tercet_log::{NodeId, Slot, Time};
use tercet_pipeline::{
    BACKLOG_DURATION, ClaimedRequests, ConnectionLoss, Handoff, HostRedirects, IntermediarySlots,
    ListedOwners, SlotDoubts, SlotObstacle, SlotWrites,
};

use crate::library::RetryRule;
use crate::request::{Command, Reply, Request, RequestId, View};
use crate::scenario::{Coverage, Safeguard, Scenario};
use crate::workload::Workload;

pub const NODE_COUNT: usize = 3;
pub const SLOT_COUNT: Slot = 5;

const RESTART_DURATION: Duration = Duration::from_millis(1500);
const DETECTION_DELAY: Duration = Duration::from_millis(300);
const QUORUM_TIMEOUT: Duration = Duration::from_millis(700);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(300);
const COMMIT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A stopping node exits once it has neither forwarded nor redirected for this long.
const EXIT_DELAY: Duration = Duration::from_secs(1);
const MAX_REDIRECT_DURATION: Duration = Duration::from_secs(7);
const ONGOING: Time = Time(u64::MAX);

/// Changes with each write to a slot, and when a node stops serving it.
pub type SlotVersion = (usize, Time);

pub type NodeIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Handoff,
    /// The owner is cut off from storage, and then deposed. It keeps its connections.
    Takeover,
    StorageOutage,
    /// Requests for a large key fail until it is loaded.
    Eviction,
    LongScript,
    /// A node loses its connections and slots at once.
    Crash,
    /// A node does nothing for some seconds, and is deposed. It keeps its connections.
    Pause,
    /// [`Self::Crash`], and a restart at once or after 1 s.
    CrashAndRestart,
    /// [`Self::Pause`], which ends in a crash.
    PauseAndCrash,
    /// A node hands all its slots off, and keeps running.
    Drain,
    /// A node gets SIGTERM.
    Stop,
}

/// No other fault starts during one of these.
#[derive(Clone, Copy)]
enum NodeFault {
    Down { end: Time },
    Paused { start: Time, end: Time, crashes: bool },
    Draining,
    Stopping { start: Time },
}

/// The faults that close no connection.
pub const SLOT_FAULTS: [Fault; 5] =
    [Fault::Handoff, Fault::Takeover, Fault::StorageOutage, Fault::Eviction, Fault::LongScript];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitError {
    Fenced,
    TimedOut,
}

/// The commit of a write, or the confirmation of a read.
pub type Commit = Rc<Cell<Option<Result<(), CommitError>>>>;

struct PendingCommit {
    commit: Commit,
    is_write: bool,
    start_time: Time,
    ready_time: Time,
    log_length: usize,
}

impl PendingCommit {
    fn resolve(&self, result: Result<(), CommitError>) {
        self.commit.set(self.commit.get().or(Some(result)));
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Healthy,
    Faulty {
        fault: Fault,
        start: Time,
        end: Time,
        successor: NodeIndex,
    },
    /// No node serves the slot.
    Unowned {
        is_planned: bool,
        end: Time,
        successor: NodeIndex,
    },
}

pub struct SlotState {
    /// The writes that have executed, and were not lost in a takeover.
    pub log: Vec<Request>,
    committed_length: usize,
    pending_commits: VecDeque<PendingCommit>,
    phase: Phase,
    owner: NodeIndex,
    /// The owner in each node's map, and when that map gets the current one.
    known_owners: [(NodeIndex, Time); NODE_COUNT],
    pub departure_times: [Time; NODE_COUNT],
    pub service_start: Time,
    pub handoff: Option<Handoff>,
    pub takeover_time: Option<Time>,
    pub follows_silence: bool,
    pub outage_end: Cell<Option<Time>>,
    /// When each node has last sent a report of a scattered write.
    pub report_times: [Cell<Option<Time>>; NODE_COUNT],
    pub doubts: SlotDoubts,
    pub recent_writes: [RefCell<SlotWrites>; NODE_COUNT],
    /// What the replicas have, with the time at which the owner has last reported it.
    pub reported_requests: BTreeMap<RequestDigest, Time>,
}

pub struct Cluster {
    pub now: Time,
    pub generator: ChaCha8Rng,
    pub slots: Vec<SlotState>,
    /// Each message, with the writes that had executed before it.
    pub messages: Vec<(Request, BTreeSet<RequestId>)>,
    pub loss_times: [Time; NODE_COUNT],
    pub connection_losses: [Option<ConnectionLoss>; NODE_COUNT],
    pub is_overloaded: bool,
    pub topology_version: u64,
    pub topology_time: Time,
    pub listed_owners: ListedOwners,
    pub host_redirects: [RefCell<HostRedirects>; NODE_COUNT],
    /// The latest version that is due to a takeover.
    pub takeover_version: u64,
    /// Until then, each node may find requests that have waited in a pause.
    pub backlog_ends: [Time; NODE_COUNT],
    /// The transactions that have executed without their WATCH.
    pub unguarded_transactions: Vec<Request>,
    /// When a fault was last active, or a node had an old map.
    pub fault_time: Time,
    /// The nodes then wait for no slow fetch.
    pub has_recent_takeover: bool,
    pub events: RefCell<Coverage>,
    pub prints_trace: bool,
    node_fault: Option<(NodeIndex, NodeFault)>,
    /// When each node has last forwarded a request, and redirected one.
    use_times: [(Cell<Time>, Cell<Time>); NODE_COUNT],
    intermediary_slots: [RefCell<IntermediarySlots>; NODE_COUNT],
    guards_intermediaries: bool,
    /// Otherwise a fault that closes no connection opens no retry window, which would hide other errors.
    has_scattered_retries: bool,
    /// An owner admits requests for this long after it has last reached its storage.
    pub lease_duration: Duration,
    /// Otherwise a read needs no confirmation while no write is pending.
    pub confirms_reads: bool,
}

pub fn make_redirect(slot: Slot, node: NodeIndex) -> Refusal {
    Refusal::Moved { slot, host: "node".into(), port: node as u16 }
}

impl Cluster {
    pub fn new(mut generator: ChaCha8Rng, scenario: Scenario) -> Self {
        let slots = (0..usize::from(SLOT_COUNT)).map(|slot| SlotState {
            log: Vec::new(),
            committed_length: 0,
            pending_commits: VecDeque::new(),
            phase: Phase::Healthy,
            owner: slot % 2,
            known_owners: [(slot % 2, Time(0)); NODE_COUNT],
            departure_times: [Time(0); NODE_COUNT],
            service_start: Time(0),
            handoff: None,
            takeover_time: None,
            follows_silence: false,
            outage_end: Cell::new(None),
            report_times: Default::default(),
            doubts: SlotDoubts::default(),
            recent_writes: Default::default(),
            reported_requests: BTreeMap::new(),
        });
        Self {
            now: Time(0) + Duration::from_secs(100),
            slots: slots.collect(),
            messages: Vec::new(),
            loss_times: [Time(0); NODE_COUNT],
            connection_losses: [None; NODE_COUNT],
            is_overloaded: false,
            topology_version: 0,
            topology_time: Time(0),
            listed_owners: ListedOwners::default(),
            host_redirects: Default::default(),
            takeover_version: 0,
            backlog_ends: [Time(0); NODE_COUNT],
            unguarded_transactions: Vec::new(),
            fault_time: Time(0),
            has_recent_takeover: generator.random_bool(0.5),
            events: RefCell::default(),
            prints_trace: false,
            node_fault: None,
            use_times: Default::default(),
            intermediary_slots: Default::default(),
            guards_intermediaries: scenario.removed_safeguard != Some(Safeguard::Intermediaries),
            has_scattered_retries: scenario.library.rule == RetryRule::EachOnRandomNode
                || (scenario.workload == Workload::Watches && scenario.library.routes_each_command),
            lease_duration: Duration::from_millis(*[3, 20, 300].choose(&mut generator).unwrap()),
            confirms_reads: generator.random_bool(0.8),
            generator,
        }
    }

    /// A time up to `max_milliseconds` from now.
    pub fn draw_time(&mut self, max_milliseconds: u64) -> Time {
        self.now + Duration::from_millis(self.generator.random_range(0..=max_milliseconds))
    }

    pub fn record_event(&self, event: &'static str) {
        self.events.borrow_mut().insert(event);
    }

    pub fn record_forwarding(&self, node: NodeIndex) {
        self.record_event("forwarding");
        self.use_times[node].0.set(self.now);
    }

    pub fn record_redirect(&self, node: NodeIndex) {
        self.use_times[node].1.set(self.now);
    }

    pub fn add_trace(&self, describe: impl FnOnce() -> String) {
        if self.prints_trace {
            println!("{} {}", self.now.0 / 1_000_000, describe());
        }
    }

    pub fn record_intermediary(&self, node: NodeIndex, slot: Slot) {
        if self.guards_intermediaries {
            self.intermediary_slots[node].borrow_mut().record_slots([slot], self.now);
        }
    }

    pub fn record_undelivered_requests(&self, node: NodeIndex, requests: Vec<RequestDigest>) {
        if self.guards_intermediaries {
            self.intermediary_slots[node].borrow_mut().record_requests(requests, self.now);
        }
    }

    pub fn report_request(&mut self, request: RequestDigest) {
        self.slots[usize::from(request.slot)].reported_requests.insert(request, self.now);
    }

    pub fn add_doubts(&mut self, requests: Vec<RequestDigest>) {
        for request in requests {
            self.slots[usize::from(request.slot)].doubts.add_write(request, self.now);
        }
    }

    fn handle_intermediary_failure(&mut self, node: NodeIndex) {
        let (slots, requests) = self.intermediary_slots[node].take().into_affected(self.now);
        self.add_doubts(requests);
        for slot in slots {
            self.record_event("failed intermediary");
            let follows_silence = self.is_paused(node);
            let slot = &mut self.slots[usize::from(slot)];
            slot.outage_end.set(Some(self.now));
            slot.follows_silence = follows_silence;
        }
    }

    /// Applies `fault` to one healthy slot, or to all of its owner.
    pub fn start_fault(&mut self, fault: Fault) {
        let (now, duration) = (self.now, self.generator.random_range(2000..4000));
        let node_fault = match fault {
            Fault::Crash => Some(NodeFault::Down { end: now + RESTART_DURATION }),
            Fault::CrashAndRestart => {
                let milliseconds = *[5, 1000].choose(&mut self.generator).unwrap();
                Some(NodeFault::Down { end: now + Duration::from_millis(milliseconds) })
            }
            Fault::Pause | Fault::PauseAndCrash => {
                let crashes = fault == Fault::PauseAndCrash;
                // Such a crash can follow all windows of the takeover.
                let duration = Duration::from_millis(if crashes { 2 * duration } else { duration });
                Some(NodeFault::Paused { start: now, end: now + duration, crashes })
            }
            Fault::Stop => Some(NodeFault::Draining),
            _ => None,
        };
        if self.node_fault.is_some() || (node_fault.is_some() && !self.is_healthy()) {
            return;
        }
        let first_slot = self.generator.random_range(0..self.slots.len());
        let owner = self.slots[first_slot].owner;
        let is_node_wide =
            self.generator.random_bool(0.5) || node_fault.is_some() || fault == Fault::Drain;
        self.add_trace(|| {
            format!("{fault:?} of node {owner}, slot {first_slot}, all: {is_node_wide}")
        });
        self.node_fault = node_fault.map(|node_fault| (owner, node_fault));
        if let Some(NodeFault::Down { end }) = node_fault {
            self.connection_losses[owner] = Some(ConnectionLoss::Restart(end));
        }
        let fault = match fault {
            Fault::CrashAndRestart => Fault::Crash,
            Fault::PauseAndCrash => Fault::Pause,
            Fault::Drain | Fault::Stop => Fault::Handoff,
            fault => fault,
        };
        let is_short = self.generator.random_bool(0.5);
        let end = self.draw_time(match fault {
            Fault::Takeover | Fault::Pause | Fault::Eviction | Fault::LongScript => 600,
            Fault::StorageOutage if is_short => 700,
            Fault::StorageOutage => 2500,
            _ => 0,
        });
        for index in 0..self.slots.len() {
            let slot = &self.slots[index];
            if matches!(slot.phase, Phase::Healthy)
                && (index == first_slot || (is_node_wide && slot.owner == owner))
            {
                // A deposed owner can claim its slots again.
                let min_offset = usize::from(fault != Fault::Takeover);
                let successor =
                    (owner + self.generator.random_range(min_offset..NODE_COUNT)) % NODE_COUNT;
                self.start_slot_fault(index, fault, end, successor);
            }
        }
    }

    pub fn start_slot_fault(
        &mut self,
        index: usize,
        fault: Fault,
        end: Time,
        successor: NodeIndex,
    ) {
        self.slots[index].phase = Phase::Faulty { fault, start: self.now, end, successor };
    }

    /// No node serves the slot from now on.
    pub fn remove_owner(&mut self, index: usize) {
        self.slots[index].phase = Phase::Unowned { is_planned: false, end: ONGOING, successor: 0 };
    }

    /// Skips the drain of [`Fault::Stop`].
    pub fn stop_node(&mut self, node: NodeIndex) {
        self.node_fault = Some((node, NodeFault::Stopping { start: self.now }));
    }

    fn find_node_fault(&self, node: NodeIndex) -> Option<NodeFault> {
        self.node_fault.filter(|entry| entry.0 == node).map(|entry| entry.1)
    }

    pub fn is_down(&self, node: NodeIndex) -> bool {
        matches!(self.find_node_fault(node), Some(NodeFault::Down { .. }))
    }

    pub fn is_paused(&self, node: NodeIndex) -> bool {
        matches!(self.find_node_fault(node), Some(NodeFault::Paused { .. }))
    }

    /// A tunnel to such a node is silent, and does not fail yet.
    pub fn is_pause_undetected(&self, node: NodeIndex) -> bool {
        matches!(self.find_node_fault(node), Some(NodeFault::Paused { start, .. }) if self.now < start + DETECTION_DELAY)
    }

    pub fn has_failed(&self, node: NodeIndex) -> bool {
        self.is_down(node) || self.is_paused(node)
    }

    pub fn is_stopping(&self, node: NodeIndex) -> bool {
        matches!(self.find_node_fault(node), Some(NodeFault::Stopping { .. }))
    }

    pub fn is_leaving(&self, node: NodeIndex) -> bool {
        self.find_node_fault(node).is_some() && !self.has_failed(node)
    }

    pub fn are_slots_healthy(&self) -> bool {
        self.slots.iter().all(|slot| matches!(slot.phase, Phase::Healthy))
    }

    pub fn is_healthy(&self) -> bool {
        let is_known =
            |slot: &SlotState| slot.known_owners.iter().all(|entry| entry.0 == slot.owner);
        self.are_slots_healthy() && self.node_fault.is_none() && self.slots.iter().all(is_known)
    }

    /// Advances by one millisecond.
    pub fn advance(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        if !self.is_healthy() {
            self.fault_time = self.now;
        }
        self.node_fault = (self.node_fault)
            .and_then(|(node, fault)| Some((node, self.advance_node_fault(node, fault)?)));
        for index in 0..self.slots.len() {
            self.slots[index].resolve_commits(self.now);
            self.advance_phase(index);
            let slot = &self.slots[index];
            if matches!(slot.phase, Phase::Healthy) && slot.outage_end.get() == Some(ONGOING) {
                slot.outage_end.set(Some(self.now));
            }
        }
        if self.fault_time == self.now {
            self.record_owners();
        }
    }

    fn record_owners(&mut self) {
        let owners = self.slots.iter().map(|slot| NodeId(slot.owner as u32)).collect();
        let failed_node = (0..NODE_COUNT).find(|&node| self.has_failed(node));
        let is_up = |node: NodeId| failed_node != Some(node.0 as NodeIndex);
        self.listed_owners.record_owners(owners, is_up, self.now);
    }

    fn advance_node_fault(&mut self, node: NodeIndex, fault: NodeFault) -> Option<NodeFault> {
        let (now, (forwarding_time, redirect_time)) = (self.now, &self.use_times[node]);
        match fault {
            NodeFault::Down { end } if now >= end => None,
            NodeFault::Down { .. } => {
                self.handle_intermediary_failure(node);
                Some(fault)
            }
            NodeFault::Paused { start, .. } if now == start + DETECTION_DELAY => {
                self.handle_intermediary_failure(node);
                Some(fault)
            }
            NodeFault::Paused { end, crashes: true, .. } if now >= end => {
                for slot in
                    self.slots.iter_mut().filter(|slot| slot.departure_times[node] != Time(0))
                {
                    (slot.outage_end, slot.follows_silence) = (Some(now).into(), false);
                }
                let end = now + RESTART_DURATION;
                self.connection_losses[node] = Some(ConnectionLoss::Restart(end));
                Some(NodeFault::Down { end })
            }
            NodeFault::Paused { start, end, .. } if now >= end => {
                self.loss_times[node] = now;
                self.backlog_ends[node] = now + now.duration_since(start) + BACKLOG_DURATION;
                None
            }
            NodeFault::Draining if self.are_slots_healthy() => {
                Some(NodeFault::Stopping { start: now })
            }
            NodeFault::Stopping { start }
                if now > start.max(forwarding_time.get()) + EXIT_DELAY
                    && now
                        > (redirect_time.get() + EXIT_DELAY).min(start + MAX_REDIRECT_DURATION) =>
            {
                self.add_trace(|| format!("node {node} exits"));
                self.intermediary_slots[node].take();
                Some(NodeFault::Down { end: now + RESTART_DURATION })
            }
            fault => Some(fault),
        }
    }

    fn advance_phase(&mut self, index: usize) {
        let (now, slot) = (self.now, &mut self.slots[index]);
        let owner = slot.owner;
        for (known_owner, update_time) in &mut slot.known_owners {
            if now >= *update_time {
                *known_owner = owner;
            }
        }
        match slot.phase {
            Phase::Faulty { fault: Fault::Handoff, .. } if !slot.pending_commits.is_empty() => {}
            Phase::Faulty { fault: Fault::Handoff, successor, .. } => {
                slot.departure_times[owner] = now;
                let max_milliseconds = if self.generator.random_bool(0.8) { 30 } else { 400 };
                let end = self.draw_time(max_milliseconds);
                self.slots[index].phase = Phase::Unowned { is_planned: true, end, successor };
            }
            Phase::Faulty {
                fault: Fault::Takeover | Fault::Crash | Fault::Pause,
                start,
                end,
                successor,
            } if now >= end => {
                for request in slot.take_retained_requests(start, now) {
                    slot.doubts.add_write(request, now);
                }
                slot.log
                    .truncate(self.generator.random_range(slot.committed_length..=slot.log.len()));
                slot.committed_length = slot.log.len();
                for pending in slot.pending_commits.drain(..) {
                    pending.resolve(Err(CommitError::Fenced));
                }
                (slot.departure_times[owner], self.loss_times[owner]) = (now, now);
                // The former owner can learn its successor before or after its commits fail.
                let max_milliseconds = if self.generator.random_bool(0.5) { 0 } else { 1300 };
                let end = self.draw_time(max_milliseconds);
                self.slots[index].phase = Phase::Unowned { is_planned: false, end, successor };
                self.advance_phase(index);
            }
            Phase::Faulty { end, .. } if now >= end => slot.phase = Phase::Healthy,
            Phase::Unowned { is_planned, end, successor } if now >= end => {
                (slot.phase, slot.owner, slot.service_start) = (Phase::Healthy, successor, now);
                slot.recent_writes[successor].get_mut().handle_move();
                let has_crashed = self.connection_losses[owner].is_some();
                let has_window =
                    self.node_fault.is_some() || has_crashed || self.has_scattered_retries;
                let takeover_time = (has_window && !is_planned).then_some(now);
                let previous_time = std::mem::replace(&mut slot.takeover_time, takeover_time);
                if is_planned {
                    slot.outage_end.set(slot.outage_end.get().max(previous_time));
                } else {
                    slot.follows_silence =
                        matches!(self.node_fault, Some((_, NodeFault::Paused { .. })));
                }
                slot.handoff =
                    is_planned.then_some(Handoff { source: NodeId(owner as u32), time: now });
                (self.topology_version, self.topology_time) = (self.topology_version + 1, now);
                match is_planned {
                    true => {
                        let requests = self.slots[index].take_retained_requests(now, now);
                        self.record_undelivered_requests(owner, requests);
                        self.record_intermediary(owner, index as Slot);
                    }
                    false => self.takeover_version = self.topology_version,
                }
                self.add_trace(|| format!("slot {index} has moved to node {successor}"));
                for node in 0..NODE_COUNT {
                    let is_prompt = node == successor || self.generator.random_bool(0.5);
                    let update_time = self.draw_time(20);
                    let entry = &mut self.slots[index].known_owners[node];
                    *entry = if is_prompt { (successor, now) } else { (entry.0, update_time) };
                }
            }
            _ => {}
        }
    }

    pub fn get_slot(&self, slot: Slot) -> &SlotState {
        &self.slots[usize::from(slot)]
    }

    pub fn get_version(&self, node: NodeIndex, slot: Slot) -> SlotVersion {
        (self.get_slot(slot).log.len(), self.get_slot(slot).departure_times[node])
    }

    pub fn begin_outage(&self, node: NodeIndex, slot: Slot) {
        if self.has_scattered_retries && self.get_owner(slot) == node {
            self.get_slot(slot).outage_end.set(Some(ONGOING));
        }
    }

    pub fn get_owner(&self, slot: Slot) -> NodeIndex {
        self.get_slot(slot).owner
    }

    pub fn is_served(&self, node: NodeIndex, slot: Slot) -> bool {
        !matches!(self.find_obstacle(node, slot), Some(SlotObstacle::Unserved { .. }))
    }

    /// The other node that `node` takes for the owner of `slot`.
    pub fn find_known_owner(&self, node: NodeIndex, slot: Slot) -> Option<NodeIndex> {
        Some(self.get_slot(slot).known_owners[node].0).filter(|&owner| owner != node)
    }

    pub fn is_change_planned(&self, node: NodeIndex, slot: Slot) -> bool {
        let slot = self.get_slot(slot);
        match slot.phase {
            Phase::Healthy | Phase::Faulty { fault: Fault::Eviction | Fault::LongScript, .. } => {
                slot.known_owners[node].0 != slot.owner
            }
            Phase::Faulty { fault, .. } => fault == Fault::Handoff,
            Phase::Unowned { is_planned, .. } => is_planned,
        }
    }

    pub fn is_evicted(&self, slot: Slot) -> bool {
        matches!(self.get_slot(slot).phase, Phase::Faulty { fault: Fault::Eviction, .. })
    }

    pub fn find_obstacle(&self, node: NodeIndex, slot: Slot) -> Option<SlotObstacle> {
        let slot = self.get_slot(slot);
        let unserved = SlotObstacle::Unserved { since: Some(slot.departure_times[node]) };
        match slot.phase {
            _ if node != slot.owner => Some(unserved),
            Phase::Unowned { .. } => Some(unserved),
            Phase::Healthy => None,
            Phase::Faulty { fault, start, .. } => match (fault, self.now.duration_since(start)) {
                (Fault::Handoff, _) => Some(SlotObstacle::Unserved { since: None }),
                (Fault::Eviction, _) => None,
                (Fault::LongScript, _) => Some(SlotObstacle::Locked { holds_other_slot: false }),
                (_, duration) if duration < self.lease_duration => None,
                (_, duration) if duration < QUORUM_TIMEOUT => Some(SlotObstacle::NoLease),
                (_, duration) if duration < COMMIT_TIMEOUT => Some(SlotObstacle::NoQuorum),
                _ => Some(SlotObstacle::Stalled),
            },
        }
    }

    /// Returns the reply, and what it must wait for.
    pub fn execute_request(&mut self, request: Request) -> (Reply, Option<Commit>) {
        let (start_time, ready_time) = (self.now, self.draw_time(6));
        let is_unchanged = request.command == Command::Write && self.generator.random_bool(0.1);
        let is_write = request.is_write() && !is_unchanged;
        let slot = &mut self.slots[usize::from(request.slot)];
        slot.log.extend(is_write.then_some(request));
        let last_write = slot.log.iter().rfind(|write| write.caller == request.caller);
        let is_pending = is_write || self.confirms_reads || slot.committed_length < slot.log.len();
        let commit = is_pending.then(Commit::default);
        slot.pending_commits.extend(commit.clone().map(|commit| PendingCommit {
            commit,
            is_write,
            start_time,
            ready_time,
            log_length: slot.log.len(),
        }));
        let view =
            View { last_write: last_write.map(|write| write.id), log_length: slot.log.len() };
        (if is_unchanged { Reply::Unchanged(view) } else { Reply::Success(view) }, commit)
    }

    pub fn publish_message(&mut self, request: Request) {
        let writes = self.get_slot(request.slot).log.iter().map(|write| write.id);
        self.messages.push((request, writes.collect()));
    }
}

impl SlotState {
    /// For a claim. The former owner has started its last round at `time`.
    fn take_retained_requests(&mut self, time: Time, now: Time) -> Vec<RequestDigest> {
        let duration = REQUEST_ROUND_DURATION * (RETAINED_ROUND_COUNT - 1) as u32;
        let requests = std::mem::take(&mut self.reported_requests).into_iter();
        let requests = Vec::from_iter(
            requests.filter(|entry| entry.1 + duration >= time).map(|entry| entry.0),
        );
        let mut claim = ClaimedRequests::default();
        (0..2).for_each(|replica| claim.add_answer(NodeId(replica), &requests, &[], true));
        // Only incomplete answers need the slot.
        claim.finish_claim(0, &mut self.doubts, now)
    }

    fn resolve_commits(&mut self, now: Time) {
        if let Phase::Faulty {
            fault: Fault::Takeover | Fault::StorageOutage | Fault::Crash | Fault::Pause,
            ..
        } = self.phase
        {
            for pending in &self.pending_commits {
                let timeout = if pending.is_write { COMMIT_TIMEOUT } else { CONFIRMATION_TIMEOUT };
                if now >= pending.start_time + timeout {
                    pending.resolve(Err(CommitError::TimedOut));
                }
            }
            return;
        }
        while let Some(pending) =
            self.pending_commits.pop_front_if(|pending| now >= pending.ready_time)
        {
            pending.resolve(Ok(()));
            self.committed_length = pending.log_length;
        }
    }
}
