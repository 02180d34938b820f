//! Drives the sans-IO lease holder, and publishes each lease to the event loops.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;
use std::time::Duration;
use std::{io, mem};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tercet_log::lease_holder::{
    CLOCK_READING_TIMEOUT, Channel, ClockReading, LeaseHolder, LeaseId, PROBE_INTERVAL, ReadMode,
};
use tercet_log::message::{Hello, LeaseGrant, LeaseRequest};
use tercet_log::writer::Claim;
use tercet_log::{Epoch, LEASE_DURATION, LEASE_RENEWAL_INTERVAL, Lsn, NodeId, SlotRange, Time};
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::appender::Appender;
use super::confirmations::{ConfirmationSender, RoundTrigger};
use super::send_timer::SendTimer;
use super::shared_lease::SharedLease;
use super::storage_time::STORAGE_CLOCKS;
use super::{SlotLog, read_clocks, read_time};

const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Leases {
    appender: Arc<Appender>,
    /// Renewals are the node's sign of life, so they stop while its event loops are stuck.
    pub is_suspended: AtomicBool,
    pub grant_count: AtomicU64,
    pub wait_count: Counter,
    /// The renewals that reads have sent to other zones, and within this one.
    pub confirmation_counts: [Counter; 2],
    /// Has the latest renewal and confirmation of any claim.
    pub latest_lease: SharedLease,
    /// Makes every link send a periodic renewal now.
    renewal_trigger: Arc<Notify>,
    pub round_trigger: Arc<RoundTrigger>,
    pub state: Mutex<State>,
}

pub(super) struct State {
    pub holder: LeaseHolder,
    pub leases: BTreeMap<LeaseId, Arc<SharedLease>>,
    pub links: BTreeMap<NodeId, Link>,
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
pub(super) struct Link {
    pub is_local: bool,
    pub confirmation_sender: Option<Arc<ConfirmationSender>>,
    /// Sends a periodic renewal now. The remaining fields are about those renewals.
    pub trigger: Arc<Notify>,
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
    pub fn new(read_mode: ReadMode, appender: Arc<Appender>, timer: Arc<SendTimer>) -> Self {
        let holder = LeaseHolder::new(read_mode);
        let (leases, links, misdated_lsns) = Default::default();
        let renewal_trigger = Arc::<Notify>::default();
        let round_trigger = Arc::new(RoundTrigger::new(timer));
        let confirmed_time = holder.get_initial_status().confirmed_time;
        Self {
            appender,
            is_suspended: AtomicBool::new(false),
            grant_count: AtomicU64::new(0),
            wait_count: Counter::default(),
            confirmation_counts: Default::default(),
            latest_lease: SharedLease::new(
                confirmed_time,
                vec![renewal_trigger.clone()],
                round_trigger.clone(),
            ),
            renewal_trigger,
            round_trigger,
            state: Mutex::new(State { holder, leases, links, misdated_lsns }),
        }
    }

    /// Records whether `node` is in this node's zone.
    pub fn set_local(&self, node: NodeId, is_local: bool) {
        let mut state = self.state.lock();
        state.holder.set_local(node, is_local);
        state.links.entry(node).or_default().is_local = is_local;
    }

    pub fn add_claim(&self, claim: &Claim) -> Arc<SharedLease> {
        let mut state = self.state.lock();
        let triggers =
            claim.replicas.map(|node| state.links.entry(node).or_default().trigger.clone());
        let confirmed_time = state.holder.get_initial_status().confirmed_time;
        let lease =
            Arc::new(SharedLease::new(confirmed_time, triggers.into(), self.round_trigger.clone()));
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
        let mut wakers = Vec::new();
        for lease in self.state.lock().leases.values() {
            self.wait_count.inc_by(lease.take_waiters(&mut wakers) as u64);
        }
        self.latest_lease.take_waiters(&mut wakers);
        wakers.into_iter().for_each(Waker::wake);
        // No round is sent while renewals are suspended.
        self.round_trigger.request_round(read_time());
    }

    /// Serves one periodic connection until it fails.
    pub async fn run_connection(&self, connection: Connection, hello: Hello) -> io::Result<()> {
        let Connection { mut sender, receiver } = connection;
        let node = hello.storage_node;
        sender.enqueue(&LeaseRequest::Hello(hello))?;
        self.state.lock().holder.set_connected(node, Channel::Periodic, true);
        scopeguard::defer! {
            let mut state = self.state.lock();
            state.holder.set_connected(node, Channel::Periodic, false);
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
            self.renewal_trigger.notified().await;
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
        if timeout(PROBE_INTERVAL + 2 * round_trip, grants.notified()).await.is_ok() {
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
            self.handle_grant((node, Channel::Periodic), &receiver.receive().await?)?;
            grants.notify_waiters();
        }
    }

    /// Fails if a later process of `node` is known.
    pub fn record_boot_count(&self, node: NodeId, boot_count: u64) -> io::Result<()> {
        self.state.lock().holder.record_boot_count(node, boot_count).map_err(io::Error::other)
    }

    pub fn handle_grant(&self, source: (NodeId, Channel), grant: &LeaseGrant) -> io::Result<()> {
        let mut wakers = Vec::new();
        let has_waiters = self.apply_grant(source, grant, &mut wakers)?;
        wakers.into_iter().for_each(Waker::wake);
        if has_waiters {
            self.round_trigger.request_round(read_time());
        }
        Ok(())
    }

    /// Returns whether requests still wait for a confirmation.
    fn apply_grant(
        &self,
        source: (NodeId, Channel),
        grant: &LeaseGrant,
        wakers: &mut Vec<Waker>,
    ) -> io::Result<bool> {
        self.grant_count.fetch_add(1, Relaxed);
        let ((node, channel), now) = (source, read_time());
        let state = &mut *self.state.lock();
        state.holder.record_boot_count(node, grant.boot_count).map_err(io::Error::other)?;
        let outcome = state.holder.handle_grant(source, grant, &mut STORAGE_CLOCKS.lock(), now);
        self.appender.fence(&outcome.fenced_slots);
        let link = state.links.entry(node).or_default();
        if channel == Channel::Periodic && outcome.round_trip.is_some() {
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
                lease.publish_clock_offset(offset);
            }
            if outcome.jumped_leases.contains(&id) {
                let logs = self.appender.collect_logs(&state.holder.list_slots(id));
                // A command that is executing has yet to append its record.
                let lsns = logs.into_iter().map(|log| (log.clone(), log.last_lsn() + 1));
                state
                    .misdated_lsns
                    .insert(id, MisdatedLsns { jump_time: now, lsns: lsns.collect() });
            }
            self.wait_count.inc_by(lease.publish_status(&status, wakers) as u64);
            self.latest_lease.publish_status(&status, wakers);
        }
        let leases = state.leases.values().map(|lease| &**lease);
        Ok(leases.chain([&self.latest_lease]).any(|lease| lease.has_unconfirmed_request()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_delay_grows_once_a_renewal_is_later_than_the_last_round_trip() {
        let round_trip = Some(Duration::from_millis(2));
        let link = Link { round_trip, unanswered_time: Some(Time(0)), ..Link::default() };
        let get_delay = |ms| link.get_response_delay(Time(0) + Duration::from_millis(ms));
        assert_eq!([1, 200].map(get_delay), [round_trip, Some(Duration::from_millis(200))]);
    }
}
