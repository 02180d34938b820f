//! Ends a round at one time in all slots.

use std::collections::BTreeMap;

use tercet_archive::{LogRecord, Position};
use tercet_log::{LogPosition, Lsn, Slot};

/// Leaves each slot's later records to the next round. Otherwise a slot that is read late could have a
/// write, and another lack one that was acknowledged before it.
pub enum Cut {
    /// Before the first record after a time.
    Time {
        /// The cluster's time before the round starts.
        time_ms: u64,
        /// [`Round::end_lsns`](crate::Round::end_lsns) of the previous round. No record up to them is left
        /// out, so a wrong clock delays a record by one round at most.
        min_lsns: BTreeMap<Slot, Lsn>,
    },
    /// After these, from [`Source::find_causal_cut`](crate::Source::find_causal_cut).
    Positions(BTreeMap<Slot, LogPosition>),
}

impl Cut {
    pub(crate) fn excludes(&self, record: &LogRecord) -> bool {
        let Position { lsn, epoch } = record.position;
        match self {
            Self::Time { time_ms, min_lsns } => {
                record.is_write_after(*time_ms) && Some(&lsn) > min_lsns.get(&record.slot)
            }
            // A later owner can reuse the LSNs of uncommitted records.
            Self::Positions(ends) => {
                ends.get(&record.slot).is_none_or(|end| lsn > end.lsn || epoch > Some(end.epoch))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_write_that_the_previous_round_lacked_is_excluded() {
        let cut = Cut::Time { time_ms: 100, min_lsns: [(0, 5)].into() };
        let excludes = |lsn, timestamp_ms, effects: &'static str| {
            let position = Position { lsn, epoch: None };
            cut.excludes(&LogRecord { slot: 0, position, timestamp_ms, effects: effects.into() })
        };
        assert!(excludes(6, 101, "write"));
        assert!(!excludes(6, 100, "write") && !excludes(5, 101, "write") && !excludes(6, 101, ""));
    }
}
