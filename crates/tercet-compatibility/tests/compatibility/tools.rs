//! Administration, benchmark and monitoring tools, and the cluster features of clients.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_for_value};

use crate::{build_script_command, run_program};

#[test]
fn serves_replica_reads_functions_and_messages_to_cluster_clients() {
    let cluster = Cluster::start();
    run_program(build_script_command("python/features.py").arg(cluster.port().to_string()));
}

#[test]
fn passes_valkey_cli_cluster_check() {
    let cluster = Cluster::start();
    cluster.connect().call(["SET", "key", "value"]);
    let output = run_program(Command::new("valkey-cli").args([
        "--cluster",
        "check",
        &cluster.node(0).address,
    ]));
    for expected in ["1 keys in 3 primaries", "All nodes agree", "All 16384 slots covered"] {
        assert!(output.contains(expected), "{expected:?} is not in:\n{output}");
    }
}

#[test]
fn valkey_cli_reports_keys_after_their_slot_has_moved() {
    let cluster = Cluster::start();
    cluster.connect().call(["SET", "key", "value"]);
    let address = &cluster.node(cluster.find_owner("key")).address;
    cluster.run_command(&["drain", address]);
    for option in ["--bigkeys", "--memkeys", "--hotkeys"] {
        run_program(Command::new("valkey-cli").args(["-u", &format!("redis://{address}"), option]));
    }
}

#[test]
fn serves_valkey_benchmark() {
    let cluster = Cluster::start();
    let port = cluster.port().to_string();
    // The `fcall` test would otherwise send the same key to every node.
    let arguments = ["--cluster", "--csv", "-n", "2000", "-p", &port, "--num-keys-in-fcall", "0"];
    let output = run_program(Command::new("valkey-benchmark").args(arguments));
    assert!(!output.contains("WARNING") && !output.contains("Error"), "{output}");
    for test in ["SET", "GET", "INCR", "SPOP", "ZPOPMIN", "LRANGE_100", "MSET", "FCALL"] {
        assert!(output.contains(&format!("\n\"{test}")), "{test} is not in:\n{output}");
    }
}

#[test]
#[ignore = "needs Debian packages: run `cargo xtask conformance`"]
fn serves_redis_exporter() {
    let mut cluster = Cluster::start();
    cluster.connect().call(["SET", "key", "value"]);
    let exporter_address = format!("127.0.0.1:{}", cluster.allocate_port());
    let mut command = Command::new("prometheus-redis-exporter");
    command.args([
        "-redis.addr",
        &cluster.node(cluster.find_owner("key")).address,
        "-web.listen-address",
        &exporter_address,
    ]);
    cluster.processes_mut().spawn(&mut command, "exporter");

    let mut stream = wait_for_value("the exporter listens", DEFAULT_TIMEOUT, || {
        TcpStream::connect(&exporter_address).ok()
    });
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    for expected in [
        "redis_up 1",
        "redis_db_keys{db=\"db0\"} 1",
        "redis_cluster_slots_assigned 16384",
        "redis_commands_total{cmd=\"set\"} 1",
        "redis_memory_used_bytes ",
    ] {
        assert!(
            metrics.lines().any(|line| line.starts_with(expected)),
            "{expected:?} is not in:\n{metrics}"
        );
    }
    let log = cluster.processes_mut().read_log("exporter");
    assert!(!log.contains("level=error"), "{log}");
}
