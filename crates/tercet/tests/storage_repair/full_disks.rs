//! Storage nodes on size-limited file systems, and each remedy that the runbook gives.

use super::*;

const MIB: u64 = 1 << 20;
const FILLER_BYTES: u64 = 100 * MIB;

/// Restarts `node` on a copy of its directory, on a tmpfs that only it can see. Another file takes
/// up to `filler_bytes` of that. Returns that file's path.
fn move_to_file_system(
    cluster: &mut Cluster,
    node: NodeIndex,
    size_mib: u64,
    filler_bytes: u64,
) -> PathBuf {
    cluster.kill(node);
    let source = get_data_directory(cluster, node);
    let mount_point = source.with_extension("mount");
    fs::create_dir(&mount_point).unwrap();
    let script = format!(
        r#"mount -t tmpfs -o size={size_mib}m tmpfs "$1" && cp -a --sparse=always "$0" "$1/data" || exit
           head -c {filler_bytes} /dev/zero > "$1/filler"; shift; exec "$@""#
    );
    let entry = cluster.node_mut(node);
    entry.argv.push("--allow-volatile-data-dir".to_owned());
    entry.set_flag("--data-dir", mount_point.join("data").display());
    let [source, target] = [&source, &mount_point].map(|path| path.to_str().unwrap());
    let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, source, target];
    entry.argv.splice(..0, wrapper.map(str::to_owned));
    cluster.restart(node);
    wait_for_metric(cluster, node, "member_slots", 1);
    PathBuf::from(format!("/proc/{}/root{target}/filler", cluster.node(node).pid))
}

/// Returns a cluster whose disks have `free_mib` for the storage nodes, and its filler files.
fn start_limited_cluster(free_mib: u64) -> (Cluster, [PathBuf; 3]) {
    let (mut cluster, nodes) =
        start_cluster(configure_cluster().env("TERCET_MEMTABLE_SIZE", "4MiB"));
    let fillers = nodes.map(|node| {
        let filler =
            move_to_file_system(&mut cluster, node, free_mib + FILLER_BYTES / MIB, FILLER_BYTES);
        wait_until("the slots are verified", DEFAULT_TIMEOUT, || {
            read_metric(&cluster, node, "unverified_slots") == Some(0)
        });
        filler
    });
    (cluster, fillers)
}

fn generate_value(seed: u64, length: u64) -> Vec<u8> {
    let mut value = vec![0; length as usize];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut value[..]);
    value
}

fn is_disk_full_error(reply: &tercet_resp::Value) -> bool {
    reply.as_error().is_some_and(|error| error.starts_with("DISKFULL"))
}

/// Writes until the refusal lasts for longer than compaction needs to free what it can. Returns the
/// keys.
fn fill_disks(cluster: &Cluster) -> Vec<String> {
    let (mut client, mut keys, value) = (cluster.connect(), Vec::new(), generate_value(1, MIB / 4));
    let mut write_time = Instant::now();
    while write_time.elapsed() < Duration::from_secs(3) {
        let key = format!("filler:{}", keys.len());
        let reply = client.call([b"SET", key.as_bytes(), &value]);
        if reply.is_ok() {
            keys.push(key);
        }
        if is_disk_full_error(&reply) {
            std::thread::sleep(Duration::from_millis(20));
        } else {
            write_time = Instant::now();
        }
    }
    keys
}

fn delete_keys<'a>(cluster: &Cluster, keys: impl Iterator<Item = &'a String>) {
    let mut client = cluster.connect();
    keys.for_each(|key| _ = client.call_until_success(["DEL", key]));
}

fn wait_for_writes(cluster: &Cluster) {
    let mut client = cluster.connect();
    wait_until("writes resume", DEFAULT_TIMEOUT, || {
        (0..TAG_COUNT).all(|tag| client.call(["SET", &format!("probe:{tag}"), "value"]).is_ok())
    });
    verify_generation(cluster, 0);
}

#[test]
fn deleting_keys_or_growing_the_file_system_ends_diskfull() {
    let (cluster, fillers) = start_limited_cluster(560);
    let keys = fill_disks(&cluster);
    delete_keys(&cluster, keys.iter().step_by(2));
    wait_for_writes(&cluster);

    fill_disks(&cluster);
    fillers[..2].iter().for_each(|filler| fs::remove_file(filler).unwrap());
    wait_for_writes(&cluster);
}

#[test]
fn another_node_in_each_full_zone_ends_diskfull() {
    let (mut cluster, _) = start_limited_cluster(480);
    let template = cluster.find_nodes(Role::Storage)[0];
    fill_disks(&cluster);
    // A new node is a copy of the first one's arguments, and must not have its wrapper.
    let arguments = &mut cluster.node_mut(template).argv;
    arguments.drain(..arguments.iter().position(|argument| argument == "storage").unwrap() - 1);
    ["a", "b", "c"].into_iter().for_each(|zone| _ = cluster.add_node(Role::Storage, zone));
    wait_for_writes(&cluster);
}

#[test]
fn rename_and_script_that_adds_data_are_refused_on_full_disks() {
    let (cluster, _) = start_limited_cluster(200);
    let mut client = cluster.connect();
    wait_until("the disks are full", DEFAULT_TIMEOUT, || {
        is_disk_full_error(&client.call(["SET", "{0}", ""]))
    });
    let reply = client.call(["RENAME", "{0}:0", "{0}:new"]);
    assert!(is_disk_full_error(&reply), "{reply:?}");
    let script =
        "#!lua flags=allow-oom\nredis.call('DEL', KEYS[1]) redis.call('SET', KEYS[1], 'new')";
    let reply = client.connect_to_owner("{0}").unwrap().call(["EVAL", script, "1", "{0}:1"]);
    assert!(is_disk_full_error(&reply), "{reply:?}");
    verify_generation(&cluster, 0);
    assert_eq!(client.call_until_success(["DEL", "{0}:0"]).as_integer(), Some(1));
}

#[test]
fn write_without_room_for_its_flush_is_refused() {
    let (cluster, _) = start_limited_cluster(330);
    wait_for_writes(&cluster);
    let reply =
        cluster.connect().call([b"SET".as_slice(), b"{0}:0", &generate_value(2, 170 * MIB)]);
    assert!(is_disk_full_error(&reply), "{reply:?}");
    wait_for_writes(&cluster);
}

#[test]
fn node_that_filled_up_and_fell_behind_recovers_after_deletes() {
    check_recovery_of_lagging_node(|index| format!("filler:{index}"));
}

#[test]
fn node_whose_slots_with_data_all_fell_behind_recovers_after_deletes() {
    check_recovery_of_lagging_node(|index| format!("{{{}}}:filler:{index}", index % TAG_COUNT));
}

fn check_recovery_of_lagging_node(format_key: fn(u64) -> String) {
    let (mut cluster, [a, _, c]) =
        start_cluster(configure_cluster().env("TERCET_MEMTABLE_SIZE", "4MiB"));
    move_to_file_system(&mut cluster, c, 340, 0);
    wait_until_ready(&cluster, c);
    let (mut client, value) = (cluster.connect(), generate_value(3, MIB / 8));
    let keys = Vec::from_iter((0..2400).map(format_key));
    keys.iter().for_each(|key| _ = client.call_until_success([b"SET", key.as_bytes(), &value]));
    wait_for_metric(&cluster, c, "disk_full", 1);
    wait_for_metric(&cluster, c, "lagging_slots", 1);
    delete_keys(&cluster, keys.iter());
    verify_rebuilt_node(&mut cluster, c, a, 0);
}

#[test]
fn node_with_sparse_files_starts_without_free_space() {
    let (mut cluster, [a, b, _]) = start_cluster(configure_cluster());
    let filler = move_to_file_system(&mut cluster, a, 400, 401 * MIB);
    write_generation(&cluster, 1);
    fs::remove_file(filler).unwrap();
    verify_rebuilt_node(&mut cluster, a, b, 1);
}

#[test]
fn concurrent_large_writes_that_do_not_all_fit_are_stored_or_refused() {
    write_concurrently(56 * MIB);
}

#[test]
fn concurrent_writes_that_each_fit_an_owners_share_are_stored_or_refused() {
    assert!(write_concurrently(30 * MIB) > 0);
}

/// The owner's share holds fewer than four values at once, and still one after three are stored.
#[test]
fn concurrent_writes_wait_for_their_owners_share() {
    let (cluster, _) = start_limited_cluster(900);
    wait_for_writes(&cluster);
    let find_owner = |tag: &u64| cluster.find_owner(tag.to_string());
    let tags = Vec::from_iter((0..).filter(|tag| find_owner(tag) == find_owner(&0)).take(4));
    assert_eq!(write_to_tags(&cluster, tags, 34 * MIB), 4);
}

fn write_concurrently(value_bytes: u64) -> usize {
    let (cluster, _) = start_limited_cluster(330);
    wait_for_writes(&cluster);
    write_to_tags(&cluster, Vec::from_iter(0..16), value_bytes)
}

/// Returns the number of stored values.
fn write_to_tags(cluster: &Cluster, tags: Vec<u64>, value_bytes: u64) -> usize {
    let value = generate_value(4, value_bytes);
    let replies = std::thread::scope(|scope| {
        let spawn_writer = |tag: u64| {
            let (mut client, key, value) = (cluster.connect(), format!("{{{tag}}}:large"), &value);
            scope.spawn(move || client.call([b"SET", key.as_bytes(), value]))
        };
        let writers = Vec::from_iter(tags.into_iter().map(spawn_writer));
        Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
    });
    let has_stalled = |reply: &&tercet_resp::Value| {
        reply.as_error().is_some_and(|error| error.starts_with("UNKNOWNOUTCOME"))
    };
    assert_eq!(replies.iter().find(has_stalled), None);
    replies.iter().filter(|reply| reply.is_ok()).count()
}
