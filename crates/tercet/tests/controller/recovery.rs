//! Controllers that fail, lose their disks or are replaced.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tercet_cluster::status::NodeState;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_until};

use crate::support::{
    CounterWorkload, find_controllers, read_status, run_failing_command, wait_for_status,
    wait_until_healthy,
};

pub fn get_database_path(cluster: &Cluster, controller: NodeIndex) -> PathBuf {
    cluster.node(controller).data_dir.as_ref().unwrap().join("controller.redb")
}

/// Commits a change that only the Raft log remembers.
fn drain_compute_node(cluster: &Cluster) {
    cluster.run_command(&[
        "drain",
        &cluster.get_addresses(Role::Compute)[0],
        "--controller-timeout",
        "60s",
    ]);
}

#[track_caller]
fn assert_drain_is_recorded(cluster: &Cluster) {
    let status = wait_for_status(cluster, "a leader sees every compute node", |status| {
        status.is_serving && status.compute_nodes.iter().all(|node| node.state != NodeState::Down)
    });
    assert_eq!(status.compute_nodes[0].state, NodeState::Drained);
}

#[test]
fn takes_over_zone_of_leader_within_ten_seconds() {
    let mut cluster = Cluster::start();
    let workload = CounterWorkload::start(&cluster);
    for (name, inject_fault) in
        [("kill", Cluster::kill as fn(&Cluster, NodeIndex)), ("pause", Cluster::pause)]
    {
        let [leader, ..] = find_controllers(&cluster);
        let zone = cluster.node(leader).zone.clone();
        let nodes = cluster.find_nodes_in_zone(&zone);
        let start_time = Instant::now();
        nodes.iter().for_each(|&node| inject_fault(&cluster, node));
        wait_for_status(&cluster, "the other zones serve every slot", |status| {
            status.is_serving
                && status.compute_nodes.iter().all(|node| node.zone != zone || node.slot_count == 0)
        });
        println!("{name} of the leader's zone: serving after {:.2?}", start_time.elapsed());
        assert!(start_time.elapsed() < Duration::from_secs(10));
        nodes.iter().for_each(|&node| cluster.restart(node));
    }
    workload.finish(&cluster);
}

#[test]
fn serves_without_errors_while_all_controllers_are_down() {
    let mut cluster = Cluster::start();
    let controllers = find_controllers(&cluster);
    let expected_ranges = wait_until_healthy(&cluster).ranges;
    let workload = CounterWorkload::start_with_refusal_limit(&cluster, Duration::ZERO);
    cluster.kill_nodes(&controllers);
    let error = run_failing_command(&cluster, &["status", "--controller-timeout", "3s"]);
    assert!(error.contains("no controller leader answered within 3s"), "{error}");
    controllers.into_iter().for_each(|controller| cluster.restart(controller));
    assert_eq!(wait_until_healthy(&cluster).ranges, expected_ranges);
    assert_eq!(workload.finish(&cluster), [""; 0]);
}

/// Commits an entry on the leader and one follower only, kills every controller, and replaces that
/// follower's file by the result of `damage_file` for an earlier copy. Returns the former leader,
/// the damaged follower and the lagging follower.
fn damage_follower(cluster: &Cluster, damage_file: fn(Vec<u8>) -> Vec<u8>) -> [NodeIndex; 3] {
    let controllers @ [leader, damaged, lagging] = find_controllers(cluster);
    let path = get_database_path(cluster, damaged);
    cluster.pause(damaged);
    let old_contents = fs::read(&path).unwrap();
    cluster.resume(damaged);
    cluster.kill(lagging);
    drain_compute_node(cluster);
    cluster.kill_nodes(&[leader, damaged]);
    fs::write(path, damage_file(old_contents)).unwrap();
    controllers
}

fn check_lost_disk_does_not_vote(damage_file: fn(Vec<u8>) -> Vec<u8>) {
    let mut cluster = Cluster::start();
    let [leader, damaged, lagging] = damage_follower(&cluster, damage_file);
    cluster.restart(damaged);
    cluster.restart(lagging);
    assert_eq!(read_status(&cluster), None, "a leader without the committed entry was elected");

    cluster.restart(leader);
    wait_until_healthy(&cluster);
    cluster.kill(leader);
    assert_drain_is_recorded(&cluster);
}

#[test]
fn empty_disk_does_not_vote_before_catching_up() {
    check_lost_disk_does_not_vote(|_| Vec::new());
}

#[test]
fn corrupt_disk_does_not_vote_before_catching_up() {
    check_lost_disk_does_not_vote(|mut contents| {
        contents[4096..].iter_mut().step_by(7).for_each(|byte| *byte ^= 0x55);
        contents
    });
}

#[test]
fn rolled_back_disk_does_not_vote_while_second_controller_is_down() {
    check_lost_disk_does_not_vote(|old_contents| old_contents);
}

#[test]
fn rolled_back_disk_does_not_vote_after_running_on_another_machine() {
    let mut cluster = Cluster::start();
    let [leader, moved, lagging] = find_controllers(&cluster);
    let descriptors =
        fs::read_dir(format!("/proc/{}/fd", cluster.node(moved).pid)).unwrap().flatten();
    let mut targets = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
    let path = targets.find(|path| path.starts_with("/dev/shm")).unwrap().display().to_string();
    let prefix = path.split('-').take(4).collect::<Vec<_>>().join("-");
    cluster.kill(moved);
    // The second machine starts without these files, and the first one keeps them.
    let mut paths =
        Vec::from_iter(fs::read_dir("/dev/shm").unwrap().flatten().map(|entry| entry.path()));
    paths.retain(|path| path.to_string_lossy().starts_with(&prefix));
    let database_path = get_database_path(&cluster, moved);
    let read_file = |path: &PathBuf| (path.clone(), fs::read(path).unwrap());
    let files = Vec::from_iter(paths.iter().chain([&database_path]).map(read_file));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.restart(moved);
    wait_until_healthy(&cluster);
    // Several intervals of the health checks.
    std::thread::sleep(Duration::from_secs(2));
    cluster.kill(lagging);
    drain_compute_node(&cluster);
    cluster.kill_nodes(&[leader, moved]);

    files.into_iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
    cluster.restart(moved);
    cluster.restart(lagging);
    assert_eq!(read_status(&cluster), None, "a leader without the committed entry was elected");
    cluster.restart(leader);
    assert_drain_is_recorded(&cluster);
}

#[test]
fn trusted_disk_votes_while_second_controller_is_down() {
    let mut cluster = Cluster::start();
    let [_, damaged, lagging] = damage_follower(&cluster, |old_contents| old_contents);
    cluster.restart(damaged);
    cluster.restart(lagging);
    let names = crate::disk_trust::wait_for_disk_names(&cluster, &[damaged]);
    cluster.run_command(&["trust-disks", &names[0]]);
    wait_for_status(&cluster, "a leader is elected", |_| true);
}

#[test]
fn replacement_continues_after_its_command_is_interrupted() {
    let mut cluster = Cluster::start();
    let [.., replaced] = find_controllers(&cluster);
    let old_address = cluster.node(replaced).address.clone();
    let new_address = format!("127.0.0.1:{}", cluster.allocate_port());
    let listener = std::net::TcpListener::bind(&new_address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let arguments =
        ["replace-controller", &old_address, &new_address, "--controller-timeout", "60s"];
    let mut command = cluster.build_command(&arguments).spawn().unwrap();
    wait_until("the leader connects to the learner", DEFAULT_TIMEOUT, || listener.accept().is_ok());
    drop(listener);
    command.kill().unwrap();
    command.wait().unwrap();

    move_controller(&mut cluster, replaced, &new_address);
    wait_for_status(&cluster, "the new controller is one of three", |status| {
        status.controllers.len() == 3
            && status.controllers.iter().any(|node| node.address == new_address)
    });
}

/// Restarts `controller` at `new_address` with an empty disk.
fn move_controller(cluster: &mut Cluster, controller: NodeIndex, new_address: &str) {
    cluster.kill(controller);
    fs::remove_file(get_database_path(cluster, controller)).unwrap();
    let node = cluster.node_mut(controller);
    let old_address = std::mem::replace(&mut node.address, new_address.to_owned());
    node.argv
        .iter_mut()
        .for_each(|argument| *argument = argument.replace(&old_address, new_address));
    cluster.restart(controller);
}

#[test]
fn rolled_back_disk_loses_no_committed_entry() {
    let mut cluster = Cluster::start();
    let controllers = damage_follower(&cluster, |old_contents| old_contents);
    controllers.into_iter().for_each(|controller| cluster.restart(controller));
    wait_until_healthy(&cluster);
    cluster.kill(controllers[0]);
    assert_drain_is_recorded(&cluster);
}

#[test]
fn survives_wiping_each_leader_in_turn() {
    let mut cluster = Cluster::start();
    drain_compute_node(&cluster);
    for controller in find_controllers(&cluster) {
        cluster.kill(controller);
        wait_for_status(&cluster, "the controller is reported down", |status| {
            !status.problems.is_empty()
        });
        fs::remove_file(get_database_path(&cluster, controller)).unwrap();
        cluster.restart(controller);
        wait_until_healthy(&cluster);
    }
    assert_drain_is_recorded(&cluster);
}

#[test]
fn restarts_while_another_controller_is_down() {
    let mut cluster = Cluster::start();
    let [leader, follower, _] = find_controllers(&cluster);
    cluster.kill(follower);
    drain_compute_node(&cluster);
    cluster.restart(leader);
    assert_drain_is_recorded(&cluster);
}

#[test]
fn replaces_controller_from_snapshot() {
    let mut cluster = Cluster::start();
    drain_compute_node(&cluster);
    // Each change is a log entry, and 500 entries cause a snapshot.
    let mut connection = cluster.connect().connect_to_owner("key").unwrap();
    for index in 0..700 {
        assert!(
            connection.call(["ACL", "SETUSER", "reader", "reset", &format!("~{index}")]).is_ok()
        );
    }

    let [replaced, retained, _] = find_controllers(&cluster);
    let old_address = cluster.node(replaced).address.clone();
    let new_address = format!("127.0.0.1:{}", cluster.allocate_port());
    let error = run_failing_command(
        &cluster,
        &["replace-controller", &old_address, &cluster.node(retained).address],
    );
    assert!(error.contains("is already a controller"), "{error}");

    move_controller(&mut cluster, replaced, &new_address);
    cluster.run_command(&[
        "replace-controller",
        &old_address,
        &new_address,
        "--controller-timeout",
        "60s",
    ]);
    assert!(find_controllers(&cluster).contains(&replaced));

    cluster.kill(retained);
    cluster.restart(replaced);
    assert_drain_is_recorded(&cluster);
}

#[test]
fn recovers_from_loss_of_two_disks_with_copies_of_third() {
    let mut cluster = Cluster::start();
    drain_compute_node(&cluster);
    let controllers @ [_, _, survivor] = find_controllers(&cluster);
    cluster.kill_nodes(&controllers);
    for &controller in &controllers[..2] {
        fs::copy(get_database_path(&cluster, survivor), get_database_path(&cluster, controller))
            .unwrap();
    }
    controllers.into_iter().for_each(|controller| cluster.restart(controller));
    assert_drain_is_recorded(&cluster);
}
