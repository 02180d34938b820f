//! Run with `--nocapture` to see the measured figures.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_cluster::planner::{Planner, PlannerConfig};
use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, SlotLoad};
use tercet_log::{NodeId, SLOT_COUNT, SlotRange};
use tercet_wire::ClusterVersion;

use crate::mock_cluster::{MockCluster, ProcessState, SECOND, ZONES};

fn find_up_nodes(cluster: &MockCluster) -> Vec<NodeId> {
    let nodes = cluster.get_status().compute_nodes.into_iter();
    nodes.filter(|node| node.state == NodeState::Up).map(|node| node.id).collect()
}

/// Asserts that slot counts are within `tolerance`, and that ranges per node are at most `limit`.
#[track_caller]
fn assert_balanced(cluster: &MockCluster, scenario: &str, tolerance: f64, limit: f64) {
    let topology = cluster.get_topology();
    let nodes = find_up_nodes(cluster);
    let mean = SLOT_COUNT as f64 / nodes.len() as f64;
    let deviations = nodes.iter().map(|&node| (cluster.count_slots(node) as f64 - mean).abs());
    let max_deviation = deviations.fold(0.0, f64::max);
    let ranges_per_node = topology.get_advertised_ranges().len() as f64 / nodes.len() as f64;
    let max_grantor_count =
        nodes.iter().map(|&node| topology.get_lease_grantors(node).len()).max().unwrap();
    println!(
        "{scenario}: {mean:.1} +/- {max_deviation:.1} slots, {ranges_per_node:.2} ranges and at most {max_grantor_count} storage peers per node"
    );
    assert!(max_deviation <= (mean * tolerance).max(1.0));
    assert!(ranges_per_node <= limit);
}

#[test]
fn halves_every_range_when_cluster_doubles() {
    let mut cluster = MockCluster::start(60, 30);
    for zone in ZONES.repeat(20) {
        cluster.add_compute_node(zone);
    }
    assert!(cluster.run_until_stable() < 5 * SECOND);
    assert_balanced(&cluster, "doubling", 0.01, 1.0);
}

#[test]
fn keeps_ranges_few_when_nodes_join_one_at_a_time() {
    let mut cluster = MockCluster::start(3, 30);
    for zone in ZONES.repeat(19) {
        cluster.add_compute_node(zone);
        cluster.run_until_stable();
    }
    assert_balanced(&cluster, "57 joins", 0.2, 4.0);
    cluster.planner.request_rebalance();
    cluster.run_until_stable();
    assert_balanced(&cluster, "57 joins and a rebalance", 0.02, 4.0);
}

#[test]
fn keeps_ranges_few_after_100_failures() {
    for (scenario, replacement_probability) in
        [("100 restarts", 0.0), ("100 mixed", 0.5), ("100 replacements", 1.0)]
    {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut cluster = MockCluster::start(60, 30);
        for _ in 0..50 {
            let nodes: Vec<_> = find_up_nodes(&cluster).sample(&mut random, 2).copied().collect();
            for &node in &nodes {
                cluster.get_node_mut(node).state = ProcessState::Killed;
                cluster.run_until_stable();
            }
            for node in nodes {
                if random.random_bool(replacement_probability) {
                    cluster.add_compute_node(cluster.nodes[&node].zone);
                } else {
                    cluster.restart_compute_node(node);
                }
                cluster.run_until_stable();
            }
        }
        assert_balanced(&cluster, scenario, 0.2, 4.0);
    }
}

fn get_max_operation_rate(cluster: &MockCluster) -> u64 {
    cluster.get_status().compute_nodes.iter().map(|node| node.operations_per_second).max().unwrap()
}

fn set_slot_load(
    cluster: &mut MockCluster,
    slot: u16,
    operations_per_second: u32,
    memory_bytes: u64,
) {
    cluster.slot_loads.insert(slot, SlotLoad { slot, operations_per_second, memory_bytes });
}

#[test]
fn separates_hot_slots_but_ignores_burst() {
    let mut cluster = MockCluster::start(6, 6);
    for (operations_per_second, seconds) in [(30_000, 10), (0, 120), (30_000, 30)] {
        for slot in [500, 1300, 2100] {
            set_slot_load(&mut cluster, slot, operations_per_second, 0);
        }
        cluster.assert_no_slot_moves(seconds * SECOND);
    }
    cluster.run_for(300 * SECOND);
    assert_eq!(get_max_operation_rate(&cluster), 30_000);
    assert!(cluster.get_topology().get_advertised_ranges().len() < 4 * 6);
    cluster.assert_no_slot_moves(300 * SECOND);
}

#[test]
fn spreads_zipf_load_and_converges() {
    let mut cluster = MockCluster::start(60, 30);
    let mut slots = Vec::from_iter(SlotRange::ALL.iter());
    slots.shuffle(&mut ChaCha8Rng::seed_from_u64(2));
    for (rank, slot) in (1..).zip(slots) {
        set_slot_load(&mut cluster, slot, (60_000.0 / f64::from(rank).powf(0.7)) as u32, 0);
    }
    cluster.run_for(SECOND);
    let initial_rate = get_max_operation_rate(&cluster);
    cluster.run_for(400 * SECOND);
    let final_rate = get_max_operation_rate(&cluster);
    let range_count = cluster.get_topology().get_advertised_ranges().len();
    println!(
        "Zipf 0.7: busiest node from {initial_rate} to {final_rate} ops/s, {range_count} ranges"
    );
    assert!(final_rate < initial_rate * 4 / 5 && range_count < 4 * 60);
    cluster.assert_no_slot_moves(60 * SECOND);
}

#[test]
fn spreads_memory_of_full_node_only_if_weighted_by_load() {
    let mut cluster = MockCluster::start(6, 6);
    let node = cluster.get_owner(0);
    for slot in 0..2700 {
        set_slot_load(&mut cluster, slot, 0, (1 << 30) / 2700);
    }
    let config = PlannerConfig { is_weighted_by_load: false, ..Default::default() };
    cluster.planner = Planner::new(config, cluster.now);
    cluster.assert_no_slot_moves(90 * SECOND);

    cluster.replace_leader();
    cluster.run_for(90 * SECOND);
    assert!(cluster.count_slots(node) < 2700 * 6 / 10);
    cluster.assert_no_slot_moves(60 * SECOND);
}

#[test]
fn does_not_take_cold_slots_for_small_ones_if_most_nodes_are_full() {
    let mut cluster = MockCluster::start(6, 6);
    let cold_node = cluster.get_owner(0);
    for slot in SlotRange::ALL.iter() {
        let node_bytes = if cluster.get_owner(slot) == cold_node { 1 << 27 } else { 1 << 30 };
        set_slot_load(&mut cluster, slot, 0, node_bytes * 6 / SLOT_COUNT as u64);
    }
    cluster.assert_no_slot_moves(70 * SECOND);
}

#[test]
fn does_not_count_imbalance_during_failure() {
    let mut cluster = MockCluster::start(6, 6);
    let (busy_node, failed_node) = (cluster.get_owner(0), cluster.get_owner(8000));
    (0..100).for_each(|slot| set_slot_load(&mut cluster, slot, 1000, 0));
    cluster.get_node_mut(failed_node).state = ProcessState::Paused;
    cluster.run_for(70 * SECOND);
    cluster.get_node_mut(failed_node).state = ProcessState::Running;
    cluster.run_until_stable();
    let slot_count = cluster.count_slots(busy_node);
    assert!((2730..=2731).contains(&slot_count), "{slot_count}");
    cluster.assert_no_slot_moves(50 * SECOND);
    cluster.run_for(20 * SECOND);
    assert!(cluster.count_slots(busy_node) < slot_count);
}

#[test]
fn saturated_node_only_gives_slots_away_although_it_completes_few_operations() {
    let mut cluster = MockCluster::start(6, 6);
    let slow_node = cluster.get_owner(0);
    for slot in SlotRange::ALL.iter().step_by(16) {
        let rate = if cluster.get_owner(slot) == slow_node { 10 } else { 600 };
        set_slot_load(&mut cluster, slot, rate, 1);
    }
    cluster.execute_command(ClientCommand::RaiseClusterVersion(ClusterVersion::MAX)).unwrap();
    let node = cluster.get_node_mut(slow_node);
    (node.is_saturated, node.late_time_percent) = (true, 100);
    let mut slot_count = cluster.count_slots(slow_node);
    for _ in 0..200 {
        cluster.run_for(SECOND);
        let previous_count = std::mem::replace(&mut slot_count, cluster.count_slots(slow_node));
        assert!(slot_count <= previous_count, "{slot_count} slots after {previous_count}");
    }
    assert!(slot_count < SLOT_COUNT / 12, "{slot_count}");
}

#[test]
fn balances_once_membership_settles() {
    let mut cluster = MockCluster::start(12, 6);
    let added_nodes = ZONES.repeat(2).into_iter().map(|zone| {
        let node = cluster.add_compute_node(zone);
        cluster.assert_no_slot_moves(2 * SECOND);
        node
    });
    let added_nodes = Vec::from_iter(added_nodes);
    assert!(cluster.run_until_stable() < 2 * SECOND);
    assert!(added_nodes.into_iter().all(|node| cluster.count_slots(node) > 0));
    assert_balanced(&cluster, "six joins in a row", 0.2, 4.0);
}

#[test]
fn recovers_from_failures_with_5000_nodes() {
    let mut cluster = MockCluster::start(3334, 1666);
    let run_phase = |cluster: &mut MockCluster, name: &str| {
        (cluster.controller_time, cluster.delta_byte_count) = (Duration::ZERO, 0);
        cluster.run_for(2 * SECOND);
        assert!(cluster.get_status().is_serving, "{name}");
        cluster.run_for(3 * SECOND);
        let MockCluster { controller_time, delta_byte_count, .. } = *cluster;
        println!(
            "5,000 nodes, {name}: {controller_time:.0?} and {delta_byte_count} delta bytes in 5 s"
        );
        // A node has four or five slots, and gets groups of two or three.
        let max_slot_count =
            cluster.get_status().compute_nodes.iter().map(|node| node.slot_count).max();
        assert!(max_slot_count <= Some(10), "{name}: {max_slot_count:?}");
        assert!(cluster.get_topology().get_advertised_ranges().len() <= 2 * 3334, "{name}");
    };
    run_phase(&mut cluster, "idle");
    assert_balanced(&cluster, "5,000 nodes", 0.2, 4.0);
    for &node in find_up_nodes(&cluster).sample(&mut ChaCha8Rng::seed_from_u64(3), 167) {
        cluster.get_node_mut(node).state = ProcessState::Killed;
    }
    run_phase(&mut cluster, "5% killed");
    for (name, old_state, new_state) in [
        ("zone lost", ProcessState::Running, ProcessState::Paused),
        ("zone restored", ProcessState::Paused, ProcessState::Running),
    ] {
        cluster
            .iter_zone_mut("b")
            .filter(|node| node.state == old_state)
            .for_each(|node| node.state = new_state);
        run_phase(&mut cluster, name);
    }
}

#[test]
fn zone_that_had_the_leader_gets_exactly_its_own_slots_back() {
    let mut cluster = MockCluster::start(3, 3);
    let (node, expected) = (cluster.get_owner(0), cluster.get_topology().get_advertised_ranges());
    let own_slots = expected.iter().find(|&&(_, owner)| owner == node).unwrap().0;
    // The node's slots are still loading, and so seem light.
    for slot in SlotRange::ALL.iter().filter(|&slot| !own_slots.contains(slot)) {
        set_slot_load(&mut cluster, slot, 0, 100_000);
    }
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(SECOND);
    cluster.replace_leader();
    cluster.run_for(10 * SECOND);
    cluster.restart_compute_node(node);
    cluster.get_node_mut(node).loading_slot_count = 1;
    cluster.run_for(100 * SECOND);
    assert_eq!(cluster.get_topology().get_advertised_ranges(), expected);
}

#[test]
fn node_that_returns_after_a_permanent_drain_gets_a_share_like_a_new_one() {
    let mut cluster = MockCluster::start(6, 6);
    let node = cluster.get_owner(0);
    cluster.planner.request_removal(vec![node]);
    cluster.run_until_stable();
    cluster.run_for(10 * SECOND);
    cluster.restart_compute_node(node);
    assert!(cluster.run_until_stable() < 5 * SECOND);
    assert_balanced(&cluster, "a return after a scale-in", 0.2, 4.0);
}

#[test]
fn evacuated_node_does_not_prevent_balancing_among_others() {
    let mut cluster = MockCluster::start(30, 6);
    let (slow_node, busy_node) = (cluster.get_owner(8000), cluster.get_owner(0));
    cluster.get_node_mut(slow_node).link_delay = SECOND / 25;
    cluster.run_until(|cluster| cluster.count_slots(slow_node) == 0);
    let slot_count = cluster.count_slots(busy_node);
    (0..100).for_each(|slot| set_slot_load(&mut cluster, slot, 1000, 0));
    cluster.assert_no_slot_moves(55 * SECOND);
    cluster.run_for(20 * SECOND);
    assert!(cluster.count_slots(busy_node) < slot_count);
}
