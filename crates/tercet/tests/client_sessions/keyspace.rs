//! Commands on all of a node's slots, and expiry.

use std::collections::BTreeSet;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Value, wait_until};

use crate::support::{Client, configure_single_node, start_single_node};

fn collect_strings(array: &Value) -> Vec<String> {
    array.as_array().unwrap().iter().map(|key| key.as_str().unwrap().to_owned()).collect()
}

pub fn scan_keys(client: &mut Client, options: &str) -> Vec<String> {
    let (mut keys, mut cursor) = (Vec::new(), 0);
    loop {
        let reply = client.call(&format!("SCAN {cursor} {options}"));
        let Some([next_cursor, batch]) = reply.as_array() else {
            panic!("SCAN returned {reply:?}")
        };
        keys.extend(collect_strings(batch));
        cursor = next_cursor.as_integer().unwrap();
        assert!(cursor < 1 << 53, "a double cannot hold cursor {cursor}");
        if cursor == 0 {
            keys.sort();
            return keys;
        }
    }
}

#[test]
fn nodes_together_list_each_key_once() {
    let cluster = Cluster::start();
    let mut cluster_client = cluster.connect();
    let mut expected: BTreeSet<_> = (0..3000).map(|index| format!("{{dense}}{index}")).collect();
    let pairs = expected.iter().flat_map(|key| [key.as_str(), "v"]);
    assert!(cluster_client.call(Vec::from_iter(["MSET"].into_iter().chain(pairs))).is_ok());
    for key in (0..100).map(|index| format!("sparse{index}")) {
        cluster_client.call(["SADD", &key, "m"]);
        expected.insert(key);
    }
    let (mut all_keys, mut set_count, mut match_count) = (Vec::new(), 0, 0);
    for mut client in Client::connect_to_all(&cluster) {
        let keys = scan_keys(&mut client, "COUNT 37");
        let mut listed_keys = collect_strings(&client.call("KEYS *"));
        listed_keys.sort();
        assert_eq!(listed_keys, keys);
        client.assert_replies("DBSIZE", &keys.len().to_string());
        assert!(keys.contains(&client.call_for_text("RANDOMKEY")));
        set_count += scan_keys(&mut client, "TYPE set COUNT 5000").len();
        match_count += scan_keys(&mut client, "MATCH {dense}1? COUNT 100").len();
        all_keys.extend(keys);
        client.assert_replies("FLUSHALL\nDBSIZE\nRANDOMKEY", "+OK | 0 | null");
        assert_eq!(scan_keys(&mut client, "COUNT 10"), [""; 0]);
    }
    all_keys.sort();
    assert_eq!(all_keys, Vec::from_iter(expected));
    assert_eq!((set_count, match_count), (100, 10));

    cluster.kill(cluster.find_owner("dense"));
    assert_eq!(cluster_client.call_until_success(["EXISTS", "{dense}1"]).as_integer(), Some(0));
}

#[test]
fn slot_that_was_seen_empty_is_listed_again_after_a_write() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("DBSIZE\nSET a 1\nSCAN 0\nRANDOMKEY", "0 | +OK | ['0', ['a']] | 'a'");
    client.assert_replies("MULTI\nSET b 1\nDBSIZE\nEXEC", "+OK | +QUEUED | +QUEUED | [+OK, 2]");
    client.assert_replies("DEL a\nKEYS *", "1 | ['b']");
}

#[test]
fn keys_expire_without_being_accessed() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.send(
        &(0..5000)
            .map(|index| format!("SET {{{}}}{index} v PX 50\n", index % 5))
            .collect::<String>(),
    );
    (0..5000).for_each(|_| client.assert_received("+OK"));
    client.assert_replies("SET persistent v", "+OK");
    client.wait_for_reply("INFO stats", "expired_keys:5000\\r");
    client.assert_replies("DBSIZE", "1");
}

#[test]
fn long_command_delays_only_its_slot() {
    let cluster = configure_single_node().threads(1).start();
    let [mut client, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let members = (0..300_000).map(|index| index.to_string());
    let arguments = Vec::from_iter(["SADD".to_owned(), "s".to_owned()].into_iter().chain(members));
    assert_eq!(client.0.call(arguments).as_integer(), Some(300_000));
    wait_until("INFO is answered during SORT", DEFAULT_TIMEOUT, || {
        client.assert_replies("CONFIG RESETSTAT", "+OK");
        client.send("SORT s DESC STORE {s}sorted");
        other.wait_for_reply("CLIENT LIST", "cmd=sort");
        let is_running = !other.call_for_text("INFO commandstats").contains("cmdstat_sort");
        other.assert_replies("LPOP {s}sorted", "'299999'");
        client.assert_received("300000");
        is_running
    });
    client.assert_replies(
        "MULTI\nSADD s x\nSUNIONSTORE {s}copy s\nEVAL 'return #redis.call(\"SMEMBERS\", \"{s}copy\")' 0\nEXEC",
        "+OK | +QUEUED | +QUEUED | +QUEUED | [1, 300001, 300001]",
    );
}

#[test]
fn import_clock_postpones_expiry() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "CONFIG SET import-clock-ms 1000\nSET k v PXAT 3000\nPTTL k",
        "+OK | +OK | 2000",
    );
    client.assert_replies("CONFIG SET import-clock-ms 0", "+OK");
    client.wait_for_reply("INFO stats", "expired_keys:1\\r");
}

#[test]
fn repeated_dbsize_follows_writes_and_deadlines() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SET {a}1 v\nSET b v\nDBSIZE\nDBSIZE", "+OK | +OK | 2 | 2");
    client.assert_replies("SET {a}2 v\nDBSIZE\nDEL {a}1\nDBSIZE", "+OK | 3 | 1 | 2");
    client.assert_replies("MULTI\nSET {a}3 v\nDBSIZE\nEXEC", "+OK | +QUEUED | +QUEUED | [+OK, 3]");
    // The import clock stops time, so the deadline passes between two chosen commands.
    client
        .assert_replies("CONFIG SET import-clock-ms 1000\nPEXPIREAT b 2000\nDBSIZE", "+OK | 1 | 3");
    client.assert_replies("CONFIG SET import-clock-ms 0\nDBSIZE", "+OK | 2");
    assert!(client.call_for_text("INFO keyspace").contains("keys=2,expires=0,"));
}

/// `redis-cli --bigkeys` and `--hotkeys` send TYPE to the node that listed the key.
#[test]
fn node_describes_every_key_that_its_scan_lists() {
    let cluster = tercet_testkit::Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "a");
    client.assert_replies("SET a 1", "+OK");
    crate::support::drain_owner(&cluster, "a");
    let (mut cursor, mut key_count) = ("0".to_owned(), 0);
    loop {
        let reply = client.call(&format!("SCAN {cursor} COUNT 10000"));
        let [next_cursor, keys] = reply.as_array().unwrap() else { panic!("{reply:?}") };
        if !keys.as_array().unwrap().is_empty() {
            client.assert_replies("TYPE a\nSTRLEN a", "+string | 1");
            key_count += 1;
        }
        cursor = next_cursor.as_str().unwrap().to_owned();
        if cursor == "0" {
            break;
        }
    }
    assert_eq!(key_count, 1);
    client
        .assert_replies("GET a\nSET a 2\nGET a\nGET b", "'1' | -MOVED... | -MOVED... | -MOVED...");
}
