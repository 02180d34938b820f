//! SORT and SORT_RO, with the restrictions of a Redis 7.4 cluster.

use std::ops::Range;

use tercet_data::{End, ValueView};
use tercet_resp::hash_slot;

use super::pop::apply_limit;
use super::sort_pattern::{Pattern, copy_values};
use super::store_collection;
use crate::arguments::{Options, parse_double};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// With a smaller LIMIT, candidates are discarded once there are this many.
const MIN_CANDIDATE_COUNT: usize = 4096;

#[derive(Default)]
struct SortOptions<'a> {
    is_descending: bool,
    is_alphabetic: bool,
    /// `BY` with a pattern that has no `*` keeps the stored order.
    keeps_order: bool,
    weight_pattern: Option<Pattern<'a>>,
    output_patterns: Vec<Pattern<'a>>,
    offset: usize,
    limit: Option<usize>,
    destination: Option<&'a [u8]>,
}

impl<'a> SortOptions<'a> {
    fn parse(mut options: Options<'a>, slot: u16, allows_store: bool) -> CommandResult<Self> {
        let mut parsed = Self::default();
        while let Some(keyword) = options.take_keyword() {
            match &*keyword {
                b"ASC" => parsed.is_descending = false,
                b"DESC" => parsed.is_descending = true,
                b"ALPHA" => parsed.is_alphabetic = true,
                b"LIMIT" if options.remaining.len() >= 2 => {
                    parsed.offset = options.take_integer()?.max(0) as usize;
                    parsed.limit = options.take_integer()?.try_into().ok();
                }
                b"STORE" if allows_store => parsed.destination = Some(options.take_operand()?),
                b"BY" => match options.take_operand()? {
                    text if text.contains(&b'*') => {
                        let message = "BY option of SORT denied in Cluster mode.";
                        parsed.weight_pattern = Some(Pattern::parse(text, slot).ok_or(message)?);
                    }
                    _ => parsed.keeps_order = true,
                },
                b"GET" => {
                    let pattern = Pattern::parse(options.take_operand()?, slot);
                    let message = "GET option of SORT denied in Cluster mode.";
                    parsed.output_patterns.push(pattern.ok_or(message)?);
                }
                _ => return Err(CommandError::Syntax),
            }
        }
        Ok(parsed)
    }

    /// Returns the indexes to read. If nothing is sorted, this applies and clears the offset.
    fn take_input_range(&mut self, length: usize) -> Range<usize> {
        if !self.keeps_order {
            return 0..length;
        }
        let origin = if self.is_descending { End::Back } else { End::Front };
        apply_limit(
            0..length,
            origin,
            std::mem::take(&mut self.offset),
            self.limit.unwrap_or(length),
        )
    }
}

/// Parses `element` as C's `strtod` does: up to a NUL, after whitespace, and without a range error.
fn parse_score(element: &[u8]) -> Option<f64> {
    let text = element.split(|&byte| byte == 0).next()?;
    if text.is_empty() {
        return Some(0.0);
    }
    let start = text.iter().position(|byte| !matches!(byte, b' ' | b'\t'..=b'\r'))?;
    parse_double(&text[start..]).ok().filter(|score| !score.is_subnormal())
}

/// Sorts by the scores of `weights`, which has one text for each element.
fn sort_numerically<'a>(
    elements: &mut Vec<&[u8]>,
    weights: impl Iterator<Item = &'a [u8]>,
) -> CommandResult {
    let mut entries = Vec::with_capacity(elements.len());
    for (element, weight) in elements.drain(..).zip(weights) {
        let score =
            parse_score(weight).ok_or("One or more scores can't be converted into double")?;
        // Adding zero converts -0 to 0, which `total_cmp` would otherwise distinguish.
        entries.push((score + 0.0, element));
    }
    entries.sort_unstable_by(|left, right| {
        left.0.total_cmp(&right.0).then_with(|| left.1.cmp(right.1))
    });
    elements.extend(entries.into_iter().map(|(_, element)| element));
    Ok(())
}

fn sort_by_contents(elements: &mut Vec<&[u8]>, options: &SortOptions) -> CommandResult {
    if options.is_alphabetic {
        elements.sort_unstable();
        return Ok(());
    }
    sort_numerically(elements, elements.clone().into_iter())
}

/// Omits most of the elements that LIMIT excludes, unless the order depends on other keys. Sorting
/// takes up to 40 times the memory of a packed element.
fn collect_candidates<'a>(
    elements: impl Iterator<Item = &'a [u8]>,
    options: &SortOptions,
) -> CommandResult<Vec<&'a [u8]>> {
    let (Some(limit), None, false) = (options.limit, &options.weight_pattern, options.keeps_order)
    else {
        return Ok(elements.collect());
    };
    let (kept_count, mut candidates) = (options.offset.saturating_add(limit), Vec::new());
    for element in elements {
        candidates.push(element);
        if candidates.len() >= kept_count.saturating_mul(2).max(MIN_CANDIDATE_COUNT) {
            sort_by_contents(&mut candidates, options)?;
            if options.is_descending {
                candidates.reverse();
            }
            candidates.truncate(kept_count);
        }
    }
    Ok(candidates)
}

fn sort_elements(
    context: &mut Context,
    elements: &mut Vec<&[u8]>,
    options: &SortOptions,
) -> CommandResult {
    let Some(pattern) = &options.weight_pattern else {
        return sort_by_contents(elements, options);
    };
    let sources = elements.iter().map(|&element| (pattern, element));
    let weights = copy_values(context, elements.len(), sources)?;
    if !options.is_alphabetic {
        let texts = weights.iter().map(|weight| weight.as_deref().unwrap_or_default());
        return sort_numerically(elements, texts);
    }
    // Equal weights keep the stored order, also after the reversal for DESC.
    let mut entries: Vec<_> = weights.into_iter().zip(elements.drain(..)).collect();
    if options.is_descending {
        entries.reverse();
    }
    entries.sort_by(|left, right| left.0.cmp(&right.0));
    elements.extend(entries.into_iter().map(|(_, element)| element));
    Ok(())
}

pub(crate) fn execute_sort(
    context: &mut Context,
    arguments: &[&[u8]],
    allows_store: bool,
) -> CommandResult {
    let slot = hash_slot(arguments[1]);
    let mut options = SortOptions::parse(Options::new(&arguments[2..]), slot, allows_store)?;
    let elements: Vec<_> = match context.transaction.get_value(arguments[1])? {
        None => Vec::new(),
        Some(ValueView::List(list)) => {
            collect_candidates(list.range(options.take_input_range(list.len())), &options)?
        }
        Some(ValueView::SortedSet(set)) => {
            let entries = set.range(options.take_input_range(set.len()));
            collect_candidates(entries.map(|(member, _)| member), &options)?
        }
        Some(ValueView::Set(set)) => {
            // A set has no order to keep, so a defined order is used instead.
            if std::mem::take(&mut options.keeps_order) {
                (options.is_alphabetic, options.weight_pattern) = (true, None);
            }
            collect_candidates(set.iter(), &options)?
        }
        Some(_) => return Err(CommandError::WrongType),
    };
    // The patterns read other keys, so the elements cannot stay borrowed from the table.
    let (bytes, lengths) =
        (elements.concat(), Vec::from_iter(elements.iter().map(|element| element.len())));
    let mut remaining = &bytes[..];
    let mut elements: Vec<_> =
        lengths.into_iter().filter_map(|length| remaining.split_off(..length)).collect();
    if !options.keeps_order {
        sort_elements(context, &mut elements, &options)?;
    }
    if options.is_descending {
        elements.reverse();
    }
    if options.output_patterns.is_empty() {
        options.output_patterns.push(Pattern::Element);
    }
    let element_count = elements.len();
    let elements = elements.iter().skip(options.offset).take(options.limit.unwrap_or(usize::MAX));
    let patterns = &options.output_patterns;
    let sources =
        elements.flat_map(|&element| patterns.iter().map(move |pattern| (pattern, element)));
    let values = copy_values(context, element_count, sources)?;
    let Some(destination) = options.destination else {
        context.reply.write_array_header(values.len());
        values.into_iter().for_each(|value| context.reply.write_optional_bulk(value));
        return Ok(());
    };
    store_collection(context, destination, (EventClasses::LIST, "sortstore"), |transaction| {
        let mut list = transaction.write_list(destination)?;
        values.iter().for_each(|value| list.push(End::Back, value.as_deref().unwrap_or_default()));
        Ok(values.len())
    })
}
