//! Divides the memory that the node's own keys leave among the hot keys of followed tables.

use std::sync::atomic::Ordering::Relaxed;

use tercet_log::{Slot, SlotRange, Time};

use super::entry::{Entry, Goal};
use super::{LoadScheduler, MemoryStatus};
use crate::load::ActiveBytes;
use crate::selection::{Cutoff, SizeHistogram};

/// Why a table is followed, in the order in which tables get memory and disk reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// The node is going to own the slot.
    Handoff,
    /// The node is the slot's successor while all nodes work.
    Takeover,
    /// The node is the slot's successor only until another node has returned.
    Substitution,
    /// The node is the slot's read replica, and another is its successor.
    Reads,
}

impl Purpose {
    pub const ALL: [Self; 4] = [Self::Handoff, Self::Takeover, Self::Substitution, Self::Reads];
}

/// What the node is for which slots. Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roles {
    /// It is their preferred node.
    pub preferred_ranges: Vec<SlotRange>,
    /// It is their successor while all nodes work.
    pub regular_ranges: Vec<SlotRange>,
    /// It is their successor now.
    pub successor_ranges: Vec<SlotRange>,
}

impl Roles {
    /// `None` if the table holds its whole list in any case.
    pub(super) fn find_purpose(&self, entry: &Entry) -> Option<Purpose> {
        let has_slot = |ranges| contains_slot(ranges, entry.destination.slot);
        match entry.goal {
            Goal::HotKeys => Some(Purpose::Handoff),
            Goal::Successor if has_slot(&self.preferred_ranges) => Some(Purpose::Handoff),
            Goal::Successor if has_slot(&self.regular_ranges) => Some(Purpose::Takeover),
            Goal::Successor if has_slot(&self.successor_ranges) => Some(Purpose::Substitution),
            Goal::Successor => Some(Purpose::Reads),
            _ => None,
        }
    }

    /// Whether `goal` is that of a handoff to the slot's preferred node.
    pub(super) fn is_return(&self, slot: Slot, goal: Goal) -> bool {
        goal.is_handoff() && contains_slot(&self.preferred_ranges, slot)
    }

    /// Whether the node owns `slot` or is its successor while all nodes work.
    pub fn is_regular_slot(&self, slot: Slot) -> bool {
        contains_slot(&self.preferred_ranges, slot) || contains_slot(&self.regular_ranges, slot)
    }
}

fn contains_slot(ranges: &[SlotRange], slot: Slot) -> bool {
    let range = ranges.get(ranges.partition_point(|range| range.last < slot));
    range.is_some_and(|range| range.contains(slot))
}

/// Returns the budget of each [`Purpose`]. Small keys save many more disk reads for their size. So those
/// of any takeover or move precede the other followed keys, and the node's own keys of medium size.
fn divide_memory(
    memory: MemoryStatus,
    (owned, large_key_bytes): (ActiveBytes, u64),
    histograms: &[SizeHistogram; 4],
) -> [u64; 4] {
    let [handoff_bytes, takeover_bytes, substitution_bytes, _] =
        histograms.each_ref().map(|histogram| histogram.sum_bytes(Cutoff::NONE));
    let [handoff_small_bytes, takeover_small_bytes, substitution_small_bytes, _] =
        histograms.each_ref().map(SizeHistogram::get_small_bytes);
    let get_remaining_bytes =
        |bytes| memory.get_remaining_bytes(bytes).saturating_sub(large_key_bytes);
    let preceding_bytes = owned.total_bytes - owned.medium_key_bytes;
    // This leaves the margin that the keys need once they are owned.
    let handoff_budget = (get_remaining_bytes(owned.total_bytes) / 9 * 8)
        .max(handoff_small_bytes.min(get_remaining_bytes(preceding_bytes) / 9 * 8));
    let remaining_bytes = get_remaining_bytes(owned.total_bytes + handoff_bytes);
    let small_key_budget = get_remaining_bytes(preceding_bytes + handoff_small_bytes)
        .min(takeover_small_bytes + substitution_small_bytes);
    let shared_budget = remaining_bytes.max(small_key_budget).min(memory.get_successor_budget());
    let takeover_budget = shared_budget
        - substitution_small_bytes.min(shared_budget.saturating_sub(takeover_small_bytes));
    let substitution_budget = shared_budget - takeover_bytes.min(takeover_budget);
    let read_budget = remaining_bytes
        .min(memory.get_replica_budget().saturating_sub(large_key_bytes + handoff_bytes))
        .saturating_sub(takeover_bytes + substitution_bytes);
    [handoff_budget, takeover_budget, substitution_budget, read_budget]
}

impl LoadScheduler {
    pub fn get_roles(&self) -> &Roles {
        &self.hot_keys.roles
    }

    /// The next pass selects the hot keys for the new roles.
    pub fn set_roles(&mut self, roles: Roles) {
        (self.hot_keys.roles, self.pass_time) = (roles, Time(0));
    }

    /// The owned keys that precede followed ones. They are counted by slot, so that a table that
    /// has just been handed over does not count as both owned and followed.
    fn sum_owned_bytes(&self) -> ActiveBytes {
        let mut sum = ActiveBytes::default();
        for entry in self.owned_slots.iter().map(|&slot| &self.entries[slot]) {
            let (active, listed) = (entry.active_bytes, &entry.hot_keys.selection);
            let total_bytes = active.total_bytes.max(listed.memory_bytes);
            let preceding_bytes = (active.total_bytes - active.medium_key_bytes)
                .max(listed.histogram.get_small_bytes());
            sum.total_bytes += total_bytes;
            sum.medium_key_bytes += total_bytes.saturating_sub(preceding_bytes);
        }
        sum
    }

    /// The hot keys of the followed tables that are about to be owned.
    fn sum_assigned_bytes(&self) -> u64 {
        let entries = self.iter_active_entries().map(|(_, entry)| entry);
        let is_assigned = |entry: &&Entry| matches!(entry.goal, Goal::Assigned | Goal::CatchUp(_));
        entries.filter(is_assigned).map(|entry| entry.hot_keys.selection.memory_bytes).sum()
    }

    pub(super) fn fit_hot_keys(&mut self, memory: MemoryStatus, large_key_bytes: u64) {
        let mut histograms: [SizeHistogram; 4] = Default::default();
        for (_, entry) in self.iter_active_entries() {
            if let Some(purpose) = self.hot_keys.roles.find_purpose(entry) {
                histograms[purpose as usize].add_histogram(&entry.hot_keys.selection.histogram);
            }
        }
        let mut selected_bytes = self.sum_assigned_bytes();
        let mut owned = self.sum_owned_bytes();
        owned.total_bytes += selected_bytes;
        let budgets = divide_memory(memory, (owned, large_key_bytes), &histograms);
        for index in Purpose::ALL.map(|purpose| purpose as usize) {
            let cutoff = &mut self.hot_keys.cutoffs[index];
            *cutoff = histograms[index].fit_cutoff(budgets[index], *cutoff);
            selected_bytes += histograms[index].sum_bytes(*cutoff);
        }
        self.config.selected_bytes.store(selected_bytes, Relaxed);
        for &slot in &self.active_slots {
            if let Some(entry) = self.entries.get_mut(slot)
                && entry.hot_keys.cutoff != self.hot_keys.get_cutoff(entry)
            {
                self.hot_keys.set_list(entry, entry.hot_keys.selection.list.clone());
            }
        }
    }
}
