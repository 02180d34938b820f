//! What the multi-key and blocking pops of lists and sorted sets have in common.

use std::ops::Range;

use tercet_data::{End, ValueType};

use crate::arguments::{Options, is_keyword, parse_count, parse_timeout_seconds};
use crate::{CommandError, CommandResult, Context};

/// Parses `LEFT | RIGHT` for a list, or `MIN | MAX` for a sorted set.
pub(super) fn parse_end(argument: &[u8], value_type: ValueType) -> CommandResult<End> {
    let (front, back) =
        if value_type == ValueType::List { ("LEFT", "RIGHT") } else { ("MIN", "MAX") };
    match argument {
        _ if is_keyword(argument, front) => Ok(End::Front),
        _ if is_keyword(argument, back) => Ok(End::Back),
        _ => Err(CommandError::Syntax),
    }
}

/// Returns the first of `keys` that exists. If none does and there is a `timeout`, requests blocking.
pub(super) fn find_ready_key<'a>(
    context: &mut Context,
    keys: &[&'a [u8]],
    value_type: ValueType,
    timeout: Option<&[u8]>,
) -> CommandResult<Option<&'a [u8]>> {
    let timeout =
        timeout.map(|timeout| parse_timeout_seconds(timeout, context.get_now_ms())).transpose()?;
    for key in keys {
        match context.transaction.get_metadata(key)? {
            Some(metadata) if metadata.value_type == value_type => return Ok(Some(key)),
            Some(_) if !context.is_retry => return Err(CommandError::WrongType),
            _ => {}
        }
    }
    if let Some(timeout_ms) = timeout {
        context.request_block(keys, timeout_ms);
    }
    Ok(None)
}

/// Pops up to `count` elements from one end of a key and writes them.
type PopFunction = fn(&mut Context, key: &[u8], End, count: usize) -> CommandResult;

/// Executes `numkeys key [key ...] end [COUNT count]`.
pub(super) fn execute_multi_pop(
    context: &mut Context,
    operands: &[&[u8]],
    timeout: Option<&[u8]>,
    value_type: ValueType,
    pop: PopFunction,
) -> CommandResult {
    let key_count = parse_count(operands[0], 1, "numkeys should be greater than 0")?;
    let mut options = Options::new(&operands[1..]);
    let keys = options.take_operands(key_count)?;
    let end = parse_end(options.take_operand()?, value_type)?;
    let mut count = 1;
    if options.take_flag("COUNT") {
        count = parse_count(options.take_operand()?, 1, "count should be greater than 0")?;
    }
    options.expect_end()?;
    match start_keyed_reply(context, keys, value_type, timeout, 2)? {
        Some(key) => pop(context, key, end, count),
        None => Ok(()),
    }
}

/// Starts an array of `element_count` with the first ready key, or writes null if there is none.
pub(super) fn start_keyed_reply<'a>(
    context: &mut Context,
    keys: &[&'a [u8]],
    value_type: ValueType,
    timeout: Option<&[u8]>,
    element_count: usize,
) -> CommandResult<Option<&'a [u8]>> {
    let key = find_ready_key(context, keys, value_type, timeout)?;
    match key {
        Some(key) => {
            context.reply.write_array_header(element_count);
            context.reply.write_bulk(key);
        }
        None => context.reply.write_null_array(),
    }
    Ok(key)
}

/// Iterates over `elements` starting at `end`.
#[inline]
pub(super) fn iterate_from<I: DoubleEndedIterator>(
    mut elements: I,
    end: End,
) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || match end {
        End::Front => elements.next(),
        End::Back => elements.next_back(),
    })
}

/// Returns the indexes of up to `count` elements at `end` of `range`.
pub(super) fn take_from_end(range: Range<usize>, end: End, count: usize) -> Range<usize> {
    let count = count.min(range.len());
    match end {
        End::Front => range.start..range.start + count,
        End::Back => range.end - count..range.end,
    }
}

/// Skips `offset` elements at `end` of `range`, and returns the indexes of up to `count` more.
pub(super) fn apply_limit(
    range: Range<usize>,
    end: End,
    offset: usize,
    count: usize,
) -> Range<usize> {
    let skipped = take_from_end(range.clone(), end, offset);
    let remaining =
        if end == End::Front { skipped.end..range.end } else { range.start..skipped.start };
    take_from_end(remaining, end, count)
}
