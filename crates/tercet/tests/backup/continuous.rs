use std::fs;
use std::path::Path;
use std::process::ExitStatus;

use rustix::process::{Pid, Signal, kill_process};
use tercet_cluster::ReaderPosition;
use tercet_controller_client::ControllerClient;
use tercet_net::Network;
use tercet_testkit::{
    Cluster, ClusterClient, Connection, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until,
};

use crate::support::*;

const COUNTER_COUNT: usize = 50;

pub struct Archiver {
    pid: u32,
    pub location: String,
}

impl Archiver {
    pub fn start(cluster: &mut Cluster, snapshot_interval: &str) -> Self {
        Self::start_with_flags(cluster, &["--snapshot-interval", snapshot_interval])
    }

    pub fn start_with_flags(cluster: &mut Cluster, flags: &[&str]) -> Self {
        Self::start_with_environment(cluster, flags, &[])
    }

    pub fn start_with_environment(
        cluster: &mut Cluster,
        flags: &[&str],
        environment: &[(&str, String)],
    ) -> Self {
        let location = cluster.directory().join("backups").display().to_string();
        let arguments = ["backup", &location, "--continuous", "--archive-interval", "200ms"];
        let archiver = Self::spawn(cluster, &[&arguments[..], flags].concat(), environment);
        archiver.wait_for_time_ranges(cluster, 1);
        archiver
    }

    /// Returns after the last upload that is due within an hour, and the first report.
    pub fn start_with_long_interval(cluster: &mut Cluster) -> Self {
        let location = cluster.directory().join("backups").display().to_string();
        let arguments = ["backup", &location, "--continuous", "--archive-interval", "1h"];
        let archiver = Self::spawn(cluster, &arguments, &[]);
        archiver.wait_for_time_ranges(cluster, 1);
        archiver.wait_for_report(cluster);
        archiver
    }

    /// Returns after the snapshot. The second of `arguments` is the location.
    pub fn spawn(
        cluster: &mut Cluster,
        arguments: &[&str],
        environment: &[(&str, String)],
    ) -> Self {
        let mut command = cluster.build_command(arguments);
        command.envs(environment.iter().cloned());
        let processes = cluster.processes_mut();
        let pid = processes.spawn(&mut command, "backup");
        let archiver = Self { pid, location: arguments[1].to_owned() };
        archiver.wait_for_listing(cluster, "all writes before", 1);
        archiver
    }

    pub fn wait_for_time_ranges(&self, cluster: &Cluster, range_count: usize) {
        self.wait_for_listing(cluster, "--time", range_count);
    }

    pub fn wait_for_time(&self, cluster: &Cluster, time: &str) {
        wait_until(&format!("an increment after {time}"), DEFAULT_TIMEOUT, || {
            let listing = cluster.run_command(&["list-backups", &self.location]);
            let mut ranges = listing.lines().filter_map(|line| line.strip_prefix("  --time "));
            ranges.any(|range| range.split_once(" to ").unwrap().1 > time)
        });
    }

    pub fn wait_for_report(&self, cluster: &Cluster) {
        wait_until("the backup's report", DEFAULT_TIMEOUT, || {
            cluster.run_command(&["status", "--json"]).contains("restorable_time_ms")
        });
    }

    fn wait_for_listing(&self, cluster: &Cluster, text: &str, min_count: usize) {
        wait_until(&format!("{min_count} lines with {text:?}"), DEFAULT_TIMEOUT, || {
            std::fs::exists(&self.location).unwrap()
                && cluster.run_command(&["list-backups", &self.location]).matches(text).count()
                    >= min_count
        });
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid as i32).unwrap(), signal).unwrap();
    }

    pub fn stop(&self, cluster: &mut Cluster) {
        self.send_signal(Signal::TERM);
        let status = self.wait_for_exit(cluster);
        assert!(status.success(), "{}", cluster.processes_mut().read_log("backup"));
    }

    pub fn wait_for_exit(&self, cluster: &mut Cluster) -> ExitStatus {
        wait_for_value("the archiver's exit", DEFAULT_TIMEOUT, || {
            cluster.processes_mut().get_exit_status(self.pid)
        })
    }
}

pub fn increment_counters(client: &mut ClusterClient) {
    for index in 0..COUNTER_COUNT {
        // A write is not retried, since it might be applied twice.
        client.call_until_success(["GET", &format!("counter:{index}")]);
        assert!(client.call(["INCR", &format!("counter:{index}")]).as_integer().is_some());
    }
}

#[track_caller]
pub fn assert_counters_equal(client: &mut ClusterClient, expected: &str) {
    for index in 0..COUNTER_COUNT {
        assert_eq!(
            client.call_until_success(["GET", &format!("counter:{index}")]).as_str(),
            Some(expected)
        );
    }
}

#[test]
fn restores_to_just_before_flushall() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    increment_counters(&mut client);
    let archiver = Archiver::start(&mut cluster, "1h");
    write_all_types(&mut client);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("b"));
    increment_counters(&mut client);
    let expected = read_all_types(&mut client);

    let time = capture_time();
    for node in cluster.nodes().iter().filter(|node| node.role == Role::Compute && node.zone != "b")
    {
        wait_until("FLUSHALL", DEFAULT_TIMEOUT, || {
            Connection::open(&node.address).unwrap().call(["FLUSHALL"]).is_ok()
        });
    }
    call_all(&mut client, &["SET later value"]);
    archiver.stop(&mut cluster);
    call_all(&mut client, &["DEL later"]);

    assert!(cluster.run_command(&["restore", &archiver.location]).starts_with("Restored 1 key"));
    assert_eq!(call_all(&mut client, &["DEL later"])[0].as_integer(), Some(1));
    cluster.run_command(&["restore", &archiver.location, "--time", &time]);
    assert!(read_all_types(&mut client) == expected);
    assert_counters_equal(&mut client, "2");
    assert_eq!(client.call(["EXISTS", "later"]).as_integer(), Some(0));
}

#[test]
fn new_snapshots_leave_no_gap() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "500ms");
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);
    archiver.wait_for_time_ranges(&cluster, 3);
    archiver.stop(&mut cluster);

    let listing = cluster.run_command(&["list-backups", &archiver.location]);
    let ranges: Vec<_> = listing
        .lines()
        .filter_map(|line| line.strip_prefix("  --time ")?.split_once(" to "))
        .collect();
    assert!(ranges.len() >= 3 && ranges.windows(2).all(|pair| pair[0].1 >= pair[1].0), "{listing}");
    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn restart_leaves_no_gap() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    Archiver::start(&mut cluster, "1h").stop(&mut cluster);
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_time_ranges(&cluster, 2);
    increment_counters(&mut client);
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_counters_equal(&mut client, "3");
}

#[test]
fn signal_during_the_first_snapshot_completes_the_previous_backup() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, stopped) = (cluster.connect(), Archiver::start(&mut cluster, "1h"));
    stopped.stop(&mut cluster);
    increment_counters(&mut client);
    let mut command = cluster.build_command(&["backup", &stopped.location, "--continuous"]);
    let pid = cluster.processes_mut().spawn(&mut command, "backup");
    let archiver = Archiver { pid, ..stopped };
    wait_until("the new backup's reservation", DEFAULT_TIMEOUT, || {
        fs::read_dir(&archiver.location).unwrap().count() == 2
    });
    archiver.stop(&mut cluster);
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn each_location_has_one_reader_name_although_their_paths_are_equal() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    for (machine, expected_count) in [("first", 1), ("second", 2), ("first", 2)] {
        let directory = cluster.directory().join(machine);
        fs::create_dir_all(directory.join("backups")).unwrap();
        let location = directory.join("backups").display().to_string();
        let count_backups = |cluster: &Cluster| {
            cluster.run_command(&["list-backups", &location]).matches("all writes before").count()
        };
        let old_count = count_backups(&cluster);
        let mut command = cluster.build_command(&["backup", "backups", "--continuous"]);
        let pid = cluster.processes_mut().spawn(command.current_dir(directory), "backup");
        wait_until("the snapshot", DEFAULT_TIMEOUT, || count_backups(&cluster) > old_count);
        Archiver { pid, location }.stop(&mut cluster);
        assert_eq!(cluster.run_command(&["status"]).matches("backup-").count(), expected_count);
    }
}

#[test]
fn reader_name_of_the_previous_release_is_removed() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start(&mut cluster, "1h");
    let hash = xxhash_rust::xxh3::xxh3_64(archiver.location.as_bytes());
    archiver.stop(&mut cluster);
    let former_name = format!("backup-{hash:016x}");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let controller =
            ControllerClient::spawn(Network::default(), cluster.get_addresses(Role::Controller));
        let (_, position) =
            ReaderPosition::list_by_name(&*controller.read_topology().await).pop_first().unwrap();
        let key = ReaderPosition::format_key(&former_name);
        controller.swap_metadata(key, None, Some(position.encode())).await.unwrap();
    });
    assert!(cluster.run_command(&["status"]).contains(&former_name));
    let archiver = Archiver::start(&mut cluster, "1h");
    wait_until("the name's removal", DEFAULT_TIMEOUT, || {
        !cluster.run_command(&["status"]).contains(&former_name)
    });
    archiver.stop(&mut cluster);
    assert_eq!(cluster.run_command(&["status"]).matches("backup-").count(), 1);
}

/// After a rollback nothing would remove another name.
#[test]
fn reader_name_is_that_of_the_previous_release_until_the_upgrade_is_finalized() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let controller =
            ControllerClient::spawn(Network::default(), cluster.get_addresses(Role::Controller));
        let key = tercet_cluster::CLUSTER_VERSION_KEY.to_owned();
        let revision = controller.read_topology().await.metadata[&key].revision;
        controller.swap_metadata(key, Some(revision), Some(vec![6].into())).await.unwrap();
    });
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.stop(&mut cluster);
    let hash = xxhash_rust::xxh3::xxh3_64(archiver.location.as_bytes());
    let status = cluster.run_command(&["status"]);
    assert!(status.contains(&format!("backup-{hash:016x}")), "{status}");
    assert_eq!(status.matches("backup-").count(), 1);
}

#[test]
fn crash_leaves_no_gap() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.send_signal(Signal::KILL);
    archiver.wait_for_exit(&mut cluster);
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_time_ranges(&cluster, 2);
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
    cluster.run_command(&["backup", &archiver.location, "--retention", "1ms"]);
    assert_eq!(fs::read_dir(&archiver.location).unwrap().count(), 1);
}

#[test]
fn paused_archiver_does_not_damage_the_continuation_of_its_backup() {
    let mut cluster = Cluster::builder()
        .compute_nodes(1)
        .env("TERCET_MAX_RETAINED_WAL", "0")
        .env("TERCET_MEMTABLE_SIZE", "1MiB")
        .start();
    let mut client = cluster.connect();
    let paused = Archiver::start(&mut cluster, "1h");
    paused.send_signal(Signal::STOP);
    increment_counters(&mut client);
    let time = capture_time();
    increment_counters(&mut client);
    let successor = Archiver::start(&mut cluster, "1h");
    successor.wait_for_time_ranges(&cluster, 2);
    successor.stop(&mut cluster);
    increment_counters(&mut client);
    fill_log(&cluster);
    paused.send_signal(Signal::CONT);
    paused.stop(&mut cluster);

    cluster.run_command(&["restore", &paused.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut client, "1");
    cluster.run_command(&["restore", &paused.location, "--overwrite"]);
    assert_counters_equal(&mut client, "3");
}

#[test]
fn expired_log_causes_a_reported_gap_and_a_new_snapshot() {
    let mut cluster = Cluster::builder()
        .env("TERCET_MAX_RETAINED_WAL", "0")
        .env("TERCET_MEMTABLE_SIZE", "1MiB")
        .start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.send_signal(Signal::STOP);
    increment_counters(&mut client);
    let time_in_gap = capture_time();
    fill_log(&cluster);
    archiver.send_signal(Signal::CONT);
    archiver.wait_for_time_ranges(&cluster, 2);
    archiver.stop(&mut cluster);

    increment_counters(&mut client);
    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time_in_gap];
    assert_fails_with(cluster.build_command(&restore), "no complete backup that covers");
    cluster.run_command(&restore[..3]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn restore_prefers_the_backup_with_the_latest_writes() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    increment_counters(&mut client);
    cluster.run_command(&["backup", &archiver.location]);
    increment_counters(&mut client);
    archiver.stop(&mut cluster);
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_counters_equal(&mut client, "2");
}

#[test]
fn archiving_continues_after_the_certificates_are_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let [current, new] = ["current", "new"].map(|name| directory.path().join(name));
    tercet_net::create_credentials(&current).unwrap();
    tercet_net::create_credentials(&new).unwrap();
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_CREDENTIALS", current.display()).start();
    let archiver = Archiver::start(&mut cluster, "1h");

    let read_file = |directory: &Path, name| fs::read(directory.join(name)).unwrap();
    let steps = [
        vec![("ca.pem", [read_file(&current, "ca.pem"), read_file(&new, "ca.pem")].concat())],
        Vec::from(["node.pem", "node-key.pem"].map(|name| (name, read_file(&new, name)))),
        vec![("ca.pem", read_file(&new, "ca.pem"))],
    ];
    for files in steps {
        for (name, contents) in files {
            fs::write(current.join(name), contents).unwrap();
        }
        (0..cluster.nodes().len()).for_each(|index| cluster.restart(index));
        archiver.wait_for_time(&cluster, &capture_time());
    }
    archiver.stop(&mut cluster);
}

#[test]
fn archiver_exits_when_the_destination_keeps_failing() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start_with_flags(&mut cluster, &["--progress-timeout", "5s"]);
    // A symbolic link to a file makes each write fail, also for root.
    let moved_location = format!("{}.old", archiver.location);
    wait_until("the replacement of the destination", DEFAULT_TIMEOUT, || {
        _ = fs::remove_dir_all(&moved_location);
        fs::rename(&archiver.location, &moved_location).unwrap();
        std::os::unix::fs::symlink("cluster.json", &archiver.location).is_ok()
    });
    assert_eq!(archiver.wait_for_exit(&mut cluster).code(), Some(1));
    let log = cluster.processes_mut().read_log("backup");
    assert!(log.contains("not archived within --progress-timeout 5s: cannot write"), "{log}");
}

#[test]
fn archiver_exits_when_storage_is_silent() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start_with_flags(&mut cluster, &["--progress-timeout", "5s"]);
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.pause(index));
    assert_eq!(archiver.wait_for_exit(&mut cluster).code(), Some(1));
    let log = cluster.processes_mut().read_log("backup");
    assert!(log.contains("not archived within --progress-timeout 5s: no upload"), "{log}");
}

/// Each response is later than the interval, as it is while a storage node folds a large list.
#[test]
fn snapshot_uses_every_slot_of_a_late_response() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let arguments = ["backup", &location, "--continuous", "--archive-interval", "1us"];
    Archiver::spawn(&mut cluster, &arguments, &[]);
}

/// Otherwise the cluster stops keeping the log for it after 90 s.
#[test]
fn archiver_reports_between_uploads_even_after_a_later_single_backup() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start_with_long_interval(&mut cluster);
    cluster.run_command(&["backup", &archiver.location]);
    wait_until("the archiver's next report", DEFAULT_TIMEOUT, || {
        let status = cluster.run_command(&["status", "--json"]).replace(' ', "");
        status.contains(r#""is_continuous":true"#)
    });
}
