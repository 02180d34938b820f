//! The simulated cluster and its event loop.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tercet_cluster::Topology;
use tercet_cluster::planner::PlannerConfig;
use tercet_log::durable::LogState;
use tercet_log::writer::SlotStatus;
use tercet_log::{Lsn, Slot, SlotRange, Time};

use tercet_simdisk::SimulatedDisk;

use crate::checker::Checker;
use crate::compute::ComputeProcess;
use crate::config::Config;
use crate::context::{
    CONTROLLER_HOST, Context, Event, Host, HostId, Timer, ZONE_NAMES, parse_address,
};
use crate::controller::ControllerHost;
use crate::network::{Network, Packet, Socket};
use crate::report::Statistics;
use crate::storage::StorageHost;

/// Host 0 is the controller, the storage hosts follow, and then the compute hosts.
pub struct Simulation {
    pub(crate) config: Config,
    pub(crate) slots: Vec<Slot>,
    pub(crate) context: Context,
    pub(crate) controller: ControllerHost,
    pub(crate) storage_hosts: BTreeMap<HostId, StorageHost>,
    pub(crate) compute_processes: BTreeMap<HostId, Box<ComputeProcess>>,
    /// When the last injected fault ends.
    pub(crate) fault_deadline: Time,
}

impl Simulation {
    pub fn new(config: Config, mut random: ChaCha8Rng) -> Self {
        let host_count = 1 + config.storage_node_count + config.compute_node_count;
        let create_host = |host: HostId| Host {
            zone: host.saturating_sub(1) % ZONE_NAMES.len(),
            generation: 0,
            is_listening: false,
            pause_deadline: Time(0),
            added_latency: Duration::ZERO,
            latency_deadline: Time(0),
            // Two clocks differ by up to 4.8%; leases tolerate 5%.
            clock_rate: match random.random_range(0..3) {
                0 if config.has_clock_drift => 1000,
                2 if config.has_clock_drift => 1048,
                _ => 1024,
            },
            monotonic_offset: Duration::from_secs(host as u64 + 1),
            wall_clock_offset_ms: 30_000,
            frozen_duration: Duration::ZERO,
            freeze_deadline: Time(0),
            frozen_clock: Time(0),
            next_deadline: None,
        };
        let mut context = Context {
            now: Time(0),
            hosts: (0..host_count).map(create_host).collect(),
            random,
            network: Network::new(host_count, config.max_network_latency, config.loss_probability),
            checker: Checker::default(),
            statistics: Statistics::default(),
            events: BinaryHeap::new(),
        };
        for host in 0..host_count {
            context.set_timer(host, Timer::Start, Duration::from_micros(host as u64));
        }
        Self {
            slots: config.iter_sampled_slots(SlotRange::ALL).collect(),
            controller: ControllerHost::new(PlannerConfig {
                initial_compute_node_count: config.compute_node_count,
                initial_storage_node_count: config.storage_node_count,
                storage_replacement_delay: config.storage_replacement_delay,
                has_read_replicas: config.has_read_replicas,
                ..PlannerConfig::default()
            }),
            storage_hosts: (1..=config.storage_node_count)
                .map(|host| (host, StorageHost::new(&mut context, host)))
                .collect(),
            compute_processes: BTreeMap::new(),
            fault_deadline: Time(0),
            config,
            context,
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Tests `condition` after each event. Returns whether it held before `timeout` passed.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.context.now + timeout;
        while !condition(self) {
            let Some(&Reverse((time, event))) =
                self.context.events.peek().filter(|next| next.0.0 <= deadline)
            else {
                self.context.now = deadline;
                return false;
            };
            self.context.events.pop();
            self.context.now = time;
            self.handle_event(event);
        }
        true
    }

    fn handle_event(&mut self, event: Event) {
        let context = &mut self.context;
        context.statistics.events += 1;
        let claim_count = context.statistics.claims;
        match event {
            Event::Deliver(socket) => {
                if let Some((host, packet)) = context.take_packet(socket) {
                    self.deliver_packet(host, socket, packet);
                }
            }
            Event::Abort(socket) => {
                if let Some((host, packet)) = context.abort_socket(socket) {
                    self.deliver_packet(host, socket, packet);
                }
            }
            Event::Timer { host, generation, timer } => {
                let state = &context.hosts[usize::from(host)];
                if state.generation == generation
                    && !context.postpone_event(state.pause_deadline, event)
                {
                    self.fire_timer(host.into(), timer);
                }
            }
        }
        if self.context.statistics.claims != claim_count {
            self.check_leases();
        }
    }

    fn deliver_packet(&mut self, host: HostId, socket: Socket, packet: Packet) {
        let context = &mut self.context;
        tracing::trace!(time = ?context.now, host, ?socket, ?packet);
        if host == CONTROLLER_HOST {
            self.controller.handle_packet(context, socket, packet);
        } else if let Some(storage) = self.storage_hosts.get_mut(&host) {
            storage.handle_packet(context, &self.config, socket, packet);
        } else if let Some(process) = self.compute_processes.get_mut(&host) {
            process.handle_packet(context, &self.config, socket, packet);
        }
    }

    fn fire_timer(&mut self, host: HostId, timer: Timer) {
        let (now, context) = (self.context.now, &mut self.context);
        if timer == Timer::Deadline
            && context.hosts[host].next_deadline.take_if(|time| *time <= now).is_none()
        {
            return;
        }
        if host == CONTROLLER_HOST {
            self.controller.handle_timer(context);
        } else if let Some(storage) = self.storage_hosts.get_mut(&host) {
            storage.handle_timer(context, &self.config, timer);
            if timer == Timer::Tick {
                self.check_storage_host(host);
                if self.context.random.random_ratio(1, 16) {
                    self.compare_digests(host);
                }
            }
        } else if let Some(process) = self.compute_processes.get_mut(&host) {
            process.handle_timer(context, &self.config, timer);
        } else {
            self.compute_processes
                .insert(host, Box::new(ComputeProcess::start(context, &self.config, host)));
        }
    }

    /// At the instant at which a new owner serves, no earlier one may be able to answer a read.
    fn check_leases(&mut self) {
        for process in self.compute_processes.values() {
            for &slot in &self.slots {
                if let Some(epoch) = process.find_leased_epoch(&self.context, slot) {
                    self.context.checker.check_lease_read(slot, epoch);
                }
            }
        }
    }

    fn check_storage_host(&mut self, host: HostId) {
        let storage = &self.storage_hosts[&host];
        let Some(node) = storage.get_node() else { return };
        for &slot in &self.slots {
            if let Some(log) = node.lock_replica().get_log(slot) {
                self.context.checker.check_replica_commit(slot, log);
            }
        }
        let status = node.get_status().replica;
        assert!(
            storage.is_damaged || status.stale_slot_count == 0,
            "P1: the intact disk of host {host} has lost data: {status:?}"
        );
        assert!(
            storage.is_damaged || storage.has_had_io_errors || status.corrupt_slot_count == 0,
            "P1: the intact disk of host {host} has corrupt slots: {status:?}"
        );
    }

    /// Compares one slot on two replicas, as the scrubber does. Returns `None` if it cannot.
    fn compare_digests(&mut self, host: HostId) -> Option<()> {
        let slot = self.context.choose(&self.slots);
        let node = self.storage_hosts[&host].get_node()?;
        let peer = self.storage_hosts[&(host % self.storage_hosts.len() + 1)].get_node()?;
        let digests = [
            node.compute_digest(slot, Default::default())?,
            peer.compute_digest(slot, Default::default())?,
        ];
        assert!(node.compare_digests(slot, digests)?, "the digests of slot {slot} differ");
        self.context.statistics.compared_digests += 1;
        Some(())
    }

    pub fn get_disk(&self, host: HostId) -> &SimulatedDisk {
        &self.storage_hosts[&host].disk
    }

    pub fn topology(&self) -> &Topology {
        self.controller.topology()
    }

    pub fn get_commit_lsn(&self, slot: Slot) -> Lsn {
        self.context.checker.get_commit_lsn(slot)
    }

    /// The host of the slot's assigned owner.
    pub fn find_owner(&self, slot: Slot) -> Option<HostId> {
        let node = self.topology().slots.get(slot)?.assigned_owner.node;
        Some(parse_address(&self.topology().compute_nodes[&node].address))
    }

    pub fn get_slot_status(&self, host: HostId, slot: Slot) -> Option<SlotStatus> {
        self.compute_processes.get(&host)?.get_status(slot)
    }

    pub fn can_serve_read(&self, host: HostId, slot: Slot) -> bool {
        let process = self.compute_processes.get(&host);
        process.is_some_and(|process| process.find_readable_epoch(&self.context, slot).is_some())
    }

    pub fn get_durable_log(&self, host: HostId, slot: Slot) -> Option<LogState> {
        Some(self.storage_hosts[&host].get_node()?.engine().get_log_state(slot))
    }

    pub fn get_statistics(&self) -> &Statistics {
        &self.context.statistics
    }

    /// Returns whether `host` executed the read, which then waits for its confirmation.
    pub fn execute_read(&mut self, host: HostId, slot: Slot) -> bool {
        let Some(process) = self.compute_processes.get_mut(&host) else { return false };
        let is_executed = process.execute_read(&mut self.context, slot);
        process.drain_outputs(&mut self.context, &self.config);
        is_executed
    }

    /// Returns whether `host` follows the slot. The read then waits for its index.
    pub fn execute_replica_read(&mut self, host: HostId, slot: Slot) -> bool {
        let Some(process) = self.compute_processes.get_mut(&host) else { return false };
        let is_followed = process.start_replica_read(&mut self.context, slot);
        process.drain_outputs(&mut self.context, &self.config);
        is_followed
    }

    /// Fails the run if the record that `host` has last created for `slot` ever commits.
    pub fn mark_last_record_misdated(&mut self, host: HostId, slot: Slot) {
        let position = self.compute_processes[&host].get_last_position(slot);
        self.context.checker.record_misdated(slot, position);
    }

    /// Returns whether `host` serves the slot and executed the write.
    pub fn execute_write(&mut self, host: HostId, slot: Slot) -> bool {
        let Some(process) = self.compute_processes.get_mut(&host) else { return false };
        let is_executed = process.execute_write(&mut self.context, slot);
        process.drain_outputs(&mut self.context, &self.config);
        is_executed
    }
}
