//! Allocation sizes, prefetching and resizable byte buffers.

use std::ops::Range;

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Rounds `size` up to a jemalloc size class. There are four classes per doubling.
#[inline]
pub(crate) const fn round_to_size_class(size: usize) -> usize {
    let step_mask = if size <= 128 { 15 } else { size.next_power_of_two() / 8 - 1 };
    (size + step_mask) & !step_mask
}

/// Starts loading the cache lines of `byte_count` bytes at `address`, which need not be valid.
#[inline]
pub(crate) fn prefetch(address: *const u8, byte_count: usize) {
    let mut offset = 0;
    while offset < byte_count {
        let line = address.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults and has no observable effect.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(line.cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = line;
        offset += CACHE_LINE_BYTES;
    }
}

/// Storage for a packed encoding: an entry's inline payload, or a node of a large collection.
pub(crate) trait Buffer {
    fn bytes(&self) -> &[u8];

    fn bytes_mut(&mut self) -> &mut [u8];

    /// Truncates, or extends with zeros.
    fn set_length(&mut self, length: usize);

    /// Replaces `range` with `length` bytes, which the caller overwrites through the result.
    fn replace_range(&mut self, range: Range<usize>, length: usize) -> &mut [u8] {
        let old_total = self.bytes().len();
        let new_total = old_total - range.len() + length;
        if new_total > old_total {
            self.set_length(new_total);
        }
        if new_total != old_total {
            self.bytes_mut().copy_within(range.end..old_total, range.start + length);
        }
        if new_total < old_total {
            self.set_length(new_total);
        }
        &mut self.bytes_mut()[range.start..range.start + length]
    }
}

/// Grows by size class instead of doubling, because nodes are small and numerous.
impl Buffer for Vec<u8> {
    fn bytes(&self) -> &[u8] {
        self
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        self
    }

    fn set_length(&mut self, length: usize) {
        if length > self.capacity() {
            self.reserve_exact(round_to_size_class(length) - self.len());
        }
        self.resize(length, 0);
        if length < self.capacity() / 4 * 3 {
            self.shrink_to(round_to_size_class(length));
        }
    }
}
