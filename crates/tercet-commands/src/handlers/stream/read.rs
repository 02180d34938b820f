//! XREAD and XREADGROUP.

use std::ops::Bound;

use tercet_data::stream::{ConsumerGroup, Delivery, Stream, StreamEntry, StreamId};
use tercet_data::{AccessError, KeySize, SlotTable, ValueView};
use tercet_resp::ReplyWriter;

use super::group::GroupPath;
use super::id::{parse_id, write_id};
use super::{write_array, write_entry, write_id_and_fields};
use crate::arguments::{Options, check_timeout, get_command_name, parse_integer};
use crate::{CommandError, CommandResult, Context};

/// A blocked reader with `CLAIM` looks for entries that were delivered meanwhile at most this often.
const MIN_CLAIM_INTERVAL_MS: u64 = 100;
/// With this many idle entries, `CLAIM` is charged for all pending ones.
const MAX_MEASURED_IDLE_COUNT: usize = 1024;

#[derive(Default)]
struct ReadRequest<'a> {
    count: usize,
    is_blocking: bool,
    timeout_ms: Option<u64>,
    /// The group and consumer names of XREADGROUP.
    reader: Option<(&'a [u8], &'a [u8])>,
    skips_acknowledgement: bool,
    /// The option `CLAIM`.
    min_idle_ms: Option<u64>,
    keys: &'a [&'a [u8]],
    ids: &'a [&'a [u8]],
}

impl<'a> ReadRequest<'a> {
    fn parse(arguments: &'a [&'a [u8]], is_group_read: bool, now_ms: i64) -> CommandResult<Self> {
        let require_group_read = |option: &str| -> CommandResult {
            if is_group_read {
                return Ok(());
            }
            Err(format!(
                "The {option} option is only supported by XREADGROUP. You called XREAD instead."
            )
            .into())
        };
        let mut request = Self::default();
        let mut options = Options::new(&arguments[1..]);
        loop {
            match &*options.take_keyword().ok_or(CommandError::Syntax)? {
                b"BLOCK" if !options.remaining.is_empty() => {
                    let timeout_ms = parse_integer(options.take_operand()?)
                        .map_err(|_| "timeout is not an integer or out of range")?;
                    (request.is_blocking, request.timeout_ms) =
                        (true, check_timeout(timeout_ms, now_ms)?);
                }
                b"COUNT" => request.count = options.take_integer()?.max(0) as usize,
                b"GROUP" => {
                    request.reader = Some((options.take_operand()?, options.take_operand()?));
                    require_group_read("GROUP")?;
                }
                b"CLAIM" if !options.remaining.is_empty() => {
                    require_group_read("CLAIM")?;
                    let idle_ms = parse_integer(options.take_operand()?)
                        .map_err(|_| "min-idle-time is not an integer or out of range")?;
                    let idle_ms =
                        idle_ms.try_into().or(Err("min-idle-time must be a positive integer"));
                    request.min_idle_ms = Some(idle_ms?);
                }
                b"NOACK" => {
                    require_group_read("NOACK")?;
                    request.skips_acknowledgement = true;
                }
                b"STREAMS" if !options.remaining.is_empty() => break,
                _ => return Err(CommandError::Syntax),
            }
        }
        (request.keys, request.ids) = options.remaining.split_at(options.remaining.len() / 2);
        if request.keys.len() != request.ids.len() {
            let (name, symbol) =
                (get_command_name(arguments), if is_group_read { '>' } else { '$' });
            return Err(format!(
                "Unbalanced '{name}' list of streams: for each stream key an ID or '{symbol}' must \
                 be specified."
            )
            .into());
        }
        if is_group_read && request.reader.is_none() {
            return Err("Missing GROUP option for XREADGROUP".into());
        }
        if request.count == 0 {
            request.count = usize::MAX;
        }
        Ok(request)
    }

    /// Returns the ID after which to read `key`. For a group, the largest ID stands for `>`.
    fn resolve_cursor(
        &self,
        context: &mut Context,
        key: &[u8],
        id: &[u8],
    ) -> CommandResult<StreamId> {
        let stream = match self.reader {
            Some((group, _)) => Some(
                GroupPath { key, group }
                    .require_group(context.transaction, " in XREADGROUP with GROUP option")?
                    .0,
            ),
            None => match context.transaction.get_stream(key) {
                Err(AccessError::WrongType) if context.is_retry => None,
                result => result?,
            },
        };
        match (id, self.reader) {
            (b"$", None) => {
                Ok(stream.map_or(StreamId::MIN, |stream| stream.get_metadata().last_id))
            }
            (b"+", None) => {
                let last_id = stream.and_then(Stream::get_last_entry_id);
                Ok(last_id.map_or(StreamId::MIN, |id| u128::from(id).saturating_sub(1).into()))
            }
            (b">", Some(_)) => Ok(StreamId::MAX),
            (b"$", Some(_)) => {
                Err("The $ ID is meaningless in the context of XREADGROUP: you want \
                to read the history of this consumer by specifying a proper ID, or use the > ID to \
                get new messages. The $ ID would just return an empty result set."
                    .into())
            }
            (b">", None) => {
                Err("The > ID can be specified only when calling XREADGROUP using the \
                GROUP <group> <consumer> option."
                    .into())
            }
            _ => parse_id(id),
        }
    }

    fn iterate_entries<'s>(
        &self,
        stream: &'s Stream,
        cursor: StreamId,
    ) -> impl Iterator<Item = StreamEntry<'s>> {
        cursor
            .get_successor()
            .into_iter()
            .flat_map(|start| stream.iter_from(start))
            .take(self.count)
    }

    /// Writes the array of entries of `key`. Returns whether the reply should include it.
    fn read_stream(
        &self,
        context: &mut Context,
        key: &[u8],
        cursor: StreamId,
    ) -> CommandResult<bool> {
        let Some((group, consumer)) = self.reader else {
            let Ok(Some(stream)) = context.transaction.get_stream(key) else {
                return Ok(false);
            };
            write_array(&mut context.reply, self.iterate_entries(stream, cursor), write_entry);
            return Ok(stream.get_last_entry_id() > Some(cursor));
        };
        let path = GroupPath { key, group };
        if cursor == StreamId::MAX {
            self.read_new_entries(context, path, consumer)
        } else {
            self.read_pending_entries(context, path, consumer, cursor).map(|()| true)
        }
    }

    fn iter_idle_ids(&self, group: &ConsumerGroup, now_ms: u64) -> impl Iterator<Item = StreamId> {
        let is_idle = |idle_ms| self.min_idle_ms.is_some_and(|min_idle_ms| idle_ms >= min_idle_ms);
        group.iter_idle_times(now_ms).map_while(move |(idle_ms, id)| is_idle(idle_ms).then_some(id))
    }

    /// The pending entries that `CLAIM` selects, in the order of their last delivery, and the IDs of
    /// the deleted ones among them.
    fn find_idle_entries<'s>(
        &self,
        stream: &'s Stream,
        group: &ConsumerGroup,
        now_ms: u64,
    ) -> (Vec<(StreamEntry<'s>, Delivery)>, Vec<StreamId>) {
        let mut deleted_ids = Vec::new();
        let entries = self.iter_idle_ids(group, now_ms).filter_map(|id| {
            let entry = stream.get_entry(id);
            deleted_ids.extend(entry.is_none().then_some(id));
            Some((entry?, group.pending_entries[&id].delivery))
        });
        (entries.take(self.count).collect(), deleted_ids)
    }

    /// The time after which a pending entry, even one that is not delivered yet, can be idle enough.
    fn find_claim_delay(&self, context: &mut Context) -> CommandResult<Option<u64>> {
        let Some(((group, _), min_idle_ms)) = self.reader.zip(self.min_idle_ms) else {
            return Ok(None);
        };
        let (now_ms, mut delay_ms) =
            (context.get_activity_time_ms(), min_idle_ms.max(MIN_CLAIM_INTERVAL_MS));
        for key in self.keys {
            let (_, group) = GroupPath { key, group }.require_group(context.transaction, "")?;
            if let Some((idle_ms, _)) = group.iter_idle_times(now_ms).next() {
                delay_ms = delay_ms.min(min_idle_ms.saturating_sub(idle_ms));
            }
        }
        Ok(Some(delay_ms))
    }

    /// With `CLAIM`, an entry also has its idle time and its number of earlier deliveries.
    fn write_delivered_entry(
        &self,
        reply: &mut ReplyWriter,
        entry: StreamEntry,
        history: [u64; 2],
    ) {
        if self.min_idle_ms.is_none() {
            return write_entry(reply, entry);
        }
        reply.write_array_header(4);
        write_id_and_fields(reply, entry);
        history.into_iter().for_each(|number| reply.write_integer(number as i64));
    }

    fn read_new_entries(
        &self,
        context: &mut Context,
        path: GroupPath,
        consumer: &[u8],
    ) -> CommandResult<bool> {
        let delivery = Delivery { time_ms: context.get_activity_time_ms(), count: 1 };
        let (stream, group) = path.require_group(context.transaction, "")?;
        let first_id = stream.get_first_id();
        let (mut position, mut deliveries) = (group.position, Vec::new());
        let reply_offset = context.reply.get_offset();
        let (idle_entries, deleted_ids) = self.find_idle_entries(stream, group, delivery.time_ms);
        for (entry, Delivery { time_ms, count }) in idle_entries {
            deliveries.push((entry.id, Delivery { count: count.wrapping_add(1), ..delivery }));
            let history = [delivery.time_ms.saturating_sub(time_ms), count];
            self.write_delivered_entry(&mut context.reply, entry, history);
        }
        let mut entry_count = deliveries.len();
        let new_entries = self.iterate_entries(stream, position.last_delivered_id);
        for entry in new_entries.take(self.count - entry_count) {
            let previous_id = std::mem::replace(&mut position.last_delivered_id, entry.id);
            let is_contiguous = previous_id >= first_id && !stream.has_deletion_from(previous_id);
            position.read_count = match position.read_count {
                Some(count) if is_contiguous => Some(count.wrapping_add(1)),
                _ => stream.estimate_read_count(entry.id),
            };
            deliveries.extend((!self.skips_acknowledgement).then_some((entry.id, delivery)));
            self.write_delivered_entry(&mut context.reply, entry, [0, 0]);
            entry_count += 1;
        }
        context.reply.insert_array_header(reply_offset, entry_count);
        let (has_entries, has_new_entries) = (entry_count > 0, position != group.position);
        // A retry that finds nothing must not write, or blocked readers would wake each other forever.
        if has_entries || !context.is_retry {
            path.touch_consumer(context, consumer, !deliveries.is_empty())?;
        }
        if has_new_entries {
            path.set_position(context, position)?;
        }
        path.deliver_entries(context, consumer, &deliveries)?;
        path.acknowledge_entries(context, &deleted_ids)?;
        Ok(has_entries)
    }

    fn read_pending_entries(
        &self,
        context: &mut Context,
        path: GroupPath,
        consumer: &[u8],
        cursor: StreamId,
    ) -> CommandResult {
        path.touch_consumer(context, consumer, false)?;
        let time_ms = context.get_activity_time_ms();
        let (stream, group) = path.require_group(context.transaction, "")?;
        let ids = group.consumers[consumer]
            .pending_ids
            .range((Bound::Excluded(cursor), Bound::Unbounded));
        let mut deliveries = Vec::new();
        write_array(&mut context.reply, ids.take(self.count), |reply, id| {
            if let Some(entry) = stream.get_entry(*id) {
                let count = group.pending_entries[id].delivery.count.wrapping_add(1);
                deliveries.push((*id, Delivery { time_ms, count }));
                write_entry(reply, entry);
            } else {
                reply.write_array_header(2);
                write_id(reply, *id);
                reply.write_null_array();
            }
        });
        path.deliver_entries(context, consumer, &deliveries)
    }
}

/// Upper bounds of what a read takes from one stream.
pub(crate) struct ReadSize<'t> {
    pub size: KeySize<'t>,
    pub new_count: usize,
    /// The pending entries that it delivers again.
    pub pending_count: usize,
    /// The pending entries that `CLAIM` examines. It skips any number of deleted ones.
    pub scanned_count: usize,
}

/// Measures each stream of XREAD or XREADGROUP.
pub(crate) fn measure_reads<'t>(
    table: &'t SlotTable,
    now_ms: u64,
    arguments: &'t [&'t [u8]],
) -> impl Iterator<Item = ReadSize<'t>> {
    let is_group_read = arguments[0].eq_ignore_ascii_case(b"xreadgroup");
    let request = ReadRequest::parse(arguments, is_group_read, now_ms as i64).unwrap_or_default();
    request.keys.iter().zip(request.ids).filter_map(move |(key, &id)| {
        let size = table.measure_key(key, now_ms)?;
        let ValueView::Stream(stream) = size.value else { return None };
        let group = request.reader.and_then(|(group, _)| stream.get_groups().get(group));
        let scanned_count = group.map_or(0, |group| {
            match request.iter_idle_ids(group, now_ms).take(MAX_MEASURED_IDLE_COUNT).count() {
                MAX_MEASURED_IDLE_COUNT => group.pending_entries.len(),
                count => count,
            }
        });
        let (new_count, pending_count) = match (id, group) {
            (b">", Some(group)) => {
                (stream.estimate_count_after(group.position.last_delivered_id), scanned_count)
            }
            (_, Some(group)) => {
                let consumer = request.reader.and_then(|(_, name)| group.consumers.get(name));
                (0, consumer.map_or(0, |consumer| consumer.pending_ids.len()))
            }
            (b"$" | b"+", None) => (1, 0),
            (_, None) => (parse_id(id).map_or(0, |id| stream.estimate_count_after(id)), 0),
        };
        let [new_count, pending_count] =
            [new_count, pending_count].map(|count| count.min(request.count));
        Some(ReadSize { size, new_count, pending_count, scanned_count })
    })
}

pub(crate) fn execute_xread(
    context: &mut Context,
    arguments: &[&[u8]],
    is_group_read: bool,
) -> CommandResult {
    let request = ReadRequest::parse(arguments, is_group_read, context.get_now_ms())?;
    let cursors = request
        .keys
        .iter()
        .zip(request.ids)
        .map(|(key, id)| request.resolve_cursor(context, key, id));
    let cursors = cursors.collect::<CommandResult<Vec<_>>>()?;

    let (reply_offset, mut stream_count) = (context.reply.get_offset(), 0);
    for (key, &cursor) in request.keys.iter().zip(&cursors) {
        let stream_offset = context.reply.get_offset();
        if !context.reply.is_resp3() {
            context.reply.write_array_header(2);
        }
        context.reply.write_bulk(key);
        if request.read_stream(context, key, cursor)? {
            stream_count += 1;
        } else {
            context.reply.buffer.truncate(stream_offset);
        }
    }
    context.reply.insert_at(reply_offset, |reply| match stream_count {
        0 => reply.write_null_array(),
        _ if reply.is_resp3() => reply.write_map_header(stream_count),
        _ => reply.write_array_header(stream_count),
    });

    if stream_count == 0 && request.is_blocking {
        let retry_delay_ms = request.find_claim_delay(context)?;
        let block_request = context.request_block(request.keys, request.timeout_ms);
        block_request.retry_delay_ms = retry_delay_ms;
        block_request.rewritten_arguments =
            request.ids.iter().any(|&id| id == b"$" || id == b"+").then(|| {
                let prefix = arguments[..arguments.len() - cursors.len()]
                    .iter()
                    .map(|argument| argument.to_vec());
                prefix
                    .chain(
                        cursors
                            .iter()
                            .map(|id| format!("{}-{}", id.milliseconds, id.sequence).into_bytes()),
                    )
                    .collect()
            });
    }
    Ok(())
}
