//! The cost, space and recovery of hot copies. `randomized.rs` compares their contents with the model.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tercet_data::effect::DigestBuilder;
use tercet_data::{End, FINGERPRINT_BITS, Transaction, get_hash_prefix};
use tercet_engine::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use tercet_engine::{EngineConfig, HotKeyLists, Pacer, Result, ScanRequest, Selection};
use tercet_log::message::{HotKeyList, KeyDigest, ReadItem};
use tercet_log::{HashRange, Lsn, Slot};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};
use tercet_testkit::expect_known_failure;

use crate::support::*;

type Node = TestNode<SimulatedFileSystem>;

const KEY_COUNT: u64 = 4000;
const VALUE_BYTES: u64 = 5000;

pub fn create_list(slot: Slot, key_hashes: impl Iterator<Item = u64>) -> Arc<HotKeyList> {
    let hash_prefixes = Vec::from_iter(BTreeSet::from_iter(key_hashes.map(get_hash_prefix)));
    let memory_bytes = hash_prefixes.len() as u64 * VALUE_BYTES;
    Arc::new(HotKeyList { slot, memory_bytes, hash_prefixes, ..HotKeyList::default() })
}

fn get_range(prefix: u32) -> HashRange {
    HashRange::from_prefix(prefix.into(), FINGERPRINT_BITS)
}

/// Checks the keys and any stored digest of a prefix at an LSN. Returns whether a hot copy has supplied them.
/// `has_absent_key` is true if the log writes a key of the prefix that does not exist at that LSN.
pub fn check_prefix(
    node: &Node,
    (slot, prefix, commit_lsn): (Slot, u32, Lsn),
    expected: &Keyspace,
    has_absent_key: bool,
) -> Result<bool> {
    let mut scanner = node.engine.create_scanner(Pacer::default());
    let mut range = get_range(prefix);
    scanner.plan_ranges([(slot, &mut range)].into_iter(), true);
    let request = ScanRequest { commit_lsn, ..create_request(slot, Selection::Range(range)) };
    let snapshot = scanner.open_snapshot(&request)?;
    let output = collect_scan(&mut scanner, request)?;
    let actual = build_keyspace(&output.effects);
    // A copy has one of the keys whose prefixes collide, which can be the absent one.
    let is_from_hot_copy = snapshot.is_from_hot_copy();
    let is_one_key = actual.len() == 1 || actual.is_empty() && has_absent_key;
    let is_subset = actual.iter().all(|(key, value)| expected.get(key) == Some(value));
    let is_correct = actual == *expected || is_from_hot_copy && is_one_key && is_subset;
    assert!(is_correct, "wrong result of {request:?}");
    if let Some([stored, _]) = snapshot.find_stored_digests() {
        let mut builder = DigestBuilder::new(0..=u64::MAX);
        builder.add_effects(&output.effects).unwrap();
        builder.finish_key();
        let convert = |(key_hash, value)| KeyDigest { key_hash, value: Some(value) };
        assert_eq!(stored, ReadItem::Digests(builder.drain_digests().map(convert).collect()));
    }
    assert!(!(is_from_hot_copy && scanner.is_confirmed(&snapshot, request.selection)));
    Ok(is_from_hot_copy)
}

fn create_config() -> EngineConfig {
    EngineConfig { segment_bytes: 1 << 20, reserved_bytes: 1 << 20, ..EngineConfig::default() }
}

fn write_keys(node: &mut Node, indexes: Range<u64>, version: u64) {
    let encode = |index: u64| {
        encode_set(&index.to_string(), &generate_bytes(index + version, VALUE_BYTES as usize))
    };
    node.commit(0, indexes.map(encode)).unwrap();
    node.flush();
}

fn create_node(disk: &SimulatedDisk) -> Node {
    let mut node = Node::open(disk.mount(), create_config()).unwrap();
    write_keys(&mut node, 0..KEY_COUNT, 0);
    node
}

fn list_keys(indexes: impl Iterator<Item = u64>) -> Arc<HotKeyList> {
    create_list(0, indexes.map(|index| HASHER.hash_key(index.to_string().as_bytes())))
}

fn update_copies(node: &Node, list: &Arc<HotKeyList>) {
    let plan = node.engine.plan_hot_copies(&HotKeyLists::from([(0, list.clone())])).unwrap();
    for batch in &plan.batches {
        node.engine.update_hot_copies(batch, &mut drop).unwrap();
    }
    node.engine.release_hot_copy_space().unwrap();
}

/// Reads the listed keys, compares them with a scan, and returns the number and size of the disk reads.
fn read_keys(node: &Node, list: &HotKeyList) -> Result<[u64; 2]> {
    let totals = Arc::new([0, 0].map(AtomicU64::new));
    let mut scanner = node.engine.create_scanner(Pacer::from_delay({
        let totals = totals.clone();
        move |byte_count| {
            totals[0].fetch_add(1, Ordering::Relaxed);
            totals[1].fetch_add(byte_count as u64, Ordering::Relaxed);
        }
    }));
    let mut ranges = Vec::from_iter(list.hash_prefixes.iter().map(|&prefix| get_range(prefix)));
    scanner.plan_ranges(ranges.iter_mut().map(|range| (0, range)), true);
    let mut effects = Vec::new();
    for range in ranges {
        let output = collect_scan(&mut scanner, create_request(0, Selection::Range(range)))?;
        effects.extend(output.effects);
    }
    let mut expected = node.read_keyspace(0)?;
    expected.retain(|key, _| list.hash_prefixes.contains(&get_hash_prefix(HASHER.hash_key(key))));
    assert!(build_keyspace(&effects) == expected);
    Ok(totals.each_ref().map(|total| total.load(Ordering::Relaxed)))
}

fn list_hot_files(disk: &SimulatedDisk) -> Vec<String> {
    disk.mount().list().unwrap().into_iter().filter(|name| name.starts_with("hot-")).collect()
}

#[test]
fn copy_needs_few_reads_after_writes_a_checkpoint_and_a_restart() {
    let disk = SimulatedDisk::new(0);
    let (mut node, list) = (create_node(&disk), list_keys(0..200));
    assert!(read_keys(&node, &list).unwrap()[0] > 100);
    update_copies(&node, &list);
    let check_cost = |node: &Node| {
        let [read_count, read_bytes] = read_keys(node, &list).unwrap();
        assert!(read_count <= 20, "read_count {read_count}");
        assert!(read_bytes < list.memory_bytes * 3 / 2, "read_bytes {read_bytes}");
    };
    check_cost(&node);
    write_keys(&mut node, 190..220, 1);
    check_cost(&node);
    update_copies(&node, &list);
    let checkpoint_count = node.engine.get_statistics().checkpoint_count;
    write_keys(&mut node, 200..KEY_COUNT, 2);
    assert!(node.engine.get_statistics().checkpoint_count > checkpoint_count);
    check_cost(&node);

    update_copies(&node, &list);
    disk.lose_power();
    let node = Node::open(disk.mount(), create_config()).unwrap();
    assert_eq!(node.engine.get_copied_lists()[&0], list);
    check_cost(&node);
}

#[test]
fn changing_list_keeps_the_copy_dense_and_rewrites_few_keys() {
    let node = create_node(&SimulatedDisk::new(0));
    let initial_bytes = node.engine.get_statistics().run_written_bytes_total;
    for start in (0..2000).step_by(20) {
        let list = list_keys(start..start + 300);
        update_copies(&node, &list);
        assert!(node.engine.get_statistics().hot_copy_bytes < 2 * list.memory_bytes);
        assert!(read_keys(&node, &list).unwrap()[0] <= 30);
    }
    let written_bytes = node.engine.get_statistics().run_written_bytes_total - initial_bytes;
    assert!(written_bytes < 2 * 2300 * VALUE_BYTES, "written_bytes {written_bytes}");
}

#[test]
fn files_that_become_sparse_together_are_rewritten_by_several_updates() {
    let node = create_node(&SimulatedDisk::new(0));
    (1..=16).for_each(|count| update_copies(&node, &list_keys(0..40 * count)));
    let list = list_keys((0..640).filter(|index| index % 5 < 2).chain(640..650));
    for _ in 0..8 {
        let initial_bytes = node.engine.get_statistics().run_written_bytes_total;
        update_copies(&node, &list);
        let written_bytes = node.engine.get_statistics().run_written_bytes_total - initial_bytes;
        assert!(written_bytes < list.memory_bytes / 3, "written_bytes {written_bytes}");
        let lists = HotKeyLists::from([(0, list.clone())]);
        assert_eq!(node.engine.count_hot_keys(&lists).missing_count, 0);
    }
    assert!(node.engine.get_statistics().hot_copy_bytes < list.memory_bytes * 3 / 2);
}

#[test]
fn batch_copies_the_keys_that_were_listed_after_its_plan() {
    let node = create_node(&SimulatedDisk::new(0));
    let [old_lists, lists] =
        [0..200, 50..250].map(|keys| HotKeyLists::from([(0, list_keys(keys))]));
    let mut batch = node.engine.plan_hot_copies(&old_lists).unwrap().batches.remove(0);
    batch.replace_lists(&lists);
    assert_eq!(node.engine.count_hot_keys(&lists).missing_count, 200);
    node.engine.update_hot_copies(&batch, &mut drop).unwrap();
    assert_eq!(node.engine.count_hot_keys(&lists).missing_count, 0);
}

fn fetch_keys(node: &Node, indexes: Range<u64>) {
    for key in indexes.map(|index| index.to_string()) {
        collect_fetch(&node.engine, create_request(0, select_key(&key, HashRange::ALL))).unwrap();
    }
}

fn read_as_successor(node: &Node, list: &HotKeyList, pacer: Pacer) {
    let mut scanner = node.engine.create_scanner(pacer);
    for &prefix in &list.hash_prefixes {
        let request = create_request(0, Selection::Range(get_range(prefix)));
        let snapshot = scanner.open_snapshot(&request).unwrap();
        scanner.scan_one_key(snapshot, request, &mut |_| ControlFlow::Continue(())).unwrap();
    }
}

#[test]
fn copies_of_a_new_hot_key_need_no_read_beside_those_of_its_owner_and_successor() {
    let nodes = [0, 1, 2].map(|seed| create_node(&SimulatedDisk::new(seed)));
    nodes.iter().for_each(|node| update_copies(node, &list_keys(0..200)));
    fetch_keys(&nodes[0], 200..210);
    read_as_successor(&nodes[1], &list_keys(200..210), Pacer::default());
    let read_count = Arc::new(AtomicU64::new(0));
    for node in nodes {
        let read_count = read_count.clone();
        let pacer = Pacer::from_delay(move |_| _ = read_count.fetch_add(1, Ordering::Relaxed));
        let engine = node.engine.with_step_pacer(pacer);
        update_copies(&Node { engine, ..node }, &list_keys(0..210));
    }
    let read_count = read_count.load(Ordering::Relaxed);
    assert!(read_count <= 10, "read_count {read_count}");
    expect_known_failure(match read_count {
        0 => Ok(()),
        _ => Err(format!("the copies of 10 keys needed {read_count} more reads")),
    });
}

#[test]
fn replica_reads_a_new_hot_key_once_for_its_owner_its_successor_and_its_copy() {
    let node = create_node(&SimulatedDisk::new(0));
    update_copies(&node, &list_keys(0..200));
    fetch_keys(&node, 200..210);
    read_as_successor(&node, &list_keys(210..220), Pacer::default());

    let pacer = Pacer::from_delay(|byte_count| panic!("unexpected read of {byte_count} bytes"));
    read_as_successor(&node, &list_keys(200..210), pacer.clone());
    let (node, list) =
        (Node { engine: node.engine.with_step_pacer(pacer), ..node }, list_keys(0..220));
    update_copies(&node, &list);
    assert!(read_keys(&node, &list).unwrap()[0] <= 20);
}

#[test]
fn slot_that_is_mostly_hot_or_has_no_list_has_no_copy() {
    let disk = SimulatedDisk::new(0);
    let node = create_node(&disk);
    for (key_count, has_copy) in [(3000, false), (200, true), (0, false)] {
        update_copies(&node, &list_keys(0..key_count));
        assert_eq!(!list_hot_files(&disk).is_empty(), has_copy, "{key_count} keys");
    }
}

#[test]
fn copies_give_way_before_the_disk_counts_as_full() {
    let disk = SimulatedDisk::new(0);
    let node = create_node(&disk);
    disk.set_capacity(1 << 30);
    let measure_surplus = || node.engine.measure_free_space().unwrap().surplus_bytes;
    let (surplus_bytes, list) = (measure_surplus(), list_keys(0..200));
    update_copies(&node, &list);
    assert_eq!((measure_surplus(), list_hot_files(&disk).len()), (surplus_bytes, 1));
    disk.set_capacity((1 << 30) - surplus_bytes + 2 * list.memory_bytes);
    node.engine.release_hot_copy_space().unwrap();
    assert!(list_hot_files(&disk).is_empty() && !node.engine.is_disk_full().unwrap());
    read_keys(&node, &list).unwrap();

    let written_bytes = node.engine.get_statistics().run_written_bytes_total;
    update_copies(&node, &list);
    assert_eq!(node.engine.get_statistics().run_written_bytes_total, written_bytes);
}

#[test]
fn damaged_copy_is_discarded_and_leaves_its_slot_intact() {
    let disk = SimulatedDisk::new(0);
    let (node, list) = (create_node(&disk), list_keys(0..200));
    update_copies(&node, &list);
    let file = disk.mount().open(&list_hot_files(&disk)[0]).unwrap();
    file.write_direct(0, &AlignedBuffer::new(PAGE_SIZE)[..PAGE_SIZE]).unwrap();
    assert!(read_keys(&node, &list).is_err());
    assert!(node.engine.get_corrupt_slots().is_empty());
    read_keys(&node, &list).unwrap();
    update_copies(&node, &list);
    assert!(read_keys(&node, &list).unwrap()[0] <= 20);
}

/// An earlier release ignores the copies, also when it quarantines all other files.
#[test]
fn copy_of_another_directory_is_removed() {
    let disk = SimulatedDisk::new(0);
    update_copies(&create_node(&disk), &list_keys(0..200));
    let fs = disk.mount();
    let names = list_hot_files(&disk);
    names.iter().for_each(|name| fs.rename(name, &format!("kept-{name}")).unwrap());
    let other_names = fs.list().unwrap().into_iter().filter(|name| !name.starts_with("kept-"));
    other_names.for_each(|name| fs.remove(&name).unwrap());
    let open_node = || {
        let (engine, writer) =
            tercet_engine::Engine::open(disk.mount(), create_config(), 2).unwrap();
        Node { engine, writer }
    };
    write_keys(&mut open_node(), 0..KEY_COUNT, 1);
    names.iter().for_each(|name| fs.rename(&format!("kept-{name}"), name).unwrap());
    read_keys(&open_node(), &list_keys(0..200)).unwrap();
    assert!(list_hot_files(&disk).is_empty());
}

#[test]
fn copy_of_a_removed_slot_is_not_recovered() {
    let disk = SimulatedDisk::new(0);
    let (mut node, list) = (create_node(&disk), list_keys(0..200));
    update_copies(&node, &list);
    node.writer.remove_slots(&[0]).unwrap();
    write_keys(&mut node, 0..KEY_COUNT, 1);
    assert!(!list_hot_files(&disk).is_empty());
    read_keys(&Node::open(disk.mount(), create_config()).unwrap(), &list).unwrap();
}

fn copy_hot_files(source: &SimulatedDisk, target: &SimulatedDisk) {
    for name in list_hot_files(source) {
        let file = source.mount().open(&name).unwrap();
        let length = file.get_length().unwrap() as usize;
        let bytes = &mut AlignedBuffer::new(length)[..length];
        file.read_direct(0, bytes).unwrap();
        target.mount().create(&name).unwrap().write_direct(0, bytes).unwrap();
    }
}

#[test]
fn copy_of_a_lost_history_is_not_recovered_once_its_lsn_is_reached_again() {
    let [lost_disk, disk] = [0, 1].map(SimulatedDisk::new);
    let [mut lost_node, _] = [&lost_disk, &disk].map(|disk| {
        let mut node = create_node(disk);
        // This slot's copy keeps the shared file in use.
        node.commit(1, [encode_set("0", b"value")]).unwrap();
        node.flush();
        node
    });
    write_keys(&mut lost_node, 0..100, 1);
    let list = list_keys(0..200);
    let lists = HotKeyLists::from([(0, list.clone()), (1, create_list(1, [0].into_iter()))]);
    let config = EngineConfig { copies_all_hot_keys: true, ..create_config() };
    let engine = Node::open(lost_disk.mount(), config).unwrap().engine;
    engine
        .update_hot_copies(&engine.plan_hot_copies(&lists).unwrap().batches[0], &mut drop)
        .unwrap();
    copy_hot_files(&lost_disk, &disk);

    write_keys(&mut Node::open(disk.mount(), create_config()).unwrap(), 0..100, 2);
    read_keys(&Node::open(disk.mount(), create_config()).unwrap(), &list).unwrap();
}

/// A crash can undo a flush after an update has read its sections.
#[test]
fn copy_that_is_later_than_the_sections_is_not_recovered() {
    let [flushed_disk, disk] = [0, 1].map(SimulatedDisk::new);
    let (mut nodes, list) = ([&flushed_disk, &disk].map(create_node), list_keys(0..200));
    let mut effects = Vec::new();
    let mut table = build_table(&encode_set("0", b"value"));
    table.begin(0, &mut effects).delete(b"0").unwrap();
    table.begin(0, &mut effects).write_list(b"0").unwrap().push(End::Back, b"first");
    for node in &mut nodes {
        node.commit(0, [effects.clone()]).unwrap();
        node.flush();
    }
    effects.clear();
    table.begin(0, &mut effects).write_list(b"0").unwrap().push(End::Back, b"second");
    nodes.iter_mut().for_each(|node| node.commit(0, [effects.clone()]).unwrap());
    nodes[0].flush();
    update_copies(&nodes[0], &list);
    copy_hot_files(&flushed_disk, &disk);
    // This write makes the last commit durable.
    nodes[1].commit(1, []).unwrap();
    read_keys(&Node::open(disk.mount(), create_config()).unwrap(), &list).unwrap();
}

#[test]
fn deadline_changes_that_a_merge_has_joined_cost_no_read_for_each_key() {
    let (mut node, list) = (create_node(&SimulatedDisk::new(0)), list_keys(0..200));
    // This causes a checkpoint, which the merge leaves out.
    write_keys(&mut node, 0..KEY_COUNT, 1);
    let mut table = build_table(&node.scan(create_request(0, Selection::ALL)).unwrap().effects);
    for round in 1..=8 {
        let mut effects = Vec::new();
        for index in 0..200 {
            let (key, mut transaction) = (index.to_string(), table.begin(0, &mut effects));
            transaction.set_deadline(key.as_bytes(), Some(round)).unwrap();
        }
        node.commit(0, [effects]).unwrap();
        node.flush();
        if round == 4 {
            update_copies(&node, &list);
        }
    }
    assert_eq!(node.engine.get_statistics().merge_count, 1);
    assert!(read_keys(&node, &list).unwrap()[0] <= 20);
}

#[test]
fn push_and_pop_that_a_merge_has_cancelled_outdate_the_copy() {
    for (changes_deadline, updates_again) in [(false, false), (false, true), (true, false)] {
        let (mut node, list) = (create_node(&SimulatedDisk::new(0)), list_keys(0..200));
        let mut table = build_table(&[]);
        let mut write = |node: &mut Node, change: &dyn Fn(&mut Transaction<'_>)| {
            let mut effects = Vec::new();
            change(&mut table.begin(0, &mut effects));
            node.commit(0, [effects]).unwrap();
            node.flush();
        };
        write(&mut node, &|transaction| {
            transaction.write_list(b"0").unwrap().push(End::Back, b"a")
        });
        // This causes a checkpoint, which the merge leaves out.
        write_keys(&mut node, 1..KEY_COUNT, 1);
        write(&mut node, &|transaction| {
            transaction.write_list(b"0").unwrap().push(End::Back, b"b")
        });
        update_copies(&node, &list);
        write(&mut node, &|transaction| transaction.write_list(b"0").unwrap().pop(End::Back, 1));
        if changes_deadline {
            write(&mut node, &|transaction| _ = transaction.set_deadline(b"0", Some(1)).unwrap());
        }
        while node.engine.get_statistics().merge_count == 0 {
            write_keys(&mut node, 1000..1001, 2);
        }
        if updates_again {
            update_copies(&node, &list);
        }
        read_keys(&node, &list).unwrap();
    }
}
