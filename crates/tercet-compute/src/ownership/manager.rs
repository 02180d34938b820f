//! Feeds the slot lifecycle, and carries out its decisions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use tercet_cluster::Topology;
use tercet_controller_client::ControllerClient;
use tercet_data::SlotTable;
use tercet_log::message::NoticeKind;
use tercet_log::{Epoch, LogPosition, Slot, SlotRange};
use tercet_residency::{Actions, Lifecycle, Outcome, TableOperation};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::Ownership;
use super::doubts::DoubtCollector;
use super::drain::{Drain, ReleaseDelays, wait_for_last_commit};
use super::growth::GrowthTracker;
use super::operations::OperationQueue;
use super::recoveries::TakeoverRecorder;
use super::routing::ServedEpochs;
use crate::follower_ports::FollowerPorts;
use crate::replication::{ClaimEvent, CommitError, Replicator, SlotLog, SlotStatus, read_time};
use crate::residency::{KeyDemand, ResidencyManager};
use crate::slot_store::SlotStore;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// How long the controllers have to replace a withdrawn epoch, before the node claims a reserved one.
const EPOCH_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

enum OperationResult {
    Done,
    Removed(Option<Box<(SlotTable, LogPosition)>>),
    /// The first step of a drain, of which the lifecycle does not know.
    Held,
}

enum TaskResult {
    /// The drain can now hold the slots of these logs.
    Postponed(Drain, Vec<Arc<SlotLog>>),
    /// The drain has released these logs.
    Drained(Drain, Vec<Arc<SlotLog>>),
    /// The last record of an abandoned table has committed, or its slot is fenced.
    Settled(Arc<SlotLog>, Result<(), CommitError>),
    EpochRequestTimedOut(SlotRange, Epoch),
}

pub(super) struct Manager {
    lifecycle: Lifecycle,
    controller: ControllerClient,
    replicator: Arc<Replicator>,
    residency: Arc<ResidencyManager>,
    served_epochs: Arc<ServedEpochs>,
    release_delays: Arc<ReleaseDelays>,
    follower_ports: Arc<FollowerPorts>,
    slots: Arc<dyn SlotStore>,
    /// The log of each slot's last claim.
    logs: BTreeMap<Slot, Arc<SlotLog>>,
    operations: OperationQueue<OperationResult>,
    tasks: JoinSet<TaskResult>,
    loads: JoinSet<Outcome>,
    growth: GrowthTracker,
    takeovers: TakeoverRecorder,
    doubts: DoubtCollector,
    pub stalled_slots: watch::Sender<Vec<SlotRange>>,
}

impl Manager {
    pub fn new(
        shared: &Ownership,
        controller: ControllerClient,
        slots: Arc<dyn SlotStore>,
    ) -> Self {
        let config = shared.residency.scheduler_config.clone();
        Self {
            lifecycle: Lifecycle::new(shared.node_id, shared.incarnation, config),
            controller,
            replicator: shared.replicator.clone(),
            residency: shared.residency.clone(),
            served_epochs: shared.served_epochs.clone(),
            release_delays: shared.release_delays.clone(),
            follower_ports: shared.follower_ports.clone(),
            slots,
            logs: BTreeMap::new(),
            operations: OperationQueue::new(),
            tasks: JoinSet::new(),
            loads: JoinSet::new(),
            growth: GrowthTracker::new(),
            takeovers: TakeoverRecorder::new(shared.recoveries.clone(), shared.incarnation),
            doubts: DoubtCollector::new(shared),
            stalled_slots: watch::Sender::default(),
        }
    }

    pub async fn run(
        mut self,
        mut claim_events: mpsc::UnboundedReceiver<ClaimEvent>,
        mut demands: mpsc::UnboundedReceiver<KeyDemand>,
    ) {
        let mut topology = self.controller.watch_topology();
        topology.mark_changed();
        let (mut events, mut status_timer) = (Vec::new(), interval(STATUS_INTERVAL));
        loop {
            tokio::select! {
                _ = topology.changed() => {
                    let topology = topology.borrow_and_update().clone();
                    self.handle_topology(&topology);
                    self.takeovers.handle_topology(topology, read_time());
                }
                _ = claim_events.recv_many(&mut events, usize::MAX) => {
                    tracing::debug!(first = ?events[0], count = events.len(), "received claim events");
                    if events.iter().any(|event| matches!(event, ClaimEvent::Ready { .. })) {
                        self.replicator.renew_leases();
                    }
                    events.drain(..).for_each(|event| self.handle_claim_event(event));
                }
                Some(KeyDemand { slot, key, estimated_bytes, waiter }) = demands.recv() => {
                    let waiter = Box::new(waiter);
                    self.lifecycle.demand_key(read_time(), slot, key, estimated_bytes, waiter);
                }
                Some(outcome) = self.loads.join_next() => {
                    self.lifecycle.handle_outcome(read_time(), outcome.expect("a panic aborts"));
                }
                Some(result) = self.tasks.join_next() => {
                    self.handle_task_result(result.expect("a panic aborts"));
                }
                Some(()) = self.operations.wait_for_result() => {}
                () = sleep(self.lifecycle.next_timeout().duration_since(read_time())) => {}
                _ = status_timer.tick() => self.publish_status(),
            }
            loop {
                for (slot, result) in std::mem::take(&mut self.operations.results) {
                    match result {
                        OperationResult::Done => self.lifecycle.handle_operation_done(slot),
                        OperationResult::Removed(table) => {
                            self.lifecycle.handle_removed(slot, table.map(|table| *table));
                        }
                        OperationResult::Held => {}
                    }
                }
                let memory = self.residency.memory.get_status(&*self.slots);
                let actions = self.lifecycle.take_actions(read_time(), memory);
                self.execute_actions(actions);
                if self.operations.results.is_empty() {
                    break;
                }
            }
            self.residency.demanded_bytes.store(self.lifecycle.get_demanded_bytes(), Relaxed);
        }
    }

    fn publish_status(&mut self) {
        self.residency
            .publish_status(self.lifecycle.get_status(), self.lifecycle.get_loading_slots());
        let unreadable_ranges = self.residency.find_unreadable_ranges();
        let is_stalled = |log: &&Arc<SlotLog>| {
            matches!(log.status(), SlotStatus::Stalled | SlotStatus::NoQuorum)
        };
        let stalled_slots = (self.logs.values().filter(is_stalled).map(|log| log.slot()))
            .chain(unreadable_ranges.into_iter().flat_map(SlotRange::iter));
        let stalled_slots = BTreeSet::from_iter(stalled_slots).into_iter().map(|slot| (slot, ()));
        let ranges = SlotRange::coalesce(stalled_slots).into_iter().map(|(range, ())| range);
        self.stalled_slots.send_replace(ranges.collect());
        let (claimed_slots, topology) = (self.logs.keys().copied(), self.controller.get_topology());
        for notice in self.growth.collect_notices(claimed_slots, &*self.slots, &topology) {
            self.replicator.send_notice(&notice);
        }
        self.follower_ports.update_warmth(|primary| {
            self.lifecycle.is_warm(&topology.list_primary_ranges(&[primary].into()))
        });
    }

    fn handle_topology(&mut self, topology: &Topology) {
        self.lifecycle.handle_topology(topology, SlotRange::iter);
        let nodes = self.lifecycle.collect_storage_nodes(topology);
        self.replicator.set_storage_nodes(&nodes, topology);
        self.residency.set_storage_nodes(nodes);
    }

    fn handle_claim_event(&mut self, event: ClaimEvent) {
        match event {
            ClaimEvent::Requests(replica, answer) => self.doubts.handle_answer(replica, *answer),
            ClaimEvent::Recovered { slot, epoch, adopted } => {
                self.lifecycle.handle_recovered(slot, epoch, adopted);
            }
            ClaimEvent::Ready { slot, epoch } => self.lifecycle.handle_ready(slot, epoch),
            ClaimEvent::Abandoned { slot, epoch } => {
                if let Some(log) = self.logs.get(&slot).filter(|log| log.epoch() == epoch).cloned()
                {
                    self.tasks.spawn(async {
                        // A stalled record still commits once the replicas answer again.
                        let result = loop {
                            match wait_for_last_commit(&log).await {
                                Err(CommitError::TimedOut) => sleep(STATUS_INTERVAL).await,
                                result => break result,
                            }
                        };
                        TaskResult::Settled(log, result)
                    });
                }
            }
            ClaimEvent::Fenced { slot, epoch } => self.lifecycle.handle_fenced(slot, epoch),
            ClaimEvent::Withdrawn { slots, epoch } => {
                let result = TaskResult::EpochRequestTimedOut(slots, epoch);
                self.tasks.spawn(sleep(EPOCH_REQUEST_TIMEOUT).map(|()| result));
            }
            ClaimEvent::Notice(notice) => {
                tracing::debug!(?notice, "received a handoff notice");
                if notice.kind == NoticeKind::Serving {
                    self.served_epochs.record_epoch(notice.slots, notice.epoch);
                }
                self.lifecycle.handle_notice(notice);
            }
        }
    }

    fn handle_task_result(&mut self, result: TaskResult) {
        match result {
            TaskResult::Postponed(drain, logs) => self.hold_slots(drain, logs),
            TaskResult::Drained(drain, logs) => {
                if !drain.is_complete() {
                    self.spawn_drain_batch(drain);
                }
                for log in logs {
                    let position = LogPosition { epoch: log.epoch(), lsn: log.last_lsn() };
                    self.lifecycle.handle_drained(log.slot(), position);
                }
            }
            TaskResult::Settled(log, Ok(())) => {
                self.lifecycle.handle_abandoned(log.slot(), log.epoch());
            }
            TaskResult::Settled(log, Err(_)) => {
                self.lifecycle.handle_fenced(log.slot(), log.epoch())
            }
            TaskResult::EpochRequestTimedOut(slots, epoch) => {
                slots.iter().for_each(|slot| self.lifecycle.claim_reserved_epoch(slot, epoch));
            }
        }
    }

    fn execute_actions(&mut self, actions: Actions) {
        if !actions.releases.is_empty() {
            self.replicator.release(&actions.releases);
        }
        for (range, epoch) in actions.releases {
            tracing::warn!(slots = %range, %epoch, "lost slots to a later epoch");
        }
        for (slot, operation) in actions.operations {
            self.start_operation(slot, operation);
        }
        for (range, _) in actions.drains {
            self.start_drain(range);
        }
        for claim in &actions.claims {
            tracing::info!(slots = %claim.slots, epoch = %claim.epoch, "claiming slots");
            self.takeovers.handle_claim(claim);
            self.doubts.handle_claim(claim, &self.controller.get_topology());
            self.logs.extend(claim.slots.iter().zip(self.replicator.claim(claim)));
        }
        self.replicator.promote_learners(&actions.promotions);
        for (range, epoch) in actions.served_slots {
            tracing::info!(slots = %range, %epoch, "serving slots");
            self.served_epochs.record_epoch(range, epoch);
        }
        actions.notices.iter().for_each(|notice| self.replicator.send_notice(notice));
        actions.commands.into_iter().for_each(|command| self.controller.submit_command(command));
        for load in actions.loads {
            self.residency.spawn_load(load, &mut self.loads);
        }
        if !actions.garbage.is_empty() {
            self.slots.drop_garbage(Box::new(actions.garbage));
        }
    }

    fn start_operation(&mut self, slot: Slot, operation: TableOperation) {
        let (slots, residency) = (self.slots.clone(), self.residency.clone());
        let log = self.logs[&slot].clone();
        match operation {
            TableOperation::Install(_) => {}
            TableOperation::Serve => {
                self.takeovers.handle_service_start(slot, read_time());
                self.doubts.finish_claim(slot);
            }
            TableOperation::Remove => slots.announce_removal(slot),
        }
        let run = async move {
            match operation {
                TableOperation::Install(table) => {
                    assert!(log.commit_lsn() > 0, "slot {slot} would be loaded with min_lsn 0");
                    residency.set_log(slot, Some(log.clone()));
                    slots.install_table(table, log).await;
                }
                TableOperation::Serve => slots.serve_slot(log).await,
                TableOperation::Remove => {
                    let table = slots.remove_slot(slot).await;
                    residency.set_log(slot, None);
                    return OperationResult::Removed(table);
                }
            }
            OperationResult::Done
        };
        self.operations.push(slot, run.boxed());
    }

    fn start_drain(&mut self, range: SlotRange) {
        let logs = Vec::from_iter(range.iter().map(|slot| self.logs[&slot].clone()));
        let mut drain = Drain {
            controller: self.controller.clone(),
            replicator: self.replicator.clone(),
            slots: self.slots.clone(),
            delays: self.release_delays.clone(),
            start_time: Instant::now(),
            initial_placements: self.controller.get_topology().slots.clone(),
            pending_holds: Vec::new(),
            held_logs: Vec::new(),
            is_delayed: false,
        };
        // A node that resumes can get the topology before a replica reports the later epoch. A planned
        // change may then be that of the next owner.
        if logs.iter().any(|log| !drain.is_change_planned(log.slot()) || drain.is_taken_over(log)) {
            self.slots.record_takeover();
        }
        if !drain.must_postpone_holds(&logs) {
            return self.hold_slots(drain, logs);
        }
        self.tasks.spawn(async move {
            drain.wait_for_large_records(&logs).await;
            TaskResult::Postponed(drain, logs)
        });
    }

    fn hold_slots(&mut self, mut drain: Drain, logs: Vec<Arc<SlotLog>>) {
        for log in logs {
            let (slots, (sender, receiver)) = (self.slots.clone(), oneshot::channel::<()>());
            let slot = log.slot();
            let hold = async move {
                slots.hold_slot(slot).await;
                drop(sender);
                OperationResult::Held
            };
            self.operations.push(slot, hold.boxed());
            drain.pending_holds.push((log, receiver));
        }
        self.spawn_drain_batch(drain);
    }

    fn spawn_drain_batch(&mut self, mut drain: Drain) {
        self.tasks.spawn(tokio::task::unconstrained(async move {
            let logs = drain.release_batch().await;
            TaskResult::Drained(drain, logs)
        }));
    }
}
