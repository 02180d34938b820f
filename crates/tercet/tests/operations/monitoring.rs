use std::collections::BTreeSet;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::read_repository_file;

fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("tercet_") && !word.ends_with('_')).collect()
}

#[test]
fn a_cluster_exports_each_metric_of_the_dashboard_alerts_and_manual() {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "value"]);
    client.call(["LPOP", "key"]);
    let metrics: String = cluster.nodes().iter().map(|node| node.fetch_path("/metrics")).collect();
    let exported: BTreeSet<_> =
        metrics.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();
    assert!(metrics.contains("tercet_compute_errors_total{code=\"WRONGTYPE\"}"));
    for path in [
        "deploy/monitoring/alerts.yaml",
        "deploy/monitoring/dashboard.json",
        "docs/monitoring.md",
        "docs/runbook.md",
    ] {
        let text = read_repository_file(path);
        let expected = find_metric_names(&text);
        assert!(!expected.is_empty(), "{path}");
        assert_eq!(&expected - &exported, BTreeSet::new(), "{path}");
        for matcher in text.split("{state=").skip(1) {
            for state in matcher.split('"').nth(1).unwrap().split('|') {
                assert!(metrics.contains(&format!("state=\"{state}\"")), "{path}: {state}");
            }
        }
    }
}

#[test]
fn each_alert_links_to_a_section_of_the_runbook() {
    let runbook = read_repository_file("docs/runbook.md").to_lowercase().replace(' ', "-");
    for alert in read_repository_file("deploy/monitoring/alerts.yaml").split("- alert:").skip(1) {
        let anchor = alert.split_once("docs/runbook.md#").expect(alert).1.trim();
        assert!(runbook.contains(&format!("\n##-{anchor}\n")), "{anchor}");
    }
}

#[test]
fn isolated_compute_node_is_not_ready() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let node = cluster.node(cluster.find_nodes(Role::Compute)[0]);
    let wait_for_readiness = |expected| {
        wait_until(expected, DEFAULT_TIMEOUT, || node.fetch_path("/ready").contains(expected));
    };
    wait_for_readiness("200 OK");
    let peers = [Role::Storage, Role::Controller].map(|role| cluster.find_nodes(role)).concat();
    peers.iter().for_each(|&index| cluster.pause(index));
    wait_for_readiness("503 Service");
    peers.iter().for_each(|&index| cluster.resume(index));
    wait_for_readiness("200 OK");
}
