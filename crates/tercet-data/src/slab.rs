//! Fine size classes for blocks of 129 B to 2 KiB, which hold most of a node's data.
//!
//! jemalloc's classes are up to 25% apart at these sizes. This module divides pages of 16 KiB into
//! equal blocks, with one class for each block count, and returns each page as soon as it is
//! empty. `journal/data-memory.md` has the measurements.

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::iter::{from_fn, successors};
use std::ptr::NonNull;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_prefetch::prefetch_bytes_for_write;

use crate::page_pool::{PAGE_BYTES, allocate_page, deallocate_page};
use crate::plain_allocation::PlainAllocation;

const ALIGNMENT: usize = 16;
const MIN_SLAB_BYTES: usize = 129;
const MAX_SLAB_BYTES: usize = 2032;
/// Larger blocks are mostly tree leaves. They change size, and would fragment both allocators.
const MAX_BYPASS_BYTES: usize = 1024;
const CLASS_COUNT: usize = MAX_SLAB_BYTES / ALIGNMENT + 1;
const PAGE_HEADER_BYTES: usize = size_of::<PageHeader>().next_multiple_of(ALIGNMENT);
/// Blocks move between a thread's cache and the shared pages in batches of this size.
const BATCH_LENGTH: usize = 15;
/// A page with this many free bytes is worth emptying.
const SPARSE_PAGE_FREE_BYTES: usize = PAGE_BYTES / 16;

#[derive(Clone, Copy)]
struct SizeClass {
    block_bytes: u16,
}

/// For each multiple of `ALIGNMENT`, the largest block size that has as many blocks per page.
/// `block_bytes` is 0 where the global allocator has a smaller class, up to `MAX_BYPASS_BYTES`.
static SIZE_CLASSES: [SizeClass; CLASS_COUNT] = {
    let mut classes = [SizeClass { block_bytes: 0 }; CLASS_COUNT];
    let mut index = MIN_SLAB_BYTES.div_ceil(ALIGNMENT);
    while index < CLASS_COUNT {
        let block_count = (PAGE_BYTES - PAGE_HEADER_BYTES) / (index * ALIGNMENT);
        assert!(block_count < u128::BITS as usize);
        let block_bytes = (PAGE_BYTES - PAGE_HEADER_BYTES) / block_count / ALIGNMENT * ALIGNMENT;
        let global_bytes = tercet_buffer::round_to_size_class(index * ALIGNMENT);
        if block_bytes <= global_bytes || global_bytes > MAX_BYPASS_BYTES {
            classes[index].block_bytes = block_bytes as u16;
        }
        index += 1;
    }
    classes
};

/// The start of a page. It is accessed only under the lock of the page's class.
#[repr(C, packed(4))]
struct PageHeader {
    /// Bit `i` is set if block `i` is neither in use nor in a thread's cache.
    free_blocks: u128,
    /// The page's index in `OpenPages`, if it has a free block.
    open_index: u32,
}

/// The pages of one class that have a free block.
#[repr(align(32))]
struct OpenPages {
    headers: Vec<NonNull<PageHeader>>,
    free_block_count: usize,
}

// SAFETY: the pages are heap memory with no tie to a thread.
unsafe impl Send for OpenPages {}

static OPEN_PAGES: [Mutex<OpenPages>; CLASS_COUNT] =
    [const { Mutex::new(OpenPages { headers: Vec::new(), free_block_count: 0 }) }; CLASS_COUNT];

/// A 16-aligned allocation.
type Block = NonNull<u8>;
/// A hint that can be read without the lock. A stale value costs a lock or a new page.
static HAS_OPEN_PAGES: [AtomicBool; CLASS_COUNT] = [const { AtomicBool::new(false) }; CLASS_COUNT];

type Blocks = SmallVec<[Block; 2 * BATCH_LENGTH]>;

fn get_page_offset(block: &Block) -> usize {
    block.addr().get() % PAGE_BYTES
}

impl SizeClass {
    #[inline]
    fn find(size: usize) -> Option<Self> {
        (MIN_SLAB_BYTES..=MAX_SLAB_BYTES)
            .contains(&size)
            .then(|| SIZE_CLASSES[size.div_ceil(ALIGNMENT)])
            .filter(|class| class.block_bytes != 0)
    }

    /// The class whose pages hold a block of `size`, if the global allocator does not.
    #[inline]
    fn find_allocator(size: usize) -> Option<Self> {
        Self::find(size).filter(|_| !PlainAllocation::Blocks.is_enabled())
    }

    #[inline]
    fn index(self) -> usize {
        usize::from(self.block_bytes) / ALIGNMENT
    }

    fn all_blocks_mask(self) -> u128 {
        (1 << ((PAGE_BYTES - PAGE_HEADER_BYTES) / usize::from(self.block_bytes))) - 1
    }

    /// Returns the first block of a new page, all of whose blocks belong to the caller.
    fn start_page() -> Block {
        let page = allocate_page();
        // SAFETY: the new page is aligned, and larger than a header and a block.
        unsafe {
            page.cast().write(PageHeader { free_blocks: 0, open_index: 0 });
            page.add(PAGE_HEADER_BYTES)
        }
    }

    /// The block that follows `block` in its page.
    fn get_next_block(self, block: &Block) -> Option<Block> {
        let block_bytes = usize::from(self.block_bytes);
        // SAFETY: the next block ends inside the page.
        (get_page_offset(block) + 2 * block_bytes <= PAGE_BYTES)
            .then(|| unsafe { block.add(block_bytes) })
    }

    /// Adds from 1 to `BATCH_LENGTH` free blocks to the empty `cache.blocks`.
    ///
    /// A growing heap does not take the class's lock, with which a preempted loader thread would
    /// block the event loops.
    #[cold]
    fn refill_cache(self, cache: &mut ClassCache) {
        if cache.unused_block.is_none() && HAS_OPEN_PAGES[self.index()].load(Relaxed) {
            self.take_blocks(&mut cache.blocks);
        }
        if cache.blocks.is_empty() {
            let first = cache.unused_block.take().unwrap_or_else(Self::start_page);
            let mut blocks = successors(Some(first), |block| self.get_next_block(block));
            cache.blocks.extend(blocks.by_ref().take(BATCH_LENGTH));
            cache.unused_block = blocks.next();
        }
        cache.blocks.iter().for_each(|block| prefetch_bytes_for_write(block.as_ptr(), 1));
    }

    /// # Safety
    /// `cache` is of this class.
    unsafe fn release_cache(self, cache: ClassCache) {
        let unused_blocks = successors(cache.unused_block, |block| self.get_next_block(block));
        let blocks: Vec<_> = unused_blocks.chain(cache.blocks).collect();
        // SAFETY: cached blocks are unused, and the cache is consumed.
        unsafe { self.return_blocks(&blocks) };
    }

    /// Moves free blocks of the open pages to `blocks`, until it has `BATCH_LENGTH`.
    fn take_blocks(self, blocks: &mut Blocks) {
        let mut pages = OPEN_PAGES[self.index()].lock();
        for page in pages.headers.iter().rev().take(BATCH_LENGTH) {
            prefetch_bytes_for_write(page.as_ptr().cast(), 1);
        }
        blocks.extend(from_fn(|| self.take_block(&mut pages)).take(BATCH_LENGTH));
        self.publish_open_pages(&pages);
    }

    /// Takes a block of the last open page.
    fn take_block(self, pages: &mut OpenPages) -> Option<Block> {
        let mut page = *pages.headers.last()?;
        // SAFETY: listed pages are allocated, and the lock is held.
        let header = unsafe { page.as_mut() };
        let block_index = { header.free_blocks }.trailing_zeros() as u16;
        header.free_blocks &= header.free_blocks - 1;
        if header.free_blocks == 0 {
            pages.headers.pop();
        }
        pages.free_block_count -= 1;
        let page_offset = PAGE_HEADER_BYTES as u16 + block_index * self.block_bytes;
        // SAFETY: `free_blocks` has bits only for blocks inside the page.
        Some(unsafe { page.cast::<u8>().add(page_offset.into()) })
    }

    /// Writes only on a change, because the flags of all classes share two cache lines.
    fn publish_open_pages(self, pages: &OpenPages) {
        let has_open_pages = !pages.headers.is_empty();
        if HAS_OPEN_PAGES[self.index()].load(Relaxed) != has_open_pages {
            HAS_OPEN_PAGES[self.index()].store(has_open_pages, Relaxed);
        }
    }

    /// # Safety
    /// The blocks are of this class and in use, and they are not used afterwards.
    #[cold]
    unsafe fn return_blocks(self, blocks: &[Block]) {
        // SAFETY: a page is aligned to its size.
        let get_page = |block: &Block| unsafe { block.sub(get_page_offset(block)) };
        blocks.iter().for_each(|block| prefetch_bytes_for_write(get_page(block).as_ptr(), 1));
        let mut empty_pages = SmallVec::<[_; BATCH_LENGTH]>::new();
        let mut pages = OPEN_PAGES[self.index()].lock();
        pages.free_block_count += blocks.len();
        for block in blocks {
            let mut page = get_page(block).cast::<PageHeader>();
            let block_bit =
                1 << ((get_page_offset(block) - PAGE_HEADER_BYTES) as u16 / self.block_bytes);
            // SAFETY: a page stays allocated until all its blocks are returned, and the lock is
            // held. A page is listed exactly if it has a free block, and has several blocks.
            unsafe {
                page.as_mut().free_blocks |= block_bit;
                let free_blocks = page.as_ref().free_blocks;
                if free_blocks == block_bit {
                    pages.add(page);
                } else if free_blocks == self.all_blocks_mask() {
                    pages.remove(page);
                    pages.free_block_count -= free_blocks.count_ones() as usize;
                    empty_pages.push(page);
                }
            }
        }
        self.publish_open_pages(&pages);
        drop(pages);
        for page in empty_pages {
            // SAFETY: no block or list refers to the page.
            unsafe { deallocate_page(page.cast()) };
        }
    }
}

impl OpenPages {
    /// # Safety
    /// `page` is an allocated page of this class and is not in the list.
    unsafe fn add(&mut self, mut page: NonNull<PageHeader>) {
        // SAFETY: `&mut self` implies that the class's lock is held.
        unsafe { page.as_mut().open_index = self.headers.len() as u32 };
        self.headers.push(page);
    }

    /// # Safety
    /// `page` is in the list.
    unsafe fn remove(&mut self, page: NonNull<PageHeader>) {
        // SAFETY: listed pages are allocated, and `&mut self` implies that the lock is held.
        unsafe {
            let open_index = page.as_ref().open_index;
            self.headers.swap_remove(open_index as usize);
            if let Some(moved) = self.headers.get_mut(open_index as usize) {
                moved.as_mut().open_index = open_index;
            }
        }
    }
}

/// One thread's free blocks of one class.
#[derive(Default)]
struct ClassCache {
    blocks: Blocks,
    /// This block and the rest of its page have never been used.
    unused_block: Option<Block>,
}

/// Indexed by class.
struct ThreadCache(Vec<ClassCache>);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class, cache) in SIZE_CLASSES.iter().zip(self.0.drain(..)) {
            // SAFETY: a class's index maps back to that class.
            unsafe { class.release_cache(cache) };
        }
    }
}

thread_local! {
    static CACHE: RefCell<ThreadCache> = RefCell::new(ThreadCache((0..CLASS_COUNT).map(|_| ClassCache::default()).collect()));
}

fn get_layout(size: usize) -> Layout {
    Layout::from_size_align(size, ALIGNMENT).expect("size is less than isize::MAX")
}

#[inline]
fn allocate_globally(size: usize) -> NonNull<u8> {
    assert!(size > 0, "size is zero");
    // SAFETY: the size is not zero.
    NonNull::new(unsafe { alloc::alloc(get_layout(size)) })
        .unwrap_or_else(|| alloc::handle_alloc_error(get_layout(size)))
}

/// Whether a block of `size` is in this module's pages.
pub(crate) fn is_slab_size(size: usize) -> bool {
    SizeClass::find_allocator(size).is_some()
}

/// The usable size of the block that `allocate(size)` returns.
#[inline]
pub(crate) fn get_block_size(size: usize) -> usize {
    SizeClass::find(size)
        .map_or_else(|| tercet_buffer::round_to_size_class(size), |class| class.block_bytes.into())
}

/// Allocates uninitialized memory. `size` must not be zero.
#[inline]
pub(crate) fn allocate(size: usize) -> Block {
    let Some(class) = SizeClass::find_allocator(size) else {
        return allocate_globally(get_block_size(size));
    };
    let take_block = |cache: &mut ClassCache| {
        if cache.blocks.is_empty() {
            class.refill_cache(cache);
        }
        let block = cache.blocks.pop().expect("refill_cache adds a block");
        // A free block has left the cache, and the caller's next lock would wait for its stores.
        if let Some(next_block) = cache.blocks.last() {
            prefetch_bytes_for_write(next_block.as_ptr(), class.block_bytes.into());
        }
        block
    };
    CACHE.try_with(|cache| take_block(&mut cache.borrow_mut().0[class.index()])).unwrap_or_else(
        |_| {
            // The thread's cache is gone while it runs its destructors.
            let mut cache = ClassCache::default();
            let block = take_block(&mut cache);
            // SAFETY: only this class filled the cache.
            unsafe { class.release_cache(cache) };
            block
        },
    )
}

/// # Safety
/// `allocate` returned `block` for a size with the same block size, and it is not used afterwards.
#[inline]
pub(crate) unsafe fn deallocate(block: Block, size: usize) {
    let Some(class) = SizeClass::find_allocator(size) else {
        // SAFETY: `allocate` used the global allocator with this layout.
        return unsafe { alloc::dealloc(block.as_ptr(), get_layout(get_block_size(size))) };
    };
    let result = CACHE.try_with(|cache| {
        let blocks = &mut cache.borrow_mut().0[class.index()].blocks;
        if blocks.len() == blocks.inline_size() {
            // SAFETY: cached blocks are unused and of this class, and are removed next.
            unsafe { class.return_blocks(&blocks[..BATCH_LENGTH]) };
            blocks.drain(..BATCH_LENGTH);
        }
        blocks.push(block);
    });
    if result.is_err() {
        // SAFETY: the caller gives up the block, which is of this class.
        unsafe { class.return_blocks(&[block]) };
    }
}

/// If the page of `block` is sparse, moves its contents to the page that is being filled, and
/// returns the new block. Doing so for all blocks leaves the sparse pages full or empty.
///
/// # Safety
/// As for [`deallocate`], except that `block` stays valid if the result is `None`.
pub(crate) unsafe fn relocate(block: Block, size: usize) -> Option<Block> {
    let class = SizeClass::find_allocator(size)?;
    let block_bytes = usize::from(class.block_bytes);
    let mut pages = OPEN_PAGES[class.index()].lock();
    // SAFETY: a page is aligned to its size.
    let page = unsafe { block.sub(get_page_offset(&block)) }.cast::<PageHeader>();
    // SAFETY: `block` keeps its page allocated, and the lock is held.
    let free_count = unsafe { page.as_ref().free_blocks }.count_ones() as usize;
    if free_count * block_bytes < SPARSE_PAGE_FREE_BYTES || pages.headers.last() == Some(&page) {
        return None;
    }
    let target = class.take_block(&mut pages)?;
    drop(pages);
    // SAFETY: the blocks are distinct and of this class, and the caller gives up `block`.
    unsafe {
        target.copy_from_nonoverlapping(block, block_bytes);
        class.return_blocks(&[block]);
    }
    Some(target)
}

/// The bytes of the free blocks in partly used pages, which only their own class can use.
pub fn get_fragmented_bytes() -> usize {
    let classes = OPEN_PAGES.iter().enumerate();
    let open_classes = classes.filter(|&(index, _)| HAS_OPEN_PAGES[index].load(Relaxed));
    open_classes.map(|(index, pages)| pages.lock().free_block_count * index * ALIGNMENT).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_do_not_overlap_when_threads_exit_with_partly_used_pages() {
        const SIZE: usize = 1100;
        let mut live_blocks = Vec::new();
        for value in 0..40u8 {
            let allocate_filled_block = move |_| {
                let block = allocate(SIZE);
                assert!(get_page_offset(&block) + SIZE <= PAGE_BYTES);
                // SAFETY: the block has this size, and no other user.
                unsafe { block.write_bytes(value, SIZE) };
                (block.expose_provenance(), value)
            };
            let thread =
                std::thread::spawn(move || Vec::from_iter((0..value).map(allocate_filled_block)));
            live_blocks.extend(thread.join().unwrap());
        }
        for (address, value) in live_blocks {
            let block = Block::with_exposed_provenance(address);
            // SAFETY: the block is initialized, and is not used afterwards.
            unsafe {
                assert!(block.cast::<[u8; SIZE]>().read() == [value; SIZE]);
                deallocate(block, SIZE);
            }
        }
    }

    #[test]
    fn block_sizes_are_tight_and_identify_their_class() {
        for size in 1..3000 {
            let block_size = get_block_size(size);
            let is_in_slab = |size| SizeClass::find(size).is_some();
            assert_eq!(
                (get_block_size(block_size), is_in_slab(block_size)),
                (block_size, is_in_slab(size))
            );
            assert!(
                block_size >= size && (size > 1024 || block_size < size + 16 + size / 16),
                "size {size}"
            );
        }
    }
}
