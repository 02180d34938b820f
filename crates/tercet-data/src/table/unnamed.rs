//! What a table knows about the keys that have no entry.

use std::ops::RangeInclusive;

use super::fingerprints::{Fingerprints, SUFFIX_MASK, State};
use super::{Footprint, SlotTable};
use crate::hash_index::HashIndex;
use crate::{KeyHasher, ValueType, entry::Entry};

/// Key names in hash order. Each is an entry without a value.
#[derive(Default)]
pub(super) struct NameSet {
    pub entries: HashIndex<Entry>,
    entry_bytes: usize,
}

impl NameSet {
    pub fn is_empty(&self) -> bool {
        self.entries.len() == 0
    }

    fn heap_bytes(&self) -> usize {
        self.entry_bytes + self.entries.heap_bytes()
    }

    pub fn contains(&self, key_hash: u64, key: &[u8]) -> bool {
        self.entries.find(key_hash, |entry| entry.key() == key).is_some()
    }

    pub fn insert(&mut self, hasher: KeyHasher, key_hash: u64, key: &[u8]) {
        if !self.contains(key_hash, key) {
            let mut entry = Entry::new(key, ValueType::String, None, &[]);
            entry.set_referenced(true);
            self.entry_bytes += entry.memory_bytes();
            self.entries.insert(key_hash, entry, |entry, _| hasher.hash_key(entry.key()));
        }
    }

    /// Returns whether `key` was in the set.
    pub fn remove(&mut self, key_hash: u64, key: &[u8]) -> bool {
        let position = self.entries.find(key_hash, |entry| entry.key() == key);
        position
            .map(|position| self.entry_bytes -= self.entries.remove(position).memory_bytes())
            .is_some()
    }
}

/// Every existing key without an entry is in `unloaded_ranges` or `large_keys`, or has a fingerprint.
#[derive(Default)]
pub(super) struct UnnamedKeys {
    /// Disjoint key hash ranges in ascending order.
    pub unloaded_ranges: Vec<RangeInclusive<u64>>,
    /// Keys in loaded ranges that a scan omitted for their size.
    pub large_keys: NameSet,
    pub fingerprints: Fingerprints,
    /// Keys that were deleted or fetched as absent, and would otherwise be unknown.
    pub tombstones: NameSet,
    pub tombstone_cursor: u64,
}

/// The hashes that have the same fingerprint prefix as a hash in `range`.
pub(super) fn widen_to_prefixes(range: &RangeInclusive<u64>) -> RangeInclusive<u64> {
    range.start() & !SUFFIX_MASK..=range.end() | SUFFIX_MASK
}

impl UnnamedKeys {
    pub fn heap_bytes(&self) -> usize {
        self.large_keys.heap_bytes() + self.fingerprints.heap_bytes() + self.tombstones.heap_bytes()
    }

    pub fn is_unloaded(&self, key_hash: u64) -> bool {
        self.unloaded_ranges.iter().any(|range| range.contains(&key_hash))
    }

    pub fn has_fingerprint(&self, key_hash: u64) -> bool {
        self.fingerprints.iter_matches(key_hash).next().is_some()
    }

    /// Whether only storage can tell if `key`, which has no entry, exists.
    pub fn is_unknown(&self, key_hash: u64, key: &[u8]) -> bool {
        (self.is_unloaded(key_hash)
            || self.has_fingerprint(key_hash)
            || self.large_keys.contains(key_hash, key))
            && !self.tombstones.contains(key_hash, key)
    }

    /// Whether a key with `key_hash` is unknown without a tombstone, now or after a scan.
    pub fn needs_tombstone(&self, key_hash: u64) -> bool {
        self.unloaded_ranges.iter().any(|range| widen_to_prefixes(range).contains(&key_hash))
            || self.has_fingerprint(key_hash)
    }

    /// Replaces the fingerprints with the prefix of `key_hash` by one that makes no claim.
    pub fn mark_unverified(&mut self, key_hash: u64) {
        self.fingerprints.remove_range(key_hash..=key_hash);
        self.fingerprints.insert(key_hash, State::Unverified);
    }

    /// Accounts for a key without an entry or tombstone whose state is now known. `was_stored` is
    /// `None` if it was overwritten without a fetch.
    pub fn remove_key(&mut self, key_hash: u64, key: &[u8], was_stored: Option<bool>) {
        if self.large_keys.remove(key_hash, key)
            || was_stored == Some(false)
            || self.is_unloaded(key_hash)
        {
            return;
        }
        let mut matches = self.fingerprints.iter_matches(key_hash);
        let matches = (matches.next(), { matches }.next());
        match matches {
            (None, _) => {}
            (Some(state), None) if state != State::Unverified && was_stored.is_some() => {
                self.fingerprints.remove_range(key_hash..=key_hash);
            }
            _ => self.mark_unverified(key_hash),
        }
    }

    pub fn mark_loaded(&mut self, loaded: &RangeInclusive<u64>) {
        let subtract = |range: &RangeInclusive<u64>| {
            let before =
                loaded.start().checked_sub(1).map(|last| *range.start()..=last.min(*range.end()));
            let after =
                loaded.end().checked_add(1).map(|first| first.max(*range.start())..=*range.end());
            before.into_iter().chain(after).filter(|range| !range.is_empty())
        };
        self.unloaded_ranges = self.unloaded_ranges.iter().flat_map(subtract).collect();
    }
}

/// The fingerprint of `entry`, which must not be partial.
pub(super) fn derive_state(entry: &Entry) -> State {
    let Footprint { deadline_ms, next_deadline_ms, .. } = Footprint::measure(entry);
    next_deadline_ms.map_or(State::Persistent, |next_deadline_ms| State::Expiring {
        deadline_s: next_deadline_ms / 1000,
        has_key_deadline: deadline_ms.is_some(),
    })
}

impl SlotTable {
    /// Whether `key`, which has no entry, is almost certainly an evicted key.
    pub(crate) fn has_fingerprint(&self, key_hash: u64, key: &[u8]) -> bool {
        (self.unnamed.as_ref()).is_some_and(|unnamed| {
            unnamed.has_fingerprint(key_hash) && unnamed.is_unknown(key_hash, key)
        })
    }

    /// Whether only storage can tell if `key` has expired before `now_ms` and is not deleted yet.
    pub fn is_expiry_unknown(&self, key: &[u8], now_ms: u64) -> bool {
        let Some(unnamed) = &self.unnamed else { return false };
        let key_hash = self.hasher.hash_key(key);
        let is_due = |state: State| state.due_time_s() <= now_ms / 1000;
        self.find(key_hash, key).is_none()
            && !unnamed.tombstones.contains(key_hash, key)
            && (unnamed.is_unloaded(key_hash)
                || unnamed.large_keys.contains(key_hash, key)
                || unnamed.fingerprints.iter_matches(key_hash).any(is_due))
    }

    /// Accounts for a stored key that has no entry any more.
    pub(super) fn insert_fingerprint(&mut self, key_hash: u64, state: State) {
        let unnamed = self.unnamed.get_or_insert_default();
        if !unnamed.is_unloaded(key_hash) {
            unnamed.fingerprints.insert(key_hash, state);
        }
    }

    pub(super) fn update_tombstone(&mut self, key_hash: u64, key: &[u8], may_exist: bool) {
        let Some(unnamed) = &mut self.unnamed else { return };
        if may_exist {
            unnamed.tombstones.remove(key_hash, key);
        } else if unnamed.needs_tombstone(key_hash) {
            unnamed.tombstones.insert(self.hasher, key_hash, key);
        }
    }

    /// Returns to the fast paths once every key has an entry.
    pub(super) fn release_unnamed_keys(&mut self) {
        let is_spent = |unnamed: &mut Box<UnnamedKeys>| {
            unnamed.unloaded_ranges.is_empty()
                && unnamed.large_keys.is_empty()
                && unnamed.fingerprints.is_empty()
        };
        if let Some(unnamed) = self.unnamed.take_if(is_spent) {
            self.garbage.add(unnamed.heap_bytes(), unnamed);
        }
    }
}
