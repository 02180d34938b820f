//! Keeps one stream of log records open for each group of followed tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_cluster::ReplicaSet;
use tercet_log::{Lsn, Slot, Time};

use super::LoadScheduler;
use super::entry::{Entry, Goal};
use crate::Priority;
use crate::load::{
    Destinations, FOLLOW_INTERVAL_MS, Load, READ_REPLICA_INTERVAL_MS, Subscription,
    SubscriptionGuard, Work,
};

/// A stream that had to leave the nearest replica returns to it after at most this time.
const MAX_STREAM_AGE: Duration = Duration::from_secs(30);
const MAX_LAG: Duration = Duration::from_secs(2);

struct LogStream {
    _guard: SubscriptionGuard,
    slot_count: usize,
    start_time: Time,
}

#[derive(Default)]
pub(super) struct LogStreams {
    /// The cluster version has `FollowLog`. Until then a stream ends at the end of the logs.
    pub is_continuous: bool,
    has_backlog: Arc<AtomicBool>,
    streams: BTreeMap<(ReplicaSet, Priority), LogStream>,
    /// Until when the nearest replica of a set is not followed.
    lag_deadlines: BTreeMap<ReplicaSet, Time>,
}

impl LogStreams {
    /// Whether a stream has left records unapplied since the last call.
    pub fn take_backlog_flag(&self) -> bool {
        self.has_backlog.swap(false, Relaxed)
    }

    /// A replica that the owner cannot reach does not know that it lags, and so reports the end of the
    /// log. A successor leaves it if it has not delivered what another replica listed [`MAX_LAG`] ago.
    pub fn check_lag(&mut self, now: Time, entry: &mut Entry, listed_lsn: Lsn) {
        let (expected_lsn, deadline) = entry.expected_lsn;
        if now < deadline {
            return;
        }
        entry.expected_lsn = (listed_lsn, now + MAX_LAG);
        let group = (entry.replicas, entry.goal.get_key_priority());
        let is_lagging = entry.goal == Goal::Successor
            && (entry.get_follower()).is_some_and(|follower| {
                follower.is_current() && follower.get_received_lsn() < expected_lsn
            });
        if is_lagging && !self.is_nearest_lagging(now, entry.replicas) {
            tracing::info!(replicas = ?entry.replicas, "the nearest replica lags, so another is followed");
            self.lag_deadlines.retain(|_, deadline| now < *deadline);
            self.lag_deadlines.insert(entry.replicas, now + MAX_STREAM_AGE);
            self.streams.remove(&group);
        }
    }

    pub fn is_nearest_lagging(&self, now: Time, replicas: ReplicaSet) -> bool {
        self.lag_deadlines.get(&replicas).is_some_and(|&deadline| now < deadline)
    }
}

impl LoadScheduler {
    /// Replaces the streams whose groups have changed. A replacement costs one read of the logs.
    pub(super) fn update_log_streams(&mut self, now: Time) {
        let mut groups = BTreeMap::<_, (Vec<_>, usize)>::new();
        for (slot, entry) in self.iter_active_entries() {
            if entry.get_follower().is_some() && !matches!(entry.goal, Goal::CatchUp(_)) {
                let group = (entry.replicas, entry.goal.get_key_priority());
                let (slots, streamed_count) = groups.entry(group).or_default();
                slots.push(slot);
                *streamed_count += usize::from(entry.log_count > 0);
            }
        }
        self.log_streams.streams.retain(|group, stream| {
            groups.get(group).is_some_and(|(slots, streamed_count)| {
                [slots.len(), *streamed_count] == [stream.slot_count; 2]
                    && now < stream.start_time + MAX_STREAM_AGE
            })
        });
        let interval_ms =
            if self.serves_reads { READ_REPLICA_INTERVAL_MS } else { FOLLOW_INTERVAL_MS };
        for (group, (slots, _)) in groups {
            if self.log_streams.streams.contains_key(&group) {
                continue;
            }
            let (subscription, guard) = Subscription::new(
                self.log_streams.is_continuous.then_some(interval_ms),
                self.log_streams.has_backlog.clone(),
            );
            let stream = LogStream { _guard: guard, slot_count: slots.len(), start_time: now };
            self.log_streams.streams.insert(group, stream);
            let destinations = slots.iter().map(|&slot| self.entries[slot].destination.clone());
            let load = Load::new(Work::Follow(subscription), destinations.collect(), group.1);
            // The replica in the node's zone may have been absent too, and would report the end of a log
            // that lacks that whole time.
            let is_return =
                |&slot: &Slot| self.hot_keys.roles.is_return(slot, self.entries[slot].goal);
            let is_lagging = self.log_streams.is_nearest_lagging(now, group.0);
            let replica_offset = (is_lagging || slots.iter().any(is_return)).into();
            self.push_load(now, Load { replica_offset, ..load });
        }
    }

    /// Applies the records that the streams have left.
    pub(super) fn start_applying(&mut self, now: Time) {
        let entries = self.iter_active_entries().map(|(_, entry)| entry).filter(|entry| {
            entry.apply_count == 0
                && !matches!(entry.goal, Goal::CatchUp(_))
                && entry.get_follower().is_some_and(|follower| follower.has_records())
        });
        let destinations = Destinations::from_iter(entries.map(|entry| entry.destination.clone()));
        if !destinations.is_empty() {
            self.push_load(now, Load::new(Work::Apply, destinations, Priority::SuccessorKey));
        }
    }
}
