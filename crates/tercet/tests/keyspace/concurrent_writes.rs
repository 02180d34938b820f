//! Listing and counting the keys of a slot while they change.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::memory_limit::{connect, run_commands, start_node};
use crate::{Keys, collect_keys};

/// Calls `action` while another connection repeats `write`.
fn run_during_writes<R: Send>(
    cluster: &Cluster,
    mut write: impl FnMut(&mut Connection) + Send,
    action: impl FnOnce() -> R + Send,
) -> R {
    let (mut connection, is_finished) = (connect(cluster), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                write(&mut connection);
            }
        });
        let result = scope.spawn(action).join();
        is_finished.store(true, Relaxed);
        result.unwrap()
    })
}

#[test]
fn keys_never_sees_half_of_a_rename() {
    // With 1 MB, most names must be read from storage.
    for (max_memory, call_count) in [("1gb", 200), ("1mb", 20)] {
        let (cluster, mut connection) = start_node(max_memory);
        let value = "x".repeat(200);
        run_commands(&mut connection, (0..20_000).map(|index| format!("SET {{t}}{index} {value}")));
        assert!(connection.call(["SET", "{t}token0", "1"]).is_ok());
        let mut index = 0;
        let rename_token = |connection: &mut Connection| {
            let commands = (index..index + 20)
                .map(|old| format!("RENAME {{t}}token{old} {{t}}token{}", old + 1));
            run_commands(connection, commands);
            index += 20;
        };
        run_during_writes(&cluster, rename_token, || {
            for _ in 0..call_count {
                let reply = connection.call(["KEYS", "{t}token*"]);
                assert_eq!(collect_keys(&reply).len(), 1, "{reply:?}");
            }
        });
    }
}

fn format_long_key(index: usize) -> String {
    format!("{{t}}{index:_<200}")
}

/// The names of one slot have four times the size of the node's memory.
fn start_with_evicted_names() -> (Cluster, Connection) {
    let (cluster, mut connection) = start_node("1mb");
    let commands = (0..20_000).map(|index| format!("SET {} 1", format_long_key(index)));
    run_commands(&mut connection, commands);
    (cluster, connection)
}

#[test]
fn keys_lists_one_state_of_a_changing_slot_whose_names_exceed_the_memory() {
    let (cluster, mut connection) = start_with_evicted_names();
    let mut index = 0;
    let rename_keys = |connection: &mut Connection| {
        let format_command =
            |old| format!("RENAME {} {}", format_long_key(old), format_long_key(old + 20_000));
        run_commands(connection, (index..index + 20).map(format_command));
        index += 20;
    };
    run_during_writes(&cluster, rename_keys, || {
        for _ in 0..5 {
            let reply = connection.call(["KEYS", "*"]);
            let parse_index = |key: String| key[3..].trim_end_matches('_').parse().unwrap();
            let mut indexes: Vec<usize> =
                collect_keys(&reply).into_iter().map(parse_index).collect();
            indexes.sort_unstable();
            assert!(indexes.iter().copied().eq(indexes[0]..indexes[0] + 20_000));
            assert_eq!(reply.as_array().unwrap().len(), 20_000);
            let reply = connection.call(["CLUSTER", "GETKEYSINSLOT", "15891", "15000"]);
            assert_eq!(collect_keys(&reply).len(), 15_000);
        }
    });
}

#[test]
fn former_owner_does_not_report_its_slots_as_empty() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let old_owner = cluster.find_nodes(Role::Compute)[0];
    let mut connections = [(); 8].map(|()| connect(&cluster));
    for connection in &mut connections {
        wait_until("the slot is known to be empty", DEFAULT_TIMEOUT, || {
            connection.call(["KEYS", "*"]).as_array().is_some()
        });
    }
    cluster.pause(old_owner);
    let new_owner = cluster.add_node(Role::Compute, "b");
    wait_until("the new owner has the key", DEFAULT_TIMEOUT, || {
        let connection = Connection::open(&cluster.node(new_owner).address);
        connection
            .and_then(|mut new| new.try_call(["SET", "{t}gold", "1"]))
            .is_ok_and(|reply| reply.is_ok())
    });
    for connection in &mut connections {
        connection.send(["SCAN", "0", "MATCH", "{t}*"]).unwrap();
    }
    cluster.resume(old_owner);
    for connection in &mut connections {
        if let Some([_, keys]) =
            connection.receive().ok().as_ref().and_then(|reply| reply.as_array())
        {
            assert_eq!(collect_keys(keys), Keys::from(["{t}gold".to_owned()]));
        }
    }
}

#[test]
fn dbsize_lets_writes_continue_while_it_verifies_fingerprints() {
    const KEY_COUNT: usize = 400_000;
    let (cluster, mut connection) = start_node("1gb");
    let format_command = |first: usize, step: usize| {
        let pairs = (0..200).map(|index| format!(" {{t}}{} 1", first + index * step));
        format!("MSET{}", pairs.collect::<String>())
    };
    run_commands(
        &mut connection,
        (0..KEY_COUNT).step_by(200).map(|first| format_command(first, 1)),
    );
    assert!(connection.call(["CONFIG", "SET", "maxmemory", "1"]).is_ok());
    std::thread::sleep(Duration::from_secs(2));
    assert!(connection.call(["CONFIG", "SET", "maxmemory", "1gb"]).is_ok());
    wait_until("writes are accepted", DEFAULT_TIMEOUT, || {
        connection.call(["SET", "{t}0", "1"]).is_ok()
    });
    // Each of these writes leaves it unknown whether it has replaced an evicted key.
    run_commands(
        &mut connection,
        (0..KEY_COUNT).step_by(4000).map(|first| format_command(first, 20)),
    );
    let (mut index, mut max_latency) = (1, Duration::ZERO);
    let write_key = |connection: &mut Connection| {
        let start = Instant::now();
        connection.call(["SET", &format!("{{t}}{}", index % KEY_COUNT), "1"]);
        (index, max_latency) = (index + 20, max_latency.max(start.elapsed()));
    };
    let start = Instant::now();
    let reply = run_during_writes(&cluster, write_key, || connection.call(["DBSIZE"]));
    assert_eq!(reply.as_integer(), Some(KEY_COUNT as i64));
    let duration = start.elapsed();
    println!("DBSIZE took {duration:?}, and a write {max_latency:?}");
    assert!(max_latency < Duration::from_secs(2).max(duration / 2));
}
