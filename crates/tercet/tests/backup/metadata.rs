//! Libraries, users and settings in backups.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use tercet_cluster::CLUSTER_VERSION_KEY;
use tercet_controller_client::ControllerClient;
use tercet_net::Network;
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::continuous::{Archiver, assert_counters_equal, increment_counters};
use crate::support::*;

pub fn load_library(client: &mut ClusterClient, version: i64) {
    let code = format!(
        "#!lua name=library\nredis.register_function('version', function() return {version} end)"
    );
    client.call_until_success(["FUNCTION", "LOAD", "REPLACE", &code]);
}

#[test]
fn changes_between_two_uploads_keep_their_times() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    load_library(&mut client, 1);
    let location = cluster.directory().join("backups").display().to_string();
    let flags = ["backup", &location, "--continuous", "--archive-interval", "1h"];
    let archiver = Archiver::spawn(&mut cluster, &flags, &[]);
    load_library(&mut client, 2);
    sleep(Duration::from_secs(2));
    let time = capture_time();
    sleep(Duration::from_secs(1));
    load_library(&mut client, 3);
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &location, "--overwrite", "--time", &time]);
    wait_until("the restored library", DEFAULT_TIMEOUT, || {
        client.call(["FCALL", "version", "1", "key"]).as_integer() != Some(3)
    });
    assert_eq!(client.call(["FCALL", "version", "1", "key"]).as_integer(), Some(2));
}

#[test]
fn users_that_the_previous_release_cannot_read_are_not_restored() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    call_all(&mut client, &["SET key 1", "ACL SETUSER game +@all -xcfgset"]);
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["DEL key", "ACL DELUSER game"]);
    // The command then sees an upgrade that is not finalized.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let controller =
            ControllerClient::spawn(Network::default(), cluster.get_addresses(Role::Controller));
        let revision = controller.read_topology().await.metadata[CLUSTER_VERSION_KEY].revision;
        let key = CLUSTER_VERSION_KEY.to_owned();
        controller.swap_metadata(key, Some(revision), Some(vec![6].into())).await.unwrap();
    });
    let restore = cluster.build_command(&["restore", &location, "--users-and-settings"]);
    assert_fails_with(restore, "user \"game\" needs cluster version 7");
    assert_eq!(call_all(&mut client, &["DBSIZE", "ACL GETUSER game"]), [0.into(), Value::Null]);
}

#[test]
fn unchanged_scripts_are_stored_once() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let script = format!("return 1 --{}", "x".repeat(50_000));
    cluster.connect().call_until_success(["SCRIPT", "LOAD", &script]);
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.stop(&mut cluster);
    let backup = fs::read_dir(&archiver.location).unwrap().next().unwrap().unwrap().path();
    let manifests = fs::read_dir(backup.join("manifests")).unwrap().flatten();
    let sizes: Vec<_> = manifests.map(|entry| entry.metadata().unwrap().len()).collect();
    assert_eq!(sizes.iter().filter(|&&size| size > 50_000).count(), 1, "{sizes:?}");
}

#[test]
fn restore_resets_what_the_backup_lacks_and_omits_the_import_clock() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let location = cluster.directory().join("backups").display().to_string();
    let restore = ["restore", &location, "--overwrite", "--users-and-settings"];
    let wait_for_setting = |name, expected: &str| {
        wait_until("the restored setting", DEFAULT_TIMEOUT / 4, || {
            let reply = cluster.connect().call_until_success(["CONFIG", "GET", name]);
            reply.get_field(name) == Some(&expected.into())
        })
    };
    cluster.run_command(&["backup", &location]);
    load_library(&mut client, 1);
    call_all(&mut client, &["ACL SETUSER intruder on nopass +@all", "CONFIG SET timeout 777"]);
    cluster.run_command(&restore);
    wait_for_setting("timeout", "0");
    wait_until("the removal of the user and the library", DEFAULT_TIMEOUT, || {
        client.call(["ACL", "GETUSER", "intruder"]).as_array().is_none()
            && client.call(["FUNCTION", "LIST"]).as_array().is_some_and(|all| all.is_empty())
    });

    call_all(&mut client, &["CONFIG SET import-clock-ms 1000 timeout 777"]);
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["CONFIG SET import-clock-ms 0 timeout 0"]);
    cluster.run_command(&restore);
    wait_for_setting("timeout", "777");
    wait_for_setting("import-clock-ms", "0");
}

#[test]
fn archiver_without_controllers_stores_the_keys_and_reports_the_rest() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    increment_counters(&mut client);
    let archiver = Archiver::start(&mut cluster, "1h");
    let controllers = cluster.find_nodes(Role::Controller);
    controllers.iter().for_each(|&index| cluster.pause(index));
    increment_counters(&mut client);
    archiver.send_signal(Signal::TERM);
    assert_eq!(archiver.wait_for_exit(&mut cluster).code(), Some(1));
    controllers.iter().for_each(|&index| cluster.resume(index));

    let listing = cluster.run_command(&["list-backups", &archiver.location]);
    assert!(listing.contains("may be missing: no controller answered"), "{listing}");
    increment_counters(&mut client);
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_counters_equal(&mut client, "2");
}

/// Loads a library, and returns a time at which that version is current.
fn load_library_and_capture_time(client: &mut ClusterClient, version: i64) -> String {
    load_library(client, version);
    sleep(Duration::from_millis(300));
    let time = capture_time();
    sleep(Duration::from_millis(300));
    time
}

pub fn wait_for_library(client: &mut ClusterClient, version: i64) {
    wait_until(&format!("library version {version}"), DEFAULT_TIMEOUT / 4, || {
        client.call(["FCALL", "version", "1", "key"]).as_integer() == Some(version)
    });
}

#[test]
fn change_in_a_pause_of_the_archiver_keeps_its_time() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.send_signal(Signal::STOP);
    let time = load_library_and_capture_time(&mut client, 1);
    archiver.send_signal(Signal::CONT);
    archiver.stop(&mut cluster);

    load_library(&mut client, 2);
    cluster.run_command(&["restore", &archiver.location, "--overwrite", "--time", &time]);
    wait_for_library(&mut client, 1);
}

#[test]
fn restore_fails_only_for_a_library_that_was_replaced_in_an_outage_of_the_archiver() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    Archiver::start(&mut cluster, "1h").stop(&mut cluster);
    client.call_until_success(["SET", "key", "old"]);
    let times = [1, 2].map(|version| load_library_and_capture_time(&mut client, version));
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_time_ranges(&cluster, 2);
    archiver.stop(&mut cluster);

    load_library(&mut client, 3);
    client.call_until_success(["SET", "key", "new"]);
    let [first, second] =
        times.each_ref().map(|time| ["restore", &archiver.location, "--overwrite", "--time", time]);
    assert_fails_with(cluster.build_command(&first), "missed several changes of compute/functions");
    assert_eq!(client.call_until_success(["GET", "key"]), "old".into());
    wait_for_library(&mut client, 3);
    cluster.run_command(&second);
    wait_for_library(&mut client, 2);
}

#[test]
fn library_is_kept_if_its_absence_from_the_backup_is_unconfirmed() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    let controllers = cluster.find_nodes(Role::Controller);
    cluster.kill_nodes(&controllers);
    archiver.send_signal(Signal::TERM);
    assert!(!archiver.wait_for_exit(&mut cluster).success());
    controllers.into_iter().for_each(|index| cluster.restart(index));
    load_library(&mut client, 1);

    let restore = ["restore", &archiver.location, "--overwrite"];
    let output = cluster.build_command(&restore).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && stderr.contains("may be missing"), "{stderr}");
    // A reset would have reached the compute node by then.
    sleep(Duration::from_millis(500));
    wait_for_library(&mut client, 1);
}

#[test]
fn restore_of_the_initial_default_user_reaches_a_node_that_started_without_it() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    cluster.run_command(&["backup", location]);
    assert!(
        cluster.connect().call_until_success(["ACL", "SETUSER", "default", "-flushall"]).is_ok()
    );
    cluster.restart(cluster.find_nodes(tercet_testkit::Role::Compute)[0]);
    cluster.connect().call_until_success(["GET", "key"]);

    cluster.run_command(&["restore", location, "--overwrite", "--users-and-settings"]);

    assert!(cluster.connect().call_until_success(["FLUSHALL"]).is_ok());
}
