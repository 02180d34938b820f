//! Commands that a source replicates in a form that Tercet refuses, or would apply differently.

use tercet_rdb::{PORTABLE_VERSION, finish_payload};
use tercet_resp::{encode_request, parse_integer};

use super::commands::SourceState;

/// The version and the checksum.
const PAYLOAD_TRAILER_BYTES: usize = 10;

fn find_option(arguments: &[&[u8]], start_index: usize, option: &str) -> Option<usize> {
    let is_option = |argument: &&[u8]| argument.eq_ignore_ascii_case(option.as_bytes());
    Some(start_index + arguments.get(start_index..)?.iter().position(is_option)?)
}

fn encode_parts(parts: &[&[&[u8]]]) -> Option<Vec<u8>> {
    let mut request = Vec::new();
    encode_request(&mut request, &parts.concat());
    Some(request)
}

/// Returns the request to send in place of the command `name`, or `None` to send it unchanged.
pub fn rewrite_command(name: &str, arguments: &[&[u8]], source: SourceState) -> Option<Vec<u8>> {
    match name {
        "xclaim" if source.is_redis_6 => encode_parts(&[arguments, &[b"KEEPDELETED"]]),
        "xadd" | "xtrim" => remove_trim_limit(arguments),
        "hpexpireat" => move_fields_last(arguments, 1),
        "hsetex" => move_fields_last(arguments, 2),
        "restore" => rewrite_restore(arguments, source.now_ms),
        _ if source.is_redis_6 => rewrite_relative_expiry(name, arguments, source.now_ms),
        _ => None,
    }
}

/// The patterns of a standalone source's SORT can name any slot. Returns the arguments of a SORT that
/// stores a list of the same length, which the cut-over replaces, or `None` for another command.
pub fn rewrite_sort_patterns<'a>(arguments: &[&'a [u8]]) -> Option<Vec<&'a [u8]>> {
    let mut arguments = arguments[0].eq_ignore_ascii_case(b"SORT").then(|| arguments.to_vec())?;
    let mut options = arguments.iter_mut().skip(2);
    while let Some(keyword) = options.next() {
        match &keyword.to_ascii_uppercase()[..] {
            b"BY" => *options.next()? = b"nosort",
            b"GET" => *options.next()? = b"#",
            b"STORE" => _ = options.next(),
            _ => {}
        }
    }
    Some(arguments)
}

/// Removes the next option of XADD or XTRIM from `remaining`, and returns it with its operands.
fn take_stream_option<'a>(remaining: &mut &'a [&'a [u8]]) -> Option<&'a [&'a [u8]]> {
    let length = match &remaining.first()?.to_ascii_uppercase()[..] {
        b"MAXLEN" | b"MINID" if matches!(remaining.get(1), Some(&(b"=" | b"~"))) => 3,
        b"IDMP" => 3,
        b"MAXLEN" | b"MINID" | b"LIMIT" | b"IDMPAUTO" => 2,
        b"NOMKSTREAM" | b"KEEPREF" | b"DELREF" | b"ACKED" => 1,
        _ => return None,
    };
    remaining.split_off(..length)
}

/// A source replicates an XADD that added an entry with that entry's ID, and a duplicate with `*`.
pub fn is_duplicate_entry(arguments: &[&[u8]]) -> bool {
    let mut remaining = &arguments[2..];
    while take_stream_option(&mut remaining).is_some() {}
    matches!(remaining, [b"*", ..])
}

pub fn has_message_id(arguments: &[&[u8]]) -> bool {
    let mut remaining = &arguments[2..];
    std::iter::from_fn(|| take_stream_option(&mut remaining))
        .any(|option| option[0].to_ascii_uppercase().starts_with(b"IDMP"))
}

/// A source makes an approximate trim exact and keeps its `LIMIT`, which only a replica accepts.
fn remove_trim_limit(arguments: &[&[u8]]) -> Option<Vec<u8>> {
    let (mut kept, mut remaining) = (arguments[..2].to_vec(), &arguments[2..]);
    while let Some(option) = take_stream_option(&mut remaining) {
        kept.extend(if option[0].eq_ignore_ascii_case(b"LIMIT") { &[] } else { option });
    }
    (kept.len() + remaining.len() < arguments.len()).then(|| encode_parts(&[&kept, remaining]))?
}

/// Redis 8 accepts options after the `FIELDS` clause.
fn move_fields_last(arguments: &[&[u8]], arguments_per_field: usize) -> Option<Vec<u8>> {
    let start = find_option(arguments, 2, "FIELDS")?;
    let field_count = usize::try_from(parse_integer(arguments.get(start + 1)?)?).ok()?;
    let end = field_count.checked_mul(arguments_per_field)?.checked_add(start + 2)?;
    let options = arguments.get(end..).filter(|options| !options.is_empty())?;
    encode_parts(&[&arguments[..start], options, &arguments[start..end]])
}

/// Redis 6.2 replicates relative TTLs, which the target would add to its stopped clock.
fn convert_ttl(ttl: &[u8], is_seconds: bool, now_ms: u64) -> Option<Vec<u8>> {
    let ttl_ms = parse_integer(ttl)?.saturating_mul(if is_seconds { 1000 } else { 1 });
    Some(ttl_ms.saturating_add_unsigned(now_ms).to_string().into_bytes())
}

/// Redis replicates HIMPORT as a RESTORE whose payload has no checksum.
fn rewrite_restore(arguments: &[&[u8]], now_ms: u64) -> Option<Vec<u8>> {
    let length = arguments[3].len().checked_sub(PAYLOAD_TRAILER_BYTES)?;
    let mut payload = arguments[3][..length].to_vec();
    finish_payload(&mut payload, PORTABLE_VERSION);
    if arguments[2] == b"0" || find_option(arguments, 4, "ABSTTL").is_some() {
        return encode_parts(&[&arguments[..3], &[&payload], &arguments[4..]]);
    }
    let deadline = convert_ttl(arguments[2], false, now_ms)?;
    encode_parts(&[&arguments[..2], &[&deadline, &payload], &arguments[4..], &[b"ABSTTL"]])
}

fn rewrite_relative_expiry(name: &str, arguments: &[&[u8]], now_ms: u64) -> Option<Vec<u8>> {
    let convert = |index: usize, is_seconds| convert_ttl(arguments.get(index)?, is_seconds, now_ms);
    match name {
        "expire" | "pexpire" => {
            encode_parts(&[&[b"PEXPIREAT", arguments[1], &convert(2, name == "expire")?]])
        }
        "setex" | "psetex" => {
            let deadline = convert(2, name == "setex")?;
            encode_parts(&[&[b"SET", arguments[1], arguments[3], b"PXAT", &deadline]])
        }
        "set" => {
            let seconds_index = find_option(arguments, 3, "EX");
            let index = seconds_index.or_else(|| find_option(arguments, 3, "PX"))?;
            let deadline = convert(index + 1, seconds_index.is_some())?;
            encode_parts(&[&arguments[..index], &[b"PXAT", &deadline], &arguments[index + 2..]])
        }
        _ => None,
    }
}
