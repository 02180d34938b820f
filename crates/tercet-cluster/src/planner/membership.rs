//! Records which nodes are down, removes those that stay down, and persists disk marks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{DiskMark, NodeId, Time};

use super::Round;
use super::liveness::Process;
use super::takeover::SUSPICION_TIMEOUT;
use super::timers::ConditionTimers;
use crate::{Command, LeaderCommand};

/// Counted from the expiry of the node's last report.
const STORAGE_DOWN_TIMEOUT: Duration = Duration::from_millis(1250);
/// How long a reporting storage node is without renewals before it counts as down.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A report that ends a silence suggests that the leader is overloaded or still accepting
/// connections. For this long after one, silence must last `MAX_SILENCE` to count as down.
const LATE_REPORT_GRACE_PERIOD: Duration = Duration::from_millis(1100);
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// A compute node that returns sooner gets its own slots back.
pub const REMOVAL_DELAY: Duration = Duration::from_secs(600);
/// Each removal scans the slot map, so this bounds the time to apply a batch.
const MAX_REMOVALS_PER_ROUND: usize = 16;
/// A storage node that has started this often in a row, each time within `MIN_STABLE_UPTIME`, is
/// down. Its reports never stop for long enough to show that.
const RESTART_LOOP_LENGTH: u32 = 4;
const MIN_STABLE_UPTIME: Duration = Duration::from_secs(4);
const MARK_RECORD_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct MembershipPlanner {
    silent_compute_nodes: ConditionTimers<Process>,
    silent_storage_nodes: ConditionTimers<NodeId>,
    unreachable_storage_nodes: ConditionTimers<NodeId>,
    down_nodes: ConditionTimers<NodeId>,
    /// See `LATE_REPORT_GRACE_PERIOD`.
    grace_deadline: Time,
    /// By storage node, the number of starts in a row and the time of the last.
    recent_starts: BTreeMap<NodeId, (u32, Time)>,
    highest_marks: BTreeMap<NodeId, DiskMark>,
    unrecorded_marks: BTreeMap<NodeId, DiskMark>,
    next_mark_time: Time,
}

impl MembershipPlanner {
    pub fn reset_failure_timers(&mut self) {
        self.silent_compute_nodes = ConditionTimers::default();
        self.silent_storage_nodes = ConditionTimers::default();
        self.unreachable_storage_nodes = ConditionTimers::default();
    }

    pub fn plan_commands(&mut self, round: &mut Round) {
        self.update_storage_nodes(round);
        self.update_compute_nodes(round);
        self.remove_nodes(round);
        self.record_marks(round);
    }

    fn select_timeout(&self, normal_timeout: Duration, now: Time) -> Duration {
        if now < self.grace_deadline { MAX_SILENCE } else { normal_timeout }
    }

    fn update_compute_nodes(&mut self, round: &mut Round) {
        let Round { now, topology, liveness, .. } = *round;
        for (&node, entry) in &topology.compute_nodes {
            let health = liveness.get_compute_health(node);
            let is_silent =
                !health.is_renewing() && (liveness.has_witness_quorum() || !health.is_connected);
            let is_down = if is_silent {
                let silence = self.silent_compute_nodes.observe_key((node, entry.incarnation), now);
                entry.is_down
                    || health.has_exited()
                    || silence >= self.select_timeout(SUSPICION_TIMEOUT, now)
            } else {
                // There are no leases to renew before bootstrap.
                entry.is_down && !health.is_renewing() && !topology.slots.is_empty()
            };
            if is_down != entry.is_down {
                round.push_command(LeaderCommand::SetDown { node, is_down });
            }
        }
        self.silent_compute_nodes.finish_round(now);
    }

    fn update_storage_nodes(&mut self, round: &mut Round) {
        let Round { now, topology, liveness, .. } = *round;
        self.recent_starts.retain(|_, (_, time)| now < *time + MIN_STABLE_UPTIME);
        let unreachable_nodes = find_unreachable_storage_nodes(round);
        for (&node, entry) in topology.storage_nodes.iter().filter(|(_, node)| !node.is_superseded)
        {
            let is_silent = liveness.get_storage_report(node).is_none();
            if !is_silent && self.silent_storage_nodes.contains_key(&node) {
                self.grace_deadline = now + LATE_REPORT_GRACE_PERIOD;
            }
            let is_down = is_silent
                && (entry.is_down
                    || self.silent_storage_nodes.observe_key(node, now)
                        >= self.select_timeout(STORAGE_DOWN_TIMEOUT, now));
            let is_down = is_down
                || self
                    .recent_starts
                    .get(&node)
                    .is_some_and(|&(count, _)| count >= RESTART_LOOP_LENGTH)
                || liveness.get_storage_report(node).is_some_and(|report| report.is_disk_stalled)
                || (unreachable_nodes.contains(&node)
                    && (entry.is_down
                        || self.unreachable_storage_nodes.observe_key(node, now)
                            >= UNREACHABLE_TIMEOUT));
            if is_down != entry.is_down {
                round.push_command(LeaderCommand::SetDown { node, is_down });
            }
        }
        self.silent_storage_nodes.finish_round(now);
        self.unreachable_storage_nodes.finish_round(now);
    }

    fn remove_nodes(&mut self, round: &mut Round) {
        let Round { now, topology, .. } = *round;
        let mut is_expired = |node| self.down_nodes.observe_key(node, now) >= REMOVAL_DELAY;
        let mut removable = BTreeSet::new();
        for (&node, entry) in &topology.compute_nodes {
            // It registered before the zones were fixed. Its next registration is refused.
            let has_unknown_zone = topology.check_zone(&entry.zone).is_err();
            if has_unknown_zone || (entry.is_down && is_expired(node)) {
                removable.insert(node);
            }
        }
        for (&node, entry) in &topology.storage_nodes {
            if entry.is_superseded || (entry.is_down && is_expired(node)) {
                removable.insert(node);
            }
        }
        self.down_nodes.finish_round(now);
        // A storage node that awaits a recovery is down, and its slots are not known yet.
        if removable.is_empty() || topology.is_recovering_replicas() {
            return;
        }
        for node in topology.slots.ranges().iter().flat_map(|(_, placement)| placement.iter_nodes())
        {
            removable.remove(&node);
        }
        for node in removable.into_iter().take(MAX_REMOVALS_PER_ROUND) {
            self.highest_marks.remove(&node);
            round.push_command(LeaderCommand::SetDown { node, is_down: true });
            round.push_command(LeaderCommand::RemoveNode(node));
        }
    }

    fn record_marks(&mut self, round: &mut Round) {
        if round.now < self.next_mark_time {
            return;
        }
        self.next_mark_time = round.now + MARK_RECORD_INTERVAL;
        round.commands.extend(self.take_unrecorded_marks());
    }

    pub fn handle_mark(&mut self, now: Time, node: NodeId, mark: DiskMark) {
        let highest_mark = self.highest_marks.entry(node).or_default();
        if mark.boot_count > highest_mark.boot_count {
            let (count, time) = self.recent_starts.entry(node).or_default();
            (*count, *time) = (*count + 1, now);
        }
        if mark > *highest_mark {
            *highest_mark = mark;
            self.unrecorded_marks.insert(node, mark);
        }
    }

    pub fn take_unrecorded_marks(&mut self) -> Option<Command> {
        let marks = Vec::from_iter(std::mem::take(&mut self.unrecorded_marks));
        (!marks.is_empty()).then_some(Command::Leader(LeaderCommand::RecordMarks(marks)))
    }
}

/// The replicas and learners with which no compute node renews, although an owner renews with their peers.
fn find_unreachable_storage_nodes(round: &Round) -> BTreeSet<NodeId> {
    let Round { topology, liveness, .. } = *round;
    let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
    placements
        .filter(|placement| liveness.is_owner_renewing(placement))
        .flat_map(|placement| {
            let knows_learner =
                liveness.get_compute_health(placement.assigned_owner.node).is_connected;
            placement.replicas.into_iter().chain(placement.get_learner().filter(|_| knows_learner))
        })
        .filter(|&node| {
            let report = liveness.get_storage_report(node);
            report.is_some_and(|report| !report.is_abstaining && report.healthy.is_empty())
        })
        .collect()
}
