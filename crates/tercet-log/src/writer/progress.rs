//! Follows uncommitted records: their latency, the isolation of their slots, and their timeouts.

use std::time::Duration;

use super::replica_set::{Capacity, ReplicaSetKey};
use super::slot::{Phase, SlotWriter};
use super::{COMMIT_TIMEOUT, Event, MAX_REPLICA_LAG_BYTES, Writer};
use crate::message::SlotProgress;
use crate::{Lsn, Slot, Time};

/// A slot is isolated after this long without progress. Links report their position once a tick.
const ISOLATION_DELAY: Duration = Duration::from_millis(200);
const SLOW_COMMIT_LATENCY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct IsolatedSlot {
    /// The slot's commit LSN at the last tick.
    commit_lsn: Lsn,
    /// The record after `commit_lsn` entered the links' main queues no later than this.
    enqueue_time: Time,
    pub progress_time: Time,
}

impl IsolatedSlot {
    pub fn new(writer: &SlotWriter, time: Time) -> Self {
        Self { commit_lsn: writer.commit_lsn, enqueue_time: time, progress_time: time }
    }

    pub fn is_slow(&self, now: Time) -> bool {
        now >= self.enqueue_time + SLOW_COMMIT_LATENCY
    }
}

impl Writer {
    /// A change that the driver must apply to the admission of writes.
    pub fn poll_capacity_change(&mut self) -> Option<(ReplicaSetKey, Capacity)> {
        self.capacity_changes.pop_first()
    }

    /// The number of appends since the oldest one that is uncommitted and not isolated.
    pub fn count_pending_appends(&self) -> usize {
        self.pending_append_count
    }

    /// The number of slots that have a large uncommitted record, or no quorum.
    pub fn count_isolated_slots(&self) -> usize {
        self.isolated_slots.len()
    }

    /// The latency of the last commit, if there has been one since the last call. Records of
    /// isolated slots are left out, since they say nothing about the links.
    pub fn take_commit_latency(&mut self) -> Option<Duration> {
        self.commit_latency.take()
    }

    /// Whether a commit since the last call has taken [`SLOW_COMMIT_LATENCY`], in any slot. The transfer
    /// of a large record does not count.
    pub fn take_slow_commit(&mut self) -> bool {
        std::mem::take(&mut self.has_slow_commit)
    }

    pub(super) fn update_replica_sets(&mut self, now: Time) {
        while let Some(index) = self.replica_sets.changed_indexes.pop() {
            self.trim_append_times(index, now);
            let set = &mut self.replica_sets.sets[index as usize];
            set.is_changed = false;
            set.concurrency.record_count(set.append_times.len(), now);
            let has_lagging_replica =
                (set.key.iter().filter_map(|&node| self.links.get_outbox(node)))
                    .any(|outbox| outbox.delays_bulk_loads(self.uncommitted_bytes, now));
            if set.update_capacity(has_lagging_replica, now) {
                self.capacity_changes.insert(set.key, set.capacity);
            }
        }
        self.schedule_due_records(now);
    }

    fn trim_append_times(&mut self, index: u32, now: Time) {
        let set = &mut self.replica_sets.sets[index as usize];
        while let Some(&(SlotProgress { slot, epoch, lsn }, time)) = set.append_times.front() {
            let age = now.duration_since(time);
            match self.slots.find(slot, epoch).filter(|writer| !writer.is_isolated) {
                Some(writer) if lsn <= writer.commit_lsn => {
                    (set.latency, set.progress_time, self.commit_latency) = (age, now, Some(age));
                    self.has_slow_commit |= age >= SLOW_COMMIT_LATENCY;
                }
                Some(_) if age < ISOLATION_DELAY => break,
                Some(writer) => {
                    let progress_time = writer.find_progress_time(&self.links, time, now);
                    set.progress_time = set.progress_time.max(progress_time);
                    if now.duration_since(progress_time) < ISOLATION_DELAY {
                        break;
                    }
                    set.update_slot(writer, |writer| writer.is_isolated = true);
                    self.isolated_slots.insert(slot, IsolatedSlot::new(writer, time));
                }
                None => {}
            }
            set.append_times.pop_front();
            set.trimmed_append_count += 1;
            self.pending_append_count -= 1;
        }
    }

    pub(super) fn check_isolated_slots(&mut self, now: Time) {
        let mut stalled_slots: Vec<Slot> = Vec::new();
        self.isolated_slots.retain(|&slot, isolated| {
            let writer = self.slots.get_mut(slot).expect("removal ends the isolation");
            let set = self.replica_sets.get_mut(writer.replica_set_index);
            if writer.commit_lsn > isolated.commit_lsn {
                self.has_slow_commit |= isolated.is_slow(now);
                *isolated = IsolatedSlot::new(writer, now);
                set.progress_time = now;
                if writer.phase != Phase::Stalled && !writer.has_large_record() {
                    set.update_slot(writer, |writer| writer.is_isolated = false);
                    if !writer.tail.is_empty() {
                        let (epoch, lsn) = (writer.epoch, writer.last_lsn);
                        set.append_times.push_back((SlotProgress { slot, epoch, lsn }, now));
                        self.pending_append_count += 1;
                    }
                    return false;
                }
            }
            let progress_time = writer.find_progress_time(&self.links, isolated.enqueue_time, now);
            isolated.progress_time = isolated.progress_time.max(progress_time);
            set.progress_time = set.progress_time.max(progress_time);
            if writer.has_fragments_in_transit(&self.links) {
                isolated.enqueue_time = now;
            }
            if now.duration_since(isolated.progress_time) >= COMMIT_TIMEOUT {
                writer.phase = Phase::Stalled;
                stalled_slots.push(slot);
            }
            true
        });
        stalled_slots.into_iter().for_each(|slot| self.report_status(slot));
    }

    /// Sends commit LSNs that no record has carried, and drops replicas that lag too far. Records
    /// that a commit waits for do not count as lag.
    pub(super) fn check_links(&mut self, now: Time) {
        let (mut lagging_nodes, witness_nodes) = (Vec::new(), self.list_witness_nodes());
        for (&node, link) in &mut self.links.by_node {
            let Some(outbox) = &mut link.outbox else { continue };
            outbox.sample_delivery(witness_nodes.contains(&node), now);
            if outbox.count_lag_bytes() > self.uncommitted_bytes + MAX_REPLICA_LAG_BYTES
                || outbox.get_bulk_silence(now) >= COMMIT_TIMEOUT
            {
                lagging_nodes.push(node);
            } else if !outbox.is_empty() && !std::mem::replace(&mut link.is_scheduled, true) {
                self.links.ready_nodes.push(node);
            }
        }
        for node in lagging_nodes {
            self.handle_disconnected(node);
            self.events.push_back(Event::Disconnect(node));
        }
    }
}
