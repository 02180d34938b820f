//! No error makes a library repeat a write that was executed, or may have been.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

use crate::support::{Client, drain_owner, start_single_node};
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

/// Sends `pipeline` as `library` while two storage nodes are paused, and returns each reply's error
/// code. Repeats that until a write of the pipeline executes before the lease ends.
fn run_without_quorum(cluster: &Cluster, library: (&str, &str), pipeline: &str) -> Vec<String> {
    wait_for_value("an execution within the lease", DEFAULT_TIMEOUT, || {
        for key in ["a", "b"] {
            cluster.connect().call_until_success(["SET", key, "0"]);
        }
        let connect = || Client::connect_to_first(cluster).set_library(library.0, library.1);
        // The library's writes may be refused for a time after the previous outage.
        connect().wait_for_reply("SET b 0", "+OK");
        let mut client = connect();
        for &index in &cluster.find_nodes(Role::Storage)[..2] {
            pause_all_threads(cluster, index);
        }
        client.send(pipeline);
        let codes = Vec::from_iter(pipeline.lines().map(|_| {
            let reply = client.receive();
            reply.as_error().and_then(|error| error.split(' ').next()).unwrap_or("none").to_owned()
        }));
        resume_storage(cluster);
        codes.iter().any(|code| code == "UNKNOWNOUTCOME").then_some(codes)
    })
}

/// go-redis sends all of a node's commands again if the first gets TRYAGAIN or CLUSTERDOWN.
#[test]
fn refused_fetch_refuses_the_whole_pipeline_of_go_redis_and_redisson() {
    let mut cluster = start_single_node();
    let fill = "for n = 1, 20000 do redis.call('ZADD', KEYS[1], n, string.rep('x', 1000) .. n) end";
    cluster.connect().call_until_success(["EVAL", fill, "1", "board"]);
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", "1MB");
    cluster.restart(index);
    for key in ["{board}absent", "count"] {
        cluster.connect().call_until_success(["GET", key]);
    }
    let pipeline = "ZCOUNT board 1 5\nINCR count\nPUBLISH channel x";
    let named_client = Client::connect_to_first(&cluster).set_library("go-redis(,go1.26)", "9.24");
    // Before version 9.1, and with `DisableIdentity`, it sends no name.
    let mut unnamed_client = Client::connect_to_first(&cluster);
    unnamed_client.call("hello 3");
    let mut redisson_client = Client::connect_to_first(&cluster);
    redisson_client.assert_replies("CLIENT SETNAME game\nPING", "+OK | +PONG");
    for mut client in [named_client, unnamed_client, redisson_client] {
        client.assert_replies(pipeline, "-TRYAGAIN... | -TRYAGAIN... | -TRYAGAIN...");
        client.wait_for_reply("EXISTS count", "0");
    }
    let mut other_client = Client::connect_to_first(&cluster).set_library("rueidis", "1.0");
    other_client.assert_replies(pipeline, "-TRYAGAIN... | 1 | 0");
}

#[test]
fn unconfirmed_read_of_go_redis_is_not_retryable_before_a_write_to_another_slot() {
    let cluster = start_single_node();
    let codes = run_without_quorum(&cluster, ("go-redis", "9.24"), "GET a\nINCR b\nGET a");
    assert_eq!(codes, ["UNKNOWNOUTCOME", "UNKNOWNOUTCOME", "CLUSTERDOWN"]);
    let codes = run_without_quorum(&cluster, ("rueidis", "1.0"), "GET a\nINCR b");
    assert_eq!(codes, ["CLUSTERDOWN", "UNKNOWNOUTCOME"]);
}

/// After CLUSTERDOWN, redis-py 8 sends every command that got any error again, and the others their
/// whole pipeline, to all nodes.
#[test]
fn python_libraries_get_clusterdown_only_for_a_transaction() {
    let cluster = start_single_node();
    for library in [("valkey-py", "6.2"), ("redis-py", "6.4"), ("redis-py", "8.2")] {
        let pipeline = "GET a\nINCR b\nEVAL 'return redis.call(\"GET\", KEYS[1])' 1 b";
        let codes = run_without_quorum(&cluster, library, pipeline);
        assert_eq!(codes, ["TRYAGAIN", "UNKNOWNOUTCOME", "TRYAGAIN"], "{library:?}");
    }
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.kill(index));
    let connect = || Client::connect_to_first(&cluster);
    connect().wait_for_reply("GET a", "CLUSTERDOWN");
    wait_for_value("a connection that stays open", DEFAULT_TIMEOUT, || {
        cluster.read_log(cluster.find_nodes(Role::Compute)[0]).find("no slot has a lease")
    });
    let mut client = connect().set_library("valkey-py", "6.2");
    client.assert_replies("SET a 1", "-TRYAGAIN...");
    let mut client = connect().set_library("valkey-py", "6.2");
    client.assert_replies("MULTI\nSET a 1\nEXEC", "+OK | +QUEUED | -CLUSTERDOWN...");
}

#[test]
fn unknown_library_gets_no_redirect_behind_an_executed_write() {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "a").set_library("unknown", "1");
    client.assert_replies("INCR a\nBLPOP {a}list 0", "1");
    drain_owner(&cluster, "a");
    client.assert_received("-UNKNOWNOUTCOME The command was not executed...");
}

/// The write has committed and left the pending replies when the confirmation of the read fails.
#[test]
fn unconfirmed_read_behind_a_committed_write_is_not_retryable_for_redis_rs() {
    let cluster = start_single_node();
    let error = wait_for_value("a read within the lease", DEFAULT_TIMEOUT, || {
        cluster.connect().call_until_success(["SET", "a", "0"]);
        let mut client = Client::connect_to_first(&cluster).set_library("redis-rs", "1.8");
        // The incomplete request shows that the pipeline continues.
        client.0.send_raw(b"INCR a\nGET").unwrap();
        client.assert_received("1");
        for &index in &cluster.find_nodes(Role::Storage)[..2] {
            pause_all_threads(&cluster, index);
        }
        let mut observer = Client::connect_to_first(&cluster);
        let hit_count = observer.read_info_counter("keyspace_hits");
        let reply = client.call(" a");
        resume_storage(&cluster);
        let was_executed =
            Client::connect_to_first(&cluster).read_info_counter("keyspace_hits") > hit_count;
        was_executed.then_some(reply)
    });
    assert!(format!("{error:?}").starts_with("-ERR The command was not executed"), "{error:?}");
}

/// A WATCH cannot be forwarded, so each planned move would fail a compare-and-set otherwise.
#[test]
fn watch_after_a_round_trip_is_redirected_for_redis_rs() {
    let cluster = Cluster::start();
    let [mut client, mut pipelining_client] =
        [(); 2].map(|()| Client::connect_to_owner(&cluster, "a").set_library("redis-rs", "1.8"));
    client.assert_replies("INCR a", "1");
    pipelining_client.assert_replies("INCR a", "2");
    drain_owner(&cluster, "a");
    client.assert_replies("WATCH a", "-MOVED...");
    pipelining_client.assert_replies("INCR a\nWATCH a", "3 | -ERR The command was not executed...");
}

/// Lettuce repeats a redirected command at once, behind those that it has sent meanwhile.
#[test]
fn write_behind_a_self_redirected_read_of_lettuce_6_is_redirected_with_it() {
    let cluster = Cluster::start();
    let (mut client, replies) = wait_for_value("a short gap", DEFAULT_TIMEOUT, || {
        let mut client = Client::connect_to_owner(&cluster, "a").set_library("Lettuce", "6.3.2");
        let start = Instant::now();
        client.send("EXISTS b");
        std::thread::sleep(Duration::from_millis(5));
        client.send("SET b 1");
        let is_gap_short = start.elapsed() < Duration::from_millis(40);
        let replies = [client.receive(), client.receive()];
        // Both are forwarded if they are read together.
        (is_gap_short && replies[0].as_error().is_some()).then_some((client, replies))
    });
    assert_eq!(replies[1], replies[0]);
    client.assert_replies("STRLEN {b}other\nINCR {b}other", "0 | 1");
}

/// These libraries learn of the takeover from the other nodes, and go on writing to the new owner.
#[test]
fn write_that_waited_in_a_paused_owner_is_not_retryable_for_a_notified_library() {
    let cluster = Cluster::start();
    let (index, mut other_client) =
        (cluster.find_owner("a"), Client::connect_to_owner(&cluster, "b"));
    let mut clients = [("ioredis", "6.2.0"), ("SE.Redis", "2.8.58")]
        .map(|(name, version)| Client::connect_to_owner(&cluster, "a").set_library(name, version));
    pause_all_threads(&cluster, index);
    clients.iter_mut().for_each(|client| client.send("SET a old"));
    let address = &cluster.node(index).address;
    wait_until("the slot has a new owner", DEFAULT_TIMEOUT, || {
        other_client.call("EXISTS a").as_error().is_none_or(|error| !error.ends_with(address))
    });
    // The node distrusts its requests for as long again as the pause has lasted.
    std::thread::sleep(Duration::from_secs(1));
    cluster.resume(index);
    for mut client in clients {
        let reply = format!("{:?}", client.receive());
        // The write can also execute before the node finds that its lease has ended.
        assert!(reply.starts_with("-UNKNOWNOUTCOME"), "{reply}");
    }
}

/// Resumes a deposed owner while no replica can report the later epoch. If `drains_new_owners`, each of its
/// former slots is in a handoff by then.
fn check_takeover_in_topology(drains_new_owners: bool) {
    let mut cluster = Cluster::builder().compute_nodes(4).start();
    // The other node of its zone takes none of its slots over.
    let (index, mut new_owners) = (cluster.find_owner("a"), cluster.find_nodes(Role::Compute));
    new_owners.retain(|&other| cluster.node(other).zone != cluster.node(index).zone);
    assert_eq!(new_owners.len(), 2);
    let mut client = Client::connect_to_owner(&cluster, "a").set_library("SE.Redis", "2.8.58");
    let mut former_ranges = client.0.read_slot_map().unwrap();
    former_ranges.retain(|range| range.address == cluster.node(index).address);
    // Without a takeover, no report of the fence enters the paused node's sockets before those close.
    let [controllers, storage_nodes] =
        [Role::Controller, Role::Storage].map(|role| cluster.find_nodes(role));
    controllers.iter().chain([&index]).for_each(|&index| pause_all_threads(&cluster, index));
    client.send("SET a old");
    cluster.kill_nodes(&storage_nodes);
    controllers.into_iter().for_each(|index| cluster.resume(index));
    storage_nodes.iter().for_each(|&index| cluster.restart(index));
    let (_, port) = cluster.node(index).address.rsplit_once(':').unwrap();
    wait_until("all its slots have new owners", DEFAULT_TIMEOUT, || {
        // The node closes its connections while it has no lease.
        let mut other_client = Client::connect(&cluster.node(new_owners[0]).address);
        let Ok(nodes) = other_client.0.try_call(["CLUSTER", "NODES"]) else { return false };
        let nodes = nodes.as_str().unwrap_or_default();
        nodes.lines().any(|line| line.contains(&format!(":{port}@")) && line.ends_with("connected"))
    });
    storage_nodes.into_iter().for_each(|index| pause_all_threads(&cluster, index));
    if drains_new_owners {
        let addresses =
            Vec::from_iter(new_owners.iter().map(|&other| &cluster.node(other).address));
        for address in &addresses {
            cluster.run_command(&["drain", address, "--no-wait"]);
        }
        // The second drain can cancel a handoff of other slots, which cannot restart without storage.
        wait_until("the handoffs begin", DEFAULT_TIMEOUT, || {
            let status: serde_json::Value =
                cluster.run_command(&["status", "--json"]).parse().unwrap();
            status["ranges"].as_array().unwrap().iter().all(|range| {
                let slot = range["first_slot"].as_u64().unwrap() as u16;
                !range["handoff_target"].is_null()
                    || !former_ranges.iter().any(|former| former.slots.contains(&slot))
            })
        });
    }
    cluster.resume(index);
    client.assert_received(
        "-UNKNOWNOUTCOME The command was not executed, because it may have waited...",
    );
}

#[test]
fn owner_that_learns_of_a_takeover_from_the_topology_redirects_no_waiting_write() {
    check_takeover_in_topology(false);
}

#[test]
fn next_handoff_hides_no_takeover_from_the_former_owner() {
    check_takeover_in_topology(true);
}
