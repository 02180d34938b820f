//! Union, intersection and difference of sorted sets. A plain set is an input with all scores 1.

use ahash::{HashMap, HashMapExt};
use tercet_data::{Transaction, ValueView};

use super::{Layout, copy_entries, normalize_score, store_entries};
use crate::arguments::{Keyword, Options, get_command_name, parse_double};
use crate::cost::get_max_candidate_count;
use crate::handlers::set::{SetOperation, parse_cardinality_limit};
use crate::{CommandError, CommandResult, Context};

type Entry<'a> = (&'a [u8], f64);
type Aggregate = fn(f64, f64) -> f64;

fn replace_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn add_scores(total: f64, score: f64) -> f64 {
    replace_nan(total + score)
}

/// A set, a sorted set or an absent key, whose scores are multiplied by `weight`.
struct Input<'a> {
    value: Option<ValueView<'a>>,
    length: usize,
    weight: f64,
    /// Set by `AGGREGATE COUNT`: every score counts as 1.
    ignores_scores: bool,
}

impl<'a> Input<'a> {
    fn new(value: Option<ValueView<'a>>) -> CommandResult<Self> {
        let length = match &value {
            None => 0,
            Some(ValueView::Set(set)) => set.len(),
            Some(ValueView::SortedSet(set)) => set.len(),
            Some(_) => return Err(CommandError::WrongType),
        };
        Ok(Self { value, length, weight: 1.0, ignores_scores: false })
    }

    fn apply_weight(&self, score: f64) -> f64 {
        if self.ignores_scores { self.weight } else { replace_nan(score * self.weight) }
    }

    /// Returns a function from a member to its score, for about `lookup_count` calls.
    fn prepare_lookups(&self, lookup_count: usize) -> impl Fn(&[u8]) -> Option<f64> {
        let contains = match self.value {
            Some(ValueView::Set(set)) => Some(set.prepare_lookups(lookup_count)),
            _ => None,
        };
        move |member| match &self.value {
            Some(ValueView::SortedSet(set)) => Some(self.apply_weight(set.get_score(member)?)),
            _ => contains.as_ref()?(member).then_some(self.weight),
        }
    }

    fn iterate_entries(&self) -> impl Iterator<Item = Entry<'a>> {
        let (members, entries) = match &self.value {
            Some(ValueView::Set(set)) => (Some(set.iter()), None),
            Some(ValueView::SortedSet(set)) => (None, Some(set.iter())),
            _ => (None, None),
        };
        let entries = members
            .into_iter()
            .flatten()
            .map(|member| (member, 1.0))
            .chain(entries.into_iter().flatten());
        entries.map(|(member, score)| (member, self.apply_weight(score)))
    }
}

/// Parses `numkeys key [key ...]` and looks up the keys. `arguments` names the command.
fn take_inputs<'a>(
    transaction: &'a mut Transaction,
    options: &mut Options,
    arguments: &[&[u8]],
) -> CommandResult<Vec<Input<'a>>> {
    let key_count = options.take_integer()?;
    if key_count < 1 {
        return Err(format!(
            "at least 1 input key is needed for '{}' command",
            get_command_name(arguments)
        )
        .into());
    }
    let keys = options.take_operands(key_count as usize)?;
    transaction.get_values(keys.iter().copied())?.into_iter().map(Input::new).collect()
}

fn intersect_inputs<'a>(
    inputs: &mut [Input<'a>],
    aggregate: Aggregate,
    max_candidate_count: usize,
) -> impl Iterator<Item = Entry<'a>> {
    inputs.sort_by_key(|input| input.length);
    let (smallest, others) = inputs.split_first().expect("there is at least one input");
    let lookups: Vec<_> =
        others.iter().map(|input| input.prepare_lookups(smallest.length)).collect();
    smallest.iterate_entries().take(max_candidate_count).filter_map(move |(member, score)| {
        let mut scores = lookups.iter().map(|get_score| get_score(member));
        let total = scores.try_fold(score, |total, score| Some(aggregate(total, score?)));
        Some((member, total?))
    })
}

fn unite_inputs<'a>(inputs: &mut [Input<'a>], aggregate: Aggregate) -> HashMap<&'a [u8], f64> {
    // Redis adds in order of length, and floating-point addition is not associative.
    inputs.sort_by_key(|input| input.length);
    let mut totals = HashMap::with_capacity(inputs.last().map_or(0, |input| input.length));
    for (member, score) in inputs.iter().flat_map(Input::iterate_entries) {
        totals.entry(member).and_modify(|total| *total = aggregate(*total, score)).or_insert(score);
    }
    totals
}

fn subtract_inputs<'a>(inputs: &[Input<'a>]) -> HashMap<&'a [u8], f64> {
    let mut entries: HashMap<_, _> = inputs[0].iterate_entries().collect();
    for input in &inputs[1..] {
        if input.length < entries.capacity() {
            input.iterate_entries().for_each(|(member, _)| _ = entries.remove(member));
        } else {
            let get_score = input.prepare_lookups(entries.len());
            entries.retain(|member, _| get_score(member).is_none());
        }
    }
    entries
}

/// Evaluates the arguments from `numkeys` on. Returns the sorted result and whether `WITHSCORES` is set.
fn evaluate_operation<'a>(
    transaction: &'a mut Transaction,
    arguments: &[&[u8]],
    operation: SetOperation,
    is_store: bool,
) -> CommandResult<(Vec<Entry<'a>>, bool)> {
    let mut options = Options::new(&arguments[1 + usize::from(is_store)..]);
    let mut inputs = take_inputs(transaction, &mut options, arguments)?;
    let (mut aggregate, mut includes_scores): (Aggregate, _) = (add_scores, false);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"WEIGHTS" if operation != SetOperation::Difference => {
                for (weight, input) in options.take_operands(inputs.len())?.iter().zip(&mut inputs)
                {
                    input.weight =
                        parse_double(weight).map_err(|_| "weight value is not a float")?;
                }
            }
            b"AGGREGATE" if operation != SetOperation::Difference => {
                let name = Keyword::new(options.take_operand()?);
                inputs.iter_mut().for_each(|input| input.ignores_scores = &*name == b"COUNT");
                aggregate = match &*name {
                    b"SUM" | b"COUNT" => add_scores,
                    b"MIN" => |total, score| if score < total { score } else { total },
                    b"MAX" => |total, score| if score > total { score } else { total },
                    _ => return Err(CommandError::Syntax),
                }
            }
            b"WITHSCORES" if !is_store => includes_scores = true,
            _ => return Err(CommandError::Syntax),
        }
    }
    let mut entries: Vec<_> = match operation {
        SetOperation::Intersection => {
            intersect_inputs(&mut inputs, aggregate, usize::MAX).collect()
        }
        SetOperation::Union => unite_inputs(&mut inputs, aggregate).into_iter().collect(),
        SetOperation::Difference => subtract_inputs(&inputs).into_iter().collect(),
    };
    entries.sort_unstable_by(|left, right| {
        normalize_score(left.1)
            .total_cmp(&normalize_score(right.1))
            .then_with(|| left.0.cmp(right.0))
    });
    Ok((entries, includes_scores))
}

/// ZUNION, ZINTER and ZDIFF.
pub(crate) fn execute_combine(
    context: &mut Context,
    arguments: &[&[u8]],
    operation: SetOperation,
) -> CommandResult {
    let (entries, includes_scores) =
        evaluate_operation(context.transaction, arguments, operation, false)?;
    Layout::select(includes_scores, &context.reply).write_entries(
        &mut context.reply,
        entries.len(),
        entries.into_iter(),
    );
    Ok(())
}

/// ZUNIONSTORE, ZINTERSTORE and ZDIFFSTORE.
pub(crate) fn execute_store(
    context: &mut Context,
    arguments: &[&[u8]],
    operation: SetOperation,
) -> CommandResult {
    let entries =
        copy_entries(evaluate_operation(context.transaction, arguments, operation, true)?.0);
    let event = match operation {
        SetOperation::Union => "zunionstore",
        SetOperation::Intersection => "zinterstore",
        SetOperation::Difference => "zdiffstore",
    };
    store_entries(context, arguments[1], event, entries)
}

pub(crate) fn execute_zintercard(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (mut options, spare_bytes) = (Options::new(&arguments[1..]), context.spare_bytes);
    let mut inputs = take_inputs(context.transaction, &mut options, arguments)?;
    let limit = parse_cardinality_limit(options)?;
    let max_count = get_max_candidate_count(spare_bytes, inputs.len(), limit);
    let count = intersect_inputs(&mut inputs, add_scores, max_count).take(limit).count();
    if count < limit && inputs[0].length > max_count {
        return Err(CommandError::NeedsMemory);
    }
    context.reply.write_count(count);
    Ok(())
}
