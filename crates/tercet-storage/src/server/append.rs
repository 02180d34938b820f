//! Append connections and group commit.
//!
//! The WAL write blocks the event loop on purpose. Meanwhile requests gather in the socket
//! buffers and form the next batch, so a batch costs one `epoll_wait`, one write, and one read
//! and send per active connection, with no thread handoff. When the disk stalls, nothing is read,
//! and TCP bounds the queue.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::message::ReplicaMessage;
use tercet_log::replica::ConnectionId;
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::timeout;

use super::{Server, copy, read_clock};
use crate::node::{BatchOutcome, BatchWriter};

/// A connection whose peer leaves this many replies unread is closed.
const MAX_QUEUED_REPLIES: usize = 4096;
const BLOCKED_RETRY_DELAY: Duration = Duration::from_millis(500);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct AppendState {
    batch_requested: Notify,
    /// Signals the start of each batch.
    batch_started: watch::Sender<()>,
    reply_queues: Mutex<HashMap<ConnectionId, mpsc::Sender<ReplicaMessage>>>,
}

impl AppendState {
    /// Must follow every input to the replica that can queue a write, reply or copy request.
    pub fn request_batch(&self) {
        self.batch_requested.notify_one();
    }

    fn take_request(&self) -> bool {
        pin!(self.batch_requested.notified()).enable()
    }

    /// Waits until a batch starts, which keeps a producer from outrunning the disk.
    pub async fn wait_for_batch(&self) {
        let mut batch_started = self.batch_started.subscribe();
        self.request_batch();
        _ = batch_started.changed().await;
    }
}

pub(super) async fn serve_connection(
    server: &Server,
    id: ConnectionId,
    connection: Connection,
) -> anyhow::Result<()> {
    let (reply_sender, replies) = mpsc::channel(MAX_QUEUED_REPLIES);
    // The greeting shows that this thread is not blocked by the disk. It repeats the initial state.
    reply_sender.try_send(ReplicaMessage::DiskFull(false))?;
    server.append.reply_queues.lock().insert(id, reply_sender);
    let result = tokio::select! {
        biased;
        result = send_messages(connection.sender, replies) => result,
        result = receive_messages(server, id, connection.receiver) => result,
    };
    server.append.reply_queues.lock().remove(&id);
    server.node.lock_replica().handle_disconnect(id);
    result
}

async fn receive_messages(
    server: &Server,
    id: ConnectionId,
    mut receiver: Receiver,
) -> anyhow::Result<()> {
    loop {
        let message = receiver.receive().await?;
        server.append.request_batch();
        server.node.lock_replica().handle_message(id, message, read_clock())?;
    }
}

async fn send_messages(
    mut sender: Sender,
    mut replies: mpsc::Receiver<ReplicaMessage>,
) -> anyhow::Result<()> {
    while let Some(message) = replies.recv().await {
        sender.enqueue(&message)?;
        if replies.is_empty() {
            sender.flush().await?;
        }
    }
    anyhow::bail!("the peer left {MAX_QUEUED_REPLIES} replies unread")
}

pub(super) async fn write_batches(server: Arc<Server>, mut writer: BatchWriter<LocalFileSystem>) {
    let (node, state) = (&server.node, &server.append);
    loop {
        state.take_request();
        let needs_sync = writer.take_batch(node);
        _ = state.batch_started.send(());
        // On a full disk the flush may never end, and fences must still be written.
        while needs_sync
            && (node.engine().is_flush_lagging() || node.engine().is_append_throttled())
            && !node.lock_replica().is_disk_full()
        {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
        let start_time = read_clock();
        let wal_position = loop {
            match writer.write_batch(node) {
                Ok(BatchOutcome::Durable { wal_position }) => break wal_position,
                Ok(BatchOutcome::Blocked(error)) => server.handle_engine_error("append", error),
                Err(error) => return server.stop_process(error),
            }
            std::thread::sleep(BLOCKED_RETRY_DELAY);
        };
        let now = read_clock();

        let (copy_requests, copy_deadline) = {
            let mut replica = node.lock_replica();
            replica.handle_writes_durable(wal_position, now);
            let mut queues = state.reply_queues.lock();
            while let Some((id, message)) = replica.poll_message() {
                if queues.get(&id).is_some_and(|queue| queue.try_send(message).is_err()) {
                    queues.remove(&id);
                }
            }
            (replica.poll_copy_requests(now), replica.get_copy_deadline())
        };
        for request in copy_requests {
            copy::spawn_copy(&server, request);
        }
        if needs_sync {
            let duration = now.duration_since(start_time);
            server.metrics.wal_write_seconds.observe(duration.as_secs_f64());
            server.background.handle_wal_write(node.engine(), duration);
        }

        if state.take_request() {
            // Another thread asked during the write. Replies and new appends must go first.
            tokio::task::yield_now().await;
        } else if let Some(deadline) = copy_deadline {
            _ = timeout(deadline.duration_since(now), state.batch_requested.notified()).await;
        } else {
            state.batch_requested.notified().await;
        }
    }
}
