//! Chooses the error that a library gets for a request that was not executed.
//!
//! The rule is the same for every cause: a library gets a retryable error only if all that it then
//! sends again was not executed.

use tercet_commands::CommandError;

use crate::ClientProfile;

/// What the choice of an error depends on, besides its cause and the library.
#[derive(Clone, Copy, Debug, Default)]
pub struct RefusalContext {
    /// The library would repeat an executed write together with the request.
    pub follows_write: bool,
    /// The request is a part of a transaction, which has one slot and one outcome.
    pub is_transaction: bool,
    /// The cause is a redirect that names a failed node.
    pub is_target_down: bool,
    /// The cause is a redirect, and the library must keep its slot map for now.
    pub needs_ask: bool,
}

pub fn make_partial_pipeline_error() -> CommandError {
    let message = "The command was not executed, because its slot has moved or is unavailable. \
        Earlier writes of its connection were executed";
    message.into()
}

impl ClientProfile {
    /// The reply to a request that `cause` has refused.
    pub fn choose_error(&self, cause: &CommandError, context: RefusalContext) -> CommandError {
        let is_redirect = matches!(cause, CommandError::Moved { .. });
        // A library may repeat a pipeline only if all its errors have the same text.
        let make_uniform_error =
            || CommandError::Coded("CLUSTERDOWN The slot's owner or storage is unavailable".into());
        match cause {
            _ if !cause.is_retryable() => cause.clone(),
            _ if context.follows_write && self.repeats_executed_writes(is_redirect) => {
                make_partial_pipeline_error()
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

    /// Whether `cause` can make the library repeat the later requests of its pipeline, for all slots.
    pub fn repeats_later_requests(&self, cause: &CommandError) -> bool {
        use CommandError::{ClusterDown, NotResident, TryAgain};
        self.repeats_pipeline_after_first_error
            && matches!(cause, NotResident | TryAgain(_) | ClusterDown { .. })
    }
}
