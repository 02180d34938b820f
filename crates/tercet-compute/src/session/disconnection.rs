//! What becomes of the requests that are not dispatched yet when their client disconnects.
//!
//! A half-closed connection still expects its replies, and looks like a closed one. So its requests
//! execute, unless they have waited so long that the client may have sent them elsewhere. After a reset,
//! a write is also discarded if it could overwrite a newer one, however short its wait was.
//!
//! ioredis half-closes its connection to a node that has lost all slots. It repeats each request
//! that gets TRYAGAIN or no reply on a random node, so only MOVED keeps their order.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tercet_commands::{CommandResult, CommandSpec, Handler, ServerCommand};
use tercet_log::{Slot, Time};
use tercet_pipeline::{Outcome, PARK_TIMEOUT, WaitReason};
use tercet_resp::{Protocol, RequestParser};

use super::parking::{abandon_requests, make_disconnection_error};
use super::{BatchEnd, Session, SessionState};
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slots::{Access, LockedSlot};

/// Whether a write may use a key that was written after its `arrival`. A script may use any.
pub(super) fn may_overwrite(
    node: &Node,
    spec: &CommandSpec,
    arguments: &[&[u8]],
    arrival: Time,
) -> bool {
    !matches!(spec.handler, Handler::Data(_))
        || spec
            .get_keys(arguments)
            .any(|key| node.slots.write_times.was_written_after(key, arrival))
}

/// [`may_overwrite`] for an operation. If `commands` has no write, its keys are unknown.
pub(super) fn may_any_overwrite(node: &Node, commands: &[&[OwnedCommand]], arrival: Time) -> bool {
    let commands = commands.iter().copied().flatten();
    let mut writes =
        commands.filter(|command| Access::from_command(command.spec) != Access::Read).peekable();
    writes.peek().is_none()
        || writes.any(|write| may_overwrite(node, write.spec, &write.get_arguments(), arrival))
}

impl SessionState {
    /// Whether the input is closed, even if the reactor has not collected that event yet.
    pub(super) fn poll_hangup(&self) -> bool {
        if self.poll_socket(PollFlags::RDHUP) {
            self.client.mark_input_closed();
        }
        self.client.is_input_closed()
    }

    /// Whether the socket has one of `events`, or has been reset.
    fn poll_socket(&self, events: PollFlags) -> bool {
        let descriptor @ 0.. = self.client.endpoints.file_descriptor else { return false };
        // SAFETY: a connection keeps its socket open until `Session::close` has awaited the operation.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        poll(&mut [PollFd::new(&socket, events)], Some(&Timespec::default())) == Ok(1)
    }

    /// Call for each write under the lock with which it executes, so that no wait can follow.
    #[inline]
    pub(super) fn admit_write(
        &mut self,
        locked: &mut LockedSlot,
        arrival: Time,
        has_conflict: impl FnOnce() -> bool,
    ) -> CommandResult {
        if arrival <= self.last_wait_time.get() {
            self.recheck_connected()?;
        }
        if locked.get_last_write_arrival() > arrival.max(self.reset_check_time) && has_conflict() {
            self.check_reset()?;
        }
        if !self.client.is_reset.load(Relaxed) {
            locked.record_write_arrival(arrival);
        }
        Ok(())
    }

    /// A busy or descheduled event loop can end a wait before it has collected the hangup's event.
    #[cold]
    fn recheck_connected(&self) -> CommandResult {
        if self.poll_hangup() {
            abandon_requests(self.node, &self.client);
            return Err(make_disconnection_error());
        }
        self.last_wait_time.set(Time(0));
        Ok(())
    }

    #[cold]
    fn check_reset(&mut self) -> CommandResult {
        let now = read_time();
        if self.client.is_reset.load(Relaxed) || self.poll_socket(PollFlags::empty()) {
            self.client.kill();
            return Err(make_disconnection_error());
        }
        self.reset_check_time = now;
        Ok(())
    }

    /// Refuses an abandoned request, unless its dispatch will redirect it or change nothing.
    #[cold]
    pub(super) fn check_abandoned_request(
        &self,
        spec: &CommandSpec,
        slot: Option<Slot>,
    ) -> CommandResult {
        match (spec.handler, &self.transaction) {
            (Handler::Server(ServerCommand::Multi), _) => Ok(()),
            (Handler::Server(ServerCommand::Exec), Some(transaction)) if transaction.has_error => {
                Ok(())
            }
            _ => self.check_unserved(self.find_scope(spec, slot)),
        }
    }
}

impl Session {
    /// The client will send nothing more, but the socket may still have input.
    pub fn handle_hangup(&self) {
        self.client.mark_input_closed();
        self.abandon_undelivered_writes();
    }

    pub fn handle_reset(&self) {
        self.client.is_reset.store(true, Relaxed);
    }

    pub fn is_awaiting_metadata(&self) -> bool {
        self.client.activity.awaits_metadata.load(Relaxed)
    }

    pub fn handle_end_of_input(&mut self) {
        self.handle_hangup();
        self.has_read_all_input = true;
    }

    #[inline]
    pub(super) fn has_input_ended(&self) -> bool {
        self.has_read_all_input || self.client.is_close_requested()
    }

    /// Call at the end of each batch.
    #[inline]
    pub(super) fn update_wait_start(&mut self, has_dispatched: bool, now: Time) {
        let is_waiting = match self.batch_end {
            BatchEnd::Waiting(
                WaitReason::EarlierRequests | WaitReason::Owner | WaitReason::Fetch,
            ) => true,
            _ if self.operation.is_some() => true,
            BatchEnd::Interrupted => {
                self.replies.has_pending_commits()
                    && self.replies.is_full()
                    && self.replies.get_output().is_empty()
            }
            _ => false,
        };
        let start = self.wait_start.filter(|_| !has_dispatched);
        self.wait_start = is_waiting.then(|| start.unwrap_or(now));
    }

    #[inline]
    pub(super) fn has_waited_long(&self) -> bool {
        self.wait_start.is_some_and(|start| read_time() >= start + PARK_TIMEOUT)
    }

    /// Call if the socket has input that the session does not accept. It does once the wait is long.
    #[inline]
    pub fn schedule_read_ahead(&mut self) {
        let (Some(start), now) = (self.wait_start, read_time()) else { return };
        if now >= self.read_ahead_time && now < start + PARK_TIMEOUT {
            self.read_ahead_time = start + PARK_TIMEOUT;
            self.client.wake_after(self.read_ahead_time.duration_since(now));
        }
    }

    /// Call when a tunnel's session [is finished](Self::is_finished). Returns whether it has added
    /// replies for requests that it did not execute, without which other owners' replies are lost.
    pub fn try_refuse_discarded_requests(&mut self) -> bool {
        if !self.client.has_hung_up()
            || self.state.as_ref().is_none_or(|state| state.has_lost_replies)
        {
            return false;
        }
        let (mut parser, mut writer) =
            (RequestParser::default(), self.replies.get_writer(Protocol::Resp2));
        while let Ok(Some(request)) = parser.parse(&self.input[self.input_offset..]) {
            self.input_offset += request.length;
            let (offset, error) = (writer.get_offset(), make_disconnection_error());
            error.write_to(&mut writer);
            self.client.add_outcome(&Outcome::from_error(&error), writer.buffer, offset);
        }
        !self.replies.is_empty()
    }

    /// Call before each batch.
    #[inline]
    pub(super) fn discard_abandoned_requests(&self) {
        if self.batch_end == BatchEnd::Waiting(WaitReason::Owner) || self.has_waited_long() {
            if let Some(state) = &self.state {
                state.last_wait_time.set(read_time());
            }
            if self.client.is_input_closed() {
                abandon_requests(self.worker.node, &self.client);
            }
        }
    }
}
