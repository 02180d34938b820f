//! A record of the keys in snapshots that takes 8 bytes for each.

use std::collections::HashSet;

use parking_lot::Mutex;
use tercet_resp::{SLOT_COUNT, hash_slot};
pub use xxhash_rust::xxh3::xxh3_64 as hash_key;

/// The hashes of keys, by slot.
pub struct KeyHashes(Vec<Mutex<Vec<u64>>>);

impl Default for KeyHashes {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl KeyHashes {
    pub fn add_key(&self, key: &[u8]) {
        self.0[usize::from(hash_slot(key))].lock().push(hash_key(key));
    }

    pub fn take_sorted_hashes(&self, slot: u16) -> Vec<u64> {
        let mut hashes = std::mem::take(&mut *self.0[usize::from(slot)].lock());
        hashes.sort_unstable();
        hashes
    }

    /// Returns at most `max_count` hashes that were added twice to one slot.
    pub fn take_repeated_hashes(&self, max_count: usize) -> HashSet<u64> {
        let find_repeated = |slot| {
            let hashes = self.take_sorted_hashes(slot);
            let runs = hashes.chunk_by(u64::eq).filter(|run| run.len() > 1);
            Vec::from_iter(runs.map(|run| run[0]).take(max_count))
        };
        (0..SLOT_COUNT).flat_map(find_repeated).take(max_count).collect()
    }
}
