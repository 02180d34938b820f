//! Decides when each replica gets its queued records.
//!
//! A message costs a wake-up on each side and a WAL write, however few records it has. So while the
//! records of a replica's last message are uncommitted, later ones wait for up to [`BATCH_INTERVAL`].
//! The two replicas in other zones take turns, so that one of them has each record after half of that
//! time. The local replica answers sooner, which hides its longer wait.
//!
//! No decision depends on an answer that is late. If one replica fails, the other two have every
//! record within the interval. `journal/append-pacing.md` has the measurements.

use std::time::Duration;

use super::Writer;
use super::links::Links;
use super::outbox::Outbox;
use super::replica_set::ReplicaSet;
use crate::{NodeId, REPLICA_COUNT, Time};

/// The longest that a record waits for others before it is sent to a replica.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_micros(800);
/// A larger batch would save little more.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

impl ReplicaSet {
    /// When the replica at `index` of the key must get the records that are queued for it.
    fn find_send_time(&self, index: usize, links: &Links) -> Time {
        let link = &links.by_node[&self.key[index]];
        let is_last_send_uncommitted = self.trimmed_append_count < self.sent_append_counts[index];
        let is_small = |outbox: &Outbox| outbox.count_lag_bytes() < MAX_DEFERRED_BYTES;
        if !is_last_send_uncommitted || !link.outbox.as_ref().is_some_and(is_small) {
            return Time(0);
        }
        let deadline = link.send_time + BATCH_INTERVAL;
        // If no replica is local, any one of them can have that role.
        let local_index = self.key.iter().position(|node| links.by_node[node].is_local);
        let is_remote = |other: &usize| *other != local_index.unwrap_or(0);
        let get_turn = |index: usize| (links.by_node[&self.key[index]].send_time, index);
        let (last_time, last_index) =
            (0..REPLICA_COUNT).filter(is_remote).map(get_turn).max().expect("a set has replicas");
        match is_remote(&index) && index != last_index {
            true => deadline.min(last_time + BATCH_INTERVAL / 2),
            false => deadline,
        }
    }

    /// Returns when the next of the remaining records are due.
    fn schedule_due_records(&mut self, links: &mut Links, now: Time) -> Option<Time> {
        // All times are computed first, since a send starts the turn of another replica.
        let find_times = |set: &Self, links: &Links| -> [Option<Time>; REPLICA_COUNT] {
            std::array::from_fn(|index| {
                set.has_deferred_records[index].then(|| set.find_send_time(index, links))
            })
        };
        for (index, time) in find_times(self, links).into_iter().enumerate() {
            if time.is_some_and(|time| time <= now) {
                self.has_deferred_records[index] = false;
                self.sent_append_counts[index] =
                    self.trimmed_append_count + self.append_times.len();
                links.schedule_records(self.key[index], now);
            }
        }
        find_times(self, links).into_iter().flatten().min()
    }
}

impl Writer {
    /// Records whether `node` is in the owner's zone.
    pub fn set_local(&mut self, node: NodeId, is_local: bool) {
        self.links.get_mut(node).is_local = is_local;
    }

    /// When to call [`Self::schedule_due_records`]. It is separate from [`Self::next_timeout`]
    /// because it changes with most appends, and needs a more precise timer.
    pub fn get_next_send_time(&self) -> Option<Time> {
        self.next_send_time
    }

    pub fn schedule_due_records(&mut self, now: Time) {
        let sets = self.replica_sets.sets.iter_mut();
        self.next_send_time = sets
            .filter(|set| set.has_deferred_records.contains(&true))
            .filter_map(|set| set.schedule_due_records(&mut self.links, now))
            .min();
    }
}
