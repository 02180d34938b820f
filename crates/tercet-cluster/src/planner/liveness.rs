//! The current reports, and what they say about each node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tercet_log::{Incarnation, NodeId, QUORUM_SIZE, REPLICA_COUNT, Time};

use crate::round_trips::has_urgent_change;
use crate::{
    COMPUTE_REPORT_INTERVAL, ComputeReport, HandoffPhase, Owner, Placement, ReplicaSet,
    STORAGE_REPORT_INTERVAL, StorageReport, Topology,
};

const STORAGE_REPORT_TIMEOUT: Duration = STORAGE_REPORT_INTERVAL.saturating_mul(3);
const COMPUTE_REPORT_TIMEOUT: Duration = COMPUTE_REPORT_INTERVAL.saturating_mul(3);

pub type Process = (NodeId, Incarnation);

#[derive(Default)]
pub struct Reports {
    storage: BTreeMap<NodeId, (Time, Arc<StorageReport>)>,
    compute: BTreeMap<Process, (Time, Option<Arc<ComputeReport>>)>,
    /// Each node's last report that was not brief. It outlives the node's session.
    detailed_reports: BTreeMap<NodeId, (Incarnation, Arc<ComputeReport>)>,
}

impl Reports {
    /// Returns whether `report` is the node's first, or has new evidence of a failure.
    pub fn record_storage_report(
        &mut self,
        now: Time,
        node: NodeId,
        mut report: Arc<StorageReport>,
    ) -> bool {
        if !report.healthy.is_sorted() {
            Arc::make_mut(&mut report).healthy.sort_unstable();
        }
        let previous = self.storage.insert(node, (now, report.clone()));
        previous.is_none_or(|(_, old)| {
            old.closed != report.closed
                || old.expired != report.expired
                || old.overdue != report.overdue
        })
    }

    /// Returns whether the process was not connected, or has new evidence of a slow zone.
    pub fn record_compute_report(
        &mut self,
        now: Time,
        process: Process,
        mut report: Option<Arc<ComputeReport>>,
    ) -> bool {
        if let Some(report) = &mut report {
            self.carry_over_details(process, report);
        }
        let is_new = !self.is_compute_connected(process);
        let entry = self.compute.entry(process).or_default();
        let has_changed = (entry.1.as_ref().zip(report.as_ref())).is_some_and(|(old, new)| {
            has_urgent_change(&old.min_zone_round_trips, &new.min_zone_round_trips)
        });
        *entry = (now, report.or(entry.1.take()));
        is_new || has_changed
    }

    fn carry_over_details(
        &mut self,
        (node, incarnation): Process,
        report: &mut Arc<ComputeReport>,
    ) {
        if !report.is_brief {
            self.detailed_reports.insert(node, (incarnation, report.clone()));
        } else if let Some((_, old)) =
            self.detailed_reports.get(&node).filter(|old| old.0 == incarnation)
        {
            let report = Arc::make_mut(report);
            report.slots = old.slots.clone();
            report.hot_keys = old.hot_keys.clone();
            report.large_keys = old.large_keys.clone();
        }
    }

    pub fn remove_compute_report(&mut self, process: Process) {
        self.compute.remove(&process);
    }

    pub fn is_compute_connected(&self, process: Process) -> bool {
        self.compute.contains_key(&process)
    }

    pub fn has_storage_report(&self, node: NodeId) -> bool {
        self.storage.contains_key(&node)
    }

    pub fn iter_storage_reports(&self) -> impl Iterator<Item = &StorageReport> {
        self.storage.values().map(|(_, report)| &**report)
    }

    pub fn remove_expired(&mut self, now: Time, topology: &Topology) {
        self.detailed_reports.retain(|node, _| topology.compute_nodes.contains_key(node));
        self.storage.retain(|_, (time, _)| now < *time + STORAGE_REPORT_TIMEOUT);
        self.compute.retain(|_, (time, _)| now < *time + COMPUTE_REPORT_TIMEOUT);
    }
}

/// A set of storage zones, by their index in a replica set.
#[derive(Clone, Copy, Default)]
struct ZoneSet(u8);

impl ZoneSet {
    fn contains(self, zone_index: usize) -> bool {
        self.0 & (1 << zone_index) != 0
    }

    fn insert(&mut self, zone_index: usize) {
        self.0 |= 1 << zone_index;
    }

    fn is_quorum(self) -> bool {
        self.0.count_ones() as usize >= QUORUM_SIZE
    }
}

/// The evidence about the current incarnation of a compute node.
#[derive(Clone, Copy, Default)]
pub struct ComputeHealth<'a> {
    incarnation: Incarnation,
    healthy_zones: ZoneSet,
    closed_zones: ZoneSet,
    /// The node has a session with the leader, so it receives assignments.
    pub is_connected: bool,
    pub report: Option<&'a ComputeReport>,
}

impl ComputeHealth<'_> {
    pub fn is_renewing(&self) -> bool {
        self.healthy_zones.is_quorum()
    }

    /// Whether the node can claim slots.
    pub fn is_available(&self) -> bool {
        self.is_connected && self.is_renewing()
    }

    /// Closed lease connections alone are not evidence: a node closes those it no longer needs.
    pub fn has_exited(&self) -> bool {
        self.closed_zones.is_quorum() && !self.is_connected && !self.is_renewing()
    }

    /// Neither a storage node nor the leader hears from the process.
    pub fn is_unheard(&self) -> bool {
        self.healthy_zones.0 == 0 && !self.is_connected
    }

    /// The process is unheard and has closed a connection, which no partition explains.
    pub fn may_have_exited(&self) -> bool {
        self.closed_zones.0 != 0 && self.is_unheard()
    }
}

pub struct Liveness<'a> {
    reports: &'a Reports,
    compute: BTreeMap<NodeId, ComputeHealth<'a>>,
    witness_zones: ZoneSet,
    topology: &'a Topology,
    stalled_owners: BTreeSet<(NodeId, ReplicaSet)>,
}

impl<'a> Liveness<'a> {
    pub fn new(reports: &'a Reports, topology: &'a Topology) -> Self {
        let compute = topology.compute_nodes.iter().map(|(&id, node)| {
            let session = reports.compute.get(&(id, node.incarnation));
            let health = ComputeHealth {
                incarnation: node.incarnation,
                is_connected: session.is_some(),
                report: session.and_then(|(_, report)| report.as_deref()),
                ..Default::default()
            };
            (id, health)
        });
        let mut liveness = Self {
            reports,
            compute: compute.collect(),
            witness_zones: ZoneSet::default(),
            topology,
            stalled_owners: BTreeSet::new(),
        };
        liveness.stalled_owners = liveness.find_stalled_owners();
        let Some(zones) = topology.get_storage_zones() else { return liveness };
        for (id, (_, report)) in &reports.storage {
            if let Some(node) = topology.storage_nodes.get(id)
                && let Some(zone_index) = zones.iter().position(|&zone| zone == node.zone)
            {
                liveness.add_evidence(zone_index, report);
            }
        }
        liveness
    }

    fn find_stalled_owners(&self) -> BTreeSet<(NodeId, ReplicaSet)> {
        let mut owners = BTreeSet::new();
        for (node, report) in self.iter_compute_reports() {
            let ranges = report.stalled_slots.iter();
            for (_, placement) in ranges.flat_map(|&range| self.topology.slots.iter_range(range)) {
                let is_relevant = match placement.assigned_owner.node == node {
                    true => placement.is_claimed(),
                    false => placement.preferred_node == node,
                };
                if is_relevant {
                    owners.insert((node, placement.replicas));
                }
            }
        }
        owners
    }

    fn add_evidence(&mut self, zone_index: usize, report: &StorageReport) {
        if !report.is_abstaining {
            self.witness_zones.insert(zone_index);
        }
        for &process in &report.healthy {
            if let Some(health) = self.get_process_mut(process) {
                health.healthy_zones.insert(zone_index);
            }
        }
        for &process in &report.closed {
            if let Some(health) = self.get_process_mut(process) {
                health.closed_zones.insert(zone_index);
            }
        }
    }

    fn get_process_mut(&mut self, (node, incarnation): Process) -> Option<&mut ComputeHealth<'a>> {
        self.compute.get_mut(&node).filter(|health| health.incarnation == incarnation)
    }

    /// `node` must be in the topology.
    pub fn get_compute_health(&self, node: NodeId) -> &ComputeHealth<'a> {
        &self.compute[&node]
    }

    pub fn iter_compute_reports(&self) -> impl Iterator<Item = (NodeId, &'a ComputeReport)> {
        self.compute.iter().filter_map(|(&node, health)| Some((node, health.report?)))
    }

    /// `None` if the node is unreachable.
    pub fn get_storage_report(&self, node: NodeId) -> Option<&'a StorageReport> {
        self.reports.storage.get(&node).map(|(_, report)| &**report)
    }

    /// Without it, missing renewals say nothing about a compute node.
    pub fn has_witness_quorum(&self) -> bool {
        self.witness_zones.is_quorum()
    }

    /// Whether the reports of a quorum of the replicas satisfy `predicate`.
    pub fn has_replica_quorum(
        &self,
        placement: &Placement,
        predicate: impl Fn(&StorageReport) -> bool,
    ) -> bool {
        let reports = placement.replicas.iter().filter_map(|&node| self.get_storage_report(node));
        reports.filter(|report| predicate(report)).nth(QUORUM_SIZE - 1).is_some()
    }

    /// A replica with stale slots is avoided only if the others form a quorum. It may just have
    /// restarted, and then needs no more than an owner that reaches it.
    fn select_writable_test(&self, placement: &Placement) -> fn(&StorageReport) -> bool {
        if self.has_replica_quorum(placement, StorageReport::is_writable) {
            StorageReport::is_writable
        } else {
            StorageReport::is_disk_usable
        }
    }

    /// Whether `node` reaches the reporting replica at `zone_index`, as far as is known. Absent
    /// renewals are evidence only against the candidates of the slots, which always hold a
    /// connection. Any other node is judged by its links to the replica's zone.
    fn is_replica_reachable(&self, node: NodeId, placement: &Placement, zone_index: usize) -> bool {
        let Some(report) = self.get_storage_report(placement.replicas[zone_index]) else {
            return false;
        };
        let health = self.get_compute_health(node);
        let process = (node, health.incarnation);
        let is_candidate = node == placement.preferred_node
            || self.topology.compute_nodes[&placement.preferred_node].successors.contains(&node);
        let is_unknown =
            report.is_abstaining || !(is_candidate || report.expired.contains(&process));
        report.healthy.binary_search(&process).is_ok()
            || (is_unknown && health.healthy_zones.contains(zone_index))
    }

    /// Whether `node` receives assignments and reaches a writable quorum of the replicas.
    pub fn can_commit(&self, node: NodeId, placement: &Placement) -> bool {
        let is_writable = self.select_writable_test(placement);
        let usable_replicas = (0..REPLICA_COUNT).filter(|&index| {
            self.get_storage_report(placement.replicas[index]).is_some_and(is_writable)
                && self.is_replica_reachable(node, placement, index)
        });
        self.get_compute_health(node).is_connected
            && usable_replicas.count() >= QUORUM_SIZE
            && !self.stalled_owners.contains(&(node, placement.replicas))
    }

    /// Whether `node` reaches every replica that reports. A claim can need all three promises.
    pub fn reaches_all_replicas(&self, node: NodeId, placement: &Placement) -> bool {
        (0..REPLICA_COUNT).all(|index| {
            self.get_storage_report(placement.replicas[index]).is_none()
                || self.is_replica_reachable(node, placement, index)
        })
    }

    /// Whether the replicas have a writable quorum that the available `node` does not reach.
    pub fn is_target_blocked(&self, node: NodeId, placement: &Placement) -> bool {
        self.get_compute_health(node).is_available()
            && self.has_replica_quorum(placement, self.select_writable_test(placement))
            && !self.can_commit(node, placement)
    }

    /// Whether the assigned owner reports that it cannot commit on these replicas. Renewals are
    /// small and have their own connections, so they can pass where records do not.
    pub fn is_owner_stalled(&self, placement: &Placement) -> bool {
        self.stalled_owners.contains(&(placement.assigned_owner.node, placement.replicas))
    }

    /// Whether a planned change waits for the old owner, which is finishing a command or a record.
    pub fn is_release_delayed(&self, placement: &Placement) -> bool {
        let is_finishing = |owner: Owner| {
            self.compute.get(&owner.node).is_some_and(|health| {
                health.incarnation == owner.incarnation
                    && health.is_renewing()
                    && health.report.is_some_and(|report| report.is_release_delayed)
            })
        };
        placement.is_change_planned()
            && placement.handoff.is_none_or(|handoff| handoff.phase == HandoffPhase::Releasing)
            && placement.advertised_owner.is_some_and(is_finishing)
    }

    /// Whether the assigned owner renews its leases with a quorum of the replicas.
    pub fn is_owner_renewing(&self, placement: &Placement) -> bool {
        self.has_replica_quorum(placement, |report| is_owner_healthy(placement, report))
    }

    /// Whether the assigned owner's lease has expired at a quorum of the replicas.
    pub fn is_owner_expired(&self, placement: &Placement) -> bool {
        let owner = (placement.assigned_owner.node, placement.assigned_owner.incarnation);
        self.has_replica_quorum(placement, |report| report.expired.contains(&owner))
    }

    pub fn is_owner_expired_at_one_replica(&self, placement: &Placement) -> bool {
        let owner = (placement.assigned_owner.node, placement.assigned_owner.incarnation);
        let reports = placement.replicas.iter().filter_map(|&node| self.get_storage_report(node));
        reports.filter(|report| report.expired.contains(&owner)).count() == 1
    }

    /// Like [`Self::is_owner_expired`], but also counts replicas at which it is overdue or has no
    /// connection. A partition makes leases expire at slightly different times.
    pub fn is_owner_missing(&self, placement: &Placement) -> bool {
        let owner = (placement.assigned_owner.node, placement.assigned_owner.incarnation);
        self.has_replica_quorum(placement, |report| {
            !report.is_abstaining
                && (!is_owner_healthy(placement, report) || report.overdue.contains(&owner))
        })
    }

    /// Counts the working links: from storage nodes to the leader, and from compute to storage nodes.
    pub fn count_links(&self) -> usize {
        self.reports.storage.values().map(|(_, report)| 1 + report.healthy.len()).sum()
    }

    /// Whether a quorum of the replicas is writable, but the assigned owner does not reach one.
    /// Renewals do not show this, because a replica grants leases without its disk.
    pub fn is_owner_blocked(&self, placement: &Placement) -> bool {
        let is_writable = self.select_writable_test(placement);
        self.has_replica_quorum(placement, |report| is_writable(report) && !report.is_abstaining)
            && !self.has_replica_quorum(placement, |report| {
                is_writable(report) && is_owner_healthy(placement, report)
            })
    }
}

pub fn is_owner_healthy(placement: &Placement, report: &StorageReport) -> bool {
    let owner = placement.assigned_owner;
    report.healthy.binary_search(&(owner.node, owner.incarnation)).is_ok()
}
