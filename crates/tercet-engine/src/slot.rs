//! The in-memory state of each slot.

use std::sync::OnceLock;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tercet_log::durable::{LogState, LogWrite};
use tercet_log::{Lsn, SLOT_COUNT, Slot};

use crate::fs::FileSystem;
use crate::log_writer::is_deferrable;
use crate::memtable::Memtable;
use crate::run::Section;
use crate::wal::Reset;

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

pub struct SlotData<F: FileSystem> {
    pub state: SlotState,
    /// The records that no section covers.
    pub memtable: Memtable,
    /// Oldest first, with disjoint LSN ranges.
    sections: Vec<Section<F>>,
    /// A section is unreadable.
    pub is_corrupt: bool,
    /// The reducer rejected the slot's effects, so compaction leaves them as they are.
    pub has_invalid_effects: bool,
}

impl<F: FileSystem> SlotData<F> {
    fn new() -> Self {
        Self {
            state: SlotState::default(),
            memtable: Memtable::new(0),
            sections: Vec::new(),
            is_corrupt: false,
            has_invalid_effects: false,
        }
    }

    pub fn sections(&self) -> &[Section<F>] {
        &self.sections
    }

    /// Returns the number of bytes added to the memtable.
    #[inline]
    pub fn apply_write(&mut self, write: &LogWrite, sequence: u64) -> u64 {
        let previous_last_lsn = self.state.log.last_lsn;
        self.state.log.apply(write);
        // A deferrable write may be lost in a crash, after which its sequence number is reused.
        if !is_deferrable(write) {
            self.state.next_sequence = sequence + 1;
        }
        match *write {
            LogWrite::Append(ref record) => {
                self.memtable.append(record.as_bytes());
                return record.as_bytes().len() as u64;
            }
            LogWrite::Truncate { last_lsn, .. } if last_lsn < previous_last_lsn => {
                self.state.max_discarded_lsn = self.state.max_discarded_lsn.max(previous_last_lsn);
                self.memtable.truncate(last_lsn);
            }
            _ => {}
        }
        0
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
        self.is_corrupt = false;
        self.has_invalid_effects = false;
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
        }
        section.mark_live();
        let index = self.sections.partition_point(|other| other.last_lsn < section.last_lsn);
        self.sections.insert(index, section);
    }
}

const GROUP_SIZE: usize = 64;

type Group<F> = Box<[Mutex<SlotData<F>>]>;

/// All slots, allocated in groups on first use. No lock is held during I/O.
pub struct SlotTable<F: FileSystem> {
    groups: Box<[OnceLock<Group<F>>]>,
}

impl<F: FileSystem> SlotTable<F> {
    pub fn new() -> Self {
        Self { groups: (0..SLOT_COUNT / GROUP_SIZE).map(|_| OnceLock::new()).collect() }
    }

    #[inline]
    pub fn lock(&self, slot: Slot) -> MutexGuard<'_, SlotData<F>> {
        let group = self.groups[usize::from(slot) / GROUP_SIZE]
            .get_or_init(|| (0..GROUP_SIZE).map(|_| Mutex::new(SlotData::new())).collect());
        group[usize::from(slot) % GROUP_SIZE].lock()
    }

    /// Starts loading what applying `writes` will touch: the slots, then their memtables' ends.
    pub fn prefetch_for_writes(&self, writes: &[LogWrite]) {
        for index in writes.iter().map(|write| usize::from(write.slot())) {
            if let Some(group) = self.groups[index / GROUP_SIZE].get() {
                tercet_prefetch::prefetch_value(&group[index % GROUP_SIZE]);
            }
        }
        for write in writes {
            if let LogWrite::Append(record) = write {
                self.lock(write.slot()).memtable.prefetch_end(record.as_bytes().len());
            }
        }
    }

    pub fn get_log_state(&self, slot: Slot) -> LogState {
        match self.groups[usize::from(slot) / GROUP_SIZE].get() {
            Some(_) => self.lock(slot).state.log.clone(),
            None => LogState::default(),
        }
    }

    /// Locks each slot that was ever written, one at a time and in ascending order.
    pub fn for_each(&self, mut visit: impl FnMut(Slot, &mut SlotData<F>)) {
        for (group_index, group) in self.groups.iter().enumerate() {
            for (index, data) in group.get().into_iter().flatten().enumerate() {
                let mut data = data.lock();
                if data.state.next_sequence != 0 {
                    visit((group_index * GROUP_SIZE + index) as Slot, &mut data);
                }
            }
        }
    }
}
