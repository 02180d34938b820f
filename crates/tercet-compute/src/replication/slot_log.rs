//! The front end's handle on one slot's log, for one epoch.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_log::lease_holder::{ClockOffset, ClockReading};
use tercet_log::message::{MAX_UNCHECKED_RECORD_LENGTH, SlotProgress};
use tercet_log::writer::{COMMIT_TIMEOUT, FRAGMENT_LENGTH, MAX_SLOT_CHARGE_BYTES, SlotStatus};
use tercet_log::{Epoch, Lsn, Record, RecordHeader, RecordKind, Slot, Time};
use tercet_prefetch::PrefetchQueue;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use super::appender::Appender;
use super::capacity_gate::{CapacityGate, NoQuorum};
use super::shared_lease::{RequestKind, SharedLease};
use super::{ClaimEvent, read_time};

/// A slot's log is counted in chunks of this size. Writes wait while two full ones are uncommitted.
const CHUNK_BYTES: usize = MAX_SLOT_CHARGE_BYTES / 2;
const DISK_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers several lease renewals.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a record's commit cannot be confirmed. In each case it may still commit (I7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitError {
    Fenced,
    TimedOut,
    /// The record has committed, but with a deadline from a clock that had stopped.
    EarlyDeadline,
}

/// This node no longer owns the slot in this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fenced;

pub struct SlotLog {
    slot: Slot,
    epoch: Epoch,
    status: AtomicCell<SlotStatus>,
    last_lsn: AtomicU64,
    commit_lsn: AtomicU64,
    /// Writes wait for its commit.
    blocking_lsn: AtomicU64,
    last_chunk_lsn: AtomicU64,
    /// The bytes appended since `last_chunk_lsn`.
    open_chunk_bytes: AtomicUsize,
    /// The last record that travels in fragments.
    last_large_lsn: AtomicU64,
    is_awaiting_permit: AtomicBool,
    is_suspended: AtomicBool,
    gate: Arc<CapacityGate>,
    waiters: Mutex<SmallVec<[(Lsn, Waker); 1]>>,
    lease: Arc<SharedLease>,
    /// The lease's confirmed time when this slot was fenced.
    final_confirmed_time: AtomicCell<Time>,
    appender: Arc<Appender>,
}

impl SlotLog {
    pub(super) fn new(
        slot: Slot,
        epoch: Epoch,
        lease: Arc<SharedLease>,
        gate: Arc<CapacityGate>,
        appender: Arc<Appender>,
    ) -> Self {
        Self {
            slot,
            epoch,
            status: AtomicCell::new(SlotStatus::Recovering),
            last_lsn: AtomicU64::new(0),
            commit_lsn: AtomicU64::new(0),
            blocking_lsn: AtomicU64::new(0),
            last_chunk_lsn: AtomicU64::new(0),
            open_chunk_bytes: AtomicUsize::new(0),
            last_large_lsn: AtomicU64::new(0),
            is_awaiting_permit: AtomicBool::new(false),
            is_suspended: AtomicBool::new(false),
            gate,
            waiters: Mutex::default(),
            lease,
            final_confirmed_time: AtomicCell::new(Time(0)),
            appender,
        }
    }

    /// Includes the reference counts, which precede the value.
    #[inline]
    pub(crate) fn queue_for_write(self: &Arc<Self>, queue: &mut PrefetchQueue) {
        let count_bytes = size_of::<[usize; 2]>();
        let start = Arc::as_ptr(self).cast::<u8>().wrapping_sub(count_bytes);
        queue.push_bytes_for_write(start, count_bytes + size_of::<Self>());
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Check it under the slot lock before executing a command.
    pub fn status(&self) -> SlotStatus {
        self.status.load()
    }

    /// Pending while the slot or its replica set has too many uncommitted bytes. Check it under the
    /// slot lock before executing a write. The wait needs no timeout: it ends once records commit,
    /// or have made no progress for the commit timeout.
    #[inline]
    pub fn poll_capacity(&self, waker: &Waker) -> Poll<Result<(), NoQuorum>> {
        ready!(self.poll_commit(self.blocking_lsn.load(Relaxed), waker)).map_err(|_| NoQuorum)?;
        self.gate.poll_capacity(false, waker)
    }

    /// The slot admits no command until the result is dropped. That wakes nobody, since waiting commands
    /// check again at intervals. Only one caller at a time may hold the result.
    pub(crate) fn suspend_commands(&self) -> impl Drop {
        self.is_suspended.store(true, Relaxed);
        scopeguard::guard((), |()| self.is_suspended.store(false, Relaxed))
    }

    #[inline]
    pub(crate) fn is_suspended(&self) -> bool {
        self.is_suspended.load(Relaxed)
    }

    /// Also pending while any replica lags, which only a bulk load waits for.
    pub fn poll_bulk_capacity(&self, waker: &Waker) -> Poll<Result<(), NoQuorum>> {
        self.gate.poll_capacity(true, waker)
    }

    /// Waits until a large record of `length` bytes would not congest the replica set. Hold the
    /// permit until the record has committed or timed out.
    pub async fn acquire_record_permit(&self, length: usize) -> OwnedSemaphorePermit {
        self.is_awaiting_permit.store(true, Relaxed);
        scopeguard::defer!(self.is_awaiting_permit.store(false, Relaxed));
        let permit = self.gate.acquire_record_permit(length).await;
        // This node's share of the disks is free again once its other large records have committed.
        let (mut progress_time, mut earlier_records) = (Instant::now(), None);
        while (MAX_UNCHECKED_RECORD_LENGTH + 1..=Record::MAX_PAYLOAD_LENGTH).contains(&length)
            && self.status() == SlotStatus::Available
            && !self.reserve_disk_space(length)
            && self.appender.has_space_reservations()
            && progress_time.elapsed() < COMMIT_TIMEOUT
        {
            // Later records do not extend the wait, or it could last forever.
            let records =
                earlier_records.get_or_insert_with(|| self.appender.list_space_reservations());
            if self.appender.is_any_record_committing(records) {
                progress_time = Instant::now();
            }
            sleep(DISK_SPACE_POLL_INTERVAL).await;
        }
        permit
    }

    /// Whether a record that travels in fragments is committing, or waits to be appended.
    pub fn has_large_record(&self) -> bool {
        (self.commit_lsn() < self.last_large_lsn.load(Relaxed)
            || self.is_awaiting_permit.load(Relaxed))
            && !matches!(self.status(), SlotStatus::Fenced | SlotStatus::Stalled)
    }

    /// Whether the replicas' disks have no room for a record of `length` bytes. A script can add
    /// data although it was admitted for a removal. Otherwise the caller must append that record next.
    #[inline]
    pub fn lacks_disk_space(&self, length: usize, adds_data: bool) -> bool {
        if adds_data && self.status() == SlotStatus::DiskFull {
            // Releases what `acquire_record_permit` has reserved.
            self.reserve_disk_space(0);
            return true;
        }
        length > MAX_UNCHECKED_RECORD_LENGTH && !self.reserve_disk_space(length)
    }

    fn reserve_disk_space(&self, length: usize) -> bool {
        let position =
            SlotProgress { slot: self.slot, epoch: self.epoch, lsn: self.last_lsn() + 1 };
        self.appender.reserve_disk_space(position, length)
    }

    /// Exact under the slot lock.
    pub fn last_lsn(&self) -> Lsn {
        self.last_lsn.load(Relaxed)
    }

    /// Published before any waiter is woken.
    pub fn commit_lsn(&self) -> Lsn {
        self.commit_lsn.load(Acquire)
    }

    /// The time for expiry: the storage quorum's, if this node's clock is wrong. It is 0 until the
    /// slot has had a lease.
    pub fn resolve_wall_clock_ms(&self, now: ClockReading) -> u64 {
        self.lease.resolve_wall_clock_ms(now)
    }

    pub fn get_clock_offset(&self) -> ClockOffset {
        self.lease.get_clock_offset()
    }

    /// How much later than [`Self::resolve_wall_clock_ms`] it may be, while two replicas disagree
    /// and the third has never answered.
    pub fn get_clock_uncertainty_ms(&self, now: ClockReading) -> u64 {
        self.lease.get_clock_uncertainty_ms(now)
    }

    /// Replicates one record. The caller holds the slot lock, which orders the LSNs, and `payload`
    /// is at most [`Record::MAX_PAYLOAD_LENGTH`] bytes long. Its execution has lasted from `now` to `end_time`.
    pub fn append(
        &self,
        kind: RecordKind,
        payload: &[u8],
        now: ClockReading,
        end_time: ClockReading,
    ) -> Lsn {
        let lsn = self.last_lsn() + 1;
        self.last_lsn.store(lsn, Relaxed);
        self.count_appended_bytes(lsn, Record::HEADER_LENGTH + payload.len());
        let timestamp_ms = self.lease.compute_timestamp_ms(end_time);
        let header = RecordHeader { slot: self.slot, epoch: self.epoch, lsn, kind, timestamp_ms };
        self.appender.append(header, payload, now.monotonic);
        if self.status() == SlotStatus::Stalled {
            // The outcome will be reported as unknown, so the stall must last until this commits.
            self.appender.flush_staging();
        }
        lsn
    }

    #[inline]
    fn count_appended_bytes(&self, lsn: Lsn, length: usize) {
        if length > FRAGMENT_LENGTH {
            self.last_large_lsn.store(lsn, Relaxed);
        }
        let mut chunk_bytes = self.open_chunk_bytes.load(Relaxed) + length;
        if chunk_bytes >= CHUNK_BYTES {
            let previous_lsn = self.last_chunk_lsn.swap(lsn, Relaxed);
            let is_full = chunk_bytes >= MAX_SLOT_CHARGE_BYTES;
            self.blocking_lsn.store(if is_full { lsn } else { previous_lsn }, Relaxed);
            chunk_bytes = 0;
        }
        self.open_chunk_bytes.store(chunk_bytes, Relaxed);
    }

    /// Reports that the front end has dropped the slot's table, because it held changes that were
    /// not logged. The slot is served again from its log.
    pub fn abandon(&self) {
        self.appender.send_event(ClaimEvent::Abandoned { slot: self.slot, epoch: self.epoch });
    }

    pub fn poll_commit(&self, lsn: Lsn, waker: &Waker) -> Poll<Result<(), CommitError>> {
        if lsn <= self.commit_lsn() {
            return Poll::Ready(Ok(()));
        }
        let mut waiters = self.waiters.lock();
        match self.status() {
            _ if lsn <= self.commit_lsn() => Poll::Ready(Ok(())),
            SlotStatus::Fenced => Poll::Ready(Err(CommitError::Fenced)),
            SlotStatus::Stalled => Poll::Ready(Err(CommitError::TimedOut)),
            _ => {
                if !waiters.last().is_some_and(|last| last.0 == lsn && last.1.will_wake(waker)) {
                    waiters.push((lsn, waker.clone()));
                }
                Poll::Pending
            }
        }
    }

    /// Ready once, by this node's clocks, it was the only owner at `arrival` or later (I6).
    ///
    /// `arrival` is any reading taken after the request arrived. This stays pending while no quorum
    /// answers, so the caller needs a timeout.
    pub fn poll_lease(&self, arrival: ClockReading, waker: &Waker) -> Poll<Result<(), Fenced>> {
        // A lease can outlive this slot's part in it, so the status is read second.
        let lease = self.lease.poll_validity(arrival, waker);
        if self.status() == SlotStatus::Fenced { Poll::Ready(Err(Fenced)) } else { lease.map(Ok) }
    }

    pub fn shares_lease(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.lease, &other.lease)
    }

    /// Grows when any slot with this lease is fenced, before the lease can outlive that slot's part in it.
    pub fn count_fenced_peers(&self) -> u64 {
        self.lease.fenced_count.load(Acquire)
    }

    /// Whether the reply to a request that logs nothing must wait for [`Self::poll_confirmation`].
    /// Call it before [`Self::poll_lease`], which checks that the lease still covers this slot.
    #[inline]
    pub fn needs_confirmation(&self, arrival: Time) -> bool {
        self.lease.needs_confirmation(arrival)
    }

    /// When the lease's last renewal was sent. Call it before [`Self::poll_lease`].
    pub fn get_renewal_time(&self) -> Time {
        self.lease.get_renewal_time()
    }

    /// Starts the round trip that [`Self::poll_confirmation`] awaits, before earlier replies are sent.
    #[inline]
    pub fn request_confirmation(&self, arrival: Time) {
        self.lease.request_confirmation(RequestKind::Read, arrival);
    }

    /// The same for a reply that also waits for its own commit.
    #[inline]
    pub fn request_write_confirmation(&self, arrival: Time) {
        self.lease.request_confirmation(RequestKind::Write, arrival);
    }

    /// Ready once a renewal that was sent after `arrival` has confirmed the owner (I6). The timeout
    /// counts from `start_time`. With `--read-mode lease`, it is ready at once.
    pub fn poll_confirmation(
        &self,
        arrival: Time,
        start_time: Time,
        waker: &Waker,
    ) -> Poll<Result<(), CommitError>> {
        let confirmation = self.lease.poll_confirmation(arrival, waker);
        match self.status() {
            SlotStatus::Fenced if arrival < self.final_confirmed_time.load() => Poll::Ready(Ok(())),
            SlotStatus::Fenced => Poll::Ready(Err(CommitError::Fenced)),
            _ if confirmation.is_pending() && read_time() > start_time + CONFIRMATION_TIMEOUT => {
                Poll::Ready(Err(CommitError::TimedOut))
            }
            _ => confirmation.map(Ok),
        }
    }

    /// Sets the LSN of the `EpochStart` record.
    pub(super) fn set_start_lsn(&self, lsn: Lsn) {
        self.last_lsn.store(lsn, Relaxed);
    }

    pub(super) fn publish_commit(&self, lsn: Lsn, wakers: &mut impl Extend<Waker>) {
        let mut waiters = self.waiters.lock();
        self.commit_lsn.store(lsn, Release);
        wakers.extend(waiters.drain_filter(|waiter| waiter.0 <= lsn).map(|waiter| waiter.1));
    }

    pub(super) fn publish_status(&self, status: SlotStatus, wakers: &mut impl Extend<Waker>) {
        let mut waiters = self.waiters.lock();
        if status == SlotStatus::Fenced && self.status() != status {
            self.final_confirmed_time.store(self.lease.get_confirmed_time());
        }
        self.status.store(status);
        wakers.extend(waiters.drain(..).map(|waiter| waiter.1));
        if status == SlotStatus::Fenced {
            self.lease.fenced_count.fetch_add(1, Release);
            self.lease.take_waiters(wakers);
        }
    }
}
