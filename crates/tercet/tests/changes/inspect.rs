//! `tercet inspect`.

use std::process::Command;

use serde_json::Value;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, find_tercet_binary, wait_until};

use crate::contents::{describe_difference, read_contents};
use crate::data_set::*;
use crate::replay::Replay;
use crate::support::*;

/// It has no address of a cluster.
fn build_inspect(location: &str, flags: &[&str]) -> Command {
    let mut command = Command::new(find_tercet_binary());
    command.args(["inspect", location]).args(flags);
    command
}

#[track_caller]
fn run_inspect(location: &str, flags: &[&str]) -> String {
    let output = build_inspect(location, flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn list_values(text: &str) -> Vec<Value> {
    parse_lines(text).iter().map(|line| line["value"].clone()).collect()
}

#[test]
fn state_and_history_of_every_type_equal_the_cluster() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, mut workload) = (cluster.connect(), Workload::new(&cluster));
    // No key expires between a reading of the cluster and its time.
    call_all(&mut client, &["CONFIG SET import-clock-ms 1000"]);
    workload.send_commands();
    let (mut backup, location) = start_backup(&cluster, "1s");
    let mut states = Vec::new();
    for count in 2..5 {
        workload.send_commands();
        states.push((read_contents(&mut client), capture_time()));
        wait_until("another backup", DEFAULT_TIMEOUT, || {
            cluster.run_command(&["list-backups", &location]).matches("--time").count() >= count
        });
    }
    workload.send_commands();
    backup.stop();
    cluster.kill_nodes(&Vec::from_iter(0..cluster.nodes().len()));

    let tags = Vec::from_iter((0..30).map(|seed| seed.to_string()));
    let flags = Vec::from_iter(tags.iter().flat_map(|tag| ["--hash-tag", tag]));
    let since = states[0].1.clone();
    for (mut expected, time) in states {
        expected.retain(|key, _| {
            tags.iter().any(|tag| {
                key != tag.as_bytes() && tercet_resp::get_hash_tag(key) == tag.as_bytes()
            })
        });
        assert!(expected.len() > 60);
        for since in [&since, &time] {
            let replay = Replay::from_text(&run_inspect(
                &location,
                &[&flags[..], &["--since", since, "--until", &time]].concat(),
            ));
            assert_eq!(
                describe_difference(&expected, &replay.contents),
                None,
                "from {since} to {time}"
            );
            assert_eq!(replay.repeat_count, 0);
        }
    }
}

#[test]
fn key_is_printed_as_of_a_time_without_what_had_expired() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    call_all(&mut client, &["SET {player}:gold 10", "SET {player}x:gold 1", "SET player 2"]);
    let (mut backup, location) = start_backup(&cluster, "1h");
    let first_time = capture_time();
    call_all(
        &mut client,
        &[
            "CONFIG SET import-clock-ms 1000",
            "INCRBY {player}:gold 5",
            "DEL {player}x:gold",
            "SET {player}:session value PXAT 2000",
            "HSET {player}:boosts speed 2",
            "HPEXPIREAT {player}:boosts 2000 FIELDS 1 speed",
        ],
    );
    let second_time = capture_time();
    call_all(&mut client, &["INCRBY {player}:gold 5"]);
    backup.stop();
    let inspect = |flags: &[&str]| list_values(&run_inspect(&location, flags));
    assert_eq!(inspect(&["--hash-tag", "player", "--time", &first_time]), ["10", "1"]);
    assert_eq!(inspect(&["--hash-tag", "player", "--time", &second_time]), ["15"]);
    assert_eq!(inspect(&["--key", "{player}:gold", "--key", "player"]), ["2", "20"]);
    assert_eq!(inspect(&["--key", "{player}:gold", "--since", &first_time]), ["10", "15", "20"]);
    for (flags, expected_message) in [
        (&[][..], "pass --key or --hash-tag"),
        (&["--key", "absent"], "has no such key"),
        (
            &["--key", "player", "--time", "2020-01-01T00:00:00Z"],
            "has no complete backup that covers",
        ),
        (
            &["--key", "player", "--since", &second_time, "--until", &first_time],
            "--until is earlier",
        ),
        (
            &["--key", "player", "--since", &first_time, "--until", "2100-01-01T00:00:00Z"],
            "the history ends at",
        ),
    ] {
        assert_fails_with(build_inspect(&location, flags), expected_message);
    }
}

#[test]
fn gap_between_backups_ends_the_history_with_an_error() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let (mut backup, location) = start_backup(&cluster, "1h");
    let time = capture_time();
    call_all(&mut client, &["SET key archived"]);
    backup.stop();
    call_all(&mut client, &["SET key skipped", "SET key latest"]);
    cluster.run_command(&["backup", &location]);
    let flags = ["--key", "key", "--since", &time];
    assert_fails_with(build_inspect(&location, &flags), "the history ends at");
    let output = build_inspect(&location, &flags).output().unwrap().stdout;
    assert_eq!(list_values(str::from_utf8(&output).unwrap()), ["archived"]);
}
