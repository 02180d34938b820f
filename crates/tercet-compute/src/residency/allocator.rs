//! The controls of jemalloc with which defragmentation compacts its pages.

use tikv_jemalloc_ctl::{Access, Name, epoch, stats};

fn get_arena_control() -> Name<'static, u32> {
    // SAFETY: the control has the type `unsigned`, any thread may use it, and jemalloc validates
    // the arena's index.
    unsafe { Name::new(c"thread.arena".to_bytes_with_nul()) }.expect("the name is valid")
}

pub(super) fn get_thread_arena() -> u32 {
    get_arena_control().read().expect("every thread has an arena")
}

/// Makes the allocations of `action` fill the oldest free blocks of `arena`. A thread's cache would
/// return the blocks that were just freed instead.
pub(super) fn allocate_compactly<R>(arena: u32, action: impl FnOnce() -> R) -> R {
    // SAFETY: the control has the type `bool`, and any thread may use it.
    let cache = unsafe { Name::<bool>::new(c"thread.tcache.enabled".to_bytes_with_nul()) };
    let cache = cache.expect("the name is valid");
    cache.write(false).expect("the cache can be disabled");
    get_arena_control().write(arena).expect("the arena exists");
    let result = action();
    cache.write(true).expect("the cache can be enabled");
    result
}

/// The bytes of the free blocks in partly used pages.
pub(super) fn read_fragmented_bytes() -> u64 {
    let read = || -> tikv_jemalloc_ctl::Result<_> {
        epoch::advance()?;
        Ok(stats::active::read()?.saturating_sub(stats::allocated::read()?))
    };
    read().expect("jemalloc keeps statistics") as u64
}
