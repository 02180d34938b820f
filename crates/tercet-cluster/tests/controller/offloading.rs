//! Moves from late nodes, in a model whose late time follows from each node's load and speed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_cluster::{COMPUTE_REPORT_INTERVAL, ClientCommand, Preload, SlotLoad};
use tercet_log::{NodeId, SLOT_COUNT, Slot, SlotRange, Time};
use tercet_wire::ClusterVersion;

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND};

const NODE_COUNT: usize = 12;
const SHARE: usize = SLOT_COUNT / NODE_COUNT;
/// One slot in this many has requests.
const SLOT_STRIDE: usize = 32;
const NODE_OPERATION_RATE: f64 = 10_000.0;
const HOT_SLOT: Slot = 640;
const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Machine {
    /// In shares of the initial load.
    capacity: f64,
    /// Whatever its load.
    stalled_percent: u8,
}

const HEALTHY: Machine = Machine { capacity: 2.0, stalled_percent: 0 };
const STOLEN: Machine = Machine { capacity: 1.0, stalled_percent: 30 };
/// It is late only under its load.
const HALF_SPEED: Machine = Machine { capacity: 0.6, stalled_percent: 0 };

struct Model {
    cluster: MockCluster,
    nodes: Vec<NodeId>,
    machines: BTreeMap<NodeId, Machine>,
    offered_rates: BTreeMap<Slot, f64>,
    random: ChaCha8Rng,
    /// Of all requests in the last step.
    late_fraction: f64,
    /// When the owners have changed, with at least 2 s between two entries.
    round_times: Vec<Time>,
}

impl Model {
    fn start(seed: u64) -> Self {
        Self::start_cluster(seed, NODE_COUNT, ClusterVersion::MAX)
    }

    fn start_cluster(seed: u64, node_count: usize, version: ClusterVersion) -> Self {
        let mut cluster = MockCluster::start(node_count, 6);
        cluster.execute_command(ClientCommand::RaiseClusterVersion(version)).unwrap();
        let nodes = Vec::from_iter(cluster.get_topology().compute_nodes.keys().copied());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mean_rate = NODE_OPERATION_RATE * SLOT_STRIDE as f64 / (SLOT_COUNT / node_count) as f64;
        let slots = SlotRange::ALL.iter().step_by(SLOT_STRIDE);
        let mut model = Self {
            offered_rates: slots
                .map(|slot| (slot, mean_rate * random.random_range(0.5..1.5)))
                .collect(),
            machines: nodes.iter().map(|&node| (node, HEALTHY)).collect(),
            cluster,
            nodes,
            random,
            late_fraction: 0.0,
            round_times: Vec::new(),
        };
        model.run_for(20 * SECOND);
        model
    }

    fn select_node(&mut self) -> NodeId {
        *self.nodes.choose(&mut self.random).unwrap()
    }

    fn get_successors(&self, node: NodeId) -> Vec<NodeId> {
        self.cluster.get_topology().compute_nodes[&node].successors.clone()
    }

    fn collect_owners(&self, preferred_node: NodeId) -> BTreeSet<NodeId> {
        let ranges = self.cluster.get_topology().slots.project(|placement| {
            (placement.preferred_node == preferred_node).then_some(placement.assigned_owner.node)
        });
        ranges.into_iter().map(|(_, node)| node).collect()
    }

    /// Returns the highest late fraction of all requests.
    fn run_for(&mut self, duration: Duration) -> f64 {
        let (end_time, mut max_fraction) = (self.cluster.now + duration, 0.0_f64);
        while self.cluster.now < end_time {
            self.update_reports();
            max_fraction = max_fraction.max(self.late_fraction);
            let old_ranges = self.cluster.get_topology().get_advertised_ranges();
            self.cluster.run_for(COMPUTE_REPORT_INTERVAL);
            let now = self.cluster.now;
            if self.cluster.get_topology().get_advertised_ranges() != old_ranges
                && self.round_times.last().is_none_or(|&time| now >= time + 2 * SECOND)
            {
                self.round_times.push(now);
            }
        }
        max_fraction
    }

    fn update_reports(&mut self) {
        let mut loads = BTreeMap::<NodeId, f64>::new();
        for (&slot, rate) in &self.offered_rates {
            *loads.entry(self.cluster.get_owner(slot)).or_default() += rate / NODE_OPERATION_RATE;
        }
        for (&slot, rate) in &self.offered_rates {
            let owner = self.cluster.get_owner(slot);
            let completed_fraction = (self.machines[&owner].capacity / loads[&owner]).min(1.0);
            let operations_per_second = (rate * completed_fraction) as u32;
            self.cluster
                .slot_loads
                .insert(slot, SlotLoad { slot, operations_per_second, memory_bytes: 1 });
        }
        let mut late_load = 0.0;
        for (node, machine) in &self.machines {
            let load = loads.get(node).copied().unwrap_or(0.0);
            let percent = if load > machine.capacity { 100 } else { machine.stalled_percent };
            late_load += load * f64::from(percent) / 100.0;
            // Every machine has a hiccup now and then.
            let noise_percent = if self.random.random_ratio(1, 20) { 40 } else { 0 };
            let mock = self.cluster.get_node_mut(*node);
            mock.late_time_percent = percent.max(noise_percent);
            mock.stalled_time_percent = machine.stalled_percent.max(noise_percent);
        }
        self.late_fraction = late_load / loads.values().sum::<f64>();
    }

    /// Delays each node's link in turn for 1 s, and that of `starved_node` in every other second too.
    fn run_with_link_delays(
        &mut self,
        delay: Duration,
        starved_node: Option<NodeId>,
        seconds: usize,
    ) {
        let replica = self.cluster.get_placement(0).replicas[0];
        for second in 0..seconds {
            for (index, &node) in self.nodes.iter().enumerate() {
                let is_starved = starved_node == Some(node) && second % 2 == 0;
                let is_delayed = is_starved || second % self.nodes.len() == index;
                let mock = self.cluster.get_node_mut(node);
                mock.link_delay = delay * u32::from(is_delayed);
                mock.storage_round_trips = vec![(replica, MILLISECOND + mock.link_delay)];
            }
            self.run_for(SECOND);
        }
    }

    #[track_caller]
    fn assert_recovery(&mut self, context: &str) {
        self.round_times.clear();
        assert!(self.run_for(10 * SECOND) > 0.01, "{context}");
        let late_fraction = self.run_for(30 * SECOND);
        assert!(late_fraction < 0.01, "{context}: {late_fraction} late");
        assert!(self.round_times.len() <= 2, "{context}: {:?}", self.round_times);
    }

    #[track_caller]
    fn assert_no_slot_moves(&mut self, duration: Duration) {
        let expected = self.cluster.get_topology().slots.clone();
        self.run_for(duration);
        assert_eq!(self.cluster.get_topology().slots, expected);
    }

    /// Returns a node that has handed off all of its slots.
    fn offload_node(&mut self) -> NodeId {
        let node = self.select_node();
        self.machines.insert(node, STOLEN);
        self.assert_recovery("stolen time");
        assert_eq!(self.cluster.count_slots(node), 0);
        node
    }
}

#[test]
fn starved_node_gives_slots_to_its_successors_within_the_outage_limit() {
    for seed in 0..12 {
        let mut model = Model::start(seed);
        let (node, machine) = (model.select_node(), [STOLEN, HALF_SPEED][seed as usize % 2]);
        for mock in model.cluster.nodes.values_mut() {
            mock.loading_slot_count = u32::from(seed >= 6) * SHARE as u32;
        }
        model.machines.insert(node, machine);
        model.assert_recovery(&format!("seed {seed}"));
        let mut owners = model.collect_owners(node);
        owners.remove(&node);
        assert_eq!(owners, BTreeSet::from_iter(model.get_successors(node)), "seed {seed}");
        let status = model.cluster.get_status();
        assert!(status.is_stable);
        assert!(status.activities.concat().contains(&model.cluster.nodes[&node].address));
    }
}

#[test]
fn starved_node_of_six_gives_slots_away_within_the_outage_limit() {
    let mut model = Model::start_cluster(1, 6, ClusterVersion::MAX);
    let node = model.select_node();
    model.machines.insert(node, STOLEN);
    model.assert_recovery("six nodes");
}

#[test]
fn node_keeps_more_slots_the_faster_it_is() {
    let percents = [0.2, 0.65, 0.85].map(|capacity| {
        let mut model = Model::start(1);
        let node = model.select_node();
        model.machines.insert(node, Machine { capacity, stalled_percent: 0 });
        model.run_for(20 * SECOND);
        assert_eq!((model.late_fraction, model.round_times.len()), (0.0, 1), "{capacity}");
        model.cluster.count_slots(node) * 100 / SHARE
    });
    assert!(matches!(percents, [0, 20..45, 45..75]), "{percents:?}");
}

#[test]
fn several_starved_nodes_give_slots_away_even_if_they_are_each_others_successors() {
    for seed in 0..12 {
        let mut model = Model::start(seed);
        let first = model.select_node();
        for node in [first, model.get_successors(first)[0], model.select_node()] {
            model.machines.insert(node, *[STOLEN, HALF_SPEED].choose(&mut model.random).unwrap());
        }
        model.assert_recovery(&format!("seed {seed}"));
    }
}

#[test]
fn successor_that_is_late_with_a_failed_nodes_slots_passes_slots_on() {
    for seed in 0..8 {
        let mut model = Model::start(seed);
        let failed_node = model.select_node();
        let successor = model.get_successors(failed_node)[0];
        model.cluster.get_node_mut(failed_node).state = ProcessState::Killed;
        model.run_for(SECOND);
        let stalled_percent = [10, 30][seed as usize % 2];
        model.machines.insert(successor, Machine { capacity: 1.2, stalled_percent });
        model.assert_recovery(&format!("seed {seed}"));

        model.cluster.restart_compute_node(failed_node);
        model.run_for(40 * SECOND);
        assert_eq!(model.collect_owners(failed_node), [failed_node].into());
    }
}

#[test]
fn moves_of_other_nodes_do_not_delay_an_offload() {
    let mut model = Model::start(1);
    let node = model.select_node();
    let successors = model.get_successors(node);
    let is_unrelated = |other: &NodeId| {
        *other != node
            && !successors.contains(other)
            && !model.get_successors(*other).contains(&node)
    };
    let others = Vec::from_iter(model.nodes.iter().copied().filter(is_unrelated));
    let target = model.get_successors(others[0])[0];
    model.cluster.get_node_mut(target).is_stalled = true;
    model.cluster.set_draining(others[0], true).unwrap();
    model.cluster.get_node_mut(*others.last().unwrap()).state = ProcessState::Killed;
    model.run_for(3 * SECOND);
    model.machines.insert(node, STOLEN);
    model.run_for(10 * SECOND);
    assert!(model.cluster.get_status().slot_counts.in_handoff > 0);
    assert_eq!(model.cluster.count_slots(node), 0);
}

#[test]
fn target_loads_the_hot_keys_first_and_no_round_starts_meanwhile() {
    let mut model = Model::start(1);
    let node = model.select_node();
    model.cluster.is_loading_stalled = true;
    model.machines.insert(node, STOLEN);
    model.run_for(6 * SECOND);
    model.cluster.replace_leader();
    model.assert_no_slot_moves(30 * SECOND);
    let handoffs = model.cluster.get_topology().slots.project(|placement| placement.handoff);
    let preloads = Vec::from_iter(handoffs.iter().map(|(_, handoff)| handoff.get_preload()));
    assert_eq!(preloads, [Preload::HotKeys; 2]);
}

#[test]
fn slots_return_in_steps_also_under_a_new_leader() {
    let mut model = Model::start(1);
    let node = model.offload_node();
    model.machines.insert(node, HEALTHY);
    model.cluster.replace_leader();
    model.assert_no_slot_moves(9 * MINUTE);
    for expected in [25, 50, 100] {
        model.run_for(10 * MINUTE);
        assert_eq!(model.cluster.count_slots(node) * 100 / SHARE, expected);
    }
    assert!(model.cluster.get_topology().read_slot_limits().is_empty());
}

#[test]
fn node_that_stays_slow_causes_at_most_two_rounds_in_ten_minutes_and_ever_fewer() {
    for (machine, round_count, min_kept_percent) in [(STOLEN, 6, 0), (HALF_SPEED, 4, 40)] {
        let mut model = Model::start(2);
        let node = model.select_node();
        model.machines.insert(node, machine);
        model.run_for(32 * MINUTE);
        let times = &model.round_times;
        assert!(times.windows(3).all(|times| times[2] >= times[0] + 10 * MINUTE), "{times:?}");
        assert_eq!(times.len(), round_count, "{times:?}");
        assert_eq!(model.late_fraction, 0.0);
        assert!(model.cluster.count_slots(node) * 100 / SHARE >= min_kept_percent);
    }
}

#[test]
fn restart_or_rebalance_ends_a_limit_and_a_pause_does_not() {
    for is_restarted in [true, false] {
        let mut model = Model::start(1);
        let node = model.offload_node();
        model.machines.insert(node, HEALTHY);
        for state in [ProcessState::Paused, ProcessState::Running] {
            model.cluster.get_node_mut(node).state = state;
            model.assert_no_slot_moves(10 * SECOND);
        }
        match is_restarted {
            true => model.cluster.restart_compute_node(node),
            false => model.cluster.planner.request_rebalance(),
        }
        model.run_for(40 * SECOND);
        assert_eq!(model.collect_owners(node), [node].into());
    }
}

#[test]
fn slots_return_sooner_if_the_cluster_needs_the_capacity() {
    let mut model = Model::start(1);
    let node = model.offload_node();
    model.machines.values_mut().for_each(|machine| *machine = HALF_SPEED);
    model.run_for(3 * MINUTE);
    assert_eq!(model.collect_owners(node), [node].into());
}

#[test]
fn takeover_stays_warm_at_a_successor_that_has_a_late_nodes_slots() {
    let mut model = Model::start(1);
    let node = model.offload_node();
    let failed_node = model.get_successors(node)[0];
    let expected = BTreeSet::from_iter(model.get_successors(failed_node));
    model.cluster.get_node_mut(failed_node).state = ProcessState::Killed;
    model.run_for(2 * SECOND);
    assert_eq!(model.collect_owners(failed_node), expected);
    model.run_for(10 * SECOND);
    assert!(model.run_for(30 * SECOND) < 0.01);
}

#[test]
fn nothing_moves_if_a_third_or_all_of_the_nodes_are_late() {
    for (late_count, machine) in [(4, STOLEN), (4, HALF_SPEED), (12, STOLEN), (12, HALF_SPEED)] {
        let mut model = Model::start(1);
        model.machines.values_mut().take(late_count).for_each(|entry| *entry = machine);
        model.assert_no_slot_moves(50 * SECOND);
    }
}

#[test]
fn cold_start_limits_a_tenth_of_the_nodes_and_only_until_it_ends() {
    let mut model = Model::start(1);
    let set_loading_slots = |model: &mut Model, slot_count| {
        for mock in model.cluster.nodes.values_mut() {
            mock.loading_slot_count = slot_count as u32;
        }
    };
    let count_limited_nodes = |model: &Model| {
        model.nodes.iter().filter(|&&node| model.collect_owners(node) != [node].into()).count()
    };
    set_loading_slots(&mut model, SHARE);
    model.machines.values_mut().take(3).for_each(|entry| *entry = HALF_SPEED);
    model.run_for(MINUTE);
    assert_eq!(count_limited_nodes(&model), 1);

    set_loading_slots(&mut model, 0);
    model.machines.values_mut().for_each(|entry| *entry = HEALTHY);
    model.run_for(MINUTE);
    assert_eq!(count_limited_nodes(&model), 0);
}

#[test]
fn nothing_moves_for_noise_or_a_burst() {
    for seed in 0..4 {
        let mut model = Model::start(seed);
        for (machine, seconds) in [(STOLEN, 2), (Machine { capacity: 0.85, ..HEALTHY }, 5)] {
            let node = model.select_node();
            for (machine, duration) in [(machine, seconds * SECOND), (HEALTHY, MINUTE)] {
                model.machines.insert(node, machine);
                model.assert_no_slot_moves(duration);
            }
        }
    }
}

#[test]
fn nothing_moves_before_version_7_or_while_moves_are_frozen() {
    for (version, is_frozen) in [(6, false), (7, true)] {
        let mut model = Model::start_cluster(1, NODE_COUNT, ClusterVersion(version));
        model.cluster.execute_command(ClientCommand::SetMovesFrozen(is_frozen)).unwrap();
        model.machines.insert(model.nodes[0], STOLEN);
        model.assert_no_slot_moves(30 * SECOND);
    }
}

#[test]
fn nothing_moves_for_one_hot_or_expensive_slot() {
    for is_expensive in [false, true] {
        let mut model = Model::start(1);
        let owner = model.cluster.get_owner(HOT_SLOT);
        if is_expensive {
            model.machines.insert(owner, HALF_SPEED);
            model.cluster.get_node_mut(owner).busiest_slot_time_percent = 70;
        } else {
            model.offered_rates.insert(HOT_SLOT, 3.0 * NODE_OPERATION_RATE);
        }
        model.assert_no_slot_moves(50 * SECOND);
        assert!(model.late_fraction > 0.01);
    }
}

#[test]
fn busy_range_is_balanced_for_good_although_its_node_has_a_limit() {
    let mut model = Model::start(1);
    let node = model.cluster.get_owner(0);
    for (_, rate) in model.offered_rates.range_mut(..SHARE as Slot) {
        *rate *= 2.4;
    }
    model.run_for(15 * SECOND);
    assert_eq!(model.late_fraction, 0.0);
    assert_eq!(model.run_for(2 * MINUTE), 0.0);
    let ranges = model
        .cluster
        .get_topology()
        .slots
        .project(|placement| (placement.preferred_node == node).then_some(()));
    assert!(ranges.iter().map(|(range, ())| range.slot_count()).sum::<usize>() < SHARE * 9 / 10);
}

#[test]
fn overload_of_the_recipients_does_not_spread_through_the_cluster() {
    for seed in 0..4 {
        let mut model = Model::start(seed);
        model.machines.values_mut().for_each(|machine| machine.capacity = 1.25);
        let node = model.select_node();
        model.machines.insert(node, HALF_SPEED);
        for _ in 0..20 {
            model.run_for(10 * SECOND);
            assert!(3 * model.cluster.get_topology().read_slot_limits().len() <= NODE_COUNT);
        }
        assert!(model.late_fraction < 0.2, "seed {seed}: {} late", model.late_fraction);
    }
}

/// The delays are too short for an evacuation.
#[test]
fn node_whose_packets_are_often_delayed_gives_slots_away_unless_its_replicas_are_slow() {
    for is_storage_slow in [false, true] {
        let mut model = Model::start(1);
        let (node, replica) = (model.nodes[0], model.cluster.get_placement(0).replicas[0]);
        let peer_round_trip = MILLISECOND * if is_storage_slow { 30 } else { 1 };
        for (&id, mock) in &mut model.cluster.nodes {
            let round_trip = if id == node { 30 * MILLISECOND } else { peer_round_trip };
            mock.storage_round_trips = vec![(replica, round_trip)];
        }
        for second in 0..60 {
            let delay = 30 * MILLISECOND * u32::from(second % 2 == 0);
            model.cluster.get_node_mut(node).link_delay = delay;
            model.run_for(SECOND);
        }
        let percent = model.cluster.count_slots(node) * 100 / SHARE;
        assert_eq!(percent < 33, !is_storage_slow, "{percent}%");
        assert_eq!(model.round_times.is_empty(), is_storage_slow);
    }
}

#[test]
fn node_whose_packets_are_often_delayed_gives_slots_away_although_all_are_at_times() {
    let mut model = Model::start(1);
    let (node, expected) = (model.nodes[0], model.cluster.get_topology().slots.clone());
    model.run_with_link_delays(30 * MILLISECOND, None, 600);
    assert_eq!(model.round_times, []);
    assert_eq!(model.cluster.get_topology().slots, expected);
    model.run_with_link_delays(30 * MILLISECOND, Some(node), 300);
    let percent = model.cluster.count_slots(node) * 100 / SHARE;
    assert!(percent < 33, "{percent}%");
}

#[test]
fn starved_node_gives_slots_away_within_the_outage_limit() {
    // A delay of 12.5 ms is below the threshold of a late node.
    let mut model = Model::start(1);
    let node = model.nodes[0];
    let initial_count = model.cluster.count_slots(node);
    model.run_with_link_delays(SECOND / 80, Some(node), 300);
    tercet_testkit::expect_known_failure(match model.cluster.count_slots(node) < initial_count {
        true => Ok(()),
        false => Err("the node with a delayed link has all of its slots after 300 s".to_owned()),
    });

    // In a cluster of three, one late node is a third of all.
    let mut model = Model::start_cluster(1, 3, ClusterVersion::MAX);
    let node = model.select_node();
    let initial_count = model.cluster.count_slots(node);
    model.machines.insert(node, STOLEN);
    model.run_for(10 * SECOND);
    tercet_testkit::expect_known_failure(match model.cluster.count_slots(node) < initial_count {
        true => Ok(()),
        false => Err("the node has all of its slots after 10 s".to_owned()),
    });
}
