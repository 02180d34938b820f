//! The pages of the slabs, cut from huge pages.
//!
//! A huge page shortens the page table walk of each random access, but its first touch takes up to
//! milliseconds in a virtual machine. A background thread therefore keeps touched pages ready for
//! the serving threads. `journal/performance-huge-pages.md` has the measurements.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::Once;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::plain_allocation::PlainAllocation;

/// Also the alignment of a page.
pub(crate) const PAGE_BYTES: usize = 16 << 10;
const PAGE_LAYOUT: Layout = match Layout::from_size_align(PAGE_BYTES, PAGE_BYTES) {
    Ok(layout) => layout,
    Err(_) => panic!("PAGE_BYTES is not a power of two"),
};
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_SYSTEM_PAGE_BYTES: usize = 4 << 10;
const MAPPING_BYTES: usize = 256 << 20;
const BATCH_LENGTH: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
/// The free pages that only serving threads take.
const RESERVE_COUNT: usize = BATCH_LENGTH;
const MIN_RELEASE_COUNT: usize = BATCH_LENGTH / 4;
const RELEASE_DELAY: Duration = Duration::from_secs(1);

/// Holds exposed addresses of mappings that are never removed.
struct Pool {
    /// Free and resident.
    ready_pages: Vec<usize>,
    /// Free and returned to the operating system.
    released_pages: Vec<usize>,
    unused_range: Range<usize>,
    used_count: usize,
    has_serving_threads: bool,
}

static POOL: Mutex<Pool> = Mutex::new(Pool {
    ready_pages: Vec::new(),
    released_pages: Vec::new(),
    unused_range: 0..0,
    used_count: 0,
    has_serving_threads: false,
});
static MAINTENANCE_REQUESTED: Condvar = Condvar::new();

thread_local! {
    static IS_SERVING_THREAD: Cell<bool> = const { Cell::new(false) };
}

impl Pool {
    fn needs_refill(&self) -> bool {
        self.has_serving_threads && self.ready_pages.len() < RESERVE_COUNT
    }

    /// Releasing part of a huge page splits it, so some free pages stay resident.
    fn count_excess_pages(&self) -> usize {
        self.ready_pages.len().saturating_sub(RESERVE_COUNT + BATCH_LENGTH + self.used_count / 256)
    }

    fn needs_release(&self) -> bool {
        self.count_excess_pages() >= MIN_RELEASE_COUNT
    }

    fn take_huge_page(&mut self) -> Range<usize> {
        if self.unused_range.len() < HUGE_PAGE_BYTES {
            self.unused_range = map_address_range();
        }
        self.unused_range.start += HUGE_PAGE_BYTES;
        self.unused_range.start - HUGE_PAGE_BYTES..self.unused_range.start
    }
}

/// Lets the calling thread allocate entries without page faults, at moderate rates.
pub fn register_serving_thread() {
    IS_SERVING_THREAD.set(true);
    POOL.lock().has_serving_threads = true;
    request_maintenance();
}

/// The bytes of the slab pages in use, which the global allocator's statistics do not include.
pub fn get_slab_bytes() -> usize {
    POOL.lock().used_count * PAGE_BYTES
}

pub(crate) fn allocate_page() -> NonNull<u8> {
    if PlainAllocation::Pages.is_enabled() {
        // SAFETY: the size is not zero.
        return NonNull::new(unsafe { alloc::alloc(PAGE_LAYOUT) }).expect("memory is available");
    }
    let reserved_count = if IS_SERVING_THREAD.get() { 0 } else { RESERVE_COUNT };
    let mut pool = POOL.lock();
    while pool.ready_pages.len() <= if pool.has_serving_threads { reserved_count } else { 0 } {
        add_ready_pages(&mut pool);
    }
    let page = pool.ready_pages.pop().map(ptr::with_exposed_provenance_mut).and_then(NonNull::new);
    pool.used_count += 1;
    if pool.needs_refill() {
        drop(pool);
        request_maintenance();
    }
    page.expect("ready_pages is not empty")
}

/// # Safety
/// `allocate_page` returned `page`, and it is not used afterwards.
pub(crate) unsafe fn deallocate_page(page: NonNull<u8>) {
    if PlainAllocation::Pages.is_enabled() {
        // SAFETY: `allocate_page` used the global allocator with this layout.
        return unsafe { alloc::dealloc(page.as_ptr(), PAGE_LAYOUT) };
    }
    let mut pool = POOL.lock();
    pool.ready_pages.push(page.addr().get());
    pool.used_count -= 1;
    if pool.needs_release() {
        drop(pool);
        request_maintenance();
    }
}

fn map_address_range() -> Range<usize> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
    // SAFETY: the kernel chooses an unused range.
    let start = unsafe { mmap_anonymous(ptr::null_mut(), MAPPING_BYTES, protection, flags) }
        .unwrap_or_else(|error| panic!("cannot map {MAPPING_BYTES} bytes: {error}"));
    // SAFETY: this advice does not change the contents. It fails without transparent huge pages.
    _ = unsafe { madvise(start, MAPPING_BYTES, Advice::LinuxHugepage) };
    start.expose_provenance().next_multiple_of(HUGE_PAGE_BYTES)..start.addr() + MAPPING_BYTES
}

fn add_ready_pages(pool: &mut MutexGuard<Pool>) {
    let pages = match pool.released_pages.len() {
        0 => pool.take_huge_page().step_by(PAGE_BYTES).rev().collect(),
        count => pool.released_pages.split_off(count.saturating_sub(BATCH_LENGTH)),
    };
    MutexGuard::unlocked(pool, || {
        for &page in &pages {
            for address in (page..page + PAGE_BYTES).step_by(MIN_SYSTEM_PAGE_BYTES) {
                // SAFETY: the page is mapped, and only this thread has it.
                unsafe { ptr::with_exposed_provenance_mut::<u8>(address).write_volatile(0) };
            }
        }
    });
    pool.ready_pages.extend(pages);
}

fn release_excess_pages(pool: &mut MutexGuard<Pool>) {
    let retained_count = pool.ready_pages.len() - pool.count_excess_pages();
    let mut pages = pool.ready_pages.split_off(retained_count);
    MutexGuard::unlocked(pool, || {
        pages.sort_unstable();
        for run in pages.chunk_by(|page, next_page| page + PAGE_BYTES == *next_page) {
            // The kernel would round the range outwards if its pages are larger.
            let system_page_bytes = rustix::param::page_size();
            let start = run[0].next_multiple_of(system_page_bytes);
            let end = (run[0] + run.len() * PAGE_BYTES) / system_page_bytes * system_page_bytes;
            let address = ptr::with_exposed_provenance_mut(start);
            // SAFETY: the range is within free pages that only this thread has.
            _ = unsafe { madvise(address, end.saturating_sub(start), Advice::LinuxDontNeed) };
        }
    });
    pool.released_pages.extend(pages);
}

fn request_maintenance() {
    static START: Once = Once::new();
    // Without the thread, allocation still works, and free pages stay resident.
    START.call_once(|| {
        _ = std::thread::Builder::new().name("page-pool".to_owned()).spawn(maintain_pool)
    });
    MAINTENANCE_REQUESTED.notify_one();
}

fn maintain_pool() {
    let mut pool = POOL.lock();
    loop {
        if pool.needs_refill() {
            add_ready_pages(&mut pool);
        } else if pool.needs_release() {
            // Pages that a burst of writes has freed are often needed again.
            let deadline = Instant::now() + RELEASE_DELAY;
            while pool.needs_release() {
                if MAINTENANCE_REQUESTED.wait_until(&mut pool, deadline).timed_out() {
                    release_excess_pages(&mut pool);
                }
            }
        } else {
            MAINTENANCE_REQUESTED.wait(&mut pool);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releasing_and_reusing_free_pages_preserves_their_neighbours() {
        register_serving_thread();
        let allocate_filled_page = |index: usize| {
            let (page, value) = (allocate_page().cast::<[u8; PAGE_BYTES]>(), index as u8 | 1);
            assert!(page.addr().get().is_multiple_of(PAGE_BYTES));
            // SAFETY: the page has this size, and no other user.
            unsafe { page.write([value; PAGE_BYTES]) };
            (page, value)
        };
        let mut pages: Vec<_> = (0..24 * BATCH_LENGTH).map(allocate_filled_page).collect();
        for (page, _) in pages.extract_if(.., |(_, value)| *value % 7 != 0) {
            // SAFETY: the page is removed from `pages`.
            unsafe { deallocate_page(page.cast()) };
        }
        let deadline = Instant::now() + Duration::from_secs(30);
        while POOL.lock().needs_release() {
            assert!(Instant::now() < deadline, "the excess pages were not released");
            std::thread::sleep(Duration::from_millis(1));
        }
        pages.extend((0..24 * BATCH_LENGTH).map(allocate_filled_page));
        for (page, value) in pages {
            // SAFETY: the page is allocated and initialized.
            assert!(unsafe { page.as_ref() } == &[value; PAGE_BYTES]);
        }
    }
}
