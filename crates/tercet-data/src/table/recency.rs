//! Which keys were used recently, and finding or dropping keys by the prefix of their hash.

use super::fingerprints::{FINGERPRINT_BITS, SUFFIX_MASK};
use super::{SlotTable, UnnamedKeys};
use crate::access_time::AccessTime;
use crate::entry::Entry;
use crate::hash_index::HashIndex;

/// The first [`FINGERPRINT_BITS`] bits of `key_hash`. Storage's filters use the same bits, so
/// reading all keys of one prefix costs as much as fetching one key.
pub fn get_hash_prefix(key_hash: u64) -> u32 {
    (key_hash >> (u64::BITS - FINGERPRINT_BITS)) as u32
}

fn get_first_hash(hash_prefix: u32) -> u64 {
    u64::from(hash_prefix) << (u64::BITS - FINGERPRINT_BITS)
}

/// What is known about the use of a resident key.
#[derive(Clone, Copy, Debug)]
pub struct KeyUse<'a> {
    pub key: &'a [u8],
    pub memory_bytes: usize,
    /// Counts from the table's load time if the key has not been used since it was loaded.
    pub idle_seconds: u64,
    /// The key has been used since it was loaded.
    pub is_used: bool,
    /// The key has been used more than once, or has a very large value, and has been used since
    /// eviction last visited it.
    pub is_reused: bool,
}

impl SlotTable {
    /// Visits about `count` keys from `cursor` on. Returns the next cursor, which is 0 at the end.
    pub fn visit_key_uses(
        &self,
        cursor: u64,
        count: usize,
        now_ms: u64,
        mut visit: impl FnMut(KeyUse<'_>),
    ) -> u64 {
        self.entries.scan(cursor, count, |entry, _| {
            let is_used = entry.access_time() != AccessTime::UNKNOWN;
            let access_time = if is_used { entry.access_time() } else { self.load_time };
            if entry.is_resident() {
                visit(KeyUse {
                    key: entry.key(),
                    memory_bytes: entry.memory_bytes(),
                    idle_seconds: access_time.get_idle_seconds(now_ms),
                    is_used,
                    is_reused: is_used && entry.is_referenced(),
                });
            }
        })
    }

    fn find_prefix<'a>(&self, entries: &'a HashIndex<Entry>, prefix: u32) -> Option<&'a Entry> {
        let mut found = None;
        entries.scan(get_first_hash(prefix), 1, |entry, _| {
            if get_hash_prefix(self.hasher.hash_key(entry.key())) == prefix {
                found = Some(entry);
            }
        });
        found
    }

    /// One resident key with this hash prefix.
    pub fn find_resident_key(&self, hash_prefix: u32) -> Option<&[u8]> {
        self.find_prefix(&self.entries, hash_prefix)
            .filter(|entry| entry.is_resident())
            .map(Entry::key)
    }

    /// Counts a use, or two if `is_reused`, of a resident key with this hash prefix. Returns whether
    /// there is one.
    pub fn record_prefix_use(&mut self, hash_prefix: u32, is_reused: bool, now_ms: u64) -> bool {
        let key = self.find_resident_key(hash_prefix);
        let position = key.and_then(|key| self.find(self.hasher.hash_key(key), key));
        let Some(position) = position else { return false };
        (0..=u8::from(is_reused)).for_each(|_| self.entries[position].record_access(now_ms));
        true
    }

    /// Whether only storage has the key with this hash prefix. If several keys share the prefix,
    /// it looks at one of them.
    pub fn is_prefix_missing(&self, hash_prefix: u32) -> bool {
        let first_hash = get_first_hash(hash_prefix);
        let is_unknown = |unnamed: &UnnamedKeys| {
            (unnamed.is_unloaded(first_hash)
                || unnamed.is_unloaded(first_hash | SUFFIX_MASK)
                || unnamed.has_fingerprint(first_hash))
                && self.find_prefix(&unnamed.tombstones.entries, hash_prefix).is_none()
        };
        match self.find_prefix(&self.entries, hash_prefix) {
            Some(entry) => !entry.is_resident(),
            None => self.unnamed.as_deref().is_some_and(is_unknown),
        }
    }

    /// The keys that have an entry or are known to be deleted, for whose hash prefix `is_selected`
    /// holds.
    pub fn select_known_keys(&self, is_selected: impl Fn(u32) -> bool) -> Vec<Vec<u8>> {
        let tombstones = self.unnamed.iter().flat_map(|unnamed| unnamed.tombstones.entries.iter());
        let keys = self.entries.iter().chain(tombstones).map(Entry::key);
        keys.filter(|key| is_selected(get_hash_prefix(self.hasher.hash_key(key))))
            .map(<[u8]>::to_vec)
            .collect()
    }

    /// Makes `key` [`super::Residency::Missing`]. Its hash must be in an unloaded range, and the
    /// table must have no uncommitted write.
    pub fn unload_key(&mut self, key: &[u8]) {
        let key_hash = self.hasher.hash_key(key);
        let is_unloaded =
            self.unnamed.as_ref().is_some_and(|unnamed| unnamed.is_unloaded(key_hash));
        assert!(is_unloaded && !self.has_uncommitted_writes(), "cannot unload {key_hash:x}");
        self.store_and_discard(key_hash, self.find(key_hash, key), None);
        self.update_tombstone(key_hash, key, true);
        self.revoke_ticket(key_hash, key);
        self.scans.revoke_tickets(key_hash);
    }
}
