//! Matches the keys of a KEYS or SCAN batch. The batch is repeated once another thread has matched
//! its [long keys](crate::long_names).

use std::sync::Arc;

use ahash::{HashMap, RandomState};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tercet_commands::matches_glob;

use crate::long_names::{filter_names, is_match_slow};

/// Once the copies of long keys have this size, the others wait for the next repetition.
const MAX_COPIED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct KeyMatcher {
    pattern: Vec<u8>,
    unmatched_keys: Vec<Vec<u8>>,
    unmatched_bytes: usize,
    results: Option<Arc<Results>>,
}

/// Whether each long key of the batch matches, by a keyed hash of 128 bits.
#[derive(Default)]
struct Results {
    hashers: [RandomState; 2],
    matches: Mutex<HashMap<[u64; 2], bool>>,
}

impl Results {
    fn hash_key(&self, key: &[u8]) -> [u64; 2] {
        self.hashers.each_ref().map(|hasher| hasher.hash_one(key))
    }
}

impl KeyMatcher {
    /// Also returns false if [`Self::finish_batch`] must match `key` first.
    #[inline]
    pub fn check_key(&mut self, pattern: &[u8], key: &[u8]) -> bool {
        match is_match_slow(pattern, key) {
            true => self.check_long_key(pattern, key),
            false => pattern == b"*" || matches_glob(pattern, key),
        }
    }

    #[cold]
    fn check_long_key(&mut self, pattern: &[u8], key: &[u8]) -> bool {
        if self.unmatched_bytes >= MAX_COPIED_BYTES {
            return false;
        }
        let results = self.results.get_or_insert_default();
        *results.matches.lock().entry(results.hash_key(key)).or_insert_with(|| {
            if self.pattern.is_empty() {
                self.pattern = pattern.to_vec();
            }
            self.unmatched_keys.push(key.to_vec());
            self.unmatched_bytes += key.len();
            false
        })
    }

    /// If it returns a future, the caller must discard the batch, await that, and repeat the batch.
    #[inline]
    pub fn finish_batch(&mut self) -> Option<BoxFuture<'static, ()>> {
        let Self { pattern, unmatched_keys, results, .. } = std::mem::take(self);
        let results = results.filter(|_| !unmatched_keys.is_empty())?;
        self.results = Some(results.clone());
        Some(Box::pin(async move {
            for key in filter_names(unmatched_keys, pattern).await {
                results.matches.lock().insert(results.hash_key(&key), true);
            }
        }))
    }
}
