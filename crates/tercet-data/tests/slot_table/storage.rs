//! An in-memory stand-in for the storage engine's use of the reducer.

use std::ops::RangeInclusive;

use tercet_data::effect::{Effect, EffectClass, Reducer, decode_effects};

use crate::model::Bytes;

/// Reduced effects in storage order.
#[derive(Clone, Default)]
pub struct Run {
    pub effects: Bytes,
    /// Nothing older than this run is live.
    pub is_complete: bool,
}

fn reduce_effects(mut effects: Vec<(u64, Effect<'_>)>, is_complete: bool) -> Run {
    effects.sort_by_cached_key(|(sequence, effect)| (effect.sort_key(), *sequence));
    let (mut reducer, mut output) = (Reducer::new(is_complete), Vec::new());
    let emit = &mut |effect: Effect<'_>| output.extend_from_slice(effect.encoded);
    effects
        .into_iter()
        .for_each(|(sequence, effect)| reducer.push(effect, sequence, emit).unwrap());
    reducer.finish(emit).unwrap();
    assert!(decode_effects(&output).map(|effect| effect.unwrap().sort_key()).is_sorted());
    Run { effects: output, is_complete }
}

pub fn flush_log(log: &[u8], is_complete: bool) -> Run {
    let mut effects: Vec<_> = (0..).zip(decode_effects(log).map(Result::unwrap)).collect();
    let clear_index = effects.iter().rposition(|(_, effect)| effect.class() == EffectClass::Clear);
    effects.drain(..clear_index.map_or(0, |index| index + 1));
    reduce_effects(effects, is_complete || clear_index.is_some())
}

/// Merges adjacent `runs`, oldest first.
pub fn merge_runs(runs: &[Run]) -> Run {
    let runs = &runs[runs.iter().rposition(|run| run.is_complete).unwrap_or(0)..];
    let effects = (0..).zip(runs).flat_map(|(sequence, run)| {
        decode_effects(&run.effects).map(move |effect| (sequence, effect.unwrap()))
    });
    reduce_effects(effects.collect(), runs[0].is_complete)
}

fn read_matching(log: &[u8], predicate: impl Fn(&Effect<'_>) -> bool) -> Bytes {
    let effects = decode_effects(log)
        .map(Result::unwrap)
        .filter(|effect| effect.class() == EffectClass::Clear || predicate(effect));
    flush_log(&effects.map(|effect| effect.encoded).collect::<Vec<_>>().concat(), true).effects
}

pub fn fetch_key(log: &[u8], key: &[u8], member_range: RangeInclusive<u64>) -> Bytes {
    read_matching(log, |effect| {
        effect.key == key && effect.member_hash().is_none_or(|hash| member_range.contains(&hash))
    })
}

pub fn scan_range(log: &[u8], hash_range: RangeInclusive<u64>) -> Bytes {
    read_matching(log, |effect| hash_range.contains(&effect.key_hash))
}
