//! The protocol between a slot's owner and its replicas, and the storage read interface.
//!
//! There are three kinds of connection, so that none delays another: append, lease and read. Each
//! delivers in order and can break at any time; messages of an old connection can arrive after
//! those of a new one. Enum variants are encoded by index: add new ones at the end.

mod lease;
mod packed;
mod probe;
mod read;
mod read_index;
mod requests;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::lease::*;
pub use self::packed::*;
pub use self::probe::*;
pub use self::read::*;
pub use self::read_index::*;
pub use self::requests::*;
use crate::{
    DiskMark, Epoch, EpochHistory, Incarnation, Lsn, NodeId, QUORUM_SIZE, REPLICA_COUNT,
    RecordBatch, Slot, SlotRange,
};

/// An owner does not compare a record of up to this length with [`ReplicaMessage::RecordLimit`].
pub const MAX_UNCHECKED_RECORD_LENGTH: usize = 1 << 20;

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
    /// Other slots' messages can come between a record's fragments. The slot's later messages are
    /// sent only after the last fragment's receipt, so a replica may process fragments late.
    Fragment(Fragment),
    /// The rest of the slot's record will not be sent.
    CancelFragments(Slot),
    /// Asks a replica that has a gap to acknowledge the records behind it, with `Witnessed`. One
    /// that has no gap, or cannot, ignores it.
    Witness(Vec<WitnessRequest>),
    /// All three replicas hold the `EpochStart` record of these epochs, or two have persisted its
    /// commit. So it is committed, and the history before it is no longer needed.
    PruneHistory(Vec<(SlotRange, Epoch)>),
    /// Passes `notice` to the append connections of `recipient`, if it has any.
    Relay {
        recipient: Incarnation,
        notice: HandoffNotice,
    },
    /// Both other replicas have acknowledged each slot up to `lsn`, so the recipient stops acting as
    /// a witness. If it has witnessed later records, it answers with `Obligated`.
    ReleaseWitness(Vec<SlotProgress>),
    /// An `Append` in fewer bytes. Since cluster version 6.
    PackedAppend {
        records: PackedRecords,
        commits: Vec<SlotProgress>,
    },
    /// From the first one on, each `Fence` of the connection also gets `Requests`. Since cluster version 7.
    ReportRequests(RequestReport),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessRequest {
    pub slot: Slot,
    pub epoch: Epoch,
    /// A replica that has acknowledged the owner's log without a gap.
    pub partner: NodeId,
    /// The witness needs every later record, including those that a claimant adopted.
    pub commit_lsn: Lsn,
}

/// The next part of one large encoded record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fragment {
    pub slot: Slot,
    pub record_length: usize,
    pub offset: usize,
    pub bytes: Bytes,
}

/// Lets the owner send `length` more bytes of fragments. It promises no durability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FragmentReceipt {
    pub slot: Slot,
    pub length: usize,
    /// The record is complete, and was handled like one in an `Append`.
    pub is_last: bool,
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
    /// To the slots' successor, outside any handoff: they may have a new large key.
    Grown,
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
        /// The size of the records in this connection's `Append` messages that are now durable,
        /// held or dropped. Later ones are still on their way.
        processed_bytes: u64,
    },
    /// The slots are not fenced or attached for these epochs, or no longer.
    Rejected(Vec<Rejection>),
    /// Sent when the value changes, and as the greeting of a new connection, for which the owner
    /// waits. While a quorum is full, the owner refuses writes other than removals.
    DiskFull(bool),
    Relayed(HandoffNotice),
    /// Each slot's uncommitted records up to `lsn` are durable behind a gap. That commits them only
    /// together with an acknowledgement of the given partner.
    Witnessed(Vec<(SlotProgress, NodeId)>),
    FragmentProcessed(FragmentReceipt),
    /// The replica works, but delays records until its flush or compaction has progressed.
    Throttled,
    /// The replica's promises for these slots still count only together with its partners'.
    Obligated(Vec<(Slot, Epoch)>),
    /// The room that the disk has for this owner's uncommitted large records. It refuses a write that
    /// would exceed a quorum's. A connection starts with `None`.
    RecordLimit(Option<u64>),
    /// Precedes the greeting. An attachment lets this process vote, so the owner must first stop
    /// counting the disk's earlier processes.
    BootCount(u64),
    /// Precedes the promises of its fence.
    Requests(Box<FencedRequests>),
}

/// A replica's durable log at the time of a fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub slot: Slot,
    pub epoch: Epoch,
    pub history: EpochHistory,
    pub last_lsn: Lsn,
    pub commit_lsn: Lsn,
    /// The replica has acknowledged records after `last_lsn` as a witness of these replicas. Its
    /// promise counts only if all of them have made a `Verified` one.
    pub partners: Vec<NodeId>,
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

impl Trust {
    /// Whether replicas with `trusts` together hold every acknowledged record of their slot.
    pub fn has_quorum(trusts: impl Iterator<Item = Self> + Clone) -> bool {
        let count = |expected| trusts.clone().filter(|&trust| trust == expected).count();
        count(Self::Verified) >= QUORUM_SIZE
            || (trusts.clone().count() >= REPLICA_COUNT
                && count(Self::Stale) <= REPLICA_COUNT - QUORUM_SIZE)
    }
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
