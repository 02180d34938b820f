//! The hash functions that order keys and members, in memory and in storage files.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The cluster's key hash function: XXH3-64 keyed with the cluster's seed.
/// It is part of the effect format, see [`crate::effect::FORMAT_VERSION`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHasher {
    seed: u64,
}

impl KeyHasher {
    pub const fn new(seed: u64) -> Self {
        Self { seed }
    }

    #[inline]
    pub fn hash_key(self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed)
    }
}

/// Hashes a field or member. `key_hash` is the seed, so storage needs no cluster metadata.
#[inline]
pub fn hash_member(key_hash: u64, member: &[u8]) -> u64 {
    xxh3_64_with_seed(member, key_hash)
}
