//! Detection of a rolled-back disk (I9).

use serde::{Deserialize, Serialize};

use crate::{DiskMark, Slot, SlotRange};

const MAX_RETAINED_BOOTS: usize = 32;

/// What a disk knows about its own past. The driver persists it whenever it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BootHistory {
    /// The current boot, and the WAL position at which it started.
    start_mark: DiskMark,
    /// Where recent boots ended. Comparing with the current mark alone would miss a rollback once
    /// the node has restarted again.
    end_marks: Vec<DiskMark>,
    /// The slots that are known to have lost data, and have not caught up since.
    pub(super) stale_slots: Vec<SlotRange>,
}

impl BootHistory {
    pub fn start_mark(&self) -> DiskMark {
        self.start_mark
    }

    /// The mark of a disk that was recovered up to `wal_position`, before [`Self::start_boot`].
    pub fn get_recovered_mark(&self, wal_position: u64) -> DiskMark {
        DiskMark { boot_count: self.start_mark.boot_count, wal_position }
    }

    /// Compares the disk with `recorded_mark`, the controller's highest mark for it, and only
    /// then raises the boot count, past any that the disk has used before.
    pub fn start_boot(&mut self, wal_position: u64, recorded_mark: DiskMark) {
        let recovered_mark = self.get_recovered_mark(wal_position);
        if self.end_marks.len() == MAX_RETAINED_BOOTS {
            self.end_marks.remove(0);
        }
        self.end_marks.push(recovered_mark);
        let highest_mark = recorded_mark.max(self.start_mark);
        if recovered_mark < highest_mark {
            self.record_data_loss();
        }
        self.start_mark = DiskMark { boot_count: highest_mark.boot_count + 1, wal_position };
    }

    /// Marks every slot as stale.
    pub fn record_data_loss(&mut self) {
        self.stale_slots = vec![SlotRange::ALL];
        // Old witnesses must not condemn the disk again after it is rebuilt.
        self.end_marks.clear();
    }

    /// Withdraws the verdict of [`Self::record_data_loss`], on an operator's request.
    pub fn accept_data_loss(&mut self) {
        self.stale_slots.clear();
    }

    pub fn has_stale_slots(&self) -> bool {
        !self.stale_slots.is_empty()
    }

    /// Whether another node saw this disk at a position that it no longer has.
    pub(super) fn is_behind(&self, witnessed: DiskMark) -> bool {
        self.end_marks.iter().any(|end| end.boot_count == witnessed.boot_count && *end < witnessed)
    }

    /// In its first boot a disk has made no promise that it could have forgotten.
    pub(super) fn is_first_boot(&self) -> bool {
        self.start_mark.boot_count <= 1
    }

    pub(super) fn is_stale(&self, slot: Slot) -> bool {
        let index = self.stale_slots.partition_point(|range| range.last < slot);
        self.stale_slots.get(index).is_some_and(|range| range.contains(slot))
    }
}
