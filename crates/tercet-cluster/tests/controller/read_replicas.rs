use std::collections::BTreeSet;

use tercet_cluster::planner::{Planner, PlannerConfig};
use tercet_cluster::{ClientCommand, READ_REPLICAS_VERSION};
use tercet_log::{NodeId, SLOT_COUNT, SlotRange};

use crate::mock_cluster::{MILLISECOND, MockCluster, ProcessState, SECOND};

fn replace_leader(cluster: &mut MockCluster, has_read_replicas: bool) {
    let config = PlannerConfig { has_read_replicas, ..Default::default() };
    cluster.planner = Planner::new(config, cluster.now);
}

fn start_cluster(node_count: usize) -> MockCluster {
    let mut cluster = MockCluster::start(node_count, 6);
    cluster.execute_command(ClientCommand::RaiseClusterVersion(READ_REPLICAS_VERSION)).unwrap();
    replace_leader(&mut cluster, true);
    cluster.run_for(SECOND);
    cluster
}

fn list_primaries(cluster: &MockCluster, node: NodeId) -> Vec<NodeId> {
    let replicas = cluster.get_topology().list_read_replicas(node);
    replicas.iter().map(|replica| replica.primary).collect()
}

/// Each listed replica must follow all slots of its primary.
fn count_slots_with_a_node_in_each_zone(cluster: &MockCluster) -> usize {
    let topology = cluster.get_topology();
    let get_owner = |slot| topology.get_advertised_node(slot).unwrap();
    let mut zones =
        Vec::from_iter(SlotRange::ALL.iter().map(|slot| BTreeSet::from([&get_owner(slot).1.zone])));
    for (&id, node) in &topology.compute_nodes {
        let (primaries, ranges) = (list_primaries(cluster, id), topology.list_followed_ranges(id));
        for slot in SlotRange::ALL.iter().filter(|&slot| primaries.contains(&get_owner(slot).0)) {
            assert!(ranges.iter().any(|range| range.contains(slot)), "slot {slot}, node {id}");
            assert!(zones[usize::from(slot)].insert(&node.zone));
        }
    }
    zones.iter().filter(|zones| zones.len() == 3).count()
}

#[test]
fn every_slot_has_a_node_in_each_zone_again_after_a_failure_and_a_scale_out() {
    for node_count in [3, 4, 8] {
        let mut cluster = start_cluster(node_count);
        assert_eq!(count_slots_with_a_node_in_each_zone(&cluster), SLOT_COUNT);
        let node = cluster.get_owner(0);
        cluster.get_node_mut(node).state = ProcessState::Paused;
        cluster.run_until(|cluster| cluster.get_owner(0) != node);
        assert_eq!(list_primaries(&cluster, node), [], "the takeover's topology unlists it");
        cluster.run_for(SECOND);
        assert!(count_slots_with_a_node_in_each_zone(&cluster) < SLOT_COUNT);
        assert!(!cluster.get_status().list_missing_read_replicas().is_empty());

        cluster.restart_compute_node(node);
        assert_eq!(list_primaries(&cluster, node), [], "the new process has other ports");
        cluster.add_compute_node("b");
        cluster.run_until_stable();
        cluster.run_for(SECOND);
        assert_eq!(count_slots_with_a_node_in_each_zone(&cluster), SLOT_COUNT);
        assert!(cluster.get_status().list_missing_read_replicas().is_empty());
    }
}

#[test]
fn replica_is_listed_only_once_it_is_warm() {
    let mut cluster = start_cluster(3);
    let node = cluster.get_owner(0);
    cluster.restart_compute_node(node);
    cluster.get_node_mut(node).awaited_hot_key_count = 1;
    cluster.run_for(5 * SECOND);
    assert_eq!(list_primaries(&cluster, node), []);
    cluster.get_node_mut(node).awaited_hot_key_count = 0;
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(list_primaries(&cluster, node).len(), 2);
}

#[test]
fn slow_replica_is_unlisted_for_a_while_unless_its_primary_is_saturated() {
    let mut cluster = start_cluster(3);
    let node = cluster.get_owner(0);
    let primaries = list_primaries(&cluster, node);
    cluster.get_node_mut(primaries[0]).is_saturated = true;
    cluster.get_node_mut(node).are_replica_reads_slow = true;
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(list_primaries(&cluster, node), primaries[..1]);

    cluster.get_node_mut(node).are_replica_reads_slow = false;
    let delay = cluster.run_until(|cluster| list_primaries(cluster, node) == primaries);
    assert!((8 * SECOND..10 * SECOND).contains(&delay), "{delay:?}");
}

#[test]
fn listing_needs_the_cluster_version_and_the_leaders_flag() {
    let mut cluster = MockCluster::start(3, 3);
    replace_leader(&mut cluster, true);
    cluster.run_for(SECOND);
    assert!(!cluster.get_topology().has_read_replicas());

    let mut cluster = start_cluster(3);
    let expected = cluster.get_topology();
    replace_leader(&mut cluster, true);
    let commands = cluster.planner.plan_commands(cluster.now, &expected);
    cluster.apply_commands(commands);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_topology().metadata, expected.metadata, "a new leader changes nothing");

    replace_leader(&mut cluster, false);
    cluster.run_for(SECOND);
    assert!(!cluster.get_topology().metadata.keys().any(|key| key.contains("read-replica")));
}
