//! The difference between two versions of the topology.
//!
//! The leader sends each delta to every node, so its traffic grows with the square of the cluster's
//! size. A delta therefore holds only changed fields, as small numbers that compress well.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, NodeId, Slot, SlotRange};

use crate::{
    ClusterId, ComputeNode, Handoff, MetadataEntry, Owner, Placement, SlotMap, StorageNode,
    Topology,
};

type ComputeNodes = BTreeMap<NodeId, Arc<ComputeNode>>;
/// New values by key; `None` removes the key.
type MapChanges<K, V> = Vec<(K, Option<Arc<V>>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopologyDelta {
    base_version: u64,
    version: u64,
    /// `cluster_id` and `hash_seed`.
    identity: Option<(ClusterId, u64)>,
    controller_addresses: Option<Vec<String>>,
    compute_nodes: NodeChanges<ComputeNode>,
    storage_nodes: NodeChanges<StorageNode>,
    slots: Vec<RangeChange>,
    metadata: MapChanges<String, MetadataEntry>,
    are_moves_frozen: bool,
}

impl Topology {
    /// Returns the delta that turns `previous` into `self`.
    pub fn compute_delta(&self, previous: &Self) -> TopologyDelta {
        let identity = (self.cluster_id, self.hash_seed);
        TopologyDelta {
            base_version: previous.version,
            version: self.version,
            identity: (identity != (previous.cluster_id, previous.hash_seed)).then_some(identity),
            controller_addresses: (self.controller_addresses != previous.controller_addresses)
                .then(|| self.controller_addresses.clone()),
            compute_nodes: NodeChanges::new(&previous.compute_nodes, &self.compute_nodes),
            storage_nodes: NodeChanges::new(&previous.storage_nodes, &self.storage_nodes),
            slots: encode_range_changes(&previous.slots, self),
            metadata: find_map_changes(&previous.metadata, &self.metadata),
            are_moves_frozen: self.are_moves_frozen,
        }
    }

    pub fn apply_delta(mut self, delta: &TopologyDelta) -> Result<Self, String> {
        if delta.base_version != self.version {
            return Err(format!(
                "delta base_version {} does not match topology version {}",
                delta.base_version, self.version
            ));
        }
        (self.version, self.are_moves_frozen) = (delta.version, delta.are_moves_frozen);
        if let Some(identity) = delta.identity {
            (self.cluster_id, self.hash_seed) = identity;
        }
        if let Some(addresses) = &delta.controller_addresses {
            self.controller_addresses.clone_from(addresses);
        }
        let describe_error = || format!("delta {} names an unknown node or slot", delta.version);
        delta.compute_nodes.apply_to(&mut self.compute_nodes).ok_or_else(describe_error)?;
        delta.storage_nodes.apply_to(&mut self.storage_nodes).ok_or_else(describe_error)?;
        apply_map_changes(&mut self.metadata, &delta.metadata);
        if !delta.slots.is_empty() {
            let changes = decode_range_changes(&delta.slots, &self.slots, &self.compute_nodes);
            self.slots = Arc::new(self.slots.merge_changes(&changes.ok_or_else(describe_error)?)?);
        }
        Ok(self)
    }

    /// The nodes that must act on the changed placements. Replicas learn of a new owner from its
    /// fence, so they are included only if a replica set changes.
    pub fn find_affected_nodes(&self, previous: &Self) -> BTreeSet<NodeId> {
        if previous.slots.is_empty() {
            return self.slots.ranges().iter().flat_map(|(_, new)| new.iter_nodes()).collect();
        }
        let mut nodes = BTreeSet::new();
        for (range, new) in self.slots.find_changes(&previous.slots) {
            for (_, old) in previous.slots.iter_range(range) {
                let is_replica_change =
                    (old.replicas, old.replica_change) != (new.replicas, new.replica_change);
                let candidates = old.iter_nodes().chain(new.iter_nodes());
                nodes.extend(
                    candidates.filter(|&node| is_replica_change || !new.is_hosted_by(node)),
                );
            }
        }
        nodes
    }
}

trait NodeFlags: Clone + Eq {
    fn get_flags_mut(&mut self) -> [&mut bool; 3];

    fn with_flags(&self, values: [bool; 3]) -> Self {
        let mut node = self.clone();
        node.get_flags_mut().into_iter().zip(values).for_each(|(flag, value)| *flag = value);
        node
    }
}

impl NodeFlags for ComputeNode {
    fn get_flags_mut(&mut self) -> [&mut bool; 3] {
        [&mut self.is_down, &mut self.is_draining, &mut self.is_degraded]
    }
}

impl NodeFlags for StorageNode {
    fn get_flags_mut(&mut self) -> [&mut bool; 3] {
        [&mut self.is_down, &mut self.is_draining, &mut self.is_superseded]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NodeChanges<V> {
    replacements: MapChanges<NodeId, V>,
    /// Nodes of which only flags changed. Each ID is relative to the one before it.
    flags: Vec<(u32, [bool; 3])>,
}

impl<V: NodeFlags> NodeChanges<V> {
    fn new(previous: &BTreeMap<NodeId, Arc<V>>, current: &BTreeMap<NodeId, Arc<V>>) -> Self {
        let mut replacements = find_map_changes(previous, current);
        let (mut flags, mut last_id) = (Vec::new(), 0);
        replacements.retain(|(id, node)| {
            let (Some(old), Some(node)) = (previous.get(id), node) else { return true };
            let values = V::clone(node).get_flags_mut().map(|flag| *flag);
            let has_other_changes = old.with_flags(values) != **node;
            if !has_other_changes {
                flags.push((id.0 - std::mem::replace(&mut last_id, id.0), values));
            }
            has_other_changes
        });
        Self { replacements, flags }
    }

    fn apply_to(&self, nodes: &mut BTreeMap<NodeId, Arc<V>>) -> Option<()> {
        apply_map_changes(nodes, &self.replacements);
        let mut id = NodeId(0);
        for &(step, values) in &self.flags {
            id.0 = id.0.checked_add(step)?;
            let node = nodes.get_mut(&id)?;
            *node = Arc::new(node.with_flags(values));
        }
        Some(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RangeChange {
    /// Slots between the previous change and this one.
    skipped_count: Slot,
    slot_count: Slot,
    edits: Vec<PlacementEdit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum PlacementEdit {
    /// To the current incarnation of `node`, or of the handoff's target. The epoch is relative to
    /// that of the delta's previous assignment.
    Assign {
        node: Option<NodeId>,
        epoch_step: i32,
    },
    CompleteClaim,
    /// The target is XORed with the preferred node, which it usually equals.
    SetHandoff(Option<Handoff>),
    SetPreferredNode(NodeId),
    /// For changes that the other variants cannot express.
    Replace(Box<Placement>),
}

/// The context of edits, which the encoder and the decoder advance identically.
#[derive(Clone, Copy)]
struct EditContext<'a> {
    nodes: &'a ComputeNodes,
    last_epoch: Epoch,
}

impl EditContext<'_> {
    fn apply_edits(
        &mut self,
        old: Option<&Placement>,
        edits: &[PlacementEdit],
    ) -> Option<Placement> {
        if let [PlacementEdit::Replace(placement)] = edits {
            return Some(**placement);
        }
        let mut placement = *old?;
        for edit in edits {
            match *edit {
                PlacementEdit::Assign { node, epoch_step } => {
                    let node = node.unwrap_or(placement.get_next_owner());
                    let incarnation = self.nodes.get(&node)?.incarnation;
                    self.last_epoch.0 = self.last_epoch.0.wrapping_add_signed(epoch_step);
                    placement.assigned_owner = Owner { node, incarnation, epoch: self.last_epoch };
                }
                PlacementEdit::CompleteClaim => {
                    placement.advertised_owner = Some(placement.assigned_owner);
                }
                PlacementEdit::SetHandoff(handoff) => {
                    placement.handoff = xor_target(handoff, placement.preferred_node);
                }
                PlacementEdit::SetPreferredNode(node) => placement.preferred_node = node,
                PlacementEdit::Replace(_) => return None,
            }
        }
        Some(placement)
    }

    fn find_edits(&mut self, old: Option<&Placement>, new: &Placement) -> Vec<PlacementEdit> {
        let edits = old.map_or_else(Vec::new, |old| self.list_field_edits(old, new));
        let mut context = *self;
        if context.apply_edits(old, &edits) != Some(*new) {
            return vec![PlacementEdit::Replace(Box::new(*new))];
        }
        *self = context;
        edits
    }

    fn list_field_edits(&self, old: &Placement, new: &Placement) -> Vec<PlacementEdit> {
        let Owner { node, epoch, .. } = new.assigned_owner;
        let node = (node != old.get_next_owner()).then_some(node);
        let epoch_step = epoch.0.wrapping_sub(self.last_epoch.0).cast_signed();
        let handoff = xor_target(new.handoff, new.preferred_node);
        let edits = [
            (new.assigned_owner != old.assigned_owner, PlacementEdit::Assign { node, epoch_step }),
            (new.advertised_owner != old.advertised_owner, PlacementEdit::CompleteClaim),
            (
                new.preferred_node != old.preferred_node,
                PlacementEdit::SetPreferredNode(new.preferred_node),
            ),
            (new.handoff != old.handoff, PlacementEdit::SetHandoff(handoff)),
        ];
        edits.into_iter().filter_map(|(is_needed, edit)| is_needed.then_some(edit)).collect()
    }
}

fn xor_target(handoff: Option<Handoff>, node: NodeId) -> Option<Handoff> {
    handoff.map(|handoff| Handoff { target: NodeId(handoff.target.0 ^ node.0), ..handoff })
}

fn encode_range_changes(previous: &SlotMap, current: &Topology) -> Vec<RangeChange> {
    let mut context = EditContext { nodes: &current.compute_nodes, last_epoch: Epoch(0) };
    let (mut changes, mut next_slot) = (Vec::new(), 0);
    for (range, new) in current.slots.find_changes(previous) {
        let parts = previous.iter_range(range).map(|(part, old)| (part, Some(old)));
        for (part, old) in parts.chain(previous.is_empty().then_some((range, None))) {
            changes.push(RangeChange {
                skipped_count: part.first - std::mem::replace(&mut next_slot, part.last + 1),
                slot_count: part.slot_count() as Slot,
                edits: context.find_edits(old, &new),
            });
        }
    }
    changes
}

fn decode_range_changes(
    changes: &[RangeChange],
    previous: &SlotMap,
    nodes: &ComputeNodes,
) -> Option<Vec<(SlotRange, Placement)>> {
    let mut context = EditContext { nodes, last_epoch: Epoch(0) };
    let mut next_slot: Slot = 0;
    let decode_change = |change: &RangeChange| {
        let first = next_slot.checked_add(change.skipped_count)?;
        next_slot = first.checked_add(change.slot_count)?;
        let range = SlotRange::try_from((first, next_slot.checked_sub(1)?)).ok()?;
        Some((range, context.apply_edits(previous.get(first), &change.edits)?))
    };
    changes.iter().map(decode_change).collect()
}

/// Iterates over both maps together, because a lookup for each of thousands of nodes is slow.
fn find_map_changes<K: Ord + Clone, V: Eq>(
    previous: &BTreeMap<K, Arc<V>>,
    current: &BTreeMap<K, Arc<V>>,
) -> MapChanges<K, V> {
    let (mut changes, mut old_entries) = (Vec::new(), previous.iter().peekable());
    for (key, value) in current {
        while let Some((old_key, _)) = old_entries.next_if(|(old_key, _)| *old_key < key) {
            changes.push((old_key.clone(), None));
        }
        if old_entries.next_if(|(old_key, _)| *old_key == key) != Some((key, value)) {
            changes.push((key.clone(), Some(value.clone())));
        }
    }
    changes.extend(old_entries.map(|(key, _)| (key.clone(), None)));
    changes
}

fn apply_map_changes<K: Ord + Clone, V>(map: &mut BTreeMap<K, Arc<V>>, changes: &MapChanges<K, V>) {
    for (key, value) in changes {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}
