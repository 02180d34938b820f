//! Background work, as step functions.
//!
//! Each step does a bounded amount of blocking I/O and returns whether there was work. Steps of
//! different kinds may run concurrently, and should have separate threads so that a long compaction
//! delays neither flushes nor WAL segments. `pace` is called with the size of each transfer, and may
//! sleep to limit the rate. A step that failed can be retried unless the error is fatal.

mod backlog;
mod compaction;
mod flush;
mod flush_input;
mod folding;
mod garbage;
mod planner;
mod scrub;
mod workspace;

use std::sync::atomic::Ordering;

pub(crate) use backlog::Backlog;
pub use planner::Planner;

use crate::engine::Engine;
use crate::error::Result;
use crate::fs::FileSystem;

impl<F: FileSystem> Engine<F> {
    /// Cheap enough to call after each write.
    pub fn needs_wal_step(&self) -> bool {
        self.shared.wal.needs_step(self.get_max_wal_bytes())
    }

    /// Prepares, recycles or removes one WAL segment or record file.
    pub fn run_wal_step(&self) -> Result<bool> {
        let (shared, max_bytes) = (&self.shared, self.get_max_wal_bytes());
        Ok(shared.wal.run_step(shared.get_retained_wal_bytes(), max_bytes)?
            || shared.remove_expired_record_file(max_bytes))
    }

    /// A flush releases many segments at once. They are kept, since the next cycle needs as many,
    /// unless the disk is full.
    fn get_max_wal_bytes(&self) -> u64 {
        let spare_bytes = match self.shared.is_disk_full.load(Ordering::Relaxed) {
            true => self.shared.wal.segment_bytes,
            false => self.shared.get_scaled_config().max_unflushed_wal_bytes,
        };
        self.shared.get_retained_wal_bytes().saturating_add(spare_bytes)
    }
}
