//! Maps hashes to data blocks. The index stays in memory, so it keeps only prefixes of hashes.
//!
//! A section has one *fence* per data block, little-endian: the top 31 bits of the block's last key
//! hash and a bit that is set unless the next block starts with the same prefix (4 bytes), then the
//! block's end offset in the section (5).

use std::hash::{Hash, Hasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tercet_data::effect::ElementCounts;
use tercet_log::HashRange;
use xxhash_rust::xxh3::Xxh3Default;

use super::Section;
use crate::format::read_u32;
use crate::fs::FileSystem;

pub const FENCE_LENGTH: usize = 9;

fn get_key_prefix(key_hash: u64) -> u32 {
    (key_hash >> 32) as u32 & !1
}

pub fn get_member_prefix(member_hash: u64) -> u32 {
    (member_hash >> 32) as u32
}

/// `next_key_hash` is the first hash of the next block, if there is one.
pub fn encode_fence(
    last_key_hash: u64,
    next_key_hash: Option<u64>,
    end_offset: u64,
    output: &mut Vec<u8>,
) {
    assert!(end_offset < 1 << 40, "end_offset {end_offset} exceeds 1 TiB");
    let prefix = get_key_prefix(last_key_hash);
    let is_last_of_prefix = next_key_hash.map(get_key_prefix) != Some(prefix);
    output.extend_from_slice(&(prefix | u32::from(is_last_of_prefix)).to_le_bytes());
    output.extend_from_slice(&end_offset.to_le_bytes()[..5]);
}

fn get_end_offset(&[.., a, b, c, d, e]: &[u8; FENCE_LENGTH]) -> u64 {
    u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])
}

pub struct Fences<'a>(pub &'a [[u8; FENCE_LENGTH]]);

impl Fences<'_> {
    /// The indexes of the blocks that can hold a key of `key_range`.
    pub fn find_blocks(&self, key_range: HashRange) -> Range<usize> {
        let (first, last) = (get_key_prefix(key_range.first), get_key_prefix(key_range.last));
        let start = self.0.partition_point(|fence| read_u32(fence, 0) < first);
        let is_continued = |fence: &[u8; FENCE_LENGTH]| read_u32(fence, 0) <= last;
        match self.0.get(start).is_some_and(is_continued) {
            true => start..start + self.0[start..].partition_point(is_continued) + 1,
            false => start..start + 1,
        }
    }

    /// The offsets of `blocks` in the section. Indexes past the last block are ignored.
    pub fn get_extent(&self, blocks: Range<usize>) -> Range<u64> {
        let get_start =
            |index: usize| self.0[..index.min(self.0.len())].last().map_or(0, get_end_offset);
        get_start(blocks.start)..get_start(blocks.end)
    }
}

impl<F: FileSystem> Section<F> {
    /// Whether a key has effects that apply to its value in an older section.
    #[inline]
    pub fn has_updates(&self) -> bool {
        self.contents().replacement_count < self.contents().key_count
    }

    /// Returns the file offsets of the block at `offset` of the section, and the hash of its last key
    /// with only the top 31 bits. The fences are not verified, so the result serves only estimates.
    pub fn find_block(&self, offset: u64) -> Option<(Range<u64>, u64)> {
        let fences = self.get_fences();
        let index = fences.0.partition_point(|fence| get_end_offset(fence) <= offset);
        let hash_prefix = u64::from(read_u32(fences.0.get(index)?, 0) & !1) << 32;
        let (extent, start) = (fences.get_extent(index..index + 1), self.contents().data_offset);
        (!extent.is_empty()).then_some((start + extent.start..start + extent.end, hash_prefix))
    }
}

/// What the directory holds of a key that spans many blocks, in this section or in an older one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LargeKey {
    pub hash: u64,
    /// The uncompressed size of the key's effects in the section, or 0 for a delete.
    pub byte_count: u64,
    /// `None` if it is long, or the run has format 1.
    pub name: Option<Box<[u8]>>,
    pub has_replacement: bool,
    pub element_counts: ElementCounts,
    /// A copy of the replacement and the deltas, if they are short.
    pub key_effects: Option<Box<[u8]>>,
    pub first_block: u32,
    /// For each block that ends with an effect of the key, the prefix of that effect's member hash,
    /// or 0. Empty if they are unknown.
    pub member_fences: Box<[u32]>,
    /// Detects damage in memory.
    #[serde(skip)]
    pub checksum: u64,
}

impl LargeKey {
    pub(super) fn compute_checksum(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        (self.hash, self.byte_count, self.has_replacement, self.first_block).hash(&mut hasher);
        (&self.name, &self.key_effects, &self.member_fences).hash(&mut hasher);
        hasher.finish()
    }

    /// The indexes of the blocks that can hold a member of `member_range`. The key-level effects
    /// count as members with the hash 0.
    pub fn find_member_blocks(&self, member_range: HashRange) -> Option<Range<usize>> {
        let fences = &self.member_fences;
        let start = fences.partition_point(|&fence| fence < get_member_prefix(member_range.first));
        let last = fences.partition_point(|&fence| fence <= get_member_prefix(member_range.last));
        let first_block = self.first_block as usize;
        (!fences.is_empty()).then_some(first_block + start..first_block + last + 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn extent_is_exactly_the_blocks_that_hold_a_hash() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut hashes: Vec<u64> = (0..3000).map(|_| random.random_range(0..1500) << 50).collect();
        hashes.sort_unstable();
        let (blocks, mut fences) = (hashes.as_chunks::<3>().0, Vec::new());
        for (index, block) in blocks.iter().enumerate() {
            let next_hash = blocks.get(index + 1).map(|next| next[0]);
            encode_fence(block[2], next_hash, (index as u64 + 1) << 30, &mut fences);
        }
        let fences = Fences(fences.as_chunks().0);
        for &hash in &hashes {
            let first = blocks.iter().position(|block| block.contains(&hash)).unwrap() as u64;
            let last = blocks.iter().rposition(|block| block.contains(&hash)).unwrap() as u64;
            let actual =
                fences.get_extent(fences.find_blocks(HashRange { first: hash, last: hash }));
            assert_eq!(actual, first << 30..(last + 1) << 30);
        }
        assert_eq!(fences.get_extent(fences.find_blocks(HashRange::ALL)), 0..1000 << 30);
    }
}
