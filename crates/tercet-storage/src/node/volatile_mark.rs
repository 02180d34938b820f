//! Evidence that a restarted process has the same disk contents as the previous one (I9).
//!
//! A disk cannot show its own rollback. So before each reply, the node stores the ends of its logs
//! in the machine's memory, which outlives the process and is no part of a disk's copy.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tercet_log::DiskMark;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolatileMark {
    pub disk: DiskMark,
    /// The end of the witness log, or 0 without one.
    pub witness_position: u64,
}

impl VolatileMark {
    /// Three little-endian integers.
    pub fn encode(&self) -> [u8; 24] {
        let fields = [self.disk.boot_count, self.disk.wal_position, self.witness_position];
        fields.map(u64::to_le_bytes).as_flattened().try_into().expect("the length is fixed")
    }

    pub fn decode(bytes: [u8; 24]) -> Self {
        let [boot_count, wal_position, witness_position] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        Self { disk: DiskMark { boot_count, wal_position }, witness_position }
    }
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
    recovered: VolatileMark,
    /// The last one that was recorded.
    last_mark: Mutex<Option<VolatileMark>>,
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
        let (last_mark, has_matching_mark, is_disk_current, is_trust_refused) = Default::default();
        let mut recorder = Self {
            store,
            disk_uuid,
            recovered,
            last_mark,
            has_matching_mark,
            is_disk_current,
            is_trust_refused,
        };
        stored.into_iter().for_each(|mark| recorder.compare_mark(mark));
        recorder
    }

    /// Controllers that were restored from a backup can have a `mark` that this machine knows to be old.
    pub fn compare_final_mark(&mut self, mark: VolatileMark) {
        let stored = self.store.as_ref().and_then(|store| store.load_mark(self.disk_uuid));
        if !self.is_trust_refused
            && stored.is_none_or(|stored| stored.disk.boot_count <= mark.disk.boot_count)
        {
            self.compare_mark(mark);
        }
    }

    /// `stored` covers all replies of a process that has ended.
    fn compare_mark(&mut self, stored: VolatileMark) {
        // A later boot may have run on another machine.
        if stored.disk.boot_count == self.recovered.disk.boot_count
            && stored.disk.wal_position <= self.recovered.disk.wal_position
            && stored.witness_position <= self.recovered.witness_position
        {
            (self.has_matching_mark, self.is_disk_current) = (true, true.into());
        }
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
        *self.last_mark.get_mut() = None;
        if let Some(store) = &self.store {
            let mark = VolatileMark { disk: DiskMark::default(), witness_position: 0 };
            store.save_mark(self.disk_uuid, mark);
        }
    }

    pub fn record_mark(&self, mark: VolatileMark) {
        let mut last_mark = self.last_mark.lock();
        *last_mark = Some(mark).filter(|_| self.is_disk_current());
        if let Some((store, mark)) = self.store.as_ref().zip(*last_mark) {
            store.save_mark(self.disk_uuid, mark);
        }
    }

    /// Returns the last mark. Each later [`Self::record_mark`] blocks for good, and with it its replies.
    pub fn seal_mark(&self) -> Option<VolatileMark> {
        *parking_lot::MutexGuard::leak(self.last_mark.lock())
    }
}
