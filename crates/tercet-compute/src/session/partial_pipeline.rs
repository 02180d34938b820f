//! Applies the decisions of [`ExecutedWrites`](tercet_pipeline::ExecutedWrites), which keep a client
//! from repeating the executed writes of a partly refused pipeline.

use std::sync::atomic::Ordering::Relaxed;

use tercet_log::Time;

use super::{Session, SessionState};

impl SessionState {
    /// Whether the client could repeat a write together with the current request. For a tunnel, the
    /// sender decides that.
    #[inline]
    pub(super) fn follows_write(&self) -> bool {
        self.executed_writes.may_be_repeated(self.client.get_profile())
            && self.forwarding.hop_count == 0
    }

    /// Whether a retryable error for the current request could make the client repeat a write.
    pub(super) fn would_repeat_write(&self, is_redirect: bool) -> bool {
        self.client.get_profile().repeats_executed_writes(is_redirect) && self.follows_write()
    }

    /// Whether a new connection can replace this one. A client repeats no WATCH on it.
    fn is_replaceable(&self) -> bool {
        self.transaction.is_none() && self.watches.is_none() && !self.client.is_subscribed()
    }

    /// Call if [`Self::would_repeat_write`] keeps a retryable error from the client. Returns whether the
    /// connection closes in place of a reply, which needs `is_last_reply`.
    pub(super) fn record_withheld_error(&mut self, is_last_reply: bool) -> bool {
        let may_close = is_last_reply && self.is_replaceable();
        let must_close = self.executed_writes.handle_refusal(self.client.get_profile(), may_close);
        if must_close {
            self.client.request_close();
        }
        must_close
    }

    pub(super) fn must_end_written_pipeline(&self) -> bool {
        let is_stopping = self.node.continuity.is_stopping.load(Relaxed);
        self.executed_writes.needs_pipeline_end(self.client.get_profile(), is_stopping)
    }

    /// Call if the client's pipeline, whose last request came at `arrival`, has presumably ended.
    pub(super) fn end_written_pipeline(&mut self, arrival: Time, now: Time) {
        let (profile, may_close) = (self.client.get_profile(), self.is_replaceable());
        let is_stopping = self.node.continuity.is_stopping.load(Relaxed);
        if self.executed_writes.handle_pipeline_end(profile, is_stopping, may_close)
            || self.executed_writes.handle_gap(profile, may_close, arrival, now)
        {
            self.client.request_close();
        }
    }
}

impl Session {
    /// Whether the client may still be writing a pipeline, which it would repeat after a reset.
    pub fn must_avoid_reset(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.executed_writes.has_closed_connection())
    }
}
