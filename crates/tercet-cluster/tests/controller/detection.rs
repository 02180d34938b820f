//! Silence that the network explains better than a failure of the silent nodes does.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_cluster::{LeaderCommand, Owner, Placement};
use tercet_log::{NodeId, SlotRange};

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND, ZONES};

fn find_compute_node(cluster: &MockCluster, zone: &str) -> NodeId {
    let topology = cluster.get_topology();
    *topology.compute_nodes.iter().find(|(_, node)| node.zone == zone).unwrap().0
}

#[test]
fn records_silent_owner_as_down_with_its_takeover() {
    let mut cluster = MockCluster::start(6, 6);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).state = ProcessState::Paused;
    cluster.run_until(|cluster| cluster.get_owner(0) != node);
    assert!(cluster.get_topology().compute_nodes[&node].is_down);
}

#[test]
fn tolerates_silence_that_spans_zones_until_it_is_confined_to_one() {
    for does_second_return in [true, false] {
        let mut cluster = MockCluster::start(6, 6);
        let [first, second] = ["a", "b"].map(|zone| find_compute_node(&cluster, zone));
        cluster.get_node_mut(first).state = ProcessState::Paused;
        cluster.get_node_mut(second).state = ProcessState::Paused;
        cluster.assert_no_slot_moves(4 * SECOND);
        if does_second_return {
            cluster.get_node_mut(second).state = ProcessState::Running;
        }
        let limit = if does_second_return { 200 * MILLISECOND } else { 2 * SECOND };
        assert!(cluster.run_until(|cluster| cluster.count_slots(first) == 0) <= limit);
    }
}

#[test]
fn does_not_take_scattered_failures_of_large_cluster_for_partition() {
    for is_zone_lost in [false, true] {
        let mut cluster = MockCluster::start(60, 30);
        let nodes = ZONES.map(|zone| find_compute_node(&cluster, zone));
        nodes.iter().for_each(|&node| cluster.get_node_mut(node).state = ProcessState::Paused);
        if is_zone_lost {
            cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
        }
        let elapsed =
            cluster.run_until(|cluster| nodes.iter().all(|&node| cluster.count_slots(node) == 0));
        assert!(elapsed < SECOND, "is_zone_lost {is_zone_lost}: {elapsed:?}");
    }
}

#[test]
fn tolerates_short_silence_in_other_zone_while_zone_is_being_replaced() {
    let mut cluster = MockCluster::start(60, 30);
    let node = find_compute_node(&cluster, "b");
    cluster.iter_zone_mut("c").for_each(|node| node.is_stalled = true);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_for(600 * MILLISECOND);
    let slot = (0..).find(|&slot| cluster.get_placement(slot).preferred_node == node).unwrap();
    let is_assigned =
        |cluster: &MockCluster| cluster.get_placement(slot).assigned_owner.node == node;
    cluster.get_node_mut(node).state = ProcessState::Paused;
    cluster.run_for(800 * MILLISECOND);
    assert!(is_assigned(&cluster));
    assert!(cluster.run_until(|cluster| !is_assigned(cluster)) < SECOND);
}

#[test]
fn keeps_late_claims_while_others_complete_but_at_most_four_seconds() {
    let mut cluster = MockCluster::start(60, 30);
    let topology = cluster.get_topology();
    let claimants = topology.compute_nodes.iter().filter(|(_, node)| node.zone == "b");
    let claimants = Vec::from_iter(claimants.map(|(&id, _)| id));
    let count_assigned_ranges = |cluster: &MockCluster| {
        let ranges = cluster.get_topology().slots.project(|placement| {
            (placement.assigned_owner.node == claimants[0]).then_some(placement.preferred_node)
        });
        ranges.len()
    };
    cluster.iter_zone_mut("b").for_each(|node| node.is_stalled = true);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_until(|cluster| count_assigned_ranges(cluster) == 2);
    for (index, &node) in claimants[1..10].iter().enumerate() {
        cluster.get_node_mut(node).is_stalled = false;
        cluster.run_for(500 * MILLISECOND);
        assert!(index > 6 || count_assigned_ranges(&cluster) == 2, "step {index}");
    }
    assert_eq!(count_assigned_ranges(&cluster), 1);
}

#[test]
fn gives_claimant_without_connections_to_replicas_its_whole_timeout() {
    let mut cluster = MockCluster::start(60, 30);
    let Placement { assigned_owner: Owner { epoch, .. }, .. } = cluster.get_placement(0);
    let (range, node) = (SlotRange::new(0, 0), cluster.get_owner(8000));
    cluster.get_node_mut(node).is_stalled = true;
    cluster.apply_decision(LeaderCommand::Assign { range, epoch, node });
    let elapsed = cluster.run_until(|cluster| cluster.get_placement(0).assigned_owner.node != node);
    assert!((2 * SECOND..3 * SECOND).contains(&elapsed), "{elapsed:?}");
}

#[test]
fn replaces_owner_that_fails_after_its_return_during_heal() {
    let mut cluster = MockCluster::start(60, 30);
    let [absent, failing] = ["a", "b"].map(|zone| find_compute_node(&cluster, zone));
    cluster.get_node_mut(absent).state = ProcessState::Paused;
    cluster.nodes.values_mut().for_each(|node| node.has_rejoined = true);
    cluster.run_for(SECOND);
    cluster.get_node_mut(failing).state = ProcessState::Paused;
    assert!(cluster.run_until(|cluster| cluster.count_slots(failing) == 0) < 2 * SECOND);
    assert!(cluster.count_slots(absent) > 0);
}

#[test]
fn lets_owner_reconnect_only_if_two_replicas_have_rejoined() {
    for (rejoined_count, expected) in [(1, 0..1), (2, 5..6)] {
        let mut cluster = MockCluster::start(3, 3);
        let (owner, replicas) = (cluster.get_owner(0), cluster.get_placement(0).replicas);
        cluster.get_node_mut(owner).unreachable_zones = vec!["a", "b"];
        for &replica in &replicas[..rejoined_count] {
            cluster.get_node_mut(replica).has_rejoined = true;
        }
        let elapsed = cluster.run_until(|cluster| cluster.get_owner(0) != owner);
        assert!(expected.contains(&elapsed.as_secs()), "{elapsed:?}");
    }
}

/// Separates all zones, elects a new leader, and restores each node's links at random times within
/// `step_count` steps of 100 ms. No slot may move in the first 8 s; after that P5 requires it.
/// The owner of slot 0 fails during the partition if `has_failure` is set.
fn run_gradual_heal(seed: u64, step_count: i32, has_failure: bool) -> MockCluster {
    let (mut cluster, mut random) = (MockCluster::start(30, 15), ChaCha8Rng::seed_from_u64(seed));
    let (expected, owner) = (cluster.get_topology().slots.clone(), cluster.get_owner(0));
    let mut returns = Vec::new();
    for (&id, node) in &mut cluster.nodes {
        node.is_partitioned_from_leader = node.zone != "a";
        node.unreachable_zones = ZONES.into_iter().filter(|&zone| zone != node.zone).collect();
        returns
            .extend((0..3).map(|link_index| (random.random_range(0..step_count), id, link_index)));
    }
    if has_failure {
        cluster.get_node_mut(owner).state = ProcessState::Paused;
    }
    cluster.now = cluster.now + 20 * SECOND;
    cluster.replace_leader();
    for step in 0..step_count {
        for &(return_step, id, link_index) in &returns {
            let node = cluster.get_node_mut(id);
            if link_index == 0 {
                node.is_partitioned_from_leader &= step < return_step;
                node.has_rejoined = (return_step..return_step + 20).contains(&step);
            } else if step == return_step {
                node.unreachable_zones.pop();
            }
        }
        cluster.run_for(100 * MILLISECOND);
        assert!(step >= 80 || cluster.get_topology().slots == expected, "seed {seed}, step {step}");
    }
    cluster.nodes.values_mut().for_each(|node| node.has_rejoined = false);
    cluster
}

#[test]
fn heal_whose_links_return_over_ten_seconds_ends_with_every_slot_served() {
    for seed in 0..20 {
        let mut cluster = run_gradual_heal(seed, 100, false);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.get_status().is_serving, "seed {seed}");
        cluster.run_until(|cluster| cluster.get_status().is_stable);
        cluster.assert_no_slot_moves(20 * SECOND);
        let slots = cluster.get_topology().slots.clone();
        let max_epoch =
            slots.ranges().iter().map(|(_, placement)| placement.assigned_owner.epoch).max();
        // The 30 compute nodes start with one epoch each.
        assert!(max_epoch <= Some(tercet_log::Epoch(60)), "seed {seed}: {max_epoch:?}");
    }
}

#[test]
fn heal_whose_links_return_over_eight_seconds_moves_no_slot() {
    for seed in 0..20 {
        run_gradual_heal(seed, 80, false).assert_no_slot_moves(20 * SECOND);
    }
}

#[test]
fn replaces_owner_that_failed_during_partition_once_heal_has_ended() {
    let mut cluster = run_gradual_heal(0, 100, true);
    let owner = cluster.get_owner(0);
    assert!(cluster.run_until(|cluster| cluster.count_slots(owner) == 0) < 6 * SECOND);
}

#[test]
fn does_not_take_slow_connections_to_new_leader_for_heal() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.iter_zone_mut("b").for_each(|node| node.is_partitioned_from_leader = true);
    cluster.replace_leader();
    cluster.run_for(2 * SECOND);
    cluster.iter_zone_mut("b").for_each(|node| node.is_partitioned_from_leader = false);
    assert!(cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0) < SECOND);
}

#[test]
fn returning_links_do_not_postpone_takeover_beyond_ten_seconds() {
    let mut cluster = MockCluster::start(3, 3);
    let owners = ["a", "b"].map(|zone| find_compute_node(&cluster, zone));
    owners.iter().for_each(|&node| cluster.get_node_mut(node).state = ProcessState::Paused);
    let replica = cluster.get_placement(0).replicas[0];
    for state in [ProcessState::Killed, ProcessState::Running].repeat(3) {
        cluster.get_node_mut(replica).state = state;
        cluster.run_for(1500 * MILLISECOND);
    }
    assert!(cluster.get_status().is_serving);
}

#[test]
fn records_storage_node_in_restart_loop_as_down() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_placement(0).replicas[0];
    for start_count in 1..10 {
        cluster.get_node_mut(node).mark.boot_count += 1;
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_topology().storage_nodes[&node].is_down, start_count >= 4);
    }
    cluster.run_for(4 * SECOND);
    assert!(!cluster.get_topology().storage_nodes[&node].is_down);
}
