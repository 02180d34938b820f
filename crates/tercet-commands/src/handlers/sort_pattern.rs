//! The `BY` and `GET` patterns of SORT, which name other keys of the same slot.

use tercet_data::{Transaction, ValueView};
use tercet_resp::hash_slot;

use crate::{CommandError, CommandResult, Context};

/// Patterns can name one value any number of times. The copies may take this much more than
/// [`MAX_COPY_RATIO`] times the slot's memory.
const MAX_EXCESS_BYTES: usize = 128 << 20;
const MAX_COPY_RATIO: usize = 8;
/// The `Vec` of a copy, and the rounding of its allocation.
const COPY_OVERHEAD_BYTES: usize = 32;

/// Returns the value of each pattern for its element. The sorted key has `element_count`.
pub(super) fn copy_values<'a>(
    context: &mut Context,
    element_count: usize,
    sources: impl Iterator<Item = (&'a Pattern<'a>, &'a [u8])>,
) -> CommandResult<Vec<Option<Vec<u8>>>> {
    // A packed element can take less memory than the overhead of its one copy.
    let max_bytes = MAX_EXCESS_BYTES
        + MAX_COPY_RATIO * context.transaction.table().memory_bytes()
        + element_count * COPY_OVERHEAD_BYTES;
    let mut total_bytes = 0;
    let copy_value = |(pattern, element): (&Pattern, _)| -> CommandResult<_> {
        // Stopping at the first missing key would repeat the command for each one.
        let value = pattern.read_value(context.transaction, element).or_else(|error| {
            let key = context.transaction.take_missed_key().ok_or(error)?;
            total_bytes += key.len();
            context.missed_keys.push(key);
            CommandResult::Ok(None)
        })?;
        total_bytes += value.as_ref().map_or(0, Vec::len) + COPY_OVERHEAD_BYTES;
        if total_bytes > max_bytes {
            let message = format!("the values of the patterns exceed {max_bytes} bytes");
            return Err(CommandError::Internal(message.into()));
        }
        Ok(value)
    };
    let values = sources.map(copy_value).collect();
    if context.missed_keys.is_empty() { values } else { Err(CommandError::NotResident) }
}

pub(super) enum Pattern<'a> {
    /// `#`
    Element,
    /// `prefix*suffix`, optionally followed by `->field`.
    Key { prefix: &'a [u8], suffix: &'a [u8], field: Option<&'a [u8]> },
}

impl<'a> Pattern<'a> {
    /// Returns `None` unless a hash tag before the `*` puts every key in `slot`.
    pub(super) fn parse(text: &'a [u8], slot: u16) -> Option<Self> {
        if text == b"#" {
            return Some(Self::Element);
        }
        let (prefix, rest) = text.split_at(text.iter().position(|&byte| byte == b'*')?);
        let tag = &prefix[prefix.iter().position(|&byte| byte == b'{')? + 1..];
        let tag_length = tag.iter().position(|&byte| byte == b'}')?;
        if tag_length == 0 || hash_slot(prefix) != slot {
            return None;
        }
        let arrow_index = rest.windows(2).position(|bytes| bytes == b"->");
        Some(match arrow_index.filter(|index| index + 2 < rest.len()) {
            Some(index) => {
                Self::Key { prefix, suffix: &rest[1..index], field: Some(&rest[index + 2..]) }
            }
            None => Self::Key { prefix, suffix: &rest[1..], field: None },
        })
    }

    /// Returns `None` if the key or the field is absent, or the key has another type.
    fn read_value(
        &self,
        transaction: &mut Transaction,
        element: &[u8],
    ) -> CommandResult<Option<Vec<u8>>> {
        let Self::Key { prefix, suffix, field } = *self else { return Ok(Some(element.to_vec())) };
        Ok(match (transaction.get_value(&[prefix, element, suffix].concat())?, field) {
            (Some(ValueView::String(value)), None) => Some(value.to_vec()),
            (Some(ValueView::Hash(hash)), Some(field)) => hash.get(field).map(<[u8]>::to_vec),
            _ => None,
        })
    }
}
