//! Drives the sans-IO writer with sockets and timers, and publishes its events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_log::message::{
    Hello, ReplicaMessage, RequestDigest, SlotProgress, StoredDoubt, WriterMessage,
};
use tercet_log::writer::{
    Claim, Event, OutgoingNotice, ReplicaSetKey, SlotStatus, Writer, build_replica_set_key,
};
use tercet_log::{DiskMark, Epoch, NodeId, RecordHeader, SLOT_COUNT, Slot, SlotRange, Time};
use tercet_net::{Connection, Network, Receiver, Sender};
use tercet_prefetch::{Lookahead, prefetch_for_write};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::batch_scheduler::is_send_scheduled;
use super::capacity_gate::CapacityGate;
use super::send_timer::{MessageKind, SendTimer};
use super::staging::{BatchState, StagedBatch, Staging};
use super::storage_time::STORAGE_CLOCKS;
use super::{ClaimEvent, REQUEST_REPORT_VERSION, SlotLog, read_storage_time_ms, read_time};
use crate::event_loops::{EventLoops, run_in_spare_time};

/// From this commit latency on, or this many slots with large records, records queue for the network
/// or the disks. Spare CPU time then goes into compressing them (`journal/bulk-ingest.md`).
const MIN_COMPRESSION_LATENCY: Duration = Duration::from_millis(8);
const MIN_COMPRESSION_SLOT_COUNT: usize = 16;
/// Bounds the time that an event loop spends on one link before it leaves the rest to its task.
const MAX_DIRECT_MESSAGE_COUNT: usize = 4;
/// The same for the task. A fast replica never fills the socket with a large record's fragments.
const MAX_TURN_MESSAGE_COUNT: usize = 2;
const MAX_LATENCY_SAMPLES: usize = 1024;

type Wakers = SmallVec<[Waker; 16]>;

pub(super) struct Appender {
    state: CachePadded<Mutex<State>>,
    load: CachePadded<Load>,
    timeout_changed: Notify,
    staging: Staging,
    event_loops: Arc<EventLoops>,
    flush_requested: CachePadded<Notify>,
    send_timer: Arc<SendTimer>,
    network: Network,
}

/// Copies of figures of the [`State`], which event loops read without its lock.
#[derive(Default)]
struct Load {
    uncommitted_count: AtomicUsize,
    mean_commit_latency_ns: AtomicU64,
}

struct State {
    writer: Writer,
    batch: StagedBatch,
    spare_events: VecDeque<Event>,
    logs: Vec<Option<Arc<SlotLog>>>,
    links: BTreeMap<NodeId, LinkTask>,
    /// The storage nodes in this node's zone.
    local_nodes: BTreeSet<NodeId>,
    gates: BTreeMap<ReplicaSetKey, Arc<CapacityGate>>,
    scheduled_timeout: Time,
    commit_latencies: Vec<Duration>,
    mean_commit_latency: Duration,
    claim_events: mpsc::UnboundedSender<ClaimEvent>,
}

struct LinkTask {
    /// `None` once the connection has failed or ended. Locked before the appender's state.
    sender: Arc<Mutex<Option<Sender>>>,
    task: Waker,
    disconnect: Arc<Notify>,
}

impl Appender {
    pub fn new(
        claim_events: mpsc::UnboundedSender<ClaimEvent>,
        event_loops: Arc<EventLoops>,
        send_timer: Arc<SendTimer>,
        network: Network,
    ) -> Self {
        let state = State {
            writer: Writer::default(),
            batch: StagedBatch::default(),
            spare_events: VecDeque::new(),
            logs: vec![None; SLOT_COUNT],
            links: BTreeMap::new(),
            local_nodes: BTreeSet::new(),
            gates: BTreeMap::new(),
            scheduled_timeout: Time(0),
            commit_latencies: Vec::new(),
            mean_commit_latency: Duration::ZERO,
            claim_events,
        };
        let (timeout_changed, flush_requested) = Default::default();
        // The maintenance thread appends too.
        let staging = Staging::new(event_loops.handles().len() + 1);
        Self {
            state: Mutex::new(state).into(),
            load: Default::default(),
            timeout_changed,
            staging,
            event_loops,
            flush_requested,
            send_timer,
            network,
        }
    }

    pub fn get_gate(&self, claim: &Claim) -> Arc<CapacityGate> {
        self.state.lock().gates.entry(build_replica_set_key(claim.replicas)).or_default().clone()
    }

    pub fn get_active_loop_count(&self) -> usize {
        self.event_loops.get_active_count()
    }

    pub fn is_link_loop_dedicated(&self) -> bool {
        self.event_loops.is_link_loop_dedicated()
    }

    pub fn get_uncommitted_count(&self) -> usize {
        self.load.uncommitted_count.load(Relaxed)
    }

    pub fn get_mean_commit_latency(&self) -> Duration {
        Duration::from_nanos(self.load.mean_commit_latency_ns.load(Relaxed))
    }

    /// The number of records that the calling thread has staged, and the time of the first.
    pub fn inspect_own_batch(&self) -> Option<(usize, Time)> {
        self.staging.inspect_own_batch()
    }

    /// Outside a reactor's round, the first record of a batch queues a task behind the thread's
    /// other tasks, so that one message carries all of their records.
    #[inline]
    pub fn append(self: &Arc<Self>, header: RecordHeader, payload: &[u8], now: Time) {
        match self.staging.push_record(header, payload, now) {
            BatchState::Started if is_send_scheduled() => {}
            BatchState::Started => match Handle::try_current() {
                Ok(runtime) => {
                    let appender = self.clone();
                    runtime.spawn(async move { appender.request_flush() });
                }
                Err(_) => self.request_flush(),
            },
            BatchState::Growing => {}
            BatchState::Due => self.request_flush(),
            BatchState::Full => self.flush_staging(),
        }
    }

    #[inline]
    pub fn report_request(&self, request: RequestDigest) {
        self.staging.push_request(request);
    }

    pub fn send_requests(&self, requests: &[RequestDigest]) {
        self.send_messages_after(|state| state.writer.send_requests(requests));
    }

    pub fn store_doubts(&self, doubts: &[StoredDoubt]) {
        self.state.lock().writer.store_doubts(doubts);
    }

    pub fn start_request_round(&self, undelivered: &[RequestDigest]) {
        self.update_state(|state, _| {
            state.append_staged_records(&self.staging);
            if self.network.get_cluster_version() >= REQUEST_REPORT_VERSION {
                state.writer.start_request_round(undelivered);
            }
        });
    }

    pub fn request_flush(&self) {
        if self.event_loops.is_link_loop_dedicated() {
            self.flush_requested.notify_one()
        } else {
            self.send_messages_after(|state| state.append_staged_records(&self.staging))
        }
    }

    /// Sends the records that the writer has deferred. Staged ones stay in their batch.
    pub fn send_due_records(&self) {
        let schedule = |state: &mut State| state.writer.schedule_due_records(read_time());
        if self.event_loops.is_link_loop_dedicated() {
            self.update_state(|state, _| schedule(state))
        } else {
            self.send_messages_after(schedule)
        }
    }

    /// Writes to the sockets from the calling thread, which saves waking the threads of the links.
    fn send_messages_after(&self, operation: impl FnOnce(&mut State)) {
        let mut ready_links = SmallVec::<[_; 8]>::new();
        self.update_state(|state, _| {
            operation(state);
            while let Some(node) = state.writer.poll_ready_node() {
                if let Some(link) = state.links.get(&node) {
                    ready_links.push((node, link.sender.clone(), link.task.clone()));
                }
            }
        });
        for (node, sender, task) in ready_links {
            // The link's task takes over if another thread is sending, and reports any error.
            let is_handled = sender.try_lock().is_some_and(|mut sender| {
                self.poll_send(node, &mut sender, &task, MAX_DIRECT_MESSAGE_COUNT).is_pending()
            });
            if !is_handled {
                task.wake();
            }
        }
    }

    /// Passes the staged records to the writer.
    pub fn flush_staging(&self) {
        self.update_state(|state, _| state.append_staged_records(&self.staging));
    }

    pub async fn forward_records(self: Arc<Self>) {
        loop {
            self.flush_requested.notified().await;
            self.flush_staging();
        }
    }

    pub fn claim(&self, claim: &Claim, logs: &[Arc<SlotLog>]) {
        self.update_state(|state, _| {
            for log in logs {
                let replaced = state.logs[usize::from(log.slot())].replace(log.clone());
                assert!(replaced.is_none(), "slot {} is claimed twice", log.slot());
            }
            state.writer.claim(claim, read_storage_time_ms([claim.replicas]));
        });
    }

    pub fn collect_logs(&self, slots: &[(SlotRange, Epoch)]) -> Vec<Arc<SlotLog>> {
        let state = &*self.state.lock();
        let find_logs = |&(range, epoch): &(SlotRange, Epoch)| {
            range.iter().filter_map(move |slot| state.find_log(slot, epoch).cloned())
        };
        slots.iter().flat_map(find_logs).collect()
    }

    /// Ends these epochs on this node.
    pub fn fence(&self, slots: &[(SlotRange, Epoch)]) {
        for &(range, epoch) in slots {
            self.update_state(|state, wakers| {
                for slot in range.iter() {
                    state.publish_status(slot, epoch, SlotStatus::Fenced, wakers);
                }
            });
        }
    }

    /// [`Self::fence`], after which the next claim avoids the uncommitted records.
    pub fn withdraw_tails(&self, slots: &[(SlotRange, Epoch)]) {
        for &(range, epoch) in slots {
            self.update_state(|state, wakers| {
                for slot in range.iter() {
                    state.writer.withdraw_tail(slot, epoch);
                    state.publish_status(slot, epoch, SlotStatus::Fenced, wakers);
                }
                _ = state.claim_events.send(ClaimEvent::Withdrawn { slots: range, epoch });
            });
        }
    }

    pub fn promote_learner(&self, slots: SlotRange, epoch: Epoch) {
        self.update_state(|state, _| state.writer.promote_learner(slots, epoch, read_time()));
    }

    pub fn send_notice(&self, notice: &OutgoingNotice) {
        self.update_state(|state, _| {
            // The recipient's claim must find the digests of the last watches.
            state.append_staged_records(&self.staging);
            state.writer.send_notice(notice);
        });
    }

    pub fn send_event(&self, event: ClaimEvent) {
        _ = self.state.lock().claim_events.send(event);
    }

    pub fn set_min_boot_counts(&self, boot_counts: &[(NodeId, u64)]) {
        self.update_state(|state, _| {
            for &(node, boot_count) in boot_counts {
                state.writer.set_min_boot_count(node, boot_count);
            }
        });
    }

    pub fn set_local(&self, node: NodeId, is_local: bool) {
        let local_nodes = &mut self.state.lock().local_nodes;
        _ = if is_local { local_nodes.insert(node) } else { local_nodes.remove(&node) };
    }

    pub fn set_round_trips(&self, round_trips: &BTreeMap<NodeId, Duration>) {
        let State { writer, links, .. } = &mut *self.state.lock();
        links.keys().for_each(|node| writer.set_round_trip(*node, round_trips.get(node).copied()));
    }

    pub fn reserve_disk_space(&self, position: SlotProgress, length: usize) -> bool {
        self.state.lock().writer.reserve_disk_space(position, length)
    }

    pub fn list_space_reservations(&self) -> Vec<SlotProgress> {
        self.state.lock().writer.list_space_reservations()
    }

    pub fn is_any_record_committing(&self, records: &[SlotProgress]) -> bool {
        self.state.lock().writer.is_any_record_committing(records)
    }

    pub fn has_space_reservations(&self) -> bool {
        self.state.lock().writer.has_space_reservations()
    }

    pub fn witnessed_mark(&self, node: NodeId) -> DiskMark {
        self.state.lock().writer.witnessed_mark(node)
    }

    pub fn take_commit_latencies(&self) -> Vec<Duration> {
        std::mem::take(&mut self.state.lock().commit_latencies)
    }

    pub fn take_slow_commit(&self) -> bool {
        self.state.lock().writer.take_slow_commit()
    }

    pub async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = self.update_state(|state, _| {
                state.writer.handle_timeout(read_time());
                state.scheduled_timeout = state.writer.next_timeout();
                state.scheduled_timeout
            });
            _ = timeout(deadline.duration_since(read_time()), self.timeout_changed.notified())
                .await;
        }
    }

    /// Serves one append connection until it fails.
    pub async fn run_connection(
        self: &Arc<Self>,
        connection: Connection,
        hello: Hello,
        check_boot_count: impl FnOnce(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let Connection { mut sender, mut receiver } = connection;
        let node = hello.storage_node;
        sender.send(&WriterMessage::Hello(hello)).await?;
        // A replica with a stalled disk accepts connections too. Records sent to it would only
        // delay its catch-up, so the streams start after its greeting.
        let mut greeting = receiver.receive().await?;
        if let ReplicaMessage::BootCount(boot_count) = greeting {
            check_boot_count(boot_count)?;
            self.set_min_boot_counts(&[(node, boot_count)]);
            greeting = receiver.receive().await?;
        }
        let is_disk_full = greeting == ReplicaMessage::DiskFull(true);
        let sender = Arc::new(Mutex::new(Some(sender)));
        // A task of its own, so that an acknowledgement does not make it take the locks.
        let (mut send_task, (waker_sender, task)) = (JoinSet::new(), oneshot::channel());
        send_task.spawn(self.clone().send_messages(sender.clone(), node, waker_sender));
        let task = task.await.map_err(io::Error::other)?;
        let link = LinkTask { sender: sender.clone(), task, disconnect: Arc::default() };
        let disconnect = link.disconnect.clone();
        self.update_state(|state, _| {
            state.links.insert(node, link);
            state.writer.handle_greeting(node, is_disk_full);
        });
        // Runs on cancellation too.
        scopeguard::defer! {
            // No thread may take the next connection's messages for this one.
            *sender.lock() = None;
            self.update_state(|state, _| state.writer.handle_disconnected(node));
        }
        tokio::select! {
            biased;
            result = self.receive_messages(receiver, node) => result,
            Some(result) = send_task.join_next() => result?,
            () = disconnect.notified() => Err(io::Error::other("the replica lags or is faulty")),
        }
    }

    async fn send_messages(
        self: Arc<Self>,
        sender: Arc<Mutex<Option<Sender>>>,
        node: NodeId,
        waker_sender: oneshot::Sender<Waker>,
    ) -> io::Result<()> {
        _ = waker_sender.send(poll_fn(|context| Poll::Ready(context.waker().clone())).await);
        let poll_send = |context: &mut Context| {
            self.poll_send(node, &mut sender.lock(), context.waker(), MAX_TURN_MESSAGE_COUNT)
        };
        loop {
            poll_fn(poll_send).await?;
            tokio::task::yield_now().await;
        }
    }

    /// Pending once the link has no message, or its socket is full and will wake `task`.
    fn poll_send(
        &self,
        node: NodeId,
        sender: &mut Option<Sender>,
        task: &Waker,
        max_message_count: usize,
    ) -> Poll<io::Result<()>> {
        for _ in 0..max_message_count {
            let open_sender = sender.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
            let mut result = ready!(pin!(open_sender.flush()).poll(&mut Context::from_waker(task)));
            if result.is_ok() {
                let (report, message) = self.poll_messages(node);
                if report.is_none() && message.is_none() {
                    return Poll::Pending;
                }
                result = report.map_or(Ok(()), |report| open_sender.enqueue(&report));
                if let (Ok(()), Some((message, is_queued))) = (&result, message) {
                    result = is_queued
                        .then(|| run_in_spare_time(|| open_sender.enqueue_compressed(&message)))
                        .flatten()
                        .unwrap_or_else(|| open_sender.enqueue(&message));
                }
            }
            result.inspect_err(|_| *sender = None)?;
        }
        Poll::Ready(Ok(()))
    }

    /// A report of requests, and the next other message with whether records queue, so that compression may help.
    fn poll_messages(
        &self,
        node: NodeId,
    ) -> (Option<WriterMessage>, Option<(WriterMessage, bool)>) {
        let mut state = self.state.lock();
        let (report, message) =
            (state.writer.take_request_report(node), state.writer.poll_message(node));
        let Some(message) = message else { return (report, None) };
        let is_local = state.local_nodes.contains(&node);
        let is_queued = state.mean_commit_latency >= MIN_COMPRESSION_LATENCY
            || state.writer.count_isolated_slots() >= MIN_COMPRESSION_SLOT_COUNT;
        drop(state);
        (report, Some((if is_local { message } else { message.pack_records() }, is_queued)))
    }

    async fn receive_messages(&self, mut receiver: Receiver, node: NodeId) -> io::Result<()> {
        loop {
            let message = receiver.receive().await?;
            if let ReplicaMessage::Requests(requests) = message {
                self.send_event(ClaimEvent::Requests(node, requests));
                continue;
            }
            if let ReplicaMessage::Promised { .. } = message {
                let is_clock_slow = STORAGE_CLOCKS.lock().is_clock_slow(node) == Some(true);
                self.state.lock().writer.set_clock_slow(node, is_clock_slow);
            }
            let now = read_time();
            self.update_state(|state, _| state.writer.handle_message(node, message, now));
        }
    }

    /// Runs `operation`, publishes its consequences, and wakes tasks after releasing the lock.
    fn update_state<T>(&self, operation: impl FnOnce(&mut State, &mut Wakers) -> T) -> T {
        let mut wakers = Wakers::new();
        let mut state = self.state.lock();
        let result = operation(&mut state, &mut wakers);
        state.publish_events(&self.staging, &mut wakers);
        let latency_ns = state.mean_commit_latency.as_nanos() as u64;
        self.load.mean_commit_latency_ns.store(latency_ns, Relaxed);
        self.load.uncommitted_count.store(state.writer.count_pending_appends(), Relaxed);
        if state.writer.next_timeout() < state.scheduled_timeout {
            self.timeout_changed.notify_one();
        }
        let send_time = state.writer.get_next_send_time();
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
        if let Some(time) = send_time {
            self.send_timer.request_send(MessageKind::Records, time);
        }
        result
    }
}

impl State {
    fn append_staged_records(&mut self, staging: &Staging) {
        let now = read_time();
        let requests = staging
            .take_records(&mut self.batch, |records| self.writer.append_batch(&records, now));
        self.writer.report_requests(requests);
    }

    #[inline]
    fn prefetch_log(&self, event: &Event) {
        if let Event::Committed(progress) = event {
            self.logs[usize::from(progress.slot)].as_deref().map(prefetch_for_write);
        }
    }

    fn find_log(&self, slot: Slot, epoch: Epoch) -> Option<&Arc<SlotLog>> {
        self.logs[usize::from(slot)].as_ref().filter(|log| log.epoch() == epoch)
    }

    fn publish_events(&mut self, staging: &Staging, wakers: &mut Wakers) {
        let mut has_stalled = false;
        let mut events = std::mem::take(&mut self.spare_events);
        self.writer.take_events(&mut events);
        let mut lookahead = Lookahead::new(events.iter());
        for &event in &events {
            lookahead.prefetch_next(|event| self.prefetch_log(event));
            match event {
                Event::Committed(SlotProgress { slot, epoch, lsn }) => {
                    if let Some(log) = self.find_log(slot, epoch) {
                        log.publish_commit(lsn, wakers);
                    }
                }
                Event::Recovered { slot, epoch, adopted } => {
                    if let Some(log) = self.find_log(slot, epoch) {
                        log.set_start_lsn(adopted.lsn + 1);
                        _ = self.claim_events.send(ClaimEvent::Recovered { slot, epoch, adopted });
                    }
                }
                Event::StatusChanged { slot, epoch, status } => {
                    self.publish_status(slot, epoch, status, wakers);
                    has_stalled |= status == SlotStatus::Stalled;
                }
                Event::Notice(notice) => _ = self.claim_events.send(ClaimEvent::Notice(notice)),
                Event::Disconnect(node) => self.links[&node].disconnect.notify_one(),
            }
        }
        events.clear();
        self.spare_events = events;
        if has_stalled {
            // Staged records have an unknown outcome too, so the stall must last until they commit.
            self.append_staged_records(staging);
        }
        while let Some((key, capacity)) = self.writer.poll_capacity_change() {
            self.gates[&key].publish_capacity(capacity, wakers);
        }
        while let Some(node) = self.writer.poll_ready_node() {
            wakers.extend(self.links.get(&node).map(|link| link.task.clone()));
        }
        if let Some(latency) = self.writer.take_commit_latency() {
            self.mean_commit_latency = (self.mean_commit_latency * 7 + latency) / 8;
            if self.commit_latencies.len() < MAX_LATENCY_SAMPLES {
                self.commit_latencies.push(latency);
            }
        }
    }

    fn publish_status(
        &mut self,
        slot: Slot,
        epoch: Epoch,
        status: SlotStatus,
        wakers: &mut Wakers,
    ) {
        let Some(log) = self.find_log(slot, epoch) else { return };
        let old_status = log.status();
        log.publish_status(status, wakers);
        if status == SlotStatus::Fenced {
            self.writer.remove(slot);
            self.logs[usize::from(slot)] = None;
            _ = self.claim_events.send(ClaimEvent::Fenced { slot, epoch });
        } else if old_status == SlotStatus::Recovering {
            _ = self.claim_events.send(ClaimEvent::Ready { slot, epoch });
        }
    }
}
