//! Commands on a group's pending entries: XACK, XPENDING, XCLAIM and XAUTOCLAIM.

use tercet_data::stream::{ConsumerGroup, Delivery, GroupPosition, StreamEntry, StreamId};
use tercet_resp::ReplyWriter;

use super::group::GroupPath;
use super::id::{parse_id, parse_id_set, parse_interval_end, parse_interval_start, write_id};
use super::{write_array, write_entry};
use crate::arguments::{Keyword, Options, parse_count, parse_integer};
use crate::{CommandError, CommandResult, Context};

/// XAUTOCLAIM examines at most this many pending entries for each one requested.
const ATTEMPTS_PER_CLAIM: usize = 10;

pub(crate) fn execute_xack(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (path, mut ids) = (GroupPath { key: arguments[1], group: arguments[2] }, Vec::new());
    if let Some((_, group)) = path.find_group(context.transaction)? {
        ids = parse_id_set(&arguments[3..])?;
        ids.retain(|id| group.pending_entries.contains_key(id));
    }
    context.reply.write_count(ids.len());
    path.acknowledge_entries(context, &ids)
}

fn write_pending_summary(reply: &mut ReplyWriter, group: &ConsumerGroup) {
    reply.write_array_header(4);
    reply.write_count(group.pending_entries.len());
    for entry in [group.pending_entries.first_key_value(), group.pending_entries.last_key_value()] {
        match entry {
            Some((id, _)) => write_id(reply, *id),
            None => reply.write_null(),
        }
    }
    if group.pending_entries.is_empty() {
        return reply.write_null_array();
    }
    let consumers = group.consumers.iter().filter(|(_, consumer)| !consumer.pending_ids.is_empty());
    write_array(reply, consumers, |reply, (name, consumer)| {
        reply.write_array_header(2);
        reply.write_bulk(name);
        reply.write_bulk_integer(consumer.pending_ids.len());
    });
}

/// The delivery time may be in the future, if the previous owner of the slot had a faster clock.
fn get_idle_ms(delivery: Delivery, now_ms: u64) -> i64 {
    now_ms.saturating_sub(delivery.time_ms) as i64
}

pub(crate) fn execute_xpending(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let path = GroupPath { key: arguments[1], group: arguments[2] };
    match arguments.len() {
        3 => {
            write_pending_summary(
                &mut context.reply,
                path.require_group(context.transaction, "")?.1,
            );
            return Ok(());
        }
        6..=9 => {}
        _ => return Err(CommandError::Syntax),
    }
    let mut options = Options::new(&arguments[3..]);
    let min_idle_ms = if options.take_flag("IDLE") { options.take_integer()? } else { 0 };
    let operands = options.take_operands(3)?;
    let count = parse_integer(operands[2])?.max(0) as usize;
    let (start, end) = (parse_interval_start(operands[0])?, parse_interval_end(operands[1])?);

    let now_ms = context.get_activity_time_ms();
    let (_, group) = path.require_group(context.transaction, "")?;
    let entries: Box<dyn Iterator<Item = _>> = match options.remaining.first() {
        None => Box::new(group.pending_entries.range(start..)),
        Some(&name) => {
            let ids = group
                .consumers
                .get(name)
                .into_iter()
                .flat_map(|consumer| consumer.pending_ids.range(start..));
            Box::new(ids.map(|id| (id, &group.pending_entries[id])))
        }
    };
    let entries = entries
        .take_while(|(id, _)| **id <= end)
        .filter(|(_, entry)| get_idle_ms(entry.delivery, now_ms) >= min_idle_ms);
    write_array(&mut context.reply, entries.take(count), |reply, (id, entry)| {
        reply.write_array_header(4);
        write_id(reply, *id);
        reply.write_bulk(&entry.consumer_name);
        reply.write_integer(get_idle_ms(entry.delivery, now_ms));
        reply.write_integer(entry.delivery.count as i64);
    });
    Ok(())
}

struct ClaimOptions {
    now_ms: u64,
    min_idle_ms: i64,
    delivery_time_ms: u64,
    delivery_count: Option<u64>,
    is_forced: bool,
    returns_ids: bool,
    /// Whether an entry that was deleted from the stream stays pending, as in Redis 6.2.
    keeps_deleted: bool,
    last_id: StreamId,
}

impl ClaimOptions {
    fn new(min_idle_time: &[u8], command_name: &str, now_ms: u64) -> CommandResult<Self> {
        let min_idle_ms = parse_integer(min_idle_time)
            .map_err(|_| format!("Invalid min-idle-time argument for {command_name}"))?;
        Ok(Self {
            now_ms,
            min_idle_ms,
            delivery_time_ms: now_ms,
            delivery_count: None,
            is_forced: false,
            returns_ids: false,
            keeps_deleted: false,
            last_id: StreamId::MIN,
        })
    }

    fn parse_xclaim_options(&mut self, mut options: Options) -> CommandResult {
        while let Ok(argument) = options.take_operand() {
            let has_operand = !options.remaining.is_empty();
            let mut take_integer = |name| {
                options
                    .take_integer()
                    .map_err(|_| format!("Invalid {name} option argument for XCLAIM"))
            };
            match (&*Keyword::new(argument), has_operand) {
                (b"FORCE", _) => self.is_forced = true,
                (b"JUSTID", _) => self.returns_ids = true,
                (b"KEEPDELETED", _) => self.keeps_deleted = true,
                (b"IDLE", true) => {
                    self.delivery_time_ms = self.now_ms.wrapping_sub(take_integer("IDLE")? as u64)
                }
                (b"TIME", true) => self.delivery_time_ms = take_integer("TIME")? as u64,
                (b"RETRYCOUNT", true) => {
                    self.delivery_count = take_integer("RETRYCOUNT")?.try_into().ok()
                }
                (b"LASTID", true) => self.last_id = parse_id(options.take_operand()?)?,
                _ => {
                    return Err(format!(
                        "Unrecognized XCLAIM option '{}'",
                        String::from_utf8_lossy(argument)
                    )
                    .into());
                }
            }
        }
        // A negative time has wrapped around, so this replaces both negative and future times.
        self.delivery_time_ms = self.delivery_time_ms.min(self.now_ms);
        Ok(())
    }

    /// If `id` may be claimed, writes it and returns its new delivery state. `entry` is `None` if
    /// it has been deleted.
    fn claim_entry(
        &self,
        reply: &mut ReplyWriter,
        (id, entry): (StreamId, Option<StreamEntry>),
        old_delivery: Option<Delivery>,
    ) -> Option<(StreamId, Delivery)> {
        if !old_delivery.map_or(self.is_forced && entry.is_some(), |delivery| {
            get_idle_ms(delivery, self.now_ms) >= self.min_idle_ms
        }) {
            return None;
        }
        match entry {
            _ if self.returns_ids => write_id(reply, id),
            Some(entry) => write_entry(reply, entry),
            None => reply.write_null(),
        }
        let count = old_delivery
            .map_or(1, |delivery| delivery.count)
            .wrapping_add(u64::from(!self.returns_ids));
        Some((
            id,
            Delivery {
                time_ms: self.delivery_time_ms,
                count: self.delivery_count.unwrap_or(count),
            },
        ))
    }
}

pub(crate) fn execute_xclaim(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (path, consumer) = (GroupPath { key: arguments[1], group: arguments[2] }, arguments[3]);
    let position = path.require_group(context.transaction, "")?.1.position;
    let mut options = ClaimOptions::new(arguments[4], "XCLAIM", context.get_activity_time_ms())?;
    let ids: Vec<_> = arguments[5..].iter().map_while(|argument| parse_id(argument).ok()).collect();
    options.parse_xclaim_options(Options::new(&arguments[5 + ids.len()..]))?;

    path.touch_consumer(context, consumer, false)?;
    if options.last_id > position.last_delivered_id {
        path.set_position(
            context,
            GroupPosition { last_delivered_id: options.last_id, ..position },
        )?;
    }
    let (offset, mut claimed_count) = (context.reply.get_offset(), 0);
    // Each claim is applied at once, because an ID may be repeated.
    for id in ids {
        let (stream, group) = path.require_group(context.transaction, "")?;
        let old_delivery = group.pending_entries.get(&id).map(|entry| entry.delivery);
        let entry = stream.get_entry(id);
        if entry.is_none() && old_delivery.is_some() && !options.keeps_deleted {
            path.acknowledge_entries(context, &[id])?;
        } else if let Some(delivery) =
            options.claim_entry(&mut context.reply, (id, entry), old_delivery)
        {
            path.deliver_entries(context, consumer, &[delivery])?;
            claimed_count += 1;
        }
    }
    context.reply.insert_array_header(offset, claimed_count);
    path.touch_consumer(context, consumer, claimed_count > 0)
}

pub(crate) fn execute_xautoclaim(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    const COUNT_MESSAGE: &str = "COUNT must be > 0";
    const MAX_COUNT: usize = i64::MAX as usize / 16;

    let (path, consumer) = (GroupPath { key: arguments[1], group: arguments[2] }, arguments[3]);
    let mut claim_options =
        ClaimOptions::new(arguments[4], "XAUTOCLAIM", context.get_activity_time_ms())?;
    let (start, mut count) = (parse_interval_start(arguments[5])?, 100);
    let mut options = Options::new(&arguments[6..]);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"JUSTID" => claim_options.returns_ids = true,
            b"COUNT" => count = parse_count(options.take_operand()?, 1, COUNT_MESSAGE)?,
            _ => return Err(CommandError::Syntax),
        }
        if count > MAX_COUNT {
            return Err(COUNT_MESSAGE.into());
        }
    }

    let (stream, group) = path.require_group(context.transaction, "")?;
    let (offset, mut deliveries, mut deleted_ids) =
        (context.reply.get_offset(), Vec::new(), Vec::new());
    let mut candidates = group.pending_entries.range(start..);
    for (&id, pending_entry) in candidates.by_ref().take(count * ATTEMPTS_PER_CLAIM) {
        match stream.get_entry(id) {
            Some(entry) => deliveries.extend(claim_options.claim_entry(
                &mut context.reply,
                (id, Some(entry)),
                Some(pending_entry.delivery),
            )),
            None => deleted_ids.push(id),
        }
        if deliveries.len() + deleted_ids.len() == count {
            break;
        }
    }
    context.reply.insert_at(offset, |reply| {
        reply.write_array_header(3);
        write_id(reply, candidates.next().map_or(StreamId::MIN, |(id, _)| *id));
        reply.write_array_header(deliveries.len());
    });
    write_array(&mut context.reply, deleted_ids.iter().copied(), write_id);
    path.touch_consumer(context, consumer, !deliveries.is_empty())?;
    path.deliver_entries(context, consumer, &deliveries)?;
    path.acknowledge_entries(context, &deleted_ids)
}
