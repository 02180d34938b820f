//! Scripts outlive the node that received them, and no transaction executes without its script.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::support::{Client, start_single_node};

const GRANT: &str = "'return redis.call(\"INCR\", KEYS[1])'";
const GRANT_DIGEST: &str = "f793247de6e1e3c553cd42d39c812df499e679e4";
const ABORT_REPLY: &str = "-EXECABORT Transaction discarded because of: NOSCRIPT...";

/// Debits a balance, and grants an item with the script `digest`.
#[track_caller]
fn assert_purchase(client: &mut Client, digest: &str, expected: &str) {
    client.assert_replies(
        &format!("MULTI\nDECR {{a}}balance\nEVALSHA {digest} 1 {{a}}items\nEXEC"),
        &format!("+OK | +QUEUED | +QUEUED | {expected}"),
    );
}

fn restart_compute_nodes(cluster: &mut Cluster) -> Client {
    let nodes = cluster.find_nodes(Role::Compute);
    cluster.kill_nodes(&nodes);
    nodes.into_iter().for_each(|node| cluster.restart(node));
    cluster.connect().call_until_success(["GET", "a"]);
    Client::connect_to_owner(cluster, "a")
}

#[test]
fn loaded_script_survives_a_restart_until_it_is_flushed() {
    let mut cluster = start_single_node();
    let digest = Client::connect_to_first(&cluster).call_for_text(&format!("SCRIPT LOAD {GRANT}"));
    assert_purchase(&mut restart_compute_nodes(&mut cluster), &digest, "[-1, 1]");
    let mut client = restart_compute_nodes(&mut cluster);
    client.assert_replies(&format!("EVALSHA {digest} 1 {{a}}items\nSCRIPT FLUSH"), "2 | +OK");
    client.assert_replies(&format!("SCRIPT EXISTS {digest}"), "[0]");
    restart_compute_nodes(&mut cluster).assert_replies(&format!("SCRIPT EXISTS {digest}"), "[0]");
}

#[test]
fn evaluated_script_is_known_to_the_next_owner() {
    let cluster = Cluster::start();
    let owner = cluster.find_owner("a");
    Client::connect_to_owner(&cluster, "a")
        .assert_replies(&format!("EVAL {GRANT} 1 {{a}}items"), "1");
    let other = cluster.find_nodes(Role::Compute).into_iter().find(|&node| node != owner).unwrap();
    Client::connect(&cluster.node(other).address)
        .wait_for_reply(&format!("SCRIPT EXISTS {GRANT_DIGEST}"), "[1]");
    cluster.kill(owner);
    cluster.connect().call_until_success(["GET", "a"]);
    assert_purchase(&mut Client::connect_to_owner(&cluster, "a"), GRANT_DIGEST, "[-1, 2]");
}

#[test]
fn transaction_with_an_unknown_script_writes_nothing() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    assert_purchase(&mut client, GRANT_DIGEST, ABORT_REPLY);
    // Without a write, the reply is that of Redis.
    client.assert_replies(
        &format!("MULTI\nGET {{a}}balance\nEVALSHA {GRANT_DIGEST} 1 a\nEXEC"),
        "+OK | +QUEUED | +QUEUED | [null, -NOSCRIPT...",
    );
    for definition in [format!("SCRIPT LOAD {GRANT}"), format!("EVAL {GRANT} 1 a")] {
        client.assert_replies(
            &format!(
                "SCRIPT FLUSH\nMULTI\n{definition}\nEVALSHA {GRANT_DIGEST} 1 {{a}}items\nEXEC"
            ),
            "+OK | +OK | +QUEUED | +QUEUED | [...",
        );
    }
    client.assert_replies("GET {a}items", "'2'");
}

#[test]
fn scripts_work_without_controllers_and_are_stored_when_they_return() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let controllers = cluster.find_nodes(Role::Controller);
    controllers.iter().for_each(|&node| cluster.pause(node));
    let digest = client.call_for_text(&format!("SCRIPT LOAD {GRANT}"));
    let start = Instant::now();
    for index in 0..50 {
        client.call_for_text(&format!("SCRIPT LOAD 'return {index}'"));
        client.assert_replies(&format!("EVAL 'return {index} + 0' 1 a"), &index.to_string());
        client.assert_replies(&format!("EVALSHA {index:040} 1 a"), "-NOSCRIPT...");
    }
    assert!(start.elapsed() < Duration::from_secs(10), "commands waited for the controllers");
    assert_purchase(&mut client, &digest, "[-1, 1]");

    controllers.iter().for_each(|&node| cluster.resume(node));
    let node = cluster.add_node(Role::Compute, "a");
    let address = &cluster.node(node).address;
    wait_until("the new node has the script", DEFAULT_TIMEOUT, || {
        let reply = tercet_testkit::Connection::open(address)
            .and_then(|mut connection| connection.try_call(["SCRIPT", "EXISTS", &digest]));
        reply.is_ok_and(|reply| reply == Value::Array(vec![Value::Integer(1)]))
    });
}

#[test]
fn first_eval_does_not_wait_for_the_controllers() {
    let measure_eval = |_| {
        let cluster = start_single_node();
        let mut client = Client::connect_to_first(&cluster);
        cluster.find_nodes(Role::Controller).into_iter().for_each(|node| cluster.pause(node));
        let start = Instant::now();
        client.assert_replies("EVAL 'return 1' 0", "1");
        start.elapsed()
    };
    assert!((0..5).map(measure_eval).any(|duration| duration < Duration::from_millis(200)));
}

#[test]
fn generated_scripts_displace_neither_loaded_scripts_nor_functions() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let [mut client, mut other] = Client::connect_to_all(&cluster).try_into().ok().unwrap();
    let padding = " ".repeat(10_000);
    for index in 0..2000 {
        let reply = client.0.call(["EVAL", &format!("return {index}{padding}"), "0"]);
        assert_eq!(reply, Value::Integer(index));
    }
    client.call_for_text(&format!("SCRIPT LOAD {GRANT}"));
    // Together with the 1 MiB of generated scripts, these exceed the limit on metadata.
    for index in 0..4 {
        let padding = " ".repeat((4 << 20) - (64 << 10));
        let library = format!(
            "#!lua name=l{index}\nredis.register_function('f{index}', function() end){padding}"
        );
        assert_eq!(
            client.0.call(["FUNCTION", "LOAD", &library]),
            format!("l{index}").as_str().into()
        );
    }
    other.assert_replies(&format!("FCALL f3 0\nSCRIPT EXISTS {GRANT_DIGEST}"), "null | [1]");
}

#[test]
fn forwarded_script_is_known_to_the_rest_of_its_pipeline() {
    let cluster = Cluster::start();
    let mut client = crate::forwarding::connect_as_jedis(&cluster);
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    client.assert_replies(
        &format!("EVAL {GRANT} 1 b\nEVALSHA {GRANT_DIGEST} 1 c\nEVALSHA {GRANT_DIGEST} 1 a"),
        "1 | 1 | 1",
    );
}

#[test]
fn script_survives_a_crash_of_its_node_before_the_controllers_have_it() {
    let mut cluster = start_single_node();
    let controllers = cluster.find_nodes(Role::Controller);
    let mut client = Client::connect_to_first(&cluster);
    cluster.kill_nodes(&controllers);
    client.assert_replies(&format!("EVAL {GRANT} 1 a"), "1");
    let node = cluster.find_nodes(Role::Compute)[0];
    cluster.kill(node);
    controllers.into_iter().chain([node]).for_each(|index| cluster.restart(index));
    cluster.connect().call_until_success(["GET", "a"]);
    let reply = Client::connect_to_first(&cluster).call(&format!("EVALSHA {GRANT_DIGEST} 1 a"));
    let error = reply.as_error().filter(|error| error.starts_with("NOSCRIPT"));
    tercet_testkit::expect_known_failure(error.map_or(Ok(()), |error| Err(error.into())));
}

#[test]
fn script_loaded_into_a_full_store_is_known_to_the_next_owner() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let owner = cluster.find_owner("a");
    let other = cluster.find_nodes(Role::Compute).into_iter().find(|&node| node != owner).unwrap();
    let [mut client, mut successor] =
        [owner, other].map(|node| Client::connect(&cluster.node(node).address));
    let padding = " ".repeat(500_000);
    let mut load_script =
        |index| client.0.call(["SCRIPT", "LOAD", &format!("return {index}{padding}")]);
    // The controllers store at most 6 MiB of scripts.
    for index in 0..12 {
        let request = format!("SCRIPT EXISTS {}", load_script(index).as_str().unwrap());
        successor.wait_for_reply(&request, "[1]");
    }
    let start = Instant::now();
    let digest = load_script(12).as_str().unwrap().to_owned();
    // SCRIPT LOAD waits no longer for the copy.
    if start.elapsed() >= Duration::from_millis(500) {
        successor.wait_for_reply(&format!("SCRIPT EXISTS {digest}"), "[1]");
    }
    cluster.kill(owner);
    cluster.connect().call_until_success(["GET", "a"]);
    successor.assert_replies(&format!("EVALSHA {digest} 1 a"), "12");

    cluster.restart(owner);
    let address = &cluster.node(owner).address;
    wait_until("the node listens", DEFAULT_TIMEOUT, || Connection::open(address).is_ok());
    Client::connect(address).wait_for_reply(&format!("SCRIPT EXISTS {digest}"), "[1]");

    // Only the nodes' memory has the script.
    let reply = restart_compute_nodes(&mut cluster).call(&format!("EVALSHA {digest} 0"));
    let error = reply.as_error().filter(|error| error.starts_with("NOSCRIPT"));
    let outcome = error.map_or(Ok(()), |error| Err(error.into()));
    tercet_testkit::expect_known_failure(outcome);
}

/// Returns the SCRIPT EXISTS request for the script. The controllers have room for 12 such scripts.
fn load_large_script(client: &mut Client, index: usize) -> String {
    let reply =
        client.0.call(["SCRIPT", "LOAD", &format!("return {index}{}", " ".repeat(500_000))]);
    format!("SCRIPT EXISTS {}", reply.as_str().unwrap())
}

#[test]
fn silent_peer_does_not_delay_each_script_that_exceeds_the_store() {
    let cluster = Cluster::start();
    let [mut client, mut other, _] = Client::connect_to_all(&cluster).try_into().ok().unwrap();
    let mut load_script = |index| load_large_script(&mut client, index);
    (0..12).for_each(|index| other.wait_for_reply(&load_script(index), "[1]"));
    // Without controllers, the paused node is never declared down.
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    cluster.pause(cluster.find_nodes(Role::Compute)[2]);
    let start = Instant::now();
    let requests = Vec::from_iter((12..32).map(load_script));
    requests.iter().for_each(|request| other.wait_for_reply(request, "[1]"));
    assert!(start.elapsed() < Duration::from_secs(15), "{:?}", start.elapsed());
}

#[test]
fn peer_that_was_silent_gets_every_script_that_exceeds_the_store() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let peer = cluster.find_nodes(Role::Compute)[1];
    let [mut client, mut other] = Client::connect_to_all(&cluster).try_into().ok().unwrap();
    let mut observer = Client::connect_to_first(&cluster);
    let mut index = 0;
    let mut load_script = || {
        index += 1;
        load_large_script(&mut client, index)
    };
    (0..12).for_each(|_| other.wait_for_reply(&load_script(), "[1]"));
    for _ in 0..3 {
        cluster.pause(peer);
        let mut requests = vec![load_script()];
        observer.wait_for_reply("CLUSTER NODES", "master,fail");
        // The first copy times out.
        std::thread::sleep(Duration::from_secs(1));
        requests.push(load_script());
        cluster.resume(peer);
        requests.iter().for_each(|request| other.wait_for_reply(request, "[1]"));
        other.wait_for_reply(&load_script(), "[1]");
    }
}

#[test]
fn silent_peer_gets_a_script_that_exceeds_the_store_after_its_sender_has_crashed() {
    let cluster = Cluster::start();
    let nodes = cluster.find_nodes(Role::Compute);
    let [mut client, mut other, _] = Client::connect_to_all(&cluster).try_into().ok().unwrap();
    (0..12).for_each(|index| other.wait_for_reply(&load_large_script(&mut client, index), "[1]"));
    cluster.pause(nodes[2]);
    client.wait_for_reply("CLUSTER NODES", "master,fail");
    let request = load_large_script(&mut client, 12);
    other.wait_for_reply(&request, "[1]");
    cluster.kill(nodes[0]);
    cluster.resume(nodes[2]);
    wait_until("the peer has the script", DEFAULT_TIMEOUT, || {
        let reply = Connection::open(&cluster.node(nodes[2]).address)
            .and_then(|mut connection| connection.try_call(Vec::from_iter(request.split(' '))));
        reply.is_ok_and(|reply| reply == Value::Array(vec![Value::Integer(1)]))
    });
}
