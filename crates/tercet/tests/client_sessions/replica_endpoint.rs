//! The endpoint that each compute node lists as its replica.

use std::process::Command;

use tercet_testkit::{
    Cluster, DEFAULT_TIMEOUT, PortBlock, ProcessGroup, find_tercet_binary, wait_for_value,
};

use crate::support::Client;

fn find_replica_address<'a>(cluster: &'a Cluster, key: &str) -> &'a str {
    cluster.node(cluster.find_owner(key)).get_flag("--replica-listen").unwrap()
}

#[test]
fn replica_reads_see_every_acknowledged_write() {
    let cluster = Cluster::start();
    let mut primary = Client::connect_to_owner(&cluster, "a");
    let mut replica = Client::connect(find_replica_address(&cluster, "a"));
    replica.assert_replies("READONLY", "+OK");
    for value in 1..=100 {
        primary.assert_replies("INCR a", &value.to_string());
        replica.assert_replies("GET a", &format!("'{value}'"));
    }
    let other_address = &cluster.node(cluster.find_owner("b")).address;
    replica.assert_replies("GET b", &format!("-MOVED 3300 {other_address}"));
}

#[test]
fn replica_is_listed_and_identifies_itself() {
    let cluster = Cluster::start();
    let address = find_replica_address(&cluster, "a");
    let mut primary = Client::connect_to_owner(&cluster, "a");
    let mut replica = Client::connect(address);
    let [primary_id, replica_id] =
        [&mut primary, &mut replica].map(|client| client.call_for_text("CLUSTER MYID"));
    assert_ne!(primary_id, replica_id);
    for command in ["CLUSTER SLOTS", "CLUSTER SHARDS", &format!("CLUSTER REPLICAS {primary_id}")] {
        primary.wait_for_reply(command, &replica_id);
    }
    let nodes = replica.call_for_text("CLUSTER NODES");
    let own_lines = Vec::from_iter(nodes.lines().filter(|line| line.contains("myself")));
    let [own_line] = own_lines[..] else { panic!("{nodes}") };
    assert!(own_line.starts_with(&format!("{replica_id} {address}@")), "{own_line}");
    assert!(own_line.contains(&format!(" myself,slave {primary_id} ")), "{own_line}");
    replica.assert_replies("ROLE", "['slave', '127.0.0.1', ...");
    primary.assert_replies("ROLE", "['master', ...");
    assert!(replica.call_for_text("INFO replication").contains("role:slave\r\n"));
}

#[test]
fn replica_port_beyond_loopback_needs_credentials() {
    let mut processes = ProcessGroup::create();
    let mut command = Command::new(find_tercet_binary());
    let mut ports = PortBlock::reserve(2);
    let [address, controller] = [(); 2].map(|()| format!("127.0.0.1:{}", ports.allocate(1)));
    command.args(["compute", "--zone", "a", "--listen", &address, "--controllers", &controller]);
    let pid = processes.spawn(command.args(["--replica-listen", "0.0.0.0:0"]), "compute");
    let status =
        wait_for_value("the node exits", DEFAULT_TIMEOUT, || processes.get_exit_status(pid));
    let log = processes.read_log("compute");
    assert!(
        !status.success() && log.contains("0.0.0.0:0") && log.contains("needs credentials"),
        "{log}"
    );
}

#[test]
fn each_subscription_is_reported_on_one_port() {
    const QUERIES: &str = "PUBSUB NUMSUB c\nPUBSUB CHANNELS\nPUBSUB NUMPAT";
    let cluster = Cluster::start();
    let [mut subscriber, mut primary] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    let [mut pattern_subscriber, mut replica] =
        [(); 2].map(|()| Client::connect(find_replica_address(&cluster, "a")));
    subscriber.call("SUBSCRIBE c");
    pattern_subscriber.call("PSUBSCRIBE c*");
    primary.assert_replies(QUERIES, "['c', 1] | ['c'] | 0");
    replica.assert_replies(QUERIES, "['c', 0] | [] | 1");
}
