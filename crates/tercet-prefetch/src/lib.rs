//! Cache prefetch instructions, which let the misses of a batch overlap. They do nothing on
//! architectures other than x86-64.

pub const CACHE_LINE_BYTES: usize = 64;

#[inline]
fn visit_lines(address: *const u8, byte_count: usize, visit: impl Fn(*const u8)) {
    let end = address.wrapping_add(byte_count);
    let mut line = address.map_addr(|address| address & !(CACHE_LINE_BYTES - 1));
    while line < end {
        visit(line);
        line = line.wrapping_add(CACHE_LINE_BYTES);
    }
}

/// Starts loading the cache lines of `byte_count` bytes at `address`, which need not be valid.
#[inline]
pub fn prefetch_bytes(address: *const u8, byte_count: usize) {
    visit_lines(address, byte_count, |_line| {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults and has no observable effect.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_line.cast());
        }
    });
}

/// Like [`prefetch_bytes`], in the exclusive state. That saves a second round trip if another core
/// has the lines.
#[inline]
pub fn prefetch_bytes_for_write(address: *const u8, byte_count: usize) {
    visit_lines(address, byte_count, |_line| {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults and has no observable effect.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) _line, options(nostack, readonly, preserves_flags));
        }
    });
}

/// Starts loading `value`, without reading it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts loading the first cache line of `value` in the exclusive state.
#[inline]
pub fn prefetch_for_write<T>(value: &T) {
    prefetch_bytes_for_write(std::ptr::from_ref(value).cast(), 1);
}
