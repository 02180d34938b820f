//! Fetches, scans and eviction interleaved with writes.

use tercet_data::{
    AccessError, ExpiryUpdate, KeyBuilder, LoadedKey, MissingNames, Residency, SegmentBuilder,
    SlotTable, hash_member,
};

use crate::HASHER;
use crate::model::{Bytes, collect_scan, read_key, read_table};
use crate::storage::{fetch_key, scan_range};
use crate::workload::Workload;

pub fn load_key(log: &[u8], key: &[u8]) -> LoadedKey {
    LoadedKey::from_effects(&fetch_key(log, key, 0..=u64::MAX)).unwrap()
}

fn get_quarter(index: u64) -> std::ops::RangeInclusive<u64> {
    index << 62..=index << 62 | u64::MAX >> 2
}

#[test]
fn late_replies_never_overwrite_newer_writes() {
    let (mut revoked_count, mut evicted_bytes) = (0, 0);
    for seed in 0..200 {
        let (mut workload, mut table) =
            (Workload::new(seed * 3 + u64::from(seed % 10 == 0)), SlotTable::new(HASHER));
        let mut records: Vec<Bytes> = (0..30).map(|_| workload.write_record(&mut table)).collect();
        let mut committed_count = records.len();
        table = SlotTable::new_unloaded(HASHER);
        table.enable_versions();
        let (mut fetches, mut segments) = (Vec::new(), Vec::new());
        for _ in 0..600 {
            let (key, mut effects) = (workload.draw_key(), Vec::new());
            match workload.draw_index(24) {
                0..3 => {
                    fetches.extend(table.begin_fetch(&key).map(|ticket| {
                        (ticket, load_key(&records[..committed_count].concat(), &key))
                    }))
                }
                3 | 4 if !fetches.is_empty() => {
                    let (ticket, loaded) = fetches.swap_remove(workload.draw_index(fetches.len()));
                    revoked_count += usize::from(!table.install_key(&ticket, loaded));
                }
                5 => {
                    let range = get_quarter(workload.draw_index(4) as u64);
                    let mut builder = SegmentBuilder::new(HASHER, range.clone());
                    let ticket = table.begin_scan(range.clone());
                    builder
                        .push_effects(&scan_range(&records[..committed_count].concat(), range))
                        .unwrap();
                    segments.extend(builder.finish().map(|segment| (ticket.clone(), segment)));
                }
                6 if !segments.is_empty() => {
                    let (ticket, mut segment) =
                        segments.swap_remove(workload.draw_index(segments.len()));
                    if workload.draw_index(3) == 0 {
                        segment.evict_values();
                    }
                    table.install_segment(&ticket, segment);
                }
                7 => evicted_bytes += table.evict_cold_keys(4, 0, false),
                8..11 => {
                    committed_count += workload.draw_index(records.len() - committed_count + 1);
                    table.advance_commit(committed_count as u64);
                }
                11..18 => effects = workload.write_record(&mut table),
                _ => {
                    let mut transaction = table.begin(workload.now_ms, &mut effects);
                    if transaction.contains_key(&key).is_ok() {
                        assert!(
                            read_key(&mut transaction, &key).as_ref() == workload.model.get(&key)
                        );
                    } else {
                        assert_eq!(table.get_residency(&key), Residency::Missing);
                    }
                }
            }
            if !effects.is_empty() {
                records.push(effects);
                table.seal_record(records.len() as u64);
            }
        }
    }
    assert!(revoked_count > 50 && evicted_bytes > 0, "revoked_count {revoked_count}");
}

#[test]
fn keys_that_are_about_to_expire_keep_their_names() {
    let (mut source, mut log) = (SlotTable::new(HASHER), Vec::new());
    for index in 0..20_000u32 {
        source
            .begin(1, &mut log)
            .set_string(&index.to_le_bytes(), &[0; 300], ExpiryUpdate::At(50))
            .unwrap();
    }
    let (mut table, mut effects) = (SlotTable::new_unloaded(HASHER), Vec::new());
    table.enable_versions();
    let mut builder = SegmentBuilder::new(HASHER, 0..=u64::MAX);
    builder.push_effects(&scan_range(&log, 0..=u64::MAX)).unwrap();
    for segment in builder.finish() {
        let (range, ticket) = (segment.hash_range(), table.begin_scan(0..=u64::MAX));
        let expected = MissingNames::Range(*range.start()..=u64::MAX);
        let mut transaction = table.begin(1, &mut effects);
        assert_eq!(transaction.scan(*range.start(), 1, |_, _| {}), Err(expected.clone()));
        assert_eq!(transaction.get_random_key(*range.start()), Err(expected.clone()));
        assert_eq!(transaction.count_keys(1), Err(expected));
        assert!(table.install_segment(&ticket, segment));
    }
    // Only a second access delays eviction.
    for index in [7u32, 7, 8] {
        table.begin(1, &mut effects).get_string(&index.to_le_bytes()).unwrap();
    }
    table.evict_cold_keys(20_000, 1, false);
    assert_eq!(
        (table.evicted_key_count(), table.get_residency(&7u32.to_le_bytes())),
        (19_999, Residency::Resident)
    );
    assert!(table.memory_bytes() < source.memory_bytes() / 6);

    let mut transaction = table.begin(1, &mut effects);
    assert_eq!(
        collect_scan(|cursor, keys| transaction
            .scan(cursor, 100, |key, _| keys.push(key.to_vec()))
            .unwrap())
        .len(),
        20_000
    );
    assert_eq!(table.begin(51, &mut effects).expire_due(30_000), 20_000);
    assert!(table.is_fully_resident());
}

#[test]
fn omitted_large_key_is_not_absent() {
    let (mut table, mut builder) =
        (SlotTable::new_unloaded(HASHER), SegmentBuilder::new(HASHER, 0..=u64::MAX));
    builder.push_large_key(b"large").unwrap();
    let ticket = table.begin_scan(0..=u64::MAX);
    builder.finish().for_each(|segment| assert!(table.install_segment(&ticket, segment)));
    assert_eq!(
        [table.get_residency(b"large"), table.get_residency(b"other")],
        [Residency::Missing, Residency::Resident]
    );
    assert!(table.unloaded_ranges().is_empty() && !table.is_loaded());
    table.begin(1, &mut Vec::new()).set_string(b"large", b"", ExpiryUpdate::Clear).unwrap();
    assert!(table.is_loaded());
}

#[test]
fn members_are_readable_and_writable_while_a_large_key_loads() {
    for is_hash in [false, true] {
        let increment = |table: &mut SlotTable, log: &mut Bytes, member: &[u8]| {
            let mut transaction = table.begin(1, log);
            transaction.allow_partial_keys(true);
            if is_hash {
                let mut writer = transaction.write_hash(b"key").unwrap();
                let value = [writer.view().get(member).unwrap_or_default(), b"+"].concat();
                writer.insert(member, &value);
            } else {
                transaction
                    .write_sorted_set(b"key")
                    .unwrap()
                    .update(member, |score| Some(score.unwrap_or(0.0) + 1.0));
            }
            transaction.set_deadline(b"key", Some(transaction.effects().len() as u64)).unwrap();
        };
        let (mut workload, mut expected, mut log) =
            (Workload::new(0), SlotTable::new(HASHER), Vec::new());
        let mut draw_member = || workload.draw_index(40_000).to_string().into_bytes();
        (0..40_000).for_each(|_| increment(&mut expected, &mut log, &draw_member()));
        let mut expected_log = log.clone();

        let mut table = SlotTable::new_unloaded(HASHER);
        let ticket = table.begin_fetch(b"key").unwrap();
        let mut parts = Vec::new();
        for range in (0..4).map(get_quarter) {
            let mut part = KeyBuilder::new(range.clone());
            part.push_effects(&fetch_key(&log, b"key", range)).unwrap();
            parts.push(part);
            for member in (0..10).map(|_| draw_member()) {
                let hash = hash_member(ticket.key_hash(), &member);
                let fragment =
                    LoadedKey::from_effects(&fetch_key(&log, b"key", hash..=hash)).unwrap();
                // The second installation is a late duplicate of the first.
                for _ in 0..2 {
                    assert!(
                        table.install_member(&ticket, &member, &fragment)
                            && table.is_member_resident(b"key", &member)
                    );
                    increment(&mut table, &mut log, &member);
                    increment(&mut expected, &mut expected_log, &member);
                }
            }
            assert!(!table.is_member_resident(b"key", b"unfetched"));
            assert_eq!(
                table.begin(1, &mut log).contains_key(b"key"),
                Err(AccessError::NotResident)
            );
        }
        assert!(table.install_key(&ticket, LoadedKey::from_member_ranges(parts).unwrap()));
        for member in (0..20_000).map(|_| draw_member()) {
            increment(&mut table, &mut log, &member);
            increment(&mut expected, &mut expected_log, &member);
        }
        assert!(
            read_key(&mut table.begin(0, &mut log), b"key").as_ref()
                == read_table(&mut expected).get(&b"key"[..])
        );
    }
}

#[test]
fn members_are_removed_and_expire_while_a_large_key_loads() {
    let fields = Vec::from_iter((0..1000).map(|index| index.to_string().into_bytes()));
    let (mut expected, mut log) = (SlotTable::new(HASHER), Vec::new());
    for (index, field) in fields.iter().enumerate() {
        let expiry = if index % 2 == 0 { ExpiryUpdate::At(5) } else { ExpiryUpdate::Clear };
        expected
            .begin(1, &mut log)
            .write_hash(b"key")
            .unwrap()
            .insert_with_expiry(field, b"", expiry);
    }
    let (stored_log, mut table) = (log.clone(), SlotTable::new_unloaded(HASHER));
    table.enable_versions();
    let whole = load_key(&stored_log, b"key");
    let remove_field = |table: &mut SlotTable, log: &mut Bytes, field: &[u8]| {
        let mut transaction = table.begin(10, log);
        transaction.allow_partial_keys(true);
        transaction.check_removal(b"key", &[field])?;
        Ok(transaction.write_hash(b"key")?.remove(field))
    };
    let (mut ticket, mut sample_count) = (table.begin_fetch(b"key").unwrap(), 0);
    for field in &fields[..900] {
        // No removal commits, and none is forgotten with a failed load.
        table.cancel_fetch(&ticket);
        ticket = table.begin_fetch(b"key").unwrap();
        assert!(table.install_member(&ticket, field, &whole));
        let result = loop {
            if let Ok(is_removed) = remove_field(&mut table, &mut log, field) {
                break is_removed;
            }
            assert!(table.take_sample_request(b"key"));
            assert!(table.install_sample(&ticket, &(0..=u64::MAX), &whole, 10));
            sample_count += 1;
        };
        assert_eq!(
            Ok::<_, AccessError>(result),
            remove_field(&mut expected, &mut Vec::new(), field)
        );
        assert!(table.is_member_resident(b"key", field));
    }
    assert!(sample_count > 0 && table.install_key(&ticket, whole));
    let actual = read_key(&mut table.begin(10, &mut log), b"key");
    assert!(actual.as_ref() == read_table(&mut expected).get(&b"key"[..]));
}

#[test]
fn partial_key_is_evicted_only_if_no_load_will_complete_it() {
    let mut log = Vec::new();
    let mut source = SlotTable::new(HASHER);
    source.begin(1, &mut log).write_hash(b"key").unwrap().insert_with_expiry(
        b"a",
        b"",
        ExpiryUpdate::Clear,
    );
    for (is_loading, is_allowed) in [(false, false), (true, true), (false, true)] {
        let mut table = SlotTable::new_unloaded(HASHER);
        table.enable_versions();
        let ticket = table.begin_fetch(b"key").unwrap();
        is_loading.then(|| table.mark_loading(&ticket));
        is_allowed.then(|| table.allow_partial_eviction(&ticket));
        assert!(table.install_member(&ticket, &[0; 100_000], &load_key(&log, b"key")));
        let is_evicted = table.evict_cold_keys(10, 10, true) > 90_000;
        assert_eq!(is_evicted, is_allowed && !is_loading);
        assert_eq!(table.is_ticket_valid(&ticket), !is_evicted);
    }
}

#[test]
fn hash_that_was_loading_when_its_slot_was_lost_is_left_to_expiry() {
    let mut log = Vec::new();
    let mut source = SlotTable::new(HASHER);
    let expiry = ExpiryUpdate::At(5);
    source.begin(1, &mut log).write_hash(b"key").unwrap().insert_with_expiry(b"a", b"", expiry);
    let mut table = SlotTable::new_unloaded(HASHER);
    table.enable_versions();
    let ticket = table.begin_fetch(b"key").unwrap();
    assert!(table.install_member(&ticket, b"absent", &load_key(&log, b"key")));
    let scan = table.begin_scan(0..=u64::MAX);
    for segment in SegmentBuilder::new(HASHER, 0..=u64::MAX).finish() {
        assert!(table.install_segment(&scan, segment));
    }
    assert!(table.roll_back_uncommitted());
    assert!(table.find_due_names(10_000).is_some());
}
