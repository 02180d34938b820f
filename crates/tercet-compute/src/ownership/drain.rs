//! Ends an epoch: holds its slots, waits for their commands and records, and releases them.
//!
//! Slots are released in batches, so that a large record or a long command delays only its own.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet_cluster::{Placement, SlotMap};
use tercet_controller_client::ControllerClient;
use tercet_log::{LEASE_DURATION, Slot, SlotRange, Time};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::replication::{CommitError, Replicator, SlotLog, SlotStatus, read_time};
use crate::slot_store::SlotStore;

/// How long slots that are ready for their release wait for the others.
const BATCH_TIMEOUT: Duration = Duration::from_millis(250);
/// Each slot that a batch omits splits a range of the slot map. If more are not ready, the links or
/// disks are slow, which would delay the next claim too.
const MAX_REMAINING_SLOT_COUNT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A handoff waits no longer for a command that can be undone.
const COMMAND_TIMEOUT: Duration = Duration::from_millis(500);
/// A planned change waits no longer for any other command, and becomes a takeover.
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(60);
/// In a takeover, writes that have not committed by then get an unknown outcome.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The same in a planned change. It leaves 2 s of P5 for the next claim.
const PLANNED_DRAIN_TIMEOUT: Duration = Duration::from_secs(8);

/// Counts the drains that have outlasted their first batch. While there is one, the timeouts of
/// the node's planned changes do not run, for its clients or in the controller.
#[derive(Default)]
pub(crate) struct ReleaseDelays {
    /// The count, and the time of its last decrement.
    state: Mutex<(usize, Time)>,
}

impl ReleaseDelays {
    pub fn is_delayed(&self) -> bool {
        self.state.lock().0 > 0
    }

    /// The last time, up to `now`, at which a release was delayed.
    pub fn get_last_time(&self, now: Time) -> Time {
        let (count, end_time) = *self.state.lock();
        if count > 0 { now } else { end_time }
    }
}

pub(super) struct Drain {
    pub controller: ControllerClient,
    pub replicator: Arc<Replicator>,
    pub slots: Arc<dyn SlotStore>,
    pub delays: Arc<ReleaseDelays>,
    pub start_time: Instant,
    pub initial_placements: Arc<SlotMap>,
    /// Each receiver completes when its slot is held.
    pub pending_holds: Vec<(Arc<SlotLog>, oneshot::Receiver<()>)>,
    /// With the time of the hold.
    pub held_logs: Vec<(Arc<SlotLog>, Instant)>,
    /// The drain is counted in `delays`.
    pub is_delayed: bool,
}

impl Drain {
    pub fn is_complete(&self) -> bool {
        self.pending_holds.is_empty() && self.held_logs.is_empty()
    }

    /// Whether large records would keep all of `logs` from being released if they were held now.
    pub fn must_postpone_holds(&self, logs: &[Arc<SlotLog>]) -> bool {
        let topology = self.controller.get_topology();
        // The controller does not wait for a node that it evacuates.
        let can_wait = |placement: &Placement| {
            let owner = placement
                .advertised_owner
                .and_then(|owner| topology.compute_nodes.get(&owner.node));
            placement.is_change_planned() && owner.is_some_and(|node| !node.is_degraded)
        };
        logs.iter().filter(|log| log.has_large_record()).count() > MAX_REMAINING_SLOT_COUNT
            && self.start_time.elapsed() < PLANNED_DRAIN_TIMEOUT
            && logs.iter().all(|log| topology.slots.get(log.slot()).is_some_and(can_wait))
    }

    /// Lets the large records of `logs` commit, while all slots are served. It does not wait for
    /// later records, which may never end.
    pub async fn wait_for_large_records(&mut self, logs: &[Arc<SlotLog>]) {
        let mut logs = logs.to_vec();
        self.set_delayed(true);
        while self.must_postpone_holds(&logs) {
            logs.retain(|log| log.has_large_record());
            sleep(POLL_INTERVAL).await;
        }
        self.start_time = Instant::now();
    }

    /// Returns the logs that it has released. Call it until [`Self::is_complete`].
    pub async fn release_batch(&mut self) -> Vec<Arc<SlotLog>> {
        let deadline = Instant::now() + BATCH_TIMEOUT;
        self.wait_for_holds(deadline).await;
        for (log, _) in &self.held_logs {
            _ = timeout_at(deadline, wait_for_last_commit(log)).await;
        }
        let mut logs = self.take_ready_logs();
        logs.sort_by_key(|log| log.slot());
        let releases = SlotRange::coalesce(logs.iter().map(|log| (log.slot(), log.epoch())));
        if !releases.is_empty() {
            self.replicator.release(&releases);
        }
        let drain_time = self.start_time.elapsed();
        for (range, epoch) in releases {
            tracing::info!(slots = %range, %epoch, ?drain_time, "released slots");
        }
        let is_command_running = drain_time < MAX_COMMAND_DELAY
            && self.pending_holds.iter().any(|(log, _)| self.is_change_planned(log.slot()));
        self.set_delayed(is_command_running || !self.held_logs.is_empty());
        logs
    }

    async fn wait_for_holds(&mut self, deadline: Instant) {
        let old_count = self.held_logs.len();
        for (log, mut hold) in std::mem::take(&mut self.pending_holds) {
            if timeout_at(deadline, &mut hold).await.is_ok() || self.try_preempt_command(log.slot())
            {
                self.held_logs.push((log, Instant::now()));
            } else {
                if self.is_taken_over(&log) {
                    self.slots.announce_removal(log.slot());
                }
                self.pending_holds.push((log, hold));
            }
        }
        // Reads that have executed need one more renewal.
        let hold_time = read_time();
        let logs = self.held_logs[old_count..].iter();
        let confirmations = logs.map(|(log, _)| wait_for_confirmation(log, hold_time));
        _ = timeout(LEASE_DURATION, join_all(confirmations)).await;
    }

    fn take_ready_logs(&mut self) -> Vec<Arc<SlotLog>> {
        let is_committing = |log: &SlotLog| {
            log.commit_lsn() < log.last_lsn()
                && !matches!(log.status(), SlotStatus::Fenced | SlotStatus::Stalled)
        };
        let mut logs = std::mem::take(&mut self.held_logs);
        let remaining_count =
            self.pending_holds.len() + logs.iter().filter(|(log, _)| is_committing(log)).count();
        let ready_logs = logs.extract_if(.., |(log, hold_time)| {
            (remaining_count <= MAX_REMAINING_SLOT_COUNT && !is_committing(log))
                || hold_time.elapsed() >= self.get_drain_timeout(log.slot())
        });
        let ready_logs = ready_logs.map(|(log, _)| log).collect();
        self.held_logs = logs;
        ready_logs
    }

    fn try_preempt_command(&self, slot: Slot) -> bool {
        // In a change of replicas, the next epoch needs the same lock.
        self.start_time.elapsed() >= COMMAND_TIMEOUT
            && self
                .initial_placements
                .get(slot)
                .is_some_and(|placement| placement.handoff.is_some())
            && self.slots.try_preempt_command(slot)
    }

    pub fn is_taken_over(&self, log: &SlotLog) -> bool {
        let topology = self.controller.get_topology();
        let owner = topology.slots.get(log.slot()).and_then(|placement| placement.advertised_owner);
        owner.is_some_and(|owner| owner.epoch > log.epoch())
    }

    pub fn is_change_planned(&self, slot: Slot) -> bool {
        self.controller.get_topology().slots.get(slot).is_some_and(Placement::is_change_planned)
    }

    fn get_drain_timeout(&self, slot: Slot) -> Duration {
        if self.is_change_planned(slot) { PLANNED_DRAIN_TIMEOUT } else { DRAIN_TIMEOUT }
    }

    fn set_delayed(&mut self, is_delayed: bool) {
        if std::mem::replace(&mut self.is_delayed, is_delayed) != is_delayed {
            let (count, end_time) = &mut *self.delays.state.lock();
            match is_delayed {
                true => *count += 1,
                false => (*count, *end_time) = (*count - 1, read_time()),
            }
        }
    }
}

async fn wait_for_confirmation(log: &Arc<SlotLog>, time: Time) -> Result<(), CommitError> {
    poll_fn(|context| log.poll_confirmation(time, time, context.waker())).await
}

pub(super) async fn wait_for_last_commit(log: &SlotLog) -> Result<(), CommitError> {
    poll_fn(|context| log.poll_commit(log.last_lsn(), context.waker())).await
}
