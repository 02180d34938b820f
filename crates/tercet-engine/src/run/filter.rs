//! A section's split-block Bloom filter. An entry sets one bit in each of the eight 32-bit words of
//! one block, so a lookup costs one cache miss.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const BLOCK_LENGTH: usize = 32;
/// Part of the format. A compute node's fingerprints must be at least as long to use the filter.
const HASH_PREFIX_BITS: u32 = 28;
/// A false positive rate of 0.05%. A fetch makes two lookups in each of up to about 40 sections.
const BITS_PER_ENTRY: usize = 20;
/// Odd constants that derive the eight bit indexes from one hash.
const MULTIPLIERS: [u32; 8] = [
    0x9e37_79b1,
    0x85eb_ca77,
    0xc2b2_ae3d,
    0x27d4_eb2f,
    0x1656_67b1,
    0x7feb_352d,
    0x846c_a68b,
    0xed5a_d4bb,
];

#[inline]
pub fn get_hash_prefix(key_hash: u64) -> u64 {
    key_hash >> (u64::BITS - HASH_PREFIX_BITS)
}

/// What a section holds of a key. The entries of one key share a block.
#[derive(Clone, Copy)]
pub enum KeyContent {
    /// The key's effects start with a replacement. The key has no other entry.
    Replacement = 0,
    /// The key has effects, but no replacement.
    Update = 1,
    /// The key has deltas, but no replacement.
    Delta = 2,
}

/// The high half selects the block, and the low half the bits.
#[derive(Clone, Copy)]
pub struct FilterEntry(u64);

impl FilterEntry {
    /// Keys with the same hash prefix have the same entry, because that prefix is all that a compute
    /// node knows of an evicted key.
    #[inline]
    pub fn for_key(key_hash: u64, content: KeyContent) -> Self {
        let salt = (content as u32).wrapping_mul(MULTIPLIERS[0]);
        Self(xxh3_64_with_seed(&get_hash_prefix(key_hash).to_le_bytes(), 0) ^ u64::from(salt))
    }

    /// An update of one member, of a key without a replacement.
    #[inline]
    pub fn for_member(key_hash: u64, member_hash: u64) -> Self {
        Self(xxh3_64_with_seed(&member_hash.to_le_bytes(), !key_hash))
    }

    #[inline]
    fn get_block_index(self, block_count: usize) -> usize {
        (((self.0 >> 32) * block_count as u64) >> 32) as usize
    }

    #[inline]
    fn compute_masks(self) -> impl Iterator<Item = u32> {
        MULTIPLIERS
            .iter()
            .map(move |&multiplier| 1 << ((self.0 as u32).wrapping_mul(multiplier) >> 27))
    }

    #[inline]
    pub fn find_block(self, filter: &[u8]) -> Option<&[u8; BLOCK_LENGTH]> {
        let blocks = filter.as_chunks().0;
        blocks.get(self.get_block_index(blocks.len()))
    }

    /// An empty `filter` stands for none, and so may contain any entry.
    #[inline]
    pub fn may_be_in(self, filter: &[u8]) -> bool {
        let Some(block) = self.find_block(filter) else { return true };
        let words = block.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
        words.zip(self.compute_masks()).fold(0, |missing, (word, mask)| missing | mask & !word) == 0
    }
}

/// Appends a filter of `entries`, which is not empty, to `output`.
pub fn encode_filter(entries: &[FilterEntry], output: &mut Vec<u8>) {
    let block_count = (entries.len() * BITS_PER_ENTRY).div_ceil(8 * BLOCK_LENGTH).max(1);
    let start = output.len();
    output.resize(start + block_count * BLOCK_LENGTH, 0);
    let blocks = output[start..].as_chunks_mut::<BLOCK_LENGTH>().0;
    for entry in entries {
        let words = blocks[entry.get_block_index(block_count)].as_chunks_mut().0;
        for (word, mask) in words.iter_mut().zip(entry.compute_masks()) {
            *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let create_entries =
            |content| (0..100_000).map(move |n| FilterEntry::for_key(n << 40, content));
        let mut filter = Vec::new();
        encode_filter(&Vec::from_iter(create_entries(KeyContent::Replacement)), &mut filter);
        assert!(create_entries(KeyContent::Replacement).all(|entry| entry.may_be_in(&filter)));

        let absent_entries = (create_entries(KeyContent::Update))
            .chain(create_entries(KeyContent::Delta))
            .chain((0..100_000).map(|hash| FilterEntry::for_member(1, hash)));
        let false_positive_count = absent_entries.filter(|entry| entry.may_be_in(&filter)).count();
        assert!(false_positive_count < 300, "false_positive_count {false_positive_count}");
    }
}
