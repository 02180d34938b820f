//! Invalidation messages for client-side caches (CLIENT TRACKING).
//!
//! A key is invalidated when a write to it executes, before the commit. That is safe because
//! tracking connections read the latest view: a repeated read waits for the write. A BCAST client
//! may read through any connection, so all of them read that view while the node has one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use crossbeam_utils::CachePadded;
use indexmap::IndexMap;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use tercet_log::Slot;
use tercet_resp::hash_slot;

use crate::acl::{User, Users};
use crate::clients::{Client, ClientId};
use crate::config::ComputeConfig;
use crate::settings::Settings;

/// At the node's limit, a slot with fewer keys still grows, and the maintenance thread makes room.
const MIN_KEYS_PER_SLOT: usize = 16;
/// The memory of a tracked key's entry, without its name.
const KEY_OVERHEAD_BYTES: usize = 80;

/// What a node tracks at most.
#[derive(Clone, Copy)]
pub(crate) struct TrackingLimits {
    /// 0 for no limit.
    key_count: usize,
    byte_count: usize,
}

impl TrackingLimits {
    pub fn new(config: &ComputeConfig, settings: &Settings) -> Self {
        Self { key_count: settings.tracking_max_key_count, byte_count: config.max_tracking_bytes }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum TrackingMode {
    #[default]
    AllReads,
    OptIn,
    OptOut,
    Broadcast,
}

#[derive(Clone, Default)]
pub(crate) struct TrackingOptions {
    pub redirect: Option<Arc<Client>>,
    pub skips_own_writes: bool,
    pub prefixes: Vec<Vec<u8>>,
}

/// One connection's tracking. Key tables refer to it weakly, so dropping it ends the tracking.
pub(crate) struct Tracker {
    pub client: Arc<Client>,
    pub options: RwLock<TrackingOptions>,
    /// Any version of the connection's user. BCAST names only the keys that the current one may read.
    user: RwLock<Arc<User>>,
    /// The running transaction or script has tracked a key after a write that is not logged yet.
    pub has_read_after_write: AtomicBool,
    deferral: Mutex<Deferral>,
}

/// An invalidation must not overtake the reply that it invalidates.
#[derive(Default)]
struct Deferral {
    /// The slots in which the running request has tracked keys.
    slots: BTreeSet<Slot>,
    invalidations: Vec<Option<Vec<Vec<u8>>>>,
}

impl Tracker {
    pub fn new(client: Arc<Client>, user: Arc<User>) -> Self {
        let (options, has_read_after_write, deferral) = Default::default();
        Self { client, options, user: RwLock::new(user), has_read_after_write, deferral }
    }

    pub fn set_user(&self, user: Arc<User>) {
        *self.user.write() = user;
    }

    /// Keeps the invalidations for `slot` until [`Self::finish_request`].
    pub fn defer_invalidations(&self, slot: Slot) {
        self.deferral.lock().slots.insert(slot);
    }

    /// The session must add the request's reply to its output before it next takes messages.
    pub fn finish_request(&self) {
        self.has_read_after_write.store(false, Relaxed);
        let Deferral { invalidations, .. } = std::mem::take(&mut *self.deferral.lock());
        for keys in invalidations {
            let keys = keys.as_ref().map(|keys| Vec::from_iter(keys.iter().map(Vec::as_slice)));
            self.push_invalidation(keys.as_deref());
        }
    }

    fn skips_writer(&self, writer: Option<ClientId>) -> bool {
        writer == Some(self.client.id) && self.options.read_recursive().skips_own_writes
    }

    /// `None` for `keys` invalidates every key.
    fn send_invalidation(&self, keys: Option<&[&[u8]]>, writer: Option<ClientId>) {
        if self.skips_writer(writer) {
            return;
        }
        let Deferral { slots, invalidations } = &mut *self.deferral.lock();
        let is_deferred = !slots.is_empty()
            && keys.is_none_or(|keys| keys.iter().any(|key| slots.contains(&hash_slot(key))));
        if is_deferred {
            invalidations.push(keys.map(|keys| keys.iter().map(|key| key.to_vec()).collect()));
        }
        // The keys that were cached earlier must not wait.
        if !is_deferred || keys.is_none() {
            self.push_invalidation(keys);
        }
    }

    fn push_invalidation(&self, keys: Option<&[&[u8]]>) {
        let options = self.options.read_recursive();
        let receiver = options.redirect.as_ref().unwrap_or(&self.client);
        if receiver.is_killed() {
            return self.client.push_message(|push| {
                if push.is_resp3() {
                    push.write_push_header(2);
                    push.write_bulk("tracking-redir-broken");
                    push.write_integer(receiver.id as i64);
                }
            });
        }
        receiver.push_message(|push| {
            if push.is_resp3() {
                push.write_push_header(2);
                push.write_bulk("invalidate");
            } else if options.redirect.is_some() && receiver.is_subscribed() {
                push.write_push_header(3);
                push.write_bulk("message");
                push.write_bulk("__redis__:invalidate");
            } else {
                return;
            }
            match keys {
                Some(keys) => push.write_bulk_array(keys),
                None => push.write_null(),
            }
        });
    }
}

/// The node's tracking connections.
#[derive(Default)]
pub(crate) struct Tracking {
    key_trackers: RwLock<BTreeMap<ClientId, Arc<Tracker>>>,
    broadcast_trackers: RwLock<BTreeMap<ClientId, Arc<Tracker>>>,
    has_broadcast_trackers: AtomicBool,
    /// `None` until they first change.
    users: RwLock<Option<Arc<Users>>>,
    key_count: CachePadded<AtomicUsize>,
    /// The lengths of the keys.
    name_bytes: CachePadded<AtomicUsize>,
    /// Pairs of a key and a client.
    item_count: CachePadded<AtomicUsize>,
}

impl Tracking {
    pub fn register(&self, tracker: &Arc<Tracker>, mode: TrackingMode) {
        if mode == TrackingMode::Broadcast {
            let mut trackers = self.broadcast_trackers.write();
            trackers.insert(tracker.client.id, tracker.clone());
            self.has_broadcast_trackers.store(true, Relaxed);
        } else {
            self.key_trackers.write().insert(tracker.client.id, tracker.clone());
        }
    }

    /// Tells the target of a REDIRECT to drop its cache, which nothing invalidates any more.
    pub fn unregister(&self, id: ClientId) {
        let key_tracker = self.key_trackers.write().remove(&id);
        let mut trackers = self.broadcast_trackers.write();
        let tracker = trackers.remove(&id).or(key_tracker);
        self.has_broadcast_trackers.store(!trackers.is_empty(), Relaxed);
        drop(trackers);
        let is_other_client = |receiver: &Arc<Client>| receiver.id != id && !receiver.is_killed();
        if let Some(tracker) = tracker
            && tracker.options.read_recursive().redirect.as_ref().is_some_and(is_other_client)
        {
            tracker.push_invalidation(None);
        }
    }

    pub fn get_client_count(&self) -> usize {
        self.key_trackers.read().len() + self.broadcast_trackers.read().len()
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count.load(Relaxed)
    }

    pub fn count_prefixes(&self) -> usize {
        let trackers = self.broadcast_trackers.read();
        let prefixes =
            trackers.values().flat_map(|tracker| tracker.options.read().prefixes.clone());
        prefixes.collect::<BTreeSet<_>>().len()
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count.load(Relaxed)
    }

    #[inline]
    fn get_used_bytes(&self) -> usize {
        self.name_bytes.load(Relaxed) + self.get_key_count() * KEY_OVERHEAD_BYTES
    }

    /// Whether keys must be invalidated, so that every slot has room for new ones.
    pub fn needs_trimming(&self, limits: TrackingLimits) -> bool {
        (1..self.get_key_count()).contains(&limits.key_count)
            || self.get_used_bytes() > limits.byte_count / 10 * 9
    }

    pub fn has_broadcast_trackers(&self) -> bool {
        self.has_broadcast_trackers.load(Relaxed)
    }

    /// A BCAST client may now read, through any connection, a key whose invalidation it has not got.
    pub fn set_users(&self, previous: &Users, next: Arc<Users>) {
        *self.users.write() = Some(next);
        for tracker in self.broadcast_trackers.read().values() {
            let user = previous.find_current_version(&tracker.user.read()).cloned();
            if !user.is_some_and(|user| user.can_read_all_keys()) {
                tracker.send_invalidation(None, None);
            }
        }
    }

    /// Sends one message for each prefix that any of `keys` has.
    pub fn broadcast_invalidations(&self, keys: &BTreeSet<&[u8]>, writer: Option<ClientId>) {
        let users = self.users.read();
        for tracker in self.broadcast_trackers.read().values() {
            let (options, user) = (tracker.options.read(), tracker.user.read());
            let Some(user) =
                users.as_ref().map_or(Some(&*user), |users| users.find_current_version(&user))
            else {
                continue;
            };
            for prefix in &options.prefixes {
                // On an empty vector's dangling pointer, `memcmp` takes a slow microcode assist.
                let has_prefix = |key: &&[u8]| prefix.is_empty() || key.starts_with(prefix);
                let matches: SmallVec<[_; 4]> = keys
                    .iter()
                    .copied()
                    .filter(has_prefix)
                    .filter(|key| user.can_read_key(key))
                    .collect();
                if !matches.is_empty() {
                    tracker.send_invalidation(Some(&matches), writer);
                }
            }
        }
    }

    /// The keys that broadcast clients have cached from a lost slot are unknown.
    pub fn invalidate_broadcast_caches(&self) {
        let trackers = self.broadcast_trackers.read();
        trackers.values().for_each(|tracker| tracker.send_invalidation(None, None));
    }

    pub fn invalidate_all_caches(&self) {
        self.invalidate_broadcast_caches();
        self.key_trackers.read().values().for_each(|tracker| tracker.send_invalidation(None, None));
    }
}

/// Sorted by address.
type TrackerSet = SmallVec<[Weak<Tracker>; 2]>;

/// The keys of one slot that clients may have cached.
#[derive(Default)]
pub(crate) struct TrackedKeys(IndexMap<Box<[u8]>, TrackerSet>);

impl TrackedKeys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Past the node's `limits`, random keys are invalidated, possibly `key` itself.
    pub fn add_key(
        &mut self,
        key: &[u8],
        tracker: &Arc<Tracker>,
        tracking: &Tracking,
        limits: TrackingLimits,
    ) {
        self.insert_key(key, tracker, tracking, limits.key_count);
        while tracking.get_used_bytes() > limits.byte_count && !self.is_empty() {
            self.invalidate_random_key(tracking);
        }
    }

    fn insert_key(
        &mut self,
        key: &[u8],
        tracker: &Arc<Tracker>,
        tracking: &Tracking,
        max_key_count: usize,
    ) {
        let index = self.0.get_index_of(key).unwrap_or_else(|| {
            tracking.name_bytes.fetch_add(key.len(), Relaxed);
            let key_count = tracking.key_count.fetch_add(1, Relaxed);
            if (1..=key_count).contains(&max_key_count) && self.0.len() >= MIN_KEYS_PER_SLOT {
                self.invalidate_random_key(tracking);
            }
            self.0.insert_full(key.into(), TrackerSet::new()).0
        });
        let trackers = &mut self.0[index];
        if let Err(index) = trackers.binary_search_by_key(&Arc::as_ptr(tracker), Weak::as_ptr) {
            trackers.insert(index, Arc::downgrade(tracker));
            tracking.item_count.fetch_add(1, Relaxed);
            let length = trackers.len();
            if length.is_power_of_two() {
                trackers.retain(|tracker| tracker.strong_count() > 0);
                tracking.item_count.fetch_sub(length - trackers.len(), Relaxed);
            }
        }
    }

    pub fn invalidate_key(&mut self, key: &[u8], writer: Option<ClientId>, tracking: &Tracking) {
        if let Some(index) = self.0.get_index_of(key) {
            self.invalidate_index(index, writer, tracking);
        }
    }

    pub fn invalidate_random_key(&mut self, tracking: &Tracking) {
        if !self.is_empty() {
            self.invalidate_index(rand::random_range(0..self.0.len()), None, tracking);
        }
    }

    pub fn invalidate_all(&mut self, tracking: &Tracking) {
        (0..self.0.len()).rev().for_each(|index| self.invalidate_index(index, None, tracking));
    }

    /// Forgets every key without sending messages.
    pub fn clear(&mut self, tracking: &Tracking) {
        tracking.item_count.fetch_sub(self.0.values().map(TrackerSet::len).sum(), Relaxed);
        tracking.name_bytes.fetch_sub(self.0.keys().map(|key| key.len()).sum(), Relaxed);
        tracking.key_count.fetch_sub(std::mem::take(&mut self.0).len(), Relaxed);
    }

    fn invalidate_index(&mut self, index: usize, writer: Option<ClientId>, tracking: &Tracking) {
        let (key, trackers) = self.0.swap_remove_index(index).expect("the index is in bounds");
        tracking.key_count.fetch_sub(1, Relaxed);
        tracking.name_bytes.fetch_sub(key.len(), Relaxed);
        tracking.item_count.fetch_sub(trackers.len(), Relaxed);
        for tracker in trackers.iter().filter_map(Weak::upgrade) {
            tracker.send_invalidation(Some(&[&key]), writer);
            // Without a message, the client caches what it has read after its own write.
            if tracker.skips_writer(writer) && tracker.has_read_after_write.load(Relaxed) {
                self.insert_key(&key, &tracker, tracking, 0);
            }
        }
    }
}
