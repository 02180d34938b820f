//! The clients that react to changes of a slot's keys.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_data::SlotTable;

use super::Waiter;
use crate::clients::ClientId;
use crate::tracking::{TrackedKeys, Tracking};

/// Set when any key that one connection watches has changed.
pub(crate) type WatchFlag = Arc<AtomicBool>;

/// Whether each key exists after its latest write.
type ChangedKeys = HashMap<Vec<u8>, bool>;

/// Collects a slot's writes until it is dropped.
pub(crate) struct KeyChanges(Arc<Mutex<ChangedKeys>>);

impl KeyChanges {
    /// Call under the slot's lock. Returns `None` if the slot was cleared or lost.
    pub fn into_keys(self) -> Option<ChangedKeys> {
        (Arc::weak_count(&self.0) > 0).then(|| std::mem::take(&mut *self.0.lock()))
    }
}

#[derive(Default)]
pub(crate) struct Observers {
    key_changes: Vec<Weak<Mutex<ChangedKeys>>>,
    watches: HashMap<Vec<u8>, SmallVec<[WatchFlag; 2]>>,
    /// Each key's blocked commands, by the sequence number of their registration.
    waiters: HashMap<Vec<u8>, BTreeMap<u64, Arc<Waiter>>>,
    /// The number of each key's `waiters` that read a stream.
    stream_waiter_counts: HashMap<Vec<u8>, usize>,
    /// The keys of the blocked commands that have several, each with the number of its uses.
    linked_keys: HashMap<Vec<u8>, usize>,
    pub tracked_keys: TrackedKeys,
}

fn decrement_count(counts: &mut HashMap<Vec<u8>, usize>, key: &[u8]) {
    match counts.get_mut(key) {
        Some(count @ 2..) => *count -= 1,
        _ => _ = counts.remove(key),
    }
}

impl Observers {
    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
            && self.waiters.is_empty()
            && self.tracked_keys.is_empty()
            && self.key_changes.is_empty()
    }

    pub fn track_changes(&mut self) -> KeyChanges {
        let changes = Arc::default();
        self.key_changes.retain(|changes| changes.strong_count() > 0);
        self.key_changes.push(Arc::downgrade(&changes));
        KeyChanges(changes)
    }

    /// `table` includes the write to `key`, which cannot be evicted before it commits.
    pub fn record_change(&mut self, key: &[u8], table: &SlotTable, now_ms: u64) {
        self.key_changes.retain(|changes| {
            let Some(changes) = changes.upgrade() else { return false };
            changes.lock().insert(key.to_vec(), table.has_live_name(key, now_ms));
            true
        });
    }

    /// Returns whether `flag` did not watch `key` already.
    pub fn add_watch(&mut self, key: &[u8], flag: &WatchFlag) -> bool {
        let flags = self.watches.entry(key.to_vec()).or_default();
        let is_new = !flags.iter().any(|other| Arc::ptr_eq(other, flag));
        if is_new {
            flags.push(flag.clone());
        }
        is_new
    }

    pub fn remove_watch(&mut self, key: &[u8], flag: &WatchFlag) {
        let Some(flags) = self.watches.get_mut(key) else { return };
        flags.retain(|other| !Arc::ptr_eq(other, flag));
        if flags.is_empty() {
            self.watches.remove(key);
        }
    }

    pub fn add_waiter(&mut self, waiter: &Arc<Waiter>) {
        for key in &waiter.keys {
            let waiters = self.waiters.entry(key.clone()).or_default();
            if waiters.insert(waiter.sequence_number, waiter.clone()).is_none()
                && waiter.is_stream_read()
            {
                *self.stream_waiter_counts.entry(key.clone()).or_default() += 1;
            }
        }
        waiter.visit_linked_keys(|key| *self.linked_keys.entry(key.to_vec()).or_default() += 1);
    }

    /// Does nothing if `waiter` is not registered.
    pub fn remove_waiter(&mut self, waiter: &Waiter) {
        let mut was_registered = false;
        for key in &waiter.keys {
            let Some(waiters) = self.waiters.get_mut(key) else { continue };
            let is_removed = waiters.remove(&waiter.sequence_number).is_some();
            was_registered |= is_removed;
            if is_removed && waiter.is_stream_read() {
                decrement_count(&mut self.stream_waiter_counts, key);
            }
            if waiters.is_empty() {
                self.waiters.remove(key);
            }
        }
        if was_registered {
            waiter.visit_linked_keys(|key| decrement_count(&mut self.linked_keys, key));
        }
    }

    /// Calls `visit` for each key that blocked commands may need after a write to `keys`. Serving
    /// one can enable another, so this includes all linked keys of the slot.
    pub fn visit_waiter_requirements<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
        mut visit: impl FnMut(&[u8]),
    ) {
        let mut has_waiters = false;
        for key in keys.filter(|&key| self.waiters.contains_key(key)) {
            has_waiters = true;
            visit(key);
        }
        if has_waiters {
            self.linked_keys.keys().for_each(|key| visit(key));
        }
    }

    pub fn is_waiter_key(&self, key: &[u8]) -> bool {
        self.waiters.contains_key(key) || self.linked_keys.contains_key(key)
    }

    pub fn has_stream_waiter(&self, key: &[u8]) -> bool {
        self.stream_waiter_counts.contains_key(key)
    }

    pub fn count_waiters(&self, key: &[u8]) -> usize {
        self.waiters.get(key).map_or(0, BTreeMap::len)
    }

    /// The oldest waiter on `key` whose sequence number is at least `min_sequence_number`.
    pub fn find_waiter(&self, key: &[u8], min_sequence_number: u64) -> Option<Arc<Waiter>> {
        Some(self.waiters.get(key)?.range(min_sequence_number..).next()?.1.clone())
    }

    /// Appends `key` to `ready_keys` if it has waiters.
    pub fn handle_modification(
        &mut self,
        key: &[u8],
        writer: Option<ClientId>,
        tracking: &Tracking,
        ready_keys: &mut VecDeque<Vec<u8>>,
    ) {
        // `remove` hashes the key even if the map is empty.
        if !self.watches.is_empty() {
            self.watches.remove(key).iter().flatten().for_each(|flag| flag.store(true, Relaxed));
        }
        if self.waiters.contains_key(key) {
            ready_keys.push_back(key.to_vec());
        }
        self.tracked_keys.invalidate_key(key, writer, tracking);
    }

    /// Fails the watches of the keys for which `contains_key` holds, before FLUSHALL removes them.
    pub fn fail_watches(&mut self, mut contains_key: impl FnMut(&[u8]) -> bool) {
        let failed = self.watches.extract_if(|key, _| contains_key(key));
        failed.flat_map(|(_, flags)| flags).for_each(|flag| flag.store(true, Relaxed));
    }

    /// FLUSHALL itself fails watches and tells caching clients to drop everything.
    pub fn handle_clear(&mut self, ready_keys: &mut VecDeque<Vec<u8>>) {
        self.key_changes.clear();
        ready_keys.extend(self.waiters.keys().cloned());
    }

    pub fn handle_slot_loss(mut self, tracking: &Tracking) {
        self.fail_watches(|_| true);
        self.waiters.values().flat_map(BTreeMap::values).for_each(|waiter| waiter.request_retry());
        self.tracked_keys.invalidate_all(tracking);
    }
}
