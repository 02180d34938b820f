//! Extendible hashing over bounded segments, ordered by hash.
//!
//! The keys of a slot and the members of large hashes, sets and sorted sets all use this index.
//! No operation moves more than two segments' items (I12), and a scan cursor is a hash.

mod segment;

use std::ops::{Index, IndexMut, RangeInclusive};

use rayon::prelude::*;
use smallvec::SmallVec;
use tercet_prefetch::PrefetchQueue;

use segment::Segment;

/// A full segment has 1,024 buckets.
const MAX_SEGMENT_ITEMS: u32 = 880;
/// The highest mean item count of segments that are sized in advance.
const BULK_SEGMENT_ITEMS: usize = MAX_SEGMENT_ITEMS as usize * 7 / 8;
const MAX_MERGED_ITEMS: u32 = MAX_SEGMENT_ITEMS / 3;
/// Bounds the directory. Segments at this depth grow instead of splitting.
const MAX_DEPTH: u8 = 22;
/// How many buckets ahead a pass over a segment prefetches.
const PREFETCH_DISTANCE: usize = 12;
/// Most probes end within this distance of the home bucket.
const PROBE_BYTES: usize = tercet_prefetch::CACHE_LINE_BYTES + 1;

/// A word-sized item with 16 bits reserved for the index.
pub(crate) trait Item {
    fn tag(&self) -> u16;

    fn set_tag(&mut self, tag: u16);

    /// Requests the memory that hashing the item reads.
    fn prefetch_key(&self) {}
}

/// The location of an item, valid until the next insert or removal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    segment: u32,
    bucket: u32,
}

#[derive(Clone)]
pub(crate) struct HashIndex<T> {
    segments: SmallVec<[Segment<T>; 1]>,
    /// Maps a hash prefix to a segment. Empty while there is one segment.
    directory: Box<[u32]>,
    item_count: usize,
    bucket_count: usize,
}

impl<T: Item> Default for HashIndex<T> {
    fn default() -> Self {
        Self {
            segments: [Segment::EMPTY].into(),
            directory: Box::default(),
            item_count: 0,
            bucket_count: 0,
        }
    }
}

impl<T: Item> HashIndex<T> {
    /// Builds an index in parallel from `sources`, which are sorted by `get_hash`.
    pub fn from_sorted<S: Sync>(
        sources: &[S],
        get_hash: impl Fn(&S) -> u64 + Sync,
        create_item: impl Fn(&S) -> T + Sync,
    ) -> Self
    where
        T: Send,
    {
        let segment_count = sources.len().div_ceil(BULK_SEGMENT_ITEMS);
        let depth = (segment_count.next_power_of_two().ilog2() as u8).min(MAX_DEPTH);
        let build_segment = |prefix: u32| {
            let first_hash = u64::from(prefix).rotate_right(depth.into());
            let last_hash = first_hash | u64::MAX >> depth;
            let start = sources.partition_point(|source| get_hash(source) < first_hash);
            let end = sources.partition_point(|source| get_hash(source) <= last_hash);
            let items = sources[start..end].iter().map(|source| {
                with_tag(create_item(source), segment::get_tag(get_hash(source), depth))
            });
            Segment::build(first_hash, depth, end - start, items)
        };
        let segments: Vec<_> = (0..1 << depth).into_par_iter().map(build_segment).collect();
        Self {
            directory: if depth == 0 { Box::default() } else { (0..1 << depth).collect() },
            item_count: sources.len(),
            bucket_count: segments.iter().map(|segment| segment.buckets.len()).sum(),
            segments: segments.into(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn heap_bytes(&self) -> usize {
        let segment_count = if self.segments.spilled() { self.segments.capacity() } else { 0 };
        self.bucket_count * size_of::<Option<T>>()
            + segment_count * size_of::<Segment<T>>()
            + size_of_val(&*self.directory)
    }

    #[inline]
    fn get_directory_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.directory.len() as u128) >> u64::BITS) as usize
    }

    #[inline]
    fn find_segment(&self, hash: u64) -> usize {
        self.directory.get(self.get_directory_index(hash)).map_or(0, |&index| index as usize)
    }

    /// Precedes [`Self::queue_bucket`] if there are too many segments to stay in the cache.
    #[inline]
    pub fn queue_segment(&self, hash: u64, queue: &mut PrefetchQueue) {
        queue.push_value(&self.segments[self.find_segment(hash)]);
    }

    #[inline]
    fn get_home_address(&self, hash: u64) -> *const u8 {
        let segment = &self.segments[self.find_segment(hash)];
        segment.buckets.as_ptr().wrapping_add(segment.get_home(segment.get_tag(hash))).cast()
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64) {
        tercet_prefetch::prefetch_bytes(self.get_home_address(hash), PROBE_BYTES);
    }

    #[inline]
    pub fn queue_bucket(&self, hash: u64, queue: &mut PrefetchQueue) {
        queue.push_bytes(self.get_home_address(hash), PROBE_BYTES);
    }

    /// Calls `is_match` on the items whose tag matches `hash`, until it returns true.
    #[inline]
    pub fn find(&self, hash: u64, mut is_match: impl FnMut(&T) -> bool) -> Option<Position> {
        let segment_index = self.find_segment(hash);
        let segment = &self.segments[segment_index];
        let tag = segment.get_tag(hash);
        let mut bucket = segment.find_lower_bound(tag);
        while let Some(Some(item)) = segment.buckets.get(bucket)
            && item.tag() == tag
        {
            if is_match(item) {
                return Some(Position { segment: segment_index as u32, bucket: bucket as u32 });
            }
            bucket += 1;
        }
        None
    }

    /// Inserts `item` without checking for duplicates. A split calls `rehash` with each item and
    /// the prefix of its hash that the index knows, which has at least 16 bits.
    pub fn insert(&mut self, hash: u64, item: T, rehash: impl Fn(&T, u64) -> u64) {
        let mut index = self.find_segment(hash);
        let segment = &self.segments[index];
        if segment.item_count >= MAX_SEGMENT_ITEMS && segment.depth < MAX_DEPTH {
            self.split_segment(index, rehash);
            index = self.find_segment(hash);
        }
        let segment = &mut self.segments[index];
        self.bucket_count -= segment.buckets.len();
        segment.insert(with_tag(item, segment.get_tag(hash)));
        self.bucket_count += segment.buckets.len();
        self.item_count += 1;
    }

    /// Sizes the segments that overlap `hash_range` for `item_count` items in that range, so that
    /// inserting them in hash order causes no rebuild and no long probe.
    pub fn reserve_range(
        &mut self,
        hash_range: &RangeInclusive<u64>,
        item_count: usize,
        rehash: impl Fn(&T, u64) -> u64,
    ) {
        let width = u128::from(hash_range.end() - hash_range.start()) + 1;
        let count_at_depth_zero = ((item_count as u128) << u64::BITS) / width;
        let mut hash = *hash_range.start();
        loop {
            let index = self.find_segment(hash);
            let segment = &mut self.segments[index];
            let expected_count = count_at_depth_zero >> segment.depth;
            if expected_count > BULK_SEGMENT_ITEMS as u128 && segment.depth < MAX_DEPTH {
                self.split_segment(index, &rehash);
                continue;
            }
            self.bucket_count -= segment.buckets.len();
            segment.reserve(expected_count.min(BULK_SEGMENT_ITEMS as u128) as usize);
            self.bucket_count += segment.buckets.len();
            if segment.last_hash() >= *hash_range.end() {
                return;
            }
            hash = segment.last_hash() + 1;
        }
    }

    /// Replaces an item with one of equal hash.
    #[inline]
    pub fn replace(&mut self, position: Position, item: T) -> T {
        let target = &mut self[position];
        std::mem::replace(target, with_tag(item, target.tag()))
    }

    pub fn remove(&mut self, position: Position) -> T {
        let segment = &mut self.segments[position.segment as usize];
        self.bucket_count -= segment.buckets.len();
        let item = segment.remove(position.bucket as usize);
        self.bucket_count += segment.buckets.len();
        self.item_count -= 1;
        let hash = segment.first_hash;
        while self.merge_with_sibling(hash) {}
        if self.item_count == 0 {
            *self = Self::default();
        }
        item
    }

    fn split_segment(&mut self, index: usize, rehash: impl Fn(&T, u64) -> u64) {
        let mut old = std::mem::replace(&mut self.segments[index], Segment::EMPTY);
        self.bucket_count -= old.buckets.len();
        let depth = old.depth + 1;
        let mut lower_count = 0;
        for bucket in 0..old.buckets.len() {
            prefetch_ahead(&old.buckets, bucket);
            if let Some(item) = old.buckets[bucket].take() {
                lower_count += usize::from(item.tag() < 0x8000);
                let hash = rehash(&item, old.get_hash_prefix(item.tag()));
                old.buckets[bucket] = Some(with_tag(item, segment::get_tag(hash, depth)));
            }
        }
        let mut items: Vec<T> = old.take_items().collect();
        // Only items with equal old tags can be out of order, so insertion sort is linear.
        for mut position in 1..items.len() {
            while position != 0
                && position != lower_count
                && items[position - 1].tag() > items[position].tag()
            {
                items.swap(position - 1, position);
                position -= 1;
            }
        }
        if self.directory.len() < 1 << depth {
            let get_target = |index: usize| self.directory.get(index / 2).copied().unwrap_or(0);
            self.directory = (0..1 << depth).map(get_target).collect();
        }
        let mut items = items.into_iter();
        let lower =
            Segment::build(old.first_hash, depth, lower_count, items.by_ref().take(lower_count));
        let upper = Segment::build(old.get_hash_prefix(0x8000), depth, items.len(), items);
        self.bucket_count += lower.buckets.len() + upper.buckets.len();
        self.segments[index] = lower;
        self.segments.push(upper);
        self.update_directory(self.segments.len() - 1);
    }

    /// Merges the segment of `hash` with its sibling if both are nearly empty.
    fn merge_with_sibling(&mut self, hash: u64) -> bool {
        let segment = &self.segments[self.find_segment(hash)];
        if segment.depth == 0 || segment.item_count > MAX_MERGED_ITEMS {
            return false;
        }
        let sibling_bit = 1u64.rotate_right(segment.depth.into());
        let first_hash = segment.first_hash & !sibling_bit;
        let indexes = [first_hash, first_hash | sibling_bit].map(|hash| self.find_segment(hash));
        let [lower, upper] =
            self.segments.get_disjoint_mut(indexes).expect("siblings are distinct");
        let item_count = lower.item_count + upper.item_count;
        if lower.depth != upper.depth || item_count > MAX_MERGED_ITEMS {
            return false;
        }
        self.bucket_count -= lower.buckets.len() + upper.buckets.len();
        let retag = |high_bit: u16| {
            move |item: T| {
                let tag = high_bit | item.tag() >> 1;
                with_tag(item, tag)
            }
        };
        let items = lower.take_items().map(retag(0)).chain(upper.take_items().map(retag(0x8000)));
        let merged = Segment::build(first_hash, lower.depth - 1, item_count as usize, items);
        self.bucket_count += merged.buckets.len();

        let (kept, removed) = (indexes[0].min(indexes[1]), indexes[0].max(indexes[1]));
        self.segments[kept] = merged;
        self.segments.swap_remove(removed);
        if self.segments.len() == 1 {
            self.directory = Box::default();
            self.segments.shrink_to_fit();
            return false;
        }
        self.update_directory(kept);
        if removed < self.segments.len() {
            self.update_directory(removed);
        }
        true
    }

    fn update_directory(&mut self, index: usize) {
        let segment = &self.segments[index];
        let range = self.get_directory_index(segment.first_hash)
            ..=self.get_directory_index(segment.last_hash());
        self.directory[range].fill(index as u32);
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.segments.iter().flat_map(|segment| {
            segment.buckets.iter().enumerate().filter_map(|(index, bucket)| {
                prefetch_ahead(&segment.buckets, index);
                bucket.as_ref()
            })
        })
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.segments.into_iter().flat_map(|mut segment| segment.take_items())
    }

    /// Visits about `count` items in hash order, starting at the hash `cursor`, with the known
    /// prefix of each hash. Returns the next cursor, which is 0 at the end.
    #[inline]
    pub fn scan<'a>(&'a self, cursor: u64, count: usize, visit: impl FnMut(&'a T, u64)) -> u64 {
        self.scan_aligned(cursor, count, 0, visit)
    }

    /// Returns about `count` positions from `cursor` on, and the next cursor.
    pub fn scan_positions(&self, cursor: u64, count: usize) -> (Vec<Position>, u64) {
        let mut positions = Vec::new();
        let next_cursor = self.scan(cursor, count, |item, hash_prefix| {
            positions.extend(self.find(hash_prefix, |other| std::ptr::eq(item, other)));
        });
        (positions, next_cursor)
    }

    /// Like [`Self::scan`], but the next cursor has no bit of `suffix_mask`.
    #[inline]
    pub fn scan_aligned<'a>(
        &'a self,
        mut cursor: u64,
        count: usize,
        suffix_mask: u64,
        mut visit: impl FnMut(&'a T, u64),
    ) -> u64 {
        let mut previous_position = None;
        let mut remaining_count = count.max(1);
        loop {
            let segment = &self.segments[self.find_segment(cursor)];
            for bucket in segment.find_lower_bound(segment.get_tag(cursor))..segment.buckets.len() {
                prefetch_ahead(&segment.buckets, bucket);
                let Some(item) = &segment.buckets[bucket] else { continue };
                let hash_prefix = segment.get_hash_prefix(item.tag());
                let position = hash_prefix & !suffix_mask;
                // A cursor cannot point between items at equal positions.
                if remaining_count == 0 && previous_position != Some(position) {
                    return position;
                }
                visit(item, hash_prefix);
                previous_position = Some(position);
                remaining_count = remaining_count.saturating_sub(1);
            }
            cursor = segment.last_hash().wrapping_add(1);
            if cursor == 0 {
                return 0;
            }
        }
    }

    /// Selects a segment in proportion to its hash range, then one of its items uniformly.
    pub fn get_random(&self, random: u64) -> Option<&T> {
        if self.item_count == 0 {
            return None;
        }
        let mut samples =
            (0u64..).map(|attempt| crate::hash_member(random, &attempt.to_le_bytes()));
        let mut segment = &self.segments[self.find_segment(samples.next()?)];
        while segment.item_count == 0 {
            segment = &self.segments[self.find_segment(segment.last_hash().wrapping_add(1))];
        }
        samples.find_map(|sample| segment.buckets[sample as usize % segment.buckets.len()].as_ref())
    }
}

#[inline]
fn with_tag<T: Item>(mut item: T, tag: u16) -> T {
    item.set_tag(tag);
    item
}

#[inline]
fn prefetch_ahead<T: Item>(buckets: &[Option<T>], index: usize) {
    if let Some(Some(item)) = buckets.get(index + PREFETCH_DISTANCE) {
        item.prefetch_key();
    }
}

/// Whether a scan from `cursor` that returned `next_cursor` covered `hash`.
pub(crate) fn is_in_scanned_range(hash: u64, cursor: u64, next_cursor: u64) -> bool {
    (cursor..=next_cursor.wrapping_sub(1)).contains(&hash)
}

impl<T> Index<Position> for HashIndex<T> {
    type Output = T;

    #[inline]
    fn index(&self, position: Position) -> &T {
        let bucket = &self.segments[position.segment as usize].buckets[position.bucket as usize];
        bucket.as_ref().expect("position is occupied")
    }
}

/// The caller must preserve the item's tag.
impl<T> IndexMut<Position> for HashIndex<T> {
    #[inline]
    fn index_mut(&mut self, position: Position) -> &mut T {
        let bucket =
            &mut self.segments[position.segment as usize].buckets[position.bucket as usize];
        bucket.as_mut().expect("position is occupied")
    }
}
