use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_cluster::{ClientCommand, SlotLoad};
use tercet_log::{NodeId, SLOT_COUNT, Slot};
use tercet_testkit::expect_known_failure;

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND, ZONES};

fn collect_successors(cluster: &MockCluster) -> BTreeMap<Slot, NodeId> {
    let ranges = cluster.get_topology().iter_successors();
    ranges.flat_map(|(range, node)| range.iter().map(move |slot| (slot, node))).collect()
}

fn get_max_slot_count(cluster: &MockCluster) -> usize {
    cluster.get_status().compute_nodes.iter().map(|node| node.slot_count).max().unwrap()
}

#[test]
fn gives_slots_to_their_successors_after_any_fault() {
    let faults: [fn(&mut MockCluster, NodeId); 5] = [
        |cluster, node| cluster.get_node_mut(node).state = ProcessState::Killed,
        |cluster, node| _ = cluster.set_draining(node, true).unwrap(),
        |cluster, node| cluster.get_node_mut(node).round_trip = 40 * MILLISECOND,
        |cluster, _| cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused),
        |cluster, _| cluster.iter_zone_mut("a").for_each(|node| node.round_trip = 40 * MILLISECOND),
    ];
    for node_count in [3, 6, 60] {
        for inject_fault in faults {
            let mut cluster = MockCluster::start(node_count, 6);
            cluster.run_for(SECOND);
            let (original, successors) = (cluster.get_topology(), collect_successors(&cluster));
            let node = cluster.get_owner(0);
            inject_fault(&mut cluster, node);
            cluster.run_for(100 * SECOND);

            assert_eq!((cluster.count_slots(node), successors.len()), (0, SLOT_COUNT));
            for (slot, successor) in successors {
                let (old_owner, entry) = original.get_advertised_node(slot).unwrap();
                assert_ne!(cluster.nodes[&successor].zone, entry.zone);
                assert!([old_owner, successor].contains(&cluster.get_owner(slot)), "slot {slot}");
            }
            assert!(get_max_slot_count(&cluster) <= SLOT_COUNT * 3 / 2 / node_count + 2);
            assert_eq!(collect_successors(&cluster).len(), SLOT_COUNT);
        }
    }
}

#[test]
fn returning_node_is_successor_until_original_successors_resume() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.add_data();
    cluster.run_for(SECOND);
    let (expected, node) = (collect_successors(&cluster), cluster.get_owner(0));
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(20 * SECOND);
    cluster.replace_leader();
    cluster.is_loading_stalled = true;
    cluster.restart_compute_node(node);
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_owner(0) != node && collect_successors(&cluster)[&0] == node);

    cluster.is_loading_stalled = false;
    cluster.run_until_stable();
    assert_eq!(collect_successors(&cluster), expected);
}

#[test]
fn substitute_successor_gets_the_slots_while_the_returned_one_is_cold() {
    let mut cluster = MockCluster::start(6, 6);
    let version = tercet_wire::ClusterVersion::MAX;
    cluster.execute_command(ClientCommand::RaiseClusterVersion(version)).unwrap();
    cluster.add_data();
    cluster.run_for(SECOND);
    let (owner, successor) = (cluster.get_owner(0), collect_successors(&cluster)[&0]);
    cluster.get_node_mut(successor).state = ProcessState::Killed;
    cluster.run_for(100 * SECOND);
    let substitute = collect_successors(&cluster)[&0];
    cluster.is_loading_stalled = true;
    cluster.restart_compute_node(successor);
    cluster.get_node_mut(successor).awaited_hot_key_count = 1000;
    cluster.run_for(5 * SECOND);

    cluster.get_node_mut(owner).state = ProcessState::Killed;
    cluster.run_until(|cluster| cluster.get_owner(0) != owner);
    let actual = cluster.get_owner(0);
    assert!([substitute, successor].contains(&actual), "slot 0 went to {actual}");
    expect_known_failure(match actual == substitute {
        true => Ok(()),
        false => Err(format!("slot 0 went to the cold node {actual} instead of {substitute}")),
    });
}

#[test]
fn spreads_groups_when_successor_has_already_taken_one() {
    let mut cluster = MockCluster::start(12, 6);
    let node = cluster.get_owner(0);
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(5 * SECOND);
    cluster.get_node_mut(cluster.get_owner(0)).state = ProcessState::Killed;
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_status().is_serving);
    assert!(get_max_slot_count(&cluster) <= SLOT_COUNT / 8 + 2);
}

#[test]
fn successor_of_two_failed_nodes_gets_the_groups_that_it_holds_as_far_as_its_rate_allows() {
    let zone_pairs = [[0, 3000], [0, 6000], [3000, 6000]];
    for (rate_per_slot, expected_count) in [(100, 2), (500, 1)] {
        for (slots, delay) in zone_pairs.into_iter().zip([0, 0, 1].map(|count| count * SECOND)) {
            let mut cluster = MockCluster::start(6, 6);
            let version = tercet_wire::ClusterVersion::MAX;
            cluster.execute_command(ClientCommand::RaiseClusterVersion(version)).unwrap();
            for slot in (0..SLOT_COUNT as Slot).step_by(64) {
                let load = SlotLoad { slot, operations_per_second: rate_per_slot, memory_bytes: 1 };
                cluster.slot_loads.insert(slot, load);
            }
            cluster.run_for(SECOND);
            let nodes = slots.map(|slot| cluster.get_owner(slot));
            let mut successors = collect_successors(&cluster);
            successors.retain(|&slot, _| nodes.contains(&cluster.get_owner(slot)));
            successors.retain(|_, successor| !nodes.contains(successor));
            for (node, delay) in nodes.into_iter().zip([delay, 2 * SECOND]) {
                cluster.get_node_mut(node).state = ProcessState::Killed;
                cluster.run_for(delay);
            }
            let warm_slots =
                successors.iter().filter(|(slot, id)| cluster.get_owner(**slot) == **id);
            assert_eq!(warm_slots.count() / (SLOT_COUNT / 12), expected_count, "{slots:?}");
            assert!(get_max_slot_count(&cluster) <= SLOT_COUNT * (2 + expected_count) / 12 + 3);
        }
    }
}

#[test]
fn hot_group_goes_to_its_successor_and_stays_while_frozen() {
    let mut cluster = MockCluster::start(6, 6);
    cluster.run_for(SECOND);
    let (node, successor) = (cluster.get_owner(0), collect_successors(&cluster)[&0]);
    cluster.execute_command(ClientCommand::SetMovesFrozen(true)).unwrap();
    cluster
        .slot_loads
        .insert(0, SlotLoad { slot: 0, operations_per_second: 60_000, memory_bytes: 1 });
    cluster
        .slot_loads
        .insert(3000, SlotLoad { slot: 3000, operations_per_second: 30_000, memory_bytes: 1 });
    assert_eq!(cluster.get_owner(3000), successor);
    cluster.run_for(40 * SECOND);
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_owner(0), successor);

    cluster.restart_compute_node(node);
    cluster.assert_no_slot_moves(10 * SECOND);
}

#[test]
fn any_survivor_claims_without_successors() {
    let mut cluster = MockCluster::start(1, 3);
    let nodes = ["a", "a", "a"].map(|zone| cluster.add_compute_node(zone));
    cluster.run_until_stable();
    assert_eq!(collect_successors(&cluster).len(), 0);
    cluster.get_node_mut(nodes[0]).state = ProcessState::Killed;
    assert!(cluster.run_until(|cluster| cluster.count_slots(nodes[0]) == 0) < SECOND);
    assert!(get_max_slot_count(&cluster) < SLOT_COUNT * 3 / 8 * 6 / 5);
}

#[test]
fn successors_stay_balanced_and_mostly_unchanged_as_nodes_join_and_leave() {
    let (mut cluster, mut random) = (MockCluster::start(12, 6), ChaCha8Rng::seed_from_u64(5));
    for _ in 0..60 {
        let previous = cluster.get_topology();
        let nodes =
            Vec::from_iter(previous.compute_nodes.iter().filter(|(_, node)| node.is_active()));
        if nodes.len() > 12 && random.random_bool(0.4) {
            cluster.set_draining(*nodes.choose(&mut random).unwrap().0, true).unwrap();
            cluster.run_until_stable();
            cluster.planner.request_rebalance();
        } else {
            cluster.add_compute_node(ZONES.choose(&mut random).unwrap());
        }
        cluster.run_until_stable();

        let topology = cluster.get_topology();
        let nodes =
            Vec::from_iter(topology.compute_nodes.iter().filter(|(_, node)| node.is_active()));
        let count_nodes = |zone| nodes.iter().filter(|(_, node)| node.zone == zone).count();
        for (&id, node) in nodes.iter().copied() {
            assert_eq!(node.successors.len(), 2);
            for zone in ZONES {
                let predecessors = nodes
                    .iter()
                    .filter(|(_, other)| other.zone == zone && other.successors.contains(&id));
                assert!(
                    predecessors.count() <= count_nodes(zone).div_ceil(count_nodes(&node.zone))
                );
            }
        }
        let changed_nodes = nodes.iter().filter(|(id, node)| {
            previous.compute_nodes.get(id).is_some_and(|old| old.successors != node.successors)
        });
        assert!(changed_nodes.count() <= nodes.len().div_ceil(3));
    }
}
