//! Flow control and commit timeouts, for the slots that share three replicas.
//!
//! Writes are admitted while the set's uncommitted bytes fit a window that follows its commit rate,
//! so overload makes clients wait instead of filling queues. A slot that would occupy the window
//! for long, because it has a large record or no quorum, is *isolated*: it is charged to a separate
//! budget. Only isolated slots can time out. `journal/log-flow-control.md` has the alternatives.

use std::collections::VecDeque;
use std::time::Duration;

use super::concurrency::Concurrency;
use super::slot::SlotWriter;
use super::{COMMIT_TIMEOUT, TICK_INTERVAL};
use crate::message::SlotProgress;
use crate::{NodeId, REPLICA_COUNT, Time};

/// The window exceeds this by what the set commits in one tick, which is the delay under overload.
pub const MIN_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The most that the isolated slots of a set count for before its writes wait.
pub const MAX_ISOLATED_BYTES: usize = 64 << 20;
/// The most that one isolated slot counts for. The driver admits no write to a slot with more.
pub const MAX_SLOT_CHARGE_BYTES: usize = 8 << 20;

/// A replica set's members, in ascending order.
pub type ReplicaSetKey = [NodeId; REPLICA_COUNT];

pub fn build_replica_set_key(mut replicas: [NodeId; REPLICA_COUNT]) -> ReplicaSetKey {
    replicas.sort_unstable();
    replicas
}

/// Whether a replica set takes more writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Capacity {
    #[default]
    Available,
    /// Only bulk loads wait, for a replica that commits do not need.
    Lagging,
    /// Writes wait.
    Congested,
    /// Congested, with no progress for [`COMMIT_TIMEOUT`]. Writes are refused.
    Blocked,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaSet {
    pub key: ReplicaSetKey,
    /// Appends in time order, from the oldest one that is uncommitted and not isolated.
    pub append_times: VecDeque<(SlotProgress, Time)>,
    /// The number of appends that have been removed from `append_times`.
    pub trimmed_append_count: usize,
    /// For each member of `key`, the number of appends before its last send.
    pub sent_append_counts: [usize; REPLICA_COUNT],
    pub concurrency: Concurrency,
    /// The latency of the last commit.
    pub latency: Duration,
    /// The last time at which a record committed or moved, or the set was not congested.
    pub progress_time: Time,
    pub capacity: Capacity,
    /// For each member of `key`, whether records wait for [`super::pacing`] to send them.
    pub has_deferred_records: [bool; REPLICA_COUNT],
    /// The set is in the writer's list of sets to update.
    pub is_changed: bool,
    window_bytes: usize,
    isolated_bytes: usize,
    committed_bytes: usize,
    previous_committed_bytes: usize,
}

impl ReplicaSet {
    pub fn new(key: ReplicaSetKey) -> Self {
        Self { key, ..Self::default() }
    }

    /// Applies `change` to a slot of this set, and accounts for its effect on the slot's tail.
    #[inline]
    pub fn update_slot(&mut self, writer: &mut SlotWriter, change: impl FnOnce(&mut SlotWriter)) {
        let (old_tail_bytes, old_commit_lsn) = (writer.tail_bytes, writer.commit_lsn);
        let (total, charge) = self.get_charge(writer);
        *total -= charge;
        change(writer);
        let (total, charge) = self.get_charge(writer);
        *total += charge;
        if writer.commit_lsn > old_commit_lsn && !writer.is_isolated {
            self.committed_bytes += old_tail_bytes - writer.tail_bytes;
        }
    }

    #[inline]
    fn get_charge(&mut self, writer: &SlotWriter) -> (&mut usize, usize) {
        match writer.is_isolated {
            true => (&mut self.isolated_bytes, writer.tail_bytes.min(MAX_SLOT_CHARGE_BYTES)),
            false => (&mut self.window_bytes, writer.tail_bytes),
        }
    }

    /// Returns whether the capacity has changed.
    pub fn update_capacity(&mut self, has_lagging_replica: bool, now: Time) -> bool {
        // Bytes that took longer than a tick to commit, as in one slow batch, overstate the rate.
        let rate_factor = TICK_INTERVAL.div_duration_f64(self.latency.max(TICK_INTERVAL));
        let recent_bytes = self.committed_bytes.max(self.previous_committed_bytes) as f64;
        let mut limit =
            MAX_WINDOW_BYTES.min(MIN_WINDOW_BYTES + (recent_bytes * rate_factor) as usize);
        if matches!(self.capacity, Capacity::Available | Capacity::Lagging) {
            self.progress_time = now;
        } else {
            // Each reopening wakes all waiting writes, so it must have room for many.
            limit -= limit / 4;
        }
        let has_room = self.window_bytes <= limit && self.isolated_bytes <= MAX_ISOLATED_BYTES;
        let capacity = if has_room {
            if has_lagging_replica { Capacity::Lagging } else { Capacity::Available }
        } else if now.duration_since(self.progress_time) < COMMIT_TIMEOUT {
            Capacity::Congested
        } else {
            Capacity::Blocked
        };
        std::mem::replace(&mut self.capacity, capacity) != capacity
    }
}

/// Every replica set that the writer has used.
#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaSets {
    pub sets: Vec<ReplicaSet>,
    pub changed_indexes: Vec<u32>,
}

impl ReplicaSets {
    pub fn find_or_insert(&mut self, key: ReplicaSetKey) -> u32 {
        let index = self.sets.iter().position(|set| set.key == key).unwrap_or_else(|| {
            self.sets.push(ReplicaSet::new(key));
            self.sets.len() - 1
        });
        index as u32
    }

    pub fn start_tick(&mut self) {
        for index in 0..self.sets.len() as u32 {
            let set = self.get_mut(index);
            set.concurrency.start_tick();
            set.previous_committed_bytes = std::mem::take(&mut set.committed_bytes);
        }
    }

    /// Schedules the update of the set's capacity.
    #[inline]
    pub fn get_mut(&mut self, index: u32) -> &mut ReplicaSet {
        let set = &mut self.sets[index as usize];
        if !std::mem::replace(&mut set.is_changed, true) {
            self.changed_indexes.push(index);
        }
        set
    }
}
