//! Which owner this node directs a slot's clients to.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tercet_cluster::{Owner, Placement};
use tercet_log::{Epoch, SLOT_COUNT, Slot, SlotRange};

/// By slot, the last epoch that this node or its handoff target has served. Both know that before
/// the controller advertises it, which takes a Raft commit.
pub(crate) struct ServedEpochs(Box<[AtomicU32]>);

impl Default for ServedEpochs {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl ServedEpochs {
    pub(super) fn record_epoch(&self, slots: SlotRange, epoch: Epoch) {
        for slot in slots.iter() {
            self.0[usize::from(slot)].fetch_max(epoch.0, Relaxed);
        }
    }

    /// The owner that MOVED and CLUSTER SLOTS name for `slot`.
    pub fn find_owner(&self, slot: Slot, placement: &Placement) -> Option<Owner> {
        let is_served = self.0[usize::from(slot)].load(Relaxed) == placement.assigned_owner.epoch.0;
        if is_served { Some(placement.assigned_owner) } else { placement.advertised_owner }
    }
}
