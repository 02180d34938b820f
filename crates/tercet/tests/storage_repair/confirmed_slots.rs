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

/// Returns once the node has a run, and no flush is due.
fn wait_for_flushes(cluster: &Cluster, node: NodeIndex) {
    wait_for_metric(cluster, node, "run_files", 1);
    wait_until("the memtable is below its limit", DEFAULT_TIMEOUT, || {
        read_metric(cluster, node, "memtable_bytes").unwrap() < 1 << 20
    });
}

/// Returns once the nodes have flushed generation 0, and have compared the output.
fn start_confirmed_cluster(builder: ClusterBuilder) -> (Cluster, [NodeIndex; 3]) {
    let (cluster, nodes) = start_cluster(builder.env("TERCET_SCRUB_INTERVAL", "1s"));
    nodes.iter().for_each(|&node| wait_for_flushes(&cluster, node));
    wait_until("the sections are confirmed", DEFAULT_TIMEOUT, || {
        sum_metric(&cluster, "unconfirmed_bytes") == 0
    });
    (cluster, nodes)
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
    let (mut cluster, nodes) = start_confirmed_cluster(builder);
    let ratio = measure_requests_per_miss(&mut cluster);
    assert!((0.5..1.5).contains(&ratio), "{ratio} requests per miss in a new cluster");

    nodes.iter().for_each(|&node| cluster.restart(node));
    wait_for_unconfirmed_slots(&cluster, 0);
    let ratio = measure_requests_per_miss(&mut cluster);
    assert!((0.5..1.5).contains(&ratio), "{ratio} requests per miss after a restart");
}

#[test]
fn comparison_also_confirms_the_replicas_that_did_not_start_it() {
    let (cluster, _) = start_confirmed_cluster(configure_cluster().compute_nodes(1));
    assert!(sum_metric(&cluster, "peer_confirmed_slots_total") > 0);
}

/// A flush that goes wrong in the same way twice leaves such a file.
#[test]
fn wrong_output_of_a_flush_is_not_served() {
    let builder = configure_cluster().compute_nodes(1).env("TERCET_MAX_LOAD_RATE", "1MB");
    let (mut cluster, [a, ..]) = start_cluster(builder);
    wait_for_flushes(&cluster, a);
    let path = list_files(&get_data_directory(&cluster, a), "run-").into_iter().min().unwrap();
    let mut contents = fs::read(&path).unwrap();
    // A value ends the first block. The other terms of its checksum stay the same.
    let block_end = 12 + u32::from_le_bytes(contents[4..8].try_into().unwrap()) as usize;
    let old_checksum = crc_fast::crc32_iscsi(&contents[4..block_end]);
    contents[block_end - 1] ^= 1;
    let difference = old_checksum ^ crc_fast::crc32_iscsi(&contents[4..block_end]);
    contents.iter_mut().zip(difference.to_le_bytes()).for_each(|(byte, bits)| *byte ^= bits);
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &contents[..block_end], 0).unwrap();
    file.sync_all().unwrap();
    restart_compute_node(&mut cluster);
    verify_generation(&cluster, 0);
    wait_for_metric(&cluster, a, "repaired_slots_total", 1);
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
    let (cluster, nodes) = start_confirmed_cluster(configure_cluster().compute_nodes(1));
    let wire = WireClient::connect(&cluster);
    let topology = wire.read_topology();
    // Otherwise the peers would be recorded as down.
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    nodes[1..].iter().for_each(|&node| cluster.pause(node));
    let target = ReadTarget { slot: hash_slot(b"0"), owner_epoch: None, min_lsn: 0 };
    let (hash_range, max_key_bytes) = (HashRange::ALL, Some(1 << 20));
    for operation in [
        ReadOperation::ScanRanges {
            targets: vec![(target, hash_range)],
            max_key_bytes,
            skips_uncopied: false,
        },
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
