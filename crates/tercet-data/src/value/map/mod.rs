//! Hashes and sets. A set is a map whose values are empty.

mod large;
pub(crate) mod packed;
mod view;

pub(crate) use large::{LargeMap, create_pair, split_pair};
pub(crate) use view::FieldUndo;
pub use view::{HashView, SetView};

use super::{LargeValue, ValueType};
use crate::entry::Entry;
use crate::thin_bytes::ThinBytes;
use tercet_buffer::Buffer;

/// Converts the value to the large encoding if it is packed.
pub(crate) fn convert_to_large(entry: &mut Entry, key_hash: u64) -> &mut LargeMap {
    if !entry.is_large() {
        let mut map = LargeMap::new(key_hash);
        for (field, value) in packed::Pairs::new(entry.bytes()) {
            map.insert(create_pair(field, value), None);
        }
        entry.set_large(LargeValue::Map(map));
    }
    match entry.as_large_mut() {
        Some(LargeValue::Map(map)) => map,
        _ => unreachable!("value is not a map"),
    }
}

/// Sets a field's value and deadline. Returns whether the field is new, and the pair that a
/// large map replaced.
pub(crate) fn insert(
    entry: &mut Entry,
    key_hash: u64,
    field: &[u8],
    value: &[u8],
    deadline_ms: Option<u64>,
) -> (bool, Option<ThinBytes>) {
    let is_set = entry.value_type() == ValueType::Set;
    if !entry.is_large()
        && deadline_ms.is_none()
        && let Some(is_new) = packed::insert(entry, field, value, is_set)
    {
        return (is_new, None);
    }
    let old_pair = convert_to_large(entry, key_hash).insert(create_pair(field, value), deadline_ms);
    (old_pair.is_none(), old_pair)
}

/// Removes `field` if it exists. Returns the pair that a large map removed.
pub(crate) fn remove(entry: &mut Entry, field: &[u8]) -> Option<ThinBytes> {
    if let Some(LargeValue::Map(map)) = entry.as_large_mut() {
        return map.remove(field);
    }
    packed::remove(entry, field);
    None
}
