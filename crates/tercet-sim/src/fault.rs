//! The faults, and their random schedule. Each fault ends by itself.

use std::time::Duration;

use rand::RngExt;
use tercet_cluster::{ClientCommand, ClusterState, Command, LeaderCommand, Topology};

use tercet_log::{NodeId, Slot, SlotRange};
use tercet_simdisk::DiskImage;

use crate::config::Machines;
use crate::context::{CONTROLLER_HOST, Event, HostId, ZONE_NAMES};
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// `kill -9`: sockets close, and unsynced writes stay in the page cache.
    Kill,
    /// Sockets go silent, and unsynced writes are dropped or torn.
    PowerLoss,
    Pause,
    /// A pause that also stops the clocks, as a hypervisor's can.
    Freeze,
    /// Blocks all of the host's traffic.
    Isolation,
    /// Separates the host's zone from the others and from the controller. An owner inside it then
    /// writes a tail that only one replica holds.
    ZonePartition,
    /// Blocks what the host sends to `receiver`.
    OneWayPartition {
        receiver: HostId,
    },
    /// Separates a storage host from the others, which stands for a long copy of its gaps.
    PeerPartition,
    /// A short [`Self::Kill`] at the start of a [`Self::PeerPartition`], which leaves lasting gaps.
    Lag,
    AddedLatency,
    /// Some connections fail at this end, and their last messages arrive much later.
    ConnectionReset,
    /// All connections fail at once.
    Disconnection,
    WallClockJump,
    /// A compute process ends its epochs, as after a pause that stopped its clocks, and claims
    /// reserved ones.
    Withdrawal,
    DiskStall,
    /// The process dies within one of its next disk operations.
    KillDuringDiskOperation,
    FullDisk,
    IoErrors,
    /// Takes the copy for a later [`Self::Rollback`].
    DiskCopy,
    Rollback,
    EmptyDisk,
    /// Truncates one file or changes a byte. The process keeps running if that is a run file.
    Corruption,
    /// The controller reassigns a slot although its owner is healthy.
    FalseSuspicion,
    /// Starts or cancels the drain of the host's node, which causes handoffs or replica changes.
    Drain,
}

impl Fault {
    fn needs_disk(self) -> bool {
        self.is_damaging()
            || matches!(
                self,
                Self::DiskStall
                    | Self::KillDuringDiskOperation
                    | Self::FullDisk
                    | Self::IoErrors
                    | Self::PeerPartition
                    | Self::Lag
            )
    }

    fn is_damaging(self) -> bool {
        matches!(self, Self::DiskCopy | Self::Rollback | Self::EmptyDisk | Self::Corruption)
    }
}

const FAULT_WEIGHTS: [(Fault, usize); 23] = [
    (Fault::Kill, 6),
    (Fault::PowerLoss, 4),
    (Fault::Pause, 4),
    (Fault::Freeze, 4),
    (Fault::Isolation, 2),
    (Fault::ZonePartition, 5),
    (Fault::OneWayPartition { receiver: 0 }, 10),
    (Fault::PeerPartition, 2),
    (Fault::Lag, 6),
    (Fault::AddedLatency, 2),
    (Fault::ConnectionReset, 4),
    (Fault::Disconnection, 1),
    (Fault::WallClockJump, 1),
    (Fault::DiskStall, 4),
    (Fault::KillDuringDiskOperation, 4),
    (Fault::FullDisk, 1),
    (Fault::IoErrors, 1),
    (Fault::DiskCopy, 4),
    (Fault::Rollback, 4),
    (Fault::EmptyDisk, 1),
    (Fault::Corruption, 2),
    (Fault::FalseSuspicion, 6),
    (Fault::Drain, 2),
];

fn build_assignment(topology: &Topology, slot: Slot, node: NodeId) -> Option<Command> {
    let mut ranges = topology.slots.iter_range(SlotRange::ALL);
    let (range, placement) = ranges.find(|(range, _)| range.contains(slot))?;
    let epoch = placement.assigned_owner.epoch;
    Some(Command::Leader(LeaderCommand::Assign { range, epoch, node }))
}

impl Simulation {
    /// Injects a random subset of the faults for `duration`. Only one zone loses durable data.
    pub(crate) fn run_fault_schedule(&mut self, duration: Duration) {
        let context = &mut self.context;
        let mut faults = vec![Fault::Kill];
        for (fault, weight) in FAULT_WEIGHTS {
            faults.extend(std::iter::repeat_n(fault, weight * context.choose(&[0, 1, 1, 3])));
        }
        let max_interval = Duration::from_millis(context.choose(&[300, 800, 2000]));
        let damaged_zone = context.random.random_range(0..ZONE_NAMES.len());
        let end_time = context.now + duration;
        while self.context.now < end_time {
            let mut fault = self.context.choose(&faults);
            if let Fault::OneWayPartition { receiver } = &mut fault {
                *receiver = self.context.random.random_range(0..self.context.hosts.len());
            }
            let max_duration = Duration::from_millis(match fault {
                Fault::Lag => 8000,
                _ => self.context.choose(&[30, 300, 300, 1500, 5000]),
            });
            let freeze_duration = self.context.draw_duration(max_duration);
            for host in self.choose_targets(fault, damaged_zone) {
                let duration = match fault {
                    Fault::Freeze => self.adjust_freeze_duration(host, freeze_duration),
                    _ => self.context.draw_duration(max_duration),
                };
                self.inject_fault(host, fault, duration);
            }
            // Most bugs need one fault during the recovery from another.
            let is_burst = self.context.random.random_ratio(1, 3);
            let interval = self.context.draw_duration(if is_burst {
                max_interval / 100
            } else {
                max_interval
            });
            self.run_for(interval);
        }
        self.run_for(self.fault_deadline.duration_since(self.context.now));
        self.cancel_impossible_drains();
    }

    /// Zone reads assume that an owner's machine and its replica's do not stop for equally long.
    fn adjust_freeze_duration(&self, host: HostId, duration: Duration) -> Duration {
        if self.config.machines != Machines::OnePerNode {
            return duration;
        }
        let remainder_ms = if self.storage_hosts.contains_key(&host) { 20 } else { 0 };
        Duration::from_millis((duration.as_millis() as u64).next_multiple_of(100) + remainder_ms)
    }

    /// A zone in which every running storage node drains cannot replace a lost disk.
    fn cancel_impossible_drains(&mut self) {
        let nodes = &self.controller.topology().storage_nodes;
        let is_running = |id| {
            self.storage_hosts
                .values()
                .any(|host| host.get_node().is_some_and(|node| node.id() == id))
        };
        let has_target = |zone| {
            nodes
                .iter()
                .any(|(&id, node)| &node.zone == zone && !node.is_draining && is_running(id))
        };
        let commands = (nodes.iter())
            .filter(|(_, node)| node.is_draining && !has_target(&node.zone))
            .map(|(&node, _)| ClientCommand::SetDraining {
                node,
                incarnation: None,
                is_draining: false,
            })
            .map(Command::Client)
            .collect();
        self.controller.apply_commands(&mut self.context, commands);
    }

    fn choose_targets(&mut self, fault: Fault, damaged_zone: usize) -> Vec<HostId> {
        let context = &mut self.context;
        let mut hosts: Vec<HostId> = (0..context.hosts.len())
            .filter(|host| !fault.needs_disk() || self.storage_hosts.contains_key(host))
            .filter(|&host| !fault.is_damaging() || context.hosts[host].zone == damaged_zone)
            .collect();
        if !hosts.is_empty() {
            let chosen = context.choose(&hosts);
            match context.random.random_range(0..20) {
                0 => {}
                3..10 if fault != Fault::Freeze => hosts = vec![chosen],
                1..10 => {
                    hosts.retain(|&host| context.hosts[host].zone == context.hosts[chosen].zone)
                }
                _ => hosts = vec![chosen],
            }
        }
        hosts
    }

    /// For a fault that ends a process, `duration` is the time until its restart.
    pub fn inject_fault(&mut self, host: HostId, fault: Fault, duration: Duration) {
        let context = &mut self.context;
        tracing::info!(time = ?context.now, host, ?fault, ?duration);
        let deadline = context.now + duration;
        self.fault_deadline = self.fault_deadline.max(deadline);
        context.statistics.faults += 1;
        match fault {
            Fault::Kill => self.stop_process(host, duration),
            Fault::PowerLoss => {
                for socket in context.network.list_open_sockets(host) {
                    context.discard_sent_packets(socket);
                }
                self.isolate_host(host, duration);
                self.stop_process(host, duration);
                self.storage_hosts.entry(host).and_modify(|storage| storage.lose_power());
            }
            Fault::Pause => {
                let state = &mut context.hosts[host];
                state.pause_deadline = deadline.max(state.freeze_deadline);
            }
            Fault::Freeze => context.freeze_host(host, duration),
            Fault::Isolation => self.isolate_host(host, duration),
            Fault::OneWayPartition { receiver } => {
                context.network.block_link(host, receiver, deadline)
            }
            Fault::ZonePartition => {
                let is_inside = |&other: &HostId| {
                    other != CONTROLLER_HOST
                        && context.hosts[other].zone == context.hosts[host].zone
                };
                let (inside, outside): (Vec<_>, Vec<_>) =
                    (0..context.hosts.len()).partition(is_inside);
                self.separate_hosts(&inside, &outside, duration);
            }
            Fault::PeerPartition => {
                let mut peers = Vec::from_iter(self.storage_hosts.keys().copied());
                peers.retain(|&peer| peer != host);
                self.separate_hosts(&[host], &peers, duration);
            }
            Fault::Lag => {
                self.stop_process(host, duration / 8);
                self.inject_fault(host, Fault::PeerPartition, duration);
            }
            Fault::AddedLatency => {
                context.hosts[host].added_latency =
                    Duration::from_millis(context.choose(&[20, 150]));
                context.hosts[host].latency_deadline = deadline;
            }
            Fault::ConnectionReset => {
                for socket in context.network.list_open_sockets(host) {
                    if context.random.random() {
                        context.delay_sending(socket, deadline);
                        let delay = context.draw_duration(duration / 4);
                        context.schedule_event(context.now + delay, Event::Abort(socket));
                    }
                }
            }
            Fault::Disconnection => {
                for socket in context.network.list_open_sockets(host) {
                    context.schedule_event(context.now, Event::Abort(socket));
                }
            }
            Fault::WallClockJump => {
                context.hosts[host].wall_clock_offset_ms = context.random.random_range(0..60_000)
            }
            Fault::Withdrawal => {
                if let Some(process) = self.compute_processes.get_mut(&host) {
                    process.withdraw_epochs(context, &self.config);
                }
            }
            Fault::FalseSuspicion | Fault::Drain => self.execute_admin_command(host, fault),
            _ => self.inject_disk_fault(host, fault, duration),
        }
    }

    /// Lengthens the round trips between the zone of `host` and the other zones by `round_trip`.
    pub fn set_zone_delay(&mut self, host: HostId, round_trip: Duration) {
        self.context.network.zone_delays[self.context.hosts[host].zone] = round_trip / 2;
    }

    /// A [`Fault::FalseSuspicion`] that gives `slot` to the compute node on `host`.
    pub fn assign_slot(&mut self, slot: Slot, host: HostId) {
        let topology = self.topology();
        let mut nodes = topology.compute_nodes.iter();
        let (&node, _) = nodes.find(|(_, node)| node.address == host.to_string()).expect("a node");
        let command = build_assignment(topology, slot, node);
        self.controller.apply_commands(&mut self.context, Vec::from_iter(command));
    }

    pub fn save_controller_state(&self) -> ClusterState {
        self.controller.state.clone()
    }

    /// Rolls all controllers back to `state`. Before any node reaches them, each slot gets new epochs,
    /// until those have passed the lost ones.
    pub fn restore_controller_state(&mut self, state: ClusterState) {
        let list_epochs = |topology: &Topology| {
            let ranges = topology.slots.ranges().iter();
            Vec::from_iter(
                ranges.map(|(range, placement)| (*range, placement.assigned_owner.epoch)),
            )
        };
        let lost_epoch = list_epochs(self.topology()).into_iter().map(|(_, epoch)| epoch).max();
        self.inject_fault(CONTROLLER_HOST, Fault::Kill, Duration::ZERO);
        self.controller.state = state;
        while let epochs = list_epochs(self.topology())
            && epochs.iter().any(|&(_, epoch)| Some(epoch) <= lost_epoch)
        {
            let command = Command::Client(ClientCommand::RequestEpoch(epochs));
            self.controller.apply_commands(&mut self.context, vec![command]);
        }
        // Their replicas can be stale, as after a rollback of their own.
        self.storage_hosts.values_mut().for_each(|storage| storage.is_damaged = true);
    }

    /// Runs `tercet trust-disks` for each of the host's later processes.
    pub fn trust_disk(&mut self, host: HostId) {
        self.storage_hosts.entry(host).and_modify(|storage| storage.trusts_disk = true);
    }

    fn isolate_host(&mut self, host: HostId, duration: Duration) {
        self.separate_hosts(&[host], &Vec::from_iter(0..self.context.hosts.len()), duration);
    }

    fn separate_hosts(&mut self, hosts: &[HostId], others: &[HostId], duration: Duration) {
        let deadline = self.context.now + duration;
        for &host in hosts {
            for &other in others {
                self.context.network.block_link(host, other, deadline);
                self.context.network.block_link(other, host, deadline);
            }
        }
    }

    fn stop_process(&mut self, host: HostId, downtime: Duration) {
        if let Some(storage) = self.storage_hosts.get_mut(&host) {
            return storage.stop_process(&mut self.context, downtime);
        }
        if host == CONTROLLER_HOST {
            self.controller.crash();
        }
        self.compute_processes.remove(&host);
        self.context.end_process(host, downtime);
    }

    fn execute_admin_command(&mut self, host: HostId, fault: Fault) {
        let topology = self.controller.topology();
        let command = if fault == Fault::FalseSuspicion {
            let slot = self.context.choose(&self.slots);
            let nodes = Vec::from_iter(topology.compute_nodes.keys().copied());
            let is_placed = topology.slots.get(slot).is_some();
            let node = is_placed.then(|| self.context.choose(&nodes));
            node.and_then(|node| build_assignment(topology, slot, node))
        } else {
            let compute = topology
                .compute_nodes
                .iter()
                .map(|(&id, node)| (id, &node.address, node.is_draining));
            let storage = topology
                .storage_nodes
                .iter()
                .map(|(&id, node)| (id, &node.address, node.is_draining));
            compute.chain(storage).rfind(|(_, address, _)| **address == host.to_string()).map(
                |(node, _, was_draining)| {
                    Command::Client(ClientCommand::SetDraining {
                        node,
                        incarnation: None,
                        is_draining: !was_draining,
                    })
                },
            )
        };
        self.controller.apply_commands(&mut self.context, Vec::from_iter(command));
    }

    fn inject_disk_fault(&mut self, host: HostId, fault: Fault, duration: Duration) {
        let context = &mut self.context;
        let storage = self.storage_hosts.get_mut(&host).expect("only storage hosts have disks");
        match fault {
            Fault::DiskStall => return storage.stall_deadline = context.now + duration,
            Fault::KillDuringDiskOperation => {
                return storage.disk.schedule_kill(context.random.random_range(0..30));
            }
            Fault::FullDisk => {
                let max_bytes = self.config.node_options.engine.reserved_bytes;
                storage.disk_fault_deadline = Some(context.now + duration);
                return storage.disk.set_capacity(
                    storage.disk.get_used_bytes() + context.random.random_range(0..max_bytes),
                );
            }
            Fault::DiskCopy => return storage.disk_copy = Some(storage.disk.save_image()),
            Fault::IoErrors => {
                storage.has_had_io_errors = true;
                storage.disk_fault_deadline = Some(context.now + duration);
                return storage.disk.set_error_probability(0.02);
            }
            Fault::Rollback => {
                let Some(copy) = storage.disk_copy.clone() else { return };
                storage.stop_process(context, duration);
                storage.disk.restore_image(copy);
            }
            Fault::EmptyDisk => {
                storage.stop_process(context, duration);
                storage.disk.restore_image(DiskImage::default());
            }
            _ => {
                let mut files = storage.disk.list_files();
                files.retain(|(_, length)| *length > 0);
                let Some((name, length)) =
                    files.get(context.random.random_range(0..files.len().max(1)))
                else {
                    return;
                };
                if !name.starts_with("run-") {
                    storage.stop_process(context, duration);
                }
                // Most of a small file is padding.
                let max_offset = context.choose(&[100, 1000, *length]).min(*length);
                let offset = context.random.random_range(0..max_offset);
                if context.random.random_ratio(1, 4) {
                    storage.disk.truncate_file(name, offset);
                } else {
                    storage.disk.corrupt_byte(name, offset);
                }
            }
        }
        storage.is_damaged = true;
    }
}
