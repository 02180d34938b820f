//! Runs commands that would take milliseconds on a second thread, so that they delay only their own
//! slot. Handlers cannot be interrupted, so the cost is estimated beforehand.

use std::mem::take;

use tercet_commands::{CommandSpec, Outcome};
use tercet_resp::ReplyWriter;

use super::{Execution, OwnedCommand};
use crate::worker::Worker;

impl Execution {
    /// [`Self::execute_command`] on the worker's offload thread. The slot stays locked.
    pub async fn offload_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter<'_>,
    ) -> Outcome {
        let Some((runtime, thread_index)) = self.worker.get_offload_thread() else {
            return self.execute_command(spec, arguments, reply);
        };
        let (node, command) = (self.worker.node, OwnedCommand::new(spec, None, arguments));
        let (transfer, now) = (self.take_transfer(), self.now);
        let (mut buffer, protocol) = (take(reply.buffer), reply.protocol);
        let task = runtime.spawn(async move {
            let worker = Worker::get_current(node, thread_index);
            let mut execution =
                Execution::new(worker, None, &node.metadata.get_current().settings, now);
            transfer(&mut execution);
            let reply = &mut ReplyWriter::new(&mut buffer, protocol);
            let outcome = execution.execute_command(spec, &command.get_arguments(), reply);
            (execution.take_transfer(), buffer, outcome)
        });
        let (transfer, buffer, outcome) = task.await.expect("a panic ends the process");
        transfer(self);
        *reply.buffer = buffer;
        outcome
    }

    /// Takes the state that [`Self::execute_command`] uses. The result moves it into an execution,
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
