//! `tercet changes --target`.

use rustix::process::Signal;
use tercet_resp::hash_slot;
use tercet_testkit::{
    Cluster, ClusterClient, Connection, DEFAULT_TIMEOUT, ReferenceServer, Role, Value, wait_until,
};

use crate::contents::wait_for_equal_contents;
use crate::data_set::*;
use crate::replay::Replay;
use crate::support::*;

fn join_entries(reply: Value) -> String {
    let get_line = |entry: &Value| {
        format!("{}\n", entry.as_array().unwrap()[1].get_field("change").unwrap().as_str().unwrap())
    };
    reply.as_array().unwrap().iter().map(get_line).collect()
}

fn read_stream(target: &mut ClusterClient, name: &str) -> String {
    join_entries(target.call_until_success(["XRANGE", name, "-", "+"]))
}

#[track_caller]
fn wait_for_values(target: &mut Connection, expected: &[&str]) {
    wait_until(&format!("the values {expected:?}"), DEFAULT_TIMEOUT, || {
        let lines = parse_lines(&join_entries(target.call(["XRANGE", "feed", "-", "+"])));
        lines.iter().map(|line| line["value"].as_str().unwrap()).eq(expected.iter().copied())
    });
}

fn find_state_key(target: &mut Connection) -> String {
    target.call(["KEYS", "tercet-changes:*"]).as_array().unwrap()[0].as_str().unwrap().to_owned()
}

#[test]
fn stream_has_each_change_once_through_faults_of_both_clusters() {
    let (mut cluster, mut target) = (Cluster::builder().storage_nodes(6).start(), Cluster::start());
    let (mut client, mut target_client) = (cluster.connect(), target.connect());
    write_all_types(&mut client);
    let address = target.node(target.find_owner("feed")).address.clone();
    let mut feed =
        Tool::start_feed(&cluster, &["--snapshot", "--target", &address, "--stream", "feed"]);
    Workload::new(&cluster).run_with_faults(&mut cluster, |step| match step {
        0 | 2 | 5 => feed.restart(),
        1 | 3 => {
            wait_until("the feed's start", DEFAULT_TIMEOUT, || {
                feed.read_log().matches("reading slots").count() > step.div_ceil(2)
            });
            target.restart(target.find_owner("feed"));
        }
        _ => {}
    });
    wait_for_equal_contents(&mut client, || {
        let replay = Replay::from_text(&read_stream(&mut target_client, "feed"));
        assert_eq!(replay.repeat_count, 0);
        replay.contents
    });
    feed.stop();
}

#[test]
fn superseded_feed_changes_nothing() {
    let (cluster, server) =
        (Cluster::builder().compute_nodes(1).start(), ReferenceServer::start("redis-server", &[]));
    let (mut client, mut target) = (cluster.connect(), server.connect());
    let flags = ["--target", &server.address(), "--stream", "feed"];
    let mut first = Tool::start_feed(&cluster, &flags);
    first.send_signal(Signal::STOP);
    call_all(&mut client, &["SET key 1"]);
    let mut second = Tool::start_feed(&cluster, &flags);
    wait_for_values(&mut target, &["1"]);
    second.stop();
    call_all(&mut client, &["SET key 2"]);
    let (state_key, slot) = (find_state_key(&mut target), hash_slot(b"key").to_string());
    let expected = target.call(["HMGET", &state_key, "token", &slot]);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "another `tercet changes` has superseded this one");
    assert!(target.call(["HMGET", &state_key, "token", &slot]) == expected);
    wait_for_values(&mut target, &["1"]);

    let other_flags = [&["changes", "--match", "a*"], &flags[..]].concat();
    assert_fails_with(cluster.build_command(&other_flags), "it belongs to a feed of --match");
    assert!(target.call(["HMGET", &state_key, "token", &slot]) == expected);
    target.call(["SET", "text", "value"]);
    assert_fails_with(
        cluster.build_command(&["changes", "--target", &server.address(), "--stream", "text"]),
        "WRONGTYPE",
    );
}

#[test]
fn lost_entries_are_appended_again_and_a_lost_state_is_an_error() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let server =
        ReferenceServer::start_in_cluster_mode("valkey-server", &["--enable-debug-command", "yes"]);
    let (mut client, mut target) = (cluster.connect(), server.connect());
    let mut feed = Tool::start_feed(&cluster, &["--target", &server.address(), "--stream", "feed"]);
    call_all(&mut client, &["SET key 1"]);
    wait_for_values(&mut target, &["1"]);
    assert!(target.call(["SAVE"]).is_ok());
    // The target also loses the token of this process.
    feed.restart();
    call_all(&mut client, &["SET key 2", "SET key 3"]);
    wait_for_values(&mut target, &["1", "2", "3"]);
    assert!(target.call(["DEBUG", "RELOAD", "NOSAVE"]).is_ok());
    wait_for_values(&mut target, &["1", "2", "3"]);
    feed.wait_for_text("reading its positions again");
    target.call(["FLUSHALL"]);
    feed.assert_exit(1, "the stream may lack changes");
    assert_eq!(target.call(["DBSIZE"]), Value::Integer(0));
}

#[test]
fn feeds_into_their_own_cluster_do_not_copy_each_other() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, address) = (cluster.connect(), cluster.get_addresses(Role::Compute).remove(0));
    let names = ["first", "second"];
    let _feeds =
        names.map(|name| Tool::start_feed(&cluster, &["--target", &address, "--stream", name]));
    for (count, value) in (1..).zip(["one", "two", "three"]) {
        client.call_until_success(["SET", "key", value]);
        for name in names {
            wait_until(value, DEFAULT_TIMEOUT, || read_stream(&mut client, name).contains(value));
            let mut lines = parse_lines(&read_stream(&mut client, name));
            // The creation of a stream could replace any key, so it is reported.
            let is_creation = |line: &serde_json::Value| {
                line["op"] == "put" && line["type"] == "stream" && line["key"] != name
            };
            lines.iter().position(is_creation).map(|index| lines.remove(index));
            assert_eq!(lines.len(), count);
        }
    }
}

#[test]
fn change_of_a_state_key_hides_no_other_change() {
    let (cluster, server) =
        (Cluster::builder().compute_nodes(1).start(), ReferenceServer::start("redis-server", &[]));
    let (mut client, address) = (cluster.connect(), cluster.get_addresses(Role::Compute).remove(0));
    let states = ["gold", "log"].map(|name| format!("HSET tercet-changes:{{p}}:{{p}}{name} token"));
    let entry = r#"XADD {p}log * change {"slot":0}"#;
    call_all(&mut client, &[&format!("{} 0", states[0]), &format!("{} 0", states[1]), entry]);
    let mut printing_feed = Tool::start_feed(&cluster, &[]);
    let _feeds = [(&address, "feed"), (&server.address(), "{p}gold")]
        .map(|(target, name)| Tool::start_feed(&cluster, &["--target", target, "--stream", name]));
    let script = "redis.call('SET', KEYS[1], 1) redis.call('XADD', KEYS[2], '*', 'item', 'sword') \
         redis.call('XADD', KEYS[2], '*', 'change', '{\"slot\":0}') \
         redis.call('XTRIM', KEYS[2], 'MAXLEN', 2) \
         for _, key in ipairs(KEYS) do redis.call('HSET', 'tercet-changes:{p}:' .. key, 'token', 1) end";
    client.call_until_success(["EVAL", script, "2", "{p}gold", "{p}log"]);
    call_all(&mut client, &["SET {p}last 1"]);

    let check_operations = |read_text: &mut dyn FnMut() -> String, expected: &[&str]| {
        wait_until("the last line", DEFAULT_TIMEOUT, || read_text().contains("{p}last"));
        let mut lines = parse_lines(&read_text());
        lines.retain(|line| line["key"] != "feed");
        assert_eq!(Vec::from_iter(lines.iter().map(|line| line["op"].as_str().unwrap())), expected);
    };
    let all_operations = ["put", "add", "add", "trim", "put"];
    let read_target = || join_entries(server.connect().call(["XRANGE", "{p}gold", "-", "+"]));
    check_operations(&mut { read_target }, &all_operations);
    check_operations(&mut || read_stream(&mut client, "feed"), &["put", "add", "trim", "put"]);
    printing_feed.wait_for_text("{p}last");
    printing_feed.stop();
    check_operations(&mut || printing_feed.read_output(), &all_operations);
}
