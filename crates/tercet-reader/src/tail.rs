//! Reads the records that follow the commit LSN of a slot without an owner. Some can have been
//! acknowledged. Others can be truncated by the next owner, which then reuses their LSNs.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tercet_archive::LogRecord;
use tercet_cluster::Topology;
use tercet_log::message::{LogProbe, ReadItem, ReadOperation};
use tercet_log::{Lsn, NodeId, Slot};

use crate::Source;

/// The records after `read_lsn` of the log that `probe` describes.
pub(crate) struct Tail {
    pub probe: LogProbe,
    pub read_lsn: Lsn,
    pub records: Vec<LogRecord>,
}

impl Source {
    /// Returns the tails that were read to their ends.
    pub(crate) async fn read_tails(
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
                    let record = LogRecord::from(&record);
                    self.count_disputed_record(&record);
                    tail.records.push(record);
                }
            }
        }
        tails.retain(|_, tail| tail.read_lsn == tail.probe.last_lsn);
        Ok(tails)
    }
}
