//! How clients learn of read replicas.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, ListedReplica, NodeIndex, Role, Value, wait_until,
};

use crate::support::Client;

/// Above the latency at which a replica is unlisted, and far below that of a takeover.
const READ_DELAY: Duration = Duration::from_millis(50);
/// Longer than a stopping node waits for the clients of its own slots.
const STALE_MAP_DURATION: Duration = Duration::from_secs(10);

/// The port of `follower` for the key "a".
fn find_replica(cluster: &Cluster, follower: NodeIndex) -> ListedReplica {
    let node = cluster.node(follower);
    let replicas = Connection::open(&node.address).unwrap().list_replicas("a");
    replicas.into_iter().find(|replica| replica.zone == node.zone).unwrap()
}

#[test]
fn each_follower_port_identifies_its_primary_and_its_zone() {
    // Zone a has two nodes, so the others follow three primaries each.
    let cluster = Cluster::builder().compute_nodes(4).read_replicas().start();
    cluster.wait_for_read_replicas();
    let mut addresses = Vec::new();
    for primary_address in cluster.get_addresses(Role::Compute) {
        let mut primary = Client::connect(&primary_address);
        let primary_id = primary.call_for_text("CLUSTER MYID");
        let reply = primary.call(&format!("CLUSTER REPLICAS {primary_id}"));
        let mut zones = Vec::new();
        for line in reply.as_array().unwrap() {
            let line = str::from_utf8(line.as_bytes().unwrap()).unwrap();
            let (id, address) = line.split_once('@').unwrap().0.split_once(' ').unwrap();
            let mut replica = Client::connect(address);
            assert_eq!(replica.call_for_text("CLUSTER MYID"), id);
            assert_eq!(replica.call_for_text("CLUSTER MYSHARDID"), primary_id);
            let nodes = replica.call_for_text("CLUSTER NODES");
            assert_eq!(nodes.matches("myself").count(), 1);
            assert!(nodes.contains(&line.replace(" slave ", " myself,slave ")), "{nodes}");
            let port = primary_address.rsplit_once(':').unwrap().1;
            replica.assert_replies("ROLE", &format!("['slave', '127.0.0.1', {port}, ..."));
            let info = replica.call_for_text("INFO");
            assert!(info.contains(&format!("master_port:{port}\r\n")), "{info}");
            let hello = replica.call("HELLO 3");
            let zone = hello.get_field("availability_zone").and_then(Value::as_bytes).unwrap();
            let zone = str::from_utf8(zone).unwrap().to_owned();
            assert!(info.contains(&format!("availability_zone:{zone}\r\n")), "{info}");
            zones.push(zone);
            assert!(!addresses.contains(&address.to_owned()), "{address} has two primaries");
            addresses.push(address.to_owned());
        }
        zones.sort();
        assert_eq!(zones, ["a", "b", "c"]);
    }
    assert!(cluster.run_command(&["status"]).contains("All read replicas are listed."));
}

#[test]
fn silent_follower_is_unlisted_with_its_takeover_and_listed_again_in_its_port_range() {
    let mut cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    let (owner, follower) = (cluster.find_owner("a"), cluster.find_owner("b"));
    let follower_zone = cluster.node(follower).zone.clone();
    let mut client = Connection::open(&cluster.node(owner).address).unwrap();
    let find_follower = |client: &mut Connection| {
        client.list_replicas("a").into_iter().find(|replica| replica.zone == follower_zone)
    };
    let original_map = client.read_slot_map().unwrap();
    cluster.pause(follower);
    wait_until("the takeover", DEFAULT_TIMEOUT, || client.read_slot_map().unwrap() != original_map);
    assert_eq!(find_follower(&mut client), None);

    cluster.kill(follower);
    let ports = [(); 2].map(|()| cluster.allocate_port());
    cluster.node_mut(follower).set_flag("--follower-ports", format!("{}-{}", ports[0], ports[1]));
    cluster.restart(follower);
    cluster.wait_for_read_replicas();
    let address = find_follower(&mut client).unwrap().address;
    assert!(ports.iter().any(|port| address.ends_with(&format!(":{port}"))), "{address}");
}

#[test]
fn free_port_stays_the_same_when_an_isolated_node_listens_again() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    let address = cluster.find_follower_address("a");
    let peers = [Role::Storage, Role::Controller].map(|role| cluster.find_nodes(role)).concat();
    peers.iter().for_each(|&index| cluster.pause(index));
    wait_until("the port closes", DEFAULT_TIMEOUT, || Connection::open(&address).is_err());
    peers.iter().for_each(|&index| cluster.resume(index));
    wait_until("the port opens", DEFAULT_TIMEOUT, || Connection::open(&address).is_ok());
}

#[test]
fn storage_outage_closes_only_the_follower_connections_that_read() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    let [mut reader, mut idle_client] =
        [(); 2].map(|()| Client::connect(&cluster.find_follower_address("a")));
    idle_client.assert_replies("READONLY", "+OK");
    reader.call("GET a");
    let storage_nodes = &cluster.find_nodes(Role::Storage)[..2];
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    reader.assert_closed();
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
    idle_client.wait_for_reply("PING", "PONG");
}

#[test]
fn slow_follower_is_unlisted_and_redirects_its_clients() {
    // On a loaded machine, a pause can last long enough for a takeover.
    Cluster::builder().read_replicas().retry_until("a slow node stays up", |cluster| {
        cluster.wait_for_read_replicas();
        let (owner, follower) = (cluster.node(cluster.find_owner("a")), cluster.find_owner("b"));
        let mut writer = Connection::open(&owner.address).unwrap();
        let replica = find_replica(&cluster, follower);
        let mut reader = Client::connect(&replica.address);
        wait_until("the follower redirects", DEFAULT_TIMEOUT, || {
            cluster.pause(follower);
            reader.send("GET a");
            writer.call(["SET", "a", "1"]);
            std::thread::sleep(READ_DELAY);
            cluster.resume(follower);
            std::thread::sleep(READ_DELAY);
            reader.receive().as_error().is_some_and(|error| error.starts_with("MOVED"))
        });
        wait_until("the owner unlists it", DEFAULT_TIMEOUT, || {
            !writer.list_replicas("a").contains(&replica)
        });
        let controllers = cluster.find_nodes(Role::Controller);
        !controllers.into_iter().any(|index| cluster.read_log(index).contains("is_down: true"))
    });
}

#[test]
fn stopping_follower_waits_for_a_reader_that_keeps_its_map() {
    // On a loaded machine, the reads can pause for so long that the node takes them for ended.
    Cluster::builder().read_replicas().retry_until("the follower keeps redirecting", |cluster| {
        cluster.wait_for_read_replicas();
        let follower = cluster.find_owner("b");
        let mut reader = Connection::open(&find_replica(&cluster, follower).address).unwrap();
        let reads = std::thread::spawn(move || {
            let start_time = Instant::now();
            while start_time.elapsed() < STALE_MAP_DURATION {
                reader.try_call(["GET", "a"])?;
                std::thread::sleep(READ_DELAY);
            }
            std::io::Result::Ok(())
        });
        cluster.terminate(follower);
        reads.join().unwrap().is_ok()
    });
}

/// Continues a SCAN for at most `call_count` calls. Returns the cursor.
fn scan_keys(
    connection: &mut Connection,
    mut cursor: String,
    call_count: usize,
    keys: &mut BTreeSet<String>,
) -> String {
    for _ in 0..call_count {
        let reply = connection.call(["SCAN", &cursor, "COUNT", "10"]);
        let Some([next_cursor, page]) = reply.as_array() else { panic!("SCAN replied {reply:?}") };
        keys.extend(page.as_array().unwrap().iter().map(|key| key.as_str().unwrap().to_owned()));
        cursor = next_cursor.as_str().unwrap().to_owned();
        if cursor == "0" {
            break;
        }
    }
    cursor
}

/// One follower has no port for the added node, and must not give it that of the drained one.
#[test]
fn scan_through_a_follower_is_complete_while_its_primary_is_replaced() {
    let mut cluster = Cluster::builder().read_replicas().added_nodes(2).start();
    let (primary, follower) = (cluster.find_owner("a"), cluster.find_owner("b"));
    let (ports, argv) =
        ([(); 2].map(|()| cluster.allocate_port()), cluster.node(follower).argv.clone());
    cluster.node_mut(follower).set_flag("--follower-ports", format!("{}-{}", ports[0], ports[1]));
    cluster.kill(follower);
    cluster.restart(follower);
    // An added node copies these.
    cluster.node_mut(follower).argv = argv;
    let (address, zone) =
        (cluster.node(primary).address.clone(), cluster.node(primary).zone.clone());
    let (mut client, mut expected_keys) = (cluster.connect(), BTreeSet::new());
    cluster.wait_for_read_replicas();
    for key in (0..200).map(|index| format!("key{index}")) {
        client.call_until_success(["SET", &key, &key]);
        expected_keys.extend((cluster.find_owner(&key) == primary).then_some(key));
    }
    let mut scanner = Connection::open(&find_replica(&cluster, follower).address).unwrap();
    let (shard_id, mut keys) = (scanner.call(["CLUSTER", "MYSHARDID"]), BTreeSet::new());
    let cursor = scan_keys(&mut scanner, "0".to_owned(), 2, &mut keys);
    assert_ne!(cursor, "0");

    let added_node = cluster.add_node(Role::Compute, &zone);
    let added_address = cluster.node(added_node).address.clone();
    wait_until("the added node has slots", DEFAULT_TIMEOUT, || {
        scanner.read_slot_map().unwrap().iter().any(|owner| owner.address == added_address)
    });
    cluster.run_command(&["drain", "--permanent", &address]);
    let expected_line = format!("{} for {added_address}", cluster.node(follower).address);
    wait_until("only the replica without a port is missing", DEFAULT_TIMEOUT, || {
        let status = cluster.run_command(&["status"]);
        status.contains(&expected_line) && status.matches(" for 127.").count() == 1
    });
    assert!(cluster.read_log(follower).contains("no port of --follower-ports is free"));
    assert_eq!(scanner.call(["CLUSTER", "MYSHARDID"]), shard_id);
    scan_keys(&mut scanner, cursor, usize::MAX, &mut keys);
    assert!(keys.is_superset(&expected_keys), "{:?}", expected_keys.difference(&keys));

    for key in &expected_keys {
        let mut reader = Connection::open(&cluster.find_follower_address(key)).unwrap();
        assert_eq!(reader.call(["GET", key]), key.as_str().into());
    }
}
