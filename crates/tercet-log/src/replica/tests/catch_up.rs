//! Gap filling, snapshots, learners and repair.

use super::*;

impl Harness {
    pub(super) fn receive_records(
        &mut self,
        request: &ReadRequest,
        starts: &[(u32, Lsn)],
        lsns: impl IntoIterator<Item = Lsn>,
    ) {
        let records = Vec::from_iter(lsns.into_iter().map(|lsn| build_record(starts, lsn)));
        self.replica.handle_copy_records(request.request_id, &records);
    }

    fn end_request(&mut self, request: &ReadRequest, item: ReadItem) {
        self.replica.handle_copy_item(request.request_id, item, self.now);
        self.replica.handle_copy_end(request.request_id, Vec::new(), self.now);
    }

    fn receive_snapshot(&mut self, request: &ReadRequest, starts: &[(u32, Lsn)], lsn: Lsn) {
        assert!(matches!(request.operation, ReadOperation::Scan { .. }), "{request:?}");
        let snapshot = SnapshotEnd { slot: SLOT, lsn, history: build_history(starts) };
        self.replica.handle_copy_end(request.request_id, vec![snapshot], self.now);
    }

    fn wait_for_request(&mut self) -> ReadRequest {
        self.advance_ms(250);
        let mut requests = self.replica.poll_copy_requests(self.now);
        assert_eq!(requests.len(), 1, "{requests:?}");
        requests.remove(0)
    }

    fn wait_for_snapshot_request(&mut self) -> ReadRequest {
        let request = self.wait_for_request();
        self.end_request(&request, ReadItem::Failed { slot: SLOT, error: ReadError::TooOld });
        self.wait_for_request()
    }
}

#[test]
fn short_gap_does_not_wait_for_hung_peer() {
    let (mut harness, _) = Harness::with_records(2);
    let claimant = harness.connect(&[(1, 1), (2, 5)]);
    harness.attach(claimant, 5);
    harness.append(claimant, 5..=6);
    assert_eq!(harness.sync().acknowledgements, []);

    let requests = harness.replica.poll_copy_requests(harness.now);
    assert_eq!(requests.iter().map(|request| request.storage_node).collect::<Vec<_>>(), PEERS);
    harness.receive_records(&requests[1], &[(1, 1)], 3..=4);
    assert_eq!(harness.sync().acknowledgements, [(2, 6)]);
    assert_eq!(harness.replica.get_status().held_bytes, 0);
}

#[test]
fn ignores_divergent_records_of_peer() {
    let (mut harness, _) = Harness::with_records(2);
    let claimant = harness.connect(&[(1, 1), (2, 4), (3, 7)]);
    harness.attach(claimant, 7);
    let requests = harness.replica.poll_copy_requests(harness.now);
    harness.receive_records(&requests[0], &[(1, 1)], 3..=6);
    harness.sync();
    assert_eq!(harness.durable.last_lsn, 3);
}

#[test]
fn fence_stops_copy_for_previous_owner() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 5);
    let requests = harness.replica.poll_copy_requests(harness.now);
    let claimant = harness.connect(&[(2, 1)]);
    harness.request_promise(claimant);
    harness.receive_records(&requests[0], owner.starts, 3..=4);
    assert_eq!(harness.sync().acknowledgements, []);
    assert_eq!(harness.durable.last_lsn, 2);
}

#[test]
fn timeout_moves_long_gap_to_other_peer() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 500);
    let first = harness.wait_for_request();
    harness.replica.handle_copy_end(first.request_id, Vec::new(), harness.now);
    assert_eq!(harness.sync().acknowledgements, []);

    let second = harness.wait_for_request();
    assert_ne!(first.storage_node, second.storage_node);
    harness.receive_records(&second, owner.starts, 3..500);
    assert_eq!(harness.sync().acknowledgements, [(1, 499)]);
}

#[test]
fn keeps_old_state_until_snapshot_is_complete() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 500);
    let interrupted = harness.wait_for_snapshot_request();
    harness.append(owner, 500..=503);
    harness.replica.handle_copy_end(interrupted.request_id, Vec::new(), harness.now);
    harness.sync();
    assert_eq!(harness.durable.last_lsn, 2);

    let request = harness.wait_for_request();
    harness.receive_snapshot(&request, owner.starts, 501);
    assert_eq!(harness.admit_read(None, 400), Err(ReadError::Behind { commit_lsn: 0 }));
    assert_eq!(harness.sync().acknowledgements, [(1, 503)]);
    assert_eq!(harness.admit_read(None, 400), Ok(501));
}

#[test]
fn snapshot_of_later_epoch_is_not_acknowledged_to_deposed_owner() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 500);
    harness.append(owner, 500..=503);
    let request = harness.wait_for_snapshot_request();
    harness.receive_snapshot(&request, &[(1, 1), (2, 501)], 502);
    assert_eq!(harness.sync().acknowledgements, []);

    harness.attach(owner, 500);
    assert_eq!(harness.sync().rejections, [(owner.connection, make_stale_epoch(2))]);
}

#[test]
fn held_records_are_bounded() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.replica.limits.max_held_bytes = 1000;
    harness.attach(owner, 500);
    harness.append(owner, 500..600);
    assert_eq!(harness.sync().rejections, [(owner.connection, RejectionReason::Unavailable)]);
    assert_eq!(harness.replica.get_status().held_bytes, 0);
}

#[test]
fn repair_never_removes_acknowledged_record() {
    let (mut harness, owner) = Harness::with_records(5);
    harness.replica.handle_corrupt_slot(SLOT);
    let request = harness.wait_for_request();
    harness.receive_snapshot(&request, owner.starts, 4);
    harness.sync();
    assert_eq!((harness.durable.last_lsn, harness.replica.counters().repaired_slots), (5, 0));

    let request = harness.wait_for_request();
    harness.append(owner, [6]);
    harness.receive_snapshot(&request, owner.starts, 5);
    assert_eq!(harness.sync().acknowledgements, [(1, 6)]);
    assert_eq!(harness.replica.counters().repaired_slots, 1);
}

#[test]
fn learner_copies_committed_records_and_does_not_vote() {
    let (mut harness, owner) = Harness::with_records(4);
    harness.commit(owner, 2);
    harness.hosting.role = ReplicaRole::Learner;
    harness.publish_topology(&[]);
    harness.fence(owner);
    assert_eq!(harness.sync().promises, []);

    let request = harness.wait_for_request();
    let expected = ReadOperation::ReadLog { starts: vec![(SLOT, 3)], committed_only: true };
    assert_eq!(request.operation, expected);
    harness.receive_records(&request, &[(1, 1), (2, 3)], 3..=6);
    assert_eq!(harness.replica.get_status().ready_learner_slots, []);
    harness.end_request(&request, ReadItem::LogEnd { slot: SLOT, commit_lsn: 6 });
    assert_eq!(harness.replica.get_status().ready_learner_slots, []);
    harness.sync();
    assert_eq!(harness.replica.get_status().ready_learner_slots, [RANGE]);
}

#[test]
fn former_member_keeps_its_departure_marker_until_it_is_a_ready_learner() {
    let (mut harness, owner) = Harness::with_records(4);
    harness.commit(owner, 2);
    harness.hosting.role = ReplicaRole::Learner;
    harness.publish_topology(&[]);
    harness.sync();
    let request = harness.wait_for_request();
    harness.receive_records(&request, &[(1, 1), (2, 3)], 3..=6);
    harness.start_batch();
    harness.end_request(&request, ReadItem::LogEnd { slot: SLOT, commit_lsn: 6 });
    harness.end_batch();
    assert_eq!(harness.durable.promised_incarnation, Incarnation::DEPARTED);
    assert_eq!(harness.replica.get_status().ready_learner_slots, []);
    harness.sync();
    assert_eq!(harness.durable.promised_incarnation, Incarnation::NONE);
    assert_eq!(harness.replica.get_status().ready_learner_slots, [RANGE]);

    // A switch can still follow that report after the copy is cancelled.
    harness.replica.handle_topology(&[], Vec::new(), harness.now);
    harness.sync();
    assert_eq!(harness.durable.promised_incarnation, Incarnation::NONE);
}

/// Otherwise two equally lagging replicas exchange snapshots forever.
#[test]
fn snapshot_for_gap_must_be_newer_than_log() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 500);
    let ReadOperation::Scan { targets, .. } = harness.wait_for_snapshot_request().operation else {
        panic!("expected a Scan");
    };
    assert_eq!(targets[0].min_lsn, 3);
}

#[test]
fn corrupt_slot_closes_gap_before_repair() {
    let (mut harness, _) = Harness::with_records(2);
    harness.replica.handle_corrupt_slot(SLOT);
    let claimant = harness.connect(&[(1, 1), (2, 5)]);
    harness.attach(claimant, 5);
    harness.append(claimant, [5]);
    let request = harness.replica.poll_copy_requests(harness.now).remove(0);
    harness.receive_records(&request, claimant.starts, 3..=4);
    assert_eq!(harness.sync().acknowledgements, [(2, 5)]);
}

#[test]
fn copy_continues_when_committed_records_exceed_the_held_limit() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.replica.limits.max_held_bytes = 1000;
    harness.attach(owner, 500);
    let request = harness.wait_for_request();
    for lsn in 500..600 {
        harness.commit(owner, lsn - 2);
        harness.append(owner, [lsn]);
        assert!(harness.replica.get_status().held_bytes <= 250);
    }
    assert_eq!(harness.sync(), Replies::default());

    // The last two records are uncommitted, so the peer need not have them.
    harness.receive_records(&request, owner.starts, 3..598);
    assert_eq!(harness.sync().acknowledgements, [(1, 599)]);
    assert_eq!(harness.replica.get_status().held_bytes, 0);
}

#[test]
fn copy_is_urgent_while_a_record_stays_uncommitted_or_a_peer_is_down() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.attach(owner, 500);
    let id = harness.wait_for_request().request_id;
    let poll_urgency = |harness: &mut Harness| {
        harness.advance_ms(150);
        harness.replica.poll_copy_urgency(id, harness.now)
    };
    for lsn in 500..503 {
        harness.commit(owner, lsn - 1);
        harness.append(owner, [lsn]);
        assert!(!poll_urgency(&mut harness));
    }
    assert!(poll_urgency(&mut harness));
    harness.commit(owner, 502);
    assert!(!poll_urgency(&mut harness));
    harness.publish_topology(&PEERS[1..]);
    assert!(poll_urgency(&mut harness));
}

#[test]
fn witness_copies_the_adopted_records_before_it_acknowledges() {
    let (mut harness, _) = Harness::with_records(2);
    let claimant = harness.connect(&[(1, 1), (2, 500)]);
    harness.attach(claimant, 500);
    harness.append(claimant, [500]);
    harness.wait_for_request();
    let request =
        WitnessRequest { slot: SLOT, epoch: Epoch(2), partner: PEERS[1], commit_lsn: 497 };
    harness.send(claimant, WriterMessage::Witness(vec![request]));
    assert_eq!(harness.sync().witnessed_lsns, [0u64; 0]);

    let request = harness.wait_for_request();
    let expected = ReadOperation::ReadLog { starts: vec![(SLOT, 498)], committed_only: false };
    assert_eq!((request.storage_node, &request.operation), (PEERS[1], &expected));
    harness.receive_records(&request, claimant.starts, 498..=500);
    harness.end_request(&request, ReadItem::LogEnd { slot: SLOT, commit_lsn: 497 });
    assert_eq!(harness.sync(), Replies { witnessed_lsns: vec![500], ..Replies::default() });
    assert_eq!((harness.durable.last_lsn, &harness.witness_log_lsns), (2, &vec![498, 499, 500]));
    assert_eq!(
        harness.replica.admit_log_read(SLOT, Lsn::MAX),
        Err(RejectionReason::Unavailable.into())
    );
    assert!(harness.replica.admit_log_read(SLOT, 2).is_ok());
}

#[test]
fn slow_snapshot_does_not_hold_back_the_slots_beside_it() {
    let (range, role, peers) = (SlotRange::new(0, 3), ReplicaRole::Learner, vec![PEERS[0]]);
    let hosting = Hosting { range, role, peers, epoch: Epoch(1), incarnation: Incarnation(1) };
    let mut replica =
        Replica::new(NODE, ReplicaLimits::default(), BootHistory::default(), [], Time(0));
    replica.handle_topology(&[hosting], Vec::new(), Time(0));
    let list_snapshot_slots = |request: &ReadRequest| match &request.operation {
        ReadOperation::Scan { targets, .. } => {
            Vec::from_iter(targets.iter().map(|target| target.slot))
        }
        operation => panic!("unexpected {operation:?}"),
    };
    let id = replica.poll_copy_requests(Time(0))[0].request_id;
    for slot in range.iter() {
        replica.handle_copy_item(id, ReadItem::Failed { slot, error: ReadError::TooOld }, Time(0));
    }
    replica.handle_copy_end(id, Vec::new(), Time(0));

    let now = Time(0) + Duration::from_millis(10);
    let id = replica.poll_copy_requests(now)[0].request_id;
    assert!(replica.handle_slow_snapshot(id, Some(0)));
    let snapshot = SnapshotEnd { slot: 0, lsn: 9, history: build_history(&[(1, 1)]) };
    replica.handle_copy_end(id, vec![snapshot], now);
    let requests = replica.poll_copy_requests(now + Duration::from_millis(10));
    assert_eq!(
        Vec::from_iter(requests[1..].iter().map(list_snapshot_slots)),
        [vec![2, 3], vec![1]]
    );
    assert!(!replica.handle_slow_snapshot(requests[2].request_id, None));
}

#[test]
fn snapshots_are_requested_in_parallel_and_sized_by_earlier_answers() {
    let (range, role, peers) = (SlotRange::new(0, 999), ReplicaRole::Learner, PEERS.to_vec());
    let hosting = Hosting { range, role, peers, epoch: Epoch(1), incarnation: Incarnation(1) };
    let mut replica =
        Replica::new(NODE, ReplicaLimits::default(), BootHistory::default(), [], Time(0));
    replica.set_snapshot_blocks(true);
    replica.handle_topology(&[hosting], Vec::new(), Time(0));
    let id = replica.poll_copy_requests(Time(0))[0].request_id;
    for slot in range.iter() {
        replica.handle_copy_item(id, ReadItem::Failed { slot, error: ReadError::TooOld }, Time(0));
    }
    replica.handle_copy_end(id, Vec::new(), Time(0));

    let now = Time(0) + Duration::from_millis(10);
    let poll_snapshot_requests = |replica: &mut Replica| {
        let requests = replica.poll_copy_requests(now).into_iter();
        Vec::from_iter(requests.filter_map(|request| match request.operation {
            ReadOperation::ReadSnapshots { targets } => {
                Some((request.request_id, request.storage_node, targets))
            }
            _ => None,
        }))
    };
    let mut requests = poll_snapshot_requests(&mut replica);
    let sizes = requests.iter().map(|(_, peer, targets)| (*peer, targets.len()));
    assert_eq!(Vec::from_iter(sizes), PEERS.map(|peer| [(peer, 8); 4]).concat());
    for (slot_bytes, expected_count) in [(1, 64), (16 << 20, 4), (1 << 30, 1), (1, 8)] {
        let (id, _, targets) = requests.pop().unwrap();
        let build_end = |target: &crate::message::ReadTarget| SnapshotEnd {
            slot: target.slot,
            lsn: 9,
            history: build_history(&[(1, 1)]),
        };
        replica.record_snapshot_bytes(
            targets.len(),
            slot_bytes * targets.len() as u64,
            Duration::ZERO,
        );
        replica.handle_copy_end(id, targets.iter().map(build_end).collect(), now);
        requests = poll_snapshot_requests(&mut replica);
        assert_eq!(
            Vec::from_iter(requests.iter().map(|request| request.2.len())),
            [expected_count]
        );
    }
}

#[test]
fn records_are_requested_from_other_peer_when_no_snapshot_arrives() {
    for earlier_failure_count in 0..4 {
        let (mut harness, _) = Harness::with_records(2);
        let claimant = harness.connect(&[(1, 1), (2, 5000)]);
        harness.attach(claimant, 5000);
        let mut fail_request = |error| {
            let request = harness.wait_for_request();
            harness.end_request(&request, ReadItem::Failed { slot: SLOT, error });
            request
        };
        (0..earlier_failure_count).for_each(|_| drop(fail_request(ReadError::Unreadable)));
        let too_old_peer = fail_request(ReadError::TooOld).storage_node;
        let retry =
            std::iter::repeat_with(|| fail_request(ReadError::Unreadable)).find(|request| {
                matches!(
                    request.operation,
                    ReadOperation::ReadLog { .. } | ReadOperation::ReadLogAndWitnessLog { .. }
                )
            });
        assert_ne!(retry.unwrap().storage_node, too_old_peer, "{earlier_failure_count}");
    }
}

#[test]
fn former_member_votes_at_once_only_if_it_returns_as_a_learner() {
    for is_learner in [true, false] {
        let (mut harness, _) = Harness::with_records(4);
        harness.replica.handle_topology(&[], Vec::new(), harness.now);
        harness.learner_epochs = vec![(RANGE, Epoch(1))];
        if is_learner {
            harness.hosting.role = ReplicaRole::Learner;
            harness.publish_topology(&[]);
        }
        harness.hosting.role = ReplicaRole::Member;
        harness.publish_topology(&[]);
        assert_eq!(harness.replica.get_status().stale_slot_count, u32::from(!is_learner));
        assert_eq!(harness.replica.get_boot_history().has_stale_slots(), !is_learner);
    }
}

/// A former member that is a ready learner, with a copy that ends in epoch 2.
fn build_returning_learner() -> Harness {
    let (mut harness, _) = Harness::with_records(4);
    harness.replica.handle_topology(&[], Vec::new(), harness.now);
    (harness.hosting.role, harness.learner_epochs) =
        (ReplicaRole::Learner, vec![(RANGE, Epoch(2))]);
    harness.publish_topology(&[]);
    harness.sync();
    let request = harness.wait_for_request();
    harness.receive_records(&request, &[(1, 1), (2, 3)], 1..=6);
    harness.end_request(&request, ReadItem::LogEnd { slot: SLOT, commit_lsn: 6 });
    harness.sync();
    assert_eq!(harness.replica.get_status().ready_learner_slots, [RANGE]);
    harness
}

#[test]
fn former_member_that_misses_its_switch_in_a_restart_is_stale_only_without_its_copy() {
    // A switch cannot have an epoch before that of the copy.
    for (is_cancelled, epoch, is_stale) in [(false, 3, false), (true, 3, true), (false, 1, true)] {
        let mut harness = build_returning_learner();
        if is_cancelled {
            harness.replica.handle_topology(&[], Vec::new(), harness.now);
            harness.sync();
        }
        harness.hosting.role = ReplicaRole::Member;
        (harness.hosting.epoch, harness.hosting.incarnation) = (Epoch(epoch), Incarnation(3));
        harness.restart(DiskMark::default());
        let status = harness.replica.get_status();
        assert_eq!(
            (status.stale_slot_count, status.unverified_slot_count),
            (u32::from(is_stale), u32::from(!is_stale)),
            "is_cancelled: {is_cancelled}, epoch: {epoch}"
        );
    }
}

/// Restarts the node with a matching mark, as a member of epoch 3.
fn restart_as_member(harness: &mut Harness) {
    let mut boots = harness.replica.get_boot_history();
    boots.start_boot(harness.wal_position, DiskMark::default());
    let recovered = [(SLOT, harness.durable.clone())];
    harness.replica = Replica::new(NODE, ReplicaLimits::default(), boots, recovered, harness.now);
    harness.replica.confirm_disk();
    harness.replica.record_matching_mark();
    harness.hosting.role = ReplicaRole::Member;
    (harness.hosting.epoch, harness.hosting.incarnation) = (Epoch(3), Incarnation(3));
    harness.publish_topology(&[]);
    harness.advance_ms(1000);
}

#[test]
fn former_member_with_a_copy_votes_only_if_the_topology_shows_its_return() {
    let other_range = SlotRange::new(SLOT + 1, SLOT + 1);
    // Without an entry since its last promise, this is the topology from before its departure.
    for (learner_epochs, expected) in [
        (vec![(RANGE, Epoch(1))], Trust::Verified),
        (vec![(RANGE, Epoch(0))], Trust::Stale),
        (vec![(other_range, Epoch(2))], Trust::Stale),
        (Vec::new(), Trust::Stale),
    ] {
        for restart_count in 0..3 {
            let mut harness = build_returning_learner();
            (harness.hosting.role, harness.learner_epochs) =
                (ReplicaRole::Member, learner_epochs.clone());
            (harness.hosting.epoch, harness.hosting.incarnation) = (Epoch(3), Incarnation(3));
            for _ in 0..restart_count {
                restart_as_member(&mut harness);
                harness.sync();
            }
            for down_nodes in [&[], &PEERS[..1]] {
                harness.publish_topology(down_nodes);
                let claimant = harness.connect(&[(3, 1)]);
                let trust = harness.request_promise(claimant).trust;
                assert_eq!(trust, expected, "{learner_epochs:?}, {restart_count} restarts");
            }
        }
    }
}

#[test]
fn former_member_with_a_copy_votes_without_a_record_before_the_upgrade_is_finalized() {
    let mut harness = build_returning_learner();
    (harness.learner_epochs, harness.has_all_learner_epochs) = (Vec::new(), false);
    restart_as_member(&mut harness);
    let claimant = harness.connect(&[(3, 1)]);
    assert_eq!(harness.request_promise(claimant).trust, Trust::Unverified);
    harness.publish_topology(&PEERS[..1]);
    assert_eq!(harness.request_promise(claimant).trust, Trust::Verified);
}
