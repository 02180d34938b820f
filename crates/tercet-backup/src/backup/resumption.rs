//! Finds where a new command can continue the backups of earlier ones.

use anyhow::{Context, Result, ensure};
use tercet_archive::catalog::{
    find_last_increment, find_latest_path, list_backup_names, read_checkpoint,
};
use tercet_archive::format::{Checkpoint, format_continuation_path, parse_continuation_path};
use tercet_archive::{Location, is_damage};
use tercet_cluster::ClusterId;

use super::reservation::Reservation;

/// Each level adds 18 bytes to the path, and an S3 key has at most 1,024.
const MAX_CONTINUATION_DEPTH: usize = 32;

/// Returns `path`, or the ancestor to continue in its place. That one's log is still retained, since a
/// command does not advance its position during its first snapshot unless the cluster waits for it.
fn limit_depth(path: &str) -> &str {
    match parse_continuation_path(path) {
        Some((parent, _)) if path.matches('/').count() >= MAX_CONTINUATION_DEPTH => {
            limit_depth(parent)
        }
        _ => path,
    }
}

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
            && let path = limit_depth(&path)
            && let Some(last_increment) = find_last_increment(location, path).await?
        {
            backups.push((path.to_owned(), last_increment));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use tercet_archive::catalog::{Backup, Selection};
    use tercet_archive::format::{
        Extension, Manifest, format_backup_name, format_checkpoint_path, format_data_path,
        format_manifest_path,
    };

    use super::*;

    #[tokio::test]
    async fn repeated_crashes_keep_the_paths_within_the_limit_of_s3() {
        let location = Location::new(Arc::new(InMemory::new()), "memory".to_owned());
        let (mut path, mut increment) = (format_backup_name(0), 0);
        for start_ms in 1..70 {
            let extension = Some(Extension::default());
            let manifest = Manifest { start_ms, extension, ..Manifest::default() };
            let checkpoint = Checkpoint { next_increment: increment + 1, ..Checkpoint::default() };
            for (object_path, contents) in [
                (format_checkpoint_path(&path, increment), checkpoint.encode()),
                (format_manifest_path(&path, increment), manifest.encode()),
            ] {
                location.write_object(&object_path, contents.unwrap()).await.unwrap();
            }
            let selection = Selection { name: None, cluster_id: None, time_ms: None };
            assert_eq!(Backup::find(&location, &selection).await.unwrap().name, path);
            assert!(format_data_path(&path, increment, 0).len() < 700, "{path}");

            let backups = find_previous_backups(&location, ClusterId(0), "").await.unwrap();
            let (parent, last_increment) = &backups[0];
            let (reservation, checkpoint) =
                acquire_continuation(&location, parent, *last_increment).await.unwrap();
            (path, increment) = (reservation.backup_name, checkpoint.next_increment);
        }
    }
}
