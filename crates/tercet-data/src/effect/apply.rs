//! Applies effects to entries. Loading, log following and compaction all use these functions.

use super::{Effect, EffectClass, EffectError, Opcode};
use crate::entry::Entry;
use crate::value::list::{self, End, PackedList};
use crate::value::sorted_set::{self, PackedSortedSet};
use crate::value::{LargeValue, MAX_PACKED_BYTES, ValueType, json, map, string};
use crate::varint;

/// Applies an effect to the state of its key. `None` is an absent key.
pub(crate) fn apply_effect(
    state: &mut Option<Entry>,
    effect: Effect<'_>,
) -> Result<(), EffectError> {
    if effect.class() == EffectClass::Replacement {
        *state = decode_replacement(effect)?;
        return Ok(());
    }
    update_entry(state.as_mut().ok_or(effect.to_error())?, effect)
}

#[inline]
pub(crate) fn decode_replacement(effect: Effect<'_>) -> Result<Option<Entry>, EffectError> {
    if effect.opcode == Opcode::Delete {
        return Ok(None);
    }
    decode_value(effect).map(Some).ok_or(effect.to_error())
}

/// Applies a member update or a delta. A collection that becomes empty is not deleted: member
/// updates can arrive in hash order, and a deletion has its own effect.
pub(crate) fn update_entry(entry: &mut Entry, effect: Effect<'_>) -> Result<(), EffectError> {
    match effect.member {
        Some(member) => apply_member_update(entry, effect, member),
        None => apply_delta(entry, effect),
    }
    .ok_or(effect.to_error())
}

pub(crate) fn read_deadline(body: &mut &[u8]) -> Option<Option<u64>> {
    varint::read(body).map(|deadline_ms| (deadline_ms != 0).then_some(deadline_ms))
}

pub(crate) fn decode_score(body: &[u8]) -> Option<f64> {
    Some(f64::from_le_bytes(body.try_into().ok()?)).filter(|score| !score.is_nan())
}

/// The end of the list that a push or pop opcode acts on.
pub(super) fn get_list_end(opcode: Opcode) -> End {
    if matches!(opcode, Opcode::PushFront | Opcode::PopFront) { End::Front } else { End::Back }
}

#[inline]
fn decode_value(Effect { opcode, key, mut body, .. }: Effect<'_>) -> Option<Entry> {
    let deadline_ms = read_deadline(&mut body)?;
    if opcode == Opcode::PutString {
        return Some(string::create_entry(key, body, deadline_ms));
    }
    if opcode == Opcode::PutJson {
        return tercet_json::Value::decode(body)
            .map(|_| json::create_entry(key, body, deadline_ms));
    }
    let (value_type, is_valid): (_, fn(_) -> bool) = match opcode {
        Opcode::PutHash => (ValueType::Hash, map::packed::is_valid),
        Opcode::PutSet => (ValueType::Set, map::packed::is_valid),
        Opcode::PutList => (ValueType::List, PackedList::is_valid),
        Opcode::PutSortedSet => (ValueType::SortedSet, PackedSortedSet::is_valid),
        Opcode::PutStream => (ValueType::Stream, |_| false),
        _ => return None,
    };
    if body.is_empty() {
        return Some(Entry::new_empty(key, value_type, deadline_ms));
    }
    (body.len() <= MAX_PACKED_BYTES && is_valid(body))
        .then(|| Entry::new(key, value_type, deadline_ms, body))
}

fn apply_member_update(entry: &mut Entry, effect: Effect<'_>, member: &[u8]) -> Option<()> {
    let Effect { opcode, key_hash, mut body, .. } = effect;
    match (opcode, entry.value_type()) {
        (Opcode::SetField, ValueType::Hash) => {
            let deadline_ms = read_deadline(&mut body)?;
            map::insert(entry, key_hash, member, body, deadline_ms);
        }
        (Opcode::AddMember, ValueType::Set) => {
            drop(map::insert(entry, key_hash, member, &[], None))
        }
        (Opcode::RemoveMember, ValueType::Hash | ValueType::Set) => {
            drop(map::remove(entry, member))
        }
        (Opcode::SetScore, ValueType::SortedSet) => {
            sorted_set::insert(entry, key_hash, member, decode_score(body)?)
        }
        (Opcode::RemoveMember, ValueType::SortedSet) => sorted_set::remove(entry, member),
        _ => return None,
    }
    Some(())
}

fn apply_delta(entry: &mut Entry, Effect { opcode, mut body, .. }: Effect<'_>) -> Option<()> {
    match (opcode, entry.value_type()) {
        (Opcode::SetDeadline, _) => entry.set_deadline(read_deadline(&mut body)?),
        (Opcode::SetRange, ValueType::String) => {
            let offset = varint::read_usize(&mut body)
                .filter(|&offset| offset <= string::MAX_STRING_BYTES)?;
            string::set_range(entry, offset, body);
        }
        (Opcode::UpdateStream, _) => match entry.as_large_mut()? {
            LargeValue::Stream(stream) => stream.apply_delta(body)?,
            _ => return None,
        },
        (Opcode::UpdateJson, ValueType::Json) => drop(json::apply_delta(entry, body)?),
        (_, ValueType::List) => apply_list_delta(entry, opcode, body)?,
        _ => return None,
    }
    Some(())
}

fn apply_list_delta(entry: &mut Entry, opcode: Opcode, mut body: &[u8]) -> Option<()> {
    let length = list::get_length(entry);
    match opcode {
        Opcode::PushFront | Opcode::PushBack => {
            while !body.is_empty() {
                list::push(entry, get_list_end(opcode), varint::read_bytes(&mut body)?);
            }
        }
        Opcode::PopFront | Opcode::PopBack => {
            let count = varint::read_usize(&mut body)?;
            if length.checked_sub(count)? != varint::read_usize(&mut body)? {
                return None;
            }
            list::remove_range(entry, get_list_end(opcode).get_range(count, length));
        }
        Opcode::SetElement => {
            let index = varint::read_usize(&mut body).filter(|&index| index < length)?;
            list::set_element(entry, index, body);
        }
        Opcode::InsertElement => {
            let index = varint::read_usize(&mut body).filter(|&index| index <= length)?;
            list::insert(entry, index, body);
        }
        Opcode::RemoveIndexes => {
            let (mut end, mut indexes) = (length as u64, Vec::new());
            while !body.is_empty() {
                end = varint::read(&mut body).filter(|&index| index < end)?;
                indexes.push(end);
            }
            list::remove_indexes(entry, &indexes);
        }
        Opcode::RemoveElements => {
            let max_count = varint::read_usize(&mut body)?;
            let from = *[End::Front, End::Back].get(varint::read_usize(&mut body)?)?;
            list::remove_matches(entry, body, max_count, from);
        }
        _ => return None,
    }
    Some(())
}
