//! The commands that add, change and remove nodes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_log::{DiskMark, Incarnation, NodeId, SlotRange};
use tercet_wire::ClusterVersion;

use super::{Batch, ClusterState, Registry};
use crate::topology::format_boot_count_key;
use crate::{
    CommandOutput, CommandResult, ComputeNode, ComputeRegistration, ControllerError, MetadataEntry,
    StorageNode, StorageRegistration,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DiskRecord {
    zone: String,
    pub mark: DiskMark,
    /// The last process that registered the disk, and the answer that it got.
    incarnation: Incarnation,
    previous_mark: Option<DiskMark>,
}

impl ClusterState {
    /// The disk's node, and the last process that registered it.
    pub(crate) fn find_disk(&self, disk_uuid: u128) -> Option<(NodeId, Incarnation)> {
        let node = *self.registry.nodes_by_disk_uuid.get(&disk_uuid)?;
        Some((node, self.registry.disks[&node].incarnation))
    }
}

impl Registry {
    fn allocate_node(&mut self) -> NodeId {
        self.last_node.0 += 1;
        self.last_node
    }
}

impl Batch<'_> {
    pub(super) fn register_compute(
        &mut self,
        registration: ComputeRegistration,
        previous_node: Option<NodeId>,
    ) -> CommandOutput {
        let ComputeRegistration { zone, address, bus_address, incarnation } = registration;
        let nodes = &mut self.topology.compute_nodes;
        let node = previous_node
            .or_else(|| nodes.iter().find(|(_, node)| node.address == address).map(|(&id, _)| id))
            .unwrap_or_else(|| self.registry.allocate_node());
        let old_incarnation = nodes.get(&node).map(|node| node.incarnation);
        if old_incarnation != Some(incarnation) {
            // A restart does not repair a slow network, so the node stays degraded.
            let (is_degraded, successors, replica_port) = (nodes.get(&node))
                .map(|node| (node.is_degraded, node.successors.clone(), node.replica_port))
                .unwrap_or_default();
            let (is_down, is_draining) = (false, false);
            let entry = ComputeNode {
                zone,
                address,
                bus_address,
                incarnation,
                is_down,
                is_draining,
                is_degraded,
                successors,
                replica_port,
            };
            nodes.insert(node, Arc::new(entry));
        }
        if old_incarnation.is_some_and(|old_incarnation| old_incarnation != incarnation) {
            for placement in self.slots.iter_mut(SlotRange::ALL) {
                if placement.assigned_owner.node == node {
                    self.epochs.assign_owner(placement, node, incarnation);
                }
            }
        }
        CommandOutput::Registered { node, previous_mark: None }
    }

    pub(super) fn register_storage(&mut self, registration: StorageRegistration) -> CommandResult {
        let known_node = self.registry.nodes_by_disk_uuid.get(&registration.disk_uuid).copied();
        let disk = known_node.map(|node| self.registry.disks[&node].clone());
        self.validate_registration(&registration, disk.as_ref())?;

        let StorageRegistration { zone, address, disk_uuid, mark, incarnation, .. } = registration;
        let node = known_node.unwrap_or_else(|| self.registry.allocate_node());
        let previous_mark = match &disk {
            Some(disk) if disk.incarnation == incarnation => disk.previous_mark,
            disk => disk.as_ref().map(|disk| disk.mark),
        };
        let mark = disk.map_or(mark, |disk| disk.mark.max(mark));
        self.registry.nodes_by_disk_uuid.insert(disk_uuid, node);
        self.registry
            .disks
            .insert(node, DiskRecord { zone: zone.clone(), mark, incarnation, previous_mark });
        // A controller can replay commands of an earlier version.
        if mark.boot_count > 1 && self.topology.get_cluster_version() >= ClusterVersion(5) {
            let entry = MetadataEntry { revision: mark.boot_count, value: Default::default() };
            self.topology.metadata.insert(format_boot_count_key(node), Arc::new(entry));
        }

        let nodes = &mut self.topology.storage_nodes;
        for other in nodes.values_mut().filter(|other| other.address == address) {
            let other = Arc::make_mut(other);
            (other.is_down, other.is_superseded) = (true, true);
        }
        let is_draining = nodes.get(&node).is_some_and(|node| node.is_draining);
        nodes.insert(
            node,
            Arc::new(StorageNode { zone, address, is_draining, ..Default::default() }),
        );
        self.cancel_replacement(node);
        Ok(CommandOutput::Registered { node, previous_mark })
    }

    fn validate_registration(
        &self,
        registration: &StorageRegistration,
        disk: Option<&DiskRecord>,
    ) -> Result<(), ControllerError> {
        let cluster_id = self.topology.cluster_id;
        if let Some(disk_cluster_id) = registration.cluster_id.filter(|&id| id != cluster_id) {
            return Err(ControllerError::WrongCluster { disk_cluster_id, cluster_id });
        }
        let zone = registration.zone.clone();
        if let Some(disk) = disk.filter(|disk| disk.zone != zone) {
            return Err(ControllerError::ZoneChanged { zone, registered_zone: disk.zone.clone() });
        }
        self.topology.check_zone(&zone)
    }

    /// A storage node that returns catches up faster than a learner copies.
    fn cancel_replacement(&mut self, node: NodeId) {
        if !self.topology.storage_nodes[&node].is_draining {
            self.cancel_replica_changes(SlotRange::ALL, |change| change.removed == node);
        }
    }

    pub(super) fn set_down(&mut self, node: NodeId, is_down: bool) {
        if let Some(entry) = self.topology.compute_nodes.get_mut(&node) {
            Arc::make_mut(entry).is_down = is_down;
        } else if let Some(entry) = self.topology.storage_nodes.get_mut(&node)
            && !entry.is_superseded
            && entry.is_down != is_down
        {
            Arc::make_mut(entry).is_down = is_down;
            if !is_down {
                self.cancel_replacement(node);
            }
        }
    }

    pub(super) fn set_draining(
        &mut self,
        node: NodeId,
        incarnation: Option<Incarnation>,
        is_draining: bool,
    ) -> Result<(), ControllerError> {
        if let Some(entry) = self.topology.compute_nodes.get_mut(&node) {
            if incarnation.is_none_or(|incarnation| incarnation == entry.incarnation) {
                Arc::make_mut(entry).is_draining = is_draining;
            }
            return Ok(());
        }
        let nodes = &mut self.topology.storage_nodes;
        let entry = nodes.get(&node).ok_or(ControllerError::UnknownNode(node))?.clone();
        if entry.is_draining == is_draining {
            return Ok(());
        }
        let has_alternative = nodes
            .iter()
            .any(|(&id, other)| id != node && other.zone == entry.zone && other.is_active());
        if is_draining && !has_alternative {
            return Err(ControllerError::LastStorageNode { node, zone: entry.zone.clone() });
        }
        nodes.insert(node, Arc::new(StorageNode { is_draining, ..StorageNode::clone(&entry) }));
        if !entry.is_down {
            self.cancel_replacement(node);
        }
        Ok(())
    }

    pub(super) fn remove_node(&mut self, node: NodeId) {
        let topology = &mut self.topology;
        let is_down = topology.compute_nodes.get(&node).is_some_and(|node| node.is_down)
            || topology.storage_nodes.get(&node).is_some_and(|node| node.is_down);
        let is_referenced = self
            .slots
            .iter_mut(SlotRange::ALL)
            .any(|placement| placement.iter_nodes().any(|other| other == node));
        if !is_down || is_referenced {
            return;
        }
        topology.compute_nodes.remove(&node);
        topology.storage_nodes.remove(&node);
        topology.metadata.remove(&format_boot_count_key(node));
        self.slot_histories.remove(&node);
        for placement in self.slots.iter_mut(SlotRange::ALL) {
            if placement.preferred_node == node {
                placement.preferred_node = placement.get_next_owner();
            }
        }
    }
}
