//! Reads slots from the storage nodes: a snapshot of each, and then its committed records.

mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use source::Source;
use tercet_cluster::Topology;
use tercet_log::message::{ReadError, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, NodeId, QUORUM_SIZE, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::format::{Item, get_slot_group};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
struct SlotProgress {
    /// The LSN that the items so far reach, or `None` if the slot needs a snapshot.
    read_lsn: Option<Lsn>,
    /// An upper bound of the LSNs acknowledged before the round started.
    target_lsn: Option<Lsn>,
    /// A replica that no longer has the next record. A second one makes a snapshot necessary.
    too_old_node: Option<NodeId>,
}

impl SlotProgress {
    fn is_complete(&self) -> bool {
        self.target_lsn.is_some() && self.read_lsn >= self.target_lsn
    }
}

type Slots = BTreeMap<Slot, SlotProgress>;

/// The LSN up to which each slot has been read, or `None` if it needs a snapshot.
pub type Positions = BTreeMap<Slot, Option<Lsn>>;

/// Takes the items of one request to one storage node. Each slot's items are in order, across sinks.
pub trait ItemSink: Send + 'static {
    type Output: Send;

    fn add_item(&mut self, item: Item) -> impl Future<Output = Result<()>> + Send;

    fn finish(self) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// The result of [`Source::read_slots`].
pub struct Round<T> {
    pub positions: Positions,
    /// Of the sinks, in the order in which they finished.
    pub outputs: Vec<T>,
    pub has_snapshots: bool,
}

impl Source {
    /// Advances each slot past the writes that were acknowledged before this call.
    pub async fn read_slots<S: ItemSink>(
        &self,
        positions: &Positions,
        create_sink: impl Fn() -> S,
    ) -> Result<Round<S::Output>> {
        let mut round =
            Round { positions: Positions::new(), outputs: Vec::new(), has_snapshots: false };
        let start_slot =
            |(&slot, &read_lsn)| (slot, SlotProgress { read_lsn, ..SlotProgress::default() });
        let mut slots: Slots = positions.iter().map(start_slot).collect();
        let (mut previous_counts, mut progress_time) = ((usize::MAX, 0), Instant::now());
        for attempt in 0.. {
            let mut pending: Vec<Slot> = slots
                .iter()
                .filter(|(_, progress)| !progress.is_complete())
                .map(|(&slot, _)| slot)
                .collect();
            let Some(first_slot) = pending.first() else { break };
            let snapshot_count =
                slots.values().filter(|progress| progress.read_lsn.is_none()).count();
            let pending_count = pending.len();
            let counts = (snapshot_count, pending_count);
            if counts < std::mem::replace(&mut previous_counts, counts) {
                progress_time = Instant::now();
            } else {
                let timeout = self.retry_timeout;
                ensure!(
                    progress_time.elapsed() < timeout,
                    "{pending_count} slots, such as slot {first_slot}, could not be read from a quorum of storage nodes within {timeout:?}"
                );
                sleep(progress_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            if self.log_read_interval.is_some() && snapshot_count > 0 {
                slots
                    .values_mut()
                    .filter(|progress| progress.read_lsn.is_some())
                    .for_each(|progress| progress.target_lsn = None);
                pending = slots.keys().copied().collect();
            }
            self.run_attempt(attempt, &pending, &mut slots, &create_sink, &mut round).await?;
        }
        round.positions.extend(slots.into_iter().map(|(slot, progress)| (slot, progress.read_lsn)));
        Ok(round)
    }

    /// Reads each pending slot from one replica, with one request per storage node and kind.
    async fn run_attempt<S: ItemSink>(
        &self,
        attempt: usize,
        pending: &[Slot],
        slots: &mut Slots,
        create_sink: impl Fn() -> S,
        round: &mut Round<S::Output>,
    ) -> Result<()> {
        let topology = self.controller.get_topology();
        ensure!(
            topology.cluster_id == self.cluster_id,
            "the cluster ID changed to {}",
            topology.cluster_id
        );
        let mut requests: BTreeMap<(NodeId, bool), Slots> = BTreeMap::new();
        for (slot, mut answers) in self.probe_slots(&topology, pending).await {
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
                    .entry((node, progress.read_lsn.is_none()))
                    .or_default()
                    .insert(slot, *progress);
            }
        }

        let mut tasks = JoinSet::new();
        for ((node, is_snapshot), slots) in requests {
            round.has_snapshots |= is_snapshot;
            let copier =
                Copier { node, slots, started_snapshots: BTreeSet::new(), items: Vec::new() };
            tasks.spawn(copier.copy_slots(
                self.clone(),
                topology.clone(),
                is_snapshot,
                create_sink(),
            ));
        }
        while let Some(result) = tasks.join_next().await {
            let (progress, output) = result??;
            slots.extend(progress);
            round.outputs.push(output);
        }
        Ok(())
    }
}

/// Copies slots from one storage node.
struct Copier {
    node: NodeId,
    slots: Slots,
    started_snapshots: BTreeSet<Slot>,
    /// Not yet passed to the sink.
    items: Vec<Item>,
}

impl Copier {
    /// A failure of the storage node is not an error: the progress so far is returned.
    async fn copy_slots<S: ItemSink>(
        mut self,
        source: Source,
        topology: Arc<Topology>,
        is_snapshot: bool,
        mut sink: S,
    ) -> Result<(Slots, S::Output)> {
        let start = Instant::now();
        let read_error = match source
            .start_read(&topology, self.node, self.create_operation(is_snapshot))
            .await
        {
            Err(error) => Some(error),
            Ok(mut stream) => loop {
                let Some(item) = stream.receive_item().await.transpose() else { break None };
                let is_snapshot_end = matches!(item, Ok(ReadItem::SnapshotEnd { .. }));
                let result = item.and_then(|item| self.handle_item(item));
                for item in self.items.drain(..) {
                    sink.add_item(item).await?;
                }
                if let Err(error) = result {
                    break Some(error);
                }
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
        Ok((self.slots, sink.finish().await?))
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
        let starts =
            self.slots.iter().map(|(&slot, progress)| (slot, progress.read_lsn.unwrap_or(0) + 1));
        ReadOperation::ReadLog { starts: starts.collect(), committed_only: true }
    }

    fn get_progress(&mut self, slot: Slot) -> Result<&mut SlotProgress> {
        self.slots.get_mut(&slot).with_context(|| format!("slot {slot} was not requested"))
    }

    fn handle_item(&mut self, item: ReadItem) -> Result<()> {
        if let ReadItem::Effects { slot, .. } | ReadItem::SnapshotEnd { slot, .. } = item
            && self.started_snapshots.insert(slot)
        {
            self.items.push(Item::SnapshotStart { slot });
        }
        match item {
            ReadItem::Effects { slot, effects } => self.items.push(Item::Effects { slot, effects }),
            ReadItem::SnapshotEnd { slot, lsn, .. } => {
                self.get_progress(slot)?.read_lsn = Some(lsn);
                self.items.push(Item::SnapshotEnd { slot, lsn });
            }
            ReadItem::Records(batch) => {
                for record in batch.decode() {
                    let record = record?;
                    let tercet_log::RecordHeader { slot, lsn, timestamp_ms, .. } = *record.header();
                    let read_lsn = &mut self.get_progress(slot)?.read_lsn;
                    ensure!(
                        *read_lsn == lsn.checked_sub(1),
                        "LSN {lsn} of slot {slot} does not follow {read_lsn:?}"
                    );
                    *read_lsn = Some(lsn);
                    let effects = record.as_bytes().slice_ref(record.payload());
                    self.items.push(Item::Record { slot, lsn, timestamp_ms, effects });
                }
            }
            ReadItem::Failed { slot, error: ReadError::TooOld } => {
                let node = self.node;
                let progress = self.get_progress(slot)?;
                if progress.too_old_node.replace(node).is_some() {
                    tracing::debug!(slot, "the log has expired; taking another snapshot");
                    (progress.read_lsn, progress.too_old_node) = (None, None);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
