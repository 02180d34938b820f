//! One lease as the event loops see it, and the requests that wait for it.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::task::{Poll, Waker};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tercet_log::lease_holder::{ClockOffset, ClockReading, LeaseStatus};
use tercet_log::{RecordHeader, Time};
use tokio::sync::Notify;

use super::confirmations::RoundTrigger;

/// Resolves to time 0, at which nothing has expired.
const UNKNOWN_CLOCK_OFFSET_MS: i64 = i64::MIN / 2;

/// The fields of a [`LeaseStatus`], which commands read without a lock.
pub(super) struct SharedLease {
    renewal_monotonic_ns: AtomicU64,
    renewal_wall_clock_ms: AtomicU64,
    confirmed_ns: AtomicU64,
    min_clock_offset_ms: AtomicI64,
    max_clock_offset_ms: AtomicI64,
    /// How many of its slots have been fenced.
    pub fenced_count: AtomicU64,
    waiters: CachePadded<Waiters>,
    /// Each makes a link send a periodic renewal now.
    renewal_triggers: Vec<Arc<Notify>>,
    round_trigger: Arc<RoundTrigger>,
}

#[derive(Default)]
struct Waiters {
    validity: Mutex<Vec<Waker>>,
    /// With the arrival of each one's request.
    confirmation: Mutex<Vec<(Time, Waker)>>,
    /// By [`RequestKind`], of the requests that have asked for a confirmation, or 0.
    last_arrivals_ns: [AtomicU64; 2],
}

#[derive(Clone, Copy)]
pub(super) enum RequestKind {
    /// Its reply waits for nothing but the confirmation.
    Read,
    /// Its reply also waits for its own commit.
    Write,
}

impl SharedLease {
    pub fn new(
        confirmed_time: Time,
        renewal_triggers: Vec<Arc<Notify>>,
        round_trigger: Arc<RoundTrigger>,
    ) -> Self {
        Self {
            renewal_monotonic_ns: AtomicU64::new(0),
            renewal_wall_clock_ms: AtomicU64::new(0),
            confirmed_ns: AtomicU64::new(confirmed_time.0),
            min_clock_offset_ms: AtomicI64::new(UNKNOWN_CLOCK_OFFSET_MS),
            max_clock_offset_ms: AtomicI64::new(UNKNOWN_CLOCK_OFFSET_MS),
            fenced_count: AtomicU64::new(0),
            waiters: CachePadded::default(),
            renewal_triggers,
            round_trigger,
        }
    }

    #[inline]
    pub fn covers(&self, arrival: ClockReading) -> bool {
        let monotonic = self.get_renewal_time();
        let renewal =
            ClockReading { monotonic, wall_clock_ms: self.renewal_wall_clock_ms.load(Relaxed) };
        LeaseStatus { renewal, ..LeaseStatus::default() }.covers(arrival)
    }

    /// A pause can stop every local clock, and then only a later round trip reveals it.
    #[inline]
    pub fn needs_confirmation(&self, arrival: Time) -> bool {
        let confirmed_time = self.get_confirmed_time();
        !LeaseStatus { confirmed_time, ..LeaseStatus::default() }.confirms(arrival)
    }

    pub fn proves_ownership(&self, arrival: ClockReading) -> bool {
        self.covers(arrival) && !self.needs_confirmation(arrival.monotonic)
    }

    #[inline]
    pub fn get_renewal_time(&self) -> Time {
        Time(self.renewal_monotonic_ns.load(Acquire))
    }

    #[inline]
    pub fn get_confirmed_time(&self) -> Time {
        Time(self.confirmed_ns.load(Acquire))
    }

    #[inline]
    pub fn poll_validity(&self, arrival: ClockReading, waker: &Waker) -> Poll<()> {
        if self.covers(arrival) {
            return Poll::Ready(());
        }
        let mut waiters = self.waiters.validity.lock();
        if self.covers(arrival) {
            return Poll::Ready(());
        }
        if waiters.is_empty() {
            self.renewal_triggers.iter().for_each(|trigger| trigger.notify_one());
        }
        if !waiters.last().is_some_and(|last| last.will_wake(waker)) {
            waiters.push(waker.clone());
        }
        Poll::Pending
    }

    #[inline]
    pub fn request_confirmation(&self, kind: RequestKind, arrival: Time) {
        let last_arrival_ns = &self.waiters.last_arrivals_ns[kind as usize];
        if arrival.0 > last_arrival_ns.load(Relaxed) {
            last_arrival_ns.fetch_max(arrival.0, SeqCst);
            self.round_trigger.request_round(arrival);
        }
    }

    /// The arrival of the last request of `kind` that waits for a confirmation.
    pub fn find_unconfirmed_arrival(&self, kind: RequestKind) -> Option<Time> {
        let arrival = Time(self.waiters.last_arrivals_ns[kind as usize].load(SeqCst));
        (arrival > Time(0) && self.needs_confirmation(arrival)).then_some(arrival)
    }

    pub fn has_unconfirmed_request(&self) -> bool {
        let mut kinds = [RequestKind::Read, RequestKind::Write].into_iter();
        kinds.any(|kind| self.find_unconfirmed_arrival(kind).is_some())
    }

    #[inline]
    pub fn poll_confirmation(&self, arrival: Time, waker: &Waker) -> Poll<()> {
        if !self.needs_confirmation(arrival) {
            return Poll::Ready(());
        }
        self.request_confirmation(RequestKind::Read, arrival);
        let mut waiters = self.waiters.confirmation.lock();
        if !self.needs_confirmation(arrival) {
            return Poll::Ready(());
        }
        if !waiters.last().is_some_and(|last| last.0 <= arrival && last.1.will_wake(waker)) {
            waiters.push((arrival, waker.clone()));
        }
        Poll::Pending
    }

    /// [`Self::poll_validity`] and [`Self::poll_confirmation`] together.
    pub fn poll_ownership(&self, arrival: ClockReading, waker: &Waker) -> Poll<()> {
        std::task::ready!(self.poll_validity(arrival, waker));
        self.poll_confirmation(arrival.monotonic, waker)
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

    /// Must precede [`Self::publish_status`], whose waiters compare the new time with their own.
    pub fn publish_clock_offset(&self, offset: ClockOffset) {
        self.min_clock_offset_ms.store(offset.min_ms, Relaxed);
        self.max_clock_offset_ms.store(offset.max_ms, Relaxed);
    }

    /// Adds the waiters that `status` satisfies to `wakers`. Returns how many awaited the lease's
    /// validity. Calls must not overlap.
    pub fn publish_status(&self, status: &LeaseStatus, wakers: &mut Vec<Waker>) -> usize {
        let mut validity_count = 0;
        if status.renewal.monotonic > self.get_renewal_time() {
            self.renewal_wall_clock_ms.store(status.renewal.wall_clock_ms, Relaxed);
            self.renewal_monotonic_ns.store(status.renewal.monotonic.0, Release);
            validity_count = self.take_validity_waiters(wakers);
        }
        if self.confirmed_ns.fetch_max(status.confirmed_time.0, Release) < status.confirmed_time.0 {
            let mut waiters = self.waiters.confirmation.lock();
            let confirmed = waiters.extract_if(.., |(arrival, _)| status.confirms(*arrival));
            wakers.extend(confirmed.map(|(_, waker)| waker));
        }
        validity_count
    }

    /// Adds every waiter to `wakers`. Returns how many awaited the lease's validity.
    pub fn take_waiters(&self, wakers: &mut impl Extend<Waker>) -> usize {
        wakers.extend(self.waiters.confirmation.lock().drain(..).map(|(_, waker)| waker));
        self.take_validity_waiters(wakers)
    }

    fn take_validity_waiters(&self, wakers: &mut impl Extend<Waker>) -> usize {
        let mut waiters = mem::take(&mut *self.waiters.validity.lock());
        // A connection registers again each time that it checks its timeout.
        waiters.sort_unstable_by_key(Waker::data);
        waiters.dedup_by_key(|waker| waker.data());
        let count = waiters.len();
        wakers.extend(waiters);
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replication::read_clocks;
    use crate::replication::send_timer::SendTimer;

    fn create_lease() -> SharedLease {
        let trigger = RoundTrigger::new(SendTimer::new().unwrap().into());
        SharedLease::new(Time(0), Vec::new(), trigger.into())
    }

    #[test]
    fn nothing_has_expired_before_the_first_renewal() {
        assert_eq!(create_lease().resolve_wall_clock_ms(read_clocks()), 0);
    }

    #[test]
    fn confirmation_wakes_only_the_requests_that_arrived_before_it() {
        let (lease, mut wakers) = (create_lease(), Vec::new());
        for arrival in [30, 20, 10] {
            assert!(lease.poll_confirmation(Time(arrival), Waker::noop()).is_pending());
        }
        let status = LeaseStatus { confirmed_time: Time(20), ..LeaseStatus::default() };
        lease.publish_status(&status, &mut wakers);
        let arrival = lease.find_unconfirmed_arrival(RequestKind::Read);
        assert_eq!((wakers.len(), arrival), (1, Some(Time(30))));
    }
}
