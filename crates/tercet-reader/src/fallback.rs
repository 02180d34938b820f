//! Reads the records that no replica has any more from the continuous backup.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::Result;
use futures_util::StreamExt;
use tercet_archive::{Item, Location, find_log_ranges};
use tercet_log::Slot;

use crate::progress::Slots;
use crate::{ItemSink, Source};

impl Source {
    /// Advances `expired_slots` as far as `archive` has their next records. Only `sink` causes the outer
    /// error. After the inner one, `slots` still describes what `sink` has received.
    pub(crate) async fn read_archive(
        &self,
        archive: &Location,
        expired_slots: &BTreeSet<Slot>,
        slots: &mut Slots,
        sink: &mut impl ItemSink,
    ) -> Result<Result<()>> {
        tracing::info!(
            slot_count = expired_slots.len(),
            "the storage nodes have dropped unread records; reading them from {}",
            archive.name
        );
        let lsns = expired_slots.iter().filter_map(|slot| Some((*slot, slots[slot].read_lsn?)));
        let ranges = match find_log_ranges(archive, self.cluster_id, lsns.collect()).await {
            Ok(ranges) => ranges,
            Err(error) => return Ok(Err(error)),
        };
        for range in ranges {
            let mut frames = pin!(range.read_items(archive));
            while let Some(items) = frames.next().await {
                let items = match items {
                    Ok(items) => items,
                    Err(error) => return Ok(Err(error)),
                };
                for item in items {
                    if let Item::Record(record) = item
                        && range.slots.contains(&record.slot)
                        && let Some(progress) = slots.get_mut(&record.slot)
                        && progress.accept_archived_record(&record)
                    {
                        sink.add_item(Item::Record(record)).await?;
                    }
                }
            }
        }
        Ok(Ok(()))
    }
}
