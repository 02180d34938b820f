//! Which storage nodes can take more slots, and how many at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, Slot, SlotRange};

use super::Round;
use super::retries::RetryDelays;
use super::timers::ConditionTimers;
use crate::{Placement, StorageReport};

/// Several polls of the learner's peers.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A node gets no slots while less than this percentage of its capacity is free, since a full disk
/// stops the writes of all of its slots.
const MIN_SURPLUS_PERCENT: u64 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    NoRoom,
    Isolated,
}

#[derive(Default)]
pub struct LearnerTracker {
    isolated_learners: ConditionTimers<NodeId>,
    failures: RetryDelays<(NodeId, Exclusion)>,
    /// The active nodes that get no slots now.
    pub excluded_nodes: BTreeMap<NodeId, Exclusion>,
}

impl LearnerTracker {
    /// Updates `excluded_nodes`, and returns the learners whose copies cannot complete.
    pub fn find_failed_learners(&mut self, round: &Round) -> BTreeSet<NodeId> {
        let Round { now, topology, liveness, .. } = *round;
        // For each learner, whether a replica in another zone runs, and so should answer it.
        let mut learners = BTreeMap::<NodeId, bool>::new();
        for (_, placement) in topology.slots.ranges() {
            let Some(change) = placement.replica_change else { continue };
            let mut peers = placement.replicas.into_iter().filter(|&id| id != change.removed);
            *learners.entry(change.learner).or_default() |=
                peers.any(|id| !topology.storage_nodes[&id].is_down);
        }
        let mut failed_learners = BTreeSet::new();
        for (id, has_peer) in learners {
            let Some(report) = liveness.get_storage_report(id) else { continue };
            let is_isolated = report.is_isolated
                && has_peer
                && self.isolated_learners.observe_key(id, now) >= ISOLATION_TIMEOUT;
            if is_isolated || report.is_disk_full {
                let cause = if is_isolated { Exclusion::Isolated } else { Exclusion::NoRoom };
                self.failures.record_failure((id, cause), now, true);
                failed_learners.insert(id);
            }
        }
        self.isolated_learners.finish_round(now);

        let find_exclusion = |id| {
            let mut causes = [Exclusion::Isolated, Exclusion::NoRoom].into_iter();
            let lacks_room =
                liveness.get_storage_report(id).is_some_and(|report| !has_room(report));
            let delayed_cause = causes.find(|&cause| self.failures.is_delayed(&(id, cause), now));
            Some((id, delayed_cause.or(lacks_room.then_some(Exclusion::NoRoom))?))
        };
        let nodes = topology.storage_nodes.iter().filter(|(_, node)| node.is_active());
        self.excluded_nodes = nodes.filter_map(|(&id, _)| find_exclusion(id)).collect();
        failed_learners
    }
}

fn has_room(report: &StorageReport) -> bool {
    !report.is_disk_full
        && report.disk_surplus_bytes.is_none_or(|bytes| {
            bytes >= bytes.saturating_add(report.disk_used_bytes) / 100 * MIN_SURPLUS_PERCENT
        })
}

/// Keeps those of `assignments` that take at most half of each learner's free space, since sizes are
/// estimates. The others wait until that learner has no copy in progress, and its report shows the rest.
pub fn limit_assignments(
    round: &Round,
    assignments: impl IntoIterator<Item = (SlotRange, NodeId)>,
) -> Vec<(SlotRange, NodeId)> {
    let Round { topology, liveness, .. } = *round;
    let mut slot_counts = BTreeMap::<NodeId, u64>::new();
    for (range, placement) in topology.slots.ranges() {
        for id in placement.replicas {
            *slot_counts.entry(id).or_default() += range.slot_count() as u64;
        }
    }
    // The replica with the least WAL and garbage is nearest to the size of a copy.
    let estimate_slot_bytes = |placement: &Placement| {
        let compute_mean =
            |id| Some(liveness.get_storage_report(id)?.disk_used_bytes / slot_counts[&id]);
        placement.replicas.into_iter().filter_map(compute_mean).min().unwrap_or(0).max(1)
    };
    let mut pending_bytes = BTreeMap::<NodeId, u64>::new();
    for (range, placement) in topology.slots.ranges() {
        if let Some(learner) = placement.get_learner() {
            *pending_bytes.entry(learner).or_default() +=
                range.slot_count() as u64 * estimate_slot_bytes(placement);
        }
    }
    let busy_learners = BTreeSet::from_iter(pending_bytes.keys().copied());
    let mut accepted = Vec::new();
    for (range, learner) in assignments {
        let report = liveness.get_storage_report(learner);
        let budget_bytes =
            report.and_then(|report| report.disk_surplus_bytes).unwrap_or(u64::MAX) / 2;
        for (range, placement) in topology.slots.iter_range(range) {
            let (used_bytes, slot_bytes) =
                (pending_bytes.entry(learner).or_default(), estimate_slot_bytes(placement));
            let max_count = budget_bytes.saturating_sub(*used_bytes) / slot_bytes;
            let slot_count =
                max_count.max((*used_bytes == 0).into()).min(range.slot_count() as u64);
            // Topping a learner up after each switch would cut the range into many parts.
            let is_partial = slot_count < range.slot_count() as u64;
            if slot_count > 0 && !(is_partial && busy_learners.contains(&learner)) {
                *used_bytes += slot_count * slot_bytes;
                let last_slot = range.first + (slot_count - 1) as Slot;
                accepted.push((SlotRange::new(range.first, last_slot), learner));
            }
        }
    }
    accepted
}
