//! The [recent writes](SlotWrites) of the slots that have come to this node, or that others redirect to it.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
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
const PURGE_SLOT_COUNT: usize = 2048;
/// Above this total, each slot that grows loses its entries.
const MAX_SIZE_BYTES: usize = 32 << 20;

pub(crate) struct RecentWrites {
    slots: Box<[Mutex<SlotWrites>]>,
    /// Until then, the slot's writes are recorded. Any other write reads nothing else.
    deadlines: Box<[AtomicCell<Time>]>,
    size_bytes: AtomicUsize,
}

/// Adds the slot's growth to the total when it is dropped.
pub(crate) struct LockedWrites<'a> {
    writes: MutexGuard<'a, SlotWrites>,
    initial_bytes: usize,
    total_bytes: &'a AtomicUsize,
}

impl Deref for LockedWrites<'_> {
    type Target = SlotWrites;

    fn deref(&self) -> &SlotWrites {
        &self.writes
    }
}

impl DerefMut for LockedWrites<'_> {
    fn deref_mut(&mut self) -> &mut SlotWrites {
        &mut self.writes
    }
}

impl Drop for LockedWrites<'_> {
    fn drop(&mut self) {
        let growth = self.writes.estimate_size_bytes().saturating_sub(self.initial_bytes);
        if growth > 0 && self.total_bytes.load(Relaxed) + growth > MAX_SIZE_BYTES {
            self.writes.discard_entries(read_time());
        }
        let change = self.writes.estimate_size_bytes().wrapping_sub(self.initial_bytes);
        if change != 0 {
            self.total_bytes.fetch_add(change, Relaxed);
        }
    }
}

impl Default for RecentWrites {
    fn default() -> Self {
        Self {
            slots: (0..SLOT_COUNT).map(|_| Mutex::default()).collect(),
            deadlines: (0..SLOT_COUNT).map(|_| AtomicCell::default()).collect(),
            size_bytes: AtomicUsize::new(0),
        }
    }
}

impl RecentWrites {
    /// Returns `None` unless the writes of `slot` are recorded.
    #[inline]
    pub fn lock_slot(&self, slot: Slot, now: Time) -> Option<LockedWrites<'_>> {
        let index = usize::from(slot);
        (now < self.deadlines[index].load()).then(|| self.lock_writes(&self.slots[index]))
    }

    fn lock_writes<'a>(&'a self, writes: &'a Mutex<SlotWrites>) -> LockedWrites<'a> {
        let writes = writes.lock();
        LockedWrites {
            initial_bytes: writes.estimate_size_bytes(),
            writes,
            total_bytes: &self.size_bytes,
        }
    }

    fn extend_recording(&self, slot: Slot, deadline: Time) {
        _ = self.deadlines[usize::from(slot)].fetch_update(|time| Some(time.max(deadline)));
    }

    /// Call before a slot of another process is served.
    pub fn handle_move(&self, slot: Slot) {
        self.extend_recording(slot, read_time() + DURATION_AFTER_MOVE);
        self.lock_writes(&self.slots[usize::from(slot)]).handle_move();
    }

    pub fn add_report(&self, report: RedirectReport, now: Time) {
        let slot = report.request.slot;
        if let Some(writes) = self.slots.get(usize::from(slot)) {
            self.extend_recording(slot, now + DURATION_AFTER_REPORT);
            self.lock_writes(writes).add_report(report, now);
        }
    }

    /// Frees the entries of slots that get no more writes.
    pub async fn run_purges(&self) {
        loop {
            for slots in self.slots.chunks(PURGE_SLOT_COUNT) {
                tokio::time::sleep(PURGE_INTERVAL).await;
                let now = read_time();
                slots.iter().for_each(|writes| self.lock_writes(writes).purge_old_entries(now));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_log::message::RequestDigest;
    use tercet_pipeline::{ClientIdentity, PipelineState};

    use super::*;

    #[test]
    fn reports_stay_within_the_memory_limit() {
        let (writes, now) = (RecentWrites::default(), read_time());
        let (mut connection, profile) =
            (PipelineState::new(now), ClientIdentity::default().find_profile());
        for number in 0..600_000_u64 {
            let request =
                RequestDigest { slot: (number % 100) as Slot, value: number.to_be_bytes() };
            writes.add_report(connection.make_redirect_report(profile, request, 0, now), now);
        }
        let size_bytes = writes.slots.iter().map(|slot| slot.lock().estimate_size_bytes()).sum();
        assert_eq!(writes.size_bytes.load(Relaxed), size_bytes);
        assert!((1..=MAX_SIZE_BYTES).contains(&size_bytes), "{size_bytes}");
    }
}
