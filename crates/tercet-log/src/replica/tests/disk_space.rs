use super::*;

fn create_exhausted_replica() -> (Harness, Owner) {
    let (mut harness, owner) = Harness::with_records(2);
    harness.commit(owner, 2);
    harness.replica.handle_disk_space(DiskSpace::Exhausted);
    harness.append(owner, [3, 4]);
    assert_eq!(harness.sync().rejections, [(owner.connection, RejectionReason::Unavailable)]);
    (harness, owner)
}

#[test]
fn exhausted_disk_accepts_the_records_that_did_not_commit_without_it_while_they_fit() {
    for (spare_bytes, expected_lsn) in [(1000, 4), (3 * Record::HEADER_LENGTH as u64, 3), (0, 2)] {
        let (mut harness, owner) = create_exhausted_replica();
        harness.replica.set_spare_bytes(spare_bytes);
        harness.attach(owner, 3);
        harness.append(owner, [3, 4]);
        harness.commit(owner, 2);
        harness.append(owner, [5]);
        assert_eq!(harness.sync().rejections.len(), 1);
        assert_eq!(harness.durable.last_lsn, expected_lsn);
    }
}

#[test]
fn exhausted_disk_copies_the_adopted_records_of_a_claim_that_waits() {
    let (mut harness, _) = create_exhausted_replica();
    let claimant = harness.connect(&[(1, 1), (2, 4)]);
    harness.attach(claimant, 4);
    harness.append(claimant, [4]);
    assert_eq!(harness.replica.poll_copy_requests(harness.now), []);
    harness.advance_ms(250);
    let id = harness.replica.poll_copy_requests(harness.now)[0].request_id;
    harness.replica.handle_copy_records(id, &[build_record(claimant.starts, 3)]);
    assert_eq!(harness.sync().acknowledgements, [(2, 4)]);
}

#[test]
fn exhausted_disk_asks_for_smaller_snapshots_at_intervals() {
    let (mut harness, owner) = create_exhausted_replica();
    harness.attach(owner, 5);
    harness.commit(owner, 4);
    harness.append(owner, [5]);
    for _ in 0..2 {
        let [request] = harness.replica.poll_copy_requests(harness.now).try_into().unwrap();
        assert!(harness.replica.is_copy_for_space(request.request_id));
        harness.replica.handle_copy_end(request.request_id, Vec::new(), harness.now);
        harness.advance_ms(500);
        assert_eq!(harness.replica.poll_copy_requests(harness.now), []);
        harness.advance_ms(500);
    }
}
