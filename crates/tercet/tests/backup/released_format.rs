//! Backups that released programs have written restore completely.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, wait_for_value, wait_until};

use crate::support::*;

fn get_fixture_directory(name: &str) -> String {
    format!("{}/tests/backup/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))
}

/// The writes in the snapshot, in the log before the time in the file `time`, and in the log after it.
const PHASES: [&[&str]; 3] = [
    &[
        "SET string value PXAT 4102444800000",
        "SET counter 7",
        "SET deleted value",
        "HSET hash a 1 b 2 c 3",
        "HPEXPIREAT hash 4102444800000 FIELDS 1 a",
        "RPUSH list a b c b",
        "SADD set a b c",
        "ZADD sorted 1.5 a inf b -2 c",
        "XADD stream 1-1 field value",
        "XGROUP CREATE stream group 0",
        "XREADGROUP GROUP group consumer STREAMS stream >",
        "ACL SETUSER archived on nopass ~* +get",
    ],
    &[
        "APPEND string :suffix",
        "INCR counter",
        "DEL deleted",
        "HDEL hash b",
        "LREM list 1 b",
        "SREM set a",
        "ZINCRBY sorted 1 a",
        "XADD stream 2-1 field other",
        "HDEL large:hash 7",
        "LREM large:list 1 7",
        "LINSERT large:list BEFORE 9 inserted",
        "SREM large:set 7",
        "ZINCRBY large:sorted 0.5 7",
    ],
    &["INCR counter", "XACK stream group 1-1", "LTRIM large:list 2 -3", "SET created value"],
];

const READS: &[&str] = &[
    "GET string",
    "PEXPIRETIME string",
    "GET counter",
    "GET deleted",
    "GET created",
    "HMGET hash a b c",
    "HPEXPIRETIME hash FIELDS 2 a c",
    "LRANGE list 0 -1",
    "SORT_RO set ALPHA",
    "ZRANGE sorted 0 -1 WITHSCORES",
    "XRANGE stream - +",
    "XPENDING stream group",
    "HLEN large:hash",
    "HMGET large:hash 0 7 599",
    "LRANGE large:list 0 -1",
    "SORT_RO large:set",
    "ZRANGE large:sorted 0 -1 WITHSCORES",
];

fn write_phase(client: &mut ClusterClient, phase: usize) {
    call_all(client, PHASES[phase]);
    if phase == 0 {
        let large_keys = [
            ("HSET large:hash", 2),
            ("RPUSH large:list", 1),
            ("SADD large:set", 1),
            ("ZADD large:sorted", 2),
        ];
        for (prefix, repeat_count) in large_keys {
            let elements = (0..600).map(|index| format!(" {index}").repeat(repeat_count));
            call_all(client, &[&format!("{prefix}{}", String::from_iter(elements))]);
        }
        let library =
            "#!lua name=library\nredis.register_function('answer', function() return 42 end)";
        client.call_until_success(["FUNCTION", "LOAD", library]);
    }
}

#[test]
fn format_1_backup_restores_at_each_time() {
    check_fixture(&get_fixture_directory("format-1"));
}

#[test]
fn backup_of_c671c9f_restores_at_each_time() {
    check_fixture(&get_fixture_directory("format-1-c671c9f"));
}

#[test]
fn format_2_backup_restores_at_each_time() {
    check_fixture(&get_fixture_directory("format-2"));
}

#[test]
fn format_3_backup_restores_at_each_time() {
    check_fixture(&get_fixture_directory("format-3"));
}

#[test]
fn format_1_backup_restores_a_time_before_a_damaged_object() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let directory = cluster.directory().join("backups");
    let mut copy = std::process::Command::new("cp");
    copy.args(["-r", &get_fixture_directory("format-1-c671c9f")]).arg(&directory);
    assert!(copy.status().unwrap().success());
    fs::write(directory.join("20270109T053433.338Z/data/00000002-000005"), "").unwrap();
    let location = directory.to_str().unwrap();
    let listing = cluster.run_command(&["list-backups", location]);
    let time = listing.split_once("--time ").unwrap().1.split_once(' ').unwrap().0;
    cluster.run_command(&["restore", location, "--time", time]);
    assert_eq!(cluster.connect().call(["GET", "deleted"]).as_str(), Some("value"));
}

fn check_fixture(directory: &str) {
    let reference = Cluster::builder().compute_nodes(1).start();
    let mut client = reference.connect();
    write_phase(&mut client, 0);
    let expected_by_phase = BTreeMap::from([1, 2].map(|phase| {
        write_phase(&mut client, phase);
        (phase, call_all(&mut client, READS))
    }));
    drop(reference);

    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let time = fs::read_to_string(Path::new(directory).join("time")).unwrap();
    cluster.run_command(&["restore", directory, "--time", &time]);
    assert_eq!(call_all(&mut client, READS), expected_by_phase[&1]);
    let output =
        cluster.run_command(&["restore", directory, "--overwrite", "--users-and-settings"]);
    assert!(output.starts_with("Restored 12 keys"), "{output}");
    assert_eq!(call_all(&mut client, READS), expected_by_phase[&2]);
    wait_until("the function and the user", DEFAULT_TIMEOUT, || {
        client.call(["FCALL", "answer", "1", "string"]).as_integer() == Some(42)
            && client.call(["ACL", "GETUSER", "archived"]).as_array().is_some()
    });
}

#[test]
#[ignore = "writes the fixture FIXTURE_NAME with the program that RELEASED_TERCET names"]
fn write_fixture() {
    let directory = &get_fixture_directory(&std::env::var("FIXTURE_NAME").unwrap());
    let binary = std::env::var("RELEASED_TERCET").unwrap();
    let mut cluster = Cluster::builder().binary(binary).compute_nodes(1).start();
    let mut client = cluster.connect();
    write_phase(&mut client, 0);
    let mut backup = cluster.build_command(&["backup", directory, "--continuous"]);
    let pid = cluster.processes_mut().spawn(&mut backup, "backup");
    wait_until("the snapshot", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("backup").contains("Created backup")
    });
    write_phase(&mut client, 1);
    fs::write(Path::new(directory).join("time"), capture_time()).unwrap();
    write_phase(&mut client, 2);
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    let get_status = || cluster.processes_mut().get_exit_status(pid);
    assert!(wait_for_value("the archiver's exit", DEFAULT_TIMEOUT, get_status).success());
}
