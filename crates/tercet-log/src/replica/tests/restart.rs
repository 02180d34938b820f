//! Verification of a restarted disk (I9).

use super::*;

/// Returns a replica whose disk has lost LSNs 3 and 4, and the mark that their owner witnessed.
fn roll_back_disk() -> (Harness, DiskMark) {
    let (mut harness, owner) = Harness::with_records(2);
    let old_copy = (harness.durable.clone(), harness.wal_position);
    harness.append(owner, 3..=4);
    harness.sync();
    (harness.durable, harness.wal_position) = old_copy;
    let mark = harness.replica.mark();
    (harness, mark)
}

fn request_trust(harness: &mut Harness) -> Trust {
    let claimant = harness.connect(&[(2, 1)]);
    harness.request_promise(claimant).trust
}

#[test]
fn topology_restores_lost_promise() {
    let (mut harness, _) = Harness::with_records(2);
    (harness.hosting.epoch, harness.hosting.incarnation) = (Epoch(2), Incarnation(2));
    harness.restart(DiskMark::default());
    let owner = harness.connect(&[(1, 1)]);
    harness.attach(owner, 3);
    assert_eq!(harness.sync().rejections, [(owner.connection, make_stale_epoch(2))]);
}

#[test]
fn replica_is_unverified_until_it_holds_all_committed_records() {
    for (next_lsn, expected) in [(5, Trust::Unverified), (3, Trust::Verified)] {
        let (mut harness, _) = roll_back_disk();
        harness.restart(DiskMark::default());
        let owner = harness.connect(&[(1, 1)]);
        harness.attach(owner, next_lsn);
        harness.sync();
        assert_eq!(request_trust(&mut harness), expected, "next_lsn {next_lsn}");
    }
}

#[test]
fn plain_restart_votes_while_peer_is_down() {
    let (mut harness, _) = Harness::with_records(2);
    harness.restart(harness.replica.mark());
    harness.advance_ms(500);
    assert_eq!(request_trust(&mut harness), Trust::Unverified);
    harness.publish_topology(&PEERS[..1]);
    assert_eq!(request_trust(&mut harness), Trust::Unverified);
    harness.replica.confirm_disk();
    assert_eq!(request_trust(&mut harness), Trust::Verified);
}

#[test]
fn disk_behind_controller_mark_serves_nothing_even_while_peer_is_down() {
    let (mut harness, mark) = roll_back_disk();
    harness.restart(mark);
    // The verdict outlives its witness.
    harness.restart(DiskMark::default());
    harness.advance_ms(500);
    harness.publish_topology(&PEERS[..1]);

    let owner = harness.connect(&[(1, 1)]);
    assert_eq!(harness.renew_lease(owner).slots, []);
    assert_eq!(harness.admit_read(None, 0), Err(RejectionReason::Unavailable.into()));
    assert_eq!(request_trust(&mut harness), Trust::Stale);
}

#[test]
fn owner_mark_reveals_rollback_after_further_restarts() {
    let (mut harness, mark) = roll_back_disk();
    harness.restart(DiskMark::default());
    harness.wal_position += 100;
    harness.restart(DiskMark::default());
    harness.connect_as(&[(1, 1)], Incarnation(1), mark);
    assert_eq!(request_trust(&mut harness), Trust::Stale);
}

#[test]
fn rebuilt_slot_stays_rebuilt_after_restart() {
    let (mut harness, mark) = roll_back_disk();
    harness.restart(mark);
    let owner = harness.connect_as(&[(1, 1)], Incarnation(1), mark);
    harness.attach(owner, 5);
    let request = harness.replica.poll_copy_requests(harness.now).remove(0);
    harness.receive_records(&request, owner.starts, 3..=4);
    assert_eq!(harness.sync().acknowledgements, [(1, 4)]);

    harness.restart(mark);
    harness.connect_as(&[(1, 1)], Incarnation(1), mark);
    assert_eq!(request_trust(&mut harness), Trust::Unverified);
}

#[test]
fn mark_of_later_boot_withdraws_votes() {
    assert_mark_withdraws_votes(DiskMark { boot_count: 2, wal_position: 0 });
}

#[test]
fn later_mark_of_current_boot_withdraws_votes() {
    assert_mark_withdraws_votes(DiskMark { boot_count: 1, wal_position: u64::MAX });
}

fn assert_mark_withdraws_votes(witnessed_mark: DiskMark) {
    let (mut harness, owner) = Harness::with_records(2);
    let hello = Hello {
        compute_node: NodeId(9),
        incarnation: owner.incarnation,
        storage_node: NODE,
        witnessed_mark,
    };
    assert!(harness.replica.handle_hello(&hello).is_err());
    assert_eq!(request_trust(&mut harness), Trust::Stale);
}

#[test]
fn stale_replica_promises_its_log() {
    let (mut harness, mark) = roll_back_disk();
    harness.restart(mark);
    let claimant = harness.connect(&[(2, 1)]);
    let promise = harness.request_promise(claimant);
    assert_eq!((promise.trust, promise.last_lsn), (Trust::Stale, 2));
}

#[test]
fn only_stale_replica_discards_conflicting_committed_records() {
    for (lost_bytes, expected) in [(0, vec![]), (1, vec![(2, 1)])] {
        let (mut harness, owner) = Harness::with_records(2);
        harness.commit(owner, 2);
        harness.sync();
        harness
            .restart(DiskMark { boot_count: 1, wal_position: harness.wal_position + lost_bytes });
        let owner = harness.connect(&[(2, 1)]);
        harness.attach(owner, 1);
        harness.sync();
        harness.attach(owner, 1);
        harness.append(owner, [1]);
        assert_eq!(harness.sync().acknowledgements, expected);
    }
}
