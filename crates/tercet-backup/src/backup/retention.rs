//! `--retention`: deletion of old backups.

use std::time::Duration;

use anyhow::Result;
use tercet_cluster::ClusterId;
use tercet_net::clock::read_wall_clock_ms;

use crate::catalog::{list_backup_names, read_last_manifest};
use crate::location::Location;

/// An incomplete backup names no cluster, and could be another's that is still being written.
const MIN_INCOMPLETE_AGE: Duration = Duration::from_hours(24);

/// Deletes the backups of `cluster_id` before `current_name` that cannot restore any time within
/// `retention`. The current one must be complete.
pub async fn delete_old_backups(
    location: &Location,
    cluster_id: ClusterId,
    current_name: &str,
    retention: Duration,
) -> Result<()> {
    let now_ms = read_wall_clock_ms();
    let is_older = |time_ms: u64, age| Duration::from_millis(now_ms.saturating_sub(time_ms)) > age;
    for name in list_backup_names(location).await? {
        if *name >= *current_name {
            break;
        }
        let is_obsolete = match read_last_manifest(location, &name).await {
            Ok(Some(last)) => last.cluster_id == cluster_id.0 && is_older(last.start_ms, retention),
            Ok(None) => is_older(
                location.find_last_write_ms(&name).await?,
                retention.max(MIN_INCOMPLETE_AGE),
            ),
            Err(error) => {
                tracing::warn!(name, "keeping an unreadable backup: {error:#}");
                false
            }
        };
        if is_obsolete {
            // Without its manifests, a backup that is partly deleted is never restored.
            location.delete_directory(&format!("{name}/manifests")).await?;
            location.delete_directory(&name).await?;
            tracing::info!(name, "deleted a backup that is older than --retention");
        }
    }
    Ok(())
}
