//! The controller's state machine and planner, and a node's session with them.
//!
//! Raft is not simulated: the state is always durable, and a crash stands for an election, after
//! which a new planner starts with no reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use tercet_cluster::planner::{PLAN_INTERVAL, Planner, PlannerConfig};
use tercet_cluster::{
    ClientCommand, ClusterId, ClusterState, ClusterStatus, Command, CommandResult, LeaderCommand,
    Topology,
};
use tercet_log::{Incarnation, NodeId};
use tercet_wire::ClusterVersion;

use crate::context::{CONTROLLER_HOST, Context, HostId, Timer};
use crate::network::{Packet, Socket};
use crate::workload::HASH_SEED;

pub struct ControllerHost {
    config: PlannerConfig,
    pub state: ClusterState,
    planner: Option<Planner>,
    sessions: BTreeMap<Socket, Option<(NodeId, Incarnation)>>,
}

impl ControllerHost {
    pub fn new(config: PlannerConfig) -> Self {
        let mut state = ClusterState::default();
        let command =
            LeaderCommand::CreateCluster { cluster_id: ClusterId(1), hash_seed: HASH_SEED };
        let upgrade = ClientCommand::RaiseClusterVersion(ClusterVersion::MAX);
        state.apply_commands(vec![Command::Leader(command), Command::Client(upgrade)]);
        Self { config, state, planner: None, sessions: BTreeMap::new() }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        self.state.topology()
    }

    pub fn get_status(&self) -> Option<ClusterStatus> {
        Some(self.planner.as_ref()?.get_status(self.topology(), String::new(), Vec::new()))
    }

    pub fn crash(&mut self) {
        self.planner = None;
        self.sessions.clear();
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        let now = context.read_clock(CONTROLLER_HOST);
        self.planner.get_or_insert_with(|| Planner::new(self.config.clone(), now));
        context.hosts[CONTROLLER_HOST].is_listening = true;
        context.set_timer(CONTROLLER_HOST, Timer::Tick, PLAN_INTERVAL);
        self.run_planner(context);
    }

    pub fn handle_packet(&mut self, context: &mut Context, socket: Socket, packet: Packet) {
        let now = context.read_clock(CONTROLLER_HOST);
        let planner = self.planner.as_mut().expect("only a running process has sockets");
        match packet {
            Packet::Subscribe => {
                self.sessions.insert(socket, None);
                context.send(socket, Packet::Topology(self.topology().clone()));
            }
            Packet::Command(id, command) => {
                let result =
                    self.apply_commands(context, vec![Command::Client(*command)]).remove(0);
                context.send(socket, Packet::CommandResult(id, result));
            }
            Packet::StorageReport(node, report) => {
                if planner.handle_storage_report(now, node, report) {
                    self.run_planner(context);
                }
            }
            Packet::ComputeReport(node, incarnation, report) => {
                self.sessions.insert(socket, Some((node, incarnation)));
                if planner.handle_compute_report(now, node, incarnation, Some(report)) {
                    self.run_planner(context);
                }
            }
            Packet::Closed => {
                if let Some(Some((node, incarnation))) = self.sessions.remove(&socket) {
                    planner.handle_compute_disconnect(node, incarnation);
                }
            }
            packet => unreachable!("the controller received {packet:?}"),
        }
    }

    fn run_planner(&mut self, context: &mut Context) {
        let planner = self.planner.as_mut().expect("the controller is running");
        let topology = self.state.topology();
        let commands = planner.plan_commands(context.read_clock(CONTROLLER_HOST), topology);
        let is_evacuation = |command: &&Command| {
            matches!(command, Command::Leader(LeaderCommand::SetDegraded { is_degraded: true, .. }))
        };
        context.statistics.evacuations += commands.iter().filter(is_evacuation).count() as u64;
        if !commands.is_empty() {
            self.apply_commands(context, commands);
        }
    }

    pub fn apply_commands(
        &mut self,
        context: &mut Context,
        commands: Vec<Command>,
    ) -> Vec<CommandResult> {
        tracing::info!(time = ?context.now, ?commands);
        let previous = self.topology().clone();
        let results = self.state.apply_commands(commands);
        if self.topology().version != previous.version {
            let delta = Arc::new(self.topology().compute_delta(&previous));
            for &socket in self.sessions.keys() {
                context.send(socket, Packet::TopologyDelta(delta.clone()));
            }
        }
        results
    }
}

/// Like the controller client, it repeats unanswered commands on each new connection, so a command
/// can be applied twice, the second time much later.
#[derive(Default)]
pub struct Session {
    pub socket: Option<Socket>,
    pub topology: Arc<Topology>,
    pending_commands: BTreeMap<u64, ClientCommand>,
    last_command_id: u64,
}

impl Session {
    pub fn reconnect(&mut self, context: &mut Context, host: HostId) {
        if self.socket.is_none() {
            self.socket = context.connect(host, CONTROLLER_HOST);
            self.send(context, Packet::Subscribe);
            for (&id, command) in &self.pending_commands {
                self.send(context, Packet::Command(id, Box::new(command.clone())));
            }
        }
    }

    pub fn send(&self, context: &mut Context, packet: Packet) {
        if let Some(socket) = self.socket {
            context.send(socket, packet);
        }
    }

    pub fn has_pending_command(&self) -> bool {
        !self.pending_commands.is_empty()
    }

    pub fn submit_command(&mut self, context: &mut Context, command: ClientCommand) {
        self.last_command_id += 1;
        self.send(context, Packet::Command(self.last_command_id, Box::new(command.clone())));
        self.pending_commands.insert(self.last_command_id, command);
    }

    pub fn handle_packet(&mut self, packet: Packet) -> Option<CommandResult> {
        match packet {
            Packet::Topology(topology) => self.topology = topology,
            Packet::TopologyDelta(delta) => {
                let topology = Topology::clone(&self.topology).apply_delta(&delta);
                self.topology = Arc::new(topology.expect("a session gets every delta"));
            }
            Packet::CommandResult(id, result) => {
                return self.pending_commands.remove(&id).map(|_| result);
            }
            Packet::Closed => self.socket = None,
            packet => unreachable!("the controller sent {packet:?}"),
        }
        None
    }

    /// Connects to the address that the topology has for `node`.
    pub fn connect_to_storage(
        &self,
        context: &mut Context,
        host: HostId,
        node: NodeId,
    ) -> Option<Socket> {
        let address = &self.topology.storage_nodes.get(&node)?.address;
        context.connect(host, crate::context::parse_address(address))
    }
}
