//! WATCH, where the transaction does not simply lock the watched slot.

use std::sync::Barrier;

use tercet_testkit::{Cluster, Value};

use crate::support::{Client, drain_owner, start_single_node};

/// Keeps its slot locked for 50 ms.
const DELAY: &str = "local function now() local time = redis.call(\"TIME\") \
    return time[1] * 1e6 + time[2] end local start = now() while now() < start + 5e4 do end";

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
    for _ in 0..5 {
        let barrier = Barrier::new(2);
        let execute_transaction = |watched_key: &str, written_key: &str| {
            let mut client = Client::connect_to_first(&cluster);
            client.assert_replies(
                &format!("WATCH {watched_key}\nMULTI\nINCR {written_key}\nEVAL '{DELAY}' 0"),
                "+OK | +OK | +QUEUED | +QUEUED",
            );
            barrier.wait();
            client.call("EXEC") != Value::Null
        };
        // Both wait for their own slot after they have checked the other.
        let commit_count = std::thread::scope(|scope| {
            let threads = [("a", "b"), ("b", "a")].map(|(watched_key, written_key)| {
                scope.spawn(move || execute_transaction(watched_key, written_key))
            });
            threads.map(|thread| usize::from(thread.join().unwrap())).iter().sum::<usize>()
        });
        assert!(commit_count <= 1);
    }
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
