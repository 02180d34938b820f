//! Keeps a client's retry from repeating or reordering the requests of its pipeline.
//!
//! Clients retry a refused request after the rest of its pipeline. So a retryable error is sent only if
//! no later request has started on its slot ([`pending_replies`]). It then refuses the later ones too
//! ([`refusals`]), until the pipeline ends ([`pipeline_end`]). Some libraries also repeat the earlier
//! requests ([`executed_writes`]).

mod executed_writes;
mod pending_replies;
mod pipeline_end;
mod refusals;

use tercet_log::Slot;

pub(crate) use self::executed_writes::ExecutedWrites;
pub use self::executed_writes::PrecedingWrite;
pub use self::pending_replies::{FailurePass, PendingReplies, PendingRequest};
pub(crate) use self::pipeline_end::MAX_SEGMENT_GAP;
pub use self::pipeline_end::{BufferState, PipelineEnd, TurnActions, WithheldOutput};
pub(crate) use self::refusals::Refusals;

/// The slots on which a request is ordered with the rest of its pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotScope {
    One(Slot),
    All,
}
