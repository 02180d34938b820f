//! Drives a production `StorageNode` as its server's threads do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tercet_cluster::Topology;
use tercet_engine::Result;
use tercet_log::message::{
    Hello, LeaseRequest, ReadOperation, ReadResponse, ReplicaMessage, WriterMessage,
};
use tercet_log::replica::Admission;
use tercet_log::{Slot, SlotRange, Time};
use tercet_simdisk::SimulatedFileSystem;
use tercet_storage::node::{
    BatchOutcome, BatchWriter, CopyReceiver, FragmentAssembler, FragmentError, StorageNode,
};

use super::log_streams::LogStreams;
use crate::config::Config;
use crate::context::{Context, HostId, Timer};
use crate::controller::Session;
use crate::network::{Packet, Socket};

const BLOCKED_RETRY_DELAY: Duration = Duration::from_millis(500);
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

pub struct StorageProcess {
    host: HostId,
    pub node: StorageNode<SimulatedFileSystem>,
    pub needs_batch: bool,
    writer: BatchWriter<SimulatedFileSystem>,
    is_writing: bool,
    max_disk_latency: Duration,
    /// The sampled slots.
    slots: Vec<Slot>,

    lease_sockets: BTreeMap<Socket, Hello>,
    confirmation_sockets: BTreeMap<Socket, Hello>,
    /// With the packets that are unread because of a hold.
    append_sockets: BTreeMap<Socket, Vec<Packet>>,
    assemblers: BTreeMap<Socket, FragmentAssembler<SimulatedFileSystem>>,
    copies: BTreeMap<Socket, (CopyReceiver<SimulatedFileSystem>, Time)>,
    log_streams: LogStreams,
}

/// The server logs any other error, and retries the work later.
fn keep_fatal_error<T>(result: Result<T>) -> Result<()> {
    match result {
        Err(error) if error.is_fatal() => Err(error),
        Err(error) => {
            tracing::info!(%error, "a storage task failed");
            Ok(())
        }
        Ok(_) => Ok(()),
    }
}

/// Real responses are split by size. This lets faults interrupt the simulation's small ones.
pub(super) fn send_items_separately(
    context: &mut Context,
    socket: Socket,
    mut response: ReadResponse,
) {
    let split_count = response.items.len().saturating_sub(1);
    for item in response.items.drain(..split_count) {
        let part = ReadResponse::new(response.request_id, vec![item], false);
        context.send(socket, Packet::ReadResponse(part));
    }
    context.send(socket, Packet::ReadResponse(response));
}

impl StorageProcess {
    pub fn new(
        host: HostId,
        config: &Config,
        node: StorageNode<SimulatedFileSystem>,
        writer: BatchWriter<SimulatedFileSystem>,
    ) -> Self {
        Self {
            host,
            node,
            needs_batch: true,
            writer,
            is_writing: false,
            max_disk_latency: config.max_disk_latency,
            slots: config.iter_sampled_slots(SlotRange::ALL).collect(),

            lease_sockets: BTreeMap::new(),
            confirmation_sockets: BTreeMap::new(),
            append_sockets: BTreeMap::new(),
            assemblers: BTreeMap::new(),
            copies: BTreeMap::new(),
            log_streams: LogStreams::default(),
        }
    }

    pub fn handle_timer(
        &mut self,
        context: &mut Context,
        session: &Session,
        timer: Timer,
        stall_deadline: Time,
    ) -> Result<()> {
        let remaining_stall = stall_deadline.duration_since(context.now);
        match timer {
            Timer::DiskWrite if remaining_stall.is_zero() => self.finish_batch(context, session)?,
            Timer::DiskWrite => context.set_timer(self.host, timer, remaining_stall),
            Timer::Tick => {
                if remaining_stall.is_zero() {
                    self.run_background_work(context)?;
                }
                self.send_report(context, session);
                self.log_streams.report_progress(context);
                self.needs_batch = true;
            }
            _ => {
                if context.read_clock(self.host) >= self.node.get_report_time() {
                    self.send_report(context, session);
                }
                context.set_deadline(self.host, self.node.get_report_time());
                self.needs_batch = true;
            }
        }
        Ok(())
    }

    fn run_background_work(&mut self, context: &mut Context) -> Result<()> {
        let (engine, now) = (self.node.engine(), context.read_clock(self.host));
        keep_fatal_error(self.node.run_maintenance(now))?;
        for _ in 0..3 {
            keep_fatal_error(match context.random.random_range(0..16) {
                0 => engine.run_scrub_step(),
                1..5 => engine.run_compaction_step(&mut drop),
                5..10 => engine.run_flush_step(&mut drop),
                10 => self.node.plan_hot_copies(now).and_then(|batches| {
                    context.statistics.hot_copy_updates += batches.len() as u64;
                    let update = |batch| engine.update_hot_copies(batch, &mut drop);
                    batches.iter().try_for_each(update).map(|()| true)
                }),
                _ => engine.run_wal_step(),
            })?;
        }
        for (socket, (receiver, _)) in
            self.copies.extract_if(.., |_, (_, deadline)| *deadline <= now)
        {
            context.close(socket);
            keep_fatal_error(receiver.finish(&self.node, now))?;
        }
        Ok(())
    }

    fn send_report(&self, context: &mut Context, session: &Session) {
        let mut report = self.node.build_report(context.read_clock(self.host));
        report.learner_ready = self.add_unsampled_slots(&report.learner_ready, &session.topology);
        session.send(context, Packet::StorageReport(self.node.id(), Arc::new(report)));
        context.set_deadline(self.host, self.node.get_report_time());
    }

    /// The slots without logs are copied together with the sampled slots of their range.
    fn add_unsampled_slots(
        &self,
        ready_slots: &[SlotRange],
        topology: &Topology,
    ) -> Vec<SlotRange> {
        let is_ready = |slot: &Slot| ready_slots.iter().any(|range| range.contains(*slot));
        let ranges = (topology.slots)
            .project(|placement| (placement.get_learner() == Some(self.node.id())).then_some(()));
        let find_ready_parts = |(range, ()): (SlotRange, ())| match self
            .slots
            .iter()
            .filter(|&&slot| range.contains(slot))
            .all(is_ready)
        {
            true => vec![range],
            false => ready_slots.iter().filter_map(|ready| ready.intersect(range)).collect(),
        };
        ranges.into_iter().flat_map(find_ready_parts).collect()
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        session: &Session,
        socket: Socket,
        packet: Packet,
    ) -> Result<()> {
        let now = context.read_clock(self.host);
        if let Some(held_packets) = self.append_sockets.get_mut(&socket)
            && self.node.lock_silent_owners().check_admission(socket.into(), now) == Admission::Hold
            // The server notices the end of a connection only when it reads.
            && !(held_packets.is_empty() && matches!(packet, Packet::Closed))
        {
            context.statistics.held_messages += 1;
            held_packets.push(packet);
            return Ok(());
        }
        self.process_packet(context, session, socket, packet)?;
        if !self.node.lock_silent_owners().take_admission_change() {
            return Ok(());
        }
        for socket in Vec::from_iter(self.append_sockets.keys().copied()) {
            let admission = self.node.lock_silent_owners().check_admission(socket.into(), now);
            let packets = match admission {
                Admission::Hold => continue,
                Admission::Accept => std::mem::take(self.append_sockets.entry(socket).or_default()),
                Admission::Disconnect => {
                    context.close(socket);
                    vec![Packet::Closed]
                }
            };
            for packet in packets {
                self.process_packet(context, session, socket, packet)?;
            }
        }
        Ok(())
    }

    fn process_packet(
        &mut self,
        context: &mut Context,
        session: &Session,
        socket: Socket,
        packet: Packet,
    ) -> Result<()> {
        let (node, now) = (&self.node, context.read_clock(self.host));
        match packet {
            Packet::Writer(WriterMessage::Hello(hello))
            | Packet::LeaseRequest(
                LeaseRequest::Hello(hello) | LeaseRequest::ConfirmationHello(hello),
            ) if node.lock_replica().handle_hello(&hello).is_err() => context.close(socket),
            Packet::Writer(WriterMessage::Fragment(fragment)) => {
                let assembler = self.assemblers.entry(socket);
                let assembler = assembler.or_insert_with(|| FragmentAssembler::new(socket.into()));
                let receipt = match assembler.handle_fragment(node, &fragment) {
                    Err(FragmentError::Engine(error)) => return Err(error),
                    result => result.expect("a valid fragment"),
                };
                context.send(socket, Packet::Replica(ReplicaMessage::FragmentProcessed(receipt)));
                self.needs_batch = true;
            }
            Packet::Writer(WriterMessage::CancelFragments(slot)) => {
                self.assemblers.entry(socket).and_modify(|assembler| assembler.cancel_record(slot));
            }
            Packet::Writer(message) => {
                if let WriterMessage::Hello(Hello { incarnation, .. }) = message {
                    node.lock_silent_owners().add_append_connection(
                        socket.into(),
                        incarnation,
                        now,
                    );
                    self.append_sockets.insert(socket, Vec::new());
                }
                let message = message.unpack_records().expect("valid records");
                node.lock_replica()
                    .handle_message(socket.into(), message, now)
                    .expect("a valid message");
                self.needs_batch = true;
            }
            Packet::LeaseRequest(LeaseRequest::Hello(hello)) => {
                node.open_lease_connection(&hello, socket.into(), now).expect("a valid Hello");
                self.lease_sockets.insert(socket, hello);
            }
            Packet::LeaseRequest(LeaseRequest::ConfirmationHello(hello)) => {
                self.confirmation_sockets.insert(socket, hello);
            }
            Packet::LeaseRequest(request) if self.confirmation_sockets.contains_key(&socket) => {
                let (hello, clocks) =
                    (&self.confirmation_sockets[&socket], context.read_clocks(self.host));
                let grant = node.grant_leases(hello, &request, clocks).expect("a valid request");
                context.send(socket, Packet::LeaseGrant(grant));
            }
            Packet::LeaseRequest(request) => {
                let (hello, clocks) =
                    (&self.lease_sockets[&socket], context.read_clocks(self.host));
                let grant = node.handle_lease_request(hello, socket.into(), &request, clocks);
                if let Some(grant) = grant.expect("a valid request") {
                    context.send(socket, Packet::LeaseGrant(grant));
                }
                if node.has_unreported_return() {
                    self.send_report(context, session);
                }
            }
            Packet::ReadRequest(ref request)
                if let ReadOperation::FollowLog { starts, .. } = &request.operation =>
            {
                self.log_streams.open_stream(context, node, socket, starts);
            }
            Packet::ReadRequest(ref request)
                if let ReadOperation::ReadRecentLog { starts, includes_uncommitted } =
                    &request.operation =>
            {
                let response =
                    node.read_recent_log(request.request_id, starts, *includes_uncommitted);
                context.send(socket, Packet::ReadResponse(response));
            }
            Packet::ReadRequest(request) => {
                let is_data_read = request.operation.get_scan_targets().is_some()
                    || matches!(
                        request.operation,
                        ReadOperation::Fetch { .. } | ReadOperation::ScanRanges { .. }
                    );
                context.statistics.data_reads += u64::from(is_data_read);
                node.serve_read(&request, &mut |response| {
                    send_items_separately(context, socket, response);
                    ControlFlow::Continue(())
                });
            }
            packet if self.copies.contains_key(&socket) => {
                self.handle_copy_packet(context, socket, packet)?
            }
            Packet::Closed => {
                node.lock_replica().handle_disconnect(socket.into());
                node.lock_silent_owners().remove_append_connection(socket.into());
                self.append_sockets.remove(&socket);
                self.confirmation_sockets.remove(&socket);
                self.assemblers.remove(&socket);
                self.log_streams.close_stream(socket);
                if let Some(hello) = self.lease_sockets.remove(&socket) {
                    node.close_lease_connection(&hello, socket.into(), now);
                    self.send_report(context, session);
                }
            }
            packet => unreachable!("a storage node received {packet:?}"),
        }
        Ok(())
    }

    fn handle_copy_packet(
        &mut self,
        context: &mut Context,
        socket: Socket,
        packet: Packet,
    ) -> Result<()> {
        let now = context.read_clock(self.host);
        let (mut receiver, _) = self.copies.remove(&socket).expect("the socket belongs to a copy");
        self.needs_batch = true;
        if let Packet::ReadResponse(response) = packet {
            let result = (receiver.handle_items(&self.node, response.items, now))
                .and_then(|()| receiver.has_reached_limit(&self.node));
            if matches!(result, Ok(false)) && !response.is_last {
                self.copies.insert(socket, (receiver, now + COPY_TIMEOUT));
                return Ok(());
            }
            keep_fatal_error(result)?;
        }
        context.close(socket);
        keep_fatal_error(receiver.finish(&self.node, now))
    }

    pub fn start_batch(&mut self, context: &mut Context, session: &Session) -> Result<()> {
        if self.is_writing || !std::mem::take(&mut self.needs_batch) {
            return Ok(());
        }
        self.is_writing = true;
        if !self.writer.take_batch(&self.node) {
            return self.finish_batch(context, session);
        }
        let latency = context.draw_duration(self.max_disk_latency);
        context.set_timer(self.host, Timer::DiskWrite, latency);
        Ok(())
    }

    fn finish_batch(&mut self, context: &mut Context, session: &Session) -> Result<()> {
        let now = context.read_clock(self.host);
        let BatchOutcome::Durable { wal_position } = self.writer.write_batch(&self.node)? else {
            context.set_timer(self.host, Timer::DiskWrite, BLOCKED_RETRY_DELAY);
            return Ok(());
        };
        self.is_writing = false;
        let mut replica = self.node.lock_replica();
        replica.handle_writes_durable(wal_position, now);
        while let Some((connection, message)) = replica.poll_message() {
            context.send(connection.into(), Packet::Replica(message));
        }
        let own_id = self.node.id();
        let (own_requests, requests): (Vec<_>, Vec<_>) = replica
            .poll_copy_requests(now)
            .into_iter()
            .partition(|request| request.storage_node == own_id);
        for request in requests {
            match session.connect_to_storage(context, self.host, request.storage_node) {
                Some(socket) => {
                    self.copies.insert(
                        socket,
                        (CopyReceiver::new(request.request_id), now + COPY_TIMEOUT),
                    );
                    context.send(socket, Packet::ReadRequest(Box::new(request)));
                }
                None => replica.handle_copy_end(request.request_id, Vec::new(), now),
            }
        }
        drop(replica);
        self.log_streams.send_commits(context, &self.node);
        for request in own_requests {
            context.statistics.witness_log_reads += 1;
            let receiver = CopyReceiver::new(request.request_id);
            keep_fatal_error(receiver.read_witness_log(&self.node, &mut drop))?;
            keep_fatal_error(receiver.finish(&self.node, now))?;
        }
        if let Some(deadline) = self.node.lock_replica().get_copy_deadline() {
            context.set_deadline(self.host, deadline);
        }
        Ok(())
    }
}
