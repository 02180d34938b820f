//! Lists.

mod chunked;
mod packed;
mod view;

use std::ops::Range;

pub(crate) use chunked::ChunkedList;
pub(crate) use packed::PackedList;
pub use view::ListView;

use super::LargeValue;
use crate::entry::{Entry, Payload};
use tercet_buffer::Buffer;

/// Each removal renumbers the chunks up to the nearer end, so more removals renumber all chunks once.
pub(crate) const MAX_SINGLE_REMOVAL_COUNT: usize = 128;

/// One end of a list. `Front` is Redis's left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Front,
    Back,
}

impl End {
    /// The indexes of the `count` elements at this end of a list of `length` elements.
    pub(crate) fn get_range(self, count: usize, length: usize) -> Range<usize> {
        match self {
            Self::Front => 0..count,
            Self::Back => length - count..length,
        }
    }
}

pub(crate) fn get_length(entry: &Entry) -> usize {
    ListView::new(entry, &[]).len()
}

pub(crate) fn insert(entry: &mut Entry, index: usize, element: &[u8]) {
    if let Some(LargeValue::List(list)) = entry.as_large_mut() {
        return list.insert(index, element);
    }
    let packed = PackedList::new(entry.bytes());
    if packed.has_capacity_for(element) {
        return packed::splice(entry, index..index, Some(element));
    }
    let mut list = ChunkedList::default();
    packed.iter().for_each(|element| list.insert(list.len(), element));
    list.insert(index, element);
    entry.set_large(LargeValue::List(list));
}

pub(crate) fn push(entry: &mut Entry, end: End, element: &[u8]) {
    insert(entry, end.get_range(0, get_length(entry)).start, element);
}

pub(crate) fn remove_range(entry: &mut Entry, range: Range<usize>) {
    match entry.as_large_mut() {
        Some(LargeValue::List(list)) => list.remove_range(range),
        _ => packed::splice(entry, range, None),
    }
}

/// `indexes` are in descending order.
pub(crate) fn remove_indexes(entry: &mut Entry, indexes: &[u64]) {
    let indexes = indexes.iter().map(|&index| index as usize);
    match entry.as_large_mut() {
        Some(LargeValue::List(list)) if indexes.len() > MAX_SINGLE_REMOVAL_COUNT => {
            list.remove_indexes(indexes)
        }
        _ => indexes.for_each(|index| remove_range(entry, index..index + 1)),
    }
}

pub(crate) fn set_element(entry: &mut Entry, index: usize, element: &[u8]) {
    if let Some(LargeValue::List(list)) = entry.as_large_mut()
        && list.try_replace(index, element)
    {
        return;
    }
    remove_range(entry, index..index + 1);
    insert(entry, index, element);
}

/// The indexes of the `max_count` occurrences of `element` that are nearest to `from`.
pub(crate) fn find_matches(entry: &Entry, element: &[u8], max_count: usize, from: End) -> Vec<u64> {
    let (mut unsearched, mut indexes) = (0..get_length(entry), Vec::new());
    while !unsearched.is_empty() && indexes.len() < max_count {
        let next_index = if from == End::Front { unsearched.start } else { unsearched.end - 1 };
        let (chunk, start) = match entry.payload() {
            Payload::Large(LargeValue::List(list)) => list.find_chunk(next_index),
            _ => (PackedList::new(entry.bytes()), 0),
        };
        let matches = (0..chunk.len()).filter(|&index| chunk.get(index) == element);
        let matches = matches.map(|index| (start + index) as u64);
        let remaining_count = max_count - indexes.len();
        if from == End::Front {
            indexes.extend(matches.take(remaining_count));
            unsearched.start += chunk.len();
        } else {
            indexes.extend(matches.rev().take(remaining_count));
            unsearched.end = start;
        }
    }
    indexes
}

/// Removes the `max_count` occurrences of `element` that are nearest to `from`, and returns
/// how many there were.
pub(crate) fn remove_matches(
    entry: &mut Entry,
    element: &[u8],
    max_count: usize,
    from: End,
) -> usize {
    match entry.as_large_mut() {
        Some(LargeValue::List(list)) => list.remove_matches(element, max_count, from),
        _ => remove_packed_matches(entry, element, max_count, from),
    }
}

fn remove_packed_matches(
    buffer: &mut impl Buffer,
    element: &[u8],
    max_count: usize,
    from: End,
) -> usize {
    let mut unsearched = 0..PackedList::new(buffer.bytes()).len();
    for removed_count in 0..max_count {
        let list = PackedList::new(buffer.bytes());
        let is_match = |index: &usize| list.get(*index) == element;
        let index = match from {
            End::Front => {
                unsearched.find(is_match).inspect(|&index| unsearched = index..list.len() - 1)
            }
            End::Back => unsearched.rfind(is_match),
        };
        let Some(index) = index else { return removed_count };
        packed::splice(buffer, index..index + 1, None);
    }
    max_count
}
