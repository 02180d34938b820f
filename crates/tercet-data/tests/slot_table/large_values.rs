//! Sizes at which segments, chunks and tree nodes split and merge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tercet_data::effect::decode_effects;
use tercet_data::{End, ExpiryUpdate, MemberPrefetch, ScoreChange, SlotTable, hash_member};

use crate::HASHER;
use crate::model::{Value, collect_scan, read_key};
use crate::workload::Workload;

#[test]
fn scan_returns_stable_keys_while_the_table_grows_and_shrinks() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    let stable_keys: BTreeSet<_> =
        (0..200).map(|index| format!("stable:{index}").into_bytes()).collect();
    stable_keys
        .iter()
        .for_each(|key| transaction.set_string(key, b"", ExpiryUpdate::Clear).unwrap());
    let mut step = 0u32;
    let visited = collect_scan(|cursor, visited| {
        for index in step % 10 * 2000..(step % 10 + 1) * 2000 {
            if step % 20 < 10 {
                transaction.set_string(&index.to_le_bytes(), b"", ExpiryUpdate::Clear).unwrap();
            } else {
                assert_eq!(transaction.delete(&index.to_le_bytes()), Ok(true));
            }
        }
        step += 1;
        assert!(cursor.trailing_zeros() >= 40, "cursor {cursor:#x}");
        transaction.scan(cursor, 10, |key, _| visited.push(key.to_vec())).unwrap()
    });
    assert!(step > 100 && stable_keys.is_subset(&visited.into_iter().collect()));
}

#[test]
fn random_keys_are_nearly_uniform() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    (0..2000u32).for_each(|index| {
        transaction.set_string(&index.to_le_bytes(), b"", ExpiryUpdate::Clear).unwrap()
    });
    let mut counts = BTreeMap::new();
    for random in 0..400_000 {
        *counts.entry(transaction.get_random_key(random).unwrap().unwrap()).or_insert(0) += 1;
    }
    assert!(counts.len() == 2000 && counts.values().all(|count| (120..300).contains(count)));
}

#[test]
fn member_prefetch_ends_although_the_tree_changes_between_its_steps() {
    const MAX_STEP_COUNT: usize = 7;
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    let mut lookups = Vec::new();
    for round in 0..40u64 {
        let draw_number = |index: u32| hash_member(round, &index.to_le_bytes());
        let member_count = [0, 1, 200, 6000, 6000][draw_number(0) as usize % 5];
        let mut transaction = table.begin(1, &mut effects);
        let mut writer = transaction.write_sorted_set(b"scores").unwrap();
        for index in 0..member_count {
            writer.insert(&u32::to_le_bytes(index), draw_number(index) as f64);
        }
        writer.remove_range(member_count as usize..usize::MAX);
        drop(writer);
        for index in (0..6000u32).step_by(50) {
            for change in [
                None,
                Some(ScoreChange::Set(draw_number(index) as f64)),
                Some(ScoreChange::Add(f64::NAN)),
            ] {
                lookups.push((index.to_le_bytes(), MemberPrefetch::new(change), 0));
            }
        }
        lookups.retain_mut(|(member, progress, step_count)| {
            *step_count += 1;
            assert!(*step_count <= MAX_STEP_COUNT);
            table.queue_member(
                HASHER.hash_key(b"scores"),
                member,
                progress,
                &mut Default::default(),
            )
        });
    }
}

#[test]
fn sorted_set_matches_the_model_while_it_grows_and_shrinks() {
    for (seed, score_count) in [(0, 1), (1, 100), (2, 1 << 40)] {
        let (mut workload, mut table) = (Workload::new(seed), SlotTable::new(HASHER));
        let (mut scores, mut effects) = (BTreeMap::new(), Vec::new());
        let mut transaction = table.begin(1, &mut effects);
        for insert_percent in [100, 50, 0, 0, 80] {
            let mut writer = transaction.write_sorted_set(b"scores").unwrap();
            for _ in 0..60_000 {
                let (member, score) = (
                    workload.draw_index(30_000).to_string().into_bytes(),
                    workload.draw_index(score_count) as f64,
                );
                if workload.draw_index(100) < insert_percent {
                    assert_eq!(writer.insert(&member, score), scores.insert(member, score));
                } else {
                    assert_eq!(writer.remove(&member), scores.remove(&member).is_some());
                }
            }
            drop(writer);
            assert!(
                read_key(&mut transaction, b"scores")
                    == Some((Value::SortedSet(scores.clone()), None))
            );
        }
        let full_bytes = transaction.table().memory_bytes();
        transaction.write_sorted_set(b"scores").unwrap().remove_range(1..scores.len() - 1);
        assert!(
            matches!(read_key(&mut transaction, b"scores"), Some((Value::SortedSet(rest), _)) if rest.len() == 2)
        );
        assert!(table.memory_bytes() < full_bytes / 10);
    }
}

#[test]
fn long_list_matches_the_model_and_is_logged_in_bounded_effects() {
    let (mut workload, mut table) = (Workload::new(1), SlotTable::new(HASHER));
    let (mut elements, mut effects) = (VecDeque::new(), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    let mut writer = transaction.write_list(b"list").unwrap();
    for index in 0..30_000 {
        let element = workload.draw_member();
        workload.update_list(&mut writer, &mut elements, element, index % 8 != 0);
    }
    writer.pop(End::Front, 3000);
    writer.pop(End::Back, 3000);
    drop(writer);
    let expected = elements.range(3000..elements.len() - 3000).cloned().collect();
    assert!(read_key(&mut transaction, b"list") == Some((Value::List(expected), None)));

    assert!(transaction.table_mut().take_garbage().is_none());
    transaction.delete(b"list").unwrap();
    assert!(table.take_garbage().is_some());
    assert!(decode_effects(&effects).all(|effect| effect.unwrap().encoded.len() < 20_000));
}

#[test]
fn small_set_of_integers_is_in_numeric_order() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    for member in ["10", "-3", "9", "text", "0"] {
        transaction.write_set(b"set").unwrap().insert(member.as_bytes());
    }
    assert!(
        transaction
            .get_set(b"set")
            .unwrap()
            .unwrap()
            .iter()
            .eq(["-3", "9", "10", "text", "0"].map(str::as_bytes))
    );
}

#[test]
fn member_scan_continues_on_a_reloaded_table() {
    for key in [&b"original"[..], b"renamed"] {
        let (mut table, mut log) = (SlotTable::new(HASHER), Vec::new());
        let mut transaction = table.begin(1, &mut log);
        for index in 0..5000u32 {
            transaction.write_set(b"original").unwrap().insert(&index.to_le_bytes());
        }
        transaction.rename(b"original", key).unwrap();
        let mut members = collect_scan(|cursor, visited| {
            let mut transaction = table.begin(1, &mut log);
            let set = transaction.get_set(key).unwrap().unwrap();
            let next_cursor = set.scan(cursor, 1000, |member| visited.push(member.to_vec()));
            table = SlotTable::new(HASHER);
            table.apply_effects(&log).unwrap();
            next_cursor
        });
        assert_eq!(members.len() >= 6000, key == b"renamed");
        members.dedup();
        assert_eq!(members.len(), 5000);
    }
}
