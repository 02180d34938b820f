//! What importing files and following a source have in common: the writers and their queue, the
//! counters, and the end of a run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tercet_loader::{ClusterClient, Loader, LoaderConfig, WriteQueue};
use tercet_migration::{Libraries, print_line};
use tercet_reader::Source;
use tercet_resp::SLOT_COUNT;

use crate::ImportArgs;
use crate::slot_coverage::SlotCoverage;
use crate::uncertain_keys::UncertainKeys;

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Each part has files of its own, so the parts cannot be compared by their input.
pub const SHARED_INPUT: &str = "RDB files";

/// A key of another part is refused, because skipping it could lose it.
pub fn check_slot(slots: Option<&BTreeSet<u16>>, slot: u16) -> Result<()> {
    ensure!(slots.is_none_or(|slots| slots.contains(&slot)), "its slot {slot} is not in --slots");
    Ok(())
}

/// Where reader threads put their results.
pub struct Sink {
    pub queue: Arc<WriteQueue>,
    /// See [`Loader::get_guarded_client`].
    pub client: ClusterClient,
    pub storage: Source,
    pub uncertain_keys: UncertainKeys,
    /// The value of `--slots`.
    pub slots: Option<BTreeSet<u16>>,
    pub slot_coverage: SlotCoverage,
    pub libraries: Mutex<Libraries>,
    /// Keys whose deadline is at most this are counted instead of written.
    pub expiry_time_ms: u64,
    pub key_count: AtomicU64,
    pub expired_key_count: AtomicU64,
    pub empty_key_count: AtomicU64,
    pub snapshot_bytes: AtomicU64,
}

impl Sink {
    /// Waits until every write that was queued before this call has committed.
    pub async fn wait_for_commits(&self) {
        let start = Instant::now();
        while self.queue.find_oldest_write().is_some_and(|time| time <= start) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

pub struct Session {
    pub sink: Arc<Sink>,
    loader: Loader,
}

impl Session {
    /// Without `expiry_time_ms`, keys are expired by the cluster's clock.
    pub async fn start(
        args: &ImportArgs,
        client: ClusterClient,
        storage: Source,
        expiry_time_ms: Option<u64>,
    ) -> Result<Self> {
        let advice = if args.rdb.is_empty() {
            "import into an empty cluster"
        } else {
            "import into an empty cluster, or pass --overwrite"
        };
        let slots = args.part.list_slots();
        let config = LoaderConfig {
            slots: slots
                .as_ref()
                .map_or_else(|| (0..SLOT_COUNT).collect(), |slots| slots.iter().copied().collect()),
            shared_input: slots.as_ref().map(|_| SHARED_INPUT.to_owned()),
            writer_count: args.writers.into(),
            queue_bytes: args.queue_size.as_u64() as usize,
            overwrites: args.overwrite,
            nonempty_cluster_advice: advice,
        };
        let loader = Loader::start(client, config).await?;
        let expiry_time_ms = match expiry_time_ms {
            Some(time_ms) => time_ms,
            None => loader.read_start_time_ms().await?,
        };
        let sink = Arc::new(Sink {
            queue: loader.get_queue(),
            client: loader.get_guarded_client(),
            storage,
            uncertain_keys: UncertainKeys::new(loader.get_unconfirmed_keys()),
            slots,
            slot_coverage: SlotCoverage::new(),
            libraries: Mutex::default(),
            expiry_time_ms,
            key_count: AtomicU64::new(0),
            expired_key_count: AtomicU64::new(0),
            empty_key_count: AtomicU64::new(0),
            snapshot_bytes: AtomicU64::new(0),
        });
        Ok(Self { sink, loader })
    }

    /// See [`Loader::run`]. `cleanup` runs after the writers have stopped, while the run has its slots.
    pub async fn run<T>(
        mut self,
        import: impl Future<Output = Result<T>>,
        cleanup: impl Future<Output = ()>,
    ) -> Result<T> {
        let result = self.loader.run_writers(import).await;
        cleanup.await;
        let release_result = self.loader.release_slots().await;
        let result = result.and_then(|value| release_result.map(|()| value));
        let expired_key_count = self.sink.expired_key_count.load(Relaxed);
        if expired_key_count > 0 {
            print_line(format_args!("{expired_key_count} keys had expired and were not written."));
        }
        let empty_key_count = self.sink.empty_key_count.load(Relaxed);
        if empty_key_count > 0 {
            print_line(format_args!(
                "{empty_key_count} keys had no elements and were not written."
            ));
        }
        let lost_reply_count = self.loader.count_lost_replies();
        if lost_reply_count > 0 {
            print_line(format_args!("{lost_reply_count} transactions committed without a reply."));
        }
        result.context("the import is incomplete")
    }
}
