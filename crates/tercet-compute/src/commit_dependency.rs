//! What a reply or message waits for.

use std::sync::Arc;
use std::task::{Poll, Waker};

use tercet_log::Lsn;

use crate::replication::{CommitError, SlotLog};

/// The record that must commit before a reply is sent (I1).
pub(crate) struct CommitDependency {
    pub log: Arc<SlotLog>,
    pub lsn: Lsn,
    /// Whether the record holds the command's own changes.
    pub is_write: bool,
}

impl CommitDependency {
    #[inline]
    pub fn poll_commit(&self, waker: &Waker) -> Poll<Result<(), CommitError>> {
        self.log.poll_commit(self.lsn, waker)
    }

    pub async fn wait_for_commit(&self) -> Result<(), CommitError> {
        std::future::poll_fn(|context| self.poll_commit(context.waker())).await
    }
}
