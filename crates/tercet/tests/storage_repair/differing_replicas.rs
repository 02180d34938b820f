//! Replicas whose contents differ under valid checksums, as after a fault of a machine's memory.

use crc_fast::crc32_iscsi;
use tercet_data::effect::{Effect, EffectEncoder};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Record, Slot};
use tercet_net::Service;
use tercet_testkit::expect_known_failure;

use super::*;
use crate::wire::WireClient;

const FRAME_HEADER_LENGTH: usize = 32;
/// The slot of the key `gold`.
const GOLD_SLOT: Slot = 7616;

fn find_bytes(data: &[u8], pattern: &[u8]) -> Option<usize> {
    data.windows(pattern.len()).position(|window| window == pattern)
}

fn find_first_segment(cluster: &Cluster, node: NodeIndex) -> PathBuf {
    list_files(&get_data_directory(cluster, node), "wal-0").into_iter().min().unwrap()
}

/// Replaces the first byte of `text` in the stopped node's WAL, and corrects both checksums.
fn change_records(cluster: &Cluster, node: NodeIndex, text: &[u8], new_byte: u8) {
    let path = find_first_segment(cluster, node);
    let mut data = fs::read(&path).unwrap();
    assert!(find_bytes(&data, text).is_some(), "{path:?} lacks {}", text.escape_ascii());
    while let Some(offset) = find_bytes(&data, text) {
        let read_u32 = |index: usize| u32::from_le_bytes(data[index..][..4].try_into().unwrap());
        let frame = data[..offset].windows(4).rposition(|window| window == b"TCTW").unwrap();
        let frame_end = frame + FRAME_HEADER_LENGTH + read_u32(frame + 24) as usize;
        let mut records = (frame..offset)
            .map(|start| (start, start + Record::HEADER_LENGTH + read_u32(start + 4) as usize));
        let (start, end) = records
            .find(|&(start, end)| {
                (offset..=frame_end).contains(&end)
                    && crc32_iscsi(&data[start + 4..end]) == read_u32(start)
            })
            .unwrap();
        data[offset] = new_byte;
        for (start, end) in [(start, end), (frame + 4, frame_end)] {
            let checksum = crc32_iscsi(&data[start + 4..end]);
            data[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
        }
    }
    fs::write(path, data).unwrap();
}

/// Changes `text` in as many zones as there are `new_bytes`. Only the last zone runs the scrubber.
fn start_changed_cluster(
    text: &str,
    new_bytes: &[u8],
    has_scrubber: bool,
) -> (Cluster, Vec<NodeIndex>) {
    let cluster = Cluster::builder().threads(1).compute_nodes(1).start();
    change_cluster(cluster, text.as_bytes(), new_bytes, has_scrubber)
}

pub fn change_cluster(
    mut cluster: Cluster,
    text: &[u8],
    new_bytes: &[u8],
    has_scrubber: bool,
) -> (Cluster, Vec<NodeIndex>) {
    let mut client = cluster.connect();
    for command in [
        "SET gold 1000-coins",
        "XADD jobs 1-1 field value",
        "XGROUP CREATE jobs group 0",
        "XGROUP CREATECONSUMER jobs group 1st-worker",
    ] {
        client.call_until_success(Vec::from_iter(command.split(' ')));
    }
    let nodes = cluster.find_nodes(Role::Storage);
    for &node in &nodes {
        wait_until("the WAL has the last record", DEFAULT_TIMEOUT, || {
            find_bytes(&fs::read(find_first_segment(&cluster, node)).unwrap(), b"1st-worker")
                .is_some()
        });
    }
    cluster.kill_nodes(&nodes);
    for (&node, &new_byte) in nodes.iter().zip(new_bytes) {
        change_records(&cluster, node, text, new_byte);
    }
    if has_scrubber {
        cluster.node_mut(nodes[2]).set_flag("--scrub-interval", "1s");
    }
    nodes.iter().for_each(|&node| cluster.restart(node));
    (cluster, nodes)
}

pub fn restart_compute_node(cluster: &mut Cluster) {
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    cluster.connect().call_until_success(["GET", "other"]);
}

#[test]
fn consumer_that_a_peer_finds_to_differ_is_repaired() {
    let (cluster, nodes) = start_changed_cluster("1st-worker", b"9", true);
    wait_for_metric(&cluster, nodes[0], "repaired_slots_total", 1);
}

#[test]
fn slot_with_three_different_replicas_is_not_served() {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", b"98", true);
    nodes.iter().for_each(|&node| wait_for_metric(&cluster, node, "corrupt_slots", 1));
    restart_compute_node(&mut cluster);
    let mut connection = cluster.connect().connect_to_owner("gold").unwrap();
    let reply = connection.call(["GET", "gold"]);
    assert!(reply.as_error().is_some(), "{reply:?}");
}

/// Without `max_key_bytes` it is a backup's, which needs a peer even if the slot is confirmed.
fn build_scan(max_key_bytes: Option<u64>) -> ReadOperation {
    let targets = vec![ReadTarget { slot: GOLD_SLOT, owner_epoch: None, min_lsn: 0 }];
    ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes }
}

/// Returns the effects that `node` supplies for a load of `gold`'s slot, also if it then fails.
fn scan_slot(cluster: &Cluster, node: NodeIndex) -> Vec<u8> {
    let wire = WireClient::connect(cluster);
    let items = wire.read_items(
        &wire.read_topology(),
        &cluster.node(node).address,
        Service::Read,
        build_scan(Some(1 << 20)),
    );
    let get_effects = |item| match item {
        ReadItem::Effects { effects, .. } => Some(effects),
        _ => None,
    };
    items.into_iter().filter_map(get_effects).flatten().collect()
}

#[test]
fn three_differing_replicas_are_not_served_before_the_scrubber_runs() {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", b"98", false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    restart_compute_node(&mut cluster);
    let reply = cluster.connect().connect_to_owner("gold").unwrap().call(["GET", "gold"]);
    assert!(reply.as_error().is_some(), "{reply:?}");
}

fn kill_until_recorded(cluster: &mut Cluster, node: NodeIndex) {
    cluster.kill(node);
    let wire = WireClient::connect(cluster);
    wait_until("the node is recorded as down", DEFAULT_TIMEOUT, || {
        wire.read_topology().storage_nodes.values().any(|node| node.is_down)
    });
}

#[test]
fn difference_is_not_served_while_a_zone_is_down() {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", b"98", false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    kill_until_recorded(&mut cluster, nodes[2]);
    let assert_refusal = |cluster: &mut Cluster| {
        restart_compute_node(cluster);
        // The slot is served, so that only the read from storage can fail.
        cluster.connect().call_until_success(["SET", "{gold}probe", "1"]);
        let mut connection = cluster.connect().connect_to_owner("gold").unwrap();
        for _ in 0..10 {
            let reply = connection.call(["GET", "gold"]);
            assert!(reply.as_error().is_some(), "{reply:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    assert_refusal(&mut cluster);
    // Only one of the two replicas then knows of the difference.
    wait_for_metric(&cluster, nodes[1], "corrupt_slots", 1);
    cluster.restart(nodes[0]);
    // This commit needs the restarted node to have caught up.
    cluster.connect().call_until_success(["SET", "{gold}probe", "2"]);
    assert_refusal(&mut cluster);
}

/// Changes the first replica, makes the second lag, and stops the third and the compute node.
fn start_with_one_usable_replica(new_bytes: &[u8]) -> (Cluster, Vec<NodeIndex>) {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", new_bytes, false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    cluster.kill(nodes[1]);
    cluster.connect().call_until_success(["SET", "{gold}missed", "1"]);
    cluster.connect().call_until_success(["SET", "{gold}missed", "2"]);
    // Without an owner, the restarted node does not catch up.
    cluster.kill(cluster.find_nodes(Role::Compute)[0]);
    cluster.restart(nodes[1]);
    wait_for_metric(&cluster, nodes[1], "member_slots", 16_384);
    cluster.kill(nodes[2]);
    (cluster, nodes)
}

fn wait_for_scan(cluster: &Cluster, node: NodeIndex) -> Vec<u8> {
    wait_for_value("a scan succeeds", DEFAULT_TIMEOUT, || {
        Some(scan_slot(cluster, node)).filter(|effects| !effects.is_empty())
    })
}

#[test]
fn only_usable_replica_is_served_if_it_equals_a_lagging_one() {
    let (cluster, nodes) = start_with_one_usable_replica(b"");
    assert!(find_bytes(&wait_for_scan(&cluster, nodes[0]), b"1000-coins").is_some());
}

#[test]
fn only_usable_replica_is_not_scanned_if_it_differs_from_a_lagging_one() {
    let (cluster, nodes) = start_with_one_usable_replica(b"9");
    wait_until("the difference is found", DEFAULT_TIMEOUT, || {
        assert_eq!(find_bytes(&scan_slot(&cluster, nodes[0]), b"9000-coins"), None);
        read_metric(&cluster, nodes[0], "corrupt_slots") == Some(1)
    });
}

#[test]
fn only_usable_replica_is_not_served_if_it_differs() {
    let (mut cluster, nodes) = start_with_one_usable_replica(b"");
    // The lagging replica lacks this key.
    cluster.kill(nodes[0]);
    change_records(&cluster, nodes[0], b"missed", b'M');
    cluster.restart(nodes[0]);
    wait_for_metric(&cluster, nodes[0], "member_slots", 16_384);
    let effects = wait_for_scan(&cluster, nodes[0]);
    let symptom = find_bytes(&effects, b"Missed").map(|_| "the changed record was read".into());
    expect_known_failure(symptom.map_or(Ok(()), Err));
}

/// Follows the runbook.
#[test]
fn operator_chooses_one_of_three_differing_replicas() {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", b"98", true);
    nodes.iter().for_each(|&node| wait_for_metric(&cluster, node, "corrupt_slots", 1));
    cluster.node_mut(nodes[2]).set_flag("--scrub-interval", "6h");
    kill_until_recorded(&mut cluster, nodes[1]);
    cluster.accept_data_loss(nodes[2]);
    cluster.restart(nodes[2]);
    restart_compute_node(&mut cluster);
    assert_eq!(cluster.connect().call_until_success(["GET", "gold"]), "1000-coins".into());
    fs::remove_dir_all(get_data_directory(&cluster, nodes[1])).unwrap();
    cluster.restart(nodes[1]);
    wait_for_metric(&cluster, nodes[1], "member_slots", 16_384);
    wait_until_ready(&cluster, nodes[0]);
    restart_compute_node(&mut cluster);
    assert_eq!(cluster.connect().call_until_success(["GET", "gold"]), "1000-coins".into());
}

/// Runs each command with a last argument that is too long for a fetch. The key loads slowly.
pub fn start_with_large_key(commands: &[&str]) -> Cluster {
    let builder = Cluster::builder().threads(1).compute_nodes(1);
    let cluster = builder.env("TERCET_MAX_TOTAL_LOAD_RATE", "1MB").start();
    let value = format!("written{}", "x".repeat(1_100_000));
    for command in commands {
        cluster.connect().call_until_success(Vec::from_iter(command.split(' ').chain([&*value])));
    }
    cluster
}

#[test]
fn differing_first_fields_of_an_unloaded_large_hash_are_not_served() {
    let cluster = start_with_large_key(&["HSET large 1", "HSET large 2", "HSET large 3"]);
    let (mut cluster, nodes) = change_cluster(cluster, b"written", b"W", false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    restart_compute_node(&mut cluster);
    // EXISTS reads the first fields, because only a live field proves that a hash exists.
    let script = "local text = redis.call('EXISTS', KEYS[1]) \
        for n = 1, 3 do text = text .. redis.call('HGET', KEYS[1], n):sub(1, 1) end return text";
    assert_eq!(cluster.connect().call_until_success(["EVAL", script, "1", "large"]), "1www".into());
}

#[test]
fn differing_deadline_of_an_unloaded_large_key_is_not_served() {
    const DEADLINE_MS: u64 = 0x7f12_3456_7801;
    let cluster = start_with_large_key(&["RPUSH large"; 3]);
    cluster.connect().call_until_success(["PEXPIREAT", "large", &DEADLINE_MS.to_string()]);
    let mut effect = Vec::new();
    EffectEncoder::new(&mut effect, 0, b"").set_deadline(Some(DEADLINE_MS));
    let encoded = Effect::decode(&effect).unwrap().body;
    let (mut cluster, nodes) = change_cluster(cluster, encoded, &[encoded[0] + 1], false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    restart_compute_node(&mut cluster);
    let reply = cluster.connect().call_until_success(["PEXPIRETIME", "large"]);
    assert_eq!(reply.as_integer(), Some(DEADLINE_MS as i64));
}

#[test]
fn differing_replica_is_outvoted_and_repaired_without_the_scrubber() {
    let (mut cluster, nodes) = start_changed_cluster("1000-coins", b"9", false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    assert_eq!(find_bytes(&scan_slot(&cluster, nodes[0]), b"9000-coins"), None);
    for &node in &nodes[1..] {
        assert!(find_bytes(&scan_slot(&cluster, node), b"1000-coins").is_some());
    }
    restart_compute_node(&mut cluster);
    assert_eq!(cluster.connect().call_until_success(["GET", "gold"]), "1000-coins".into());
    wait_for_metric(&cluster, nodes[0], "repaired_slots_total", 1);
}

/// Each round pauses the peer that the previous one has used. The median tolerates a busy machine.
#[test]
fn scan_does_not_wait_for_a_paused_peer() {
    let (cluster, nodes) = start_cluster(configure_cluster().compute_nodes(1));
    let mut durations = [1, 2, 1, 2, 1].map(|index| {
        // A node finds within 2 s that a peer has resumed.
        std::thread::sleep(Duration::from_millis(2200));
        let wire = WireClient::connect(&cluster);
        let topology = wire.read_topology();
        cluster.pause(nodes[index]);
        let start_time = Instant::now();
        wire.read_items(
            &topology,
            &cluster.node(nodes[0]).address,
            Service::Read,
            build_scan(None),
        );
        let duration = start_time.elapsed();
        cluster.resume(nodes[index]);
        duration
    });
    durations.sort();
    assert!(durations[2] < Duration::from_secs(1), "{durations:?}");
}

#[test]
fn isolated_node_refuses_scans_without_waiting_for_its_peers() {
    let (cluster, nodes) = start_cluster(configure_cluster().compute_nodes(1));
    let wire = WireClient::connect(&cluster);
    let topology = wire.read_topology();
    // Otherwise the peers would be recorded as down.
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    nodes[1..].iter().for_each(|&node| cluster.pause(node));
    let mut durations = [(); 9].map(|()| {
        let (address, start_time) = (&cluster.node(nodes[0]).address, Instant::now());
        let items = wire.read_items(&topology, address, Service::Read, build_scan(None));
        assert!(matches!(items[..], [ReadItem::Failed { .. }]), "{items:?}");
        start_time.elapsed()
    });
    durations.sort();
    assert!(durations[4] < Duration::from_secs(1), "{durations:?}");
}
