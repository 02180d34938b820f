//! Copies slots from one storage node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tercet_archive::{Item, LogRecord, Position};
use tercet_cluster::Topology;
use tercet_log::message::{ReadError, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, NodeId, RecordHeader, Slot};
use tokio::time::{Instant, timeout};

use crate::incomplete_slots::{SnapshotChecker, starts_copy};
use crate::progress::{SlotProgress, Slots, Succession};
use crate::{Cut, ItemSink, Source};

impl Source {
    /// A record also shows a dispute that this command's own readings of the clocks have missed.
    pub(crate) fn count_disputed_record(&self, record: &LogRecord) {
        if record.timestamp_ms == RecordHeader::DISPUTED_TIMESTAMP_MS && !record.effects.is_empty()
        {
            self.dispute_count.fetch_add(1, Relaxed);
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    /// It ends with the first snapshot after `pause_interval`.
    Snapshots { pause_interval: Option<Duration> },
    /// It ends once it has waited for the node for `timeout` in total.
    Log { timeout: Duration },
}

pub(crate) struct CopyResult<T> {
    pub slots: Slots,
    pub output: T,
    pub has_timed_out: bool,
}

pub(crate) struct Copier {
    node: NodeId,
    slots: Slots,
    cut: Option<Arc<Cut>>,
    requires_complete_slots: bool,
    started_snapshots: BTreeSet<Slot>,
    /// Not yet passed to the sink.
    items: Vec<Item>,
}

impl Copier {
    pub fn new(node: NodeId, slots: Slots, cut: Option<Arc<Cut>>) -> Self {
        let (started_snapshots, items) = Default::default();
        Self { node, slots, cut, requires_complete_slots: false, started_snapshots, items }
    }

    /// A failure of the storage node is not an error: the progress so far is returned.
    pub async fn copy_slots<S: ItemSink>(
        mut self,
        source: Source,
        topology: Arc<Topology>,
        kind: RequestKind,
        mut sink: S,
    ) -> Result<CopyResult<S::Output>> {
        let (is_snapshot, pause_interval, max_wait) = match kind {
            RequestKind::Snapshots { pause_interval } => (true, pause_interval, Duration::MAX),
            RequestKind::Log { timeout } => (false, None, timeout),
        };
        let (start, mut has_response, mut is_pause_due) = (Instant::now(), false, false);
        // A slow sink is no reason to leave the node.
        let (mut total_wait, mut has_timed_out) = (Duration::ZERO, false);
        let mut snapshot_checker = SnapshotChecker::default();
        self.requires_complete_slots = source.requires_complete_slots;
        let read_error =
            match source.start_read(&topology, self.node, self.create_operation(is_snapshot)).await
            {
                Err(error) => Some(error),
                Ok(mut stream) => loop {
                    // The wait for a response does not count until that response is used up. It can be
                    // the preparation of a later, large slot, which a new request would repeat.
                    if !stream.has_received_items() {
                        is_pause_due = pause_interval
                            .is_some_and(|interval| start.elapsed() >= interval && has_response);
                        has_response = true;
                    }
                    let wait_start = Instant::now();
                    let remaining = max_wait.saturating_sub(total_wait);
                    let Ok(result) = timeout(remaining, stream.receive_item()).await else {
                        has_timed_out = true;
                        break Some(anyhow!("its log is not read within {max_wait:?}"));
                    };
                    total_wait += wait_start.elapsed();
                    let Some(item) = result.transpose() else { break None };
                    let is_snapshot_end = matches!(item, Ok(ReadItem::SnapshotEnd { .. }));
                    let result = item.and_then(|item| self.handle_item(item));
                    for item in self.items.drain(..) {
                        if let Item::Record(record) = &item {
                            source.count_disputed_record(record);
                        } else if self.requires_complete_slots {
                            snapshot_checker.check_item(&source, &item)?;
                        }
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
        if has_timed_out || !is_snapshot && read_error.is_none() {
            source.slow_nodes.record_read(self.node, has_timed_out);
        }
        if let Some(error) = read_error {
            tracing::warn!(node = %self.node, "cannot read from a storage node: {error:#}");
        }
        Ok(CopyResult { slots: self.slots, output: sink.finish().await?, has_timed_out })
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
            self.items.push(Item::SnapshotStart { slot });
        }
        match item {
            ReadItem::Effects { slot, effects } => self.items.push(Item::Effects { slot, effects }),
            ReadItem::SnapshotEnd { slot, lsn, history } => {
                let position = Position { lsn, epoch: history.find_epoch(lsn) };
                self.get_progress(slot)?.advance_to(position);
                self.items.push(Item::SnapshotEnd { slot, position });
            }
            ReadItem::Records(batch) => {
                for record in batch.decode() {
                    let record = LogRecord::from(&record?);
                    let is_excluded = self.cut.as_ref().map(|cut| cut.excludes(&record));
                    let is_gap = self.requires_complete_slots && starts_copy(&record);
                    let progress = self.get_progress(record.slot)?;
                    let is_past_cut = progress.is_cut && is_excluded.is_some();
                    if is_past_cut || progress.check_record(&record)? != Succession::Next {
                        continue;
                    }
                    if is_excluded == Some(true) {
                        progress.is_cut = true;
                    } else if is_gap {
                        *progress = SlotProgress::default();
                    } else {
                        progress.advance_to(record.position);
                        self.items.push(Item::Record(record));
                    }
                }
            }
            ReadItem::Failed { slot, error: ReadError::TooOld } => {
                let node = self.node;
                let progress = self.get_progress(slot)?;
                // An idle slot's last record can be of any age.
                if !progress.may_be_replaced && std::mem::take(&mut progress.needs_verification) {
                    return Ok(());
                }
                // A complete slot's snapshot is left to the next round, or this one might never end.
                if !progress.is_complete() {
                    progress.add_too_old_node(node);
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
            too_old_nodes: [Some(NodeId(1)), None, None],
            ..SlotProgress::default()
        };
        let mut copier =
            Copier::new(NodeId(2), [(0, create_progress(4)), (1, create_progress(5))].into(), None);
        for slot in [0, 1] {
            copier.handle_item(ReadItem::Failed { slot, error: ReadError::TooOld }).unwrap();
            let progress = copier.get_progress(slot).unwrap();
            progress.is_expired = true;
            progress.discard_expired_position();
        }
        assert_eq!([0, 1].map(|slot| copier.slots[&slot].read_lsn), [None, Some(5)]);
    }
}
