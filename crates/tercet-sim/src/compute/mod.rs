//! A compute process: the production `Lifecycle`, loads, `Fetcher`, `Writer` and `LeaseHolder`, and a
//! small driver.

mod host;
mod leases;
mod links;
mod reads;
mod replica_reads;
mod report;
mod retention;
mod tables;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use rand::RngExt;
use tercet_cluster::{
    ClientCommand, CommandOutput, ComputeRegistration, HandoffPhase, RoundTripWindow,
};
use tercet_log::lease_holder::{LeaseHolder, LeaseId, ReadMode, StorageClocks};
use tercet_log::writer::{Claim, Event, SlotStatus, Writer};
use tercet_log::{
    Epoch, Incarnation, LEASE_RENEWAL_INTERVAL, LogPosition, Lsn, NodeId, Slot, SlotRange, Time,
};
use tercet_residency::{Fetcher, Lifecycle, Outcome, SchedulerConfig};

use self::host::SimulatedHost;
use self::leases::WaitingRead;
use self::links::Link;
use self::reads::{FetchToken, PendingRead};
use self::replica_reads::ReplicaReads;
use self::retention::Retention;
pub use self::retention::{KeySet, find_listed_keys, select_keys};
use self::tables::Operation;
use crate::config::Config;
use crate::context::{Context, HostId, Timer, ZONE_NAMES};
use crate::controller::Session;
use crate::network::{Packet, Socket};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const AMPLE_MEMORY_BYTES: u64 = 1 << 30;

struct OwnedSlot {
    claim: Claim,
    lease: LeaseId,
    /// 0 until the `EpochStart` record commits.
    commit_lsn: Lsn,
    last_lsn: Lsn,
    is_ready: bool,
    is_serving: bool,
    /// The table was dropped, because it held changes that were not logged.
    is_abandoned: bool,
    drain_deadline: Option<Time>,
}

impl OwnedSlot {
    fn start_drain(&mut self, now: Time) {
        (self.is_serving, self.drain_deadline) = (false, Some(now + DRAIN_TIMEOUT));
    }
}

pub struct ComputeProcess {
    host: HostId,
    incarnation: Incarnation,
    node: NodeId,
    session: Session,
    /// `None` until the node has registered.
    lifecycle: Option<Lifecycle>,
    shared: Arc<SimulatedHost>,
    followed_bytes: Arc<AtomicU64>,
    loads: Vec<Pin<Box<dyn Future<Output = Outcome>>>>,
    fetcher: Fetcher<FetchToken>,
    /// The commit position of each slot's last claim.
    logs: BTreeMap<Slot, LogPosition>,
    operations: Vec<(Slot, LogPosition, Operation)>,
    /// Until when a script keeps each slot's operations waiting.
    lock_deadlines: BTreeMap<Slot, Time>,
    writer: Writer,
    lease_holder: LeaseHolder,
    storage_clocks: StorageClocks,
    waiting_reads: Vec<WaitingRead>,
    replica_reads: ReplicaReads,
    retentions: BTreeMap<Slot, Retention>,
    /// Those that a read has ever reported as large.
    large_keys: BTreeMap<Slot, KeySet>,
    /// For the slots whose time has jumped ahead, the last record that may have the earlier time.
    misdated_positions: BTreeMap<Slot, LogPosition>,
    links: BTreeMap<NodeId, Link>,
    slots: BTreeMap<Slot, OwnedSlot>,
    reads: BTreeMap<Socket, PendingRead>,
    /// The reports last submitted by [`Self::report_unsampled_slots`].
    unsampled_reports: Vec<(Epoch, ClientCommand)>,
    round_trips: RoundTripWindow,
    tick_count: u128,
}

fn build_registration(
    context: &Context,
    host: HostId,
    incarnation: Incarnation,
) -> ComputeRegistration {
    let zone = ZONE_NAMES[context.hosts[host].zone].to_owned();
    ComputeRegistration { zone, address: host.to_string(), bus_address: String::new(), incarnation }
}

impl ComputeProcess {
    /// As the real client does after a delayed registration of an earlier process.
    fn renew_registration(&mut self, context: &mut Context) {
        let entry = self.session.topology.compute_nodes.get(&self.node);
        if entry.is_some_and(|entry| entry.incarnation != self.incarnation)
            && !self.session.has_pending_command()
        {
            let registration = build_registration(context, self.host, self.incarnation);
            let previous_node = Some(self.node);
            let command = ClientCommand::RegisterCompute { registration, previous_node };
            self.session.submit_command(context, command);
        }
    }

    pub fn start(context: &mut Context, config: &Config, host: HostId) -> Self {
        let incarnation = Incarnation(context.random.random());
        let registration = build_registration(context, host, incarnation);
        let read_mode = config
            .get_machine(context, host)
            .map_or(ReadMode::Quorum, |host| ReadMode::Zone { host });
        let mut session = Session::default();
        session.submit_command(
            context,
            ClientCommand::RegisterCompute { registration, previous_node: None },
        );
        context.hosts[host].is_listening = true;
        context.set_timer(host, Timer::Tick, Duration::ZERO);
        context.set_timer(host, Timer::Request, Duration::ZERO);
        Self {
            host,
            incarnation,
            node: NodeId(0),
            session,
            lifecycle: None,
            shared: Arc::default(),
            followed_bytes: Arc::default(),
            loads: Vec::new(),
            fetcher: Fetcher::default(),
            logs: BTreeMap::new(),
            operations: Vec::new(),
            lock_deadlines: BTreeMap::new(),
            writer: Writer::default(),
            lease_holder: LeaseHolder::new(read_mode),
            storage_clocks: StorageClocks::default(),
            waiting_reads: Vec::new(),
            replica_reads: ReplicaReads::default(),
            retentions: BTreeMap::new(),
            large_keys: BTreeMap::new(),
            misdated_positions: BTreeMap::new(),
            links: BTreeMap::new(),
            slots: BTreeMap::new(),
            reads: BTreeMap::new(),
            unsampled_reports: Vec::new(),
            round_trips: RoundTripWindow::default(),
            tick_count: 0,
        }
    }

    pub fn get_status(&self, slot: Slot) -> Option<SlotStatus> {
        self.writer.status(slot)
    }

    pub fn get_last_position(&self, slot: Slot) -> LogPosition {
        LogPosition { epoch: self.slots[&slot].claim.epoch, lsn: self.slots[&slot].last_lsn }
    }

    pub fn handle_timer(&mut self, context: &mut Context, config: &Config, timer: Timer) {
        match timer {
            Timer::Tick => {
                context.set_timer(self.host, Timer::Tick, LEASE_RENEWAL_INTERVAL);
                let was_disconnected = self.session.socket.is_none();
                self.session.reconnect(context, self.host);
                self.tick_count += 1;
                if self.lifecycle.is_some() {
                    if self.sample_round_trips() || was_disconnected {
                        self.send_report(context);
                    }
                    self.connect_links(context);
                    self.renew_leases(context);
                    self.expire_streams(context);
                }
            }
            Timer::Deadline => {
                self.writer.handle_timeout(context.read_clock(self.host));
                self.fetcher.handle_timeout(context.read_clock(self.host));
            }
            _ => {
                let Some(interval) = config.request_interval else { return };
                let delay = context.draw_duration(2 * interval);
                context.set_timer(self.host, Timer::Request, delay);
                self.execute_requests(context);
                self.start_replica_reads(context, config);
            }
        }
        self.open_append_connections(context, config);
        self.drain_outputs(context, config);
    }

    fn start_replica_reads(&mut self, context: &mut Context, config: &Config) {
        for slot in config.iter_sampled_slots(SlotRange::ALL) {
            if context.random.random() {
                self.start_replica_read(context, slot);
            }
        }
    }

    pub fn withdraw_epochs(&mut self, context: &mut Context, config: &Config) {
        let served_slots = self.slots.iter().filter(|(_, owned)| owned.is_serving);
        let epochs = Vec::from_iter(served_slots.map(|(&slot, owned)| (slot, owned.claim.epoch)));
        for (slot, epoch) in epochs {
            self.withdraw_epoch(context, config, slot, epoch);
        }
        self.drain_outputs(context, config);
    }

    fn withdraw_epoch(&mut self, context: &mut Context, config: &Config, slot: Slot, epoch: Epoch) {
        self.writer.withdraw_tail(slot, epoch);
        self.get_lifecycle().handle_fenced(slot, epoch);
        self.drain_outputs(context, config);
        self.get_lifecycle().claim_reserved_epoch(slot, epoch);
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        config: &Config,
        socket: Socket,
        packet: Packet,
    ) {
        if Some(socket) == self.session.socket {
            if let Some(Ok(CommandOutput::Registered { node, .. })) =
                self.session.handle_packet(packet)
                && self.lifecycle.is_none()
            {
                self.start_lifecycle(context, node);
                self.send_report(context);
            }
            if let Some(lifecycle) = &mut self.lifecycle {
                let topology = &self.session.topology;
                lifecycle.handle_topology(topology, |range| config.iter_sampled_slots(range));
                self.update_links(context);
                self.report_unsampled_slots(context, config);
                self.renew_registration(context);
            }
        } else if self.replica_reads.has_socket(socket) {
            self.handle_index_packet(context, socket, packet);
        } else if self.reads.contains_key(&socket) {
            // A read is most likely to be wrong just when its table changes.
            if config.request_interval.is_some() && context.random.random_ratio(1, 8) {
                self.start_replica_reads(context, config);
            }
            self.handle_read_packet(context, socket, packet);
        } else {
            self.handle_link_packet(context, socket, packet);
        }
        self.open_append_connections(context, config);
        self.drain_outputs(context, config);
    }

    /// Each process draws its own sizes, so that a few bytes of data reach every kind of load.
    fn start_lifecycle(&mut self, context: &mut Context, node: NodeId) {
        let config = SchedulerConfig {
            stream_count: context.choose(&[1, 6]),
            bytes_per_scan: context.choose(&[4 << 10, 32 << 20]),
            listing_interval: Duration::from_millis(context.choose(&[200, 200, 5000])),
            hot_set_percent: context.choose(&[15, 60, 100]),
            followed_bytes: self.followed_bytes.clone(),
            selected_bytes: Arc::default(),
            loading_bytes: Arc::default(),
            followed_tables: self.replica_reads.tables.clone(),
        };
        let mut shared = self.shared.lock();
        shared.large_key_bytes = context.choose(&[32, 256, 1 << 20]);
        shared.access_clock_rate = context.choose(&[1, 100, 5000]);
        shared.memory.limit_bytes = context.choose(&[10 << 10, AMPLE_MEMORY_BYTES]);
        (self.node, self.lifecycle) = (node, Some(Lifecycle::new(node, self.incarnation, config)));
    }

    pub fn drain_outputs(&mut self, context: &mut Context, config: &Config) {
        assert_eq!(self.writer.count_protocol_errors(), 0, "I4: a replica confirmed unsent data");
        if self.lifecycle.is_none() {
            return;
        }
        let mut shared = self.shared.lock();
        shared.access_time_ms = context.now.0 / 1_000_000 * shared.access_clock_rate;
        drop(shared);
        loop {
            while let Some(event) = self.writer.poll_event() {
                self.handle_writer_event(context, event);
            }
            self.advance_slots(context);
            let has_advanced = self.execute_actions(context, config)
                | self.execute_operations(context)
                | self.advance_reads(context);
            if !has_advanced {
                break;
            }
        }
        self.check_followed_tables(context, config);
        self.send_messages(context);
        self.advance_replica_reads(context);
        let deadline = self.writer.next_timeout().min(self.get_lifecycle().next_timeout());
        let poll_time = self.confirm_reads(context);
        let times = [
            self.fetcher.next_timeout(),
            self.writer.get_next_send_time(),
            poll_time,
            self.replica_reads.client.next_timeout(),
        ];
        context.set_deadline(self.host, times.into_iter().flatten().fold(deadline, Time::min));
    }

    fn get_lifecycle(&mut self) -> &mut Lifecycle {
        self.lifecycle.as_mut().expect("only a registered node has slots")
    }

    fn handle_writer_event(&mut self, context: &mut Context, event: Event) {
        match event {
            Event::Committed(progress) => {
                let (slot, epoch, lsn) = (progress.slot, progress.epoch, progress.lsn);
                context.checker.record_commit(slot, LogPosition { epoch, lsn });
                self.logs.insert(slot, LogPosition { epoch, lsn });
                let owned = self.slots.get_mut(&slot).expect("the writer has only owned slots");
                (owned.last_lsn, owned.commit_lsn) = (owned.last_lsn.max(lsn), lsn);
                let mut shared = self.shared.lock();
                if let Some(held) = shared.tables.get_mut(&slot).filter(|held| held.epoch == epoch)
                {
                    held.commit_lsn = lsn;
                    held.table.advance_commit(lsn);
                }
            }
            Event::Recovered { slot, epoch, adopted } => {
                self.get_lifecycle().handle_recovered(slot, epoch, adopted);
                let now = context.read_clock(self.host);
                self.retentions.entry(slot).or_default().recovery = Some((epoch, now));
                self.renew_leases(context);
            }
            Event::StatusChanged { slot, epoch, status: SlotStatus::Fenced } => {
                self.slots.entry(slot).and_modify(|owned| owned.is_serving = false);
                self.get_lifecycle().handle_fenced(slot, epoch);
            }
            Event::StatusChanged { status, .. } => {
                context.statistics.commit_timeouts += u64::from(status == SlotStatus::Stalled);
            }
            Event::Notice(notice) => self.get_lifecycle().handle_notice(notice),
            Event::Disconnect(node) => self.close_append_connection(context, node),
        }
    }

    /// Reports the ends of lease waits and drains, and the commits that abandoned tables wait for.
    fn advance_slots(&mut self, context: &mut Context) {
        let lifecycle = self.lifecycle.as_mut().expect("only a registered node has slots");
        let mut drained = Vec::new();
        for (&slot, owned) in self.slots.iter_mut().filter(|(_, owned)| !owned.is_serving) {
            let (epoch, is_committed) = (owned.claim.epoch, owned.commit_lsn == owned.last_lsn);
            if let Some(deadline) = owned.drain_deadline {
                if is_committed || context.read_clock(self.host) >= deadline {
                    drained.push((SlotRange::new(slot, slot), epoch));
                    lifecycle.handle_drained(slot, LogPosition { epoch, lsn: owned.last_lsn });
                    context.statistics.handoff_releases += 1;
                }
            } else if owned.is_abandoned && is_committed {
                owned.is_abandoned = false;
                lifecycle.handle_abandoned(slot, epoch);
                context.statistics.abandoned_tables += 1;
            } else if !owned.is_ready
                && self.writer.status(slot).is_some_and(|status| status != SlotStatus::Recovering)
            {
                owned.is_ready = true;
                lifecycle.handle_ready(slot, epoch);
                context.statistics.claims += 1;
                context.statistics.replica_changes += u64::from(owned.claim.learner.is_some());
            }
        }
        self.release_slots(context, &drained);
    }

    /// Returns whether the writer may have new events.
    fn execute_actions(&mut self, context: &mut Context, config: &Config) -> bool {
        let (now, memory) = (context.read_clocks(self.host), self.shared.lock().memory);
        let actions = self.get_lifecycle().take_actions(now.monotonic, memory);
        let has_writer_actions = !actions.claims.is_empty() || !actions.promotions.is_empty();
        self.release_slots(context, &actions.releases);
        let operations =
            actions.operations.into_iter().map(|(slot, next)| (slot, Operation::Table(next)));
        let drained_slots = actions.drains.iter().flat_map(|(range, _)| range.iter());
        for (slot, operation) in operations.chain(drained_slots.map(|slot| (slot, Operation::Hold)))
        {
            self.operations.push((slot, self.logs[&slot], operation));
        }
        for claim in actions.claims {
            self.writer.claim(&claim, now.wall_clock_ms);
            let lease = self.lease_holder.add_claim(&claim);
            for slot in claim.slots.iter() {
                let owned = OwnedSlot {
                    claim,
                    lease,
                    commit_lsn: 0,
                    last_lsn: 0,
                    is_ready: false,
                    is_serving: false,
                    is_abandoned: false,
                    drain_deadline: None,
                };
                self.slots.insert(slot, owned);
                self.logs.insert(slot, LogPosition { epoch: claim.epoch, lsn: 0 });
            }
        }
        for &(range, epoch) in &actions.promotions {
            self.writer.promote_learner(range, epoch, now.monotonic);
        }
        self.lease_holder.promote_learner(&actions.promotions);
        actions.notices.iter().for_each(|notice| self.writer.send_notice(notice));
        for load in actions.loads {
            let shared = self.shared.clone();
            self.loads.push(Box::pin(async move { load.run(&*shared).await }));
        }
        if !actions.commands.is_empty() {
            for command in actions.commands {
                self.session.submit_command(context, command);
            }
            self.report_unsampled_slots(context, config);
        }
        has_writer_actions
    }

    /// The controller places all 16,384 slots, of which only a sample has logs. The others finish
    /// a claim together with the sampled slots of their range, and preload and release at once.
    fn report_unsampled_slots(&mut self, context: &mut Context, config: &Config) {
        let mut reports = Vec::new();
        for &(range, ref placement) in self.session.topology.slots.ranges() {
            let (owner, incarnation) = (placement.assigned_owner, self.incarnation);
            let is_serving = |slot| {
                self.slots
                    .get(&slot)
                    .is_some_and(|owned| owned.is_serving && owned.claim.epoch == owner.epoch)
            };
            let handoff = placement.handoff.map(|handoff| (handoff.phase, handoff.target));
            let command = match (handoff, placement.advertised_owner) {
                (Some((HandoffPhase::Preloading, target)), _) => (target == self.node
                    && config.iter_sampled_slots(range).next().is_none())
                .then(|| ClientCommand::HandoffReady { target, incarnation, ranges: vec![range] }),
                (Some((HandoffPhase::Releasing, _)), Some(source)) => (source.incarnation
                    == incarnation
                    && self.slots.range(range.iter()).next().is_none())
                .then(|| ClientCommand::Released(vec![(range, source.epoch)])),
                _ => (owner.incarnation == incarnation
                    && !placement.is_claimed()
                    && config.iter_sampled_slots(range).all(is_serving))
                .then(|| ClientCommand::Serving(vec![(range, owner.epoch)])),
            };
            reports.extend(command.map(|command| (owner.epoch, command)));
        }
        for report in reports.iter().filter(|report| !self.unsampled_reports.contains(report)) {
            self.session.submit_command(context, report.1.clone());
        }
        self.unsampled_reports = reports;
    }
}
