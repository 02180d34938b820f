//! Finds the backup that a stopped command has left for the next one to continue.

use anyhow::Result;
use tercet_cluster::ClusterId;

use super::reservation::Reservation;
use crate::catalog::{find_last_increment, list_backup_names, read_last_manifest};
use crate::format::{Checkpoint, format_checkpoint_path};
use crate::location::Location;

pub struct StoppedBackup {
    pub reservation: Reservation,
    pub next_increment: usize,
    pub checkpoint: Checkpoint,
}

/// Reserves the cluster's latest backup that has a checkpoint, and consumes that.
pub async fn acquire_stopped_backup(
    location: &Location,
    cluster_id: ClusterId,
) -> Result<Option<StoppedBackup>> {
    for name in list_backup_names(location).await?.into_iter().rev() {
        if location.list_names(&format!("{name}/checkpoints")).await?.is_empty() {
            continue;
        }
        let last_manifest = read_last_manifest(location, &name).await.ok().flatten();
        if last_manifest.is_none_or(|manifest| manifest.cluster_id != cluster_id.0) {
            continue;
        }
        let Some(reservation) = Reservation::try_acquire(location, name.clone()).await? else {
            return Ok(None);
        };
        // Only now can no other writer append.
        let next_increment = find_last_increment(location, &name).await?.map_or(0, |last| last + 1);
        let path = format_checkpoint_path(&name, next_increment);
        let checkpoint = Checkpoint::decode(&location.read_object(&path).await?)?;
        location.delete_object(&path).await?;
        return Ok(Some(StoppedBackup { reservation, next_increment, checkpoint }));
    }
    Ok(None)
}
