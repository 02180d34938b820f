//! Advances keys that were read from storage at an LSN which the table has passed meanwhile.

use tercet_data::effect::{EffectClass, decode_effects};
use tercet_data::{LoadedKey, SlotTable};
use tercet_log::Lsn;

use super::{Contents, Diverged, Snapshot, State};

impl State {
    /// Drops `snapshot` unless it is due later, or the records after it are retained.
    pub(super) fn add_snapshot(&mut self, mut snapshot: Snapshot) -> Result<(), Diverged> {
        let lag = self.position.lsn.saturating_sub(snapshot.min_lsn);
        if lag > self.retained_records.len() as Lsn {
            return Ok(());
        }
        if lag > 0 {
            let first_index = self.retained_records.len() - lag as usize;
            match &mut snapshot.contents {
                Contents::Segments(_) => return Ok(()),
                Contents::Key(key, loaded) => self.replay_records(first_index, key, loaded)?,
                Contents::HotKeys(keys) => (keys.iter_mut())
                    .try_for_each(|(key, loaded)| self.replay_records(first_index, key, loaded))?,
            }
            snapshot.min_lsn = self.position.lsn;
        }
        self.snapshots.push(snapshot);
        Ok(())
    }

    fn replay_records(
        &self,
        first_index: usize,
        key: &[u8],
        loaded: &mut LoadedKey,
    ) -> Result<(), Diverged> {
        let records = self.retained_records.range(first_index..);
        let mut effects = (records.flat_map(|record| decode_effects(record.payload())))
            .flatten()
            .filter(|effect| effect.key == key || effect.class() == EffectClass::Clear)
            .peekable();
        if effects.peek().is_none() {
            return Ok(());
        }
        let mut table = SlotTable::new_unloaded(self.table.hasher());
        let ticket = table.begin_fetch(key).expect("the table knows no key");
        table.install_key(&ticket, std::mem::replace(loaded, LoadedKey::ABSENT));
        effects.try_for_each(|effect| table.apply_effect(effect)).or(Err(Diverged))?;
        *loaded = table.take_key(key).unwrap_or(LoadedKey::ABSENT);
        Ok(())
    }
}
