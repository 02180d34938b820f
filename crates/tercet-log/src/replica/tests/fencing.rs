//! Fences, attachments, truncation and commit LSNs.

use super::*;

#[test]
fn rejects_stale_epoch_after_power_loss() {
    let (mut harness, _) = Harness::with_records(2);
    let claimant = harness.connect(&[(1, 1), (2, 3)]);
    harness.request_promise(claimant);

    harness.restart(DiskMark::default());
    let owner = harness.connect(&[(1, 1)]);
    harness.attach(owner, 3);
    harness.append(owner, 3..=4);

    assert_eq!(harness.sync().rejections, [(owner.connection, make_stale_epoch(2))]);
    assert_eq!(harness.durable.last_lsn, 2);
    assert_eq!(harness.replica.counters().rejected_appends, 2);
    assert_eq!(harness.admit_read(Some(1), 1), Err(make_stale_epoch(2).into()));
}

#[test]
fn grants_epoch_to_one_incarnation() {
    let (mut harness, _) = Harness::with_records(1);
    let restarted = harness.connect_as(&[(1, 1)], Incarnation(77), DiskMark::default());
    harness.fence(restarted);
    assert_eq!(harness.sync().rejections, [(restarted.connection, make_stale_epoch(1))]);
}

/// The third replica sees no `Fence`, and must still refuse the old owner.
#[test]
fn attachment_implies_fence() {
    let (mut harness, owner) = Harness::with_records(2);
    let claimant = harness.connect(&[(1, 1), (2, 3)]);
    harness.attach(claimant, 3);
    harness.append(owner, [3]);
    assert_eq!(harness.sync().rejections, [(owner.connection, make_stale_epoch(2))]);
    assert_eq!((harness.durable.promised_epoch, harness.durable.last_lsn), (Epoch(2), 2));
}

#[test]
fn promise_waits_for_fence_and_buffered_appends() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.append(owner, [3]);
    harness.start_batch();
    harness.append(owner, [4]);
    let claimant = harness.connect(&[(1, 1), (2, 5)]);
    harness.fence(claimant);

    assert_eq!(harness.end_batch().promises, []);
    assert_eq!(harness.sync().promises[0].last_lsn, 4);
    assert_eq!(harness.durable.last_lsn, 4);
}

#[test]
fn acknowledges_only_durable_records() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.append(owner, [3]);
    harness.start_batch();
    harness.append(owner, [4]);
    assert_eq!(harness.end_batch().acknowledgements, [(1, 3)]);
    assert_eq!(harness.sync().acknowledgements, [(1, 4)]);
}

/// A promise that named epoch 2 would outrank a longer log that holds committed records.
#[test]
fn promise_omits_attached_history_without_records() {
    let (mut harness, _) = Harness::with_records(2);
    let second = harness.connect(&[(1, 1), (2, 9)]);
    harness.attach(second, 9);
    harness.append(second, [9]);
    harness.sync();

    let third = harness.connect(&[(3, 1)]);
    let promise = harness.request_promise(third);
    assert_eq!((promise.history, promise.last_lsn), (build_history(&[(1, 1)]), 2));
}

#[test]
fn truncates_at_divergence_point_and_not_at_commit_lsn() {
    let (mut harness, owner) = Harness::with_records(6);
    harness.commit(owner, 1);
    let claimant = harness.connect(&[(1, 1), (2, 4)]);
    harness.attach(claimant, 4);
    harness.sync();
    assert_eq!(harness.durable.last_lsn, 3);

    // Overwriting LSN 4 in place would have left LSNs 5 and 6 of epoch 1 after it.
    harness.append(claimant, [4]);
    assert_eq!(harness.sync().acknowledgements, [(2, 4)]);
    assert_eq!(harness.durable.history, build_history(claimant.starts));
}

#[test]
fn does_not_acknowledge_in_flight_divergent_records_to_new_owner() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.append(owner, 3..=5);
    harness.start_batch();
    let claimant = harness.connect(&[(1, 1), (2, 3)]);
    harness.attach(claimant, 3);
    harness.append(claimant, 3..=5);

    assert_eq!(harness.end_batch().acknowledgements, []);
    assert_eq!(harness.admit_read(Some(2), 4), Err(ReadError::Behind { commit_lsn: 2 }));
    assert_eq!(harness.sync().acknowledgements, [(2, 5)]);
    assert_eq!(harness.admit_read(Some(2), 4), Ok(4));
}

/// Copies of an older epoch's records must not count towards a commit (Raft's figure 8).
#[test]
fn acknowledges_nothing_before_epoch_start() {
    let (mut harness, _) = Harness::with_records(3);
    let claimant = harness.connect(&[(1, 1), (3, 4)]);
    harness.attach(claimant, 4);
    assert_eq!(harness.sync().acknowledgements, []);
}

#[test]
fn delayed_attachment_of_same_epoch_truncates_nothing() {
    let (mut harness, _) = Harness::with_records(5);
    let old_connection = harness.connect(&[(1, 1), (2, 4)]);
    let new_connection = harness.connect(&[(1, 1), (2, 4)]);
    harness.attach(new_connection, 4);
    harness.append(new_connection, 4..=8);
    harness.sync();

    harness.attach(old_connection, 4);
    harness.append(old_connection, [4]);
    let expected = [(new_connection.connection, RejectionReason::Unavailable)];
    assert_eq!(harness.sync().rejections, expected);
    assert_eq!(harness.durable.last_lsn, 8);
}

#[test]
fn commit_lsn_of_new_owner_never_covers_divergent_record() {
    let (mut harness, _) = Harness::with_records(5);
    let claimant = harness.connect(&[(1, 1), (2, 4)]);
    harness.request_promise(claimant);
    harness.commit(claimant, 5);
    assert_eq!(harness.admit_read(Some(2), 5), Err(ReadError::Behind { commit_lsn: 0 }));

    harness.attach(claimant, 6);
    harness.commit(claimant, 5);
    harness.sync();
    assert_eq!((harness.durable.commit_lsn, harness.durable.last_lsn), (3, 3));
}

#[test]
fn request_never_creates_log() {
    let (mut harness, owner) = Harness::with_records(2);
    harness.replica.handle_topology(&[], Vec::new(), harness.now);
    harness.fence(owner);
    harness.attach(owner, 1);
    harness.append(owner, [1]);

    let rejections = vec![(owner.connection, RejectionReason::Unavailable)];
    assert_eq!(harness.sync(), Replies { rejections, ..Default::default() });
    assert_eq!(harness.durable.last_lsn, 0);
    assert_eq!(harness.admit_read(None, 0), Err(RejectionReason::Unavailable.into()));
}

#[test]
fn drops_large_record_of_a_closed_connection() {
    let (mut harness, owner) = Harness::with_records(1);
    harness.replica.handle_large_record(owner.connection, build_record(owner.starts, 2)).unwrap();
    assert_eq!(harness.sync().acknowledgements, [(1, 2)]);
    harness.replica.handle_disconnect(owner.connection);
    harness.replica.handle_large_record(owner.connection, build_record(owner.starts, 3)).unwrap();
    harness.sync();
    assert_eq!(harness.durable.last_lsn, 2);
}

#[test]
fn refuses_malformed_messages() {
    let (mut harness, owner) = Harness::with_records(1);
    let attach = |starts, next_lsn| {
        WriterMessage::Attach(vec![Attachment {
            slot: SLOT,
            history: build_history(starts),
            next_lsn,
        }])
    };
    for message in [
        WriterMessage::Append { records: build_batch(owner.starts, [3]), commits: Vec::new() },
        attach(&[], 1),
        attach(&[(1, 1), (2, 5)], 4),
        attach(&[(1, 1)], Lsn::MAX),
        WriterMessage::Fence(vec![(SlotRange::ALL, Epoch(2)); 5]),
        WriterMessage::Append { records: RecordBatch(vec![1; 40].into()), commits: Vec::new() },
    ] {
        let result = harness.replica.handle_message(owner.connection, message.clone(), harness.now);
        assert!(result.is_err(), "{message:?}");
    }
    harness.sync();
    assert_eq!((harness.durable.promised_epoch, harness.durable.last_lsn), (Epoch(1), 1));
}

#[test]
fn exhausted_disk_accepts_only_epoch_starts_and_removals() {
    let (mut harness, _) = Harness::with_records(1);
    harness.replica.handle_disk_space(DiskSpace::Exhausted);
    assert_eq!(harness.replica.poll_message().unwrap().1, ReplicaMessage::DiskFull(true));

    let claimant = harness.connect(&[(1, 1), (2, 2)]);
    harness.attach(claimant, 2);
    harness.append(claimant, [2]);
    let header = *build_record(claimant.starts, 3).header();
    let removal = Record::new(RecordHeader { kind: RecordKind::Removal, ..header }, &[]);
    let records = RecordBatch::from_records([&removal]);
    harness.send(claimant, WriterMessage::Append { records, commits: Vec::new() });
    assert_eq!(harness.sync().acknowledgements, [(2, 3)]);

    harness.append(claimant, [4]);
    assert_eq!(harness.sync().rejections, [(claimant.connection, RejectionReason::Unavailable)]);
}
