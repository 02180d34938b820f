//! Nodes that are started with a wrong identity.

use std::process::Command;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

use crate::support::wait_until_healthy;

/// Starts a node like the first of `role`, on other ports and with `flags`. It must exit with
/// `expected_message`, and leave the cluster unchanged.
#[track_caller]
fn assert_refused(
    cluster: &mut Cluster,
    role: Role,
    flags: &[(&str, &str)],
    expected_message: &str,
) {
    let expected_version = wait_until_healthy(cluster).topology_version;
    let mut node = cluster.node(cluster.find_nodes(role)[0]).clone();
    for flag in node.argv.clone().iter().filter(|argument| argument.ends_with("-listen")) {
        node.set_flag(flag, format!("127.0.0.1:{}", cluster.allocate_port()));
    }
    flags.iter().for_each(|(flag, value)| node.set_flag(flag, value));
    let processes = cluster.processes_mut();
    let pid = processes.spawn(Command::new(&node.argv[0]).args(&node.argv[1..]), "refused");
    let status =
        wait_for_value("the node exits", DEFAULT_TIMEOUT, || processes.get_exit_status(pid));
    let log = processes.read_log("refused");
    assert!(status.code() == Some(1) && log.contains(expected_message), "{status}: {log}");
    assert_eq!(wait_until_healthy(cluster).topology_version, expected_version);
}

#[test]
fn refuses_compute_node_with_used_address_or_unknown_zone() {
    let mut cluster = Cluster::start();
    let address = cluster.get_addresses(Role::Compute).remove(0);
    let message = format!("another running node has the address {address}");
    assert_refused(&mut cluster, Role::Compute, &[("--advertise", &address)], &message);
    let message = "zone A is not one of the three storage zones a, b, c";
    assert_refused(&mut cluster, Role::Compute, &[("--zone", "A")], message);
}

#[test]
fn refuses_storage_node_with_used_address_or_disk() {
    let mut cluster = Cluster::start();
    let original = cluster.find_nodes(Role::Storage)[0];
    let address = cluster.node(original).address.clone();
    let [empty_directory, copied_directory] =
        ["empty", "copied"].map(|name| cluster.directory().join(name).display().to_string());
    let flags = [("--advertise", address.as_str()), ("--data-dir", &empty_directory)];
    let message = format!("another running node has the address {address}");
    assert_refused(&mut cluster, Role::Storage, &flags, &message);

    // An idle node's files do not change during the copy.
    let source = cluster.node(original).data_dir.as_ref().unwrap();
    assert!(
        Command::new("cp").arg("-a").arg(source).arg(&copied_directory).status().unwrap().success()
    );
    let message = format!("{address} is running with a copy of this --data-dir");
    assert_refused(&mut cluster, Role::Storage, &[("--data-dir", &copied_directory)], &message);
}

#[test]
fn controller_exits_if_another_answers_at_its_address() {
    let mut cluster = Cluster::start();
    let address = cluster.get_addresses(Role::Controller).remove(0);
    let directory = cluster.directory().join("empty").display().to_string();
    let flags = [("--advertise", address.as_str()), ("--data-dir", &directory)];
    let message = format!("another running controller has the advertised address {address}");
    assert_refused(&mut cluster, Role::Controller, &flags, &message);
}

#[test]
fn controller_on_tmpfs_needs_the_flag() {
    let mut cluster = Cluster::start();
    let node = cluster.find_nodes(Role::Controller)[0];
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("data");
    cluster.kill(node);
    cluster.node_mut(node).set_flag("--data-dir", path.display());
    cluster.node_mut(node).argv.retain(|argument| argument != "--allow-volatile-data-dir");
    cluster.restart(node);
    wait_until("the controller refuses the directory", DEFAULT_TIMEOUT, || {
        cluster.read_log(node).contains("a reboot would erase acknowledged writes")
    });
    cluster.wait_for_exit(node);
    assert!(!path.exists());

    cluster.node_mut(node).argv.push("--allow-volatile-data-dir".to_owned());
    cluster.restart(node);
    wait_until("the controller is ready", DEFAULT_TIMEOUT, || {
        cluster.node(node).fetch_path("/ready").contains("200 OK")
    });
    assert!(path.join("controller.redb").exists());
}
