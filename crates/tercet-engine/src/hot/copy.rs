//! One slot's hot copy, and the rule by which it replaces older sections in a read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_data::{FINGERPRINT_BITS, get_hash_prefix};
use tercet_log::message::{HotKeyList, KeyDigest};
use tercet_log::{HashRange, Lsn};

use crate::fs::FileSystem;
use crate::run::{FilterEntry, KeyContent, Section};

/// What a copy has of one listed hash prefix.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotEntry {
    /// Only its prefix is known unless there is a `part_index`.
    pub key_hash: u64,
    /// The entry describes the slot's state at this LSN, at which a section has ended.
    pub lsn: Lsn,
    /// `None` unless the prefix has exactly one key, and that is not large.
    pub part_index: Option<u16>,
    pub byte_count: u32,
    pub digest: u64,
}

impl HotEntry {
    pub fn get_prefix(&self) -> u32 {
        get_hash_prefix(self.key_hash)
    }

    /// Those of the slot's `sections` that may have a later effect of the prefix.
    pub fn find_newer_sections<'a, F: FileSystem>(
        &self,
        sections: &'a [Section<F>],
    ) -> impl Iterator<Item = &'a Section<F>> {
        let start = sections.partition_point(|section| section.last_lsn <= self.lsn);
        sections[start..].iter().filter(|section| section.may_contain_key(self.key_hash))
    }
}

pub fn get_prefix_range(prefix: u32) -> HashRange {
    HashRange::from_prefix(prefix.into(), FINGERPRINT_BITS)
}

pub struct HotCopy<F: FileSystem> {
    pub list: Arc<HotKeyList>,
    /// In ascending order of prefix.
    pub entries: Vec<HotEntry>,
    /// Complete sections of the copies' files. They also have keys that no entry refers to any more.
    pub parts: Vec<Section<F>>,
    /// The stored form of the other fields. Its `last_lsn` was that of the slot's sections.
    pub stored_index: Section<F>,
}

impl<F: FileSystem> HotCopy<F> {
    pub fn find_entry(&self, prefix: u32) -> Option<&HotEntry> {
        Some(&self.entries[self.entries.binary_search_by_key(&prefix, HotEntry::get_prefix).ok()?])
    }

    /// Returns the stored digest of `range`, and the sections whose merge equals that of the slot's `sections`
    /// for it. The first is a part. Returns `None` unless `range` is one prefix that the copy can supply.
    pub fn select_sections(
        &self,
        sections: &[Section<F>],
        range: HashRange,
    ) -> Option<(KeyDigest, Vec<Section<F>>)> {
        let prefix = get_hash_prefix(range.first);
        let entry = self.find_entry(prefix).filter(|_| range == get_prefix_range(prefix))?;
        let part = &self.parts[usize::from(entry.part_index?)];
        let selected =
            Vec::from_iter([part].into_iter().chain(entry.find_newer_sections(sections)).cloned());
        // A merge can join effects from both sides of the entry's LSN. Applying a replacement or a
        // member update again is harmless, but a delta is not idempotent. A section without a filter,
        // which also omits deletes, may contain one.
        let delta = FilterEntry::for_key(entry.key_hash, KeyContent::Delta);
        let may_repeat_delta = selected.get(1).is_some_and(|section| {
            section.base_lsn < entry.lsn && section.may_contain(entry.key_hash, delta)
        });
        let digest = KeyDigest { key_hash: entry.key_hash, value: Some(entry.digest) };
        (!may_repeat_delta).then_some((digest, selected))
    }

    /// Raises the LSN of each entry that `sections` leave unchanged. They start with the slot's first.
    pub fn advance_entries(&self, sections: &[Section<F>]) -> Self {
        let last_lsn = sections.last().map_or(0, |section| section.last_lsn);
        let advance = |entry: &HotEntry| match entry.find_newer_sections(sections).next() {
            Some(_) => *entry,
            None => HotEntry { lsn: entry.lsn.max(last_lsn), ..*entry },
        };
        Self {
            list: self.list.clone(),
            entries: self.entries.iter().map(advance).collect(),
            parts: self.parts.clone(),
            stored_index: self.stored_index.clone(),
        }
    }

    /// By part, the size of the keys that entries refer to.
    pub fn count_live_bytes(&self) -> Vec<u64> {
        let mut live_bytes = vec![0; self.parts.len()];
        for entry in &self.entries {
            if let Some(index) = entry.part_index {
                live_bytes[usize::from(index)] += u64::from(entry.byte_count);
            }
        }
        live_bytes
    }
}
