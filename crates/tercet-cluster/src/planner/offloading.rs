//! Hands a part of a late node's slots to their successors, and limits how many return.
//!
//! A node without slots cannot show whether it is still slow under load. So its limit is raised in
//! steps, which are far enough apart that a failed one costs little (journal/starved-nodes.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, SlotRange, Time};

use super::Round;
use super::distribution::{End, Tolerance, split_range};
use super::lateness::LatenessTracker;
use super::preloads::HandoffStarter;
use super::recipients::Loads;
use crate::interim_successors::find_interim_successor;
use crate::slot_limits::{SLOT_LIMITS_KEY, SLOT_LIMITS_VERSION, SlotLimits};
use crate::{Placement, Preload, SlotLimit, Topology};

/// A late node keeps at most this fraction of its load.
const MAX_KEPT_FRACTION: f64 = 0.75;
/// A late node with a lower deficit is only busy.
const MIN_SPEED_DEFICIT: f64 = 0.05;
/// In shares. A smaller remainder moves too, since it would not be worth another round.
const MIN_KEPT_LOAD: f64 = 0.2;
/// In shares. A smaller part is not worth a range, and a target that is not warm.
const MIN_MOVED_LOAD: f64 = 0.02;
/// In shares. The loss of a zone gives each node 1.5, and shares differ by up to 20%.
const MAX_TARGET_LOAD: f64 = 1.75;
/// In shares. Further slots go to the node that is then the least loaded.
const MAX_COLD_LOAD: f64 = 0.5;
/// The time from a change of a limit until it is raised. It doubles with each failure of that.
const RAISE_DELAY: Duration = Duration::from_secs(600);
const MAX_BACKOFF_FACTOR: u32 = 8;
/// The delay is divided by this while a node that has the slots is overloaded.
const OVERLOAD_DELAY_DIVISOR: u32 = 10;
/// A raise doubles the limit, to at least the node's share divided by this.
const FIRST_STEP_DIVISOR: usize = 4;
/// The nodes divided by this may have a limit. Load that makes each recipient late in turn must not
/// spread through the cluster.
const LIMITED_NODE_DIVISOR: usize = 3;
const COLD_LIMITED_NODE_DIVISOR: usize = 10;

struct History {
    change_time: Time,
    backoff_factor: u32,
    /// If the last change was a raise, the limit before it.
    previous_slot_count: Option<usize>,
    /// The limit was set in a cold start, and ends with it.
    is_provisional: bool,
}

impl History {
    fn new(now: Time) -> Self {
        Self {
            change_time: now,
            backoff_factor: 1,
            previous_slot_count: None,
            is_provisional: false,
        }
    }

    fn get_delay(&self) -> Duration {
        RAISE_DELAY * self.backoff_factor
    }
}

#[derive(Default)]
pub struct OffloadPlanner {
    lateness: LatenessTracker,
    /// Of the nodes that have a limit, or whose limit a recent raise has ended.
    histories: BTreeMap<NodeId, History>,
    /// See [`is_cluster_cold`].
    is_cold: bool,
}

impl OffloadPlanner {
    pub fn plan_commands(&mut self, round: &mut Round) {
        let Round { now, topology, config, .. } = *round;
        let mut limits = round.slot_limits.clone();
        if !config.is_weighted_by_load
            || topology.get_cluster_version() < SLOT_LIMITS_VERSION
            || round.tolerance == Tolerance::Strict
        {
            (*self, limits) = Default::default();
        } else if self.lateness.add_samples(round, || find_moving_nodes(round))
            && !topology.are_moves_frozen
        {
            let is_cold = is_cluster_cold(round);
            if std::mem::replace(&mut self.is_cold, is_cold) && !is_cold {
                self.lateness = LatenessTracker::default();
            }
            self.histories.retain(|node, history| {
                if history.is_provisional && !is_cold {
                    limits.remove(node);
                    return false;
                }
                let is_recent = now < history.change_time + history.get_delay();
                limits.contains_key(node) || (is_recent && history.previous_slot_count.is_some())
            });
            self.offload_late_nodes(round, &mut limits);
            limits.retain(|&node, slot_count| self.raise_limit(round, node, slot_count));
        }
        let limits = Vec::from_iter(limits.into_iter().map(|(node, slot_count)| SlotLimit {
            node,
            incarnation: topology.compute_nodes[&node].incarnation,
            slot_count,
        }));
        let value = postcard::to_stdvec(&limits).expect("encoding to a vector is infallible");
        round.set_metadata(SLOT_LIMITS_KEY.to_owned(), (!limits.is_empty()).then(|| value.into()));
    }

    fn offload_late_nodes(&mut self, round: &mut Round, limits: &mut SlotLimits) {
        let Round { now, topology, liveness, .. } = *round;
        let nodes = topology.compute_nodes.iter().filter(|(_, node)| node.is_active());
        let active_nodes = Vec::from_iter(nodes.map(|(&id, _)| id));
        let late_nodes = BTreeMap::from_iter(active_nodes.iter().filter_map(|&node| {
            Some((
                node,
                self.lateness.find_speed_deficit(node, self.histories.contains_key(&node))?,
            ))
        }));
        if late_nodes.is_empty() {
            return;
        }
        let targets = active_nodes.iter().copied().filter(|&node| {
            let health = liveness.get_compute_health(node);
            health.is_available()
                && health.report.is_some_and(|report| !report.is_out_of_memory)
                && self.lateness.can_accept_slots(node)
                && !late_nodes.contains_key(&node)
                && !limits.contains_key(&node)
        });
        let mut offloader = Offloader::new(round, targets.collect());
        let moving_nodes = find_moving_nodes(round);
        let mut max_limit_count = active_nodes.len() / LIMITED_NODE_DIVISOR;
        if self.is_cold {
            max_limit_count =
                max_limit_count.min(1.max(active_nodes.len() / COLD_LIMITED_NODE_DIVISOR));
        }
        for (node, speed_deficit) in late_nodes {
            let may_limit = limits.contains_key(&node) || limits.len() < max_limit_count;
            if !may_limit || moving_nodes.contains(&node) {
                continue;
            }
            let slot_count = count_next_slots(topology, node);
            let history = self.histories.get(&node);
            let kept_fraction = compute_kept_fraction(speed_deficit, slot_count, history);
            let moved_count = offloader.move_slots(round, node, kept_fraction);
            if moved_count > 0 {
                limits.insert(node, slot_count.saturating_sub(moved_count));
                self.lateness.remove_samples(node);
                let new_history = History { is_provisional: self.is_cold, ..History::new(now) };
                let history = self.histories.entry(node).or_insert(new_history);
                history.change_time = now;
                if history.previous_slot_count.take().is_some() {
                    history.backoff_factor = MAX_BACKOFF_FACTOR.min(2 * history.backoff_factor);
                }
            }
        }
    }

    /// Returns whether the node still needs a limit.
    fn raise_limit(&mut self, round: &Round, node: NodeId, slot_count: &mut usize) -> bool {
        let Round { now, topology, .. } = *round;
        let history = self.histories.entry(node).or_insert(History::new(now));
        let share = topology
            .slots
            .ranges()
            .iter()
            .filter(|(_, placement)| placement.preferred_node == node);
        let is_needed = !self.lateness.is_overloaded(node)
            && (share.clone())
                .any(|(_, placement)| self.lateness.is_overloaded(placement.assigned_owner.node));
        let delay = history.get_delay() / if is_needed { OVERLOAD_DELAY_DIVISOR } else { 1 };
        if now < history.change_time + delay {
            return true;
        }
        (history.change_time, history.previous_slot_count) = (now, Some(*slot_count));
        let share_count: usize = share.map(|(range, _)| range.slot_count()).sum();
        *slot_count = (2 * *slot_count).max(share_count.div_ceil(FIRST_STEP_DIVISOR));
        *slot_count < share_count
    }
}

/// Whether a third of the owners are loading most of their slots. Their rates and late times then also
/// depend on how far each has come.
fn is_cluster_cold(round: &Round) -> bool {
    let mut slot_counts = BTreeMap::<NodeId, usize>::new();
    for (range, placement) in round.topology.slots.ranges() {
        *slot_counts.entry(placement.assigned_owner.node).or_default() += range.slot_count();
    }
    let loading_nodes = round.liveness.iter_compute_reports().filter(|(node, report)| {
        let loading_count = report.partly_resident_slot_count as usize;
        slot_counts.get(node).is_some_and(|&slot_count| 2 * loading_count > slot_count)
    });
    3 * loading_nodes.count() >= slot_counts.len()
}

/// A node's capacity falls faster than its speed, because its smaller batches cost more per request.
fn compute_kept_fraction(speed_deficit: f64, slot_count: usize, history: Option<&History>) -> f64 {
    let fraction = MAX_KEPT_FRACTION * (1.0 - speed_deficit).powi(2);
    match history.map(|history| history.previous_slot_count) {
        None => fraction,
        Some(None) if speed_deficit < MIN_SPEED_DEFICIT => fraction,
        // The first estimate was too high, and no third round may be needed.
        Some(None) => 0.0,
        Some(Some(previous_count)) => {
            MAX_KEPT_FRACTION.min(previous_count as f64 / slot_count as f64)
        }
    }
}

/// The slots that `node` has once the pending handoffs have completed.
pub fn count_next_slots(topology: &Topology, node: NodeId) -> usize {
    let ranges = topology.slots.ranges().iter();
    let ranges = ranges.filter(|(_, placement)| placement.get_next_owner() == node);
    ranges.map(|(range, _)| range.slot_count()).sum()
}

/// Whether the placement's handoff takes slots from a node that has been late.
pub fn is_offload(round: &Round, placement: &Placement) -> bool {
    placement.handoff.is_some_and(|handoff| handoff.target != placement.preferred_node)
        && placement
            .advertised_owner
            .is_some_and(|owner| round.slot_limits.contains_key(&owner.node))
}

/// The nodes that are claiming slots, or being offloaded.
fn find_moving_nodes(round: &Round) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::new();
    for (_, placement) in round.topology.slots.ranges() {
        nodes.extend((!placement.is_claimed()).then_some(placement.assigned_owner.node));
        nodes.extend(
            placement
                .advertised_owner
                .filter(|_| is_offload(round, placement))
                .map(|owner| owner.node),
        );
    }
    nodes
}

/// Starts the handoffs of one round.
struct Offloader {
    targets: BTreeSet<NodeId>,
    loads: Loads,
    starter: HandoffStarter,
    /// In ascending order, the node that holds each range's hot keys.
    warm_nodes: Vec<(SlotRange, NodeId)>,
}

impl Offloader {
    fn new(round: &Round, targets: BTreeSet<NodeId>) -> Self {
        let interim_successors = &round.topology.list_interim_successors();
        let slots = round.topology.iter_successors().flat_map(|(range, successor)| {
            range.iter().map(move |slot| {
                let owner = round.topology.slots.get(slot).map(Placement::get_next_owner);
                let interim_node = find_interim_successor(interim_successors, slot);
                (slot, interim_node.filter(|&node| Some(node) != owner).unwrap_or(successor))
            })
        });
        let warm_nodes = SlotRange::coalesce(slots);
        Self { targets, loads: Loads::new(round), starter: HandoffStarter::new(round), warm_nodes }
    }

    /// Returns the number of slots that leave `node`.
    fn move_slots(&mut self, round: &mut Round, node: NodeId, kept_fraction: f64) -> usize {
        let Round { topology, weights, .. } = *round;
        let (load, share) = (self.loads.get_load(node), self.loads.get_share_weight());
        let mut excess_weight = match load * kept_fraction >= MIN_KEPT_LOAD {
            true => load * (1.0 - kept_fraction) * share,
            false => f64::INFINITY,
        };

        let is_movable = |placement: &Placement| {
            placement.assigned_owner.node == node && placement.handoff.is_none()
        };
        let (mut warm_ranges, mut other_ranges) = (Vec::new(), Vec::new());
        for &(range, successor) in &self.warm_nodes {
            for (range, _) in topology.slots.iter_range(range).filter(|(_, next)| is_movable(next))
            {
                match self.can_accept(round, successor, range) {
                    true => warm_ranges.push((range, successor)),
                    false => other_ranges.push(range),
                }
            }
        }

        let mut moves = Vec::new();
        let warm_weight: f64 =
            warm_ranges.iter().map(|&(range, _)| weights.get_weight(range)).sum();
        let moved_fraction = excess_weight / warm_weight;
        for (range, target) in warm_ranges {
            let weight = weights.get_weight(range) * moved_fraction;
            other_ranges.extend(self.add_move(round, &mut moves, range, target, weight));
        }
        excess_weight -= moves.iter().map(|&(range, _)| weights.get_weight(range)).sum::<f64>();

        // These targets load the hot keys first.
        while excess_weight > MIN_MOVED_LOAD * share
            && let Some(range) = other_ranges.pop()
        {
            let targets = self.targets.iter().filter(|&&node| self.can_accept(round, node, range));
            let get_load = |node: &&NodeId| self.loads.get_load(**node);
            let Some(&target) =
                targets.min_by(|left, right| get_load(left).total_cmp(&get_load(right)))
            else {
                continue;
            };
            let weight = excess_weight.min(MAX_COLD_LOAD * share);
            let remainder = self.add_move(round, &mut moves, range, target, weight);
            excess_weight -=
                weights.get_weight(range) - remainder.map_or(0.0, |rest| weights.get_weight(rest));
            other_ranges.extend(remainder.filter(|&rest| rest != range));
        }
        for &(range, target) in &moves {
            self.starter.start_handoff(round, range, target, Preload::HotKeys);
        }
        moves.iter().map(|(range, _)| range.slot_count()).sum()
    }

    fn can_accept(&self, round: &Round, target: NodeId, range: SlotRange) -> bool {
        self.targets.contains(&target)
            && round.topology.slots.iter_range(range).all(|(_, placement)| {
                round.liveness.can_commit(target, placement)
                    && !round.has_failed_recently(target, placement)
            })
    }

    /// Gives `target` about `weight` of `range`, as far as it has capacity. Returns the rest.
    fn add_move(
        &mut self,
        round: &Round,
        moves: &mut Vec<(SlotRange, NodeId)>,
        range: SlotRange,
        target: NodeId,
        weight: f64,
    ) -> Option<SlotRange> {
        let free_load = MAX_TARGET_LOAD - self.loads.get_load(target);
        let weight = weight.min(free_load * self.loads.get_share_weight());
        let Some((part, remainder)) = split_range(range, End::Last, weight, round.weights) else {
            return Some(range);
        };
        self.loads.add_node_weight(target, round.weights.get_weight(part));
        moves.push((part, target));
        remainder
    }
}
