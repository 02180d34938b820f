//! The target's side of planned handoffs: which slots are preloaded together, and when they are
//! reported as ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use tercet_cluster::Preload;
use tercet_log::{Slot, SlotRange};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinSet;

use crate::residency::{PreloadTokens, ResidencyManager, Snapshot, Snapshots};
use crate::slots::Slots;

/// Slots are preloaded and handed off in batches of this size, which bounds each batch's pause.
const BATCH_SLOT_COUNT: usize = 256;
/// In an evacuation, the slots of a range that have large keys load in this many batches.
const MAX_LARGE_KEY_BATCH_COUNT: usize = 8;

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

#[derive(Default)]
struct ReadyBatch {
    tokens: PreloadTokens,
    snapshots: Snapshots,
    handoff_guard: Option<Arc<OwnedMutexGuard<()>>>,
    /// Slots that are not ready, because they have large keys.
    deferred_tokens: PreloadTokens,
}

pub(super) struct Preloads {
    residency: Arc<ResidencyManager>,
    slots: Arc<Slots>,
    pending: BTreeMap<Slot, Box<PendingPreload>>,
    tasks: JoinSet<ReadyBatch>,
    /// Batches that are handed off together all pause for as long as their sum takes.
    handoff_lock: Arc<Mutex<()>>,
}

impl Preloads {
    pub fn new(residency: Arc<ResidencyManager>, slots: Arc<Slots>) -> Self {
        let (pending, tasks, handoff_lock) = Default::default();
        Self { residency, slots, pending, tasks, handoff_lock }
    }

    /// The slots of `range` share their replicas.
    pub fn start_preload(&mut self, range: SlotRange, preload: Preload) {
        let mut tokens = PreloadTokens::new();
        for slot in range.iter() {
            self.cancel_preload(slot);
            tokens.insert(slot, Arc::downgrade(&self.pending.entry(slot).or_default().token));
        }
        if preload == Preload::AllKeys {
            return self.spawn_batches(tokens, BATCH_SLOT_COUNT, preload);
        }
        // An evacuation is urgent, so the slots without a large key are ready at once.
        let residency = self.residency.clone();
        let task = async move {
            let large_slots = residency.find_slots_with_large_keys(&tokens).await;
            let deferred_tokens =
                tokens.extract_if(.., |slot, _| large_slots.contains(slot)).collect();
            ReadyBatch { tokens, deferred_tokens, ..ReadyBatch::default() }
        };
        self.tasks.spawn_on(task, &self.residency.loader_runtime);
    }

    fn spawn_batches(&mut self, tokens: PreloadTokens, batch_slot_count: usize, preload: Preload) {
        for batch in Vec::from_iter(tokens).chunks(batch_slot_count) {
            let tokens = PreloadTokens::from_iter(batch.iter().cloned());
            let (residency, handoff_lock) = (self.residency.clone(), self.handoff_lock.clone());
            let task = async move {
                let start_time = Instant::now();
                let (snapshots, guard) =
                    residency.preload_slots(&tokens, preload, handoff_lock.lock_owned()).await;
                let preload_time = start_time.elapsed();
                tracing::info!(slot_count = snapshots.len(), ?preload_time, "preloaded slots");
                let handoff_guard = Some(Arc::new(guard));
                ReadyBatch { tokens, snapshots, handoff_guard, ..ReadyBatch::default() }
            };
            self.tasks.spawn_on(task, &self.residency.loader_runtime);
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

    /// Returns the next slots to report as ready, or `None` if no preload is running.
    /// Cancellation loses nothing.
    pub async fn wait_for_batch(&mut self) -> Option<Vec<SlotRange>> {
        let mut ready_slots = Vec::new();
        while ready_slots.is_empty() {
            let ReadyBatch { tokens, mut snapshots, handoff_guard, deferred_tokens } =
                self.tasks.join_next().await?.expect("a panic aborts");
            for (slot, _) in tokens.into_iter().filter(|(_, token)| token.strong_count() > 0) {
                let (snapshot, _handoff_guard) = (snapshots.remove(&slot), handoff_guard.clone());
                self.pending.entry(slot).or_default().result =
                    PreloadedSlot { snapshot, _handoff_guard };
                ready_slots.push((slot, ()));
            }
            self.slots.drop_in_background(snapshots);
            let batch_slot_count = deferred_tokens.len().div_ceil(MAX_LARGE_KEY_BATCH_COUNT);
            self.spawn_batches(deferred_tokens, batch_slot_count.max(1), Preload::LargeKeys);
        }
        Some(SlotRange::coalesce(ready_slots).into_iter().map(|(range, ())| range).collect())
    }
}
