//! Carries out the ownership state machine's decisions.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::ownership::{Ownership, OwnershipActions};
use tercet_cluster::{ClientCommand, ReplicaSet, Topology};
use tercet_controller_client::ControllerClient;
use tercet_log::message::ReadTarget;
use tercet_log::writer::Claim;
use tercet_log::{Epoch, Incarnation, LogPosition, NodeId, Slot, SlotRange};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::loader::{LoadBatch, LoadJob, Loader, Snapshot};
use crate::replication::{ClaimEvent, Replicator, SlotLog};
use crate::slots::Slots;

/// Slots load, and are handed off, in batches of this size.
const LOAD_BATCH_SIZE: usize = 256;
/// Writes that have not committed by then get an unknown outcome.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A claim that does not serve yet.
struct PendingClaim {
    log: Arc<SlotLog>,
    replicas: ReplicaSet,
    start_time: Instant,
    is_ready: bool,
    is_loaded: bool,
    /// `None` once loaded means that the table that the front end holds is current.
    snapshot: Option<Snapshot>,
    token: Arc<()>,
}

#[derive(Default)]
struct Preload {
    snapshot: Option<Snapshot>,
    token: Arc<()>,
}

enum TaskResult {
    Loaded(LoadBatch),
    Drained(Vec<Arc<SlotLog>>),
}

pub(super) struct Manager {
    identity: (NodeId, Incarnation),
    ownership: Ownership,
    controller: ControllerClient,
    replicator: Arc<Replicator>,
    slots: Arc<Slots>,
    loader: Arc<Loader>,
    loader_runtime: Handle,
    tasks: JoinSet<TaskResult>,
    claims: BTreeMap<Slot, PendingClaim>,
    preloads: BTreeMap<Slot, Preload>,
    served_logs: BTreeMap<Slot, Arc<SlotLog>>,
    /// The last record of each drained slot whose table the front end still holds.
    held_positions: BTreeMap<Slot, LogPosition>,
    queued_jobs: BTreeMap<ReplicaSet, LoadBatch>,
}

impl Manager {
    pub fn new(
        identity: (NodeId, Incarnation),
        replicator: Arc<Replicator>,
        slots: Arc<Slots>,
        loader: Loader,
        loader_runtime: Handle,
    ) -> Self {
        let (tasks, claims, preloads, served_logs, held_positions, queued_jobs) =
            Default::default();
        Self {
            identity,
            ownership: Ownership::new(identity.0, identity.1),
            controller: loader.reader.controller.clone(),
            replicator,
            slots,
            loader: Arc::new(loader),
            loader_runtime,
            tasks,
            claims,
            preloads,
            served_logs,
            held_positions,
            queued_jobs,
        }
    }

    pub async fn run(mut self, mut claim_events: mpsc::UnboundedReceiver<ClaimEvent>) {
        let mut topology = self.controller.watch_topology();
        topology.mark_changed();
        let mut events = Vec::new();
        loop {
            tokio::select! {
                _ = topology.changed() => {
                    let topology = topology.borrow_and_update().clone();
                    self.handle_topology(&topology);
                }
                _ = claim_events.recv_many(&mut events, usize::MAX) => {
                    events.drain(..).for_each(|event| self.handle_claim_event(event));
                    self.replicator.renew_leases();
                }
                Some(result) = self.tasks.join_next() => match result.expect("a panic aborts") {
                    TaskResult::Loaded(batch) => self.handle_loaded(batch),
                    TaskResult::Drained(logs) => self.handle_drained(&logs),
                },
            }
            self.serve_completed_claims().await;
            let actions = self.ownership.take_actions();
            self.execute_actions(actions).await;
            self.spawn_queued_jobs();
        }
    }

    fn handle_topology(&mut self, topology: &Topology) {
        let mut nodes = topology.get_lease_grantors(self.identity.0);
        let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
        let owned = placements.filter(|placement| placement.assigned_owner.node == self.identity.0);
        nodes.extend(owned.filter_map(|placement| placement.get_learner()));
        let get_address = |node| (node, topology.storage_nodes[&node].address.clone());
        self.replicator.set_storage_nodes(&nodes.into_iter().map(get_address).collect());
        self.ownership.handle_placements(topology.slots.clone());
    }

    fn handle_claim_event(&mut self, event: ClaimEvent) {
        match event {
            ClaimEvent::Recovered { slot, epoch, adopted } => self.start_load(slot, epoch, adopted),
            ClaimEvent::Ready { slot, epoch } => {
                self.claims
                    .entry(slot)
                    .and_modify(|claim| claim.is_ready |= claim.log.epoch() == epoch);
            }
            ClaimEvent::Fenced { slot, epoch } | ClaimEvent::Abandoned { slot, epoch } => {
                self.ownership.handle_fenced(slot, epoch)
            }
        }
    }

    fn start_load(&mut self, slot: Slot, epoch: Epoch, adopted: LogPosition) {
        let claim = self.claims.get_mut(&slot).filter(|claim| claim.log.epoch() == epoch);
        let Some(claim) = claim else { return };
        if self.held_positions.get(&slot) == Some(&adopted) {
            (claim.is_loaded, claim.snapshot) = (true, None);
        } else if adopted.lsn == 0 {
            let snapshot = Snapshot { table: self.loader.create_table(), lsn: 0 };
            (claim.is_loaded, claim.snapshot) = (true, Some(snapshot));
        } else {
            let target = ReadTarget { slot, owner_epoch: Some(epoch), min_lsn: adopted.lsn };
            let job = LoadJob {
                target,
                snapshot: claim.snapshot.take(),
                token: Arc::downgrade(&claim.token),
            };
            self.queued_jobs.entry(claim.replicas).or_default().insert(slot, job);
        }
    }

    fn handle_loaded(&mut self, mut batch: LoadBatch) {
        let mut preloaded_slots = Vec::new();
        for (&slot, job) in batch.iter_mut().filter(|(_, job)| job.token.strong_count() > 0) {
            if let Some(claim) = self.claims.get_mut(&slot) {
                (claim.is_loaded, claim.snapshot) = (true, job.snapshot.take());
            } else if let Some(preload) = self.preloads.get_mut(&slot) {
                preload.snapshot = job.snapshot.take();
                preloaded_slots.push((slot, ()));
            }
        }
        self.slots.drop_in_background(batch);
        if !preloaded_slots.is_empty() {
            let (target, incarnation) = self.identity;
            let ranges = SlotRange::coalesce(preloaded_slots).iter().map(|entry| entry.0).collect();
            self.controller.submit_command(ClientCommand::HandoffReady {
                target,
                incarnation,
                ranges,
            });
        }
    }

    fn handle_drained(&mut self, logs: &[Arc<SlotLog>]) {
        for log in logs {
            let position = LogPosition { epoch: log.epoch(), lsn: log.last_lsn() };
            self.held_positions.insert(log.slot(), position);
            self.ownership.handle_drained(log.slot(), log.epoch());
        }
    }

    async fn serve_completed_claims(&mut self) {
        let completed: Vec<_> =
            self.claims.extract_if(.., |_, claim| claim.is_ready && claim.is_loaded).collect();
        if let Some((first_slot, claim)) = completed.first() {
            let claim_time = claim.start_time.elapsed();
            tracing::info!(first_slot, slot_count = completed.len(), ?claim_time, "serving slots");
        }
        for (slot, PendingClaim { log, snapshot, .. }) in completed {
            self.held_positions.remove(&slot);
            self.slots.serve(slot, snapshot.map(|snapshot| snapshot.table), log.clone()).await;
            self.ownership.handle_serving(slot, log.epoch());
            self.served_logs.insert(slot, log);
        }
    }

    async fn execute_actions(&mut self, actions: OwnershipActions) {
        self.replicator.release(&actions.releases);
        for (range, epoch) in actions.releases {
            tracing::warn!(slots = %range, %epoch, "lost slots to a later epoch");
            self.served_logs.extract_if(range.iter(), |_, _| true).for_each(drop);
            self.slots.drop_in_background(Vec::from_iter(
                self.claims.extract_if(range.iter(), |_, _| true),
            ));
        }
        for slot in actions.discards {
            self.held_positions.remove(&slot);
            self.slots.drop_in_background(self.slots.discard(slot).await);
        }
        for (range, epoch) in actions.drains {
            let logs = self.served_logs.extract_if(range.iter(), |_, _| true).map(|entry| entry.1);
            let (slots, replicator) = (self.slots.clone(), self.replicator.clone());
            self.tasks.spawn(drain_slots(slots, replicator, (range, epoch), logs.collect()));
        }
        for slot in actions.cancelled_preloads {
            self.slots.drop_in_background(self.preloads.remove(&slot));
        }
        for (range, (replicas, _)) in actions.preloads {
            range.iter().for_each(|slot| self.start_preload(slot, replicas));
        }
        actions.claims.iter().for_each(|claim| self.start_claim(claim));
        self.replicator.promote_learners(&actions.promotions);
        actions.commands.into_iter().for_each(|command| self.controller.submit_command(command));
    }

    fn start_preload(&mut self, slot: Slot, replicas: ReplicaSet) {
        let preload = self.preloads.entry(slot).or_default();
        preload.token = Arc::default();
        let target = ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let job = LoadJob {
            target,
            snapshot: preload.snapshot.take(),
            token: Arc::downgrade(&preload.token),
        };
        self.queued_jobs.entry(replicas).or_default().insert(slot, job);
    }

    fn start_claim(&mut self, claim: &Claim) {
        tracing::info!(slots = %claim.slots, epoch = %claim.epoch, "claiming slots");
        let start_time = Instant::now();
        for log in self.replicator.claim(claim) {
            let slot = log.slot();
            let pending_claim = PendingClaim {
                log,
                replicas: claim.replicas,
                start_time,
                is_ready: false,
                is_loaded: false,
                snapshot: self.preloads.remove(&slot).and_then(|preload| preload.snapshot),
                token: Arc::default(),
            };
            self.claims.insert(slot, pending_claim);
        }
    }

    fn spawn_queued_jobs(&mut self) {
        for mut jobs in std::mem::take(&mut self.queued_jobs).into_values() {
            while !jobs.is_empty() {
                let batch: LoadBatch =
                    std::iter::from_fn(|| jobs.pop_first()).take(LOAD_BATCH_SIZE).collect();
                let (mut preloads, mut loads): (LoadBatch, LoadBatch) =
                    batch.into_iter().partition(|(_, job)| job.target.owner_epoch.is_none());
                let loader = self.loader.clone();
                let load = async move {
                    loader.load_batch(&mut loads).await;
                    TaskResult::Loaded(loads)
                };
                self.tasks.spawn_on(load, &self.loader_runtime);
                let loader = self.loader.clone();
                let preload = async move {
                    loader.preload_batch(&mut preloads).await;
                    TaskResult::Loaded(preloads)
                };
                self.tasks.spawn_on(preload, &self.loader_runtime);
            }
        }
    }
}

async fn drain_slots(
    slots: Arc<Slots>,
    replicator: Arc<Replicator>,
    (range, epoch): (SlotRange, Epoch),
    logs: Vec<Arc<SlotLog>>,
) -> TaskResult {
    for slot in range.iter() {
        slots.hold(slot).await;
    }
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    for log in &logs {
        _ = timeout_at(
            deadline,
            poll_fn(|context| log.poll_commit(log.last_lsn(), context.waker())),
        )
        .await;
    }
    replicator.release(&[(range, epoch)]);
    tracing::info!(slots = %range, %epoch, "released slots");
    TaskResult::Drained(logs)
}
