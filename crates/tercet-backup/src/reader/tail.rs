//! Reads the records that follow the commit LSN of a slot without an owner. Some can have been
//! acknowledged. Others can be truncated by the next owner, which then reuses their LSNs.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tercet_cluster::Topology;
use tercet_log::message::{LogProbe, ReadItem, ReadOperation};
use tercet_log::{Lsn, NodeId, Slot};

use super::Source;
use super::copier::create_record_item;
use crate::format::Item;

/// The records after `read_lsn` of the log that `probe` describes.
pub(super) struct Tail {
    pub probe: LogProbe,
    pub read_lsn: Lsn,
    pub items: Vec<Item>,
}

impl Source {
    /// Returns the tails that were read to their ends.
    pub(super) async fn read_tails(
        &self,
        topology: &Topology,
        node: NodeId,
        mut tails: BTreeMap<Slot, Tail>,
    ) -> Result<BTreeMap<Slot, Tail>> {
        let starts = tails.iter().map(|(&slot, tail)| (slot, tail.read_lsn + 1)).collect();
        let operation = ReadOperation::ReadLog { starts, committed_only: false };
        let mut stream = self.start_read(topology, node, operation).await?;
        while let Some(item) = stream.receive_item().await? {
            let ReadItem::Records(batch) = item else { continue };
            for record in batch.decode() {
                let record = record?;
                let tercet_log::RecordHeader { slot, lsn, .. } = *record.header();
                let tail = tails
                    .get_mut(&slot)
                    .with_context(|| format!("slot {slot} was not requested"))?;
                // A new owner can have changed the log since the probe.
                if lsn == tail.read_lsn + 1
                    && lsn <= tail.probe.last_lsn
                    && tail.probe.history.contains(&record)
                {
                    tail.read_lsn = lsn;
                    let item = create_record_item(&record);
                    self.count_disputed_record(&item);
                    tail.items.push(item);
                }
            }
        }
        tails.retain(|_, tail| tail.read_lsn == tail.probe.last_lsn);
        Ok(tails)
    }
}
