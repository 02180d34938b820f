//! Shard subscriptions of libraries that do not follow `sunsubscribe`.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, drain_owner};

fn subscribe_as(cluster: &Cluster, key_of_node: &str, library: &str) -> Client {
    let mut client = Client::connect_to_owner(cluster, key_of_node).set_library(library, "1.0");
    client.assert_replies("SSUBSCRIBE c", "['ssubscribe', 'c', 1]");
    client
}

/// Publishes until `subscriber` gets a message, and then checks that a series arrives once, in order.
fn assert_delivery(cluster: &Cluster, subscriber: &mut Client) {
    let mut publisher = cluster.connect();
    let mut publish = |payload: &str| publisher.call_until_success(["SPUBLISH", "c", payload]);
    wait_until("a message is delivered", DEFAULT_TIMEOUT, || {
        publish("probe");
        let is_delivered = format!("{:?}", subscriber.call("PING")).contains("probe");
        while is_delivered && !format!("{:?}", subscriber.receive()).contains("pong") {}
        is_delivered
    });
    (0..100).for_each(|number| _ = publish(&number.to_string()));
    let messages = std::iter::repeat_with(|| format!("{:?}", subscriber.receive()));
    for (number, message) in (0..100).zip(messages.filter(|message| !message.contains("probe"))) {
        assert_eq!(message, format!("[\"smessage\", \"c\", \"{number}\"]"));
    }
}

#[test]
fn subscription_survives_a_handoff_and_the_failure_of_the_next_owner() {
    let cluster = Cluster::start();
    let mut subscriber = subscribe_as(&cluster, "c", "go-redis(,go1.26)");
    drain_owner(&cluster, "c");
    assert_delivery(&cluster, &mut subscriber);
    cluster.kill(cluster.find_owner("c"));
    assert_delivery(&cluster, &mut subscriber);
}

#[test]
fn library_with_a_stale_map_may_subscribe_on_any_node() {
    let cluster = Cluster::start();
    assert_delivery(&cluster, &mut subscribe_as(&cluster, "a", "Lettuce"));
    let mut client = Client::connect_to_owner(&cluster, "a").set_library("Lettuce", "7.9.0");
    client.assert_replies("SSUBSCRIBE b c", "['ssubscribe', 'b', 1] | ['ssubscribe', 'c', 2]");
    assert_delivery(&cluster, &mut client);
    Client::connect_to_owner(&cluster, "a").assert_replies("SSUBSCRIBE c", "-MOVED...");
}

#[test]
fn glide_keeps_its_subscription_until_its_node_is_drained() {
    let cluster = Cluster::start();
    let preferred_node = cluster.find_owner("c");
    drain_owner(&cluster, "c");
    let mut subscriber = subscribe_as(&cluster, "c", "GlidePy");
    let successor_address = &cluster.node(cluster.find_owner("c")).address;
    cluster.run_command(&["drain", &cluster.node(preferred_node).address, "--cancel"]);
    wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner("c") == preferred_node);
    assert_delivery(&cluster, &mut subscriber);
    cluster.run_command(&["drain", successor_address]);
    subscriber.assert_received("['sunsubscribe', 'c', 0]");
}

#[test]
fn redis_rs_connection_is_closed_unless_it_also_carries_commands() {
    let cluster = Cluster::start();
    let [mut subscriber, mut shared_client] =
        [(); 2].map(|()| subscribe_as(&cluster, "c", "redis-rs"));
    subscriber.call("PING");
    shared_client.call("SUBSCRIBE news");
    drain_owner(&cluster, "c");
    subscriber.assert_closed();
    shared_client.assert_received("['sunsubscribe', 'c', 0]");
}

#[test]
fn confirmed_subscription_on_another_node_gets_the_next_message() {
    let cluster = Cluster::start();
    let mut publisher = Client::connect_to_owner(&cluster, "c");
    let mut subscriber = subscribe_as(&cluster, "a", "jedis");
    publisher.assert_replies("SPUBLISH c first\nSPUBLISH c second", "0 | 0");
    std::thread::sleep(std::time::Duration::from_millis(300));
    publisher.assert_replies("SPUBLISH c third", "0");
    subscriber.assert_received("['smessage', 'c', 'first']");
}

#[test]
fn node_redis_keeps_its_subscription_until_it_is_sent_the_move() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "c").set_library("node-redis", "6.4.0");
    subscriber.call("HELLO 3");
    subscriber
        .assert_replies("CLIENT MAINT_NOTIFICATIONS ON\nSSUBSCRIBE c", "+OK | >['ssubscribe'...");
    drain_owner(&cluster, "c");
    subscriber.assert_received(">['SMIGRATED'...");
}

#[test]
fn redis_py_may_subscribe_again_by_its_old_map() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "a").set_library("redis-py", "6.4.0");
    subscriber.assert_replies("SSUBSCRIBE a b", "['ssubscribe', 'a', 1] | ['ssubscribe', 'b', 2]");
    Client::connect_to_owner(&cluster, "b").call("SPUBLISH b 1");
    subscriber.assert_received("['smessage', 'b', '1']");
}

#[test]
fn redis_py_8_may_subscribe_by_its_old_map_only_on_a_drained_node() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "a").set_library("redis-py", "8.2.1");
    subscriber.assert_replies("SSUBSCRIBE b", "-MOVED...");
    crate::support::drain_owner(&cluster, "a");
    subscriber.assert_replies("SSUBSCRIBE a", "['ssubscribe', 'a', 1]");
}

#[test]
fn subscription_of_valkey_py_survives_a_handoff() {
    let cluster = Cluster::start();
    let mut subscriber = subscribe_as(&cluster, "c", "valkey-py");
    drain_owner(&cluster, "c");
    assert_delivery(&cluster, &mut subscriber);
}

#[test]
fn redisson_is_kept_from_using_shard_channels_for_its_caches() {
    let cluster = crate::support::start_single_node();
    Client::connect_to_first(&cluster).assert_replies(
        "PING\nPUBSUB SHARDNUMSUB\nPUBSUB SHARDNUMSUB 0\nPUBSUB SHARDNUMSUB news",
        "+PONG | -ERR this client library... | -ERR this client library... | ['news', 0]",
    );
    Client::connect_to_first(&cluster).assert_replies("PUBSUB SHARDNUMSUB 0", "['0', 0]");
}
