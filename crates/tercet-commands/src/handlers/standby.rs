//! The subcommands of STANDBY that use a slot's marker key. They are the only writes that a standby accepts.

use std::collections::BTreeMap;

use tercet_data::effect::{Change, Effect, EffectClass, Opcode, decode_effects};
use tercet_data::stream::StreamDelta;
use tercet_data::{AccessError, ExpiryUpdate, Residency, SlotTable};
use tercet_resp::{format_export_marker_key, hash_slot, parse_complete_marker};

use crate::{
    CommandError, CommandResult, Context, DEDUPLICATION_CLUSTER_VERSION, Requirement,
    check_cluster_version,
};

const MARKER_INDEX: usize = 2;
const EFFECTS_INDEX: usize = 6;
const PARTS_INDEX: usize = 7;
/// A member is set without its old value. The fetch of any member starts the key's load, or else makes the partial
/// key evictable, which a fetch of its metadata does not.
const ANY_MEMBER: &[u8] = b"*";
/// For decoding, applying and logging each byte.
const EFFECT_BYTE_COST: usize = 8;

/// Fails unless `argument` is `standby_id`, the ID of the role in which the node refuses clients' writes.
pub fn check_standby_id(standby_id: Option<u64>, argument: &[u8]) -> CommandResult {
    if standby_id.is_some()
        && standby_id == str::from_utf8(argument).ok().and_then(|id| id.parse().ok())
    {
        return Ok(());
    }
    Err(CommandError::Coded("NOTSTANDBY The cluster does not have this role".into()))
}

fn check_marker_key(key: &[u8]) -> CommandResult {
    let expected = format_export_marker_key(hash_slot(key));
    if key != expected.as_bytes() {
        return Err(format!("the marker key of this slot is {expected}").into());
    }
    Ok(())
}

/// Whether the slot holds a state of the source of the role `role_id`, and not a part of a copy. Returns `None` if its
/// marker is not resident.
pub fn is_slot_complete(table: &SlotTable, marker_key: &str, role_id: u64) -> Option<bool> {
    let mut effects = Vec::new();
    let mut transaction = table.begin_shared(0, &mut effects);
    let marker = match transaction.get_string(marker_key.as_bytes()) {
        Err(AccessError::NotResident) => return None,
        result => result.ok().flatten().unwrap_or_default(),
    };
    Some(parse_complete_marker(marker) == Some(role_id))
}

/// Replies with the marker's value, also while memory or storage is full.
pub(crate) fn execute_get(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_standby_id(context.standby_id, arguments[MARKER_INDEX + 1])?;
    check_marker_key(arguments[MARKER_INDEX])?;
    let marker = context.transaction.get_string(arguments[MARKER_INDEX])?;
    context.reply.write_bulk(marker.unwrap_or_default());
    Ok(())
}

/// Returns the concatenated elements of the list `parts_key`, once the keys that they change are resident.
fn join_parts(
    context: &mut Context,
    parts_key: &[u8],
    named_keys: &[&[u8]],
) -> CommandResult<Vec<u8>> {
    let parts = context.transaction.get_list(parts_key)?.ok_or("the parts do not exist")?;
    let effects = Vec::from_iter(parts.iter()).concat();
    let table = context.transaction.table();
    visit_changed_keys(&effects, |key, requirement| {
        match (table.get_residency(key), requirement) {
            (Residency::Resident, _) => {}
            (Residency::Partial, Requirement::Metadata | Requirement::Member(ANY_MEMBER))
                if named_keys.contains(&key) => {}
            _ => context.missed_keys.push(key.to_vec()),
        }
    });
    if context.missed_keys.is_empty() { Ok(effects) } else { Err(CommandError::NotResident) }
}

fn changes_deduplication(effect: &Effect) -> bool {
    use StreamDelta::{RecordMessage, RemoveMessages, SetDeduplicationLimits, SetMessageCounts};
    matches!(
        effect.decode_change(),
        Ok(Change::UpdateStream(
            SetDeduplicationLimits(_)
                | RecordMessage { .. }
                | RemoveMessages { .. }
                | SetMessageCounts(_)
        ))
    )
}

/// If the marker has the expected value, applies the effects and sets the new one. Replies with the marker's
/// value afterwards. If an effect does not fit its key, that is the old value after `!`.
///
/// Effects that exceed a request are first pushed to a list in parts. The last call names that list in place of
/// effects, and deletes it. It can also name collections that they change, which then need not be loaded whole.
pub(crate) fn execute_apply(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let &[_, _, key, role_id, expected, new, effects, ref rest @ ..] = arguments else {
        return Err(CommandError::Syntax);
    };
    check_standby_id(context.standby_id, role_id)?;
    check_marker_key(key)?;
    let slot = hash_slot(key);
    let parts_key = match *rest {
        [] => None,
        [parts_key, ..] if effects.is_empty() && rest.iter().all(|key| hash_slot(key) == slot) => {
            Some(parts_key)
        }
        _ => return Err(CommandError::Syntax),
    };
    let current = context.transaction.get_string(key)?.unwrap_or_default();
    if current != expected {
        context.reply.write_bulk(current);
        return Ok(());
    }
    let joined_effects = parts_key.map(|key| join_parts(context, key, &rest[1..])).transpose()?;
    let effects = joined_effects.as_deref().unwrap_or(effects);
    let mut removals = BTreeMap::<_, Vec<_>>::new();
    for effect in decode_effects(effects) {
        let effect = effect.map_err(|error| error.to_string())?;
        if effect.class() != EffectClass::Clear && hash_slot(effect.key) != slot {
            return Err(CommandError::CrossSlot);
        }
        // The source may have finalized its upgrade first.
        if context.cluster_version < DEDUPLICATION_CLUSTER_VERSION && changes_deduplication(&effect)
        {
            check_cluster_version(
                "XADD IDMP",
                DEDUPLICATION_CLUSTER_VERSION,
                context.cluster_version,
            )?;
        }
        if effect.opcode == Opcode::RemoveMember
            && context.transaction.table().get_residency(effect.key) == Residency::Partial
        {
            removals.entry(effect.key).or_default().extend(effect.member);
        }
    }
    for (key, members) in removals {
        context.transaction.check_removal(key, &members)?;
    }
    if let Some(parts_key) = parts_key {
        context.transaction.delete(parts_key)?;
    }
    let value = match context.transaction.apply_foreign_effects(effects) {
        Ok(()) => new,
        Err(_) => &[b"!", expected].concat(),
    };
    context.transaction.set_string(key, value, ExpiryUpdate::Clear)?;
    context.reply.write_bulk(value);
    Ok(())
}

/// Visits what a standby must have in memory to apply `effects`.
pub fn visit_changed_keys<'a>(effects: &'a [u8], mut visit: impl FnMut(&'a [u8], Requirement<'a>)) {
    let (mut previous_need, mut replaced_key) = (None, None);
    for effect in decode_effects(effects).flatten() {
        // A collection can exceed the node's memory, as on the source.
        let requirement = match (effect.class(), effect.opcode, effect.member) {
            (EffectClass::Clear, ..) => return,
            // That includes deletions, of which one record can have more than fit in memory.
            (EffectClass::Replacement, ..) => {
                replaced_key = Some(effect.key);
                continue;
            }
            _ if replaced_key == Some(effect.key) => continue,
            (_, Opcode::RemoveMember, Some(member)) => Requirement::Member(member),
            (.., Some(_)) if matches!(previous_need, Some((key, Requirement::Member(_))) if key == effect.key) =>
            {
                continue;
            }
            (.., Some(_)) => Requirement::Member(ANY_MEMBER),
            (_, Opcode::SetDeadline, _) => Requirement::Metadata,
            _ => Requirement::WholeKey,
        };
        if previous_need.replace((effect.key, requirement)) != Some((effect.key, requirement)) {
            visit(effect.key, requirement);
        }
    }
}

pub(crate) fn visit_requirements<'a>(
    arguments: &[&'a [u8]],
    mut visit: impl FnMut(&'a [u8], Requirement<'a>),
) {
    visit(arguments[MARKER_INDEX], Requirement::WholeKey);
    if let [parts_key, named_keys @ ..] = &arguments[PARTS_INDEX..] {
        visit(parts_key, Requirement::WholeKey);
        named_keys.iter().for_each(|key| visit(key, Requirement::Member(ANY_MEMBER)));
    }
    visit_changed_keys(arguments[EFFECTS_INDEX], visit);
}

pub(crate) fn estimate_cost(table: &SlotTable, now_ms: u64, arguments: &[&[u8]]) -> usize {
    let estimate = |effect: Effect| {
        // These can search or reallocate the whole value.
        let key_bytes = match effect.opcode {
            Opcode::RemoveElements | Opcode::SetRange => {
                table.measure_key(effect.key, now_ms).map_or(0, |size| size.memory_bytes)
            }
            _ => 0,
        };
        key_bytes.saturating_add(effect.get_padded_length() as usize)
    };
    let effects = arguments[EFFECTS_INDEX];
    let parts_size = arguments.get(PARTS_INDEX).and_then(|key| table.measure_key(key, now_ms));
    let byte_count = effects.len() + parts_size.map_or(0, |size| size.memory_bytes);
    let byte_cost = byte_count * EFFECT_BYTE_COST;
    if byte_cost > crate::MAX_INLINE_COST {
        return byte_cost;
    }
    decode_effects(effects).flatten().map(estimate).fold(byte_cost, usize::saturating_add)
}
