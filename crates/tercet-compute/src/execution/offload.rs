//! Runs commands that would take milliseconds on a second thread, so that they delay only their own
//! slot. Handlers cannot be interrupted, so the cost is estimated beforehand.

use std::mem::take;

use tercet_commands::{CommandResult, CommandSpec, Outcome};
use tercet_resp::ReplyWriter;

use super::{CommitDependency, Execution, OwnedCommand};
use crate::slots::LockedSlot;
use crate::worker::Worker;

/// Copying and checksumming a record of this size takes about half a millisecond.
const MIN_OFFLOADED_RECORD_BYTES: usize = 1 << 20;

impl Execution {
    /// Call before yielding the thread.
    pub fn prepare_suspension(&self) {
        self.locked_slot.as_ref().map(LockedSlot::prepare_suspension);
    }

    /// [`Self::execute_command`] on the worker's offload thread. The slot stays locked.
    pub async fn offload_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter<'_>,
    ) -> Outcome {
        let command = OwnedCommand::new(spec, None, arguments);
        let (mut buffer, protocol) = (take(reply.buffer), reply.protocol);
        let execute = move |execution: &mut Self| {
            let reply = &mut ReplyWriter::new(&mut buffer, protocol);
            (execution.execute_command(spec, &command.get_arguments(), reply), buffer)
        };
        let outcome;
        (outcome, *reply.buffer) = self.run_offloaded(execute).await;
        outcome
    }

    /// [`Self::finish`], on the offload thread if the record is large.
    pub async fn finish_without_stalling(&mut self) -> CommandResult<Option<CommitDependency>> {
        if self.effects.len() < MIN_OFFLOADED_RECORD_BYTES {
            return self.finish();
        }
        Box::pin(self.run_offloaded(Self::finish)).await
    }

    async fn run_offloaded<R: Send + 'static>(
        &mut self,
        action: impl FnOnce(&mut Self) -> R + Send + 'static,
    ) -> R {
        let Some((runtime, thread_index)) = self.worker.get_offload_thread() else {
            return action(self);
        };
        self.prepare_suspension();
        let (node, transfer, now) = (self.worker.node, self.take_transfer(), self.now);
        let task = runtime.spawn(async move {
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
        let client_state = (self.writer, self.is_no_touch);
        let changes = (take(&mut self.effects), self.flags, self.missed_key.take());
        let notifications = (self.events.take(), take(&mut self.messages));
        move |target| {
            (target.locked_slot, target.now_ms, target.uses_committed_view) = slot_state;
            (target.writer, target.is_no_touch) = client_state;
            (target.effects, target.flags, target.missed_key) = changes;
            (target.events, target.messages) = notifications;
        }
    }
}
