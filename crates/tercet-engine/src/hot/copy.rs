//! One slot's hot copy, and the rule by which it replaces older sections in a read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_data::effect::{Effect, Opcode};
use tercet_data::{FINGERPRINT_BITS, get_hash_prefix};
use tercet_log::message::HotKeyList;
use tercet_log::{HashRange, Lsn};

use crate::error::Result;
use crate::format::compute_checksum;
use crate::fs::FileSystem;
use crate::run::{CursorPool, FilterEntry, KeyContent, Section};
use crate::selection::Selection;

/// The key that a copy has for a listed hash prefix: the most recently written one when it was added.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HotEntry {
    /// Only its prefix is known unless there is a `part_index`.
    pub key_hash: u64,
    pub name_checksum: u32,
    /// The entry describes the slot's state at this LSN, at which a section has ended.
    pub lsn: Lsn,
    /// A merge can join effects from both sides of `lsn`. If the result begins before this LSN, it may
    /// repeat a relative delta or have cancelled one, or it is complete and omits deletes.
    pub min_base_lsn: Lsn,
    /// `None` if the key is absent or large.
    pub part_index: Option<u16>,
    pub byte_count: u32,
    pub digest: u64,
}

impl HotEntry {
    pub fn get_prefix(&self) -> u32 {
        get_hash_prefix(self.key_hash)
    }

    /// Those of the slot's `sections` that may have a later effect of the key. `None` if they cannot be
    /// applied to its value.
    fn find_newer_sections<'a, F: FileSystem>(
        &self,
        sections: &'a [Section<F>],
    ) -> Option<impl Iterator<Item = &'a Section<F>>> {
        let newer = &sections[sections.partition_point(|section| section.last_lsn <= self.lsn)..];
        (newer.first().is_none_or(|section| section.base_lsn >= self.min_base_lsn))
            .then(|| newer.iter().filter(|section| section.may_contain_key(self.key_hash)))
    }
}

/// Returns [`HotEntry::min_base_lsn`] for the key whose value in `sections` starts with `first_effect`.
pub fn find_min_base_lsn<F: FileSystem>(first_effect: Effect<'_>, sections: &[Section<F>]) -> Lsn {
    // Deadlines, ranges of strings and member updates are absolute.
    let is_idempotent = matches!(
        first_effect.opcode,
        Opcode::PutString | Opcode::PutHash | Opcode::PutSet | Opcode::PutSortedSet
    );
    let delta = FilterEntry::for_key(first_effect.key_hash, KeyContent::Delta);
    let has_delta = |section: &&Section<F>| section.may_contain(first_effect.key_hash, delta);
    let section = sections.iter().filter(|_| !is_idempotent).rfind(has_delta);
    section.map_or(1, |section| section.last_lsn)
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

    /// Returns `None` unless the copy has a key with `prefix` that the slot's `sections` can bring up to date.
    pub fn select_key(&self, sections: &[Section<F>], prefix: u32) -> Option<HotKey<F>> {
        let entry = *self.find_entry(prefix)?;
        let part = &self.parts[usize::from(entry.part_index?)];
        let sections = [part].into_iter().chain(entry.find_newer_sections(sections)?);
        Some(HotKey { entry, sections: sections.cloned().collect() })
    }

    /// Raises the LSN of each entry that `sections` leave unchanged. They start with the slot's first.
    pub fn advance_entries(&self, sections: &[Section<F>]) -> Self {
        let last_lsn = sections.last().map_or(0, |section| section.last_lsn);
        let advance =
            |entry: &HotEntry| match entry.find_newer_sections(sections).map(Iterator::count) {
                Some(0) => HotEntry { lsn: entry.lsn.max(last_lsn), ..*entry },
                _ => *entry,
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

/// What a read of a copied key uses in place of the slot's sections.
pub struct HotKey<F: FileSystem> {
    pub entry: HotEntry,
    /// The key's part, and the sections that may have later effects.
    pub sections: Vec<Section<F>>,
}

impl<F: FileSystem> HotKey<F> {
    pub fn get_hash_range(&self) -> HashRange {
        HashRange { first: self.entry.key_hash, last: self.entry.key_hash }
    }

    /// Takes the key's name from its newest section, whose blocks `pool` keeps.
    pub fn read_name(&self, pool: &mut CursorPool) -> Result<Vec<u8>> {
        let HotEntry { key_hash, name_checksum, .. } = self.entry;
        for section in self.sections.iter().rev() {
            let mut cursor = pool.open(section.clone(), Selection::Range(self.get_hash_range()))?;
            while cursor.head().is_some_and(|head| head.index_key.key_hash == key_hash) {
                let name = cursor.effect().key.to_vec();
                if compute_checksum(&name) == name_checksum {
                    pool.release(cursor);
                    return Ok(name);
                }
                cursor.skip_key(key_hash, &name)?;
            }
            pool.release(cursor);
        }
        Err(self.sections[0].run.create_error(0, "a copied key is missing"))
    }
}
