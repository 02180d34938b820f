//! The threads and sockets of `tercet-residency`: fetches, loads, and the memory limit.

mod allocator;
mod defragmenter;
mod fetch_client;
mod fetched_memory;
mod fragments;
mod key_fetch;
mod keys;
mod link_monitor;
mod memory;
mod metrics;
mod oversized_keys;
mod range_reader;
mod reader;
mod reloads;
mod replica_fetch;
mod working_memory;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tercet_controller_client::{ControllerClient, DigestRelay};
use tercet_data::SlotTable;
use tercet_log::message::ReadTarget;
use tercet_log::{NodeId, SLOT_COUNT, Slot, SlotRange};
use tercet_net::Network;
use tercet_net::threads::spawn_runtime;
use tercet_residency::{
    Host, LatencySample, Load, LoadStatus, MemoryStatus, Outcome, Pacer, SchedulerConfig,
    StreamRequest,
};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::{JoinSet, spawn_local};

use self::fetch_client::FetchClient;
pub(crate) use self::fetched_memory::FetchedMemory;
use self::fragments::{FragmentReads, MAX_HASH_READ_COUNT};
pub(crate) use self::key_fetch::KeyFetch;
use self::link_monitor::{LinkMonitor, monitor_links};
pub(crate) use self::memory::{MemoryBudget, read_resident_bytes};
use self::metrics::Metrics;
pub(crate) use self::oversized_keys::convert_fetch_error;
use self::oversized_keys::{SearchedHashes, UnloadableKeys};
pub(crate) use self::range_reader::{NameRead, Retention};
use self::reader::{ReadStream, StorageReader};
use self::reloads::RecentLoads;
pub(crate) use self::replica_fetch::ReplicaFetchStatus;
use self::replica_fetch::ReplicaFetches;
pub(crate) use self::working_memory::{OvercommitReservation, Reservation};
use crate::config::ComputeConfig;
use crate::event_loops::EventLoops;
use crate::replication::{SlotLog, read_storage_time_ms, read_time};
use crate::slot_store::SlotStore;

/// A larger key is not fetched whole, but loaded in the background.
pub(crate) const LARGE_KEY_BYTES: u64 = 1 << 20;
const BYTES_PER_SCAN: u64 = 32 << 20;
const LISTING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
/// Two per replica, so that the link stays busy while a stream connects or waits for the disk.
const MIN_STREAM_COUNT: usize = 6;

/// A command needs a large key.
pub(crate) struct KeyDemand {
    pub slot: Slot,
    pub key: Bytes,
    pub estimated_bytes: u64,
    /// Dropped when the load has ended.
    pub waiter: oneshot::Sender<()>,
}

pub struct ResidencyManager {
    slots: Arc<dyn SlotStore>,
    reader: Arc<StorageReader>,
    /// By slot, the log of the front end's table, which is readable without the slot's lock.
    logs: Box<[RwLock<Option<Arc<SlotLog>>>]>,
    storage_nodes: watch::Sender<BTreeSet<NodeId>>,
    demands: mpsc::UnboundedSender<KeyDemand>,
    /// The estimated size of the demanded keys that are loading or queued.
    pub(crate) demanded_bytes: AtomicU64,
    recent_loads: RecentLoads,
    replica_fetches: ReplicaFetches,
    fragment_reads: Mutex<FragmentReads>,
    hash_read_permits: Semaphore,
    unloadable_keys: Mutex<UnloadableKeys>,
    searched_hashes: Mutex<SearchedHashes>,
    /// The owned slots whose first loading has not finished.
    loading_slots: RwLock<BTreeSet<Slot>>,
    status: Mutex<LoadStatus>,
    pub(crate) loader_runtime: Handle,
    /// Has its own thread, so that a claim's catch-up does not queue behind bulk loading.
    follower_runtime: Handle,
    max_total_load_rate: u64,
    pub(crate) scheduler_config: SchedulerConfig,
    pub(crate) memory: MemoryBudget,
    metrics: Metrics,
}

impl ResidencyManager {
    pub(crate) fn start(
        config: &ComputeConfig,
        (network, controller): (Network, ControllerClient),
        slots: Arc<dyn SlotStore>,
        event_loops: &EventLoops,
        registry: &mut Registry,
    ) -> anyhow::Result<(Arc<Self>, mpsc::UnboundedReceiver<KeyDemand>)> {
        let default_thread_count =
            std::thread::available_parallelism()?.get().div_ceil(2).min(MAX_DEFAULT_THREAD_COUNT);
        let thread_count =
            config.ownership.loader_threads.map_or(default_thread_count, usize::from);
        let metrics = Metrics::register(registry);
        let max_load_rate = config.ownership.max_load_rate.as_u64();
        let max_total_load_rate = config.ownership.max_total_load_rate.as_u64();
        let [limit_bytes, total_bytes] = [config.ownership.max_memory, config.total_memory]
            .map(|size| size.expect("the memory plan is applied").as_u64());
        let memory = MemoryBudget::new(limit_bytes, total_bytes, config.table_capacity_bytes);
        let reader = StorageReader {
            digest_relay: DigestRelay::new(network.clone(), controller.clone()),
            network,
            controller,
            zone: config.node.zone.clone(),
            received_bytes: metrics.loaded_bytes.clone(),
            pacer: Mutex::new(Pacer::new(max_load_rate, max_total_load_rate, read_time())),
            round_trips: Mutex::default(),
            slow_disk_times: Mutex::default(),
            idle_connections: Mutex::default(),
            links: LinkMonitor::default(),
        };
        let builders = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        builders.thread_name(|_| "key-builder".to_owned()).build_global()?;
        let mut loaders = Builder::new_multi_thread();
        loaders.worker_threads(thread_count).thread_name("loader").enable_all();
        let (demands, demand_receiver) = mpsc::unbounded_channel();
        let manager = Arc::new(Self {
            slots,
            reader: Arc::new(reader),
            logs: (0..SLOT_COUNT).map(|_| RwLock::default()).collect(),
            storage_nodes: watch::Sender::default(),
            demands,
            demanded_bytes: AtomicU64::new(0),
            recent_loads: RecentLoads::default(),
            replica_fetches: ReplicaFetches::default(),
            fragment_reads: Mutex::default(),
            hash_read_permits: Semaphore::new(MAX_HASH_READ_COUNT),
            unloadable_keys: Mutex::default(),
            searched_hashes: Mutex::default(),
            loading_slots: RwLock::default(),
            status: Mutex::default(),
            loader_runtime: Box::leak(Box::new(loaders.build()?)).handle().clone(),
            follower_runtime: spawn_runtime("follower")?,
            max_total_load_rate,
            scheduler_config: SchedulerConfig {
                stream_count: thread_count.max(MIN_STREAM_COUNT),
                bytes_per_scan: BYTES_PER_SCAN,
                listing_interval: LISTING_INTERVAL,
                hot_set_percent: config.ownership.hot_set_percent,
                followed_bytes: memory.followed_bytes.clone(),
                selected_bytes: memory.selected_bytes.clone(),
                loading_bytes: memory.loading_bytes.clone(),
                followed_tables: Arc::default(),
            },
            memory,
            metrics,
        });
        tokio::spawn(monitor_links(manager.reader.clone(), manager.storage_nodes.subscribe()));
        let (arena_sender, arenas) = std::sync::mpsc::channel();
        for event_loop in event_loops.handles() {
            let (manager, arena_sender) = (manager.clone(), arena_sender.clone());
            event_loop.spawn(async move {
                // A takeover's first fetches then need no handshake.
                manager.get_fetch_client();
                _ = arena_sender.send(allocator::get_thread_arena());
            });
        }
        let evictor = manager.clone();
        let evict = || evictor.run_eviction(&Vec::from_iter(arenas));
        std::thread::Builder::new().name("evictor".to_owned()).spawn(evict)?;
        let purger = manager.clone();
        let purge = move || purger.memory.limit_unused_pages();
        std::thread::Builder::new().name("purger".to_owned()).spawn(purge)?;
        Ok((manager, demand_receiver))
    }

    /// The time for expiry in `slot`, which this node need not own. It has the clocks of only some
    /// storage nodes, so other slots' replicas can stand in.
    pub(crate) fn read_expiry_time_ms(&self, slot: Slot) -> u64 {
        let topology = self.reader.controller.get_topology();
        let others = topology.slots.ranges().iter().map(|(_, placement)| placement);
        let placements = topology.slots.get(slot).into_iter().chain(others);
        read_storage_time_ms(placements.map(|placement| placement.replicas))
    }

    /// Keeps every event loop connected to these storage nodes.
    pub(crate) fn set_storage_nodes(&self, nodes: BTreeSet<NodeId>) {
        self.reader.idle_connections.lock().retain(|node, _| nodes.contains(node));
        self.storage_nodes.send_if_modified(|old| std::mem::replace(old, nodes) != *old);
    }

    pub(crate) fn get_log(&self, slot: Slot) -> Option<Arc<SlotLog>> {
        self.logs[usize::from(slot)].read().clone()
    }

    pub(crate) fn set_log(&self, slot: Slot, log: Option<Arc<SlotLog>>) {
        // The scheduler's next status may be too late for the slot's first scan.
        self.loading_slots.write().extend(log.is_some().then_some(slot));
        *self.logs[usize::from(slot)].write() = log;
    }

    /// Whether the first loading of an owned slot has not finished.
    pub(crate) fn is_loading(&self, slot: Slot) -> bool {
        self.loading_slots.read().contains(&slot)
    }

    /// Whether a load is about to supply the large keys of `slot`, and so their names.
    pub(crate) fn is_loading_large_keys(&self, slot: Slot) -> bool {
        !self.memory.is_nearly_full() && self.is_loading(slot)
    }

    /// Loads a large key of an owned slot. The receiver is notified when the load has ended.
    pub(crate) fn demand_key(
        &self,
        slot: Slot,
        key: &[u8],
        estimated_bytes: u64,
    ) -> oneshot::Receiver<()> {
        let (key, (waiter, end)) = (Bytes::copy_from_slice(key), oneshot::channel());
        if self.check_loadable(slot, &key).is_ok() {
            _ = self.demands.send(KeyDemand { slot, key, estimated_bytes, waiter });
        }
        end
    }

    pub(crate) fn spawn_load(self: &Arc<Self>, load: Load, loads: &mut JoinSet<Outcome>) {
        let runtime = if load.is_bulk() { &self.loader_runtime } else { &self.follower_runtime };
        let manager = self.clone();
        loads.spawn_on(async move { load.run(&*manager).await }, runtime);
    }

    pub(crate) fn adapt_to_latency(
        &self,
        commit: Option<Duration>,
        round_trips: Vec<(NodeId, Duration)>,
    ) {
        let mut sorted = Vec::from_iter(round_trips.iter().map(|entry| entry.1));
        sorted.sort_unstable();
        *self.reader.round_trips.lock() = BTreeMap::from_iter(round_trips);
        let lease_renewal = sorted.get(sorted.len() / 2).copied();
        let (fetch, has_refusal) = self.metrics.take_recent_fetches();
        let is_overloaded = has_refusal && self.get_status().is_cold;
        let sample = LatencySample { commit, fetch, lease_renewal, is_overloaded };
        self.reader.pacer.lock().adapt_rate(read_time(), sample);
    }

    pub(crate) fn publish_status(&self, status: LoadStatus, loading_slots: &BTreeSet<Slot>) {
        self.loading_slots.write().clone_from(loading_slots);
        *self.status.lock() = status;
        let was_loading = self.metrics.loading_slots.set(status.loading_slot_count.into()) > 0;
        if was_loading && status.loading_slot_count == 0 {
            tracing::info!("finished loading slots");
        }
        let excess_count = status.excess_large_key_count;
        self.metrics.excess_large_keys.set(excess_count.into());
        self.metrics.cold_large_keys.set((status.cold_large_key_count + excess_count).into());
        self.metrics.followed_hot_keys.set(status.followed_hot_key_count as i64);
        self.metrics.excess_hot_keys.set(status.excess_hot_key_count as i64);
        self.metrics.missing_hot_keys.set(status.missing_hot_key_count as i64);
        self.metrics.published_hot_keys.set(status.published_hot_key_count as i64);
        self.metrics.followed_bytes.set(self.get_memory_status().followed_bytes as i64);
    }

    pub(crate) fn request_link_check(&self) {
        self.reader.links.request_check();
    }

    pub(crate) fn find_unreadable_ranges(&self) -> Vec<SlotRange> {
        self.reader.links.find_unreadable_ranges(&self.reader.controller.get_topology())
    }

    pub(crate) fn get_refused_fetch_count(&self) -> u64 {
        self.metrics.overloaded_fetches.get()
    }

    pub(crate) fn get_status(&self) -> LoadStatus {
        *self.status.lock()
    }

    fn get_fetch_client(self: &Arc<Self>) -> &'static FetchClient {
        thread_local!(static CLIENT: OnceCell<&'static FetchClient> = const { OnceCell::new() });
        let start_client = || {
            let client = FetchClient::start(self.reader.clone(), self.storage_nodes.subscribe());
            spawn_local(self.clone().handle_responses(&client.key_fetches));
            client
        };
        CLIENT.with(|client| *client.get_or_init(start_client))
    }
}

pub(crate) fn make_read_target(log: &SlotLog) -> ReadTarget {
    ReadTarget { slot: log.slot(), owner_epoch: Some(log.epoch()), min_lsn: log.commit_lsn() }
}

impl Host for ResidencyManager {
    type Stream = ReadStream;

    async fn open_stream(&self, request: StreamRequest) -> io::Result<ReadStream> {
        self.reader.open_stream(request).await
    }

    async fn with_table<R: Send>(
        &self,
        slot: Slot,
        action: impl FnOnce(&mut SlotTable) -> R + Send,
    ) -> Option<R> {
        self.slots.with_table(slot, action).await
    }

    fn get_read_target(&self, slot: Slot) -> Option<ReadTarget> {
        self.logs[usize::from(slot)].read().as_deref().map(make_read_target)
    }

    fn read_access_time_ms(&self, slot: Slot) -> u64 {
        self.read_expiry_time_ms(slot)
    }

    fn has_memory_for_loads(&self) -> bool {
        self.memory.has_memory_for_loads()
    }

    fn can_allocate(&self, byte_count: u64) -> bool {
        byte_count <= self.memory.measure_free_bytes()
    }

    fn record_unloadable_key(&self, slot: Slot, key: &Bytes) {
        tracing::warn!(slot, "a large key does not fit in --total-memory");
        self.unloadable_keys.lock().insert(slot, key.clone());
    }

    fn get_memory_status(&self) -> MemoryStatus {
        self.memory.get_status(&*self.slots)
    }

    fn get_large_key_bytes(&self) -> u64 {
        LARGE_KEY_BYTES
    }
}
