//! This node's recent replies to KEYS, DBSIZE and FLUSHALL.
//!
//! A cluster client sends these to each node in turn and combines the replies, so it would miss or
//! repeat a slot that moves in between. Nothing identifies the calls of one client. Therefore a node
//! whose slots have just changed refuses a call that any recent reply of another node conflicts with.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_cluster::Topology;
use tercet_log::{NodeId, Slot, SlotRange, Time};

/// Successful calls within this time of each other cover each slot once.
const MAX_CALL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyspaceCommand {
    Keys,
    /// KEYS with a pattern that selects one slot.
    SlotKeys,
    DbSize,
    Flush,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyspaceCall {
    pub command: KeyspaceCommand,
    pub node: NodeId,
    /// The slots that the command selects, and those of them that `node` covers, in order.
    pub selected_slots: SlotRange,
    pub covered_slots: Vec<SlotRange>,
}

struct RecordedCall {
    command: KeyspaceCommand,
    covered_slots: Vec<SlotRange>,
    topology_version: u64,
    owners: Vec<(SlotRange, NodeId)>,
    expiry_time: Time,
}

pub(crate) fn contains_slot(sorted_ranges: &[SlotRange], slot: Slot) -> bool {
    let index = sorted_ranges.partition_point(|range| range.last < slot);
    sorted_ranges.get(index).is_some_and(|range| range.contains(slot))
}

impl RecordedCall {
    fn conflicts_with(&self, later: &KeyspaceCall) -> bool {
        let is_covered_here = |slot| contains_slot(&self.covered_slots, slot);
        let has_omission = (self.owners.iter().filter(|(_, owner)| *owner == later.node))
            .filter_map(|(range, _)| range.intersect(later.selected_slots))
            .flat_map(SlotRange::iter)
            .any(|slot| !is_covered_here(slot) && !contains_slot(&later.covered_slots, slot));
        let has_overlap = later.covered_slots.iter().any(|range| range.iter().any(is_covered_here));
        has_omission || (has_overlap && self.command != KeyspaceCommand::Flush)
    }
}

#[derive(Default)]
pub(crate) struct KeyspaceCalls {
    calls: Mutex<Vec<RecordedCall>>,
    /// This node's slots, and until when another node may have a call from before their last change.
    ownership: Mutex<Option<(Vec<SlotRange>, Time)>>,
}

impl KeyspaceCalls {
    pub fn record_topology(&self, topology: &Topology, node_id: NodeId, now: Time) {
        let owners = topology.get_advertised_ranges().into_iter();
        let ranges =
            Vec::from_iter(owners.filter_map(|(range, id)| (id == node_id).then_some(range)));
        let mut ownership = self.ownership.lock();
        if ownership.as_ref().is_none_or(|(old_ranges, _)| *old_ranges != ranges) {
            *ownership = Some((ranges, now + MAX_CALL_INTERVAL));
        }
    }

    /// Whether the other nodes must be asked about `call`, which is this node's.
    pub fn may_conflict(&self, call: &KeyspaceCall, now: Time) -> bool {
        if call.command == KeyspaceCommand::SlotKeys && !call.covered_slots.is_empty() {
            return false;
        }
        self.ownership.lock().as_ref().is_none_or(|(ranges, expiry_time)| {
            let ranges = ranges.iter().filter_map(|range| range.intersect(call.selected_slots));
            now < *expiry_time || ranges.ne(call.covered_slots.iter().copied())
        })
    }

    /// `topology` is from the start of `call`.
    pub fn record_call(&self, call: KeyspaceCall, topology: &Topology, now: Time) {
        let KeyspaceCall { command, mut covered_slots, .. } = call;
        // Clients send it to the slot's current owner too, and one record stands for all patterns.
        if command == KeyspaceCommand::SlotKeys {
            covered_slots.clear();
        }
        let (topology_version, expiry_time) = (topology.version, now + MAX_CALL_INTERVAL);
        let mut calls = self.calls.lock();
        calls.retain(|call| now < call.expiry_time);
        let is_equal = |call: &&mut RecordedCall| {
            (call.command, call.topology_version, &call.covered_slots)
                == (command, topology_version, &covered_slots)
        };
        if let Some(call) = calls.iter_mut().find(is_equal) {
            call.expiry_time = expiry_time;
        } else {
            let owners = topology.get_advertised_ranges();
            calls.push(RecordedCall {
                command,
                covered_slots,
                topology_version,
                owners,
                expiry_time,
            });
        }
    }

    /// Whether a recent call, combined with another node's `later` one, would omit or repeat a slot.
    pub fn has_conflict(&self, later: &KeyspaceCall, now: Time) -> bool {
        let is_candidate =
            |call: &&RecordedCall| call.command == later.command && now < call.expiry_time;
        self.calls.lock().iter().filter(is_candidate).any(|call| call.conflicts_with(later))
    }
}
