//! Clients and libraries keep writing while the owner of their keys fails.
//!
//! Each one logs `ok SEQUENCE UNIX_MILLISECONDS` per acknowledged operation. With `--nocapture`,
//! the tests print the longest interval between two acknowledgements.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fred::prelude::{ClientLike, ReconnectPolicy, ServerConfig, SetsInterface};
use redis::AsyncCommands;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Value, wait_until};
use tokio::sync::Mutex;

use crate::{build_script_command, get_client_ports, wait_for_success};

/// Each client adds its sequence numbers to the set `{failover}:NAME`.
const PYTHON_CLIENTS: &[&str] = &["redis-py", "redis-py-asyncio", "glide"];
const NODE_CLIENTS: &[&str] = &["ioredis", "node-redis"];
const RUST_CLIENTS: &[&str] = &["redis-rs", "fred"];
/// Each library checks its own results before it exits.
const NODE_LIBRARIES: &[&str] = &["bullmq", "redlock", "rate-limiter-flexible", "connect-redis"];

/// The limit in promise P5.
const MAX_UNAVAILABILITY_MS: u64 = 10_000;

#[test]
fn clients_recover_from_killed_owner() {
    check_failover(Cluster::kill);
}

#[test]
fn clients_recover_from_paused_owner() {
    check_failover(Cluster::pause);
}

fn check_failover(inject_fault: fn(&Cluster, NodeIndex)) {
    let mut cluster = Cluster::start();
    let (ports, stop_file) = (get_client_ports(&cluster), cluster.directory().join("stop"));
    let mut programs = Vec::new();
    for name in [PYTHON_CLIENTS, NODE_CLIENTS, NODE_LIBRARIES].concat() {
        let mut command = build_script_command(if PYTHON_CLIENTS.contains(&name) {
            "python/failover.py"
        } else {
            "nodejs/failover.js"
        });
        command.arg(name).arg(&stop_file).args(ports.iter().map(u16::to_string));
        programs.push((name, cluster.processes_mut().spawn(&mut command, name)));
    }
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    runtime.block_on(start_redis_rs(&ports, cluster.directory()));
    runtime.block_on(start_fred(&ports, cluster.directory()));

    let names = [PYTHON_CLIENTS, NODE_CLIENTS, RUST_CLIENTS, NODE_LIBRARIES].concat();
    let wait_for_progress = |cluster: &mut Cluster| {
        let start_ms = get_time_ms();
        for name in &names {
            wait_until(&format!("{name} makes progress"), DEFAULT_TIMEOUT, || {
                read_acknowledgements(cluster, name)
                    .iter()
                    .filter(|entry| entry.time_ms > start_ms)
                    .count()
                    >= 20
            });
        }
    };
    wait_for_progress(&mut cluster);
    inject_fault(&cluster, cluster.find_owner("{failover}"));
    wait_for_progress(&mut cluster);
    drop(runtime);
    File::create(stop_file).unwrap();
    for (name, pid) in programs {
        wait_for_success(cluster.processes_mut(), pid, name);
    }

    let mut client = cluster.connect().with_timeout(Duration::from_secs(1));
    for name in names {
        let acknowledgements = read_acknowledgements(&mut cluster, name);
        let gap_ms = acknowledgements
            .windows(2)
            .map(|pair| pair[1].time_ms.saturating_sub(pair[0].time_ms))
            .max()
            .unwrap();
        println!("recovery of {name}: {gap_ms} ms");
        assert!(gap_ms <= MAX_UNAVAILABILITY_MS, "{name} was unavailable for {gap_ms} ms");
        if !NODE_LIBRARIES.contains(&name) {
            let members = client.call_until_success(["SMEMBERS", &format!("{{failover}}:{name}")]);
            for Acknowledgement { sequence, .. } in &acknowledgements {
                assert!(
                    members.as_array().unwrap().contains(sequence),
                    "{name} lost write {sequence:?}"
                );
            }
        }
    }
}

struct Acknowledgement {
    sequence: Value,
    time_ms: u64,
}

fn read_acknowledgements(cluster: &mut Cluster, name: &str) -> Vec<Acknowledgement> {
    let parse_line = |line: &str| {
        let (sequence, time_ms) = line.strip_prefix("ok ")?.split_once(' ')?;
        Some(Acknowledgement { sequence: sequence.into(), time_ms: time_ms.parse().ok()? })
    };
    cluster.processes_mut().read_log(name).lines().filter_map(parse_line).collect()
}

fn get_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

async fn start_redis_rs(ports: &[u16], directory: &Path) {
    let builder = redis::cluster::ClusterClient::builder(
        ports.iter().map(|port| format!("redis://127.0.0.1:{port}")),
    );
    let client = builder
        .response_timeout(Duration::from_secs(1))
        .connection_timeout(Duration::from_secs(1))
        .build()
        .unwrap();
    let connection = Arc::new(Mutex::new(client.get_async_connection().await.unwrap()));
    spawn_writer("redis-rs", directory, move |key, sequence| {
        let (client, connection) = (client.clone(), Arc::clone(&connection));
        async move {
            let mut connection = connection.lock().await;
            let result = connection.sadd(key, sequence).await;
            // redis-rs keeps routing to a node that is silent but connected.
            if result.as_ref().is_err_and(redis::RedisError::is_timeout) {
                *connection = client.get_async_connection().await?;
            }
            result
        }
    });
}

async fn start_fred(ports: &[u16], directory: &Path) {
    let server =
        ServerConfig::new_clustered(ports.iter().map(|&port| ("127.0.0.1", port)).collect());
    let client =
        fred::prelude::Builder::from_config(fred::prelude::Config { server, ..Default::default() })
            .set_policy(ReconnectPolicy::new_constant(0, 100))
            .with_performance_config(|config| {
                config.default_command_timeout = Duration::from_secs(1)
            })
            .with_connection_config(|config| {
                config.connection_timeout = Duration::from_secs(1);
                config.internal_command_timeout = Duration::from_secs(1);
            })
            .build()
            .unwrap();
    client.init().await.unwrap();
    spawn_writer("fred", directory, move |key, sequence| {
        let client = client.clone();
        async move {
            let result = client.sadd(key, sequence).await;
            // Each write restarts fred's own timer for unresponsive connections.
            if result.as_ref().is_err_and(|error| *error.kind() == fred::error::ErrorKind::Timeout)
            {
                client.force_reconnection().await?;
            }
            result
        }
    });
}

fn spawn_writer<F, E>(
    name: &str,
    directory: &Path,
    add_member: impl Fn(String, u32) -> F + Send + 'static,
) where
    F: Future<Output = Result<(), E>> + Send,
    E: std::fmt::Display,
{
    let key = format!("{{failover}}:{name}");
    let mut log = File::create(directory.join(format!("logs/{name}.log"))).unwrap();
    tokio::spawn(async move {
        for sequence in 1.. {
            let line = match add_member(key.clone(), sequence).await {
                Ok(()) => format!("ok {sequence} {}\n", get_time_ms()),
                Err(error) => format!("error {error}\n"),
            };
            log.write_all(line.as_bytes()).unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn bullmq_worker_recovers_from_a_timeout_at_its_start() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let pid = cluster.node(cluster.find_owner("start")).pid;
    let mut command = build_script_command("nodejs/worker_start.js");
    let output = crate::run_program(command.args([cluster.port().to_string(), pid.to_string()]));
    let has_recovered = output.contains("completed: true");
    tercet_testkit::expect_known_failure(
        has_recovered.then_some(()).ok_or("the worker hangs".into()),
    );
}

fn has_redis_py_6_fault(scenario: &str) -> bool {
    let cluster = Cluster::start();
    let [failed, healthy] = ["a", "b"].map(|key| cluster.node(cluster.find_owner(key)));
    let port = healthy.address.rsplit(':').next().unwrap();
    let mut command = build_script_command("python/old_redis_py.py");
    let output = crate::run_program(command.args([scenario, &failed.pid.to_string(), port]));
    output.contains("fault: True")
}

#[test]
fn asyncio_pipeline_of_redis_py_6_repeats_no_write_on_a_healthy_node() {
    assert!(!has_redis_py_6_fault("pipeline"), "a repeated HSET overwrote an acknowledged HINCRBY");
}

#[test]
fn transactions_of_redis_py_6_recover_from_a_crash() {
    tercet_testkit::expect_known_failure(match has_redis_py_6_fault("transaction") {
        true => Err("a transaction for a healthy slot raised AttributeError".into()),
        false => Ok(()),
    });
}
