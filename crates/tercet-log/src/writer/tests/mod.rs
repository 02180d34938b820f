mod flow_control;
mod pacing;
mod witnesses;

use std::iter::from_fn;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::message::{Attachment, Fragment, FragmentReceipt, Rejection, RejectionReason, Trust};
use crate::{EpochHistory, Lsn, RecordHeader};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const EPOCH: Epoch = Epoch(9);
const RELEASED_EPOCH: Epoch = Epoch(7);
const START: Time = Time(0);

fn claim_slots(learner: Option<NodeId>) -> Writer {
    let mut writer = Writer::default();
    [A, B, C].into_iter().for_each(|node| writer.handle_connected(node));
    let slots = SlotRange::new(0, 1);
    writer.claim(
        &Claim {
            slots,
            epoch: EPOCH,
            replicas: [A, B, C],
            learner,
            released_epoch: Some(RELEASED_EPOCH),
        },
        0,
    );
    writer
}

fn build_history(starts: &[(u32, Lsn)]) -> EpochHistory {
    let mut history = EpochHistory::default();
    for &(epoch, lsn) in starts {
        history.push(LogPosition { epoch: Epoch(epoch), lsn });
    }
    history
}

fn build_empty_promise(slot: Slot) -> Promise {
    let (history, partners, lease_barrier) = Default::default();
    let trust = Trust::Verified;
    Promise {
        slot,
        epoch: EPOCH,
        history,
        last_lsn: 0,
        commit_lsn: 0,
        partners,
        lease_barrier,
        trust,
    }
}

fn send_promise(writer: &mut Writer, node: NodeId, starts: &[(u32, Lsn)], last_lsn: Lsn, ms: u64) {
    let lease_barrier = Duration::from_millis(ms);
    let build_promise = |slot| Promise {
        history: build_history(starts),
        last_lsn,
        lease_barrier,
        ..build_empty_promise(slot)
    };
    let promises = [0, 1].map(build_promise).into();
    let mark = DiskMark::default();
    writer.handle_message(node, ReplicaMessage::Promised { promises, mark }, START);
}

/// Returns the commit LSN of slot 0 if it advanced.
fn send_acknowledgement(writer: &mut Writer, node: NodeId, lsn: Lsn) -> Option<Lsn> {
    let slots = vec![SlotProgress { slot: 0, epoch: EPOCH, lsn }];
    let mark = DiskMark::default();
    writer.events.clear();
    let message = ReplicaMessage::Acknowledged { slots, mark, processed_bytes: 0 };
    writer.handle_message(node, message, START);
    from_fn(|| writer.poll_event()).find_map(|event| match event {
        Event::Committed(progress) => Some(progress.lsn),
        _ => None,
    })
}

fn take_messages(writer: &mut Writer, node: NodeId) -> Vec<WriterMessage> {
    from_fn(|| writer.poll_message(node)).collect()
}

fn build_receipt(fragment: &Fragment) -> ReplicaMessage {
    let (slot, length) = (fragment.slot, fragment.bytes.len());
    let is_last = fragment.offset + length == fragment.record_length;
    ReplicaMessage::FragmentProcessed(FragmentReceipt { slot, length, is_last })
}

fn take_records(writer: &mut Writer, node: NodeId) -> Vec<Record> {
    let (mut results, mut fragments) = (Vec::new(), BTreeMap::<Slot, Vec<u8>>::new());
    while let Some(message) = writer.poll_message(node) {
        match message {
            WriterMessage::Append { records, .. } => {
                assert!(records.0.len() <= FRAGMENT_LENGTH);
                results.extend(records.decode());
            }
            WriterMessage::Fragment(fragment) => {
                let encoded = fragments.entry(fragment.slot).or_default();
                assert_eq!(encoded.len(), fragment.offset);
                encoded.extend_from_slice(&fragment.bytes);
                if encoded.len() == fragment.record_length {
                    results.push(Record::decode(&mut mem::take(encoded).into()));
                }
                writer.handle_message(node, build_receipt(&fragment), START);
            }
            other => panic!("unexpected {other:?}"),
        }
    }
    results.into_iter().map(Result::unwrap).collect()
}

fn start_serving() -> Writer {
    let mut writer = claim_slots(None);
    [A, B].into_iter().for_each(|node| send_promise(&mut writer, node, &[], 0, 0));
    for node in [A, B, C] {
        let slots = [0, 1].map(|slot| SlotProgress { slot, epoch: EPOCH, lsn: 1 }).into();
        writer.handle_acknowledgements(node, slots, START);
    }
    [A, B, C].into_iter().for_each(|node| drop(take_messages(&mut writer, node)));
    assert_eq!(writer.status(0), Some(SlotStatus::Available));
    writer
}

fn append_payload(writer: &mut Writer, slot: Slot, payload: &[u8]) -> Record {
    let record = writer.build_record(slot, RecordKind::Effects, payload).unwrap();
    writer.append(record.clone(), START);
    record
}

#[test]
fn adopts_highest_epoch_over_longest_log_without_third_replica() {
    let mut writer = claim_slots(None);
    send_promise(&mut writer, A, &[(1, 1), (2, 4)], 5, 0);
    send_promise(&mut writer, B, &[(1, 1)], 8, 0);
    let WriterMessage::Attach(attachments) = &take_messages(&mut writer, C)[1] else { panic!() };
    let history = build_history(&[(1, 1), (2, 4), (9, 6)]);
    assert_eq!(attachments[0], Attachment { slot: 0, history, next_lsn: 6 });
}

#[test]
fn long_history_is_pruned_without_the_third_replica() {
    let find_pruning_epochs = |length, commit_lsns: [Lsn; 2]| {
        let (mut writer, slots, epoch) = (Writer::default(), SlotRange::new(0, 0), Epoch(100));
        [A, B].into_iter().for_each(|node| writer.handle_connected(node));
        writer.claim(
            &Claim { slots, epoch, replicas: [A, B, C], learner: None, released_epoch: None },
            0,
        );
        let history = build_history(&Vec::from_iter((1..=length).zip(1..)));
        let promise = Promise { epoch, history, last_lsn: 99, ..build_empty_promise(0) };
        for (node, commit_lsn) in [A, B].into_iter().zip(commit_lsns) {
            writer.handle_promises(node, vec![Promise { commit_lsn, ..promise.clone() }], START);
        }
        [A, B].map(|node| {
            writer.handle_acknowledgements(
                node,
                vec![SlotProgress { slot: 0, epoch, lsn: 100 }],
                START,
            );
            take_messages(&mut writer, A).into_iter().find_map(|message| match message {
                WriterMessage::PruneHistory(ranges) => Some(ranges[0].1),
                _ => None,
            })
        })
    };
    assert_eq!(find_pruning_epochs(99, [99, 90]), [None, Some(Epoch(90))]);
    assert_eq!(find_pruning_epochs(99, [99, 0]), [None, None]);
    assert_eq!(find_pruning_epochs(9, [99, 99]), [None, None]);
}

#[test]
fn repeated_promise_is_not_a_quorum() {
    let mut writer = claim_slots(None);
    send_promise(&mut writer, A, &[], 0, 0);
    send_promise(&mut writer, A, &[], 0, 0);
    assert!(matches!(take_messages(&mut writer, A)[..], [WriterMessage::Fence(_)]));
}

#[test]
fn unverified_replica_makes_claim_wait_for_all_three_promises() {
    use Trust::{Stale, Unverified, Verified};
    let cases: [(&[Trust], Phase); 5] = [
        (&[Verified, Unverified], Phase::Fencing),
        (&[Verified, Stale], Phase::Fencing),
        (&[Verified, Stale, Stale], Phase::Fencing),
        (&[Unverified, Unverified, Stale], Phase::Starting),
        (&[Verified, Verified], Phase::Starting),
    ];
    for (trusts, expected) in cases {
        let mut writer = claim_slots(None);
        for (node, &trust) in [A, B, C].into_iter().zip(trusts) {
            let promise = Promise { trust, ..build_empty_promise(0) };
            writer.handle_promises(node, vec![promise], START);
        }
        assert_eq!(writer.slots.get(0).unwrap().phase, expected, "{trusts:?}");
    }
}

#[test]
fn serves_only_after_epoch_start_commits_and_lease_barrier_passes() {
    let mut writer = claim_slots(None);
    send_promise(&mut writer, A, &[(1, 1)], 5, 400);
    send_promise(&mut writer, B, &[(1, 1)], 3, 100);
    assert_eq!([A, B].map(|node| send_acknowledgement(&mut writer, node, 5)), [None, None]);
    assert_eq!([A, B].map(|node| send_acknowledgement(&mut writer, node, 6)), [None, Some(6)]);
    writer.handle_timeout(START + Duration::from_millis(399));
    assert_eq!(writer.status(0), Some(SlotStatus::Recovering));
    writer.handle_timeout(START + Duration::from_millis(400));
    assert_eq!(writer.status(0), Some(SlotStatus::Available));
    assert_eq!(writer.status(1), Some(SlotStatus::Recovering));
}

#[test]
fn ignores_lease_barrier_only_if_adopted_log_ends_in_released_epoch() {
    let cases = [
        (&[(RELEASED_EPOCH.0, 1)][..], SlotStatus::Available),
        (&[(RELEASED_EPOCH.0, 1), (RELEASED_EPOCH.0 + 1, 5)], SlotStatus::Recovering),
    ];
    for (starts, expected) in cases {
        let mut writer = claim_slots(None);
        send_promise(&mut writer, A, &starts[..1], 4, 400);
        send_promise(&mut writer, B, starts, 5, 400);
        assert_eq!([A, B].map(|node| send_acknowledgement(&mut writer, node, 6)), [None, Some(6)]);
        assert_eq!(writer.status(0), Some(expected));
    }
}

#[test]
fn reports_commit_lsn_before_recovery() {
    let mut writer = claim_slots(None);
    [A, B].into_iter().for_each(|node| send_promise(&mut writer, node, &[(1, 1)], 5, 0));
    assert_eq!(send_acknowledgement(&mut writer, A, 6), None);
    let progress = SlotProgress { slot: 0, epoch: EPOCH, lsn: 6 };
    writer.handle_acknowledgements(B, vec![progress], START);
    let expected = [
        Event::Committed(progress),
        Event::Recovered {
            slot: 0,
            epoch: EPOCH,
            adopted: LogPosition { epoch: Epoch(1), lsn: 5 },
        },
        Event::StatusChanged { slot: 0, epoch: EPOCH, status: SlotStatus::Available },
    ];
    assert_eq!(writer.events, expected);
}

#[test]
fn stays_stalled_after_commit_timeout_until_whole_tail_commits() {
    let mut writer = start_serving();
    let tail = [b"1", b"2"].map(|payload| append_payload(&mut writer, 0, payload));
    [B, C].into_iter().for_each(|node| writer.handle_disconnected(node));
    assert_eq!(writer.status(0), Some(SlotStatus::NoQuorum));
    writer.handle_timeout(START + COMMIT_TIMEOUT);

    writer.handle_connected(B);
    let WriterMessage::Append { records, .. } = &take_messages(&mut writer, B)[1] else { panic!() };
    assert_eq!(*records, RecordBatch::from_records(&tail));
    send_acknowledgement(&mut writer, A, 3);
    assert_eq!(send_acknowledgement(&mut writer, B, 2), Some(2));
    assert_eq!(writer.status(0), Some(SlotStatus::Stalled));
    send_acknowledgement(&mut writer, B, 3);
    assert_eq!((writer.status(0), writer.uncommitted_bytes), (Some(SlotStatus::Available), 0));
}

#[test]
fn commits_nothing_after_stale_epoch_rejection() {
    let mut writer = start_serving();
    append_payload(&mut writer, 0, b"late");
    let reason = RejectionReason::StaleEpoch { promised_epoch: Epoch(10) };
    writer.handle_rejection(C, Rejection { slot: 0, epoch: EPOCH, reason }, START);
    let expected = Event::StatusChanged { slot: 0, epoch: EPOCH, status: SlotStatus::Fenced };
    assert_eq!(writer.events.back(), Some(&expected));
    assert_eq!([A, B].map(|node| send_acknowledgement(&mut writer, node, 2)), [None, None]);
}

#[test]
fn learner_has_no_vote_until_promoted() {
    let mut writer = claim_slots(Some(C));
    [A, C].into_iter().for_each(|node| send_promise(&mut writer, node, &[], 0, 0));
    assert_eq!(take_messages(&mut writer, C), []);
    send_promise(&mut writer, B, &[], 0, 0);
    let commits = [A, C, B].map(|node| send_acknowledgement(&mut writer, node, 1));
    assert_eq!(commits, [None, None, Some(1)]);

    append_payload(&mut writer, 0, b"value");
    assert_eq!([A, C].map(|node| send_acknowledgement(&mut writer, node, 2)), [None, None]);
    writer.promote_learner(SlotRange::new(0, 0), EPOCH, START);
    let expected = Event::Committed(SlotProgress { slot: 0, epoch: EPOCH, lsn: 2 });
    assert_eq!(writer.poll_event(), Some(expected));
}

#[test]
fn large_record_delays_only_its_own_slot() {
    let mut writer = start_serving();
    let earlier = append_payload(&mut writer, 0, b"earlier");
    let large = append_payload(&mut writer, 0, &vec![7; 3 * FRAGMENT_LENGTH]);
    let same_slot = append_payload(&mut writer, 0, b"same slot");
    let other_slot = append_payload(&mut writer, 1, b"other slot");
    let actual = take_records(&mut writer, A);
    assert_eq!(actual, [earlier, other_slot, large, same_slot]);
}

#[test]
fn batch_sends_each_record_of_a_current_epoch_in_order_to_its_attached_replicas() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut writer = start_serving();
    writer.detach(C, 1);
    let mut last_lsns = [1, 1];
    for _ in 0..50 {
        let generate_record = |_| {
            let slot: Slot = random.random_range(0..2);
            let epoch = if random.random_bool(0.9) { EPOCH } else { RELEASED_EPOCH };
            last_lsns[usize::from(slot)] += Lsn::from(epoch == EPOCH);
            let (lsn, kind) = (last_lsns[usize::from(slot)], RecordKind::Effects);
            let length = FRAGMENT_LENGTH >> random.random_range(0..20);
            Record::new(RecordHeader { slot, epoch, lsn, kind, timestamp_ms: 0 }, &vec![0; length])
        };
        let records: Vec<_> = (0..30).map(generate_record).collect();
        for batch in records.chunks(10) {
            writer.append_batch(&RecordBatch::from_records(batch), START);
        }
        for (node, attached_slots) in [(A, 0..2), (B, 0..2), (C, 0..1)] {
            let mut expected = records.clone();
            expected.retain(|record| {
                record.header().epoch == EPOCH && attached_slots.contains(&record.header().slot)
            });
            let mut actual = take_records(&mut writer, node);
            for records in [&mut actual, &mut expected] {
                records.sort_by_key(|record| record.header().slot);
            }
            assert!(actual == expected, "node {node}");
        }
    }
}

#[test]
fn disconnects_replica_only_when_committed_records_exceed_lag_limit() {
    let mut writer = start_serving();
    let record_count = MAX_REPLICA_LAG_BYTES >> 16;
    (0..record_count).for_each(|_| drop(append_payload(&mut writer, 0, &[0; 1 << 16])));
    writer.events.clear();
    writer.handle_timeout(START);
    assert_eq!(writer.poll_event(), None);
    for node in [A, B] {
        take_messages(&mut writer, node);
        send_acknowledgement(&mut writer, node, 1 + record_count as Lsn);
    }
    writer.handle_timeout(START + TICK_INTERVAL);
    assert_eq!(Vec::from(writer.events.clone()), [Event::Disconnect(C)]);
    assert_eq!(writer.status(0), Some(SlotStatus::Available));
}

#[test]
fn large_record_disconnects_only_a_silent_replica() {
    let mut writer = start_serving();
    append_payload(&mut writer, 0, &vec![0; 2 * MAX_REPLICA_LAG_BYTES]);
    for node in [A, B] {
        take_records(&mut writer, node);
        send_acknowledgement(&mut writer, node, 2);
    }
    writer.handle_timeout(START);
    writer.handle_message(C, ReplicaMessage::Throttled, START + COMMIT_TIMEOUT);
    writer.handle_timeout(START + COMMIT_TIMEOUT);
    assert_eq!(writer.poll_event(), None);
    writer.handle_timeout(START + 2 * COMMIT_TIMEOUT);
    assert_eq!(writer.poll_event(), Some(Event::Disconnect(C)));
}

#[test]
fn new_claim_does_not_wait_for_a_large_record_of_the_old_epoch() {
    let mut writer = start_serving();
    append_payload(&mut writer, 0, &vec![0; 100 * FRAGMENT_LENGTH]);
    assert!(take_messages(&mut writer, A).len() < 100);
    let (slots, epoch, replicas) = (SlotRange::new(0, 0), Epoch(10), [A, B, C]);
    writer.claim(&Claim { slots, epoch, replicas, learner: None, released_epoch: None }, 0);
    let expected = [WriterMessage::CancelFragments(0), WriterMessage::Fence(vec![(slots, epoch)])];
    assert_eq!(take_messages(&mut writer, A), expected);
}

#[test]
fn claim_takes_two_round_trips_while_one_replica_is_not_connected() {
    let mut writer = claim_slots(None);
    writer.handle_disconnected(C);
    for node in [A, B] {
        assert!(matches!(take_messages(&mut writer, node)[..], [WriterMessage::Fence(_)]));
    }
    [A, B].into_iter().for_each(|node| send_promise(&mut writer, node, &[(1, 1)], 5, 0));
    for node in [A, B] {
        let messages = take_messages(&mut writer, node);
        assert!(matches!(messages[..], [WriterMessage::Attach(_), WriterMessage::Append { .. }]));
        send_acknowledgement(&mut writer, node, 6);
    }
    assert_eq!(writer.status(0), Some(SlotStatus::Available));
}

#[test]
fn confirmation_of_unsent_data_closes_the_connection() {
    let mut writer = start_serving();
    append_payload(&mut writer, 0, b"value");
    assert_eq!(send_acknowledgement(&mut writer, A, 2), None);
    let slots = vec![SlotProgress { slot: 0, epoch: EPOCH, lsn: 3 }];
    let receipt = FragmentReceipt { slot: 0, length: 1, is_last: true };
    let messages = [
        ReplicaMessage::Acknowledged { slots, mark: DiskMark::default(), processed_bytes: 0 },
        ReplicaMessage::FragmentProcessed(receipt),
    ];
    for message in messages {
        writer.handle_connected(B);
        writer.events.clear();
        writer.handle_message(B, message, START);
        assert_eq!(Vec::from(writer.events.clone()), [Event::Disconnect(B)]);
        assert_eq!(send_acknowledgement(&mut writer, B, 2), None);
    }
    assert_eq!(writer.count_protocol_errors(), 2);
    assert_eq!(send_acknowledgement(&mut writer, C, 2), Some(2));
}

#[test]
fn process_with_outdated_boot_count_neither_promises_nor_acknowledges() {
    let mut writer = claim_slots(None);
    writer.set_min_boot_count(A, 2);
    [A, B].into_iter().for_each(|node| send_promise(&mut writer, node, &[], 0, 0));
    assert_eq!(writer.poll_event(), Some(Event::Disconnect(A)));
    assert_eq!(writer.slots.get(0).unwrap().phase, Phase::Fencing);

    writer.handle_connected(A);
    let (promises, mark) =
        (vec![build_empty_promise(0)], DiskMark { boot_count: 2, wal_position: 0 });
    writer.handle_message(A, ReplicaMessage::Promised { promises, mark }, START);
    assert_eq!(writer.slots.get(0).unwrap().phase, Phase::Starting);

    assert_eq!(send_acknowledgement(&mut writer, B, 1), None);
    writer.set_min_boot_count(B, 2);
    assert_eq!(writer.poll_event(), Some(Event::Disconnect(B)));
    assert_eq!(send_acknowledgement(&mut writer, C, 1), None);
}

/// Returns the LSN that the next claim adopts after these promises. Only LSN 1 had committed.
fn claim_after_withdrawal(promises: &[(NodeId, Lsn, Time)]) -> Option<Lsn> {
    let mut writer = start_serving();
    writer.append(writer.build_record(0, RecordKind::Effects, b"misdated").unwrap(), START);
    writer.withdraw_tail(0, EPOCH);
    let (slots, epoch) = (SlotRange::new(0, 0), Epoch(EPOCH.0 + 1));
    writer.claim(
        &Claim { slots, epoch, replicas: [A, B, C], learner: None, released_epoch: None },
        0,
    );
    for &(node, last_lsn, now) in promises {
        let history = build_history(&[(EPOCH.0, 1)]);
        let promise = Promise { epoch, history, last_lsn, ..build_empty_promise(0) };
        writer.handle_promises(node, vec![promise], now);
    }
    writer.slots.get(0).filter(|slot| slot.phase == Phase::Starting).map(|slot| slot.adopted.lsn)
}

#[test]
fn withdrawn_tail_is_adopted_only_if_no_quorum_lacks_it() {
    assert_eq!(claim_after_withdrawal(&[(A, 2, START), (B, 1, START)]), None);
    assert_eq!(claim_after_withdrawal(&[(A, 2, START), (B, 1, START), (C, 1, START)]), Some(1));
    assert_eq!(claim_after_withdrawal(&[(A, 2, START), (B, 2, START), (C, 1, START)]), Some(2));
    let repeated_promise = (A, 2, START + COMMIT_TIMEOUT);
    assert_eq!(claim_after_withdrawal(&[(A, 2, START), (B, 1, START), repeated_promise]), Some(2));
}

#[test]
fn tail_of_a_replica_with_a_slow_clock_is_adopted_only_if_no_quorum_lacks_it() {
    for (node, last_lsn, now) in [(C, 1, START), (A, 2, START + Duration::from_millis(500))] {
        let mut writer = claim_slots(None);
        writer.set_clock_slow(A, true);
        for (node, last_lsn, now) in [(A, 2, START), (B, 1, START), (node, last_lsn, now)] {
            assert_eq!(writer.slots.get(0).unwrap().phase, Phase::Fencing);
            let history = build_history(&[(1, 1)]);
            let promise = Promise { history, last_lsn, commit_lsn: 1, ..build_empty_promise(0) };
            writer.handle_promises(node, vec![promise], now);
        }
        let slot = writer.slots.get(0).unwrap();
        assert_eq!((slot.phase, slot.adopted.lsn), (Phase::Starting, last_lsn));
    }
}
