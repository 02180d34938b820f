//! Plans which hot keys each table holds, and when the owned slots' lists are published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::ReplicaSet;
use tercet_log::message::HotKeyList;
use tercet_log::{REPLICA_COUNT, Slot, Time};

use super::LoadScheduler;
use super::budget::{Purpose, Roles};
use super::entry::{Entry, Goal};
use super::scans::ScanPolicy;
use super::warmth::WarmUps;
use crate::Priority;
use crate::load::{Destinations, Load, Sweep, SweepSummary, Work, is_stored};
use crate::selection::{Cutoff, HotKeySelection};

/// Sweeps are spaced so that they take about 3% of a core.
const SWEPT_KEYS_PER_SECOND: f64 = 300_000.0;
/// Unchanged lists are published in one of this many sweeps, since replicas can lose them.
const SWEEPS_PER_REFRESH: u32 = 8;
/// A load is long enough for large disk reads, and short enough to divide a slot among its replicas.
const MAX_PREFIXES_PER_LOAD: usize = 1024;
const MAX_BYTES_PER_LOAD: u64 = 8 << 20;
const MAX_PREFIXES_PER_REQUEST: usize = 64 << 10;
const MAX_SLOTS_PER_CHECK: usize = 256;
/// A node that has lost both neighbours can own two shares.
const MAX_SHARE_COUNT: f64 = 2.0;

/// The order of loading. Each key saves as many misses, so the cheapest come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyGroup {
    Small,
    Large,
    /// Skipped by an earlier load for an owned slot. Each costs a disk read, as its fetch would.
    Uncopied,
}

/// What the scheduler knows about one slot's hot keys.
#[derive(Default)]
pub(super) struct HotKeyState {
    /// Of the last list that was read or published.
    pub selection: HotKeySelection,
    pub cutoff: Cutoff,
    /// The table must be compared with `selection`.
    pub is_check_due: bool,
    pub is_checked: bool,
    /// What the last check found, apart from what loads have taken: by [`KeyGroup`], the prefixes in
    /// descending order, with the sizes of their keys.
    missing_prefixes: [Vec<(u32, u32)>; 3],
    /// The most that any check has found.
    max_missing_count: usize,
    pub loading_count: u32,
    /// The keys that the table held under its previous goal. It applies until the first check.
    inherited_count: usize,
}

impl HotKeyState {
    /// The state for an empty table of the same slot.
    pub fn copy_list(&self) -> Self {
        let (selection, cutoff) = (self.selection.clone(), self.cutoff);
        Self { is_check_due: selection.count_keys() > 0, selection, cutoff, ..Self::default() }
    }

    /// The state for the same table under another goal.
    pub fn inherit_table(&self) -> Self {
        Self { inherited_count: self.count_loaded_keys(), ..self.copy_list() }
    }

    pub fn count_missing_keys(&self) -> usize {
        match self.is_checked {
            true => {
                self.missing_prefixes.iter().map(Vec::len).sum::<usize>()
                    + self.loading_count as usize
            }
            false => self.selection.count_keys(),
        }
    }

    pub fn count_loaded_keys(&self) -> usize {
        match self.is_checked {
            true => self.selection.count_keys().saturating_sub(self.count_missing_keys()),
            false => self.inherited_count,
        }
    }
}

/// The node's state, beside that of its slots.
pub(super) struct HotKeyPlanner {
    /// The cluster version has the lists.
    pub is_enabled: bool,
    pub roles: Roles,
    /// By [`Purpose`], the part of the tables' lists that fits in memory.
    pub cutoffs: [Cutoff; Purpose::ALL.len()],
    /// Includes the slots that have missing prefixes.
    missing_slots: BTreeSet<(Priority, (Option<Purpose>, KeyGroup), Slot)>,
    load_counts: BTreeMap<Priority, usize>,
    /// Of the last load for an owned slot.
    owned_key_group: KeyGroup,
    /// Where the last load began in `missing_slots`, as a fraction of them.
    load_phase: f64,
    /// Of the last load that did not prefer the nearest replica.
    replica_offset: usize,
    pub warm_ups: WarmUps,
    /// `None` while a sweep runs.
    sweep_time: Option<Time>,
    sweep_count: u32,
    /// The hot keys of the last sweep, and those of the last whose publication has ended.
    swept_count: u64,
    pub published_count: u64,
}

impl HotKeyPlanner {
    pub fn new() -> Self {
        Self {
            is_enabled: false,
            roles: Roles::default(),
            cutoffs: Default::default(),
            missing_slots: BTreeSet::new(),
            load_counts: BTreeMap::new(),
            owned_key_group: KeyGroup::Small,
            load_phase: 0.0,
            replica_offset: 0,
            warm_ups: WarmUps::default(),
            sweep_time: Some(Time(0)),
            sweep_count: 0,
            swept_count: 0,
            published_count: 0,
        }
    }

    pub fn count_load(&mut self, load: &Load, change: i32) {
        if let Work::HotKeys { prefixes, .. } = &load.work {
            if change < 0 {
                self.warm_ups.record_reads(load.priority, prefixes.len());
            }
            let count = self.load_counts.entry(load.priority).or_default();
            *count = count.strict_add_signed(change as isize);
        } else if matches!(load.work, Work::Publish(_)) && change < 0 {
            self.published_count = self.swept_count;
        }
    }

    pub fn has_missing_owned_keys(&self) -> bool {
        self.missing_slots.first().is_some_and(|key| key.0 == Priority::OwnedHotKeys)
    }

    pub fn get_cutoff(&self, entry: &Entry) -> Cutoff {
        let purpose = self.roles.find_purpose(entry);
        purpose.map_or(Cutoff::NONE, |purpose| self.cutoffs[purpose as usize])
    }

    /// Selects the part of `list` that fits.
    pub fn set_list(&self, entry: &mut Entry, list: Arc<HotKeyList>) {
        let cutoff = self.get_cutoff(entry);
        let (selection, state) = (HotKeySelection::new(list, cutoff), &mut entry.hot_keys);
        state.is_check_due |= selection.get_prefixes() != state.selection.get_prefixes();
        (state.selection, state.cutoff) = (selection, cutoff);
    }

    /// A load reports its skipped prefixes in descending order.
    pub fn add_uncopied_prefix(&mut self, slot: Slot, entry: &mut Entry, prefix: u32) {
        let group = (self.roles.find_purpose(entry), KeyGroup::Uncopied);
        self.missing_slots.insert((entry.goal.get_hot_key_priority(), group, slot));
        let (key_bytes, _) = entry.hot_keys.selection.estimate_key_bytes(prefix);
        entry.hot_keys.missing_prefixes[KeyGroup::Uncopied as usize].push((prefix, key_bytes));
    }

    pub fn set_missing_prefixes(&mut self, slot: Slot, entry: &mut Entry, prefixes: Vec<u32>) {
        let priority = entry.goal.get_hot_key_priority();
        let (purpose, state) = (self.roles.find_purpose(entry), &mut entry.hot_keys);
        state.missing_prefixes = Default::default();
        for &prefix in prefixes.iter().rev() {
            let (key_bytes, is_small) = state.selection.estimate_key_bytes(prefix);
            let group = if is_small { KeyGroup::Small } else { KeyGroup::Large };
            if state.missing_prefixes[group as usize].is_empty() {
                self.missing_slots.insert((priority, (purpose, group), slot));
            }
            state.missing_prefixes[group as usize].push((prefix, key_bytes));
        }
        let added_count = prefixes.len().saturating_sub(state.max_missing_count);
        self.warm_ups.add_missing_keys(priority, added_count);
        state.max_missing_count += added_count;
        state.is_checked = true;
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

    /// Starts the checks that are due among `slots`.
    pub(super) fn check_hot_keys(&mut self, now: Time, slots: &BTreeSet<Slot>) {
        let mut checks = Vec::new();
        for &slot in slots {
            let Some(entry) = self.entries.get_mut(slot) else { continue };
            // The listing decides whether a scan comes first.
            let has_table = entry.goal == Goal::Owned && entry.listing.is_some()
                || entry.goal.follows_listings() && entry.get_follower().is_some();
            // A check would find the keys of running loads missing, and have them read again.
            let can_check = has_table && entry.hot_keys.loading_count == 0;
            if can_check && std::mem::take(&mut entry.hot_keys.is_check_due) {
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
            if self.scan_policy == ScanPolicy::BeforeHotKeys && priority != Priority::HandoffHotKeys
            {
                continue;
            }
            while self
                .hot_keys
                .load_counts
                .get(&priority)
                .is_none_or(|&count| count < self.config.stream_count)
                && let Some((destinations, prefixes)) = self.take_missing_prefixes(priority)
            {
                let skips_uncopied = priority == Priority::OwnedHotKeys
                    && self.hot_keys.owned_key_group != KeyGroup::Uncopied;
                let work = Work::HotKeys { prefixes, skips_uncopied };
                let mut load = Load::new(work, destinations, priority);
                // A warm-up uses all three disks. The keys that become hot later stay within the zone.
                if priority != Priority::SuccessorHotKeys || self.status.awaited_hot_key_count > 0 {
                    self.hot_keys.replica_offset += 1;
                    load.replica_offset = self.hot_keys.replica_offset;
                }
                self.push_load(now, load);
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
        let HotKeyPlanner {
            missing_slots: slots, load_phase, load_counts, owned_key_group, ..
        } = &mut self.hot_keys;
        let &first_key = slots
            .range((priority, (None, KeyGroup::Small), 0)..)
            .next()
            .filter(|key| key.0 == priority)?;
        // Clients wait for the small keys of owned slots, so the large ones do not share the disks with them.
        if priority == Priority::OwnedHotKeys {
            let is_loading = load_counts.get(&priority).is_some_and(|&count| count > 0);
            if is_loading && *owned_key_group == KeyGroup::Small && first_key.1.1 != KeyGroup::Small
            {
                return None;
            }
            *owned_key_group = first_key.1.1;
        }
        let last_key = (priority, first_key.1, Slot::MAX);
        *load_phase = (*load_phase + std::f64::consts::GOLDEN_RATIO).fract();
        let start_index = *load_phase * slots.range(first_key..=last_key).count() as f64;
        let &start_key = slots.range(first_key..).nth(start_index as usize)?;
        let (group_index, mut load_bytes) = (first_key.1.1 as usize, 0);
        while prefixes.len() < MAX_PREFIXES_PER_LOAD
            && load_bytes < MAX_BYTES_PER_LOAD
            && let Some(&key @ (.., slot)) =
                slots.range(start_key..=last_key).chain(slots.range(first_key..start_key)).next()
        {
            let Some(entry) = self.entries.get_mut(slot).filter(|entry| {
                !entry.hot_keys.missing_prefixes[group_index].is_empty()
                    && entry.goal.get_hot_key_priority() == priority
            }) else {
                slots.remove(&key);
                continue;
            };
            if *replicas.get_or_insert(entry.replicas) != entry.replicas {
                break;
            }
            let (prefix, key_bytes) = entry.hot_keys.missing_prefixes[group_index].pop()?;
            prefixes.push(prefix);
            load_bytes += u64::from(key_bytes);
            destinations.push(entry.destination.clone());
        }
        match prefixes.is_empty() {
            true => self.take_missing_prefixes(priority),
            false => Some((destinations, prefixes)),
        }
    }

    pub(super) fn start_sweep(&mut self, now: Time) {
        let (max_percent, planner) = (self.config.hot_set_percent.into(), &mut self.hot_keys);
        if !planner.is_enabled || planner.sweep_time.is_none_or(|time| now < time) {
            return;
        }
        // A table that still lacks its published keys would replace their list by a shorter one.
        let entries = (self.owned_slots.iter().map(|&slot| &self.entries[slot]))
            .filter(|entry| entry.listing.is_some() && entry.hot_keys.count_missing_keys() == 0);
        // A node that publishes no keys only withdraws the lists of earlier owners.
        let needs_sweep = |entry: &&Entry| {
            max_percent > 0 || is_stored(&entry.hot_keys.selection.list) && !entry.is_list_published
        };
        let (destinations, old_lists): (Destinations, _) = (entries.filter(needs_sweep))
            .map(|entry| (entry.destination.clone(), entry.hot_keys.selection.list.clone()))
            .unzip();
        if max_percent == 0 && destinations.is_empty() {
            planner.sweep_time = Some(now + self.config.listing_interval);
            return;
        }
        planner.sweep_time = None;
        let preferred_count: usize =
            planner.roles.preferred_ranges.iter().map(|range| range.slot_count()).sum();
        // Slots that a balancing is taking away are no further share.
        let regular_count =
            self.owned_slots.iter().filter(|&&slot| planner.roles.is_regular_slot(slot)).count();
        let share_count =
            (regular_count as f64 / preferred_count.max(1) as f64).clamp(1.0, MAX_SHARE_COUNT);
        let work = Work::Sweep(Sweep { old_lists, max_percent, share_count });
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
        planner.swept_count = lists.iter().map(|list| list.hash_prefixes.len() as u64).sum();
        let mut requests = BTreeMap::<ReplicaSet, Vec<(Vec<_>, usize)>>::new();
        for list in lists.into_iter().map(Arc::new) {
            let Some(entry) = self.entries.get_mut(list.slot) else { continue };
            let prefix_count = list.hash_prefixes.len();
            let selection = HotKeySelection::new(list.clone(), Cutoff::NONE);
            let old_list = std::mem::replace(&mut entry.hot_keys.selection, selection).list;
            (entry.hot_keys.is_checked, entry.hot_keys.is_check_due) = (true, false);
            let is_published = std::mem::replace(&mut entry.is_list_published, true);
            if is_published
                && old_list.hash_prefixes == list.hash_prefixes
                && planner.sweep_count != 0
            {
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
            let get_destination =
                |list: &Arc<HotKeyList>| self.entries[list.slot].destination.clone();
            let destinations = Destinations::from_iter(lists.iter().map(get_destination));
            // Each attempt goes to another replica.
            for attempt in 0..REPLICA_COUNT as u32 {
                let work = Work::Publish(lists.clone());
                let load = Load::new(work, destinations.clone(), Priority::SuccessorHotKeys);
                self.push_load(now, Load { attempt, ..load });
            }
        }
    }
}
