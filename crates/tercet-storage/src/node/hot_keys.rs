//! The lists of hot keys that owners publish, and when the engine's hot copies follow them.

use std::sync::Arc;
use std::time::Duration;

use tercet_engine::fs::FileSystem;
use tercet_engine::{HotCopyBatch, HotKeyCounts, HotKeyLists, Result};
use tercet_log::message::{HotKeyList, ReadItem, ReadSelection, ReadTarget};
use tercet_log::{Slot, Time};

use super::StorageNode;
use super::response_writer::ResponseWriter;

/// A read of a copy also needs the sections that were flushed since its update, and each update
/// rewrites the keys that those have changed.
const UPDATE_INTERVAL: Duration = Duration::from_secs(120);
/// The copies are updated sooner once they lack this fraction of the keys, each of which costs a read.
const MAX_MISSING_SHARE_DIVISOR: u64 = 20;

pub(super) struct HotKeyState {
    lists: HotKeyLists,
    update_time: Time,
    key_counts: HotKeyCounts,
}

impl HotKeyState {
    pub fn new(lists: HotKeyLists, now: Time) -> Self {
        Self { lists, update_time: now + UPDATE_INTERVAL, key_counts: HotKeyCounts::default() }
    }
}

impl<F: FileSystem> StorageNode<F> {
    /// Keeps the list of each slot's latest owner, and forgets those of slots that have moved away.
    pub(super) fn store_hot_keys(&self, new_lists: &[HotKeyList], size_classes: &[Vec<u8>]) {
        let lists = &mut self.hot_keys.lock().lists;
        let old_count = lists.len();
        for (index, list) in new_lists.iter().enumerate() {
            if list.hash_prefixes.is_sorted_by(|left, right| left < right)
                && lists.get(&list.slot).is_none_or(|old_list| old_list.epoch <= list.epoch)
            {
                let size_classes = size_classes.get(index).cloned().unwrap_or_default();
                lists.insert(list.slot, Arc::new(HotKeyList { size_classes, ..list.clone() }));
            }
        }
        if lists.len() > old_count {
            let replica = self.lock_replica();
            lists.retain(|&slot, _| replica.get_log(slot).is_some());
        }
    }

    pub(super) fn send_hot_keys(
        &self,
        slots: &[Slot],
        includes_sizes: bool,
        writer: &mut ResponseWriter<'_>,
    ) {
        let make_item = |list: Arc<HotKeyList>| {
            let mut list = Arc::unwrap_or_clone(list);
            let size_classes = std::mem::take(&mut list.size_classes);
            if includes_sizes {
                ReadItem::SizedHotKeys(list, size_classes)
            } else {
                ReadItem::HotKeys(list)
            }
        };
        for slot in slots {
            let list = self.hot_keys.lock().lists.get(slot).cloned();
            if list.is_some_and(|list| writer.add_item(make_item(list)).is_break()) {
                return;
            }
        }
    }

    /// Each of these would cost a disk read, and delay the many keys behind it.
    pub(super) fn remove_uncopied_targets(
        &self,
        targets: &mut Vec<(ReadTarget, ReadSelection)>,
    ) -> ReadItem {
        let (mut indexes, mut skipped_indexes) = (0.., Vec::new());
        targets.retain(|(target, selection)| {
            let is_skipped = self.engine.is_uncopied(target.slot, selection.range);
            skipped_indexes.extend(indexes.next().filter(|_| is_skipped));
            !is_skipped
        });
        ReadItem::SkippedTargets(skipped_indexes)
    }

    /// Returns the updates of hot copies that are due. The driver runs all of them before the next call.
    pub fn plan_hot_copies(&self, now: Time) -> Result<Vec<HotCopyBatch>> {
        let lists = self.hot_keys.lock().lists.clone();
        let plan = self.engine.plan_hot_copies(&lists)?;
        let mut state = self.hot_keys.lock();
        state.key_counts = plan.counts;
        if now < state.update_time
            && plan.addable_count <= plan.counts.listed_count / MAX_MISSING_SHARE_DIVISOR
        {
            return Ok(Vec::new());
        }
        state.update_time = now + UPDATE_INTERVAL;
        Ok(plan.batches)
    }

    /// Call it just before `batch` runs.
    pub fn refresh_hot_copy_batch(&self, batch: &mut HotCopyBatch) {
        batch.replace_lists(&self.hot_keys.lock().lists);
    }

    /// Keeps the counts current while the batches of a plan run.
    pub fn recount_hot_keys(&self) {
        let lists = self.hot_keys.lock().lists.clone();
        let counts = self.engine.count_hot_keys(&lists);
        self.hot_keys.lock().key_counts = counts;
    }

    pub fn get_hot_key_counts(&self) -> HotKeyCounts {
        self.hot_keys.lock().key_counts
    }
}
