//! The state that all connections of a compute node share.

mod function_barrier;
mod index_client;
mod index_server;
mod keyspace_check;
mod logins;
mod metadata_confirmation;
mod metadata_updates;
mod redirect_reports;
mod resumption;
pub(crate) mod retry_notices;
pub(crate) mod used_keys;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_cluster::Topology;
use tercet_commands::{CommandError, Refusal};
use tercet_controller_client::ControllerClient;
use tercet_log::{NodeId, Slot, Time};
use tercet_net::Network;
use tercet_pipeline::SelfRedirects;

pub(crate) use self::logins::LoginStatus;
use self::metadata_confirmation::MetadataConfirmation;
use self::redirect_reports::ReportQueues;
use crate::acl::AclLog;
use crate::client_memory::ClientMemory;
use crate::clients::Clients;
use crate::config::ComputeConfig;
use crate::config::split_address;
use crate::diagnostics::{CommandLogs, LatencyMonitor, Monitors};
use crate::event_loops::count_event_loops;
use crate::forwarding::{Continuity, Tunnels};
use crate::key_counts::KeyCounts;
use crate::key_profile::KeyProfiler;
use crate::keyspace_calls::KeyspaceCalls;
use crate::log_runs::LogRuns;
use crate::metadata::MetadataCache;
use crate::ownership::Ownership;
use crate::pubsub::{Bus, Outbox};
use crate::read_indexes::ReadIndexes;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;
use crate::running_scripts::RunningScripts;
use crate::scan_durations::ScanDurations;
use crate::script_store::ScriptStore;
use crate::shards::TopologyReplies;
use crate::slot_history::SlotHistory;
use crate::slots::Slots;
use crate::statistics::Statistics;

/// How long writes wait, at least, before they are refused. Uncommitted keys and those that are
/// about to expire become evictable in this time.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A value of `memory_exhaustion_ns`.
const REFUSES_AT_ONCE: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MemoryState {
    Available,
    /// Writes wait for eviction.
    Evicting,
    Exhausted,
}

/// Lives until the process exits, so that the hot path updates no reference count.
pub(crate) struct Node {
    pub config: ComputeConfig,
    pub start_time: Time,
    pub controller: ControllerClient,
    pub ownership: Arc<Ownership>,
    pub slots: Arc<Slots>,
    pub slot_history: SlotHistory,
    pub read_indexes: CachePadded<ReadIndexes>,
    report_queues: ReportQueues,
    pub scan_durations: ScanDurations,
    pub key_counts: KeyCounts,
    pub log_runs: LogRuns,
    pub keyspace_calls: KeyspaceCalls,
    pub metadata: MetadataCache,
    /// A later request may follow a pause in which `metadata` has missed a change.
    metadata_deadline: CachePadded<AtomicCell<Time>>,
    metadata_confirmation: MetadataConfirmation,
    pub statistics: Statistics,
    /// Executes the requests that have very many arguments.
    pub bulk_loop: tokio::runtime::Handle,
    /// Every command reads these two.
    pub pause: CachePadded<ClientPause>,
    pub monitors: CachePadded<Monitors>,
    /// When memory was first found exhausted, on the monotonic clock, or 0.
    memory_exhaustion_ns: CachePadded<AtomicU64>,
    pub clients: Clients,
    /// Set before the process exits, to refuse and close client connections.
    pub is_exiting: AtomicBool,
    pub client_memory: ClientMemory,
    pub bus: Bus,
    pub network: Network,
    pub tunnels: Tunnels,
    pub continuity: Continuity,
    pub outbox: Outbox,
    pub scripts: ScriptStore,
    pub running_scripts: RunningScripts,
    pub topology_replies: TopologyReplies,
    pub self_redirects: Mutex<SelfRedirects>,
    pub command_logs: CommandLogs,
    pub key_profiler: KeyProfiler,
    pub latency_monitor: LatencyMonitor,
    pub acl_log: AclLog,
}

impl Node {
    pub fn create(
        config: ComputeConfig,
        network: Network,
        controller: ControllerClient,
        ownership: Arc<Ownership>,
        slots: Arc<Slots>,
        stored_history: Option<bytes::Bytes>,
        initial_users: crate::acl::Users,
    ) -> anyhow::Result<&'static Self> {
        let metadata = MetadataCache::new(initial_users, &controller.get_topology())?;
        let node: &Self = Box::leak(Box::new(Self {
            // The event loops, the maintenance thread and the bulk loop.
            statistics: Statistics::new(count_event_loops(config.thread_count()) + 2),
            bulk_loop: tercet_net::threads::spawn_runtime("bulk-loop".to_owned())?,
            slot_history: SlotHistory::new(
                stored_history,
                &controller.get_topology(),
                ownership.node_id,
            ),
            client_memory: ClientMemory::new(&config),
            read_indexes: Default::default(),
            report_queues: ReportQueues::default(),
            scan_durations: ScanDurations::default(),
            key_counts: KeyCounts::default(),
            log_runs: LogRuns::default(),
            keyspace_calls: KeyspaceCalls::default(),
            scripts: ScriptStore::new(controller.clone(), network.clone(), ownership.node_id),
            bus: Bus::new(
                network.clone(),
                (ownership.node_id, ownership.incarnation),
                slots.subscriptions.clone(),
            ),
            config,
            start_time: read_time(),
            controller,
            ownership,
            slots,
            metadata,
            metadata_deadline: Default::default(),
            metadata_confirmation: Default::default(),
            pause: Default::default(),
            monitors: Default::default(),
            memory_exhaustion_ns: Default::default(),
            clients: Clients::default(),
            is_exiting: AtomicBool::new(false),
            network,
            continuity: Continuity::default(),
            tunnels: Tunnels::default(),
            outbox: Outbox::default(),
            running_scripts: RunningScripts::default(),
            topology_replies: TopologyReplies::default(),
            self_redirects: Mutex::default(),
            command_logs: CommandLogs::default(),
            key_profiler: KeyProfiler::default(),
            latency_monitor: LatencyMonitor::default(),
            acl_log: AclLog::default(),
        }));
        node.apply_memory_limit(node.metadata.get_current().settings.max_memory_bytes);
        node.slots.subscriptions.user_check.set_source(node);
        Ok(node)
    }

    /// As in Redis, a limit that eviction cannot reach refuses writes at once, without [`EVICTION_TIMEOUT`].
    pub fn apply_memory_limit(&self, limit_bytes: u64) {
        if self.ownership.residency.memory.set_cluster_limit(limit_bytes, &*self.slots) {
            self.memory_exhaustion_ns.store(REFUSES_AT_ONCE, Relaxed);
        }
    }

    #[inline]
    pub fn get_memory_state(&self) -> MemoryState {
        let start = Time(self.memory_exhaustion_ns.load(Relaxed));
        if !self.ownership.is_out_of_memory() {
            if start.0 != 0 {
                self.memory_exhaustion_ns.store(0, Relaxed);
            }
            return MemoryState::Available;
        }
        if start.0 == 0 {
            self.memory_exhaustion_ns.store(read_time().0, Relaxed);
        } else if start.0 == REFUSES_AT_ONCE
            || (read_time() > start + EVICTION_TIMEOUT
                && self.ownership.residency.memory.is_eviction_futile())
        {
            return MemoryState::Exhausted;
        }
        MemoryState::Evicting
    }

    /// The MOVED error for `slot`, if another node is known to be its owner.
    pub fn find_redirect(&self, slot: Slot) -> Option<CommandError> {
        self.find_move(slot).map(Into::into)
    }

    pub fn find_move(&self, slot: Slot) -> Option<Refusal> {
        let topology = self.get_routing_topology();
        let id = self.find_owner(&topology, slot)?;
        let (host, port) = split_address(&topology.compute_nodes[&id].address);
        (id != self.ownership.node_id).then(|| Refusal::Moved { slot, host: host.into(), port })
    }

    /// The primary of the shard that the endpoint with `role` belongs to.
    pub fn find_primary(&self, role: EndpointRole) -> NodeId {
        let primary = match role {
            EndpointRole::Follower(port) => self.ownership.follower_ports.find_primary(port),
            _ => None,
        };
        primary.unwrap_or(self.ownership.node_id)
    }

    pub fn find_primary_address(&self, role: EndpointRole) -> String {
        match self.controller.get_topology().compute_nodes.get(&self.find_primary(role)) {
            Some(primary) => primary.address.clone(),
            None => self.config.node.advertised_address().to_owned(),
        }
    }

    pub fn has_peer_with_slots(&self) -> bool {
        let ranges = self.controller.get_topology().get_advertised_ranges();
        ranges.iter().any(|&(_, id)| id != self.ownership.node_id)
    }

    /// The node of `topology` to which `slot`'s clients are directed.
    pub fn find_owner(&self, topology: &Topology, slot: Slot) -> Option<NodeId> {
        let id = self.ownership.served_epochs.find_owner(slot, topology.slots.get(slot)?)?.node;
        topology.compute_nodes.contains_key(&id).then_some(id)
    }
}

/// Whether any slot is assigned to `node`, or advertised as its own.
pub(crate) fn has_slots(topology: &Topology, node: NodeId) -> bool {
    topology.slots.ranges().iter().any(|(_, placement)| {
        placement.assigned_owner.node == node
            || placement.advertised_owner.is_some_and(|owner| owner.node == node)
    })
}

/// The deadlines set by CLIENT PAUSE, in nanoseconds of the monotonic clock.
#[derive(Default)]
pub(crate) struct ClientPause {
    read_deadline_ns: AtomicU64,
    write_deadline_ns: AtomicU64,
}

impl ClientPause {
    pub fn extend(&self, deadline: Time, includes_reads: bool) {
        self.write_deadline_ns.fetch_max(deadline.0, Relaxed);
        if includes_reads {
            self.read_deadline_ns.fetch_max(deadline.0, Relaxed);
        }
    }

    pub fn cancel(&self) {
        self.read_deadline_ns.store(0, Relaxed);
        self.write_deadline_ns.store(0, Relaxed);
    }

    #[inline]
    pub fn is_active(&self, now: Time, is_write: bool) -> bool {
        let deadline_ns = if is_write { &self.write_deadline_ns } else { &self.read_deadline_ns };
        now.0 < deadline_ns.load(Relaxed)
    }
}
