//! New replicas start from snapshots, and lack the log at the archiver's position.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tercet_cluster::ClusterStatus;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

use crate::continuous::{Archiver, assert_counters_equal, increment_counters};
use crate::support::*;

fn add_storage_node(cluster: &mut Cluster, zone: &str) {
    let index = cluster.add_node(Role::Storage, zone);
    wait_until("the new node", DEFAULT_TIMEOUT, || {
        cluster.read_log(index).contains("storage node started")
    });
}

fn wait_for_drain(cluster: &mut Cluster, pid: u32) {
    let get_status = || cluster.processes_mut().get_exit_status(pid);
    assert!(wait_for_value("the drain", DEFAULT_TIMEOUT, get_status).success());
}

fn check_drains_leave_no_gap(zone_count: usize, changes_leader: bool) {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "1MiB");
    let mut cluster = builder.env("TERCET_MAX_RETAINED_WAL", "32MiB").start();
    let mut client = cluster.connect();
    fill_log(&cluster);
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_report(&cluster);
    archiver.send_signal(Signal::STOP);
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);

    cluster.run_command(&["freeze-moves"]);
    let mut drain_pids = Vec::new();
    for index in cluster.find_nodes(Role::Storage).into_iter().take(zone_count) {
        let old_node = cluster.node(index).clone();
        add_storage_node(&mut cluster, &old_node.zone);
        if changes_leader && drain_pids.len() == 2 {
            let controllers = cluster.find_nodes(Role::Controller);
            cluster.kill_nodes(&controllers);
            controllers.iter().for_each(|&index| cluster.restart(index));
            wait_until("a new leader", DEFAULT_TIMEOUT, || {
                let status = cluster.node(controllers[0]).fetch_path("/status.json");
                status.contains(r#""condition":"healthy""#)
            });
        }
        let mut command = cluster.build_command(&["drain", &old_node.address]);
        let pid = cluster.processes_mut().spawn(&mut command, "drain");
        drain_pids.push(pid);
        // The third drain must wait for the archiver.
        let deadline = (drain_pids.len() == 3).then(|| Instant::now() + Duration::from_secs(5));
        wait_until("the drain", DEFAULT_TIMEOUT, || {
            cluster.processes_mut().get_exit_status(pid).is_some()
                || deadline.is_some_and(|deadline| Instant::now() > deadline)
        });
    }
    // The new replicas answer first.
    let third_replica = cluster.find_nodes(Role::Storage)[2];
    cluster.pause(third_replica);
    archiver.send_signal(Signal::CONT);
    std::thread::sleep(Duration::from_millis(700));
    cluster.resume(third_replica);
    for pid in drain_pids {
        wait_for_drain(&mut cluster, pid);
    }
    archiver.stop(&mut cluster);
    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn drains_in_two_zones_leave_no_gap() {
    check_drains_leave_no_gap(2, false);
}

#[test]
fn drains_in_three_zones_leave_no_gap() {
    check_drains_leave_no_gap(3, false);
}

#[test]
fn drains_in_three_zones_leave_no_gap_across_a_leader_change() {
    check_drains_leave_no_gap(3, true);
}

#[test]
fn drains_in_three_zones_do_not_wait_for_a_long_archive_interval() {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "1MiB");
    let mut cluster = builder.env("TERCET_MAX_RETAINED_WAL", "32MiB").start();
    let mut client = cluster.connect();
    fill_log(&cluster);
    let archiver = Archiver::start_with_long_interval(&mut cluster);
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);

    cluster.run_command(&["freeze-moves"]);
    for index in cluster.find_nodes(Role::Storage) {
        let old_node = cluster.node(index).clone();
        add_storage_node(&mut cluster, &old_node.zone);
        let mut command = cluster.build_command(&["drain", &old_node.address]);
        let pid = cluster.processes_mut().spawn(&mut command, "drain");
        wait_for_drain(&mut cluster, pid);
    }
    archiver.stop(&mut cluster);
    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn added_storage_nodes_leave_a_stopped_feed_no_gap() {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "1MiB");
    let mut cluster = builder.env("TERCET_MAX_RETAINED_WAL", "32MiB").start();
    fill_log(&cluster);
    let path = cluster.directory().join("position").display().to_string();
    let start_feed = |cluster: &mut Cluster| {
        let mut command = cluster.build_command(&["changes", "--position-file", &path]);
        cluster.processes_mut().spawn(&mut command, "feed")
    };
    let pid = start_feed(&mut cluster);
    wait_until("the feed's start", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("feed").contains("reading slots")
    });
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    increment_counters(&mut cluster.connect());

    ["a", "b", "c"].iter().for_each(|zone| add_storage_node(&mut cluster, zone));
    wait_until("the last moves wait for the feed", DEFAULT_TIMEOUT, || {
        cluster.run_command(&["status"]).contains(ClusterStatus::AWAITED_READERS_LABEL)
    });
    start_feed(&mut cluster);
    wait_until("the feed's lines", DEFAULT_TIMEOUT, || {
        let log = cluster.processes_mut().read_log("feed");
        assert!(!log.contains("gap"), "{log}");
        (0..50).all(|index| log.contains(&format!("\"counter:{index}\"")))
    });
    wait_until("the end of the moves", DEFAULT_TIMEOUT, || {
        let status: ClusterStatus =
            serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
        status.is_stable
    });
}
