//! Identifiers, time and protocol constants.

use std::fmt;
use std::ops::{Add, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const SLOT_COUNT: usize = 16_384;
pub const REPLICA_COUNT: usize = 3;
pub const QUORUM_SIZE: usize = 2;

/// How long a grantor honours a lease, counted from its receipt of the renewal. A restarted replica
/// assumes that a lease of this length is outstanding, so it cannot vary.
pub const LEASE_DURATION: Duration = Duration::from_millis(250);
/// The holder gives a lease up this much earlier, which tolerates a 5% clock rate difference.
pub const LEASE_DRIFT_MARGIN: Duration = Duration::from_millis(13);
pub const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

/// A hash slot, less than [`SLOT_COUNT`].
pub type Slot = u16;

/// A record's position in its slot's log. The first record has LSN 1; 0 means "no record".
pub type Lsn = u64;

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// One assignment of slots to an owner, from a cluster-wide counter. 0 means "never assigned".
    Epoch(u32)
}

define_identifier! {
    /// A registered node. A storage node's ID belongs to one disk.
    NodeId(u32)
}

define_identifier! {
    /// One run of a compute process, chosen at random when it starts.
    Incarnation(u64)
}

impl Incarnation {
    /// In a promise: no process may use the epoch, and a switch may make the node a member.
    pub const NONE: Self = Self(0);
    /// In a promise: no process may use the epoch, and the node has left the replica set and
    /// completed no copy since.
    pub const DEPARTED: Self = Self(u64::MAX);
}

define_identifier! {
    /// A physical machine: a hash of the `--host` of its nodes.
    HostId(u64)
}

impl HostId {
    /// Ignores case, as host names do. A collision only makes two machines count as one.
    pub fn from_name(name: &str) -> Self {
        let name = name.to_ascii_lowercase();
        Self(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, name.as_bytes()))
    }
}

/// A non-empty range of valid slots, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Slot, Slot)", into = "(Slot, Slot)")]
pub struct SlotRange {
    pub first: Slot,
    pub last: Slot,
}

impl SlotRange {
    pub const ALL: Self = Self::new(0, (SLOT_COUNT - 1) as Slot);

    pub const fn new(first: Slot, last: Slot) -> Self {
        assert!(first <= last && (last as usize) < SLOT_COUNT, "invalid slot range");
        Self { first, last }
    }

    pub fn iter(self) -> RangeInclusive<Slot> {
        self.first..=self.last
    }

    pub fn slot_count(self) -> usize {
        usize::from(self.last - self.first) + 1
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.iter().contains(&slot)
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    /// The parts of this range that are outside `other`.
    pub fn subtract(self, other: Self) -> impl Iterator<Item = Self> {
        let lower = (self.first < other.first)
            .then(|| Self::new(self.first, self.last.min(other.first - 1)));
        let upper =
            (self.last > other.last).then(|| Self::new(self.first.max(other.last + 1), self.last));
        lower.into_iter().chain(upper)
    }

    /// Merges consecutive slots that have equal values. Ascending input gives the fewest ranges.
    pub fn coalesce<T: PartialEq>(slots: impl IntoIterator<Item = (Slot, T)>) -> Vec<(Self, T)> {
        let mut ranges: Vec<(Self, T)> = Vec::new();
        for (slot, value) in slots {
            match ranges.last_mut() {
                Some((range, previous)) if range.last + 1 == slot && *previous == value => {
                    range.last = slot;
                }
                _ => ranges.push((Self::new(slot, slot), value)),
            }
        }
        ranges
    }
}

impl TryFrom<(Slot, Slot)> for SlotRange {
    type Error = String;

    fn try_from((first, last): (Slot, Slot)) -> Result<Self, String> {
        if first > last || usize::from(last) >= SLOT_COUNT {
            return Err(format!("invalid slot range {first}-{last}"));
        }
        Ok(Self { first, last })
    }
}

impl From<SlotRange> for (Slot, Slot) {
    fn from(range: SlotRange) -> Self {
        (range.first, range.last)
    }
}

impl fmt::Display for SlotRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.first == self.last {
            write!(formatter, "{}", self.first)
        } else {
            write!(formatter, "{}-{}", self.first, self.last)
        }
    }
}

/// A range of 64-bit key or member hashes, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRange {
    pub first: u64,
    pub last: u64,
}

impl HashRange {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    /// The hashes whose top `bit_count` bits equal `prefix`.
    pub fn from_prefix(prefix: u64, bit_count: u32) -> Self {
        let first = prefix.unbounded_shl(64 - bit_count);
        Self { first, last: first | u64::MAX.unbounded_shr(bit_count) }
    }

    /// Cuts the range into at most `count` nearly equal parts.
    pub fn split(self, count: u64) -> impl Iterator<Item = Self> {
        let width = (self.last - self.first) / count;
        let create_part =
            move |first: u64| Self { first, last: first.saturating_add(width).min(self.last) };
        std::iter::successors(Some(create_part(self.first)), move |part| {
            (part.last < self.last).then(|| create_part(part.last + 1))
        })
    }

    pub fn contains(self, hash: u64) -> bool {
        (self.first..=self.last).contains(&hash)
    }
}

/// A reading of one node's monotonic clock, in nanoseconds. Readings of different nodes are not
/// comparable, so messages carry durations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// Zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// How far a storage node's disk has durably advanced. A disk that is behind a mark that another
/// node has witnessed was rolled back (I9).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DiskMark {
    pub boot_count: u64,
    pub wal_position: u64,
}

/// The highest value that a quorum of the replicas has reached.
pub fn find_quorum_value<T: Ord + Copy>(mut values: [T; REPLICA_COUNT]) -> T {
    values.sort_unstable();
    values[REPLICA_COUNT - QUORUM_SIZE]
}
