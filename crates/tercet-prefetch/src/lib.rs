//! Cache prefetch instructions, which let the misses of a batch overlap. They do nothing on
//! architectures other than x86-64.
//!
//! A prefetch that misses the TLB does not retire until its page table walk ends, which takes
//! hundreds of nanoseconds in a virtual machine. Walks overlap only if their instructions are in the
//! reorder buffer together, so [`PrefetchQueue`] and [`Lookahead`] issue prefetches in bursts.
//! `journal/performance-cache-misses.md` has the measurements.

pub const CACHE_LINE_BYTES: usize = 64;
const BURST_LENGTH: usize = 16;

/// Runs one or two bursts ahead of a loop. Prefetching all items of a long batch first would evict
/// the early ones from the cache and the TLB.
pub struct Lookahead<I> {
    items: I,
    iteration_count: usize,
}

impl<I: Iterator> Lookahead<I> {
    pub fn new(items: I) -> Self {
        Self { items, iteration_count: 0 }
    }

    /// Call at the start of each iteration of the loop over the same items.
    #[inline]
    pub fn prefetch_next(&mut self, prefetch: impl FnMut(I::Item)) {
        if self.iteration_count.is_multiple_of(BURST_LENGTH) {
            let burst_count = if self.iteration_count == 0 { 2 } else { 1 };
            self.items.by_ref().take(burst_count * BURST_LENGTH).for_each(prefetch);
        }
        self.iteration_count += 1;
    }
}

struct Request {
    address: usize,
    byte_count: u32,
    is_write: bool,
}

/// Address ranges for the next burst. They need not be valid by then.
#[derive(Default)]
pub struct PrefetchQueue(Vec<Request>);

impl PrefetchQueue {
    #[inline]
    pub fn push_bytes(&mut self, address: *const u8, byte_count: usize) {
        self.0.push(Request {
            address: address.addr(),
            byte_count: byte_count as u32,
            is_write: false,
        });
    }

    /// See [`prefetch_bytes_for_write`].
    #[inline]
    pub fn push_bytes_for_write(&mut self, address: *const u8, byte_count: usize) {
        self.0.push(Request {
            address: address.addr(),
            byte_count: byte_count as u32,
            is_write: true,
        });
    }

    #[inline]
    pub fn push_value<T: ?Sized>(&mut self, value: &T) {
        self.push_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    #[inline]
    pub fn push_for_write<T: ?Sized>(&mut self, value: &T) {
        self.push_bytes_for_write(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    /// Prefetches the queued ranges, and empties the queue.
    pub fn issue_prefetches(&mut self) {
        let prefetch = |request: &Request, start: usize, end: usize| {
            let (address, byte_count) =
                (std::ptr::without_provenance(start), end.saturating_sub(start));
            if request.is_write {
                prefetch_bytes_for_write(address, byte_count);
            } else {
                prefetch_bytes(address, byte_count);
            }
        };
        // The first lines start all page table walks.
        self.0.iter().for_each(|request| prefetch(request, request.address, request.address + 1));
        for request in self.0.drain(..) {
            let second_line = (request.address | (CACHE_LINE_BYTES - 1)) + 1;
            prefetch(&request, second_line, request.address + request.byte_count as usize);
        }
    }
}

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

/// Starts loading `value` in the exclusive state.
#[inline]
pub fn prefetch_for_write<T: ?Sized>(value: &T) {
    prefetch_bytes_for_write(std::ptr::from_ref(value).cast(), size_of_val(value));
}
