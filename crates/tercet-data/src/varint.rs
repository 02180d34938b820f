//! LEB128 integers and length-prefixed byte strings. Readers advance `input` and return `None`
//! if it is truncated.

pub(crate) const MAX_ENCODED_LEN: usize = 10;

#[inline]
pub(crate) fn get_encoded_len(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

#[inline]
pub(crate) fn append(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub(crate) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// The number of bytes that `append_bytes` and `write_bytes` produce.
#[inline]
pub(crate) fn get_prefixed_len(bytes: &[u8]) -> usize {
    get_encoded_len(bytes.len() as u64) + bytes.len()
}

/// Writes `value` at the start of `output` and returns the encoded length.
#[inline]
pub(crate) fn write(output: &mut [u8], mut value: usize) -> usize {
    let mut offset = 0;
    while value >= 0x80 {
        output[offset] = value as u8 | 0x80;
        value >>= 7;
        offset += 1;
    }
    output[offset] = value as u8;
    offset + 1
}

/// Writes length-prefixed `bytes` at the start of `output` and returns the rest of `output`.
#[inline]
pub(crate) fn write_bytes<'a>(output: &'a mut [u8], bytes: &[u8]) -> &'a mut [u8] {
    let offset = write(output, bytes.len());
    let (target, rest) = output[offset..].split_at_mut(bytes.len());
    target.copy_from_slice(bytes);
    rest
}

#[inline(always)]
pub(crate) fn read(input: &mut &[u8]) -> Option<u64> {
    let first = *input.split_off_first()?;
    if first < 0x80 {
        return Some(u64::from(first));
    }
    let (value, rest) = read_continuation(first, input)?;
    *input = rest;
    Some(value)
}

/// Out of line, so that the one-byte case is small enough to inline everywhere.
#[inline(never)]
fn read_continuation(first: u8, mut input: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = u64::from(first & 0x7f);
    let mut shift = 7;
    while shift < 64 {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((value, input));
        }
        shift += 7;
    }
    None
}

#[inline(always)]
pub(crate) fn read_usize(input: &mut &[u8]) -> Option<usize> {
    usize::try_from(read(input)?).ok()
}

#[inline(always)]
pub(crate) fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_usize(input)?;
    let (bytes, rest) = input.split_at_checked(length)?;
    *input = rest;
    Some(bytes)
}
