//! Computes the digest of each write, refuses those that are [in doubt](tercet_pipeline::SlotDoubts), and
//! reports the others to the replicas for as long as their replies are undelivered.

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use tercet_commands::{
    CommandError, CommandFlags, CommandResult, CommandSpec, Handler, MAX_INLINE_COST, ServerCommand,
};
use tercet_log::message::{REQUEST_ROUND_DURATION, RequestDigest};
use tercet_log::{Slot, Time};
use tercet_pipeline::{LoneMulti, MAX_REPLY_DELAY, RequestHasher};
use tercet_resp::RequestParser;
use tokio::time::sleep;

use super::refusals::is_exec;
use super::retry_window::are_repeatable_scripts;
use super::{Session, SessionState};
use crate::clients::BlockState;
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slots::Access;

/// No write waits for longer between its arrival and its admission.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(60);
const PURGE_ROUND_COUNT: usize = 600;

pub(crate) async fn run_request_rounds(node: &'static Node) {
    loop {
        for _ in 0..PURGE_ROUND_COUNT {
            sleep(REQUEST_ROUND_DURATION).await;
            let (mut undelivered, now) = (Vec::new(), read_time());
            for client in node.clients.collect_all() {
                if client.has_undelivered_writes.load(Relaxed) {
                    let mut writes = client.undelivered_writes.lock();
                    undelivered.extend(writes.list_renewals(now));
                    if client.block_state.load() == BlockState::Blocked {
                        writes.set_reply_deadline(None);
                    }
                    let mut overdue = writes.take_overdue_writes(now);
                    let is_lost = || has_unacknowledged_output(client.endpoints.file_descriptor);
                    overdue.extend(writes.take_lost_replies(now, is_lost));
                    drop(writes);
                    node.ownership.doubts.add_writes(&overdue);
                }
                if client.activity.has_watches.load(Relaxed) {
                    undelivered.extend(client.watched_keys.lock().list_renewals(now));
                }
            }
            undelivered.sort_unstable_by_key(|request| request.slot);
            node.ownership.replicator.start_request_round(&undelivered);
        }
        let min_arrival = read_time().0.saturating_sub(MAX_ADMISSION_DELAY.as_nanos() as u64);
        node.ownership.doubts.remove_expired(Time(min_arrival));
    }
}

fn has_unacknowledged_output(socket: RawFd) -> bool {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: this request changes nothing and writes at most one `c_int`, also if the connection has just
    // been closed and another file has its descriptor.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count > 0
}

fn has_exec_without_multi(mut input: &[u8]) -> bool {
    let mut parser = RequestParser::default();
    input = &input[..input.len().min(MAX_INLINE_COST)];
    while let Ok(Some(request)) = parser.parse(input) {
        match request.arguments.first() {
            Some(name) if name.eq_ignore_ascii_case(b"multi") => return false,
            Some(name) if name.eq_ignore_ascii_case(b"exec") => return true,
            _ => input = &input[request.length..],
        }
    }
    false
}

impl SessionState {
    #[inline]
    pub(super) fn may_repeat_writes(&self) -> bool {
        self.pipeline.may_repeat_writes(self.client.get_profile())
    }

    /// Call for a request that no unanswered one precedes. Looks for a [`LoneMulti`], and for the rest of
    /// its transaction, which the library can send to another node at the same time.
    pub(super) fn poll_torn_transaction(
        &self,
        spec: &CommandSpec,
        slot: Option<Slot>,
        later_input: &[u8],
        arrival: Time,
    ) -> Poll<CommandResult> {
        let recoveries = &self.node.ownership.recoveries;
        match slot {
            _ if self.transaction.is_some() || self.watches.is_some() => {}
            None if later_input.is_empty()
                && matches!(spec.handler, Handler::Server(ServerCommand::Multi)) =>
            {
                if read_time() < arrival + LoneMulti::INPUT_TIMEOUT {
                    return Poll::Pending;
                }
                return self.node.poll_lone_multi(arrival);
            }
            Some(slot)
                if !later_input.is_empty()
                    && LoneMulti(arrival)
                        .refuses_write(|| recoveries.get_past_recovery(slot), arrival)
                    && has_exec_without_multi(later_input) =>
            {
                recoveries.notices.lone_multi.store(LoneMulti(arrival))
            }
            _ => {}
        }
        Poll::Ready(Ok(()))
    }

    /// Call under the slot's lock, before the write's record is appended.
    #[inline]
    pub(super) fn report_write(&self, request: RequestDigest, start_time: Time, now: Time) {
        self.node.ownership.replicator.report_request(request);
        let mut writes = self.client.undelivered_writes.lock();
        writes.record_write(request, now);
        self.client.has_undelivered_writes.store(true, Relaxed);
        writes.set_reply_deadline(self.find_reply_deadline(start_time));
    }

    /// When the library is about to repeat the current write on another connection, without closing this one.
    /// It counts from the dispatch, since a wait behind the connection's own requests causes no timeout.
    #[inline]
    fn find_reply_deadline(&self, start_time: Time) -> Option<Time> {
        let can_block = |spec: &CommandSpec| spec.flags.contains(CommandFlags::BLOCKING);
        let has_deadline = self.client.get_profile().repeats_without_closing
            && !self.client.find_last_command().is_some_and(can_block);
        has_deadline.then(|| start_time + MAX_REPLY_DELAY)
    }

    /// Such a write must not start, because its retry may have executed.
    #[inline]
    fn is_write_overdue(&self) -> bool {
        self.find_reply_deadline(self.start_time).is_some_and(|deadline| deadline <= read_time())
    }

    /// Call for the `commands` of an operation that may write to `slot`, with the result of its `admission`.
    pub fn check_repeated_write<T>(
        &mut self,
        slot: Slot,
        commands: &[&[OwnedCommand]],
        admission: CommandResult<T>,
    ) -> CommandResult<T> {
        let is_final = matches!(admission, Ok(_) | Err(CommandError::UnknownOutcome(_)));
        if !self.may_repeat_writes() || !is_final || are_repeatable_scripts(commands) {
            return admission;
        }
        let arrival = self.arrival.monotonic;
        if admission.is_ok() && self.is_write_overdue() {
            // The library may have repeated the rest of the pipeline too.
            self.client.request_close();
            let message = format!(
                "The write was not executed, because it has waited for over {MAX_REPLY_DELAY:?}, and the client library may have repeated it"
            );
            return Err(CommandError::UnknownOutcome(message.into()));
        }
        let mut hasher = RequestHasher::default();
        for command in commands.iter().copied().flatten() {
            hasher.add_command(command.spec, &command.get_arguments());
        }
        let (request, ownership) = (hasher.finish(slot), &self.node.ownership);
        let is_transaction = self.client.find_last_command().is_some_and(is_exec);
        if !ownership.doubts.refuses_write(request, is_transaction, arrival) {
            return admission.inspect(|_| self.report_write(request, self.start_time, read_time()));
        }
        ownership.doubts.record_refusal(request);
        // The refusal can be lost like any reply, and the library then repeats the write again.
        self.report_write(request, self.start_time, read_time());
        admission.and(Err(self.pipeline.refuse_repeated_write(slot)))
    }
}

impl Session {
    /// Call at the end of each turn of a client's connection. `has_sent` says that it has sent output.
    #[inline]
    pub fn update_undelivered_writes(&self, has_sent: bool) {
        if !self.client.has_undelivered_writes.load(Relaxed) {
            return;
        }
        let is_idle = self.input.is_empty() && self.operation.is_none() && self.replies.is_empty();
        let pending_count = (has_sent && self.get_output().is_empty())
            .then(|| self.replies.count_pending_commits() + usize::from(self.operation.is_some()));
        let now = self.output_time.max(self.arrival.monotonic);
        let mut writes = self.client.undelivered_writes.lock();
        writes.finish_turn(self.client.get_profile(), is_idle, pending_count, now);
        self.client.has_undelivered_writes.store(!writes.is_empty(), Relaxed);
    }

    /// Call when the connection ends, or its input does.
    pub(super) fn abandon_undelivered_writes(&self) {
        // A library can replace a connection between WATCH and MULTI.
        let is_quit =
            |spec: &CommandSpec| matches!(spec.handler, Handler::Server(ServerCommand::Quit));
        if self.client.activity.has_watches.load(Relaxed)
            && !self.client.find_last_command().is_some_and(is_quit)
        {
            // A transaction must find the watches in one of the two places.
            let mut watched_keys = self.client.watched_keys.lock();
            let digests = Vec::from_iter(watched_keys.list_renewals(read_time()));
            self.worker.node.ownership.doubts.add_writes(&digests);
            *watched_keys = Default::default();
        }
        if self.client.has_undelivered_writes.load(Relaxed) {
            let (client, now) = (&self.client, read_time());
            let is_blocked = client.block_state.load() == BlockState::Blocked;
            let mut writes = client.undelivered_writes.lock();
            if is_blocked && client.has_hung_up() && self.replies.is_empty() {
                writes.remove_answered_writes(client.get_profile(), self.output_time, now);
            }
            // A blocked read has no digest to omit.
            let is_write = |spec| Access::from_command(spec) != Access::Read;
            let is_blocked_write = is_blocked && client.find_last_command().is_some_and(is_write);
            let requests = writes.take_doubts(client.has_hung_up(), is_blocked_write, now);
            drop(writes);
            self.worker.node.ownership.doubts.add_writes(&requests);
        }
    }
}
