//! The parts of a slot's contents, as a reader yields them and as a backup stores them.

use std::fmt::{self, Display, Formatter};
use std::num::ParseIntError;
use std::str::FromStr;

use bytes::Bytes;
use tercet_log::{Epoch, LogPosition, Lsn, Record, RecordHeader, Slot};

use crate::stored::Item as StoredItem;

/// Identifies a record of a slot, and the slot's state after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub lsn: Lsn,
    /// A loss of committed records reuses their LSNs, but not with the same epoch. `None` if unknown.
    pub epoch: Option<Epoch>,
}

impl From<LogPosition> for Position {
    fn from(LogPosition { lsn, epoch }: LogPosition) -> Self {
        Self { lsn, epoch: (epoch > Epoch(0)).then_some(epoch) }
    }
}

/// `LSN@EPOCH`, or `LSN`.
impl Display for Position {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{}", self.lsn)?;
        self.epoch.map_or(Ok(()), |Epoch(epoch)| write!(formatter, "@{epoch}"))
    }
}

impl FromStr for Position {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (lsn, epoch) = text.split_once('@').unwrap_or((text, "0"));
        Ok(LogPosition { lsn: lsn.parse()?, epoch: Epoch(epoch.parse()?) }.into())
    }
}

/// One command, transaction or script. The record of a claim has no effects.
#[derive(Clone, Debug, PartialEq)]
pub struct LogRecord {
    pub slot: Slot,
    pub position: Position,
    /// The cluster's time, or [`RecordHeader::DISPUTED_TIMESTAMP_MS`].
    pub timestamp_ms: u64,
    pub effects: Bytes,
}

impl LogRecord {
    /// A claim's record has no effects, and can carry an uncorrected clock.
    pub fn is_write_after(&self, time_ms: u64) -> bool {
        self.timestamp_ms > time_ms && !self.effects.is_empty()
    }
}

impl From<&Record> for LogRecord {
    fn from(record: &Record) -> Self {
        let RecordHeader { slot, timestamp_ms, .. } = *record.header();
        let effects = record.as_bytes().slice_ref(record.payload());
        Self { slot, position: record.position().into(), timestamp_ms, effects }
    }
}

#[derive(Debug, PartialEq)]
pub enum Item {
    /// Discards the effects of an earlier snapshot attempt that did not end.
    SnapshotStart {
        slot: Slot,
    },
    Effects {
        slot: Slot,
        effects: Bytes,
    },
    /// The effects since `SnapshotStart` replace the slot's state.
    SnapshotEnd {
        slot: Slot,
        position: Position,
    },
    /// The slot's next committed record.
    Record(LogRecord),
}

impl Item {
    pub fn slot(&self) -> Slot {
        match *self {
            Self::SnapshotStart { slot }
            | Self::Effects { slot, .. }
            | Self::SnapshotEnd { slot, .. }
            | Self::Record(LogRecord { slot, .. }) => slot,
        }
    }

    /// Appends the stored form. Only format 3 has the epochs of records.
    pub fn encode(self, is_format_3: bool, output: &mut Vec<u8>) {
        let stored = match self {
            Self::SnapshotStart { slot } => StoredItem::SnapshotStart { slot },
            Self::Effects { slot, effects } => StoredItem::Effects { slot, effects },
            Self::SnapshotEnd { slot, position } => {
                StoredItem::SnapshotEnd { slot, lsn: position.lsn }
            }
            Self::Record(LogRecord {
                slot,
                position: Position { lsn, epoch },
                timestamp_ms,
                effects,
            }) => match epoch.filter(|_| is_format_3) {
                Some(epoch) => {
                    StoredItem::RecordWithEpoch { slot, lsn, epoch, timestamp_ms, effects }
                }
                None => StoredItem::Record { slot, lsn, timestamp_ms, effects },
            },
        };
        postcard::to_io(&stored, output).expect("serialization to a Vec cannot fail");
    }
}

impl From<StoredItem> for Item {
    fn from(stored: StoredItem) -> Self {
        let create_record = |slot, lsn, epoch, timestamp_ms, effects| {
            Self::Record(LogRecord {
                slot,
                position: Position { lsn, epoch },
                timestamp_ms,
                effects,
            })
        };
        match stored {
            StoredItem::SnapshotStart { slot } => Self::SnapshotStart { slot },
            StoredItem::Effects { slot, effects } => Self::Effects { slot, effects },
            StoredItem::SnapshotEnd { slot, lsn } => {
                Self::SnapshotEnd { slot, position: Position { lsn, epoch: None } }
            }
            StoredItem::Record { slot, lsn, timestamp_ms, effects } => {
                create_record(slot, lsn, None, timestamp_ms, effects)
            }
            StoredItem::RecordWithEpoch { slot, lsn, epoch, timestamp_ms, effects } => {
                create_record(slot, lsn, Some(epoch), timestamp_ms, effects)
            }
        }
    }
}
