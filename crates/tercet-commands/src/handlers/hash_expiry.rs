//! Hash commands with a `FIELDS` clause: field expiry, HGETEX, HSETEX and HGETDEL.
//!
//! Redis 7.2 has none of these. Replies and error texts follow Valkey 9.

use std::borrow::Cow;

use tercet_data::{ExpiryUpdate, HashWriter};
use tercet_rdb::MAX_FIELD_DEADLINE_MS;

use super::expiry::{ExpiryOption, TimeFormat, UpdateConditions, build_invalid_time_error};
use crate::arguments::{Options, is_keyword, parse_integer};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// The result of changing one field's deadline. The discriminant is the reply.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum FieldOutcome {
    Absent = -2,
    HadNoDeadline = -1,
    ConditionFailed = 0,
    Updated = 1,
    Deleted = 2,
}

impl FieldOutcome {
    fn is_change(self) -> bool {
        self >= Self::Updated
    }
}

const OPTION_NAMES: [&str; 12] =
    ["NX", "XX", "GT", "LT", "FNX", "FXX", "EX", "PX", "EXAT", "PXAT", "KEEPTTL", "PERSIST"];

/// The arguments `key [option ...] FIELDS numfields item ...`. As in Redis 8, options may also follow.
struct FieldsClause<'a> {
    options: Cow<'a, [&'a [u8]]>,
    /// The arguments after `FIELDS`.
    operands: &'a [&'a [u8]],
}

impl<'a> FieldsClause<'a> {
    fn split(arguments: &'a [&'a [u8]], items_per_field: usize) -> Self {
        let is_clause = |argument: &&[u8]| is_keyword(argument, "FIELDS");
        let Some(index) = arguments[..arguments.len() - 1].iter().position(is_clause) else {
            return Self { options: Cow::Borrowed(&[]), operands: &[] };
        };
        let (options, operands) = (&arguments[..index], &arguments[index + 1..]);
        let field_count =
            parse_integer(operands[0]).ok().and_then(|count| u32::try_from(count).ok());
        match field_count
            .and_then(|count| operands.split_at_checked(1 + count as usize * items_per_field))
        {
            Some((operands, later @ [first, ..]))
                if OPTION_NAMES.iter().any(|name| is_keyword(first, name)) =>
            {
                Self { options: [options, later].concat().into(), operands }
            }
            _ => Self { options: options.into(), operands },
        }
    }

    /// Checks `numfields` and returns the items, of which each field has `items_per_field`.
    fn get_items(&self, items_per_field: usize) -> CommandResult<&'a [&'a [u8]]> {
        if let [field_count, items @ ..] = self.operands
            && parse_integer(field_count)?.checked_mul(items_per_field as i64)
                == Some(items.len() as i64)
            && !items.is_empty()
        {
            return Ok(items);
        }
        Err("numfields should be greater than 0 and match the provided number of fields".into())
    }
}

/// Parses the fields of a command that has no options.
fn parse_fields<'a>(arguments: &'a [&'a [u8]]) -> CommandResult<&'a [&'a [u8]]> {
    let fields =
        FieldsClause { options: Cow::Borrowed(&[]), operands: &arguments[3..] }.get_items(1)?;
    if is_keyword(arguments[2], "FIELDS") { Ok(fields) } else { Err(CommandError::Syntax) }
}

fn resolve_field_update(
    expiry: ExpiryOption,
    context: &Context,
    arguments: &[&[u8]],
) -> CommandResult<Option<ExpiryUpdate>> {
    match expiry.resolve_update(0, context, arguments)? {
        Some(ExpiryUpdate::At(deadline_ms)) if deadline_ms > MAX_FIELD_DEADLINE_MS => {
            Err(build_invalid_time_error(arguments))
        }
        update => Ok(update),
    }
}

fn is_expired(update: ExpiryUpdate, now_ms: i64) -> bool {
    matches!(update, ExpiryUpdate::At(deadline_ms) if deadline_ms as i64 <= now_ms)
}

fn update_deadline(
    hash: &mut HashWriter,
    field: &[u8],
    update: ExpiryUpdate,
    conditions: UpdateConditions,
    now_ms: i64,
) -> FieldOutcome {
    if hash.view().get(field).is_none() {
        return FieldOutcome::Absent;
    }
    let old_deadline_ms = hash.view().get_deadline(field);
    let new_deadline_ms = match update {
        ExpiryUpdate::At(deadline_ms)
            if conditions.allows_deadline(old_deadline_ms, deadline_ms as i64) =>
        {
            Some(deadline_ms)
        }
        ExpiryUpdate::At(_) | ExpiryUpdate::Keep => return FieldOutcome::ConditionFailed,
        ExpiryUpdate::Clear if old_deadline_ms.is_none() => return FieldOutcome::HadNoDeadline,
        ExpiryUpdate::Clear => None,
    };
    if is_expired(update, now_ms) {
        hash.remove(field);
        return FieldOutcome::Deleted;
    }
    hash.set_deadline(field, new_deadline_ms);
    FieldOutcome::Updated
}

fn emit_deadline_event(context: &mut Context, key: &[u8], update: ExpiryUpdate) {
    let event = match update {
        _ if is_expired(update, context.get_now_ms()) => "hexpired",
        ExpiryUpdate::At(_) => "hexpire",
        _ => "hpersist",
    };
    context.emit_event(EventClasses::HASH, event, key);
}

/// What the reply holds for each field.
#[derive(Clone, Copy, PartialEq)]
enum FieldReply {
    Outcome,
    OldValue,
}

fn update_deadlines(
    context: &mut Context,
    key: &[u8],
    fields: &[&[u8]],
    update: ExpiryUpdate,
    conditions: UpdateConditions,
    field_reply: FieldReply,
) -> CommandResult {
    let now_ms = context.get_now_ms();
    if is_expired(update, now_ms) {
        context.transaction.check_removal(key, fields)?;
    }
    let mut hash = context.transaction.write_hash(key)?;
    let mut is_changed = false;
    context.reply.write_array_header(fields.len());
    for field in fields {
        if field_reply == FieldReply::OldValue {
            context.reply.write_optional_bulk(hash.view().get(field));
        }
        let outcome = update_deadline(&mut hash, field, update, conditions, now_ms);
        is_changed |= outcome.is_change();
        if field_reply == FieldReply::Outcome {
            context.reply.write_integer(outcome as i64);
        }
    }
    drop(hash);
    if is_changed {
        emit_deadline_event(context, key, update);
    }
    Ok(())
}

pub(crate) fn execute_hexpire(
    context: &mut Context,
    arguments: &[&[u8]],
    format: TimeFormat,
) -> CommandResult {
    let clause = FieldsClause::split(&arguments[3..], 1);
    let conditions = UpdateConditions::parse_expiry_options(&clause.options)?;
    let fields = clause.get_items(1)?;
    let expiry = ExpiryOption::Time(format, arguments[2]);
    let update = resolve_field_update(expiry, context, arguments)?.expect("a time is specified");
    update_deadlines(context, arguments[1], fields, update, conditions, FieldReply::Outcome)
}

pub(crate) fn execute_hpersist(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (fields, conditions) = (parse_fields(arguments)?, UpdateConditions::default());
    update_deadlines(
        context,
        arguments[1],
        fields,
        ExpiryUpdate::Clear,
        conditions,
        FieldReply::Outcome,
    )
}

pub(crate) fn execute_hgetex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let clause = FieldsClause::split(&arguments[2..], 1);
    let mut expiry = ExpiryOption::Unspecified;
    let mut options = Options::new(&clause.options);
    while let Some(keyword) = options.take_keyword() {
        expiry.parse_option(&keyword, &mut options, ExpiryOption::Persist)?;
    }
    let fields = clause.get_items(1)?;
    context.transaction.get_hash(arguments[1])?;
    let update = resolve_field_update(expiry, context, arguments)?.unwrap_or(ExpiryUpdate::Keep);
    update_deadlines(
        context,
        arguments[1],
        fields,
        update,
        UpdateConditions::default(),
        FieldReply::OldValue,
    )
}

pub(crate) fn execute_httl(
    context: &mut Context,
    arguments: &[&[u8]],
    format: TimeFormat,
) -> CommandResult {
    parse_integer(arguments[3])?;
    let fields = parse_fields(arguments).map_err(|_| CommandError::Syntax)?;
    let now_ms = context.get_now_ms();
    let hash = context.transaction.get_hash(arguments[1])?;
    context.reply.write_array_header(fields.len());
    for field in fields {
        let deadline_ms = hash.and_then(|hash| {
            hash.get_deadline(field).map(Some).or_else(|| hash.get(field).map(|_| None))
        });
        context.reply.write_integer(format.format_deadline(deadline_ms, now_ms));
    }
    Ok(())
}

pub(crate) fn execute_hgetdel(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let fields = parse_fields(arguments)?;
    context.transaction.check_removal(arguments[1], fields)?;
    let mut hash = context.transaction.write_hash(arguments[1])?;
    let mut is_changed = false;
    context.reply.write_array_header(fields.len());
    for field in fields {
        context.reply.write_optional_bulk(hash.view().get(field));
        is_changed |= hash.remove(field);
    }
    drop(hash);
    if is_changed {
        context.emit_event(EventClasses::HASH, "hdel", arguments[1]);
    }
    Ok(())
}

pub(crate) fn execute_hsetex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let clause = FieldsClause::split(&arguments[2..], 2);
    let (mut expects_key, mut expects_fields, mut expiry) = (None, None, ExpiryOption::Unspecified);
    let mut options = Options::new(&clause.options);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"NX" if expects_key != Some(true) => expects_key = Some(false),
            b"XX" if expects_key != Some(false) => expects_key = Some(true),
            b"FNX" if expects_fields != Some(true) => expects_fields = Some(false),
            b"FXX" if expects_fields != Some(false) => expects_fields = Some(true),
            keyword => expiry.parse_option(keyword, &mut options, ExpiryOption::KeepTtl)?,
        }
    }
    let pairs = clause.get_items(2)?.as_chunks().0;
    let update = resolve_field_update(expiry, context, arguments);
    let hash = context.transaction.get_hash(key)?;
    let has_field = |field| hash.is_some_and(|hash| hash.get(field).is_some());
    let is_key_accepted = expects_key.is_none_or(|expected| expected == hash.is_some());
    let update = is_key_accepted.then_some(update).transpose()?;
    let update = update.filter(|_| {
        expects_fields
            .is_none_or(|expected| pairs.iter().all(|&[field, _]| has_field(field) == expected))
    });
    if let Some(update) = update {
        set_fields(context, key, pairs, update.unwrap_or(ExpiryUpdate::Clear))?;
    }
    context.reply.write_count(update.is_some().into());
    Ok(())
}

fn set_fields(
    context: &mut Context,
    key: &[u8],
    pairs: &[[&[u8]; 2]],
    update: ExpiryUpdate,
) -> CommandResult {
    let is_expired = is_expired(update, context.get_now_ms());
    if is_expired {
        let fields = Vec::from_iter(pairs.iter().map(|&[field, _]| field));
        context.transaction.check_removal(key, &fields)?;
    }
    let mut hash = context.transaction.write_hash(key)?;
    for [field, value] in pairs {
        if is_expired {
            hash.remove(field)
        } else {
            hash.insert_with_expiry(field, value, update)
        };
    }
    // Subscribers see a hash whose fields all expire at once as created and then deleted.
    let is_transient = is_expired && hash.is_new();
    drop(hash);
    if is_transient {
        context.emit_event(EventClasses::NEW_KEY, "new", key);
    }
    let events: &[_] = match update {
        _ if is_expired => &["hset", "hexpire", "hexpired"],
        ExpiryUpdate::At(_) => &["hset", "hexpire"],
        _ => &["hset"],
    };
    context.emit_events(EventClasses::HASH, events, key);
    if is_transient {
        context.emit_event(EventClasses::GENERIC, "del", key);
    }
    Ok(())
}
