//! When followed tables hold enough of their hot keys for a move or a restart to go ahead.
//!
//! The wait is limited by a number of reads and not by a time, since a slow disk is no reason to end it.

use std::collections::BTreeMap;

use tercet_log::SlotRange;

use super::budget::Purpose;
use super::entry::{Entry, Goal};
use super::{LoadScheduler, LoadStatus};
use crate::Priority;

/// Keys become hot all the time, so nothing waits for this percentage of them.
const MAX_MISSING_PERCENT: usize = 1;
/// Tables that still lack keys after this many reads for each one that they lacked at first will not
/// get warmer: their lists change faster than they load, or the reads fail.
const MAX_READS_PER_KEY: usize = 3;

/// By priority, the further reads that are worth waiting for.
#[derive(Default)]
pub(super) struct WarmUps(BTreeMap<Priority, usize>);

impl WarmUps {
    pub fn add_missing_keys(&mut self, priority: Priority, key_count: usize) {
        *self.0.entry(priority).or_default() += MAX_READS_PER_KEY * key_count;
    }

    pub fn record_reads(&mut self, priority: Priority, read_count: usize) {
        self.0.entry(priority).and_modify(|count| *count = count.saturating_sub(read_count));
    }

    /// Call it when nothing is left to read.
    pub fn finish_warm_up(&mut self, priority: Priority) {
        self.0.remove(&priority);
    }

    /// The missing keys that are worth waiting for, of tables that load with `priority`.
    fn count_awaited_keys(&self, priority: Priority, counts: HotKeyCounts) -> usize {
        let is_converging = self.0.get(&priority).is_some_and(|&count| count > 0);
        let count = if is_converging { counts.missing_count } else { counts.unchecked_count };
        if count * 100 > counts.selected_count * MAX_MISSING_PERCENT { count } else { 0 }
    }
}

#[derive(Clone, Copy, Default)]
struct HotKeyCounts {
    selected_count: usize,
    missing_count: usize,
    /// Those of the missing keys whose table has not been compared with its list.
    unchecked_count: usize,
}

impl HotKeyCounts {
    fn add_entry(&mut self, entry: &Entry) {
        // A handoff whose table was dropped goes ahead without it, and a scan includes the hot keys.
        if entry.goal == Goal::HotKeys && entry.get_follower().is_none()
            || entry.goal == Goal::AllKeys
        {
            return;
        }
        // A slot that has not been listed may have hot keys.
        let missing_count = entry.hot_keys.count_missing_keys();
        let is_unlisted = entry.goal == Goal::Successor && entry.listing.is_none();
        self.selected_count += entry.hot_keys.selection.count_keys();
        self.missing_count += missing_count.max(is_unlisted.into());
        if !entry.hot_keys.is_checked {
            self.unchecked_count += missing_count.max(is_unlisted.into());
        }
    }
}

impl LoadScheduler {
    /// Whether the handoff of `range` need not wait for more hot keys.
    pub fn has_hot_keys_loaded(&self, range: SlotRange) -> bool {
        let mut counts = HotKeyCounts::default();
        self.entries.iter_range(range).for_each(|(_, entry)| counts.add_entry(entry));
        self.hot_keys.warm_ups.count_awaited_keys(Priority::HandoffHotKeys, counts) == 0
    }

    /// Whether reads of `ranges` would find their large keys and hot keys in memory.
    pub fn is_warm(&self, ranges: &[SlotRange]) -> bool {
        let mut counts = HotKeyCounts::default();
        let has_large_keys = ranges.iter().flat_map(|range| range.iter()).all(|slot| {
            self.entries.get(slot).is_some_and(|entry| {
                let is_successor = entry.goal == Goal::Successor;
                is_successor.then(|| counts.add_entry(entry));
                !is_successor || entry.has_large_keys_loaded()
            })
        });
        has_large_keys
            && self.hot_keys.warm_ups.count_awaited_keys(Priority::SuccessorHotKeys, counts) == 0
    }

    pub(super) fn compute_status(&self) -> LoadStatus {
        let mut status = LoadStatus {
            published_hot_key_count: self.hot_keys.published_count,
            ..LoadStatus::default()
        };
        let [mut successors, mut handoffs, mut owned] = [HotKeyCounts::default(); 3];
        for (_, entry) in self.iter_active_entries() {
            if self.hot_keys.roles.find_purpose(entry) != Some(Purpose::Reads) {
                status.excess_hot_key_count += entry.hot_keys.selection.count_omitted_keys() as u64;
            }
            if entry.goal == Goal::Successor {
                successors.add_entry(entry);
                status.cold_large_key_count += entry.count_loading_keys() as u32;
                status.excess_large_key_count += entry.count_excess_keys() as u32;
            } else if entry.goal == Goal::HotKeys {
                handoffs.add_entry(entry);
            }
        }
        self.loading_slots.iter().for_each(|&slot| owned.add_entry(&self.entries[slot]));
        let warm_ups = &self.hot_keys.warm_ups;
        let awaited_count = warm_ups.count_awaited_keys(Priority::SuccessorHotKeys, successors)
            + warm_ups.count_awaited_keys(Priority::HandoffHotKeys, handoffs);
        let missing_count = successors.missing_count + handoffs.missing_count + owned.missing_count;
        LoadStatus {
            followed_hot_key_count: (successors.selected_count + handoffs.selected_count) as u64,
            missing_hot_key_count: missing_count as u64,
            awaited_hot_key_count: awaited_count as u64,
            is_cold: 2 * owned.missing_count
                > owned.selected_count.max(self.hot_keys.published_count as usize),
            ..status
        }
    }
}
