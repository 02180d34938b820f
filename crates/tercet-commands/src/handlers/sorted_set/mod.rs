//! Sorted-set commands on individual members, and pops.

pub(crate) mod algebra;
pub(crate) mod moves;
pub(crate) mod range;

use std::ops::Range;

use smallvec::SmallVec;
use tercet_data::{End, SortedSetView, ValueType};
use tercet_resp::ReplyWriter;

use super::expiry::UpdateConditions;
use super::pop::{self, take_from_end};
use super::sampling::SampleRequest;
use super::{finish_counted_change, store_collection};
use crate::arguments::{Keyword, Options, parse_double, parse_pop_count};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// How a reply presents members and their scores.
#[derive(Clone, Copy, PartialEq)]
enum Layout {
    MembersOnly,
    /// Members alternate with scores.
    Flat,
    /// Each member and score is an array of two.
    Pairs,
    /// As `Flat`, within an array that the caller has started.
    Unframed,
}

impl Layout {
    fn select(includes_scores: bool, reply: &ReplyWriter) -> Self {
        match (includes_scores, reply.is_resp3()) {
            (false, _) => Self::MembersOnly,
            (true, false) => Self::Flat,
            (true, true) => Self::Pairs,
        }
    }

    #[inline]
    fn write_entries<'a>(
        self,
        reply: &mut ReplyWriter,
        count: usize,
        mut entries: impl Iterator<Item = (&'a [u8], f64)>,
    ) {
        const BATCH_LENGTH: usize = 256;
        self.write_header(reply, count);
        let mut batch = Vec::with_capacity(count.min(BATCH_LENGTH));
        for _ in 0..count.div_ceil(BATCH_LENGTH) {
            batch.clear();
            batch.extend(entries.by_ref().take(BATCH_LENGTH));
            self.write_batch(reply, &batch);
        }
    }

    fn write_range(
        self,
        reply: &mut ReplyWriter,
        set: SortedSetView,
        ranks: Range<usize>,
        end: End,
    ) {
        self.write_header(reply, ranks.len());
        set.visit_range(ranks, end, |batch| self.write_batch(reply, batch));
    }

    #[inline]
    fn write_header(self, reply: &mut ReplyWriter, count: usize) {
        match self {
            Self::MembersOnly | Self::Pairs => reply.write_array_header(count),
            Self::Flat => reply.write_array_header(count * 2),
            Self::Unframed => {}
        }
    }

    fn write_batch(self, reply: &mut ReplyWriter, entries: &[(&[u8], f64)]) {
        match self {
            Self::MembersOnly => entries.iter().for_each(|(member, _)| reply.write_bulk(member)),
            _ => reply.write_scored_members(entries, self == Self::Pairs),
        }
    }
}

/// Converts -0 to 0, as Redis does when it stores a score in a small sorted set.
fn normalize_score(score: f64) -> f64 {
    score + 0.0
}

/// Copies `entries` out of the table, so that they can be stored in it.
pub(super) fn copy_entries<'a>(
    entries: impl IntoIterator<Item = (&'a [u8], f64)>,
) -> Vec<(Vec<u8>, f64)> {
    entries.into_iter().map(|(member, score)| (member.to_vec(), normalize_score(score))).collect()
}

/// `entries` come from [`copy_entries`].
pub(super) fn store_entries(
    context: &mut Context,
    key: &[u8],
    event: &'static str,
    entries: Vec<(Vec<u8>, f64)>,
) -> CommandResult {
    store_collection(context, key, (EventClasses::SORTED_SET, event), |transaction| {
        let mut set = transaction.write_sorted_set(key)?;
        set.insert_all(&entries);
        Ok(set.len())
    })
}

/// The options of ZADD.
#[derive(Clone, Copy, Default)]
pub(super) struct AddOptions {
    pub(super) conditions: UpdateConditions,
    pub(super) counts_updates: bool,
    pub(super) is_increment: bool,
}

/// ZADD, and ZINCRBY if `is_increment`.
#[inline]
pub(crate) fn execute_zadd(
    context: &mut Context,
    arguments: &[&[u8]],
    is_increment: bool,
) -> CommandResult {
    let mut options = AddOptions { is_increment, ..AddOptions::default() };
    let mut operands = &arguments[2..];
    while let [argument, remaining @ ..] = operands {
        match &*Keyword::new(argument) {
            b"CH" => options.counts_updates = true,
            b"INCR" => options.is_increment = true,
            keyword if options.conditions.parse_option(keyword) => {}
            _ => break,
        }
        operands = remaining;
    }
    let (pairs @ [_, ..], []) = operands.as_chunks() else {
        return Err(CommandError::Syntax);
    };
    let UpdateConditions { if_absent, if_present, if_greater, if_less } = options.conditions;
    if if_absent && if_present {
        return Err("XX and NX options at the same time are not compatible".into());
    }
    if u8::from(if_absent) + u8::from(if_greater) + u8::from(if_less) > 1 {
        return Err("GT, LT, and/or NX options at the same time are not compatible".into());
    }
    if options.is_increment && pairs.len() > 1 {
        return Err("INCR option supports a single increment-element pair".into());
    }
    let mut entries = SmallVec::<[_; 4]>::with_capacity(pairs.len());
    for &[score, member] in pairs {
        entries.push((member, parse_double(score)?));
    }
    add_entries(context, arguments[1], &entries, options)
}

pub(super) fn add_entries(
    context: &mut Context,
    key: &[u8],
    entries: &[(&[u8], f64)],
    options: AddOptions,
) -> CommandResult {
    let conditions = options.conditions;
    let (mut added_count, mut updated_count, mut last_score) = (0, 0, None);
    let mut set = context.transaction.write_sorted_set(key)?;
    for (index, &(member, operand)) in entries.iter().enumerate() {
        set.prefetch_ahead(&entries[index..]);
        set.update(member, |old_score| {
            let Some(old_score) = old_score else {
                last_score = (!conditions.if_present).then_some(operand);
                added_count += usize::from(last_score.is_some());
                return last_score.map(normalize_score);
            };
            let score = if options.is_increment { old_score + operand } else { operand };
            if score.is_nan() && !conditions.if_absent {
                last_score = Some(score);
                return None;
            }
            last_score = conditions.allows_replacement(old_score, score).then_some(score);
            let new_score = last_score.filter(|&score| score != old_score);
            updated_count += usize::from(new_score.is_some());
            new_score.map(normalize_score)
        });
    }
    drop(set);
    if added_count + updated_count > 0 {
        context.emit_event(
            EventClasses::SORTED_SET,
            if options.is_increment { "zincr" } else { "zadd" },
            key,
        );
    }
    match (options.is_increment, last_score) {
        (true, Some(score)) if score.is_nan() => {
            return Err("resulting score is not a number (NaN)".into());
        }
        (true, score) => write_optional_score(&mut context.reply, score),
        (false, _) if options.counts_updates => {
            context.reply.write_count(added_count + updated_count)
        }
        (false, _) => context.reply.write_count(added_count),
    }
    Ok(())
}

fn write_optional_score(reply: &mut ReplyWriter, score: Option<f64>) {
    match score {
        Some(score) => reply.write_double(score),
        None => reply.write_null(),
    }
}

pub(crate) fn execute_zrem(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.transaction.check_removal(arguments[1], &arguments[2..])?;
    let mut set = context.transaction.write_sorted_set(arguments[1])?;
    let removed_count = arguments[2..].iter().filter(|member| set.remove(member)).count();
    drop(set);
    finish_counted_change(context, arguments[1], (EventClasses::SORTED_SET, "zrem"), removed_count)
}

pub(crate) fn execute_zcard(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context
        .reply
        .write_count(context.transaction.get_sorted_set(arguments[1])?.map_or(0, |set| set.len()));
    Ok(())
}

pub(crate) fn execute_zscore(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let set = context.transaction.get_sorted_set(arguments[1])?;
    for member in &arguments[2..] {
        write_optional_score(&mut context.reply, set.and_then(|set| set.get_score(member)));
    }
    Ok(())
}

pub(crate) fn execute_zmscore(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    context.reply.write_array_header(arguments.len() - 2);
    execute_zscore(context, arguments)
}

/// ZRANK and ZREVRANK. Rank 0 is the member at `origin`.
pub(crate) fn execute_zrank(
    context: &mut Context,
    arguments: &[&[u8]],
    origin: End,
) -> CommandResult {
    if arguments.len() > 4 {
        return Err(CommandError::WrongArity(if origin == End::Front {
            "zrank"
        } else {
            "zrevrank"
        }));
    }
    let mut options = Options::new(&arguments[3..]);
    let includes_score = options.take_flag("WITHSCORE");
    options.expect_end()?;
    let entry = context.transaction.get_sorted_set(arguments[1])?.and_then(|set| {
        let (rank, score) = set.get_rank(arguments[2])?;
        Some((if origin == End::Front { rank } else { set.len() - 1 - rank }, score))
    });
    match (entry, includes_score) {
        (None, false) => context.reply.write_null(),
        (None, true) => context.reply.write_null_array(),
        (Some((rank, _)), false) => context.reply.write_count(rank),
        (Some((rank, score)), true) => {
            context.reply.write_array_header(2);
            context.reply.write_count(rank);
            context.reply.write_double(score);
        }
    }
    Ok(())
}

pub(crate) fn execute_zrandmember(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let request = SampleRequest::parse(&arguments[2..], "WITHSCORES")?;
    request.write_sample(&mut context.reply, context.transaction.get_sorted_set(arguments[1])?)
}

fn pop_entries(
    context: &mut Context,
    key: &[u8],
    end: End,
    count: usize,
    layout: Layout,
) -> CommandResult {
    let mut set = context.transaction.write_sorted_set(key)?;
    let ranks = take_from_end(0..set.len(), end, count);
    layout.write_range(&mut context.reply, set.view(), ranks.clone(), end);
    if !ranks.is_empty() {
        set.remove_range(ranks);
        drop(set);
        context.emit_event(
            EventClasses::SORTED_SET,
            if end == End::Front { "zpopmin" } else { "zpopmax" },
            key,
        );
    }
    Ok(())
}

pub(crate) fn execute_pop(context: &mut Context, arguments: &[&[u8]], end: End) -> CommandResult {
    let count = parse_pop_count(&arguments[2..])?;
    let layout = if count.is_some() { Layout::select(true, &context.reply) } else { Layout::Flat };
    pop_entries(context, arguments[1], end, count.unwrap_or(1), layout)
}

pub(crate) fn execute_blocking_pop(
    context: &mut Context,
    arguments: &[&[u8]],
    end: End,
) -> CommandResult {
    let (timeout, keys) = arguments[1..].split_last().expect("arity is at least 3");
    match pop::start_keyed_reply(context, keys, ValueType::SortedSet, Some(timeout), 3)? {
        Some(key) => pop_entries(context, key, end, 1, Layout::Unframed),
        None => Ok(()),
    }
}

/// ZMPOP, or BZMPOP if there is a `timeout`.
pub(crate) fn execute_zmpop(
    context: &mut Context,
    operands: &[&[u8]],
    timeout: Option<&[u8]>,
) -> CommandResult {
    pop::execute_multi_pop(
        context,
        operands,
        timeout,
        ValueType::SortedSet,
        |context, key, end, count| pop_entries(context, key, end, count, Layout::Pairs),
    )
}
