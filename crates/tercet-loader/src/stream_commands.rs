//! Streams that are too large for one RESTORE.

use std::collections::BTreeSet;

use tercet_data::stream::{DeduplicationLimits, Stream, StreamId};

use crate::Pipeline;

/// Returns an upper bound.
pub(crate) fn estimate_payload_bytes(stream: &Stream) -> usize {
    const FIELD_OVERHEAD_BYTES: usize = 20;
    const RECORD_OVERHEAD_BYTES: usize = 100;
    let measure_field =
        |(name, value): (&[u8], &[u8])| name.len() + value.len() + FIELD_OVERHEAD_BYTES;
    let entries =
        stream.iter_from(StreamId::MIN).map(|entry| entry.iter_fields().map(measure_field).sum());
    let groups = stream.get_groups().iter().flat_map(|(name, group)| {
        let names = group.consumers.keys().map(|name| name.len()).chain([name.len()]);
        names.chain(std::iter::repeat_n(0, group.pending_entries.len()))
    });
    let producers = stream.get_deduplication().map(|state| state.get_heap_bytes());
    let size_bytes: usize = entries
        .chain(groups)
        .chain(producers)
        .map(|bytes: usize| bytes + RECORD_OVERHEAD_BYTES)
        .sum();
    size_bytes + RECORD_OVERHEAD_BYTES
}

pub fn format_stream_id(id: StreamId) -> String {
    format!("{}-{}", id.milliseconds, id.sequence)
}

impl Pipeline {
    /// Adds commands that create `key` in Tercet, with the deadline `interim_deadline_ms`. The
    /// consumers' idle times restart.
    pub(crate) fn add_stream(
        &mut self,
        key: &[u8],
        stream: &Stream,
        interim_deadline_ms: Option<u64>,
    ) {
        // XCLAIM and XIDMPRECORD need the entry, so a deleted one gets a placeholder.
        let pending_ids =
            stream.get_groups().values().flat_map(|group| group.pending_entries.keys().copied());
        let producers =
            stream.get_deduplication().into_iter().flat_map(|state| state.get_producers());
        let messages = producers.flat_map(|(name, producer)| {
            producer.iter_messages().map(move |(message, id)| (name, message, id))
        });
        let messages = Vec::from_iter(messages);
        let deleted_ids: BTreeSet<_> = (pending_ids
            .chain(messages.iter().map(|message| message.2)))
        .filter(|&id| stream.get_entry(id).is_none())
        .collect();
        let (mut entries, mut placeholder_ids) =
            (stream.iter_from(StreamId::MIN).peekable(), deleted_ids.iter().peekable());
        loop {
            let is_next = |id: &&StreamId| entries.peek().is_none_or(|entry| **id < entry.id);
            let (id, fields) = if let Some(&id) = placeholder_ids.next_if(is_next) {
                (id, vec![&b""[..]; 2])
            } else if let Some(entry) = entries.next() {
                (entry.id, entry.iter_fields().flat_map(|(name, value)| [name, value]).collect())
            } else {
                break;
            };
            let id = format_stream_id(id);
            let arguments = [&[b"XADD", key, id.as_bytes()], &fields[..]].concat();
            self.add_command(&arguments);
            self.add_deadline(b"PEXPIREAT", key, interim_deadline_ms, &[]);
        }
        if stream.is_empty() && deleted_ids.is_empty() {
            self.add_command(&[b"XGROUP", b"CREATE", key, b"temporary", b"0", b"MKSTREAM"]);
            self.add_command(&[b"XGROUP", b"DESTROY", key, b"temporary"]);
        }
        self.add_deduplication_limits(key, stream);
        for (producer, message, id) in messages {
            let id = format_stream_id(id);
            self.add_command(&[b"XIDMPRECORD", key, producer, message, id.as_bytes()]);
        }
        let mut add_command = |prefix: &[&[u8]], words: String| {
            self.add_command(
                &[prefix, &Vec::from_iter(words.split_whitespace().map(str::as_bytes))].concat(),
            );
        };
        for (name, group) in stream.get_groups() {
            add_command(&[b"XGROUP", b"CREATE", key, name], "0".to_owned());
            for consumer in group.consumers.keys() {
                add_command(&[b"XGROUP", b"CREATECONSUMER", key, name, consumer], String::new());
            }
            for (&id, entry) in &group.pending_entries {
                let (id, time_ms, count) =
                    (format_stream_id(id), entry.delivery.time_ms, entry.delivery.count);
                add_command(
                    &[b"XCLAIM", key, name, &entry.consumer_name],
                    format!("0 {id} TIME {time_ms} RETRYCOUNT {count} FORCE JUSTID"),
                );
            }
        }
        // Unlike XDEL, XTRIM leaves the greatest deleted ID, which XSETID cannot reset to zero.
        let first_id = stream.iter_from(StreamId::MIN).next().map(|entry| entry.id);
        for &id in first_id.into_iter().flat_map(|first_id| deleted_ids.range(first_id..)) {
            add_command(&[b"XDEL", key], format_stream_id(id));
        }
        add_command(&[b"XTRIM", key], format!("MAXLEN {}", stream.len()));
        let metadata = stream.get_metadata();
        let [last_id, deleted_id] =
            [metadata.last_id, metadata.max_deleted_id].map(format_stream_id);
        // XSETID refuses a last ID below a deleted placeholder, so that is lowered first.
        if let Some(&id) = deleted_ids.last().filter(|&&id| id > metadata.last_id) {
            let lowest_id = StreamId { milliseconds: 0, sequence: 1 };
            let [id, deleted_id] =
                [id, metadata.max_deleted_id.max(lowest_id)].map(format_stream_id);
            add_command(&[b"XSETID", key], format!("{id} MAXDELETEDID {deleted_id}"));
        }
        add_command(
            &[b"XSETID", key],
            format!("{last_id} ENTRIESADDED {} MAXDELETEDID {deleted_id}", metadata.added_count),
        );
        for (name, group) in stream.get_groups() {
            let id = format_stream_id(group.position.last_delivered_id);
            let count =
                group.position.read_count.and_then(|count| i64::try_from(count).ok()).unwrap_or(-1);
            add_command(&[b"XGROUP", b"SETID", key, name], format!("{id} ENTRIESREAD {count}"));
        }
    }

    pub(crate) fn add_deduplication_limits(&mut self, key: &[u8], stream: &Stream) {
        let Some(state) = stream.get_deduplication() else { return };
        let DeduplicationLimits { duration_seconds, max_message_count } = state.get_limits();
        let limits = format!("IDMP-DURATION {duration_seconds} IDMP-MAXSIZE {max_message_count}");
        let prefix = [b"XCFGSET", key].into_iter();
        self.add_command(&Vec::from_iter(prefix.chain(limits.split(' ').map(str::as_bytes))));
    }
}
