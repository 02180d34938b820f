//! Sends the replica's catch-up requests to peers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tercet_engine::EngineError;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::NodeId;
use tercet_log::message::{ReadClass, ReadOperation, ReadRequest, ReadResponse};
use tercet_net::{Connection, Service};
use tokio::time::timeout;

use super::{Server, read_clock};
use crate::node::CopyReceiver;
use crate::scheduler::Flow;

/// Each request has a new connection, whose handshake detects a paused peer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A request is ended and installed at this size, because its slots hold streamed records.
const MAX_SNAPSHOT_BYTES: usize = 256 << 20;

/// The most bytes of copied records that wait for the next WAL batch.
const MAX_QUEUED_BYTES: usize = 8 << 20;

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

    let is_urgent = || node.lock_replica().poll_copy_urgency(id, read_clock());
    let mut queued_bytes = 0;
    loop {
        let response: ReadResponse = timeout(RESPONSE_TIMEOUT, connection.receive()).await??;
        let previous_bytes = receiver.received_bytes();
        receiver.handle_items(node, response.items, read_clock())?;
        let response_bytes = receiver.received_bytes() - previous_bytes;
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
        let flow = if is_urgent() { Flow::Read(ReadClass::Demand) } else { Flow::CatchUp };
        server.disk.pace_transfer_while(flow, response_bytes, || !is_urgent());
    }
}
