//! Prometheus metrics and the monitoring endpoints.

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tercet_log::message::ReadOperation;
use tercet_net::{NodeConfig, monitoring};

use super::readiness::check_readiness;
use super::{Server, read_clock};

/// The metrics that the server updates itself. The others are read from the node on each scrape.
pub(super) struct Metrics {
    wal_write_seconds: Histogram,
    last_wal_write: Mutex<Option<Duration>>,
    pub copied_bytes: Counter,
    pub io_errors: Counter,
    pub scrub_passes: Counter,
    pub compared_digests: Counter,
    pub peer_confirmed_slots: Counter,
    pub fetch_reads: Counter,
    pub refused_fetches: Counter,
    fetches: Counter,
    scans: Counter,
    log_reads: Counter,
}

impl Metrics {
    pub fn record_wal_write(&self, duration: Duration) {
        self.wal_write_seconds.observe(duration.as_secs_f64());
        *self.last_wal_write.lock() = Some(duration);
    }

    /// `None` if no write has ended since the previous call.
    pub fn take_last_wal_write(&self) -> Option<Duration> {
        self.last_wal_write.lock().take()
    }

    pub fn count_read(&self, operation: &ReadOperation) {
        match operation {
            ReadOperation::Fetch { .. } => self.fetches.inc(),
            ReadOperation::GrantResponses { .. }
            | ReadOperation::ReadClock
            | ReadOperation::ReadRecentLog { .. }
            | ReadOperation::Echo { .. }
            | ReadOperation::PublishHotKeys { .. }
            | ReadOperation::ListHotKeys { .. }
            | ReadOperation::ReadRangeDigests { .. }
            | ReadOperation::ReadDigests { .. } => return,
            ReadOperation::Scan { .. }
            | ReadOperation::ReadSnapshots { .. }
            | ReadOperation::ScanRanges { .. }
            | ReadOperation::ListLargeKeys { .. } => self.scans.inc(),
            ReadOperation::ReadLog { .. }
            | ReadOperation::ReadLogAndWitnessLog { .. }
            | ReadOperation::FollowLog { .. }
            | ReadOperation::PauseAndProbeLogs { .. }
            | ReadOperation::ProbeLogs { .. } => self.log_reads.inc(),
        };
    }
}

/// Empty until the node has registered.
type StartedServer = Arc<OnceLock<Arc<Server>>>;

pub(super) async fn spawn_endpoints(
    config: &NodeConfig,
    server: StartedServer,
) -> io::Result<Arc<Metrics>> {
    let mut registry = Registry::with_prefix("tercet_storage");
    let wal_write_seconds = Histogram::new(exponential_buckets(0.000_125, 2.0, 16));
    registry.register(
        "wal_write_seconds",
        "Duration of each group commit",
        wal_write_seconds.clone(),
    );
    let mut register_counter = |name: &str, help: &str| {
        let counter = Counter::default();
        registry.register(name, help, counter.clone());
        counter
    };
    let metrics = Arc::new(Metrics {
        wal_write_seconds,
        last_wal_write: Mutex::default(),
        copied_bytes: register_counter("copied_bytes", "Bytes received from peers"),
        io_errors: register_counter(
            "io_errors",
            "Failed background operations, and damage found at the start",
        ),
        scrub_passes: register_counter("scrub_passes", "Completed passes of the scrubber"),
        compared_digests: register_counter("compared_digests", "Slots compared with a peer"),
        peer_confirmed_slots: register_counter(
            "peer_confirmed_slots",
            "Slots confirmed by a comparison that a peer has started",
        ),
        fetches: register_counter("fetches", "Fetch requests"),
        fetch_reads: register_counter("fetch_reads", "Asynchronous disk reads of fetches"),
        refused_fetches: register_counter(
            "refused_fetches",
            "Fetches refused by an overloaded disk",
        ),
        scans: register_counter("scans", "Scan requests"),
        log_reads: register_counter("log_reads", "ReadLog requests"),
    });
    registry.register_collector(Box::new(NodeCollector(server.clone())));
    monitoring::spawn_server(
        config,
        Arc::new(registry.into()),
        move || {
            check_readiness(server.get().ok_or("the node has not registered with the controllers")?)
        },
        Default::default(),
    )
    .await?;
    Ok(metrics)
}

struct NodeCollector(StartedServer);

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NodeCollector")
    }
}

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(server) = self.0.get() else { return Ok(()) };
        let totals = server.node.lock_replica().counters();
        let is_disk_full = server.node.lock_replica().is_disk_full();
        let engine = server.node.engine().get_statistics();
        let status = server.node.get_status();
        let slots = &status.replica;
        let [spare_rate, read_rate, read_byte_rate] =
            server.disk.lock_scheduler().poll_allowed_rates(read_clock());
        #[rustfmt::skip]
        let counters = [
            ("appended_records", "Records received from owners", totals.streamed_records),
            ("appended_bytes", "Bytes of records received from owners", totals.streamed_bytes),
            ("rejected_appends", "Records refused for a fenced epoch", totals.rejected_appends),
            ("rejected_fences", "Slot claims refused for a fenced epoch", totals.rejected_fences),
            ("rejected_reads", "Slot reads refused for a fenced epoch", totals.rejected_reads),
            ("fences", "Slot promises raised", totals.fences),
            ("truncated_records", "Divergent records removed", totals.truncated_records),
            ("copied_records", "Records copied from peers", totals.copied_records),
            ("installed_snapshots", "Slot snapshots copied from peers", totals.installed_snapshots),
            ("repaired_slots", "Corrupt slots replaced from peers", totals.repaired_slots),
            ("wal_written_bytes", "Bytes written to the WAL", engine.wal_written_bytes_total),
            ("run_written_bytes", "Bytes written to run files", engine.run_written_bytes_total),
            ("run_read_bytes", "Bytes read from run files", engine.run_read_bytes_total),
            ("hot_copy_reads", "Keys read from the copies of hot keys", engine.hot_copy_read_count),
            ("flushes", "Memtable flushes", engine.flush_count),
            ("merges", "Merges of runs", engine.merge_count),
            ("checkpoints", "Checkpoint steps", engine.checkpoint_count),
        ];
        let hot_keys = server.node.get_hot_key_counts();
        let unconfirmed_slots = server.node.engine().measure_unconfirmed_slots();
        #[rustfmt::skip]
        let gauges = [
            ("member_slots", "Slots of which the node is a replica", slots.member_slot_count.into()),
            ("learner_slots", "Slots copied for a replica change", slots.learner_slot_count.into()),
            ("unverified_slots", "Slots not caught up since the start", slots.unverified_slot_count.into()),
            ("stale_slots", "Slots known to have lost data", slots.stale_slot_count.into()),
            ("lagging_slots", "Slots that lack records", slots.lagging_slot_count.into()),
            ("witness_slots", "Lagging slots whose quorum includes this node", slots.witness_slot_count.into()),
            ("corrupt_slots", "Slots that await repair", slots.corrupt_slot_count.into()),
            ("unconfirmed_slots", "Slots all of whose reads need a second replica", unconfirmed_slots.iter().filter(|slot| slot.is_pending).count() as u64),
            ("unconfirmed_bytes", "Size of the sections that no peer has confirmed", unconfirmed_slots.iter().map(|slot| slot.unconfirmed_bytes).sum()),
            ("digest_mismatches", "Slots that differed from a peer in the last scrub", status.digest_mismatch_count),
            ("held_bytes", "Bytes of records that wait behind gaps", slots.held_bytes as u64),
            ("memtable_bytes", "Bytes of records in memory", engine.memtable_bytes),
            ("wal_bytes", "Size of the WAL", engine.wal_bytes),
            ("run_bytes", "Size of the run files", engine.run_bytes),
            ("hot_copy_bytes", "Size of the files with copies of hot keys", engine.hot_copy_bytes),
            ("copyable_hot_keys", "Hot keys that those files should have", hot_keys.listed_count),
            ("uncopied_hot_keys", "Those that they lack", hot_keys.missing_count),
            ("block_cache_bytes", "Memory of the blocks that are kept for those files", engine.block_cache_bytes),
            ("index_bytes", "Memory of the run files' indexes", engine.index_bytes),
            ("removed_bytes", "Space of removed files that is not free yet", server.background.release_queue.get_queued_bytes()),
            ("run_files", "Number of run files", engine.run_file_count),
            ("disk_capacity_bytes", "Size of the data at which the disk counts as full", status.disk_capacity_bytes),
            ("spare_bytes_per_second", "Rate that bulk transfers share during writes and fetches", spare_rate as u64),
            ("allowed_reads_per_second", "Rate of disk reads at which bulk transfers wait", read_rate as u64),
            ("allowed_read_bytes_per_second", "The same in bytes", read_byte_rate as u64),
            ("disk_full", "1 if the disk counts as full", is_disk_full.into()),
            ("blocked_io", "1 if a disk operation has been blocked for 10 s", server.disk.has_blocked_io().into()),
        ];
        let mut encode = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        for (name, help, value) in counters {
            encode(name, help, &ConstCounter::new(value))?;
        }
        for (name, help, value) in gauges {
            encode(name, help, &ConstGauge::<u64>::new(value))?;
        }
        let families = [
            ("bulk_reads", "Disk reads other than for fetches, by kind of work"),
            ("bulk_read_bytes", "The same in bytes"),
        ];
        for (index, (name, help)) in families.into_iter().enumerate() {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (flow, counters) in server.disk.iterate_bulk_reads() {
                counters[index].encode(family.encode_family(&[("flow", format!("{flow:?}"))])?)?;
            }
        }
        Ok(())
    }
}
