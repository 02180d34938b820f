//! Index block layout, little-endian: entry count (4 bytes); for each data block its last key hash
//! (8), last member hash (8), offset (8) and length (4); a Bloom filter of the key hashes.

use super::BlockHandle;
use crate::format::{read_u32, read_u64};
use crate::selection::IndexKey;

const ENTRY_LENGTH: usize = 28;
/// With `PROBE_COUNT`, a false positive rate of about 1%.
const FILTER_BITS_PER_KEY: usize = 10;
const PROBE_COUNT: u32 = 5;

#[derive(Default)]
pub struct IndexBuilder {
    pub entries: Vec<(IndexKey, BlockHandle)>,
    key_hashes: Vec<u64>,
}

impl IndexBuilder {
    #[inline]
    pub fn add_key_hash(&mut self, key_hash: u64) {
        if self.key_hashes.last() != Some(&key_hash) {
            self.key_hashes.push(key_hash);
        }
    }

    /// Returns the contents of the index block, and resets the builder.
    pub fn finish(&mut self) -> Vec<u8> {
        let filter_offset = 4 + self.entries.len() * ENTRY_LENGTH;
        let filter_length = (self.key_hashes.len() * FILTER_BITS_PER_KEY).div_ceil(8).max(8);
        let mut contents = Vec::with_capacity(filter_offset + filter_length);
        contents.extend_from_slice(&(self.entries.len() as u32).to_le_bytes());
        for (last_key, block) in self.entries.drain(..) {
            for field in [last_key.key_hash, last_key.member_hash, block.offset] {
                contents.extend_from_slice(&field.to_le_bytes());
            }
            contents.extend_from_slice(&block.length.to_le_bytes());
        }
        contents.resize(filter_offset + filter_length, 0);
        let filter = &mut contents[filter_offset..];
        for key_hash in self.key_hashes.drain(..) {
            for (index, mask) in generate_probes(key_hash, filter_length) {
                filter[index] |= mask;
            }
        }
        contents
    }
}

pub struct IndexBlock<'a> {
    entries: &'a [[u8; ENTRY_LENGTH]],
    filter: &'a [u8],
}

impl<'a> IndexBlock<'a> {
    pub fn parse(contents: &'a [u8]) -> Option<Self> {
        let (entry_count, rest) = contents.split_first_chunk()?;
        let entries_length = u32::from_le_bytes(*entry_count) as usize * ENTRY_LENGTH;
        let (entries, filter) = rest.split_at_checked(entries_length)?;
        (!filter.is_empty()).then_some(Self { entries: entries.as_chunks().0, filter })
    }

    pub fn may_contain(&self, key_hash: u64) -> bool {
        generate_probes(key_hash, self.filter.len())
            .all(|(index, mask)| self.filter[index] & mask != 0)
    }

    /// The first data block whose last key is at least `target`.
    pub fn find_block(&self, target: IndexKey) -> Option<BlockHandle> {
        let index = self.entries.partition_point(|entry| {
            IndexKey::new(read_u64(entry, 0), read_u64(entry, 8)) < target
        });
        let entry = self.entries.get(index)?;
        Some(BlockHandle { offset: read_u64(entry, 16), length: read_u32(entry, 24) })
    }
}

/// Yields byte indexes and bit masks by double hashing.
#[inline]
fn generate_probes(key_hash: u64, filter_length: usize) -> impl Iterator<Item = (usize, u8)> {
    // The hashes of one partition share their high bits, so they are mixed again.
    let mixed = key_hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let (start, step) = ((mixed >> 32) as u32, mixed as u32);
    (0..PROBE_COUNT).map(move |probe_index| {
        let hash = start.wrapping_add(step.wrapping_mul(probe_index));
        let bit_index = (u64::from(hash) * (filter_length as u64 * 8)) >> 32;
        ((bit_index / 8) as usize, 1 << (bit_index % 8))
    })
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut generate_hash = || random.random::<u64>() >> 20;
        let key_hashes: Vec<u64> = (0..4000).map(|_| generate_hash()).collect();
        let mut builder = IndexBuilder::default();
        key_hashes.iter().for_each(|&hash| builder.add_key_hash(hash));
        let contents = builder.finish();
        let block = IndexBlock::parse(&contents).unwrap();

        assert!(key_hashes.iter().all(|&hash| block.may_contain(hash)));
        let false_positive_count =
            (0..100_000).filter(|_| block.may_contain(generate_hash())).count();
        assert!(false_positive_count < 1500, "false_positive_count {false_positive_count}");
    }
}
