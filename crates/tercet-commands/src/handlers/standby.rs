//! The subcommands of STANDBY that use a slot's marker key. They are the only writes that a standby accepts.

use tercet_data::effect::{Effect, EffectClass, Opcode, decode_effects};
use tercet_data::{ExpiryUpdate, SlotTable};
use tercet_resp::hash_slot;

use crate::{CommandError, CommandResult, Context, Requirement};

const MARKER_INDEX: usize = 2;
const EFFECTS_INDEX: usize = 6;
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

/// Replies with the marker's value, also while memory or storage is full.
pub(crate) fn execute_get(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_standby_id(context.standby_id, arguments[MARKER_INDEX + 1])?;
    let marker = context.transaction.get_string(arguments[MARKER_INDEX])?;
    context.reply.write_bulk(marker.unwrap_or_default());
    Ok(())
}

/// If the marker has the expected value, applies the effects and sets the new one. Replies with the marker's
/// value afterwards. If an effect does not fit its key, that is the old value after `!`.
pub(crate) fn execute_apply(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let &[_, _, key, role_id, expected, new, effects] = arguments else {
        return Err(CommandError::Syntax);
    };
    check_standby_id(context.standby_id, role_id)?;
    let current = context.transaction.get_string(key)?.unwrap_or_default();
    if current != expected {
        context.reply.write_bulk(current);
        return Ok(());
    }
    let slot = hash_slot(key);
    for effect in decode_effects(effects) {
        let effect = effect.map_err(|error| error.to_string())?;
        if effect.class() != EffectClass::Clear && hash_slot(effect.key) != slot {
            return Err(CommandError::CrossSlot);
        }
    }
    let value = match context.transaction.apply_foreign_effects(effects) {
        Ok(()) => new,
        Err(_) => &[b"!", expected].concat(),
    };
    context.transaction.set_string(key, value, ExpiryUpdate::Clear)?;
    context.reply.write_bulk(value);
    Ok(())
}

pub(crate) fn visit_requirements<'a>(
    arguments: &[&'a [u8]],
    mut visit: impl FnMut(&'a [u8], Requirement<'a>),
) {
    visit(arguments[MARKER_INDEX], Requirement::WholeKey);
    let mut previous_key = None;
    for effect in decode_effects(arguments[EFFECTS_INDEX]).flatten() {
        let is_same_key = previous_key.replace(effect.key) == Some(effect.key);
        match effect.class() {
            EffectClass::Clear => return,
            _ if effect.opcode == Opcode::Delete => visit(effect.key, Requirement::Metadata),
            EffectClass::Replacement => {}
            _ if is_same_key => {}
            EffectClass::MemberUpdate | EffectClass::Delta => {
                visit(effect.key, Requirement::WholeKey)
            }
        }
    }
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
    let byte_cost = effects.len() * EFFECT_BYTE_COST;
    if byte_cost > crate::MAX_INLINE_COST {
        return byte_cost;
    }
    decode_effects(effects).flatten().map(estimate).fold(byte_cost, usize::saturating_add)
}
