//! A storage node's side of the protocol in [`crate::message`], for all the slots that it hosts.
//!
//! [`Replica`] makes every decision about fences, appends, leases, reads and catch-up.
//! [`FailureDetector`] turns lease renewals into health reports, [`SilentOwners`] into holds of
//! append connections, and [`BootHistory`] detects a rolled-back disk.

mod absence;
mod append;
mod boot;
mod catch_up;
mod copy_batches;
mod copy_choice;
mod disk_space;
mod failure_detector;
mod held_records;
mod hosting;
mod lease;
mod read;
mod requests;
mod silent_owners;
mod slot;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::{BTreeMap, VecDeque};
use std::mem;

pub use append::ProtocolError;
pub use boot::BootHistory;
pub use catch_up::{CopyId, SnapshotEnd};
pub use disk_space::DiskSpace;
pub use failure_detector::{FailureDetector, HealthView};
pub use hosting::{Hosting, ReplicaRole, ReplicaStatus, has_recorded_return};
pub use silent_owners::{Admission, SilentOwners};
use tercet_prefetch::Lookahead;

use self::append::AppendConnection;
use self::catch_up::CatchUp;
use self::disk_space::SpaceState;
use self::lease::LeaseGroups;
use self::requests::ReportedRequests;
use self::slot::{SlotMap, SlotReplica, WriteQueue};
use self::witness::Witnesses;
use crate::durable::{LogState, LogWrite, WitnessWrite};
use crate::message::{ReplicaMessage, SlotProgress, Trust};
use crate::{DiskMark, Epoch, NodeId, Slot, SlotRange, Time};

const MAX_RESERVED_ACKNOWLEDGEMENTS: usize = 256;

/// Identifies one accepted connection. The driver never reuses a value, and later connections
/// have greater ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A change for the storage engine. Changes take effect in the order issued.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DiskWrite {
    Log(LogWrite),
    /// Replaces the state of `snapshots` with the data that request `copy` received, and discards
    /// the rest of that data.
    InstallSnapshots {
        copy: CopyId,
        snapshots: Vec<SnapshotEnd>,
    },
    /// Deletes the slots' data. Their promises remain.
    DropSlots(Vec<Slot>),
    /// Takes effect after all other kinds of its batch.
    Witness(WitnessWrite),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaLimits {
    /// The most bytes of streamed records that wait for gaps to be closed.
    pub max_held_bytes: usize,
    /// A claim's gap of up to this many records is requested from both peers at once.
    pub max_hedged_gap: u64,
    /// The most slots in one snapshot request. Log requests have no such limit, because each one
    /// makes the peer read its WAL.
    pub max_snapshot_slot_count: usize,
}

impl Default for ReplicaLimits {
    fn default() -> Self {
        Self { max_held_bytes: 256 << 20, max_hedged_gap: 64, max_snapshot_slot_count: 512 }
    }
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplicaCounters {
    pub streamed_records: u64,
    pub streamed_bytes: u64,
    /// Records refused because their epoch is fenced (I3).
    pub rejected_appends: u64,
    /// Fences and attachments refused for the same reason, per slot.
    pub rejected_fences: u64,
    pub rejected_reads: u64,
    pub fences: u64,
    pub truncated_records: u64,
    pub copied_records: u64,
    pub installed_snapshots: u64,
    pub repaired_slots: u64,
    pub witness_sessions: u64,
    pub released_obligations: u64,
}

/// The replicas of one storage node.
///
/// The driver passes inputs to the `handle_*` methods, then repeats this cycle:
/// 1. [`Self::take_writes`] starts a batch, which the driver makes durable.
/// 2. [`Self::handle_writes_durable`] ends it and releases the replies that depend on it.
/// 3. [`Self::poll_message`] and [`Self::poll_copy_requests`] yield what to send.
///
/// Inputs may also arrive between steps 1 and 2; they belong to the next batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    node: NodeId,
    limits: ReplicaLimits,
    boots: BootHistory,
    mark: DiskMark,
    start_time: Time,
    has_topology: bool,
    layout: hosting::Layout,
    down_nodes: Vec<NodeId>,
    lost_nodes: Vec<NodeId>,
    /// See [`Self::set_unclaimed_ranges`].
    unclaimed_ranges: Vec<SlotRange>,
    /// See [`Self::set_learner_epochs`].
    learner_epochs: Vec<(SlotRange, Epoch)>,
    has_all_learner_epochs: bool,
    has_postponed_removal: bool,
    is_disk_current: bool,
    accepts_data_loss: bool,
    /// See [`Self::take_unsaved_verdict`].
    has_unsaved_verdict: bool,
    has_matching_mark: bool,
    is_superseded: bool,
    space: SpaceState,
    slots: SlotMap,
    queue: WriteQueue,
    /// The slots changed by the batch that the driver is writing.
    in_flight_slots: Vec<Slot>,
    connections: BTreeMap<ConnectionId, AppendConnection>,
    messages: VecDeque<(ConnectionId, ReplicaMessage)>,
    held_bytes: usize,
    lease_groups: LeaseGroups,
    catch_up: CatchUp,
    witnesses: Witnesses,
    requests: ReportedRequests,
    counters: ReplicaCounters,
}

impl Replica {
    /// `recovered` must be durable, and the controller must have recorded the current boot of
    /// `boots`. The replica refuses all requests until the first [`Self::handle_topology`].
    pub fn new(
        node: NodeId,
        limits: ReplicaLimits,
        boots: BootHistory,
        recovered: impl IntoIterator<Item = (Slot, LogState)>,
        now: Time,
    ) -> Self {
        let mut slots = SlotMap::default();
        slots.insert_slots(
            recovered.into_iter().map(|(slot, log)| SlotReplica::new(slot, log)).collect(),
        );
        Self {
            node,
            limits,
            mark: boots.start_mark(),
            boots,
            start_time: now,
            has_topology: false,
            layout: Vec::new(),
            down_nodes: Vec::new(),
            lost_nodes: Vec::new(),
            unclaimed_ranges: Vec::new(),
            learner_epochs: Vec::new(),
            has_all_learner_epochs: true,
            has_postponed_removal: false,
            is_disk_current: false,
            accepts_data_loss: false,
            has_unsaved_verdict: false,
            has_matching_mark: false,
            is_superseded: false,
            space: SpaceState::default(),
            slots,
            queue: WriteQueue::default(),
            in_flight_slots: Vec::new(),
            connections: BTreeMap::new(),
            messages: VecDeque::new(),
            held_bytes: 0,
            lease_groups: LeaseGroups::default(),
            catch_up: CatchUp::default(),
            witnesses: Witnesses::default(),
            requests: ReportedRequests::default(),
            counters: ReplicaCounters::default(),
        }
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    pub fn mark(&self) -> DiskMark {
        self.mark
    }

    pub fn counters(&self) -> ReplicaCounters {
        self.counters
    }

    /// The slot's log, writes that are not yet durable included.
    pub fn get_log(&self, slot: Slot) -> Option<&LogState> {
        self.slots.get(slot).map(|state| &state.log)
    }

    /// Starts a batch by moving the queued writes to `batch`, which must be empty. Replies can
    /// depend on an empty batch too.
    pub fn take_writes(&mut self, batch: &mut Vec<DiskWrite>) {
        assert!(batch.is_empty() && self.in_flight_slots.is_empty(), "a batch is in flight");
        self.prepare_witness_batch();
        mem::swap(batch, &mut self.queue.writes);
        mem::swap(&mut self.in_flight_slots, &mut self.queue.changed_slots);
        let mut lookahead = Lookahead::new(self.in_flight_slots.iter());
        for &slot in &self.in_flight_slots {
            lookahead.prefetch_next(|&slot| self.slots.prefetch_slot(slot));
            let Some(state) = self.slots.get_mut(slot) else { continue };
            state.is_changed = false;
            state.in_flight_lsn = state.log.last_lsn;
            if let Some(stream) = &mut state.stream {
                stream.is_fence_queued = false;
            }
        }
        for connection in self.connections.values_mut() {
            connection.in_flight_promises.append(&mut connection.queued_promises);
            connection.in_flight_bytes = connection.received_bytes;
        }
    }

    /// Ends the batch, after which the engine's durable position is `wal_position`.
    pub fn handle_writes_durable(&mut self, wal_position: u64, now: Time) {
        self.mark.wal_position = wal_position;
        let slot_count = self.in_flight_slots.len();
        let mut lookahead = Lookahead::new(self.in_flight_slots.iter());
        for &slot in &self.in_flight_slots {
            lookahead.prefetch_next(|&slot| self.slots.prefetch_slot(slot));
            let Some(state) = self.slots.get_mut(slot) else { continue };
            state.durable_lsn = state.in_flight_lsn;
            let Some(stream) = &state.stream else { continue };
            if !stream.can_acknowledge(state.durable_lsn) {
                continue;
            }
            let epoch = stream.start.epoch;
            let connection = self.connections.get_mut(&stream.connection);
            let connection = connection.expect("closing a connection detaches its slots");
            // The log now holds every record that was committed with an acknowledgement of an
            // earlier boot, so it no longer matters whether the disk was rolled back (I9).
            if mem::replace(&mut state.trust, Trust::Verified) != Trust::Verified
                && !self.has_matching_mark
            {
                // An earlier process on another machine may have granted one until the attachment.
                state.leases.assume_outstanding_lease(stream.attach_time);
            }
            if connection.acknowledgements.is_empty() {
                connection.acknowledgements.reserve(slot_count.min(MAX_RESERVED_ACKNOWLEDGEMENTS));
            }
            connection.acknowledgements.push(SlotProgress { slot, epoch, lsn: state.durable_lsn });
        }
        self.in_flight_slots.clear();
        self.send_witness_acknowledgements();

        let mark = self.mark;
        for (&id, connection) in &mut self.connections {
            let mut promises = mem::take(&mut connection.in_flight_promises);
            for promise in &mut promises {
                // A release that arrived during the write shortens the claimant's wait.
                if let Some(state) = self.slots.get_member(promise.slot) {
                    let barrier =
                        self.lease_groups.get_barrier(&state.leases, connection.incarnation, now);
                    promise.lease_barrier = promise.lease_barrier.min(barrier);
                }
            }
            if !promises.is_empty() {
                self.messages.push_back((id, ReplicaMessage::Promised { promises, mark }));
            }
            let slots = mem::take(&mut connection.acknowledgements);
            let processed_bytes = connection.in_flight_bytes;
            let old_bytes = mem::replace(&mut connection.acknowledged_bytes, processed_bytes);
            let needs_receipt = slots.is_empty() && old_bytes != processed_bytes;
            let acknowledge =
                |slots| (id, ReplicaMessage::Acknowledged { slots, mark, processed_bytes });
            self.messages.extend((!slots.is_empty()).then(|| acknowledge(slots)));
            let rejections = mem::take(&mut connection.rejections);
            if !rejections.is_empty() {
                self.messages.push_back((id, ReplicaMessage::Rejected(rejections)));
            }
            // A dropped record counts as processed only once its owner knows of the rejection.
            self.messages.extend(needs_receipt.then(|| acknowledge(Vec::new())));
        }
    }

    pub fn poll_message(&mut self) -> Option<(ConnectionId, ReplicaMessage)> {
        self.messages.pop_front()
    }
}
