//! Streams: listpack nodes of entries, then counters, then consumer groups, then producers.
//!
//! A node holds its live and deleted entry counts, its shared field names and a zero. Each entry is
//! flags, its ID relative to the node's, its fields or only its values, and its element count.

use std::collections::BTreeMap;
use std::io::Read;

use tercet_data::stream::{
    ConsumerActivity, ConsumerGroup, Deduplication, DeduplicationLimits, Delivery, GroupPosition,
    MessageCounts, Stream, StreamDelta, StreamEntry, StreamId, StreamMetadata, encode_items,
};

use crate::decoder::Decoder;
use crate::encoder::Encoder;
use crate::packed::{ListpackBuilder, decode_listpack, parse_number};
use crate::{Bytes, ListpackSuffix, RdbError, Result, ValueFormat, format};

const DELETED_FLAG: u64 = 1;
const SHARED_NAMES_FLAG: u64 = 2;
/// Every entry of a node can repeat its shared names. This bounds the expansion of a crafted node.
const MAX_NODE_EXPANSION: usize = 512;
const INVALID_STREAM: RdbError = RdbError::Invalid("stream");

fn apply_delta(stream: &mut Stream, delta: StreamDelta) -> Result<()> {
    stream.apply(&delta).ok_or(INVALID_STREAM)
}

/// The unread elements of a node.
struct NodeCursor<'a>(&'a [Bytes<'static>]);

impl<'a> NodeCursor<'a> {
    fn take_elements(&mut self, count: u64) -> Result<&'a [Bytes<'static>]> {
        self.0.split_off(..count as usize).ok_or(INVALID_STREAM)
    }

    fn take_integer(&mut self) -> Result<u64> {
        parse_number(&self.take_elements(1)?[0]).map(i64::cast_unsigned)
    }
}

fn append_node(
    decoder: &mut Decoder<impl Read>,
    stream: &mut Stream,
    base_id: StreamId,
) -> Result<()> {
    let listpack = &decoder.read_string()?;
    decoder.check_packed_length(listpack)?;
    let elements = decode_listpack(listpack)?;
    let mut cursor = NodeCursor(&elements);
    cursor.take_elements(2)?;
    let name_count = cursor.take_integer()?;
    let names = cursor.take_elements(name_count)?;
    cursor.take_elements(1)?;
    let mut remaining_bytes = listpack.len() * MAX_NODE_EXPANSION;
    while !cursor.0.is_empty() {
        let flags = cursor.take_integer()?;
        let milliseconds = base_id.milliseconds.wrapping_add(cursor.take_integer()?);
        let id = StreamId {
            milliseconds,
            sequence: base_id.sequence.wrapping_add(cursor.take_integer()?),
        };
        let items = if flags & SHARED_NAMES_FLAG == 0 {
            let field_count = cursor.take_integer()?;
            encode_items(cursor.take_elements(field_count.saturating_mul(2))?)
        } else {
            decoder.charge_expansion(names.iter().map(|name| name.len() as u64).sum())?;
            let fields = names.iter().zip(cursor.take_elements(name_count)?);
            encode_items(&fields.flat_map(|(name, value)| [name, value]).collect::<Vec<_>>())
        };
        cursor.take_elements(1)?;
        remaining_bytes = remaining_bytes.checked_sub(items.len()).ok_or(INVALID_STREAM)?;
        if flags & DELETED_FLAG == 0 {
            apply_delta(stream, StreamDelta::Append { id, items: &items })?;
        }
    }
    Ok(())
}

impl ListpackSuffix {
    /// The length of the shortest string for which the two forms differ.
    pub const PROBE_BYTES: usize = 16_378;

    /// Returns a server's form, given its DUMP of a stream whose only value is [`Self::PROBE_BYTES`]
    /// bytes that are not zero.
    pub fn detect_from_dump(payload: &[u8]) -> Result<Self> {
        let mut decoder = Decoder::new(payload.get(1..).ok_or(INVALID_STREAM)?);
        let (_node_count, _base_id) = (decoder.read_length()?, decoder.read_string()?);
        // The entry's element count, its suffix and the terminator follow the value's suffix.
        match decoder.read_string()?[..] {
            [.., 0, 0xff, 0xff, _, _, _] => Ok(Self::Long),
            [.., 0x7f, 0xff, _, _, _] => Ok(Self::Short),
            _ => Err(INVALID_STREAM),
        }
    }
}

impl<R: Read> Decoder<R> {
    fn read_id(&mut self) -> Result<StreamId> {
        Ok(StreamId { milliseconds: self.read_length()?, sequence: self.read_length()? })
    }

    fn read_fixed_size_id(&mut self) -> Result<StreamId> {
        Ok(u128::from_be_bytes(self.read_array()?).into())
    }

    pub(crate) fn read_stream(&mut self, type_byte: u8) -> Result<Stream> {
        let mut stream = Stream::default();
        for _ in 0..self.read_length()? {
            let base_id = self.read_string()?[..].try_into().map_err(|_| INVALID_STREAM)?;
            append_node(self, &mut stream, u128::from_be_bytes(base_id).into())?;
        }
        let length = self.read_length()?;
        if length != stream.len() as u64 {
            return Err(INVALID_STREAM);
        }
        let mut metadata = StreamMetadata {
            last_id: self.read_id()?,
            max_deleted_id: StreamId::MIN,
            added_count: length,
        };
        if type_byte >= format::STREAM_WITH_COUNTERS {
            let _first_id = self.read_id()?;
            (metadata.max_deleted_id, metadata.added_count) =
                (self.read_id()?, self.read_length()?);
        }
        apply_delta(&mut stream, StreamDelta::SetMetadata(metadata))?;
        self.read_sequence(|decoder| decoder.read_group(&mut stream, type_byte))?;
        if type_byte >= format::STREAM_WITH_PRODUCERS {
            self.read_producers(&mut stream)?;
        }
        Ok(stream)
    }

    fn read_group(&mut self, stream: &mut Stream, type_byte: u8) -> Result<()> {
        let group = &self.read_string()?;
        let mut position = GroupPosition { last_delivered_id: self.read_id()?, read_count: None };
        if type_byte >= format::STREAM_WITH_COUNTERS {
            position.read_count = Some(self.read_length()?).filter(|&count| count != u64::MAX);
        } else {
            position.read_count = stream.estimate_read_count(position.last_delivered_id);
        }
        apply_delta(stream, StreamDelta::SetGroup { group, position })?;
        let mut deliveries = BTreeMap::from_iter(self.read_sequence(|decoder| {
            let id = decoder.read_fixed_size_id()?;
            Ok((
                id,
                Delivery {
                    time_ms: decoder.read_time()?.unwrap_or(0),
                    count: decoder.read_length()?,
                },
            ))
        })?);

        let mut consumers = self.read_sequence(|decoder| {
            let (name, seen_ms) = (decoder.read_string()?, decoder.read_time()?.unwrap_or(0));
            let active_ms = if type_byte >= format::STREAM_WITH_ACTIVE_TIMES {
                decoder.read_time()?
            } else {
                Some(seen_ms)
            };
            Ok((
                name,
                ConsumerActivity { seen_ms, active_ms },
                decoder.read_sequence(Self::read_fixed_size_id)?,
            ))
        })?;
        if type_byte >= format::STREAM_WITH_RELEASED_ENTRIES {
            // XNACK leaves entries pending without a consumer. An unnamed one keeps them claimable.
            let ids = self.read_sequence(Self::read_fixed_size_id)?;
            consumers.extend(
                (!ids.is_empty()).then(|| (Bytes::default(), ConsumerActivity::default(), ids)),
            );
        }
        for &(ref consumer, activity, ref ids) in &consumers {
            apply_delta(stream, StreamDelta::SetConsumer { group, consumer, activity })?;
            for id in ids {
                let delivery = deliveries.remove(id).ok_or(INVALID_STREAM)?;
                apply_delta(
                    stream,
                    StreamDelta::Deliver {
                        group,
                        consumer,
                        ids: std::slice::from_ref(id).into(),
                        delivery,
                    },
                )?;
            }
        }
        if deliveries.is_empty() { Ok(()) } else { Err(INVALID_STREAM) }
    }

    /// Redis writes this part for every stream, so one that has never used it gets no state.
    fn read_producers(&mut self, stream: &mut Stream) -> Result<()> {
        let limits = DeduplicationLimits {
            duration_seconds: self.read_length()?,
            max_message_count: self.read_length()?,
        };
        if limits != DeduplicationLimits::default() {
            apply_delta(stream, StreamDelta::SetDeduplicationLimits(limits))?;
        }
        self.read_sequence(|decoder| {
            let producer = &decoder.read_string()?;
            decoder.read_sequence(|decoder| {
                let (message, id) = (&decoder.read_string()?, decoder.read_id()?);
                apply_delta(stream, StreamDelta::RecordMessage { producer, message, id })
            })
        })?;
        let counts = MessageCounts {
            recorded_count: self.read_length()?,
            duplicate_count: self.read_length()?,
        };
        if counts != MessageCounts::default() {
            apply_delta(stream, StreamDelta::SetMessageCounts(counts))?;
        }
        Ok(())
    }
}

fn encode_node(entries: &[StreamEntry], suffix: ListpackSuffix) -> Vec<u8> {
    let first_entry = entries[0];
    let names: Vec<_> = first_entry.iter_fields().map(|(name, _)| name).collect();
    let mut listpack = ListpackBuilder::new(suffix);
    [entries.len(), 0, names.len()]
        .into_iter()
        .for_each(|count| listpack.push_integer(count as u64));
    names.iter().for_each(|name| listpack.push_string(name));
    listpack.push_integer(0);
    for entry in entries {
        let shares_names = entry.iter_fields().map(|(name, _)| name).eq(names.iter().copied());
        let field_count = entry.field_count as u64;
        listpack.push_integer(if shares_names { SHARED_NAMES_FLAG } else { 0 });
        listpack.push_integer(entry.id.milliseconds - first_entry.id.milliseconds);
        listpack.push_integer(entry.id.sequence.wrapping_sub(first_entry.id.sequence));
        if !shares_names {
            listpack.push_integer(field_count);
        }
        for (name, value) in entry.iter_fields() {
            if !shares_names {
                listpack.push_string(name);
            }
            listpack.push_string(value);
        }
        listpack.push_integer(if shares_names { 3 + field_count } else { 4 + 2 * field_count });
    }
    listpack.into_bytes()
}

impl Encoder {
    fn write_id(&mut self, id: StreamId) {
        self.write_length(id.milliseconds);
        self.write_length(id.sequence);
    }

    pub(crate) fn write_stream(&mut self, stream: &Stream, value_format: ValueFormat) {
        let deduplication = stream.get_deduplication().filter(|_| value_format.has_producers);
        self.output.push(match deduplication {
            Some(_) => format::STREAM_WITH_PRODUCERS,
            None => format::STREAM_WITH_ACTIVE_TIMES,
        });
        self.write_length(stream.get_chunk_count() as u64);
        let mut entries = stream.iter_from(StreamId::MIN);
        for (entry_count, _) in stream.iter_chunk_bounds() {
            let entries: Vec<_> = entries.by_ref().take(entry_count).collect();
            self.write_string(&u128::from(entries[0].id).to_be_bytes());
            self.write_string(&encode_node(&entries, value_format.suffix));
        }
        let metadata = stream.get_metadata();
        self.write_length(stream.len() as u64);
        [metadata.last_id, stream.get_first_id(), metadata.max_deleted_id]
            .into_iter()
            .for_each(|id| self.write_id(id));
        self.write_length(metadata.added_count);
        self.write_length(stream.get_groups().len() as u64);
        stream
            .get_groups()
            .iter()
            .for_each(|(name, group)| self.write_group(name, group, metadata.added_count));
        if let Some(state) = deduplication {
            self.write_producers(state);
        }
    }

    fn write_producers(&mut self, state: &Deduplication) {
        self.write_length(state.get_limits().duration_seconds);
        self.write_length(state.get_limits().max_message_count);
        self.write_length(state.get_producers().len() as u64);
        for (name, producer) in state.get_producers() {
            self.write_string(name);
            self.write_length(producer.iter_messages().len() as u64);
            for (message, id) in producer.iter_messages() {
                self.write_string(message);
                self.write_id(id);
            }
        }
        self.write_length(state.counts.recorded_count);
        self.write_length(state.counts.duplicate_count);
    }

    fn write_group(&mut self, name: &[u8], group: &ConsumerGroup, added_count: u64) {
        self.write_string(name);
        self.write_id(group.position.last_delivered_id);
        // Redis 8.10 refuses a higher count, which earlier releases have stored.
        self.write_length(group.position.read_count.min(Some(added_count)).unwrap_or(u64::MAX));
        self.write_length(group.pending_entries.len() as u64);
        for (&id, entry) in &group.pending_entries {
            self.output.extend(u128::from(id).to_be_bytes());
            self.output.extend(entry.delivery.time_ms.to_le_bytes());
            self.write_length(entry.delivery.count);
        }
        self.write_length(group.consumers.len() as u64);
        for (name, consumer) in &group.consumers {
            self.write_string(name);
            self.output.extend(consumer.activity.seen_ms.to_le_bytes());
            self.output.extend(consumer.activity.active_ms.unwrap_or(u64::MAX).to_le_bytes());
            self.write_length(consumer.pending_ids.len() as u64);
            self.output
                .extend(consumer.pending_ids.iter().flat_map(|&id| u128::from(id).to_be_bytes()));
        }
    }
}
