//! Delays the repetition of moves that have failed, since each attempt stops its slots for seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::Time;

/// Outlasts the claim timeouts of two other nodes, so that claims do not alternate between two.
const MIN_DELAY: Duration = Duration::from_secs(9);
const MAX_DELAY: Duration = Duration::from_secs(120);
const DELAY_FACTOR: u32 = 4;
/// After its delay, a failure is remembered for this long.
const RETENTION: Duration = Duration::from_secs(60);

pub struct RetryDelays<K> {
    /// The last delay of each key, and its end.
    delays: BTreeMap<K, (Duration, Time)>,
}

impl<K> Default for RetryDelays<K> {
    fn default() -> Self {
        Self { delays: BTreeMap::new() }
    }
}

impl<K: Ord> RetryDelays<K> {
    /// With `increases_delay`, a failure after the previous delay has ended gets a longer one.
    pub fn record_failure(&mut self, key: K, now: Time, increases_delay: bool) {
        self.delays.retain(|_, (_, end_time)| now < *end_time + RETENTION);
        let (delay, end_time) = self.delays.entry(key).or_insert((MIN_DELAY, now + MIN_DELAY));
        if increases_delay && now >= *end_time {
            *delay = MAX_DELAY.min(*delay * DELAY_FACTOR);
            *end_time = now + *delay;
        }
        *end_time = (now + MIN_DELAY).max(*end_time);
    }

    pub fn is_delayed(&self, key: &K, now: Time) -> bool {
        self.delays.get(key).is_some_and(|&(_, end_time)| now < end_time)
    }
}
