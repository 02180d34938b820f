//! Commands that apply to a key of any type.

use tercet_data::ValueView;

use crate::arguments::{Options, parse_integer_in_range};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Deletes `key` and emits its event. Returns whether it existed.
pub(super) fn delete_key(context: &mut Context, key: &[u8]) -> CommandResult<bool> {
    let was_present = context.transaction.delete(key)?;
    if was_present {
        context.emit_event(EventClasses::GENERIC, "del", key);
    }
    Ok(was_present)
}

pub(crate) fn execute_del(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let results = arguments[1..].iter().map(|key| delete_key(context, key).map(usize::from));
    let deleted_count = results.sum::<CommandResult<_>>()?;
    context.reply.write_count(deleted_count);
    Ok(())
}

pub(crate) fn execute_exists(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let results =
        arguments[1..].iter().map(|key| context.transaction.contains_key(key).map(usize::from));
    context.reply.write_count(results.sum::<Result<_, _>>()?);
    Ok(())
}

pub(crate) fn execute_touch(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    // CLIENT NO-TOUCH does not apply.
    context.transaction.record_accesses(true);
    execute_exists(context, arguments)
}

pub(crate) fn execute_type(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let metadata = context.transaction.get_metadata(arguments[1])?;
    context.reply.write_simple(metadata.map_or("none", |metadata| metadata.value_type.name()));
    Ok(())
}

/// Returns whether RENAME or COPY may write `key`. A key that they overwrite counts as new.
fn prepare_destination(
    context: &mut Context,
    [source, key]: [&[u8]; 2],
    overwrites: bool,
) -> CommandResult<bool> {
    let is_present = context.transaction.contains_key(key)?;
    if is_present && !overwrites {
        return Ok(false);
    }
    let size = context.transaction.table().measure_key(source, context.transaction.now_ms());
    if let Some(ValueView::Stream(stream)) = size.map(|size| size.value) {
        context.check_repeated_bytes(stream.count_repeated_bytes(key.len()))?;
    }
    if is_present {
        context.emit_event(EventClasses::NEW_KEY, "new", key);
    }
    Ok(true)
}

/// Returns whether the key was renamed.
fn rename_key(
    context: &mut Context,
    source: &[u8],
    destination: &[u8],
    overwrites: bool,
) -> CommandResult<bool> {
    if !context.transaction.contains_key(source)? {
        return Err(CommandError::NoSuchKey);
    }
    if source == destination || !prepare_destination(context, [source, destination], overwrites)? {
        return Ok(false);
    }
    context.transaction.rename(source, destination)?;
    context.emit_event(EventClasses::GENERIC, "rename_from", source);
    context.emit_event(EventClasses::GENERIC, "rename_to", destination);
    Ok(true)
}

pub(crate) fn execute_rename(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    rename_key(context, arguments[1], arguments[2], true)?;
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_renamenx(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let is_renamed = rename_key(context, arguments[1], arguments[2], false)?;
    context.reply.write_count(is_renamed.into());
    Ok(())
}

pub(crate) fn execute_copy(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (source, destination) = (arguments[1], arguments[2]);
    let mut overwrites = false;
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"REPLACE" => overwrites = true,
            b"DB" => match parse_integer_in_range(
                options.take_operand()?,
                i32::MIN.into()..=i32::MAX.into(),
            )? {
                0 => {}
                _ => return Err("DB index is out of range".into()),
            },
            _ => return Err(CommandError::Syntax),
        }
    }
    if source == destination {
        return Err("source and destination objects are the same".into());
    }
    let is_copied = context.transaction.contains_key(source)?
        && prepare_destination(context, [source, destination], overwrites)?
        && context.transaction.copy(source, destination)?;
    super::finish_counted_change(
        context,
        destination,
        (EventClasses::GENERIC, "copy_to"),
        is_copied.into(),
    )
}

pub(crate) fn execute_object_encoding(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_optional_bulk(context.transaction.get_encoding(arguments[2])?);
    Ok(())
}

pub(crate) fn execute_object_refcount(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    match context.transaction.contains_key(arguments[2])? {
        true => context.reply.write_count(1),
        false => context.reply.write_null(),
    }
    Ok(())
}

pub(crate) fn execute_object_freq(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[2];
    match (context.transaction.contains_key(key)?, context.key_frequencies) {
        (false, _) => context.reply.write_null(),
        (_, None) => context.reply.write_count(0),
        (_, Some(frequencies)) => context.reply.write_count(frequencies.get_frequency(key).into()),
    }
    Ok(())
}

pub(crate) fn execute_object_idletime(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    match context.transaction.get_idle_seconds(arguments[2])? {
        Some(idle_seconds) => context.reply.write_integer(idle_seconds as i64),
        None => context.reply.write_null(),
    }
    Ok(())
}

pub(crate) fn execute_memory_usage(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let mut options = Options::new(&arguments[3..]);
    while options.take_flag("SAMPLES") {
        if options.take_integer()? < 0 {
            return Err(CommandError::Syntax);
        }
    }
    options.expect_end()?;
    match context.transaction.get_metadata(arguments[2])? {
        Some(metadata) => context.reply.write_count(metadata.memory_bytes),
        None => context.reply.write_null(),
    }
    Ok(())
}
