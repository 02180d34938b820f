//! Replaying a record costs about as much as its effects and its value do.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tercet_data::SlotTable;
use tercet_data::effect::{Opcode, decode_effects};

use crate::TestSlot;

impl TestSlot {
    /// Returns the effects of all `commands`.
    fn collect_effects(&mut self, commands: impl IntoIterator<Item = String>) -> Vec<u8> {
        let mut effects = Vec::new();
        for command in commands {
            assert_eq!(self.get_reply(&command).as_error(), None, "{command:.50}");
            effects.extend_from_slice(&self.effects);
        }
        effects
    }
}

fn replay_effects(table: &mut SlotTable, effects: &[u8]) -> Duration {
    let start = Instant::now();
    decode_effects(effects).for_each(|effect| table.apply_effect(effect.unwrap()).unwrap());
    start.elapsed()
}

/// One command for each of `numbers`, which replaces `#` in `template`.
fn repeat_command(template: &str, numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
    numbers.into_iter().map(|number| template.replace('#', &number.to_string())).collect()
}

#[test]
fn removal_of_a_small_part_of_a_list_is_replayed_without_a_search() {
    let (mut slot, mut replica) = (TestSlot::new(), TestSlot::new());
    // The first removal empties whole chunks, and the others are scattered.
    let numbers = (0..100_000).map(|index| if index < 300 { 1000 } else { index % 500 });
    replay_effects(&mut replica.table, &slot.collect_effects(repeat_command("RPUSH l #", numbers)));
    for (command, count) in [("LREM l 0 1000", 300), ("LREM l -150 7", 150), ("LREM l 0 499", 200)]
    {
        slot.assert_reply(command, &count.to_string());
        assert_eq!(slot.effects[0], Opcode::RemoveIndexes as u8);
        replay_effects(&mut replica.table, &slot.effects);
    }
    let is_kept = |&index: &usize| index % 500 != 499 && (index % 500 != 7 || index < 25_000);
    let expected = (300..100_000).filter(is_kept).map(|index| (index % 500).to_string());
    let expected = Vec::from_iter(expected.map(|element| element.as_str().into()));
    for slot in [&mut slot, &mut replica] {
        assert!(slot.get_reply("LRANGE l 0 -1").as_array() == Some(&expected));
        assert_eq!(slot.get_reply("LINDEX l 77777"), expected[77_777]);
    }
}

#[test]
fn stream_with_emptied_chunks_equals_its_copy() {
    let (mut slot, mut numbers) = (TestSlot::new(), Vec::from_iter(1..=200));
    // Each entry fills a chunk.
    slot.collect_effects(repeat_command(&format!("XADD s #-1 f {:03000}", 1), 1..=200));
    numbers.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    while let Some(number) = numbers.pop() {
        slot.assert_reply(&format!("XDEL s {number}-1 {number}-1"), "1");
        slot.assert_reply("COPY s copy REPLACE", "1");
        let mut replica = TestSlot::new();
        replay_effects(&mut replica.table, &slot.effects);
        assert_eq!(slot.get_reply("XRANGE s - +").as_array().map(<[_]>::len), Some(numbers.len()));
        for command in [
            &format!("XRANGE copy {number} + COUNT 2"),
            &format!("XREVRANGE copy {number} - COUNT 2"),
            "XINFO STREAM copy",
            "DUMP copy",
            &format!("XTRIM copy MINID ~ {number}"),
        ] {
            assert!(slot.get_reply(command) == replica.get_reply(command), "{command}");
        }
    }
}

#[test]
fn snapshot_of_a_stream_repeats_its_names_no_more_than_its_log() {
    let (mut slot, mut replica, name) = (TestSlot::new(), TestSlot::new(), "n".repeat(4000));
    let mut commands = repeat_command("XADD s #-1 f v", 1..=5000);
    commands.push(format!("XGROUP CREATE s {name} 0"));
    commands.push(format!("XREADGROUP GROUP {name} {name} STREAMS s >"));
    commands.push(format!("XCLAIM s {name} other 0 77-1"));
    let log_bytes = slot.collect_effects(commands).len();
    slot.assert_reply("RENAME s copy", "+OK");
    assert!(slot.effects.len() < 2 * log_bytes, "{} and {log_bytes} bytes", slot.effects.len());
    replay_effects(&mut replica.table, &slot.effects);
    let command = format!("XPENDING copy {name} - + 9999");
    assert!(slot.get_reply(&command) == replica.get_reply(&command));
}

#[test]
#[ignore = "a benchmark, which prints its results"]
fn benchmark_worst_records() {
    for length in [200_000, 2_000_000] {
        let mut shuffled = Vec::from_iter(1..=length);
        shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
        let create = |template: &str| repeat_command(template, 1..=length);
        let change =
            |template: &str| repeat_command(template, shuffled[..length / 2].iter().copied());
        let members = String::from_iter((1..=length).map(|index| format!("\"{index}\":1,")));
        let object = vec![format!("JSON.SET k $ {{{members}\"a\":1}}")];
        let array = vec![format!("JSON.SET k $ [{}1]", "1,".repeat(length))];
        let list = repeat_command("RPUSH k #", (0..=length).map(|index| index % (length / 200)));
        let large_value = "v".repeat(100);
        let large_entries = repeat_command(&format!("XADD k #-1 f {:04000}", 1), 1..=length / 40);
        let large_ids = shuffled.iter().copied().filter(|&number| number <= length / 40);
        for (name, setup, commands) in [
            ("string", vec![format!("SETRANGE k {length} v")], change("SETBIT k # 1")),
            ("hash", create("HSET k # v"), change("HDEL k #")),
            ("set", create("SADD k #"), change("SREM k #")),
            ("sorted set", create("ZADD k # #"), change("ZREM k #")),
            ("list, LREM", list.clone(), repeat_command("LREM k 0 #", 0..length / 2000)),
            ("list, LSET", list, change(&format!("LSET k # {large_value}"))),
            ("stream", create("XADD k #-1 f v"), change("XDEL k #-1")),
            ("stream of 4 KB entries", large_entries, repeat_command("XDEL k #-1", large_ids)),
            ("object", object, change("JSON.DEL k $['#']")),
            ("array", array, change("JSON.ARRINSERT k $ # 1 2 3")),
        ] {
            let (mut slot, mut replica) = (TestSlot::new(), TestSlot::new());
            let load_time = replay_effects(&mut replica.table, &slot.collect_effects(setup));
            let record = slot.collect_effects(commands);
            let time = replay_effects(&mut replica.table, &record);
            println!(
                "{name}, {length}: value {load_time:.0?}, {} bytes of record {time:.0?}",
                record.len()
            );
        }
    }
}
