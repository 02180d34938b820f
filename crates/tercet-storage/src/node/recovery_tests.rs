use std::sync::Arc;

use parking_lot::Mutex;
use tercet_cluster::{ClusterId, Owner, Placement, ReplicaChange, Topology};
use tercet_engine::fs::FileSystem;
use tercet_log::durable::{LogWrite, Obligation, WitnessWrite};
use tercet_log::message::{ReadItem, ReadTarget};
use tercet_log::{Epoch, Incarnation, Record, RecordHeader, RecordKind};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use super::*;

impl MarkStore for Mutex<Option<VolatileMark>> {
    fn load_mark(&self, _: u128) -> Option<VolatileMark> {
        *self.lock()
    }

    fn save_mark(&self, _: u128, mark: VolatileMark) {
        *self.lock() = Some(mark);
    }
}

fn build_options() -> NodeOptions {
    let mark_store: Arc<dyn MarkStore> = Arc::new(Mutex::new(None));
    NodeOptions {
        mark_store: Some(mark_store),
        engine: EngineConfig::minimal(),
        ..Default::default()
    }
}

fn boot_disk(disk: &SimulatedDisk, options: &NodeOptions) -> RecoveredDisk<SimulatedFileSystem> {
    let mut recovered = RecoveredDisk::open(disk.mount(), options.clone(), 1).unwrap();
    recovered.start_boot(ClusterId(1), None).unwrap();
    recovered
}

/// Starts a member of every slot.
pub(super) fn start_member(
    disk: RecoveredDisk<SimulatedFileSystem>,
) -> StorageNode<SimulatedFileSystem> {
    let placement = Placement {
        replicas: [1, 2, 3].map(NodeId),
        replica_change: None,
        assigned_owner: Owner { node: NodeId(4), incarnation: Incarnation(1), epoch: Epoch(1) },
        advertised_owner: None,
        handoff: None,
        preferred_node: NodeId(4),
    };
    let slots = Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap());
    StorageNode::start(disk, NodeId(1), &Topology { slots, ..Topology::default() }, Time(0)).0
}

#[test]
fn copy_from_before_the_detection_of_a_rollback_is_not_current() {
    let (disk, options) = (SimulatedDisk::new(0), build_options());
    boot_disk(&disk, &build_options());
    let node = start_member(boot_disk(&disk, &options));
    let copy = disk.save_image();
    let witnessed_mark = tercet_log::DiskMark { boot_count: 1, wal_position: u64::MAX };
    let hello = Hello {
        compute_node: NodeId(4),
        incarnation: Incarnation(1),
        storage_node: node.id(),
        witnessed_mark,
    };
    node.lock_replica().handle_hello(&hello).unwrap();
    node.run_maintenance(Time(0)).unwrap();
    node.marks.record_mark(VolatileMark { disk: node.lock_replica().mark(), witness_position: 0 });
    disk.kill_process();
    disk.restore_image(copy);
    assert!(!boot_disk(&disk, &options).marks.is_disk_current());
}

fn append_witnessed_record(recovered: &mut RecoveredDisk<SimulatedFileSystem>) {
    let header = RecordHeader {
        slot: 0,
        epoch: Epoch(1),
        lsn: 2,
        kind: RecordKind::Effects,
        timestamp_ms: 0,
    };
    let write = WitnessWrite::Append(Record::new(header, &[]));
    recovered.writer.get_witness_log().write(&[write]).unwrap();
}

#[test]
fn disk_without_its_witness_log_is_not_current() {
    let (disk, options) = (SimulatedDisk::new(0), build_options());
    let mut recovered = boot_disk(&disk, &options);
    append_witnessed_record(&mut recovered);
    let (node, mut writer) =
        StorageNode::start(recovered, NodeId(1), &Topology::default(), Time(0));
    writer.write_batch(&node).unwrap();
    disk.kill_process();
    assert!(boot_disk(&disk, &options).marks.is_disk_current());

    disk.mount().remove("witness-wal-000000000000").unwrap();
    for _ in 0..2 {
        assert!(!boot_disk(&disk, &options).marks.is_disk_current());
    }
}

#[test]
fn missing_witness_log_is_a_read_error_only_with_an_obligation() {
    for has_obligation in [false, true] {
        let disk = SimulatedDisk::new(0);
        let mut recovered = boot_disk(&disk, &build_options());
        if has_obligation {
            let fence = LogWrite::Fence { slot: 0, epoch: Epoch(1), incarnation: Incarnation(1) };
            recovered.writer.write(&[fence]).unwrap();
            let obligation = WitnessWrite::Obligation(
                0,
                Obligation {
                    partners: vec![NodeId(2)],
                    first_lsn: 2,
                    last_lsn: 2,
                    history: Default::default(),
                },
            );
            recovered.writer.get_witness_log().write(&[obligation]).unwrap();
            append_witnessed_record(&mut recovered);
            disk.kill_process();
            recovered = boot_disk(&disk, &build_options());
            disk.mount().remove("witness-wal-000000000000").unwrap();
        }
        let node = start_member(recovered);
        // The state in the middle of the log's removal, which starts with the first segment.
        disk.mount().create("witness-wal-000000000001").unwrap();
        let result = CopyReceiver::new(1).read_witness_log(&node, &mut |_| {});
        assert_eq!(result.is_err(), has_obligation, "{result:?}");
    }
}

#[test]
fn topology_older_than_the_disk_is_refused() {
    let mut recovered = boot_disk(&SimulatedDisk::new(0), &build_options());
    recovered.check_topology(NodeId(1), &Topology::default()).unwrap();
    let fence = LogWrite::Fence { slot: 5, epoch: Epoch(3), incarnation: Incarnation(1) };
    recovered.writer.write(&[fence]).unwrap();
    let error = recovered.check_topology(NodeId(1), &Topology::default()).unwrap_err();
    assert!(error.to_string().contains("slot 5 has epoch 3"), "{error}");
}

#[test]
fn unreadable_file_is_quarantined() {
    for name in ["identity", "manifest", "wal-000000000000"] {
        let (disk, options) = (SimulatedDisk::new(0), build_options());
        boot_disk(&disk, &options);
        disk.fail_reads(name);
        boot_disk(&disk, &options);
        assert!(disk.list_files().iter().any(|file| file.0.starts_with("quarantined-")), "{name}");
    }
}

#[test]
fn node_with_unwritable_wal_fails_before_it_registers() {
    let (disk, options) = (SimulatedDisk::new(0), build_options());
    boot_disk(&disk, &options);
    disk.fail_writes("wal-000000000000");
    assert!(RecoveredDisk::open(disk.mount(), options, 1).is_err());
}

/// The previous release applies every record that it gets.
#[test]
fn recent_log_has_uncommitted_records_only_on_request() {
    let (disk, options) = (SimulatedDisk::new(0), build_options());
    let (slot, epoch) = (0, Epoch(1));
    let mut writes = vec![LogWrite::Fence { slot, epoch, incarnation: Incarnation(1) }];
    for (lsn, kind) in [(1, RecordKind::EpochStart), (2, RecordKind::Effects)] {
        let header = RecordHeader { slot, epoch, lsn, kind, timestamp_ms: 0 };
        writes.push(LogWrite::Append(Record::new(header, &[])));
    }
    boot_disk(&disk, &options).writer.write(&writes).unwrap();
    disk.kill_process();
    let node = start_member(boot_disk(&disk, &options));
    let starts = [(ReadTarget { slot, owner_epoch: Some(epoch), min_lsn: 1 }, 1)];
    let record_counts = [false, true].map(|includes_uncommitted| {
        match &node.read_recent_log(0, &starts, includes_uncommitted).items[..] {
            [ReadItem::Records(batch)] => batch.peek_records().count(),
            items => panic!("expected Records, got {items:?}"),
        }
    });
    assert_eq!(record_counts, [1, 2]);
}

#[derive(Clone, Copy, Debug)]
enum Membership {
    Member,
    Learner,
    Absent,
}

/// Gives node 1 that part in slot 0.
fn build_topology(membership: Membership, epoch: u32) -> Topology {
    let owner = Owner { node: NodeId(4), incarnation: Incarnation(1), epoch: Epoch(epoch) };
    let change = ReplicaChange { removed: NodeId(5), learner: NodeId(1), is_switching: false };
    let placement = Placement {
        replicas: [if matches!(membership, Membership::Member) { 1 } else { 5 }, 2, 3].map(NodeId),
        replica_change: matches!(membership, Membership::Learner).then_some(change),
        assigned_owner: owner,
        advertised_owner: Some(owner),
        handoff: None,
        preferred_node: owner.node,
    };
    let slots = Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap());
    Topology { slots, ..Topology::default() }
}

#[test]
fn only_a_former_member_that_has_completed_no_copy_since_reports_lost_changes() {
    use Membership::*;
    for (history, expects_loss) in [
        (&[Member, Absent][..], true),
        (&[Learner, Member, Absent], true),
        // No learner of this test completes its copy.
        (&[Member, Absent, Learner], true),
        (&[Member, Absent, Learner, Absent], true),
        (&[Member, Learner, Absent], true),
        // The switch follows a report from before the copy was cancelled.
        (&[Learner, Absent], false),
        (&[Learner, Absent, Member], false),
    ] {
        let disk = SimulatedDisk::new(0);
        let options = NodeOptions { slot_ranges: vec![SlotRange::new(0, 0)], ..build_options() };
        let (node, mut writer) = StorageNode::start(
            boot_disk(&disk, &options),
            NodeId(1),
            &Topology::default(),
            Time(0),
        );
        for (epoch, &membership) in (1..).zip(history) {
            node.apply_topology(&build_topology(membership, epoch), Time(0));
            writer.take_batch(&node);
            writer.write_batch(&node).unwrap();
            node.lock_replica().handle_writes_durable(0, Time(0));
        }
        disk.kill_process();
        let result =
            boot_disk(&disk, &options).check_topology(NodeId(1), &build_topology(Member, 9));
        assert_eq!(result.is_err(), expects_loss, "{history:?}: {result:?}");
    }
}

#[test]
fn report_counts_a_digest_mismatch_only_while_the_slot_is_disputed() {
    let node = start_member(boot_disk(&SimulatedDisk::new(0), &build_options()));
    node.set_digest_mismatch_count(1);
    for is_disputed in [true, false] {
        node.lock_replica().set_disputed(0, is_disputed);
        node.run_maintenance(Time(0)).unwrap();
        assert_eq!(node.build_report(Time(0)).digest_mismatch_count, u64::from(is_disputed));
    }
}

/// The node has left slot 0 and copied it again. The copy is cancelled if `is_dropped`.
fn start_former_member(disk: &SimulatedDisk, options: &NodeOptions, is_dropped: bool) {
    let (node, mut writer) =
        StorageNode::start(boot_disk(disk, options), NodeId(1), &Topology::default(), Time(0));
    let mut apply_topology = |membership, epoch| {
        node.apply_topology(&build_topology(membership, epoch), Time(0));
        writer.take_batch(&node);
        writer.write_batch(&node).unwrap();
        node.lock_replica().handle_writes_durable(0, Time(0));
    };
    apply_topology(Membership::Member, 1);
    if is_dropped {
        apply_topology(Membership::Absent, 2);
    }
    drop((node, writer));
    let mut recovered = boot_disk(disk, options);
    let fence = LogWrite::Fence { slot: 0, epoch: Epoch(1), incarnation: Incarnation::NONE };
    recovered.writer.write(&[fence]).unwrap();
    disk.kill_process();
}

#[test]
fn former_member_that_starts_as_a_member_does_not_vote_even_after_another_restart() {
    for is_dropped in [true, false] {
        let disk = SimulatedDisk::new(0);
        let options = NodeOptions { slot_ranges: vec![SlotRange::new(0, 0)], ..build_options() };
        start_former_member(&disk, &options, is_dropped);
        for (accepts_data_loss, stale_slot_count) in [(false, 1), (false, 1), (true, 0)] {
            let recovered = boot_disk(&disk, &NodeOptions { accepts_data_loss, ..options.clone() });
            let topology = build_topology(Membership::Member, 9);
            recovered.check_topology(NodeId(1), &topology).unwrap();
            let (node, mut writer) = StorageNode::start(recovered, NodeId(1), &topology, Time(0));
            assert_eq!(node.get_status().replica.stale_slot_count, stale_slot_count);
            // The new promise replaces the evidence.
            writer.take_batch(&node);
            writer.write_batch(&node).unwrap();
            disk.kill_process();
        }
    }
}
