//! Planned changes of owner: drain, evacuation, return to the preferred node, and balancing.
//!
//! Balancing only changes preferred nodes. The handoffs that follow are the same as those that
//! return slots to a restarted node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{Epoch, NodeId, SLOT_COUNT, Slot, SlotRange, Time};

use super::Round;
use super::degradation::DegradationDetector;
use super::distribution::{Holder, Tolerance, balance_ranges};
use super::liveness::Process;
use super::recipients::{Fallback, select_recipients};
use super::timers::ConditionTimers;
use crate::{ComputeNode, HandoffPhase, LeaderCommand, Topology};

/// After this the target fences the old owner and waits for its lease, as in a takeover.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
const EVACUATION_PRELOAD: Option<Duration> = Some(Duration::from_secs(4));
const BOUNDED_PRELOAD: Option<Duration> = Some(Duration::from_secs(5));
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(600);
const TARGET_DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an evacuation continues after its cause has ended. A new leader needs this time to
/// receive the reports that show the cause.
const EVACUATION_CANCEL_DELAY: Duration = Duration::from_secs(1);
/// Clients reconnect to a restarted node after a backoff, and would wait for that if slots returned
/// to it at once.
const RETURN_DELAY: Duration = Duration::from_millis(500);
/// A node gets its slots back in this many steps, one at a time.
const RETURN_STEP_COUNT: usize = 4;
const MIN_RETURN_STEP_SLOT_COUNT: usize = 16;
/// The next step starts when one slot in this many is left, because large keys can take long.
const SLOTS_PER_STRAGGLER: usize = 16;
/// The pause between those steps for a node that was degraded within `RECOVERY_PERIOD`. It is long
/// enough to detect a recurrence before the next step.
const RECOVERY_STEP_INTERVAL: Duration = Duration::from_secs(2);
const RECOVERY_PERIOD: Duration = Duration::from_secs(60);
const BALANCE_INTERVAL: Duration = Duration::from_secs(5);
/// How long load must be imbalanced before slots move, so that a burst moves none.
const IMBALANCE_DELAY: Duration = Duration::from_secs(60);
/// Replaces `BALANCE_INTERVAL` after nodes have joined or left.
const MEMBERSHIP_BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// While nodes keep joining or failing, balancing after each would scatter small ranges, and with
/// them connections.
const BALANCE_DEBOUNCE_DELAY: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct HandoffPlanner {
    /// By assigned epoch, which changes when preloading ends, and target.
    phases: ConditionTimers<(Epoch, NodeId)>,
    disconnected_targets: ConditionTimers<NodeId>,
    recovered_sources: ConditionTimers<NodeId>,
    available_processes: ConditionTimers<Process>,
    /// Nodes that have slots to get back and no step in progress.
    idle_targets: ConditionTimers<NodeId>,
    last_degraded_times: BTreeMap<NodeId, Time>,
    /// Nodes that have joined and are still receiving their first share of the slots.
    joining_nodes: BTreeSet<NodeId>,
    active_nodes: Vec<NodeId>,
    /// When `active_nodes` last changed, unless they have been balanced since.
    membership_change_time: Option<Time>,
    last_balance_time: Time,
    /// Since when the load has been outside the tolerance.
    imbalance_time: Option<Time>,
}

impl HandoffPlanner {
    pub fn is_balance_pending(&self, topology: &Topology) -> bool {
        self.membership_change_time.is_some() || self.active_nodes != find_active_nodes(topology)
    }

    pub fn plan_commands(&mut self, round: &mut Round, degradation: &DegradationDetector) {
        self.supervise_handoffs(round, degradation);
        evacuate_nodes(round, degradation);
        if !self.balance_nodes(round) {
            self.return_slots(round, degradation);
        }
    }

    fn supervise_handoffs(&mut self, round: &mut Round, degradation: &DegradationDetector) {
        let Round { now, topology, liveness, .. } = *round;
        for &(range, ref placement) in topology.slots.ranges() {
            let (Some(handoff), Some(source)) = (placement.handoff, placement.advertised_owner)
            else {
                continue;
            };
            let epoch = placement.assigned_owner.epoch;
            let age = self.phases.observe_key((epoch, handoff.target), now);
            if handoff.phase == HandoffPhase::Preloading {
                let is_evacuating = degradation.is_evacuating(source.node);
                let is_preload_outdated = if handoff.preload_timeout == EVACUATION_PRELOAD {
                    !is_evacuating
                        && self.recovered_sources.observe_key(source.node, now)
                            >= EVACUATION_CANCEL_DELAY
                } else {
                    is_evacuating && topology.compute_nodes[&source.node].is_degraded
                };
                let source = &topology.compute_nodes[&source.node];
                let target = &topology.compute_nodes[&handoff.target];
                let is_suitable =
                    target.is_active() || (source.is_draining && accepts_drained_slots(target));
                let is_disconnected = !liveness.get_compute_health(handoff.target).is_connected
                    && self.disconnected_targets.observe_key(handoff.target, now)
                        >= TARGET_DISCONNECT_TIMEOUT;
                if !is_suitable
                    || is_disconnected
                    || liveness.is_target_blocked(handoff.target, placement)
                    || is_preload_outdated
                    || age >= PRELOAD_TIMEOUT
                {
                    round.push_command(LeaderCommand::CancelHandoff { range, epoch });
                }
            } else if handoff.phase == HandoffPhase::Releasing
                && (age >= RELEASE_TIMEOUT || !topology.is_owner_up(source))
            {
                // `Released` would tell the target that it need not wait for the lease.
                round.push_command(LeaderCommand::Assign { range, epoch, node: handoff.target });
            }
        }
        self.phases.finish_round(now);
        self.disconnected_targets.finish_round(now);
        self.recovered_sources.finish_round(now);
    }

    /// Returns whether any preferred node changes.
    fn balance_nodes(&mut self, round: &mut Round) -> bool {
        let Round { now, topology, weights, tolerance, .. } = *round;
        let active_nodes = find_active_nodes(topology);
        if active_nodes != self.active_nodes {
            if self.membership_change_time.replace(now).is_none() && !self.active_nodes.is_empty() {
                self.last_balance_time = now;
            }
            self.active_nodes = active_nodes;
        }
        let change_time = self.membership_change_time;
        let interval = change_time.map_or(BALANCE_INTERVAL, |_| MEMBERSHIP_BALANCE_INTERVAL);
        let is_requested = tolerance == Tolerance::Strict
            || change_time.is_some_and(|time| now >= time + BALANCE_DEBOUNCE_DELAY);
        if !is_requested && now < self.last_balance_time + interval {
            return false;
        }
        let ranges = topology.slots.project(|placement| {
            let is_temporary = !topology.compute_nodes[&placement.preferred_node].is_active();
            let node =
                if is_temporary { placement.get_next_owner() } else { placement.preferred_node };
            Some(Holder { node, is_temporary })
        });
        // Slots that are about to be taken over or evacuated would change the result.
        if ranges.iter().any(|(_, holder)| self.active_nodes.binary_search(&holder.node).is_err()) {
            return false;
        }
        let transfers =
            balance_ranges(&ranges, self.active_nodes.iter().copied(), weights, tolerance);
        self.last_balance_time = now;
        self.membership_change_time.take_if(|_| is_requested || transfers.is_empty());
        let imbalance_time = self.imbalance_time.take().unwrap_or(now);
        if !transfers.is_empty() && !is_requested && now < imbalance_time + IMBALANCE_DELAY {
            self.imbalance_time = Some(imbalance_time);
            return false;
        }
        let holders = BTreeSet::from_iter(ranges.iter().map(|(_, holder)| holder.node));
        let recipients = transfers.iter().map(|&(_, node)| node);
        self.joining_nodes.extend(recipients.filter(|node| !holders.contains(node)));
        if self.joining_nodes.is_empty() && tolerance != Tolerance::Strict && is_recovering(round) {
            return false;
        }
        for &(range, node) in &transfers {
            round.push_command(LeaderCommand::SetPreferredNode { range, node });
        }
        !transfers.is_empty()
    }

    fn return_slots(&mut self, round: &mut Round, degradation: &DegradationDetector) {
        let Round { now, topology, liveness, .. } = *round;
        let degraded_nodes = topology.compute_nodes.iter().filter(|(_, node)| node.is_degraded);
        self.last_degraded_times.extend(degraded_nodes.map(|(&node, _)| (node, now)));
        self.last_degraded_times.retain(|_, time| now < *time + RECOVERY_PERIOD);

        let mut available_targets = BTreeSet::new();
        for (&id, node) in &topology.compute_nodes {
            if liveness.get_compute_health(id).is_available()
                && self.available_processes.observe_key((id, node.incarnation), now) >= RETURN_DELAY
                && node.is_active()
                && !degradation.is_evacuating(id)
            {
                available_targets.insert(id);
            }
        }
        self.available_processes.finish_round(now);

        let ranges = topology.slots.ranges();
        let incomplete_nodes: BTreeSet<_> = (ranges.iter().map(|(_, placement)| placement))
            .filter(|placement| placement.assigned_owner.node != placement.preferred_node)
            .map(|placement| placement.preferred_node)
            .collect();
        self.joining_nodes.retain(|node| incomplete_nodes.contains(node));
        let mut incoming_slot_counts = BTreeMap::<NodeId, usize>::new();
        for (range, placement) in ranges {
            if let Some(handoff) = placement.handoff {
                *incoming_slot_counts.entry(handoff.target).or_default() += range.slot_count();
            }
        }
        let step_slot_count = (SLOT_COUNT / (self.active_nodes.len().max(1) * RETURN_STEP_COUNT)
            + 1)
        .max(MIN_RETURN_STEP_SLOT_COUNT);
        let max_straggler_count = step_slot_count / SLOTS_PER_STRAGGLER;
        let mut quotas = BTreeMap::new();
        for (range, placement) in ranges {
            let (owner, target) = (placement.assigned_owner.node, placement.preferred_node);
            let is_returnable = owner != target
                && placement.is_claimed()
                && placement.handoff.is_none()
                && !degradation.is_evacuating(owner)
                && incoming_slot_counts.get(&target) <= Some(&max_straggler_count)
                && available_targets.contains(&target)
                && !liveness.is_target_blocked(target, placement);
            let is_urgent =
                self.joining_nodes.contains(&target) || degradation.is_exempt(target, now);
            if !is_returnable
                || (!is_urgent
                    && self.last_degraded_times.contains_key(&target)
                    && self.idle_targets.observe_key(target, now) < RECOVERY_STEP_INTERVAL)
            {
                continue;
            }
            let quota = quotas.entry(target).or_insert(step_slot_count);
            let slot_count = range.slot_count().min(*quota);
            if slot_count > 0 {
                *quota -= slot_count;
                let range = SlotRange::new(range.first, range.first + slot_count as Slot - 1);
                let preload = if is_urgent { BOUNDED_PRELOAD } else { None };
                start_handoff(round, range, target, |_| preload);
            }
        }
        self.idle_targets.finish_round(now);
    }
}

/// Whether nodes have temporary load, to which balancing would add its preloads.
fn is_recovering(round: &Round) -> bool {
    round.liveness.iter_compute_reports().any(|(id, report)| {
        round.topology.compute_nodes[&id].is_degraded || report.partly_resident_slot_count > 0
    })
}

fn find_active_nodes(topology: &Topology) -> Vec<NodeId> {
    topology.compute_nodes.iter().filter(|(_, node)| node.is_active()).map(|(&id, _)| id).collect()
}

/// A degraded node is a better owner than one that is about to stop.
fn accepts_drained_slots(node: &ComputeNode) -> bool {
    !node.is_down && !node.is_draining
}

/// Hands off all slots of draining and slow nodes at once.
fn evacuate_nodes(round: &mut Round, degradation: &DegradationDetector) {
    let nodes = &round.topology.compute_nodes;
    let is_leaving = |id, node: &ComputeNode| {
        !node.is_down && (node.is_draining || degradation.is_evacuating(id))
    };
    if !nodes.iter().any(|(&id, node)| is_leaving(id, node)) {
        return;
    }
    let mut ranges = round.topology.slots.project(|placement| {
        let owner = placement.assigned_owner.node;
        (is_leaving(owner, &nodes[&owner]) && placement.is_claimed() && placement.handoff.is_none())
            .then_some(owner)
    });
    let mut assignments = select_recipients(round, &ranges, Fallback::None);
    if assignments.is_empty() {
        ranges.retain(|(_, owner)| nodes[owner].is_draining);
        assignments = select_recipients(round, &ranges, Fallback::Degraded);
    }
    let select_preload = |owner| {
        if degradation.is_evacuating(owner) { EVACUATION_PRELOAD } else { None }
    };
    for (range, target) in assignments {
        start_handoff(round, range, target, select_preload);
    }
}

fn start_handoff(
    round: &mut Round,
    range: SlotRange,
    target: NodeId,
    select_preload: impl Fn(NodeId) -> Option<Duration>,
) {
    for (range, placement) in round.topology.slots.iter_range(range) {
        let owner = placement.assigned_owner;
        let preload = select_preload(owner.node);
        round.push_command(LeaderCommand::StartHandoff {
            range,
            epoch: owner.epoch,
            target,
            preload_timeout: preload,
        });
    }
}
