//! Finds where a new command can continue the backups of earlier ones.

use anyhow::{Context, Result, ensure};
use tercet_archive::catalog::{
    find_last_increment, find_latest_path, list_backup_names, read_checkpoint,
};
use tercet_archive::format::{Checkpoint, format_continuation_path};
use tercet_archive::{Location, is_damage};
use tercet_cluster::ClusterId;

use super::reservation::Reservation;

/// Returns the path and the last increment of the cluster's latest backup other than `new_name`.
/// If that has only its snapshot, the one before it may not overlap it yet, and is returned too.
pub async fn find_previous_backups(
    location: &Location,
    cluster_id: ClusterId,
    new_name: &str,
) -> Result<Vec<(String, usize)>> {
    let mut backups = Vec::new();
    for name in list_backup_names(location).await?.iter().rev().filter(|&name| name != new_name) {
        if location.list_names(&format!("{name}/checkpoints")).await?.is_empty() {
            continue;
        }
        let latest = match find_latest_path(location, name).await {
            Err(error) if is_damage(&error) => continue,
            result => result?,
        };
        if let Some((path, last)) = latest
            && last.cluster_id == cluster_id.0
            && let Some(last_increment) = find_last_increment(location, &path).await?
        {
            backups.push((path, last_increment));
            if last_increment > 0 || backups.len() > 1 {
                break;
            }
        }
    }
    Ok(backups)
}

/// Reserves a continuation of the backup at `path`.
pub async fn acquire_continuation(
    location: &Location,
    path: &str,
    last_increment: usize,
) -> Result<(Reservation, Checkpoint)> {
    let checkpoint = read_checkpoint(location, path, last_increment).await?;
    ensure!(
        checkpoint.next_increment <= last_increment + 1,
        "the checkpoint of {path} is later than its manifest {last_increment}"
    );
    let path = format_continuation_path(path, checkpoint.next_increment, rand::random());
    let reservation = Reservation::try_acquire(location, path.clone(), rand::random()).await?;
    Ok((reservation.with_context(|| format!("{path} has another writer"))?, checkpoint))
}
