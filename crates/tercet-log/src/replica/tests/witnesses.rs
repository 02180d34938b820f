//! The memory that a witness needs.

use super::*;

fn start_witness(harness: &mut Harness, owner: Owner, slot: Slot) {
    let attachment = Attachment { slot, history: build_history(owner.starts), next_lsn: 100 };
    harness.send(owner, WriterMessage::Attach(vec![attachment]));
    let request = WitnessRequest { slot, epoch: owner.epoch(), partner: PEERS[0], commit_lsn: 99 };
    harness.send(owner, WriterMessage::Witness(vec![request]));
}

#[test]
fn committed_records_of_idle_slots_do_not_block_a_witness() {
    let mut harness = Harness::new();
    harness.replica.limits.max_held_bytes = 16 << 10;
    harness.hosting.range = SlotRange::new(0, 99);
    harness.publish_topology(&[]);
    let owner = harness.connect(&[(1, 1)]);
    for slot in 0..100 {
        start_witness(&mut harness, owner, slot);
        let header = RecordHeader { slot, ..*build_record(owner.starts, 100).header() };
        let records = Record::new(header, &[0; 500]).into();
        harness.send(owner, WriterMessage::Append { records, commits: Vec::new() });
        assert_eq!(harness.sync().witnessed_lsns, [100], "slot {slot}");
        let commits = vec![SlotProgress { slot, epoch: owner.epoch(), lsn: 100 }];
        harness.send(owner, WriterMessage::Append { records: RecordBatch::default(), commits });
    }
}

#[test]
fn witness_without_owner_commits_its_gap_as_it_arrives() {
    let (mut harness, owner) = Harness::with_records(2);
    start_witness(&mut harness, owner, SLOT);
    harness.append(owner, [100]);
    harness.sync();
    harness.replica.handle_disconnect(owner.connection);
    let request = harness.replica.poll_copy_requests(harness.now).remove(0);
    harness.receive_records(&request, owner.starts, 3..=50);
    harness.sync();
    assert_eq!(harness.durable.commit_lsn, 50);
}

#[test]
fn record_too_large_to_hold_waits_only_for_a_snapshot_of_its_slot() {
    let (mut harness, owner) = Harness::with_records(1);
    let header = *build_record(owner.starts, 1000).header();
    let records = RecordBatch::from(Record::new(header, &vec![0; 17 << 20]));
    let send_tail = |harness: &mut Harness| {
        harness.attach(owner, 1000);
        let requests = harness.replica.poll_copy_requests(harness.now);
        harness
            .send(owner, WriterMessage::Append { records: records.clone(), commits: Vec::new() });
        requests
    };
    let [log_request] = send_tail(&mut harness).try_into().unwrap();
    let [snapshot_request] = send_tail(&mut harness).try_into().unwrap();
    let snapshot = SnapshotEnd { slot: SLOT, lsn: 999, history: build_history(owner.starts) };
    harness.replica.handle_copy_end(snapshot_request.request_id, vec![snapshot], harness.now);
    send_tail(&mut harness);
    assert_eq!(harness.sync().acknowledgements, [(1, 1000)]);
    assert!(harness.replica.is_copy_active(log_request.request_id));
}

#[test]
fn witness_reads_its_own_log_once_the_gap_before_it_is_closed() {
    let (mut harness, owner) = Harness::with_records(2);
    start_witness(&mut harness, owner, SLOT);
    harness.append(owner, [100, 101]);
    harness.sync();
    harness.replica.handle_disconnect(owner.connection);
    let request = harness.replica.poll_copy_requests(harness.now).remove(0);
    harness.receive_records(&request, owner.starts, 3..=99);
    harness.advance_ms(10);
    let [request] = harness.replica.poll_copy_requests(harness.now).try_into().unwrap();
    assert_eq!(request.storage_node, NODE);
}

#[test]
fn full_disk_witnesses_the_start_of_a_claim() {
    for level in [DiskSpace::Low, DiskSpace::Exhausted] {
        let (mut harness, _) = Harness::with_records(2);
        harness.replica.handle_disk_space(level);
        harness.replica.set_spare_bytes(0);
        let claimant = harness.connect(&[(1, 1), (2, 100)]);
        start_witness(&mut harness, claimant, SLOT);
        harness.append(claimant, [100]);
        assert_eq!(harness.sync().witnessed_lsns, [100], "{level:?}");
    }
}

#[test]
fn full_disk_witnesses_data_only_on_request_and_while_it_fits() {
    for (spare_bytes, expected_lsns) in [(1000, vec![101]), (0, vec![])] {
        let (mut harness, owner) = Harness::with_records(2);
        start_witness(&mut harness, owner, SLOT);
        harness.append(owner, [100]);
        assert_eq!(harness.sync().witnessed_lsns, [100]);
        harness.commit(owner, 100);
        harness.replica.handle_disk_space(DiskSpace::Low);
        harness.replica.set_spare_bytes(spare_bytes);
        harness.append(owner, [101]);
        assert_eq!(harness.sync().witnessed_lsns, []);
        let request =
            WitnessRequest { slot: SLOT, epoch: owner.epoch(), partner: PEERS[0], commit_lsn: 100 };
        harness.send(owner, WriterMessage::Witness(vec![request]));
        assert_eq!(harness.sync().witnessed_lsns, expected_lsns, "spare_bytes {spare_bytes}");
    }
}
