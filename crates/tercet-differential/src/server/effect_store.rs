//! A stand-in for the storage nodes: it keeps each key's effects and serves fetches.

use std::collections::BTreeMap;

use tercet_commands::Requirement;
use tercet_data::effect::{Effect, Reducer, decode_effects};
use tercet_data::{EffectError, LoadedKey, Residency, SlotTable};

#[derive(Default)]
pub(super) struct EffectStore {
    effects_by_key: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl EffectStore {
    pub(super) fn append_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        for effect in decode_effects(effects) {
            let Effect { key, encoded, .. } = effect?;
            self.effects_by_key.entry(key.to_vec()).or_default().extend(encoded);
        }
        Ok(())
    }

    /// Reduces the effects of `key`, as a checkpoint does, and builds the key or only its `member`.
    fn fetch_key(&mut self, key: &[u8], member: Option<&[u8]>) -> Result<LoadedKey, EffectError> {
        let log = self.effects_by_key.remove(key).unwrap_or_default();
        let mut effects: Vec<_> = decode_effects(&log)
            .collect::<Result<_, _>>()
            .map(|effects: Vec<_>| effects.into_iter().zip(1..).collect())?;
        effects.sort_by_key(|(effect, _)| effect.sort_key());
        let (mut reducer, mut reduced_log, mut reply) =
            (Reducer::new(true), Vec::new(), Vec::new());
        let mut emit = |effect: Effect| {
            reduced_log.extend(effect.encoded);
            if member.is_none() || effect.member.is_none() || effect.member == member {
                reply.extend(effect.encoded);
            }
        };
        effects
            .into_iter()
            .try_for_each(|(effect, sequence)| reducer.push(effect, sequence, &mut emit))?;
        reducer.finish(&mut emit)?;
        self.effects_by_key.insert(key.to_vec(), reduced_log);
        LoadedKey::from_effects(&reply)
    }

    /// Installs other members of the partial `key`, or the whole key if it has none.
    pub(super) fn sample_members(
        &mut self,
        table: &mut SlotTable,
        key: &[u8],
        now_ms: u64,
    ) -> Result<(), EffectError> {
        let ticket = table.get_fetch_ticket(key).expect("the key is partial").clone();
        let whole = self.fetch_key(key, None)?;
        assert!(
            table.install_sample(&ticket, &(0..=u64::MAX), &whole, now_ms)
                || table.install_key(&ticket, whole)
        );
        Ok(())
    }

    /// Loads no more than `requirement` into `table`, so a command that reads more gives a wrong reply.
    pub(super) fn satisfy_requirement(
        &mut self,
        table: &mut SlotTable,
        key: &[u8],
        requirement: Requirement,
    ) -> Result<(), EffectError> {
        if table.get_residency(key) == Residency::Resident {
            return Ok(());
        }
        table.begin_fetch(key);
        let ticket = table.get_fetch_ticket(key).expect("the key is not resident").clone();
        let member = match requirement {
            Requirement::Metadata => Some(&b""[..]),
            Requirement::Member(member) => Some(member),
            Requirement::WholeKey => None,
        };
        let fragment = self.fetch_key(key, member)?;
        if !member.is_some_and(|member| table.install_member(&ticket, member, &fragment)) {
            assert!(table.install_key(&ticket, self.fetch_key(key, None)?));
        }
        Ok(())
    }
}
