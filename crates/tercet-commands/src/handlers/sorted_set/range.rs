//! Sorted-set commands on a range. Every kind of range resolves to ranks in O(log n), as does LIMIT.

use std::ops::Range;

use tercet_data::{End, SortedSetView};

use super::{Layout, copy_entries, store_entries};
use crate::arguments::{Options, parse_integer, parse_lenient_double, resolve_index_range};
use crate::handlers::finish_counted_change;
use crate::handlers::pop::apply_limit;
use crate::{CommandError, CommandResult, Context, EventClasses};

const MAX_PAGE_LENGTH: usize = 100;
/// Above this many members, replacing a set with those that remain can be cheaper than removals.
const MAX_REMOVAL_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum RangeKind {
    Rank,
    Score,
    Lex,
}

/// A position between members.
#[derive(Clone, Copy)]
pub(super) enum Boundary<'a> {
    Start,
    End,
    BeforeScore(f64),
    AfterScore(f64),
    BeforeMember(&'a [u8]),
    AfterMember(&'a [u8]),
}

impl<'a> Boundary<'a> {
    fn parse(argument: &'a [u8], kind: RangeKind, is_maximum: bool) -> CommandResult<Self> {
        let exclusive_value = argument.strip_prefix(b"(");
        let is_before = exclusive_value.is_some() == is_maximum;
        if kind == RangeKind::Score {
            let score = parse_lenient_double(exclusive_value.unwrap_or(argument))
                .ok_or("min or max is not a float")?;
            return Ok(if is_before { Self::BeforeScore(score) } else { Self::AfterScore(score) });
        }
        match argument {
            b"-" => Ok(Self::Start),
            b"+" => Ok(Self::End),
            [b'(' | b'[', member @ ..] if is_before => Ok(Self::BeforeMember(member)),
            [b'(' | b'[', member @ ..] => Ok(Self::AfterMember(member)),
            _ => Err("min or max not valid string range item".into()),
        }
    }

    fn find_rank(self, set: SortedSetView) -> usize {
        match self {
            Self::Start => 0,
            Self::End => set.len(),
            Self::BeforeScore(limit) => set.partition_point(|score, _| score < limit),
            Self::AfterScore(limit) => set.partition_point(|score, _| score <= limit),
            Self::BeforeMember(limit) => set.partition_point(|_, member| member < limit),
            Self::AfterMember(limit) => set.partition_point(|_, member| member <= limit),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Interval<'a> {
    Ranks(i64, i64),
    Between(Boundary<'a>, Boundary<'a>),
}

impl<'a> Interval<'a> {
    /// `start` is the bound nearer to `origin`.
    pub(super) fn parse(
        start: &'a [u8],
        stop: &'a [u8],
        kind: RangeKind,
        origin: End,
    ) -> CommandResult<Self> {
        let (minimum, maximum) = if origin == End::Front { (start, stop) } else { (stop, start) };
        if kind != RangeKind::Rank {
            return Ok(Self::Between(
                Boundary::parse(minimum, kind, false)?,
                Boundary::parse(maximum, kind, true)?,
            ));
        }
        let (minimum, maximum) = (parse_integer(minimum)?, parse_integer(maximum)?);
        // Index `i` from the back is index `-1 - i` from the front.
        Ok(if origin == End::Front {
            Self::Ranks(minimum, maximum)
        } else {
            Self::Ranks(!minimum, !maximum)
        })
    }

    pub(super) fn find_ranks(self, set: SortedSetView) -> Range<usize> {
        match self {
            Self::Ranks(start, stop) => resolve_index_range(start, stop, set.len()),
            Self::Between(minimum, maximum) => {
                let start = minimum.find_rank(set);
                start..maximum.find_rank(set).max(start)
            }
        }
    }
}

/// The arguments of ZRANGE from `start` on.
struct RangeQuery<'a> {
    interval: Interval<'a>,
    origin: End,
    offset: usize,
    limit: usize,
    includes_scores: bool,
}

impl<'a> RangeQuery<'a> {
    /// `fixed_form` is the kind and origin of a command such as ZREVRANGEBYSCORE.
    fn parse(
        operands: &'a [&'a [u8]],
        fixed_form: Option<(RangeKind, End)>,
        allows_scores: bool,
    ) -> CommandResult<Self> {
        let (mut kind, mut origin) = fixed_form.unzip();
        let (mut offset, mut limit, mut includes_scores) = (0, -1, false);
        let mut options = Options::new(&operands[2..]);
        while let Some(keyword) = options.take_keyword() {
            match &*keyword {
                b"WITHSCORES" if allows_scores => includes_scores = true,
                b"LIMIT" if options.remaining.len() >= 2 => {
                    (offset, limit) = (options.take_integer()?, options.take_integer()?)
                }
                b"REV" if origin.is_none() => origin = Some(End::Back),
                b"BYSCORE" if kind.is_none() => kind = Some(RangeKind::Score),
                b"BYLEX" if kind.is_none() => kind = Some(RangeKind::Lex),
                _ => return Err(CommandError::Syntax),
            }
        }
        let (kind, origin) = (kind.unwrap_or(RangeKind::Rank), origin.unwrap_or(End::Front));
        match kind {
            RangeKind::Rank if limit != -1 => {
                return Err("syntax error, LIMIT is only supported in combination with either \
                            BYSCORE or BYLEX"
                    .into());
            }
            RangeKind::Rank => offset = 0,
            RangeKind::Lex if includes_scores => {
                return Err(
                    "syntax error, WITHSCORES not supported in combination with BYLEX".into()
                );
            }
            _ => {}
        }
        let interval = Interval::parse(operands[0], operands[1], kind, origin)?;
        // A negative offset skips all members, and a negative limit is unlimited.
        Ok(Self {
            interval,
            origin,
            offset: offset as usize,
            limit: limit as usize,
            includes_scores,
        })
    }

    fn find_ranks(&self, set: SortedSetView) -> Range<usize> {
        apply_limit(self.interval.find_ranks(set), self.origin, self.offset, self.limit)
    }
}

/// Returns an upper bound of the members that a range command with `operands` visits.
pub(crate) fn count_range_members(
    set: SortedSetView,
    operands: &[&[u8]],
    fixed_form: Option<(RangeKind, End)>,
) -> usize {
    match RangeQuery::parse(operands, fixed_form, true) {
        // A page of a leaderboard is not searched twice.
        Ok(RangeQuery { limit: limit @ ..=MAX_PAGE_LENGTH, .. }) => limit,
        Ok(query) => query.find_ranks(set).len(),
        Err(_) => 0,
    }
}

/// ZRANGE, or one of its older variants if there is a `fixed_form`.
pub(crate) fn execute_zrange(
    context: &mut Context,
    arguments: &[&[u8]],
    fixed_form: Option<(RangeKind, End)>,
) -> CommandResult {
    let query = RangeQuery::parse(&arguments[2..], fixed_form, true)?;
    let Some(set) = context.transaction.get_sorted_set(arguments[1])? else {
        context.reply.write_array_header(0);
        return Ok(());
    };
    let ranks = query.find_ranks(set);
    let layout = Layout::select(query.includes_scores, &context.reply);
    layout.write_range(&mut context.reply, set, ranks, query.origin);
    Ok(())
}

pub(crate) fn execute_zrangestore(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let query = RangeQuery::parse(&arguments[3..], None, false)?;
    let source = context.transaction.get_sorted_set(arguments[2])?;
    let entries = source.map(|set| copy_entries(set.range(query.find_ranks(set))));
    store_entries(context, arguments[1], "zrangestore", entries.unwrap_or_default())
}

/// ZCOUNT and ZLEXCOUNT.
pub(crate) fn execute_zcount(
    context: &mut Context,
    arguments: &[&[u8]],
    kind: RangeKind,
) -> CommandResult {
    let interval = Interval::parse(arguments[2], arguments[3], kind, End::Front)?;
    let set = context.transaction.get_sorted_set(arguments[1])?;
    context.reply.write_count(set.map_or(0, |set| interval.find_ranks(set).len()));
    Ok(())
}

pub(crate) fn execute_zremrange(
    context: &mut Context,
    arguments: &[&[u8]],
    kind: RangeKind,
) -> CommandResult {
    let interval = Interval::parse(arguments[2], arguments[3], kind, End::Front)?;
    let (key, class) = (arguments[1], EventClasses::SORTED_SET);
    let event = match kind {
        RangeKind::Rank => "zremrangebyrank",
        RangeKind::Score => "zremrangebyscore",
        RangeKind::Lex => "zremrangebylex",
    };
    let deadline_ms =
        context.transaction.get_metadata(key)?.and_then(|metadata| metadata.deadline_ms);
    // A key is alive during the millisecond of its deadline, but cannot be given that deadline.
    let expires_now = deadline_ms == Some(context.transaction.now_ms());
    let mut set = context.transaction.write_sorted_set(key)?;
    let (ranks, length) = (interval.find_ranks(set.view()), set.len());
    if ranks.len() <= MAX_REMOVAL_COUNT.max(length / 2) || expires_now {
        set.remove_range(ranks.clone());
        drop(set);
        return finish_counted_change(context, key, (class, event), ranks.len());
    }
    let entries =
        copy_entries(set.view().range(0..ranks.start).chain(set.view().range(ranks.end..length)));
    drop(set);
    let transaction = &mut *context.transaction;
    transaction.delete(key)?;
    transaction.write_sorted_set(key)?.insert_all(&entries);
    transaction.set_deadline(key, deadline_ms)?;
    // The key was overwritten, so its creation is not an event.
    transaction.take_events();
    finish_counted_change(context, key, (class, event), ranks.len())?;
    if entries.is_empty() {
        context.emit_event(EventClasses::GENERIC, "del", key);
    }
    Ok(())
}
