//! The task that serves all client connections of one event loop.
//!
//! Clients have an epoll instance of their own, and the reactor yields to the runtime after each
//! round. An acknowledgement from storage, and the replies that it releases, therefore never queue
//! behind all ready connections. `journal/performance-reactor.md` has the measurements.

mod deferral;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;
use tercet_log::Time;
use tercet_prefetch::PrefetchQueue;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use super::connection::{Connection, TurnEnd};
use super::wake_queue::{WakeQueue, WakeTarget};
use super::{IncomingClient, Reactors};
use crate::event_loops::{Affinity, record_backlog};
use crate::replication::{BatchScheduler, NextRound, read_time};
use crate::session::Session;
use crate::worker::{TimeSlice, Worker};

/// The longest that ready replies wait for later replies of their batch, once its commit is late.
const COALESCING_TIMEOUT: Duration = Duration::from_millis(5);
const MAX_EVENT_COUNT: usize = 32;
const MAX_READ_BYTES: usize = 128 << 10;
/// A group's input and the data that it prefetches stay in the cache until they are used.
const MAX_GROUP_BYTES: usize = 16 << 10;
const MAX_GROUP_LENGTH: usize = 8;

enum Phase {
    Open(Box<Connection>),
    Closing(Pin<Box<dyn Future<Output = ()>>>),
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    /// Mostly connections whose replies a commit has released.
    Woken,
    /// Connections with a readiness event, or with more to do after a turn.
    Ready,
    /// Connections that the client has closed. Each round serves one, because closing a socket takes
    /// as long as a request, and thousands can end at once. In an overload also those that it will close.
    HungUp,
}

/// What scheduling needs, so that it causes no cache miss on the connection itself.
struct Entry {
    phase: Phase,
    events: EventFlags,
    /// Indexed by [`Queue`].
    is_queued: [bool; 3],
    /// What last put it in [`Queue::Ready`] happened no earlier than this.
    ready_time: Time,
    coalescing_deadline: Option<Instant>,
    affinity: Affinity,
    wake_target: WakeTarget,
}

pub(super) struct Reactor {
    worker: &'static Worker,
    reactors: &'static Reactors,
    incoming_clients: mpsc::UnboundedReceiver<(IncomingClient, Affinity)>,
    epoll: AsyncFd<OwnedFd>,
    events: Vec<epoll::Event>,
    wake_queue: WakeQueue,
    woken_indexes: Vec<u32>,
    entries: Slab<Entry>,
    /// Indexed by [`Queue`].
    queues: [VecDeque<usize>; 3],
    /// For each queue, how many of its first connections have been prefetched.
    prefetched_counts: [usize; 3],
    prefetch_queue: PrefetchQueue,
    /// The connections whose turn has started, with their ranges of `read_buffer`.
    group: Vec<(usize, Range<usize>)>,
    read_buffer: Box<[u8]>,
    /// Oldest first. An element is stale unless its entry has the same deadline.
    coalescing_deadlines: VecDeque<(Instant, usize)>,
    /// Connections whose input an overloaded loop has [left unread](deferral), oldest first. An element
    /// is stale unless its entry has the same `ready_time`.
    deferred_connections: VecDeque<(Time, usize)>,
    timer: Pin<Box<Sleep>>,
    is_sleeping: bool,
    is_overloaded: bool,
    is_shedding: bool,
    round_time: Time,
    /// The events that the kernel has are no older than this.
    collection_time: Time,
    /// Until then, an overloaded loop starts no request while a script is running.
    script_time_end: Time,
    batch_scheduler: BatchScheduler,
}

impl Reactor {
    pub fn new(
        worker: &'static Worker,
        reactors: &'static Reactors,
        wake_queue: WakeQueue,
        epoll: AsyncFd<OwnedFd>,
        incoming_clients: mpsc::UnboundedReceiver<(IncomingClient, Affinity)>,
    ) -> Self {
        Self {
            worker,
            reactors,
            incoming_clients,
            epoll,
            events: Vec::with_capacity(MAX_EVENT_COUNT),
            wake_queue,
            woken_indexes: Vec::new(),
            entries: Slab::new(),
            queues: Default::default(),
            prefetched_counts: [0; 3],
            prefetch_queue: PrefetchQueue::default(),
            group: Vec::new(),
            read_buffer: vec![0; MAX_GROUP_BYTES + MAX_READ_BYTES].into(),
            coalescing_deadlines: VecDeque::new(),
            deferred_connections: VecDeque::new(),
            timer: Box::pin(sleep(Duration::ZERO)),
            is_sleeping: false,
            is_overloaded: false,
            is_shedding: false,
            round_time: read_time(),
            collection_time: read_time(),
            script_time_end: Time(0),
            batch_scheduler: worker.node.ownership.replicator.create_batch_scheduler(),
        }
    }

    pub async fn run(mut self) {
        loop {
            // The runtime's budget is per task, and this one polls the timers of many connections.
            tokio::task::unconstrained(poll_fn(|context| self.poll_round(context))).await;
            // Unlike a wake-up, this lets the runtime poll its sockets before the next round.
            tokio::task::yield_now().await;
        }
    }

    /// Gives each queue one time slice. Ready if there is more to do.
    fn poll_round(&mut self, context: &mut Context) -> Poll<()> {
        self.round_time = read_time();
        self.start_shedder_round();
        let has_more_input = self.add_connections(context) | self.collect_events(context);
        self.reactors.event_loops.report_load(self.worker.thread_index);
        let now = Instant::now();
        self.expire_coalescing_deadlines(now);
        // An overloaded loop starts no request until that queue is empty, so it must not grow meanwhile.
        let is_overloaded = self.is_overloaded || !self.deferred_connections.is_empty();
        if !is_overloaded || self.queues[Queue::Woken as usize].is_empty() {
            self.wake_queue.take_woken(&mut self.woken_indexes);
        }
        for position in 0..self.woken_indexes.len() {
            self.schedule(self.woken_indexes[position] as usize, Queue::Woken);
        }
        self.woken_indexes.clear();

        let is_idle = self.queues.iter().all(VecDeque::is_empty);
        let coalescing_deadline =
            now + self.batch_scheduler.estimate_commit_delay() + COALESCING_TIMEOUT;
        self.batch_scheduler.start_round(self.is_sleeping);
        if is_overloaded {
            self.serve_overloaded_round(context, coalescing_deadline);
        } else {
            self.serve_queue(Queue::Woken, coalescing_deadline);
            self.serve_queue(Queue::Ready, coalescing_deadline);
            self.serve_queue(Queue::HungUp, coalescing_deadline);
        }
        record_backlog(has_more_input || !self.queues[Queue::Ready as usize].is_empty());
        self.batch_scheduler.record_woken_count(self.queues[Queue::Woken as usize].len());
        let next_round = self.batch_scheduler.finish_round(is_idle);
        self.is_sleeping = !has_more_input
            && self.deferred_connections.is_empty()
            && self.queues.iter().all(VecDeque::is_empty)
            && self.poll_timer(context, next_round, now).is_pending()
            && self.wake_queue.register_reactor(context.waker());
        if self.is_sleeping { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Returns whether more clients may be waiting.
    fn add_connections(&mut self, context: &mut Context) -> bool {
        for _ in 0..MAX_EVENT_COUNT {
            let Poll::Ready(Some((client, affinity))) = self.incoming_clients.poll_recv(context)
            else {
                return false;
            };
            self.add_connection(client, affinity);
        }
        true
    }

    fn add_connection(&mut self, client: IncomingClient, affinity: Affinity) {
        let (connection, mut wake_target, events) = match client {
            IncomingClient::Accepted { transport, endpoints, accept_time, count_guard } => {
                let wake_target = WakeTarget::new();
                let session = Session::new(
                    self.worker,
                    endpoints,
                    Some(accept_time),
                    wake_target.create_waker(),
                );
                (Connection::new(transport, session, count_guard), wake_target, EventFlags::empty())
            }
            IncomingClient::Moved { connection, wake_target, events } => {
                (connection.map_session(|session| session.attach(self.worker)), wake_target, events)
            }
        };
        let index = self.entries.vacant_key();
        wake_target.redirect(self.wake_queue, index as u32);
        let interest = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        let data = EventData::new_u64(index as u64);
        let result = epoll::add(&self.epoll, connection.transport.get_stream(), data, interest);
        self.entries.insert(Entry {
            phase: Phase::Open(Box::new(connection)),
            events,
            is_queued: [false; 3],
            ready_time: self.round_time,
            coalescing_deadline: None,
            affinity,
            wake_target,
        });
        match result {
            Ok(()) => self.schedule(index, Queue::Ready),
            Err(error) => {
                tracing::warn!(%error, "cannot register a connection");
                self.close_connection(index, Ok(()));
            }
        }
    }

    /// Returns whether the kernel may have more events. Otherwise `context` is registered for them.
    fn collect_events(&mut self, context: &mut Context) -> bool {
        // Collecting an event loads the socket into the cache, so its turn should follow soon.
        let queued_count = self.queues[Queue::Ready as usize].len();
        if queued_count >= MAX_EVENT_COUNT && !self.is_overloaded && !self.has_yielded_connections()
        {
            return true;
        }
        while let Poll::Ready(readiness) = self.epoll.poll_read_ready(context) {
            let no_wait = Some(&Timespec::default());
            let count = epoll::wait(&self.epoll, spare_capacity(&mut self.events), no_wait);
            let is_exhausted = count.is_ok_and(|count| count < MAX_EVENT_COUNT);
            if is_exhausted {
                readiness.expect("the runtime is running").clear_ready();
            }
            for position in 0..self.events.len() {
                let epoll::Event { flags, data, .. } = self.events[position];
                if let Some(entry) = self.entries.get_mut(data.u64() as usize) {
                    let has_hung_up = flags.contains(EventFlags::RDHUP);
                    if has_hung_up && self.is_overloaded {
                        entry.handle_abandonment();
                    }
                    entry.events |= flags;
                    let queue = if has_hung_up { Queue::HungUp } else { Queue::Ready };
                    self.schedule_since(data.u64() as usize, queue, self.collection_time);
                }
            }
            self.events.clear();
            if !is_exhausted {
                return true;
            }
        }
        self.collection_time = self.round_time;
        false
    }

    /// Connections that requeue themselves must not keep those in the kernel's queue waiting.
    fn has_yielded_connections(&self) -> bool {
        let has_no_event =
            |&index| self.entries.get(index).is_none_or(|entry| entry.events.is_empty());
        self.queues[Queue::Ready as usize].iter().rev().take(MAX_EVENT_COUNT).any(has_no_event)
    }

    #[inline]
    fn schedule(&mut self, index: usize, queue: Queue) {
        self.schedule_since(index, queue, self.round_time);
    }

    #[inline]
    fn schedule_since(&mut self, index: usize, queue: Queue, ready_time: Time) {
        if let Some(entry) = self.entries.get_mut(index)
            && !std::mem::replace(&mut entry.is_queued[queue as usize], true)
        {
            self.queues[queue as usize].push_back(index);
            if queue == Queue::Ready {
                entry.ready_time = ready_time;
            }
        }
    }

    /// Reads from a group of connections before it executes, so that their cache misses overlap.
    fn serve_queue(&mut self, queue: Queue, coalescing_deadline: Instant) {
        let time_slice = TimeSlice::start();
        while !self.queues[queue as usize].is_empty() {
            self.start_turns(queue);
            self.worker.prefetcher.borrow_mut().finish_lookups(&self.worker.node.slots);
            for position in 0..self.group.len() {
                let (index, input_range) = self.group[position].clone();
                self.finish_turn(index, input_range, coalescing_deadline);
            }
            self.group.clear();
            if queue == Queue::HungUp || time_slice.is_exhausted() {
                break;
            }
        }
        self.worker.prefetcher.borrow_mut().finish_lookups(&self.worker.node.slots);
    }

    fn start_turns(&mut self, queue: Queue) {
        let mut offset = 0;
        let max_length = if queue == Queue::HungUp { 1 } else { MAX_GROUP_LENGTH };
        for _ in 0..max_length {
            self.prefetch_connections(queue);
            let Some(index) = self.queues[queue as usize].pop_front() else { break };
            self.prefetched_counts[queue as usize] -= 1;
            // The index of a closed connection can remain in a queue.
            let Some(entry) = self.entries.get_mut(index) else { continue };
            if !std::mem::take(&mut entry.is_queued[queue as usize]) {
                continue;
            }
            let Phase::Open(connection) = &mut entry.phase else {
                self.close_connection(index, Ok(()));
                continue;
            };
            if self.reactors.event_loops.select_loop(entry.affinity) != self.worker.thread_index
                && connection.session.can_detach()
            {
                self.move_connection(index);
                continue;
            }
            let buffer = &mut self.read_buffer[offset..][..MAX_READ_BYTES];
            let events = std::mem::replace(&mut entry.events, EventFlags::empty());
            match connection.receive_input(events, buffer) {
                Ok(length) => {
                    let is_prefetcher_full = connection.scan_input(&buffer[..length]);
                    self.group.push((index, offset..offset + length));
                    offset += length;
                    if is_prefetcher_full || offset > MAX_GROUP_BYTES {
                        break;
                    }
                }
                Err(error) => self.close_connection(index, Err(error)),
            }
        }
    }

    /// Prefetches a group of connections when the first of them is next in `queue`.
    #[inline]
    fn prefetch_connections(&mut self, queue: Queue) {
        let indexes = self.queues[queue as usize].iter().take(MAX_GROUP_LENGTH);
        if self.prefetched_counts[queue as usize] > 0 || indexes.len() == 0 {
            return;
        }
        self.prefetched_counts[queue as usize] = indexes.len();
        let mut take_step = |step: fn(&Connection, &mut PrefetchQueue)| {
            for entry in indexes.clone().filter_map(|&index| self.entries.get(index)) {
                if let Phase::Open(connection) = &entry.phase {
                    step(connection, &mut self.prefetch_queue);
                }
            }
            self.prefetch_queue.issue_prefetches();
        };
        take_step(|connection, queue| queue.push_value(connection));
        take_step(|connection, queue| connection.session.queue_state(queue));
        if queue == Queue::Woken {
            take_step(|connection, queue| connection.session.queue_logs(queue));
        }
    }

    #[inline]
    fn finish_turn(
        &mut self,
        index: usize,
        input_range: Range<usize>,
        coalescing_deadline: Instant,
    ) {
        let entry = &mut self.entries[index];
        let Phase::Open(connection) = &mut entry.phase else {
            unreachable!("connection {index} closed during its turn");
        };
        let result = connection.finish_turn(&self.read_buffer[input_range.clone()]);
        self.batch_scheduler.record_queue_delay(connection.session.queue_delay);
        if std::mem::take(&mut connection.has_sent_output) {
            entry.coalescing_deadline = None;
            if self.is_shedding && input_range.is_empty() {
                connection.session.report_service_time();
            }
        }
        if entry.coalescing_deadline.is_none() && connection.session.is_coalescing() {
            entry.coalescing_deadline = Some(coalescing_deadline);
            self.coalescing_deadlines.push_back((coalescing_deadline, index));
        }
        match result {
            Ok(TurnEnd::Wait) => {}
            Ok(TurnEnd::Yield) => self.schedule(index, Queue::Ready),
            Ok(TurnEnd::Close) | Err(_) => self.close_connection(index, result.map(drop)),
        }
    }

    /// A connection moves only when it is due for a turn, so idle ones cost nothing.
    #[cold]
    fn move_connection(&mut self, index: usize) {
        let Entry { phase: Phase::Open(connection), events, affinity, wake_target, .. } =
            self.entries.remove(index)
        else {
            unreachable!("connection {index} is not open");
        };
        epoll::delete(&self.epoll, connection.transport.get_stream())
            .expect("the socket is registered");
        let connection = Box::new(connection.map_session(Session::detach));
        self.reactors
            .send_client(IncomingClient::Moved { connection, wake_target, events }, affinity);
    }

    /// Starts or continues closing.
    #[cold]
    fn close_connection(&mut self, index: usize, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::trace!(%error, "a client connection failed");
        }
        let entry = &mut self.entries[index];
        let mut future = match std::mem::replace(&mut entry.phase, Phase::Closed) {
            Phase::Open(connection) => Box::pin(connection.close()),
            Phase::Closing(future) => future,
            Phase::Closed => unreachable!("connection {index} is closed and has an entry"),
        };
        let waker = entry.wake_target.create_waker();
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Pending => entry.phase = Phase::Closing(future),
            // Closing the socket has removed it from the epoll instance.
            Poll::Ready(()) => drop(self.entries.remove(index)),
        }
    }

    fn find_coalescing_deadline(&mut self) -> Option<(Instant, usize)> {
        let is_stale = |&mut (deadline, index): &mut (Instant, usize)| {
            self.entries.get(index).is_none_or(|entry| entry.coalescing_deadline != Some(deadline))
        };
        while self.coalescing_deadlines.pop_front_if(is_stale).is_some() {}
        self.coalescing_deadlines.front().copied()
    }

    fn expire_coalescing_deadlines(&mut self, now: Instant) {
        while let Some((_, index)) = self.find_coalescing_deadline().filter(|next| next.0 <= now) {
            let entry = &mut self.entries[index];
            entry.coalescing_deadline = None;
            if let Phase::Open(connection) = &mut entry.phase {
                connection.session.stop_coalescing();
            }
            self.schedule(index, Queue::Ready);
        }
    }

    fn poll_timer(
        &mut self,
        context: &mut Context,
        next_round: NextRound,
        now: Instant,
    ) -> Poll<()> {
        let deadline = match (next_round, self.find_coalescing_deadline()) {
            (NextRound::Immediately, _) => return Poll::Ready(()),
            (NextRound::After(delay), _) => now + delay,
            (NextRound::NotNeeded, Some((deadline, _))) => deadline,
            (NextRound::NotNeeded, None) => return Poll::Pending,
        };
        // A timer that is too early only causes an empty round.
        if self.timer.is_elapsed() || deadline < self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }
}
