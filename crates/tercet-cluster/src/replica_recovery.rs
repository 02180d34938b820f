//! Rebuilds the replica sets from the storage nodes' disks, after the controllers have lost changes.
//!
//! While [`REPLICA_RECOVERY_KEY`] exists, a starting storage node stores its [`DiskInventory`] and
//! waits, so that it neither deletes a slot nor votes for one that has left it.
//! [`ClientCommand::RecoverReplicas`] ends that.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, NodeId, QUORUM_SIZE, REPLICA_COUNT, SLOT_COUNT, SlotRange};

use crate::{ClientCommand, Topology};

/// Also the prefix of the inventories' keys.
pub const REPLICA_RECOVERY_KEY: &str = "cluster/replica-recovery";
/// A lost epoch may be known only to a compute node or an absent disk, and must not be reused (I4).
const SKIPPED_EPOCH_COUNT: u32 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskInventory {
    /// Of all slots, including those that have left the node.
    pub max_epoch: Epoch,
    /// The slots that have records, with their promised epoch.
    pub ranges: Vec<(SlotRange, Epoch)>,
}

impl DiskInventory {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an inventory is serializable").into()
    }
}

impl Topology {
    pub fn is_recovering_replicas(&self) -> bool {
        self.metadata.contains_key(REPLICA_RECOVERY_KEY)
    }

    /// `None` outside a recovery. The key names the recovery, so a late write counts in no other.
    pub fn format_inventory_key(&self, node: NodeId) -> Option<String> {
        let revision = self.metadata.get(REPLICA_RECOVERY_KEY)?.revision;
        Some(format!("{REPLICA_RECOVERY_KEY}/{revision:x}/{}", node.0))
    }

    fn read_inventories(&self) -> BTreeMap<NodeId, DiskInventory> {
        let nodes = self.storage_nodes.iter().filter(|(_, node)| !node.is_superseded);
        let read_inventory = |(&id, _)| {
            let entry = self.metadata.get(&self.format_inventory_key(id)?)?;
            Some((id, tercet_wire::decode_message(&entry.value).ok()?))
        };
        nodes.filter_map(read_inventory).collect()
    }

    /// Selects in each zone the copy with the highest promise. Only members promise, and a replica
    /// change starts an epoch, so that is the zone's last member. The error says what is missing.
    pub fn plan_replica_recovery(&self, node_count: usize) -> Result<ClientCommand, String> {
        let entry = self.metadata.get(REPLICA_RECOVERY_KEY).ok_or("no recovery has started")?;
        let zones = self.get_storage_zones().ok_or("the controllers know no slots")?;
        let inventories = self.read_inventories();
        if inventories.len() < node_count {
            let started_count = inventories.len();
            return Err(format!("{started_count} of {node_count} storage nodes have started"));
        }
        let mut copies = vec![[(None, NodeId::default()); REPLICA_COUNT]; SLOT_COUNT];
        for (zone_index, zone) in zones.into_iter().enumerate() {
            let nodes = inventories.iter().filter(|(id, _)| self.storage_nodes[id].zone == zone);
            let Some((&fallback_node, _)) = nodes.clone().next() else {
                return Err(format!("no storage node of zone {zone} has started"));
            };
            copies.iter_mut().for_each(|copies| copies[zone_index] = (None, fallback_node));
            for (&id, inventory) in nodes {
                for &(range, epoch) in &inventory.ranges {
                    for slot in range.iter() {
                        let copy = &mut copies[usize::from(slot)][zone_index];
                        *copy = (Some(epoch), id).max(*copy);
                    }
                }
            }
        }
        // Every claim leaves a record in two zones. The copy of a single zone may lag.
        let missing_count = (copies.iter())
            .filter(|copies| copies.iter().filter(|copy| copy.0.is_some()).count() < QUORUM_SIZE)
            .count();
        if missing_count > 0 {
            return Err(format!("{missing_count} slots are on the disks of fewer than two zones"));
        }
        let max_epoch = inventories.values().map(|inventory| inventory.max_epoch).max();
        let replica_sets = copies.into_iter().map(|copies| copies.map(|(_, node)| node));
        Ok(ClientCommand::RecoverReplicas {
            revision: entry.revision,
            last_epoch: Epoch(max_epoch.unwrap_or_default().0 + SKIPPED_EPOCH_COUNT),
            ranges: SlotRange::coalesce(SlotRange::ALL.iter().zip(replica_sets)),
        })
    }
}
