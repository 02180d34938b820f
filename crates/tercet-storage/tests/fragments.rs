//! Assembling large records from fragments.

use bytes::Bytes;
use tercet_cluster::{ClusterId, Topology};
use tercet_log::message::Fragment;
use tercet_log::replica::ConnectionId;
use tercet_log::{Epoch, NodeId, Record, RecordHeader, RecordKind, Time};
use tercet_simdisk::SimulatedDisk;
use tercet_storage::node::{FragmentAssembler, NodeOptions, RecoveredDisk, StorageNode};

#[test]
fn accepts_only_consecutive_fragments_of_one_record() {
    let mut disk =
        RecoveredDisk::open(SimulatedDisk::new(0).mount(), NodeOptions::default(), 1).unwrap();
    disk.start_boot(ClusterId(1), None).unwrap();
    let (node, _writer) = StorageNode::start(disk, NodeId(1), &Topology::default(), Time(0));
    // Returns whether the last fragment completes a record, or `None` if one is refused.
    let assemble = |slot, encoded: &[u8], record_length, ranges: &[(usize, usize)]| {
        let mut assembler = FragmentAssembler::new(ConnectionId(1));
        ranges.iter().try_fold(false, |_, &(offset, end)| {
            let bytes = Bytes::copy_from_slice(&encoded[offset..end]);
            let fragment = Fragment { slot, record_length, offset, bytes };
            Some(assembler.handle_fragment(&node, &fragment).ok()?.is_last)
        })
    };
    let (epoch, kind) = (Epoch(1), RecordKind::Effects);
    let header = RecordHeader { slot: 0, epoch, lsn: 2, kind, timestamp_ms: 0 };
    let record = Record::new(header, &[7; 100]).as_bytes().to_vec();
    let (length, two_records, mut corrupt_record) =
        (record.len(), record.repeat(2), record.clone());
    corrupt_record[length - 1] ^= 1;

    assert_eq!(assemble(0, &record, length, &[(0, 9)]), Some(false));
    assert_eq!(assemble(0, &record, length, &[(0, 9), (9, length)]), Some(true));
    assert_eq!(assemble(0, &record, length, &[(9, length)]), None);
    assert_eq!(assemble(0, &record, length, &[(0, 9), (10, length)]), None);
    assert_eq!(assemble(0, &record, length - 1, &[(0, length)]), None);
    assert_eq!(assemble(0, &record, usize::MAX, &[(0, 9)]), None);
    assert_eq!(assemble(1, &record, length, &[(0, length)]), None);
    assert_eq!(assemble(0, &corrupt_record, length, &[(0, length)]), None);
    assert_eq!(assemble(0, &two_records, 2 * length, &[(0, 2 * length)]), None);
}
