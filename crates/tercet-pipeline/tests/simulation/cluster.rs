//! Slots with their logs and owners, and the faults that interrupt them.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tercet_commands::Refusal;
use tercet_log::{Slot, Time};
use tercet_pipeline::SlotObstacle;

use crate::request::{Request, RequestId};

pub const NODE_COUNT: usize = 3;
pub const SLOT_COUNT: Slot = 5;

/// An owner admits requests for this long after it has last reached its storage.
const LEASE_DURATION: Duration = Duration::from_millis(300);
const RESTART_DURATION: Duration = Duration::from_millis(1500);
const QUORUM_TIMEOUT: Duration = Duration::from_millis(700);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
const COMMIT_TIMEOUT: Duration = Duration::from_millis(1500);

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
pub type Commit = Rc<RefCell<Option<Result<(), CommitError>>>>;

struct PendingCommit {
    commit: Commit,
    is_write: bool,
    start_time: Time,
    ready_time: Time,
    log_length: usize,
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
    /// When it was last taken over from a crashed node.
    pub recovery_time: Option<Time>,
}

pub struct Cluster {
    pub now: Time,
    pub generator: ChaCha8Rng,
    pub slots: Vec<SlotState>,
    /// Each message, with the writes that had executed before it.
    pub messages: Vec<(Request, BTreeSet<RequestId>)>,
    pub loss_times: [Time; NODE_COUNT],
    pub topology_version: u64,
    /// With the time of its restart. No other fault starts until then.
    crashed_node: Option<(NodeIndex, Time)>,
    /// Otherwise a read needs no confirmation while no write is pending.
    confirms_reads: bool,
}

pub fn make_redirect(slot: Slot, node: NodeIndex) -> Refusal {
    Refusal::Moved { slot, host: "node".into(), port: node as u16 }
}

impl Cluster {
    pub fn new(mut generator: ChaCha8Rng) -> Self {
        let slots = (0..usize::from(SLOT_COUNT)).map(|slot| SlotState {
            log: Vec::new(),
            committed_length: 0,
            pending_commits: VecDeque::new(),
            phase: Phase::Healthy,
            owner: slot % 2,
            known_owners: [(slot % 2, Time(0)); NODE_COUNT],
            departure_times: [Time(0); NODE_COUNT],
            recovery_time: None,
        });
        Self {
            now: Time(0) + Duration::from_secs(100),
            slots: slots.collect(),
            messages: Vec::new(),
            loss_times: [Time(0); NODE_COUNT],
            topology_version: 0,
            crashed_node: None,
            confirms_reads: generator.random_bool(0.8),
            generator,
        }
    }

    /// A time up to `max_milliseconds` from now.
    pub fn draw_time(&mut self, max_milliseconds: u64) -> Time {
        self.now + Duration::from_millis(self.generator.random_range(0..=max_milliseconds))
    }

    /// Applies `fault` to one healthy slot, or to all of its owner.
    pub fn start_fault(&mut self, fault: Fault) {
        if self.crashed_node.is_some() || (fault == Fault::Crash && !self.is_healthy()) {
            return;
        }
        let first_slot = self.generator.random_range(0..self.slots.len());
        let (owner, is_node_wide) = (
            self.slots[first_slot].owner,
            self.generator.random_bool(0.5) || fault == Fault::Crash,
        );
        self.crashed_node = (fault == Fault::Crash).then_some((owner, self.now + RESTART_DURATION));
        let end = self.draw_time(match fault {
            Fault::Handoff | Fault::Crash => 0,
            Fault::Takeover | Fault::Eviction | Fault::LongScript => 600,
            Fault::StorageOutage => 2500,
        });
        for (index, slot) in self.slots.iter_mut().enumerate() {
            if matches!(slot.phase, Phase::Healthy)
                && (index == first_slot || (is_node_wide && slot.owner == owner))
            {
                // A deposed owner can claim its slots again.
                let min_offset = usize::from(fault != Fault::Takeover);
                let successor =
                    (owner + self.generator.random_range(min_offset..NODE_COUNT)) % NODE_COUNT;
                slot.phase = Phase::Faulty { fault, start: self.now, end, successor };
            }
        }
    }

    pub fn is_down(&self, node: NodeIndex) -> bool {
        self.crashed_node.is_some_and(|crashed_node| crashed_node.0 == node)
    }

    pub fn is_healthy(&self) -> bool {
        self.slots.iter().all(|slot| matches!(slot.phase, Phase::Healthy))
    }

    /// Advances by one millisecond.
    pub fn advance(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        self.crashed_node.take_if(|crashed_node| self.now >= crashed_node.1);
        for index in 0..self.slots.len() {
            self.slots[index].resolve_commits(self.now);
            self.advance_phase(index);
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
            Phase::Faulty { fault: Fault::Takeover | Fault::Crash, end, successor, .. }
                if now >= end =>
            {
                slot.log
                    .truncate(self.generator.random_range(slot.committed_length..=slot.log.len()));
                slot.committed_length = slot.log.len();
                for pending in slot.pending_commits.drain(..) {
                    pending.commit.borrow_mut().get_or_insert(Err(CommitError::Fenced));
                }
                (slot.departure_times[owner], self.loss_times[owner]) = (now, now);
                // The former owner can learn its successor before or after its commits fail.
                let max_milliseconds = if self.generator.random_bool(0.5) { 0 } else { 1300 };
                let end = self.draw_time(max_milliseconds);
                self.slots[index].phase = Phase::Unowned { is_planned: false, end, successor };
                self.advance_phase(index);
            }
            Phase::Faulty { end, .. } if now >= end => slot.phase = Phase::Healthy,
            Phase::Unowned { end, successor, .. } if now >= end => {
                (slot.phase, slot.owner) = (Phase::Healthy, successor);
                slot.recovery_time = self.crashed_node.map(|_| now);
                self.topology_version += 1;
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

    fn get_slot(&self, slot: Slot) -> &SlotState {
        &self.slots[usize::from(slot)]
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
            Phase::Faulty { fault, .. } => fault == Fault::Handoff,
            Phase::Unowned { is_planned, .. } => is_planned,
            Phase::Healthy => slot.known_owners[node].0 != slot.owner,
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
                (_, duration) if duration < LEASE_DURATION => None,
                (_, duration) if duration < QUORUM_TIMEOUT => Some(SlotObstacle::NoLease),
                (_, duration) if duration < COMMIT_TIMEOUT => Some(SlotObstacle::NoQuorum),
                _ => Some(SlotObstacle::Stalled),
            },
        }
    }

    /// Returns the caller's latest write to the slot, and what the reply must wait for.
    pub fn execute_request(&mut self, request: Request) -> (Option<RequestId>, Option<Commit>) {
        let (start_time, ready_time, is_write) = (self.now, self.draw_time(6), request.is_write());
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
        (last_write.map(|write| write.id), commit)
    }

    pub fn publish_message(&mut self, request: Request) {
        let writes = self.get_slot(request.slot).log.iter().map(|write| write.id);
        self.messages.push((request, writes.collect()));
    }
}

impl SlotState {
    fn resolve_commits(&mut self, now: Time) {
        if let Phase::Faulty {
            fault: Fault::Takeover | Fault::StorageOutage | Fault::Crash, ..
        } = self.phase
        {
            for pending in &self.pending_commits {
                let timeout = if pending.is_write { COMMIT_TIMEOUT } else { CONFIRMATION_TIMEOUT };
                if now >= pending.start_time + timeout {
                    pending.commit.borrow_mut().get_or_insert(Err(CommitError::TimedOut));
                }
            }
            return;
        }
        while let Some(pending) =
            self.pending_commits.pop_front_if(|pending| now >= pending.ready_time)
        {
            pending.commit.borrow_mut().get_or_insert(Ok(()));
            self.committed_length = pending.log_length;
        }
    }
}
