//! Restores into a cluster that has keys which the backup lacks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tercet_testkit::{Cluster, ClusterClient, Value};

use crate::support::*;

const KEYS: [&str; 5] = ["{player}:gold", "{player}:sword", "player", "{other}:gold", "{new}:gold"];

/// After the backup, the player buys a sword. `player` is in that slot without having the hash tag.
fn start_after_purchase() -> (Cluster, ClusterClient, String) {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    call_all(&mut client, &["SET {player}:gold 100", "SET {other}:gold 100"]);
    cluster.run_command(&["backup", &location]);
    KEYS.iter().for_each(|key| _ = client.call_until_success(["SET", key, "1"]));
    (cluster, client, location)
}

#[track_caller]
fn assert_values_equal(client: &mut ClusterClient, expected: [&str; 5]) {
    let values = KEYS.map(|key| client.call_until_success(["GET", key]));
    assert_eq!(values.each_ref().map(|value| value.as_str().unwrap_or("absent")), expected);
}

#[test]
fn overwrite_lists_the_keys_that_stay() {
    let (cluster, mut client, location) = start_after_purchase();
    let output =
        cluster.run_command(&["restore", &location, "--overwrite", "--hash-tag", "player"]);
    let expected =
        "Kept 1 keys that the backup lacks; --exact deletes them:\n  \"{player}:sword\"\n";
    assert!(output.ends_with(expected), "{output}");
    assert_values_equal(&mut client, ["100", "1", "1", "1", "1"]);

    let output = cluster.run_command(&["restore", &location, "--overwrite"]);
    assert!(
        output.ends_with(":\n  \"player\"\n  \"{new}:gold\"\n  \"{player}:sword\"\n"),
        "{output}"
    );
}

#[test]
fn exact_deletes_the_selected_keys_that_the_backup_lacks() {
    let (cluster, mut client, location) = start_after_purchase();
    let unknown_player =
        cluster.build_command(&["restore", &location, "--exact", "--hash-tag", "new"]);
    assert_fails_with(unknown_player, "has none of the selected keys");
    let output = cluster.run_command(&["restore", &location, "--exact", "--hash-tag", "player"]);
    assert!(
        output.ends_with("Deleted 1 keys that the backup lacks:\n  \"{player}:sword\"\n"),
        "{output}"
    );
    assert_values_equal(&mut client, ["100", "absent", "1", "1", "1"]);

    cluster.run_command(&["restore", &location, "--exact"]);
    assert_values_equal(&mut client, ["100", "absent", "absent", "100", "absent"]);
    assert_eq!(client.call_until_success(["DBSIZE"]), 2.into());
}

#[test]
fn exact_replaces_a_hash_tag_atomically() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    // These need several transactions of an ordinary restore.
    let old_keys = Vec::from_iter((0..8).map(|index| format!("{{player}}:{index}")));
    old_keys
        .iter()
        .for_each(|key| _ = client.call_until_success(["SET", key, &"x".repeat(1 << 20)]));
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["FLUSHALL", "SET {player}:sword 1"]);

    let is_restored = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            let keys = old_keys.iter().map(String::as_str).chain(["{player}:sword"]);
            let request = Vec::from_iter(["EXISTS"].into_iter().chain(keys));
            while !is_restored.load(Relaxed) {
                let count = client.call_until_success(&request);
                assert!([1, 8].map(Value::from).contains(&count), "{count:?}");
            }
        });
        let mut restore =
            cluster.build_command(&["restore", &location, "--exact", "--hash-tag", "player"]);
        let output = restore.output();
        is_restored.store(true, Relaxed);
        output.unwrap()
    });
    assert!(output.status.success(), "{output:?}");
    assert_eq!(call_all(&mut client, &["DBSIZE", "EXISTS {player}:sword"]), [8.into(), 0.into()]);
}

#[test]
fn exact_deletes_a_key_that_is_created_after_its_listing() {
    const TRADE: &str = "
        if redis.call('DEL', KEYS[2]) == 1 then return redis.call('INCRBY', KEYS[1], 100) end
        redis.call('SET', KEYS[2], 100)
        return redis.call('DECRBY', KEYS[1], 100) + 100";
    let (cluster, mut client, location) = start_after_purchase();
    call_all(&mut client, &["SET {player}:gold 100", "DEL {player}:sword"]);
    let has_finished = AtomicBool::new(false);
    let outputs = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_finished.load(Relaxed) {
                let total = client.call_until_success(["EVAL", TRADE, "2", KEYS[0], KEYS[1]]);
                assert_eq!(total, 100.into());
            }
        });
        let selectors = [&["--hash-tag", "player"][..], &["--key", KEYS[0], "--key", KEYS[1]]];
        let restore = |flags: &[&str]| {
            cluster.build_command(&[&["restore", &location, "--exact"], flags].concat()).output()
        };
        let outputs = Vec::from_iter(selectors.into_iter().cycle().take(40).map(restore));
        has_finished.store(true, Relaxed);
        outputs
    });
    for output in outputs.into_iter().map(Result::unwrap) {
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn exact_keeps_its_guard_if_that_has_the_selected_hash_tag() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let (mut client, tag) = (cluster.connect(), tercet_resp::find_slot_tag(7).to_string());
    call_all(&mut client, &[&format!("SET gold{{{tag}}} 1")]);
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &[&format!("SET tercet-import:job:{{{tag}}} 1")]);
    cluster.run_command(&["restore", &location, "--exact", "--hash-tag", &tag]);
    assert_eq!(client.call_until_success(["DBSIZE"]), 1.into());
}

#[test]
fn dry_run_reports_the_changes_and_makes_none() {
    let (cluster, mut client, location) = start_after_purchase();
    let dry_run = ["restore", &location, "--dry-run"];
    assert_fails_with(cluster.build_command(&dry_run), "the cluster has 5 keys");
    // This user cannot write, not even a marker.
    let password_path = cluster.directory().join("password").display().to_string();
    std::fs::write(&password_path, "secret").unwrap();
    call_all(&mut client, &["ACL SETUSER auditor on >secret ~* +@all -@write"]);
    let login = ["--compute-user", "auditor", "--compute-password-file", &password_path];
    let run = |flags: &[&str]| cluster.run_command(&[&dry_run, &login[..], flags].concat());

    let output = run(&["--exact", "--hash-tag", "player"]);
    assert!(output.starts_with("Would restore 1 keys from backup "), "{output}");
    let expected = "Would delete 1 keys that the backup lacks:\n  \"{player}:sword\"\n";
    assert!(output.ends_with(expected), "{output}");
    let output = run(&["--overwrite"]);
    assert!(output.contains("Would replace 2 existing keys.\nWould keep 3 keys"), "{output}");
    assert_values_equal(&mut client, ["1"; 5]);
}
