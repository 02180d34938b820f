use tercet_engine::EngineConfig;
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, Lsn, Record};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

fn open_node(disk: &SimulatedDisk) -> TestNode<SimulatedFileSystem> {
    let config = EngineConfig {
        max_unflushed_wal_bytes: 1 << 20,
        max_retained_wal_bytes: 0,
        ..EngineConfig::default()
    };
    TestNode::open(disk.mount(), config).unwrap()
}

fn count_record_files(disk: &SimulatedDisk) -> usize {
    disk.list_files().iter().filter(|(name, _)| name.starts_with("record-")).count()
}

fn add_record_file(node: &mut TestNode<SimulatedFileSystem>, lsn: Lsn) -> Record {
    let record =
        create_record(1, Epoch(1), lsn, &encode_set("large", &generate_bytes(lsn, 700_000)));
    let mut file = node.engine.create_record_file(record.as_bytes().len()).unwrap();
    for length in [1000, 300_000, 600_000] {
        file.write_prefix(&record.as_bytes()[..length]).unwrap();
    }
    node.writer.add_record_file(file.finish(&record).unwrap());
    record
}

fn commit_large_record(node: &mut TestNode<SimulatedFileSystem>, lsn: Lsn) -> Record {
    let (record, old_position) = (add_record_file(node, lsn), node.writer.wal_position());
    node.writer
        .write(&[LogWrite::Append(record.clone()), LogWrite::Commit { slot: 1, lsn }])
        .unwrap();
    assert_eq!(node.writer.wal_position() - old_position, 4096);
    record
}

#[test]
fn record_file_serves_recovery_and_log_reads_until_it_expires() {
    let disk = SimulatedDisk::new(0);
    let mut node = open_node(&disk);
    node.commit(1, []).unwrap();
    let first = commit_large_record(&mut node, 2);
    let expected = node.read_keyspace(1).unwrap();
    add_record_file(&mut node, 3);
    disk.lose_power();
    drop(node);

    let mut node = open_node(&disk);
    assert!(node.read_keyspace(1).unwrap() == expected);
    assert_eq!(count_record_files(&disk), 1);
    node.flush();
    assert!(collect_log(&node.engine, &[(1, 2)], true)[&1] == (vec![first], true));

    let second = commit_large_record(&mut node, 3);
    node.flush();
    assert_eq!(count_record_files(&disk), 1);
    assert!(collect_log(&node.engine, &[(1, 2)], true)[&1] == (Vec::new(), false));
    assert!(collect_log(&node.engine, &[(1, 3)], true)[&1] == (vec![second], true));

    add_record_file(&mut node, 4);
    node.writer.remove_unused_record_files();
    assert_eq!(count_record_files(&disk), 1);
}

#[test]
fn record_file_counts_towards_a_flush_only_once_it_is_committed() {
    let mut node = open_node(&SimulatedDisk::new(0));
    node.commit(1, []).unwrap();
    let old_bytes = node.engine.get_statistics().memtable_bytes;
    let record = add_record_file(&mut node, 2);
    let length = record.as_bytes().len() as u64;
    node.writer.write(&[LogWrite::Append(record)]).unwrap();
    assert_eq!(node.engine.get_statistics().memtable_bytes, old_bytes);
    node.writer.write(&[LogWrite::Commit { slot: 1, lsn: 2 }]).unwrap();
    assert_eq!(node.engine.get_statistics().memtable_bytes, old_bytes + length);
}

#[test]
fn checked_file_of_several_buffers_is_read_back() {
    let fs = tercet_simdisk::SimulatedDisk::new(0).mount();
    for length in [0, (4 << 20) - 16, (4 << 20) - 15, (8 << 20) - 16, 9_000_001] {
        let expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        tercet_engine::fs::write_checked_file(&fs, "name", &expected).unwrap();
        assert!(tercet_engine::fs::read_checked_file(&fs, "name").unwrap() == Some(expected));
    }
}
