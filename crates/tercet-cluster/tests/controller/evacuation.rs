use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, HandoffPhase};
use tercet_wire::ClusterVersion;

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND, ZONES};

fn set_round_trip(cluster: &mut MockCluster, zone: &str, milliseconds: u32) {
    cluster.iter_zone_mut(zone).for_each(|node| node.round_trip = milliseconds * MILLISECOND);
}

#[test]
fn evacuates_slow_zone_without_loading_and_returns_its_slots() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.add_data();
    cluster.is_loading_stalled = true;
    let original_ranges = cluster.get_topology().get_advertised_ranges();
    set_round_trip(&mut cluster, "a", 40);
    let detection_time = cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
    assert_eq!(cluster.get_placement(0).handoff.unwrap().preload_timeout, Some(MILLISECOND));
    assert!(
        detection_time + cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0)
            < 2 * SECOND
    );
    cluster.assert_no_slot_moves(60 * SECOND);

    set_round_trip(&mut cluster, "a", 1);
    cluster.assert_no_slot_moves(10 * SECOND);
    cluster.is_loading_stalled = false;
    assert!(cluster.run_until_stable() < SECOND);
    assert_eq!(cluster.get_topology().get_advertised_ranges(), original_ranges);
}

#[test]
fn evacuation_starts_for_all_slots_at_once_and_skips_the_preload_of_ready_successors() {
    let mut cluster = start_upgraded_cluster(6);
    cluster.add_data();
    cluster.iter_zone_mut("b").for_each(|node| node.is_successor_ready = true);
    cluster.zone_delays.insert("a", 40 * MILLISECOND);
    cluster.run_until(|cluster| count_degraded_nodes(cluster) > 0);
    assert_eq!(cluster.get_status().slot_counts.in_handoff, cluster.count_zone_slots("a"));
    for (_, placement) in cluster.get_topology().slots.ranges() {
        let Some(handoff) = placement.handoff else { continue };
        let is_ready = cluster.nodes[&handoff.target].is_successor_ready;
        let expected = if is_ready { HandoffPhase::Releasing } else { HandoffPhase::Preloading };
        assert_eq!(handoff.phase, expected);
    }
}

#[test]
fn ready_node_preloads_slots_whose_successor_it_is_not() {
    let mut cluster = start_upgraded_cluster(9);
    let owner = cluster.get_owner(0);
    let successors = cluster.get_topology().compute_nodes[&owner].successors.clone();
    for (id, node) in &mut cluster.nodes {
        (node.is_successor_ready, node.is_partitioned_from_leader) =
            (true, successors.contains(id));
    }
    cluster.run_for(2 * SECOND);
    cluster.get_node_mut(owner).round_trip = 40 * MILLISECOND;
    cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
    assert_eq!(cluster.get_placement(0).handoff.unwrap().phase, HandoffPhase::Preloading);
}

fn start_upgraded_cluster(compute_node_count: usize) -> MockCluster {
    let mut cluster = MockCluster::start(compute_node_count, 6);
    cluster.execute_command(ClientCommand::RaiseClusterVersion(ClusterVersion::MAX)).unwrap();
    cluster.run_for(SECOND);
    cluster
}

fn count_degraded_nodes(cluster: &MockCluster) -> usize {
    cluster.get_topology().compute_nodes.values().filter(|node| node.is_degraded).count()
}

#[test]
fn evacuates_zone_at_once_if_both_other_zones_measure_its_delay() {
    for node_count in [3, 6, 60] {
        let mut cluster = start_upgraded_cluster(node_count);
        cluster.zone_delays.insert("a", 40 * MILLISECOND);
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(count_degraded_nodes(&cluster), node_count / 3);
        cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);
        cluster.assert_no_slot_moves(30 * SECOND);
    }
}

#[test]
fn agreement_of_zones_is_ignored_until_the_upgrade_is_finalized() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.zone_delays.insert("a", 40 * MILLISECOND);
    cluster.assert_no_slot_moves(SECOND);
    assert!(cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0) < SECOND);
}

#[test]
fn slow_zone_waits_unless_both_other_zones_agree() {
    let mut cluster = start_upgraded_cluster(6);
    set_round_trip(&mut cluster, "a", 40);
    cluster.assert_no_slot_moves(SECOND);

    let mut cluster = start_upgraded_cluster(6);
    cluster.zone_delays.insert("a", 40 * MILLISECOND);
    set_round_trip(&mut cluster, "b", 40);
    cluster.assert_no_slot_moves(30 * SECOND);
}

#[test]
fn does_not_oscillate_when_zone_flaps() {
    let mut cluster = MockCluster::start(6, 6);
    set_round_trip(&mut cluster, "b", 40);
    cluster.run_until(|cluster| cluster.count_zone_slots("b") == 0);
    for milliseconds in [1, 40].repeat(20) {
        set_round_trip(&mut cluster, "b", milliseconds);
        cluster.assert_no_slot_moves(5 * SECOND);
    }
}

#[test]
fn doubles_recovery_delay_after_each_recurrence() {
    let mut cluster = MockCluster::start(6, 6);
    let node = cluster.get_owner(0);
    for expected_seconds in [10, 20, 40] {
        cluster.get_node_mut(node).round_trip = 40 * MILLISECOND;
        cluster.run_until(|cluster| cluster.count_slots(node) == 0);
        assert!(cluster.count_zone_slots("a") > 0);
        cluster.get_node_mut(node).round_trip = MILLISECOND;
        assert_eq!(
            cluster.run_until(|cluster| cluster.count_slots(node) > 0).as_secs(),
            expected_seconds
        );
    }
}

#[test]
fn moves_nothing_for_short_spike_or_when_all_zones_are_slow() {
    let mut cluster = MockCluster::start(6, 6);
    set_round_trip(&mut cluster, "a", 200);
    cluster.assert_no_slot_moves(SECOND);
    for (zone, milliseconds) in ZONES.into_iter().zip([80, 40, 50]) {
        set_round_trip(&mut cluster, zone, milliseconds);
    }
    cluster.assert_no_slot_moves(60 * SECOND);
}

#[test]
fn moves_nothing_from_zone_with_jitter_and_stalls() {
    let (mut cluster, mut rng) = (MockCluster::start(6, 6), SmallRng::seed_from_u64(1));
    for _ in 0..500 {
        for (round_trips_ms, duration_ms) in [(3..=10, 100..=300), (20..=400, 100..=900)] {
            set_round_trip(&mut cluster, "a", rng.random_range(round_trips_ms));
            cluster.assert_no_slot_moves(rng.random_range(duration_ms) * MILLISECOND);
        }
    }
}

#[test]
fn change_of_leader_does_not_restart_detection() {
    let mut cluster = MockCluster::start(6, 6);
    set_round_trip(&mut cluster, "a", 40);
    cluster.run_for(SECOND);
    cluster.replace_leader();
    assert!(cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some()) <= SECOND / 2);
}

#[test]
fn cancels_pending_handoffs_when_zone_recovers() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.iter_zone_mut("b").for_each(|node| node.is_stalled = true);
    set_round_trip(&mut cluster, "a", 40);
    cluster.run_for(5 * SECOND);
    let expected = cluster.get_status().slot_counts.in_handoff;
    set_round_trip(&mut cluster, "a", 1);
    assert!(
        cluster.run_until(|cluster| cluster.get_status().slot_counts.in_handoff == 0) < 2 * SECOND
    );
    assert!(expected > 0 && cluster.count_zone_slots("a") == expected);
    // Otherwise a slow owner's claim would outlast the commands that wait for it.
    let topology = cluster.get_topology();
    let mut placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
    assert!(placements.find(|placement| !placement.is_claimed()).unwrap().is_change_planned());
}

#[test]
fn keeps_slow_zone_when_only_one_other_has_compute_nodes() {
    let mut cluster = MockCluster::start(6, 6);
    for (&id, node) in &cluster.get_topology().compute_nodes {
        if node.zone == "b" {
            cluster.get_node_mut(id).state = ProcessState::Killed;
        }
    }
    cluster.run_for(10 * SECOND);
    set_round_trip(&mut cluster, "a", 40);
    cluster.assert_no_slot_moves(30 * SECOND);
}

#[test]
fn assigns_slots_to_degraded_node_when_no_other_is_left() {
    let mut cluster = MockCluster::start(2, 3);
    set_round_trip(&mut cluster, "a", 40);
    cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);
    cluster.get_node_mut(cluster.get_owner(0)).state = ProcessState::Killed;
    assert!(cluster.run_until(|cluster| cluster.count_zone_slots("b") == 0) < SECOND);
}

#[test]
fn scale_out_does_not_wait_for_loading() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.add_data();
    cluster.is_loading_stalled = true;
    let node = cluster.add_compute_node("a");
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) > 3500) < 4 * SECOND);
}

#[test]
fn completes_drain_when_target_fails_during_preload() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.set_draining(node, true).unwrap();
    cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
    cluster.get_node_mut(cluster.get_placement(0).get_next_owner()).state = ProcessState::Killed;
    assert!(cluster.run_until_stable() < 2 * SECOND);
    assert_eq!(cluster.get_status().compute_nodes[0].state, NodeState::Drained);
}

#[test]
fn completes_handoff_when_owner_does_not_release() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).is_stalled = true;
    cluster.set_draining(node, true).unwrap();
    cluster.run_for(500 * MILLISECOND);
    assert_eq!(cluster.get_placement(0).handoff.unwrap().phase, HandoffPhase::Releasing);
    let elapsed = cluster.run_until(|cluster| {
        // A target that sees `Released` does not wait for the owner's lease.
        let phase = cluster.get_placement(0).handoff.map(|handoff| handoff.phase);
        assert_ne!(phase, Some(HandoffPhase::Released));
        cluster.count_slots(node) == 0
    });
    assert!(elapsed < SECOND);
}

#[test]
fn lets_clients_reconnect_before_slots_return_to_restarted_node() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    cluster.set_draining(node, true).unwrap();
    cluster.run_until_stable();
    cluster.restart_compute_node(node);
    cluster.assert_no_slot_moves(500 * MILLISECOND);
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) > 0) < SECOND);
}

#[test]
fn evacuates_slow_zone_although_nodes_have_recently_left() {
    for scenario in ["scale-in", "replacement", "one node is down"] {
        let mut cluster = start_upgraded_cluster(if scenario == "scale-in" { 12 } else { 6 });
        let mut nodes = Vec::from_iter(cluster.get_topology().compute_nodes.keys().copied());
        nodes.truncate(match scenario {
            "scale-in" => 6,
            "replacement" => 3,
            _ => 1,
        });
        if scenario == "scale-in" {
            cluster.planner.request_removal(nodes.clone());
            cluster.run_until_stable();
        }
        for node in nodes {
            cluster.get_node_mut(node).state = ProcessState::Killed;
            if scenario == "replacement" {
                cluster.add_compute_node(cluster.nodes[&node].zone);
            }
        }
        cluster.run_for(10 * SECOND);
        cluster.zone_delays.insert("a", 40 * MILLISECOND);
        cluster.run_for(SECOND);
        assert_eq!(cluster.count_zone_slots("a"), 0, "{scenario}");
    }
}

#[test]
fn evacuates_slow_node_during_a_handoff_between_others() {
    let mut cluster = start_upgraded_cluster(30);
    cluster.add_data();
    cluster.is_loading_stalled = true;
    cluster.set_draining(cluster.get_owner(8000), true).unwrap();
    cluster.run_for(SECOND);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).link_delay = 40 * MILLISECOND;
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_placement(8000).handoff.is_some());
    assert_eq!(cluster.count_slots(node), 0);
}

#[test]
fn evacuation_that_found_cold_successors_is_repeated_once_they_are_warm() {
    let mut cluster = start_upgraded_cluster(6);
    let slot_count = cluster.count_zone_slots("a");
    let set_targets = |cluster: &mut MockCluster, is_saturated, awaited_hot_key_count| {
        for node in cluster.nodes.values_mut().filter(|node| node.zone != "a") {
            (node.is_saturated, node.is_cold) = (is_saturated, is_saturated);
            node.awaited_hot_key_count = awaited_hot_key_count;
        }
    };
    cluster.zone_delays.insert("a", 40 * MILLISECOND);
    // A second failure suggests that the keys do not fit, so the next attempt waits for its timer.
    for expected in [0, slot_count] {
        cluster.run_until(|cluster| cluster.count_zone_slots("a") == 0);
        set_targets(&mut cluster, true, 0);
        cluster.run_until(|cluster| cluster.count_zone_slots("a") == slot_count);
        set_targets(&mut cluster, false, 1000);
        cluster.assert_no_slot_moves(10 * SECOND);
        set_targets(&mut cluster, false, 0);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.count_zone_slots("a"), expected);
    }
}
