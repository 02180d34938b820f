//! Stream commands that do not involve consumer groups.

pub(crate) mod deduplication;
pub(crate) mod group;
mod id;
pub(crate) mod info;
pub(crate) mod pending;
pub(crate) mod read;
pub(crate) mod references;
pub(crate) mod trim;

use tercet_data::End;
use tercet_data::stream::{
    GroupPosition, StreamDelta, StreamEntry, StreamId, StreamMetadata, encode_items,
};
use tercet_resp::ReplyWriter;

use self::deduplication::{MessageOption, find_expired_messages};
use self::id::{parse_id, parse_id_set, parse_interval_end, parse_interval_start, write_id};
use self::trim::TrimOptions;
use super::finish_counted_change;
use crate::arguments::Options;
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Applies and logs `delta`, creating the stream if it is absent.
fn apply_delta(context: &mut Context, key: &[u8], delta: StreamDelta) -> CommandResult {
    Ok(context.transaction.apply_stream_delta(key, &delta.encode())?)
}

fn write_entry(reply: &mut ReplyWriter, entry: StreamEntry) {
    reply.write_array_header(2);
    write_id_and_fields(reply, entry);
}

fn write_id_and_fields(reply: &mut ReplyWriter, entry: StreamEntry) {
    write_id(reply, entry.id);
    reply.write_array_header(entry.field_count * 2);
    for (name, value) in entry.iter_fields() {
        reply.write_bulk(name);
        reply.write_bulk(value);
    }
}

/// Writes an array whose length is not known in advance.
fn write_array<T>(
    reply: &mut ReplyWriter,
    elements: impl IntoIterator<Item = T>,
    mut write_element: impl FnMut(&mut ReplyWriter, T),
) {
    let (offset, mut element_count) = (reply.get_offset(), 0);
    for element in elements {
        write_element(reply, element);
        element_count += 1;
    }
    reply.insert_array_header(offset, element_count);
}

/// The ID argument of XADD.
#[derive(Clone, Copy, PartialEq)]
enum RequestedId {
    Automatic,
    AutomaticSequence(u64),
    Explicit(StreamId),
}

impl RequestedId {
    fn parse(argument: &[u8]) -> CommandResult<Self> {
        match argument {
            b"*" => Ok(Self::Automatic),
            [time @ .., b'-', b'*'] if !time.contains(&b'-') => {
                Ok(Self::AutomaticSequence(parse_id(time)?.milliseconds))
            }
            _ => parse_id(argument).map(Self::Explicit),
        }
    }

    fn resolve_id(self, last_id: StreamId, now_ms: u64) -> CommandResult<StreamId> {
        let next_id = last_id
            .get_successor()
            .ok_or("The stream has exhausted the last possible ID, unable to add more items")?;
        let get_first_id_from = |milliseconds| next_id.max(StreamId { milliseconds, sequence: 0 });
        match self {
            Self::Automatic => Ok(get_first_id_from(now_ms)),
            Self::AutomaticSequence(time) if time >= next_id.milliseconds => {
                Ok(get_first_id_from(time))
            }
            Self::Explicit(id) if id >= next_id => Ok(id),
            _ => {
                Err("The ID specified in XADD is equal or smaller than the target stream top item"
                    .into())
            }
        }
    }
}

pub(crate) fn execute_xadd(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let (mut trim_options, mut creates_stream) = (TrimOptions::default(), true);
    let (mut options, mut message_option) = (Options::new(&arguments[2..]), None);
    loop {
        if options.take_flag("NOMKSTREAM") {
            creates_stream = false;
        } else if !trim_options.parse_option(&mut options)?
            && !MessageOption::parse_into(&mut message_option, &mut options)?
        {
            break;
        }
    }
    let requested_id = options.take_operand().ok().map(RequestedId::parse).transpose()?;
    let has_given_id = requested_id.is_some_and(|id| id != RequestedId::Automatic);
    if message_option.is_some() && has_given_id && !context.is_import() {
        return Err("syntax error, IDMP/IDMPAUTO can be used only with auto-generated IDs".into());
    }
    trim_options.check_limit()?;
    let items = options.remaining;
    let requested_id = requested_id
        .filter(|_| !items.is_empty() && items.len().is_multiple_of(2))
        .ok_or(CommandError::WrongArity("xadd"))?;
    if requested_id == RequestedId::Explicit(StreamId::MIN) {
        return Err("The ID specified in XADD must be greater than 0-0".into());
    }

    let message =
        message_option.map(|option| option.resolve_message(context, items)).transpose()?;
    if let Some(message) = &message
        && !has_given_id
        && let Some(id) = message.find_original(context, key)?
    {
        write_id(&mut context.reply, id);
        return Ok(());
    }
    let now_ms = context.get_activity_time_ms();
    let stream = context.transaction.get_stream(key)?;
    if stream.is_none() && !creates_stream {
        context.reply.write_null();
        return Ok(());
    }
    let last_id = stream.map(|stream| stream.get_metadata().last_id);
    let id = requested_id.resolve_id(last_id.unwrap_or_default(), now_ms)?;
    if let Some(delta) = stream.and_then(|stream| find_expired_messages(stream, now_ms)) {
        apply_delta(context, key, delta)?;
    }
    apply_delta(context, key, StreamDelta::Append { id, items: &encode_items(items) })?;
    if let Some(message) = message {
        message.record_entry(context, key, id)?;
    }
    context.emit_event(EventClasses::STREAM, "xadd", key);
    write_id(&mut context.reply, id);
    trim_options.trim_stream(context, key).map(drop)
}

pub(crate) fn execute_xtrim(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let removed_count =
        TrimOptions::parse(Options::new(&arguments[2..]))?.trim_stream(context, arguments[1])?;
    context.reply.write_count(removed_count);
    Ok(())
}

pub(crate) fn execute_xlen(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_count(
        context.transaction.get_stream(arguments[1])?.map_or(0, |stream| stream.len()),
    );
    Ok(())
}

/// XRANGE, or XREVRANGE if `origin` is the back.
pub(crate) fn execute_xrange(
    context: &mut Context,
    arguments: &[&[u8]],
    origin: End,
) -> CommandResult {
    let (start, end) = if origin == End::Front {
        (arguments[2], arguments[3])
    } else {
        (arguments[3], arguments[2])
    };
    let (start, end) = (parse_interval_start(start)?, parse_interval_end(end)?);
    let mut count = usize::MAX;
    let mut options = Options::new(&arguments[4..]);
    while options.take_flag("COUNT") {
        count = options.take_integer()?.max(0) as usize;
    }
    options.expect_end()?;
    let is_in_range = |entry: &StreamEntry| (start..=end).contains(&entry.id);
    let reply = &mut context.reply;
    match (context.transaction.get_stream(arguments[1])?, origin) {
        (None, _) => reply.write_array_header(0),
        _ if count == 0 => reply.write_null_array(),
        (Some(stream), End::Front) => write_array(
            reply,
            stream.iter_from(start).take_while(is_in_range).take(count),
            write_entry,
        ),
        (Some(stream), End::Back) => write_array(
            reply,
            stream.iter_back_from(end).take_while(is_in_range).take(count),
            write_entry,
        ),
    }
    Ok(())
}

pub(crate) fn execute_xdel(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, mut ids) = (arguments[1], Vec::new());
    if let Some(stream) = context.transaction.get_stream(key)? {
        ids = parse_id_set(&arguments[2..])?;
        ids.retain(|&id| stream.get_entry(id).is_some());
    }
    ids.iter().try_for_each(|&id| apply_delta(context, key, StreamDelta::Delete(id)))?;
    finish_counted_change(context, key, (EventClasses::STREAM, "xdel"), ids.len())
}

pub(crate) fn execute_xsetid(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, last_id) = (arguments[1], parse_id(arguments[2])?);
    let check_lower_bound = |bound: StreamId, description: &str| -> CommandResult<StreamId> {
        if last_id < bound {
            Err(format!("The ID specified in XSETID is smaller than {description}").into())
        } else {
            Ok(bound)
        }
    };
    let (mut added_count, mut max_deleted_id) = (None, StreamId::MIN);
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"ENTRIESADDED" => {
                added_count = Some(
                    u64::try_from(options.take_integer()?)
                        .map_err(|_| "entries_added must be positive")?,
                )
            }
            b"MAXDELETEDID" => {
                max_deleted_id = check_lower_bound(
                    parse_id(options.take_operand()?)?,
                    "the provided max_deleted_entry_id",
                )?
            }
            _ => return Err(CommandError::Syntax),
        }
    }
    let stream = context.transaction.get_stream(key)?.ok_or(CommandError::NoSuchKey)?;
    let old_metadata = stream.get_metadata();
    check_lower_bound(old_metadata.max_deleted_id, "current max_deleted_entry_id")?;
    check_lower_bound(
        stream.get_last_entry_id().unwrap_or_default(),
        "the target stream top item",
    )?;
    if added_count.is_some_and(|count| count < stream.len() as u64) {
        return Err(
            "The entries_added specified in XSETID is smaller than the target stream length".into(),
        );
    }
    if max_deleted_id == StreamId::MIN {
        max_deleted_id = old_metadata.max_deleted_id;
    }
    let added_count = added_count.unwrap_or(old_metadata.added_count);
    let groups = stream.get_groups().iter().map(|(name, group)| (name, group.position));
    let groups = groups.filter(|(_, position)| position.read_count > Some(added_count));
    for (group, position) in Vec::from_iter(groups.map(|(name, position)| (name.clone(), position)))
    {
        let position = GroupPosition { read_count: Some(added_count), ..position };
        apply_delta(context, key, StreamDelta::SetGroup { group: &group, position })?;
    }
    apply_delta(
        context,
        key,
        StreamDelta::SetMetadata(StreamMetadata { last_id, max_deleted_id, added_count }),
    )?;
    context.emit_event(EventClasses::STREAM, "xsetid", key);
    context.reply.write_ok();
    Ok(())
}
