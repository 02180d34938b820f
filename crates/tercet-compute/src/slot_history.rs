//! When this node last owned each slot.
//!
//! A cluster client scans the nodes of a list that it read earlier. A slot that has moved since may
//! belong to a node that is already scanned, or is not on that list. So its former owner lists it.
//! The controller stores the history for the next process at this address.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use tercet_cluster::{ClientCommand, StoredSlotHistory, Topology};
use tercet_controller_client::ControllerClient;
use tercet_log::{Epoch, Incarnation, NodeId, SLOT_COUNT, Slot, SlotRange};

use crate::diagnostics::read_unix_time;
use crate::metadata_encoding::{decode_value, encode_value};

/// No SCAN cursor can tell an older start.
const RETENTION_MINUTES: u32 = 23 * 24 * 60;
/// A prime, so that every bit of a cursor affects its index.
const ISSUED_CURSOR_COUNT: u64 = 65_521;
const NEVER_OWNED: u32 = 0;
const STILL_OWNED: u32 = u32::MAX;

pub(crate) fn read_unix_minute() -> u32 {
    (read_unix_time().as_secs() / 60) as u32
}

pub(crate) struct SlotHistory {
    /// By slot, the last Unix minute in which clients were directed to this node.
    last_minutes: Box<[AtomicU32]>,
    takeovers: Mutex<Takeovers>,
    /// A direct-mapped cache of the SCAN cursors that this process has returned. The lowest byte of an
    /// entry counts the rewinds of its scan.
    issued_cursors: Box<[AtomicU64]>,
}

/// The slots that were assigned to this process while another node was down.
#[derive(Default)]
struct Takeovers {
    /// Each with its Unix minute.
    assignments: Vec<(SlotRange, Epoch, u32)>,
    /// The number of topologies that have added some, and the version of the last.
    count: u32,
    topology_version: u64,
}

impl Takeovers {
    fn record_assignment(&mut self, range: SlotRange, epoch: Epoch, topology_version: u64) {
        if self.assignments.iter().any(|&(known, known_epoch, _)| {
            known_epoch == epoch && known.intersect(range) == Some(range)
        }) {
            return;
        }
        let minute = read_unix_minute();
        self.assignments
            .retain(|&(known, _, time)| known != range && minute < time + RETENTION_MINUTES);
        self.assignments.push((range, epoch, minute));
        self.count += u32::from(self.topology_version != topology_version);
        self.topology_version = topology_version;
    }
}

impl SlotHistory {
    /// Beside what an earlier process at this address has stored, it may have owned its preferred
    /// slots, and some that it had just taken over from other nodes.
    pub fn new(stored_value: Option<Bytes>, topology: &Topology, node_id: NodeId) -> Self {
        let last_minutes = (0..SLOT_COUNT).map(|_| AtomicU32::new(NEVER_OWNED)).collect();
        let history = Self {
            last_minutes,
            takeovers: Mutex::default(),
            issued_cursors: (0..ISSUED_CURSOR_COUNT).map(|_| AtomicU64::new(0)).collect(),
        };
        if let Some(value) = stored_value {
            let ranges = decode_value(&value).unwrap_or(vec![(SlotRange::ALL, STILL_OWNED)]);
            ranges.into_iter().for_each(|(range, minute)| history.set_range(range, minute));
        }
        for (range, placement) in topology.slots.ranges() {
            let is_displaced = placement
                .advertised_owner
                .is_some_and(|owner| owner.node != placement.preferred_node);
            if is_displaced || placement.preferred_node == node_id {
                history.set_range(*range, STILL_OWNED);
            }
        }
        history.record_topology(topology, node_id);
        history
    }

    fn set_range(&self, range: SlotRange, minute: u32) {
        range.iter().for_each(|slot| self.last_minutes[usize::from(slot)].store(minute, Relaxed));
    }

    /// `None` while the node has owned only its preferred slots, which [`Self::new`] assumes anyway.
    fn encode(&self, topology: &Topology, node_id: NodeId) -> Option<Bytes> {
        let min_minute = read_unix_minute().saturating_sub(RETENTION_MINUTES);
        let is_preferred = |slot| {
            topology.slots.get(slot).is_some_and(|placement| placement.preferred_node == node_id)
        };
        let minutes =
            SlotRange::ALL.iter().zip(self.last_minutes.iter().map(|minute| minute.load(Relaxed)));
        let minutes = Vec::from_iter(minutes.filter(|&(_, minute)| minute > min_minute));
        (minutes.iter().any(|&(slot, _)| !is_preferred(slot)))
            .then(|| encode_value(&SlotRange::coalesce(minutes)).into())
    }

    /// Keeps the controller's copy up to date.
    pub async fn run_persistence(
        &self,
        controller: &ControllerClient,
        node_id: NodeId,
        incarnation: Incarnation,
    ) {
        let (mut topologies, mut stored_value) = (controller.watch_topology(), None);
        loop {
            let topology = topologies.borrow_and_update().clone();
            self.record_topology(&topology, node_id);
            let value = self.encode(&topology, node_id);
            // The controller discards the history of a removed node, and ignores a replaced process.
            let is_current = (topology.compute_nodes.get(&node_id))
                .is_some_and(|node| node.incarnation == incarnation);
            if !is_current {
                stored_value = None;
            } else if value != stored_value {
                stored_value.clone_from(&value);
                let history = StoredSlotHistory { topology_version: topology.version, value };
                let command = ClientCommand::SetSlotHistory { node: node_id, incarnation, history };
                _ = controller.execute_command(command).await;
            }
            if topologies.changed().await.is_err() {
                return;
            }
        }
    }

    pub fn record_topology(&self, topology: &Topology, node_id: NodeId) {
        let minute = read_unix_minute();
        for (range, placement) in topology.slots.ranges() {
            let is_owned = placement.advertised_owner.is_some_and(|owner| owner.node == node_id);
            let last_minutes = &self.last_minutes[range.first.into()..=range.last.into()];
            if placement.assigned_owner.node == node_id
                && last_minutes.iter().any(|minute| minute.load(Relaxed) != STILL_OWNED)
                && topology.compute_nodes.values().any(|node| node.is_down)
            {
                self.takeovers.lock().record_assignment(
                    *range,
                    placement.assigned_owner.epoch,
                    topology.version,
                );
            }
            for last_minute in last_minutes {
                if is_owned {
                    last_minute.store(STILL_OWNED, Relaxed);
                } else if last_minute.load(Relaxed) == STILL_OWNED {
                    last_minute.store(minute, Relaxed);
                }
            }
        }
    }

    /// Also returns the number of all takeovers of this process.
    pub fn list_takeovers_since(&self, unix_minute: u32) -> (Vec<SlotRange>, u32) {
        let Takeovers { assignments, count, .. } = &*self.takeovers.lock();
        let recent = assignments.iter().filter(|(.., minute)| *minute >= unix_minute);
        (recent.map(|(range, ..)| *range).collect(), *count)
    }

    pub fn record_cursor(&self, cursor: u64, rewind_count: u8) {
        let entry = cursor << u8::BITS | u64::from(rewind_count);
        self.issued_cursors[(cursor % ISSUED_CURSOR_COUNT) as usize].store(entry, Relaxed);
    }

    pub fn find_rewind_count(&self, cursor: u64) -> Option<u8> {
        let entry = self.issued_cursors[(cursor % ISSUED_CURSOR_COUNT) as usize].load(Relaxed);
        (entry >> u8::BITS == cursor).then_some(entry as u8)
    }

    pub fn was_owned_since(&self, slot: Slot, unix_minute: u32) -> bool {
        self.last_minutes[usize::from(slot)].load(Relaxed) >= unix_minute.max(NEVER_OWNED + 1)
    }
}
