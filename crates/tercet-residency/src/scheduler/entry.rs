//! What the scheduler knows about one slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tercet_cluster::ReplicaSet;
use tercet_log::{Lsn, Time};

use super::catch_up::CatchUp;
use super::hot_keys::HotKeyState;
use crate::Priority;
use crate::follower::Follower;
use crate::load::{ActiveBytes, Destination, KeyLoad, KeyResult, Listing, Work};

/// What a slot's table should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// The node owns the table, and loads all keys.
    Owned,
    /// The node is the slot's successor, and follows its large keys and hot keys.
    Successor,
    /// The slot will return, so the table that the node had is followed as it is.
    Retained,
    /// The node is the target of a handoff, and follows the large keys and hot keys.
    HotKeys,
    /// The same with all keys.
    AllKeys,
    /// The slot is assigned to the node, so its table is followed as it is, even if memory is short.
    Assigned,
    /// A claim takes the table once it has the last records, or else serves without it.
    CatchUp(CatchUp),
}

impl Goal {
    pub(super) fn get_key_priority(self) -> Priority {
        match self {
            Self::Owned | Self::Assigned | Self::CatchUp(_) => Priority::OwnedKey,
            Self::HotKeys | Self::AllKeys => Priority::HandoffKey,
            Self::Successor | Self::Retained => Priority::SuccessorKey,
        }
    }

    pub(super) fn get_hot_key_priority(self) -> Priority {
        match self.get_key_priority() {
            Priority::OwnedKey => Priority::OwnedHotKeys,
            Priority::HandoffKey => Priority::HandoffHotKeys,
            _ => Priority::SuccessorHotKeys,
        }
    }

    pub(super) fn is_handoff(self) -> bool {
        matches!(self, Self::HotKeys | Self::AllKeys)
    }

    /// Whether the slot is listed periodically.
    pub(super) fn follows_listings(self) -> bool {
        matches!(self, Self::Successor | Self::HotKeys)
    }
}

/// Dropped when a key's load has ended, for any reason.
pub type KeyWaiter = Box<dyn Send>;

pub(super) enum KeyState {
    Loading(Arc<KeyLoad>, Vec<KeyWaiter>),
    /// Only a successor remembers this.
    Loaded,
}

pub(super) struct Entry {
    pub goal: Goal,
    pub replicas: ReplicaSet,
    pub destination: Arc<Destination>,
    pub keys: BTreeMap<Bytes, KeyState>,
    pub hot_keys: HotKeyState,
    /// For each listed key that has been loaded, its size in memory per byte of storage's estimate.
    pub size_ratios: BTreeMap<Bytes, f64>,
    /// The loads of `destination` that have not finished, by kind.
    pub list_count: u32,
    pub log_count: u32,
    pub apply_count: u32,
    pub scan_count: u32,
    pub trim_count: u32,
    /// The size of an owned table's keys that the last sweep found in use.
    pub active_bytes: ActiveBytes,
    /// As far as the node knows, all replicas have the last list of the owned slot's hot keys.
    pub is_list_published: bool,
    /// The last one. Its large keys are kept only for [`Goal::Successor`].
    pub listing: Option<Box<Listing>>,
    pub is_listing_stale: bool,
    /// A committed LSN, and when the followed table should have received it.
    pub expected_lsn: (Lsn, Time),
    /// A moving average of the records between two listings.
    pub write_rate: f32,
    /// The followed table may hold other keys than `keys`.
    pub needs_trimming: bool,
}

impl Entry {
    pub fn new(goal: Goal, replicas: ReplicaSet, destination: Arc<Destination>) -> Self {
        Self {
            goal,
            replicas,
            needs_trimming: destination.follower.is_some(),
            destination,
            keys: BTreeMap::new(),
            hot_keys: HotKeyState::default(),
            size_ratios: BTreeMap::new(),
            list_count: 0,
            log_count: 0,
            apply_count: 0,
            scan_count: 0,
            trim_count: 0,
            active_bytes: ActiveBytes::default(),
            is_list_published: false,
            listing: None,
            is_listing_stale: false,
            expected_lsn: (0, Time(0)),
            write_rate: 0.0,
        }
    }

    pub fn get_follower(&self) -> Option<&Arc<Follower>> {
        self.destination.follower.as_ref()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.get_follower().map_or(0, |follower| follower.get_memory_bytes())
    }

    pub fn get_load_count(&mut self, work: &Work) -> Option<&mut u32> {
        match work {
            Work::List { .. } => Some(&mut self.list_count),
            Work::Follow(_) | Work::CatchUp { .. } => Some(&mut self.log_count),
            Work::Apply => Some(&mut self.apply_count),
            Work::Scan(_) => Some(&mut self.scan_count),
            Work::Trim(..) => Some(&mut self.trim_count),
            Work::HotKeys { .. } => Some(&mut self.hot_keys.loading_count),
            _ => None,
        }
    }

    pub fn finish_key(&mut self, key: Bytes, result: KeyResult) {
        let state = self.keys.remove(&key);
        match (self.goal, result, state) {
            // A successor tries again.
            (Goal::Owned, ..) | (Goal::Successor, KeyResult::Skipped, _) => return,
            (
                Goal::Successor,
                KeyResult::Loaded { size_bytes },
                Some(KeyState::Loading(load, _)),
            ) => {
                let ratio = size_bytes as f64 / load.estimated_bytes.max(1) as f64;
                self.size_ratios.insert(key.clone(), ratio);
            }
            _ => {}
        }
        self.keys.insert(key, KeyState::Loaded);
    }

    pub fn count_loading_keys(&self) -> usize {
        self.keys.values().filter(|state| matches!(state, KeyState::Loading(..))).count()
    }

    /// The listed large keys that are neither loaded nor loading.
    pub fn count_excess_keys(&self) -> usize {
        let listed_keys = self.listing.iter().flat_map(|listing| listing.large_keys.keys());
        listed_keys.filter(|&key| !self.keys.contains_key(key)).count()
    }

    pub fn has_large_keys_loaded(&self) -> bool {
        self.listing.is_some() && self.keys.values().all(|state| matches!(state, KeyState::Loaded))
    }

    pub fn needs_listing(&self) -> bool {
        let is_due = match self.goal {
            Goal::Owned => self.listing.is_none(),
            Goal::Successor => self.listing.is_none() || self.is_listing_stale,
            // A table that cannot catch up is replaced before anything is loaded into it.
            Goal::HotKeys | Goal::AllKeys => {
                (self.listing.is_none() || self.goal.follows_listings() && self.is_listing_stale)
                    && self.get_follower().is_none_or(|follower| follower.has_reached_log_end())
            }
            Goal::Retained | Goal::Assigned | Goal::CatchUp(_) => false,
        };
        is_due && self.list_count == 0
    }

    pub fn is_active(&self) -> bool {
        let has_large_keys = self.listing.as_ref().is_some_and(|last| !last.large_keys.is_empty());
        let has_hot_keys = !self.hot_keys.selection.list.hash_prefixes.is_empty();
        self.get_follower().is_some()
            || has_large_keys
            || self.goal.follows_listings()
                && (self.listing.is_none() || self.is_listing_stale || has_hot_keys)
    }

    pub fn is_loaded(&self) -> bool {
        self.has_large_keys_loaded() && self.scan_count == 0
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.destination.cancel();
    }
}
