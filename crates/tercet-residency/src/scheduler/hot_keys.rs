//! Plans which hot keys each table holds, and when the owned slots' lists are published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::ReplicaSet;
use tercet_data::FINGERPRINT_BITS;
use tercet_log::message::HotKeyList;
use tercet_log::{REPLICA_COUNT, Slot, SlotRange, Time};

use super::entry::{Entry, Goal};
use super::warmth::WarmUps;
use super::{LoadScheduler, MemoryStatus};
use crate::Priority;
use crate::load::{Destinations, HotKeySelection, Load, Sweep, SweepSummary, Work};

/// Sweeps are spaced so that they take about 3% of a core.
const SWEPT_KEYS_PER_SECOND: f64 = 300_000.0;
/// Unchanged lists are published in one of this many sweeps, since replicas can lose them.
const SWEEPS_PER_REFRESH: u32 = 8;
const MAX_PREFIXES_PER_LOAD: usize = 128;
const MAX_PREFIXES_PER_REQUEST: usize = 64 << 10;
const MAX_SLOTS_PER_CHECK: usize = 256;
/// A table that cannot hold its whole list holds the prefixes below some number of these steps.
const FRACTION_STEP_COUNT: u64 = 64;

/// What the scheduler knows about one slot's hot keys.
#[derive(Default)]
pub(super) struct HotKeyState {
    /// Of the last list that was read or published.
    pub selection: HotKeySelection,
    /// The table must be compared with `selection`.
    pub is_check_due: bool,
    pub is_checked: bool,
    /// What the last check found, apart from what loads have taken.
    missing_prefixes: Vec<u32>,
    /// The most that any check has found.
    max_missing_count: usize,
    pub loading_count: u32,
}

impl HotKeyState {
    pub fn new(selection: HotKeySelection) -> Self {
        Self { is_check_due: selection.prefix_count > 0, selection, ..Self::default() }
    }

    pub fn count_missing_keys(&self) -> usize {
        match self.is_checked {
            true => self.missing_prefixes.len() + self.loading_count as usize,
            false => self.selection.prefix_count,
        }
    }

    pub fn count_loaded_keys(&self) -> usize {
        self.selection.prefix_count.saturating_sub(self.count_missing_keys())
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let HotKeySelection { list, prefix_count } = &self.selection;
        list.memory_bytes / list.hash_prefixes.len().max(1) as u64 * *prefix_count as u64
    }
}

/// Why a table is followed, in the order in which tables get memory and disk reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Handoff,
    Takeover,
    /// The node is the slot's read replica, and another is its successor.
    Reads,
}

/// The node's state, beside that of its slots.
pub(super) struct HotKeyPlanner {
    /// The cluster version has the lists.
    pub is_enabled: bool,
    /// The slots whose successor the node is, in ascending order.
    successor_ranges: Vec<SlotRange>,
    /// By [`Purpose`], the part of the tables' lists that fits in memory, in steps.
    step_counts: [u64; 3],
    /// Includes the slots that have missing prefixes.
    missing_slots: BTreeSet<(Priority, Option<Purpose>, Slot)>,
    load_counts: BTreeMap<Priority, usize>,
    /// Where the last load began in `missing_slots`, as a fraction of them.
    load_phase: f64,
    pub warm_ups: WarmUps,
    /// `None` while a sweep runs.
    sweep_time: Option<Time>,
    sweep_count: u32,
    active_bytes: u64,
    /// The hot keys of the last sweep, and those of the last whose publication has ended.
    swept_count: u64,
    pub published_count: u64,
}

impl HotKeyPlanner {
    pub fn new() -> Self {
        Self {
            is_enabled: false,
            successor_ranges: vec![SlotRange::ALL],
            step_counts: [FRACTION_STEP_COUNT; 3],
            missing_slots: BTreeSet::new(),
            load_counts: BTreeMap::new(),
            load_phase: 0.0,
            warm_ups: WarmUps::default(),
            sweep_time: Some(Time(0)),
            sweep_count: 0,
            active_bytes: 0,
            swept_count: 0,
            published_count: 0,
        }
    }

    pub fn count_load(&mut self, load: &Load, change: i32) {
        if let Work::HotKeys(prefixes) = &load.work {
            if change < 0 {
                self.warm_ups.record_reads(load.priority, prefixes.len());
            }
            let count = self.load_counts.entry(load.priority).or_default();
            *count = count.strict_add_signed(change as isize);
        } else if matches!(load.work, Work::Publish(_)) && change < 0 {
            self.published_count = self.swept_count;
        }
    }

    /// `None` if the table holds its whole list in any case.
    pub fn find_purpose(&self, entry: &Entry) -> Option<Purpose> {
        let (ranges, slot) = (&self.successor_ranges, entry.destination.slot);
        let range = ranges.get(ranges.partition_point(|range| range.last < slot));
        match entry.goal {
            Goal::HotKeys => Some(Purpose::Handoff),
            Goal::Successor if range.is_some_and(|range| range.contains(slot)) => {
                Some(Purpose::Takeover)
            }
            Goal::Successor => Some(Purpose::Reads),
            _ => None,
        }
    }

    /// Selects the part of `list` that fits.
    pub fn set_list(&self, entry: &mut Entry, list: Arc<HotKeyList>) {
        let step_count = (self.find_purpose(entry))
            .map_or(FRACTION_STEP_COUNT, |purpose| self.step_counts[purpose as usize]);
        let end_prefix = (step_count << FINGERPRINT_BITS) / FRACTION_STEP_COUNT;
        let is_selected = |&prefix: &u32| u64::from(prefix) < end_prefix;
        let prefix_count = list.hash_prefixes.partition_point(is_selected);
        let (selection, state) = (HotKeySelection { list, prefix_count }, &mut entry.hot_keys);
        state.is_check_due |= selection.get_prefixes() != state.selection.get_prefixes();
        state.selection = selection;
    }

    pub fn set_missing_prefixes(&mut self, slot: Slot, entry: &mut Entry, prefixes: Vec<u32>) {
        let priority = entry.goal.get_hot_key_priority();
        if !prefixes.is_empty() {
            self.missing_slots.insert((priority, self.find_purpose(entry), slot));
        }
        let state = &mut entry.hot_keys;
        let added_count = prefixes.len().saturating_sub(state.max_missing_count);
        self.warm_ups.add_missing_keys(priority, added_count);
        state.max_missing_count += added_count;
        (state.missing_prefixes, state.is_checked) = (prefixes, true);
    }
}

impl LoadScheduler {
    /// Call it once the cluster version has lists of hot keys.
    pub fn enable_hot_keys(&mut self) {
        self.hot_keys.is_enabled = true;
    }

    pub fn has_hot_key_lists(&self) -> bool {
        self.hot_keys.is_enabled
    }

    /// Other slots with [`Goal::Successor`] are followed only for reads. `ranges` are in ascending order.
    pub fn set_successor_ranges(&mut self, ranges: Vec<SlotRange>) {
        if ranges != self.hot_keys.successor_ranges {
            self.hot_keys.successor_ranges = ranges;
            self.select_hot_keys(|_, entry| entry.goal == Goal::Successor);
        }
    }

    /// Selects the keys of the tables that `is_changed` accepts again.
    fn select_hot_keys(&mut self, is_changed: impl Fn(&HotKeyPlanner, &Entry) -> bool) {
        for &slot in &self.active_slots {
            let entry = self.entries.get_mut(slot);
            if let Some(entry) = entry.filter(|entry| is_changed(&self.hot_keys, entry)) {
                self.hot_keys.set_list(entry, entry.hot_keys.selection.list.clone());
            }
        }
    }

    /// Divides the memory for followed keys. Handoffs come first, since their slots are about to be owned.
    pub(super) fn fit_hot_keys(&mut self, memory: MemoryStatus, large_key_bytes: u64) {
        let mut budget_bytes = memory.get_followed_budget(self.hot_keys.active_bytes);
        budget_bytes = budget_bytes.saturating_sub(large_key_bytes);
        let mut listed_bytes = [0; 3];
        for (_, entry) in self.iter_active_entries() {
            if let Some(purpose) = self.hot_keys.find_purpose(entry) {
                listed_bytes[purpose as usize] += entry.hot_keys.selection.list.memory_bytes;
            }
        }
        for purpose in [Purpose::Handoff, Purpose::Takeover, Purpose::Reads] {
            let (index, listed_bytes) = (purpose as usize, listed_bytes[purpose as usize]);
            let max_count = budget_bytes.saturating_mul(FRACTION_STEP_COUNT) / listed_bytes.max(1);
            budget_bytes = budget_bytes.saturating_sub(listed_bytes);
            let (old_count, step_count) =
                (self.hot_keys.step_counts[index], max_count.min(FRACTION_STEP_COUNT));
            // Growth by one step would soon be undone, and costs disk reads.
            if step_count == old_count || max_count == old_count + 1 {
                continue;
            }
            self.hot_keys.step_counts[index] = step_count;
            self.select_hot_keys(|planner, entry| planner.find_purpose(entry) == Some(purpose));
        }
    }

    /// Starts the checks that are due among `slots`.
    pub(super) fn check_hot_keys(&mut self, now: Time, slots: &BTreeSet<Slot>) {
        let mut checks = Vec::new();
        for &slot in slots {
            let Some(entry) = self.entries.get_mut(slot) else { continue };
            let has_table = entry.goal == Goal::Owned
                || entry.goal.follows_listings() && entry.get_follower().is_some();
            if has_table && std::mem::take(&mut entry.hot_keys.is_check_due) {
                checks.push((entry.destination.clone(), entry.hot_keys.selection.clone()));
            }
        }
        for checks in checks.chunks(MAX_SLOTS_PER_CHECK) {
            let (destinations, selections) = checks.iter().cloned().unzip();
            let work = Work::CheckHotKeys(selections);
            self.push_load(now, Load::new(work, destinations, Priority::SuccessorHotKeys));
        }
    }

    /// Creates only as many loads as can run, so that a later check can still change the rest.
    pub(super) fn start_hot_key_loads(&mut self, now: Time) {
        for priority in
            [Priority::OwnedHotKeys, Priority::HandoffHotKeys, Priority::SuccessorHotKeys]
        {
            while self
                .hot_keys
                .load_counts
                .get(&priority)
                .is_none_or(|&count| count < self.config.stream_count)
                && let Some((destinations, prefixes)) = self.take_missing_prefixes(priority)
            {
                self.push_load(now, Load::new(Work::HotKeys(prefixes), destinations, priority));
            }
            if self.hot_keys.load_counts.get(&priority).is_none_or(|&count| count == 0) {
                self.hot_keys.warm_ups.finish_warm_up(priority);
            }
        }
    }

    /// A replica reads the keys of one load in sequence, so the loads start at scattered slots, which
    /// divides them among the replica sets.
    fn take_missing_prefixes(&mut self, priority: Priority) -> Option<(Destinations, Vec<u32>)> {
        let (mut destinations, mut prefixes, mut replicas) = (Vec::new(), Vec::new(), None);
        let HotKeyPlanner { missing_slots: slots, load_phase, .. } = &mut self.hot_keys;
        let &first_key =
            slots.range((priority, None, 0)..).next().filter(|key| key.0 == priority)?;
        let last_key = (priority, first_key.1, Slot::MAX);
        *load_phase = (*load_phase + std::f64::consts::GOLDEN_RATIO).fract();
        let start_index = *load_phase * slots.range(first_key..=last_key).count() as f64;
        let &start_key = slots.range(first_key..).nth(start_index as usize)?;
        while prefixes.len() < MAX_PREFIXES_PER_LOAD
            && let Some(&key @ (.., slot)) =
                slots.range(start_key..=last_key).chain(slots.range(first_key..start_key)).next()
        {
            let Some(entry) = self.entries.get_mut(slot).filter(|entry| {
                !entry.hot_keys.missing_prefixes.is_empty()
                    && entry.goal.get_hot_key_priority() == priority
            }) else {
                slots.remove(&key);
                continue;
            };
            if *replicas.get_or_insert(entry.replicas) != entry.replicas {
                break;
            }
            prefixes.extend(entry.hot_keys.missing_prefixes.pop());
            destinations.push(entry.destination.clone());
        }
        (!prefixes.is_empty()).then_some((destinations, prefixes))
    }

    pub(super) fn start_sweep(&mut self, now: Time) {
        let (max_percent, planner) = (self.config.hot_set_percent.into(), &mut self.hot_keys);
        if !planner.is_enabled
            || max_percent == 0
            || planner.sweep_time.is_none_or(|time| now < time)
        {
            return;
        }
        // A table that still lacks its published keys would replace their list by a shorter one.
        let entries = self.entries.iter_range(SlotRange::ALL).filter(|(_, entry)| {
            entry.goal == Goal::Owned
                && entry.listing.is_some()
                && entry.hot_keys.count_missing_keys() == 0
        });
        let (destinations, old_lists) = entries
            .map(|(_, entry)| (entry.destination.clone(), entry.hot_keys.selection.list.clone()))
            .unzip();
        planner.sweep_time = None;
        let work = Work::Sweep(Sweep { old_lists, max_percent });
        self.push_load(now, Load::new(work, destinations, Priority::SuccessorHotKeys));
    }

    /// Publishes those of the sweep's `lists` that have changed.
    pub(super) fn finish_sweep(
        &mut self,
        now: Time,
        summary: SweepSummary,
        lists: Vec<HotKeyList>,
    ) {
        let delay = Duration::from_secs_f64(summary.key_count as f64 / SWEPT_KEYS_PER_SECOND);
        let planner = &mut self.hot_keys;
        planner.sweep_time = Some(now + delay.max(self.config.listing_interval));
        planner.sweep_count = (planner.sweep_count + 1) % SWEEPS_PER_REFRESH;
        planner.active_bytes = summary.active_bytes;
        planner.swept_count = lists.iter().map(|list| list.hash_prefixes.len() as u64).sum();
        let mut requests = BTreeMap::<ReplicaSet, Vec<(Vec<_>, usize)>>::new();
        for list in lists.into_iter().map(Arc::new) {
            let Some(entry) = self.entries.get_mut(list.slot) else { continue };
            let prefix_count = list.hash_prefixes.len();
            let selection = HotKeySelection { list: list.clone(), prefix_count };
            let old_list = std::mem::replace(&mut entry.hot_keys.selection, selection).list;
            (entry.hot_keys.is_checked, entry.hot_keys.is_check_due) = (true, false);
            if old_list.hash_prefixes == list.hash_prefixes && planner.sweep_count != 0 {
                continue;
            }
            let requests = requests.entry(entry.replicas).or_default();
            match requests.last_mut().filter(|(_, count)| *count < MAX_PREFIXES_PER_REQUEST) {
                Some((lists, count)) => {
                    lists.push(list);
                    *count += prefix_count;
                }
                None => requests.push((vec![list], prefix_count)),
            }
        }
        if requests.is_empty() {
            planner.published_count = planner.swept_count;
        }
        for (lists, _) in requests.into_values().flatten() {
            // Each attempt goes to another replica.
            for attempt in 0..REPLICA_COUNT as u32 {
                let work = Work::Publish(lists.clone());
                let load = Load::new(work, Vec::new(), Priority::SuccessorHotKeys);
                self.push_load(now, Load { attempt, ..load });
            }
        }
    }
}
