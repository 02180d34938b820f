//! Cached results of DBSIZE, by slot.

use std::sync::Arc;

use parking_lot::RwLock;
use tercet_log::{Lsn, SLOT_COUNT};

use crate::replication::{ClockReading, SlotLog, SlotStatus};

/// The number of keys that a slot has from `lsn` until its next record or deadline.
#[derive(Clone)]
pub(crate) struct SlotCount {
    pub log: Arc<SlotLog>,
    pub lsn: Lsn,
    pub next_expiry_ms: u64,
    pub key_count: usize,
}

impl SlotCount {
    /// Needs no lock. A read under the lock would see the same committed state (I1).
    pub fn is_current(&self, arrival: ClockReading) -> bool {
        self.log.last_lsn() == self.lsn
            && self.log.commit_lsn() == self.lsn
            && self.log.status() != SlotStatus::Fenced
            && (self.next_expiry_ms == u64::MAX
                || self.log.resolve_wall_clock_ms(arrival) < self.next_expiry_ms)
    }
}

/// By slot, the results of earlier commands.
pub(crate) struct KeyCounts(pub RwLock<Vec<Option<SlotCount>>>);

impl Default for KeyCounts {
    fn default() -> Self {
        Self(RwLock::new(vec![None; SLOT_COUNT]))
    }
}
