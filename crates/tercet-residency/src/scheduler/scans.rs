//! How the scans of claimed slots share the disks with the reads of hot keys (`journal/warm-returns.md`).

use tercet_log::message::HotKeyList;

use super::{LoadScheduler, MemoryStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ScanPolicy {
    /// Scanning supplies the missing hot keys sooner than reading only them.
    BeforeHotKeys,
    AfterHotKeys,
    /// Without room for its values, a scan reads a whole slot only to learn which keys exist and when they
    /// expire. That can wait while this node, or the next owner of its slots, needs the disks for hot keys.
    Paused,
}

impl LoadScheduler {
    pub(super) fn select_scan_policy(&self, memory: MemoryStatus) -> ScanPolicy {
        let (mut scanned_bytes, mut hot_key_cost) = (0, 0);
        for entry in self.loading_slots.iter().map(|&slot| &self.entries[slot]) {
            if let Some(listing) = &entry.listing {
                scanned_bytes += listing.estimated_bytes;
                let list = &entry.hot_keys.selection.list;
                let cost = entry.hot_keys.count_missing_keys() as u64 * HotKeyList::BYTES_PER_READ;
                // Reading only the hot keys of a slot without a copy saves too little to delay its scan.
                hot_key_cost += match list.is_worth_copying(listing.estimated_bytes, 1.0) {
                    true => cost.min(list.estimate_copy_cost()),
                    false => cost.max(listing.estimated_bytes),
                };
            }
        }
        let is_warming = self.has_preloading_target
            || self.status.awaited_hot_key_count > 0
            || self.status.is_cold;
        if scanned_bytes < hot_key_cost && memory.has_room_for(scanned_bytes) {
            ScanPolicy::BeforeHotKeys
        } else if self.hot_keys.is_enabled && is_warming && !memory.has_room_for(0) {
            ScanPolicy::Paused
        } else {
            ScanPolicy::AfterHotKeys
        }
    }
}
