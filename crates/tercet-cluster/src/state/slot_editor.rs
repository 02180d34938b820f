//! Changes to placements within one batch of commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use tercet_log::{Epoch, Incarnation, NodeId, SLOT_COUNT, Slot, SlotRange};

use crate::{Owner, Placement, SlotMap, push_range};

/// A mutable copy of a [`SlotMap`], made on first use, so that a batch rebuilds the map once.
pub struct SlotEditor {
    original: Arc<SlotMap>,
    /// Each placement extends from its key to the next key.
    placements: BTreeMap<Slot, Placement>,
}

impl SlotEditor {
    pub fn new(original: Arc<SlotMap>) -> Self {
        Self { original, placements: BTreeMap::new() }
    }

    pub fn iter_mut(&mut self, range: SlotRange) -> impl Iterator<Item = &mut Placement> {
        if self.placements.is_empty() {
            let ranges = self.original.ranges().iter();
            self.placements = ranges.map(|(range, placement)| (range.first, *placement)).collect();
        }
        for boundary in [range.first, (range.last + 1) % SLOT_COUNT as Slot] {
            if let Some((_, &placement)) = self.placements.range(..=boundary).next_back() {
                self.placements.insert(boundary, placement);
            }
        }
        self.placements.range_mut(range.iter()).map(|(_, placement)| placement)
    }

    /// The compare-and-swap of every command that names an epoch.
    pub fn iter_epoch_mut(
        &mut self,
        range: SlotRange,
        epoch: Epoch,
    ) -> impl Iterator<Item = &mut Placement> {
        self.iter_mut(range).filter(move |placement| placement.assigned_owner.epoch == epoch)
    }

    pub fn into_slot_map(self) -> Arc<SlotMap> {
        let mut ranges = Vec::with_capacity(self.placements.len());
        let ends = self.placements.keys().copied().skip(1).chain([SLOT_COUNT as Slot]);
        for ((&first, &placement), end) in self.placements.iter().zip(ends) {
            push_range(&mut ranges, SlotRange::new(first, end - 1), placement);
        }
        if ranges.is_empty() || ranges == self.original.ranges() {
            return self.original;
        }
        Arc::new(ranges.try_into().expect("the placements cover every slot"))
    }
}

/// Consecutive assignments to one process within a batch share an epoch. Adjacent ranges then
/// merge; otherwise every boundary that a takeover creates would remain.
pub struct EpochAllocator {
    pub last_epoch: Epoch,
    /// See [`crate::Topology::get_reserved_epoch_count`].
    pub reserved_count: u32,
    /// The process that got `last_epoch`, if it did so in this batch.
    last_process: Option<(NodeId, Incarnation)>,
}

impl EpochAllocator {
    pub fn new(last_epoch: Epoch, reserved_count: u32) -> Self {
        Self { last_epoch, reserved_count, last_process: None }
    }

    /// The owner's epoch is greater than `previous_epoch`.
    pub fn create_owner(
        &mut self,
        node: NodeId,
        incarnation: Incarnation,
        previous_epoch: Epoch,
    ) -> Owner {
        let process = Some((node, incarnation));
        if self.last_process != process || self.last_epoch == previous_epoch {
            let epoch = self.last_epoch.0.checked_add(self.reserved_count + 1);
            self.last_epoch.0 = epoch.expect("the epoch counter overflowed");
            self.last_process = process;
        }
        Owner { node, incarnation, epoch: self.last_epoch }
    }

    /// Cancels the previous epoch's handoff and replica switch.
    pub fn assign_owner(
        &mut self,
        placement: &mut Placement,
        node: NodeId,
        incarnation: Incarnation,
    ) {
        placement.assigned_owner =
            self.create_owner(node, incarnation, placement.assigned_owner.epoch);
        placement.handoff = None;
        if let Some(change) = &mut placement.replica_change {
            change.is_switching = false;
        }
    }

    pub fn renew_epoch(&mut self, placement: &mut Placement) {
        let Owner { node, incarnation, .. } = placement.assigned_owner;
        self.assign_owner(placement, node, incarnation);
    }
}
