//! The command line.

use std::path::PathBuf;

use bytesize::ByteSize;
use tercet_loader::{ClientArgs, Connector, PartArgs};
use tercet_net::NetworkConfig;

#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("slots", |flag| flag.conflicts_with_all(["source", "verify"])))]
#[command(mut_arg("finish", |flag| flag.conflicts_with_all(["rdb", "source", "verify"])))]
pub struct ImportArgs {
    /// RDB files to read, such as one from each source primary
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub(crate) rdb: Vec<PathBuf>,

    /// A standalone primary, or any node of a cluster, to follow until SIGUSR1 requests the cut-over
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "rdb")]
    pub(crate) source: Option<String>,

    /// Write nothing, and report how the cluster differs from the files or the source
    #[arg(long)]
    pub(crate) verify: bool,

    /// Difference between two expiry times that --verify accepts
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0)]
    pub(crate) ttl_tolerance_ms: u64,

    /// Allow a cluster that has keys. Keys in each file, in order, replace those of the same name
    #[arg(long, conflicts_with_all = ["source", "verify"])]
    pub(crate) overwrite: bool,

    #[command(flatten)]
    pub(crate) part: PartArgs,

    /// File to write at the cut-over, from which `tercet export` can keep the source up to date
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rdb", "verify"])]
    pub(crate) lsn_file: Option<PathBuf>,

    /// Slots to write concurrently
    #[arg(long, value_name = "COUNT", default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub(crate) writers: u16,

    /// Data that has been read and not yet written at which reading waits
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub(crate) queue_size: ByteSize,

    /// How long expiry stays stopped without a renewal. Tests shorten it
    #[arg(long, hide = true, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=60))]
    pub(crate) lease_seconds: u64,

    /// ACL user on the source
    #[arg(long, value_name = "NAME", requires = "source_password_file")]
    pub(crate) source_user: Option<String>,

    /// File with the password for the source
    #[arg(long, value_name = "FILE")]
    pub(crate) source_password_file: Option<PathBuf>,

    /// PEM authority of the source's certificates; enables TLS
    #[arg(long, value_name = "FILE")]
    pub(crate) source_tls_authority: Option<PathBuf>,

    /// PEM client certificate chain and private key, if the source requires them
    #[arg(long, value_name = "FILE", requires = "source_tls_authority")]
    pub(crate) source_tls_identity: Option<PathBuf>,

    /// Name to expect in the source's certificates [default: each node's host]
    #[arg(long, value_name = "NAME", requires = "source_tls_authority")]
    pub(crate) source_tls_name: Option<String>,

    #[command(flatten)]
    pub(crate) network: NetworkConfig,

    #[command(flatten)]
    pub(crate) client: ClientArgs,
}

impl ImportArgs {
    pub(crate) fn create_source_connector(&self) -> anyhow::Result<Connector> {
        Connector::default()
            .with_login(self.source_user.as_deref(), self.source_password_file.as_deref())?
            .with_tls(
                self.source_tls_authority.as_deref(),
                self.source_tls_identity.as_deref(),
                self.source_tls_name.as_deref(),
            )
    }
}
