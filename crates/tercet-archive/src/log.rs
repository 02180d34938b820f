//! Finds the archived records that follow given LSNs or a given time.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, StreamExt};
use tercet_cluster::ClusterId;
use tercet_log::{Lsn, Slot};

use crate::catalog::{Backup, Selection, find_last_increment, find_latest_path, read_checkpoint};
use crate::format::{SlotGroup, get_slot_group};
use crate::replay::read_extents;
use crate::{Item, Location, Position, is_damage};

/// The increments of one backup from some number on.
pub struct LogRange {
    backup: Backup,
    first_increment: usize,
    /// The slots for which this range was selected.
    pub slots: BTreeSet<Slot>,
}

impl LogRange {
    /// Selects the slots whose record after `lsns` the backup `name` may have. Only a continuous backup
    /// of format 3 has any.
    pub async fn find(
        location: &Location,
        cluster_id: ClusterId,
        name: &str,
        mut lsns: BTreeMap<Slot, Lsn>,
    ) -> Result<Option<Self>> {
        let latest = find_latest_path(location, name).await?;
        let Some((path, _)) = latest.filter(|(_, last)| last.cluster_id == cluster_id.0) else {
            return Ok(None);
        };
        let Some(last_increment) = find_last_increment(location, &path).await? else {
            return Ok(None);
        };
        // This only avoids reading a backup that ends too early.
        match read_checkpoint(location, &path, last_increment).await {
            Ok(end) => lsns.retain(|slot, lsn| end.lsns.get(slot) > Some(&Some(*lsn))),
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
        if lsns.is_empty() {
            return Ok(None);
        }
        let Some(mut backup) = Backup::load(location, path).await? else { return Ok(None) };
        backup.read_error.take().filter(|error| !is_damage(error)).map_or(Ok(()), Err)?;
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
        Ok((!slots.is_empty()).then_some(Self { backup, first_increment, slots }))
    }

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

/// Returns the position of each of `slots` before its first write after `time_ms`.
pub async fn find_positions_at(
    location: &Location,
    cluster_id: ClusterId,
    slots: BTreeSet<Slot>,
    time_ms: u64,
) -> Result<BTreeMap<Slot, Position>> {
    let selection = Selection { name: None, cluster_id: Some(cluster_id), time_ms: Some(time_ms) };
    let backup = Backup::find(location, &selection).await?;
    let mut manifests = backup.manifests.iter().enumerate().rev();
    let start = manifests.find_map(|(increment, manifest)| {
        let index = manifest.lsn_index.as_ref().filter(|_| manifest.end_ms <= time_ms)?;
        let find_position = |&slot: &Slot| {
            Some((slot, Position { lsn: *index.get(usize::from(slot))?, epoch: None }))
        };
        Some((increment + 1, slots.iter().map(find_position).collect::<Option<BTreeMap<_, _>>>()?))
    });
    let (first_increment, mut positions) = start
        .with_context(|| format!("backup {} is from before cluster version 6", backup.name))?;
    let mut open_slots = slots.clone();
    let range = LogRange { backup, first_increment, slots };
    let mut frames = std::pin::pin!(range.read_items(location));
    while let Some(items) = frames.next().await {
        for item in items? {
            let Item::Record(record) = item else { continue };
            let (slot, lsn) = (record.slot, record.position.lsn);
            if record.is_write_after(time_ms) {
                open_slots.remove(&slot);
            } else if open_slots.contains(&slot)
                && let Some(previous) = positions.insert(slot, record.position)
            {
                ensure!(
                    lsn == previous.lsn + 1,
                    "LSN {lsn} of slot {slot} does not follow LSN {}",
                    previous.lsn
                );
            }
        }
    }
    Ok(positions)
}
