//! Indexes unflushed records ahead of a takeover's first fetches.

use crate::engine::Engine;
use crate::fs::FileSystem;

impl<F: FileSystem> Engine<F> {
    /// Cheap enough to call after each write.
    pub fn needs_index_step(&self) -> bool {
        !self.shared.fenced_slots.lock().is_empty()
    }

    /// Applies the queued writes of the slots that were fenced since the last call, and indexes
    /// their memtables. Otherwise each slot's first fetch would do so. It does no I/O.
    pub fn run_index_step(&self) -> bool {
        let slots = std::mem::take(&mut *self.shared.fenced_slots.lock());
        for &slot in &slots {
            let memtable = self.shared.slots.lock(slot).memtable.create_snapshot();
            memtable.build_indexes();
        }
        !slots.is_empty()
    }
}
