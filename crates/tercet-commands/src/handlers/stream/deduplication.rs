//! The options `IDMP` and `IDMPAUTO` of XADD, XCFGSET and XIDMPRECORD, as in Redis 8.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use tercet_data::stream::{
    Deduplication, DeduplicationLimits, MessageCounts, Stream, StreamDelta, StreamId,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::apply_delta;
use super::id::parse_id;
use crate::arguments::{Keyword, Options};
use crate::context::check_cluster_version;
use crate::{CommandError, CommandResult, Context, DEDUPLICATION_CLUSTER_VERSION};

/// One XADD removes at most this many expired messages, and records at most one.
const MAX_EXPIRED_COUNT: usize = 32;

/// The operands of `IDMP` or `IDMPAUTO`.
#[derive(Clone, Copy)]
pub(super) struct MessageOption<'a> {
    producer: &'a [u8],
    /// `None` derives it from the entry's fields.
    message: Option<&'a [u8]>,
}

impl<'a> MessageOption<'a> {
    /// Consumes the next option and returns true if it is one of the two.
    pub(super) fn parse_into(
        parsed: &mut Option<Self>,
        options: &mut Options<'a>,
    ) -> CommandResult<bool> {
        let [keyword, producer, ref remaining @ ..] = *options.remaining else { return Ok(false) };
        let (name, message) = match (&*Keyword::new(keyword), remaining.first()) {
            (b"IDMPAUTO", _) => ("IDMPAUTO", None),
            (b"IDMP", Some(&message)) => ("IDMP", Some(message)),
            _ => return Ok(false),
        };
        if parsed.replace(Self { producer, message }).is_some() {
            return Err("syntax error, IDMP/IDMPAUTO specified multiple times".into());
        } else if producer.is_empty() {
            return Err(format!("syntax error, {name} requires a non-empty producer ID").into());
        } else if message.is_some_and(<[u8]>::is_empty) {
            return Err("syntax error, IDMP requires a non-empty idempotent ID".into());
        }
        options.take_operands(2 + usize::from(message.is_some())).map(|_| true)
    }

    pub(super) fn resolve_message(
        self,
        context: &Context,
        items: &[&[u8]],
    ) -> CommandResult<Message<'a>> {
        check_cluster_version("XADD IDMP", DEDUPLICATION_CLUSTER_VERSION, context.cluster_version)?;
        let id = self.message.map_or_else(|| hash_fields(items).to_vec().into(), Cow::Borrowed);
        Ok(Message { producer: self.producer, id })
    }
}

/// Does not depend on the order of the fields. The result is a part of the RDB format, so an
/// imported stream recognizes a request that its source had received.
fn hash_fields(items: &[&[u8]]) -> [u8; 16] {
    let (mut sums, mut parities) = ([0u64; 2], [0u64; 2]);
    for [name, value] in items.as_chunks().0 {
        let mut hasher = Xxh3Default::new();
        for part in [*name, &(name.len() as u64).to_le_bytes(), *value] {
            hasher.update(part);
        }
        let hash = hasher.digest128();
        for (index, half) in [hash as u64, (hash >> 64) as u64].into_iter().enumerate() {
            sums[index] = sums[index].wrapping_add(half);
            parities[index] ^= half;
        }
    }
    let [low, high] = [0, 1].map(|index| sums[index] ^ parities[1 - index].rotate_left(1));
    (u128::from(high) << 64 | u128::from(low)).to_le_bytes()
}

pub(super) struct Message<'a> {
    producer: &'a [u8],
    id: Cow<'a, [u8]>,
}

impl Message<'_> {
    /// Returns the ID of the entry that this message has added before, and counts the duplicate.
    pub(super) fn find_original(
        &self,
        context: &mut Context,
        key: &[u8],
    ) -> CommandResult<Option<StreamId>> {
        let now_ms = context.get_activity_time_ms();
        let Some(state) = get_state(context, key)? else { return Ok(None) };
        let Some(id) = state.find_entry_id(self.producer, &self.id, now_ms) else {
            return Ok(None);
        };
        let duplicate_count = state.counts.duplicate_count.wrapping_add(1);
        let counts = MessageCounts { duplicate_count, ..state.counts };
        apply_delta(context, key, StreamDelta::SetMessageCounts(counts)).map(|()| Some(id))
    }

    pub(super) fn record_entry(
        &self,
        context: &mut Context,
        key: &[u8],
        id: StreamId,
    ) -> CommandResult {
        let delta = StreamDelta::RecordMessage { producer: self.producer, message: &self.id, id };
        apply_delta(context, key, delta)
    }
}

fn get_state<'a>(context: &'a mut Context, key: &[u8]) -> CommandResult<Option<&'a Deduplication>> {
    Ok(context.transaction.get_stream(key)?.and_then(Stream::get_deduplication))
}

/// Returns the delta that frees expired messages of `stream`, if it has any.
pub(super) fn find_expired_messages(stream: &Stream, now_ms: u64) -> Option<StreamDelta<'static>> {
    let state = stream.get_deduplication()?;
    let before_ms = state.get_window_start_ms(now_ms);
    let delta = StreamDelta::RemoveMessages { before_ms, max_count: MAX_EXPIRED_COUNT };
    state.has_message_before(before_ms).then_some(delta)
}

pub(crate) fn execute_xidmprecord(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, producer, message) = (arguments[1], arguments[2], arguments[3]);
    let (id, now_ms) = (parse_id(arguments[4])?, context.get_activity_time_ms());
    if producer.is_empty() {
        return Err("producer ID must be non-empty".into());
    } else if message.is_empty() {
        return Err("idempotent ID must be non-empty".into());
    }
    let is_import = context.is_import();
    let stream = context.transaction.get_stream(key)?.ok_or(CommandError::NoSuchKey)?;
    if !is_import && stream.get_entry(id).is_none() {
        return Err("No such message in stream".into());
    }
    match stream
        .get_deduplication()
        .and_then(|state| state.find_entry_id(producer, message, now_ms))
    {
        Some(old_id) if old_id == id => {}
        Some(_) if !is_import => {
            return Err("IID already exists for this producer with a different stream ID".into());
        }
        _ => Message { producer, id: message.into() }.record_entry(context, key, id)?,
    }
    context.reply.write_ok();
    Ok(())
}

fn take_limit(
    options: &mut Options,
    limit: &mut Option<u64>,
    (name, unit): (&str, &str),
    range: RangeInclusive<u64>,
) -> CommandResult {
    if limit.is_some() {
        return Err(format!("{name} specified multiple times").into());
    }
    *limit = options.take_integer()?.try_into().ok().filter(|value| range.contains(value));
    let (min, max) = range.into_inner();
    limit.map(drop).ok_or_else(|| format!("{name} must be between {min} and {max} {unit}").into())
}

pub(crate) fn execute_xcfgset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, mut options) = (arguments[1], Options::new(&arguments[2..]));
    let stream = context.transaction.get_stream(key)?.ok_or(CommandError::NoSuchKey)?;
    let old_limits = stream.get_deduplication().map(Deduplication::get_limits).unwrap_or_default();
    let (mut duration, mut count) = (None, None);
    while let Some(keyword) = options.take_keyword() {
        let (limit, names, range) = match &*keyword {
            _ if options.remaining.is_empty() => return Err(CommandError::Syntax),
            b"IDMP-DURATION" => {
                (&mut duration, ("IDMP-DURATION", "seconds"), DeduplicationLimits::DURATION_SECONDS)
            }
            b"IDMP-MAXSIZE" => {
                (&mut count, ("IDMP-MAXSIZE", "entries"), DeduplicationLimits::MESSAGE_COUNTS)
            }
            _ => return Err(CommandError::Syntax),
        };
        take_limit(&mut options, limit, names, range)?;
    }
    duration.or(count).ok_or("At least one parameter must be specified")?;
    let limits = DeduplicationLimits {
        duration_seconds: duration.unwrap_or(old_limits.duration_seconds),
        max_message_count: count.unwrap_or(old_limits.max_message_count),
    };
    // Each producer may set the limits when it starts, which must not remove the others' messages.
    if limits != old_limits {
        apply_delta(context, key, StreamDelta::SetDeduplicationLimits(limits))?;
    }
    context.reply.write_ok();
    Ok(())
}

/// Returns the fields of XINFO STREAM.
pub(super) fn describe_state(state: &Deduplication, now_ms: u64) -> [(&'static str, u64); 6] {
    let (limits, start_ms) = (state.get_limits(), state.get_window_start_ms(now_ms));
    let (mut producer_count, mut message_count) = (0, 0);
    for producer in state.get_producers().values() {
        let expired = producer.iter_messages().take_while(|(_, id)| id.milliseconds < start_ms);
        let count = (producer.iter_messages().len() - expired.count()) as u64;
        producer_count += u64::from(count > 0);
        message_count += count;
    }
    [
        ("idmp-duration", limits.duration_seconds),
        ("idmp-maxsize", limits.max_message_count),
        ("pids-tracked", producer_count),
        ("iids-tracked", message_count),
        ("iids-added", state.counts.recorded_count),
        ("iids-duplicates", state.counts.duplicate_count),
    ]
}
