//! The compute node's connections to storage for appends and leases.

mod appender;
mod batch_scheduler;
mod capacity_gate;
mod confirmations;
mod leases;
mod precise_timer;
mod send_timer;
mod shared_lease;
mod slot_log;
mod staging;
mod storage_time;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tercet_cluster::Topology;
pub use tercet_log::lease_holder::ClockReading;
use tercet_log::lease_holder::ReadMode;
use tercet_log::message::{FencedRequests, HandoffNotice, Hello, RequestDigest, StoredDoubt};
pub use tercet_log::writer::SlotStatus;
use tercet_log::writer::{Claim, OutgoingNotice};
use tercet_log::{Epoch, HostId, Incarnation, LogPosition, NodeId, Slot, SlotRange, Time};
use tercet_net::threads::spawn_runtime;
use tercet_net::{Network, Service, clock};
use tercet_wire::ClusterVersion;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use self::appender::Appender;
pub(crate) use self::batch_scheduler::{BatchScheduler, NextRound};
pub use self::capacity_gate::NoQuorum;
use self::leases::Leases;
pub(crate) use self::precise_timer::PreciseTimer;
use self::send_timer::{MessageKind, SendTimer};
use self::shared_lease::RequestKind;
pub use self::slot_log::{CommitError, Fenced, SlotLog};
pub use self::storage_time::{
    fetch_controller_time_ms, read_storage_time_ms, read_timestamp_ms, track_controller_clocks,
};
use crate::config::{self, ComputeConfig};
use crate::event_loops::{EventLoops, run_polling_task};

/// From this version on, replicas keep the digests of clients' writes.
pub(crate) const REQUEST_REPORT_VERSION: ClusterVersion = ClusterVersion(7);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

pub fn read_time() -> Time {
    Time(clock::read_monotonic_ns())
}

pub fn read_clocks() -> ClockReading {
    ClockReading { monotonic: read_time(), wall_clock_ms: clock::read_wall_clock_ms() }
}

/// The progress of one slot's claim.
#[derive(Clone, Debug)]
pub enum ClaimEvent {
    /// A replica's answer to a fence. Those of a quorum precede `Recovered`.
    Requests(NodeId, Box<FencedRequests>),
    /// The log up to `adopted`, and this epoch's start after it, are committed.
    Recovered {
        slot: Slot,
        epoch: Epoch,
        adopted: LogPosition,
    },
    /// Earlier leases have ended, so the slot may be served.
    Ready {
        slot: Slot,
        epoch: Epoch,
    },
    /// See [`SlotLog::abandon`].
    Abandoned {
        slot: Slot,
        epoch: Epoch,
    },
    Fenced {
        slot: Slot,
        epoch: Epoch,
    },
    /// Follows the `Fenced` events of an epoch that this node has ended to withdraw its records.
    Withdrawn {
        slots: SlotRange,
        epoch: Epoch,
    },
    Notice(HandoffNotice),
}

/// The connections to each storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinkKind {
    Append,
    PeriodicLease,
    Confirmation,
}

/// What every link task needs.
struct Shared {
    network: Network,
    node_id: NodeId,
    incarnation: Incarnation,
    appender: Arc<Appender>,
    leases: Arc<Leases>,
    send_timer: Arc<SendTimer>,
}

/// Append and confirmation connections run on the first event loop, which saves wake-ups. Periodic
/// lease connections have their own thread, because a node whose renewals are delayed loses its slots.
pub struct Replicator {
    shared: Arc<Shared>,
    zone: String,
    read_mode: ReadMode,
    link_runtime: Handle,
    lease_runtime: Handle,
    /// `None` keeps the link closed.
    link_addresses: Mutex<BTreeMap<NodeId, watch::Sender<Option<String>>>>,
}

impl Replicator {
    pub fn start(
        network: Network,
        (node_id, incarnation): (NodeId, Incarnation),
        config: &ComputeConfig,
        event_loops: &Arc<EventLoops>,
    ) -> std::io::Result<(Arc<Self>, mpsc::UnboundedReceiver<ClaimEvent>)> {
        let link_runtime = event_loops.get_link_runtime().clone();
        let (event_sender, event_receiver) = mpsc::unbounded_channel();
        let send_timer = Arc::new(SendTimer::new()?);
        let appender = Arc::new(Appender::new(
            event_sender,
            event_loops.clone(),
            send_timer.clone(),
            network.clone(),
        ));
        link_runtime.spawn(appender.clone().forward_records());
        tokio::spawn(appender.clone().run_timer());
        let lease_runtime = spawn_runtime("leases")?;
        let read_mode = match (config.ownership.read_mode, &config.node.host) {
            (config::ReadMode::Lease, _) => ReadMode::Lease,
            (config::ReadMode::Zone, Some(host)) => {
                ReadMode::Zone { host: HostId::from_name(host) }
            }
            (config::ReadMode::Zone | config::ReadMode::Quorum, _) => ReadMode::Quorum,
        };
        let leases = Arc::new(Leases::new(read_mode, appender.clone(), send_timer.clone()));
        let shared =
            Arc::new(Shared { network, node_id, incarnation, appender, leases, send_timer });
        let sender = shared.clone();
        let send_due_messages = move |now| sender.send_due_messages(Duration::ZERO, false, now);
        shared.send_timer.spawn_task(&link_runtime, send_due_messages.clone())?;
        link_runtime.spawn(run_polling_task(move || send_due_messages(read_time())));
        Ok((
            Arc::new(Self {
                shared,
                zone: config.node.zone.clone(),
                read_mode,
                link_runtime,
                lease_runtime,
                link_addresses: Mutex::default(),
            }),
            event_receiver,
        ))
    }

    /// Keeps links open to exactly these storage nodes.
    pub fn set_storage_nodes(&self, nodes: &BTreeSet<NodeId>, topology: &Topology) {
        let get_boot_count = |&node| (node, topology.get_min_boot_count(node));
        let boot_counts = Vec::from_iter(nodes.iter().map(get_boot_count));
        self.shared.appender.set_min_boot_counts(&boot_counts);
        for (node, boot_count) in boot_counts {
            // A connection can name a boot before the topology does.
            _ = self.shared.leases.record_boot_count(node, boot_count);
            let is_local = topology.storage_nodes[&node].zone == self.zone;
            self.shared.leases.set_local(node, is_local);
            self.shared.appender.set_local(node, is_local);
        }
        let get_address = |&node| (node, topology.storage_nodes[&node].address.clone());
        let addresses = BTreeMap::from_iter(nodes.iter().map(get_address));
        let mut link_addresses = self.link_addresses.lock();
        for &node in addresses.keys() {
            link_addresses.entry(node).or_insert_with(|| {
                let (sender, address) = watch::channel(None);
                let run_link = |kind| self.shared.clone().run_link(node, kind, address.clone());
                self.link_runtime.spawn(run_link(LinkKind::Append));
                self.lease_runtime.spawn(run_link(LinkKind::PeriodicLease));
                if self.read_mode != ReadMode::Lease {
                    self.link_runtime.spawn(run_link(LinkKind::Confirmation));
                }
                sender
            });
        }
        for (node, sender) in &*link_addresses {
            if sender.borrow().as_ref() != addresses.get(node) {
                sender.send_replace(addresses.get(node).cloned());
            }
        }
    }

    /// Returns the slots' logs, in slot order. Earlier claims of them must have been released.
    pub fn claim(&self, claim: &Claim) -> Vec<Arc<SlotLog>> {
        let Shared { appender, leases, .. } = &*self.shared;
        let lease = leases.add_claim(claim);
        let gate = appender.get_gate(claim);
        let create_log = |slot| {
            Arc::new(SlotLog::new(slot, claim.epoch, lease.clone(), gate.clone(), appender.clone()))
        };
        let logs: Vec<_> = claim.slots.iter().map(create_log).collect();
        appender.claim(claim, &logs);
        logs
    }

    /// Ends these epochs, and only then gives their leases up.
    pub fn release(&self, slots: &[(SlotRange, Epoch)]) {
        self.shared.appender.fence(slots);
        self.shared.leases.release(slots);
    }

    /// `slots` are all of this node's slots that have no replica change in progress.
    pub fn promote_learners(&self, slots: &[(SlotRange, Epoch)]) {
        for &(range, epoch) in slots {
            self.shared.appender.promote_learner(range, epoch);
        }
        self.shared.leases.promote_learner(slots);
    }

    /// Call before the write with this digest executes.
    #[inline]
    pub fn report_request(&self, request: RequestDigest) {
        self.shared.appender.report_request(request);
    }

    /// Sends digests of one slot at once, since no record follows them.
    pub fn send_requests(&self, requests: &[RequestDigest]) {
        self.shared.appender.send_requests(requests);
    }

    pub fn store_doubts(&self, doubts: &[StoredDoubt]) {
        self.shared.appender.store_doubts(doubts);
    }

    pub fn start_request_round(&self, undelivered: &[RequestDigest]) {
        self.shared.appender.start_request_round(undelivered);
    }

    pub fn send_notice(&self, notice: &OutgoingNotice) {
        self.shared.appender.send_notice(notice);
    }

    /// Whether expiry uses the time of a storage quorum in place of this node's wall clock.
    pub fn is_clock_skewed(&self) -> bool {
        self.shared.leases.is_clock_skewed()
    }

    /// The latest time that expiry uses for any of this node's slots.
    pub fn find_latest_expiry_time_ms(&self) -> u64 {
        self.shared.leases.find_latest_expiry_time_ms()
    }

    pub(crate) fn create_batch_scheduler(&self) -> BatchScheduler {
        BatchScheduler::new(self.shared.clone())
    }

    /// Sends the requested confirmations now, for requests that have already waited for a pace.
    pub fn expedite_confirmations(&self) {
        let leases = &self.shared.leases;
        if leases.state.lock().holder.skip_pace(read_time()) {
            leases.send_confirmation_round(Duration::ZERO);
        }
    }

    /// Whether a follower may confirm this node's read indexes by a comparison of clocks.
    pub fn trusts_clock_checks(&self) -> bool {
        matches!(self.read_mode, ReadMode::Zone { .. })
    }

    /// See [`tercet_residency::IndexHost::request_clock_sample`].
    pub fn request_clock_sample(&self, now: Time) -> bool {
        let leases = &self.shared.leases;
        let can_check_clock = leases.state.lock().holder.can_check_clock();
        if can_check_clock {
            leases.latest_lease.request_confirmation(RequestKind::Read, now);
        }
        can_check_clock
    }

    /// See [`tercet_residency::IndexHost::is_within_lease`].
    pub fn is_within_lease(&self, start: Time, end: Time, waker: &Waker) -> bool {
        let leases = &self.shared.leases;
        _ = leases.latest_lease.poll_confirmation(end, waker);
        leases.state.lock().holder.is_within_lease(start, end)
    }

    /// Whether any claim's lease lasts until `arrival` by this node's clocks.
    pub fn has_valid_lease(&self, arrival: ClockReading) -> bool {
        self.shared.leases.latest_lease.covers(arrival)
    }

    /// Whether any claim could answer a read that was received before `arrival`.
    pub fn has_confirmed_lease(&self, arrival: ClockReading) -> bool {
        self.shared.leases.latest_lease.proves_ownership(arrival)
    }

    pub fn get_latest_renewal_time(&self) -> Time {
        self.shared.leases.latest_lease.get_renewal_time()
    }

    pub fn poll_confirmed_lease(&self, arrival: ClockReading, waker: &Waker) -> Poll<()> {
        self.shared.leases.latest_lease.poll_ownership(arrival, waker)
    }

    pub fn get_active_loop_count(&self) -> usize {
        self.shared.appender.get_active_loop_count()
    }

    pub fn renew_leases(&self) {
        self.shared.leases.renew_now();
    }

    /// Call periodically. Without renewals, the controller moves this node's slots away. Their round
    /// trips set the pace of appends.
    pub fn update_liveness(&self, are_event_loops_advancing: bool) {
        self.shared.leases.is_suspended.store(!are_event_loops_advancing, Relaxed);
        self.shared.leases.wake_waiters();
        self.shared.appender.set_round_trips(&BTreeMap::from_iter(self.collect_response_delays()));
    }

    /// A sample of the commits since the last call.
    pub fn take_commit_latencies(&self) -> Vec<Duration> {
        self.shared.appender.take_commit_latencies()
    }

    pub fn take_slow_commit(&self) -> bool {
        self.shared.appender.take_slow_commit()
    }

    /// Counts the answers to renewals, which a node without slots also sends.
    pub fn count_lease_grants(&self) -> u64 {
        self.shared.leases.grant_count.load(Relaxed)
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let Leases { wait_count, confirmation_counts: [remote_count, local_count], .. } =
            &*self.shared.leases;
        let help = "Times that a connection's reads waited because a lease had lapsed";
        registry.register("lease_waits", help, wait_count.clone());
        let help = "Renewals sent within the zone to confirm reads";
        registry.register("local_confirmations", help, local_count.clone());
        let help = "Renewals sent to other zones to confirm reads";
        registry.register("remote_confirmations", help, remote_count.clone());
    }

    pub fn collect_round_trips(&self) -> Vec<(NodeId, Duration)> {
        self.shared.leases.collect_round_trips()
    }

    pub fn collect_response_delays(&self) -> Vec<(NodeId, Duration)> {
        self.shared.leases.collect_response_delays()
    }
}

impl Shared {
    /// Reads wait for the shorter time, so their renewals go first.
    #[inline]
    fn send_due_messages(&self, min_round_interval: Duration, is_batch_due: bool, now: Time) {
        if self.send_timer.take_request(MessageKind::Confirmation, now) {
            self.leases.send_confirmation_round(min_round_interval);
        }
        let has_due_records = self.send_timer.take_request(MessageKind::Records, now);
        if is_batch_due {
            self.appender.request_flush();
        } else if has_due_records {
            self.appender.send_due_records();
        }
    }

    /// One task per link, for the life of the process, so that its connections never overlap.
    async fn run_link(
        self: Arc<Self>,
        node: NodeId,
        kind: LinkKind,
        mut addresses: watch::Receiver<Option<String>>,
    ) {
        loop {
            let address = addresses.borrow_and_update().clone();
            let change = match address {
                None => addresses.changed().await,
                Some(address) => tokio::select! {
                    change = addresses.changed() => change,
                    () = self.maintain_connection(node, kind, &address) => Ok(()),
                },
            };
            if change.is_err() {
                return;
            }
        }
    }

    async fn maintain_connection(&self, storage_node: NodeId, kind: LinkKind, address: &str) {
        let service = if kind == LinkKind::Append { Service::Append } else { Service::Lease };
        loop {
            let next_attempt = Instant::now() + RECONNECT_INTERVAL;
            // Abandoning a slow handshake early would add to the load that makes it slow.
            if let Ok(connection) = self.network.connect(address, service).await {
                if kind == LinkKind::Append {
                    self.leases.withdraw_misdated_records(storage_node).await;
                }
                let hello = Hello {
                    compute_node: self.node_id,
                    incarnation: self.incarnation,
                    storage_node,
                    witnessed_mark: self.appender.witnessed_mark(storage_node),
                };
                let check_boot_count = |count| self.leases.record_boot_count(storage_node, count);
                let result = match kind {
                    LinkKind::Append => {
                        self.appender.run_connection(connection, hello, check_boot_count).await
                    }
                    LinkKind::PeriodicLease => self.leases.run_connection(connection, hello).await,
                    LinkKind::Confirmation => {
                        self.leases.run_confirmation_connection(connection, hello).await
                    }
                };
                if let Err(error) = result {
                    tracing::warn!(%storage_node, address, ?kind, %error, "connection lost");
                }
            }
            sleep_until(next_attempt).await;
        }
    }
}
