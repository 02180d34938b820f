//! Finds the keys whose stored history has outgrown their live size.
//!
//! Checkpoints bound the garbage of the whole node, so one key could have a history of any length.
//! A *fold* replaces a key's history by its value, which bounds the cost of reading it
//! (`journal/storage-replay-cost.md`).

use std::collections::{BTreeMap, BTreeSet};

use tercet_data::effect::ElementCounts;
use tercet_log::{Lsn, Slot};

use crate::config::EngineConfig;
use crate::fs::FileSystem;
use crate::run::Section;

/// A key is folded once its effects exceed this multiple of its estimated size, plus the blocks.
const MAX_HISTORY_FACTOR: u64 = 3;
const MAX_HISTORY_BLOCK_COUNT: u64 = 512;

/// A key's large parts since its last replacement.
#[derive(Default)]
struct KeyHistory {
    total_bytes: u64,
    /// The size of the part with the replacement, or 0.
    base_bytes: u64,
    counts: ElementCounts,
}

impl KeyHistory {
    fn measure<F: FileSystem>(sections: &[Section<F>], key_hash: u64) -> Self {
        let mut history = Self::default();
        for key in
            sections.iter().rev().flat_map(|section| section.contents().find_large_keys(key_hash))
        {
            history.total_bytes += key.byte_count;
            history.counts.add_counts(key.element_counts);
            if key.has_replacement {
                history.base_bytes = key.byte_count;
                break;
            }
        }
        history
    }

    /// The live size, if all elements have the same size.
    fn estimate_retained_bytes(&self) -> u64 {
        let ElementCounts { added_count, removed_count } = self.counts;
        let removed_share = removed_count as f64 / added_count.max(1) as f64;
        (self.total_bytes as f64 * (1.0 - removed_share)) as u64
    }
}

#[derive(Clone, Copy)]
struct PreviousFold {
    lsn: Lsn,
    /// The size of the history, if only removals caused the fold.
    shrunk_bytes: Option<u64>,
}

#[derive(Default)]
pub struct FoldPlanner {
    previous_folds: BTreeMap<(Slot, u64), PreviousFold>,
}

impl FoldPlanner {
    /// Returns the hashes of the slot's keys to fold now, ascending, and their total size.
    pub fn select_keys<F: FileSystem>(
        &mut self,
        sections: &[Section<F>],
        config: &EngineConfig,
    ) -> (Vec<u64>, u64) {
        let (slot, lsn) = (sections[0].slot, sections[sections.len() - 1].last_lsn);
        let updated_hashes: BTreeSet<u64> = (sections[1..].iter())
            .flat_map(|section| &section.contents().large_keys)
            .filter_map(|key| (!key.has_replacement).then_some(key.hash))
            .collect();
        let (mut key_hashes, mut total_bytes) = (Vec::new(), 0);
        for key_hash in updated_hashes {
            let history = KeyHistory::measure(sections, key_hash);
            let is_long = |live_bytes: u64| {
                history.total_bytes
                    > MAX_HISTORY_FACTOR * live_bytes
                        + MAX_HISTORY_BLOCK_COUNT * config.block_bytes as u64
            };
            let previous = self.previous_folds.get(&(slot, key_hash));
            // Small elements that come and go beside large ones would cause a fold at each flush.
            let has_uneven_elements = (previous.and_then(|fold| fold.shrunk_bytes))
                .is_some_and(|shrunk_bytes| history.base_bytes > shrunk_bytes / 2);
            let has_grown = is_long(history.base_bytes);
            let has_shrunk = is_long(history.estimate_retained_bytes()) && !has_uneven_elements;
            if (has_grown || has_shrunk)
                && history.total_bytes > history.base_bytes
                && previous.is_none_or(|fold| fold.lsn != lsn)
            {
                let shrunk_bytes = (!has_grown).then_some(history.total_bytes);
                self.previous_folds.insert((slot, key_hash), PreviousFold { lsn, shrunk_bytes });
                key_hashes.push(key_hash);
                total_bytes += history.total_bytes;
            }
        }
        (key_hashes, total_bytes)
    }

    /// Forgets the keys that are no longer large. `slots` is in slot order.
    pub fn prune_keys<F: FileSystem>(&mut self, slots: &[Vec<Section<F>>]) {
        self.previous_folds.retain(|&(slot, key_hash), _| {
            (slots.binary_search_by_key(&slot, |sections| sections[0].slot))
                .is_ok_and(|index| KeyHistory::measure(&slots[index], key_hash).total_bytes > 0)
        });
    }
}
