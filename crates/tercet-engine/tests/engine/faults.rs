use tercet_engine::fs::{FileSystem, PAGE_SIZE, read_checked_file, write_checked_file};
use tercet_engine::{EngineConfig, EngineError, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, Incarnation};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

const FIRST_SEGMENT: &str = "wal-000000000000";

fn open_node(disk: &SimulatedDisk) -> Result<TestNode<SimulatedFileSystem>, EngineError> {
    disk.lose_power();
    TestNode::open(disk.mount(), EngineConfig::minimal())
}

fn generate_sets(keys: std::ops::Range<u64>) -> impl Iterator<Item = Vec<u8>> {
    keys.map(|index| encode_set(&format!("key:{index}"), &generate_bytes(index, 50)))
}

fn find_file(disk: &SimulatedDisk, prefix: &str) -> (String, u64) {
    disk.list_files().into_iter().find(|(name, _)| name.starts_with(prefix)).unwrap()
}

/// Slots 1 and 2 have 50 flushed keys each. Slot 1 has two more, in separate WAL frames.
fn create_populated_node(disk: &SimulatedDisk) -> TestNode<SimulatedFileSystem> {
    let mut node = open_node(disk).unwrap();
    node.commit(1, generate_sets(0..50)).unwrap();
    node.commit(2, generate_sets(0..50)).unwrap();
    node.flush();
    node.commit(1, generate_sets(50..51)).unwrap();
    node.commit(1, generate_sets(51..52)).unwrap();
    node
}

#[test]
fn invalid_last_frame_is_a_torn_tail_with_a_lower_position() {
    let disk = SimulatedDisk::new(0);
    let last_frame = create_populated_node(&disk).writer.wal_position() - PAGE_SIZE as u64;
    disk.corrupt_byte(FIRST_SEGMENT, last_frame + 40);
    let node = open_node(&disk).unwrap();
    assert_eq!(node.writer.wal_position(), last_frame);
    assert_eq!(node.read_keyspace(1).unwrap().len(), 51);
}

#[test]
fn invalid_frame_before_a_valid_frame_is_corruption() {
    let disk = SimulatedDisk::new(0);
    let position = create_populated_node(&disk).writer.wal_position();
    disk.corrupt_byte(FIRST_SEGMENT, position - 2 * PAGE_SIZE as u64 + 40);
    assert!(matches!(open_node(&disk), Err(EngineError::Corrupt { .. })));
}

#[test]
fn recovered_unsynced_frame_survives_a_later_power_loss() {
    for seed in 0..20 {
        let disk = SimulatedDisk::new(seed);
        let mut node = create_populated_node(&disk);
        disk.schedule_kill(0);
        assert!(node.commit(1, generate_sets(52..53)).unwrap_err().is_fatal());
        disk.kill_process();
        let node = TestNode::open(disk.mount(), EngineConfig::minimal()).unwrap();
        assert_eq!(node.read_keyspace(1).unwrap().len(), 53);
        assert_eq!(open_node(&disk).unwrap().read_keyspace(1).unwrap().len(), 53);
    }
}

#[test]
fn corrupt_byte_never_causes_a_silent_wrong_answer() {
    let disk = SimulatedDisk::new(0);
    let node = create_populated_node(&disk);
    let read_slots = |node: &TestNode<_>| Ok([node.read_keyspace(1)?, node.read_keyspace(2)?]);
    let (expected, wal_position) = (read_slots(&node).unwrap(), node.writer.wal_position());
    let image = disk.save_image();
    let mut detected_count = 0;
    for (name, length) in disk.list_files() {
        for offset in (0..length).step_by(13) {
            disk.restore_image(image.clone());
            disk.corrupt_byte(&name, offset);
            match open_node(&disk)
                .and_then(|node| Ok((read_slots(&node)?, node.writer.wal_position())))
            {
                // Witnesses of the disk mark detect a lower position.
                Ok((actual, position)) => {
                    assert!(actual == expected || position < wal_position, "{name} at {offset}")
                }
                Err(EngineError::Corrupt { .. }) => detected_count += 1,
                Err(error) => panic!("{name} at {offset}: {error}"),
            }
        }
    }
    assert!(detected_count > 500, "detected_count {detected_count}");
}

#[test]
fn missing_or_truncated_file_is_corruption() {
    for prefix in ["manifest", "slots-", "run-", "wal-"] {
        for truncated_length in [None, Some(0), Some(10)] {
            let disk = SimulatedDisk::new(0);
            create_populated_node(&disk);
            let (name, _) = find_file(&disk, prefix);
            match truncated_length {
                Some(length) => disk.truncate_file(&name, length),
                None => disk.mount().remove(&name).unwrap(),
            }
            disk.mount().sync_directory().unwrap();
            assert!(
                matches!(open_node(&disk), Err(EngineError::Corrupt { .. })),
                "{name}, {truncated_length:?}"
            );
        }
    }
}

#[test]
fn scrub_reports_only_the_damaged_slot_and_a_snapshot_repairs_it() {
    let disk = SimulatedDisk::new(0);
    let mut node = create_populated_node(&disk);
    let peer_effects = node.scan(create_request(1, Selection::ALL)).unwrap().effects;
    disk.corrupt_byte(&find_file(&disk, "run-").0, 100);
    while node.engine.run_scrub_step().unwrap() {}
    assert_eq!(node.engine.get_corrupt_slots(), [1]);
    assert!(matches!(node.read_keyspace(1), Err(EngineError::Corrupt { .. })));

    let state = node.engine.get_log_state(1);
    let mut builder = node.engine.create_snapshot_builder().unwrap();
    builder.add_effects(1, &peer_effects).unwrap();
    builder.finish_slot(1, state.last_lsn, state.history).unwrap();
    node.writer.install_snapshot(&builder.finish().unwrap(), &[1]).unwrap();
    while node.engine.run_scrub_step().unwrap() {}
    assert!(node.engine.get_corrupt_slots().is_empty());
    assert_eq!(open_node(&disk).unwrap().read_keyspace(1).unwrap(), build_keyspace(&peer_effects));
}

#[test]
fn scrub_repairs_metadata_and_unflushed_wal_from_memory() {
    for prefix in ["manifest", "slots-", "run-", "wal-"] {
        let disk = SimulatedDisk::new(0);
        let node = create_populated_node(&disk);
        let (name, length) = find_file(&disk, prefix);
        let offset = match prefix {
            "run-" => length - 10,
            "wal-" => node.writer.wal_position() - 2 * PAGE_SIZE as u64,
            _ => 17,
        };
        disk.corrupt_byte(&name, offset);
        while node.engine.run_scrub_step().unwrap() {}
        node.run_background_steps().unwrap();
        assert_eq!(open_node(&disk).unwrap().read_keyspace(1).unwrap().len(), 52, "{name}");
    }
}

#[test]
fn compaction_continues_past_a_corrupt_slot() {
    let disk = SimulatedDisk::new(0);
    let mut node = create_populated_node(&disk);
    disk.corrupt_byte(&find_file(&disk, "run-").0, 100);
    let checkpoint_count = node.engine.get_statistics().checkpoint_count;
    // Only slots with garbage are checkpointed.
    for slot in [1, 2, 2] {
        node.commit(slot, generate_sets(0..200)).unwrap();
        node.flush();
    }
    assert_eq!(node.engine.get_corrupt_slots(), [1]);
    assert!(node.engine.get_statistics().checkpoint_count > checkpoint_count);
    assert_eq!(node.read_keyspace(2).unwrap().len(), 200);
}

#[test]
fn invalid_payload_is_kept_and_blocks_no_other_slot() {
    let disk = SimulatedDisk::new(0);
    let mut node = open_node(&disk).unwrap();
    node.commit(1, [b"not an effect".to_vec()]).unwrap();
    node.commit(2, generate_sets(0..50)).unwrap();
    node.flush();

    let node = open_node(&disk).unwrap();
    assert!(matches!(node.read_keyspace(1), Err(EngineError::InvalidEffects { slot: 1, .. })));
    assert_eq!(collect_log(&node.engine, &[(1, 2)], true)[&1].0[0].payload(), b"not an effect");
    assert_eq!(node.read_keyspace(2).unwrap().len(), 50);
    assert!(node.engine.get_statistics().memtable_bytes < 100);
}

#[test]
fn snapshot_outlives_an_installation_with_an_unknown_outcome() {
    let disk = SimulatedDisk::new(0);
    let mut node = create_populated_node(&disk);
    let mut builder = node.engine.create_snapshot_builder().unwrap();
    builder.add_effects(3, &encode_set("key", b"value")).unwrap();
    builder.finish_slot(3, 10, Default::default()).unwrap();
    let snapshot = builder.finish().unwrap();

    disk.set_error_probability(1.0);
    assert!(node.writer.install_snapshot(&snapshot, &[3]).unwrap_err().is_fatal());
    drop(snapshot);
    disk.set_error_probability(0.0);
    node.run_background_steps().unwrap();
    disk.kill_process();

    let node = TestNode::open(disk.mount(), EngineConfig::minimal()).unwrap();
    assert_eq!(node.engine.get_log_state(3).last_lsn, 10);
    assert_eq!(node.read_keyspace(3).unwrap().len(), 1);
}

#[test]
fn snapshot_builder_rejects_unsorted_effects() {
    let node = open_node(&SimulatedDisk::new(0)).unwrap();
    let mut builder = node.engine.create_snapshot_builder().unwrap();
    let result = generate_sets(0..20).try_for_each(|effects| builder.add_effects(1, &effects));
    assert!(matches!(result, Err(EngineError::InvalidEffects { slot: 1, .. })));
}

#[test]
fn full_disk_accepts_fences_and_deletes_and_recovers_space() {
    let disk = SimulatedDisk::new(0);
    disk.set_capacity(2 << 20);
    let mut node = open_node(&disk).unwrap();
    let get_slot = |index: u64| (index % 16) as u16;
    let mut key_count = 0;
    while !node.engine.is_disk_full().unwrap() {
        let effects = encode_set(&format!("key:{key_count}"), &generate_bytes(key_count, 1500));
        node.commit(get_slot(key_count), [effects]).unwrap();
        node.run_background_steps().unwrap();
        key_count += 1;
    }
    assert!(key_count > 500, "key_count {key_count}");

    node.writer
        .write(&[LogWrite::Fence { slot: 99, epoch: Epoch(2), incarnation: Incarnation(1) }])
        .unwrap();
    for index in 16..key_count {
        let effects = encode_effects(&format!("key:{index}"), |encoder| encoder.delete_key());
        node.commit(get_slot(index), [effects]).unwrap();
        node.run_background_steps().unwrap();
    }
    node.flush();
    assert!(!node.engine.is_disk_full().unwrap());
    assert!(disk.get_used_bytes() < 400 << 10, "used_bytes {}", disk.get_used_bytes());
    let node = open_node(&disk).unwrap();
    assert_eq!(node.engine.get_log_state(99).promised_epoch, Epoch(2));
    assert!((0..16).all(|slot| node.read_keyspace(slot).unwrap().len() == 1));
}

/// The state file stands for memory: nothing else verifies its records' own checksums.
#[test]
fn flush_does_not_give_a_damaged_record_a_new_checksum() {
    let disk = SimulatedDisk::new(0);
    let mut node = create_populated_node(&disk);
    let lsn = node.engine.get_log_state(1).last_lsn + 1;
    let record = create_record(1, Epoch(1), lsn, &encode_set("gold", b"1000-coins"));
    node.writer.write(&[LogWrite::Append(record)]).unwrap();
    node.flush();
    disk.kill_process();
    let (fs, name) = (disk.mount(), find_file(&disk, "slots-").0);
    let mut contents = read_checked_file(&fs, &name).unwrap().unwrap();
    let offset = contents.windows(10).position(|window| window == b"1000-coins").unwrap();
    contents[offset] = b'9';
    write_checked_file(&fs, &name, &contents).unwrap();

    let mut node = open_node(&disk).unwrap();
    node.writer.write(&[LogWrite::Commit { slot: 1, lsn }]).unwrap();
    node.engine.request_flush();
    assert!(node.run_background_steps().unwrap_err().is_fatal());
}
