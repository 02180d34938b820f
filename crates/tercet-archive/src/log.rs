//! Finds the archived records that follow given LSNs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::{Stream, StreamExt};
use tercet_cluster::ClusterId;
use tercet_log::{Lsn, Slot};

use crate::catalog::{Backup, find_latest_path, list_backup_names};
use crate::format::{SlotGroup, get_slot_group};
use crate::replay::read_extents;
use crate::{Item, Location, is_damage};

/// The increments of one backup from some number on.
pub struct LogRange {
    backup: Backup,
    first_increment: usize,
    /// The slots for which this range was selected.
    pub slots: BTreeSet<Slot>,
}

/// Returns ranges that have each slot's records after its LSN, as far as any backup has them. A slot
/// whose LSN precedes all backups is in no range. Only continuous backups of format 3 are used.
pub async fn find_log_ranges(
    location: &Location,
    cluster_id: ClusterId,
    mut lsns: BTreeMap<Slot, Lsn>,
) -> Result<Vec<LogRange>> {
    let mut ranges = Vec::new();
    for name in list_backup_names(location).await?.into_iter().rev() {
        if lsns.is_empty() {
            break;
        }
        let backup = match load_own_backup(location, cluster_id, name).await {
            Err(error) if is_damage(&error) => {
                tracing::warn!("skipping a damaged backup: {error:#}");
                continue;
            }
            result => result?,
        };
        let Some(backup) = backup else { continue };
        let (mut slots, mut first_increment) = (BTreeSet::new(), 0);
        for (increment, manifest) in backup.manifests.iter().enumerate().rev() {
            let Some(index) = &manifest.lsn_index else { continue };
            let is_covered = |&slot: &Slot, lsn: &mut Lsn| {
                index.get(usize::from(slot)).is_some_and(|indexed| indexed <= lsn)
            };
            for (slot, _) in lsns.extract_if(.., is_covered) {
                slots.insert(slot);
                first_increment = increment + 1;
            }
        }
        if !slots.is_empty() {
            ranges.push(LogRange { backup, first_increment, slots });
        }
    }
    Ok(ranges)
}

async fn load_own_backup(
    location: &Location,
    cluster_id: ClusterId,
    name: String,
) -> Result<Option<Backup>> {
    match find_latest_path(location, &name).await? {
        Some((path, last)) if last.cluster_id == cluster_id.0 => Backup::load(location, path).await,
        _ => Ok(None),
    }
}

impl LogRange {
    /// Yields the items of one frame at a time. They include those of neighboring slots, earlier
    /// records, and the snapshots of a gap.
    pub fn read_items<'a>(
        &'a self,
        location: &'a Location,
    ) -> impl Stream<Item = Result<Vec<Item>>> + Send + 'a {
        let groups: BTreeSet<SlotGroup> = self.slots.iter().copied().map(get_slot_group).collect();
        let increments =
            self.backup.manifests.iter().map(|manifest| &manifest.frames[..]).enumerate();
        let increments = increments.skip(self.first_increment);
        read_extents(location, &self.backup.name, increments, move |group| groups.contains(&group))
            .flat_map(|extent| futures_util::stream::iter(extent.decode_frames()))
    }
}
