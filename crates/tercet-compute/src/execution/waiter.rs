//! Blocked commands. The connection that makes a key ready executes them under the slot lock that
//! it already holds, so they are served in order and no other command takes their element.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tercet_commands::{AclCategories, Outcome};
use tercet_resp::{Protocol, ReplyWriter};

use super::{CommitDependency, Execution, OwnedCommand};
use crate::clients::{BlockState, Client};

pub(crate) enum WaiterState {
    Waiting,
    Served {
        reply: Vec<u8>,
        dependency: Option<CommitDependency>,
    },
    /// The connection must execute the command again itself, because the slot has moved or a key
    /// is not resident.
    RetryRequested,
    Finished,
}

pub(crate) struct Waiter {
    pub sequence_number: u64,
    pub keys: Vec<Vec<u8>>,
    pub command: OwnedCommand,
    protocol: Protocol,
    client: Arc<Client>,
    /// Locked while the command executes, so that a timeout cannot discard a popped element.
    state: Mutex<WaiterState>,
}

impl Waiter {
    pub fn new(
        keys: Vec<Vec<u8>>,
        command: OwnedCommand,
        protocol: Protocol,
        client: Arc<Client>,
    ) -> Arc<Self> {
        static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(0);
        let sequence_number = NEXT_SEQUENCE_NUMBER.fetch_add(1, Relaxed);
        let state = Mutex::new(WaiterState::Waiting);
        Arc::new(Self { sequence_number, keys, command, protocol, client, state })
    }

    pub fn is_waiting(&self) -> bool {
        matches!(*self.state.lock(), WaiterState::Waiting)
    }

    /// Ends the wait, and returns what happened before that.
    pub fn finish(&self) -> WaiterState {
        std::mem::replace(&mut self.state.lock(), WaiterState::Finished)
    }

    pub fn request_retry(&self) {
        let mut state = self.state.lock();
        if matches!(*state, WaiterState::Waiting) {
            *state = WaiterState::RetryRequested;
            self.client.waker.wake_by_ref();
        }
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
            } else if !waiter.command.spec.categories.contains(AclCategories::STREAM)
                && self.with_transaction(|transaction| transaction.contains_key(key)) == Ok(false)
            {
                // The other pops would fail too. Stopping makes a push cost O(elements), not
                // O(waiters). Consumer groups continue, because a deletion fails their reads.
                break;
            }
        }
        self.append_record(ready_keys);
    }

    /// Returns whether the wait is over.
    fn retry_waiter(&mut self, waiter: &Waiter, ready_keys: &mut VecDeque<Vec<u8>>) -> bool {
        let mut state = waiter.state.lock();
        if !matches!(*state, WaiterState::Waiting) || waiter.client.is_input_closed() {
            return true;
        }
        let mut reply = Vec::new();
        let writer = &mut ReplyWriter::new(&mut reply, waiter.protocol);
        let arguments = waiter.command.get_arguments();
        self.writer = Some(waiter.client.id);
        let outcome = self.execute_command(waiter.command.spec, &arguments, writer);
        let dependency = self.append_record(ready_keys);
        *state = match outcome {
            Outcome::WouldBlock(_) => return false,
            Outcome::NotResident => WaiterState::RetryRequested,
            Outcome::Succeeded | Outcome::Failed => WaiterState::Served { reply, dependency },
        };
        waiter.client.block_state.store(BlockState::NotBlocked);
        waiter.client.waker.wake_by_ref();
        true
    }
}
