//! The order in which loads start.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tercet_log::Time;

use crate::Priority;
use crate::load::{KeyLoad, Load, Work};

/// The first retry of a catch-up follows within this time, because clients wait for it.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) struct LoadQueue {
    max_running_count: usize,
    /// No scan of an owned slot starts.
    pub are_scans_paused: bool,
    /// By priority, by whether the load is new work, and by age. The keys that are being built
    /// finish before others begin.
    waiting: BTreeMap<(Priority, bool, u64), Load>,
    demanded_keys: Vec<Weak<KeyLoad>>,
    delayed: BTreeMap<(Time, u64), Load>,
    /// The running paced loads, by the priority with which they were created.
    running_counts: BTreeMap<Priority, usize>,
    started: Vec<Load>,
    sequence_number: u64,
}

impl LoadQueue {
    pub fn new(max_running_count: usize) -> Self {
        let (waiting, demanded_keys, delayed, running_counts, started, sequence_number) =
            Default::default();
        Self {
            max_running_count,
            are_scans_paused: false,
            waiting,
            demanded_keys,
            delayed,
            running_counts,
            started,
            sequence_number,
        }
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
            let is_new_work = match &load.work {
                Work::Key(key) => !key.is_started.load(Relaxed),
                work => !matches!(work, Work::MemberRange(..)),
            };
            self.waiting.insert((load.get_priority(), is_new_work, sequence_number), load);
        } else {
            self.started.push(load);
        }
    }

    /// Moves the loads of `key` ahead of those that no command waits for.
    pub fn demand_key(&mut self, key: &Arc<KeyLoad>) {
        if key.is_demanded.swap(true, Relaxed) {
            return;
        }
        self.demanded_keys.push(Arc::downgrade(key));
        let keys = (Priority::OwnedKey, false, 0)..(Priority::HandoffKey, false, 0);
        let promoted = self.waiting.extract_if(keys, |key, load| load.get_priority() != key.0);
        for ((.., sequence_number), load) in Vec::from_iter(promoted) {
            self.enqueue(sequence_number, load);
        }
    }

    /// The demanded keys whose loads have not finished.
    pub fn iter_demanded_keys(&self) -> impl Iterator<Item = Arc<KeyLoad>> {
        self.demanded_keys.iter().filter_map(Weak::upgrade)
    }

    /// The demanded keys that are built at once must fit in `budget_bytes`. The largest is exempt,
    /// so that it can load at all, and does not delay the others.
    fn can_start(&self, load: &Load, budget_bytes: u64) -> bool {
        let Work::Key(key) = &load.work else { return true };
        if key.is_started.load(Relaxed) {
            return true;
        }
        let started_keys = self.iter_demanded_keys().filter(|other| other.is_started.load(Relaxed));
        let mut sizes = Vec::from_iter(started_keys.map(|other| other.estimated_bytes));
        sizes.push(key.estimated_bytes);
        sizes.iter().sum::<u64>() - sizes.iter().max().expect("a size was added") <= budget_bytes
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
    pub fn start_loads(&mut self, now: Time, demand_budget_bytes: u64) -> Vec<Load> {
        self.demanded_keys.retain(|key| key.strong_count() > 0);
        while let Some(entry) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, sequence_number), load) = entry.remove_entry();
            self.enqueue(sequence_number, load);
        }
        let mut min_priority = Priority::DemandedKey;
        while let Some((&position, load)) = self.waiting.range((min_priority, false, 0)..).next() {
            let priority = position.0;
            let running_count: usize = self.running_counts.range(..=priority).map(|e| e.1).sum();
            let is_paused = self.are_scans_paused && priority == Priority::OwnedScan;
            if running_count >= self.max_running_count || is_paused {
                break;
            }
            if priority == Priority::DemandedKey && !self.can_start(load, demand_budget_bytes) {
                min_priority = Priority::OwnedKey;
                continue;
            }
            let load = Load { priority, ..self.waiting.remove(&position).expect("it was found") };
            if let Work::Key(key) = &load.work {
                key.is_started.store(true, Relaxed);
            }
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
            queue.start_loads(Time(0), 0)
        };
        assert_eq!(start_scans(Priority::HandoffScan).len(), 2);
        let takeover_loads = start_scans(Priority::OwnedScan);
        assert_eq!(takeover_loads.len(), 2);
        queue.handle_finished(&takeover_loads[0]);
        let priorities =
            Vec::from_iter(queue.start_loads(Time(0), 0).iter().map(Load::get_priority));
        assert_eq!(priorities, [Priority::OwnedScan]);
    }

    #[test]
    fn demanded_keys_are_built_within_their_budget() {
        let mut queue = LoadQueue::new(6);
        for size_bytes in [300, 40, 40, 40, 300, 300] {
            let key = KeyLoad::new("key".into(), size_bytes, Arc::default());
            queue.push(Time(0), Load::new(Work::Key(key.clone()), Vec::new(), Priority::OwnedKey));
            queue.demand_key(&key);
        }
        let run_loads = |_| {
            let loads = queue.start_loads(Time(0), 100);
            loads.iter().for_each(|load| queue.handle_finished(load));
            loads.len()
        };
        assert_eq!([(); 4].map(run_loads), [3, 2, 1, 0]);
    }
}
