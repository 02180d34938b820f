//! The flags of `tercet storage`.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use tercet_engine::EngineConfig;
use tercet_net::NodeConfig;

use crate::node::NodeOptions;

#[derive(Clone, Debug, clap::Args)]
pub struct StorageConfig {
    #[command(flatten)]
    pub node: NodeConfig,

    /// Directory for this node's data, on a file system that supports direct I/O
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,

    /// Accept a --data-dir on tmpfs or ramfs, which a reboot erases; for tests only
    #[arg(long)]
    pub allow_volatile_data_dir: bool,

    /// Least log bytes since a slot's checkpoint that trigger the next one
    #[arg(long, value_name = "SIZE", default_value = "0B")]
    pub checkpoint_min_tail: ByteSize,

    /// Bytes of records that are kept in memory before they are flushed to a run file
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_positive_size)]
    pub memtable_size: ByteSize,

    /// Most WAL bytes that are kept so that a lagging peer, backup or export can catch up without snapshots
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    pub max_retained_wal: ByteSize,

    /// Size of the data at which the disk counts as full; a 256 MiB reserve is extra [default: none]
    #[arg(long, value_name = "SIZE", value_parser = parse_positive_size)]
    pub max_disk_usage: Option<ByteSize>,

    /// Bytes per second for flushes and compaction on an idle node. During writes, an eighth of
    /// this, or what is needed to keep up
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_positive_size)]
    pub background_io_rate: ByteSize,

    /// Size of a scan's disk reads; a larger one needs fewer operations and delays WAL writes longer
    #[arg(long, value_name = "SIZE", default_value = "128KiB", value_parser = parse_positive_size)]
    pub scan_read_size: ByteSize,

    /// Bytes per second for copying from peers, besides what new writes add; ignored while commits depend on the copy
    #[arg(long, value_name = "SIZE", default_value = "500MB", value_parser = parse_positive_size)]
    pub catch_up_rate: ByteSize,

    /// Bytes per second that the scrubber reads
    #[arg(long, value_name = "SIZE", default_value = "20MB", value_parser = parse_positive_size)]
    pub scrub_rate: ByteSize,

    /// Time between two passes of the scrubber
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = humantime::parse_duration)]
    pub scrub_interval: Duration,

    /// Vote although this disk is known to have lost data. Acknowledged writes can be lost: use it
    /// only when the disks of two zones are damaged. The value is the `boot_name` that the node has
    /// logged at its last start, so the flag applies to one start
    #[arg(long, value_name = "BOOT_NAME")]
    pub accept_data_loss: Option<String>,
}

impl StorageConfig {
    pub(crate) fn build_node_options(&self) -> NodeOptions {
        let defaults = EngineConfig::default();
        let memtable_bytes = self.memtable_size.as_u64();
        NodeOptions {
            host: self.node.host.as_deref().map(tercet_log::HostId::from_name),
            engine: EngineConfig {
                checkpoint_min_tail_bytes: self.checkpoint_min_tail.as_u64(),
                memtable_bytes,
                max_unflushed_wal_bytes: memtable_bytes
                    .saturating_mul(2)
                    .max(defaults.segment_bytes),
                scan_read_bytes: self.scan_read_size.as_u64() as usize,
                max_retained_wal_bytes: self.max_retained_wal.as_u64(),
                max_disk_usage_bytes: self
                    .max_disk_usage
                    .map_or(u64::MAX, |size| size.as_u64().saturating_add(defaults.reserved_bytes)),
                ..defaults
            },
            ..NodeOptions::default()
        }
    }
}

fn parse_positive_size(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    if size < ByteSize::kib(4) {
        return Err("expected at least 4KiB".to_owned());
    }
    Ok(size)
}
