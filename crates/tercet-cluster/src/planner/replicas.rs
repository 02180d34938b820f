//! Replica changes: replacing lost and draining storage nodes, and using added ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{NodeId, REPLICA_COUNT, Slot, SlotRange, Time};

use super::Round;
use super::diagnosis::list_addresses;
use super::distribution::{Tolerance, balance_ranges, scatter_ranges};
use super::learners::{Exclusion, LearnerTracker, limit_assignments};
use super::liveness::{Liveness, is_owner_healthy};
use super::takeover::TakeoverPlanner;
use super::timers::ConditionTimers;
use super::unarchived_joins::UnarchivedJoins;
use super::weights::SlotWeights;
use crate::learner_epochs::LEARNER_EPOCHS_KEY;
use crate::{Command, LeaderCommand, Placement, Topology};

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// A switch pauses its slots for one fence and one commit, so only this many switch at once.
const MAX_SWITCHING_SLOT_COUNT: usize = 2048;
/// The owner releases and claims each range by itself. A learner's slots can become ready in any
/// order, and a thousand ranges would exceed the claim timeout.
const MAX_SWITCHING_RANGE_COUNT: usize = 128;
/// A learner that restarts sooner keeps what it has copied.
const LEARNER_DOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that has been down for this long, and for `storage_replacement_delay`, is not expected to
/// return. Until then it keeps the replicas whose log only it has for a reader.
const LOSS_TIMEOUT: Duration = Duration::from_secs(120);
/// A shorter lag is no reason to discard what another zone's learner has copied.
const NON_VOTING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct ReplicaPlanner {
    next_round_time: Time,
    down_nodes: ConditionTimers<NodeId>,
    /// Those of them whose zone has an active node. The nodes of a failed zone return one by one.
    replaceable_nodes: ConditionTimers<NodeId>,
    non_voting_nodes: ConditionTimers<NodeId>,
    learners: LearnerTracker,
    /// The zones in which slots of a leaving node wait for room.
    full_zones: Vec<String>,
    /// The active nodes when balancing last found nothing to move.
    balanced_nodes: Vec<NodeId>,
    is_strict_balance_requested: bool,
    unarchived_joins: UnarchivedJoins,
    /// The named readers for which a switch waits.
    pub awaited_readers: BTreeSet<String>,
}

impl ReplicaPlanner {
    /// Balancing waits while any replica is down, because a switch needs both retained replicas.
    pub fn is_balance_pending(&self, topology: &Topology) -> bool {
        let mut replicas =
            topology.slots.ranges().iter().flat_map(|(_, placement)| placement.replicas);
        !topology.are_moves_frozen
            && (self.is_strict_balance_requested
                || self.balanced_nodes != find_active_nodes(topology))
            && replicas.all(|node| topology.storage_nodes[&node].is_active())
    }

    pub fn plan_commands(&mut self, round: &mut Round, takeovers: &TakeoverPlanner) {
        let Round { now, topology, config, .. } = *round;
        self.is_strict_balance_requested |= round.tolerance == Tolerance::Strict;
        if now < self.next_round_time {
            return;
        }
        self.next_round_time = now + ROUND_INTERVAL;
        self.unarchived_joins.observe_readers(round);
        self.awaited_readers.clear();

        let old_exclusions = std::mem::take(&mut self.learners.excluded_nodes);
        let mut failed_learners = self.learners.find_failed_learners(round);
        if old_exclusions.keys().any(|id| !self.learners.excluded_nodes.contains_key(id)) {
            self.balanced_nodes.clear();
        }
        let (mut departures, delay) = (Departures::default(), config.storage_replacement_delay);
        let active_nodes = topology.storage_nodes.values().filter(|node| node.is_active());
        let active_zones = BTreeSet::from_iter(active_nodes.map(|node| &node.zone));
        for (&id, node) in &topology.storage_nodes {
            let downtime = node.is_down.then(|| self.down_nodes.observe_key(id, now));
            let is_lost = node.is_superseded || downtime >= Some(delay.max(LOSS_TIMEOUT));
            if is_lost {
                departures.lost_nodes.insert(id);
            }
            let is_replaced = node.is_down
                && active_zones.contains(&node.zone)
                && self.replaceable_nodes.observe_key(id, now) >= delay;
            let is_leaving = is_lost || is_replaced || node.is_draining;
            if is_leaving {
                departures.leaving_nodes.insert(id);
            }
            if !can_vote(round.liveness, id)
                && self.non_voting_nodes.observe_key(id, now) >= NON_VOTING_TIMEOUT
            {
                departures.non_voting_nodes.insert(id);
            }
            if is_leaving || downtime >= Some(LEARNER_DOWN_TIMEOUT) {
                failed_learners.insert(id);
            }
        }
        self.down_nodes.finish_round(now);
        self.replaceable_nodes.finish_round(now);
        self.non_voting_nodes.finish_round(now);

        self.full_zones.clear();
        if !departures.leaving_nodes.is_empty() {
            self.full_zones = replace_nodes(round, &departures, &self.learners);
        }
        if topology.slots.ranges().iter().any(|(_, placement)| placement.replica_change.is_some()) {
            self.balanced_nodes.clear();
            cancel_changes(round, &departures, &failed_learners);
            self.awaited_readers =
                switch_replicas(round, takeovers, &departures, &mut self.unarchived_joins);
        } else {
            self.unarchived_joins.store_joins(round);
            if self.is_balance_pending(topology) {
                self.balance_zones(round);
            }
        }
        record_learner_epochs(round);
    }

    /// Says why slots are not copied to the nodes that should get them.
    pub fn list_problems(&self, topology: &Topology) -> Vec<String> {
        let nodes =
            self.learners.excluded_nodes.iter().filter(|(_, cause)| **cause == Exclusion::Isolated);
        let addresses = nodes.filter_map(|(id, _)| Some(&topology.storage_nodes.get(id)?.address));
        let problems = [
            list_addresses(
                "Zones without room for the slots of a leaving storage node",
                self.full_zones.iter(),
            ),
            list_addresses("Storage nodes that reach no peer to copy from", addresses),
        ];
        problems.into_iter().flatten().collect()
    }

    /// Balances one zone at a time, because a slot has at most one replica change.
    fn balance_zones(&mut self, round: &mut Round) {
        let active_nodes = find_active_nodes(round.topology);
        if active_nodes.iter().any(|&node| round.liveness.get_storage_report(node).is_none()) {
            return;
        }
        let tolerance =
            if self.is_strict_balance_requested { Tolerance::Strict } else { Tolerance::Automatic };
        // A replica that cannot vote blocks the switches of the other zones, so its zone is first.
        let mut zone_indexes = Vec::from_iter(0..REPLICA_COUNT);
        zone_indexes.sort_by_cached_key(|&index| {
            let mut ranges = round.topology.slots.ranges().iter();
            ranges.all(|(_, placement)| can_vote(round.liveness, placement.replicas[index]))
        });
        for zone_index in zone_indexes {
            let ranges =
                round.topology.slots.project(|placement| Some(placement.replicas[zone_index]));
            let recipients = compute_candidate_loads(round, zone_index, &self.learners);
            // Excluded nodes give slots away, and get none.
            let nodes = ranges.iter().map(|&(_, node)| node).chain(recipients.keys().copied());
            let mut transfers = balance_ranges(&ranges, nodes, &SlotWeights::default(), tolerance);
            transfers.retain(|(_, node)| recipients.contains_key(node));
            if !transfers.is_empty() {
                // A slot's last transfer is the one that counts, and its first command wins.
                return start_changes(round, zone_index, transfers.into_iter().rev());
            }
        }
        (self.balanced_nodes, self.is_strict_balance_requested) = (active_nodes, false);
    }
}

fn find_active_nodes(topology: &Topology) -> Vec<NodeId> {
    topology.storage_nodes.iter().filter(|(_, node)| node.is_active()).map(|(&id, _)| id).collect()
}

/// The nodes of a zone that can be learners, with their slot counts after the pending changes.
fn compute_candidate_loads(
    round: &Round,
    zone_index: usize,
    learners: &LearnerTracker,
) -> BTreeMap<NodeId, f64> {
    let zone = round.topology.get_storage_zones().expect("the cluster is bootstrapped")[zone_index];
    let mut loads = BTreeMap::new();
    for (&id, node) in &round.topology.storage_nodes {
        let is_usable = round.liveness.get_storage_report(id).is_some()
            && !learners.excluded_nodes.contains_key(&id);
        if node.zone == zone && node.is_active() && is_usable {
            loads.insert(id, 0.0);
        }
    }
    for (range, placement) in round.topology.slots.ranges() {
        let replica = placement.replicas[zone_index];
        let change = placement.replica_change.filter(|change| change.removed == replica);
        if let Some(load) = loads.get_mut(&change.map_or(replica, |change| change.learner)) {
            *load += range.slot_count() as f64;
        }
    }
    loads
}

/// The switching epoch needs both retained replicas, and would wait for one that is copying.
fn can_vote(liveness: &Liveness, node: NodeId) -> bool {
    liveness.get_storage_report(node).is_some_and(|report| {
        report.stale_slot_count == 0 && report.lagging_slot_count == 0 && !report.is_disk_stalled
    })
}

/// The storage nodes whose replicas must move.
#[derive(Default)]
struct Departures {
    leaving_nodes: BTreeSet<NodeId>,
    /// Those of them that are not expected to return.
    lost_nodes: BTreeSet<NodeId>,
    /// Nodes that have been unable to vote for `NON_VOTING_TIMEOUT`, leaving or not.
    non_voting_nodes: BTreeSet<NodeId>,
}

impl Departures {
    /// The replica to replace first. One that is down or cannot vote comes before one that only
    /// drains, since no other change of the slot can complete while it is a retained replica.
    fn select_replica(&self, topology: &Topology, placement: &Placement) -> Option<NodeId> {
        let replicas = placement.replicas.into_iter().filter(|id| self.leaving_nodes.contains(id));
        replicas.min_by_key(|id| {
            let node = &topology.storage_nodes[id];
            (!node.is_superseded, !node.is_down, !self.non_voting_nodes.contains(id))
        })
    }
}

/// Returns the zones that lack room.
fn replace_nodes(
    round: &mut Round,
    departures: &Departures,
    learners: &LearnerTracker,
) -> Vec<String> {
    let (topology, mut full_zones) = (round.topology, Vec::new());
    let zones = topology.get_storage_zones().expect("the cluster is bootstrapped");
    for (zone_index, zone) in zones.into_iter().enumerate() {
        let ranges = round.topology.slots.project(|placement| {
            departures.select_replica(round.topology, placement).filter(|&node| {
                node == placement.replicas[zone_index] && placement.replica_change.is_none()
            })
        });
        if !ranges.is_empty() {
            let candidates = compute_candidate_loads(round, zone_index, learners);
            let lacks_room = |(id, cause)| {
                cause == &Exclusion::NoRoom && topology.storage_nodes[id].zone == zone
            };
            if candidates.is_empty() && learners.excluded_nodes.iter().any(lacks_room) {
                full_zones.push(zone.to_owned());
            }
            start_changes(
                round,
                zone_index,
                scatter_ranges(&ranges, candidates, &SlotWeights::default()),
            );
        }
    }
    full_zones
}

fn start_changes(
    round: &mut Round,
    zone_index: usize,
    assignments: impl IntoIterator<Item = (SlotRange, NodeId)>,
) {
    for (range, learner) in limit_assignments(round, assignments) {
        for (range, placement) in round.topology.slots.iter_range(range) {
            let removed = placement.replicas[zone_index];
            round.push_command(LeaderCommand::StartReplicaChange { range, removed, learner });
        }
    }
}

/// Records the changes that the round starts, in the same batch.
fn record_learner_epochs(round: &mut Round) {
    let starts = Vec::from_iter(round.commands.iter().filter_map(|command| match *command {
        Command::Leader(LeaderCommand::StartReplicaChange { range, removed, learner }) => {
            (learner != removed).then_some((range, learner))
        }
        _ => None,
    }));
    if !starts.is_empty() {
        let value = round.topology.encode_learner_epochs(&starts);
        round.set_metadata(LEARNER_EPOCHS_KEY.to_owned(), Some(value));
    }
}

fn cancel_changes(round: &mut Round, departures: &Departures, failed_learners: &BTreeSet<NodeId>) {
    let topology = round.topology;
    let ranges = topology.slots.project(|placement| {
        let change = placement.replica_change.filter(|change| !change.is_switching)?;
        let blocks_repair = departures.select_replica(topology, placement).is_some_and(|node| {
            let is_voting = |node| !departures.non_voting_nodes.contains(&node);
            (node != change.removed && topology.storage_nodes[&node].is_down)
                || (!is_voting(node) && is_voting(change.removed))
        });
        (blocks_repair || failed_learners.contains(&change.learner)).then_some(change.learner)
    });
    for (range, learner) in ranges {
        round.push_command(LeaderCommand::CancelReplicaChange { range, learner });
    }
}

/// The share of `MAX_SWITCHING_SLOT_COUNT` that `range` takes.
fn get_switch_cost(range: SlotRange) -> usize {
    range.slot_count().max(MAX_SWITCHING_SLOT_COUNT / MAX_SWITCHING_RANGE_COUNT)
}

/// Returns the named readers for which a switch waits.
fn switch_replicas(
    round: &mut Round,
    takeovers: &TakeoverPlanner,
    departures: &Departures,
    joins: &mut UnarchivedJoins,
) -> BTreeSet<String> {
    let (mut awaited_readers, mut switches) = (BTreeSet::new(), Vec::new());
    let Round { now, topology, liveness, .. } = *round;
    let mut quota = MAX_SWITCHING_SLOT_COUNT;
    for (range, placement) in topology.slots.ranges() {
        if placement.replica_change.is_some_and(|change| change.is_switching) {
            quota = quota.saturating_sub(get_switch_cost(*range));
        }
    }
    let renews_with = |placement, node| {
        liveness.get_storage_report(node).is_some_and(|report| is_owner_healthy(placement, report))
    };
    for &learner in topology.storage_nodes.keys() {
        let Some(report) = liveness.get_storage_report(learner) else { continue };
        for (range, placement) in
            report.learner_ready.iter().flat_map(|&range| topology.slots.iter_range(range))
        {
            if let Some(change) = placement.replica_change
                && quota > 0
                && change.learner == learner
                && placement.is_claimed()
                && placement.handoff.is_none()
                && placement.replicas.iter().all(|&node| {
                    node == change.removed
                        || (can_vote(liveness, node) && renews_with(placement, node))
                })
                && renews_with(placement, learner)
                && !takeovers.has_switch_failed_recently(placement, now)
                && liveness.get_compute_health(placement.assigned_owner.node).is_connected
                && !takeovers.is_in_backoff(range, now)
            {
                let removed = change.removed;
                if !departures.lost_nodes.contains(&removed) {
                    let is_down = topology.storage_nodes[&removed].is_down;
                    let readers = joins.list_dependent_readers(range, placement, removed);
                    if !readers.is_empty()
                        || !is_down && joins.is_needed_by_backup(range, placement, removed)
                    {
                        awaited_readers.extend(readers);
                        continue;
                    }
                }
                let slot_count = range.slot_count().min(quota);
                let range = SlotRange::new(range.first, range.first + slot_count as Slot - 1);
                quota = quota.saturating_sub(get_switch_cost(range));
                let epoch = placement.assigned_owner.epoch;
                joins.record_join(range, learner, now);
                switches.push(LeaderCommand::SwitchReplica { range, epoch, learner });
            }
        }
    }
    joins.store_joins(round);
    switches.into_iter().for_each(|switch| round.push_command(switch));
    awaited_readers
}
