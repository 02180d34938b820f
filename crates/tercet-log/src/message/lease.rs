//! The messages of a lease connection.

use serde::{Deserialize, Serialize};

use super::Hello;
use crate::{Epoch, HostId, SlotRange};

/// Compute node to storage node, on the lease connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseRequest {
    Hello(Hello),
    /// Sent every renewal interval while the node's event loops advance, even with no `slots`.
    Renew {
        /// Increases within an incarnation, across connections too.
        request_id: u64,
        slots: Vec<(SlotRange, Epoch)>,
        /// The `request_id` of the last grant received from this storage node, or 0. It shows
        /// that the link works in both directions.
        last_grant_id: u64,
    },
    /// Gives the leases up irrevocably, so that the next owner need not wait for them. Answered
    /// by a grant with no slots.
    Release {
        request_id: u64,
        slots: Vec<(SlotRange, Epoch)>,
    },
    /// The replica's clock has jumped ahead of the sender's, as after a pause that stopped the latter.
    /// Precedes the renewal that echoes that grant, and has no answer.
    ClockJump,
    /// Replaces `Hello` on a second connection, for the renewals that reads request. They are no
    /// sign of life, and end no hold. Since cluster version 6.
    ConfirmationHello(Hello),
}

/// Storage node to compute node, on the lease connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub request_id: u64,
    /// The requested slots whose epoch is the one promised to the sender, and not released.
    pub slots: Vec<(SlotRange, Epoch)>,
    /// The requested slots for which a later epoch is promised.
    pub fenced_slots: Vec<(SlotRange, Epoch)>,
    /// Lets the owner notice that its wall clock is wrong before it expires keys.
    pub wall_clock_ms: u64,
    /// Of the grantor's disk, or 0 from an earlier release.
    pub boot_count: u64,
    /// The machine of the grantor, if it has `--host`.
    pub host: Option<HostId>,
    /// Its monotonic clock, read after the request arrived. It is valid only with `host`.
    pub monotonic_ns: u64,
}
