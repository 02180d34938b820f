//! The command line.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tercet_archive::catalog::list_backup_names;
use tercet_archive::{Location, LocationArgs, LocationOptions};
use tercet_loader::{ClientArgs, Connector};
use tercet_net::NetworkConfig;
use tercet_rdb::{Dialect, ListpackSuffix};
use tercet_resp::SLOT_COUNT;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    Redis,
    Valkey,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Suffix {
    Long,
    Short,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ExportArgs {
    /// RDB file to write
    #[arg(long, value_name = "FILE")]
    pub(crate) rdb: Option<PathBuf>,

    /// The server that will load the file
    #[arg(long, conflicts_with = "target")]
    pub(crate) format: Option<Format>,

    /// How that server encodes a stream value of 16,378 bytes: long in Redis 7.4 and Valkey 9.0, short in Redis 8.8 and Valkey 9.1
    #[arg(long, conflicts_with = "target")]
    pub(crate) listpack_suffix: Option<Suffix>,

    /// Slots to write to the file
    #[arg(long, value_name = "FIRST-LAST", default_value = "0-16383", value_parser = parse_slots, conflicts_with_all = ["target", "verify"])]
    pub(crate) slots: RangeInclusive<u16>,

    /// Any node of a Redis or Valkey cluster to keep up to date until SIGUSR1 requests the cut-over
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "rdb")]
    pub(crate) target: Option<String>,

    /// Write nothing, and report how the file or the target differs from the cluster
    #[arg(long)]
    pub(crate) verify: bool,

    /// Allow a target that has keys, and delete them
    #[arg(long, conflicts_with_all = ["rdb", "verify"])]
    pub(crate) overwrite: bool,

    /// Copy only the writes since the import from the target that wrote this file. It is then deleted
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rdb", "verify", "overwrite"])]
    pub(crate) from_lsn_file: Option<PathBuf>,

    /// Location of this cluster's continuous backup. Records that the storage nodes have dropped are read from it
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["rdb", "verify"])]
    backup_location: Option<String>,

    #[command(flatten)]
    location_options: LocationOptions,

    /// ACL user on the target
    #[arg(long, value_name = "NAME", requires = "target_password_file")]
    target_user: Option<String>,

    /// File with the password for the target
    #[arg(long, value_name = "FILE")]
    target_password_file: Option<PathBuf>,

    /// PEM authority of the target's certificates; enables TLS
    #[arg(long, value_name = "FILE")]
    target_tls_authority: Option<PathBuf>,

    /// PEM client certificate chain and private key, if the target requires them
    #[arg(long, value_name = "FILE", requires = "target_tls_authority")]
    target_tls_identity: Option<PathBuf>,

    /// Name to expect in the target's certificates [default: each node's host]
    #[arg(long, value_name = "NAME", requires = "target_tls_authority")]
    target_tls_name: Option<String>,

    #[command(flatten)]
    pub(crate) network: NetworkConfig,

    #[command(flatten)]
    pub(crate) client: ClientArgs,
}

fn parse_slots(text: &str) -> Result<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let slots = first.parse()?..=last.parse()?;
    ensure!(
        !slots.is_empty() && *slots.end() < SLOT_COUNT,
        "expected an ascending range of slots below {SLOT_COUNT}"
    );
    Ok(slots)
}

impl ExportArgs {
    /// Lists the location, so that a mistake shows now and not when the backup is needed.
    pub(crate) async fn open_backup_location(&self) -> Result<Option<Location>> {
        let Some(location) = self.backup_location.clone() else { return Ok(None) };
        let location = Location::open(
            &LocationArgs { location, options: self.location_options.clone() },
            false,
        )?;
        ensure!(
            !list_backup_names(&location).await?.is_empty(),
            "--backup-location {} has no backups",
            location.name
        );
        Ok(Some(location))
    }

    pub(crate) fn create_target_connector(&self) -> Result<Connector> {
        Connector::default()
            .with_login(self.target_user.as_deref(), self.target_password_file.as_deref())?
            .with_tls(
                self.target_tls_authority.as_deref(),
                self.target_tls_identity.as_deref(),
                self.target_tls_name.as_deref(),
            )
    }
}

impl From<Format> for Dialect {
    fn from(format: Format) -> Self {
        match format {
            Format::Redis => Self::Redis,
            Format::Valkey => Self::Valkey,
        }
    }
}

impl From<Suffix> for ListpackSuffix {
    fn from(suffix: Suffix) -> Self {
        match suffix {
            Suffix::Long => Self::Long,
            Suffix::Short => Self::Short,
        }
    }
}
