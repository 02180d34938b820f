//! What a reply or message waits for.

use std::sync::Arc;
use std::task::{Poll, Waker, ready};

use tercet_log::lease_holder::ClockOffset;
use tercet_log::{Lsn, Time};

use crate::replication::{CommitError, SlotLog};

/// The record that must commit before a reply is sent (I1).
#[derive(Clone)]
pub(crate) struct CommitDependency {
    pub log: Arc<SlotLog>,
    /// 0 if only `confirmation` is awaited.
    pub lsn: Lsn,
    /// Whether the record holds the command's own changes, or its messages wait for it.
    pub is_write: bool,
    /// Set if the command logged nothing or set a TTL, and no renewal has confirmed the owner since
    /// it arrived.
    pub confirmation: Option<Confirmation>,
}

/// The wait for a lease renewal that is sent after a request's arrival (I6).
#[derive(Clone, Copy)]
pub(crate) struct Confirmation {
    pub arrival: Time,
    pub start_time: Time,
    /// The clock from which the command derived a deadline. If a pause had stopped this node's
    /// clocks, the deadline is early, and only the renewal shows that.
    pub deadline_offset: Option<ClockOffset>,
}

impl CommitDependency {
    #[inline]
    pub fn poll_commit(&self, waker: &Waker) -> Poll<Result<(), CommitError>> {
        // The command has requested its renewal, which usually arrives first and need wake nobody.
        ready!(self.log.poll_commit(self.lsn, waker))?;
        let Some(Confirmation { arrival, start_time, deadline_offset }) = self.confirmation else {
            return Poll::Ready(Ok(()));
        };
        ready!(self.log.poll_confirmation(arrival, start_time, waker))?;
        let is_early =
            deadline_offset.is_some_and(|old| old.is_behind(self.log.get_clock_offset()));
        Poll::Ready(if is_early { Err(CommitError::EarlyDeadline) } else { Ok(()) })
    }

    pub async fn wait_for_commit(&self) -> Result<(), CommitError> {
        std::future::poll_fn(|context| self.poll_commit(context.waker())).await
    }
}
