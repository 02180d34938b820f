//! Backups while parts of the cluster are down.

use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, Role, expect_known_failure, wait_until,
};

use crate::continuous::Archiver;
use crate::support::*;

const WRITER_COUNT: usize = 16;

/// Kills the only compute node during writes. Returns the acknowledged value of each counter.
fn kill_owner_during_writes(cluster: &Cluster) -> [i64; WRITER_COUNT] {
    let owner = cluster.find_nodes(Role::Compute)[0];
    let values = [const { AtomicI64::new(0) }; WRITER_COUNT];
    let address = &cluster.node(owner).address;
    thread::scope(|scope| {
        for (index, value) in values.iter().enumerate() {
            scope.spawn(move || {
                let mut connection = Connection::open(address).unwrap();
                while let Ok(reply) = connection.try_call(["INCR", &format!("counter:{index}")]) {
                    value.fetch_max(reply.as_integer().unwrap_or(0), Ordering::Relaxed);
                }
            });
        }
        wait_until("acknowledged writes", DEFAULT_TIMEOUT, || {
            values.iter().all(|value| value.load(Ordering::Relaxed) > 20)
        });
        cluster.kill(owner);
    });
    values.map(AtomicI64::into_inner)
}

fn read_counters(cluster: &Cluster) -> [i64; WRITER_COUNT] {
    let mut client = cluster.connect();
    std::array::from_fn(|index| {
        let reply = client.call_until_success(["GET", &format!("counter:{index}")]);
        reply.as_str().unwrap().parse().unwrap()
    })
}

#[test]
fn backups_have_the_acknowledged_writes_of_slots_without_an_owner() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start(&mut cluster, "1h");
    let acknowledged = kill_owner_during_writes(&cluster);
    let single_location = cluster.directory().join("single").display().to_string();
    cluster.run_command(&["backup", &single_location, "--storage-timeout", "20s"]);

    // The archiver has stored records that were not known to be committed, and continues.
    let owner = cluster.find_nodes(Role::Compute)[0];
    cluster.restart(owner);
    read_counters(&cluster);
    cluster.connect().call_until_success(["INCRBY", "counter:0", "1000"]);
    let expected = read_counters(&cluster);
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &single_location, "--overwrite"]);
    for (restored, acknowledged) in read_counters(&cluster).into_iter().zip(acknowledged) {
        assert!((acknowledged..=acknowledged + 1).contains(&restored), "{restored} {acknowledged}");
    }
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_eq!(read_counters(&cluster), expected);
}

fn set_key(cluster: &Cluster, value: &str) {
    cluster.connect().call_until_success(["SET", "key", value]);
}

fn assert_key_is_restored(cluster: &Cluster, location: &str, expected: &str) {
    set_key(cluster, "later");
    cluster.run_command(&["restore", location, "--overwrite", "--key", "key"]);
    assert_eq!(cluster.connect().call_until_success(["GET", "key"]).as_str(), Some(expected));
}

#[test]
fn backup_needs_the_third_replica_after_a_rollback() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [complete, lagging, rolled_back] = cluster.find_nodes(Role::Storage)[..] else { panic!() };
    let owner = cluster.find_nodes(Role::Compute)[0];
    let [location, copy] = ["backups", "copy"].map(|name| cluster.directory().join(name));
    let location = location.to_str().unwrap();
    let data_directory = cluster.node(rolled_back).data_dir.clone().unwrap();
    // A replica stores a commit LSN with its next write.
    for key in ["key", "other", "third"] {
        cluster.connect().call_until_success(["SET", key, "old"]);
        thread::sleep(Duration::from_millis(200));
    }
    cluster.pause(rolled_back);
    let status = Command::new("cp").arg("-a").args([&data_directory, &copy]).status();
    assert!(status.unwrap().success());
    cluster.resume(rolled_back);
    cluster.kill(lagging);
    set_key(&cluster, "new");
    cluster.kill_nodes(&[complete, rolled_back, owner]);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(copy, data_directory).unwrap();
    [lagging, rolled_back].into_iter().for_each(|index| cluster.restart(index));

    let backup = cluster.build_command(&["backup", location, "--storage-timeout", "3s"]);
    assert_fails_with(backup, "could not be read from a quorum");
    cluster.restart(complete);
    cluster.run_command(&["backup", location]);
    cluster.restart(owner);
    assert_key_is_restored(&cluster, location, "new");
}

#[test]
fn backup_reads_from_the_partner_of_a_witness() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [witness, peer, _] = cluster.find_nodes(Role::Storage)[..] else { panic!() };
    cluster.kill(witness);
    let value = "x".repeat(1 << 20);
    (0..64).for_each(|_| set_key(&cluster, &value));
    cluster.node_mut(witness).set_flag("--catch-up-rate", "1MB");
    cluster.restart(witness);
    cluster.kill(peer);
    set_key(&cluster, "witnessed");

    let location = cluster.directory().join("backups").display().to_string();
    cluster.run_command(&["backup", &location, "--storage-timeout", "20s"]);
    cluster.restart(peer);
    assert_key_is_restored(&cluster, &location, "witnessed");
}

/// The second epoch after the loss prunes the history that shows the reused LSN.
#[test]
fn restarted_archiver_does_not_continue_a_log_that_has_lost_its_last_record() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    set_key(&cluster, "kept");
    let archiver = Archiver::start(&mut cluster, "1h");
    stop_third_replica(&cluster);
    set_key(&cluster, "lost");
    archiver.stop(&mut cluster);
    recover_from_third_replica(&mut cluster);
    let read_key = |cluster: &Cluster| cluster.connect().call_until_success(["GET", "key"]);
    assert_eq!(read_key(&cluster), "kept".into());
    for index in cluster.find_nodes(Role::Storage) {
        let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
        wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
    }
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    read_key(&cluster);
    std::thread::sleep(Duration::from_secs(1));
    let time = capture_time();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_time_ranges(&cluster, 2);
    archiver.stop(&mut cluster);
    // A later command must continue the count, or its first gap would be no increase.
    cluster.run_command(&["backup", &archiver.location]);
    wait_until("the report of the gap", DEFAULT_TIMEOUT / 4, || {
        let read_metrics = |index| cluster.node(index).fetch_path("/metrics");
        let mut metrics = cluster.find_nodes(Role::Controller).into_iter().map(read_metrics);
        metrics.any(|text| text.contains("\ntercet_controller_backup_gaps 1"))
    });
    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time];
    assert_fails_with(cluster.build_command(&restore), "no complete backup that covers");
}

fn start_with_small_disks() -> Cluster {
    Cluster::builder().compute_nodes(1).env("TERCET_MAX_DISK_USAGE", "128MiB").start()
}

fn fill_disks(cluster: &Cluster, value_bytes: usize) {
    let (mut client, mut value) = (cluster.connect(), vec![0; value_bytes]);
    wait_until("DISKFULL", DEFAULT_TIMEOUT, || {
        rand::fill(&mut value[..]);
        let reply = client.call([&b"SET"[..], &value[..8], &value]);
        reply.as_error().is_some_and(|error| error.starts_with("DISKFULL"))
    });
}

fn count_files(cluster: &Cluster, node: usize, file_prefix: &str) -> usize {
    let entries = fs::read_dir(cluster.node(node).data_dir.as_ref().unwrap()).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with(file_prefix)).count()
}

/// Returns the archiver's log if that names a gap.
fn stop_and_check_gaps(cluster: &mut Cluster, archiver: &Archiver) -> Result<(), String> {
    archiver.stop(cluster);
    let log = cluster.processes_mut().read_log("backup");
    if log.contains("the backup has a gap") { Err(log) } else { Ok(()) }
}

/// The log is shorter than what a disk with space retains.
fn check_full_disks_leave_no_gap(value_bytes: usize, file_prefix: &str, max_file_count: usize) {
    let mut cluster = start_with_small_disks();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_report(&cluster);
    // The disks fill between two uploads.
    archiver.send_signal(Signal::STOP);
    fill_disks(&cluster, value_bytes);
    thread::sleep(Duration::from_secs(2));
    archiver.send_signal(Signal::CONT);
    wait_until("the release of the archived log", DEFAULT_TIMEOUT, || {
        count_files(&cluster, cluster.find_nodes(Role::Storage)[0], file_prefix) <= max_file_count
    });
    stop_and_check_gaps(&mut cluster, &archiver).unwrap();
}

#[test]
fn full_disks_leave_no_gap() {
    check_full_disks_leave_no_gap(256 << 10, "wal-000000000000", 0);
}

#[test]
fn disks_full_of_record_files_leave_no_gap() {
    check_full_disks_leave_no_gap(3 << 20, "record-", 2);
}

#[test]
fn full_disks_do_not_wait_for_a_long_archive_interval() {
    let mut cluster = start_with_small_disks();
    let archiver = Archiver::start_with_long_interval(&mut cluster);
    fill_disks(&cluster, 256 << 10);
    wait_until("the release of the archived log", DEFAULT_TIMEOUT, || {
        count_files(&cluster, cluster.find_nodes(Role::Storage)[0], "wal-000000000000") == 0
    });
    stop_and_check_gaps(&mut cluster, &archiver).unwrap();
}

/// The pause stands for slow uploads. It is far shorter than the 90 s after which a backup counts as stopped.
#[test]
fn full_disks_leave_no_gap_in_the_slower_of_two_backups() {
    let mut cluster = start_with_small_disks();
    let fast_location = cluster.directory().join("fast-backups").display().to_string();
    let arguments = ["backup", &fast_location, "--continuous", "--archive-interval", "200ms"];
    Archiver::spawn(&mut cluster, &arguments, &[]);
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.send_signal(Signal::STOP);
    fill_disks(&cluster, 256 << 10);
    // The other backup reports three times in far less.
    thread::sleep(Duration::from_secs(8));
    archiver.send_signal(Signal::CONT);
    for node in cluster.find_nodes(Role::Storage) {
        wait_until("the release of the log", DEFAULT_TIMEOUT, || {
            count_files(&cluster, node, "wal-000000000000") == 0
        });
    }
    stop_and_check_gaps(&mut cluster, &archiver).unwrap();
}

/// A lower `--max-disk-usage` takes the reserve, as other files would.
#[test]
fn exhausted_reserve_leaves_no_gap() {
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MAX_DISK_USAGE", "160MiB").start();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_report(&cluster);
    archiver.send_signal(Signal::STOP);
    fill_disks(&cluster, 256 << 10);
    for node in cluster.find_nodes(Role::Storage) {
        cluster.node_mut(node).set_flag("--max-disk-usage", "1MiB");
        cluster.restart(node);
        wait_until("the release of the log", DEFAULT_TIMEOUT, || {
            count_files(&cluster, node, "wal-000000000000") == 0
        });
    }
    archiver.send_signal(Signal::CONT);
    expect_known_failure(stop_and_check_gaps(&mut cluster, &archiver));
}
