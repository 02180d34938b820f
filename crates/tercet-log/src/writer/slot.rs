//! One slot's recovery and replication, for one epoch.

use std::mem::offset_of;

use bytes::Bytes;
use smallvec::SmallVec;
use tercet_prefetch::prefetch_bytes_for_write;

use super::links::{Links, Recipients};
use super::outbox::{Entry, FRAGMENT_LENGTH};
use super::witness::Witnessed;
use super::{Claim, SlotStatus};
use crate::message::{Attachment, Promise, SlotProgress, Trust};
use crate::{
    Epoch, EpochHistory, LogPosition, Lsn, NodeId, QUORUM_SIZE, REPLICA_COUNT, Record,
    RecordHeader, RecordKind, Slot, Time, find_quorum_value,
};

/// A shorter history is kept for an absent replica, which then keeps its log's whole common prefix.
const MAX_HISTORY_LENGTH: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct Replica {
    pub node: NodeId,
    pub is_voter: bool,
    /// The slot's stream is open on the current connection.
    pub is_attached: bool,
    /// A stream ended, and the replica has not caught up since. Sending a record again is no
    /// progress: it could be refused every time.
    pub was_detached: bool,
    /// From its promise, once it has made one.
    trust: Option<Trust>,
    pub durable_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Collecting promises. `history` and `last_lsn` describe the best log so far.
    Fencing,
    /// Waiting for the `EpochStart` record to commit and for `lease_barrier`.
    Starting,
    Serving,
    /// A commit timed out. Clients were told that the outcome is unknown, so nothing is served
    /// until the whole tail has committed.
    Stalled,
}

/// An append and its acknowledgements use only the fields before `lease_barrier`.
#[derive(Clone, Debug)]
#[repr(C, align(64))]
pub(super) struct SlotWriter {
    pub slot: Slot,
    pub epoch: Epoch,
    pub phase: Phase,
    pub reported_status: SlotStatus,
    /// See [`super::replica_set`].
    pub is_isolated: bool,
    pub replica_set_index: u32,
    pub replicas: [Replica; REPLICA_COUNT],
    pub last_lsn: Lsn,
    /// 0 until the `EpochStart` record commits.
    pub commit_lsn: Lsn,
    /// This epoch's uncommitted records, encoded.
    pub tail: SmallVec<[Bytes; 1]>,
    pub tail_bytes: usize,
    pub witnesses: Vec<Witnessed>,
    /// The last record of the adopted log.
    pub adopted: LogPosition,
    pub lease_barrier: Time,
    /// The highest commit LSN in a promise.
    pub adopted_commit_lsn: Lsn,
    /// The commit LSN in each replica's promise, which is on its disk.
    promised_commit_lsns: [Lsn; REPLICA_COUNT],
    /// Each replica whose promise has partners, with one of them.
    promise_partners: Vec<(NodeId, NodeId)>,
    deferred_promise: Option<Box<(NodeId, Promise)>>,
    has_deferred_promise: bool,
    released_epoch: Option<Epoch>,
    history: EpochHistory,
    claim_timestamp_ms: u64,
}

pub(super) fn get_position(promise: &Promise) -> LogPosition {
    LogPosition { epoch: promise.history.last_epoch(), lsn: promise.last_lsn }
}

impl SlotWriter {
    pub fn new(slot: Slot, claim: &Claim, replica_set_index: u32, claim_timestamp_ms: u64) -> Self {
        Self {
            slot,
            epoch: claim.epoch,
            phase: Phase::Fencing,
            reported_status: SlotStatus::Recovering,
            is_isolated: false,
            replica_set_index,
            replicas: claim.replicas.map(|node| Replica {
                node,
                is_voter: claim.learner != Some(node),
                is_attached: false,
                was_detached: false,
                trust: None,
                durable_lsn: 0,
            }),
            last_lsn: 0,
            commit_lsn: 0,
            tail: SmallVec::new(),
            tail_bytes: 0,
            witnesses: Vec::new(),
            adopted_commit_lsn: 0,
            promised_commit_lsns: [0; REPLICA_COUNT],
            promise_partners: Vec::new(),
            deferred_promise: None,
            has_deferred_promise: false,
            adopted: LogPosition::default(),
            lease_barrier: Time(0),
            released_epoch: claim.released_epoch,
            history: EpochHistory::default(),
            claim_timestamp_ms,
        }
    }

    #[inline]
    pub fn prefetch_append_state(&self) {
        prefetch_bytes_for_write(std::ptr::from_ref(self).cast(), offset_of!(Self, lease_barrier));
    }

    pub fn find_replica(&mut self, node: NodeId) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.node == node)
    }

    /// Queues the `Fence` or `Attach` that `node` needs. Returns whether the tail must follow.
    pub fn open_stream(&mut self, node: NodeId, links: &mut Links) -> bool {
        let needs_promise = self.needs_promise(node);
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.node == node) else {
            return false;
        };
        if self.phase == Phase::Fencing {
            if needs_promise {
                links.enqueue(node, Entry::Fence(self.slot, self.epoch));
            }
            return false;
        }
        if replica.is_attached {
            return false;
        }
        let next_lsn = self.last_lsn + 1 - self.tail.len() as Lsn;
        let attachment = Attachment { slot: self.slot, history: self.history.clone(), next_lsn };
        replica.is_attached = links.enqueue(node, Entry::Attach(Box::new(attachment)));
        replica.is_attached
    }

    /// Returns the `EpochStart` record to append, once a quorum has promised.
    pub fn handle_promise(&mut self, node: NodeId, promise: Promise, now: Time) -> Option<Record> {
        if self.phase != Phase::Fencing {
            return None;
        }
        self.find_replica(node).filter(|replica| replica.is_voter)?;
        // A failed claim may have adopted records that the other replicas cannot copy from this one.
        // Its promise is treated as lost until it is repeated, so that they can form the quorum.
        let position = get_position(&promise);
        let is_failed_claim = promise.history.entries().last() == Some(&position)
            && (1..position.lsn).contains(&promise.commit_lsn);
        if is_failed_claim && position > self.adopted && !self.has_deferred_promise {
            self.deferred_promise = Some(Box::new((node, promise)));
            self.has_deferred_promise = true;
            return None;
        }
        let is_shared = |deferred: &mut Box<(_, Promise)>| get_position(&deferred.1) <= position;
        if let Some(deferred) = self.deferred_promise.take_if(is_shared) {
            self.count_promise(deferred.0, deferred.1, now);
        }
        self.count_promise(node, promise, now);
        self.start_epoch()
    }

    pub fn is_deferred(&self, node: NodeId) -> bool {
        self.deferred_promise.as_ref().is_some_and(|deferred| deferred.0 == node)
    }

    fn count_promise(&mut self, node: NodeId, promise: Promise, now: Time) {
        let index = self.replicas.iter().position(|replica| replica.node == node);
        let index = index.expect("the node is a voter");
        self.replicas[index].trust = Some(promise.trust);
        self.promised_commit_lsns[index] = promise.commit_lsn;
        self.promise_partners.retain(|&(witness, _)| witness != node);
        self.promise_partners.extend(promise.partners.iter().map(|&partner| (node, partner)));
        self.adopted_commit_lsn = self.adopted_commit_lsn.max(promise.commit_lsn);
        self.lease_barrier = self.lease_barrier.max(now + promise.lease_barrier);
        let position = get_position(&promise);
        if position > self.adopted {
            self.adopted = position;
            self.last_lsn = position.lsn;
            self.history = promise.history;
        }
    }

    fn start_epoch(&mut self) -> Option<Record> {
        if !self.has_promise_quorum() {
            return None;
        }
        // That epoch's owner waited for all earlier leases, and a later owner that had served
        // would have its `EpochStart` in the adopted log (I5).
        if self.released_epoch == Some(self.adopted.epoch) {
            self.lease_barrier = Time(0);
        }
        let record = self.build_record(RecordKind::EpochStart, self.claim_timestamp_ms, &[]);
        self.history.push(record.position());
        self.phase = Phase::Starting;
        Some(record)
    }

    /// Whether another promise of `node` could count for more than its last one.
    pub fn needs_promise(&self, node: NodeId) -> bool {
        let mut voters = self.replicas.iter().filter(|replica| replica.is_voter);
        self.phase == Phase::Fencing
            && voters.any(|replica| {
                replica.node == node && self.get_counted_trust(replica) != Some(Trust::Verified)
            })
    }

    /// A witness's promise omits records that only its partners' promises show.
    fn get_counted_trust(&self, replica: &Replica) -> Option<Trust> {
        let is_verified = |node| {
            self.replicas
                .iter()
                .any(|other| other.node == node && other.trust == Some(Trust::Verified))
        };
        let mut partners =
            self.promise_partners.iter().filter(|(witness, _)| *witness == replica.node);
        replica.trust.filter(|_| partners.all(|&(_, partner)| is_verified(partner)))
    }

    fn has_promise_quorum(&self) -> bool {
        Trust::has_quorum(
            self.replicas.iter().filter_map(|replica| self.get_counted_trust(replica)),
        )
    }

    pub fn build_record(&self, kind: RecordKind, timestamp_ms: u64, payload: &[u8]) -> Record {
        let (slot, epoch, lsn) = (self.slot, self.epoch, self.last_lsn + 1);
        Record::new(RecordHeader { slot, epoch, lsn, kind, timestamp_ms }, payload)
    }

    #[inline]
    pub fn push_record(&mut self, lsn: Lsn, record: Bytes) {
        assert_eq!(lsn, self.last_lsn + 1, "gap in the log of slot {}", self.slot);
        self.last_lsn = lsn;
        self.tail_bytes += record.len();
        self.tail.push(record);
    }

    /// `lsn` is at most `last_lsn`, unless the slot is fencing.
    pub fn handle_acknowledgement(&mut self, node: NodeId, lsn: Lsn, links: &mut Links) {
        // Copies of an older epoch's record do not commit it: a replica counts only once it holds
        // this epoch's start.
        if self.phase == Phase::Fencing || lsn <= self.adopted.lsn {
            return;
        }
        self.record_catch_up(node, lsn);
        self.witnesses.retain(|witnessed| witnessed.node != node || witnessed.lsn > lsn);
        let Some(replica) = self.find_replica(node) else { return };
        let is_first_acknowledgement = replica.durable_lsn == 0;
        replica.durable_lsn = replica.durable_lsn.max(lsn);

        self.advance_commit_lsn(links);
        if is_first_acknowledgement && let Some(epoch) = self.find_first_needed_epoch() {
            links.broadcast(self.get_recipients(), || Entry::PruneHistory(self.slot, epoch));
        }
    }

    /// The epoch before which the replicas may prune their histories.
    fn find_first_needed_epoch(&self) -> Option<Epoch> {
        // During a replica change, the replaced node can still be part of a later claim.
        if self.adopted.lsn == 0 || self.replicas.iter().any(|replica| !replica.is_voter) {
            return None;
        }
        let holds_start = self.replicas.each_ref().map(|replica| replica.durable_lsn > 0);
        if holds_start == [true; REPLICA_COUNT] {
            return Some(self.epoch);
        }
        // The absent replica can copy records that no history identifies only as committed ones. So
        // both others must have persisted their commit, since either may lose its disk.
        let get_lsn = |index| if holds_start[index] { self.promised_commit_lsns[index] } else { 0 };
        let commit_lsn = find_quorum_value(std::array::from_fn(get_lsn));
        self.history
            .find_epoch(commit_lsn)
            .filter(|_| self.history.entries().len() > MAX_HISTORY_LENGTH)
    }

    #[inline]
    pub fn record_catch_up(&mut self, node: NodeId, acknowledged_lsn: Lsn) {
        let is_current = acknowledged_lsn > self.commit_lsn || acknowledged_lsn == self.last_lsn;
        if let Some(replica) = self.find_replica(node) {
            replica.was_detached &= !is_current;
        }
    }

    pub fn advance_commit_lsn(&mut self, links: &mut Links) {
        let get_vote = |replica: &Replica| if replica.is_voter { replica.durable_lsn } else { 0 };
        let lsn = find_quorum_value(self.replicas.each_ref().map(get_vote));
        let lsn = lsn.max(self.find_witnessed_commit_lsn());
        if lsn <= self.commit_lsn {
            return;
        }
        self.commit_lsn = lsn;
        let (slot, epoch) = (self.slot, self.epoch);
        links.broadcast(self.get_recipients(), || Entry::Commit(SlotProgress { slot, epoch, lsn }));
        let committed_count = self.tail.len() - (self.last_lsn - lsn) as usize;
        let lengths = self.tail.drain(..committed_count).map(|record| record.len());
        self.tail_bytes -= lengths.sum::<usize>();
        if self.tail.is_empty() && self.tail.spilled() {
            // The heap buffer would be a cache miss for the next append.
            self.tail = SmallVec::new();
        }
    }

    pub fn has_large_record(&self) -> bool {
        self.tail.iter().any(|record| record.len() > FRAGMENT_LENGTH)
    }

    pub fn has_fragments_in_transit(&self, links: &Links) -> bool {
        let mut outboxes =
            self.replicas.iter().filter_map(|replica| links.get_outbox(replica.node));
        outboxes.any(|outbox| outbox.has_fragments(self.slot))
    }

    /// The last time at which a quorum either had the first uncommitted record, or was working
    /// through a queue that held it. That record was queued no later than `enqueue_time`.
    pub fn find_progress_time(&self, links: &Links, enqueue_time: Time, now: Time) -> Time {
        let get_time = |replica: &Replica| {
            let is_counted = replica.is_voter && replica.is_attached && !replica.was_detached;
            let outbox = links.get_outbox(replica.node).filter(|_| is_counted)?;
            if replica.durable_lsn.max(self.get_witnessed_lsn(replica.node)) > self.commit_lsn {
                return Some(now);
            }
            (outbox.delivery.delivered_time < enqueue_time || outbox.has_fragments(self.slot))
                .then_some(outbox.delivery.progress_time)
        };
        // A witness's acknowledgement forms no quorum with a replica other than its partner.
        let get_paired_time = |replica: &Replica| {
            let is_partner = |other: &&Replica| {
                self.witnesses.iter().any(|witnessed| {
                    (witnessed.node, witnessed.partner) == (replica.node, other.node)
                        && witnessed.lsn > self.commit_lsn
                })
            };
            self.replicas.iter().filter(is_partner).map(get_time).fold(get_time(replica), Ord::min)
        };
        find_quorum_value(self.replicas.each_ref().map(get_paired_time)).unwrap_or_default()
    }

    #[inline]
    pub fn get_recipients(&self) -> Recipients {
        self.replicas.each_ref().map(|replica| replica.is_attached.then_some(replica.node))
    }

    pub fn compute_status(&self, links: &Links) -> SlotStatus {
        let voters = self.replicas.iter().filter(|replica| replica.is_voter && replica.is_attached);
        let has_space = |replica: &&Replica| !links.by_node[&replica.node].is_disk_full;
        match self.phase {
            Phase::Fencing | Phase::Starting => SlotStatus::Recovering,
            Phase::Stalled => SlotStatus::Stalled,
            Phase::Serving if voters.clone().count() < QUORUM_SIZE => SlotStatus::NoQuorum,
            Phase::Serving if voters.filter(has_space).count() < QUORUM_SIZE => {
                SlotStatus::DiskFull
            }
            Phase::Serving => SlotStatus::Available,
        }
    }
}
