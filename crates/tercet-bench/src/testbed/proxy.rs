//! A TCP proxy that delays, blocks and resets the links between nodes.
//!
//! It reproduces what an application sees of IP faults through TCP: a partition holds bytes until
//! it heals, and a lost packet delays itself and everything behind it.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use mio::net::{TcpListener, TcpStream};
use tercet_net::Preamble;
use tercet_testkit::{Node, NodeIndex};

use super::{FaultKind, FaultTargets, PRIVATE_HOST};
use crate::affinity::PROXY_THREAD_NAME;
use crate::poller::Poller;
use crate::traffic::{CountedSocket, TrafficCounter};

const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);
const LOSS_PROBABILITY: f64 = 0.01;
/// The share of losses that are repaired by a retransmission timeout instead of a fast retransmit.
const TIMEOUT_PROBABILITY: f64 = 0.1;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The receive window of one direction of a connection.
const MAX_BUFFERED_BYTES: usize = 6 << 20;
/// Bounds the time for which a bulk transfer delays the other connections of its thread.
const MAX_TURN_BYTES: usize = 32 << 10;
const SCAN_INTERVAL: Duration = Duration::from_millis(10);
const FIRST_LISTENER_TOKEN: usize = usize::MAX / 2;

/// The number of active faults of each kind on one direction of a link.
#[derive(Default)]
struct Link {
    partition_count: AtomicI32,
    delay_count: AtomicI32,
    loss_count: AtomicI32,
    /// Never decreases. A connection ends when it changes.
    reset_count: AtomicI32,
    base_delay_ns: AtomicU64,
}

impl Link {
    fn set_round_trip(&self, round_trip: Duration) {
        self.base_delay_ns.store(round_trip.as_nanos() as u64 / 2, Relaxed);
    }

    fn sample_delay(&self) -> Duration {
        let delay = Duration::from_nanos(self.base_delay_ns.load(Relaxed))
            + SLOW_ROUND_TRIP / 2 * self.delay_count.load(Relaxed) as u32;
        if self.loss_count.load(Relaxed) == 0 || !rand::random_bool(LOSS_PROBABILITY) {
            return delay;
        }
        3 * delay + RETRANSMISSION_TIMEOUT * rand::random_bool(TIMEOUT_PROBABILITY).into()
    }
}

pub(super) struct ProxyConfig {
    /// Each advertised address, with its node. It is forwarded to the same port of [`PRIVATE_HOST`].
    pub listeners: Vec<(String, NodeIndex)>,
    pub zone_round_trip: Duration,
    /// Whether callers identify themselves. If not, every connection is assumed to cross zones.
    pub has_preamble: bool,
    pub thread_count: usize,
    pub is_busy_polling: bool,
}

struct Network {
    nodes: Vec<Node>,
    zone_traffic: TrafficCounter,
    /// Indexed by sender, then by receiver.
    links: Vec<Vec<Link>>,
    /// The link of callers that are not nodes, or cannot be identified.
    default_link: Link,
    has_preamble: bool,
    is_stopping: AtomicBool,
}

pub(super) struct Proxy {
    network: Arc<Network>,
    threads: Vec<JoinHandle<()>>,
}

impl Proxy {
    pub fn start(nodes: &[Node], config: &ProxyConfig) -> anyhow::Result<Self> {
        let create_link = |crosses_zones: bool| {
            let link = Link::default();
            link.set_round_trip(config.zone_round_trip * crosses_zones.into());
            link
        };
        let create_row = |sender: &Node| {
            nodes.iter().map(|receiver| create_link(sender.zone != receiver.zone)).collect()
        };
        let network = Arc::new(Network {
            nodes: nodes.to_vec(),
            zone_traffic: TrafficCounter::default(),
            links: nodes.iter().map(create_row).collect(),
            default_link: create_link(!config.has_preamble),
            has_preamble: config.has_preamble,
            is_stopping: false.into(),
        });
        let mut proxy = Self { network, threads: Vec::new() };
        for thread_index in 0..config.thread_count.min(config.listeners.len()) {
            let poller = Poller::new(config.is_busy_polling)?;
            let mut listeners = Vec::new();
            for (address, node_index) in
                config.listeners.iter().skip(thread_index).step_by(config.thread_count)
            {
                let mut listener = TcpListener::bind(address.parse()?)?;
                poller.register(&mut listener, FIRST_LISTENER_TOKEN + listeners.len())?;
                listeners.push((listener, *node_index));
            }
            let network = proxy.network.clone();
            let builder = std::thread::Builder::new().name(PROXY_THREAD_NAME.to_owned());
            let relay = move || relay_connections(&network, poller, &listeners);
            proxy.threads.push(builder.spawn(relay)?);
        }
        Ok(proxy)
    }

    pub fn get_zone_traffic(&self) -> TrafficCounter {
        self.network.zone_traffic.clone()
    }

    /// Replaces [`ProxyConfig::zone_round_trip`] between two nodes.
    pub fn set_round_trip(&self, first: NodeIndex, second: NodeIndex, round_trip: Duration) {
        self.network.links[first][second].set_round_trip(round_trip);
        self.network.links[second][first].set_round_trip(round_trip);
    }

    /// Adds (`change` 1) or removes (`change` -1) a network fault.
    pub fn change_links(&self, kind: FaultKind, targets: &FaultTargets, change: i32) {
        let change_link = |sender: NodeIndex, receiver: NodeIndex| {
            let link = &self.network.links[sender][receiver];
            match kind {
                FaultKind::Reset => link.reset_count.fetch_add(change.max(0), Relaxed),
                FaultKind::Delay => link.delay_count.fetch_add(change, Relaxed),
                FaultKind::LossyDelay => {
                    link.delay_count.fetch_add(change, Relaxed);
                    link.loss_count.fetch_add(change, Relaxed)
                }
                _ => link.partition_count.fetch_add(change, Relaxed),
            };
        };
        for &node in &targets.nodes {
            for &peer in &targets.peers {
                change_link(node, peer);
                if kind != FaultKind::OneWay {
                    change_link(peer, node);
                }
            }
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.network.is_stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().expect("a proxy thread panicked"));
    }
}

/// One direction of a connection.
struct Pipe<'a> {
    link: &'a Link,
    bytes: VecDeque<u8>,
    /// The delivery time and length of each read that is still delayed.
    delayed: VecDeque<(Instant, usize)>,
    deliverable_length: usize,
    is_readable: bool,
    is_writable: bool,
    is_hangup_pending: bool,
    has_source_closed: bool,
}

impl<'a> Pipe<'a> {
    fn new(link: &'a Link) -> Self {
        Self {
            link,
            bytes: VecDeque::new(),
            delayed: VecDeque::new(),
            deliverable_length: 0,
            is_readable: false,
            is_writable: false,
            is_hangup_pending: false,
            has_source_closed: false,
        }
    }

    fn receive(&mut self, mut source: &TcpStream, scratch: &mut [u8], now: Instant) {
        if self.can_receive() {
            match source.read(scratch) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Ok(0) | Err(_) => self.has_source_closed = true,
                Ok(length) => {
                    self.bytes.extend(&scratch[..length]);
                    self.delayed.push_back((now + self.link.sample_delay(), length));
                    self.is_readable = length == scratch.len() || self.is_hangup_pending;
                }
            }
        }
    }

    fn deliver(&mut self, mut destination: &TcpStream, now: Instant) {
        while let Some((_, length)) = self.delayed.pop_front_if(|chunk| chunk.0 <= now) {
            self.deliverable_length += length;
        }
        if self.can_deliver() {
            let front = self.bytes.as_slices().0;
            let max_length = self.deliverable_length.min(MAX_TURN_BYTES);
            let length = match destination.write(&front[..front.len().min(max_length)]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // The opposite pipe reports the failure, after the bytes that it still holds.
                result => result.unwrap_or(self.deliverable_length),
            };
            self.is_writable = length > 0;
            self.bytes.drain(..length);
            self.deliverable_length -= length;
        }
    }

    fn can_receive(&self) -> bool {
        // A receiver that is slower than the link fills the sockets' buffers, and not this one.
        let has_space = self.bytes.len() < MAX_BUFFERED_BYTES
            && (self.is_writable || self.deliverable_length < MAX_TURN_BYTES);
        self.is_readable && !self.has_source_closed && has_space
    }

    fn can_deliver(&self) -> bool {
        self.deliverable_length > 0 && self.is_writable && self.is_link_up()
    }

    /// Returns when the pipe has work that no event will announce.
    fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        let delivery_time = self.delayed.front().map(|chunk| chunk.0);
        (self.can_receive() || self.can_deliver()).then_some(now).or(delivery_time)
    }

    fn is_link_up(&self) -> bool {
        self.link.partition_count.load(Relaxed) == 0
    }

    fn is_finished(&self) -> bool {
        self.has_source_closed && self.bytes.is_empty() && self.is_link_up()
    }
}

/// A proxied connection. Index 0 is the caller's socket and the pipe that reads from it.
struct Session<'a> {
    sockets: [TcpStream; 2],
    counted_socket: Option<CountedSocket>,
    pipes: [Pipe<'a>; 2],
    /// The listening node, until the caller has been identified.
    unidentified_callee: Option<NodeIndex>,
    reset_count: i32,
}

impl<'a> Session<'a> {
    fn open(
        network: &'a Network,
        poller: &Poller,
        id: usize,
        caller: TcpStream,
        callee: NodeIndex,
    ) -> io::Result<Self> {
        let host = PRIVATE_HOST.parse().expect("PRIVATE_HOST is an IP address");
        let upstream = TcpStream::connect(SocketAddr::new(host, caller.local_addr()?.port()))?;
        let mut sockets = [caller, upstream];
        for (side, socket) in sockets.iter_mut().enumerate() {
            socket.set_nodelay(true)?;
            poller.register(socket, 2 * id + side)?;
        }
        Ok(Self {
            sockets,
            counted_socket: None,
            pipes: std::array::from_fn(|_| Pipe::new(&network.default_link)),
            unidentified_callee: network.has_preamble.then_some(callee),
            reset_count: 0,
        })
    }

    /// Moves all bytes that are due. Returns whether the session remains open.
    fn transfer(&mut self, network: &'a Network, scratch: &mut [u8], now: Instant) -> bool {
        for side in 0..2 {
            self.pipes[side].receive(&self.sockets[side], scratch, now);
            if !self.identify_caller(network) {
                return !self.pipes[0].has_source_closed;
            }
            self.pipes[side].deliver(&self.sockets[1 - side], now);
        }
        self.reset_count == self.pipes[0].link.reset_count.load(Relaxed)
            && !self.pipes.iter().any(Pipe::is_finished)
    }

    /// Selects the session's links. Returns false while the preamble is incomplete.
    fn identify_caller(&mut self, network: &'a Network) -> bool {
        let Some(callee) = self.unidentified_callee else { return true };
        let mut bytes: &[u8] = self.pipes[0].bytes.make_contiguous();
        let Some(Ok(preamble)) = Preamble::read(&mut bytes).now_or_never() else { return false };
        if let Some(caller) = network.nodes.iter().position(|node| node.address == preamble.address)
        {
            if network.nodes[caller].zone != network.nodes[callee].zone {
                let purpose = format!("{:?}", preamble.service);
                let counted_socket = network.zone_traffic.add_socket(&self.sockets[0], &purpose);
                self.counted_socket = Some(counted_socket.expect("cannot duplicate a socket"));
            }
            self.pipes[0].link = &network.links[caller][callee];
            self.pipes[1].link = &network.links[callee][caller];
            self.reset_count = self.pipes[0].link.reset_count.load(Relaxed);
        }
        self.unidentified_callee = None;
        true
    }
}

fn relay_connections(
    network: &Network,
    mut poller: Poller,
    listeners: &[(TcpListener, NodeIndex)],
) {
    let mut sessions = HashMap::<usize, Session>::new();
    let mut next_session_id = 0;
    let (mut ready, mut active_ids, mut scratch) =
        (Vec::new(), Vec::new(), vec![0; MAX_TURN_BYTES]);
    let (mut next_scan_time, mut wake_time) = (Instant::now(), Instant::now());
    while !network.is_stopping.load(Relaxed) {
        poller.wait(wake_time, &mut ready);
        for event in ready.drain(..) {
            if let Some(listener_index) = event.token.checked_sub(FIRST_LISTENER_TOKEN) {
                let (listener, callee) = &listeners[listener_index];
                while let Ok((caller, _)) = listener.accept() {
                    next_session_id += 1;
                    // On failure the caller sees its connection close, as if the node were down.
                    if let Ok(session) =
                        Session::open(network, &poller, next_session_id, caller, *callee)
                    {
                        sessions.insert(next_session_id, session);
                    }
                }
            } else if let Some(session) = sessions.get_mut(&(event.token / 2)) {
                let side = event.token % 2;
                session.pipes[side].is_readable = true;
                session.pipes[side].is_hangup_pending |= event.is_closed;
                session.pipes[1 - side].is_writable = true;
                active_ids.push(event.token / 2);
            }
        }
        let now = Instant::now();
        // Healed partitions and resets raise no event.
        if now >= next_scan_time {
            next_scan_time = now + SCAN_INTERVAL;
            active_ids.extend(sessions.keys());
        }
        wake_time = next_scan_time;
        active_ids.sort_unstable();
        active_ids.dedup();
        active_ids.retain(|id| {
            let Some(session) = sessions.get_mut(id) else { return false };
            if !session.transfer(network, &mut scratch, now) {
                sessions.remove(id);
                return false;
            }
            let delivery_time =
                session.pipes.iter().filter_map(|pipe| pipe.get_wake_time(now)).min();
            wake_time = wake_time.min(delivery_time.unwrap_or(wake_time));
            delivery_time.is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use tercet_net::Service;
    use tercet_testkit::{DEFAULT_TIMEOUT, PortBlock, Role};

    use super::*;

    #[test]
    fn link_faults_follow_the_preamble() {
        let mut ports = PortBlock::reserve(1);
        let port = ports.allocate(1);
        let nodes = [("a", "caller".to_owned()), ("b", format!("127.0.0.1:{port}"))].map(
            |(zone, address)| Node {
                role: Role::Storage,
                zone: zone.to_owned(),
                pid: 0,
                start_time: None,
                address,
                data_dir: None,
                argv: Vec::new(),
            },
        );
        let listener = std::net::TcpListener::bind((PRIVATE_HOST, port)).unwrap();
        let config = ProxyConfig {
            listeners: vec![(nodes[1].address.clone(), 1)],
            zone_round_trip: Duration::from_millis(30),
            has_preamble: true,
            thread_count: 1,
            is_busy_polling: false,
        };
        let proxy = Proxy::start(&nodes, &config).unwrap();
        let mut caller = std::net::TcpStream::connect(&nodes[1].address).unwrap();
        let mut preamble = Preamble {
            service: Service::Append,
            zone: "a".into(),
            address: "caller".into(),
            cluster_id: 0,
            target_address: String::new(),
        }
        .encode();
        caller.write_all(&preamble).unwrap();
        let mut callee = listener.accept().unwrap().0;
        callee.read_exact(&mut preamble).unwrap();

        let reply_direction = FaultTargets { nodes: vec![1], peers: vec![0] };
        proxy.change_links(FaultKind::OneWay, &reply_direction, 1);
        for round_trip in [config.zone_round_trip, 3 * config.zone_round_trip] {
            let start_time = Instant::now();
            caller.write_all(b"x").unwrap();
            callee.read_exact(&mut [0]).unwrap();
            assert!(start_time.elapsed() >= round_trip / 2);
            proxy.set_round_trip(1, 0, 3 * round_trip);
        }
        callee.write_all(b"y").unwrap();
        caller.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert_eq!(caller.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        caller.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
        proxy.change_links(FaultKind::OneWay, &reply_direction, -1);
        assert_eq!(caller.read(&mut [0]).unwrap(), 1);
        proxy.change_links(FaultKind::Reset, &reply_direction, 1);
        assert_eq!(caller.read(&mut [0]).unwrap(), 0);
    }
}
