//! Keys and values, built without allocation.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) type Text = SmallVec<[u8; 64]>;

/// Far larger than a compressor's window, so that values rarely share content within one block.
const POOL_BYTES: usize = 16 << 20;

/// Returns `prefix`, then `number` padded with zeros to `width` digits, then `suffix`.
pub(super) fn format_name(
    prefix: &str,
    number: impl itoa::Integer,
    width: usize,
    suffix: &str,
) -> Text {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    let mut text = Text::from_slice(prefix.as_bytes());
    text.resize(prefix.len() + width.saturating_sub(digits.len()), b'0');
    text.extend_from_slice(digits.as_bytes());
    text.extend_from_slice(suffix.as_bytes());
    text
}

pub(super) fn format_integer(number: impl itoa::Integer) -> Text {
    format_name("", number, 0, "")
}

pub(super) fn hash_pair(seed: u64, first: u32, second: u32) -> u64 {
    xxh3_64_with_seed(&(u64::from(first) << 32 | u64::from(second)).to_le_bytes(), seed)
}

/// Random bytes. A value is a slice of the pool, so checking it is one comparison.
pub(super) struct ValuePool(Vec<u8>);

impl ValuePool {
    pub fn new(seed: u64, max_value_length: usize) -> Self {
        let mut bytes = vec![0; POOL_BYTES + max_value_length];
        Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes);
        Self(bytes)
    }

    /// Half of its bytes are zeros, in runs that a compressor removes.
    pub fn new_compressible(seed: u64, max_value_length: usize) -> Self {
        let mut pool = Self::new(seed, max_value_length);
        pool.0.chunks_mut(64).step_by(2).for_each(|chunk| chunk.fill(0));
        pool
    }

    pub fn get_value(&self, hash: u64, length: usize) -> &[u8] {
        &self.0[hash as usize % POOL_BYTES..][..length]
    }
}
