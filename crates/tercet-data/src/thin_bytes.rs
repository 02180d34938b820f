//! An owned byte string behind one tagged word.

use std::num::NonZeroUsize;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use tercet_prefetch::PrefetchQueue;

use crate::hash_index::Item;
use crate::slab;
use tercet_buffer::{Buffer, MAX_SHARED_PAGE_BYTES};

const HEADER_BYTES: usize = size_of::<u16>();
/// From this length on, the header is saturated and a prefix holds the length.
const MIN_LONG_LENGTH: usize = u16::MAX as usize;
/// Keeps the header 16-aligned.
const PREFIX_BYTES: usize = 16;
const TAG_SHIFT: u32 = 48;
const SIZE_HINT_MASK: usize = 15;
const SIZE_HINT_UNIT: usize = 128;
const ADDRESS_MASK: usize = (1 << TAG_SHIFT) - 1 - SIZE_HINT_MASK;

/// Owns an allocation that holds a `u16` header with the length, and that many initialized bytes.
/// The pointer addresses the header, which in a long string follows a prefix.
///
/// The pointer's 16 high bits are the hash index tag. Its 4 low bits are the approximate size,
/// so that all cache lines can be requested before the first one arrives.
pub(crate) struct ThinBytes(NonNull<u8>);

// SAFETY: the allocation is uniquely owned, like that of a `Box<[u8]>`.
unsafe impl Send for ThinBytes {}
// SAFETY: shared references permit reads only.
unsafe impl Sync for ThinBytes {}

#[inline]
fn get_allocation_size(length: usize) -> usize {
    get_prefix_size(length) + HEADER_BYTES + length
}

#[inline]
fn get_prefix_size(length: usize) -> usize {
    if length < MIN_LONG_LENGTH { 0 } else { PREFIX_BYTES }
}

/// # Safety
/// `header` must be `get_prefix_size(length)` bytes into a block that the caller owns.
#[inline]
unsafe fn write_length(header: *mut u8, length: usize) {
    // SAFETY: the block is 16-aligned, and starts with the prefix if `length` needs one.
    unsafe {
        header.cast::<u16>().write(length.min(MIN_LONG_LENGTH) as u16);
        if length >= MIN_LONG_LENGTH {
            header.sub(PREFIX_BYTES).cast::<usize>().write(length);
        }
    }
}

impl ThinBytes {
    /// Concatenates `parts` and pads the result with zeros to at least `min_length` bytes.
    #[inline]
    pub fn from_parts(parts: &[&[u8]], min_length: usize) -> Self {
        let copied_length: usize = parts.iter().map(|part| part.len()).sum();
        let length = copied_length.max(min_length);
        let block = slab::allocate(get_allocation_size(length));
        // SAFETY: the allocation size includes the prefix.
        let address = unsafe { block.add(get_prefix_size(length)) };
        assert_eq!(address.addr().get() & !ADDRESS_MASK, 0, "address overlaps the tag bits");
        // SAFETY: the new allocation holds the prefix, the header and `length` bytes.
        unsafe {
            write_length(address.as_ptr(), length);
            let mut target = address.as_ptr().add(HEADER_BYTES);
            for part in parts {
                target.copy_from_nonoverlapping(part.as_ptr(), part.len());
                target = target.add(part.len());
            }
            target.write_bytes(0, length - copied_length);
        }
        let size_hint = ((HEADER_BYTES + length) / SIZE_HINT_UNIT).min(SIZE_HINT_MASK);
        Self(address.map_addr(|bits| bits | size_hint))
    }

    #[inline]
    fn address(&self) -> *mut u8 {
        self.0.as_ptr().map_addr(|bits| bits & ADDRESS_MASK)
    }

    #[inline]
    fn read_length(&self) -> usize {
        // SAFETY: `write_length` initialized the header, and the prefix if the header is saturated.
        unsafe {
            match self.address().cast::<u16>().read().into() {
                MIN_LONG_LENGTH => self.address().sub(PREFIX_BYTES).cast::<usize>().read(),
                length => length,
            }
        }
    }

    #[inline]
    pub fn allocated_bytes(&self) -> usize {
        slab::get_block_size(get_allocation_size(self.len()))
    }

    /// Replaces the contents and keeps the tag.
    pub fn assign(&mut self, mut contents: Self) {
        contents.set_tag(self.tag());
        *self = contents;
    }

    /// Moves the contents out of a sparse slab page. If the global allocator has them in a shared
    /// page, they always move: it fills its oldest pages first, unless the thread caches blocks.
    pub fn relocate(&mut self) {
        if !slab::is_slab_size(HEADER_BYTES + self.len()) {
            if self.allocated_bytes() <= MAX_SHARED_PAGE_BYTES {
                self.assign(self.clone());
            }
            return;
        }
        let block = NonNull::new(self.address()).expect("the address is not null");
        // SAFETY: `self` owns the block, which has this size, and replaces it if it has moved.
        if let Some(target) = unsafe { slab::relocate(block, HEADER_BYTES + self.len()) } {
            self.0 = target.map_addr(|bits| bits | self.0.addr().get() & !ADDRESS_MASK);
        }
    }

    /// Truncates, or extends with zeros.
    pub fn resize(&mut self, length: usize) {
        let old_length = self.len();
        if slab::get_block_size(get_allocation_size(length)) != self.allocated_bytes()
            || get_prefix_size(length) != get_prefix_size(old_length)
        {
            return self.assign(Self::from_parts(&[&self[..old_length.min(length)]], length));
        }
        // SAFETY: both lengths have the same block and prefix sizes, so `length` bytes fit.
        unsafe {
            let end = self.address().add(HEADER_BYTES + old_length);
            end.write_bytes(0, length.saturating_sub(old_length));
            write_length(self.address(), length);
        }
    }

    #[inline]
    pub fn prefetch_prefix(&self, length: usize) {
        tercet_prefetch::prefetch_bytes(self.address(), HEADER_BYTES + length);
    }

    #[inline]
    pub fn queue_prefix(&self, length: usize, queue: &mut PrefetchQueue) {
        queue.push_bytes(self.address(), HEADER_BYTES + length);
    }

    /// The size of the allocation, up to 2 KiB, without reading it.
    #[inline]
    fn estimate_size(&self) -> usize {
        ((self.0.addr().get() & SIZE_HINT_MASK) + 1) * SIZE_HINT_UNIT
    }

    #[inline]
    pub fn prefetch_contents(&self) {
        tercet_prefetch::prefetch_bytes(self.address(), self.estimate_size());
    }

    #[inline]
    pub fn queue_contents(&self, queue: &mut PrefetchQueue) {
        queue.push_bytes(self.address(), self.estimate_size());
    }
}

impl Clone for ThinBytes {
    fn clone(&self) -> Self {
        let mut copy = Self::from_parts(&[self], 0);
        copy.set_tag(self.tag());
        copy
    }
}

impl Default for ThinBytes {
    fn default() -> Self {
        Self::from_parts(&[], 0)
    }
}

impl Buffer for ThinBytes {
    #[inline]
    fn bytes(&self) -> &[u8] {
        self
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        self
    }

    fn set_length(&mut self, length: usize) {
        self.resize(length);
    }
}

impl Deref for ThinBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: the header is followed by that many initialized bytes, owned by `self`.
        unsafe { std::slice::from_raw_parts(self.address().add(HEADER_BYTES), self.read_length()) }
    }
}

impl DerefMut for ThinBytes {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe {
            std::slice::from_raw_parts_mut(self.address().add(HEADER_BYTES), self.read_length())
        }
    }
}

impl Drop for ThinBytes {
    #[inline]
    fn drop(&mut self) {
        let length = self.read_length();
        // SAFETY: `from_parts` allocated this block, and `resize` preserves its size and prefix.
        unsafe {
            let block = NonNull::new_unchecked(self.address().sub(get_prefix_size(length)));
            slab::deallocate(block, get_allocation_size(length));
        }
    }
}

impl Item for ThinBytes {
    #[inline]
    fn tag(&self) -> u16 {
        (self.0.addr().get() >> TAG_SHIFT) as u16
    }

    #[inline]
    fn set_tag(&mut self, tag: u16) {
        self.0 = self.0.map_addr(|bits| {
            let tagged = bits.get() & ((1 << TAG_SHIFT) - 1) | usize::from(tag) << TAG_SHIFT;
            NonZeroUsize::new(tagged).expect("address is not null")
        });
    }

    #[inline]
    fn prefetch_key(&self) {
        tercet_prefetch::prefetch_bytes(self.address(), 1);
        tercet_prefetch::prefetch_bytes(self.address().wrapping_add(40), 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contents_survive_resizing_across_the_long_length() {
        let (mut expected, mut actual) = (Vec::new(), ThinBytes::default());
        let lengths = MIN_LONG_LENGTH - 20..MIN_LONG_LENGTH + 20;
        for length in lengths.clone().chain([1 << 20, 1_000_000]).chain(lengths.rev()) {
            expected.resize(length, 0);
            actual.resize(length);
            actual.relocate();
            assert!(*actual.clone() == *expected, "length {length}");
            expected.fill(length as u8);
            actual.fill(length as u8);
        }
    }

    #[test]
    fn contents_and_tags_survive_resizing_on_other_threads() {
        let (value_count, step_count) = (3000, 100_000);
        let create_pair = |tag: u16| {
            let mut bytes = ThinBytes::from_parts(&[b"a", b"b"], 1000);
            bytes.set_tag(!tag);
            parking_lot::Mutex::new((bytes.to_vec(), bytes))
        };
        let pairs: &[_] = &(0..value_count).map(create_pair).collect::<Vec<_>>();
        std::thread::scope(|scope| {
            for seed in 0..4 {
                scope.spawn(move || {
                    for step in 0u32..step_count {
                        let random = crate::hash_member(seed, &step.to_le_bytes());
                        let (index, length) =
                            (random as u16 % value_count, (random >> 16) as usize % 2200);
                        let (expected, actual) = &mut *pairs[usize::from(index)].lock();
                        expected.resize(length, 0);
                        actual.resize(length);
                        assert!(**actual == **expected && actual.tag() == !index);
                        expected.fill(step as u8);
                        actual.fill(step as u8);
                    }
                });
            }
        });
    }
}
