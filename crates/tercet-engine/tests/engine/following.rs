//! Followers of the log, and the WAL that is retained for readers.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_engine::{EngineConfig, LogFollower};
use tercet_log::message::ReadItem;
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::model::ModelSlot;
use crate::support::*;

fn collect_items(follower: &mut LogFollower<SimulatedFileSystem>) -> Vec<ReadItem> {
    let mut items = Vec::new();
    follower.read_commits(&Default::default(), &mut |item| {
        items.push(item);
        ControlFlow::Continue(())
    });
    items
}

/// Small memtables make the follower's queue overflow, and flush the records that it has missed.
fn check_follower_against_model(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let memtable_bytes = [4 << 10, 64 << 10, 16 << 20][random.random_range(0..3)];
    let config = EngineConfig {
        memtable_bytes,
        max_retained_wal_bytes: u64::MAX,
        ..EngineConfig::minimal()
    };
    let mut node = TestNode::open(SimulatedDisk::new(seed).mount(), config).unwrap();
    node.engine.set_min_retained_wal_bytes(u64::MAX);
    let mut model = [0, 1, 2].map(|slot| ModelSlot::new(slot, u64::MAX));
    let mut write_batches = |model: &mut [ModelSlot], random: &mut ChaCha8Rng, max_count| {
        for _ in 0..random.random_range(0..max_count) {
            let mut writes = Vec::new();
            model[random.random_range(0..3)].generate_writes(random, &mut writes);
            node.writer.write(&writes).unwrap();
            node.run_background_steps().unwrap();
        }
        node.engine.clone()
    };
    let engine = write_batches(&mut model, &mut random, 30);
    // Slot 2 is not followed, and a start can be past the end of the log.
    let starts = [0, 1].map(|slot| (slot, random.random_range(1..8)));
    let (mut follower, mut next_lsns) = (engine.follow_log(&starts, || {}), BTreeMap::from(starts));
    for _ in 0..20 {
        write_batches(&mut model, &mut random, 8);
        for item in collect_items(&mut follower) {
            // Without its epoch, a flushed record cannot be told from one that was truncated.
            if let ReadItem::Failed { slot, .. } = item {
                let history = &model[usize::from(slot)].state.history;
                assert_eq!(history.find_epoch(next_lsns[&slot]), None, "seed {seed}");
                return;
            }
            let ReadItem::Records(batch) = item else { continue };
            for record in batch.decode().map(Result::unwrap) {
                let slot = record.header().slot;
                let next_lsn = next_lsns.get_mut(&slot).unwrap();
                let expected = &model[usize::from(slot)].records[*next_lsn as usize - 1];
                assert_eq!(record, *expected, "seed {seed}");
                *next_lsn += 1;
            }
        }
        for (slot, start_lsn) in starts {
            let commit_lsn = model[usize::from(slot)].state.commit_lsn;
            assert_eq!(next_lsns[&slot], start_lsn.max(commit_lsn + 1), "seed {seed}");
        }
    }
}

#[test]
fn follower_gets_exactly_the_committed_records() {
    (0..150).for_each(check_follower_against_model);
}

#[test]
fn follower_is_woken_once_and_ends_with_its_slots() {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::minimal()).unwrap();
    let wake_count = Arc::new(AtomicUsize::new(0));
    let counter = wake_count.clone();
    let mut follower = node.engine.follow_log(&[(7, 1)], move || _ = counter.fetch_add(1, Relaxed));
    assert_eq!(collect_items(&mut follower), [ReadItem::LogEnd { slot: 7, commit_lsn: 0 }]);
    (0..2).for_each(|_| node.commit(7, [encode_set("key", b"value")]).unwrap());
    // Without `LogEnd`, the records came from the writer's batches.
    assert!(matches!(collect_items(&mut follower)[..], [ReadItem::Records(_)]));
    assert_eq!(wake_count.load(Relaxed), 1);

    node.writer.remove_slots(&[7]).unwrap();
    node.commit(7, [encode_set("key", &[0; 5000])]).unwrap();
    assert!(matches!(collect_items(&mut follower)[..], [ReadItem::Failed { slot: 7, .. }]));
    assert!(follower.is_finished());
    drop(follower);
    node.commit(7, [encode_set("key", b"value")]).unwrap();
    assert_eq!(wake_count.load(Relaxed), 2);
}

#[test]
fn stalled_reader_keeps_its_log_but_never_fills_the_disk() {
    for min_record_file_bytes in [320, usize::MAX] {
        let config = EngineConfig {
            max_retained_wal_bytes: u64::MAX,
            max_disk_usage_bytes: 16 << 20,
            min_record_file_bytes,
            ..EngineConfig::minimal()
        };
        let mut node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
        let mut write_records = |count, position| {
            for seed in 0..count {
                node.engine.retain_for_readers(position, node.engine.measure_free_space().unwrap());
                node.commit(0, [encode_set("key", &generate_bytes(seed, 10_000))]).unwrap();
                node.run_background_steps().unwrap();
                assert!(!node.engine.is_disk_full().unwrap());
            }
            let has_first_record = collect_log(&node.engine, &[(0, 1)], true)[&0].1;
            (has_first_record, node.engine.get_statistics().wal_bytes >> 20)
        };
        assert!(write_records(100, Some(0)).0);
        let (has_first_record, wal_mebibytes) = write_records(2000, Some(0));
        assert!(!has_first_record && (3..=8).contains(&wal_mebibytes), "{wal_mebibytes} MiB");
        assert_eq!(write_records(1, None), (false, 0));
    }
}
