//! Drives the [self-redirects](tercet_pipeline::SelfRedirects) of a connection that [`crate::map_reload`]
//! has selected, and of the one that replaces it.

use tercet_commands::{CommandError, CommandResult, Refusal, resolve_command};
use tercet_log::{Slot, Time};
use tercet_pipeline::{RedirectedConnection, SelfRedirectStep, WaitReason, decide_self_redirect};

use super::dispatch::reject_request;
use super::forward::{iter_requests, iter_slots};
use super::host::make_self_redirect;
use super::{BatchEnd, Session, SessionState};
use crate::replication::read_time;
use crate::slots::Access;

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
        let state = self.state.as_mut()?;
        if !state.is_authenticated || self.client.is_input_closed() {
            return None;
        }
        let request = self.parser.parse(input).ok()??;
        let (arguments, length) = (&request.arguments[..], request.length);
        let spec = arguments.first().and_then(|_| resolve_command(arguments).ok())?;
        let slot = spec.get_slot(arguments).ok()??;
        let is_first = !self.is_inside_pipeline && self.replies.is_empty();
        let (host, later_slots) = (state.borrow_pipeline().1, iter_slots(&input[length..]));
        match decide_self_redirect(&host, (spec, slot), (is_first, hold_end), later_slots, now) {
            SelfRedirectStep::Execute => return None,
            SelfRedirectStep::Hold(time) => {
                self.batch_end = BatchEnd::Waiting(WaitReason::SelfRedirect(time));
                self.client.wake_after(time.duration_since(now));
                return Some(0);
            }
            SelfRedirectStep::Redirect => {}
        }
        let redirect = state.try_make_self_redirect(slot, &input[..length], now)?;
        reject_request(state, &mut self.replies, Some(spec), arguments[0], redirect.into());
        let (node, profile, read) =
            (state.node, self.client.get_profile(), (slot, &input[..length]));
        state.get_redirected().record_read(&mut node.self_redirects.lock(), profile, read, now);
        self.client.redirect_deadline.store(Time(0));
        (self.scanned_length, self.fetched_length) = (0, 0);
        if length == input.len() {
            self.batch_end = BatchEnd::InputExhausted;
        }
        Some(length)
    }

    /// Call after each batch.
    #[inline]
    pub(super) fn report_executed_retry(&mut self) {
        if let Some(state) = self.state.as_mut().filter(|_| self.awaited_fetch.is_none())
            && let Some(connection) = &mut state.redirected
        {
            connection.handle_execution(&mut state.node.self_redirects.lock());
            if connection.is_finished(read_time()) {
                state.end_self_redirects();
            }
        }
    }
}

impl SessionState {
    fn get_redirected(&mut self) -> &mut RedirectedConnection {
        let address = self.client.endpoints.remote.ip();
        self.redirected.get_or_insert_with(|| Box::new(RedirectedConnection::new(address)))
    }

    /// Call for a new connection.
    pub(super) fn expect_retries(&mut self) {
        let (node, address) =
            (&mut self.node.self_redirects.lock(), self.client.endpoints.remote.ip());
        self.redirected =
            RedirectedConnection::find_expected_retries(node, address, read_time()).map(Box::new);
    }

    pub(super) fn end_self_redirects(&mut self) {
        if let Some(connection) = self.redirected.take() {
            connection.handle_close(&mut self.node.self_redirects.lock());
        }
    }

    /// Whether the first request of `input` must be dispatched later.
    #[inline]
    pub(super) fn must_await_retry(&mut self, input: &[u8]) -> bool {
        self.redirected.as_mut().is_some_and(|connection| {
            iter_requests(input).next().is_some_and(|(spec, slot, length)| {
                let (request, may_write) =
                    ((slot, &input[..length]), Access::from_command(spec) != Access::Read);
                let node = &mut self.node.self_redirects.lock();
                connection.must_await_retry(node, request, may_write, read_time())
            })
        })
    }

    /// Returns `None` if `request` may be the retry after such a redirect.
    pub(super) fn try_make_self_redirect(
        &self,
        slot: Slot,
        request: &[u8],
        now: Time,
    ) -> Option<Refusal> {
        let address = self.client.endpoints.remote.ip();
        let is_new = self.node.self_redirects.lock().try_record(address, request, now);
        is_new.then(|| make_self_redirect(self.node, slot))
    }

    /// For a request that was not forwarded before `slot` returned. After TRYAGAIN, ioredis would send
    /// each command of the pipeline to a random node.
    pub(super) fn find_return_redirect(&mut self, slot: Slot) -> Option<CommandError> {
        (self.node.slots.is_served(slot) && self.client.get_profile().scatters_retries).then(|| {
            self.get_redirected().expect_replacement(read_time());
            make_self_redirect(self.node, slot).into()
        })
    }

    /// Redirects a WATCH for `slot` on a connection that its client is about to replace.
    pub(super) fn check_watch_connection(
        &mut self,
        slot: Slot,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let connection = self.redirected.as_mut();
        if connection
            .is_some_and(|state| state.must_redirect_watch(arguments.concat(), read_time()))
        {
            return Err(self.refuse_slot(slot, make_self_redirect(self.node, slot).into()));
        }
        Ok(())
    }
}
