//! Cached results of DBSIZE, by slot.

use std::sync::Arc;
use std::task::{Poll, Waker};

use tercet_log::Lsn;

use crate::replication::{ClockReading, SlotLog};

/// The number of keys that a slot has from `lsn` until its next record or deadline.
#[derive(Clone)]
pub(crate) struct SlotCount {
    pub log: Arc<SlotLog>,
    pub lsn: Lsn,
    pub next_expiry_ms: u64,
    pub key_count: usize,
}

impl SlotCount {
    /// Needs no lock. A read under the lock would see the same committed state and lease (I1, I6).
    pub fn is_valid(&self, arrival: ClockReading) -> bool {
        self.log.last_lsn() == self.lsn
            && self.log.commit_lsn() == self.lsn
            && self.log.resolve_wall_clock_ms(arrival) < self.next_expiry_ms
            && self.log.poll_confirmation(arrival.monotonic, arrival.monotonic, Waker::noop())
                == Poll::Ready(Ok(()))
            && self.log.poll_lease(arrival, Waker::noop()) == Poll::Ready(Ok(()))
    }
}

/// By slot, the results of earlier commands. Empty while a command uses them.
#[derive(Default)]
pub(crate) struct KeyCounts(pub parking_lot::Mutex<Vec<Option<SlotCount>>>);
