//! EXEC with the conditions IFEQ, IFNE, NX and XX.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_for_value};

use crate::confirmation::call_without_replicas;
use crate::forwarding::{connect_as, count_forwarded_commands};
use crate::residency::start_with_evicted_keys;
use crate::support::{Client, configure_single_node, drain_owner, start_single_node};
use crate::uncommitted_writes::{resume_storage, start_uncommitted_increment};

const EXECUTED: &str = "[+OK]";

/// Checks the reply of EXEC with `conditions`, and that only an executed transaction has an effect.
#[track_caller]
fn assert_exec_reply(client: &mut Client, conditions: &str, expected: &str) {
    let expected_count = u8::from(expected == EXECUTED);
    client.assert_replies(
        &format!("MULTI\nSET {{t}}result 1\nEXEC {conditions}\nDEL {{t}}result"),
        &format!("+OK | +QUEUED | {expected} | {expected_count}"),
    );
}

#[test]
fn transaction_executes_only_if_every_condition_holds() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SET {t}s 10\nSET {t}nx xx\nLPUSH {t}list x", "+OK | +OK | 1");
    let wrong_type = "-EXECABORT Transaction discarded because of: WRONGTYPE...";
    let malformed = "-EXECABORT Transaction discarded because of: invalid check condition syntax";
    for (conditions, expected) in [
        ("ifeq {t}s 10 IFNE {t}s 010 XX {t}list NX {t}absent IFEQ {t}nx xx", EXECUTED),
        ("IFNE {t}absent ''", EXECUTED),
        ("IFEQ {t}absent ''", "null"),
        ("IFEQ {t}s 1", "null"),
        ("IFNE {t}s 10", "null"),
        ("NX {t}list", "null"),
        ("XX {t}s XX {t}absent", "null"),
        ("XX {t}result", "null"),
        ("IFEQ {t}list x", wrong_type),
        ("XX {t}s IFNE {t}list x", wrong_type),
        ("NX {t}s IFEQ {t}list x", "null"),
        ("IFEQ {t}s", malformed),
        ("NX {t}s XX", malformed),
        ("NX other IFGT {t}s 1", malformed),
        ("NX other", "-CROSSSLOT..."),
        ("XX {t}s NX other", "-CROSSSLOT..."),
    ] {
        assert_exec_reply(&mut client, conditions, expected);
    }
    client.assert_replies("EXEC NX a NX b", "-ERR EXEC without MULTI");
    client.assert_replies("MULTI\nEXEC XX {t}s\nMULTI\nEXEC NX {t}s", "+OK | [] | +OK | null");
    client.assert_replies("MULTI\nPING\nEXEC XX", &format!("+OK | +QUEUED | {malformed}"));
    client.assert_replies(
        "MULTI\nGET\nEXEC IFEQ {t}list x NX other",
        "+OK | -ERR... | -EXECABORT Transaction discarded because of previous errors.",
    );
}

#[test]
fn conditions_apply_after_watches_and_end_them() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("WATCH {t}list\nLPUSH {t}list x", "+OK | 1");
    assert_exec_reply(&mut client, "IFEQ {t}list x", "null");
    client.assert_replies("WATCH {t}list", "+OK");
    assert_exec_reply(&mut client, "NX {t}list", "null");
    client.assert_replies("LPUSH {t}list x", "2");
    assert_exec_reply(&mut client, "XX {t}list", EXECUTED);
}

#[test]
fn expired_key_does_not_exist_and_no_lookup_counts_as_a_read() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for (conditions, expected) in [("IFEQ {t}k 1", "null"), ("NX {t}k", EXECUTED)] {
        client.assert_replies("SET {t}k 1 PX 1", "+OK");
        std::thread::sleep(std::time::Duration::from_millis(2));
        assert_exec_reply(&mut client, conditions, expected);
    }
    client.assert_replies("SET {t}k 1", "+OK");
    assert_exec_reply(&mut client, "XX {t}k", EXECUTED);
    let counts = ["keyspace_hits", "keyspace_misses"].map(|name| client.read_info_counter(name));
    assert_eq!(counts, [0, 0]);
}

#[test]
fn condition_keys_are_reported_and_need_permission_to_read() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "COMMAND GETKEYS EXEC IFEQ nx xx XX b\nCOMMAND GETKEYS EXEC\nCOMMAND GETKEYS EXEC NX a XX",
        "['nx', 'b'] | [] | []",
    );
    client.assert_replies(
        "COMMAND INFO EXEC",
        "[['exec', -1, [+noscript, +loading, +stale, +skip_slowlog, +no_mandatory_keys, \
         +movablekeys], 0, 0, 0, [+@slow, +@transaction], [], [['flags', [+RO, +access], \
         'begin_search', ['type', 'unknown'...",
    );
    client.assert_replies("COMMAND GETKEYSANDFLAGS EXEC NX a", "[['a', [+RO, +access]]]");
    client.assert_replies(
        "ACL SETUSER limited on nopass +@all ~{t}result %R~{t}r %W~{t}w\nAUTH limited any",
        "+OK | +OK",
    );
    assert_exec_reply(&mut client, "NX {t}r", EXECUTED);
    let denied = "-EXECABORT Transaction discarded because of: NOPERM...";
    assert_exec_reply(&mut client, "NX {t}r NX {t}w", denied);
}

#[test]
fn conditions_fetch_evicted_keys() {
    let (_cluster, mut client) = start_with_evicted_keys();
    let stored = |index: usize| format!("{index:_<10000}");
    let all_exist: String = (1000..1500).map(|index| format!("XX {{t}}{index} ")).collect();
    assert_exec_reply(&mut client, &format!("IFEQ {{t}}500 {}", stored(500)), EXECUTED);
    assert_exec_reply(&mut client, &format!("IFNE {{t}}501 {}", stored(501)), "null");
    assert_exec_reply(&mut client, "NX {t}502", "null");
    assert_exec_reply(&mut client, &format!("{all_exist} NX {{t}}absent"), EXECUTED);
}

#[test]
fn conditions_apply_to_large_keys_that_are_not_loaded() {
    let mut cluster = start_single_node();
    let mut client = cluster.connect();
    let value = "v".repeat(3 << 20);
    let fill = "for index = 1, 100000 do redis.call('SADD', KEYS[1], 'member' .. index) end";
    assert_eq!(client.call(["EVAL", fill, "1", "{t}set"]).as_error(), None);
    assert_eq!(client.call(["SET", "{t}string", &value]).as_error(), None);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    client.call_until_success(["GET", "{t}absent"]);
    let mut client = Client::connect_to_first(&cluster);
    assert_exec_reply(&mut client, "XX {t}set NX {t}string", "null");
    for (keyword, is_executed) in [("IFNE", false), ("IFEQ", true)] {
        let reply = wait_for_value("the key is loaded", DEFAULT_TIMEOUT, || {
            client.assert_replies("MULTI\nINCR {t}count", "+OK | +QUEUED");
            let reply = client.0.call(["EXEC", keyword, "{t}string", &value]);
            reply.as_error().is_none_or(|error| !error.starts_with("TRYAGAIN")).then_some(reply)
        });
        assert_eq!(reply, if is_executed { Value::Array(vec![1.into()]) } else { Value::Null });
    }
}

#[test]
fn very_many_conditions_are_all_evaluated() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for (last_keyword, is_executed) in [("XX", false), ("NX", true)] {
        let mut request = vec!["EXEC"];
        request.extend(["NX", "{t}a"].repeat(20_000).into_iter().chain([last_keyword, "{t}b"]));
        client.assert_replies("MULTI\nINCR {t}count", "+OK | +QUEUED");
        let expected = if is_executed { Value::Array(vec![1.into()]) } else { Value::Null };
        assert_eq!(client.0.call(request), expected);
    }
}

#[test]
fn conditions_are_forwarded_or_redirected_with_their_transaction() {
    let cluster = Cluster::start();
    let old_owner = cluster.node(cluster.find_owner("a"));
    let mut forwarded = connect_as(&cluster, "SE.Redis", "2.8.58");
    let mut redirected = connect_as(&cluster, "unknown", "1");
    forwarded.assert_replies("SET a 1\nMULTI\nINCR a", "+OK | +OK | +QUEUED");
    redirected.assert_replies("MULTI\nINCR a", "+OK | +QUEUED");
    drain_owner(&cluster, "a");
    redirected.assert_replies("EXEC IFEQ a 1\nMULTI\nEXEC XX a", "-MOVED... | +OK | -MOVED...");
    forwarded.assert_replies("EXEC IFEQ a 0", "null");
    forwarded.assert_replies("MULTI\nINCR a\nEXEC IFEQ a 1", "+OK | +QUEUED | [2]");
    forwarded.assert_replies("MULTI\nEXEC IFEQ a 2", "+OK | []");
    assert_eq!(count_forwarded_commands(old_owner), 3);
    forwarded.assert_replies("MULTI\nINCR a\nEXEC NX b", "+OK | +QUEUED | -CROSSSLOT...");
    forwarded.assert_replies("MULTI\nINCR a\nEXEC NX", "+OK | +QUEUED | -EXECABORT...");
    Client::connect_to_owner(&cluster, "a").assert_replies("GET a", "'2'");
}

#[track_caller]
fn assert_retryable(reply: &Value) {
    let code = reply.as_error().and_then(|error| error.split(' ').next());
    assert!(matches!(code, Some("CLUSTERDOWN" | "TRYAGAIN")), "EXEC returned {reply:?}");
}

/// I1. The committed value is 0, so a null reply would reveal a write that may be lost.
#[test]
fn false_condition_waits_for_the_commit_of_the_write_that_it_saw() {
    // A quorum read would wait for the paused replicas in any case.
    let cluster = configure_single_node().env("TERCET_READ_MODE", "lease").start();
    let reply = wait_for_value("an execution within the lease", DEFAULT_TIMEOUT, || {
        let _writer = start_uncommitted_increment(&cluster);
        let mut client = Client::connect_to_first(&cluster);
        client.send("MULTI\nSET k 5\nEXEC IFEQ k 0");
        let reply = (0..3).map(|_| client.0.receive().ok()).last().flatten();
        resume_storage(&cluster);
        let statistics = Client::connect_to_first(&cluster).call_for_text("INFO commandstats");
        reply.filter(|_| statistics.contains("cmdstat_exec:calls=1"))
    });
    assert_retryable(&reply);
}

/// I6. Another owner may have changed the key.
#[test]
fn false_condition_needs_a_confirmation() {
    assert_retryable(&call_without_replicas("PING", "MULTI\nSET k 5\nEXEC NX k", "exec"));
}

#[test]
fn concurrent_compare_and_sets_lose_no_update() {
    let cluster = start_single_node();
    Client::connect_to_first(&cluster).assert_replies("SET n 0", "+OK");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let mut client = Client::connect_to_first(&cluster);
            scope.spawn(move || {
                let mut success_count = 0;
                while success_count < 100 {
                    let value = client.call("GET n").as_integer().unwrap();
                    let requests = format!("MULTI\nSET n {}\nEXEC IFEQ n {value}", value + 1);
                    client.assert_replies(&requests, "+OK | +QUEUED");
                    success_count += i32::from(client.receive() != Value::Null);
                }
            });
        }
    });
    Client::connect_to_first(&cluster).assert_replies("GET n", "'400'");
}

/// After a redirect for a queued command, these libraries would send it alone, without its condition.
#[test]
fn only_exec_is_redirected_if_a_library_would_repeat_the_queued_commands_singly() {
    let cluster = Cluster::start();
    for library in ["GlidePy", "ioredis", "redis-py", "valkey-py"] {
        let mut client = Client::connect_to_owner(&cluster, "b").set_library(library, "8.0.0");
        client.assert_replies("MULTI\nSET a 1\nEXEC XX a", "+OK | +QUEUED | -MOVED...");
    }
}
