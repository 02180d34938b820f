//! Bounds the results that SORT and the operations on several sets build before they use them.

use crate::{CommandError, CommandResult, CommandSpec, Context};

/// The vectors and hash tables that refer to one element, with their spare capacity.
const SORTED_ELEMENT_BYTES: usize = 96;
const UNSORTED_ELEMENT_BYTES: usize = 48;

impl CommandSpec {
    /// Whether the command observes [`Context::max_intermediate_bytes`]. It needs at most twice its cost.
    #[rustfmt::skip]
    pub fn has_intermediate_result(&self) -> bool {
        matches!(
            self.name.trim_end_matches("store"),
            "sort" | "sort_ro" | "sdiff" | "sinter" | "sunion" | "zdiff" | "zinter" | "zunion"
        )
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ElementLimit(usize);

impl ElementLimit {
    pub fn for_sorted_result(context: &Context) -> Self {
        Self(context.max_intermediate_bytes / SORTED_ELEMENT_BYTES)
    }

    pub fn for_unsorted_result(context: &Context) -> Self {
        Self(context.max_intermediate_bytes / UNSORTED_ELEMENT_BYTES)
    }

    pub fn check_count(self, element_count: usize) -> CommandResult {
        if element_count <= self.0 {
            return Ok(());
        }
        let message = format!(
            "the intermediate result exceeds {} elements; raise --max-memory or --max-client-memory",
            self.0
        );
        Err(CommandError::Internal(message.into()))
    }

    pub fn collect_elements<T>(self, elements: impl Iterator<Item = T>) -> CommandResult<Vec<T>> {
        let elements = Vec::from_iter(elements.take(self.0 + 1));
        self.check_count(elements.len()).map(|()| elements)
    }
}
