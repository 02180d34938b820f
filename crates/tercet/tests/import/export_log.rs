//! An exporter that falls behind continues from the log, and copies no slot again.

use rustix::process::Signal;
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, wait_until};

use crate::data_set::{assert_fails_with, call_all, capture_time, fill_log};
use crate::export_live::{assert_no_difference, start_export};
use crate::support::{Migration, start_source, wait_for_reply};

fn write_keys(client: &mut ClusterClient) {
    (0..100).for_each(|index| {
        _ = client.call_until_success(["SET", &format!("{{tag}}{index}"), "value"])
    });
}

#[track_caller]
fn wait_for_reader_count(cluster: &Cluster, count: usize) {
    wait_until("the status and the metrics show the readers", DEFAULT_TIMEOUT, || {
        let metrics =
            String::from_iter(cluster.nodes().iter().map(|node| node.fetch_path("/metrics")));
        cluster.run_command(&["status"]).matches("\nexport-127.0.0.1:").count() == count
            && metrics.contains(&format!("tercet_controller_log_readers {count}\n"))
            && metrics.contains("log_reader_advance_timestamp_seconds 0\n") == (count == 0)
    });
}

#[test]
fn storage_retains_the_log_of_a_killed_exporter_until_its_cut_over() {
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "1MiB").start();
    let (mut client, (server, mut target)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    start_export(&mut cluster, &server).send_signal(Signal::KILL);
    wait_for_reader_count(&cluster, 1);
    write_keys(&mut client);
    // Without a reader, the nodes keep about 16 MiB.
    for index in 0..64 {
        client.call_until_success([&b"SET"[..], b"filler", &vec![index; 1 << 20]]);
    }
    // A restarted node knows the position too.
    for index in cluster.find_nodes(Role::Storage) {
        cluster.restart(index);
        let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
        wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
        client.call_until_success([&b"SET"[..], b"filler", &vec![0; 1 << 20]]);
    }
    let exporter = start_export(&mut cluster, &server);
    wait_for_reply(&mut target, "EXISTS {tag}99", 1.into());
    let output = exporter.cut_over();
    assert!(output.contains("after 0 keys"), "{output}");
    assert_no_difference(&cluster, &server.address());
    wait_for_reader_count(&cluster, 0);
    fill_log(&cluster);
}

#[test]
fn records_that_storage_has_dropped_come_from_the_backup() {
    let mut cluster = Cluster::builder()
        .compute_nodes(1)
        .env("TERCET_MAX_RETAINED_WAL", "0")
        .env("TERCET_MEMTABLE_SIZE", "1MiB")
        .start();
    let (mut client, (server, mut target)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    let location = cluster.directory().join("backups").display().to_string();
    let export = ["export", "--target", &server.address(), "--backup-location", &location];
    std::fs::create_dir(&location).unwrap();
    assert_fails_with(cluster.build_command(&export), "has no backups");
    let backup = ["backup", &location, "--continuous", "--archive-interval", "200ms"];
    Migration::spawn(&mut cluster, &backup).wait_for_output("Created backup");

    let exporter = Migration::start(&mut cluster, &export);
    exporter.send_signal(Signal::KILL);
    write_keys(&mut client);
    let time = capture_time();
    wait_until("the upload", DEFAULT_TIMEOUT, || {
        let listing = cluster.run_command(&["list-backups", &location]);
        listing.split_once("all writes before ").unwrap().1 > time.as_str()
    });
    fill_log(&cluster);
    call_all(&mut client, &["DEL filler", "SET {tag}last value"]);
    let exporter = Migration::start(&mut cluster, &export);
    wait_for_reply(&mut target, "EXISTS {tag}last", 1.into());
    let output = exporter.cut_over();
    assert!(output.contains("reading them from") && output.contains("after 0 keys"), "{output}");
    assert_no_difference(&cluster, &server.address());
}
