//! Values and writes that exceed the standby's limit on a request.

use tercet_testkit::{Cluster, ClusterClient, Role};

use crate::data_set::*;
use crate::standby::*;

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
    let count_loads = || standby.read_log(node).matches("loaded a large key").count();
    let old_count = count_loads();

    exporter.restart();
    wait_for_reply(&mut standby.connect(), "GET {a}written", "1");

    assert_eq!(count_loads(), old_count);
    wait_for_equal_keys(&source, &standby);
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}
