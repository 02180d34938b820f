//! Commands on keys that are not in memory.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::expensive_commands::read_cpu_time;
use crate::keyspace::scan_keys;
use crate::support::{Client, start_single_node};

const KEY_COUNT: usize = 2000;
const VALUE_BYTES: usize = 10_000;

/// Returns a node whose keys `{t}0`, `{t}1`, ... are ten times the size of its memory.
pub fn start_with_evicted_keys() -> (Cluster, Client) {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let format_command = |index| format!("SET {{t}}{index} {index:_<VALUE_BYTES$}\n");
    client.send(&(0..KEY_COUNT).map(format_command).collect::<String>());
    (0..KEY_COUNT).for_each(|_| client.assert_received("+OK"));
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-memory", KEY_COUNT * VALUE_BYTES / 10);
    cluster.restart(index);
    cluster.connect().call_until_success(["GET", "{t}absent"]);
    let mut client = Client::connect_to_first(&cluster);
    client.wait_for_reply("DBSIZE", &KEY_COUNT.to_string());
    client.wait_for_reply("SETNX {t}0 unused", "0");
    (cluster, client)
}

#[test]
fn evicted_keys_are_never_taken_for_absent() {
    let (_cluster, mut client) = start_with_evicted_keys();
    assert_eq!(scan_keys(&mut client, "COUNT 300").len(), KEY_COUNT);
    client.assert_replies(
        "SETNX {t}1 x\nLPUSH {t}2 x\nEXISTS {t}3 {t}4 {t}absent",
        "0 | -WRONGTYPE... | 2",
    );
    client.assert_replies(
        "APPEND {t}5 x\nSET {t}5 new\nAPPEND {t}5 x\nGET {t}5",
        "10001 | +OK | 4 | 'newx'",
    );
    client.assert_replies(
        "WATCH {t}6\nMULTI\nRENAME {t}7 {t}8\nGETRANGE {t}8 0 1\nDEL {t}6 {t}7 {t}9\nEXEC",
        "+OK | +OK | +QUEUED | +QUEUED | +QUEUED | [+OK, '7_', 2]",
    );
    let script = "redis.call(\"DEL\", KEYS[1]) return {redis.call(\"APPEND\", \"{t}11\", \"x\"), redis.call(\"DEL\", \"{t}12\")}";
    client.assert_replies(&format!("EVAL '{script}' 1 {{t}}10"), "[10001, 1]");
    client
        .assert_replies("DBSIZE\nFLUSHALL\nEXISTS {t}20", &format!("{} | +OK | 0", KEY_COUNT - 5));
}

#[test]
fn scripts_update_members_of_a_large_key_while_it_loads() {
    let mut cluster = start_single_node();
    let mut client = cluster.connect();
    let fill = "for index = 1, 300000 do redis.call('ZADD', KEYS[1], index, 'member' .. index) end";
    assert_eq!(client.call(["EVAL", fill, "1", "board"]).as_error(), None);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    client.call_until_success(["GET", "{board}absent"]);
    let increment = "return redis.call('ZINCRBY', KEYS[1], 1000000, ARGV[1])";
    for (index, first_write) in [(1, ""), (2, "redis.call('INCR', '{board}count') ")] {
        let (script, member) = (format!("{first_write}{increment}"), format!("member{index}"));
        let score = client.call_until_success(["EVAL", &script, "1", "board", &member]);
        assert_eq!(score.as_integer(), Some(1_000_000 + index));
    }
    assert_eq!(client.call_until_success(["ZREVRANK", "board", "member1"]).as_integer(), Some(1));
    assert_eq!(client.call(["GET", "{board}count"]).as_integer(), Some(1));
}

#[test]
fn lowered_maxmemory_evicts_values_and_keeps_their_idle_times() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SETRANGE k 9999 x", "10000");
    let payload = client.call("DUMP k");
    let payload = payload.as_bytes().unwrap();
    client.0.call([b"RESTORE", &b"k"[..], b"0", payload, b"REPLACE", b"IDLETIME", b"7000"]);
    client.assert_replies("CONFIG SET maxmemory 1\nSET other 1", "+OK | -OOM...");
    wait_until("the value is evicted", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < 5000
    });
    client.assert_replies("CONFIG SET maxmemory 0\nSET other 1", "+OK | +OK");
    client.assert_replies("CLIENT NO-TOUCH ON\nSTRLEN k\nOBJECT IDLETIME k", "+OK | 10000 | 70...");
    client.assert_replies(
        "MULTI\nTOUCH k\nOBJECT IDLETIME k\nEXEC",
        "+OK | +QUEUED | +QUEUED | [1, 0]",
    );
}

#[test]
fn members_are_removed_and_expire_while_their_key_loads() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let fill = "for n = 1, 20000 do local m = string.format(\"%050d\", n):rep(10) \
        redis.call(\"HSET\", \"{t}h\", n, m) redis.call(\"SADD\", \"{t}s\", n, m) \
        redis.call(\"ZADD\", \"{t}z\", n, n, n, m) end";
    client.assert_replies(&format!("EVAL '{fill}' 1 {{t}}h"), "null");
    client.assert_replies("HPEXPIRE {t}h 300 FIELDS 1 1", "[1]");
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.kill(index);
    std::thread::sleep(Duration::from_millis(300));
    cluster.node_mut(index).set_flag("--max-total-load-rate", "1MB");
    cluster.restart(index);
    cluster.connect().call_until_success(["GET", "{t}absent"]);
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("HGET {t}h 1\nHSTRLEN {t}h 2\nHDEL {t}h 1 2 3", "null | 500 | 2");
    client.assert_replies(
        "MULTI\nHDEL {t}h 3 4\nSREM {t}s 1 0\nZREM {t}z 1 2\nEXEC",
        "+OK | +QUEUED | +QUEUED | +QUEUED | [1, 1, 2]",
    );
    client.assert_replies("HEXISTS {t}h 4\nZSCORE {t}z 2\nDBSIZE", "0 | null | 3");
    client.assert_replies("ZCARD {t}z", "-TRYAGAIN...");

    cluster.node_mut(index).set_flag("--max-total-load-rate", "1GB");
    cluster.restart(index);
    for (command, key, expected) in
        [("HLEN", "{t}h", 19_996), ("SCARD", "{t}s", 39_999), ("ZCARD", "{t}z", 39_998)]
    {
        assert_eq!(
            cluster.connect().call_until_success([command, key]).as_integer(),
            Some(expected)
        );
    }
}

#[test]
fn sort_fetches_the_keys_of_its_pattern_together() {
    const COUNT: usize = 10_000;
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let fill = format!(
        "for id = 1, {COUNT} do redis.call(\"RPUSH\", KEYS[1], id) \
        redis.call(\"SET\", \"{{t}}\" .. id, \"-\" .. string.rep(0, 500) .. id) end"
    );
    client
        .assert_replies(&format!("EVAL '{fill}' 1 {{t}}ids\nCONFIG SET maxmemory 1"), "null | +OK");
    wait_until("the values are evicted", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < 300 * COUNT as u64
    });
    let start_time = read_cpu_time(&cluster, "");
    client.assert_replies("SORT_RO {t}ids BY {t}* LIMIT 0 2", "['10000', '9999']");
    // A pass for each key takes several times as long.
    let time = read_cpu_time(&cluster, "") - start_time;
    assert!(time < Duration::from_secs(3), "{time:?}");
}

#[test]
fn script_that_has_written_much_does_not_lock_its_slot_while_a_key_loads() {
    let mut cluster = start_single_node();
    let fill =
        "for n = 1, 6000 do redis.call('SADD', KEYS[1], string.format('%050d', n):rep(20)) end";
    assert_eq!(cluster.connect().call(["EVAL", fill, "1", "{t}set"]).as_error(), None);
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", "1MB");
    let start = Instant::now();
    cluster.restart(index);
    cluster.connect().call_until_success(["XADD", "{t}log", "*", "field", &"x".repeat(10_000)]);
    // XADD to a large stream has no undo record.
    let script = "EVAL 'redis.call(\"APPEND\", KEYS[1], string.rep(\"x\", 1e5)) \
        redis.call(\"XADD\", \"{t}log\", \"*\", \"field\", 1) return redis.call(\"SCARD\", \"{t}set\")' 1 {t}text";
    let mut client = Client::connect_to_first(&cluster);
    client.send(&format!("XADD {{t}}log * field 1\n{script}"));
    let may_be_loaded = start.elapsed() > Duration::from_secs(3);
    client.assert_received("'...");
    match client.receive().as_error() {
        Some(_) => client.wait_for_reply(script, "6000"),
        None => assert!(may_be_loaded, "the script waited for the load"),
    }
    client.assert_replies("STRLEN {t}text\nXLEN {t}log", "100000 | 3");
}
