//! The lines that change an existing key.

use anyhow::{Context, Result, bail};
use tercet_data::ValueType;
use tercet_data::effect::Change;
use tercet_data::stream::{Stream, StreamDelta, StreamId};

use super::LineWriter;
use super::operation::{Element, Id, Operation, Text, get_end_name};

impl LineWriter<'_> {
    /// `changes` has one delta, or member updates of one kind, which share their lines.
    pub(super) fn write_changes<'a>(
        &mut self,
        key: &[u8],
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Result<()> {
        let (mut elements, mut added_type) = (Vec::new(), None);
        for change in changes {
            let mut add_element = |value_type, element| {
                added_type = value_type;
                elements.push(element);
                None
            };
            let operation = match change {
                Change::RemoveMember(member) => add_element(None, Element::Member(Text(member))),
                Change::SetField { name, value, deadline_ms } => add_element(
                    Some(ValueType::Hash),
                    Element::Field { field: Text(name), value: Text(value), deadline_ms },
                ),
                Change::AddMember(member) => {
                    add_element(Some(ValueType::Set), Element::Member(Text(member)))
                }
                Change::SetScore { member, score } => add_element(
                    Some(ValueType::SortedSet),
                    Element::Score { member: Text(member), score },
                ),
                Change::SetDeadline(deadline_ms) => Some(Operation::SetDeadline { deadline_ms }),
                Change::SetRange { offset, bytes } => {
                    Some(Operation::SetRange { offset, value: Text(bytes) })
                }
                Change::Push { end, elements } => Some(Operation::Push {
                    side: get_end_name(end),
                    value: elements.into_iter().map(Text).collect(),
                }),
                Change::Pop { end, count } => {
                    Some(Operation::Pop { side: get_end_name(end), count })
                }
                Change::SetElement { index, element } => {
                    Some(Operation::SetElement { offset: index, value: Text(element) })
                }
                Change::InsertElement { index, element } => {
                    Some(Operation::InsertElement { offset: index, value: Text(element) })
                }
                Change::RemoveElements { max_count, from, element } => {
                    Some(Operation::RemoveElements {
                        side: get_end_name(from),
                        // A JSON parser may read a larger number as a float.
                        count: max_count.min((1 << f64::MANTISSA_DIGITS) - 1),
                        value: Text(element),
                    })
                }
                Change::RemoveIndexes(offsets) => Some(Operation::RemoveOffsets { offsets }),
                Change::UpdateJson(delta) => Some(delta.into()),
                Change::UpdateStream(delta) => {
                    self.write_stream_delta(key, delta).map(|()| None)?
                }
            };
            operation.into_iter().for_each(|operation| self.write_line(Some(key), operation));
        }
        self.write_elements(key, &mut elements.into_iter(), |elements| match added_type {
            Some(value_type) => Operation::Add { r#type: value_type.name(), value: elements },
            None => Operation::Remove { members: elements },
        });
        Ok(())
    }

    pub(super) fn write_stream_delta(&mut self, key: &[u8], delta: StreamDelta) -> Result<()> {
        let convert_ids = |ids: &[StreamId]| ids.iter().copied().map(Id).collect();
        let mut stream = Stream::default();
        let operation = match delta {
            StreamDelta::Append { id, .. } => {
                let entry = stream.apply(&delta).and_then(|()| stream.get_entry(id));
                let value =
                    vec![Element::from_entry(entry.context("a stream entry is malformed")?)];
                Operation::Add { r#type: ValueType::Stream.name(), value }
            }
            StreamDelta::AppendChunk { .. } => bail!("a stream's chunk follows no replacement"),
            StreamDelta::Delete(id) => Operation::DeleteEntry { id: Id(id) },
            StreamDelta::Trim(count) => Operation::Trim { count },
            StreamDelta::SetMetadata(metadata) => Operation::SetStreamInfo {
                last_id: Id(metadata.last_id),
                max_deleted_id: Id(metadata.max_deleted_id),
                entries_added: metadata.added_count,
            },
            StreamDelta::SetGroup { group, position } => Operation::SetGroup {
                group: Text(group),
                last_delivered_id: Id(position.last_delivered_id),
                entries_read: position.read_count,
            },
            StreamDelta::DeleteGroup { group } => Operation::DeleteGroup { group: Text(group) },
            StreamDelta::SetConsumer { group, consumer, activity } => Operation::SetConsumer {
                group: Text(group),
                consumer: Text(consumer),
                seen_ms: activity.seen_ms,
                active_ms: activity.active_ms,
            },
            StreamDelta::DeleteConsumer { group, consumer } => {
                Operation::DeleteConsumer { group: Text(group), consumer: Text(consumer) }
            }
            StreamDelta::Deliver { group, consumer, ids, delivery } => Operation::Deliver {
                group: Text(group),
                consumer: Text(consumer),
                ids: convert_ids(&ids),
                delivery_ms: delivery.time_ms,
                delivery_count: delivery.count,
            },
            StreamDelta::Acknowledge { group, ids } => {
                Operation::Acknowledge { group: Text(group), ids: convert_ids(&ids) }
            }
            StreamDelta::SetDeduplicationLimits(limits) => Operation::SetMessageLimits {
                duration_seconds: limits.duration_seconds,
                max_count: limits.max_message_count,
            },
            StreamDelta::RecordMessage { producer, message, id } => Operation::RecordMessage {
                producer: Text(producer),
                message: Text(message),
                id: Id(id),
            },
            StreamDelta::RemoveMessages { before_ms, max_count } => {
                Operation::RemoveMessages { before_ms, max_count }
            }
            StreamDelta::SetMessageCounts(counts) => Operation::SetMessageCounts {
                recorded_count: counts.recorded_count,
                duplicate_count: counts.duplicate_count,
            },
        };
        self.write_line(Some(key), operation);
        Ok(())
    }
}
