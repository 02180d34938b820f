//! How the scans of claimed slots share the disks with the reads of hot keys (`journal/warm-returns.md`).

use super::{LoadScheduler, MemoryStatus};

/// A cloud volume reads about this many bytes in the time that it allows for one operation.
const BYTES_PER_READ: u64 = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ScanPolicy {
    /// Scanning supplies the missing hot keys sooner than reading each of them.
    BeforeHotKeys,
    AfterHotKeys,
    /// Without room for its values, a scan reads a whole slot only to learn which keys exist and when they
    /// expire. That can wait while this node, or the next owner of its slots, needs the disks for hot keys.
    Paused,
}

impl LoadScheduler {
    pub(super) fn select_scan_policy(&self, memory: MemoryStatus) -> ScanPolicy {
        let (mut scanned_bytes, mut missing_count) = (0, 0);
        for entry in self.loading_slots.iter().map(|&slot| &self.entries[slot]) {
            if let Some(listing) = &entry.listing {
                scanned_bytes += listing.estimated_bytes;
                missing_count += entry.hot_keys.count_missing_keys() as u64;
            }
        }
        let is_warming = self.has_preloading_target
            || self.status.awaited_hot_key_count > 0
            || self.status.is_cold;
        if scanned_bytes < missing_count * BYTES_PER_READ && memory.has_room_for(scanned_bytes) {
            ScanPolicy::BeforeHotKeys
        } else if self.hot_keys.is_enabled && is_warming && !memory.has_room_for(0) {
            ScanPolicy::Paused
        } else {
            ScanPolicy::AfterHotKeys
        }
    }
}
