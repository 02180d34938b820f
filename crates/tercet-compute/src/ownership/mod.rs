//! Claims and hands off slots.

mod doubts;
mod drain;
mod growth;
mod manager;
mod operations;
mod recent_writes;
mod recoveries;
mod report;
mod retry_notices;
mod routing;

use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use prometheus_client::registry::Registry;
use tercet_cluster::ComputeRegistration;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};
use tercet_net::Network;
use tokio::time::{sleep, timeout};

use self::doubts::Doubts;
use self::drain::ReleaseDelays;
use self::manager::Manager;
use self::recoveries::Recoveries;
use self::report::Reporter;
pub(crate) use self::retry_notices::RetryNotices;
use self::routing::ServedEpochs;
use crate::config::ComputeConfig;
use crate::event_loops::{EventLoops, LoopLoad};
use crate::follower_ports::FollowerPorts;
use crate::replication::Replicator;
use crate::residency::ResidencyManager;
use crate::slot_store::SlotStore;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Short enough for a takeover within 10 s (P5).
const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(6);

/// What the front end creates before the node registers.
pub struct Dependencies {
    pub network: Network,
    pub controller: ControllerClient,
    pub bus_address: String,
    pub slots: Arc<dyn SlotStore>,
    pub event_loops: Arc<EventLoops>,
}

pub struct Ownership {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    pub residency: Arc<ResidencyManager>,
    pub replicator: Arc<Replicator>,
    pub(crate) served_epochs: Arc<ServedEpochs>,
    pub(crate) release_delays: Arc<ReleaseDelays>,
    pub(crate) recoveries: Arc<Recoveries>,
    pub(crate) doubts: Arc<Doubts>,
    pub(crate) follower_ports: Arc<FollowerPorts>,
}

impl Ownership {
    pub fn max_memory_bytes(&self) -> u64 {
        self.residency.memory.limit_bytes()
    }

    /// Whether commands that add data are refused. Called for each write.
    pub fn is_out_of_memory(&self) -> bool {
        self.residency.memory.is_exhausted()
    }
}

/// Registers the node, and spawns its tasks on the current runtime.
pub async fn start(
    config: &ComputeConfig,
    dependencies: Dependencies,
    registry: &mut Registry,
) -> anyhow::Result<Arc<Ownership>> {
    let Dependencies { network, controller, bus_address, slots, event_loops } = dependencies;
    let zone = config.node.zone.clone();
    let incarnation = Incarnation(rand::random());
    let address = config.node.advertised_address().to_owned();
    let registration = ComputeRegistration { zone, address, bus_address, incarnation };
    let node_id = controller.register_compute(registration).await?;
    tracing::info!(%node_id, "registered");

    let identity = (node_id, incarnation);
    let (replicator, claim_events) =
        Replicator::start(network.clone(), identity, config, &event_loops)?;
    replicator.register_metrics(registry);
    // The first claims need the replicas' answers too.
    replicator.start_request_round(&[]);
    let loop_load = Arc::<AtomicCell<LoopLoad>>::default();
    let clients = (network, controller.clone());
    let (residency, demands) =
        ResidencyManager::start(config, clients, slots.clone(), &event_loops, registry)?;
    tokio::spawn(watch_event_loops(event_loops, replicator.clone(), loop_load.clone()));
    let ownership = Ownership {
        node_id,
        incarnation,
        residency: residency.clone(),
        replicator: replicator.clone(),
        served_epochs: Arc::default(),
        release_delays: Arc::default(),
        recoveries: Arc::default(),
        doubts: Arc::new(Doubts::new(replicator.clone())),
        follower_ports: Arc::new(FollowerPorts::new(node_id)),
    };
    let manager = Manager::new(&ownership, controller.clone(), slots.clone());
    let stalled_slots = manager.stalled_slots.subscribe();
    tokio::spawn(manager.run(claim_events, demands));
    let thread_count = config.thread_count() as u32;
    Reporter {
        node_id,
        thread_count,
        loop_load,
        stalled_slots,
        release_delays: ownership.release_delays.clone(),
        follower_ports: ownership.follower_ports.clone(),
        controller,
        slots,
        replicator: replicator.clone(),
        residency: residency.clone(),
    }
    .spawn(registry);
    Ok(Arc::new(ownership))
}

async fn watch_event_loops(
    event_loops: Arc<EventLoops>,
    replicator: Arc<Replicator>,
    loop_load: Arc<AtomicCell<LoopLoad>>,
) {
    loop {
        let result = timeout(EVENT_LOOP_TIMEOUT, event_loops.probe()).await;
        let is_advancing = result.is_ok();
        loop_load.store(result.unwrap_or(LoopLoad { is_saturated: true, ..Default::default() }));
        if !is_advancing {
            tracing::error!("an event loop is blocked, so lease renewals are suspended");
        }
        replicator.update_liveness(is_advancing);
        sleep(PROBE_INTERVAL).await;
    }
}
