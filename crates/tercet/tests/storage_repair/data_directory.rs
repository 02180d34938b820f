//! Which data directories a storage node accepts, and who can read them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::*;

#[test]
fn second_process_cannot_open_data_directory() {
    let (cluster, [a, ..]) = start_cluster(configure_cluster());
    let arguments: Vec<&str> = cluster.node(a).argv[1..].iter().map(String::as_str).collect();
    let output = cluster.build_command(&arguments).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("locked by another process"));
}

#[test]
fn directory_on_tmpfs_needs_the_flag() {
    let mut cluster = configure_cluster().start();
    let node = cluster.find_nodes(Role::Storage)[0];
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("data");
    cluster.kill(node);
    cluster.node_mut(node).set_flag("--data-dir", path.display());
    cluster.node_mut(node).argv.retain(|argument| argument != "--allow-volatile-data-dir");
    cluster.restart(node);
    wait_until("the node refuses the directory", DEFAULT_TIMEOUT, || {
        cluster.read_log(node).contains("a reboot would erase acknowledged writes")
    });
    cluster.wait_for_exit(node);
    assert!(!path.exists());

    cluster.node_mut(node).argv.push("--allow-volatile-data-dir".to_owned());
    cluster.restart(node);
    wait_until("the node creates the directory", DEFAULT_TIMEOUT, || path.exists());
}

#[test]
fn other_users_cannot_read_data_files() {
    let (mut cluster, [a, ..]) = start_cluster(configure_cluster());
    let directory = get_data_directory(&cluster, a);
    // A file that the running node has removed meanwhile is not readable either.
    let is_private = |path: &Path| {
        fs::metadata(path).map_or(true, |metadata| metadata.permissions().mode() & 0o077 == 0)
    };
    wait_for_metric(&cluster, a, "flushes_total", 1);
    cluster.kill(a);
    assert!(is_private(&directory));
    for path in list_files(&directory, "") {
        assert!(is_private(&path), "{path:?}");
        // As after a copy that does not preserve permissions.
        fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
    }
    cluster.restart(a);
    wait_for_metric(&cluster, a, "member_slots", 1);
    list_files(&directory, "").iter().for_each(|path| assert!(is_private(path), "{path:?}"));
}

/// Runs a copy of the directory of the paused `node` under its index, and returns the original.
pub fn start_copy(
    cluster: &mut Cluster,
    node: NodeIndex,
    advertised_address: Option<String>,
    ended_node: NodeIndex,
) -> tercet_testkit::Node {
    let copy_directory = cluster.directory().join("copy");
    fs::create_dir(&copy_directory).unwrap();
    for path in list_files(&get_data_directory(cluster, node), "") {
        fs::copy(&path, copy_directory.join(path.file_name().unwrap())).unwrap();
    }
    let mut copy = cluster.node(node).clone();
    advertised_address.inspect(|address| copy.set_flag("--advertise", address));
    copy.set_flag("--data-dir", copy_directory.display());
    for flag in ["--listen", "--metrics-listen"] {
        copy.set_flag(flag, format!("127.0.0.1:{}", cluster.allocate_port()));
    }
    // The ID of an ended process, so that the restart leaves the original alone.
    copy.pid = cluster.node(ended_node).pid;
    let original = std::mem::replace(cluster.node_mut(node), copy);
    cluster.restart(node);
    wait_for_metric(cluster, node, "member_slots", 16_384);
    original
}

#[test]
fn resumed_process_exits_after_its_copy_has_run_at_its_address() {
    let (mut cluster, [a, ..]) = start_cluster(configure_cluster());
    // No compute node can then present a mark of the copy.
    let compute_nodes = cluster.find_nodes(Role::Compute);
    cluster.kill_nodes(&compute_nodes);
    cluster.pause(a);
    let address = cluster.node(a).address.clone();
    let original = start_copy(&mut cluster, a, Some(address), compute_nodes[0]);
    cluster.kill(a);

    *cluster.node_mut(a) = original;
    cluster.resume(a);
    cluster.wait_for_exit(a);
}

#[test]
fn write_acknowledged_by_a_superseded_process_survives() {
    // The time in which the claim would complete if the copy voted.
    let wait_for_claim = |_: &str| std::thread::sleep(Duration::from_secs(1));
    assert_eq!(overwrite_beside_copy(|_| {}, wait_for_claim), "new");
}

/// The copy gets an unlocked file with the same mark, as on a machine that was cloned with its memory.
#[test]
fn write_acknowledged_beside_a_cloned_machine_survives() {
    let replace_mark_file = |pid| {
        let path = find_mark_file(pid);
        let mark = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        fs::write(&path, mark).unwrap();
    };
    // This times out once the copy no longer votes.
    let wait_for_claim = |address: &str| {
        let write_value =
            || tercet_testkit::Connection::open(address)?.try_call(["SET", "{key}other", "value"]);
        wait_until("the claimant commits with the copy's vote", DEFAULT_TIMEOUT, || {
            write_value().is_ok_and(|reply| reply.is_ok())
        });
    };
    tercet_testkit::expect_known_failure(
        match &*overwrite_beside_copy(replace_mark_file, wait_for_claim) {
            "new" => Ok(()),
            "old" => Err("the write that was acknowledged beside the copy is lost".to_owned()),
            value => panic!("GET returned {value}"),
        },
    );
}

/// The owner, the original process of `a`, and `c` overwrite a key while the other processes are
/// stopped. `prepare_copy` gets the ID of that process, and `wait_for_claim` the address of a compute
/// node that claims the slots through the copy. Returns the value that the others then serve.
fn overwrite_beside_copy(prepare_copy: fn(u32), wait_for_claim: fn(&str)) -> String {
    let mut cluster = configure_cluster().compute_nodes(1).start();
    let [a, b, c] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    let (owner, controllers) = (cluster.find_owner("key"), cluster.find_nodes(Role::Controller));
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "old"]);
    [a, b, c].into_iter().for_each(|node| wait_until_ready(&cluster, node));
    let other_nodes = [&controllers[..], &[b]].concat();
    cluster.kill_nodes(&other_nodes);
    [owner, a, c].into_iter().for_each(|node| cluster.pause(node));
    let claimant = cluster.add_node(Role::Compute, "b");
    cluster.kill(claimant);

    other_nodes.iter().for_each(|&node| cluster.restart(node));
    wait_for_metric(&cluster, b, "member_slots", 16_384);
    prepare_copy(cluster.node(a).pid);
    let original = start_copy(&mut cluster, a, None, claimant);
    let fence_count = read_metric(&cluster, b, "fences_total").unwrap();
    cluster.restart(claimant);
    wait_for_metric(&cluster, b, "fences_total", fence_count + 16_384);
    wait_for_claim(&cluster.node(claimant).address);

    cluster.kill_nodes(&[&other_nodes[..], &[claimant, a]].concat());
    let copy = std::mem::replace(cluster.node_mut(a), original);
    [owner, a, c].into_iter().for_each(|node| cluster.resume(node));
    client.call_until_success(["SET", "key", "new"]);

    cluster.kill_nodes(&[owner, a]);
    *cluster.node_mut(a) = copy;
    other_nodes.into_iter().chain([claimant, a]).for_each(|node| cluster.restart(node));
    cluster.connect().call_until_success(["GET", "key"]).as_str().unwrap().to_owned()
}

/// The loop devices of the power-loss scenarios have no volatile cache, so they cannot show this.
#[test]
fn wal_is_written_synchronously() {
    const O_DSYNC: i32 = 0o10000;
    let (cluster, [a, ..]) = start_cluster(configure_cluster());
    let process_directory = PathBuf::from(format!("/proc/{}", cluster.node(a).pid));
    let read_wal_flags = |entry: fs::DirEntry| {
        let path = fs::read_link(entry.path()).ok()?;
        path.file_name()?.to_str().filter(|name| name.starts_with("wal-"))?;
        let info =
            fs::read_to_string(process_directory.join("fdinfo").join(entry.file_name())).ok()?;
        let flags = info.lines().find_map(|line| line.strip_prefix("flags:"))?;
        i32::from_str_radix(flags.trim(), 8).ok()
    };
    wait_until("a WAL segment with O_DSYNC", DEFAULT_TIMEOUT, || {
        let descriptors = fs::read_dir(process_directory.join("fd")).unwrap().flatten();
        descriptors.filter_map(read_wal_flags).any(|flags| flags & O_DSYNC != 0)
    });
}
