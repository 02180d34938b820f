//! Whether a compute node without a quorum accepts connections.

use std::io::ErrorKind::ConnectionRefused;
use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

#[test]
fn node_refuses_connections_while_no_storage_node_or_controller_answers() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let address = &cluster.get_addresses(Role::Compute)[0];
    let peers = [Role::Storage, Role::Controller].map(|role| cluster.find_nodes(role)).concat();
    for _ in 0..2 {
        let mut connection = Connection::open(address).unwrap();
        peers.iter().for_each(|&node| cluster.pause(node));
        wait_until("the node refuses connections", DEFAULT_TIMEOUT, || {
            Connection::open(address).is_err_and(|error| error.kind() == ConnectionRefused)
        });
        wait_until("the open connection is closed", DEFAULT_TIMEOUT, || {
            connection.try_call(["PING"]).is_err()
        });
        peers.iter().for_each(|&node| cluster.resume(node));
        assert!(cluster.connect().call_until_success(["SET", "k", "v"]).is_ok());
    }
}

#[test]
fn node_keeps_answering_clusterdown_with_two_zones_lost() {
    let cluster = Cluster::start();
    let owner = cluster.find_owner("k");
    let zones = ["a", "b", "c"].map(|zone| cluster.find_nodes_in_zone(zone));
    let lost_zones: Vec<_> = zones.iter().filter(|nodes| !nodes.contains(&owner)).collect();
    lost_zones.iter().copied().flatten().for_each(|&node| cluster.pause(node));
    wait_until("the owner has closed its connections", DEFAULT_TIMEOUT, || {
        cluster.read_log(owner).contains("no slot has a lease")
    });

    let deadline = Instant::now() + Duration::from_secs(4);
    while Instant::now() < deadline {
        let reply = Connection::open(&cluster.node(owner).address).unwrap().call(["SET", "k", "v"]);
        assert!(
            reply.as_error().is_some_and(|error| error.starts_with("CLUSTERDOWN")),
            "{reply:?}"
        );
    }
    lost_zones[0].iter().for_each(|&node| cluster.resume(node));
    assert!(cluster.connect().call_until_success(["SET", "k", "v"]).is_ok());
}
