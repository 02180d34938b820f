//! Reports each request's refusal or outcome to the [`PipelineState`](tercet_pipeline::PipelineState).

use tercet_commands::{CommandError, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_log::Slot;
use tercet_pipeline::{Outcome, RefusedRequest, RequestHasher, SlotScope, defers_refusal};
use tercet_resp::ReplyWriter;

use super::{ReplyMode, Session, SessionState};
use crate::commands::Aggregation;
use crate::replication::read_time;
use crate::slots::Access;

/// Returns `None` for a command that has no keys and changes none.
pub(crate) fn find_command_scope(spec: &CommandSpec, slot: Option<Slot>) -> Option<SlotScope> {
    slot.map(SlotScope::One).or_else(|| {
        let may_write = Access::from_command(spec) != Access::Read;
        (may_write || Aggregation::from_command(spec).is_some()).then_some(SlotScope::All)
    })
}

pub(super) fn is_exec(spec: &CommandSpec) -> bool {
    matches!(spec.handler, Handler::Server(ServerCommand::Exec))
}

impl SessionState {
    /// The scope of a request, which for EXEC is that of the queued commands.
    pub(super) fn find_scope(&self, spec: &CommandSpec, slot: Option<Slot>) -> Option<SlotScope> {
        match &self.transaction {
            Some(transaction) if is_exec(spec) => transaction.scope,
            _ => find_command_scope(spec, slot),
        }
    }

    /// Whether a request, or for EXEC one of the queued commands, may change a key.
    pub(super) fn is_write_request(&self, spec: &CommandSpec) -> bool {
        let access = match &self.transaction {
            Some(transaction) if is_exec(spec) => transaction.access,
            _ => Access::from_command(spec),
        };
        access != Access::Read
    }

    /// Whether a command for `slot`, which is not served here, is queued in the open transaction.
    pub fn may_queue_moved_command(&mut self, spec: &CommandSpec, slot: Slot) -> bool {
        if self.may_queue_replica_read(spec, slot) {
            return true;
        }
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.may_forward_transaction(&host, slot, read_time())
            || defers_refusal(&host, spec, slot)
    }

    /// Refuses the rest of the pipeline's commands in `scope`, if clients retry `error`.
    pub fn refuse_scope(&mut self, scope: Option<SlotScope>, error: &CommandError) {
        let Some(cause) = error.get_refusal() else { return };
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.refuse(&host, scope, cause, read_time());
    }

    /// Refuses the rest of the pipeline's commands for `slot` with `error`, which it returns.
    pub fn refuse_slot(&mut self, slot: Slot, error: CommandError) -> CommandError {
        self.refuse_scope(Some(SlotScope::One(slot)), &error);
        error
    }

    /// The error for a write to `slot` that `error` has kept from executing. `add_commands` hashes it.
    #[cold]
    pub fn check_earlier_attempt(
        &mut self,
        error: CommandError,
        slot: Slot,
        add_commands: impl FnOnce(&mut RequestHasher),
    ) -> CommandError {
        let (doubts, mut hasher) = (&self.node.ownership.doubts, RequestHasher::default());
        if self.pipeline.may_hide_earlier_attempt(self.client.get_profile(), &error)
            && doubts.has_doubts(slot)
        {
            add_commands(&mut hasher);
            if doubts.contains(hasher.finish(slot), read_time()) {
                return self.pipeline.refuse_repeated_write(slot);
            }
        }
        error
    }

    /// Call for each error that becomes the reply to the current operation.
    pub fn record_operation_error(&mut self, error: &CommandError) {
        self.refuse_scope(self.operation_scope, error);
        self.operation_outcome = Some(Box::new(Outcome::from_error(error)));
    }

    #[inline]
    pub(super) fn report_outcome(&mut self, request: (Option<SlotScope>, bool), outcome: &Outcome) {
        let (pipeline, host) = self.borrow_pipeline();
        pipeline.handle_outcome(&host, request, outcome, read_time());
    }

    /// The reply to the current request, which `cause` has kept from executing. If `is_last_reply`, the
    /// connection can be closed instead.
    #[cold]
    pub fn choose_reply(
        &mut self,
        cause: &CommandError,
        is_last_reply: bool,
    ) -> Option<CommandError> {
        let Some(cause) = cause.get_refusal() else { return Some(cause.clone()) };
        let spec = self.client.find_last_command();
        let request = RefusedRequest {
            may_write: spec
                .is_some_and(|spec| is_exec(spec) || Access::from_command(spec) != Access::Read),
            is_transaction: self.transaction.is_some() || spec.is_some_and(is_exec),
            is_last: is_last_reply,
        };
        // Only the connection's end can tell the client of this write. Redis hides MOVED too.
        let is_hidden = request.may_write
            && self.reply_mode != ReplyMode::On
            && !matches!(cause, Refusal::Moved { .. });
        let (pipeline, host) = self.borrow_pipeline();
        let reply = pipeline.choose_reply(&host, cause, request, read_time());
        if reply.is_none() || is_hidden {
            self.client.request_close();
        }
        reply
    }

    /// Writes the error of a command that was not executed. With `spec`, no later command may have
    /// started, since the connection can be closed instead.
    #[cold]
    pub fn write_rejection(
        &mut self,
        spec: Option<&CommandSpec>,
        cause: &CommandError,
        reply: &mut ReplyWriter,
    ) {
        let (offset, is_last_reply) = (reply.get_offset(), spec.is_some_and(|spec| !is_exec(spec)));
        let Some(error) = self.choose_reply(cause, is_last_reply) else { return };
        error.write_to(reply);
        self.worker.statistics.record_error(&reply.buffer[offset..]);
        self.client.add_outcome(&Outcome::from_error(&error), reply.buffer, offset);
        if let Some(spec) = spec {
            self.worker.statistics.commands[spec.index].rejection_count.add(1);
        }
    }
}

impl Session {
    #[inline]
    pub(super) fn apply_late_refusals(&mut self) {
        if self.replies.order.has_failures()
            && let Some(state) = &mut self.state
        {
            if self.replies.order.has_repeated_failure(self.client.get_profile()) {
                let requests =
                    self.client.undelivered_writes.lock().take_doubts(false, false, read_time());
                state.node.ownership.doubts.add_writes(&requests);
            }
            let (pipeline, host) = state.borrow_pipeline();
            pipeline.handle_failed_replies(&host, &mut self.replies.order, read_time());
        }
    }
}
