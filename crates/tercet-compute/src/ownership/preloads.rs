//! The target's side of planned handoffs: which slots are preloaded together, and when they are
//! reported as ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::Preload;
use tercet_log::{Slot, SlotRange};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::residency::{PreloadTokens, ResidencyManager, ScannedBatch, Snapshot, Snapshots};
use crate::slots::Slots;

/// Slots are preloaded and handed off in batches of this size, which bounds each batch's pause.
const BATCH_SLOT_COUNT: usize = 256;
/// In an evacuation, slots that are not scanned by then are served before they are loaded.
/// With the detection and the handoff itself, this makes just under 3 s.
const EVACUATION_SCAN_TIMEOUT: Duration = Duration::from_millis(1500);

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
struct BatchTask {
    residency: Arc<ResidencyManager>,
    sender: mpsc::UnboundedSender<ReadyBatch>,
    start_time: Instant,
}

impl BatchTask {
    async fn run_planned(self, tokens: PreloadTokens, handoff_lock: Arc<Mutex<()>>) {
        let mut batch = ScannedBatch::default();
        self.residency.preload_slots(&tokens, &mut batch).await;
        self.send_batch(tokens, batch, Some(handoff_lock.lock_owned().await)).await;
    }

    /// Only slots with large keys wait beyond the timeout, because they would answer TRYAGAIN.
    async fn run_evacuation(self, mut tokens: PreloadTokens) {
        let large_keys = self.residency.list_large_keys(&tokens).await;
        let large_tokens = tokens.extract_if(.., |slot, _| large_keys.contains_key(slot)).collect();
        let preload_large_slots = async {
            let batch = self.residency.preload_large_keys(&large_tokens, &large_keys).await;
            self.send_batch(large_tokens, batch, None).await;
        };
        let preload_other_slots = async {
            let mut batch = ScannedBatch::default();
            let deadline = self.start_time + EVACUATION_SCAN_TIMEOUT;
            _ = timeout_at(deadline, self.residency.preload_slots(&tokens, &mut batch)).await;
            self.send_batch(tokens, batch, None).await;
        };
        tokio::join!(preload_large_slots, preload_other_slots);
    }

    async fn send_batch(
        &self,
        tokens: PreloadTokens,
        batch: ScannedBatch,
        handoff_guard: Option<OwnedMutexGuard<()>>,
    ) {
        let Some(&first_slot) = tokens.keys().next() else { return };
        let snapshots = self.residency.update_snapshots(batch).await;
        let (slot_count, snapshot_count) = (tokens.len(), snapshots.len());
        let preload_time = self.start_time.elapsed();
        tracing::info!(first_slot, slot_count, snapshot_count, ?preload_time, "preloaded slots");
        let handoff_guard = handoff_guard.map(Arc::new);
        _ = self.sender.send(ReadyBatch { tokens, snapshots, handoff_guard });
    }
}

pub(super) struct Preloads {
    residency: Arc<ResidencyManager>,
    slots: Arc<Slots>,
    pending: BTreeMap<Slot, Box<PendingPreload>>,
    sender: mpsc::UnboundedSender<ReadyBatch>,
    ready_batches: mpsc::UnboundedReceiver<ReadyBatch>,
    /// Batches that are handed off together all pause for as long as their sum takes.
    handoff_lock: Arc<Mutex<()>>,
}

impl Preloads {
    pub fn new(residency: Arc<ResidencyManager>, slots: Arc<Slots>) -> Self {
        let (pending, handoff_lock) = Default::default();
        let (sender, ready_batches) = mpsc::unbounded_channel();
        Self { residency, slots, pending, sender, ready_batches, handoff_lock }
    }

    /// The slots of `range` share their replicas.
    pub fn start_preload(&mut self, range: SlotRange, preload: Preload) {
        for batch in Vec::from_iter(range.iter()).chunks(BATCH_SLOT_COUNT) {
            let mut tokens = PreloadTokens::new();
            for &slot in batch {
                self.cancel_preload(slot);
                tokens.insert(slot, Arc::downgrade(&self.pending.entry(slot).or_default().token));
            }
            let (residency, sender) = (self.residency.clone(), self.sender.clone());
            let task = BatchTask { residency, sender, start_time: Instant::now() };
            let runtime = &self.residency.loader_runtime;
            match preload {
                Preload::AllKeys => {
                    runtime.spawn(task.run_planned(tokens, self.handoff_lock.clone()))
                }
                Preload::LargeKeys => runtime.spawn(task.run_evacuation(tokens)),
            };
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
