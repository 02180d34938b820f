//! Drives the sans-IO lease holder, and publishes each lease to the event loops.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::task::{Poll, Waker};
use std::time::Duration;
use std::{io, mem};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tercet_log::lease_holder::{
    CLOCK_READING_TIMEOUT, Channel, ClockOffset, ClockReading, LeaseHolder, LeaseId, LeaseStatus,
    ReadMode,
};
use tercet_log::message::{Hello, LeaseGrant, LeaseRequest};
use tercet_log::writer::Claim;
use tercet_log::{
    Epoch, LEASE_DURATION, LEASE_RENEWAL_INTERVAL, Lsn, NodeId, REPLICA_COUNT, RecordHeader,
    SlotRange, Time,
};
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::appender::Appender;
use super::storage_time::STORAGE_CLOCKS;
use super::{SlotLog, read_clocks, read_time};

const MIN_PROBE_DELAY: Duration = Duration::from_millis(10);
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Resolves to time 0, at which nothing has expired.
const UNKNOWN_CLOCK_OFFSET_MS: i64 = i64::MIN / 2;

/// The lease of one claim.
pub(super) struct SharedLease {
    /// When the last renewal that a quorum granted was sent; 0 before the first.
    renewal_monotonic_ns: AtomicU64,
    renewal_wall_clock_ms: AtomicU64,
    confirmed_ns: AtomicU64,
    /// The bounds of the replicas' median clock, which are known from the first renewal on.
    min_clock_offset_ms: AtomicI64,
    max_clock_offset_ms: AtomicI64,
    validity_waiters: Mutex<Vec<Waker>>,
    confirmation_waiters: Mutex<Vec<Waker>>,
    renewal_triggers: [Arc<Notify>; REPLICA_COUNT],
}

impl SharedLease {
    fn new(status: LeaseStatus, renewal_triggers: [Arc<Notify>; REPLICA_COUNT]) -> Self {
        Self {
            confirmed_ns: AtomicU64::new(status.confirmed_time.0),
            renewal_monotonic_ns: AtomicU64::new(0),
            renewal_wall_clock_ms: AtomicU64::new(0),
            min_clock_offset_ms: AtomicI64::new(UNKNOWN_CLOCK_OFFSET_MS),
            max_clock_offset_ms: AtomicI64::new(UNKNOWN_CLOCK_OFFSET_MS),
            validity_waiters: Mutex::default(),
            confirmation_waiters: Mutex::default(),
            renewal_triggers,
        }
    }

    pub fn poll_validity(&self, arrival: ClockReading, waker: &Waker) -> Poll<()> {
        self.poll_renewal(&self.validity_waiters, waker, || self.covers(arrival))
    }

    pub fn poll_confirmation(&self, arrival: Time, waker: &Waker) -> Poll<()> {
        self.poll_renewal(&self.confirmation_waiters, waker, || !self.needs_confirmation(arrival))
    }

    /// [`Self::poll_validity`] and [`Self::poll_confirmation`] together.
    pub fn poll_ownership(&self, arrival: ClockReading, waker: &Waker) -> Poll<()> {
        self.poll_renewal(&self.confirmation_waiters, waker, || self.proves_ownership(arrival))
    }

    pub fn proves_ownership(&self, arrival: ClockReading) -> bool {
        self.covers(arrival) && !self.needs_confirmation(arrival.monotonic)
    }

    /// A pause can stop every local clock, and then only a later round trip reveals it.
    #[inline]
    pub fn needs_confirmation(&self, arrival: Time) -> bool {
        !LeaseStatus { confirmed_time: self.get_confirmed_time(), ..LeaseStatus::default() }
            .confirms(arrival)
    }

    #[inline]
    pub fn get_confirmed_time(&self) -> Time {
        Time(self.confirmed_ns.load(Acquire))
    }

    #[inline]
    pub fn get_renewal_time(&self) -> Time {
        Time(self.renewal_monotonic_ns.load(Acquire))
    }

    #[inline]
    fn poll_renewal(
        &self,
        waiters: &Mutex<Vec<Waker>>,
        waker: &Waker,
        is_ready: impl Fn() -> bool,
    ) -> Poll<()> {
        if is_ready() {
            return Poll::Ready(());
        }
        let mut waiters = waiters.lock();
        if is_ready() {
            return Poll::Ready(());
        }
        if waiters.is_empty() {
            self.request_renewal();
        }
        if !waiters.last().is_some_and(|last| last.will_wake(waker)) {
            waiters.push(waker.clone());
        }
        Poll::Pending
    }

    pub fn resolve_wall_clock_ms(&self, now: ClockReading) -> u64 {
        now.resolve_wall_clock_ms(self.min_clock_offset_ms.load(Relaxed))
    }

    pub fn get_clock_offset(&self) -> ClockOffset {
        ClockOffset {
            min_ms: self.min_clock_offset_ms.load(Relaxed),
            max_ms: self.max_clock_offset_ms.load(Relaxed),
        }
    }

    #[inline]
    pub fn compute_timestamp_ms(&self, now: ClockReading) -> u64 {
        let offset = self.get_clock_offset();
        if offset.is_disputed() {
            return RecordHeader::DISPUTED_TIMESTAMP_MS;
        }
        offset.compute_timestamp_ms(now)
    }

    pub fn get_clock_uncertainty_ms(&self, now: ClockReading) -> u64 {
        let latest_ms = now.resolve_wall_clock_ms(self.max_clock_offset_ms.load(Relaxed));
        latest_ms.saturating_sub(self.resolve_wall_clock_ms(now))
    }

    pub fn take_waiters(&self) -> impl Iterator<Item = Waker> {
        let lists = [&self.validity_waiters, &self.confirmation_waiters];
        lists.map(|waiters| mem::take(&mut *waiters.lock())).into_iter().flatten()
    }

    pub fn request_renewal(&self) {
        self.renewal_triggers.iter().for_each(|trigger| trigger.notify_one());
    }

    pub fn covers(&self, arrival: ClockReading) -> bool {
        let monotonic = self.get_renewal_time();
        let renewal =
            ClockReading { monotonic, wall_clock_ms: self.renewal_wall_clock_ms.load(Relaxed) };
        LeaseStatus { renewal, ..LeaseStatus::default() }.covers(arrival)
    }
}

pub(super) struct Leases {
    appender: Arc<Appender>,
    /// Renewals are the node's sign of life, so they stop while its event loops are stuck.
    pub is_suspended: AtomicBool,
    pub grant_count: AtomicU64,
    pub wait_count: Counter,
    /// Has the latest renewal of any claim.
    pub latest_lease: SharedLease,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holder: LeaseHolder,
    leases: BTreeMap<LeaseId, Arc<SharedLease>>,
    links: BTreeMap<NodeId, Link>,
    misdated_lsns: BTreeMap<LeaseId, MisdatedLsns>,
}

/// For a lease whose time has jumped ahead, each slot's last LSN that may have the earlier time.
struct MisdatedLsns {
    jump_time: Time,
    lsns: Vec<(Arc<SlotLog>, Lsn)>,
}

impl MisdatedLsns {
    /// Forgets the LSNs that are committed or not yet assigned. Returns whether any remain.
    fn retain_uncommitted(&mut self) -> bool {
        self.lsns.retain_mut(|(log, lsn)| {
            *lsn = log.last_lsn().min(*lsn);
            log.commit_lsn() < *lsn
        });
        !self.lsns.is_empty()
    }
}

#[derive(Default)]
struct Link {
    trigger: Arc<Notify>,
    /// `None` while disconnected. A lost release only makes the next owner wait.
    releases: Option<Vec<LeaseRequest>>,
    round_trip: Option<Duration>,
    /// When the first renewal after the last grant was sent.
    unanswered_time: Option<Time>,
}

impl Link {
    fn get_response_delay(&self, now: Time) -> Option<Duration> {
        self.round_trip.max(self.unanswered_time.map(|time| now.duration_since(time)))
    }
}

impl Leases {
    pub fn new(read_mode: ReadMode, appender: Arc<Appender>) -> Self {
        let holder = LeaseHolder::new(read_mode);
        Self {
            appender,
            is_suspended: AtomicBool::new(false),
            grant_count: AtomicU64::new(0),
            wait_count: Counter::default(),
            latest_lease: SharedLease::new(holder.get_initial_status(), Default::default()),
            state: Mutex::new(State { holder, ..State::default() }),
        }
    }

    pub fn add_claim(&self, claim: &Claim) -> Arc<SharedLease> {
        let mut state = self.state.lock();
        let triggers =
            claim.replicas.map(|node| state.links.entry(node).or_default().trigger.clone());
        let lease = Arc::new(SharedLease::new(state.holder.get_initial_status(), triggers));
        let id = state.holder.add_claim(claim);
        state.leases.insert(id, lease.clone());
        lease
    }

    pub fn promote_learner(&self, slots: &[(SlotRange, Epoch)]) {
        self.state.lock().holder.promote_learner(slots);
    }

    pub fn release(&self, slots: &[(SlotRange, Epoch)]) {
        let state = &mut *self.state.lock();
        for (node, request) in state.holder.release(slots) {
            if let Some(Link { releases: Some(releases), trigger, .. }) = state.links.get_mut(&node)
            {
                releases.push(request);
                trigger.notify_one();
            }
        }
        state.leases.retain(|&id, _| state.holder.contains(id));
        state.misdated_lsns.retain(|&id, _| state.holder.contains(id));
    }

    /// Must precede each append connection to `node`. After a pause that stopped this node's clocks,
    /// the replicas close the old ones unread. Ending the epoch keeps its records from being resent.
    pub async fn withdraw_misdated_records(&self, node: NodeId) {
        _ = timeout(CLOCK_READING_TIMEOUT, self.wait_for_clock_reading(node)).await;
        let state = &mut *self.state.lock();
        for (id, mut lsns) in mem::take(&mut state.misdated_lsns) {
            if lsns.retain_uncommitted() {
                let slots = state.holder.list_slots(id);
                tracing::warn!(?slots, "this node's clocks had stopped; ending the slots' epoch");
                self.appender.withdraw_tails(&slots);
            }
        }
    }

    async fn wait_for_clock_reading(&self, node: NodeId) {
        let start_time = read_time();
        self.state.lock().links.entry(node).or_default().trigger.notify_one();
        let is_pending =
            || self.state.lock().holder.is_clock_reading_pending(node, start_time, read_time());
        // The first claim must know whether to avoid the uncommitted records of `node`.
        let is_clock_unknown = || STORAGE_CLOCKS.lock().is_clock_slow(node).is_none();
        while is_clock_unknown() || is_pending() {
            sleep(GRANT_POLL_INTERVAL).await;
        }
    }

    pub fn renew_now(&self) {
        self.state.lock().links.values().for_each(|link| link.trigger.notify_one());
    }

    pub fn is_clock_skewed(&self) -> bool {
        let (state, now) = (self.state.lock(), read_clocks());
        state.leases.values().any(|lease| {
            ![0, now.wall_clock_ms].contains(&lease.resolve_wall_clock_ms(now))
                || lease.get_clock_uncertainty_ms(now) > 0
        })
    }

    pub fn find_latest_expiry_time_ms(&self) -> u64 {
        let (state, now) = (self.state.lock(), read_clocks());
        state.leases.values().map(|lease| lease.resolve_wall_clock_ms(now)).max().unwrap_or(0)
    }

    /// The last round trip to each connected storage node.
    pub fn collect_round_trips(&self) -> Vec<(NodeId, Duration)> {
        let state = self.state.lock();
        state.links.iter().filter_map(|(&node, link)| Some((node, link.round_trip?))).collect()
    }

    /// Like [`Self::collect_round_trips`], but the figure of a silent node keeps growing.
    pub fn collect_response_delays(&self) -> Vec<(NodeId, Duration)> {
        let (state, now) = (self.state.lock(), read_clocks().monotonic);
        let links = state.links.iter();
        links.filter_map(|(&node, link)| Some((node, link.get_response_delay(now)?))).collect()
    }

    /// Wakes all waiters, so that those that have timed out do not accumulate without a quorum.
    pub fn wake_waiters(&self) {
        let state = self.state.lock();
        state.leases.values().for_each(|lease| self.wake_lease_waiters(lease));
        self.wake_lease_waiters(&self.latest_lease);
    }

    /// Serves one lease connection until it fails.
    pub async fn run_connection(&self, connection: Connection, hello: Hello) -> io::Result<()> {
        let Connection { mut sender, receiver } = connection;
        let node = hello.storage_node;
        sender.enqueue(&LeaseRequest::Hello(hello))?;
        scopeguard::defer! {
            let mut state = self.state.lock();
            let link = state.links.entry(node).or_default();
            (link.releases, link.round_trip, link.unanswered_time) = (None, None, None);
        }
        let grants = Notify::new();
        tokio::select! {
            result = self.send_requests(sender, node, &grants) => result,
            result = self.receive_grants(receiver, node, &grants) => result,
            result = self.forward_renewal_requests() => result,
        }
    }

    async fn forward_renewal_requests(&self) -> io::Result<()> {
        loop {
            self.latest_lease.renewal_triggers[0].notified().await;
            self.renew_now();
        }
    }

    async fn send_requests(
        &self,
        mut sender: Sender,
        node: NodeId,
        grants: &Notify,
    ) -> io::Result<()> {
        let trigger = self.state.lock().links.entry(node).or_default().trigger.clone();
        let mut is_probe = false;
        loop {
            let now = read_clocks();
            for request in self.take_requests(node, now) {
                sender.enqueue(&request)?;
            }
            sender.flush().await?;
            // All links renew at the same instants, so an idle node wakes rarely.
            let interval_ns = LEASE_RENEWAL_INTERVAL.as_nanos() as u64;
            let delay = Duration::from_nanos(interval_ns - now.monotonic.0 % interval_ns);
            is_probe = tokio::select! {
                _ = timeout(delay, trigger.notified()) => false,
                () = self.wait_for_late_grant(node, grants), if !is_probe => true,
            };
        }
    }

    /// TCP retransmits a lost packet when a later one arrives, and otherwise only after 200 ms. So a
    /// renewal whose grant is late is followed by one more. Never returns if the grant arrives.
    async fn wait_for_late_grant(&self, node: NodeId, grants: &Notify) {
        let round_trip = self.state.lock().links[&node].round_trip.unwrap_or_default();
        if timeout(MIN_PROBE_DELAY + 2 * round_trip, grants.notified()).await.is_ok() {
            std::future::pending().await
        }
    }

    fn take_requests(&self, node: NodeId, now: ClockReading) -> Vec<LeaseRequest> {
        let state = &mut *self.state.lock();
        let link = state.links.entry(node).or_default();
        let mut requests = link.releases.replace(Vec::new()).unwrap_or_default();
        if !self.is_suspended.load(Relaxed) {
            link.unanswered_time.get_or_insert(now.monotonic);
            requests.push(state.holder.build_renewal(node, Channel::Periodic, now));
        }
        requests
    }

    async fn receive_grants(
        &self,
        mut receiver: Receiver,
        node: NodeId,
        grants: &Notify,
    ) -> io::Result<()> {
        loop {
            self.handle_grant(node, &receiver.receive().await?)?;
            grants.notify_waiters();
        }
    }

    /// Fails if a later process of `node` is known.
    pub fn record_boot_count(&self, node: NodeId, boot_count: u64) -> io::Result<()> {
        self.state.lock().holder.record_boot_count(node, boot_count).map_err(io::Error::other)
    }

    fn handle_grant(&self, node: NodeId, grant: &LeaseGrant) -> io::Result<()> {
        self.grant_count.fetch_add(1, Relaxed);
        let now = read_time();
        let state = &mut *self.state.lock();
        state.holder.record_boot_count(node, grant.boot_count).map_err(io::Error::other)?;
        let source = (node, Channel::Periodic);
        let outcome = state.holder.handle_grant(source, grant, &mut STORAGE_CLOCKS.lock(), now);
        self.appender.fence(&outcome.fenced_slots);
        let link = state.links.entry(node).or_default();
        if outcome.round_trip.is_some() {
            (link.round_trip, link.unanswered_time) = (outcome.round_trip, None);
        }
        if outcome.has_clock_jump {
            link.releases.get_or_insert_default().push(LeaseRequest::ClockJump);
            link.trigger.notify_one();
        }
        // A command checks the time just before it appends, so later records have the new one.
        state
            .misdated_lsns
            .retain(|_, lsns| now < lsns.jump_time + LEASE_DURATION || lsns.retain_uncommitted());
        for (id, status) in outcome.changed_leases {
            let lease = &state.leases[&id];
            if let Some(offset) = status.clock_offset {
                lease.min_clock_offset_ms.store(offset.min_ms, Relaxed);
                lease.max_clock_offset_ms.store(offset.max_ms, Relaxed);
            }
            if outcome.jumped_leases.contains(&id) {
                let logs = self.appender.collect_logs(&state.holder.list_slots(id));
                // A command that is executing has yet to append its record.
                let lsns = logs.into_iter().map(|log| (log.clone(), log.last_lsn() + 1));
                state
                    .misdated_lsns
                    .insert(id, MisdatedLsns { jump_time: now, lsns: lsns.collect() });
            }
            self.publish_status(lease, &status);
            self.publish_status(&self.latest_lease, &status);
        }
        Ok(())
    }

    fn publish_status(&self, lease: &SharedLease, status: &LeaseStatus) {
        let is_renewed = status.renewal.monotonic > lease.get_renewal_time();
        if is_renewed {
            lease.renewal_wall_clock_ms.store(status.renewal.wall_clock_ms, Relaxed);
            lease.renewal_monotonic_ns.store(status.renewal.monotonic.0, Release);
        }
        lease.confirmed_ns.fetch_max(status.confirmed_time.0, Release);
        if is_renewed {
            self.wake_lease_waiters(lease);
        }
    }

    fn wake_lease_waiters(&self, lease: &SharedLease) {
        let mut waiters = mem::take(&mut *lease.validity_waiters.lock());
        // A connection registers again each time that it checks its timeout.
        waiters.sort_unstable_by_key(Waker::data);
        waiters.dedup_by_key(|waker| waker.data());
        self.wait_count.inc_by(waiters.len() as u64);
        waiters.into_iter().for_each(Waker::wake);
        let waiters = mem::take(&mut *lease.confirmation_waiters.lock());
        waiters.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_has_expired_before_the_first_renewal() {
        let lease = SharedLease::new(LeaseStatus::default(), Default::default());
        assert_eq!(lease.resolve_wall_clock_ms(read_clocks()), 0);
    }

    #[test]
    fn response_delay_grows_once_a_renewal_is_later_than_the_last_round_trip() {
        let round_trip = Some(Duration::from_millis(2));
        let link = Link { round_trip, unanswered_time: Some(Time(0)), ..Link::default() };
        let get_delay = |ms| link.get_response_delay(Time(0) + Duration::from_millis(ms));
        assert_eq!([1, 200].map(get_delay), [round_trip, Some(Duration::from_millis(200))]);
    }
}
