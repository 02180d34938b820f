//! The controls of jemalloc that compact and release its pages.

use std::ptr::null_mut;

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

/// Returns unused pages to the kernel. jemalloc would keep them for up to 10 s.
pub(super) fn purge_unused_pages() {
    // The index 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge";
    // SAFETY: `name` ends with a NUL byte, and the control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
