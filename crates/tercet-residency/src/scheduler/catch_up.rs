//! How long a claim waits for its followed table, while clients wait for the claim.

use std::time::Duration;

use tercet_cluster::ReplicaSet;
use tercet_data::SlotTable;
use tercet_log::{LogPosition, Slot, Time};

use super::entry::Goal;
use super::{LoadScheduler, TICK_INTERVAL};

pub(crate) const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// About what a busy cloud volume needs to supply one hot key again.
const TIMEOUT_PER_HOT_KEY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CatchUp {
    pub adopted: LogPosition,
    start_time: Time,
    /// The table lacks only the last few records, as far as the node knows.
    pub is_current: bool,
    hot_key_count: u32,
}

impl LoadScheduler {
    /// Brings the followed table of `slot` to `adopted`, for `caught_up_tables`.
    pub fn start_catch_up(
        &mut self,
        now: Time,
        slot: Slot,
        replicas: ReplicaSet,
        adopted: LogPosition,
    ) {
        let entry = &self.entries[slot];
        let is_current = entry.get_follower().is_some_and(|follower| follower.is_current());
        let hot_key_count = entry.hot_keys.count_loaded_keys() as u32;
        let catch_up = CatchUp { adopted, start_time: now, is_current, hot_key_count };
        self.catch_up_deadlines.insert(now + MIN_CATCH_UP_TIMEOUT);
        self.set_goal(slot, replicas, Goal::CatchUp(catch_up));
    }

    pub(super) fn finish_catch_up(&mut self, slot: Slot, table: Option<Box<SlotTable>>) {
        self.detach_table(slot);
        self.caught_up_tables.push((slot, table));
    }

    /// Drops the tables that have delayed their claims for longer than fetching their keys would.
    /// Current tables count together, because they share a read.
    pub(super) fn expire_catch_ups(&mut self, now: Time) {
        if self.catch_up_deadlines.extract_if(..=now, |_| true).count() == 0 {
            return;
        }
        let catch_ups = Vec::from_iter(self.iter_active_entries().filter_map(|(slot, entry)| {
            if let Goal::CatchUp(catch_up) = entry.goal { Some((slot, catch_up)) } else { None }
        }));
        let current = catch_ups.iter().filter(|(_, catch_up)| catch_up.is_current);
        let hot_key_count: u32 = current.map(|(_, catch_up)| catch_up.hot_key_count).sum();
        for (slot, CatchUp { start_time, is_current, .. }) in catch_ups {
            let extension = TIMEOUT_PER_HOT_KEY * if is_current { hot_key_count } else { 0 };
            let deadline =
                start_time + (MIN_CATCH_UP_TIMEOUT + extension).min(MAX_CATCH_UP_TIMEOUT);
            if deadline <= now {
                self.finish_catch_up(slot, None);
            } else {
                self.catch_up_deadlines.insert(deadline.min(now + TICK_INTERVAL));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_data::KeyHasher;
    use tercet_log::NodeId;

    use super::super::tests::{create_scheduler, set_hot_keys};
    use super::*;

    /// Returns when each slot gives up its table. Each is current or not, and has that many hot keys.
    fn measure_timeouts_ms<const N: usize>(tables: [(bool, u32); N]) -> [u128; N] {
        let (mut scheduler, replicas) = (create_scheduler(), [1, 2, 3].map(NodeId));
        for (slot, (is_current, hot_key_count)) in (0..).zip(tables) {
            let table = SlotTable::new(KeyHasher::new(0));
            scheduler.retain_table(slot, replicas, table, LogPosition::default());
            set_hot_keys(&mut scheduler, slot, hot_key_count, 0);
            if is_current {
                scheduler.entries[slot].get_follower().unwrap().mark_log_end();
            }
            scheduler.start_catch_up(Time(0), slot, replicas, LogPosition::default());
        }
        let mut timeouts_ms = [0; N];
        while let Some(&now) = scheduler.catch_up_deadlines.first() {
            scheduler.expire_catch_ups(now);
            for (slot, _) in scheduler.caught_up_tables.drain(..) {
                timeouts_ms[usize::from(slot)] = now.duration_since(Time(0)).as_millis();
            }
        }
        timeouts_ms
    }

    #[test]
    fn claim_waits_in_proportion_to_the_hot_keys_of_the_current_tables() {
        assert_eq!(measure_timeouts_ms([(true, 0)]), [300]);
        assert_eq!(
            measure_timeouts_ms([(true, 500), (true, 200), (false, 900)]),
            [1000, 1000, 300]
        );
        assert_eq!(measure_timeouts_ms([(true, 100_000)]), [3000]);
    }
}
