//! The `BY` and `GET` patterns of SORT, which name other keys of the same slot.

use tercet_data::{Transaction, ValueView};
use tercet_resp::hash_slot;

use crate::working_memory::STORED_COPY_COUNT;
use crate::{CommandError, CommandResult, Context};

/// Patterns can name one value any number of times. The copies may take this much more than
/// [`MAX_COPY_RATIO`] times the slot's memory.
const MAX_EXCESS_BYTES: usize = 128 << 20;
const MAX_COPY_RATIO: usize = 8;
/// Covers the header of a copy, and that in the reply or in the stored list and its record.
const COPY_OVERHEAD_BYTES: usize = 32;

/// Optional strings in one buffer, each after its length. An allocation for each would take many
/// times the memory of a packed element.
#[derive(Default)]
pub(super) struct PackedValues {
    bytes: Vec<u8>,
    count: usize,
}

impl PackedValues {
    const NULL_LENGTH: u32 = u32::MAX;

    pub fn len(&self) -> usize {
        self.count
    }

    /// Returns the offset of `value`.
    pub fn push(&mut self, value: Option<&[u8]>) -> usize {
        let offset = self.bytes.len();
        self.bytes
            .extend(value.map_or(Self::NULL_LENGTH, |value| value.len() as u32).to_ne_bytes());
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.count += 1;
        offset
    }

    pub fn get(&self, offset: usize) -> Option<&[u8]> {
        let (header, rest) =
            self.bytes[offset..].split_first_chunk().expect("`push` wrote a length");
        let length = u32::from_ne_bytes(*header);
        (length != Self::NULL_LENGTH).then(|| &rest[..length as usize])
    }

    /// Returns each offset with its value.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        let mut next_offset = 0;
        (0..self.count).map(move |_| {
            let (offset, value) = (next_offset, self.get(next_offset));
            next_offset += size_of::<u32>() + value.map_or(0, <[u8]>::len);
            (offset, value)
        })
    }
}

/// Returns the value of each pattern for its element. The sorted key has `elements`.
pub(super) fn copy_values<'a>(
    context: &mut Context,
    elements: &PackedValues,
    mut sources: impl Iterator<Item = (&'a Pattern<'a>, &'a [u8])>,
) -> CommandResult<PackedValues> {
    // A packed element can take less memory than the overhead of its one copy.
    let overhead_bytes = elements.len() * COPY_OVERHEAD_BYTES;
    let max_bytes = MAX_EXCESS_BYTES
        + MAX_COPY_RATIO * context.transaction.table().memory_bytes()
        + overhead_bytes;
    // The command's estimate covers one copy of the elements.
    let reserved_bytes =
        elements.bytes.len() + overhead_bytes + context.spare_bytes / STORED_COPY_COUNT;
    let (mut values, mut total_bytes) = (PackedValues::default(), 0);
    let copy_value = |(pattern, element): (&Pattern, _)| -> CommandResult<_> {
        let length = match pattern.read_value(context.transaction, element) {
            Ok(value) => {
                values.push(value);
                value.map_or(0, <[u8]>::len)
            }
            // Stopping at the first missing key would repeat the command for each one.
            Err(error) => {
                let key = context.transaction.take_missed_key().ok_or(error)?;
                let length = key.len();
                context.missed_keys.push(key);
                length
            }
        };
        total_bytes += length + COPY_OVERHEAD_BYTES;
        if total_bytes > max_bytes {
            let message = format!("the values of the patterns exceed {max_bytes} bytes");
            return Err(CommandError::Internal(message.into()));
        }
        // Missing keys are fetched first.
        match total_bytes > reserved_bytes {
            true if context.missed_keys.is_empty() => Err(CommandError::NeedsMemory),
            true => Err(CommandError::NotResident),
            false => Ok(()),
        }
    };
    let values = sources.try_for_each(copy_value).map(|()| values);
    if context.missed_keys.is_empty() { values } else { Err(CommandError::NotResident) }
}

pub(super) enum Pattern<'a> {
    /// `#`
    Element,
    /// It has no `*`, and names no value.
    Null,
    /// `prefix*suffix`, optionally followed by `->field`.
    Key { prefix: &'a [u8], suffix: &'a [u8], field: Option<&'a [u8]> },
}

impl<'a> Pattern<'a> {
    /// Returns `None` unless a hash tag before the `*` puts every key in `slot`. A pattern without `*` must hash to it.
    pub(super) fn parse(text: &'a [u8], slot: u16) -> Option<Self> {
        if text == b"#" {
            return Some(Self::Element);
        }
        let Some(star_index) = text.iter().position(|&byte| byte == b'*') else {
            return (hash_slot(text) == slot).then_some(Self::Null);
        };
        let (prefix, rest) = text.split_at(star_index);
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
    fn read_value<'v>(
        &self,
        transaction: &'v mut Transaction,
        element: &'v [u8],
    ) -> CommandResult<Option<&'v [u8]>> {
        let (prefix, suffix, field) = match *self {
            Self::Element => return Ok(Some(element)),
            Self::Null => return Ok(None),
            Self::Key { prefix, suffix, field } => (prefix, suffix, field),
        };
        Ok(match (transaction.get_value(&[prefix, element, suffix].concat())?, field) {
            (Some(ValueView::String(value)), None) => Some(value),
            (Some(ValueView::Hash(hash)), Some(field)) => hash.get(field),
            _ => None,
        })
    }
}
