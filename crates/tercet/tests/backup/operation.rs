//! What an operator does with backups: watch their age, delete old ones, and restore one player.

use std::fs;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::continuous::Archiver;
use crate::support::*;

fn read_restorable_time_ms(cluster: &Cluster) -> Option<u64> {
    let status: serde_json::Value =
        serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
    status["backup"]["restorable_time_ms"].as_u64()
}

#[test]
fn status_and_metrics_have_the_last_restorable_time() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    assert_eq!(read_restorable_time_ms(&cluster), None);
    assert!(cluster.run_command(&["status"]).contains("No backup has been made."));
    let archiver = Archiver::start(&mut cluster, "1h");
    let time_ms = tercet_net::clock::read_wall_clock_ms();
    wait_until("the time advances", DEFAULT_TIMEOUT, || {
        read_restorable_time_ms(&cluster) > Some(time_ms)
    });
    archiver.stop(&mut cluster);

    let time_ms = read_restorable_time_ms(&cluster).unwrap();
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms);
    let listing = cluster.run_command(&["list-backups", &archiver.location]);
    let expected = format!("all writes before {}", humantime::format_rfc3339_millis(time));
    assert!(listing.contains(&expected), "{listing}");
    assert!(
        cluster.run_command(&["status"]).contains("The continuous backup has all writes until")
    );
    let controllers = cluster.find_nodes(Role::Controller).into_iter();
    let metrics: String =
        controllers.map(|index| cluster.node(index).fetch_path("/metrics")).collect();
    let expected =
        format!("tercet_controller_backup_restorable_timestamp_seconds {}\n", time_ms / 1000);
    assert!(
        metrics.contains(&expected) && metrics.contains("backup_is_continuous 1\n"),
        "{metrics}"
    );
}

#[test]
fn retention_deletes_only_this_clusters_old_backups() {
    let [cluster, other] = [(); 2].map(|()| Cluster::builder().compute_nodes(1).start());
    let directory = cluster.directory().join("backups");
    let location = directory.display().to_string();
    let count_backups = || fs::read_dir(&directory).unwrap().count();
    call_all(&mut cluster.connect(), &["SET key value"]);
    other.run_command(&["backup", &location]);
    cluster.run_command(&["backup", &location]);
    for (name, age_hours) in [("20200101T000000.000Z", 25), ("20200102T000000.000Z", 0)] {
        fs::create_dir_all(directory.join(name).join("data")).unwrap();
        let time = std::time::SystemTime::now() - std::time::Duration::from_hours(age_hours);
        fs::File::create(directory.join(name).join("data/00000000-000000"))
            .unwrap()
            .set_modified(time)
            .unwrap();
    }
    cluster.run_command(&["backup", &location, "--retention", "1h"]);
    assert_eq!(count_backups(), 4);
    assert!(!directory.join("20200101T000000.000Z").exists());

    cluster.run_command(&["backup", &location, "--retention", "1ms"]);
    assert_eq!(count_backups(), 3);
    let listing = cluster.run_command(&["list-backups", &location]);
    let name = listing.lines().last().unwrap().split(' ').next().unwrap();
    assert_eq!(listing.matches("all writes before").count(), 2, "{listing}");
    let output = other.run_command(&["restore", &location, "--backup-name", name]);
    assert!(output.starts_with("Restored 1 keys"), "{output}");
}

#[test]
fn restores_one_hash_tag_and_one_key_from_only_their_part_of_the_backup() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let keys =
        ["{player}:gold", "inventory:{player}", "single", "{single}other", "player", "distant"];
    let mut set_all = |value| keys.map(|key| client.call_until_success(["SET", key, value]));
    set_all("first");
    let archiver = Archiver::start(&mut cluster, "1h");
    set_all("second");
    let time = capture_time();
    set_all("third");
    archiver.stop(&mut cluster);

    // The start of the snapshot has slots that no selected key is in.
    let backup = fs::read_dir(&archiver.location).unwrap().next().unwrap().unwrap().path();
    for entry in fs::read_dir(backup.join("data")).unwrap().flatten() {
        let mut contents = fs::read(entry.path()).unwrap();
        contents[0] ^= u8::from(entry.file_name().to_str().unwrap().starts_with("00000000-"));
        fs::write(entry.path(), contents).unwrap();
    }
    let restore = ["restore", &archiver.location, "--overwrite", "--time", &time];
    let selectors = ["--hash-tag", "player", "--key", "single", "--key", "{player}:typo"];
    let output = cluster.run_command(&[&restore[..], &selectors].concat());
    assert!(output.starts_with("Restored 3 keys"), "{output}");
    assert!(output.ends_with("Z.\nNo key matched --key \"{player}:typo\".\n"), "{output}");
    let braces = cluster.build_command(&[&restore[..], &["--hash-tag", "{player}"]].concat());
    assert_fails_with(braces, "expected the text between the braces");
    let expected = ["second", "second", "second", "third", "third", "third"].map(Value::from);
    assert_eq!(keys.map(|key| client.call_until_success(["GET", key])), expected);

    let absent = cluster.build_command(&[&restore[..], &["--key", "{player}:silver"]].concat());
    assert_fails_with(absent, "has none of the selected keys");
    assert_fails_with(cluster.build_command(&restore), "is damaged");
}
