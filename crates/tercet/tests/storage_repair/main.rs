//! Storage nodes that fall behind, lose data or fill up, in a real cluster.

mod blocked_io;
mod catch_up;
mod confirmed_slots;
mod data_directory;
mod differing_replicas;
mod fencing;
mod full_disks;
mod peer_partition;
mod readiness;
mod reads;
mod shared_address;
mod wire;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{
    Cluster, ClusterBuilder, DEFAULT_TIMEOUT, NodeIndex, Role, wait_for_value, wait_until,
};

const TAG_COUNT: u64 = 40;
const KEYS_PER_TAG: u64 = 10;
const VALUE_LENGTH: usize = 4096;

fn configure_cluster() -> ClusterBuilder {
    Cluster::builder().threads(1).env("TERCET_MEMTABLE_SIZE", "1MiB")
}

/// Starts a cluster with generation 0 of the data, and returns the storage nodes of zones a to c.
fn start_cluster(builder: ClusterBuilder) -> (Cluster, [NodeIndex; 3]) {
    let cluster = builder.start();
    write_generation(&cluster, 0);
    let nodes = cluster.find_nodes(Role::Storage).try_into().unwrap();
    (cluster, nodes)
}

fn generate_entries(generation: u64, tag: u64) -> Vec<[Vec<u8>; 2]> {
    let mut random = ChaCha8Rng::seed_from_u64(generation * TAG_COUNT + tag);
    let generate_entry = |index| {
        let mut value = vec![0; VALUE_LENGTH];
        random.fill(&mut value[..]);
        [format!("{{{tag}}}:{index}").into_bytes(), value]
    };
    (0..KEYS_PER_TAG).map(generate_entry).collect()
}

/// Overwrites all keys, which logs 1.6 MB.
fn write_generation(cluster: &Cluster, generation: u64) {
    let mut client = cluster.connect();
    for tag in 0..TAG_COUNT {
        let mut command = vec![b"MSET".to_vec()];
        command.extend(generate_entries(generation, tag).into_iter().flatten());
        assert!(client.call_until_success(command).is_ok());
    }
}

fn verify_generation(cluster: &Cluster, generation: u64) {
    let mut client = cluster.connect();
    for [key, expected] in (0..TAG_COUNT).flat_map(|tag| generate_entries(generation, tag)) {
        let actual = client.call_until_success([b"GET".as_slice(), &key]);
        assert!(actual.as_bytes() == Some(&expected), "{} has a wrong value", key.escape_ascii());
    }
}

fn send_http_request(cluster: &Cluster, node: NodeIndex, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect(cluster.node(node).get_flag("--metrics-listen").unwrap())?;
    stream.set_read_timeout(Some(DEFAULT_TIMEOUT))?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    Ok(response)
}

fn find_mark_file(pid: u32) -> PathBuf {
    let descriptors = list_files(Path::new(&format!("/proc/{pid}/fd")), "");
    descriptors
        .iter()
        .flat_map(fs::read_link)
        .find(|path| path.to_string_lossy().starts_with("/dev/shm/tercet-storage-"))
        .unwrap()
}

fn read_metric(cluster: &Cluster, node: NodeIndex, name: &str) -> Option<u64> {
    let (response, prefix) =
        (send_http_request(cluster, node, "/metrics").ok()?, format!("tercet_storage_{name} "));
    response.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

#[track_caller]
fn wait_for_metric(cluster: &Cluster, node: NodeIndex, name: &str, min_value: u64) {
    wait_until(&format!("{name} is at least {min_value}"), DEFAULT_TIMEOUT, || {
        read_metric(cluster, node, name) >= Some(min_value)
    });
}

#[track_caller]
fn wait_until_ready(cluster: &Cluster, node: NodeIndex) {
    wait_until("the storage node is ready", DEFAULT_TIMEOUT, || {
        send_http_request(cluster, node, "/ready")
            .is_ok_and(|response| response.ends_with("\nready\n"))
    });
}

/// Shows that `node` holds `generation`: without `peer` every claim needs its vote, and the compute
/// node of its zone loads from it.
fn verify_rebuilt_node(cluster: &mut Cluster, node: NodeIndex, peer: NodeIndex, generation: u64) {
    wait_for_metric(cluster, node, "member_slots", 16_384);
    wait_until_ready(cluster, node);
    let compute_nodes = cluster.find_nodes(Role::Compute);
    cluster.kill(peer);
    cluster.kill_nodes(&compute_nodes);
    compute_nodes.into_iter().for_each(|node| cluster.restart(node));
    verify_generation(cluster, generation);
}

fn get_data_directory(cluster: &Cluster, node: NodeIndex) -> PathBuf {
    cluster.node(node).data_dir.clone().unwrap()
}

fn list_files(directory: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| entry.path())
        .collect()
}

fn corrupt_files(directory: &Path, prefix: &str, offset: u64) {
    // Compaction can remove a file after it is listed.
    for file in list_files(directory, prefix)
        .iter()
        .flat_map(|path| fs::File::options().write(true).open(path))
        // In a short run, the offset is in or past the metadata, whose damage recovery detects.
        .filter(|file| file.metadata().unwrap().len() > 2 * offset)
    {
        file.write_all_at(b"corrupt", offset).unwrap();
        file.sync_all().unwrap();
    }
}

#[test]
fn restarted_node_copies_missed_records() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    cluster.kill(a);
    write_generation(&cluster, 1);
    cluster.restart(a);
    wait_for_metric(
        &cluster,
        a,
        "copied_bytes_total",
        VALUE_LENGTH as u64 * KEYS_PER_TAG * TAG_COUNT,
    );
    verify_rebuilt_node(&mut cluster, a, b, 1);
}

#[test]
fn node_behind_trimmed_log_installs_snapshots() {
    let (mut cluster, [a, b, _]) =
        start_cluster(configure_cluster().env("TERCET_MAX_RETAINED_WAL", "0B"));
    assert!(cluster.connect().call_until_success(["SET", "{0}:deleted", "old"]).is_ok());
    cluster.kill(a);
    cluster.connect().call_until_success(["DEL", "{0}:deleted"]);
    (1..=20).for_each(|generation| write_generation(&cluster, generation));
    cluster.restart(a);
    wait_for_metric(&cluster, a, "installed_snapshots_total", 1);
    verify_rebuilt_node(&mut cluster, a, b, 20);
    assert_eq!(
        cluster.connect().call_until_success(["EXISTS", "{0}:deleted"]).as_integer(),
        Some(0)
    );
}

#[test]
fn rolled_back_disk_is_detected_and_rebuilt() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    let (directory, copy) = (get_data_directory(&cluster, a), cluster.directory().join("copy"));
    cluster.kill(a);
    fs::create_dir(&copy).unwrap();
    for path in list_files(&directory, "") {
        fs::copy(&path, copy.join(path.file_name().unwrap())).unwrap();
    }
    cluster.restart(a);
    wait_for_metric(&cluster, a, "member_slots", 1);
    write_generation(&cluster, 1);

    cluster.kill(a);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(copy, directory).unwrap();
    cluster.restart(a);
    verify_rebuilt_node(&mut cluster, a, b, 1);
    assert!(cluster.read_log(a).contains("the disk has lost data"));
}

#[test]
fn corrupt_manifest_is_quarantined_until_node_is_rebuilt() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    let directory = get_data_directory(&cluster, a);
    cluster.kill(a);
    corrupt_files(&directory, "manifest", 10);
    cluster.restart(a);
    verify_rebuilt_node(&mut cluster, a, b, 0);
    assert!(cluster.read_log(a).contains("quarantining"));
    assert!(read_metric(&cluster, a, "io_errors_total") > Some(0));
    wait_until("the old files are removed", DEFAULT_TIMEOUT, || {
        list_files(&directory, "quarantined-").is_empty()
    });
}

#[test]
fn empty_disk_replaces_old_member() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    cluster.kill(a);
    fs::remove_dir_all(get_data_directory(&cluster, a)).unwrap();
    cluster.restart(a);
    write_generation(&cluster, 1);
    verify_rebuilt_node(&mut cluster, a, b, 1);
}

#[test]
fn wiped_node_is_not_ready_until_it_is_rebuilt() {
    let (mut cluster, [a, b, c]) = start_cluster(configure_cluster());
    cluster.kill(a);
    fs::remove_dir_all(get_data_directory(&cluster, a)).unwrap();
    // Without peers, the rebuild cannot start.
    cluster.kill_nodes(&[b, c]);
    cluster.restart(a);
    wait_for_metric(&cluster, a, "member_slots", 0);
    let request_readiness = |cluster: &Cluster| send_http_request(cluster, a, "/ready").unwrap();
    let response = request_readiness(&cluster);
    assert!(response.contains(" 503 ") && response.contains("16384 slots"), "{response}");

    [b, c].into_iter().for_each(|node| cluster.restart(node));
    wait_until("the wiped node is ready", DEFAULT_TIMEOUT, || {
        request_readiness(&cluster).contains(" 200 ")
    });
    let data_bytes = VALUE_LENGTH as u64 * KEYS_PER_TAG * TAG_COUNT;
    assert!(read_metric(&cluster, a, "copied_bytes_total") >= Some(data_bytes));
}

#[test]
fn plain_restart_during_zone_outage_restores_service() {
    let (mut cluster, [a, ..]) = start_cluster(configure_cluster());
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    cluster.restart(a);
    verify_generation(&cluster, 0);
    write_generation(&cluster, 1);
}

#[test]
fn scrubber_repairs_corrupt_block() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    // A flush is counted before the manifest names its run, so only a second one proves that.
    wait_for_metric(&cluster, a, "flushes_total", 1);
    write_generation(&cluster, 0);
    wait_for_metric(&cluster, a, "flushes_total", 2);
    cluster.kill(a);
    corrupt_files(&get_data_directory(&cluster, a), "run-", 100_000);
    cluster.node_mut(a).set_flag("--scrub-interval", "1s");
    cluster.restart(a);
    wait_for_metric(&cluster, a, "repaired_slots_total", 1);
    wait_for_metric(&cluster, a, "scrub_passes_total", 1);
    assert!(read_metric(&cluster, a, "compared_digests_total") > Some(0));
    assert_eq!(read_metric(&cluster, a, "digest_mismatches"), Some(0));
    verify_rebuilt_node(&mut cluster, a, b, 0);
}

#[test]
fn full_quorum_refuses_writes_until_data_is_deleted() {
    let (cluster, _) = start_cluster(configure_cluster().env("TERCET_MAX_DISK_USAGE", "100MiB"));
    let mut client = cluster.connect();
    let (mut random, mut value, mut keys) =
        (ChaCha8Rng::seed_from_u64(1), vec![0; 256 << 10], Vec::new());
    loop {
        assert!(keys.len() < 2000, "500 MiB were accepted");
        random.fill(&mut value[..]);
        keys.push(format!("filler:{}", keys.len()));
        let reply = client.call([b"SET", keys.last().unwrap().as_bytes(), &value]);
        if reply.as_error().is_some_and(|error| error.starts_with("DISKFULL")) {
            break;
        }
    }
    verify_generation(&cluster, 0);
    for key in &keys {
        assert!(client.call_until_success(["DEL", key]).as_integer().is_some());
    }
    wait_until("writes resume", DEFAULT_TIMEOUT, || client.call(["SET", "key", "value"]).is_ok());
}

#[test]
fn two_damaged_zones_serve_only_after_operator_accepts_data_loss() {
    let (mut cluster, [a, b, c]) = start_cluster(configure_cluster());
    wait_for_metric(&cluster, c, "flushes_total", 1);
    let mut nodes = vec![a, b];
    nodes.extend(cluster.find_nodes(Role::Compute));
    cluster.kill_nodes(&nodes);
    for node in [a, b] {
        corrupt_files(&get_data_directory(&cluster, node), "manifest", 10);
    }
    nodes.into_iter().for_each(|node| cluster.restart(node));
    wait_for_metric(&cluster, a, "stale_slots", 16_384);
    wait_for_metric(&cluster, b, "stale_slots", 16_384);
    // The slot is assigned to a running node, so only the missing quorum keeps it from serving.
    let mut connection = wait_for_value("the slot has a running owner", DEFAULT_TIMEOUT, || {
        let mut connection = cluster.connect().connect_to_owner("{0}:0").ok()?;
        let reply = connection.try_call(["EXISTS", "{0}:0"]).ok()?;
        assert!(reply.as_error().is_some(), "a slot without a quorum answered {reply:?}");
        (!reply.as_error()?.starts_with("MOVED")).then_some(connection)
    });
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(3) {
        let reply = connection.call(["EXISTS", "{0}:0"]);
        let code = reply.as_error().and_then(|error| error.split(' ').next());
        assert!(matches!(code, Some("CLUSTERDOWN" | "TRYAGAIN" | "MOVED")), "reply {reply:?}");
    }

    cluster.accept_data_loss(a);
    cluster.restart(a);
    assert_eq!(cluster.connect().call_until_success(["EXISTS", "{0}:0"]).as_integer(), Some(1));
}

#[test]
fn leftover_flag_accepts_no_loss_of_a_restored_disk() {
    let (mut cluster, [a, b, c]) = start_cluster(configure_cluster());
    cluster.kill(a);
    // This copy even precedes the start for which the flag is meant.
    let directory = get_data_directory(&cluster, a);
    let paths = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let files = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    cluster.accept_data_loss(a);
    cluster.restart(a);
    wait_until_ready(&cluster, a);

    cluster.kill_nodes(&[a, b, c]);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::create_dir(&directory).unwrap();
    files.iter().for_each(|(contents, path)| std::fs::write(path, contents).unwrap());
    cluster.restart(a);
    wait_for_metric(&cluster, a, "stale_slots", 16_384);
}
