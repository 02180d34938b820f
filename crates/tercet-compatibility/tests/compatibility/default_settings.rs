//! Clients without timeouts or periodic reloads follow slots to another node.

use std::fs::File;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_for_value, wait_until};

use crate::build_script_command;

/// The limit in promise P5.
const MAX_UNAVAILABILITY: Duration = Duration::from_secs(10);

#[test]
fn clients_leave_a_silent_node() {
    let mut cluster = Cluster::start();
    let (fault_file, port) = (cluster.directory().join("fault"), cluster.port().to_string());
    let [healthy_key, silent_key] = ["a", "b"];
    assert_ne!(cluster.find_owner(healthy_key), cluster.find_owner(silent_key));
    let programs = ["ioredis", "node-redis"].map(|name| {
        let mut command = build_script_command("nodejs/silent_node.js");
        command.arg(name).arg(&fault_file).args([&port, healthy_key, silent_key]);
        let pid = cluster.processes_mut().spawn(&mut command, name);
        wait_until(&format!("{name} is ready"), DEFAULT_TIMEOUT, || {
            cluster.processes_mut().read_log(name).contains("ready")
        });
        (name, pid)
    });
    cluster.pause(cluster.find_owner(silent_key));
    File::create(fault_file).unwrap();
    for (name, pid) in programs {
        let status = wait_for_value(&format!("{name} writes again"), MAX_UNAVAILABILITY, || {
            cluster.processes_mut().get_exit_status(pid)
        });
        assert!(status.success(), "{name} failed with {status}");
    }
}

#[test]
fn redis_py_keeps_a_shard_subscription_whose_slot_moves() {
    let mut cluster = Cluster::start();
    let mut command = build_script_command("python/subscription.py");
    command.args([&cluster.port().to_string(), "channel"]);
    cluster.processes_mut().spawn(&mut command, "subscriber");
    let mut publisher = cluster.connect();
    let mut wait_for_delivery = |cluster: &mut Cluster, message: &str| {
        wait_until(&format!("{message:?} is delivered"), MAX_UNAVAILABILITY, || {
            let mut connection = publisher.connect_to_owner("channel").unwrap();
            connection.call(["SPUBLISH", "channel", message]);
            publisher.refresh_slot_map().unwrap();
            cluster.processes_mut().read_log("subscriber").contains(message)
        });
    };
    wait_for_delivery(&mut cluster, "before the drain");
    cluster.run_command(&["drain", &cluster.node(cluster.find_owner("channel")).address]);
    wait_for_delivery(&mut cluster, "after the drain");
}
