//! Chooses the errors that replace pending replies whose commit or confirmation has failed.

use std::collections::BTreeMap;

use tercet_commands::CommandError;
use tercet_log::Slot;
use tercet_pipeline::{ClientProfile, RefusalContext};

use super::refusals::is_target_down;
use super::{Session, SlotScope};
use crate::node::Node;

/// What a connection has executed behind its pending replies.
#[derive(Default)]
pub(super) struct LateRefusals {
    /// The pending replies of commands that wrote nothing.
    pending_read_count: usize,
    /// While there are such replies, the next sequence number at the latest execution in each scope.
    last_executions: BTreeMap<SlotScope, u64>,
    /// The next sequence number at the latest execution in any scope, or of a command without keys.
    last_side_effect: u64,
    /// The current request follows an executed write of its pipeline.
    pub follows_write: bool,
    /// The scope of the running operation, unless it is a read, whose reply can still be replaced.
    pub running_scope: Option<SlotScope>,
    /// The retryable errors that have replaced replies. They must refuse the next commands.
    errors: BTreeMap<Slot, CommandError>,
    /// A write got UNKNOWNOUTCOME, which the session's state does not know yet.
    pub has_unknown_outcome: bool,
}

/// One pass over the pending replies, in their order.
#[derive(Default)]
pub(super) struct FailurePass {
    errors: BTreeMap<Slot, CommandError>,
    written_slot: Option<Slot>,
}

/// A pending reply, as far as its replacement depends on it.
pub(super) struct PendingRequest {
    pub slot: Slot,
    pub is_write: bool,
    pub sequence_number: u64,
    /// That write may have committed, and left the pending replies.
    pub follows_write: bool,
}

impl LateRefusals {
    #[inline]
    pub fn add_pending_read(&mut self) {
        self.pending_read_count += 1;
    }

    #[inline]
    pub fn remove_pending_read(&mut self) {
        self.pending_read_count -= 1;
        if self.pending_read_count == 0 && !self.last_executions.is_empty() {
            self.last_executions.clear();
        }
    }

    /// Call before the reply of a command that a retry of an earlier one in `scope` must not follow.
    #[inline]
    pub fn record_execution(&mut self, scope: SlotScope, next_sequence_number: u64) {
        if self.pending_read_count > 0 {
            self.last_executions.insert(scope, next_sequence_number);
            self.record_side_effect(next_sequence_number);
        }
    }

    #[inline]
    pub fn record_side_effect(&mut self, next_sequence_number: u64) {
        self.last_side_effect = next_sequence_number;
    }

    #[inline]
    pub fn find_error(&self, scope: SlotScope) -> Option<&CommandError> {
        match scope {
            SlotScope::One(slot) => self.errors.get(&slot),
            SlotScope::All => self.errors.values().next(),
        }
    }

    /// Returns the error that replaces the reply to `request`, whose own `failure` is given.
    pub fn find_replacement(
        &mut self,
        node: &Node,
        pass: &mut FailurePass,
        profile: &ClientProfile,
        request: PendingRequest,
        failure: Option<CommandError>,
    ) -> Option<CommandError> {
        let slot = request.slot;
        let follows_write = request.follows_write || pass.written_slot == Some(slot);
        pass.written_slot = (follows_write || request.is_write).then_some(slot);
        let error = match pass.errors.get(&slot) {
            Some(error) => error.clone(),
            None => self.limit_retries(profile, &request, failure?),
        };
        match request.is_write {
            true => self.has_unknown_outcome = true,
            false => self.remove_pending_read(),
        }
        if !error.is_retryable() {
            return Some(error);
        }
        pass.errors.insert(slot, error.clone());
        self.errors.insert(slot, error.clone());
        let is_target_down = is_target_down(node, &error);
        let context = RefusalContext { follows_write, is_target_down, ..Default::default() };
        Some(profile.choose_error(&error, context))
    }

    /// The error is retryable only if every later command that the client would repeat or overtake can
    /// still be refused.
    fn limit_retries(
        &self,
        profile: &ClientProfile,
        request: &PendingRequest,
        error: CommandError,
    ) -> CommandError {
        let slot = request.slot;
        let has_later_execution = [SlotScope::One(slot), SlotScope::All].iter().any(|scope| {
            self.running_scope == Some(*scope)
                || (self.last_executions.get(scope))
                    .is_some_and(|&number| number > request.sequence_number)
        });
        let would_repeat_effect = profile.repeats_later_requests(&error)
            && self.last_side_effect > request.sequence_number;
        if !error.is_retryable() || !(has_later_execution || would_repeat_effect) {
            return error;
        }
        let message = format!(
            "The command changed nothing, but its result depends on an unconfirmed write to slot \
             {slot}, and later commands of its pipeline may take effect"
        );
        CommandError::UnknownOutcome(message.into())
    }
}

impl Session {
    #[inline]
    pub(super) fn apply_late_refusals(&mut self) {
        let late_refusals = &mut self.replies.late_refusals;
        if (!late_refusals.errors.is_empty() || late_refusals.has_unknown_outcome)
            && let Some(state) = &mut self.state
        {
            if std::mem::take(&mut late_refusals.has_unknown_outcome) {
                state.record_unknown_outcome();
            }
            for (slot, error) in std::mem::take(&mut late_refusals.errors) {
                // The retry of a write that changed nothing may change something.
                state.refusals.record_write_error(&error);
                state.refuse_slot(slot, error);
            }
        }
    }
}
