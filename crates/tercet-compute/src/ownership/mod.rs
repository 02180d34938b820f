//! Claims, loads and hands off slots.

mod loader;
mod manager;
mod reader;

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tercet_cluster::ComputeRegistration;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};
use tercet_net::Network;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::loader::Loader;
use self::manager::Manager;
use self::reader::StorageReader;
use crate::ComputeConfig;
use crate::event_loops::EventLoops;
use crate::replication::{ReadMode, Replicator};
use crate::slots::Slots;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than a script may run, and short enough for a takeover within 10 s (P5).
const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_LOADER_THREAD_COUNT: usize = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct OwnershipConfig {
    /// How reads are shown to be current
    #[arg(long, value_enum, default_value_t)]
    pub read_mode: ReadMode,
}

/// What the front end creates before the node registers.
pub struct Dependencies {
    pub network: Network,
    pub controller: ControllerClient,
    pub bus_address: String,
    pub slots: Arc<Slots>,
    pub event_loops: Arc<EventLoops>,
}

pub struct Ownership {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
}

impl Ownership {
    /// 0 if unlimited.
    pub fn max_memory_bytes(&self) -> u64 {
        0
    }

    /// Whether commands that add data are refused. Called for each write.
    pub fn is_out_of_memory(&self) -> bool {
        false
    }
}

/// Registers the node, and spawns its tasks on the current runtime.
pub async fn start(
    config: &ComputeConfig,
    dependencies: Dependencies,
    _registry: &mut Registry,
) -> anyhow::Result<Arc<Ownership>> {
    let Dependencies { network, controller, bus_address, slots, event_loops } = dependencies;
    let zone = config.node.zone.clone();
    let incarnation = Incarnation(rand::random());
    let address = config.node.advertised_address().to_owned();
    let registration =
        ComputeRegistration { zone: zone.clone(), address, bus_address, incarnation };
    let node_id = controller.register_compute(registration).await?;
    tracing::info!(%node_id, "registered");

    let identity = (node_id, incarnation);
    let handles = event_loops.handles().to_vec();
    let (replicator, claim_events) =
        Replicator::start(network.clone(), identity, config.ownership.read_mode, handles);
    tokio::spawn(watch_event_loops(event_loops, replicator.clone()));

    let thread_count = std::thread::available_parallelism()?.get().min(MAX_LOADER_THREAD_COUNT);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("loader")
        .enable_all()
        .build()?;
    let runtime = Box::leak(Box::new(runtime)).handle().clone();
    let reader = StorageReader { network, controller, zone };
    let loader = Loader { reader, scan_permits: Arc::new(Semaphore::new(thread_count)) };
    tokio::spawn(Manager::new(identity, replicator, slots, loader, runtime).run(claim_events));
    Ok(Arc::new(Ownership { node_id, incarnation }))
}

async fn watch_event_loops(event_loops: Arc<EventLoops>, replicator: Arc<Replicator>) {
    loop {
        let is_advancing = timeout(EVENT_LOOP_TIMEOUT, event_loops.probe()).await.is_ok();
        if !is_advancing {
            tracing::error!("an event loop is blocked, so lease renewals are suspended");
        }
        replicator.update_liveness(is_advancing);
        sleep(PROBE_INTERVAL).await;
    }
}
