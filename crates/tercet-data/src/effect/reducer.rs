//! The merge operator of storage.

use super::apply::{apply_effect, decode_replacement, read_deadline};
use super::json_deltas::copy_live_deltas;
use super::list_deltas::ListDeltas;
use super::{Effect, EffectClass, EffectEncoder, EffectError, Opcode, decode_effects};
use crate::entry::Entry;
use crate::value::MAX_PACKED_BYTES;

/// Deltas that follow a replacement are applied in batches of this size, or of a larger document's,
/// in which more of them overwrite each other.
const MAX_FOLD_BYTES: usize = 64 << 10;
/// Deltas without a replacement are cancelled against each other whenever they have grown by this
/// much and have doubled.
const DELTA_BATCH_BYTES: usize = 8 << 20;
/// More remaining deltas than this are emitted, so the effects of a larger queue do not cancel.
const MAX_RETAINED_DELTA_BYTES: usize = 32 << 20;
/// A key with more member updates than this is not folded into a packed value.
const MAX_FOLDED_MEMBER_BYTES: usize = 4 * MAX_PACKED_BYTES;
/// A buffer that one value has grown beyond this is freed as soon as possible, instead of being reused.
pub const MAX_REUSED_BUFFER_BYTES: usize = 4 << 20;

/// Reduces a sorted stream of one slot's effects to an equivalent sorted stream without
/// superseded effects.
///
/// Member updates stream through in bounded memory. A list, string, stream or document whose replacement
/// is in the input is materialized in order to fold its deltas.
#[derive(Default)]
pub struct Reducer {
    is_complete: bool,
    key_hash: u64,
    key: Vec<u8>,
    /// The key's newest replacement, or empty.
    replacement: Vec<u8>,
    replacement_sequence: Option<u64>,
    /// The decoded replacement with the deltas folded so far, if any were.
    value: Option<Entry>,
    /// The newest deadline update after the replacement.
    deadline_update: Option<Option<u64>>,
    deltas: Vec<u8>,
    /// The length of `deltas` after the last cancellation.
    retained_delta_bytes: usize,
    /// Member updates that are not emitted yet. A newer one may still replace the last.
    members: Vec<u8>,
    last_member_offset: usize,
    /// The key-level effects were emitted.
    is_streaming: bool,
    scratch: Vec<u8>,
}

fn emit_all(effects: &mut Vec<u8>, emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
    decode_effects(effects).try_for_each(|effect| effect.map(&mut *emit))?;
    effects.clear();
    Ok(())
}

impl Reducer {
    /// `is_complete` states that no older effects exist, so deletes can be dropped.
    pub fn new(is_complete: bool) -> Self {
        Self { is_complete, ..Self::default() }
    }

    /// Adds the next effect in `(sort_key, sequence)` order. `sequence` grows with recency. Effects
    /// of one key may share a `sequence` only if they are the output of an earlier reduction.
    pub fn push(
        &mut self,
        effect: Effect<'_>,
        sequence: u64,
        emit: &mut impl FnMut(Effect<'_>),
    ) -> Result<(), EffectError> {
        if effect.key_hash != self.key_hash || effect.key != self.key {
            self.finish(emit)?;
            self.key_hash = effect.key_hash;
            effect.key.clone_into(&mut self.key);
        }
        match effect.class() {
            EffectClass::Replacement => {
                effect.encoded.clone_into(&mut self.replacement);
                self.replacement_sequence = Some(sequence);
                self.value = None;
                self.deadline_update = None;
                self.deltas.clear();
            }
            EffectClass::Delta if effect.opcode == Opcode::SetDeadline => {
                self.deadline_update =
                    Some(read_deadline(&mut { effect.body }).ok_or(effect.to_error())?);
            }
            EffectClass::Delta => {
                self.deltas.extend_from_slice(effect.encoded);
                if self.replacement.is_empty() {
                    if self.deltas.len() > 2 * self.retained_delta_bytes + DELTA_BATCH_BYTES {
                        self.cancel_deltas(MAX_RETAINED_DELTA_BYTES, emit)?;
                    }
                } else if self.deltas.len() > MAX_FOLD_BYTES
                    && (effect.opcode != Opcode::UpdateJson
                        || self.deltas.len() > self.replacement.len())
                {
                    self.fold_deltas()?;
                }
            }
            EffectClass::MemberUpdate if Some(sequence) < self.replacement_sequence => {}
            EffectClass::MemberUpdate => self.push_member_update(effect, emit)?,
            EffectClass::Clear => return Err(effect.to_error()),
        }
        Ok(())
    }

    /// Emits the rest of the current key. The reducer can then be used for further keys.
    pub fn finish(&mut self, emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
        if !self.members.is_empty() && !self.replacement.is_empty() && !self.is_streaming {
            self.fold_members()?;
        }
        self.emit_pending(emit)?;
        self.replacement.clear();
        self.replacement.shrink_to(MAX_REUSED_BUFFER_BYTES);
        self.scratch.shrink_to(MAX_REUSED_BUFFER_BYTES);
        self.replacement_sequence = None;
        self.value = None;
        self.retained_delta_bytes = 0;
        self.is_streaming = false;
        Ok(())
    }

    fn push_member_update(
        &mut self,
        effect: Effect<'_>,
        emit: &mut impl FnMut(Effect<'_>),
    ) -> Result<(), EffectError> {
        if !self.members.is_empty()
            && Effect::decode(&self.members[self.last_member_offset..])?.member == effect.member
        {
            self.members.truncate(self.last_member_offset);
        } else if self.members.len() > MAX_FOLDED_MEMBER_BYTES {
            self.emit_pending(emit)?;
        }
        self.last_member_offset = self.members.len();
        self.members.extend_from_slice(effect.encoded);
        Ok(())
    }

    fn decode_replacement(&self) -> Result<Option<Entry>, EffectError> {
        decode_replacement(Effect::decode(&self.replacement)?)
    }

    fn fold_deltas(&mut self) -> Result<(), EffectError> {
        if self.value.is_none() {
            self.value = self.decode_replacement()?;
            // No delta removes a string, so its replacement is not decoded again.
            if self.replacement.len() > MAX_REUSED_BUFFER_BYTES
                && self.replacement[0] == Opcode::PutString as u8
            {
                self.replacement = Vec::new();
                EffectEncoder::new(&mut self.replacement, self.key_hash, &self.key)
                    .put_string(b"", None);
            }
        }
        if self.has_json_deltas() {
            copy_live_deltas(&self.deltas, &mut self.scratch)?;
            self.deltas.clear();
            std::mem::swap(&mut self.deltas, &mut self.scratch);
        }
        decode_effects(&self.deltas)
            .try_for_each(|effect| apply_effect(&mut self.value, effect?))?;
        self.deltas.clear();
        Ok(())
    }

    /// A key changes its type only by a replacement, so all of `deltas` are for one type.
    fn has_json_deltas(&self) -> bool {
        self.deltas.first() == Some(&(Opcode::UpdateJson as u8))
    }

    /// Merges the member updates into the replacement if the result is still packed.
    fn fold_members(&mut self) -> Result<(), EffectError> {
        let mut value = self.decode_replacement()?;
        // Removals go first, so that the value does not exceed the packed limits on the way.
        for is_removal in [true, false] {
            for effect in decode_effects(&self.members) {
                if (effect?.opcode == Opcode::RemoveMember) == is_removal {
                    apply_effect(&mut value, effect?)?;
                }
                if value.as_ref().is_some_and(Entry::is_large) {
                    return Ok(());
                }
            }
        }
        self.value = value;
        self.members.clear();
        Ok(())
    }

    fn emit_pending(&mut self, emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
        if !std::mem::replace(&mut self.is_streaming, true) {
            self.emit_key_effects(emit)?;
        }
        if self.members.is_empty() {
            return Ok(());
        }
        if self.value.is_none() && !self.replacement.is_empty() {
            self.value = self.decode_replacement()?;
        }
        // A removal is needed only if an older effect may have added the member.
        let may_contain = |member: &[u8]| {
            self.value.as_ref().map_or(!self.is_complete, |value| value.contains_member(member))
        };
        emit_all(&mut self.members, &mut |effect| {
            if effect.opcode != Opcode::RemoveMember || effect.member.is_some_and(may_contain) {
                emit(effect);
            }
        })
    }

    fn emit_key_effects(&mut self, emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
        if !self.deltas.is_empty() {
            if self.replacement.is_empty() {
                self.cancel_deltas(0, emit)?
            } else {
                self.fold_deltas()?
            }
        }
        let deadline_update = self.deadline_update.take();
        let mut encoder = EffectEncoder::new(&mut self.scratch, self.key_hash, &self.key);
        if let Some(value) = &mut self.value {
            value.set_deadline(deadline_update.unwrap_or(value.deadline_ms()));
            encoder.put_entry_in_parts(value, |effects| {
                emit_all(effects, emit).expect("the encoder writes valid effects");
            });
            // `emit` makes another copy, and only member updates still need the value.
            self.value.take_if(|value| !value.value_type().has_members());
        } else if !self.replacement.is_empty() {
            let mut effect = Effect::decode(&self.replacement)?;
            if let Some(deadline_ms) = deadline_update {
                read_deadline(&mut effect.body).ok_or(effect.to_error())?;
                encoder.append(effect.opcode, None, &[deadline_ms.unwrap_or(0)], effect.body);
            } else if effect.opcode != Opcode::Delete || !self.is_complete {
                emit(effect);
            }
        } else if let Some(deadline_ms) = deadline_update {
            encoder.set_deadline(deadline_ms);
        }
        emit_all(&mut self.scratch, emit)
    }

    /// Reduces deltas that have no replacement to be folded into, and emits them if more than
    /// `max_retained_bytes` remain.
    fn cancel_deltas(
        &mut self,
        max_retained_bytes: usize,
        emit: &mut impl FnMut(Effect<'_>),
    ) -> Result<(), EffectError> {
        if self.has_json_deltas() {
            copy_live_deltas(&self.deltas, &mut self.scratch)?;
        } else {
            self.cancel_list_deltas()?;
        }
        self.deltas.clear();
        if self.scratch.len() > max_retained_bytes {
            emit_all(&mut self.scratch, emit)?;
        }
        self.deltas.append(&mut self.scratch);
        self.retained_delta_bytes = self.deltas.len();
        Ok(())
    }

    /// Copies `deltas` to `scratch`, without the pushes and pops that cancel.
    fn cancel_list_deltas(&mut self) -> Result<(), EffectError> {
        let mut encoder = EffectEncoder::new(&mut self.scratch, self.key_hash, &self.key);
        let mut list_deltas = ListDeltas::default();
        for effect in decode_effects(&self.deltas) {
            let effect = effect?;
            if matches!(
                effect.opcode,
                Opcode::PushFront | Opcode::PushBack | Opcode::PopFront | Opcode::PopBack
            ) {
                list_deltas.add(effect).ok_or(effect.to_error())?;
            } else {
                list_deltas.flush(&mut encoder);
                encoder.append(effect.opcode, None, &[], effect.body);
            }
        }
        list_deltas.flush(&mut encoder);
        Ok(())
    }
}
