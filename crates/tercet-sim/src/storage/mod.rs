//! A storage host: a simulated disk, and the production startup sequence on it.

mod log_streams;
mod process;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::RngExt;
use tercet_cluster::{ClientCommand, CommandOutput, STORAGE_REPORT_INTERVAL};
use tercet_engine::EngineError;
use tercet_log::Incarnation;
use tercet_log::Time;
use tercet_simdisk::{DiskImage, SimulatedDisk, SimulatedFileSystem};
use tercet_storage::node::{MarkStore, NodeOptions, RecoveredDisk, StorageNode, VolatileMark};

use self::process::StorageProcess;
use crate::config::Config;
use crate::context::{Context, HostId, Timer, ZONE_NAMES};
use crate::controller::Session;
use crate::network::{Packet, Socket};

/// How long a supervisor waits before it restarts a process that stopped by itself.
const RESTART_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
enum State {
    #[default]
    Stopped,
    Registering {
        disk: Box<RecoveredDisk<SimulatedFileSystem>>,
        has_started_boot: bool,
    },
    Running(Box<StorageProcess>),
}

#[derive(Debug, Default)]
struct HostMemory(Mutex<Option<(u128, VolatileMark)>>);

impl MarkStore for HostMemory {
    fn load_mark(&self, disk_uuid: u128) -> Option<VolatileMark> {
        self.0.lock().unwrap().filter(|entry| entry.0 == disk_uuid).map(|entry| entry.1)
    }

    fn save_mark(&self, disk_uuid: u128, mark: VolatileMark) {
        *self.0.lock().unwrap() = Some((disk_uuid, mark));
    }
}

pub struct StorageHost {
    memory: Arc<HostMemory>,
    pub trusts_disk: bool,
    host: HostId,
    pub disk: SimulatedDisk,
    /// An earlier state of the disk, for a rollback.
    pub disk_copy: Option<DiskImage>,
    /// When a capacity limit and I/O errors end.
    pub disk_fault_deadline: Option<Time>,
    fs: SimulatedFileSystem,
    pub stall_deadline: Time,
    /// Whether a fault has ever removed or changed durable data.
    pub is_damaged: bool,
    /// The engine treats a failed read as corruption.
    pub has_had_io_errors: bool,
    state: State,
    session: Session,
    last_registration: Option<ClientCommand>,
}

impl StorageHost {
    pub fn new(context: &mut Context, host: HostId) -> Self {
        let disk = SimulatedDisk::new(context.random.random());
        let (disk_copy, stall_deadline, is_damaged, state, session) = Default::default();
        Self {
            host,
            memory: Arc::default(),
            trusts_disk: false,
            fs: disk.mount(),
            disk_fault_deadline: None,
            last_registration: None,
            has_had_io_errors: false,
            disk,
            disk_copy,
            stall_deadline,
            is_damaged,
            state,
            session,
        }
    }

    pub fn get_node(&self) -> Option<&StorageNode<SimulatedFileSystem>> {
        if let State::Running(process) = &self.state { Some(&process.node) } else { None }
    }

    pub fn stop_process(&mut self, context: &mut Context, downtime: Duration) {
        self.collect_statistics(context);
        // A killed process runs no destructors, so those of the engine must not reach the disk.
        self.disk.kill_process();
        (self.state, self.session) = Default::default();
        context.end_process(self.host, downtime);
    }

    pub fn lose_power(&mut self) {
        self.disk.lose_power();
        self.memory = Arc::default();
    }

    pub fn collect_statistics(&self, context: &mut Context) {
        let Some(node) = self.get_node() else { return };
        let (counters, engine) = (node.lock_replica().counters(), node.engine().get_statistics());
        let statistics = &mut context.statistics;
        statistics.rejected_appends += counters.rejected_appends;
        statistics.truncated_records += counters.truncated_records;
        statistics.copied_records += counters.copied_records;
        statistics.installed_snapshots += counters.installed_snapshots;
        statistics.witness_sessions += counters.witness_sessions;
        statistics.released_obligations += counters.released_obligations;
        statistics.repaired_slots += counters.repaired_slots;
        statistics.flushes += engine.flush_count;
        statistics.compactions += engine.merge_count + engine.checkpoint_count;
    }

    pub fn handle_timer(&mut self, context: &mut Context, config: &Config, timer: Timer) {
        if self.disk_fault_deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            self.disk.set_capacity(u64::MAX);
            self.disk.set_error_probability(0.0);
        }
        if timer == Timer::Tick {
            context.set_timer(self.host, Timer::Tick, STORAGE_REPORT_INTERVAL);
            self.session.reconnect(context, self.host);
            if self.get_node().is_some_and(|node| node.needs_registration(&self.session.topology))
                && let Some(command) = self.last_registration.clone()
            {
                self.session.submit_command(context, command);
            }
        }
        let result = match &mut self.state {
            State::Stopped => return self.start_process(context, config),
            State::Registering { .. } => Ok(()),
            State::Running(process) => {
                process.handle_timer(context, &self.session, timer, self.stall_deadline)
            }
        };
        self.handle_result(context, result);
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        config: &Config,
        socket: Socket,
        packet: Packet,
    ) {
        let result = match &mut self.state {
            State::Running(process) if Some(socket) != self.session.socket => {
                process.handle_packet(context, &self.session, socket, packet)
            }
            _ => self.handle_session_packet(context, config, packet),
        };
        self.handle_result(context, result);
    }

    fn handle_result(&mut self, context: &mut Context, result: Result<(), EngineError>) {
        let result = result.and_then(|()| match &mut self.state {
            State::Running(process) => process.start_batch(context, &self.session),
            _ => Ok(()),
        });
        if let Err(error) = result {
            self.handle_fatal_error(context, &error);
        } else if self.fs.is_killed() {
            self.handle_fatal_error(context, &"killed in a background task");
        }
    }

    fn handle_fatal_error(&mut self, context: &mut Context, error: &dyn std::fmt::Display) {
        tracing::info!(time = ?context.now, host = self.host, %error, "a storage process stopped");
        context.statistics.interrupted_disk_operations += 1;
        self.stop_process(context, RESTART_DELAY);
        if context.random.random() {
            self.lose_power();
        }
    }

    fn start_process(&mut self, context: &mut Context, config: &Config) {
        self.fs = self.disk.mount();
        if self.disk_fault_deadline.is_some() {
            self.disk.schedule_kill(context.random.random_range(0..100));
        }
        match RecoveredDisk::open(
            self.fs.clone(),
            NodeOptions {
                host: config.get_machine(context, self.host),
                mark_store: Some(self.memory.clone()),
                ..config.node_options.clone()
            },
            context.random.random(),
        ) {
            Ok(disk) => {
                self.register_disk(context, Box::new(disk), false);
                context.set_timer(self.host, Timer::Tick, Duration::ZERO);
            }
            Err(error) => self.handle_fatal_error(context, &error),
        }
    }

    fn register_disk(
        &mut self,
        context: &mut Context,
        disk: Box<RecoveredDisk<SimulatedFileSystem>>,
        has_started_boot: bool,
    ) {
        let (zone, address) = (ZONE_NAMES[context.hosts[self.host].zone], self.host.to_string());
        let registration =
            disk.build_registration(zone, &address, Incarnation(context.random.random()));
        let command = self.last_registration.insert(ClientCommand::RegisterStorage(registration));
        self.session.submit_command(context, command.clone());
        self.state = State::Registering { disk, has_started_boot };
    }

    fn handle_session_packet(
        &mut self,
        context: &mut Context,
        config: &Config,
        packet: Packet,
    ) -> Result<(), EngineError> {
        let output =
            self.session.handle_packet(packet).map(|result| result.expect("a valid registration"));
        let (topology, now) = (self.session.topology.clone(), context.read_clock(self.host));
        match (std::mem::take(&mut self.state), output) {
            (
                State::Registering { mut disk, has_started_boot: false },
                Some(CommandOutput::Registered { previous_mark, .. }),
            ) => {
                disk.start_boot(topology.cluster_id, previous_mark)?;
                self.register_disk(context, disk, true);
            }
            (State::Registering { disk, .. }, Some(CommandOutput::Registered { node, .. })) => {
                disk.check_topology(node, &topology)
                    .expect("Liveness: the controller has lost no change");
                let (node, writer) = StorageNode::start(*disk, node, &topology, now);
                if self.trusts_disk && node.accepts_trust() {
                    node.trust_disk();
                }
                tracing::info!(time = ?context.now, host = self.host, node = %node.id(), status = ?node.get_status().replica, "started");
                context.statistics.storage_starts += 1;
                context.statistics.stale_starts +=
                    u64::from(node.get_status().replica.stale_slot_count > 0);
                context.hosts[self.host].is_listening = true;
                self.state =
                    State::Running(Box::new(StorageProcess::new(self.host, config, node, writer)));
            }
            (State::Running(mut process), _) => {
                process.node.apply_topology(&topology, now);
                process.needs_batch = true;
                self.state = State::Running(process);
            }
            (state, _) => self.state = state,
        }
        Ok(())
    }
}
