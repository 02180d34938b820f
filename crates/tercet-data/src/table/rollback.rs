//! Reverts changes that were not logged or did not commit.

use super::SlotTable;
use super::fingerprints::State;
use super::scans::Scans;
use super::versions::{RollbackScope, Undo};
use crate::entry::Entry;
use crate::value::{LargeValue, json, list, map, sorted_set};
use tercet_buffer::Buffer;

/// Reverts one change of `entry`, which is not a replacement.
fn apply_undo(entry: &mut Entry, key_hash: u64, undo: Undo) {
    match undo {
        Undo::PreImage(_) | Undo::Unavailable | Undo::NotResident => {
            unreachable!("the undo record replaces the key")
        }
        Undo::Deadline(deadline_ms) => entry.set_deadline(deadline_ms),
        Undo::Append { old_length } => match entry.as_large_mut() {
            Some(LargeValue::String(bytes)) => bytes.truncate(old_length),
            _ => entry.set_length(old_length),
        },
        Undo::Field(undo) => match &undo.old_pair {
            Some(pair) => {
                let (field, value) = map::split_pair(pair);
                map::insert(entry, key_hash, field, value, undo.old_deadline_ms);
            }
            None => drop(map::remove(entry, &undo.field)),
        },
        Undo::Score(undo) => match undo.old_score {
            Some(score) => sorted_set::insert(entry, key_hash, &undo.member, score),
            None => sorted_set::remove(entry, &undo.member),
        },
        Undo::Push(end) => list::remove_range(entry, end.get_range(1, list::get_length(entry))),
        Undo::Pop(end, element) => list::push(entry, end, &element),
        Undo::Json(undo) => {
            drop(json::get_document(entry).expect("value is large").apply_undo(&undo))
        }
    }
}

impl SlotTable {
    /// Reverts every change after the last [`Self::advance_commit`], whether it was logged or not.
    /// A key whose change has no undo record becomes [`super::Residency::Missing`]. Every ticket is
    /// revoked, because another owner may now change the keys that are being read.
    ///
    /// Returns whether the table now equals the log at that commit LSN. If not, because it was
    /// cleared or keeps no undo records, it must be discarded.
    #[must_use]
    pub fn roll_back_uncommitted(&mut self) -> bool {
        self.cancel_all_fetches();
        self.scans = Scans::default();
        let is_reverted = self.roll_back(RollbackScope::Uncommitted);
        if is_reverted {
            self.forget_partial_hashes();
        }
        is_reverted
    }

    pub fn can_roll_back_unsealed(&self) -> bool {
        self.versions.can_roll_back(RollbackScope::Unsealed)
    }

    /// The resident keys that [`Self::roll_back_unsealed`] would evict, with their sizes in bytes.
    /// The size of a key that has been renamed or deleted is unknown.
    pub fn find_unrevertible_keys(&self) -> Vec<(Vec<u8>, Option<usize>)> {
        let measure = |(key_hash, key): (_, &[u8])| {
            (key.to_vec(), self.get_entry(key_hash, key).map(Entry::memory_bytes))
        };
        self.versions.find_unrevertible_keys().map(measure).collect()
    }

    /// Reverts the changes after the last [`Self::seal_record`], whose effects the caller discards.
    /// Returns false, and changes nothing, unless [`Self::can_roll_back_unsealed`].
    #[must_use]
    pub fn roll_back_unsealed(&mut self) -> bool {
        self.roll_back(RollbackScope::Unsealed)
    }

    fn roll_back(&mut self, scope: RollbackScope) -> bool {
        if !self.versions.can_roll_back(scope) {
            return false;
        }
        for (key_hash, key, undo_log) in self.versions.take_undo_logs(scope) {
            self.roll_back_key(key_hash, &key, undo_log);
        }
        true
    }

    fn roll_back_key(&mut self, key_hash: u64, key: &[u8], undo_log: Vec<Undo>) {
        let mut entry = self.store_entry(key_hash, self.find(key_hash, key), None);
        let mut is_known = true;
        for undo in undo_log.into_iter().rev() {
            match (undo, &mut entry) {
                (Undo::PreImage(pre_image), _) => {
                    let later_entry = std::mem::replace(&mut entry, pre_image);
                    later_entry.into_iter().for_each(|entry| self.garbage.add_entry(entry));
                    is_known = true;
                }
                (Undo::Unavailable | Undo::NotResident, _) => is_known = false,
                (undo, Some(entry)) if is_known => apply_undo(entry, key_hash, undo),
                _ => is_known = false,
            }
        }
        if is_known {
            self.update_tombstone(key_hash, key, entry.is_some());
            self.store_entry(key_hash, None, entry);
            return;
        }
        entry.into_iter().for_each(|entry| self.garbage.add_entry(entry));
        self.update_tombstone(key_hash, key, true);
        self.insert_fingerprint(key_hash, State::Unverified);
        self.revoke_ticket(key_hash, key);
        self.scans.revoke_tickets(key_hash);
    }
}
