//! The conditions under which a command may execute on a slot.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

use tercet_commands::{CommandFlags, CommandSpec, Handler, ServerCommand};
use tercet_log::{Slot, Time};

use super::lock::TaskLockGuard;
use super::{LockTicket, OwnedSlot, Preemption, SlotState, Slots};
use crate::clients::Client;
use crate::replication::{ClockReading, SlotStatus, read_time};

/// What a command may do to a slot, in ascending order of requirements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    #[default]
    Read,
    /// A write that is allowed when memory or storage is full.
    Modify,
    /// A write that logs a whole value again. It is allowed when memory is full, but not storage.
    Rewrite,
    /// A write that may add data.
    Insert,
}

impl Access {
    #[inline]
    pub fn from_command(spec: &CommandSpec) -> Self {
        use ServerCommand::{Eval, EvalSha, Fcall};
        if spec.flags.contains(CommandFlags::DENYOOM) {
            Self::Insert
        } else if spec.is_write() && matches!(spec.name, "rename" | "renamenx") {
            Self::Rewrite
        } else if spec.is_write() || matches!(spec.handler, Handler::Server(Eval | EvalSha | Fcall))
        {
            Self::Modify
        } else {
            Self::Read
        }
    }
}

/// Why a command cannot execute now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AdmissionError {
    /// The waker is registered for the unlock, or for its turn in the queue.
    Locked,
    /// The waker is registered for the next renewal.
    NoLease,
    /// The slot is not served here. The time is `None` if the loss is not processed yet.
    NotServed {
        since: Option<Time>,
    },
    /// The waker is registered for the end of the congestion, unless the slot is suspended.
    Congested,
    NoQuorum,
    /// Earlier writes have an unknown outcome.
    Stalled,
    DiskFull,
}

/// The lock of a slot that is served.
pub(crate) struct LockedSlot {
    state: TaskLockGuard<'static, SlotState>,
    pub slot: Slot,
    /// The request's arrival, until a renewal or a record of its own confirms the owner (I6).
    pub unconfirmed_arrival: Option<Time>,
}

impl Deref for LockedSlot {
    type Target = OwnedSlot;

    #[inline]
    fn deref(&self) -> &OwnedSlot {
        self.state.owned.as_ref().expect("a served slot has a table")
    }
}

impl DerefMut for LockedSlot {
    #[inline]
    fn deref_mut(&mut self) -> &mut OwnedSlot {
        self.state.owned.as_mut().expect("a served slot has a table")
    }
}

impl LockedSlot {
    /// A shared slot cannot be changed or held across a suspension.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.state.is_shared()
    }

    /// Call before yielding the thread with the lock held. Spinning would only delay the holder.
    pub fn prepare_suspension(&self) {
        self.state.disable_spinning();
    }

    #[inline]
    pub fn get_last_write_arrival(&self) -> Time {
        self.state.last_write_arrival
    }

    #[inline]
    pub fn record_write_arrival(&mut self, arrival: Time) {
        self.state.last_write_arrival = self.state.last_write_arrival.max(arrival);
    }

    /// [`Slots::try_admit`] for a slot that is still locked after an earlier command.
    #[inline]
    pub fn readmit(
        self,
        access: Access,
        arrival: ClockReading,
        waker: &Waker,
    ) -> Result<Self, AdmissionError> {
        self.check_status(access, waker)?.check_lease(arrival, waker)
    }

    /// Makes a write of a bulk load wait for the slot's slowest replica.
    #[inline]
    pub fn pace_bulk_load(self, access: Access, client: &Client) -> Result<Self, AdmissionError> {
        let must_wait = access != Access::Read
            && client.get_profile().is_bulk_load
            && self.log.poll_bulk_capacity(&client.waker).is_pending();
        if must_wait { Err(AdmissionError::Congested) } else { Ok(self) }
    }

    #[inline]
    fn check_status(mut self, access: Access, waker: &Waker) -> Result<Self, AdmissionError> {
        // A write may have been acknowledged, so committed reads must see it from now on.
        let commit_lsn = self.log.commit_lsn();
        if self.table.must_advance_commit(commit_lsn) {
            if self.is_shared() {
                return Err(AdmissionError::Locked);
            }
            self.table.advance_commit(commit_lsn);
        }
        match self.log.status() {
            SlotStatus::Recovering | SlotStatus::Fenced => {
                Err(AdmissionError::NotServed { since: None })
            }
            SlotStatus::Stalled => Err(AdmissionError::Stalled),
            _ if self.log.is_suspended() => Err(AdmissionError::Congested),
            _ if access == Access::Read => Ok(self),
            SlotStatus::NoQuorum => Err(AdmissionError::NoQuorum),
            SlotStatus::DiskFull if access >= Access::Rewrite => Err(AdmissionError::DiskFull),
            _ => match self.log.poll_capacity(waker) {
                Poll::Ready(Ok(())) => Ok(self),
                Poll::Ready(Err(_)) => Err(AdmissionError::NoQuorum),
                Poll::Pending => Err(AdmissionError::Congested),
            },
        }
    }

    #[inline]
    fn check_lease(mut self, arrival: ClockReading, waker: &Waker) -> Result<Self, AdmissionError> {
        self.unconfirmed_arrival =
            Some(arrival.monotonic).filter(|&time| self.log.needs_confirmation(time));
        match self.log.poll_lease(arrival, waker) {
            Poll::Ready(Ok(())) => Ok(self),
            Poll::Ready(Err(_)) => Err(AdmissionError::NotServed { since: None }),
            Poll::Pending if self.log.status() == SlotStatus::NoQuorum => {
                Err(AdmissionError::NoQuorum)
            }
            Poll::Pending => Err(AdmissionError::NoLease),
        }
    }
}

impl Slots {
    /// Locks `slot` for a request that was received before `arrival`.
    ///
    /// Writes need the lease too, because any of them may turn out to log nothing (I6).
    #[inline]
    pub(crate) fn try_admit(
        &'static self,
        slot: Slot,
        access: Access,
        arrival: ClockReading,
        waker: &Waker,
    ) -> Result<LockedSlot, AdmissionError> {
        self.try_admit_without_lease(slot, access, waker)?.check_lease(arrival, waker)
    }

    /// [`Self::try_admit`] behind those who already wait for the lock. After [`AdmissionError::Locked`],
    /// call it again with the same `ticket` and `waker`. After any other result, drop the ticket.
    /// A request that `is_urgent` precedes the waiters instead.
    #[inline]
    pub(crate) fn try_admit_in_order(
        &'static self,
        slot: Slot,
        access: Access,
        arrival: ClockReading,
        waker: &Waker,
        ticket: &mut Option<LockTicket<'static>>,
        is_urgent: bool,
    ) -> Result<LockedSlot, AdmissionError> {
        let queue = &self.lock_queues[usize::from(slot)];
        let add_waiter = || match is_urgent {
            true => queue.add_urgent_waiter(waker, read_time()),
            false => queue.add_waiter(waker, read_time()),
        };
        if (ticket.is_some() || !queue.may_bypass(read_time))
            && !ticket.get_or_insert_with(add_waiter).is_eligible()
        {
            return Err(self.get_lock_error(slot));
        }
        let result = self.try_admit(slot, access, arrival, waker);
        if matches!(result, Err(AdmissionError::Locked)) {
            ticket.get_or_insert_with(add_waiter);
        } else if let (Ok(_), Some(ticket)) = (&result, ticket) {
            ticket.record_admission(read_time());
        }
        result
    }

    fn get_lock_error(&self, slot: Slot) -> AdmissionError {
        match self.is_removal_overdue(slot) {
            true => AdmissionError::NotServed { since: None },
            false => AdmissionError::Locked,
        }
    }

    /// [`Self::try_admit`] for a read that shares the lock with others, if they contend for it. After
    /// `None`, the caller uses that method.
    #[inline]
    pub(crate) fn try_admit_shared(
        &'static self,
        slot: Slot,
        arrival: ClockReading,
        waker: &Waker,
    ) -> Option<LockedSlot> {
        let cell =
            Some(self.get_cell(slot)).filter(|cell| cell.has_contended_reads.load(Relaxed))?;
        let state = cell.state.try_lock_shared_with_spin()?;
        let locked = LockedSlot { state, slot, unconfirmed_arrival: None };
        let locked = cell.is_served.load(Relaxed).then_some(locked)?;
        locked.readmit(Access::Read, arrival, waker).ok()
    }

    /// Call when a read has failed to share the lock because of its keys. Most slots' reads would.
    pub(crate) fn stop_sharing(&self, slot: Slot) {
        self.get_cell(slot).has_contended_reads.store(false, Relaxed);
    }

    /// Locks `slot` for work that sends no reply.
    #[inline]
    pub(crate) fn try_admit_without_lease(
        &'static self,
        slot: Slot,
        access: Access,
        waker: &Waker,
    ) -> Result<LockedSlot, AdmissionError> {
        let cell = self.get_cell(slot);
        let poll_contended = || {
            if access == Access::Read {
                cell.has_contended_reads.store(true, Relaxed);
            }
            cell.state.poll_lock(waker)
        };
        let Poll::Ready(state) = cell.state.try_lock().map_or_else(poll_contended, Poll::Ready)
        else {
            return Err(self.get_lock_error(slot));
        };
        if !cell.is_served.load(Relaxed) {
            return Err(AdmissionError::NotServed { since: Some(state.interruption_time) });
        }
        LockedSlot { state, slot, unconfirmed_arrival: None }.check_status(access, waker)
    }

    /// Lets a handoff proceed while `locked` is held, until [`Self::forbid_preemption`].
    pub(crate) fn allow_preemption(&self, locked: &LockedSlot) {
        self.get_cell(locked.slot).preemption.store(Preemption::Allowed);
    }

    /// Returns whether a handoff has proceeded. The caller must then discard its reply and changes.
    pub(crate) fn forbid_preemption(&self, locked: &mut LockedSlot) -> bool {
        let preemption = self.get_cell(locked.slot).preemption.swap(Preemption::Forbidden);
        if preemption == Preemption::Preempted {
            self.interrupt_service(locked.slot, &mut locked.state);
        }
        preemption == Preemption::Preempted
    }

    /// Drops a table that holds changes which will not be logged. The ownership module then loads
    /// the slot again, in the same epoch.
    pub(crate) fn abandon(&self, mut locked: LockedSlot) {
        tracing::warn!(slot = locked.slot, "reloading a slot to undo unlogged changes");
        locked.log.abandon();
        self.deallocator.drop_in_background(self.remove_table(locked.slot, &mut locked.state));
    }
}
