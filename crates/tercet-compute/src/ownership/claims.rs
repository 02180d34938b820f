//! Claims, from the fence until the slot has a table and earlier leases have ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_cluster::ReplicaSet;
use tercet_data::SlotTable;
use tercet_log::writer::Claim;
use tercet_log::{Epoch, LogPosition, Lsn, Slot};
use tokio::task::JoinSet;

use super::preloads::PreloadedSlot;
use crate::replication::SlotLog;
use crate::residency::{ResidencyManager, Snapshots};
use crate::slots::Slots;

struct PendingClaim {
    log: Arc<SlotLog>,
    replicas: ReplicaSet,
    start_time: Instant,
    recovery_time: Duration,
    /// The previous owner handed the slot off, so it has had no outage.
    is_released: bool,
    /// Earlier leases have ended.
    is_ready: bool,
    /// The front end has the slot's table.
    is_installed: bool,
    preloaded: PreloadedSlot,
}

/// Snapshots of one claim, and the LSNs that they must reach.
#[derive(Default)]
pub(super) struct CatchUp {
    snapshots: Snapshots,
    target_lsns: BTreeMap<Slot, Lsn>,
}

pub(super) struct Claims {
    residency: Arc<ResidencyManager>,
    slots: Arc<Slots>,
    pending: BTreeMap<Slot, Box<PendingClaim>>,
    queued_catch_ups: BTreeMap<(Epoch, ReplicaSet), CatchUp>,
    queued_loads: BTreeMap<ReplicaSet, Vec<Slot>>,
    catch_ups: JoinSet<(Epoch, CatchUp)>,
}

impl Claims {
    pub fn new(residency: Arc<ResidencyManager>, slots: Arc<Slots>) -> Self {
        let (pending, queued_catch_ups, queued_loads, catch_ups) = Default::default();
        Self { residency, slots, pending, queued_catch_ups, queued_loads, catch_ups }
    }

    pub fn add_claim(&mut self, claim: &Claim, log: Arc<SlotLog>, preloaded: PreloadedSlot) {
        let pending_claim = PendingClaim {
            log,
            replicas: claim.replicas,
            start_time: Instant::now(),
            recovery_time: Duration::ZERO,
            is_released: claim.released_epoch.is_some(),
            is_ready: false,
            is_installed: false,
            preloaded,
        };
        self.pending.insert(pending_claim.log.slot(), Box::new(pending_claim));
    }

    pub fn remove_claim(&mut self, slot: Slot) {
        if let Some(claim) = self.pending.remove(&slot) {
            self.slots.drop_in_background(claim);
        }
    }

    fn find_claim(&mut self, slot: Slot, epoch: Epoch) -> Option<&mut PendingClaim> {
        self.pending.get_mut(&slot).map(Box::as_mut).filter(|claim| claim.log.epoch() == epoch)
    }

    pub fn handle_ready(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(claim) = self.find_claim(slot, epoch) {
            claim.is_ready = true;
        }
    }

    /// `is_held` says that the front end still has the slot's table at `adopted`.
    pub async fn handle_recovered(
        &mut self,
        slot: Slot,
        epoch: Epoch,
        adopted: LogPosition,
        is_held: bool,
    ) {
        let Some(claim) = self.find_claim(slot, epoch) else { return };
        claim.recovery_time = claim.start_time.elapsed();
        let (snapshot, replicas) = (claim.preloaded.snapshot.take(), claim.replicas);
        let table = match snapshot {
            None if is_held => None,
            None => Some(self.residency.create_table(adopted.lsn)),
            Some(snapshot) if snapshot.position.lsn >= adopted.lsn => Some(snapshot.table),
            Some(snapshot) => {
                let catch_up = self.queued_catch_ups.entry((epoch, replicas)).or_default();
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
        let claim = self.pending.get_mut(&slot).expect("the caller found the claim");
        claim.is_installed = true;
        if table.as_ref().is_some_and(|table| !table.is_loaded()) {
            self.queued_loads.entry(claim.replicas).or_default().push(slot);
            if !claim.is_released {
                self.residency.expect_backlog(slot);
            }
        }
        self.residency.install_table(table, claim.log.clone()).await;
    }

    /// Starts the reads that the `handle_*` calls have queued, so that slots share requests.
    pub fn start_queued_reads(&mut self) {
        for ((epoch, _), mut catch_up) in std::mem::take(&mut self.queued_catch_ups) {
            let residency = self.residency.clone();
            let task = async move {
                residency.catch_up(&mut catch_up.snapshots, &catch_up.target_lsns).await;
                (epoch, catch_up)
            };
            self.catch_ups.spawn_on(task, &self.residency.fetch_runtime);
        }
        for slots in std::mem::take(&mut self.queued_loads).into_values() {
            self.residency.load_in_background(&slots);
        }
    }

    /// Returns `None` if no catch-up is running. Cancellation loses nothing.
    pub async fn join_catch_up(&mut self) -> Option<(Epoch, CatchUp)> {
        Some(self.catch_ups.join_next().await?.expect("a panic aborts"))
    }

    pub async fn handle_caught_up(&mut self, epoch: Epoch, catch_up: CatchUp) {
        let CatchUp { mut snapshots, target_lsns } = catch_up;
        for (slot, lsn) in target_lsns {
            if self.find_claim(slot, epoch).is_some() {
                let current =
                    snapshots.extract_if(slot..=slot, |_, old| old.position.lsn >= lsn).next();
                let table =
                    current.map_or_else(|| self.residency.create_table(lsn), |entry| entry.1.table);
                self.install_table(slot, Some(table)).await;
            }
        }
        self.slots.drop_in_background(snapshots);
    }

    /// Removes the claims that may serve, and returns their logs.
    pub fn take_completed_logs(&mut self) -> Vec<Arc<SlotLog>> {
        let completed: Vec<_> =
            self.pending.extract_if(.., |_, claim| claim.is_ready && claim.is_installed).collect();
        if let Some((first_slot, claim)) = completed.first() {
            let (recovery_time, claim_time) = (claim.recovery_time, claim.start_time.elapsed());
            let slot_count = completed.len();
            tracing::info!(first_slot, slot_count, ?recovery_time, ?claim_time, "serving slots");
        }
        completed.into_iter().map(|(_, claim)| claim.log).collect()
    }
}
