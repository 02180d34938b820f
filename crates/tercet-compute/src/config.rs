//! Flags of the compute role.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use bytesize::ByteSize;
use tercet_net::{NodeConfig, parse_address};

use crate::ownership::OwnershipConfig;

/// Serves Redis clients from memory. `--listen` is the client address.
#[derive(Clone, Debug, clap::Args)]
pub struct ComputeConfig {
    #[command(flatten)]
    pub node: NodeConfig,

    /// Number of event loops [default: one per core]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,

    #[command(flatten)]
    pub ownership: OwnershipConfig,

    /// Address for Pub/Sub between compute nodes [default: a free port on the host of --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub bus_listen: Option<String>,

    /// Second client address, listed as this node's replica for clients that demand one
    /// [default: none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub replica_listen: Option<String>,

    /// Maximum number of client connections
    #[arg(long, value_name = "COUNT", default_value_t = 65_000)]
    pub max_clients: usize,

    /// Maximum size of one request, of a queued transaction, and of a connection's unread input
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub max_request_buffer: ByteSize,

    /// Unsent reply bytes at which a connection's commands wait for the client to read
    #[arg(long, value_name = "SIZE", default_value = "16MiB")]
    pub max_reply_buffer: ByteSize,

    /// Unsent Pub/Sub, MONITOR and invalidation bytes at which a connection is closed
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    pub max_push_buffer: ByteSize,

    /// Total size of the requests, replies and messages that connections hold
    /// [default: an eighth of --max-memory, at least 128MiB]
    #[arg(long, value_name = "SIZE")]
    pub max_client_memory: Option<ByteSize>,

    /// PEM certificate chain; makes clients connect with TLS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,

    /// PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,

    /// PEM certificate authority; makes clients present a certificate that it has signed
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_client_authority: Option<PathBuf>,
}

impl ComputeConfig {
    pub fn thread_count(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}
