//! Processes that outlive their cluster, and meet its replacement at the same addresses.

use std::fs;
use std::time::{Duration, Instant};

use tercet_testkit::{
    Cluster, DEFAULT_TIMEOUT, NodeIndex, Proxy, Role, wait_for_value, wait_until,
};

use crate::support::{find_controllers, wait_for_status, wait_until_healthy};

/// Starts `nodes` as a new cluster with empty disks.
fn rebuild_cluster(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    cluster.kill_nodes(nodes);
    for &node in nodes {
        if let Some(directory) = &cluster.node(node).data_dir {
            fs::remove_dir_all(directory).unwrap();
        }
        cluster.restart(node);
    }
    wait_until_healthy(cluster);
}

#[test]
fn storage_refuses_old_compute_node_and_old_backup_exits() {
    let mut cluster = Cluster::start();
    let nodes = Vec::from_iter(0..cluster.nodes().len());
    let old_node = cluster.add_node(Role::Compute, "a");
    let location = cluster.directory().join("backups").display().to_string();
    let mut command = cluster.build_command(&["backup", &location, "--continuous"]);
    let pid = cluster.processes_mut().spawn(&mut command, "backup");
    wait_for_status(&cluster, "the node has slots and the backup runs", |status| {
        status.backup.is_some()
            && status.compute_nodes.iter().filter(|node| node.slot_count > 0).count() == 4
    });

    rebuild_cluster(&mut cluster, &nodes);
    let processes = cluster.processes_mut();
    let status =
        wait_for_value("the backup exits", DEFAULT_TIMEOUT, || processes.get_exit_status(pid));
    let log = processes.read_log("backup");
    assert!(status.code() == Some(1) && log.contains("was replaced"), "{status}: {log}");
    let refusal = format!("refused a connection from {:?}", cluster.node(old_node).address);
    let storage_nodes = cluster.find_nodes(Role::Storage);
    wait_until("a storage node refuses the old node", DEFAULT_TIMEOUT, || {
        storage_nodes.iter().any(|&node| cluster.read_log(node).contains(&refusal))
    });
    assert!(cluster.node(old_node).is_running());
}

#[test]
fn controller_with_disk_of_previous_cluster_does_not_join() {
    let mut cluster = Cluster::start();
    let [controller, ..] = find_controllers(&cluster);
    let path = cluster.node(controller).data_dir.as_ref().unwrap().join("controller.redb");
    cluster.pause(controller);
    let old_contents = fs::read(&path).unwrap();
    let nodes = Vec::from_iter(0..cluster.nodes().len());
    rebuild_cluster(&mut cluster, &nodes);
    let expected_id = wait_until_healthy(&cluster).cluster_id;

    cluster.kill(controller);
    let problem = format!("Controllers down: {}.", cluster.node(controller).address);
    fs::write(&path, old_contents).unwrap();
    cluster.restart(controller);
    let start_time = Instant::now();
    let status = wait_for_status(&cluster, "the old controller stays excluded", |status| {
        start_time.elapsed() > Duration::from_secs(4) && status.problems.contains(&problem)
    });
    assert_eq!(status.cluster_id, expected_id);
    assert!(cluster.node(controller).fetch_path("/ready").contains("has not yet compared its log"));
}

#[test]
fn process_without_a_cluster_id_needs_two_addresses_that_lead_to_the_same_controllers() {
    let mut cluster = Cluster::start();
    let [leader, follower, _] = find_controllers(&cluster);
    let aliases = [(); 3].map(|()| format!("127.0.0.1:{}", cluster.allocate_port()));
    let is_answered = || {
        let mut command = cluster.build_command(&["status", "--controller-timeout", "3s"]);
        command.env("TERCET_CONTROLLERS", aliases.join(",")).output().unwrap().status.success()
    };
    // As after an outdated DNS answer, one address of another cluster leads here.
    let first_proxy = Proxy::start(&aliases[0], f64::INFINITY);
    for controller in [leader, follower] {
        first_proxy.set_target(&cluster.node(controller).address);
        assert!(!is_answered());
    }
    let second_proxy = Proxy::start(&aliases[1], f64::INFINITY);
    second_proxy.set_target(&cluster.node(leader).address);
    wait_until("two aliases are accepted", DEFAULT_TIMEOUT, is_answered);
}
