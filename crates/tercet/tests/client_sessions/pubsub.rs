//! Pub/Sub and keyspace notifications.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, configure_single_node, drain_owner};

#[test]
fn messages_reach_every_node_in_order() {
    let cluster = Cluster::start();
    let mut subscribers = Client::connect_to_all(&cluster);
    for subscriber in &mut subscribers {
        subscriber.assert_replies(
            "SUBSCRIBE news\nPSUBSCRIBE n*",
            "['subscribe', 'news', 1] | ['psubscribe', 'n*', 2]",
        );
    }
    let mut publisher = Client::connect_to_first(&cluster);
    (0..100).for_each(|index| publisher.assert_replies(&format!("PUBLISH news {index}"), "2"));
    for subscriber in &mut subscribers {
        for index in 0..100 {
            subscriber.assert_received(&format!(
                "['message', 'news', '{index}'] | ['pmessage', 'n*', 'news', '{index}']"
            ));
        }
        subscriber.assert_replies("PING\nTIME", "['pong', ''] | -ERR Can't execute 'time'...");
        subscriber.assert_replies(
            "UNSUBSCRIBE\nRESET\nPING",
            "['unsubscribe', 'news', 1] | +RESET | +PONG",
        );
    }
    publisher.assert_replies("PUBSUB CHANNELS\nPUBSUB NUMPAT", "[] | 0");
}

#[test]
fn shard_subscription_ends_when_its_slot_moves() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "c");
    subscriber.assert_replies("SSUBSCRIBE c", "['ssubscribe', 'c', 1]");
    Client::connect_to_owner(&cluster, "c").assert_replies("SPUBLISH c hello", "1");
    drain_owner(&cluster, "c");
    subscriber.assert_received("['smessage', 'c', 'hello'] | ['sunsubscribe', 'c', 0]");
    subscriber.assert_replies("SSUBSCRIBE c", "-MOVED ...");
}

#[test]
fn ioredis_5_subscriber_is_closed_without_a_message_when_its_slot_moves() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "c");
    subscriber.assert_replies(
        "CLIENT SETINFO LIB-NAME ioredis\nCLIENT SETINFO LIB-VER 5.11.1\nSSUBSCRIBE c",
        "+OK | +OK | ['ssubscribe', 'c', 1]",
    );
    drain_owner(&cluster, "c");
    subscriber.assert_closed();
}

#[test]
fn keyspace_events_are_configured_cluster_wide_and_follow_log_order() {
    let cluster = Cluster::start();
    Client::connect_to_first(&cluster)
        .assert_replies("CONFIG SET notify-keyspace-events KA", "+OK");
    let [mut subscriber, mut writer] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    writer.wait_for_reply("CONFIG GET notify-keyspace-events", "AK");
    subscriber.call("SUBSCRIBE __keyspace@0__:a");
    writer.send("MULTI\nSET a 1\nPUBLISH __keyspace@0__:a marker\nEXEC\nINCR a\nPEXPIRE a 20");
    for event in ["set", "marker", "incrby", "expire", "expired"] {
        subscriber.assert_received(&format!("['message', '__keyspace@0__:a', '{event}']"));
    }
}

#[test]
fn subscriber_that_does_not_read_is_disconnected() {
    let cluster = configure_single_node()
        .env("TERCET_MAX_PUSH_BUFFER", "1MiB")
        .env("TERCET_MAX_REPLY_BUFFER", "1MiB")
        .start();
    let [mut subscriber, mut publisher] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    subscriber.call("SUBSCRIBE c");
    let payload = "x".repeat(1 << 20);
    let mut receiver_counts = (0..100).map(|_| publisher.0.call(["PUBLISH", "c", &payload]));
    assert!(receiver_counts.any(|count| count.as_integer() == Some(0)));
}

#[test]
fn bus_port_closes_a_connection_that_is_meant_for_another_node() {
    use std::io::{Read, Write};
    let cluster = Cluster::start();
    let [address, other_address] = ["a", "b"]
        .map(|key| cluster.node(cluster.find_owner(key)).get_flag("--bus-listen").unwrap());
    // A real preamble has the cluster's ID. The listener takes the place of the other node.
    cluster.kill(cluster.find_owner("b"));
    let listener = tercet_testkit::wait_for_value(
        "the bus port is free",
        tercet_testkit::DEFAULT_TIMEOUT,
        || std::net::TcpListener::bind(other_address).ok(),
    );
    listener.set_nonblocking(true).unwrap();
    let mut publisher = Client::connect_to_owner(&cluster, "a");
    let (mut caller, _) =
        tercet_testkit::wait_for_value("a node connects", tercet_testkit::DEFAULT_TIMEOUT, || {
            publisher.call("PUBLISH c 1");
            listener.accept().ok()
        });
    let mut preamble = [0; 1024];
    let length = caller.read(&mut preamble).unwrap();
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(std::time::Duration::from_secs(15))).unwrap();
    stream.write_all(&preamble[..length]).unwrap();
    stream.read_to_end(&mut Vec::new()).expect("the connection is still open");
}

#[test]
fn pipeline_of_transactions_and_scripts_that_publish_needs_no_turn_for_each() {
    const COUNT: usize = 100;
    let cluster = configure_single_node().start();
    let mut client = Client::connect_to_first(&cluster);
    for (request, expected) in [
        ("MULTI\nPUBLISH news 1\nEXEC", "+OK | +QUEUED | [0]"),
        ("EVAL 'return redis.call(\"SPUBLISH\", KEYS[1], 1)' 1 news", "0"),
    ] {
        // A slow machine ends more turns by their time slice.
        wait_until(request, DEFAULT_TIMEOUT, || {
            let old_count = client.read_info_counter("total_writes_processed");
            client.assert_replies(&[request; COUNT].join("\n"), &[expected; COUNT].join(" | "));
            client.read_info_counter("total_writes_processed") - old_count < COUNT as u64 / 2
        });
    }
}
