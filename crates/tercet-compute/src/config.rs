//! Flags of the compute role.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use tercet_net::{NodeConfig, parse_address};

pub(crate) const KEEPALIVE_TIME: Duration = Duration::from_secs(300);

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

    /// Address for Pub/Sub and forwarded commands between compute nodes [default: a free port on the host of --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub bus_listen: Option<String>,

    /// Second client address, listed as this node's replica for clients that demand one
    /// [default: none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub replica_listen: Option<String>,

    /// Client ports on the host of --listen, one for each node of which this is a read replica
    /// [default: free ports]
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_port_range)]
    pub follower_ports: Option<RangeInclusive<u16>>,

    /// Memory that the process may use; it determines the default of --max-memory, and can lower
    /// --max-clients and --max-request-buffer [default: the cgroup's limit, or the machine's memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub total_memory: Option<ByteSize>,

    /// The limit on one reply and on one script, which follows from `total_memory`.
    #[arg(skip)]
    pub max_operation_bytes: usize,

    /// The limit on the keys that clients track, which follows from `total_memory`.
    #[arg(skip)]
    pub max_tracking_bytes: usize,

    /// The part of `total_memory` for the tables, loading keys and the results of commands.
    #[arg(skip)]
    pub table_capacity_bytes: u64,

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
    /// [default: an eighth of --max-memory, at least 128MiB if the memory allows]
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

#[derive(Clone, Debug, clap::Args)]
pub struct OwnershipConfig {
    /// How reads are shown to be current; docs/guarantees.md states what each mode assumes of clocks
    #[arg(long, value_enum, default_value_t)]
    pub read_mode: ReadMode,

    /// Size of keys and values above which cold values are evicted, to be fetched again on demand
    /// [default: about half of --total-memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub max_memory: Option<ByteSize>,

    /// Most bytes per second that loading in the background reads from storage; it slows further while it delays commits or fetches
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "2GB")]
    pub max_load_rate: ByteSize,

    /// Most bytes per second of all loading, including the large keys that commands have asked for
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "10GB")]
    pub max_total_load_rate: ByteSize,

    /// Limit on the share of a node's resident data that its successors hold as hot keys, to serve them at once after a takeover
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = clap::value_parser!(u8).range(..=100))]
    pub hot_set_percent: u8,

    /// Number of threads that load slots [default: one per two cores, at most 4]
    #[arg(long, value_name = "COUNT")]
    pub loader_threads: Option<NonZeroUsize>,
}

fn parse_port_range(text: &str) -> Result<RangeInclusive<u16>, &'static str> {
    (text.split_once('-'))
        .and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?))
        .filter(|range| !range.is_empty() && *range.start() > 0)
        .ok_or("expected two ports in ascending order, such as 6381-6384")
}

fn parse_size(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    if size < ByteSize::mb(1) { Err("expected at least 1MB".to_owned()) } else { Ok(size) }
}

/// How a reply that commits no record is shown to be current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ReadMode {
    /// Answer at once while a lease holds; stale if a pause stops this node's clocks, or their rates are off by over 5%
    Lease,
    /// Confirm each batch of replies with two storage nodes; assumes nothing about clocks
    Quorum,
    /// Confirm them with the storage node in this zone if its --host differs and its clock agrees, and otherwise as quorum does
    #[default]
    Zone,
}

/// `address` is a validated `HOST:PORT`.
pub(crate) fn replace_port(address: &str, port: u16) -> String {
    format!("{}:{port}", address.rsplit_once(':').map_or(address, |(host, _)| host))
}

/// Splits a validated `HOST:PORT`. Redis writes IPv6 hosts without brackets.
pub(crate) fn split_address(address: &str) -> (&str, u16) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
}
