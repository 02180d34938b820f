//! One bounded open-addressing table of a hash index.

use super::Item;

const TAG_BITS: u32 = u16::BITS;
const LINEAR_PROBE_LIMIT: usize = 16;

/// The items whose hashes share their first `depth` bits.
///
/// An item's tag is the next 16 bits, and its home bucket is proportional to its tag. Items are
/// sorted by tag, and no bucket between an item and its home is empty. Probing does not wrap:
/// `buckets` extends past the last home.
#[derive(Clone)]
pub(super) struct Segment<T> {
    pub buckets: Vec<Option<T>>,
    pub first_hash: u64,
    pub item_count: u32,
    home_count: u16,
    pub depth: u8,
}

impl<T: Item> Segment<T> {
    pub const EMPTY: Self =
        Self { buckets: Vec::new(), first_hash: 0, item_count: 0, home_count: 0, depth: 0 };

    /// Builds a segment from `item_count` items in tag order, with capacity for further inserts.
    pub fn build(
        first_hash: u64,
        depth: u8,
        item_count: usize,
        items: impl Iterator<Item = T>,
    ) -> Self {
        let bucket_bytes = size_of::<Option<T>>();
        let capacity = tercet_buffer::round_to_size_class((item_count * 5 / 4 + 3) * bucket_bytes)
            / bucket_bytes;
        let home_count = capacity - (capacity / 16).min(12);
        let mut segment = Self {
            buckets: Vec::with_capacity(capacity),
            first_hash,
            item_count: item_count as u32,
            home_count: home_count.try_into().unwrap_or(u16::MAX),
            depth,
        };
        segment.buckets.resize_with(capacity, || None);
        let mut index = 0;
        for item in items {
            index = index.max(segment.get_home(item.tag()));
            segment.extend_to_include(index);
            segment.buckets[index] = Some(item);
            index += 1;
        }
        segment
    }

    #[inline]
    fn extend_to_include(&mut self, index: usize) {
        if index == self.buckets.len() {
            let bucket_bytes = size_of::<Option<T>>();
            let capacity =
                tercet_buffer::round_to_size_class((index + 1) * bucket_bytes) / bucket_bytes;
            self.buckets.reserve_exact(capacity - index);
            self.buckets.resize_with(capacity, || None);
        }
    }

    pub fn take_items(&mut self) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(&mut self.buckets).into_iter().flatten()
    }

    fn rebuild(&mut self) {
        *self =
            Self::build(self.first_hash, self.depth, self.item_count as usize, self.take_items());
    }

    pub fn reserve(&mut self, expected_count: usize) {
        if expected_count > usize::from(self.home_count) * 7 / 8 {
            let segment =
                Self::build(self.first_hash, self.depth, expected_count, self.take_items());
            *self = Self { item_count: self.item_count, ..segment };
        }
    }

    pub fn last_hash(&self) -> u64 {
        self.first_hash | u64::MAX >> self.depth
    }

    #[inline]
    pub fn get_tag(&self, hash: u64) -> u16 {
        get_tag(hash, self.depth)
    }

    /// The smallest hash in this segment that has `tag`.
    #[inline]
    pub fn get_hash_prefix(&self, tag: u16) -> u64 {
        self.first_hash | u64::from(tag) << (u64::BITS - TAG_BITS) >> self.depth
    }

    #[inline]
    pub fn get_home(&self, tag: u16) -> usize {
        (usize::from(tag) * usize::from(self.home_count)) >> TAG_BITS
    }

    /// The index at which the items with `tag` start, or would be inserted.
    #[inline]
    pub fn find_lower_bound(&self, tag: u16) -> usize {
        let precedes = |bucket: &Option<T>| bucket.as_ref().is_some_and(|item| item.tag() < tag);
        let home = self.get_home(tag);
        let mut index = home;
        while self.buckets.get(index).is_some_and(precedes) {
            index += 1;
            // Loading in hash order concentrates a segment's items in one long cluster.
            if index == home + LINEAR_PROBE_LIMIT {
                return index + self.buckets[index..].partition_point(precedes);
            }
        }
        index
    }

    pub fn insert(&mut self, item: T) {
        if self.item_count >= u32::from(self.home_count) * 7 / 8 && self.home_count < u16::MAX {
            self.rebuild();
        }
        let mut index = self.find_lower_bound(item.tag());
        let mut displaced = Some(item);
        while displaced.is_some() {
            self.extend_to_include(index);
            std::mem::swap(&mut self.buckets[index], &mut displaced);
            index += 1;
        }
        self.item_count += 1;
    }

    pub fn remove(&mut self, mut index: usize) -> T {
        let item = self.buckets[index].take().expect("bucket is occupied");
        while let Some(Some(next)) = self.buckets.get(index + 1)
            && self.get_home(next.tag()) <= index
        {
            self.buckets.swap(index, index + 1);
            index += 1;
        }
        self.item_count -= 1;
        if self.item_count + 2 < u32::from(self.home_count) / 3 {
            self.rebuild();
        }
        item
    }
}

#[inline]
pub(super) fn get_tag(hash: u64, depth: u8) -> u16 {
    (hash << depth >> (u64::BITS - TAG_BITS)) as u16
}
