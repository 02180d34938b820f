//! Sends the replica's catch-up requests to peers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_engine::EngineError;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::NodeId;
use tercet_log::message::{ReadOperation, ReadRequest, ReadResponse};
use tercet_net::{Connection, Service};
use tokio::time::timeout;

use super::{Server, read_clock};
use crate::node::CopyReceiver;

/// Each request has a new connection, whose handshake detects a paused peer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A request is ended and installed at this size, because its slots hold streamed records.
const MAX_SNAPSHOT_BYTES: usize = 256 << 20;

/// The most bytes of copied records that wait for the next WAL batch.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const URGENCY_CHECKS_PER_SECOND: u64 = 16;

/// See [`GapRate`].
const GAP_BYTES_PER_STREAMED_BYTE: f64 = 3.0;
const INITIAL_GAP_BYTES_PER_SECOND: f64 = 8e6;
const GAP_RATE_INCREASE_PER_SECOND: f64 = 2e6;
/// Records that queued during a stall arrive within this time, and do not show the write rate.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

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
        let mut receiver = CopyReceiver::new(request.request_id);
        let result = server.copy_runtime.block_on(receive_copy(&server, &request, &mut receiver));
        match result.map_err(anyhow::Error::downcast::<EngineError>) {
            Ok(()) => {}
            Err(Ok(error)) => server.handle_engine_error("catch-up", error),
            Err(Err(error)) => {
                tracing::debug!(peer = %request.storage_node, %error, "a copy failed")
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
    server: &Server,
    request: &ReadRequest,
    receiver: &mut CopyReceiver<LocalFileSystem>,
) -> anyhow::Result<()> {
    let (node, id) = (&server.node, request.request_id);
    // A hedged request has no other peer to fail over to.
    let is_hedged = node.lock_replica().is_copy_hedged(id);
    let connect_timeout = if is_hedged { RESPONSE_TIMEOUT } else { CONNECT_TIMEOUT };
    let connection = server.connect_without_timeout(request.storage_node, Service::Copy);
    let mut connection = timeout(connect_timeout, connection).await??;
    timeout(RESPONSE_TIMEOUT, connection.send(request)).await??;

    // A learner has no stream from which to tell the write rate.
    let is_gap = matches!(request.operation, ReadOperation::ReadLog { committed_only: false, .. });
    let (start_time, mut gap_rate) = (Instant::now(), GapRate::default());
    let mut get_max_rate = || match is_gap {
        true => gap_rate
            .compute_rate(start_time.elapsed(), node.lock_replica().counters().streamed_bytes),
        false => u64::MAX,
    };
    let is_urgent = || node.lock_replica().poll_copy_urgency(id, read_clock());
    let mut _suspension = None;
    let mut queued_bytes = 0;
    loop {
        let response: ReadResponse = timeout(RESPONSE_TIMEOUT, connection.receive()).await??;
        let previous_bytes = receiver.received_bytes();
        receiver.handle_items(node, response.items, read_clock())?;
        let mut response_bytes = receiver.received_bytes() - previous_bytes;
        server.metrics.copied_bytes.inc_by(response_bytes as u64);
        if response.is_last
            || receiver.complete_snapshot_bytes() >= MAX_SNAPSHOT_BYTES
            || !node.lock_replica().is_copy_active(id)
        {
            return Ok(());
        }
        if matches!(request.operation, ReadOperation::ReadLog { .. }) {
            server.append.request_batch();
            server.throttle_copy(response_bytes).await;
            queued_bytes += response_bytes;
            if queued_bytes >= MAX_QUEUED_BYTES {
                queued_bytes = 0;
                server.append.wait_for_batch().await;
            }
        }
        while response_bytes > 0 && !is_urgent() {
            let rate = get_max_rate().min(server.copy_limiter.get_rate());
            let byte_count = response_bytes.min((rate / URGENCY_CHECKS_PER_SECOND) as usize + 1);
            server.copy_limiter.wait_for_budget_at_rate(byte_count, rate);
            response_bytes -= byte_count;
        }
        _suspension = (is_gap && is_urgent()).then(|| server.background.suspend_compaction());
    }
}

/// The rate at which a member copies a gap. The peer reads from the disk that every commit now
/// waits for, so the copy is only a few times as fast as the writes. It accelerates, which bounds
/// the time for a large gap on a quiet node (`journal/latency-disk-faults.md`).
#[derive(Default)]
struct GapRate {
    initial_streamed_bytes: Option<u64>,
}

impl GapRate {
    /// Returns bytes per second. `streamed_bytes` is the node's total.
    fn compute_rate(&mut self, elapsed: Duration, streamed_bytes: u64) -> u64 {
        let write_rate = elapsed.checked_sub(BACKLOG_DURATION).map_or(0.0, |duration| {
            let byte_count =
                streamed_bytes - *self.initial_streamed_bytes.get_or_insert(streamed_bytes);
            byte_count as f64 / duration.as_secs_f64().max(1.0)
        });
        (GAP_BYTES_PER_STREAMED_BYTE * write_rate
            + INITIAL_GAP_BYTES_PER_SECOND
            + GAP_RATE_INCREASE_PER_SECOND * elapsed.as_secs_f64()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_streamed_bytes` takes the elapsed seconds.
    fn sum_copied_bytes(second_count: u64, get_streamed_bytes: impl Fn(u64) -> u64) -> u64 {
        let mut rate = GapRate::default();
        (0..second_count)
            .map(|second| {
                rate.compute_rate(Duration::from_secs(second), get_streamed_bytes(second))
            })
            .sum()
    }

    #[test]
    fn gap_rate_covers_a_minute_of_writes_within_25_seconds() {
        for write_rate in [1_000, 4_000_000, 50_000_000] {
            assert!(sum_copied_bytes(25, |second| second * write_rate) >= 60 * write_rate);
        }
        assert!(sum_copied_bytes(45, |_| 0) > 2 << 30);
    }

    #[test]
    fn backlog_of_a_stall_does_not_raise_the_gap_rate() {
        assert!(sum_copied_bytes(3, |second| second.min(1) * 100_000_000) <= 30_000_000);
    }
}
