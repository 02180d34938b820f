//! The in-memory state of each slot.

use std::ops::BitXor;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_data::get_hash_prefix;
use tercet_log::Lsn;
use tercet_log::durable::{LogState, LogWrite};

use crate::confirmation::Confirmation;
use crate::format::read_u64;
use crate::fs::FileSystem;
use crate::hot::{HotCopy, HotKey};
use crate::memtable::Memtable;
use crate::run::Section;
use crate::selection::Selection;
use crate::wal::Reset;
use crate::write_queue::{GROUP_SIZE, QueuedWrite, WriteQueue, is_deferrable};

const RECORD_LSN_OFFSET: usize = 8;
/// A smaller record is copied, because it would keep a much larger message in memory.
const MIN_SHARED_BYTES: usize = 1 << 20;

/// The part of a slot that the state file stores.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotState {
    pub log: LogState,
    /// Changes with each snapshot installation or removal. Other generations' sections are dead.
    pub generation: u64,
    /// Replay skips the slot's WAL entries with a lower sequence number.
    pub next_sequence: u64,
    /// Up to this LSN, the WAL can hold records that were later truncated.
    pub max_discarded_lsn: Lsn,
}

/// What a write does to the slot's unflushed records.
pub enum RecordChange<'a> {
    Append(&'a [u8]),
    /// Removes the records after this LSN.
    Truncate(Lsn),
}

impl SlotState {
    /// `next_sequence` exceeds the sequence number of `write`, and of no write that the caller
    /// leaves unapplied.
    #[inline]
    pub fn apply_write<'a>(
        &mut self,
        write: QueuedWrite<'a>,
        next_sequence: u64,
    ) -> Option<RecordChange<'a>> {
        let previous_last_lsn = self.log.last_lsn;
        let write = match write {
            QueuedWrite::Record(record) => {
                self.log.last_lsn += 1;
                self.next_sequence = next_sequence;
                assert_eq!(
                    read_u64(record, RECORD_LSN_OFFSET),
                    self.log.last_lsn,
                    "gap in the log"
                );
                return Some(RecordChange::Append(record));
            }
            QueuedWrite::Commit(lsn) => {
                assert!(
                    lsn <= previous_last_lsn,
                    "commit of lsn {lsn} is invalid in {:?}",
                    self.log
                );
                self.log.commit_lsn = self.log.commit_lsn.max(lsn);
                return None;
            }
            QueuedWrite::Other(write) => write,
        };
        self.log.apply(write);
        // A deferrable write may be lost in a crash, after which its sequence number is reused.
        if !is_deferrable(write) {
            self.next_sequence = next_sequence;
        }
        match *write {
            LogWrite::Append(ref record) => Some(RecordChange::Append(record.as_bytes())),
            LogWrite::Truncate { last_lsn, .. } if last_lsn < previous_last_lsn => {
                self.max_discarded_lsn = self.max_discarded_lsn.max(previous_last_lsn);
                Some(RecordChange::Truncate(last_lsn))
            }
            _ => None,
        }
    }
}

pub struct SlotData<F: FileSystem> {
    pub state: SlotState,
    /// The records that no section covers.
    pub memtable: Memtable,
    /// Oldest first, with disjoint LSN ranges.
    sections: Vec<Section<F>>,
    /// Of this generation. None of its entries is later than the last section.
    pub hot_copy: Option<Arc<HotCopy<F>>>,
    /// The XOR of the checksums of `sections`. It is never recomputed, which would hide damage.
    section_checksum: u64,
    /// A section is unreadable.
    pub is_corrupt: bool,
    /// The reducer rejected the slot's effects, so compaction leaves them as they are.
    pub has_invalid_effects: bool,
    pub confirmation: Confirmation,
}

impl<F: FileSystem> SlotData<F> {
    pub fn new() -> Self {
        Self {
            state: SlotState::default(),
            memtable: Memtable::new(0),
            sections: Vec::new(),
            hot_copy: None,
            section_checksum: 0,
            is_corrupt: false,
            has_invalid_effects: false,
            confirmation: Confirmation::new(0),
        }
    }

    pub fn sections(&self) -> &[Section<F>] {
        &self.sections
    }

    /// Returns `None` unless `selection` is exactly the hash of a key that the hot copy can supply.
    pub fn select_hot_key(&self, selection: Selection<'_>) -> Option<HotKey<F>> {
        let prefix = get_hash_prefix(selection.key_range().first);
        let key = self.hot_copy.as_ref()?.select_key(&self.sections, prefix)?;
        (selection == Selection::Range(key.get_hash_range())).then_some(key)
    }

    /// Whether `selection` is within one hash prefix that the hot copy lacks.
    pub fn may_copy_later(&self, selection: Selection<'_>) -> bool {
        let range = selection.key_range();
        let prefix = get_hash_prefix(range.first);
        prefix == get_hash_prefix(range.last)
            && self.hot_copy.as_ref().is_some_and(|copy| copy.find_entry(prefix).is_none())
    }

    #[cfg(test)]
    pub fn get_sections_mut(&mut self) -> &mut Vec<Section<F>> {
        &mut self.sections
    }

    /// Whether the list of sections is undamaged in memory.
    pub fn has_intact_sections(&self) -> bool {
        let checksums = self.sections.iter().map(Section::compute_checksum);
        checksums.fold(self.section_checksum, BitXor::bitxor) == 0
    }

    /// Records that the state at `lsn` with the selected sections equals a peer's.
    pub fn confirm_sections(&mut self, lsn: Lsn, is_selected: impl Fn(&Section<F>) -> bool) {
        for section in self.sections.iter_mut().filter(|section| is_selected(section)) {
            self.section_checksum ^= section.compute_checksum();
            section.confirmed_lsn = section.confirmed_lsn.min(lsn);
            self.section_checksum ^= section.compute_checksum();
        }
    }

    #[inline]
    pub fn apply_write(&mut self, write: QueuedWrite, next_sequence: u64, capacity_hint: usize) {
        match self.state.apply_write(write, next_sequence) {
            Some(RecordChange::Append(bytes)) => match write {
                QueuedWrite::Other(LogWrite::Append(record)) if bytes.len() >= MIN_SHARED_BYTES => {
                    self.memtable.append_shared(record.as_bytes().clone());
                }
                _ => self.memtable.append(bytes, capacity_hint),
            },
            Some(RecordChange::Truncate(last_lsn)) => self.memtable.truncate(last_lsn),
            None => {}
        }
    }

    pub fn apply_reset(&mut self, reset: Reset, sequence: u64) {
        let state = &mut self.state;
        state.max_discarded_lsn = state.max_discarded_lsn.max(state.log.last_lsn);
        state.generation = reset.generation;
        state.next_sequence = sequence + 1;
        state.log.history = reset.history;
        state.log.last_lsn = reset.lsn;
        state.log.commit_lsn = reset.lsn;
        self.memtable = Memtable::new(reset.lsn);
        self.sections.drain(..).for_each(|section| section.mark_dead());
        self.section_checksum = 0;
        self.hot_copy = None;
        self.is_corrupt = false;
        self.has_invalid_effects = false;
        self.confirmation = Confirmation::new(reset.lsn);
    }

    /// Adds `section` in place of the sections whose LSN range it covers, unless it is obsolete.
    ///
    /// Recovery inserts every section of every run in file order, and so needs no stored list of
    /// live sections. A background job inserts its output without checking what happened meanwhile.
    pub fn insert_section(&mut self, section: Section<F>) {
        let is_superseded = |other: &Section<F>| other.covers(&section) && !section.covers(other);
        if section.generation != self.state.generation || self.sections.iter().any(is_superseded) {
            return;
        }
        for covered in self.sections.extract_if(.., |other| section.covers(other)) {
            covered.mark_dead();
            self.section_checksum ^= covered.compute_checksum();
        }
        self.section_checksum ^= section.compute_checksum();
        section.mark_live();
        let index = self.sections.partition_point(|other| other.last_lsn < section.last_lsn);
        self.sections.insert(index, section);
    }
}

/// Applies `writes` to the slots of their group.
pub fn apply_queue<F: FileSystem>(slots: &mut [SlotData<F>], writes: &WriteQueue) {
    let capacity_hint = 2 * writes.record_bytes / GROUP_SIZE;
    writes.visit_writes(|slot, write| {
        slots[usize::from(slot) % GROUP_SIZE].apply_write(
            write,
            writes.next_sequence,
            capacity_hint,
        );
    });
}
