//! A compute process's append and lease connections.

use std::time::Duration;

use tercet_log::message::{Hello, LeaseGrant, LeaseRequest, WriterMessage};
use tercet_log::{Epoch, LogPosition, NodeId, SlotRange};

use super::ComputeProcess;
use crate::context::Context;
use crate::network::{Packet, Socket};

#[derive(Default)]
pub struct Link {
    append: Option<Socket>,
    lease: Option<Socket>,
    /// Of the last renewal on the current connection.
    pub round_trip: Option<Duration>,
}

impl ComputeProcess {
    pub(super) fn update_links(&mut self, context: &mut Context) {
        let lifecycle = self.lifecycle.as_ref().expect("only a registered node has links");
        let nodes = lifecycle.collect_storage_nodes(&self.session.topology);
        for (node, link) in self.links.extract_if(.., |node, _| !nodes.contains(node)) {
            link.append.into_iter().chain(link.lease).for_each(|socket| context.close(socket));
            self.writer.handle_disconnected(node);
        }
        for &node in &nodes {
            self.writer.set_min_boot_count(node, self.session.topology.get_min_boot_count(node));
        }
        if nodes.len() > self.links.len() {
            for node in nodes {
                self.links.entry(node).or_default();
            }
            self.connect_links(context);
        }
    }

    pub(super) fn connect_links(&mut self, context: &mut Context) {
        for (&node, link) in &mut self.links {
            let hello = Hello {
                compute_node: self.node,
                incarnation: self.incarnation,
                storage_node: node,
                witnessed_mark: self.writer.witnessed_mark(node),
            };
            let mut connect = |packet| {
                let socket = self.session.connect_to_storage(context, self.host, node)?;
                context.send(socket, packet);
                Some(socket)
            };
            if link.append.is_none() {
                link.append = connect(Packet::Writer(WriterMessage::Hello(hello)))
                    .inspect(|_| self.writer.handle_connected(node));
            }
            if link.lease.is_none() {
                link.lease = connect(Packet::LeaseRequest(LeaseRequest::Hello(hello)));
            }
        }
    }

    pub(super) fn close_append_connection(&mut self, context: &mut Context, node: NodeId) {
        if let Some(socket) = self.links.get_mut(&node).and_then(|link| link.append.take()) {
            context.close(socket);
            self.writer.handle_disconnected(node);
        }
    }

    pub(super) fn renew_leases(&mut self, context: &mut Context) {
        for (&node, link) in &self.links {
            if let Some(socket) = link.lease {
                let request = self.lease_holder.build_renewal(node, context.read_clocks(self.host));
                context.send(socket, Packet::LeaseRequest(request));
            }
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
            if let Some(socket) = self.links.get(&node).and_then(|link| link.lease) {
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
        let link = links.find(|(_, link)| [link.append, link.lease].contains(&Some(socket)));
        let (&node, link) = link.expect("every open socket belongs to a link");
        match packet {
            Packet::Replica(message) => {
                self.writer.handle_message(node, message, context.read_clock(self.host))
            }
            Packet::LeaseGrant(grant) => self.handle_grant(context, node, &grant),
            _ if link.lease == Some(socket) => (link.lease, link.round_trip) = (None, None),
            _ => self.close_append_connection(context, node),
        }
    }

    fn handle_grant(&mut self, context: &Context, node: NodeId, grant: &LeaseGrant) {
        let outcome = self.lease_holder.handle_grant(node, grant);
        if let Some(send_time) = outcome.send_time {
            let round_trip = context.read_clock(self.host).duration_since(send_time.monotonic);
            self.links.entry(node).or_default().round_trip = Some(round_trip);
        }
        let lifecycle = self.lifecycle.as_mut().expect("only a registered node has links");
        for (range, epoch) in outcome.fenced_slots {
            for (&slot, owned) in self.slots.range_mut(range.iter()) {
                if owned.claim.epoch == epoch {
                    owned.is_serving = false;
                    self.writer.remove(slot);
                    lifecycle.handle_fenced(slot, epoch);
                }
            }
        }
        self.renewal_times.extend(outcome.renewed_leases);
    }

    pub(super) fn send_messages(&mut self, context: &mut Context) {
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
                context.send(socket, Packet::Writer(message));
            }
        }
    }
}
