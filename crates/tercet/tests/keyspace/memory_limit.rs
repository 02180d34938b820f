//! One node with much more data than memory.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::{Keys, NodeScan, collect_keys};

pub fn start_node(max_memory: &str) -> (Cluster, Connection) {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut connection = connect(&cluster);
    assert!(connection.call(["CONFIG", "SET", "maxmemory", max_memory]).is_ok());
    (cluster, connection)
}

pub fn connect(cluster: &Cluster) -> Connection {
    Connection::open(&cluster.get_addresses(Role::Compute)[0]).unwrap()
}

/// Sends the inline `commands` in pipelines, and asserts that none fails.
pub fn run_commands(connection: &mut Connection, commands: impl Iterator<Item = String>) {
    for batch in Vec::from_iter(commands).chunks(200) {
        connection.send_raw((batch.join("\n") + "\n").as_bytes()).unwrap();
        batch.iter().for_each(|_| assert_eq!(connection.receive().unwrap().as_error(), None));
    }
}

fn read_info(connection: &mut Connection) -> String {
    connection.call(["INFO"]).as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_keyspace(cluster: &Cluster, expected: &Keys) {
    let mut connection = connect(cluster);
    assert_eq!(connection.call(["DBSIZE"]).as_integer(), Some(expected.len() as i64));
    assert!(collect_keys(&connection.call(["KEYS", "*"])) == *expected);
    assert!(NodeScan::open(&cluster.get_addresses(Role::Compute)[0]).read_rest() == *expected);
    assert!(expected.contains(connection.call(["RANDOMKEY"]).as_str().unwrap()));
}

#[test]
fn evicted_hashes_disappear_with_their_last_field() {
    let (cluster, mut connection) = start_node("2mb");
    let value = "x".repeat(2000);
    let write_hashes = |connection: &mut Connection| {
        let format_command =
            |index| format!("HSETEX {{{}}}{index} PX 2500 FIELDS 1 f {value}", index % 20);
        run_commands(connection, (0..3000).map(format_command));
    };
    assert!(connection.call(["SET", "persistent", "1"]).is_ok());
    write_hashes(&mut connection);
    wait_until("the hashes expire without an access", DEFAULT_TIMEOUT, || {
        read_info(&mut connection).contains("db0:keys=1,")
    });

    write_hashes(&mut connection);
    std::thread::sleep(std::time::Duration::from_millis(2502));
    assert_keyspace(&cluster, &Keys::from(["persistent".to_owned()]));
    assert_eq!(connection.call(["EXISTS", "{0}0"]).as_integer(), Some(0));
    assert_eq!(connection.call(["TYPE", "{1}1"]).as_str(), Some("none"));
}

#[test]
fn key_names_need_not_fit_in_memory() {
    let (mut cluster, mut connection) = start_node("1mb");
    let format_key = |index: usize| format!("{{{}}}{index:_<400}", index % 20);
    let mut expected = Keys::from_iter((0..20_000).map(format_key));
    run_commands(&mut connection, expected.iter().map(|key| format!("SET {key} 1 EX 3600")));
    // An overwrite needs no fetch, so it cannot tell whether it adds a key.
    run_commands(
        &mut connection,
        (19_000..21_000).chain(0..1000).map(|index| format!("SET {} 2", format_key(index))),
    );
    expected.extend((20_000..21_000).map(format_key));
    run_commands(&mut connection, (500..1500).map(|index| format!("DEL {}", format_key(index))));
    (500..1500).for_each(|index| _ = expected.remove(&format_key(index)));
    assert_keyspace(&cluster, &expected);
    assert!(read_info(&mut connection).contains("db0:keys=20000,expires=17500,"));
    connection.send_raw(b"MULTI\nDBSIZE\nEXEC\n").unwrap();
    let replies = [(); 3].map(|()| format!("{:?}", connection.receive().unwrap()));
    assert_eq!(replies[2], "[20000]");

    // Loading would take 8 s, and listing the keys must not depend on it.
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", "1MB");
    cluster.restart(index);
    assert_eq!(cluster.connect().call_until_success(["GET", &format_key(0)]).as_integer(), Some(2));
    assert!(NodeScan::open(&cluster.node(index).address).read_rest() == expected);
    wait_until("every slot is served", DEFAULT_TIMEOUT, || {
        connect(&cluster).call(["DBSIZE"]).as_error().is_none()
    });
    assert_keyspace(&cluster, &expected);
}

#[test]
fn large_values_are_evicted_while_small_keys_are_read() {
    let (cluster, mut connection) = start_node("10mb");
    let value = "x".repeat(1000);
    run_commands(&mut connection, (0..2000).map(|index| format!("SET small{index} {value}")));
    let is_done = AtomicBool::new(false);
    let errors = std::thread::scope(|scope| {
        let mut reader = connect(&cluster);
        let is_done = &is_done;
        scope.spawn(move || {
            for index in (0..2000).cycle().take_while(|_| !is_done.load(Relaxed)) {
                reader.call(["GET", &format!("small{index}")]);
            }
        });
        let value = "x".repeat(2 << 20);
        let replies =
            (0..30).map(|index| connection.call(["SET", &format!("large{index}"), &value]));
        let errors = Vec::from_iter(replies.filter(|reply| !reply.is_ok()));
        is_done.store(true, Relaxed);
        errors
    });
    assert!(errors.is_empty(), "{errors:?}");
    let mut expected = Keys::from_iter((0..2000).map(|index| format!("small{index}")));
    expected.extend((0..30).map(|index| format!("large{index}")));
    assert_keyspace(&cluster, &expected);
}

#[test]
fn keys_in_use_stay_resident_when_a_large_value_exhausts_the_memory() {
    let (cluster, mut connection) = start_node("10mb");
    let value = "x".repeat(1000);
    // Each slot has enough keys for every round of eviction.
    let format_key = |index: usize| format!("{{{}}}{index}", index % 7);
    let read_used_keys = |connection: &mut Connection| {
        run_commands(connection, (0..1000).map(|index| format!("GET {}", format_key(index))));
    };
    let writes = (0..9000).map(|index| format!("SET {} {value}", format_key(index)));
    run_commands(&mut connection, writes);
    read_used_keys(&mut connection);

    assert!(connection.call(["SET", "large", &"x".repeat(7 << 20)]).is_ok());
    let node = cluster.node(cluster.find_nodes(Role::Compute)[0]);
    wait_until("eviction has started", DEFAULT_TIMEOUT, || {
        !node.fetch_path("/metrics").contains("\ntercet_compute_evicted_bytes_total 0\n")
    });
    // This write waits for eviction.
    assert!(connection.call(["SET", "last", "1"]).is_ok());
    read_used_keys(&mut connection);
    let metrics = node.fetch_path("/metrics");
    assert!(metrics.contains("\ntercet_compute_fetch_duration_seconds_count 0\n"), "{metrics}");
}

#[test]
fn names_that_a_script_lists_are_evicted_while_it_runs() {
    let (_cluster, mut connection) = start_node("4mb");
    run_commands(&mut connection, (0..40_000).map(|index| format!("SET {{t}}{index:_<1000} 1")));
    let script = "return {#redis.call('KEYS', '{t}7_*'), redis.call('INFO', 'memory'):match('used_memory_dataset:(%d+)')}";
    let reply = connection.call(["EVAL", script, "1", "t"]);
    let Some([key_count, table_bytes]) = reply.as_array() else {
        panic!("EVAL returned {reply:?}")
    };
    assert_eq!(key_count.as_integer(), Some(1));
    assert!(table_bytes.as_integer().unwrap() < 20 << 20, "{reply:?}");
}
