//! The protocol between a slot's owner and its replicas, and the storage read interface.
//!
//! There are three kinds of connection, so that none delays another: append, lease and read. Each
//! delivers in order and can break at any time; messages of an old connection can arrive after
//! those of a new one. Enum variants are encoded by index: add new ones at the end.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DiskMark, Epoch, EpochHistory, HashRange, Incarnation, Lsn, NodeId, RecordBatch, Slot,
    SlotRange,
};

/// The first message on an append or lease connection. A storage node whose ID is not
/// `storage_node` closes the connection, because another disk now has the address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    pub compute_node: NodeId,
    pub incarnation: Incarnation,
    pub storage_node: NodeId,
    /// The highest mark that this incarnation has received from `storage_node`.
    pub witnessed_mark: DiskMark,
}

/// A position in one slot's log, as reached under the owner of `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotProgress {
    pub slot: Slot,
    pub epoch: Epoch,
    pub lsn: Lsn,
}

/// Owner to replica, on the append connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterMessage {
    Hello(Hello),
    /// Asks for promises. Each slot gets a [`Promise`], once the fence and all earlier appends
    /// are durable, or a [`Rejection`]. The same incarnation may repeat it.
    Fence(Vec<(SlotRange, Epoch)>),
    /// Starts each slot's record stream on this connection. See [`Attachment`].
    Attach(Vec<Attachment>),
    /// Records of attached slots, gap-free per slot, and commit LSNs that have advanced.
    ///
    /// A record that the replica already holds is skipped. A record or commit LSN of a slot that
    /// is not attached on this connection is dropped; if its epoch is stale, it is also rejected.
    /// A commit LSN applies only to records known to be in the owner's history.
    Append {
        records: RecordBatch,
        commits: Vec<SlotProgress>,
    },
    /// Part of one large encoded record. At most one record per connection is in fragments at a
    /// time. Other slots' messages can come between them; the slot's later records cannot.
    Fragment {
        bytes: Bytes,
        is_last: bool,
    },
    /// All three replicas hold the `EpochStart` record of these epochs, which is therefore
    /// committed, and the history before it is no longer needed.
    PruneHistory(Vec<(SlotRange, Epoch)>),
    /// Passes `notice` to the append connections of `recipient`, if it has any.
    Relay {
        recipient: Incarnation,
        notice: HandoffNotice,
    },
}

/// A message between the two owners of a planned handoff. Each replica relays it, so it can arrive
/// three times or never. The controller passes on the same facts, more slowly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HandoffNotice {
    pub slots: SlotRange,
    /// The sender's epoch.
    pub epoch: Epoch,
    pub kind: NoticeKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NoticeKind {
    /// The sender has served in the epoch, and will never use its lease again.
    Released,
    Serving,
}

/// Tells a replica which log the owner adopted. It implies a fence at `history.last_epoch()`, is
/// idempotent, and is repeated on every new connection.
///
/// The replica truncates its log to the common prefix with `history`. If it then lacks records
/// before `next_lsn`, it copies them from a peer, and holds streamed records until the gap is
/// closed. It acknowledges its durable LSN once that reaches the epoch's start, even if no record
/// follows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    pub slot: Slot,
    /// Ends with the start of the owner's epoch.
    pub history: EpochHistory,
    /// The LSN of the first record that this stream carries.
    pub next_lsn: Lsn,
}

/// Replica to owner, on the append connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Promised {
        promises: Vec<Promise>,
        mark: DiskMark,
    },
    /// Each slot's log is durable and equal to the owner's up to `lsn`. Cumulative.
    Acknowledged {
        slots: Vec<SlotProgress>,
        mark: DiskMark,
    },
    /// The slots are not fenced or attached for these epochs, or no longer.
    Rejected(Vec<Rejection>),
    /// Sent when the value changes; a new connection starts with `false`, for which the owner
    /// waits. While a quorum is full, the owner refuses writes other than removals.
    DiskFull(bool),
    Relayed(HandoffNotice),
}

/// A replica's durable log at the time of a fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub slot: Slot,
    pub epoch: Epoch,
    pub history: EpochHistory,
    pub last_lsn: Lsn,
    /// The time until every lease that this replica granted to an earlier epoch has expired.
    pub lease_barrier: Duration,
    pub trust: Trust,
}

/// Whether a replica is sure to hold all that it ever acknowledged (I9). A claimant needs two
/// `Verified` promises, or all three promises with at most one `Stale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trust {
    Verified,
    /// Restarted, possibly from an old copy of its disk, and not yet caught up with an owner.
    Unverified,
    /// Known to have lost data.
    Stale,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejection {
    pub slot: Slot,
    /// The epoch of the rejected request.
    pub epoch: Epoch,
    pub reason: RejectionReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RejectionReason {
    /// The sender is deposed and must discard the slot.
    #[error("the replica has promised epoch {promised_epoch} to another owner")]
    StaleEpoch { promised_epoch: Epoch },
    /// The replica does not host the slot yet, is unverified or a learner, or dropped streamed
    /// records. This says nothing about the log. The sender repeats its request after a delay.
    #[error("the replica cannot serve the slot now")]
    Unavailable,
}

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
}

/// The size from which a storage node sends the items that it has gathered as one response.
pub const READ_RESPONSE_BYTES: usize = 128 << 10;

/// A request on a read connection. `Fetch` requests may be pipelined and are answered in any
/// order. Flow control applies to a whole connection, so each stream uses one by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub request_id: u64,
    /// A node with another ID answers `Unavailable`.
    pub storage_node: NodeId,
    pub operation: ReadOperation,
}

/// Which state of a slot a read needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTarget {
    pub slot: Slot,
    /// An owner's read is rejected if a later epoch is promised (I3), and tells a replica that
    /// holds this epoch's start that `min_lsn` is committed. Other readers pass `None`.
    pub owner_epoch: Option<Epoch>,
    /// The replica's committed prefix must reach this LSN.
    pub min_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOperation {
    /// One key's committed state: its key-level effects and its members in `member_range`.
    /// Answered like a `Scan` of one slot.
    Fetch { target: ReadTarget, key: Bytes, member_range: HashRange, max_key_bytes: Option<u64> },
    /// A snapshot of each slot's committed keys in `hash_range`. For each target, in order: any
    /// number of `Effects` and `LargeKey` items, then `SnapshotEnd` or `Failed`.
    Scan { targets: Vec<ReadTarget>, hash_range: HashRange, max_key_bytes: Option<u64> },
    /// Each slot's durable records from the given LSN on: `Records` items, in which slots may
    /// interleave, and one `LogEnd` or `Failed` per slot after its records.
    ReadLog { starts: Vec<(Slot, Lsn)>, committed_only: bool },
    /// A hint that fetches of these slots will follow. It is answered with no item.
    PrepareFetches { slots: Vec<Slot> },
    /// Like `Scan`, but with only the `LargeKey` items of the keys that exceed `min_key_bytes`.
    ListLargeKeys { targets: Vec<ReadTarget>, min_key_bytes: u64 },
    /// Allows `count` more responses on this connection, and has none itself. Until the first
    /// grant, only TCP limits them.
    GrantResponses { count: u16 },
}

impl ReadOperation {
    /// Whether this is a fetch whose whole result may be buffered.
    pub fn is_bounded_fetch(&self) -> bool {
        matches!(self, Self::Fetch { max_key_bytes: Some(_), .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    pub request_id: u64,
    pub items: Vec<ReadItem>,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadItem {
    /// Whole effects in key hash order, to be applied in order. A key may span several items.
    Effects {
        slot: Slot,
        effects: Bytes,
    },
    /// Stands for a key whose effects exceed `max_key_bytes`; none of them is sent.
    LargeKey {
        slot: Slot,
        key: Bytes,
        estimated_bytes: u64,
    },
    /// The slot's items were its state at `lsn`, whose history is `history`.
    SnapshotEnd {
        slot: Slot,
        lsn: Lsn,
        history: EpochHistory,
    },
    Records(RecordBatch),
    LogEnd {
        slot: Slot,
        commit_lsn: Lsn,
    },
    /// The slot's snapshot items so far are void. Records already sent remain valid.
    Failed {
        slot: Slot,
        error: ReadError,
    },
}

/// Why a replica cannot answer a read. None of these means that the data is absent (I9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Rejected(#[from] RejectionReason),
    #[error("the replica's commit_lsn {commit_lsn} is less than min_lsn")]
    Behind { commit_lsn: Lsn },
    /// The records are folded. The reader must replace its state with a snapshot.
    #[error("the requested records are no longer in the log")]
    TooOld,
    #[error("the replica could not read the data from its disk")]
    Unreadable,
}
