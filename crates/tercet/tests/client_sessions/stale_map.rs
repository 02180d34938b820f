//! A node that cannot learn who serves a slot still leads its clients to the owner.

use std::time::{Duration, Instant};

use tercet_bench::testbed::{Fault, TercetCluster, TercetConfig, Testbed};
use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_until};

use crate::support::Client;

/// A key of the first compute node.
const KEY: &str = "b";

/// Returns a cluster whose links can get the faults of `schedule`.
pub fn start_testbed(schedule: &[Fault]) -> TercetCluster {
    let config = TercetConfig {
        builder: Cluster::builder(),
        schedule,
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    };
    TercetCluster::start(&config).unwrap()
}

pub fn parse_fault(kind: &str, peers: &str) -> Fault {
    let slot = hash_slot(KEY.as_bytes());
    format!("{kind}:owner-{slot}/{peers}@0s").parse().unwrap()
}

#[test]
fn deposed_node_without_controllers_redirects() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let owner = targets.nodes[0];
    let [mut subscriber, mut client] =
        [(); 2].map(|()| Client::connect_to_owner(&testbed.cluster, KEY));
    subscriber.call("SSUBSCRIBE b");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let cluster = &testbed.cluster;
    cluster.pause(owner);
    let other = cluster.find_nodes(Role::Compute).into_iter().find(|&index| index != owner);
    Client::connect(&cluster.node(other.unwrap()).address)
        .wait_for_reply("CLUSTER NODES", "master,fail");
    cluster.connect().call_until_success(["SET", KEY, "new"]);
    cluster.resume(owner);
    client.wait_for_reply("GET b", "MOVED");
    subscriber.assert_received("['sunsubscribe', 'b', 0]");
}

#[test]
fn subscription_ends_only_when_the_map_names_another_owner() {
    let fault = parse_fault("delay", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let owner = targets.nodes[0];
    let mut subscriber = Client::connect_to_owner(&testbed.cluster, KEY);
    subscriber.call("HELLO 3");
    subscriber.call("SSUBSCRIBE b");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let cluster = &testbed.cluster;
    let other = cluster.find_nodes(Role::Compute).into_iter().find(|&index| index != owner);
    let mut observer = Client::connect(&cluster.node(other.unwrap()).address);
    cluster.pause(owner);
    observer.wait_for_reply("CLUSTER NODES", "master,fail");
    cluster.connect().call_until_success(["SET", KEY, "new"]);
    // Keeps the slot from returning.
    cluster.run_command(&["drain", "--no-wait", &cluster.node(owner).address]);
    std::thread::sleep(Duration::from_secs(3));
    cluster.resume(owner);
    subscriber.assert_received(">['sunsubscribe', 'b', 0]");
    let own_port = cluster.node(owner).address.rsplit(':').next().unwrap();
    let map = format!("{:?}", subscriber.call("CLUSTER SLOTS"));
    assert!(!map.contains(&format!(", {own_port},")), "{map}");
}

#[test]
fn partition_during_a_handoff_invalidates_caches() {
    let fault: Fault = "partition:zone-a@0s".parse().unwrap();
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let (targets, cluster) = (fault.resolve_targets(&testbed).unwrap(), &testbed.cluster);
    let owner = cluster.find_owner(KEY);
    assert!(targets.nodes.contains(&owner));
    let [mut reader, mut busy_client] = [(); 2].map(|()| Client::connect_to_owner(cluster, KEY));
    reader.call("HELLO 3");
    reader.assert_replies("CLIENT TRACKING ON\nGET b", "+OK | null");
    // A transaction with CONFIG SET cannot be undone, so the handoff holds the next slot meanwhile.
    let is_next_slot = |key: &String| hash_slot(key.as_bytes()) == hash_slot(KEY.as_bytes()) + 1;
    let key = (0_u32..).map(|number| number.to_string()).find(is_next_slot).unwrap();
    let counts = format!("BITCOUNT {key}\n").repeat(10_000);
    busy_client
        .send(&format!("SETBIT {key} 400000000 1\nMULTI\nCONFIG SET timeout 0\n{counts}EXEC"));
    Client::connect_to_owner(cluster, KEY).wait_for_reply("INFO commandstats", "cmdstat_bitcount");
    cluster.run_command(&["drain", "--no-wait", &cluster.node(owner).address]);
    std::thread::sleep(Duration::from_millis(400));
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let start = Instant::now();
    // If the partition preceded the handoff, the connection is closed instead.
    if let Ok(push) = reader.0.receive() {
        assert!(format!("{push:?}").contains("invalidate"), "{push:?}");
    }
    assert!(start.elapsed() < Duration::from_secs(10));
}

/// Applies `stop_node` to the zones that do not have the owner of `k`.
pub fn connect_to_isolated_owner(cluster: &Cluster, stop_node: fn(&Cluster, NodeIndex)) -> Client {
    let owner = cluster.find_owner("k");
    let zones = ["a", "b", "c"].map(|zone| cluster.find_nodes_in_zone(zone));
    let other_zones = zones.iter().filter(|nodes| !nodes.contains(&owner));
    let mut nodes = Vec::from_iter(other_zones.flatten().copied());
    // Otherwise the controllers could record the compute nodes as down.
    nodes.sort_by_key(|&node| {
        [Role::Controller, Role::Compute].map(|role| cluster.node(node).role != role)
    });
    nodes.into_iter().for_each(|node| stop_node(cluster, node));
    wait_until("the owner has closed its connections", DEFAULT_TIMEOUT, || {
        cluster.read_log(owner).contains("no slot has a lease")
    });
    Client::connect(&cluster.node(owner).address)
}

#[test]
fn node_redis_is_sent_to_another_zone_by_a_node_without_leases_and_controllers() {
    let cluster = Cluster::start();
    let mut client =
        connect_to_isolated_owner(&cluster, Cluster::pause).set_library("node-redis", "6");
    // It asks the same node for the map first.
    wait_until("the map is refused after a redirect", DEFAULT_TIMEOUT, || {
        client.wait_for_reply("SET k v", "MOVED");
        client.call("CLUSTER SLOTS").as_error().is_some()
    });
}

#[test]
fn redis_py_is_sent_to_another_zone_by_a_node_without_leases_and_controllers() {
    let cluster = Cluster::start();
    let mut client = connect_to_isolated_owner(&cluster, Cluster::pause);
    for library in ["redis-py", "valkey-py", "GlidePy"] {
        client = client.set_library(library, "1");
        client.wait_for_reply("SET k v", "MOVED");
    }
}

/// Fails if a write of redis-py gets MOVED within `duration`.
fn check_no_redirect(client: Client, duration: Duration) -> Result<(), String> {
    let (mut client, start) = (client.set_library("redis-py", "8"), Instant::now());
    while start.elapsed() < duration {
        let reply = client.call("SET k v");
        match reply.as_error().unwrap() {
            error if error.starts_with("MOVED") => return Err(error.into()),
            error => assert!(error.starts_with("TRYAGAIN"), "{error}"),
        }
    }
    Ok(())
}

#[test]
fn redis_py_gets_no_redirect_after_two_zones_have_crashed() {
    let cluster = Cluster::start();
    let client = connect_to_isolated_owner(&cluster, Cluster::kill);
    check_no_redirect(client, Duration::from_secs(2)).unwrap();
}

#[test]
fn redis_py_gets_no_redirect_while_two_zones_are_silent() {
    let cluster = Cluster::start();
    let client = connect_to_isolated_owner(&cluster, Cluster::pause);
    tercet_testkit::expect_known_failure(check_no_redirect(client, DEFAULT_TIMEOUT));
}

#[test]
fn unnamed_client_is_sent_to_another_zone_by_a_node_without_leases_and_controllers() {
    let cluster = Cluster::start();
    let mut client = connect_to_isolated_owner(&cluster, Cluster::pause);
    std::thread::sleep(Duration::from_secs(1));
    let reply = client.call("SET k v");
    let error = reply.as_error().filter(|error| error.starts_with("CLUSTERDOWN"));
    tercet_testkit::expect_known_failure(error.map_or(Ok(()), |error| Err(error.into())));
}

#[test]
fn cache_is_invalidated_while_its_owner_is_paused() {
    let cluster = Cluster::start();
    let (mut reader, mut other) =
        (Client::connect_to_owner(&cluster, KEY), Client::connect_to_owner(&cluster, "a"));
    reader.call("HELLO 3");
    reader.assert_replies("CLIENT TRACKING ON\nGET b", "+OK | null");
    cluster.pause(cluster.find_owner(KEY));
    other.wait_for_reply("CLUSTER NODES", "master,fail");
    cluster.connect().call_until_success(["SET", KEY, "new"]);
    reader.0.set_timeout(Duration::from_secs(1));
    let outcome = reader.0.receive().map(drop).map_err(|error| format!("no invalidation: {error}"));
    tercet_testkit::expect_known_failure(outcome);
}

#[test]
fn owner_without_controllers_notifies_the_clients_of_slots_that_lack_a_lease() {
    const KEY_COUNT: usize = 64;
    let cluster = Cluster::builder().compute_nodes(1).storage_nodes(6).start();
    let mut client = Client::connect_to_first(&cluster);
    client.call("HELLO 3");
    client.assert_replies("CLIENT TRACKING ON", "+OK");
    (0..KEY_COUNT).for_each(|index| client.wait_for_reply(&format!("GET {index}"), "null"));
    // The other replica sets keep their leases, so the connection stays open.
    let (controllers, storage) =
        (cluster.find_nodes(Role::Controller), cluster.find_nodes(Role::Storage));
    controllers.iter().chain(&storage[..3]).for_each(|&index| cluster.pause(index));
    client.0.set_timeout(Duration::from_secs(15));
    client.assert_received(">['invalidate'...");
}

#[test]
fn node_without_storage_still_gets_messages() {
    let fault = parse_fault("partition", "storage");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let mut publisher = Client::connect_to_owner(&testbed.cluster, "a");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    publisher.wait_for_reply("CLUSTER NODES", "master,fail");
    // The node may close its connections once.
    wait_until("a message arrives", Duration::from_secs(15), || {
        let Client(mut subscriber) =
            Client::connect(&testbed.cluster.node(targets.nodes[0]).address);
        subscriber.set_timeout(Duration::from_secs(2));
        _ = subscriber.try_call(["SUBSCRIBE", "c"]);
        publisher.call("PUBLISH c 1");
        subscriber.receive().is_ok_and(|push| format!("{push:?}").contains("message"))
    });
}

#[test]
fn watch_of_ioredis_survives_a_storage_outage() {
    let cluster = crate::support::start_single_node();
    let [mut client, mut other] =
        [(); 2].map(|()| Client::connect_to_first(&cluster).set_library("ioredis", "6.2.0"));
    client.wait_for_reply("WATCH k", "+OK");
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    other.assert_closed();
    crate::uncommitted_writes::resume_storage(&cluster);
    cluster.connect().call_until_success(["SET", "k", "new"]);
    client.assert_replies("MULTI\nSET k 1\nEXEC", "+OK | +QUEUED | null");
}

#[test]
fn storage_outage_closes_a_connection_only_after_its_watch_has_ended() {
    let cluster = crate::support::start_single_node();
    let [mut client, mut other, mut idle] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    client.wait_for_reply("WATCH k", "+OK");
    other.wait_for_reply("WATCH k", "+OK");
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    idle.assert_closed();
    other.assert_replies("UNWATCH", "+OK");
    other.assert_closed();
    crate::uncommitted_writes::resume_storage(&cluster);
    cluster.connect().call_until_success(["SET", "k", "new"]);
    client.assert_replies("MULTI\nSET k 1\nEXEC", "+OK | +QUEUED | null");
}

#[test]
fn node_without_controllers_stops_redirecting_to_a_crashed_node() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let [mut client, mut observer] =
        [KEY, "c"].map(|key| Client::connect_to_owner(&testbed.cluster, key));
    let failed_node = testbed.cluster.find_owner("a");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    testbed.cluster.kill(failed_node);
    observer.wait_for_reply("CLUSTER NODES", "master,fail");
    let failed_address = &testbed.cluster.node(failed_node).address;
    wait_until("the node learns of the takeover", DEFAULT_TIMEOUT, || {
        client.call("GET a").as_error().is_none_or(|error| !error.ends_with(failed_address))
            && client
                .0
                .read_slot_map()
                .unwrap()
                .iter()
                .all(|owner| owner.address != *failed_address)
    });
}

/// Predis drops each node that closes its connection, and a Celery worker exits on an error reply.
#[test]
fn storage_outage_only_delays_requests() {
    let cluster = crate::support::start_single_node();
    let [mut idle_client, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    writer.wait_for_reply("SET k 1", "+OK");
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    writer.send("SET k 2");
    for client in [&mut writer, &mut idle_client] {
        client.0.set_timeout(DEFAULT_TIMEOUT);
        tercet_testkit::expect_known_failure(match client.0.receive() {
            Ok(reply) => Err(reply.as_error().expect("one zone acknowledged a write").into()),
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(format!("the connection was closed: {error}")),
        });
    }
    crate::uncommitted_writes::resume_storage(&cluster);
    let value = cluster.connect().call_until_success(["INCR", "k"]).as_integer();
    assert!(matches!(value, Some(2..)), "{value:?}");
}

#[test]
fn starting_node_without_controllers_accepts_no_client_that_it_does_not_answer() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.restart(index);
    let node = cluster.node(index);
    wait_until("the node has /health", DEFAULT_TIMEOUT, || {
        node.fetch_path("/health").ends_with("ok\n")
    });
    assert!(node.fetch_path("/ready").ends_with("has not registered with the controllers\n"));
    let error = std::net::TcpStream::connect(&node.address).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);

    for index in cluster.find_nodes(Role::Controller) {
        cluster.restart(index);
    }
    wait_until("the node is ready", DEFAULT_TIMEOUT, || {
        cluster.node(index).fetch_path("/ready").contains("200 OK")
    });
    assert!(cluster.connect().call_until_success(["SET", "k", "1"]).is_ok());
    assert!(cluster.node(index).fetch_path("/metrics").contains("tercet_compute_"));
}

/// redis-py and ioredis 5 subscribe again only once after their connection is closed.
#[test]
fn sharded_subscription_is_accepted_in_a_storage_outage() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    cluster.kill_nodes(&cluster.find_nodes(Role::Storage));
    let address = &cluster.get_addresses(Role::Compute)[0];
    let mut subscriber = Client::connect(address).set_library("redis-py", "8.2.0");
    subscriber.send("SUBSCRIBE news");
    while subscriber.0.receive().is_ok() {}
    let subscribers = [("redis-py", "8.2.0"), ("ioredis", "5.11.1")].map(|(name, version)| {
        let mut subscriber = Client::connect(address).set_library(name, version);
        subscriber.assert_replies("SSUBSCRIBE news", "['ssubscribe', 'news', 1]");
        subscriber
    });
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.restart(index));
    cluster.connect().call_until_success(["SPUBLISH", "news", "recovered"]);
    for mut subscriber in subscribers {
        subscriber.assert_received("['smessage', 'news', 'recovered']");
    }
}
