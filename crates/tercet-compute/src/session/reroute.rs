//! Dispatches a request again if its slot leaves while it waits, so that it can be forwarded.

use tercet_commands::{CommandError, MAX_INLINE_COST, Refusal};
use tercet_log::{Slot, Time};
use tercet_pipeline::{RETRY_INTERVAL, SlotScope, WaitReason};
use tercet_resp::encode_request;
use tokio::time::sleep;

use super::{BatchEnd, Session, SessionState};
use crate::commands::QueuedTransaction;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slot_store::SlotStore;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Reroute {
    #[default]
    Forbidden,
    /// No earlier MOVED applies to the current request.
    Allowed,
    /// The current request ended in MOVED before it executed anything, and has no reply.
    Requested,
}

impl SessionState {
    /// Call when `command` becomes an operation.
    #[inline]
    pub(super) fn may_reroute(&self, command: &OwnedCommand, now: Time) -> bool {
        let Some(SlotScope::One(slot)) = self.operation_scope else { return false };
        (self.watches.is_none() || self.transaction.is_none())
            && self.pipeline.may_reroute(slot, now)
            && command.get_size_bytes() <= MAX_INLINE_COST
    }

    /// Call if the current request got `error` before it executed anything. Returns whether it is
    /// dispatched again.
    pub(super) fn try_reroute(&mut self, error: &CommandError) -> bool {
        let Some(&Refusal::Moved { slot, .. }) = error.get_refusal() else { return false };
        // A message can get the MOVED of an earlier write to another slot.
        if self.reroute != Reroute::Allowed || self.operation_scope != Some(SlotScope::One(slot)) {
            return false;
        }
        let (pipeline, host) = self.borrow_pipeline();
        if !pipeline.try_reroute(&host, slot, read_time()) {
            return false;
        }
        self.reroute = Reroute::Requested;
        true
    }

    /// Call if the current transaction or script was undone to let a handoff of `slot` proceed.
    /// Returns whether it is dispatched again, to get MOVED or be forwarded.
    pub(super) async fn try_reroute_after_handoff(&mut self, slot: Slot) -> bool {
        if self.reroute != Reroute::Allowed {
            return false;
        }
        while self.node.slots.is_change_pending(slot) {
            sleep(RETRY_INTERVAL).await;
        }
        if self.finish_wait(WaitReason::Owner).is_err() {
            return false;
        }
        self.pipeline.cancel_refusal(slot);
        self.reroute = Reroute::Requested;
        true
    }

    /// Reroutes EXEC if possible. It has taken `transaction`, applied nothing, and got `error`.
    pub async fn reroute_transaction(
        &mut self,
        transaction: QueuedTransaction,
        error: &CommandError,
    ) {
        let is_rerouted = match transaction.find_unserved_slot(error) {
            // A wait for the slot that has timed out has recorded a refusal.
            Some(slot) => {
                !self.pipeline.is_refused(SlotScope::One(slot))
                    && self.try_reroute_after_handoff(slot).await
            }
            None => self.try_reroute(error),
        };
        if is_rerouted {
            self.transaction = Some(transaction);
        } else {
            self.report_redirected_commands(error, &transaction.commands);
        }
    }
}

impl Session {
    /// Makes the rerouted command, if any, the first request of `input`.
    #[inline]
    pub(super) fn restore_rerouted_request(&mut self) {
        let Some(command) = self.rerouted_command.take() else { return };
        let mut input = Vec::new();
        encode_request(&mut input, &command.get_arguments());
        input.extend_from_slice(&self.input[std::mem::take(&mut self.input_offset)..]);
        self.worker.recycle_buffer(std::mem::replace(&mut self.input, input));
        (self.scanned_length, self.fetched_length) = (0, 0);
        (self.batch_end, self.is_inside_pipeline) = (BatchEnd::Interrupted, true);
    }
}
