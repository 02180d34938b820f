//! The state of each slot on a compute node: from following it, through a claim, to giving it up.

mod actions;
mod epochs;
mod tables;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use tercet_cluster::{FOLLOW_LOG_VERSION, HandoffPhase, SlotMap, Topology};
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::{Epoch, Incarnation, LogPosition, NodeId, Slot, SlotRange, Time};

use self::actions::PendingActions;
pub use self::actions::{Actions, TableOperation};
use crate::scheduler::{KeyWaiter, LoadScheduler, Roles};
use crate::slot_array::SlotArray;
use crate::{LoadStatus, MemoryStatus, Outcome, SchedulerConfig};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The node holds nothing of `epoch`. It may follow the slot.
    #[default]
    Idle,
    /// `is_ready` says that earlier leases have ended.
    Claiming {
        step: ClaimStep,
        is_ready: bool,
    },
    Serving,
    /// New commands are held while the last records commit.
    Draining,
    /// The lease is released. Commands stay held until some node serves the slot in a new epoch.
    Released,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ClaimStep {
    /// Waits for the `EpochStart` record to commit.
    Recovering,
    /// Waits for the operations on an earlier table. The log up to this position is committed.
    Recovered(LogPosition),
    /// Waits for the followed table to reach this position.
    CatchingUp(LogPosition),
    /// Waits for earlier leases.
    Installed,
    /// Waits for the front end to serve.
    Starting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum OwnedTable {
    /// The front end has no table, once the pending operations have completed.
    #[default]
    None,
    /// Its loading starts when the pending operations have completed.
    New {
        is_loaded: bool,
        is_empty: bool,
    },
    Current,
    /// It was drained after the record at this position.
    Held(LogPosition),
}

#[derive(Clone, Copy, Debug, Default)]
struct SlotState {
    phase: Phase,
    /// The last epoch claimed. It is never claimed again (I4).
    epoch: Epoch,
    /// `epoch` has ended, and the controllers have not assigned another in time.
    needs_reserved_epoch: bool,
    table: OwnedTable,
    pending_operation_count: u32,
    learner: Option<NodeId>,
    /// The last epoch that its owner is known to have served and released.
    released_epoch: Option<Epoch>,
    is_successor: bool,
    preload: Option<PreloadState>,
    /// The slot is in `changed_slots`.
    is_changed: bool,
}

/// The target's side of a handoff.
#[derive(Clone, Copy, Debug)]
struct PreloadState {
    /// The owner's epoch. A new one needs another report.
    epoch: Epoch,
    start_time: Time,
    is_reported: bool,
}

/// After a batch of `handle_*` calls, and at [`Self::next_timeout`], the driver calls
/// [`Self::take_actions`].
pub struct Lifecycle {
    node: NodeId,
    incarnation: Incarnation,
    placements: Arc<SlotMap>,
    /// Of the topology that has `placements`.
    reserved_epoch_count: u32,
    /// The node follows these as their successor or read replica, unless it owns them.
    successor_ranges: Vec<SlotRange>,
    slots: SlotArray<SlotState>,
    changed_slots: Vec<Slot>,
    /// The ranges that are being handed to this node.
    handoff_ranges: Vec<SlotRange>,
    scheduler: LoadScheduler,
    pending: PendingActions,
}

impl Lifecycle {
    pub fn new(node: NodeId, incarnation: Incarnation, config: SchedulerConfig) -> Self {
        Self {
            node,
            incarnation,
            placements: Arc::default(),
            reserved_epoch_count: 0,
            successor_ranges: Vec::new(),
            slots: SlotArray::new(),
            changed_slots: Vec::new(),
            handoff_ranges: Vec::new(),
            scheduler: LoadScheduler::new(config),
            pending: PendingActions::default(),
        }
    }

    /// Considers only the slots that `select_slots` yields, so that a simulator can run a sample.
    pub fn handle_topology<I: Iterator<Item = Slot>>(
        &mut self,
        topology: &Topology,
        select_slots: impl Fn(SlotRange) -> I,
    ) {
        self.scheduler.hasher = KeyHasher::new(topology.hash_seed);
        if topology.has_hot_key_lists() {
            self.scheduler.enable_hot_keys();
        }
        if topology.get_cluster_version() >= FOLLOW_LOG_VERSION {
            self.scheduler.enable_continuous_streams();
        }
        self.scheduler.serves_reads = topology.has_read_replicas();
        let get_boot_count = |&node| (node, topology.get_min_boot_count(node));
        self.scheduler.set_boot_counts(topology.storage_nodes.keys().map(get_boot_count).collect());
        self.reserved_epoch_count = topology.get_reserved_epoch_count();
        let old_placements = mem::replace(&mut self.placements, topology.slots.clone());
        for (range, placement) in topology.slots.find_changes(&old_placements) {
            let is_recipient =
                [placement.assigned_owner.node, placement.get_next_owner()].contains(&self.node);
            let slots = match is_recipient {
                true => Vec::from_iter(select_slots(range)),
                false => self.slots.iter_range(range).map(|(slot, _)| slot).collect(),
            };
            slots.into_iter().for_each(|slot| _ = self.get_changed_state(slot));
        }
        let handoffs = self.placements.ranges().iter().filter(|(_, placement)| {
            placement.handoff.is_some_and(|handoff| handoff.target == self.node)
        });
        self.handoff_ranges = handoffs.map(|(range, _)| *range).collect();

        self.scheduler.has_preloading_target = self.placements.ranges().iter().any(|(_, next)| {
            next.assigned_owner.node == self.node
                && next.handoff.is_some_and(|handoff| handoff.phase == HandoffPhase::Preloading)
        });

        let preferred =
            self.placements.project(|next| (next.preferred_node == self.node).then_some(()));
        let roles = Roles {
            preferred_ranges: preferred.into_iter().map(|(range, ())| range).collect(),
            regular_ranges: topology.list_regular_ranges(self.node),
            successor_ranges: topology.list_takeover_ranges(self.node),
        };
        let old_roles = self.scheduler.get_roles().clone();
        if roles != old_roles {
            let old_ranges = old_roles.preferred_ranges.into_iter().chain(old_roles.regular_ranges);
            for slot in old_ranges.flat_map(&select_slots) {
                if !roles.is_regular_slot(slot) && self.slots.get(slot).is_some() {
                    self.get_changed_state(slot);
                }
            }
            self.scheduler.set_roles(roles);
        }
        let ranges = topology.list_followed_ranges(self.node);
        if ranges != self.successor_ranges {
            let old_ranges = mem::replace(&mut self.successor_ranges, ranges.clone());
            for (ranges, is_successor) in [(old_ranges, false), (ranges, true)] {
                for slot in ranges.into_iter().flat_map(&select_slots) {
                    self.get_changed_state(slot).is_successor = is_successor;
                }
            }
        }
    }

    /// The storage nodes to keep connections to: those of the slots that the node has or may get.
    pub fn collect_storage_nodes(&self, topology: &Topology) -> BTreeSet<NodeId> {
        let mut nodes = topology.get_lease_grantors(self.node);
        let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
        let owned = placements.filter(|placement| placement.assigned_owner.node == self.node);
        nodes.extend(owned.filter_map(|placement| placement.get_learner()));
        let followed =
            self.successor_ranges.iter().flat_map(|&range| topology.slots.iter_range(range));
        nodes.extend(followed.flat_map(|(_, placement)| placement.replicas));
        nodes
    }

    /// The log up to `adopted`, and the epoch's start after it, are committed.
    pub fn handle_recovered(&mut self, slot: Slot, epoch: Epoch, adopted: LogPosition) {
        if let Some(Phase::Claiming { step, .. }) = self.find_phase(slot, epoch) {
            *step = ClaimStep::Recovered(adopted);
        }
    }

    /// Earlier leases have ended.
    pub fn handle_ready(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(Phase::Claiming { is_ready, .. }) = self.find_phase(slot, epoch) {
            *is_ready = true;
        }
    }

    /// `position` is the last record that the node has appended.
    pub fn handle_drained(&mut self, slot: Slot, position: LogPosition) {
        if let Some(phase @ Phase::Draining) = self.find_phase(slot, position.epoch) {
            *phase = Phase::Released;
            self.get_changed_state(slot).table = OwnedTable::Held(position);
            self.pending.release_reports.insert((slot, position.epoch));
            self.record_release(slot, position.epoch);
            self.queue_notice(slot, position.epoch, NoticeKind::Released);
        }
    }

    /// A `Released` notice can precede the topology that assigns its slots to this node. After a
    /// `Serving` notice, client-side caches and subscriptions must end without waiting for a
    /// controller, because the target accepts writes.
    pub fn handle_notice(&mut self, HandoffNotice { slots, epoch, kind }: HandoffNotice) {
        for slot in slots.iter() {
            match (kind, self.slots.get_mut(slot)) {
                (NoticeKind::Grown, _) => self.scheduler.request_listing(slot),
                (NoticeKind::Released, _) => self.record_release(slot, epoch),
                (NoticeKind::Serving, Some(state))
                    if state.phase == Phase::Released && state.epoch < epoch =>
                {
                    self.end_ownership(slot);
                }
                _ => {}
            }
        }
    }

    /// Storage rejected `epoch`, or the node can no longer trust its copy of the slot.
    pub fn handle_fenced(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(Phase::Claiming { .. } | Phase::Serving) = self.find_phase(slot, epoch) {
            self.end_ownership(slot);
            self.pending.releases.insert((slot, epoch));
            // The controller ignores this if it has assigned a later epoch.
            self.pending.epoch_requests.insert((slot, epoch));
        }
    }

    /// Claims `slot` in the epoch after `ended_epoch`, if that is reserved for this process and the
    /// controllers have assigned no other. Once they answer, the slot moves to the one that they assign.
    ///
    /// The writer must have ended `ended_epoch`. A replica that loses its disk restores only the
    /// assigned epoch as its promise, and so would accept that writer again.
    pub fn claim_reserved_epoch(&mut self, slot: Slot, ended_epoch: Epoch) {
        if let Some(Phase::Idle) = self.find_phase(slot, ended_epoch) {
            self.get_changed_state(slot).needs_reserved_epoch = true;
        }
    }

    /// The front end has dropped the table, and the log is committed up to its last record. It holds
    /// exactly what clients were told, so the slot continues in the same epoch.
    pub fn handle_abandoned(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(Phase::Serving | Phase::Claiming { step: ClaimStep::Starting, .. }) =
            self.find_phase(slot, epoch)
        {
            self.install_table(slot, Box::new(SlotTable::new_unloaded(self.scheduler.hasher)));
            self.queue_operation(slot, TableOperation::Serve);
        }
    }

    pub fn handle_operation_done(&mut self, slot: Slot) {
        self.get_changed_state(slot).pending_operation_count -= 1;
    }

    /// `table` is given if it equals the log at that committed position.
    pub fn handle_removed(&mut self, slot: Slot, table: Option<(SlotTable, LogPosition)>) {
        self.handle_operation_done(slot);
        if let Some((table, position)) = table {
            let replicas = self.placements.get(slot).expect("the slot was claimed").replicas;
            self.scheduler.retain_table(slot, replicas, table, position);
        }
    }

    pub fn handle_outcome(&mut self, now: Time, outcome: Outcome) {
        self.scheduler.handle_outcome(now, outcome);
    }

    /// A command needs a large key of an owned slot. `waiter` is dropped when its load has ended.
    pub fn demand_key(&mut self, now: Time, slot: Slot, key: Bytes, bytes: u64, waiter: KeyWaiter) {
        self.scheduler.demand_key(now, slot, key, bytes, waiter);
    }

    pub fn get_status(&self) -> LoadStatus {
        self.scheduler.get_status()
    }

    /// Whether the node holds the large keys and hot keys of `ranges`, as far as they will load.
    pub fn is_warm(&self, ranges: &[SlotRange]) -> bool {
        self.scheduler.is_warm(ranges)
    }

    /// The owned slots whose first loading has not finished.
    pub fn get_loading_slots(&self) -> &BTreeSet<Slot> {
        &self.scheduler.loading_slots
    }

    /// The estimated size of the demanded keys that are loading or queued.
    pub fn get_demanded_bytes(&self) -> u64 {
        self.scheduler.get_demanded_bytes()
    }

    pub fn next_timeout(&self) -> Time {
        self.scheduler.next_timeout()
    }

    pub fn take_actions(&mut self, now: Time, memory: MemoryStatus) -> Actions {
        let mut loads = Vec::new();
        loop {
            for (slot, table) in mem::take(&mut self.scheduler.caught_up_tables) {
                self.finish_catch_up(slot, table);
            }
            // Actions are merged into ranges, which needs them in order.
            self.changed_slots.sort_unstable();
            for slot in mem::take(&mut self.changed_slots) {
                if let Some(&placement) = self.placements.get(slot) {
                    self.reconcile_epoch(slot, &placement);
                    self.reconcile_table(now, slot, &placement);
                }
                self.get_changed_state(slot).is_changed = false;
            }
            loads.append(&mut self.scheduler.start_loads(now, memory));
            if self.scheduler.caught_up_tables.is_empty() {
                break;
            }
        }
        let states = self.pending.has_promotion.then(|| self.slots.iter_range(SlotRange::ALL));
        let promotions = (states.into_iter().flatten())
            .filter(|(_, state)| state.phase != Phase::Idle && state.learner.is_none())
            .map(|(slot, state)| (slot, state.epoch));
        let promotions = SlotRange::coalesce(promotions);
        let garbage = mem::take(&mut self.scheduler.garbage);
        let mut actions =
            Actions { promotions, loads, garbage, ..mem::take(&mut self.pending).into() };
        actions.commands.extend(self.report_preloads(now, memory));
        actions
    }

    fn get_changed_state(&mut self, slot: Slot) -> &mut SlotState {
        let state = self.slots.get_or_insert_with(slot, SlotState::default);
        if !mem::replace(&mut state.is_changed, true) {
            self.changed_slots.push(slot);
        }
        state
    }

    /// Returns `None` for an event of an earlier epoch.
    fn find_phase(&mut self, slot: Slot, epoch: Epoch) -> Option<&mut Phase> {
        self.slots.get(slot).filter(|state| state.epoch == epoch)?;
        Some(&mut self.get_changed_state(slot).phase)
    }
}
