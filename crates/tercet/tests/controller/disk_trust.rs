//! A loss of power after which one machine stays down.

use std::fs;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_for_value};

use crate::support::{run_failing_command, wait_for_status, wait_until_healthy};

/// Kills every node, and erases what they keep in the machine's memory.
fn cut_power(cluster: &Cluster) {
    let descriptors = (cluster.nodes().iter())
        .flat_map(|node| fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().flatten());
    let mut paths =
        Vec::from_iter(descriptors.filter_map(|entry| fs::read_link(entry.path()).ok()));
    paths.retain(|path| path.starts_with("/dev/shm"));
    cluster.kill_nodes(&Vec::from_iter(0..cluster.nodes().len()));
    paths.iter().for_each(|path| _ = fs::remove_file(path));
}

/// Returns the names in the command that `tercet status` prints, once they are those of `nodes`.
#[track_caller]
pub fn wait_for_disk_names(cluster: &Cluster, nodes: &[NodeIndex]) -> Vec<String> {
    wait_for_value("the status names the disks", DEFAULT_TIMEOUT, || {
        let mut status = cluster.build_command(&["status", "--controller-timeout", "1s"]);
        let output = status.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let names = text.split_once("`tercet trust-disks ")?.1.split_once('`')?.0.split(' ');
        let addresses = names.clone().filter_map(|name| Some(name.split_once('/')?.0));
        let expected = nodes.iter().map(|&node| cluster.node(node).address.as_str());
        addresses.eq(expected).then(|| names.map(str::to_owned).collect())
    })
}

#[test]
fn command_of_the_status_restores_service_and_trusts_no_later_process() {
    let mut cluster = Cluster::start();
    wait_until_healthy(&cluster);
    cluster.connect().call_until_success(["SET", "key", "value"]);
    cut_power(&cluster);
    for zone in ["a", "b"] {
        cluster.find_nodes_in_zone(zone).into_iter().for_each(|node| cluster.restart(node));
    }
    for role in [Role::Controller, Role::Storage] {
        let nodes = &cluster.find_nodes(role)[..2];
        let old_names = wait_for_disk_names(&cluster, nodes);
        // The operator could have restored the disk meanwhile.
        cluster.restart(nodes[0]);
        let names = wait_for_value("the disk has a new name", DEFAULT_TIMEOUT, || {
            Some(wait_for_disk_names(&cluster, nodes)).filter(|names| names[0] != old_names[0])
        });
        let error = run_failing_command(&cluster, &["trust-disks", &old_names[0]]);
        assert!(error.contains("has another boot ID"), "{error}");
        assert_eq!(wait_for_disk_names(&cluster, nodes), names);

        let output = cluster.run_command(&["trust-disks", &names[0], &names[1]]);
        assert_eq!(output, format!("{} is trusted.\n{} is trusted.\n", names[0], names[1]));
    }
    assert_eq!(cluster.connect().call_until_success(["GET", "key"]), "value".into());
}

#[test]
fn status_reports_no_copy_while_the_slots_wait_for_trust() {
    let builder = Cluster::builder().compute_nodes(1).storage_nodes(6);
    let mut cluster = builder.env("TERCET_STORAGE_REPLACEMENT_DELAY", "5s").start();
    wait_until_healthy(&cluster);
    cut_power(&cluster);
    let lost_node = cluster.find_nodes(Role::Storage)[5];
    let nodes = (0..cluster.nodes().len()).filter(|&node| node != lost_node);
    nodes.for_each(|node| cluster.restart(node));
    let status = wait_for_status(&cluster, "the replacement starts", |status| {
        status.slot_counts.in_replica_change > 0
    });
    let activities = status.activities.join(" ");
    assert!(!activities.contains("being copied"), "{activities}");
    assert!(activities.contains("waiting for an owner before a copy"), "{activities}");
}

#[test]
fn reboot_beside_a_down_node_needs_no_operator() {
    let mut cluster = Cluster::start();
    wait_until_healthy(&cluster);
    cut_power(&cluster);
    for zone in ["a", "b"] {
        cluster.find_nodes_in_zone(zone).into_iter().for_each(|node| cluster.restart(node));
    }
    let outcome = wait_for_value("the status has a verdict", DEFAULT_TIMEOUT, || {
        let mut status = cluster.build_command(&["status", "--controller-timeout", "1s"]);
        let output = status.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        match text.contains("`tercet trust-disks ") {
            true => Some(Err(text)),
            false => {
                cluster.connect().try_call(["SET", "key", "value"]).ok()?.is_ok().then_some(Ok(()))
            }
        }
    });
    tercet_testkit::expect_known_failure(outcome);
}
