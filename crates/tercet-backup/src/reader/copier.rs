//! Copies slots from one storage node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use tercet_cluster::Topology;
use tercet_log::message::{ReadError, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{Epoch, HashRange, NodeId, Record, RecordKind, Slot};
use tokio::time::Instant;

use super::{Cut, ItemSink, SlotProgress, Slots, Source};
use crate::format::Item;

pub(super) fn create_record_item(record: &Record) -> Item {
    let tercet_log::RecordHeader { slot, lsn, timestamp_ms, .. } = *record.header();
    let effects = record.as_bytes().slice_ref(record.payload());
    Item::Record { slot, lsn, timestamp_ms, effects }
}

impl Source {
    /// A record also shows a dispute that this command's own readings of the clocks have missed.
    pub(super) fn count_disputed_record(&self, item: &Item) {
        if let Item::Record {
            timestamp_ms: tercet_log::RecordHeader::DISPUTED_TIMESTAMP_MS,
            effects,
            ..
        } = item
            && !effects.is_empty()
        {
            self.dispute_count.fetch_add(1, Relaxed);
        }
    }
}

pub(super) struct Copier {
    node: NodeId,
    slots: Slots,
    cut: Option<Arc<Cut>>,
    started_snapshots: BTreeSet<Slot>,
    /// Not yet passed to the sink.
    items: Vec<(Item, Option<Epoch>)>,
}

impl Copier {
    pub fn new(node: NodeId, slots: Slots, cut: Option<Arc<Cut>>) -> Self {
        Self { node, slots, cut, started_snapshots: BTreeSet::new(), items: Vec::new() }
    }

    /// A failure of the storage node is not an error: the progress so far is returned.
    pub async fn copy_slots<S: ItemSink>(
        mut self,
        source: Source,
        topology: Arc<Topology>,
        is_snapshot: bool,
        mut sink: S,
    ) -> Result<(Slots, S::Output)> {
        let (start, mut has_response, mut is_pause_due) = (Instant::now(), false, false);
        let read_error =
            match source.start_read(&topology, self.node, self.create_operation(is_snapshot)).await
            {
                Err(error) => Some(error),
                Ok(mut stream) => loop {
                    // The wait for a response does not count until that response is used up. It can be
                    // the preparation of a later, large slot, which a new request would repeat.
                    if !stream.has_received_items() {
                        is_pause_due = source
                            .log_read_interval
                            .is_some_and(|interval| start.elapsed() >= interval && has_response);
                        has_response = true;
                    }
                    let Some(item) = stream.receive_item().await.transpose() else { break None };
                    let is_snapshot_end = matches!(item, Ok(ReadItem::SnapshotEnd { .. }));
                    let result = item.and_then(|item| self.handle_item(item));
                    for (item, epoch) in self.items.drain(..) {
                        source.count_disputed_record(&item);
                        sink.set_epoch(epoch);
                        sink.add_item(item).await?;
                    }
                    if let Err(error) = result {
                        break Some(error);
                    }
                    if is_snapshot_end && is_pause_due {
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
                min_lsn: progress.min_snapshot_lsn,
            });
            return ReadOperation::Scan {
                targets: targets.collect(),
                hash_range: HashRange::ALL,
                max_key_bytes: None,
            };
        }
        let starts = self.slots.iter().map(|(&slot, progress)| {
            (slot, progress.read_lsn.unwrap_or(0) + u64::from(!progress.needs_verification))
        });
        ReadOperation::ReadLog { starts: starts.collect(), committed_only: true }
    }

    fn get_progress(&mut self, slot: Slot) -> Result<&mut SlotProgress> {
        self.slots.get_mut(&slot).with_context(|| format!("slot {slot} was not requested"))
    }

    fn handle_item(&mut self, item: ReadItem) -> Result<()> {
        if let ReadItem::Effects { slot, .. } | ReadItem::SnapshotEnd { slot, .. } = item
            && self.started_snapshots.insert(slot)
        {
            self.items.push((Item::SnapshotStart { slot }, None));
        }
        match item {
            ReadItem::Effects { slot, effects } => {
                self.items.push((Item::Effects { slot, effects }, None))
            }
            ReadItem::SnapshotEnd { slot, lsn, history } => {
                let progress = self.get_progress(slot)?;
                (progress.read_lsn, progress.read_epoch) = (Some(lsn), history.find_epoch(lsn));
                self.items.push((Item::SnapshotEnd { slot, lsn }, history.find_epoch(lsn)));
            }
            ReadItem::Records(batch) => {
                for record in batch.decode() {
                    let record = record?;
                    let tercet_log::RecordHeader { slot, lsn, epoch, kind, .. } = *record.header();
                    let item = create_record_item(&record);
                    let is_excluded = self.cut.as_ref().map(|cut| cut.excludes(&item));
                    let progress = self.get_progress(slot)?;
                    let is_cut = progress.is_cut && is_excluded.is_some();
                    let Some(read_lsn) = progress.read_lsn.filter(|_| !is_cut) else { continue };
                    let is_repeated = std::mem::take(&mut progress.needs_verification);
                    ensure!(
                        lsn == read_lsn + u64::from(!is_repeated),
                        "LSN {lsn} of slot {slot} does not follow {read_lsn}"
                    );
                    let starts_epoch = kind == RecordKind::EpochStart && !is_repeated;
                    if !starts_epoch && progress.read_epoch.is_some_and(|read| read != epoch) {
                        // The log has lost the record at `read_lsn`, so the slot needs a snapshot.
                        *progress = SlotProgress::default();
                    } else if !is_repeated && is_excluded == Some(true) {
                        progress.is_cut = true;
                    } else if !is_repeated {
                        (progress.read_lsn, progress.read_epoch) = (Some(lsn), Some(epoch));
                        progress.clear_too_old_nodes();
                        self.items.push((item, Some(epoch)));
                    }
                }
            }
            ReadItem::Failed { slot, error: ReadError::TooOld } => {
                let node = self.node;
                let progress = self.get_progress(slot)?;
                // An idle slot's last record can be of any age.
                if std::mem::take(&mut progress.needs_verification) {
                    return Ok(());
                }
                // A complete slot's snapshot is left to the next round, or this one might never end.
                if !progress.is_complete() {
                    progress.too_old_nodes = [Some(node), progress.too_old_nodes[0]];
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_log_restarts_only_an_incomplete_slot() {
        let create_progress = |read_lsn| SlotProgress {
            read_lsn: Some(read_lsn),
            target_lsn: Some(5),
            too_old_nodes: [Some(NodeId(1)), None],
            ..SlotProgress::default()
        };
        let mut copier =
            Copier::new(NodeId(2), [(0, create_progress(4)), (1, create_progress(5))].into(), None);
        for slot in [0, 1] {
            copier.handle_item(ReadItem::Failed { slot, error: ReadError::TooOld }).unwrap();
            let progress = copier.get_progress(slot).unwrap();
            assert_eq!(progress.select_third_node(&Topology::default(), &Default::default()), None);
        }
        assert_eq!([0, 1].map(|slot| copier.slots[&slot].read_lsn), [None, Some(5)]);
    }
}
