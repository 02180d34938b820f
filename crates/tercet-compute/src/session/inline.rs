//! The hot path: executes a request straight from the read buffer, and prefetches what it needs.

use std::time::Duration;

use quanta::Instant;
use tercet_commands::{CommandSpec, Outcome};
use tercet_log::Slot;
use tercet_pipeline::{RequestHasher, SlotScope};
use tercet_prefetch::PrefetchQueue;

use super::disconnection::may_overwrite;
use super::dispatch::{Batch, Dispatch};
use super::replies::ReplyQueue;
use super::{Session, SessionState};
use crate::clients::Origin;
use crate::execution::{Execution, prefetch_requests};
use crate::long_names::is_long_name;
use crate::pubsub::PublishScope;
use crate::slots::Access;

impl Batch {
    /// Whether neither MONITOR nor CLIENT PAUSE applies to the command.
    #[inline]
    pub(super) fn can_execute_inline(&self, state: &SessionState, is_write: bool) -> bool {
        !state.node.monitors.is_active()
            && !state.node.pause.is_active(self.now.monotonic, is_write)
    }

    /// Returns the command's execution time.
    #[inline]
    pub(super) fn end_command(&mut self) -> Duration {
        let end = Instant::now();
        end - std::mem::replace(&mut self.command_start, end)
    }

    /// Returns false, with no reply written, if the command must wait.
    pub(super) fn try_publish(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        spec: &CommandSpec,
        slot: Option<Slot>,
        arguments: &[&[u8]],
    ) -> bool {
        let (node, waker) = (state.node, &state.client.waker);
        self.retained_slot = None;
        let admission =
            slot.map(|slot| node.slots.try_admit(slot, Access::Read, self.arrival, waker));
        if matches!(admission, Some(Err(_)))
            || (slot.is_none() && !node.is_metadata_confirmed(self.arrival))
            || state.metadata.generation != node.metadata.get_generation()
            || !self.can_execute_inline(state, true)
            || is_long_name(arguments[1])
        {
            return false;
        }
        let scope = if slot.is_some() { PublishScope::Shard } else { PublishScope::Cluster };
        let offset = replies.get_offset();
        let mut reply = replies.get_writer(state.protocol);
        reply.write_count(node.bus.publish(scope, arguments[1], arguments[2]));
        let (encoded, duration) = (&reply.buffer[offset..], self.end_command());
        state.record_call(slot, (spec, arguments), encoded, duration, Origin::Client);
        replies.order.record_side_effect();
        replies.finish_reply(offset, None, state.finish_command());
        true
    }

    /// Locks `slot` for the command, and returns its cost. Returns `None` if it must wait.
    #[inline(always)]
    fn attach_slot(
        &mut self,
        state: &mut SessionState,
        execution: &mut Execution,
        spec: &CommandSpec,
        slot: Slot,
        arguments: &[&[u8]],
    ) -> Option<usize> {
        let (node, access, waker) = (state.node, Access::from_command(spec), &state.client.waker);
        let admission = match self.retained_slot.take().filter(|locked| locked.slot == slot) {
            Some(locked) => locked.readmit(access, self.arrival, waker),
            None => {
                if access == Access::Read
                    && state.tracking.is_none()
                    && let Some(locked) = node.slots.try_admit_shared(slot, self.arrival, waker)
                    && let Some(cost) = execution.try_attach_shared_slot(locked, spec, arguments)
                {
                    return Some(cost);
                }
                node.slots.try_admit(slot, access, self.arrival, waker)
            }
        };
        let mut locked = admission.ok()?.pace_bulk_load(access, &state.client).ok()?;
        if access != Access::Read {
            let arrival = self.arrival.monotonic;
            if state.is_in_retry_window(slot, arrival) {
                return None;
            }
            let has_conflict = || may_overwrite(node, spec, arguments, arrival);
            state.admit_write(&mut locked, arrival, has_conflict).ok()?;
        }
        execution.attach_slot(locked, self.now);
        Some(execution.estimate_cost(spec, arguments))
    }

    /// The hot path. Returns `None`, with no reply written, if the command must become an operation.
    #[inline]
    pub(super) fn try_execute(
        &mut self,
        state: &mut SessionState,
        replies: &mut ReplyQueue,
        spec: &CommandSpec,
        slot: Slot,
        arguments: &[&[u8]],
    ) -> Option<Dispatch> {
        let node = state.node;
        let access = Access::from_command(spec);
        if (access == Access::Insert && node.ownership.is_out_of_memory())
            || !self.can_execute_inline(state, !spec.is_pure_read())
        {
            return None;
        }
        let mut execution = state.create_execution(self.now, state.may_read_committed(spec));
        let cost = self.attach_slot(state, &mut execution, spec, slot, arguments)?;
        let is_inline_write = access != Access::Read && cost <= self.max_cost;
        let request = (is_inline_write && state.may_repeat_writes())
            .then(|| RequestHasher::hash_command(slot, spec, arguments));
        if request.is_some_and(|request| {
            node.ownership.doubts.refuses_write(request, false, self.arrival.monotonic)
                || state.repeats_empty_reply(request, self.now.monotonic)
        }) || (is_inline_write
            && !state.try_order_write(slot, spec, arguments, self.now.monotonic))
        {
            return None;
        }
        let offset = replies.get_offset();
        let mut reply = replies.get_writer(state.protocol);
        if spec.is_pure_read() {
            execution.max_reply_bytes = self.max_cost;
        }
        let outcome =
            (cost <= self.max_cost).then(|| execution.execute_command(spec, arguments, &mut reply));
        if !matches!(outcome, Some(Outcome::Succeeded | Outcome::Failed)) {
            let is_missing = matches!(outcome, Some(Outcome::NotResident)) && !self.has_fetched;
            let fetch = is_missing.then(|| execution.start_fetches(spec, arguments)).flatten();
            // At most an expiry or a new stream consumer is logged, on which the retry will depend.
            reply.buffer.truncate(offset);
            _ = execution.finish();
            return fetch.map(Dispatch::FetchPending);
        }
        request.inspect(|&request| {
            state.report_write(request, self.now.monotonic, self.now.monotonic)
        });
        state.track_keys(&mut execution, spec, arguments);
        let duration = self.end_command();
        let encoded = &reply.buffer[offset..];
        request.inspect(|&request| state.record_write_reply(request, encoded, self.now.monotonic));
        state.record_call(Some(slot), (spec, arguments), encoded, duration, Origin::Client);
        let (result, locked) = execution.finish_retaining_lock();
        self.retained_slot = locked.filter(|locked| !locked.is_shared());
        state.finish_tracked_reads();
        let dependency = result.unwrap_or_else(|error| {
            reply.buffer.truncate(offset);
            state.write_rejection(None, &error, &mut reply);
            None
        });
        if dependency.as_ref().is_some_and(|dependency| dependency.is_write) {
            state.pipeline.record_write(slot);
        }
        // A read that waits for a commit can still be refused together with an earlier one.
        if dependency.as_ref().is_none_or(|dependency| dependency.is_write) {
            replies.order.record_execution(SlotScope::One(slot));
        }
        replies.finish_reply(offset, dependency, state.finish_command());
        Some(Dispatch::Completed)
    }
}

impl Session {
    /// The first prefetch step for a turn, once the session itself is requested.
    #[inline]
    pub fn queue_state(&self, queue: &mut PrefetchQueue) {
        queue.push_value(&*self.client);
        queue.push_value(&*self.memory_account);
        self.state.as_deref().inspect(|&state| queue.push_value(state));
        self.replies.queue_replies(queue);
    }

    /// The second prefetch step.
    #[inline]
    pub fn queue_logs(&self, queue: &mut PrefetchQueue) {
        self.replies.queue_logs(queue);
    }

    /// Queues the lookups of the bytes that [`Self::advance`] will get next. The caller finishes the
    /// prefetcher's lookups before that. Returns whether it has enough of them.
    #[inline]
    pub fn scan_input(&mut self, received: &[u8]) -> bool {
        let mut prefetcher = self.worker.prefetcher.borrow_mut();
        if !received.is_empty()
            && self.input.is_empty()
            && self
                .state
                .as_ref()
                .is_some_and(|state| state.is_authenticated && state.replica.is_none())
        {
            self.scanned_length = prefetcher.scan_requests(&self.worker.node.slots, received);
        }
        prefetcher.has_enough_lookups()
    }

    /// Starts the fetches of the requests that follow the first of `input`, which has `length`.
    pub(super) fn prefetch_pipeline(&mut self, slot: Slot, input: &[u8], length: usize) {
        if self.fetched_length <= length && length < input.len() {
            self.fetched_length =
                length + prefetch_requests(self.worker.node, slot, &input[length..]);
        }
    }
}
