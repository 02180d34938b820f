//! `--retention`: deletion of old backups.

use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet_archive::Location;
use tercet_archive::catalog::{Backup, find_latest_path, list_backup_names, list_backup_paths};
use tercet_archive::format::{OBJECT_DIRECTORIES, is_object_name, parse_backup_name};
use tercet_reader::Source;

const MAX_CONCURRENT_DELETIONS: usize = 32;
/// An incomplete backup names no cluster, and could be another's that is still being written.
const MIN_INCOMPLETE_AGE: Duration = Duration::from_hours(24);

/// Deletes the backups of the cluster before `current_name` that cannot restore any time within
/// `retention`. The current one must be complete.
pub async fn delete_old_backups(
    location: &Location,
    source: &Source,
    current_name: &str,
    retention: Duration,
) -> Result<()> {
    let Some(now_ms) = source.read_undisputed_time_ms().await? else {
        tracing::warn!("--retention deletes nothing while the clocks of two zones are tied");
        return Ok(());
    };
    let is_older = |time_ms: u64, age| Duration::from_millis(now_ms.saturating_sub(time_ms)) > age;
    for name in list_backup_names(location).await? {
        if *name >= *current_name {
            break;
        }
        let is_obsolete = match find_latest_path(location, &name).await {
            Ok(Some((_, last))) if last.cluster_id != source.cluster_id.0 => false,
            // A slow clock may have dated its end.
            Ok(Some((path, last))) if last.is_time_disputed => {
                let backup = Backup::load(location, path).await.ok().flatten();
                backup.filter(|backup| backup.read_error.is_none()).is_some_and(|backup| {
                    let Some(time_ms) = backup.get_last_undisputed_time() else {
                        tracing::warn!(
                            name,
                            "keeping a backup of unknown age: the clocks were tied"
                        );
                        return false;
                    };
                    is_older(time_ms.max(last.start_ms), retention)
                })
            }
            Ok(Some((_, last))) => is_older(last.start_ms, retention),
            Ok(None) => is_older(
                find_last_write_ms(location, &name).await?,
                retention.max(MIN_INCOMPLETE_AGE),
            ),
            Err(error) => {
                tracing::warn!(name, "keeping an unreadable backup: {error:#}");
                false
            }
        };
        if is_obsolete {
            for path in list_backup_paths(location, &name).await?.iter().rev() {
                delete_backup(location, path).await?;
            }
            tracing::info!(name, "deleted a backup that is older than --retention");
        }
    }
    Ok(())
}

/// Returns the path and the time of each object in `directory` that a backup can have written.
async fn list_backup_objects(
    location: &Location,
    backup_name: &str,
    directory: &str,
) -> Result<impl Iterator<Item = (String, u64)>> {
    let path = format!("{backup_name}/{directory}");
    let objects = location.list_objects(&path).await?.into_iter();
    Ok(objects
        .filter(move |(name, _)| is_object_name(directory, name))
        .map(move |(name, time_ms)| (format!("{path}/{name}"), time_ms)))
}

/// The name counts as a write, since listings omit uploads that are in progress.
async fn find_last_write_ms(location: &Location, name: &str) -> Result<u64> {
    let mut last_ms = parse_backup_name(name).unwrap_or(u64::MAX);
    for directory in OBJECT_DIRECTORIES {
        let objects = list_backup_objects(location, name, directory).await?;
        last_ms = objects.fold(last_ms, |last_ms, (_, time_ms)| last_ms.max(time_ms));
    }
    Ok(last_ms)
}

async fn delete_backup(location: &Location, name: &str) -> Result<()> {
    for directory in OBJECT_DIRECTORIES {
        stream::iter(list_backup_objects(location, name, directory).await?)
            .map(async |(path, _)| location.delete_object(&path).await)
            .buffer_unordered(MAX_CONCURRENT_DELETIONS)
            .try_collect::<()>()
            .await?;
        let is_own = |object_name: &str| is_object_name(directory, object_name);
        location.delete_unfinished_uploads(&format!("{name}/{directory}"), is_own).await?;
    }
    Ok(())
}
