//! The keys of commands that failed, or whose reply was lost and could have been an error.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use crate::Write;
use crate::batch::Batch;

#[derive(Default)]
struct State {
    new_keys: Vec<Vec<u8>>,
    /// Every key that has been unconfirmed. The caller queues commands before it learns of one, so
    /// only the writers see which of those copy it to another key.
    keys_by_slot: HashMap<u16, HashSet<Vec<u8>>>,
}

#[derive(Clone, Default)]
pub struct UnconfirmedKeys(Arc<Mutex<State>>);

impl UnconfirmedKeys {
    /// Returns those that were found since the previous call.
    pub fn take_new_keys(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.0.lock().new_keys)
    }

    /// Takes each executed batch of `slot` in order, with the ascending indexes of the writes that may
    /// have failed.
    pub(crate) fn record_batch(
        &self,
        slot: u16,
        batch: &Batch,
        failed_indexes: &[usize],
    ) -> Result<()> {
        let State { new_keys, keys_by_slot } = &mut *self.0.lock();
        if failed_indexes.is_empty() && !keys_by_slot.contains_key(&slot) {
            return Ok(());
        }
        batch.visit_commands(|index, write, keys| {
            let slot_keys = keys_by_slot.entry(slot).or_default();
            let copies_unconfirmed_key = write == Write::ReplayedCommand
                && keys.len() > 1
                && keys.iter().any(|key| slot_keys.contains(*key));
            if copies_unconfirmed_key || failed_indexes.binary_search(&index).is_ok() {
                slot_keys.extend(keys.iter().map(|key| key.to_vec()));
                new_keys.extend(keys.iter().map(|key| key.to_vec()));
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_batches_that_copy_an_unconfirmed_key_add_their_keys() {
        let unconfirmed_keys = UnconfirmedKeys::default();
        let record_batch = |commands: &[&str], failed_indexes: &[usize]| {
            let mut batch = Batch::new(false);
            for command in commands {
                let mut request = Vec::new();
                tercet_resp::encode_request(&mut request, &Vec::from_iter(command.split(' ')));
                batch.add_write(Write::ReplayedCommand, b"", &request);
            }
            unconfirmed_keys.record_batch(0, &batch, failed_indexes).unwrap();
            unconfirmed_keys.take_new_keys().concat()
        };
        assert_eq!(record_batch(&["RENAME x a", "INCR a", "INCR y"], &[1]), b"a");
        assert_eq!(record_batch(&["RENAME a b", "RENAME y z", "INCR b"], &[]), b"ab");
        assert_eq!(record_batch(&["RENAME b c"], &[]), b"bc");
    }
}
