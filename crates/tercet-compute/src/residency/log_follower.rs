//! Applies to preloaded snapshots the records that their slots' owner has written since the scan.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{Lsn, REPLICA_COUNT, RecordBatch, Slot};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::{ResidencyManager, Snapshots};

/// Shorter than a flush, so that the records are still in the replica's memory.
const BUFFER_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The handoff starts once a pass over the new records is this short.
const SHORT_PASS_DURATION: Duration = Duration::from_millis(5);
const MAX_PASS_COUNT: u32 = 8;
/// Clients wait meanwhile. After this long, serving with no key resident is the lesser cost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);

/// The records that commit while slots are scanned. Once a replica has flushed them, it can supply
/// them only by reading its WAL, and only until that is recycled.
pub(super) struct LogBuffer(mpsc::UnboundedReceiver<RecordBatch>);

impl LogBuffer {
    /// Collects the records after the slots' current commit LSNs, until it is dropped or full.
    pub async fn start(manager: &Arc<ResidencyManager>, slots: impl Iterator<Item = Slot>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let starts = slots.map(|slot| (slot, Lsn::MAX)).collect();
        let mut starts = manager.read_logs(starts, 0, drop).await.unwrap_or_default();
        let manager = manager.clone();
        tokio::spawn(async move {
            let mut buffered_bytes = 0;
            while timeout(BUFFER_INTERVAL, sender.closed()).await.is_err()
                && buffered_bytes < MAX_BUFFERED_BYTES
            {
                let buffer_records = |records: RecordBatch| {
                    buffered_bytes += records.0.len();
                    _ = sender.send(records);
                };
                starts = manager.read_logs(starts, 0, buffer_records).await.unwrap_or_default();
            }
        });
        Self(receiver)
    }
}

impl ResidencyManager {
    /// Brings `snapshots` close to the end of their logs, which still grow.
    pub(super) async fn update_snapshots(&self, snapshots: &mut Snapshots, mut buffer: LogBuffer) {
        while let Ok(records) = buffer.0.try_recv() {
            apply_records(snapshots, records);
        }
        drop(buffer);
        let mut attempt = 0;
        for _ in 0..MAX_PASS_COUNT {
            let start_time = Instant::now();
            match self.follow_logs(snapshots, attempt).await {
                Ok(()) if start_time.elapsed() < SHORT_PASS_DURATION => break,
                Ok(()) => {}
                Err(_) => attempt += 1,
            }
        }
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
        let starts = snapshots.iter().map(|(&slot, snapshot)| (slot, snapshot.lsn + 1)).collect();
        self.read_logs(starts, attempt, |records| apply_records(snapshots, records)).await.map(drop)
    }

    /// Reads committed records. Returns the `starts` of the next call, without the slots that failed.
    async fn read_logs(
        &self,
        starts: Vec<(Slot, Lsn)>,
        attempt: u32,
        mut handle_records: impl FnMut(RecordBatch),
    ) -> io::Result<Vec<(Slot, Lsn)>> {
        let Some(&(first_slot, _)) = starts.first() else { return Ok(starts) };
        let operation = ReadOperation::ReadLog { starts, committed_only: true };
        let mut stream = self.reader.open_stream(first_slot, operation, 0, attempt).await?;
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
        if let Some(snapshot) = snapshots.get_mut(&slot).filter(|old| old.lsn + 1 == lsn) {
            snapshot.lsn = lsn;
            if let Err(error) = snapshot.table.apply_effects(record.payload()) {
                tracing::error!(slot, lsn, %error, "a record does not apply to the preloaded slot");
                snapshots.remove(&slot);
            }
        }
    }
}
