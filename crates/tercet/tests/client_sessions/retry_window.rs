//! Which writes are refused after a slot has recovered from a failure.
//!
//! The tests assert no duration. A connection that predates a takeover has its first writes refused
//! however late they come, if they are a transaction or several.

use std::time::{Duration, Instant};

use tercet_testkit::{
    Cluster, ClusterClient, DEFAULT_TIMEOUT, NodeIndex, Role, wait_for_value, wait_until,
};

use crate::forwarding::{connect_as, count_forwarded_commands};
use crate::support::{Client, drain_owner};
use crate::uncommitted_writes::resume_storage;

const REFUSED: &str = "-UNKNOWNOUTCOME Slot 15495 has just recovered from a failure...";

/// Connects to each node that does not own `a`.
fn connect_to_others(cluster: &Cluster, library: &str) -> Vec<(NodeIndex, Client)> {
    connect_version_to_others(cluster, library, "6.2.0")
}

fn connect_version_to_others(
    cluster: &Cluster,
    library: &str,
    version: &str,
) -> Vec<(NodeIndex, Client)> {
    let owner = cluster.find_owner("a");
    let others = cluster.find_nodes(Role::Compute).into_iter().filter(|&index| index != owner);
    let connect =
        |index| Client::connect(&cluster.node(index).address).set_library(library, version);
    others.map(|index| (index, connect(index))).collect()
}

/// Returns the client of the node that owns `a`, and that of another.
fn select_clients(cluster: &Cluster, mut clients: Vec<(NodeIndex, Client)>) -> [Client; 2] {
    let get_address = |index| cluster.node(index).address.clone();
    // Each node gets a new map at its own time.
    let owner = wait_for_value("the nodes agree on the new owner", DEFAULT_TIMEOUT, || {
        let find_owner = |&(index, _): &(_, _)| {
            ClusterClient::new(vec![get_address(index)]).find_owner_address("a").ok()
        };
        let owners = Vec::from_iter(clients.iter().map(find_owner));
        let mut indexes = clients.iter().map(|client| client.0);
        indexes.find(|&index| owners.iter().all(|owner| *owner == Some(get_address(index))))
    });
    clients.sort_by_key(|&(index, _)| index != owner);
    let mut clients = clients.into_iter().map(|(_, client)| client);
    [(); 2].map(|()| clients.next().unwrap())
}

fn kill_owner(cluster: &Cluster) {
    let owner = cluster.find_owner("a");
    cluster.kill(owner);
    cluster.connect().call_until_success(["SET", "a", "0"]);
    wait_until("the new owner is advertised", DEFAULT_TIMEOUT, || cluster.find_owner("a") != owner);
}

#[test]
fn only_writes_of_retrying_libraries_for_the_slots_of_a_takeover_are_refused() {
    let cluster = Cluster::start();
    let [scripts, transactions, glide, unaffected @ ..] =
        ["ioredis", "ioredis", "GlidePy", "node-redis", "rueidis", "Lettuce", "unknown"]
            .map(|library| connect_to_others(&cluster, library));
    kill_owner(&cluster);
    for clients in unaffected {
        select_clients(&cluster, clients)[0].assert_replies("INCRBY a 0", "0");
    }
    let [mut client, _] = select_clients(&cluster, scripts);
    let script = "EVAL 'return redis.call(\"INCR\", KEYS[1])' 1 a";
    client.assert_replies(&format!("{script}\n{script}"), &format!("{REFUSED} | {REFUSED}"));
    // BullMQ's workers declare such a key.
    client.assert_replies(
        "EVAL 'return redis.call(\"INCR\", KEYS[1])' 2 {a}:active {a}:stalled",
        "1",
    );
    let [mut client, _] = select_clients(&cluster, transactions);
    client.assert_replies("MULTI\nINCR a\nEXEC", &format!("+OK | +QUEUED | {REFUSED}"));
    client.assert_replies("WATCH a\nMULTI\nINCRBY a 0\nEXEC", "+OK | +OK | +QUEUED | [0]");

    let [mut client, mut other] = select_clients(&cluster, glide);
    let owner = cluster.find_owner("a");
    let own_key = ["b", "c"].into_iter().find(|key| cluster.find_owner(key) == owner).unwrap();
    other.assert_replies("INCR a", "-MOVED...");
    client
        .assert_replies(&format!("INCR a\nGET a\nINCR {own_key}"), &format!("{REFUSED} | '0' | 1"));
    client.wait_for_reply("SET a 5 GET", "\"0\"");
    client.assert_replies("INCR a", "6");
}

#[test]
fn late_writes_of_an_old_connection_are_refused_only_if_they_may_have_been_scattered() {
    let cluster = Cluster::start();
    // After a takeover, one read of version 6 gets a MOVED that names the same node.
    let clients = [(); 4].map(|()| connect_version_to_others(&cluster, "ioredis", "5.11.1"));
    kill_owner(&cluster);
    let [mut reader, mut single, mut burst, mut transaction] = clients.map(|clients| {
        let [client, _] = select_clients(&cluster, clients);
        client
    });
    (0..8).for_each(|_| reader.assert_replies("GET a", "'0'"));
    std::thread::sleep(Duration::from_secs(2));
    wait_until("a new connection's write executes", DEFAULT_TIMEOUT, || {
        let mut client = Client::connect_to_owner(&cluster, "a").set_library("ioredis", "6.2.0");
        client.call("SET a 0").is_ok()
    });
    burst.assert_replies("INCR a\nINCR a", &format!("{REFUSED} | {REFUSED}"));
    transaction.assert_replies("MULTI\nINCR a\nEXEC", &format!("+OK | +QUEUED | {REFUSED}"));
    reader.assert_replies("INCR a\nINCR a", "1 | 2");
    single.assert_replies("INCR a\nGET a", "3 | '3'");
    (4..12).for_each(|count| single.assert_replies("INCR a", &count.to_string()));
    single.assert_replies("INCR a\nINCR a", "12 | 13");
}

/// The former owner may still be forwarding an earlier write of the same client.
#[test]
fn first_write_after_a_handoff_is_held() {
    let cluster = Cluster::start();
    let clients = connect_to_others(&cluster, "SE.Redis");
    let start = Instant::now();
    drain_owner(&cluster, "a");
    cluster.connect().call_until_success(["SET", "a", "0"]);
    let ([mut client, _], send_time) = (select_clients(&cluster, clients), Instant::now());
    client.assert_replies("INCR a", "1");
    // An older handoff needs no hold.
    assert!(send_time.elapsed() >= Duration::from_millis(20) || start.elapsed().as_secs() >= 10);
}

#[test]
fn write_for_a_slot_of_a_takeover_is_not_forwarded_past_the_window() {
    let cluster = Cluster::start();
    let [first, second] = ["ioredis"; 2].map(|library| connect_to_others(&cluster, library));
    kill_owner(&cluster);
    let owner = cluster.find_owner("a");
    let (own_key, remote_key) =
        if cluster.find_owner("b") == owner { ("c", "b") } else { ("b", "c") };
    Client::connect_to_owner(&cluster, own_key)
        .wait_for_reply("GET a", &cluster.node(owner).address);
    // A pipeline for several slots is forwarded otherwise.
    let [_, mut client] = select_clients(&cluster, first);
    client.assert_replies(&format!("INCR a\nINCR {own_key}"), "-MOVED... | 1");
    let [_, mut client] = select_clients(&cluster, second);
    client.assert_replies(&format!("INCR {remote_key}\nINCR a"), "1 | -MOVED...");
    assert_eq!(count_forwarded_commands(cluster.node(cluster.find_owner(own_key))), 1);
}

#[test]
fn first_start_and_planned_moves_refuse_no_write() {
    let cluster = Cluster::builder().compute_nodes(4).start();
    let mut client = Client::connect_to_owner(&cluster, "a").set_library("redis-rs", "1.8.0");
    client.assert_replies("INCR a", "1");
    let clients = connect_to_others(&cluster, "ioredis");
    drain_owner(&cluster, "a");
    select_clients(&cluster, clients)[0].assert_replies("INCR a", "2");
}

fn connect_ioredis_to_owner(cluster: &Cluster) -> Client {
    Client::connect_to_owner(cluster, "a").set_library("ioredis", "5.11.1")
}

/// The first write of a new connection is refused for at least 3 s after a recovery, which follows `start`.
fn assert_open_window(mut client: Client, start: Instant) {
    let reply = client.call("INCR a");
    let is_refused = reply.as_error().is_some_and(|error| error.contains("just recovered"));
    assert!(is_refused || start.elapsed().as_secs() >= 3, "INCR returned {reply:?}");
}

#[test]
fn planned_move_after_a_takeover_refuses_writes_only_until_the_window_ends() {
    let cluster = Cluster::builder().compute_nodes(4).start();
    let (clients, start) = (connect_to_others(&cluster, "ioredis"), Instant::now());
    kill_owner(&cluster);
    drain_owner(&cluster, "a");
    let [mut old_client, _] = select_clients(&cluster, clients);
    assert_open_window(connect_ioredis_to_owner(&cluster), start);
    wait_until("the window ends", DEFAULT_TIMEOUT, || {
        connect_ioredis_to_owner(&cluster).call("SET a 0").is_ok()
    });
    old_client.assert_replies("INCR a\nINCR a", "1 | 2");
}

#[test]
fn window_continues_on_a_restarted_node() {
    let mut cluster = Cluster::start();
    let owner = cluster.find_owner("a");
    kill_owner(&cluster);
    let start = Instant::now();
    cluster.restart(owner);
    wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner("a") == owner);
    assert_open_window(connect_ioredis_to_owner(&cluster), start);
    // A redirect would take a batch that has timed out to a node without a window.
    let reply =
        Client::connect_to_owner(&cluster, "a").set_library("GlidePy", "2.7.0").call("INCR b");
    let is_refused = reply.as_error().is_some_and(|error| error.contains("has recovered"));
    assert!(is_refused || start.elapsed().as_secs() >= 3, "INCR returned {reply:?}");
}

/// The exit resets the connections of ioredis, which then scatters their requests.
#[test]
fn exit_of_a_silent_former_owner_opens_a_window() {
    let cluster = Cluster::start();
    let (owner, clients) =
        (cluster.find_owner("a"), connect_version_to_others(&cluster, "ioredis", "5.11.1"));
    cluster.pause(owner);
    let mut observer = Client::connect(&cluster.node(clients[0].0).address);
    wait_until("the takeover", DEFAULT_TIMEOUT, || {
        let reply = observer.call("GET a");
        reply.as_error().is_none_or(|error| !error.contains(&cluster.node(owner).address))
    });
    let [mut client, _] = select_clients(&cluster, clients);
    client.wait_for_reply("SET a 0", "OK");
    cluster.kill(owner);
    client.wait_for_reply("INCRBY a 0", "has just recovered from a failure");
}

#[test]
fn ioredis_without_a_name_has_a_window() {
    let cluster = Cluster::start();
    let handshakes = [
        "info",
        "hello 3\ninfo",
        "client setname shop\ninfo",
        "client setname ioredis-cluster(refresher)",
    ];
    let clients = handshakes.map(|handshake| {
        let mut clients = Vec::new();
        for index in cluster.find_nodes(Role::Compute) {
            let mut client = Client::connect(&cluster.node(index).address);
            handshake.lines().for_each(|command| assert_eq!(client.call(command).as_error(), None));
            clients.extend((index != cluster.find_owner("a")).then_some((index, client)));
        }
        clients
    });
    kill_owner(&cluster);
    for clients in clients {
        select_clients(&cluster, clients)[0]
            .assert_replies("INCR a\nINCR a", &format!("{REFUSED} | {REFUSED}"));
    }
}

/// Sends `pipeline`, which starts with `INCR a`, to the owner of `node_key` as an outage ends.
fn assert_refusal_after_storage_outage(node_key: &str, pipeline: &str) {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner(node_key)).address;
    cluster.connect().call_until_success(["SET", "a", "0"]);
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    for index in cluster.find_nodes(Role::Compute) {
        wait_until("the node has closed its connections", DEFAULT_TIMEOUT, || {
            cluster.read_log(index).contains("no slot has a lease")
        });
    }
    let mut client = Client::connect(address).set_library("ioredis", "6.2.0");
    client.send(pipeline);
    resume_storage(&cluster);
    let reply = client.receive();
    let code = reply.as_error().and_then(|error| error.split(' ').next());
    assert!(matches!(code, Some("UNKNOWNOUTCOME" | "CLUSTERDOWN")), "INCR returned {reply:?}");
    let mut client = Client::connect_to_owner(&cluster, "a").set_library("ioredis", "6.2.0");
    client.wait_for_reply("SET a 5 GET", "\"0\"");
}

#[test]
fn write_that_awaits_the_end_of_a_storage_outage_is_refused() {
    assert_refusal_after_storage_outage("a", "INCR a");
}

/// Only the owner knows of the outage.
#[test]
fn forwarded_write_that_awaits_the_end_of_a_storage_outage_is_refused() {
    assert_refusal_after_storage_outage("b", "INCR a\nINCR c");
}

#[test]
fn crash_of_a_forwarding_node_opens_a_window_for_the_forwarded_writes() {
    let cluster = Cluster::start();
    let [mut written_client, mut read_client] = ["b", "c"]
        .map(|key| Client::connect_to_owner(&cluster, key).set_library("ioredis", "5.11.1"));
    let forwarder = cluster.find_owner("a");
    connect_as(&cluster, "ioredis", "5.11.1").assert_replies("INCR b\nGET c", "1 | null");
    cluster.kill(forwarder);
    written_client.wait_for_reply("INCRBY b 0", "has just recovered from a failure");
    read_client.assert_replies("INCR c", "1");
    written_client.wait_for_reply("SET b 5 GET", "\"1\"");
}

#[test]
fn crash_just_after_a_handoff_opens_a_window() {
    let cluster = Cluster::start();
    let (source, clients) = (cluster.find_owner("a"), connect_to_others(&cluster, "redis-rs"));
    cluster.run_command(&["drain", &cluster.node(source).address, "--no-wait"]);
    let [mut client, _] = select_clients(&cluster, clients);
    cluster.kill(source);
    client.wait_for_reply("INCRBY a 0", "has just recovered from a failure");
}

#[test]
fn exit_just_after_forwarding_opens_no_window() {
    let cluster = Cluster::start();
    let forwarder = cluster.find_owner("a");
    let mut client = Client::connect_to_owner(&cluster, "b").set_library("redis-rs", "1.8.0");
    let mut forwarded_client = connect_as(&cluster, "ioredis", "5.11.1");
    drain_owner(&cluster, "a");
    forwarded_client.assert_replies("INCR b\nGET c", "1 | null");
    forwarded_client.close();
    cluster.terminate(forwarder);
    client.assert_replies("MULTI\nINCR b\nEXEC", "+OK | +QUEUED | [2]");
}

/// Lettuce keeps the unanswered requests for a failed node until that returns.
#[test]
fn first_writes_of_a_reopened_connection_are_refused_only_after_a_crash() {
    let mut cluster = Cluster::start();
    let index = cluster.find_owner("a");
    let send_writes = |cluster: &mut Cluster, expected: &str| {
        cluster.restart(index);
        let node = cluster.node(index);
        wait_until("the node is ready", DEFAULT_TIMEOUT, || {
            node.fetch_path("/ready").contains("200 OK")
        });
        let mut client = Client::connect(&node.address).set_library("Lettuce", "6.3.2");
        client.assert_replies("GET b\nINCR b\nINCR c", expected);
        client
    };
    cluster.terminate(index);
    send_writes(&mut cluster, "null | 1 | 1");
    cluster.kill(index);
    let refusal = "-UNKNOWNOUTCOME This node has recovered from a failure...";
    send_writes(&mut cluster, &format!("'1' | {refusal} | {refusal}"))
        .wait_for_reply("SET b 5 GET", "\"1\"");
}
