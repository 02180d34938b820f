//! Reads at followers. The checker panics if one shows less or more than an owner could have.

use std::cell::Cell;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::{Slot, SlotRange};
use tercet_sim::{Config, Fault, HostId, Machines, Simulation};

const SLOT: Slot = 0;
/// One for each compute node, which checks its clock only while it has a lease.
const SLOT_OF_EACH_NODE: [Slot; 3] = [SLOT, 8000, 16_000];
const MILLISECOND: Duration = Duration::from_millis(1);
const MAX_LATENCY: Duration = Duration::from_micros(200);
const SECOND: Duration = Duration::from_secs(1);
const FOREVER: Duration = Duration::from_secs(100);

/// Runs `script` with the slot's owner and each of its followers, under several message timings. The
/// replica in the zone of compute host `n` is host `n - 3`.
fn run_script(script: impl Fn(&mut Simulation, HostId, HostId)) {
    run_script_with_slots(&[SLOT], script);
}

fn run_script_with_slots(slots: &[Slot], script: impl Fn(&mut Simulation, HostId, HostId)) {
    for seed in 0..16 {
        let mut config = Config {
            machines: Machines::OnePerNode,
            has_read_replicas: true,
            has_clock_drift: false,
            max_network_latency: MAX_LATENCY,
            ..Config::default()
        };
        config.node_options.slot_ranges =
            slots.iter().map(|&slot| SlotRange::new(slot, slot)).collect();
        let mut cluster = Simulation::new(config, ChaCha8Rng::seed_from_u64(seed));
        cluster.wait_for_writes();
        cluster.run_for(6 * SECOND + 7 * seed as u32 * MILLISECOND);
        let owner = cluster.find_owner(SLOT).unwrap();
        let follower = 4 + (owner + seed as usize % 2) % 3;
        assert_ne!(follower, owner);
        script(&mut cluster, owner, follower);
    }
}

/// Returns whether the follower has answered the read itself. It must decide within `timeout`.
fn execute_read(cluster: &mut Simulation, follower: HostId, timeout: Duration) -> bool {
    let get_counts = |cluster: &Simulation| {
        (cluster.get_statistics().replica_reads, cluster.get_statistics().failed_replica_reads)
    };
    let initial_counts = get_counts(cluster);
    if cluster.execute_replica_read(follower, SLOT) {
        assert!(cluster.run_until(timeout, |cluster| get_counts(cluster) != initial_counts));
    }
    get_counts(cluster).0 > initial_counts.0
}

/// Reads until the follower no longer waits for the owner's confirmations.
fn read_until_follower_confirms(cluster: &mut Simulation, follower: HostId) {
    let has_confirmed = |_| {
        assert!(execute_read(cluster, follower, 2 * MILLISECOND));
        cluster.run_for(MILLISECOND);
        cluster.get_statistics().indexes_confirmed_by_followers > 0
    };
    assert!((0..100).any(has_confirmed));
}

#[test]
fn follower_asks_the_owner_to_confirm_again_once_its_local_replica_is_silent() {
    run_script_with_slots(&SLOT_OF_EACH_NODE, |cluster, _, follower| {
        read_until_follower_confirms(cluster, follower);
        cluster.inject_fault(follower - 3, Fault::Pause, FOREVER);
        assert!(execute_read(cluster, follower, 4 * MILLISECOND));
        assert!(execute_read(cluster, follower, 2 * MILLISECOND));
    });
}

#[test]
fn reads_of_a_slot_that_always_has_uncommitted_writes_take_one_round_trip_to_the_owner() {
    run_script(|cluster, owner, follower| {
        const READ_COUNT: u64 = 500;
        for _ in 0..READ_COUNT {
            cluster.execute_write(owner, SLOT);
            assert!(cluster.execute_replica_read(follower, SLOT));
            cluster.run_for(MAX_LATENCY);
        }
        // No read has fallen behind by more than its probe, confirmation, pull and a disk write.
        let statistics = cluster.get_statistics();
        assert!(statistics.replica_reads >= READ_COUNT - 30, "{statistics}");
        assert!(statistics.pulled_records > 0 && statistics.failed_replica_reads == 0);
    });
}

#[test]
fn follower_does_without_its_local_replica() {
    for fault in [Fault::Pause, Fault::Kill, Fault::DiskStall] {
        run_script(|cluster, owner, follower| {
            cluster.inject_fault(follower - 3, fault, FOREVER);
            for _ in 0..20 {
                let lsn = cluster.get_commit_lsn(SLOT);
                assert!(cluster.execute_write(owner, SLOT));
                assert!(cluster.run_until(SECOND, |cluster| cluster.get_commit_lsn(SLOT) > lsn));
                assert!(execute_read(cluster, follower, 6 * MILLISECOND));
            }
        });
    }
}

#[test]
fn silent_owner_delays_only_the_first_reads_by_the_timeout() {
    run_script(|cluster, owner, follower| {
        assert!(execute_read(cluster, follower, 2 * MILLISECOND));
        cluster.inject_fault(owner, Fault::Pause, FOREVER);
        assert!(!execute_read(cluster, follower, 101 * MILLISECOND));
        assert!(!execute_read(cluster, follower, MILLISECOND));
    });
}

#[test]
fn paused_follower_delays_no_write_and_sees_all_of_them_afterwards() {
    run_script(|cluster, owner, follower| {
        assert!(execute_read(cluster, follower, 2 * MILLISECOND));
        cluster.inject_fault(follower, Fault::Freeze, 100 * MILLISECOND);
        for _ in 0..20 {
            let lsn = cluster.get_commit_lsn(SLOT);
            assert!(cluster.execute_write(owner, SLOT));
            cluster.run_for(5 * MILLISECOND);
            assert!(cluster.get_commit_lsn(SLOT) > lsn);
        }
        assert!(execute_read(cluster, follower, 10 * MILLISECOND));
    });
}

/// The follower hears no controller, so it keeps asking the deposed owner, while the replicas send it
/// the records that the claimant has adopted and committed.
#[test]
fn follower_shows_no_adopted_record_while_the_old_owner_hides_it() {
    let passed_count = Cell::new(0);
    run_script(|cluster, owner, follower| {
        cluster.inject_fault(0, Fault::OneWayPartition { receiver: follower }, FOREVER);
        cluster.inject_fault(0, Fault::OneWayPartition { receiver: owner }, FOREVER);
        for replica in (1..=3).filter(|&replica| replica != owner - 3) {
            cluster.inject_fault(replica, Fault::OneWayPartition { receiver: owner }, FOREVER);
        }
        let claimant = 4 + 5 + 6 - owner - follower;
        cluster.inject_fault(claimant, Fault::OneWayPartition { receiver: owner - 3 }, FOREVER);
        assert!(cluster.execute_write(owner, SLOT));
        cluster.run_for(5 * MILLISECOND);
        cluster.assign_slot(SLOT, claimant);
        while cluster.can_serve_read(owner, SLOT) {
            execute_read(cluster, follower, 201 * MILLISECOND);
            cluster.run_for(MILLISECOND);
        }
        passed_count.set(passed_count.get() + cluster.get_statistics().passed_read_indexes);
    });
    assert!(passed_count.get() > 0, "no table has received an adopted record in time");
}

#[test]
fn owner_whose_clocks_have_stopped_gives_no_index_after_a_takeover() {
    run_script(|cluster, owner, follower| {
        assert!(execute_read(cluster, follower, 2 * MILLISECOND));
        freeze_until_takeover(cluster, owner, follower);
        assert!(!execute_read(cluster, follower, 101 * MILLISECOND));
    });
}

#[test]
fn follower_whose_clocks_have_stopped_confirms_no_index_after_a_takeover() {
    run_script_with_slots(&SLOT_OF_EACH_NODE, |cluster, owner, follower| {
        read_until_follower_confirms(cluster, follower);
        freeze_until_takeover(cluster, owner, follower);
        // The clock check fails, and then the probe that the owner must confirm.
        assert!(!execute_read(cluster, follower, 104 * MILLISECOND));
    });
}

fn freeze_until_takeover(cluster: &mut Simulation, owner: HostId, follower: HostId) {
    cluster.inject_fault(0, Fault::OneWayPartition { receiver: follower }, FOREVER);
    for host in 0..=3 {
        cluster.inject_fault(host, Fault::OneWayPartition { receiver: owner }, FOREVER);
    }
    cluster.inject_fault(owner, Fault::Freeze, 3 * SECOND);
    cluster.inject_fault(follower, Fault::Freeze, 3 * SECOND);
    cluster.run_for(3 * SECOND);
    let successor = cluster.find_owner(SLOT).unwrap();
    assert!(cluster.can_serve_read(successor, SLOT) && cluster.can_serve_read(owner, SLOT));
}
