//! SORT and SORT_RO, with the restrictions of a Redis 7.2 cluster.

use std::ops::Range;

use tercet_data::{End, ValueView};

use super::pop::apply_limit;
use super::store_collection;
use crate::arguments::{Options, parse_double};
use crate::{CommandError, CommandResult, Context, EventClasses};

#[derive(Default)]
struct SortOptions<'a> {
    is_descending: bool,
    is_alphabetic: bool,
    /// `BY` with a pattern that has no `*` keeps the stored order.
    keeps_order: bool,
    offset: usize,
    limit: Option<usize>,
    destination: Option<&'a [u8]>,
}

impl<'a> SortOptions<'a> {
    fn parse(mut options: Options<'a>, allows_store: bool) -> CommandResult<Self> {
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
                b"BY" => {
                    if options.take_operand()?.contains(&b'*') {
                        return Err("BY option of SORT denied in Cluster mode.".into());
                    }
                    parsed.keeps_order = true;
                }
                b"GET" if !options.remaining.is_empty() => {
                    return Err("GET option of SORT denied in Cluster mode.".into());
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

fn sort_numerically(elements: &mut Vec<&[u8]>) -> CommandResult {
    let mut entries = Vec::with_capacity(elements.len());
    for element in elements.drain(..) {
        let score =
            parse_score(element).ok_or("One or more scores can't be converted into double")?;
        // Adding zero converts -0 to 0, which `total_cmp` would otherwise distinguish.
        entries.push((score + 0.0, element));
    }
    entries.sort_unstable_by(|left, right| {
        left.0.total_cmp(&right.0).then_with(|| left.1.cmp(right.1))
    });
    elements.extend(entries.into_iter().map(|(_, element)| element));
    Ok(())
}

pub(crate) fn execute_sort(
    context: &mut Context,
    arguments: &[&[u8]],
    allows_store: bool,
) -> CommandResult {
    let mut options = SortOptions::parse(Options::new(&arguments[2..]), allows_store)?;
    let mut elements: Vec<_> = match context.transaction.get_value(arguments[1])? {
        None => Vec::new(),
        Some(ValueView::List(list)) => list.range(options.take_input_range(list.len())).collect(),
        Some(ValueView::SortedSet(set)) => {
            set.range(options.take_input_range(set.len())).map(|(member, _)| member).collect()
        }
        Some(ValueView::Set(set)) => {
            // A set has no order to keep, so a defined order is used instead.
            options.is_alphabetic |= std::mem::take(&mut options.keeps_order);
            set.iter().collect()
        }
        Some(_) => return Err(CommandError::WrongType),
    };
    match (options.keeps_order, options.is_alphabetic) {
        (true, _) => {}
        (false, true) => elements.sort_unstable(),
        (false, false) => sort_numerically(&mut elements)?,
    }
    if options.is_descending {
        elements.reverse();
    }
    let elements =
        elements.into_iter().skip(options.offset).take(options.limit.unwrap_or(usize::MAX));
    let Some(destination) = options.destination else {
        context.reply.write_bulk_array(elements);
        return Ok(());
    };
    let elements: Vec<_> = elements.map(<[u8]>::to_vec).collect();
    store_collection(context, destination, (EventClasses::LIST, "sortstore"), |transaction| {
        let mut list = transaction.write_list(destination)?;
        elements.iter().for_each(|element| list.push(End::Back, element));
        Ok(elements.len())
    })
}
