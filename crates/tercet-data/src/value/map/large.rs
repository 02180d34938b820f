//! The large map: a hash index of separately allocated pairs.

use std::num::NonZeroU64;

use tercet_prefetch::PrefetchQueue;

use crate::hash_index::{HashIndex, Item, Position};
use crate::thin_bytes::ThinBytes;
use crate::value::size::MaxBlockSize;
use crate::value::sorted_set::Tree;
use crate::{hash_member, varint};

/// Allocates a pair: the length-prefixed field, then the value.
pub(crate) fn create_pair(field: &[u8], value: &[u8]) -> ThinBytes {
    let mut prefix = [0; varint::MAX_ENCODED_LEN];
    let prefix_length = varint::write(&mut prefix, field.len());
    ThinBytes::from_parts(&[&prefix[..prefix_length], field, value], 0)
}

#[inline]
pub(crate) fn split_pair(pair: &ThinBytes) -> (&[u8], &[u8]) {
    let mut rest = &**pair;
    (varint::read_bytes(&mut rest).expect("pair contains its field"), rest)
}

#[derive(Clone)]
pub(crate) struct LargeMap {
    /// The member hash seed: the hash of the key under which the map was built.
    pub(super) key_hash: u64,
    pub(super) pairs: HashIndex<ThinBytes>,
    /// The fields that expire, scored by deadline. Deadlines below 2^53 are exact.
    deadlines: Option<Box<Tree>>,
    /// The least score in `deadlines`, which every access to the key checks.
    earliest_deadline_ms: Option<NonZeroU64>,
    pair_bytes: usize,
    pub(crate) max_block_size: MaxBlockSize,
}

impl LargeMap {
    pub fn new(key_hash: u64) -> Self {
        Self {
            key_hash,
            pairs: HashIndex::default(),
            deadlines: None,
            earliest_deadline_ms: None,
            pair_bytes: 0,
            max_block_size: MaxBlockSize::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.pairs.len()
    }

    /// Returns the next cursor of the scan.
    pub fn relocate_pairs(&mut self, cursor: u64, count: usize) -> u64 {
        let (positions, next_cursor) = self.pairs.scan_positions(cursor, count);
        positions.into_iter().for_each(|position| self.pairs[position].relocate());
        next_cursor
    }

    pub fn heap_bytes(&self) -> usize {
        let deadline_bytes =
            self.deadlines.as_ref().map_or(0, |tree| size_of::<Tree>() + tree.heap_bytes());
        self.pair_bytes + self.pairs.heap_bytes() + deadline_bytes
    }

    #[inline]
    fn find(&self, field: &[u8]) -> (u64, Option<Position>) {
        let hash = hash_member(self.key_hash, field);
        let has_field = |pair: &ThinBytes| {
            pair.prefetch_contents();
            split_pair(pair).0 == field
        };
        (hash, self.pairs.find(hash, has_field))
    }

    #[inline]
    fn find_existing(&self, field: &[u8]) -> Option<Position> {
        if self.len() == 0 { None } else { self.find(field).1 }
    }

    #[inline]
    pub fn get(&self, field: &[u8]) -> Option<&[u8]> {
        Some(split_pair(&self.pairs[self.find_existing(field)?]).1)
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = &[u8]> {
        self.pairs.iter().map(|pair| split_pair(pair).0)
    }

    pub fn queue_bucket(&self, field: &[u8], queue: &mut PrefetchQueue) {
        self.pairs.queue_bucket(hash_member(self.key_hash, field), queue);
    }

    pub fn queue_pair(&self, field: &[u8], queue: &mut PrefetchQueue) {
        self.pairs.find(hash_member(self.key_hash, field), |pair| {
            pair.queue_contents(queue);
            false
        });
    }

    pub fn get_deadline(&self, field: &[u8]) -> Option<u64> {
        Some(self.deadlines.as_ref()?.get_score(field)? as u64)
    }

    #[inline]
    pub fn earliest_deadline_ms(&self) -> Option<u64> {
        self.earliest_deadline_ms.map(NonZeroU64::get)
    }

    /// Keeps the `fields` whose presence equals `is_present`. Each batch overlaps its cache misses.
    pub fn filter_fields(&self, fields: &mut Vec<&[u8]>, is_present: bool) {
        const BATCH_LENGTH: usize = 32;
        let mut kept_count = 0;
        for start in (0..fields.len()).step_by(BATCH_LENGTH) {
            let mut hashes = [0; BATCH_LENGTH];
            let hashes = &mut hashes[..BATCH_LENGTH.min(fields.len() - start)];
            for (hash, field) in hashes.iter_mut().zip(&fields[start..]) {
                *hash = hash_member(self.key_hash, field);
                self.pairs.prefetch_bucket(*hash);
            }
            let mut candidates = [None; BATCH_LENGTH];
            for (candidate, &hash) in candidates.iter_mut().zip(&*hashes) {
                *candidate = self.pairs.find(hash, |_| true).map(|position| &self.pairs[position]);
                candidate.inspect(|pair| pair.prefetch_key());
            }
            for (offset, &hash) in hashes.iter().enumerate() {
                let field = fields[start + offset];
                let has_field = |pair: &ThinBytes| split_pair(pair).0 == field;
                let is_found = candidates[offset].is_some_and(|pair| {
                    has_field(pair) || self.pairs.find(hash, has_field).is_some()
                });
                fields[kept_count] = field;
                kept_count += usize::from(is_found == is_present);
            }
        }
        fields.truncate(kept_count);
    }

    /// Sizes the index for `field_count` fields.
    pub fn reserve(&mut self, field_count: usize) {
        let rehash = |pair: &ThinBytes, _| hash_member(self.key_hash, split_pair(pair).0);
        self.pairs.reserve_range(&(0..=u64::MAX), field_count, rehash);
    }

    /// The field that expires first, and its deadline.
    pub fn get_earliest_deadline(&self) -> Option<(&[u8], u64)> {
        let (field, deadline_ms) = self.deadlines.as_ref()?.find_leaf_by_rank(0).0.get(0);
        Some((field, deadline_ms as u64))
    }

    pub fn count_expired_fields(&self, now_ms: u64) -> usize {
        let has_expired_field = crate::table::has_passed(self.earliest_deadline_ms(), now_ms);
        let deadlines = self.deadlines.as_ref().filter(|_| has_expired_field);
        deadlines
            .map_or(0, |tree| tree.partition_point(|(_, deadline_ms)| deadline_ms < now_ms as f64))
    }

    fn set_deadline(&mut self, field: &[u8], deadline_ms: Option<u64>) {
        if let Some(deadline_ms) = deadline_ms {
            let tree = self.deadlines.get_or_insert_with(|| Box::new(Tree::new(self.key_hash)));
            tree.insert(field, deadline_ms as f64);
        } else if let Some(tree) = &mut self.deadlines {
            tree.remove(field);
            self.deadlines.take_if(|tree| tree.len() == 0);
        }
        self.earliest_deadline_ms =
            self.get_earliest_deadline().and_then(|(_, deadline_ms)| NonZeroU64::new(deadline_ms));
    }

    /// Returns the replaced pair.
    pub fn insert(&mut self, pair: ThinBytes, deadline_ms: Option<u64>) -> Option<ThinBytes> {
        let field = split_pair(&pair).0;
        self.set_deadline(field, deadline_ms);
        self.pair_bytes += pair.allocated_bytes();
        self.max_block_size.record_block(pair.len());
        match self.find(field) {
            (_, Some(position)) => {
                let old_pair = self.pairs.replace(position, pair);
                self.pair_bytes -= old_pair.allocated_bytes();
                Some(old_pair)
            }
            (hash, None) => {
                self.pairs
                    .insert(hash, pair, |pair, _| hash_member(self.key_hash, split_pair(pair).0));
                None
            }
        }
    }

    /// Moves the fields of `source` that satisfy `predicate` into `self`, and empties `source`.
    pub fn take_fields(&mut self, source: &mut Self, predicate: impl Fn(&[u8]) -> bool) {
        let mut source = std::mem::replace(source, Self::new(self.key_hash));
        for pair in std::mem::take(&mut source.pairs).into_items() {
            let field = split_pair(&pair).0;
            if predicate(field) {
                let deadline_ms = source.get_deadline(field);
                self.insert(pair, deadline_ms);
            }
        }
    }

    pub fn remove(&mut self, field: &[u8]) -> Option<ThinBytes> {
        let pair = self.pairs.remove(self.find_existing(field)?);
        self.pair_bytes -= pair.allocated_bytes();
        self.set_deadline(field, None);
        Some(pair)
    }
}
