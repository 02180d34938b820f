//! Sends the renewals that waiting reads need, on connections of their own.
//!
//! An event loop sends them itself at the end of a round, and their grants arrive on the thread of
//! the append connections. So a confirmation wakes no other thread on a small node.

use std::cell::Cell;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use smallvec::SmallVec;
use tercet_log::lease_holder::Channel;
use tercet_log::message::{Hello, LeaseRequest};
use tercet_log::{NodeId, REPLICA_COUNT, Time};
use tercet_net::{Connection, Sender};
use tercet_wire::ClusterVersion;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::batch_scheduler::is_send_scheduled;
use super::leases::Leases;
use super::read_clocks;

/// From this version on, storage nodes accept [`LeaseRequest::ConfirmationHello`].
pub(super) const CONFIRMATION_CONNECTION_VERSION: ClusterVersion = ClusterVersion(6);

thread_local! {
    static HAS_REQUESTED_ROUND: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub(super) struct RoundTrigger {
    leases: OnceLock<Arc<Leases>>,
    notification: Notify,
}

impl RoundTrigger {
    /// Makes [`Leases::send_confirmation_round`] run soon. A reactor's thread runs it after the round.
    #[inline]
    pub fn request_round(&self) {
        match self.leases.get().filter(|_| is_send_scheduled()) {
            Some(_) if HAS_REQUESTED_ROUND.replace(true) => {}
            Some(leases) => {
                let leases = leases.clone();
                tokio::spawn(async move {
                    HAS_REQUESTED_ROUND.set(false);
                    leases.send_confirmation_round();
                });
            }
            None => self.notification.notify_one(),
        }
    }
}

/// Tokio's timers have a resolution of 1 ms, which is several rounds.
pub(super) struct RoundTimer {
    file: OwnedFd,
    deadline: Time,
}

impl RoundTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        Ok(Self {
            file: timerfd_create(TimerfdClockId::Monotonic, flags)?,
            deadline: Time(u64::MAX),
        })
    }

    /// Keeps an earlier deadline, which only causes an empty round.
    fn set_deadline(&mut self, deadline: Time, now: Time) {
        if deadline < self.deadline {
            self.deadline = deadline;
            // A delay of 0 would disarm the timer.
            let delay = deadline.duration_since(now).max(Duration::from_nanos(1));
            let it_value = delay.try_into().expect("the delay is below a second");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &setting)
                .expect("the timer and its setting are valid");
        }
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
    pub(super) fn send_confirmation_round(&self) {
        if self.is_suspended.load(Relaxed) {
            return;
        }
        let mut requests = SmallVec::<[_; REPLICA_COUNT]>::new();
        {
            let state = &mut *self.state.lock();
            for (&id, lease) in &state.leases {
                if let Some(arrival) = lease.find_unconfirmed_arrival() {
                    state.holder.request_confirmation(id, arrival);
                }
            }
            if let Some(arrival) = self.latest_lease.find_unconfirmed_arrival() {
                state.holder.request_any_confirmation(arrival);
            }
            let now = read_clocks();
            let round = state.holder.poll_confirmation_round(now.monotonic);
            for (node, channel) in round.targets {
                let link = &state.links[&node];
                self.confirmation_counts[usize::from(link.is_local)].inc();
                match &link.confirmation_sender {
                    Some(sender) => requests
                        .push((sender.clone(), state.holder.build_renewal(node, channel, now))),
                    None => link.trigger.notify_one(),
                }
            }
            if let Some(time) = round.next_poll_time {
                state.round_timer.set_deadline(time, now.monotonic);
            }
        }
        requests.iter().for_each(|(sender, request)| sender.send_request(request));
    }

    /// Starts sending the rounds that are due by the timer, or that tasks other than a reactor request.
    pub fn spawn_round_task(self: &Arc<Self>, runtime: &Handle) -> io::Result<()> {
        let (_context, file) = (runtime.enter(), self.state.lock().round_timer.file.try_clone()?);
        self.round_trigger.leases.get_or_init(|| self.clone());
        // SAFETY: an `OwnedFd` keeps its descriptor open, and the task never replaces it.
        let timer = unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?;
        runtime.spawn(self.clone().run_rounds(timer));
        Ok(())
    }

    async fn run_rounds(self: Arc<Self>, timer: AsyncFd<OwnedFd>) {
        loop {
            tokio::select! {
                readiness = timer.readable() => {
                    // Setting the timer resets its count of expirations, so that needs no read.
                    readiness.expect("the runtime is running").clear_ready();
                    self.state.lock().round_timer.deadline = Time(u64::MAX);
                }
                () = self.round_trigger.notification.notified() => {}
            }
            self.send_confirmation_round();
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
        self.round_trigger.request_round();
    }
}
