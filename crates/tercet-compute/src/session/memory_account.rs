//! One connection's share of [`ClientMemory`].

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::sync::{AcquireError, SemaphorePermit};

use crate::client_memory::{ClientMemory, UNCHARGED_BYTES};
use crate::clients::Client;

/// The most that one turn adds by reading and by commands that make no reservation.
const MAX_UNRESERVED_BYTES: usize = 1 << 20;

type Permit = SemaphorePermit<'static>;

#[derive(Default)]
enum OvercommitPermit {
    #[default]
    None,
    Requested(Pin<Box<dyn Future<Output = Result<Permit, AcquireError>>>>),
    Held {
        _permit: Permit,
    },
}

/// Shared by a session and its operation, on one thread.
pub(crate) struct MemoryAccount {
    /// The connection is charged, or has or awaits the overcommit permit.
    is_active: Cell<bool>,
    /// The overcommit permit was asked for since the last [`Self::update`].
    is_waiting: Cell<bool>,
    /// The current operation's request and reply.
    operation_bytes: Cell<usize>,
    session_bytes: Cell<usize>,
    charged_bytes: Cell<usize>,
    overcommit_permit: RefCell<OvercommitPermit>,
    memory: &'static ClientMemory,
    client: Arc<Client>,
}

impl MemoryAccount {
    pub fn new(memory: &'static ClientMemory, client: Arc<Client>) -> Self {
        let (
            is_active,
            is_waiting,
            operation_bytes,
            session_bytes,
            charged_bytes,
            overcommit_permit,
        ) = Default::default();
        Self {
            is_active,
            is_waiting,
            operation_bytes,
            session_bytes,
            charged_bytes,
            overcommit_permit,
            memory,
            client,
        }
    }

    fn has_overcommit_permit(&self) -> bool {
        matches!(*self.overcommit_permit.borrow(), OvercommitPermit::Held { .. })
    }

    fn try_charge(&self, held_bytes: usize, max_used_bytes: usize) -> bool {
        let bytes = if held_bytes > UNCHARGED_BYTES { held_bytes } else { 0 };
        let is_charged =
            self.memory.try_replace_charge(self.charged_bytes.get(), bytes, max_used_bytes);
        if is_charged {
            self.charged_bytes.set(bytes);
            self.is_active.set(true);
        }
        is_charged
    }

    /// Returns whether the connection has the overcommit permit. Otherwise it is woken when it does.
    fn poll_overcommit_permit(&self) -> bool {
        let overcommit_permit = &mut *self.overcommit_permit.borrow_mut();
        if let OvercommitPermit::None = overcommit_permit {
            self.is_active.set(true);
            *overcommit_permit =
                OvercommitPermit::Requested(Box::pin(self.memory.overcommit_permit.acquire()));
        }
        let OvercommitPermit::Requested(request) = overcommit_permit else { return true };
        let result = request.as_mut().poll(&mut Context::from_waker(&self.client.waker));
        self.is_waiting.set(result.is_pending());
        self.client.activity.awaits_memory.store(result.is_pending(), Relaxed);
        let Poll::Ready(permit) = result else { return false };
        *overcommit_permit =
            OvercommitPermit::Held { _permit: permit.expect("the semaphore is never closed") };
        self.client.activity.has_overcommit_permit.store(true, Relaxed);
        self.memory.release_charge(self.charged_bytes.take());
        true
    }

    /// Whether a connection that holds more than [`UNCHARGED_BYTES`] may read more input.
    pub fn poll_input_space(&self) -> bool {
        !self.memory.is_constrained() || self.poll_overcommit_permit()
    }

    /// Records the size of the request of an operation that starts, or 0 at its end.
    #[inline]
    pub fn set_operation_bytes(&self, bytes: usize) {
        self.operation_bytes.set(bytes);
    }

    /// Raises the operation's share to `bytes`, if the node's usage stays within `max_used_bytes`.
    #[inline]
    pub fn try_reserve(&self, bytes: usize, max_used_bytes: usize) -> bool {
        let is_reserved = bytes <= self.operation_bytes.get().max(UNCHARGED_BYTES)
            || self.has_overcommit_permit()
            || self.try_charge(self.session_bytes.get().saturating_add(bytes), max_used_bytes);
        if is_reserved {
            self.operation_bytes.update(|old_bytes| old_bytes.max(bytes));
        }
        is_reserved
    }

    /// Like [`Self::try_reserve`], for `bytes` in addition to the operation's share.
    pub fn try_reserve_more(&self, bytes: usize, max_used_bytes: usize) -> bool {
        self.try_reserve(self.operation_bytes.get() + bytes, max_used_bytes)
    }

    /// Like [`Self::try_reserve`], and otherwise requests the overcommit permit.
    pub fn poll_reservation(&self, bytes: usize, max_used_bytes: usize) -> bool {
        self.try_reserve(bytes, max_used_bytes)
            || (self.poll_overcommit_permit() && self.try_reserve(bytes, 0))
    }

    /// Call at the end of each turn, with the size of the session's buffers. `is_reclaimable` says
    /// that no command is about to reduce it.
    #[inline]
    pub fn update(&self, session_bytes: usize, is_reclaimable: impl FnOnce() -> bool) {
        let held_bytes = session_bytes + self.operation_bytes.get();
        self.session_bytes.set(session_bytes);
        if self.is_active.get() || held_bytes > UNCHARGED_BYTES {
            self.update_charge(held_bytes, is_reclaimable());
        }
    }

    #[cold]
    fn update_charge(&self, held_bytes: usize, is_reclaimable: bool) {
        let is_waiting = self.is_waiting.take();
        let keeps_overcommit_permit = if self.has_overcommit_permit() {
            // Stalled connections are closed together, so none should keep the others waiting.
            let margin_bytes = if is_reclaimable { self.memory.limit_bytes / 4 } else { 0 };
            !self.try_charge(held_bytes, self.memory.get_threshold_bytes() + margin_bytes)
        } else {
            // The length of some replies, such as a script's, is known only once they exist.
            let is_expected = held_bytes <= self.charged_bytes.get() + MAX_UNRESERVED_BYTES;
            let max_used_bytes = if is_expected { usize::MAX } else { self.memory.limit_bytes };
            if !self.try_charge(held_bytes, max_used_bytes) && !self.poll_overcommit_permit() {
                self.client.kill_for_memory(held_bytes, "--max-client-memory");
            }
            is_waiting || self.has_overcommit_permit()
        };
        let activity = &self.client.activity;
        if !keeps_overcommit_permit {
            self.overcommit_permit.take();
            activity.has_overcommit_permit.store(false, Relaxed);
            activity.awaits_memory.store(false, Relaxed);
        }
        self.is_active.set(keeps_overcommit_permit || held_bytes > UNCHARGED_BYTES);
        activity.reclaimable_bytes.set(if is_reclaimable { held_bytes as u64 } else { 0 });
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.memory.release_charge(self.charged_bytes.get());
    }
}
