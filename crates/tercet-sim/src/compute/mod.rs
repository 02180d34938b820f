//! A compute process: the production `Ownership`, `Writer` and `LeaseHolder`, and a small driver.

mod links;
mod reads;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tercet_cluster::ownership::Ownership;
use tercet_cluster::{ClientCommand, CommandOutput, ComputeRegistration, HandoffPhase};
use tercet_data::SlotTable;
use tercet_log::lease_holder::{ClockReading, LeaseHolder, LeaseId};
use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::writer::{Claim, Event, SlotStatus, Writer};
use tercet_log::{
    Epoch, Incarnation, LEASE_RENEWAL_INTERVAL, LogPosition, Lsn, NodeId, RecordKind, Slot,
    SlotRange, Time,
};

use self::links::Link;
use self::reads::PendingRead;
use crate::config::Config;
use crate::context::{Context, HostId, Timer, ZONE_NAMES};
use crate::controller::Session;
use crate::network::{Packet, Socket};
use crate::workload::{compute_digest, execute_write};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const TICKS_PER_HEARTBEAT: u64 = 5;
const MAX_UNCOMMITTED_RECORDS: u64 = 12;

struct OwnedSlot {
    claim: Claim,
    lease: LeaseId,
    /// 0 until the `EpochStart` record commits.
    commit_lsn: Lsn,
    last_lsn: Lsn,
    table: Option<SlotTable>,
    is_serving: bool,
    drain_deadline: Option<Time>,
}

pub struct ComputeProcess {
    host: HostId,
    incarnation: Incarnation,
    node: NodeId,
    session: Session,
    /// `None` until the node has registered.
    ownership: Option<Ownership>,
    writer: Writer,
    lease_holder: LeaseHolder,
    renewal_times: BTreeMap<LeaseId, ClockReading>,
    links: BTreeMap<NodeId, Link>,
    slots: BTreeMap<Slot, OwnedSlot>,
    reads: BTreeMap<Socket, PendingRead>,
    /// The reports last submitted by [`Self::report_unsampled_slots`].
    unsampled_reports: Vec<(Epoch, ClientCommand)>,
    tick_count: u64,
}

impl ComputeProcess {
    pub fn start(context: &mut Context, host: HostId) -> Self {
        let incarnation = Incarnation(context.random.random());
        let zone = ZONE_NAMES[context.hosts[host].zone].to_owned();
        let registration = ComputeRegistration {
            zone,
            address: host.to_string(),
            bus_address: String::new(),
            incarnation,
        };
        let mut session = Session::default();
        session.submit_command(
            context,
            ClientCommand::RegisterCompute { registration, previous_node: None },
        );
        context.set_timer(host, Timer::Tick, Duration::ZERO);
        context.set_timer(host, Timer::Request, Duration::ZERO);
        Self {
            host,
            incarnation,
            node: NodeId(0),
            session,
            ownership: None,
            writer: Writer::default(),
            lease_holder: LeaseHolder::default(),
            renewal_times: BTreeMap::new(),
            links: BTreeMap::new(),
            slots: BTreeMap::new(),
            reads: BTreeMap::new(),
            unsampled_reports: Vec::new(),
            tick_count: 0,
        }
    }

    pub fn get_status(&self, slot: Slot) -> Option<SlotStatus> {
        self.writer.status(slot)
    }

    /// The epoch in which the process would answer a read of `slot` now.
    pub fn find_readable_epoch(&self, context: &Context, slot: Slot) -> Option<Epoch> {
        let owned = self.slots.get(&slot).filter(|owned| owned.is_serving)?;
        let deadline = self.renewal_times.get(&owned.lease)?.add_lease_duration();
        let is_readable = self.get_status(slot)? != SlotStatus::Stalled
            && context.read_clocks(self.host).is_before(deadline);
        is_readable.then_some(owned.claim.epoch)
    }

    pub fn handle_timer(&mut self, context: &mut Context, config: &Config, timer: Timer) {
        match timer {
            Timer::Tick => {
                context.set_timer(self.host, Timer::Tick, LEASE_RENEWAL_INTERVAL);
                let was_disconnected = self.session.socket.is_none();
                self.session.reconnect(context, self.host);
                self.tick_count += 1;
                if self.ownership.is_some() {
                    if was_disconnected || self.tick_count.is_multiple_of(TICKS_PER_HEARTBEAT) {
                        self.session
                            .send(context, Packet::ComputeHeartbeat(self.node, self.incarnation));
                    }
                    self.connect_links(context);
                    self.renew_leases(context);
                    self.retry_reads(context);
                }
            }
            Timer::Deadline => self.writer.handle_timeout(context.read_clock(self.host)),
            _ => {
                let Some(interval) = config.request_interval else { return };
                let delay = context.draw_duration(2 * interval);
                context.set_timer(self.host, Timer::Request, delay);
                self.execute_requests(context);
            }
        }
        self.drain_outputs(context, config);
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
            {
                (self.node, self.ownership) = (node, Some(Ownership::new(node, self.incarnation)));
                self.session.send(context, Packet::ComputeHeartbeat(node, self.incarnation));
            }
            if let Some(ownership) = &mut self.ownership {
                let placements = self.session.topology.slots.clone();
                ownership
                    .handle_placements_of(placements, |range| config.iter_sampled_slots(range));
                self.update_links(context);
                self.report_unsampled_slots(context, config);
            }
        } else if self.reads.contains_key(&socket) {
            self.handle_read_packet(context, socket, packet);
        } else {
            self.handle_link_packet(context, socket, packet);
        }
        self.drain_outputs(context, config);
    }

    fn execute_requests(&mut self, context: &mut Context) {
        let index = context.random.random_range(0..self.slots.len().max(1));
        let Some(&slot) = self.slots.keys().nth(index) else { return };
        if let Some(epoch) = self.find_readable_epoch(context, slot) {
            context.checker.check_lease_read(slot, epoch);
            context.statistics.lease_reads += 1;
        }
        if context.random.random_ratio(1, 12) {
            self.start_fetch(context, slot);
        }
        for _ in 0..context.choose(&[1, 1, 1, 2, 6]) {
            self.execute_write(context, slot);
        }
    }

    /// Returns whether the write was executed. [`Self::drain_outputs`] must follow.
    pub fn execute_write(&mut self, context: &mut Context, slot: Slot) -> bool {
        let kind = match self.get_status(slot) {
            Some(SlotStatus::Available) => RecordKind::Effects,
            Some(SlotStatus::DiskFull) => RecordKind::Removal,
            _ => return false,
        };
        let owned = self.slots.get_mut(&slot).expect("the writer has only owned slots");
        if !owned.is_serving || owned.last_lsn - owned.commit_lsn >= MAX_UNCOMMITTED_RECORDS {
            return false;
        }
        let table = owned.table.as_mut().expect("a served slot is loaded");
        let effects = execute_write(table, kind, &mut context.random);
        let record = self.writer.build_record(slot, kind, &effects).expect("the slot is claimed");
        context.checker.record_append(&record, compute_digest(table));
        owned.last_lsn += 1;
        self.writer.append(record, context.read_clock(self.host));
        true
    }

    pub fn drain_outputs(&mut self, context: &mut Context, config: &Config) {
        let Some(mut ownership) = self.ownership.take() else { return };
        loop {
            while let Some(event) = self.writer.poll_event() {
                self.handle_writer_event(context, &mut ownership, event);
            }
            self.advance_slots(context, &mut ownership);
            if !self.execute_actions(context, config, &mut ownership) {
                break;
            }
        }
        self.ownership = Some(ownership);
        self.send_messages(context);
        context.set_deadline(self.host, self.writer.next_timeout());
    }

    fn handle_writer_event(
        &mut self,
        context: &mut Context,
        ownership: &mut Ownership,
        event: Event,
    ) {
        match event {
            Event::Committed(progress) => {
                let (slot, epoch, lsn) = (progress.slot, progress.epoch, progress.lsn);
                context.checker.record_commit(slot, LogPosition { epoch, lsn });
                let owned = self.slots.get_mut(&slot).expect("the writer has only owned slots");
                owned.last_lsn = owned.last_lsn.max(lsn);
                if std::mem::replace(&mut owned.commit_lsn, lsn) == 0 {
                    self.start_load(context, slot);
                    self.renew_leases(context);
                }
            }
            Event::StatusChanged { slot, epoch, status: SlotStatus::Fenced } => {
                self.slots.entry(slot).and_modify(|owned| owned.is_serving = false);
                ownership.handle_fenced(slot, epoch);
            }
            Event::StatusChanged { status, .. } => {
                context.statistics.commit_timeouts += u64::from(status == SlotStatus::Stalled);
            }
            Event::Notice(HandoffNotice { slots, epoch, kind: NoticeKind::Released }) => {
                ownership.handle_released(slots, epoch);
            }
            Event::Notice(HandoffNotice { slots, epoch, kind: NoticeKind::Serving }) => {
                ownership.handle_target_serving(slots, epoch);
            }
            Event::Recovered { .. } => {}
            Event::Disconnect(node) => self.close_append_connection(context, node),
        }
    }

    /// Completes the claims and drains that are ready.
    fn advance_slots(&mut self, context: &mut Context, ownership: &mut Ownership) {
        let mut drained = Vec::new();
        for (&slot, owned) in self.slots.iter_mut().filter(|(_, owned)| !owned.is_serving) {
            let epoch = owned.claim.epoch;
            if let Some(deadline) = owned.drain_deadline {
                if owned.commit_lsn == owned.last_lsn || context.read_clock(self.host) >= deadline {
                    drained.push((SlotRange::new(slot, slot), epoch));
                    ownership.handle_drained(slot, epoch);
                    context.statistics.handoff_releases += 1;
                }
            } else if owned.table.is_some()
                && self.writer.status(slot).is_some_and(|status| status != SlotStatus::Recovering)
            {
                tracing::info!(time = ?context.now, host = self.host, slot, %epoch, "serving");
                owned.is_serving = true;
                ownership.handle_serving(slot, epoch);
                context.checker.record_serving(slot, epoch);
                context.statistics.claims += 1;
                context.statistics.replica_changes += u64::from(owned.claim.learner.is_some());
            }
        }
        self.release_slots(context, &drained);
    }

    /// Returns whether there were any.
    fn execute_actions(
        &mut self,
        context: &mut Context,
        config: &Config,
        ownership: &mut Ownership,
    ) -> bool {
        let actions = ownership.take_actions();
        if actions == Default::default() {
            return false;
        }
        let now = context.read_clocks(self.host);
        self.release_slots(context, &actions.releases);
        for slot in actions.drains.iter().flat_map(|(range, _)| range.iter()) {
            let owned = self.slots.get_mut(&slot).expect("only a served slot is drained");
            (owned.is_serving, owned.drain_deadline) = (false, Some(now.monotonic + DRAIN_TIMEOUT));
        }
        for claim in actions.claims {
            self.writer.claim(&claim, now.wall_clock_ms);
            let lease = self.lease_holder.add_claim(&claim);
            for slot in claim.slots.iter() {
                let (commit_lsn, last_lsn, table, is_serving, drain_deadline) = Default::default();
                let owned = OwnedSlot {
                    claim,
                    lease,
                    commit_lsn,
                    last_lsn,
                    table,
                    is_serving,
                    drain_deadline,
                };
                self.slots.insert(slot, owned);
            }
        }
        for &(range, epoch) in &actions.promotions {
            self.writer.promote_learner(range, epoch, now.monotonic);
        }
        self.lease_holder.promote_learner(&actions.promotions);
        actions.notices.iter().for_each(|notice| self.writer.send_notice(notice));
        for command in actions.commands {
            self.session.submit_command(context, command);
        }
        self.report_unsampled_slots(context, config);
        true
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
                (Some((HandoffPhase::Preloading, target)), _) => (target == self.node).then(|| {
                    ClientCommand::HandoffReady { target, incarnation, ranges: vec![range] }
                }),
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
