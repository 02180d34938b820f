//! Which slots can be read without asking a second replica (`journal/one-read-misses.md`).
//!
//! Checksums cannot show a fault that preceded them. Contents that this process did not build from
//! their owner's records, because it found them on the disk or got them as a snapshot, are therefore
//! compared with a peer once, which a snapshot's sender usually does.
//! The slot then stays confirmed, since a read verifies its owner's
//! checksum of each record, and a flush or a compaction verifies its output.

use tercet_log::{Lsn, Slot};

use crate::engine::Engine;
use crate::fs::FileSystem;
use crate::read::ScanSnapshot;

#[derive(Clone, Copy)]
pub(crate) enum Confirmation {
    /// The state at this LSN and at all later ones is confirmed.
    From(Lsn),
    /// A comparison must include the records up to this LSN.
    Pending(Lsn),
}

impl Confirmation {
    /// For a slot that was recovered or reset with records up to `last_lsn`.
    pub fn new(last_lsn: Lsn) -> Self {
        if last_lsn == 0 { Self::From(0) } else { Self::Pending(last_lsn) }
    }

    pub fn covers_lsn(self, lsn: Lsn) -> bool {
        matches!(self, Self::From(min_lsn) if min_lsn <= lsn)
    }
}

/// A state of a slot whose comparison with a peer confirms the slot.
#[derive(Clone, Copy)]
pub struct ComparedState {
    slot: Slot,
    generation: u64,
    lsn: Lsn,
}

impl<F: FileSystem> Engine<F> {
    /// Returns each slot that awaits a comparison, with the size of its sections.
    pub fn list_unconfirmed_slots(&self) -> Vec<(Slot, u64)> {
        let mut slots = Vec::new();
        self.shared.slots.for_each(|slot, data| {
            if let Confirmation::Pending(_) = data.confirmation {
                let sizes = data.sections().iter().map(|section| section.contents().data_length);
                slots.push((slot, sizes.sum()));
            }
        });
        slots
    }

    /// Records that a peer has the same keys and values as all of `state`.
    pub fn confirm_slot(&self, state: ComparedState) {
        let mut data = self.shared.slots.lock(state.slot);
        if let Confirmation::Pending(lsn) = data.confirmation
            && data.state.generation == state.generation
            && state.lsn >= lsn.min(data.state.log.last_lsn)
        {
            data.confirmation = Confirmation::From(state.lsn);
        }
    }
}

impl<F: FileSystem> ScanSnapshot<F> {
    pub fn is_confirmed(&self) -> bool {
        self.0.is_confirmed
    }

    pub fn get_compared_state(&self) -> ComparedState {
        ComparedState { slot: self.0.slot, generation: self.0.generation, lsn: self.0.lsn }
    }
}
