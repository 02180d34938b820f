//! Chooses the errors that replace pending replies whose commit or confirmation has failed.
//!
//! Later requests execute while a reply is pending, so its error may come too late to refuse them.

use std::collections::BTreeMap;

use tercet_commands::{CommandError, Refusal};
use tercet_log::{Slot, Time};

use super::SlotScope;
use crate::{ClientProfile, Host, PipelineState, RefusalContext, RequestHistory};

/// What a connection has executed behind its pending replies. Unlike [`PipelineState`], it belongs to
/// the connection's output, which advances while a request waits.
#[derive(Default)]
pub struct PendingReplies {
    next_sequence_number: u64,
    /// The pending replies of requests that wrote nothing.
    pending_read_count: usize,
    /// While there are such replies, `next_sequence_number` at the latest execution in each scope.
    last_executions: BTreeMap<SlotScope, u64>,
    /// The same for any scope, and for commands without keys.
    last_side_effect: u64,
    /// The scope of the running operation, unless it is a read, whose reply can still be replaced.
    running_scope: Option<SlotScope>,
    /// That of the current request.
    history: RequestHistory,
    /// The refusals that have replaced replies. They must refuse the next requests.
    causes: BTreeMap<Slot, Refusal>,
    /// A write got UNKNOWNOUTCOME, which the [`PipelineState`] does not know yet.
    has_unknown_outcome: bool,
}

/// A request whose reply is pending.
#[derive(Clone, Copy, Debug)]
pub struct PendingRequest {
    pub sequence_number: u64,
    slot: Slot,
    is_write: bool,
    /// A preceding write may have committed, and left the pending replies.
    history: RequestHistory,
}

/// One pass over the pending replies, in their order.
#[derive(Default)]
pub struct FailurePass {
    causes: BTreeMap<Slot, Refusal>,
}

impl PendingReplies {
    /// Call for each admitted request, with [`PipelineState::get_history`].
    #[inline]
    pub fn start_request(&mut self, history: RequestHistory) {
        self.history = history;
    }

    /// Call if the current request may wait before it executes. Until [`Self::finish_operation`], it
    /// counts as executed, unless it `is_read`.
    #[inline]
    pub fn start_operation(&mut self, scope: Option<SlotScope>, is_read: bool) {
        if !is_read {
            self.running_scope = scope;
            self.record_side_effect();
        }
    }

    /// `executed_scope` is `None` if the operation was refused, or is dispatched again. Returns the
    /// error that must replace its reply: a read can have started before an earlier one was refused.
    #[inline]
    pub fn finish_operation(
        &mut self,
        executed_scope: Option<SlotScope>,
        is_reply_pending: bool,
    ) -> Option<CommandError> {
        let is_read = self.running_scope.take().is_none();
        let cause = match executed_scope? {
            SlotScope::One(slot) => self.causes.get(&slot),
            SlotScope::All => self.causes.values().next(),
        };
        let error = cause.cloned().map(CommandError::from);
        if error.is_none() && !(is_read && is_reply_pending) {
            self.record_execution(executed_scope?);
        }
        error
    }

    /// Call before the reply of a request that a retry of an earlier one in `scope` must not follow.
    /// That excludes a read whose reply is pending, which can be refused together with the earlier one.
    #[inline]
    pub fn record_execution(&mut self, scope: SlotScope) {
        if self.pending_read_count > 0 {
            self.last_executions.insert(scope, self.next_sequence_number);
            self.record_side_effect();
        }
    }

    /// Call before the reply of a request that a client must not repeat.
    #[inline]
    pub fn record_side_effect(&mut self) {
        self.last_side_effect = self.next_sequence_number;
    }

    /// Call if the reply of the current request waits for a commit or confirmation.
    #[inline]
    pub fn add_reply(&mut self, slot: Slot, is_write: bool) -> PendingRequest {
        let (sequence_number, history) = (self.next_sequence_number, self.history);
        self.next_sequence_number += 1;
        self.pending_read_count += usize::from(!is_write);
        PendingRequest { sequence_number, slot, is_write, history }
    }

    /// Call when the reply to `request` is released.
    #[inline]
    pub fn remove_reply(&mut self, request: PendingRequest) {
        self.pending_read_count -= usize::from(!request.is_write);
        if self.pending_read_count == 0 && !self.last_executions.is_empty() {
            self.last_executions.clear();
        }
    }

    /// Call for every pending reply once the first has a `failure`. Returns the error that replaces the
    /// reply, which is then no longer pending.
    pub fn replace_reply(
        &mut self,
        pass: &mut FailurePass,
        profile: &ClientProfile,
        request: PendingRequest,
        failure: Option<CommandError>,
        is_target_down: impl FnOnce(&Refusal) -> bool,
    ) -> Option<CommandError> {
        let slot = request.slot;
        let error = match pass.causes.get(&slot) {
            Some(cause) => cause.clone().into(),
            None => self.limit_retries(profile, request, failure?),
        };
        self.has_unknown_outcome |= request.is_write;
        self.remove_reply(request);
        let Some(cause) = error.get_refusal() else { return Some(error) };
        pass.causes.insert(slot, cause.clone());
        self.causes.insert(slot, cause.clone());
        let is_target_down = is_target_down(cause);
        let (history, has_unsafe_retry) = (request.history, request.history.may_be_overtaken);
        let context =
            RefusalContext { history, has_unsafe_retry, is_target_down, ..Default::default() };
        Some(profile.choose_error(cause, context))
    }

    /// The error stays retryable only if every later request that the client would repeat, or that its
    /// retry would follow, can still be refused.
    fn limit_retries(
        &self,
        profile: &ClientProfile,
        PendingRequest { sequence_number, slot, .. }: PendingRequest,
        error: CommandError,
    ) -> CommandError {
        let Some(cause) = error.get_refusal() else { return error };
        let has_later_execution = [SlotScope::One(slot), SlotScope::All].iter().any(|scope| {
            self.running_scope == Some(*scope)
                || self.last_executions.get(scope).is_some_and(|&number| number > sequence_number)
        });
        let would_repeat_effect =
            profile.may_repeat_later_requests(cause) && self.last_side_effect > sequence_number;
        let is_unheld_redirect = cause.is_redirect()
            && (profile.needs_held_redirects() || profile.reorders_on_first_redirect);
        if !has_later_execution && !would_repeat_effect && !is_unheld_redirect {
            return error;
        }
        let message = format!(
            "The command changed nothing, but its result depends on an unconfirmed write to slot \
             {slot}, and later commands of its pipeline may take effect"
        );
        CommandError::UnknownOutcome(message.into())
    }

    /// Whether [`PipelineState::handle_failed_replies`] has something to do.
    #[inline]
    pub fn has_failures(&self) -> bool {
        !self.causes.is_empty() || self.has_unknown_outcome
    }

    /// Whether the library may repeat a write that has got UNKNOWNOUTCOME, which is then in doubt.
    pub fn has_repeated_failure(&self, profile: &ClientProfile) -> bool {
        self.has_unknown_outcome && profile.repeats_failures_after_first_error
    }

    pub fn has_unknown_outcome(&self) -> bool {
        self.has_unknown_outcome
    }
}

impl PipelineState {
    /// Makes the errors that have replaced replies refuse the next requests. Call before one starts.
    #[cold]
    pub fn handle_failed_replies(
        &mut self,
        host: &impl Host,
        replies: &mut PendingReplies,
        now: Time,
    ) {
        if std::mem::take(&mut replies.has_unknown_outcome) {
            self.record_unknown_outcome();
        }
        for (slot, cause) in std::mem::take(&mut replies.causes) {
            if matches!(cause, Refusal::NoQuorum { .. }) {
                self.record_outage(host, slot);
            }
            // The retry of a write that changed nothing may change something.
            self.refusals.record_refused_write(&cause);
            self.refuse(host, Some(SlotScope::One(slot)), &cause, now);
        }
    }
}
