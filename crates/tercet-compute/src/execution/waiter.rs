//! Blocked commands. The connection that makes a key ready executes them under the slot lock that
//! it already holds, so they are served in order and no other command takes their element.
//! They cannot wait for a fetch then, so the keys that they need are fetched before the write.

use std::collections::VecDeque;

use tercet_commands::{CommandSpec, Outcome};
use tercet_data::Residency;
use tercet_resp::ReplyWriter;

use super::Execution;
use crate::client_memory::UNCHARGED_BYTES;
use crate::clients::BlockState;
use crate::slots::{Access, LockedSlot, Waiter, WaiterState};

/// A waiter is served without a reservation of memory, and its cost bounds its record and its reply.
const MAX_WAITER_COST: usize = 32 << 20;

/// Calls `visit_missing` for each key that is not resident, and that a blocked command may need once
/// the given command has executed.
pub(crate) fn check_waiter_requirements(
    locked: &LockedSlot,
    spec: &CommandSpec,
    arguments: &[&[u8]],
    mut visit_missing: impl FnMut(&[u8]),
) {
    if let Some(observers) = &locked.observers
        && Access::from_command(spec) != Access::Read
    {
        observers.visit_waiter_requirements(spec.get_keys(arguments), |key| {
            if locked.table.get_residency(key) != Residency::Resident {
                visit_missing(key);
            }
        });
    }
}

impl Execution {
    /// Each command served gets its own record, which may add to `ready_keys`.
    pub(super) fn serve_waiters(&mut self, key: &[u8], ready_keys: &mut VecDeque<Vec<u8>>) {
        let mut min_sequence_number = 0;
        while let Some(waiter) = self.get_observers().find_waiter(key, min_sequence_number) {
            min_sequence_number = waiter.sequence_number + 1;
            if self.retry_waiter(&waiter, ready_keys) {
                self.get_observers().remove_waiter(&waiter);
            } else if !self.get_observers().has_stream_waiter(key)
                && self.with_transaction(|transaction| transaction.contains_key(key)) == Ok(false)
            {
                // The other pops would fail too. Stopping makes a push cost O(elements), not
                // O(waiters). Consumer groups continue, because a deletion fails their reads.
                break;
            }
        }
        self.append_record(ready_keys);
    }

    /// Whether the user still has the permissions, and the command is small. Only the waiter's own
    /// connection can log a denial, reserve memory or roll the command back.
    fn can_serve_waiter(&mut self, waiter: &Waiter, arguments: &[&[u8]]) -> bool {
        let (spec, now_ms) = (waiter.command.spec, self.now_ms);
        let metadata = self.worker.node.metadata.get_current();
        let user = metadata.users.find(waiter.client.details.lock().user_name.as_bytes());
        if user.is_none_or(|user| user.check_command(spec, arguments).is_err()) {
            return false;
        }
        !spec.is_write()
            || spec.estimate_cost(&self.get_locked_slot().table, now_ms, arguments)
                <= MAX_WAITER_COST
    }

    /// Returns whether the wait is over.
    fn retry_waiter(&mut self, waiter: &Waiter, ready_keys: &mut VecDeque<Vec<u8>>) -> bool {
        let mut state = waiter.state.lock();
        if !matches!(*state, WaiterState::Waiting) || waiter.client.is_input_closed() {
            return true;
        }
        let arguments = waiter.command.get_arguments();
        if !self.can_serve_waiter(waiter, &arguments) {
            drop(state);
            waiter.request_retry();
            return true;
        }
        let mut reply = Vec::new();
        let writer = &mut ReplyWriter::new(&mut reply, waiter.protocol);
        self.writer = Some(waiter.client.id);
        // A read loses nothing by a retry, which reserves memory for its reply.
        self.max_reply_bytes =
            if waiter.command.spec.is_pure_read() { UNCHARGED_BYTES } else { usize::MAX };
        let outcome = self.execute_command(waiter.command.spec, &arguments, writer);
        let dependency = self.append_record(ready_keys);
        *state = match outcome {
            Outcome::WouldBlock(_) => return false,
            // Only an expiry skips the fetch, and it enables no pop.
            Outcome::NotResident if !waiter.is_stream_read() => return false,
            Outcome::NotResident | Outcome::NeedsMemory | Outcome::ReplyTooLarge { .. } => {
                WaiterState::RetryRequested
            }
            Outcome::Succeeded | Outcome::Failed => WaiterState::Served { reply, dependency },
        };
        waiter.client.block_state.store(BlockState::NotBlocked);
        waiter.client.waker.wake_by_ref();
        true
    }
}
