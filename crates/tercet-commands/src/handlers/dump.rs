//! DUMP and RESTORE.

use tercet_data::ExpiryUpdate;
use tercet_rdb::{PayloadLimits, RdbError, RdbValue, decode_payload_within};

use super::expiry::TimeFormat;
use super::key::delete_key;
use crate::arguments::{Options, parse_integer};
use crate::context::check_cluster_version;
use crate::working_memory::STORED_COPY_COUNT;
use crate::{
    CommandError, CommandResult, Context, DEDUPLICATION_CLUSTER_VERSION, EventClasses,
    JSON_CLUSTER_VERSION,
};

/// A larger value exceeds the limit of a log record.
const MAX_EXPANDED_BYTES: u64 = 1 << 30;

pub(crate) fn execute_dump(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let value = context.transaction.get_value(arguments[1])?.map(RdbValue::from);
    context.reply.write_optional_bulk(value.map(|value| value.encode_payload(context.dialect)));
    Ok(())
}

/// Returns whether `REPLACE` is set, the format of the `ttl` argument, and `IDLETIME`.
fn parse_restore_options(mut options: Options) -> CommandResult<(bool, TimeFormat, Option<i64>)> {
    let (mut overwrites, mut format) = (false, TimeFormat::Milliseconds);
    let (mut idle_time, mut frequency) = (None, None);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"REPLACE" => overwrites = true,
            b"ABSTTL" => format = TimeFormat::UnixMilliseconds,
            b"IDLETIME" if frequency.is_none() => idle_time = Some(options.take_integer()?),
            b"FREQ" if idle_time.is_none() => frequency = Some(options.take_integer()?),
            _ => return Err(CommandError::Syntax),
        }
        match (idle_time, frequency) {
            (Some(..0), _) => return Err("Invalid IDLETIME value, must be >= 0".into()),
            (_, Some(..0 | 256..)) => {
                return Err("Invalid FREQ value, must be >= 0 and <= 255".into());
            }
            _ => {}
        }
    }
    Ok((overwrites, format, idle_time))
}

pub(crate) fn execute_restore(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, ttl, now_ms) = (arguments[1], arguments[2], context.get_now_ms());
    let (overwrites, format, idle_time) = parse_restore_options(Options::new(&arguments[4..]))?;
    if !overwrites && context.transaction.contains_key(key)? {
        return Err(CommandError::Coded("BUSYKEY Target key name already exists.".into()));
    }
    let deadline_ms = match parse_integer(ttl)? {
        ..0 => return Err("Invalid TTL value, must be >= 0".into()),
        0 => None,
        _ => Some(format.parse_deadline(ttl, 1, context, arguments)?),
    };
    let memory_bytes = (context.spare_bytes / STORED_COPY_COUNT) as u64;
    let limits = PayloadLimits { expanded_bytes: MAX_EXPANDED_BYTES, memory_bytes };
    let mut value = decode_payload_within(arguments[3], limits).map_err(|error| match error {
        RdbError::OutOfMemory => CommandError::NeedsMemory,
        RdbError::TooLarge => {
            CommandError::Internal("the payload expands to more than 1 GiB".into())
        }
        RdbError::ChecksumMismatch | RdbError::UnsupportedVersion(_) => {
            "DUMP payload version or checksum are wrong".into()
        }
        RdbError::Json(error) => error.into(),
        RdbError::UnsupportedModuleType { .. } => format!("Bad data format: {error}").into(),
        _ => "Bad data format".into(),
    })?;
    if matches!(value, RdbValue::Json(_)) {
        check_cluster_version("a JSON document", JSON_CLUSTER_VERSION, context.cluster_version)?;
    }
    // The previous release accepts such a payload too, without its producers.
    if let RdbValue::Stream(stream) = &mut value
        && context.cluster_version < DEDUPLICATION_CLUSTER_VERSION
    {
        stream.to_mut().remove_deduplication();
    }
    context.check_repeated_bytes(match &value {
        RdbValue::Set(members) => members.len() * key.len(),
        RdbValue::SortedSet(entries) => entries.len() * key.len(),
        RdbValue::Hash(fields) => fields.len() * key.len(),
        RdbValue::Stream(stream) => stream.count_repeated_bytes(key.len()),
        RdbValue::String(_) | RdbValue::List(_) | RdbValue::Json(_) => 0,
    })?;
    context.reply.write_ok();
    if deadline_ms.is_some_and(|deadline_ms| deadline_ms <= now_ms) {
        return delete_key(context, key).map(drop);
    }
    match (value, deadline_ms.map(|deadline_ms| deadline_ms as u64)) {
        (value, None) => value.store(context.transaction, key)?,
        // This saves an effect and a reallocation.
        (RdbValue::String(bytes), Some(deadline_ms)) => {
            context.transaction.set_string(key, &bytes, ExpiryUpdate::At(deadline_ms))?;
        }
        (value, deadline_ms) => {
            value.store(context.transaction, key)?;
            context.transaction.set_deadline(key, deadline_ms)?;
        }
    }
    if let Some(idle_seconds) = idle_time {
        context.transaction.set_idle_seconds(key, idle_seconds as u64);
    }
    context.emit_event(EventClasses::GENERIC, "restore", key);
    Ok(())
}
