//! Copies slots that another node still serves, ahead of a planned handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tercet_cluster::Preload;
use tercet_data::effect::decode_effects;
use tercet_data::{FetchTicket, KeyBuilder, LoadedSegment, SegmentBuilder, SlotTable};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, Slot};
use tokio::time::sleep;

use super::log_follower::LogBuffer;
use super::memory::Reservation;
use super::reader::ReadStream;
use super::{LARGE_KEY_BYTES, ResidencyManager};

const RETRY_DELAY: Duration = Duration::from_millis(10);

/// A slot's committed state at `lsn`.
pub(crate) struct Snapshot {
    pub table: SlotTable,
    pub lsn: Lsn,
    _reservation: Reservation,
}

/// Snapshots of slots that share their replicas.
pub(crate) type Snapshots = BTreeMap<Slot, Snapshot>;

/// Slots that share their replicas. A slot's preload is cancelled once its token has no owner.
pub(crate) type PreloadTokens = BTreeMap<Slot, Weak<()>>;

/// Waits before a repeated `attempt`, and returns the slots that are neither cancelled nor done.
async fn select_targets(
    tokens: &PreloadTokens,
    attempt: u32,
    done_slots: &BTreeSet<Slot>,
) -> Option<Vec<ReadTarget>> {
    let targets: Vec<_> = (tokens.iter())
        .filter(|(slot, token)| token.strong_count() > 0 && !done_slots.contains(slot))
        .map(|(&slot, _)| ReadTarget { slot, owner_epoch: None, min_lsn: 0 })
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
    /// Retries until every slot that is not cancelled is scanned. Then waits for `permit`, and
    /// returns it with snapshots that are a few milliseconds old.
    pub(crate) async fn preload_slots<P>(
        self: &Arc<Self>,
        tokens: &PreloadTokens,
        preload: Preload,
        permit: impl Future<Output = P>,
    ) -> (Snapshots, P) {
        let scan_permit = self.scan_permits.acquire().await;
        let log_buffer = LogBuffer::start(self, tokens.keys().copied()).await;
        let mut snapshots = Snapshots::new();
        for attempt in 0.. {
            let scanned_slots = BTreeSet::from_iter(snapshots.keys().copied());
            let Some(targets) = select_targets(tokens, attempt, &scanned_slots).await else {
                break;
            };
            if let Err(error) = self.scan_snapshots(targets, preload, attempt, &mut snapshots).await
            {
                tracing::debug!(%error, "cannot preload slots");
            }
        }
        drop(scan_permit);
        let permit = permit.await;
        self.update_snapshots(&mut snapshots, log_buffer).await;
        (snapshots, permit)
    }

    /// Retries until every slot that is not cancelled is checked.
    pub(crate) async fn find_slots_with_large_keys(
        &self,
        tokens: &PreloadTokens,
    ) -> BTreeSet<Slot> {
        let (mut checked_slots, mut large_slots) = (BTreeSet::new(), BTreeSet::new());
        for attempt in 0.. {
            let Some(targets) = select_targets(tokens, attempt, &checked_slots).await else {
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
                    ReadItem::LargeKey { slot, .. } => _ = large_slots.insert(slot),
                    ReadItem::SnapshotEnd { slot, .. } => _ = checked_slots.insert(slot),
                    _ => {}
                }
            }
        }
        large_slots
    }

    async fn scan_snapshots(
        &self,
        targets: Vec<ReadTarget>,
        preload: Preload,
        attempt: u32,
        snapshots: &mut Snapshots,
    ) -> io::Result<()> {
        let (first_slot, slot_count) = (targets[0].slot, targets.len());
        let operation = match preload {
            Preload::AllKeys => {
                ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None }
            }
            Preload::LargeKeys => {
                ReadOperation::ScanLargeKeys { targets, min_key_bytes: LARGE_KEY_BYTES }
            }
        };
        let mut stream = self.reader.open_stream(first_slot, operation, 0, attempt).await?;
        for _ in 0..slot_count {
            let mut table = SlotTable::new_unloaded(self.reader.get_hasher());
            let mut reservation = self.memory.create_reservation();
            let last_item = match preload {
                Preload::AllKeys => {
                    self.receive_all_keys(&mut stream, &mut table, &mut reservation).await?
                }
                Preload::LargeKeys => receive_selected_keys(&mut stream, &mut table).await?,
            };
            if let Some(ReadItem::SnapshotEnd { slot, lsn, .. }) = last_item {
                reservation.resize(table.memory_bytes() as u64);
                snapshots.insert(slot, Snapshot { table, lsn, _reservation: reservation });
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
        let mut install_segment = |mut segment: LoadedSegment| {
            if self.memory.is_nearly_full() {
                segment.evict_values();
            }
            table.install_segment(segment);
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

/// Installs each key by itself, so that the table treats all others as unknown.
async fn receive_selected_keys(
    stream: &mut ReadStream,
    table: &mut SlotTable,
) -> io::Result<Option<ReadItem>> {
    let mut keys: Vec<(FetchTicket, KeyBuilder)> = Vec::new();
    loop {
        let item = stream.next_item().await?;
        let Some(ReadItem::Effects { effects, .. }) = item else {
            for (ticket, builder) in keys {
                table.install_key(&ticket, tokio::task::block_in_place(|| builder.finish()));
            }
            return Ok(item);
        };
        for effect in decode_effects(&effects) {
            let effect = effect.map_err(io::Error::other)?;
            if keys.last().is_none_or(|(ticket, _)| ticket.key() != effect.key) {
                let ticket = table.begin_fetch(effect.key).ok_or(io::ErrorKind::InvalidData)?;
                keys.push((ticket, KeyBuilder::new(0..=u64::MAX)));
            }
            let (_, builder) = keys.last_mut().expect("a key was just added");
            builder.push_effects(effect.encoded).map_err(io::Error::other)?;
        }
    }
}
