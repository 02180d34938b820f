//! XINFO.

use tercet_data::stream::{Consumer, ConsumerGroup, Delivery, Stream, StreamId};
use tercet_resp::ReplyWriter;

use super::deduplication::describe_state;
use super::group::GroupPath;
use super::id::write_id;
use super::{write_array, write_entry};
use crate::arguments::{is_keyword, parse_integer};
use crate::{CommandError, CommandResult, Context};

const DEFAULT_FULL_COUNT: usize = 10;

/// Writes the key of a map entry and returns `reply` for its value.
fn start_field<'r, 'b>(reply: &'r mut ReplyWriter<'b>, name: &str) -> &'r mut ReplyWriter<'b> {
    reply.write_bulk(name);
    reply
}

/// Writes 3 fields.
fn write_position_fields(reply: &mut ReplyWriter, stream: &Stream, group: &ConsumerGroup) {
    let (position, added_count) = (group.position, stream.get_metadata().added_count);
    let exact_read_count = position
        .read_count
        .filter(|_| !stream.has_deletion_from(position.last_delivered_id))
        .or_else(|| stream.estimate_read_count(position.last_delivered_id));
    let is_all_unread = position.last_delivered_id < stream.get_first_id()
        && !stream.has_deletion_from(StreamId::MIN);
    let lag = if stream.is_empty() || is_all_unread {
        Some(stream.len() as u64)
    } else {
        exact_read_count.map(|read_count| added_count.wrapping_sub(read_count))
    };
    write_id(start_field(reply, "last-delivered-id"), position.last_delivered_id);
    for (name, value) in [("entries-read", position.read_count), ("lag", lag)] {
        match value {
            Some(value) => start_field(reply, name).write_integer(value as i64),
            None => start_field(reply, name).write_null(),
        }
    }
}

pub(crate) fn execute_xinfo_groups(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let stream = context.transaction.get_stream(arguments[2])?.ok_or(CommandError::NoSuchKey)?;
    write_array(&mut context.reply, stream.get_groups(), |reply, (name, group)| {
        reply.write_map_header(6);
        start_field(reply, "name").write_bulk(name);
        start_field(reply, "consumers").write_count(group.consumers.len());
        start_field(reply, "pending").write_count(group.pending_entries.len());
        write_position_fields(reply, stream, group);
    });
    Ok(())
}

pub(crate) fn execute_xinfo_consumers(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (path, now_ms) =
        (GroupPath { key: arguments[2], group: arguments[3] }, context.get_activity_time_ms());
    let get_elapsed_ms = |time_ms| now_ms.saturating_sub(time_ms) as i64;
    let stream = context.transaction.get_stream(path.key)?.ok_or(CommandError::NoSuchKey)?;
    write_array(
        &mut context.reply,
        &path.require_group_in(stream)?.consumers,
        |reply, (name, consumer)| {
            reply.write_map_header(4);
            start_field(reply, "name").write_bulk(name);
            start_field(reply, "pending").write_count(consumer.pending_ids.len());
            start_field(reply, "idle").write_integer(get_elapsed_ms(consumer.activity.seen_ms));
            start_field(reply, "inactive")
                .write_integer(consumer.activity.active_ms.map_or(-1, get_elapsed_ms));
        },
    );
    Ok(())
}

pub(crate) fn execute_xinfo_stream(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let now_ms = context.get_activity_time_ms();
    let stream = context.transaction.get_stream(arguments[2])?.ok_or(CommandError::NoSuchKey)?;
    let full_count = match arguments[3..] {
        [] => None,
        [full] if is_keyword(full, "FULL") => Some(DEFAULT_FULL_COUNT),
        [full, keyword, count] if is_keyword(full, "FULL") && is_keyword(keyword, "COUNT") => {
            match parse_integer(count)? {
                0 => Some(usize::MAX),
                count => Some(count.try_into().unwrap_or(DEFAULT_FULL_COUNT)),
            }
        }
        _ => return Err(CommandError::from_subcommand_syntax(arguments)),
    };
    let (reply, metadata, chunk_count) =
        (&mut context.reply, stream.get_metadata(), stream.get_chunk_count());
    let counters = stream.get_deduplication().map(|state| describe_state(state, now_ms));
    let counters = counters.as_slice().as_flattened();
    reply.write_map_header(counters.len() + if full_count.is_some() { 9 } else { 10 });
    start_field(reply, "length").write_count(stream.len());
    start_field(reply, "radix-tree-keys").write_count(chunk_count);
    start_field(reply, "radix-tree-nodes").write_count(chunk_count + 1);
    write_id(start_field(reply, "last-generated-id"), metadata.last_id);
    write_id(start_field(reply, "max-deleted-entry-id"), metadata.max_deleted_id);
    start_field(reply, "entries-added").write_integer(metadata.added_count as i64);
    write_id(start_field(reply, "recorded-first-entry-id"), stream.get_first_id());
    for &(name, value) in counters {
        start_field(reply, name).write_integer(value as i64);
    }

    let mut entries = stream.iter_from(StreamId::MIN);
    if let Some(count) = full_count {
        write_array(start_field(reply, "entries"), entries.take(count), write_entry);
        write_array(start_field(reply, "groups"), stream.get_groups(), |reply, (name, group)| {
            write_full_group(reply, stream, name, group, count)
        });
        return Ok(());
    }
    start_field(reply, "groups").write_count(stream.get_groups().len());
    for (name, entry) in [
        ("first-entry", entries.next()),
        ("last-entry", stream.iter_back_from(StreamId::MAX).next()),
    ] {
        match entry {
            Some(entry) => write_entry(start_field(reply, name), entry),
            None => start_field(reply, name).write_null(),
        }
    }
    Ok(())
}

fn write_pending_entry(
    reply: &mut ReplyWriter,
    id: StreamId,
    consumer_name: Option<&[u8]>,
    delivery: Delivery,
) {
    reply.write_array_header(3 + usize::from(consumer_name.is_some()));
    write_id(reply, id);
    consumer_name.into_iter().for_each(|name| reply.write_bulk(name));
    reply.write_integer(delivery.time_ms as i64);
    reply.write_integer(delivery.count as i64);
}

fn write_full_group(
    reply: &mut ReplyWriter,
    stream: &Stream,
    name: &[u8],
    group: &ConsumerGroup,
    count: usize,
) {
    reply.write_map_header(7);
    start_field(reply, "name").write_bulk(name);
    write_position_fields(reply, stream, group);
    start_field(reply, "pel-count").write_count(group.pending_entries.len());
    write_array(
        start_field(reply, "pending"),
        group.pending_entries.iter().take(count),
        |reply, (id, entry)| {
            write_pending_entry(reply, *id, Some(&entry.consumer_name), entry.delivery);
        },
    );
    write_array(start_field(reply, "consumers"), &group.consumers, |reply, (name, consumer)| {
        write_full_consumer(reply, group, name, consumer, count)
    });
}

fn write_full_consumer(
    reply: &mut ReplyWriter,
    group: &ConsumerGroup,
    name: &[u8],
    consumer: &Consumer,
    count: usize,
) {
    reply.write_map_header(5);
    start_field(reply, "name").write_bulk(name);
    start_field(reply, "seen-time").write_integer(consumer.activity.seen_ms as i64);
    start_field(reply, "active-time")
        .write_integer(consumer.activity.active_ms.map_or(-1, |time_ms| time_ms as i64));
    start_field(reply, "pel-count").write_count(consumer.pending_ids.len());
    write_array(
        start_field(reply, "pending"),
        consumer.pending_ids.iter().take(count),
        |reply, id| {
            write_pending_entry(reply, *id, None, group.pending_entries[id].delivery);
        },
    );
}
