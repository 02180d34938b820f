//! The histograms from request to reply. A loaded machine only lengthens a phase, so the tests
//! assert lower bounds, or repeat until the phase dominates.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, Node, NodeIndex, Role, Value, wait_until,
};

/// Shorter than a lease.
const DELAY: Duration = Duration::from_millis(100);
const TOTAL_COUNT: &str = "tercet_compute_request_duration_seconds_count";

fn start_cluster() -> (Cluster, Connection) {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut connection = cluster.connect().connect_to_owner("key").unwrap();
    assert!(connection.call(["SET", "key", "value"]).is_ok());
    (cluster, connection)
}

fn get_compute_node(cluster: &Cluster) -> &Node {
    cluster.node(cluster.find_nodes(Role::Compute)[0])
}

fn read_sample(cluster: &Cluster, name: &str) -> f64 {
    let text = get_compute_node(cluster).fetch_path("/metrics");
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).expect(name)
}

fn read_phase_seconds(cluster: &Cluster, phase: &str) -> f64 {
    read_sample(cluster, &format!("tercet_compute_request_phase_seconds_sum{{phase=\"{phase}\"}}"))
}

fn read_total_seconds(cluster: &Cluster) -> f64 {
    read_sample(cluster, "tercet_compute_request_duration_seconds_sum")
}

/// Repeats `send_request` until `phase` has most of its duration, and most of [`DELAY`].
fn wait_for_phase(cluster: &Cluster, phase: &str, mut send_request: impl FnMut()) {
    wait_until(phase, DEFAULT_TIMEOUT, || {
        let (old_total, old_part) =
            (read_total_seconds(cluster), read_phase_seconds(cluster, phase));
        send_request();
        let total = read_total_seconds(cluster) - old_total;
        let part = read_phase_seconds(cluster, phase) - old_part;
        part >= 0.8 * total.max(DELAY.as_secs_f64()) && part <= total
    });
}

fn call_during_pause(
    cluster: &Cluster,
    nodes: &[NodeIndex],
    connection: &mut Connection,
    request: &[&str],
) {
    nodes.iter().for_each(|&index| cluster.pause(index));
    connection.send(request).unwrap();
    sleep(DELAY);
    nodes.iter().for_each(|&index| cluster.resume(index));
    connection.receive().unwrap();
}

#[test]
fn delay_is_reported_in_the_phase_that_caused_it() {
    let (cluster, mut connection) = start_cluster();
    let [compute, storage] = [Role::Compute, Role::Storage].map(|role| cluster.find_nodes(role));
    let cases: [(&str, &[NodeIndex], &[&str]); 5] = [
        ("confirmation", &storage[..2], &["GET", "key"]),
        ("commit", &storage[..2], &["SET", "key", "other"]),
        ("commit", &storage[..2], &["EVAL", "return redis.call('INCR', KEYS[1])", "1", "count"]),
        ("queue", &compute, &["GET", "key"]),
        ("execution", &[], &["EVAL", "for index = 1, 1e8 do end", "0"]),
    ];
    for (phase, nodes, request) in cases {
        wait_for_phase(&cluster, phase, || {
            call_during_pause(&cluster, nodes, &mut connection, request)
        });
    }
}

#[test]
fn wait_for_a_cold_key_is_reported_as_a_fetch() {
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MAX_LOAD_RATE", "1MB").start();
    let (mut client, value) = (cluster.connect(), "0123456789".repeat(10_000));
    for index in 0..600 {
        assert!(client.call(["SET", &format!("{{slot}}:{index}"), &value]).is_ok());
    }
    cluster.restart(cluster.find_owner("slot"));
    client.call_until_success(["GET", "{slot}:absent"]);
    let mut keys = (0..).map(|index| format!("{{slot}}:absent:{index}"));
    let declared = "return redis.call('GET', KEYS[1])";
    let undeclared = "return redis.call('GET', ARGV[1])";
    for prefix in
        [&["GET"][..], &["EVAL", declared, "1"], &["EVAL", undeclared, "1", "{slot}:absent"]]
    {
        let (old_seconds, key) = (read_phase_seconds(&cluster, "fetch"), keys.next().unwrap());
        assert_eq!(client.call_until_success([prefix, &[&key]].concat()), Value::Null);
        assert!(read_phase_seconds(&cluster, "fetch") > old_seconds, "{prefix:?}");
    }
}

#[test]
fn each_request_of_a_pipeline_is_counted_once() {
    let (cluster, mut connection) = start_cluster();
    let old_count = read_sample(&cluster, TOTAL_COUNT);
    let requests = "GET key\r\nINCR count\r\nPING\r\nMULTI\r\nGET key\r\nEXEC\r\nUNKNOWN\r\n";
    connection.send_raw(requests.repeat(100).as_bytes()).unwrap();
    (0..700).for_each(|_| _ = connection.receive().unwrap());
    assert_eq!(read_sample(&cluster, TOTAL_COUNT) - old_count, 700.0);
    for requests in [
        "GET key\r\nBLPOP list 0.01\r\n",
        "SETRANGE large 40000000 x\r\nPING\r\n",
        "GET large\r\nPING\r\n",
    ] {
        let old_count = read_sample(&cluster, TOTAL_COUNT);
        connection.send_raw(requests.as_bytes()).unwrap();
        (0..2).for_each(|_| _ = connection.receive().unwrap());
        assert_eq!(read_sample(&cluster, TOTAL_COUNT) - old_count, 2.0, "{requests}");
    }
}

#[test]
fn time_that_the_client_has_caused_is_not_reported() {
    let (cluster, mut connection) = start_cluster();
    let mut assert_unreported = |description, send_request: fn(&mut Connection)| {
        wait_until(description, DEFAULT_TIMEOUT, || {
            let old_seconds = read_total_seconds(&cluster);
            send_request(&mut connection);
            connection.receive().unwrap();
            connection.call(["PING"]);
            read_total_seconds(&cluster) - old_seconds < DELAY.as_secs_f64() / 2.0
        });
    };
    assert_unreported("BLPOP", |connection| connection.send(["BLPOP", "list", "0.1"]).unwrap());
    assert_unreported("a request in two parts", |connection| {
        connection.send_raw(b"GET k").unwrap();
        sleep(DELAY);
        connection.send_raw(b"ey\r\n").unwrap();
    });
}
