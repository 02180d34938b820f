//! Random commands, whose results must survive every way in which a document is rebuilt.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::{Change, DigestBuilder, Effect, Reducer, decode_effects};
use tercet_data::json::{Budget, PackedValue, Path};

use crate::TestSlot;

fn generate_value(random: &mut ChaCha8Rng, depth: usize) -> String {
    let max_count = [4, 4, 60 / (1 + 4 * depth)][random.random_range(0..3)];
    let count = random.random_range(0..max_count);
    match random.random_range(0..if depth < 3 { 9 } else { 5 }) {
        0 => "null".into(),
        1 => "true".into(),
        2 => random.random::<i16>().to_string(),
        3 => format!("{}.25", random.random::<u8>()),
        4 => format!("\"{}\"", "s".repeat(count * count)),
        5 | 6 => {
            let elements = Vec::from_iter((0..count).map(|_| generate_value(random, depth + 1)));
            format!("[{}]", elements.join(","))
        }
        _ => {
            let format_member =
                |index| format!("\"m{index}\":{}", generate_value(random, depth + 1));
            format!("{{{}}}", Vec::from_iter((0..count).map(format_member)).join(","))
        }
    }
}

/// `text` is the document, in which most paths exist.
fn generate_command(text: Option<&str>, random: &mut ChaCha8Rng) -> String {
    let Some(text) = text.filter(|text| text.len() < 50_000 && random.random_bool(0.99)) else {
        let values = [(); 3].map(|()| generate_value(random, 0));
        return format!("JSON.SET k $ [{}]", values.join(","));
    };
    let document = PackedValue::parse(text.as_bytes()).unwrap();
    let matches = Path::parse(b"$..*")
        .unwrap()
        .find_matches(document.as_value(), &mut Budget::new(text.len()));
    let matches = matches.unwrap();
    let index = random.random_range(0..=matches.len()) >> (4 * random.random_range(0..2));
    let mut path =
        if index < matches.len() { matches.get(index).0.to_string() } else { "$".into() };
    path += ["", "", "", "", ".new", "[*]", "..m1", "..[0]", "[1:3,0]", "[?@>0]"]
        [random.random_range(0..10)];
    let (value, index) = (generate_value(random, 1), random.random_range(-3..9));
    match random.random_range(0..14) {
        0 => format!("JSON.SET k {path} {value}"),
        1 => format!("JSON.MSET k {path} {{}} k {path}.m1 {value} k $[0] 1"),
        2 | 3 => format!("JSON.MERGE k {path} {value}"),
        4 => format!("JSON.DEL k {path}"),
        5 => format!("JSON.CLEAR k {path}"),
        6 => format!("JSON.NUMINCRBY k {path} {index}"),
        7 => format!("JSON.TOGGLE k {path}"),
        8 => format!("JSON.STRAPPEND k {path} \"appended\""),
        9 => format!("JSON.ARRAPPEND k {path} {value} 1"),
        10 => format!("JSON.ARRINSERT k {path} {index} {value}"),
        11 => format!("JSON.ARRPOP k {path} {index}"),
        12 => format!("JSON.ARRTRIM k {path} 1 {index}"),
        _ => format!("PEXPIRE k {}", random.random_range(1000..9000)),
    }
}

impl TestSlot {
    fn get_text(&mut self) -> Option<String> {
        self.get_reply("JSON.GET k").as_str().map(str::to_owned)
    }

    /// The replies to JSON.GET and DUMP.
    fn read_version(&mut self, configure: fn(&mut tercet_commands::Context)) -> [Vec<u8>; 2] {
        [&b"JSON.GET"[..], b"DUMP"].map(|name| self.execute_with(&[name, b"k"], configure).1)
    }

    /// Applies each delta by its equivalent commands, as an export does.
    fn apply_as_commands(&mut self, effect: Effect) {
        match effect.decode_change() {
            Ok(Change::UpdateJson(delta)) => delta.visit_commands(b"k", |arguments| {
                assert_ne!(self.execute_with(arguments, |_| {}).1[0], b'-');
            }),
            _ => self.table.apply_effects(effect.encoded).unwrap(),
        }
    }
}

fn reduce_log(log: &[u8]) -> Vec<u8> {
    let (mut reducer, mut output) = (Reducer::new(true), Vec::new());
    let emit = &mut |effect: Effect| output.extend_from_slice(effect.encoded);
    for (sequence, effect) in (0..).zip(decode_effects(log)) {
        reducer.push(effect.unwrap(), sequence, emit).unwrap();
    }
    reducer.finish(emit).unwrap();
    output
}

fn compute_digests(effects: &[u8]) -> Vec<(u64, u64)> {
    let mut builder = DigestBuilder::new(0..=u64::MAX);
    builder.add_effects(effects).unwrap();
    builder.finish_key();
    builder.drain_digests().collect()
}

#[test]
fn log_reproduces_the_document_in_memory() {
    for seed in 0..20 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut owner, mut follower, mut target] = [(); 3].map(|()| TestSlot::new());
        let (mut text, mut folded_log) = (None, Vec::new());
        for _ in 0..400 {
            let command = generate_command(text.as_deref(), random);
            let is_error = owner.get_reply(&command).as_error().is_some();
            let effects = owner.effects.clone();
            let old_text = std::mem::replace(&mut text, owner.get_text());
            assert!(
                !is_error || (effects.is_empty() && old_text == text),
                "seed {seed}: {command}"
            );

            follower.table.apply_effects(&effects).unwrap();
            decode_effects(&effects).for_each(|effect| target.apply_as_commands(effect.unwrap()));
            assert!(
                follower.get_text() == text && target.get_text() == text,
                "seed {seed}: {command}"
            );

            folded_log.extend(effects);
            if random.random_bool(0.1) && text.is_some() {
                let digests = compute_digests(&folded_log);
                folded_log = reduce_log(&folded_log);
                let mut loaded = TestSlot::new();
                loaded.table.apply_effects(&folded_log).unwrap();
                assert_eq!(decode_effects(&folded_log).count(), 1);
                assert_eq!(digests.last(), compute_digests(&folded_log).last());
                assert!(loaded.get_text() == text, "seed {seed}: {command}");
                assert_eq!(loaded.get_reply("PTTL k"), owner.get_reply("PTTL k"));
            }
        }
    }
}

#[test]
fn reads_and_rollbacks_restore_the_committed_document() {
    let (mut read_count, mut waiting_count) = (0, 0);
    for seed in 0..20 {
        let (random, mut slot) = (&mut ChaCha8Rng::seed_from_u64(seed), TestSlot::new());
        slot.table.enable_versions();
        let empty_bytes = slot.table.memory_bytes();
        // The committed version, and that of each later record, with its LSN.
        let mut versions = VecDeque::from([(0, slot.read_version(|_| {}))]);
        for lsn in 1..400 {
            for _ in 0..random.random_range(1..3) {
                let command = generate_command(slot.get_text().as_deref(), random);
                slot.get_reply(&command);
            }
            match random.random_range(0..20) {
                0 | 1 => assert!(slot.table.roll_back_unsealed()),
                2 => {
                    assert!(slot.table.roll_back_uncommitted());
                    versions.truncate(1);
                }
                _ => {
                    slot.table.seal_record(lsn);
                    versions.push_back((lsn, slot.read_version(|_| {})));
                }
            }
            if random.random_bool(0.3) {
                versions.drain(..random.random_range(0..versions.len()));
                slot.table.advance_commit(versions[0].0);
            }
            if slot.table.can_read_committed(b"k", slot.now_ms) {
                let actual = slot.read_version(|context| context.transaction.use_committed_view());
                assert!(actual == versions[0].1, "seed {seed}, LSN {lsn}");
                read_count += 1;
            } else {
                waiting_count += 1;
            }
            assert!(
                slot.read_version(|_| {}) == versions.back().unwrap().1,
                "seed {seed}, LSN {lsn}"
            );
        }
        slot.get_reply("DEL k");
        assert!(
            slot.table.memory_bytes() <= empty_bytes + 256,
            "the accounting of memory has drifted"
        );
    }
    assert!(
        read_count > 5 * waiting_count,
        "{waiting_count} reads waited, and {read_count} did not"
    );
}

/// A flush has only a part of the log, usually without the document itself.
#[test]
fn deltas_reduced_without_their_document_give_the_same_result() {
    let (mut old_count, mut new_count) = (0, 0);
    for seed in 0..200 {
        let (random, mut owner) = (&mut ChaCha8Rng::seed_from_u64(seed), TestSlot::new());
        owner.get_reply(r#"JSON.SET k $ {"a":[1,"b",{"c":2}],"d":{"e":"f"}}"#);
        let (base, mut reducer, mut output) =
            (owner.effects.clone(), Reducer::new(false), Vec::new());
        let emit = &mut |effect: Effect| output.extend_from_slice(effect.encoded);
        for sequence in 0..60 {
            let mut choose =
                |options: &[&'static str]| options[random.random_range(0..options.len())];
            let path = choose(&["$.a", "$.a[0]", "$.a[1]", "$.a[*].c", "$.d", "$.d.e", "$.d.e"]);
            let value = choose(&["1", "2", "3", r#""s""#, r#""t""#, "[4,5]", r#"{"c":6,"e":7}"#]);
            owner.get_reply(&match choose(&[
                "set", "set", "set", "set", "append", "insert", "delete",
            ]) {
                "set" => format!("JSON.SET k {path} {value}"),
                "append" => format!(r#"JSON.STRAPPEND k {path} "x""#),
                "insert" => format!("JSON.ARRINSERT k {path} 0 {value}"),
                _ => format!("JSON.DEL k {path}"),
            });
            for effect in decode_effects(&owner.effects) {
                reducer.push(effect.unwrap(), sequence, emit).unwrap();
                old_count += 1;
            }
        }
        reducer.finish(emit).unwrap();
        new_count += decode_effects(&output).count();
        let mut loaded = TestSlot::new();
        loaded.table.apply_effects(&[base, output].concat()).unwrap();
        assert_eq!(loaded.get_text(), owner.get_text(), "seed {seed}");
    }
    assert!(new_count < old_count * 3 / 4, "{new_count} of {old_count} deltas remain");
}

/// Storage compares two computations of each run. This many locations have equal halves of a hash.
#[test]
fn reduction_of_many_locations_keeps_exactly_the_last_delta_of_each() {
    let mut owner = TestSlot::new();
    owner.get_reply(&format!("JSON.SET k $ [{}0]", "0,".repeat(300_000)));
    let (mut reducer, mut output) = (Reducer::new(false), Vec::new());
    let emit = &mut |effect: Effect| output.extend_from_slice(effect.encoded);
    for sequence in 0..2 {
        owner.get_reply(&format!("JSON.SET k $[*] {sequence}"));
        for effect in decode_effects(&owner.effects) {
            reducer.push(effect.unwrap(), sequence, emit).unwrap();
        }
    }
    reducer.finish(emit).unwrap();
    assert!(output == owner.effects, "{} bytes instead of {}", output.len(), owner.effects.len());
}
