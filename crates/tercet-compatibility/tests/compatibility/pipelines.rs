//! Clients' pipelines keep their order across the MOVED replies of handoffs and an evacuation.
//!
//! Each client pushes 1, 2, 3, ... to the list `{order}:NAME`, and accepts no error, except that fred
//! can get one in place of a reordering.

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use fred::prelude::{ClientLike, ListInterface, ServerConfig};
use tercet_bench::testbed::{Fault, TercetCluster, TercetConfig, Testbed};
use tercet_testkit::{
    Cluster, DEFAULT_TIMEOUT, KnownLimits, NodeIndex, expect_known_failure, wait_until,
};

use crate::{build_script_command, run_program, wait_for_success};

const SCRIPTS: [(&str, &str); 6] = [
    ("redis-py", "python/pipelines.py"),
    ("redis-py-asyncio", "python/pipelines.py"),
    ("glide", "python/pipelines.py"),
    ("ioredis", "nodejs/pipelines.js"),
    ("node-redis", "nodejs/pipelines.js"),
    ("node-redis-explicit", "nodejs/pipelines.js"),
];
const PIPELINE_LENGTH: usize = 50;
const DRAIN_COUNT: usize = 3;

fn iter_client_names() -> impl Iterator<Item = &'static str> {
    SCRIPTS.into_iter().map(|(name, _)| name).chain(["redis-rs", "fred"])
}

fn make_key(name: &str) -> String {
    format!("{{order}}:{name}")
}

#[test]
fn pipelines_keep_their_order_across_handoffs_and_evacuation() {
    let delay: Fault = "delay:compute-0@0s".parse().unwrap();
    let mut testbed = TercetCluster::start(&TercetConfig {
        builder: Cluster::builder(),
        schedule: std::slice::from_ref(&delay),
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    })
    .unwrap();
    let cluster = &mut testbed.cluster;
    let (port, stop_file) = (cluster.port(), cluster.directory().join("stop"));
    let programs = SCRIPTS.map(|(name, script)| {
        let mut command = build_script_command(script);
        command.arg(name).arg(&stop_file).arg(port.to_string());
        (name, cluster.processes_mut().spawn(&mut command, name))
    });
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let redis_rs = runtime.spawn(run_redis_rs(port, stop_file.clone()));
    let fred = runtime.spawn(run_fred(port, stop_file.clone()));

    wait_for_progress(cluster);
    let owner = cluster.find_owner("order");
    for flag in ["--no-wait", "--cancel"].repeat(DRAIN_COUNT) {
        let old_owner = cluster.find_owner("order");
        cluster.run_command(&["drain", &cluster.node(owner).address, flag]);
        wait_for_handoff(cluster, old_owner);
    }
    let delay = Fault { selector: format!("zone-{}", cluster.node(owner).zone), ..delay };
    let targets = delay.resolve_targets(&testbed).unwrap();
    testbed.inject_fault(delay.kind, &targets).unwrap();
    let cluster = &mut testbed.cluster;
    wait_for_handoff(cluster, owner);

    File::create(stop_file).unwrap();
    for (name, pid) in programs {
        wait_for_success(cluster.processes_mut(), pid, name);
    }
    runtime.block_on(redis_rs).unwrap();
    let refused_numbers = runtime.block_on(fred).unwrap();
    assert!(
        refused_numbers.len() <= (2 * DRAIN_COUNT + 1) * PIPELINE_LENGTH,
        "{refused_numbers:?}"
    );
    let mut client = cluster.connect();
    for name in iter_client_names() {
        let list = client.call(["LRANGE", &make_key(name), "0", "-1"]);
        let elements = list.as_array().unwrap().iter();
        let numbers: Vec<usize> =
            elements.map(|element| element.as_str().unwrap().parse().unwrap()).collect();
        let expected = (1..).filter(|number| name != "fred" || !refused_numbers.contains(number));
        let mismatch =
            numbers.into_iter().zip(expected).find(|(actual, expected)| actual != expected);
        assert_eq!(mismatch, None, "{name} reordered, repeated or lost a write");
    }
}

/// Runs `command`, which increments `order`, across `inject_fault`. Returns the number of faults
/// with which its output ends.
fn run_across_fault(mut command: Command, inject_fault: impl FnOnce(&Cluster)) -> usize {
    let mut cluster = Cluster::start();
    let stop_file = cluster.directory().join("stop");
    command.arg(&stop_file).arg(cluster.port().to_string());
    let pid = cluster.processes_mut().spawn(&mut command, "client");
    let wait_for_batches = |cluster: &Cluster| {
        let mut client = cluster.connect();
        let mut read_count = || client.call_until_success(["INCRBY", "order", "0"]).as_integer();
        let min_count = read_count().map(|count| count + 2 * PIPELINE_LENGTH as i64);
        wait_until("the client makes progress", DEFAULT_TIMEOUT, || read_count() >= min_count);
    };
    wait_for_batches(&cluster);
    inject_fault(&cluster);
    wait_for_batches(&cluster);
    File::create(stop_file).unwrap();
    let output = wait_for_success(cluster.processes_mut(), pid, "client");
    output.trim_end().rsplit(' ').next().unwrap().parse().expect(&output)
}

/// A client has one batch in flight, and a change of owner can affect that one and the next.
fn check_known_faults(description: &str, fault_count: usize, owner_change_count: usize) {
    KnownLimits { target: 0, hard_limit: 2 * owner_change_count }
        .check_value(description, fault_count);
}

/// For a fault that every change of owner causes.
fn expect_known_faults(description: &str, fault_count: usize) {
    check_known_faults(description, fault_count, 1);
    expect_known_failure(if fault_count == 0 { Ok(()) } else { Err(description.into()) });
}

fn drain_owner(cluster: &Cluster) {
    cluster.run_command(&["drain", &cluster.node(cluster.find_owner("order")).address]);
}

#[test]
fn scan_of_threaded_redis_py_6_is_complete_after_a_drain() {
    let has_omitted_node = |_| {
        let mut command = build_script_command("python/old_redis_py.py");
        command.arg("scan");
        let omitted_count = run_across_fault(command, drain_owner);
        assert!(omitted_count <= 1, "SCAN omitted {omitted_count} nodes");
        omitted_count > 0
    };
    // An error makes the library load the whole map, which repairs it.
    expect_known_failure(match (0..3).any(has_omitted_node) {
        true => Err("SCAN omitted a node".to_owned()),
        false => Ok(()),
    });
}

#[test]
fn threaded_redis_py_keeps_the_order_of_a_pipeline_in_a_drain() {
    let command = build_script_command("python/split_pipeline.py");
    expect_known_faults(
        "the number of reordered pipelines",
        run_across_fault(command, drain_owner),
    );
}

fn count_faulty_batches(client_name: &str, inject_fault: impl FnOnce(&Cluster)) -> usize {
    let mut command = build_script_command("nodejs/batch_faults.js");
    command.arg(client_name);
    run_across_fault(command, inject_fault)
}

#[test]
fn multi_slot_pipelines_of_ioredis_5_get_no_error_in_a_drain() {
    let fault_count = count_faulty_batches("ioredis5-multi-slot", |cluster| {
        cluster.run_command(&["drain", &cluster.node(cluster.find_owner("order")).address]);
        // The former owner forwards such pipelines for up to 1 s.
        std::thread::sleep(Duration::from_secs(2));
    });
    expect_known_faults("the number of redirected pipelines", fault_count);
}

fn move_slot_repeatedly(cluster: &Cluster) {
    let address = &cluster.node(cluster.find_owner("order")).address;
    for flag in ["--no-wait", "--cancel", "--no-wait"] {
        let old_owner = cluster.find_owner("order");
        cluster.run_command(&["drain", address, flag]);
        wait_until("the slot moves", DEFAULT_TIMEOUT, || cluster.find_owner("order") != old_owner);
    }
}

#[test]
fn auto_pipelining_of_ioredis_gets_no_error_in_moves() {
    let fault_count = count_faulty_batches("ioredis-auto-pipelining", move_slot_repeatedly);
    check_known_faults("the number of rejected batches", fault_count, 3);
}

#[test]
fn node_redis_pipelines_get_no_redirect_in_consecutive_moves() {
    let fault_count = count_faulty_batches("node-redis-pipeline", |cluster| {
        let [owner, other] =
            ["order", "c"].map(|key| &cluster.node(cluster.find_owner(key)).address);
        // Each return of `other` postpones the reports of `owner`.
        let start = std::time::Instant::now();
        for index in (0..).take_while(|_| start.elapsed() < Duration::from_secs(5)) {
            cluster.run_command(&["drain", other]);
            if index == 1 {
                cluster.run_command(&["drain", owner]);
            }
            cluster.run_command(&["drain", other, "--cancel"]);
            wait_until("the slot returns", DEFAULT_TIMEOUT, || {
                cluster.node(cluster.find_owner("c")).address == *other
            });
        }
    });
    assert_eq!(fault_count, 0, "pipelines were redirected");
}

#[test]
fn node_redis_with_blocking_commands_gets_no_error_in_a_drain() {
    let fault_count = count_faulty_batches("node-redis-blocking", drain_owner);
    check_known_faults("the number of batches with an error", fault_count, 1);
}

#[test]
fn transactions_of_node_redis_5_get_no_error_in_a_drain() {
    let fault_count = count_faulty_batches("node-redis5-transaction", drain_owner);
    expect_known_faults("the number of redirected transactions", fault_count);
}

#[test]
fn concurrent_ioredis_command_stays_behind_a_transaction_in_a_drain() {
    assert_eq!(count_faulty_batches("ioredis-transaction", drain_owner), 0);
}

#[test]
fn equal_ioredis_command_stays_behind_a_transaction_in_a_drain() {
    let fault_count = count_faulty_batches("ioredis-equal-transaction", drain_owner);
    check_known_faults("the number of overtaken transactions", fault_count, 1);
}

fn wait_for_handoff(cluster: &Cluster, old_owner: NodeIndex) {
    wait_until("the slot moves", DEFAULT_TIMEOUT, || cluster.find_owner("order") != old_owner);
    wait_for_progress(cluster);
}

fn wait_for_progress(cluster: &Cluster) {
    let mut client = cluster.connect();
    for name in iter_client_names() {
        let mut read_length = || client.call(["LLEN", &make_key(name)]).as_integer().unwrap();
        let min_length = read_length() + 2 * PIPELINE_LENGTH as i64;
        wait_until(&format!("{name} makes progress"), DEFAULT_TIMEOUT, || {
            read_length() >= min_length
        });
    }
}

async fn run_redis_rs(port: u16, stop_file: PathBuf) {
    let client = redis::cluster::ClusterClient::new([format!("redis://127.0.0.1:{port}")]).unwrap();
    let connection = &client.get_async_connection().await.unwrap();
    send_pipelines(stop_file, |numbers| async move {
        let mut pipeline = redis::pipe();
        numbers.for_each(|number| _ = pipeline.rpush(make_key("redis-rs"), number));
        pipeline.exec_async(&mut connection.clone()).await.unwrap();
    })
    .await;
}

/// Returns the numbers that were refused, because fred had sent later ones first.
async fn run_fred(port: u16, stop_file: PathBuf) -> Vec<usize> {
    let refused_numbers = &Mutex::new(Vec::new());
    let server = ServerConfig::new_clustered(vec![("127.0.0.1", port)]);
    let config = fred::prelude::Config { server, ..Default::default() };
    let client = &fred::prelude::Builder::from_config(config).build().unwrap();
    client.init().await.unwrap();
    send_pipelines(stop_file, |numbers| async move {
        let pipeline = client.pipeline();
        for number in numbers.clone() {
            let () = pipeline.rpush(make_key("fred"), number.to_string()).await.unwrap();
        }
        for (number, result) in numbers.zip(pipeline.try_all::<i64>().await) {
            if let Err(error) = result {
                assert!(error.details().contains("a later write to its key"), "{error}");
                refused_numbers.lock().unwrap().push(number);
            }
        }
    })
    .await;
    refused_numbers.lock().unwrap().clone()
}

async fn send_pipelines<F: Future<Output = ()>>(
    stop_file: PathBuf,
    send_pipeline: impl Fn(Range<usize>) -> F,
) {
    for first in (1..).step_by(PIPELINE_LENGTH).take_while(|_| !stop_file.exists()) {
        send_pipeline(first..first + PIPELINE_LENGTH).await;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[test]
fn node_redis_4_repeats_no_write_behind_a_request_for_another_node() {
    let cluster = Cluster::start();
    let mut command = build_script_command("nodejs/multi_slot_pipeline.js");
    run_program(command.arg(cluster.port().to_string()));
}
