//! The owner's side of the protocol: claims slots, replicates their records and decides commits.
//!
//! A claim fences two replicas, adopts the log whose last record has the highest position, and
//! commits an `EpochStart` record after it. Replicas fill gaps from their peers, so the writer
//! keeps only uncommitted records and what it has not sent yet.

mod bulk_queues;
mod concurrency;
mod delivery;
mod lag_limit;
mod links;
mod outbox;
mod pacing;
mod progress;
mod replica_set;
mod request_reports;
mod slot;
mod streams;
#[cfg(test)]
mod tests;
mod withdrawn_tails;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::mem;
use std::time::Duration;

use tercet_prefetch::Lookahead;

use self::links::{Link, Links, Recipients};
use self::outbox::Entry;
pub use self::outbox::FRAGMENT_LENGTH;
use self::progress::IsolatedSlot;
use self::replica_set::ReplicaSets;
pub use self::replica_set::{
    Capacity, MAX_ISOLATED_BYTES, MAX_SLOT_CHARGE_BYTES, ReplicaSetKey, build_replica_set_key,
};
use self::slot::{Phase, SlotWriter};
use self::streams::BACKGROUND_RETRY_DELAY;
use self::withdrawn_tails::WithdrawnTail;
use self::witness::WitnessSchedule;
use crate::message::{HandoffNotice, Promise, ReplicaMessage, SlotProgress, WriterMessage};
use crate::{
    DiskMark, Epoch, Incarnation, LogPosition, NodeId, QUORUM_SIZE, REPLICA_COUNT, Record,
    RecordBatch, RecordKind, Slot, SlotRange, Time,
};

/// After this long without progress, the outcome of an uncommitted record is reported as unknown.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// How many bytes of committed records may wait for one slow replica.
pub const MAX_REPLICA_LAG_BYTES: usize = 32 << 20;
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Slots that the controller has assigned to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub slots: SlotRange,
    pub epoch: Epoch,
    pub replicas: [NodeId; REPLICA_COUNT],
    /// The new member of `replicas` during a replica change. It gets records but has no vote.
    pub learner: Option<NodeId>,
    /// An earlier epoch whose owner has served and then released its lease. If the adopted log ends
    /// in that epoch, no lease is in use, and the claim ignores the lease barriers.
    pub released_epoch: Option<Epoch>,
}

/// A notice, and the replicas that relay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutgoingNotice {
    pub replicas: [NodeId; REPLICA_COUNT],
    pub recipient: Incarnation,
    pub notice: HandoffNotice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotStatus {
    /// The claim is in progress; nothing may be served (I5).
    Recovering,
    Available,
    /// Only reads and removals may execute.
    DiskFull,
    /// Fewer than two replicas are reachable. Only reads may execute.
    NoQuorum,
    /// Uncommitted records have an unknown outcome. Nothing may be served until they commit.
    Stalled,
    /// Another owner has the slot. Uncommitted records have an unknown outcome. Final.
    Fenced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The `EpochStart` record, which follows `adopted`, is committed, so the slot can be loaded.
    /// It follows that record's `Committed`, because loading needs the commit LSN as its `min_lsn`.
    Recovered {
        slot: Slot,
        epoch: Epoch,
        adopted: LogPosition,
    },
    Committed(SlotProgress),
    StatusChanged {
        slot: Slot,
        epoch: Epoch,
        status: SlotStatus,
    },
    /// The replica lags by too much, broke the protocol, or has been replaced by a later process. The
    /// driver closes the connection and opens a new one.
    Disconnect(NodeId),
    Notice(HandoffNotice),
}

/// The writer of all slots of one compute incarnation.
///
/// After any call, the driver drains [`Self::poll_event`], [`Self::poll_ready_node`] and
/// [`Self::poll_capacity_change`]. It calls [`Self::handle_timeout`] at [`Self::next_timeout`], and
/// [`Self::schedule_due_records`] at [`Self::get_next_send_time`]. It sends `Hello` itself.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    slots: SlotWriters,
    links: Links,
    events: VecDeque<Event>,
    replica_sets: ReplicaSets,
    capacity_changes: BTreeMap<ReplicaSetKey, Capacity>,
    isolated_slots: BTreeMap<Slot, IsolatedSlot>,
    pending_append_count: usize,
    witness_schedule: WitnessSchedule,
    withdrawn_tails: BTreeMap<Slot, WithdrawnTail>,
    /// Limits the warnings about `withdrawn_tails` to one for each message.
    tail_warning_time: Time,
    lease_barriers: BTreeSet<(Time, Slot, Epoch)>,
    retries: BTreeSet<(Time, NodeId, Slot)>,
    uncommitted_bytes: usize,
    /// The position and length of each large record that may be uncommitted.
    space_reservations: Vec<(SlotProgress, usize)>,
    next_tick: Time,
    next_send_time: Option<Time>,
    commit_latency: Option<Duration>,
    has_slow_commit: bool,
    protocol_error_count: u64,
    request_round: u64,
}

#[derive(Clone, Debug, Default)]
struct SlotWriters(Vec<Option<Box<SlotWriter>>>);

impl SlotWriters {
    fn get(&self, slot: Slot) -> Option<&SlotWriter> {
        self.0.get(usize::from(slot))?.as_deref()
    }

    fn get_mut(&mut self, slot: Slot) -> Option<&mut SlotWriter> {
        self.0.get_mut(usize::from(slot))?.as_deref_mut()
    }

    fn find(&mut self, slot: Slot, epoch: Epoch) -> Option<&mut SlotWriter> {
        self.get_mut(slot).filter(|writer| writer.epoch == epoch)
    }

    #[inline]
    fn prefetch_slot(&self, slot: Slot) {
        self.get(slot).map(SlotWriter::prefetch_append_state);
    }
}

impl Writer {
    /// Replaces any earlier claim of these slots. An epoch must never be claimed twice for one
    /// slot, or its LSNs would name two records (I4).
    pub fn claim(&mut self, claim: &Claim, timestamp_ms: u64) {
        let length = self.slots.0.len().max(usize::from(claim.slots.last) + 1);
        self.slots.0.resize_with(length, || None);
        let set_index = self.replica_sets.find_or_insert(build_replica_set_key(claim.replicas));
        for slot in claim.slots.iter() {
            let old_epoch = self.slots.get(slot).map(|writer| writer.epoch);
            assert!(old_epoch < Some(claim.epoch), "{claim:?} follows {old_epoch:?}");
            self.remove(slot);
            let mut writer = SlotWriter::new(slot, claim, set_index, timestamp_ms);
            for node in claim.replicas {
                self.links.get_mut(node).slots.insert(slot);
                writer.open_stream(node, &mut self.links);
            }
            self.slots.0[usize::from(slot)] = Some(Box::new(writer));
        }
    }

    /// Stops writing `slot`. Its uncommitted records may still commit.
    pub fn remove(&mut self, slot: Slot) {
        let Some(mut writer) = self.slots.0.get_mut(usize::from(slot)).and_then(Option::take)
        else {
            return;
        };
        self.uncommitted_bytes -= writer.tail_bytes;
        let set = self.replica_sets.get_mut(writer.replica_set_index);
        set.update_slot(&mut writer, |writer| writer.tail_bytes = 0);
        self.isolated_slots.remove(&slot);
        for replica in &writer.replicas {
            self.links.get_mut(replica.node).slots.remove(&slot);
            self.links.cancel_fragments(replica.node, slot);
        }
    }

    /// Gives the learner its vote, once the controller has recorded the replica change.
    pub fn promote_learner(&mut self, slots: SlotRange, epoch: Epoch, now: Time) {
        for slot in slots.iter() {
            let Some(writer) = self.slots.find(slot, epoch) else { continue };
            writer.replicas.iter_mut().for_each(|replica| replica.is_voter = true);
            self.update_commit_lsn(slot, now, SlotWriter::advance_commit_lsn);
            self.report_status(slot);
        }
        self.update_replica_sets(now);
    }

    pub fn send_notice(&mut self, outgoing: &OutgoingNotice) {
        for node in outgoing.replicas {
            self.links.enqueue(node, Entry::Relay(outgoing.recipient, outgoing.notice));
        }
    }

    /// Encodes the slot's next record. A driver that tracks LSNs itself can encode it instead.
    pub fn build_record(&self, slot: Slot, kind: RecordKind, payload: &[u8]) -> Option<Record> {
        Some(self.slots.get(slot)?.build_record(kind, 0, payload))
    }

    /// [`Self::append_batch`] for one record.
    pub fn append(&mut self, record: Record, now: Time) {
        self.append_batch(&record.into(), now);
    }

    /// Replicates the next records of their slots. Those of an epoch that has ended are dropped.
    /// Consecutive records for the same replicas are queued as one slice of `records`.
    pub fn append_batch(&mut self, records: &RecordBatch, now: Time) {
        let create_entry = |start, end| Entry::Records(RecordBatch(records.0.slice(start..end)));
        let (mut run_start, mut run_recipients) = (0, Recipients::default());
        let mut lookahead = Lookahead::new(records.peek_records());
        for (progress @ SlotProgress { slot, epoch, lsn }, range) in records.peek_records() {
            lookahead.prefetch_next(|(progress, _)| self.slots.prefetch_slot(progress.slot));
            let mut recipients = Recipients::default();
            if let Some(writer) = self.slots.find(slot, epoch) {
                assert!(writer.commit_lsn > 0, "append to slot {slot} during recovery");
                let set = self.replica_sets.get_mut(writer.replica_set_index);
                if !writer.is_isolated && range.len() <= FRAGMENT_LENGTH {
                    set.append_times.push_back((progress, now));
                    self.pending_append_count += 1;
                } else if !writer.is_isolated {
                    set.update_slot(writer, |writer| writer.is_isolated = true);
                    self.isolated_slots.insert(slot, IsolatedSlot::new(writer, now));
                }
                let record = records.0.slice(range.clone());
                set.update_slot(writer, |writer| writer.push_record(lsn, record));
                set.has_deferred_records = [true; REPLICA_COUNT];
                recipients = writer.get_recipients();
                self.uncommitted_bytes += range.len();
            }
            if recipients != run_recipients || range.end - run_start > FRAGMENT_LENGTH {
                self.links.defer_records(run_recipients, || create_entry(run_start, range.start));
                (run_start, run_recipients) = (range.start, recipients);
            }
        }
        self.links.defer_records(run_recipients, || create_entry(run_start, records.0.len()));
        self.update_replica_sets(now);
    }

    /// Handles a message of the current connection to `node`.
    pub fn handle_message(&mut self, node: NodeId, message: ReplicaMessage, now: Time) {
        if let ReplicaMessage::Acknowledged { mark, .. } | ReplicaMessage::Promised { mark, .. } =
            message
        {
            self.handle_mark(node, mark);
        }
        let link = self.links.get_mut(node);
        // The driver may still deliver messages of a connection that it was told to close.
        let Some(outbox) = &mut link.outbox else { return };
        match message {
            ReplicaMessage::Acknowledged { slots, processed_bytes, .. } => {
                outbox.delivery.processed_bytes = processed_bytes;
                outbox.delivery.progress_time = now;
                self.handle_acknowledgements(node, slots, now);
            }
            ReplicaMessage::FragmentProcessed(receipt) => {
                outbox.delivery.progress_time = now;
                match outbox.handle_receipt(receipt) {
                    true => self.links.schedule_link(node),
                    false => self.handle_protocol_error(node, &receipt),
                }
            }
            ReplicaMessage::Witnessed(slots) => self.handle_witnessed(node, slots, now),
            ReplicaMessage::Obligated(slots) => self.handle_obligated(node, slots),
            ReplicaMessage::Throttled => outbox.delivery.progress_time = now,
            ReplicaMessage::Promised { promises, .. } => self.handle_promises(node, promises, now),
            ReplicaMessage::Rejected(rejections) => {
                for rejection in rejections {
                    self.handle_rejection(node, rejection, now);
                }
            }
            ReplicaMessage::Relayed(notice) => self.events.push_back(Event::Notice(notice)),
            ReplicaMessage::BootCount(boot_count) => self.set_min_boot_count(node, boot_count),
            // The driver passes them to the front end.
            ReplicaMessage::Requests(_) => {}
            ReplicaMessage::RecordLimit(limit) => link.record_limit = limit,
            ReplicaMessage::DiskFull(is_disk_full) if is_disk_full == link.is_disk_full => {}
            ReplicaMessage::DiskFull(is_disk_full) => {
                link.is_disk_full = is_disk_full;
                for slot in link.slots.clone() {
                    self.report_status(slot);
                }
            }
        }
        self.update_replica_sets(now);
    }

    pub fn next_timeout(&self) -> Time {
        let barrier = self.lease_barriers.first().map(|entry| entry.0);
        let retry = self.retries.first().map(|entry| entry.0);
        barrier.into_iter().chain(retry).fold(self.next_tick, Time::min)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(&(_, slot, epoch)) = self.lease_barriers.first().filter(|due| due.0 <= now) {
            self.lease_barriers.pop_first();
            if let Some(writer) = self.slots.find(slot, epoch) {
                writer.phase = Phase::Serving;
                self.report_status(slot);
            }
        }
        let mut retries = Vec::new();
        while let Some(&(_, node, slot)) = self.retries.first().filter(|due| due.0 <= now) {
            self.retries.pop_first();
            retries.push((node, slot));
        }
        self.open_streams_by_node(retries);
        if now >= self.next_tick {
            self.next_tick = now + TICK_INTERVAL;
            self.check_links(now);
            self.replica_sets.start_tick();
            self.update_replica_sets(now);
            self.check_isolated_slots(now);
            self.request_witnesses(now);
            self.release_witnesses(now);
            self.update_replica_sets(now);
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Swaps all events with the empty `events`.
    pub fn take_events(&mut self, events: &mut VecDeque<Event>) {
        mem::swap(&mut self.events, events);
    }

    /// A node for which the driver must call [`Self::poll_message`] until that returns `None`.
    pub fn poll_ready_node(&mut self) -> Option<NodeId> {
        self.links.ready_nodes.pop()
    }

    pub fn poll_message(&mut self, node: NodeId) -> Option<WriterMessage> {
        let link = self.links.get_mut(node);
        let message = link.outbox.as_mut()?.pop_message();
        link.is_scheduled &= message.is_some();
        message
    }

    pub fn status(&self, slot: Slot) -> Option<SlotStatus> {
        Some(self.slots.get(slot)?.reported_status)
    }

    /// Counts the record at `position` against its replicas' limits until it commits. Returns false
    /// instead if so many of them lack room for its `length` that it could not commit.
    /// It replaces any earlier reservation for `position`.
    pub fn reserve_disk_space(&mut self, position: SlotProgress, length: usize) -> bool {
        self.space_reservations.retain(|&(SlotProgress { slot, epoch, lsn }, _)| {
            self.slots.find(slot, epoch).is_some_and(|writer| writer.commit_lsn < lsn)
        });
        if self.space_reservations.contains(&(position, length)) {
            return true;
        }
        self.space_reservations.retain(|&(other, _)| other != position);
        let Some(writer) = self.slots.get(position.slot) else { return true };
        let links = (writer.replicas.iter())
            .filter(|replica| replica.is_voter && replica.is_attached)
            .map(|replica| &self.links.by_node[&replica.node]);
        let has_room = |link: &&Link| {
            let reservations = self.space_reservations.iter();
            let reserved_bytes: usize = reservations
                .filter_map(|(other, length)| link.slots.contains(&other.slot).then_some(length))
                .sum();
            link.record_limit.is_none_or(|limit| (reserved_bytes + length) as u64 <= limit)
        };
        let fits = links.clone().filter(has_room).count() >= QUORUM_SIZE.min(links.count());
        self.space_reservations.extend((fits && length > 0).then_some((position, length)));
        fits
    }

    pub fn list_space_reservations(&self) -> Vec<SlotProgress> {
        self.space_reservations.iter().map(|&(position, _)| position).collect()
    }

    /// Whether one of `records` has been appended, and has neither committed nor timed out.
    pub fn is_any_record_committing(&self, records: &[SlotProgress]) -> bool {
        records.iter().any(|&SlotProgress { slot, epoch, lsn }| {
            self.slots.get(slot).is_some_and(|writer| {
                (writer.epoch, writer.phase) == (epoch, Phase::Serving)
                    && (writer.commit_lsn + 1..=writer.last_lsn).contains(&lsn)
            })
        })
    }

    /// Whether the last refusal of [`Self::reserve_disk_space`] counted other records.
    pub fn has_space_reservations(&self) -> bool {
        !self.space_reservations.is_empty()
    }

    /// The number of connections that were closed because a replica confirmed what was never sent.
    pub fn count_protocol_errors(&self) -> u64 {
        self.protocol_error_count
    }

    pub fn witnessed_mark(&self, node: NodeId) -> DiskMark {
        self.links.by_node.get(&node).map(|link| link.witnessed_mark).unwrap_or_default()
    }

    fn handle_promises(&mut self, node: NodeId, promises: Vec<Promise>, now: Time) {
        let mut streams = Vec::new();
        for promise in promises {
            let is_ignored = self.should_ignore_promise(node, &promise, now);
            let Some(writer) = self.slots.find(promise.slot, promise.epoch) else { continue };
            if !is_ignored && let Some(epoch_start) = writer.handle_promise(node, promise, now) {
                self.uncommitted_bytes += epoch_start.as_bytes().len();
                let (lsn, record) = (epoch_start.header().lsn, epoch_start.as_bytes().clone());
                let set = self.replica_sets.get_mut(writer.replica_set_index);
                set.update_slot(writer, |writer| writer.push_record(lsn, record));
                let create_entry = || Entry::Records(epoch_start.clone().into());
                self.links.broadcast(writer.get_recipients(), create_entry);
                streams.extend(writer.replicas.iter().map(|replica| (replica.node, writer.slot)));
                self.witness_schedule.starting_slots.push((writer.slot, writer.epoch, now));
            } else if writer.needs_promise(node) {
                // The replica becomes verified if the controller records a peer as down, and a
                // witness independent when it has closed its gap.
                let delay = BACKGROUND_RETRY_DELAY * if writer.is_deferred(node) { 2 } else { 1 };
                self.retries.insert((now + delay, node, writer.slot));
            }
        }
        self.open_streams_by_node(streams);
    }

    fn handle_acknowledgements(&mut self, node: NodeId, slots: Vec<SlotProgress>, now: Time) {
        let mut lookahead = Lookahead::new(slots.iter());
        for progress @ &SlotProgress { slot, epoch, lsn } in &slots {
            lookahead.prefetch_next(|progress| self.slots.prefetch_slot(progress.slot));
            let Some(writer) = self.slots.find(slot, epoch) else { continue };
            if lsn > writer.last_lsn {
                return self.handle_protocol_error(node, progress);
            }
            self.update_commit_lsn(slot, now, |writer, links| {
                writer.handle_acknowledgement(node, lsn, links);
            });
        }
    }

    fn handle_protocol_error(&mut self, node: NodeId, confirmation: &dyn Debug) {
        tracing::error!(%node, ?confirmation, "a replica confirmed data that was never sent");
        self.protocol_error_count += 1;
        self.handle_disconnected(node);
        self.events.push_back(Event::Disconnect(node));
    }

    /// Applies `update`, and reports any commit that it causes.
    #[inline]
    fn update_commit_lsn(
        &mut self,
        slot: Slot,
        now: Time,
        update: impl FnOnce(&mut SlotWriter, &mut Links),
    ) {
        let writer = self.slots.get_mut(slot).expect("the caller found the slot");
        let (old_commit_lsn, old_tail_bytes) = (writer.commit_lsn, writer.tail_bytes);
        let set = self.replica_sets.get_mut(writer.replica_set_index);
        set.update_slot(writer, |writer| update(writer, &mut self.links));
        let (epoch, lsn) = (writer.epoch, writer.commit_lsn);
        if lsn == old_commit_lsn {
            return;
        }
        self.uncommitted_bytes -= old_tail_bytes - writer.tail_bytes;
        self.events.push_back(Event::Committed(SlotProgress { slot, epoch, lsn }));
        if writer.is_isolated {
            if writer.tail.is_empty() {
                (writer.is_isolated, set.progress_time) = (false, now);
                let isolated = self.isolated_slots.remove(&slot);
                self.has_slow_commit |= isolated.is_some_and(|isolated| isolated.is_slow(now));
            }
            // A replica flushes a large record at once, and must copy it forward if it is uncommitted.
            writer
                .get_recipients()
                .into_iter()
                .flatten()
                .for_each(|node| self.links.schedule_link(node));
        }
        if old_commit_lsn == 0 {
            // Loading waits for the replicas to learn this commit LSN, so it is sent at once.
            self.next_tick = now;
            self.withdrawn_tails.remove(&slot);
            self.events.push_back(Event::Recovered { slot, epoch, adopted: writer.adopted });
        }
        if writer.phase == Phase::Starting && now < writer.lease_barrier {
            self.lease_barriers.insert((writer.lease_barrier, slot, epoch));
        } else if writer.phase != Phase::Serving && writer.tail.is_empty() {
            writer.phase = Phase::Serving;
            self.report_status(slot);
        }
    }

    fn report_status(&mut self, slot: Slot) {
        let writer = self.slots.get_mut(slot).expect("the caller found the slot");
        let status = writer.compute_status(&self.links);
        if mem::replace(&mut writer.reported_status, status) != status {
            self.events.push_back(Event::StatusChanged { slot, epoch: writer.epoch, status });
        }
    }
}
