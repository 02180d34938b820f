//! Replies that wait for the replicas to confirm the owner.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tercet_testkit::{DEFAULT_TIMEOUT, Role, Value, wait_for_value};

use crate::support::{Client, start_single_node};
use crate::uncommitted_writes::resume_storage;

/// Sends `setup`, pauses the storage nodes, and sends `requests`. Repeats that until `command`
/// executes before the lease ends, and returns the last reply.
pub fn call_without_replicas(setup: &str, requests: &str, command: &str) -> Value {
    let cluster = start_single_node();
    wait_for_value("an execution within the lease", DEFAULT_TIMEOUT, || {
        let [mut client, mut observer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
        client.wait_for_reply("SET k 1", "+OK");
        client.call(setup);
        observer.call("CONFIG RESETSTAT");
        cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.pause(index));
        client.send(requests);
        let reply = requests.lines().map(|_| client.0.receive().ok()).last().flatten();
        resume_storage(&cluster);
        let statistics = Client::connect_to_first(&cluster).call_for_text("INFO commandstats");
        reply.filter(|_| statistics.contains(&format!("cmdstat_{command}:calls=1")))
    })
}

#[test]
fn unconfirmed_watched_transaction_gets_a_null() {
    assert_eq!(call_without_replicas("WATCH k", "MULTI\nSETNX k 2\nEXEC", "setnx"), Value::Null);
}

#[test]
fn watch_of_another_slot_needs_a_confirmation() {
    assert_eq!(call_without_replicas("WATCH k", "MULTI\nEXEC", "exec"), Value::Null);
}

#[test]
fn unconfirmed_script_with_a_message_is_not_retryable() {
    let script = "EVAL 'return redis.call(\"PUBLISH\", 1, redis.call(\"GET\", KEYS[1]))' 1 k";
    let reply = call_without_replicas("PING", script, "publish");
    assert!(reply.as_error().is_some_and(|error| error.starts_with("UNKNOWNOUTCOME")), "{reply:?}");
}

#[test]
fn pipelined_reads_wait_for_no_write_of_another_connection() {
    let (cluster, is_done) = (start_single_node(), AtomicBool::new(false));
    let [mut writer, mut reader] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    writer.wait_for_reply("SET k 1", "+OK");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                writer.call("INCR k");
            }
        });
        let _guard = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        for _ in 0..200 {
            reader.send("GET k\nGET k");
            assert!(reader.receive().as_integer() <= reader.receive().as_integer());
        }
    });
    let metrics = cluster.node(cluster.find_nodes(Role::Compute)[0]).fetch_path("/metrics");
    assert!(metrics.contains("delayed_reads_total 0\n"), "{metrics}");
}
