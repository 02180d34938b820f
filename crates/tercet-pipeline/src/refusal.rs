//! Chooses the error that a library gets for a request that was not executed.
//!
//! The rule is the same for every cause: a library gets a retryable error only if all that it then
//! sends again was not executed.

use tercet_commands::CommandError;
use tercet_log::{Slot, Time};

use crate::{ClientProfile, DocumentedError, Host, PipelineState, PrecedingWrite};

/// What the choice of an error depends on, besides its cause and the library.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RefusalContext {
    pub preceding_write: PrecedingWrite,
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
    /// The reply to a request that `cause` has refused.
    pub(crate) fn choose_error(
        &self,
        cause: &CommandError,
        context: RefusalContext,
    ) -> CommandError {
        let is_redirect = matches!(cause, CommandError::Moved { .. });
        // A library may repeat a pipeline only if all its errors have the same text.
        let make_uniform_error =
            || CommandError::Coded("CLUSTERDOWN The slot's owner or storage is unavailable".into());
        match cause {
            _ if !cause.is_retryable() => cause.clone(),
            _ if context.preceding_write != PrecedingWrite::None
                && self.repeats_executed_writes(is_redirect) =>
            {
                self.make_partial_pipeline_error(context.preceding_write)
            }
            CommandError::ClusterDown { slot }
                if self.repeats_writes_after_cluster_down && !context.is_transaction =>
            {
                CommandError::TryAgain(
                    format!("Slot {slot} cannot reach storage in two zones").into(),
                )
            }
            CommandError::ClusterDown { .. } if self.scatters_retries => make_uniform_error(),
            CommandError::Moved { .. } if self.scatters_retries && context.is_target_down => {
                make_uniform_error()
            }
            CommandError::Moved { slot, host, port } if context.needs_ask => {
                CommandError::Coded(format!("ASK {slot} {host}:{port}").into())
            }
            _ => cause.clone(),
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
    pub(crate) fn repeats_later_requests(&self, cause: &CommandError) -> bool {
        use CommandError::{ClusterDown, NotResident, TryAgain};
        self.repeats_pipeline_after_first_error
            && matches!(cause, NotResident | TryAgain(_) | ClusterDown { .. })
    }
}

/// Why a slot has not admitted a request in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unavailability {
    /// No node is known to serve it.
    NoOwner,
    /// The same, long after this node has served it.
    Lost,
    NoQuorum,
    Locked,
}

impl Unavailability {
    /// The error that refuses the request, and the rest of its pipeline.
    pub fn choose_cause(self, host: &impl Host, slot: Slot) -> CommandError {
        let profile = host.get_profile();
        let needs_redirect =
            self == Self::Lost || (self == Self::NoQuorum && profile.stays_after_cluster_down);
        let redirect = needs_redirect.then(|| host.find_fallback_redirect(slot)).flatten();
        redirect.unwrap_or_else(|| match self {
            Self::NoQuorum => CommandError::ClusterDown { slot },
            Self::NoOwner | Self::Lost if profile.scatters_retries => {
                CommandError::ClusterDown { slot }
            }
            Self::NoOwner | Self::Lost | Self::Locked => make_unserved_error(slot),
        })
    }
}

pub fn make_unserved_error(slot: Slot) -> CommandError {
    CommandError::TryAgain(format!("Slot {slot} is changing owner").into())
}

impl PipelineState {
    /// That of the current request. For a tunnel, the sender decides what its client would repeat.
    #[inline]
    pub fn get_preceding_write(&self, profile: &ClientProfile) -> PrecedingWrite {
        match self.get_hop_count() {
            0 => self.executed_writes.get_preceding_write(profile),
            _ => PrecedingWrite::None,
        }
    }

    /// Whether a retryable error for the current request could make the client repeat a write.
    pub(crate) fn would_repeat_write(&self, host: &impl Host, is_redirect: bool) -> bool {
        let profile = host.get_profile();
        profile.repeats_executed_writes(is_redirect)
            && self.get_preceding_write(profile) != PrecedingWrite::None
    }

    /// The reply to the current request, which `cause` has kept from executing. `None` closes the
    /// connection instead, which needs `is_last_reply`: no later request has started.
    #[cold]
    pub fn choose_reply(
        &mut self,
        host: &impl Host,
        cause: &CommandError,
        is_transaction: bool,
        is_last_reply: bool,
        now: Time,
    ) -> Option<CommandError> {
        let (profile, is_redirect) =
            (host.get_profile(), matches!(cause, CommandError::Moved { .. }));
        let context = RefusalContext {
            preceding_write: self.get_preceding_write(profile),
            is_transaction,
            is_target_down: host.is_target_down(cause),
            needs_ask: matches!(*cause, CommandError::Moved { slot, .. } if self.needs_ask_redirect(host, slot, now)),
        };
        let may_close = is_last_reply && host.get_connection_state().is_replaceable();
        let must_close = cause.is_retryable()
            && self.would_repeat_write(host, is_redirect)
            && self.executed_writes.handle_refusal(profile, may_close);
        (!must_close).then(|| profile.choose_error(cause, context))
    }

    /// Call before [`Self::choose_reply`] for a write. If it may have waited in this node during a pause
    /// and a takeover, its retry could follow the client's later writes. Returns the error for that case.
    pub fn find_overtaken_write_error(
        &self,
        host: &impl Host,
        cause: &CommandError,
        now: Time,
    ) -> Option<CommandError> {
        let reason = "it may have waited in this node while its slot was taken over";
        let may_be_overtaken = cause.is_retryable()
            && host.get_profile().leaves_silent_node
            && self.route.backlog.may_predate_loss(host.get_last_loss_time())
            && !host.are_requests_recent(now);
        may_be_overtaken.then(|| make_unretried_error(reason))
    }

    /// Whether the client may still be writing a pipeline, which it would repeat after a reset.
    pub fn must_avoid_reset(&self) -> bool {
        self.executed_writes.has_closed_connection()
    }
}
