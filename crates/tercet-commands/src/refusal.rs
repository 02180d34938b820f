//! Why a node has not executed a request that the client may send again.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// A refusal promises that neither the request nor a later one of its pipeline was executed on its slot.
///
/// `Display` gives the error for a library that follows the Redis Cluster specification. The reply to
/// a client is chosen by `tercet-pipeline`, since other libraries would repeat or reorder writes on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("MOVED {slot} {host}:{port}")]
    Moved { slot: u16, host: Box<str>, port: u16 },
    /// No node is known to serve the slot.
    #[error("TRYAGAIN Slot {slot} is changing owner")]
    NoOwner { slot: u16 },
    #[error("CLUSTERDOWN Slot {slot} cannot reach storage in two zones")]
    NoQuorum { slot: u16 },
    /// The request holds another slot, and may be in a deadlock.
    #[error("TRYAGAIN Slot {slot} is locked by another command")]
    Locked { slot: u16 },
    #[error("TRYAGAIN Key is not loaded yet")]
    NotResident,
    /// A script is running.
    #[error("BUSY {0}")]
    Busy(Cow<'static, str>),
    /// The client may have sent the request elsewhere.
    #[error("TRYAGAIN The connection closed before the command was executed")]
    Disconnected,
    /// The client would repeat the request together with a refused one for another slot.
    #[error("TRYAGAIN An earlier command of the pipeline was refused")]
    EarlierRequest,
    #[error("CLUSTERDOWN This node cannot confirm its users and functions")]
    Unconfirmed,
    /// A command has found a cause of its own, and has changed nothing.
    #[error("TRYAGAIN {0}")]
    Interrupted(Cow<'static, str>),
    /// The request has queued for so long that its client would give up before the reply.
    #[error("TRYAGAIN The node is overloaded")]
    Overloaded,
}

impl Refusal {
    pub fn is_redirect(&self) -> bool {
        matches!(self, Self::Moved { .. })
    }
}
