//! The target's side of planned handoffs: which slots are preloaded together, and when they are
//! reported as ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::{Preload, Topology};
use tercet_controller_client::ControllerClient;
use tercet_log::{Slot, SlotRange};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{Instant, sleep, timeout_at};

use crate::residency::{PreloadTokens, ResidencyManager, ScannedBatch, Snapshot, Snapshots};
use crate::slots::Slots;

/// Slots are preloaded and handed off in batches of this size, which bounds each batch's pause.
const BATCH_SLOT_COUNT: usize = 256;
/// After each such period, a further share of a batch moves even if it is not loaded, and is served
/// on demand. The controller starts four bounded preloads in turn, which makes 20 s for a scale-out.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// The targets of an evacuation have slots of their own, which many fetches at once would delay.
const EVACUATION_STEP_COUNT: usize = 8;
/// A handoff from a slow node holds requests for two of its round trips, and they then arrive at
/// once. Small handoffs that overlap spread this burst.
const EVACUATION_CHUNK_SLOT_COUNT: usize = 64;
const EVACUATION_INTERVAL_PER_SLOT: Duration = Duration::from_micros(400);

/// What a claim takes over from its slot's preload.
#[derive(Default)]
pub(super) struct PreloadedSlot {
    pub snapshot: Option<Snapshot>,
    /// Keeps the next batch waiting until the whole of this one is served or cancelled.
    _handoff_guard: Option<Arc<OwnedMutexGuard<()>>>,
}

#[derive(Default)]
struct PendingPreload {
    result: PreloadedSlot,
    /// Dropping it cancels the preload.
    token: Arc<()>,
}

struct ReadyBatch {
    tokens: PreloadTokens,
    snapshots: Snapshots,
    handoff_guard: Option<Arc<OwnedMutexGuard<()>>>,
}

/// The preload of one batch.
#[derive(Clone)]
struct BatchTask {
    residency: Arc<ResidencyManager>,
    controller: ControllerClient,
    sender: mpsc::UnboundedSender<ReadyBatch>,
    handoff_lock: Arc<Mutex<()>>,
    preload: Preload,
    start_time: Instant,
}

impl BatchTask {
    async fn run(self, mut tokens: PreloadTokens) {
        if self.preload == Preload::AllKeys {
            return self.scan_slots(tokens).await;
        }
        // Slots with large keys have no timeout, because they would answer TRYAGAIN.
        let large_keys = self.residency.list_large_keys(&tokens).await;
        let large_tokens = tokens.extract_if(.., |slot, _| large_keys.contains_key(slot)).collect();
        let preload_large_slots = async {
            let batch = self.residency.preload_large_keys(&large_tokens, &large_keys).await;
            // These few slots tend to be the busiest, so they do not queue behind the others.
            let task = Self { handoff_lock: Arc::default(), ..self.clone() };
            task.send_batch(large_tokens, batch).await;
        };
        tokio::join!(preload_large_slots, self.scan_slots(tokens));
    }

    /// Hands slots off as they are loaded or become overdue.
    async fn scan_slots(&self, mut tokens: PreloadTokens) {
        let step_count =
            if self.preload == Preload::Evacuation { EVACUATION_STEP_COUNT } else { 1 };
        let step_slot_count = tokens.len().div_ceil(step_count);
        let (mut deadline, mut max_remaining_count) =
            (self.start_time + STEP_TIMEOUT, tokens.len());
        while !tokens.is_empty() {
            let mut batch = ScannedBatch::default();
            let scan = self.residency.preload_slots(&tokens, &mut batch);
            if self.preload == Preload::AllKeys {
                scan.await;
            } else if timeout_at(deadline, scan).await.is_err() {
                deadline += STEP_TIMEOUT;
                max_remaining_count = max_remaining_count.saturating_sub(step_slot_count);
            }
            tokens.retain(|_, token| token.strong_count() > 0);
            let mut due_tokens: PreloadTokens =
                tokens.extract_if(.., |&slot, _| batch.contains_slot(slot)).collect();
            due_tokens
                .extend((max_remaining_count..tokens.len()).filter_map(|_| tokens.pop_first()));
            tokio::spawn(self.clone().send_batch(due_tokens, batch));
        }
    }

    /// An evacuation's preload starts at the first suspicion. The controller then either marks the
    /// owner as degraded or cancels the handoff.
    async fn wait_for_confirmation(&self, tokens: &PreloadTokens) {
        let is_decided = |topology: &Arc<Topology>| {
            tokens.keys().filter_map(|&slot| topology.slots.get(slot)).all(|placement| {
                placement.handoff.is_none_or(|handoff| handoff.preload != Preload::Evacuation)
                    || topology.compute_nodes[&placement.assigned_owner.node].is_degraded
            })
        };
        _ = self.controller.watch_topology().wait_for(is_decided).await;
    }

    async fn send_batch(self, mut tokens: PreloadTokens, batch: ScannedBatch) {
        let Some(&first_slot) = tokens.keys().next() else { return };
        let scan_time = self.start_time.elapsed();
        self.wait_for_confirmation(&tokens).await;
        let handoff_guard = self.handoff_lock.lock_owned().await;
        let is_evacuation = self.preload == Preload::Evacuation;
        let mut snapshots = self.residency.update_snapshots(batch, is_evacuation).await;
        let (slot_count, snapshot_count) = (tokens.len(), snapshots.len());
        let preload_time = self.start_time.elapsed();
        tracing::info!(
            first_slot,
            slot_count,
            snapshot_count,
            ?scan_time,
            ?preload_time,
            "preloaded slots"
        );
        if !is_evacuation {
            let handoff_guard = Some(Arc::new(handoff_guard));
            _ = self.sender.send(ReadyBatch { tokens, snapshots, handoff_guard });
            return;
        }
        while !tokens.is_empty() {
            let tokens: PreloadTokens =
                (0..EVACUATION_CHUNK_SLOT_COUNT).filter_map(|_| tokens.pop_first()).collect();
            let snapshots = tokens.keys().filter_map(|slot| snapshots.remove_entry(slot)).collect();
            let delay = EVACUATION_INTERVAL_PER_SLOT * tokens.len() as u32;
            _ = self.sender.send(ReadyBatch { tokens, snapshots, handoff_guard: None });
            sleep(delay).await;
        }
    }
}

pub(super) struct Preloads {
    residency: Arc<ResidencyManager>,
    slots: Arc<Slots>,
    controller: ControllerClient,
    pending: BTreeMap<Slot, Box<PendingPreload>>,
    sender: mpsc::UnboundedSender<ReadyBatch>,
    ready_batches: mpsc::UnboundedReceiver<ReadyBatch>,
    /// Batches that are handed off together all pause for as long as their sum takes.
    handoff_lock: Arc<Mutex<()>>,
}

impl Preloads {
    pub fn new(
        residency: Arc<ResidencyManager>,
        slots: Arc<Slots>,
        controller: ControllerClient,
    ) -> Self {
        let (pending, handoff_lock) = Default::default();
        let (sender, ready_batches) = mpsc::unbounded_channel();
        Self { residency, slots, controller, pending, sender, ready_batches, handoff_lock }
    }

    /// The slots of `range` share their replicas.
    pub fn start_preload(&mut self, range: SlotRange, preload: Preload) {
        for batch in Vec::from_iter(range.iter()).chunks(BATCH_SLOT_COUNT) {
            let mut tokens = PreloadTokens::new();
            for &slot in batch {
                self.cancel_preload(slot);
                tokens.insert(slot, Arc::downgrade(&self.pending.entry(slot).or_default().token));
            }
            let task = BatchTask {
                residency: self.residency.clone(),
                controller: self.controller.clone(),
                sender: self.sender.clone(),
                handoff_lock: self.handoff_lock.clone(),
                preload,
                start_time: Instant::now(),
            };
            self.residency.spawn_load(task.run(tokens));
        }
    }

    pub fn cancel_preload(&mut self, slot: Slot) {
        if let Some(preload) = self.pending.remove(&slot) {
            self.slots.drop_in_background(preload.result.snapshot);
        }
    }

    pub fn take_slot(&mut self, slot: Slot) -> PreloadedSlot {
        self.pending.remove(&slot).map(|preload| preload.result).unwrap_or_default()
    }

    /// Returns the next slots to report as ready. Cancellation loses nothing.
    pub async fn wait_for_batch(&mut self) -> Vec<SlotRange> {
        let mut ready_slots = Vec::new();
        while ready_slots.is_empty() {
            let ReadyBatch { tokens, mut snapshots, handoff_guard } =
                self.ready_batches.recv().await.expect("`self` has a sender");
            for (slot, _) in tokens.into_iter().filter(|(_, token)| token.strong_count() > 0) {
                let (snapshot, _handoff_guard) = (snapshots.remove(&slot), handoff_guard.clone());
                self.pending.entry(slot).or_default().result =
                    PreloadedSlot { snapshot, _handoff_guard };
                ready_slots.push((slot, ()));
            }
            self.slots.drop_in_background(snapshots);
        }
        SlotRange::coalesce(ready_slots).into_iter().map(|(range, ())| range).collect()
    }
}
