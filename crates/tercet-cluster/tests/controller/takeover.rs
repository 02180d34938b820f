use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_log::SLOT_COUNT;

use crate::mock_cluster::{MILLISECOND, MockCluster, MockNode, ProcessState, SECOND, ZONES};

#[test]
fn moves_slots_of_killed_node_at_once_and_returns_them_after_restart() {
    let mut cluster = MockCluster::start(6, 6);
    let original_ranges = cluster.get_topology().get_advertised_ranges();
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).state = ProcessState::Killed;

    assert_eq!(cluster.run_until(|cluster| cluster.count_slots(node) == 0), 200 * MILLISECOND);
    for survivor in cluster.get_status().compute_nodes.iter().filter(|other| other.id != node) {
        assert!(survivor.slot_count <= SLOT_COUNT / 4 + 1, "{survivor:?}");
    }
    assert!(cluster.get_topology().get_advertised_ranges().len() <= 7);

    cluster.restart_compute_node(node);
    cluster.run_until_stable();
    assert_eq!(cluster.get_topology().get_advertised_ranges(), original_ranges);
}

#[test]
fn repeated_takeovers_do_not_accumulate_epoch_boundaries() {
    let mut cluster = MockCluster::start(7, 6);
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let nodes = Vec::from_iter(cluster.get_topology().compute_nodes.keys().copied());
    for failure_count in [1, 2, 3, 4].repeat(25) {
        let failed_nodes: Vec<_> = nodes.sample(&mut random, failure_count).copied().collect();
        for &node in &failed_nodes {
            cluster.get_node_mut(node).state = ProcessState::Killed;
            cluster.run_until_stable();
        }
        failed_nodes.into_iter().for_each(|node| cluster.restart_compute_node(node));
        cluster.run_until_stable();
    }
    let range_count = cluster.get_topology().slots.ranges().len();
    println!("250 takeovers: {range_count} placement ranges");
    assert!(range_count <= 5 * nodes.len());
}

#[test]
fn takes_over_from_paused_node_only_after_timeout() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    for state in [ProcessState::Paused, ProcessState::Running].repeat(5) {
        cluster.get_node_mut(node).state = state;
        cluster.assert_no_slot_moves(200 * MILLISECOND);
    }
    cluster.get_node_mut(node).state = ProcessState::Paused;
    assert_eq!(cluster.run_until(|cluster| cluster.get_owner(0) != node), 300 * MILLISECOND);
}

#[test]
fn timeout_does_not_grow_if_slots_return_between_takeovers() {
    let mut cluster = MockCluster::start(6, 6);
    let node = cluster.get_owner(0);
    for _ in 0..6 {
        cluster.get_node_mut(node).state = ProcessState::Paused;
        assert_eq!(cluster.run_until(|cluster| cluster.count_slots(node) == 0), 400 * MILLISECOND);
        cluster.get_node_mut(node).state = ProcessState::Running;
        cluster.run_until(|cluster| cluster.get_owner(0) == node);
        cluster.run_until_stable();
    }
}

#[test]
fn new_leader_takes_over_lost_zone() {
    let mut cluster = MockCluster::start(60, 30);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.now = cluster.now + SECOND;
    cluster.replace_leader();

    assert!(cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0) <= 200 * MILLISECOND);
    cluster.assert_no_slot_moves(30 * SECOND);
    let status = cluster.get_status();
    assert!(status.compute_nodes.iter().all(|node| node.slot_count <= SLOT_COUNT / 40 + 1));
    assert_eq!(status.condition, "degraded");
    assert_eq!(
        status.problems[..2],
        [
            "16384 slots are under-replicated, with two reachable replicas of three.",
            "Zone a is down."
        ]
    );
}

#[test]
fn new_leader_acts_on_expired_lease_in_first_round() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).state = ProcessState::Paused;
    cluster.now = cluster.now + SECOND;
    cluster.replace_leader();
    assert_eq!(cluster.run_until(|cluster| cluster.get_owner(0) != node), 100 * MILLISECOND);
}

#[test]
fn zone_loss_needs_no_new_connection() {
    [6, 18, 60, 300].into_iter().for_each(check_zone_loss_keeps_connections);
}

fn check_zone_loss_keeps_connections(node_count: usize) {
    let mut cluster = MockCluster::start(node_count, node_count / 2);
    let original = cluster.get_topology();
    cluster.delta_byte_count = 0;
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);

    let topology = cluster.get_topology();
    for (&id, _) in topology.compute_nodes.iter().filter(|(_, node)| node.zone != "a") {
        assert_eq!(topology.get_lease_grantors(id), original.get_lease_grantors(id));
        assert!(cluster.count_slots(id).abs_diff(SLOT_COUNT / (node_count / 3 * 2)) <= 2);
    }
    assert!(cluster.delta_byte_count < 2000, "{} bytes", cluster.delta_byte_count);
}

#[test]
fn replaces_owner_whose_quorum_includes_stalled_disk() {
    check_owner_replacement(|replica, has_failed| replica.is_disk_stalled = has_failed);
}

#[test]
fn replaces_owner_whose_quorum_includes_rebuilding_replica() {
    check_owner_replacement(|replica, has_failed| replica.stale_slot_count = has_failed.into());
}

fn check_owner_replacement(set_failure: fn(&mut MockNode, bool)) {
    let mut cluster = MockCluster::start(6, 6);
    let original_ranges = cluster.get_topology().get_advertised_ranges();
    let slot =
        original_ranges.iter().find(|(_, node)| cluster.nodes[node].zone == "b").unwrap().0.first;
    let replica = cluster.get_placement(slot).replicas[1];
    cluster.iter_zone_mut("b").for_each(|node| node.unreachable_zones = vec!["a"]);
    cluster.assert_no_slot_moves(5 * SECOND);

    set_failure(cluster.get_node_mut(replica), true);
    cluster.run_for(1500 * MILLISECOND);
    // Neither a takeover nor a handoff may give the replica's slots to a node of zone b.
    for _ in 0..900 {
        for (_, placement) in cluster.get_topology().slots.ranges() {
            let owner_zone = cluster.nodes[&placement.assigned_owner.node].zone;
            assert!(owner_zone != "b" || !placement.replicas.contains(&replica), "{placement:?}");
        }
        cluster.run_for(100 * MILLISECOND);
    }

    set_failure(cluster.get_node_mut(replica), false);
    cluster.run_until(|cluster| cluster.count_zone_slots("b") >= SLOT_COUNT * 3 / 10);
}

#[test]
fn keeps_blocked_owner_if_no_other_node_can_commit() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.nodes.values_mut().for_each(|node| node.unreachable_zones = vec!["a"]);
    cluster.iter_zone_mut("b").for_each(|node| node.is_disk_stalled = true);
    cluster.assert_no_slot_moves(30 * SECOND);
}

#[test]
fn records_storage_node_as_down_while_no_compute_node_reaches_it() {
    let mut cluster = MockCluster::start(3, 3);
    let replica = cluster.get_placement(0).replicas[0];
    let is_down = |cluster: &MockCluster| cluster.get_topology().storage_nodes[&replica].is_down;
    cluster.nodes.values_mut().for_each(|node| node.unreachable_zones = vec!["a"]);
    assert!((2 * SECOND..3 * SECOND).contains(&cluster.run_until(is_down)));

    cluster.nodes.values_mut().for_each(|node| node.unreachable_zones.clear());
    assert!(cluster.run_until(|cluster| !is_down(cluster)) < SECOND);
}

#[test]
fn keeps_owner_that_reaches_quorum() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).is_partitioned_from_leader = true;
    cluster.get_node_mut(node).unreachable_zones = vec!["b"];
    cluster.assert_no_slot_moves(30 * SECOND);

    cluster.get_node_mut(node).unreachable_zones = vec!["b", "c"];
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == 0) < 2 * SECOND);
}

#[test]
fn keeps_owners_without_two_witnesses() {
    let mut cluster = MockCluster::start(6, 6);
    let [first, second, _] = cluster.get_placement(0).replicas;
    cluster.get_node_mut(first).is_abstaining = true;
    cluster.get_node_mut(second).is_partitioned_from_leader = true;
    cluster.assert_no_slot_moves(30 * SECOND);
}

#[test]
fn does_not_count_leader_pause_as_suspicion() {
    let mut cluster = MockCluster::start(3, 3);
    let (owner, [first, ..]) = (cluster.get_owner(0), cluster.get_placement(0).replicas);
    cluster.get_node_mut(first).state = ProcessState::Paused;
    cluster.run_for(SECOND);
    cluster.get_node_mut(owner).unreachable_zones = vec!["b"];
    cluster.run_for(500 * MILLISECOND);
    cluster.now = cluster.now + 10 * SECOND;
    cluster.assert_no_slot_moves(SECOND);
    assert!(cluster.run_until(|cluster| cluster.get_owner(0) != owner) < SECOND);
}

#[test]
fn reassigns_claim_that_does_not_complete() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.get_node_mut(cluster.get_owner(0)).state = ProcessState::Killed;
    cluster.get_node_mut(cluster.get_owner(8000)).is_stalled = true;
    let elapsed = cluster.run_until(|cluster| cluster.get_status().is_serving);
    assert!((2 * SECOND..3 * SECOND).contains(&elapsed), "{elapsed:?}");
}

/// A node waits up to 3 s for a followed table, and any other claimant would be cold.
#[test]
fn claim_that_waits_for_its_followed_table_gets_four_seconds() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.get_node_mut(cluster.get_owner(0)).state = ProcessState::Killed;
    let successor = cluster.get_node_mut(cluster.get_owner(8000));
    (successor.is_stalled, successor.is_catching_up) = (true, true);
    let elapsed = cluster.run_until(|cluster| cluster.get_status().is_serving);
    assert!((4 * SECOND..5 * SECOND).contains(&elapsed), "{elapsed:?}");
}

/// The claimant may have adopted a tail that no reachable replica holds.
#[test]
fn renews_epoch_of_only_node_whose_claim_does_not_complete() {
    let mut cluster = MockCluster::start(1, 3);
    let node = cluster.get_owner(0);
    cluster.restart_compute_node(node);
    cluster.get_node_mut(node).is_stalled = true;
    for _ in 0..10 {
        let owner = cluster.get_placement(0).assigned_owner;
        assert!(
            cluster.run_until(|cluster| cluster.get_placement(0).assigned_owner != owner)
                < 5 * SECOND
        );
    }
}

#[test]
fn keeps_layout_when_every_process_restarts() {
    let mut cluster = MockCluster::start(6, 6);
    let original = cluster.get_topology();
    cluster.replace_leader();
    assert!(!cluster.get_status().is_serving);
    original.compute_nodes.keys().for_each(|&node| cluster.restart_compute_node(node));
    assert_eq!(cluster.run_until(|cluster| cluster.get_status().is_serving), 100 * MILLISECOND);
    assert_eq!(cluster.get_topology().get_advertised_ranges(), original.get_advertised_ranges());
}

#[test]
fn removes_node_that_stays_down() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).state = ProcessState::Killed;
    let elapsed =
        cluster.run_until(|cluster| !cluster.get_topology().compute_nodes.contains_key(&node));
    assert!(elapsed >= 600 * SECOND);
}

#[test]
fn becomes_stable_after_random_faults() {
    for seed in 0..300 {
        println!("seed {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster =
            MockCluster::start(random.random_range(1..10), random.random_range(3..10));
        for _ in 0..30 {
            inject_fault(&mut cluster, &mut random);
            cluster.run_for(random.random_range(0..2500) * MILLISECOND);
        }
        let topology = cluster.get_topology();
        for id in Vec::from_iter(cluster.nodes.keys().copied()) {
            if topology.compute_nodes.contains_key(&id) {
                cluster.restart_compute_node(id);
            } else if topology.storage_nodes.get(&id).is_some_and(|node| !node.is_superseded) {
                let node = cluster.get_node_mut(id);
                (node.state, node.is_stalled, node.is_partitioned_from_leader) = Default::default();
                cluster.set_draining(id, false).unwrap();
            }
        }
        cluster.run_for(60 * SECOND);
        cluster.run_until(|cluster| cluster.get_status().problems.is_empty());
        cluster.run_until_stable();
        cluster.assert_no_slot_moves(20 * SECOND);
        let nodes = cluster.get_status().compute_nodes;
        let mean = SLOT_COUNT / nodes.len();
        assert!(
            nodes.iter().all(|node| node.slot_count.abs_diff(mean) <= mean / 5 + 1),
            "{nodes:#?}"
        );
    }
}

fn inject_fault(cluster: &mut MockCluster, random: &mut ChaCha8Rng) {
    let topology = cluster.get_topology();
    let storage_nodes = topology.storage_nodes.iter().filter(|(_, node)| !node.is_superseded);
    let nodes: Vec<_> =
        storage_nodes.map(|(id, _)| id).chain(topology.compute_nodes.keys()).collect();
    let node = **nodes.choose(random).unwrap();
    match random.random_range(0..14) {
        0 => cluster.get_node_mut(node).state = ProcessState::Killed,
        1 => cluster.get_node_mut(node).state = ProcessState::Paused,
        2 => cluster.get_node_mut(node).is_stalled ^= true,
        3 => cluster.get_node_mut(node).is_partitioned_from_leader ^= true,
        4 => cluster.get_node_mut(node).round_trip = 40 * MILLISECOND,
        5 => _ = cluster.set_draining(node, random.random()),
        6 => _ = cluster.add_compute_node(ZONES.choose(random).unwrap()),
        7 => _ = cluster.add_storage_node(ZONES.choose(random).unwrap()),
        8 => cluster.replace_leader(),
        9 => cluster.planner.request_rebalance(),
        _ if topology.compute_nodes.contains_key(&node) => cluster.restart_compute_node(node),
        // Losing disks in two zones would lose data.
        10 | 11 if cluster.nodes[&node].zone == "a" => _ = cluster.wipe_storage_node(node),
        _ => cluster.get_node_mut(node).state = ProcessState::Running,
    }
}
