//! The packed list: `elements | start offsets: [u16 LE] | count: u8`.
//!
//! The last element ends where the offsets begin, so a list of one element can have any size.

use std::ops::Range;

use crate::value::{MAX_PACKED_BYTES, MAX_PACKED_COUNT};
use tercet_buffer::Buffer;

const OFFSET_BYTES: usize = size_of::<u16>();

#[derive(Clone, Copy, Default)]
pub(crate) struct PackedList<'a> {
    elements: &'a [u8],
    offsets: &'a [[u8; OFFSET_BYTES]],
}

impl<'a> PackedList<'a> {
    #[inline]
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&count, rest) = bytes.split_last()?;
        let (elements, offsets) =
            rest.split_at(rest.len().checked_sub(usize::from(count) * OFFSET_BYTES)?);
        Some(Self { elements, offsets: offsets.as_chunks().0 })
    }

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self::parse(bytes).expect("packed list is valid")
    }

    pub fn is_valid(bytes: &'a [u8]) -> bool {
        Self::parse(bytes).is_some_and(|list| {
            list.len() <= MAX_PACKED_COUNT
                && list.get_offset(0) == 0
                && (0..=list.len()).map(|index| list.get_offset(index)).is_sorted()
        })
    }

    #[inline]
    pub fn len(self) -> usize {
        self.offsets.len()
    }

    #[inline]
    fn get_offset(self, index: usize) -> usize {
        self.offsets
            .get(index)
            .map_or(self.elements.len(), |&bytes| u16::from_le_bytes(bytes).into())
    }

    #[inline]
    pub fn get(self, index: usize) -> &'a [u8] {
        &self.elements[self.get_offset(index)..self.get_offset(index + 1)]
    }

    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        (0..self.len()).map(move |index| self.get(index))
    }

    /// Whether inserting `element` stays within the packed limits.
    pub fn has_capacity_for(self, element: &[u8]) -> bool {
        self.len() < MAX_PACKED_COUNT
            && self.elements.len() + element.len() + (self.len() + 1) * OFFSET_BYTES
                < MAX_PACKED_BYTES
    }
}

/// Replaces the elements in `range` with `element`, if any.
pub(super) fn splice(buffer: &mut impl Buffer, range: Range<usize>, element: Option<&[u8]>) {
    let list = PackedList::new(buffer.bytes());
    let (start, end) = (list.get_offset(range.start), list.get_offset(range.end));
    let inserted = element.unwrap_or_default();

    let mut offsets = [[0; OFFSET_BYTES]; MAX_PACKED_COUNT + 1];
    offsets[..range.start].copy_from_slice(&list.offsets[..range.start]);
    offsets[range.start] = (start as u16).to_le_bytes();
    let suffix_index = range.start + usize::from(element.is_some());
    let shift = (start + inserted.len()).wrapping_sub(end) as u16;
    for (target, &offset) in offsets[suffix_index..].iter_mut().zip(&list.offsets[range.end..]) {
        *target = u16::from_le_bytes(offset).wrapping_add(shift).to_le_bytes();
    }
    let count = suffix_index + list.len() - range.end;

    let (old_total, suffix) = (buffer.bytes().len(), end..list.elements.len());
    let elements_length = start + inserted.len() + suffix.len();
    let new_total = elements_length + count * OFFSET_BYTES + 1;
    if new_total > old_total {
        buffer.set_length(new_total);
    }
    let bytes = buffer.bytes_mut();
    bytes.copy_within(suffix, start + inserted.len());
    bytes[start..][..inserted.len()].copy_from_slice(inserted);
    bytes[elements_length..new_total - 1].copy_from_slice(offsets[..count].as_flattened());
    bytes[new_total - 1] = count as u8;
    if new_total < old_total {
        buffer.set_length(new_total);
    }
}
