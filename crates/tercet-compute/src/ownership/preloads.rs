//! The target's side of planned handoffs: which slots are preloaded together, and when they are
//! reported as ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tercet_log::{Slot, SlotRange};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::residency::{PreloadTokens, ResidencyManager, ScannedBatch, Snapshot, Snapshots};
use crate::slots::Slots;

/// Slots are preloaded and handed off in batches of this size, which bounds each batch's pause.
const BATCH_SLOT_COUNT: usize = 256;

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
    sender: mpsc::UnboundedSender<ReadyBatch>,
    handoff_lock: Arc<Mutex<()>>,
    preload_timeout: Option<Duration>,
    start_time: Instant,
}

impl BatchTask {
    async fn run(self, mut tokens: PreloadTokens) {
        if self.preload_timeout.is_none() {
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
        while !tokens.is_empty() {
            let mut batch = ScannedBatch::default();
            let scan = self.residency.preload_slots(&tokens, &mut batch);
            let is_overdue = match self.preload_timeout {
                Some(timeout) => timeout_at(self.start_time + timeout, scan).await.is_err(),
                None => {
                    scan.await;
                    false
                }
            };
            tokens.retain(|_, token| token.strong_count() > 0);
            let due_tokens: PreloadTokens =
                tokens.extract_if(.., |&slot, _| is_overdue || batch.contains_slot(slot)).collect();
            tokio::spawn(self.clone().send_batch(due_tokens, batch));
        }
    }

    async fn send_batch(self, tokens: PreloadTokens, batch: ScannedBatch) {
        let Some(&first_slot) = tokens.keys().next() else { return };
        let scan_time = self.start_time.elapsed();
        let handoff_guard = self.handoff_lock.lock_owned().await;
        let is_urgent = self.preload_timeout.is_some();
        let snapshots = self.residency.update_snapshots(batch, is_urgent).await;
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
        let handoff_guard = (!is_urgent).then(|| Arc::new(handoff_guard));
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
    pub fn start_preload(&mut self, range: SlotRange, preload_timeout: Option<Duration>) {
        for batch in Vec::from_iter(range.iter()).chunks(BATCH_SLOT_COUNT) {
            let mut tokens = PreloadTokens::new();
            for &slot in batch {
                self.cancel_preload(slot);
                tokens.insert(slot, Arc::downgrade(&self.pending.entry(slot).or_default().token));
            }
            let task = BatchTask {
                residency: self.residency.clone(),
                sender: self.sender.clone(),
                handoff_lock: self.handoff_lock.clone(),
                preload_timeout,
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
