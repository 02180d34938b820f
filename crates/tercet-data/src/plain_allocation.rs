//! Lets Valgrind track blocks or pages, by taking each one from the global allocator.
//!
//! Inside the slabs' own mappings it detects neither an overflow nor a use after free. This costs
//! memory and time, so only debug builds have it, for `cargo xtask memcheck`
//! (`journal/memory-checking.md`).

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PlainAllocation {
    /// Checks the users of the slabs.
    Blocks,
    /// Checks the slabs themselves.
    Pages,
}

impl PlainAllocation {
    #[inline]
    pub fn is_enabled(self) -> bool {
        static SELECTION: LazyLock<Option<PlainAllocation>> =
            LazyLock::new(|| match std::env::var("TERCET_PLAIN_ALLOCATION").ok()?.as_str() {
                "blocks" => Some(PlainAllocation::Blocks),
                "pages" => Some(PlainAllocation::Pages),
                value => panic!("TERCET_PLAIN_ALLOCATION is {value:?}, not blocks or pages"),
            });
        cfg!(debug_assertions) && *SELECTION == Some(self)
    }
}

/// `cargo xtask memcheck` requires Valgrind to report each of these. It ignores an unused load.
#[cfg(test)]
mod planted_errors {
    use std::hint::black_box;

    use crate::page_pool::{allocate_page, deallocate_page};
    use crate::thin_bytes::ThinBytes;

    /// A size that the slabs serve.
    const LENGTH: usize = 1100;

    #[test]
    #[ignore = "reads freed memory on purpose"]
    fn read_freed_block() {
        let address = ThinBytes::from_parts(&[], LENGTH).as_ptr();
        let _successor = ThinBytes::from_parts(&[], LENGTH);
        // SAFETY: none; this is the planted error.
        black_box(unsafe { address.read_volatile() });
    }

    #[test]
    #[ignore = "reads freed memory on purpose"]
    fn read_freed_page() {
        let page = allocate_page();
        // SAFETY: none for the read, which is the planted error.
        unsafe {
            deallocate_page(page);
            black_box(page.read_volatile());
        }
    }
}
