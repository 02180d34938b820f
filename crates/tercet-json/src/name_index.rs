//! Finds the chunk of an object that has a member, in about 8 bytes for each member.
//!
//! This is linear hashing, which grows and shrinks by one bucket at a time. A standard hash table
//! would rehash a large object in one step, and could be larger than the object's text.

use std::sync::LazyLock;

use ahash::RandomState;
use tercet_prefetch::prefetch_value;

use crate::chunk_list::ChunkAddress;
use crate::container::fit_capacity;

const MAX_MEAN_BUCKET_LENGTH: usize = 24;
const MIN_MEAN_BUCKET_LENGTH: usize = 16;
const BUCKET_GROWTH_COUNT: usize = 4;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// 24 bits of a name's hash, and 24 bits of chunk ID.
#[derive(Clone, Copy, PartialEq)]
struct Entry([u8; 6]);

impl Entry {
    fn new(name: &[u8], chunk_id: u32) -> Self {
        let bits = HASHER.hash_one(name) >> 40 | u64::from(chunk_id) << 24;
        Self(*bits.to_le_bytes().first_chunk().expect("a u64 has 8 bytes"))
    }

    fn hash(self) -> usize {
        u32::from_le_bytes([self.0[0], self.0[1], self.0[2], 0]) as usize
    }

    fn chunk_id(self) -> usize {
        u32::from_le_bytes([self.0[3], self.0[4], self.0[5], 0]) as usize
    }
}

#[derive(Clone)]
pub(crate) struct NameIndex {
    buckets: Vec<Vec<Entry>>,
    entry_count: usize,
    /// By ID, the address of each chunk. Chunks move, so entries hold IDs.
    addresses: Vec<ChunkAddress>,
    free_ids: Vec<u32>,
}

impl NameIndex {
    pub fn new() -> Self {
        Self { buckets: vec![Vec::new()], entry_count: 0, addresses: vec![], free_ids: vec![] }
    }

    /// Assumes the mean spare capacity of a bucket.
    pub fn heap_bytes(&self) -> usize {
        (self.entry_count + self.buckets.len() * BUCKET_GROWTH_COUNT) * size_of::<Entry>()
            + self.buckets.capacity() * size_of::<Vec<Entry>>()
            + (self.addresses.capacity() + self.free_ids.capacity()) * size_of::<u32>()
    }

    pub fn allocate_id(&mut self) -> u32 {
        self.free_ids.pop().unwrap_or_else(|| {
            self.addresses.push(ChunkAddress::default());
            self.addresses.len() as u32 - 1
        })
    }

    pub fn free_id(&mut self, chunk_id: u32) {
        self.free_ids.push(chunk_id);
    }

    pub fn set_address(&mut self, chunk_id: u32, address: ChunkAddress) {
        self.addresses[chunk_id as usize] = address;
    }

    #[inline]
    fn find_bucket(&self, entry: Entry) -> usize {
        let modulus = self.buckets.len().next_power_of_two();
        let index = entry.hash() & (modulus - 1);
        if index < self.buckets.len() { index } else { index - modulus / 2 }
    }

    /// The addresses of the chunks that may have `name`.
    #[inline]
    pub fn find_addresses(&self, name: &[u8]) -> impl Iterator<Item = ChunkAddress> {
        let expected = Entry::new(name, 0);
        let bucket = &self.buckets[self.find_bucket(expected)][..];
        prefetch_value(bucket);
        bucket
            .iter()
            .filter(move |entry| entry.hash() == expected.hash())
            .map(|entry| self.addresses[entry.chunk_id()])
    }

    pub fn insert(&mut self, name: &[u8], chunk_id: u32) {
        self.push_entry(Entry::new(name, chunk_id));
        self.entry_count += 1;
        if self.entry_count > self.buckets.len() * MAX_MEAN_BUCKET_LENGTH {
            let index = self.buckets.len() - (1 << self.buckets.len().ilog2());
            let entries = std::mem::take(&mut self.buckets[index]);
            let bucket_count = self.buckets.len() + 1;
            fit_capacity(&mut self.buckets, bucket_count);
            self.buckets.push(Vec::new());
            entries.into_iter().for_each(|entry| self.push_entry(entry));
        }
    }

    pub fn remove(&mut self, name: &[u8], chunk_id: u32) {
        let entry = Entry::new(name, chunk_id);
        let bucket_index = self.find_bucket(entry);
        let bucket = &mut self.buckets[bucket_index];
        let index = bucket.iter().position(|other| *other == entry).expect("name is indexed");
        bucket.swap_remove(index);
        if bucket.capacity() - bucket.len() > 2 * BUCKET_GROWTH_COUNT {
            bucket.shrink_to_fit();
        }
        self.entry_count -= 1;
        if self.entry_count < (self.buckets.len() - 1) * MIN_MEAN_BUCKET_LENGTH {
            let entries = self.buckets.pop().expect("there are several buckets");
            entries.into_iter().for_each(|entry| self.push_entry(entry));
            let bucket_count = self.buckets.len();
            fit_capacity(&mut self.buckets, bucket_count);
        }
    }

    fn push_entry(&mut self, entry: Entry) {
        let index = self.find_bucket(entry);
        let bucket = &mut self.buckets[index];
        if bucket.len() == bucket.capacity() {
            bucket.reserve_exact(BUCKET_GROWTH_COUNT);
        }
        bucket.push(entry);
    }
}
