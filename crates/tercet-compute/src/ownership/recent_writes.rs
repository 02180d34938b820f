//! The [recent writes](SlotWrites) of the slots that have come to this node, or that others redirect to it.

use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, MutexGuard};
use tercet_log::{SLOT_COUNT, Slot, Time};
use tercet_pipeline::{RedirectReport, SlotWrites};

use crate::replication::read_time;

/// A library that is not redirected reloads its map within this time of a move.
const DURATION_AFTER_MOVE: Duration = Duration::from_secs(60);
const DURATION_AFTER_REPORT: Duration = Duration::from_secs(3);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);
const PURGE_SLOT_COUNT: usize = 512;

pub(crate) struct RecentWrites {
    slots: Box<[Mutex<SlotWrites>]>,
    /// Until then, the slot's writes are recorded. Any other write reads nothing else.
    deadlines: Box<[AtomicCell<Time>]>,
}

impl Default for RecentWrites {
    fn default() -> Self {
        Self {
            slots: (0..SLOT_COUNT).map(|_| Mutex::default()).collect(),
            deadlines: (0..SLOT_COUNT).map(|_| AtomicCell::default()).collect(),
        }
    }
}

impl RecentWrites {
    /// Returns `None` unless the writes of `slot` are recorded.
    #[inline]
    pub fn lock_slot(&self, slot: Slot, now: Time) -> Option<MutexGuard<'_, SlotWrites>> {
        let index = usize::from(slot);
        (now < self.deadlines[index].load()).then(|| self.slots[index].lock())
    }

    fn extend_recording(&self, slot: Slot, deadline: Time) {
        _ = self.deadlines[usize::from(slot)].fetch_update(|time| Some(time.max(deadline)));
    }

    /// Call before a slot of another process is served.
    pub fn handle_move(&self, slot: Slot) {
        self.extend_recording(slot, read_time() + DURATION_AFTER_MOVE);
        self.slots[usize::from(slot)].lock().handle_move();
    }

    pub fn add_report(&self, report: RedirectReport, now: Time) {
        let slot = report.request.slot;
        if let Some(writes) = self.slots.get(usize::from(slot)) {
            self.extend_recording(slot, now + DURATION_AFTER_REPORT);
            writes.lock().add_report(report, now);
        }
    }

    /// Frees the entries of slots that get no more writes.
    pub async fn run_purges(&self) {
        loop {
            for slots in self.slots.chunks(PURGE_SLOT_COUNT) {
                tokio::time::sleep(PURGE_INTERVAL).await;
                let now = read_time();
                slots.iter().for_each(|writes| writes.lock().purge_old_entries(now));
            }
        }
    }
}
