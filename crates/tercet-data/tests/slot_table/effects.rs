//! Effects reproduce the state of the table that logged them.

use tercet_data::effect::{
    Effect, EffectEncoder, Modification, Opcode, Reducer, decode_effects, decode_modified_keys,
};
use tercet_data::{End, SlotTable};

use crate::HASHER;
use crate::model::{read_key, read_table};
use crate::storage::{flush_log, merge_runs};
use crate::workload::Workload;

#[test]
fn writes_match_the_model_and_replay_in_log_order() {
    for seed in 0..30 {
        let mut workload = Workload::new(seed);
        let (mut table, mut replica) = (SlotTable::new(HASHER), SlotTable::new(HASHER));
        for _ in 0..500 {
            let mut effects = workload.write_record(&mut table);
            let key = workload.draw_key();
            assert!(
                read_key(&mut table.begin(workload.now_ms, &mut effects), &key).as_ref()
                    == workload.model.get(&key)
            );
            replica.apply_effects(&effects).unwrap();
            assert!(
                read_key(&mut replica.begin(0, &mut effects), &key).as_ref()
                    == workload.model.get(&key)
            );
        }
        assert!(read_table(&mut replica) == read_table(&mut table));
        for key in &workload.keys {
            table.begin(0, &mut Vec::new()).delete(key).unwrap();
        }
        assert_eq!((table.memory_bytes(), table.expiring_key_count()), (0, 0));
    }
}

#[test]
fn reduction_in_any_grouping_preserves_the_state() {
    for seed in 0..60 {
        let mut workload = Workload::new(seed);
        let (mut table, mut runs) = (SlotTable::new(HASHER), Vec::new());
        for _ in 0..25 {
            let records: Vec<_> =
                (0..workload.draw_index(30)).map(|_| workload.write_record(&mut table)).collect();
            runs.push(flush_log(&records.concat(), runs.is_empty()));
            if workload.draw_index(3) == 0 {
                let end = 1 + workload.draw_index(runs.len());
                let start = workload.draw_index(end);
                runs.splice(start..end, [merge_runs(&runs[start..end])]);
            }
            let expected = read_table(&mut table);
            for runs in [&runs[..], &[merge_runs(&runs)]] {
                let mut replica = SlotTable::new(HASHER);
                for run in &runs[runs.iter().rposition(|run| run.is_complete).unwrap()..] {
                    replica.apply_effects(&run.effects).unwrap();
                }
                assert!(read_table(&mut replica) == expected);
            }
        }
    }
}

fn list_opcodes(effects: &[u8]) -> Vec<Opcode> {
    decode_effects(effects).map(|effect| effect.unwrap().opcode).collect()
}

#[test]
fn small_collection_reduces_to_one_effect() {
    let (mut table, mut log) = (SlotTable::new(HASHER), Vec::new());
    let mut transaction = table.begin(1, &mut log);
    for index in 0..1000u32 {
        transaction
            .write_hash(b"hash")
            .unwrap()
            .insert(&(index % 30).to_le_bytes(), &index.to_le_bytes());
        transaction.set_deadline(b"hash", Some(5000 + u64::from(index))).unwrap();
        transaction.write_set(b"emptied").unwrap().insert(b"member");
        transaction.write_set(b"emptied").unwrap().remove(b"member");
    }
    assert_eq!(list_opcodes(&flush_log(&log, true).effects), [Opcode::PutHash]);
    assert!(list_opcodes(&flush_log(&log, false).effects).contains(&Opcode::Delete));
}

#[test]
fn queue_deltas_cancel_without_the_list() {
    let mut log = Vec::new();
    let mut encoder = EffectEncoder::new(&mut log, 1, b"queue");
    for _ in 0..10_000 {
        encoder.push_elements(End::Back, [&b"job"[..]]);
        encoder.pop_elements(End::Front, 1, 50);
    }
    let reduced = flush_log(&log, false).effects;
    assert_eq!(list_opcodes(&reduced), [Opcode::PopFront, Opcode::PushBack]);
    assert!(reduced.len() < 300);
}

#[test]
fn deltas_of_a_queue_larger_than_one_batch_cancel() {
    const ELEMENT_BYTES: usize = 100_000;
    for (queue_length, max_element_count) in [(120, 120), (400, 900)] {
        let create_element = |index: u32| index.to_le_bytes().repeat(ELEMENT_BYTES / 4);
        let encode_list = |indexes: std::ops::Range<u32>| {
            let mut log = Vec::new();
            let mut encoder = EffectEncoder::new(&mut log, 1, b"queue");
            encoder.put_empty_value(Opcode::PutList, None);
            indexes.for_each(|index| encoder.push_elements(End::Back, [&*create_element(index)]));
            flush_log(&log, true)
        };
        let mut log = Vec::new();
        let mut encoder = EffectEncoder::new(&mut log, 1, b"queue");
        for index in queue_length..queue_length + 900 {
            encoder.push_elements(End::Back, [&*create_element(index)]);
            encoder.pop_elements(End::Front, 1, queue_length as usize);
        }
        let tail = flush_log(&log, false);
        assert!(tail.effects.len() / ELEMENT_BYTES <= max_element_count);
        let merged = merge_runs(&[encode_list(0..queue_length), tail]);
        assert!(merged.effects == encode_list(900..queue_length + 900).effects);
    }
}

#[test]
fn writes_that_change_nothing_log_nothing() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    let mut write = |effects: &mut Vec<u8>| {
        let mut transaction = table.begin(1, effects);
        transaction.write_set(b"set").unwrap().insert(b"member");
        transaction.set_deadline(b"set", None).unwrap();
        transaction.write_sorted_set(b"scores").unwrap().insert(b"member", 1.0);
        transaction.write_list(b"absent").unwrap().pop(End::Back, 1);
    };
    write(&mut effects);
    write(&mut effects);
    assert!(
        decode_modified_keys(&effects)
            .eq([Modification::Key(b"set"), Modification::Key(b"scores")])
    );
}

#[test]
fn corrupt_effects_are_rejected_or_yield_a_readable_value() {
    let (mut workload, mut table) = (Workload::new(3), SlotTable::new(HASHER));
    let log = (0..60).map(|_| workload.write_record(&mut table)).collect::<Vec<_>>().concat();
    let mut error_count = 0;
    for _ in 0..5000 {
        let mut corrupt = log.clone();
        corrupt[workload.draw_index(log.len())] ^= 1 << workload.draw_index(8);
        let mut replica = SlotTable::new(HASHER);
        error_count += usize::from(replica.apply_effects(&corrupt).is_err());
        for key in &workload.keys {
            replica.begin(0, &mut Vec::new()).get_encoding(key).unwrap();
        }
        let mut reducer = Reducer::new(false);
        let emit = &mut |effect: Effect<'_>| assert_eq!(Effect::decode(effect.encoded), Ok(effect));
        error_count += usize::from(
            decode_effects(&corrupt).try_for_each(|effect| reducer.push(effect?, 0, emit)).is_err(),
        );
    }
    assert!(error_count > 500, "error_count {error_count}");
}
