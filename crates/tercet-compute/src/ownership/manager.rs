//! Carries out the ownership state machine's decisions.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tercet_cluster::ownership::{Ownership, OwnershipActions};
use tercet_cluster::{ClientCommand, Preload, ReplicaSet, Topology};
use tercet_controller_client::ControllerClient;
use tercet_data::SlotTable;
use tercet_log::writer::Claim;
use tercet_log::{Epoch, Incarnation, LogPosition, Lsn, NodeId, Slot, SlotRange};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::replication::{ClaimEvent, CommitError, Replicator, SlotLog};
use crate::residency::{ResidencyManager, Snapshot, Snapshots};
use crate::slots::Slots;

/// Slots are preloaded and handed off in batches of this size, which bounds each batch's pause.
const HANDOFF_BATCH_SIZE: usize = 256;
/// Writes that have not committed by then get an unknown outcome.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A claim that does not serve yet.
struct PendingClaim {
    log: Arc<SlotLog>,
    replicas: ReplicaSet,
    start_time: Instant,
    recovery_time: Duration,
    /// Earlier leases have ended.
    is_ready: bool,
    /// The front end has the slot's table.
    is_installed: bool,
    snapshot: Option<Snapshot>,
}

#[derive(Default)]
struct PendingPreload {
    snapshot: Option<Snapshot>,
    is_ready: bool,
    /// Dropping it cancels the preload.
    token: Arc<()>,
}

/// Snapshots of one claim, and the LSNs that they must reach.
#[derive(Default)]
struct CatchUp {
    snapshots: Snapshots,
    target_lsns: BTreeMap<Slot, Lsn>,
}

enum TaskResult {
    Preloaded(BTreeMap<Slot, Weak<()>>, Snapshots, Preload),
    CaughtUp(Epoch, CatchUp),
    Drained(Vec<Arc<SlotLog>>),
    /// The last record of an abandoned table has committed, or failed to.
    Settled(Arc<SlotLog>, Result<(), CommitError>),
}

pub(super) struct Manager {
    identity: (NodeId, Incarnation),
    ownership: Ownership,
    controller: ControllerClient,
    replicator: Arc<Replicator>,
    residency: Arc<ResidencyManager>,
    slots: Arc<Slots>,
    tasks: JoinSet<TaskResult>,
    claims: BTreeMap<Slot, Box<PendingClaim>>,
    preloads: BTreeMap<Slot, PendingPreload>,
    ready_batches: VecDeque<Vec<Slot>>,
    /// The slots that were last reported as ready for their handoff.
    active_batch: Vec<Slot>,
    catch_ups: BTreeMap<(Epoch, ReplicaSet), CatchUp>,
    unloaded_slots: BTreeMap<ReplicaSet, Vec<Slot>>,
    served_logs: BTreeMap<Slot, Arc<SlotLog>>,
    /// The last record of each drained slot whose table the front end still holds.
    held_positions: BTreeMap<Slot, LogPosition>,
}

impl Manager {
    pub fn new(
        identity: (NodeId, Incarnation),
        controller: ControllerClient,
        replicator: Arc<Replicator>,
        residency: Arc<ResidencyManager>,
        slots: Arc<Slots>,
    ) -> Self {
        Self {
            identity,
            ownership: Ownership::new(identity.0, identity.1),
            controller,
            replicator,
            residency,
            slots,
            tasks: JoinSet::new(),
            claims: BTreeMap::new(),
            preloads: BTreeMap::new(),
            ready_batches: VecDeque::new(),
            active_batch: Vec::new(),
            catch_ups: BTreeMap::new(),
            unloaded_slots: BTreeMap::new(),
            served_logs: BTreeMap::new(),
            held_positions: BTreeMap::new(),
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
                    for event in events.drain(..) {
                        self.handle_claim_event(event).await;
                    }
                    self.replicator.renew_leases();
                    self.spawn_catch_ups();
                }
                Some(result) = self.tasks.join_next() => match result.expect("a panic aborts") {
                    TaskResult::Preloaded(tokens, snapshots, preload) => self.handle_preloaded(&tokens, snapshots, preload),
                    TaskResult::CaughtUp(epoch, catch_up) => self.handle_caught_up(epoch, catch_up).await,
                    TaskResult::Drained(logs) => self.handle_drained(&logs),
                    TaskResult::Settled(log, Ok(())) => self.reload_slot(log).await,
                    TaskResult::Settled(log, Err(_)) => self.ownership.handle_fenced(log.slot(), log.epoch()),
                },
            }
            self.serve_completed_claims().await;
            let actions = self.ownership.take_actions();
            self.execute_actions(actions).await;
            self.start_next_handoff();
            for slots in std::mem::take(&mut self.unloaded_slots).into_values() {
                self.residency.load_in_background(&slots);
            }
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

    fn find_claim(&mut self, slot: Slot, epoch: Epoch) -> Option<&mut PendingClaim> {
        self.claims.get_mut(&slot).map(Box::as_mut).filter(|claim| claim.log.epoch() == epoch)
    }

    fn find_served_log(&self, slot: Slot, epoch: Epoch) -> Option<Arc<SlotLog>> {
        self.served_logs.get(&slot).filter(|log| log.epoch() == epoch).cloned()
    }

    async fn handle_claim_event(&mut self, event: ClaimEvent) {
        match event {
            ClaimEvent::Recovered { slot, epoch, adopted } => {
                self.select_table(slot, epoch, adopted).await
            }
            ClaimEvent::Ready { slot, epoch } => {
                if let Some(claim) = self.find_claim(slot, epoch) {
                    claim.is_ready = true;
                }
            }
            ClaimEvent::Abandoned { slot, epoch } => {
                if let Some(log) = self.find_served_log(slot, epoch) {
                    self.tasks.spawn(async {
                        let result = wait_for_last_commit(&log).await;
                        TaskResult::Settled(log, result)
                    });
                }
            }
            ClaimEvent::Fenced { slot, epoch } => self.ownership.handle_fenced(slot, epoch),
        }
    }

    async fn select_table(&mut self, slot: Slot, epoch: Epoch, adopted: LogPosition) {
        let Some(claim) = self.find_claim(slot, epoch) else { return };
        claim.recovery_time = claim.start_time.elapsed();
        let (snapshot, replicas) = (claim.snapshot.take(), claim.replicas);
        let is_held = self.held_positions.remove(&slot) == Some(adopted);
        let table = match snapshot {
            None if is_held => None,
            None => Some(self.residency.create_table(adopted.lsn)),
            Some(snapshot) if snapshot.lsn >= adopted.lsn => Some(snapshot.table),
            Some(snapshot) => {
                let catch_up = self.catch_ups.entry((epoch, replicas)).or_default();
                catch_up.snapshots.insert(slot, snapshot);
                catch_up.target_lsns.insert(slot, adopted.lsn);
                return;
            }
        };
        self.install_table(slot, table).await;
    }

    /// `None` keeps the table that the front end holds. Loading starts now, so that it uses the
    /// wait for the previous owner's lease.
    async fn install_table(&mut self, slot: Slot, table: Option<SlotTable>) {
        let claim = self.claims.get_mut(&slot).expect("the caller found the claim");
        claim.is_installed = true;
        if table.as_ref().is_some_and(|table| !table.is_loaded()) {
            self.unloaded_slots.entry(claim.replicas).or_default().push(slot);
        }
        self.residency.install_table(table, claim.log.clone()).await;
    }

    fn spawn_catch_ups(&mut self) {
        for ((epoch, _), mut catch_up) in std::mem::take(&mut self.catch_ups) {
            let residency = self.residency.clone();
            let task = async move {
                residency.catch_up(&mut catch_up.snapshots, &catch_up.target_lsns).await;
                TaskResult::CaughtUp(epoch, catch_up)
            };
            self.tasks.spawn_on(task, &self.residency.fetch_runtime);
        }
    }

    async fn handle_caught_up(&mut self, epoch: Epoch, catch_up: CatchUp) {
        let CatchUp { mut snapshots, target_lsns } = catch_up;
        for (slot, lsn) in target_lsns {
            if self.find_claim(slot, epoch).is_some() {
                let current = snapshots.extract_if(slot..=slot, |_, old| old.lsn >= lsn).next();
                let table =
                    current.map_or_else(|| self.residency.create_table(lsn), |entry| entry.1.table);
                self.install_table(slot, Some(table)).await;
            }
        }
        self.slots.drop_in_background(snapshots);
    }

    fn handle_preloaded(
        &mut self,
        tokens: &BTreeMap<Slot, Weak<()>>,
        mut snapshots: Snapshots,
        preload: Preload,
    ) {
        let mut ready_slots = Vec::new();
        for (&slot, _) in tokens.iter().filter(|(_, token)| token.strong_count() > 0) {
            let pending = self.preloads.entry(slot).or_default();
            (pending.snapshot, pending.is_ready) = (snapshots.remove(&slot), true);
            ready_slots.push(slot);
        }
        self.slots.drop_in_background(snapshots);
        match preload {
            Preload::AllKeys => self.ready_batches.push_back(ready_slots),
            // An evacuation is urgent.
            Preload::LargeKeys => self.report_ready(&ready_slots),
        }
    }

    /// Batches that are handed off together all pause for as long as their sum takes.
    fn start_next_handoff(&mut self) {
        let is_preloaded =
            |slot: &Slot| self.preloads.get(slot).is_some_and(|preload| preload.is_ready);
        if self.active_batch.iter().any(|slot| is_preloaded(slot) || self.claims.contains_key(slot))
        {
            return;
        }
        self.active_batch.clear();
        while self.active_batch.is_empty()
            && let Some(batch) = self.ready_batches.pop_front()
        {
            self.active_batch.extend(batch.into_iter().filter(is_preloaded));
        }
        self.report_ready(&self.active_batch);
    }

    fn report_ready(&self, slots: &[Slot]) {
        if !slots.is_empty() {
            let (target, incarnation) = self.identity;
            let ranges = SlotRange::coalesce(slots.iter().map(|&slot| (slot, ())));
            let ranges = ranges.iter().map(|entry| entry.0).collect();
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

    /// The log holds exactly what clients were told, so the slot continues in the same epoch.
    async fn reload_slot(&mut self, log: Arc<SlotLog>) {
        let slot = log.slot();
        if self.find_served_log(slot, log.epoch()).is_some() {
            let table = self.residency.create_table(log.last_lsn());
            self.residency.install_table(Some(table), log.clone()).await;
            self.slots.serve(&log).await;
            self.residency.load_in_background(&[slot]);
        }
    }

    async fn serve_completed_claims(&mut self) {
        let completed: Vec<_> =
            self.claims.extract_if(.., |_, claim| claim.is_ready && claim.is_installed).collect();
        if let Some((first_slot, claim)) = completed.first() {
            let (recovery_time, claim_time) = (claim.recovery_time, claim.start_time.elapsed());
            let slot_count = completed.len();
            tracing::info!(first_slot, slot_count, ?recovery_time, ?claim_time, "serving slots");
        }
        for (slot, claim) in completed {
            self.slots.serve(&claim.log).await;
            self.ownership.handle_serving(slot, claim.log.epoch());
            self.served_logs.insert(slot, claim.log);
        }
    }

    async fn execute_actions(&mut self, actions: OwnershipActions) {
        self.replicator.release(&actions.releases);
        for (range, epoch) in actions.releases {
            tracing::warn!(slots = %range, %epoch, "lost slots to a later epoch");
            self.served_logs.extract_if(range.iter(), |_, _| true).for_each(drop);
            let claims = Vec::from_iter(self.claims.extract_if(range.iter(), |_, _| true));
            self.slots.drop_in_background(claims);
        }
        for slot in actions.discards {
            self.held_positions.remove(&slot);
            self.residency.discard_slot(slot).await;
        }
        for (range, epoch) in actions.drains {
            let logs = self.served_logs.extract_if(range.iter(), |_, _| true).map(|entry| entry.1);
            let (slots, replicator) = (self.slots.clone(), self.replicator.clone());
            self.tasks.spawn(drain_slots(slots, replicator, (range, epoch), logs.collect()));
        }
        for slot in actions.cancelled_preloads {
            self.slots.drop_in_background(self.preloads.remove(&slot));
        }
        for (range, (_, preload)) in actions.preloads {
            for batch in Vec::from_iter(range.iter()).chunks(HANDOFF_BATCH_SIZE) {
                self.start_preload(batch, preload);
            }
        }
        actions.claims.iter().for_each(|claim| self.start_claim(claim));
        self.replicator.promote_learners(&actions.promotions);
        actions.commands.into_iter().for_each(|command| self.controller.submit_command(command));
    }

    fn start_preload(&mut self, slots: &[Slot], preload: Preload) {
        let mut tokens = BTreeMap::new();
        for &slot in slots {
            let pending = PendingPreload::default();
            tokens.insert(slot, Arc::downgrade(&pending.token));
            if let Some(replaced) = self.preloads.insert(slot, pending) {
                self.slots.drop_in_background(replaced);
            }
        }
        let residency = self.residency.clone();
        let task = async move {
            let snapshots = residency.preload_slots(&tokens, preload).await;
            TaskResult::Preloaded(tokens, snapshots, preload)
        };
        self.tasks.spawn_on(task, &self.residency.loader_runtime);
    }

    fn start_claim(&mut self, claim: &Claim) {
        tracing::info!(slots = %claim.slots, epoch = %claim.epoch, "claiming slots");
        let start_time = Instant::now();
        for log in self.replicator.claim(claim) {
            let slot = log.slot();
            let snapshot = self.preloads.remove(&slot).and_then(|preload| preload.snapshot);
            let pending_claim = PendingClaim {
                log,
                replicas: claim.replicas,
                start_time,
                recovery_time: Duration::ZERO,
                is_ready: false,
                is_installed: false,
                snapshot,
            };
            self.claims.insert(slot, Box::new(pending_claim));
        }
    }
}

async fn wait_for_last_commit(log: &SlotLog) -> Result<(), CommitError> {
    poll_fn(|context| log.poll_commit(log.last_lsn(), context.waker())).await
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
        _ = timeout_at(deadline, wait_for_last_commit(log)).await;
    }
    replicator.release(&[(range, epoch)]);
    tracing::info!(slots = %range, %epoch, "released slots");
    TaskResult::Drained(logs)
}
