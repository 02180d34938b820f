//! Parsing and formatting of entry IDs.

use tercet_data::stream::StreamId;
use tercet_resp::ReplyWriter;

use crate::CommandResult;

const INVALID_ID_MESSAGE: &str = "Invalid stream ID specified as stream command argument";

fn parse_with_default_sequence(argument: &[u8], default_sequence: u64) -> CommandResult<StreamId> {
    let mut parts = argument.splitn(2, |&byte| byte == b'-').map(|part| {
        match tercet_resp::parse_integer(part) {
            Some(value) => u64::try_from(value).ok(),
            None => str::from_utf8(part.trim_ascii_start()).ok()?.parse().ok(),
        }
    });
    let milliseconds = parts.next().flatten().ok_or(INVALID_ID_MESSAGE)?;
    let sequence = parts.next().unwrap_or(Some(default_sequence)).ok_or(INVALID_ID_MESSAGE)?;
    Ok(StreamId { milliseconds, sequence })
}

/// Parses `milliseconds[-sequence]`.
pub(super) fn parse_id(argument: &[u8]) -> CommandResult<StreamId> {
    parse_with_default_sequence(argument, 0)
}

/// As [`parse_id`], and also accepts `-` and `+` for the smallest and largest ID.
pub(super) fn parse_id_or_extreme(
    argument: &[u8],
    default_sequence: u64,
) -> CommandResult<StreamId> {
    match argument {
        b"-" => Ok(StreamId::MIN),
        b"+" => Ok(StreamId::MAX),
        _ => parse_with_default_sequence(argument, default_sequence),
    }
}

/// Parses the start of an interval, which `(` makes exclusive, to the first ID that it includes.
pub(super) fn parse_interval_start(argument: &[u8]) -> CommandResult<StreamId> {
    match argument {
        [b'(', id @ ..] => {
            Ok(parse_id(id)?.get_successor().ok_or("invalid start ID for the interval")?)
        }
        _ => parse_id_or_extreme(argument, 0),
    }
}

/// Parses the end of an interval, which `(` makes exclusive, to the last ID that it includes.
pub(super) fn parse_interval_end(argument: &[u8]) -> CommandResult<StreamId> {
    let Some(id) = argument.strip_prefix(b"(") else {
        return parse_id_or_extreme(argument, u64::MAX);
    };
    Ok(parse_with_default_sequence(id, u64::MAX)?
        .get_predecessor()
        .ok_or("invalid end ID for the interval")?)
}

/// Parses IDs, and returns them sorted and without duplicates.
pub(super) fn parse_id_set(arguments: &[&[u8]]) -> CommandResult<Vec<StreamId>> {
    let mut ids =
        arguments.iter().map(|argument| parse_id(argument)).collect::<CommandResult<Vec<_>>>()?;
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

pub(super) fn write_id(reply: &mut ReplyWriter, id: StreamId) {
    let mut text = smallvec::SmallVec::<[u8; 64]>::new();
    text.extend_from_slice(itoa::Buffer::new().format(id.milliseconds).as_bytes());
    text.push(b'-');
    text.extend_from_slice(itoa::Buffer::new().format(id.sequence).as_bytes());
    reply.write_bulk(text);
}
