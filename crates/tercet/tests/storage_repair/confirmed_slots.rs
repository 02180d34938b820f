//! Reads of one replica, whose slots need no second one.

use tercet_log::HashRange;
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_net::Service;
use tercet_resp::hash_slot;

use super::*;
use crate::differing_replicas::{change_cluster, restart_compute_node};
use crate::wire::WireClient;

fn sum_metric(cluster: &Cluster, name: &str) -> u64 {
    let nodes = cluster.find_nodes(Role::Storage);
    nodes.into_iter().map(|node| read_metric(cluster, node, name).unwrap()).sum()
}

fn wait_for_unconfirmed_slots(cluster: &Cluster, expected_count: u64) {
    for node in cluster.find_nodes(Role::Storage) {
        wait_until("the other slots are confirmed", DEFAULT_TIMEOUT, || {
            read_metric(cluster, node, "unconfirmed_slots") == Some(expected_count)
        });
    }
}

/// Reads all keys through a new compute node. Returns the requests to storage for each miss.
fn measure_requests_per_miss(cluster: &mut Cluster) -> f64 {
    restart_compute_node(cluster);
    let request_count = sum_metric(cluster, "fetches_total");
    verify_generation(cluster, 0);
    let request_count = sum_metric(cluster, "fetches_total") - request_count;
    let response = send_http_request(cluster, cluster.find_nodes(Role::Compute)[0], "/metrics");
    let parse_count = |line: &str| {
        line.strip_prefix("tercet_compute_fetch_duration_seconds_count ")?.parse().ok()
    };
    let miss_count: f64 = response.unwrap().lines().find_map(parse_count).unwrap();
    request_count as f64 / miss_count
}

/// The limits leave room for the hedges on a busy machine.
#[test]
fn miss_needs_a_second_replica_only_until_a_restarted_one_is_confirmed() {
    let builder = configure_cluster().compute_nodes(1).env("TERCET_MAX_LOAD_RATE", "1MB");
    let (mut cluster, nodes) = start_cluster(builder);
    let ratio = measure_requests_per_miss(&mut cluster);
    assert!((0.5..1.5).contains(&ratio), "{ratio} requests per miss in a new cluster");

    for &node in &nodes {
        cluster.node_mut(node).set_flag("--scrub-interval", "1s");
        cluster.restart(node);
    }
    wait_for_unconfirmed_slots(&cluster, 0);
    let ratio = measure_requests_per_miss(&mut cluster);
    assert!((0.5..1.5).contains(&ratio), "{ratio} requests per miss after a restart");
}

#[test]
fn snapshot_that_two_replicas_agree_on_is_confirmed_at_once() {
    let builder = configure_cluster().compute_nodes(1).env("TERCET_MAX_RETAINED_WAL", "0B");
    let (mut cluster, [a, b, _]) = start_cluster(builder);
    (1..=20).for_each(|generation| write_generation(&cluster, generation));
    cluster.kill(a);
    fs::remove_dir_all(get_data_directory(&cluster, a)).unwrap();
    cluster.restart(a);
    wait_for_metric(&cluster, a, "member_slots", tercet_resp::SLOT_COUNT.into());
    assert!(read_metric(&cluster, a, "installed_snapshots_total") >= Some(TAG_COUNT));
    assert_eq!(read_metric(&cluster, a, "unconfirmed_slots"), Some(0));
    verify_rebuilt_node(&mut cluster, a, b, 20);
}

#[test]
fn successors_and_handoff_targets_read_a_confirmed_slot_without_a_peer() {
    let (cluster, nodes) = start_cluster(configure_cluster().compute_nodes(1));
    let wire = WireClient::connect(&cluster);
    let topology = wire.read_topology();
    // Otherwise the peers would be recorded as down.
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    nodes[1..].iter().for_each(|&node| cluster.pause(node));
    let target = ReadTarget { slot: hash_slot(b"0"), owner_epoch: None, min_lsn: 0 };
    let (hash_range, max_key_bytes) = (HashRange::ALL, Some(1 << 20));
    for operation in [
        ReadOperation::ScanRanges { targets: vec![(target, hash_range)], max_key_bytes },
        ReadOperation::Scan { targets: vec![target], hash_range, max_key_bytes },
    ] {
        let items =
            wire.read_items(&topology, &cluster.node(nodes[0]).address, Service::Read, operation);
        assert!(matches!(items[..], [ReadItem::Effects { .. }, ReadItem::SnapshotEnd { .. }]));
    }
}

#[test]
fn slot_whose_replicas_all_differ_is_not_confirmed() {
    let builder = Cluster::builder().threads(1).compute_nodes(1);
    let cluster = builder.env("TERCET_SCRUB_INTERVAL", "1s").start();
    let (cluster, _) = change_cluster(cluster, b"1000-coins", b"98", false);
    wait_for_unconfirmed_slots(&cluster, 1);
    // The node has compared the slot more than once by now.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(sum_metric(&cluster, "unconfirmed_slots"), 3);
}
