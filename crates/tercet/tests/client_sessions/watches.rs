//! WATCH, where the transaction does not simply lock the watched slot.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Value, wait_until};

use crate::large_keys::fill_key;
use crate::support::{Client, drain_owner, start_single_node};

#[test]
fn watch_covers_the_slot_that_a_script_without_keys_locks() {
    let cluster = start_single_node();
    let [mut client, mut other, mut subscriber] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    subscriber.assert_replies("SUBSCRIBE news", "['subscribe', 'news', 1]");
    other.assert_replies("CONFIG SET busy-reply-threshold 60000", "+OK");
    // The script waits, without a lock, until the other client has written the watched key.
    let script =
        "while #redis.call(\"KEYS\", \"signal\") == 0 do end redis.call(\"SET\", \"k\", 1)";
    client.assert_replies(
        &format!("WATCH k\nMULTI\nPUBLISH news lost\nEVAL '{script}' 0\nEXEC"),
        "+OK | +OK | +QUEUED | +QUEUED",
    );
    other.wait_for_reply("INFO commandstats", "cmdstat_keys");
    other.assert_replies("SET k 2\nSET signal 1", "+OK | +OK");
    client.assert_received("null");
    other.assert_replies("GET k\nPUBLISH news last", "'2' | 1");
    subscriber.assert_received("['message', 'news', 'last']");
}

#[test]
fn transactions_that_watch_each_others_slot_do_not_both_commit() {
    let cluster = start_single_node();
    let [mut first, mut second, mut holder, mut administrator] =
        [(); 4].map(|()| Client::connect_to_first(&cluster));
    // Slots are checked in order, so both wait for that of `a` after they have checked the other's.
    first.assert_replies("WATCH b\nWATCH a\nMULTI\nINCR c", "+OK | +OK | +OK | +QUEUED");
    second.assert_replies("WATCH c\nWATCH a\nMULTI\nINCR b", "+OK | +OK | +OK | +QUEUED");
    holder.send("EVAL 'redis.call(\"ECHO\", 1) while true do end' 1 a");
    administrator.wait_for_reply("INFO commandstats", "cmdstat_echo");
    [&mut first, &mut second].into_iter().for_each(|client| client.send("EXEC"));
    std::thread::sleep(Duration::from_millis(100));
    administrator.wait_for_reply("SCRIPT KILL", "+OK");
    let replies = [first.receive(), second.receive()];
    assert!(replies.contains(&Value::Null), "{replies:?}");
}

/// ioredis repeats a transaction that gets MOVED or TRYAGAIN, without its WATCH.
#[test]
fn watched_transaction_gets_null_instead_of_a_retryable_error() {
    let cluster = Cluster::start();
    let [mut early, mut late] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "k"));
    early.assert_replies("WATCH k\nMULTI\nSET k 1", "+OK | +OK | +QUEUED");
    late.assert_replies("WATCH k", "+OK");
    drain_owner(&cluster, "k");
    early.assert_replies("EXEC", "null");
    late.assert_replies("MULTI\nSET k 1\nSET k 2\nEXEC", "+OK | +QUEUED | +QUEUED | null");
    late.assert_replies("WATCH k", "-MOVED...");
}

/// After a MOVED, ioredis and GLIDE send the transaction to the new owner, without its WATCH.
#[test]
fn reads_between_watch_and_exec_are_not_redirected() {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "k");
    client.assert_replies("WATCH k", "+OK");
    drain_owner(&cluster, "k");
    cluster.connect().call_until_success(["SET", "k", "new"]);
    client.assert_replies("GET k\nGET {k}other", "'new' | null");
    client.assert_replies("MULTI\nSET k 1\nEXEC", "+OK | +QUEUED | null");
    client.assert_replies("WATCH k\nGET k", "-MOVED... | -MOVED...");
}

#[test]
fn read_between_watch_and_exec_that_cannot_be_forwarded_is_not_redirected_either() {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "k").set_library("ioredis", "6.2.0");
    // A tunnel does not carry this setting.
    client.assert_replies("CLIENT NO-TOUCH ON\nWATCH k", "+OK | +OK");
    drain_owner(&cluster, "k");
    client.assert_replies("GET k", "-UNKNOWNOUTCOME The command was not executed...");
    client.assert_replies("WATCH k\nGET k", "-MOVED... | -MOVED...");
}

#[test]
fn transaction_fails_if_its_client_has_reloaded_the_map_since_watch() {
    let cluster = Cluster::start();
    let connect = || Client::connect_to_owner(&cluster, "k").set_library("ioredis", "6.2.0");
    let mut old_connection = connect();
    old_connection.assert_replies("WATCH k", "+OK");
    drain_owner(&cluster, "k");
    cluster.connect().call_until_success(["SET", "k", "new"]);
    let mut new_connection = connect();
    for expected in ["-EXECABORT...", "[+OK]"] {
        let replies = format!("+OK | +QUEUED | {expected}");
        new_connection.assert_replies("MULTI\nSET {k}other 1\nEXEC", &replies);
    }
    new_connection.assert_replies("MULTI\nSET k 1\nEXEC", "+OK | +QUEUED | -EXECABORT...");
    new_connection
        .assert_replies("WATCH k\nMULTI\nSET k 1 GET\nEXEC", "+OK | +OK | +QUEUED | ['new']");
}

#[test]
fn each_connection_is_refused_once_for_a_key_that_was_watched_before_a_move() {
    let cluster = Cluster::start();
    let connect = || Client::connect_to_owner(&cluster, "k").set_library("ioredis", "6.2.0");
    let mut old_connections = [connect(), connect()];
    old_connections.iter_mut().for_each(|client| client.assert_replies("WATCH k", "+OK"));
    drain_owner(&cluster, "k");
    cluster.connect().call_until_success(["SET", "k", "0"]);
    for expected in 1..=20 {
        let mut client = connect();
        client.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | -EXECABORT...");
        client.assert_replies("MULTI\nINCR k\nEXEC", &format!("+OK | +QUEUED | [{expected}]"));
    }
}

/// An idle owner has no record with which the watch could reach the replicas.
#[test]
fn transaction_fails_if_the_owner_has_crashed_just_after_its_watch() {
    let cluster = Cluster::start();
    let owner = cluster.find_owner("k");
    let mut old_connection =
        Client::connect_to_owner(&cluster, "k").set_library("redis-rs", "1.8.0");
    old_connection.assert_replies("WATCH k\nGET k", "+OK | null");
    cluster.kill(owner);
    cluster.connect().call_until_success(["SET", "k", "0"]);
    wait_until("the new owner is advertised", DEFAULT_TIMEOUT, || cluster.find_owner("k") != owner);
    let mut client = Client::connect_to_owner(&cluster, "k").set_library("redis-rs", "1.8.0");
    // The retry window refuses all writes at first.
    client.wait_for_reply("SET {k}other 1", "+OK");
    let error =
        "-UNKNOWNOUTCOME The command was not executed, because the slot has changed owner...";
    client.assert_replies("MULTI\nINCR k\nEXEC", &format!("+OK | +QUEUED | {error}"));
}

#[test]
fn transaction_fails_if_it_has_lost_its_watch_of_another_slot() {
    let cluster = Cluster::start();
    let connect = || Client::connect_to_owner(&cluster, "order").set_library("ioredis", "6.2.0");
    // The two slots are adjacent, and so have one owner.
    let mut old_connection = connect();
    old_connection.assert_replies("WATCH order41954", "+OK");
    drain_owner(&cluster, "order");
    cluster.connect().call_until_success(["SET", "order41954", "new"]);
    let mut client = connect();
    client.assert_replies("MULTI\nINCR order\nEXEC", "+OK | +QUEUED");
    tercet_testkit::expect_known_failure(match client.receive().as_array() {
        Some(_) => Err("the transaction has executed without its WATCH".into()),
        None => Ok(()),
    });
}

/// redis-rs replaces the connection on which it has followed a redirect to an unknown node.
#[test]
fn transaction_fails_if_its_watch_was_on_a_closed_connection() {
    let cluster = start_single_node();
    let [mut old_connection, mut new_connection] =
        [(); 2].map(|()| Client::connect_to_first(&cluster).set_library("redis-rs", "1.8.0"));
    old_connection.assert_replies("CLIENT SETNAME replaced\nWATCH k", "+OK | +OK");
    old_connection.close();
    tercet_testkit::wait_until("the connection is closed", tercet_testkit::DEFAULT_TIMEOUT, || {
        !new_connection.call("CLIENT LIST").as_str().unwrap().contains("name=replaced")
    });
    new_connection.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | -UNKNOWNOUTCOME...");
    new_connection.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | [1]");
}

/// The transaction can also arrive before the close of that connection.
#[test]
fn transaction_fails_after_a_move_if_its_watch_is_on_another_new_connection() {
    let cluster = Cluster::start();
    drain_owner(&cluster, "k");
    let [mut old_connection, mut new_connection] =
        [(); 2].map(|()| Client::connect_to_owner(&cluster, "k").set_library("redis-rs", "1.8.0"));
    old_connection.assert_replies("WATCH k", "+OK");
    cluster.connect().call_until_success(["SET", "k", "0"]);
    new_connection.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | -UNKNOWNOUTCOME...");
    new_connection.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | [1]");
}

/// ioredis sends UNWATCH to any node.
#[test]
fn watch_of_a_client_that_has_quit_fails_no_transaction() {
    let cluster = start_single_node();
    let [mut old_client, mut client] =
        [(); 2].map(|()| Client::connect_to_first(&cluster).set_library("ioredis", "6.2.0"));
    old_client.assert_replies("WATCH k\nQUIT", "+OK | +OK");
    old_client.close();
    client.wait_for_reply("INFO clients", "connected_clients:1\\r");
    client.assert_replies("MULTI\nINCR k\nEXEC", "+OK | +QUEUED | [1]");
}

/// The earlier WATCH may belong to a transaction whose UNWATCH went to another node.
#[test]
fn further_watch_of_a_moved_slot_is_redirected() {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "k");
    client.assert_replies("WATCH k", "+OK");
    drain_owner(&cluster, "k");
    client.assert_replies("WATCH k\nGET k", "-MOVED... | -MOVED...");
}

/// EXEC's first keys are evicted again while it fetches the others.
#[test]
fn eviction_fails_a_watch_only_after_a_deadline() {
    let cluster = start_single_node();
    let [mut unchanged, mut expiring] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    fill_key(&mut unchanged, "{t}", 7000, "'SET', key .. n, value, 'EX', 9000");
    let watch = format!("WATCH{}", String::from_iter((1..=7000).map(|n| format!(" {{t}}{n}"))));
    unchanged.assert_replies(&watch, "+OK");
    expiring.assert_replies(&watch, "+OK");
    expiring.assert_replies("SET {t}short 1 PX 4000\nWATCH {t}short", "+OK | +OK");
    let deadline = Instant::now() + Duration::from_millis(4100);
    unchanged.assert_replies("CONFIG SET maxmemory 200000", "+OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        unchanged.read_info_counter("used_memory_dataset") < 1_000_000
    });
    for client in [&mut unchanged, &mut expiring] {
        client.0.set_timeout(DEFAULT_TIMEOUT);
    }
    unchanged.assert_replies("MULTI\nSTRLEN {t}1\nEXEC", "+OK | +QUEUED | [1000]");
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    expiring.assert_replies("MULTI\nSTRLEN {t}1\nEXEC", "+OK | +QUEUED | null");
}

#[test]
fn client_that_always_watches_gets_an_error_if_its_watch_stayed_on_the_former_owner() {
    const UNWATCHED: &str = "MULTI\nINCR k\nEXEC";
    let cluster = Cluster::builder().compute_nodes(2).start();
    let has_other_owner = |key: &&str| cluster.find_owner(key) != cluster.find_owner("k");
    let key = ["a", "b", "c", "d"].into_iter().find(has_other_owner).unwrap();
    let transaction = format!("MULTI\nSET {key} 1\nEXEC");
    let [mut ioredis, mut glide, mut mixed, mut redis_py, mut redis_rs] =
        ["ioredis", "GlidePy", "ioredis", "redis-py", "redis-rs"].map(|library| {
            let mut client = Client::connect_to_owner(&cluster, key).set_library(library, "6.2.0");
            client.assert_replies(&format!("WATCH {key}"), "+OK");
            client.assert_replies(&transaction, "+OK | +QUEUED | [+OK]");
            client
        });
    mixed.assert_replies(&transaction, "+OK | +QUEUED | [+OK]");
    drain_owner(&cluster, "k");
    cluster.connect().call_until_success(["SET", "k", "0"]);
    for client in [&mut ioredis, &mut glide] {
        client.assert_replies(UNWATCHED, "+OK | +QUEUED | -EXECABORT...");
    }
    redis_rs.assert_replies(UNWATCHED, "+OK | +QUEUED | -UNKNOWNOUTCOME...");
    mixed.assert_replies(UNWATCHED, "+OK | +QUEUED | [1]");
    redis_py.assert_replies(UNWATCHED, "+OK | +QUEUED | [2]");
    ioredis.assert_replies(&format!("WATCH k\n{UNWATCHED}"), "+OK | +OK | +QUEUED | [3]");
    glide.assert_replies(UNWATCHED, "+OK | +QUEUED | [4]");
}
