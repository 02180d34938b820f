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

/// See [`compute_gap_budget`].
const GAP_BYTES_PER_STREAMED_BYTE: u64 = 3;
const INITIAL_GAP_BYTES_PER_SECOND: f64 = 8e6;
const GAP_RATE_INCREASE_PER_SECOND: f64 = 2e6;
const UNLIMITED_GAP_BYTES: u64 = 4 << 20;
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(2);

impl Server {
    pub(super) async fn connect_to_peer(
        &self,
        peer: NodeId,
        service: Service,
    ) -> io::Result<Connection> {
        let topology = self.controller.get_topology();
        let node = topology.storage_nodes.get(&peer).ok_or(io::ErrorKind::NotFound)?;
        timeout(CONNECT_TIMEOUT, self.network.connect(&node.address, service)).await?
    }
}

pub(super) fn spawn_copy(server: &Arc<Server>, request: ReadRequest) {
    let (runtime, server) = (&server.read_runtime, server.clone());
    runtime.spawn_blocking(move || {
        let mut receiver = CopyReceiver::new(request.request_id);
        let result = server.read_runtime.block_on(receive_copy(&server, &request, &mut receiver));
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
    let node = &server.node;
    let mut connection = server.connect_to_peer(request.storage_node, Service::Read).await?;
    timeout(RESPONSE_TIMEOUT, connection.send(request)).await??;
    let count_streamed_bytes = || node.lock_replica().counters().streamed_bytes;
    let is_urgent = || node.lock_replica().is_copy_urgent(request.request_id);
    let (start_time, initial_streamed_bytes) = (Instant::now(), count_streamed_bytes());
    // A learner has no stream from which to tell the write rate.
    let is_gap = matches!(request.operation, ReadOperation::ReadLog { committed_only: false, .. });
    let get_gap_budget = || {
        compute_gap_budget(start_time.elapsed(), count_streamed_bytes() - initial_streamed_bytes)
    };
    loop {
        let response: ReadResponse = timeout(RESPONSE_TIMEOUT, connection.receive()).await??;
        let previous_bytes = receiver.received_bytes();
        receiver.handle_items(node, response.items, read_clock())?;
        let response_bytes = receiver.received_bytes() - previous_bytes;
        server.metrics.copied_bytes.inc_by(response_bytes as u64);
        if response.is_last
            || receiver.complete_snapshot_bytes() >= MAX_SNAPSHOT_BYTES
            || !node.lock_replica().is_copy_active(request.request_id)
        {
            return Ok(());
        }
        if matches!(request.operation, ReadOperation::ReadLog { .. }) {
            server.append.wait_for_batch().await;
        }
        if !is_urgent() {
            server.copy_limiter.wait_for_budget(response_bytes);
        }
        while is_gap && receiver.received_bytes() as u64 > get_gap_budget() && !is_urgent() {
            std::thread::sleep(BUDGET_POLL_INTERVAL);
        }
    }
}

/// Returns how many bytes a member may have copied. The peer reads them from the disk that every
/// commit now waits for, so the copy is only a few times as fast as the writes. It accelerates,
/// which bounds the time for a large gap on a quiet node (`journal/latency-disk-faults.md`).
fn compute_gap_budget(elapsed: Duration, streamed_bytes: u64) -> u64 {
    let seconds = elapsed.as_secs_f64();
    let mean_rate = INITIAL_GAP_BYTES_PER_SECOND + GAP_RATE_INCREASE_PER_SECOND * seconds / 2.0;
    UNLIMITED_GAP_BYTES
        + GAP_BYTES_PER_STREAMED_BYTE * streamed_bytes
        + (mean_rate * seconds) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_budget_covers_a_minute_of_writes_within_20_seconds() {
        for write_rate in [1_000, 4_000_000, 50_000_000] {
            assert!(
                compute_gap_budget(Duration::from_secs(20), 20 * write_rate) >= 60 * write_rate
            );
        }
        assert!(compute_gap_budget(Duration::from_secs(1), 4_000_000) < 30_000_000);
        assert!(compute_gap_budget(Duration::from_secs(45), 0) > 2 << 30);
    }
}
