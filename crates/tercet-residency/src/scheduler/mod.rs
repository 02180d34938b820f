//! Plans the loads that bring each slot's table to its goal (`journal/cold-load-scheduler.md`).

mod budget;
pub(crate) mod catch_up;
mod entry;
mod following;
mod hot_keys;
mod publishing;
mod queue;
mod scans;
mod successors;
#[cfg(test)]
pub(crate) mod tests;
mod warmth;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use tercet_cluster::ReplicaSet;
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::{HashRange, LogPosition, NodeId, Slot, SlotRange, Time};

pub(crate) use self::budget::Roles;
use self::catch_up::CatchUp;
use self::entry::{Entry, KeyState};
pub(crate) use self::entry::{Goal, KeyWaiter};
use self::following::LogStreams;
use self::hot_keys::{HotKeyPlanner, HotKeyState};
use self::queue::LoadQueue;
use self::scans::ScanPolicy;
use crate::follower::{FollowedTables, Follower};
use crate::load::{Destination, Destinations, KeyLoad, Listing, Load, Outcome, Report, Work};
use crate::slot_array::SlotArray;
use crate::{MemoryStatus, Priority};

/// The least and the greatest time between two passes over the followed tables. The first applies
/// while anything changes, or memory is short.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_RATE_SMOOTHING: f32 = 1.0 / 16.0;
const MAX_SLOTS_PER_SCAN: usize = 256;
/// These scans all run at once, and each has a connection.
const MAX_SLOTS_PER_EMPTY_SCAN: usize = 2048;
/// The listed size of an empty slot includes the records that start its last epochs.
const MAX_EMPTY_SLOT_BYTES: u64 = 256;
const MAX_RANGES_PER_SLOT: u64 = 1024;

#[derive(Clone, Debug)]
pub struct SchedulerConfig {
    /// The limit on the running paced loads of one priority.
    pub stream_count: usize,
    pub bytes_per_scan: u64,
    /// How often a successor reads the lists of hot keys, and looks for large keys that no notice
    /// has announced. An owner publishes its lists at most as often.
    pub listing_interval: Duration,
    /// The published hot keys take at most this percentage of the owned data, if all of that is resident.
    pub hot_set_percent: u8,
    /// Kept at the size of all followed tables.
    pub followed_bytes: Arc<AtomicU64>,
    /// Kept at the size of the hot keys that followed tables should hold.
    pub selected_bytes: Arc<AtomicU64>,
    /// Kept at the estimated size of the large keys that are being built.
    pub loading_bytes: Arc<AtomicU64>,
    pub followed_tables: Arc<FollowedTables>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadStatus {
    /// Owned slots that are still loading.
    pub loading_slot_count: u32,
    /// Large keys that the node should hold as a successor, and has not loaded yet.
    pub cold_large_key_count: u32,
    /// Large keys that it does not load, because they exceed its budget.
    pub excess_large_key_count: u32,
    /// The hot keys that the node should hold for other nodes' slots.
    pub followed_hot_key_count: u64,
    /// Those that a takeover or a move would need too, and that do not fit in its memory.
    pub excess_hot_key_count: u64,
    /// The hot keys of any slot that it has yet to load.
    pub missing_hot_key_count: u64,
    /// Those for which a handoff or a restart of another node waits.
    pub awaited_hot_key_count: u64,
    /// The node lacks most of the hot keys of its own slots.
    pub is_cold: bool,
    /// A claim waits for the last records of a followed table, or did in the last 300 ms.
    pub is_catching_up: bool,
    /// The hot keys in the lists that the node has last published.
    pub published_hot_key_count: u64,
}

pub(crate) struct LoadScheduler {
    config: SchedulerConfig,
    pub hasher: KeyHasher,
    /// The node answers reads from followed tables, so each successor needs one.
    pub serves_reads: bool,
    /// A handoff of some of the node's slots waits for its target to load them.
    pub has_preloading_target: bool,
    entries: SlotArray<Entry>,
    /// The hot keys of tables that are on their way between the scheduler and the front end.
    detached_hot_keys: SlotArray<HotKeyState>,
    /// Includes every entry that needs periodic work, so that the others cost an idle node nothing.
    active_slots: BTreeSet<Slot>,
    owned_slots: BTreeSet<Slot>,
    /// Owned slots whose first loading has not finished.
    pub loading_slots: BTreeSet<Slot>,
    queue: LoadQueue,
    hot_keys: HotKeyPlanner,
    log_streams: LogStreams,
    /// Of the storage nodes, as of the last topology.
    boot_counts: BTreeMap<NodeId, u64>,
    /// Slots that may need a listing, a check or a read of their log now.
    due_slots: BTreeSet<Slot>,
    tick_time: Time,
    /// The next tick from this time on passes over the followed tables.
    pass_time: Time,
    /// As of the last pass.
    status: LoadStatus,
    scan_policy: ScanPolicy,
    listing_time: Time,
    catch_up_deadlines: BTreeSet<Time>,
    /// The tables of finished catch-ups, or `None` where they failed.
    pub caught_up_tables: Vec<(Slot, Option<Box<SlotTable>>)>,
    pub garbage: Vec<Box<dyn Send>>,
}

impl LoadScheduler {
    pub fn new(config: SchedulerConfig) -> Self {
        Self {
            queue: LoadQueue::new(config.stream_count),
            hot_keys: HotKeyPlanner::new(),
            config,
            hasher: KeyHasher::new(0),
            serves_reads: false,
            has_preloading_target: false,
            entries: SlotArray::new(),
            detached_hot_keys: SlotArray::new(),
            active_slots: BTreeSet::new(),
            owned_slots: BTreeSet::new(),
            loading_slots: BTreeSet::new(),
            due_slots: BTreeSet::new(),
            log_streams: LogStreams::default(),
            boot_counts: BTreeMap::new(),
            tick_time: Time(0),
            pass_time: Time(0),
            status: LoadStatus::default(),
            scan_policy: ScanPolicy::AfterHotKeys,
            listing_time: Time(0),
            catch_up_deadlines: BTreeSet::new(),
            caught_up_tables: Vec::new(),
            garbage: Vec::new(),
        }
    }

    pub fn get_goal(&self, slot: Slot) -> Option<Goal> {
        Some(self.entries.get(slot)?.goal)
    }

    pub fn is_followed(&self, slot: Slot) -> bool {
        self.entries.get(slot).is_some_and(|entry| entry.get_follower().is_some())
    }

    /// Call it once the cluster version has `FollowLog`.
    pub fn enable_continuous_streams(&mut self) {
        self.log_streams.is_continuous = true;
    }

    /// Cancels the loads of a different goal, and keeps a followed table for the new one.
    pub fn set_goal(&mut self, slot: Slot, replicas: ReplicaSet, goal: Goal) {
        match self.entries.get_mut(slot) {
            Some(entry) if entry.goal == goal => entry.replicas = replicas,
            Some(entry) if goal != Goal::Owned => {
                let destination = Destination::new(slot, entry.get_follower().cloned());
                // Only the stream that starts now shows whether the table is current.
                if !entry.goal.is_handoff() && self.hot_keys.roles.is_return(slot, goal) {
                    entry.get_follower().inspect(|follower| follower.clear_log_end());
                }
                let hot_keys = entry.hot_keys.inherit_table();
                *entry = Entry::new(goal, replicas, destination);
                entry.hot_keys = hot_keys;
            }
            _ => self.insert_entry(slot, Entry::new(goal, replicas, Destination::new(slot, None))),
        }
        if goal == Goal::Owned {
            self.owned_slots.insert(slot);
            self.loading_slots.insert(slot);
        } else {
            self.owned_slots.remove(&slot);
        }
        self.update_loading_slots(slot);
        self.active_slots.insert(slot);
        self.due_slots.insert(slot);
    }

    fn update_loading_slots(&mut self, slot: Slot) {
        if self.entries.get(slot).is_none_or(|entry| entry.goal != Goal::Owned || entry.is_loaded())
        {
            self.loading_slots.remove(&slot);
        }
    }

    fn iter_active_entries(&self) -> impl DoubleEndedIterator<Item = (Slot, &Entry)> {
        self.active_slots.iter().filter_map(|slot| Some((*slot, self.entries.get(*slot)?)))
    }

    /// `table` equals the log at the committed `position`.
    pub fn retain_table(
        &mut self,
        slot: Slot,
        replicas: ReplicaSet,
        table: SlotTable,
        position: LogPosition,
    ) {
        let follower = Follower::new(table, position, self.config.followed_bytes.clone());
        let destination = Destination::new(slot, Some(Arc::new(follower)));
        self.insert_entry(slot, Entry::new(Goal::Retained, replicas, destination));
    }

    /// Like [`Self::remove_slot`], but the slot's next table starts with the same list of hot keys.
    pub fn detach_table(&mut self, slot: Slot) {
        let hot_keys = self.entries.get(slot).map(|entry| entry.hot_keys.inherit_table());
        self.remove_entry(slot);
        hot_keys.into_iter().for_each(|state| self.detached_hot_keys.insert(slot, state));
    }

    pub fn remove_slot(&mut self, slot: Slot) {
        self.detached_hot_keys.remove(slot);
        self.remove_entry(slot);
    }

    fn remove_entry(&mut self, slot: Slot) {
        self.pass_time = Time(0);
        self.owned_slots.remove(&slot);
        self.loading_slots.remove(&slot);
        if let Some(entry) = self.entries.remove(slot)
            && let Some(follower) = entry.get_follower().cloned()
        {
            drop(entry);
            self.config.followed_tables.set_follower(slot, None);
            follower.release_reservation();
            self.garbage.push(Box::new(follower));
        }
    }

    fn insert_entry(&mut self, slot: Slot, mut entry: Entry) {
        self.remove_entry(slot);
        if (entry.goal == Goal::Owned || entry.get_follower().is_some())
            && let Some(hot_keys) = self.detached_hot_keys.remove(slot)
        {
            entry.hot_keys = *hot_keys;
            let list = entry.hot_keys.selection.list.clone();
            self.hot_keys.set_list(&mut entry, list);
        }
        if let Some(follower) = entry.get_follower() {
            self.config.followed_tables.set_follower(slot, Some(follower.clone()));
        }
        self.entries.insert(slot, entry);
        self.active_slots.insert(slot);
    }

    /// Drops the followed table, and starts an empty one at the last listing if `is_followed`.
    fn replace_follower(&mut self, slot: Slot, is_followed: bool) {
        let entry = self.entries.get_mut(slot).expect("the slot has an entry");
        let (goal, replicas, listing) = (entry.goal, entry.replicas, entry.listing.take());
        let follower = listing.as_ref().filter(|_| is_followed).map(|listing| {
            let table = SlotTable::new_unloaded(self.hasher);
            Arc::new(Follower::new(table, listing.position, self.config.followed_bytes.clone()))
        });
        let mut new_entry = Entry::new(goal, replicas, Destination::new(slot, follower));
        (new_entry.listing, new_entry.write_rate) = (listing, entry.write_rate);
        new_entry.size_ratios = std::mem::take(&mut entry.size_ratios);
        new_entry.hot_keys = entry.hot_keys.copy_list();
        new_entry.needs_trimming = false;
        self.detached_hot_keys.remove(slot);
        self.insert_entry(slot, new_entry);
    }

    /// Makes a successor look for large keys now.
    pub fn request_listing(&mut self, slot: Slot) {
        if let Some(entry) = self.entries.get_mut(slot) {
            entry.is_listing_stale = true;
            self.active_slots.insert(slot);
            self.due_slots.insert(slot);
        }
    }

    /// Loads a large key of an owned slot ahead of everything else.
    pub fn demand_key(&mut self, now: Time, slot: Slot, key: Bytes, bytes: u64, waiter: KeyWaiter) {
        if self.get_goal(slot) == Some(Goal::Owned)
            && let KeyState::Loading(load, waiters) = self.start_key(now, slot, key, bytes)
        {
            waiters.push(waiter);
            let load = load.clone();
            self.queue.demand_key(&load);
        }
    }

    /// The estimated size of the demanded keys that are loading or queued.
    pub fn get_demanded_bytes(&self) -> u64 {
        self.queue.iter_demanded_keys().map(|key| key.estimated_bytes).sum()
    }

    /// Whether a handoff of `slot` should go ahead. `is_full` waives the small keys, and `is_overdue`
    /// the log too.
    pub fn is_preloaded(&self, slot: Slot, is_overdue: bool, is_full: bool) -> bool {
        self.entries.get(slot).is_some_and(|entry| match entry.get_follower() {
            None => entry.listing.is_some(),
            Some(_) if is_overdue => entry.has_large_keys_loaded(),
            Some(follower) if is_full => {
                entry.has_large_keys_loaded() && follower.has_reached_log_end()
            }
            Some(follower) => entry.is_loaded() && follower.is_current(),
        })
    }

    pub fn get_status(&self) -> LoadStatus {
        let is_catching_up = !self.catch_up_deadlines.is_empty();
        LoadStatus {
            loading_slot_count: self.loading_slots.len() as u32,
            is_catching_up,
            ..self.status
        }
    }

    /// The owned table of `slot` needs no loading but that of evicted keys. If it has keys, it is still
    /// listed, since its next list of hot keys starts from the last owner's.
    pub fn mark_loaded(&mut self, slot: Slot, is_empty: bool) {
        if let Some(entry) = self.entries.get_mut(slot).filter(|_| is_empty) {
            entry.listing = Some(Box::default());
        }
        self.loading_slots.remove(&slot);
    }

    pub fn handle_outcome(&mut self, now: Time, outcome: Outcome) {
        let Outcome { load, reports, next_loads, sweep_summary } = outcome;
        self.pass_time = now;
        self.queue.handle_finished(&load);
        self.count_load(&load, -1);
        let (mut listed_slots, mut swept_lists) = (Vec::new(), Vec::new());
        for (destination, report) in reports {
            let slot = destination.slot;
            let Some(entry) = self.entries.get_mut(slot).filter(|_| !destination.is_cancelled())
            else {
                self.garbage.push(Box::new((destination, report)));
                continue;
            };
            match report {
                Report::Listed(mut listing) => {
                    if let Some(list) = listing.hot_keys.take() {
                        self.hot_keys.set_list(entry, Arc::new(list));
                        self.active_slots.insert(slot);
                        self.due_slots.extend((entry.goal != Goal::Successor).then_some(slot));
                    }
                    self.log_streams.check_lag(now, entry, listing.position.lsn);
                    if let Some(old) = &entry.listing {
                        let count = listing.position.lsn.saturating_sub(old.position.lsn) as f32;
                        entry.write_rate += (count - entry.write_rate) * WRITE_RATE_SMOOTHING;
                        // A write can create a listed key that a load found absent, or clear the table.
                        entry.hot_keys.is_check_due |=
                            count > 0.0 && entry.hot_keys.selection.count_keys() > 0;
                    }
                    entry.hot_keys.is_check_due |=
                        entry.get_follower().is_some_and(|follower| follower.has_fetched_keys());
                    let needs_table = self.serves_reads || !listing.large_keys.is_empty();
                    self.active_slots.extend(needs_table.then_some(slot));
                    entry.size_ratios.retain(|key, _| listing.large_keys.contains_key(key));
                    entry.listing = Some(Box::new(listing));
                    listed_slots.extend((entry.goal != Goal::Successor).then_some(slot));
                }
                Report::FoundLargeKey(key, bytes) => _ = self.start_key(now, slot, key, bytes),
                Report::FinishedKey(key, result) => entry.finish_key(key, result),
                Report::MissingHotKeys(prefixes) => {
                    self.hot_keys.set_missing_prefixes(slot, entry, prefixes);
                }
                Report::UncopiedHotKey(prefix) => {
                    self.hot_keys.add_uncopied_prefix(slot, entry, prefix)
                }
                Report::FailedHotKey => entry.hot_keys.is_check_due = true,
                Report::FailedPublication => entry.is_list_published = false,
                Report::Swept(list) => swept_lists.push(list),
                Report::ActiveBytes(bytes) => entry.active_bytes = bytes,
                Report::CaughtUp(table) => self.finish_catch_up(slot, Some(table)),
                Report::Lost => self.handle_lost_table(slot),
            }
        }
        next_loads.into_iter().for_each(|load| self.push_load(now, load));
        self.plan_loads(now, &listed_slots);
        if let Some(summary) = sweep_summary {
            self.finish_sweep(now, summary, swept_lists);
        }
        load.destinations.iter().for_each(|next| self.update_loading_slots(next.slot));
        // It may hold the last reference to a table or to the parts of a key.
        if load.destinations.iter().any(|destination| destination.is_cancelled()) {
            self.garbage.push(Box::new(load));
        }
    }

    /// A handoff keeps its listing, and so does not start over: its slot moves without a table.
    fn handle_lost_table(&mut self, slot: Slot) {
        tracing::debug!(slot, "dropping a followed table that cannot catch up");
        let entry = self.entries.get_mut(slot).expect("the report's slot has an entry");
        match entry.goal {
            Goal::CatchUp(_) => return self.finish_catch_up(slot, None),
            Goal::Retained | Goal::Successor => {
                (entry.goal, entry.listing) = (Goal::Successor, None)
            }
            Goal::Owned | Goal::Assigned | Goal::HotKeys | Goal::AllKeys => {}
        }
        self.replace_follower(slot, false);
        self.due_slots.insert(slot);
    }

    /// Starts the large keys of newly listed slots, and cuts the rest into scans of bounded size.
    fn plan_loads(&mut self, now: Time, listed_slots: &[Slot]) {
        let (mut batch, mut batch_bytes): (Destinations, _) = (Vec::new(), 0);
        let (mut batch_priority, mut empty_slots) = (Priority::OwnedScan, Vec::new());
        for &slot in listed_slots {
            let entry = &self.entries[slot];
            let is_owned = entry.goal == Goal::Owned;
            if !is_owned && entry.get_follower().is_none() {
                self.replace_follower(slot, true);
                self.due_slots.insert(slot);
            }
            let entry = self.entries.get_mut(slot).expect("the slot was listed");
            let listing: &mut Listing = entry.listing.as_mut().expect("the slot was listed");
            let large_keys = std::mem::take(&mut listing.large_keys);
            let small_bytes = listing.estimated_bytes.saturating_sub(large_keys.values().sum());
            let (destination, needs_scan) =
                (entry.destination.clone(), entry.goal != Goal::HotKeys);
            if is_owned && listing.estimated_bytes <= MAX_EMPTY_SLOT_BYTES && large_keys.is_empty()
            {
                empty_slots.push(destination);
                continue;
            }
            for (key, bytes) in large_keys {
                self.start_key(now, slot, key, bytes);
            }
            if !needs_scan {
                continue;
            }
            let priority = match is_owned {
                true => Priority::OwnedScan,
                // It replaces the handoff's reads of hot keys, and so precedes those of successors.
                false if self.hot_keys.is_enabled => Priority::HandoffHotKeys,
                false => Priority::HandoffScan,
            };
            let range_count = small_bytes.div_ceil(self.config.bytes_per_scan);
            if range_count > 1 {
                for range in HashRange::ALL.split(range_count.min(MAX_RANGES_PER_SLOT)) {
                    let load = Load::new(Work::Scan(range), vec![destination.clone()], priority);
                    self.push_load(now, load);
                }
                continue;
            }
            if batch_bytes + small_bytes > self.config.bytes_per_scan
                || batch.len() == MAX_SLOTS_PER_SCAN
            {
                let destinations = std::mem::take(&mut batch);
                self.push_load(now, Load::new(Work::Scan(HashRange::ALL), destinations, priority));
                batch_bytes = 0;
            }
            (batch_bytes, batch_priority) = (batch_bytes + small_bytes, priority);
            batch.push(destination);
        }
        if !batch.is_empty() {
            self.push_load(now, Load::new(Work::Scan(HashRange::ALL), batch, batch_priority));
        }
        for slots in empty_slots.chunks(MAX_SLOTS_PER_EMPTY_SCAN) {
            let load = Load::new(Work::Scan(HashRange::ALL), slots.to_vec(), Priority::OwnedScan);
            self.push_load(now, Load { is_empty: true, ..load });
        }
    }

    /// Does nothing if the key is loading or loaded.
    fn start_key(&mut self, now: Time, slot: Slot, key: Bytes, bytes: u64) -> &mut KeyState {
        let entry = self.entries.get_mut(slot).expect("the key's slot has an entry");
        entry.keys.entry(key.clone()).or_insert_with(|| {
            let (key, destinations) = (
                KeyLoad::new(key, bytes, self.config.loading_bytes.clone()),
                vec![entry.destination.clone()],
            );
            let priority = entry.goal.get_key_priority();
            self.queue.push(now, Load::new(Work::Key(key.clone()), destinations, priority));
            KeyState::Loading(key, Vec::new())
        })
    }

    fn push_load(&mut self, now: Time, load: Load) {
        self.count_load(&load, 1);
        self.queue.push(now, load);
    }

    fn count_load(&mut self, load: &Load, change: i32) {
        self.hot_keys.count_load(load, change);
        for destination in load.destinations.iter().filter(|next| !next.is_cancelled()) {
            let entry = self.entries.get_mut(destination.slot);
            if let Some(count) = entry.and_then(|entry| entry.get_load_count(&load.work)) {
                *count = count.strict_add_signed(change);
            }
        }
    }

    pub fn next_timeout(&self) -> Time {
        let deadlines = self.catch_up_deadlines.first().copied().into_iter();
        deadlines.chain(self.queue.next_timeout()).fold(self.tick_time, Time::min)
    }

    /// Handles the timeouts, and returns the loads to run.
    pub fn start_loads(&mut self, now: Time, memory: MemoryStatus) -> Vec<Load> {
        self.expire_catch_ups(now);
        if !self.due_slots.is_empty() || memory.is_nearly_full() {
            self.pass_time = now;
        }
        let mut is_pass = false;
        if now >= self.tick_time {
            self.tick_time = now + TICK_INTERVAL;
            is_pass = self.log_streams.take_backlog_flag() || now >= self.pass_time;
            self.start_sweep(now);
        }
        if is_pass {
            self.pass_time = now + MAX_PASS_INTERVAL;
            self.shrink_retained_tables(now, memory);
            self.active_slots.retain(|&slot| self.entries.get(slot).is_some_and(Entry::is_active));
            self.due_slots.extend(self.active_slots.iter().filter(|&&slot| {
                self.entries[slot].needs_listing() || self.entries[slot].hot_keys.is_check_due
            }));
            self.start_applying(now);
        }
        if now >= self.listing_time {
            self.listing_time = now + self.config.listing_interval;
            let entries = self.entries.iter_range(SlotRange::ALL);
            let successors = entries.filter(|(_, entry)| entry.goal.follows_listings());
            for slot in Vec::from_iter(successors.map(|(slot, _)| slot)) {
                self.request_listing(slot);
            }
        }
        if self.poll_due_slots(now) || is_pass {
            self.update_log_streams(now);
        }
        // All of a claim's hot keys can start loading before the next pass.
        let may_load_hot_keys =
            self.scan_policy != ScanPolicy::BeforeHotKeys && self.hot_keys.has_missing_owned_keys();
        if is_pass || may_load_hot_keys {
            self.scan_policy = self.select_scan_policy(memory);
        }
        self.start_hot_key_loads(now);
        if is_pass {
            self.status = self.compute_status();
        }
        self.queue.are_scans_paused = self.scan_policy == ScanPolicy::Paused;
        self.queue.start_loads(now, memory.get_demand_budget())
    }

    /// Slots with the same replicas and goal share one request. Returns whether a followed table
    /// lacks a stream.
    fn poll_due_slots(&mut self, now: Time) -> bool {
        let mut listings = BTreeMap::<_, Destinations>::new();
        let mut catch_ups = BTreeMap::<_, (Destinations, Vec<_>)>::new();
        let (due_slots, mut needs_stream) = (std::mem::take(&mut self.due_slots), false);
        self.check_hot_keys(now, &due_slots);
        for slot in due_slots {
            let Some(entry) = self.entries.get_mut(slot) else { continue };
            if entry.needs_listing() {
                entry.is_listing_stale = false;
                let checks_lag = entry.goal == Goal::Successor && entry.get_follower().is_some();
                let group = (entry.replicas, entry.goal.get_key_priority(), checks_lag);
                listings.entry(group).or_default().push(entry.destination.clone());
            }
            match entry.goal {
                _ if entry.get_follower().is_none() || entry.log_count > 0 => {}
                Goal::CatchUp(CatchUp { adopted, is_current, .. }) => {
                    let (destinations, positions) =
                        catch_ups.entry((entry.replicas, is_current)).or_default();
                    destinations.push(entry.destination.clone());
                    positions.push(adopted);
                }
                _ => needs_stream = true,
            }
        }
        for ((replicas, priority, checks_lag), destinations) in listings {
            let work = Work::List { has_hot_keys: self.hot_keys.is_enabled, checks_lag };
            let replica_offset = self.log_streams.is_nearest_lagging(now, replicas).into();
            self.push_load(now, Load { replica_offset, ..Load::new(work, destinations, priority) });
        }
        for ((_, is_current), (destinations, positions)) in catch_ups {
            let work = Work::CatchUp { positions, is_current };
            self.push_load(now, Load::new(work, destinations, Priority::OwnedKey));
        }
        needs_stream
    }
}
