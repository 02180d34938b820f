//! Copies whole slots from storage on background threads.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tercet_data::{KeyHasher, SlotTable};
use tercet_log::message::{ReadError, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, NodeId, Slot};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::reader::StorageReader;

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_BACKOFF_FACTOR: u32 = 100;

/// A slot's committed state at `lsn`.
pub(super) struct Snapshot {
    pub table: SlotTable,
    pub lsn: Lsn,
}

pub(super) struct LoadJob {
    pub target: ReadTarget,
    /// An earlier state, which the log brings up to date.
    pub snapshot: Option<Snapshot>,
    /// The job is cancelled when the last strong reference is dropped.
    pub token: Weak<()>,
}

impl LoadJob {
    fn is_complete(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| snapshot.lsn >= self.target.min_lsn)
    }
}

/// Jobs whose slots have the same replicas.
pub(super) type LoadBatch = BTreeMap<Slot, LoadJob>;

pub(super) struct Loader {
    pub reader: StorageReader,
    pub scan_permits: Arc<Semaphore>,
}

impl Loader {
    /// Tries the replicas in turn until every job is complete or cancelled.
    pub async fn load_batch(&self, batch: &mut LoadBatch) {
        for attempt in 0.. {
            batch.retain(|_, job| job.token.strong_count() > 0);
            let Some((&slot, _)) = batch.iter().find(|(_, job)| !job.is_complete()) else { return };
            let backoff_factor = MAX_BACKOFF_FACTOR.min(attempt);
            if attempt > 0 {
                sleep(RETRY_DELAY * backoff_factor).await;
            }
            let replicas = self.reader.rank_replicas(slot);
            let node = replicas[attempt as usize % replicas.len()];
            let idle_timeout = IDLE_TIMEOUT * (1 + backoff_factor / 3);
            let result = async {
                self.follow_logs(node, batch, idle_timeout).await?;
                self.scan_slots(node, batch, idle_timeout).await
            };
            if let Err(error) = result.await {
                tracing::debug!(%node, slot, %error, "cannot load slots from this replica");
            }
        }
    }

    /// Loads `batch`, then applies what was committed meanwhile, so that little is left for the
    /// pause of a handoff.
    pub async fn preload_batch(&self, batch: &mut LoadBatch) {
        self.load_batch(batch).await;
        let first_slot = batch.keys().next().copied();
        if let Some(slot) = first_slot {
            _ = self.follow_logs(self.reader.rank_replicas(slot)[0], batch, IDLE_TIMEOUT).await;
        }
    }

    async fn follow_logs(
        &self,
        node: NodeId,
        batch: &mut LoadBatch,
        idle_timeout: Duration,
    ) -> io::Result<()> {
        let get_start = |job: &LoadJob| Some((job.target.slot, job.snapshot.as_ref()?.lsn + 1));
        let starts: Vec<_> = batch.values().filter_map(get_start).collect();
        if starts.is_empty() {
            return Ok(());
        }
        let operation = ReadOperation::ReadLog { starts, committed_only: true };
        let mut stream = self.reader.open_stream(node, operation, idle_timeout).await?;
        while let Some(item) = stream.next_item().await? {
            match item {
                ReadItem::Records(records) => {
                    for record in records.decode() {
                        let record = record.map_err(io::Error::other)?;
                        let Some(job) = batch.get_mut(&record.header().slot) else { continue };
                        // A snapshot to which a record does not apply is dropped.
                        let is_next =
                            |snapshot: &mut Snapshot| record.header().lsn == snapshot.lsn + 1;
                        if let Some(Snapshot { mut table, lsn }) = job.snapshot.take_if(is_next) {
                            table.apply_effects(record.payload()).map_err(io::Error::other)?;
                            job.snapshot = Some(Snapshot { table, lsn: lsn + 1 });
                        }
                    }
                }
                ReadItem::Failed { slot, error: ReadError::TooOld } => {
                    batch.entry(slot).and_modify(|job| job.snapshot = None);
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn scan_slots(
        &self,
        node: NodeId,
        batch: &mut LoadBatch,
        idle_timeout: Duration,
    ) -> io::Result<()> {
        let missing = batch.values().filter(|job| job.snapshot.is_none());
        let targets: Vec<_> = missing.map(|job| job.target).collect();
        if targets.is_empty() {
            return Ok(());
        }
        let _permit = self.scan_permits.acquire().await;
        let operation =
            ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None };
        let mut stream = self.reader.open_stream(node, operation, idle_timeout).await?;
        let mut table = self.create_table();
        while let Some(item) = stream.next_item().await? {
            if let ReadItem::Effects { effects, .. } = item {
                table.apply_effects(&effects).map_err(io::Error::other)?;
                continue;
            }
            let table = std::mem::replace(&mut table, self.create_table());
            if let ReadItem::SnapshotEnd { slot, lsn, .. } = item {
                batch.entry(slot).and_modify(|job| job.snapshot = Some(Snapshot { table, lsn }));
            }
        }
        Ok(())
    }

    pub fn create_table(&self) -> SlotTable {
        SlotTable::new(KeyHasher::new(self.reader.controller.get_topology().hash_seed))
    }
}
