//! Copies slots that another node still serves, ahead of a planned handoff.

use std::collections::BTreeMap;
use std::io;
use std::sync::Weak;
use std::time::{Duration, Instant};

use tercet_cluster::Preload;
use tercet_data::effect::decode_effects;
use tercet_data::{FetchTicket, KeyBuilder, LoadedSegment, SegmentBuilder, SlotTable};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, REPLICA_COUNT, Slot};
use tokio::time::{sleep, timeout};

use super::memory::Reservation;
use super::reader::ReadStream;
use super::{LARGE_KEY_BYTES, ResidencyManager};

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The handoff starts once a pass over the new records is this short.
const SHORT_PASS_DURATION: Duration = Duration::from_millis(10);
const MAX_PASS_COUNT: u32 = 8;
/// Clients wait meanwhile. After this long, serving with no key resident is the lesser cost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);

/// A slot's committed state at `lsn`.
pub(crate) struct Snapshot {
    pub table: SlotTable,
    pub lsn: Lsn,
    _reservation: Reservation,
}

/// Snapshots of slots that share their replicas.
pub(crate) type Snapshots = BTreeMap<Slot, Snapshot>;

impl ResidencyManager {
    /// Retries until every slot whose token is alive has a recent snapshot.
    pub(crate) async fn preload_slots(
        &self,
        tokens: &BTreeMap<Slot, Weak<()>>,
        preload: Preload,
    ) -> Snapshots {
        let _permit = self.scan_permits.acquire().await;
        let mut snapshots = Snapshots::new();
        for attempt in 0.. {
            let targets: Vec<_> = (tokens.iter())
                .filter(|(slot, token)| token.strong_count() > 0 && !snapshots.contains_key(slot))
                .map(|(&slot, _)| ReadTarget { slot, owner_epoch: None, min_lsn: 0 })
                .collect();
            if targets.is_empty() {
                break;
            }
            sleep(RETRY_DELAY * attempt.min(50)).await;
            if let Err(error) = self.scan_snapshots(targets, preload, attempt, &mut snapshots).await
            {
                tracing::debug!(%error, "cannot preload slots");
            }
        }
        let mut attempt = 0;
        for _ in 0..MAX_PASS_COUNT {
            let start = Instant::now();
            match self.follow_logs(&mut snapshots, attempt).await {
                Ok(()) if start.elapsed() < SHORT_PASS_DURATION => break,
                Ok(()) => {}
                Err(_) => attempt += 1,
            }
        }
        snapshots
    }

    /// Tries to bring each snapshot to the LSN that `target_lsns` has for its slot.
    pub(crate) async fn catch_up(
        &self,
        snapshots: &mut Snapshots,
        target_lsns: &BTreeMap<Slot, Lsn>,
    ) {
        let follow = async {
            for attempt in 0.. {
                if snapshots.iter().all(|(slot, snapshot)| snapshot.lsn >= target_lsns[slot]) {
                    return;
                }
                if attempt >= REPLICA_COUNT as u32 {
                    sleep(Duration::from_millis(attempt.into())).await;
                }
                _ = self.follow_logs(snapshots, attempt).await;
            }
        };
        _ = timeout(CATCH_UP_TIMEOUT, follow).await;
    }

    async fn follow_logs(&self, snapshots: &mut Snapshots, attempt: u32) -> io::Result<()> {
        let starts: Vec<_> =
            snapshots.iter().map(|(&slot, snapshot)| (slot, snapshot.lsn + 1)).collect();
        let Some(&(first_slot, _)) = starts.first() else { return Ok(()) };
        let operation = ReadOperation::ReadLog { starts, committed_only: true };
        let mut stream = self.reader.open_stream(first_slot, operation, 0, attempt).await?;
        while let Some(item) = stream.next_item().await? {
            let ReadItem::Records(records) = item else { continue };
            for record in records.decode() {
                let record = record.map_err(io::Error::other)?;
                let (slot, lsn) = (record.header().slot, record.header().lsn);
                if let Some(snapshot) = snapshots.get_mut(&slot).filter(|old| old.lsn + 1 == lsn) {
                    snapshot.lsn = lsn;
                    if let Err(error) = snapshot.table.apply_effects(record.payload()) {
                        tracing::error!(slot, lsn, %error, "a record does not apply to the preloaded slot");
                        snapshots.remove(&slot);
                    }
                }
            }
        }
        Ok(())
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
