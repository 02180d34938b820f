//! Listing, counting, expiry and rollback in tables that have forgotten key names.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use tercet_data::{
    ExpiryUpdate, LoadedSegment, MissingNames, Residency, SegmentBuilder, SlotTable, Transaction,
};

use crate::HASHER;
use crate::model::{Bytes, collect_scan, normalize_model, read_key};
use crate::residency::load_key;
use crate::storage::scan_range;
use crate::workload::Workload;

/// Three pairs of keys whose hashes share the 28 bits of a fingerprint.
fn find_colliding_keys() -> Vec<Bytes> {
    let mut keys_by_prefix = HashMap::new();
    let pairs = (0u32..).filter_map(|index| {
        let key = index.to_le_bytes().to_vec();
        Some([keys_by_prefix.insert(HASHER.hash_key(&key) >> 36, key.clone())?, key])
    });
    pairs.take(3).flatten().collect()
}

/// Omits `large_key`, as storage omits a key for its size.
fn read_segment(log: &[u8], range: RangeInclusive<u64>, large_key: &[u8]) -> LoadedSegment {
    let mut builder = SegmentBuilder::new(HASHER, range.clone());
    let mut has_large_key = false;
    for effect in tercet_data::effect::decode_effects(&scan_range(log, range)).map(Result::unwrap) {
        if effect.key != large_key {
            builder.push_effects(effect.encoded).unwrap();
        } else if !std::mem::replace(&mut has_large_key, true) {
            builder.push_large_key(large_key).unwrap();
        }
    }
    builder.finish().next().unwrap()
}

/// Repeats `operation` until it has all the names that it needs.
fn run_with_names<T>(
    transaction: &mut Transaction<'_>,
    (log, large_key): (&[u8], &[u8]),
    mut operation: impl FnMut(&mut Transaction<'_>) -> Result<T, MissingNames>,
) -> T {
    loop {
        let missing = match operation(transaction) {
            Ok(result) => return result,
            Err(missing) => missing,
        };
        let table = transaction.table_mut();
        let ticket = table.begin_scan(missing.hash_range());
        match missing {
            MissingNames::Range(range) => {
                let mut segment = read_segment(log, range, large_key);
                segment.keep_only_names();
                assert!(table.install_segment(&ticket, segment));
            }
            MissingNames::LargeKey { key, .. } => {
                let mut name = load_key(log, &key);
                name.evict_value();
                table.install_large_name(&ticket, &key, name);
            }
        }
    }
}

fn count_keys(transaction: &mut Transaction<'_>, storage: (&[u8], &[u8])) -> usize {
    let mut count_step = || run_with_names(transaction, storage, |inner| inner.count_keys(100));
    std::iter::repeat_with(&mut count_step).flatten().next().unwrap()
}

#[test]
fn colliding_fingerprints_never_give_a_wrong_answer() {
    let keys = find_colliding_keys();
    let (mut collision_count, mut rollback_count) = (0, 0);
    for seed in 0..if cfg!(miri) { 1 } else { 300 } {
        let mut workload = Workload::new(seed * 3 + u64::from(seed % 10 == 0));
        workload.keys.clone_from(&keys);
        let large_key = if seed % 4 < 2 { &keys[0][..] } else { b"none" };
        let mut table = SlotTable::new(HASHER);
        let mut records: Vec<Bytes> = (0..20).map(|_| workload.write_record(&mut table)).collect();
        // The model after each number of records that is not yet committed.
        let mut models = vec![workload.model.clone(); records.len() + 1];
        let mut committed_count = records.len();
        table = SlotTable::new_unloaded(HASHER);
        table.enable_versions();
        let (mut fetches, mut scans) = (Vec::new(), Vec::new());
        for _ in 0..500 {
            let (key, mut effects) = (workload.draw_key(), Vec::new());
            let log = records[..committed_count].concat();
            let storage = (&log[..], large_key);
            normalize_model(&mut workload.model, workload.now_ms);
            match workload.draw_index(40) {
                0..5 => fetches
                    .extend(table.begin_fetch(&key).map(|ticket| (ticket, load_key(&log, &key)))),
                5..9 if !fetches.is_empty() => {
                    let (ticket, loaded) = fetches.swap_remove(workload.draw_index(fetches.len()));
                    table.install_key(&ticket, loaded);
                }
                9 => {
                    // The ranges end at keys, and so inside of fingerprint prefixes.
                    let mut bounds = [key, workload.draw_key()].map(|key| HASHER.hash_key(&key));
                    bounds.sort_unstable();
                    let range = [
                        0..=u64::MAX,
                        0..=bounds[0],
                        bounds[0] + 1..=u64::MAX,
                        bounds[0]..=bounds[1],
                    ];
                    let range = range[workload.draw_index(4)].clone();
                    scans.push((
                        table.begin_scan(range.clone()),
                        read_segment(&log, range, large_key),
                    ));
                }
                10..13 if !scans.is_empty() => {
                    let (ticket, mut segment) = scans.swap_remove(workload.draw_index(scans.len()));
                    if workload.draw_index(2) == 0 {
                        segment.evict_values();
                    }
                    table.install_segment(&ticket, segment);
                }
                // At time 0, no key keeps its name for being about to expire.
                13..19 => _ = table.evict_cold_keys(4, 0, workload.draw_index(2) == 0),
                19..24 => {
                    committed_count += workload.draw_index(records.len() - committed_count + 1);
                    table.advance_commit(committed_count as u64);
                }
                24..32 => effects = workload.write_record(&mut table),
                32 => {
                    let old_model = workload.model.clone();
                    effects = workload.write_record(&mut table);
                    if table.roll_back_unsealed() {
                        (effects, workload.model) = (Vec::new(), old_model);
                    }
                }
                33 if workload.draw_index(3) == 0 => {
                    workload.write_record(&mut table);
                    if table.roll_back_uncommitted() {
                        rollback_count += 1;
                    } else {
                        table = SlotTable::new_unloaded(HASHER);
                        table.enable_versions();
                    }
                    records.truncate(committed_count);
                    models.truncate(committed_count + 1);
                    workload.model = models[committed_count].clone();
                }
                34 => {
                    let transaction = &mut table.begin(workload.now_ms, &mut effects);
                    match workload.draw_index(3) {
                        0 => assert_eq!(count_keys(transaction, storage), workload.model.len()),
                        1 => {
                            let listed = collect_scan(|cursor, listed| {
                                run_with_names(transaction, storage, |inner| {
                                    inner.scan(cursor, 1, |key, _| listed.push(key.to_vec()))
                                })
                            });
                            assert!(listed.iter().eq(workload.model.keys()));
                        }
                        _ => {
                            let random = HASHER.hash_key(&log);
                            match run_with_names(transaction, storage, |inner| {
                                inner.get_random_key(random)
                            }) {
                                Some(key) => assert!(workload.model.contains_key(&key)),
                                None => assert!(workload.model.is_empty()),
                            }
                        }
                    }
                }
                35 => workload.now_ms += workload.draw_index(100) as u64,
                _ => {
                    let mut transaction = table.begin(workload.now_ms, &mut effects);
                    let expected = workload.model.get(&key);
                    if transaction.contains_key(&key).is_ok() {
                        assert!(read_key(&mut transaction, &key).as_ref() == expected);
                    } else {
                        collision_count += usize::from(expected.is_none() && table.is_loaded());
                    }
                }
            }
            if !effects.is_empty() {
                records.push(effects);
                models.push(workload.model.clone());
                table.seal_record(records.len() as u64);
            }
        }
    }
    assert!(
        cfg!(miri) || collision_count > 100 && rollback_count > 100,
        "{collision_count} {rollback_count}"
    );
}

/// Returns a table that has evicted `key_count` keys, and their log.
fn create_evicted_table(
    key_count: u32,
    mut write_key: impl FnMut(&mut Transaction<'_>, &[u8]),
) -> (SlotTable, Bytes) {
    let (mut table, mut log) = (SlotTable::new(HASHER), Vec::new());
    (0..key_count).for_each(|index| write_key(&mut table.begin(1, &mut log), &index.to_le_bytes()));
    table.enable_versions();
    table.evict_cold_keys(key_count as usize, 1, true);
    (table, log)
}

#[test]
fn evicted_key_takes_at_most_eight_bytes_and_absent_keys_need_no_fetch() {
    let (table, _) = create_evicted_table(50_000, |transaction, key| {
        transaction.set_string(key, b"1", ExpiryUpdate::At(5000)).unwrap();
    });
    assert!(table.memory_bytes() <= 8 * 50_000, "memory_bytes {}", table.memory_bytes());
    assert_eq!((table.key_count(), table.expiring_key_count()), (50_000, 50_000));
    let is_missing = |index: &u32| table.get_residency(&index.to_le_bytes()) == Residency::Missing;
    assert_eq!((0..50_000).filter(is_missing).count(), 50_000);
    assert!((50_000..100_000).filter(is_missing).count() < 50);
}

#[test]
fn verifying_an_overwritten_key_takes_no_other_memory() {
    let write_key = |transaction: &mut Transaction<'_>, key: &[u8]| {
        transaction.set_string(key, b"1", ExpiryUpdate::Clear).unwrap();
    };
    let (mut table, log) = create_evicted_table(1000, write_key);
    let (old_bytes, mut effects) = (table.memory_bytes(), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    write_key(&mut transaction, &7u32.to_le_bytes());
    assert_eq!(count_keys(&mut transaction, (&log, b"")), 1000);
    assert!(table.memory_bytes() < old_bytes + 100, "memory_bytes {}", table.memory_bytes());
}

#[test]
fn evicted_hash_is_removed_when_its_last_field_expires() {
    let (mut table, log) = create_evicted_table(200, |transaction, key| {
        let mut writer = transaction.write_hash(key).unwrap();
        writer.insert_with_expiry(b"field", &[0; 100], ExpiryUpdate::At(5500));
        if key[0] < 50 {
            writer.insert(b"persistent", b"");
        }
    });
    assert_eq!((table.evicted_key_count(), table.next_expiry_ms()), (200, Some(5000)));
    for (now_ms, expected_count) in [(5500, 200), (5501, 50)] {
        assert_eq!(
            count_keys(&mut table.begin(now_ms, &mut Vec::new()), (&log, b"")),
            expected_count
        );
    }
    assert!(table.is_fully_resident());
}

#[test]
fn eviction_bounds_the_tombstones_of_a_table_that_never_loads() {
    let mut table = SlotTable::new_unloaded(HASHER);
    table.enable_versions();
    for index in 0..10_000u32 {
        let ticket = table.begin_fetch(&index.to_le_bytes()).unwrap();
        table.install_key(&ticket, load_key(&[], ticket.key()));
        assert_eq!(table.get_residency(ticket.key()), Residency::Resident);
        table.evict_cold_keys(4, 0, false);
    }
    assert!(table.memory_bytes() < 1000, "memory_bytes {}", table.memory_bytes());
}
