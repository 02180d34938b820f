//! Values and writes that exceed the standby's limit on a request.

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, wait_until};

use crate::data_set::*;
use crate::standby::*;
use crate::support::Tool;

/// Above the standby's `--max-request-buffer`.
const ELEMENT_BYTES: usize = 6 << 20;

fn write_large_values(client: &mut ClusterClient, tag: &str) {
    let element = "x".repeat(ELEMENT_BYTES);
    let document = format!("[\"{element}\"]");
    for words in [
        &["SET", &element][..],
        &["HSET", "field", &element],
        &["RPUSH", &element],
        &["SADD", &element],
        &["ZADD", "1", &element],
        &["XADD", "1-1", "name", &element],
        &["JSON.SET", "$", &document],
    ] {
        let key = format!("{{{tag}}}{}", words[0]);
        let reply = client.call_until_success([&[words[0], &key], &words[1..]].concat());
        assert_eq!(reply.as_error(), None);
    }
    assert!(client.call_until_success(["SET", &format!("{{{tag}}}{element}"), "value"]).is_ok());
}

#[test]
fn values_above_the_request_limit_reach_the_standby() {
    let source = Cluster::builder().compute_nodes(1).start();
    let standby =
        Cluster::builder().compute_nodes(1).env("TERCET_MAX_REQUEST_BUFFER", "5MiB").start();
    let mut client = source.connect();
    write_large_values(&mut client, "copied");
    let exporter = start_export(&source, &standby, &[]);
    write_large_values(&mut client, "followed");
    call_all(&mut client, &["RENAME {copied}RPUSH {copied}renamed"]);
    source.run_command(&["demote"]);
    standby.run_command(&["promote", "--wait", "60s"]);
    // The standby would refuse a request with the long keys.
    let (mut standby_client, mut key_count) = (standby.connect(), 0);
    for tag in ["copied", "followed"] {
        let script = "local digests = {} \
            for _, key in ipairs(redis.call('KEYS', KEYS[1] .. '*')) do \
                table.insert(digests, redis.sha1hex(key .. redis.call('DUMP', key))) \
            end table.sort(digests) return digests";
        let command = ["EVAL", script, "1", &format!("{{{tag}}}")];
        let expected = client.call_until_success(command);
        assert_eq!(standby_client.call_until_success(command), expected);
        key_count += expected.as_array().expect("the script succeeds").len() as i64;
    }
    assert_eq!((key_count, standby_client.call(["DBSIZE"]).as_integer()), (16, Some(16)));
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}

/// All keys of a call are in memory at once.
#[test]
fn backlog_is_applied_a_few_keys_at_a_time() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    let mut exporter = start_export(&source, &standby, &["--slots", "15494-15495"]);
    exporter.stop();
    for index in 0..800 {
        client.call_until_success(["HINCRBY", &format!("{{a}}{index}"), "score", "1"]);
    }
    call_all(&mut standby_client, &["CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 100000"]);
    exporter.restart();
    wait_for_reply(&mut standby_client, "HGET {a}799 score", "1");
    let log = standby_client.call(["SLOWLOG", "GET", "-1"]);
    let marker_key = tercet_loader::format_export_marker_key(15495).as_str().into();
    let entries = log
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| entry.as_array().unwrap()[3].as_array().unwrap());
    let call_count = entries.filter(|words| words.get(2) == Some(&marker_key)).count();
    assert!(call_count >= 100, "{call_count} calls");
}

#[test]
fn collections_are_updated_without_being_loaded() {
    let source = Cluster::builder().compute_nodes(1).start();
    let mut standby = Cluster::builder().compute_nodes(1).env("TERCET_MAX_MEMORY", "2MiB").start();
    let (mut client, padding) = (source.connect(), "x".repeat(20_000));
    let mut write_members = |indexes: std::ops::Range<usize>, value: &str| {
        for member in indexes.map(|index| format!("{index}{padding}")) {
            client.call_until_success(["HSET", "{a}hash", &member, value]);
            client.call_until_success(["SADD", "{a}set", &member]);
            client.call_until_success(["ZADD", "{a}scores", value, &member]);
        }
    };
    write_members(0..400, "1");
    source.connect().call_until_success(["HSET", "{a}hash", "large", &"x".repeat(ELEMENT_BYTES)]);
    let mut exporter = start_export(&source, &standby, &[]);
    exporter.stop();
    write_members(390..410, "2");
    for member in [0, 1, 395, 405].map(|index| format!("{index}{padding}")) {
        for [command, key] in [["HDEL", "{a}hash"], ["SREM", "{a}set"], ["ZREM", "{a}scores"]] {
            client.call_until_success([command, key, &member]);
        }
    }

    call_all(&mut client, &["EXPIRE {a}set 9000", "SET {a}written 1"]);

    let node = standby.find_nodes(Role::Compute)[0];
    standby.restart(node);
    let is_listening = || std::net::TcpStream::connect(&standby.node(node).address).is_ok();
    wait_until("the node listens", DEFAULT_TIMEOUT, is_listening);
    let count_loads = || standby.read_log(node).matches("loaded a large key").count();
    let old_count = count_loads();

    exporter.restart();
    wait_for_reply(&mut standby.connect(), "GET {a}written", "1");

    assert_eq!(count_loads(), old_count);
    wait_for_equal_keys(&source, &standby);
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}

const BITMAP_KEYS: [&str; 5] = ["{a}0", "{a}1", "{a}2", "{a}3", "{a}4"];

/// Returns a source, and a standby that has each of its bitmaps, but has memory for only two.
fn start_standby_with_bitmaps() -> (Cluster, Cluster, Tool) {
    let source = Cluster::builder().compute_nodes(1).start();
    let standby = Cluster::builder().compute_nodes(1).env("TERCET_MAX_MEMORY", "40MiB").start();
    let mut exporter = start_export(&source, &standby, &["--slots", "15494-15495"]);
    for key in BITMAP_KEYS {
        source.connect().call_until_success(["SETBIT", key, "160000000", "1"]);
        wait_for_reply(&mut standby.connect(), &format!("GETBIT {key} 160000000"), 1);
    }
    exporter.stop();
    (source, standby, exporter)
}

#[test]
fn separate_writes_reach_the_standby_although_their_keys_together_exceed_its_memory() {
    let (source, standby, mut exporter) = start_standby_with_bitmaps();
    for key in BITMAP_KEYS {
        source.connect().call_until_success(["SETBIT", key, "7", "1"]);
    }
    exporter.restart();
    for key in BITMAP_KEYS.iter().rev() {
        wait_for_reply(&mut standby.connect(), &format!("GETBIT {key} 7"), 1);
    }
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}

#[test]
fn standby_evicts_no_key_of_the_write_that_it_is_applying() {
    let (source, standby, mut exporter) = start_standby_with_bitmaps();
    let script = "for _, key in ipairs(KEYS) do redis.call('SETBIT', key, 7, 1) end";
    source.connect().call_until_success([&["EVAL", script, "5"][..], &BITMAP_KEYS].concat());
    exporter.restart();
    for key in BITMAP_KEYS {
        wait_for_reply(&mut standby.connect(), &format!("GETBIT {key} 7"), 1);
    }
}

#[test]
fn one_write_deletes_more_keys_than_fit_in_the_memory_of_the_standby() {
    let source = Cluster::builder().compute_nodes(1).start();
    let standby = Cluster::builder().compute_nodes(1).env("TERCET_MAX_MEMORY", "20MiB").start();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    let exporter = start_export(&source, &standby, &[]);
    let run_script = |client: &mut ClusterClient, call: &str, first: usize, last: usize| {
        let script = format!("for index = {first}, {last} do redis.call({call}) end");
        assert_eq!(client.call_until_success(["EVAL", &script, "1", "a"]).as_error(), None);
    };
    for first in (0..12_000).step_by(200) {
        run_script(&mut client, "'SET', '{a}' .. index, ('x'):rep(6000)", first, first + 199);
    }
    wait_for_reply(&mut standby_client, "EXISTS {a}11999", 1);

    run_script(&mut client, "'UNLINK', '{a}' .. index", 10, 11_999);

    wait_for_reply(&mut standby_client, "EXISTS {a}11999", 0);
    wait_for_equal_keys(&source, &standby);
    let key_count = standby_client.call_until_success(["DBSIZE"]).as_integer();
    assert_eq!(key_count, Some(10 + tercet_log::SLOT_COUNT as i64), "each slot has a marker");
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}
