//! What a reply or message waits for.

use std::sync::Arc;
use std::task::{Poll, Waker, ready};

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
    /// Set if the command logged nothing, and no renewal has confirmed the owner since it arrived.
    pub confirmation: Option<Confirmation>,
}

/// The wait for a lease renewal that is sent after a request's arrival (I6).
#[derive(Clone, Copy)]
pub(crate) struct Confirmation {
    pub arrival: Time,
    pub start_time: Time,
}

impl CommitDependency {
    #[inline]
    pub fn poll_commit(&self, waker: &Waker) -> Poll<Result<(), CommitError>> {
        ready!(self.log.poll_commit(self.lsn, waker))?;
        self.confirmation.map_or(Poll::Ready(Ok(())), |Confirmation { arrival, start_time }| {
            self.log.poll_confirmation(arrival, start_time, waker)
        })
    }

    pub async fn wait_for_commit(&self) -> Result<(), CommitError> {
        std::future::poll_fn(|context| self.poll_commit(context.waker())).await
    }
}
