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
use tercet_buffer::Buffer;

/// A member and its score, which is never NaN.
type Element<'a> = (&'a [u8], f64);

#[inline]
fn compare_elements(left: Element<'_>, right: Element<'_>) -> Ordering {
    left.1.partial_cmp(&right.1).expect("score is not NaN").then_with(|| left.0.cmp(right.0))
}

/// Has no branch that depends on the order of unequal scores.
#[inline]
fn is_before(left: Element<'_>, right: Element<'_>) -> bool {
    if left.1 == right.1 { left.0 < right.0 } else { left.1 < right.1 }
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

/// Writes `elements` to an empty set in one step. Returns false, and changes nothing, if they exceed
/// the packed limits, a score is NaN or a member may be repeated.
pub(crate) fn fill_packed(entry: &mut Entry, elements: &[(impl AsRef<[u8]>, f64)]) -> bool {
    let elements = elements.iter().map(|(member, score)| (member.as_ref(), *score));
    let sizes = elements.clone().map(|(member, _)| packed::ELEMENT_OVERHEAD + member.len());
    if elements.len() > MAX_PACKED_COUNT
        || sizes.sum::<usize>() >= MAX_PACKED_BYTES
        || elements.clone().any(|(_, score)| score.is_nan())
    {
        return false;
    }
    let mut hashes: Vec<_> =
        elements.clone().map(|(member, _)| xxhash_rust::xxh3::xxh3_64(member)).collect();
    hashes.sort_unstable();
    if hashes.windows(2).any(|pair| pair[0] == pair[1]) {
        return false;
    }
    let mut elements: Vec<_> = elements.collect();
    elements.sort_unstable_by(|&left, &right| compare_elements(left, right));
    let bytes = packed::build(elements.iter().copied());
    entry.set_length(bytes.len());
    entry.bytes_mut().copy_from_slice(&bytes);
    true
}

pub(crate) fn remove(entry: &mut Entry, member: &[u8]) {
    if let Some(LargeValue::SortedSet(tree)) = entry.as_large_mut() {
        tree.remove(member);
    } else if let Some(index) = PackedSortedSet::new(entry.bytes()).find(member) {
        packed::remove(entry, index);
    }
}
