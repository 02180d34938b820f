//! Builds the index and the directory entry of the section that is being written.

use tercet_data::effect::{Effect, EffectClass, ElementCounts, Opcode};

use super::filter::{FilterEntry, KeyContent, encode_filter};
use super::index::{FENCE_LENGTH, LargeKey, encode_fence, get_member_prefix};
use super::{SectionContents, convert_range};

const BLOCKS_PER_LARGE_KEY: usize = 16;
/// The most that the directory copies of a large key's name, and of its key-level effects.
const MAX_COPIED_BYTES: usize = 1024;
/// A complete section's filter spares reads only for absent keys, so it is omitted if it has more entries
/// than this for each block's worth of effects. That bounds it by 0.25% of their size.
const ENTRIES_PER_BLOCK: u64 = 4;
/// A complete section gives its filter up early once it has this many entries more.
const MAX_EXCESS_ENTRY_COUNT: u64 = 256;

/// The directory has the size of each key from this size on.
pub fn get_min_large_key_bytes(block_bytes: usize) -> u64 {
    (block_bytes * BLOCKS_PER_LARGE_KEY) as u64
}

#[derive(Default)]
struct CurrentKey {
    hash: u64,
    name: Vec<u8>,
    /// 0 before a section's first key.
    byte_count: u64,
    has_replacement: bool,
    is_deleted: bool,
    element_counts: ElementCounts,
    key_effect_bytes: usize,
    /// Whole if `key_effect_bytes` is at most `MAX_COPIED_BYTES`.
    key_effects: Vec<u8>,
    first_block: usize,
    member_fences: Vec<u32>,
}

#[derive(Default)]
pub struct SectionBuilder {
    block_bytes: usize,
    is_complete: bool,
    has_filter: bool,
    /// The keys that get a [`LargeKey`] at any size, in ascending order.
    tracked_hashes: Vec<u64>,
    contents: SectionContents,
    fences: Vec<u8>,
    filter_entries: Vec<FilterEntry>,
    large_keys: Vec<LargeKey>,
    key: CurrentKey,
    last_effect_length: usize,
}

impl SectionBuilder {
    pub fn new(block_bytes: usize) -> Self {
        Self { block_bytes, ..Self::default() }
    }

    pub fn reset(&mut self, data_offset: u64, is_complete: bool) {
        (self.is_complete, self.has_filter) = (is_complete, true);
        self.contents = SectionContents { data_offset, ..SectionContents::default() };
        self.fences.clear();
        self.filter_entries.clear();
        self.large_keys.clear();
        self.tracked_hashes.clear();
        self.key.byte_count = 0;
    }

    pub fn track_keys(&mut self, key_hashes: impl Iterator<Item = u64>) {
        self.tracked_hashes.extend(key_hashes);
        self.tracked_hashes.sort_unstable();
    }

    pub fn is_empty(&self) -> bool {
        self.contents.key_count == 0
    }

    #[inline]
    pub fn add_effect(&mut self, effect: Effect<'_>) {
        if self.key.byte_count == 0
            || self.key.hash != effect.key_hash
            || self.key.name != effect.key
        {
            self.finish_key();
            self.has_filter = self.has_filter && self.is_filter_affordable(MAX_EXCESS_ENTRY_COUNT);
            self.start_key(effect);
        }
        let key = &mut self.key;
        self.last_effect_length = effect.encoded.len();
        key.byte_count += effect.encoded.len() as u64;
        key.element_counts.add_effect(effect);
        if effect.member.is_none() {
            key.key_effect_bytes += effect.encoded.len();
            if key.key_effect_bytes <= MAX_COPIED_BYTES {
                key.key_effects.extend_from_slice(effect.encoded);
            }
        } else if self.has_filter && !key.has_replacement {
            let hash = effect.member_hash();
            self.filter_entries.extend(hash.map(|hash| FilterEntry::for_member(key.hash, hash)));
        }
    }

    fn is_filter_affordable(&self, excess_entry_count: u64) -> bool {
        let entry_count = (self.filter_entries.len() as u64).saturating_sub(excess_entry_count);
        !self.is_complete
            || entry_count * self.block_bytes as u64
                <= self.contents.uncompressed_bytes * ENTRIES_PER_BLOCK
    }

    #[inline]
    fn start_key(&mut self, effect: Effect<'_>) {
        let key = &mut self.key;
        key.hash = effect.key_hash;
        effect.key.clone_into(&mut key.name);
        key.has_replacement = effect.class() == EffectClass::Replacement;
        key.is_deleted = effect.opcode == Opcode::Delete;
        key.element_counts = ElementCounts::default();
        key.key_effect_bytes = 0;
        key.key_effects.clear();
        key.first_block = self.fences.len() / FENCE_LENGTH;
        key.member_fences.clear();
        self.contents.key_count += 1;
        self.contents.replacement_count += u64::from(key.has_replacement);
        let contents: &[_] = match effect.class() {
            _ if !self.has_filter => &[],
            EffectClass::Replacement => &[KeyContent::Replacement],
            EffectClass::Delta => &[KeyContent::Update, KeyContent::Delta],
            _ => &[KeyContent::Update],
        };
        let entries = contents.iter().map(|&content| FilterEntry::for_key(key.hash, content));
        self.filter_entries.extend(entries);
    }

    #[inline]
    fn finish_key(&mut self) {
        let key = &mut self.key;
        let byte_count = std::mem::take(&mut key.byte_count);
        self.contents.uncompressed_bytes += byte_count;
        let is_tracked = || byte_count > 0 && self.tracked_hashes.binary_search(&key.hash).is_ok();
        if byte_count < get_min_large_key_bytes(self.block_bytes) && !is_tracked() {
            return;
        }
        let mut large_key = LargeKey {
            hash: key.hash,
            byte_count: if key.is_deleted { 0 } else { byte_count },
            has_replacement: key.has_replacement,
            element_counts: key.element_counts,
            ..LargeKey::default()
        };
        // Without the name, a reader could apply the rest to another key with the same hash.
        if key.name.len() <= MAX_COPIED_BYTES {
            large_key.name = Some(key.name[..].into());
            large_key.key_effects =
                (key.key_effect_bytes <= MAX_COPIED_BYTES).then(|| key.key_effects[..].into());
            large_key.first_block = key.first_block as u32;
            large_key.member_fences = key.member_fences[..].into();
        }
        self.large_keys.push(large_key);
    }

    /// Records that the effects added since the last call are `block`, which ends at the file
    /// offset `end_offset`.
    pub fn add_block(&mut self, block: &[u8], end_offset: u64, next_key_hash: Option<u64>) {
        let last_effect = Effect::decode(&block[block.len() - self.last_effect_length..])
            .expect("the block holds whole effects");
        self.key.member_fences.push(last_effect.member_hash().map_or(0, get_member_prefix));
        self.contents.data_length = end_offset - self.contents.data_offset;
        encode_fence(self.key.hash, next_key_hash, self.contents.data_length, &mut self.fences);
    }

    /// Appends the fences and the filter to the run's `index`.
    pub fn finish(&mut self, index: &mut Vec<u8>) -> SectionContents {
        self.finish_key();
        let fences_start = index.len();
        index.append(&mut self.fences);
        let filter_start = index.len();
        if self.has_filter && self.is_filter_affordable(0) && !(self.is_complete && self.is_empty())
        {
            encode_filter(&self.filter_entries, index);
        }
        SectionContents {
            fences: convert_range(fences_start..filter_start),
            filter: convert_range(filter_start..index.len()),
            large_keys: self.large_keys.drain(..).collect(),
            ..std::mem::take(&mut self.contents)
        }
    }
}
