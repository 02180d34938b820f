//! When slots move to their preferred node, and when that changes.

use std::time::Duration;

use tercet_cluster::status::{NodeState, StorageStatus};
use tercet_cluster::{ClientCommand, Placement, SlotLoad};
use tercet_log::{NodeId, SLOT_COUNT};

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND, ZONES};

fn start_with_data() -> (MockCluster, NodeId) {
    let mut cluster = MockCluster::start(6, 6);
    cluster.add_data();
    cluster.run_for(SECOND);
    let node = cluster.get_owner(0);
    (cluster, node)
}

/// No preload ends unless it is urgent.
fn start_with_hot_key_lists() -> (MockCluster, NodeId) {
    let (mut cluster, node) = start_with_data();
    let version = tercet_wire::ClusterVersion::MAX;
    cluster.execute_command(ClientCommand::RaiseClusterVersion(version)).unwrap();
    cluster.is_loading_stalled = true;
    (cluster, node)
}

fn double_cluster(cluster: &mut MockCluster) -> Vec<NodeId> {
    ZONES.repeat(2).into_iter().map(|zone| cluster.add_compute_node(zone)).collect()
}

#[track_caller]
fn assert_handoffs_wait(cluster: &MockCluster) {
    let topology = cluster.get_topology();
    let handoffs = topology.slots.ranges().iter().filter_map(|(_, placement)| placement.handoff);
    let preloads = Vec::from_iter(handoffs.map(|handoff| handoff.get_preload()));
    assert!(preloads.iter().min().is_some_and(|preload| !preload.is_urgent()), "{preloads:?}");
}

fn set_moves_frozen(cluster: &mut MockCluster, is_frozen: bool) {
    cluster.execute_command(ClientCommand::SetMovesFrozen(is_frozen)).unwrap();
}

#[test]
fn restarted_node_gets_all_slots_at_once_after_as_long_as_it_was_down() {
    for (down_seconds, expected_seconds) in [(1, 1), (8, 8), (100, 30)] {
        let (mut cluster, node) = start_with_data();
        let expected = cluster.get_topology().get_advertised_ranges();
        cluster.get_node_mut(node).state = ProcessState::Killed;
        cluster.run_for(down_seconds * SECOND);
        cluster.restart_compute_node(node);
        let activities = cluster.get_status().activities;
        assert_eq!(activities, ["2731 slots are waiting to move to the preferred node."]);
        let elapsed = cluster.run_until(|cluster| cluster.count_slots(node) > 0);
        assert_eq!(elapsed.as_secs(), expected_seconds);
        assert_eq!(cluster.get_topology().get_advertised_ranges(), expected);
    }
}

#[test]
fn node_that_was_cut_off_gets_its_slots_back_within_five_seconds() {
    let (mut cluster, node) = start_with_data();
    let expected = cluster.count_slots(node);
    cluster.get_node_mut(node).state = ProcessState::Paused;
    cluster.run_for(15 * SECOND);
    cluster.get_node_mut(node).state = ProcessState::Running;
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == expected) < 3 * SECOND);
}

#[test]
fn drain_preloads_only_what_is_resident() {
    for (has_data, loading_slot_count, expected) in
        [(true, 0, None), (true, 1, Some(MILLISECOND)), (false, 0, Some(Duration::ZERO))]
    {
        let (mut cluster, node) = start_with_data();
        cluster.slot_loads.retain(|_, _| has_data);
        cluster.get_node_mut(node).loading_slot_count = loading_slot_count;
        cluster.set_draining(node, true).unwrap();
        cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
        assert_eq!(cluster.get_placement(0).handoff.unwrap().preload_timeout, expected);
    }
}

#[test]
fn preload_ends_when_its_source_reports_that_it_is_loading() {
    let (mut cluster, node) = start_with_data();
    cluster.is_loading_stalled = true;
    cluster.set_draining(node, true).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_placement(0).handoff.unwrap().preload_timeout, None);
    cluster.get_node_mut(node).loading_slot_count = 1;
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == 0) < SECOND);
}

#[test]
fn first_nodes_of_cold_start_do_not_keep_all_slots() {
    for has_same_addresses in [true, false] {
        let (mut cluster, _) = start_with_data();
        cluster.is_loading_stalled = true;
        let nodes = Vec::from_iter(cluster.get_topology().compute_nodes.keys().copied());
        nodes.iter().for_each(|&node| cluster.get_node_mut(node).state = ProcessState::Killed);
        cluster.run_for(100 * SECOND);
        for (wave, duration) in [(&nodes[..2], 2 * SECOND), (&nodes[2..], 3 * SECOND)] {
            for mut node in wave.iter().copied() {
                if has_same_addresses {
                    cluster.restart_compute_node(node);
                } else {
                    node = cluster.add_compute_node(cluster.nodes[&node].zone);
                }
                cluster.get_node_mut(node).loading_slot_count = 1;
            }
            cluster.run_for(duration);
            assert!(cluster.get_status().is_serving);
        }
        let status = cluster.get_status();
        let mut nodes = status.compute_nodes.iter().filter(|node| node.state == NodeState::Up);
        assert!(nodes.all(|node| node.slot_count.abs_diff(SLOT_COUNT / 6) <= 1), "{status:#?}");
    }
}

#[test]
fn new_node_replaces_draining_one_in_one_move() {
    let (mut cluster, node) = start_with_data();
    let mut expected = cluster.get_topology().get_advertised_ranges();
    expected[0].1 = cluster.add_compute_node("a");
    cluster.run_for(SECOND);
    cluster.set_draining(node, true).unwrap();
    cluster.run_until(|cluster| cluster.count_slots(node) == 0);
    assert_eq!(cluster.get_topology().get_advertised_ranges(), expected);
}

#[test]
fn scale_in_leaves_healthy_status_and_is_balanced_later() {
    for (state, is_requested) in [
        (ProcessState::Killed, false),
        (ProcessState::Running, false),
        (ProcessState::Killed, true),
    ] {
        let (mut cluster, node) = start_with_data();
        cluster.set_draining(node, true).unwrap();
        cluster.run_until_stable();
        cluster.get_node_mut(node).state = state;
        cluster.assert_no_slot_moves(100 * SECOND);
        let status = cluster.get_status();
        assert_eq!(
            (&*status.condition, status.compute_nodes[0].state),
            ("healthy", NodeState::Drained)
        );

        if is_requested {
            cluster.planner.request_rebalance();
        }
        cluster.run_for(if is_requested { 2 * SECOND } else { 600 * SECOND });
        let nodes = cluster.get_status().compute_nodes;
        assert!(nodes.iter().all(|node| node.slot_count <= SLOT_COUNT / 5 * 6 / 5), "{nodes:#?}");
    }
}

#[test]
fn freeze_stops_returns_and_balancing_but_not_takeovers_or_drains() {
    let (mut cluster, node) = start_with_data();
    set_moves_frozen(&mut cluster, true);
    cluster.get_node_mut(node).state = ProcessState::Killed;
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == 0) < SECOND);
    cluster.restart_compute_node(node);
    let added_nodes = [cluster.add_compute_node("b"), cluster.add_storage_node("b")];
    for slot in [9000, 9001, 9002] {
        cluster
            .slot_loads
            .insert(slot, SlotLoad { slot, operations_per_second: 5000, memory_bytes: 1 });
    }
    cluster.replace_leader();
    cluster.assert_no_slot_moves(200 * SECOND);
    assert!(cluster.get_status().is_stable && cluster.get_status().are_moves_frozen);

    let draining_node = cluster.get_owner(16_000);
    cluster.set_draining(draining_node, true).unwrap();
    assert!(cluster.run_until(|cluster| cluster.count_slots(draining_node) == 0) < SECOND);
    cluster.set_draining(draining_node, false).unwrap();

    set_moves_frozen(&mut cluster, false);
    cluster.run_until_stable();
    assert!(
        [node, draining_node].iter().chain(&added_nodes).all(|&node| cluster.count_slots(node) > 0)
    );
}

#[test]
fn freeze_cancels_pending_return() {
    let (mut cluster, node) = start_with_data();
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(SECOND);
    cluster.is_loading_stalled = true;
    cluster.restart_compute_node(node);
    cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
    set_moves_frozen(&mut cluster, true);
    cluster.run_until_stable();
    cluster.is_loading_stalled = false;
    cluster.assert_no_slot_moves(60 * SECOND);
    assert_eq!(cluster.count_slots(node), 0);
}

#[test]
fn status_names_node_that_refuses_writes_for_memory() {
    let (mut cluster, node) = start_with_data();
    cluster.get_node_mut(node).is_out_of_memory = true;
    cluster.run_for(SECOND);
    let address = &cluster.nodes[&node].address;
    let expected = format!("Compute nodes that refuse writes for lack of memory: {address}.");
    assert_eq!(cluster.get_status().problems, [expected]);
}

#[test]
fn owner_without_controller_session_is_reported_and_not_fenced_by_return() {
    let (mut cluster, node) = start_with_data();
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(3 * SECOND);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).is_partitioned_from_leader = true;
    cluster.restart_compute_node(node);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_owner(0), owner);
    let address = &cluster.nodes[&owner].address;
    let expected = format!("Compute nodes that do not reach the controller leader: {address}.");
    assert_eq!(cluster.get_status().problems, [expected]);
}

#[test]
fn with_lists_of_hot_keys_a_scale_out_and_a_drain_of_a_loading_node_wait_for_the_target() {
    for is_drain in [false, true] {
        let (mut cluster, node) = start_with_hot_key_lists();
        cluster.get_node_mut(node).loading_slot_count = 1;
        match is_drain {
            true => _ = cluster.set_draining(node, true).unwrap(),
            false => _ = double_cluster(&mut cluster),
        }
        let slot_count = cluster.count_slots(node);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.count_slots(node), slot_count);
        assert_handoffs_wait(&cluster);
    }
}

#[test]
fn scale_out_stays_warm_if_a_new_leader_starts_its_handoffs() {
    let (mut cluster, node) = start_with_hot_key_lists();
    let slot_count = cluster.count_slots(node);
    // Each owner then holds several groups of other nodes, and so seems overloaded.
    (0..2).for_each(|_| _ = double_cluster(&mut cluster));
    let is_displaced =
        |(_, placement): &(_, Placement)| placement.preferred_node != placement.assigned_owner.node;
    cluster.run_until(|cluster| cluster.get_topology().slots.ranges().iter().any(is_displaced));
    cluster.replace_leader();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_slots(node), slot_count);
    assert_handoffs_wait(&cluster);
}

#[test]
fn preload_is_not_cancelled_while_its_target_loads_hot_keys() {
    let (mut cluster, _) = start_with_hot_key_lists();
    for node in double_cluster(&mut cluster) {
        cluster.get_node_mut(node).awaited_hot_key_count = 1000;
    }
    cluster.run_for(10 * SECOND);
    assert_handoffs_wait(&cluster);
    let version = cluster.get_topology().version;
    cluster.run_for(700 * SECOND);
    assert_eq!(cluster.get_topology().version, version);
}

#[test]
fn slots_leave_a_cold_owner_without_waiting_for_hot_keys() {
    let (mut cluster, node) = start_with_hot_key_lists();
    cluster.set_draining(node, true).unwrap();
    cluster.run_for(SECOND);
    assert_handoffs_wait(&cluster);
    cluster.get_node_mut(node).is_cold = true;
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == 0) < SECOND);
}

#[test]
fn restart_is_not_safe_while_a_successor_loads_hot_keys() {
    let (mut cluster, node) = start_with_hot_key_lists();
    for count in [0, 1000, 0] {
        cluster.get_node_mut(node).awaited_hot_key_count = count;
        cluster.run_for(SECOND);
        let status = cluster.get_status();
        let expected = (count > 0).then_some("Hot keys that successors are loading: 1000.");
        assert_eq!(status.activities, expected.as_slice());
        assert_eq!(status.is_restart_safe(), count == 0);
    }
}

#[test]
fn restart_is_not_safe_while_a_compute_node_reaches_no_controller() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_owner(0);
    for is_partitioned in [false, true, false] {
        cluster.get_node_mut(node).is_partitioned_from_leader = is_partitioned;
        cluster.run_for(SECOND * 8);
        let status = cluster.get_status();
        assert!(status.is_serving);
        assert_eq!(status.is_restart_safe(), !is_partitioned);
        assert_eq!(
            status.problems.concat().contains("do not reach the controller"),
            is_partitioned
        );
    }
}

#[test]
fn restart_is_not_safe_beside_a_faulty_disk() {
    let faults: [fn(&mut StorageStatus); 3] = [
        |node| node.is_disk_full = true,
        |node| node.has_blocked_io = true,
        |node| node.digest_mismatch_count = 1,
    ];
    let status = MockCluster::start(3, 3).get_status();
    assert!(status.is_restart_safe());
    for inject_fault in faults {
        let mut status = status.clone();
        inject_fault(&mut status.storage_nodes[0]);
        assert!(!status.is_restart_safe(), "{:?}", status.storage_nodes[0]);
    }
}
