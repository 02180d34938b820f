//! When this node last owned each slot.
//!
//! A cluster client scans the nodes of a list that it read earlier. A slot that has moved since may
//! belong to a node that is already scanned, or is not on that list. So its former owner lists it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tercet_cluster::Topology;
use tercet_log::{NodeId, SLOT_COUNT, Slot};

use crate::diagnostics::read_unix_time;

const NEVER_OWNED: u32 = 0;
const STILL_OWNED: u32 = u32::MAX;

pub(crate) fn read_unix_minute() -> u32 {
    (read_unix_time().as_secs() / 60) as u32
}

/// By slot, the last Unix minute in which clients were directed to this node.
pub(crate) struct SlotHistory(Box<[AtomicU32]>);

impl SlotHistory {
    /// An earlier process at this address may have owned its preferred slots, and those that it had
    /// taken over from other nodes.
    pub fn new(topology: &Topology, node_id: NodeId) -> Self {
        let history = Self((0..SLOT_COUNT).map(|_| AtomicU32::new(NEVER_OWNED)).collect());
        for (range, placement) in topology.slots.ranges() {
            let is_displaced = placement
                .advertised_owner
                .is_some_and(|owner| owner.node != placement.preferred_node);
            if is_displaced || placement.preferred_node == node_id {
                range
                    .iter()
                    .for_each(|slot| history.0[usize::from(slot)].store(STILL_OWNED, Relaxed));
            }
        }
        history.record_topology(topology, node_id);
        history
    }

    pub fn record_topology(&self, topology: &Topology, node_id: NodeId) {
        let minute = read_unix_minute();
        for (range, placement) in topology.slots.ranges() {
            let is_owned = placement.advertised_owner.is_some_and(|owner| owner.node == node_id);
            for last_minute in &self.0[range.first.into()..=range.last.into()] {
                if is_owned {
                    last_minute.store(STILL_OWNED, Relaxed);
                } else if last_minute.load(Relaxed) == STILL_OWNED {
                    last_minute.store(minute, Relaxed);
                }
            }
        }
    }

    pub fn was_owned_since(&self, slot: Slot, unix_minute: u32) -> bool {
        self.0[usize::from(slot)].load(Relaxed) >= unix_minute.max(NEVER_OWNED + 1)
    }
}
