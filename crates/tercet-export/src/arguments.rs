//! The command line.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use tercet_archive::FallbackArgs;
use tercet_loader::ClientArgs;
use tercet_migration::TargetArgs;
use tercet_net::NetworkConfig;
use tercet_rdb::{Dialect, ListpackSuffix};
use tercet_reader::parse_slots;

use crate::standby::MetadataKind;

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
    #[arg(long, value_name = "FILE", conflicts_with = "backup_location")]
    pub(crate) rdb: Option<PathBuf>,

    /// The server that will load the file
    #[arg(long, conflicts_with = "target")]
    pub(crate) format: Option<Format>,

    /// How that server encodes a stream value of 16,378 bytes: long in Redis 7.4 and Valkey 9.0, short in Redis 8.8 and Valkey 9.1
    #[arg(long, conflicts_with = "target")]
    pub(crate) listpack_suffix: Option<Suffix>,

    /// Slots to write to the file or the standby [default: 0-16383]
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_slots, conflicts_with = "verify")]
    pub(crate) slots: Option<RangeInclusive<u16>>,

    /// What to keep up to date on a standby, besides the keys
    #[arg(long, value_name = "LIST", value_delimiter = ',', conflicts_with_all = ["rdb", "verify"])]
    pub(crate) copy: Vec<MetadataKind>,

    /// Any node of a Redis or Valkey cluster to keep up to date until SIGUSR1 requests the cut-over, or of a Tercet cluster to make a standby. Of several, separated by commas, the first that answers is used
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "rdb")]
    pub(crate) target: Option<String>,

    /// Write nothing, and report how the file or the target differs from the cluster
    #[arg(long, conflicts_with = "backup_location")]
    pub(crate) verify: bool,

    /// Allow a target that has keys, and delete them. A Tercet cluster must be demoted first
    #[arg(long, conflicts_with_all = ["rdb", "verify"])]
    pub(crate) overwrite: bool,

    /// Copy only the writes since the import from the target that wrote this file. It is then deleted
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rdb", "verify", "overwrite"])]
    pub(crate) from_lsn_file: Option<PathBuf>,

    #[command(flatten)]
    pub(crate) fallback: FallbackArgs,

    #[command(flatten)]
    pub(crate) target_access: TargetArgs,

    #[command(flatten)]
    pub(crate) network: NetworkConfig,

    #[command(flatten)]
    pub(crate) client: ClientArgs,
}

impl ExportArgs {
    pub(crate) fn get_slots(&self) -> RangeInclusive<u16> {
        self.slots.clone().unwrap_or(tercet_log::SlotRange::ALL.iter())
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
