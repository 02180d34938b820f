//! Builds entries from storage replies. This runs outside the slot lock, on any thread.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::has_passed;
use super::scans::CURSOR_SUFFIX_MASK;
use crate::effect::apply::{apply_effect, decode_score, read_deadline};
use crate::effect::{Effect, EffectError, Opcode, decode_effects};
use crate::entry::Entry;
use crate::value::map::{self, LargeMap};
use crate::value::sorted_set::bulk::{ElementBuffer, build_tree};
use crate::value::{LargeValue, sorted_set};
use crate::{KeyHasher, ValueType, ValueView, hash_member};

/// Smaller sorted sets are built by insertion.
const MIN_BULK_ELEMENTS: usize = 4096;
/// Bounds the time for which `install_segment` holds the slot lock.
const SEGMENT_KEY_COUNT: usize = 512;
/// Bounds the memory of a segment with large values.
const SEGMENT_BYTES: usize = 4 << 20;

/// The type of `entry`, unless it or all of its fields have expired.
fn get_live_type(entry: &Entry, now_ms: u64) -> Option<ValueType> {
    let has_no_live_field = has_passed(entry.earliest_field_deadline_ms(), now_ms)
        && matches!(entry.view(&[]), ValueView::Hash(hash)
            if hash.iter().all(|(field, _)| has_passed(hash.get_deadline(field), now_ms)));
    (!has_passed(entry.deadline_ms(), now_ms) && !has_no_live_field).then(|| entry.value_type())
}

/// A fetched key, which may be absent.
pub struct LoadedKey(pub(super) Option<Entry>);

impl LoadedKey {
    pub const ABSENT: Self = Self(None);

    /// Builds a key from the whole reply to one fetch.
    pub fn from_effects(effects: &[u8]) -> Result<Self, EffectError> {
        let mut builder = KeyBuilder::new(0..=u64::MAX);
        builder.push_effects(effects)?;
        Ok(builder.finish())
    }

    /// The name, type and deadline of a string, list, stream or document, from the first effects of the reply
    /// to its fetch. `None` for the other types, which have member ranges.
    pub fn decode_name(effects: &[u8]) -> Result<Option<Self>, EffectError> {
        let mut effect = Effect::decode(effects)?;
        let value_type = match effect.opcode {
            Opcode::PutString => ValueType::String,
            Opcode::PutList => ValueType::List,
            Opcode::PutStream => ValueType::Stream,
            Opcode::PutJson => ValueType::Json,
            _ => return Ok(None),
        };
        let deadline_ms = read_deadline(&mut effect.body).ok_or(effect.to_error())?;
        let entry = Entry::new_empty(effect.key, value_type, deadline_ms);
        Ok(Some(Self(Some(entry.create_name(true)))))
    }

    /// Combines fetches of one key whose member ranges partition the hash space. A large sorted
    /// set is built on the current rayon thread pool.
    ///
    /// The fetches may see different LSNs, because the table holds every later member update.
    /// Returns `None` if their types differ: the key was replaced, which revoked its ticket.
    pub fn from_member_ranges(parts: Vec<KeyBuilder>) -> Option<Self> {
        let first = parts.first()?;
        if parts.iter().any(|part| part.value_type() != first.value_type()) {
            return None;
        }
        let Some(header) = &first.entry else { return Some(Self(None)) };
        let (key_hash, mut entry) = (
            first.key_hash,
            Entry::new_empty(header.key(), header.value_type(), header.deadline_ms()),
        );
        entry.set_large(match header.value_type() {
            ValueType::SortedSet => LargeValue::SortedSet(build_tree(
                key_hash,
                parts.into_iter().map(KeyBuilder::into_elements).collect(),
            )),
            ValueType::Hash | ValueType::Set => {
                let mut merged = LargeMap::new(key_hash);
                for KeyBuilder { entry, member_range, .. } in parts {
                    let is_in_range =
                        |field: &[u8]| member_range.contains(&hash_member(key_hash, field));
                    merged.take_fields(map::convert_to_large(&mut entry?, key_hash), is_in_range);
                }
                LargeValue::Map(merged)
            }
            _ => return parts.into_iter().next().map(KeyBuilder::finish),
        });
        Some(Self(Some(entry)))
    }

    /// `None` if the key is absent.
    pub fn value_type(&self) -> Option<ValueType> {
        self.0.as_ref().map(Entry::value_type)
    }

    /// `None` if the key is absent or has expired.
    pub fn get_live_type(&self, now_ms: u64) -> Option<ValueType> {
        get_live_type(self.0.as_ref()?, now_ms)
    }

    /// Keeps only the name, type and deadline of a large key, unless it has field deadlines. Any
    /// member range suffices, except for a hash with a field deadline outside of it.
    pub fn evict_value(&mut self) {
        if let Some(entry) = &mut self.0
            && entry.earliest_field_deadline_ms().is_none()
        {
            *entry = entry.create_name(true);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Entry::memory_bytes)
    }
}

/// Accumulates the reduced effects of one key, or of one member range of it.
pub struct KeyBuilder {
    /// A packed replacement also carries members outside this range, which may be stale.
    member_range: RangeInclusive<u64>,
    key_hash: u64,
    entry: Option<Entry>,
    /// Elements of a large sorted set in addition to those in `entry`.
    elements: Option<Box<ElementBuffer>>,
}

impl KeyBuilder {
    pub fn new(member_range: RangeInclusive<u64>) -> Self {
        Self { member_range, key_hash: 0, entry: None, elements: None }
    }

    /// `None` until the key's replacement has been added.
    pub fn value_type(&self) -> Option<ValueType> {
        self.entry.as_ref().map(Entry::value_type)
    }

    /// Adds the next whole effects of the reply, which has at most one effect per member.
    pub fn push_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        decode_effects(effects).try_for_each(|effect| self.push_effect(effect?))
    }

    #[inline]
    fn push_effect(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        self.key_hash = effect.key_hash;
        if let (Opcode::SetScore, Some(member), Some(entry)) =
            (effect.opcode, effect.member, &mut self.entry)
            && (self.elements.is_some()
                || matches!(entry.as_large(), Some(LargeValue::SortedSet(tree)) if tree.len() >= MIN_BULK_ELEMENTS))
        {
            // The packed replacement may hold an older score.
            sorted_set::remove(entry, member);
            self.elements
                .get_or_insert_default()
                .push(member, decode_score(effect.body).ok_or(effect.to_error())?);
            return Ok(());
        }
        if self.elements.is_some() && effect.member.is_none() {
            return Err(effect.to_error());
        }
        apply_effect(&mut self.entry, effect)
    }

    fn into_elements(self) -> ElementBuffer {
        let mut elements = *self.elements.unwrap_or_default();
        if let Some(ValueView::SortedSet(set)) = self.entry.as_ref().map(|entry| entry.view(&[])) {
            let in_range = set.iter().filter(|(member, _)| {
                self.member_range.contains(&hash_member(self.key_hash, member))
            });
            in_range.for_each(|(member, score)| elements.push(member, score));
        }
        elements
    }

    #[inline]
    pub fn finish(self) -> LoadedKey {
        if self.elements.is_none() {
            return LoadedKey(self.entry);
        }
        LoadedKey::from_member_ranges(vec![self]).expect("one part has one type")
    }
}

/// All keys of one hash range, ready for [`super::SlotTable::install_segment`].
pub struct LoadedSegment {
    pub(super) hash_range: RangeInclusive<u64>,
    pub(super) entries: Vec<(u64, Entry)>,
    pub(super) large_keys: Vec<(u64, Vec<u8>)>,
    pub(super) keeps_only_fingerprints: bool,
    value_bytes: usize,
}

impl LoadedSegment {
    fn new(hash_range: RangeInclusive<u64>) -> Self {
        let (entries, large_keys) = Default::default();
        Self { hash_range, entries, large_keys, keeps_only_fingerprints: false, value_bytes: 0 }
    }

    pub fn hash_range(&self) -> RangeInclusive<u64> {
        self.hash_range.clone()
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.entries.iter().map(|(_, entry)| size_of::<(u64, Entry)>() + entry.memory_bytes()).sum()
    }

    /// Keeps only names, types and deadlines, and the hashes that have field deadlines.
    pub fn keep_only_names(&mut self) {
        for (_, entry) in &mut self.entries {
            if let Some(name) = entry.to_name() {
                *entry = name;
            }
        }
    }

    /// Makes installation keep only a fingerprint of each key, for a node at its memory limit.
    pub fn evict_values(&mut self) {
        self.keep_only_names();
        self.keeps_only_fingerprints = true;
    }

    /// The keys that have not expired, without [`Self::iter_large_keys`].
    pub fn iter_live_keys(&self, now_ms: u64) -> impl Iterator<Item = (&[u8], ValueType)> {
        let entries = self.entries.iter();
        entries.filter_map(move |(_, entry)| Some((entry.key(), get_live_type(entry, now_ms)?)))
    }

    /// The value of `key`, if it is a string of this segment, whatever its deadline.
    pub fn find_string(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (_, entry) = self.entries.iter().find(|(_, entry)| entry.key() == key)?;
        let ValueView::String(value) = entry.view(&[]) else { return None };
        Some(value.to_vec())
    }

    /// The keys with their values, without [`Self::iter_large_keys`].
    pub fn into_keys(self) -> impl Iterator<Item = (Vec<u8>, LoadedKey)> {
        self.entries.into_iter().map(|(_, entry)| (entry.key().to_vec(), LoadedKey(Some(entry))))
    }

    /// The keys that the scan omitted for their size.
    pub fn iter_large_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.large_keys.iter().map(|(_, key)| &key[..])
    }
}

/// Cuts the reply to a scan into segments that can be installed while the scan continues.
pub struct SegmentBuilder {
    hasher: KeyHasher,
    key: KeyBuilder,
    last_hash: u64,
    open_segment: LoadedSegment,
    complete_segments: VecDeque<LoadedSegment>,
}

impl SegmentBuilder {
    pub fn new(hasher: KeyHasher, hash_range: RangeInclusive<u64>) -> Self {
        Self {
            hasher,
            key: KeyBuilder::new(0..=u64::MAX),
            last_hash: *hash_range.start(),
            open_segment: LoadedSegment::new(hash_range),
            complete_segments: VecDeque::new(),
        }
    }

    /// Adds the next whole effects of the reply, which is reduced and in key hash order.
    pub fn push_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        for effect in decode_effects(effects) {
            let effect = effect?;
            if effect.key_hash != self.last_hash
                || self.key.entry.as_ref().is_none_or(|entry| entry.key() != effect.key)
            {
                self.start_key(effect.key_hash)?;
            }
            self.key.push_effect(effect)?;
        }
        Ok(())
    }

    /// Adds, at its position in the reply, a key that the scan omitted. The table is not loaded
    /// until that key is fetched or replaced.
    pub fn push_large_key(&mut self, key: &[u8]) -> Result<(), EffectError> {
        let key_hash = self.hasher.hash_key(key);
        self.start_key(key_hash)?;
        self.open_segment.large_keys.push((key_hash, key.to_vec()));
        Ok(())
    }

    fn start_key(&mut self, key_hash: u64) -> Result<(), EffectError> {
        let (first_hash, last_hash) = self.open_segment.hash_range.clone().into_inner();
        if !(self.last_hash..=last_hash).contains(&key_hash) {
            return Err(EffectError::OutOfOrder { key_hash });
        }
        self.finish_key();
        let is_full = self.open_segment.entries.len() >= SEGMENT_KEY_COUNT
            || self.open_segment.value_bytes >= SEGMENT_BYTES;
        // A segment ends where a scan cursor can point.
        let next_hash = key_hash & !CURSOR_SUFFIX_MASK;
        if is_full && next_hash > self.last_hash {
            let mut segment = std::mem::replace(
                &mut self.open_segment,
                LoadedSegment::new(next_hash..=last_hash),
            );
            segment.hash_range = first_hash..=next_hash - 1;
            self.complete_segments.push_back(segment);
        }
        self.last_hash = key_hash;
        Ok(())
    }

    fn finish_key(&mut self) {
        let LoadedKey(entry) =
            std::mem::replace(&mut self.key, KeyBuilder::new(0..=u64::MAX)).finish();
        self.open_segment.value_bytes += entry.as_ref().map_or(0, Entry::memory_bytes);
        self.open_segment.entries.extend(entry.map(|entry| (self.last_hash, entry)));
    }

    /// Takes the next segment whose keys have all arrived.
    pub fn pop_segment(&mut self) -> Option<LoadedSegment> {
        self.complete_segments.pop_front()
    }

    /// Returns the remaining segments. Call it only if the scan ended successfully.
    pub fn finish(mut self) -> impl Iterator<Item = LoadedSegment> {
        self.finish_key();
        self.complete_segments.into_iter().chain([self.open_segment])
    }
}
