//! A rolling upgrade to another build. `cargo xtask upgrade` runs the ignored test.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tercet_controller_client::ControllerClient;
use tercet_net::Network;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, find_tercet_binary, wait_until};
use tercet_wire::ClusterVersion;

use crate::next_release::build_next_release;
use crate::rolling_restart::{CheckedLoad, get_status, restart_zone, start_node};

const OLD_VERSION: u8 = ClusterVersion::MAX.0;
const NEXT_VERSION: u8 = OLD_VERSION + 1;
const CLIENT_NAMES: [&str; 3] = ["first", "second", "third"];

fn build_command(cluster: &Cluster, binary: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(binary);
    let controllers = cluster.get_addresses(Role::Controller).join(",");
    command.args(arguments).env("TERCET_CONTROLLERS", controllers);
    command
}

/// Returns standard output, or standard error after a failure.
fn run_command(cluster: &Cluster, binary: &Path, arguments: &[&str]) -> Result<String, String> {
    let output = build_command(cluster, binary, arguments).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|s| String::from_utf8(s).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

fn install_binary(cluster: &mut Cluster, zones: &[&str], binary: &Path) {
    for zone in zones {
        for node in cluster.find_nodes_in_zone(zone) {
            cluster.node_mut(node).argv[0] = binary.display().to_string();
        }
        restart_zone(cluster, zone);
    }
}

fn collect_pids(cluster: &Cluster, role: Role) -> BTreeSet<u32> {
    cluster.find_nodes(role).into_iter().map(|node| cluster.node(node).pid).collect()
}

/// The values of the new field, which is 0 where a binary has not sent it.
fn read_reported_pids(cluster: &Cluster, next: &Path) -> BTreeSet<u32> {
    let json = run_command(cluster, next, &["status", "--json"]).unwrap();
    let status: serde_json::Value = json.parse().unwrap();
    let nodes = status["compute_nodes"].as_array().unwrap();
    nodes.iter().map(|node| node["pid"].as_u64().unwrap() as u32).collect()
}

/// The processes that have sent the new command, according to the replicated state.
fn read_announced_pids(cluster: &Cluster, next: &Path) -> BTreeSet<u32> {
    let json = run_command(cluster, next, &["status", "--json"]).unwrap();
    serde_json::from_value(json.parse::<serde_json::Value>().unwrap()["announced"].take()).unwrap()
}

/// A controller's database changes its header even when it is only opened.
fn read_storage_files(cluster: &Cluster, node: usize) -> BTreeMap<PathBuf, Vec<u8>> {
    let node = cluster.node(node);
    let directory = node.data_dir.iter().filter(|_| node.role == Role::Storage);
    let paths = directory.flat_map(|path| fs::read_dir(path).unwrap()).map(|e| e.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
#[ignore = "builds a second binary"]
fn rolling_upgrade_and_rollback_give_clients_no_error() {
    let (old, next) = (&find_tercet_binary(), &build_next_release());
    let mut cluster = Cluster::start();
    let loads = CLIENT_NAMES.map(|name| CheckedLoad::start(&cluster, name));
    let finalize = |cluster: &Cluster| run_command(cluster, next, &["finalize-upgrade"]);
    let describe_node = |cluster: &Cluster, role: Role, name: &str| {
        format!("{name} {}, which", cluster.get_addresses(role)[2])
    };
    let backup_directory = cluster.directory().join("backups").display().to_string();
    let backup_arguments = ["backup", "--continuous", &backup_directory];
    let mut backup = build_command(&cluster, old, &backup_arguments);
    let backup_pid = cluster.processes_mut().spawn(&mut backup, "old-backup");
    assert_eq!(read_reported_pids(&cluster, next), [0].into());

    // Upgrade. Every process of the old release prevents the finalization.
    install_binary(&mut cluster, &["a", "b"], next);
    let error = finalize(&cluster).unwrap_err();
    for (role, name) in [
        (Role::Controller, "controller"),
        (Role::Storage, "storage node"),
        (Role::Compute, "compute node"),
    ] {
        assert_contains(&error, &describe_node(&cluster, role, name));
    }
    install_binary(&mut cluster, &["c"], next);
    assert_contains(&finalize(&cluster).unwrap_err(), "backup or admin command on 127.0.0.1");
    assert_contains(
        &run_command(&cluster, old, &["finalize-upgrade"]).unwrap_err(),
        "newer release",
    );
    wait_until("the new field arrives", DEFAULT_TIMEOUT, || {
        read_reported_pids(&cluster, next) == collect_pids(&cluster, Role::Compute)
    });
    assert_eq!(read_announced_pids(&cluster, next), [].into());

    // Roll back, on the disks that the next release has written.
    install_binary(&mut cluster, &["c", "b", "a"], old);
    let status = get_status(&cluster);
    assert_eq!(
        (&status["cluster_version"], status["upgrade"].is_null()),
        (&OLD_VERSION.into(), true)
    );

    // Upgrade again. A node that is down can return with either release.
    install_binary(&mut cluster, &["a", "b", "c"], next);
    assert_eq!(cluster.processes_mut().get_exit_status(backup_pid), None);
    kill_process(Pid::from_raw(backup_pid as i32).unwrap(), Signal::KILL).unwrap();
    let storage_node = cluster.find_nodes(Role::Storage)[2];
    cluster.terminate(storage_node);
    let expected = describe_node(&cluster, Role::Storage, "storage node") + " is not connected";
    assert_contains(&finalize(&cluster).unwrap_err(), &expected);
    start_node(&mut cluster, storage_node);
    wait_until("the status reports that the upgrade can end", DEFAULT_TIMEOUT, || {
        let expected =
            format!("version is {OLD_VERSION}. All nodes support version {NEXT_VERSION}");
        run_command(&cluster, next, &["status"]).unwrap().contains(&expected)
    });
    assert_eq!(read_announced_pids(&cluster, next), [].into());
    let wait_for_metric = |cluster: &Cluster, line| {
        wait_until(line, DEFAULT_TIMEOUT, || {
            cluster.nodes().iter().any(|node| node.fetch_path("/metrics").contains(line))
        });
    };
    wait_for_metric(&cluster, "\ntercet_controller_upgrade_pending 1");
    assert_contains(&finalize(&cluster).unwrap(), &format!("is now {NEXT_VERSION}"));
    wait_for_metric(&cluster, "\ntercet_controller_upgrade_pending 0");
    wait_until("every node sends the new command", DEFAULT_TIMEOUT, || {
        let pids = &collect_pids(&cluster, Role::Compute) | &collect_pids(&cluster, Role::Storage);
        read_announced_pids(&cluster, next).is_superset(&pids)
    });

    // The old binary exits in every role, and the node then starts again with the next.
    let refusal =
        format!("the cluster version is {NEXT_VERSION}, but this binary supports at most");
    assert_contains(&run_command(&cluster, old, &["status"]).unwrap_err(), &refusal);
    assert_contains(&run_command(&cluster, old, &backup_arguments).unwrap_err(), &refusal);
    for node in cluster.find_nodes_in_zone("b") {
        cluster.terminate(node);
        let (files, argv) = (read_storage_files(&cluster, node), cluster.node(node).argv.clone());
        let mut arguments = Vec::from_iter(argv[1..].iter().map(String::as_str));
        assert_contains(&run_command(&cluster, old, &arguments).unwrap_err(), &refusal);
        assert!(read_storage_files(&cluster, node) == files, "the old binary changed a file");
        if let Some(index) = argv.iter().position(|flag| flag == "--data-dir") {
            let empty_directory = cluster.directory().join(format!("empty-{node}"));
            arguments[index] = empty_directory.to_str().unwrap();
            assert_contains(&run_command(&cluster, old, &arguments).unwrap_err(), &refusal);
        }
        start_node(&mut cluster, node);
    }

    // Every count was checked as it was acknowledged. These come from the disks.
    let counts = loads.map(CheckedLoad::stop);
    let nodes = Vec::from_iter(0..cluster.nodes().len());
    cluster.kill_nodes(&nodes);
    let controller = cluster.node(cluster.find_nodes(Role::Controller)[0]);
    let arguments = Vec::from_iter(controller.argv[1..].iter().map(String::as_str));
    assert_contains(&run_command(&cluster, old, &arguments).unwrap_err(), &refusal);
    nodes.iter().for_each(|&node| cluster.restart(node));
    let mut client = cluster.connect();
    for (name, count) in CLIENT_NAMES.into_iter().zip(counts) {
        assert!(count > 10, "{name} made {count} rounds");
        for key in (0..30).map(|index| format!("{name}:{index}")) {
            assert_eq!(
                client.call_until_success(["INCRBY", &key, "0"]),
                Value::Integer(count),
                "{key}"
            );
        }
    }
}

#[test]
fn new_cluster_has_the_highest_version() {
    let cluster = Cluster::start();
    assert_contains(&cluster.run_command(&["status"]), &format!("version is {OLD_VERSION}.\n"));
    assert_contains(&cluster.run_command(&["finalize-upgrade"]), &format!("already {OLD_VERSION}"));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let result = runtime.block_on(async {
        let addresses = cluster.get_addresses(Role::Controller);
        let client = ControllerClient::spawn(Network::default(), addresses);
        let command =
            tercet_cluster::ClientCommand::RaiseClusterVersion(ClusterVersion(NEXT_VERSION));
        client.execute_command(command).await
    });
    let error = result.unwrap_err().to_string();
    cluster.nodes().iter().for_each(|node| assert_contains(&error, &node.address));
    assert_eq!(get_status(&cluster)["cluster_version"], OLD_VERSION);
}
