//! Takeovers of one slot. Besides each test's assertions, the checker panics if a committed
//! record is lost, a replica commits a divergent one, or two owners can serve at once.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::writer::{COMMIT_TIMEOUT, SlotStatus};
use tercet_log::{Lsn, Slot};
use tercet_sim::{Config, Fault, HostId, Simulation};

const SLOT: Slot = 0;
const CONTROLLER: HostId = 0;
const REPLICAS: [HostId; 3] = [A, B, C];
const A: HostId = 1;
const B: HostId = 2;
const C: HostId = 3;
const COMPUTE_HOSTS: [HostId; 3] = [4, 5, 6];
const SHORT: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
const FOREVER: Duration = Duration::from_secs(100);

/// Runs `script` with a serving cluster and its owner, under several message timings.
fn run_script(script: impl Fn(&mut Simulation, HostId)) {
    for seed in 0..8 {
        let mut cluster = Simulation::new(Config::default(), ChaCha8Rng::seed_from_u64(seed));
        cluster.wait_for_writes();
        cluster.run_for(SECOND);
        let owner = cluster.find_owner(SLOT).unwrap();
        script(&mut cluster, owner);
    }
}

fn block_links(
    cluster: &mut Simulation,
    senders: &[HostId],
    receivers: &[HostId],
    duration: Duration,
) {
    for &sender in senders {
        for &receiver in receivers {
            cluster.inject_fault(sender, Fault::OneWayPartition { receiver }, duration);
        }
    }
}

/// Executes a write on an idle slot, lets it reach the unblocked replicas, and returns its LSN.
fn execute_write(cluster: &mut Simulation, owner: HostId) -> Lsn {
    let lsn = cluster.get_commit_lsn(SLOT) + 1;
    assert!(cluster.execute_write(owner, SLOT));
    cluster.run_for(SHORT);
    lsn
}

fn get_last_lsn(cluster: &Simulation, replica: HostId) -> Lsn {
    cluster.get_durable_log(replica, SLOT).map_or(0, |log| log.last_lsn)
}

fn get_epoch_start_lsn(cluster: &Simulation, replica: HostId) -> Lsn {
    cluster.get_durable_log(replica, SLOT).unwrap().history.entries().last().unwrap().lsn
}

#[test]
fn takeover_does_not_wait_for_hung_replica() {
    run_script(|cluster, owner| {
        block_links(cluster, &[owner], &[B], FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.inject_fault(C, Fault::Pause, FOREVER);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        cluster.wait_for_writes();
        assert_eq!(get_epoch_start_lsn(cluster, B), lsn + 1);
    });
}

/// This is why a fenced write is reported as unknown, not as failed.
#[test]
fn takeover_can_commit_write_whose_owner_was_fenced() {
    run_script(|cluster, owner| {
        block_links(cluster, &REPLICAS, &[owner], 5 * SECOND);
        let lsn = execute_write(cluster, owner);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn - 1);

        // The new owner answers no read before its `EpochStart` has committed the adopted record.
        let has_new_owner = |cluster: &Simulation| {
            COMPUTE_HOSTS.iter().any(|&host| host != owner && cluster.can_serve_read(host, SLOT))
        };
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, has_new_owner));
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn + 1);
    });
}

/// The first recovery omits a tail that only A holds. The second sees that longer tail.
#[test]
fn later_recovery_does_not_revive_discarded_tail() {
    run_script(|cluster, owner| {
        block_links(cluster, &[owner], &[B, C], FOREVER);
        let first_lsn = execute_write(cluster, owner);
        for _ in 0..9 {
            execute_write(cluster, owner);
        }
        block_links(cluster, &COMPUTE_HOSTS, &[A], 6 * SECOND);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.wait_for_writes();
        assert_eq!(get_epoch_start_lsn(cluster, B), first_lsn);
        assert!(get_last_lsn(cluster, A) > get_last_lsn(cluster, B));

        // The restart discards the second owner's messages that still wait for A.
        cluster.inject_fault(A, Fault::Kill, SHORT);
        cluster.inject_fault(C, Fault::Kill, FOREVER);
        cluster.inject_fault(cluster.find_owner(SLOT).unwrap(), Fault::Kill, FOREVER);
        cluster.wait_for_writes();
        assert_eq!(get_last_lsn(cluster, A), get_last_lsn(cluster, B));
    });
}

/// A's tail is longer than the new owner's log. The owner's read overtakes its attachment.
#[test]
fn read_of_new_owner_does_not_commit_discarded_tail() {
    run_script(|cluster, owner| {
        block_links(cluster, &[owner], &[B, C], FOREVER);
        for _ in 0..10 {
            execute_write(cluster, owner);
        }
        block_links(cluster, &COMPUTE_HOSTS, &[A], FOREVER);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.wait_for_writes();
        assert!(get_last_lsn(cluster, A) >= cluster.get_commit_lsn(SLOT));

        let epoch = cluster.topology().slots.get(SLOT).unwrap().assigned_owner.epoch;
        assert!(!cluster.verify_snapshot(A, SLOT, Some(epoch)));
        assert!(cluster.verify_snapshot(B, SLOT, Some(epoch)));
    });
}

#[test]
fn owner_serves_nothing_until_tail_with_unknown_outcome_commits() {
    run_script(|cluster, owner| {
        cluster.inject_fault(CONTROLLER, Fault::Kill, FOREVER);
        for replica in REPLICAS {
            cluster.inject_fault(replica, Fault::DiskStall, COMMIT_TIMEOUT + 2 * SECOND);
        }
        let lsn = execute_write(cluster, owner);
        cluster.run_for(COMMIT_TIMEOUT + SECOND);
        assert_eq!(cluster.get_slot_status(owner, SLOT), Some(SlotStatus::Stalled));
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, |cluster| cluster.can_serve_read(owner, SLOT)));
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn);
    });
}

/// A and B hold an acknowledged write. A loses it before any witness but the owner knows, and the
/// owner dies. A and C must not form a quorum.
#[test]
fn undetected_rollback_cannot_outvote_holder_of_committed_write() {
    run_script(|cluster, owner| {
        cluster.inject_fault(A, Fault::DiskCopy, Duration::ZERO);
        block_links(cluster, &[A], &[CONTROLLER], 2 * SHORT);
        block_links(cluster, &[owner], &[C], FOREVER);
        let lsn = execute_write(cluster, owner);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn);

        cluster.inject_fault(CONTROLLER, Fault::Kill, SHORT);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.inject_fault(A, Fault::Rollback, SHORT);
        cluster.inject_fault(B, Fault::DiskStall, 6 * SECOND);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn);
        cluster.wait_for_writes();
        cluster.verify_replicas();
    });
}

#[test]
fn known_rollback_during_zone_outage_refuses_service() {
    run_script(|cluster, owner| {
        cluster.inject_fault(A, Fault::DiskCopy, Duration::ZERO);
        block_links(cluster, &[owner], &[C], FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.run_for(6 * SECOND);

        cluster.inject_fault(B, Fault::Kill, 20 * SECOND);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.inject_fault(A, Fault::Kill, FOREVER);
        cluster.run_for(4 * SECOND);
        cluster.inject_fault(A, Fault::Rollback, SHORT);
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn);
        cluster.wait_for_writes();
    });
}

#[test]
fn plain_restart_during_zone_outage_does_not_block_takeover() {
    run_script(|cluster, owner| {
        cluster.inject_fault(C, Fault::PowerLoss, FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.inject_fault(A, Fault::Kill, SHORT);
        cluster.wait_for_writes();
        assert!(get_last_lsn(cluster, A) > lsn);
    });
}

#[test]
fn trusted_disk_votes_after_reboot_during_zone_outage() {
    run_script(|cluster, owner| {
        cluster.inject_fault(C, Fault::PowerLoss, FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.trust_disk(A);
        cluster.inject_fault(A, Fault::PowerLoss, SHORT);
        cluster.wait_for_writes();
        assert!(get_last_lsn(cluster, A) > lsn);
    });
}

/// No running node has seen A's last mark, and B, the other holder of the write, is down.
#[test]
fn undetected_rollback_during_zone_outage_refuses_service() {
    for restart in [Fault::Kill, Fault::PowerLoss] {
        run_script(|cluster, owner| {
            cluster.inject_fault(A, Fault::DiskCopy, Duration::ZERO);
            block_links(cluster, &[A], &[CONTROLLER], 2 * SHORT);
            block_links(cluster, &[owner], &[C], FOREVER);
            let lsn = execute_write(cluster, owner);

            cluster.inject_fault(CONTROLLER, Fault::Kill, SHORT);
            cluster.inject_fault(owner, Fault::Kill, FOREVER);
            cluster.inject_fault(B, Fault::Kill, 20 * SECOND);
            cluster.inject_fault(A, Fault::Rollback, SHORT);
            cluster.run_for(SECOND);
            cluster.inject_fault(A, restart, SHORT);
            cluster.run_for(15 * SECOND);
            assert_eq!(cluster.get_commit_lsn(SLOT), lsn);
            cluster.wait_for_writes();
        });
    }
}

#[test]
fn takeover_omits_uncommitted_record_that_peers_cannot_copy() {
    run_script(|cluster, owner| {
        cluster.inject_fault(A, Fault::PeerPartition, FOREVER);
        block_links(cluster, &[owner], &[B, C], FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.inject_fault(C, Fault::AddedLatency, FOREVER);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, |cluster| cluster.get_commit_lsn(SLOT) >= lsn));
    });
}

/// A record is read back from the page cache after a crash and acknowledged. It must then survive
/// a power loss.
#[test]
fn recovered_record_is_synced_before_it_is_acknowledged() {
    run_script(|cluster, owner| {
        for replica in REPLICAS {
            cluster.get_disk(replica).schedule_kill(0);
        }
        let lsn = execute_write(cluster, owner);
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, |cluster| cluster.get_commit_lsn(SLOT) >= lsn));
        for host in REPLICAS.into_iter().chain([owner]) {
            cluster.inject_fault(host, Fault::PowerLoss, SHORT);
        }
        cluster.wait_for_writes();
        cluster.verify_replicas();
    });
}

#[test]
fn service_continues_without_controller_and_stops_without_two_zones() {
    run_script(|cluster, owner| {
        cluster.inject_fault(CONTROLLER, Fault::Kill, FOREVER);
        cluster.inject_fault(A, Fault::Kill, FOREVER);
        cluster.run_for(5 * SECOND);
        cluster.wait_for_writes();
        assert!(cluster.can_serve_read(owner, SLOT));

        cluster.inject_fault(B, Fault::Kill, FOREVER);
        cluster.run_for(SECOND);
        assert!(!cluster.execute_write(owner, SLOT) && !cluster.can_serve_read(owner, SLOT));
    });
}

#[test]
fn every_disk_can_be_replaced_in_turn() {
    run_script(|cluster, _| {
        let get_replicas =
            |cluster: &Simulation| cluster.topology().slots.get(SLOT).unwrap().replicas;
        for (host, old_node) in REPLICAS.into_iter().zip(get_replicas(cluster)) {
            cluster.inject_fault(host, Fault::EmptyDisk, SHORT);
            assert!(
                cluster.run_until(FOREVER, |cluster| !get_replicas(cluster).contains(&old_node))
            );
            cluster.wait_for_writes();
        }
        cluster.verify_replicas();
    });
}

/// Reassigns the slot until another host has it, and returns that host.
fn reassign_slot(cluster: &mut Simulation, owner: HostId) -> HostId {
    while cluster.find_owner(SLOT) == Some(owner) {
        cluster.inject_fault(CONTROLLER, Fault::FalseSuspicion, Duration::ZERO);
    }
    cluster.find_owner(SLOT).unwrap()
}

/// The old owner holds its lease from A and B, which both restart and forget the grant.
#[test]
fn claimant_waits_for_lease_that_restarted_replica_forgot() {
    run_script(|cluster, owner| {
        block_links(cluster, &[owner], &[C], FOREVER);
        block_links(cluster, &[C, CONTROLLER], &[owner], FOREVER);
        cluster.run_for(SECOND);
        block_links(cluster, &[owner], &[A, B], FOREVER);
        cluster.inject_fault(A, Fault::Kill, SHORT);
        cluster.inject_fault(B, Fault::Kill, SHORT);
        let claimant = reassign_slot(cluster, owner);
        assert!(cluster.can_serve_read(owner, SLOT));
        assert!(
            cluster.run_until(TAKEOVER_TIMEOUT, |cluster| cluster.can_serve_read(claimant, SLOT))
        );
        assert!(!cluster.can_serve_read(owner, SLOT));
    });
}

/// A and B fence the old owner, which still reaches C. A rollback of A must not give the old
/// owner a quorum again.
#[test]
fn rollback_does_not_revoke_fence() {
    run_script(|cluster, owner| {
        cluster.inject_fault(A, Fault::DiskCopy, Duration::ZERO);
        block_links(cluster, &[B, CONTROLLER], &[owner], FOREVER);
        block_links(cluster, &[owner], &[A], SECOND + 2 * SHORT);
        // Closes the old owner's connections, so that A cannot tell it of the fence.
        cluster.inject_fault(A, Fault::Disconnection, Duration::ZERO);
        cluster.run_for(SHORT);
        let claimant = reassign_slot(cluster, owner);
        block_links(cluster, &[claimant], &[C], FOREVER);
        block_links(cluster, &[claimant], &[CONTROLLER], FOREVER);
        cluster.run_for(SECOND - SHORT);
        assert!(cluster.can_serve_read(claimant, SLOT));

        block_links(cluster, &[claimant], &[A], FOREVER);
        cluster.inject_fault(A, Fault::Rollback, SHORT);
        cluster.run_for(SECOND / 2);
        let is_executed = cluster.execute_write(owner, SLOT);
        cluster.run_for(SHORT);
        assert!(!is_executed);
    });
}

#[test]
fn plain_restart_during_disk_stall_does_not_block_takeover() {
    run_script(|cluster, owner| {
        cluster.inject_fault(C, Fault::DiskStall, FOREVER);
        cluster.inject_fault(owner, Fault::Kill, SHORT);
        cluster.inject_fault(A, Fault::Kill, SHORT);
        assert!(cluster.wait_for_writes() < TAKEOVER_TIMEOUT);
    });
}

/// Leaves B with a gap that it cannot copy for `gap_duration`, and C down for `down_duration`.
/// Returns the LSN of a record that A and B have then committed.
fn commit_with_witness(
    cluster: &mut Simulation,
    owner: HostId,
    gap_duration: Duration,
    down_duration: Duration,
    fault: Fault,
) -> Lsn {
    cluster.inject_fault(B, Fault::PeerPartition, gap_duration);
    cluster.inject_fault(B, Fault::Kill, SECOND);
    let last_complete_lsn = get_last_lsn(cluster, A);
    (0..5).for_each(|_| _ = execute_write(cluster, owner));
    cluster.run_for(2 * SECOND);
    cluster.inject_fault(C, fault, down_duration);
    let lsn = execute_write(cluster, owner);
    assert!(cluster.run_until(SECOND, |cluster| cluster.get_commit_lsn(SLOT) == lsn));
    assert_eq!(get_last_lsn(cluster, B), last_complete_lsn);
    lsn
}

#[test]
fn lagging_replica_commits_writes_and_takeovers_as_a_witness() {
    run_script(|cluster, owner| {
        let lsn = commit_with_witness(cluster, owner, 30 * SECOND, 30 * SECOND, Fault::PowerLoss);
        assert_eq!(execute_write(cluster, owner), cluster.get_commit_lsn(SLOT));
        cluster.run_for(3 * SECOND);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.wait_for_writes();
        assert!(get_last_lsn(cluster, B) < lsn);

        cluster.run_for(30 * SECOND);
        cluster.verify_replicas();
        assert!(
            !cluster.get_disk(B).list_files().iter().any(|(name, _)| name.starts_with("witness-"))
        );
    });
}

#[test]
fn witness_gets_a_new_partner_while_its_owner_serves() {
    run_script(|cluster, owner| {
        let lsn = commit_with_witness(cluster, owner, FOREVER, 2 * SECOND, Fault::Kill);
        block_links(cluster, &[owner], &[A], FOREVER);
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, |cluster| get_last_lsn(cluster, C) == lsn));
        cluster.run_for(SHORT * 5);
        let lsn = execute_write(cluster, owner);
        assert!(cluster.run_until(SECOND, |cluster| cluster.get_commit_lsn(SLOT) == lsn));
    });
}

/// B is A's witness while C is down. Then C returns and catches up, while B goes on lagging.
fn run_script_after_witness(script: impl Fn(&mut Simulation, HostId)) {
    for loses_sessions in [false, true] {
        run_script(|cluster, owner| {
            let lsn =
                commit_with_witness(cluster, owner, 60 * SECOND, 5 * SECOND, Fault::PowerLoss);
            if loses_sessions {
                cluster.inject_fault(owner, Fault::Kill, FOREVER);
                cluster.inject_fault(B, Fault::Kill, SHORT);
            }
            cluster.run_for(12 * SECOND);
            cluster.wait_for_writes();
            cluster.run_for(2 * SECOND);
            script(cluster, cluster.find_owner(SLOT).unwrap());
            assert!(get_last_lsn(cluster, B) < lsn);
        });
    }
}

#[test]
fn claim_needs_no_earlier_partner_once_the_other_peer_has_caught_up() {
    run_script_after_witness(|cluster, owner| {
        let lsn = cluster.get_commit_lsn(SLOT);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        cluster.inject_fault(A, Fault::PowerLoss, FOREVER);
        // B reaches no peer here, so it could not copy the start of an epoch that times out.
        assert!(
            cluster.run_until(TAKEOVER_TIMEOUT, |cluster| get_epoch_start_lsn(cluster, C) > lsn)
        );
    });
}

#[test]
fn witness_of_each_peer_in_turn_commits_a_takeover() {
    run_script_after_witness(|cluster, owner| {
        cluster.inject_fault(A, Fault::PowerLoss, FOREVER);
        cluster.wait_for_writes();
        cluster.run_for(3 * SECOND);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        cluster.wait_for_writes();
    });
}

#[test]
fn witnessed_record_survives_the_loss_of_the_partner_and_a_restart() {
    run_script(|cluster, owner| {
        let lsn = commit_with_witness(cluster, owner, 8 * SECOND, 2 * SECOND, Fault::PowerLoss);
        cluster.inject_fault(A, Fault::PowerLoss, FOREVER);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        cluster.trust_disk(B);
        cluster.trust_disk(C);
        cluster.inject_fault(B, Fault::PowerLoss, SECOND);
        cluster.run_for(5 * SECOND);
        assert!(get_last_lsn(cluster, C) < lsn);
        cluster.wait_for_writes();
        assert_eq!(get_epoch_start_lsn(cluster, C), lsn + 1);
    });
}

#[test]
fn witnessed_record_survives_the_loss_of_the_partner_and_a_restart_of_the_process() {
    run_script(|cluster, owner| {
        let lsn = commit_with_witness(cluster, owner, 8 * SECOND, 2 * SECOND, Fault::Kill);
        cluster.inject_fault(A, Fault::PowerLoss, FOREVER);
        cluster.inject_fault(owner, Fault::PowerLoss, FOREVER);
        cluster.inject_fault(B, Fault::Kill, SECOND);
        cluster.run_for(5 * SECOND);
        assert!(get_last_lsn(cluster, C) < lsn);
        cluster.wait_for_writes();
        assert_eq!(get_epoch_start_lsn(cluster, C), lsn + 1);
    });
}

#[test]
fn witness_keeps_the_record_that_a_claimant_adopted() {
    run_script(|cluster, owner| {
        cluster.inject_fault(B, Fault::Pause, 2 * SECOND);
        cluster.inject_fault(B, Fault::Disconnection, SHORT);
        block_links(cluster, &[owner], &[B], FOREVER);
        (0..5).for_each(|_| _ = execute_write(cluster, owner));
        cluster.run_for(3 * SECOND);
        cluster.inject_fault(B, Fault::PeerPartition, 5 * SECOND);
        cluster.inject_fault(C, Fault::PowerLoss, FOREVER);
        let lsn = execute_write(cluster, owner);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        // Only A has the record, so it must not commit until B can copy it.
        cluster.run_for(4 * SECOND);
        assert_eq!(cluster.get_commit_lsn(SLOT), lsn - 1);
        cluster.wait_for_writes();
    });
}

/// No replica is recorded as down, and no compute node reaches all three.
#[test]
fn takeover_after_plain_restart_needs_no_third_promise() {
    run_script(|cluster, owner| {
        let lsn = execute_write(cluster, owner);
        let [first, second] =
            Vec::from_iter(COMPUTE_HOSTS.into_iter().filter(|&host| host != owner))
                .try_into()
                .unwrap();
        block_links(cluster, &[first], &[A], FOREVER);
        block_links(cluster, &[second], &[B], FOREVER);
        cluster.inject_fault(C, Fault::Kill, SHORT);
        cluster.inject_fault(owner, Fault::Kill, FOREVER);
        cluster.wait_for_writes();
        assert_eq!(get_epoch_start_lsn(cluster, C), lsn + 1);
    });
}

#[test]
fn owner_claims_reserved_epochs_until_the_controller_returns() {
    run_script(|cluster, owner| {
        let get_epoch =
            |cluster: &Simulation| cluster.topology().slots.get(SLOT).unwrap().assigned_owner.epoch;
        let (old_epoch, count) =
            (get_epoch(cluster), cluster.topology().get_reserved_epoch_count());
        cluster.inject_fault(CONTROLLER, Fault::Kill, (count + 3) * SECOND);
        for _ in 0..count {
            cluster.inject_fault(owner, Fault::Withdrawal, Duration::ZERO);
            cluster.run_for(SECOND);
            assert!(cluster.can_serve_read(owner, SLOT));
            cluster.execute_write(owner, SLOT);
        }
        cluster.run_for(TAKEOVER_TIMEOUT);
        assert!(cluster.can_serve_read(owner, SLOT) && get_epoch(cluster).0 > old_epoch.0 + count);
    });
}

#[test]
fn owner_serves_after_more_withdrawals_than_reserved_epochs() {
    run_script(|cluster, owner| {
        cluster.inject_fault(CONTROLLER, Fault::Kill, FOREVER);
        for _ in 0..=cluster.topology().get_reserved_epoch_count() {
            cluster.inject_fault(owner, Fault::Withdrawal, Duration::ZERO);
            cluster.run_for(SECOND);
        }
        let outcome = cluster.can_serve_read(owner, SLOT).then_some(());
        tercet_testkit::expect_known_failure(outcome.ok_or("the slot is not served".into()));
    });
}

/// The owner may count the learner only once the controller has recorded the switch.
#[test]
fn owner_without_controllers_survives_the_loss_of_a_replica_after_a_switch() {
    run_script(|cluster, owner| {
        cluster.inject_fault(A, Fault::EmptyDisk, SHORT);
        assert!(cluster.run_until(TAKEOVER_TIMEOUT, |cluster| {
            let placement = cluster.topology().slots.get(SLOT).unwrap();
            let epoch = cluster.get_durable_log(B, SLOT).unwrap().promised_epoch;
            placement.replica_change.is_some_and(|change| change.is_switching)
                && epoch == placement.assigned_owner.epoch
        }));
        cluster.inject_fault(CONTROLLER, Fault::Kill, FOREVER);
        cluster.run_for(SECOND);
        assert!(cluster.can_serve_read(owner, SLOT));
        cluster.inject_fault(C, Fault::Kill, FOREVER);
        cluster.run_for(TAKEOVER_TIMEOUT);
        let outcome = cluster.can_serve_read(owner, SLOT).then_some(());
        tercet_testkit::expect_known_failure(outcome.ok_or("the slot is not served".into()));
    });
}
