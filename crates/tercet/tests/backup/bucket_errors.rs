//! Errors of an object store are retried, and are never taken for damage.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::bucket::{Bucket, LOCATION};
use crate::continuous::{Archiver, assert_counters_equal, increment_counters};
use crate::support::*;

/// Returns once the bucket has a continuous backup of counters with the value 1, and several increments.
fn start_with_backup() -> (Cluster, Bucket, Archiver) {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    increment_counters(&mut cluster.connect());
    let archiver = Archiver::start(&mut cluster, "1h");
    archiver.wait_for_time(&cluster, &capture_time());
    archiver.stop(&mut cluster);
    let bucket = Bucket::start(archiver.location.as_ref());
    (cluster, bucket, archiver)
}

fn build_command(cluster: &Cluster, bucket: &Bucket, arguments: &[&str]) -> std::process::Command {
    let mut command = cluster.build_command(arguments);
    command.envs(bucket.environment.clone());
    command
}

#[test]
fn restore_outlasts_throttling() {
    let (cluster, bucket, _) = start_with_backup();
    increment_counters(&mut cluster.connect());
    // The S3 client itself makes at most 11 attempts.
    let request_count = AtomicUsize::new(0);
    bucket.set_fault(move |_, key| {
        let is_selected = key.ends_with("manifests/00000001");
        (is_selected && request_count.fetch_add(1, Relaxed) < 12).then_some(503)
    });
    let mut restore = build_command(&cluster, &bucket, &["restore", LOCATION, "--overwrite"]);
    let output = restore.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_counters_equal(&mut cluster.connect(), "1");
}

#[test]
fn only_a_missing_manifest_is_damage() {
    let (cluster, bucket, _) = start_with_backup();
    for (status, is_damage) in [(403, false), (404, true), (503, false)] {
        bucket.set_fault(move |_, key| key.ends_with("manifests/00000001").then_some(status));
        let run = |name, flags: &[&str]| {
            let timeout = if status == 503 { &["--location-timeout", "1ms"][..] } else { &[] };
            let arguments = [&[name, LOCATION], timeout, flags].concat();
            build_command(&cluster, &bucket, &arguments).output().unwrap()
        };
        let output = run("restore", &["--overwrite"]);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(&format!(" {status} ")), "{stderr}");
        assert_eq!(stderr.contains("remove its manifests"), is_damage, "{stderr}");
        assert_eq!(run("list-backups", &[]).status.success(), is_damage);
    }
}

#[test]
fn restarted_backup_leaves_no_gap_after_errors_during_its_snapshot() {
    let (mut cluster, bucket, stopped) = start_with_backup();
    let old_backup = std::fs::read_dir(&stopped.location).unwrap().next().unwrap().unwrap();
    let old_name = old_backup.file_name().into_string().unwrap();
    increment_counters(&mut cluster.connect());
    let time = capture_time();
    increment_counters(&mut cluster.connect());
    // No layer below the increment repeats a request after this status.
    let refused_counts = [const { AtomicUsize::new(0) }; 2];
    let is_snapshot_held = Arc::new(AtomicBool::new(true));
    let is_held = is_snapshot_held.clone();
    bucket.set_fault(move |method, key| {
        if !key.starts_with(&old_name) {
            while key.contains("/data/") && is_held.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(10));
            }
            return None;
        }
        let count = &refused_counts[usize::from(method == "PUT")];
        (key.contains("/manifests/") && count.fetch_add(1, Relaxed) == 0).then_some(403)
    });
    let arguments = ["backup", LOCATION, "--continuous", "--archive-interval", "200ms"];
    let mut backup = build_command(&cluster, &bucket, &arguments);
    cluster.processes_mut().spawn(&mut backup, "restarted");
    stopped.wait_for_time(&cluster, &time);
    is_snapshot_held.store(false, Relaxed);
    wait_until("the new backup", DEFAULT_TIMEOUT, || {
        cluster.run_command(&["list-backups", &stopped.location]).matches("--time").count() == 2
    });
    let listing = cluster.run_command(&["list-backups", &stopped.location]);
    let ranges = Vec::from_iter(
        listing.lines().filter_map(|line| line.strip_prefix("  --time ")?.split_once(" to ")),
    );
    assert!(ranges[0].1 >= ranges[1].0, "{listing}");
    cluster.run_command(&["restore", &stopped.location, "--overwrite", "--time", &time]);
    assert_counters_equal(&mut cluster.connect(), "2");
}
