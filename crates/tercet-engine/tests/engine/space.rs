use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::{Opcode, encode_clear};
use tercet_engine::{EngineConfig, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, HashRange};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

fn create_config() -> EngineConfig {
    EngineConfig {
        memtable_bytes: 64 << 10,
        max_unflushed_wal_bytes: 128 << 10,
        max_retained_wal_bytes: u64::MAX,
        merge_fan_in: 8,
        block_bytes: 4096,
        compaction_step_bytes: 256 << 10,
        ..EngineConfig::minimal()
    }
}

/// Overwrites random keys among 32 slots of 500 keys with 256-byte values.
fn overwrite_keys(node: &mut TestNode<SimulatedFileSystem>, random: &mut ChaCha8Rng) {
    let slot = random.random_range(0..32);
    let generate_set = |_| {
        encode_set(
            &format!("key:{:04}", random.random_range(0..500)),
            &generate_bytes(random.random(), 256),
        )
    };
    node.commit(slot, (0..24).map(generate_set)).unwrap();
    node.run_background_steps().unwrap();
}

#[test]
fn disk_use_is_bounded_under_overwrites() {
    let disk = SimulatedDisk::new(0);
    let mut node = TestNode::open(disk.mount(), create_config()).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    // An uncommitted record must not pin the WAL.
    let uncommitted = create_record(99, Epoch(1), 1, &[]);
    node.writer.write(&[LogWrite::Append(uncommitted.clone())]).unwrap();
    let mut max_used_bytes = 0;
    for _ in 0..8000 {
        overwrite_keys(&mut node, &mut random);
        max_used_bytes = max_used_bytes.max(disk.get_used_bytes());
    }
    let live_bytes = 32 * 500 * (8 + 256);
    let statistics = node.engine.get_statistics();
    assert!(
        max_used_bytes <= 2 * live_bytes,
        "max_used_bytes {max_used_bytes}, live_bytes {live_bytes}"
    );
    assert!(
        statistics.run_written_bytes_total < 5 * statistics.appended_bytes_total,
        "{statistics:?}"
    );

    disk.lose_power();
    let node = TestNode::open(disk.mount(), create_config()).unwrap();
    assert_eq!(collect_log(&node.engine, &[(99, 1)], false)[&99], (vec![uncommitted], true));
}

/// Calls `write_keys` up to 8 times for each transfer of a compaction step, which is far faster
/// than compaction. Returns the final peak size of the runs, and whether appends were throttled.
fn outrun_compaction(
    mut write_keys: impl FnMut(&mut TestNode<SimulatedFileSystem>),
) -> (u64, bool) {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
    let engine = node.engine.clone();
    let (mut max_run_bytes, mut was_throttled) = (0, false);
    let mut append_batches = |_| {
        for _ in 0..8 {
            if engine.is_append_throttled() {
                was_throttled = true;
                return;
            }
            write_keys(&mut node);
            engine.run_flush_step(&mut drop).unwrap();
            let statistics = engine.get_statistics();
            if statistics.appended_bytes_total > 20 << 20 {
                max_run_bytes = max_run_bytes.max(statistics.run_bytes);
            }
        }
    };
    while engine.get_statistics().appended_bytes_total < 30 << 20 {
        if !engine.run_compaction_step(&mut append_batches).unwrap() {
            append_batches(0);
        }
    }
    (max_run_bytes, was_throttled)
}

#[test]
fn appends_are_throttled_for_garbage_but_not_for_new_keys() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut write_keys = |node: &mut TestNode<SimulatedFileSystem>, key_count: u64| {
        for slot in 0..16 {
            let generate_set = |_| {
                let key = random.random_range(0..key_count).to_string();
                encode_set(&key, &generate_bytes(random.random(), 1000))
            };
            node.commit(slot, (0..2).map(generate_set)).unwrap();
        }
    };
    let live_bytes = 16 * 64 * 1000;
    let (max_run_bytes, was_throttled) = outrun_compaction(|node| write_keys(node, 64));
    assert!(was_throttled && max_run_bytes < 8 * live_bytes, "max_run_bytes {max_run_bytes}");
    let (_, was_throttled) = outrun_compaction(|node| write_keys(node, u64::MAX));
    assert!(!was_throttled);
}

#[test]
fn small_data_set_is_checkpointed_rarely_while_busy_and_fully_once_idle() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
    let live_bytes = 250 * 256;
    let mut round_count = 0;
    while round_count < 40 || node.engine.get_statistics().run_bytes < 4 * live_bytes {
        round_count += 1;
        assert!(round_count < 50, "garbage does not accumulate");
        let generate_set = |index: u64| {
            encode_set(&index.to_string(), &generate_bytes(round_count << 8 | index, 256))
        };
        node.commit(1, (0..250).map(generate_set)).unwrap();
        node.run_background_steps().unwrap();
    }
    let statistics = node.engine.get_statistics();
    assert!(3 * statistics.checkpoint_count < statistics.flush_count, "{statistics:?}");

    node.flush();
    let run_bytes = node.engine.get_statistics().run_bytes;
    assert!(run_bytes < 2 * live_bytes, "run_bytes {run_bytes}");
}

#[test]
fn background_write_size_follows_the_wal_batch_size() {
    let config = EngineConfig { segment_bytes: 1 << 20, ..EngineConfig::default() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for (records_per_batch, expected_bytes) in [(1, 128 << 10), (200, 512 << 10), (1, 128 << 10)] {
        for batch_index in 0..6000 / records_per_batch {
            let indexes = batch_index * records_per_batch..(batch_index + 1) * records_per_batch;
            let generate_set =
                |index: u64| encode_set(&index.to_string(), &generate_bytes(index, 4000));
            node.commit(1, indexes.map(generate_set)).unwrap();
        }
        node.engine.request_flush();
        let mut max_bytes = 0;
        node.engine
            .run_flush_step(&mut |byte_count| max_bytes = max_bytes.max(byte_count))
            .unwrap();
        assert_eq!(max_bytes, expected_bytes, "records_per_batch {records_per_batch}");
    }
}

#[test]
fn checkpoint_min_tail_defers_checkpoints_but_not_merges() {
    let config = EngineConfig { checkpoint_min_tail_bytes: 1 << 30, ..create_config() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    (0..500).for_each(|_| overwrite_keys(&mut node, &mut random));
    let statistics = node.engine.get_statistics();
    assert!(statistics.checkpoint_count == 0 && statistics.merge_count > 0, "{statistics:?}");
}

#[test]
fn small_removals_reclaim_large_data() {
    type Node = TestNode<SimulatedFileSystem>;
    let strings: Vec<_> = (0..500)
        .map(|index| encode_set(&index.to_string(), &generate_bytes(index, 2000)))
        .collect();
    let large_key = vec![encode_effects("set", |encoder| {
        encoder.put_empty_value(Opcode::PutSortedSet, None);
        (0..20_000).for_each(|index| encoder.set_score(&generate_bytes(index, 50), 1.0));
    })];
    let check_removal = |payloads: &[Vec<u8>], remove: fn(&mut Node)| {
        let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
        node.commit(1, payloads.to_vec()).unwrap();
        node.commit(2, [encode_set("other", b"value")]).unwrap();
        node.flush();
        assert!(node.engine.get_statistics().run_bytes > 1_000_000);
        remove(&mut node);
        node.flush();
        let run_bytes = node.engine.get_statistics().run_bytes;
        assert!(run_bytes <= 8192, "run_bytes {run_bytes}");
        assert_eq!([1, 2].map(|slot| node.read_keyspace(slot).unwrap().len()), [0, 1]);
    };
    check_removal(&strings, |node| {
        node.commit(1, (0..500).map(|index| encode_delete(&index.to_string()))).unwrap()
    });
    check_removal(&large_key, |node| node.commit(1, [encode_delete("set")]).unwrap());
    check_removal(&strings, |node| node.writer.remove_slots(&[1]).unwrap());
    check_removal(&strings, |node| {
        let mut effects = Vec::new();
        encode_clear(&mut effects);
        node.commit(1, [effects]).unwrap();
    });
}

#[test]
fn small_files_are_combined() {
    let config = EngineConfig { checkpoint_min_tail_bytes: 1 << 30, ..create_config() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for slot in 0..300 {
        node.commit(slot, [encode_set("key", b"value")]).unwrap();
        node.flush();
        assert!(node.engine.get_statistics().run_file_count <= 70);
    }
    assert!((0..300).all(|slot| node.read_keyspace(slot).unwrap().len() == 1));
}

#[test]
fn lowering_the_memtable_factor_starts_a_flush_without_pausing_appends() {
    let config = EngineConfig { max_unflushed_wal_bytes: 1 << 20, ..create_config() };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config.clone()).unwrap();
    let engine = node.engine.clone();
    let mut fill_memtables = |count| {
        while engine.get_statistics().memtable_bytes < count * config.memtable_bytes {
            node.commit(0, [encode_set("key", &generate_bytes(0, 8000))]).unwrap();
        }
    };
    engine.set_memtable_factor(4);
    fill_memtables(3);
    assert!(!engine.run_flush_step(&mut |_| {}).unwrap());
    fill_memtables(4);
    engine.set_memtable_factor(1);
    assert!(!engine.is_flush_lagging());
    assert!(engine.run_flush_step(&mut |_| {}).unwrap());
    fill_memtables(4);
    assert!(engine.is_flush_lagging());
}

#[test]
fn filters_stay_within_their_memory_budget() {
    let measure_peak_bytes = |filter_budget_bytes| {
        let config = EngineConfig {
            filter_budget_bytes,
            max_space_overhead_percent: 100_000,
            ..EngineConfig::default()
        };
        let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
        let measure_round = |round: u64| {
            let keys = (0..5000).map(|index| format!("{round}:{index}"));
            node.commit(1, [keys.flat_map(|key| encode_set(&key, b"value")).collect()]).unwrap();
            node.flush();
            node.engine.get_statistics().index_bytes
        };
        (0..7).map(measure_round).max().unwrap()
    };
    // Each flush adds 12,500 bytes of filter, and the fences reach 2,000.
    assert!(measure_peak_bytes(u64::MAX) > 75_000);
    assert!(measure_peak_bytes(30_000) < 30_000);
}

fn encode_delete(key: &str) -> Vec<u8> {
    encode_effects(key, |encoder| encoder.delete_key())
}

/// Every level has files that span many slots, so a sweep alone needs several times the reserve.
#[test]
fn deletes_free_a_full_disk_with_many_levels() {
    const SLOT_COUNT: u64 = 128;
    for checkpoint_min_tail_bytes in [0, 1 << 30] {
        let disk = SimulatedDisk::new(0);
        disk.set_capacity(12 << 20);
        let config = EngineConfig {
            checkpoint_min_tail_bytes,
            reserved_bytes: 512 << 10,
            ..create_config()
        };
        let mut node = TestNode::open(disk.mount(), config).unwrap();
        let mut commit = |index: u64, effects| {
            node.commit((index % SLOT_COUNT) as u16, [effects]).unwrap();
            node.run_background_steps().unwrap();
            node.engine.is_disk_full().unwrap()
        };
        let encode_key = |index: u64| encode_set(&index.to_string(), &generate_bytes(index, 3000));
        let key_count = (0..).find(|&index| commit(index, encode_key(index))).unwrap();
        assert!(key_count * 3000 > 8 << 20, "key_count {key_count}");
        for index in (0..key_count).step_by(3) {
            commit(index, encode_delete(&index.to_string()));
        }
        node.flush();
        assert!(!node.engine.is_disk_full().unwrap());
        let count_keys = |slot| node.read_keyspace(slot as u16).unwrap().len() as u64;
        let expected_count = key_count + 1 - key_count.div_ceil(3);
        assert_eq!((0..SLOT_COUNT).map(count_keys).sum::<u64>(), expected_count);
    }
}

#[test]
fn deleted_keys_that_are_larger_than_the_others_are_reclaimed() {
    for value_length in [3000, 50_000] {
        let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
        let deleted_keys =
            Vec::from_iter((0..100_000 / value_length).map(|index| format!("large:{index}")));
        for slot in 0..32 {
            let small_keys = (0..500).map(|index| encode_set(&index.to_string(), b"value"));
            let generate_set = |key: &String| {
                encode_set(key, &generate_bytes(HASHER.hash_key(key.as_bytes()), value_length))
            };
            node.commit(slot, small_keys.chain(deleted_keys.iter().map(generate_set))).unwrap();
        }
        node.flush();
        let full_bytes = node.engine.get_statistics().run_bytes;
        for slot in 0..32 {
            node.commit(slot, deleted_keys.iter().map(|key| encode_delete(key))).unwrap();
        }
        // The first flush is due by its size, so only the second finds the node idle.
        (0..2).for_each(|_| node.flush());
        let run_bytes = node.engine.get_statistics().run_bytes;
        assert!(run_bytes < full_bytes / 5, "run_bytes {run_bytes}, full_bytes {full_bytes}");
    }
}

#[test]
fn zeros_are_compressed_among_incompressible_values() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
    let generate_set = |index: u64| match index % 50 {
        0 => encode_set(&index.to_string(), &vec![0; 1 << 20]),
        _ => encode_set(&index.to_string(), &generate_bytes(index, 4000)),
    };
    node.commit(1, (0..500).map(generate_set)).unwrap();
    node.flush();
    let run_bytes = node.engine.get_statistics().run_bytes;
    assert!(run_bytes < 500 * 4000 + (1 << 20), "run_bytes {run_bytes}");
}

/// Writes 1,000-byte values to 16 slots, and returns the run bytes written for each byte logged.
fn measure_amplification(
    node: &mut TestNode<SimulatedFileSystem>,
    keys: impl Iterator<Item = u64>,
) -> f64 {
    let before = node.engine.get_statistics();
    for keys in Vec::from_iter(keys).chunks(128) {
        for slot in 0..16 {
            let generate_set =
                |key: &u64| encode_set(&key.to_string(), &generate_bytes(*key, 1000));
            node.commit(
                slot,
                keys.iter().filter(|&key| key % 16 == u64::from(slot)).map(generate_set),
            )
            .unwrap();
        }
        node.run_background_steps().unwrap();
    }
    let after = node.engine.get_statistics();
    (after.run_written_bytes_total - before.run_written_bytes_total) as f64
        / (after.appended_bytes_total - before.appended_bytes_total) as f64
}

fn open_large_node() -> TestNode<SimulatedFileSystem> {
    let config = EngineConfig {
        memtable_bytes: 256 << 10,
        max_unflushed_wal_bytes: 1 << 20,
        compaction_step_bytes: 512 << 10,
        ..create_config()
    };
    TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap()
}

#[test]
fn new_keys_are_merged_once_and_overwrites_checkpointed_at_the_budget() {
    const KEY_COUNT: u64 = 40_000;
    let (mut node, mut random) = (open_large_node(), ChaCha8Rng::seed_from_u64(0));
    let amplification = measure_amplification(&mut node, 0..KEY_COUNT);
    assert!(amplification < 2.0, "amplification {amplification}");
    let keys = (0..2 * KEY_COUNT).map(|_| random.random_range(0..KEY_COUNT));
    let amplification = measure_amplification(&mut node, keys);
    assert!(amplification < 3.4, "amplification {amplification}");
    let run_bytes = node.engine.get_statistics().run_bytes;
    assert!(run_bytes < KEY_COUNT * 1550, "run_bytes {run_bytes}");
}

#[test]
fn keys_that_a_sample_found_live_are_reclaimed_once_deleted() {
    const KEY_COUNT: u64 = 8000;
    let mut node = open_large_node();
    measure_amplification(&mut node, 0..KEY_COUNT);
    assert_eq!(node.engine.get_statistics().checkpoint_count, 0);
    for slot in 0..16 {
        let keys = (u64::from(slot)..KEY_COUNT / 2).step_by(16);
        node.commit(slot, keys.map(|key| encode_delete(&key.to_string()))).unwrap();
    }
    (0..2).for_each(|_| node.flush());
    let run_bytes = node.engine.get_statistics().run_bytes;
    assert!(run_bytes < KEY_COUNT / 2 * 1550, "run_bytes {run_bytes}");
}

#[test]
fn large_keys_that_a_sample_found_live_are_reclaimed_once_deleted() {
    const KEY_COUNT: u64 = 32;
    const VALUE_LENGTH: usize = 1_000_000;
    let config = EngineConfig {
        memtable_bytes: 4 << 20,
        max_unflushed_wal_bytes: 8 << 20,
        compaction_step_bytes: 512 << 10,
        ..create_config()
    };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for slot in 0..4 {
        node.commit(slot, [encode_set("small", b"value")]).unwrap();
    }
    node.flush();
    for key in 0..KEY_COUNT {
        let set = encode_set(&key.to_string(), &generate_bytes(key, VALUE_LENGTH));
        node.commit(key as u16 % 4, [set]).unwrap();
        node.run_background_steps().unwrap();
    }
    (0..2).for_each(|_| node.flush());
    let full_bytes = node.engine.get_statistics().run_bytes;
    for key in 0..KEY_COUNT {
        node.commit(key as u16 % 4, [encode_delete(&key.to_string())]).unwrap();
    }
    (0..2).for_each(|_| node.flush());
    let run_bytes = node.engine.get_statistics().run_bytes;
    assert!(run_bytes < full_bytes / 5, "run_bytes {run_bytes}, full_bytes {full_bytes}");
}

#[test]
fn slot_with_updates_is_merged_early_and_alone() {
    let mut node = open_large_node();
    let mut max_read_bytes = 0;
    for round in 0..40 {
        let effects = encode_effects("board", |encoder| {
            (round == 0).then(|| encoder.put_empty_value(Opcode::PutSortedSet, None));
            encoder.set_score(&generate_bytes(round, 20), 1.0);
        });
        node.commit(16, [effects]).unwrap();
        let amplification = measure_amplification(&mut node, round * 256..(round + 1) * 256);
        assert!(amplification < 1.2, "amplification {amplification} in round {round}");
        let old_bytes = node.engine.get_statistics().run_read_bytes_total;
        collect_fetch(&node.engine, create_request(16, select_key("board", HashRange::ALL)))
            .unwrap();
        max_read_bytes =
            max_read_bytes.max(node.engine.get_statistics().run_read_bytes_total - old_bytes);
    }
    assert!(max_read_bytes <= 12 * 4096, "max_read_bytes {max_read_bytes}");
}

#[test]
fn checkpoint_keeps_large_values_among_small_ones_intact_and_compressed() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), create_config()).unwrap();
    let mut payloads = Vec::new();
    for round in 0..6 {
        let generate_set = |index: u64| {
            let value = generate_bytes(round << 8 | index, [1, 300, 410, 5000][index as usize % 4]);
            encode_set(&(index + 20 * round).to_string(), &value.repeat(10))
        };
        payloads.extend((0..100).map(generate_set));
        node.commit(1, payloads[payloads.len() - 100..].to_vec()).unwrap();
        node.flush();
    }
    let statistics = node.engine.get_statistics();
    assert!(statistics.checkpoint_count > 0 && statistics.run_bytes < 600_000, "{statistics:?}");
    assert!(node.read_keyspace(1).unwrap() == build_keyspace(&payloads.concat()));
}

#[test]
fn disk_that_snapshots_have_filled_is_freed_without_a_sweep() {
    const SLOT_COUNT: u16 = 128;
    let config = EngineConfig {
        memtable_bytes: 1 << 20,
        max_unflushed_wal_bytes: 1 << 20,
        compaction_step_bytes: 1 << 20,
        reserved_bytes: 4 << 20,
        max_disk_usage_bytes: 16 << 20,
        ..create_config()
    };
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
    for round in 0..16 {
        for slot in 0..SLOT_COUNT {
            node.commit(slot, [encode_set(&round.to_string(), &generate_bytes(round, 4000))])
                .unwrap();
        }
        node.engine.request_flush();
        node.engine.run_flush_step(&mut drop).unwrap();
    }
    while node.engine.run_wal_step().unwrap() {}
    // The last slots, which a sweep would reach last.
    for slot in (0..SLOT_COUNT).rev() {
        if node.engine.is_disk_full().unwrap() {
            break;
        }
        let (log, mut builder) =
            (node.engine.get_log_state(slot), node.engine.create_snapshot_builder().unwrap());
        let effects = node.scan(create_request(slot, Selection::ALL)).unwrap().effects;
        builder.add_effects(slot, &effects).unwrap();
        builder.finish_slot(slot, log.last_lsn, log.history).unwrap();
        node.writer.install_snapshot(&builder.finish().unwrap(), &[slot]).unwrap();
    }
    let before = node.engine.get_statistics();
    assert!(node.engine.is_disk_full().unwrap());
    while node.engine.is_disk_full().unwrap() {
        assert!(node.engine.run_compaction_step(&mut drop).unwrap());
        assert!(node.engine.get_statistics().run_bytes <= before.run_bytes);
    }
    let written_bytes =
        node.engine.get_statistics().run_written_bytes_total - before.run_written_bytes_total;
    assert!(written_bytes <= 2 << 20, "written_bytes {written_bytes}");
}
