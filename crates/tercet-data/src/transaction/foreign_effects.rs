//! Repeats the effects of another cluster, whose keys have other hashes.

use super::Transaction;
use super::key_writer::KeyWriter;
use crate::Residency;
use crate::effect::apply::{apply_effect, update_entry};
use crate::effect::{Effect, EffectClass, EffectError, decode_effects};
use crate::table::versions::Undo;

impl Transaction<'_> {
    /// Nothing expires. A key that gets a member update or a delta must be resident. After an error some of the
    /// effects are applied and logged, and the key of the failed one may be deleted.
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

    fn apply_updates<'e>(
        &mut self,
        first: Effect,
        mut updates: impl Iterator<Item = Effect<'e>>,
    ) -> Result<(), EffectError> {
        let lookup = self.find_key(first.key);
        let residency = self.table.get_residency_at(lookup.key_hash, lookup.key, lookup.position);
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
