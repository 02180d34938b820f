//! Measures for how long conditions have held.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::Time;

/// A key's timer runs for as long as the key is observed in every round.
pub struct ConditionTimers<K> {
    /// The first and the latest observation of each key.
    observations: BTreeMap<K, (Time, Time)>,
}

impl<K> Default for ConditionTimers<K> {
    fn default() -> Self {
        Self { observations: BTreeMap::new() }
    }
}

impl<K: Ord> ConditionTimers<K> {
    /// Records that the condition holds for `key`, and returns for how long it has.
    pub fn observe_key(&mut self, key: K, now: Time) -> Duration {
        let (first_time, last_time) = self.observations.entry(key).or_insert((now, now));
        *last_time = now;
        now.duration_since(*first_time)
    }

    /// Resets the keys that were not observed at `now`.
    pub fn finish_round(&mut self, now: Time) {
        self.observations.retain(|_, (_, last_time)| *last_time == now);
    }

    /// Whether the condition held for `key` in the previous round.
    pub fn contains_key(&self, key: &K) -> bool {
        self.observations.contains_key(key)
    }
}
