//! Checks a recorded history of forwarded pipelines, while owners are drained, paused and killed.
//!
//! Each command appends a unique element to a shared list, whose final contents give the order.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::forwarding::count_forwarded_commands;
use crate::support::Client;

const KEYS: [&str; 6] = ["a", "b", "c", "d", "f", "g"];
const LIBRARIES: [(&str, &str); 3] =
    [("jedis", "5.2.0"), ("Lettuce", "6.3.2"), ("ioredis", "6.2.0")];
const PIPELINE_LENGTH: usize = 24;

struct Operation {
    key: &'static str,
    element: String,
    connection_number: usize,
    /// The commands of a pipeline share it.
    call_time: Instant,
    return_time: Instant,
    /// `None` if the connection closed first.
    reply: Option<Value>,
}

/// Sends every command to `address`, whatever it replies.
fn record_history(
    address: &str,
    (library, version): (&str, &str),
    pipeline_count: &AtomicUsize,
    is_stopped: &AtomicBool,
) -> Vec<Operation> {
    let connect = || Client::connect(address).set_library(library, version);
    let (mut client, mut connection_number, mut history) = (connect(), 0, Vec::new());
    while !is_stopped.load(Relaxed) {
        let commands =
            Vec::from_iter((history.len()..).take(PIPELINE_LENGTH).map(|number| {
                (KEYS[number * number / 7 % KEYS.len()], format!("{library}-{number}"))
            }));
        let lines = commands.iter().map(|(key, element)| format!("RPUSH {key} {element}\n"));
        let call_time = Instant::now();
        let mut is_open = client.0.send_raw(lines.collect::<String>().as_bytes()).is_ok();
        for (key, element) in commands {
            let reply = is_open.then(|| client.0.receive().ok()).flatten();
            is_open = reply.is_some();
            let return_time = Instant::now();
            history.push(Operation {
                key,
                element,
                connection_number,
                call_time,
                return_time,
                reply,
            });
        }
        if !is_open {
            (client, connection_number) = (connect(), connection_number + 1);
        }
        pipeline_count.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_millis(2));
    }
    history
}

/// `indexes` gives each element's index in its list, counted from 1.
fn check_client(history: &[Operation], indexes: &HashMap<String, i64>) {
    let (mut last_indexes, mut refusal_times) = (HashMap::new(), HashMap::new());
    for Operation { key, element, connection_number, call_time, reply, .. } in history {
        let index = indexes.get(element).copied();
        match reply.as_ref().map(|reply| (reply.as_integer(), reply.as_error())) {
            Some((Some(length), _)) => {
                assert_eq!(index, Some(length), "{element} is lost or moved")
            }
            Some((_, Some(error))) if !error.starts_with("UNKNOWNOUTCOME") => {
                assert_eq!(index, None, "{element} was executed despite {error} (I7)");
                refusal_times.insert(key, call_time);
            }
            _ => {}
        }
        if index.is_some() {
            assert_ne!(refusal_times.get(key), Some(&call_time), "{element} follows a refusal");
            let last_index = last_indexes.insert((connection_number, key), index).flatten();
            assert!(last_index < index, "{element} overtook an earlier command (I8)");
        }
    }
}

fn check_real_time_order(operations: &[&Operation], indexes: &HashMap<String, i64>, key: &str) {
    let applied = operations.iter().filter(|operation| operation.key == key);
    let mut applied = Vec::from_iter(
        applied.filter_map(|operation| Some((indexes.get(&operation.element)?, operation))),
    );
    applied.sort_by_key(|entry| entry.0);
    let mut latest_call_time = applied[0].1.call_time;
    for (_, operation) in applied {
        let is_acknowledged =
            operation.reply.as_ref().is_some_and(|reply| reply.as_error().is_none());
        assert!(
            !is_acknowledged || latest_call_time < operation.return_time,
            "{}",
            operation.element
        );
        latest_call_time = latest_call_time.max(operation.call_time);
    }
}

#[test]
fn forwarded_pipelines_are_linearizable_and_keep_their_order() {
    let cluster = Cluster::start();
    let [entry, paused, killed] = cluster.find_nodes(Role::Compute)[..] else { unreachable!() };
    let get_address = |node| &*cluster.node(node).address;
    let (pipeline_count, is_stopped) = (AtomicUsize::new(0), AtomicBool::new(false));
    let wait_for_ownership = |node, is_owner: bool| {
        wait_until("the slots move", DEFAULT_TIMEOUT, || {
            let nodes = Client::connect(get_address(entry)).call_for_text("CLUSTER NODES");
            let line =
                nodes.lines().find(|line| line.contains(&format!(" {}@", get_address(node))));
            line.unwrap().ends_with("connected") != is_owner
        });
        let min_count = pipeline_count.load(Relaxed) + 30;
        wait_until("clients continue", DEFAULT_TIMEOUT, || {
            pipeline_count.load(Relaxed) > min_count
        });
    };
    let histories = std::thread::scope(|scope| {
        let (address, counter, flag) = (get_address(entry), &pipeline_count, &is_stopped);
        let clients = LIBRARIES
            .map(|library| scope.spawn(move || record_history(address, library, counter, flag)));
        let stop_guard = scopeguard::guard((), |()| is_stopped.store(true, Relaxed));
        for node in [entry, paused] {
            for (flag, is_owner) in [("--no-wait", false), ("--cancel", true)] {
                cluster.run_command(&["drain", get_address(node), flag]);
                wait_for_ownership(node, is_owner);
            }
        }
        cluster.pause(paused);
        wait_for_ownership(paused, false);
        cluster.resume(paused);
        wait_for_ownership(paused, true);
        cluster.kill(killed);
        wait_for_ownership(killed, false);
        drop(stop_guard);
        clients.map(|client| client.join().unwrap())
    });

    let (mut reader, mut indexes) = (cluster.connect(), HashMap::new());
    for key in KEYS {
        let list = reader.call_until_success(["LRANGE", key, "0", "-1"]);
        for (element, index) in list.as_array().unwrap().iter().zip(1..) {
            assert_eq!(indexes.insert(element.as_str().unwrap().to_owned(), index), None);
        }
    }
    histories.iter().for_each(|history| check_client(history, &indexes));
    let operations = Vec::from_iter(histories.iter().flatten());
    KEYS.iter().for_each(|key| check_real_time_order(&operations, &indexes, key));
    assert_ne!(count_forwarded_commands(cluster.node(entry)), 0);
}
