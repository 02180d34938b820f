//! MULTI, EXEC and WATCH.

use tercet_testkit::{Cluster, Value};

use crate::support::{Client, drain_owner, start_single_node};

#[test]
fn transaction_runs_whole_or_not_at_all() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "MULTI\nSET {t}a 1\nLPUSH {t}a x\nEVAL 'return redis.call(\"INCR\", KEYS[1])' 1 {t}a\nPING\nEXEC",
        "+OK | +QUEUED | +QUEUED | +QUEUED | +QUEUED | \
         [+OK, -WRONGTYPE Operation against a key holding the wrong kind of value, 2, +PONG]",
    );
    client.assert_replies(
        "MULTI\nINCR {t}a\nGET\nEXEC",
        "+OK | +QUEUED | -ERR wrong number... | -EXECABORT...",
    );
    client.assert_replies(
        "MULTI\nINCR {t}a\nINCR other\nEXEC",
        "+OK | +QUEUED | +QUEUED | -CROSSSLOT...",
    );
    client.assert_replies(
        "MULTI\nINCR {t}a\nDISCARD\nEXEC",
        "+OK | +QUEUED | +OK | -ERR EXEC without MULTI",
    );
    client.assert_replies("GET {t}a", "'2'");
}

#[test]
fn watch_fails_on_a_write_an_expiry_or_a_flush() {
    let cluster = start_single_node();
    let (mut client, mut other) =
        (Client::connect_to_first(&cluster), Client::connect_to_first(&cluster));
    for (change, expected) in [
        ("GET watched", "[+OK]"),
        ("SETNX watched 2", "[+OK]"),
        ("SET watched 1", "null"),
        ("FLUSHALL", "null"),
    ] {
        client.assert_replies("SET watched 1\nWATCH watched", "+OK | +OK");
        other.call(change);
        client
            .assert_replies("MULTI\nSET unrelated 1\nEXEC", &format!("+OK | +QUEUED | {expected}"));
    }
    client.assert_replies("SET watched 1 PX 1000\nWATCH watched", "+OK | +OK");
    other.wait_for_reply("EXISTS watched", "0");
    client.assert_replies("MULTI\nINCR watched\nEXEC", "+OK | +QUEUED | null");
}

/// Under contention, WATCH often meets a write that has executed and is not committed.
#[test]
fn optimistic_increments_lose_no_update() {
    let cluster = start_single_node();
    std::thread::scope(|scope| {
        for is_pipelined in [false, false, true, true] {
            let mut client = Client::connect_to_first(&cluster);
            scope.spawn(move || {
                let mut success_count = 0;
                while success_count < 100 {
                    client.assert_replies(
                        if is_pipelined { "WATCH n\nGET n" } else { "WATCH n" },
                        "+OK",
                    );
                    let value = if is_pipelined { client.receive() } else { client.call("GET n") };
                    let next_value = value.as_integer().unwrap_or(0) + 1;
                    client.assert_replies(
                        &format!("MULTI\nSET n {next_value}\nEXEC"),
                        "+OK | +QUEUED",
                    );
                    success_count += i32::from(client.receive() != Value::Null);
                }
            });
        }
    });
    Client::connect_to_first(&cluster).assert_replies("GET n", "'400'");
}

#[test]
fn watch_fails_if_its_slot_moves_away_and_returns() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner("k")).address;
    let mut client = Client::connect(address);
    client.assert_replies("SET k 1\nWATCH k", "+OK | +OK");
    drain_owner(&cluster, "k");
    cluster.connect().call_until_success(["SET", "k", "2"]);
    cluster.run_command(&["drain", "--cancel", address]);
    client.wait_for_reply("GET k", "\"2\"");
    client.assert_replies("MULTI\nSET k 3\nEXEC", "+OK | +QUEUED | null");
}

/// It sends the commands that got MOVED again, as a transaction of their own.
#[test]
fn go_redis_gets_one_redirect_for_a_whole_transaction() {
    let cluster = tercet_testkit::Cluster::start();
    let mut client =
        Client::connect_to_owner(&cluster, "a").set_library("go-redis(,go1.22)", "9.7.0");
    client.assert_replies("MULTI\nINCR a", "+OK | +QUEUED");
    crate::support::drain_owner(&cluster, "a");
    client.assert_replies("INCR a\nEXEC", "+QUEUED | -MOVED...");
    client.assert_replies(
        "INCR a\nMULTI\nINCR a\nPUBLISH c 1\nEXEC",
        "-MOVED... | +OK | +QUEUED | +QUEUED | -MOVED...",
    );
    Client::connect_to_owner(&cluster, "a").assert_replies("EXISTS a", "0");
}
