//! List commands.

use tercet_data::{End, ValueType};

use super::finish_counted_change;
use super::pop::{self, iterate_from, parse_end, take_from_end};
use crate::arguments::{
    Keyword, Options, parse_count, parse_integer, parse_negatable_integer, parse_pop_count,
    resolve_index_range,
};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Returns the new length.
pub(super) fn push_elements(
    context: &mut Context,
    key: &[u8],
    end: End,
    elements: &[&[u8]],
) -> CommandResult<usize> {
    let mut list = context.transaction.write_list(key)?;
    elements.iter().for_each(|element| list.push(end, element));
    let length = list.len();
    drop(list);
    context.emit_event(EventClasses::LIST, if end == End::Front { "lpush" } else { "rpush" }, key);
    Ok(length)
}

pub(crate) fn execute_push(context: &mut Context, arguments: &[&[u8]], end: End) -> CommandResult {
    let length = push_elements(context, arguments[1], end, &arguments[2..])?;
    context.reply.write_count(length);
    Ok(())
}

pub(crate) fn execute_pushx(context: &mut Context, arguments: &[&[u8]], end: End) -> CommandResult {
    if context.transaction.contains_key(arguments[1])? {
        return execute_push(context, arguments, end);
    }
    context.reply.write_count(0);
    Ok(())
}

pub(super) fn emit_pop_event(context: &mut Context, key: &[u8], end: End) {
    context.emit_event(EventClasses::LIST, if end == End::Front { "lpop" } else { "rpop" }, key);
}

/// Pops and writes an array of up to `count` elements, or a single element if there is no `count`.
fn pop_elements(
    context: &mut Context,
    key: &[u8],
    end: End,
    count: Option<usize>,
) -> CommandResult {
    let mut list = context.transaction.write_list(key)?;
    let range = take_from_end(0..list.len(), end, count.unwrap_or(1));
    match (count, list.is_empty()) {
        (None, true) => context.reply.write_null(),
        (None, false) => {}
        (Some(_), true) => context.reply.write_null_array(),
        (Some(_), false) => context.reply.write_array_header(range.len()),
    }
    if !range.is_empty() {
        iterate_from(list.view().range(range.clone()), end)
            .for_each(|element| context.reply.write_bulk(element));
        list.pop(end, range.len());
        drop(list);
        emit_pop_event(context, key, end);
    }
    Ok(())
}

pub(crate) fn execute_pop(context: &mut Context, arguments: &[&[u8]], end: End) -> CommandResult {
    if arguments.len() > 3 {
        return Err(CommandError::WrongArity(if end == End::Front { "lpop" } else { "rpop" }));
    }
    pop_elements(context, arguments[1], end, parse_pop_count(&arguments[2..])?)
}

pub(crate) fn execute_blocking_pop(
    context: &mut Context,
    arguments: &[&[u8]],
    end: End,
) -> CommandResult {
    let (timeout, keys) = arguments[1..].split_last().expect("arity is at least 3");
    match pop::start_keyed_reply(context, keys, ValueType::List, Some(timeout), 2)? {
        Some(key) => pop_elements(context, key, end, None),
        None => Ok(()),
    }
}

/// LMPOP, or BLMPOP if there is a `timeout`.
pub(crate) fn execute_lmpop(
    context: &mut Context,
    operands: &[&[u8]],
    timeout: Option<&[u8]>,
) -> CommandResult {
    pop::execute_multi_pop(
        context,
        operands,
        timeout,
        ValueType::List,
        |context, key, end, count| pop_elements(context, key, end, Some(count)),
    )
}

fn move_element(
    context: &mut Context,
    arguments: &[&[u8]],
    from: End,
    to: End,
    timeout: Option<&[u8]>,
) -> CommandResult {
    let Some(source) = pop::find_ready_key(context, &arguments[1..2], ValueType::List, timeout)?
    else {
        context.reply.write_null();
        return Ok(());
    };
    let list = context.transaction.get_list(source)?.expect("the source is ready");
    let index = take_from_end(0..list.len(), from, 1).start;
    let element = list.get(index).expect("a list is never empty").to_vec();
    // Pushing first checks the destination's type before any change, and keeps the deadline of a
    // one-element list that is rotated.
    push_elements(context, arguments[2], to, &[&element])?;
    context.transaction.write_list(source)?.pop(from, 1);
    emit_pop_event(context, source, from);
    context.reply.write_bulk(element);
    Ok(())
}

/// LMOVE and BLMOVE.
pub(crate) fn execute_lmove(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (from, to) =
        (parse_end(arguments[3], ValueType::List)?, parse_end(arguments[4], ValueType::List)?);
    move_element(context, arguments, from, to, arguments.get(5).copied())
}

/// RPOPLPUSH and BRPOPLPUSH.
pub(crate) fn execute_rpoplpush(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    move_element(context, arguments, End::Back, End::Front, arguments.get(3).copied())
}

pub(crate) fn execute_llen(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context
        .reply
        .write_count(context.transaction.get_list(arguments[1])?.map_or(0, |list| list.len()));
    Ok(())
}

/// Parses an index that may count from the end. Returns `None` if it is outside `length`.
fn parse_index(argument: &[u8], length: usize) -> CommandResult<Option<usize>> {
    let index = parse_integer(argument)?;
    Ok(resolve_index_range(index, index, length).next())
}

pub(crate) fn execute_lindex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let element = match context.transaction.get_list(arguments[1])? {
        Some(list) => parse_index(arguments[2], list.len())?.and_then(|index| list.get(index)),
        None => None,
    };
    context.reply.write_optional_bulk(element);
    Ok(())
}

pub(crate) fn execute_lset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let mut list = context.transaction.write_list(arguments[1])?;
    if list.is_empty() {
        return Err(CommandError::NoSuchKey);
    }
    let index = parse_index(arguments[2], list.len())?.ok_or("index out of range")?;
    list.set(index, arguments[3]);
    drop(list);
    context.emit_event(EventClasses::LIST, "lset", arguments[1]);
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_linsert(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let offset = match &*Keyword::new(arguments[2]) {
        b"BEFORE" => 0,
        b"AFTER" => 1,
        _ => return Err(CommandError::Syntax),
    };
    let mut list = context.transaction.write_list(arguments[1])?;
    let Some(pivot_index) = list.view().iter().position(|element| element == arguments[3]) else {
        context.reply.write_integer(if list.is_empty() { 0 } else { -1 });
        return Ok(());
    };
    list.insert(pivot_index + offset, arguments[4]);
    context.reply.write_count(list.len());
    drop(list);
    context.emit_event(EventClasses::LIST, "linsert", arguments[1]);
    Ok(())
}

pub(crate) fn execute_lrange(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (start, stop) = (parse_integer(arguments[2])?, parse_integer(arguments[3])?);
    let Some(list) = context.transaction.get_list(arguments[1])? else {
        context.reply.write_array_header(0);
        return Ok(());
    };
    let range = resolve_index_range(start, stop, list.len());
    context.reply.write_array_header(range.len());
    list.range(range).for_each(|element| context.reply.write_bulk(element));
    Ok(())
}

pub(crate) fn execute_ltrim(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (start, stop) = (parse_integer(arguments[2])?, parse_integer(arguments[3])?);
    let mut list = context.transaction.write_list(arguments[1])?;
    let length = list.len();
    if length > 0 {
        let retained = resolve_index_range(start, stop, length);
        list.pop(End::Back, length - retained.end);
        list.pop(End::Front, retained.start);
        drop(list);
        context.emit_event(EventClasses::LIST, "ltrim", arguments[1]);
    }
    context.reply.write_ok();
    Ok(())
}

/// Returns where a search starts: a negative count or rank searches from the back.
fn get_search_start(signed_count: i64) -> End {
    if signed_count < 0 { End::Back } else { End::Front }
}

pub(crate) fn execute_lrem(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let count = parse_negatable_integer(arguments[2])?;
    let max_count = if count == 0 { usize::MAX } else { count.unsigned_abs() as usize };
    let removed_count = context.transaction.write_list(arguments[1])?.remove_matching(
        arguments[3],
        max_count,
        get_search_start(count),
    );
    finish_counted_change(context, arguments[1], (EventClasses::LIST, "lrem"), removed_count)
}

pub(crate) fn execute_lpos(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (mut rank, mut count, mut max_length) = (1, None, usize::MAX);
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        let operand = options.take_operand()?;
        let parse_limit = |message| {
            parse_count(operand, 0, message)
                .map(|limit| if limit == 0 { usize::MAX } else { limit })
        };
        match &*keyword {
            b"RANK" => rank = parse_negatable_integer(operand)?,
            b"COUNT" => count = Some(parse_limit("COUNT can't be negative")?),
            b"MAXLEN" => max_length = parse_limit("MAXLEN can't be negative")?,
            _ => return Err(CommandError::Syntax),
        }
        if rank == 0 {
            return Err(
                "RANK can't be zero: use 1 to start from the first match, 2 from the second \
                        ... or use negative to start from the end of the list"
                    .into(),
            );
        }
    }
    let mut indexes = context.transaction.get_list(arguments[1])?.into_iter().flat_map(|list| {
        let start = get_search_start(rank);
        let entries =
            iterate_from(0..list.len(), start).zip(iterate_from(list.range(0..list.len()), start));
        let matches = entries.take(max_length).filter(|(_, element)| *element == arguments[2]);
        matches.map(|(index, _)| index).skip(rank.unsigned_abs() as usize - 1)
    });
    if let Some(count) = count {
        let offset = context.reply.get_offset();
        let match_count =
            indexes.take(count).inspect(|&index| context.reply.write_count(index)).count();
        context.reply.insert_array_header(offset, match_count);
    } else if let Some(index) = indexes.next() {
        context.reply.write_count(index);
    } else {
        context.reply.write_null();
    }
    Ok(())
}
