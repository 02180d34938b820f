//! Decides which slots have a hot copy, and divides their updates into batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tercet_log::Slot;
use tercet_log::message::HotKeyList;

use super::{HotCopy, HotKeyLists};
use crate::engine::Engine;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::run::{Run, Section};

/// An update is assumed to rewrite this fraction of a copy, beside the keys that it lacks.
const CHANGED_SHARE_DIVISOR: u64 = 16;
/// Batches run concurrently, so each is smaller than a compaction step.
const BATCHES_PER_STEP: u64 = 2;
/// A copy stays until its slot is smaller by this factor than a new one requires.
const HYSTERESIS_FACTOR: f64 = 1.5;
/// One plan moves keys of at most this fraction of the files' size. Files that were written together
/// become sparse together, and rewriting all of them would hold up the new keys for minutes.
const MOVED_SHARE_DIVISOR: u64 = 16;
/// The block cache has this fraction of the size of the slots with copies. That holds the new keys of two
/// minutes, if a tenth of the data is hot and is replaced in half an hour.
const CACHED_SHARE_DIVISOR: u64 = 128;
const MAX_CACHED_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HotKeyCounts {
    /// The listed keys of the slots that should have a copy.
    pub listed_count: u64,
    /// Those that the copies lack.
    pub missing_count: u64,
}

#[derive(Default)]
pub struct HotCopyPlan {
    pub batches: Vec<HotCopyBatch>,
    pub counts: HotKeyCounts,
    /// The missing keys for which the disk has room.
    pub addable_count: u64,
}

/// Slots whose updates share their files.
pub struct HotCopyBatch {
    /// With whether the slot's copy may gain keys.
    pub(super) lists: Vec<(Arc<HotKeyList>, bool)>,
    /// The files that are mostly dead, whose keys are rewritten.
    pub(super) sparse_ids: Arc<BTreeSet<u64>>,
}

impl HotCopyBatch {
    /// A batch can start minutes after its plan.
    pub fn replace_lists(&mut self, lists: &HotKeyLists) {
        for (list, _) in &mut self.lists {
            *list = lists.get(&list.slot).unwrap_or(list).clone();
        }
    }
}

/// A slot that should have a copy.
struct CopiedSlot<F: FileSystem> {
    sections: Vec<Section<F>>,
    copy: Option<Arc<HotCopy<F>>>,
    missing_count: u64,
}

fn count_missing_keys<F: FileSystem>(
    list: &HotKeyList,
    copy: Option<&HotCopy<F>>,
    sections: &[Section<F>],
) -> u64 {
    // The first section omits deletes, so it outdates all entries that precede its end.
    let is_missing = |&&prefix: &&u32| {
        let entry = copy.and_then(|copy| copy.find_entry(prefix));
        entry.is_none_or(|entry| entry.lsn < sections[0].last_lsn)
    };
    list.hash_prefixes.iter().filter(is_missing).count() as u64
}

impl<F: FileSystem> Engine<F> {
    /// Returns `None` if a copy of `list` would save no time, or cannot be made.
    fn inspect_slot(&self, list: &HotKeyList) -> Option<CopiedSlot<F>> {
        let data = self.shared.slots.lock_sections(list.slot);
        let sizes = data.sections().iter().map(|next| next.contents().uncompressed_bytes);
        let factor = if data.hot_copy.is_some() { HYSTERESIS_FACTOR } else { 1.0 };
        let is_useful =
            self.shared.config.copies_all_hot_keys || list.is_worth_copying(sizes.sum(), factor);
        if !is_useful || data.sections().is_empty() || data.is_corrupt || data.has_invalid_effects {
            return None;
        }
        let (sections, copy) = (data.sections().to_vec(), data.hot_copy.clone());
        drop(data);
        let missing_count = count_missing_keys(list, copy.as_deref(), &sections);
        Some(CopiedSlot { sections, copy, missing_count })
    }

    /// Unlike a plan, it may run beside updates.
    pub fn count_hot_keys(&self, lists: &HotKeyLists) -> HotKeyCounts {
        let mut counts = HotKeyCounts::default();
        for list in lists.values() {
            if let Some(slot) = self.inspect_slot(list) {
                counts.listed_count += list.hash_prefixes.len() as u64;
                counts.missing_count += slot.missing_count;
            }
        }
        counts
    }

    /// Plans the updates that make the copies match `lists`, and discards those that no longer save
    /// time. No batch of an earlier plan may be running.
    pub fn plan_hot_copies(&self, lists: &HotKeyLists) -> Result<HotCopyPlan> {
        let shared = &self.shared;
        let budget_bytes = self.measure_hot_copy_budget()?;
        let mut slots = BTreeSet::from_iter(self.get_copied_lists().into_keys());
        slots.extend(lists.keys());
        let sparse_ids = Arc::new(self.find_sparse_files(&slots));
        let (mut plan, mut batch_bytes) = (HotCopyPlan::default(), u64::MAX);
        let mut free_bytes = budget_bytes.saturating_sub(shared.counters.hot_copy_bytes.get());
        let mut slot_bytes = 0;
        for slot in slots {
            let list = lists.get(&slot).filter(|_| budget_bytes > 0);
            let Some((list, CopiedSlot { sections, copy, missing_count })) =
                list.and_then(|list| Some((list, self.inspect_slot(list)?)))
            else {
                self.discard_hot_copy(slot);
                continue;
            };
            slot_bytes += sections.iter().map(|next| next.contents().data_length).sum::<u64>();
            let listed_count = list.hash_prefixes.len() as u64;
            plan.counts.listed_count += listed_count;
            plan.counts.missing_count += missing_count;
            let missing_bytes =
                (list.memory_bytes / listed_count.max(1)).saturating_mul(missing_count);
            let can_grow = missing_bytes <= free_bytes;
            if can_grow {
                free_bytes -= missing_bytes;
                plan.addable_count += missing_count;
            }
            let is_current = copy.is_none_or(|copy| {
                let mut stored = copy.parts.iter().chain([&copy.stored_index]);
                copy.list.hash_prefixes == list.hash_prefixes
                    && copy.stored_index.last_lsn == sections[sections.len() - 1].last_lsn
                    && stored.all(|section| !sparse_ids.contains(&section.run.id))
            });
            if is_current && (missing_count == 0 || !can_grow) {
                continue;
            }
            if batch_bytes >= shared.config.compaction_step_bytes / BATCHES_PER_STEP {
                plan.batches
                    .push(HotCopyBatch { lists: Vec::new(), sparse_ids: sparse_ids.clone() });
                batch_bytes = 0;
            }
            plan.batches
                .last_mut()
                .expect("a batch was added")
                .lists
                .push((list.clone(), can_grow));
            batch_bytes = batch_bytes
                .saturating_add(missing_bytes)
                .saturating_add(list.memory_bytes / CHANGED_SHARE_DIVISOR);
        }
        shared.block_cache.set_max_bytes(MAX_CACHED_BYTES.min(slot_bytes / CACHED_SHARE_DIVISOR));
        Ok(plan)
    }

    fn find_sparse_files(&self, slots: &BTreeSet<Slot>) -> BTreeSet<u64> {
        let mut live_bytes = BTreeMap::<u64, u64>::new();
        for &slot in slots {
            let Some(copy) = self.shared.slots.lock_sections(slot).hot_copy.clone() else {
                continue;
            };
            let index = (&copy.stored_index, copy.stored_index.contents().uncompressed_bytes);
            for (section, byte_count) in
                copy.parts.iter().zip(copy.count_live_bytes()).chain([index])
            {
                *live_bytes.entry(section.run.id).or_default() += byte_count;
            }
        }
        let measure_file = |run: &Arc<Run<F>>| {
            let sizes = run.directory.iter().map(|(_, contents)| contents.uncompressed_bytes);
            (run.id, live_bytes.get(&run.id).copied().unwrap_or(0), sizes.sum::<u64>())
        };
        let mut files = Vec::from_iter(self.shared.hot_files.runs.lock().iter().map(measure_file));
        let max_moved_bytes = files.iter().map(|file| file.2).sum::<u64>() / MOVED_SHARE_DIVISOR;
        files.retain(|&(_, live_bytes, total_bytes)| 2 * live_bytes < total_bytes);
        files.sort_by_key(|&(_, live_bytes, total_bytes)| 1000 * live_bytes / total_bytes);
        let (mut sparse_ids, mut moved_bytes) = (BTreeSet::new(), 0);
        for (id, live_bytes, _) in files {
            if moved_bytes <= max_moved_bytes {
                sparse_ids.insert(id);
                moved_bytes += live_bytes;
            }
        }
        sparse_ids
    }
}
