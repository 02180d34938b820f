//! The global allocator, and its settings for a role.

use tikv_jemalloc_ctl::background_thread;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc has a separate arena for blocks from this size on.
const MIN_LARGE_BLOCK_BYTES: usize = 8 << 20;

/// With background threads, jemalloc keeps such blocks for 10 s after they are freed. The copies that
/// flushes, compactions and reads make of large values would then add up.
pub fn release_large_blocks_at_once() {
    // The first such block creates the arena, which purges eagerly if there are no such threads then.
    background_thread::write(false).expect("the threads can be stopped");
    drop(std::hint::black_box(Vec::<u8>::with_capacity(MIN_LARGE_BLOCK_BYTES)));
    background_thread::write(true).expect("the threads can be started");
}
