//! Evidence that a restarted process has the same disk contents as the previous one (I9).
//!
//! A disk cannot show its own rollback. So before each reply, the node stores the ends of its logs
//! in the machine's memory, which outlives the process and is no part of a disk's copy.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tercet_log::DiskMark;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolatileMark {
    pub disk: DiskMark,
    /// The end of the witness log, or 0 without one.
    pub witness_position: u64,
}

/// Memory that survives a process, but not a reboot.
pub trait MarkStore: Debug + Send + Sync {
    /// `None` while the process that saved the mark still runs.
    fn load_mark(&self, disk_uuid: u128) -> Option<VolatileMark>;
    /// After a failure, [`Self::load_mark`] must not return an earlier mark of the same boot.
    fn save_mark(&self, disk_uuid: u128, mark: VolatileMark);
}

pub(super) struct MarkRecorder {
    store: Option<Arc<dyn MarkStore>>,
    disk_uuid: u128,
    pub has_matching_mark: bool,
    /// Until this is set nothing is stored, or a second restart would hide a rollback.
    is_disk_current: AtomicBool,
    /// The disk can lack records although it is current, so an operator's statement does not count.
    pub is_trust_refused: bool,
}

impl MarkRecorder {
    pub fn new(
        store: Option<Arc<dyn MarkStore>>,
        disk_uuid: u128,
        recovered: VolatileMark,
    ) -> Self {
        let stored = store.as_ref().and_then(|store| store.load_mark(disk_uuid));
        // A later boot may have run on another machine.
        let has_matching_mark = stored.is_some_and(|stored| {
            stored.disk.boot_count == recovered.disk.boot_count
                && stored.disk.wal_position <= recovered.disk.wal_position
                && stored.witness_position <= recovered.witness_position
        });
        let is_disk_current = has_matching_mark.into();
        Self { store, disk_uuid, has_matching_mark, is_disk_current, is_trust_refused: false }
    }

    pub fn is_disk_current(&self) -> bool {
        self.is_disk_current.load(Ordering::Relaxed)
    }

    /// Declares that each slot has all that it ever acknowledged.
    pub fn confirm_disk(&self) {
        self.is_disk_current.store(true, Ordering::Relaxed);
    }

    /// Discards the evidence, as a reboot does.
    pub fn clear_mark(&mut self) {
        (self.has_matching_mark, self.is_disk_current) = (false, false.into());
        if let Some(store) = &self.store {
            let mark = VolatileMark { disk: DiskMark::default(), witness_position: 0 };
            store.save_mark(self.disk_uuid, mark);
        }
    }

    pub fn record_mark(&self, mark: VolatileMark) {
        if let Some(store) = self.store.as_ref().filter(|_| self.is_disk_current()) {
            store.save_mark(self.disk_uuid, mark);
        }
    }
}
