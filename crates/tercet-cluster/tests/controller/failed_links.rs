//! Links that fail between single compute and storage nodes.

use tercet_log::{NodeId, SLOT_COUNT, SlotRange};

use crate::mock_cluster::{MockCluster, ProcessState, SECOND};

fn list_links(cluster: &MockCluster) -> Vec<(NodeId, NodeId)> {
    let topology = cluster.get_topology();
    let list_node_links = |&node| topology.storage_nodes.keys().map(move |&other| (node, other));
    topology.compute_nodes.keys().flat_map(list_node_links).collect()
}

#[test]
fn serves_after_any_one_or_two_failed_links_and_then_moves_nothing() {
    for (compute_node_count, is_replica_down) in [(3, false), (3, true), (4, true), (6, true)] {
        let links = list_links(&MockCluster::start(compute_node_count, 6));
        for (index, &first) in links.iter().enumerate() {
            for &second in &links[index..] {
                println!("{compute_node_count} nodes, {is_replica_down}, {first:?}, {second:?}");
                let mut cluster = MockCluster::start(compute_node_count, 6);
                if is_replica_down {
                    let replica = cluster.get_placement(0).replicas[0];
                    cluster.get_node_mut(replica).state = ProcessState::Killed;
                }
                let start_version = cluster.get_topology().version;
                cluster.failed_links = vec![first, second];
                cluster.run_for(9 * SECOND);
                assert!(cluster.get_status().is_serving);
                cluster.assert_no_slot_moves(15 * SECOND);
                assert!(cluster.get_topology().version - start_version <= 12);
            }
        }
    }
}

#[test]
fn claim_that_needs_three_promises_goes_to_node_that_reaches_all_replicas() {
    let mut cluster = MockCluster::start(6, 3);
    let (owner, replica) = (cluster.get_owner(0), cluster.get_placement(0).replicas[0]);
    let successors = cluster.get_topology().compute_nodes[&owner].successors.clone();
    cluster.failed_links = successors.into_iter().chain([owner]).map(|id| (id, replica)).collect();
    cluster.required_promise_count = 3;
    cluster.restart_compute_node(owner);
    assert!(cluster.run_until(|cluster| cluster.get_status().is_serving) < 3 * SECOND);

    let unserved_second_count = (0..120).filter(|_| {
        cluster.run_for(SECOND);
        !cluster.get_status().is_serving
    });
    assert!(unserved_second_count.count() <= 6);
}

#[test]
fn replaces_owner_that_renews_but_cannot_commit_unless_all_owners_stall() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    cluster.nodes.values_mut().for_each(|node| node.stalled_slots = vec![SlotRange::ALL]);
    cluster.assert_no_slot_moves(20 * SECOND);
    assert_eq!(cluster.get_status().condition, "unavailable");

    cluster.nodes.iter_mut().for_each(|(&id, node)| node.stalled_slots.retain(|_| id == owner));
    assert!(cluster.run_until(|cluster| cluster.count_slots(owner) == 0) < 4 * SECOND);
    cluster.assert_no_slot_moves(8 * SECOND);
}

#[test]
fn replaces_stalled_owner_only_if_a_claim_counts_the_restarted_replica() {
    let mut cluster = MockCluster::start(3, 3);
    let (owner, [restarted, killed, _]) = (cluster.get_owner(0), cluster.get_placement(0).replicas);
    cluster.get_node_mut(restarted).stale_slot_count = 100;
    cluster.get_node_mut(killed).state = ProcessState::Killed;
    cluster.get_node_mut(owner).stalled_slots = vec![SlotRange::ALL];
    cluster.assert_no_slot_moves(20 * SECOND);
    cluster.get_node_mut(restarted).proven_slot_count = 100;
    assert!(cluster.run_until(|cluster| cluster.count_slots(owner) == 0) < 4 * SECOND);
}

#[test]
fn replaces_stalled_owner_whose_reports_are_intermittent() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).stalled_slots = vec![SlotRange::ALL];
    for is_partitioned in [false, true, false] {
        cluster.get_node_mut(owner).is_partitioned_from_leader = is_partitioned;
        cluster.run_for(if is_partitioned { 2 * SECOND } else { SECOND });
    }
    assert_eq!(cluster.count_slots(owner), 0);
}

#[test]
fn replaces_stalled_owner_although_reports_of_all_other_nodes_are_intermittent() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).stalled_slots = vec![SlotRange::ALL];
    for is_partitioned in [true, false].repeat(3) {
        for &id in cluster.get_topology().compute_nodes.keys().filter(|&&id| id != owner) {
            cluster.get_node_mut(id).is_partitioned_from_leader = is_partitioned;
        }
        cluster.run_for(if is_partitioned { 3 * SECOND } else { SECOND });
    }
    assert_eq!(cluster.count_slots(owner), 0);
}

#[test]
fn replaces_stalled_owner_although_reports_of_its_replicas_are_intermittent() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).stalled_slots = vec![SlotRange::ALL];
    for is_partitioned in [false, true].repeat(4) {
        for &id in &cluster.get_placement(0).replicas[..2] {
            cluster.get_node_mut(id).is_partitioned_from_leader = is_partitioned;
        }
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.count_slots(owner), 0);
}

#[test]
fn stall_that_other_nodes_have_shared_does_not_count_against_the_last_owner_to_recover() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).stalled_slots = vec![SlotRange::ALL];
    cluster.run_for(SECOND);
    cluster.nodes.values_mut().for_each(|node| node.stalled_slots = vec![SlotRange::ALL]);
    cluster.run_for(10 * SECOND);
    cluster.nodes.iter_mut().for_each(|(&id, node)| node.stalled_slots.retain(|_| id == owner));
    cluster.assert_no_slot_moves(2 * SECOND);
}

#[test]
fn brief_report_does_not_make_slots_idle_or_cold() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.add_data();
    cluster.slot_loads.get_mut(&0).unwrap().operations_per_second = 1;
    cluster.run_for(SECOND);
    let owner = cluster.get_owner(0);
    cluster.get_node_mut(owner).sends_brief_reports = true;
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().hot_slots.len(), 1);

    cluster.replace_leader();
    cluster.set_draining(owner, true).unwrap();
    cluster.run_until(|cluster| cluster.get_placement(0).handoff.is_some());
    assert_eq!(cluster.get_placement(0).handoff.unwrap().preload_timeout, None);
}

#[test]
fn status_counts_slots_whose_claims_keep_failing_as_unavailable() {
    let mut cluster = MockCluster::start(3, 3);
    let owner = cluster.get_owner(0);
    let expected = cluster.count_slots(owner);
    cluster.nodes.values_mut().for_each(|node| node.withholds_promises = true);
    cluster.get_node_mut(owner).state = ProcessState::Killed;
    cluster.run_for(3 * SECOND);
    for _ in 0..100 {
        cluster.run_for(SECOND / 2);
        let status = cluster.get_status();
        assert_eq!(status.slot_counts.without_owner, expected);
        assert_eq!(status.condition, "partly unavailable");
    }
}

#[test]
fn switch_waits_until_owner_reaches_retained_replicas_and_learner() {
    for is_learner_unreachable in [false, true] {
        let mut cluster = MockCluster::start(3, 3);
        let original = cluster.get_placement(0);
        let learner = cluster.add_storage_node("c");
        let unreachable_node = if is_learner_unreachable { learner } else { original.replicas[1] };
        cluster.failed_links = vec![(cluster.get_owner(0), unreachable_node)];
        cluster.set_draining(original.replicas[2], true).unwrap();
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.get_placement(0).assigned_owner, original.assigned_owner);

        cluster.failed_links.clear();
        cluster.run_until_stable();
        assert_eq!(cluster.count_slots(learner), SLOT_COUNT);
    }
}

#[test]
fn status_counts_only_replicas_that_get_writes() {
    let mut cluster = MockCluster::start(3, 3);
    let (owner, replicas) = (cluster.get_owner(0), cluster.get_placement(0).replicas);
    cluster.failed_links = vec![(owner, replicas[0])];
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().slot_counts.under_replicated, cluster.count_slots(owner));

    replicas[..2].iter().for_each(|&node| cluster.get_node_mut(node).is_disk_stalled = true);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().slot_counts.without_quorum, SLOT_COUNT);
}

#[test]
fn stalled_node_gets_no_slots_of_another_although_they_have_other_replicas() {
    let mut cluster = MockCluster::start(6, 18);
    let first = cluster.get_owner(0);
    let second = cluster.get_topology().compute_nodes[&first].successors[0];
    for node in [second, first] {
        let slots = cluster
            .get_topology()
            .slots
            .project(|placement| (placement.assigned_owner.node == node).then_some(()));
        cluster.get_node_mut(node).stalled_slots = slots.iter().map(|&(range, _)| range).collect();
        cluster.run_for(SECOND);
    }
    cluster.run_until(|cluster| cluster.count_slots(first) == 0);
    assert_eq!(cluster.count_slots(second), 0);
}
