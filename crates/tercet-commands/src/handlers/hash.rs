//! Hash commands.

use rustc_apfloat::Float;
use tercet_data::ExpiryUpdate;

use super::finish_counted_change;
use super::sampling::SampleRequest;
use super::string::{OVERFLOW_MESSAGE, split_pairs};
use crate::arguments::parse_integer;
use crate::long_double::{LongDouble, format_sum, parse_float};
use crate::{CommandResult, Context, EventClasses};

/// Returns the number of new fields.
fn set_fields(context: &mut Context, key: &[u8], pairs: &[[&[u8]; 2]]) -> CommandResult<usize> {
    let mut hash = context.transaction.write_hash(key)?;
    let added_count = pairs.iter().filter(|[field, value]| hash.insert(field, value)).count();
    drop(hash);
    context.emit_event(EventClasses::HASH, "hset", key);
    Ok(added_count)
}

pub(crate) fn execute_hset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let added_count = set_fields(context, arguments[1], split_pairs(&arguments[2..], "hset")?)?;
    context.reply.write_count(added_count);
    Ok(())
}

pub(crate) fn execute_hmset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    set_fields(context, arguments[1], split_pairs(&arguments[2..], "hmset")?)?;
    context.reply.write_ok();
    Ok(())
}

/// Returns the value of the field in argument 2 of the hash in argument 1.
#[inline]
fn get_field<'a>(
    transaction: &'a mut tercet_data::Transaction,
    arguments: &[&[u8]],
) -> CommandResult<Option<&'a [u8]>> {
    Ok(transaction.get_hash(arguments[1])?.and_then(|hash| hash.get(arguments[2])))
}

pub(crate) fn execute_hsetnx(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    if get_field(context.transaction, arguments)?.is_none() {
        return execute_hset(context, arguments);
    }
    context.reply.write_count(0);
    Ok(())
}

pub(crate) fn execute_hget(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_optional_bulk(get_field(context.transaction, arguments)?);
    Ok(())
}

pub(crate) fn execute_hexists(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_count(get_field(context.transaction, arguments)?.is_some().into());
    Ok(())
}

pub(crate) fn execute_hstrlen(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_count(get_field(context.transaction, arguments)?.map_or(0, <[u8]>::len));
    Ok(())
}

pub(crate) fn execute_hmget(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let hash = context.transaction.get_hash(arguments[1])?;
    context.reply.write_array_header(arguments.len() - 2);
    for field in &arguments[2..] {
        context.reply.write_optional_bulk(hash.and_then(|hash| hash.get(field)));
    }
    Ok(())
}

pub(crate) fn execute_hlen(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context
        .reply
        .write_count(context.transaction.get_hash(arguments[1])?.map_or(0, |hash| hash.len()));
    Ok(())
}

/// The parts of each entry that HKEYS, HVALS and HGETALL return.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Projection {
    Fields,
    Values,
    Both,
}

#[inline]
pub(crate) fn execute_hgetall(
    context: &mut Context,
    arguments: &[&[u8]],
    projection: Projection,
) -> CommandResult {
    let hash = context.transaction.get_hash(arguments[1])?;
    let length = hash.map_or(0, |hash| hash.len());
    match projection {
        Projection::Both => context.reply.write_map_header(length),
        _ => context.reply.write_array_header(length),
    }
    let Some(hash) = hash else {
        return Ok(());
    };
    for (field, value) in hash.iter() {
        if projection != Projection::Values {
            context.reply.write_bulk(field);
        }
        if projection != Projection::Fields {
            context.reply.write_bulk(value);
        }
    }
    Ok(())
}

pub(crate) fn execute_hdel(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.transaction.check_removal(arguments[1], &arguments[2..])?;
    let mut hash = context.transaction.write_hash(arguments[1])?;
    let removed_count = arguments[2..].iter().filter(|field| hash.remove(field)).count();
    drop(hash);
    finish_counted_change(context, arguments[1], (EventClasses::HASH, "hdel"), removed_count)
}

pub(crate) fn execute_hincrby(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, field, increment) = (arguments[1], arguments[2], parse_integer(arguments[3])?);
    let mut hash = context.transaction.write_hash(key)?;
    let old_value = hash
        .view()
        .get(field)
        .map_or(Ok(0), parse_integer)
        .map_err(|_| "hash value is not an integer")?;
    let new_value = old_value.checked_add(increment).ok_or(OVERFLOW_MESSAGE)?;
    hash.insert_with_expiry(
        field,
        itoa::Buffer::new().format(new_value).as_bytes(),
        ExpiryUpdate::Keep,
    );
    drop(hash);
    context.emit_event(EventClasses::HASH, "hincrby", key);
    context.reply.write_integer(new_value);
    Ok(())
}

pub(crate) fn execute_hincrbyfloat(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, field) = (arguments[1], arguments[2]);
    let increment: LongDouble = parse_float(arguments[3])?;
    if increment.is_infinite() {
        return Err("value is NaN or Infinity".into());
    }
    let mut hash = context.transaction.write_hash(key)?;
    let old_value = hash.view().get(field).map_or(Ok(LongDouble::ZERO), parse_float);
    let new_value = format_sum(old_value.map_err(|_| "hash value is not a float")?, increment)?;
    hash.insert_with_expiry(field, new_value.as_bytes(), ExpiryUpdate::Keep);
    drop(hash);
    context.emit_event(EventClasses::HASH, "hincrbyfloat", key);
    context.reply.write_bulk(new_value);
    Ok(())
}

pub(crate) fn execute_hrandfield(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let request = SampleRequest::parse(&arguments[2..], "WITHVALUES")?;
    request.write_sample(&mut context.reply, context.transaction.get_hash(arguments[1])?)
}
