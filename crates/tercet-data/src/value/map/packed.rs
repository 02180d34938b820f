//! The packed map: `count: u8`, then length-prefixed fields and values in insertion order.

use std::ops::Range;

use crate::value::{MAX_PACKED_BYTES, MAX_PACKED_COUNT, string};
use crate::varint;
use tercet_buffer::Buffer;

/// Iterates over the fields and values of a packed map.
#[derive(Clone)]
pub(crate) struct Pairs<'a> {
    rest: &'a [u8],
}

impl<'a> Pairs<'a> {
    #[inline]
    pub fn new(packed: &'a [u8]) -> Self {
        Self { rest: &packed[1..] }
    }
}

impl<'a> Iterator for Pairs<'a> {
    type Item = (&'a [u8], &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        Some((varint::read_bytes(&mut self.rest)?, varint::read_bytes(&mut self.rest)?))
    }
}

pub(crate) fn is_valid(packed: &[u8]) -> bool {
    let count = usize::from(packed[0]);
    let mut pairs = Pairs::new(packed);
    count <= MAX_PACKED_COUNT
        && pairs.by_ref().take(count).count() == count
        && pairs.rest.is_empty()
}

/// The byte range and value of the first pair whose field satisfies `predicate`.
#[inline]
fn find_by(packed: &[u8], predicate: impl Fn(&[u8]) -> bool) -> Option<(Range<usize>, &[u8])> {
    let mut pairs = Pairs::new(packed);
    loop {
        let start = packed.len() - pairs.rest.len();
        let (field, value) = pairs.next()?;
        if predicate(field) {
            return Some((start..packed.len() - pairs.rest.len(), value));
        }
    }
}

#[inline]
pub(super) fn find<'a>(packed: &'a [u8], field: &[u8]) -> Option<(Range<usize>, &'a [u8])> {
    find_by(packed, |candidate| is_same_field(candidate, field))
}

/// Fields often share a prefix. Comparing the last byte avoids most `memcmp` calls.
#[inline]
fn is_same_field(left: &[u8], right: &[u8]) -> bool {
    left.last() == right.last() && left == right
}

/// A temporary hash table of a packed map's fields, so that many lookups take linear time.
pub(super) struct FieldIndex<'a> {
    packed: &'a [u8],
    /// The offsets of the pairs, with linear probing. 0 is an empty bucket. The low load factor
    /// makes the branches predictable.
    offsets: [u16; 8 * MAX_PACKED_COUNT],
}

impl<'a> FieldIndex<'a> {
    pub fn new(packed: &'a [u8]) -> Option<Self> {
        u16::try_from(packed.len()).ok()?;
        let mut index = Self { packed, offsets: [0; _] };
        let (mut pairs, mut offset) = (Pairs::new(packed), 1);
        while let Some((field, _)) = pairs.next() {
            index.offsets[index.find_bucket(field, |_| false)] = offset as u16;
            offset = packed.len() - pairs.rest.len();
        }
        Some(index)
    }

    /// The first bucket in the probe sequence of `field` that is empty or satisfies `is_match`.
    #[inline]
    fn find_bucket(&self, field: &[u8], is_match: impl Fn(usize) -> bool) -> usize {
        let mut bucket = xxhash_rust::xxh3::xxh3_64(field) as usize % self.offsets.len();
        while self.offsets[bucket] != 0 && !is_match(self.offsets[bucket].into()) {
            bucket = (bucket + 1) % self.offsets.len();
        }
        bucket
    }

    #[inline]
    pub fn contains(&self, field: &[u8]) -> bool {
        let is_match = |offset| {
            varint::read_bytes(&mut &self.packed[offset..])
                .is_some_and(|other| is_same_field(other, field))
        };
        self.offsets[self.find_bucket(field, is_match)] != 0
    }
}

/// The offset that keeps a set of integers in numeric order, in which Redis returns it.
fn find_integer_offset(packed: &[u8], member: &[u8]) -> Option<usize> {
    let integer = string::parse_integer(member)?;
    let (range, _) =
        find_by(packed, |other| string::parse_integer(other).is_none_or(|other| other > integer))?;
    let mut successors = Pairs { rest: &packed[range.start..] };
    successors.all(|(other, _)| string::parse_integer(other).is_some()).then_some(range.start)
}

/// Returns whether `field` is new, or `None` if the result would exceed the packed limits.
pub(super) fn insert(
    buffer: &mut impl Buffer,
    field: &[u8],
    value: &[u8],
    is_set: bool,
) -> Option<bool> {
    let packed = buffer.bytes();
    let range = find(packed, field).map(|(range, _)| range).unwrap_or_else(|| {
        let offset =
            is_set.then(|| find_integer_offset(packed, field)).flatten().unwrap_or(packed.len());
        offset..offset
    });
    let is_new = range.is_empty();
    let count = usize::from(packed[0]) + usize::from(is_new);
    let length = varint::get_prefixed_len(field) + varint::get_prefixed_len(value);
    if count > MAX_PACKED_COUNT || packed.len() - range.len() + length > MAX_PACKED_BYTES {
        return None;
    }
    varint::write_bytes(varint::write_bytes(buffer.replace_range(range, length), field), value);
    buffer.bytes_mut()[0] = count as u8;
    Some(is_new)
}

/// Writes `pairs` to an empty map with one allocation. Returns false, and changes nothing, if they
/// exceed the packed limits or a field may be repeated.
pub(crate) fn fill<'a>(
    buffer: &mut impl Buffer,
    pairs: impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone,
) -> bool {
    let (mut hashes, mut length) = ([0; MAX_PACKED_COUNT], 1);
    let Some(hashes) = hashes.get_mut(..pairs.len()) else { return false };
    for (hash, (field, value)) in hashes.iter_mut().zip(pairs.clone()) {
        *hash = xxhash_rust::xxh3::xxh3_64(field) as u32;
        length += varint::get_prefixed_len(field) + varint::get_prefixed_len(value);
    }
    hashes.sort_unstable();
    if length > MAX_PACKED_BYTES || hashes.windows(2).any(|pair| pair[0] == pair[1]) {
        return false;
    }
    buffer.set_length(length);
    let packed = buffer.bytes_mut();
    packed[0] = hashes.len() as u8;
    pairs.fold(&mut packed[1..], |output, (field, value)| {
        varint::write_bytes(varint::write_bytes(output, field), value)
    });
    true
}

/// [`fill`] for a set, in the order that inserting each of `members` would give.
pub(crate) fn fill_set<'a>(
    buffer: &mut impl Buffer,
    members: impl ExactSizeIterator<Item = &'a [u8]>,
) -> bool {
    if members.len() > MAX_PACKED_COUNT {
        return false;
    }
    let mut members = Vec::from_iter(members.map(|member| (string::parse_integer(member), member)));
    let integer_count = members.iter().take_while(|(integer, _)| integer.is_some()).count();
    members[..integer_count].sort_unstable_by_key(|&(integer, _)| integer);
    fill(buffer, members.iter().map(|&(_, member)| (member, &member[..0])))
}

pub(super) fn remove(buffer: &mut impl Buffer, field: &[u8]) {
    if let Some((range, _)) = find(buffer.bytes(), field) {
        buffer.replace_range(range, 0);
        buffer.bytes_mut()[0] -= 1;
    }
}
