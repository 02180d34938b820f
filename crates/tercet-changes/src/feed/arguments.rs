//! The command line.

use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use clap::builder::{NonEmptyStringValueParser, OsStringValueParser, TypedValueParser};
use tercet_archive::{FallbackArgs, parse_time};
use tercet_log::Slot;
use tercet_migration::TargetArgs;
use tercet_net::NetworkConfig;
use tercet_reader::parse_slots;

#[derive(Clone, Debug, clap::Args)]
pub struct ChangesArgs {
    /// Only the keys that match this pattern, as for KEYS; may be repeated
    #[arg(long = "match", value_name = "GLOB", value_parser = OsStringValueParser::new().try_map(check_pattern))]
    pub(super) patterns: Vec<OsString>,

    /// Only these slots
    #[arg(long, value_name = "FIRST-LAST", default_value = "0-16383", value_parser = parse_slots)]
    pub(super) slots: RangeInclusive<Slot>,

    /// File that keeps the feed's position. If it exists, the feed resumes from there
    #[arg(long, value_name = "FILE", conflicts_with = "target")]
    pub(super) position_file: Option<PathBuf>,

    /// Start a new feed with the contents of each slot [default: start at the present]
    #[arg(long)]
    pub(super) snapshot: bool,

    /// Start a new feed at this time, such as 2027-01-08T12:30:00.250Z
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "backup_location", conflicts_with = "snapshot")]
    pub(super) since: Option<u64>,

    #[command(flatten)]
    pub(super) fallback: FallbackArgs,

    /// Append to a stream on this Redis, Valkey or Tercet server, or in its cluster, instead of printing. Of several nodes, separated by commas, the first that answers is used
    #[arg(long, value_name = "HOST:PORT", requires = "stream")]
    pub(super) target: Option<String>,

    /// Key of that stream
    #[arg(long, value_name = "KEY", requires = "target", value_parser = NonEmptyStringValueParser::new())]
    pub(super) stream: Option<String>,

    #[command(flatten)]
    pub(super) target_access: TargetArgs,

    #[command(flatten)]
    pub(super) network: NetworkConfig,
}

fn check_pattern(pattern: OsString) -> Result<OsString, tercet_commands::CommandError> {
    tercet_commands::check_glob(pattern.as_bytes()).map(|()| pattern)
}
