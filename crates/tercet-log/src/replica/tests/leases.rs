//! Grants, barriers and releases.

use super::*;

impl Harness {
    fn send_lease_request(&mut self, owner: Owner, request: LeaseRequest) -> LeaseGrant {
        self.replica.handle_lease_request(owner.incarnation, &request, self.now, 0).unwrap()
    }

    pub(super) fn renew_lease(&mut self, owner: Owner) -> LeaseGrant {
        let slots = vec![(RANGE, owner.epoch())];
        self.send_lease_request(
            owner,
            LeaseRequest::Renew { request_id: 5, slots, last_grant_id: 0 },
        )
    }

    fn release_lease(&mut self, owner: Owner) {
        let slots = vec![(RANGE, owner.epoch())];
        self.send_lease_request(owner, LeaseRequest::Release { request_id: 6, slots });
    }

    fn request_barrier_ms(&mut self, starts: &'static [(u32, Lsn)]) -> u128 {
        let claimant = self.connect(starts);
        self.request_promise(claimant).lease_barrier.as_millis()
    }
}

#[test]
fn grant_excludes_slot_as_soon_as_it_is_fenced() {
    let (mut harness, owner) = Harness::with_records(1);
    let grant = harness.renew_lease(owner);
    assert_eq!((grant.request_id, grant.slots), (5, vec![(RANGE, Epoch(1))]));

    let claimant = harness.connect(&[(2, 1)]);
    harness.fence(claimant);
    let grant = harness.renew_lease(owner);
    assert_eq!((grant.slots, grant.fenced_slots), (vec![], vec![(RANGE, Epoch(1))]));
}

#[test]
fn grants_nothing_before_fence() {
    let (mut harness, _) = Harness::with_records(1);
    let claimant = harness.connect(&[(2, 1)]);
    let grant = harness.renew_lease(claimant);
    assert_eq!((grant.slots, grant.fenced_slots), (vec![], vec![]));
}

#[test]
fn third_owner_waits_for_lease_of_first() {
    let (mut harness, first) = Harness::with_records(1);
    harness.renew_lease(first);
    harness.advance_ms(100);
    assert_eq!(harness.request_barrier_ms(&[(2, 1)]), 150);

    let second = harness.connect(&[(2, 1)]);
    harness.renew_lease(second);
    harness.release_lease(second);
    harness.advance_ms(100);
    assert_eq!(harness.request_barrier_ms(&[(3, 1)]), 50);
}

#[test]
fn added_range_shares_deadline_only_while_it_is_requested() {
    for (last_range_count, expected_barrier_ms) in [(2, 250), (1, 150)] {
        let (mut harness, owner) = Harness::with_records(1);
        let other_range = SlotRange::new(SLOT + 1, SLOT + 1);
        harness.hosting.range = SlotRange::new(SLOT, SLOT + 1);
        harness.publish_topology(&[]);
        harness.send(owner, WriterMessage::Fence(vec![(other_range, owner.epoch())]));
        let ranges = [other_range, RANGE].map(|range| (range, owner.epoch()));
        for range_count in [1, 2, last_range_count] {
            harness.advance_ms(100);
            let slots = ranges[..range_count].to_vec();
            let request = LeaseRequest::Renew { request_id: 5, slots, last_grant_id: 0 };
            assert_eq!(harness.send_lease_request(owner, request).slots, ranges[..range_count]);
        }
        assert_eq!(harness.request_barrier_ms(&[(2, 1)]), expected_barrier_ms);
    }
}

#[test]
fn release_is_irrevocable() {
    let (mut harness, owner) = Harness::with_records(1);
    harness.renew_lease(owner);
    harness.release_lease(owner);
    assert_eq!(harness.renew_lease(owner).slots, []);
    assert_eq!(harness.request_barrier_ms(&[(2, 1)]), 0);
}

#[test]
fn delayed_release_keeps_lease_of_later_epoch() {
    let (mut harness, owner) = Harness::with_records(1);
    harness.renew_lease(owner);
    let same_process = harness.connect_as(&[(2, 1)], owner.incarnation, DiskMark::default());
    assert_eq!(harness.request_promise(same_process).lease_barrier, Duration::ZERO);
    harness.renew_lease(same_process);
    harness.release_lease(owner);
    assert_eq!(harness.request_barrier_ms(&[(3, 1)]), 250);
}

#[test]
fn restarted_replica_assumes_full_lease() {
    let (mut harness, _) = Harness::with_records(1);
    harness.restart(DiskMark::default());
    assert_eq!(harness.request_barrier_ms(&[(2, 1)]), 250);
}

#[test]
fn new_member_assumes_full_lease() {
    let mut harness = Harness::new();
    for role in [ReplicaRole::Learner, ReplicaRole::Member] {
        harness.advance_ms(1000);
        harness.hosting.role = role;
        harness.publish_topology(&[]);
    }
    assert_eq!(harness.request_barrier_ms(&[(2, 1)]), 250);
}

#[test]
fn release_notice_reaches_only_its_recipient() {
    let (mut harness, source) = Harness::with_records(1);
    let target = harness.connect(&[(1, 1), (2, 2)]);
    let notice = HandoffNotice { slots: RANGE, epoch: source.epoch(), kind: NoticeKind::Released };
    for recipient in [target.incarnation, Incarnation(99)] {
        harness.send(source, WriterMessage::Relay { recipient, notice });
    }
    assert_eq!(harness.sync().notices, [(target.connection, notice)]);
}
