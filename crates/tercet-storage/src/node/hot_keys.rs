//! The lists of hot keys that owners publish. They are hints, so they are kept only in memory.

use std::collections::BTreeMap;

use tercet_engine::fs::FileSystem;
use tercet_log::Slot;
use tercet_log::message::{HotKeyList, ReadItem};

use super::StorageNode;
use super::response_writer::ResponseWriter;

pub(super) type HotKeyLists = BTreeMap<Slot, HotKeyList>;

impl<F: FileSystem> StorageNode<F> {
    /// Keeps the list of each slot's latest owner, and forgets those of slots that have moved away.
    pub(super) fn store_hot_keys(&self, new_lists: &[HotKeyList], size_classes: &[Vec<u8>]) {
        let mut lists = self.hot_key_lists.lock();
        let old_count = lists.len();
        for (index, list) in new_lists.iter().enumerate() {
            if lists.get(&list.slot).is_none_or(|old_list| old_list.epoch <= list.epoch) {
                let size_classes = size_classes.get(index).cloned().unwrap_or_default();
                lists.insert(list.slot, HotKeyList { size_classes, ..list.clone() });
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
        let make_item = |mut list: HotKeyList| {
            let size_classes = std::mem::take(&mut list.size_classes);
            if includes_sizes {
                ReadItem::SizedHotKeys(list, size_classes)
            } else {
                ReadItem::HotKeys(list)
            }
        };
        for slot in slots {
            let list = self.hot_key_lists.lock().get(slot).cloned();
            if list.is_some_and(|list| writer.add_item(make_item(list)).is_break()) {
                return;
            }
        }
    }
}
