//! Finds expired keys without indexing every deadline.
//!
//! The schedule holds only the earliest deadlines, those before its `horizon_ms`. When time
//! reaches the horizon, an incremental sweep of the table refills it. That costs about one byte
//! per expiring key, and at most `SWEEP_RATIO` entry visits per scheduled deadline.

use std::collections::BTreeSet;

const SWEEP_RATIO: usize = 32;
/// The capacity of one `BTreeSet` node.
const MIN_CAPACITY: usize = 11;

pub(crate) struct ExpirySchedule {
    /// (deadline, key hash). Includes every deadline before `horizon_ms`, except those of keys
    /// that a running sweep has not reached.
    deadlines: BTreeSet<(u64, u64)>,
    horizon_ms: u64,
    /// A lower bound of the first element of `deadlines`, which is readable without a cache miss.
    earliest_ms: u64,
    /// The scan cursor of the running sweep.
    pub sweep_cursor: Option<u64>,
}

impl Default for ExpirySchedule {
    fn default() -> Self {
        Self {
            deadlines: BTreeSet::new(),
            horizon_ms: u64::MAX,
            earliest_ms: u64::MAX,
            sweep_cursor: None,
        }
    }
}

impl ExpirySchedule {
    #[inline]
    pub fn insert(&mut self, deadline_ms: u64, key_hash: u64, key_count: usize) {
        if deadline_ms >= self.horizon_ms {
            return;
        }
        if self.deadlines.len() >= MIN_CAPACITY.max(key_count / SWEEP_RATIO)
            && let Some(&(last_ms, _)) = self.deadlines.last()
        {
            self.horizon_ms = deadline_ms.max(last_ms);
            if deadline_ms >= last_ms {
                return;
            }
            self.deadlines.pop_last();
        }
        self.deadlines.insert((deadline_ms, key_hash));
        self.earliest_ms = self.earliest_ms.min(deadline_ms);
    }

    #[inline]
    pub fn remove(&mut self, deadline_ms: u64, key_hash: u64) {
        if deadline_ms <= self.horizon_ms {
            self.deadlines.remove(&(deadline_ms, key_hash));
        }
    }

    /// Removes a deadline that has passed, and returns its key hash.
    pub fn pop_due(&mut self, now_ms: u64) -> Option<u64> {
        self.earliest_ms = self.deadlines.first().map_or(u64::MAX, |&(deadline_ms, _)| deadline_ms);
        if self.earliest_ms >= now_ms {
            return None;
        }
        self.deadlines.pop_first().map(|(_, key_hash)| key_hash)
    }

    /// Starts a sweep if the horizon has passed, and returns the cursor of the running sweep.
    pub fn poll_sweep(&mut self, now_ms: u64) -> Option<u64> {
        if self.sweep_cursor.is_none() && self.horizon_ms < now_ms {
            self.horizon_ms = u64::MAX;
            self.sweep_cursor = Some(0);
        }
        self.sweep_cursor
    }

    #[inline]
    pub fn next_work_ms(&self) -> Option<u64> {
        if self.sweep_cursor.is_some() {
            return Some(0);
        }
        self.earliest_ms.min(self.horizon_ms).checked_add(1)
    }
}
