//! Lets storage estimate how much of a collection's history is still live, without replaying it.

use tercet_json::{Collection, Delta, DeltaTarget, MAX_PACKED_BYTES, Operation, Value};

use super::{Effect, Opcode};
use crate::stream::StreamDelta;
use crate::varint;

/// Members, list elements, stream entries, pending entries and the items of documents.
/// An overwritten member counts as
/// added again, and the contents of a packed value are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ElementCounts {
    pub added_count: u64,
    pub removed_count: u64,
}

/// A removal does not say what it removes, so a small array or object counts only as an item itself.
fn count_json_items(value: Value) -> usize {
    let items = value.as_collection().filter(|_| value.packed_length() > MAX_PACKED_BYTES);
    items.map_or(0, count_with_descendants)
}

fn count_with_descendants(items: Collection) -> usize {
    items.iter().map(|item| 1 + count_json_items(item.value)).sum()
}

impl ElementCounts {
    /// A malformed body counts as far as it is valid.
    #[inline]
    pub fn add_effect(&mut self, Effect { opcode, mut body, .. }: Effect<'_>) {
        use Opcode::*;

        let (added_count, removed_count) = match opcode {
            SetField | AddMember | SetScore | InsertElement => (1, 0),
            RemoveMember => (0, 1),
            PushFront | PushBack => {
                (std::iter::from_fn(|| varint::read_bytes(&mut body)).count(), 0)
            }
            PopFront | PopBack | RemoveElements => (0, varint::read_usize(&mut body).unwrap_or(0)),
            RemoveIndexes => (0, std::iter::from_fn(|| varint::read(&mut body)).count()),
            UpdateStream => match postcard::from_bytes(body) {
                Ok(StreamDelta::Append { .. }) => (1, 0),
                Ok(StreamDelta::AppendChunk { appended_count, .. }) => (appended_count, 0),
                Ok(StreamDelta::Deliver { ids, .. }) => (ids.len(), 0),
                Ok(StreamDelta::Delete(_)) => (0, 1),
                Ok(StreamDelta::Trim(count)) => (0, count),
                Ok(StreamDelta::Acknowledge { ids, .. }) => (0, ids.len()),
                _ => return,
            },
            PutJson => match varint::read(&mut body) {
                Some(_) if body.len() > MAX_PACKED_BYTES => {
                    (Value::decode(body).map_or(0, count_json_items), 0)
                }
                _ => return,
            },
            UpdateJson if matches!(DeltaTarget::decode(body), Some(DeltaTarget::Scalar(_))) => {
                return;
            }
            UpdateJson => match Delta::decode(body).map(|delta| delta.operation) {
                Some(Operation::Replace(value)) => (count_json_items(value), 0),
                Some(Operation::AddMember { value, .. }) => (1 + count_json_items(value), 0),
                Some(Operation::RemoveMember { .. }) => (0, 1),
                Some(Operation::Splice { removed_count, elements, .. }) => {
                    (count_with_descendants(elements), removed_count)
                }
                Some(Operation::AppendString(_)) | None => return,
            },
            _ => return,
        };
        self.add_counts(Self {
            added_count: added_count as u64,
            removed_count: removed_count as u64,
        });
    }

    #[inline]
    pub fn add_counts(&mut self, other: Self) {
        self.added_count = self.added_count.saturating_add(other.added_count);
        self.removed_count = self.removed_count.saturating_add(other.removed_count);
    }
}
