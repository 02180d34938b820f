//! Delays a request until ioredis has repeated an earlier one, which it would otherwise overtake.
//!
//! No reply changes, and each delay is bounded, so a wrong guess about the client costs only time.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tercet_commands::{CommandError, CommandSpec};
use tercet_log::{Slot, Time};

use super::forward::{has_only_slots, iter_requests};
use super::self_redirect::{REPLACEMENT_DURATION, Replacement};
use super::{Session, SessionState};
use crate::clients::RedirectedRead;
use crate::replication::read_time;
use crate::slots::Access;

/// An event loop that is not overloaded has read a reply within this time.
const REPLY_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the time that parsing ahead takes.
const MAX_INSPECTED_BYTES: usize = 64 << 10;

/// Of the redirects in one read, ioredis follows those of single commands first.
pub(super) struct RedirectedTransaction {
    slot: Slot,
    /// Set once the transaction's replies have been sent.
    deadline: Option<Time>,
}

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
    /// Call if `error` is the reply to EXEC or to a queued command.
    pub(super) fn record_transaction_error(&mut self, error: &CommandError) {
        if let CommandError::Moved { slot, .. } = *error
            && self.client.is_ioredis()
        {
            self.refusals.redirected_transaction =
                Some(Box::new(RedirectedTransaction { slot, deadline: None }));
        }
    }

    /// Whether the first request of `input` must be dispatched later.
    #[inline]
    pub(super) fn must_await_retry(&mut self, input: &[u8], has_unsent_replies: bool) -> bool {
        (self.refusals.redirected_transaction.is_some()
            || self.replacement.is_some()
            || self.expected_retries.is_some())
            && self.is_retry_expected(input, has_unsent_replies)
    }

    #[cold]
    fn is_retry_expected(&mut self, input: &[u8], has_unsent_replies: bool) -> bool {
        let Some((spec, slot, length)) = iter_requests(input).next() else { return false };
        let now = read_time();
        self.must_await_replaced_connection(&input[..length], now)
            || self.must_await_read(spec, slot, now)
            || self.must_await_transaction(slot, &input[length..], has_unsent_replies, now)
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

    /// The client sends new commands straight to the owner meanwhile, where they would overtake delayed
    /// ones. So no request for another slot that has moved may be in `later_input`.
    fn must_await_transaction(
        &mut self,
        slot: Slot,
        later_input: &[u8],
        has_unsent_replies: bool,
        now: Time,
    ) -> bool {
        let Some(redirected) = &mut self.refusals.redirected_transaction else { return false };
        if !has_unsent_replies && now >= *redirected.deadline.get_or_insert(now + REPLY_INTERVAL) {
            self.refusals.redirected_transaction = None;
            return false;
        }
        self.transaction.is_none()
            && redirected.slot == slot
            && later_input.len() <= MAX_INSPECTED_BYTES
            && has_only_slots(later_input, |other| {
                other == slot || self.node.slots.is_served(other)
            })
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
