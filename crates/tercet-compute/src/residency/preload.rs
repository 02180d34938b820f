//! Copies slots that another node still serves, ahead of a planned handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tercet_data::{LoadedSegment, SegmentBuilder, SlotTable};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Slot};
use tokio::time::{Instant, sleep};

use super::large_keys::KeySource;
use super::log_follower::{LogBuffer, ReplayPosition};
use super::memory::Reservation;
use super::reader::ReadStream;
use super::{LARGE_KEY_BYTES, ResidencyManager};

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// A batch ends when it has this many slots after this long. Slots then move as they are loaded, and
/// a cancellation discards little. Each batch gets an epoch, so smaller ones fragment the slot map.
const BATCH_LIMITS: [(usize, Duration); 2] =
    [(64, Duration::from_secs(1)), (1, Duration::from_secs(10))];

/// A slot's committed state at `position`.
pub(crate) struct Snapshot {
    pub table: SlotTable,
    pub position: ReplayPosition,
    _reservation: Reservation,
}

/// Snapshots of slots that share their replicas.
pub(crate) type Snapshots = BTreeMap<Slot, Snapshot>;

/// Slots that share their replicas. A slot's preload is cancelled once its token has no owner.
pub(crate) type PreloadTokens = BTreeMap<Slot, Weak<()>>;

/// By slot, each large key and its estimated size in bytes.
pub(crate) type LargeKeys = BTreeMap<Slot, BTreeMap<Bytes, u64>>;

/// Snapshots, and the records that have committed since their scan began.
#[derive(Default)]
pub(crate) struct ScannedBatch {
    pub(super) snapshots: Snapshots,
    pub(super) log_buffer: Option<LogBuffer>,
}

impl ScannedBatch {
    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.snapshots.contains_key(&slot)
    }
}

fn is_batch_due(snapshots: &Snapshots, start_time: Instant) -> bool {
    BATCH_LIMITS.iter().any(|&(count, age)| snapshots.len() >= count && start_time.elapsed() >= age)
}

fn collect_uncancelled_slots(tokens: &PreloadTokens) -> Vec<Slot> {
    tokens.iter().filter(|(_, token)| token.strong_count() > 0).map(|(&slot, _)| slot).collect()
}

/// Waits before a repeated `attempt`, and returns the `slots` that are not done.
async fn select_targets(
    slots: Vec<Slot>,
    attempt: u32,
    done_slots: &BTreeSet<Slot>,
) -> Option<Vec<ReadTarget>> {
    let targets: Vec<_> = (slots.into_iter())
        .filter(|slot| !done_slots.contains(slot))
        .map(|slot| ReadTarget { slot, owner_epoch: None, min_lsn: 0 })
        .collect();
    if targets.is_empty() {
        return None;
    }
    if attempt > 0 {
        sleep(RETRY_DELAY * attempt.min(50)).await;
    }
    Some(targets)
}

impl ResidencyManager {
    /// Adds the first slots of `tokens` to `batch`: at least one, unless all are cancelled. If the
    /// future is dropped, `batch` keeps the complete slots.
    pub(crate) async fn preload_slots(
        self: &Arc<Self>,
        tokens: &PreloadTokens,
        batch: &mut ScannedBatch,
    ) {
        let _permit = self.scan_permits.acquire().await;
        batch.log_buffer = Some(LogBuffer::start(self, tokens.keys().copied()).await);
        let start_time = Instant::now();
        let snapshots = &mut batch.snapshots;
        for attempt in 0.. {
            let scanned_slots = BTreeSet::from_iter(snapshots.keys().copied());
            let slots = collect_uncancelled_slots(tokens);
            let Some(targets) = select_targets(slots, attempt, &scanned_slots).await else {
                break;
            };
            if let Err(error) = self.scan_snapshots(targets, attempt, start_time, snapshots).await {
                tracing::debug!(%error, "cannot preload slots");
            }
            if is_batch_due(snapshots, start_time) {
                break;
            }
        }
    }

    /// Loads only `large_keys`, whose slots are those of `tokens`.
    pub(crate) async fn preload_large_keys(
        self: &Arc<Self>,
        tokens: &PreloadTokens,
        large_keys: &LargeKeys,
    ) -> ScannedBatch {
        let log_buffer = Some(LogBuffer::start(self, tokens.keys().copied()).await);
        let loads = tokens.iter().map(|(&slot, token)| async move {
            let source = KeySource::Preload(token.clone());
            let keys = &large_keys[&slot];
            let loads =
                keys.iter().map(|(key, &size)| self.read_large_key(slot, key, size, &source));
            let mut table = SlotTable::new_unloaded(self.reader.get_hasher());
            let mut key_lsns = BTreeMap::new();
            for (key, result) in keys.keys().zip(join_all(loads).await) {
                let ((loaded, lsn), ticket) = (result.ok()?, table.begin_fetch(key)?);
                table.install_key(&ticket, loaded);
                key_lsns.insert(key.clone(), lsn);
            }
            let position = ReplayPosition::from_key_lsns(key_lsns)?;
            let mut reservation = self.memory.create_reservation();
            reservation.resize(table.memory_bytes() as u64);
            Some((slot, Snapshot { table, position, _reservation: reservation }))
        });
        ScannedBatch {
            snapshots: join_all(loads).await.into_iter().flatten().collect(),
            log_buffer,
        }
    }

    /// Retries until every slot that is not cancelled is checked.
    pub(crate) async fn list_large_keys(&self, tokens: &PreloadTokens) -> LargeKeys {
        self.list_large_keys_of(|| collect_uncancelled_slots(tokens)).await
    }

    /// Each attempt calls `get_slots`, whose slots must share their replicas.
    pub(super) async fn list_large_keys_of(&self, get_slots: impl Fn() -> Vec<Slot>) -> LargeKeys {
        let (mut checked_slots, mut large_keys) = (BTreeSet::new(), LargeKeys::new());
        for attempt in 0.. {
            let Some(targets) = select_targets(get_slots(), attempt, &checked_slots).await else {
                break;
            };
            let first_slot = targets[0].slot;
            let operation =
                ReadOperation::ListLargeKeys { targets, min_key_bytes: LARGE_KEY_BYTES };
            let Ok(mut stream) = self.reader.open_stream(first_slot, operation, 0, attempt).await
            else {
                continue;
            };
            while let Ok(Some(item)) = stream.next_item().await {
                match item {
                    ReadItem::LargeKey { slot, key, estimated_bytes } => {
                        large_keys.entry(slot).or_default().insert(key, estimated_bytes);
                    }
                    ReadItem::SnapshotEnd { slot, .. } => _ = checked_slots.insert(slot),
                    _ => {}
                }
            }
        }
        large_keys
    }

    async fn scan_snapshots(
        &self,
        targets: Vec<ReadTarget>,
        attempt: u32,
        start_time: Instant,
        snapshots: &mut Snapshots,
    ) -> io::Result<()> {
        let (first_slot, slot_count) = (targets[0].slot, targets.len());
        let operation =
            ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None };
        let mut stream = self.reader.open_stream(first_slot, operation, 0, attempt).await?;
        for _ in 0..slot_count {
            let mut table = SlotTable::new_unloaded(self.reader.get_hasher());
            let mut reservation = self.memory.create_reservation();
            let last_item =
                self.receive_all_keys(&mut stream, &mut table, &mut reservation).await?;
            if let Some(ReadItem::SnapshotEnd { slot, lsn, .. }) = last_item {
                reservation.resize(table.memory_bytes() as u64);
                let position = ReplayPosition::from_lsn(lsn);
                snapshots.insert(slot, Snapshot { table, position, _reservation: reservation });
                if is_batch_due(snapshots, start_time) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns the item that follows the slot's effects.
    async fn receive_all_keys(
        &self,
        stream: &mut ReadStream,
        table: &mut SlotTable,
        reservation: &mut Reservation,
    ) -> io::Result<Option<ReadItem>> {
        let mut builder = SegmentBuilder::new(table.hasher(), 0..=u64::MAX);
        let ticket = table.begin_scan(0..=u64::MAX);
        let mut install_segment = |mut segment: LoadedSegment| {
            if self.memory.is_nearly_full() {
                segment.evict_values();
            }
            table.install_segment(&ticket, segment);
            reservation.resize(table.memory_bytes() as u64);
        };
        loop {
            let item = stream.next_item().await?;
            let Some(ReadItem::Effects { effects, .. }) = item else {
                builder.finish().for_each(install_segment);
                return Ok(item);
            };
            builder.push_effects(&effects).map_err(io::Error::other)?;
            std::iter::from_fn(|| builder.pop_segment()).for_each(&mut install_segment);
        }
    }
}
