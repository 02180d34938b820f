//! The packed containers that RDB embeds as strings: listpack, ziplist, zipmap and intset.

use crate::{Bytes, RdbError, Result};

const TERMINATOR: u8 = 0xff;
const INITIAL_ELEMENT_CAPACITY: usize = 128;
const LISTPACK_HEADER_BYTES: usize = 6;
const ZIPLIST_HEADER_BYTES: usize = 10;

/// Decodes a little-endian two's-complement integer of 1 to 8 bytes.
pub(crate) fn decode_signed(bytes: &[u8]) -> i64 {
    let mut padded = [0; 8];
    padded[8 - bytes.len()..].copy_from_slice(bytes);
    i64::from_le_bytes(padded) >> (64 - 8 * bytes.len())
}

pub(crate) fn format_integer(value: i64) -> Bytes<'static> {
    Bytes::copy_from_slice(itoa::Buffer::new().format(value).as_bytes())
}

pub(crate) fn parse_number<T: std::str::FromStr>(text: &[u8]) -> Result<T> {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or(RdbError::Invalid("number"))
}

fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

fn take_string(input: &mut &[u8], length: u32) -> Option<Bytes<'static>> {
    input.split_off(..length as usize).map(Bytes::copy_from_slice)
}

fn take_integer(input: &mut &[u8], width: usize) -> Option<Bytes<'static>> {
    Some(format_integer(decode_signed(input.split_off(..width)?)))
}

/// Decodes the names and values of a small hash of Redis 2.4.
pub(crate) fn decode_zipmap(bytes: &[u8]) -> Result<Vec<Bytes<'static>>> {
    let decode = || {
        let (mut input, mut elements) = (bytes.get(1..)?, Vec::new());
        loop {
            let length = match take_array(&mut input)? {
                [TERMINATOR] => return input.is_empty().then_some(elements),
                [254] => u32::from_le_bytes(take_array(&mut input)?),
                [length] => length.into(),
            };
            let is_value = elements.len() % 2 == 1;
            let [padding_bytes] = if is_value { take_array(&mut input)? } else { [0] };
            elements.push(take_string(&mut input, length)?);
            input.split_off(..padding_bytes.into())?;
        }
    };
    decode().ok_or(RdbError::Invalid("zipmap"))
}

/// Decodes a container that starts with its size in 4 bytes and ends with the terminator.
fn decode_container(
    bytes: &[u8],
    header_bytes: usize,
    take_element: impl Fn(&mut &[u8]) -> Option<Bytes<'static>>,
) -> Option<Vec<Bytes<'static>>> {
    if u32::from_le_bytes(*bytes.first_chunk()?) as usize != bytes.len() {
        return None;
    }
    let mut input = bytes.get(header_bytes..)?.strip_suffix(&[TERMINATOR])?;
    let mut elements = Vec::with_capacity(INITIAL_ELEMENT_CAPACITY.min(input.len()));
    while !input.is_empty() {
        elements.push(take_element(&mut input)?);
    }
    Some(elements)
}

pub(crate) fn decode_listpack(bytes: &[u8]) -> Result<Vec<Bytes<'static>>> {
    decode_container(bytes, LISTPACK_HEADER_BYTES, take_listpack_element)
        .ok_or(RdbError::Invalid("listpack"))
}

pub(crate) fn decode_ziplist(bytes: &[u8]) -> Result<Vec<Bytes<'static>>> {
    decode_container(bytes, ZIPLIST_HEADER_BYTES, take_ziplist_element)
        .ok_or(RdbError::Invalid("ziplist"))
}

pub(crate) fn decode_intset(mut bytes: &[u8]) -> Result<Vec<Bytes<'static>>> {
    let mut take_size = || take_array(&mut bytes).map(|size| u32::from_le_bytes(size) as usize);
    match (take_size(), take_size()) {
        (Some(width @ (2 | 4 | 8)), Some(count)) if width * count == bytes.len() => {
            Ok(bytes.chunks(width).map(decode_signed).map(format_integer).collect())
        }
        _ => Err(RdbError::Invalid("intset")),
    }
}

/// The width of the suffix that repeats a listpack element's size for backward traversal, if that
/// size is 2^14 - 1, 2^21 - 1 or 2^28 - 1. Servers changed it without a new RDB version
/// (redis/redis#15151, valkey-io/valkey#3601), and each misreads the other form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListpackSuffix {
    /// With a leading zero, as in Redis 7.4 and Valkey 9.0.
    Long,
    /// As in Redis 8.8 and Valkey 9.1.
    Short,
}

impl ListpackSuffix {
    fn get_size(self, element_size: usize) -> usize {
        let size = element_size + usize::from(self == Self::Long && element_size > 128);
        1 + [1 << 7, 1 << 14, 1 << 21, 1 << 28].partition_point(|&threshold| threshold <= size)
    }

    /// Returns whether the two forms differ for a string of `length` bytes.
    pub fn affects_length(length: usize) -> bool {
        const HEADER_BYTES: usize = 5;
        Self::Long.get_size(length + HEADER_BYTES) != Self::Short.get_size(length + HEADER_BYTES)
    }
}

fn take_listpack_element(input: &mut &[u8]) -> Option<Bytes<'static>> {
    let initial_length = input.len();
    let [tag] = take_array(input)?;
    let element = match tag {
        0..0x80 => format_integer(tag.into()),
        0x80..0xc0 => take_string(input, (tag & 0x3f).into())?,
        0xc0..0xe0 => {
            format_integer((i16::from_be_bytes([tag, *input.split_off_first()?]) << 3 >> 3).into())
        }
        0xe0..0xf0 => {
            let length = u16::from_be_bytes([tag & 0x0f, *input.split_off_first()?]);
            take_string(input, length.into())?
        }
        0xf0 => {
            let length = u32::from_le_bytes(take_array(input)?);
            take_string(input, length)?
        }
        0xf1..=0xf4 => take_integer(input, [2, 3, 4, 8][usize::from(tag - 0xf1)])?,
        _ => return None,
    };
    let suffix =
        if input.first() == Some(&0) { ListpackSuffix::Long } else { ListpackSuffix::Short };
    input.split_off(..suffix.get_size(initial_length - input.len()))?;
    Some(element)
}

fn take_ziplist_element(input: &mut &[u8]) -> Option<Bytes<'static>> {
    // The size of the previous element takes 1 or 5 bytes.
    if take_array(input)? == [0xfe] {
        take_array::<4>(input)?;
    }
    let [tag] = take_array(input)?;
    let length = match tag {
        0..0x40 => tag.into(),
        0x40..0x80 => u16::from_be_bytes([tag & 0x3f, *input.split_off_first()?]).into(),
        0x80 => u32::from_be_bytes(take_array(input)?),
        0xc0 | 0xd0 | 0xe0 | 0xf0 => {
            return take_integer(input, [2, 4, 8, 3][usize::from(tag >> 4 & 3)]);
        }
        0xfe => return take_integer(input, 1),
        0xf1..0xfe => return Some(format_integer((tag - 0xf1).into())),
        _ => return None,
    };
    take_string(input, length)
}

pub(crate) struct ListpackBuilder {
    suffix: ListpackSuffix,
    body: Vec<u8>,
    /// The maximum value means that the count is unknown.
    element_count: u16,
}

impl ListpackBuilder {
    pub(crate) fn new(suffix: ListpackSuffix) -> Self {
        Self { suffix, body: Vec::new(), element_count: 0 }
    }

    pub(crate) fn push_integer(&mut self, value: u64) {
        if value < 0x80 {
            self.push_element(&[value as u8], &[])
        } else {
            self.push_element(&[0xf4], &value.to_le_bytes())
        }
    }

    pub(crate) fn push_string(&mut self, bytes: &[u8]) {
        let length = (bytes.len() as u32).to_le_bytes();
        match bytes.len() {
            0..0x40 => self.push_element(&[0x80 | length[0]], bytes),
            0x40..0x1000 => self.push_element(&[0xe0 | length[1], length[0]], bytes),
            _ => self.push_element(&[0xf0, length[0], length[1], length[2], length[3]], bytes),
        }
    }

    fn push_element(&mut self, header: &[u8], content: &[u8]) {
        self.body.extend(header);
        self.body.extend(content);
        let size = header.len() + content.len();
        let suffix_size = self.suffix.get_size(size);
        for index in 0..suffix_size {
            let digit = (size >> (7 * (suffix_size - 1 - index))) as u8 & 0x7f;
            self.body.push(if index == 0 { digit } else { digit | 0x80 });
        }
        self.element_count = self.element_count.saturating_add(1);
    }

    pub(crate) fn into_bytes(self) -> Vec<u8> {
        let size = (LISTPACK_HEADER_BYTES + self.body.len() + 1) as u32;
        [&size.to_le_bytes()[..], &self.element_count.to_le_bytes(), &self.body, &[TERMINATOR]]
            .concat()
    }
}
