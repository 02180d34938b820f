//! The connections on which peers confirm this node's scans.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use tercet_engine::Pacer;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, Slot};
use tercet_net::{Connection, Service};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::Server;
use super::control::{ControlRequest, PEER_TIMEOUT};
use crate::node::PeerReader;

const MAX_IDLE_CONNECTION_COUNT: usize = 16;
/// How often a stream that waits for a peer lets its own reader know that it works.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// If the other peer can be asked, a scan waits for one peer for a hedge delay plus this multiple of
/// its own time, so that a slow disk cannot delay the reads of the other replicas (I11).
const MAX_WAIT_FACTOR: u32 = 4;
/// One for each change of peers. After the last, a request waits for as long as its peer responds.
const HEDGE_DELAYS: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(200), PEER_TIMEOUT];
/// A peer that lacks a committed record for longer counts as lagging.
const MAX_REPLICATION_DELAY: Duration = Duration::from_millis(50);
/// A peer that has exceeded that time is asked last for this long.
const SLOW_PEER_DURATION: Duration = Duration::from_secs(30);
/// The time in which a reader is expected to replace a relay that a stream has taken.
const RELAY_REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(100);
const RELAY_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct PeerLink {
    /// Of the last request for the peer's lag, which waits for its disk. From [`PEER_TIMEOUT`] on,
    /// the peer is asked for digests only through a relay, or if the other is down.
    pub latency: Duration,
    timeout_time: Option<Instant>,
    idle_connections: Vec<Connection>,
    /// Unused connections that lead to the peer through a reader, the newest first.
    relays: VecDeque<Connection>,
    relay_use_time: Option<Instant>,
}

impl PeerLink {
    fn expects_relay(&self) -> bool {
        !self.relays.is_empty()
            || self.relay_use_time.is_some_and(|time| time.elapsed() < RELAY_REPLACEMENT_TIMEOUT)
    }
}

/// See [`tercet_controller_client::DigestRelay`].
pub(super) async fn accept_relay(
    server: &Server,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let peer = connection.receiver.receive_unless_silent(PEER_TIMEOUT).await?;
    let mut links = server.peer_links.lock();
    let relays = &mut links.entry(peer).or_default().relays;
    relays.push_front(connection);
    relays.truncate(MAX_IDLE_CONNECTION_COUNT);
    Ok(())
}

/// Runs `exchange`, unless the stream's own reader disconnects first.
pub(super) fn block_with_progress<T>(
    pacer: &Pacer,
    exchange: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let report_progress = async {
        while pacer.pace_work(0).is_ok() {
            sleep(PROGRESS_CHECK_INTERVAL).await;
        }
    };
    Handle::current().block_on(async {
        tokio::select! {
            biased;
            result = exchange => result,
            () = report_progress => Err(io::ErrorKind::Interrupted.into()),
        }
    })
}

struct PeerStream {
    /// `Some` until it is sent.
    request: Option<ReadRequest>,
    /// `None` after the last response.
    connection: Option<Connection>,
    items: std::vec::IntoIter<ReadItem>,
}

/// It blocks, so it must be used on a pool thread.
pub(super) struct PeerStreams<'a> {
    server: &'a Server,
    class: ReadClass,
    pacer: Pacer,
    streams: BTreeMap<NodeId, PeerStream>,
    failed_peers: BTreeSet<NodeId>,
    start_time: Instant,
    hedge_count: usize,
    /// The least index in [`HEDGE_DELAYS`] for a peer that has begun to answer.
    min_answering_index: usize,
    slow_disk_peers: BTreeSet<NodeId>,
    wait_durations: BTreeMap<NodeId, Duration>,
}

impl<'a> PeerStreams<'a> {
    pub fn new(server: &'a Server, class: ReadClass, pacer: Pacer) -> Self {
        let (streams, failed_peers, wait_durations) = Default::default();
        Self {
            server,
            class,
            pacer,
            streams,
            failed_peers,
            start_time: Instant::now(),
            hedge_count: 0,
            min_answering_index: 0,
            slow_disk_peers: BTreeSet::new(),
            wait_durations,
        }
    }

    /// For a read that nothing waits for. Each change of peers wastes what the first has read ahead.
    pub fn skip_early_hedges(&mut self) {
        self.hedge_count = HEDGE_DELAYS.len() - 1;
    }

    /// For a read that saturates all three disks. Only a silent peer is left early.
    pub fn skip_early_disk_hedges(&mut self) {
        self.min_answering_index = HEDGE_DELAYS.len() - 1;
    }

    fn get_remaining_wait(&self, peer: NodeId, min_wait: Duration) -> Duration {
        let own_time = self.start_time.elapsed().saturating_sub(self.wait_durations.values().sum());
        let used_time = self.wait_durations.get(&peer).copied().unwrap_or_default();
        (min_wait + own_time * MAX_WAIT_FACTOR).saturating_sub(used_time)
    }

    /// Returns the connection with the first response.
    async fn start_stream(&self, request: &ReadRequest) -> io::Result<(Connection, ReadResponse)> {
        let peer = request.storage_node;
        let exchange = async |mut connection: Connection| -> io::Result<_> {
            timeout(PEER_TIMEOUT, connection.send(request)).await??;
            let response = connection.receiver.receive_unless_silent(PEER_TIMEOUT).await?;
            Ok((connection, response))
        };
        let pop_idle = || self.server.peer_links.lock().get_mut(&peer)?.idle_connections.pop();
        while let Some(connection) = pop_idle() {
            match exchange(connection).await {
                // The peer may have restarted.
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {}
                result => return result,
            }
        }
        exchange(self.open_connection(peer).await?).await
    }

    /// Uses a relay only if the direct link is silent or fails.
    async fn open_connection(&self, peer: NodeId) -> io::Result<Connection> {
        if self.access_link(peer, |link| link.latency >= PEER_TIMEOUT)
            && let Some(relay) = self.wait_for_relay(peer).await
        {
            return Ok(relay);
        }
        match self.server.connect_to_peer(peer, Service::Read).await {
            Err(error) => self.wait_for_relay(peer).await.ok_or(error),
            result => result,
        }
    }

    async fn wait_for_relay(&self, peer: NodeId) -> Option<Connection> {
        while self.access_link(peer, |link| link.expects_relay()) {
            let Some(mut relay) = self.access_link(peer, |link| link.relays.pop_front()) else {
                sleep(RELAY_POLL_INTERVAL).await;
                continue;
            };
            // An unused relay is readable only once its reader has closed it.
            if timeout(Duration::ZERO, relay.receiver.fill_buffer()).await.is_err() {
                self.access_link(peer, |link| link.relay_use_time = Some(Instant::now()));
                return Some(relay);
            }
        }
        None
    }

    fn access_link<R>(&self, peer: NodeId, action: impl FnOnce(&mut PeerLink) -> R) -> R {
        action(self.server.peer_links.lock().entry(peer).or_default())
    }

    /// Returns whether the peer reports a slow disk, and has more to read.
    async fn receive_response(&self, peer: NodeId, stream: &mut PeerStream) -> io::Result<bool> {
        let (connection, response) = match stream.request.take() {
            Some(request) => self.start_stream(&request).await?,
            None => {
                let mut connection =
                    stream.connection.take().ok_or(io::ErrorKind::UnexpectedEof)?;
                let response = connection.receiver.receive_unless_silent(PEER_TIMEOUT).await?;
                (connection, response)
            }
        };
        stream.items = response.items.into_iter();
        if !response.is_last {
            stream.connection = Some(connection);
            return Ok(response.is_disk_slow);
        }
        let mut links = self.server.peer_links.lock();
        let connections = &mut links.entry(peer).or_default().idle_connections;
        connections.push(connection);
        connections.truncate(MAX_IDLE_CONNECTION_COUNT);
        Ok(false)
    }
}

impl PeerReader for PeerStreams<'_> {
    fn sort_peers(&self, peers: &mut [NodeId]) {
        let (links, now) = (self.server.peer_links.lock(), Instant::now());
        let get_recent_timeout =
            |link: &PeerLink| link.timeout_time.filter(|&time| now < time + SLOW_PEER_DURATION);
        peers.sort_by_key(|peer| {
            links.get(peer).map(|link| (get_recent_timeout(link), link.latency))
        });
    }

    fn is_available(&self, peer: NodeId) -> bool {
        !self.failed_peers.contains(&peer)
            && self.access_link(peer, |link| link.latency < PEER_TIMEOUT || link.expects_relay())
    }

    fn wait_for_replication(&self) {
        std::thread::sleep(MAX_REPLICATION_DELAY);
    }

    fn send_request(&mut self, peer: NodeId, operation: ReadOperation) {
        self.streams.remove(&peer);
        if !self.failed_peers.contains(&peer) {
            let request =
                ReadRequest { request_id: 0, storage_node: peer, class: self.class, operation };
            let stream =
                PeerStream { request: Some(request), connection: None, items: Default::default() };
            self.streams.insert(peer, stream);
        }
    }

    fn receive_item(&mut self, peer: NodeId, alternative: Option<NodeId>) -> Option<ReadItem> {
        let mut stream = self.streams.remove(&peer)?;
        while stream.items.len() == 0 {
            let alternative = alternative.filter(|&other| {
                self.is_available(other) && !self.slow_disk_peers.contains(&other)
            });
            let min_index = if stream.request.is_none() { self.min_answering_index } else { 0 };
            let hedge_delay = alternative.and(HEDGE_DELAYS.get(self.hedge_count.max(min_index)));
            let (wait_start, can_hedge) = (Instant::now(), hedge_delay.is_some());
            let max_wait =
                hedge_delay.map_or(Duration::MAX, |&delay| self.get_remaining_wait(peer, delay));
            let exchange = self.receive_response(peer, &mut stream);
            let mut result =
                block_with_progress(&self.pacer, async { timeout(max_wait, exchange).await? });
            *self.wait_durations.entry(peer).or_default() += wait_start.elapsed();
            if can_hedge && matches!(result, Ok(true)) {
                self.slow_disk_peers.insert(peer);
                result = Err(io::ErrorKind::TimedOut.into());
            }
            if let Err(error) = result {
                tracing::debug!(%peer, %error, "a peer cannot confirm a scan");
                let is_late = error.kind() == io::ErrorKind::TimedOut;
                self.hedge_count += usize::from(is_late);
                self.failed_peers.extend((!is_late || !can_hedge).then_some(peer));
                if is_late {
                    self.access_link(peer, |link| {
                        if !can_hedge {
                            *link = PeerLink { latency: PEER_TIMEOUT, ..PeerLink::default() };
                        }
                        link.timeout_time = Some(wait_start);
                        link.idle_connections.clear();
                    });
                }
                return None;
            }
        }
        self.streams.entry(peer).or_insert(stream).items.next()
    }

    fn report_difference(&mut self, slot: Slot, peer: NodeId) {
        if self.server.suspect_slots.lock().insert(slot) {
            tracing::error!(slot, %peer, "a scan found that the slot's contents differ from the peer's");
            let request = ControlRequest::VerifySlot(slot);
            _ = block_with_progress(
                &self.pacer,
                self.server.send_control_request(peer, None, &request),
            );
        }
    }
}
