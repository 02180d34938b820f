//! Locations that disappear, that others write to, and that have damaged objects.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::continuous::{Archiver, assert_counters_equal, increment_counters};
use crate::support::*;

fn create_old_file(path: &Path) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let time = SystemTime::now() - Duration::from_hours(30 * 24);
    fs::File::create(path).unwrap().set_modified(time).unwrap();
}

#[test]
fn writes_during_an_unmounted_volume_are_archived_after_its_return() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let [link, volume, mount_point] =
        ["backups", "volume", "mount-point"].map(|name| cluster.directory().join(name));
    fs::create_dir(&volume).unwrap();
    std::os::unix::fs::symlink(&volume, &link).unwrap();
    fs::create_dir(&mount_point).unwrap();
    let exchange_directories = || {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        renameat_with(CWD, &volume, CWD, &mount_point, RenameFlags::EXCHANGE).unwrap();
    };
    let archiver = Archiver::start(&mut cluster, "1h");

    exchange_directories();
    increment_counters(&mut client);
    wait_until("an upload without the volume", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("backup").contains("cannot archive the log")
            || cluster.run_command(&["list-backups", &archiver.location]).contains("unreadable")
    });
    // The last increment, too, outlasts the outage.
    archiver.send_signal(Signal::TERM);
    std::thread::sleep(Duration::from_secs(1));
    exchange_directories();
    assert!(archiver.wait_for_exit(&mut cluster).success());
    call_all(&mut client, &["FLUSHALL"]);
    cluster.run_command(&["restore", &archiver.location]);
    assert_counters_equal(&mut client, "1");
}

#[test]
fn replaced_archiver_fails_without_harming_its_successor() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    increment_counters(&mut client);
    let archiver = Archiver::start_with_flags(&mut cluster, &["--progress-timeout", "5s"]);
    archiver.send_signal(Signal::STOP);
    increment_counters(&mut client);
    cluster.run_command(&["backup", &archiver.location, "--retention", "1ms"]);
    archiver.send_signal(Signal::CONT);
    assert_eq!(archiver.wait_for_exit(&mut cluster).code(), Some(1));

    call_all(&mut client, &["FLUSHALL"]);
    cluster.run_command(&["restore", &archiver.location]);
    assert_counters_equal(&mut client, "2");
}

#[test]
fn retention_keeps_foreign_files_and_backups_that_have_just_started() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let directory = cluster.directory().join("backups");
    let now = humantime::format_rfc3339_millis(SystemTime::now() - Duration::from_secs(1));
    let running_name = now.to_string().replace(['-', ':'], "");
    let kept_paths = [
        "20201209T205156Z/redis/dump.rdb",
        "2020-12-09T20:51:56Z/accounts.sql",
        "20200101T000000.000Z/notes.txt",
        "20200101T000000.000Z/data/dump.rdb",
        &format!("{running_name}/data/00000000-000000"),
    ];
    let obsolete_path = "20200101T000000.000Z/data/00000000-000000";
    let unfinished_path = "20200102T000000.000Z/data/00000000-000000#1";
    for path in kept_paths.iter().chain([&obsolete_path, &unfinished_path]) {
        create_old_file(&directory.join(path));
    }
    cluster.run_command(&["backup", directory.to_str().unwrap(), "--retention", "7d"]);
    assert_eq!(kept_paths.map(|path| directory.join(path).exists()), [true; 5]);
    assert!(!directory.join(obsolete_path).exists());
    assert!(!directory.join("20200102T000000.000Z").exists());
}

#[test]
fn damaged_manifest_leaves_the_earlier_times_restorable() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let archiver = Archiver::start(&mut cluster, "1h");
    increment_counters(&mut client);
    let time = capture_time();
    wait_until("an increment", DEFAULT_TIMEOUT, || {
        let listing = cluster.run_command(&["list-backups", &archiver.location]);
        listing.trim_end().rsplit_once(" to ").unwrap().1 > time.as_str()
    });
    increment_counters(&mut client);
    archiver.stop(&mut cluster);
    let backup = fs::read_dir(&archiver.location).unwrap().next().unwrap().unwrap().path();
    let manifests = fs::read_dir(backup.join("manifests")).unwrap().flatten();
    let paths =
        manifests.map(|entry| entry.path()).filter(|path| !path.to_str().unwrap().contains('#'));
    fs::write(paths.max().unwrap(), "damaged").unwrap();

    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time];
    assert_fails_with(cluster.build_command(&restore[..3]), "is readable only up to");
    cluster.run_command(&restore);
    assert_counters_equal(&mut client, "1");
}
