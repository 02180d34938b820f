//! Describes a [`ClusterStatus`] in sentences for an operator.

use std::collections::{BTreeMap, BTreeSet};

use crate::status::{
    ClusterStatus, ComputeStatus, NodeState, RangeState, RangeStatus, StorageStatus,
};
use crate::storage_latency::find_slow_nodes;
use crate::{CertificateKind, CertificateState, format_trust_advice};

const MAX_LISTED_ADDRESSES: usize = 5;

pub fn add_diagnosis(status: &mut ClusterStatus) {
    status.problems.extend(find_problems(status));
    let label = "Compute nodes that do not reach the controller leader";
    status.problems.extend(list_compute_nodes(status, label, |node| node.is_disconnected));
    status.activities = find_activities(status);
    let counts = status.slot_counts;
    let condition = if counts.serving == 0 {
        "unavailable"
    } else if counts.without_owner + counts.without_quorum > 0
        || status.quarantines.values().any(|quarantine| quarantine.is_active)
    {
        "partly unavailable"
    } else if status.problems.is_empty() {
        "healthy"
    } else {
        "degraded"
    };
    status.condition = condition.to_owned();
}

fn find_problems(status: &ClusterStatus) -> Vec<String> {
    let counts = status.slot_counts;
    let down_controllers = status.controllers.iter().filter(|node| node.state == NodeState::Down);
    let lagging_controllers = (status.controllers.iter())
        .filter(|node| node.state == NodeState::Up && !node.is_current());
    let slot_problems = [
        describe_slots(
            counts.without_quorum,
            "unavailable, with fewer than two reachable replicas",
        ),
        describe_slots(counts.without_owner, "unavailable until a compute node takes over"),
        list_quarantines(
            status,
            "Slots that refuse commands, because one has crashed a compute node",
            true,
        ),
        describe_slots(
            counts.under_replicated - counts.without_quorum,
            "under-replicated, with two reachable replicas of three",
        ),
    ];
    let list_slow_nodes = |label, get_latency_ms| {
        let nodes = find_slow_nodes(&status.storage_nodes, get_latency_ms);
        list_addresses(label, nodes.map(|node| &node.address))
    };
    let node_problems = [
        list_storage_nodes(
            status,
            "Replicas whose data differs from that of their peers",
            |node| node.digest_mismatch_count > 0,
        ),
        list_storage_nodes(status, "Storage nodes with a full disk", |node| node.is_disk_full),
        list_storage_nodes(status, "Storage nodes with blocked disk I/O", |node| {
            node.has_blocked_io
        }),
        list_compute_nodes(status, "Compute nodes that refuse writes for lack of memory", |node| {
            node.is_out_of_memory
        }),
        list_addresses("Controllers that share a zone", find_colocated_controllers(status)),
        list_addresses("Controllers down", down_controllers.map(|node| &node.address)),
        list_addresses("Controllers that lag", lagging_controllers.map(|node| &node.address)),
        list_storage_nodes(status, "Storage nodes down", |node| node.state == NodeState::Down),
        list_compute_nodes(status, "Compute nodes down", |node| node.state == NodeState::Down),
        list_storage_nodes(
            status,
            "Storage nodes that cannot vote until verified or rebuilt",
            |node| node.stale_slot_count > 0,
        ),
        list_storage_nodes(
            status,
            "Rebooted storage nodes that wait for both other zones",
            |node| node.is_disk_unconfirmed,
        )
        .filter(|_| counts.under_replicated > 0)
        .map(|problem| match describe_trust_command(status) {
            Some(advice) => format!("{problem} {advice}"),
            None => problem,
        }),
        list_compute_nodes(status, "Compute nodes with a wrong wall clock", |node| {
            node.is_clock_skewed
        }),
        list_compute_nodes(
            status,
            "Compute nodes evacuated for slow round trips to storage",
            |node| node.state == NodeState::Degraded,
        ),
        list_slow_nodes("Storage nodes that answer slowly", |node| node.round_trip_ms),
        list_slow_nodes("Storage nodes with a slow disk", |node| node.wal_write_ms),
    ];
    let zone_problems = find_down_zones(status).map(|zone| format!("Zone {zone} is down."));
    slot_problems
        .into_iter()
        .flatten()
        .chain(zone_problems)
        .chain(find_certificates(status, CertificateState::Expired, "has expired"))
        .chain(node_problems.into_iter().flatten())
        .chain(find_certificates(status, CertificateState::Expiring, "expires soon"))
        .collect()
}

fn find_certificates(
    status: &ClusterStatus,
    state: CertificateState,
    description: &str,
) -> impl Iterator<Item = String> {
    CertificateKind::ALL.into_iter().filter_map(move |kind| {
        let certificates = (status.iter_certificates())
            .filter(|(_, certificate)| certificate.kind == kind && certificate.state == state);
        let label = format!("Nodes whose {} certificate {description}", kind.as_str());
        list_addresses(&label, certificates.map(|(address, _)| address))
    })
}

/// Names only the disks of unserved slots with one replica down. Trust in another would serve nothing.
fn describe_trust_command(status: &ClusterStatus) -> Option<String> {
    let nodes = &status.storage_nodes;
    let down_nodes = BTreeSet::from_iter(
        nodes.iter().filter(|node| node.state == NodeState::Down).map(|node| node.id),
    );
    let ranges = status.ranges.iter().filter(|range| {
        range.state != RangeState::Serving
            && range.replicas.iter().filter(|id| down_nodes.contains(id)).count() == 1
    });
    let replicas = BTreeSet::from_iter(ranges.flat_map(|range| range.replicas));
    let disks = (nodes.iter())
        .filter(|node| node.is_disk_unconfirmed && replicas.contains(&node.id))
        .filter_map(|node| Some((node.address.as_str(), node.boot_id?)));
    format_trust_advice("the storage nodes that are down", disks)
}

fn find_activities(status: &ClusterStatus) -> Vec<String> {
    let counts = status.slot_counts;
    let partly_resident_count =
        status.compute_nodes.iter().map(|node| node.partly_resident_slot_count as usize).sum();
    // A learner copies only while the slot has an owner.
    let is_blocked =
        |range: &&RangeStatus| range.learner.is_some() && range.state != RangeState::Serving;
    let blocked_count: usize = (status.ranges.iter().filter(is_blocked))
        .map(|range| usize::from(range.last_slot - range.first_slot) + 1)
        .sum();
    let activities = [
        describe_slots(counts.claiming, "being claimed in a new epoch"),
        describe_slots(counts.in_handoff, "being handed off to another compute node"),
        describe_slots(counts.displaced, "waiting to move to the preferred node"),
        describe_slots(
            counts.in_replica_change - blocked_count,
            "being copied to another storage node",
        ),
        describe_slots(blocked_count, "waiting for an owner before a copy to another storage node"),
        describe_slots(partly_resident_count, "partly in memory; other keys are fetched on demand"),
        (status.cold_large_key_count > 0).then(|| {
            format!("Large keys that successors are loading: {}.", status.cold_large_key_count)
        }),
        (status.awaited_hot_key_count > 0).then(|| {
            format!("Hot keys that successors are loading: {}.", status.awaited_hot_key_count)
        }),
        list_quarantines(
            status,
            "Slots that are served again after a command crashed a compute node",
            false,
        ),
        list_storage_nodes(status, "Storage nodes catching up", |node| node.lagging_slot_count > 0),
        list_compute_nodes(status, "Compute nodes draining", |node| {
            node.state == NodeState::Draining
        }),
        list_storage_nodes(status, "Storage nodes draining", |node| {
            node.state == NodeState::Draining
        }),
    ];
    activities.into_iter().flatten().collect()
}

/// The loss of their zone would leave no quorum to replace its compute nodes.
fn find_colocated_controllers(status: &ClusterStatus) -> impl Iterator<Item = &String> {
    let controllers = status.controllers.iter().filter(|node| !node.zone.is_empty());
    let count_peers =
        |zone: &str| status.controllers.iter().filter(|node| node.zone == zone).count();
    controllers.filter(move |node| count_peers(&node.zone) > 1).map(|node| &node.address)
}

fn find_down_zones(status: &ClusterStatus) -> impl Iterator<Item = &String> {
    let compute_states = status.compute_nodes.iter().map(|node| (&node.zone, node.state));
    let storage_states = status.storage_nodes.iter().map(|node| (&node.zone, node.state));
    let mut zones = BTreeMap::new();
    for (zone, state) in
        compute_states.chain(storage_states).filter(|&(_, state)| !state.is_retired())
    {
        *zones.entry(zone).or_insert(true) &= state == NodeState::Down;
    }
    zones.into_iter().filter_map(|(zone, is_down)| is_down.then_some(zone))
}

fn describe_slots(slot_count: usize, description: &str) -> Option<String> {
    match slot_count {
        0 => None,
        1 => Some(format!("1 slot is {description}.")),
        _ => Some(format!("{slot_count} slots are {description}.")),
    }
}

fn list_quarantines(status: &ClusterStatus, label: &str, is_active: bool) -> Option<String> {
    let entries = status.quarantines.iter().filter(|entry| entry.1.is_active == is_active);
    list_addresses(label, Vec::from_iter(entries.map(|(slot, _)| slot.to_string())).iter())
}

fn list_compute_nodes(
    status: &ClusterStatus,
    label: &str,
    filter: fn(&&ComputeStatus) -> bool,
) -> Option<String> {
    list_addresses(label, status.compute_nodes.iter().filter(filter).map(|node| &node.address))
}

fn list_storage_nodes(
    status: &ClusterStatus,
    label: &str,
    filter: fn(&&StorageStatus) -> bool,
) -> Option<String> {
    list_addresses(label, status.storage_nodes.iter().filter(filter).map(|node| &node.address))
}

pub fn list_addresses<'a>(
    label: &str,
    mut addresses: impl Iterator<Item = &'a String>,
) -> Option<String> {
    let listed: Vec<_> =
        addresses.by_ref().take(MAX_LISTED_ADDRESSES).map(String::as_str).collect();
    let suffix = match addresses.count() {
        0 => String::new(),
        omitted_count => format!(" and {omitted_count} more"),
    };
    (!listed.is_empty()).then(|| format!("{label}: {}{suffix}.", listed.join(", ")))
}
