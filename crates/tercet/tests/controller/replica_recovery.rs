//! The loss of two controllers' disks, after the third has missed a move of all replicas of some slots.

use std::fs;

use tercet_cluster::status::NodeState;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_for_value, wait_until};

use crate::recovery::get_database_path;
use crate::support::{find_controllers, run_failing_command, wait_for_status, wait_until_healthy};

const KEY_COUNT: usize = 40;

/// Increments each key, which must then have the value `expected`.
#[track_caller]
fn increment_keys(cluster: &Cluster, expected: i64) {
    let mut client = cluster.connect();
    for key in (0..KEY_COUNT).map(|index| format!("key:{index}")) {
        let value = client.call_until_success(["GET", &key]);
        assert_eq!(value.as_str().map_or(0, |text| text.parse().unwrap()), expected - 1, "{key}");
        client.call_until_success(["SET", &key, &expected.to_string()]);
    }
}

/// The old file with which each controller restarts.
#[derive(Clone, Copy, PartialEq)]
enum FileSource {
    Survivor,
    /// Only the storage nodes can then detect the loss.
    OwnBackup,
}

/// Returns a cluster in which only the controllers run, which have lost `change`, and its first
/// storage nodes. The keys had the value 1 before the change, and have 2.
fn lose_change<T>(
    source: FileSource,
    change: impl FnOnce(&mut Cluster) -> T,
) -> (Cluster, Vec<NodeIndex>, T) {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    increment_keys(&cluster, 1);
    let (controllers, old_nodes) = (find_controllers(&cluster), cluster.find_nodes(Role::Storage));
    // The leader has every committed change.
    cluster.kill(controllers[0]);
    let old_files = controllers.map(|controller| {
        let source = if source == FileSource::Survivor { controllers[0] } else { controller };
        if source != controllers[0] {
            cluster.kill(source);
        }
        let contents = fs::read(get_database_path(&cluster, source)).unwrap();
        (controller, contents)
    });
    if source == FileSource::OwnBackup {
        controllers.into_iter().for_each(|controller| cluster.restart(controller));
    }
    let result = change(&mut cluster);
    increment_keys(&cluster, 2);
    let other_nodes = (0..cluster.nodes().len()).filter(|&node| cluster.node(node).is_running());
    cluster.kill_nodes(&Vec::from_iter(other_nodes));
    for (controller, contents) in old_files {
        fs::write(get_database_path(&cluster, controller), contents).unwrap();
        cluster.restart(controller);
    }
    (cluster, old_nodes, result)
}

/// Also returns the added storage nodes.
fn lose_scale_out(source: FileSource) -> (Cluster, Vec<NodeIndex>, [NodeIndex; 3]) {
    lose_change(source, |cluster| {
        let new_nodes = ["a", "b", "c"].map(|zone| cluster.add_node(Role::Storage, zone));
        wait_for_status(cluster, "half of the slots have moved", |status| {
            status.is_serving
                && status.slot_counts.in_replica_change == 0
                && status.storage_nodes.iter().filter(|node| node.slot_count == 8192).count() == 6
        });
        new_nodes
    })
}

/// Each start of the compute node takes an epoch. The lost changes have taken fewer.
fn pass_lost_epochs(cluster: &mut Cluster) {
    for _ in 0..24 {
        let status = wait_for_status(cluster, "a controller leads", |_| true);
        cluster.restart(cluster.find_nodes(Role::Compute)[0]);
        wait_for_status(cluster, "the slots have a new epoch", |next| {
            next.ranges[0].epoch > status.ranges[0].epoch
        });
    }
}

fn wait_until_recovering(cluster: &Cluster) {
    wait_for_status(cluster, "the recovery has started", |status| {
        status.problems.iter().any(|problem| problem.contains("recover-replicas"))
    });
}

#[test]
fn keys_survive_a_topology_from_before_their_replicas_moved() {
    let (mut cluster, old_nodes, new_nodes) = lose_scale_out(FileSource::OwnBackup);
    for &node in new_nodes.iter().chain(&old_nodes) {
        cluster.accept_data_loss(node);
    }
    cluster.restart(new_nodes[2]);
    wait_until("the node refuses to delete its slots", DEFAULT_TIMEOUT, || {
        cluster.read_log(new_nodes[2]).contains("the controllers have lost changes")
    });
    old_nodes.iter().for_each(|&node| cluster.restart(node));
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    wait_until("the former replicas wait", DEFAULT_TIMEOUT, || {
        old_nodes.iter().all(|&node| cluster.read_log(node).contains("recover-replicas"))
    });

    new_nodes[..2].iter().for_each(|&node| cluster.restart(node));
    cluster.run_command(&[
        "recover-replicas",
        "--storage-node-count=6",
        "--controller-timeout=60s",
    ]);
    increment_keys(&cluster, 3);
    wait_until_healthy(&cluster);
}

/// The first old node takes the place of the first new one, whose records it lacks.
fn recover_without_one_storage_node() -> (Cluster, Vec<NodeIndex>, [NodeIndex; 3]) {
    let (mut cluster, old_nodes, new_nodes) = lose_scale_out(FileSource::Survivor);
    let arguments = ["recover-replicas", "--storage-node-count=5", "--controller-timeout=60s"];
    let mut command = cluster.build_command(&arguments).spawn().unwrap();
    wait_until_recovering(&cluster);
    old_nodes.iter().chain(&new_nodes[1..]).for_each(|&node| cluster.restart(node));
    let exit_status =
        wait_for_value("the command exits", DEFAULT_TIMEOUT, || command.try_wait().unwrap());
    assert!(exit_status.success());
    (cluster, old_nodes, new_nodes)
}

#[test]
fn recovered_replica_is_not_trusted_after_another_restart() {
    let (mut cluster, old_nodes, new_nodes) = recover_without_one_storage_node();
    // The absent node and this one may be the only two with the last write.
    cluster.kill(new_nodes[1]);
    let restarted_nodes = [old_nodes[0], new_nodes[2]];
    restarted_nodes.iter().for_each(|&node| cluster.restart(node));
    let status = wait_for_status(&cluster, "the restarted nodes wait for their peer", |status| {
        let find_node = |index| {
            status.storage_nodes.iter().find(|node| node.address == cluster.node(index).address)
        };
        find_node(new_nodes[1]).is_some_and(|node| node.state == NodeState::Down)
            && (restarted_nodes.iter())
                .all(|&node| find_node(node).is_some_and(|node| node.is_disk_unconfirmed))
    });
    assert!(status.storage_nodes.iter().all(|node| node.boot_id.is_none()), "{status:?}");

    cluster.restart(new_nodes[1]);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    increment_keys(&cluster, 3);
    wait_until_healthy(&cluster);
    let address = cluster.node(new_nodes[2]).address.clone();
    wait_for_status(&cluster, "the node is verified", |status| {
        status.storage_nodes.iter().any(|node| node.address == address && !node.is_disk_unconfirmed)
    });
    cluster.restart(new_nodes[2]);
    wait_for_status(&cluster, "the verified disk can be trusted again", |status| {
        status.storage_nodes.iter().any(|node| node.address == address && node.boot_id.is_some())
    });
}

#[test]
fn keys_survive_new_epochs_before_the_recovery() {
    let (mut cluster, old_nodes, new_nodes) = lose_scale_out(FileSource::OwnBackup);
    let compute_node = cluster.find_nodes(Role::Compute)[0];
    pass_lost_epochs(&mut cluster);
    new_nodes.iter().for_each(|&node| cluster.restart(node));
    wait_for_status(&cluster, "the new nodes follow the old topology", |status| {
        status.storage_nodes.iter().filter(|node| node.disk_total_bytes > 0).count() == 3
    });
    old_nodes.iter().for_each(|&node| cluster.restart(node));
    wait_until_recovering(&cluster);

    cluster.kill(compute_node);
    cluster.kill_nodes(&new_nodes);
    wait_for_status(&cluster, "no node reports", |status| {
        status.compute_nodes.iter().all(|node| node.state == NodeState::Down)
            && status.storage_nodes.iter().all(|node| node.disk_total_bytes == 0)
    });
    new_nodes.iter().for_each(|&node| cluster.restart(node));
    cluster.run_command(&[
        "recover-replicas",
        "--storage-node-count=6",
        "--controller-timeout=60s",
    ]);
    cluster.restart(compute_node);
    increment_keys(&cluster, 3);
}

#[test]
fn replaced_nodes_serve_no_old_value_after_new_epochs() {
    let (mut cluster, old_nodes, ()) = lose_change(FileSource::Survivor, |cluster| {
        for node in cluster.find_nodes(Role::Storage)[..2].to_vec() {
            let (address, zone) =
                (cluster.node(node).address.clone(), cluster.node(node).zone.clone());
            cluster.kill(node);
            let new_node = cluster.add_node(Role::Storage, &zone);
            wait_for_status(cluster, "the new node takes the place of a down one", |status| {
                let has_state = |address: &str, state| {
                    let mut nodes = status.storage_nodes.iter();
                    nodes.any(|node| node.address == address && node.state == state)
                };
                has_state(&address, NodeState::Down)
                    && has_state(&cluster.node(new_node).address, NodeState::Up)
            });
            cluster.run_command(&["drain", &address, "--controller-timeout=60s"]);
        }
    });
    pass_lost_epochs(&mut cluster);
    old_nodes[..2].iter().for_each(|&node| cluster.restart(node));
    let status = wait_for_status(&cluster, "the nodes serve or wait", |status| {
        status.is_serving || status.problems.iter().any(|text| text.contains("recover-replicas"))
    });
    assert!(!status.is_serving, "{status:?}");
    wait_until("the replaced nodes wait", DEFAULT_TIMEOUT, || {
        old_nodes[..2].iter().all(|&node| cluster.read_log(node).contains("recover-replicas"))
    });

    cluster.find_nodes(Role::Storage)[2..].iter().for_each(|&node| cluster.restart(node));
    cluster.run_command(&[
        "recover-replicas",
        "--storage-node-count=5",
        "--controller-timeout=60s",
    ]);
    increment_keys(&cluster, 3);
    // A later leader starts no second recovery.
    cluster.find_nodes(Role::Controller).into_iter().for_each(|node| cluster.restart(node));
    let status = wait_for_status(&cluster, "a controller leads", |_| true);
    assert!(!status.problems.iter().any(|text| text.contains("recover-replicas")), "{status:?}");
}

#[test]
fn recovers_replicas_without_one_storage_node() {
    let (mut cluster, old_nodes, new_nodes) = recover_without_one_storage_node();
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    increment_keys(&cluster, 3);
    wait_until_healthy(&cluster);

    cluster.kill_nodes(&[old_nodes[1], new_nodes[1]]);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    increment_keys(&cluster, 4);
}

#[test]
fn recovery_is_refused_in_a_running_cluster() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    wait_until_healthy(&cluster);
    let arguments = ["recover-replicas", "--storage-node-count=3", "--controller-timeout=60s"];
    let error = run_failing_command(&cluster, &arguments);
    assert!(error.contains("stop all compute and storage nodes"), "{error}");
    wait_until_healthy(&cluster);
}
