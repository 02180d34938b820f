//! The controller leader's decisions: failure detection and placement.
//!
//! A planner holds only soft state, which a new leader rebuilds from reports. Safety never depends
//! on it: the state machine validates every command, and storage nodes enforce epochs.

mod balancing;
mod bootstrap;
mod degradation;
mod diagnosis;
mod distribution;
mod handoff;
mod interim_successors;
mod latency_statistics;
mod lateness;
mod learners;
mod liveness;
mod membership;
mod offloading;
mod partition;
mod preloads;
mod quarantine;
mod read_replicas;
mod recipients;
mod registration;
mod replicas;
mod retries;
mod status;
mod successors;
mod takeover;
mod timers;
mod unarchived_joins;
mod weights;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tercet_log::{Incarnation, NodeId, Time};

use self::balancing::BalancePlanner;
use self::degradation::DegradationDetector;
use self::distribution::Tolerance;
use self::handoff::HandoffPlanner;
use self::interim_successors::InterimSuccessorPlanner;
use self::liveness::{Liveness, Process, Reports};
use self::membership::MembershipPlanner;
use self::offloading::OffloadPlanner;
use self::quarantine::QuarantinePlanner;
use self::read_replicas::ReadReplicaPlanner;
use self::replicas::ReplicaPlanner;
use self::retries::RetryDelays;
use self::successors::SuccessorPlanner;
use self::takeover::TakeoverPlanner;
use self::weights::{LoadTracker, SlotWeights};
use crate::slot_limits::SlotLimits;
use crate::{
    ClientCommand, Command, ComputeReport, LeaderCommand, Placement, ReplicaSet, StorageReport,
    Topology,
};

/// The longest time between calls of [`Planner::plan_commands`].
pub const PLAN_INTERVAL: Duration = Duration::from_millis(100);
/// A longer gap between calls means that the leader itself was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(750);

#[derive(Clone, Debug)]
pub struct PlannerConfig {
    /// Bootstrap waits for this many nodes, and for storage nodes in three zones.
    pub initial_compute_node_count: usize,
    pub initial_storage_node_count: usize,
    /// How long a storage node is down before its replicas are replaced.
    pub storage_replacement_delay: Duration,
    /// The least quorum round trip at which a compute node can count as degraded.
    pub degraded_round_trip: Duration,
    /// If `false`, memory and request rate are ignored and every slot has the same weight.
    /// Late nodes then keep their slots.
    pub is_weighted_by_load: bool,
    /// Both successors of each node follow its slots, and clients may read from them.
    pub has_read_replicas: bool,
}

impl Default for PlannerConfig {
    fn default() -> Self {
        Self {
            initial_compute_node_count: 1,
            initial_storage_node_count: 3,
            storage_replacement_delay: Duration::from_secs(30),
            degraded_round_trip: Duration::from_millis(15),
            is_weighted_by_load: true,
            has_read_replicas: false,
        }
    }
}

/// Create one for each term of leadership. Pass it reports as they arrive. Call
/// [`Self::plan_commands`] every [`PLAN_INTERVAL`], and sooner when a `handle_*` method returns
/// `true` or the topology changes. Apply its commands before the next call.
pub struct Planner {
    config: PlannerConfig,
    start_time: Time,
    last_plan_time: Time,
    tolerance: Tolerance,
    reports: Reports,
    /// The processes that recently could not claim or commit on a replica set.
    failed_owners: RetryDelays<(Process, ReplicaSet)>,
    /// Those that recently stalled although their replicas worked, so that any others are doubtful too.
    stalled_processes: RetryDelays<Process>,
    load: LoadTracker,
    membership: MembershipPlanner,
    degradation: DegradationDetector,
    takeovers: TakeoverPlanner,
    balancing: BalancePlanner,
    handoffs: HandoffPlanner,
    offloads: OffloadPlanner,
    successors: SuccessorPlanner,
    interim_successors: InterimSuccessorPlanner,
    read_replicas: ReadReplicaPlanner,
    replicas: ReplicaPlanner,
    quarantines: QuarantinePlanner,
}

/// The inputs and the output of one call of [`Planner::plan_commands`].
struct Round<'a> {
    now: Time,
    config: &'a PlannerConfig,
    topology: &'a Topology,
    liveness: &'a Liveness<'a>,
    failed_owners: &'a mut RetryDelays<(Process, ReplicaSet)>,
    stalled_processes: &'a mut RetryDelays<Process>,
    weights: &'a SlotWeights,
    slot_limits: &'a SlotLimits,
    tolerance: Tolerance,
    commands: Vec<Command>,
}

impl Round<'_> {
    fn has_failed_recently(&self, node: NodeId, placement: &Placement) -> bool {
        let process = (node, self.topology.compute_nodes[&node].incarnation);
        self.failed_owners.is_delayed(&(process, placement.replicas), self.now)
    }

    /// Makes `value` that of `key` in the replicated map.
    fn set_metadata(&mut self, key: String, value: Option<Bytes>) {
        let entry = self.topology.metadata.get(&key);
        if entry.map(|entry| &entry.value) != value.as_ref() {
            let expected_revision = entry.map(|entry| entry.revision);
            let revision = self.topology.version;
            let command = ClientCommand::SwapMetadata { key, expected_revision, revision, value };
            self.commands.push(Command::Client(command));
        }
    }

    fn push_command(&mut self, command: LeaderCommand) {
        self.commands.push(Command::Leader(command));
    }
}

impl Planner {
    pub fn new(config: PlannerConfig, now: Time) -> Self {
        Self {
            config,
            start_time: now,
            last_plan_time: now,
            tolerance: Tolerance::Automatic,
            reports: Reports::default(),
            failed_owners: RetryDelays::default(),
            stalled_processes: RetryDelays::default(),
            load: LoadTracker::default(),
            membership: MembershipPlanner::default(),
            degradation: DegradationDetector::default(),
            takeovers: TakeoverPlanner::default(),
            balancing: BalancePlanner::default(),
            handoffs: HandoffPlanner::default(),
            offloads: OffloadPlanner::default(),
            successors: SuccessorPlanner::default(),
            interim_successors: InterimSuccessorPlanner::default(),
            read_replicas: ReadReplicaPlanner::default(),
            replicas: ReplicaPlanner::default(),
            quarantines: QuarantinePlanner::default(),
        }
    }

    /// Returns whether a takeover may depend on the report.
    pub fn handle_storage_report(
        &mut self,
        now: Time,
        node: NodeId,
        report: Arc<StorageReport>,
    ) -> bool {
        self.membership.handle_mark(now, node, report.mark);
        self.reports.record_storage_report(now, node, report)
    }

    /// The command to commit before a storage node's registration, so that its disk is compared
    /// with its last report (I9).
    pub fn take_unrecorded_marks(&mut self) -> Option<Command> {
        self.membership.take_unrecorded_marks()
    }

    /// `report` is `None` for a plain heartbeat. A compute node gets slots only while it calls.
    /// Returns whether a takeover or an evacuation may depend on the report.
    pub fn handle_compute_report(
        &mut self,
        now: Time,
        node: NodeId,
        incarnation: Incarnation,
        report: Option<Arc<ComputeReport>>,
    ) -> bool {
        self.reports.record_compute_report(now, (node, incarnation), report)
    }

    /// The process's connection to the leader has closed.
    pub fn handle_compute_disconnect(&mut self, node: NodeId, incarnation: Incarnation) {
        self.reports.remove_compute_report((node, incarnation));
    }

    /// Makes the next round balance with a low tolerance.
    pub fn request_rebalance(&mut self) {
        self.tolerance = Tolerance::Strict;
    }

    /// Makes the next round drain `nodes`, and give the shares of those that are compute nodes to the
    /// remaining ones.
    pub fn request_removal(&mut self, nodes: Vec<NodeId>) {
        self.balancing.request_removal(nodes);
    }

    pub fn plan_commands(&mut self, now: Time, topology: &Topology) -> Vec<Command> {
        if now.duration_since(self.last_plan_time) > PAUSE_THRESHOLD {
            self.membership.reset_failure_timers();
            self.takeovers.reset_failure_timers();
        }
        self.last_plan_time = now;
        self.reports.remove_expired(now, topology);
        let liveness = &Liveness::new(&self.reports, topology);
        let tolerance = std::mem::replace(&mut self.tolerance, Tolerance::Automatic);
        let config = &self.config;
        if config.is_weighted_by_load {
            self.load.update_weights(now, topology, liveness);
        }
        let (weights, commands) = (self.load.weights(), Vec::new());
        let failed_owners = &mut self.failed_owners;
        let slot_limits = &topology.read_slot_limits();
        let mut round = Round {
            now,
            config,
            topology,
            liveness,
            failed_owners,
            stalled_processes: &mut self.stalled_processes,
            weights,
            slot_limits,
            tolerance,
            commands,
        };

        self.membership.plan_commands(&mut round);
        self.takeovers.record_start_times(&round);
        if topology.slots.is_empty() {
            if let Ok(command) = bootstrap::plan_bootstrap(config, topology) {
                round.push_command(command);
            }
            return round.commands;
        }
        self.degradation.plan_commands(&mut round);
        self.takeovers.plan_commands(&mut round);
        self.handoffs.plan_commands(&mut round, &mut self.balancing, &self.degradation);
        self.offloads.plan_commands(&mut round);
        self.successors.plan_commands(&mut round);
        self.interim_successors.plan_commands(&mut round);
        self.read_replicas.plan_commands(&mut round);
        self.replicas.plan_commands(&mut round, &self.takeovers);
        self.quarantines.plan_commands(&mut round);
        round.commands
    }
}
