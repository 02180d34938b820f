//! Moves slots away from owners that have failed or do not complete their claim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{Epoch, NodeId, SLOT_COUNT, SlotRange, Time};

use super::Round;
use super::distribution::{MAX_RECIPIENTS_PER_SOURCE, Tolerance, scatter_ranges};
use super::liveness::{Process, ZoneSet};
use super::timers::ConditionTimers;
use super::weights::SlotWeights;
use crate::{ComputeNode, LeaderCommand, Placement, ReplicaSet, push_range};

/// How long an owner is missing from the reports before it loses its slots. With
/// `HEALTH_TIMEOUT` this makes 1.5 s of silence.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// A new leader counts this much of the election timeout as suspicion of an owner whose whole zone
/// is silent, since the previous leader probably failed with that zone.
const ELECTION_CREDIT: Duration = Duration::from_millis(600);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// A slot's backoff is reset after this long without a takeover.
const BACKOFF_RESET_DELAY: Duration = Duration::from_secs(10);
/// The nodes that are connected to a range's replicas may exceed the mean load by this many average
/// slots. A further recipient would get fewer, which does not justify its connections.
const MAX_EXCESS_SLOT_COUNT: f64 = 32.0;

/// Both timeouts are at most 4 s, which keeps a takeover within the 10 s of P5.
#[derive(Clone, Copy, Default)]
struct Backoff {
    takeover_count: u32,
    last_takeover_time: Time,
}

impl Backoff {
    fn get_suspicion_timeout(self) -> Duration {
        SUSPICION_TIMEOUT * (1 << self.takeover_count.saturating_sub(2).min(2))
    }

    fn get_claim_timeout(self) -> Duration {
        CLAIM_TIMEOUT * self.takeover_count.clamp(1, 2)
    }
}

enum Verdict {
    Keep,
    /// A claim that started less than `CLAIM_TIMEOUT` ago.
    Claiming,
    OwnerExited,
    /// The owner renews with no quorum of the replicas, or of the writable ones.
    OwnerSilent,
    ClaimTimedOut,
    SwitchFailed,
}

#[derive(Default)]
pub struct TakeoverPlanner {
    first_round_time: Option<Time>,
    suspicions: ConditionTimers<(Process, ReplicaSet)>,
    claims: ConditionTimers<(Epoch, ReplicaSet)>,
    /// By slot. Empty until the first takeover.
    backoffs: Vec<Backoff>,
}

impl TakeoverPlanner {
    pub fn reset_failure_timers(&mut self) {
        self.suspicions = ConditionTimers::default();
        self.claims = ConditionTimers::default();
    }

    /// Whether `range` was taken over too recently for an optional new epoch.
    pub fn is_in_backoff(&self, range: SlotRange, now: Time) -> bool {
        let backoff = self.get_backoff(range, now);
        backoff.takeover_count > 0 && now < backoff.last_takeover_time + backoff.get_claim_timeout()
    }

    fn get_backoff(&self, range: SlotRange, now: Time) -> Backoff {
        let backoff = self.backoffs.get(usize::from(range.first)).copied().unwrap_or_default();
        let reset_time =
            backoff.last_takeover_time + backoff.get_claim_timeout() + BACKOFF_RESET_DELAY;
        if now < reset_time { backoff } else { Backoff::default() }
    }

    pub fn plan_commands(&mut self, round: &mut Round, weights: &SlotWeights) {
        let (mut failed, mut silent, mut timed_out) = (Vec::new(), Vec::new(), Vec::new());
        let mut claiming_slot_count = 0;
        self.first_round_time.get_or_insert(round.now);
        for &(range, ref placement) in round.topology.slots.ranges() {
            let source = (range, placement.assigned_owner.node);
            match self.evaluate_range(round, range, placement) {
                Verdict::Keep => {}
                Verdict::Claiming => claiming_slot_count += range.slot_count(),
                Verdict::OwnerExited => failed.push(source),
                Verdict::OwnerSilent => silent.push(source),
                Verdict::ClaimTimedOut => timed_out.push(source),
                // A new epoch for the same owner makes all three replicas voters again.
                Verdict::SwitchFailed => self.assign_range(round, range, source.1),
            }
        }
        self.suspicions.finish_round(round.now);
        self.claims.finish_round(round.now);

        // Silence can be caused by overload, which takeovers would spread to the other nodes.
        if !silent.is_empty() {
            let limit = count_largest_zone_slots(round);
            failed.extend(silent.into_iter().take_while(|(range, _)| {
                let is_within_limit = claiming_slot_count < limit;
                claiming_slot_count += range.slot_count();
                is_within_limit
            }));
        }
        self.reassign_ranges(
            round,
            &failed,
            weights,
            &[ComputeNode::is_active, |node| !node.is_draining, |_| true],
        );
        if !self.reassign_ranges(round, &timed_out, weights, &[ComputeNode::is_active]) {
            // The claimant may have adopted a tail whose only copy is lost. Only a new epoch ends that.
            for (range, node) in timed_out {
                self.assign_range(round, range, node);
            }
        }
    }

    fn evaluate_range(
        &mut self,
        round: &Round,
        range: SlotRange,
        placement: &Placement,
    ) -> Verdict {
        let Round { now, liveness, .. } = *round;
        let owner = placement.assigned_owner;
        if placement.handoff.is_some() && !self.backoffs.is_empty() {
            // A planned handoff starts only from a served slot, so any cascade has ended.
            self.backoffs[usize::from(range.first)..=usize::from(range.last)]
                .fill(Backoff::default());
        }
        let is_suspected = if liveness.is_owner_renewing(placement) {
            liveness.is_owner_blocked(placement) && can_other_node_commit(round, placement)
        } else if liveness.get_compute_health(owner.node).has_exited() {
            return Verdict::OwnerExited;
        } else {
            liveness.has_replica_quorum(placement, |report| !report.is_abstaining)
                && !liveness.has_replica_quorum(placement, |report| report.has_rejoined)
        };
        let key = ((owner.node, owner.incarnation), placement.replicas);
        if is_suspected
            && self.suspicions.observe_key(key, now) + self.get_election_credit(round, placement)
                >= self.get_backoff(range, now).get_suspicion_timeout()
        {
            return Verdict::OwnerSilent;
        }
        if placement.is_claimed() {
            return Verdict::Keep;
        }
        let claim_key = (owner.epoch, placement.replicas);
        if placement.replica_change.is_some_and(|change| change.is_switching) {
            let has_failed = self.claims.observe_key(claim_key, now) >= CLAIM_TIMEOUT
                || placement.iter_voters().any(|node| round.topology.storage_nodes[&node].is_down);
            return if has_failed { Verdict::SwitchFailed } else { Verdict::Keep };
        }
        // No other claimant would do better while the replicas are unreachable.
        if !liveness.has_replica_quorum(placement, |_| true) {
            return Verdict::Keep;
        }
        match self.claims.observe_key(claim_key, now) {
            age if age >= self.get_backoff(range, now).get_claim_timeout() => {
                Verdict::ClaimTimedOut
            }
            age if age < CLAIM_TIMEOUT && placement.handoff.is_none() => Verdict::Claiming,
            _ => Verdict::Keep,
        }
    }

    fn get_election_credit(&self, round: &Round, placement: &Placement) -> Duration {
        let Round { now, topology, liveness, .. } = *round;
        let owner = placement.assigned_owner.node;
        let is_zone_silent = !liveness.get_compute_health(owner).is_connected
            && placement.replicas.iter().any(|&node| {
                liveness.get_storage_report(node).is_none()
                    && topology.storage_nodes[&node].zone == topology.compute_nodes[&owner].zone
            });
        let is_new_leader =
            self.first_round_time.is_some_and(|time| now < time + 2 * SUSPICION_TIMEOUT);
        if is_zone_silent && is_new_leader { ELECTION_CREDIT } else { Duration::ZERO }
    }

    /// Scatters `ranges` over the available nodes of the first of `filters` that matches any.
    /// Returns whether there was one.
    fn reassign_ranges(
        &mut self,
        round: &mut Round,
        ranges: &[(SlotRange, NodeId)],
        weights: &SlotWeights,
        filters: &[fn(&ComputeNode) -> bool],
    ) -> bool {
        let assignments = filters
            .iter()
            .map(|&filter| scatter_over_compute_nodes(round, ranges, weights, filter))
            .find(|assignments| !assignments.is_empty());
        for &(range, node) in assignments.iter().flatten() {
            self.assign_range(round, range, node);
        }
        assignments.is_some()
    }

    fn assign_range(&mut self, round: &mut Round, range: SlotRange, node: NodeId) {
        self.backoffs.resize(SLOT_COUNT, Backoff::default());
        for (range, placement) in round.topology.slots.iter_range(range) {
            let takeover_count = self.get_backoff(range, round.now).takeover_count + 1;
            self.backoffs[usize::from(range.first)..=usize::from(range.last)]
                .fill(Backoff { takeover_count, last_takeover_time: round.now });
            let epoch = placement.assigned_owner.epoch;
            round.push_command(LeaderCommand::Assign { range, epoch, node });
        }
    }
}

fn can_other_node_commit(round: &Round, placement: &Placement) -> bool {
    let writable_zones = round.liveness.find_writable_zones(placement);
    round.topology.compute_nodes.iter().any(|(&id, node)| {
        id != placement.assigned_owner.node
            && node.is_active()
            && round.liveness.get_compute_health(id).can_commit(writable_zones)
    })
}

/// Scatters `ranges` over the available nodes that match `filter` and are not their sources.
/// If any of them can commit to all of `ranges`, only those are used.
pub fn scatter_over_compute_nodes(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    weights: &SlotWeights,
    filter: fn(&ComputeNode) -> bool,
) -> Vec<(SlotRange, NodeId)> {
    if ranges.is_empty() {
        return Vec::new();
    }
    let sources: BTreeSet<_> = ranges.iter().map(|&(_, node)| node).collect();
    let mut loads = BTreeMap::new();
    for (&id, node) in &round.topology.compute_nodes {
        if filter(node)
            && !sources.contains(&id)
            && round.liveness.get_compute_health(id).is_available()
        {
            loads.insert(id, 0.0);
        }
    }
    let writable_zones = (ranges.iter())
        .flat_map(|&(range, _)| round.topology.slots.iter_range(range))
        .map(|(_, placement)| round.liveness.find_writable_zones(placement))
        .reduce(ZoneSet::intersect)
        .unwrap_or_default();
    let can_commit =
        |&id: &NodeId| round.liveness.get_compute_health(id).can_commit(writable_zones);
    if loads.keys().any(can_commit) {
        loads.retain(|id, _| can_commit(id));
    }
    for (range, placement) in round.topology.slots.ranges() {
        if let Some(load) = loads.get_mut(&placement.get_next_owner()) {
            *load += weights.get_weight(*range);
        }
    }
    scatter_by_replica_set(round, ranges, loads, weights)
}

/// Prefers recipients that need no new connection (journal/controller-scale.md).
fn scatter_by_replica_set(
    round: &Round,
    ranges: &[(SlotRange, NodeId)],
    mut loads: BTreeMap<NodeId, f64>,
    weights: &SlotWeights,
) -> Vec<(SlotRange, NodeId)> {
    let compute_mean_load = |ranges: &[(SlotRange, NodeId)], loads: &BTreeMap<NodeId, f64>| {
        let added_load: f64 = ranges.iter().map(|&(range, _)| weights.get_weight(range)).sum();
        (added_load + loads.values().sum::<f64>()) / loads.len() as f64
    };
    let mean_load = compute_mean_load(ranges, &loads);
    let mean_slot_weight = weights.get_weight(SlotRange::ALL) / SLOT_COUNT as f64;
    // Beyond the tolerance, balancing would move the slots again.
    let max_deviation = mean_load * Tolerance::Automatic.get_fraction();
    let max_load = mean_load + max_deviation.min(MAX_EXCESS_SLOT_COUNT * mean_slot_weight);
    let mut groups = BTreeMap::<ReplicaSet, Vec<_>>::new();
    for &(range, source) in ranges {
        for (part, placement) in round.topology.slots.iter_range(range) {
            push_range(groups.entry(placement.replicas).or_default(), part, source);
        }
    }
    // A node that is about to get its own slots back only appears to be lightly loaded.
    for (range, placement) in round.topology.slots.ranges() {
        if placement.preferred_node != placement.get_next_owner() {
            loads
                .entry(placement.preferred_node)
                .and_modify(|load| *load += weights.get_weight(*range));
        }
    }
    let get_local_loads = |replicas, loads: &BTreeMap<NodeId, f64>| -> BTreeMap<_, _> {
        let nodes = round.liveness.find_connected_nodes(replicas).into_iter();
        nodes.filter_map(|node| Some((node, *loads.get(&node)?))).collect()
    };
    let mut expected_loads = loads.clone();
    for (&replicas, group) in &groups {
        let local_loads = get_local_loads(replicas, &expected_loads);
        let local_mean = compute_mean_load(group, &local_loads);
        expected_loads.extend(local_loads.iter().map(|(&node, load)| (node, load.max(local_mean))));
    }
    let mut other_nodes = Vec::from_iter(loads.keys().copied());
    other_nodes.sort_by(|left, right| expected_loads[left].total_cmp(&expected_loads[right]));
    let mut other_nodes = other_nodes.into_iter().cycle();
    let mut assignments = Vec::new();
    for (replicas, group) in groups {
        let mut local_loads = get_local_loads(replicas, &loads);
        let max_count =
            loads.len().min(local_loads.len() + group.len() * MAX_RECIPIENTS_PER_SOURCE);
        // Each further recipient adds lease renewals to the replicas, which may be overloaded.
        while local_loads.len() < max_count && compute_mean_load(&group, &local_loads) > max_load {
            let node = other_nodes.next().expect("`loads` is not empty");
            local_loads.entry(node).or_insert(loads[&node].max(expected_loads[&node]));
        }
        for (range, node) in scatter_ranges(&group, local_loads, weights) {
            loads.entry(node).and_modify(|load| *load += weights.get_weight(range));
            assignments.push((range, node));
        }
    }
    assignments
}

fn count_largest_zone_slots(round: &Round) -> usize {
    let mut slot_counts: BTreeMap<&str, usize> = BTreeMap::new();
    for (range, placement) in round.topology.slots.ranges() {
        let zone = &round.topology.compute_nodes[&placement.preferred_node].zone;
        *slot_counts.entry(zone).or_default() += range.slot_count();
    }
    slot_counts.into_values().max().unwrap_or(0)
}
