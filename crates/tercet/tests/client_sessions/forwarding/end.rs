//! Forwarding ends on an event, and no redirect follows an executed write of its pipeline.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Value, wait_until};

use super::{connect_as, connect_as_jedis};
use crate::pipeline_end::connect_as_node_redis;
use crate::support::{Client, drain_owner};

/// Longer than the time for which a node forwards after SMIGRATED.
const LONG_GAP: Duration = Duration::from_millis(2500);

fn is_report(value: &Value) -> bool {
    format!("{value:?}").contains("SMIGRATED")
}

fn connect_as_redis_rs(cluster: &Cluster) -> Client {
    connect_as(cluster, "redis-rs", "1.8.0")
}

fn connect_as_node_redis_4(cluster: &Cluster) -> Client {
    connect_as(cluster, "node-redis", "1.6.1")
}

fn connect_as_redis_rb(cluster: &Cluster) -> Client {
    let mut client = Client::connect_to_owner(cluster, "a");
    client.assert_replies("exists {a}unused", "0");
    client
}

#[test]
fn node_redis_is_forwarded_until_its_connection_has_the_report() {
    let cluster = Cluster::start();
    let mut client = connect_as_node_redis(&cluster);
    client.assert_replies("INCR a", "1");
    // An incomplete request postpones the report.
    client.0.send_raw(b"INCR").unwrap();
    drain_owner(&cluster, "a");
    sleep(LONG_GAP);
    client.assert_replies(" a", "2");
    assert!(is_report(&client.receive()));
    // A client whose event loop was blocked sends its next request before it reads the report.
    sleep(LONG_GAP);
    client.assert_replies("INCR a", "3");
}

#[test]
fn node_redis_connection_that_has_missed_the_report_gets_its_own() {
    let cluster = Cluster::start();
    let [mut early_client, mut late_client] =
        [connect_as_node_redis(&cluster), connect_as(&cluster, "node-redis", "6.4.0")];
    drain_owner(&cluster, "a");
    assert!(is_report(&early_client.receive()));
    sleep(LONG_GAP);
    late_client.call("HELLO 3");
    late_client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON\nINCR a", "+OK | 1");
    let report = format!("{:?}", late_client.receive());
    let owner_address = &cluster.node(cluster.find_owner("a")).address;
    assert!(report.contains("SMIGRATED") && report.contains(owner_address), "{report}");
}

#[test]
fn connection_is_forwarded_again_after_a_takeover_from_its_node() {
    let cluster = Cluster::start();
    let (mut client, owner) = (connect_as_jedis(&cluster), cluster.find_owner("a"));
    cluster.pause(owner);
    cluster.connect().call_until_success(["SET", "a", "1"]);
    cluster.resume(owner);
    Client::connect(&cluster.node(owner).address).wait_for_reply("GET a", "MOVED");
    wait_until("a pipeline is forwarded", DEFAULT_TIMEOUT, || {
        client.send("EXISTS b\nEXISTS b");
        [(); 2].map(|()| client.receive().as_integer()) == [Some(0); 2]
    });
}

#[test]
fn request_behind_a_write_is_forwarded_after_a_long_gap() {
    let cluster = Cluster::start();
    let mut clients = [connect_as_redis_rs, connect_as_node_redis_4, connect_as_redis_rb]
        .map(|connect| connect(&cluster));
    clients.iter_mut().for_each(|client| client.assert_replies("set a 1", "+OK"));
    drain_owner(&cluster, "a");
    for _ in 0..2 {
        sleep(Duration::from_secs(1));
        clients.iter_mut().for_each(|client| client.assert_replies("get a", "'1'"));
    }
}

#[test]
fn request_for_another_slot_ends_a_pipeline_only_for_redis_rs() {
    let cluster = Cluster::start();
    let mut client = connect_as_redis_rs(&cluster);
    client.assert_replies("INCR a\nINCR b", "1 | -MOVED...");
    client.assert_replies("INCR a", "2");
    connect_as_node_redis_4(&cluster).assert_replies("INCR a\nINCR b", "3 | 1");
    connect_as_redis_rb(&cluster).assert_replies("incr a\nincr b", "4 | 2");
    drain_owner(&cluster, "a");
    client.assert_replies("INCR a\nINCR c\nINCR a", "5 | -MOVED... | -MOVED...");
}

#[test]
fn connection_without_a_write_is_redirected() {
    let cluster = Cluster::start();
    for connect in [connect_as_redis_rs, connect_as_node_redis_4, connect_as_redis_rb] {
        connect(&cluster).assert_replies("exists a\nincr b", "0 | -MOVED...");
    }
}

#[test]
fn later_request_that_cannot_be_forwarded_gets_no_redirect_at_first() {
    let cluster = Cluster::start();
    let clients = [connect_as_redis_rs, connect_as_node_redis_4, connect_as_redis_rb];
    let [redis_rs, node_redis, mut redis_rb] = clients.map(|connect| {
        let mut client = connect(&cluster);
        client.assert_replies("set a 1", "+OK");
        client
    });
    drain_owner(&cluster, "a");
    for mut client in [redis_rs, node_redis] {
        client.assert_replies("blpop {a}list 0", "-UNKNOWNOUTCOME The command was not executed...");
        client.wait_for_reply("blpop {a}list 0", "MOVED");
    }
    // redis-rb reconnects by itself only if this is the first command of its call.
    redis_rb.send("blpop {a}list 0");
    redis_rb.assert_closed();
}

#[test]
fn redis_rs_gets_no_redirect_in_a_pipeline_whose_refused_part_is_delayed() {
    let cluster = Cluster::start();
    let mut client = connect_as_redis_rs(&cluster);
    client.assert_replies("INCR a", "1");
    drain_owner(&cluster, "a");
    client.assert_replies("BLPOP {a}list 0", "-UNKNOWNOUTCOME The command was not executed...");
    sleep(LONG_GAP);
    client.assert_replies("INCR a", "2");
}

#[test]
fn redis_rb_executes_no_write_behind_a_redirect_for_another_slot() {
    let cluster = Cluster::start();
    let mut client = connect_as_redis_rb(&cluster);
    let redirect = format!("-MOVED 15495 {}", cluster.node(cluster.find_owner("a")).address);
    client.assert_replies("incr b\nincr a", "-MOVED 3300...");
    assert_eq!(format!("{:?}", client.receive()), redirect);
    client.wait_for_reply("incr a", "1");
}

#[test]
fn idle_connection_of_a_client_with_an_old_map_is_closed() {
    let cluster = Cluster::start();
    let clients = [connect_as_node_redis_4, connect_as_redis_rb].map(|connect| {
        let mut client = connect(&cluster);
        client.assert_replies("set a 1\nset b 1", "+OK | +OK");
        client
    });
    for mut client in clients {
        client.assert_closed();
        // After a reset, redis-rb would repeat a pipeline that it is still writing.
        for _ in 0..3 {
            client.send("set b 2");
            sleep(Duration::from_millis(400));
        }
    }
    Client::connect_to_owner(&cluster, "b").assert_replies("GET b", "'1'");
}

#[test]
fn stopping_node_ends_forwarding_for_clients_that_keep_writing() {
    let cluster = Cluster::start();
    let owner = cluster.find_owner("a");
    let clients = [connect_as_redis_rs, connect_as_node_redis_4, connect_as_redis_rb];
    let writers = clients.map(|connect| {
        let mut client = connect(&cluster);
        client.assert_replies("set a 1", "+OK");
        std::thread::spawn(move || {
            loop {
                match client.0.try_call(["set", "a", "1"]) {
                    Ok(reply) if reply.is_ok() => {}
                    Ok(reply) => return format!("{reply:?}"),
                    Err(error) => return format!("{:?}", error.kind()),
                }
            }
        })
    });
    cluster.terminate(owner);
    for (writer, expected) in
        writers.into_iter().zip(["-MOVED", "-UNKNOWNOUTCOME The", "UnexpectedEof"])
    {
        let outcome = writer.join().unwrap();
        assert!(outcome.starts_with(expected), "{outcome} lacks prefix {expected}");
    }
}

#[test]
fn node_redis_4_gets_no_redirect_ahead_of_a_write_for_another_slot() {
    let cluster = Cluster::start();
    connect_as_node_redis_4(&cluster).assert_replies("GET b\nINCR a", "null | 1");
    connect_as_node_redis_4(&cluster)
        .assert_replies("GET b\nGET a\nINCR b", "-MOVED... | '1' | -MOVED...");
    let mut client = connect_as_node_redis_4(&cluster);
    client
        .assert_replies("BLPOP b 0\nINCR a", "-UNKNOWNOUTCOME The command was not executed... | 2");
}
