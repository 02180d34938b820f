use super::*;
use crate::message::WitnessRequest;

fn send_witnessed(writer: &mut Writer, node: NodeId, lsn: Lsn, partner: NodeId) -> Lsn {
    let slots = vec![(SlotProgress { slot: 0, epoch: EPOCH, lsn }, partner)];
    writer.handle_message(node, ReplicaMessage::Witnessed(slots), START);
    writer.slots.get(0).unwrap().commit_lsn
}

#[test]
fn witness_commits_only_with_its_partner_and_only_on_its_connection() {
    let mut writer = start_serving();
    (0..3).for_each(|_| drop(append_payload(&mut writer, 0, b"value")));
    assert_eq!(send_witnessed(&mut writer, B, 4, A), 1);
    assert_eq!(send_witnessed(&mut writer, C, 4, B), 1);
    writer.handle_connected(C);
    assert_eq!(send_acknowledgement(&mut writer, C, 4), None);
    writer.handle_connected(C);
    assert_eq!(send_acknowledgement(&mut writer, A, 3), Some(3));
    writer.handle_connected(B);
    assert_eq!(send_acknowledgement(&mut writer, A, 4), None);
}

#[test]
fn promise_of_a_witness_needs_a_verified_promise_of_each_partner() {
    let count_promises = |promises: &[(NodeId, Trust, &[NodeId])]| {
        let mut writer = claim_slots(None);
        for &(node, trust, partners) in promises {
            let promise = Promise { trust, partners: partners.to_vec(), ..build_empty_promise(0) };
            writer.handle_promises(node, vec![promise], START);
        }
        writer.slots.get(0).unwrap().phase == Phase::Starting
    };
    let (verified, unverified) = (Trust::Verified, Trust::Unverified);
    assert!(count_promises(&[(B, verified, &[A]), (A, verified, &[])]));
    assert!(!count_promises(&[(B, verified, &[A]), (C, verified, &[])]));
    assert!(count_promises(&[(B, verified, &[A]), (C, verified, &[]), (B, verified, &[])]));
    assert!(!count_promises(&[(B, verified, &[A, C]), (A, verified, &[])]));
    assert!(!count_promises(&[(B, verified, &[A]), (C, verified, &[]), (A, unverified, &[])]));
}

#[test]
fn waiting_claim_asks_for_a_witness_unless_a_replica_changes() {
    for learner in [None, Some(C)] {
        let mut writer = claim_slots(learner);
        let history = build_history(&[(1, 1)]);
        let promise = Promise { history, last_lsn: 900, commit_lsn: 890, ..build_empty_promise(0) };
        writer.handle_promises(A, vec![promise], START);
        writer.handle_promises(B, vec![build_empty_promise(0)], START);
        send_acknowledgement(&mut writer, A, 901);
        take_messages(&mut writer, B);
        writer.handle_timeout(START + TICK_INTERVAL);
        let request = WitnessRequest { slot: 0, epoch: EPOCH, partner: A, commit_lsn: 890 };
        let expected = learner.is_none().then_some(WriterMessage::Witness(vec![request]));
        assert_eq!(take_messages(&mut writer, B), Vec::from_iter(expected));
    }
}

#[test]
fn bulk_load_waits_for_a_witness_until_its_own_log_has_the_records() {
    let mut writer = start_serving();
    writer.handle_connected(C);
    let mut now = START;
    let mut run_tick = |writer: &mut Writer, is_witness: bool| {
        (0..20).for_each(|_| drop(append_payload(writer, 0, &[0; 100_000])));
        now = now + TICK_INTERVAL;
        let lsn = writer.slots.get(0).unwrap().last_lsn;
        let progress = SlotProgress { slot: 0, epoch: EPOCH, lsn };
        for node in [A, B] {
            take_records(writer, node);
            let message = match node == B && is_witness {
                true => ReplicaMessage::Witnessed(vec![(progress, A)]),
                false => {
                    let mark = DiskMark::default();
                    ReplicaMessage::Acknowledged { slots: vec![progress], mark, processed_bytes: 0 }
                }
            };
            writer.handle_message(node, message, now);
            writer.handle_message(node, ReplicaMessage::Throttled, now);
        }
        writer.handle_timeout(now);
        writer.links.get_outbox(B).unwrap().delays_bulk_loads(0, now)
    };
    assert!(!run_tick(&mut writer, false));
    assert!(run_tick(&mut writer, true));
    assert!(!run_tick(&mut writer, false));
}
