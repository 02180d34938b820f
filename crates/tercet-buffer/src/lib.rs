//! Allocation sizes and resizable byte buffers.

use std::ops::Range;

/// jemalloc gives a larger block pages of its own.
pub const MAX_SHARED_PAGE_BYTES: usize = 14 << 10;

/// Rounds `size` up to a jemalloc size class. There are four classes per doubling.
#[inline]
pub const fn round_to_size_class(size: usize) -> usize {
    let step_mask = if size <= 128 { 15 } else { size.next_power_of_two() / 8 - 1 };
    (size + step_mask) & !step_mask
}

/// Reallocates `buffer` with the same capacity, if it shares its pages.
pub fn relocate_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() <= MAX_SHARED_PAGE_BYTES {
        let old = std::mem::replace(buffer, Vec::with_capacity(buffer.capacity()));
        buffer.extend_from_slice(&old);
    }
}

/// Storage for a packed encoding: an entry's inline payload, or a node of a large collection.
pub trait Buffer {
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
