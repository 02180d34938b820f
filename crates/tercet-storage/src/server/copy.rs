//! Sends the replica's catch-up requests to peers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_engine::EngineError;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, Record};
use tercet_net::clock::read_wall_clock_ms;
use tercet_net::{Connection, Service};
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::{Server, read_clock};
use crate::node::CopyReceiver;
use crate::scheduler::Flow;

/// Each request has a new connection, whose handshake detects a paused peer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A working peer sends something twice a second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A slot whose snapshot yields no data for this long gets a request of its own.
const SLOW_SNAPSHOT_DELAY: Duration = Duration::from_secs(2);
/// A peer whose reads hang never starts a queued snapshot, so the request then goes to another.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(10);
/// After this long, a claim's large response stops waiting for that of a peer that may be slow.
const LARGE_RESPONSE_DELAY: Duration = Duration::from_secs(2);

/// The most bytes of copied records that wait for the next WAL batch.
const MAX_QUEUED_BYTES: usize = 8 << 20;

/// A rebuild pauses for less than this between two groups of slots.
const MAX_CATCH_UP_PAUSE: Duration = Duration::from_secs(10);

/// Consecutive copies. Records that are written after its start are new writes.
#[derive(Default)]
pub(super) struct CatchUpPeriod {
    start_time_ms: u64,
    active_count: usize,
    last_end_time: Option<Instant>,
}

impl CatchUpPeriod {
    /// Returns the wall clock at the period's start.
    fn start_copy(&mut self) -> u64 {
        let has_paused = self.last_end_time.is_none_or(|time| time.elapsed() > MAX_CATCH_UP_PAUSE);
        if self.active_count == 0 && has_paused {
            self.start_time_ms = read_wall_clock_ms();
        }
        self.active_count += 1;
        self.start_time_ms
    }

    fn finish_copy(&mut self) {
        self.active_count -= 1;
        self.last_end_time = Some(Instant::now());
    }
}

impl Server {
    pub(super) async fn connect_to_peer(
        &self,
        peer: NodeId,
        service: Service,
    ) -> io::Result<Connection> {
        timeout(CONNECT_TIMEOUT, self.connect_without_timeout(peer, service)).await?
    }

    async fn connect_without_timeout(
        &self,
        peer: NodeId,
        service: Service,
    ) -> io::Result<Connection> {
        let topology = self.controller.get_topology();
        let node = topology.storage_nodes.get(&peer).ok_or(io::ErrorKind::NotFound)?;
        self.network.connect(&node.address, service).await
    }
}

pub(super) fn spawn_copy(server: &Arc<Server>, request: ReadRequest) {
    let (runtime, server) = (&server.copy_runtime, server.clone());
    runtime.spawn_blocking(move || {
        let start_time_ms = server.catch_up_period.lock().start_copy();
        let mut receiver = CopyReceiver::new(request.request_id);
        let mut pacer = CopyPacer { server: &server, request: &request, queued_bytes: 0, start_time_ms, is_exempt: false };
        let result = if request.storage_node == server.node.id() {
            let pace = &mut |byte_count| server.copy_runtime.block_on(pacer.pace_copy(byte_count));
            receiver.read_witness_log(&server.node, pace).map_err(Into::into)
        } else {
            server.copy_runtime.block_on(receive_copy(&mut pacer, &mut receiver))
        };
        server.catch_up_period.lock().finish_copy();
        match result.map_err(anyhow::Error::downcast::<EngineError>) {
            Ok(()) => {}
            Err(Ok(error)) => server.handle_engine_error("catch-up", error),
            Err(Err(error)) => {
                tracing::warn!(peer = %request.storage_node, %error, "a copy failed and will be repeated")
            }
        }
        if let Err(error) = receiver.finish(&server.node, read_clock()) {
            server.handle_engine_error("catch-up", error);
        }
        server.append.request_batch();
    });
}

/// Blocks on the disk, so it must have a thread to itself.
async fn receive_copy(
    pacer: &mut CopyPacer<'_>,
    receiver: &mut CopyReceiver<LocalFileSystem>,
) -> anyhow::Result<()> {
    let CopyPacer { server, request, .. } = *pacer;
    let (node, id, peer) = (&server.node, request.request_id, request.storage_node);
    let start_time = Instant::now();
    // A claim's request has no other peer to fail over to.
    let is_for_claim = request.class == ReadClass::Demand;
    let connect_timeout = if is_for_claim { SILENCE_TIMEOUT } else { CONNECT_TIMEOUT };
    let connection = timeout(connect_timeout, server.connect_without_timeout(peer, Service::Copy));
    // The controller reports a peer that is down.
    let Ok(Ok(mut connection)) = connection.await else { return Ok(()) };
    timeout(SILENCE_TIMEOUT, connection.send(request)).await??;

    let mut data_time = Instant::now();
    let is_for_new_writes = node.lock_replica().is_copy_for_new_writes(id);
    loop {
        let (response, _permit) = match is_for_claim {
            true => match receive_hedged_response(server, &mut connection, start_time).await? {
                Some(result) => result,
                None => return Ok(()),
            },
            false => (connection.receiver.receive_unless_silent(SILENCE_TIMEOUT).await?, None),
        };
        let is_new = |item: &ReadItem| {
            let ReadItem::Records(batch) = item else { return false };
            Record::parse(&batch.0)
                .is_ok_and(|(header, _)| header.timestamp_ms > pacer.start_time_ms)
        };
        pacer.is_exempt = is_for_new_writes || response.items.iter().any(is_new);
        let previous_bytes = receiver.received_bytes();
        receiver.handle_items(node, response.items, read_clock())?;
        let response_bytes = receiver.received_bytes() - previous_bytes;
        server.metrics.copied_bytes.inc_by(response_bytes as u64);
        let is_queued = receiver.received_bytes() == 0
            && matches!(request.operation, ReadOperation::ReadSnapshots { .. });
        let is_slow =
            response_bytes == 0 && !is_queued && data_time.elapsed() >= SLOW_SNAPSHOT_DELAY;
        if response.is_last
            || (is_queued && start_time.elapsed() >= MAX_QUEUE_DURATION)
            || receiver.has_reached_limit(node)?
            || !node.lock_replica().is_copy_active(id)
            || (is_slow && receiver.handle_slow_peer(node))
            // The next request tells the peer of the urgency.
            || (request.class == ReadClass::Planned && pacer.is_urgent())
        {
            return Ok(());
        }
        if response_bytes > 0 {
            pacer.pace_copy(response_bytes).await;
            data_time = Instant::now();
        }
    }
}

/// Both peers answer a claim's request, and receiving a record takes twice its size. So a large
/// response first waits for any other one. Returns `None` if one has arrived since `start_time`, because
/// this one may be a duplicate.
async fn receive_hedged_response<'a>(
    server: &'a Server,
    connection: &mut Connection,
    start_time: Instant,
) -> io::Result<Option<(ReadResponse, Option<MutexGuard<'a, Option<Instant>>>)>> {
    let receiver = &mut connection.receiver;
    while receiver.count_buffered_bytes() < MAX_QUEUED_BYTES {
        if let Some(response) = receiver.receive_buffered()? {
            return Ok(Some((response, None)));
        }
        timeout(SILENCE_TIMEOUT, receiver.fill_buffer()).await??;
    }
    let mut permit = timeout(LARGE_RESPONSE_DELAY, server.large_response_time.lock()).await.ok();
    if permit.as_deref().is_some_and(|&time| time > Some(start_time)) {
        return Ok(None);
    }
    let response = receiver.receive_unless_silent(SILENCE_TIMEOUT).await?;
    permit.iter_mut().for_each(|time| **time = Some(Instant::now()));
    Ok(Some((response, permit)))
}

/// Keeps a copy from outrunning the WAL, and from delaying commits that do not wait for it.
struct CopyPacer<'a> {
    server: &'a Server,
    request: &'a ReadRequest,
    queued_bytes: usize,
    start_time_ms: u64,
    /// The last response has only new writes, which `--catch-up-rate` does not count.
    is_exempt: bool,
}

impl CopyPacer<'_> {
    fn is_urgent(&self) -> bool {
        self.server.node.lock_replica().poll_copy_urgency(self.request.request_id, read_clock())
    }

    async fn pace_copy(&mut self, byte_count: usize) {
        let Self { server, request, .. } = *self;
        if request.operation.get_scan_targets().is_none() {
            server.append.request_batch();
            server.throttle_copy(byte_count).await;
            self.queued_bytes += byte_count;
            if self.queued_bytes >= MAX_QUEUED_BYTES {
                self.queued_bytes = 0;
                server.append.wait_for_batch().await;
            }
        }
        let credit_bytes = server.node.lock_replica().take_copy_credit(byte_count);
        let exempt_bytes = if self.is_exempt { byte_count } else { credit_bytes };
        let parts = [
            (Flow::Read(ReadClass::Planned), exempt_bytes),
            (Flow::CatchUp, byte_count - exempt_bytes),
        ];
        for (flow, byte_count) in parts.into_iter().filter(|part| part.1 > 0) {
            let flow = if self.is_urgent() { Flow::Read(ReadClass::Demand) } else { flow };
            server.disk.pace_transfer_while(flow, byte_count, || !self.is_urgent());
        }
    }
}
