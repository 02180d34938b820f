//! One connection's share of [`ClientMemory`].

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tercet_log::Time;

use crate::client_memory::{ClientMemory, UNCHARGED_BYTES};
use crate::clients::Client;
use crate::node::Node;
use crate::overcommit::OvercommitPermit as Permit;
use crate::residency::MemoryBudget;

/// The most that one turn adds by reading and by commands that make no reservation.
const MAX_UNRESERVED_BYTES: usize = 1 << 20;

#[derive(Default)]
enum OvercommitPermit {
    #[default]
    None,
    Requested(Pin<Box<dyn Future<Output = Permit> + Send>>),
    Held {
        _permit: Permit,
    },
}

/// What only a connection with more than [`UNCHARGED_BYTES`] uses.
#[derive(Default)]
struct Charge {
    bytes: usize,
    overcommit_permit: OvercommitPermit,
    /// The overcommit permit was asked for since the last [`MemoryAccount::update`].
    is_waiting: bool,
}

impl Charge {
    fn has_overcommit_permit(&self) -> bool {
        matches!(self.overcommit_permit, OvercommitPermit::Held { .. })
    }
}

/// Shared by a session and its operation, which may be on the bulk loop.
pub(crate) struct MemoryAccount {
    /// The connection is charged, or has or awaits the overcommit permit.
    is_active: AtomicBool,
    /// The current operation's request and reply.
    operation_bytes: AtomicUsize,
    session_bytes: AtomicUsize,
    charge: Mutex<Charge>,
    memory: &'static ClientMemory,
    table_memory: &'static MemoryBudget,
    client: Arc<Client>,
}

impl MemoryAccount {
    pub fn new(node: &'static Node, client: Arc<Client>) -> Self {
        let (is_active, operation_bytes, session_bytes, charge) = Default::default();
        let (memory, table_memory) = (&node.client_memory, &node.ownership.residency.memory);
        Self { is_active, operation_bytes, session_bytes, charge, memory, table_memory, client }
    }

    fn try_charge(&self, charge: &mut Charge, held_bytes: usize, max_used_bytes: usize) -> bool {
        let bytes = if held_bytes > UNCHARGED_BYTES { held_bytes } else { 0 };
        let is_charged = self.memory.try_replace_charge(charge.bytes, bytes, max_used_bytes);
        if is_charged {
            charge.bytes = bytes;
            self.is_active.store(true, Relaxed);
        }
        is_charged
    }

    /// Returns whether the connection has the overcommit permit. Otherwise it is woken when it does.
    fn poll_overcommit_permit(&self, charge: &mut Charge) -> bool {
        if let OvercommitPermit::None = charge.overcommit_permit {
            self.is_active.store(true, Relaxed);
            let request_time = Time(self.client.activity.last_input_ns.get());
            let request = self.memory.overcommit.acquire_permit(self.table_memory, request_time);
            charge.overcommit_permit = OvercommitPermit::Requested(Box::pin(request));
        }
        let OvercommitPermit::Requested(request) = &mut charge.overcommit_permit else {
            return true;
        };
        let result = request.as_mut().poll(&mut Context::from_waker(&self.client.waker));
        charge.is_waiting = result.is_pending();
        self.client.activity.awaits_memory.store(result.is_pending(), Relaxed);
        let Poll::Ready(permit) = result else { return false };
        charge.overcommit_permit = OvercommitPermit::Held { _permit: permit };
        self.client.activity.has_overcommit_permit.store(true, Relaxed);
        self.memory.release_charge(std::mem::take(&mut charge.bytes));
        true
    }

    /// Whether a connection that holds more than [`UNCHARGED_BYTES`] may read more input.
    pub fn poll_input_space(&self) -> bool {
        !self.memory.is_constrained() || self.poll_overcommit_permit(&mut self.charge.lock())
    }

    /// Records the size of the request of an operation that starts, or 0 at its end.
    #[inline]
    pub fn set_operation_bytes(&self, bytes: usize) {
        self.operation_bytes.store(bytes, Relaxed);
    }

    /// Raises the operation's share to `bytes`, if the node's usage stays within `max_used_bytes`.
    #[inline]
    pub fn try_reserve(&self, bytes: usize, max_used_bytes: usize) -> bool {
        if bytes <= self.operation_bytes.load(Relaxed).max(UNCHARGED_BYTES) {
            return true;
        }
        let charge = &mut *self.charge.lock();
        let held_bytes = self.session_bytes.load(Relaxed).saturating_add(bytes);
        let is_reserved =
            charge.has_overcommit_permit() || self.try_charge(charge, held_bytes, max_used_bytes);
        if is_reserved {
            self.set_operation_bytes(bytes);
        }
        is_reserved
    }

    /// Like [`Self::try_reserve`], for `bytes` in addition to the operation's share.
    pub fn try_reserve_more(&self, bytes: usize, max_used_bytes: usize) -> bool {
        self.try_reserve(self.operation_bytes.load(Relaxed) + bytes, max_used_bytes)
    }

    /// Like [`Self::try_reserve`], and otherwise requests the overcommit permit.
    pub fn poll_reservation(&self, bytes: usize, max_used_bytes: usize) -> bool {
        if self.try_reserve(bytes, max_used_bytes) {
            return true;
        }
        let charge = &mut *self.charge.lock();
        let is_reserved = self.poll_overcommit_permit(charge);
        if is_reserved {
            self.set_operation_bytes(bytes);
        }
        is_reserved
    }

    /// Call at the end of each turn, with the size of the session's buffers. `is_reclaimable` says
    /// that no command is about to reduce it.
    #[inline]
    pub fn update(&self, session_bytes: usize, is_reclaimable: impl FnOnce() -> bool) {
        self.session_bytes.store(session_bytes, Relaxed);
        if self.is_active.load(Relaxed)
            || session_bytes + self.operation_bytes.load(Relaxed) > UNCHARGED_BYTES
        {
            self.update_charge(session_bytes, is_reclaimable());
        }
    }

    #[cold]
    fn update_charge(&self, session_bytes: usize, is_reclaimable: bool) {
        let charge = &mut *self.charge.lock();
        let held_bytes = session_bytes + self.operation_bytes.load(Relaxed);
        let is_waiting = std::mem::take(&mut charge.is_waiting);
        let keeps_overcommit_permit = if charge.has_overcommit_permit() {
            // Stalled connections are closed together, so none should keep the others waiting.
            let max_used_bytes = match is_reclaimable {
                true => self.memory.get_reclaimable_limit_bytes(),
                false => self.memory.get_threshold_bytes(),
            };
            !self.try_charge(charge, held_bytes, max_used_bytes)
        } else {
            // The length of some replies, such as that of CLIENT LIST, is known only once they exist.
            let is_expected = held_bytes <= charge.bytes + MAX_UNRESERVED_BYTES;
            let max_used_bytes = if is_expected { usize::MAX } else { self.memory.limit_bytes };
            if !self.try_charge(charge, held_bytes, max_used_bytes)
                && !self.poll_overcommit_permit(charge)
            {
                self.client.kill_for_memory(held_bytes, "--max-client-memory");
            }
            is_waiting || charge.has_overcommit_permit()
        };
        let activity = &self.client.activity;
        if !keeps_overcommit_permit {
            charge.overcommit_permit = OvercommitPermit::None;
            activity.has_overcommit_permit.store(false, Relaxed);
            activity.awaits_memory.store(false, Relaxed);
        }
        self.is_active.store(keeps_overcommit_permit || held_bytes > UNCHARGED_BYTES, Relaxed);
        activity.reclaimable_bytes.set(if is_reclaimable { held_bytes as u64 } else { 0 });
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        let bytes = self.charge.get_mut().bytes;
        self.memory.release_charge(bytes);
        if bytes > 0 && self.client.is_killed() {
            self.memory.reclaim_notification.notify_one();
        }
    }
}
