//! Digests of clients' writes, by which a slot's next owner recognizes a library's retries.
//!
//! An owner sends each digest ahead of its record, and again while the reply is undelivered. Replicas keep
//! them in memory only. They are no part of the log, so a claim also learns whether any may be missing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Slot, SlotRange};

/// An owner starts a round at most this often.
pub const REQUEST_ROUND_DURATION: Duration = Duration::from_millis(100);
/// A replica keeps each owner's latest rounds. They cover a reply that TCP has to send again.
pub const RETAINED_ROUND_COUNT: u64 = 4;
/// Linux retransmits for this long, and a reset can then make the client repeat its request.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(16 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestDigest {
    pub slot: Slot,
    pub value: [u8; 8],
}

/// The slot's owner refuses the next `count` writes with this digest, for `lifetime`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredDoubt {
    pub request: RequestDigest,
    pub count: u32,
    pub lifetime: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestReport {
    pub round: u64,
    /// This connection has carried all of the replica's digests of the retained rounds.
    pub is_complete: bool,
    pub requests: Vec<RequestDigest>,
    /// Each replaces the one with its digest.
    pub doubts: Vec<StoredDoubt>,
}

/// What a replica knows of the requests for the slots of one fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FencedRequests {
    pub slots: Vec<(SlotRange, Epoch)>,
    /// The owners whose last report was complete.
    pub complete_owners: Vec<Incarnation>,
    /// From the retained rounds of all owners.
    pub requests: Vec<RequestDigest>,
    pub doubts: Vec<StoredDoubt>,
}
