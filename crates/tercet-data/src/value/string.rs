//! Strings: inline up to `MAX_PACKED_BYTES`, otherwise a growable buffer.

use super::{LargeValue, MAX_PACKED_BYTES, ValueType};
use crate::entry::{Entry, Payload};
use crate::table::versions::Undo;
use tercet_buffer::Buffer;

/// The longest string, as in Redis.
pub const MAX_STRING_BYTES: usize = 512 << 20;

#[inline]
pub(crate) fn create_entry(key: &[u8], value: &[u8], deadline_ms: Option<u64>) -> Entry {
    if value.len() <= MAX_PACKED_BYTES {
        return Entry::new(key, ValueType::String, deadline_ms, value);
    }
    let mut entry = Entry::new_empty(key, ValueType::String, deadline_ms);
    entry.set_large(LargeValue::String(value.to_vec()));
    entry
}

#[inline]
pub(crate) fn view<'a>(entry: &'a Entry, undo_log: &[Undo]) -> &'a [u8] {
    match entry.payload() {
        Payload::Inline(bytes) => bytes,
        Payload::Large(LargeValue::String(bytes)) => {
            let old_length = undo_log.iter().find_map(|undo| match undo {
                Undo::Append { old_length } => Some(*old_length),
                _ => None,
            });
            &bytes[..old_length.unwrap_or(bytes.len())]
        }
        Payload::Large(_) => unreachable!("value is not a string"),
    }
}

/// Writes `bytes` at `offset`, padding with zeros, and returns the new length.
pub(crate) fn set_range(entry: &mut Entry, offset: usize, bytes: &[u8]) -> usize {
    let end = offset + bytes.len();
    let length = view(entry, &[]).len().max(end);
    if length > MAX_PACKED_BYTES && !entry.is_large() {
        entry.set_large(LargeValue::String(entry.bytes().to_vec()));
    }
    if let Some(LargeValue::String(buffer)) = entry.as_large_mut() {
        if length > buffer.capacity() {
            buffer.reserve_exact(tercet_buffer::round_to_size_class(length) - buffer.len());
        }
        buffer.resize(length, 0);
        buffer[offset..end].copy_from_slice(bytes);
    } else {
        entry.set_length(length);
        entry.bytes_mut()[offset..end].copy_from_slice(bytes);
    }
    length
}

/// Parses the canonical decimal form of an `i64`.
pub(crate) fn parse_integer(bytes: &[u8]) -> Option<i64> {
    match bytes {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if bytes.len() <= 20 => {
            str::from_utf8(bytes).ok()?.parse().ok()
        }
        _ => None,
    }
}
