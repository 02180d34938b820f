//! *Hot copies*: each slot's hot keys, stored once more and contiguously, so that a compute node can
//! load them at the disk's bandwidth (`journal/hot-copies.md`).
//!
//! A copy is a cache. Each key has the LSN of its value, and a read adds the newer sections and records,
//! so a copy that is old, partial or lost costs only time. No manifest names its files.

mod copy;
mod planner;
mod stored;
mod update;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use copy::{HotCopy, HotKey};
use parking_lot::Mutex;
pub use planner::{HotCopyBatch, HotCopyPlan, HotKeyCounts};
#[cfg(test)]
pub(crate) use stored::StoredCopy;
use tercet_data::get_hash_prefix;
use tercet_log::message::HotKeyList;
use tercet_log::{HashRange, Slot};

use crate::engine::{Engine, Shared};
use crate::error::Result;
use crate::fs::FileSystem;
use crate::run::{Run, Section};
use crate::statistics::SharedU64;

/// A run's ID identifies its read buffers. An earlier release allocates IDs
/// without knowing those of the copies, so they have their own range.
const FIRST_FILE_ID: u64 = 1 << 39;

pub type HotKeyLists = BTreeMap<Slot, Arc<HotKeyList>>;

pub(crate) struct HotFiles<F: FileSystem> {
    /// A file is in use while it has another reference. Locked before `slots`.
    runs: Mutex<Vec<Arc<Run<F>>>>,
    next_id: SharedU64,
}

impl<F: FileSystem> Default for HotFiles<F> {
    fn default() -> Self {
        Self { runs: Mutex::default(), next_id: SharedU64::new(FIRST_FILE_ID) }
    }
}

impl<F: FileSystem> Shared<F> {
    fn add_hot_file(&self, run: Arc<Run<F>>) {
        let mut runs = self.hot_files.runs.lock();
        self.counters.hot_copy_bytes.add(run.file_length);
        runs.push(run);
    }

    fn remove_unused_hot_files(&self) {
        let is_unused = |run: &mut Arc<Run<F>>| Arc::strong_count(run) == 1;
        let unused_runs = Vec::from_iter(self.hot_files.runs.lock().extract_if(.., is_unused));
        for run in unused_runs {
            self.remove_obsolete_file(&run.name);
            self.counters.hot_copy_bytes.subtract(run.file_length);
        }
    }

    /// Call it before `sections`, which start with the slot's first, are replaced by one that omits their deletes.
    pub(crate) fn advance_hot_copy(&self, sections: &[Section<F>]) {
        let slot = sections[0].slot;
        let Some(old_copy) = self.slots.lock_sections(slot).hot_copy.clone() else { return };
        let new_copy = Arc::new(old_copy.advance_entries(sections));
        let mut data = self.slots.lock_sections(slot);
        if data.state.generation == sections[0].generation
            && data.hot_copy.as_ref().is_some_and(|copy| Arc::ptr_eq(copy, &old_copy))
        {
            data.hot_copy = Some(new_copy);
        }
    }
}

impl<F: FileSystem> Engine<F> {
    /// The lists for which the copies were made.
    pub fn get_copied_lists(&self) -> HotKeyLists {
        let mut lists = HotKeyLists::new();
        self.shared.slots.for_each(|slot, data| {
            lists.extend(data.hot_copy.as_ref().map(|copy| (slot, copy.list.clone())));
        });
        lists
    }

    /// The space that the copies may take, which [`Self::measure_free_space`] counts as free.
    fn measure_hot_copy_budget(&self) -> Result<u64> {
        let surplus_bytes = self.measure_free_space()?.surplus_bytes;
        Ok(surplus_bytes.saturating_sub(self.shared.config.reserved_bytes) / 2)
    }

    /// Whether no copy can supply a key of the hash prefix `range`.
    pub fn is_uncopied(&self, slot: Slot, range: HashRange) -> bool {
        let (data, prefix) = (self.shared.slots.lock_sections(slot), get_hash_prefix(range.first));
        data.hot_copy.as_ref().is_none_or(|copy| copy.select_key(data.sections(), prefix).is_none())
    }

    pub fn discard_hot_copy(&self, slot: Slot) {
        let _copy = self.shared.slots.lock_sections(slot).hot_copy.take();
    }

    /// Removes the unused files, and all copies if other data may soon need their space.
    pub fn release_hot_copy_space(&self) -> Result<()> {
        let budget_bytes = self.measure_hot_copy_budget()?;
        if self.shared.counters.hot_copy_bytes.get() > budget_bytes.saturating_add(budget_bytes / 2)
        {
            self.get_copied_lists().into_keys().for_each(|slot| self.discard_hot_copy(slot));
        }
        self.shared.remove_unused_hot_files();
        Ok(())
    }
}
