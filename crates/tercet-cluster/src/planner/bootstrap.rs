//! The first placement of a new cluster.

use std::collections::BTreeMap;

use tercet_log::{NodeId, REPLICA_COUNT, SLOT_COUNT, SlotRange};

use super::PlannerConfig;
use crate::{LeaderCommand, Topology};

/// The replica sets of one storage node. Its rebuild reads from the disks of all of them, so three make
/// it three times as fast on slow volumes (`journal/storage-rebuild.md`).
const SETS_PER_NODE: usize = 3;

/// Gives each compute node one contiguous range, and the storage nodes of a zone equal shares. The error
/// says what the cluster still lacks.
pub fn plan_bootstrap(
    config: &PlannerConfig,
    topology: &Topology,
) -> Result<LeaderCommand, String> {
    let mut zones: BTreeMap<&str, Vec<(&str, NodeId)>> = BTreeMap::new();
    for (&id, node) in topology.storage_nodes.iter().filter(|(_, node)| node.is_active()) {
        zones.entry(&node.zone).or_default().push((&node.address, id));
    }
    // Two replicas would be in one zone.
    if let Some(zone) = zones
        .keys()
        .find(|&zone| zones.keys().any(|other| other != zone && other.eq_ignore_ascii_case(zone)))
    {
        return Err(format!("storage zone {zone} differs from another only in case"));
    }
    let mut owners: Vec<_> = (topology.compute_nodes.iter())
        .filter(|(_, node)| node.is_active() && zones.contains_key(node.zone.as_str()))
        .map(|(&id, node)| (node.address.as_str(), id))
        .collect();

    for (role, node_count, expected_count) in [
        ("storage nodes", zones.values().map(Vec::len).sum(), config.initial_storage_node_count),
        (
            "compute nodes in the storage zones",
            owners.len(),
            config.initial_compute_node_count.max(1),
        ),
    ] {
        if node_count < expected_count {
            return Err(format!("{node_count} of {expected_count} {role} have registered"));
        }
    }
    let mut zones: [_; REPLICA_COUNT] =
        Vec::from_iter(zones.into_values()).try_into().map_err(|zones: Vec<_>| {
            format!("storage nodes are in {} zones, expected exactly {REPLICA_COUNT}", zones.len())
        })?;

    // Address order makes the layout independent of the order of registration.
    zones.iter_mut().chain([&mut owners]).for_each(|nodes| nodes.sort_unstable());
    // Alternating zones gives each replica set owners in every zone, which can replace each other.
    let mut counts_by_zone = BTreeMap::new();
    let mut get_rank_in_zone = |id: NodeId| {
        let count = counts_by_zone.entry(&topology.compute_nodes[&id].zone).or_insert(0);
        *count += 1;
        *count
    };
    let ranks: BTreeMap<_, _> = owners.iter().map(|&(_, id)| (id, get_rank_in_zone(id))).collect();
    owners.sort_by_key(|(_, id)| ranks[id]);
    // An owner with more replica sets would send more messages, and fewer nodes would repeat peers.
    let node_count = zones[0].len();
    let is_spread = zones.iter().all(|nodes| nodes.len() == node_count)
        && node_count >= 2 * SETS_PER_NODE - 1
        && owners.len() >= node_count * SETS_PER_NODE;
    let placements = SlotRange::ALL.iter().map(|slot| {
        let select_index = |count: usize| usize::from(slot) * count / SLOT_COUNT;
        let shift = match is_spread {
            true => select_index(node_count * SETS_PER_NODE) % SETS_PER_NODE,
            false => 0,
        };
        let replicas = std::array::from_fn(|zone_index| {
            let nodes = &zones[zone_index];
            nodes[(select_index(nodes.len()) + zone_index * shift) % nodes.len()].1
        });
        (slot, (replicas, owners[select_index(owners.len())].1))
    });
    Ok(LeaderCommand::Bootstrap(SlotRange::coalesce(placements)))
}
