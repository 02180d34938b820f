//! Runs expensive commands on other threads, so that they delay only their own slot.

use std::mem::take;

use tercet_commands::{CommandFlags, CommandResult, CommandSpec, MAX_INLINE_COST, Outcome};
use tercet_resp::ReplyWriter;

use super::{CommitDependency, Execution, make_unserved_error};
use crate::owned_command::OwnedCommand;
use crate::slots::LockedSlot;
use crate::statistics::Total;
use crate::worker::Worker;

impl Execution {
    /// Call before yielding the thread.
    pub fn prepare_suspension(&self) {
        self.has_suspended.set(true);
        self.locked_slot.as_ref().map(LockedSlot::prepare_suspension);
    }

    /// [`CommandSpec::estimate_cost`], plus the cost of serving the commands that this may unblock.
    #[inline]
    pub fn estimate_cost(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> usize {
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        let cost = spec.estimate_cost(&locked.table, self.now_ms, arguments);
        let Some(observers) = locked.observers.as_ref().filter(|_| spec.is_write()) else {
            return cost;
        };
        let waiter_count: usize =
            spec.get_keys(arguments).map(|key| observers.count_waiters(key)).sum();
        cost.saturating_add(spec.estimate_waiter_cost(arguments, cost, waiter_count))
    }

    pub fn estimate_working_bytes(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> usize {
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        spec.estimate_working_bytes(&locked.table, self.now_ms, arguments)
    }

    pub fn get_effect_bytes(&self) -> usize {
        self.effects.len()
    }

    /// [`Self::execute_command`] on an offload thread. The slot stays locked.
    /// Fails, and rolls the execution back, if the slot was handed off meanwhile.
    pub async fn offload_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter<'_>,
    ) -> CommandResult<Outcome> {
        let command = OwnedCommand::from_input(spec, None, arguments, self.input.as_ref());
        let (mut buffer, protocol) = (take(reply.buffer), reply.protocol);
        let execute = move |execution: &mut Self| {
            let reply = &mut ReplyWriter::new(&mut buffer, protocol);
            (execution.execute_command(spec, &command.get_arguments(), reply), buffer)
        };
        let slots = &self.worker.node.slots;
        if self.side_effects.irreversible_command.is_none() {
            slots.allow_preemption(self.get_locked_slot());
        }
        let outcome;
        (outcome, *reply.buffer) = self.run_offloaded(execute).await;
        self.was_offloaded = true;
        if slots.forbid_preemption(self.get_locked_slot()) {
            let slot = self.get_locked_slot().slot;
            // Not even the expiries of a read may be logged.
            self.flags |= CommandFlags::WRITE;
            self.roll_back();
            return Err(make_unserved_error(slot));
        }
        Ok(outcome)
    }

    /// [`Self::finish`], on an offload thread if the record is large or may unblock many commands.
    pub async fn finish_without_stalling(&mut self) -> CommandResult<Option<CommitDependency>> {
        let may_serve_waiters = self.was_offloaded
            && self.has_written()
            && self.locked_slot.as_ref().is_some_and(|locked| locked.observers.is_some());
        if self.effects.len() <= MAX_INLINE_COST && !may_serve_waiters {
            return self.finish();
        }
        Box::pin(self.run_offloaded(Self::finish)).await
    }

    /// The length of the pending record, if it is large.
    #[inline]
    pub fn get_large_record_length(&self) -> Option<usize> {
        Some(self.effects.len()).filter(|&length| length > MAX_INLINE_COST)
    }

    /// [`Self::finish_without_stalling`], once the replica set has room for a large record. The slot
    /// stays locked meanwhile, so that only its own commands wait.
    pub async fn finish_large_record(&mut self) -> CommandResult<Option<CommitDependency>> {
        self.prepare_suspension();
        let log = self.get_locked_slot().log.clone();
        let permit = log.acquire_record_permit(self.effects.len()).await;
        let result = self.finish_without_stalling().await;
        let dependency =
            CommitDependency { lsn: log.last_lsn(), log, is_write: true, confirmation: None };
        tokio::spawn(async move {
            _ = dependency.wait_for_commit().await;
            drop(permit);
        });
        result
    }

    /// [`Self::roll_back`] before a restart. A reload of the slot would cancel the load that the
    /// restart needs, so any number of writes is undone, on an offload thread if they are many.
    pub(super) async fn roll_back_for_restart(&mut self) {
        self.reload_unrevertible_keys();
        let undo = |execution: &mut Self| execution.roll_back_within(usize::MAX);
        if self.can_undo_writes() { undo(self) } else { self.run_offloaded(undo).await }
    }

    async fn run_offloaded<R: Send + 'static>(
        &mut self,
        action: impl FnOnce(&mut Self) -> R + Send + 'static,
    ) -> R {
        self.prepare_suspension();
        let Some(thread) = self.worker.acquire_offload_thread().await else { return action(self) };
        self.worker.statistics.add(Total::OffloadedSteps, 1);
        let (node, transfer, now) = (self.worker.node, self.take_transfer(), self.now);
        let thread_index = self.worker.thread_index;
        let task = thread.spawn(async move {
            let worker = Worker::get_current(node, thread_index);
            let mut execution =
                Execution::new(worker, None, &node.metadata.get_current().settings, now);
            transfer(&mut execution);
            let result = action(&mut execution);
            (execution.take_transfer(), result)
        });
        let (transfer, result) = task.await.expect("a panic ends the process");
        transfer(self);
        result
    }

    /// Takes the state that the offloaded methods use. The result moves it into an execution,
    /// which may belong to another thread.
    fn take_transfer(&mut self) -> impl FnOnce(&mut Self) + Send + use<> {
        let slot_state = (self.locked_slot.take(), self.now_ms, self.uses_committed_view);
        let client_state =
            (self.writer, self.is_no_touch, self.has_valkey_json_replies, self.max_reply_bytes);
        let command_state = (self.spare_bytes, self.is_retry, self.is_quarantined);
        let changes = (take(&mut self.effects), self.flags, take(&mut self.missed_keys));
        let results = (self.events.take(), take(&mut self.messages), take(&mut self.key_counts));
        let failure = (self.is_rolled_back, self.internal_error.take());
        let clock_state = (self.clock_offset, self.has_relative_deadline, self.standby_id);
        let standby_time_ms = self.standby_time_ms;
        move |target| {
            (target.clock_offset, target.has_relative_deadline, target.standby_id) = clock_state;
            target.standby_time_ms = standby_time_ms;
            (target.is_rolled_back, target.internal_error) = failure;
            (target.locked_slot, target.now_ms, target.uses_committed_view) = slot_state;
            (
                target.writer,
                target.is_no_touch,
                target.has_valkey_json_replies,
                target.max_reply_bytes,
            ) = client_state;
            (target.spare_bytes, target.is_retry, target.is_quarantined) = command_state;
            (target.effects, target.flags, target.missed_keys) = changes;
            (target.events, target.messages, target.key_counts) = results;
        }
    }
}
