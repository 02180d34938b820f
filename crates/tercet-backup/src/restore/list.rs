//! `tercet list-backups`.

use std::io::Write;

use anyhow::{Result, ensure};
use tercet_archive::catalog::{Backup, find_latest_path, list_backup_names};
use tercet_archive::format::{Manifest, format_time};
use tercet_archive::{Location, LocationArgs, is_damage};
use tercet_cluster::ClusterId;
use tokio::runtime::Runtime;

#[derive(Clone, Debug, clap::Args)]
pub struct ListBackupsArgs {
    #[command(flatten)]
    location: LocationArgs,
}

pub fn run_list_backups(args: ListBackupsArgs) -> Result<()> {
    let location = Location::open(&args.location, false)?;
    Runtime::new()?.block_on(async {
        let mut output = std::io::stdout();
        let names = list_backup_names(&location).await?;
        if names.is_empty() {
            writeln!(output, "{} has no backups.", location.name)?;
        }
        // A backup that could not be read may be intact, so the listing is then incomplete.
        let mut is_complete = true;
        let mut record_error = |error: anyhow::Error| {
            is_complete &= is_damage(&error);
            format!("{error:#}")
        };
        for name in names {
            write!(output, "{}  ", name.escape_debug())?;
            let latest = find_latest_path(&location, &name).await.unwrap_or_else(|error| {
                tracing::warn!(name, "a backup is partly unreadable: {}", record_error(error));
                None
            });
            match Backup::load(&location, latest.map_or(name, |(path, _)| path)).await {
                Ok(Some(backup)) => {
                    let size = backup.get_stored_size();
                    let Manifest { cluster_id, start_ms, .. } = *backup.get_last_manifest();
                    writeln!(
                        output,
                        "{size}, cluster {}, all writes before {}",
                        ClusterId(cluster_id),
                        format_time(start_ms)
                    )?;
                    for times in backup.get_restorable_times() {
                        writeln!(
                            output,
                            "  --time {} to {}",
                            format_time(*times.start()),
                            format_time(*times.end())
                        )?;
                    }
                    if let Some(time_ms) = backup.metadata.unconfirmed_since_ms {
                        let time = format_time(time_ms);
                        writeln!(output, "  changes to libraries, users and settings since {time} may be missing: no controller answered")?;
                    }
                    if let Some(error) = backup.read_error {
                        writeln!(output, "  later writes are unreadable: {}", record_error(error))?;
                    }
                }
                Ok(None) => writeln!(output, "incomplete")?,
                Err(error) => writeln!(output, "unreadable: {}", record_error(error))?,
            }
        }
        ensure!(is_complete, "the listing is incomplete, because a request to {} failed", location.name);
        Ok(())
    })
}
