//! Set commands.

use ahash::{HashSet, HashSetExt};
use smallvec::SmallVec;
use tercet_data::{SetView, Transaction, ValueView};

use super::sampling::{Population, SampleRequest};
use super::{finish_counted_change, store_collection};
use crate::arguments::{Options, parse_count, parse_pop_count};
use crate::cost::get_max_candidate_count;
use crate::{CommandError, CommandResult, Context, EventClasses};

pub(crate) fn execute_sadd(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let added_count = insert_members(context.transaction, arguments[1], &arguments[2..])?;
    finish_counted_change(context, arguments[1], (EventClasses::SET, "sadd"), added_count)
}

pub(crate) fn execute_srem(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.transaction.check_removal(arguments[1], &arguments[2..])?;
    let removed_count = remove_members(context.transaction, arguments[1], &arguments[2..])?;
    finish_counted_change(context, arguments[1], (EventClasses::SET, "srem"), removed_count)
}

fn insert_members(
    transaction: &mut Transaction,
    key: &[u8],
    members: &[impl AsRef<[u8]>],
) -> CommandResult<usize> {
    Ok(transaction.write_set(key)?.insert_all(members.iter().map(AsRef::as_ref)))
}

fn remove_members(
    transaction: &mut Transaction,
    key: &[u8],
    members: &[impl AsRef<[u8]>],
) -> CommandResult<usize> {
    let mut set = transaction.write_set(key)?;
    Ok(members.iter().filter(|member| set.remove(member.as_ref())).count())
}

pub(crate) fn execute_smove(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (source, destination, member) = (arguments[1], arguments[2], arguments[3]);
    let Some(is_member) = context.transaction.get_set(source)?.map(|set| set.contains(member))
    else {
        context.reply.write_count(0);
        return Ok(());
    };
    context.transaction.get_set(destination)?;
    if is_member && source != destination {
        context.transaction.check_removal(source, &[member])?;
        remove_members(context.transaction, source, &[member])?;
        context.emit_event(EventClasses::SET, "srem", source);
        if insert_members(context.transaction, destination, &[member])? > 0 {
            context.emit_event(EventClasses::SET, "sadd", destination);
        }
    }
    context.reply.write_count(is_member.into());
    Ok(())
}

pub(crate) fn execute_scard(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context
        .reply
        .write_count(context.transaction.get_set(arguments[1])?.map_or(0, |set| set.len()));
    Ok(())
}

pub(crate) fn execute_sismember(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let set = context.transaction.get_set(arguments[1])?;
    context.reply.write_count(set.is_some_and(|set| set.contains(arguments[2])).into());
    Ok(())
}

pub(crate) fn execute_smismember(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_array_header(arguments.len() - 2);
    let set = context.transaction.get_set(arguments[1])?;
    let contains = set.map(|set| set.prepare_lookups(arguments.len() - 2));
    for member in &arguments[2..] {
        context
            .reply
            .write_count(contains.as_ref().is_some_and(|contains| contains(member)).into());
    }
    Ok(())
}

pub(crate) fn execute_smembers(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let set = context.transaction.get_set(arguments[1])?;
    context.reply.write_set_header(set.map_or(0, |set| set.len()));
    set.into_iter().flat_map(|set| set.iter()).for_each(|member| context.reply.write_bulk(member));
    Ok(())
}

pub(crate) fn execute_srandmember(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    if arguments.len() > 3 {
        return Err(CommandError::Syntax);
    }
    let request = SampleRequest::parse(&arguments[2..], "")?;
    request.write_sample(&mut context.reply, context.transaction.get_set(arguments[1])?)
}

pub(crate) fn execute_spop(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, count) = (arguments[1], parse_pop_count(&arguments[2..])?);
    let members: Vec<_> = match (context.transaction.get_set(key)?, count) {
        (None, _) => Vec::new(),
        (Some(set), None) => vec![set.draw_entry().0.to_vec()],
        (Some(set), Some(count)) => {
            set.draw_distinct_entries(count).iter().map(|entry| entry.0.to_vec()).collect()
        }
    };
    if count.is_some() {
        context.reply.write_set_header(members.len());
        members.iter().for_each(|member| context.reply.write_bulk(member));
    } else {
        context.reply.write_optional_bulk(members.first());
    }
    if remove_members(context.transaction, key, &members)? > 0 {
        context.emit_event(EventClasses::SET, "spop", key);
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SetOperation {
    Union,
    Intersection,
    Difference,
}

/// Returns the set of each key, or `None` for an absent key.
fn get_sets<'a>(
    transaction: &'a mut Transaction,
    keys: &[&[u8]],
) -> CommandResult<Vec<Option<SetView<'a>>>> {
    let convert_value = |value| match value {
        None => Ok(None),
        Some(ValueView::Set(set)) => Ok(Some(set)),
        Some(_) => Err(CommandError::WrongType),
    };
    transaction.get_values(keys.iter().copied())?.into_iter().map(convert_value).collect()
}

fn collect_members(set: SetView<'_>) -> Vec<&[u8]> {
    let mut members = Vec::with_capacity(set.len());
    set.scan(0, usize::MAX, |member| members.push(member));
    members
}

/// Returns the sets by ascending length, or none if a key is absent.
fn sort_intersected_sets(sets: Vec<Option<SetView>>) -> Vec<SetView> {
    let mut sets: Vec<_> = sets.into_iter().collect::<Option<_>>().unwrap_or_default();
    sets.sort_by_key(SetView::len);
    sets
}

/// `None` if that takes more than about `max_candidate_count` members of the smallest set.
fn count_intersection(
    sets: Vec<Option<SetView>>,
    limit: usize,
    max_candidate_count: usize,
) -> Option<usize> {
    const BATCH_LENGTHS: (usize, usize) = (8, 1024);
    let sets = sort_intersected_sets(sets);
    let Some((smallest, others)) = sets.split_first() else { return Some(0) };
    let (mut cursor, mut count, mut candidate_count) = (0, 0, 0);
    let mut batch = Vec::with_capacity(smallest.len().min(BATCH_LENGTHS.1));
    while candidate_count < max_candidate_count {
        let length = (limit - count).min(max_candidate_count);
        let length = length.clamp(BATCH_LENGTHS.0, BATCH_LENGTHS.1);
        cursor = smallest.scan(cursor, length, |member| batch.push(member));
        candidate_count += batch.len();
        others.iter().for_each(|set| set.filter_candidates(&mut batch, true));
        count += batch.drain(..).len();
        if cursor == 0 || count >= limit {
            return Some(count.min(limit));
        }
    }
    None
}

/// Returns the largest of `sets` and its index.
fn find_largest_set<'a>(sets: &[Option<SetView<'a>>]) -> Option<(usize, SetView<'a>)> {
    let present_sets = sets.iter().enumerate().filter_map(|(index, set)| Some((index, (*set)?)));
    present_sets.max_by_key(|(_, set)| set.len())
}

/// Returns the distinct members of `sets` that `largest`, at `largest_index`, lacks. The largest
/// set of a union needs no deduplication, so only the others are hashed.
fn iterate_other_members<'a>(
    mut sets: Vec<Option<SetView<'a>>>,
    largest_index: usize,
    largest: SetView<'a>,
) -> impl Iterator<Item = &'a [u8]> {
    sets.swap_remove(largest_index);
    let second_length = find_largest_set(&sets).map_or(0, |(_, set)| set.len());
    let mut seen_members = HashSet::with_capacity(second_length);
    let is_in_largest = largest.prepare_lookups(second_length);
    let members = sets.into_iter().flatten().flat_map(|set| set.iter());
    members.filter(move |&member| !is_in_largest(member) && seen_members.insert(member))
}

fn combine_sets<'a>(sets: Vec<Option<SetView<'a>>>, operation: SetOperation) -> Vec<&'a [u8]> {
    match operation {
        SetOperation::Intersection => {
            let sets = sort_intersected_sets(sets);
            let mut members = sets.first().copied().map(collect_members).unwrap_or_default();
            sets.iter().skip(1).for_each(|set| set.filter_candidates(&mut members, true));
            members
        }
        SetOperation::Union => {
            let Some((index, largest)) = find_largest_set(&sets) else { return Vec::new() };
            largest.iter().chain(iterate_other_members(sets, index, largest)).collect()
        }
        SetOperation::Difference => {
            let mut members = sets[0].map(collect_members).unwrap_or_default();
            // Each subtrahend costs the smaller of its length and the minuend's.
            let (large_sets, small_sets): (Vec<SetView>, _) =
                sets[1..].iter().flatten().partition(|set| set.len() * 4 >= members.len());
            let excluded_members: HashSet<_> =
                small_sets.iter().flat_map(|set| set.iter()).collect();
            members.retain(|member| !excluded_members.contains(member));
            large_sets.iter().for_each(|set| set.filter_candidates(&mut members, false));
            members
        }
    }
}

/// SUNION, SINTER and SDIFF.
pub(crate) fn execute_combine(
    context: &mut Context,
    arguments: &[&[u8]],
    operation: SetOperation,
) -> CommandResult {
    let members = combine_sets(get_sets(context.transaction, &arguments[1..])?, operation);
    context.reply.write_set_header(members.len());
    members.iter().for_each(|member| context.reply.write_bulk(member));
    Ok(())
}

/// SUNIONSTORE, SINTERSTORE and SDIFFSTORE.
pub(crate) fn execute_store(
    context: &mut Context,
    arguments: &[&[u8]],
    operation: SetOperation,
) -> CommandResult {
    let sets = get_sets(context.transaction, &arguments[2..])?;
    // A union starts as a copy of its largest source, which is faster than inserting each member.
    let (base_key, members) = match (operation, find_largest_set(&sets)) {
        (SetOperation::Union, Some((index, largest))) if arguments[2 + index] != arguments[1] => {
            (Some(arguments[2 + index]), iterate_other_members(sets, index, largest).collect())
        }
        _ => (None, combine_sets(sets, operation)),
    };
    let members: Vec<_> = members.into_iter().map(SmallVec::<[u8; 24]>::from_slice).collect();
    let event = match operation {
        SetOperation::Union => "sunionstore",
        SetOperation::Intersection => "sinterstore",
        SetOperation::Difference => "sdiffstore",
    };
    let key = arguments[1];
    let write_result = |transaction: &mut Transaction| {
        if let Some(base_key) = base_key {
            transaction.copy(base_key, key)?;
            transaction.set_deadline(key, None)?;
        }
        insert_members(transaction, key, &members)?;
        Ok(transaction.get_set(key)?.map_or(0, |set| set.len()))
    };
    store_collection(context, key, (EventClasses::SET, event), write_result)
}

/// Parses the `[LIMIT limit]` that ends SINTERCARD and ZINTERCARD.
pub(super) fn parse_cardinality_limit(mut options: Options) -> CommandResult<usize> {
    let mut limit = 0;
    while options.take_flag("LIMIT") {
        limit = parse_count(options.take_operand()?, 0, "LIMIT can't be negative")?;
    }
    options.expect_end()?;
    Ok(if limit == 0 { usize::MAX } else { limit })
}

pub(crate) fn execute_sintercard(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key_count = parse_count(arguments[1], 1, "numkeys should be greater than 0")?;
    let mut options = Options::new(&arguments[2..]);
    let keys = options
        .take_operands(key_count)
        .map_err(|_| "Number of keys can't be greater than number of args")?;
    let limit = parse_cardinality_limit(options)?;
    let max_count = get_max_candidate_count(context.spare_bytes, key_count, limit);
    let count = count_intersection(get_sets(context.transaction, keys)?, limit, max_count);
    context.reply.write_count(count.ok_or(CommandError::NeedsMemory)?);
    Ok(())
}
