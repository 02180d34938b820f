//! LMOVEM and BLMOVEM of Redis 8.10, which move several elements.

use tercet_data::{End, ValueType};

use super::list::{emit_pop_event, push_elements};
use super::pop::{find_ready_key, parse_end, take_from_end};
use crate::arguments::{Keyword, parse_count, parse_timeout_seconds};
use crate::{CommandError, CommandResult, Context};

struct Quantity {
    min_count: usize,
    max_count: usize,
    /// Whether the elements keep their order, instead of being popped and pushed one by one.
    is_bulk: bool,
}

fn parse_quantity(options: &[&[u8]]) -> CommandResult<Quantity> {
    let [mode, count, order] = options else {
        let default = Quantity { min_count: 1, max_count: 1, is_bulk: false };
        return options.is_empty().then_some(default).ok_or(CommandError::Syntax);
    };
    let max_count = parse_count(count, 1, "count should be greater than 0")?;
    let min_count = match &*Keyword::new(mode) {
        b"COUNT" => 1,
        b"EXACTLY" => max_count,
        _ => return Err(CommandError::Syntax),
    };
    match &*Keyword::new(order) {
        order @ (b"BULK" | b"OBO") => {
            Ok(Quantity { min_count, max_count, is_bulk: order == b"BULK" })
        }
        _ => Err(CommandError::Syntax),
    }
}

pub(crate) fn execute_lmovem(
    context: &mut Context,
    arguments: &[&[u8]],
    is_blocking: bool,
) -> CommandResult {
    let (source, destination) = (arguments[1], arguments[2]);
    let (from, to) =
        (parse_end(arguments[3], ValueType::List)?, parse_end(arguments[4], ValueType::List)?);
    let timeout = is_blocking.then(|| parse_timeout_seconds(arguments[5], context.get_now_ms()));
    let timeout = timeout.transpose()?;
    let quantity = parse_quantity(&arguments[5 + usize::from(is_blocking)..])?;
    let list = match find_ready_key(context, &[source], ValueType::List, None)? {
        Some(_) => context.transaction.get_list(source)?,
        None => None,
    };
    let Some(list) = list.filter(|list| list.len() >= quantity.min_count) else {
        if let Some(timeout_ms) = timeout {
            context.request_block(&[source], timeout_ms);
        }
        context.reply.write_null_array();
        return Ok(());
    };
    let range = take_from_end(0..list.len(), from, quantity.max_count);
    let elements: Vec<_> = list.range(range).map(<[u8]>::to_vec).collect();
    let mut elements: Vec<_> = elements.iter().map(Vec::as_slice).collect();
    if !quantity.is_bulk && from == to {
        // Single pops and pushes at the same end reverse the elements.
        elements.reverse();
    }
    context.reply.write_bulk_array(elements.iter().copied());
    if to == End::Front {
        elements.reverse();
    }
    if source == destination && from == to {
        // Popping after the push would remove the new elements. They replace the old ones instead.
        let mut list = context.transaction.write_list(source)?;
        let range = take_from_end(0..list.len(), from, elements.len());
        let indexes = super::pop::iterate_from(range, from).collect::<Vec<_>>();
        indexes
            .into_iter()
            .rev()
            .zip(&elements)
            .for_each(|(index, element)| list.set(index, element));
        drop(list);
        push_elements(context, destination, to, &[])?;
    } else {
        push_elements(context, destination, to, &elements)?;
        context.transaction.write_list(source)?.pop(from, elements.len());
    }
    emit_pop_event(context, source, from);
    Ok(())
}
