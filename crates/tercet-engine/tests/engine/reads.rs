use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::Opcode;
use tercet_data::{End, hash_member};
use tercet_engine::fs::{AlignedBuffer, File, LocalFileSystem};
use tercet_engine::{EngineConfig, EngineError, Pacer, ScanRequest, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::message::{ReadError, ReadItem};
use tercet_log::{Epoch, HashRange, Incarnation};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::model::ModelSlot;
use crate::support::*;

/// Slot 1 has 5,000 strings and a sorted set of 100,000 members, spread over five sections.
fn create_node_with_large_key() -> TestNode<SimulatedFileSystem> {
    let config = EngineConfig {
        checkpoint_min_tail_bytes: u64::MAX,
        block_bytes: 4096,
        ..EngineConfig::default()
    };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    node.commit(
        1,
        [encode_effects("board", |encoder| encoder.put_empty_value(Opcode::PutSortedSet, None))],
    )
    .unwrap();
    for round in 0..5 {
        let scores = encode_effects("board", |encoder| {
            (round..100_000)
                .step_by(5)
                .for_each(|index| encoder.set_score(&generate_bytes(index, 16), index as f64));
        });
        let strings =
            (round..5000).step_by(5).map(|index| encode_set(&index.to_string(), b"value"));
        node.commit(1, strings.chain([scores])).unwrap();
        node.flush();
    }
    node
}

/// Returns the output and the number of bytes read from disk.
fn measure_scan(
    node: &TestNode<SimulatedFileSystem>,
    request: ScanRequest<'_>,
) -> (ScanOutput, u64) {
    let previous_bytes = node.engine.get_statistics().run_read_bytes_total;
    let output = node.scan(request).unwrap();
    (output, node.engine.get_statistics().run_read_bytes_total - previous_bytes)
}

/// Returns the output, and the sizes of the disk reads.
fn measure_fetch(
    node: &TestNode<SimulatedFileSystem>,
    selection: Selection<'_>,
) -> (Vec<u8>, Vec<u64>) {
    let mut fetch = node.engine.start_fetch(create_request(1, selection)).unwrap();
    let mut read_sizes = Vec::new();
    while let Some(read_id) = fetch.poll_read() {
        let (file, range) = fetch.get_read(read_id);
        let mut buffer = AlignedBuffer::new((range.end - range.start) as usize);
        file.read_direct(range.start, &mut buffer).unwrap();
        read_sizes.push(buffer.len() as u64);
        fetch.handle_read(read_id, Some(&buffer), &mut Vec::new());
    }
    let mut output = ScanOutput::default();
    fetch.finish().unwrap().into_iter().for_each(|item| _ = output.add_item(item));
    (output.effects, read_sizes)
}

#[test]
fn small_key_or_member_costs_one_read() {
    let mut node = create_node_with_large_key();
    node.commit(1, (0..1000).map(|index| encode_set(&index.to_string(), b"newer"))).unwrap();
    node.flush();
    node.commit(1, (0..100).map(|index| encode_set(&index.to_string(), b"unflushed"))).unwrap();
    let mut read_sizes = Vec::new();
    for index in 0..5000 {
        let key = index.to_string();
        let (effects, sizes) = measure_fetch(&node, select_key(&key, HashRange::ALL));
        let expected = [(100, "unflushed"), (1000, "newer"), (5000, "value")];
        let (_, expected) = expected.into_iter().find(|&(end, _)| index < end).unwrap();
        assert_eq!(effects, encode_set(&key, expected.as_bytes()));
        read_sizes.extend(sizes);
    }
    assert!((4900..4950).contains(&read_sizes.len()), "{} reads", read_sizes.len());

    // The oldest section has no filter, so a member that it lacks costs a second read.
    let previous_count = read_sizes.len();
    for index in 0..5000 {
        let member = generate_bytes(index, 16);
        let hash = hash_member(HASHER.hash_key(b"board"), &member);
        let selection = select_key("board", HashRange { first: hash, last: hash });
        let (effects, sizes) = measure_fetch(&node, selection);
        let expected = [(member, index.to_string().into_bytes())];
        assert_eq!(build_keyspace(&effects)[&b"board"[..]].1, expected.into());
        assert!(index % 5 > 0 || sizes.len() <= 2);
        read_sizes.extend(sizes);
    }
    assert!(read_sizes.len() - previous_count < 9050, "{} reads", read_sizes.len());
    assert!(read_sizes.iter().sum::<u64>() < 8192 * read_sizes.len() as u64);

    let statistics = node.engine.get_statistics();
    assert!(statistics.index_bytes < statistics.run_bytes / 10, "{statistics:?}");
}

#[test]
fn scan_of_one_hash_prefix_skips_the_sections_without_it() {
    let node = create_node_with_large_key();
    let mut total_bytes = 0;
    for key in (0..500).map(|index| index.to_string()) {
        let (key_hash, bit_count) =
            (HASHER.hash_key(key.as_bytes()), tercet_data::FINGERPRINT_BITS);
        let range = HashRange::from_prefix(key_hash >> (u64::BITS - bit_count), bit_count);
        let (output, read_bytes) = measure_scan(&node, create_request(1, Selection::Range(range)));
        assert_eq!(output.effects, encode_set(&key, b"value"));
        total_bytes += read_bytes;
    }
    // Two of the five sections: the key's, and the oldest, which has no filter.
    assert!(total_bytes <= 500 * 2 * 8192, "total_bytes {total_bytes}");
}

#[test]
fn fenced_slot_is_indexed_before_its_first_fetch() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::default()).unwrap();
    node.commit(1, (0..50_000).map(|index| encode_set(&index.to_string(), b"value"))).unwrap();
    let request = create_request(1, select_key("7", HashRange::ALL));
    assert!(collect_fetch(&node.engine, request).is_none() && !node.engine.needs_index_step());
    let fence = LogWrite::Fence { slot: 1, epoch: Epoch(2), incarnation: Incarnation(2) };
    node.writer.write(&[fence]).unwrap();
    assert!(node.engine.needs_index_step() && node.engine.run_index_step());
    assert_eq!(collect_fetch(&node.engine, request).unwrap().effects, encode_set("7", b"value"));
}

#[test]
fn narrow_scan_reads_one_block_per_section() {
    let node = create_node_with_large_key();
    let hash = HASHER.hash_key(b"10");
    let selection = Selection::Range(HashRange { first: hash - 1000, last: hash + 1000 });
    let (output, read_bytes) = measure_scan(&node, create_request(1, selection));
    assert_eq!(output.effects, encode_set("10", b"value"));
    assert!(read_bytes <= 5 * 8192, "read_bytes {read_bytes}");
}

#[test]
fn partial_reads_skip_the_rest_of_the_slot() {
    let node = create_node_with_large_key();
    let run_bytes = node.engine.get_statistics().run_bytes;

    let (output, read_bytes) =
        measure_scan(&node, create_request(1, select_key("10", HashRange::ALL)));
    assert_eq!(output.effects, encode_set("10", b"value"));
    assert!(read_bytes < 16 << 10, "read_bytes {read_bytes}");

    let member = generate_bytes(777, 16);
    let hash = hash_member(HASHER.hash_key(b"board"), &member);
    let (output, read_bytes) = measure_scan(
        &node,
        create_request(1, select_key("board", HashRange { first: hash, last: hash })),
    );
    assert_eq!(
        build_keyspace(&output.effects)[&b"board"[..]].1,
        [(member, b"777".to_vec())].into()
    );
    assert!(read_bytes < run_bytes / 20, "read_bytes {read_bytes}, run_bytes {run_bytes}");

    let (output, read_bytes) = measure_scan(
        &node,
        ScanRequest { max_key_bytes: Some(1 << 20), ..create_request(1, Selection::ALL) },
    );
    assert_eq!(build_keyspace(&output.effects).len(), 5000);
    let whole_key = node.scan(create_request(1, select_key("board", HashRange::ALL))).unwrap();
    assert_eq!(output.large_keys, [(b"board".to_vec(), whole_key.effects.len() as u64)]);
    assert!(read_bytes < run_bytes / 5, "read_bytes {read_bytes}, run_bytes {run_bytes}");
}

#[test]
fn fetch_estimates_an_unflushed_key_from_its_distinct_members() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::default()).unwrap();
    for (key, member_count) in [("large", 50_000), ("busy", 500)] {
        let effects = encode_effects(key, |encoder| {
            encoder.put_empty_value(Opcode::PutSortedSet, None);
            for index in 0..50_000 {
                encoder.set_score(&generate_bytes(index % member_count, 16), index as f64);
            }
        });
        node.commit(1, [effects]).unwrap();
    }
    let fetch_key = |key, max_key_bytes| {
        let request = create_request(1, select_key(key, HashRange::ALL));
        node.scan(ScanRequest { max_key_bytes, ..request }).unwrap()
    };
    let exact_bytes = fetch_key("large", None).effects.len() as u64;
    let error_bytes = fetch_key("large", Some(1 << 20)).large_keys[0].1.abs_diff(exact_bytes);
    // An exact size would mean that the whole key was sorted.
    assert!((1..exact_bytes / 5).contains(&error_bytes), "{error_bytes} of {exact_bytes} bytes");
    assert_eq!(fetch_key("busy", Some(1 << 20)).effects, fetch_key("busy", None).effects);
}

#[test]
fn scan_is_isolated_from_slot_removal() {
    let mut node = create_node_with_large_key();
    let expected = node.scan(create_request(1, Selection::ALL)).unwrap();
    let mut actual = ScanOutput::default();
    let mut scanner = node.engine.create_scanner(Default::default());
    let mut remove_slot = |item| {
        node.writer.remove_slots(&[1]).unwrap();
        node.flush();
        actual.add_item(item)
    };
    scanner.scan(create_request(1, Selection::ALL), &mut remove_slot).unwrap();
    assert_eq!(node.engine.get_statistics().run_file_count, 0);
    assert!(actual.effects == expected.effects && actual.lsn == expected.lsn);
}

#[test]
fn scan_past_the_durable_log_is_behind() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::minimal()).unwrap();
    node.commit(1, [encode_set("key", b"value")]).unwrap();
    let result =
        node.scan(ScanRequest { commit_lsn: 3, min_lsn: 3, ..create_request(1, Selection::ALL) });
    assert!(matches!(result, Err(EngineError::Behind { commit_lsn: 2, .. })));
}

#[test]
fn read_log_serves_flushed_records_while_the_wal_is_retained() {
    let disk = SimulatedDisk::new(0);
    let config = EngineConfig { max_retained_wal_bytes: u64::MAX, ..EngineConfig::minimal() };
    let mut node = TestNode::open(disk.mount(), config.clone()).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    // Every tenth record is longer than a segment.
    let create_payload = |index| {
        encode_set("key", &generate_bytes(index, if index % 10 == 0 { 70_000 } else { 100 }))
    };
    for index in 0..300 {
        node.commit((index % 3) as u16, [create_payload(index)]).unwrap();
        node.run_background_steps().unwrap();
    }
    disk.lose_power();
    let node = TestNode::open(disk.mount(), config).unwrap();

    let starts = [(0, 2), (1, 50), (2, 100)];
    let logs = collect_log(&node.engine, &starts, true);
    for (slot, first_lsn) in starts {
        let expected =
            (first_lsn - 2..100).map(|index| create_payload(index * 3 + u64::from(slot)));
        let (records, is_complete) = &logs[&slot];
        assert!(
            *is_complete && records.iter().map(|record| record.payload()).eq(expected),
            "slot {slot}"
        );
    }

    node.run_background_steps().unwrap();
    let logs = collect_log(&node.engine, &starts, true);
    assert_eq!([0, 2].map(|slot| (logs[&slot].0.len(), logs[&slot].1)), [(0, false), (2, true)]);
}

#[test]
fn read_log_serves_the_retained_records_of_truncated_and_pruned_logs() {
    for seed in 0..20 {
        let (disk, mut random) = (SimulatedDisk::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let config = EngineConfig { max_retained_wal_bytes: u64::MAX, ..EngineConfig::minimal() };
        let mut node = TestNode::open(disk.mount(), config.clone()).unwrap();
        node.engine.set_min_retained_wal_bytes(u64::MAX);
        let mut models = [0, 1].map(|slot| ModelSlot::new(slot, u64::MAX));
        for step in 0..100 {
            let mut writes = Vec::new();
            models.iter_mut().for_each(|model| model.generate_writes(&mut random, &mut writes));
            node.writer.write(&writes).unwrap();
            node.run_background_steps().unwrap();
            if step == 30 {
                models[1].remove();
                node.writer.remove_slots(&[1]).unwrap();
            }
        }
        node.flush();
        if seed % 2 == 0 {
            disk.lose_power();
            node = TestNode::open(disk.mount(), config).unwrap();
        }
        for first_lsn in 1..60 {
            let logs = collect_log(&node.engine, &[(0, first_lsn), (1, first_lsn)], false);
            for model in &models {
                let expected = model.records.get(first_lsn as usize - 1..).unwrap_or_default();
                let (actual, is_complete) = &logs[&model.slot];
                let slot = model.slot;
                assert!(*is_complete && actual == expected, "{seed}: {slot} from {first_lsn}");
            }
        }
    }
}

/// A reader that times out asks again, so a long silent pass would repeat forever.
#[test]
fn read_log_reports_too_old_before_its_pass_and_progress_during_it() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::minimal()).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    for (slot, record_count) in [(0, 1), (2, 40), (1, 1), (2, 15)] {
        for index in 0..record_count {
            node.commit(slot, [encode_set("key", &generate_bytes(index, 10_000))]).unwrap();
            node.run_background_steps().unwrap();
        }
    }
    // `None` stands for a call of the pacer.
    let (sender, receiver) = std::sync::mpsc::channel();
    let pacer_sender = sender.clone();
    let pacer = Pacer::new(move |_| {
        pacer_sender.send(None).unwrap();
        ControlFlow::Continue(())
    });
    node.engine.read_log(&[(0, 1), (1, 1)], true, &pacer, &mut |item| {
        sender.send(Some(item)).unwrap();
        ControlFlow::Continue(())
    });
    let events: Vec<_> = receiver.try_iter().skip_while(Option::is_none).collect();
    let too_old = ReadItem::Failed { slot: 0, error: ReadError::TooOld };
    assert_eq!(events[..2], [Some(too_old), None]);
    let items: Vec<_> = events.into_iter().flatten().collect();
    assert!(matches!(items.last(), Some(ReadItem::LogEnd { slot: 1, .. })));
}

#[test]
fn read_log_ends_although_a_flush_completes_during_each_pass() {
    let config = EngineConfig { max_retained_wal_bytes: u64::MAX, ..EngineConfig::minimal() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    let engine = node.engine.clone();
    engine.set_min_retained_wal_bytes(u64::MAX);
    node.commit(0, [encode_set("key", b"flushed")]).unwrap();
    node.flush();
    node.commit(0, [encode_set("key", b"unflushed")]).unwrap();
    let node = parking_lot::Mutex::new(node);
    let pacer = Pacer::new(move |_| {
        let mut node = node.lock();
        assert!(node.engine.get_log_state(0).last_lsn < 200, "the read follows the writes");
        node.commit(0, [encode_set("key", b"later")]).unwrap();
        node.flush();
        ControlFlow::Continue(())
    });
    let (mut lsns, mut end) = (Vec::new(), None);
    engine.read_log(&[(0, 1)], true, &pacer, &mut |item| {
        match item {
            ReadItem::Records(records) => {
                lsns.extend(records.decode().map(|record| record.unwrap().header().lsn));
            }
            item => end = Some(item),
        }
        ControlFlow::Continue(())
    });
    assert_eq!((lsns, end), (vec![1, 2, 3], Some(ReadItem::LogEnd { slot: 0, commit_lsn: 3 })));
}

#[test]
fn segments_that_expire_during_a_pass_fail_only_their_own_slots() {
    let config = EngineConfig { max_retained_wal_bytes: u64::MAX, ..EngineConfig::minimal() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    for slot in [0; 40].into_iter().chain([1]) {
        node.commit(slot, [encode_set("key", &generate_bytes(0, 100))]).unwrap();
        node.commit(2, [encode_set("key", b"value")]).unwrap();
    }
    node.flush();
    // This indexes the segments for the next read.
    assert!(collect_log(&node.engine, &[(0, 1)], true)[&0].1);
    let engine = node.engine.clone();
    let read_count = std::sync::atomic::AtomicUsize::new(0);
    let pacer = Pacer::new(move |_| {
        // Up to eight reads are for the last segment, which has no index yet.
        if read_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) == 10 {
            engine.set_min_retained_wal_bytes(0);
            while engine.run_wal_step().unwrap() {}
        }
        ControlFlow::Continue(())
    });
    let mut ends = Vec::new();
    node.engine.read_log(&[(0, 1), (1, 1)], true, &pacer, &mut |item| {
        ends.extend((!matches!(item, ReadItem::Records(_))).then_some(item));
        ControlFlow::Continue(())
    });
    assert!(ends.contains(&ReadItem::Failed { slot: 0, error: ReadError::TooOld }), "{ends:?}");
    assert!(ends.contains(&ReadItem::LogEnd { slot: 1, commit_lsn: 2 }), "{ends:?}");
}

#[test]
fn read_log_accepts_unaligned_scan_read_bytes() {
    let config = EngineConfig {
        max_retained_wal_bytes: u64::MAX,
        scan_read_bytes: 10_000,
        ..EngineConfig::minimal()
    };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    node.commit(0, [encode_set("key", b"value")]).unwrap();
    node.flush();
    let (records, is_complete) = &collect_log(&node.engine, &[(0, 2)], true)[&0];
    assert_eq!((records.len(), *is_complete), (1, true));
}

#[test]
fn read_log_finds_starts_on_both_sides_of_every_flush() {
    let config = EngineConfig { max_retained_wal_bytes: u64::MAX, ..EngineConfig::minimal() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    // Slot 1 is written once per several flushes. LSN 1 of each slot starts its epoch.
    for index in 0..400 {
        let payload = encode_set("key", &generate_bytes(index, 1000));
        node.commit((index % 20 == 0).into(), [payload]).unwrap();
        node.run_background_steps().unwrap();
    }
    for busy_lsn in 2..=381 {
        let quiet_lsn = 2 + busy_lsn * 7 % 20;
        let logs = collect_log(&node.engine, &[(0, busy_lsn), (1, quiet_lsn)], true);
        let actual = [0, 1].map(|slot| (logs[&slot].0.len() as u64, logs[&slot].1));
        assert_eq!(actual, [(382 - busy_lsn, true), (22 - quiet_lsn, true)]);
    }
}

/// Each record sets 20 keys to its LSN, so any mix of two states is visible.
#[test]
fn concurrent_scans_are_consistent_on_a_real_disk() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let open_node = || {
        TestNode::open(LocalFileSystem::new(&directory).unwrap(), EngineConfig::minimal()).unwrap()
    };
    let create_payload = |lsn: u64| {
        (0..20)
            .flat_map(|index| encode_set(&index.to_string(), &lsn.to_le_bytes()))
            .collect::<Vec<_>>()
    };
    let mut node = open_node();
    assert!(LocalFileSystem::new(&directory).is_err(), "the directory is not locked");
    node.commit(1, [create_payload(2)]).unwrap();
    let (engine, is_done) = (node.engine.clone(), AtomicBool::new(false));
    let check_scan = || {
        let output = collect_scan(
            &mut engine.create_scanner(Default::default()),
            create_request(1, Selection::ALL),
        )?;
        assert_eq!(
            build_keyspace(&output.effects),
            build_keyspace(&create_payload(output.lsn.unwrap()))
        );
        Ok(true)
    };
    let steps: [&(dyn Fn() -> Result<bool, EngineError> + Sync); 5] = [
        &|| engine.run_wal_step(),
        &|| engine.run_flush_step(&mut |_| {}),
        &|| engine.run_compaction_step(&mut |_| {}),
        &|| engine.run_scrub_step(),
        &check_scan,
    ];
    std::thread::scope(|scope| {
        for step in steps {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    step().unwrap();
                    std::thread::sleep(std::time::Duration::from_micros(100));
                }
            });
        }
        let result = (3..=1000).try_for_each(|lsn| node.commit(1, [create_payload(lsn)]));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    assert!(engine.get_corrupt_slots().is_empty());
    drop((node, engine));
    assert_eq!(open_node().read_keyspace(1).unwrap(), build_keyspace(&create_payload(1000)));
}

#[test]
fn listing_finds_flushed_and_unflushed_large_keys_without_reading_the_disk() {
    let mut node = create_node_with_large_key();
    let request = create_request(1, Selection::ALL);
    let list_keys = |node: &TestNode<_>| {
        let mut output = ScanOutput::default();
        let mut scanner = node.engine.create_scanner(Pacer::new(|_| ControlFlow::Break(())));
        scanner.list_large_keys(request, 1 << 20, &mut |item| output.add_item(item)).unwrap();
        let exact_bytes = node.scan(request).unwrap().effects.len() as u64;
        assert!(output.slot_bytes >= exact_bytes && output.effects.is_empty());
        let names = output.large_keys.into_iter().map(|(key, _)| String::from_utf8(key).unwrap());
        std::collections::BTreeSet::from_iter(names).into_iter().collect::<Vec<_>>()
    };
    node.commit(1, [encode_set("string", &generate_bytes(0, 2 << 20))]).unwrap();
    assert_eq!(list_keys(&node), ["board", "string"]);
    node.commit(1, [encode_set("board", b"small")]).unwrap();
    assert_eq!(list_keys(&node), ["string"]);

    // More than a listing would index.
    node.commit(
        1,
        [encode_effects("set", |encoder| encoder.put_empty_value(Opcode::PutSet, None))],
    )
    .unwrap();
    let add_member = |index: u64| {
        let member =
            encode_effects("set", |encoder| encoder.add_member(&generate_bytes(index, 40)));
        [member, encode_set(&format!("key:{index}"), &[0; 100])].concat()
    };
    node.commit(1, (0..50_000).map(add_member)).unwrap();
    assert!(list_keys(&node).ends_with(&["set".to_owned(), "string".to_owned()]));
}

#[test]
fn large_new_list_is_folded_only_if_it_has_removals() {
    let element = generate_bytes(0, 1000);
    let mut effects =
        encode_effects("list", |encoder| encoder.put_empty_value(Opcode::PutList, None));
    let push = encode_effects("list", |encoder| encoder.push_elements(End::Back, [&element[..]]));
    effects.extend(push.repeat(5000));
    let pop = encode_effects("list", |encoder| encoder.pop_elements(End::Front, 4999, 1));
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::default()).unwrap();
    node.commit(1, [effects.clone()]).unwrap();
    node.commit(2, [effects.clone(), pop]).unwrap();
    for _ in 0..2 {
        let read_effects = |slot| node.scan(create_request(slot, Selection::ALL)).unwrap().effects;
        assert!(read_effects(1) == effects);
        assert!(read_effects(2).len() < 2 * element.len());
        node.flush();
    }
}

#[test]
fn scans_of_a_few_slots_in_many_files_read_each_block_about_once() {
    const FILE_COUNT: u64 = 48;
    let config = EngineConfig { memtable_bytes: 8 << 20, ..EngineConfig::default() };
    let mut node = TestNode::open(SimulatedDisk::new(1).mount(), config).unwrap();
    for file_index in 0..FILE_COUNT {
        // Like the players of a preload, each slot is in only some of the files.
        for slot in (0..512).filter(|&slot| (u64::from(slot) + file_index).is_multiple_of(4)) {
            let value = generate_bytes(file_index, 3000);
            node.commit(slot, [encode_set(&format!("key:{file_index}"), &value)]).unwrap();
        }
        node.engine.request_flush();
        node.engine.run_flush_step(&mut |_| {}).unwrap();
    }
    let (before, read_count) = (node.engine.get_statistics(), Arc::new(AtomicU64::new(0)));
    for first_slot in (0..512).step_by(64) {
        let read_count = read_count.clone();
        let pacer = Pacer::from_delay(move |_| _ = read_count.fetch_add(1, Ordering::Relaxed));
        let (mut scanner, slots) = (node.engine.create_scanner(pacer), first_slot..first_slot + 64);
        scanner.plan_slots(slots.clone());
        for slot in slots {
            let output = collect_scan(&mut scanner, create_request(slot, Selection::ALL)).unwrap();
            assert_eq!(build_keyspace(&output.effects).len() as u64, FILE_COUNT / 4);
        }
    }
    let read_bytes =
        node.engine.get_statistics().run_read_bytes_total - before.run_read_bytes_total;
    let (read_count, run_bytes) = (read_count.load(Ordering::Relaxed), before.run_bytes);
    assert!(
        read_count <= 8 * FILE_COUNT && read_bytes < run_bytes + run_bytes / 8,
        "{read_count} reads of {read_bytes} bytes, for {run_bytes}"
    );
}
