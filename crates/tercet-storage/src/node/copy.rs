//! The receiving side of a catch-up request.

use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{Result, SnapshotBuilder};
use tercet_log::message::ReadItem;
use tercet_log::replica::{CopyId, SnapshotEnd};
use tercet_log::{Record, Slot, Time};

use super::StorageNode;
use super::read::measure_item;

/// Passes a peer's records to the replica, and writes its snapshots to one file.
pub struct CopyReceiver<F: FileSystem> {
    id: CopyId,
    builder: Option<SnapshotBuilder<F>>,
    received_bytes: usize,
    complete_snapshot_bytes: usize,
    last_complete_slot: Option<Slot>,
}

impl<F: FileSystem> CopyReceiver<F> {
    pub fn new(id: CopyId) -> Self {
        Self {
            id,
            builder: None,
            received_bytes: 0,
            complete_snapshot_bytes: 0,
            last_complete_slot: None,
        }
    }

    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    /// The size of the snapshots that [`Self::finish`] would install now.
    pub fn complete_snapshot_bytes(&self) -> usize {
        self.complete_snapshot_bytes
    }

    /// An error discards the snapshots received so far; the driver then calls [`Self::finish`].
    pub fn handle_items(
        &mut self,
        node: &StorageNode<F>,
        items: Vec<ReadItem>,
        now: Time,
    ) -> Result<()> {
        let result = items.into_iter().try_for_each(|item| self.handle_item(node, item, now));
        result.inspect_err(|_| self.builder = None)
    }

    fn handle_item(&mut self, node: &StorageNode<F>, item: ReadItem, now: Time) -> Result<()> {
        self.received_bytes += measure_item(&item);
        match item {
            ReadItem::Effects { slot, effects } => {
                self.get_builder(node)?.add_effects(slot, &effects)
            }
            ReadItem::SnapshotEnd { slot, lsn, history } => {
                self.complete_snapshot_bytes = self.received_bytes;
                self.last_complete_slot = Some(slot);
                self.get_builder(node)?.finish_slot(slot, lsn, history)
            }
            ReadItem::Records(batch) => {
                self.handle_records(node, &Vec::from_iter(batch.decode().map_while(Result::ok)))
            }
            item => {
                if let (ReadItem::Failed { .. }, Some(builder)) = (&item, &mut self.builder) {
                    builder.abandon_slot();
                }
                node.lock_replica().handle_copy_item(self.id, item, now);
                Ok(())
            }
        }
    }

    fn handle_records(&self, node: &StorageNode<F>, records: &[Record]) -> Result<()> {
        let files = records.iter().filter_map(|record| node.write_record_file(record).transpose());
        let files: Vec<_> = files.collect::<Result<_>>()?;
        node.offer_records(files, |replica| replica.handle_copy_records(self.id, records));
        Ok(())
    }

    /// Serves a request that the replica addressed to its own node. `pace` gets each batch's size.
    pub fn read_witness_log(
        &self,
        node: &StorageNode<F>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<()> {
        let mut result = Ok(());
        node.engine.read_witness_log(&mut |records| {
            result = self.handle_records(node, &records);
            pace(records.iter().map(|record| record.as_bytes().len()).sum());
            let is_active = result.is_ok() && node.lock_replica().is_copy_active(self.id);
            if is_active { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result
    }

    /// Reports that the peer works but sends nothing. Returns whether the request must end.
    pub fn handle_slow_peer(&self, node: &StorageNode<F>) -> bool {
        node.lock_replica().handle_slow_snapshot(self.id, self.last_complete_slot)
    }

    fn get_builder(&mut self, node: &StorageNode<F>) -> Result<&mut SnapshotBuilder<F>> {
        let builder =
            self.builder.take().map_or_else(|| node.engine.create_snapshot_builder(), Ok)?;
        Ok(self.builder.insert(builder))
    }

    /// Ends the request, however far it got. The next batch installs the complete snapshots.
    pub fn finish(self, node: &StorageNode<F>, now: Time) -> Result<()> {
        let mut snapshots = Vec::new();
        let builder = self.builder.filter(|_| self.complete_snapshot_bytes > 0);
        let result = builder.map_or(Ok(()), |mut builder| {
            builder.abandon_slot();
            let staged = builder.finish()?;
            snapshots.extend(staged.slots().iter().map(|end| SnapshotEnd {
                slot: end.slot,
                lsn: end.lsn,
                history: end.history.clone(),
            }));
            node.staged_snapshots.lock().insert(self.id, staged);
            Ok(())
        });
        node.lock_replica().handle_copy_end(self.id, snapshots, now);
        result
    }
}
