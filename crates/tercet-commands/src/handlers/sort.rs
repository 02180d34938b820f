//! SORT and SORT_RO, with the restrictions of a Redis 7.4 cluster.

use std::cmp::Ordering;
use std::ops::Range;

use tercet_data::{End, ValueView};
use tercet_resp::hash_slot;

use super::pop::apply_limit;
use super::sort_pattern::{PackedValues, Pattern, copy_values};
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

    fn apply_direction(&self, order: Ordering) -> Ordering {
        if self.is_descending { order.reverse() } else { order }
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

/// Returns the bits of the score of `text`.
fn parse_weight(text: Option<&[u8]>) -> CommandResult<u64> {
    let score = parse_score(text.unwrap_or_default())
        .ok_or("One or more scores can't be converted into double")?;
    // Adding zero converts -0 to 0, which `total_cmp` would otherwise distinguish.
    Ok((score + 0.0).to_bits())
}

impl SortOptions<'_> {
    /// How many candidates remain after some are discarded, and how many there are at most.
    fn count_candidates(&self) -> (usize, usize) {
        let kept_count = match (self.limit, &self.weight_pattern, self.keeps_order) {
            (Some(limit), None, false) => self.offset.saturating_add(limit),
            _ => usize::MAX,
        };
        (kept_count, kept_count.saturating_mul(2).max(MIN_CANDIDATE_COUNT))
    }
}

/// The most elements that a SORT with `arguments` copies at once.
pub(crate) fn count_sort_candidates(arguments: &[&[u8]]) -> usize {
    let options = SortOptions::parse(Options::new(&arguments[2..]), hash_slot(arguments[1]), true);
    options.map_or(0, |options| options.count_candidates().1)
}

struct Candidate {
    /// The bits of a score, or the offset of an alphabetic weight.
    weight: u64,
    offset: usize,
}

/// The patterns read other keys, so the elements cannot stay borrowed from the table.
#[derive(Default)]
struct Candidates {
    elements: PackedValues,
    entries: Vec<Candidate>,
}

impl Candidates {
    /// Omits most of the `elements` that LIMIT excludes, unless the order depends on other keys.
    fn collect<'a>(
        elements: impl Iterator<Item = &'a [u8]>,
        element_count: usize,
        options: &SortOptions,
    ) -> CommandResult<Self> {
        let (kept_count, max_count) = options.count_candidates();
        let mut candidates = Self::default();
        candidates.entries.reserve_exact(element_count.min(max_count));
        for element in elements {
            if candidates.entries.len() == max_count {
                candidates.sort_by_contents(options)?;
                candidates.truncate(kept_count);
            }
            let offset = candidates.elements.push(Some(element));
            candidates.entries.push(Candidate { weight: 0, offset });
        }
        Ok(candidates)
    }

    fn truncate(&mut self, length: usize) {
        let elements = std::mem::take(&mut self.elements);
        self.entries.truncate(length);
        for entry in &mut self.entries {
            entry.offset = self.elements.push(elements.get(entry.offset));
        }
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.entries.iter().map(|entry| self.elements.get(entry.offset).unwrap_or_default())
    }

    fn sort_by_contents(&mut self, options: &SortOptions) -> CommandResult {
        if !options.is_alphabetic {
            for entry in &mut self.entries {
                entry.weight = parse_weight(self.elements.get(entry.offset))?;
            }
        }
        self.sort_by_scores(options);
        Ok(())
    }

    fn sort_by_scores(&mut self, options: &SortOptions) {
        let Self { elements, entries } = self;
        entries.sort_unstable_by(|left, right| {
            let order = f64::from_bits(left.weight).total_cmp(&f64::from_bits(right.weight));
            options.apply_direction(
                order.then_with(|| elements.get(left.offset).cmp(&elements.get(right.offset))),
            )
        });
    }

    fn sort_by_pattern(
        &mut self,
        context: &mut Context,
        pattern: &Pattern,
        options: &SortOptions,
    ) -> CommandResult {
        let sources = self.iter().map(|element| (pattern, element));
        let weights = copy_values(context, &self.elements, sources)?;
        for (entry, (offset, weight)) in self.entries.iter_mut().zip(weights.iter()) {
            entry.weight =
                if options.is_alphabetic { offset as u64 } else { parse_weight(weight)? };
        }
        if options.is_alphabetic {
            let get_weight = |entry: &Candidate| weights.get(entry.weight as usize);
            // Equal weights keep the stored order, also with DESC.
            self.entries.sort_unstable_by(|left, right| {
                options
                    .apply_direction(get_weight(left).cmp(&get_weight(right)))
                    .then(left.offset.cmp(&right.offset))
            });
        } else {
            self.sort_by_scores(options);
        }
        Ok(())
    }
}

pub(crate) fn execute_sort(
    context: &mut Context,
    arguments: &[&[u8]],
    allows_store: bool,
) -> CommandResult {
    let slot = hash_slot(arguments[1]);
    let mut options = SortOptions::parse(Options::new(&arguments[2..]), slot, allows_store)?;
    let mut candidates = match context.transaction.get_value(arguments[1])? {
        None => Candidates::default(),
        Some(ValueView::List(list)) => {
            let range = options.take_input_range(list.len());
            Candidates::collect(list.range(range.clone()), range.len(), &options)?
        }
        Some(ValueView::SortedSet(set)) => {
            let range = options.take_input_range(set.len());
            let members = set.range(range.clone()).map(|(member, _)| member);
            Candidates::collect(members, range.len(), &options)?
        }
        Some(ValueView::Set(set)) => {
            // A set has no order to keep, so a defined order is used instead.
            if std::mem::take(&mut options.keeps_order) {
                (options.is_alphabetic, options.weight_pattern) = (true, None);
            }
            Candidates::collect(set.iter(), set.len(), &options)?
        }
        Some(_) => return Err(CommandError::WrongType),
    };
    match &options.weight_pattern {
        _ if options.keeps_order && options.is_descending => candidates.entries.reverse(),
        _ if options.keeps_order => {}
        Some(pattern) => candidates.sort_by_pattern(context, pattern, &options)?,
        None => candidates.sort_by_contents(&options)?,
    }
    if options.output_patterns.is_empty() {
        options.output_patterns.push(Pattern::Element);
    }
    let elements = candidates.iter().skip(options.offset).take(options.limit.unwrap_or(usize::MAX));
    let patterns = &options.output_patterns;
    let sources =
        elements.flat_map(|element| patterns.iter().map(move |pattern| (pattern, element)));
    let values = copy_values(context, &candidates.elements, sources)?;
    drop(candidates);
    let Some(destination) = options.destination else {
        context.reply.write_array_header(values.len());
        values.iter().for_each(|(_, value)| context.reply.write_optional_bulk(value));
        return Ok(());
    };
    store_collection(context, destination, (EventClasses::LIST, "sortstore"), |transaction| {
        let mut list = transaction.write_list(destination)?;
        values.iter().for_each(|(_, value)| list.push(End::Back, value.unwrap_or_default()));
        Ok(values.len())
    })
}
