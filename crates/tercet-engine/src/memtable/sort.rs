//! Turns records in log order into reduced effects in storage order.

use std::sync::Arc;

use tercet_data::effect::{
    Effect, EffectClass, EffectError, ElementCounts, Opcode, Reducer, decode_effects,
};
use tercet_log::{Lsn, Record};

use super::MemtableSnapshot;
use super::chunk::ChunkError;
use crate::selection::{IndexKey, Selection};

const MAX_PREFETCHED_BYTES: usize = 512;
const PREFETCH_COUNT: usize = 32;
const CHECK_INTERVAL: u32 = 2048;
/// A smaller list or stream is always built in memory to fold its deltas.
const MIN_UNFOLDED_KEY_BYTES: usize = 4 << 20;
/// So is one with smaller deltas on average, because folding removes their headers.
const MIN_UNFOLDED_DELTA_BYTES: usize = 512;

/// Calls `should_continue` once per `CHECK_INTERVAL` steps, until it returns false.
struct CheckInterval<'a> {
    remaining_count: u32,
    should_continue: &'a mut dyn FnMut() -> bool,
}

impl CheckInterval<'_> {
    #[inline]
    fn count_step(&mut self) -> bool {
        if self.remaining_count == 1 && (self.should_continue)() {
            self.remaining_count = CHECK_INTERVAL;
        }
        self.remaining_count = self.remaining_count.saturating_sub(1);
        self.remaining_count > 0
    }
}

struct SortEntry<'a> {
    index_key: IndexKey,
    /// The chunk index in the high half, and the offset in the low half.
    sequence: u64,
    encoded: &'a [u8],
}

impl<'a> SortEntry<'a> {
    #[inline]
    fn decode(&self) -> Effect<'a> {
        Effect::decode(self.encoded).expect("the effect was decoded before")
    }
}

/// Sorted order is random order in memory. These loads are independent, so their misses overlap.
#[inline]
fn prefetch_entries(entries: &[SortEntry<'_>]) {
    let load_ends = |entry: &SortEntry| entry.encoded[0] ^ entry.encoded[entry.encoded.len() - 1];
    std::hint::black_box(entries.iter().map(load_ends).fold(0, u8::wrapping_add));
}

#[inline]
fn iterate_entries<'a, 'b>(
    entries: &'a [SortEntry<'b>],
) -> impl Iterator<Item = &'a SortEntry<'b>> {
    entries.chunks(PREFETCH_COUNT).inspect(|chunk| prefetch_entries(chunk)).flatten()
}

pub struct SortedEffects<'a> {
    entries: Vec<SortEntry<'a>>,
    /// Whether these effects supersede all older effects of the selection.
    pub is_complete: bool,
    /// Leaves the live effects of a string unreduced if that would add padding.
    pub defers_padding: bool,
}

impl MemtableSnapshot {
    /// Sorts the effects of `selection` in the records up to `last_lsn`.
    pub fn sort_effects<'a>(
        &'a self,
        last_lsn: Lsn,
        selection: Selection<'_>,
    ) -> Result<SortedEffects<'a>, ChunkError> {
        self.sort_effects_while(last_lsn, selection, &mut || true)
    }

    /// Like `sort_effects`. Once `should_continue` returns false, the result is void.
    pub fn sort_effects_while<'a>(
        &'a self,
        last_lsn: Lsn,
        selection: Selection<'_>,
        should_continue: &mut dyn FnMut() -> bool,
    ) -> Result<SortedEffects<'a>, ChunkError> {
        let is_single_key = matches!(selection, Selection::Key { .. });
        let mut entries = Vec::new();
        // The newest effect that supersedes the whole selection.
        let mut min_sequence = None;
        for (chunk_index, chunk) in self.chunks.iter().enumerate().rev() {
            if !should_continue() {
                entries.clear();
                break;
            }
            if selection == Selection::ALL {
                entries.reserve((chunk.last_lsn - chunk.base_lsn) as usize);
            }
            let visit = |effect: Effect<'a>, offset: u32| {
                let sequence = (chunk_index as u64) << 32 | u64::from(offset);
                if effect.class() == EffectClass::Clear {
                    min_sequence = min_sequence.max(Some(sequence));
                } else if selection.contains(&effect) {
                    if is_single_key && effect.class() == EffectClass::Replacement {
                        min_sequence = min_sequence.max(Some(sequence));
                    }
                    let index_key = IndexKey::from_effect(&effect);
                    entries.push(SortEntry { index_key, sequence, encoded: effect.encoded });
                }
            };
            // An index on this snapshot's private copy of the open chunk would not be reused.
            if selection == Selection::ALL || Arc::strong_count(chunk) == 1 {
                chunk.visit_all(last_lsn, visit)?;
            } else {
                chunk.visit_indexed(last_lsn, selection, visit)?;
            }
            if let Some(min_sequence) = min_sequence {
                entries.retain(|entry| entry.sequence >= min_sequence);
                break;
            }
        }
        entries.sort_unstable_by_key(|entry| (entry.index_key, entry.sequence));
        Ok(SortedEffects { entries, is_complete: min_sequence.is_some(), defers_padding: false })
    }
}

impl<'a> SortedEffects<'a> {
    /// Sorts all effects of `records`, which are encoded and in log order.
    pub fn from_records(records: &[&'a [u8]]) -> Result<Self, EffectError> {
        let entries = Vec::with_capacity(records.len());
        let mut sorted = Self { entries, is_complete: false, defers_padding: false };
        let prefetch_record = |record: &&[u8]| {
            tercet_prefetch::prefetch_bytes(
                record.as_ptr(),
                record.len().min(MAX_PREFETCHED_BYTES),
            );
        };
        let chunks = records.chunks(PREFETCH_COUNT);
        for record in chunks.inspect(|chunk| chunk.iter().for_each(prefetch_record)).flatten() {
            for effect in decode_effects(&record[Record::HEADER_LENGTH..]) {
                let effect = effect?;
                if effect.class() == EffectClass::Clear {
                    sorted.entries.clear();
                    sorted.is_complete = true;
                    continue;
                }
                sorted.entries.push(SortEntry {
                    index_key: IndexKey::from_effect(&effect),
                    sequence: sorted.entries.len() as u64,
                    encoded: effect.encoded,
                });
            }
        }
        sorted.entries.sort_unstable_by_key(|entry| (entry.index_key, entry.sequence));
        Ok(sorted)
    }

    pub fn iterate_effects(&self) -> impl Iterator<Item = Effect<'a>> {
        self.entries.iter().map(SortEntry::decode)
    }

    /// Removes the keys whose effects exceed `max_key_bytes`, with each member counted once, but for
    /// their first live effect. Returns their hashes and sizes, in ascending order.
    pub fn remove_large_keys(&mut self, max_key_bytes: u64) -> Vec<(u64, u64)> {
        let sum_bytes = |entries: &mut dyn Iterator<Item = &SortEntry<'_>>| {
            entries.map(|entry| entry.encoded.len() as u64).sum::<u64>()
        };
        let (mut large_keys, mut retained_sequences) = (Vec::new(), Vec::new());
        for group in self.entries.chunk_by(|a, b| a.index_key.key_hash == b.index_key.key_hash) {
            if sum_bytes(&mut group.iter()) <= max_key_bytes {
                continue;
            }
            let Some(min_sequence) = find_min_live_sequence(group) else { continue };
            let is_same_member = |a: &SortEntry, b: &SortEntry| {
                a.index_key == b.index_key && a.index_key.member_hash != 0
            };
            let mut live_entries = (group.chunk_by(is_same_member)).filter_map(|updates| {
                updates.last().filter(|entry| entry.sequence >= min_sequence)
            });
            let key_bytes = sum_bytes(&mut live_entries.clone());
            if let Some(first) = live_entries.next()
                && key_bytes > max_key_bytes
                && first.decode().opcode != Opcode::Delete
            {
                large_keys.push((first.index_key.key_hash, key_bytes));
                retained_sequences.push(first.sequence);
            }
        }
        if !large_keys.is_empty() {
            self.entries.retain(|entry| {
                (large_keys.binary_search_by_key(&entry.index_key.key_hash, |&(hash, _)| hash).ok())
                    .is_none_or(|index| entry.sequence == retained_sequences[index])
            });
        }
        large_keys
    }

    /// Emits the reduced effects. Deletes are dropped if `is_complete` is set.
    pub fn reduce(self, emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
        self.reduce_while(emit, &mut || true)
    }

    /// Like `reduce`. Once `should_continue` returns false, the output is void.
    pub fn reduce_while(
        mut self,
        emit: &mut impl FnMut(Effect<'_>),
        should_continue: &mut dyn FnMut() -> bool,
    ) -> Result<(), EffectError> {
        let mut check_interval = CheckInterval { remaining_count: CHECK_INTERVAL, should_continue };
        let mut reducer = Reducer::new(self.is_complete);
        let mut rest = &mut self.entries[..];
        let mut prefetched_count = 0;
        while let Some(first) = rest.first().filter(|_| check_interval.count_step()) {
            if prefetched_count == 0 {
                prefetched_count = rest.len().min(PREFETCH_COUNT);
                prefetch_entries(&rest[..prefetched_count]);
            }
            let key_hash = first.index_key.key_hash;
            let length =
                rest.iter().take_while(|entry| entry.index_key.key_hash == key_hash).count();
            let group = rest.split_off_mut(..length).expect("length is within the slice");
            prefetched_count = prefetched_count.saturating_sub(length);
            let min_sequence = find_min_live_sequence(group);
            if let Some(min_sequence) = min_sequence.filter(|_| self.defers_padding) {
                let live_entries = group.iter().filter(|entry| entry.sequence >= min_sequence);
                if has_padding(live_entries.clone()) {
                    live_entries.for_each(|entry| emit(entry.decode()));
                    continue;
                }
            }
            let min_sequence = min_sequence.unwrap_or_else(|| {
                group.sort_unstable_by_key(|entry| (entry.decode().sort_key(), entry.sequence));
                0
            });
            reduce_group(group, min_sequence, &mut reducer, emit, &mut check_interval)?;
        }
        Ok(())
    }
}

/// Emits the reduction of the effects of one key hash from `min_sequence` on.
#[inline]
fn reduce_group(
    group: &[SortEntry<'_>],
    min_sequence: u64,
    reducer: &mut Reducer,
    emit: &mut impl FnMut(Effect<'_>),
    check_interval: &mut CheckInterval<'_>,
) -> Result<(), EffectError> {
    let is_live = |entry: &&SortEntry| entry.sequence >= min_sequence;
    let mut live_entries = group.iter().filter(is_live);
    if let (Some(entry), None) = (live_entries.next(), live_entries.next()) {
        let effect = entry.decode();
        // The reducer would copy such an effect and emit it unchanged.
        if effect.class() == EffectClass::Replacement && effect.opcode != Opcode::Delete {
            emit(effect);
            return Ok(());
        }
    }
    // Without their replacement, the reducer would copy the deltas of a stream twice, and change none.
    let skips_reducer =
        group.iter().filter(is_live).all(|entry| entry.decode().opcode == Opcode::UpdateStream)
            || is_large_and_compact(group.iter().filter(is_live));
    for entry in iterate_entries(group).filter(is_live) {
        if !check_interval.count_step() {
            return Ok(());
        }
        match skips_reducer {
            true => emit(entry.decode()),
            false => reducer.push(entry.decode(), entry.sequence, emit)?,
        }
    }
    reducer.finish(emit)
}

/// Whether `entries` extend a string beyond their own size.
#[inline]
fn has_padding<'a, 'b: 'a>(mut entries: impl Iterator<Item = &'a SortEntry<'b>> + Clone) -> bool {
    let byte_count: u64 = entries.clone().map(|entry| entry.encoded.len() as u64).sum();
    entries.any(|entry| entry.decode().get_padded_length() > byte_count)
}

/// Whether `entries` create a large list or stream and only add to it. Folding them would cost each
/// reader a copy of the value, and save next to nothing.
#[inline]
fn is_large_and_compact<'a, 'b: 'a>(
    entries: impl Iterator<Item = &'a SortEntry<'b>> + Clone,
) -> bool {
    let byte_count: usize = entries.clone().map(|entry| entry.encoded.len()).sum();
    if byte_count < MIN_UNFOLDED_KEY_BYTES
        || byte_count / entries.clone().count() < MIN_UNFOLDED_DELTA_BYTES
    {
        return false;
    }
    let (mut effects, mut counts) = (entries.map(SortEntry::decode), ElementCounts::default());
    effects.next().is_some_and(|first| matches!(first.opcode, Opcode::PutList | Opcode::PutStream))
        && effects.all(|effect| {
            counts.add_effect(effect);
            counts.removed_count == 0
                && matches!(
                    effect.opcode,
                    Opcode::PushFront | Opcode::PushBack | Opcode::UpdateStream
                )
        })
}

/// Returns the sequence of the newest replacement among the effects of one key hash, or 0. Returns
/// `None` if hashes collide, in which case `group` is not in storage order.
fn find_min_live_sequence(group: &[SortEntry<'_>]) -> Option<u64> {
    let mut min_sequence = 0;
    if group.len() > 1 {
        let mut previous = (group[0].index_key, group[0].decode());
        for entry in iterate_entries(group) {
            let effect = entry.decode();
            if effect.key != previous.1.key
                || (entry.index_key == previous.0 && effect.member != previous.1.member)
            {
                return None;
            }
            if effect.class() == EffectClass::Replacement {
                min_sequence = entry.sequence;
            }
            previous = (entry.index_key, effect);
        }
    }
    Some(min_sequence)
}
