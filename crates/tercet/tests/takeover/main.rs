//! Commands on partly resident slots, eviction, and planned handoff.

mod clocks;
mod cold_slots;
mod hot_copies;
mod hot_keys;
mod random_commands;
mod resizing;
mod starved_node;
mod zone_reads;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tercet_resp::Value;
use tercet_testkit::{Cluster, ClusterClient, Connection, Role, wait_for_value, wait_until};

const KEY_COUNT: usize = 12_000;
const TIMEOUT: Duration = Duration::from_secs(90);

fn make_key(index: usize) -> String {
    format!("{{slot}}:{index}")
}

fn make_value(index: usize) -> String {
    format!("{index:010}").repeat(100)
}

fn send_commands(client: &mut ClusterClient, commands: impl Iterator<Item = Vec<String>>) {
    let mut connection = client.connect_to_owner("slot").unwrap();
    for batch in Vec::from_iter(commands).chunks(500) {
        batch.iter().for_each(|command| connection.send(command).unwrap());
        for command in batch {
            assert_eq!(connection.receive().unwrap().as_error(), None, "{}", command[0]);
        }
    }
}

fn write_strings(client: &mut ClusterClient) {
    send_commands(
        client,
        (0..KEY_COUNT).map(|index| vec!["SET".into(), make_key(index), make_value(index)]),
    );
}

/// Kills the owner of 12 MB in one slot. A new process takes over, and loads 1 MB a second.
/// A running successor could have followed a large key since that was small.
fn take_over_slowly(prepare: impl FnOnce(&mut ClusterClient)) -> (Cluster, Connection) {
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MAX_TOTAL_LOAD_RATE", "1MB").start();
    let mut client = cluster.connect();
    write_strings(&mut client);
    prepare(&mut client);
    cluster.restart(cluster.find_owner("slot"));
    assert_eq!(client.call_until_success(["GET", "{slot}:absent"]), Value::Null);
    let connection = client.connect_to_owner("slot").unwrap();
    connection.set_timeout(TIMEOUT);
    (cluster, connection)
}

fn read_info_field(connection: &mut Connection, field: &str) -> usize {
    let info = connection.call(["INFO", "memory"]);
    let mut lines = info.as_str().unwrap().lines();
    lines.find_map(|line| line.strip_prefix(field)?.strip_prefix(':')?.parse().ok()).unwrap()
}

fn assert_partly_resident(connection: &mut Connection) {
    assert!(read_info_field(connection, "used_memory_dataset") < KEY_COUNT * 1000);
}

fn call_when_loaded(connection: &mut Connection, command: &[&str]) -> Value {
    wait_for_value("a reply other than TRYAGAIN", TIMEOUT, || {
        let reply = connection.call(command);
        (!reply.as_error().is_some_and(|error| error.starts_with("TRYAGAIN"))).then_some(reply)
    })
}

#[test]
fn background_load_does_not_undo_writes() {
    let (_cluster, mut connection) = take_over_slowly(|client| {
        client.call(["PEXPIRE", &make_key(5), "200"]);
    });
    let [read, overwritten, deleted, renamed, scripted, expired] = [0, 1, 2, 3, 4, 5].map(make_key);
    assert_eq!(connection.call(["GET", &read]).as_str(), Some(&*make_value(0)));
    assert_eq!(connection.call(["SETNX", &make_key(6), "new"]), Value::Integer(0));
    assert!(connection.call(["SET", &overwritten, "new"]).is_ok());
    assert_eq!(connection.call(["DEL", &deleted]), Value::Integer(1));
    assert!(connection.call(["RENAME", &renamed, "{slot}:target"]).is_ok());
    assert_eq!(connection.call(["GET", &expired]), Value::Null);
    let script = "redis.call('SET', KEYS[1], 'new') return redis.call('APPEND', ARGV[1], '!')";
    assert_eq!(
        connection.call(["EVAL", script, "1", &overwritten, &scripted]),
        Value::Integer(1001)
    );
    assert!(connection.call(["WATCH", &make_key(7)]).is_ok());
    assert_partly_resident(&mut connection);

    let mut expected: BTreeSet<_> = (0..KEY_COUNT).map(make_key).collect();
    expected.retain(|key| ![&deleted, &renamed, &expired].contains(&key));
    expected.insert("{slot}:target".to_owned());
    let (mut actual, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let reply = call_when_loaded(&mut connection, &["SCAN", &cursor, "COUNT", "1000"]);
        let [next_cursor, keys] = reply.as_array().unwrap() else { panic!("{reply:?}") };
        actual.extend(keys.as_array().unwrap().iter().map(|key| key.as_str().unwrap().to_owned()));
        cursor = next_cursor.as_str().unwrap().to_owned();
        if cursor == "0" {
            break;
        }
    }
    assert!(actual == expected, "{:?}", Vec::from_iter(actual.symmetric_difference(&expected)));
    assert_eq!(
        call_when_loaded(&mut connection, &["DBSIZE"]),
        Value::Integer(expected.len() as i64)
    );

    // Loading is not a modification of the watched key.
    connection.call(["MULTI"]);
    connection.call(["GET", &overwritten]);
    connection.call(["STRLEN", &scripted]);
    assert_eq!(
        connection.call(["EXEC"]),
        Value::Array(vec![Value::Bulk("new".into()), Value::Integer(1001)])
    );
}

#[test]
fn flushall_cancels_loading() {
    let (mut cluster, mut connection) = take_over_slowly(|_| {});
    // FLUSHALL fails with ERR at an unclaimed slot, because it may have cleared earlier slots.
    wait_until("the claim of all slots", TIMEOUT, || {
        let controller = cluster.node(cluster.find_nodes(Role::Controller)[0]);
        controller.fetch_path("/status.json").contains("\"is_serving\":true")
    });
    assert_partly_resident(&mut connection);
    let reply = call_when_loaded(&mut connection, &["FLUSHALL"]);
    assert!(reply.is_ok(), "{reply:?}");
    for index in (0..KEY_COUNT).step_by(7) {
        assert_eq!(connection.call(["GET", &make_key(index)]), Value::Null);
    }
    assert_eq!(connection.call(["DBSIZE"]), Value::Integer(0));
    assert_eq!(connection.call(["RANDOMKEY"]), Value::Null);
    cluster.restart(cluster.find_owner("slot"));
    assert_eq!(cluster.connect().call_until_success(["GET", &make_key(1)]), Value::Null);
}

#[test]
fn member_commands_work_while_large_sorted_set_loads() {
    const MEMBER_COUNT: usize = 200_000;
    let (_cluster, mut connection) = take_over_slowly(|client| {
        let build_command = |first: usize| {
            let pairs = (first..first + 500)
                .flat_map(|index| [index.to_string(), format!("player{index}")]);
            ["ZADD", "{slot}:board"].map(String::from).into_iter().chain(pairs).collect()
        };
        send_commands(client, (0..MEMBER_COUNT).step_by(500).map(build_command));
    });
    assert_eq!(connection.call(["ZSCORE", "{slot}:board", "player77"]).as_str(), Some("77"));
    assert_eq!(connection.call(["ZSCORE", "{slot}:board", "absent"]), Value::Null);
    assert_eq!(
        connection.call(["ZINCRBY", "{slot}:board", "1000000", "player5"]).as_str(),
        Some("1000005")
    );
    assert_eq!(connection.call(["ZADD", "{slot}:board", "-1", "new"]), Value::Integer(1));
    assert_partly_resident(&mut connection);

    let rank = call_when_loaded(&mut connection, &["ZREVRANK", "{slot}:board", "player5"]);
    assert_eq!(rank, Value::Integer(0));
    assert_eq!(
        connection.call(["ZREVRANK", "{slot}:board", "new"]),
        Value::Integer(MEMBER_COUNT as i64)
    );
}

#[test]
fn serves_more_data_than_the_memory_limit() {
    const LIMIT_BYTES: usize = 4_000_000;
    let cluster = Cluster::builder().env("TERCET_MAX_MEMORY", LIMIT_BYTES).start();
    let mut client = cluster.connect();
    for first in (0..KEY_COUNT).step_by(50) {
        let pairs = (first..first + 50).flat_map(|index| [make_key(index), make_value(index)]);
        let command = Vec::from_iter(["MSET".to_owned()].into_iter().chain(pairs));
        wait_until("MSET to find memory", TIMEOUT, || client.call(&command).is_ok());
    }
    for is_after_takeover in [false, true] {
        if is_after_takeover {
            cluster.kill(cluster.find_owner("slot"));
        }
        for index in (0..KEY_COUNT).step_by(2) {
            let actual = client.call_until_success(["GET", &make_key(index)]);
            assert_eq!(actual.as_str(), Some(&*make_value(index)));
        }
        let mut connection = client.connect_to_owner("slot").unwrap();
        assert_eq!(
            call_when_loaded(&mut connection, &["DBSIZE"]),
            Value::Integer(KEY_COUNT as i64)
        );
        wait_until("eviction", TIMEOUT, || {
            read_info_field(&mut connection, "used_memory_dataset") <= LIMIT_BYTES
        });
    }
}

#[test]
fn sparse_slab_pages_are_freed_near_the_memory_limit() {
    const STRING_COUNT: usize = 60_000;
    let cluster = Cluster::builder().env("TERCET_MAX_MEMORY", "70MB").start();
    let mut client = cluster.connect();
    let format_value = |index: usize| format!("{index:01000}");
    let create_set = |index| vec!["SET".to_owned(), make_key(index), format_value(index)];
    send_commands(&mut client, (0..STRING_COUNT).map(create_set));
    let mut connection = client.connect_to_owner("slot").unwrap();
    let full_bytes = read_info_field(&mut connection, "used_memory");

    // Every page keeps a quarter of its entries.
    let deleted = (0..STRING_COUNT).filter(|index| index % 4 != 0);
    send_commands(&mut client, deleted.map(|index| vec!["DEL".to_owned(), make_key(index)]));
    wait_until("defragmentation", TIMEOUT, || {
        read_info_field(&mut connection, "used_memory") < full_bytes - 15_000_000
    });
    for index in (0..STRING_COUNT).step_by(4) {
        let actual = connection.call(["GET", &make_key(index)]);
        assert_eq!(actual.as_str(), Some(&*format_value(index)));
    }
}

#[test]
fn memory_holder_keeps_no_socket_open_and_exits_with_its_node() {
    let cluster = Cluster::builder().start();
    let index = cluster.find_nodes(Role::Compute)[0];
    let parent_field = format!("PPid:\t{}\n", cluster.node(index).pid);
    let read_status = |process: &Path| fs::read_to_string(process.join("status"));
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let holder = processes
        .find(|process| read_status(process).is_ok_and(|status| status.contains(&parent_field)))
        .expect("the node has a child");
    for entry in fs::read_dir(holder.join("fd")).unwrap().skip(3) {
        let target = fs::read_link(entry.unwrap().path()).unwrap();
        assert!(!target.to_string_lossy().starts_with("socket:"), "{target:?} is open");
    }

    cluster.kill_nodes(&[index]);
    wait_until("memory-holder exits", TIMEOUT, || {
        !read_status(&holder).is_ok_and(|status| !status.contains("State:\tZ"))
    });
}

#[test]
fn rolling_restart_applies_every_write_once() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut counts = [0; 32];
            while !is_finished.load(Ordering::Relaxed) {
                for (index, count) in counts.iter_mut().enumerate() {
                    // A loaded machine can outlast the hold. A connection error panics.
                    let reply = client.call(["INCR", &format!("counter{index}")]);
                    if !reply.as_error().is_some_and(|error| error.starts_with("TRYAGAIN")) {
                        *count += 1;
                        assert_eq!(reply, Value::Integer(*count));
                    }
                }
            }
        });
        scopeguard::defer!(is_finished.store(true, Ordering::Relaxed));
        for node in cluster.find_nodes(Role::Compute) {
            cluster.terminate(node);
            cluster.wait_for_exit(node);
            cluster.restart(node);
            wait_until("the restarted node to own a counter", TIMEOUT, || {
                (0..32).any(|index| cluster.find_owner(format!("counter{index}")) == node)
            });
        }
    });
}
