//! A blocked command, as the slot of its keys holds it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tercet_commands::AclCategories;
use tercet_resp::Protocol;

use crate::clients::Client;
use crate::commit_dependency::CommitDependency;
use crate::owned_command::OwnedCommand;

pub(crate) enum WaiterState {
    Waiting,
    Served {
        reply: Vec<u8>,
        dependency: Option<CommitDependency>,
    },
    /// The connection must execute the command again itself, because the slot has moved, a stream has
    /// expired while another is not resident, the reply or record is large, or the user has lost
    /// a permission.
    RetryRequested,
    Finished,
}

pub(crate) struct Waiter {
    pub sequence_number: u64,
    pub keys: Vec<Vec<u8>>,
    pub command: OwnedCommand,
    pub protocol: Protocol,
    pub client: Arc<Client>,
    /// Locked while the command executes, so that a timeout cannot discard a popped element.
    pub state: Mutex<WaiterState>,
}

impl Waiter {
    /// Without a `sequence_number`, it follows all earlier waiters.
    pub fn new(
        sequence_number: Option<u64>,
        keys: Vec<Vec<u8>>,
        command: OwnedCommand,
        protocol: Protocol,
        client: Arc<Client>,
    ) -> Arc<Self> {
        static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(0);
        let sequence_number =
            sequence_number.unwrap_or_else(|| NEXT_SEQUENCE_NUMBER.fetch_add(1, Relaxed));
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

    pub fn is_stream_read(&self) -> bool {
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
