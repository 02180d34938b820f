//! One wrong clock has no effect on backups.

#![cfg(target_arch = "x86_64")]

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use tercet_log::message::{ReadClass, ReadOperation, ReadRequest, ReadResponse};
use tercet_net::{NetworkConfig, Service};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, ShiftedClock, wait_until};

use crate::continuous::{Archiver, assert_counters_equal, increment_counters};
use crate::metadata::{load_library, wait_for_library};
use crate::support::*;

const DAY_MS: i64 = 24 * 3600 * 1000;

#[test]
fn times_and_retention_follow_the_cluster_despite_a_wrong_clock() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 2 * DAY_MS);
    let time_before_snapshot = capture_time();
    let archiver = Archiver::start_with_environment(&mut cluster, &[], &clock.get_environment());
    increment_counters(&mut client);
    let time = capture_time();
    clock.set_offsets(-DAY_MS, 0);
    increment_counters(&mut client);
    archiver.stop(&mut cluster);

    clock.set_offsets(2 * DAY_MS, 0);
    let mut backup = cluster.build_command(&["backup", &archiver.location, "--retention", "1d"]);
    assert!(backup.envs(clock.get_environment()).status().unwrap().success());
    increment_counters(&mut client);
    cluster.run_command(&["backup", &archiver.location]);

    let restore = ["restore", &archiver.location, "--overwrite"];
    cluster.run_command(&[&restore[..], &["--time", &time]].concat());
    assert_counters_equal(&mut client, "1");
    cluster.run_command(&restore);
    assert_counters_equal(&mut client, "3");
    let too_early = [&restore[..], &["--time", &time_before_snapshot]].concat();
    assert_fails_with(cluster.build_command(&too_early), "no complete backup that covers");
}

#[test]
fn slow_storage_clock_does_not_make_a_backup_older_while_a_zone_is_down() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let [_, slow_node, down_node] = cluster.find_nodes(Role::Storage)[..] else { panic!() };
    let location = cluster.directory().join("backups").display().to_string();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), -DAY_MS);
    clock.apply_to_node(cluster.node_mut(slow_node));
    cluster.restart(slow_node);
    call_all(&mut client, &["SET key old"]);
    cluster.run_command(&["backup", &location]);
    cluster.kill(down_node);
    call_all(&mut client, &["SET key new"]);
    cluster.run_command(&["backup", &location]);
    cluster.restart(down_node);
    cluster.run_command(&["restore", &location, "--overwrite"]);
    assert_eq!(call_all(&mut client, &["GET key"])[0].as_str(), Some("new"));
}

#[test]
fn restore_omits_a_later_write_of_a_compute_node_with_a_slightly_slow_clock() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let node = cluster.find_nodes(Role::Compute)[0];
    // Expiry corrects only offsets above 1 s.
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), -800);
    clock.apply_to_node(cluster.node_mut(node));
    cluster.restart(node);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "old"]);
    let location = cluster.directory().join("backups").display().to_string();
    // One increment holds both `time` and the write, so only the write's timestamp decides.
    let flags = ["backup", &location, "--continuous", "--archive-interval", "1h"];
    let archiver = Archiver::spawn(&mut cluster, &flags, &[]);
    sleep(Duration::from_secs(1));
    let time = capture_time();
    sleep(Duration::from_millis(200));
    client.call_until_success(["SET", "key", "new"]);
    // The backup must cover `time` by the slow clock too.
    sleep(Duration::from_secs(1));
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &location, "--overwrite", "--time", &time]);
    assert_eq!(client.call_until_success(["GET", "key"]).as_str(), Some("old"));
}

/// Restarts the nodes of `zone` that have one of `roles` on a clock that is `offset_ms` ahead.
fn shift_clocks(cluster: &mut Cluster, zone: &str, roles: &[Role], offset_ms: i64) -> ShiftedClock {
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), offset_ms);
    for index in cluster.find_nodes_in_zone(zone) {
        if roles.contains(&cluster.node(index).role) {
            clock.apply_to_node(cluster.node_mut(index));
            cluster.restart(index);
            let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
            wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
        }
    }
    clock
}

/// Restores a time between two writes of a new compute process, which one increment holds.
fn assert_time_separates_writes(cluster: &mut Cluster, backup_environment: &[(&str, String)]) {
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "snapshot"]);
    let location = cluster.directory().join("backups").display().to_string();
    let flags = ["backup", &location, "--continuous", "--archive-interval", "1h"];
    let archiver = Archiver::spawn(cluster, &flags, backup_environment);
    archiver.wait_for_time_ranges(cluster, 1);
    client.call_until_success(["SET", "key", "old"]);
    sleep(Duration::from_millis(500));
    let time = capture_time();
    sleep(Duration::from_millis(500));
    client.call_until_success(["SET", "key", "new"]);
    archiver.stop(cluster);
    cluster.run_command(&["restore", &location, "--overwrite", "--time", &time]);
    assert_eq!(client.call_until_success(["GET", "key"]).as_str(), Some("old"));
}

#[test]
fn slow_storage_clock_misdates_no_record_while_a_zone_is_down() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let _clock = shift_clocks(&mut cluster, "b", &[Role::Storage], -DAY_MS);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    assert_time_separates_writes(&mut cluster, &[]);
}

#[test]
fn backup_in_a_fast_zone_has_correct_times_while_a_storage_node_is_down() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], DAY_MS);
    cluster.kill(cluster.find_nodes(Role::Storage)[2]);
    assert_time_separates_writes(&mut cluster, &clock.get_environment());
}

#[test]
fn restore_omits_a_later_write_of_an_owner_whose_clocks_had_stopped() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "a", &[Role::Compute], 0);
    let (node, mut client) = (cluster.find_nodes(Role::Compute)[0], cluster.connect());
    client.call_until_success(["SET", "key", "old"]);
    let mut connections = [(); 8].map(|()| client.connect_to_owner("key").unwrap());
    let location = cluster.directory().join("backups").display().to_string();
    let flags = ["backup", &location, "--continuous", "--archive-interval", "1h"];
    let archiver = Archiver::spawn(&mut cluster, &flags, &[]);
    archiver.wait_for_time_ranges(&cluster, 1);
    cluster.pause(node);
    let pause_start = std::time::Instant::now();
    sleep(Duration::from_secs(1));
    let time = capture_time();
    sleep(Duration::from_secs(2));
    connections.iter_mut().for_each(|connection| connection.send(["SET", "key", "new"]).unwrap());
    let offset_ms = 50 - pause_start.elapsed().as_millis() as i64;
    clock.set_offsets(offset_ms, offset_ms);
    cluster.resume(node);
    client.call_until_success(["SET", "key", "new"]);
    archiver.stop(&mut cluster);
    cluster.run_command(&["restore", &location, "--overwrite", "--time", &time]);
    assert_eq!(client.call_until_success(["GET", "key"]).as_str(), Some("old"));
}

/// Returns a time between two writes of a compute node that has never reached zone c.
fn write_without_third_zone(cluster: &mut Cluster) -> String {
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "first"]);
    let time = capture_time();
    client.call_until_success(["SET", "key", "second"]);
    time
}

/// Stops it once it has continued the first backup.
fn run_second_archiver(cluster: &mut Cluster) -> Archiver {
    let archiver = Archiver::start(cluster, "1h");
    wait_until("a time range of each backup", DEFAULT_TIMEOUT, || {
        let listing = cluster.run_command(&["list-backups", &archiver.location]);
        listing.split("all writes before").filter(|lines| lines.contains("--time")).count() == 2
    });
    archiver.stop(cluster);
    archiver
}

#[test]
fn restore_refuses_a_time_that_was_disputed_while_no_backup_command_ran() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    Archiver::start(&mut cluster, "1h").stop(&mut cluster);
    let time = write_without_third_zone(&mut cluster);
    clock.set_offsets(0, 0);
    let archiver = run_second_archiver(&mut cluster);
    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time];
    assert_fails_with(cluster.build_command(&restore), "no complete backup that covers");
}

#[test]
fn restore_refuses_a_time_at_which_the_two_remaining_zones_disagreed() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    let archiver = Archiver::start(&mut cluster, "1h");
    let (disputed_time, mut client) = (write_without_third_zone(&mut cluster), cluster.connect());
    sleep(Duration::from_secs(3));
    clock.set_offsets(0, 0);
    archiver.wait_for_time_ranges(&cluster, 2);
    let later_time = capture_time();
    client.call_until_success(["SET", "key", "third"]);
    archiver.stop(&mut cluster);
    let [disputed, later] = [&disputed_time, &later_time]
        .map(|time| ["restore", &archiver.location, "--overwrite", "--time", time]);
    assert_fails_with(cluster.build_command(&disputed), "no complete backup that covers");
    cluster.run_command(&later);
    assert_eq!(client.call_until_success(["GET", "key"]).as_str(), Some("second"));
}

#[test]
fn restore_refuses_a_disputed_time_between_two_uploads() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    let location = cluster.directory().join("backups").display().to_string();
    let arguments = ["backup", &location, "--continuous", "--archive-interval", "1h"];
    let archiver = Archiver::spawn(&mut cluster, &arguments, &[]);
    archiver.wait_for_time_ranges(&cluster, 1);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    let time = capture_time();
    sleep(Duration::from_secs(6));
    clock.set_offsets(0, 0);
    archiver.stop(&mut cluster);
    let restore = ["restore", &location, "--overwrite", "--time", &time];
    assert_fails_with(cluster.build_command(&restore), "no complete backup that covers");
}

#[test]
fn restore_refuses_a_library_whose_time_was_disputed_while_no_backup_command_ran() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    load_library(&mut cluster.connect(), 1);
    Archiver::start(&mut cluster, "1h").stop(&mut cluster);
    let time = capture_time();
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    let mut client = cluster.connect();
    client.call_until_success(["GET", "key"]);
    load_library(&mut client, 2);
    clock.set_offsets(0, 0);
    let archiver = run_second_archiver(&mut cluster);
    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time];
    assert_fails_with(cluster.build_command(&restore), "could not date a change");
}

fn check_library_keeps_its_order_in_a_dispute(offset_ms: i64) {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], offset_ms);
    let mut client = cluster.connect();
    load_library(&mut client, 1);
    let archiver = Archiver::start_with_environment(&mut cluster, &[], &clock.get_environment());
    let earlier_time = capture_time();
    archiver.wait_for_time(&cluster, &earlier_time);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    load_library(&mut client, 2);
    let mut count_disputes =
        || cluster.processes_mut().read_log("backup").matches("zones disagree").count();
    let initial_count = count_disputes();
    wait_until("disputed increments", DEFAULT_TIMEOUT, || count_disputes() > initial_count + 2);
    clock.set_offsets(0, 0);
    archiver.wait_for_time_ranges(&cluster, 2);
    let later_time = capture_time();
    archiver.stop(&mut cluster);
    for (time, version) in [(earlier_time, 1), (later_time, 2)] {
        cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
        wait_for_library(&mut client, version);
    }
}

#[test]
fn archiver_in_a_slow_zone_misdates_no_library_in_a_dispute() {
    check_library_keeps_its_order_in_a_dispute(-DAY_MS);
}

#[test]
fn archiver_in_a_fast_zone_misdates_no_library_in_a_dispute() {
    check_library_keeps_its_order_in_a_dispute(DAY_MS);
}

#[test]
fn retention_deletes_nothing_by_a_disputed_time() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    let archiver = Archiver::start_with_environment(&mut cluster, &[], &clock.get_environment());
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    archiver.stop(&mut cluster);
    // First the current time is wrong, and then only that of the archiver's last increment.
    for (offset_ms, expected_count) in [(DAY_MS, 2), (0, 3)] {
        clock.set_offsets(offset_ms, 0);
        let mut backup =
            cluster.build_command(&["backup", &archiver.location, "--retention", "1h"]);
        assert!(backup.envs(clock.get_environment()).status().unwrap().success());
        assert_eq!(std::fs::read_dir(&archiver.location).unwrap().count(), expected_count);
    }
}

#[test]
fn retention_keeps_a_backup_that_has_only_disputed_times() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = shift_clocks(&mut cluster, "b", &[Role::Storage, Role::Controller], -DAY_MS);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    let location = cluster.directory().join("backups").display().to_string();
    for (offset_ms, expected_count) in [(-DAY_MS, 1), (0, 2)] {
        clock.set_offsets(offset_ms, 0);
        let mut backup = cluster.build_command(&["backup", &location, "--retention", "1h"]);
        assert!(backup.envs(clock.get_environment()).status().unwrap().success());
        assert_eq!(std::fs::read_dir(&location).unwrap().count(), expected_count);
    }
}

/// Backs up while one client writes increasing numbers to the keys in turn. Fails unless the
/// restored numbers are consecutive, as they are after each write.
fn check_backup_is_a_prefix(
    cluster: &mut Cluster,
    location: &str,
    signal: Option<Signal>,
) -> Result<(), String> {
    const KEY_COUNT: usize = 32;
    let format_key = |number: usize| format!("key:{}", number % KEY_COUNT);
    let (mut client, is_stopped) = (cluster.connect(), AtomicBool::new(false));
    let mut write_number = |number: usize| {
        client.call_until_success(["SET", &format_key(number), &number.to_string()]);
    };
    (0..KEY_COUNT).for_each(&mut write_number);
    scope(|scope| {
        let numbers = (KEY_COUNT..).take_while(|_| !is_stopped.load(Relaxed));
        scope.spawn(|| numbers.for_each(write_number));
        let result = catch_unwind(AssertUnwindSafe(|| {
            let Some(signal) = signal else {
                return drop(cluster.run_command(&["backup", location]));
            };
            let archiver = Archiver::spawn(cluster, &["backup", location, "--continuous"], &[]);
            archiver.send_signal(signal);
            assert_eq!(archiver.wait_for_exit(cluster).success(), signal == Signal::TERM);
        }));
        is_stopped.store(true, Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    });
    cluster.run_command(&["restore", location, "--overwrite"]);
    let mut numbers: [usize; KEY_COUNT] = std::array::from_fn(|index| {
        client.call_until_success(["GET", &format_key(index)]).as_str().unwrap().parse().unwrap()
    });
    numbers.sort_unstable();
    let is_prefix = numbers[KEY_COUNT - 1] - numbers[0] < KEY_COUNT;
    is_prefix.then_some(()).ok_or(format!("the restored writes have a gap: {numbers:?}"))
}

/// Takes the signal that ends each continuous backup, or `None` for a single one.
fn check_prefixes_with_different_clocks(signals: &[Option<Signal>]) -> Result<(), String> {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    // Without zone c, no median corrects zone b's timestamps, and 800 ms is too little for a
    // dispute. The error then exceeds a commit's duration on a loaded machine too.
    let roles = [Role::Controller, Role::Storage, Role::Compute];
    let _clock = shift_clocks(&mut cluster, "b", &roles, 800);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    // A running node would keep its last reading of zone c's clock.
    for node in cluster.find_nodes(Role::Compute) {
        cluster.restart(node);
        let is_ready = || cluster.node(node).fetch_path("/ready").contains(" 200 ");
        wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
    }
    wait_until("slots on both compute nodes", DEFAULT_TIMEOUT, || {
        let nodes = cluster.connect().call_until_success(["CLUSTER", "NODES"]);
        nodes.as_str().unwrap().lines().filter(|line| line.split(' ').count() > 8).count() == 2
    });
    signals.iter().enumerate().try_for_each(|(index, &signal)| {
        let location = cluster.directory().join(format!("backups-{index}"));
        check_backup_is_a_prefix(&mut cluster, &location.display().to_string(), signal)
    })
}

#[test]
fn backup_ends_at_one_time_although_the_clocks_of_compute_nodes_differ() {
    let signals = [&[None; 10][..], &[Some(Signal::TERM); 2]].concat();
    check_prefixes_with_different_clocks(&signals).unwrap();
}

#[test]
fn killed_backup_ends_at_one_time_although_the_clocks_of_compute_nodes_differ() {
    // A backup has no gap if the writer stalls for all of the 100 ms before its last round.
    let result = check_prefixes_with_different_clocks(&[Some(Signal::KILL); 10]);
    tercet_testkit::expect_known_failure(result);
}

#[test]
fn reader_that_stalls_in_its_pause_delays_writes_only_until_a_timeout() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, runtime) = (cluster.connect(), tokio::runtime::Runtime::new().unwrap());
    let controllers = cluster.get_addresses(Role::Controller);
    let config = NetworkConfig { controllers, ..NetworkConfig::default() };
    let (network, controller) =
        runtime.block_on(tercet_loader::connect_to_cluster(&config)).unwrap();
    let mut connections = Vec::new();
    for (&storage_node, node) in &controller.get_topology().storage_nodes {
        let operation = ReadOperation::PauseAndProbeLogs { slots: vec![0] };
        let request =
            ReadRequest { request_id: 0, storage_node, class: ReadClass::Maintenance, operation };
        connections.push(runtime.block_on(async {
            let mut connection = network.connect(&node.address, Service::Read).await.unwrap();
            connection.send(&request).await.unwrap();
            connection.receive::<ReadResponse>().await.unwrap();
            connection
        }));
    }
    client.call_until_success(["SET", "key", "value"]);
    for mut connection in connections {
        assert!(runtime.block_on(connection.receive::<ReadResponse>()).is_err());
    }
}
