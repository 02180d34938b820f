//! Builds a [`ClusterStatus`] from the topology and the current reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, QUORUM_SIZE, REPLICA_COUNT, SLOT_COUNT};

use super::liveness::{Liveness, is_owner_healthy};
use super::{Planner, bootstrap, diagnosis};
use crate::slot_limits::SlotLimits;
use crate::status::{
    ClusterStatus, ComputeStatus, ControllerStatus, NodeState, REPLACED_STATE_VERSION, RangeState,
    RangeStatus, StorageStatus,
};
use crate::{
    ComputeReport, MAX_REPORTED_KEY_COUNT, Placement, StandbyRole, StorageReport, Topology,
};

const HOT_SLOT_COUNT: usize = 5;

impl Planner {
    pub fn get_status(
        &self,
        topology: &Topology,
        leader_address: String,
        controllers: Vec<ControllerStatus>,
    ) -> ClusterStatus {
        let liveness = Liveness::new(&self.reports, topology);
        let mut status = ClusterStatus {
            cluster_id: topology.cluster_id.to_string(),
            topology_version: topology.version,
            are_moves_frozen: topology.are_moves_frozen,
            backup: crate::status::BackupStatus::read(topology),
            readers: crate::ReaderPosition::list_by_name(topology),
            has_read_replicas: topology.has_read_replicas(),
            write_refusal: StandbyRole::find(topology)
                .and_then(StandbyRole::describe_write_refusal),
            is_recovering_replicas: topology.is_recovering_replicas(),
            quarantines: topology.read_quarantines(),
            leader_address,
            controllers,
            ..Default::default()
        };
        let limits = &topology.read_slot_limits();
        add_ranges(&mut status, self, topology, limits, &liveness);
        add_nodes(&mut status, topology, &liveness);

        let loads = liveness.iter_compute_reports().flat_map(|(_, report)| &report.slots);
        status.hot_slots = loads.filter(|load| load.operations_per_second > 0).copied().collect();
        status.hot_slots.sort_by_key(|load| Reverse(load.operations_per_second));
        status.hot_slots.truncate(HOT_SLOT_COUNT);
        for (_, report) in liveness.iter_compute_reports() {
            status.hot_keys.extend_from_slice(&report.hot_keys);
            status.large_keys.extend_from_slice(&report.large_keys);
        }
        status.hot_keys.sort_by_key(|load| Reverse(load.operations_per_second));
        status.hot_keys.truncate(MAX_REPORTED_KEY_COUNT);
        status.large_keys.sort_by_key(|load| Reverse(load.memory_bytes));
        status.large_keys.truncate(MAX_REPORTED_KEY_COUNT);

        for (_, report) in liveness.iter_compute_reports() {
            status.cold_large_key_count += u64::from(report.cold_large_key_count);
            status.awaited_hot_key_count += report.awaited_hot_key_count;
            status.excess_hot_key_count += report.excess_hot_key_count;
        }

        status.is_serving = status.slot_counts.serving == SLOT_COUNT;
        status.is_stable = status.is_serving
            && topology
                .slots
                .ranges()
                .iter()
                .all(|(_, placement)| is_final(topology, limits, placement))
            && !self.balancing.is_balance_pending(topology)
            && !self.replicas.is_balance_pending(topology);
        if topology.slots.is_empty()
            && let Err(reason) = bootstrap::plan_bootstrap(&self.config, topology)
        {
            status.problems.push(format!("The cluster has not assigned its slots yet: {reason}."));
        }
        if status.is_recovering_replicas {
            let problem = "The controllers have lost changes. Starting storage nodes wait for \
                           `tercet recover-replicas`.";
            status.problems.push(problem.to_owned());
        }
        let copy_problems = self.replicas.list_problems(topology);
        status.is_copy_blocked = !copy_problems.is_empty();
        status.problems.extend(copy_problems);
        diagnosis::add_diagnosis(&mut status);
        if !self.replicas.awaited_readers.is_empty() {
            let names = Vec::from_iter(self.replicas.awaited_readers.iter().map(String::as_str));
            status.activities.push(format!(
                "{}: {}. `tercet remove-reader` releases one that will not return.",
                ClusterStatus::AWAITED_READERS_LABEL,
                names.join(", ")
            ));
        }
        let label = "Compute nodes that have fewer slots because their requests were late";
        let addresses = limits.keys().map(|node| &topology.compute_nodes[node].address);
        status.activities.extend(diagnosis::list_addresses(label, addresses));
        let import_lease = crate::ImportLease::find(topology);
        status.activities.extend(import_lease.and_then(|(_, lease)| lease.describe_activity()));
        status
    }
}

/// Whether no handoff or replica change is in progress or due.
fn is_final(topology: &Topology, limits: &SlotLimits, placement: &Placement) -> bool {
    let mut replicas = placement.replicas.iter().map(|node| &topology.storage_nodes[node]);
    placement.handoff.is_none()
        && placement.replica_change.is_none()
        && topology.compute_nodes[&placement.assigned_owner.node].is_active()
        && (topology.are_moves_frozen || !is_displaced(topology, limits, placement))
        && replicas.all(|node| !node.is_draining && !node.is_superseded)
}

/// Whether the slots wait for a return.
pub(super) fn is_displaced(
    topology: &Topology,
    limits: &SlotLimits,
    placement: &Placement,
) -> bool {
    placement.assigned_owner.node != placement.preferred_node
        && topology.compute_nodes[&placement.preferred_node].is_active()
        && !limits.contains_key(&placement.preferred_node)
}

fn add_ranges(
    status: &mut ClusterStatus,
    planner: &Planner,
    topology: &Topology,
    limits: &SlotLimits,
    liveness: &Liveness,
) {
    let counts = &mut status.slot_counts;
    for (range, placement) in topology.slots.ranges() {
        let is_owner_renewing = liveness.is_owner_renewing(placement);
        let reports = (placement.replicas.iter())
            .filter(|node| !topology.storage_nodes[node].is_down)
            .filter_map(|&node| liveness.get_storage_report(node))
            // A replica that a working owner does not reach gets no writes.
            .filter(|report| {
                !is_owner_renewing || report.is_abstaining || is_owner_healthy(placement, report)
            });
        let reachable_replica_count = reports.count();
        let has_claim_failed = !placement.is_claimed()
            && planner.takeovers.is_takeover_repeated(*range, planner.last_plan_time);
        let (state, state_count) = if reachable_replica_count < QUORUM_SIZE {
            (RangeState::WithoutQuorum, &mut counts.without_quorum)
        } else if !is_owner_renewing || liveness.is_owner_stalled(placement) || has_claim_failed {
            (RangeState::WithoutOwner, &mut counts.without_owner)
        } else if !placement.is_claimed() {
            (RangeState::Claiming, &mut counts.claiming)
        } else {
            (RangeState::Serving, &mut counts.serving)
        };
        for (count, applies) in [
            (state_count, true),
            (&mut counts.under_replicated, reachable_replica_count < REPLICA_COUNT),
            (&mut counts.in_handoff, placement.handoff.is_some()),
            (
                &mut counts.displaced,
                placement.handoff.is_none() && is_displaced(topology, limits, placement),
            ),
            (&mut counts.in_replica_change, placement.replica_change.is_some()),
        ] {
            *count += usize::from(applies) * range.slot_count();
        }
        status.ranges.push(RangeStatus {
            first_slot: range.first,
            last_slot: range.last,
            state,
            owner: placement.assigned_owner.node,
            epoch: placement.assigned_owner.epoch,
            handoff_target: placement.handoff.map(|handoff| handoff.target),
            replicas: placement.replicas,
            reachable_replica_count,
            learner: placement.get_learner(),
        });
    }
}

fn add_nodes(status: &mut ClusterStatus, topology: &Topology, liveness: &Liveness) {
    let mut slot_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    let (mut referenced_nodes, mut preferred_nodes) = (BTreeSet::new(), BTreeSet::new());
    for (range, placement) in topology.slots.ranges() {
        referenced_nodes.extend(placement.iter_nodes());
        preferred_nodes.insert(placement.preferred_node);
        for node in
            placement.replicas.into_iter().chain(placement.advertised_owner.map(|owner| owner.node))
        {
            *slot_counts.entry(node).or_default() += range.slot_count();
        }
    }
    let get_state =
        |id, is_down, is_draining, is_degraded| match (is_down, is_draining, is_degraded) {
            // A drained node is expected to stop.
            (_, true, _) if !referenced_nodes.contains(&id) => NodeState::Drained,
            (true, _, _) => NodeState::Down,
            (_, true, _) => NodeState::Draining,
            (_, _, true) => NodeState::Degraded,
            _ => NodeState::Up,
        };
    let is_replaced = |id| {
        topology.get_cluster_version() >= REPLACED_STATE_VERSION
            && !topology.slots.is_empty()
            && !referenced_nodes.contains(&id)
            && !preferred_nodes.contains(&id)
    };
    let to_milliseconds = |duration: Duration| duration.as_micros() as f64 / 1000.0;

    let empty_report = ComputeReport::default();
    for (&id, node) in &topology.compute_nodes {
        let health = liveness.get_compute_health(id);
        let report = health.report.unwrap_or(&empty_report);
        status.compute_nodes.push(ComputeStatus {
            id,
            address: node.address.clone(),
            zone: node.zone.clone(),
            state: match get_state(id, node.is_down, node.is_draining, node.is_degraded) {
                NodeState::Down if is_replaced(id) => NodeState::Replaced,
                state => state,
            },
            is_disconnected: health.is_renewing() && !health.is_connected,
            slot_count: slot_counts.get(&id).copied().unwrap_or(0),
            partly_resident_slot_count: report.partly_resident_slot_count,
            operations_per_second: report
                .slots
                .iter()
                .map(|load| u64::from(load.operations_per_second))
                .sum(),
            used_memory_bytes: report.used_memory_bytes,
            max_memory_bytes: report.max_memory_bytes,
            is_out_of_memory: report.is_out_of_memory,
            quorum_round_trip_ms: report.get_quorum_round_trip().map(to_milliseconds),
            commit_latency_ms: report.commit_latency.map(to_milliseconds),
            commit_latency_p99_ms: report.commit_latency_p99.map(to_milliseconds),
            is_clock_skewed: report.is_clock_skewed,
            successors: node.successors.clone(),
            read_replicas: (topology.list_read_replicas(id).into_iter())
                .filter(|replica| replica.primary != id)
                .collect(),
            certificates: report.certificates.clone(),
        });
    }
    let mut round_trips = BTreeMap::new();
    let reports = liveness.iter_compute_reports();
    for &(id, round_trip) in reports.flat_map(|(_, report)| &report.storage_round_trips) {
        let minimum = round_trips.entry(id).or_insert(round_trip);
        *minimum = round_trip.min(*minimum);
    }
    let empty_report = StorageReport::default();
    for (&id, node) in &topology.storage_nodes {
        let report = liveness.get_storage_report(id).unwrap_or(&empty_report);
        status.storage_nodes.push(StorageStatus {
            id,
            address: node.address.clone(),
            zone: node.zone.clone(),
            state: get_state(id, node.is_down, node.is_draining, false),
            slot_count: slot_counts.get(&id).copied().unwrap_or(0),
            stale_slot_count: report.stale_slot_count,
            lagging_slot_count: report.lagging_slot_count,
            digest_mismatch_count: report.digest_mismatch_count,
            disk_used_bytes: report.disk_used_bytes,
            disk_total_bytes: report.disk_total_bytes,
            is_disk_full: report.is_disk_full,
            has_blocked_io: report.has_blocked_io,
            is_disk_unconfirmed: report.is_disk_unconfirmed,
            boot_id: report.boot_id,
            round_trip_ms: round_trips.get(&id).copied().map(to_milliseconds),
            wal_write_ms: report.wal_write_latency.map(to_milliseconds),
            certificates: report.certificates.clone(),
        });
    }
    status.compute_nodes.sort_by_cached_key(|node| (node.zone.clone(), node.address.clone()));
    status.storage_nodes.sort_by_cached_key(|node| (node.zone.clone(), node.address.clone()));
}
