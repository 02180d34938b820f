//! Real libraries write in order through faults, and the stored data shows that no acknowledged
//! write was lost, reordered or applied twice. `FAULT_COUNT=20` makes it a long run.

mod driver;
mod history;
mod known_issues;
mod load;
mod worker;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, NodeIndex, Role, find_tercet_binary, wait_until,
};

use self::load::{EventKind, Load};
use self::worker::{READ_MEMBER_COUNT, TAGS};
use crate::crash_order::{kill_during_commit, pause_storage_quorum};
use crate::run_program;

/// A client that has not followed a slot by then may wait for the return of its node.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(6);

fn get_fault_count() -> usize {
    std::env::var("FAULT_COUNT").map_or(1, |count| count.parse().expect("invalid FAULT_COUNT"))
}

/// The cluster may have been started with an older binary.
fn run_admin_command(cluster: &Cluster, arguments: &[&str]) -> String {
    let controllers = cluster.get_addresses(Role::Controller).join(",");
    run_program(
        Command::new(find_tercet_binary()).args(arguments).env("TERCET_CONTROLLERS", controllers),
    )
}

fn wait_until_stable(cluster: &Cluster) {
    wait_until("the cluster is healthy and stable", DEFAULT_TIMEOUT, || {
        let status: serde_json::Value =
            run_admin_command(cluster, &["status", "--json"]).parse().unwrap();
        status["condition"] == "healthy" && status["is_stable"] == true
    });
}

fn wait_for_move(cluster: &Cluster, load: &Load, old_owner: NodeIndex) {
    let mut client = cluster.connect().with_timeout(Duration::from_secs(1));
    wait_until("the slot moves", DEFAULT_TIMEOUT, || {
        client.refresh_slot_map().is_ok()
            && client
                .find_owner_address(TAGS[0])
                .is_ok_and(|owner| owner != cluster.node(old_owner).address)
    });
    for case in load.find_stalled_cases(RECOVERY_TIMEOUT) {
        println!("{case} has not followed the slot within {RECOVERY_TIMEOUT:?}");
    }
}

/// Returns the messages of the requests' errors.
fn check_load(cluster: &Cluster, load: Load) -> Vec<String> {
    load.wait_for_progress();
    let (mut failures, mut error_messages) = (Vec::new(), Vec::new());
    for (case, result) in load.check_writes(cluster) {
        let (acknowledged_count, errors) = (result.acknowledged_count, result.error_counts);
        println!("{case:?}: {acknowledged_count} acknowledged writes, errors {errors:?}");
        error_messages.extend(errors.into_keys());
        for ((violation, event), delays) in result.violations {
            let (count, delay) = (delays.len(), delays[0]);
            let description =
                format!("{case:?}: {violation:?} {count} times, from {delay:.1?} after {event:?}");
            match known_issues::find_limits(&case, violation, event.kind) {
                Some(limits) if count <= limits.hard_limit => {
                    limits.check_value(&description, count)
                }
                _ => failures.push(description),
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    error_messages
}

fn repeat_fault(mut inject_fault: impl FnMut(&mut Cluster, &mut Load, NodeIndex)) {
    let mut cluster = Cluster::start();
    let mut load = Load::start(&mut cluster, READ_MEMBER_COUNT);
    for _ in 0..get_fault_count() {
        let owner = cluster.find_owner(TAGS[0]);
        inject_fault(&mut cluster, &mut load, owner);
        wait_until_stable(&cluster);
        load.wait_for_progress();
    }
    check_load(&cluster, load);
}

#[test]
fn writes_keep_their_order_through_crashes() {
    repeat_fault(|cluster, load, owner| {
        kill_during_commit(cluster, owner);
        // Earlier replies belong to the previous move. No retry succeeds before the takeover.
        load.record_event(EventKind::Crash);
        wait_for_move(cluster, load, owner);
        load.record_event(EventKind::PlannedMove);
        cluster.restart(owner);
        wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner(TAGS[0]) == owner);
    });
}

/// A supervisor restarts a node at once, or after 1 s as in `deploy/systemd`.
#[test]
fn writes_keep_their_order_through_crashes_with_prompt_restarts() {
    repeat_fault(|cluster, load, owner| {
        for delay in [Duration::ZERO, Duration::from_secs(1)] {
            kill_during_commit(cluster, owner);
            load.record_event(EventKind::CrashAndRestart);
            std::thread::sleep(delay);
            cluster.restart(owner);
            load.wait_for_progress();
            wait_until_stable(cluster);
        }
    });
}

#[test]
fn writes_keep_their_order_through_planned_moves() {
    repeat_fault(|cluster, load, owner| {
        load.record_event(EventKind::PlannedMove);
        cluster.run_command(&["drain", &cluster.node(owner).address, "--no-wait"]);
        wait_for_move(cluster, load, owner);
        load.record_event(EventKind::PlannedMove);
        cluster.run_command(&["drain", &cluster.node(owner).address, "--cancel"]);
        wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner(TAGS[0]) == owner);
    });
}

#[test]
fn writes_keep_their_order_through_pauses() {
    repeat_fault(|cluster, load, owner| {
        load.record_event(EventKind::Pause);
        cluster.pause(owner);
        std::thread::sleep(Duration::from_secs(5));
        cluster.resume(owner);
        load.wait_for_progress();
    });
}

#[test]
fn writes_keep_their_order_through_storage_outages() {
    repeat_fault(|cluster, load, owner| {
        load.record_event(EventKind::StorageOutage);
        pause_storage_quorum(cluster, owner);
    });
}

#[test]
fn writes_keep_their_order_while_keys_are_evicted() {
    let mut cluster = Cluster::start();
    // Loading such a sorted set takes longer than a request may wait.
    let mut load = Load::start(&mut cluster, 200_000);
    let mut owner = Connection::open(&cluster.node(cluster.find_owner(TAGS[0])).address).unwrap();
    for _ in 0..get_fault_count() {
        let read_count = |owner: &mut Connection| {
            let info = owner.call(["INFO", "memory"]);
            let mut lines = info.as_str().unwrap().lines();
            lines
                .find_map(|line| line.strip_prefix("used_memory_dataset:")?.parse::<u64>().ok())
                .unwrap()
        };
        load.record_event(EventKind::Eviction);
        assert!(owner.call(["CONFIG", "SET", "maxmemory", "1"]).is_ok());
        wait_until("the sorted sets are evicted", DEFAULT_TIMEOUT, || {
            read_count(&mut owner) < 10_000_000
        });
        assert!(owner.call(["CONFIG", "SET", "maxmemory", "0"]).is_ok());
        wait_until("the sorted sets are loaded", DEFAULT_TIMEOUT, || {
            read_count(&mut owner) > 40_000_000
        });
        load.wait_for_progress();
    }
    check_load(&cluster, load);
}

/// The procedure of `docs/deployment.md`.
fn install_binary(cluster: &mut Cluster, load: &mut Load, binary: &Path) {
    for zone in ["a", "b", "c"] {
        for index in cluster.find_nodes_in_zone(zone).into_iter().rev() {
            cluster.node_mut(index).argv[0] = binary.display().to_string();
            load.record_event(EventKind::PlannedMove);
            cluster.terminate(index);
            cluster.restart(index);
            wait_until("the node is ready", DEFAULT_TIMEOUT, || {
                cluster.node(index).fetch_path("/ready").contains("200 OK")
            });
        }
        wait_until_stable(cluster);
        load.wait_for_progress();
    }
}

/// With `PREVIOUS_BINARY`, the path of the previous release, the restarts are an upgrade, a rollback
/// and a second upgrade.
#[test]
fn writes_keep_their_order_through_rolling_restarts() {
    let current = find_tercet_binary();
    let previous = std::env::var_os("PREVIOUS_BINARY").map(PathBuf::from);
    let mut cluster = Cluster::builder().binary(previous.as_ref().unwrap_or(&current)).start();
    let mut load = Load::start(&mut cluster, READ_MEMBER_COUNT);
    install_binary(&mut cluster, &mut load, &current);
    if let Some(previous) = previous {
        install_binary(&mut cluster, &mut load, &previous);
        install_binary(&mut cluster, &mut load, &current);
        let output = run_admin_command(&cluster, &["finalize-upgrade"]);
        assert!(output.contains("is now"), "{output}");
        // The restart uses the protocols and files of the new version.
        install_binary(&mut cluster, &mut load, &current);
    }
    let error_messages = check_load(&cluster, load);
    // A node that a loaded machine has stalled is taken over, and that refuses writes.
    let has_takeover = cluster
        .find_nodes(Role::Controller)
        .into_iter()
        .any(|index| cluster.read_log(index).contains("taking slots over"));
    let refusal =
        error_messages.iter().find(|message| message.contains("recovered from a failure"));
    assert!(has_takeover || refusal.is_none(), "a planned restart gave {refusal:?}");
}
