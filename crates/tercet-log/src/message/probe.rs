//! How a reader that is no owner finds the end of a slot's acknowledged records.

use serde::{Deserialize, Serialize};

use super::Trust;
use crate::{EpochHistory, LogPosition, Lsn, Slot};

/// What one replica would promise to a claimant, without fencing anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogProbe {
    pub slot: Slot,
    pub trust: Trust,
    pub history: EpochHistory,
    pub last_lsn: Lsn,
    pub commit_lsn: Lsn,
    /// The last record that the replica has acknowledged as a witness, and cannot serve yet.
    pub witnessed_position: Option<LogPosition>,
}

impl LogProbe {
    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { epoch: self.history.last_epoch(), lsn: self.last_lsn }
    }

    /// Takes the answers of distinct replicas of one slot. Returns the end of a log that has every
    /// record acknowledged before the requests, or `None` if more answers are necessary.
    pub fn find_log_end<'a>(probes: impl Iterator<Item = &'a Self> + Clone) -> Option<LogPosition> {
        let find_end = |probe: &Self| probe.witnessed_position.max(Some(probe.get_last_position()));
        let has_quorum = Trust::has_quorum(probes.clone().map(|probe| probe.trust));
        probes.filter_map(find_end).max().filter(|_| has_quorum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn create_probe(trust: Trust, epoch: u32, last_lsn: Lsn) -> LogProbe {
        let mut history = EpochHistory::default();
        history.push(LogPosition { epoch: Epoch(epoch), lsn: 1 });
        LogProbe { slot: 0, trust, history, last_lsn, commit_lsn: 0, witnessed_position: None }
    }

    #[test]
    fn log_end_needs_a_trusted_quorum_and_includes_witnessed_records() {
        let find_lsn = |probes: &[LogProbe]| Some(LogProbe::find_log_end(probes.iter())?.lsn);
        let [lagging, rolled_back] =
            [Trust::Verified, Trust::Unverified].map(|trust| create_probe(trust, 2, 3));
        let complete = create_probe(Trust::Unverified, 2, 5);
        assert_eq!(find_lsn(&[lagging.clone(), rolled_back.clone()]), None);
        assert_eq!(find_lsn(&[lagging.clone(), rolled_back, complete]), Some(5));
        assert_eq!(find_lsn(&[lagging.clone(), create_probe(Trust::Verified, 1, 9)]), Some(3));

        let witnessed_position = Some(LogPosition { epoch: Epoch(2), lsn: 7 });
        let witness = LogProbe { witnessed_position, ..lagging.clone() };
        assert_eq!(find_lsn(&[lagging, witness]), Some(7));
    }
}
