//! Publishes a connection's messages in order, and only if its earlier writes have committed.
//!
//! PUBLISH waits for both before it executes. A script's messages are unknown until it has run, so
//! they wait in the [outbox](crate::pubsub::Outbox) instead.

use std::sync::Arc;

use tercet_commands::{CommandResult, CommandSpec, Handler, ServerCommand};

use super::replies::ReplyQueue;
use super::{Session, SessionState};
use crate::pubsub::Publication;

/// Whether the command announces or confirms the connection's earlier writes.
fn reports_writes(spec: &CommandSpec) -> bool {
    use ServerCommand::*;
    matches!(spec.handler, Handler::Server(Publish | Spublish | Wait | WaitAof))
}

pub(super) fn is_script(spec: &CommandSpec) -> bool {
    use ServerCommand::*;
    matches!(spec.handler, Handler::Server(Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo))
}

impl SessionState {
    /// Whether a request that is not queued must wait for earlier commits or messages.
    pub(super) fn must_await_earlier_requests(&self, spec: &CommandSpec) -> bool {
        let is_publishing = self.client.is_publishing();
        let must_wait = |spec| {
            (is_publishing && is_script(spec))
                || ((is_publishing || self.has_pending_commits) && reports_writes(spec))
        };
        match (spec.handler, &self.transaction) {
            (Handler::Server(ServerCommand::Exec), Some(transaction)) => {
                transaction.commands.iter().any(|command| must_wait(command.spec))
            }
            _ => must_wait(spec),
        }
    }

    /// Call before a command of a transaction or script.
    #[inline]
    pub fn check_enclosed_message(&mut self, spec: &CommandSpec) -> CommandResult {
        use ServerCommand::{Publish, Spublish};
        match spec.handler {
            Handler::Server(Publish | Spublish) => self.pipeline.admit_enclosed_message(),
            _ => Ok(()),
        }
    }

    /// The handle for a message of the current transaction or script.
    pub fn get_publication(&mut self) -> Arc<Publication> {
        let create = || Arc::new(Publication::new(self.client.clone()));
        self.publication.get_or_insert_with(create).clone()
    }

    /// Call at the end of an operation, before its own reply joins `replies`.
    #[inline]
    pub(super) fn release_publication(&mut self, replies: &mut ReplyQueue) {
        let Some(publication) = self.publication.take() else { return };
        if replies.order.has_unknown_outcome() || self.pipeline.admit_message().is_err() {
            return publication.decide(false);
        }
        replies.await_publication(&publication);
        publication.decide_after(replies.list_pending_writes());
    }
}

impl Session {
    /// Whether a request that waits for earlier ones must still do so.
    #[inline]
    pub(super) fn has_unfinished_requests(&self) -> bool {
        self.replies.has_pending_commits() || self.client.is_publishing()
    }
}
