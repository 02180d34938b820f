//! Command handlers, one module per family.

pub(crate) mod bitfield;
pub(crate) mod bitmap;
pub(crate) mod conditional_string;
pub(crate) mod dump;
pub(crate) mod exec_conditions;
pub(crate) mod expiry;
pub(crate) mod geo;
pub(crate) mod hash;
pub(crate) mod hash_expiry;
pub(crate) mod hyperloglog;
pub(crate) mod increx;
pub(crate) mod json;
pub(crate) mod key;
pub(crate) mod lcs;
pub(crate) mod list;
pub(crate) mod list_move;
mod pop;
mod sampling;
pub(crate) mod scan;
pub(crate) mod set;
pub(crate) mod sort;
mod sort_pattern;
pub(crate) mod sorted_set;
pub(crate) mod standby;
pub(crate) mod stream;
pub(crate) mod string;

use crate::{CommandResult, Context, EventClasses};

/// Implements the last step of the STORE commands: replaces `key` with the collection that `insert`
/// builds, and replies with the element count that `insert` returns.
fn store_collection(
    context: &mut Context,
    key: &[u8],
    (class, event): (EventClasses, &'static str),
    insert: impl FnOnce(&mut tercet_data::Transaction) -> CommandResult<usize>,
) -> CommandResult {
    let was_present = context.transaction.delete(key)?;
    if let Some(sink) = &mut context.events {
        sink.collect_events(context.transaction);
    }
    let element_count = insert(context.transaction)?;
    if was_present {
        // The key was overwritten, so its creation is not an event.
        context.transaction.take_events();
    }
    if element_count > 0 {
        context.emit_event(class, event, key);
    } else if was_present {
        context.emit_event(EventClasses::GENERIC, "del", key);
    }
    context.reply.write_count(element_count);
    Ok(())
}

/// Replies with the number of changed elements, and emits `event` if there is any.
fn finish_counted_change(
    context: &mut Context,
    key: &[u8],
    (class, event): (EventClasses, &'static str),
    count: usize,
) -> CommandResult {
    if count > 0 {
        context.emit_event(class, event, key);
    }
    context.reply.write_count(count);
    Ok(())
}
