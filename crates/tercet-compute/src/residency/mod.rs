//! Which keys of the served slots are in memory.
//!
//! A claimed slot is served with no key resident. A command fetches the keys that it needs, while
//! background threads load the rest. At the memory limit, cold values are evicted and fetched
//! again on demand. A key that is not resident has no uncommitted write, so any replica that has
//! reached the slot's commit LSN has its current value.

mod defragmenter;
mod fetch_client;
mod keys;
mod large_keys;
mod loader_threads;
mod log_follower;
mod memory;
mod metrics;
mod pacer;
mod preload;
mod range_reader;
mod reader;
mod scans;
mod shedding;
mod window;
mod window_size;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tercet_controller_client::ControllerClient;
use tercet_data::SlotTable;
use tercet_log::message::ReadTarget;
use tercet_log::{Lsn, NodeId, Slot};
use tercet_net::Network;
use tercet_net::threads::spawn_runtime;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::fetch_client::FetchClient;
pub use self::keys::FetchError;
use self::loader_threads::LoaderThreads;
pub(crate) use self::memory::MemoryBudget;
use self::metrics::Metrics;
use self::pacer::Pacer;
pub(crate) use self::preload::{PreloadTokens, ScannedBatch, Snapshot, Snapshots};
pub(crate) use self::range_reader::{NameRead, Retention};
use self::reader::StorageReader;
use self::window::LoadWindow;
use crate::ComputeConfig;
use crate::replication::SlotLog;
use crate::slots::{Slots, TaskLock};

/// A larger key is loaded on the background threads, by member range.
const LARGE_KEY_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_LARGE_KEYS: usize = 8;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// Two per replica, so that the link stays busy while a stream connects or waits for the disk.
const MIN_STREAM_COUNT: usize = 6;

/// One table of a slot. A slot that is lost and claimed again has another generation.
#[derive(Clone, Copy, PartialEq, Eq)]
struct TableId {
    slot: Slot,
    generation: u64,
}

struct InstalledTable {
    id: TableId,
    log: Arc<SlotLog>,
    /// Scans wait for each other here, so that a command waits for at most one on the slot's lock.
    install_lock: Arc<TaskLock<()>>,
}

pub struct ResidencyManager {
    slots: Arc<Slots>,
    reader: StorageReader,
    fetch_client: FetchClient,
    tables: RwLock<BTreeMap<Slot, InstalledTable>>,
    next_generation: AtomicU64,
    pending_fetches: Mutex<keys::PendingFetches>,
    pub(crate) shedder: shedding::Shedder,
    /// Has its own thread, so that fetches do not queue behind bulk loading.
    pub(crate) fetch_runtime: Handle,
    loader_threads: Arc<LoaderThreads>,
    /// The limit on concurrent scans, and on the ranges of one large key.
    stream_count: usize,
    scan_permits: Semaphore,
    large_key_permits: Semaphore,
    background_large_key: tokio::sync::Mutex<()>,
    pub(crate) memory: MemoryBudget,
    metrics: Metrics,
}

impl ResidencyManager {
    pub(crate) fn start(
        config: &ComputeConfig,
        network: Network,
        controller: ControllerClient,
        slots: Arc<Slots>,
        registry: &mut Registry,
    ) -> anyhow::Result<Arc<Self>> {
        let default_thread_count =
            std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREAD_COUNT);
        let thread_count =
            config.ownership.loader_threads.map_or(default_thread_count, usize::from);
        let metrics = Metrics::register(registry);
        let (zone, received_bytes) = (config.node.zone.clone(), metrics.loaded_bytes.clone());
        let pacer =
            Pacer::new(config.ownership.max_load_rate.as_u64(), tokio::time::Instant::now());
        let pacer = Arc::new(Mutex::new(pacer));
        let reader = StorageReader {
            network,
            controller,
            zone,
            received_bytes,
            pacer,
            window: Arc::new(LoadWindow::new()),
            slow_nodes: Arc::default(),
        };
        let fetch_runtime = spawn_runtime("fetcher".to_owned())?;
        let loader_threads = LoaderThreads::start(thread_count, &fetch_runtime)?;
        let stream_count = thread_count.max(MIN_STREAM_COUNT);
        let manager = Arc::new(Self {
            slots,
            fetch_client: FetchClient::new(reader.clone(), fetch_runtime.clone()),
            reader,
            tables: RwLock::default(),
            next_generation: AtomicU64::new(0),
            pending_fetches: Mutex::default(),
            shedder: shedding::Shedder::new(),
            fetch_runtime,
            loader_threads,
            stream_count,
            scan_permits: Semaphore::new(stream_count),
            large_key_permits: Semaphore::new(MAX_CONCURRENT_LARGE_KEYS),
            background_large_key: tokio::sync::Mutex::default(),
            memory: MemoryBudget::new(config.ownership.max_memory.map(|size| size.as_u64()))?,
            metrics,
        });
        let evictor = manager.clone();
        std::thread::Builder::new().name("evictor".to_owned()).spawn(|| evictor.run_eviction())?;
        Ok(manager)
    }

    pub(crate) fn adapt_to_latency(
        &self,
        commit_latency: Option<Duration>,
        round_trips: &[(NodeId, Duration)],
    ) {
        self.reader.update_round_trips(round_trips);
        let mut round_trips = Vec::from_iter(round_trips.iter().map(|entry| entry.1));
        round_trips.sort_unstable();
        let median_round_trip = round_trips.get(round_trips.len() / 2).copied();
        self.reader.window.adapt_size(commit_latency, median_round_trip);
    }

    pub(crate) fn spawn_load(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.fetch_runtime.spawn(self.loader_threads.clone().run_task(task));
    }

    pub(crate) fn count_loading_slots(&self) -> u32 {
        self.metrics.loading_slots.get() as u32
    }

    /// The table of a slot whose log ends at `last_lsn`, with no key resident.
    pub(crate) fn create_table(&self, last_lsn: Lsn) -> SlotTable {
        let hasher = self.reader.get_hasher();
        if last_lsn == 0 { SlotTable::new(hasher) } else { SlotTable::new_unloaded(hasher) }
    }

    /// Gives the slot of `log` a new table, or keeps the one that the front end holds.
    pub(crate) async fn install_table(&self, table: Option<SlotTable>, log: Arc<SlotLog>) {
        let slot = log.slot();
        assert!(log.commit_lsn() > 0, "slot {slot} would be loaded with min_lsn 0");
        let id = self.get_table_id(slot).filter(|_| table.is_none());
        let id = id.unwrap_or_else(|| TableId {
            slot,
            generation: self.next_generation.fetch_add(1, Relaxed),
        });
        let installed = InstalledTable { id, log: log.clone(), install_lock: Arc::default() };
        self.tables.write().insert(slot, installed);
        self.slots.install(slot, table, log).await;
    }

    pub(crate) async fn discard_slot(&self, slot: Slot) {
        self.slots.drop_in_background(self.slots.discard(slot).await);
        self.tables.write().remove(&slot);
    }

    fn get_table_id(&self, slot: Slot) -> Option<TableId> {
        Some(self.tables.read().get(&slot)?.id)
    }

    fn is_current(&self, table: TableId) -> bool {
        self.get_table_id(table.slot) == Some(table)
    }

    /// Call it after the fetch's ticket is issued, so that `min_lsn` covers the key's last write.
    fn get_read_target(&self, slot: Slot) -> Option<ReadTarget> {
        let tables = self.tables.read();
        let log = &tables.get(&slot)?.log;
        Some(ReadTarget { slot, owner_epoch: Some(log.epoch()), min_lsn: log.commit_lsn() })
    }
}
