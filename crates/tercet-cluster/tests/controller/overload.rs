//! Evacuation when round trips depend on load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_cluster::SlotLoad;
use tercet_cluster::planner::PLAN_INTERVAL;
use tercet_log::{NodeId, Slot, SlotRange};

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND};

const COMPUTE_NODE_COUNT: usize = 60;
/// One slot in this many has requests.
const SLOT_STRIDE: usize = 8;
/// 25,000 operations per second and node.
const SLOT_OPERATION_RATE: u32 = 732;
const HOT_SLOT: Slot = 8000;

/// Each node's link is a queue. A slot that has moved costs twice the packets until it is loaded,
/// and loading gets only the capacity that requests leave.
struct LoadedCluster {
    cluster: MockCluster,
    /// In operations per second.
    link_capacity: f64,
    /// Each slot's owner, and the fraction of the slot that it has not loaded.
    residency: BTreeMap<Slot, (NodeId, f64)>,
    overloaded_node_count: usize,
    evacuated_nodes: BTreeSet<NodeId>,
}

impl LoadedCluster {
    fn start(link_capacity: f64) -> Self {
        let (mut cluster, mut residency) =
            (MockCluster::start(COMPUTE_NODE_COUNT, 30), BTreeMap::new());
        for slot in SlotRange::ALL.iter().step_by(SLOT_STRIDE) {
            let load =
                SlotLoad { slot, operations_per_second: SLOT_OPERATION_RATE, memory_bytes: 0 };
            cluster.slot_loads.insert(slot, load);
            residency.insert(slot, (cluster.get_owner(slot), 0.0));
        }
        let (overloaded_node_count, evacuated_nodes) = Default::default();
        Self { cluster, link_capacity, residency, overloaded_node_count, evacuated_nodes }
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.cluster.now + duration;
        while self.cluster.now < end_time {
            self.update_links();
            self.cluster.run_for(PLAN_INTERVAL);
            self.evacuated_nodes.extend(find_degraded_nodes(&self.cluster));
        }
    }

    fn update_links(&mut self) {
        let mut utilizations = BTreeMap::<NodeId, f64>::new();
        for (&slot, (owner, unloaded_fraction)) in &mut self.residency {
            if *owner != self.cluster.get_owner(slot) {
                (*owner, *unloaded_fraction) = (self.cluster.get_owner(slot), 1.0);
            }
            let rate = f64::from(self.cluster.slot_loads[&slot].operations_per_second);
            *utilizations.entry(*owner).or_default() +=
                rate * (1.0 + *unloaded_fraction) / self.link_capacity;
        }
        self.overloaded_node_count = utilizations.values().filter(|&&value| value >= 1.0).count();
        let get_idle_fraction = |id| (1.0 - utilizations.get(&id).unwrap_or(&0.0)).max(0.01);
        for (&id, node) in &mut self.cluster.nodes {
            (node.link_delay, node.loading_slot_count) =
                (MILLISECOND.div_f64(get_idle_fraction(id)), 0);
        }
        for (owner, unloaded_fraction) in self.residency.values_mut() {
            *unloaded_fraction = (*unloaded_fraction - get_idle_fraction(*owner) / 20.0).max(0.0);
            self.cluster.get_node_mut(*owner).loading_slot_count +=
                u32::from(*unloaded_fraction > 0.0);
        }
    }

    fn delay_zone(&mut self, duration: Duration) {
        self.cluster.iter_zone_mut("a").for_each(|node| node.round_trip = 40 * MILLISECOND);
        self.run_for(duration);
        self.cluster.iter_zone_mut("a").for_each(|node| node.round_trip = Duration::ZERO);
    }
}

fn find_degraded_nodes(cluster: &MockCluster) -> Vec<NodeId> {
    let topology = cluster.get_topology();
    topology.compute_nodes.iter().filter(|(_, node)| node.is_degraded).map(|(&id, _)| id).collect()
}

#[test]
fn reverts_evacuation_that_overloads_links_of_targets() {
    let mut model = LoadedCluster::start(48_000.0);
    model.delay_zone(32 * SECOND);
    let overloaded_count_during_delay = model.overloaded_node_count;
    model.run_for(60 * SECOND);
    let actual =
        (overloaded_count_during_delay, model.overloaded_node_count, model.evacuated_nodes.len());
    assert_eq!(actual, (0, 0, COMPUTE_NODE_COUNT / 3));
    assert!(find_degraded_nodes(&model.cluster).is_empty());
}

#[test]
fn keeps_zone_evacuated_when_targets_have_capacity() {
    let mut model = LoadedCluster::start(65_000.0);
    model.delay_zone(32 * SECOND);
    assert_eq!((model.cluster.count_zone_slots("a"), model.overloaded_node_count), (0, 0));
}

#[test]
fn does_not_evacuate_owner_of_hot_slot() {
    let mut model = LoadedCluster::start(80_000.0);
    model.cluster.slot_loads.get_mut(&HOT_SLOT).unwrap().operations_per_second = 60_000;
    model.run_for(30 * SECOND);
    assert_eq!(model.evacuated_nodes.len(), 0);
}

#[test]
fn returns_slots_of_saturated_targets_and_retries_with_backoff() {
    let mut cluster = MockCluster::start(6, 6);
    let expected = cluster.count_zone_slots("a");
    cluster.iter_zone_mut("a").for_each(|node| node.round_trip = 40 * MILLISECOND);
    for min_delay in [SECOND, 55 * SECOND, 115 * SECOND] {
        assert!(cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0) > min_delay);
        cluster.iter_zone_mut("b").for_each(|node| node.is_saturated = true);
        assert!(
            cluster.run_until(|cluster| cluster.count_zone_slots("a") == expected) < 5 * SECOND
        );
        cluster.iter_zone_mut("b").for_each(|node| node.is_saturated = false);
    }
}

#[test]
fn slow_zone_serves_no_slots_while_the_other_nodes_are_saturated() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.nodes.values_mut().for_each(|node| node.is_saturated = true);
    cluster.iter_zone_mut("a").for_each(|node| node.round_trip = 40 * MILLISECOND);
    cluster.run_for(30 * SECOND);
    tercet_testkit::expect_known_failure(match cluster.count_zone_slots("a") {
        0 => Ok(()),
        slot_count => Err(format!("the slow zone has {slot_count} slots")),
    });
}

#[test]
fn evacuates_few_slow_nodes_one_at_a_time_and_many_not_at_all() {
    for (slow_count, expected) in [(3, 3), (12, 0)] {
        let mut cluster = MockCluster::start(COMPUTE_NODE_COUNT, 30);
        for &id in cluster.get_topology().compute_nodes.keys().take(slow_count) {
            cluster.get_node_mut(id).link_delay = 40 * MILLISECOND;
        }
        for _ in 0..30 {
            cluster.run_for(PLAN_INTERVAL);
            let nodes = find_degraded_nodes(&cluster).into_iter();
            assert!(nodes.filter(|&node| cluster.count_slots(node) > 0).count() <= 1);
        }
        assert_eq!(find_degraded_nodes(&cluster).len(), expected);
    }
}

#[test]
fn evacuates_survivor_of_zone_loss_only_if_it_stays_slow() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);
    let id = cluster.get_owner(0);
    cluster.get_node_mut(id).link_delay = 40 * MILLISECOND;
    let elapsed = cluster.run_until(|cluster| !find_degraded_nodes(cluster).is_empty());
    assert!((10 * SECOND..12 * SECOND).contains(&elapsed), "{elapsed:?}");
}

#[test]
fn keeps_slow_survivor_of_zone_loss_while_the_others_are_overloaded() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);
    cluster.nodes.values_mut().for_each(|node| node.is_saturated = true);
    let id = cluster.get_owner(0);
    cluster.get_node_mut(id).link_delay = 40 * MILLISECOND;
    cluster.run_for(30 * SECOND);
    assert!(find_degraded_nodes(&cluster).is_empty());
    cluster.nodes.values_mut().for_each(|node| node.is_saturated = false);
    assert!(cluster.run_until(|cluster| !find_degraded_nodes(cluster).is_empty()) < 2 * SECOND);
}

#[test]
fn does_not_evacuate_node_with_recurring_spikes() {
    let mut cluster = MockCluster::start(6, 6);
    let id = cluster.get_owner(0);
    for duration in [SECOND, 5 * SECOND, 9 * SECOND] {
        cluster.get_node_mut(id).link_delay = 40 * MILLISECOND;
        cluster.assert_no_slot_moves(duration);
        cluster.get_node_mut(id).link_delay = Duration::ZERO;
        cluster.assert_no_slot_moves(20 * SECOND);
    }
    cluster.get_node_mut(id).link_delay = 40 * MILLISECOND;
    assert!(cluster.run_until(|cluster| cluster.count_slots(id) == 0) < 12 * SECOND);
}

#[test]
fn does_not_evacuate_recipient_of_slot_that_slows_each_owner() {
    let (mut cluster, mut owners) = (MockCluster::start(COMPUTE_NODE_COUNT, 30), BTreeSet::new());
    for _ in 0..100 {
        let owner = cluster.get_owner(HOT_SLOT);
        owners.insert(owner);
        for (&id, node) in &mut cluster.nodes {
            node.link_delay = 40 * MILLISECOND * u32::from(id == owner);
        }
        cluster.run_for(PLAN_INTERVAL);
    }
    assert_eq!(owners.len(), 2);
}

#[test]
fn does_not_evacuate_users_of_slow_replicas() {
    let mut cluster = MockCluster::start(300, 300);
    let (topology, replica) = (cluster.get_topology(), cluster.get_placement(HOT_SLOT).replicas[0]);
    for &id in topology.compute_nodes.keys() {
        if topology.get_lease_grantors(id).contains(&replica) {
            cluster.get_node_mut(id).round_trip = 40 * MILLISECOND;
        }
    }
    cluster.assert_no_slot_moves(15 * SECOND);
}

#[test]
fn evacuates_zone_while_targets_are_loading() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.iter_zone_mut("a").for_each(|node| node.round_trip = 40 * MILLISECOND);
    cluster.iter_zone_mut("b").for_each(|node| node.loading_slot_count = 1);
    assert!(cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0) < 2 * SECOND);
}
