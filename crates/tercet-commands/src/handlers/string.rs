//! String commands.

use rustc_apfloat::Float;
use tercet_data::{AccessError, ExpiryUpdate, MAX_STRING_BYTES};

use super::conditional_string::Comparison;
use super::expiry::{self, ExpiryOption, TimeFormat};
use super::key::delete_key;
use crate::arguments::{Options, parse_integer, resolve_string_range};
use crate::long_double::{LongDouble, format_sum, parse_float};
use crate::{CommandError, CommandResult, Context, EventClasses};

pub(super) const OVERFLOW_MESSAGE: &str = "increment or decrement would overflow";

pub(crate) fn execute_get(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_optional_bulk(context.transaction.get_string(arguments[1])?);
    Ok(())
}

#[inline]
pub(super) fn set_string(
    context: &mut Context,
    key: &[u8],
    value: &[u8],
    expiry: Option<ExpiryUpdate>,
) -> CommandResult {
    let has_deadline = matches!(expiry, Some(ExpiryUpdate::At(_)));
    context.transaction.set_string(key, value, expiry.unwrap_or(ExpiryUpdate::Clear))?;
    context.emit_event(EventClasses::STRING, "set", key);
    if has_deadline {
        context.emit_event(EventClasses::GENERIC, "expire", key);
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum SetCondition<'a> {
    Always,
    IfAbsent,
    IfPresent,
    Compared(Comparison<'a>),
}

pub(crate) fn execute_set(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    use SetCondition::*;

    let key = arguments[1];
    let (mut condition, mut expiry, mut returns_old_value) =
        (Always, ExpiryOption::Unspecified, false);
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        match (&*keyword, condition) {
            (b"NX", Always | IfAbsent) => condition = IfAbsent,
            (b"XX", Always | IfPresent) => condition = IfPresent,
            (keyword @ [b'I', b'F', ..], Always) => {
                condition = Compared(Comparison::parse(keyword, &mut options)?)
            }
            (b"GET", _) => returns_old_value = true,
            (keyword, _) => expiry.parse_option(keyword, &mut options, ExpiryOption::KeepTtl)?,
        }
    }
    let expiry = expiry.resolve_update(1, context, arguments)?;
    if returns_old_value {
        execute_get(context, arguments)?;
    }
    let is_allowed = match condition {
        Always => true,
        IfAbsent => !context.transaction.contains_key(key)?,
        IfPresent => context.transaction.contains_key(key)?,
        Compared(comparison) => comparison.accepts_value(context.transaction.get_string(key)?),
    };
    if is_allowed {
        set_string(context, key, arguments[2], expiry)?;
    }
    match (returns_old_value, is_allowed) {
        (true, _) => {}
        (false, true) => context.reply.write_ok(),
        (false, false) => context.reply.write_null(),
    }
    Ok(())
}

pub(crate) fn execute_setex(
    context: &mut Context,
    arguments: &[&[u8]],
    format: TimeFormat,
) -> CommandResult {
    let expiry = ExpiryOption::Time(format, arguments[2]).resolve_update(1, context, arguments)?;
    set_string(context, arguments[1], arguments[3], expiry)?;
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_getset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    execute_get(context, arguments)?;
    set_string(context, arguments[1], arguments[2], None)
}

pub(crate) fn execute_getdel(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    execute_get(context, arguments)?;
    delete_key(context, arguments[1]).map(drop)
}

pub(crate) fn execute_delifeq(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let is_deleted =
        context.transaction.get_string(key)? == Some(arguments[2]) && delete_key(context, key)?;
    context.reply.write_count(is_deleted.into());
    Ok(())
}

pub(crate) fn execute_getex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let mut expiry = ExpiryOption::Unspecified;
    let mut options = Options::new(&arguments[2..]);
    while let Some(keyword) = options.take_keyword() {
        expiry.parse_option(&keyword, &mut options, ExpiryOption::Persist)?;
    }
    let value = context.transaction.get_string(key)?;
    context.reply.write_optional_bulk(value);
    if value.is_none() {
        return Ok(());
    }
    match expiry.resolve_update(1, context, arguments)? {
        Some(ExpiryUpdate::At(deadline_ms)) => {
            expiry::set_deadline(context, key, deadline_ms).map(drop)
        }
        Some(ExpiryUpdate::Clear) => expiry::clear_deadline(context, key).map(drop),
        _ => Ok(()),
    }
}

pub(crate) fn execute_mget(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_array_header(arguments.len() - 1);
    for key in &arguments[1..] {
        match context.transaction.get_string(key) {
            Err(AccessError::WrongType) => context.reply.write_null(),
            value => context.reply.write_optional_bulk(value?),
        }
    }
    Ok(())
}

/// Splits `arguments` into pairs, or fails with the arity error of `command_name`.
pub(super) fn split_pairs<'a>(
    arguments: &'a [&'a [u8]],
    command_name: &'static str,
) -> CommandResult<&'a [[&'a [u8]; 2]]> {
    match arguments.as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(CommandError::WrongArity(command_name)),
    }
}

pub(crate) fn execute_mset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    for [key, value] in split_pairs(&arguments[1..], "mset")? {
        set_string(context, key, value, None)?;
    }
    context.reply.write_ok();
    Ok(())
}

/// MSETNX, and SETNX as its single-key case.
pub(crate) fn execute_msetnx(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let pairs = split_pairs(&arguments[1..], "msetnx")?;
    for [key, _] in pairs {
        if context.transaction.contains_key(key)? {
            context.reply.write_count(0);
            return Ok(());
        }
    }
    context.reply.write_count(1);
    pairs.iter().try_for_each(|[key, value]| set_string(context, key, value, None))
}

fn get_length(context: &mut Context, key: &[u8]) -> CommandResult<usize> {
    Ok(context.transaction.get_string(key)?.map_or(0, <[u8]>::len))
}

pub(crate) fn execute_strlen(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let length = get_length(context, arguments[1])?;
    context.reply.write_count(length);
    Ok(())
}

pub(crate) fn execute_getrange(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (start, stop) = (parse_integer(arguments[2])?, parse_integer(arguments[3])?);
    let value = context.transaction.get_string(arguments[1])?.unwrap_or_default();
    let range = if stop < start && start < 0 {
        0..0
    } else {
        resolve_string_range(start, stop, value.len())
    };
    context.reply.write_bulk(&value[range]);
    Ok(())
}

pub(super) fn check_string_length(length: usize) -> CommandResult {
    if length > MAX_STRING_BYTES {
        return Err("string exceeds maximum allowed size (proto-max-bulk-len)".into());
    }
    Ok(())
}

fn write_range(
    context: &mut Context,
    key: &[u8],
    offset: usize,
    bytes: &[u8],
    event: &'static str,
) -> CommandResult {
    check_string_length(offset + bytes.len())?;
    context.reply.write_count(context.transaction.set_range(key, offset, bytes)?);
    context.emit_event(EventClasses::STRING, event, key);
    Ok(())
}

pub(crate) fn execute_setrange(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let offset =
        usize::try_from(parse_integer(arguments[2])?).map_err(|_| "offset is out of range")?;
    let length = get_length(context, arguments[1])?;
    if arguments[3].is_empty() {
        context.reply.write_count(length);
        return Ok(());
    }
    write_range(context, arguments[1], offset, arguments[3], "setrange")
}

pub(crate) fn execute_append(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let length = get_length(context, arguments[1])?;
    write_range(context, arguments[1], length, arguments[2], "append")
}

pub(crate) fn add_integer(context: &mut Context, key: &[u8], increment: i64) -> CommandResult {
    let old_value = context.transaction.get_string(key)?.map_or(Ok(0), parse_integer)?;
    let new_value = old_value.checked_add(increment).ok_or(OVERFLOW_MESSAGE)?;
    context.transaction.set_string(
        key,
        itoa::Buffer::new().format(new_value).as_bytes(),
        ExpiryUpdate::Keep,
    )?;
    context.emit_event(EventClasses::STRING, "incrby", key);
    context.reply.write_integer(new_value);
    Ok(())
}

pub(crate) fn execute_incrby(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    add_integer(context, arguments[1], parse_integer(arguments[2])?)
}

pub(crate) fn execute_decrby(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let increment = parse_integer(arguments[2])?.checked_neg().ok_or("decrement would overflow")?;
    add_integer(context, arguments[1], increment)
}

pub(crate) fn execute_incrbyfloat(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let old_value =
        context.transaction.get_string(key)?.map_or(Ok(LongDouble::ZERO), parse_float)?;
    let new_value = format_sum(old_value, parse_float(arguments[2])?)?;
    context.transaction.set_string(key, new_value.as_bytes(), ExpiryUpdate::Keep)?;
    context.emit_event(EventClasses::STRING, "incrbyfloat", key);
    context.reply.write_bulk(new_value);
    Ok(())
}
