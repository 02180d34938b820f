//! XGROUP, and the operations on consumer groups that other commands share.

use tercet_data::Transaction;
use tercet_data::stream::{
    ConsumerActivity, ConsumerGroup, Delivery, GroupPosition, MAX_DELTA_ID_COUNT, MAX_NAME_BYTES,
    Stream, StreamDelta, StreamId,
};

use super::apply_delta;
use super::id::{parse_id, parse_id_or_extreme};
use crate::arguments::{Options, check_length};
use crate::handlers::finish_counted_change;
use crate::{CommandError, CommandResult, Context, EventClasses};

const MISSING_KEY_MESSAGE: &str = "The XGROUP subcommand requires the key to exist. Note that for \
    CREATE you may want to use the MKSTREAM option to create an empty stream automatically.";

fn check_name_length(name: &[u8]) -> CommandResult {
    check_length("group or consumer name", name, MAX_NAME_BYTES)
}

/// The key of a stream and the name of one of its groups.
#[derive(Clone, Copy)]
pub(super) struct GroupPath<'a> {
    pub(super) key: &'a [u8],
    pub(super) group: &'a [u8],
}

impl GroupPath<'_> {
    pub(super) fn find_group<'t>(
        self,
        transaction: &'t mut Transaction,
    ) -> CommandResult<Option<(&'t Stream, &'t ConsumerGroup)>> {
        Ok(transaction
            .get_stream(self.key)?
            .and_then(|stream| Some((stream, stream.get_groups().get(self.group)?))))
    }

    /// Fails with the same error, ending in `error_suffix`, whether the key or the group is absent.
    pub(super) fn require_group<'t>(
        self,
        transaction: &'t mut Transaction,
        error_suffix: &str,
    ) -> CommandResult<(&'t Stream, &'t ConsumerGroup)> {
        self.find_group(transaction)?.ok_or_else(|| {
            let [key, group] = [self.key, self.group].map(String::from_utf8_lossy);
            CommandError::Coded(
                format!("NOGROUP No such key '{key}' or consumer group '{group}'{error_suffix}")
                    .into(),
            )
        })
    }

    pub(super) fn require_group_in(self, stream: &Stream) -> CommandResult<&ConsumerGroup> {
        stream.get_groups().get(self.group).ok_or_else(|| {
            let [key, group] = [self.key, self.group].map(String::from_utf8_lossy);
            CommandError::Coded(
                format!("NOGROUP No such consumer group '{group}' for key name '{key}'").into(),
            )
        })
    }

    /// Records an attempt by `consumer` to read or claim, creating the consumer if it is absent.
    pub(super) fn touch_consumer(
        self,
        context: &mut Context,
        consumer: &[u8],
        is_successful: bool,
    ) -> CommandResult {
        check_name_length(consumer)?;
        let seen_ms = context.get_activity_time_ms();
        let (_, group) = self.require_group(context.transaction, "")?;
        let old_activity = group.consumers.get(consumer).map(|consumer| consumer.activity);
        let active_ms = if is_successful {
            Some(seen_ms)
        } else {
            old_activity.and_then(|activity| activity.active_ms)
        };
        let activity = ConsumerActivity { seen_ms, active_ms };
        if old_activity != Some(activity) {
            apply_delta(
                context,
                self.key,
                StreamDelta::SetConsumer { group: self.group, consumer, activity },
            )?;
        }
        if old_activity.is_none() {
            context.emit_event(EventClasses::STREAM, "xgroup-createconsumer", self.key);
        }
        Ok(())
    }

    pub(super) fn set_position(
        self,
        context: &mut Context,
        position: GroupPosition,
    ) -> CommandResult {
        check_name_length(self.group)?;
        apply_delta(context, self.key, StreamDelta::SetGroup { group: self.group, position })
    }

    /// Makes each entry pending for `consumer`. Consecutive equal deliveries share a delta.
    pub(super) fn deliver_entries(
        self,
        context: &mut Context,
        consumer: &[u8],
        deliveries: &[(StreamId, Delivery)],
    ) -> CommandResult {
        let runs = deliveries.chunk_by(|left, right| left.1 == right.1);
        runs.flat_map(|run| run.chunks(MAX_DELTA_ID_COUNT)).try_for_each(|batch| {
            let ids = batch.iter().map(|(id, _)| *id).collect();
            apply_delta(
                context,
                self.key,
                StreamDelta::Deliver { group: self.group, consumer, ids, delivery: batch[0].1 },
            )
        })
    }

    /// `ids` must be distinct and pending.
    pub(super) fn acknowledge_entries(
        self,
        context: &mut Context,
        ids: &[StreamId],
    ) -> CommandResult {
        ids.chunks(MAX_DELTA_ID_COUNT).try_for_each(|ids| {
            apply_delta(
                context,
                self.key,
                StreamDelta::Acknowledge { group: self.group, ids: ids.into() },
            )
        })
    }
}

/// Parses the options of CREATE or SETID. Returns `ENTRIESREAD` and whether `MKSTREAM` is set.
fn parse_position_options(
    arguments: &[&[u8]],
    is_create: bool,
) -> CommandResult<(Option<u64>, bool)> {
    let (mut read_count, mut creates_stream) = (None, false);
    let mut options = Options::new(&arguments[5..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"MKSTREAM" if is_create => creates_stream = true,
            b"ENTRIESREAD" if !options.remaining.is_empty() => match options.take_integer()? {
                ..-1 => return Err("value for ENTRIESREAD must be positive or -1".into()),
                count => read_count = count.try_into().ok(),
            },
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        }
    }
    Ok((read_count, creates_stream))
}

/// XGROUP CREATE if `is_create`, else XGROUP SETID.
pub(crate) fn execute_set_position(
    context: &mut Context,
    arguments: &[&[u8]],
    is_create: bool,
) -> CommandResult {
    let path = GroupPath { key: arguments[2], group: arguments[3] };
    let (read_count, creates_stream) = parse_position_options(arguments, is_create)?;
    let empty_stream = creates_stream.then(Stream::default);
    let stream = context
        .transaction
        .get_stream(path.key)?
        .or(empty_stream.as_ref())
        .ok_or(MISSING_KEY_MESSAGE)?;
    if !is_create {
        path.require_group_in(stream)?;
    }
    if arguments.len() > 8 {
        return Err(CommandError::from_subcommand_syntax(arguments));
    }
    let last_delivered_id = match arguments[4] {
        b"$" => stream.get_metadata().last_id,
        id if is_create => parse_id(id)?,
        id => parse_id_or_extreme(id, 0)?,
    };
    if is_create && stream.get_groups().contains_key(path.group) {
        return Err(CommandError::Coded("BUSYGROUP Consumer Group name already exists".into()));
    }
    let read_count = read_count.min(Some(stream.get_metadata().added_count));
    path.set_position(context, GroupPosition { last_delivered_id, read_count })?;
    context.emit_event(
        EventClasses::STREAM,
        if is_create { "xgroup-create" } else { "xgroup-setid" },
        path.key,
    );
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_destroy(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, group) = (arguments[2], arguments[3]);
    let is_present = context
        .transaction
        .get_stream(key)?
        .ok_or(MISSING_KEY_MESSAGE)?
        .get_groups()
        .contains_key(group);
    if is_present {
        apply_delta(context, key, StreamDelta::DeleteGroup { group })?;
    }
    finish_counted_change(context, key, (EventClasses::STREAM, "xgroup-destroy"), is_present.into())
}

/// Returns the number of entries pending for `consumer`, or `None` if it does not exist.
fn get_pending_count(
    context: &mut Context,
    path: GroupPath,
    consumer: &[u8],
) -> CommandResult<Option<usize>> {
    let stream = context.transaction.get_stream(path.key)?.ok_or(MISSING_KEY_MESSAGE)?;
    Ok(path
        .require_group_in(stream)?
        .consumers
        .get(consumer)
        .map(|consumer| consumer.pending_ids.len()))
}

pub(crate) fn execute_createconsumer(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (path, consumer) = (GroupPath { key: arguments[2], group: arguments[3] }, arguments[4]);
    let is_new = get_pending_count(context, path, consumer)?.is_none();
    context.reply.write_count(is_new.into());
    if is_new { path.touch_consumer(context, consumer, false) } else { Ok(()) }
}

pub(crate) fn execute_delconsumer(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, group, consumer) = (arguments[2], arguments[3], arguments[4]);
    let pending_count = get_pending_count(context, GroupPath { key, group }, consumer)?;
    if pending_count.is_some() {
        apply_delta(context, key, StreamDelta::DeleteConsumer { group, consumer })?;
        context.emit_event(EventClasses::STREAM, "xgroup-delconsumer", key);
    }
    context.reply.write_count(pending_count.unwrap_or(0));
    Ok(())
}
