//! Answers one read with a MOVED that names this node, which makes the client reload its slot map.
//! [`crate::map_reload`] selects the connections.
//!
//! Some clients hand a MOVED in a pipeline to the application, so the read must arrive alone. It is
//! then held briefly: its retry must not follow a write that the client had already sent after it.
//! For ioredis 6, a write that arrives later still [waits for the retry](super::retry_order).

use std::sync::Arc;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult, Handler, Refusal, resolve_command};
use tercet_log::{Slot, Time};
use tercet_pipeline::{SelfRedirectRetry, WaitReason};

use super::dispatch::reject_request;
use super::forward::iter_slots;
use super::{BatchEnd, ReplyMode, Session, SessionState};
use crate::clients::RedirectedRead;
use crate::config::split_address;
use crate::replication::read_time;

const HOLD_DURATION: Duration = Duration::from_millis(2);
/// A client has acted on a redirect within this time.
pub(super) const REPLACEMENT_DURATION: Duration = Duration::from_secs(1);

/// ioredis 6 replaces a connection that redirects to itself. A WATCH that it has sent meanwhile
/// would succeed, and then not protect the transaction on the new connection.
pub(super) struct Replacement {
    pub deadline: Time,
    /// Set if the client will repeat a read on its new connection.
    pub read: Option<Arc<RedirectedRead>>,
    /// If this request arrives again, the client has kept the connection.
    redirected_watch: Vec<u8>,
}

impl Session {
    /// Returns the consumed length of `input`, or `None` if it must be executed as usual.
    #[cold]
    pub(super) fn try_redirect_to_self(&mut self, input: &[u8]) -> Option<usize> {
        let now = read_time();
        let hold_end = match std::mem::replace(&mut self.batch_end, BatchEnd::Interrupted) {
            BatchEnd::Waiting(WaitReason::SelfRedirect(hold_end)) => Some(hold_end),
            _ => None,
        };
        if now > self.client.redirect_deadline.load() {
            self.client.redirect_deadline.store(Time(0));
            return None;
        }
        // ioredis replaces the connection, which would drop these.
        let state = self.state.as_mut().filter(|state| {
            state.transaction.is_none()
                && state.watches.is_none()
                && state.tracking.is_none()
                && state.reply_mode == ReplyMode::On
                && !state.client.is_subscribed()
                && !state.client.is_input_closed()
        })?;
        let request = self.parser.parse(input).ok()??;
        let (arguments, length) = (&request.arguments[..], request.length);
        let spec = arguments.first().and_then(|_| resolve_command(arguments).ok())?;
        let slot = spec.get_slot(arguments).ok()??;
        let node = state.node;
        let Some(hold_end) = hold_end else {
            let is_redirectable = length == input.len()
                && !self.is_inside_pipeline
                && self.replies.is_empty()
                && state.is_authenticated
                && spec.is_pure_read()
                && matches!(spec.handler, Handler::Data(_))
                && node.slots.is_served(slot);
            return is_redirectable.then(|| {
                self.batch_end = BatchEnd::Waiting(WaitReason::SelfRedirect(now + HOLD_DURATION));
                self.client.wake_after(HOLD_DURATION);
                0
            });
        };
        if !iter_slots(&input[length..]).all(|other| other.is_some_and(|other| other != slot)) {
            return None;
        }
        if now < hold_end {
            self.batch_end = BatchEnd::Waiting(WaitReason::SelfRedirect(hold_end));
            return Some(0);
        }
        let error = state.try_make_self_redirect(slot, &input[..length], now)?;
        reject_request(state, &mut self.replies, Some(spec), arguments[0], error.into());
        let (client, deadline) = (&self.client, now + REPLACEMENT_DURATION);
        if client.get_profile().self_redirect_retry == SelfRedirectRetry::OnNewConnection {
            let read = (!node.self_redirects.may_retry_on_replica(client)).then(|| {
                node.self_redirects.add_pending_read(client, slot, &input[..length], deadline)
            });
            state.expect_replacement(read);
        }
        self.client.redirect_deadline.store(Time(0));
        (self.scanned_length, self.fetched_length) = (0, 0);
        if length == input.len() {
            self.batch_end = BatchEnd::InputExhausted;
        }
        Some(length)
    }
}

impl SessionState {
    /// Returns `None` if `request` may be the retry after such a redirect.
    pub(super) fn try_make_self_redirect(
        &self,
        slot: Slot,
        request: &[u8],
        now: Time,
    ) -> Option<Refusal> {
        let is_new =
            self.node.self_redirects.try_record(self.client.endpoints.remote.ip(), request, now);
        is_new.then(|| self.make_self_redirect(slot))
    }

    /// Call after a self-redirect on which the client may replace the connection.
    fn expect_replacement(&mut self, read: Option<Arc<RedirectedRead>>) {
        let deadline = read_time() + REPLACEMENT_DURATION;
        self.replacement =
            Some(Box::new(Replacement { deadline, read, redirected_watch: Vec::new() }));
    }

    /// For a request that was not forwarded before `slot` returned. After TRYAGAIN, ioredis would send
    /// each command of the pipeline to a random node.
    pub(super) fn find_return_redirect(&mut self, slot: Slot) -> Option<CommandError> {
        (self.node.slots.is_served(slot) && self.client.get_profile().scatters_retries).then(|| {
            self.expect_replacement(None);
            self.make_self_redirect(slot).into()
        })
    }

    fn make_self_redirect(&self, slot: Slot) -> Refusal {
        let (host, port) = split_address(self.node.config.node.advertised_address());
        Refusal::Moved { slot, host: host.into(), port }
    }

    /// Redirects a WATCH for `slot` on a connection that its client is about to replace.
    pub(super) fn check_watch_connection(
        &mut self,
        slot: Slot,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let Some(mut replacement) = self.replacement.take() else { return Ok(()) };
        let watch = arguments.concat();
        if read_time() > replacement.deadline || watch == replacement.redirected_watch {
            return Ok(());
        }
        replacement.redirected_watch = watch;
        self.replacement = Some(replacement);
        Err(self.refuse_slot(slot, self.make_self_redirect(slot).into()))
    }
}
