//! Decides when an owner has failed or does not complete its claim, and moves its slots.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::silence::MAX_SILENCE_TIMEOUT;
use tercet_log::{Epoch, LEASE_DURATION, NodeId, QUORUM_SIZE, SLOT_COUNT, SlotRange, Time};

use super::Round;
use super::liveness::Process;
use super::partition::{Assessment, PartitionDetector};
use super::recipients::{Fallback, select_recipients};
use super::retries::RetryDelays;
use super::timers::ConditionTimers;
use crate::{LeaderCommand, Placement, ReplicaSet};

/// How long an owner keeps its slots on weaker evidence than an expired lease at two replicas: it has
/// no connection to them, one of them does not report, or its quorum includes an unwritable one.
pub const SUSPICION_TIMEOUT: Duration = LEASE_DURATION.saturating_mul(4);
/// The silence timeouts of a process that has run for less than this rest on few samples. Until two
/// replicas agree on an expiry, it therefore gets the longest timeout.
const START_UP_DURATION: Duration = Duration::from_secs(5);
/// No assessment of the network keeps a silent owner longer while another node could serve its
/// slots. It leaves 2 s of P5 for the takeover.
const MAX_EXCUSED_SILENCE: Duration = Duration::from_secs(8);
/// How long an owner reports stalled slots before it loses them. By then the replicas have reported
/// any cause of their own.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// While other claims are still completing, a late one is more likely slow than stuck, and a new
/// claimant would add connections and load. So for this long after each, the timeout is doubled.
const CLAIM_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A slot's backoff is reset after this long without a takeover.
const BACKOFF_RESET_DELAY: Duration = Duration::from_secs(10);

/// Both timeouts are at most 4 s, which keeps a takeover within the 10 s of P5.
#[derive(Clone, Copy, Default)]
struct Backoff {
    takeover_count: u32,
    last_takeover_time: Time,
}

impl Backoff {
    /// Slots whose last two owners have failed may be what overloads them, so they move more slowly.
    fn get_suspicion_timeout(self, is_lease_expired: bool) -> Duration {
        if is_lease_expired && self.takeover_count < 2 {
            return Duration::ZERO;
        }
        SUSPICION_TIMEOUT * (1 << self.takeover_count.saturating_sub(2).min(2))
    }

    fn get_claim_timeout(self) -> Duration {
        CLAIM_TIMEOUT * self.takeover_count.clamp(1, 2)
    }
}

enum OwnerStatus {
    Keep,
    /// A claim that started less than `CLAIM_TIMEOUT` ago.
    Claiming,
    Exited,
    /// The owner renews with no quorum of the replicas, or of the writable ones.
    Silent,
    /// The owner renews, but cannot commit.
    Stalled,
    ClaimTimedOut,
    SwitchFailed,
}

#[derive(Default)]
pub struct TakeoverPlanner {
    partitions: PartitionDetector,
    /// When each process registered, or `None` if that was under an earlier leader.
    start_times: Option<BTreeMap<Process, Option<Time>>>,
    suspicions: ConditionTimers<(Process, ReplicaSet)>,
    avoidable_outages: ConditionTimers<(Process, ReplicaSet)>,
    stalls: ConditionTimers<(Process, ReplicaSet)>,
    failed_switches: RetryDelays<ReplicaSet>,
    claims: ConditionTimers<(Epoch, ReplicaSet)>,
    unclaimed_slot_count: usize,
    claim_grace_deadline: Time,
    /// By slot. Empty until the first takeover.
    backoffs: Vec<Backoff>,
}

impl TakeoverPlanner {
    pub fn reset_failure_timers(&mut self) {
        self.suspicions = ConditionTimers::default();
        self.avoidable_outages = ConditionTimers::default();
        self.stalls = ConditionTimers::default();
        self.claims = ConditionTimers::default();
    }

    /// Whether `range` was taken over too recently for an optional new epoch.
    pub fn is_in_backoff(&self, range: SlotRange, now: Time) -> bool {
        let backoff = self.get_backoff(range, now);
        backoff.takeover_count > 0 && now < backoff.last_takeover_time + backoff.get_claim_timeout()
    }

    /// Whether the latest takeover of `range` has closely followed another.
    pub fn is_takeover_repeated(&self, range: SlotRange, now: Time) -> bool {
        self.get_backoff(range, now).takeover_count > 1
    }

    pub fn has_switch_failed_recently(&self, placement: &Placement, now: Time) -> bool {
        self.failed_switches.is_delayed(&placement.replicas, now)
    }

    fn get_backoff(&self, range: SlotRange, now: Time) -> Backoff {
        let backoff = self.backoffs.get(usize::from(range.first)).copied().unwrap_or_default();
        let reset_time =
            backoff.last_takeover_time + backoff.get_claim_timeout() + BACKOFF_RESET_DELAY;
        if now < reset_time { backoff } else { Backoff::default() }
    }

    pub fn plan_commands(&mut self, round: &mut Round) {
        let (mut failed, mut silent, mut timed_out) = (Vec::new(), Vec::new(), Vec::new());
        let mut claiming_slot_count = 0;
        if self.partitions.is_awaiting_reports(round) {
            return;
        }
        let assessment = self.partitions.assess_silence(round);
        self.record_claim_progress(round);
        for &(range, ref placement) in round.topology.slots.ranges() {
            let source = (range, placement.assigned_owner.node);
            let key = ((source.1, placement.assigned_owner.incarnation), placement.replicas);
            let status = self.evaluate_range(round, &assessment, range, placement);
            if self.stalls.contains_key(&key) {
                round.stalled_processes.record_failure(key.0, round.now, false);
            }
            match status {
                OwnerStatus::Keep => {}
                OwnerStatus::Claiming => claiming_slot_count += range.slot_count(),
                OwnerStatus::Exited => failed.push(source),
                OwnerStatus::Silent => silent.push(source),
                OwnerStatus::Stalled => {
                    round.failed_owners.record_failure(key, round.now, true);
                    silent.push(source);
                }
                OwnerStatus::ClaimTimedOut => {
                    // Claims in an outage of the replicas must not delay the returns after it.
                    round.failed_owners.record_failure(key, round.now, placement.handoff.is_some());
                    timed_out.push(source);
                }
                // A new epoch for the same owner makes all three replicas voters again.
                OwnerStatus::SwitchFailed => {
                    self.failed_switches.record_failure(placement.replicas, round.now, true);
                    self.assign_range(round, range, source.1);
                }
            }
        }
        self.suspicions.finish_round(round.now);
        self.avoidable_outages.finish_round(round.now);
        self.stalls.finish_round(round.now);
        self.claims.finish_round(round.now);

        // Silence can be caused by overload, which takeovers would spread to the other nodes.
        if !silent.is_empty() {
            record_nodes_as_down(round, &silent);
            let limit = count_largest_zone_slots(round);
            failed.extend(silent.into_iter().take_while(|(range, _)| {
                let is_within_limit = claiming_slot_count < limit;
                claiming_slot_count += range.slot_count();
                is_within_limit
            }));
        }
        self.reassign_ranges(round, &failed, Fallback::Draining);
        let reassigned = self.reassign_ranges(round, &timed_out, Fallback::None);
        timed_out
            .retain(|(range, _)| !reassigned.iter().any(|(part, _)| part.contains(range.first)));
        // The claimant may have adopted a tail whose only copy is lost. Only a new epoch ends that.
        for (range, node) in timed_out {
            self.assign_range(round, range, node);
        }
    }

    /// Call in every round, also before bootstrap.
    pub fn record_start_times(&mut self, round: &Round) {
        if round.topology.slots.is_empty() {
            self.start_times.get_or_insert_default();
        }
        let find_start_time = |process| {
            let known_time = self.start_times.as_ref()?.get(&process);
            known_time.copied().unwrap_or(Some(round.now))
        };
        let processes =
            round.topology.compute_nodes.iter().map(|(&id, node)| (id, node.incarnation));
        self.start_times = Some(processes.map(|key| (key, find_start_time(key))).collect());
    }

    /// Whether `process` was in its [`START_UP_DURATION`] `duration` before `now`.
    fn was_starting(&self, process: Process, duration: Duration, now: Time) -> bool {
        let start_time = self.start_times.as_ref().and_then(|times| *times.get(&process)?);
        start_time.is_some_and(|time| now < time + START_UP_DURATION + duration)
    }

    fn record_claim_progress(&mut self, round: &Round) {
        let ranges = round.topology.slots.ranges().iter();
        let unclaimed = ranges.filter(|(_, placement)| !placement.is_claimed());
        let slot_count = unclaimed.map(|(range, _)| range.slot_count()).sum();
        if slot_count < std::mem::replace(&mut self.unclaimed_slot_count, slot_count) {
            self.claim_grace_deadline = round.now + CLAIM_GRACE_PERIOD;
        }
    }

    /// A claimant waits up to 3 s for a followed table, which its replacement would not have.
    fn get_claim_timeout(&self, round: &Round, range: SlotRange, claimant: NodeId) -> Duration {
        let (now, report) = (round.now, round.liveness.get_compute_health(claimant).report);
        if now < self.claim_grace_deadline || report.is_some_and(|report| report.is_catching_up) {
            return 2 * CLAIM_TIMEOUT;
        }
        self.get_backoff(range, now).get_claim_timeout()
    }

    fn evaluate_range(
        &mut self,
        round: &Round,
        assessment: &Assessment,
        range: SlotRange,
        placement: &Placement,
    ) -> OwnerStatus {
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
            return OwnerStatus::Exited;
        } else if !placement.is_claimed() && liveness.get_compute_health(owner.node).is_available()
        {
            // The claimant may not have connected to these replicas yet. The claim's timeout applies.
            liveness.is_owner_expired(placement)
        } else {
            liveness.has_replica_quorum(placement, |report| !report.is_abstaining)
        };
        let key = ((owner.node, owner.incarnation), placement.replicas);
        let is_lease_expired = is_suspected
            && liveness.is_owner_expired(placement)
            && assessment.is_in_worst_zone(round, placement);
        if is_suspected {
            let duration = self.suspicions.observe_key(key, now);
            let is_overdue = can_other_node_commit(round, placement)
                && self.avoidable_outages.observe_key(key, now) >= MAX_EXCUSED_SILENCE;
            let mut timeout = self.get_backoff(range, now).get_suspicion_timeout(is_lease_expired);
            if liveness.is_owner_expired_at_one_replica(placement)
                && self.was_starting(key.0, duration, now)
            {
                timeout = timeout.max(SUSPICION_TIMEOUT + MAX_SILENCE_TIMEOUT - LEASE_DURATION);
            }
            if duration >= timeout {
                let is_excused = !is_overdue && assessment.is_owner_excused(round, owner.node);
                return if is_excused { OwnerStatus::Keep } else { OwnerStatus::Silent };
            }
        }
        // The link that stalls the owner can also interrupt its reports, and those of other nodes.
        // A missing report therefore starts no timer, and resets none.
        let is_running = self.stalls.contains_key(&key);
        let is_stalled = liveness.is_owner_stalled(placement)
            || (is_running && liveness.get_compute_health(owner.node).report.is_none());
        if is_stalled {
            let (current_count, unknown_count) = count_current_replicas(round, placement);
            if current_count < QUORUM_SIZE {
                if is_running && current_count + unknown_count >= QUORUM_SIZE {
                    self.stalls.observe_key(key, now);
                }
            } else if can_other_node_commit(round, placement) {
                if self.stalls.observe_key(key, now) >= STALL_TIMEOUT {
                    return OwnerStatus::Stalled;
                }
            } else if is_running && is_other_report_missing(round, owner.node) {
                self.stalls.observe_key(key, now);
            }
        }
        if placement.is_claimed() || liveness.is_release_delayed(placement) {
            return OwnerStatus::Keep;
        }
        let claim_key = (owner.epoch, placement.replicas);
        if placement.replica_change.is_some_and(|change| change.is_switching) {
            let has_failed = self.claims.observe_key(claim_key, now) >= CLAIM_TIMEOUT
                || placement.iter_voters().any(|node| round.topology.storage_nodes[&node].is_down);
            return if has_failed { OwnerStatus::SwitchFailed } else { OwnerStatus::Keep };
        }
        // No other claimant would do better while the replicas are unreachable.
        if !liveness.has_replica_quorum(placement, |_| true) {
            return OwnerStatus::Keep;
        }
        match self.claims.observe_key(claim_key, now) {
            age if age >= self.get_claim_timeout(round, range, owner.node) => {
                OwnerStatus::ClaimTimedOut
            }
            age if age < CLAIM_TIMEOUT && placement.handoff.is_none() => OwnerStatus::Claiming,
            _ => OwnerStatus::Keep,
        }
    }

    /// Returns the parts of `ranges` that a node could take.
    fn reassign_ranges(
        &mut self,
        round: &mut Round,
        ranges: &[(SlotRange, NodeId)],
        fallback: Fallback,
    ) -> Vec<(SlotRange, NodeId)> {
        let assignments = select_recipients(round, ranges, fallback);
        for &(range, node) in &assignments {
            self.assign_range(round, range, node);
        }
        assignments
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

/// The nodes that learn of the takeover thus also learn that the old owner is unreachable.
fn record_nodes_as_down(round: &mut Round, silent_ranges: &[(SlotRange, NodeId)]) {
    for node in BTreeSet::from_iter(silent_ranges.iter().map(|&(_, node)| node)) {
        if !round.topology.compute_nodes[&node].is_down
            && !round.liveness.get_compute_health(node).is_renewing()
        {
            round.push_command(LeaderCommand::SetDown { node, is_down: true });
        }
    }
}

/// Counts the replicas that report no cause of a stall, and those that do not report but are not down.
fn count_current_replicas(round: &Round, placement: &Placement) -> (usize, usize) {
    let reports = placement.replicas.map(|node| (node, round.liveness.get_storage_report(node)));
    let current = reports.iter().filter_map(|&(_, report)| report).filter(|report| {
        report.is_disk_usable()
            && report.stale_slot_count == report.proven_slot_count
            && report.lagging_slot_count == 0
    });
    let unknown = (reports.iter())
        .filter(|(node, report)| report.is_none() && !round.topology.storage_nodes[node].is_down);
    (current.count(), unknown.count())
}

fn is_other_report_missing(round: &Round, owner: NodeId) -> bool {
    round.topology.compute_nodes.iter().any(|(&id, node)| {
        id != owner && node.is_active() && round.liveness.get_compute_health(id).report.is_none()
    })
}

fn can_other_node_commit(round: &Round, placement: &Placement) -> bool {
    round.topology.compute_nodes.iter().any(|(&id, node)| {
        id != placement.assigned_owner.node
            && node.is_active()
            && round.liveness.can_commit(id, placement)
            && !round.has_failed_recently(id, placement)
    })
}

fn count_largest_zone_slots(round: &Round) -> usize {
    let mut slot_counts: BTreeMap<&str, usize> = BTreeMap::new();
    for (range, placement) in round.topology.slots.ranges() {
        let zone = &round.topology.compute_nodes[&placement.preferred_node].zone;
        *slot_counts.entry(zone).or_default() += range.slot_count();
    }
    slot_counts.into_values().max().unwrap_or(0)
}
