//! Mock nodes that send reports and complete each claim, preload and copy in one step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_cluster::planner::{PLAN_INTERVAL, Planner, PlannerConfig};
use tercet_cluster::*;
use tercet_log::{DiskMark, Incarnation, LEASE_DURATION, NodeId, Slot, SlotRange, Time};

pub const ZONES: [&str; 3] = ["a", "b", "c"];
pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum ProcessState {
    #[default]
    Running,
    Paused,
    Killed,
}

#[derive(Default)]
pub struct MockNode {
    pub zone: &'static str,
    pub address: String,
    pub state: ProcessState,
    pub incarnation: Incarnation,
    /// A compute node completes no connection, claim, release or preload; a storage node completes no copy.
    pub is_stalled: bool,
    pub is_partitioned_from_leader: bool,
    pub is_abstaining: bool,
    pub has_rejoined: bool,
    pub is_disk_stalled: bool,
    pub lagging_slot_count: u32,
    pub stale_slot_count: u32,
    pub proven_slot_count: u32,
    pub is_disk_full: bool,
    pub disk_used_bytes: u64,
    pub disk_surplus_bytes: Option<u64>,
    pub is_isolated: bool,
    pub served_readers: Vec<String>,
    /// The disk is too slow for a claim, but is not reported as stalled.
    pub withholds_promises: bool,
    pub mark: DiskMark,
    pub stalled_slots: Vec<SlotRange>,
    /// Storage zones that a compute node cannot reach.
    pub unreachable_zones: Vec<&'static str>,
    /// To storage in other zones.
    pub round_trip: Duration,
    /// Added to the round trips to all zones.
    pub link_delay: Duration,
    pub storage_round_trips: Vec<(NodeId, Duration)>,
    pub late_time_percent: u8,
    pub stalled_time_percent: u8,
    pub busiest_slot_time_percent: u8,
    pub commit_latency: Option<Duration>,
    pub is_saturated: bool,
    pub is_successor_ready: bool,
    pub sends_brief_reports: bool,
    pub is_out_of_memory: bool,
    pub loading_slot_count: u32,
    pub awaited_hot_key_count: u64,
    pub is_cold: bool,
    pub is_catching_up: bool,
    pub are_replica_reads_slow: bool,
    round_trip_window: RoundTripWindow,
    last_renewal_time: Time,
}

pub struct MockCluster {
    pub now: Time,
    pub nodes: BTreeMap<NodeId, MockNode>,
    pub slot_loads: BTreeMap<Slot, SlotLoad>,
    /// Only urgent preloads end.
    pub is_loading_stalled: bool,
    /// If set, learners report only these slots as ready.
    pub ready_learner_slots: Option<Vec<SlotRange>>,
    /// Pairs of a compute and a storage node that have no connection.
    pub failed_links: Vec<(NodeId, NodeId)>,
    /// Added to each round trip that enters or leaves a zone, so the other zones measure it too.
    pub zone_delays: BTreeMap<&'static str, Duration>,
    pub required_promise_count: usize,
    pub planner: Planner,
    /// Real time spent in the planner and the state machine.
    pub controller_time: Duration,
    pub delta_byte_count: usize,
    pub state: ClusterState,
    /// Updated by encoded deltas only.
    subscriber: Topology,
}

impl MockCluster {
    pub fn create() -> Self {
        let now = Time(1);
        let mut cluster = Self {
            now,
            nodes: BTreeMap::new(),
            slot_loads: BTreeMap::new(),
            is_loading_stalled: false,
            ready_learner_slots: None,
            failed_links: Vec::new(),
            zone_delays: BTreeMap::new(),
            required_promise_count: 2,
            planner: Planner::new(PlannerConfig::default(), now),
            controller_time: Duration::ZERO,
            delta_byte_count: 0,
            state: ClusterState::default(),
            subscriber: Topology::default(),
        };
        cluster.apply_decision(LeaderCommand::CreateCluster {
            cluster_id: ClusterId(1),
            hash_seed: 2,
        });
        cluster
    }

    pub fn start(compute_node_count: usize, storage_node_count: usize) -> Self {
        let mut cluster = Self::create();
        for index in 0..storage_node_count {
            cluster.add_storage_node(ZONES[index % 3]);
        }
        for index in 0..compute_node_count {
            cluster.add_compute_node(ZONES[index % 3]);
        }
        cluster.run_until_stable();
        cluster
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.state.topology().clone()
    }

    pub fn get_placement(&self, slot: Slot) -> Placement {
        *self.state.topology().slots.get(slot).unwrap()
    }

    pub fn get_owner(&self, slot: Slot) -> NodeId {
        self.get_placement(slot).assigned_owner.node
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.planner.get_status(self.state.topology(), String::new(), Vec::new())
    }

    pub fn get_node_mut(&mut self, node: NodeId) -> &mut MockNode {
        self.nodes.get_mut(&node).unwrap()
    }

    pub fn iter_zone_mut(&mut self, zone: &str) -> impl Iterator<Item = &mut MockNode> {
        self.nodes.values_mut().filter(move |node| node.zone == zone)
    }

    /// The slots of which `node` is the advertised owner or a replica.
    pub fn count_slots(&self, node: NodeId) -> usize {
        let ranges = self.state.topology().slots.project(|placement| {
            let is_owner = placement.advertised_owner.is_some_and(|owner| owner.node == node);
            (is_owner || placement.replicas.contains(&node)).then_some(())
        });
        ranges.iter().map(|(range, ())| range.slot_count()).sum()
    }

    pub fn count_zone_slots(&self, zone: &str) -> usize {
        let ranges = self.state.topology().get_advertised_ranges().into_iter();
        ranges
            .filter(|(_, node)| self.nodes[node].zone == zone)
            .map(|(range, _)| range.slot_count())
            .sum()
    }

    /// Gives every range some resident keys.
    pub fn add_data(&mut self) {
        for slot in SlotRange::ALL.iter().step_by(64) {
            self.slot_loads
                .insert(slot, SlotLoad { slot, operations_per_second: 0, memory_bytes: 1 });
        }
    }

    pub fn add_compute_node(&mut self, zone: &'static str) -> NodeId {
        self.register_compute(zone, format!("compute-{:05}:1", self.nodes.len()))
    }

    pub fn add_storage_node(&mut self, zone: &'static str) -> NodeId {
        self.register_empty_disk(zone, format!("storage-{:05}:1", self.nodes.len()))
    }

    pub fn restart_compute_node(&mut self, node: NodeId) {
        assert_eq!(
            self.register_compute(self.nodes[&node].zone, self.nodes[&node].address.clone()),
            node
        );
    }

    pub fn wipe_storage_node(&mut self, node: NodeId) -> NodeId {
        self.get_node_mut(node).state = ProcessState::Killed;
        self.register_empty_disk(self.nodes[&node].zone, self.nodes[&node].address.clone())
    }

    pub fn set_draining(&mut self, node: NodeId, is_draining: bool) -> CommandResult {
        self.execute_command(ClientCommand::SetDraining { node, incarnation: None, is_draining })
    }

    pub fn replace_leader(&mut self) {
        self.planner = Planner::new(PlannerConfig::default(), self.now);
    }

    fn register_compute(&mut self, zone: &'static str, address: String) -> NodeId {
        let incarnation = Incarnation(self.subscriber.version);
        let registration = ComputeRegistration {
            zone: zone.to_owned(),
            address: address.clone(),
            bus_address: String::new(),
            incarnation,
        };
        let command = ClientCommand::RegisterCompute { registration, previous_node: None };
        self.register_node(command, MockNode { zone, address, incarnation, ..Default::default() })
    }

    fn register_empty_disk(&mut self, zone: &'static str, address: String) -> NodeId {
        let registration =
            build_storage_registration(zone, &address, self.subscriber.version.into());
        self.register_node(
            ClientCommand::RegisterStorage(registration),
            MockNode { zone, address, ..Default::default() },
        )
    }

    fn register_node(&mut self, command: ClientCommand, mock: MockNode) -> NodeId {
        let Ok(CommandOutput::Registered { node, .. }) = self.execute_command(command) else {
            panic!("the registration of {} failed", mock.address);
        };
        self.nodes.insert(node, mock);
        node
    }

    pub fn execute_command(&mut self, command: ClientCommand) -> CommandResult {
        self.apply_commands(vec![Command::Client(command)]).remove(0)
    }

    pub fn apply_decision(&mut self, command: LeaderCommand) {
        self.apply_commands(vec![Command::Leader(command)]);
    }

    pub fn apply_commands(&mut self, commands: Vec<Command>) -> Vec<CommandResult> {
        if commands.is_empty() {
            return Vec::new();
        }
        let previous = self.get_topology();
        let start_time = Instant::now();
        let results = self.state.apply_commands(commands);
        let delta = self.state.topology().compute_delta(&previous);
        self.controller_time += start_time.elapsed();

        check_transition(&previous, self.state.topology());
        let payload = message::Payload::encode(&delta);
        self.delta_byte_count += postcard::to_stdvec(&payload).unwrap().len();
        self.subscriber =
            std::mem::take(&mut self.subscriber).apply_delta(&payload.decode().unwrap()).unwrap();
        assert_eq!(self.subscriber, **self.state.topology());
        results
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until(|cluster| cluster.now >= end_time);
    }

    #[track_caller]
    pub fn run_until_stable(&mut self) -> Duration {
        self.run_until(|cluster| cluster.get_status().is_stable)
    }

    /// Runs at least one step, and returns the elapsed virtual time.
    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) -> Duration {
        for step_count in 1..=10_000 {
            self.now = self.now + PLAN_INTERVAL;
            self.complete_transitions();
            self.send_compute_reports();
            self.send_storage_reports();
            let start_time = Instant::now();
            let commands = self.planner.plan_commands(self.now, self.state.topology());
            self.controller_time += start_time.elapsed();
            self.apply_commands(commands);
            if condition(self) {
                return PLAN_INTERVAL * step_count;
            }
        }
        panic!("the condition did not become true: {:#?}", self.get_status());
    }

    fn complete_transitions(&mut self) {
        let is_working = |node: NodeId| {
            let node = &self.nodes[&node];
            node.state == ProcessState::Running
                && !node.is_stalled
                && !node.is_partitioned_from_leader
        };
        let mut commands = Vec::new();
        for &(range, placement) in self.state.topology().slots.ranges() {
            let (actor, command) = match placement.handoff {
                Some(handoff @ Handoff { target, phase: HandoffPhase::Preloading, .. }) => {
                    if self.is_loading_stalled && !handoff.get_preload().is_urgent() {
                        continue;
                    }
                    let (incarnation, ranges) = (self.nodes[&target].incarnation, vec![range]);
                    (target, ClientCommand::HandoffReady { target, incarnation, ranges })
                }
                Some(Handoff { phase: HandoffPhase::Releasing, .. }) => {
                    let Owner { node, epoch, .. } = placement.advertised_owner.unwrap();
                    (node, ClientCommand::Released(vec![(range, epoch)]))
                }
                _ if placement.is_claimed() => continue,
                _ => {
                    let Owner { node, epoch, .. } = placement.assigned_owner;
                    let voters = placement.iter_voters().filter(|&voter| {
                        self.nodes[&voter].state == ProcessState::Running
                            && !self.nodes[&voter].withholds_promises
                            && !self.failed_links.contains(&(node, voter))
                    });
                    if voters.count() < self.required_promise_count {
                        continue;
                    }
                    (node, ClientCommand::Serving(vec![(range, epoch)]))
                }
            };
            commands.extend(is_working(actor).then_some(Command::Client(command)));
        }
        self.apply_commands(commands);
    }

    fn send_compute_reports(&mut self) {
        let topology = self.get_topology();
        let mut loads: BTreeMap<NodeId, Vec<SlotLoad>> = BTreeMap::new();
        for (&slot, &load) in &self.slot_loads {
            loads.entry(self.get_owner(slot)).or_default().push(load);
        }
        for &id in topology.compute_nodes.keys() {
            let node = self.nodes.get_mut(&id).unwrap();
            match node.state {
                ProcessState::Running => node.last_renewal_time = self.now,
                ProcessState::Killed => {
                    self.planner.handle_compute_disconnect(id, node.incarnation)
                }
                ProcessState::Paused => {}
            }
            if node.state == ProcessState::Running && !node.is_partitioned_from_leader {
                let get_delay = |zone| self.zone_delays.get(zone).copied().unwrap_or_default();
                let sample = ZONES.map(|zone| {
                    (
                        zone.to_owned(),
                        node.link_delay
                            + (node.round_trip + get_delay(zone) + get_delay(node.zone))
                                * u32::from(zone != node.zone),
                    )
                });
                for _ in 0..PLAN_INTERVAL.as_nanos() / ROUND_TRIP_SAMPLE_INTERVAL.as_nanos() {
                    node.round_trip_window.add_sample(sample.to_vec());
                }
                let slots = loads.remove(&id).unwrap_or_default();
                let mut report = ComputeReport {
                    used_memory_bytes: slots.iter().map(|load| load.memory_bytes).sum(),
                    thread_count: 1,
                    max_memory_bytes: 1 << 30,
                    slots,
                    zone_round_trips: sample.into(),
                    min_zone_round_trips: node.round_trip_window.get_recent_minima(),
                    min_quorum_round_trip: node.round_trip_window.get_minimum(),
                    cross_zone_delay: node.round_trip_window.get_cross_zone_delay(),
                    is_saturated: node.is_saturated,
                    storage_round_trips: node.storage_round_trips.clone(),
                    late_time_percent: node.late_time_percent,
                    stalled_time_percent: node.stalled_time_percent,
                    busiest_slot_time_percent: node.busiest_slot_time_percent,
                    is_successor_ready: node.is_successor_ready,
                    is_out_of_memory: node.is_out_of_memory,
                    partly_resident_slot_count: node.loading_slot_count,
                    awaited_hot_key_count: node.awaited_hot_key_count,
                    is_cold: node.is_cold,
                    commit_latency: node.commit_latency,
                    is_catching_up: node.is_catching_up,
                    read_replicas: (topology.list_followed_primaries(id).into_iter())
                        .filter(|_| node.awaited_hot_key_count == 0)
                        .map(|primary| ReadReplica { primary, port: primary.0 as u16 })
                        .collect(),
                    are_replica_reads_slow: node.are_replica_reads_slow,
                    stalled_slots: node.stalled_slots.clone(),
                    ..Default::default()
                };
                if node.sends_brief_reports {
                    report.remove_details();
                }
                self.planner.handle_compute_report(
                    self.now,
                    id,
                    node.incarnation,
                    Some(Arc::new(report)),
                );
            }
        }
    }

    fn send_storage_reports(&mut self) {
        let topology = self.get_topology();
        let mut reports: BTreeMap<_, _> =
            topology.storage_nodes.keys().map(|&id| (id, StorageReport::default())).collect();
        let mut grantors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for (range, node) in topology.list_interim_successors() {
            let placements = topology.slots.iter_range(range);
            grantors
                .entry(node)
                .or_default()
                .extend(placements.flat_map(|(_, next)| next.replicas));
        }
        for (range, placement) in topology.slots.ranges() {
            let successors = &topology.compute_nodes[&placement.preferred_node].successors;
            let owner = Some(placement.assigned_owner.node)
                .filter(|node| placement.is_claimed() || !self.nodes[node].is_stalled);
            for &node in owner.iter().chain([&placement.preferred_node]).chain(successors) {
                grantors.entry(node).or_default().extend(placement.replicas);
            }
            grantors
                .entry(placement.assigned_owner.node)
                .and_modify(|nodes| nodes.extend(placement.get_learner()));
            if let Some(learner) =
                placement.get_learner().filter(|node| !self.nodes[node].is_stalled)
            {
                let ready_slots = &mut reports.get_mut(&learner).unwrap().learner_ready;
                match &self.ready_learner_slots {
                    None => ready_slots.push(*range),
                    Some(slots) if ready_slots.is_empty() => ready_slots.clone_from(slots),
                    Some(_) => {}
                }
            }
        }
        for &id in topology.compute_nodes.keys() {
            let node = &self.nodes[&id];
            let default_replicas =
                topology.slots.get(id.0 as Slot).map(|placement| placement.replicas.into());
            for grantor in grantors.remove(&id).or(default_replicas).unwrap_or_default() {
                let report = reports.get_mut(&grantor).unwrap();
                if node.state == ProcessState::Killed {
                    report.closed.push((id, node.incarnation));
                } else if !self.nodes[&grantor].is_abstaining
                    && !self.failed_links.contains(&(id, grantor))
                {
                    let is_healthy = self.now < node.last_renewal_time + LEASE_DURATION
                        && !node.unreachable_zones.contains(&self.nodes[&grantor].zone);
                    let list = if is_healthy { &mut report.healthy } else { &mut report.expired };
                    list.push((id, node.incarnation));
                }
            }
        }
        for (id, report) in reports {
            let MockNode {
                state,
                is_partitioned_from_leader,
                is_abstaining,
                has_rejoined,
                is_disk_stalled,
                ..
            } = self.nodes[&id];
            if state == ProcessState::Running && !is_partitioned_from_leader {
                self.planner.handle_storage_report(
                    self.now,
                    id,
                    Arc::new(StorageReport {
                        is_abstaining,
                        has_rejoined,
                        is_disk_stalled,
                        lagging_slot_count: self.nodes[&id].lagging_slot_count,
                        stale_slot_count: self.nodes[&id].stale_slot_count,
                        proven_slot_count: self.nodes[&id].proven_slot_count,
                        is_disk_full: self.nodes[&id].is_disk_full,
                        disk_used_bytes: self.nodes[&id].disk_used_bytes,
                        disk_surplus_bytes: self.nodes[&id].disk_surplus_bytes,
                        is_isolated: self.nodes[&id].is_isolated,
                        served_readers: self.nodes[&id].served_readers.clone(),
                        mark: self.nodes[&id].mark,
                        ..report
                    }),
                );
            }
        }
    }

    #[track_caller]
    pub fn assert_no_slot_moves(&mut self, duration: Duration) {
        let expected = self.get_topology().slots.clone();
        self.run_for(duration);
        assert_eq!(self.get_topology().slots, expected);
    }
}

pub fn build_storage_registration(
    zone: &str,
    address: &str,
    disk_uuid: u128,
) -> StorageRegistration {
    StorageRegistration {
        zone: zone.to_owned(),
        address: address.to_owned(),
        disk_uuid,
        cluster_id: None,
        mark: DiskMark::default(),
        incarnation: Incarnation(1),
    }
}

/// The guarantees on which compute and storage nodes rely.
fn check_transition(previous: &Topology, current: &Topology) {
    for (range, placement) in current.slots.iter_range(SlotRange::ALL) {
        let zones = placement.replicas.map(|node| current.storage_nodes[&node].zone.as_str());
        assert_eq!(zones, ZONES);
        for node in placement.iter_nodes().chain([placement.preferred_node]) {
            assert!(
                current.compute_nodes.contains_key(&node)
                    || current.storage_nodes.contains_key(&node)
            );
        }
        for (_, old) in previous.slots.iter_range(range) {
            let is_same_epoch = placement.assigned_owner == old.assigned_owner;
            assert!(is_same_epoch || placement.assigned_owner.epoch > old.assigned_owner.epoch);
            if placement.replicas != old.replicas {
                assert!(old.replica_change.is_some_and(|change| change.is_switching));
                assert_eq!(placement.advertised_owner, Some(old.assigned_owner));
            } else if is_same_epoch {
                assert!(placement.iter_voters().eq(old.iter_voters()));
            }
        }
    }
}
