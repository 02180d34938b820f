//! Which reads need no second replica (`journal/confirmed-sections.md`).
//!
//! Checksums cannot show a fault that preceded them. So a replica answers alone only from records
//! that this process has received, which have their owner's checksum, and from sections that it has
//! compared with a peer. A section that a flush or a compaction has written since the last
//! comparison makes the reads of its keys unconfirmed.

use tercet_log::{HashRange, Lsn, Slot};

use crate::engine::Engine;
use crate::fs::FileSystem;
use crate::read::{ScanSnapshot, SlotSnapshot};
use crate::run::Section;

/// Slots are compared once their unconfirmed sections have this fraction of their size.
/// That bounds the
/// share of misses that need two replicas, and the bytes that comparisons read per byte written.
const UNCONFIRMED_SHARE_DIVISOR: u64 = 4;

/// Of the records and sections that a slot had when it was recovered or reset.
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

/// Returns the least LSN at which `sections` are confirmed for the keys of `key_range`, or `Lsn::MAX`.
pub(crate) fn find_confirmed_lsn<F: FileSystem>(
    sections: &[Section<F>],
    key_range: HashRange,
) -> Lsn {
    // The keys of a complete section's inputs are not checked against its filter, since some are deleted.
    let is_needed =
        |section: &Section<F>| section.base_lsn == 0 || section.may_contain_range(key_range);
    let get_lsn = |section: &Section<F>| match is_needed(section) {
        true if !section.contents().is_intact(key_range) => Lsn::MAX,
        false if section.has_all_keys => 0,
        _ => section.confirmed_lsn,
    };
    sections.iter().map(get_lsn).max().unwrap_or(0)
}

/// A state of a slot whose comparison with a peer confirms it.
pub struct ComparedState {
    slot: Slot,
    generation: u64,
    lsn: Lsn,
    section_ids: Vec<(u64, usize)>,
}

/// A slot of which some reads need a second replica.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnconfirmedSlot {
    pub slot: Slot,
    /// The size of all of its sections, which a comparison reads.
    pub total_bytes: u64,
    pub unconfirmed_bytes: u64,
    /// It has not been compared since it was recovered or reset.
    pub is_pending: bool,
}

#[derive(Default)]
struct Batch {
    slots: Vec<Slot>,
    total_bytes: u64,
    unconfirmed_bytes: u64,
    is_pending: bool,
}

impl<F: FileSystem> Engine<F> {
    pub fn measure_unconfirmed_slots(&self) -> Vec<UnconfirmedSlot> {
        let mut slots = Vec::new();
        self.shared.slots.for_each(|slot, data| {
            let is_pending = matches!(data.confirmation, Confirmation::Pending(_));
            let get_size = |section: &Section<F>| section.contents().data_length;
            let sections = data.sections().iter();
            let unconfirmed = sections.clone().filter(|section| !section.is_compared());
            if is_pending || unconfirmed.clone().next().is_some() {
                let total_bytes = sections.map(get_size).sum();
                let unconfirmed_bytes = unconfirmed.map(get_size).sum();
                slots.push(UnconfirmedSlot { slot, total_bytes, unconfirmed_bytes, is_pending });
            }
        });
        slots
    }

    /// Returns the batches of slots to compare now. Those that are not due yet total at most
    /// `optional_bytes`.
    ///
    /// Neighboring slots share their disk reads, so a batch of `batch_bytes` is due as a whole.
    pub fn plan_comparisons(&self, batch_bytes: u64, mut optional_bytes: u64) -> Vec<Vec<Slot>> {
        let mut batches = Vec::<Batch>::new();
        for slot in self.measure_unconfirmed_slots() {
            if batches.last().is_none_or(|batch| batch.total_bytes >= batch_bytes) {
                batches.push(Batch::default());
            }
            let batch = batches.last_mut().expect("a batch was added");
            batch.slots.push(slot.slot);
            batch.total_bytes += slot.total_bytes;
            batch.unconfirmed_bytes += slot.unconfirmed_bytes;
            batch.is_pending |= slot.is_pending;
        }
        batches.sort_by_key(|batch| batch.total_bytes / batch.unconfirmed_bytes.max(1));
        batches.retain(|batch| {
            batch.is_pending
                || batch.unconfirmed_bytes * UNCONFIRMED_SHARE_DIVISOR >= batch.total_bytes
                || (optional_bytes.checked_sub(batch.total_bytes))
                    .inspect(|&remaining_bytes| optional_bytes = remaining_bytes)
                    .is_some()
        });
        batches.into_iter().map(|batch| batch.slots).collect()
    }

    /// See [`UnconfirmedSlot::is_pending`].
    pub fn is_slot_pending(&self, slot: Slot) -> bool {
        matches!(self.shared.slots.lock_sections(slot).confirmation, Confirmation::Pending(_))
    }

    /// Whether a read of `snapshot` needs no second replica. `confirmed_lsn` is that of its sections.
    pub(crate) fn is_snapshot_confirmed<S>(
        &self,
        snapshot: &SlotSnapshot<S>,
        confirmed_lsn: Lsn,
    ) -> bool {
        // Only a reset removes damage from the list.
        let is_list_intact = || {
            let data = self.shared.slots.lock_sections(snapshot.slot);
            data.state.generation == snapshot.generation && data.has_intact_sections()
        };
        snapshot.is_confirmed && confirmed_lsn <= snapshot.lsn && is_list_intact()
    }

    /// Records that a peer has the same keys and values as all of `state`.
    pub fn confirm_slot(&self, state: &ComparedState) {
        let mut data = self.shared.slots.lock(state.slot);
        if data.state.generation != state.generation {
            return;
        }
        if let Confirmation::Pending(lsn) = data.confirmation
            && state.lsn >= lsn.min(data.state.log.last_lsn)
        {
            data.confirmation = Confirmation::From(state.lsn);
        }
        // A record after a section can hide a wrong value of it, so earlier states stay unconfirmed.
        data.confirm_sections(state.lsn, |section| state.section_ids.contains(&section.get_id()));
    }
}

impl<F: FileSystem> ScanSnapshot<F> {
    pub fn get_compared_state(&self) -> ComparedState {
        let section_ids = self.0.sections.iter().map(Section::get_id).collect();
        let (slot, generation, lsn) = (self.0.slot, self.0.generation, self.0.lsn);
        ComparedState { slot, generation, lsn, section_ids }
    }
}
