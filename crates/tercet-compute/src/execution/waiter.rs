//! Blocked commands. The connection that makes a key ready executes them under the slot lock that
//! it already holds, so they are served in order and no other command takes their element.
//! They cannot wait for a fetch then, so the keys that they need are fetched before the write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tercet_commands::{AclCategories, CommandSpec, Outcome};
use tercet_data::Residency;
use tercet_resp::{Protocol, ReplyWriter};

use super::{CommitDependency, Execution, OwnedCommand};
use crate::client_memory::UNCHARGED_BYTES;
use crate::clients::{BlockState, Client};
use crate::slots::{Access, LockedSlot};

pub(crate) enum WaiterState {
    Waiting,
    Served {
        reply: Vec<u8>,
        dependency: Option<CommitDependency>,
    },
    /// The connection must execute the command again itself, because the slot has moved, a stream has
    /// expired while another is not resident, or the reply of a read is large.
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

    /// Calls `visit` for each key of the command, if it has several.
    pub fn visit_linked_keys(&self, visit: impl FnMut(&[u8])) {
        let (spec, arguments) = (self.command.spec, self.command.get_arguments());
        if spec.get_keys(&arguments).nth(1).is_some() {
            spec.get_keys(&arguments).for_each(visit);
        }
    }

    fn is_stream_read(&self) -> bool {
        self.command.spec.categories.contains(AclCategories::STREAM)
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
            } else if !waiter.is_stream_read()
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
        // A read loses nothing by a retry, which reserves memory for its reply.
        self.max_reply_bytes =
            if waiter.command.spec.is_pure_read() { UNCHARGED_BYTES } else { usize::MAX };
        let outcome = self.execute_command(waiter.command.spec, &arguments, writer);
        let dependency = self.append_record(ready_keys);
        *state = match outcome {
            Outcome::WouldBlock(_) => return false,
            // Only an expiry skips the fetch, and it enables no pop.
            Outcome::NotResident if !waiter.is_stream_read() => return false,
            Outcome::NotResident | Outcome::ReplyTooLarge { .. } => WaiterState::RetryRequested,
            Outcome::Succeeded | Outcome::Failed => WaiterState::Served { reply, dependency },
        };
        waiter.client.block_state.store(BlockState::NotBlocked);
        waiter.client.waker.wake_by_ref();
        true
    }
}
