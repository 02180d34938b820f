//! Reads the directory and index of a run of format 1. Its data blocks have the current layout, and
//! compaction rewrites the run.
//!
//! An index block covers a *partition* of up to 32 data blocks. Layout, little-endian: entry count
//! (4 bytes); for each data block its last key hash (8), last member hash (8), offset (8) and length
//! (4); a Bloom filter of the key hashes.

use serde::Deserialize;

use super::block::HEADER_LENGTH;
use super::file::{Directory, ReadBuffer};
use super::index::{LargeKey, encode_fence, get_member_prefix};
use super::{BlockHandle, Run, SectionContents, SectionHeader, convert_range};
use crate::error::Result;
use crate::format::{deserialize, read_u32, read_u64};
use crate::fs::FileSystem;

const ENTRY_LENGTH: usize = 28;
const PROBE_COUNT: u32 = 5;

#[derive(Deserialize)]
struct Partition {
    last_key_hash: u64,
    _last_member_hash: u64,
    index_block: BlockHandle,
}

#[derive(Deserialize)]
struct StoredContents {
    data_offset: u64,
    data_length: u64,
    uncompressed_bytes: u64,
    key_count: u64,
    replacement_count: u64,
    partitions: Vec<Partition>,
    large_keys: Vec<(u64, u64)>,
}

/// The last key hash and the filter of each partition of a section. Empty if they are unreadable.
#[derive(Default)]
pub struct PartitionFilters(Vec<(u64, Box<[u8]>)>);

impl PartitionFilters {
    pub fn may_contain(&self, key_hash: u64) -> bool {
        let index = self.0.partition_point(|&(last_key_hash, _)| last_key_hash < key_hash);
        let Some((_, filter)) = self.0.get(index) else { return self.0.is_empty() };
        let mixed = key_hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..PROBE_COUNT).all(|probe_index| {
            let hash =
                ((mixed >> 32) as u32).wrapping_add((mixed as u32).wrapping_mul(probe_index));
            let bit_index = (u64::from(hash) * (filter.len() as u64 * 8)) >> 32;
            filter[(bit_index / 8) as usize] & 1 << (bit_index % 8) != 0
        })
    }
}

/// Converts the directory in `encoded`. Returns it with the fences and each section's filters.
pub fn convert_directory<F: FileSystem>(
    run: &Run<F>,
    encoded: &[u8],
) -> Result<(Directory, Vec<u8>, Vec<PartitionFilters>)> {
    let (mut directory, mut index, mut filters) = (Vec::new(), Vec::new(), Vec::new());
    let mut buffer = ReadBuffer::default();
    for (header, stored) in deserialize::<Vec<(SectionHeader, StoredContents)>>(&run.name, encoded)?
    {
        let (entries, section_filters) =
            read_partitions(run, &stored.partitions, &mut buffer).unwrap_or_default();
        let start = index.len();
        for entry in &entries {
            let end = read_u64(entry, 16) + u64::from(read_u32(entry, 24)) - stored.data_offset;
            // The next block may start with the same key.
            encode_fence(read_u64(entry, 0), Some(read_u64(entry, 0)), end, &mut index);
        }
        let convert_key = |&(hash, byte_count): &(u64, u64)| {
            let first_block = entries.partition_point(|entry| read_u64(entry, 0) < hash);
            let blocks = entries[first_block..].iter().take_while(|e| read_u64(*e, 0) == hash);
            let member_fences = blocks.map(|entry| get_member_prefix(read_u64(entry, 8))).collect();
            let first_block = first_block as u32;
            LargeKey { hash, byte_count, first_block, member_fences, ..LargeKey::default() }
        };
        let contents = SectionContents {
            checksum: 0,
            data_offset: stored.data_offset,
            data_length: stored.data_length,
            uncompressed_bytes: stored.uncompressed_bytes,
            key_count: stored.key_count,
            replacement_count: stored.replacement_count,
            fences: convert_range(start..index.len()),
            filter: 0..0,
            large_keys: stored.large_keys.iter().map(convert_key).collect(),
        };
        directory.push((header, contents));
        filters.push(section_filters);
    }
    Ok((directory, index, filters))
}

/// Returns `None` if an index block is unreadable. The section is then searched sequentially.
fn read_partitions<F: FileSystem>(
    run: &Run<F>,
    partitions: &[Partition],
    buffer: &mut ReadBuffer,
) -> Option<(Vec<[u8; ENTRY_LENGTH]>, PartitionFilters)> {
    let (mut entries, mut filters) = (Vec::new(), Vec::new());
    for partition in partitions {
        let extent = partition.index_block.get_extent();
        let block = run.read_block(extent.start, extent.end, buffer).ok()?;
        let (entry_count, rest) = block[HEADER_LENGTH..].split_first_chunk()?;
        let (encoded_entries, filter) =
            rest.split_at_checked(u32::from_le_bytes(*entry_count) as usize * ENTRY_LENGTH)?;
        entries.extend_from_slice(encoded_entries.as_chunks().0);
        filters.push((partition.last_key_hash, (!filter.is_empty()).then(|| filter.into())?));
    }
    Some((entries, PartitionFilters(filters)))
}
