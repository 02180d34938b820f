//! The contract between the replica state machine and the storage engine.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochHistory, Incarnation, Lsn, NodeId, Record, RecordKind, Slot};

/// A change that the replica asks the engine to persist. Writes become durable in the order
/// issued, so a crash keeps a prefix of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LogWrite {
    /// Raises the slot's promise, or revokes it by repeating its epoch.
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

/// What a replica has acknowledged as a witness, and its log does not have yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Obligation {
    /// The replicas with which the acknowledgements count.
    pub partners: Vec<NodeId>,
    /// Identifies the records up to `last_lsn`.
    pub history: EpochHistory,
    /// The witness log has no record before this one.
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
}

impl Obligation {
    /// A log that has left `history` follows a later owner, and has all that they share.
    pub fn is_fulfilled(&self, log: &LogState) -> bool {
        let expected_epoch = self.history.find_epoch(log.last_lsn);
        log.last_lsn >= self.last_lsn
            || expected_epoch.is_some_and(|epoch| epoch != log.history.last_epoch())
    }

    pub fn add_record(&mut self, record: &Record) {
        self.last_lsn = self.last_lsn.max(record.header().lsn);
    }

    /// A later epoch's log has every record of `earlier` that can commit.
    pub fn include(&mut self, earlier: &Self) {
        self.partners.retain(|partner| !earlier.partners.contains(partner));
        self.partners.extend(&earlier.partners);
        self.first_lsn = self.first_lsn.min(earlier.first_lsn);
        if self.history.last_epoch() == earlier.history.last_epoch() {
            self.last_lsn = self.last_lsn.max(earlier.last_lsn);
        }
    }
}

/// A change to the witness log. It becomes durable after the [`LogWrite`]s of its batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WitnessWrite {
    /// Replaces the slot's obligation.
    Obligation(Slot, Obligation),
    /// Adds a record to it.
    Append(Record),
    /// Removes the whole log.
    Clear,
}

impl WitnessWrite {
    pub fn apply_to(self, obligations: &mut BTreeMap<Slot, Obligation>) {
        match self {
            Self::Obligation(slot, obligation) => _ = obligations.insert(slot, obligation),
            Self::Append(record) => {
                let entry = obligations.entry(record.header().slot);
                entry.and_modify(|obligation| obligation.add_record(&record));
            }
            Self::Clear => obligations.clear(),
        }
    }
}
