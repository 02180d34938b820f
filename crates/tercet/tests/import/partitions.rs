//! Migrations while a compute node or the tool cannot reach the controllers.

use std::time::Duration;

use rustix::process::Signal;
use tercet_bench::testbed::{Fault, FaultTargets, TercetCluster, TercetConfig, Testbed};
use tercet_cluster::ClusterStatus;
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::standalone_source::start_server;
use crate::support::{LIBRARY, Migration, wait_for_reply};

struct Partition {
    testbed: TercetCluster,
    fault: Fault,
    targets: FaultTargets,
}

impl Partition {
    fn prepare_cluster() -> Self {
        let fault: Fault = "partition:compute-0/controller@0s".parse().unwrap();
        let testbed = TercetCluster::start(&TercetConfig {
            builder: Cluster::builder(),
            schedule: std::slice::from_ref(&fault),
            zone_round_trip: Duration::ZERO,
            is_proxy_busy_polling: false,
            loop_disk_bytes: 0,
            seed: 0,
        })
        .unwrap();
        let mut targets = fault.resolve_targets(&testbed).unwrap();
        // The tools ask the nodes in the order of their random IDs.
        let status: ClusterStatus = serde_json::from_value(testbed.read_status().unwrap()).unwrap();
        let address = &status.compute_nodes.iter().min_by_key(|node| node.id).unwrap().address;
        targets.nodes =
            Vec::from_iter(testbed.get_nodes().iter().position(|node| node.address == *address));
        Self { testbed, fault, targets }
    }

    fn set_active(&mut self, is_active: bool) {
        let apply = if is_active { TercetCluster::inject_fault } else { TercetCluster::end_fault };
        apply(&mut self.testbed, self.fault.kind, &self.targets).unwrap();
    }

    fn connect_to_other_node(&self) -> Connection {
        let mut nodes = self.testbed.cluster.find_nodes(Role::Compute);
        nodes.retain(|index| !self.targets.nodes.contains(index));
        Connection::open(&self.testbed.cluster.node(nodes[0]).address).unwrap()
    }
}

#[test]
fn export_waits_until_every_node_has_the_current_libraries() {
    let mut partition = Partition::prepare_cluster();
    let mut connection = partition.connect_to_other_node();
    partition.set_active(true);
    assert_eq!(connection.call(["FUNCTION", "LOAD", LIBRARY]).as_error(), None);

    let path = partition.testbed.cluster.directory().join("export.rdb");
    let mut command =
        partition.testbed.cluster.build_command(&["export", "--format", "redis", "--rdb"]);
    let mut export = command.arg(&path).spawn().unwrap();
    // Longer than the node tries to fetch the metadata.
    std::thread::sleep(Duration::from_secs(8));
    partition.set_active(false);
    assert!(export.wait().unwrap().success());
    assert!(std::fs::read(path).unwrap().windows(5).any(|bytes| bytes == b"#!lua"));
}

#[test]
fn importer_without_controllers_follows_a_redirect() {
    let (mut cluster, server) = (Cluster::start(), start_server());
    let owner_address = cluster.node(cluster.find_owner("key")).address.clone();
    let (pid, log_name) = Migration::start_import(&mut cluster, &[&server.address()]).detach();
    // The importer's sessions end with the controllers, before it reads the new topology.
    Migration::attach(&mut cluster, pid, &log_name).send_signal(Signal::STOP);
    let controllers = cluster.find_nodes(Role::Controller);
    cluster.kill_nodes(&controllers);
    controllers.iter().for_each(|&index| cluster.restart(index));
    cluster.run_command(&["drain", &owner_address]);
    cluster.kill_nodes(&controllers);
    Migration::attach(&mut cluster, pid, &log_name).send_signal(Signal::CONT);
    server.connect().call(["SET", "key", "value"]);
    wait_for_reply(&mut cluster.connect(), "GET key", "value".into());
}

#[test]
fn cut_over_releases_the_clock_through_the_other_nodes() {
    let (mut partition, server) = (Partition::prepare_cluster(), start_server());
    let mut connection = partition.connect_to_other_node();
    let importer = Migration::start_import(&mut partition.testbed.cluster, &[&server.address()]);
    let (pid, log_name) = importer.detach();
    partition.set_active(true);
    Migration::attach(&mut partition.testbed.cluster, pid, &log_name).send_signal(Signal::USR1);
    wait_until("the clock runs", DEFAULT_TIMEOUT, || {
        let reply = connection.call(["CONFIG", "GET", "import-clock-ms"]);
        reply.get_field("import-clock-ms").unwrap().as_integer() == Some(0)
    });
    partition.set_active(false);
    Migration::attach(&mut partition.testbed.cluster, pid, &log_name)
        .assert_exit(0, "Cut-over complete");
}
