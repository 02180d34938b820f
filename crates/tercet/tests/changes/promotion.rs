//! Failovers that are interrupted, called off and repeated.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tercet_cluster::CLUSTER_VERSION_KEY;
use tercet_controller_client::ControllerClient;
use tercet_net::Network;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_for_value, wait_until};

use crate::data_set::*;
use crate::standby::*;
use crate::support::*;

fn read_role(cluster: &Cluster) -> String {
    let reply = cluster.connect().call_until_success(["STANDBY", "ROLE"]);
    reply.as_array().unwrap()[1].as_str().unwrap().to_owned()
}

/// Starts a promotion, and kills it once it has fenced the exporter. Returns false if it has finished first.
fn try_interrupt_promotion(standby: &Cluster) -> bool {
    let (mut client, marker_key) = (standby.connect(), tercet_loader::format_export_marker_key(0));
    let mut promotion = Tool::spawn(standby, &["promote", "--wait", "60s"]);
    let mut is_fenced = || {
        let marker = client.call_until_success(["GET", &marker_key]);
        marker.as_str().is_none_or(|marker| marker.split(' ').nth(1) == Some("0"))
    };
    while !is_fenced() {
        assert_eq!(promotion.get_status(), None, "{}", promotion.read_log());
    }
    drop(promotion);
    !read_role(standby).contains("promoted")
}

#[test]
fn interrupted_promotion_is_called_off_and_proves_nothing_later() {
    let (source, standby, mut exporter) =
        wait_for_value("an interruption", DEFAULT_TIMEOUT * 3, || {
            let [source, standby] = start_two_clusters();
            let exporter = start_export(&source, &standby, &[]);
            source.run_command(&["demote"]);
            try_interrupt_promotion(&standby).then_some((source, standby, exporter))
        });
    // Without an exporter, the source cannot know whether the standby has been promoted.
    exporter.send_signal(Signal::STOP);
    assert_fails_with(source.build_command(&["promote", "--wait", "500ms"]), "may have been");
    exporter.send_signal(Signal::CONT);
    source.run_command(&["promote", "--wait", "60s"]);
    call_all(&mut source.connect(), &["SET key value"]);
    assert_fails_with(standby.build_command(&["promote", "--wait", "1s"]), "was not promoted");
    wait_for_reply(&mut standby.connect(), "GET key", "value");

    source.run_command(&["demote"]);
    standby.run_command(&["promote", "--wait", "60s"]);
    exporter.assert_exit(0, "");
    source.run_command(&["demote"]);
    assert_fails_with(source.build_command(&["promote"]), "has replaced it");
    source.run_command(&["promote", "--abandon-standby"]);
}

/// A supervisor restarts the exporter when its region returns.
#[test]
fn returning_source_is_demoted_and_overwrites_nothing() {
    let [source, standby] = start_two_clusters();
    start_export(&source, &standby, &[]).stop();
    standby.run_command(&["promote", "--abandon-source"]);
    call_all(&mut standby.connect(), &["SET key value"]);
    assert_export_fails(&source, &standby, &["--overwrite"], "it has been promoted");
    wait_for_write_refusal(&source);

    standby.run_command(&["demote"]);
    assert_export_fails(&source, &standby, &["--overwrite"], "the source is demoted too");
    assert_eq!(standby.connect().call_until_success(["GET", "key"]), "value".into());
}

/// Only an exporter can tell the source, and none runs at first.
#[test]
fn source_refuses_writes_after_an_unplanned_promotion() {
    let [source, standby] = start_two_clusters();
    start_export(&source, &standby, &[]).stop();
    standby.run_command(&["promote", "--abandon-source"]);
    let reply = source.connect().call_until_success(["SET", "key", "lost"]);

    // A name also expires after a day.
    let status = source.run_command(&["status"]);
    let name = status.split_whitespace().find(|word| word.starts_with("standby-")).unwrap();
    source.run_command(&["remove-reader", name]);
    assert_export_fails(&source, &standby, &[], "it has been promoted");
    wait_for_write_refusal(&source);
    tercet_testkit::expect_known_failure(match reply.as_error() {
        None => Err("the source has accepted a write before an exporter ran".to_owned()),
        Some(_) => Ok(()),
    });
}

#[test]
fn source_is_demoted_before_an_upgrade_is_finalized() {
    let clusters = start_two_clusters();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for cluster in &clusters {
        runtime.block_on(async {
            let controller = ControllerClient::spawn(
                Network::default(),
                cluster.get_addresses(Role::Controller),
            );
            let revision = controller.read_topology().await.metadata[CLUSTER_VERSION_KEY].revision;
            let key = CLUSTER_VERSION_KEY.to_owned();
            controller.swap_metadata(key, Some(revision), Some(vec![6].into())).await.unwrap();
        });
    }
    let [source, standby] = &clusters;
    let mut exporter = start_export(source, standby, &[]);
    standby.run_command(&["promote", "--abandon-source"]);
    exporter.assert_exit(0, "");
    wait_for_write_refusal(source);
    assert_fails_with(source.build_command(&["promote"]), "its standby may have been");
    source.run_command(&["promote", "--abandon-standby"]);
    source.run_command(&["demote"]);
    assert_fails_with(source.build_command(&["promote"]), "its standby may have been");
}

/// That release leaves the source in this role, also once the standby has been promoted.
#[test]
fn source_that_the_previous_release_has_demoted_is_not_promoted() {
    let source = Cluster::builder().compute_nodes(1).start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let controller =
            ControllerClient::spawn(Network::default(), source.get_addresses(Role::Controller));
        let key = tercet_cluster::StandbyRole::KEY.to_owned();
        controller.swap_metadata(key, None, Some("1 demoted".into())).await.unwrap();
    });
    for _ in 0..2 {
        assert_fails_with(source.build_command(&["promote"]), "its standby may have been");
        source.run_command(&["demote"]);
    }
    source.run_command(&["promote", "--abandon-standby"]);
    for command in ["demote", "demote", "promote"] {
        source.run_command(&[command]);
    }
}

/// The source returns only after the promoted cluster has been demoted, so it still accepts writes.
#[test]
fn source_that_missed_the_promotion_overwrites_nothing() {
    let [source, standby] = start_two_clusters();
    start_export(&source, &standby, &[]).stop();
    standby.run_command(&["promote", "--abandon-source"]);
    call_all(&mut standby.connect(), &["SET key value"]);
    standby.run_command(&["demote"]);
    let mut exporter =
        Tool::spawn(&source, &["export", "--target", &get_address(&standby), "--overwrite"]);
    exporter.assert_exit(1, "it may have newer keys");
    assert_eq!(standby.connect().call_until_success(["GET", "key"]), "value".into());
}

/// The standby's region returns after the source has been promoted again.
#[test]
fn exporter_demotes_no_cluster_that_was_promoted_later() {
    let [first, second] = start_two_clusters();
    let assert_first_accepts_writes = || assert!(read_role(&first).contains("promoted"));
    start_export(&first, &second, &[]).stop();
    first.run_command(&["demote"]);
    second.run_command(&["promote", "--abandon-source"]);
    first.run_command(&["promote", "--abandon-standby"]);
    assert_export_fails(&first, &second, &[], "has been promoted too");
    assert_first_accepts_writes();

    // Once the second cluster has followed again, its promotion is the later one.
    second.run_command(&["demote"]);
    let status = first.run_command(&["status"]);
    let name = status.split_whitespace().find(|word| word.starts_with("standby-")).unwrap();
    first.run_command(&["remove-reader", name]);
    let mut paused_exporter = start_export(&first, &second, &["--overwrite"]);
    paused_exporter.send_signal(Signal::STOP);
    second.run_command(&["promote", "--abandon-source"]);
    assert_export_fails(&first, &second, &[], "it has been promoted");
    wait_for_write_refusal(&first);

    // After the way back, each role names the other cluster as its former source.
    start_export(&second, &first, &["--overwrite"]).stop();
    first.run_command(&["promote", "--abandon-source"]);
    paused_exporter.send_signal(Signal::CONT);
    paused_exporter.assert_exit(1, "has been promoted too");
    assert_first_accepts_writes();
    assert_export_fails(&second, &first, &[], "it has been promoted");
    wait_for_write_refusal(&second);
}

/// Increments a counter in each of 20 slots in turn. Returns how many increments were acknowledged.
fn increment_counters(cluster: &Cluster, is_stopped: &AtomicBool) -> i64 {
    let (mut client, mut acknowledged_count) = (cluster.connect(), 0);
    while !is_stopped.load(Relaxed) {
        match client.call(["INCR", &format!("counter:{}", acknowledged_count % 20)]) {
            Value::Integer(_) => acknowledged_count += 1,
            reply => assert!(format!("{reply:?}").contains(WRITE_ERROR), "{reply:?}"),
        }
        sleep(Duration::from_millis(2));
    }
    acknowledged_count
}

fn sum_counters(cluster: &Cluster) -> i64 {
    let mut client = cluster.connect();
    let read = |index| client.call_until_success(["GET", &format!("counter:{index}")]).as_integer();
    (0..20).filter_map(read).sum()
}

/// Starts, signals and restarts commands at random until the standby is promoted. Returns the steps.
fn run_random_failover(
    source: &Cluster,
    standby: &Cluster,
    random: &mut ChaCha8Rng,
) -> Vec<String> {
    let mut exporter = start_export(source, standby, &["--overwrite"]);
    let (mut commands, mut steps) = (Vec::<Tool>::new(), Vec::new());
    let signal_running = |tool: &mut Tool, signal| {
        if tool.get_status().is_none() {
            tool.send_signal(signal);
        }
    };
    while steps.len() < 25 && !read_role(standby).contains("promoted") {
        let step = random.random_range(0..11);
        match step {
            0 | 1 => commands.push(Tool::spawn(source, &["demote"])),
            2 | 3 => commands.push(Tool::spawn(source, &["promote", "--wait", "2s"])),
            4 | 5 => commands.push(Tool::spawn(standby, &["promote", "--wait", "3s"])),
            // A paused process has lost its link, and its requests arrive late.
            6 => signal_running(&mut exporter, Signal::STOP),
            7 => signal_running(&mut exporter, Signal::CONT),
            8 => exporter.restart(),
            9 => {
                commands.last_mut().into_iter().for_each(|tool| signal_running(tool, Signal::TERM))
            }
            _ => {
                commands.last_mut().into_iter().for_each(|tool| signal_running(tool, Signal::STOP))
            }
        }
        let delay_ms = random.random_range(0..500);
        steps.push(format!("{step} for {delay_ms} ms"));
        sleep(Duration::from_millis(delay_ms));
    }
    signal_running(&mut exporter, Signal::CONT);
    // The paused commands race with this failover.
    let mut paused_commands = commands.iter_mut();
    wait_until("the promotion", DEFAULT_TIMEOUT * 2, || {
        Tool::spawn(source, &["demote"]).wait_for_exit();
        let mut promotion = Tool::spawn(standby, &["promote", "--wait", "5s"]);
        sleep(Duration::from_millis(random.random_range(0..2000)));
        paused_commands.by_ref().for_each(|tool| signal_running(tool, Signal::CONT));
        promotion.wait_for_exit().success()
    });
    commands.iter_mut().chain([&mut exporter]).for_each(|tool| _ = tool.wait_for_exit());
    steps
}

#[test]
fn random_failovers_lose_no_write_and_leave_one_writable_cluster() {
    let seed = std::env::var("PROMOTION_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, mut expected_sum) = (ChaCha8Rng::seed_from_u64(seed), 0);
    let [first, second] = start_two_clusters();
    for (source, standby) in [(&first, &second), (&second, &first)] {
        let is_stopped = AtomicBool::new(false);
        let steps = std::thread::scope(|scope| {
            let writer = scope.spawn(|| increment_counters(source, &is_stopped));
            let steps = scope.spawn(|| run_random_failover(source, standby, &mut random)).join();
            is_stopped.store(true, Relaxed);
            expected_sum += writer.join().unwrap();
            steps.unwrap()
        });
        let reply = source.connect().call(["SET", "probe", "1"]);
        assert!(format!("{reply:?}").contains(WRITE_ERROR), "seed {seed}, {steps:?}: {reply:?}");
        assert_eq!(sum_counters(standby), expected_sum, "seed {seed}, {steps:?}");
        assert_fails_with(
            source.build_command(&["promote", "--wait", "200ms"]),
            "was not promoted",
        );
    }
}
