//! Planned changes of owner: drain, evacuation, and return to the preferred node.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{Epoch, Incarnation, NodeId, Slot, SlotRange, Time};

use super::Round;
use super::balancing::BalancePlanner;
use super::degradation::DegradationDetector;
use super::liveness::Process;
use super::offloading::{count_next_slots, is_offload};
use super::preloads::{HandoffStarter, would_preload_cold_keys};
use super::recipients::{Fallback, Loads, select_recipients};
use super::timers::ConditionTimers;
use crate::{ClientCommand, Command, Handoff, HandoffPhase, LeaderCommand, Placement, Preload};

/// After this the target fences the old owner and waits for its lease, as in a takeover.
/// It restarts while the owner reports a delayed release, unless that owner is being evacuated.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// It restarts while the target is loading hot keys, because the target limits that wait.
const MAX_PRELOAD_DURATION: Duration = Duration::from_secs(600);
/// How long a preload continues without a reason, or without its target's session. A new leader
/// needs this time to receive the reports that show both.
const CANCEL_DELAY: Duration = Duration::from_secs(1);
/// Clients retry a lost node with exponential backoff, so they have reconnected once it has been
/// back for as long as it was absent. A return waits for that time, within these limits.
const MIN_RETURN_DELAY: Duration = Duration::from_millis(500);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(30);
/// For a process that was only paused or cut off. Its keys are resident, so a return is cheap.
const MAX_WARM_RETURN_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct HandoffPlanner {
    /// By assigned epoch, which changes when preloading ends, and target.
    phases: ConditionTimers<(Epoch, NodeId)>,
    obsolete_preloads: ConditionTimers<(Epoch, NodeId)>,
    available_processes: ConditionTimers<Process>,
    /// Since when other nodes own slots of each preferred node, and its incarnation at that time.
    absences: BTreeMap<NodeId, (Time, Incarnation)>,
}

impl HandoffPlanner {
    pub fn plan_commands(
        &mut self,
        round: &mut Round,
        balancing: &mut BalancePlanner,
        degradation: &DegradationDetector,
    ) {
        self.supervise_handoffs(round, degradation);
        self.record_absences(round);
        let targets = self.find_return_targets(round);
        if !balancing.plan_commands(round) {
            let starter = &mut HandoffStarter::new(round);
            evacuate_nodes(round, starter, balancing, degradation);
            return_slots(round, starter, &targets, balancing, degradation);
        }
    }

    fn supervise_handoffs(&mut self, round: &mut Round, degradation: &DegradationDetector) {
        let Round { now, topology, liveness, .. } = *round;
        for &(range, ref placement) in topology.slots.ranges() {
            let (Some(handoff), Some(source)) = (placement.handoff, placement.advertised_owner)
            else {
                continue;
            };
            if liveness.is_release_delayed(placement) && !degradation.is_evacuating(source.node) {
                continue;
            }
            let epoch = placement.assigned_owner.epoch;
            let key = (epoch, handoff.target);
            let target_report = liveness.get_compute_health(handoff.target).report;
            let is_warming = handoff.phase == HandoffPhase::Preloading
                && target_report.is_some_and(|report| report.awaited_hot_key_count > 0);
            let age = if is_warming { Duration::ZERO } else { self.phases.observe_key(key, now) };
            if handoff.phase == HandoffPhase::Preloading {
                let is_obsolete = !is_handoff_needed(round, degradation, placement, handoff)
                    || !liveness.get_compute_health(handoff.target).is_connected;
                if (is_obsolete && self.obsolete_preloads.observe_key(key, now) >= CANCEL_DELAY)
                    || !is_handoff_suitable(round, degradation, placement, handoff)
                    || age >= MAX_PRELOAD_DURATION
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
        self.obsolete_preloads.finish_round(now);
    }

    fn record_absences(&mut self, round: &Round) {
        let placements = round.topology.slots.ranges().iter().map(|(_, placement)| placement);
        let nodes: BTreeSet<_> = placements
            .filter(|placement| placement.assigned_owner.node != placement.preferred_node)
            .map(|placement| placement.preferred_node)
            .collect();
        let get_absence = |node| {
            let new_absence = (round.now, round.topology.compute_nodes[&node].incarnation);
            (node, self.absences.get(&node).copied().unwrap_or(new_absence))
        };
        self.absences = nodes.into_iter().map(get_absence).collect();
    }

    /// For each node that can get its slots back, whether its clients have reconnected.
    fn find_return_targets(&mut self, round: &Round) -> BTreeMap<NodeId, bool> {
        let Round { now, topology, liveness, .. } = *round;
        let mut targets = BTreeMap::new();
        for (&id, node) in &topology.compute_nodes {
            if !liveness.get_compute_health(id).is_available() {
                continue;
            }
            let uptime = self.available_processes.observe_key((id, node.incarnation), now);
            if let Some(&(start_time, incarnation)) = self.absences.get(&id)
                && node.is_active()
                && uptime >= MIN_RETURN_DELAY
            {
                let is_warm = incarnation == node.incarnation;
                let max_delay = if is_warm { MAX_WARM_RETURN_DELAY } else { MAX_RETURN_DELAY };
                let downtime = now.duration_since(start_time).saturating_sub(uptime);
                targets.insert(id, uptime >= downtime.min(max_delay));
            }
        }
        self.available_processes.finish_round(now);
        targets
    }
}

/// Hands off all slots of draining and of slow nodes.
fn evacuate_nodes(
    round: &mut Round,
    starter: &mut HandoffStarter,
    balancing: &BalancePlanner,
    degradation: &DegradationDetector,
) {
    let Round { topology, liveness, .. } = *round;
    let nodes = &topology.compute_nodes;
    if !nodes.keys().any(|&id| is_leaving(round, degradation, id)) {
        return;
    }
    let mut ranges = topology.slots.project(|placement| {
        let owner = placement.assigned_owner.node;
        (placement.is_claimed()
            && placement.handoff.is_none()
            && is_leaving(round, degradation, owner))
        .then_some(owner)
    });
    let mut assignments = select_recipients(round, &ranges, Fallback::None);
    if assignments.is_empty() {
        ranges.retain(|(_, owner)| nodes[owner].is_draining);
        assignments = select_recipients(round, &ranges, Fallback::Degraded);
    }
    let successors = LazyCell::new(|| Vec::from_iter(topology.iter_successors()));
    for (range, target) in assignments {
        for (range, placement) in topology.slots.iter_range(range) {
            if liveness.is_target_blocked(target, placement)
                || round.has_failed_recently(target, placement)
            {
                continue;
            }
            let owner = placement.assigned_owner.node;
            if degradation.is_evacuating(owner) {
                starter.start_handoff(round, range, target, Preload::LargeKeys);
                skip_preload(round, range, target, &successors);
            } else if balancing.is_removed(owner) {
                starter.start_handoff(round, range, target, Preload::AllKeys);
            } else {
                // The process may be about to stop.
                starter.start_handoff(round, range, target, Preload::HotKeys);
            }
        }
    }
}

/// An urgent preload gives a ready successor nothing, and its report of that would take a round trip
/// to the leader and another commit, which are slow if the leader is in the slow zone.
fn skip_preload(
    round: &mut Round,
    range: SlotRange,
    target: NodeId,
    successors: &[(SlotRange, NodeId)],
) {
    let report = round.liveness.get_compute_health(target).report;
    let followed_ranges = successors.iter().filter(|&&(_, node)| node == target);
    let ranges = Vec::from_iter(followed_ranges.filter_map(|(part, _)| part.intersect(range)));
    if !ranges.is_empty() && report.is_some_and(|report| report.is_successor_ready) {
        let incarnation = round.topology.compute_nodes[&target].incarnation;
        let command = ClientCommand::HandoffReady { target, incarnation, ranges };
        round.commands.push(Command::Client(command));
    }
}

fn return_slots(
    round: &mut Round,
    starter: &mut HandoffStarter,
    targets: &BTreeMap<NodeId, bool>,
    balancing: &BalancePlanner,
    degradation: &DegradationDetector,
) {
    let Round { now, topology, liveness, .. } = *round;
    let loads = LazyCell::new(|| Loads::new(round));
    let returns = topology.slots.project(|placement| {
        let (owner, target) = (placement.assigned_owner.node, placement.preferred_node);
        let has_clients = *targets.get(&target)?;
        let is_possible = owner != target
            && placement.is_claimed()
            && placement.handoff.is_none()
            && !is_leaving(round, degradation, owner)
            && !degradation.is_evacuating(target)
            // An owner that cannot learn of the handoff would be fenced.
            && liveness.get_compute_health(owner).is_connected
            && !liveness.is_target_blocked(target, placement)
            && !round.has_failed_recently(target, placement);
        if !is_possible {
            return None;
        }
        let is_exempt = degradation.is_exempt(target, now);
        let is_required = is_exempt || loads.is_overloaded(owner);
        // A cold move needs the same disk reads as a preload of hot keys, but clients wait for them.
        // Without their lists, a preload would wait for all of the data.
        let is_urgent = match topology.has_hot_key_lists() && !topology.are_moves_frozen {
            true => is_exempt,
            false => is_required || balancing.is_joining(target),
        };
        (is_required || (has_clients && !topology.are_moves_frozen)).then_some((target, is_urgent))
    });
    let mut free_counts = BTreeMap::from_iter(
        round
            .slot_limits
            .iter()
            .map(|(&node, limit)| (node, limit.saturating_sub(count_next_slots(topology, node)))),
    );
    for (mut range, (target, is_urgent)) in returns {
        if let Some(free_count) = free_counts.get_mut(&target) {
            let slot_count = range.slot_count().min(*free_count);
            if slot_count == 0 {
                continue;
            }
            *free_count -= slot_count;
            range = SlotRange::new(range.first, range.first + slot_count as Slot - 1);
        }
        let max_preload = if is_urgent { Preload::LargeKeys } else { Preload::AllKeys };
        starter.start_handoff(round, range, target, max_preload);
    }
}

fn is_leaving(round: &Round, degradation: &DegradationDetector, id: NodeId) -> bool {
    let node = &round.topology.compute_nodes[&id];
    !node.is_down && (node.is_draining || degradation.is_evacuating(id))
}

fn is_handoff_needed(
    round: &Round,
    degradation: &DegradationDetector,
    placement: &Placement,
    handoff: Handoff,
) -> bool {
    let is_frozen = round.topology.are_moves_frozen && !handoff.get_preload().is_urgent();
    let owner = placement.assigned_owner.node;
    let is_connected = round.liveness.get_compute_health(owner).is_connected;
    is_leaving(round, degradation, owner)
        || (is_offload(round, placement) && is_connected)
        || (handoff.target == placement.preferred_node && !is_frozen && is_connected)
}

fn is_handoff_suitable(
    round: &Round,
    degradation: &DegradationDetector,
    placement: &Placement,
    handoff: Handoff,
) -> bool {
    let (source, nodes) = (placement.assigned_owner.node, &round.topology.compute_nodes);
    let target = &nodes[&handoff.target];
    // A degraded node is a better owner than one that is about to stop.
    let accepts_slots = !target.is_down
        && !target.is_draining
        && (!target.is_degraded || nodes[&source].is_draining);
    // The source's first report can arrive after the handoff has started.
    let report = round.liveness.get_compute_health(source).report;
    let is_too_slow = !handoff.get_preload().is_urgent()
        && (degradation.is_evacuating(source)
            || report.is_some_and(|report| would_preload_cold_keys(round, report)));
    accepts_slots && !is_too_slow && !round.liveness.is_target_blocked(handoff.target, placement)
}
