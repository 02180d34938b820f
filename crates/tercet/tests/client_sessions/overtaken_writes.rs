//! A write that goes through another node does not execute after a later write of its client to its key.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, drain_owner};

const OVERTAKEN: &str = "-UNKNOWNOUTCOME The command was not executed, because its slot has moved";

/// Connections to a node that has never owned `a`, and to the owner.
fn connect_to_both(cluster: &Cluster, library: &str, version: &str) -> [Client; 2] {
    ["b", "a"].map(|key| Client::connect_to_owner(cluster, key).set_library(library, version))
}

/// A report that takes over 100 ms does not hold its MOVED, so a loaded machine can need another attempt.
fn wait_for_refusal(mut send_writes: impl FnMut(u32) -> String) {
    let mut attempt = 0;
    wait_until("an overtaken write is refused", DEFAULT_TIMEOUT, || {
        attempt += 1;
        send_writes(attempt).starts_with(OVERTAKEN)
    });
}

#[test]
fn redirected_write_is_refused_behind_a_later_one_to_its_key() {
    let cluster = Cluster::start();
    for library in ["GlidePy", "Lettuce", "node-redis", "redis-py"] {
        let [mut other, mut owner] = connect_to_both(&cluster, library, "9");
        wait_for_refusal(|attempt| {
            let key = format!("{{a}}{library}{attempt}");
            other.assert_replies(&format!("SET {key} 1\nSET {key}x 1"), "-MOVED... | -MOVED...");
            owner.assert_replies(&format!("SET {key} 2\nSET {key}x 1"), "+OK | +OK");
            let reply = owner.call(&format!("SET {key} 1"));
            if reply.as_error().is_some() {
                owner.assert_replies(&format!("GET {key}\nSET {key} 1"), "'2' | +OK");
            }
            format!("{reply:?}")
        });
    }
}

/// ioredis repeats a single command at once, and a transaction only after its promises have settled.
#[test]
fn redirected_transaction_is_refused_behind_the_retry_of_a_later_command() {
    let cluster = Cluster::start();
    for (version, replies) in [("5", "-MOVED... | -EXECABORT..."), ("6", "+QUEUED | -MOVED...")] {
        let [mut other, mut owner] = connect_to_both(&cluster, "ioredis", version);
        wait_for_refusal(|attempt| {
            let transaction = format!("MULTI\nRPUSH a {version}:{attempt}\nEXEC");
            let command = format!("RPUSH a {version}:{attempt}:later");
            let replies = format!("+OK | {replies} | -MOVED...");
            other.assert_replies(&format!("{transaction}\n{command}"), &replies);
            assert!(owner.call(&command).as_integer().is_some());
            owner.assert_replies(&transaction, "+OK | +QUEUED");
            format!("{:?}", owner.receive())
        });
    }
}

#[test]
fn retries_in_their_order_execute() {
    const PIPELINE: &str =
        "RPUSH a 1\nMULTI\nRPUSH a 2\nEXEC\nEVAL 'return 0' 1 a\nRPUSH a 1\nRPUSH a 3";
    let cluster = Cluster::start();
    let mut other = Client::connect_to_owner(&cluster, "a").set_library("GlidePy", "9");
    drain_owner(&cluster, "a");
    other.send(PIPELINE);
    let replies = [(); 7].map(|()| format!("{:?}", other.receive()));
    assert!(replies[6].starts_with("-MOVED"), "{replies:?}");
    let mut owner = Client::connect_to_owner(&cluster, "a").set_library("GlidePy", "9");
    owner.assert_replies(PIPELINE, "1 | +OK | +QUEUED | [2] | 0 | 3 | 4");
}

#[test]
fn forwarded_write_is_refused_behind_a_later_one_of_its_host() {
    let cluster = Cluster::start();
    let [mut other, mut owner] = connect_to_both(&cluster, "SE.Redis", "2");
    let [mut producer, _] = connect_to_both(&cluster, "ioredis", "6");
    wait_for_refusal(|attempt| {
        // The blocking command delays the transaction in the other node.
        other.send(&format!("BLPOP b 0\nMULTI\nSET {{a}}{attempt} 1\nEXEC"));
        producer.wait_for_blocked_clients(1);
        // The owner records the writes of a slot that has moved, or for which it has had a report.
        producer.assert_replies("BLPOP a 1", "-MOVED...");
        owner.assert_replies(&format!("SET {{a}}{attempt} 2"), "+OK");
        producer.assert_replies("RPUSH b 1", "1");
        other.assert_received("['b', '1'] | +OK | +QUEUED");
        format!("{:?}", other.receive())
    });
}

/// Otherwise GLIDE would never get a MOVED from a node that has all slots, and keep dividing its pipelines.
#[test]
fn replica_port_redirects_a_write_of_glide_after_a_takeover() {
    let cluster = Cluster::start();
    cluster.kill(cluster.find_owner("a"));
    cluster.connect().call_until_success(["SET", "a", "1"]);
    let owner = cluster.node(cluster.find_owner("a"));
    let address = owner.get_flag("--replica-listen").unwrap();
    let connect = || Client::connect(address).set_library("GlidePy", "9");
    let redirect = format!("-MOVED 15495 {}", owner.address);
    connect().assert_replies("SET a 2\nGET a", &format!("{redirect} | {redirect}"));
    connect().assert_replies("GET a", "'1'");
}
