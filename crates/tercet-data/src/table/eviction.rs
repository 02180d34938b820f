//! CLOCK eviction of values, names and tombstones.

use super::fingerprints::{SUFFIX_MASK, State};
use super::unnamed::derive_state;
use super::{LoadedKey, SlotTable};
use crate::access_time::AccessTime;
use crate::entry::Entry;
use crate::hash_index::{HashIndex, Position};

/// A key that expires this soon keeps its name, which would otherwise be read again at once. A name
/// cannot hold field deadlines, so a hash with one gets a fingerprint however soon that is due.
const MIN_FINGERPRINT_TTL_MS: u64 = 1000;

/// Advances `cursor` over about `count` entries and clears their reference bits. Returns the keys
/// of those that had none, or all if `is_forced`.
fn advance_clock(
    entries: &mut HashIndex<Entry>,
    cursor: &mut u64,
    count: usize,
    is_forced: bool,
) -> Vec<Vec<u8>> {
    let positions;
    (positions, *cursor) = entries.scan_positions(*cursor, count);
    let mut keys = Vec::new();
    for position in positions {
        let entry = &mut entries[position];
        if entry.is_referenced() && !is_forced {
            entry.set_referenced(false);
        } else {
            keys.push(entry.key().to_vec());
        }
    }
    keys
}

impl SlotTable {
    /// The number of visits in which [`Self::evict_cold_keys`] passes over the whole table.
    pub fn count_eviction_candidates(&self) -> usize {
        let tombstones = self.unnamed.as_ref().map(|unnamed| &unnamed.tombstones.entries);
        self.entries.len().max(tombstones.map_or(0, HashIndex::len))
    }

    /// Visits about `visit_count` keys and as many tombstones, and evicts the committed ones that
    /// were not used since the last visit, or all of them if `is_forced`. Returns the bytes released.
    pub fn evict_cold_keys(&mut self, visit_count: usize, now_ms: u64, is_forced: bool) -> usize {
        self.evict_unpinned_keys(visit_count, now_ms, is_forced, |_| false)
    }

    /// Like [`Self::evict_cold_keys`], but keeps the keys for which `is_pinned` holds.
    pub fn evict_unpinned_keys(
        &mut self,
        visit_count: usize,
        now_ms: u64,
        is_forced: bool,
        is_pinned: impl Fn(&[u8]) -> bool,
    ) -> usize {
        assert!(self.versions.is_enabled, "eviction requires enable_versions");
        let old_bytes = self.memory_bytes();
        // A fingerprint makes all keys with its prefix unknown, and storage has no uncommitted
        // change. So one uncommitted key, even a deleted one, protects the whole prefix.
        let mut uncommitted_prefixes =
            Vec::from_iter(self.versions.iter_key_hashes().map(|hash| hash & !SUFFIX_MASK));
        uncommitted_prefixes.sort_unstable();
        let hasher = self.hasher;
        let select_committed = |key: Vec<u8>| {
            let key_hash = hasher.hash_key(&key);
            let is_committed =
                uncommitted_prefixes.binary_search(&(key_hash & !SUFFIX_MASK)).is_err();
            (is_committed && !is_pinned(&key)).then_some((key_hash, key))
        };
        let keys =
            advance_clock(&mut self.entries, &mut self.eviction_cursor, visit_count, is_forced);
        for (key_hash, key) in keys.into_iter().filter_map(select_committed) {
            self.evict_key(key_hash, &key, now_ms);
        }
        if let Some(unnamed) = &mut self.unnamed {
            let tombstones = &mut unnamed.tombstones;
            let keys = advance_clock(
                &mut tombstones.entries,
                &mut unnamed.tombstone_cursor,
                visit_count,
                is_forced,
            );
            for (key_hash, key) in keys.into_iter().filter_map(select_committed) {
                if !self.scans.contains(key_hash) {
                    tombstones.remove(key_hash, &key);
                }
            }
        }
        old_bytes.saturating_sub(self.memory_bytes())
    }

    /// Moves the value of `key` out of the table, if it is resident and committed. The key becomes
    /// [`super::Residency::Missing`].
    pub fn take_key(&mut self, key: &[u8]) -> Option<LoadedKey> {
        let key_hash = self.hasher.hash_key(key);
        let position = self.find(key_hash, key).filter(|&at| self.entries[at].is_resident())?;
        if self.versions.iter_key_hashes().any(|other| (other ^ key_hash) <= SUFFIX_MASK) {
            return None;
        }
        let entry = self.store_entry(key_hash, Some(position), None)?;
        self.insert_fingerprint(key_hash, derive_state(&entry));
        self.scans.revoke_tickets(key_hash);
        Some(LoadedKey(Some(entry)))
    }

    fn evict_key(&mut self, key_hash: u64, key: &[u8], now_ms: u64) {
        let position = self.find(key_hash, key).expect("the key was visited");
        let entry = &self.entries[position];
        let is_scanned = self.scans.contains(key_hash);
        if entry.is_partial() {
            if !is_scanned && self.can_evict_partial_key(key_hash, key) {
                self.revoke_ticket(key_hash, key);
                self.forget_key(key_hash, position, State::Unverified);
            }
            return;
        }
        let is_expiring = entry.earliest_field_deadline_ms().is_none()
            && (entry.deadline_ms())
                .is_some_and(|deadline_ms| deadline_ms < now_ms + MIN_FINGERPRINT_TTL_MS);
        if !is_scanned && !is_expiring && !entry.is_name_retained() {
            // The key has been idle at least since now.
            self.load_time = AccessTime::new(now_ms, 0);
            self.forget_key(key_hash, position, derive_state(entry));
        } else if let Some(name) = entry.to_name() {
            self.store_and_discard(key_hash, Some(position), Some(name));
        }
    }

    /// Replaces the entry at `position` by a fingerprint. Its key must have no uncommitted write.
    pub(super) fn forget_key(&mut self, key_hash: u64, position: Position, state: State) {
        self.store_and_discard(key_hash, Some(position), None);
        self.insert_fingerprint(key_hash, state);
    }
}
