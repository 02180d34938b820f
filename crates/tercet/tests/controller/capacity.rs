//! Adding, draining and replacing compute and storage nodes under load.

use std::io::Read;
use std::process::Stdio;
use std::time::Duration;

use tercet_cluster::ClusterStatus;
use tercet_cluster::status::NodeState;
use tercet_log::SLOT_COUNT;
use tercet_testkit::{Cluster, Role};

use crate::support::{
    CounterWorkload, find_controllers, run_failing_command, wait_for_status, wait_until_healthy,
};

fn get_compute_slot_counts(status: &ClusterStatus) -> Vec<usize> {
    status.compute_nodes.iter().map(|node| node.slot_count).collect()
}

/// Makes every slot reload its data and commit with the replica in zone `a`.
fn force_recovery_through_zone_a(cluster: &mut Cluster) {
    cluster.kill_nodes(&cluster.find_nodes_in_zone("b"));
    for node in cluster.find_nodes(Role::Compute) {
        cluster.restart(node);
    }
    let mut client = cluster.connect();
    for index in 0..100 {
        assert!(client.call_until_success(["SET", &format!("key:{index}"), "value"]).is_ok());
    }
}

#[test]
fn adds_and_drains_compute_nodes_without_unknown_outcomes() {
    let mut cluster = Cluster::start();
    let workload = CounterWorkload::start_with_refusal_limit(&cluster, Duration::ZERO);
    cluster.add_node(Role::Compute, "c");
    wait_for_status(&cluster, "the added node has its share", |status| {
        status.is_stable
            && status.compute_nodes.iter().filter(|node| node.slot_count > 3000).count() == 4
    });

    let address = &cluster.get_addresses(Role::Compute)[0];
    assert_eq!(
        cluster.run_command(&["drain", address]),
        format!("{address} is drained and can be stopped.\n")
    );
    assert_eq!(get_compute_slot_counts(&wait_until_healthy(&cluster))[0], 0);

    cluster.run_command(&["drain", address, "--cancel"]);
    assert_eq!(cluster.run_command(&["rebalance"]), "The slots are balanced.\n");
    let slot_counts = get_compute_slot_counts(&wait_until_healthy(&cluster));
    assert!(slot_counts.iter().all(|&slot_count| slot_count > 3000), "{slot_counts:?}");
    assert_eq!(workload.finish(&cluster), [""; 0]);
}

#[test]
fn rebalance_waits_while_a_replica_is_down() {
    let mut cluster = Cluster::start();
    let storage_node = cluster.find_nodes(Role::Storage)[0];
    cluster.kill(storage_node);
    wait_for_status(&cluster, "the node is down", |status| {
        status.storage_nodes.iter().any(|node| node.state == NodeState::Down)
    });
    cluster.add_node(Role::Storage, "b");
    wait_for_status(&cluster, "the node is added", |status| status.storage_nodes.len() == 4);
    let mut command = cluster.build_command(&["rebalance"]).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(command.try_wait().unwrap(), None);
    cluster.restart(storage_node);
    assert!(command.wait().unwrap().success());
    let status = wait_until_healthy(&cluster);
    assert!(status.storage_nodes.iter().all(|node| node.slot_count > 7000), "{status:?}");
}

#[test]
fn rebalance_continues_under_a_new_leader() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let collect_slot_counts = |status: &ClusterStatus| {
        let nodes = status.storage_nodes.iter().filter(|node| node.zone == "a");
        Vec::from_iter(nodes.map(|node| node.slot_count))
    };
    let is_balanced = |status: &ClusterStatus| {
        let counts = collect_slot_counts(status);
        counts.iter().all(|count| (count * counts.len()).abs_diff(SLOT_COUNT) <= SLOT_COUNT / 50)
    };
    // Automatic balancing has a higher tolerance.
    let mut status = wait_until_healthy(&cluster);
    while is_balanced(&status) {
        cluster.add_node(Role::Storage, "a");
        let node_count = cluster.find_nodes(Role::Storage).len();
        status = wait_for_status(&cluster, "the node has its share", |status| {
            let nodes = status.storage_nodes.iter();
            status.is_stable && nodes.filter(|node| node.slot_count > 0).count() == node_count
        });
    }
    let storage_node = cluster.find_nodes(Role::Storage)[1];
    let [leader, ..] = find_controllers(&cluster);
    cluster.kill(storage_node);
    wait_for_status(&cluster, "the node is down", |status| {
        status.storage_nodes.iter().any(|node| node.state == NodeState::Down)
    });
    let mut command = cluster.build_command(&["rebalance"]).stderr(Stdio::piped()).spawn().unwrap();
    // It prints its progress once the leader has the request.
    command.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.kill(leader);
    cluster.restart(storage_node);
    assert!(command.wait_with_output().unwrap().status.success());
    let status = wait_for_status(&cluster, "a leader answers", |_| true);
    assert!(is_balanced(&status), "{:?}", collect_slot_counts(&status));
}

#[test]
fn frozen_cluster_takes_slots_over_but_returns_them_only_after_resuming() {
    let mut cluster = Cluster::start();
    let workload = CounterWorkload::start(&cluster);
    let expected = get_compute_slot_counts(&wait_until_healthy(&cluster));
    cluster.run_command(&["freeze-moves"]);
    assert!(run_failing_command(&cluster, &["rebalance"]).contains("moves are frozen"));
    let node = cluster.find_nodes(Role::Compute)[0];
    cluster.kill(node);
    wait_for_status(&cluster, "the slots are taken over", |status| {
        status.is_serving && status.compute_nodes[0].slot_count == 0
    });
    cluster.restart(node);
    assert_eq!(get_compute_slot_counts(&wait_until_healthy(&cluster))[0], 0);
    assert!(cluster.run_command(&["status"]).contains("Moves are frozen"));

    cluster.run_command(&["resume-moves"]);
    assert_eq!(get_compute_slot_counts(&wait_until_healthy(&cluster)), expected);
    workload.finish(&cluster);
}

#[test]
fn refuses_to_drain_last_or_unknown_node() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    for (name, expected_message) in [
        (cluster.get_addresses(Role::Compute)[0].as_str(), "no other compute node"),
        (
            cluster.get_addresses(Role::Storage)[0].as_str(),
            "zone a has no other usable storage node",
        ),
        ("999", "no compute or storage node has the address or ID \"999\""),
    ] {
        let error = run_failing_command(&cluster, &["drain", name]);
        assert!(error.contains(expected_message), "{error}");
    }
    assert_eq!(get_compute_slot_counts(&wait_until_healthy(&cluster)), [SLOT_COUNT]);
}

#[test]
fn adds_and_drains_storage_nodes_without_unknown_outcomes() {
    let mut cluster = Cluster::start();
    let workload = CounterWorkload::start_with_refusal_limit(&cluster, Duration::ZERO);
    let old_nodes = cluster.find_nodes(Role::Storage);
    for zone in ["a", "b", "c"] {
        cluster.add_node(Role::Storage, zone);
    }
    wait_for_status(&cluster, "the added nodes have half of the replicas", |status| {
        status.storage_nodes.iter().map(|node| node.slot_count).eq([SLOT_COUNT / 2; 6])
    });
    for node in old_nodes {
        cluster.run_command(&["drain", &cluster.node(node).address]);
        cluster.kill(node);
    }
    assert_eq!(workload.finish(&cluster), [""; 0]);

    // Only copies made by learners are left.
    let read_counters = |cluster: &Cluster| {
        let mut client = cluster.connect();
        Vec::from_iter(
            (0..64).map(|index| client.call_until_success(["GET", &format!("counter:{index}")])),
        )
    };
    let expected = read_counters(&cluster);
    cluster.find_nodes(Role::Compute).into_iter().for_each(|node| cluster.restart(node));
    assert_eq!(read_counters(&cluster), expected);
}

#[test]
fn replaces_storage_node_that_stays_down() {
    let mut cluster =
        Cluster::builder().storage_nodes(9).env("TERCET_STORAGE_REPLACEMENT_DELAY", "2s").start();
    let workload = CounterWorkload::start(&cluster);
    cluster.kill(cluster.find_nodes(Role::Storage)[0]);
    wait_for_status(&cluster, "the other nodes of the zone share the replicas", |status| {
        let slot_counts = status.storage_nodes[..3].iter().map(|node| node.slot_count);
        slot_counts.eq([0, SLOT_COUNT / 2, SLOT_COUNT / 2])
            && status.slot_counts.under_replicated == 0
    });
    force_recovery_through_zone_a(&mut cluster);
    workload.finish(&cluster);
}

#[test]
fn replaces_wiped_disk_although_owner_fails() {
    let mut cluster = Cluster::start();
    let workload = CounterWorkload::start(&cluster);
    let old_id = wait_until_healthy(&cluster).storage_nodes[0].id;
    let node = cluster.find_nodes(Role::Storage)[0];
    cluster.kill(node);
    std::fs::remove_dir_all(cluster.node(node).data_dir.as_ref().unwrap()).unwrap();
    cluster.restart(node);
    wait_for_status(&cluster, "the empty disk registers", |status| {
        status.storage_nodes.iter().any(|node| node.zone == "a" && node.id != old_id)
    });
    cluster.kill(cluster.find_nodes(Role::Compute)[2]);
    wait_for_status(&cluster, "the old disk is removed", |status| {
        status.is_stable && status.storage_nodes.iter().all(|node| node.id != old_id)
    });
    force_recovery_through_zone_a(&mut cluster);
    workload.finish(&cluster);
}
