//! The packed sorted set, which is also the leaf of the B+ tree:
//!
//! ```text
//! count: u8 | fingerprints: [u8] | end offsets: [u32 LE] | scores: [f64 LE] | members
//! ```
//!
//! Elements are in (score, member) order. Lookup by member searches the one-byte fingerprints.

use std::ops::Range;

use tercet_prefetch::prefetch_value;

use super::{Element, compare_elements};
use crate::thin_bytes::ThinBytes;
use crate::value::MAX_PACKED_COUNT;
use tercet_buffer::Buffer;

const END_BYTES: usize = size_of::<u32>();
const SCORE_BYTES: usize = size_of::<f64>();
/// Bytes per element in addition to its member.
pub(super) const ELEMENT_OVERHEAD: usize = 1 + END_BYTES + SCORE_BYTES;

#[inline]
fn get_fingerprint(member: &[u8]) -> u8 {
    xxhash_rust::xxh3::xxh3_64(member) as u8
}

#[derive(Clone, Copy, Default)]
pub(crate) struct PackedSortedSet<'a> {
    fingerprints: &'a [u8],
    ends: &'a [[u8; END_BYTES]],
    scores: &'a [[u8; SCORE_BYTES]],
    members: &'a [u8],
}

impl<'a> PackedSortedSet<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let count = usize::from(bytes[0]);
        let (fingerprints, rest) = bytes[1..].split_at(count);
        let (ends, rest) = rest.split_at(count * END_BYTES);
        let (scores, members) = rest.split_at(count * SCORE_BYTES);
        Self { fingerprints, ends: ends.as_chunks().0, scores: scores.as_chunks().0, members }
    }

    pub fn is_valid(bytes: &'a [u8]) -> bool {
        let count = usize::from(bytes[0]);
        if count > MAX_PACKED_COUNT || bytes.len() <= count * ELEMENT_OVERHEAD {
            return false;
        }
        let set = Self::new(bytes);
        (0..=count).map(|index| set.get_member_offset(index)).is_sorted()
            && set.get_member_offset(count) == set.members.len()
            && set.iter().zip(set.fingerprints).all(|((member, score), &fingerprint)| {
                !score.is_nan() && get_fingerprint(member) == fingerprint
            })
            && set.iter().is_sorted_by(|&left, &right| compare_elements(left, right).is_lt())
    }

    #[inline]
    pub fn len(self) -> usize {
        self.fingerprints.len()
    }

    #[inline]
    fn get_member_offset(self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| u32::from_le_bytes(self.ends[previous]) as usize)
    }

    #[inline]
    fn get_member(self, index: usize) -> &'a [u8] {
        &self.members[self.get_member_offset(index)..self.get_member_offset(index + 1)]
    }

    #[inline]
    pub fn get_score(self, index: usize) -> f64 {
        f64::from_le_bytes(self.scores[index])
    }

    #[inline]
    pub fn get(self, index: usize) -> Element<'a> {
        (self.get_member(index), self.get_score(index))
    }

    pub fn range(self, indexes: Range<usize>) -> impl Iterator<Item = Element<'a>> + Clone {
        indexes.map(move |index| self.get(index))
    }

    #[inline]
    pub fn append_range(self, indexes: Range<usize>, elements: &mut Vec<Element<'a>>) {
        let mut start = self.get_member_offset(indexes.start);
        let columns = self.ends[indexes.clone()].iter().zip(&self.scores[indexes]);
        elements.extend(columns.map(move |(&end, &score)| {
            let end = u32::from_le_bytes(end) as usize;
            (&self.members[std::mem::replace(&mut start, end)..end], f64::from_le_bytes(score))
        }));
    }

    pub fn iter(self) -> impl Iterator<Item = Element<'a>> + Clone {
        self.range(0..self.len())
    }

    #[inline]
    pub fn find(self, member: &[u8]) -> Option<usize> {
        memchr::memchr_iter(get_fingerprint(member), self.fingerprints)
            .find(|&index| self.get_member(index) == member)
    }

    /// Reads the fingerprints, and requests what [`Self::find`] and [`Self::get_score`] read next.
    /// The member's offset is an estimate.
    #[inline]
    pub fn prefetch_element(self, member: &[u8]) {
        for index in memchr::memchr_iter(get_fingerprint(member), self.fingerprints) {
            prefetch_value(&self.ends[index.saturating_sub(1)..=index]);
            prefetch_value(&self.scores[index]);
            let estimate_offset = |index| self.members.len() * index / self.len();
            prefetch_value(&self.members[estimate_offset(index)..estimate_offset(index + 1)]);
        }
    }

    #[inline]
    pub fn partition_point(self, mut predicate: impl FnMut(Element<'a>) -> bool) -> usize {
        super::find_partition_point(self.len(), |index| predicate(self.get(index)))
    }

    /// The byte offsets of element `index` in each of the four arrays.
    fn get_offsets(self, index: usize) -> [usize; 4] {
        let count = self.len();
        [
            1 + index,
            1 + count + index * END_BYTES,
            1 + count * (1 + END_BYTES) + index * SCORE_BYTES,
            1 + count * ELEMENT_OVERHEAD + self.get_member_offset(index),
        ]
    }
}

/// Encodes sorted `elements`.
pub(super) fn build<'a>(elements: impl Iterator<Item = Element<'a>> + Clone) -> ThinBytes {
    let (count, member_bytes) = elements
        .clone()
        .fold((0, 0), |(count, bytes), (member, _)| (count + 1, bytes + member.len()));
    let mut bytes = ThinBytes::from_parts(&[], 1 + count * ELEMENT_OVERHEAD + member_bytes);
    bytes[0] = u8::try_from(count).expect("count fits in a byte");
    let (fingerprints, rest) = bytes[1..].split_at_mut(count);
    let (ends, rest) = rest.split_at_mut(count * END_BYTES);
    let (scores, members) = rest.split_at_mut(count * SCORE_BYTES);
    let mut end = 0;
    for (index, (member, score)) in elements.enumerate() {
        members[end..][..member.len()].copy_from_slice(member);
        end += member.len();
        fingerprints[index] = get_fingerprint(member);
        ends.as_chunks_mut().0[index] = (end as u32).to_le_bytes();
        scores.as_chunks_mut().0[index] = score.to_le_bytes();
    }
    bytes
}

/// Adds `change` to the end offsets from element `index` on.
fn shift_ends(bytes: &mut [u8], index: usize, change: u32) {
    let count = usize::from(bytes[0]);
    for end in &mut bytes[1 + count..].as_chunks_mut().0[index..count] {
        *end = u32::from_le_bytes(*end).wrapping_add(change).to_le_bytes();
    }
}

/// Inserts a member that is not present.
pub(super) fn insert(buffer: &mut impl Buffer, member: &[u8], score: f64) {
    let set = PackedSortedSet::new(buffer.bytes());
    let index = super::find_partition_point(set.len(), |index| {
        let other_score = set.get_score(index);
        if other_score == score { set.get_member(index) < member } else { other_score < score }
    });
    let offsets = set.get_offsets(index);
    let start = (set.get_member_offset(index) as u32).to_le_bytes();
    let parts: [&[u8]; 4] = [&[get_fingerprint(member)], &start, &score.to_le_bytes(), member];

    let mut end = buffer.bytes().len();
    let mut shift = ELEMENT_OVERHEAD + member.len();
    buffer.set_length(end + shift);
    let bytes = buffer.bytes_mut();
    for (offset, part) in offsets.into_iter().zip(parts).rev() {
        bytes.copy_within(offset..end, offset + shift);
        shift -= part.len();
        bytes[offset + shift..][..part.len()].copy_from_slice(part);
        end = offset;
    }
    bytes[0] += 1;
    shift_ends(bytes, index, member.len() as u32);
}

pub(super) fn remove(buffer: &mut impl Buffer, index: usize) {
    let bytes = buffer.bytes_mut();
    let set = PackedSortedSet::new(bytes);
    let (offsets, member_length, total) =
        (set.get_offsets(index), set.get_member(index).len(), bytes.len());
    let mut shift = 0;
    for (array, length) in [1, END_BYTES, SCORE_BYTES, member_length].into_iter().enumerate() {
        let end = offsets.get(array + 1).copied().unwrap_or(total);
        bytes.copy_within(offsets[array] + length..end, offsets[array] - shift);
        shift += length;
    }
    bytes[0] -= 1;
    shift_ends(bytes, index, (member_length as u32).wrapping_neg());
    buffer.set_length(total - shift);
}
