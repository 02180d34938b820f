//! Detects a slot whose large keys evict each other, because together they exceed the memory limit.
//!
//! A script or transaction starts over for each large key that it lacks. In such a slot it would never
//! find all of them resident, so it loads them under the slot's lock instead.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::{Slot, Time};

use super::ResidencyManager;
use crate::replication::read_time;

/// A slot's loads are forgotten if the next starts this long after the last has ended.
const MAX_LOAD_INTERVAL: Duration = Duration::from_secs(10);
/// Exceeds the time of any load.
const RETENTION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct RecentLoads {
    slots: Mutex<HashMap<Slot, SlotLoads>>,
    hasher: ahash::RandomState,
}

#[derive(Default)]
struct SlotLoads {
    total_bytes: u64,
    end_time: Time,
    /// By the hash of the key.
    end_times: HashMap<u64, Time>,
    has_reloaded_key: bool,
}

impl ResidencyManager {
    /// Call when a load of `key` has succeeded. Several callers may have waited for the same load.
    pub(super) fn record_large_load(
        &self,
        slot: Slot,
        key: &[u8],
        byte_count: u64,
        start_time: Time,
    ) {
        let (now, key_hash) = (read_time(), self.recent_loads.hasher.hash_one(key));
        let mut slots = self.recent_loads.slots.lock();
        slots.retain(|&other, loads| {
            start_time < loads.end_time + if other == slot { MAX_LOAD_INTERVAL } else { RETENTION }
        });
        let loads = slots.entry(slot).or_default();
        let previous_end_time = loads.end_times.insert(key_hash, now);
        loads.end_time = now;
        if previous_end_time.is_none_or(|time| time < start_time) {
            loads.total_bytes += byte_count;
            loads.has_reloaded_key |= previous_end_time.is_some();
        }
    }

    pub(super) fn was_loaded_recently(&self, slot: Slot, key: &[u8]) -> bool {
        let (slots, key_hash) =
            (self.recent_loads.slots.lock(), self.recent_loads.hasher.hash_one(key));
        let end_time = slots.get(&slot).and_then(|loads| loads.end_times.get(&key_hash));
        end_time.is_some_and(|&time| read_time() < time + MAX_LOAD_INTERVAL)
    }

    /// Whether the recent loads of `slot` exceed the memory limit, and have repeated a key.
    pub fn is_slot_thrashing(&self, slot: Slot) -> bool {
        self.recent_loads.slots.lock().get(&slot).is_some_and(|loads| {
            loads.has_reloaded_key
                && loads.total_bytes > self.memory.limit_bytes()
                && read_time() < loads.end_time + MAX_LOAD_INTERVAL
        })
    }
}
