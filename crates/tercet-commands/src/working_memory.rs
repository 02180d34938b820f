//! Bounds the memory that a command allocates beyond its request and its reply, so that the node can
//! reserve it first. The factors are from measurements (journal/memory-plan.md).

use std::collections::HashSet;

use tercet_data::{KeySize, MAX_STRING_BYTES, SlotTable, ValueView};

use crate::cost::Extent;
use crate::handlers::sort::count_sort_candidates;
use crate::{CommandSpec, KeyFlags};

/// A command may take this much without a reservation. With more [`crate::Context::spare_bytes`], it does
/// not execute on an event loop.
pub const UNRESERVED_BYTES: usize = 2 << 20;

/// A stored result exists as a list of elements, as the value, as effects in a growing buffer, and as
/// the record.
pub(crate) const STORED_COPY_COUNT: usize = 5;
/// Pending effects are in a buffer that grows by doubling, and are then copied into the record.
pub const EFFECT_COPY_COUNT: usize = 3;
const RETURNED_COPY_COUNT: usize = 2;
/// For the reference to an element in a list or a hash table.
pub(crate) const ELEMENT_OVERHEAD_BYTES: usize = 40;
/// For the view and the weight of each source of a union, intersection or difference.
const SOURCE_OVERHEAD_BYTES: usize = 128;

/// The spare memory for the attempt that follows [`crate::Outcome::NeedsMemory`]. Large amounts grow in
/// smaller steps, so that a command which fits is seldom refused.
pub fn increase_spare_bytes(spare_bytes: usize) -> usize {
    const MAX_DOUBLED_BYTES: usize = 32 << 20;
    spare_bytes + if spare_bytes <= MAX_DOUBLED_BYTES { spare_bytes } else { spare_bytes / 2 }
}

impl CommandSpec {
    /// Excludes what the command takes from [`crate::Context::spare_bytes`]. The result is small unless
    /// [`Self::estimate_cost`] is large.
    pub fn estimate_working_bytes(
        &self,
        table: &SlotTable,
        now_ms: u64,
        arguments: &[&[u8]],
    ) -> usize {
        let has_sources = matches!(self.group, "set" | "sorted-set") && !self.has_single_key;
        let source_bytes = if has_sources { arguments.len() * SOURCE_OVERHEAD_BYTES } else { 0 };
        source_bytes
            .saturating_add(self.estimate_result_bytes(table, now_ms, arguments))
            .saturating_add(self.estimate_change_bytes(table, now_ms, arguments))
    }

    fn estimate_result_bytes(&self, table: &SlotTable, now_ms: u64, arguments: &[&[u8]]) -> usize {
        let copy_count = if self.is_write() { STORED_COPY_COUNT } else { RETURNED_COPY_COUNT };
        let name_bytes = if self.is_write() { self.count_repeated_bytes(arguments) } else { 0 };
        // The effect of each stored member repeats the destination.
        let charge_names = |size: KeySize| match size.value {
            ValueView::Hash(_) | ValueView::Set(_) | ValueView::SortedSet(_) => {
                size.element_count * name_bytes * EFFECT_COPY_COUNT
            }
            _ => 0,
        };
        let charge_key = |size: KeySize| {
            size.memory_bytes * copy_count
                + size.element_count * ELEMENT_OVERHEAD_BYTES
                + charge_names(size)
        };
        let keys = self.get_keys_with_flags(arguments);
        // A repeated source adds nothing to the result.
        let mut seen_keys = HashSet::new();
        let sources =
            keys.filter(|&(key, flags)| flags.contains(KeyFlags::ACCESS) && seen_keys.insert(key));
        let mut sizes = sources.map(|(key, _)| table.measure_key(key, now_ms));
        // These costs count the bytes that are copied, and more than the overhead for each element.
        let estimate_cost = || self.estimate_cost(table, now_ms, arguments);
        match (self.extent, self.name) {
            (Extent::Intersection, "sintercard" | "zintercard") => 0,
            (Extent::Intersection, _) => {
                let smallest = sizes.min_by_key(|size| size.map(|size| size.element_count));
                smallest.flatten().map_or(0, charge_key)
            }
            (Extent::Difference, _) => sizes.next().flatten().map_or(0, charge_key),
            (Extent::Sort, _) => table.measure_key(arguments[1], now_ms).map_or(0, |size| {
                let element_count = size.element_count.min(count_sort_candidates(arguments));
                let memory_bytes = size.memory_bytes.min(element_count * size.element_bytes);
                charge_key(KeySize { element_count, memory_bytes, ..size })
            }),
            (Extent::StringGrowth, _) => estimate_cost(),
            // LCS refuses a larger table.
            (Extent::Product, _) => estimate_cost().min(MAX_STRING_BYTES),
            (Extent::Payload, _) => arguments[3].len() * STORED_COPY_COUNT,
            (Extent::Json(extent), _) => {
                let sizes =
                    self.get_keys(arguments).filter_map(|key| table.measure_key(key, now_ms));
                let largest_bytes = sizes.map(|size| size.memory_bytes).max();
                extent.estimate_working_bytes(largest_bytes.unwrap_or(0), arguments)
            }
            (_, "zrangestore" | "srandmember" | "zrandmember" | "hrandfield") => {
                let total_bytes = sizes.flatten().map(charge_key).sum::<usize>();
                total_bytes.min(estimate_cost().saturating_mul(copy_count))
            }
            // Whole values are encoded without a list of their elements.
            (_, "copy" | "rename" | "renamenx" | "bitop") => sizes
                .flatten()
                .map(|size| size.memory_bytes * (STORED_COPY_COUNT - 1) + charge_names(size))
                .sum(),
            (_, name) if builds_result(name) => sizes.flatten().map(charge_key).sum(),
            _ => 0,
        }
    }
}

fn builds_result(name: &str) -> bool {
    name == "dump"
        || ["sunion", "zunion", "georadius", "geosearch"].iter().any(|stem| name.starts_with(stem))
}
