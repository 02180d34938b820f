//! Reads that need no second replica, and what they rely on.

use std::ops::ControlFlow;

use tercet_engine::fs::{read_checked_file, write_checked_file};
use tercet_engine::{EngineConfig, EngineError, ScanRequest, ScanSnapshot, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::message::ReadItem;
use tercet_log::{Epoch, HashRange, Lsn};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

type Node = TestNode<SimulatedFileSystem>;

fn open_node(disk: &SimulatedDisk) -> Node {
    TestNode::open(disk.mount(), EngineConfig::default()).unwrap()
}

fn open_snapshot(node: &Node, max_lsn: Lsn) -> ScanSnapshot<SimulatedFileSystem> {
    let request = ScanRequest { max_lsn, ..create_request(1, Selection::ALL) };
    node.engine.create_scanner(Default::default()).open_snapshot(&request).unwrap()
}

fn is_fetch_confirmed(node: &Node, max_lsn: Lsn) -> bool {
    let request = ScanRequest { max_lsn, ..create_request(1, select_key("key", HashRange::ALL)) };
    node.engine.start_fetch(request).unwrap().is_confirmed()
}

#[test]
fn recovered_slot_is_confirmed_by_a_comparison_of_all_its_records() {
    let disk = SimulatedDisk::new(0);
    let mut node = open_node(&disk);
    node.commit(1, [encode_set("key", b"1"), encode_set("key", b"2")]).unwrap();
    assert!(is_fetch_confirmed(&node, Lsn::MAX));
    node.commit(2, []).unwrap();
    disk.kill_process();

    let mut node = open_node(&disk);
    assert!(!is_fetch_confirmed(&node, Lsn::MAX));
    node.engine.confirm_slot(&open_snapshot(&node, 2).get_compared_state());
    assert_eq!(list_pending_slots(&node), [1, 2]);
    node.engine.confirm_slot(&open_snapshot(&node, 3).get_compared_state());
    assert!(is_fetch_confirmed(&node, 3) && !is_fetch_confirmed(&node, 2));

    node.commit(1, [encode_set("key", b"3")]).unwrap();
    assert!(is_fetch_confirmed(&node, Lsn::MAX));
    node.flush();
    assert_eq!(list_pending_slots(&node), [2]);
}

fn list_pending_slots(node: &Node) -> Vec<u16> {
    let slots = node.engine.measure_unconfirmed_slots().into_iter();
    slots.filter(|slot| slot.is_pending).map(|slot| slot.slot).collect()
}

fn confirm_slot(node: &Node) {
    node.engine.confirm_slot(&open_snapshot(node, Lsn::MAX).get_compared_state());
}

fn flush_only(node: &Node) {
    node.engine.request_flush();
    node.engine.run_flush_step(&mut |_| {}).unwrap();
}

#[test]
fn filter_of_a_first_section_with_large_keys_spares_reads_and_confirms_nothing() {
    for (value_bytes, has_filter) in [(2000, true), (500, false)] {
        let mut node = open_node(&SimulatedDisk::new(0));
        let encode =
            |index: u64| encode_set(&index.to_string(), &generate_bytes(index, value_bytes));
        node.commit(1, (0..1000).map(encode)).unwrap();
        flush_only(&node);
        let needs_read = |index: &u64| {
            let key = index.to_string();
            let request = create_request(1, select_key(&key, HashRange::ALL));
            node.engine.start_fetch(request).unwrap().poll_read().is_some()
        };
        assert!((0..1000).all(|index| needs_read(&index)));
        assert_eq!((1000..2000).filter(needs_read).count() < 10, has_filter);
        assert!(!is_fetch_confirmed(&node, Lsn::MAX));
        confirm_slot(&node);
        assert!(is_fetch_confirmed(&node, Lsn::MAX));
    }
}

#[test]
fn flush_makes_only_its_own_keys_unconfirmed_until_they_are_compared() {
    let mut node = open_node(&SimulatedDisk::new(0));
    node.commit(1, [encode_set("key", b"1")]).unwrap();
    flush_only(&node);
    assert!(!is_fetch_confirmed(&node, Lsn::MAX));
    confirm_slot(&node);
    node.commit(1, [encode_set("other", b"1")]).unwrap();
    flush_only(&node);
    assert!(is_fetch_confirmed(&node, Lsn::MAX));
    let scanner = node.engine.create_scanner(Default::default());
    assert!(!scanner.is_confirmed(&open_snapshot(&node, Lsn::MAX), Selection::ALL));

    node.commit(1, [encode_set("key", b"2")]).unwrap();
    let unflushed_state = open_snapshot(&node, Lsn::MAX).get_compared_state();
    flush_only(&node);
    node.engine.confirm_slot(&unflushed_state);
    assert!(!is_fetch_confirmed(&node, Lsn::MAX));

    // This record hides the flushed value from the comparison.
    node.commit(1, [encode_set("key", b"3")]).unwrap();
    confirm_slot(&node);
    let lsn = open_snapshot(&node, Lsn::MAX).lsn();
    assert!(is_fetch_confirmed(&node, lsn) && !is_fetch_confirmed(&node, lsn - 1));
    assert_eq!(node.engine.measure_unconfirmed_slots(), []);
}

#[test]
fn compaction_of_confirmed_sections_is_unconfirmed() {
    let config = EngineConfig { checkpoint_min_tail_bytes: u64::MAX, ..EngineConfig::default() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for round in 0..20 {
        node.commit(1, [encode_set("key", &generate_bytes(round, 1000))]).unwrap();
        flush_only(&node);
    }
    let state = open_snapshot(&node, Lsn::MAX).get_compared_state();
    node.engine.confirm_slot(&state);
    assert!(is_fetch_confirmed(&node, Lsn::MAX));
    node.run_background_steps().unwrap();
    assert!(node.engine.get_statistics().merge_count > 0);
    node.engine.confirm_slot(&state);
    assert!(!is_fetch_confirmed(&node, Lsn::MAX));
}

#[test]
fn slot_is_compared_once_a_quarter_of_it_is_unconfirmed() {
    let mut node = open_node(&SimulatedDisk::new(0));
    let mut write_keys = |indexes: std::ops::Range<u64>, is_compared| {
        let encode = |index: u64| encode_set(&index.to_string(), &generate_bytes(index, 1000));
        node.commit(1, indexes.map(encode)).unwrap();
        flush_only(&node);
        let slot_counts = [0, 1 << 20].map(|bytes| node.engine.plan_comparisons(1, bytes).len());
        if is_compared {
            confirm_slot(&node);
        }
        slot_counts
    };
    assert_eq!(write_keys(0..100, true), [1, 1]);
    assert_eq!(write_keys(100..130, false), [0, 1]);
    assert_eq!(write_keys(130..140, true), [1, 1]);
    assert_eq!(write_keys(0..0, false), [0, 0]);
}

#[test]
fn comparison_of_replaced_contents_does_not_confirm_a_snapshot() {
    let mut node = open_node(&SimulatedDisk::new(0));
    node.commit(1, [encode_set("key", b"1")]).unwrap();
    let old_state = open_snapshot(&node, Lsn::MAX).get_compared_state();
    let mut builder = node.engine.create_snapshot_builder().unwrap();
    builder.add_effects(1, &encode_set("key", b"2")).unwrap();
    builder.finish_slot(1, 2, node.engine.get_log_state(1).history).unwrap();
    node.writer.install_snapshot(&builder.finish().unwrap(), &[1]).unwrap();
    node.engine.confirm_slot(&old_state);
    assert!(!is_fetch_confirmed(&node, Lsn::MAX));
}

/// Returns the effects of 200 keys, their blocks in two parts, and the checksum.
fn encode_snapshot(node: &Node) -> (Vec<u8>, [Vec<u8>; 2], u64) {
    let mut source = open_node(&SimulatedDisk::new(1));
    let encode_key =
        |index: usize| encode_set(&format!("key{index}"), &vec![index as u8; 50 * index]);
    source.commit(1, (0..200).map(encode_key)).unwrap();
    let parts = scan_effects(&source);
    let mut encoder = node.engine.create_block_encoder(1);
    let mut blocks = parts.iter().map(|effects| encoder.encode_effects(effects).unwrap());
    let blocks = [blocks.next().unwrap().to_vec(), blocks.flatten().collect()];
    (parts.concat(), blocks, encoder.get_checksum())
}

fn scan_effects(node: &Node) -> Vec<Vec<u8>> {
    let (mut scanner, mut parts) = (node.engine.create_scanner(Default::default()), Vec::new());
    let mut add_item = |item| {
        if let ReadItem::Effects { effects, .. } = item {
            parts.push(effects.to_vec());
        }
        ControlFlow::Continue(())
    };
    scanner.scan(create_request(1, Selection::ALL), &mut add_item).unwrap();
    parts
}

#[test]
fn snapshot_is_confirmed_only_if_its_sender_has_compared_it() {
    for (is_compared, block_bytes) in [(false, 4096), (true, 4096), (true, 512)] {
        let (effects, blocks, checksum) = encode_snapshot(&open_node(&SimulatedDisk::new(0)));
        assert!(blocks.concat().len() < effects.len() / 4);
        let (disk, config) =
            (SimulatedDisk::new(0), EngineConfig { block_bytes, ..Default::default() });
        let mut node = TestNode::open(disk.mount(), config).unwrap();
        node.commit(1, []).unwrap();
        let mut builder = node.engine.create_snapshot_builder().unwrap();
        blocks.iter().for_each(|blocks| builder.add_blocks(1, blocks).unwrap());
        builder.verify_checksum(1, checksum, is_compared).unwrap();
        builder.finish_slot(1, 9, node.engine.get_log_state(1).history).unwrap();
        node.writer.install_snapshot(&builder.finish().unwrap(), &[1]).unwrap();
        assert_eq!(is_fetch_confirmed(&node, Lsn::MAX), is_compared);
        assert!(scan_effects(&node).concat() == effects);

        disk.kill_process();
        let node = open_node(&disk);
        assert!(!is_fetch_confirmed(&node, Lsn::MAX));
        assert!(scan_effects(&node).concat() == effects);
    }
}

#[test]
fn snapshot_that_was_changed_on_its_way_is_refused() {
    let node = open_node(&SimulatedDisk::new(0));
    let (_, [first, second], checksum) = encode_snapshot(&node);
    let receive_blocks = |blocks: &[u8]| {
        let mut builder = node.engine.create_snapshot_builder().unwrap();
        builder.add_blocks(1, blocks).and_then(|()| builder.verify_checksum(1, checksum, true))
    };
    let whole = [&first[..], &second].concat();
    receive_blocks(&whole).unwrap();
    let mut cases = vec![first, second, whole[..whole.len() - 1].to_vec(), Vec::new()];
    for index in (0..whole.len()).step_by(97) {
        cases.push(whole.clone());
        cases.last_mut().unwrap()[index] ^= 1 << (index % 8);
    }
    for (index, blocks) in cases.iter().enumerate() {
        let result = receive_blocks(blocks);
        assert!(matches!(result, Err(EngineError::InvalidEffects { .. })), "case {index}");
    }
}

#[test]
fn unfinished_snapshot_counts_toward_the_disk_limit() {
    let config = EngineConfig { max_disk_usage_bytes: 1 << 30, ..EngineConfig::default() };
    let node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    let get_available_bytes = || node.engine.measure_free_space().unwrap().available_bytes;
    let (initial_bytes, (_, blocks, _)) = (get_available_bytes(), encode_snapshot(&node));
    let mut builder = node.engine.create_snapshot_builder().unwrap();
    builder.add_blocks(1, &blocks.concat()).unwrap();
    assert!(initial_bytes - get_available_bytes() > blocks[1].len() as u64);
    drop(builder);
    assert_eq!(get_available_bytes(), initial_bytes);
}

/// The state file stands for memory: nothing else verifies its records' own checksums.
#[test]
fn record_that_was_damaged_in_memory_is_not_read() {
    let disk = SimulatedDisk::new(0);
    let mut node = open_node(&disk);
    node.commit(1, []).unwrap();
    let record = create_record(1, Epoch(1), 2, &encode_set("gold", b"1000-coins"));
    node.writer.write(&[LogWrite::Append(record)]).unwrap();
    node.flush();
    disk.kill_process();
    let (name, _) =
        disk.list_files().into_iter().find(|file| file.0.starts_with("slots-")).unwrap();
    let mut contents = read_checked_file(&disk.mount(), &name).unwrap().unwrap();
    let offset = contents.windows(10).position(|window| window == b"1000-coins").unwrap();
    contents[offset] = b'9';
    write_checked_file(&disk.mount(), &name, &contents).unwrap();

    let mut node = open_node(&disk);
    node.writer.write(&[LogWrite::Commit { slot: 1, lsn: 2 }]).unwrap();
    let request = create_request(1, select_key("gold", HashRange::ALL));
    assert!(collect_fetch(&node.engine, request).is_none());
    assert!(matches!(node.scan(request), Err(EngineError::DamagedRecord { .. })));
    assert!(node.run_background_steps().unwrap_err().is_fatal());
}

#[test]
fn verified_checkpoint_reads_its_input_once() {
    let config = EngineConfig { max_space_overhead_percent: 10, ..EngineConfig::default() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for round in 0..3 {
        let encode =
            |index: u64| encode_set(&index.to_string(), &generate_bytes(index + round, 1000));
        node.commit(1, (0..10_000).map(encode)).unwrap();
        node.engine.request_flush();
        node.engine.run_flush_step(&mut |_| {}).unwrap();
    }
    let before = node.engine.get_statistics();
    node.run_background_steps().unwrap();
    let after = node.engine.get_statistics();
    assert_eq!(after.checkpoint_count, 1);
    let read_bytes = after.run_read_bytes_total - before.run_read_bytes_total;
    assert!(read_bytes < before.run_bytes * 21 / 20, "{read_bytes} of {}", before.run_bytes);
}

#[test]
fn newest_key_of_a_range_needs_one_read_however_often_it_was_rewritten() {
    let config = EngineConfig { checkpoint_min_tail_bytes: u64::MAX, ..EngineConfig::default() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for round in 0..5 {
        node.commit(1, [encode_set("key", &[round]), encode_set("other", &[round])]).unwrap();
        node.flush();
    }
    let key_hash = HASHER.hash_key(b"key");
    let before = node.engine.get_statistics().run_read_bytes_total;
    let mut scanner = node.engine.create_scanner(Default::default());
    let snapshot = open_snapshot(&node, Lsn::MAX);
    let mut find_key = |hash: u64| {
        scanner.find_newest_key(&snapshot, HashRange::from_prefix(hash >> 36, 28)).unwrap()
    };
    assert_eq!(find_key(key_hash), Some((key_hash, b"key".to_vec())));
    let output = collect_scan(&mut scanner, create_request(1, select_key("key", HashRange::ALL)));
    assert_eq!(output.unwrap().effects, encode_set("key", &[4]));
    assert_eq!(node.engine.get_statistics().run_read_bytes_total - before, 4096);
    assert_eq!(scanner.find_newest_key(&snapshot, HashRange::from_prefix(0, 28)).unwrap(), None);
}

/// A flush that goes wrong in the same way twice leaves such a file.
#[test]
fn wrong_value_under_a_valid_checksum_is_not_confirmed() {
    let directory = tempfile::tempdir().unwrap();
    let fs = tercet_engine::fs::LocalFileSystem::new(&directory).unwrap();
    let mut node = TestNode::open(fs, EngineConfig::default()).unwrap();
    node.commit(1, [encode_set("gold", b"1000-coins")]).unwrap();
    node.flush();
    let mut paths = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains("/run-")).unwrap();
    let mut contents = std::fs::read(&path).unwrap();
    let value_offset = contents.windows(10).position(|window| window == b"1000-coins").unwrap();
    // The value ends the first block. The other terms of its checksum stay the same.
    let compute_checksum = |contents: &[u8]| crc_fast::crc32_iscsi(&contents[4..value_offset + 10]);
    let old_checksum = compute_checksum(&contents);
    contents[value_offset] = b'9';
    let difference = (old_checksum ^ compute_checksum(&contents)).to_le_bytes();
    contents.iter_mut().zip(difference).for_each(|(byte, bits)| *byte ^= bits);
    std::fs::write(&path, contents).unwrap();

    let request = create_request(1, select_key("gold", HashRange::ALL));
    let mut fetch = node.engine.start_fetch(request).unwrap();
    fetch.read_blocking();
    let wrong_item =
        ReadItem::Effects { slot: 1, effects: encode_set("gold", b"9000-coins").into() };
    assert!(!fetch.is_confirmed());
    assert_eq!(fetch.finish().unwrap()[0], wrong_item);
}
