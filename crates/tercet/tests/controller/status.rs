//! `tercet status`, the controller's metrics and the status page.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{
    Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, ShiftedClock, wait_for_value, wait_until,
};

use crate::support::{CounterWorkload, find_controllers, wait_for_status, wait_until_healthy};

fn fetch_path(cluster: &Cluster, node: NodeIndex, path: &str) -> String {
    let mut stream =
        TcpStream::connect(cluster.node(node).get_flag("--metrics-listen").unwrap()).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn kill_zone_c(cluster: &Cluster) {
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    wait_for_status(cluster, "zone c is reported down", |status| {
        status.is_stable && status.problems.iter().any(|problem| problem == "Zone c is down.")
    });
}

#[track_caller]
fn assert_contains(text: &str, expected_parts: &[&str]) {
    for expected in expected_parts {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
}

#[test]
fn describes_zone_loss() {
    let cluster = Cluster::start();
    wait_until_healthy(&cluster);
    assert_contains(
        &cluster.run_command(&["status"]),
        &["is healthy: 16384 of 16384 slots are served."],
    );
    kill_zone_c(&cluster);
    let storage_problem =
        format!("Storage nodes down: {}.", cluster.get_addresses(Role::Storage)[2]);
    assert_contains(
        &cluster.run_command(&["status"]),
        &[
            "is degraded: 16384 of 16384",
            "16384 slots are under-replicated",
            "Zone c is down.",
            &storage_problem,
        ],
    );
    cluster.kill(cluster.find_nodes(Role::Storage)[0]);
    let status = wait_for_status(&cluster, "no slot has a quorum", |status| {
        status.slot_counts.without_quorum > 0
    });
    assert_eq!(status.condition, "unavailable");
    assert_eq!(
        status.problems[0],
        "16384 slots are unavailable, with fewer than two reachable replicas."
    );
}

#[test]
fn crashed_compute_node_is_no_problem_once_it_is_replaced() {
    let mut cluster = Cluster::start();
    let crashed = cluster.find_nodes(Role::Compute)[0];
    let address = cluster.node(crashed).address.clone();
    cluster.kill(crashed);
    let expected = [format!("Compute nodes down: {address}.")];
    wait_for_status(&cluster, "only the node is missing", |status| {
        status.is_stable && status.problems == expected
    });
    cluster.add_node(Role::Compute, "a");
    let status = wait_until_healthy(&cluster);
    let node = status.compute_nodes.iter().find(|node| node.address == address).unwrap();
    assert_eq!((status.condition.as_str(), node.state.as_str()), ("healthy", "replaced"));
}

#[test]
fn restart_check_fails_while_a_controller_or_storage_node_is_down() {
    let mut cluster = Cluster::start();
    let wait_for_check = |cluster: &Cluster, expected_code, expected_text| {
        wait_until(expected_text, DEFAULT_TIMEOUT, || {
            let output = cluster.build_command(&["check-restart"]).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            output.status.code() == Some(expected_code) && text.contains(expected_text)
        });
    };
    for (role, problem) in [(Role::Controller, "Controllers down"), (Role::Storage, "nodes down")] {
        let node = cluster.find_nodes(role)[0];
        cluster.kill(node);
        let output = cluster.build_command(&["check-restart"]).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "directly after the exit of a {role:?}");
        wait_for_check(&cluster, 1, problem);
        cluster.restart(node);
        wait_for_check(&cluster, 0, "One node can be restarted.");
    }
}

#[test]
fn reports_commit_latency_under_load() {
    let cluster = Cluster::start();
    let workload = CounterWorkload::start(&cluster);
    wait_for_status(&cluster, "every node reports a mean and a higher p99", |status| {
        let mut nodes = status.compute_nodes.iter();
        nodes.all(|node| {
            node.commit_latency_ms.is_some() && node.commit_latency_p99_ms > node.commit_latency_ms
        })
    });
    assert_contains(&cluster.run_command(&["status"]), &["COMMIT P99"]);
    workload.finish(&cluster);
}

#[test]
fn names_a_storage_node_that_answers_slowly() {
    let cluster = Cluster::start();
    let slow_node = cluster.find_nodes(Role::Storage)[1];
    let expected =
        format!("Storage nodes that answer slowly: {}.", cluster.node(slow_node).address);
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop_guard = scopeguard::guard((), |()| is_stopped.store(true, Relaxed));
        scope.spawn(|| {
            while !is_stopped.load(Relaxed) {
                cluster.pause(slow_node);
                sleep(Duration::from_millis(120));
                cluster.resume(slow_node);
                sleep(Duration::from_millis(10));
            }
        });
        wait_for_status(&cluster, &expected, |status| status.problems.contains(&expected));
    });
    wait_until_healthy(&cluster);
}

#[test]
fn names_a_storage_node_with_a_slow_disk() {
    let mut cluster = Cluster::start();
    let slow_node = cluster.find_nodes(Role::Storage)[1];
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    clock.apply_to_node(cluster.node_mut(slow_node));
    cluster.node_mut(slow_node).argv.insert(1, "DIRECT_WRITE_DELAY_MS=100".to_owned());
    cluster.restart(slow_node);
    let workload = CounterWorkload::start(&cluster);
    let expected = format!("Storage nodes with a slow disk: {}.", cluster.node(slow_node).address);
    wait_for_status(&cluster, &expected, |status| status.problems.contains(&expected));
    assert_contains(&cluster.run_command(&["status"]), &["WAL WRITE"]);
    workload.finish(&cluster);
}

#[test]
fn serves_metrics_readiness_and_status_over_http() {
    let cluster = Cluster::start();
    let [leader, follower, other_follower] = find_controllers(&cluster);
    cluster.kill(cluster.find_nodes(Role::Compute)[1]);
    wait_for_status(&cluster, "the takeover completes", |status| {
        status.is_stable && status.compute_nodes[1].slot_count == 0
    });
    assert_contains(
        &fetch_path(&cluster, leader, "/metrics"),
        &[
            "tercet_controller_is_leader 1",
            "tercet_controller_takeover_slots_total 5461",
            "tercet_controller_slots{state=\"serving\"} 16384",
            "tercet_controller_nodes{node_role=\"compute\",state=\"down\"} 1",
        ],
    );
    assert_contains(
        &fetch_path(&cluster, follower, "/metrics"),
        &["tercet_controller_is_leader 0"],
    );
    assert_contains(&fetch_path(&cluster, follower, "/status.json"), &["\"is_serving\":true"]);
    assert_contains(&fetch_path(&cluster, follower, "/ready"), &["200 OK"]);

    cluster.kill_nodes(&[follower, other_follower]);
    wait_until("the leader reports that it has no quorum", DEFAULT_TIMEOUT, || {
        ["/ready", "/status.json"]
            .iter()
            .all(|path| fetch_path(&cluster, leader, path).contains("503 Service"))
    });
}

/// Returns the document after its scripts have run.
fn render_status_page(cluster: &Cluster, controller: NodeIndex) -> String {
    let output = Command::new("chromium")
        .args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"])
        .args([
            "--disable-background-networking",
            "--disable-component-update",
            "--no-proxy-server",
        ])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", cluster.directory().join("browser").display()))
        .args(["--virtual-time-budget=500", "--dump-dom"])
        .arg(format!("http://{}/", cluster.node(controller).get_flag("--metrics-listen").unwrap()))
        .output()
        .expect("cannot start chromium");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs chromium on PATH"]
fn renders_status_page_in_browser() {
    let cluster = Cluster::start();
    let controllers = cluster.find_nodes(Role::Controller);
    let wait_for_page = |condition: &str| {
        let title = format!("<title>Tercet: {condition}</title>");
        wait_for_value(&title, DEFAULT_TIMEOUT, || {
            Some(render_status_page(&cluster, controllers[0])).filter(|page| page.contains(&title))
        })
    };
    let first_range =
        format!("Slots 0-5461: serving, owner {}", cluster.get_addresses(Role::Compute)[0]);
    assert_contains(
        &wait_for_page("healthy"),
        &[&first_range, "<h3>Zone c</h3>", "<td>5,462</td>", ">leader<"],
    );
    assert_contains(
        &wait_for_page("healthy"),
        &["The cluster version is", "No backup has been made."],
    );
    cluster.run_command(&["backup", cluster.directory().join("backup").to_str().unwrap()]);
    let workload = CounterWorkload::start(&cluster);
    wait_until("the page has the backup's age and each zone's p99", DEFAULT_TIMEOUT, || {
        let page = wait_for_page("healthy");
        let [ages, latencies] =
            [("last backup has all writes until ", " s ago."), ("Commit latency p99: ", " ms<")]
                .map(|(prefix, suffix)| {
                    let texts = page.split(prefix).skip(1);
                    texts.filter_map(|text| text.split_once(suffix)?.0.parse::<f64>().ok()).count()
                });
        (ages, latencies) == (1, 3)
    });
    workload.finish(&cluster);
    kill_zone_c(&cluster);
    assert_contains(
        &wait_for_page("degraded"),
        &["<li>Zone c is down.</li>", "Up: 0/1 compute, 0/1 storage"],
    );
    cluster.kill(controllers[1]);
    assert_contains(
        &wait_for_page("unknown"),
        &["Cannot get the status: the controllers have no leader."],
    );
}

#[test]
#[ignore = "needs chromium on PATH"]
fn status_page_does_not_count_a_drained_node_as_up() {
    let cluster = Cluster::start();
    cluster.terminate(cluster.find_nodes(Role::Compute)[0]);
    let page = wait_for_value("the page shows the node", DEFAULT_TIMEOUT, || {
        let page = render_status_page(&cluster, cluster.find_nodes(Role::Controller)[0]);
        Some(page).filter(|page| page.contains(">drained<"))
    });
    assert_contains(&page, &["<h3>Zone a</h3><p>Up: 0/0 compute, 1/1 storage"]);
}

#[test]
fn compute_node_without_storage_quorum_is_not_ready() {
    let cluster = Cluster::start();
    cluster.find_nodes(Role::Storage)[1..].iter().for_each(|&node| cluster.pause(node));
    let node = cluster.node(cluster.find_nodes(Role::Compute)[0]);
    wait_until("the node is not ready", DEFAULT_TIMEOUT, || {
        node.fetch_path("/ready").contains("storage answers in 1 zones")
    });
}
