//! The connection's side of a blocking command.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tercet_commands::{BlockRequest, CommandResult};
use tercet_resp::ReplyWriter;
use tokio::time::{Instant, sleep_until};

use super::SessionState;
use crate::clients::BlockState;
use crate::commit_dependency::CommitDependency;
use crate::execution::Execution;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slots::{Waiter, WaiterState};

pub(super) enum Wakeup {
    Replied(Option<CommitDependency>),
    Retry,
}

pub(super) struct BlockedCommand {
    waiter: Arc<Waiter>,
    deadline: Option<Instant>,
    /// When the command executes again although no key has changed. It precedes `deadline`.
    retry_time: Option<Instant>,
}

impl BlockedCommand {
    /// Registers `command` under the slot lock of the `execution` that found no data for it. A
    /// command that blocks again keeps the deadline and the position of its `previous` wait.
    pub fn register(
        state: &SessionState,
        execution: &mut Execution,
        mut command: OwnedCommand,
        request: BlockRequest,
        previous: Option<Self>,
    ) -> Self {
        if let Some(arguments) = &request.rewritten_arguments {
            let arguments: Vec<_> = arguments.iter().map(Vec::as_slice).collect();
            command = OwnedCommand::new(command.spec, command.slot, &arguments);
        }
        let add_to_now = |delay_ms| Instant::now().checked_add(Duration::from_millis(delay_ms));
        let deadline = match &previous {
            Some(previous) => previous.deadline,
            None => request.timeout_ms.and_then(add_to_now),
        };
        let retry_time = (request.retry_delay_ms.and_then(add_to_now))
            .filter(|&time| deadline.is_none_or(|deadline| time < deadline));
        let sequence_number = previous.map(|previous| {
            execution.get_observers().remove_waiter(&previous.waiter);
            previous.waiter.sequence_number
        });
        let (protocol, client) = (state.protocol, state.client.clone());
        let waiter = Waiter::new(sequence_number, request.keys, command, protocol, client);
        execution.get_observers().add_waiter(&waiter);
        state.client.block_state.store(BlockState::Blocked);
        Self { waiter, deadline, retry_time }
    }

    pub fn get_command(&self) -> &OwnedCommand {
        &self.waiter.command
    }

    /// `timeout_dependency` is what the finding that there was no data depends on.
    pub async fn wait(
        &self,
        state: &SessionState,
        timeout_dependency: Option<CommitDependency>,
        output: &mut Vec<u8>,
    ) -> CommandResult<Wakeup> {
        let (waiter, client) = (&self.waiter, &state.client);
        let slot = waiter.command.slot.expect("a blocking command has keys");
        let slots = &state.node.slots;
        // Whatever changes these conditions wakes the client's task.
        let wakeup = poll_fn(|_| {
            if slots.is_removal_overdue(slot) {
                waiter.request_retry();
            }
            let is_blocked = waiter.is_waiting()
                && client.block_state.load() == BlockState::Blocked
                && !client.is_input_closed();
            if is_blocked { Poll::Pending } else { Poll::Ready(()) }
        });
        let timeout = async {
            match self.retry_time.or(self.deadline) {
                Some(deadline) => sleep_until(deadline).await,
                None => pending().await,
            }
        };
        tokio::select! { () = wakeup => {}, () = timeout => {} }

        client.activity.last_input_ns.set(read_time().0);
        let final_state = waiter.finish();
        let block_state = client.block_state.swap(BlockState::NotBlocked);
        let dependency = match final_state {
            WaiterState::RetryRequested => return Ok(Wakeup::Retry),
            WaiterState::Served { reply, dependency } => {
                *output = reply;
                dependency
            }
            WaiterState::Waiting | WaiterState::Finished => {
                slots.update_observers(slot, |observers| observers.remove_waiter(waiter)).await;
                let is_retry_due = self.retry_time.is_some() && block_state == BlockState::Blocked;
                if is_retry_due || client.is_input_closed() {
                    return Ok(Wakeup::Retry);
                }
                let mut reply = ReplyWriter::new(output, state.protocol);
                if block_state == BlockState::UnblockedWithError {
                    reply.write_error("UNBLOCKED client unblocked via CLIENT UNBLOCK");
                } else {
                    reply.write_null_array();
                }
                timeout_dependency
            }
        };
        Ok(Wakeup::Replied(dependency))
    }
}
