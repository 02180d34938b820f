//! Pipelines of plain commands for many slots, which are forwarded, wait for fetches, or execute on
//! the bulk loop. Each write appends its ID to a list, so its reply is its position in the history.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_resp::encode_request;
use tercet_testkit::{Cluster, ClusterBuilder, Connection, DEFAULT_TIMEOUT, Role, Value};

use crate::faults::{
    FAULTS, Fault, StopGuard, create_generator, get_error_code, inject_fault, is_retryable,
    read_metric, run_schedule,
};
use crate::sequences::inject_owner_faults;

/// The name and version that each client reports. The last one is never forwarded.
const LIBRARIES: [(&str, &str); 7] = [
    ("ioredis", "5.11.1"),
    ("node-redis", "6.4.0"),
    ("jedis", "5.2.0"),
    ("SE.Redis", "2.8.58"),
    ("Lettuce", "6.3.2"),
    ("unknown", "1"),
    ("rueidis", "1.0.81"),
];
const KEY_COUNT: usize = 600;
/// Makes the lists exceed a memory limit of 1 MB per node.
const ELEMENT_LENGTH: usize = 300;
/// More than an event loop parses itself.
const BULK_ARGUMENT_COUNT: usize = 17_000;
const REQUEST_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    /// The length of the list.
    Acknowledged(usize),
    /// The rest of the pipeline's commands for the slot must be refused too.
    Retryable,
    Refused,
    Unknown,
    NoReply,
}

#[derive(Debug)]
struct Operation {
    key_index: usize,
    /// `None` for a read.
    write_id: Option<u64>,
    /// The client's index, and the number of its earlier pipelines.
    pipeline_id: (usize, usize),
    interval: Range<Instant>,
    outcome: Outcome,
}

fn get_key(key_index: usize) -> String {
    format!("list:{key_index}")
}

fn connect_as(address: &str, client_index: usize) -> std::io::Result<Connection> {
    // Half of the clients time out while a paused node holds their requests.
    let is_waiting = client_index >= LIBRARIES.len();
    let timeout = if is_waiting { DEFAULT_TIMEOUT } else { Duration::from_secs(1) };
    let (name, version) = LIBRARIES[client_index % LIBRARIES.len()];
    let mut connection = Connection::open_with_timeout(address, timeout)?;
    connection.try_call(["CLIENT", "SETINFO", "LIB-NAME", name])?;
    connection.try_call(["CLIENT", "SETINFO", "LIB-VER", version])?;
    if name == "node-redis" {
        connection.try_call(["HELLO", "3"])?;
        connection.try_call(["CLIENT", "MAINT_NOTIFICATIONS", "ON"])?;
    }
    Ok(connection)
}

/// Appends a write of `write_id` or a read to `request`, and returns the number of its replies.
fn encode_operation(
    request: &mut Vec<u8>,
    key: &str,
    write_id: Option<u64>,
    generator: &mut ChaCha8Rng,
) -> usize {
    let element = write_id.map(|id| format!("{id:0ELEMENT_LENGTH$}"));
    let command = element.as_ref().map_or(vec!["LLEN", key], |element| vec!["RPUSH", key, element]);
    let script = "return redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))";
    let encode_script = |request: &mut Vec<u8>, key_count: usize| {
        let (count, keys) = (key_count.to_string(), vec![key; key_count]);
        let arguments = [&["EVAL", script, &count], &keys[..], &command[..1], &command[2..]];
        encode_request(request, &arguments.concat());
    };
    match generator.random_range(0..1000) {
        0..2 => encode_script(request, BULK_ARGUMENT_COUNT),
        2..50 => encode_script(request, 1),
        choice @ 50..150 => {
            let key_count = if choice < 52 { BULK_ARGUMENT_COUNT } else { 1 };
            encode_request(request, &["MULTI"]);
            encode_request(request, &[vec!["EXISTS"], vec![key; key_count]].concat());
            encode_request(request, &command);
            encode_request(request, &["EXEC"]);
            return 4;
        }
        _ => encode_request(request, &command),
    }
    1
}

fn receive_outcome(connection: &mut Connection, reply_count: usize, library: &str) -> Outcome {
    // It replaces a retryable error for a library that would then repeat an executed write.
    let is_withheld_refusal = |reply: &Value| {
        let prefix = "UNKNOWNOUTCOME The command was not executed, because its slot has moved";
        library == "unknown" && reply.as_error().is_some_and(|error| error.starts_with(prefix))
    };
    let replies = std::iter::from_fn(|| connection.receive().ok());
    let replies =
        Vec::from_iter(replies.filter(|reply| !matches!(reply, Value::Push(_))).take(reply_count));
    let Some(reply) = replies.get(reply_count - 1) else { return Outcome::NoReply };
    let length = reply.as_array().map_or(reply, |elements| &elements[1]).as_integer();
    match (length, get_error_code(reply)) {
        (Some(length), _) => Outcome::Acknowledged(length as usize),
        _ if replies.iter().any(is_withheld_refusal) => Outcome::Retryable,
        (_, Some("UNKNOWNOUTCOME")) => Outcome::Unknown,
        _ if replies.iter().any(is_retryable) => Outcome::Retryable,
        (_, Some("OOM" | "EXECABORT")) => Outcome::Refused,
        _ => panic!("unexpected replies: {replies:?}"),
    }
}

/// Sends pipelines to random nodes, whatever their slots, and resends nothing.
fn record_operations(
    addresses: &[String],
    client_index: usize,
    mut generator: ChaCha8Rng,
    is_stopped: &AtomicBool,
) -> Vec<Operation> {
    let (mut operations, generator) = (Vec::new(), &mut generator);
    let mut write_ids = (client_index as u64) << 32..;
    let mut open_connection = None;
    for pipeline_index in (0..).take_while(|_| !is_stopped.load(Relaxed)) {
        sleep(REQUEST_INTERVAL);
        let connect = || connect_as(addresses.choose(generator).unwrap(), client_index).ok();
        let Some(mut connection) = open_connection.take().or_else(connect) else { continue };
        // Low indexes are hot, so that clients conflict, and high ones are evicted.
        let key_indexes = [4, 30, KEY_COUNT, KEY_COUNT].map(|end| generator.random_range(0..end));
        let (mut request, mut sent_operations) = (Vec::new(), Vec::new());
        for _ in 0..generator.random_range(1..12) {
            let key_index = *key_indexes.choose(generator).unwrap();
            let is_write = generator.random_bool(if key_index < 30 { 0.05 } else { 0.5 });
            let write_id = write_ids.next().filter(|_| is_write);
            let count = encode_operation(&mut request, &get_key(key_index), write_id, generator);
            sent_operations.push((key_index, write_id, count));
        }
        let start = Instant::now();
        let mut is_open = connection.send_raw(&request).is_ok() && !generator.random_bool(0.01);
        for (key_index, write_id, reply_count) in sent_operations {
            let outcome = match is_open {
                true => receive_outcome(
                    &mut connection,
                    reply_count,
                    LIBRARIES[client_index % LIBRARIES.len()].0,
                ),
                false => Outcome::NoReply,
            };
            is_open = outcome != Outcome::NoReply;
            let (pipeline_id, interval) = ((client_index, pipeline_index), start..Instant::now());
            operations.push(Operation { key_index, write_id, pipeline_id, interval, outcome });
        }
        open_connection = Some(connection).filter(|_| is_open && !generator.random_bool(0.02));
    }
    operations
}

/// `operations` has each pipeline's operations on one key in order, and `ids` is the final list.
fn check_key(operations: &[&Operation], ids: &[u64]) {
    let positions: HashMap<u64, usize> = ids.iter().copied().zip(1..).collect();
    assert_eq!(positions.len(), ids.len(), "a write took effect twice");
    // Sorting by these linearizes the operations: a read follows the write whose length it saw.
    let mut ranked_operations = Vec::new();
    for pipeline in operations.chunk_by(|first, second| first.pipeline_id == second.pipeline_id) {
        let (mut previous_rank, mut is_refused) = ((0, false), false);
        for &operation in pipeline {
            let position = operation.write_id.and_then(|id| positions.get(&id).copied());
            let rank = match (operation.outcome, operation.write_id) {
                (Outcome::Acknowledged(length), None) => Some((length, true)),
                (Outcome::Acknowledged(length), Some(_)) => {
                    assert_eq!(position, Some(length), "lost or moved: {operation:?}");
                    Some((length, false))
                }
                (Outcome::Retryable | Outcome::Refused, _) => {
                    assert_eq!(position, None, "a refused write took effect: {operation:?}");
                    None
                }
                _ => position.map(|position| (position, false)),
            };
            is_refused |= operation.outcome == Outcome::Retryable;
            let Some(rank) = rank else { continue };
            assert!(!is_refused, "a command overtook a refused one: {pipeline:#?}");
            assert!(rank.0 <= ids.len(), "a read saw a lost write: {operation:?}");
            assert!(rank >= previous_rank, "a pipeline was reordered: {pipeline:#?}");
            previous_rank = rank;
            ranked_operations.push((rank, operation));
        }
    }
    ranked_operations.sort_by_key(|&(rank, operation)| (rank, operation.interval.start));
    let mut last_started = None::<&Operation>;
    for (_, operation) in ranked_operations {
        let previous = last_started.filter(|last| last.interval.start > operation.interval.start);
        let has_ended = |later: &Operation| {
            operation.outcome != Outcome::NoReply && operation.interval.end < later.interval.start
        };
        assert!(!previous.is_some_and(has_ended), "{previous:?} missed {operation:?}");
        last_started = previous.or(Some(operation));
    }
}

fn check_pipelines(builder: ClusterBuilder, inject_faults: fn(&mut Cluster, &mut ChaCha8Rng)) {
    let mut generator = create_generator();
    let mut cluster = builder.threads(2).start();
    let (addresses, is_stopped) = (&cluster.get_addresses(Role::Compute), &AtomicBool::new(false));
    let mut client = cluster.connect();
    // The padding stays at the head of each list.
    let padding = format!("{:06000}", u64::MAX);
    for key_index in 0..KEY_COUNT {
        client.call_until_success(["RPUSH", &get_key(key_index), &padding]);
    }
    let operations = scope(|scope| {
        let stop_guard = StopGuard(is_stopped);
        let threads = Vec::from_iter((0..2 * LIBRARIES.len()).map(|client_index| {
            let generator = ChaCha8Rng::from_rng(&mut generator);
            scope.spawn(move || record_operations(addresses, client_index, generator, is_stopped))
        }));
        inject_faults(&mut cluster, &mut generator);
        sleep(Duration::from_secs(1));
        drop(stop_guard);
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });

    let mut operations_by_key = vec![Vec::new(); KEY_COUNT];
    operations.iter().for_each(|operation| operations_by_key[operation.key_index].push(operation));
    let mut client = cluster.connect();
    for (key_index, operations) in operations_by_key.iter().enumerate() {
        let reply = client.call_until_success(["LRANGE", &get_key(key_index), "0", "-1"]);
        let parse_id = |element: &Value| element.as_str().unwrap().parse().unwrap();
        check_key(operations, &Vec::from_iter(reply.as_array().unwrap().iter().map(parse_id)));
    }
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for operation in &operations {
        let outcome = format!("{:?}", operation.outcome);
        *counts.entry(outcome.split('(').next().unwrap().to_owned()).or_default() += 1;
    }
    let forwarded_count: u64 = (cluster.find_nodes(Role::Compute).into_iter())
        .map(|index| read_metric(&cluster, index, "tercet_compute_forwarded_commands_total"))
        .sum();
    println!("pipelines: {counts:?}, {forwarded_count} forwarded since the last restarts");
    assert!(counts["Acknowledged"] > 200 && forwarded_count > 0);
}

#[test]
fn forwarded_pipelines_with_evicted_keys_are_linearizable() {
    check_pipelines(Cluster::builder().env("TERCET_MAX_MEMORY", "1MB"), |cluster, generator| {
        run_schedule(cluster, generator, FAULTS, |cluster, fault, generator| match fault {
            // After SIGTERM, a node would forward for these clients for 35 s.
            Fault::DrainCompute => {
                let address =
                    cluster.get_addresses(Role::Compute).choose(generator).unwrap().clone();
                cluster.run_command(&["drain", &address]);
                sleep(Duration::from_secs(1));
                cluster.run_command(&["drain", "--cancel", &address]);
            }
            _ => inject_fault(cluster, fault, generator),
        });
    });
}

#[test]
fn forwarded_pipelines_are_linearizable_across_warm_returns() {
    check_pipelines(Cluster::builder(), |cluster, generator| {
        // These keys have three different owners.
        inject_owner_faults(cluster, generator, &["a", "b", "c"].map(str::to_owned));
    });
}
