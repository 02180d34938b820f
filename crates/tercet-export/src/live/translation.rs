//! Translation of a slot's effects into commands for `apply.lua`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use tercet_archive::{apply_effect, visit_keys};
use tercet_data::End;
use tercet_data::effect::{Change, Effect, EffectClass, Opcode, decode_effects};
use tercet_data::json::{Delta, Operation, Step};
use tercet_data::stream::{Stream, StreamDelta, StreamId};
use tercet_loader::{Pipeline, format_stream_id, is_marker};
use tercet_rdb::{Dialect, RdbValue};
use tercet_resp::DoubleBuffer;

use super::script::{Requirement, Requirements};
use crate::compatibility::{limit_field_deadline, limit_field_deadlines};
use crate::snapshot::create_table;

const MAX_ELEMENTS_PER_COMMAND: usize = 2000;
/// A HyperLogLog starts with its encoding and its cached count.
const SKETCH_HEADER_BYTES: usize = 16;
/// RESTORE keeps the idle times of consumers, but the target limits its payload to 512 MiB.
const MAX_RESTORED_STREAM_BYTES: usize = 480 << 20;
/// Includes the entry's ID.
const FIELD_OVERHEAD_BYTES: usize = 50;

/// Adds a command whose arguments are any mix of bytes and strings.
macro_rules! add_command {
    ($commands:expr, $($argument:expr),+) => {
        $commands.add_command(&[$(AsRef::<[u8]>::as_ref(&$argument)),+])
    };
}

/// A deadline that has passed on the target deletes at once what later effects still change. So
/// only the last deadline of each key and field is set, after all other changes.
#[derive(Default)]
struct Deadlines<'a> {
    keys: BTreeMap<&'a [u8], Option<u64>>,
    fields: BTreeMap<(&'a [u8], &'a [u8]), u64>,
}

/// Adds the commands for the concatenated effects in `payloads`, which must be whole records.
/// Returns what they assume about the target's keys.
///
/// The effects of a replaced key are applied here, and the result is written whole. Redis has no
/// empty collection to which they could be applied one by one.
pub fn translate_effects<'a>(
    payloads: impl Iterator<Item = &'a [u8]>,
    commands: &mut Pipeline,
    dialect: Dialect,
) -> Result<Requirements<'a>> {
    let mut effects = payloads.flat_map(decode_effects).collect::<Result<Vec<_>, _>>()?;
    if let Some(index) = effects.iter().rposition(|effect| effect.class() == EffectClass::Clear) {
        effects.drain(..=index);
        add_clear(commands);
    }
    effects.retain(|effect| !is_marker(effect.key));
    let is_replacement =
        |(_, effect): &(usize, &Effect)| effect.class() == EffectClass::Replacement;
    let replacements = effects.iter().enumerate().filter(is_replacement);
    let mut replacement_indexes = BTreeMap::new();
    replacement_indexes.extend(replacements.map(|(index, effect)| (effect.key, index)));

    let mut trim_end_indexes = BTreeMap::new();
    let trim_ends = effects.iter().enumerate().filter(|(_, effect)| clears_max_deleted_id(effect));
    trim_end_indexes.extend(trim_ends.map(|(index, effect)| (effect.key, index)));

    let (mut table, mut deadlines) = (create_table(), Deadlines::default());
    let mut requirements = Requirements::new();
    for (index, effect) in effects.into_iter().enumerate() {
        match replacement_indexes.get(effect.key) {
            Some(&replacement_index) if index < replacement_index => {}
            Some(_) => apply_effect(&mut table, effect)?,
            None => {
                let requirement = match effect.decode_change()? {
                    Change::UpdateStream(StreamDelta::Delete(id))
                        if trim_end_indexes.get(effect.key) > Some(&index) =>
                    {
                        add_command!(commands, "trim_entry", effect.key, format_stream_id(id));
                        Requirement::Exists
                    }
                    change => add_change(commands, effect.key, change, &mut deadlines)?,
                };
                let strictest = requirements.entry(effect.key).or_insert(requirement);
                *strictest = requirement.max(*strictest);
            }
        }
    }
    add_command!(commands, "restore_deadlines");
    for ((key, field), deadline_ms) in deadlines.fields {
        let deadline_ms = limit_field_deadline(deadline_ms, dialect);
        add_command!(commands, "HPEXPIREAT", key, deadline_ms.to_string(), "FIELDS", "1", field);
    }
    for (key, deadline_ms) in deadlines.keys {
        match deadline_ms {
            Some(deadline_ms) => add_command!(commands, "PEXPIREAT", key, deadline_ms.to_string()),
            None => add_command!(commands, "PERSIST", key),
        }
    }
    visit_keys(table, 0, |key, value, deadline_ms| {
        replacement_indexes.remove(key);
        add_value(commands, key, &limit_field_deadlines(value, dialect), deadline_ms);
    })?;
    replacement_indexes.keys().for_each(|key| add_command!(commands, "UNLINK", key));
    Ok(requirements)
}

/// A trim with ACKED or DELREF deletes entries, and then restores `max_deleted_id`. XSETID cannot
/// restore 0-0, so the deletions before such an effect must not raise it.
fn clears_max_deleted_id(effect: &Effect) -> bool {
    effect.opcode == Opcode::UpdateStream
        && matches!(effect.decode_change(), Ok(Change::UpdateStream(StreamDelta::SetMetadata(metadata)))
            if metadata.max_deleted_id == StreamId::MIN)
}

/// Returns whether `change` has the form of the write by which PFCOUNT caches its result.
pub fn is_cached_count(change: &Change) -> bool {
    matches!(change, Change::SetRange { offset: 8, bytes: [_, _, _, _, _, 0, 0, 0] })
}

/// Like [`Pipeline::add_replacement`], which writes any stream to Redis by one RESTORE.
pub fn add_value(commands: &mut Pipeline, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
    add_value_within(commands, key, value, deadline_ms, MAX_RESTORED_STREAM_BYTES)
}

fn add_value_within(
    commands: &mut Pipeline,
    key: &[u8],
    value: &RdbValue,
    deadline_ms: Option<u64>,
    max_stream_bytes: usize,
) {
    let measure_stream = |stream: &Stream| -> usize {
        let fields = stream.iter_from(StreamId::MIN).flat_map(|entry| entry.iter_fields());
        fields.map(|(name, value)| name.len() + value.len() + FIELD_OVERHEAD_BYTES).sum()
    };
    if !matches!(value, RdbValue::Stream(stream) if measure_stream(stream) > max_stream_bytes) {
        return commands.add_replacement(key, value, deadline_ms);
    }
    let mut parts = Pipeline::new(commands.slot);
    parts.add_replacement(key, value, deadline_ms);
    parts.iter_requests().for_each(|request| commands.add_request(request));
}

pub fn add_clear(commands: &mut Pipeline) {
    add_command!(commands, "clear", commands.slot.to_string());
}

fn add_change<'a>(
    commands: &mut Pipeline,
    key: &'a [u8],
    change: Change<'a>,
    deadlines: &mut Deadlines<'a>,
) -> Result<Requirement> {
    match change {
        Change::RemoveMember(member) => add_command!(commands, "remove_member", key, member),
        Change::SetField { name, value, deadline_ms } => {
            add_command!(commands, "HSET", key, name, value);
            match deadline_ms {
                Some(deadline_ms) => deadlines.fields.insert((key, name), deadline_ms),
                None => deadlines.fields.remove(&(key, name)),
            };
        }
        Change::AddMember(member) => add_command!(commands, "SADD", key, member),
        Change::SetScore { member, score } => {
            add_command!(commands, "ZADD", key, DoubleBuffer::new().format(score), member);
        }
        Change::SetDeadline(deadline_ms) => _ = deadlines.keys.insert(key, deadline_ms),
        Change::SetRange { offset, bytes: [] } => {
            add_command!(commands, "pad", key, offset.to_string())
        }
        Change::SetRange { offset, bytes } => {
            add_command!(commands, "SETRANGE", key, offset.to_string(), bytes);
            if offset >= SKETCH_HEADER_BYTES {
                add_command!(commands, "invalidate_count", key);
            }
            if offset == 0 && bytes.starts_with(b"HYLL\x01") {
                return Ok(Requirement::Replacement);
            } else if !is_cached_count(&change) {
                return Ok(Requirement::NotSparse);
            }
        }
        Change::Push { end, elements } => {
            let name: &[u8] = if end == End::Front { b"LPUSH" } else { b"RPUSH" };
            for elements in elements.chunks(MAX_ELEMENTS_PER_COMMAND) {
                commands.add_command(&[&[name, key], elements].concat());
            }
        }
        Change::Pop { end: End::Front, count } => {
            add_command!(commands, "LTRIM", key, count.to_string(), "-1");
        }
        Change::Pop { end: End::Back, count } => {
            add_command!(commands, "LTRIM", key, "0", format!("-{}", count + 1));
        }
        Change::SetElement { index, element } => {
            add_command!(commands, "LSET", key, index.to_string(), element);
        }
        Change::InsertElement { index, element } => {
            add_command!(commands, "insert", key, index.to_string(), element);
        }
        Change::RemoveElements { max_count, from, element } => {
            let count = max_count.min(i64::MAX as usize) as i64;
            let count = if from == End::Front { count } else { -count };
            add_command!(commands, "LREM", key, count.to_string(), element);
        }
        Change::RemoveIndexes(indexes) => {
            for indexes in indexes.chunks(MAX_ELEMENTS_PER_COMMAND) {
                let indexes = indexes.iter().map(usize::to_string);
                add_list_command(commands, &[b"remove_indexes", key], indexes, &[]);
            }
        }
        Change::UpdateStream(delta) => return add_stream_delta(commands, key, delta),
        Change::UpdateJson(delta) if !has_portable_commands(&delta) => {
            return Ok(Requirement::Replacement);
        }
        Change::UpdateJson(delta) => {
            delta.visit_commands(key, |arguments| commands.add_command(arguments))
        }
    }
    Ok(Requirement::Exists)
}

/// RedisJSON and Valkey JSON disagree about escapes in a path.
fn has_portable_commands(delta: &Delta) -> bool {
    let is_plain = |name: &[u8]| {
        !name.is_empty() && name.iter().all(|byte| *byte >= b' ' && !b"\"'\\".contains(byte))
    };
    let has_plain_operands = match delta.operation {
        Operation::AddMember { name, .. } | Operation::RemoveMember { name } => is_plain(name),
        Operation::Splice { elements, .. } => elements.len() <= MAX_ELEMENTS_PER_COMMAND,
        Operation::Replace(_) | Operation::AppendString(_) => true,
    };
    let is_plain_step = |step| if let Step::Name(name) = step { is_plain(name) } else { true };
    has_plain_operands && delta.location.iter_steps().all(is_plain_step)
}

fn add_stream_delta(
    commands: &mut Pipeline,
    key: &[u8],
    delta: StreamDelta,
) -> Result<Requirement> {
    match delta {
        StreamDelta::Append { id, .. } => {
            let (mut stream, id_text) = (Stream::default(), format_stream_id(id));
            let entry = stream.apply(&delta).and_then(|()| stream.get_entry(id));
            let fields = entry.context("a stream entry is malformed")?.iter_fields();
            let mut arguments = vec![b"XADD", key, id_text.as_bytes()];
            arguments.extend(fields.flat_map(|(name, value)| [name, value]));
            if arguments.len() > 3 * MAX_ELEMENTS_PER_COMMAND {
                return Ok(Requirement::Replacement);
            }
            commands.add_command(&arguments);
        }
        StreamDelta::AppendChunk { .. } => bail!("a stream's chunk follows no replacement"),
        StreamDelta::Delete(id) => add_command!(commands, "XDEL", key, format_stream_id(id)),
        StreamDelta::Trim(count) => add_command!(commands, "trim", key, count.to_string()),
        StreamDelta::SetMetadata(metadata) => {
            let [id, deleted_id] =
                [metadata.last_id, metadata.max_deleted_id].map(format_stream_id);
            let count = metadata.added_count.to_string();
            add_command!(
                commands,
                "XSETID",
                key,
                id,
                "ENTRIESADDED",
                count,
                "MAXDELETEDID",
                deleted_id
            );
        }
        StreamDelta::SetGroup { group, position } => {
            let count =
                position.read_count.and_then(|count| i64::try_from(count).ok()).unwrap_or(-1);
            let id = format_stream_id(position.last_delivered_id);
            add_command!(commands, "set_group", key, group, id, count.to_string());
        }
        StreamDelta::DeleteGroup { group } => {
            add_command!(commands, "XGROUP", "DESTROY", key, group)
        }
        StreamDelta::SetConsumer { group, consumer, .. } => {
            add_command!(commands, "XGROUP", "CREATECONSUMER", key, group, consumer);
        }
        StreamDelta::DeleteConsumer { group, consumer } => {
            add_command!(commands, "XGROUP", "DELCONSUMER", key, group, consumer);
        }
        StreamDelta::Deliver { group, consumer, ids, delivery } => {
            let (time, count) = (delivery.time_ms.to_string(), delivery.count.to_string());
            let options =
                ["TIME", &time, "RETRYCOUNT", &count, "FORCE", "JUSTID"].map(str::as_bytes);
            for ids in ids.chunks(MAX_ELEMENTS_PER_COMMAND) {
                let id_count = ids.len().to_string();
                let prefix = [b"claim", id_count.as_bytes(), key, group, consumer, b"0"];
                add_list_command(
                    commands,
                    &prefix,
                    ids.iter().copied().map(format_stream_id),
                    &options,
                );
            }
        }
        StreamDelta::Acknowledge { group, ids } => {
            for ids in ids.chunks(MAX_ELEMENTS_PER_COMMAND) {
                add_list_command(
                    commands,
                    &[b"XACK", key, group],
                    ids.iter().copied().map(format_stream_id),
                    &[],
                );
            }
        }
        StreamDelta::SetDeduplicationLimits(limits) => {
            let [seconds, count] =
                [limits.duration_seconds, limits.max_message_count].map(|limit| limit.to_string());
            add_command!(
                commands,
                "attempt",
                "XCFGSET",
                key,
                "IDMP-DURATION",
                seconds,
                "IDMP-MAXSIZE",
                count
            );
        }
        StreamDelta::RecordMessage { producer, message, id } => {
            add_command!(commands, "record_message", key, producer, message, format_stream_id(id));
        }
        // The target expires messages itself, and no command sets its counts.
        StreamDelta::RemoveMessages { .. } | StreamDelta::SetMessageCounts(_) => {}
    }
    Ok(Requirement::Exists)
}

fn add_list_command(
    commands: &mut Pipeline,
    prefix: &[&[u8]],
    items: impl Iterator<Item = String>,
    suffix: &[&[u8]],
) {
    let items: Vec<_> = items.collect();
    let items: Vec<_> = items.iter().map(String::as_bytes).collect();
    commands.add_command(&[prefix, &items, suffix].concat());
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use tercet_data::stream::encode_items;

    use super::*;
    use crate::live::script::create_commands;

    #[test]
    fn large_stream_is_written_by_entries() {
        let (mut stream, items) = (
            Stream::default(),
            encode_items(&[&b"name"[..], &Vec::from_iter(rand::random_iter().take(1 << 20))]),
        );
        for index in 1..=20 {
            let id = StreamId { sequence: index, ..StreamId::MIN };
            stream.apply(&StreamDelta::Append { id, items: &items }).unwrap();
        }
        let mut commands = create_commands(0, Dialect::Valkey.into());
        add_value_within(
            &mut commands,
            b"key",
            &RdbValue::Stream(Cow::Owned(stream)),
            None,
            20 << 20,
        );
        assert!(commands.iter_requests().all(|request| request.len() < 2 << 20));
    }
}
