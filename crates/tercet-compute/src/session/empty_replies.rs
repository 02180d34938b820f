//! Records the writes with an [empty reply](tercet_pipeline::EmptyReplies), and refuses their retries.

use tercet_commands::CommandResult;
use tercet_log::Time;
use tercet_log::message::RequestDigest;
use tercet_pipeline::{MAX_FAILURE_DELAY, RequestHasher, is_empty_reply, make_empty_reply_error};

use super::SessionState;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slots::Access;

impl SessionState {
    #[inline]
    pub(super) fn record_write_reply(&mut self, request: RequestDigest, reply: &[u8], now: Time) {
        if self.client.get_profile().repeats_empty_replies && is_empty_reply(reply) {
            self.empty_replies.record_write(request, now);
        }
    }

    fn find_repeatable_digest(&self, command: &OwnedCommand) -> Option<RequestDigest> {
        let slot = command.slot.filter(|_| self.client.get_profile().repeats_empty_replies)?;
        (Access::from_command(command.spec) != Access::Read)
            .then(|| RequestHasher::hash_command(slot, command.spec, &command.get_arguments()))
    }

    pub(super) fn record_operation_reply(&mut self, command: &OwnedCommand, reply: &[u8]) {
        if is_empty_reply(reply)
            && let Some(request) = self.find_repeatable_digest(command)
        {
            self.empty_replies.record_write(request, read_time());
        }
    }

    /// Call when the connection closes.
    pub(super) fn abandon_empty_replies(&mut self) {
        if !self.empty_replies.is_empty() {
            let notices = &self.node.ownership.recoveries.notices;
            let (address, mut writes) =
                (self.client.endpoints.remote.ip(), notices.closed_writes.lock());
            let replies = std::mem::take(&mut self.empty_replies);
            notices.closed_writes_deadline.store(writes.handle_close(
                address,
                replies,
                read_time(),
            ));
        }
    }

    #[inline]
    pub(super) fn repeats_empty_reply(&self, request: RequestDigest, now: Time) -> bool {
        let notices = &self.node.ownership.recoveries.notices;
        self.client.get_profile().repeats_empty_replies
            && now < notices.closed_writes_deadline.load()
            && notices.closed_writes.lock().contains(
                self.client.endpoints.remote.ip(),
                request,
                now,
            )
            && self.has_recent_failure(now)
    }

    /// [`Self::repeats_empty_reply`] for an operation.
    pub(super) fn check_empty_reply(&self, command: &OwnedCommand) -> CommandResult {
        match self.find_repeatable_digest(command) {
            Some(request) if self.repeats_empty_reply(request, read_time()) => {
                Err(make_empty_reply_error())
            }
            _ => Ok(()),
        }
    }

    fn has_recent_failure(&self, now: Time) -> bool {
        let topology = self.node.controller.get_topology();
        let mut owners =
            topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner);
        self.node.continuity.takeover_time.load().is_some_and(|time| now < time + MAX_FAILURE_DELAY)
            || owners.any(|owner| !topology.is_owner_up(owner))
    }
}
