//! Ordered connections between simulated hosts.
//!
//! As with TCP, a lost or blocked packet is delayed and keeps its order. Data is lost only when a
//! connection ends, and the two ends learn of that at different times.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tercet_cluster::{
    ClientCommand, CommandResult, ComputeReport, StorageReport, Topology, TopologyDelta,
};
use tercet_log::message::{
    IndexAnswer, IndexProbe, LeaseGrant, LeaseRequest, ReadRequest, ReadResponse, ReplicaMessage,
    WriterMessage,
};
use tercet_log::replica::ConnectionId;
use tercet_log::{Incarnation, NodeId, Time};

use crate::context::{Context, Event, HostId, ZONE_NAMES};

const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
/// The caller's `TCP_USER_TIMEOUT`.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub enum Packet {
    Writer(WriterMessage),
    Replica(ReplicaMessage),
    LeaseRequest(LeaseRequest),
    LeaseGrant(LeaseGrant),
    ReadRequest(Box<ReadRequest>),
    ReadResponse(ReadResponse),
    IndexProbe(IndexProbe),
    IndexAnswer(IndexAnswer),
    Command(u64, Box<ClientCommand>),
    CommandResult(u64, CommandResult),
    Subscribe,
    Topology(Arc<Topology>),
    TopologyDelta(Arc<TopologyDelta>),
    StorageReport(NodeId, Arc<StorageReport>),
    ComputeReport(NodeId, Incarnation, Arc<ComputeReport>),
    Closed,
}

/// One end of a connection. Even values are callers, and the next value is the listener's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket(u32);

impl Socket {
    pub fn is_accepted(self) -> bool {
        self > self.peer()
    }

    fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

impl From<Socket> for ConnectionId {
    fn from(socket: Socket) -> Self {
        Self(socket.0.into())
    }
}

impl From<ConnectionId> for Socket {
    fn from(connection: ConnectionId) -> Self {
        Self(connection.0 as u32)
    }
}

struct SocketState {
    host: HostId,
    is_open: bool,
    inbox: VecDeque<Packet>,
    last_delivery_time: Time,
}

pub struct Network {
    sockets: Vec<SocketState>,
    /// By sender and receiver, when packets pass again.
    block_deadlines: Vec<Vec<Time>>,
    pub max_latency: Duration,
    /// By zone, the time that is added to each packet that enters or leaves it.
    pub zone_delays: [Duration; ZONE_NAMES.len()],
    pub loss_probability: f64,
}

impl Network {
    pub fn new(host_count: usize, max_latency: Duration, loss_probability: f64) -> Self {
        let block_deadlines = vec![vec![Time(0); host_count]; host_count];
        let (sockets, zone_delays) = Default::default();
        Self { sockets, block_deadlines, max_latency, zone_delays, loss_probability }
    }

    pub fn block_link(&mut self, sender: HostId, receiver: HostId, deadline: Time) {
        let current = &mut self.block_deadlines[sender][receiver];
        *current = deadline.max(*current);
    }

    pub fn list_open_sockets(&self, host: HostId) -> Vec<Socket> {
        let sockets = (0..).map(Socket).zip(&self.sockets);
        sockets
            .filter(|(_, state)| state.is_open && state.host == host)
            .map(|(socket, _)| socket)
            .collect()
    }

    fn get_state(&mut self, socket: Socket) -> &mut SocketState {
        &mut self.sockets[socket.0 as usize]
    }
}

impl Context {
    /// Returns `None` if the handshake would fail or time out.
    pub fn connect(&mut self, caller: HostId, listener: HostId) -> Option<Socket> {
        let deadlines = &self.network.block_deadlines;
        let host = &self.hosts[listener];
        let ready_time = deadlines[caller][listener].max(deadlines[listener][caller]);
        if !host.is_listening || ready_time.max(host.pause_deadline) > self.now {
            return None;
        }
        let socket = Socket(self.network.sockets.len() as u32);
        self.network.sockets.extend([caller, listener].map(|host| SocketState {
            host,
            is_open: true,
            inbox: VecDeque::new(),
            last_delivery_time: self.now,
        }));
        Some(socket)
    }

    pub fn send(&mut self, socket: Socket, packet: Packet) {
        let &mut SocketState { host: sender, is_open, .. } = self.network.get_state(socket);
        if !is_open && !matches!(packet, Packet::Closed) {
            return;
        }
        let receiver = self.network.get_state(socket.peer()).host;
        let mut delay = self.draw_duration(self.network.max_latency)
            + self.get_added_latency(sender).max(self.get_added_latency(receiver));
        let zones = [sender, receiver].map(|host| self.hosts[host].zone);
        if zones[0] != zones[1] {
            delay += zones.iter().map(|&zone| self.network.zone_delays[zone]).sum::<Duration>();
        }
        if self.random.random_bool(self.network.loss_probability) {
            delay += RETRANSMISSION_DELAY;
        }
        let deadlines = &self.network.block_deadlines;
        let ready_time = deadlines[sender][receiver].max(deadlines[receiver][sender]);
        if socket < socket.peer() && ready_time > self.now + UNACKNOWLEDGED_TIMEOUT {
            self.schedule_event(self.now + UNACKNOWLEDGED_TIMEOUT, Event::Abort(socket));
        }
        self.enqueue_packet(socket.peer(), packet, self.now + delay);
    }

    fn enqueue_packet(&mut self, socket: Socket, packet: Packet, arrival_time: Time) {
        let state = self.network.get_state(socket);
        let time = arrival_time.max(state.last_delivery_time);
        state.last_delivery_time = time;
        state.inbox.push_back(packet);
        self.schedule_event(time, Event::Deliver(socket));
    }

    /// The peer still receives what was sent, and then `Closed`.
    pub fn close(&mut self, socket: Socket) {
        if std::mem::take(&mut self.network.get_state(socket).is_open) {
            self.send(socket, Packet::Closed);
        }
    }

    /// Loses what `socket` has sent and the peer has not received. The peer sees it close.
    pub fn discard_sent_packets(&mut self, socket: Socket) {
        self.network
            .get_state(socket.peer())
            .inbox
            .iter_mut()
            .for_each(|packet| *packet = Packet::Closed);
    }

    /// Delays all that `socket` sends from now on until `deadline`.
    pub fn delay_sending(&mut self, socket: Socket, deadline: Time) {
        let time = &mut self.network.get_state(socket.peer()).last_delivery_time;
        *time = deadline.max(*time);
    }

    /// Handles [`Event::Deliver`], and returns the packet if its process is to receive it now.
    pub fn take_packet(&mut self, socket: Socket) -> Option<(HostId, Packet)> {
        let sender = self.network.get_state(socket.peer()).host;
        let host = self.network.get_state(socket).host;
        let ready_time =
            self.network.block_deadlines[sender][host].max(self.hosts[host].pause_deadline);
        if self.postpone_event(ready_time, Event::Deliver(socket)) {
            return None;
        }
        let state = self.network.get_state(socket);
        let packet = state.inbox.pop_front().expect("each event has a packet");
        let is_closing = matches!(packet, Packet::Closed);
        if state.is_open {
            state.is_open = !is_closing;
            return Some((host, packet));
        }
        None
    }

    /// Handles [`Event::Abort`]: the process sees an error, and what it has not read is lost.
    pub fn abort_socket(&mut self, socket: Socket) -> Option<(HostId, Packet)> {
        let &mut SocketState { host, is_open, .. } = self.network.get_state(socket);
        if !is_open || self.postpone_event(self.hosts[host].pause_deadline, Event::Abort(socket)) {
            return None;
        }
        if self.random.random() {
            self.discard_sent_packets(socket);
        }
        self.close(socket);
        Some((host, Packet::Closed))
    }
}
