//! `tercet export --target` to another Tercet cluster, `tercet demote` and `tercet promote`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::contents::{describe_difference, read_contents, wait_for_equal_contents};
use crate::data_set::*;
use crate::support::*;

pub const WRITE_ERROR: &str = "this cluster is a standby";
const COMPLETE_TIME_METRIC: &str = "tercet_compute_standby_complete_timestamp_seconds";

pub fn get_address(cluster: &Cluster) -> String {
    cluster.get_addresses(Role::Compute).remove(0)
}

pub fn start_export(source: &Cluster, standby: &Cluster, flags: &[&str]) -> Tool {
    let mut exporter =
        Tool::spawn(source, &[&["export", "--target", &get_address(standby)], flags].concat());
    exporter.wait_for_text("Following");
    exporter
}

#[track_caller]
pub fn assert_export_fails(
    source: &Cluster,
    target: &Cluster,
    flags: &[&str],
    expected_message: &str,
) {
    let address = get_address(target);
    assert_fails_with(
        source.build_command(&[&["export", "--target", &address], flags].concat()),
        expected_message,
    );
}

pub fn start_two_clusters() -> [Cluster; 2] {
    [(); 2].map(|()| Cluster::builder().compute_nodes(1).start())
}

#[track_caller]
pub fn wait_for_reply(client: &mut ClusterClient, command: &str, expected: impl Into<Value>) {
    let expected = expected.into();
    wait_until(command, DEFAULT_TIMEOUT, || call_all(client, &[command])[0] == expected);
}

#[track_caller]
pub fn wait_for_write_refusal(cluster: &Cluster) {
    let mut client = cluster.connect();
    wait_until("a refused write", DEFAULT_TIMEOUT, || {
        client.call(["DEL", "probe"]).as_error().is_some_and(|error| error.contains(WRITE_ERROR))
    });
}

pub fn wait_for_equal_keys(source: &Cluster, standby: &Cluster) {
    let mut client = standby.connect();
    wait_for_equal_contents(&mut source.connect(), || read_contents(&mut client));
}

/// Appends the numbers from 0 on to 20 lists in turn, until one is refused. Returns the time of each reply.
fn append_numbers(cluster: &Cluster, is_stopped: &AtomicBool) -> Vec<SystemTime> {
    let mut client = cluster.connect();
    let append = |number: usize| {
        let reply = client
            .try_call(["RPUSH", &format!("list:{}", number % 20), &number.to_string()])
            .ok()?;
        (reply.as_integer().is_some() && !is_stopped.load(Relaxed)).then(SystemTime::now)
    };
    (0..).map_while(append).collect()
}

/// Checks that each list is a prefix of what was appended, and returns the first number that is missing.
pub fn find_first_missing_number(cluster: &Cluster) -> usize {
    let mut client = cluster.connect();
    let find_missing = |index: usize| {
        let reply = client.call_until_success(["LRANGE", &format!("list:{index}"), "0", "-1"]);
        let numbers = Vec::from_iter(
            reply.as_array().unwrap().iter().map(|number| number.as_integer().unwrap() as usize),
        );
        assert!(
            numbers.iter().copied().eq((index..).step_by(20).take(numbers.len())),
            "{numbers:?}"
        );
        index + 20 * numbers.len()
    };
    (0..20).map(find_missing).min().unwrap()
}

#[test]
fn standby_equals_the_source_through_faults_of_both_and_kills() {
    let mut source = Cluster::builder().storage_nodes(6).start();
    let mut standby = Cluster::builder().compute_nodes(2).env("TERCET_MAX_MEMORY", "2MiB").start();
    let (mut client, mut workload) = (source.connect(), Workload::new(&source));
    write_all_types(&mut client);
    workload.send_commands();
    let mut exporters =
        ["0-7999", "8000-16383"].map(|slots| start_export(&source, &standby, &["--slots", slots]));
    workload.run_with_faults(&mut source, |step| match step {
        1 | 4 => standby.restart(standby.find_nodes(Role::Compute)[1]),
        5 => _ = standby.add_node(Role::Compute, "c"),
        _ => exporters[step % 2].restart(),
    });
    // Both sides then keep their last contents.
    for cluster in [&source, &standby] {
        cluster.connect().call_until_success(["CONFIG", "SET", "import-clock-ms", "1"]);
    }
    source.run_command(&["demote"]);
    let output = standby.run_command(&["promote", "--wait", "60s"]);
    assert!(output.contains("It has every write of the source"), "{output}");
    assert_eq!(
        describe_difference(&read_contents(&mut client), &read_contents(&mut standby.connect())),
        None
    );
    for exporter in &mut exporters {
        exporter.assert_exit(0, "");
        assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
    }
}

#[test]
fn standby_serves_reads_and_changes_only_with_the_source() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    call_all(&mut client, &["SET key value EX 9000", "PFADD sketch a b c", "RPUSH queue first"]);
    let mut exporter = start_export(&source, &standby, &[]);
    let mut connection = standby_client.connect_to_owner("key").unwrap();
    let script = "redis.pcall('SET', KEYS[1], 'x') return 1";
    for command in [
        &["SET", "key", "x"][..],
        &["DEL", "key", "queue"],
        &["BLPOP", "queue", "0"],
        &["FLUSHALL"],
        // It executes on another thread.
        &["SETRANGE", "key", "9000000", "x"],
        &["EVAL", script, "1", "key"],
    ] {
        let reply = connection.call(command);
        assert!(
            reply.as_error().is_some_and(|error| error.contains(WRITE_ERROR)),
            "{command:?}: {reply:?}"
        );
    }
    for command in [&["INCR", "counter"][..], &["FLUSHALL"]] {
        let reply = [&["MULTI"], command, &["EXEC"]].map(|command| connection.call(command));
        assert!(format!("{:?}", reply[2]).contains(WRITE_ERROR), "{reply:?}");
    }
    assert!((8000..=9000).contains(&connection.call(["TTL", "key"]).as_integer().unwrap()));
    assert_eq!(connection.call(["PFCOUNT", "sketch"]), Value::Integer(3));
    wait_for_equal_keys(&source, &standby);

    // The source has not expired the key, and renews it after its deadline has passed on the standby.
    call_all(
        &mut client,
        &["CONFIG SET import-clock-ms 1000", "HSET session a 1", "PEXPIREAT session 2000"],
    );
    call_all(&mut client, &["SET {session}written 1"]);
    wait_for_reply(&mut standby_client, "GET {session}written", "1");
    assert_eq!(standby_client.call(["PTTL", "session"]), Value::Integer(-2));
    call_all(&mut client, &["PERSIST session", "HSET session b 2", "CONFIG SET import-clock-ms 0"]);
    wait_for_reply(&mut standby_client, "HLEN session", Value::Integer(2));

    connection.send(["XREAD", "BLOCK", "0", "STREAMS", "events", "0"]).unwrap();
    call_all(&mut client, &["XADD events 1-1 name value"]);
    assert!(format!("{:?}", connection.receive().unwrap()).contains("1-1"));
    for command in [&["HELLO", "3"][..], &["CLIENT", "TRACKING", "ON"], &["GET", "key"]] {
        connection.call(command);
    }
    call_all(&mut client, &["FLUSHALL"]);
    assert!(matches!(connection.receive().unwrap(), Value::Push(_)));
    wait_for_equal_keys(&source, &standby);
    exporter.stop();
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());
}

#[test]
fn planned_failover_and_the_way_back_lose_nothing() {
    let [first, second] = start_two_clusters();
    let mut exporter = start_export(&first, &second, &[]);
    assert_fails_with(
        second.build_command(&["promote", "--wait", "1s"]),
        "the standby was not promoted",
    );
    assert_export_fails(&second, &first, &["--overwrite"], "promote the source first");
    let acknowledged_count = std::thread::scope(|scope| {
        let writer = scope.spawn(|| append_numbers(&first, &AtomicBool::new(false)).len());
        wait_until("some writes", DEFAULT_TIMEOUT, || find_first_missing_number(&second) > 100);
        first.run_command(&["demote"]);
        second.run_command(&["promote", "--wait", "60s"]);
        writer.join().unwrap()
    });
    exporter.assert_exit(0, "");
    assert_eq!(find_first_missing_number(&second), acknowledged_count);
    assert_eq!(second.connect().call(["DBSIZE"]), Value::Integer(20));
    assert!(!first.run_command(&["status"]).contains("standby-"));

    call_all(
        &mut second.connect(),
        &["DEL list:0", "SET written later", "SET expiring value PX 1"],
    );
    wait_for_reply(&mut second.connect(), "EXISTS expiring", Value::Integer(0));
    assert_export_fails(&second, &first, &[], "it is demoted");
    let mut exporter = start_export(&second, &first, &["--overwrite"]);
    second.run_command(&["demote"]);
    first.run_command(&["promote", "--wait", "60s"]);
    exporter.assert_exit(0, "");
    let contents = [&second, &first].map(|cluster| read_contents(&mut cluster.connect()));
    assert_eq!(describe_difference(&contents[0], &contents[1]), None);
    assert!(first.connect().call(["SET", "written", "again"]).is_ok());
}

#[test]
fn unplanned_promotion_keeps_prefixes_and_fences_the_exporter() {
    let [source, standby] = start_two_clusters();
    let mut exporter = start_export(&source, &standby, &["--overwrite"]);
    let node = standby.node(standby.find_nodes(Role::Compute)[0]);
    assert_eq!(node.read_metric("tercet_compute_standby_following"), 1);
    let (is_stopped, start) = (AtomicBool::new(false), SystemTime::now());
    let (reply_times, output) = std::thread::scope(|scope| {
        let writer = scope.spawn(|| append_numbers(&source, &is_stopped));
        let start_seconds = start.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
        wait_until("a later complete time", DEFAULT_TIMEOUT, || {
            node.read_metric(COMPLETE_TIME_METRIC) > start_seconds + 1
        });
        exporter.send_signal(Signal::STOP);
        let output = standby.run_command(&["promote", "--abandon-source"]);
        is_stopped.store(true, Relaxed);
        (writer.join().unwrap(), output)
    });
    let time =
        output.split("acknowledged before ").nth(1).and_then(|rest| rest.split(".\n").next());
    let complete_time = humantime::parse_rfc3339(time.expect(&output)).unwrap();
    let missing_number = find_first_missing_number(&standby);
    // `changes --since` compares when the missing write executed, which can be a commit timeout before its reply.
    let complete_time = complete_time + Duration::from_secs(4);
    assert!(start < complete_time && complete_time <= reply_times[missing_number], "{output}");

    let expected = read_contents(&mut standby.connect());
    exporter.send_signal(Signal::CONT);
    exporter.assert_exit(0, "");
    wait_for_write_refusal(&source);
    exporter.restart();
    exporter.assert_exit(1, "it has been promoted");
    assert_eq!(describe_difference(&expected, &read_contents(&mut standby.connect())), None);
    assert_eq!(node.read_metric("tercet_compute_standby_following"), 0);
}

#[test]
fn undone_demotion_does_not_permit_a_promotion() {
    let [mut source, standby] = start_two_clusters();
    // Nothing listens on the first address.
    let addresses = format!("127.0.0.1:{},{}", source.allocate_port(), get_address(&standby));
    let mut exporter = Tool::spawn(&source, &["export", "--target", &addresses]);
    exporter.wait_for_text("Following");
    source.run_command(&["demote"]);
    let mut client = standby.connect();
    let start_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let node = standby.node(standby.find_nodes(Role::Compute)[0]);
    wait_until("progress after the demotion", DEFAULT_TIMEOUT, || {
        node.read_metric(COMPLETE_TIME_METRIC) > start_seconds + 1
    });
    exporter.stop();
    source.run_command(&["promote"]);
    assert!(source.connect().call(["SET", "key", "value"]).is_ok());
    assert_fails_with(
        standby.build_command(&["promote", "--wait", "1s"]),
        "the standby was not promoted",
    );
    exporter.restart();
    wait_for_reply(&mut client, "GET key", "value");
}

/// The promotion of a demoted cluster does not wait for a source's last writes.
#[test]
fn standby_is_demoted_only_if_it_abandons_its_source() {
    let [source, standby] = start_two_clusters();
    let mut exporter = start_export(&source, &standby, &[]);
    assert_fails_with(standby.build_command(&["demote"]), "is a standby of cluster");
    assert!(standby.run_command(&["status"]).contains("It is a standby of cluster"));
    assert!(!source.run_command(&["status"]).contains("refuses writes"));
    call_all(&mut source.connect(), &["SET key value"]);
    wait_for_reply(&mut standby.connect(), "GET key", "value");

    standby.run_command(&["demote", "--abandon-source"]);
    assert!(standby.run_command(&["status"]).contains("It is demoted, and refuses writes"));
    exporter.assert_exit(1, "the target has taken another role");
    standby.run_command(&["promote"]);
    assert!(!standby.run_command(&["status"]).contains("refuses writes"));
}

/// A supervisor can keep restarting the exporter of an earlier failover.
#[test]
fn demoted_source_overwrites_no_cluster() {
    let [outdated, current] = start_two_clusters();
    call_all(&mut current.connect(), &["SET key value"]);
    for cluster in [&outdated, &current] {
        cluster.run_command(&["demote"]);
    }
    let mut exporter =
        Tool::spawn(&outdated, &["export", "--target", &get_address(&current), "--overwrite"]);
    exporter.assert_exit(1, "the source is demoted too");
    assert_eq!(current.connect().call_until_success(["GET", "key"]), "value".into());
}

#[test]
fn expired_keys_are_absent_in_a_lagging_standby_and_in_a_demoted_cluster() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    let mut exporter = start_export(&source, &standby, &[]);
    // The source deletes nothing until the exporter has stopped.
    call_all(
        &mut client,
        &[
            "CONFIG SET import-clock-ms 1000",
            "SET {a}lock value PXAT 2000",
            "HSET {a}grants admin 1 player 1",
            "HPEXPIREAT {a}grants 2000 FIELDS 1 admin",
            "SET {a}written 1",
        ],
    );
    wait_for_reply(&mut standby_client, "GET {a}written", "1");
    exporter.stop();
    let reads = ["GET {a}lock", "PTTL {a}lock", "HKEYS {a}grants", "KEYS {a}l*"];
    let expected = [
        Value::Null,
        Value::Integer(-2),
        Value::Array(vec!["player".into()]),
        Value::Array(vec![]),
    ];
    for _ in 0..2 {
        assert_eq!(call_all(&mut standby_client, &reads), expected);
    }

    // The reads have deleted nothing.
    call_all(&mut client, &["PERSIST {a}lock", "APPEND {a}lock s", "SET {a}session 1 PXAT 2000"]);
    exporter.restart();
    wait_for_reply(&mut standby_client, "GET {a}lock", "values");
    assert!(!exporter.read_log().contains("again"), "{}", exporter.read_log());

    source.run_command(&["demote"]);
    call_all(&mut client, &["CONFIG SET import-clock-ms 0"]);
    assert_eq!(
        call_all(&mut client, &["GET {a}session", "HGET {a}grants admin"]),
        [Value::Null, Value::Null]
    );

    // The demoted source's deletions reach the standby, which has three other keys and its markers.
    wait_for_reply(&mut standby_client, "DBSIZE", Value::Integer(3 + 16384));
    standby.run_command(&["promote", "--wait", "60s"]);
    exporter.assert_exit(0, "");
    assert_eq!(
        describe_difference(&read_contents(&mut client), &read_contents(&mut standby_client)),
        None
    );
}

#[test]
fn incomplete_slots_are_neither_read_nor_promoted() {
    let [source, standby] = start_two_clusters();
    // Their slots are 3300 and 15495.
    call_all(&mut source.connect(), &["SET b copied", "SET a missing"]);
    let _exporter = start_export(&source, &standby, &["--slots", "0-7999"]);
    let mut connection = standby.connect().connect_to_owner("a").unwrap();
    assert_eq!(connection.call(["GET", "b"]), "copied".into());
    let reply = connection.call(["GET", "a"]);
    assert!(reply.as_error().is_some_and(|error| error.starts_with("LOADING")), "{reply:?}");
    for command in ["promote", "demote"] {
        assert_fails_with(
            standby.build_command(&[command, "--abandon-source"]),
            "8384 of its slots are incomplete",
        );
    }
    call_all(&mut source.connect(), &["SET b changed"]);
    wait_for_reply(&mut standby.connect(), "GET b", "changed");
    standby.run_command(&["promote", "--abandon-source", "--accept-incomplete-slots"]);
    assert_eq!(connection.call(["GET", "a"]), Value::Null);
}

/// Sends the first part of a new copy, which clears the slot.
fn begin_copy(standby: &Cluster, slot: u16) {
    let (mut client, key) = (standby.connect(), tercet_loader::format_export_marker_key(slot));
    let marker = client.call(["GET", &key]).as_str().unwrap().to_owned();
    let role_id = u64::from_str_radix(marker.split(' ').next().unwrap(), 16).unwrap();
    let (partial, role_id) = (format!("{role_id:x} 1 partial-1"), role_id.to_string());
    let mut effects = Vec::new();
    tercet_data::effect::encode_clear(&mut effects);
    let header = ["STANDBY", "APPLY", &key, &role_id, &marker, &partial].map(str::as_bytes);
    assert_eq!(client.call([&header[..], &[&effects]].concat()), partial.as_str().into());
}

#[test]
fn standby_of_a_standby_takes_only_complete_slots() {
    let [source, middle, last] = [(); 3].map(|()| Cluster::builder().compute_nodes(1).start());
    // Their slots are 3300 and 15495.
    call_all(&mut source.connect(), &["SET b copied", "SET a late"]);
    start_export(&source, &middle, &["--slots", "0-7999"]).stop();
    let mut exporter = Tool::spawn(&middle, &["export", "--target", &get_address(&last)]);
    exporter.wait_for_text("Copying: 8000 of");
    let mut connection = last.connect().connect_to_owner("a").unwrap();
    let reply = connection.call(["GET", "a"]);
    assert!(reply.as_error().is_some_and(|error| error.starts_with("LOADING")), "{reply:?}");
    start_export(&source, &middle, &[]).stop();
    exporter.wait_for_text("Following");
    assert_eq!(connection.call(["GET", "a"]), "late".into());

    begin_copy(&middle, 15495);
    exporter.wait_for_text("Copying: 16383 of");
    assert_eq!(connection.call(["GET", "a"]), "late".into());
}

#[test]
fn superseded_exporter_changes_nothing() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    let mut first = start_export(&source, &standby, &["--copy", "settings"]);
    first.send_signal(Signal::STOP);
    call_all(&mut client, &["RPUSH list 1"]);
    start_export(&source, &standby, &[]).stop();
    call_all(&mut client, &["RPUSH list 2", "CONFIG SET timeout 77"]);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "another export has superseded this one");
    assert_eq!(standby_client.call(["LRANGE", "list", "0", "-1"]), Value::Array(vec!["1".into()]));
    assert_eq!(
        standby_client.call(["CONFIG", "GET", "timeout"]).get_field("timeout"),
        Some(&"0".into())
    );
}

#[test]
fn unsuitable_target_is_refused_before_it_changes() {
    let [source, target] = start_two_clusters();
    assert_export_fails(&source, &source, &["--overwrite"], "it is the source cluster itself");
    call_all(&mut target.connect(), &["SET key value"]);
    assert_export_fails(&source, &target, &["--overwrite"], "it has keys");
    assert_export_fails(&source, &target, &["--verify"], "needs Redis or Valkey");
    assert_fails_with(target.build_command(&["promote"]), "neither a standby nor demoted");
    let reply = target.connect().call(["STANDBY", "APPLY", "marker", "0", "", "new", ""]);
    assert!(reply.as_error().unwrap().starts_with("NOTSTANDBY"));
    for cluster in [&source, &target] {
        assert!(cluster.connect().call(["SET", "other", "value"]).is_ok());
    }
    assert_eq!(target.connect().call(["DBSIZE"]), Value::Integer(2));
}

#[test]
fn functions_users_and_settings_are_copied_on_request() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    write_all_types(&mut client);
    call_all(&mut client, &["ACL SETUSER old on >secret +@read ~*", "CONFIG SET timeout 77"]);
    start_export(&source, &standby, &[]).stop();
    assert_eq!(
        call_all(&mut standby_client, &["ACL GETUSER old", "FUNCTION LIST"]),
        [Value::Null, Value::Array(Vec::new())]
    );

    let _exporter = start_export(&source, &standby, &["--copy", "functions,users,settings"]);
    let expected = call_all(&mut client, &["ACL GETUSER old"]).remove(0);
    wait_for_reply(&mut standby_client, "ACL GETUSER old", expected);
    call_all(
        &mut client,
        &["ACL DELUSER old", "ACL SETUSER new on >secret +@all ~*", "ACL SETUSER default -lolwut"],
    );
    source.run_command(&["demote"]);
    standby.run_command(&["promote", "--wait", "60s"]);
    let queries = ["ACL USERS", "ACL GETUSER new", "CONFIG GET timeout", "FCALL answer 1 session"];
    assert_eq!(call_all(&mut standby_client, &queries), call_all(&mut client, &queries));
    assert_eq!(standby_client.call(["LOLWUT"]).as_error(), None);
}

#[test]
fn large_slot_is_copied_in_parts_and_again_after_a_gap() {
    let builder = Cluster::builder().compute_nodes(1);
    let source =
        builder.env("TERCET_MAX_RETAINED_WAL", "0").env("TERCET_MEMTABLE_SIZE", "1MiB").start();
    let (standby, mut client) = (Cluster::builder().compute_nodes(1).start(), source.connect());
    for index in 0..100 {
        let element = format!("{index}{}", "x".repeat(50_000));
        for command in
            [&["RPUSH", "{a}list"][..], &["SADD", "{a}set"], &["XADD", "{a}stream", "*", "name"]]
        {
            client.call_until_success([command, &[&element]].concat());
        }
    }
    call_all(
        &mut client,
        &[
            "XADD {a}stream IDMP producer message * name value",
            "XGROUP CREATE {a}stream group 0",
            "XREADGROUP GROUP group consumer COUNT 2 STREAMS {a}stream >",
            "XTRIM {a}stream MAXLEN 99",
        ],
    );
    let mut exporter = start_export(&source, &standby, &[]);
    wait_for_equal_keys(&source, &standby);
    exporter.stop();
    call_all(&mut client, &["DEL {a}set", "LPOP {a}list"]);
    fill_log(&source);
    exporter.restart();
    wait_for_equal_keys(&source, &standby);
}

#[test]
fn slot_that_differs_is_copied_again() {
    let [source, standby] = start_two_clusters();
    let (mut client, mut standby_client) = (source.connect(), standby.connect());
    call_all(&mut client, &["RPUSH list 1"]);
    let mut exporter = start_export(&source, &standby, &[]);
    let role = standby_client.call(["STANDBY", "ROLE"]).as_array().unwrap()[1]
        .as_str()
        .unwrap()
        .to_owned();
    let key = tercet_loader::format_export_marker_key(tercet_resp::hash_slot(b"list"));
    let marker = standby_client.call(["GET", &key]).as_str().unwrap().to_owned();
    let mut apply = |effects: &[u8]| {
        let header = ["STANDBY", "APPLY", &key, role.split(' ').next().unwrap(), &marker, &marker]
            .map(str::as_bytes);
        standby_client.call([&header[..], &[effects]].concat())
    };
    let encode_deletion = |key: &[u8]| {
        let mut effects = Vec::new();
        tercet_data::effect::EffectEncoder::new(&mut effects, 0, key).delete_key();
        effects
    };
    for effects in [&b"\xff\xff"[..], &encode_deletion(b"other slot")] {
        assert!(apply(effects).as_error().is_some());
    }
    assert_eq!(apply(&encode_deletion(b"list")), marker.as_str().into());
    call_all(&mut client, &["RPUSH list 2"]);
    exporter.wait_for_text("the standby differs from the source");
    wait_for_reply(&mut standby_client, "LLEN list", Value::Integer(2));
}

#[test]
fn cluster_with_full_disks_can_be_demoted() {
    let cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MAX_DISK_USAGE", "256MiB").start();
    let (mut client, value) =
        (cluster.connect(), Vec::from_iter(rand::random_iter::<u8>().take(1 << 20)));
    let mut keys = (0..).map(|index| format!("key:{index}"));
    wait_until("DISKFULL", DEFAULT_TIMEOUT, || {
        let mut set = |value: &[u8]| {
            client.call_until_success([b"SET", keys.next().unwrap().as_bytes(), value])
        };
        [set(&value), set(b"")]
            .iter()
            .all(|reply| reply.as_error().is_some_and(|error| error.starts_with("DISKFULL")))
    });
    cluster.run_command(&["demote"]);
}

#[test]
fn listing_of_an_incomplete_standby_is_refused() {
    let [source, mut standby] = [(); 2].map(|()| Cluster::builder().compute_nodes(1).start());
    // Their slots are 3300 and 15495.
    call_all(&mut source.connect(), &["SET b copied", "SET a missing"]);
    start_export(&source, &standby, &["--slots", "0-7999"]).stop();
    // After the restart, no marker is resident at first.
    for is_restarted in [false, true] {
        if is_restarted {
            standby.restart(standby.find_nodes(Role::Compute)[0]);
            wait_for_reply(&mut standby.connect(), "GET b", "copied");
        }
        let mut connection = standby.connect().connect_to_owner("a").unwrap();
        for command in ["KEYS a*", "DBSIZE", "SCAN 0 COUNT 99999", "CLUSTER COUNTKEYSINSLOT 15495"]
        {
            let reply = connection.call(command.split(' ').collect::<Vec<_>>());
            let is_refused = reply.as_error().is_some_and(|error| error.starts_with("LOADING"));
            assert!(is_refused, "{command}: {:.200}", format!("{reply:?}"));
        }
        assert_eq!(connection.call(["KEYS", "b"]), Value::Array(vec!["b".into()]));
    }
    let (backup_path, file_path) = (get_path(&standby, "backup"), get_path(&standby, "all.rdb"));
    let tools =
        [&["backup", &backup_path][..], &["export", "--rdb", &file_path, "--format", "redis"]];
    for arguments in tools {
        assert_fails_with(standby.build_command(arguments), "of this standby is being copied");
    }

    start_export(&source, &standby, &[]).stop();
    assert_eq!(standby.connect().call(["KEYS", "a*"]), Value::Array(vec!["a".into()]));
    tools.into_iter().for_each(|arguments| _ = standby.run_command(arguments));

    let mut archiver = Tool::spawn(&standby, &["backup", &backup_path, "--continuous"]);
    wait_until("a second backup", DEFAULT_TIMEOUT, || {
        standby.run_command(&["list-backups", &backup_path]).contains("--time")
    });
    begin_copy(&standby, 15495);
    archiver.wait_for_text("slot 15495 of this standby is being copied");
    start_export(&source, &standby, &[]).stop();
    archiver.stop();
}

#[test]
fn scan_of_another_nodes_incomplete_slot_is_refused() {
    let source = Cluster::builder().compute_nodes(1).start();
    let standby = Cluster::builder().compute_nodes(2).start();
    call_all(&mut source.connect(), &["SET a copied"]);
    start_export(&source, &standby, &[]).stop();
    let scan_at_each_node = || {
        let addresses = standby.get_addresses(Role::Compute);
        Vec::from_iter(addresses.iter().map(|address| {
            let mut connection = tercet_testkit::Connection::open(address).unwrap();
            format!("{:?}", connection.call(["CLUSTERSCAN", "0-{a}-0", "SLOT", "15495"]))
        }))
    };
    let replies = scan_at_each_node();
    assert!(replies.iter().all(|reply| reply.contains("tercet-export")), "{replies:?}");
    begin_copy(&standby, 15495);
    let replies = scan_at_each_node();
    assert!(replies.iter().all(|reply| reply.contains("LOADING")), "{replies:?}");
}

/// Slot 15495 has several segments, of which only one has the marker.
#[test]
fn scan_of_another_nodes_small_slots_fetches_no_markers() {
    const KEY_COUNT: usize = 10_000;
    let source = Cluster::builder().compute_nodes(1).start();
    let standby = Cluster::builder().compute_nodes(2).start();
    let script = format!("for n = 1, {KEY_COUNT} do redis.call('SET', '{{a}}' .. n, 1) end");
    assert_eq!(source.connect().call(["EVAL", &script, "1", "a"]), Value::Null);
    start_export(&source, &standby, &[]).stop();
    let count_fetches = || -> u64 {
        let nodes = standby.find_nodes(Role::Storage).into_iter();
        nodes.map(|node| standby.node(node).read_metric("tercet_storage_fetches_total")).sum()
    };
    let old_count = count_fetches();
    for address in standby.get_addresses(Role::Compute) {
        let mut connection = tercet_testkit::Connection::open(&address).unwrap();
        let (mut cursor, mut key_count) = ("0".to_owned(), 0);
        loop {
            let reply = connection.call(["CLUSTERSCAN", &cursor, "COUNT", "1000"]);
            let Some([next_cursor, keys]) = reply.as_array() else { panic!("{reply:?}") };
            cursor = next_cursor.as_str().unwrap().to_owned();
            key_count += keys.as_array().unwrap().len();
            if cursor == "0" {
                break;
            }
        }
        assert_eq!(key_count, KEY_COUNT + 16_384);
    }
    let fetch_count = count_fetches() - old_count;
    assert!(fetch_count < 1000, "{fetch_count} fetches");
}
