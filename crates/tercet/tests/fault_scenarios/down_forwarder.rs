//! A node that the controllers have marked down, and that still forwards its clients' writes.

use std::io;
use std::time::{Duration, Instant};

use tercet_bench::testbed::{FaultKind, FaultTargets, TercetCluster, TercetConfig, Testbed};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, wait_until};

/// Well above the retry window of GLIDE.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(4);

fn connect_as(address: &str, library: &str) -> io::Result<Connection> {
    let mut connection = Connection::open(address)?;
    connection.try_call(["CLIENT", "SETINFO", "LIB-NAME", library])?;
    Ok(connection)
}

/// Jedis cannot follow a redirect in a pipeline, so the node forwards it.
fn send_pipeline(address: &str) -> io::Result<()> {
    let mut connection = connect_as(address, "jedis")?;
    connection.send_raw(b"INCR a\r\nINCR a\r\n")?;
    (0..2).try_for_each(|_| connection.receive().map(drop))
}

#[test]
fn writes_that_a_down_node_forwards_do_not_renew_the_retry_window() {
    let mut testbed = TercetCluster::start(&TercetConfig {
        builder: Cluster::builder(),
        schedule: &["partition:compute-0@0s".parse().unwrap()],
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    })
    .unwrap();
    let cluster = &testbed.cluster;
    let [owner, forwarder] = ["a", "b"].map(|key| cluster.node(cluster.find_owner(key)).clone());
    let mut direct_client = connect_as(&owner.address, "GlidePy").unwrap();
    // The proxy does not carry the links between compute nodes.
    let (nodes, peers) =
        (0..cluster.nodes().len()).partition(|&index| cluster.node(index).zone == forwarder.zone);
    testbed.inject_fault(FaultKind::Partition, &FaultTargets { nodes, peers }).unwrap();
    wait_until("the takeover", DEFAULT_TIMEOUT, || {
        direct_client
            .read_slot_map()
            .unwrap()
            .iter()
            .all(|range| range.address != forwarder.address)
    });

    let start_time = Instant::now();
    while start_time.elapsed() < 5 * MAX_REFUSAL_DURATION {
        // A node that has lost its slots closes connections at first.
        _ = send_pipeline(&forwarder.address);
        let (elapsed, reply) = (start_time.elapsed(), direct_client.call(["INCR", "a"]));
        let is_refused = reply.as_error().is_some_and(|error| error.contains("just recovered"));
        assert!(
            !is_refused || elapsed <= MAX_REFUSAL_DURATION,
            "the owner still refuses writes after {elapsed:?}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}
