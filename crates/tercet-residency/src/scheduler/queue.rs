//! The order in which loads start.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::Time;

use crate::Priority;
use crate::load::{Load, Work};

/// The first retry of a catch-up follows within this time, because clients wait for it.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) struct LoadQueue {
    max_running_count: usize,
    waiting: BTreeMap<(Priority, u64), Load>,
    delayed: BTreeMap<(Time, u64), Load>,
    /// The running paced loads, by the priority with which they were created.
    running_counts: BTreeMap<Priority, usize>,
    started: Vec<Load>,
    sequence_number: u64,
}

impl LoadQueue {
    pub fn new(max_running_count: usize) -> Self {
        let (waiting, delayed, running_counts, started, sequence_number) = Default::default();
        Self { max_running_count, waiting, delayed, running_counts, started, sequence_number }
    }

    pub fn push(&mut self, now: Time, mut load: Load) {
        self.sequence_number += 1;
        if load.attempt > 0 {
            let delay = MIN_RETRY_DELAY.saturating_mul(1 << (load.attempt - 1).min(16));
            self.delayed.insert((now + delay.min(MAX_RETRY_DELAY), self.sequence_number), load);
            return;
        }
        if matches!(load.work, Work::Scan(_) | Work::MemberRange(..)) {
            load.replica_offset = self.sequence_number as usize;
        }
        self.enqueue(self.sequence_number, load);
    }

    fn enqueue(&mut self, sequence_number: u64, load: Load) {
        if load.is_paced() {
            self.waiting.insert((load.get_priority(), sequence_number), load);
        } else {
            self.started.push(load);
        }
    }

    /// Call it after a key has become demanded.
    pub fn update_priorities(&mut self) {
        let keys = (Priority::OwnedKey, 0)..(Priority::HandoffKey, 0);
        let promoted = self.waiting.extract_if(keys, |key, load| load.get_priority() != key.0);
        for ((_, sequence_number), load) in Vec::from_iter(promoted) {
            self.enqueue(sequence_number, load);
        }
    }

    pub fn handle_finished(&mut self, load: &Load) {
        if load.is_paced() {
            *self.running_counts.entry(load.priority).or_default() -= 1;
        }
    }

    pub fn next_timeout(&self) -> Option<Time> {
        self.delayed.keys().next().map(|key| key.0)
    }

    /// A load never waits for those of a lower priority, which the pacer slows instead.
    pub fn start_loads(&mut self, now: Time) -> Vec<Load> {
        while let Some(entry) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, sequence_number), load) = entry.remove_entry();
            self.enqueue(sequence_number, load);
        }
        while let Some(entry) = self.waiting.first_entry() {
            let priority = entry.key().0;
            let running_count: usize = self.running_counts.range(..=priority).map(|e| e.1).sum();
            if running_count >= self.max_running_count {
                break;
            }
            let load = Load { priority, ..entry.remove() };
            *self.running_counts.entry(priority).or_default() += 1;
            self.started.push(load);
        }
        std::mem::take(&mut self.started)
    }
}

#[cfg(test)]
mod tests {
    use tercet_log::HashRange;

    use super::*;

    #[test]
    fn takeover_does_not_wait_for_a_running_handoff() {
        let mut queue = LoadQueue::new(2);
        let mut start_scans = |priority| {
            for _ in 0..3 {
                queue.push(Time(0), Load::new(Work::Scan(HashRange::ALL), Vec::new(), priority));
            }
            queue.start_loads(Time(0))
        };
        assert_eq!(start_scans(Priority::HandoffScan).len(), 2);
        let takeover_loads = start_scans(Priority::OwnedScan);
        assert_eq!(takeover_loads.len(), 2);
        queue.handle_finished(&takeover_loads[0]);
        let priorities = Vec::from_iter(queue.start_loads(Time(0)).iter().map(Load::get_priority));
        assert_eq!(priorities, [Priority::OwnedScan]);
    }
}
