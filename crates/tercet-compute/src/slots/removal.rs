//! Ends the service of a slot that has left while a long command holds its lock.
//!
//! That command can commit nothing, but its table and observers stay until it ends.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use tercet_log::Slot;

use super::{Preemption, Slots};
use crate::replication::read_time;

/// A shorter wait for the lock is not worth invalidating every client-side cache.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(100);

impl Slots {
    #[inline]
    pub(crate) fn is_removal_overdue(&self, slot: Slot) -> bool {
        self.get_cell(slot).is_removal_overdue.load(Acquire)
    }

    /// Returns whether it has found a new one. The caller must then wake all connections.
    pub(crate) fn mark_overdue_removals(&self) -> bool {
        let (now, mut removals) = (read_time(), self.pending_removals.lock());
        let (mut has_overdue_removal, mut is_takeover) = (false, false);
        for (slot, _) in removals.extract_if(.., |_, start| now >= *start + REMOVAL_TIMEOUT) {
            let cell = self.get_cell(slot);
            if cell.is_served.load(Relaxed) && cell.preemption.load() != Preemption::Preempted {
                self.last_loss_time.store(now);
                is_takeover = true;
            }
            cell.is_removal_overdue.store(true, Release);
            has_overdue_removal = true;
        }
        drop(removals);
        // A preemption has done this already.
        if is_takeover {
            self.tracking.invalidate_all_caches();
        }
        if has_overdue_removal {
            self.subscriptions.has_foreign_channel.notify_one();
        }
        has_overdue_removal
    }

    /// Call under the slot's lock, while it is not served.
    pub(super) fn finish_removal(&self, slot: Slot) {
        let mut removals = self.pending_removals.lock();
        removals.remove(&slot);
        self.get_cell(slot).is_removal_overdue.store(false, Release);
    }
}
