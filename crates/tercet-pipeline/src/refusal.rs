//! Chooses the error that a library gets for a request that was not executed.
//!
//! The rule is the same for every cause: a library gets a retryable error only if all that it then
//! sends again was not executed.

use tercet_commands::{CommandError, Refusal};
use tercet_log::Time;

use crate::{Callers, ClientProfile, DocumentedError, Host, PipelineState, PrecedingWrite};

/// What the connection's earlier requests mean for the error of one.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestHistory {
    pub(crate) preceding_write: PrecedingWrite,
    /// It is a read between WATCH and MULTI. After a redirect, the library would send the transaction to
    /// the new owner, where it has no WATCH.
    pub(crate) follows_watch: bool,
    /// It may write, and its client can send later writes to another node while its reply is pending.
    pub(crate) may_be_overtaken: bool,
}

/// What the choice of an error depends on, besides its cause and the library.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RefusalContext {
    pub history: RequestHistory,
    /// The request may have waited in this node during a takeover. Its retry could follow the client's
    /// later writes, or include one.
    pub has_unsafe_retry: bool,
    pub may_write: bool,
    /// The request is a part of a transaction, which has one slot and one outcome.
    pub is_transaction: bool,
    /// The cause is a redirect that names a failed node.
    pub is_target_down: bool,
    /// The cause is a redirect, and the library must keep its slot map for now.
    pub needs_ask: bool,
}

/// The only transient error that no library retries and that every application handles.
pub(crate) fn make_unretried_error(reason: &str) -> CommandError {
    CommandError::UnknownOutcome(format!("The command was not executed, because {reason}").into())
}

impl ClientProfile {
    /// The reply to a request that `cause` has refused. No other function chooses one.
    pub(crate) fn choose_error(&self, cause: &Refusal, context: RefusalContext) -> CommandError {
        use Refusal::*;
        let make_coded_error = |text: String| CommandError::Coded(text.into());
        match cause {
            _ if context.has_unsafe_retry => make_unretried_error(
                "it may have waited in this node while its slot was taken over",
            ),
            _ if context.history.preceding_write != PrecedingWrite::None
                && self.repeats_executed_writes(cause.is_redirect()) =>
            {
                self.make_partial_pipeline_error(context.history.preceding_write)
            }
            Moved { .. } if context.history.follows_watch => {
                make_unretried_error("its slot has moved since WATCH. Start the transaction again")
            }
            // If callers do share the connection, their later writes could overtake a retry.
            Overloaded if self.callers != Callers::One => {
                make_unretried_error("the node is overloaded")
            }
            // Its retry would go to a random node, and only a retry window could keep the order.
            NotResident if self.scatters_retries && context.may_write => {
                make_unretried_error("a key of its slot is being loaded")
            }
            NoQuorum { slot }
                if self.repeats_writes_after_cluster_down && !context.is_transaction =>
            {
                make_coded_error(format!("TRYAGAIN Slot {slot} cannot reach storage in two zones"))
            }
            // It repeats a pipeline only if all its errors have the same text.
            NoOwner { .. } | NoQuorum { .. } | Moved { .. }
                if self.scatters_retries && (context.is_target_down || !cause.is_redirect()) =>
            {
                make_coded_error("CLUSTERDOWN The slot's owner or storage is unavailable".into())
            }
            Moved { slot, host, port } if context.needs_ask => {
                make_coded_error(format!("ASK {slot} {host}:{port}"))
            }
            _ => cause.clone().into(),
        }
    }

    fn make_partial_pipeline_error(&self, preceding_write: PrecedingWrite) -> CommandError {
        let reason = "its slot has moved or is unavailable. Earlier writes of its";
        match (self.documented_error, preceding_write) {
            (Some(DocumentedError::PartialPipeline), PrecedingWrite::Adjacent) => {
                format!("The command was not executed, because {reason} pipeline were executed")
                    .into()
            }
            _ => make_unretried_error(&format!("{reason} connection were executed")),
        }
    }

    /// Whether `cause` can make the library repeat the later requests of its pipeline, for all slots.
    pub(crate) fn repeats_later_requests(&self, cause: &Refusal) -> bool {
        match cause {
            Refusal::Moved { .. } => self.repeats_other_slots_after_redirect(),
            Refusal::Busy(_) => self.repeats_failures_after_first_error,
            _ => self.repeats_pipeline_after_first_error || self.repeats_failures_after_first_error,
        }
    }

    /// The same, but also for a `cause` behind which the other slots are not refused.
    pub(crate) fn may_repeat_later_requests(&self, cause: &Refusal) -> bool {
        self.repeats_later_requests(cause) || self.repeats_failures_after_first_error
    }
}

/// A request that is about to get its error.
#[derive(Clone, Copy, Debug, Default)]
pub struct RefusedRequest {
    /// This depends on its command, and is true for any EXEC.
    pub may_write: bool,
    /// It is a part of a transaction.
    pub is_transaction: bool,
    /// No later request has started, so the connection can be closed instead.
    pub is_last: bool,
}

impl PipelineState {
    /// That of the current request. For a tunnel, the sender decides what its client would repeat.
    #[inline]
    fn get_preceding_write(&self, profile: &ClientProfile) -> PrecedingWrite {
        match self.get_hop_count() {
            0 => self.executed_writes.get_preceding_write(profile),
            _ => PrecedingWrite::None,
        }
    }

    /// That of the current request.
    #[inline]
    pub fn get_history(&self, profile: &ClientProfile) -> RequestHistory {
        RequestHistory {
            preceding_write: self.get_preceding_write(profile),
            follows_watch: self.follows_watch,
            may_be_overtaken: self.may_be_overtaken,
        }
    }

    /// Whether a retryable error for the current request could make the client repeat a write.
    pub(crate) fn would_repeat_write(&self, host: &impl Host, is_redirect: bool) -> bool {
        let profile = host.get_profile();
        profile.repeats_executed_writes(is_redirect)
            && self.get_preceding_write(profile) != PrecedingWrite::None
    }

    /// The reply to the current request, which `cause` has kept from executing. `None` closes the
    /// connection instead.
    #[cold]
    pub fn choose_reply(
        &mut self,
        host: &impl Host,
        cause: &Refusal,
        request: RefusedRequest,
        now: Time,
    ) -> Option<CommandError> {
        let profile = host.get_profile();
        let context = RefusalContext {
            history: self.get_history(profile),
            has_unsafe_retry: ((request.may_write && profile.leaves_silent_node)
                || (cause.is_redirect() && profile.needs_held_redirects()))
                && self.route.backlog.may_predate_loss(host.get_last_loss_time()),
            may_write: request.may_write,
            is_transaction: request.is_transaction,
            is_target_down: host.is_target_down(cause),
            needs_ask: matches!(*cause, Refusal::Moved { slot, .. } if self.needs_ask_redirect(host, slot, now)),
        };
        let may_close = request.is_last && host.get_connection_state().is_replaceable();
        let must_close = self.would_repeat_write(host, cause.is_redirect())
            && self.executed_writes.handle_refusal(profile, may_close);
        (!must_close).then(|| profile.choose_error(cause, context))
    }

    /// Whether the client may still be writing a pipeline, which it would repeat after a reset.
    pub fn must_avoid_reset(&self) -> bool {
        self.executed_writes.has_closed_connection()
    }
}
