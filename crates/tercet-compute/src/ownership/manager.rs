//! Carries out the ownership state machine's decisions.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::ownership::{Ownership, OwnershipActions};
use tercet_cluster::{ClientCommand, Topology};
use tercet_controller_client::ControllerClient;
use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::{Epoch, Incarnation, LogPosition, NodeId, Slot, SlotRange};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::claims::Claims;
use super::preloads::Preloads;
use super::routing::ServedEpochs;
use crate::replication::{ClaimEvent, CommitError, Replicator, SlotLog};
use crate::residency::ResidencyManager;
use crate::slots::Slots;

/// Writes that have not committed by then get an unknown outcome.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

enum TaskResult {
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
    served_epochs: Arc<ServedEpochs>,
    slots: Arc<Slots>,
    tasks: JoinSet<TaskResult>,
    claims: Claims,
    preloads: Preloads,
    served_logs: BTreeMap<Slot, Arc<SlotLog>>,
    /// The last record of each drained slot whose table the front end still holds.
    held_positions: BTreeMap<Slot, LogPosition>,
}

impl Manager {
    pub fn new(shared: &super::Ownership, controller: ControllerClient, slots: Arc<Slots>) -> Self {
        Self {
            identity: (shared.node_id, shared.incarnation),
            ownership: Ownership::new(shared.node_id, shared.incarnation),
            replicator: shared.replicator.clone(),
            residency: shared.residency.clone(),
            served_epochs: shared.served_epochs.clone(),
            tasks: JoinSet::new(),
            claims: Claims::new(shared.residency.clone(), slots.clone()),
            preloads: Preloads::new(shared.residency.clone(), slots.clone()),
            controller,
            slots,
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
                    if events.iter().any(|event| matches!(event, ClaimEvent::Ready { .. })) {
                        self.replicator.renew_leases();
                    }
                    for event in events.drain(..) {
                        self.handle_claim_event(event).await;
                    }
                }
                Some((epoch, catch_up)) = self.claims.join_catch_up() => {
                    self.claims.handle_caught_up(epoch, catch_up).await;
                }
                ranges = self.preloads.wait_for_batch() => {
                    let (target, incarnation) = self.identity;
                    let command = ClientCommand::HandoffReady { target, incarnation, ranges };
                    self.controller.submit_command(command);
                }
                Some(result) = self.tasks.join_next() => match result.expect("a panic aborts") {
                    TaskResult::Drained(logs) => self.handle_drained(&logs),
                    TaskResult::Settled(log, Ok(())) => self.reload_slot(log).await,
                    TaskResult::Settled(log, Err(_)) => self.ownership.handle_fenced(log.slot(), log.epoch()),
                },
            }
            self.claims.start_queued_reads();
            self.serve_completed_claims().await;
            let actions = self.ownership.take_actions();
            self.execute_actions(actions).await;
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

    fn find_served_log(&self, slot: Slot, epoch: Epoch) -> Option<Arc<SlotLog>> {
        self.served_logs.get(&slot).filter(|log| log.epoch() == epoch).cloned()
    }

    async fn handle_claim_event(&mut self, event: ClaimEvent) {
        match event {
            ClaimEvent::Recovered { slot, epoch, adopted } => {
                let is_held = self.held_positions.remove(&slot) == Some(adopted);
                self.claims.handle_recovered(slot, epoch, adopted, is_held).await;
            }
            ClaimEvent::Ready { slot, epoch } => self.claims.handle_ready(slot, epoch),
            ClaimEvent::Abandoned { slot, epoch } => {
                if let Some(log) = self.find_served_log(slot, epoch) {
                    self.tasks.spawn(async {
                        let result = wait_for_last_commit(&log).await;
                        TaskResult::Settled(log, result)
                    });
                }
            }
            ClaimEvent::Fenced { slot, epoch } => self.ownership.handle_fenced(slot, epoch),
            ClaimEvent::Notice(HandoffNotice { slots, epoch, kind }) => {
                tracing::debug!(%slots, %epoch, ?kind, "received a handoff notice");
                match kind {
                    NoticeKind::Released => self.ownership.handle_released(slots, epoch),
                    NoticeKind::Serving => {
                        slots.iter().for_each(|slot| self.served_epochs.record_epoch(slot, epoch));
                        self.ownership.handle_target_serving(slots, epoch);
                    }
                }
            }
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
        for log in self.claims.take_completed_logs() {
            self.slots.serve(&log).await;
            self.served_epochs.record_epoch(log.slot(), log.epoch());
            self.ownership.handle_serving(log.slot(), log.epoch());
            self.served_logs.insert(log.slot(), log);
        }
    }

    async fn execute_actions(&mut self, actions: OwnershipActions) {
        self.replicator.release(&actions.releases);
        for (range, epoch) in actions.releases {
            tracing::warn!(slots = %range, %epoch, "lost slots to a later epoch");
            self.served_logs.extract_if(range.iter(), |_, _| true).for_each(drop);
            range.iter().for_each(|slot| self.claims.remove_claim(slot));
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
        actions.cancelled_preloads.into_iter().for_each(|slot| self.preloads.cancel_preload(slot));
        for (range, (_, preload)) in actions.preloads {
            self.preloads.start_preload(range, preload);
        }
        for claim in &actions.claims {
            tracing::info!(slots = %claim.slots, epoch = %claim.epoch, "claiming slots");
            for log in self.replicator.claim(claim) {
                let preloaded = self.preloads.take_slot(log.slot());
                self.claims.add_claim(claim, log, preloaded);
            }
        }
        self.replicator.promote_learners(&actions.promotions);
        actions.notices.iter().for_each(|notice| self.replicator.send_notice(notice));
        actions.commands.into_iter().for_each(|command| self.controller.submit_command(command));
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
    let start_time = Instant::now();
    for slot in range.iter() {
        slots.hold(slot).await;
    }
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    for log in &logs {
        _ = timeout_at(deadline, wait_for_last_commit(log)).await;
    }
    replicator.release(&[(range, epoch)]);
    tracing::info!(slots = %range, %epoch, drain_time = ?start_time.elapsed(), "released slots");
    TaskResult::Drained(logs)
}
