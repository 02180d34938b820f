//! Connects the production loads and fetcher to storage. Each read has its own connection.

use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use rand::RngExt;
use tercet_data::{FetchTicket, LoadedKey};
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest};
use tercet_log::{HashRange, NodeId, REPLICA_COUNT, Slot, Time};
use tercet_residency::{
    Confirmation, Fetched, FetcherOutput, Host, ReplicaDistance, acquire_ticket,
};

use super::ComputeProcess;
use super::host::StreamItems;
use crate::context::Context;
use crate::network::{Packet, Socket};
use crate::workload::KEYS;

pub type FetchToken = (Slot, FetchTicket);

pub enum PendingRead {
    Stream { items: StreamItems, idle_timeout: Duration, deadline: Time },
    Fetch(NodeId),
}

fn push_item(items: &StreamItems, item: io::Result<Option<ReadItem>>) {
    items.lock().expect("a panic ends the seed").push_back(item);
}

impl ComputeProcess {
    /// Fetches a random key, unless it is resident.
    pub(super) fn start_fetch(&mut self, context: &mut Context, slot: Slot) {
        let key = KEYS[context.random.random_range(0..KEYS.len())];
        let ticket = self
            .shared
            .lock()
            .tables
            .get_mut(&slot)
            .map(|held| acquire_ticket(&mut held.table, key));
        let Some((ticket, target)) = ticket.flatten().zip(self.shared.get_read_target(slot)) else {
            return;
        };
        let max_key_bytes = Some(self.shared.get_large_key_bytes());
        let (key, member_range) = (key.into(), HashRange::ALL);
        let operation = ReadOperation::Fetch { target, key, member_range, max_key_bytes };
        let replicas = self.session.topology.slots.get(slot).expect("it is owned").replicas;
        for node in replicas {
            self.fetcher.handle_connected(node, ReplicaDistance::default());
        }
        let is_down = replicas.map(|node| self.session.topology.storage_nodes[&node].is_down);
        self.fetcher.start_fetch(
            context.read_clock(self.host),
            replicas,
            ReadClass::Demand,
            operation,
            Some(Confirmation { is_down }),
            (slot, ticket),
        );
    }

    /// Returns whether a load has finished, or a fetch has found a large key.
    pub(super) fn advance_reads(&mut self, context: &mut Context) -> bool {
        let now = context.read_clock(self.host);
        let lifecycle = self.lifecycle.as_mut().expect("only a registered node reads");
        let load_count = self.loads.len();
        self.loads.retain_mut(|load| {
            let context = &mut std::task::Context::from_waker(Waker::noop());
            let Poll::Ready(outcome) = load.as_mut().poll(context) else { return true };
            lifecycle.handle_outcome(now, outcome);
            false
        });
        let mut has_advanced = self.loads.len() < load_count;
        context.statistics.loads += (load_count - self.loads.len()) as u64;

        let new_streams = std::mem::take(&mut self.shared.lock().new_streams);
        for (request, items) in new_streams {
            let replicas = self.session.topology.slots.get(request.slot).expect("a slot").replicas;
            let index = context.hosts[self.host].zone + request.replica_offset;
            let storage_node = replicas[(index + request.attempt as usize) % REPLICA_COUNT];
            let (class, operation, idle_timeout) =
                (request.class, request.operation, request.idle_timeout);
            match &operation {
                ReadOperation::PublishHotKeys { lists, .. } => {
                    for list in lists {
                        context.checker.record_hot_keys(list);
                        self.observe_list(list);
                    }
                    context.statistics.published_hot_key_lists += 1
                }
                ReadOperation::ScanRanges { .. } => context.statistics.hot_key_reads += 1,
                _ => {}
            }
            let read = PendingRead::Stream { items, idle_timeout, deadline: now + idle_timeout };
            let request = ReadRequest { request_id: 0, storage_node, class, operation };
            has_advanced |= !self.send_read(context, request, read);
        }
        while let Some(output) = self.fetcher.poll_output() {
            match output {
                FetcherOutput::Send(request) => {
                    let read = PendingRead::Fetch(request.storage_node);
                    self.send_read(context, request, read);
                }
                FetcherOutput::Complete(token, Ok(fetched)) => {
                    has_advanced |= self.finish_fetch(context, token, fetched);
                }
                FetcherOutput::Complete(_, Err(_)) => {}
                FetcherOutput::Disconnect(node) => {
                    let is_stuck = |read: &PendingRead| matches!(read, PendingRead::Fetch(other) if *other == node);
                    for (socket, _) in self.reads.extract_if(.., |_, read| is_stuck(read)) {
                        context.close(socket);
                    }
                }
            }
        }
        has_advanced
    }

    /// Returns false if the read has failed.
    fn send_read(
        &mut self,
        context: &mut Context,
        request: ReadRequest,
        read: PendingRead,
    ) -> bool {
        let socket = self.session.connect_to_storage(context, self.host, request.storage_node);
        let Some(socket) = socket else {
            self.fail_read(context, read);
            return false;
        };
        context.send(socket, Packet::ReadRequest(Box::new(request)));
        self.reads.insert(socket, read);
        true
    }

    fn fail_read(&mut self, context: &Context, read: PendingRead) {
        match read {
            PendingRead::Stream { items, .. } => push_item(&items, Err(io::Error::other("closed"))),
            PendingRead::Fetch(node) => {
                self.fetcher.handle_disconnected(context.read_clock(self.host), node);
            }
        }
    }

    /// Returns whether the key is large.
    fn finish_fetch(&mut self, context: &mut Context, token: FetchToken, fetched: Fetched) -> bool {
        let (slot, ticket) = token;
        match fetched {
            Fetched::Large { estimated_bytes } => {
                let (now, key) = (context.read_clock(self.host), ticket.key().to_vec().into());
                let lifecycle = self.lifecycle.as_mut().expect("only a registered node reads");
                lifecycle.demand_key(now, slot, key, estimated_bytes, Box::new(()));
                context.statistics.demanded_keys += 1;
                true
            }
            Fetched::Effects { chunks, .. } => {
                let loaded = LoadedKey::from_effects(&chunks.concat()).expect("valid effects");
                if let Some(held) = self.shared.lock().tables.get_mut(&slot) {
                    context.statistics.checked_fetches +=
                        u64::from(held.table.install_key(&ticket, loaded));
                    held.check_keys(slot);
                }
                false
            }
        }
    }

    /// Closes the streams that are idle, or whose load has dropped them.
    pub(super) fn expire_streams(&mut self, context: &mut Context) {
        let now = context.read_clock(self.host);
        let has_expired = |_: &Socket, read: &mut PendingRead| match read {
            PendingRead::Stream { items, deadline, .. } => {
                *deadline <= now || Arc::strong_count(items) == 1
            }
            PendingRead::Fetch(_) => false,
        };
        for (socket, read) in Vec::from_iter(self.reads.extract_if(.., has_expired)) {
            context.close(socket);
            self.fail_read(context, read);
        }
    }

    pub(super) fn handle_read_packet(
        &mut self,
        context: &mut Context,
        socket: Socket,
        packet: Packet,
    ) {
        let mut read = self.reads.remove(&socket).expect("the socket belongs to a read");
        let Packet::ReadResponse(response) = packet else { return self.fail_read(context, read) };
        let (now, is_last) = (context.read_clock(self.host), response.is_last);
        match &mut read {
            PendingRead::Fetch(node) => self.fetcher.handle_response(now, *node, response),
            PendingRead::Stream { items, idle_timeout, deadline } => {
                *deadline = now + *idle_timeout;
                response.items.iter().for_each(|item| self.observe_read_item(item));
                let end = is_last.then_some(None);
                for item in response.items.into_iter().map(Some).chain(end) {
                    push_item(items, Ok(item));
                }
            }
        }
        if is_last {
            context.close(socket);
        } else {
            self.reads.insert(socket, read);
        }
    }
}
