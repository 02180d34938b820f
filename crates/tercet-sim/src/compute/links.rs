//! A compute process's append and lease connections.

use std::time::Duration;

use tercet_log::lease_holder::{CLOCK_READING_TIMEOUT, Channel};
use tercet_log::message::{Hello, LeaseRequest, WriterMessage};
use tercet_log::{Epoch, LogPosition, NodeId, SlotRange, Time};

use super::ComputeProcess;
use crate::config::Config;
use crate::context::{Context, ZONE_NAMES};
use crate::network::{Packet, Socket};

const CHANNELS: [Channel; 2] = [Channel::Periodic, Channel::Confirmation];

#[derive(Default)]
pub struct Link {
    append: Option<Socket>,
    /// An append connection that waits for a clock reading, and since when.
    new_append: Option<(Socket, Time)>,
    /// Indexed by [`Channel`].
    pub leases: [Option<Socket>; 2],
    /// Of the last renewal on the current connection.
    pub round_trip: Option<Duration>,
}

impl Link {
    fn list_sockets(&self) -> impl Iterator<Item = Socket> {
        [self.append, self.new_append.map(|entry| entry.0)].into_iter().chain(self.leases).flatten()
    }
}

impl ComputeProcess {
    pub(super) fn update_links(&mut self, context: &mut Context) {
        let lifecycle = self.lifecycle.as_ref().expect("only a registered node has links");
        let nodes = lifecycle.collect_storage_nodes(&self.session.topology);
        for (node, link) in self.links.extract_if(.., |node, _| !nodes.contains(node)) {
            link.list_sockets().for_each(|socket| context.close(socket));
            for channel in CHANNELS {
                self.lease_holder.set_connected(node, channel, false);
            }
            self.writer.handle_disconnected(node);
        }
        for &node in &nodes {
            self.writer.set_min_boot_count(node, self.session.topology.get_min_boot_count(node));
            let zone = &self.session.topology.storage_nodes[&node].zone;
            self.lease_holder.set_local(node, zone == ZONE_NAMES[context.hosts[self.host].zone]);
        }
        if nodes.len() > self.links.len() {
            for node in nodes {
                self.links.entry(node).or_default();
            }
            self.connect_links(context);
        }
    }

    fn build_hello(&self, node: NodeId) -> Hello {
        Hello {
            compute_node: self.node,
            incarnation: self.incarnation,
            storage_node: node,
            witnessed_mark: self.writer.witnessed_mark(node),
        }
    }

    pub(super) fn connect_links(&mut self, context: &mut Context) {
        let now = context.read_clock(self.host);
        for node in Vec::from_iter(self.links.keys().copied()) {
            let hello = self.build_hello(node);
            let link = self.links.entry(node).or_default();
            if link.append.is_none() && link.new_append.is_none() {
                let socket = self.session.connect_to_storage(context, self.host, node);
                link.new_append = socket.map(|socket| (socket, now));
            }
            let hellos = [LeaseRequest::Hello(hello), LeaseRequest::ConfirmationHello(hello)];
            for ((channel, hello), lease) in CHANNELS.into_iter().zip(hellos).zip(&mut link.leases)
            {
                if lease.is_none()
                    && let Some(socket) = self.session.connect_to_storage(context, self.host, node)
                {
                    context.send(socket, Packet::LeaseRequest(hello));
                    *lease = Some(socket);
                    self.lease_holder.set_connected(node, channel, true);
                }
            }
        }
    }

    /// Sends `Hello` on the new append connections, after withdrawing any misdated records.
    pub(super) fn open_append_connections(&mut self, context: &mut Context, config: &Config) {
        let now = context.read_clock(self.host);
        let is_ready = |(&node, link): (&NodeId, &Link)| {
            let (socket, start_time) = link.new_append?;
            let is_pending = self.lease_holder.is_clock_reading_pending(node, start_time, now);
            (!is_pending || now >= start_time + CLOCK_READING_TIMEOUT).then_some((node, socket))
        };
        for (node, socket) in Vec::from_iter(self.links.iter().filter_map(is_ready)) {
            self.withdraw_misdated_records(context, config);
            context.send(socket, Packet::Writer(WriterMessage::Hello(self.build_hello(node))));
            let link = self.links.entry(node).or_default();
            (link.append, link.new_append) = (Some(socket), None);
            self.writer.handle_connected(node);
        }
    }

    pub(super) fn close_append_connection(&mut self, context: &mut Context, node: NodeId) {
        if let Some(socket) = self.links.get_mut(&node).and_then(|link| link.append.take()) {
            context.close(socket);
            self.writer.handle_disconnected(node);
        }
    }

    pub(super) fn release_slots(&mut self, context: &mut Context, slots: &[(SlotRange, Epoch)]) {
        if slots.is_empty() {
            return;
        }
        for &(range, epoch) in slots {
            for (slot, _) in
                self.slots.extract_if(range.iter(), |_, owned| owned.claim.epoch == epoch)
            {
                self.writer.remove(slot);
            }
        }
        for (node, request) in self.lease_holder.release(slots) {
            if let Some(socket) =
                self.links.get(&node).and_then(|link| link.leases[Channel::Periodic as usize])
            {
                context.send(socket, Packet::LeaseRequest(request));
            }
        }
    }

    pub(super) fn handle_link_packet(
        &mut self,
        context: &mut Context,
        socket: Socket,
        packet: Packet,
    ) {
        let mut links = self.links.iter_mut();
        let link = links.find(|(_, link)| link.list_sockets().any(|other| other == socket));
        let (&node, link) = link.expect("every open socket belongs to a link");
        let channel =
            CHANNELS.into_iter().find(|&channel| link.leases[channel as usize] == Some(socket));
        match (packet, channel) {
            (Packet::Replica(message), _) => {
                self.writer.handle_message(node, message, context.read_clock(self.host))
            }
            (Packet::LeaseGrant(grant), Some(channel)) => {
                self.handle_grant(context, (node, channel), &grant)
            }
            (_, Some(channel)) => {
                link.leases[channel as usize] = None;
                link.round_trip = link.round_trip.filter(|_| channel != Channel::Periodic);
                self.writer.set_round_trip(node, link.round_trip);
                self.lease_holder.set_connected(node, channel, false);
            }
            _ if link.new_append.take().is_some() => {}
            _ => self.close_append_connection(context, node),
        }
    }

    pub(super) fn send_messages(&mut self, context: &mut Context) {
        self.writer.schedule_due_records(context.read_clock(self.host));
        while let Some(node) = self.writer.poll_ready_node() {
            while let Some(message) = self.writer.poll_message(node) {
                if let WriterMessage::Attach(attachments) = &message {
                    for attachment in attachments {
                        let history = &attachment.history;
                        let start = *history.entries().last().expect("an attachment has an epoch");
                        let lsn = start.lsn - 1;
                        let adopted =
                            LogPosition { epoch: history.find_epoch(lsn).unwrap_or_default(), lsn };
                        context.checker.record_epoch_start(attachment.slot, start, adopted);
                    }
                }
                let socket =
                    self.links[&node].append.expect("the writer sends only when connected");
                context.send(socket, Packet::Writer(message.pack_records()));
            }
        }
    }
}
