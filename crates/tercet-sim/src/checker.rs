//! The one true history of each slot, against which every node is checked. A violation panics.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tercet_data::SlotTable;
use tercet_data::effect::{EffectClass, decode_effects};
use tercet_log::durable::LogState;
use tercet_log::message::HotKeyList;
use tercet_log::{Epoch, LogPosition, Lsn, Record, Slot};

use crate::compute::{KeySet, find_listed_keys, select_keys};
use crate::workload::{StateDigest, create_table, hash_value};

#[derive(Clone, Copy, Debug)]
struct Entry {
    position: LogPosition,
    previous: LogPosition,
    payload_hash: u64,
    /// The owner's state after this record.
    digest: StateDigest,
}

#[derive(Default)]
struct SlotHistory {
    /// Every record that an owner has created.
    entries: BTreeMap<LogPosition, Entry>,
    /// The same, without `EpochStart` records.
    records: BTreeMap<LogPosition, Record>,
    /// Element `i` has LSN `i + 1`.
    committed: Vec<Entry>,
    /// The highest epoch that has started to serve.
    serving_epoch: Epoch,
    /// The last record that an owner which has served knows to be committed. A reply may show it.
    visible_lsn: Lsn,
    /// Records with the time of a clock that had stopped, which their owner must withdraw.
    misdated: Vec<LogPosition>,
    /// The last list that the latest owner has published.
    hot_keys: (Epoch, KeySet),
}

#[derive(Default)]
pub struct Checker {
    slots: BTreeMap<Slot, SlotHistory>,
}

impl Checker {
    fn get_history(&mut self, slot: Slot) -> &mut SlotHistory {
        self.slots.entry(slot).or_default()
    }

    /// `start` follows the record `adopted`. The same start may be recorded again.
    pub fn record_epoch_start(&mut self, slot: Slot, start: LogPosition, adopted: LogPosition) {
        let entries = &mut self.get_history(slot).entries;
        let digest = match entries.get(&adopted) {
            Some(entry) => entry.digest,
            None if adopted.lsn == 0 => StateDigest::default(),
            None => panic!("I4: slot {slot} adopted {adopted:?}, which no owner wrote"),
        };
        let entry = Entry {
            position: start,
            previous: adopted,
            payload_hash: hash_value(b"".as_slice()),
            digest,
        };
        let previous = entries.entry(start).or_insert(entry).previous;
        assert_eq!(previous, adopted, "I4: {start:?} of slot {slot} has two predecessors");
    }

    pub fn record_append(&mut self, record: &Record, digest: StateDigest) {
        let (slot, position) = (record.header().slot, record.position());
        let previous = LogPosition { lsn: position.lsn - 1, ..position };
        let entry =
            Entry { position, previous, payload_hash: hash_value(record.payload()), digest };
        self.get_history(slot).records.insert(position, record.clone());
        let replaced = self.get_history(slot).entries.insert(position, entry);
        assert!(replaced.is_none(), "I4: {position:?} of slot {slot} names two records");
    }

    /// An owner considers its log committed up to `position`. That log and the one committed so
    /// far must be prefixes of one another.
    pub fn record_commit(&mut self, slot: Slot, mut position: LogPosition) {
        let history = self.get_history(slot);
        if position.epoch <= history.serving_epoch {
            history.visible_lsn = history.visible_lsn.max(position.lsn);
        }
        let mut new_entries = Vec::new();
        while position.lsn > history.committed.len() as Lsn {
            let entry = history.entries[&position];
            assert!(
                !history.misdated.contains(&position),
                "Expiry: slot {slot} committed {position:?}, which has the time of a stopped clock"
            );
            new_entries.push(entry);
            position = entry.previous;
        }
        if let Some(index) = position.lsn.checked_sub(1) {
            let committed = history.committed[index as usize].position;
            assert_eq!(
                position, committed,
                "P1 or P3: slot {slot} has two committed records at one LSN"
            );
        }
        history.committed.extend(new_entries.into_iter().rev());
    }

    pub fn record_serving(&mut self, slot: Slot, epoch: Epoch) {
        let history = self.get_history(slot);
        history.serving_epoch = history.serving_epoch.max(epoch);
        let count = history.committed.partition_point(|entry| entry.position.epoch <= epoch);
        history.visible_lsn = history.visible_lsn.max(count as Lsn);
    }

    pub fn get_visible_lsn(&mut self, slot: Slot) -> Lsn {
        self.get_history(slot).visible_lsn
    }

    /// A follower answers with its table at `position`. `min_lsn` was visible when the read arrived.
    /// Returns the state that the table must have.
    pub fn check_replica_read(
        &mut self,
        slot: Slot,
        position: LogPosition,
        min_lsn: Lsn,
    ) -> StateDigest {
        let max_lsn = self.get_visible_lsn(slot);
        assert!(
            (min_lsn..=max_lsn).contains(&position.lsn),
            "I13: a follower of slot {slot} showed {position:?}, while owners showed LSN {min_lsn} to {max_lsn}"
        );
        let entry = self.get_committed(slot, position.lsn).expect("an index has a record");
        assert_eq!(position, entry.position, "I13: a follower of slot {slot} has diverged");
        entry.digest
    }

    pub fn record_misdated(&mut self, slot: Slot, position: LogPosition) {
        self.get_history(slot).misdated.push(position);
    }

    pub fn get_serving_epoch(&mut self, slot: Slot) -> Epoch {
        self.get_history(slot).serving_epoch
    }

    /// The lease of `epoch` holds now, by clocks that have not stopped.
    pub fn check_lease_read(&mut self, slot: Slot, epoch: Epoch) {
        let serving_epoch = self.get_history(slot).serving_epoch;
        assert!(
            epoch >= serving_epoch,
            "I5 or I6: epoch {epoch} of slot {slot} answers reads while epoch {serving_epoch} serves"
        );
    }

    fn get_committed(&mut self, slot: Slot, lsn: Lsn) -> Option<Entry> {
        let entry = self.get_history(slot).committed.get(lsn.checked_sub(1)? as usize);
        Some(*entry.unwrap_or_else(|| panic!("I10: LSN {lsn} of slot {slot} is not committed")))
    }

    pub fn get_commit_lsn(&self, slot: Slot) -> Lsn {
        self.slots.get(&slot).map_or(0, |history| history.committed.len() as Lsn)
    }

    /// The state at a committed `lsn`.
    pub fn get_digest(&mut self, slot: Slot, lsn: Lsn) -> StateDigest {
        self.get_committed(slot, lsn).map(|entry| entry.digest).unwrap_or_default()
    }

    /// The keys that exist at all of the committed `lsns`, and that no record between them has cleared.
    pub fn find_existing_keys(&mut self, slot: Slot, lsns: RangeInclusive<Lsn>) -> KeySet {
        let entries = Vec::from_iter(lsns.map(|lsn| self.get_committed(slot, lsn)));
        let records = &self.get_history(slot).records;
        let records =
            entries.iter().skip(1).flatten().filter_map(|entry| records.get(&entry.position));
        let is_cleared = (records.flat_map(|record| decode_effects(record.payload())))
            .any(|effect| effect.is_ok_and(|effect| effect.class() == EffectClass::Clear));
        let has_key = |index: usize| {
            entries.iter().all(|entry| entry.is_some_and(|entry| entry.digest[index] != 0))
        };
        if is_cleared { 0 } else { select_keys(has_key) }
    }

    pub fn has_epoch_after(&mut self, slot: Slot, epoch: Epoch) -> bool {
        self.get_history(slot).committed.last().is_some_and(|entry| entry.position.epoch > epoch)
    }

    pub fn record_hot_keys(&mut self, list: &HotKeyList) {
        let hot_keys = &mut self.get_history(list.slot).hot_keys;
        if hot_keys.0 <= list.epoch {
            *hot_keys = (list.epoch, find_listed_keys(list));
        }
    }

    pub fn get_hot_keys(&mut self, slot: Slot, epoch: Epoch) -> KeySet {
        let (list_epoch, keys) = self.get_history(slot).hot_keys;
        if list_epoch == epoch { keys } else { 0 }
    }

    /// A fully resident table at a committed `lsn`.
    pub fn build_table(&mut self, slot: Slot, lsn: Lsn) -> SlotTable {
        let (history, mut table) = (self.get_history(slot), create_table());
        for entry in &history.committed[..lsn as usize] {
            let effects = history.records.get(&entry.position).map_or(&[][..], Record::payload);
            table.apply_effects(effects).expect("the committed records are applicable");
        }
        table
    }

    pub fn check_replica_commit(&mut self, slot: Slot, log: &LogState) {
        if let Some(entry) = self.get_committed(slot, log.commit_lsn)
            && let Some(epoch) = log.history.find_epoch(log.commit_lsn)
        {
            assert_eq!(
                epoch, entry.position.epoch,
                "I10: slot {slot} committed a divergent record: {log:?}"
            );
        }
    }

    /// Checks a record that a replica has returned as committed.
    pub fn check_record(&mut self, record: &Record) {
        let (slot, position) = (record.header().slot, record.position());
        let entry = self.get_committed(slot, position.lsn);
        assert_eq!(
            Some((position, hash_value(record.payload()))),
            entry.map(|entry| (entry.position, entry.payload_hash)),
            "I4: a replica of slot {slot} holds a wrong record"
        );
    }
}
