//! Digests of keys. Replicas fold effects at different times, so a digest covers a key's value, and
//! not its encoding.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::apply::{apply_effect, read_deadline};
use super::{Effect, EffectEncoder, EffectError, Opcode, decode_effects};
use crate::entry::Entry;
use crate::stream::{Stream, StreamDelta, StreamId};
use crate::value::LargeValue;
use crate::{ValueView, hash_member, varint};

/// Consumes the effects of a scan or a fetch. Member updates, pushes and stream entries are hashed as
/// they pass, so a large collection needs no memory.
pub struct DigestBuilder {
    /// A packed value also has other members, whose updates the read omits.
    member_range: RangeInclusive<u64>,
    /// `None` between keys.
    key_hash: Option<u64>,
    key: Vec<u8>,
    digest: u64,
    /// The result of the current key's replacement and deltas.
    value: Option<Entry>,
    /// The hash of that value up to the stream entries that were removed from it.
    prefix_hash: Option<u64>,
    /// By `End`, the elements that were pushed to that value.
    pushed_elements: [SequenceHash; 2],
    /// The hashes of that value's members, which member updates can supersede.
    base_members: BTreeMap<Vec<u8>, u64>,
    scratch: Vec<u8>,
    finished_keys: Vec<(u64, u64)>,
}

/// A polynomial hash, which can grow at both ends.
#[derive(Clone, Copy)]
struct SequenceHash {
    hash: u64,
    /// The weight of an element that follows the sequence.
    next_weight: u64,
}

impl SequenceHash {
    const EMPTY: Self = Self { hash: 0, next_weight: 1 };
    const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

    fn from_element(element: &[u8]) -> Self {
        Self { hash: xxh3_64(element), next_weight: Self::BASE }
    }

    fn append_sequence(self, other: Self) -> Self {
        Self {
            hash: self.hash.wrapping_add(self.next_weight.wrapping_mul(other.hash)),
            next_weight: self.next_weight.wrapping_mul(other.next_weight),
        }
    }
}

fn hash_metadata(key_hash: u64, value: &Entry) -> u64 {
    let seed = key_hash ^ value.deadline_ms().unwrap_or(0);
    xxh3_64_with_seed(value.value_type().name().as_bytes(), seed)
}

fn hash_entries(stream: &Stream, mut hash: u64) -> u64 {
    let mut add_bytes = |bytes: &[u8]| hash = xxh3_64_with_seed(bytes, hash);
    for entry in stream.iter_from(StreamId::default()) {
        add_bytes(&entry.id.milliseconds.to_le_bytes());
        add_bytes(&entry.id.sequence.to_le_bytes());
        entry.iter_fields().flat_map(|(field, value)| [field, value]).for_each(&mut add_bytes);
    }
    hash
}

/// The digest of the type and deadline in the first of a key's reduced `effects`.
pub fn compute_name_digest(effects: &[u8]) -> Result<u64, EffectError> {
    let mut effect = Effect::decode(effects)?;
    let deadline_ms = read_deadline(&mut effect.body).ok_or(effect.to_error())?;
    Ok(xxh3_64_with_seed(&[effect.opcode as u8], deadline_ms.unwrap_or(0)))
}

impl DigestBuilder {
    pub fn new(member_range: RangeInclusive<u64>) -> Self {
        let (key_hash, key, digest, value, base_members, scratch, finished_keys) =
            Default::default();
        Self {
            member_range,
            key_hash,
            key,
            digest,
            value,
            prefix_hash: None,
            pushed_elements: [SequenceHash::EMPTY; 2],
            base_members,
            scratch,
            finished_keys,
        }
    }

    pub fn add_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        decode_effects(effects).try_for_each(|effect| self.add_effect(effect?))?;
        // Storage folds every removal of a stream entry, so no later effect refers to these.
        if let (Some(key_hash), Some(value)) = (self.key_hash, &mut self.value) {
            let hash = self.prefix_hash.unwrap_or_else(|| hash_metadata(key_hash, value));
            if let Some(LargeValue::Stream(stream)) = value.as_large_mut() {
                self.prefix_hash = Some(hash_entries(stream, hash));
                stream.apply(&StreamDelta::Trim(stream.len())).expect("the count is the length");
            }
        }
        Ok(())
    }

    /// Ends the current key, if there is one. The first effect of another key does so too.
    pub fn finish_key(&mut self) {
        self.hash_value(false);
        if let Some(key_hash) = self.key_hash.take() {
            let hashes = std::mem::take(&mut self.base_members).into_values();
            self.finished_keys.push((key_hash, hashes.fold(self.digest, u64::wrapping_add)));
        }
    }

    /// Removes the hash and the digest of each key that has ended.
    pub fn drain_digests(&mut self) -> impl Iterator<Item = (u64, u64)> {
        self.finished_keys.drain(..)
    }

    fn add_effect(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        if self.key_hash.is_none() || self.key != effect.key {
            self.finish_key();
            (self.key_hash, self.digest) = (Some(effect.key_hash), 0);
            effect.key.clone_into(&mut self.key);
        }
        // Storage folds every other change of a list, so no later effect refers to these elements.
        if matches!(effect.opcode, Opcode::PushFront | Opcode::PushBack) {
            return self.hash_pushed_elements(effect);
        }
        let Some(member) = effect.member else { return apply_effect(&mut self.value, effect) };
        self.hash_value(true);
        self.base_members.remove(member);
        if effect.opcode != Opcode::RemoveMember {
            self.digest = self.digest.wrapping_add(xxh3_64(effect.encoded));
        }
        Ok(())
    }

    fn hash_pushed_elements(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        let ([front, back], mut body) = (&mut self.pushed_elements, effect.body);
        while !body.is_empty() {
            let element = varint::read_bytes(&mut body).ok_or(effect.to_error())?;
            let element = SequenceHash::from_element(element);
            match effect.opcode {
                Opcode::PushFront => *front = element.append_sequence(*front),
                _ => *back = back.append_sequence(element),
            }
        }
        Ok(())
    }

    /// Consumes `value`. Each member is hashed as the update that would add it.
    fn hash_value(&mut self, has_member_updates: bool) {
        let [front, back] = std::mem::replace(&mut self.pushed_elements, [SequenceHash::EMPTY; 2]);
        let (Some(key_hash), Some(value)) = (self.key_hash, self.value.take()) else { return };
        let mut hash = self.prefix_hash.take().unwrap_or_else(|| hash_metadata(key_hash, &value));
        let mut add_bytes = |bytes: &[u8]| hash = xxh3_64_with_seed(bytes, hash);
        let has_all_members = self.member_range == (0..=u64::MAX);
        let mut add_member = |member: &[u8], encode: &dyn Fn(&mut EffectEncoder<'_>)| {
            if !has_all_members && !self.member_range.contains(&hash_member(key_hash, member)) {
                return;
            }
            self.scratch.clear();
            encode(&mut EffectEncoder::new(&mut self.scratch, key_hash, &self.key));
            if has_member_updates {
                self.base_members.insert(member.to_vec(), xxh3_64(&self.scratch));
            } else {
                self.digest = self.digest.wrapping_add(xxh3_64(&self.scratch));
            }
        };
        match value.view(&[]) {
            ValueView::String(value) => add_bytes(value),
            ValueView::Json(view) => add_bytes(view.to_packed().as_bytes()),
            ValueView::List(list) => {
                let parts = list.iter().map(SequenceHash::from_element).chain([back]);
                add_bytes(&parts.fold(front, SequenceHash::append_sequence).hash.to_le_bytes());
            }
            ValueView::Hash(map) => map.iter().for_each(|(field, value)| {
                add_member(field, &|encoder| {
                    encoder.set_field(field, value, map.get_deadline(field))
                });
            }),
            ValueView::Set(set) => set
                .iter()
                .for_each(|member| add_member(member, &|encoder| encoder.add_member(member))),
            ValueView::SortedSet(set) => set.iter().for_each(|(member, score)| {
                add_member(member, &|encoder| encoder.set_score(member, score));
            }),
            ValueView::Stream(stream) => {
                hash = hash_entries(stream, hash);
                stream
                    .encode_clients_as_deltas(|bytes: &[u8]| hash = xxh3_64_with_seed(bytes, hash));
            }
        }
        self.digest = self.digest.wrapping_add(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{End, KeyHasher, SlotTable};

    fn compute_digests(effects: &[u8]) -> Vec<(u64, u64)> {
        let mut builder = DigestBuilder::new(0..=u64::MAX);
        builder.add_effects(effects).unwrap();
        builder.finish_key();
        builder.drain_digests().collect()
    }

    #[test]
    fn digest_depends_on_value_and_not_on_encoding() {
        let hasher = KeyHasher::new(1);
        let encode_updates = |score| {
            let mut effects = Vec::new();
            let mut encoder = EffectEncoder::new(&mut effects, hasher.hash_key(b"key"), b"key");
            encoder.put_empty_value(Opcode::PutSortedSet, None);
            encoder.set_score(b"kept", 1.0);
            encoder.set_score(b"changed", score);
            effects
        };
        let (mut table, mut source_effects, mut packed) =
            (SlotTable::new(hasher), Vec::new(), Vec::new());
        for member in [b"kept".as_slice(), b"changed", b"removed"] {
            table
                .begin(0, &mut source_effects)
                .write_sorted_set(b"source")
                .unwrap()
                .insert(member, 1.0);
        }
        table.begin(0, &mut packed).copy(b"source", b"key").unwrap();
        let mut encoder = EffectEncoder::new(&mut packed, hasher.hash_key(b"key"), b"key");
        encoder.set_score(b"changed", 2.0);
        encoder.remove_member(b"removed");

        assert_eq!(compute_digests(&packed), compute_digests(&encode_updates(2.0)));
        assert_ne!(compute_digests(&packed), compute_digests(&encode_updates(3.0)));
    }

    #[test]
    fn list_is_hashed_without_keeping_its_elements() {
        let encode_pushes = |front: &str, back: &str| {
            let mut effects = Vec::new();
            let mut encoder = EffectEncoder::new(&mut effects, 1, b"key");
            encoder.put_empty_value(Opcode::PutList, None);
            encoder.push_elements(End::Back, back.as_bytes().chunks(1));
            encoder.push_elements(End::Front, front.as_bytes().chunks(1).rev());
            effects
        };
        let (mut list, mut packed) = (None, Vec::new());
        decode_effects(&encode_pushes("b", "c"))
            .try_for_each(|effect| apply_effect(&mut list, effect?))
            .unwrap();
        let mut encoder = EffectEncoder::new(&mut packed, 1, b"key");
        encoder.put_entry(&list.unwrap());
        encoder.push_elements(End::Front, [&b"a"[..]]);
        encoder.push_elements(End::Back, [&b"d"[..]]);
        for (front, back) in [("", "abcd"), ("abc", "d"), ("ba", "cd"), ("ab", "dc"), ("ab", "c")] {
            let is_equal = compute_digests(&encode_pushes(front, back)) == compute_digests(&packed);
            assert_eq!(is_equal, [front, back].concat() == "abcd", "{front} and {back}");
        }

        let mut builder = DigestBuilder::new(0..=u64::MAX);
        builder.add_effects(&encode_pushes("ab", "cd")).unwrap();
        let view = builder.value.as_ref().unwrap().view(&[]);
        assert!(matches!(view, ValueView::List(list) if list.iter().next().is_none()));
    }

    #[test]
    fn stream_is_hashed_in_parts_without_keeping_its_entries() {
        let (mut builder, mut effects) = (DigestBuilder::new(0..=u64::MAX), Vec::new());
        EffectEncoder::new(&mut effects, 1, b"key").put_empty_value(Opcode::PutStream, Some(5));
        builder.add_effects(&effects).unwrap();
        for milliseconds in 1..4 {
            let (id, offset) = (StreamId { milliseconds, sequence: 0 }, effects.len());
            let delta = StreamDelta::Append {
                id,
                items: &crate::stream::encode_items(&["field", "value"]),
            }
            .encode();
            EffectEncoder::new(&mut effects, 1, b"key").append(
                Opcode::UpdateStream,
                None,
                &[],
                &delta,
            );
            builder.add_effects(&effects[offset..]).unwrap();
        }
        let view = builder.value.as_ref().unwrap().view(&[]);
        assert!(matches!(view, ValueView::Stream(stream) if stream.is_empty()));
        builder.finish_key();
        assert_eq!(Vec::from_iter(builder.drain_digests()), compute_digests(&effects));
    }
}
