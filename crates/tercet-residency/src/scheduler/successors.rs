//! Which followed tables fit in memory.

use std::cmp::Reverse;

use bytes::Bytes;
use tercet_data::SlotTable;
use tercet_log::{Slot, SlotRange, Time};

use super::entry::{Entry, Goal, KeyState};
use super::{LoadScheduler, MemoryStatus};
use crate::load::{Load, Work};

/// A slot that is followed counts as this much busier, so that two slots do not take turns.
const INCUMBENT_FACTOR: f32 = 2.0;
/// Covers the table around a key whose size in memory is known.
const SIZE_MARGIN: f64 = 1.02;

/// Returns the listed keys that fit in `budget_bytes`, and subtracts their size.
fn select_keys(entry: &Entry, budget_bytes: &mut u64) -> Vec<(Bytes, u64)> {
    let listed_keys = entry.listing.iter().flat_map(|listing| &listing.large_keys);
    let mut keys = Vec::from_iter(listed_keys.map(|(key, &bytes)| (key.clone(), bytes)));
    keys.sort_by_key(|(key, bytes)| (!entry.keys.contains_key(key), *bytes));
    let old_budget_bytes = *budget_bytes;
    keys.retain(|(key, bytes)| {
        let ratio = entry.size_ratios.get(key).map_or(1.0, |ratio| ratio * SIZE_MARGIN).max(1.0);
        budget_bytes
            .checked_sub((*bytes as f64 * ratio) as u64)
            .map(|b| *budget_bytes = b)
            .is_some()
    });
    if entry.needs_trimming || keys.len() < entry.keys.len() {
        return keys;
    }
    // The table also holds the records that wait for a load, and estimates can be low.
    let memory_bytes =
        entry.get_memory_bytes().saturating_sub(entry.hot_keys.selection.memory_bytes);
    match old_budget_bytes.checked_sub(memory_bytes) {
        Some(remaining_bytes) => *budget_bytes = remaining_bytes.min(*budget_bytes),
        None => (*budget_bytes, keys) = (old_budget_bytes, Vec::new()),
    }
    keys
}

impl LoadScheduler {
    /// Follows the large keys of the busiest slots, as far as their budget allows, and then hot keys.
    pub(super) fn plan_successors(&mut self, now: Time, memory: MemoryStatus) {
        let mut candidates = Vec::new();
        for (slot, entry) in self.iter_active_entries().filter(|(_, e)| e.goal == Goal::Successor) {
            let Some(listing) = &entry.listing else { continue };
            let is_followed = entry.get_follower().is_some();
            if is_followed != (self.serves_reads || entry.hot_keys.selection.count_keys() > 0)
                || entry.needs_trimming
                || !(listing.large_keys.is_empty() && entry.keys.is_empty())
            {
                let factor = if is_followed { INCUMBENT_FACTOR } else { 1.0 };
                let rank = Reverse(((entry.write_rate * factor) as u64, is_followed));
                candidates.push((self.hot_keys.roles.find_purpose(entry), rank, slot));
            }
        }
        candidates.sort_unstable();
        let mut budget_bytes = memory.get_large_key_budget();
        let select = |(_, _, slot)| (slot, select_keys(&self.entries[slot], &mut budget_bytes));
        let large_keys = Vec::from_iter(candidates.into_iter().map(select));
        // A table is trimmed to its selection, so that must be current.
        self.fit_hot_keys(memory, memory.get_large_key_budget() - budget_bytes);
        large_keys.into_iter().for_each(|(slot, keys)| self.follow_keys(now, slot, keys));
    }

    fn follow_keys(&mut self, now: Time, slot: Slot, keys: Vec<(Bytes, u64)>) {
        let entry = &self.entries[slot];
        let is_needed =
            self.serves_reads || !keys.is_empty() || entry.hot_keys.selection.count_keys() > 0;
        if is_needed != entry.get_follower().is_some() {
            self.replace_follower(slot, is_needed);
        }
        let entry = self.entries.get_mut(slot).expect("the slot is a candidate");
        let is_unused = |key: &Bytes, state: &mut KeyState| {
            matches!(state, KeyState::Loaded) && !keys.iter().any(|selected| selected.0 == key)
        };
        let unused_count = entry.keys.extract_if(.., is_unused).count();
        if entry.needs_trimming || unused_count > 0 {
            self.trim_table(now, slot, keys.iter().map(|(key, _)| key.clone()).collect());
        }
        for (key, estimated_bytes) in keys {
            self.start_key(now, slot, key, estimated_bytes);
        }
    }

    /// Owned slots come first. A table that does not fit is reduced to its large keys and hot keys.
    pub(super) fn shrink_retained_tables(&mut self, now: Time, memory: MemoryStatus) {
        self.limit_full_preloads(now, memory);
        let mut excess_bytes = memory.get_retained_excess();
        let mut slots = Vec::new();
        for (slot, entry) in self.iter_active_entries().rev() {
            if excess_bytes == 0 {
                break;
            }
            let is_whole = entry.needs_trimming
                && matches!(entry.goal, Goal::Retained | Goal::Successor | Goal::HotKeys);
            if is_whole || entry.trim_count > 0 {
                excess_bytes = excess_bytes.saturating_sub(entry.get_memory_bytes());
                slots.extend(is_whole.then_some(slot));
            }
        }
        for slot in slots {
            let entry = &self.entries[slot];
            match entry.goal {
                Goal::Retained => self.set_goal(slot, entry.replicas, Goal::Successor),
                Goal::HotKeys if entry.listing.is_some() => self.trim_handoff_table(now, slot),
                _ => {}
            }
        }
        let excess_bytes = if memory.is_eviction_futile { u64::MAX } else { excess_bytes };
        let excess_bytes = memory.get_followed_excess().min(excess_bytes);
        self.drop_followed_tables(excess_bytes, memory.is_eviction_futile);
        self.plan_successors(now, memory);
    }

    fn trim_handoff_table(&mut self, now: Time, slot: Slot) {
        let large_keys = self.entries[slot].keys.keys().cloned().collect();
        self.trim_table(now, slot, large_keys);
    }

    /// Reduces a followed table to `large_keys` and its hot keys.
    fn trim_table(&mut self, now: Time, slot: Slot, large_keys: Vec<Bytes>) {
        let entry = self.entries.get_mut(slot).expect("the table has an entry");
        entry.needs_trimming = false;
        let work = Work::Trim(large_keys, entry.hot_keys.selection.clone());
        let load = Load::new(work, vec![entry.destination.clone()], entry.goal.get_key_priority());
        self.push_load(now, load);
    }

    /// Whether the slot's preload of all keys becomes one of hot keys if memory is short.
    pub fn can_lower_goal(&self, slot: Slot) -> bool {
        self.has_hot_key_lists() && self.get_goal(slot) == Some(Goal::AllKeys)
    }

    /// Reduces the preloads of all keys to the hot keys, if they do not fit together.
    fn limit_full_preloads(&mut self, now: Time, memory: MemoryStatus) {
        let entries = || self.iter_active_entries().filter(|&(slot, _)| self.can_lower_goal(slot));
        let estimate_missing_bytes = |(_, entry): (Slot, &Entry)| {
            let listing = entry.listing.as_ref().filter(|_| !entry.is_loaded())?;
            Some(listing.estimated_bytes.saturating_sub(entry.get_memory_bytes()))
        };
        let missing_bytes: u64 = entries().filter_map(estimate_missing_bytes).sum();
        if !memory.is_nearly_full() && memory.used_bytes + missing_bytes <= memory.limit_bytes {
            return;
        }
        for slot in Vec::from_iter(entries().map(|(slot, _)| slot)) {
            let entry = &self.entries[slot];
            let is_scanned = entry.listing.is_some() && entry.get_follower().is_some();
            let large_keys = entry.keys.keys().cloned().collect();
            self.set_goal(slot, entry.replicas, Goal::HotKeys);
            if is_scanned {
                self.trim_table(now, slot, large_keys);
            }
        }
    }

    /// Drops at least `excess_bytes` of the tables of handoffs, the largest first. Those grow with
    /// the source's writes for as long as their moves take. If writes are about to be refused, those of
    /// successors follow, since their keys can grow without any change of the selection.
    fn drop_followed_tables(&mut self, mut excess_bytes: u64, is_eviction_futile: bool) {
        if excess_bytes == 0 {
            return;
        }
        let empty_bytes = SlotTable::new_unloaded(self.hasher).memory_bytes() as u64;
        let get_rank = |(slot, entry): (Slot, &Entry)| {
            let bytes = entry.get_follower()?.get_memory_bytes();
            let is_grown =
                is_eviction_futile && entry.goal == Goal::Successor && bytes > empty_bytes;
            (entry.goal.is_handoff() || is_grown).then_some((entry.goal.is_handoff(), bytes, slot))
        };
        let mut tables = match is_eviction_futile {
            true => Vec::from_iter(self.entries.iter_range(SlotRange::ALL).filter_map(get_rank)),
            false => Vec::from_iter(self.iter_active_entries().filter_map(get_rank)),
        };
        tables.sort_unstable();
        while let Some((_, bytes, slot)) = tables.pop().filter(|_| excess_bytes > 0) {
            excess_bytes = excess_bytes.saturating_sub(bytes);
            self.replace_follower(slot, false);
        }
    }
}
