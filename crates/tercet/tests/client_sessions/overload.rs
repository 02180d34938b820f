//! An event loop sheds requests once its clients give up on them, and not before.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use tercet_resp::{Value, encode_request};
use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, KnownLimits, Role, expect_known_failure, wait_until,
};

use crate::support::{Client, configure_single_node};

/// One pipeline of each takes the node about a second.
const CLIENT_COUNT: usize = 400;
const SLOW_SCRIPT: &str = "for i = 1, 6e5 do end";
const CLIENT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Counts {
    executed: AtomicUsize,
    refused: AtomicUsize,
}

/// The pipelines of one client by their outcome.
#[derive(Default)]
struct History {
    executed: Vec<usize>,
    refused: Vec<usize>,
}

/// Each pipeline appends its number to a list twice, the second time in a transaction.
fn send_pipeline(connection: &mut Connection, key: &str, number: usize) -> Option<Vec<Value>> {
    let (push, mut pipeline) = (["RPUSH", key, &number.to_string()], Vec::new());
    for request in [&push[..], &["EVAL", SLOW_SCRIPT, "1", key], &["MULTI"], &push, &["EXEC"]] {
        encode_request(&mut pipeline, request);
    }
    connection.send_raw(&pipeline).ok()?;
    (0..5).map(|_| connection.receive().ok()).collect()
}

fn run_client(
    address: &str,
    key: &str,
    is_named: bool,
    timeout: Duration,
    counts: &Counts,
    is_stopped: &AtomicBool,
) -> History {
    let (mut history, mut connection) = (History::default(), None);
    let connect = || {
        let client = Client::connect(address);
        if is_named { client.set_library("jedis", "5.2.0").0 } else { client.0 }
    };
    // A library without a name may share its connection, so it must not retry.
    let expected_refusal = match is_named {
        true => "TRYAGAIN The node is overloaded",
        false => "UNKNOWNOUTCOME The command was not executed, because the node is overloaded",
    };
    for number in (0..).take_while(|_| !is_stopped.load(Relaxed)) {
        let mut open_connection = connection.take().unwrap_or_else(connect);
        open_connection.set_timeout(timeout);
        let Some(replies) = send_pipeline(&mut open_connection, key, number) else { continue };
        connection = Some(open_connection);
        let errors = Vec::from_iter(replies.iter().filter_map(Value::as_error));
        if errors.first().is_some_and(|error| error.ends_with("node is overloaded")) {
            assert_eq!(errors[..3], [expected_refusal; 3]);
            assert_eq!(errors.len(), 4, "a refused pipeline has the replies {replies:?}");
            history.refused.push(number);
            counts.refused.fetch_add(1, Relaxed);
        } else if errors.is_empty() {
            history.executed.push(number);
            counts.executed.fetch_add(1, Relaxed);
        }
    }
    history
}

/// Runs the clients until `is_done`, and checks that their lists agree with their replies.
fn run_load(cluster: &Cluster, timeout: Duration, is_done: impl Fn(&Counts) -> bool) {
    let address = &cluster.node(cluster.find_nodes(Role::Compute)[0]).address;
    let (counts, is_stopped) = (&Counts::default(), &AtomicBool::new(false));
    let keys = Vec::from_iter((0..CLIENT_COUNT).map(|index| format!("list{index}")));
    let histories: Vec<History> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| {
            scope.spawn(move || {
                run_client(address, key, index % 2 == 0, timeout, counts, is_stopped)
            })
        }));
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        while !is_done(counts) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        is_stopped.store(true, Relaxed);
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(is_done(counts), "{:?} executed, {:?} refused", counts.executed, counts.refused);
    let mut client = cluster.connect();
    for (key, history) in keys.iter().zip(histories) {
        let mut list = Value::Null;
        // On a slow machine, the script of a client that has given up can still hold the slot.
        wait_until("the slot is free", DEFAULT_TIMEOUT, || {
            list = client.call_until_success(["LRANGE", key, "0", "-1"]);
            !list.as_error().is_some_and(|error| error.starts_with("BUSY"))
        });
        let parse_number = |value: &Value| value.as_str().unwrap().parse::<usize>().unwrap();
        let elements = list.as_array().unwrap_or_else(|| panic!("LRANGE returned {list:?}"));
        let mut numbers = Vec::from_iter(elements.iter().map(parse_number));
        assert!(history.refused.iter().all(|number| !numbers.contains(number)), "{key}");
        let executed = BTreeSet::from_iter(&history.executed);
        numbers.retain(|number| executed.contains(number));
        assert_eq!(
            numbers,
            Vec::from_iter(history.executed.iter().flat_map(|&number| [number; 2]))
        );
    }
}

fn start_node() -> (Cluster, Client) {
    let cluster = configure_single_node().threads(1).start();
    let client = Client::connect_to_first(&cluster);
    (cluster, client)
}

#[test]
fn overloaded_node_executes_the_writes_behind_client_reply() {
    let (cluster, mut client) = start_node();
    let mut writers = Vec::from_iter((0..100).map(|_| Client::connect_to_first(&cluster)));
    let has_sent = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let (cluster, has_sent) = (&cluster, &has_sent);
        scope.spawn(|| run_load(cluster, CLIENT_TIMEOUT, |_| has_sent.load(Relaxed)));
        wait_until("the node sheds load", DEFAULT_TIMEOUT, || {
            client.read_info_counter("shed_pipelines") >= 100
        });
        for writer in &mut writers {
            writer.send("CLIENT REPLY OFF\nINCR count\nCLIENT REPLY ON");
        }
        writers.iter_mut().for_each(|writer| writer.assert_received("+OK"));
        has_sent.store(true, Relaxed);
    });
    assert_eq!(cluster.connect().call_until_success(["GET", "count"]), "100".into());
}

#[test]
fn suppressed_refusal_of_a_write_closes_the_connection() {
    let (cluster, mut client) = start_node();
    cluster.kill_nodes(&cluster.find_nodes(Role::Storage));
    client.wait_for_reply("GET a", "CLUSTERDOWN");
    client.send("CLIENT REPLY SKIP\nSET b 1\nPING");
    client.assert_closed();
}

#[test]
fn overloaded_node_refuses_whole_pipelines_and_serves_the_others_in_time() {
    let (cluster, mut client) = start_node();
    run_load(&cluster, CLIENT_TIMEOUT, |counts| {
        counts.executed.load(Relaxed) >= 1000 && counts.refused.load(Relaxed) >= 1000
    });
    assert!(client.read_info_counter("shed_pipelines") >= 1000);
    let log = cluster.read_log(cluster.find_nodes(Role::Compute)[0]);
    assert!(!log.contains("lost slots"), "{log}");
}

#[test]
fn clients_that_wait_for_a_long_queue_are_not_refused() {
    let (cluster, mut client) = start_node();
    run_load(&cluster, DEFAULT_TIMEOUT, |counts| counts.executed.load(Relaxed) >= 1200);
    assert_eq!(client.read_info_counter("shed_pipelines"), 0);
}

#[test]
fn queue_of_a_shared_connection_stays_below_a_client_timeout() {
    let (_cluster, client) = start_node();
    let mut client = client.set_library("ioredis", "6.2.0");
    let measure_last_latency = |request_count| {
        let start_time = Instant::now();
        client.send(&vec![format!("EVAL '{SLOW_SCRIPT}' 1 key"); request_count].join("\n"));
        // Once the node refuses a request, this fails.
        (0..request_count).for_each(|_| client.assert_received("null"));
        let latency = start_time.elapsed();
        assert!(latency <= DEFAULT_TIMEOUT, "the last request took {latency:?}");
        latency
    };
    // A fast machine needs the longer queue.
    let mut latencies = [CLIENT_COUNT, 10 * CLIENT_COUNT].into_iter().map(measure_last_latency);
    expect_known_failure(match latencies.find(|&latency| latency > CLIENT_TIMEOUT) {
        Some(latency) => Err(format!("no request was refused, and the last took {latency:?}")),
        None => Ok(()),
    });
}

#[test]
fn requests_behind_a_slow_script_are_not_refused_although_others_give_up() {
    let (cluster, mut client) = start_node();
    let mut script_client = Client::connect_to_first(&cluster);
    script_client
        .send("EVAL 'local deadline = os.clock() + 1 repeat until os.clock() > deadline' 1 key");
    wait_until("the script holds its slot", DEFAULT_TIMEOUT, || {
        client.call_for_text("CLIENT LIST").contains("cmd=eval")
    });
    let [waiting_clients, closing_clients] = [(); 2].map(|()| {
        let mut clients = Vec::from_iter((0..20).map(|_| Client::connect_to_first(&cluster)));
        clients.iter_mut().for_each(|client| client.send("STRLEN key"));
        clients
    });
    std::thread::sleep(CLIENT_TIMEOUT);
    drop(closing_clients);
    waiting_clients.into_iter().for_each(|mut client| client.assert_received("0"));
    assert_eq!(client.read_info_counter("shed_pipelines"), 0);
}

/// The loop reads each request at once, so the whole queue is that of the slot's lock.
#[test]
fn overloaded_slot_refuses_old_requests_and_serves_the_others_in_time() {
    check_overloaded_slot(&["EVAL"]);
}

/// SADD is for another slot, which has no queue.
#[test]
fn overloaded_slot_refuses_whole_pipelines_and_completes_the_others_in_time() {
    check_overloaded_slot(&["EVAL", "EVAL", "SADD", "EVAL"]);
}

#[test]
fn overloaded_slot_refuses_old_transactions_and_serves_the_others_in_time() {
    check_overloaded_slot(&["MULTI", "EVAL", "EXEC"]);
}

fn check_overloaded_slot(command_names: &[&str]) {
    let cluster = configure_single_node().threads(2).start();
    let address = &cluster.node(cluster.find_nodes(Role::Compute)[0]).address;
    let script = format!("{SLOW_SCRIPT} redis.call('SADD', KEYS[1], ARGV[1]) return 1");
    let (counts, deadline) = (Counts::default(), Instant::now() + DEFAULT_TIMEOUT);
    let is_done = || counts.executed.load(Relaxed) >= 300 && counts.refused.load(Relaxed) >= 3000;
    let run_client = |client_index| {
        let (mut refused_ids, mut connection) = (Vec::new(), None);
        for number in (0..).take_while(|_| !is_done() && Instant::now() < deadline) {
            let connect = || Client::connect(address).set_library("jedis", "5.2.0").0;
            let mut open_connection = connection.take().unwrap_or_else(connect);
            open_connection.set_timeout(CLIENT_TIMEOUT);
            let (id, mut request) = (format!("{client_index}:{number}"), Vec::new());
            for &name in command_names {
                match name {
                    "EVAL" => encode_request(&mut request, &[name, &script, "1", "set", &id]),
                    "SADD" => encode_request(&mut request, &[name, "other", &id]),
                    _ => encode_request(&mut request, &[name]),
                }
            }
            open_connection.send_raw(&request).unwrap();
            let replies = command_names.iter().map(|_| open_connection.receive());
            let Ok(replies) = replies.collect::<Result<Vec<_>, _>>() else { continue };
            connection = Some(open_connection);
            let errors = Vec::from_iter(replies.iter().filter_map(Value::as_error));
            if errors.contains(&"TRYAGAIN The node is overloaded") {
                refused_ids.push(id);
                counts.refused.fetch_add(1, Relaxed);
            } else if errors.is_empty() && counts.refused.load(Relaxed) > 0 {
                counts.executed.fetch_add(1, Relaxed);
            }
        }
        refused_ids
    };
    let refused_ids = std::thread::scope(|scope| {
        let spawn_client = |index| scope.spawn(move || run_client(index));
        let threads = Vec::from_iter((0..CLIENT_COUNT).map(spawn_client));
        BTreeSet::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    assert!(is_done(), "{:?} executed, {:?} refused", counts.executed, counts.refused);
    for key in ["set", "other"] {
        let members = cluster.connect().call_until_success(["SMEMBERS", key]);
        for member in members.as_array().unwrap() {
            assert!(!refused_ids.contains(member.as_str().unwrap()), "{member:?} was refused");
        }
    }
}

#[test]
fn overloaded_node_keeps_nine_tenths_of_its_goodput() {
    let (cluster, mut client) = start_node();
    let [healthy_duration, overloaded_duration] =
        [DEFAULT_TIMEOUT, CLIENT_TIMEOUT].map(|timeout| {
            client.call("FLUSHALL");
            let (start_time, end_time) = (Instant::now(), OnceCell::new());
            run_load(&cluster, timeout, |counts| {
                let is_done = counts.executed.load(Relaxed) >= 2 * CLIENT_COUNT;
                is_done.then(|| end_time.get_or_init(Instant::now)).is_some()
            });
            *end_time.get().unwrap() - start_time
        });
    let lost_percent = 100.0 * (1.0 - healthy_duration.div_duration_f64(overloaded_duration));
    KnownLimits { target: 10.0, hard_limit: 97.0 }
        .check_value("the percentage of lost goodput", lost_percent);
}
