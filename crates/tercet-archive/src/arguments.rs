//! The flags that select a backup.

use anyhow::{Context, Result, ensure};
use tercet_cluster::ClusterId;

use crate::catalog::{Selection, list_backup_names};
use crate::{Location, LocationArgs, LocationOptions};

#[derive(Clone, Debug, clap::Args)]
pub struct SelectionArgs {
    /// Backup to use, as `tercet list-backups` shows it [default: the one with the latest writes]
    #[arg(long, value_name = "NAME")]
    backup_name: Option<String>,

    /// Cluster whose backups to use; required if the location has backups of several
    #[arg(long, value_name = "ID", value_parser = parse_cluster_id)]
    cluster_id: Option<ClusterId>,
}

impl SelectionArgs {
    pub fn select_time(&self, time_ms: Option<u64>) -> Selection<'_> {
        Selection { name: self.backup_name.as_deref(), cluster_id: self.cluster_id, time_ms }
    }
}

/// For a command that reads a running cluster's log.
#[derive(Clone, Debug, clap::Args)]
pub struct FallbackArgs {
    /// Location of this cluster's continuous backup. Records that the storage nodes have dropped are read from it
    #[arg(long, value_name = "LOCATION")]
    backup_location: Option<String>,

    #[command(flatten)]
    options: LocationOptions,
}

impl FallbackArgs {
    /// Lists the location, so that a mistake shows now and not when the backup is needed.
    pub async fn open_location(&self) -> Result<Option<Location>> {
        let Some(location) = self.backup_location.clone() else { return Ok(None) };
        let args = LocationArgs { location, options: self.options.clone() };
        let location = Location::open(&args, false)?;
        ensure!(
            !list_backup_names(&location).await?.is_empty(),
            "--backup-location {} has no backups",
            location.name
        );
        Ok(Some(location))
    }
}

/// Converts an RFC 3339 time to Unix milliseconds.
pub fn parse_time(text: &str) -> Result<u64> {
    let time = chrono::DateTime::parse_from_rfc3339(text).ok().context(
        "expected a time with Z or an offset, such as 2027-01-08T12:30:00.250Z or \
         2027-01-08T13:30:00+01:00",
    )?;
    time.timestamp_millis().try_into().ok().context("expected a time after 1970")
}

fn parse_cluster_id(text: &str) -> Result<ClusterId> {
    let id = u64::from_str_radix(text, 16);
    id.map(ClusterId).context("expected 16 hexadecimal digits, as `tercet list-backups` shows them")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_an_explicit_offset() {
        for text in [
            "2027-01-08T12:30:00.250Z",
            "2027-01-08T12:30:00.2509+00:00",
            "2027-01-08T13:30:00.25+01:00",
            "2027-01-08 04:30:00.250-08:00",
        ] {
            assert_eq!(parse_time(text).unwrap(), 1_799_411_400_250, "{text}");
        }
        for text in ["2027-01-08T12:30:00", "2027-01-08", "1969-12-31T00:00:00Z", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
