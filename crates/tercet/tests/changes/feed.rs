//! `tercet changes` to standard output.

use std::fs;
use std::io::{BufRead, BufReader, Read};

use rustix::process::Signal;
use serde_json::{Value, json};
use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::contents::wait_for_equal_contents;
use crate::data_set::*;
use crate::replay::Replay;
use crate::support::*;

fn start_small_cluster() -> Cluster {
    Cluster::builder().compute_nodes(1).start()
}

fn list_values(feed: &Tool) -> Vec<Value> {
    let lines = parse_lines(&feed.read_output());
    lines.iter().filter(|line| line["op"] == "put").map(|line| line["value"].clone()).collect()
}

#[test]
fn replay_equals_the_cluster_through_faults_and_kills() {
    let mut cluster = Cluster::builder().storage_nodes(6).start();
    let (mut client, mut workload) = (cluster.connect(), Workload::new(&cluster));
    write_all_types(&mut client);
    workload.send_commands();
    let path = get_path(&cluster, "position");
    let mut feed = Tool::start_feed(&cluster, &["--snapshot", "--position-file", &path]);
    feed.wait_for_text("\"put\"");
    feed.restart();
    workload.run_with_faults(&mut cluster, |step| {
        if step % 3 == 0 {
            client.call_until_success(["SET", "step", &format!("step {step}")]);
            feed.wait_for_text(&format!("step {step}"));
            feed.restart();
        }
    });
    wait_for_equal_contents(&mut client, || Replay::from_text(&feed.read_output()).contents);
    feed.stop();
}

#[test]
fn filters_keep_the_end_of_each_transaction() {
    let cluster = start_small_cluster();
    let mut client = cluster.connect();
    call_all(&mut client, &["SET {b}:receipt:0 earlier"]);
    let slot = hash_slot(b"b");
    let slots = format!("0-{slot}");
    let mut feed = Tool::start_feed(
        &cluster,
        &["--match", "*:receipt:*", "--match", "*:gold", "--slots", &slots],
    );
    assert!(hash_slot(b"a") > slot);
    call_all(&mut client, &["SET {a}:gold 1"]);
    let mut connection = client.connect_to_owner("b").unwrap();
    let before = capture_time();
    for command in
        ["MULTI", "DECRBY {b}:gold 5", "HSET {b}:receipt:1 item sword", "SET {b}:session x", "EXEC"]
    {
        connection.call(Vec::from_iter(command.split(' ')));
    }
    let after = capture_time();
    feed.wait_for_text("sword");
    let mut lines = parse_lines(&feed.read_output());
    let lsn = lines[0]["lsn"].clone();
    for line in &mut lines {
        let time = line.as_object_mut().unwrap().remove("time").unwrap();
        assert!((&*before..&*after).contains(&time.as_str().unwrap()), "{time}");
    }
    let expected = [
        json!({"slot": slot, "lsn": lsn, "index": 0, "key": "{b}:gold", "op": "put", "type": "string", "value": "-5", "end": false}),
        json!({"slot": slot, "lsn": lsn, "index": 1, "key": "{b}:receipt:1", "op": "put", "type": "hash",
            "value": [{"field": "item", "value": "sword"}], "end": true}),
    ];
    assert_eq!(lines, expected);
    call_all(&mut client, &["FLUSHALL"]);
    wait_until("the flush", DEFAULT_TIMEOUT, || {
        Replay::from_text(&feed.read_output()).contents.is_empty()
    });
}

#[test]
fn stopped_feed_resumes_without_repeats_and_is_listed_until_removed() {
    let cluster = start_small_cluster();
    let (mut client, path) = (cluster.connect(), get_path(&cluster, "warehouse.position"));
    let mut feed = Tool::start_feed(&cluster, &["--position-file", &path]);
    for value in ["first", "second"] {
        feed.stop();
        client.call_until_success(["SET", "key", value]);
        feed.restart();
        feed.wait_for_text(value);
    }
    feed.stop();
    assert_eq!(list_values(&feed), ["first", "second"]);

    let fields: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let name = fields["reader"].as_str().unwrap();
    assert!(
        name.starts_with("changes-warehouse-") && cluster.run_command(&["status"]).contains(name)
    );
    cluster.run_command(&["remove-reader", name]);
    assert!(!cluster.run_command(&["status"]).contains(name));
    assert_fails_with(cluster.build_command(&["remove-reader", name]), "has no reader");
}

#[test]
fn unusable_position_file_is_refused_and_unchanged() {
    let [cluster, other_cluster] = [(); 2].map(|()| start_small_cluster());
    let path = get_path(&cluster, "position");
    let assert_refused = |cluster: &Cluster, flags: &[&str], expected_message| {
        let old_contents = fs::read(&path).unwrap();
        let arguments = [&["changes", "--position-file", &path], flags].concat();
        assert_fails_with(cluster.build_command(&arguments), expected_message);
        assert!(fs::read(&path).unwrap() == old_contents);
    };
    let mut feed = Tool::start_feed(&cluster, &["--position-file", &path]);
    feed.send_signal(Signal::STOP);
    assert_refused(&cluster, &[], "another `tercet changes` is using it");
    feed.send_signal(Signal::CONT);
    feed.stop();
    assert_refused(&other_cluster, &[], "it belongs to a feed of cluster");
    assert_refused(&cluster, &["--slots", "0-99"], "a feed of --slots 0-16383, not 0-99");
    assert_refused(&cluster, &["--match", "a*"], r#"a feed of --match "*", not "a*""#);

    let text = fs::read_to_string(&path).unwrap();
    let edit_slot = |position: &str| {
        let mut fields: Value = serde_json::from_str(&text).unwrap();
        fields["7"] = position.into();
        fields.to_string()
    };
    for (contents, expected_message) in [
        ("", "it is no position file"),
        (&text[..text.len() / 2], "it is no position file"),
        (r#"{"name": "value"}"#, "no feed wrote it"),
        (&edit_slot("x"), "expected a slot and a position"),
        (&edit_slot("999"), "the feed has a gap"),
    ] {
        fs::write(&path, contents).unwrap();
        assert_refused(&cluster, &[], expected_message);
    }
}

#[test]
fn position_does_not_pass_the_lines_in_a_closed_pipe() {
    let cluster = start_small_cluster();
    let (mut client, path) = (cluster.connect(), get_path(&cluster, "position"));
    let (reader, writer) = std::io::pipe().unwrap();
    let mut feed = Tool::spawn_with_output(
        &cluster,
        &["changes", "--position-file", &path],
        Some(writer.into()),
    );
    feed.wait_for_text("reading slots");
    let (mut reader, initial_positions) = (BufReader::new(reader), fs::read(&path).unwrap());
    call_all(&mut client, &["SET key read"]);
    assert!(reader.by_ref().lines().next().unwrap().unwrap().contains("\"read\""));
    wait_until("a new position", DEFAULT_TIMEOUT, || fs::read(&path).unwrap() != initial_positions);
    call_all(&mut client, &["SET key unread"]);
    // Longer than the interval at which positions are stored.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    drop(reader);
    call_all(&mut client, &["SET key refused"]);
    feed.assert_exit(1, "cannot write to standard output: Broken pipe");

    let mut feed = Tool::start_feed(&cluster, &["--position-file", &path]);
    feed.wait_for_text("refused");
    assert_eq!(list_values(&feed), ["unread", "refused"]);
}

#[test]
fn expired_log_is_an_error_unless_the_backup_has_it() {
    let builder = Cluster::builder().compute_nodes(1);
    let cluster =
        builder.env("TERCET_MAX_RETAINED_WAL", "0").env("TERCET_MEMTABLE_SIZE", "1MiB").start();
    let (mut client, path) = (cluster.connect(), get_path(&cluster, "position"));
    let slots = format!("{0}-{1}", hash_slot(b"key"), hash_slot(b"key") + 1);
    let (too_early, (mut backup, location)) = (capture_time(), start_backup(&cluster, "1h"));
    let flags = ["changes", "--slots", &slots, "--position-file", &path];
    Tool::start_feed(&cluster, &flags[1..]).stop();
    call_all(&mut client, &["SET key first"]);
    let time = capture_time();
    call_all(&mut client, &["SET key second"]);
    backup.stop();
    fill_log(&cluster);
    call_all(&mut client, &["SET key third"]);
    assert_fails_with(cluster.build_command(&flags), "the feed has a gap");

    // The snapshot of another slot must not hide the gap.
    let text = fs::read_to_string(&path).unwrap();
    let mut fields: Value = serde_json::from_str(&text).unwrap();
    fields.as_object_mut().unwrap().remove(&(hash_slot(b"key") + 1).to_string()).unwrap();
    fs::write(&path, fields.to_string()).unwrap();
    assert_fails_with(cluster.build_command(&flags), "the feed has a gap");

    for (flags, expected) in [
        (&flags[1..], &["first", "second", "third"][..]),
        (&["--slots", &slots, "--since", &time], &["second", "third"]),
    ] {
        let mut feed =
            Tool::start_feed(&cluster, &[flags, &["--backup-location", &location]].concat());
        feed.wait_for_text("third");
        assert_eq!(list_values(&feed), expected);
    }
    let command =
        cluster.build_command(&["changes", "--since", &too_early, "--backup-location", &location]);
    assert_fails_with(command, "has no complete backup");
}

#[test]
fn slot_without_an_owner_does_not_interrupt_the_others() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let mut client = cluster.connect();
    let (lost_key, live_key) = ("a", "b");
    let owner = cluster.find_owner(lost_key);
    assert_ne!(owner, cluster.find_owner(live_key));
    let mut feed = Tool::start_feed(&cluster, &["--log-level", "debug"]);
    let mut connection = client.connect_to_owner(lost_key).unwrap();
    connection.call(["SET", lost_key, "committed"]);
    feed.wait_for_text("committed");
    // The replicas get this record, and never learn that it has committed. Nothing replaces its owner.
    let storage_nodes = cluster.find_nodes(Role::Storage);
    let controllers = cluster.find_nodes(Role::Controller);
    controllers.iter().for_each(|&index| cluster.pause(index));
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    connection.send(["SET", lost_key, "undecided"]).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(20));
    cluster.pause(owner);
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
    let start = std::time::Instant::now();
    for number in (0..).take_while(|_| start.elapsed().as_secs() < 4) {
        client.call_until_success(["SET", live_key, &format!("value {number}.")]);
        feed.wait_for_text(&format!("value {number}."));
    }
    // That would return all slots to rounds, which are up to a second apart.
    let log = feed.read_log();
    assert!(!log.contains("lags by"), "{log}");
    assert!(!feed.read_output().contains("undecided"));
    controllers.iter().for_each(|&index| cluster.resume(index));
    cluster.kill(owner);
    cluster.connect().call_until_success(["SET", lost_key, "new owner"]);
    feed.wait_for_text("new owner");
}

#[test]
fn deduplication_of_a_stream_appears_in_a_snapshot_and_as_changes() {
    let cluster = start_small_cluster();
    let mut client = cluster.connect();
    call_all(&mut client, &["XADD s 9000000000000-0 f v", "XADD s IDMP shop first * f v"]);
    let mut feed = Tool::start_feed(&cluster, &["--snapshot"]);
    feed.wait_for_text(r#""producer":"shop","message":"first","id":"9000000000000-1""#);
    call_all(&mut client, &["XADD s IDMP shop first * f v", "XCFGSET s IDMP-MAXSIZE 7"]);
    feed.wait_for_text(r#""set_message_counts","recorded_count":1,"duplicate_count":1"#);
    feed.wait_for_text(r#""set_message_limits","duration_seconds":100,"max_count":7"#);
}

/// `--since` compares this time, and a promotion's margin covers only the commit.
#[test]
fn long_script_has_the_time_of_its_end() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut feed = Tool::start_feed(&cluster, &[]);
    let script = "redis.call('SET', KEYS[1], 'late') local start = redis.call('TIME') \
        local deadline = os.clock() + 1.5 repeat until os.clock() > deadline return start[1] * 1000 + start[2] / 1000";
    let start_ms = cluster.connect().call_until_success(["EVAL", script, "1", "key"]);
    feed.wait_for_text("late");
    let lines = parse_lines(&feed.read_output());
    let time = humantime::parse_rfc3339(lines[0]["time"].as_str().unwrap()).unwrap();
    let time_ms = time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as i64;
    assert!(time_ms >= start_ms.as_integer().unwrap() + 1000, "{time_ms}, {start_ms:?}");
}
