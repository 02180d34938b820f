//! Sends the renewals that waiting reads need, on connections of their own.
//!
//! An event loop sends them itself at the end of a round, and their grants arrive on the thread of
//! the append connections. So a confirmation wakes no other thread on a small node.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_log::lease_holder::Channel;
use tercet_log::message::{Hello, LeaseRequest};
use tercet_log::{NodeId, REPLICA_COUNT, Time};
use tercet_net::{Connection, Sender};

use super::leases::Leases;
use super::send_timer::{MessageKind, SendTimer};
use super::shared_lease::RequestKind;
use super::{read_clocks, read_time};

pub(super) struct RoundTrigger {
    timer: Arc<SendTimer>,
    earliest_round_ns: AtomicU64,
}

impl RoundTrigger {
    pub fn new(timer: Arc<SendTimer>) -> Self {
        Self { timer, earliest_round_ns: AtomicU64::new(0) }
    }

    /// Makes [`Leases::send_confirmation_round`] run at `time`, or as soon as the pace allows.
    #[inline]
    pub fn request_round(&self, time: Time) {
        let time = time.max(Time(self.earliest_round_ns.load(Relaxed)));
        self.timer.request_send(MessageKind::Confirmation, time);
    }
}

/// The sending half of a confirmation connection, which every thread uses.
pub(super) struct ConfirmationSender {
    sender: Mutex<Sender>,
    /// The connection's task, which finishes a blocked send and reports errors.
    task: Waker,
}

impl ConfirmationSender {
    fn send_request(&self, request: &LeaseRequest) {
        // This fails only if the peer is outdated, which also ends its periodic connection.
        _ = self.sender.lock().enqueue(request);
        if self.poll_error().is_ready() {
            self.task.wake_by_ref();
        }
    }

    fn poll_error(&self) -> Poll<io::Error> {
        match pin!(self.sender.lock().flush()).poll(&mut Context::from_waker(&self.task)) {
            Poll::Ready(Err(error)) => Poll::Ready(error),
            _ => Poll::Pending,
        }
    }
}

impl Leases {
    /// If this round has renewals, the next one follows after `min_interval` at the earliest.
    pub(super) fn send_confirmation_round(&self, min_interval: Duration) {
        if self.is_suspended.load(Relaxed) {
            return;
        }
        let mut requests = SmallVec::<[_; REPLICA_COUNT]>::new();
        let next_poll_time = {
            let state = &mut *self.state.lock();
            for (&id, lease) in &state.leases {
                if let Some(arrival) = lease.find_unconfirmed_arrival(RequestKind::Read) {
                    state.holder.request_confirmation(id, arrival);
                }
                if let Some(arrival) = lease.find_unconfirmed_arrival(RequestKind::Write) {
                    state.holder.request_write_confirmation(id, arrival);
                }
            }
            if let Some(arrival) = self.latest_lease.find_unconfirmed_arrival(RequestKind::Read) {
                state.holder.request_any_confirmation(arrival);
            }
            let now = read_clocks();
            let round = state.holder.poll_confirmation_round(now.monotonic);
            if !round.targets.is_empty() {
                let time = state.holder.get_earliest_round_time().max(now.monotonic + min_interval);
                self.round_trigger.earliest_round_ns.store(time.0, Relaxed);
            }
            for (node, channel) in round.targets {
                let link = &state.links[&node];
                self.confirmation_counts[usize::from(link.is_local)].inc();
                match &link.confirmation_sender {
                    Some(sender) => requests
                        .push((sender.clone(), state.holder.build_renewal(node, channel, now))),
                    None => link.trigger.notify_one(),
                }
            }
            round.next_poll_time
        };
        requests.iter().for_each(|(sender, request)| sender.send_request(request));
        if let Some(time) = next_poll_time {
            self.round_trigger.request_round(time);
        }
    }

    /// Serves one confirmation connection until it fails.
    pub async fn run_confirmation_connection(
        &self,
        connection: Connection,
        hello: Hello,
    ) -> io::Result<()> {
        let Connection { mut sender, mut receiver } = connection;
        let node = hello.storage_node;
        sender.send(&LeaseRequest::ConfirmationHello(hello)).await?;
        let task = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let sender = Arc::new(ConfirmationSender { sender: Mutex::new(sender), task });
        self.set_confirmation_sender(node, Some(sender.clone()));
        scopeguard::defer!(self.set_confirmation_sender(node, None));
        loop {
            tokio::select! {
                biased;
                grant = receiver.receive() => self.handle_grant((node, Channel::Confirmation), &grant?)?,
                error = std::future::poll_fn(|_| sender.poll_error()) => return Err(error),
            }
        }
    }

    fn set_confirmation_sender(&self, node: NodeId, sender: Option<Arc<ConfirmationSender>>) {
        let mut state = self.state.lock();
        state.holder.set_connected(node, Channel::Confirmation, sender.is_some());
        state.links.entry(node).or_default().confirmation_sender = sender;
        self.round_trigger.request_round(read_time());
    }
}
