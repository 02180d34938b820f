//! Writes one increment: advances every slot past the writes acknowledged before it started.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tercet_cluster::Topology;
use tercet_log::message::{ReadError, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, NodeId, QUORUM_SIZE, Slot, SlotRange};
use tercet_net::clock::read_wall_clock_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::object_writer::{Destination, ObjectWriter};
use super::source::Source;
use crate::format::{
    Frame, Item, Manifest, format_backup_name, format_manifest_path, get_slot_group,
};
use crate::location::Location;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
struct SlotProgress {
    /// The LSN that the written items reach, or `None` if the slot needs a snapshot.
    archived_lsn: Option<Lsn>,
    /// An upper bound of the LSNs acknowledged before the increment started.
    target_lsn: Option<Lsn>,
    /// A replica that no longer has the next record. A second one makes a snapshot necessary.
    too_old_node: Option<NodeId>,
}

impl SlotProgress {
    fn is_complete(&self) -> bool {
        self.target_lsn.is_some() && self.archived_lsn >= self.target_lsn
    }
}

type Slots = BTreeMap<Slot, SlotProgress>;

pub struct BackupWriter {
    pub name: String,
    source: Source,
    cluster_id: u64,
    destination: Destination,
    /// As of the last complete increment.
    archived_lsns: BTreeMap<Slot, Option<Lsn>>,
    /// A failed write may still take effect, so it is repeated with the same contents.
    pending_manifest: Option<Vec<u8>>,
}

impl BackupWriter {
    pub fn new(source: Source, location: Location) -> Self {
        let name = format_backup_name(read_wall_clock_ms());
        Self {
            destination: Destination {
                location,
                backup_name: name.clone(),
                increment: 0,
                next_object_index: Arc::default(),
                upload_notifier: Arc::default(),
            },
            name,
            cluster_id: source.controller.get_topology().cluster_id.0,
            source,
            pending_manifest: None,
            archived_lsns: SlotRange::ALL.iter().map(|slot| (slot, None)).collect(),
        }
    }

    /// After an error or cancellation, the next call repeats the increment.
    pub async fn write_increment(&mut self) -> Result<Manifest> {
        let notifier = self.destination.upload_notifier.clone();
        let progress_timeout = self.source.progress_timeout;
        let wait_for_stall =
            async { while timeout(progress_timeout, notifier.notified()).await.is_ok() {} };
        tokio::select! {
            result = self.copy_increment() => result,
            () = wait_for_stall => bail!("no upload completed within {progress_timeout:?}"),
        }
    }

    async fn copy_increment(&mut self) -> Result<Manifest> {
        self.write_pending_manifest().await?;
        let mut manifest = Manifest {
            cluster_id: self.cluster_id,
            start_ms: read_wall_clock_ms(),
            ..Manifest::default()
        };
        let start_slot = |(&slot, &archived_lsn)| {
            (slot, SlotProgress { archived_lsn, ..SlotProgress::default() })
        };
        let mut slots: Slots = self.archived_lsns.iter().map(start_slot).collect();
        let (mut previous_counts, mut progress_time) = ((usize::MAX, 0), Instant::now());
        for attempt in 0.. {
            let mut pending: Vec<Slot> = slots
                .iter()
                .filter(|(_, progress)| !progress.is_complete())
                .map(|(&slot, _)| slot)
                .collect();
            let Some(first_slot) = pending.first() else { break };
            let snapshot_count =
                slots.values().filter(|progress| progress.archived_lsn.is_none()).count();
            let pending_count = pending.len();
            let counts = (snapshot_count, pending_count);
            if counts < std::mem::replace(&mut previous_counts, counts) {
                progress_time = Instant::now();
            } else {
                let timeout = self.source.retry_timeout;
                ensure!(
                    progress_time.elapsed() < timeout,
                    "{pending_count} slots, such as slot {first_slot}, could not be read from a quorum of storage nodes within --storage-timeout {timeout:?}"
                );
                sleep(progress_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            if self.source.log_read_interval.is_some() && snapshot_count > 0 {
                slots
                    .values_mut()
                    .filter(|progress| progress.archived_lsn.is_some())
                    .for_each(|progress| progress.target_lsn = None);
                pending = slots.keys().copied().collect();
            }
            self.run_attempt(attempt, &pending, &mut slots, &mut manifest).await?;
        }
        if manifest.has_snapshots && self.destination.increment > 0 {
            tracing::warn!("log records expired before they were archived; the backup has a gap");
        }

        let topology = self.source.controller.get_topology();
        manifest.metadata = topology
            .metadata
            .iter()
            .map(|(key, entry)| (key.clone(), entry.value.clone()))
            .collect();
        manifest.end_ms = read_wall_clock_ms();
        self.pending_manifest = Some(manifest.encode()?);
        self.archived_lsns =
            slots.into_iter().map(|(slot, progress)| (slot, progress.archived_lsn)).collect();
        self.write_pending_manifest().await?;
        Ok(manifest)
    }

    async fn write_pending_manifest(&mut self) -> Result<()> {
        if let Some(manifest) = self.pending_manifest.clone() {
            let path = format_manifest_path(&self.name, self.destination.increment);
            self.destination.location.write_object(&path, manifest).await?;
            self.destination.increment += 1;
            self.pending_manifest = None;
        }
        Ok(())
    }

    /// Reads each pending slot from one replica, with one request per storage node and kind.
    async fn run_attempt(
        &self,
        attempt: usize,
        pending: &[Slot],
        slots: &mut Slots,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let topology = self.source.controller.get_topology();
        ensure!(
            topology.cluster_id.0 == self.cluster_id,
            "the cluster ID changed to {}",
            topology.cluster_id
        );
        let mut requests: BTreeMap<(NodeId, bool), Slots> = BTreeMap::new();
        for (slot, mut answers) in self.source.probe_slots(&topology, pending).await {
            let Some(progress) = slots.get_mut(&slot).filter(|_| answers.len() >= QUORUM_SIZE)
            else {
                continue;
            };
            // Any quorum holds each acknowledged record. A later probe lowers the bound if the
            // records that determined it were uncommitted and have been truncated.
            let last_lsn = answers.iter().map(|&(_, lsn)| lsn).max();
            progress.target_lsn = progress.target_lsn.into_iter().chain(last_lsn).min();
            if !progress.is_complete() {
                answers.retain(|&(node, _)| Some(node) != progress.too_old_node);
                answers.sort_unstable();
                let (node, _) =
                    answers[(usize::from(get_slot_group(slot)) + attempt) % answers.len()];
                requests
                    .entry((node, progress.archived_lsn.is_none()))
                    .or_default()
                    .insert(slot, *progress);
            }
        }

        let mut tasks = JoinSet::new();
        for ((node, is_snapshot), slots) in requests {
            manifest.has_snapshots |= is_snapshot;
            let copier = Copier {
                node,
                slots,
                started_snapshots: BTreeSet::new(),
                writer: ObjectWriter::new(self.destination.clone()),
            };
            tasks.spawn(copier.copy_slots(self.source.clone(), topology.clone(), is_snapshot));
        }
        while let Some(result) = tasks.join_next().await {
            let (progress, frames) = result??;
            slots.extend(progress);
            manifest.frames.extend(frames);
        }
        Ok(())
    }
}

/// Copies slots from one storage node.
struct Copier {
    node: NodeId,
    slots: Slots,
    started_snapshots: BTreeSet<Slot>,
    writer: ObjectWriter,
}

impl Copier {
    /// A failure of the storage node is not an error: the progress so far is returned.
    async fn copy_slots(
        mut self,
        source: Source,
        topology: Arc<Topology>,
        is_snapshot: bool,
    ) -> Result<(Slots, Vec<Frame>)> {
        let start = Instant::now();
        let read_error = match source
            .start_read(&topology, self.node, self.create_operation(is_snapshot))
            .await
        {
            Err(error) => Some(error),
            Ok(mut stream) => loop {
                let Some(item) = stream.receive_item().await.transpose() else { break None };
                let is_snapshot_end = matches!(item, Ok(ReadItem::SnapshotEnd { .. }));
                if let Err(error) = item.and_then(|item| self.handle_item(item)) {
                    break Some(error);
                }
                self.writer.upload_if_full().await?;
                if is_snapshot_end
                    && source.log_read_interval.is_some_and(|interval| start.elapsed() >= interval)
                {
                    break None;
                }
            },
        };
        if let Some(error) = read_error {
            tracing::warn!(node = %self.node, "cannot read from a storage node: {error:#}");
        }
        Ok((self.slots, self.writer.finish().await?))
    }

    fn create_operation(&self, is_snapshot: bool) -> ReadOperation {
        if is_snapshot {
            let targets = self.slots.iter().map(|(&slot, progress)| ReadTarget {
                slot,
                owner_epoch: None,
                min_lsn: progress.target_lsn.unwrap_or(0),
            });
            return ReadOperation::Scan {
                targets: targets.collect(),
                hash_range: HashRange::ALL,
                max_key_bytes: None,
            };
        }
        let starts = self
            .slots
            .iter()
            .map(|(&slot, progress)| (slot, progress.archived_lsn.unwrap_or(0) + 1));
        ReadOperation::ReadLog { starts: starts.collect(), committed_only: true }
    }

    fn get_progress(&mut self, slot: Slot) -> Result<&mut SlotProgress> {
        self.slots.get_mut(&slot).with_context(|| format!("slot {slot} was not requested"))
    }

    fn handle_item(&mut self, item: ReadItem) -> Result<()> {
        if let ReadItem::Effects { slot, .. } | ReadItem::SnapshotEnd { slot, .. } = item
            && self.started_snapshots.insert(slot)
        {
            self.writer.add_item(&Item::SnapshotStart { slot });
        }
        match item {
            ReadItem::Effects { slot, effects } => {
                self.writer.add_item(&Item::Effects { slot, effects })
            }
            ReadItem::SnapshotEnd { slot, lsn, .. } => {
                self.get_progress(slot)?.archived_lsn = Some(lsn);
                self.writer.add_item(&Item::SnapshotEnd { slot, lsn });
            }
            ReadItem::Records(batch) => {
                for record in batch.decode() {
                    let record = record?;
                    let tercet_log::RecordHeader { slot, lsn, timestamp_ms, .. } = *record.header();
                    let archived_lsn = &mut self.get_progress(slot)?.archived_lsn;
                    ensure!(
                        *archived_lsn == lsn.checked_sub(1),
                        "LSN {lsn} of slot {slot} does not follow {archived_lsn:?}"
                    );
                    *archived_lsn = Some(lsn);
                    let effects = record.as_bytes().slice_ref(record.payload());
                    self.writer.add_item(&Item::Record { slot, lsn, timestamp_ms, effects });
                }
            }
            ReadItem::Failed { slot, error: ReadError::TooOld } => {
                let node = self.node;
                let progress = self.get_progress(slot)?;
                if progress.too_old_node.replace(node).is_some() {
                    (progress.archived_lsn, progress.too_old_node) = (None, None);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
