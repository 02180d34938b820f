//! Sorted sets.

mod arena;
mod branch;
pub(crate) mod bulk;
mod member_index;
mod packed;
mod tree;
mod view;

use std::cmp::Ordering;

pub(crate) use packed::PackedSortedSet;
pub(crate) use tree::Tree;
pub(crate) use view::ScoreUndo;
pub use view::SortedSetView;

use super::{LargeValue, MAX_PACKED_BYTES, MAX_PACKED_COUNT};
use crate::entry::Entry;
use crate::memory::Buffer;

/// A member and its score, which is never NaN.
type Element<'a> = (&'a [u8], f64);

#[inline]
fn compare_elements(left: Element<'_>, right: Element<'_>) -> Ordering {
    left.1.partial_cmp(&right.1).expect("score is not NaN").then_with(|| left.0.cmp(right.0))
}

/// The first index in `0..count` for which `predicate` is false, or `count`.
#[inline]
fn find_partition_point(count: usize, mut predicate: impl FnMut(usize) -> bool) -> usize {
    let (mut start, mut length) = (0, count);
    while length > 1 {
        let half = length / 2;
        start = std::hint::select_unpredictable(predicate(start + half), start + half, start);
        length -= half;
    }
    start + usize::from(count > 0 && predicate(start))
}

/// Converts the value to the large encoding if it is packed.
pub(crate) fn convert_to_large(entry: &mut Entry, key_hash: u64) -> &mut Tree {
    if !entry.is_large() {
        let mut tree = Tree::new(key_hash);
        PackedSortedSet::new(entry.bytes())
            .iter()
            .for_each(|(member, score)| tree.insert(member, score));
        entry.set_large(LargeValue::SortedSet(tree));
    }
    match entry.as_large_mut() {
        Some(LargeValue::SortedSet(tree)) => tree,
        _ => unreachable!("value is not a sorted set"),
    }
}

pub(crate) fn insert(entry: &mut Entry, key_hash: u64, member: &[u8], score: f64) {
    if !entry.is_large() {
        remove(entry, member);
        if PackedSortedSet::new(entry.bytes()).len() < MAX_PACKED_COUNT
            && entry.bytes().len() + packed::ELEMENT_OVERHEAD + member.len() <= MAX_PACKED_BYTES
        {
            return packed::insert(entry, member, score);
        }
    }
    convert_to_large(entry, key_hash).insert(member, score);
}

pub(crate) fn remove(entry: &mut Entry, member: &[u8]) {
    if let Some(LargeValue::SortedSet(tree)) = entry.as_large_mut() {
        tree.remove(member);
    } else if let Some(index) = PackedSortedSet::new(entry.bytes()).find(member) {
        packed::remove(entry, index);
    }
}
