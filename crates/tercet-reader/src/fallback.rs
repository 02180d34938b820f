//! Reads the records that no replica has any more from the continuous backup.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::Result;
use futures_util::StreamExt;
use tercet_archive::catalog::list_backup_names;
use tercet_archive::{Item, Location, LogRange, is_damage};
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
        let names = match list_backup_names(archive).await {
            Ok(names) => names,
            Err(error) => return Ok(Err(error)),
        };
        // Continuous backups can overlap, and a newer one can have stopped first or be damaged.
        for name in names.iter().rev() {
            let lsns = BTreeMap::from_iter(expired_slots.iter().filter_map(|slot| {
                let progress = &slots[slot];
                Some((
                    *slot,
                    progress.read_lsn.filter(|_| progress.is_next_record_missing_twice())?,
                ))
            }));
            if lsns.is_empty() {
                break;
            }
            let result = match LogRange::find(archive, self.cluster_id, name, lsns).await {
                Ok(Some(range)) => read_range(archive, &range, slots, sink).await?,
                result => result.map(drop),
            };
            match result {
                Err(error) if is_damage(&error) => {
                    tracing::warn!("skipping the damaged backup {name}: {error:#}");
                }
                Err(error) => return Ok(Err(error)),
                Ok(()) => {}
            }
        }
        Ok(Ok(()))
    }
}

/// The errors are those of [`Source::read_archive`].
async fn read_range(
    archive: &Location,
    range: &LogRange,
    slots: &mut Slots,
    sink: &mut impl ItemSink,
) -> Result<Result<()>> {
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
    Ok(Ok(()))
}
