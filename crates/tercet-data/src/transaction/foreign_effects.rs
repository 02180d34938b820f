//! Repeats the effects of another cluster, whose keys have other hashes.

use super::key_writer::KeyWriter;
use super::{ExpiryUpdate, Transaction};
use crate::effect::apply::{apply_effect, update_entry};
use crate::effect::{Change, Effect, EffectClass, EffectError, decode_effects};
use crate::table::versions::Undo;
use crate::{Residency, ValueType};

impl Transaction<'_> {
    /// Nothing expires. A key that gets a delta other than a deadline must be resident. A partial key suffices for
    /// the other updates, if the members that they remove are resident and have passed [`Self::check_removal`].
    /// After an error some of the effects are applied and logged, and the key of the failed one may be deleted.
    pub fn apply_foreign_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        let mut effects = decode_effects(effects).peekable();
        while let Some(first) = effects.next().transpose()? {
            let is_update = |effect: &Effect| {
                effect.key == first.key
                    && matches!(effect.class(), EffectClass::MemberUpdate | EffectClass::Delta)
            };
            let updates = std::iter::from_fn(|| {
                effects.next_if(|effect| effect.as_ref().is_ok_and(is_update))?.ok()
            });
            let lookup = self.find_key(first.key);
            let mut run = (std::iter::once(first).chain(updates))
                .map(|effect| Effect { key_hash: lookup.key_hash, ..effect });
            match first.class() {
                EffectClass::Clear => self.clear(),
                EffectClass::Replacement => {
                    let mut entry = None;
                    run.try_for_each(|effect| apply_effect(&mut entry, effect))?;
                    let entry = entry.filter(|entry| !entry.is_empty_collection());
                    self.borrow_context().replace_key(lookup, entry);
                }
                EffectClass::MemberUpdate | EffectClass::Delta => self.apply_updates(first, run)?,
            }
        }
        Ok(())
    }

    /// A new value of a member takes precedence over the stored one, so that need not be fetched.
    fn update_partial_key(&mut self, effect: Effect) -> Option<()> {
        let key = effect.key;
        match effect.decode_change().ok()? {
            Change::SetDeadline(deadline_ms) => {
                let lookup = self.find_key(key);
                let value_type = self.get_entry(lookup)?.value_type();
                KeyWriter::new(self.borrow_context(), lookup, value_type).set_deadline(deadline_ms);
            }
            Change::SetField { name, value, deadline_ms } => {
                let expiry = deadline_ms.map_or(ExpiryUpdate::Clear, ExpiryUpdate::At);
                self.write_hash(key).ok()?.insert_with_expiry(name, value, expiry);
            }
            Change::AddMember(member) => _ = self.write_set(key).ok()?.insert(member),
            Change::SetScore { member, score } if !score.is_nan() => {
                self.write_sorted_set(key).ok()?.insert(member, score);
            }
            Change::RemoveMember(member) if self.table.is_member_resident(key, member) => {
                self.check_removal(key, &[member]).ok()?;
                match self.table.get_value_type(key)? {
                    ValueType::Hash => self.write_hash(key).ok()?.remove(member),
                    ValueType::Set => self.write_set(key).ok()?.remove(member),
                    _ => self.write_sorted_set(key).ok()?.remove(member),
                };
            }
            _ => return None,
        }
        Some(())
    }

    fn apply_updates<'e>(
        &mut self,
        first: Effect,
        mut updates: impl Iterator<Item = Effect<'e>>,
    ) -> Result<(), EffectError> {
        let lookup = self.find_key(first.key);
        let residency = self.table.get_residency_at(lookup.key_hash, lookup.key, lookup.position);
        if residency == Residency::Partial {
            return updates
                .try_for_each(|effect| self.update_partial_key(effect).ok_or(effect.to_error()));
        }
        let entry = self.get_entry(lookup).filter(|_| residency == Residency::Resident);
        let value_type = entry.ok_or(first.to_error())?.value_type();
        let mut writer = KeyWriter::new(self.borrow_context(), lookup, value_type);
        writer.record_undo(|_| Undo::Unavailable);
        let result = updates.try_for_each(|effect| {
            update_entry(writer.begin_change(), effect)?;
            writer.log(|encoder| encoder.append(effect.opcode, effect.member, &[], effect.body));
            Ok(())
        });
        if result.is_err() {
            // The effect can have changed the value in part. The writer accounts only for a logged change.
            writer.log(|encoder| encoder.set_deadline(None));
            drop(writer);
            let lookup = self.find_key(first.key);
            self.borrow_context().replace_key(lookup, None);
        }
        result
    }
}
