//! ZMOVE, BZMOVE and ZMOVEMEMBER of Redis 8.12.

use std::collections::HashSet;

use tercet_data::{End, ValueType};

use super::range::{Interval, RangeKind};
use super::{Layout, copy_entries};
use crate::arguments::{Options, parse_count};
use crate::handlers::pop::{find_ready_key, iterate_from, parse_end, take_from_end};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Returns whether the source has members that can move to the destination.
fn check_keys(
    context: &mut Context,
    arguments: &[&[u8]],
    timeout: Option<&[u8]>,
) -> CommandResult<bool> {
    let are_distinct = arguments[1] != arguments[2];
    let timeout = timeout.filter(|_| are_distinct);
    if find_ready_key(context, &arguments[1..2], ValueType::SortedSet, timeout)?.is_none() {
        return Ok(false);
    }
    context.transaction.get_sorted_set(arguments[2])?;
    Ok(are_distinct)
}

fn move_entries(
    context: &mut Context,
    arguments: &[&[u8]],
    entries: &[(Vec<u8>, f64)],
    removal_event: &'static str,
) -> CommandResult {
    if entries.is_empty() {
        context.reply.write_null_array();
        return Ok(());
    }
    let mut source = context.transaction.write_sorted_set(arguments[1])?;
    entries.iter().for_each(|(member, _)| _ = source.remove(member));
    drop(source);
    context.emit_event(EventClasses::SORTED_SET, removal_event, arguments[1]);
    context.transaction.write_sorted_set(arguments[2])?.insert_all(entries);
    context.emit_event(EventClasses::SORTED_SET, "zadd", arguments[2]);
    let pairs = entries.iter().map(|(member, score)| (&member[..], *score));
    Layout::Pairs.write_entries(&mut context.reply, entries.len(), pairs);
    Ok(())
}

pub(crate) fn execute_zmove(
    context: &mut Context,
    arguments: &[&[u8]],
    is_blocking: bool,
) -> CommandResult {
    let mut options = Options::new(&arguments[3..]);
    let (interval, end, mut count, event);
    if !is_blocking && options.take_flag("BYSCORE") {
        let bounds = options.take_operands(2).map_err(|_| CommandError::WrongArity("zmove"))?;
        interval = Interval::parse(bounds[0], bounds[1], RangeKind::Score, End::Front)?;
        (end, count, event) = (End::Front, usize::MAX, "zrem");
    } else {
        end = parse_end(options.take_operand()?, ValueType::SortedSet)?;
        event = if end == End::Front { "zpopmin" } else { "zpopmax" };
        (interval, count) = (Interval::Ranks(0, -1), 1);
    }
    let timeout = is_blocking.then(|| options.take_operand()).transpose()?;
    if options.take_flag("COUNT") {
        count = parse_count(options.take_operand()?, 1, "count should be greater than 0")?;
    }
    options.expect_end()?;
    let mut entries = Vec::new();
    if check_keys(context, arguments, timeout)? {
        let set = context.transaction.get_sorted_set(arguments[1])?.expect("the source is ready");
        let ranks = take_from_end(interval.find_ranks(set), end, count);
        entries = copy_entries(iterate_from(set.range(ranks), end));
    }
    move_entries(context, arguments, &entries, event)
}

pub(crate) fn execute_zmovemember(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (mut expects_member, mut members) = (None, None);
    let mut options = Options::new(&arguments[3..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            keyword @ (b"NX" | b"XX") if expects_member.is_none() => {
                expects_member = Some(keyword == b"XX");
            }
            b"MEMBERS" if members.is_none() => {
                let message = "Number of members must be a positive integer";
                let count = parse_count(options.take_operand()?, 1, message)?;
                let message = "The `num-members` parameter must match the number of arguments";
                members = Some(options.take_operands(count).map_err(|_| message)?);
            }
            _ => return Err(CommandError::Syntax),
        }
    }
    let members = members.ok_or("Mandatory argument MEMBERS is missing")?;
    let (mut entries, mut seen_members) = (Vec::new(), HashSet::new());
    if check_keys(context, arguments, None)? {
        for member in members.iter().filter(|member| seen_members.insert(**member)) {
            let mut find_score = |key| -> CommandResult<_> {
                Ok(context.transaction.get_sorted_set(key)?.and_then(|set| set.get_score(member)))
            };
            if expects_member != Some(find_score(arguments[2])?.is_none()) {
                entries.extend(find_score(arguments[1])?.map(|score| (member.to_vec(), score)));
            }
        }
    }
    move_entries(context, arguments, &entries, "zrem")
}
