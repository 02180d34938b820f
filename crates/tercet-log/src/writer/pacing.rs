//! Decides when each replica gets its queued records.
//!
//! A message costs a wake-up on each side and a WAL write, however few records it has. So while the
//! records of a replica's last message are uncommitted, later ones wait for an interval. That is the
//! time by which the nearest replica answers sooner than the others, so it delays no commit there.
//! The other two take turns, so that one of them has each record after half of the interval.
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
pub(super) const MAX_INTERVAL: Duration = Duration::from_micros(800);
/// With fewer uncommitted records, a batch would rarely grow, so none waits.
const MIN_PACED_COUNT: usize = 5;
/// With this many uncommitted records, the longest interval applies even if all replicas are near.
const MIN_BACKLOG_COUNT: usize = 64;
/// A larger batch would save little more.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

impl ReplicaSet {
    /// Returns the index in `key` of the nearest replica, and the interval.
    fn find_interval(&self, links: &Links) -> (usize, Duration) {
        let mut round_trips: [_; REPLICA_COUNT] = std::array::from_fn(|index| {
            (links.by_node[&self.key[index]].round_trip.unwrap_or(Duration::MAX), index)
        });
        round_trips.sort_unstable();
        let [(first, nearest_index), (second, _), _] = round_trips;
        let interval = match self.append_times.len() {
            ..MIN_PACED_COUNT => Duration::ZERO,
            MIN_BACKLOG_COUNT.. => MAX_INTERVAL,
            _ if self.concurrency.are_all_clients_waiting() => Duration::ZERO,
            _ => MAX_INTERVAL.min(second - first),
        };
        (nearest_index, interval)
    }

    /// When the replica at `index` of the key must get the records that are queued for it.
    fn find_send_time(&self, index: usize, links: &Links) -> Time {
        let link = &links.by_node[&self.key[index]];
        let is_last_send_uncommitted = self.trimmed_append_count < self.sent_append_counts[index];
        let is_small = |outbox: &Outbox| outbox.count_lag_bytes() < MAX_DEFERRED_BYTES;
        if !is_last_send_uncommitted || !link.outbox.as_ref().is_some_and(is_small) {
            return Time(0);
        }
        let (nearest_index, interval) = self.find_interval(links);
        let get_turn = |index: usize| (links.by_node[&self.key[index]].send_time, index);
        let turns = (0..REPLICA_COUNT).filter(|&other| other != nearest_index).map(get_turn);
        let (last_time, last_index) = turns.max().expect("a set has replicas");
        match index == nearest_index || index == last_index {
            true => link.send_time + interval,
            false => (link.send_time + interval).min(last_time + interval / 2),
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
    /// `round_trip` excludes the disk. It is `None` while `node` does not answer lease renewals.
    pub fn set_round_trip(&mut self, node: NodeId, round_trip: Option<Duration>) {
        self.links.get_mut(node).round_trip = round_trip;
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
