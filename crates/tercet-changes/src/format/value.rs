//! The lines that replace a key.

use anyhow::Result;
use tercet_data::effect::KeyState;
use tercet_data::stream::{Stream, StreamDelta, StreamId, StreamMetadata};
use tercet_data::{ValueType, ValueView};

use super::operation::{Element, Operation, Text, Value};
use super::{LineWriter, take_elements};

/// The order of a hash or set depends on its encoding.
fn sort_items<T: Ord>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.into_iter()
}

impl LineWriter<'_> {
    /// A snapshot has no line for an absent key.
    pub fn write_key(&mut self, key: &[u8], state: &KeyState) -> Result<()> {
        let time_ms = self.expiry_time_ms;
        let is_live =
            |deadline_ms: Option<u64>| deadline_ms.is_none_or(|deadline| deadline >= time_ms);
        let Some((value, deadline_ms)) = state.get_value().filter(|value| is_live(value.1)) else {
            if !self.header.is_snapshot {
                self.write_line(Some(key), Operation::Delete);
            }
            return Ok(());
        };
        let create_put = |value_type: ValueType, value| Operation::Put {
            r#type: value_type.name(),
            value,
            deadline_ms,
        };
        let create_member = |member| Element::Member(Text(member));
        let (value_type, elements): (_, &mut dyn Iterator<Item = Element>) = match value {
            ValueView::String(bytes) => {
                self.write_line(
                    Some(key),
                    create_put(ValueType::String, Value::String(Text(bytes))),
                );
                return Ok(());
            }
            ValueView::Json(view) => {
                let text = Value::Json(view.get_latest().to_string());
                self.write_line(Some(key), create_put(ValueType::Json, text));
                return Ok(());
            }
            ValueView::Hash(hash) => (
                ValueType::Hash,
                &mut sort_items(hash.iter()).filter_map(move |(field, value)| {
                    let deadline_ms = hash.get_deadline(field);
                    is_live(deadline_ms).then_some(Element::Field {
                        field: Text(field),
                        value: Text(value),
                        deadline_ms,
                    })
                }),
            ),
            ValueView::List(list) => (ValueType::List, &mut list.iter().map(create_member)),
            ValueView::Set(set) => (ValueType::Set, &mut sort_items(set.iter()).map(create_member)),
            ValueView::SortedSet(set) => (
                ValueType::SortedSet,
                &mut set
                    .iter()
                    .map(|(member, score)| Element::Score { member: Text(member), score }),
            ),
            ValueView::Stream(stream) => {
                (ValueType::Stream, &mut stream.iter_from(StreamId::MIN).map(Element::from_entry))
            }
        };
        let first_part = take_elements(elements);
        // Each of its fields has expired.
        if first_part.is_empty() && value_type == ValueType::Hash && self.header.is_snapshot {
            return Ok(());
        }
        self.write_line(Some(key), create_put(value_type, Value::Elements(first_part)));
        self.write_elements(key, elements, |value| Operation::Add {
            r#type: value_type.name(),
            value,
        });
        match value {
            ValueView::Stream(stream) => self.write_stream_state(key, stream),
            _ => Ok(()),
        }
    }

    /// Writes what the entries do not imply.
    fn write_stream_state(&mut self, key: &[u8], stream: &Stream) -> Result<()> {
        let implied = StreamMetadata {
            last_id: stream.get_last_entry_id().unwrap_or_default(),
            max_deleted_id: StreamId::MIN,
            added_count: stream.len() as u64,
        };
        if stream.get_metadata() != implied {
            self.write_stream_delta(key, StreamDelta::SetMetadata(stream.get_metadata()))?;
        }
        let mut deltas = Vec::new();
        stream.encode_clients_as_deltas(|delta| deltas.push(delta.to_vec()));
        deltas
            .iter()
            .try_for_each(|delta| self.write_stream_delta(key, postcard::from_bytes(delta)?))
    }
}
