//! Delays a write until ioredis has repeated a self-redirected read, which it would otherwise overtake.
//!
//! No reply changes, and each delay is bounded, so a wrong guess about the client costs only time.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tercet_commands::CommandSpec;
use tercet_log::{Slot, Time};

use super::forward::iter_requests;
use super::self_redirect::{REPLACEMENT_DURATION, Replacement};
use super::{Session, SessionState};
use crate::clients::RedirectedRead;
use crate::replication::read_time;
use crate::slots::Access;

/// The self-redirected reads of the connections that a new one may replace.
pub(super) struct ExpectedRetries {
    reads: Vec<Arc<RedirectedRead>>,
    /// The index of the read whose retry has been dispatched, but may not have executed.
    running_index: Option<usize>,
}

impl ExpectedRetries {
    pub fn from_reads(reads: Vec<Arc<RedirectedRead>>) -> Option<Box<Self>> {
        (!reads.is_empty()).then(|| Box::new(Self { reads, running_index: None }))
    }

    /// Lets the retry of a read pass. Other requests follow the writes that have waited for one.
    fn must_delay(&mut self, request: &[u8]) -> bool {
        if self.running_index.is_none() {
            self.running_index = (self.reads.iter())
                .position(|read| read.request == request && !read.is_repeated.load(SeqCst));
            if self.running_index.is_some() {
                return false;
            }
        }
        self.reads.iter().any(|read| read.has_waiting_write.load(SeqCst))
    }
}

impl SessionState {
    /// Whether the first request of `input` must be dispatched later.
    #[inline]
    pub(super) fn must_await_retry(&mut self, input: &[u8]) -> bool {
        (self.replacement.is_some() || self.expected_retries.is_some())
            && self.is_retry_expected(input)
    }

    #[cold]
    fn is_retry_expected(&mut self, input: &[u8]) -> bool {
        let Some((spec, slot, length)) = iter_requests(input).next() else { return false };
        let now = read_time();
        self.must_await_replaced_connection(&input[..length], now)
            || self.must_await_read(spec, slot, now)
    }

    fn must_await_replaced_connection(&mut self, request: &[u8], now: Time) -> bool {
        let Some(retries) = &mut self.expected_retries else { return false };
        if retries.running_index.is_none() {
            retries.reads.retain(|read| read.is_pending(now));
        }
        let must_delay = retries.must_delay(request);
        self.expected_retries.take_if(|retries| retries.reads.is_empty());
        must_delay
    }

    /// For a request that was in flight when its connection's read was redirected.
    fn must_await_read(&mut self, spec: &CommandSpec, slot: Slot, now: Time) -> bool {
        self.replacement.take_if(|replacement| now > replacement.deadline);
        let Some(Replacement { read: Some(read), deadline, .. }) = self.replacement.as_deref_mut()
        else {
            return false;
        };
        if read.slot != slot
            || Access::from_command(spec) == Access::Read
            || now > read.retry_deadline
        {
            return false;
        }
        // A WATCH behind this write must still be redirected.
        *deadline = now + REPLACEMENT_DURATION;
        read.has_waiting_write.store(true, SeqCst);
        !read.is_repeated.load(SeqCst)
    }
}

impl Session {
    /// Call after each batch. Releases the writes that wait for a retry which it has executed.
    #[inline]
    pub(super) fn report_executed_retry(&mut self) {
        if let Some(retries) = self.state.as_mut().and_then(|state| state.expected_retries.as_mut())
            && self.awaited_fetch.is_none()
            && let Some(index) = retries.running_index.take()
        {
            retries.reads[index].is_repeated.store(true, SeqCst);
        }
    }
}
