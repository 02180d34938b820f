//! The commands of Redis 8 that release pending entries or delete entries with regard to them:
//! XDELEX, XACKDEL and XNACK.

use tercet_data::stream::{ConsumerActivity, Delivery, StreamDelta, StreamId};

use super::apply_delta;
use super::group::GroupPath;
use super::id::parse_id;
use crate::arguments::{Options, parse_count};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Holds the entries that XNACK has released, since every pending entry has a consumer.
const UNNAMED_CONSUMER: &[u8] = b"";

/// What the deletion of an entry does about the consumer groups.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum ReferencePolicy {
    #[default]
    Keep,
    Delete,
    /// The entry stays until every group has read and acknowledged it.
    RequireAcknowledgement,
}

/// The discriminant is the reply.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Deletion {
    Absent = -1,
    Deleted = 1,
    Referenced = 2,
}

impl ReferencePolicy {
    pub(super) fn from_keyword(keyword: &[u8]) -> Option<Self> {
        match keyword {
            b"KEEPREF" => Some(Self::Keep),
            b"DELREF" => Some(Self::Delete),
            b"ACKED" => Some(Self::RequireAcknowledgement),
            _ => None,
        }
    }

    pub(super) fn delete_entry(
        self,
        context: &mut Context,
        key: &[u8],
        id: StreamId,
    ) -> CommandResult<Deletion> {
        let Some(stream) = context.transaction.get_stream(key)? else {
            return Ok(Deletion::Absent);
        };
        let (is_present, mut pending_groups) = (stream.get_entry(id).is_some(), Vec::new());
        for (name, group) in stream.get_groups() {
            let is_pending = group.pending_entries.contains_key(&id);
            match self {
                Self::Delete if is_pending => pending_groups.push(name.to_vec()),
                Self::RequireAcknowledgement
                    if is_present && (is_pending || group.position.last_delivered_id < id) =>
                {
                    return Ok(Deletion::Referenced);
                }
                _ => {}
            }
        }
        for group in &pending_groups {
            GroupPath { key, group }.acknowledge_entries(context, &[id])?;
        }
        if !is_present {
            return Ok(Deletion::Absent);
        }
        apply_delta(context, key, StreamDelta::Delete(id)).map(|()| Deletion::Deleted)
    }
}

/// Parses what follows `IDS`.
fn take_ids(options: &mut Options) -> CommandResult<Vec<StreamId>> {
    let count =
        parse_count(options.take_operand()?, 1, "Number of IDs must be a positive integer")?;
    let message = "The `numids` parameter must match the number of arguments";
    options.take_operands(count).map_err(|_| message)?.iter().map(|id| parse_id(id)).collect()
}

/// XACKDEL if `is_acknowledgement`, else XDELEX.
pub(crate) fn execute_delete(
    context: &mut Context,
    arguments: &[&[u8]],
    is_acknowledgement: bool,
) -> CommandResult {
    let (key, mut policy, mut ids) = (arguments[1], None, None);
    context.transaction.get_stream(key)?;
    let mut options = Options::new(&arguments[2 + usize::from(is_acknowledgement)..]);
    while let Some(keyword) = options.take_keyword() {
        match ReferencePolicy::from_keyword(&keyword) {
            Some(parsed) if policy.is_none() => policy = Some(parsed),
            None if &*keyword == b"IDS" => ids = Some(take_ids(&mut options)?),
            _ => return Err(CommandError::Syntax),
        }
    }
    let (policy, ids) = (policy.unwrap_or_default(), ids.ok_or("IDS option is required")?);
    let mut has_deleted = false;
    context.reply.write_array_header(ids.len());
    for id in ids {
        if is_acknowledgement {
            let path = GroupPath { key, group: arguments[2] };
            let group = path.find_group(context.transaction)?;
            if !group.is_some_and(|(_, group)| group.pending_entries.contains_key(&id)) {
                context.reply.write_integer(Deletion::Absent as i64);
                continue;
            }
            path.acknowledge_entries(context, &[id])?;
        }
        let deletion = policy.delete_entry(context, key, id)?;
        has_deleted |= deletion == Deletion::Deleted;
        context.reply.write_integer(match deletion {
            Deletion::Absent if is_acknowledgement => Deletion::Deleted,
            _ => deletion,
        } as i64);
    }
    if has_deleted {
        context.emit_event(EventClasses::STREAM, "xdel", key);
    }
    Ok(())
}

pub(crate) fn execute_xnack(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let path = GroupPath { key: arguments[1], group: arguments[2] };
    path.require_group(context.transaction, "")?;
    let mut options = Options::new(&arguments[3..]);
    let update_count: fn(u64) -> u64 = match options.take_keyword().as_deref() {
        Some(b"SILENT") => |count| count.saturating_sub(1),
        Some(b"FAIL") => |count| count,
        Some(b"FATAL") => |_| i64::MAX as u64,
        _ => return Err("mode must be SILENT, FAIL, or FATAL".into()),
    };
    let (mut ids, mut new_count, mut is_forced) = (None, None, false);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"IDS" => ids = Some(take_ids(&mut options)?),
            b"FORCE" => is_forced = true,
            b"RETRYCOUNT" => {
                let message = "Invalid RETRYCOUNT value, must be >= 0";
                new_count = Some(parse_count(options.take_operand()?, 0, message)? as u64);
            }
            _ => return Err(CommandError::Syntax),
        }
    }
    let mut released_count = 0;
    for id in ids.ok_or("syntax error, expected IDS keyword")? {
        let (stream, group) = path.require_group(context.transaction, "")?;
        let old_count = match group.pending_entries.get(&id) {
            Some(entry) => entry.delivery.count,
            None if is_forced && stream.get_entry(id).is_some() => 0,
            None => continue,
        };
        if !group.consumers.contains_key(UNNAMED_CONSUMER) {
            let (consumer, activity) = (UNNAMED_CONSUMER, ConsumerActivity::default());
            let delta = StreamDelta::SetConsumer { group: path.group, consumer, activity };
            apply_delta(context, path.key, delta)?;
        }
        let delivery = Delivery { time_ms: 0, count: new_count.unwrap_or(update_count(old_count)) };
        path.deliver_entries(context, UNNAMED_CONSUMER, &[(id, delivery)])?;
        released_count += 1;
    }
    context.reply.write_count(released_count);
    Ok(())
}
