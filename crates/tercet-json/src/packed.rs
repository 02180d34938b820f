//! The packed encoding. Logs and backups contain it, so it never changes.
//!
//! A value starts with a byte that has the [`Kind`] in its three high bits. The five low bits are the
//! *argument* if they are below 24. Otherwise the argument follows in 1 (24) to 8 (31) big-endian
//! bytes. Only [`read_valid_value`] accepts bytes that this module did not write; the other readers
//! panic on them.

use std::ops::Range;

use tercet_buffer::Buffer;

use crate::Step;

const MAX_INLINE_ARGUMENT: u8 = 23;
const SCALE_BITS: u32 = 3;
const POWERS_OF_TEN: [f64; 1 << SCALE_BITS] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];
const MAX_DECIMAL_MAGNITUDE: f64 = (1_u64 << 44) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The argument is 0 for null, 1 for false and 2 for true.
    Literal,
    Unsigned,
    /// The integer is -1 - argument.
    Negative,
    /// A float that is a magnitude divided by a power of ten. From its lowest bit on, the argument has
    /// three bits of exponent, the sign and the magnitude.
    Decimal,
    /// The argument is the bits of any other finite float.
    Float,
    /// As many bytes of UTF-8 follow as the argument says.
    String,
    /// As many bytes of values follow.
    Array,
    /// As many bytes of names and values follow. A name is a string.
    Object,
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub kind: Kind,
    pub argument: u64,
    pub length: usize,
}

impl Header {
    #[inline(always)]
    pub fn read(bytes: &[u8]) -> Self {
        use Kind::*;
        let kinds = [Literal, Unsigned, Negative, Decimal, Float, String, Array, Object];
        let (kind, low_bits) = (kinds[usize::from(bytes[0] >> 5)], bytes[0] & 31);
        if low_bits <= MAX_INLINE_ARGUMENT {
            return Self { kind, argument: low_bits.into(), length: 1 };
        }
        let length = get_header_length(bytes[0]);
        let argument = bytes[1..length].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        Self { kind, argument, length }
    }

    #[inline]
    pub fn new(kind: Kind, argument: u64) -> Self {
        let is_inline = argument <= MAX_INLINE_ARGUMENT.into();
        Self {
            kind,
            argument,
            length: if is_inline { 1 } else { 2 + argument.ilog2() as usize / 8 },
        }
    }

    /// Most floats are written with few digits, and must not take more bytes than their text.
    pub fn from_float(number: f64) -> Self {
        let mut decimals = POWERS_OF_TEN.iter().zip(0..).filter_map(|(power, exponent)| {
            let magnitude = (number.abs() * power).round();
            (magnitude < MAX_DECIMAL_MAGNITUDE && magnitude / power == number.abs()).then(|| {
                let sign = u64::from(number.is_sign_negative());
                Self::new(Kind::Decimal, ((magnitude as u64) << 1 | sign) << SCALE_BITS | exponent)
            })
        });
        decimals.next().unwrap_or_else(|| Self::new(Kind::Float, number.to_bits()))
    }

    pub fn to_float(self) -> f64 {
        if self.kind == Kind::Float {
            return f64::from_bits(self.argument);
        }
        let power = POWERS_OF_TEN[self.argument as usize % POWERS_OF_TEN.len()];
        let magnitude = (self.argument >> (SCALE_BITS + 1)) as f64 / power;
        if self.argument >> SCALE_BITS & 1 == 1 { -magnitude } else { magnitude }
    }

    #[inline(always)]
    pub fn content_length(self) -> usize {
        let has_contents = matches!(self.kind, Kind::String | Kind::Array | Kind::Object);
        if has_contents { self.argument as usize } else { 0 }
    }

    #[inline(always)]
    pub fn value_length(self) -> usize {
        self.length + self.content_length()
    }

    pub fn is_collection(self) -> bool {
        matches!(self.kind, Kind::Array | Kind::Object)
    }

    #[inline]
    pub fn encode(self) -> [u8; 9] {
        let mut bytes = [0; 9];
        bytes[0] = (self.kind as u8) << 5;
        if self.length == 1 {
            bytes[0] |= self.argument as u8;
        } else {
            bytes[0] |= MAX_INLINE_ARGUMENT + self.length as u8 - 1;
            bytes[1..].copy_from_slice(&(self.argument << (8 * (9 - self.length))).to_be_bytes());
        }
        bytes
    }

    #[inline]
    pub fn append_to(self, output: &mut Vec<u8>) {
        // A copy of variable length is a call of `memcpy`.
        let bytes = self.encode();
        output.push(bytes[0]);
        bytes[1..self.length].iter().for_each(|&byte| output.push(byte));
    }

    /// Writes this header in place of `range`.
    pub fn replace_in(self, buffer: &mut impl Buffer, range: Range<usize>) {
        buffer.replace_range(range, self.length).copy_from_slice(&self.encode()[..self.length]);
    }
}

#[inline(always)]
fn get_header_length(first_byte: u8) -> usize {
    1 + usize::from((first_byte & 31).saturating_sub(MAX_INLINE_ARGUMENT))
}

#[inline]
pub(crate) fn append_contents(output: &mut Vec<u8>, kind: Kind, contents: &[u8]) {
    Header::new(kind, contents.len() as u64).append_to(output);
    output.extend_from_slice(contents);
}

#[inline]
pub(crate) fn append_count(output: &mut Vec<u8>, count: usize) {
    Header::new(Kind::Unsigned, count as u64).append_to(output);
}

/// Advances `input` over one value, and returns its header and contents.
#[inline(always)]
pub(crate) fn read_value<'a>(input: &mut &'a [u8]) -> (Header, &'a [u8]) {
    let header = Header::read(input);
    let (value, rest) = input.split_at(header.value_length());
    *input = rest;
    (header, &value[header.length..])
}

/// Like [`read_value`], for untrusted input, of which it checks only the length.
#[inline(always)]
pub(crate) fn split_value<'a>(input: &mut &'a [u8]) -> Option<(Header, &'a [u8])> {
    let header = Header::read(input.split_off(..get_header_length(*input.first()?))?);
    Some((header, input.split_off(..header.content_length())?))
}

/// Like [`read_value`], for untrusted input whose nesting may be at most `max_depth`.
#[inline(always)]
pub(crate) fn read_valid_value<'a>(
    input: &mut &'a [u8],
    max_depth: usize,
) -> Option<(Header, &'a [u8])> {
    let (header, contents) = split_value(input)?;
    let is_valid = match header.kind {
        Kind::Literal => header.argument <= 2,
        Kind::Unsigned | Kind::Decimal => true,
        Kind::Negative => header.argument <= i64::MAX as u64,
        Kind::Float => header.to_float().is_finite(),
        Kind::String => contents.is_ascii() || str::from_utf8(contents).is_ok(),
        Kind::Array | Kind::Object => {
            validate_items(header.kind, contents, max_depth.checked_sub(1)?).is_some()
        }
    };
    let is_shortest = Header::new(header.kind, header.argument).length == header.length;
    (is_valid && is_shortest).then_some((header, contents))
}

fn validate_items(kind: Kind, mut items: &[u8], max_depth: usize) -> Option<()> {
    while !items.is_empty() {
        if kind == Kind::Object {
            read_valid_value(&mut items, 0).filter(|name| name.0.kind == Kind::String)?;
        }
        read_valid_value(&mut items, max_depth)?;
    }
    Some(())
}

/// An array's element or an object's member, in a sequence of such items.
pub(crate) struct PackedItem<'a> {
    /// Empty for an element.
    pub name: &'a [u8],
    pub offset: usize,
    pub value_range: Range<usize>,
}

#[inline]
pub(crate) fn iter_items(kind: Kind, items: &[u8]) -> impl Iterator<Item = PackedItem<'_>> {
    let mut rest = items;
    std::iter::from_fn(move || {
        if rest.is_empty() {
            return None;
        }
        let offset = items.len() - rest.len();
        let name = if kind == Kind::Object { read_value(&mut rest).1 } else { &[] };
        let value_offset = items.len() - rest.len();
        read_value(&mut rest);
        Some(PackedItem { name, offset, value_range: value_offset..items.len() - rest.len() })
    })
}

/// Returns the index of an item and the offset of its value.
#[inline]
pub(crate) fn find_item(kind: Kind, items: &[u8], step: Step) -> Option<(usize, usize)> {
    if !matches!((kind, step), (Kind::Array, Step::Index(_)) | (Kind::Object, Step::Name(_))) {
        return None;
    }
    let skip_value = |offset: usize| offset + Header::read(&items[offset..]).value_length();
    let (mut index, mut offset) = (0, 0);
    while offset < items.len() {
        let value_offset = if kind == Kind::Object { skip_value(offset) } else { offset };
        let is_found = match step {
            Step::Index(expected) => index == expected,
            // Similar names mostly differ at their end, and testing that saves a call of `memcmp`.
            Step::Name(name) => {
                name.last().is_none_or(|&byte| byte == items[value_offset - 1])
                    && read_value(&mut &items[offset..]).1 == name
            }
        };
        if is_found {
            return Some((index, value_offset));
        }
        (index, offset) = (index + 1, skip_value(value_offset));
    }
    None
}

/// The bytes of `count` items from `index` on. Either bound may be the end of `items`.
pub(crate) fn find_item_range(
    kind: Kind,
    items: &[u8],
    index: usize,
    count: usize,
) -> Range<usize> {
    let find_offset = |items: &[u8], index| {
        iter_items(kind, items).nth(index).map_or(items.len(), |item| item.offset)
    };
    let start = find_offset(items, index);
    start..start + find_offset(&items[start..], count)
}
