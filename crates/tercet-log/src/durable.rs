//! The contract between the replica state machine and the storage engine.

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochHistory, Incarnation, Lsn, Record, RecordKind, Slot};

/// A change that the replica asks the engine to persist. Writes become durable in the order
/// issued, so a crash keeps a prefix of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LogWrite {
    /// Raises the slot's promise.
    Fence { slot: Slot, epoch: Epoch, incarnation: Incarnation },
    /// Removes the records after `last_lsn`, none of which is committed.
    Truncate { slot: Slot, last_lsn: Lsn },
    /// Adds the record that directly follows the slot's last one.
    Append(Record),
    /// Allows the records up to `lsn` to be folded. Losing it in a crash is harmless, so it needs
    /// no sync of its own.
    Commit { slot: Slot, lsn: Lsn },
    /// Drops the history before `epoch`. It follows a `Commit` that covers that epoch's start,
    /// and needs no sync of its own either.
    PruneHistory { slot: Slot, epoch: Epoch },
}

impl LogWrite {
    /// Leaves out a record's payload, which is user data.
    fn format_summary(&self) -> String {
        match self {
            Self::Append(record) => format!("{:?}", record.header()),
            _ => format!("{self:?}"),
        }
    }

    #[inline]
    pub fn slot(&self) -> Slot {
        match self {
            Self::Append(record) => record.header().slot,
            Self::Fence { slot, .. }
            | Self::Truncate { slot, .. }
            | Self::Commit { slot, .. }
            | Self::PruneHistory { slot, .. } => *slot,
        }
    }
}

/// What a replica knows about one slot's log, and what the engine recovers for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogState {
    pub promised_epoch: Epoch,
    /// The only incarnation that may use `promised_epoch` (I3).
    pub promised_incarnation: Incarnation,
    pub history: EpochHistory,
    pub last_lsn: Lsn,
    /// A lower bound of the slot's true commit LSN.
    pub commit_lsn: Lsn,
}

impl LogState {
    /// Returns whether `write` is valid in this state.
    #[inline]
    pub fn accepts_write(&self, write: &LogWrite) -> bool {
        match *write {
            LogWrite::Fence { epoch, .. } => epoch >= self.promised_epoch,
            LogWrite::Truncate { last_lsn, .. } => {
                (self.commit_lsn..=self.last_lsn).contains(&last_lsn)
            }
            LogWrite::Append(ref record) => {
                let header = record.header();
                let has_valid_epoch = match header.kind {
                    RecordKind::EpochStart => header.epoch > self.history.last_epoch(),
                    _ => header.epoch == self.history.last_epoch(),
                };
                has_valid_epoch && header.lsn == self.last_lsn + 1
            }
            LogWrite::Commit { lsn, .. } => lsn <= self.last_lsn,
            LogWrite::PruneHistory { .. } => true,
        }
    }

    /// Panics if `write` is invalid in this state: the replica validates requests first.
    pub fn apply(&mut self, write: &LogWrite) {
        assert!(self.accepts_write(write), "{} is invalid in {self:?}", write.format_summary());
        match *write {
            LogWrite::Fence { epoch, incarnation, .. } => {
                self.promised_epoch = epoch;
                self.promised_incarnation = incarnation;
            }
            LogWrite::Truncate { last_lsn, .. } => {
                self.last_lsn = last_lsn;
                self.history.truncate(last_lsn);
            }
            LogWrite::Append(ref record) => {
                if record.header().kind == RecordKind::EpochStart {
                    self.history.push(record.position());
                }
                self.last_lsn = record.header().lsn;
            }
            LogWrite::Commit { lsn, .. } => self.commit_lsn = self.commit_lsn.max(lsn),
            LogWrite::PruneHistory { epoch, .. } => self.history.prune_before(epoch),
        }
    }
}
