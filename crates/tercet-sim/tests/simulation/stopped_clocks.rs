//! Pauses that stop clocks. The checker panics if a stale read is confirmed, or if a misdated
//! record commits.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::Slot;
use tercet_sim::{Config, Fault, HostId, Machines, Simulation};

const SLOT: Slot = 0;
const HOST_COUNT: HostId = 7;
const MILLISECOND: Duration = Duration::from_millis(1);
const MAX_LATENCY: Duration = Duration::from_micros(200);
const SECOND: Duration = Duration::from_secs(1);
const FREEZE_DURATION: Duration = Duration::from_secs(2);
const FOREVER: Duration = Duration::from_secs(100);

/// Runs `script` with a serving cluster, its owner and the owner's local replica, under several
/// message timings.
fn run_script(machines: Machines, script: impl Fn(&mut Simulation, HostId, HostId)) {
    for seed in 0..16 {
        let config = Config {
            machines,
            has_clock_drift: false,
            max_network_latency: MAX_LATENCY,
            ..Config::default()
        };
        let mut cluster = Simulation::new(config, ChaCha8Rng::seed_from_u64(seed));
        cluster.wait_for_writes();
        // The failure detectors have their shortest timeout by then.
        cluster.run_for(6 * SECOND + 7 * seed as u32 * MILLISECOND);
        let owner = cluster.find_owner(SLOT).unwrap();
        script(&mut cluster, owner, owner - 3);
    }
}

/// Executes a read, and returns whether it is answered within 20 ms.
fn is_read_answered(cluster: &mut Simulation, owner: HostId) -> bool {
    let count = cluster.get_statistics().confirmed_reads;
    assert!(cluster.execute_read(owner, SLOT));
    cluster.run_until(20 * MILLISECOND, |cluster| cluster.get_statistics().confirmed_reads > count)
}

/// Freezes the owner and its replica in a partitioned zone, and reads after the takeover.
fn read_after_freeze(
    cluster: &mut Simulation,
    owner: HostId,
    replica: HostId,
    replica_duration: Duration,
) {
    cluster.inject_fault(owner, Fault::ZonePartition, FOREVER);
    cluster.inject_fault(owner, Fault::Freeze, FREEZE_DURATION);
    cluster.inject_fault(replica, Fault::Freeze, replica_duration);
    cluster.run_for(FREEZE_DURATION);
    let successor = cluster.find_owner(SLOT).unwrap();
    assert!(successor != owner && cluster.can_serve_read(successor, SLOT));
    while cluster.can_serve_read(owner, SLOT) {
        assert!(!is_read_answered(cluster, owner));
    }
}

#[test]
fn read_needs_only_the_local_replica_if_that_has_another_host() {
    for machines in [Machines::Unknown, Machines::OnePerZone, Machines::OnePerNode] {
        run_script(machines, |cluster, owner, _| {
            cluster.inject_fault(owner, Fault::ZonePartition, FOREVER);
            assert_eq!(is_read_answered(cluster, owner), machines == Machines::OnePerNode);
        });
    }
}

#[test]
fn silent_replica_delays_only_the_first_reads_beyond_a_round_trip() {
    for machines in [Machines::Unknown, Machines::OnePerNode] {
        for replica in 1..=3 {
            run_script(machines, |cluster, owner, _| {
                cluster.inject_fault(replica, Fault::Pause, FOREVER);
                let mut slow_count = 0;
                for _ in 0..100 {
                    let count = cluster.get_statistics().confirmed_reads;
                    let is_answered =
                        |cluster: &Simulation| cluster.get_statistics().confirmed_reads > count;
                    assert!(cluster.execute_read(owner, SLOT));
                    slow_count += usize::from(!cluster.run_until(2 * MAX_LATENCY, is_answered));
                    assert!(cluster.run_until(2 * MILLISECOND, is_answered));
                    cluster.run_for(3 * MILLISECOND);
                }
                assert!(slow_count <= 1, "{slow_count} slow reads");
            });
        }
    }
}

#[test]
fn frozen_zone_on_one_host_confirms_no_stale_read() {
    for machines in [Machines::Unknown, Machines::OnePerZone] {
        run_script(machines, |cluster, owner, replica| {
            read_after_freeze(cluster, owner, replica, FREEZE_DURATION);
        });
    }
}

#[test]
fn hosts_that_freeze_for_different_durations_confirm_no_stale_read() {
    for replica_ms in [0, 1000, 1900, 1995, 2005, 2100] {
        run_script(Machines::OnePerNode, |cluster, owner, replica| {
            read_after_freeze(cluster, owner, replica, replica_ms * MILLISECOND);
        });
    }
}

/// The local replica receives a renewal long after the others have granted it.
#[test]
fn freeze_between_the_sends_of_one_renewal_confirms_no_stale_read() {
    run_script(Machines::OnePerNode, |cluster, owner, replica| {
        // The renewal after a reconnection precedes the append connections, which report fences.
        cluster.inject_fault(0, Fault::Pause, 100 * MILLISECOND);
        cluster.inject_fault(owner, Fault::Disconnection, Duration::ZERO);
        cluster.run_for(Duration::ZERO);
        let count = cluster.get_statistics().renewals;
        assert!(cluster.run_until(SECOND, |cluster| cluster.get_statistics().renewals > count));
        cluster.inject_fault(owner, Fault::OneWayPartition { receiver: replica }, FREEZE_DURATION);
        cluster.inject_fault(owner, Fault::Freeze, FREEZE_DURATION);
        // Neither learns of the takeover, but the owner gets the grants that are on their way.
        for other in (0..HOST_COUNT).filter(|&host| host != owner && host != replica) {
            cluster.inject_fault(other, Fault::OneWayPartition { receiver: replica }, FOREVER);
        }
        cluster.inject_fault(0, Fault::OneWayPartition { receiver: owner }, FOREVER);
        cluster.run_for(MILLISECOND);
        for remote in (1..=3).filter(|&host| host != replica) {
            let delay = FREEZE_DURATION + 10 * MILLISECOND;
            cluster.inject_fault(remote, Fault::OneWayPartition { receiver: owner }, delay);
            cluster.inject_fault(owner, Fault::OneWayPartition { receiver: remote }, FOREVER);
        }
        cluster.run_for(FREEZE_DURATION + 20 * MILLISECOND);
        assert!(!is_read_answered(cluster, owner));
    });
}

#[test]
fn write_with_the_time_of_a_stopped_clock_is_withdrawn() {
    for is_replica_frozen in [false, true] {
        run_script(Machines::Unknown, |cluster, owner, replica| {
            // Without the controller, the owner keeps its slot.
            cluster.inject_fault(0, Fault::Kill, FOREVER);
            cluster.inject_fault(owner, Fault::Freeze, FREEZE_DURATION);
            if is_replica_frozen {
                cluster.inject_fault(replica, Fault::Freeze, FREEZE_DURATION);
            }
            cluster.run_for(FREEZE_DURATION);
            assert!(cluster.execute_write(owner, SLOT));
            cluster.mark_last_record_misdated(owner, SLOT);
            cluster.run_for(2 * SECOND);
            let lsn = cluster.get_commit_lsn(SLOT);
            assert!(cluster.execute_write(owner, SLOT));
            assert!(cluster.run_until(SECOND, |cluster| cluster.get_commit_lsn(SLOT) > lsn));
        });
    }
}

#[test]
fn write_after_a_pause_with_running_clocks_commits() {
    run_script(Machines::Unknown, |cluster, owner, _| {
        cluster.inject_fault(0, Fault::Kill, FOREVER);
        cluster.inject_fault(owner, Fault::Pause, FREEZE_DURATION);
        cluster.run_for(FREEZE_DURATION);
        let lsn = cluster.get_commit_lsn(SLOT);
        assert!(cluster.execute_write(owner, SLOT));
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn + 1);
        assert!(cluster.get_statistics().held_messages > 0);
    });
}
