//! Epoch histories, which locate the point where two logs diverge.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Epoch, Lsn, Record, RecordKind};

/// Names one record forever (I4). The order is the one in which recovery ranks logs.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub lsn: Lsn,
}

/// The positions of a log's `EpochStart` records, ascending in both epoch and LSN.
///
/// A replica adds an entry only together with the record, so it never holds an epoch's history
/// without a record of that epoch. Old entries are pruned once no replica can diverge there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHistory(SmallVec<[LogPosition; 1]>);

impl EpochHistory {
    pub fn entries(&self) -> &[LogPosition] {
        &self.0
    }

    /// The epoch of the log's last record.
    pub fn last_epoch(&self) -> Epoch {
        self.0.last().map_or(Epoch(0), |start| start.epoch)
    }

    pub fn push(&mut self, start: LogPosition) {
        let last = self.0.last().copied().unwrap_or_default();
        assert!(
            start.epoch > last.epoch && start.lsn > last.lsn,
            "epoch start {start:?} does not follow {last:?}"
        );
        self.0.push(start);
    }

    /// The epoch of the record at `lsn`, or `None` if `lsn` precedes the oldest entry.
    pub fn find_epoch(&self, lsn: Lsn) -> Option<Epoch> {
        self.0.iter().rev().find(|start| start.lsn <= lsn).map(|start| start.epoch)
    }

    /// Whether `record` is in a log with this history. Its position decides this (I4).
    pub fn contains(&self, record: &Record) -> bool {
        let position = record.position();
        let is_epoch_start = record.header().kind == RecordKind::EpochStart;
        self.0.iter().rfind(|start| start.lsn <= position.lsn).is_some_and(|start| {
            start.epoch == position.epoch && is_epoch_start == (start.lsn == position.lsn)
        })
    }

    /// Removes the entries of records after `last_lsn`.
    pub fn truncate(&mut self, last_lsn: Lsn) {
        self.0.retain(|start| start.lsn <= last_lsn);
    }

    /// Removes the entries before that of `epoch`, if the history has one for `epoch`.
    pub fn prune_before(&mut self, epoch: Epoch) {
        if let Some(index) = self.0.iter().position(|start| start.epoch == epoch) {
            self.0.drain(..index);
        }
    }

    /// The last LSN up to which this log, which ends at `last_lsn`, equals the log of `adopted`.
    ///
    /// Returns 0 if the histories share no epoch. Committed records are in every later log, so a
    /// replica keeps the greater of the result and its commit LSN, which matters after pruning.
    pub fn find_common_prefix(&self, last_lsn: Lsn, adopted: &Self) -> Lsn {
        for (index, start) in self.0.iter().enumerate().rev() {
            if let Ok(adopted_index) = adopted.0.binary_search(start) {
                return last_lsn.min(self.find_end(index)).min(adopted.find_end(adopted_index));
            }
        }
        0
    }

    fn find_end(&self, index: usize) -> Lsn {
        self.0.get(index + 1).map_or(Lsn::MAX, |next| next.lsn.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// `log[i]` is the epoch of the record with LSN `i + 1`.
    fn build_history(log: &[Epoch]) -> EpochHistory {
        let mut history = EpochHistory::default();
        for (lsn, &epoch) in (1..).zip(log) {
            if epoch != history.last_epoch() {
                history.push(LogPosition { epoch, lsn });
            }
        }
        history
    }

    #[test]
    fn common_prefix_matches_record_comparison() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut logs = vec![Vec::new()];
        for epoch in 1..200 {
            let parent = &logs[random.random_range(logs.len().saturating_sub(4)..logs.len())];
            let mut log = parent[..parent.len().saturating_sub(random.random_range(0..3))].to_vec();
            log.resize(log.len() + random.random_range(1..5), Epoch(epoch));
            logs.push(log);
        }
        for (index, adopted) in logs.iter().enumerate() {
            for log in &logs[..=index] {
                let log = &log[..random.random_range(0..=log.len())];
                let expected = log.iter().zip(adopted).take_while(|(a, b)| a == b).count();
                let actual = build_history(log)
                    .find_common_prefix(log.len() as Lsn, &build_history(adopted));
                assert_eq!(actual, expected as Lsn, "log {log:?}, adopted {adopted:?}");
            }
        }
    }

    #[test]
    fn pruning_keeps_later_divergence_points() {
        let mut stale = build_history(&[1, 1, 2, 2, 2].map(Epoch));
        let adopted = build_history(&[1, 1, 2, 2, 3].map(Epoch));
        stale.prune_before(Epoch(2));
        assert_eq!(stale.find_common_prefix(5, &adopted), 4);
        assert_eq!((stale.find_epoch(2), stale.find_epoch(3)), (None, Some(Epoch(2))));
    }
}
