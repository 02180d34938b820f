//! Applies to preloaded snapshots the records that their slots' owner has written since the scan.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tercet_data::SlotTable;
use tercet_data::effect::{EffectClass, EffectError, decode_effects};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{Lsn, REPLICA_COUNT, RecordBatch, Slot};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout, timeout_at};

use super::{ResidencyManager, ScannedBatch, Snapshot, Snapshots};

/// Shorter than a flush, so that the records are still in the replica's memory.
const BUFFER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The handoff starts once a pass over the new records is this short.
const SHORT_PASS_DURATION: Duration = Duration::from_millis(5);
const MAX_PASS_COUNT: u32 = 8;
/// A pass over flushed records reads the replica's WAL, during which it may flush again. The other
/// batches must not wait for that.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// Clients wait meanwhile. After this long, serving with no key resident is the lesser cost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);

/// The arguments by which `StorageReader::open_stream` selects a replica.
#[derive(Clone, Copy, Default)]
struct ReplicaChoice {
    offset: usize,
    attempt: u32,
}

/// Which records a preloaded table contains.
pub(crate) struct ReplayPosition {
    pub lsn: Lsn,
    /// Keys that were read by themselves, each with the least LSN of its member ranges. Member
    /// updates and deadlines are idempotent, so the ranges that are ahead of it converge by replay.
    key_lsns: BTreeMap<Bytes, Lsn>,
}

impl ReplayPosition {
    pub(super) fn from_lsn(lsn: Lsn) -> Self {
        Self { lsn, key_lsns: BTreeMap::new() }
    }

    pub(super) fn from_key_lsns(key_lsns: BTreeMap<Bytes, Lsn>) -> Option<Self> {
        Some(Self { lsn: *key_lsns.values().min()?, key_lsns })
    }

    /// Skips the record at `lsn` unless it is the next one.
    fn apply_record(
        &mut self,
        table: &mut SlotTable,
        lsn: Lsn,
        effects: &[u8],
    ) -> Result<(), EffectError> {
        if lsn != self.lsn + 1 {
            return Ok(());
        }
        self.lsn = lsn;
        for effect in decode_effects(effects) {
            let effect = effect?;
            if effect.class() == EffectClass::Clear {
                self.key_lsns.clear();
            }
            if self.key_lsns.get(effect.key) < Some(&lsn) {
                table.apply_effect(effect)?;
            }
        }
        Ok(())
    }
}

/// The records that commit while slots are scanned. Once a replica has flushed them, it can supply
/// them only by reading its WAL, and only until that is recycled.
pub(super) struct LogBuffer(mpsc::UnboundedReceiver<RecordBatch>);

impl LogBuffer {
    /// Collects the records after the slots' current commit LSNs, until it is dropped or full.
    pub async fn start(manager: &Arc<ResidencyManager>, slots: impl Iterator<Item = Slot>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let replica = ReplicaChoice::default();
        let starts = slots.map(|slot| (slot, Lsn::MAX)).collect();
        let mut starts = manager.read_logs(starts, replica, drop).await.unwrap_or_default();
        let manager = manager.clone();
        tokio::spawn(async move {
            let mut buffered_bytes = 0;
            while timeout(BUFFER_INTERVAL, sender.closed()).await.is_err()
                && !starts.is_empty()
                && buffered_bytes < MAX_BUFFERED_BYTES
            {
                let buffer_records = |records: RecordBatch| {
                    buffered_bytes += records.0.len();
                    _ = sender.send(records);
                };
                starts =
                    manager.read_logs(starts, replica, buffer_records).await.unwrap_or_default();
            }
        });
        Self(receiver)
    }
}

impl ResidencyManager {
    /// Brings the snapshots close to the end of their logs, which still grow. With `is_urgent`,
    /// the buffered records suffice, as long as the buffer still follows the logs.
    pub(crate) async fn update_snapshots(&self, batch: ScannedBatch, is_urgent: bool) -> Snapshots {
        let mut snapshots = batch.snapshots;
        if let Some(LogBuffer(mut receiver)) = batch.log_buffer {
            while let Ok(records) = receiver.try_recv() {
                apply_records(&mut snapshots, records);
            }
            if is_urgent && !receiver.is_closed() {
                return snapshots;
            }
        }
        let mut replica = ReplicaChoice::default();
        let deadline = Instant::now() + UPDATE_TIMEOUT;
        for _ in 0..MAX_PASS_COUNT {
            let start_time = Instant::now();
            match timeout_at(deadline.into(), self.follow_logs(&mut snapshots, replica)).await {
                Ok(Ok(())) if start_time.elapsed() >= SHORT_PASS_DURATION => {}
                Ok(Err(_)) => replica.attempt += 1,
                Ok(Ok(())) | Err(_) => break,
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
            let mut replica = ReplicaChoice::default();
            while snapshots.iter().any(|(slot, old)| old.position.lsn < target_lsns[slot]) {
                let read_count = replica.offset + replica.attempt as usize;
                if read_count >= REPLICA_COUNT {
                    sleep(Duration::from_millis(read_count as u64)).await;
                }
                // A replica that is behind learns the commit LSN sooner than a slow one answers.
                match self.follow_logs(snapshots, replica).await {
                    Ok(()) => replica.offset += 1,
                    Err(_) => replica.attempt += 1,
                }
            }
        };
        _ = timeout(CATCH_UP_TIMEOUT, follow).await;
    }

    async fn follow_logs(
        &self,
        snapshots: &mut Snapshots,
        replica: ReplicaChoice,
    ) -> io::Result<()> {
        let starts =
            snapshots.iter().map(|(&slot, snapshot)| (slot, snapshot.position.lsn + 1)).collect();
        self.read_logs(starts, replica, |records| apply_records(snapshots, records)).await.map(drop)
    }

    /// Reads committed records. Returns the `starts` of the next call, without the slots that failed.
    async fn read_logs(
        &self,
        starts: Vec<(Slot, Lsn)>,
        replica: ReplicaChoice,
        mut handle_records: impl FnMut(RecordBatch),
    ) -> io::Result<Vec<(Slot, Lsn)>> {
        let Some(&(first_slot, _)) = starts.first() else { return Ok(starts) };
        let operation = ReadOperation::ReadLog { starts, committed_only: true };
        let mut stream =
            self.reader.open_stream(first_slot, operation, replica.offset, replica.attempt).await?;
        let mut next_starts = Vec::new();
        while let Some(item) = stream.next_item().await? {
            match item {
                ReadItem::Records(records) => handle_records(records),
                ReadItem::LogEnd { slot, commit_lsn } => next_starts.push((slot, commit_lsn + 1)),
                _ => {}
            }
        }
        Ok(next_starts)
    }
}

/// Applies the records that continue a snapshot. A corrupt record leaves a gap, which the next
/// read fills.
fn apply_records(snapshots: &mut Snapshots, records: RecordBatch) {
    for record in records.decode().map_while(Result::ok) {
        let (slot, lsn) = (record.header().slot, record.header().lsn);
        if let Some(Snapshot { table, position, .. }) = snapshots.get_mut(&slot)
            && let Err(error) = position.apply_record(table, lsn, record.payload())
        {
            tracing::warn!(slot, lsn, %error, "a record does not apply to the preloaded slot");
            snapshots.remove(&slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tercet_data::{End, KeyHasher, ValueView};

    use super::*;

    const KEYS: [&[u8]; 2] = [b"first", b"second"];

    fn read_list(table: &mut SlotTable, key: &[u8]) -> Vec<u8> {
        match table.begin(0, &mut Vec::new()).get_value(key).unwrap() {
            Some(ValueView::List(list)) => list.iter().map(|element| element[0]).collect(),
            _ => Vec::new(),
        }
    }

    fn push_element(table: &mut SlotTable, key: &[u8], element: u8, effects: &mut Vec<u8>) {
        table.begin(0, effects).write_list(key).unwrap().push(End::Back, &[element]);
    }

    #[test]
    fn keys_read_at_different_lsns_converge() {
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let [mut source, mut copy] = [(); 2].map(|()| SlotTable::new(KeyHasher::new(1)));
            let key_lsns =
                BTreeMap::from(KEYS.map(|key| (Bytes::from(key), rng.random_range(1..=20))));
            let mut records = Vec::new();
            for lsn in 1..=20 {
                let (key, mut effects) = (KEYS[rng.random_range(0..KEYS.len())], Vec::new());
                match rng.random_range(0..15) {
                    0 => source.begin(0, &mut effects).clear(),
                    1 => _ = source.begin(0, &mut effects).delete(key),
                    _ => push_element(&mut source, key, lsn as u8, &mut effects),
                }
                records.push((lsn, effects));
                for key in KEYS.into_iter().filter(|&key| key_lsns[key] == lsn) {
                    for element in read_list(&mut source, key) {
                        push_element(&mut copy, key, element, &mut Vec::new());
                    }
                }
            }
            let mut position = ReplayPosition::from_key_lsns(key_lsns).unwrap();
            // A gap and a repetition.
            for (lsn, effects) in records[10..].iter().chain(&records) {
                position.apply_record(&mut copy, *lsn, effects).unwrap();
            }
            for key in KEYS {
                assert_eq!(read_list(&mut copy, key), read_list(&mut source, key), "seed {seed}");
            }
        }
    }
}
