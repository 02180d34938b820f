//! The replicated state machine.

mod format_1;
mod membership;
mod slot_editor;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, NodeId, SlotRange};

pub use self::format_1::Format1State;
use self::membership::DiskRecord;
use self::slot_editor::{EpochAllocator, SlotEditor};
use crate::{
    CLUSTER_VERSION_KEY, ClientCommand, ClusterId, Command, CommandOutput, CommandResult,
    ControllerError, Handoff, HandoffPhase, LeaderCommand, MAX_METADATA_BYTES, MetadataEntry,
    Placement, REPLICA_RECOVERY_KEY, ReplicaChange, ReplicaSet, SlotMap, StoredSlotHistory,
    Topology, push_range,
};

/// Everything that the controllers replicate. Equal command sequences give equal states.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    topology: Arc<Topology>,
    registry: Registry,
    slot_histories: BTreeMap<NodeId, StoredSlotHistory>,
}

/// The snapshot of format 2.
#[derive(Deserialize)]
pub struct Format2State {
    topology: Arc<Topology>,
    registry: Registry,
}

impl From<Format2State> for ClusterState {
    fn from(Format2State { topology, registry }: Format2State) -> Self {
        Self { topology, registry, ..Self::default() }
    }
}

/// The part of the state that nodes do not receive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Registry {
    last_epoch: Epoch,
    last_node: NodeId,
    /// Kept after a node is removed, so that a disk that returns is still checked against its mark.
    nodes_by_disk_uuid: BTreeMap<u128, NodeId>,
    disks: BTreeMap<NodeId, DiskRecord>,
}

impl ClusterState {
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub fn get_slot_history(&self, address: &str) -> Option<Bytes> {
        let (id, _) =
            self.topology.compute_nodes.iter().find(|(_, node)| node.address == address)?;
        self.slot_histories.get(id)?.value.clone()
    }

    /// Applies `commands` in order. The topology version increases by one if they change it.
    pub fn apply_commands(&mut self, commands: Vec<Command>) -> Vec<CommandResult> {
        let mut batch = Batch {
            topology: Topology::clone(&self.topology),
            slots: SlotEditor::new(self.topology.slots.clone()),
            epochs: EpochAllocator::new(
                self.registry.last_epoch,
                self.topology.get_reserved_epoch_count(),
            ),
            registry: &mut self.registry,
            slot_histories: &mut self.slot_histories,
        };
        let apply_command = |command| match command {
            Command::Client(command) => batch.apply_client_command(command),
            Command::Leader(command) => {
                batch.apply_leader_command(command);
                Ok(CommandOutput::Applied)
            }
        };
        let results = commands.into_iter().map(apply_command).collect();
        batch.registry.last_epoch = batch.epochs.last_epoch;
        let mut topology = Topology { slots: batch.slots.into_slot_map(), ..batch.topology };
        if topology != *self.topology {
            topology.version += 1;
            self.topology = Arc::new(topology);
        }
        results
    }
}

struct Batch<'a> {
    /// Its `slots` are out of date until the batch ends.
    topology: Topology,
    slots: SlotEditor,
    epochs: EpochAllocator,
    registry: &'a mut Registry,
    slot_histories: &'a mut BTreeMap<NodeId, StoredSlotHistory>,
}

impl Batch<'_> {
    fn apply_client_command(&mut self, command: ClientCommand) -> CommandResult {
        match command {
            ClientCommand::RegisterCompute { registration, previous_node } => {
                return Ok(self.register_compute(registration, previous_node));
            }
            ClientCommand::RegisterStorage(registration) => {
                return self.register_storage(registration);
            }
            ClientCommand::Serving(ranges) => {
                for (range, epoch) in ranges {
                    self.slots.iter_epoch_mut(range, epoch).for_each(complete_claim);
                }
            }
            ClientCommand::RequestEpoch(ranges) => {
                for (range, epoch) in ranges {
                    for placement in self.slots.iter_epoch_mut(range, epoch) {
                        self.epochs.renew_epoch(placement);
                    }
                }
            }
            ClientCommand::HandoffReady { target, incarnation, ranges } => {
                let node = self.topology.compute_nodes.get(&target);
                if node.is_none_or(|node| node.incarnation != incarnation) {
                    return Ok(CommandOutput::Applied);
                }
                for range in ranges {
                    for placement in self.slots.iter_mut(range) {
                        if let Some(handoff) = placement.handoff
                            && (handoff.target, handoff.phase) == (target, HandoffPhase::Preloading)
                        {
                            self.epochs.assign_owner(placement, target, incarnation);
                            placement.handoff =
                                Some(Handoff { phase: HandoffPhase::Releasing, ..handoff });
                        }
                    }
                }
            }
            ClientCommand::Released(ranges) => {
                for (range, epoch) in ranges {
                    for placement in self.slots.iter_mut(range) {
                        if let Some(handoff) = &mut placement.handoff
                            && handoff.phase == HandoffPhase::Releasing
                            && placement.advertised_owner.is_some_and(|owner| owner.epoch == epoch)
                        {
                            handoff.phase = HandoffPhase::Released;
                        }
                    }
                }
            }
            ClientCommand::SetDraining { node, incarnation, is_draining } => {
                self.set_draining(node, incarnation, is_draining)?;
            }
            ClientCommand::SwapMetadata { key, expected_revision, revision, value } => {
                self.swap_metadata(key, expected_revision, revision, value)?;
            }
            ClientCommand::SetMovesFrozen(is_frozen) => self.topology.are_moves_frozen = is_frozen,
            ClientCommand::SetSlotHistory { node, incarnation, history } => {
                let (entry, stored) =
                    (self.topology.compute_nodes.get(&node), self.slot_histories.get(&node));
                if entry.is_some_and(|entry| entry.incarnation == incarnation)
                    && stored
                        .is_none_or(|stored| stored.topology_version <= history.topology_version)
                {
                    self.slot_histories.insert(node, history);
                }
            }
            ClientCommand::SetReplicaPort { node, incarnation, port } => {
                let entry = self.topology.compute_nodes.get_mut(&node);
                if let Some(entry) = entry.filter(|entry| entry.incarnation == incarnation) {
                    Arc::make_mut(entry).replica_port = port;
                }
            }
            ClientCommand::RaiseClusterVersion(version) => {
                let version = version.max(self.topology.get_cluster_version()).0;
                let entry = MetadataEntry { revision: version.into(), value: vec![version].into() };
                self.topology.metadata.insert(CLUSTER_VERSION_KEY.to_owned(), Arc::new(entry));
                self.epochs.reserved_count = self.topology.get_reserved_epoch_count();
            }
            ClientCommand::RecoverReplicas { revision, last_epoch, ranges } => {
                self.recover_replicas(revision, last_epoch, ranges)?;
            }
        }
        Ok(CommandOutput::Applied)
    }

    fn apply_leader_command(&mut self, command: LeaderCommand) {
        let topology = &mut self.topology;
        match command {
            LeaderCommand::CreateCluster { cluster_id, hash_seed } => {
                if topology.cluster_id == ClusterId::default() {
                    (topology.cluster_id, topology.hash_seed) = (cluster_id, hash_seed);
                }
            }
            LeaderCommand::SetControllerAddresses(addresses) => {
                topology.controller_addresses = addresses;
            }
            LeaderCommand::Bootstrap(ranges) => self.bootstrap_slots(ranges),
            LeaderCommand::SetDown { node, is_down } => self.set_down(node, is_down),
            LeaderCommand::SetDegraded { node, is_degraded } => {
                if let Some(node) = topology.compute_nodes.get_mut(&node) {
                    Arc::make_mut(node).is_degraded = is_degraded;
                }
            }
            LeaderCommand::RemoveNode(node) => self.remove_node(node),
            LeaderCommand::RecordMarks(marks) => {
                for (node, mark) in marks {
                    if let Some(disk) = self.registry.disks.get_mut(&node) {
                        disk.mark = disk.mark.max(mark);
                    }
                }
            }
            LeaderCommand::Assign { range, epoch, node } => {
                let Some(assignee) = topology.compute_nodes.get(&node) else { return };
                for placement in self.slots.iter_epoch_mut(range, epoch) {
                    self.epochs.assign_owner(placement, node, assignee.incarnation);
                }
            }
            LeaderCommand::SetPreferredNode { range, node } => {
                if topology.compute_nodes.contains_key(&node) {
                    self.slots
                        .iter_mut(range)
                        .for_each(|placement| placement.preferred_node = node);
                }
            }
            LeaderCommand::SetSuccessors { node, successors } => {
                if let Some(node) = topology.compute_nodes.get_mut(&node) {
                    Arc::make_mut(node).successors = successors;
                }
            }
            LeaderCommand::StartFormat1Handoff { range, epoch, target, .. } => {
                let command =
                    LeaderCommand::StartHandoff { range, epoch, target, preload_timeout: None };
                self.apply_leader_command(command);
            }
            LeaderCommand::StartHandoff { range, epoch, target, preload_timeout } => {
                for placement in self.slots.iter_epoch_mut(range, epoch) {
                    if placement.is_claimed()
                        && placement.assigned_owner.node != target
                        && topology.compute_nodes.contains_key(&target)
                    {
                        let phase = HandoffPhase::Preloading;
                        placement.handoff.get_or_insert(Handoff { target, preload_timeout, phase });
                    }
                }
            }
            LeaderCommand::CancelHandoff { range, epoch } => {
                for placement in self.slots.iter_epoch_mut(range, epoch) {
                    if placement
                        .handoff
                        .is_some_and(|handoff| handoff.phase == HandoffPhase::Preloading)
                    {
                        self.epochs.renew_epoch(placement);
                    }
                }
            }
            LeaderCommand::StartReplicaChange { range, removed, learner } => {
                let get_zone = |node| topology.storage_nodes.get(&node).map(|node| &node.zone);
                if learner == removed || get_zone(learner) != get_zone(removed) {
                    return;
                }
                for placement in self.slots.iter_mut(range) {
                    if placement.replicas.contains(&removed) {
                        let change = ReplicaChange { removed, learner, is_switching: false };
                        placement.replica_change.get_or_insert(change);
                    }
                }
            }
            LeaderCommand::SwitchReplica { range, epoch, learner } => {
                for placement in self.slots.iter_epoch_mut(range, epoch) {
                    if let Some(change) = placement.replica_change
                        && change.learner == learner
                        && placement.is_claimed()
                    {
                        self.epochs.renew_epoch(placement);
                        placement.replica_change =
                            Some(ReplicaChange { is_switching: true, ..change });
                    }
                }
            }
            LeaderCommand::CancelReplicaChange { range, learner } => {
                self.cancel_replica_changes(range, |change| change.learner == learner);
            }
        }
    }

    /// A switch ends only by its completion or by a new epoch, because its owner counts two voters.
    fn cancel_replica_changes(
        &mut self,
        range: SlotRange,
        is_selected: impl Fn(&ReplicaChange) -> bool,
    ) {
        for placement in self.slots.iter_mut(range) {
            placement.replica_change.take_if(|change| !change.is_switching && is_selected(change));
        }
    }

    fn bootstrap_slots(&mut self, ranges: Vec<(SlotRange, (ReplicaSet, NodeId))>) {
        if !self.topology.slots.is_empty() {
            return;
        }
        let mut placements = Vec::new();
        for (range, (replicas, node)) in ranges {
            let Some(owner) = self.topology.compute_nodes.get(&node) else { return };
            let placement = Placement {
                replicas,
                replica_change: None,
                assigned_owner: self.epochs.create_owner(node, owner.incarnation, Epoch(0)),
                advertised_owner: None,
                handoff: None,
                preferred_node: node,
            };
            push_range(&mut placements, range, placement);
        }
        if let Ok(slots) = SlotMap::try_from(placements) {
            self.topology.slots = Arc::new(slots);
            self.slots = SlotEditor::new(self.topology.slots.clone());
        }
    }

    fn recover_replicas(
        &mut self,
        revision: u64,
        last_epoch: Epoch,
        ranges: Vec<(SlotRange, ReplicaSet)>,
    ) -> Result<(), ControllerError> {
        let Topology { metadata, storage_nodes, .. } = &mut self.topology;
        if metadata.get(REPLICA_RECOVERY_KEY).is_none_or(|entry| entry.revision != revision) {
            return Ok(());
        }
        let mut nodes = ranges.iter().flat_map(|&(_, replicas)| replicas);
        if let Some(node) = nodes.find(|node| !storage_nodes.contains_key(node)) {
            return Err(ControllerError::UnknownNode(node));
        }
        metadata.retain(|key, _| !key.starts_with(REPLICA_RECOVERY_KEY));
        self.epochs =
            EpochAllocator::new(self.epochs.last_epoch.max(last_epoch), self.epochs.reserved_count);
        for (range, replicas) in ranges {
            for placement in self.slots.iter_mut(range) {
                (placement.replicas, placement.replica_change) = (replicas, None);
                self.epochs.renew_epoch(placement);
            }
        }
        Ok(())
    }

    fn swap_metadata(
        &mut self,
        key: String,
        expected_revision: Option<u64>,
        revision: u64,
        value: Option<Bytes>,
    ) -> Result<(), ControllerError> {
        let metadata = &mut self.topology.metadata;
        let current_revision = metadata.get(&key).map(|entry| entry.revision);
        let is_repeated = current_revision == value.is_some().then_some(revision);
        if is_repeated {
            return Ok(());
        }
        if current_revision != expected_revision {
            return Err(ControllerError::RevisionMismatch);
        }
        let Some(value) = value else {
            metadata.remove(&key);
            return Ok(());
        };
        let other_entries = metadata.iter().filter(|(other_key, _)| **other_key != key);
        let other_size: usize =
            other_entries.map(|(key, entry)| key.len() + entry.value.len()).sum();
        let size = other_size + key.len() + value.len();
        if size > MAX_METADATA_BYTES {
            return Err(ControllerError::MetadataTooLarge { size });
        }
        metadata.insert(key, Arc::new(MetadataEntry { revision, value }));
        Ok(())
    }
}

fn complete_claim(placement: &mut Placement) {
    // A repeated report must not cancel a handoff that started after the first one.
    if placement.is_claimed() {
        return;
    }
    placement.advertised_owner = Some(placement.assigned_owner);
    placement.handoff = None;
    if let Some(change) = placement.replica_change.take_if(|change| change.is_switching) {
        placement.replicas = placement
            .replicas
            .map(|node| if node == change.removed { change.learner } else { node });
    }
}
