//! Append connections and group commit.
//!
//! The WAL write blocks the event loop on purpose. Meanwhile requests gather in the socket
//! buffers and form the next batch, so a batch costs one `epoll_wait`, one write, and one read
//! and send per active connection, with no thread handoff. When the disk stalls, nothing is read,
//! and TCP bounds the queue. Large records are written to files of their own by other threads.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::Time;
use tercet_log::message::{Fragment, ReplicaMessage, WriterMessage};
use tercet_log::replica::{Admission, ConnectionId};
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::throttle::{Backlog, Throttle};
use super::{Server, copy, read_clock};
use crate::StorageConfig;
use crate::node::{BatchOutcome, BatchWriter, FragmentAssembler, FragmentError};

/// A connection whose peer leaves this many replies unread is closed.
const MAX_QUEUED_REPLIES: usize = 4096;
/// Exceeds what an owner keeps in flight.
const MAX_QUEUED_FRAGMENTS: usize = 1024;
const BLOCKED_RETRY_DELAY: Duration = Duration::from_millis(500);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How often a throttled owner is told that its records are not lost.
const THROTTLE_NOTICE_INTERVAL: Duration = Duration::from_millis(50);
/// A longer wait of one message means that the background work has hung, and may time out.
const MAX_NOTICE_DURATION: Duration = Duration::from_secs(60);

type Replies = mpsc::Sender<ReplicaMessage>;

pub(super) struct AppendState {
    batch_requested: Notify,
    /// Signals the start of each batch.
    batch_started: watch::Sender<()>,
    reply_queues: Mutex<HashMap<ConnectionId, Replies>>,
    throttle: Mutex<Throttle>,
    /// Signals the end of a hold.
    admissions_changed: watch::Sender<()>,
    /// No batch starts while a `PauseAndProbeLogs` holds it.
    pub batch_lock: tokio::sync::Mutex<()>,
}

impl AppendState {
    pub fn new(config: &StorageConfig) -> Self {
        let throttle = Throttle::new(config.memtable_size.as_u64()).into();
        let (batch_requested, batch_started, reply_queues, admissions_changed) = Default::default();
        let batch_lock = tokio::sync::Mutex::new(());
        Self {
            batch_requested,
            batch_started,
            reply_queues,
            throttle,
            admissions_changed,
            batch_lock,
        }
    }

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

impl Server {
    /// On a full disk the flush may never end, and removals must still be written.
    fn get_backlog(&self) -> Backlog {
        let engine = self.node.engine();
        let backlog = Backlog {
            is_flush_lagging: engine.is_flush_lagging(),
            is_compaction_lagging: engine.is_append_throttled(),
        };
        let is_ignored = !backlog.is_empty() && self.node.lock_replica().is_disk_full();
        if is_ignored { Backlog::default() } else { backlog }
    }

    /// Returns when the bytes may be appended, unless the backlog ends earlier.
    fn charge_append(&self, byte_count: usize, now: Time) -> Time {
        let backlog = self.get_backlog();
        self.append.throttle.lock().charge_bytes(backlog, byte_count, now)
    }

    /// Waits until `deadline`, or until there is no backlog.
    async fn wait_for_backlog(&self, deadline: Time, mut send_notice: impl FnMut()) {
        let start_time = read_clock();
        let (mut now, mut notice_time) = (start_time, start_time + THROTTLE_NOTICE_INTERVAL);
        while now < deadline && !self.get_backlog().is_empty() {
            if now >= notice_time && now < start_time + MAX_NOTICE_DURATION {
                notice_time = now + THROTTLE_NOTICE_INTERVAL;
                send_notice();
            }
            sleep(BACKLOG_POLL_INTERVAL).await;
            now = read_clock();
        }
    }

    /// Delays a copy's records like streamed ones.
    pub(super) async fn throttle_copy(&self, byte_count: usize) {
        self.wait_for_backlog(self.charge_append(byte_count, read_clock()), || {}).await;
    }

    /// Must follow every event of a lease connection.
    pub(super) fn publish_admissions(&self) {
        if self.node.lock_silent_owners().take_admission_change() {
            self.append.admissions_changed.send_replace(());
        }
    }

    fn has_admission(&self, id: ConnectionId, expected: Admission) -> bool {
        self.node.lock_silent_owners().check_admission(id, read_clock()) == expected
    }

    async fn wait_for_admission(&self, id: ConnectionId, expected: Admission) {
        let mut changes = self.append.admissions_changed.subscribe();
        _ = changes.wait_for(|()| self.has_admission(id, expected)).await;
    }

    /// Closes the connection if its queue is full.
    fn send_reply(&self, id: ConnectionId, message: ReplicaMessage) {
        let mut queues = self.append.reply_queues.lock();
        if queues.get(&id).is_some_and(|queue| queue.try_send(message).is_err()) {
            queues.remove(&id);
        }
    }

    fn process_fragment(
        &self,
        id: ConnectionId,
        assembler: &mut FragmentAssembler<LocalFileSystem>,
        fragment: &Fragment,
    ) -> anyhow::Result<()> {
        match assembler.handle_fragment(&self.node, fragment) {
            Ok(receipt) => {
                self.send_reply(id, ReplicaMessage::FragmentProcessed(receipt));
                receipt.is_last.then(|| self.append.request_batch());
            }
            Err(FragmentError::Engine(error)) => self.handle_engine_error("append", error),
            Err(FragmentError::Protocol(error)) => return Err(error.into()),
        }
        Ok(())
    }
}

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    id: ConnectionId,
    connection: Connection,
) -> anyhow::Result<()> {
    let (reply_sender, replies) = mpsc::channel(MAX_QUEUED_REPLIES);
    let boot_count = server.node.lock_replica().mark().boot_count;
    reply_sender.try_send(ReplicaMessage::BootCount(boot_count))?;
    // The greeting shows that this thread is not blocked by the disk.
    reply_sender.try_send(ReplicaMessage::DiskFull(server.node.lock_replica().is_disk_full()))?;
    server.append.reply_queues.lock().insert(id, reply_sender);
    let (file_sender, file_messages) = mpsc::channel(MAX_QUEUED_FRAGMENTS);
    let hello_accepted = Notify::new();
    let send_after_hello = async {
        // The owner attributes the greeting to the node that its `Hello` names, which may be another.
        hello_accepted.notified().await;
        send_messages(connection.sender, replies).await
    };
    let result = tokio::select! {
        biased;
        result = send_after_hello => result,
        result = receive_messages(server, id, connection.receiver, file_sender, &hello_accepted) => result,
        result = write_record_files(server, id, file_messages) => result,
        () = server.wait_for_admission(id, Admission::Disconnect) => {
            Err(anyhow::anyhow!("the owner was silent, and its clocks may have stopped"))
        }
    };
    server.append.reply_queues.lock().remove(&id);
    server.node.lock_silent_owners().remove_append_connection(id);
    server.node.lock_replica().handle_disconnect(id);
    result
}

async fn receive_messages(
    server: &Server,
    id: ConnectionId,
    mut receiver: Receiver,
    file_sender: mpsc::Sender<WriterMessage>,
    hello_accepted: &Notify,
) -> anyhow::Result<()> {
    let mut assembler = FragmentAssembler::new(id);
    loop {
        let message = receiver.receive::<WriterMessage>().await?.unpack_records()?;
        if let WriterMessage::Hello(hello) = &message {
            server.node.lock_silent_owners().add_append_connection(
                id,
                hello.incarnation,
                read_clock(),
            );
        } else if !server.has_admission(id, Admission::Accept) {
            server.wait_for_admission(id, Admission::Accept).await;
        }
        let byte_count = match &message {
            WriterMessage::Append { records, .. } => records.0.len(),
            WriterMessage::Fragment(fragment)
                if server.node.engine().needs_record_file(fragment.record_length) =>
            {
                file_sender.send(message).await?;
                continue;
            }
            WriterMessage::Fragment(fragment) => fragment.bytes.len(),
            _ => 0,
        };
        let now = read_clock();
        let deadline = if byte_count > 0 { server.charge_append(byte_count, now) } else { now };
        if deadline > now {
            let send_notice = || server.send_reply(id, ReplicaMessage::Throttled);
            server.wait_for_backlog(deadline, send_notice).await;
        }
        match message {
            WriterMessage::Fragment(fragment) => {
                server.process_fragment(id, &mut assembler, &fragment)?
            }
            WriterMessage::CancelFragments(slot) => {
                assembler.cancel_record(slot);
                file_sender.send(message).await?;
            }
            _ => {
                server.append.request_batch();
                let is_hello = matches!(message, WriterMessage::Hello(_));
                server.node.lock_replica().handle_message(id, message, now)?;
                is_hello.then(|| hello_accepted.notify_one());
            }
        }
    }
}

/// These records could exceed the throttle's allowance, so they wait until there is no backlog.
async fn write_record_files(
    server: &Arc<Server>,
    id: ConnectionId,
    mut messages: mpsc::Receiver<WriterMessage>,
) -> anyhow::Result<()> {
    let (mut assembler, mut batch) = (FragmentAssembler::new(id), Vec::new());
    while messages.recv_many(&mut batch, MAX_QUEUED_FRAGMENTS).await > 0 {
        let send_notice = || server.send_reply(id, ReplicaMessage::Throttled);
        server.wait_for_backlog(Time(u64::MAX), send_notice).await;
        let (server, batch) = (server.clone(), std::mem::take(&mut batch));
        let process_batch = move || {
            for message in batch {
                match message {
                    WriterMessage::Fragment(fragment) => {
                        server.process_fragment(id, &mut assembler, &fragment)?
                    }
                    WriterMessage::CancelFragments(slot) => assembler.cancel_record(slot),
                    _ => unreachable!("only fragments are queued"),
                }
            }
            anyhow::Ok(assembler)
        };
        assembler = spawn_blocking(process_batch).await??;
    }
    Ok(())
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
        let guard = state.batch_lock.lock().await;
        state.take_request();
        let needs_sync = writer.take_batch(node);
        drop(guard);
        _ = state.batch_started.send(());
        // Restores the allowance if the backlog has ended.
        server.charge_append(0, read_clock());
        // Blocking this thread makes owners and the controller treat the disk as stalled.
        let is_exhausted = |backlog| state.throttle.lock().is_exhausted(backlog, read_clock());
        while needs_sync && is_exhausted(server.get_backlog()) {
            std::thread::sleep(BACKLOG_POLL_INTERVAL);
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
            while let Some((id, message)) = replica.poll_message() {
                server.send_reply(id, message);
            }
            (replica.poll_copy_requests(now), replica.get_copy_deadline())
        };
        for request in copy_requests {
            copy::spawn_copy(&server, request);
        }
        if needs_sync {
            let duration = now.duration_since(start_time);
            server.metrics.record_wal_write(duration);
            server.background.handle_wal_write(node.engine(), duration);
            let wait = server.disk.lock_scheduler().get_wal_wait(now);
            if !wait.is_zero() {
                sleep(wait).await;
            }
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
