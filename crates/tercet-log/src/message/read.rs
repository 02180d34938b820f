//! The messages of a read connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LogProbe, RejectionReason};
use crate::{Epoch, EpochHistory, HashRange, LogPosition, Lsn, NodeId, RecordBatch, Slot};

/// The size from which a storage node sends the items that it has gathered as one response.
pub const READ_RESPONSE_BYTES: usize = 128 << 10;

/// A request on a read connection. `Fetch` requests may be pipelined and are answered in any
/// order. Flow control applies to a whole connection, so each stream uses one by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub request_id: u64,
    /// A node with another ID closes the connection.
    pub storage_node: NodeId,
    pub class: ReadClass,
    pub operation: ReadOperation,
}

/// Why data is read. Disks and links give their capacity to the first class that has work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReadClass {
    /// A client's command waits for it.
    Demand,
    /// It restores what a failure took: a claimed slot's keys, also when a command fetches one, or a
    /// copy that commits await.
    Recovery,
    /// It prepares a move or restores redundancy.
    Planned,
    /// Nothing waits for it: successors, backups, compaction and scrubbing.
    Maintenance,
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
    /// Answered like a `Scan` of one slot. An owner's bounded fetch gets the state at `min_lsn`, unless
    /// later records are flushed.
    Fetch { target: ReadTarget, key: Bytes, member_range: HashRange, max_key_bytes: Option<u64> },
    /// A snapshot of each slot's committed keys in `hash_range`. For each target, in order: any
    /// number of `Effects` and `LargeKey` items, then `SnapshotEnd` or `Failed`.
    Scan { targets: Vec<ReadTarget>, hash_range: HashRange, max_key_bytes: Option<u64> },
    /// Each slot's durable records from the given LSN on: `Records` items, in which slots may
    /// interleave, and one `LogEnd` or `Failed` per slot after its records.
    ReadLog { starts: Vec<(Slot, Lsn)>, committed_only: bool },
    /// Like `Scan`, but with only `SlotSize` and the `LargeKey` items of the keys that seem to exceed
    /// `min_key_bytes`. A `Scan` may judge a key differently.
    ListLargeKeys { targets: Vec<ReadTarget>, min_key_bytes: u64 },
    /// Allows `count` more responses on this connection, and has none itself. Until the first
    /// grant, only TCP limits them. A grant of the class `Demand` raises the streams to that class.
    GrantResponses { count: u16 },
    /// Answered from memory, with one `Probe` or `Failed` per slot.
    ProbeLogs { slots: Vec<Slot> },
    /// Answered with `Clock`.
    ReadClock,
    /// `ReadLog` with uncommitted records, for a peer that can identify records by their history. A
    /// witness also sends what its witness log has of a slot before `Failed`, which may have gaps and
    /// repetitions.
    ReadLogAndWitnessLog { starts: Vec<(Slot, Lsn)> },
    /// Answered with `Echo`, to test the link.
    Echo { payload: Bytes },
    /// The digests of each slot's keys at a position that the sender knows to be committed. For each
    /// slot, in order: `Failed`, or an empty `Digests` item, further ones, and `SnapshotEnd` or
    /// `Failed`. `TooOld` means that later records are flushed.
    ReadDigests { positions: Vec<(Slot, LogPosition)>, selection: ReadSelection },
    /// Replaces the slots' lists, unless they are from a later epoch. The answer has no item. `size_classes`
    /// has those of each list, or is empty.
    PublishHotKeys { lists: Vec<HotKeyList>, size_classes: Vec<Vec<u8>> },
    /// Answered from memory, with `HotKeys` for each slot that has a list. With `includes_sizes`,
    /// `SizedHotKeys` may replace it.
    ListHotKeys { slots: Vec<Slot>, includes_sizes: bool },
    /// Like `Scan`, with a hash range for each target. A slot may occur several times. If a range has
    /// several keys, all but a recently written one may be omitted. With `skips_uncopied`, the answer may
    /// start with `SkippedTargets`.
    ScanRanges {
        targets: Vec<(ReadTarget, HashRange)>,
        max_key_bytes: Option<u64>,
        skips_uncopied: bool,
    },
    /// Like `ReadDigests`, for the keys of a `ScanRanges`.
    ReadRangeDigests { positions: Vec<(Slot, LogPosition, HashRange)>, max_key_bytes: Option<u64> },
    /// Like `ReadLog` with `committed_only`, but then it goes on sending records as they commit. A slot gets
    /// `LogEnd` once it has caught up, and may get more. `Failed` ends a slot, and the last one the request.
    /// Records are gathered for `interval_ms`, which saves wake-ups. Needs `FOLLOW_LOG_VERSION`.
    FollowLog { starts: Vec<(Slot, Lsn)>, interval_ms: u8 },
    /// Each slot's records from the given LSN up to `min_lsn`, which its owner has committed, and with
    /// `includes_uncommitted` possibly later ones. One response has `Records` in the order of the slots,
    /// and omits those that memory cannot supply. These requests are answered in order.
    ReadRecentLog { starts: Vec<(ReadTarget, Lsn)>, includes_uncommitted: bool },
    /// Like a `Scan` of whole slots, for a new replica. It has `Blocks` in place of `Effects`, and
    /// `SnapshotChecksum` before `SnapshotEnd`. It may wait for its turn, and starts with an empty `Blocks`.
    /// Needs `SNAPSHOT_BLOCKS_VERSION`.
    ReadSnapshots { targets: Vec<ReadTarget> },
    /// Like `ProbeLogs`, but the node writes no later record until the connection's next request. If that
    /// is late, it closes the connection instead of answering. Needs `WRITE_PAUSE_VERSION`.
    PauseAndProbeLogs { slots: Vec<Slot> },
}

/// The keys of a slot that its owner has used recently. It is a hint, and says nothing about
/// their values or existence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKeyList {
    pub slot: Slot,
    /// Of the owner.
    pub epoch: Epoch,
    /// The memory that the keys take on the owner.
    pub memory_bytes: u64,
    /// The first 28 bits of each key's hash, in ascending order.
    pub hash_prefixes: Vec<u32>,
    /// For each prefix, four times the binary logarithm of its key's size in memory. Messages have it
    /// beside the list, because an element of a `Vec` cannot gain a field.
    #[serde(skip)]
    pub size_classes: Vec<u8>,
}

impl HotKeyList {
    /// A cloud volume reads about this many bytes in the time that it allows for one operation.
    pub const BYTES_PER_READ: u64 = 40_000;

    /// The cost in bytes of reading the keys from a contiguous copy.
    pub fn estimate_copy_cost(&self) -> u64 {
        self.memory_bytes.saturating_add(2 * Self::BYTES_PER_READ)
    }

    /// Whether a copy at least halves the time of the better other way to read the keys: one by one, or
    /// by a scan of their slot's `slot_bytes`. That time counts `factor` times.
    pub fn is_worth_copying(&self, slot_bytes: u64, factor: f64) -> bool {
        let cost = slot_bytes.min(self.hash_prefixes.len() as u64 * Self::BYTES_PER_READ);
        cost as f64 * factor >= 2.0 * self.estimate_copy_cost() as f64
    }
}

/// What a `Scan` or a `Fetch` reads of a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSelection {
    pub key: Option<Bytes>,
    /// Of the members of `key`, or else of keys.
    pub range: HashRange,
    pub max_key_bytes: Option<u64>,
}

impl ReadSelection {
    pub const ALL: Self = Self { key: None, range: HashRange::ALL, max_key_bytes: None };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDigest {
    pub key_hash: u64,
    /// `None` for a key that exceeds `max_key_bytes`, which replicas may judge differently.
    pub value: Option<u64>,
}

impl KeyDigest {
    pub fn is_compatible(self, other: Self) -> bool {
        self.key_hash == other.key_hash
            && self.value.zip(other.value).is_none_or(|(left, right)| left == right)
    }
}

impl ReadOperation {
    /// The targets of a read of whole slots, or of one hash range in each.
    pub fn get_scan_targets(&self) -> Option<&[ReadTarget]> {
        match self {
            Self::Scan { targets, .. } | Self::ReadSnapshots { targets } => Some(targets),
            _ => None,
        }
    }

    /// Whether this is a fetch whose whole result may be buffered.
    pub fn is_bounded_fetch(&self) -> bool {
        matches!(self, Self::Fetch { max_key_bytes: Some(_), .. })
    }
}

/// While a request other than a bounded fetch makes progress, it gets a response at least twice a
/// second, which may have no item. Closing the connection cancels its requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    pub request_id: u64,
    pub items: Vec<ReadItem>,
    pub is_last: bool,
    /// The stream's last disk reads were slow, so another replica may serve it sooner.
    pub is_disk_slow: bool,
    /// The answer to a bounded fetch needs no second replica, because this one has compared the
    /// slot with a peer, or has built it from its owners' records alone.
    pub is_confirmed: bool,
}

impl ReadResponse {
    pub fn new(request_id: u64, items: Vec<ReadItem>, is_last: bool) -> Self {
        Self { request_id, items, is_last, is_disk_slow: false, is_confirmed: false }
    }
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
    /// Precedes `SnapshotEnd` in the answer to `ListLargeKeys`. It estimates the size of the slot's
    /// effects from above, large keys included.
    SlotSize {
        slot: Slot,
        estimated_bytes: u64,
    },
    Probe(Box<LogProbe>),
    /// The storage node's wall clock.
    Clock {
        time_ms: u64,
    },
    Echo {
        payload: Bytes,
    },
    /// In the order of a scan. The digest of a selected key follows that of its type and deadline.
    Digests(Vec<KeyDigest>),
    HotKeys(HotKeyList),
    /// Effects in compressed blocks, which the receiver stores as they are.
    Blocks {
        slot: Slot,
        blocks: Bytes,
    },
    /// Of the contents of the slot's `Blocks`. `is_compared` states that a second replica has the same.
    SnapshotChecksum {
        slot: Slot,
        checksum: u64,
        is_compared: bool,
    },
    /// With the list's `size_classes`.
    SizedHotKeys(HotKeyList, Vec<u8>),
    /// The ascending indexes of the targets that get no other item, because no hot copy has them.
    SkippedTargets(Vec<u32>),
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
    /// Answered at once, in place of a fetch that would wait too long for the disk.
    #[error("the replica's disk has too many reads waiting")]
    Overloaded,
    /// Replaces `Unreadable` in the answer to a bounded fetch.
    #[error("the replica's contents differ from a peer's")]
    Disputed,
}
